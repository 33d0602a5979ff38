//! Promise 4 on a beam, for random catalogues, rates and listeners.

use bytes::Bytes;
use driftcast_lab::scenario::{Behaviour, LinkSpec};
use driftcast_lab::sim::Rig;
use fastrand::Rng;

const TRUCKS: u32 = 4;
const CATALOGUES: u64 = 40;
/// In each of these a small class has a thin share, and is missed if that is spent in a few long cycles.
const THIN_SHARES: [u64; 6] = [81, 127, 142, 144, 152, 262];
/// What a release's statement is taken to add to the bytes of its bundle.
const STATEMENT_BYTES: f64 = 300.0;

/// A beam, and the bytes that it can bring to a listener in half of the promised ten minutes.
fn beam(rng: &mut Rng) -> (Rig, f64) {
    let mut rig = Rig::seeded(rng.u64(..)).trucks(TRUCKS);
    let (rate_bps, mtu) = ((2000.0 * 32f64.powf(rng.f64())) as u64, [200, 256, 340, 1400][rng.usize(..4)]);
    let (loss, senders) = (rng.f64() * 0.2, Some(vec!["issuer".into()]));
    let link = LinkSpec { rate_bps, mtu, frame_overhead: 20, latency_ms: 600.0, loss, senders, ..LinkSpec::default() };
    rig.spec.links.insert("v2v".into(), link);
    rig.spec.stamp_bits = Some(4);
    (rig, 300.0 * rate_bps as f64 / 8.0 * mtu as f64 / (mtu + 20) as f64 * (1.0 - loss))
}

/// Cuts `bytes` into up to six parts of very different sizes, each with room for its statement.
fn sizes(rng: &mut Rng, bytes: f64) -> Vec<usize> {
    let weights: Vec<_> = (0..rng.usize(1..=6)).map(|_| 300f64.powf(rng.f64())).collect();
    let unit = (bytes - weights.len() as f64 * STATEMENT_BYTES) / weights.iter().sum::<f64>();
    weights.iter().map(|weight| (weight * unit) as usize).collect()
}

fn grow(rig: &mut Rig, class: &str, bundle: &[u8], bytes: usize, is_urgent: bool) -> Bytes {
    let grown = Bytes::from([bundle, &rig.noise(bytes)].concat());
    rig.publish_bytes(class, grown.clone(), is_urgent);
    rig.wait(5.0);
    grown
}

/// Each truck listens for ten minutes, in one stay or in ten, and must then have all of `latest`.
fn assert_promise(mut rig: Rig, rng: &mut Rng, latest: &[(String, Bytes)], seed: u64) {
    let stays = if rng.bool() { 1 } else { 10 };
    for _ in 0..stays {
        rig.wait(rng.f64() * 100.0);
        rig.meet(&format!("issuer t0..t{}", TRUCKS - 1), 600.0 / f64::from(stays));
    }
    rig.wait(1.0);
    let story = rig.run();
    for truck in (0..TRUCKS).map(|number| format!("t{number}")) {
        for (class, bundle) in latest {
            let (link, sizes) = (&rig.spec.links["v2v"], Vec::from_iter(latest.iter().map(|it| it.1.len())));
            assert!(
                story.active_bytes(&truck, class).as_ref() == Some(bundle),
                "seed {seed}: {truck} lacks {class} of {sizes:?} after {stays} stays on {link:?}"
            );
        }
    }
}

#[test]
fn a_new_device_gets_any_catalogue_that_the_beam_can_carry_in_half_of_the_time() {
    for seed in (0..CATALOGUES).chain(THIN_SHARES) {
        let mut rng = Rng::with_seed(seed);
        let (mut rig, room_bytes) = beam(&mut rng);
        let (mut latest, fullness) = (Vec::new(), rng.f64().sqrt().max(0.1));
        for (number, bytes) in sizes(&mut rng, room_bytes * fullness).into_iter().enumerate() {
            let (class, step_bytes) = (format!("class-{number}"), (bytes as f64 * rng.f64().powi(3) / 4.0) as usize);
            let mut bundle = grow(&mut rig, &class, &[], bytes - step_bytes, false);
            rig.wait(rng.f64().powi(4) * 4000.0);
            if step_bytes > 0 {
                bundle = grow(&mut rig, &class, &bundle, step_bytes, rng.bool());
            }
            latest.push((class, bundle));
        }
        assert_promise(rig, &mut rng, &latest, seed);
    }
}

