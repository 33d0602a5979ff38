//! Makes a scenario's changes to its lists, and signs them when the product's pacer says so, as `issuer run` does.

use anyhow::Result;
use driftcast_core::{Now, Timestamp, Uptime};
use driftcast_issuer::lists::{Change, List, Order, Pacer, Round, Seen};
use driftcast_issuer::{Issuer, Publication};

use super::NEVER;
use crate::record::{Digest, EventKind, Held};
use crate::scenario::{SECOND_US, Scenario};

const SERVICE: &str = "lab";
const BATCH_US: u64 = 300 * SECOND_US;
const ROUNDS: [Round; 2] = [Round::Urgent, Round::Routine];
/// How often each round's pacer is asked while a change waits.
const LOOKS_US: [u64; 2] = [50_000, SECOND_US];
/// Before the run nobody is timed, so it is asked no more often than this.
const EARLY_LOOK_US: i64 = 30 * SECOND_US as i64;

pub(super) struct Clerk {
    /// For each list, its state at first and after each change that has been acknowledged. Services keep these.
    pub states: Vec<Vec<Seen>>,
    /// What the issuer's process has open.
    desks: Vec<Desk>,
}

struct Desk {
    list: List,
    pacers: [Pacer; 2],
    is_due: [bool; 2],
}

/// When the clerk next has work.
#[derive(Clone, Copy, Default)]
pub(super) struct Next {
    pub at_us: u64,
    /// Whether that will be to sign.
    pub signs: bool,
}

impl Clerk {
    pub fn new(states: Vec<Vec<Seen>>) -> Self {
        Self { states, desks: Vec::new() }
    }

    /// When the lists are made: at the start of the run, or just before their first change.
    pub fn first_us(scenario: &Scenario) -> i64 {
        let firsts = scenario.lists.iter().filter_map(|list| Some(list.changes.first()?.at_us));
        firsts.filter(|at_us| *at_us < 0).min().map_or(0, |at_us| at_us - SECOND_US as i64)
    }

    pub fn make_lists(
        scenario: &Scenario,
        issuer: &Issuer,
        now: Timestamp,
        events: &mut Vec<EventKind>,
    ) -> Result<Self> {
        let make = |about: &crate::scenario::List| {
            let (list, made) = issuer.create_list(&about.class, SERVICE, about.first.clone(), &|| now)?;
            events.push(signed(&list, 0, Round::Routine, &made));
            Ok(vec![list.seen()])
        };
        scenario.lists.iter().map(make).collect::<Result<_>>().map(Self::new)
    }

    /// Does all that comes before the run.
    pub fn catch_up(
        &mut self,
        scenario: &Scenario,
        issuer: &Issuer,
        origin_unix_ms: i64,
        events: &mut Vec<EventKind>,
    ) -> Result<()> {
        let first_us = Self::first_us(scenario);
        let mut at_us = first_us;
        while at_us < 0 {
            let (uptime, wall_ms) = (Uptime((at_us - first_us) as u64), origin_unix_ms + at_us.div_euclid(1000));
            let now = Now { uptime, wall_ms, wall_trusted: true };
            self.look(scenario, issuer, at_us, now)?;
            self.sign(now, events)?;
            at_us = self.next_change_us(scenario).unwrap_or(0).min(at_us + EARLY_LOOK_US);
        }
        Ok(())
    }

    /// The issuer's process has ended.
    pub fn forget(&mut self) {
        self.desks.clear();
    }

    /// Signs what the last call found due, and then takes the changes that have come.
    pub fn work(
        &mut self,
        scenario: &Scenario,
        issuer: &Issuer,
        (at_us, now): (u64, Now),
        events: &mut Vec<EventKind>,
    ) -> Result<Next> {
        self.sign(now, events)?;
        let look_us = self.look(scenario, issuer, at_us as i64, now)?;
        let signs = self.desks.iter().any(|desk| desk.is_due.contains(&true));
        let change_us = self.next_change_us(scenario).map_or(NEVER, |change_us| change_us as u64);
        Ok(Next { at_us: if signs { at_us } else { at_us.saturating_add(look_us).min(change_us) }, signs })
    }

    fn next_change_us(&self, scenario: &Scenario) -> Option<i64> {
        let lists = scenario.lists.iter().zip(&self.states);
        lists.filter_map(|(list, states)| Some(list.changes.get(states.len() - 1)?.at_us)).min()
    }

    /// Returns how soon a pacer must be asked again.
    fn look(&mut self, scenario: &Scenario, issuer: &Issuer, at_us: i64, now: Now) -> Result<u64> {
        for about in &scenario.lists[self.desks.len()..] {
            let pacers = ROUNDS.map(|round| Pacer::new(round, BATCH_US));
            self.desks.push(Desk { list: issuer.list(&about.class)?, pacers, is_due: [false; 2] });
        }
        let mut look_us = NEVER;
        for ((about, states), desk) in scenario.lists.iter().zip(&mut self.states).zip(&mut self.desks) {
            while let Some(change) = about.changes.get(states.len() - 1).filter(|change| change.at_us <= at_us) {
                let removes = change.seen.map(|seen| states[seen].clone());
                let order = Order { service: SERVICE.into(), pace: change.pace, removes };
                let change = Change { order, ids: change.ids.clone() };
                states.push(desk.list.record([&change], Timestamp::from_unix_ms(now.wall_ms))?);
            }
            for (place, round) in ROUNDS.into_iter().enumerate() {
                let backlog = desk.list.backlog(round, false)?;
                desk.is_due[place] = desk.pacers[place].is_due(&backlog, now);
                look_us = if backlog.is_empty() { look_us } else { look_us.min(LOOKS_US[place]) };
            }
        }
        Ok(look_us)
    }

    /// An urgent round comes before each routine one, so that every release of the urgent part has all urgent changes.
    fn sign(&mut self, now: Now, events: &mut Vec<EventKind>) -> Result<()> {
        for (desk, states) in self.desks.iter_mut().zip(&self.states) {
            let is_due = std::mem::take(&mut desk.is_due);
            for (place, round) in ROUNDS.into_iter().enumerate().filter(|(place, _)| is_due[*place..].contains(&true)) {
                let made = desk.list.sign(round, &|| Timestamp::from_unix_ms(now.wall_ms))?;
                desk.pacers[place].note_round();
                events.push(signed(&desk.list, states.len() - 1, round, &made));
            }
        }
        Ok(())
    }
}

fn signed(list: &List, changes: usize, round: Round, made: &[Publication]) -> EventKind {
    let releases = [false, true].map(|is_urgent_part| {
        let releases = made.iter().map(|it| &it.release).filter(|it| it.class.list_of().is_some() == is_urgent_part);
        releases.map(|it| Held { version: it.version.0, sha256: Digest(it.sha256) }).collect()
    });
    EventKind::Signed { class: list.name().to_string(), changes, is_routine: round == Round::Routine, releases }
}
