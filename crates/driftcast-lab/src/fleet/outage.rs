//! Works out from the hosts' own logs when each was down, and when the network was split.

use std::collections::BTreeMap;
use std::ops::Range;

use super::log::{Life, Line, MARK_EVERY, Run};
use super::peers::SILENCE;
use super::placement::{HostId, Placement};
use crate::scenario::{Action, Scenario};

/// A time in which none of a host's devices ran.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Outage {
    /// The host's record is whole up to here, which may be a moment before the outage.
    pub recorded_until_us: u64,
    pub span: Range<u64>,
    pub action: Action,
}

/// A time in which the running hosts formed several groups that could not hear each other.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Split {
    pub span: Range<u64>,
    /// For each host, the lowest host of its group. `None`, for one that is down or in doubt, is part of every group.
    pub sides: Vec<Option<HostId>>,
}

#[derive(Debug, Default)]
pub struct Outages {
    /// By host, in order.
    pub hosts: Vec<Vec<Outage>>,
    /// In order.
    pub splits: Vec<Split>,
    /// Hosts that others heard at a time of which they left no record.
    pub unrecorded: Vec<HostId>,
}

impl Outages {
    pub fn find(run: &Run, scenario: &Scenario, placement: &Placement, hosts: &[Vec<Life>]) -> Self {
        let (clock, duration_us) = (run.clock(), scenario.duration_us);
        // A frame is sent to other hosts as it begins, and arrives whole whatever then befalls its host or the network.
        let tails_us: Vec<_> =
            (0..hosts.len()).map(|host| longest_frame_us(scenario, placement, host as HostId)).collect();
        let (mark_us, silence_us) = (clock.span_us(MARK_EVERY), clock.span_us(SILENCE));
        let (mut last_heard, mut first_heard) = (vec![Vec::new(); hosts.len()], vec![u64::MAX; hosts.len()]);
        for line in hosts.iter().flatten().flat_map(|life| &life.lines) {
            match *line {
                Line::Lost { host, at_us } => last_heard[usize::from(host)].push(at_us),
                Line::Found { host, at_us } => {
                    first_heard[usize::from(host)] = first_heard[usize::from(host)].min(at_us)
                }
                _ => {}
            }
        }
        let mut found = Self::default();
        for (host, lives) in hosts.iter().enumerate() {
            let mut outages = downtimes(lives, &last_heard[host], mark_us, duration_us);
            for Outage { span, .. } in outages.iter_mut().filter(|outage| outage.span.start > 0) {
                // An outage that lasts to the end must begin before it, or the devices would owe a final status.
                span.start = (span.start + tails_us[host]).min(span.end).min(duration_us - 1);
            }
            let recorded_from_us =
                outages.first().filter(|first| first.span.start == 0).map_or(0, |first| first.span.end);
            if first_heard[host].saturating_add(silence_us) < recorded_from_us {
                found.unrecorded.push(host as HostId);
            }
            found.hosts.push(outages);
        }
        found.splits = splits(hosts, &found.hosts, silence_us, &tails_us, duration_us);
        found
    }

    /// The times in which all of these hosts were down.
    pub fn common(&self, hosts: Range<HostId>) -> Vec<Outage> {
        let both = |ours: Vec<Outage>, theirs: Vec<Outage>| {
            let pairs = ours.iter().flat_map(|a| theirs.iter().map(move |b| (a, b)));
            let overlaps = pairs.filter_map(|(a, b)| {
                let (later, end_us) = (if a.span.start < b.span.start { b } else { a }, a.span.end.min(b.span.end));
                (later.span.start < end_us).then(|| Outage { span: later.span.start..end_us, ..later.clone() })
            });
            overlaps.collect()
        };
        hosts.map(|host| self.hosts[usize::from(host)].clone()).reduce(both).unwrap_or_default()
    }
}

/// Only of links on which the host may send: more would give its receivers contact that they never had.
fn longest_frame_us(scenario: &Scenario, placement: &Placement, host: HostId) -> u64 {
    let sent_on = scenario.links.iter().enumerate().filter(|(index, link)| {
        link.senders.as_ref().is_none_or(|senders| senders.iter().any(|&id| placement.host_on(id, *index) == host))
    });
    sent_on.map(|(_, link)| link.airtime_us(link.mtu)).max().unwrap_or(0)
}

