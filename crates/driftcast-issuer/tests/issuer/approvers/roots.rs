//! A panel's class through rotations, thefts, delegations and rebuilt issuers.

use driftcast_core::statement::{ReleaseKey, Trust};
use driftcast_issuer::{Change, Content, Decision, Fate, IssuerError, Proposal, Standing};

use crate::support::panel::{People, submit};
use crate::support::station::Station;
use crate::support::{Rig, class, noise, revocation, versions};

fn keys_for(trust: &Trust, name: &str) -> Vec<ReleaseKey> {
    trust.root().release_keys.iter().filter(|listed| listed.allows(&class(name))).cloned().collect()
}

fn newcomer(rig: &Rig) -> Station {
    let mut truck = Station::device(&rig.trust());
    truck.import(rig.issuer.export().unwrap());
    truck
}

fn refusal(rig: &Rig, change: &Change) -> IssuerError {
    rig.issuer.propose(change, &[], rig.tick(), &mut || rig.secret()).unwrap_err()
}

#[test]
fn the_first_panel_narrows_the_release_key_and_costs_the_other_classes_nothing() {
    let (rig, [v1, v2]) = (Rig::new(1), versions());
    rig.publish("maps", &v1);
    rig.publish_urgent("list", &v1);
    let (people, mut truck) = (People::new(&rig, 2, 3), newcomer(&rig));
    let proposed = rig.issuer.propose(&people.take_charge(), &[], rig.tick(), &mut || rig.secret()).unwrap();
    assert_eq!(Proposal::read(&rig.disk, &rig.paths.proposal()).unwrap(), proposed, "root holders are shown the panel");
    let rotation = rig.issuer.accept(&proposed).unwrap();
    assert_eq!((rotation.resigned.len(), rotation.left_behind), (1, vec![class("list")]));
    assert!(rig.issuer.classes().unwrap().iter().any(|report| report.lapsed));
    truck.import(rig.issuer.export().unwrap());
    assert_eq!(truck.active("list"), Some(v1.clone()));

    people.publish(&rig, &v1, false);
    let maps = rig.publish("maps", &v2);
    assert_eq!((rig.vouched("maps"), maps.lineage.awareness.as_ref()), (Some(maps.version), None));
    assert_eq!(newcomer(&rig).active("list"), Some(v1.clone()));
    assert!(matches!(rig.issuer.publish(&class("new"), v1, true, rig.tick()), Err(IssuerError::UnlistedClass(_))));
    let allow_classes = (0..200).map(|number| class(&format!("new-{number}"))).collect();
    rig.rotate(&Change { allow_classes, ..Change::default() });
    rig.publish("new-99", &v2);
    assert_eq!(newcomer(&rig).active("new-99"), Some(v2));
}

#[test]
fn a_rotation_and_a_revocation_keep_the_panel_and_its_release_with_no_approver_awake() {
    for change in [Change::default(), revocation()] {
        let (rig, [v1, v2]) = (Rig::new(1), versions());
        let people = People::in_charge(&rig);
        let release = people.publish(&rig, &v1, true);
        let rotation = rig.rotate(&change);
        assert!(rotation.candidates.iter().all(|candidate| candidate.fate == Fate::Approved));
        assert!(rig.issuer.classes().unwrap().iter().all(|report| !report.lapsed && report.conflict.is_none()));
        assert_eq!([rotation.left_behind, rotation.disputed, rotation.not_overruled].concat(), []);
        assert_eq!(keys_for(&rotation.trust, "list"), people.take_charge().delegate);
        assert_eq!((rig.vouched("list"), newcomer(&rig).active("list")), (Some(release.version), Some(v1)));
        assert_eq!(people.publish(&rig, &v2, false).lineage.revoked_before, Some(1), "it claims to overrule nothing");
    }
}

