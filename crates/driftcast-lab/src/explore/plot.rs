//! One drawn scenario: how it is run and judged, and how a failing one is cut down.

use std::collections::BTreeMap;
use std::fmt;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;

use anyhow::Result;
use bytes::Bytes;

use super::{pairs, rollouts};
use crate::record::{Event, EventKind};
use crate::scenario::{Action, Row, Scenario, Spec};
use crate::score::{self, Promise};
use crate::sim;

#[derive(Clone, Debug, Default)]
pub struct Plot {
    pub(super) spec: Spec,
    pub(super) meetings: Vec<Meeting>,
    /// The bundles.
    pub(super) files: BTreeMap<String, Bytes>,
    pub(super) ending: Ending,
    /// When the last fault is over.
    pub(super) storm_s: f64,
    /// The honest devices that have room for their classes.
    pub(super) must_converge: Vec<String>,
}

/// What must hold at a story's end.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) enum Ending {
    /// A calm has brought everyone up to date.
    #[default]
    Calm,
    /// Each pair has been quick.
    Pairs,
    /// Everyone has every revocation.
    Revoked,
}

#[derive(Clone, Debug)]
pub(super) struct Meeting {
    pub start_s: f64,
    pub end_s: f64,
    pub link: String,
    pub devices: Vec<String>,
}

/// The first thing that went wrong in a run.
#[derive(Clone, Debug)]
pub struct Failure {
    /// A promise's name, `convergence`, `pair`, `error` or `panic`.
    pub kind: String,
    pub detail: String,
}

impl fmt::Display for Failure {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}: {}", self.kind, self.detail)
    }
}

impl std::error::Error for Failure {}

impl Plot {
    pub fn scenario(&self) -> Result<Scenario> {
        let row = |Meeting { start_s, end_s, link, devices }| Row {
            start_s,
            end_s,
            link,
            devices: devices.join(" "),
            ..Row::default()
        };
        Scenario::with_rows(self.spec.clone(), self.files.clone(), self.meetings.iter().cloned().map(row).collect())
    }

    /// Runs the plot. Every start, activation and status is audited, and the end must find everyone up to date.
    pub fn check(&self) -> Option<Failure> {
        let failure = |kind: &str, detail| Some(Failure { kind: kind.into(), detail });
        match catch_unwind(AssertUnwindSafe(|| self.run())) {
            Ok(Ok(found)) => found,
            Ok(Err(error)) => failure("error", format!("{error:#}")),
            Err(_) => failure("panic", "its message is above".into()),
        }
    }

    fn run(&self) -> Result<Option<Failure>> {
        let scenario = Arc::new(self.scenario()?);
        let events = sim::run(scenario.clone(), &sim::Options::default())?;
        let scores = score::judge(&scenario, events.iter().cloned().map(Ok))?.scores;
        // A storm's links may be too slow for any protocol, so the calm is judged instead of reach.
        let broken =
            scores.promises.iter().find(|(promise, verdict)| **promise != Promise::Reach && verdict.violations > 0);
        Ok(match broken {
            Some((promise, verdict)) => Some(Failure { kind: promise.name(), detail: verdict.examples.join("; ") }),
            None if self.ending == Ending::Pairs => {
                pairs::straggler(self, &scenario, &events)?.map(|detail| Failure { kind: "pair".into(), detail })
            }
            None => self.straggler(&scenario, &events)?.map(|detail| Failure { kind: "convergence".into(), detail }),
        })
    }

