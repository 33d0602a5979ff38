//! A mirror's head, heartbeats and blocks, read as a link reads them.

use std::collections::BTreeMap;
use std::sync::LazyLock;

use driftcast_core::mirror::{BlockFile, Head, Heartbeats, StatementFile, merge_heartbeats, merge_releases};
use driftcast_core::node::{Allowance, MirrorState};

use super::scene::{Referee, SCENE};
use super::support::station::Station;
use super::{Edit, edited, input, pick};

/// The files of a mirror after each of the scene's parcels.
static MIRRORS: LazyLock<Vec<BTreeMap<String, Vec<u8>>>> = LazyLock::new(|| {
    let mut writer = Station::device(&SCENE.trust);
    let mirror = |parcel: &driftcast_core::parcel::Parcel| {
        writer.import(parcel.clone());
        let offer = writer.node.offer();
        let heartbeats = merge_heartbeats(&offer.trust, offer.heartbeats.into_iter());
        let is_given = |spec: &driftcast_core::payload::PayloadSpec| offer.payloads.contains_key(&spec.id);
        let releases = merge_releases(&offer.trust, &heartbeats, &[], &offer.releases, is_given);
        let head = Head::new(&offer.trust, &releases, is_given);
        let mut files =
            BTreeMap::from([("head".into(), head.to_bytes()), ("heartbeats".into(), heartbeats.to_bytes())]);
        files.extend(parcel.statements.iter().map(|it| (StatementFile::of(it).path(), it.to_bytes())));
        for spec in releases.iter().flat_map(|release| release.payloads()) {
            let bytes = parcel.payloads.iter().find(|it| spec.matches(&driftcast_core::sha256(&it.bytes)));
            let file = BlockFile { spec: *spec, block: 0 };
            files
                .extend(bytes.and_then(|it| Some((file.path(), file.mint(&it.bytes, offer.payloads.get(&spec.id)?)?))));
        }
        files
    };
    SCENE.parcels.iter().map(mirror).collect()
});

pub fn mirrors(data: &[u8]) {
    let (mut device, mut referee) = (SCENE.start_device(), Referee::default());
    referee.check(&device);
    for (mirror, edits) in input::<Vec<(u8, [Vec<Edit>; 3])>>(data) {
        read(&mut device, pick(&MIRRORS, mirror), &edits);
        referee.check(&device);
    }
    // Whatever it has been shown, an honest mirror brings it up to date.
    read(&mut device, MIRRORS.last().unwrap(), &Default::default());
    referee.check(&device);
    let classes = device.node.status(device.now).classes;
    for release in SCENE.newest_after_rotation() {
        assert_eq!(classes[&release.class].version, Some(release.version), "{classes:?}");
    }
}

fn read(device: &mut Station, files: &BTreeMap<String, Vec<u8>>, [of_head, of_heartbeats, of_blocks]: &[Vec<Edit>; 3]) {
    let Ok(head) = Head::from_bytes(&edited(&files["head"], of_head)) else { return };
    assert_eq!(Head::from_bytes(&head.to_bytes()).as_ref(), Ok(&head));
    device.node.lacked_by(&head);
    // A root comes first, and then what it has signed.
    for _ in 0..2 {
        for (file, _) in device.node.lacked_statements(&head) {
            let statement = head.inline(file).cloned().or_else(|| file.open(files.get(&file.path())?));
            let _ = statement.map(|statement| device.node.take_fetched(device.now, statement));
        }
    }
    for statement in Heartbeats::from_bytes(&edited(&files["heartbeats"], of_heartbeats)).unwrap_or_default().0 {
        let _ = device.node.take_fetched(device.now, statement);
    }
    let given = head.releases.iter().filter_map(|entry| Some(entry.given(device.node.release_of(entry)?)));
    let given: Vec<_> = given.flatten().map(|spec| spec.id).collect();
    let (failures, since) = (|id, _| given.contains(&id).then_some(0), device.now.uptime);
    let (allowance, most_bytes) = (Allowance::UNLIMITED, 5_000);
    for draw in 0..12 {
        device.run_jobs();
        let mirror = MirrorState {
            is_absent: &|id| !given.contains(&id),
            failures: &failures,
            since,
            allowance,
            relays_all: true,
            most_bytes,
            draw,
        };
        let Some(mut order) = device.node.next_order(device.now, &mirror) else { break };
        let Some(file) = files.get(&order.reader.file().path()) else { break };
        let range = edited(&file[order.bytes.start as usize..order.bytes.end as usize], of_blocks);
        let mut rest = &range[..];
        let frames: Vec<_> = std::iter::from_fn(|| order.reader.take(&mut rest)?.ok()).collect();
        device.node.take_symbols(device.now, &frames);
    }
    device.run_jobs();
}
