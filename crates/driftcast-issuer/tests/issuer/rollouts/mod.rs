//! Staged and scheduled releases, as the issuer signs them.

mod dates;
mod decisions;
mod rivals;
mod thieves;

use crate::support::{Rig, START, class, versions};
use driftcast_core::statement::{Audience, Release, RolloutTerms};
use driftcast_core::{Bytes, Timestamp, sha256};
use driftcast_issuer::{Change, IssuerError, Publication, RolloutRefusal};
use driftcast_store::FakeDisk;

/// A day after each test begins.
const DATE: Timestamp = Timestamp(START.0 + 8_640_000);

type Outcome = Result<Publication, IssuerError>;

fn terms(audience: &str, not_before: Option<Timestamp>) -> RolloutTerms {
    RolloutTerms { audience: audience.parse().unwrap(), not_before }
}

fn stage(rig: &Rig, bundle: &Bytes, audience: &str, not_before: Option<Timestamp>) -> Outcome {
    rig.issuer.stage(&class("list"), bundle.clone(), terms(audience, not_before), rig.tick())
}

fn promote(rig: &Rig, audience: &str) -> Outcome {
    rig.issuer.promote(&class("list"), audience.parse().unwrap(), rig.tick())
}

fn halt(rig: &Rig) -> Outcome {
    rig.issuer.halt(&class("list"), false, rig.tick())
}

fn refusal(outcome: Outcome) -> RolloutRefusal {
    match outcome.map(|publication| publication.record) {
        Err(IssuerError::Rollout(_, refusal)) => refusal,
        other => panic!("{other:?}"),
    }
}

/// An issuer that has published the first of [`versions`] and staged the second, and the statement of that.
fn staging(audience: &str, not_before: Option<Timestamp>) -> (Rig, Release) {
    let (rig, [general, staged]) = (Rig::new(1), versions());
    rig.publish("list", &general);
    let release = stage(&rig, &staged, audience, not_before).unwrap().release;
    (rig, release)
}

/// Two named machines of a bucket, which both have all of its files.
fn shared(rig: Rig) -> [Rig; 2] {
    let mut rigs = rig.share(&FakeDisk::new(2));
    for (rig, name) in rigs.iter_mut().zip(["first", "second"]) {
        rig.issuer = rig.issuer.clone().on_machine(name);
        rig.issuer.enlist().unwrap();
        rig.exported("list").unwrap();
    }
    rigs
}

/// Whether every device that has the statement of `earlier` takes `later`.
fn clears(later: &Release, earlier: &Release) -> bool {
    earlier.staged().into_iter().chain([earlier]).all(|floor| later.may_follow(floor))
}

/// The release that the issuer sends, which must give `bundle` to everyone.
fn sent_plainly(rig: &Rig, bundle: &Bytes) -> Release {
    let (release, sent) = rig.exported("list").unwrap();
    assert!(sent == bundle && release.rollout.is_none());
    release
}
