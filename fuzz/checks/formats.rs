//! Statements, parcels, patches, and the parsers of links.

use std::collections::BTreeMap;

use arbitrary::Arbitrary;
use driftcast::link::{LinkSpec, kiss};
use driftcast_core::node::ClassState;
use driftcast_core::parcel::Parcel;
use driftcast_core::statement::{Kind, Signer, Statement, StatementError, TrustFile, Unstamped};
use driftcast_core::{Bytes, log, patch, sha256};

use super::frames::{add_links, send};
use super::scene::{Referee, SCENE};
use super::support::{noise, versions};
use super::{Edit, edited, input, pick};

#[derive(Arbitrary, Debug)]
enum Forgery {
    /// Without a key.
    Edited {
        statement: u8,
        edits: Vec<Edit>,
    },
    /// With a stolen key, so that the body's parser and the node see whatever was signed.
    Signed {
        statement: u8,
        edits: Vec<Edit>,
    },
    /// As a later program would sign it: with more fields, whose ids are above all that are known.
    Extended {
        statement: u8,
        fields: BTreeMap<u8, u8>,
    },
    TrustFile(Vec<Edit>),
}

pub fn statements(data: &[u8]) {
    let genuine: Vec<_> = SCENE.parcels.iter().flat_map(|parcel| &parcel.statements).collect();
    let mut signed = Vec::new();
    for forgery in input::<Vec<Forgery>>(data) {
        match forgery {
            Forgery::Edited { statement, edits } => {
                let original = *pick(&genuine, statement);
                let Ok(parsed) = Statement::from_bytes(&edited(&original.to_bytes(), &edits)) else { continue };
                assert_eq!(Statement::from_bytes(&parsed.to_bytes()).as_ref(), Ok(&parsed));
                if let Ok(release) = SCENE.trust.verify_release(&parsed) {
                    assert!(SCENE.releases.iter().any(|known| **known == *release));
                }
                if let Ok(heartbeat) = SCENE.trust.verify_heartbeat(&parsed) {
                    assert!(genuine.iter().any(|known| known.body() == heartbeat.statement().body()));
                }
            }
            Forgery::Signed { statement, edits } => {
                let original = *pick(&genuine, statement);
                signed.extend(sign_like(original, &edited(&original.body(), &edits)));
            }
            Forgery::Extended { statement, fields } => {
                let original = *pick(&genuine, statement);
                let fields: BTreeMap<u8, u8> = fields.into_iter().map(|(id, value)| (100 + id % 28, value)).collect();
                let tail = fields.iter().flat_map(|(id, value)| [*id, 1, *value]);
                let Some(extended) = sign_like(original, &original.body().into_iter().chain(tail).collect::<Vec<_>>())
                else {
                    continue;
                };
                let critical =
                    fields.keys().find(|id| *id % 2 == 1).map(|id| StatementError::UnknownField((*id).into()));
                if let Ok(release) = SCENE.trust.verify_release(original) {
                    let read = SCENE.trust.verify_release(&extended).map(|release| (*release).clone());
                    assert_eq!(read, critical.map_or(Ok((*release).clone()), Err));
                } else if let Ok(heartbeat) = SCENE.trust.verify_heartbeat(original) {
                    let read = SCENE.trust.verify_heartbeat(&extended).map(|heartbeat| (*heartbeat).clone());
                    assert_eq!(read, critical.map_or(Ok((*heartbeat).clone()), Err));
                }
                signed.push(extended);
            }
            Forgery::TrustFile(edits) => {
                let file = TrustFile { newest: SCENE.releases[..2].to_vec(), ..SCENE.trust.clone().into() };
                let text = edited(file.to_json().as_bytes(), &edits);
                if let Ok(TrustFile { trust, newest, .. }) = TrustFile::from_json(&String::from_utf8_lossy(&text)) {
                    assert_eq!((trust.fleet(), trust.root()), (SCENE.trust.fleet(), SCENE.trust.root()));
                    assert!(newest.iter().all(|release| file.newest.iter().any(|known| **known == **release)));
                }
            }
        }
    }
    if !signed.is_empty() {
        survives_a_thief(signed);
    }
}

/// Signs `body` with the first epoch's key for the kind of `original`.
pub fn sign_like(original: &Statement, body: &[u8]) -> Option<Statement> {
    let kind = original.head().kind;
    let key = &SCENE.keys[[Kind::Root, Kind::Release].iter().position(|k| *k == kind).unwrap_or(2)];
    let signer = Signer { fleet: SCENE.trust.fleet(), key, index: 0 };
    Some(Unstamped::sign(kind, body, signer, 200).ok()?.stamp(0))
}

