//! Replays each honest device's claims, and checks them against the promises.

use std::collections::{BTreeMap, BTreeSet};

use rayon::prelude::*;

use super::hearing::Sources;
use super::ledger::{Class, Ledger, Reported};
use super::rollouts::Watch;
use super::world::{Signing, World};
use super::{EARLY_SLACK, Findings, LATE_SLACK, NEVER, Promise, SECOND, Time, seconds};
use crate::record::Digest;
use crate::scenario::{Action, DeviceId, Fault};

const AGE_SLACK: Time = 2 * SECOND;
/// An activation that had begun may finish this long after a later release is learned.
pub(super) const UNDER_WAY: Time = 10 * SECOND;

/// A genuine bundle, and a time at which something happened to it on a device.
#[derive(Clone, Copy)]
pub(super) struct Sighting {
    pub time: Time,
    pub bundle: usize,
    /// Of the statement. A general release's is that of a later bundle.
    pub place: Signing,
}

impl Sighting {
    pub fn new(time: Time, bundle: usize) -> Self {
        Self { time, bundle, place: Signing::of(bundle) }
    }
}

/// What one device did with genuine bundles.
#[derive(Default)]
pub(super) struct Conduct {
    pub activations: Vec<Sighting>,
    pub learnings: Vec<Sighting>,
    /// When it had to refuse a bundle, because it knew a later release.
    pub refusals: Vec<Sighting>,
    /// The bundles that it still had to refuse at the end.
    pub refused_at_end: Vec<usize>,
}

/// Audits every scored device, and returns each device's conduct.
pub(super) fn check_devices(world: &World, ledger: &Ledger, findings: &mut Findings) -> Vec<Conduct> {
    let audit = |device| {
        if world.is_scored(device) { Audit::new(world, ledger, device).run(findings) } else { Conduct::default() }
    };
    world.scenario.roster.ids().map(audit).collect()
}

struct Audit<'a> {
    world: &'a World<'a>,
    ledger: &'a Ledger,
    device: DeviceId,
    active: BTreeMap<Class, u64>,
    /// The highest version so far.
    floor: BTreeMap<Class, u64>,
    /// The stops that it has not yet restarted from.
    stops: Vec<Fault>,
    /// Each release that it has learned of: its class, from when that knowledge binds it, and its version.
    learned: Vec<(Class, Time, u64)>,
    watch: Watch<'a>,
    conduct: Conduct,
    findings: Findings,
}

impl<'a> Audit<'a> {
    fn new(world: &'a World, ledger: &'a Ledger, device: DeviceId) -> Self {
        let scenario = world.scenario;
        let preinstalled = ledger.published.iter().filter_map(|(&bundle, &(_, version))| {
            let bundle = &scenario.bundles[bundle];
            let class = ledger.classes.iter().position(|class| *class == bundle.class)?;
            (bundle.at_us.is_none() && scenario.takes(device, &bundle.class)).then_some((class, version))
        });
        let active: BTreeMap<_, _> = preinstalled.collect();
        let stops = scenario.faults(device).iter().filter(|fault| fault.action.stops()).copied().collect();
        let (learned, conduct, findings) = Default::default();
        let watch = Watch::new(world, &ledger.rollouts, device);
        Self { world, ledger, device, floor: active.clone(), active, stops, learned, watch, conduct, findings }
    }

