//! What a wire with a budget asks for: the device's own classes, short payloads before long ones, and small revocations.

use driftcast_core::node::Config;

use super::line::*;
use super::{MINUTE, publish, revoke_and_grow};
use crate::rig::*;

/// A truck with 1 MB a day that takes only the first two classes.
fn metered_truck() -> (Line, Signer) {
    let signer = Signer::new(1400, 0);
    let mut line = Line::new(&signer, 1, wire(1_000_000, 1400), 40_000);
    let config = Config { classes: Some([name("zone0"), name("zone1")].into()), ..Config::default() };
    line.ends[TRUCK] = Device::with_config(&signer, 9, line.config, config);
    line.meter(TRUCK, 1_000_000);
    line.part();
    line.meet();
    (line, signer)
}

/// Whether a newcomer gets the release from all that the truck holds.
fn passes_on(line: &Line, signer: &Signer, published: &Published) -> bool {
    let (truck, mut other) = (&line.ends[TRUCK], Device::new(signer, 7, line.config));
    other.node.import(other.now, truck.node.export().open(&truck.disk));
    other.work();
    other.has(published)
}

#[test]
fn other_classes_cost_only_their_statements_however_urgent() {
    for (classes, len, is_urgent) in [(3, 1_000_000, false), (3, 1_000_000, true), (40, 20_000, true)] {
        let (mut line, mut signer) = metered_truck();
        (2..2 + classes).for_each(|class| _ = publish(&mut line, &mut signer, class, len, is_urgent));
        let first_bytes = line.run(MINUTE);
        assert!(first_bytes < 2_000 + 1_000 * classes as u64, "{classes} of {len}: {first_bytes}");
        assert!(line.run(10 * MINUTE) < 1_000, "{classes} of {len}: the wire does not rest");
        let all = [publish(&mut line, &mut signer, 0, 100_000, false)];
        assert!(line.deliver(&all, 5 * SECOND), "{classes} of {len}");
    }
}

#[test]
fn a_small_revocation_of_another_class_is_fetched_whether_the_budget_is_spent_or_not() {
    for (is_spent, is_followed) in [(false, false), (false, true), (true, false), (true, true)] {
        let (mut line, mut signer) = metered_truck();
        let first = publish(&mut line, &mut signer, 5, 10, false);
        line.give(TRUCK, &first);
        if is_spent {
            line.spend(TRUCK, 1_000_000);
        }
        line.run(SECOND);
        line.part();
        let revoked = match is_followed {
            true => revoke_and_grow(&mut line, &mut signer, 5, 45_000),
            false => publish(&mut line, &mut signer, 5, 45_000, true),
        };
        line.meet();
        let carried_bytes = line.run(10 * MINUTE);
        assert!(passes_on(&line, &signer, &revoked), "spent {is_spent}, followed {is_followed}");
        assert!(carried_bytes < 65_000, "spent {is_spent}, followed {is_followed}: {carried_bytes}");
    }
}

#[test]
fn a_wire_that_is_told_to_relay_all_fetches_other_classes() {
    for relays_all in [false, true] {
        let (mut line, mut signer) = metered_truck();
        let truck = &mut line.ends[TRUCK];
        if relays_all {
            truck.node.relay_all(truck.link);
        }
        let published = publish(&mut line, &mut signer, 5, 50_000, false);
        line.run(MINUTE);
        assert_eq!(passes_on(&line, &signer, &published), relays_all);
    }
}

#[test]
fn a_long_release_leaves_the_budget_enough_for_short_ones_and_still_comes() {
    let (mut line, mut signer) = metered_truck();
    let long = [publish(&mut line, &mut signer, 1, 300_000, false)];
    line.run(MINUTE);
    let truck = &line.ends[TRUCK];
    assert!(truck.node.awaits_refill(truck.link));
    for len in [30_000, 300, 300, 300] {
        let short = [publish(&mut line, &mut signer, 0, len, false)];
        assert!(line.deliver(&short, SECOND), "{len} bytes");
        line.run(60 * MINUTE);
    }
    assert!(line.deliver(&long, 8 * 60 * MINUTE), "{:?}", line.ends[TRUCK].status("zone1").progress);
}

#[test]
fn other_classes_statements_leave_a_spent_budget_to_its_own_revocations_and_come_with_the_refill() {
    let (mut line, mut signer) = metered_truck();
    line.spend(TRUCK, 300_000);
    for round in 0..8 {
        (2..64).for_each(|class| _ = publish(&mut line, &mut signer, class, 30_000, true));
        line.run(10 * SECOND);
        let all = [publish(&mut line, &mut signer, 0, 100, true)];
        assert!(line.deliver(&all, 5 * SECOND), "round {round}: {:?}", line.sent_bytes);
    }
    line.run(36 * 60 * MINUTE);
    let [given, held] = line.ends.each_ref().map(|end| Vec::from_iter(end.node.newest_releases().map(|it| it.version)));
    assert_eq!(given, held);
}
