//! The counts that a node gives out. They are sums, and say nothing of any one device.

use std::iter::Sum;
use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::statement::{BlindSpot, ReleaseBody};
use crate::wire::Uptake;
use crate::{ClassName, Version};

/// Passers-by are judged over the last eighth of a release's age, or this long if that is more.
const LEAST_WINDOW_S: u32 = 300;

/// All that one gateway or roadside unit has counted.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Coverage {
    /// [`Self::FORMAT`].
    pub format: u32,
    /// Random, and drawn by the driver for each run, so that a source which is given under two names is counted once.
    #[serde(default)]
    pub run: Option<String>,
    /// The fleet's id.
    pub fleet: String,
    /// How long the node has been counting.
    pub counted_s: u32,
    /// The time by its clock, if it knows that.
    #[serde(default)]
    pub counted_unix_s: Option<u64>,
    /// How many guests it has now. An issuer is none.
    pub guests: u32,
    /// The recent releases, in the order in which it heard of them.
    pub releases: Vec<ReleaseCoverage>,
    /// The epoch of its newest root, or 0 from a program that does not say.
    #[serde(default)]
    pub epoch: u32,
    /// The classes that it knows, and of which that root upholds no release. Devices keep what they had of them.
    #[serde(default)]
    pub unreleased: Vec<ClassName>,
}

impl Coverage {
    /// It is raised when a field changes its meaning.
    pub const FORMAT: u32 = 1;

    /// How many of the guests take a class. Any may, if no release of it is counted.
    pub fn takers(&self, class: &ClassName) -> u32 {
        let present = self.releases.iter().rfind(|it| it.class == *class).and_then(|it| it.guests.last());
        present.map_or(self.guests, |point| point.counts.total().try_into().unwrap_or(u32::MAX))
    }
}

/// What one node has counted of one release.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReleaseCoverage {
    /// The release's class.
    pub class: ClassName,
    /// Its version.
    pub version: Version,
    /// Whether it was published as urgent.
    pub is_urgent: bool,
    /// Whether it ends its class.
    #[serde(default)]
    pub retires: bool,
    /// The latest urgent version that it includes.
    #[serde(default)]
    pub urgent: Version,
    /// The lower versions among which its signer knew of no urgent one.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub blind_spots: Vec<BlindSpot>,
    /// Whether its signer knew of decisions that were made apart.
    #[serde(default)]
    pub joins: bool,
    /// Its signed time of issue.
    pub issued_unix_s: u64,
    /// The time since then.
    pub age_s: u32,
    /// Whether its age counts from when it was heard only because the node's clock was unknown or slow.
    #[serde(default)]
    pub is_undated: bool,
    /// The guests in each step in which their counts changed. The last point is the present.
    pub guests: Vec<Point>,
    /// The devices that came within radio range during each step, as they were on arrival.
    pub passers: Vec<Point>,
    /// The staged release that its statement has too, which [`Counts::staged`] is about.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub staged: Option<StagedCoverage>,
}

/// A staged release and its terms.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StagedCoverage {
    /// Its version.
    pub version: Version,
    /// Whom it is for, as `--stage` would give it.
    pub stage: String,
    /// The date before which no device activates it.
    pub not_before_unix_s: Option<u64>,
}

impl ReleaseCoverage {
    /// A release of which nothing has been counted yet.
    pub fn new(release: &ReleaseBody) -> Self {
        let (place, parents) = (release.place(), release.lineage.replaces.as_deref().unwrap_or_default());
        let around_own = |BlindSpot { after, before }| {
            let (own, before) = (place.urgent(), before.min(release.version));
            [BlindSpot { after, before: before.min(own) }, BlindSpot { after: after.max(own), before }]
        };
        // An urgent halt or rollback may have an urgent version below its own, which no release has.
        let brings_urgent =
            release.repeats.is_none() && !parents.is_empty() && parents.iter().all(|it| it.version < release.urgent);
        Self {
            class: release.class.clone(),
            version: release.version,
            is_urgent: release.urgent == release.version || brings_urgent,
            retires: release.retires && release.rollout.is_none(),
            urgent: release.urgent,
            blind_spots: place.unseen().flat_map(around_own).filter(|it| it.after < it.before).collect(),
            joins: parents.len() > 1 || release.lineage.restates.is_some(),
            issued_unix_s: release.issued.unix_ms() as u64 / 1_000,
            age_s: 0,
            is_undated: false,
            guests: Vec::new(),
            passers: Vec::new(),
            staged: release.rollout.as_ref().map(|rollout| StagedCoverage {
                version: release.top_version(),
                stage: rollout.terms.audience.to_string(),
                not_before_unix_s: rollout.terms.not_before.map(|date| date.unix_ms() as u64 / 1_000),
            }),
        }
    }

