//! How a list's two classes stand in the issuer's state. Nothing here does I/O.

use driftcast_format::statement::{DecisionId, Release};
use driftcast_format::{ClassName, Timestamp};

use super::book::Book;
use super::coverage::{Coverage, Era, Known};
use super::refusal::Doubt;
use crate::history::{Mark, Source};
use crate::replica::ledger::{Ledger, Verdict};
use crate::replica::machine::Machine;
use crate::replica::state::{Entry, State};

/// Whether a class is a part of a list. A release that was only heard may be a thief's, so it counts only if the log has
/// none.
pub(crate) fn is_list(ledger: &Ledger, class: &ClassName) -> bool {
    ledger.own(class).map(|(_, own)| own).or(ledger.winner(class)).is_some_and(|release| release.is_list)
}

pub(crate) fn names(ledger: &Ledger) -> impl Iterator<Item = &ClassName> {
    ledger.classes.keys().filter(|class| class.list_of().is_none() && is_list(ledger, class))
}

/// The decisions in the log that the class's next release replaces.
pub(crate) fn logged_heads(ledger: &Ledger, class: &ClassName) -> Vec<DecisionId> {
    ledger.state.history(class).heads_among(|source| source == Source::Log).into_iter().map(Mark::id).collect()
}

/// The urgent part's earlier releases from `source` whose ids its own release does not vouch for. It may have had to replace
/// them unread, as when their signer's clock was fast. The devices that had one call no id clear.
pub(crate) fn missed<'a>(ledger: &'a Ledger, class: &'a ClassName, source: Source) -> impl Iterator<Item = &'a Mark> {
    let (own, trusts) = (ledger.own(class).filter(|_| class.list_of().is_some()), ledger.trusts(class));
    let is_missed = move |mark: &Mark| own.is_some_and(|(_, own)| mark.rank.version < own.version && lacks(own, mark));
    let marks = ledger.state.history(class).marks.iter().filter(move |(_, it)| **it == source);
    marks.map(|(mark, _)| mark).filter(move |mark| is_missed(mark) && trusts(mark))
}

fn lacks(release: &Release, mark: &Mark) -> bool {
    release.lineage.known_urgent.as_ref().is_some_and(|known| known.lacks(release.place().urgent(), mark.urgent()))
}

/// The decisions in the log whose ids the class's next file must have.
pub(crate) fn made_from(ledger: &Ledger, class: &ClassName) -> Vec<DecisionId> {
    logged_heads(ledger, class).into_iter().chain(missed(ledger, class, Source::Log).map(Mark::id)).collect()
}

/// What the file of the class's own release covers, in whatever era.
pub(crate) fn coverage<'a>(ledger: &'a Ledger, class: &ClassName) -> Option<&'a Coverage> {
    ledger.state.lists.coverage(class, &ledger.own(class)?.1.sha256)
}

/// The trusted releases that nothing has replaced, and that the log lacks.
pub(crate) fn unlogged<'a>(ledger: &'a Ledger, class: &'a ClassName) -> impl Iterator<Item = (&'a Mark, Source)> {
    let (history, trusts) = (ledger.state.history(class), ledger.trusts(class));
    let heads = history.heads().into_iter().filter(move |head| trusts(head) && !history.accepted.contains(&head.id()));
    heads.map(|head| (head, history.marks[head])).filter(|(_, source)| *source != Source::Log)
}

/// The bypassed sides that the log lacks, and whose keys still count. Any other needs no operator: what only that side had
/// is signed again from the log, or was a suspected thief's.
pub(crate) fn awaited_sides(state: &State, class: &ClassName) -> Vec<Mark> {
    let (history, revoked_in) = (state.history(class), state.revocations.last().copied().unwrap_or(0));
    let is_unlogged = |side: &&Mark| history.marks.get(*side).is_some_and(|source| *source != Source::Log);
    let unlogged = history.bypassed.iter().filter(is_unlogged);
    unlogged.filter(|side| side.rank.version.epoch() >= revoked_in).cloned().collect()
}

/// The base, or the urgent part.
pub(super) struct Part<'a> {
    pub class: &'a ClassName,
    /// The release that the next is built on.
    pub own: Option<&'a (Entry, Release)>,
    /// `None` if the whole file must be compared with the log.
    pub coverage: Option<&'a Coverage>,
    /// Whether it needs a release even if no id changes: to end a conflict, or after a restore or a revocation of keys.
    pub is_unsettled: bool,
}

impl<'a> Part<'a> {
    fn of(ledger: &'a Ledger, class: &'a ClassName, era: Era, may_be_vouched_for: bool) -> Self {
        let own = ledger.own(class).filter(|(_, own)| own.is_list);
        // Another base would leave those as they are, whereas an urgent release answers for every bypassed side.
        let awaited = if class.list_of().is_none() { awaited_sides(&ledger.state, class) } else { Vec::new() };
        let has_rivals = ledger.classes.get(class).is_some_and(|Verdict { outcome, .. }| {
            !outcome.obstacles.is_empty() || outcome.losers.iter().any(|loser| !awaited.contains(loser))
        });
        let has_rivals = has_rivals || missed(ledger, class, Source::Log).next().is_some();
        let is_restored = may_be_vouched_for && ledger.state.restores.may_lack_release(class);
        Self {
            class,
            own,
            coverage: own.and(coverage(ledger, class)).filter(|coverage| coverage.era == era),
            is_unsettled: own.is_none() || has_rivals || is_restored || ledger.in_force(class).is_none(),
        }
    }

