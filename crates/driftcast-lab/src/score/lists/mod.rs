//! Checks what devices answer for a scenario's lists, and scores how soon they list each urgent addition.

#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet, HashMap};

use anyhow::{Context, Result, bail, ensure};
use driftcast_core::Version;
use driftcast_core::lists::{Doubt, Verdict};
use driftcast_issuer::lists::Pace;
use rayon::prelude::*;

use super::hearing::{Sources, length};
use super::outcome::{deadline, never_regained};
use super::world::World;
use super::{EARLY_SLACK, Findings, LATE_SLACK, NEVER, Outcome, Promise, SECOND, Time, flood, seconds};
use crate::lists::oracle::{Oracle, Standing};
use crate::record::{Digest, Event, EventKind, Held};
use crate::scenario::{Action, DeviceId, List, micros};

/// A running issuer has put a change in the base this long after it came.
const SIGNED_WITHIN: Time = 330 * SECOND;
const AGE_SLACK_S: f64 = 2.0;

/// What the record has of one list.
#[derive(Default)]
pub(super) struct Story {
    rounds: Vec<Round>,
    looks: BTreeMap<DeviceId, Vec<Look>>,
}

struct Round {
    time: Time,
    changes: usize,
    is_routine: bool,
    releases: [Vec<Held>; 2],
}

/// One device's answers at one moment.
struct Look {
    time: Time,
    parts: [Option<Held>; 2],
    heard_urgent: u64,
    confirmed_age_s: Option<f64>,
    answers: String,
}

impl Look {
    fn versions(&self) -> [Option<Version>; 2] {
        self.parts.each_ref().map(|part| part.as_ref().map(|held| Version(held.version)))
    }
}

/// Takes `event` into `stories` if it is about a list, and otherwise gives it back.
pub(super) fn take(world: &World, stories: &mut [Story], event: Event) -> Result<Option<Event>> {
    let (EventKind::Signed { class, .. } | EventKind::Answered { class, .. }) = &event.kind else {
        return Ok(Some(event));
    };
    let (lists, device) = (&world.scenario.lists, world.scenario.roster.id(&event.device)?);
    let number = lists.iter().position(|list| list.class.as_str() == class).context("there is no such list")?;
    let (list, story, time) = (&lists[number], &mut stories[number], micros(event.t)? as Time);
    match event.kind {
        EventKind::Signed { changes, is_routine, releases, .. } if device == DeviceId::ISSUER => {
            ensure!(changes <= list.changes.len(), "the list has no {changes} changes");
            story.rounds.push(Round { time, changes, is_routine, releases });
        }
        EventKind::Answered { parts, heard_urgent, confirmed_age_s, answers, .. } if world.is_scored(device) => {
            let is_whole = answers.len() == list.probes.len() && answers.chars().all(|it| "LC?".contains(it));
            ensure!(is_whole, "{answers:?} is not an answer for each probe");
            let look = Look { time, parts: *parts, heard_urgent, confirmed_age_s, answers };
            story.looks.entry(device).or_default().push(look);
        }
        _ => bail!("{} cannot have that event", event.device),
    }
    Ok(None)
}

