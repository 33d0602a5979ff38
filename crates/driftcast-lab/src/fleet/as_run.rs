//! The scenario as it really ran: the machines' outages become faults, and a split network cuts contacts.

use std::collections::{BTreeMap, BTreeSet};
use std::io::Write;
use std::ops::Range;

use anyhow::Result;

use super::outage::{Outage, Outages, Split};
use super::placement::{HostId, Placement};
use crate::scenario::{
    Action, Behaviour, CONTACTS_HEADER, Contact, DeviceId, Fault, FaultSpec, HostileSpec, Scenario, Spec, seconds,
};

/// The scenario's settings with the outages in them.
pub fn spec(scenario: &Scenario, placement: &Placement, outages: &Outages) -> Spec {
    let mut spec = scenario.spec.clone();
    let mut tables: BTreeMap<_, Vec<DeviceId>> = BTreeMap::new();
    for device in scenario.roster.ids() {
        for fault in faults(scenario.faults(device), &suffered(scenario, placement, outages, device)) {
            tables
                .entry((fault.at_us, fault.until_us, fault.action, fault.from_us, fault.by_ms))
                .or_default()
                .push(device);
        }
    }
    let table =
        |((at_us, until_us, action, from_us, by_ms), devices): ((u64, u64, Action, u64, i64), Vec<_>)| FaultSpec {
            at_s: seconds(at_us),
            devices: names(scenario, &devices),
            action,
            for_s: seconds(until_us - at_us),
            from_s: (action == Action::OldDisk).then(|| seconds(from_us)),
            by_s: (action == Action::ClockStep).then(|| by_ms as f64 / 1000.0),
        };
    spec.faults = tables.into_iter().map(table).collect();

    // These devices ran, so others may have had frames from them, but nothing can be said for them. `replay` is the
    // one role that a scenario has for a device that passes on genuine frames and is neither a holder nor scored.
    let unrecorded = outages.unrecorded.iter().flat_map(|&host| placement.devices(host));
    let unscored: Vec<_> = unrecorded.filter(|&device| device != DeviceId::ISSUER).collect();
    if !unscored.is_empty() {
        spec.hostile.push(HostileSpec {
            devices: names(scenario, &unscored),
            behaviour: Behaviour::Replay,
            ratio: None,
            ..HostileSpec::default()
        });
    }
    spec
}

/// The outages that stopped a device. The issuer is down only while all of its machines are.
pub fn suffered(scenario: &Scenario, placement: &Placement, outages: &Outages, device: DeviceId) -> Vec<Outage> {
    match device {
        DeviceId::ISSUER => outages.common(placement.issuer_machines()),
        _ if only_floods(scenario, device) => Vec::new(),
        _ => outages.hosts[usize::from(placement.host(device))].clone(),
    }
}

/// Such a device's frames are drawn on each receiver's host, so no outage or split stops them.
fn only_floods(scenario: &Scenario, device: DeviceId) -> bool {
    let tables = scenario.hostile_tables(device);
    !tables.is_empty() && tables.iter().all(|&table| scenario.spec.hostile[table].ratio.is_some())
}

/// One device's faults. Stops may not overlap, so a scheduled stop that meets an outage becomes one with it.
fn faults(scheduled: &[Fault], outages: &[Outage]) -> Vec<Fault> {
    let (mut stops, mut others): (Vec<Fault>, Vec<Fault>) = scheduled.iter().partition(|fault| fault.action.stops());
    for Outage { recorded_until_us, span, action } in outages {
        if *action != Action::Pause {
            // A host that was dead did not carry these out.
            stops.retain(|stop| !(span.start < stop.at_us && stop.until_us <= span.end));
            // These keep the device down for longer, but did it no harm.
            let straddling = stops.iter_mut().filter(|stop| span.start < stop.at_us && stop.at_us <= span.end);
            straddling.for_each(|stop| stop.action = Action::Pause);
        }
        let mut joined = Fault { action: *action, at_us: span.start, until_us: span.end, from_us: 0, by_ms: 0 };
        for stop in stops.extract_if(.., |stop| stop.at_us <= span.end && stop.until_us > *recorded_until_us) {
            let worse = if harm(stop.action) > harm(joined.action) { stop } else { joined };
            joined =
                Fault { at_us: stop.at_us.min(joined.at_us), until_us: stop.until_us.max(joined.until_us), ..worse };
        }
        joined.from_us = joined.from_us.min(joined.at_us);
        stops.push(joined);
    }
    others.extend(stops);
    others
}

