//! Proposals that wait, go stale, or lie.

use driftcast_core::{Timestamp, Version};
use driftcast_issuer::approval::{ApprovalError, ReleaseProposal};
use driftcast_issuer::{Change, Content, IssuerError, Standing};
use driftcast_store::FakeDisk;

use crate::support::panel::{People, empty_diary, mailed, propose, submit, with_swapped};
use crate::support::station::Station;
use crate::support::{Rig, class, noise, versions};

fn is_stale(rig: &Rig, proposal: &ReleaseProposal) -> bool {
    matches!(rig.issuer.submit(proposal.approved().unwrap()), Err(IssuerError::StaleRelease { .. }))
}

#[test]
fn a_publication_a_rollback_and_a_retirement_each_need_the_panel_and_show_it_both_bundles() {
    let (rig, [v1, v2]) = (Rig::new(1), versions());
    let people = People::in_charge(&rig);
    let (first, mut truck) = (people.publish(&rig, &v1, false), Station::device(&rig.trust()));
    truck.import(rig.issuer.export().unwrap());
    for (content, bundle) in
        [(Content::Bundle(v2.clone()), Some(v2)), (Content::Earlier(first.version), Some(v1)), (Content::Nothing, None)]
    {
        let decision = driftcast_issuer::Decision { content: content.clone(), urgent: true, now: rig.tick() };
        let alone = rig.issuer.decide(rig.issuer.begin(&class("list")).unwrap(), &decision, &|_| ());
        assert!(matches!(alone, Err(IssuerError::NeedsApproval { threshold: 2, .. })));

        let proposal = mailed(&propose(&rig, content, true));
        assert_eq!(proposal.present().unwrap().bundle, truck.active("list"));
        assert_eq!(*proposal.bundle(), bundle.clone().unwrap_or_default());
        let release = submit(&rig, &people.approve(&rig, &[2, 0], &proposal));
        assert_eq!(rig.vouched("list"), bundle.as_ref().map(|_| release.version));
        assert!(release.retires || release.checkpoint == first.checkpoint, "it travels as a patch");
        truck.import(rig.issuer.export().unwrap());
        assert_eq!(truck.active("list"), bundle);
    }
}

#[test]
fn a_waiting_proposal_holds_nothing_up_and_outlasts_a_rotation_and_a_second_submission() {
    let (rig, [v1, v2]) = (Rig::new(1), versions());
    rig.publish("maps", &v1);
    let people = People::in_charge(&rig);
    let (first, waiting) = (people.publish(&rig, &v1, true), people.prepare(&rig, &v2, false));
    rig.publish("maps", &v2);
    rig.rotate(&Change::default());
    assert_eq!(rig.vouched("list"), Some(first.version));
    let (release, lines) = (submit(&rig, &waiting), rig.issuer.history().unwrap().len());
    assert_eq!((submit(&rig, &waiting), rig.issuer.history().unwrap().len()), (release.clone(), lines));
    assert_eq!((rig.vouched("list"), rig.exported("list")), (Some(release.version), Some((release, v2))));
}

#[test]
fn a_second_submission_fails_once_devices_would_no_longer_get_its_release() {
    for is_new_panel in [false, true] {
        let (rig, [deny, allow]) = (Rig::new(1), versions());
        let people = People::in_charge(&rig);
        let revocation = people.prepare(&rig, &deny, true);
        submit(&rig, &revocation);
        if is_new_panel {
            People::in_charge(&rig);
        } else {
            people.publish(&rig, &allow, false);
        }
        assert!(is_stale(&rig, &revocation));
    }
}

