//! Files that are edited from a copy: `get`, a publication that names its version, and one that may be stale.

use crate::support::bucket::{self, Request};
use crate::support::panel::People;
use crate::support::{Rig, START, class};
use driftcast_core::statement::{ReleaseKey, RolloutTerms};
use driftcast_core::{Bytes, Timestamp, Version};
use driftcast_issuer::approval::ApprovalError;
use driftcast_issuer::{Change, Consent, Content, Decision, EditRefusal, Issuer, IssuerError, Origin};
use driftcast_store::FakeDisk;

type Outcome = Result<Version, EditRefusal>;

fn cards(more: &[&str]) -> Bytes {
    let ids = (0..500).map(|id| (id * 7919).to_string()).chain(more.iter().map(|id| id.to_string()));
    String::from_iter(ids.map(|id| format!("card {id}\n"))).into()
}

fn from(issuer: &Issuer, origin: Origin) -> Issuer {
    issuer.clone().with_consent(Consent { origin, ..Consent::default() })
}

fn edit_refusal(error: IssuerError) -> EditRefusal {
    match error {
        IssuerError::Edit(refusal) => refusal,
        other => panic!("{other}"),
    }
}

fn publish(rig: &Rig, issuer: &Issuer, origin: Origin, more: &[&str], urgent: bool) -> Outcome {
    let published = from(issuer, origin).publish(&class("list"), cards(more), urgent, rig.tick());
    published.map(|it| it.release.version).map_err(edit_refusal)
}

fn exactly(rig: &Rig, versions: &[Version], more: &[&str]) -> Outcome {
    publish(rig, &rig.issuer, Origin::Versions(versions.into()), more, true)
}

fn guarded(rig: &Rig, more: &[&str], urgent: bool) -> Outcome {
    publish(rig, &rig.issuer, Origin::Unknown, more, urgent)
}

fn get(rig: &Rig, version: Option<Version>) -> Result<(Version, Bytes), EditRefusal> {
    rig.issuer.get(&class("list"), version, rig.tick()).map_err(edit_refusal)
}

fn is_changed(outcome: Outcome) -> bool {
    matches!(outcome, Err(EditRefusal::Changed { .. }))
}

#[track_caller]
fn shown(outcome: Outcome) -> String {
    match outcome {
        Err(EditRefusal::Reverses { reversal, .. }) => reversal.to_string(),
        other => panic!("{other:?}"),
    }
}

#[test]
fn a_stale_edit_is_refused_several_revocations_back_until_it_names_the_version() {
    let rig = Rig::new(1);
    guarded(&rig, &["spare"], false).unwrap();
    let first = guarded(&rig, &["a"], true).unwrap();
    guarded(&rig, &["a", "routine"], false).unwrap();
    guarded(&rig, &["a", "routine", "b"], true).unwrap();
    rig.rotate(&Change::default());
    for urgent in [false, true] {
        assert_eq!(shown(guarded(&rig, &["b"], urgent)), format!("  it drops what version {first} added: card a\n"));
        assert!(shown(guarded(&rig, &["a", "b", "spare"], urgent)).contains("removed: card spare"));
        assert_eq!(shown(guarded(&rig, &["spare", "new"], urgent)).lines().count(), 3);
    }
    let stale = Decision { content: Content::Bundle(cards(&[])), urgent: false, now: rig.tick() };
    assert!(from(&rig.issuer, Origin::Unknown).rehearse(&class("list"), &stale, &|_| ()).is_err());
    guarded(&rig, &["a", "b"], false).unwrap();
    let (version, _) = get(&rig, None).unwrap();
    publish(&rig, &rig.issuer, Origin::Versions(vec![version]), &["b"], false).unwrap();
    guarded(&rig, &["b", "c"], false).unwrap();
}