    pub fn needs_check(&self) -> bool {
        self.coverage.is_none_or(|coverage| coverage.needs_check)
    }

    pub fn sha256(&self) -> Option<[u8; 32]> {
        self.own.map(|(_, own)| own.sha256)
    }

    pub fn issued(&self) -> Timestamp {
        self.own.map_or(Timestamp(0), |(_, own)| own.issued)
    }
}

pub(super) struct Standing<'a> {
    pub ledger: &'a Ledger,
    pub base: Part<'a>,
    pub urgent: Part<'a>,
    pub known: Known,
    pub era: Era,
    /// Whether the urgent part has replaced a release that it had only overheard, and that the log still lacks.
    pub awaits_replaced: bool,
}

impl<'a> Standing<'a> {
    pub fn of(ledger: &'a Ledger, list: &'a ClassName, urgent_part: &'a ClassName) -> Self {
        let is_base_sure = !ledger.state.restores.may_lack_release(list);
        let known = ledger.state.lists.known(list);
        let era = Era { revoked_in: ledger.state.revocations.last().copied().unwrap_or(0), resumes: known.resumes };
        let (base, urgent) = (Part::of(ledger, list, era, true), Part::of(ledger, urgent_part, era, is_base_sure));
        let awaits_replaced = missed(ledger, urgent_part, Source::Stranger).next().is_some();
        Self { ledger, base, urgent, known, era, awaits_replaced }
    }

    /// The urgent part's other releases in the log that nothing has replaced.
    pub fn urgent_rivals(&self) -> impl Iterator<Item = (&'a Entry, &'a Release)> {
        let (ledger, class, own) = (self.ledger, self.urgent.class, self.urgent.own.map(|(own, _)| own.mark.id()));
        let (heads, trusts) = (logged_heads(ledger, class), ledger.trusts(class));
        let is_rival = move |mark: &Mark| Some(mark.id()) != own && heads.contains(&mark.id()) && trusts(mark);
        let rivals = ledger.state.stocked(class).filter(move |entry| is_rival(&entry.mark));
        rivals.filter_map(move |entry| Some((entry, ledger.release(class, &entry.mark)?)))
    }

    /// Whether the log has got a release that the urgent part had already replaced unread.
    pub fn has_late_rival(&self) -> bool {
        let is_late = |mark: &Mark| self.urgent_rivals().all(|(_, rival)| lacks(rival, mark));
        missed(self.ledger, self.urgent.class, Source::Log).any(is_late)
    }

    pub fn has_urgent_rivals(&self) -> bool {
        self.urgent_rivals().next().is_some() || self.has_late_rival()
    }

    /// The releases that a restored issuer has heard of, and whose ids its log has yet to take in.
    pub fn forgotten(&self, class: &'a ClassName) -> impl Iterator<Item = &'a Release> {
        let ledger = self.ledger;
        let heard = unlogged(ledger, class).filter(|(_, source)| *source == Source::Forgotten);
        let heard = heard.filter_map(move |(mark, _)| ledger.release(class, mark));
        heard.filter(move |release| release.is_list && ledger.state.lists.coverage(class, &release.sha256).is_none())
    }

    /// Whether a restored issuer's next urgent part may take from devices an addition that it has forgotten.
    pub fn may_displace_additions(&self, machine: &Machine) -> bool {
        // A shared store that is intact has every release, however new this machine is.
        let is_deaf = machine.stores.remote.is_none() && self.ledger.state.restores.is_unheard();
        is_deaf || self.forgotten(self.urgent.class).next().is_some()
    }

    pub fn is_restored(&self) -> bool {
        self.ledger.state.restores.may_lack_release(self.base.class)
    }

    /// `is_restore_harmless` if every machine that may have signed the list has given the store what it has.
    pub fn doubt(&self, book: &Book, is_cut_off: bool, is_restore_harmless: bool) -> Option<Doubt> {
        let parts = [self.base.class, self.urgent.class].into_iter();
        let heard = Vec::from_iter(parts.flat_map(|part| unlogged(self.ledger, part)).map(|(_, source)| source));
        let doubts = [
            ((self.is_restored() && !is_restore_harmless) || heard.contains(&Source::Forgotten), Doubt::Restored),
            (is_cut_off, Doubt::CutOff),
            (book.lacks(&self.known.tallies), Doubt::Lost),
            (!heard.is_empty() || self.awaits_replaced, Doubt::Overheard),
        ];
        doubts.into_iter().find_map(|(applies, doubt)| applies.then_some(doubt))
    }
}
