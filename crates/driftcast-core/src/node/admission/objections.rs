//! Statements that show the issuer to have contradicted itself, on their way back to it.
//!
//! They go out at the node's next wake. Sent with the statement that prompted them, they would skip the link that
//! brought it, and that link is the one which leads to the issuer.

use std::collections::BTreeMap;

use crate::node::LinkId;
use crate::node::agenda::Agenda;
use crate::node::catalog::Catalog;
use crate::node::timers::Timer;
use crate::statement::{Head, Kind, Release, ReleaseLead, Statement};
use crate::{ClassId, Uptime};

/// The first wait before a node shows something again unasked. It doubles, so there are only a few repeats in an epoch.
const FIRST_PAUSE_US: u64 = 60_000_000;
/// The first wait before a node shows its roots again. It is short, so that they get a few tries within a short
/// contact.
const FIRST_ROOT_PAUSE_US: u64 = 4_000_000;
/// A statement that fails this long after the last one may come from a new neighbour, so the waits start again.
const LULL_US: u64 = 300_000_000;
/// Displaced releases are sent after the first, second and fourth heartbeat, and so on, until it is one in this many.
const LONGEST_PAUSE_HEARTBEATS: u32 = 16;
/// A node passes on this many of its neighbours' left-behind releases at a time. A revoked key can sign any number.
const MAX_PASSED_ON: usize = 4;

#[derive(Default)]
pub struct Objections {
    waiting: Vec<Statement>,
    /// The link that brought the statement in hand, if one did.
    pub source: Option<LinkId>,
    /// For each link, also when a statement from it last failed its checks.
    roots: BTreeMap<LinkId, (Showings, Uptime)>,
    left_behind: Showings,
    /// Neighbours' releases that a root has left behind, one of each class.
    passed_on: Vec<Release>,
    /// How many have come while the node had a displaced release or a rival.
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
        let releases = Vec::from_iter(catalog.left_behind().chain(self.unanswered(catalog)).cloned());
        if !releases.is_empty() && self.left_behind.take_turn(now, FIRST_PAUSE_US) {
            releases.iter().for_each(|release| self.raise(release.statement(), now, agenda));
        }
    }

    /// Whether a link has brought a release that a root has left behind, in a class that this node does not report yet.
    pub fn would_pass_on(&self, catalog: &Catalog, head: &Head<'_>) -> bool {
        let is_unreported = |lead: ReleaseLead<'_>| {
            !catalog.upholds(head, lead)
                && catalog.is_unmentioned(ClassId::of(lead.class))
                && self.unanswered(catalog).count() < MAX_PASSED_ON
                && catalog.left_behind().chain(&self.passed_on).all(|known| known.class.as_str() != lead.class)
        };
        head.kind == Kind::Release
            && head.version.epoch() < catalog.trust.epoch()
            && self.source.is_some()
            && !catalog.is_issuers
            && ReleaseLead::peek(head).is_some_and(is_unreported)
    }

    pub fn pass_on(&mut self, catalog: &Catalog, release: Release, now: Uptime, agenda: &mut Agenda) {
        self.raise(release.statement(), now, agenda);
        self.passed_on = self.unanswered(catalog).cloned().chain([release]).collect();
        self.left_behind = Showings::default();
    }

    /// The releases that were passed on, in the classes of which the issuer has said nothing since.
    fn unanswered(&self, catalog: &Catalog) -> impl Iterator<Item = &Release> {
        self.passed_on.iter().filter(|release| catalog.is_unmentioned(release.class.id()))
    }

    /// The node drops its neighbours' repeats of a rival as known, so it starts its own.
    pub fn raise_rival(&mut self, rival: &Statement, now: Uptime, agenda: &mut Agenda) {
        self.heartbeats = 0;
        self.raise(rival, now, agenda);
    }

    /// Counts a heartbeat. A whole fleet may have a displaced release until the next publication, so it is sent sparingly.
    pub fn show_displaced(&mut self, catalog: &Catalog, now: Uptime, agenda: &mut Agenda) {
        let disputed = || catalog.displaced().chain(catalog.disputed_rivals().filter(|_| !catalog.is_issuers));
        self.heartbeats = disputed().next().map_or(0, |_| self.heartbeats + 1);
        if self.heartbeats.is_power_of_two() || self.heartbeats.is_multiple_of(LONGEST_PAUSE_HEARTBEATS) {
            disputed().for_each(|release| self.raise(release.statement(), now, agenda));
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