    fn straggler(&self, scenario: &Scenario, events: &[Event]) -> Result<Option<String>> {
        let mut newest = BTreeMap::new();
        for event in events {
            let is_routine =
                matches!(event.kind, EventKind::Published { bundle, .. } if !self.spec.bundles[bundle].urgent);
            if let EventKind::Published { class, version, .. }
            | EventKind::Promoted { class, version, .. }
            | EventKind::Resigned { class, version, .. } = &event.kind
                && !(is_routine && self.ending == Ending::Revoked)
            {
                newest.insert(class, *version.max(newest.get(class).unwrap_or(&0)));
            }
        }
        for Event { device, kind, .. } in events.iter().filter(|event| event.t == self.spec.duration_s) {
            let EventKind::Status { class, version, .. } = kind else { continue };
            let needs = match newest.get(class) {
                Some(newest) => rollouts::endings(scenario, events, device, class, *newest)?,
                None => Vec::new(),
            };
            let behind = match self.ending {
                Ending::Revoked => version.as_ref() < needs.first(),
                _ => version.map_or(!needs.is_empty(), |has| !needs.contains(&has)),
            };
            if behind && self.must_converge.contains(device) && !self.may_wait(device) {
                return Ok(Some(format!("{device} ends with {version:?} of {class}, not {needs:?}")));
            }
        }
        Ok(None)
    }

    /// Without a floor a device needs its own clock and the issuer's to tell a fresh statement from a replay. So it is
    /// excused if the two have been over a minute apart since it was last wiped.
    fn may_wait(&self, device: &str) -> bool {
        let faults = || self.spec.faults.iter();
        let wipes = faults().filter(|fault| fault.devices == device && fault.action == Action::Wipe);
        let Some(wiped_s) = wipes.map(|wipe| wipe.at_s).reduce(f64::max) else { return false };
        let error_s = |name: &str, at_s: f64| -> f64 {
            faults().filter(|fault| fault.devices == name && fault.at_s <= at_s).filter_map(|fault| fault.by_s).sum()
        };
        let mut since = faults().map(|fault| fault.at_s).filter(|at_s| *at_s >= wiped_s);
        since.any(|at_s| (error_s(device, at_s) - error_s("issuer", at_s)).abs() > 60.0)
    }

    /// Drops faults, hostile devices, rotations, thefts, and the storm's meetings and bundles, for as long as it fails in the same way.
    pub fn shrink(mut self, mut failure: Failure) -> (Self, Failure) {
        let mut skipped = 0;
        loop {
            let smaller = self.simplifications().skip(skipped).enumerate().find_map(|(place, plot)| {
                plot.check().filter(|found| found.kind == failure.kind).map(|found| (place, plot, found))
            });
            match smaller {
                Some((place, plot, found)) => (self, failure, skipped) = (plot, found, skipped + place),
                None if skipped > 0 => skipped = 0,
                None => return (self, failure),
            }
        }
    }

    fn simplifications(&self) -> impl Iterator<Item = Self> {
        let without = |count: usize, remove: fn(&mut Self, usize) -> bool| {
            (0..count).filter_map(move |place| {
                let mut plot = self.clone();
                remove(&mut plot, place).then_some(plot)
            })
        };
        let hostiles = without(self.spec.hostile.len(), |plot, place| {
            let name = plot.spec.hostile.remove(place).devices;
            plot.meetings.iter_mut().for_each(|meeting| meeting.devices.retain(|device| *device != name));
            plot.meetings.retain(|meeting| meeting.devices.len() > 1);
            true
        });
        let faults = without(self.spec.faults.len(), |plot, place| plot.spec.faults.remove(place).at_s < plot.storm_s);
        let meetings = without(self.meetings.len(), |plot, place| plot.meetings.remove(place).start_s < plot.storm_s);
        let bundles =
            without(self.spec.bundles.len(), |plot, place| plot.spec.bundles.remove(place).at_s < Some(plot.storm_s));
        let rotations =
            without(self.spec.rotations.len(), |plot, place| plot.spec.rotations.remove(place).at_s < plot.storm_s);
        let thefts =
            without(self.spec.rotations.len(), |plot, place| plot.spec.rotations[place].stolen_s.take().is_some());
        hostiles.chain(rotations).chain(thefts).chain(faults).chain(meetings).chain(bundles)
    }
}
