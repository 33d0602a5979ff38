//! Stops or fails the disk at every operation of each change, and checks what a restart finds.

use driftcast_core::payload::PayloadId;
use driftcast_core::storage::{Key, Storage, StorageError};
use driftcast_store::{Enrolment, FakeDisk, Store};

use crate::rig::*;

const SEEDS: u64 = 24;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Accident {
    /// Nothing more reaches the disk. What happens to the unsynced part is up to the test.
    Stop,
    /// This many operations fail, and the process lives on.
    Errors(u64),
}

/// One accident at one operation.
#[derive(Clone, Copy, Debug)]
pub struct Trial {
    pub seed: u64,
    accident: Accident,
    operation: u64,
}

impl Trial {
    /// Runs `change` with the accident armed. Returns its result, and whether it got that far.
    pub fn strike<T>(self, disk: &FakeDisk, change: impl FnOnce() -> T) -> (T, bool) {
        let before = disk.operations();
        match self.accident {
            Accident::Stop => disk.stop_after(self.operation),
            Accident::Errors(count) => disk.fail_after(self.operation, count),
        }
        let result = change();
        disk.heal();
        (result, disk.operations() > before + self.operation)
    }
}

/// Calls `story` for each accident at each operation, until it says that the accident came too late.
pub fn at_every_operation(accidents: &[Accident], mut story: impl FnMut(Trial) -> bool) {
    for &accident in accidents {
        for seed in 0..SEEDS {
            let struck = (0..).take_while(|&operation| story(Trial { seed, accident, operation })).count();
            assert!(struck >= 3, "the story has only {struck} operations");
        }
    }
}

const ERRORS: [Accident; 3] = [Accident::Errors(1), Accident::Errors(2), Accident::Errors(u64::MAX)];
pub const ALL: [Accident; 4] = [Accident::Stop, ERRORS[0], ERRORS[1], ERRORS[2]];

#[test]
fn an_interrupted_activation_leaves_the_old_or_the_new_bundle_and_never_takes_one_back() {
    let (old, new, other) = (bundle("list", 1), bundle("list", 2), bundle("other", 1));
    at_every_operation(&ALL, |trial| {
        let device = Device::holding(trial.seed, &[&old, &other]);
        let (store, _) = device.start();
        let (outcome, struck) = trial.strike(&device.disk, || store.activate(&new));
        let expected = if outcome.is_ok() { &new } else { &old };
        assert_eq!(device.shown("list").as_ref(), Some(expected.bytes()), "{trial:?}");
        drop(store);

        device.disk.power_cut();
        let shown = device.shown("list").unwrap();
        assert!(shown == old.bytes() || shown == new.bytes(), "{trial:?}");
        assert!(struck || shown == new.bytes(), "a finished activation needs no recovery: {trial:?}");
        device.disk.set_full(trial.seed % 2 == 0);
        let (_, recovered) = device.start();
        assert!(active_counter(&recovered, "list") >= Some(expected.release().version.counter()), "{trial:?}");
        assert_eq!(active_counter(&recovered, "other"), Some(1), "{trial:?}");
        struck
    });
}

#[test]
fn after_disk_errors_work_resumes_and_no_later_cut_loses_a_reported_version() {
    let [first, second, third] = [1, 2, 3].map(|counter| bundle("list", counter));
    let other = bundle("other", 1);
    at_every_operation(&ERRORS, |trial| {
        let device = Device::holding(trial.seed, &[&first]);
        let (store, _) = device.start();
        let (outcome, struck) = trial.strike(&device.disk, || store.activate(&second));
        let mut reported = if outcome.is_ok() { 2 } else { 1 };

        // The seed decides what comes next, and how far it gets.
        let next = [&second, &third, &other][trial.seed as usize % 3];
        device.disk.stop_after(fastrand::Rng::with_seed(trial.seed ^ trial.operation << 8).u64(..30));
        if store.activate(next).is_ok() {
            reported = reported.max(next.release().version.counter());
        }
        drop(store);
        device.disk.power_cut();
        let (store, recovered) = device.start();
        assert!(active_counter(&recovered, "list") >= Some(reported), "{trial:?}");
        store.activate(&third).unwrap();
        struck
    });
}

#[test]
fn an_interrupted_recovery_can_be_done_again_and_what_it_reports_is_durable() {
    let (old, new) = (bundle("list", 1), bundle("list", 2));
    for stopped_at in 0..18 {
        at_every_operation(&[Accident::Stop, Accident::Errors(1)], |trial| {
            let device = Device::holding(trial.seed, &[&old]);
            let (store, _) = device.start();
            let first = Trial { accident: Accident::Stop, operation: stopped_at, ..trial };
            let activated = first.strike(&device.disk, || store.activate(&new)).0.is_ok();
            drop(store);
            // Otherwise the process was only killed, and recovery meets unsynced changes.
            if trial.seed % 2 == 0 {
                device.disk.power_cut();
            }
            device.disk.set_full(trial.seed % 3 == 0);

            let (opened, struck) = trial.strike(&device.disk, || device.open(&TRUST, NO_CAP));
            let reported = opened.ok().and_then(|(_, recovered)| active_counter(&recovered, "list"));
            device.disk.power_cut();
            let shown = device.shown("list");
            assert!(reported.is_none_or(|counter| shown == Some(content("list", counter))), "{first:?} {trial:?}");
            let at_least = reported.max(Some(if activated { 2 } else { 1 }));
            assert!(active_counter(&device.start().1, "list") >= at_least, "{first:?} {trial:?}");
            struck
        });
    }
}