    fn run(mut self, findings: &mut Findings) -> Conduct {
        let (world, ledger, device) = (self.world, self.ledger, self.device);
        let mut starts = 0usize;
        let mut unreported = world.scenario.classes();
        unreported.retain(|class| world.scenario.takes(device, class));
        for &(time, ref claim) in &ledger.claims[device.index()] {
            match *claim {
                Reported::Started(ref found) => {
                    starts += 1;
                    self.start(time, found);
                }
                Reported::Active { class, version, sha256, .. } => {
                    if let Some(sighting) = self.activation(time, class, version, sha256) {
                        self.conduct.activations.push(sighting);
                        // It may have gained the urgent version that it lacked.
                        self.refuse(time, class);
                    }
                }
                Reported::Learned { class, version } => self.learn(time, class, version),
                Reported::Status { class, version, age } => {
                    if time >= world.duration - LATE_SLACK {
                        unreported.remove(ledger.classes[class].as_str());
                    }
                    self.status(time, class, version, age);
                }
            }
        }
        let lives = &world.lives.spans[world.lives.of(device)];
        let scheduled = lives.iter().filter(|life| !life.is_empty()).count();
        if starts < scheduled {
            self.fail(
                Promise::Record,
                world.duration,
                format!("{starts} started events for {scheduled} scheduled starts"),
            );
        }
        self.findings.note("starts that no fault explains", starts.saturating_sub(scheduled));
        if lives.iter().any(|life| life.end == world.duration) && !unreported.is_empty() {
            self.fail(
                Promise::Record,
                world.duration,
                format!("no final status for {}", Vec::from_iter(unreported).join(", ")),
            );
        }
        let taken = (0..ledger.classes.len()).filter(|class| world.scenario.takes(device, self.name(*class)));
        self.conduct.refused_at_end = taken.flat_map(|class| self.superseded(class)).collect();
        findings.absorb(self.findings);
        self.conduct
    }

