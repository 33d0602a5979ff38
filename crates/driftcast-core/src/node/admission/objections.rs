//! Statements that show the issuer to have contradicted itself, on their way back to it.
//!
//! They go out at the node's next wake. Sent with the statement that prompted them, they would skip the link that
//! brought it, and that link is the one which leads to the issuer.

use std::collections::BTreeMap;

use crate::Uptime;
use crate::node::LinkId;
use crate::node::agenda::Agenda;
use crate::node::catalog::Catalog;
use crate::node::timers::Timer;
use crate::statement::Statement;

/// The first wait before a node shows something again unasked. It doubles, so there are only a few repeats in an epoch.
const FIRST_PAUSE_US: u64 = 60_000_000;
/// The first wait before a node shows its roots again. It is short, so that they get a few tries within a short
/// contact.
const FIRST_ROOT_PAUSE_US: u64 = 4_000_000;
/// A statement that fails this long after the last one may come from a new neighbour, so the waits start again.
const LULL_US: u64 = 300_000_000;
/// Displaced releases are sent after the first, second and fourth heartbeat, and so on, until it is one in this many.
const LONGEST_PAUSE_HEARTBEATS: u32 = 16;

#[derive(Default)]
pub struct Objections {
    waiting: Vec<Statement>,
    /// The link that brought the statement in hand, if one did.
    pub source: Option<LinkId>,
    /// For each link, also when a statement from it last failed its checks.
    roots: BTreeMap<LinkId, (Showings, Uptime)>,
    left_behind: Showings,
    /// How many have come while the device had a displaced release.
    heartbeats: u32,
}

#[derive(Default)]
struct Showings {
    count: u32,
    due_at: Uptime,
}

impl Showings {
    fn take_turn(&mut self, now: Uptime, first_pause_us: u64) -> bool {
        let is_due = now >= self.due_at;
        if is_due {
            (self.due_at, self.count) = (now + (first_pause_us << self.count.min(20)), self.count + 1);
        }
        is_due
    }
}

impl Objections {
    pub fn raise(&mut self, statement: &Statement, now: Uptime, agenda: &mut Agenda) {
        if !self.waiting.contains(statement) {
            self.waiting.push(statement.clone());
        }
        agenda.timers.set_by(Timer::Soon, now);
    }

    /// A statement that fails its checks may come from a neighbour that has another root for some epoch. Only its own
    /// link is answered, so a forger on the radio cannot spend another link's budget.
    pub fn show_roots(&mut self, now: Uptime, agenda: &mut Agenda) {
        let Some(link) = self.source else { return };
        let (showings, failed_at) = self.roots.entry(link).or_default();
        if now.since(std::mem::replace(failed_at, now)) > LULL_US {
            *showings = Showings::default();
        }
        if showings.take_turn(now, FIRST_ROOT_PAUSE_US) {
            agenda.show_roots_on.push(link);
        }
    }

    /// An issuer that was rebuilt may not know of a class that its rotation has left with no release.
    pub fn show_left_behind(&mut self, catalog: &Catalog, now: Uptime, agenda: &mut Agenda) {
        if catalog.left_behind().next().is_some() && self.left_behind.take_turn(now, FIRST_PAUSE_US) {
            catalog.left_behind().for_each(|release| self.raise(release.statement(), now, agenda));
        }
    }

    /// Counts a heartbeat. A whole fleet may have a displaced release until the next publication, so it is sent sparingly.
    pub fn show_displaced(&mut self, catalog: &Catalog, now: Uptime, agenda: &mut Agenda) {
        self.heartbeats = catalog.displaced().next().map_or(0, |_| self.heartbeats + 1);
        if self.heartbeats.is_power_of_two() || self.heartbeats.is_multiple_of(LONGEST_PAUSE_HEARTBEATS) {
            catalog.displaced().for_each(|release| self.raise(release.statement(), now, agenda));
        }
    }

    pub fn send(&mut self, agenda: &mut Agenda) {
        if !self.waiting.is_empty() {
            let news = agenda.news.get_or_insert_default();
            news.statements.append(&mut self.waiting);
            news.has_objections = true;
        }
    }
}