impl Story {
    /// Returns the outcomes of each urgent addition that is scored.
    pub fn judge(mut self, world: &World, list: &List, findings: &mut Findings) -> Vec<Vec<Outcome>> {
        let versions = |round: &Round| round.releases.iter().flatten().map(|held| held.version).max();
        self.rounds.sort_by_key(|round| (round.changes, round.time, round.is_routine, versions(round)));
        self.looks.values_mut().for_each(|looks| looks.sort_by_key(|look| (look.time, look.versions())));
        self.check_issuer(world, list, findings);
        let mut takers = world.scored();
        takers.retain(|device| world.scenario.takes(*device, list.class.as_str()));
        let mut audit = Audit::new(world, list, &self.rounds);
        takers.iter().for_each(|device| audit.check_device(*device, self.looks_of(*device), findings));

        let is_scored = |(probe, number): &(usize, usize)| {
            let (change, mut later) = (&list.changes[*number], list.changes[*number..].iter());
            let is_removed = later.any(|it| it.seen > Some(*number) && it.ids.contains(&list.probes[*probe]));
            change.pace == Pace::Urgent && change.seen.is_none() && !is_removed
        };
        let scored = list.probed.iter().copied().enumerate().filter(is_scored);
        let due = scored.map(|(probe, number)| (probe, number, due(world, list.changes[number].at_us)));
        let judge = |(probe, number, due)| (number, self.outcomes(world, &takers, probe, due));
        let judged: Vec<_> =
            Vec::from_iter(due.filter(|it| it.2 < world.duration)).into_par_iter().map(judge).collect();
        for (number, outcomes) in &judged {
            let [eligible, missed] = [|it: &&Outcome| it.eligible, |it: &&Outcome| it.missed]
                .map(|counts| outcomes.iter().filter(counts).count());
            if missed * 100 > eligible {
                findings
                    .fail(Promise::Reach, format!("change {number} of {} missed {missed} of {eligible}", list.class));
            }
        }
        judged.into_iter().map(|(_, outcomes)| outcomes).collect()
    }

    fn looks_of(&self, device: DeviceId) -> &[Look] {
        self.looks.get(&device).map_or(&[], Vec::as_slice)
    }

    /// A change that the issuer has lost leaves it with nothing to sign, or gives wrong answers.
    fn check_issuer(&self, world: &World, list: &List, findings: &mut Findings) {
        for life in &world.lives.spans[world.lives.of(DeviceId::ISSUER)] {
            let owed = list.changes.iter().filter(|it| it.at_us.max(life.start) + SIGNED_WITHIN < life.end).count();
            if !self.rounds.iter().any(|it| it.is_routine && it.changes >= owed && it.time <= life.end) {
                let text = format!("{} lacks some of its first {owed} changes at {}", list.class, seconds(life.end));
                findings.fail(Promise::Answers, text);
            }
        }
    }

    fn outcomes(&self, world: &World, takers: &[DeviceId], probe: usize, due: Time) -> Vec<Outcome> {
        let (mut since, mut listed) = (vec![NEVER; world.lives.spans.len()], Vec::new());
        since[world.lives.of(DeviceId::ISSUER)].fill(due);
        for &device in takers {
            let looks = self.looks_of(device);
            let from = looks.partition_point(|look| look.time <= due).saturating_sub(1);
            let times = looks[from..].iter().filter(|look| look.answers.as_bytes()[probe] == b'L');
            let times = Vec::from_iter(times.map(|look| look.time.max(due)));
            for &time in &times {
                let held = &mut since[world.lives.at(device, time)];
                *held = time.min(*held);
            }
            listed.push(times.first().copied().unwrap_or(NEVER));
        }
        let (holders, arrivals) = (Sources::new(world, since), flood::arrivals(world, &[DeviceId::ISSUER], due));
        let since_due = |time: Time| if time == NEVER { NEVER } else { time - due };
        let outcome = |(&device, listed): (&DeviceId, Time)| {
            let (contact, arrival) = (holders.contact(device, |_| true), arrivals[device.index()]);
            Some(Outcome {
                device,
                kind: world.scenario.group(device)?.kind,
                eligible: deadline(&contact) < NEVER,
                missed: listed > deadline(&contact) || (listed < NEVER && never_regained(world, &holders, device)),
                link_limited: false,
                timed: arrival <= due.midpoint(world.duration),
                contact: if listed < NEVER { length(&contact, listed) } else { NEVER },
                contact_limit: None,
                delay: since_due(listed),
                limit: since_due(arrival),
            })
        };
        takers.iter().zip(listed).filter_map(outcome).collect()
    }
}

/// When the issuer can take a change. Those from before the run are timed from its start.
fn due(world: &World, at_us: Time) -> Time {
    world.lives.due(at_us.max(0) as u64)
}

struct Audit<'a> {
    world: &'a World<'a>,
    list: &'a List,
    oracle: Oracle,
    /// The hash of each version of the base, and of the urgent part.
    signed: [HashMap<u64, Digest>; 2],
    /// The versions, the urgent version that was heard and the answers of each look that has been found right.
    right: BTreeSet<([Option<Version>; 2], u64, &'a str)>,
}

