//! A record sorted by device, with the issuer's publications checked against the scenario.

use std::collections::{BTreeMap, HashMap};
use std::io;

use anyhow::{Context, Result, ensure};
use driftcast_core::Version;

use super::rollouts::{Part, Role, Rollouts};
use super::world::{Signing, World};
use super::{EARLY_SLACK, Findings, LATE_SLACK, Promise, Time, seconds};
use crate::record::{Digest, Event, EventKind, Totals};
use crate::scenario::{DeviceId, micros};

/// An index into [`Ledger::classes`].
pub(super) type Class = usize;

pub(super) enum Reported {
    Started(Vec<(Class, u64)>),
    /// `at_start` marks what a start found, which comes before any activation at the same time.
    Active {
        class: Class,
        version: u64,
        sha256: Digest,
        at_start: bool,
    },
    Status {
        class: Class,
        version: Option<u64>,
        age: Option<Time>,
    },
    Learned {
        class: Class,
        version: u64,
    },
}

impl Reported {
    fn order(&self) -> (u8, u64) {
        match *self {
            Self::Started(_) => (0, 0),
            Self::Active { version, at_start, .. } => (if at_start { 1 } else { 2 }, version),
            Self::Status { version, .. } => (3, version.unwrap_or(0)),
            Self::Learned { version, .. } => (4, version),
        }
    }
}

#[derive(Default)]
pub(super) struct Ledger {
    /// The scenario's classes, then any others that the record names.
    pub classes: Vec<String>,
    /// By class and version: the urgent version that a release includes, as the issuer's own node read it.
    pub urgent: HashMap<(Class, u64), u64>,
    /// By device, in order.
    pub claims: Vec<Vec<(Time, Reported)>>,
    pub totals: BTreeMap<DeviceId, Totals>,
    /// The time and version of each bundle.
    pub published: BTreeMap<usize, (Time, u64)>,
    /// The bundle that each version stands for.
    pub releases: HashMap<(Class, u64), usize>,
    /// By class: the version and bundle of each publication, in the scenario's order. A promotion does not supersede its
    /// own bundle, which therefore counts under its last version.
    pub history: BTreeMap<Class, Vec<(u64, usize)>>,
    /// What rotations signed again.
    resigned: BTreeMap<(Class, u64), Digest>,
    /// The bundles of those that are shortcuts, which are older than their versions suggest.
    pub shortcuts: HashMap<(Class, u64), usize>,
    /// What thieves signed. A device cannot tell it from the issuer's own.
    pub stolen: HashMap<(Class, u64), Digest>,
    pub rollouts: Rollouts,
}

impl Ledger {
    pub fn read(
        world: &World,
        events: impl IntoIterator<Item = Result<Event>>,
        findings: &mut Findings,
    ) -> Result<Self> {
        let mut ledger = Self::default();
        ledger.classes.extend(world.scenario.classes().into_iter().map(str::to_owned));
        ledger.claims.resize_with(world.scenario.roster.count(), Vec::new);
        for event in events {
            match event.and_then(|event| ledger.add(world, event, findings)) {
                Ok(()) => {}
                // Unlike a bad line, a file that cannot be read says nothing about the run.
                Err(error)
                    if error.downcast_ref().is_some_and(|e: &io::Error| e.kind() != io::ErrorKind::InvalidData) =>
                {
                    return Err(error);
                }
                Err(error) => findings.fail(Promise::Record, format!("{error:#}")),
            }
        }
        for claims in &mut ledger.claims {
            claims.sort_by_key(|(time, claim)| (*time, claim.order()));
        }
        for (bundle, (_, version)) in ledger.published.clone() {
            let class = ledger.class(&world.scenario.bundles[bundle].class);
            let promoted = ledger.rollouts.parts.iter().filter(|(_, part)| part.place.bundle == bundle);
            let version = promoted.map(|(release, _)| release.1).fold(version, u64::max);
            ledger.history.entry(class).or_default().push((version, bundle));
        }
        ledger.match_resigned(world, findings);
        if world.scenario.has_rollouts() {
            ledger.check_rollouts(world, findings);
        }
        Ok(ledger)
    }

