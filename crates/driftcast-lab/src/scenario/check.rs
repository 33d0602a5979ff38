//! Turns a [`Spec`] into a [`Scenario`], or says which table is wrong and why.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context, Result, ensure};
use driftcast_core::ClassName;
use toml::de::{DeTable, DeValue};

use super::STAMPED_STOCK;
use super::link::{Access, Link};
use super::{
    Action, Behaviour, Bundle, BundleSpec, DEFAULT_STAMP_BITS, DEFAULT_SYNC_US, DeviceId, Fault, FaultSpec, Files,
    Group, GroupSpec, HostileSpec, Kind, LinkSpec, List, MAX_DEVICES, Rollout, Roster, Scenario, Spec, micros, share,
};

const MTU_RANGE: std::ops::RangeInclusive<usize> = 200..=65_000;
/// Each further bit doubles the time that the run spends on minting stamps.
const MAX_STAMP_BITS: u8 = 28;
/// The default beside `forge-stamped`, whose stock then takes seconds to mint.
const STOCK_STAMP_BITS: u8 = 12;
const MAX_SLOWDOWN: f64 = 1e6;
const MAX_SYNC_MS: u64 = 3_600_000;

/// The place in the file that is being checked.
#[derive(Debug)]
pub(super) enum Location {
    Key(&'static str),
    Table(&'static str, usize),
    Link(String),
}

impl Location {
    /// Describes the place, with its line if `text` is the file that it came from.
    pub(super) fn describe(&self, text: Option<&str>) -> String {
        let line = text.and_then(|text| Some(text[..self.offset(text)?].matches('\n').count() + 1));
        let prefix = line.map_or_else(String::new, |line| format!("line {line}, "));
        match self {
            Self::Key(key) => format!("{prefix}{key}"),
            Self::Table(name, index) => format!("{prefix}[[{name}]] table {}", index + 1),
            Self::Link(name) => format!("{prefix}[links.{name}]"),
        }
    }

    fn offset(&self, text: &str) -> Option<usize> {
        let root = DeValue::Table(DeTable::parse(text).ok()?.into_inner());
        let value = match self {
            Self::Key(key) => root.get(*key)?,
            Self::Table(name, index) => root.get(*name)?.get_ref().get(*index)?,
            Self::Link(name) => root.get("links")?.get_ref().get(name.as_str())?,
        };
        Some(value.span().start)
    }
}

/// Checks all but the contacts, which are checked as they are read. On failure `place` says where.
pub(super) fn check(spec: Spec, files: Files, place: &mut Location) -> Result<Scenario> {
    *place = Location::Key("duration_s");
    let duration_us = micros(spec.duration_s)?;
    ensure!(duration_us > 0, "the run must last longer than 0 s");
    *place = Location::Key("stamp_bits");
    let has_stock = spec.hostile.iter().any(|table| table.behaviour == Behaviour::ForgeStamped);
    let stamp_bits = spec.stamp_bits.unwrap_or(if has_stock { STOCK_STAMP_BITS } else { DEFAULT_STAMP_BITS });
    ensure!(stamp_bits <= MAX_STAMP_BITS, "at most {MAX_STAMP_BITS} bits are allowed");
    *place = Location::Key("stamped_forgeries");
    let stock = u64::from(spec.stamped_forgeries.unwrap_or(0).max(if has_stock { STAMPED_STOCK } else { 0 }));
    ensure!(stock <= 1_000_000, "at most a million are allowed");
    ensure!(stock << stamp_bits <= 1 << 32, "minting them would take over 2^32 hashes; lower stamp_bits");

    let mut scenario = Scenario {
        spec: spec.clone(),
        duration_us,
        stamp_bits,
        roster: Roster::new(),
        groups: Vec::new(),
        links: Vec::new(),
        bundles: Vec::new(),
        lists: Vec::new(),
        unknown_keys: Vec::new(),
        hostile_tables: BTreeMap::new(),
        faults: BTreeMap::new(),
        files,
    };
    for (i, bundle) in spec.bundles.iter().enumerate() {
        *place = Location::Table("bundles", i);
        add_bundle(&mut scenario, bundle)?;
    }
    for (i, group) in spec.devices.iter().enumerate() {
        *place = Location::Table("devices", i);
        add_group(&mut scenario, group)?;
    }
    for (name, link) in &spec.links {
        *place = Location::Link(name.clone());
        scenario.links.push(check_link(&scenario.roster, name, link)?);
    }
    for (i, hostile) in spec.hostile.iter().enumerate() {
        *place = Location::Table("hostile", i);
        add_hostile(&mut scenario, i, hostile)?;
    }
    for (i, fault) in spec.faults.iter().enumerate() {
        *place = Location::Table("faults", i);
        add_fault(&mut scenario, fault)?;
    }
    let is_plain =
        spec.rotations.is_empty() && !scenario.has_rollouts() && spec.fleet.is_empty() && spec.lists.is_empty();
    ensure!(
        is_plain || spec.secret.is_none(),
        "a scenario with `secret` has no rotation, rollout, list or real daemon"
    );
    for (i, rotation) in spec.rotations.iter().enumerate() {
        *place = Location::Table("rotations", i);
        let at_us = micros(rotation.at_s)?;
        ensure!(rotation.stolen_s.map(micros).transpose()? < Some(at_us), "stolen_s must be earlier than at_s");
    }
    for (i, list) in spec.lists.iter().enumerate() {
        *place = Location::Table("lists", i);
        scenario.lists.push(List::read(&scenario, list)?);
    }
    Ok(scenario)
}

fn add_bundle(scenario: &mut Scenario, spec: &BundleSpec) -> Result<()> {
    spec.class.parse::<ClassName>()?;
    let at_us = spec.at_s.map(micros).transpose()?;
    let (previous, rollout) = (scenario.bundles.iter().rfind(|bundle| bundle.class == spec.class), Rollout::of(spec)?);
    if let Some(previous) = previous {
        ensure!(previous.at_us <= at_us, "the bundles of {:?} must be listed oldest first", spec.class);
        let is_over = previous.stages().iter().all(|stage| Some(stage.at_us) <= at_us);
        ensure!(is_over, "this bundle ends the rollout of the one before it, which is promoted later");
    }
    ensure!(previous.is_some() || rollout.is_none(), "the first bundle of a class cannot be staged or scheduled");
    let earlier = &scenario.spec.bundles[..scenario.bundles.len()];
    let is_repeat = earlier.iter().any(|other| other.class == spec.class && other.file == spec.file);
    ensure!(is_repeat || !spec.rollback, "a rollback needs the file of an earlier bundle of {:?}", spec.class);
    scenario.bundles.push(Bundle { class: spec.class.clone(), at_us, urgent: spec.urgent, rollout });
    Ok(())
}

fn add_group(scenario: &mut Scenario, spec: &GroupSpec) -> Result<()> {
    ensure!(scenario.roster.count() + spec.count as usize <= MAX_DEVICES, "at most {MAX_DEVICES} devices are allowed");
    scenario.roster.add_group(&spec.prefix, spec.count)?;
    ensure!(spec.buffer_mb.is_none_or(|mb| mb > 0.0), "buffer_mb must be more than 0");
    let slowdown = spec.slowdown.unwrap_or(1.0);
    ensure!(slowdown > 0.0 && slowdown <= MAX_SLOWDOWN, "slowdown must be more than 0, and at most {MAX_SLOWDOWN}");
    let sync_us = spec.sync_ms.map_or(Ok(DEFAULT_SYNC_US), |ms| micros(ms / 1000.0)).context("sync_ms")?;
    ensure!(sync_us <= MAX_SYNC_MS * 1000, "sync_ms must be at most {MAX_SYNC_MS}");
    scenario.groups.push(Group {
        slowdown,
        sync_us,
        member_of: spec.groups.iter().map(|name| name.parse()).collect::<Result<_, _>>()?,
        is_on_battery: spec.battery.unwrap_or(spec.kind == Kind::Sensor),
        kind: spec.kind,
        cap_bytes: spec.buffer_mb.map(|mb| (mb * 1e6) as u64),
        classes: spec.classes.as_ref().map(|classes| classes.iter().cloned().collect()),
    });
    Ok(())
}

fn check_link(roster: &Roster, name: &str, spec: &LinkSpec) -> Result<Link> {
    ensure!(spec.rate_bps > 0, "rate_bps must be more than 0");
    ensure!(MTU_RANGE.contains(&spec.mtu), "mtu must be from {} to {}", MTU_RANGE.start(), MTU_RANGE.end());
    ensure!(spec.frame_overhead <= *MTU_RANGE.end(), "frame_overhead must be at most {}", MTU_RANGE.end());
    let loss_burst = spec.loss_burst.unwrap_or(1.0);
    ensure!(loss_burst >= 1.0, "loss_burst must be at least 1");
    let senders = spec.senders.as_ref().map(|senders| roster.select(&senders.join(" "))).transpose()?;
    let (shared, access) = (spec.shared.unwrap_or(true), spec.access.unwrap_or_default());
    ensure!(shared || access == Access::Turns, "wires have no medium to sense, so access cannot be \"csma\"");
    ensure!(spec.queue_frames != Some(0), "queue_frames must be at least 1");
    ensure!(spec.duty_cycle.is_none_or(|it| it > 0.0 && it <= 1.0), "duty_cycle must be more than 0, and at most 1");
    ensure!(spec.told_rate_bps != Some(0), "told_rate_bps must be more than 0");
    ensure!(spec.budget_bytes_per_day != Some(0), "budget_bytes_per_day must be more than 0");
    Ok(Link {
        name: name.to_owned(),
        rate_bps: spec.rate_bps,
        mtu: spec.mtu,
        frame_overhead: spec.frame_overhead,
        latency_us: micros(spec.latency_ms / 1000.0).context("latency_ms")?,
        loss: share(spec.loss)?,
        loss_burst,
        senders: senders.map(BTreeSet::from_iter),
        shared,
        access,
        queue_frames: spec.queue_frames.unwrap_or(1),
        hides_queue: spec.hides_queue.unwrap_or(false),
        duty_cycle: spec.duty_cycle,
        budget_bytes_per_day: spec.budget_bytes_per_day,
        told_rate_bps: spec.told_rate_bps.unwrap_or(spec.rate_bps),
    })
}

fn add_hostile(scenario: &mut Scenario, table: usize, spec: &HostileSpec) -> Result<()> {
    ensure!(spec.ratio != Some(0), "ratio must be at least 1");
    ensure!(spec.airtime.is_none_or(|it| it > 0.0 && it <= 1.0), "airtime must be more than 0, and at most 1");
    ensure!(spec.airtime.is_none() || spec.ratio.is_none(), "frames that have a ratio take no airtime");
    let is_scripted = spec.behaviour == Behaviour::Scripted;
    ensure!(is_scripted != spec.script.is_empty(), "the behaviour `scripted` needs a script, and no other takes one");
    for device in scenario.roster.select(&spec.devices)? {
        ensure!(device != DeviceId::ISSUER, "the issuer cannot be hostile");
        let tables = scenario.hostile_tables.entry(device).or_default();
        if !tables.contains(&table) {
            tables.push(table);
        }
    }
    Ok(())
}

fn add_fault(scenario: &mut Scenario, spec: &FaultSpec) -> Result<()> {
    let at_us = micros(spec.at_s)?;
    let lasts_us = if spec.action == Action::ClockStep { 0 } else { micros(spec.for_s)? };
    let mut fault = Fault { action: spec.action, at_us, until_us: at_us + lasts_us, from_us: 0, by_ms: 0 };
    if spec.action == Action::OldDisk {
        fault.from_us = micros(spec.from_s.context("old-disk needs from_s")?)?;
        ensure!(fault.from_us <= at_us, "from_s must not be later than at_s");
    }
    if spec.action == Action::ClockStep {
        let by_s = spec.by_s.context("clock-step needs by_s")?;
        fault.by_ms = (micros(by_s.abs())? / 1000) as i64 * by_s.signum() as i64;
    }
    if at_us >= scenario.duration_us {
        return scenario.roster.select(&spec.devices).map(drop);
    }
    for device in scenario.roster.select(&spec.devices)? {
        let faults = scenario.faults.entry(device).or_default();
        // A real machine's outage may fall on top of a full disk or a clock step, so only like faults clash.
        let alike = |other: &&Fault| other.action == fault.action || (other.action.stops() && fault.action.stops());
        let clash =
            faults.iter().filter(alike).any(|other| other.at_us < fault.until_us && fault.at_us < other.until_us);
        ensure!(!clash, "this fault overlaps another on {}", scenario.roster.name(device));
        let key = |fault: &Fault| (fault.at_us, fault.until_us);
        faults.insert(faults.partition_point(|other| key(other) <= key(&fault)), fault);
    }
    Ok(())
}