/// Whatever a stolen key signs, the node runs on, shows only what was signed, and obeys the operator under a new root.
pub fn survives_a_thief(statements: Vec<Statement>) {
    let mut device = SCENE.start_device();
    let links = add_links(&mut device);
    let payloads: Vec<_> = SCENE.parcels.iter().flat_map(|parcel| parcel.payloads.clone()).collect();
    for statement in statements {
        device.import(Parcel { statements: vec![statement], payloads: payloads.clone() });
        send(&mut device, &links, 200, 2);
    }
    let mut device = device.restart();
    for (class, status) in device.node.status(device.now).classes {
        assert_eq!(device.active(class.as_str()).map(|bytes| hex::encode(sha256(&bytes))), status.sha256);
    }
    device.import(SCENE.parcels.last().unwrap().clone());
    let repeated = device.node.status(device.now).classes;
    device.import(SCENE.overruling.clone());
    let classes = device.node.status(device.now).classes;
    for release in SCENE.newest_after_rotation() {
        // A repeat undoes no later decision, and a device cannot tell a thief's from the operator's.
        let before = &repeated[&release.class];
        assert!(before.version == Some(release.version) || before.state == ClassState::Disputed, "{repeated:?}");
        assert_eq!(classes[&release.class].version.map(|version| version.epoch()), Some(3), "{classes:?}");
        assert_eq!(device.active(release.class.as_str()).map(|bytes| sha256(&bytes)), Some(release.sha256));
    }
}

pub fn parcels(data: &[u8]) {
    let (mut device, mut referee) = (SCENE.start_device(), Referee::default());
    referee.check(&device);
    let links = add_links(&mut device);
    for (parcel, edits) in input::<Vec<(u8, Vec<Edit>)>>(data) {
        // Whoever edits a parcel can mend the checksum at its end.
        let genuine = pick(&SCENE.parcels, parcel).to_bytes();
        let body = edited(&genuine[..genuine.len() - 32], &edits);
        let _ = Parcel::from_bytes(&body);
        if let Ok(parcel) = Parcel::from_bytes(&[&body[..], &sha256(&body)].concat()) {
            assert_eq!(Parcel::from_bytes(&parcel.to_bytes()).as_ref(), Ok(&parcel));
            device.import(parcel);
            send(&mut device, &links, 200, 2);
            referee.check(&device);
        }
    }
}

pub fn patches(data: &[u8]) {
    let (base, changes, damage, max_len): (u8, Vec<Edit>, Vec<Edit>, u16) = input(data);
    let [list] = versions();
    let old = pick(&[Bytes::new(), list.slice(..600), noise(1, 300), vec![0; 5000].into()], base).clone();
    let (new, max_len) = (edited(&old, &changes), usize::from(max_len));
    let (step, whole) = (patch::diff(&old, &new), patch::compress(&new));
    assert_eq!(patch::apply(&old, &step, new.len()).as_ref(), Ok(&new));
    assert_eq!(patch::decompress(&whole, new.len()).as_ref(), Ok(&new));

    for bytes in [&edited(&step, &damage), &edited(&whole, &damage), data] {
        patch::memory_to_apply(old.len(), bytes, max_len);
        for output in [patch::apply(&old, bytes, max_len), patch::decompress(bytes, max_len)] {
            assert!(output.map_or(0, |output| output.len()) <= max_len);
        }
    }
    let steps = edited(&log::encode_step(&step).repeat(2), &damage);
    assert!(log::patches(&steps).flatten().map(<[u8]>::len).sum::<usize>() <= steps.len());
}

/// KISS framing, and the text of `--link`.
pub fn links(data: &[u8]) {
    const MAX_FRAME_BYTES: usize = 64;
    const SPECS: [&str; 3] = [
        "udp://127.0.0.1:7000?peer=[::1]:7001&rate=4000&mtu=200",
        "multicast://239.1.2.3:7000?interface=lo&direction=send",
        "serial:///dev/ttyS0?baud=9600",
    ];
    let (mut line, mut frame, chunk, spec, edits): (Vec<u8>, Vec<u8>, u8, u8, Vec<Edit>) = input(data);
    frame.truncate(MAX_FRAME_BYTES);
    kiss::encode(&frame, &mut line);
    let (mut decoder, mut last) = (kiss::Decoder::new(MAX_FRAME_BYTES), None);
    for bytes in line.chunks(usize::from(chunk) + 1) {
        decoder.feed(bytes, |decoded| {
            last = if let kiss::Decoded::Frame(frame) = decoded { Some(frame.to_vec()) } else { None };
            assert!(last.as_ref().map_or(0, Vec::len) <= MAX_FRAME_BYTES);
        });
    }
    assert_eq!(last, Some(frame), "a frame arrives whole after any noise");

    let parsed = String::from_utf8_lossy(&edited(pick(&SPECS, spec).as_bytes(), &edits)).parse::<LinkSpec>();
    assert!(parsed.is_ok() || !edits.is_empty());
}
