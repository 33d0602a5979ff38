//! What the issuer's floor remembers of one class, and what follows from comparing that with the directory.

use driftcast_core::statement::ReleaseBody;
use driftcast_core::{Timestamp, Version};
use serde::{Deserialize, Serialize};

/// A stolen key could claim the last position, which would leave the log no room to grow.
const MAX_BELIEVED_POSITION: u64 = 1 << 61;
/// A log that restarts blind starts this far along for each centisecond since 1970. Only a log that had grown by
/// 25 KB a second, without pause since its last restart, could already be there.
const BLIND_BYTES_PER_TICK: u64 = 256;

/// How far the directory's release of a class can be relied on.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "kebab-case")]
pub enum Standing {
    /// It is the last that was signed.
    Current,
    /// The floor knows a later one: the directory was restored from a backup, or damaged.
    Behind,
    /// The relay heard a later one that this issuer has no record of signing.
    Overtaken,
    /// The floor was lost, or the class was delegated, so a later one may exist.
    Unknown,
    /// It is signed, but is not sent until the log and the floor can record it: the disk is full or failing.
    Unsent,
    /// A root that was made elsewhere has replaced the key that signed it, so devices with that root refuse it.
    Retired,
}

/// What outlives a release.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Mark {
    pub version: Version,
    pub urgent: Version,
    pub position: u64,
}

impl From<&ReleaseBody> for Mark {
    fn from(body: &ReleaseBody) -> Self {
        Self { version: body.version, urgent: body.urgent, position: body.position() }
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Marks {
    /// The highest version that is used up, whether or not its release was ever saved.
    pub spent: Version,
    /// `spent` is being published. If the catalog has it, the publication is to be finished.
    pub pending: bool,
    /// The last release that could leave this issuer; `None` if there was none, or others may have followed it.
    pub published: Option<Mark>,
    /// The highest release heard that the directory did not have.
    pub heard: Option<Mark>,
}

impl Marks {
    /// `own` is the version in the directory.
    pub fn standing(&self, own: Version) -> Standing {
        let published = version(self.published);
        if version(self.heard) > published.max(own) {
            Standing::Overtaken
        } else if self.published.is_none() {
            Standing::Unknown
        } else if own < published {
            Standing::Behind
        } else {
            Standing::Current
        }
    }

    pub fn newest(&self, own: Version) -> Version {
        own.max(version(self.published)).max(version(self.heard))
    }

    /// The version that a heartbeat may call the newest. A directory that is behind must first hear it again.
    pub fn vouched(&self, own: Version) -> Option<Version> {
        let published = self.published?.version;
        (own.max(version(self.heard)) == published).then_some(published)
    }

    /// The newest release, if no other can exist.
    pub fn certain(&self) -> Option<Mark> {
        self.published.filter(|published| version(self.heard) <= published.version)
    }

    /// Uses up the next version: the time, unless that would not be a rise.
    pub fn spend(&mut self, epoch: u32, now: Timestamp) -> Option<Version> {
        let highest = self.spent.max(version(self.heard));
        let next = Version::new(epoch, now.0).max(Version(highest.0.checked_add(1)?));
        (next.epoch() == epoch).then(|| {
            (self.spent, self.pending) = (next, true);
            next
        })
    }

    /// A position past every one that a device may hold, for a log that cannot be continued.
    pub fn restart_position(&self, now: Timestamp) -> u64 {
        let known = [self.published, self.heard].into_iter().flatten().map(|mark| mark.position);
        let past_known = known.filter(|position| *position < MAX_BELIEVED_POSITION).max().map_or(0, |last| last + 1);
        match self.certain() {
            Some(_) => past_known,
            None => past_known.max(now.0.min(Version::MAX_COUNTER) * BLIND_BYTES_PER_TICK),
        }
    }
}

fn version(mark: Option<Mark>) -> Version {
    mark.map_or(Version::NONE, |mark| mark.version)
}
