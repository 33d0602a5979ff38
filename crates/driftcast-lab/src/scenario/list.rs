//! A scenario's lists: the ids that each starts with, its changes, and the ids that devices are asked about.

use std::collections::BTreeSet;
use std::io;

use anyhow::{Context, Result, ensure};
use driftcast_core::ClassName;
use driftcast_issuer::lists::{Id, Pace};
use serde::Deserialize;

use super::{Action, DeviceId, ListSpec, Scenario, decoded, micros};

/// Devices are asked about one id of each of at most this many changes, which are evenly spread.
const MOST_PROBED: usize = 200;
/// They are also asked about this one, which no list may have.
const STRANGER: &str = "never listed";

#[derive(Clone, Debug)]
pub struct List {
    pub class: ClassName,
    /// The ids that every device has before the first change.
    pub first: Vec<Id>,
    /// Oldest first.
    pub changes: Vec<ListChange>,
    /// The ids that devices are asked about, in the order of their answers.
    pub probes: Vec<Id>,
    /// The changes whose last ids are the first probes.
    pub probed: Vec<usize>,
}

#[derive(Clone, Debug)]
pub struct ListChange {
    /// It is negative if the change was made before the run, while no device was listening.
    pub at_us: i64,
    pub pace: Pace,
    pub ids: Vec<Id>,
    /// For a removal, how many changes its sender had seen.
    pub seen: Option<usize>,
}

#[derive(Deserialize)]
struct Row {
    at_s: f64,
    action: Verb,
    pace: Pace,
    ids: String,
    seen_s: Option<f64>,
}

#[derive(Deserialize, PartialEq)]
#[serde(rename_all = "lowercase")]
enum Verb {
    Add,
    Remove,
}

fn signed_micros(seconds: f64) -> Result<i64> {
    Ok(micros(seconds.abs())? as i64 * seconds.signum() as i64)
}

fn parse_ids(text: &str) -> Result<Vec<Id>> {
    let parse = |id: &str| id.parse().with_context(|| format!("{id:?} is not an id"));
    text.split_whitespace().map(parse).collect()
}

impl List {
    /// The scenario's bundles, faults and earlier lists must have been added.
    pub(super) fn read(scenario: &Scenario, spec: &ListSpec) -> Result<Self> {
        let class: ClassName = spec.class.parse()?;
        ensure!(class.urgent_part().is_some(), "a list's name has at most 25 letters, digits, dots or dashes");
        let is_new = !scenario.classes().contains(class.as_str()) && scenario.lists.iter().all(|it| it.class != class);
        ensure!(is_new, "the class {class} has bundles or another list");
        ensure!(scenario.spec.rotations.is_empty(), "a scenario with a list cannot have rotations");
        let is_mild = |action| matches!(action, Action::Kill | Action::PowerLoss | Action::Pause);
        let are_mild = scenario.faults(DeviceId::ISSUER).iter().all(|fault| is_mild(fault.action));
        ensure!(are_mild, "beside a list, the issuer's faults can only be kill, power-loss and pause");

        let text = io::read_to_string(decoded(scenario.open(&spec.file)?)).map_err(anyhow::Error::from);
        let first = text.and_then(|text| parse_ids(&text)).with_context(|| spec.file.clone())?;
        let mut changes = Vec::new();
        for (row, line) in csv::Reader::from_reader(decoded(scenario.open(&spec.changes)?)).deserialize().zip(2..) {
            let change = row.map_err(anyhow::Error::from).and_then(|row| ListChange::of(row, &changes));
            changes.push(change.with_context(|| format!("{}, line {line}", spec.changes))?);
        }
        let probed = Vec::from_iter((0..changes.len()).rev().step_by(changes.len().div_ceil(MOST_PROBED).max(1)).rev());
        let changed = probed.iter().filter_map(|number| changes[*number].ids.last());
        let probes = changed.chain(first.last()).cloned().chain(STRANGER.parse()).collect();
        Ok(Self { class, first, changes, probes, probed })
    }

    /// Those of `ids` that are probes.
    pub fn probes_in(&self, ids: &[Id]) -> Vec<Id> {
        let probes = BTreeSet::from_iter(&self.probes);
        ids.iter().filter(|id| probes.contains(id)).cloned().collect()
    }
}

impl ListChange {
    fn of(row: Row, earlier: &[Self]) -> Result<Self> {
        let (at_us, ids) = (signed_micros(row.at_s)?, parse_ids(&row.ids)?);
        ensure!(earlier.last().is_none_or(|last| last.at_us <= at_us), "the changes must be listed oldest first");
        ensure!(!ids.is_empty(), "a change needs an id");
        ensure!(row.action == Verb::Remove || row.seen_s.is_none(), "only a removal has a seen_s");
        let seen_us = row.seen_s.map_or(Ok(at_us), signed_micros)?;
        let seen = (row.action == Verb::Remove).then(|| earlier.partition_point(|change| change.at_us <= seen_us));
        Ok(Self { at_us, pace: row.pace, ids, seen })
    }
}
