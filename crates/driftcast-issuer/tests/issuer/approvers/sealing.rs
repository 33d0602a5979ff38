//! Only `submit` completes a panel's signature.

use driftcast_core::Bytes;
use driftcast_issuer::approval::{ApprovalError, ReleaseProposal};
use driftcast_issuer::{Change, Content, IssuerError};
use driftcast_store::FakeDisk;

use crate::support::panel::{People, empty_diary, forged, mailed, propose, submit};
use crate::support::{Rig, versions};

/// The end of the head of a proposal that nobody has signed: a tag, the stand-in, its signature, and no parts.
const SEALING_BYTES: usize = 1 + 32 + 64 + 1;

fn sealing(proposal: &ReleaseProposal) -> Vec<u8> {
    let mut found = Vec::new();
    forged(&proposal.to_text(), |body| {
        let (head, _): (&[u8], _) = postcard::take_from_bytes(body).unwrap();
        found = head[head.len() - SEALING_BYTES..].to_vec();
        body.to_vec()
    });
    found
}

fn with_sealing(proposal: &ReleaseProposal, sealing: &[u8]) -> Result<ReleaseProposal, ApprovalError> {
    ReleaseProposal::from_text(&forged(&proposal.to_text(), |body| {
        let (head, payloads): (&[u8], _) = postcard::take_from_bytes(body).unwrap();
        let head = [&head[..head.len() - SEALING_BYTES], sealing].concat();
        [&postcard::to_stdvec(&head).unwrap(), payloads].concat()
    }))
}

fn urgent(rig: &Rig, bundle: &Bytes) -> ReleaseProposal {
    propose(rig, Content::Bundle(bundle.clone()), true)
}

#[test]
fn a_carrier_can_neither_put_in_a_key_nor_take_the_seal_off() {
    let (rig, [deny]) = (Rig::new(1), versions());
    People::in_charge(&rig);
    let proposal = urgent(&rig, &deny);
    let mut own = sealing(&proposal);
    with_sealing(&proposal, &own).unwrap();
    own[1..33].copy_from_slice(&rig.key().public().0);
    assert!(matches!(with_sealing(&proposal, &own), Err(ApprovalError::False(_))));

    assert!(matches!(with_sealing(&proposal, &[]), Err(ApprovalError::Unsealed)));
}

#[test]
fn a_diary_puts_a_sealed_part_back() {
    let (rig, [deny]) = (Rig::new(1), versions());
    let (people, mut diary) = (People::in_charge(&rig), empty_diary());
    let mut proposal = urgent(&rig, &deny);
    let [first, second] = [0, 1].map(|place| people.vote(&rig, place, &mut proposal));
    let mut lost = mailed(&proposal);
    diary.admit(&lost, rig.tick(), None).unwrap();
    diary.keep(&proposal, &first.sign(&mut lost).unwrap());
    second.sign(&mut proposal).unwrap();
    assert!(diary.kept_for(&proposal).unwrap().put_back(&mut proposal).unwrap());
    submit(&rig, &mailed(&proposal));
}

#[test]
fn a_machine_that_has_lost_the_keys_of_a_proposal_says_so_and_can_propose_again() {
    let (rig, [v1, v2]) = (Rig::new(1), versions());
    let people = People::in_charge(&rig);
    let other = rig.stolen();
    let waiting = people.prepare(&other, &v1, true);
    rig.rotate(&Change::default());
    let refusal = rig.issuer.submit(waiting.approved().unwrap());
    assert!(matches!(refusal, Err(IssuerError::StaleRelease { cause, .. }) if cause.contains("encrypted")));
    rig.clock.set(other.tick());
    let [runner, office] = rig.share(&FakeDisk::new(2));
    submit(&office, &people.prepare(&runner, &v2, true));
}
