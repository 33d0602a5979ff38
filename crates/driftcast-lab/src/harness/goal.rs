//! Tells when a run has nothing left to deliver, after which no score can change.

use std::collections::BTreeMap;
use std::sync::Mutex;

use crate::locked;
use crate::record::EventKind;
use crate::scenario::{DeviceId, Scenario};

/// Every honest device has the last bundle of each class that it takes, and no fault or rotation is to come.
pub struct Goal(Mutex<Progress>);

struct Progress {
    /// The version of each class's last bundle, once that is published.
    last_versions: BTreeMap<String, u64>,
    /// The classes that each device has yet to bring to those versions.
    lacking: BTreeMap<DeviceId, Vec<String>>,
    /// The latest time that must be run through.
    until_us: u64,
}

impl Goal {
    pub(super) fn new(scenario: &Scenario) -> Self {
        let mut classes = scenario.classes();
        classes.retain(|class| scenario.bundles.iter().any(|it| it.class == *class && it.at_us.is_some()));
        let taken = |id| classes.iter().filter(|class| scenario.takes(id, class)).map(|it| (*it).to_owned()).collect();
        let devices = scenario.roster.ids().filter(|id| *id != DeviceId::ISSUER && scenario.is_honest(*id));
        let mut lacking: BTreeMap<_, Vec<_>> = devices.map(|id| (id, taken(id))).collect();
        lacking.retain(|_, classes| !classes.is_empty());
        let faults = scenario.roster.ids().flat_map(|id| scenario.faults(id)).map(|fault| fault.until_us);
        let until_us = faults.chain(scenario.bundles.iter().filter_map(|it| it.at_us)).max().unwrap_or(0);
        // A rotation changes versions, and some faults take them away again.
        let may_lose =
            !scenario.spec.rotations.is_empty() || scenario.spec.faults.iter().any(|it| it.action.loses_data());
        // A rollout has no one last version that every device must reach, and nor has a list.
        let has_no_end = scenario.has_rollouts() || !scenario.lists.is_empty();
        let until_us = if may_lose || has_no_end { scenario.duration_us } else { until_us };
        Self(Mutex::new(Progress { last_versions: BTreeMap::new(), lacking, until_us }))
    }

    pub(super) fn note(&self, scenario: &Scenario, device: DeviceId, at_us: u64, event: &EventKind) {
        let reach = |class: &String, version: u64| {
            let Progress { last_versions, lacking, until_us } = &mut *locked(&self.0);
            if let Some(classes) = lacking.get_mut(&device).filter(|_| last_versions.get(class) == Some(&version)) {
                classes.retain(|lacked| lacked != class);
                classes.is_empty().then(|| lacking.remove(&device));
                *until_us = at_us.max(*until_us);
            }
        };
        match event {
            EventKind::Published { bundle, class, version, .. }
                if scenario.bundles.iter().rposition(|it| it.class == *class) == Some(*bundle) =>
            {
                locked(&self.0).last_versions.insert(class.clone(), *version);
            }
            EventKind::Activated { class, version, .. } => reach(class, *version),
            EventKind::Started { active } => active.iter().for_each(|(class, held)| reach(class, held.version)),
            _ => {}
        }
    }

    pub fn is_reached_before(&self, at_us: u64) -> bool {
        let progress = locked(&self.0);
        progress.lacking.is_empty() && progress.until_us < at_us
    }
}