    /// The releases above the active one, up to the first urgent one. A later release supersedes these.
    fn ordinary_steps(&self, class: Class) -> impl Iterator<Item = (u64, usize)> + use<'a> {
        let (active, bundles) = (self.active.get(&class).copied(), &self.world.scenario.bundles);
        let history = self.ledger.history.get(&class).into_iter().flatten().copied();
        // An issuer also marks a release as urgent when it overrules a thief, or may have forgotten an urgent one.
        let signed = &self.ledger.urgent;
        let is_ordinary = move |&(version, bundle): &(u64, usize)| {
            !bundles[bundle].urgent && signed.get(&(class, version)).copied() <= active
        };
        history.filter(move |(version, _)| Some(*version) > active).take_while(is_ordinary)
    }

    fn superseded(&self, class: Class) -> Vec<usize> {
        let newest = self.learned.iter().filter(|known| known.0 == class).map(|known| known.2).max();
        self.ordinary_steps(class).filter(|(version, _)| Some(*version) < newest).map(|(_, bundle)| bundle).collect()
    }

    fn refuse(&mut self, time: Time, class: Class) {
        let refused = self.superseded(class);
        self.conduct.refusals.extend(refused.into_iter().map(|bundle| Sighting::new(time, bundle)));
    }

    fn learn(&mut self, time: Time, class: Class, version: u64) {
        let (bundle, part) =
            (self.ledger.releases.get(&(class, version)), self.ledger.rollouts.parts.get(&(class, version)));
        let due = |bundle: usize| part.map_or(self.world.bundles[bundle].due, |part| part.due);
        if let Some(&bundle) = bundle.filter(|&&bundle| time + EARLY_SLACK >= due(bundle)) {
            self.learned.push((class, time, version));
            self.conduct.learnings.push(Sighting { time, bundle, place: self.ledger.place((class, version), bundle) });
            self.refuse(time, class);
        } else if !self.ledger.stolen.contains_key(&(class, version)) {
            let text = format!("learned of {} {version}, which had not been published", self.name(class));
            self.fail(Promise::Integrity, time, text);
        }
    }

    fn start(&mut self, time: Time, found: &[(Class, u64)]) {
        let causes: Vec<_> = self.stops.extract_if(.., |stop| stop.until_us as Time <= time + EARLY_SLACK).collect();
        let before = std::mem::take(&mut self.active);
        let was = |actions: [Action; 2]| causes.iter().any(|cause| actions.contains(&cause.action));
        if was([Action::Wipe, Action::OldDisk]) {
            self.learned.clear();
        }
        // These may or may not make it forget.
        let binding = if was([Action::PowerLoss, Action::Corrupt]) { NEVER } else { time };
        self.learned.iter_mut().for_each(|(_, from, _)| *from = binding.max(*from));
        if causes.iter().any(|fault| fault.action.loses_data()) {
            return;
        }
        for (class, version) in before {
            let now = version_of(class, found);
            if now < Some(version) {
                self.fail(Promise::Durable, time, format!("{} {version} came back as {}", self.name(class), show(now)));
            }
        }
    }

    fn activation(&mut self, time: Time, class: Class, version: u64, sha256: Digest) -> Option<Sighting> {
        let overtakes =
            |&(of, from, later): &(Class, Time, u64)| of == class && later > version && from + UNDER_WAY < time;
        let (release, is_new) = ((class, version), Some(&version) > self.floor.get(&class));
        let part = self.ledger.rollouts.parts.get(&release);
        let rollout =
            part.filter(|_| self.ledger.urgent.get(&release) <= self.active.get(&class)).map(|it| it.place.bundle);
        if self.learned.iter().any(overtakes)
            && is_new
            && self.ordinary_steps(class).any(|(step, bundle)| step == version || Some(bundle) == rollout)
        {
            let text = format!("activated {} {version} though it knew a later release", self.name(class));
            self.fail(Promise::Superseded, time, text);
        }
        for offence in self.watch.offences(time, release, is_new, &self.learned) {
            self.fail(Promise::Rollout, time, format!("activated {} {version}, {offence}", self.name(class)));
        }
        self.active.insert(class, version);
        let had = self.floor.get(&class).and_then(|floor| self.ledger.releases.get(&(class, *floor)));
        if self.ledger.shortcuts.get(&(class, version)).is_some_and(|bundle| Some(bundle) < had) {
            self.fail(Promise::Monotonic, time, format!("{} went back to the shortcut {version}", self.name(class)));
        }
        let floor = *self.floor.entry(class).and_modify(|floor| *floor = version.max(*floor)).or_insert(version);
        if version < floor {
            self.fail(Promise::Monotonic, time, format!("{} went from {floor} to {version}", self.name(class)));
        }
        let bundle =
            self.ledger.releases.get(&(class, version)).filter(|&&bundle| self.world.bundles[bundle].sha256 == sha256);
        if bundle.is_none() && self.ledger.stolen.get(&(class, version)) != Some(&sha256) {
            self.fail(Promise::Integrity, time, format!("{} {version} is not what was published", self.name(class)));
        }
        bundle.map(|&bundle| Sighting { time, bundle, place: self.ledger.place(release, bundle) })
    }

    fn status(&mut self, time: Time, class: Class, version: Option<u64>, age: Option<Time>) {
        let (name, active) = (self.name(class), self.active.get(&class).copied());
        if version != active && !self.versions_around(time, class).contains(&version) {
            return self.fail(
                Promise::Status,
                time,
                format!("reports {name} {} but runs {}", show(version), show(active)),
            );
        }
        let Some(&bundle) = version.and_then(|version| self.ledger.releases.get(&(class, version))) else { return };
        let (recorded, due) = match version.and_then(|version| self.ledger.rollouts.parts.get(&(class, version))) {
            Some(part) => (part.signed, part.due),
            None => (self.ledger.published[&bundle].0, self.world.bundles[bundle].due),
        };
        let stepped = self.first_clock_step(self.device);
        let forgot = self
            .world
            .scenario
            .faults(self.device)
            .iter()
            .any(|fault| fault.action.loses_data() && fault.at_us as Time >= stepped);
        if forgot || self.first_clock_step(DeviceId::ISSUER) <= time + EARLY_SLACK {
            self.findings.note("ages not checked after a clock step", 1);
        } else if stepped <= time + EARLY_SLACK {
            // It may say that it does not know, or overstate, but never understate.
            if age.is_some_and(|age| age < time - recorded.max(due) - AGE_SLACK) {
                self.fail(Promise::Status, time, format!("{name} looks fresher than it is after a clock step"));
            }
        } else if let Some(age) = age {
            if [recorded, due].iter().all(|published| (time - published - age).abs() > AGE_SLACK) {
                self.fail(
                    Promise::Status,
                    time,
                    format!("{name} is {} s old, not {}", seconds(time - due), seconds(age)),
                );
            }
        } else {
            self.fail(Promise::Status, time, format!("{name} has no age, though its clock is right"));
        }
    }

    /// The versions that were active within a moment of `now`, since a status can race an activation.
    fn versions_around(&self, now: Time, wanted: Class) -> BTreeSet<Option<u64>> {
        let mut versions = BTreeSet::from([None]);
        for (time, claim) in
            self.ledger.claims[self.device.index()].iter().take_while(|(time, _)| *time <= now + EARLY_SLACK)
        {
            let (version, settled) = match *claim {
                Reported::Started(ref found) => (version_of(wanted, found), *time <= now),
                Reported::Active { class, version, at_start: false, .. } if class == wanted => {
                    (Some(version), *time < now - EARLY_SLACK)
                }
                _ => continue,
            };
            if settled {
                versions.clear();
            }
            versions.insert(version);
        }
        versions
    }

    fn first_clock_step(&self, device: DeviceId) -> Time {
        let step = self.world.scenario.faults(device).iter().find(|fault| fault.action == Action::ClockStep);
        step.map_or(NEVER, |fault| fault.at_us as Time)
    }

    fn name(&self, class: Class) -> &'a str {
        &self.ledger.classes[class]
    }

    fn fail(&mut self, promise: Promise, time: Time, text: String) {
        self.findings
            .fail(promise, format!("{} at {}: {text}", self.world.scenario.roster.name(self.device), seconds(time)));
    }
}

