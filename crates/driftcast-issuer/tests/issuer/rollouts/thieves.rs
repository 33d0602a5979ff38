//! A thief's rollout dies with the stolen key.

use super::*;
use crate::support::panel::{People, with_swapped};
use crate::support::revocation;
use driftcast_core::statement::{ReleaseBody, Unstamped};
use driftcast_issuer::approval::{ApprovalError, ReleaseProposal};
use driftcast_issuer::{Content, Decision, Fate, Revocation};

#[test]
fn overruling_brings_devices_off_a_thiefs_staged_bundle() {
    let (rig, [general, evil]) = (Rig::new(1), versions());
    rig.publish("list", &general);
    let thief = rig.stolen();
    thief.issuer.resume().unwrap();
    let stolen = stage(&thief, &evil, "100%", Some(DATE)).unwrap().release;
    assert!(rig.hear(&stolen) && rig.issuer.sign_due(DATE).unwrap().published.is_empty());
    assert_eq!(refusal(promote(&rig, "100%")), RolloutRefusal::NoRollout);
    rig.rotate(&revocation());
    assert!(clears(&sent_plainly(&rig, &general), &stolen));
}

#[test]
fn trusting_a_decision_by_its_general_bundle_keeps_no_rollout_and_reuses_none_of_its_positions() {
    for overrule in [false, true] {
        let (rig, [general, evil, next]) = (Rig::new(1), versions());
        rig.publish("list", &general);
        let [own, thief] = shared(rig);
        let stolen = stage(&thief, &evil, "5%", None).unwrap().release;
        let candidate = own.issuer.candidates(&Revocation::default()).unwrap().remove(0);
        assert!(candidate.fate == Fate::Untrusted && candidate.ended_rollout.is_some());

        let revocation = Some(Revocation { overrule, trusted: vec![candidate.name()] });
        assert_eq!(own.rotate(&Change { revocation, ..Change::default() }).disputed, []);
        assert!(clears(&sent_plainly(&own, &general), &stolen));
        own.publish_urgent("list", &next);
        assert_eq!(sent_plainly(&own, &next).offset_of(stolen.staged().unwrap().tip()), None);
    }
}

#[test]
fn a_thiefs_schedule_in_the_bucket_does_not_become_the_own_decision_of_the_machine_that_completes_it() {
    let (rig, [general, evil]) = (Rig::new(1), versions());
    rig.publish("list", &general);
    let [own, thief] = shared(rig);
    stage(&thief, &evil, "100%", Some(DATE)).unwrap();
    assert_eq!(own.issuer.sign_due(DATE).unwrap().published.len(), 1);
    assert_eq!(own.issuer.candidates(&Revocation::default()).unwrap()[0].fate, Fate::Untrusted);
}

#[test]
fn the_issuers_own_release_with_other_terms_raises_the_alarm() {
    let (rig, own) = staging("5%", Some(DATE));
    let mut body = ReleaseBody::clone(&own);
    body.rollout.as_mut().unwrap().terms = terms("100%", None);
    let unstamped = Unstamped::release(&body, &rig.trust(), &rig.key_of_releases(), 200).unwrap();
    let nonce = unstamped.search(rig.trust().root().stamp_bits, 0..u32::MAX).unwrap();
    let forged = rig.trust().verify_release(&unstamped.stamp(nonce)).unwrap();
    promote(&rig, "50%").unwrap();
    let suspected = [&own, &forged].map(|heard| {
        rig.hear(heard);
        rig.issuer.classes().unwrap()[0].suspected_theft
    });
    assert_eq!(suspected, [None, Some(own.version)]);
}

#[test]
fn a_panels_class_has_no_rollout_and_no_proposal_can_smuggle_one_in() {
    let (rig, [general, next]) = (Rig::new(1), versions());
    People::in_charge(&rig).publish(&rig, &general, false);
    assert_eq!(refusal(stage(&rig, &next, "5%", None)), RolloutRefusal::Panel);
    let proposer = rig.issuer.clone().with_note("n".repeat(500).parse().ok());
    let propose = |content| {
        proposer.propose_release(&class("list"), &Decision { content, urgent: false, now: rig.tick() }, None, &|_| ())
    };
    let refused = propose(Content::Staged(next.clone(), terms("5%", None))).unwrap_err();
    assert!(matches!(refused, ApprovalError::Issuer(IssuerError::Rollout(_, RolloutRefusal::Panel))));

    // The note follows the body, and gives up the room that the rollout takes.
    let honest = propose(Content::Bundle(next)).unwrap();
    let smuggled =
        ReleaseBody { rollout: staging("5%", None).1.rollout.clone(), ..ReleaseBody::clone(honest.release()) };
    let with_note = |body: &ReleaseBody, len| postcard::to_stdvec(&(body.to_bytes(), "n".repeat(len))).unwrap();
    let old = with_note(honest.release(), 500);
    let new = (0..500).map(|len| with_note(&smuggled, len)).find(|new| new.len() == old.len()).unwrap();
    let refused = ReleaseProposal::from_text(&with_swapped(&honest.to_text(), &old, &new)).unwrap_err();
    assert!(refused.to_string().contains("stages a second bundle"), "{refused}");
}
