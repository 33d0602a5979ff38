//! How a new release gets a version and a log position above all that are known.

use driftcast_format::{Timestamp, Version};

use super::History;

/// A counter that is ahead of the clock runs this many times slower than the clock. It must run, so that a restored
/// snapshot signs above what it forgot. It must be slow, so that the clock catches up and a wrong date uses up little.
const SLOWDOWN: u64 = 16;
/// A stolen key could claim the last position, which would leave the log no room to grow.
const MAX_BELIEVED_POSITION: u64 = 1 << 61;
/// A log that restarts blind starts this far along for each step of the version's counter. Only a log that had grown
/// by 25 KB a second, without pause since its last restart, could already be there.
const BLIND_BYTES_PER_TICK: u64 = 256;

impl History {
    /// The next version: the time, unless that would not be above the last. `None` if the epoch has no more.
    pub fn next_version(&self, epoch: u32, now: Timestamp) -> Option<Version> {
        let Some(last) = self.marks.keys().rfind(|last| last.rank.version.epoch() == epoch) else {
            return Some(Version::new(epoch, now.0));
        };
        let counter = last.rank.version.counter();
        // A release that was signed again has the date of its decision, which may be long before it was signed.
        let signed = if last.id().version == last.rank.version { last.issued.0 } else { counter };
        let next = counter + (now.0.saturating_sub(signed) / SLOWDOWN).max(1);
        let staged = self.staged_marks().map(|staged| staged.rank.version).filter(|staged| staged.epoch() == epoch);
        let top = staged.map(Version::counter).fold(counter, u64::max);
        (top < Version::MAX_COUNTER).then(|| Version::new(epoch, next.max(top + 1).max(now.0)))
    }

    /// A position past every one that a device may hold, for a log that cannot be continued. `blind` is the new
    /// version, if there may be releases that the history lacks.
    pub fn restart_position(&self, blind: Option<Version>) -> u64 {
        let positions =
            self.marks.keys().map(|mark| mark.position).chain(self.staged_marks().map(|mark| mark.position));
        let past_known =
            positions.filter(|position| *position < MAX_BELIEVED_POSITION).max().map_or(0, |last| last + 1);
        past_known.max(blind.map_or(0, |version| version.counter() * BLIND_BYTES_PER_TICK))
    }
}
