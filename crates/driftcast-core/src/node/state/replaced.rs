//! On a full disk, a routine release may have the room of the checkpoint that it replaces.
//!
//! Without that checkpoint the device has nothing to give a newcomer. So it goes only if the release is then sure to
//! become active with a checkpoint of its own, and never if it brings a revocation, since another program may take the room.

use super::State;
use super::work::MARGIN_BYTES;
use crate::Uptime;
use crate::Version;
use crate::node::job::{Origin, Task};
use crate::node::journal::Journal;
use crate::node::plan::routes;
use crate::payload::PayloadSpec;
use crate::statement::Release;

impl State {
    /// Asks how much room there is, for each blocked release that replaces a checkpoint.
    pub(super) fn survey_for(&mut self, is_blocked: impl Fn(&Release) -> bool) {
        let targets = self.catalog.classes.values().flat_map(|class| class.targets());
        let blocked = targets.filter(|target| is_blocked(target) && self.replacement(target).is_some());
        for release in blocked.cloned().collect::<Vec<_>>() {
            self.agenda.queue(Task::Survey(release));
        }
    }

    pub(super) fn evict_replaced_checkpoint(&mut self, now: Uptime, release: &Release, free_bytes: u64) {
        if let Some((checkpoint, needed_bytes)) = self.replacement(release)
            && (free_bytes..=free_bytes + checkpoint.len).contains(&needed_bytes)
        {
            self.evict(now, checkpoint.id, false);
        }
    }

    /// The checkpoint that `release` replaces, and the room that the release has yet to take, if it lacks nothing else.
    fn replacement(&self, release: &Release) -> Option<(PayloadSpec, u64)> {
        let class = self.catalog.classes.get(&release.class.id())?;
        let old = class.active.as_ref().filter(|active| active.urgent == Version::NONE)?.checkpoint.payload;
        let route = routes::cheapest(class, release, &self.payloads.holdings);
        let need = self.setbacks.need(&route, self.config.memory_bytes);
        let unstored = || route.payloads.iter().filter(|spec| !self.payloads.is_whole(spec.id));
        // The journals have made way by the time that the bundle is staged.
        let passing_bytes = unstored().map(Journal::room).sum::<u64>().max(release.len + need.scratch_bytes);
        let needed_bytes = unstored().map(|spec| spec.len).sum::<u64>() + passing_bytes + MARGIN_BYTES;
        let is_ready = class.targets().eq([release])
            && route.origin == Origin::Checkpoint
            && route.is_in_hand
            && self.catalog.vouches_for(class, release);
        (is_ready && old != release.checkpoint.payload && self.payloads.is_whole(old.id)).then_some((old, needed_bytes))
    }
}
