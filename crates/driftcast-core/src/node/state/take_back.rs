//! Takes what the store has found in its cache: at the start, and later what it could not read then or had lost.

use super::State;
use super::work::Urgent;
use crate::Uptime;
use crate::node::class::Class;
use crate::node::heard_file;
use crate::node::notes::Notes;
use crate::node::timers::{RETRY_US, Timer};
use crate::storage::Cached;

/// A file that cannot be read is tried again after this share of the time that the node has run, to spare a bad disk.
const REREAD_SHARE: u64 = 16;

impl State {
    pub(super) fn take_back(&mut self, now: Uptime, mut cached: Cached) {
        let releases = std::mem::take(&mut cached.releases);
        self.agenda.plan_is_stale |= !(releases.is_empty() && cached.payloads.is_empty() && cached.journals.is_empty());
        if !releases.is_empty() {
            self.files.note_stored(&releases);
            let undisputed = releases.into_iter().filter(|release| !self.catalog.disputes(release)).collect();
            self.catalog.recall(&self.config, undisputed, self.clock.started());
            self.catalog.vouch(&self.clock);
        }
        for bytes in &cached.notes {
            heard_file::remind(bytes, &mut self.catalog);
            Notes::from_bytes(bytes).unwrap_or_default().remind(&mut self.catalog, &self.clock, now);
            self.catalog.vouch(&self.clock);
            self.files.save_notes_early(now, &self.catalog, &self.clock, &mut self.agenda);
            self.agenda.plan_is_stale = true;
        }
        self.take_payloads(now, cached);
    }

    /// Call it once the catalog has their releases.
    pub(super) fn take_payloads(&mut self, now: Uptime, Cached { payloads, journals, has_more, .. }: Cached) {
        let find_spec = |id| {
            let releases = self.catalog.classes.values().flat_map(Class::known_releases);
            releases.flat_map(|release| release.payloads()).find(|spec| spec.id == id).copied()
        };
        let urgency = Urgent { catalog: &self.catalog, wanted: &self.wanted };
        self.payloads.restore(now, (payloads, journals), find_spec, &urgency, &mut self.agenda);
        let pause_us = RETRY_US.max(now.since(self.clock.started()) / REREAD_SHARE);
        self.agenda.timers.set(Timer::Reread, has_more.then_some(now + pause_us));
    }
}