    /// The place of the statement that has a release of this bundle.
    pub fn place(&self, release: (Class, u64), bundle: usize) -> Signing {
        self.rollouts.parts.get(&release).map_or(Signing::of(bundle), |part| part.place)
    }

    /// A rotation may sign again only the last bundle before it, and below that the last urgent one. Any other would take the
    /// policy back.
    fn match_resigned(&mut self, world: &World, findings: &mut Findings) {
        let mut resigned = std::mem::take(&mut self.resigned).into_iter().peekable();
        while let Some(((class, version), sha256)) = resigned.next() {
            let follows =
                |(of, next): &(Class, u64)| *of == class && Version(*next).epoch() == Version(version).epoch();
            let shortcut =
                self.replaced_revocation(world, (class, version)).filter(|it| world.bundles[*it].sha256 == sha256);
            if let Some(bundle) = shortcut.filter(|_| resigned.peek().is_some_and(|(next, _)| follows(next))) {
                self.shortcuts.insert((class, version), bundle);
                continue;
            }
            let last = self.releases.iter().filter(|(release, _)| release.0 == class && release.1 < version).max();
            let part = last.and_then(|(release, _)| self.rollouts.parts.get(release)).copied();
            match last.map(|(_, &bundle)| bundle).filter(|&bundle| world.bundles[bundle].sha256 == sha256) {
                Some(bundle) => {
                    self.releases.insert((class, version), bundle);
                    self.rollouts.parts.extend(part.map(|part| ((class, version), part)));
                }
                None if part.is_some_and(|part| self.match_halt(world, (class, version), sha256, part)) => {}
                None => findings.fail(
                    Promise::Monotonic,
                    format!("{} {version} is not its newest bundle signed again", self.classes[class]),
                ),
            }
        }
        self.releases.extend(&self.shortcuts);
    }

    /// The last urgent bundle before a release, if another has followed it. A revocation of keys makes a bundle urgent too.
    fn replaced_revocation(&self, world: &World, (class, version): (Class, u64)) -> Option<usize> {
        let before = || self.releases.iter().filter(|(release, _)| release.0 == class && release.1 < version);
        let is_urgent = |&(release, bundle): &(&(Class, u64), &usize)| {
            world.scenario.bundles[*bundle].urgent || self.urgent.get(release) == Some(&release.1)
        };
        let (urgent, bundle) = before().filter(is_urgent).max()?;
        before().any(|(release, other)| release > urgent && other > bundle).then_some(*bundle)
    }

    pub fn check_publications(&self, world: &World, findings: &mut Findings) {
        let mut versions: BTreeMap<&str, Vec<u64>> = BTreeMap::new();
        for (index, bundle) in world.scenario.bundles.iter().enumerate() {
            if let Some(&(_, version)) = self.published.get(&index) {
                versions.entry(&bundle.class).or_default().push(version);
            } else if world.bundles[index].due < world.duration && !self.rollouts.given_up.contains(&Signing::of(index))
            {
                findings.fail(Promise::Record, format!("bundle {index} has no published event"));
            }
        }
        for (class, versions) in versions.iter().filter(|(_, versions)| !versions.is_sorted_by(|old, new| old < new)) {
            findings.fail(Promise::Monotonic, format!("the issuer's versions of {class} do not rise: {versions:?}"));
        }
    }

