//! The vectors of `docs/protocol.md`. If one of these changes, so has the protocol.

use driftcast_core::capsule::Capsule;
use driftcast_core::payload::{CODEC_LINEAR, Coder};
use driftcast_core::statement::{Delivery, Gap, ReleaseBody, Rollout, RolloutTerms, Trust, Unstamped};
use driftcast_core::{Now, Timestamp, Version, sha256, wire};

use crate::rig::*;

fn counting(len: usize) -> Vec<u8> {
    (0..len).map(|i| (i % 251) as u8).collect()
}

#[test]
fn golden_vectors_are_the_ones_on_file() {
    let mut signer = Signer::new(200, 8);
    let published = signer.whole("policy", b"deny truck 17\n", true);
    let heartbeat = signer.heartbeat(START_MS);
    let mut vectors = vec![("fleet id".to_string(), signer.trust.fleet().0.to_vec())];
    for (name, statement) in
        [("root", &signer.trust.roots()[0]), ("release", published.release.statement()), ("heartbeat", &heartbeat)]
    {
        vectors.extend(
            wire::statement_frames(statement, 200).unwrap().into_iter().map(|frame| (format!("{name} frame"), frame)),
        );
    }
    vectors.push(("symbol frame, leaf 5".into(), published.frames([5]).remove(0)));
    let mut device = Device::new(&signer, 1, radio(1400));
    device.hear_statement(published.release.statement());
    device.now = Now { uptime: driftcast_core::Uptime(10 * SECOND), ..device.now };
    vectors.push(("advert and request".into(), device.speak().unwrap()));
    for (name, later) in [("repeat", signer.repeat(&published)), ("retirement", signer.retire("policy"))] {
        let frames = wire::statement_frames(later.release.statement(), 200).unwrap();
        vectors.extend(frames.into_iter().map(|frame| (format!("{name} frame"), frame)));
    }
    let (stream, merkle_cap) = Coder::with_codec(CODEC_LINEAR, counting(1000).into(), 168).run();
    let delivery = Delivery {
        opens_with_checkpoint: true,
        gaps: vec![Gap { offset: 400, len: 5000 }],
        tail: counting(1000).split_off(997),
        recent_bytes: Some(300),
        ..Delivery::new(published.release.checkpoint, 0, vec![stream])
    };
    let body = ReleaseBody { delivery, ..ReleaseBody::clone(&published.release) };
    let statement = stamped(Unstamped::release(&body, &signer.trust, &signer.key, 200).unwrap(), 8);
    let frames = wire::statement_frames(&statement, 200).unwrap();
    vectors.extend(frames.into_iter().map(|frame| ("stream frame".to_string(), frame)));
    vectors.push(("stream crown".into(), merkle_cap.to_bytes()));
    let packed = signer.trust.verify_release(&statement).unwrap().pack(true).unwrap();
    let capsule = Capsule::new(body.class.id(), body.tip() - 100, &counting(997)[900..], &packed, 100).unwrap();
    vectors.extend(shards(capsule).skip(2).take(2).map(|frame| ("shard frame".to_string(), frame)));
    let not_before = Some(Timestamp(180_000_000_000));
    let terms = RolloutTerms { audience: "5%,group:depot".parse().unwrap(), not_before };
    let rollout = Rollout { terms, len: 1000, sha256: sha256(&counting(1000)), delivery: body.delivery };
    let body = ReleaseBody {
        version: Version(body.version.0 + 1),
        rollout: Some(rollout.into()),
        ..ReleaseBody::clone(&published.release)
    };
    let statement = stamped(Unstamped::release(&body, &signer.trust, &signer.key, 200).unwrap(), 8);
    let frames = wire::statement_frames(&statement, 200).unwrap();
    vectors.extend(frames.into_iter().map(|frame| ("rollout frame".to_string(), frame)));
    for (len, symbol_size) in [(0, 1), (1000, 100), (50_001, 239), (300_000, 128)] {
        let (spec, merkle_cap) = Coder::with_symbol_size(counting(len).into(), symbol_size).run();
        let summary = [&spec.digest[..], &spec.root, &sha256(&merkle_cap.to_bytes())[..8]].concat();
        vectors.push((
            format!("digest, root and crown hash of {len} counting bytes in symbols of {symbol_size}"),
            summary,
        ));
    }
    let text: String = vectors.iter().map(|(name, bytes)| format!("{name}: {}\n", hex::encode(bytes))).collect();
    assert_eq!(text, include_str!("golden.txt"), "computed:\n{text}");
    assert_eq!(Trust::from_json(&signer.trust.to_json()).unwrap(), signer.trust);
}

#[test]
#[ignore = "needs python3 with cryptography"]
fn a_second_implementation_accepts_the_vectors_and_refuses_a_changed_one() {
    let accepts = |text: &str| {
        let script = concat!(env!("CARGO_MANIFEST_DIR"), "/../../bench/check_vectors.py");
        let path = format!("{}/vectors-{}.txt", env!("CARGO_TARGET_TMPDIR"), std::process::id());
        std::fs::write(&path, text).unwrap();
        let output = std::process::Command::new("python3").args([script, &path]).output().unwrap();
        std::fs::remove_file(path).unwrap();
        output.status.success().then_some(()).ok_or_else(|| String::from_utf8_lossy(&output.stderr).into_owned())
    };
    let text = include_str!("golden.txt");
    assert_eq!(accepts(text), Ok(()));
    // Without RaptorQ, it can rebuild the tree of only the first counting payload.
    for line in text.lines().take_while(|line| !line.contains("of 1000 counting bytes")) {
        let (kept, last) = line.split_at(line.len() - 1);
        let changed = format!("{kept}{}", if last == "0" { "1" } else { "0" });
        assert!(accepts(&text.replace(line, &changed)).is_err(), "{changed}");
    }
}
