//! What a node knows about its store's small files, and what it does when the store refuses a change.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;

use super::agenda::Agenda;
use super::catalog::{Catalog, Class};
use super::clock::Clock;
use super::heard_file;
use super::holding::Holdings;
use super::job::Task;
use super::notes::Notes;
use super::timers::{RETRY_US, Timer};
use crate::statement::Release;
use crate::storage::{Key, StorageError};
use crate::{Timestamp, Uptime};

/// Heartbeats that only repeat the last one are saved no more often than this, to spare flash.
const NOTES_US: u64 = 600 * 1_000_000;
/// Writes to the cache are synced this much later, so that they share syncs and keep out of an activation's way.
const SYNC_DELAY_US: u64 = 1_000_000;

#[derive(Default)]
pub struct Files {
    /// The releases that are in the store, or on their way there.
    releases: BTreeSet<Key>,
    are_releases_lost: bool,
    pub failed_removals: BTreeSet<Key>,
    /// No release of a later epoch is activated, since a restart could not verify it.
    pub saved_epoch: u32,
    pub trust_failed: bool,
    /// What the store has been given as [`Catalog::complete_since`].
    pub complete_since: Option<Timestamp>,
    notes_failed: bool,
    are_notes_put_off: bool,
    /// Whether the node has learnt something for which no write of the notes has been queued.
    has_news: bool,
    /// The records that are in the store or on their way there. `None` if that is not known.
    heard: Option<Bytes>,
    /// The given-up revocations that the store has beside the floor.
    pub given_up: Bytes,
    /// What the store has apart from the notes, if it was saved in this boot.
    spare_clock: Option<Clock>,
    /// The hardware clock's lead at the start, or when the notes were last saved.
    pub saved_lead_ms: i64,
    pub notes_due_at: Uptime,
    /// The failure that has been reported, until a change succeeds again.
    pub trouble: Option<String>,
}

impl Files {
    pub fn restore(releases: &[Release], saved_epoch: u32, spare_clock: Option<Clock>, heard: Bytes) -> Self {
        Self {
            releases: releases.iter().map(Key::of_release).collect(),
            saved_epoch,
            spare_clock,
            heard: Some(heard),
            ..Self::default()
        }
    }

    /// Notes that the node has learnt something which must not wait for the next regular save.
    pub fn note_news(&mut self) {
        self.has_news = true;
    }

    pub fn has_news(&self) -> bool {
        self.has_news
    }

    pub fn save_notes(&mut self, now: Uptime, catalog: &Catalog, clock: &Clock, agenda: &mut Agenda) {
        self.notes_due_at = now + NOTES_US;
        self.save_notes_early(now, catalog, clock, agenda);
        if clock.boot_id().is_some() && self.spare_clock.is_none_or(|spare| clock.differs_from(&spare)) {
            self.spare_clock = Some(*clock);
            agenda.queue(Task::SaveClock(Notes::of_clock(clock, now).to_bytes()));
        }
    }

    /// Saves them without putting off the next regular save, which keeps the heartbeat that follows a release.
    pub fn save_notes_early(&mut self, now: Uptime, catalog: &Catalog, clock: &Clock, agenda: &mut Agenda) {
        self.has_news = false;
        self.saved_lead_ms = clock.saved(now).hardware_lead_ms.unwrap_or(0);
        self.save_given_up(catalog, agenda);
        let heard = heard_file::to_bytes(catalog);
        if self.heard.replace(heard.clone()).is_none_or(|saved| saved != heard) {
            agenda.queue(if heard.is_empty() { Task::Remove(Key::Heard) } else { Task::Write(Key::Heard, heard) });
        }
        agenda.queue(Task::Write(Key::Notes, Notes::of(catalog, clock, now).to_bytes()));
    }

    /// The write goes ahead of every activation that has yet to start.
    pub fn save_given_up(&mut self, catalog: &Catalog, agenda: &mut Agenda) {
        let given_up = heard_file::given_up_to_bytes(catalog);
        if std::mem::replace(&mut self.given_up, given_up.clone()) != given_up {
            agenda.queue(Task::SaveGivenUp(given_up));
        }
    }

    /// As [`Self::save_notes_early`], but only after the next activation or a second, so that their syncs delay no revocation.
    pub fn put_off_notes(&mut self, now: Uptime, agenda: &mut Agenda) {
        self.are_notes_put_off = true;
        sync_by(now + SYNC_DELAY_US, agenda);
    }

    pub fn save_put_off_notes(&mut self, now: Uptime, catalog: &Catalog, clock: &Clock, agenda: &mut Agenda) {
        if std::mem::take(&mut self.are_notes_put_off) {
            self.save_notes_early(now, catalog, clock, agenda);
        }
    }

