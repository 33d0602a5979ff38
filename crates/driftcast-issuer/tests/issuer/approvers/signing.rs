//! Making a panel's key and signing with it.

use driftcast_core::statement::StatementError;
use driftcast_issuer::Content;
use driftcast_issuer::approval::{ApprovalError, MAX_PANEL_FILE_BYTES, PanelDraft, Progress, Share, Vote};

use crate::support::panel::{People, mailed, propose, submit, with_swapped};
use crate::support::station::Station;
use crate::support::{Rig, noise};

#[test]
fn any_approvers_who_reach_the_threshold_can_sign_and_fewer_cannot() {
    for (threshold, count) in [(2, 2), (2, 3), (3, 5)] {
        let rig = Rig::new(1);
        let people = People::new(&rig, threshold, count);
        rig.rotate(&people.take_charge());
        let mut truck = Station::device(&rig.trust());
        for chosen in (1..1u64 << count).filter(|bits| bits.count_ones() == u32::from(threshold)) {
            let places: Vec<_> = (0..count).filter(|place| chosen >> place & 1 == 1).collect();
            let mut proposal = propose(&rig, Content::Bundle(noise(chosen, 99)), true);
            submit(&rig, &people.approve(&rig, &places, &proposal));
            truck.import(rig.issuer.export().unwrap());
            assert_eq!(truck.active("list"), Some(noise(chosen, 99)));

            // One of them votes twice, in place of the first.
            let few = places[1..].iter().chain(&places[1..2]);
            let votes: Vec<_> = few.map(|place| people.vote(&rig, *place, &mut proposal)).collect();
            assert!(votes.into_iter().all(|vote| vote.sign(&mut proposal).is_err()) && proposal.approved().is_err());
        }
    }
}

#[test]
fn the_largest_panel_fits_its_file_and_a_root() {
    let rig = Rig::new(1);
    let people = People::new(&rig, 16, 16);
    assert!(people.files.last().unwrap().len() as u64 <= MAX_PANEL_FILE_BYTES / 10);
    assert_eq!(rig.rotate(&people.take_charge()).trust.root().release_keys[1].panel(), Some(people.draft().panel()));
}

#[test]
fn whoever_carries_a_panels_file_can_neither_join_it_nor_open_a_share() {
    let rig = Rig::new(1);
    let (people, carrier) = (People::new(&rig, 2, 3), rig.key());
    assert!(matches!(people.draft().join(&carrier, &mut || rig.secret()), Err(ApprovalError::NotAnApprover)));
    for file in &people.files[1..] {
        let swapped = with_swapped(file, &people.keys[2].public().0, &carrier.public().0);
        assert!(matches!(PanelDraft::from_text(&swapped), Err(ApprovalError::False(_))));
    }
    let (own, path) = (&people.keys[0], "/a.key".as_ref());
    let again = people.draft().join(own, &mut || rig.secret()).unwrap().unwrap();
    again.save(&rig.disk, path, own, &mut || rig.secret()).unwrap();
    assert_eq!(Share::beside(&rig.disk, path, own, people.key()).unwrap().panel_key().unwrap(), people.key());
    assert!(matches!(Share::beside(&rig.disk, path, &carrier, people.key()), Err(ApprovalError::NoShare(_))));
}

#[test]
fn a_waiting_vote_signs_only_what_its_approver_was_shown() {
    let rig = Rig::new(1);
    let people = People::in_charge(&rig);
    let [mut shown, mut other] = [1, 2].map(|seed| propose(&rig, Content::Bundle(noise(seed, 99)), true));
    let vote = people.vote(&rig, 0, &mut shown);
    people.vote(&rig, 1, &mut other);
    assert!(matches!(vote.sign(&mut other), Err(ApprovalError::Statement(StatementError::Invalid(_)))));
    assert_eq!(other.approvers(), ["b"]);
}

#[test]
fn an_approver_whose_command_was_killed_starts_again_or_is_replaced() {
    let rig = Rig::new(1);
    let people = People::in_charge(&rig);
    let mut proposal = propose(&rig, Content::Bundle(noise(1, 99)), true);
    drop(people.vote(&rig, 0, &mut proposal));
    people.vote(&rig, 1, &mut proposal).sign(&mut proposal).unwrap();

    let mut again = mailed(&proposal);
    let second = people.vote(&rig, 0, &mut again);
    assert_eq!((again.approvers(), second.enter(&mut again).unwrap()), (vec!["a".into()], Progress::Waiting));
    assert!(matches!(second.sign(&mut mailed(&proposal)), Err(ApprovalError::OtherRun)), "its nonce is a new one");

    let third = Vote::new(&mut proposal, &people.keys[2], people.shares[2].clone(), &mut || rig.secret()).unwrap();
    assert!(matches!(third.enter(&mut proposal), Err(ApprovalError::Full(awaited)) if awaited == ["a"]));
    proposal.restart();
    submit(&rig, &people.approve(&rig, &[2, 1], &proposal));
}