#[test]
fn a_version_that_recovery_showed_on_a_full_disk_survives_damage_to_either_floor_copy() {
    let (old, new) = (bundle("list", 1), bundle("list", 2));
    at_every_operation(&[Accident::Stop], |trial| {
        let device = Device::holding(trial.seed, &[&old]);
        let (store, _) = device.start();
        let (_, struck) = trial.strike(&device.disk, || store.activate(&new));
        device.disk.power_cut();
        device.disk.set_full(true);
        let shown = device.start().1.floor;

        let copy = ["floor-a", "floor-b"][trial.seed as usize % 2];
        let _ = device.disk.corrupt_file(&device.paths.floor.join(copy));
        let floor = device.start().1.floor;
        assert!(floor == shown || !floor.enrolled, "{trial:?}");
        struck
    });
}

#[test]
fn an_interrupted_root_save_keeps_the_floor_and_a_finished_one_is_never_forgotten() {
    let old = bundle("list", 1);
    let resigned = signed(&ROTATED, "list", 1, old.bytes().clone());
    at_every_operation(&ALL, |trial| {
        let device = Device::holding(trial.seed, &[&old]);
        let (store, _) = device.start();
        let ((saved, activated), struck) =
            trial.strike(&device.disk, || (store.save_trust(&ROTATED), store.activate(&resigned)));
        device.disk.power_cut();
        let (_, recovered) = device.start();
        assert!(recovered.floor.enrolled && recovered.active.len() == 1, "{trial:?}");
        assert!(saved.is_err() || recovered.trust == *ROTATED, "{trial:?}");
        assert!(activated.is_err() || recovered.active[0] == *resigned.release(), "{trial:?}");
        struck
    });
}

#[test]
fn an_interrupted_eviction_never_passes_the_cap_or_tears_a_file_that_was_synced() {
    let active = bundle("list", 1);
    let (evicted, kept) = (content("evicted", 1), content("new-one", 1));
    at_every_operation(&ALL, |trial| {
        let device = Device::holding(trial.seed, &[&active]);
        let cap_bytes = device.disk.used_bytes() + evicted.len() as u64 * 3 / 2;
        let (store, _) = device.open(&TRUST, cap_bytes).unwrap();
        store.write(&payload(1), evicted.clone()).unwrap();
        sync(&store).unwrap();
        let (outcome, struck) = trial.strike(&device.disk, || {
            store.remove(&payload(1))?;
            store.write(&payload(2), kept.clone())?;
            sync(&store)
        });
        device.disk.power_cut();
        let (store, recovered) = device.start();
        assert!(device.disk.peak_bytes() <= cap_bytes, "{trial:?}");
        assert_eq!(active_counter(&recovered, "list"), Some(1));
        let read = store.read(&payload(1), None);
        assert!(read == Err(StorageError::Missing) || read == Ok(evicted.clone()), "{trial:?}");
        assert!(outcome.is_err() || store.read(&payload(2), None) == Ok(kept.clone()), "{trial:?}");
        assert!(outcome.is_err() || recovered.payloads == [PayloadId([2; 12])], "{trial:?}");
        struck
    });
}

#[test]
fn a_journal_keeps_every_append_that_was_synced_before_an_accident() {
    let (key, batch) = (Key::Journal(PayloadId([1; 12])), content("batch", 1));
    at_every_operation(&ALL, |trial| {
        let device = Device::holding(trial.seed, &[]);
        let (store, _) = device.start();
        let appends =
            || (0..3).take_while(|_| store.append(&key, batch.clone()).is_ok() && sync(&store).is_ok()).count();
        let (done, struck) = trial.strike(&device.disk, appends);
        assert!(store.usage().used_bytes >= device.disk.used_bytes(), "{trial:?}");
        device.disk.power_cut();
        let journal = device.start().1.journals.pop().map(|(_, file)| file.to_bytes().unwrap()).unwrap_or_default();
        assert!(journal.starts_with(&batch.repeat(done)), "{trial:?}");
        struck
    });
}

#[test]
fn notes_are_the_old_or_the_new_after_any_accident() {
    let (old, new) = (content("notes", 1), content("notes", 2));
    at_every_operation(&ALL, |trial| {
        let device = Device::holding(trial.seed, &[]);
        let (store, _) = device.start();
        store.write(&Key::Notes, old.clone()).unwrap();
        let (outcome, struck) = trial.strike(&device.disk, || store.write(&Key::Notes, new.clone()));
        device.disk.power_cut();
        let notes = device.start().1.notes.unwrap();
        assert!(notes == new || outcome.is_err() && notes == old, "{trial:?}");
        struck
    });
}

#[test]
fn an_interrupted_enrolment_can_be_done_again() {
    at_every_operation(&ALL, |trial| {
        let device = Device::blank(trial.seed);
        let enrol = || Store::enrol(&device.disk, &device.paths, &TRUST);
        let (outcome, struck) = trial.strike(&device.disk, enrol);
        device.disk.power_cut();
        if outcome.is_err() {
            assert_ne!(enrol().unwrap(), Enrolment::FloorLost, "{trial:?}");
        }
        assert!(device.start().1.floor.enrolled, "{trial:?}");
        struck
    });
}