fn downtimes(lives: &[Life], last_heard: &[u64], mark_us: u64, duration_us: u64) -> Vec<Outage> {
    let mut outages = Vec::new();
    // `None` before the first life.
    let mut alive_us = None;
    let down_until = |alive_us: Option<u64>, until_us: u64, wiped| {
        // It may have sent frames after its last mark, and what those brought about has to be explained.
        let heard = last_heard.iter().copied().filter(|&at_us| at_us < until_us);
        let from_us = alive_us.map_or(0, |alive_us| heard.fold(alive_us + mark_us, u64::max));
        let action = if wiped { Action::Wipe } else { Action::PowerLoss };
        Outage { recorded_until_us: alive_us.unwrap_or(0), span: from_us.min(until_us)..until_us, action }
    };
    for line in lives.iter().flat_map(|life| &life.lines) {
        match *line {
            Line::Began { at_us, wiped, .. } => {
                outages.extend((at_us > 0).then(|| down_until(alive_us, at_us, wiped)));
                alive_us = Some(at_us);
            }
            Line::Alive(at_us) => alive_us = Some(at_us),
            Line::Paused { from_us, until_us } => {
                outages.push(Outage { recorded_until_us: from_us, span: from_us..until_us, action: Action::Pause });
                alive_us = Some(until_us);
            }
            Line::Ended => return outages,
            _ => {}
        }
    }
    outages.push(down_until(alive_us, duration_us, false));
    outages
}

#[derive(Clone, Copy)]
enum Change {
    /// Whether the first host hears the second.
    Hears(usize, usize, bool),
    /// Whether the host is so near an outage of its own that silence proves nothing.
    InDoubt(usize, bool),
    Down(usize, bool),
    Forgets(usize),
}

/// Two hosts are on one side if either hears the other, or a chain of running hosts joins them. So a contact is cut
/// only where no frame can have passed. A broken path that splits nothing stays, and counts as the emulator's loss.
fn splits(
    hosts: &[Vec<Life>],
    outages: &[Vec<Outage>],
    silence_us: u64,
    tails_us: &[u64],
    duration_us: u64,
) -> Vec<Split> {
    // A frame that got through just before a silence is delivered a little later. Rounding outward to this grid allows
    // for that, and keeps the number of distinct moments small.
    let grid_us = silence_us / 7;
    let mut changes: BTreeMap<u64, Vec<Change>> = BTreeMap::new();
    let mut add = |at_us: u64, change| changes.entry(at_us.min(duration_us)).or_default().push(change);
    for (me, lives) in hosts.iter().enumerate() {
        for line in lives.iter().flat_map(|life| &life.lines) {
            let early = |at_us: u64| (at_us / grid_us).saturating_sub(1) * grid_us;
            match *line {
                Line::Began { at_us, .. } => add(early(at_us), Change::Forgets(me)),
                Line::Found { host, at_us } => add(early(at_us), Change::Hears(me, host.into(), true)),
                Line::Lost { host, at_us } => add(
                    ((at_us + tails_us[usize::from(host)]) / grid_us + 2) * grid_us,
                    Change::Hears(me, host.into(), false),
                ),
                _ => {}
            }
        }
        let starts = [0].into_iter().chain(outages[me].iter().map(|outage| outage.span.end));
        for at_us in starts {
            add(at_us, Change::InDoubt(me, true));
            add(at_us + silence_us, Change::InDoubt(me, false));
        }
        for Outage { span, .. } in &outages[me] {
            // Its last pulse came up to a period before it went down.
            add(span.start.saturating_sub(silence_us + tails_us[me]), Change::InDoubt(me, true));
            add(span.start, Change::InDoubt(me, false));
            add(span.start, Change::Down(me, true));
            add(span.end, Change::Down(me, false));
        }
    }
    add(duration_us, Change::Forgets(0));

    let count = hosts.len();
    let (mut hears, mut doubts, mut down) = (vec![vec![false; count]; count], vec![0; count], vec![false; count]);
    let mut splits: Vec<Split> = Vec::new();
    for ((&at_us, batch), &until_us) in changes.iter().zip(changes.keys().skip(1)) {
        for change in batch {
            match *change {
                Change::Hears(me, other, does) => hears[me][other] = does,
                Change::InDoubt(me, does) => doubts[me] += if does { 1 } else { -1 },
                Change::Down(me, is) => down[me] = is,
                Change::Forgets(me) => hears[me].fill(false),
            }
        }
        // A host that has had no time to hear anyone is not a side of its own.
        let mut sides = group(&down, |a, b| hears[a][b] || hears[b][a]);
        for me in (0..count).filter(|&me| doubts[me] > 0) {
            if sides[me].is_some() && sides.iter().filter(|&&side| side == sides[me]).count() == 1 {
                sides[me] = None;
            }
        }
        let mut running = sides.iter().flatten();
        let first = running.next();
        if running.all(|side| Some(side) == first) {
            continue;
        }
        match splits.last_mut() {
            Some(last) if last.span.end == at_us && last.sides == sides => last.span.end = until_us,
            _ => splits.push(Split { span: at_us..until_us, sides }),
        }
    }
    splits
}

fn group(down: &[bool], joined: impl Fn(usize, usize) -> bool) -> Vec<Option<HostId>> {
    let mut sides = vec![None; down.len()];
    let mut left: Vec<_> = (0..down.len()).rev().filter(|&host| !down[host]).collect();
    while let Some(lowest) = left.pop() {
        let mut reached = vec![lowest];
        while let Some(host) = reached.pop() {
            sides[host] = Some(lowest as HostId);
            reached.extend(left.extract_if(.., |other| joined(host, *other)));
        }
    }
    sides
}