#[test]
fn changes_that_fit_in_half_of_the_time_arrive_beside_bundles_that_do_not() {
    for seed in (0..CATALOGUES).chain(THIN_SHARES) {
        let mut rng = Rng::with_seed(seed);
        let (mut rig, room_bytes) = beam(&mut rng);
        let list = rig.preinstall("revocations", (1.5 * room_bytes) as usize);
        let (mut latest, fullness) = (Vec::new(), rng.f64().sqrt().max(0.1));
        rig.wait(2000.0);
        for (number, bytes) in sizes(&mut rng, room_bytes * fullness - 1000.0).into_iter().enumerate() {
            let class = format!("class-{number}");
            latest.push((class.clone(), grow(&mut rig, &class, &[], bytes, rng.bool())));
        }
        rig.wait(rng.f64() * 3000.0);
        latest.push(("revocations".into(), grow(&mut rig, "revocations", &list, 400, true)));
        assert_promise(rig, &mut rng, &latest, seed);
    }
}

/// A slow beam, on which `t1` floods `t0`.
fn flooded_beam(behaviour: Behaviour) -> Rig {
    let mut rig = Rig::seeded(1).trucks(2).hostile("t1", behaviour, Some(50));
    let (senders, loss) = (Some(vec!["issuer".into()]), 0.1);
    rig.spec.links.insert("v2v".into(), LinkSpec { rate_bps: 4000, mtu: 340, loss, senders, ..LinkSpec::default() });
    (rig.spec.hostile[0].intrudes, rig.spec.stamp_bits) = (true, Some(20));
    rig
}

#[test]
fn junk_that_is_aimed_at_shards_buys_no_signature_check_and_keeps_no_revocation_out() {
    for behaviour in [Behaviour::Junk, Behaviour::ForgeRelease, Behaviour::Replay] {
        let mut rig = flooded_beam(behaviour);
        let list = rig.preinstall("revocations", 200_000);
        let list = (0..3).fold(list, |list, _| grow(&mut rig, "revocations", &list, 400, true));
        rig.meet("issuer t0 t1", 30.0);
        rig.wait(1.0);
        let story = rig.run();
        let totals = story.totals("t0");
        assert!(story.active_bytes("t0", "revocations") == Some(list), "{behaviour:?}");
        // There are four releases, and a heartbeat or two.
        assert!(totals.hostile_frames > 1500 && totals.signature_checks <= 6, "{behaviour:?}: {totals:?}");
    }
}

#[test]
fn junk_that_is_all_aimed_at_plain_frames_buys_no_signature_check_and_keeps_no_bundle_out() {
    let refusals = [
        (Behaviour::Junk, "malformed"),
        (Behaviour::ForgeRelease, "bad_stamp"),
        (Behaviour::Replay, "unwanted_symbols"),
    ];
    for (behaviour, refusal) in refusals {
        let [divided, undivided] = [false, true].map(|ignores_shards| {
            let mut rig = flooded_beam(behaviour);
            rig.spec.hostile[0].ignores_shards = ignores_shards;
            // The revocation travels in shards, and the rules are too long for that.
            let list = rig.preinstall("revocations", 200_000);
            rig.preinstall("rules", 30_000);
            let list = grow(&mut rig, "revocations", &list, 400, true);
            let rules = grow(&mut rig, "rules", &[], 30_000, false);
            rig.meet("issuer t0 t1", 600.0);
            let story = rig.run();
            let totals = story.totals("t0");
            assert!(story.active_bytes("t0", "revocations") == Some(list), "{behaviour:?}");
            assert!(story.active_bytes("t0", "rules") == Some(rules), "{behaviour:?}");
            assert!(totals.hostile_frames > 30_000 && totals.signature_checks <= 20, "{behaviour:?}: {totals:?}");
            totals.extra["counters"]["refused"][refusal].as_u64().unwrap()
        });
        assert!(undivided > divided * 3 / 2, "{behaviour:?}: {undivided} plain frames were refused, against {divided}");
    }
}
