//! A radio whose holder has spent its budget still passes revocations on in short contacts.

use driftcast_lab::scenario::LinkSpec;
use driftcast_lab::sim::Rig;

use crate::open_bugs::expect_failure;

/// Whether four revocations of 1.5 KB cross a slow radio in ten minutes of short contacts, once the holder's budget is spent.
fn cross_in_short_contacts(seed: u64) -> bool {
    let mut rig = Rig::seeded(seed).trucks(1);
    let radio = LinkSpec {
        rate_bps: 8_800,
        mtu: 200,
        frame_overhead: 28,
        loss: 0.0,
        shared: Some(true),
        budget_bytes_per_day: Some(400_000),
        ..rig.spec.links["v2v"].clone()
    };
    rig.spec.links.insert("v2v".into(), radio);
    rig.spec.stamp_bits = Some(6);
    let classes = Vec::from_iter((0..64).map(|number| format!("zone{number}")));
    let firsts = Vec::from_iter(classes.iter().map(|class| rig.preinstall(class, 100)));
    rig.publish(&classes[0], 100_000);
    rig.meet("issuer t0", 300.0);
    let revoked = &classes[1..=4];
    for (class, first) in revoked.iter().zip(&firsts[1..]) {
        let bytes = [first.clone(), rig.noise(1_500)].concat();
        rig.publish_bytes(class, bytes.into(), true);
    }
    let mut gaps = fastrand::Rng::with_seed(seed);
    for _ in 0..286 {
        rig.wait(gaps.u8(1..=20).into());
        rig.meet("issuer t0", 2.1);
    }
    let story = rig.run();
    revoked.iter().all(|class| story.active_bytes("t0", class).is_some_and(|bytes| bytes.len() == 1_600))
}

#[test]
fn four_revocations_cross_in_contacts_of_two_seconds() {
    // The reserve alone is too little for these two of the first eight seeds, and each takes seconds to run.
    assert_eq!(Vec::from_iter([3, 5].into_iter().filter(|seed| !cross_in_short_contacts(*seed))), [0; 0]);
}

#[test]
fn contacts_of_two_seconds_empty_a_spent_radios_reserve() {
    expect_failure("contacts of 2.1 s", (!cross_in_short_contacts(4)).then(|| "Seed 4 missed a revocation".into()));
}
