//! Fetching payloads from a shared store, each on a thread of its own, so that a large one holds up no other class.

use std::collections::{BTreeMap, BTreeSet};
use std::task::Poll;
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use driftcast_format::ClassName;
use driftcast_format::parcel::ParcelPayload;
use driftcast_format::payload::{PayloadId, PayloadSpec};

use super::shelf::{self, Shelf};
use super::state::Entry;
use super::stores::Stores;
use crate::Result;
use crate::error::At;

/// Further payloads wait their turn, unless they are urgent.
const AT_ONCE: usize = 8;
/// A download that ends this soon is handed over by the call that began it.
const BRIEF_WAIT: Duration = Duration::from_millis(200);
/// A missing payload is sought again after the first of these, and then ever less often, up to the second.
const RETRY_PAUSES: [Duration; 2] = [Duration::from_secs(1), Duration::from_secs(60)];

/// `None` if the payload is missing or damaged.
type Outcome = Result<Option<ParcelPayload>>;

/// Reads a payload of the entry's release, from the directory or else from the shared store.
pub(crate) fn read(stores: &Stores, class: &ClassName, entry: &Entry, spec: &PayloadSpec) -> Outcome {
    read_from(&Shelf::of_newest(stores, class, Some(entry)), spec)
}

pub(crate) fn read_from(shelf: &Shelf<'_>, spec: &PayloadSpec) -> Outcome {
    // The cap only spares the receiver some work.
    let merkle_cap = || shelf.read(&shelf::payload_names(spec)[1], |_| true).ok().flatten();
    Ok(shelf.need_payload(spec)?.map(|bytes| ParcelPayload { bytes, merkle_cap: merkle_cap() }))
}

/// Outcomes are kept in memory until their release is handed over, since the cache may have no room for them.
#[derive(Default)]
pub(crate) struct Downloads {
    running: BTreeMap<PayloadId, (Instant, JoinHandle<Outcome>)>,
    ended: BTreeMap<PayloadId, Outcome>,
    /// When each payload was first and last found missing.
    misses: BTreeMap<PayloadId, [Instant; 2]>,
}

impl Downloads {
    /// As [`read`], but what is not in the directory is fetched in the background.
    pub fn poll(&mut self, stores: &Stores, class: &ClassName, entry: &Entry, spec: &PayloadSpec) -> Poll<Outcome> {
        if let Some(Ok(found)) = self.ended.get(&spec.id) {
            return Poll::Ready(Ok(found.clone()));
        }
        if let Some(failure) = self.ended.remove(&spec.id) {
            return Poll::Ready(failure);
        }
        let cached = read(&stores.without_shared(), class, entry, spec);
        if stores.shared().is_none() || matches!(cached, Ok(Some(_))) {
            return Poll::Ready(cached);
        }
        if !self.running.contains_key(&spec.id) && (self.running.len() < AT_ONCE || entry.mark.is_urgent()) {
            let (from, class, entry, spec) = (stores.clone(), class.clone(), entry.clone(), *spec);
            let thread =
                thread::Builder::new().name("download".into()).spawn(move || read(&from, &class, &entry, &spec));
            self.running.insert(spec.id, (Instant::now(), thread.at(stores.main().address())?));
        }
        Poll::Pending
    }

    /// Returns whether a download has ended since the last call, or is due again. What was missing is due after a
    /// pause, and at once if `is_store_changed`.
    pub fn collect(&mut self, is_store_changed: bool) -> bool {
        let is_due = |[first, last]: &[Instant; 2]| {
            is_store_changed || last.elapsed() >= (*last - *first).clamp(RETRY_PAUSES[0], RETRY_PAUSES[1])
        };
        let is_retried = |id: &PayloadId, outcome: &mut Outcome| {
            matches!(outcome, Ok(None)) && self.misses.get(id).is_none_or(is_due)
        };
        let mut has_news = self.ended.extract_if(.., is_retried).count() > 0;
        for (id, (_, thread)) in self.running.extract_if(.., |_, (_, thread)| thread.is_finished()) {
            let (outcome, now) =
                (thread.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic)), Instant::now());
            if matches!(outcome, Ok(None)) {
                self.misses.entry(id).or_insert([now; 2])[1] = now;
            }
            self.ended.insert(id, outcome);
            has_news = true;
        }
        has_news
    }

    /// Waits for the downloads that have only just begun, and returns whether any has ended.
    pub fn wait_briefly(&mut self) -> bool {
        while self.running.values().any(|(began, thread)| began.elapsed() < BRIEF_WAIT && !thread.is_finished()) {
            thread::sleep(BRIEF_WAIT / 100);
        }
        self.collect(false)
    }

    /// Forgets the outcomes of all other payloads.
    pub fn keep_only<'a>(&mut self, wanted: impl Iterator<Item = &'a PayloadSpec>) {
        let wanted: BTreeSet<_> = wanted.map(|spec| spec.id).collect();
        self.ended.retain(|id, _| wanted.contains(id));
        self.misses.retain(|id, _| wanted.contains(id));
    }
}
