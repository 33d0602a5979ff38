//! After a theft the thief loses.

mod aftermath;
mod alarms;
mod revocations;

use std::cell::Cell;
use std::sync::Arc;

use crate::support::station::{RADIO, Station};
use crate::support::{Rig, class, noise, revocation, versions};
use driftcast_core::statement::{Release, ReleaseKey};
use driftcast_core::{Bytes, Timestamp, sha256};
use driftcast_issuer::keys::Key;
use driftcast_issuer::store::Directory;
use driftcast_issuer::{
    Change, Content, Decision, DecisionName, Fate, Feed, Issuer, IssuerError, Joining, Proposal, Revocation, Rotation,
    Stage, Standing,
};
use driftcast_store::{Access, Disk, FakeDisk, sealed};

fn revoke(rig: &Rig, overrule: bool, trusted: &[DecisionName]) -> Rotation {
    let revocation = Some(Revocation { overrule, trusted: trusted.into() });
    rig.rotate(&Change { revocation, unheard: true, ..Change::default() })
}

fn fates(rotation: &Rotation) -> Vec<Fate> {
    rotation.candidates.iter().map(|candidate| candidate.fate).collect()
}

fn exactly(release: &Release) -> DecisionName {
    format!("{}={}:{}", release.class, release.version, hex::encode(release.sha256)).parse().unwrap()
}

fn is_alarmed(rig: &Rig) -> bool {
    rig.issuer.classes().unwrap().iter().any(|report| report.suspected_theft.is_some())
}

fn delegate_maps(rig: &Rig) -> Key {
    let key = rig.key();
    let delegate = vec![ReleaseKey::new(key.public(), vec![class("maps")])];
    rig.rotate(&Change { delegate, ..Change::default() });
    key
}

/// A machine with the keys that `rig` has now, and none of its state.
fn thief_of(rig: &Rig) -> Rig {
    let thief = rig.delegate(&rig.key_of_releases());
    thief.issuer.resume().unwrap();
    thief.clock.set(Timestamp(rig.clock.get().0 + 50));
    thief
}

fn tamper(bucket: &FakeDisk, edit: fn(&mut serde_json::Value)) {
    let head = "/bucket/catalog".as_ref();
    let (format, body) = sealed::unseal(&bucket.peek(head).unwrap()).unwrap();
    let mut state = serde_json::from_slice(&body).unwrap();
    edit(&mut state);
    bucket.replace(head, sealed::seal_as(format, state.to_string().as_bytes()), Access::Public).unwrap();
}

fn has_conflict(rig: &Rig) -> bool {
    rig.issuer.classes().unwrap().iter().any(|report| report.conflict.is_some())
}

fn retire(rig: &Rig, name: &str) -> Result<Release, IssuerError> {
    let decision = Decision { content: Content::Nothing, urgent: true, now: rig.tick() };
    Ok(rig.issuer.decide(rig.issuer.begin(&class(name))?, &decision, &|_| ())?.release)
}

/// Gives a device what the thief has published, revokes with `--overrule`, and lets the device meet the issuer.
fn meet_after_revocation(rig: &Rig, device: &mut Station, thief: &Rig) -> (Station, Feed) {
    device.import(thief.issuer.export().unwrap());
    revoke(rig, true, &[]);
    let (mut relay, feed) = Station::relay(rig);
    device.meet(&mut relay, RADIO);
    relay.tend(&feed);
    (relay, feed)
}

/// Two machines of a bucket, and a truck with the revocation that the second has published without it. The first has then
/// revoked the keys.
fn revoked_during_an_outage([old, denied]: &[Bytes; 2]) -> ([Rig; 2], Station, Release) {
    let [mut first, mut second] = Rig::new(1).share(&FakeDisk::new(2));
    first.issuer = first.issuer.clone().on_machine("first");
    second.issuer = second.issuer.clone().on_machine("second");
    first.publish("list", old);
    second.issuer.claim_stripe().unwrap();
    let (alone, mut truck) = (second.issuer.without_store(), Station::device(&first.trust()));
    let release = alone.publish(&class("list"), denied.clone(), true, first.tick()).unwrap().release;
    truck.import(alone.export().unwrap());
    assert_eq!(revoke(&first, false, &[]).only_repeated, [class("list")]);
    ([first, second], truck, release)
}