impl<'a> Audit<'a> {
    fn new(world: &'a World, list: &'a List, rounds: &[Round]) -> Self {
        let (mut oracle, mut signed, mut noted) = (Oracle::default(), [HashMap::new(), HashMap::new()], 0);
        oracle.note_change(Pace::Routine, true, &list.probes_in(&list.first));
        for round in rounds {
            for change in &list.changes[std::mem::replace(&mut noted, round.changes)..round.changes] {
                match (change.seen, list.probes_in(&change.ids)) {
                    (None, ids) => oracle.note_change(change.pace, true, &ids),
                    (Some(seen), ids) => oracle.note_late_removal(change.pace, 1 + seen, &ids),
                }
            }
            let versions = round.releases.each_ref().map(|all| all.iter().map(|it| Version(it.version)).collect());
            oracle.note_versions(round.is_routine, versions, round.time as u64);
            for (signed, releases) in signed.iter_mut().zip(&round.releases) {
                signed.extend(releases.iter().map(|held| (held.version, held.sha256)));
            }
        }
        Self { world, list, oracle, signed, right: BTreeSet::new() }
    }

    fn check_device(&mut self, device: DeviceId, looks: &'a [Look], findings: &mut Findings) {
        let (world, class) = (self.world, &self.list.class);
        let (faults, name) = (world.scenario.faults(device), world.scenario.roster.name(device));
        let mut fail =
            |promise, time, text: &str| findings.fail(promise, format!("{name} at {}: {text}", seconds(time)));
        let mut highest = [None; 2];
        for look in looks {
            let has_had = |is_it: fn(Action) -> bool| {
                faults.iter().any(|fault| is_it(fault.action) && fault.at_us as Time <= look.time + EARLY_SLACK)
            };
            let pairs = || look.versions().into_iter().zip(highest);
            if pairs().any(|(version, highest)| version.is_some() && version < highest) {
                fail(Promise::Monotonic, look.time, &format!("{class} went back from {highest:?}"));
            }
            if look.parts.iter().any(Option::is_none) && !has_had(Action::loses_data) {
                fail(Promise::Durable, look.time, &format!("{class} has lost a part"));
            }
            highest = std::array::from_fn(|part| highest[part].max(look.versions()[part]));
            let mut parts =
                look.parts.iter().zip(&self.signed).filter_map(|(held, signed)| held.as_ref().zip(Some(signed)));
            if parts.any(|(held, signed)| signed.get(&held.version) != Some(&held.sha256)) {
                fail(Promise::Integrity, look.time, &format!("{class} is not what was signed"));
            } else if let Err(error) = self.check_look(look, !has_had(|action| action == Action::ClockStep)) {
                fail(Promise::Answers, look.time, &format!("in {class}, {error}"));
            }
        }
        let runs_at_end = world.lives.spans[world.lives.of(device)].iter().any(|life| life.end == world.duration);
        if runs_at_end && looks.last().is_none_or(|last| last.time < world.duration - LATE_SLACK) {
            fail(Promise::Record, world.duration, &format!("no final answers for {class}"));
        }
    }

    fn check_look(&mut self, look: &'a Look, is_clock_right: bool) -> Result<()> {
        let standing = Standing::new(look.versions(), Version(look.heard_urgent), look.time as u64);
        let key = (look.versions(), look.heard_urgent, look.answers.as_str());
        if !self.right.contains(&key) {
            for (id, letter) in self.list.probes.iter().zip(look.answers.chars()) {
                let verdict = match letter {
                    'L' => Verdict::Listed,
                    'C' => Verdict::Clear,
                    _ => Verdict::CannotTell(Doubt::Missing),
                };
                self.oracle.check_verdict(id, &verdict, &standing)?;
            }
            self.right.insert(key);
        }
        let age_s = look.confirmed_age_s.filter(|_| is_clock_right && look.answers.contains('C'));
        age_s.map_or(Ok(()), |age_s| self.oracle.check_age(age_s + AGE_SLACK_S, &standing))
    }
}
