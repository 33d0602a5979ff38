//! What the issuer remembers of a release, and how it chooses a version and a log position above it.

use driftcast_core::statement::ReleaseBody;
use driftcast_core::{Timestamp, Version};
use serde::{Deserialize, Serialize};

/// How far an issuer that cannot know its last version signs ahead of its clock: a century, in centiseconds. It then
/// outranks whatever it signed before, unless its clock was wrong by more than that.
const BLIND_LEAD: u64 = 100 * 365 * 86_400 * 100;
/// A counter that is ahead of the clock runs this many times slower than the clock. It must run, so that a restored
/// snapshot signs above what it forgot. It must be slow, so that the clock catches up and a wrong date uses up little.
const SLOWDOWN: u64 = 16;
/// A stolen key could claim the last position, which would leave the log no room to grow.
const MAX_BELIEVED_POSITION: u64 = 1 << 61;
/// A log that restarts blind starts this far along for each step of the version's counter. Only a log that had grown
/// by 25 KB a second, without pause since its last restart, could already be there.
const BLIND_BYTES_PER_TICK: u64 = 256;

/// What outlives a release.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Mark {
    pub version: Version,
    pub decision: Version,
    pub urgent: Version,
    pub issued: Timestamp,
    pub position: u64,
    #[serde(with = "hex")]
    pub sha256: [u8; 32],
    pub retires: bool,
}

impl From<&ReleaseBody> for Mark {
    fn from(body: &ReleaseBody) -> Self {
        let ReleaseBody { version, urgent, issued, sha256, retires, .. } = *body;
        Self { version, decision: body.decision(), urgent, issued, position: body.position(), sha256, retires }
    }
}

impl Mark {
    /// The order in which devices prefer releases.
    pub fn rank(&self) -> (Version, Version) {
        (self.decision, self.version)
    }

    /// Whether a device that has this release would refuse `own`.
    pub fn disputes(&self, own: &Self) -> bool {
        self.rank() > own.rank() || (self.decision == own.decision && self.sha256 != own.sha256)
    }
}

/// A release that the state has no entry for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Heard {
    pub mark: Mark,
    pub source: Source,
}

/// Who is taken to have signed a release that was heard.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub(crate) enum Source {
    /// The holder of another listed key: a delegate, or to a delegate the issuer.
    Colleague,
    /// Probably this issuer, which is known to have lost some of its state.
    Forgotten,
    /// A thief, or this issuer if it lost state without a trace.
    Stranger,
}

/// The counter of an issuer that signs without knowing its last one.
pub(crate) fn blind_counter(now: Timestamp) -> u64 {
    now.0.saturating_add(BLIND_LEAD)
}

/// The next version: the time, unless that would not be above `known`. `None` if the epoch has no more.
pub(crate) fn next_version(known: &[Mark], epoch: u32, now: Timestamp, is_blind: bool) -> Option<Version> {
    let mut counter = if is_blind { blind_counter(now) } else { now.0 };
    for last in known.iter().filter(|last| last.version.epoch() == epoch) {
        if last.version.counter() == Version::MAX_COUNTER {
            return None;
        }
        counter = counter.max(last.version.counter() + (now.0.saturating_sub(last.issued.0) / SLOWDOWN).max(1));
    }
    Some(Version::new(epoch, counter))
}

/// A position past every one that a device may hold, for a log that cannot be continued. `blind` is the new version,
/// if there may be releases besides those `known`.
pub(crate) fn restart_position(known: &[Mark], blind: Option<Version>) -> u64 {
    let believed = known.iter().map(|mark| mark.position).filter(|position| *position < MAX_BELIEVED_POSITION);
    let past_known = believed.max().map_or(0, |last| last + 1);
    past_known.max(blind.map_or(0, |version| version.counter() * BLIND_BYTES_PER_TICK))
}
