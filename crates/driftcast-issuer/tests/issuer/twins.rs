//! Twin roots: what keeps an issuer from making one, and what heals the fleet if there are two.

use crate::support::{Rig, quick};
use driftcast_core::statement::Trust;
use driftcast_issuer::keys::Key;
use driftcast_issuer::{Change, EpochNote, IssuerError, Proposal, Setup};
use driftcast_store::FakeDisk;

fn propose(rig: &Rig, change: &Change, keys: &[Key]) -> Result<Proposal, IssuerError> {
    rig.issuer.propose(change, keys, rig.tick(), &mut || rig.secret())
}

/// Gives `rig` a second epoch, and returns the chain of a twin that it has been told of.
fn fork(rig: &Rig, forgotten: &Change, keys: &[Key]) -> Trust {
    let other = rig.stolen();
    let twin = other.issuer.accept(&propose(&other, forgotten, keys).unwrap()).unwrap().trust;
    rig.rotate(&Change::default());
    rig.issuer.report_twin_root(&twin.roots()[1]).unwrap();
    twin
}

fn is_split(rig: &Rig) -> bool {
    rig.issuer.status().unwrap().has_twin_roots
}

#[test]
fn a_root_that_waited_in_a_backup_is_accepted_only_on_the_operators_word() {
    let rig = Rig::new(1);
    let waiting = propose(&rig, &Change::default(), &[]).unwrap();
    rig.wipe();
    assert!(matches!(rig.issuer.accept(&waiting), Err(IssuerError::Unheard(1))));
    assert_eq!(rig.issuer.accept_unheard(&waiting).unwrap().trust.epoch(), 2);
}

#[test]
fn one_keys_note_does_not_vouch_for_an_epoch_that_another_could_have_ended_alone() {
    let (rig, offline) = (Rig::with(1, &Setup { new_root_keys: 2, ..quick() }), FakeDisk::new(2));
    let mut notes = ["/a.key", "/b.key"].map(|key| EpochNote::beside(&offline, key.as_ref()).unwrap());
    let proposal = propose(&rig, &Change::default(), &[]).unwrap();
    notes.iter_mut().for_each(|note| note.record(&offline, &proposal).unwrap());
    rig.issuer.accept(&proposal).unwrap();
    rig.wipe();
    let with = |notes: &[EpochNote]| propose(&rig, &Change { notes: notes.into(), ..Change::default() }, &[]);
    assert!(matches!(with(&notes[..1]), Err(IssuerError::Unheard(2))) && with(&notes).is_ok());
}

#[test]
fn the_next_root_has_the_stamp_and_the_signatures_that_a_twin_asks_for() {
    let rig = Rig::new(1);
    let added = [rig.key()];
    let add_root_keys = vec![added[0].public()];
    let mut twin =
        fork(&rig, &Change { add_root_keys, threshold: Some(2), stamp_bits: Some(12), ..Change::default() }, &added);
    // A proposal that is never accepted gives up nobody.
    propose(&rig, &Change { abandon_twins: true, ..Change::default() }, &[]).unwrap();
    assert!(is_split(&rig));
    assert!(matches!(propose(&rig, &Change::default(), &[]).unwrap().trust(), Err(IssuerError::TwinUnsigned(_))));
    let healing =
        rig.issuer.accept(&propose(&rig, &Change::default(), &added).unwrap()).unwrap().trust.roots()[2].clone();
    assert!(healing.head().stamp(12).is_some() && !is_split(&rig));
    twin.extend(healing).unwrap();
}

#[test]
fn a_split_that_no_root_can_heal_stops_no_rotation_and_is_reported_until_the_operator_gives_it_up() {
    let rig = Rig::new(1);
    let (added, remove) = ([rig.key()], rig.trust().root().root_keys.clone());
    let twin = fork(&rig, &Change { add_root_keys: vec![added[0].public()], remove, ..Change::default() }, &added);
    (0..2).for_each(|_| drop(rig.rotate(&Change::default())));
    assert_eq!(rig.issuer.status().unwrap().stranded_epochs, [2]);
    rig.rotate(&Change { abandon_twins: true, ..Change::default() });
    rig.issuer.report_twin_root(&twin.roots()[1]).unwrap();
    assert!(!is_split(&rig));
}