#[test]
fn a_thief_of_the_old_release_key_is_overruled_by_the_new_panel_however_long_he_goes_on_signing() {
    let (rig, [v1]) = (Rig::new(1), versions());
    rig.publish("list", &v1);
    let (thief, people) = (rig.stolen(), People::new(&rig, 2, 3));
    rig.hear(&thief.publish_urgent("list", &noise(1, 99)));
    let mut truck = newcomer(&thief);
    let rotation = rig.rotate(&Change { revocation: revocation().revocation, ..people.take_charge() });
    assert_eq!((rotation.candidates[0].fate, rotation.disputed), (Fate::NeedsApproval, vec![class("list")]));
    let proposal = people.prepare(&rig, &v1, true);
    (2..20).for_each(|seed| _ = rig.hear(&thief.publish_urgent("list", &noise(seed, 99))));
    submit(&rig, &proposal);
    for from in [&rig, &thief] {
        truck.import(from.issuer.export().unwrap());
        assert_eq!(truck.active("list"), Some(v1.clone()));
    }
}

#[test]
fn a_stolen_panel_is_noticed_and_once_it_is_removed_nobody_signs_its_class_until_there_is_another() {
    let (rig, [v1]) = (Rig::new(1), versions());
    let old = People::in_charge(&rig);
    old.publish(&rig, &v1, false);
    let (thief, waiting) = (rig.stolen(), old.prepare(&rig, &noise(2, 99), true));
    assert!(rig.hear(&old.publish(&thief, &noise(1, 99), true)));
    assert!(rig.issuer.classes().unwrap()[0].suspected_theft.is_some());
    assert_eq!(rig.rotate(&Change { remove: vec![old.key()], ..revocation() }).disputed, [class("list")]);
    assert_eq!(keys_for(&rig.rotate(&Change::default()).trust, "list"), []);
    assert!(matches!(rig.issuer.submit(waiting.approved().unwrap()), Err(IssuerError::StaleRelease { .. })));

    People::in_charge(&rig).publish(&rig, &v1, true);
    let mut truck = newcomer(&thief);
    truck.import(rig.issuer.export().unwrap());
    assert_eq!((truck.active("list"), rig.standing("list")), (Some(v1), Standing::Current));
    assert!(rig.issuer.classes().unwrap().iter().all(|it| it.conflict.is_none() && it.suspected_theft.is_none()));
}

#[test]
fn a_new_panel_or_a_harder_stamp_asks_for_the_class_to_be_approved_again() {
    for is_new_panel in [false, true] {
        let (rig, [v1]) = (Rig::new(1), versions());
        let old = People::in_charge(&rig);
        old.publish(&rig, &v1, true);
        let people = if is_new_panel { People::new(&rig, 2, 2) } else { old };
        let rotation = rig.rotate(&Change { stamp_bits: (!is_new_panel).then_some(7), ..people.take_charge() });
        assert_eq!((rotation.left_behind, rotation.trust.root().release_keys.len()), (vec![class("list")], 2));
        let release = people.publish(&rig, &v1, false);
        assert_eq!((rig.vouched("list"), newcomer(&rig).active("list")), (Some(release.version), Some(v1)));
    }
}

#[test]
fn a_new_panel_can_approve_before_its_root_is_in_force_so_that_newcomers_never_lack_the_class() {
    let (rig, [v1]) = (Rig::new(1), versions());
    rig.publish_urgent("list", &v1);
    for people in [People::new(&rig, 2, 3), People::new(&rig, 2, 2)] {
        let root = rig.issuer.propose(&people.take_charge(), &[], rig.tick(), &mut || rig.secret()).unwrap();
        let same = Decision { content: Content::Bundle(v1.clone()), urgent: false, now: rig.tick() };
        let proposal = rig.issuer.propose_release(&class("list"), &same, Some(&root.trust().unwrap()), &|_| ());
        let proposal = people.approve(&rig, &[0, 1], &proposal.unwrap());
        assert!(matches!(rig.issuer.submit(proposal.approved().unwrap()), Err(IssuerError::StaleRelease { .. })));
        assert_eq!(newcomer(&rig).active("list"), Some(v1.clone()));
        rig.issuer.accept(&root).unwrap();
        let release = submit(&rig, &proposal);
        assert_eq!((rig.vouched("list"), newcomer(&rig).active("list")), (Some(release.version), Some(v1.clone())));
    }
}