    /// Brings the stored releases into line with the catalog.
    pub fn save_releases(&mut self, now: Uptime, catalog: &Catalog, agenda: &mut Agenda) {
        let releases = catalog.classes.values().flat_map(Class::stored_releases);
        let kept: BTreeMap<_, _> = releases.map(|release| (Key::of_release(release), release)).collect();
        let is_waiting_to_retry = agenda.timers.get(Timer::Retry).is_some_and(|at| at > now);
        if std::mem::take(&mut self.are_releases_lost) {
            self.releases.retain(|key| !kept.contains_key(key));
        }
        for (key, release) in &kept {
            if !is_waiting_to_retry && self.releases.insert(key.clone()) {
                agenda.queue(Task::Write(key.clone(), release.statement().to_bytes().into()));
            }
        }
        self.releases.extract_if(.., |key| !kept.contains_key(key)).for_each(|key| agenda.queue(Task::Remove(key)));
    }

    pub fn save_complete_since(&mut self, catalog: &Catalog, agenda: &mut Agenda) {
        let date = catalog.complete_since();
        if std::mem::replace(&mut self.complete_since, date) != date {
            agenda.queue(Task::SaveCompleteSince(date));
        }
    }

    /// Notes that the store has these releases.
    pub fn note_stored(&mut self, releases: &[Release]) {
        self.releases.extend(releases.iter().map(Key::of_release));
    }

    /// Has the next plan write these releases again, or remove them.
    pub fn forget_damaged(&mut self, keys: &[Key], agenda: &mut Agenda) {
        for key in keys.iter().filter(|key| self.releases.remove(key)) {
            agenda.counters.damaged_files += 1;
            agenda.queue(Task::Remove(key.clone()));
        }
    }

    /// Removes the records once the device has caught up with all of them.
    pub fn remove_spent_records(&mut self, catalog: &Catalog, agenda: &mut Agenda) {
        if self.may_have_records() && heard_file::to_bytes(catalog).is_empty() {
            self.heard = Some(Bytes::new());
            agenda.queue(Task::Remove(Key::Heard));
        }
    }

    fn may_have_records(&self) -> bool {
        self.heard.as_ref().is_none_or(|heard| !heard.is_empty())
    }

    /// Has the next save of the notes write the records again.
    pub fn forget_heard(&mut self) {
        self.heard = None;
    }

    /// Has the next plan write every release again.
    pub fn forget_releases(&mut self) {
        self.are_releases_lost = true;
    }

    /// Takes the result of writing a small file or a journal.
    pub fn written(&mut self, now: Uptime, key: Key, result: Result<(), StorageError>, agenda: &mut Agenda) {
        let Err(error) = result else {
            self.clear_trouble_if_idle(agenda);
            return sync_by(now + SYNC_DELAY_US, agenda);
        };
        self.failed(now, &error, agenda);
        match key {
            Key::Release(..) => drop(self.releases.remove(&key)),
            Key::Notes => self.notes_failed = true,
            Key::Heard => (self.heard, self.notes_failed) = (None, true),
            Key::Payload(_) | Key::MerkleCap(_) | Key::Journal(_) | Key::Fountain => {}
        }
    }

    /// Notes that the store has taken a payload or a bundle.
    pub fn stored(&mut self, now: Uptime, agenda: &mut Agenda) {
        self.trouble.take_if(|_| agenda.timers.get(Timer::Retry).is_none());
        sync_by(now + SYNC_DELAY_US, agenda);
    }

    /// Small files may fit on a disk that is still too full for the work that failed, so that work must be over too.
    pub fn clear_trouble_if_idle(&mut self, agenda: &Agenda) {
        self.trouble.take_if(|_| agenda.timers.get(Timer::Retry).is_none() && agenda.jobs.is_empty());
    }

    pub fn sync_failed(&mut self, now: Uptime, error: &StorageError, agenda: &mut Agenda) {
        self.failed(now, error, agenda);
        sync_by(now + RETRY_US, agenda);
    }

    /// Reports a failure unless one is being shown, and sets the timer for another try.
    pub fn failed(&mut self, now: Uptime, error: &StorageError, agenda: &mut Agenda) {
        agenda.counters.storage_errors += 1;
        agenda.timers.set_by(Timer::Retry, now + RETRY_US);
        if self.trouble.replace(error.to_string()).is_none() {
            agenda.report_trouble(error.to_string());
        }
    }

    /// Tries again to remove the files that have not come back into use.
    pub fn retry_removals(&mut self, holdings: &Holdings, agenda: &mut Agenda) {
        for key in std::mem::take(&mut self.failed_removals) {
            let is_in_use = match &key {
                Key::Payload(id) | Key::MerkleCap(id) | Key::Journal(id) => holdings.contains_key(id),
                Key::Heard => self.may_have_records(),
                _ => self.releases.contains(&key),
            };
            if !is_in_use {
                agenda.queue(Task::Remove(key));
            }
        }
    }

    /// Tries again to save the roots and the notes.
    pub fn retry_saves(&mut self, now: Uptime, catalog: &Catalog, clock: &Clock, agenda: &mut Agenda) {
        if std::mem::take(&mut self.trust_failed) {
            agenda.queue(Task::SaveTrust(catalog.trust.clone()));
        }
        if std::mem::take(&mut self.notes_failed) {
            self.save_notes(now, catalog, clock, agenda);
        }
    }
}

/// A sync that is already coming covers this write too.
fn sync_by(at: Uptime, agenda: &mut Agenda) {
    agenda.timers.set(Timer::Sync, agenda.timers.get(Timer::Sync).unwrap_or(at));
}
