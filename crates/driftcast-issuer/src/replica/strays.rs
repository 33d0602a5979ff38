//! Which decisions a gap must not hide when two accounts of a class meet: two replicas, or one and a release that it hears.
//!
//! A gap passes for the ancestor of every lower version. Three things outweigh that: a conflict that one account has
//! seen, a later statement that shows no word of the decision, and a log that lacks it.

use std::cell::LazyCell;
use std::collections::BTreeSet;

use driftcast_format::ClassName;
use driftcast_format::statement::{Release, Subject, Trust};

use super::log::Log;
use super::state::Class;
use super::unchecked::Unchecked;
use crate::history::{History, Mark, Source};

/// Notes in `known` the latest decisions of either account that the other would hide without having replaced them.
pub(super) fn note_hidden(known: &mut Class, other: &Class, trust: impl FnOnce() -> Option<Trust>) {
    let (mut union, trust, accounts) = (known.history.clone(), LazyCell::new(trust), [&*known, other]);
    union.merge(&other.history);
    let signed = |mark: &Mark| accounts.iter().find_map(|class| statement(class, trust.as_ref()?, mark));
    let mut strays = Vec::new();
    for (own, opposite) in [(&known.history, &other.history), (&other.history, &known.history)] {
        let sides = own.sides();
        // An account that has the decision too has judged it already, when it knew more of what came next.
        for mark in own.heads().into_iter().filter(|mark| !opposite.marks.contains_key(mark)) {
            let is_contested = sides.contains(&mark);
            let has_heir = union.marks.keys().any(|it| it.id() > mark.id() && it.urgent() == mark.urgent());
            let overlooks = |head: &Mark| {
                let Some((later, earlier)) = signed(head).zip(signed(mark)) else { return is_contested };
                let should_tell =
                    is_contested || union.marks[head] == Source::Colleague || later.lineage.awareness.is_some();
                let is_unaware =
                    trust.as_ref().is_some_and(|trust| Subject::Revocations.is_unaware(trust, &later, &earlier));
                let signer = |release| trust.as_ref()?.signer_of(release).map(|listed| listed.key);
                let is_one_colleagues = union.marks[head] == Source::Colleague && signer(&later) == signer(&earlier);
                // An earlier program's statement tells only which revocations were heard.
                (is_contested && !mark.is_urgent() && !is_one_colleagues)
                    || (!has_heir && (later.overlooks(&earlier) || (should_tell && is_unaware)))
                    || trust.as_ref().is_some_and(|trust| has_missed(trust, &later, &earlier))
            };
            strays.extend(union.hides_stray(mark, overlooks).then(|| mark.id()));
        }
    }
    known.history.note_strays(strays);
}

/// Notes a release that is heard below a gap, if the latest statements show that their signers had not heard of it.
pub(super) fn note_late(class: &mut Class, trust: &Trust, release: &Release) {
    let overlooks = |head: Release| {
        // Only while a delegate's key is listed does every release hand on what was heard of it.
        let should_tell = head.lineage.awareness.is_some()
            && release.lineage.awareness.is_some()
            && trust.upholds(release)
            && !class.history.marks.contains_key(&Mark::from(&**release));
        let is_unaware = || Subject::Revocations.is_unaware(trust, &head, release) || has_missed(trust, &head, release);
        head.overlooks(release) || (should_tell && is_unaware())
    };
    let mark = Mark::from(&**release);
    if class.history.hides_stray(&mark, |head| statement(class, trust, head).is_some_and(overlooks)) {
        class.history.note_strays([mark.id()]);
    }
}

/// Whether `later` says that its signer had not heard of a decision that is still in force.
fn has_missed(trust: &Trust, later: &Release, earlier: &Release) -> bool {
    trust.upholds(earlier) && Subject::Decisions.is_unaware(trust, later, earlier)
}

fn statement(class: &Class, trust: &Trust, mark: &Mark) -> Option<Release> {
    trust.verify_release(&class.entry(mark)?.release.0).ok()
}

/// The logs of two replicas that are being merged.
pub(super) struct Logs<'a> {
    /// That of the replica with the later generation, if they differ.
    pub newer: &'a Log,
    pub older: &'a Log,
    pub are_of_one_generation: bool,
    /// Their union, whose recent lines are without those that are in its pages.
    pub merged: &'a Log,
    /// The pages that only one of them has, and that could not be read.
    pub unread: &'a BTreeSet<String>,
}

impl Logs<'_> {
    /// Whether one replica's `log` lacks a decision that the other has logged.
    pub fn lacks(&self, log: &Log, class: &ClassName, mark: &Mark) -> bool {
        let has = |log: &Log| log.recent().any(|record| record.made(class, mark));
        has(self.merged) && !has(log)
    }

    /// Ends the `older` replica's alarms over decisions that the `newer` has logged, replaced and dropped.
    pub fn note_replaced(&self, class: &ClassName, newer: &mut History, older: &History) {
        let sides = older.sides();
        let is_replaced = |(mark, source): &(&Mark, &Source)| {
            (older.strays.contains(&mark.id()) || sides.contains(mark))
                && **source == Source::Log
                && newer.marks.keys().all(|kept| kept.id() != mark.id())
                && newer.may_have_dropped(mark.rank.version)
                && !self.lacks(self.newer, class, mark)
        };
        let replaced: Vec<_> = older.marks.iter().filter(is_replaced).map(|(mark, _)| mark.id()).collect();
        newer.note_answered(replaced);
    }

    /// Notes in `newer` the decisions that were logged apart. Returns those that an unread page may yet have.
    pub fn note_apart(&self, class: &ClassName, newer: &mut History, older: &History) -> Vec<Unchecked> {
        let unlogged = |history: &History, log| -> Vec<Mark> {
            // A machine that was cut off may have heard the others' releases, whose gap says nothing of its own.
            let heads = history.heads_among(|source| matches!(source, Source::Log | Source::Colleague));
            heads.into_iter().filter(|head| self.lacks(log, class, head)).cloned().collect()
        };
        let (brought, mut unchecked) = (unlogged(older, self.newer), Vec::new());
        if brought.is_empty() && !self.are_of_one_generation {
            return unchecked;
        }
        for (apart, log) in [(brought, self.newer), (unlogged(newer, self.older), self.older)] {
            let pages: BTreeSet<_> = log.pages().iter().filter(|page| self.unread.contains(*page)).cloned().collect();
            let hidden = newer.hidden_by_gaps(older, apart).into_iter();
            if pages.is_empty() {
                newer.note_strays(hidden.map(|mark| mark.id()));
            } else {
                unchecked.extend(hidden.map(|mark| Unchecked { class: class.clone(), mark, pages: pages.clone() }));
            }
        }
        unchecked
    }
}
