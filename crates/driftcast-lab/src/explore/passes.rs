//! Draws a story of many classes, budgets and short contacts, in which each revocation must arrive in ten minutes of contact.

use bytes::Bytes;
use fastrand::Rng;

use super::plot::{Ending, Meeting, Plot};
use crate::scenario::{BundleSpec, GroupSpec, LinkSpec, Spec};
use crate::seeds::{Dice, round};

const LINK: &str = "pass";
const CONTACT_S: f64 = 600.0;
/// The first meeting, in which ordinary data spends the budget, is over by then.
const REVOKED_S: f64 = 300.0;
/// More than the general bucket and the reserve hold.
const ROUTINE_BYTES: usize = 100_000;
/// Its reserve holds the revocations twice, with their statements and proofs.
const BUDGET_BYTES: u64 = 400_000;

pub(super) fn draw(seed: u64) -> Plot {
    let mut rng = Dice(Rng::with_seed(seed));
    let (name, contacts) = (format!("explore-{seed}"), "contacts.csv".into());
    let truck = GroupSpec { prefix: "t".into(), count: 1, buffer_mb: Some(256.0), ..GroupSpec::default() };
    let spec = Spec { name, seed, contacts, stamp_bits: Some(6), devices: vec![truck], ..Spec::default() };
    let mut plot = Plot { spec, ending: Ending::Revoked, must_converge: vec!["t0".into()], ..Plot::default() };
    let link = LinkSpec {
        rate_bps: rng.log_uniform(4e3..=3e6) as u64,
        mtu: rng.pick([200, 256, 340, 1400]),
        frame_overhead: 28,
        latency_ms: rng.pick([5.0, 50.0, 600.0]),
        shared: Some(rng.bool()),
        budget_bytes_per_day: rng.bool().then_some(BUDGET_BYTES),
        ..LinkSpec::default()
    };
    let frame_s = (link.mtu + link.frame_overhead) as f64 * 8.0 / link.rate_bps as f64;
    let shortest_s = (6.0 * link.latency_ms / 1e3 + 10.0 * frame_s).max(1.0);
    plot.spec.links.insert(LINK.into(), link);

    let mut publish = |class: usize, bytes: &[u8], at_s, urgent| {
        let file = format!("bundle-{}.bin", plot.spec.bundles.len());
        plot.files.insert(file.clone(), Bytes::copy_from_slice(bytes));
        plot.spec.bundles.push(BundleSpec {
            class: format!("zone{class}"),
            file,
            at_s,
            urgent,
            ..BundleSpec::default()
        });
    };
    let noise = |rng: &mut Dice, len: usize| -> Vec<u8> { (0..len).map(|_| rng.u8(..)).collect() };
    let (classes, revoked) = (rng.pick([2, 8, 30, 64]), rng.usize(1..=4));
    for class in 0..classes {
        let mut bytes = noise(&mut rng, 100);
        publish(class, &bytes, None, false);
        let mut grow = |rng: &mut Dice, len, at_s, urgent| {
            bytes.extend(noise(rng, len));
            publish(class, &bytes, Some(at_s), urgent);
        };
        if class == 0 {
            grow(&mut rng, ROUTINE_BYTES, 0.0, false);
        } else if class <= revoked {
            let len = rng.pick([10, 1_500]);
            grow(&mut rng, len, REVOKED_S, true);
            if rng.one_in(4) {
                grow(&mut rng, ROUTINE_BYTES, REVOKED_S + 10.0, false);
            }
        } else if rng.bool() {
            grow(&mut rng, 10, REVOKED_S, false);
        }
    }

    let mut meet = |start_s: f64, end_s: f64| {
        plot.meetings.push(Meeting { start_s, end_s, link: LINK.into(), devices: vec!["issuer".into(), "t0".into()] });
        plot.spec.duration_s = end_s + 1.0;
    };
    meet(0.0, REVOKED_S - 1.0);
    let (longest_s, mut start_s, mut left_s) = (shortest_s * rng.pick([1.0, 3.0, 100.0]), REVOKED_S + 30.0, CONTACT_S);
    while left_s > 0.0 {
        let for_s = round(rng.uniform(shortest_s..=longest_s));
        meet(start_s, round(start_s + for_s));
        (start_s, left_s) = (round(start_s + for_s + rng.uniform(1.0..=20.0)), left_s - for_s);
    }
    plot
}