#[test]
fn the_guard_ends_with_the_kept_versions_a_retirement_or_a_revocation_of_the_key() {
    let revoked = || {
        let rig = Rig::new(1);
        guarded(&rig, &[], false).and_then(|_| guarded(&rig, &["a"], true)).map(|_| rig).unwrap()
    };
    let rig = revoked();
    for number in 0..15 {
        shown(guarded(&rig, &[], false));
        guarded(&rig, &["a", &format!("x{number}")], false).unwrap();
    }
    guarded(&rig, &[], false).unwrap();

    let rig = revoked();
    let retire = Decision { content: Content::Nothing, urgent: true, now: rig.tick() };
    rig.issuer.decide(rig.issuer.begin(&class("list")).unwrap(), &retire, &|_| ()).unwrap();
    assert_eq!(get(&rig, None), Err(EditRefusal::NoBundle(class("list"))));
    exactly(&rig, &[Version::NONE], &["a"]).and_then(|_| guarded(&rig, &[], true)).unwrap();

    let [honest, thief] = revoked().share(&FakeDisk::new(2));
    guarded(&thief, &["a", "thief"], true).unwrap();
    honest.rotate(&crate::support::revocation());
    guarded(&honest, &["a"], true).unwrap();
}

#[test]
fn a_machine_with_no_copy_of_the_bundles_compares_them_too() {
    let [first, second] = Rig::new(1).share(&FakeDisk::new(2));
    let ids = ["a", "b", "c", "d"];
    (0..=4).for_each(|count| _ = guarded(&first, &ids[..count], count % 2 == 1).unwrap());
    assert_eq!(shown(guarded(&second, &["e"], true)).lines().count(), 2);
    assert_eq!(get(&second, None).unwrap().1, cards(&ids));
}

#[test]
fn only_the_present_version_is_taken_however_often_it_was_signed() {
    let rig = Rig::new(1);
    assert_eq!(get(&rig, None), Err(EditRefusal::NoBundle(class("list"))));
    assert!(is_changed(exactly(&rig, &[Version(5)], &[])));
    let first = exactly(&rig, &[Version::NONE], &[]).unwrap();
    assert!(is_changed(exactly(&rig, &[Version::NONE], &["a"])));
    let second = rig.publish("list", &cards(&["a"])).version;
    assert!(is_changed(exactly(&rig, &[first], &["b"])) && is_changed(exactly(&rig, &[first, second], &["b"])));
    assert_eq!(get(&rig, None), Ok((second, cards(&["a"]))));
    assert_eq!(get(&rig, Some(first)), Ok((first, cards(&[]))));
    rig.rotate(&Change::default());
    exactly(&rig, &[second], &["a", "b"]).unwrap();
}

#[test]
fn the_version_is_checked_again_after_a_lost_race() {
    let (rig, store) = (Rig::new(1), FakeDisk::new(2));
    let [first, second] = rig.share(&store);
    let version = first.publish("list", &cards(&[])).version;
    // An urgent publication would otherwise replace a routine one that overlaps it.
    let slow = bucket::paused(&second, &store, Request::Get, move || drop(first.publish("list", &cards(&["a"]))));
    assert!(is_changed(publish(&second, &slow, Origin::Versions(vec![version]), &["b"], true)));
    assert_eq!(get(&second, None).unwrap().1, cards(&["a"]));
}

#[test]
fn edits_without_the_bucket_end_in_a_conflict_that_only_an_edit_of_both_sides_replaces() {
    let [first, second] = Rig::new(1).share(&FakeDisk::new(2));
    let base = first.publish("list", &cards(&[])).version;
    get(&second, None).unwrap();
    let apart = publish(&second, &second.issuer.without_store(), Origin::Versions(vec![base]), &["a"], true).unwrap();
    first.clock.set(second.tick());
    let shared = exactly(&first, &[base], &["b"]).unwrap();
    second.issuer.finish().unwrap();
    assert!(shown(guarded(&first, &["b", "c"], true)).contains("card a"));
    let Err(EditRefusal::Conflict { sides, .. }) = exactly(&first, &[get(&first, None).unwrap().0], &["b", "c"]) else {
        panic!("one side passed for both");
    };
    let got = Vec::from_iter(sides.iter().map(|side| get(&first, Some(*side)).unwrap().1));
    assert_eq!(got, [cards(&["b"]), cards(&["a"])]);
    exactly(&first, &[apart, shared], &["a", "b", "c"]).unwrap();
    assert!(shown(guarded(&first, &["b", "c"], false)).contains("card a"));
}