#[test]
fn an_approval_for_a_root_that_waits_blocks_no_revocation_and_hides_none() {
    let (rig, [v1, deny, other]) = (Rig::new(1), versions());
    let (people, mut diary) = (People::in_charge(&rig), empty_diary());
    people.publish(&rig, &v1, true);
    let root = rig.issuer.propose(&Change::default(), &[], rig.tick(), &mut || rig.secret()).unwrap();
    let same = driftcast_issuer::Decision { content: Content::Bundle(v1), urgent: false, now: rig.tick() };
    let early = rig.issuer.propose_release(&class("list"), &same, Some(&root.trust().unwrap()), &|_| ()).unwrap();
    diary.admit(&early, rig.tick(), None).unwrap();
    let revocation = propose(&rig, Content::Bundle(deny), true);
    assert_eq!(diary.admit(&revocation, rig.tick(), None).unwrap(), Some(early.release().version));

    rig.issuer.accept(&root).unwrap();
    submit(&rig, &people.approve(&rig, &[0, 1], &early));
    let refusal = diary.admit(&propose(&rig, Content::Bundle(other), true), rig.tick(), None);
    assert!(matches!(refusal, Err(ApprovalError::SkipsUrgent(it)) if it == revocation.release().version));
}

#[test]
fn a_stale_proposal_undoes_no_later_revocation_at_an_approver_at_the_issuer_or_on_a_device() {
    for is_urgent in [false, true] {
        let (rig, [v1, stale, deny]) = (Rig::new(1), versions());
        let people = People::in_charge(&rig);
        people.publish(&rig, &v1, true);
        let (thief, held_back) = (rig.stolen(), people.prepare(&rig, &stale, is_urgent));
        let (revocation, mut diary) = (people.prepare(&rig, &deny, true), empty_diary());
        diary.admit(&revocation, rig.tick(), None).unwrap();
        assert!(matches!(diary.admit(&held_back, rig.tick(), None), Err(ApprovalError::Stale(_))));
        submit(&rig, &revocation);
        assert!(is_stale(&rig, &held_back));

        submit(&thief, &held_back);
        for order in [[&rig, &thief], [&thief, &rig]] {
            let mut truck = Station::device(&rig.trust());
            order.iter().for_each(|from| drop(truck.import(from.issuer.export().unwrap())));
            assert_eq!(truck.active("list"), Some(deny.clone()));
        }
    }
}

#[test]
fn a_proposal_with_a_higher_version_is_stale_too_if_it_did_not_know_of_the_revocation() {
    for is_urgent in [false, true] {
        let (rig, [v1, deny, other]) = (Rig::new(1), versions());
        let people = People::in_charge(&rig);
        people.publish(&rig, &v1, false);
        let (revocation, later) = (people.prepare(&rig, &deny, true), people.prepare(&rig, &other, is_urgent));
        let (version, mut diary) = (submit(&rig, &revocation).version, empty_diary());
        assert!(is_stale(&rig, &later));

        diary.admit(&revocation, rig.tick(), None).unwrap();
        assert!(matches!(diary.admit(&later, rig.tick(), None), Err(ApprovalError::SkipsUrgent(it)) if it == version));
        assert_eq!(diary.clone().admit(&later, rig.tick(), Some(version)).unwrap(), Some(version));
        assert_eq!(diary.admit(&people.prepare(&rig, &other, is_urgent), rig.tick(), None).unwrap(), None);
    }
}

#[test]
fn a_restored_issuer_that_has_forgotten_a_revocation_refuses_a_proposal_from_before_it() {
    let (rig, [stale, deny]) = (Rig::new(1), versions());
    let people = People::in_charge(&rig);
    let (restored, held_back) = (rig.stolen(), people.prepare(&rig, &stale, true));
    people.publish(&rig, &deny, true);
    restored.disk.remove_tree(&restored.paths.floor);
    assert!(is_stale(&restored, &held_back));
}

#[test]
fn no_approver_signs_a_version_that_could_be_held_back_until_after_a_revocation() {
    let rig = Rig::new(1);
    let (_people, now) = (People::in_charge(&rig), rig.tick());
    for ahead in [now.0 + 30_000, Version::MAX_COUNTER - 200] {
        rig.clock.set(Timestamp(ahead));
        let proposal = propose(&rig, Content::Bundle(noise(1, 99)), true);
        assert!(matches!(empty_diary().admit(&proposal, now, None), Err(ApprovalError::Postdated(_))));
    }
}