fn version_of(wanted: Class, found: &[(Class, u64)]) -> Option<u64> {
    found.iter().find(|(class, _)| *class == wanted).map(|(_, version)| *version)
}

fn show(version: Option<u64>) -> String {
    version.map_or_else(|| "nothing".to_owned(), |version| version.to_string())
}

/// Checks that no honest device stored more than its cap, or received more than its links could carry.
pub(super) fn check_totals(world: &World, ledger: &Ledger, findings: &mut Findings) {
    let scenario = world.scenario;
    let anyone = Sources::new(world, world.lives.spans.iter().map(|life| life.start).collect());
    let mut since = vec![NEVER; world.lives.spans.len()];
    for device in world.hostile(|table| table.ratio.is_some()) {
        since[world.lives.of(device)].fill(0);
    }
    let flooders = Sources::new(world, since);
    let check = |device: DeviceId| {
        let (name, mut findings) = (scenario.roster.name(device), Findings::default());
        let Some(totals) = ledger.totals.get(&device) else {
            findings.fail(Promise::Record, format!("{name} has no totals"));
            return findings;
        };
        let cap = scenario.group(device).and_then(|group| group.cap_bytes).unwrap_or(u64::MAX);
        if totals.peak_stored_bytes > cap {
            findings.fail(Promise::Storage, format!("{name} stored {} of {cap}", totals.peak_stored_bytes));
        }
        let [heard_s, flooded_s] = [&anyone, &flooders].map(|sources| sources.airtime_s(device, world.duration, false));
        for (i, link) in scenario.links.iter().enumerate() {
            // A flood's frames take no airtime, and may have been counted.
            let flood = if flooded_s[i] > 0.0 { totals.hostile_frames as f64 * link.mtu as f64 } else { 0.0 };
            let most = heard_s[i] * link.rate_bps as f64 / 8.0 + flood;
            if let Some(received) = totals.received_bytes.get(&link.name).filter(|&&bytes| bytes as f64 > most + 1.0) {
                findings
                    .fail(Promise::Plausible, format!("{name} got {received} bytes on {}; limit {most:.0}", link.name));
            }
        }
        findings
    };
    let honest: Vec<_> = scenario.roster.ids().filter(|&device| scenario.is_honest(device)).collect();
    for found in honest.into_par_iter().map(check).collect::<Vec<_>>() {
        findings.absorb(found);
    }
}