#[test]
fn a_panel_that_is_given_another_class_keeps_its_own_unless_the_same_root_gives_them_away() {
    let (rig, [v1]) = (Rig::new(1), versions());
    let people = People::in_charge(&rig);
    people.publish(&rig, &v1, true);
    let mut zones = people.take_charge();
    zones.delegate[0].classes = vec![class("zones")];
    let rotation = rig.rotate(&zones);
    assert_eq!((rotation.left_behind, newcomer(&rig).active("list")), (vec![], Some(v1)));
    assert_eq!(keys_for(&rotation.trust, "list"), keys_for(&rotation.trust, "zones"));

    let trust = rig.rotate(&Change { allow_classes: vec![class("list")], ..zones.clone() }).trust;
    assert_eq!((keys_for(&trust, "zones"), trust.root().panel_of(&class("list"))), (zones.delegate, None));
}

#[test]
fn no_other_key_gets_a_panels_class_unless_the_same_root_expressly_drops_the_panel() {
    let (rig, [v1]) = (Rig::new(1), versions());
    let (people, key) = (People::in_charge(&rig), rig.key());
    let delegate =
        |name| Change { delegate: vec![ReleaseKey::new(key.public(), vec![class(name)])], ..Change::default() };
    let allowed = Change { allow_classes: vec![class("list")], ..Change::default() };
    let all = Change { allow_all_classes: true, ..Change::default() };
    for change in [delegate("list"), allowed, all.clone()] {
        assert!(matches!(refusal(&rig, &change), IssuerError::BesidePanel(_)));
    }
    rig.rotate(&delegate("maps"));
    let office = rig.delegate(&key);
    office.publish_urgent("maps", &v1);
    let alone = office.issuer.publish(&class("list"), v1.clone(), true, rig.tick());
    assert!(matches!(alone, Err(IssuerError::NeedsApproval { .. })));

    people.publish(&rig, &v1, true);
    rig.rotate(&Change { remove: vec![people.key()], ..all });
    assert_eq!(newcomer(&rig).active("list"), Some(v1));
}

#[test]
fn a_rebuilt_issuer_knows_the_panel_from_the_trust_file_and_tells_the_approvers_what_it_lacks() {
    let (rig, [v1, v2]) = (Rig::new(1), versions());
    let people = People::in_charge(&rig);
    let (first, mut truck) = (people.publish(&rig, &v1, true), newcomer(&rig));
    rig.wipe();
    assert_eq!(
        keys_for(&rig.rotate(&Change { unheard: true, ..Change::default() }).trust, "list"),
        people.take_charge().delegate
    );
    let proposal = people.prepare(&rig, &v2, true);
    assert_eq!(proposal.present().map(|present| (&present.release, &present.bundle)), Some((&first, &None)));
    submit(&rig, &proposal);
    truck.import(rig.issuer.export().unwrap());
    assert_eq!((truck.active("list"), rig.standing("list")), (Some(v2), Standing::Current));
}

#[test]
fn the_root_that_heals_twins_keeps_a_panel_that_a_restored_issuer_had_forgotten() {
    let (rig, [v1]) = (Rig::new(1), versions());
    rig.publish("list", &v1);
    let (restored, people) = (rig.stolen(), People::in_charge(&rig));
    restored.rotate(&Change::default());
    restored.issuer.report_twin_root(&rig.trust().roots()[1]).unwrap();
    let mut trucks = rig.trust();
    trucks.extend(restored.rotate(&Change::default()).trust.roots()[2].clone()).unwrap();
    assert_eq!(keys_for(&trucks, "list"), people.take_charge().delegate);
}