fn harm(action: Action) -> Option<usize> {
    use Action::*;
    [Pause, Kill, PowerLoss, Corrupt, OldDisk, Wipe].iter().position(|&known| known == action)
}

/// Names and ranges.
fn names(scenario: &Scenario, devices: &[DeviceId]) -> String {
    let roster = &scenario.roster;
    let runs = devices.chunk_by(|&a, &b| a.0 + 1 == b.0 && roster.group(a) == roster.group(b));
    let word = |run: &[DeviceId]| match *run {
        [first, .., last] => format!("{}..{}", roster.name(first), roster.name(last)),
        _ => roster.name(run[0]).to_owned(),
    };
    runs.map(word).collect::<Vec<_>>().join(" ")
}

/// Writes the contact file, with each side of a split in channels of its own.
pub fn write_contacts(scenario: &Scenario, placement: &Placement, splits: &[Split], out: impl Write) -> Result<()> {
    let mut csv = csv::Writer::from_writer(out);
    csv.write_record(CONTACTS_HEADER)?;
    let mut write = |row: Contact| {
        let [start, end] = [row.start_us, row.end_us].map(|at_us| seconds(at_us).to_string());
        let (channel, loss) = (row.channel_name.unwrap_or_default(), row.loss.map(|loss| loss.to_string()));
        let link = scenario.links[row.link].name.clone();
        csv.write_record([start, end, link, channel, names(scenario, &row.devices), loss.unwrap_or_default()])
    };
    // The later parts of rows wait here, so that the file stays in order of start.
    let (mut waiting, mut order) = (BTreeMap::new(), 0u64..);
    for row in scenario.contacts()? {
        let row = row?;
        let now_us = row.start_us;
        waiting.extend(
            cut(scenario, &row, placement, splits).into_iter().map(|part| ((part.start_us, order.next()), part)),
        );
        while let Some(first) = waiting.first_entry().filter(|first| first.key().0 <= now_us) {
            write(first.remove())?;
        }
    }
    waiting.into_values().try_for_each(write)?;
    Ok(csv.flush()?)
}

fn cut(scenario: &Scenario, row: &Contact, placement: &Placement, splits: &[Split]) -> Vec<Contact> {
    let part = |span: Range<u64>| Contact { start_us: span.start, end_us: span.end, ..row.clone() };
    let (mut parts, mut done_us) = (Vec::new(), row.start_us);
    for Split { span, sides } in splits.iter().filter(|s| s.span.start < row.end_us && row.start_us < s.span.end) {
        let side_of = |&device: &DeviceId| {
            sides[usize::from(placement.host_on(device, row.link))].filter(|_| !only_floods(scenario, device))
        };
        let own_sides: BTreeSet<HostId> = row.devices.iter().filter_map(side_of).collect();
        let is_named = row.channel_name.is_some();
        if !is_named && own_sides.len() < 2 {
            continue;
        }
        let span = span.start.max(row.start_us)..span.end.min(row.end_us);
        parts.extend((done_us < span.start).then(|| part(done_us..span.start)));
        done_us = span.end;
        // A device that is on no side is on every one. Otherwise only the row's own sides can have a part.
        let is_on_all = row.devices.iter().any(|device| side_of(device).is_none());
        for side in if is_on_all { sides.iter().flatten().copied().collect() } else { own_sides } {
            let mut part = part(span.clone());
            part.devices.retain(|device| side_of(device).is_none_or(|own| own == side));
            part.channel_name = part.channel_name.map(|name| format!("{name} (side of host {side})"));
            // Each host that goes down or comes back begins another split, which changes few rows.
            let goes_on = |last: &&mut Contact| {
                (last.end_us, &last.devices, &last.channel_name) == (part.start_us, &part.devices, &part.channel_name)
            };
            match parts.iter_mut().rfind(goes_on) {
                Some(last) => last.end_us = part.end_us,
                None => parts.extend((part.devices.len() >= if is_named { 1 } else { 2 }).then_some(part)),
            }
        }
    }
    parts.push(part(done_us..row.end_us));
    parts.retain(|part| part.start_us < part.end_us);
    parts
}
