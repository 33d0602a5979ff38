//! What the scenario alone says: when each device runs, when each bundle falls due, and who is where.

use std::ops::Range;

use anyhow::Result;
use rayon::prelude::*;
use sha2::{Digest as _, Sha256};

use super::stays::Stays;
use super::{EARLY_SLACK, NEVER, Time};
use crate::record::Digest;
use crate::scenario::{DeviceId, HostileSpec, Scenario, Stage};

pub(super) struct World<'a> {
    pub scenario: &'a Scenario,
    pub duration: Time,
    pub lives: Lives,
    pub bundles: Vec<BundleFacts>,
    pub stays: Stays,
}

pub(super) struct BundleFacts {
    pub len: usize,
    pub sha256: Digest,
    /// When the issuer can publish it: 0 if it is preinstalled, `NEVER` if not within the run.
    pub due: Time,
}

/// A publication, or one of its promotions. A class's statements are signed in this order.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Signing {
    pub bundle: usize,
    /// 0 is the publication.
    pub promotion: usize,
}

impl Signing {
    pub fn of(bundle: usize) -> Self {
        Self { bundle, promotion: 0 }
    }

    /// The place after all of the bundle's promotions, from which on its rollout is over.
    pub fn end(self) -> Self {
        Self { promotion: usize::MAX, ..self }
    }
}

impl<'a> World<'a> {
    pub fn new(scenario: &'a Scenario) -> Result<Self> {
        let lives = Lives::new(scenario);
        let facts = |(index, at_us): (usize, Option<u64>)| {
            let bytes = scenario.read_bundle(index)?;
            let due = at_us.map_or(0, |asked| lives.due(asked));
            Ok(BundleFacts { len: bytes.len(), sha256: Digest(Sha256::digest(&bytes).into()), due })
        };
        let bundles =
            scenario.bundles.par_iter().map(|bundle| bundle.at_us).enumerate().map(facts).collect::<Result<_>>()?;
        let stays = Stays::read(scenario, &lives)?;
        Ok(Self { scenario, duration: scenario.duration_us as Time, lives, bundles, stays })
    }

    pub fn places(&self) -> impl DoubleEndedIterator<Item = Signing> {
        let bundles = self.scenario.bundles.iter().enumerate();
        bundles
            .flat_map(|(bundle, it)| (0..it.stages().len().max(1)).map(move |promotion| Signing { bundle, promotion }))
    }

    /// This place and the later ones of its class.
    pub fn places_from(&self, first: Signing) -> impl Iterator<Item = Signing> {
        self.places().filter(move |place| *place >= first && self.share_a_class(place.bundle, first.bundle))
    }

    /// The earlier bundles of a bundle's class, latest first.
    pub fn earlier(&self, bundle: usize) -> impl Iterator<Item = usize> {
        (0..bundle).rev().filter(move |other| self.share_a_class(*other, bundle))
    }

    pub fn share_a_class(&self, bundle: usize, other: usize) -> bool {
        self.scenario.bundles[bundle].class == self.scenario.bundles[other].class
    }

    /// `None` unless the place is in a rollout.
    pub fn stage(&self, place: Signing) -> Option<&'a Stage> {
        self.scenario.bundles.get(place.bundle)?.stages().get(place.promotion)
    }

    pub fn is_for_everyone(&self, place: Signing) -> bool {
        self.stage(place).is_none_or(|stage| stage.audience.is_everyone())
    }

    /// When the issuer can sign it.
    pub fn due(&self, place: Signing) -> Time {
        self.stage(place).map_or(self.bundles[place.bundle].due, |stage| self.lives.due(stage.at_us))
    }

    /// 0 if it has no date.
    pub fn not_before(&self, place: Signing) -> Time {
        self.scenario.bundles[place.bundle].not_before_us().unwrap_or(0) as Time
    }

    /// From when its audience may activate it.
    pub fn opens(&self, place: Signing) -> Time {
        self.due(place).max(self.not_before(place))
    }

    pub fn has_theft(&self) -> bool {
        self.scenario.spec.rotations.iter().any(|rotation| rotation.stolen_s.is_some())
    }

    pub fn is_scored(&self, device: DeviceId) -> bool {
        device != DeviceId::ISSUER && self.scenario.is_honest(device)
    }

    pub fn scored(&self) -> Vec<DeviceId> {
        self.scenario.roster.ids().filter(|&device| self.is_scored(device)).collect()
    }

    /// The devices of the hostile tables that pass `test`.
    pub fn hostile(&self, test: impl Fn(&HostileSpec) -> bool) -> Vec<DeviceId> {
        let passes = |device: &DeviceId| {
            self.scenario.hostile_tables(*device).iter().any(|&table| test(&self.scenario.spec.hostile[table]))
        };
        self.scenario.roster.ids().filter(passes).collect()
    }
}

/// Every stretch in which a device runs, numbered across the fleet. Each device has one at least, perhaps empty.
pub(super) struct Lives {
    pub spans: Vec<Range<Time>>,
    /// Each device's first life, and one past the last device's last.
    first: Vec<usize>,
}

impl Lives {
    fn new(scenario: &Scenario) -> Self {
        let (mut spans, mut first) = (Vec::new(), vec![0]);
        for device in scenario.roster.ids() {
            let lives = scenario.lives(device).into_iter().filter(|life| life.start == 0 || !life.is_empty());
            spans.extend(lives.map(|life| life.start as Time..life.end as Time));
            first.push(spans.len());
        }
        Self { spans, first }
    }

    pub fn of(&self, device: DeviceId) -> Range<usize> {
        self.first[device.index()]..self.first[device.index() + 1]
    }

    /// When the issuer can do what is asked for at this time.
    pub fn due(&self, asked_us: u64) -> Time {
        let life = self.spans[self.of(DeviceId::ISSUER)].iter().find(|life| life.end > asked_us as Time);
        life.map_or(NEVER, |life| life.start.max(asked_us as Time))
    }

    /// The latest life that the device has begun by `time`, or else its first.
    pub fn at(&self, device: DeviceId, time: Time) -> usize {
        let begun = |life: &usize| self.spans[*life].start <= (time + EARLY_SLACK).max(0);
        self.of(device).rfind(begun).unwrap_or(self.first[device.index()])
    }
}