#[test]
fn a_rollout_has_a_version_and_its_bundle_is_the_present_one_once_it_is_for_everyone() {
    let (rig, date) = (Rig::new(1), Timestamp(START.0 + 100_000));
    guarded(&rig, &[], false).unwrap();
    let revoked = guarded(&rig, &["a"], true).unwrap();
    let terms = RolloutTerms { audience: "100%".parse().unwrap(), not_before: Some(date) };
    let stage = |more| from(&rig.issuer, Origin::Unknown).stage(&class("list"), cards(more), terms.clone(), rig.tick());
    shown(stage(&["b"]).map(|it| it.release.version).map_err(edit_refusal));
    let release = stage(&["a", "b"]).unwrap().release;
    assert!(is_changed(publish(&rig, &rig.issuer, Origin::Versions(vec![revoked]), &["a"], false)));
    assert_eq!(get(&rig, None), Ok((release.version, cards(&["a"]))));
    let staged = Ok((release.top_version(), cards(&["a", "b"])));
    assert_eq!(get(&rig, Some(release.top_version())), staged);
    rig.clock.set(date);
    assert_eq!(get(&rig, None), staged);
    exactly(&rig, &[release.top_version()], &["a", "b", "c"]).unwrap();
}

#[test]
fn an_overheard_version_must_be_named_and_a_restored_issuer_vouches_for_none() {
    let rig = Rig::new(1);
    let key = rig.key();
    rig.rotate(&Change { delegate: vec![ReleaseKey::new((&key).into(), vec![class("list")])], ..Change::default() });
    let own = rig.publish_urgent("list", &cards(&[]));
    let delegate = rig.delegate(&key);
    delegate.hear(&own);
    let heard = delegate.publish_urgent("list", &cards(&["a"]));
    rig.hear(&heard);
    assert_eq!(get(&rig, None), Err(EditRefusal::Overheard { class: class("list"), version: heard.version }));
    assert!(is_changed(exactly(&rig, &[own.version], &["b"])));
    assert!(
        matches!(guarded(&rig, &["b"], true), Err(EditRefusal::Unread { version, .. }) if version == heard.version)
    );
    let version = exactly(&rig, &[heard.version], &["a", "b"]).unwrap();

    rig.disk.remove_tree(&rig.paths.floor);
    let restored = EditRefusal::Restored(class("list"));
    assert_eq!((get(&rig, None), exactly(&rig, &[version], &["c"])), (Err(restored.clone()), Err(restored)));
    let consent = Consent { origin: Origin::Versions(vec![version]), unheard: true, ..Consent::default() };
    rig.issuer.clone().with_consent(consent).publish(&class("list"), cards(&["c"]), true, rig.tick()).unwrap();
}

#[test]
fn a_proposal_is_checked_when_it_is_made_and_is_stale_after_any_other_decision() {
    let rig = Rig::new(1);
    let panel = People::in_charge(&rig);
    let first = panel.publish(&rig, &cards(&[]), true).version;
    let second = panel.publish(&rig, &cards(&["a"]), true).version;
    let propose = |origin| {
        let decision = Decision { content: Content::Bundle(cards(&["b"])), urgent: true, now: rig.tick() };
        from(&rig.issuer, origin).propose_release(&class("list"), &decision, None, &|_| ())
    };
    for origin in [Origin::Unknown, Origin::Versions(vec![first])] {
        assert!(matches!(propose(origin), Err(ApprovalError::Issuer(IssuerError::Edit(_)))));
    }
    let proposal = panel.approve(&rig, &[0, 1], &propose(Origin::Versions(vec![second])).unwrap());
    panel.publish(&rig, &cards(&["a", "c"]), false);
    assert!(matches!(rig.issuer.submit(proposal.approved().unwrap()), Err(IssuerError::StaleRelease { .. })));
}
