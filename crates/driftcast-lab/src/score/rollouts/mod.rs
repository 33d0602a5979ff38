//! What a record says of its rollouts, checked against the scenario: which version is which stage, and who belongs to it.
//!
//! Audiences and dates come from the scenario, so an issuer that signs other terms is caught as a device would be.

mod terms;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet, HashMap};

use anyhow::{Context, Result, ensure};
use driftcast_core::statement::Draw;

pub(super) use self::terms::Watch;
use self::terms::{has_bad_disk, unseen_lead};
use super::ledger::{Class, Ledger};
use super::world::{Signing, World};
use super::{EARLY_SLACK, Findings, LATE_SLACK, Promise, Time, seconds};
use crate::record::{Digest, EventKind};
use crate::scenario::{Action, DeviceId};

#[derive(Default)]
pub(super) struct Rollouts {
    pub parts: BTreeMap<(Class, u64), Part>,
    /// The stages that the issuer refused.
    pub given_up: BTreeSet<Signing>,
    generals: BTreeMap<(Class, u64), Digest>,
    /// The promotions that were made.
    made: BTreeSet<Signing>,
    draws: HashMap<DeviceId, Draw>,
    /// By staged release: who could pass it on, and from when.
    carried: HashMap<(Class, u64), Vec<(DeviceId, Time)>>,
}

/// A version's part in a rollout.
#[derive(Clone, Copy)]
pub(super) struct Part {
    pub place: Signing,
    /// By the record.
    pub signed: Time,
    pub due: Time,
    pub role: Role,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Role {
    /// The rollout's bundle in an ordinary release.
    Plain,
    Staged,
    General,
    /// The general bundle in an ordinary release, by which a revocation of keys ended the rollout.
    Halt,
}

impl Rollouts {
    /// Whether the device is scored on a release. For a stage, it must be one of those that the stage adds.
    pub fn adds(&self, world: &World, place: Signing, device: DeviceId) -> bool {
        let before = place.promotion.checked_sub(1).map(|promotion| Signing { promotion, ..place });
        self.includes(world, place, device) && !before.is_some_and(|before| self.includes(world, before, device))
    }

    /// A stage is not scored if it was refused, or if the run or the rollout ends before it opens.
    pub fn is_scored(&self, world: &World, place: Signing) -> bool {
        let ends = world.places_from(place).filter(|later| later.bundle > place.bundle).map(|later| world.due(later));
        world.stage(place).is_none()
            || (!self.given_up.contains(&place) && world.opens(place) < ends.fold(world.duration, Time::min))
    }

    /// Those who could pass on this stage or a later one of its rollout, and from when.
    pub fn carriers(&self, place: Signing) -> impl Iterator<Item = (DeviceId, Time)> {
        let stages = self.parts.iter().filter(move |(_, part)| (place..place.end()).contains(&part.place));
        stages.filter_map(|(release, _)| self.carried.get(release)).flatten().copied()
    }

    fn includes(&self, world: &World, place: Signing, device: DeviceId) -> bool {
        world.stage(place).zip(world.scenario.group(device)).is_none_or(|(stage, group)| {
            stage.audience.includes(self.draws.get(&device).copied().unwrap_or(Draw::LAST), &group.member_of)
        })
    }
}

impl Ledger {
    /// Takes one of the events that only a scenario with a rollout has.
    pub(super) fn add_to_rollouts(
        &mut self,
        world: &World,
        (time, device): (Time, DeviceId),
        event: EventKind,
        findings: &mut Findings,
    ) -> Result<()> {
        let stage = |bundle, promotion| {
            let place = Signing { bundle, promotion };
            world
                .stage(place)
                .map(|stage| (place, stage))
                .with_context(|| format!("bundle {bundle} has no stage {promotion}"))
        };
        match event {
            EventKind::Drew { draw } if world.is_scored(device) => {
                let is_its_own = u64::from(Draw::from(draw)) == draw
                    && *self.rollouts.draws.entry(device).or_insert(draw.into()) == draw.into();
                ensure!(is_its_own, "a draw of {draw} is too high, or differs from the device's last");
            }
            EventKind::Carried { class, version } if world.is_scored(device) => {
                let class = self.class(&class);
                self.rollouts.carried.entry((class, version)).or_default().push((device, time));
            }
            _ if device != DeviceId::ISSUER => {}
            EventKind::General { class, version, sha256 } => {
                let class = self.class(&class);
                self.rollouts.generals.insert((class, version), sha256);
            }
            EventKind::Refused { bundle, promotion, .. } => {
                _ = self.rollouts.given_up.insert(stage(bundle, promotion)?.0)
            }
            EventKind::Promoted { bundle, promotion, class, version, sha256 } => {
                let begun = || world.places().rfind(|it| it.bundle == bundle && world.due(*it) <= time + EARLY_SLACK);
                let number = promotion.or_else(|| Some(begun()?.promotion));
                let (place, stage) =
                    stage(bundle, number.with_context(|| format!("bundle {bundle} was not yet due"))?)?;
                let due = if promotion.is_some() { world.due(place) } else { time };
                self.rollouts.made.extend(promotion.map(|_| place));
                if time < stage.at_us as Time - EARLY_SLACK || time > due + LATE_SLACK {
                    findings.fail(
                        Promise::Record,
                        format!("bundle {bundle} was promoted off schedule, at {}", seconds(time)),
                    );
                }
                let listed = &world.scenario.bundles[bundle].class;
                if class != *listed || sha256 != world.bundles[bundle].sha256 {
                    findings.fail(
                        Promise::Integrity,
                        format!("bundle {bundle} was promoted with another class or content"),
                    );
                }
                let release = (self.class(listed), version);
                self.releases.entry(release).or_insert(bundle);
                self.rollouts.parts.entry(release).or_insert(Part { place, signed: time, due, role: Role::Plain });
            }
            _ => {}
        }
        Ok(())
    }