    fn add(&mut self, world: &World, event: Event, findings: &mut Findings) -> Result<()> {
        let scenario = world.scenario;
        let (time, device) = (signed_micros(event.t)?, scenario.roster.id(&event.device)?);
        match event.kind {
            EventKind::Published { bundle, class, version, sha256 } => {
                let listed = scenario.bundles.get(bundle).with_context(|| format!("there is no bundle {bundle}"))?;
                let facts = &world.bundles[bundle];
                if class != listed.class || sha256 != facts.sha256 {
                    findings.fail(
                        Promise::Integrity,
                        format!("bundle {bundle} was published with another class or content"),
                    );
                }
                if time < listed.at_us.unwrap_or(0) as Time - EARLY_SLACK || time > facts.due + LATE_SLACK {
                    findings.fail(
                        Promise::Record,
                        format!("bundle {bundle} was published off schedule, at {}", seconds(time)),
                    );
                }
                if self.published.entry(bundle).or_insert((time, version)).1 != version {
                    findings.fail(Promise::Record, format!("bundle {bundle} was published under two versions"));
                }
                let class = self.class(&listed.class);
                self.releases.entry((class, version)).or_insert(bundle);
                if listed.rollout.is_some() {
                    let part = Part { place: Signing::of(bundle), signed: time, due: facts.due, role: Role::Plain };
                    self.rollouts.parts.entry((class, version)).or_insert(part);
                }
            }
            EventKind::Promoted { .. }
            | EventKind::General { .. }
            | EventKind::Refused { .. }
            | EventKind::Carried { .. }
            | EventKind::Drew { .. }
                if scenario.has_rollouts() =>
            {
                self.add_to_rollouts(world, (time, device), event.kind, findings)?;
            }
            EventKind::Resigned { class, version, sha256 } if device == DeviceId::ISSUER => {
                let class = self.class(&class);
                self.resigned.insert((class, version), sha256);
            }
            EventKind::Stolen { class, version, sha256 } if device == DeviceId::ISSUER => {
                let class = self.class(&class);
                self.stolen.insert((class, version), sha256);
            }
            EventKind::Learned { class, version, urgent: Some(urgent) } if device == DeviceId::ISSUER => {
                // Only a loss or a theft gives the issuer cause to mark a release that the scenario does not.
                let has_cause =
                    scenario.faults(device).iter().any(|fault| fault.action.loses_data()) || world.has_theft();
                let class = self.class(&class);
                self.urgent.extend(has_cause.then_some(((class, version), urgent)));
            }
            EventKind::Totals(totals) if scenario.is_honest(device) => {
                ensure!(!self.totals.contains_key(&device), "{} has two totals", event.device);
                for link in totals.sent_bytes.keys().chain(totals.received_bytes.keys()) {
                    scenario.link_named(link)?;
                }
                self.totals.insert(device, *totals);
            }
            _ if !world.is_scored(device) => {}
            EventKind::Activated { class, version, sha256 } => {
                let claim = Reported::Active { class: self.class(&class), version, sha256, at_start: false };
                self.claims[device.index()].push((time, claim));
            }
            EventKind::Learned { class, version, .. } => {
                let claim = Reported::Learned { class: self.class(&class), version };
                self.claims[device.index()].push((time, claim));
            }
            EventKind::Started { active } => {
                let mut found = Vec::new();
                for (class, held) in active {
                    let (class, version) = (self.class(&class), held.version);
                    found.push((class, version));
                    self.claims[device.index()]
                        .push((time, Reported::Active { class, version, sha256: held.sha256, at_start: true }));
                }
                self.claims[device.index()].push((time, Reported::Started(found)));
            }
            EventKind::Status { class, version, age_s } => {
                let claim =
                    Reported::Status { class: self.class(&class), version, age: age_s.map(signed_micros).transpose()? };
                self.claims[device.index()].push((time, claim));
            }
            _ => {}
        }
        Ok(())
    }

    pub fn class(&mut self, name: &str) -> Class {
        self.classes.iter().position(|class| class == name).unwrap_or_else(|| {
            self.classes.push(name.to_owned());
            self.classes.len() - 1
        })
    }
}

fn signed_micros(seconds: f64) -> Result<Time> {
    Ok(micros(seconds.abs())? as Time * seconds.signum() as Time)
}