    /// Whether it is `other`, or a later release of that class.
    pub fn reaches(&self, other: &Self) -> bool {
        self.class == other.class && self.version >= other.version
    }

    /// Whether it is later than `other` and yet lacks a revocation that `other` has, since they were signed apart.
    pub fn leaves_out(&self, other: &Self) -> bool {
        self.reaches(other) && (self.urgent < other.urgent || self.overlooks(other))
    }

    /// Whether its signer cannot have known of the revocation that `other` has.
    pub fn overlooks(&self, other: &Self) -> bool {
        // A conflict's winner is signed again with its loser's urgent version, and has that revocation no more than its repeats.
        let is_alike = self.version == other.version || (other.joins && self.urgent == other.urgent);
        self.reaches(other) && !is_alike && self.blind_spots.iter().any(|it| it.has(other.urgent))
    }
}

/// The counts of one *step* of a release's age.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Point {
    /// The age at which the step begins.
    pub age_s: u32,
    /// What was counted.
    #[serde(flatten)]
    pub counts: Counts,
}

impl Point {
    /// The step that an age falls in. Steps last a second at first, and later there are eight for each doubling, so a
    /// release has at most 240.
    pub fn step(age_s: u32) -> Range<u32> {
        let length_s = 1 << (age_s | 8).ilog2().saturating_sub(3);
        let start_s = age_s - age_s % length_s;
        start_s..start_s.saturating_add(length_s)
    }

    /// The sum of the passers-by that stand for the fleet at that age. The points must be in order.
    pub fn recent(passers: &[Self], age_s: u32) -> Counts {
        let first_s = Self::step(age_s.saturating_sub(LEAST_WINDOW_S.max(age_s / 8))).start;
        let from_first = &passers[passers.partition_point(|point| point.age_s < first_s)..];
        from_first.iter().take_while(|point| point.age_s <= age_s).map(|point| point.counts).sum()
    }
}

/// How many of the devices that take a class stand each way towards one of its releases.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Counts {
    /// They have it, or a later release of its class.
    pub current: u32,
    /// They have not heard of it, or have yet to activate it.
    pub behind: u32,
    /// It has failed their check.
    pub rejected: u32,
    /// They have not said enough.
    pub unknown: u32,
    /// The same devices, by how they stand towards its staged release.
    #[serde(default, skip_serializing_if = "StageCounts::is_empty")]
    pub staged: StageCounts,
}

/// How many devices stand each way towards a staged release. Those that have not said enough are left out.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct StageCounts {
    /// It is active.
    pub running: u32,
    /// It has failed their check.
    pub rejected: u32,
    /// They are in its stage, and wait for the date or the bytes.
    pub waiting: u32,
    /// They are outside its stage, or their program knows no stages.
    pub outside: u32,
}

impl StageCounts {
    fn is_empty(&self) -> bool {
        self.total() == 0
    }

    /// All that have said enough.
    pub fn total(self) -> u64 {
        [self.running, self.rejected, self.waiting, self.outside].into_iter().map(u64::from).sum()
    }
}

/// How one device stands towards a release. Each is a field of [`Counts`].
#[derive(Clone, Copy)]
pub enum Stance {
    Current,
    Behind,
    Rejected,
    Unknown,
}

impl Counts {
    /// All four together.
    pub fn total(self) -> u64 {
        [self.current, self.behind, self.rejected, self.unknown].into_iter().map(u64::from).sum()
    }

    /// Adds to [`Self::staged`]. Devices with no uptake are outside the stage.
    pub(super) fn with_uptake(mut self, uptake: Option<Uptake>, devices: u32) -> Self {
        let count = match uptake {
            Some(Uptake::Running) => &mut self.staged.running,
            Some(Uptake::Rejected) => &mut self.staged.rejected,
            Some(Uptake::Waiting) => &mut self.staged.waiting,
            None => &mut self.staged.outside,
        };
        *count = count.saturating_add(devices);
        self
    }

    pub(super) fn with(mut self, stance: Stance, devices: u32) -> Self {
        let count = match stance {
            Stance::Current => &mut self.current,
            Stance::Behind => &mut self.behind,
            Stance::Rejected => &mut self.rejected,
            Stance::Unknown => &mut self.unknown,
        };
        *count = count.saturating_add(devices);
        self
    }
}

impl Sum for Counts {
    fn sum<I: Iterator<Item = Self>>(all: I) -> Self {
        all.fold(Self::default(), |sum, more| {
            sum.with(Stance::Current, more.current)
                .with(Stance::Behind, more.behind)
                .with(Stance::Rejected, more.rejected)
                .with(Stance::Unknown, more.unknown)
                .with_uptake(Some(Uptake::Running), more.staged.running)
                .with_uptake(Some(Uptake::Rejected), more.staged.rejected)
                .with_uptake(Some(Uptake::Waiting), more.staged.waiting)
                .with_uptake(None, more.staged.outside)
        })
    }
}
