//! Checks that one device keeps to the terms of each rollout.

use std::collections::BTreeMap;

use super::{Part, Role, Rollouts};
use crate::scenario::{Action, DeviceId, Fault};
use crate::score::audit::UNDER_WAY;
use crate::score::ledger::Class;
use crate::score::world::World;
use crate::score::{EARLY_SLACK, Time, seconds};

pub(in crate::score) struct Watch<'a> {
    world: &'a World<'a>,
    rollouts: &'a Rollouts,
    device: DeviceId,
    /// By staged bundle: when the device was last seen to run it.
    joined: BTreeMap<usize, Time>,
}

impl<'a> Watch<'a> {
    pub fn new(world: &'a World, rollouts: &'a Rollouts, device: DeviceId) -> Self {
        Self { world, rollouts, device, joined: BTreeMap::new() }
    }

    /// What is wrong with an activation. `is_new` says that the device has never had so high a version, and `learned`
    /// has each release that it knows, with the time from which that binds it.
    pub fn offences(
        &mut self,
        time: Time,
        (class, version): (Class, u64),
        is_new: bool,
        learned: &[(Class, Time, u64)],
    ) -> Vec<String> {
        let Self { world, rollouts, device, .. } = *self;
        let Some(&Part { place, due, role, .. }) = rollouts.parts.get(&(class, version)) else { return Vec::new() };
        let Some(stage) = world.stage(place) else { return Vec::new() };
        if role == Role::General {
            let dropped = self.joined.remove(&place.bundle).filter(|joined| !self.may_have_lost(*joined, time));
            return Vec::from_iter(
                dropped.map(|_| format!("and so dropped out of the stage of bundle {}", place.bundle)),
            );
        }
        self.joined.insert(place.bundle, time);
        let date = world.not_before(place) - unseen_lead(world, device, time);
        let ends_it = |&(of, from, later): &(Class, Time, u64)| {
            let continues = |other: &Part| other.place.bundle == place.bundle && other.role != Role::Halt;
            // Before the date, no activation can be under way.
            let binds = from + UNDER_WAY < time || from + EARLY_SLACK < date;
            of == class && later > version && binds && !rollouts.parts.get(&(of, later)).is_some_and(continues)
        };
        let offences = [
            (!rollouts.includes(world, place, device)).then(|| format!("which is only for {}", stage.audience)),
            (time + EARLY_SLACK < date.max(due)).then(|| format!("before {}", seconds(date.max(due)))),
            (role == Role::Staged && learned.iter().any(ends_it))
                .then(|| "though it knew that the rollout had ended".into()),
        ];
        offences.into_iter().flatten().filter(|_| is_new).collect()
    }

    /// Damage may come to light only after the restart that follows it.
    fn may_have_lost(&self, joined: Time, now: Time) -> bool {
        let mut losses = self.world.scenario.faults(self.device).iter().filter(|fault| fault.action.loses_data());
        losses.any(|fault| joined <= fault.until_us as Time + EARLY_SLACK && fault.at_us as Time <= now)
    }
}

/// How far clocks had been set forward by `time` in ways that the device cannot see. Those are the issuer's steps, and
/// its own steps that it may have no note of after a restart.
pub(super) fn unseen_lead(world: &World, device: DeviceId, time: Time) -> Time {
    let (faults, is_past) = (world.scenario.faults(device), |at_us: u64| at_us as Time <= time + EARLY_SLACK);
    let is_unseen = |step: &&Fault| {
        let restarts =
            faults.iter().filter(|it| it.action.stops() && it.action != Action::Pause && is_past(it.until_us));
        let mut later = restarts.filter(|stop| step.at_us <= stop.until_us);
        device != DeviceId::ISSUER
            && later.any(|stop| stop.at_us <= step.at_us + UNDER_WAY as u64 || has_bad_disk(faults))
    };
    let issuers = world.scenario.faults(DeviceId::ISSUER).iter().filter(|step| is_past(step.at_us));
    issuers.chain(faults.iter().filter(is_unseen)).map(|step| step.by_ms.max(0) * 1000).sum()
}

/// Whether the device loses data, or fails to write it.
pub(super) fn has_bad_disk(faults: &[Fault]) -> bool {
    faults.iter().any(|fault| fault.action.loses_data() || fault.action == Action::DiskFull)
}