    /// Whether a release that was signed again ends the rollout of `last`, as a revocation of keys does. It is then noted.
    pub(super) fn match_halt(&mut self, world: &World, release: (Class, u64), sha256: Digest, last: Part) -> bool {
        let general = self.rollouts.generals.range((release.0, 0)..release).next_back();
        let is_halt = world.has_theft() && general.is_some_and(|(_, general)| *general == sha256);
        let bundle = world.earlier(last.place.bundle).find(|it| is_halt && world.bundles[*it].sha256 == sha256);
        let Some(bundle) = bundle else { return false };
        self.releases.insert(release, bundle);
        self.rollouts.parts.insert(release, Part { place: last.place.end(), role: Role::Halt, ..last });
        true
    }

    /// Checks what the issuer signed for each rollout, and adds the general releases to the others.
    pub(super) fn check_rollouts(&mut self, world: &World, findings: &mut Findings) {
        for device in world.scored().into_iter().filter(|device| !self.rollouts.draws.contains_key(device)) {
            findings.fail(Promise::Record, format!("{} has no draw", world.scenario.roster.name(device)));
        }
        for place @ Signing { bundle, promotion } in world.places() {
            let is_missing = promotion > 0 && world.due(place) < world.duration && !self.rollouts.made.contains(&place);
            match self.rollouts.given_up.contains(&place) {
                true if is_shaken(world) => findings.note("stages that the issuer refused after a fault", 1),
                true => {
                    findings.fail(Promise::Rollout, format!("the issuer refused stage {promotion} of bundle {bundle}"))
                }
                false if is_missing => {
                    findings.fail(Promise::Record, format!("promotion {promotion} of bundle {bundle} has no event"));
                }
                false => {}
            }
        }
        self.match_generals(world, findings);
        for (&(class, version), &Part { place, signed, role, .. }) in &self.rollouts.parts {
            let (name, Signing { bundle, promotion }) = (&self.classes[class], place);
            let is_early =
                signed + EARLY_SLACK + unseen_lead(world, DeviceId::ISSUER, signed) < world.not_before(place);
            if role == Role::Plain && (is_early || !world.is_for_everyone(place)) {
                findings.fail(Promise::Rollout, format!("{name} {version} gives bundle {bundle} to everyone too soon"));
            }
            let mut below = self.releases.iter().filter(|(other, _)| other.0 == class && other.1 < version);
            if below.any(|(other, bundle)| self.place(*other, *bundle) > place) {
                findings.fail(
                    Promise::Rollout,
                    format!("{name} {version} brings back stage {promotion} of bundle {bundle}"),
                );
            }
        }
    }

    /// A general release lies just below its staged one, and must have the bundle that everyone ran before the rollout.
    fn match_generals(&mut self, world: &World, findings: &mut Findings) {
        for (&(class, version), sha256) in &self.rollouts.generals {
            let name = &self.classes[class];
            let above = self.releases.keys().filter(|other| other.0 == class && other.1 >= version).min();
            let Some(staged) = above.filter(|it| it.1 > version).and_then(|it| self.rollouts.parts.get_mut(it)) else {
                findings.fail(Promise::Record, format!("{name} {version} is the general release of no rollout"));
                continue;
            };
            staged.role = Role::Staged;
            let (part, mut next) = (Part { role: Role::General, ..*staged }, staged.place.bundle);
            let everyone_ran = world.earlier(part.place.bundle).find(|bundle| {
                let last = world.places().rfind(|place| place.bundle == *bundle);
                let ended = world.bundles[std::mem::replace(&mut next, *bundle)].due;
                last.is_some_and(|last| world.is_for_everyone(last) && world.opens(last) <= ended)
            });
            let mut allowed =
                world.earlier(part.place.bundle).filter(|it| Some(*it) == everyone_ran || is_shaken(world));
            if let Some(bundle) = allowed.find(|bundle| world.bundles[*bundle].sha256 == *sha256) {
                self.releases.insert((class, version), bundle);
                self.rollouts.parts.insert((class, version), part);
            } else {
                findings.fail(Promise::Rollout, format!("{name} {version} does not keep the bundle that everyone ran"));
            }
        }
    }
}

/// Whether the issuer has any cause to lose track of a rollout.
fn is_shaken(world: &World) -> bool {
    let faults = world.scenario.faults(DeviceId::ISSUER);
    has_bad_disk(faults) || faults.iter().any(|fault| fault.action == Action::ClockStep) || world.has_theft()
}
