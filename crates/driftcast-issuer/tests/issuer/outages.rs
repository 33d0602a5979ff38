//! Machines that revoke without hearing each other, and what a device can tell from any two of their releases.

use std::collections::BTreeSet;

use driftcast_core::node::ClassState;
use driftcast_core::statement::Release;
use driftcast_issuer::{Change, Consent, Issuer};
use driftcast_store::FakeDisk;

use crate::stripes::join;
use crate::support::station::Station;
use crate::support::{Rig, class, noise};

/// The rig has moved to the bucket with one revocation. Each machine has a name, and so a stripe.
fn machines<const N: usize>() -> (Rig, [Issuer; N]) {
    let (rig, buckets) = (Rig::new(1), FakeDisk::new(2));
    rig.publish_urgent("list", &noise(0, 20));
    let [rig, _] = rig.share(&buckets);
    let machines = std::array::from_fn(|number| {
        let machine = join(&rig, &buckets, &format!("machine {number}"));
        machine.claim_stripe().unwrap();
        machine.export().unwrap();
        machine
    });
    (rig, machines)
}

fn revoke(rig: &Rig, machine: &Issuer) -> Release {
    let now = rig.tick();
    machine.publish(&class("list"), noise(now.0, 20), true, now).unwrap().release
}

fn state_after(truck: &mut Station, machine: &Issuer) -> ClassState {
    assert_eq!(truck.import(machine.export().unwrap()).refused, [""; 0]);
    truck.node.status(truck.now).classes[&class("list")].state
}

#[test]
fn a_release_overlooks_exactly_the_revocations_that_its_machine_had_not_met() {
    let mut overlooked = 0;
    for seed in 0..8 {
        let (rig, machines) = machines::<3>();
        let (mut dice, mut releases) = (fastrand::Rng::with_seed(seed), Vec::<Release>::new());
        // The places in `releases` of what the bucket has, and of what each machine has.
        let (mut stored, mut known) = (BTreeSet::new(), [const { BTreeSet::new() }; 3]);
        for _ in 0..30 {
            let (at, has_bucket) = (dice.usize(..3), dice.bool());
            let machine = if has_bucket { machines[at].clone() } else { machines[at].without_store() };
            known[at].extend(stored.iter().filter(|_| has_bucket));
            let release = revoke(&rig, &machine);
            for (place, earlier) in releases.iter().enumerate() {
                assert_eq!(release.overlooks(earlier), !known[at].contains(&place), "seed {seed}, release {place}");
                overlooked += usize::from(release.overlooks(earlier));
            }
            known[at].insert(releases.len());
            stored.extend(known[at].iter().filter(|_| has_bucket));
            releases.push(release);
        }
    }
    assert!(overlooked > 100);
}

#[test]
fn a_truck_is_disputed_however_often_the_other_machine_revokes_until_the_two_have_met() {
    for (holder_is_cut_off, busy_is_cut_off, rotates) in
        [(true, false, false), (false, true, false), (true, true, false), (true, false, true)]
    {
        let (rig, [holder, busy]) = machines();
        let busy = if rotates { rig.issuer.clone() } else { busy };
        let reach = |machine: &Issuer, is_cut_off| if is_cut_off { machine.without_store() } else { machine.clone() };
        let (apart, elsewhere) = (reach(&holder, holder_is_cut_off), reach(&busy, busy_is_cut_off));
        let [mut steady, mut absent] = [(); 2].map(|()| Station::device(&rig.trust()));
        let lost = revoke(&rig, &apart);
        assert_eq!([&mut steady, &mut absent].map(|truck| state_after(truck, &apart)), [ClassState::Current; 2]);
        rotates.then(|| rig.rotate(&Change::default()));
        for _ in 0..10 {
            revoke(&rig, &elsewhere);
            assert_eq!(state_after(&mut steady, &elsewhere), ClassState::Disputed);
        }
        state_after(&mut absent, &elsewhere);
        let mut absent = absent.restart();
        assert_eq!(absent.node.status(absent.now).classes[&class("list")].missing_urgent_version, Some(lost.version));

        holder.finish().unwrap();
        revoke(&rig, &busy);
        assert_eq!(state_after(&mut steady, &busy), ClassState::Current);
        busy.publish(&class("list"), noise(1, 20), false, rig.tick()).unwrap();
        assert_eq!(state_after(&mut absent, &busy), ClassState::Current);
    }
}

#[test]
fn overruling_ends_the_dispute_over_a_machine_that_never_returns() {
    let (rig, [lost, survivor]) = machines();
    let mut truck = Station::device(&rig.trust());
    revoke(&rig, &lost.without_store());
    state_after(&mut truck, &lost.without_store());
    revoke(&rig, &survivor);
    revoke(&rig, &survivor);
    assert_eq!(state_after(&mut truck, &survivor), ClassState::Disputed);

    revoke(&rig, &survivor.clone().with_consent(Consent { overrule: true, ..Consent::default() }));
    revoke(&rig, &survivor);
    assert_eq!(state_after(&mut truck, &survivor), ClassState::Current);
}

#[test]
fn a_truck_that_gives_up_a_revocation_for_another_with_the_same_version_is_disputed() {
    let (rig, machines) = machines::<33>();
    let (now, twins) = (rig.tick(), [&machines[0], &machines[32]].map(Issuer::without_store));
    let mut trucks = [1, 2].map(|seed| {
        let (machine, mut truck) = (&twins[seed - 1], Station::device(&rig.trust()));
        let release = machine.publish(&class("list"), noise(seed as u64, 20), true, now).unwrap().release;
        state_after(&mut truck, machine);
        (truck, release.version)
    });
    assert_eq!(trucks[0].1, trucks[1].1);
    [0, 32].into_iter().for_each(|at| machines[at].finish().unwrap());
    let states = trucks.each_mut().map(|(truck, _)| state_after(truck, &machines[32]));
    assert!(states.contains(&ClassState::Disputed) && states.contains(&ClassState::Current), "{states:?}");
}