#[test]
fn a_proposer_can_show_neither_another_present_bundle_nor_another_proposed_one() {
    let (rig, [present, proposed, shown]) = (Rig::new(1), [1, 2, 3].map(|seed| noise(seed, 999)));
    let people = People::in_charge(&rig);
    let first = people.publish(&rig, &present, false);
    let text = propose(&rig, Content::Bundle(proposed.clone()), true).to_text();
    let read = |old: &[u8], new: &[u8]| ReleaseProposal::from_text(&with_swapped(&text, old, new));
    assert!(matches!(read(&proposed, &shown), Err(ApprovalError::False(_))));
    assert_eq!(read(&present, &shown).unwrap().present().unwrap().bundle, None);
    assert!(matches!(read(&first.sha256, &driftcast_core::sha256(&shown)), Err(ApprovalError::Statement(_))));
}

#[test]
fn one_machine_of_a_bucket_proposes_and_another_submits_even_without_the_bucket() {
    for is_cut_off in [false, true] {
        let (rig, [v1, v2]) = (Rig::new(1), versions());
        let people = People::in_charge(&rig);
        let [runner, office] = rig.share(&FakeDisk::new(2));
        people.publish(&office, &v1, false);
        runner.clock.set(office.tick());
        let proposal = people.prepare(&runner, &v2, true);
        let issuer = if is_cut_off { office.issuer.without_store() } else { office.issuer.clone() };
        let release = issuer.submit(proposal.approved().unwrap()).unwrap().release;
        office.issuer.finish().unwrap();
        assert_eq!((runner.standing("list"), runner.exported("list")), (Standing::Current, Some((release, v2))));
    }
}

#[test]
fn no_machine_signs_a_conflicts_winner_again_and_the_proposal_that_settles_it_names_the_other_side() {
    let (rig, [deny, routine, both]) = (Rig::new(1), versions());
    let people = People::in_charge(&rig);
    let (revocation, rival) = (people.prepare(&rig, &deny, true), people.prepare(&rig, &routine, false));
    let [runner, office] = rig.share(&FakeDisk::new(2));
    office.issuer.without_store().submit(revocation.approved().unwrap()).unwrap();
    let (loser, mut truck) = (submit(&runner, &rival), Station::device(&runner.trust()));
    truck.import(runner.issuer.export().unwrap());
    office.issuer.finish().unwrap();
    assert!(!runner.issuer.classes().unwrap()[0].conflict.as_ref().unwrap().is_in_force);
    assert_eq!(runner.vouched("list"), None);

    let settling = people.prepare(&runner, &both, true);
    assert_eq!(
        (settling.present().unwrap().bundle.clone(), settling.also_replaces()),
        (Some(deny), vec![loser.version])
    );
    submit(&runner, &settling);
    truck.import(runner.issuer.export().unwrap());
    assert_eq!((truck.active("list"), &runner.issuer.classes().unwrap()[0].conflict), (Some(both), &None));
}

#[test]
fn abandoning_a_revocation_excuses_only_that_one_and_forgets_none() {
    let (rig, [one, two, three]) = (Rig::new(1), versions());
    let (people, mut diary) = (People::in_charge(&rig), empty_diary());
    let snapshot = rig.stolen();
    let [first, second] = [one, two].map(|bundle| {
        let proposal = people.prepare(&rig, &bundle, true);
        diary.admit(&proposal, rig.tick(), None).unwrap();
        submit(&rig, &proposal).version
    });
    let mut admit = |bundle: &driftcast_core::Bytes, abandoned: &[Version]| {
        snapshot.clock.set(rig.tick());
        diary.admit(&propose(&snapshot, Content::Bundle(bundle.clone()), true), rig.tick(), abandoned.to_vec())
    };
    assert!(matches!(admit(&three, &[]), Err(ApprovalError::SkipsSeveralUrgent(all)) if all == [second, first]));
    assert!(matches!(admit(&three, &[second]), Err(ApprovalError::SkipsUrgent(it)) if it == first));
    admit(&three, &[first, second]).unwrap();
    assert!(
        matches!(admit(&noise(9, 99), &[]), Err(ApprovalError::SkipsSeveralUrgent(all)) if all[1..] == [second, first])
    );
}
