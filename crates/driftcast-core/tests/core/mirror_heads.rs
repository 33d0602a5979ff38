//! A mirror's head moves on as a device does.

use driftcast_core::mirror::{Heartbeats, Offer, left_out, merge_releases};
use driftcast_core::statement::Release;

use crate::rig::*;

/// A revocation, a later routine release whose signer never heard of it, and an urgent release after both.
fn conflict() -> (Signer, [Release; 3]) {
    let (mut signer, mut unaware) = (Signer::new(1400, 4), Signer::new(1400, 4));
    let deny = signer.whole("list", b"deny 17", true).release;
    unaware.time = signer.time;
    let routine = unaware.whole("list", b"allow all", false).release;
    let remedy = unaware.whole("list", b"deny 17, 18", true).release;
    assert!(deny.version < routine.version);
    (signer, [deny, routine, remedy])
}

fn merged(signer: &Signer, named: &[Release], offered: &[&Release]) -> Vec<Release> {
    let offered: Vec<_> = offered.iter().copied().cloned().collect();
    merge_releases(&signer.trust, &Heartbeats::default(), named, &offered, |_| true)
}

fn is_left_out(signer: &Signer, own: &Release, named: &[Release]) -> bool {
    let (heartbeats, payloads) = Default::default();
    left_out(&Offer { trust: signer.trust.clone(), releases: vec![own.clone()], heartbeats, payloads }, named).is_some()
}

#[test]
fn a_revocation_stays_until_a_release_may_follow_it() {
    let (signer, [deny, routine, remedy]) = conflict();
    let named = merged(&signer, &[], &[&deny]);
    assert_eq!(merged(&signer, &named, &[&routine]), named);
    assert_eq!(merged(&signer, &[], &[&routine, &deny]), named);
    assert!(is_left_out(&signer, &routine, &named) && !is_left_out(&signer, &deny, &named));

    let settled = merged(&signer, &named, &[&routine, &remedy]);
    assert_eq!(settled, [remedy]);
    assert!(!is_left_out(&signer, &routine, &settled) && !is_left_out(&signer, &deny, &settled));
}

#[test]
fn a_revocation_that_comes_late_is_named_and_reported_and_takes_nothing_back() {
    let (signer, [deny, routine, _]) = conflict();
    let named = merged(&signer, &merged(&signer, &[], &[&routine]), &[&deny]);
    assert!(is_left_out(&signer, &deny, &named));
    assert_eq!(merged(&signer, &named, &[&routine]), named);
    assert_eq!(named, [routine, deny]);
}
