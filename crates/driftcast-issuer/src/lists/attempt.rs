//! One try at signing a list, from one reading of the state and the log: what the next files are, and their releases.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use driftcast_format::Bytes;
use driftcast_patch::list::{self, Editor, Files, Id, ListFile};
use driftcast_store::locked;

use super::batch::Batch;
use super::book::{Beyond, Tallies};
use super::coverage::{Coverage, Known};
use super::signer::Hash;
use super::standing::{self, Part, Standing};
use super::{Clock, Doubt, List, ListRefusal, Pace};
use crate::history::Stripe;
use crate::publish::list::ListPart;
use crate::replica::ledger::Ledger;
use crate::replica::machine::Machine;
use crate::replica::shelf::Shelf;
use crate::replica::state::State;
use crate::{Content, Decision, IssuerError, Note, Publication, Result, build, publish};

/// Without the bucket, so many additions that are not urgent go in the urgent part. They take a beam about two minutes.
const MOST_CARRIED: usize = 2_000;
/// A base that is still to come gets a mark so far ahead that no unknown one has it, whatever the clocks have read.
const LEAP_S: u64 = 1 << 32;
/// A release's line of the log names so many services. The list's own log has them all.
const MOST_NAMED: usize = 6;

pub(super) struct Attempt<'a> {
    pub list: &'a List,
    pub machine: &'a Machine,
    pub standing: Standing<'a>,
    pub doubt: Option<Doubt>,
    /// The batches that it signs for.
    pub tallies: Tallies,
    pub work: Work,
    pub clock: Clock<'a>,
    pub now_s: u64,
    pub made: &'a mut Vec<Publication>,
}

/// The batches that a part does not cover.
pub(super) struct Work {
    pub additions: Beyond,
    pub removals: Beyond,
}

impl Work {
    pub fn all(&self) -> impl Iterator<Item = &Arc<Batch>> {
        self.additions.all().chain(self.removals.all())
    }

    /// The additions that only a base would otherwise bring.
    fn unhurried(&self) -> impl Iterator<Item = &Arc<Batch>> {
        self.additions.later.iter().filter(|batch| batch.head.order.pace != Pace::Urgent)
    }

    /// Who made the changes, for the release's line of the log.
    fn note(&self) -> Option<Note> {
        let mut counts = BTreeMap::<_, usize>::new();
        for batch in self.additions.later.iter().chain(&self.removals.later) {
            let verb = if batch.is_addition() { "added" } else { "removed" };
            *counts.entry((&batch.head.order.service, verb)).or_default() += batch.count;
        }
        let named = counts.iter().map(|((service, verb), count)| format!("{service} {verb} {count}"));
        let rest = (counts.len() > MOST_NAMED).then(|| "and others".into());
        Vec::from_iter(named.take(MOST_NAMED).chain(rest)).join(", ").parse().ok().filter(|_| !counts.is_empty())
    }
}

/// What a release is for. All but the last are of the urgent part.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Kind {
    Additions,
    UrgentChanges,
    /// It only tells of a base.
    Notice,
    /// It drops old entries, or those that the next base removes.
    Upkeep,
    Base,
}

pub(super) enum Then {
    Done,
    DemandBase,
}

/// The ids that one file of a list has by itself.
pub(super) fn ids_in(file: Bytes, is_base: bool) -> BTreeSet<Id> {
    let blank = list::create([], 0);
    let files = if is_base { Files { base: file, ..blank } } else { Files { urgent: file, ..blank } };
    Editor::open(files).iter().flat_map(Editor::ids).collect()
}

/// 0 if the base cannot be read.
fn mark_of(base: Option<&Bytes>) -> u64 {
    base.and_then(|base| ListFile::open(base.clone().into()).ok()).map_or(0, |base| base.mark())
}

impl Attempt<'_> {
    pub fn sign_urgent_part(&mut self) -> Result<Then> {
        let (Self { list, work, .. }, part) = (&*self, &self.standing.urgent);
        if self.is_idle(part) && !list.is_displaced(&self.standing) {
            return Ok(Then::Done);
        }
        let (mut added, mut removed) = (list.those_that_are(true, work.additions.later.iter()), self.removed());
        let is_checked = self.doubt.is_none() && (part.needs_check() || part.is_unsettled);
        let needs_base = is_checked || !removed.is_empty() || !work.additions.doubtful.is_empty();
        let mut editor = self.urgent_editor(needs_base)?;
        let doubtful = list.those_that_are(true, work.additions.doubtful.iter());
        added.extend(doubtful.into_iter().filter(|id| !editor.contains(id)));
        if is_checked {
            // The file that lost a conflict may have been the one that dropped an id for the base.
            removed.extend(ids_in(editor.files().urgent.clone(), false).into_iter().filter(|id| !list.has(id)));
        }
        let has_base = editor.files().base != list::create([], 0).base;
        removed.retain(|id| !has_base || editor.contains(id));
        editor.urgent(&added, &removed);
        let coverage = Coverage { needs_check: !is_checked && self.leaves_check(), ..self.coverage(part, false) };
        self.finish_urgent_part(
            if removed.is_empty() { Kind::Additions } else { Kind::UrgentChanges },
            editor,
            Some(coverage),
        )
    }

    /// The routine round of a machine without the bucket. A base of its own may lack another machine's additions, and a
    /// device that has had those then calls no id clear. So a few additions go in the urgent part, which needs no base.
    pub fn sign_additions_apart(&mut self, free_urgent_part: impl FnOnce()) -> Result<Then> {
        let has_parted = self.standing.base.own.is_some_and(|(_, own)| !Stripe::Shared.has(own.decision()));
        let are_few = self.work.unhurried().map(|batch| batch.count).sum::<usize>() <= MOST_CARRIED;
        if self.doubt == Some(Doubt::Restored) || (are_few && !has_parted) {
            return self.carry_additions();
        }
        match self.sign_base(free_urgent_part) {
            Err(refusal @ IssuerError::List(_, ListRefusal::Unmendable(_))) => {
                self.carry_additions().and_then(|then| if are_few { Ok(then) } else { Err(refusal) })
            }
            signed => signed,
        }
    }

    fn carry_additions(&mut self) -> Result<Then> {
        let mut room = MOST_CARRIED;
        let mut waiting = Vec::from_iter(self.work.unhurried());
        waiting.sort_by_key(|batch| batch.head.stamp);
        waiting.retain(|batch| room.checked_sub(batch.count).map(|left| room = left).is_some());
        let mut added = self.list.those_that_are(true, waiting.into_iter());
        if added.is_empty() {
            return Ok(Then::Done);
        }
        let mut editor = self.urgent_editor(true)?;
        added.retain(|id| !editor.contains(id));
        editor.urgent(&added, &[]);
        self.finish_urgent_part(Kind::Additions, editor, self.urgent_coverage())
    }

    /// Tells the devices that lack the newest base so.
    pub fn demand_base(&mut self) -> Result<Then> {
        let mut editor = self.urgent_editor(true)?;
        editor.demand_base();
        self.finish_urgent_part(Kind::Notice, editor, self.urgent_coverage())
    }

    /// `free_urgent_part` is called once that needs nothing more.
    pub fn sign_base(&mut self, free_urgent_part: impl FnOnce()) -> Result<Then> {
        let (Self { list, work, doubt, .. }, Standing { ledger, base, urgent, .. }) = (&*self, &self.standing);
        // After a restore, a base would replace one that devices may have with more in it.
        if self.is_idle(base) || *doubt == Some(Doubt::Restored) {
            return Ok(Then::Done);
        }
        let opened = list.editor(self.machine, &self.standing, false)?;
        let is_new = matches!(opened, Err([None, _]));
        // A new base would pass for all that the lost files had.
        if let Some(doubt) = doubt.filter(|_| opened.is_err()) {
            return Err(ListRefusal::Unmendable(doubt).of(&list.name));
        }
        let new_base = || list::create(list.ids(), self.now_s).base;
        let mut editor = opened.unwrap_or_else(|files| {
            let needs = self.time_s(mark_of(files[0].as_ref()));
            self.mended(files, new_base, needs)
        });
        self.join_rivals(&mut editor)?;
        // It would also pass for the other sides of a conflict.
        let claims_more = !editor.is_complete() || standing::logged_heads(ledger, base.class).len() > 1;
        if let Some(doubt) = doubt.filter(|_| claims_more && self.may_lack_changes()) {
            return Err(ListRefusal::Unmendable(doubt).of(&list.name));
        }
        let mut removed = self.removed();
        let added = match (is_new, urgent.own) {
            (false, _) => list.those_that_are(true, work.additions.all()),
            // An old urgent part may clear an id that only the lost base had listed again.
            (true, Some(_)) => list.ids(),
            (true, None) => Vec::new(),
        };
        // Without a coverage the files may have ids that the log never had, or lack some that were added long ago.
        let is_checked = base.needs_check() && doubt.is_none();
        if is_checked && base.own.or(urgent.own).is_some() {
            removed.extend(editor.ids().filter(|id| !list.has(id)));
        } else if doubt.is_none() {
            // The base takes in whatever the urgent part lists, and that may be from a signer who had missed a removal.
            removed.extend(ids_in(editor.files().urgent.clone(), false).into_iter().filter(|id| !list.has(id)));
        }
        let has_bulk = work.unhurried().any(|batch| batch.head.order.pace == Pace::Bulk);
        editor.set_small(self.machine.consent.small == Some(true));
        match self.machine.stores.is_cut_off {
            true => editor.routine_apart(&added),
            false => editor.routine(&added, &removed, self.time_s(editor.mark())),
        };

        let (files, is_unsettled) = (editor.files().clone(), base.is_unsettled && doubt.is_none());
        let (mut hashes, old) =
            ([self.hash(base, &files.base), self.hash(urgent, &files.urgent)], [base.sha256(), urgent.sha256()]);
        let needs_check = (base.needs_check() && !is_checked) || self.may_lack_changes();
        let coverage = Some(Coverage { needs_check, ..self.coverage(base, self.may_yet_be_listed(&removed)) });
        // The base's coverage says that both files are done, so the urgent one goes first. A new list has no devices
        // to mislead, and exists from its base on.
        let is_first = base.own.is_none();
        if Some(hashes[1]) != old[1] && !is_first {
            hashes[1] = self.publish(Kind::Upkeep, files.urgent.clone(), self.urgent_coverage())?;
        }
        free_urgent_part();
        if Some(hashes[0]) != old[0] || is_unsettled {
            hashes[0] = self.publish(Kind::Base, files.base, coverage.clone())?;
        } else {
            self.cover(&self.standing.base, coverage.as_ref(), &hashes[1])?;
        }
        if Some(hashes[1]) != old[1] && is_first {
            hashes[1] = self.publish(Kind::Additions, files.urgent, coverage)?;
        }
        *locked(&self.list.signing.editor) = Some((hashes, editor));
        Ok(if has_bulk { Then::DemandBase } else { Then::Done })
    }

    /// The time as the list's marks count it, if its base has this `mark`. They stay ahead of the clock once they have leapt.
    fn time_s(&self, mark: u64) -> u64 {
        let since_s = self.now_s.saturating_sub(self.standing.base.issued().unix_ms() as u64 / 1000);
        if mark > self.now_s { mark.saturating_add(since_s) } else { self.now_s }
    }

    /// Whether there is nothing to sign for `part`. While there is a doubt, only an addition is worth a release.
    fn is_idle(&self, part: &Part<'_>) -> bool {
        match self.doubt {
            Some(_) => self.work.additions.all().next().is_none(),
            None => self.work.all().next().is_none() && !part.is_unsettled && !part.needs_check(),
        }
    }

    /// Whether the log may lack a change that this issuer's own files have had.
    fn may_lack_changes(&self) -> bool {
        self.doubt == Some(Doubt::Restored) || locked(&self.list.book).lacks(&self.standing.known.tallies)
    }

    /// The ids that the work removes. An addition that this machine lacks may have listed one again.
    fn removed(&self) -> Vec<Id> {
        self.list.those_that_are(false, self.work.removals.all().filter(|_| self.doubt.is_none()))
    }

    /// The files that the next urgent part starts from. It never fails for want of a base.
    fn urgent_editor(&self, needs_base: bool) -> Result<Editor> {
        let any_base = !needs_base && !self.standing.has_urgent_rivals();
        let mut editor = match self.list.editor(self.machine, &self.standing, any_base)? {
            Ok(editor) => editor,
            Err([base, None]) => self.stand_in(base, BTreeSet::new(), true),
            Err(files) => self.mended(files, || list::create([], 0).base, self.now_s + 1),
        };
        let may_displace = self.doubt == Some(Doubt::Restored) && self.standing.may_displace_additions(self.machine);
        // The base that the backup's own file awaited may be a forgotten one.
        let is_of_backup = self.standing.ledger.state.restores.may_lack_release(self.standing.urgent.class);
        if may_displace && (editor.is_complete() || is_of_backup) {
            let Files { base, urgent } = editor.files().clone();
            editor = self.stand_in(Some(base), ids_in(urgent, false), false);
        }
        let theirs = self.list.overheard_ids(&self.standing);
        if !theirs.is_empty() {
            let own = ids_in(editor.files().urgent.clone(), false);
            editor.urgent(&Vec::from_iter(theirs.difference(&own).cloned()), &[]);
        }
        self.join_rivals(&mut editor).map(|()| editor)
    }

    /// A new urgent file with `kept`, in place of one that cannot be read. It needs the present base, and has each addition
    /// which that lacks. Unless that `is_possible`, it needs a base that is still to come, and no id is clear until then.
    fn stand_in(&self, base: Option<Bytes>, mut kept: BTreeSet<Id>, is_possible: bool) -> Editor {
        let covered = self.standing.base.coverage.map(|coverage| coverage.additions.clone()).unwrap_or_default();
        let uncovered = locked(&self.list.book).beyond(&covered);
        let carried = uncovered.all().filter(|batch| batch.is_addition() && batch.head.order.pace != Pace::Urgent);
        let is_whole = is_possible
            && !self.may_lack_changes()
            && carried.clone().map(|batch| batch.count).sum::<usize>() <= 2 * MOST_CARRIED;
        kept.extend(self.list.those_that_are(true, carried.filter(|_| is_whole)));
        let mark = mark_of(base.as_ref());
        let needs = if is_whole && mark > 0 { mark } else { self.time_s(mark).saturating_add(LEAP_S) };
        let mut editor = self.mended([base, None], || list::create([], 0).base, needs);
        editor.urgent(&Vec::from_iter(kept), &[]);
        editor
    }

    /// Opens the files, with a stand-in for each that is lost. The urgent one `needs` a base of that mark, so that no device
    /// calls an id clear for want of what the lost one had, and it gets the urgent additions that the base lacks.
    fn mended(&self, [base, urgent]: [Option<Bytes>; 2], new_base: impl Fn() -> Bytes, needs: u64) -> Editor {
        let (blank, is_urgent_lost) = (list::create([], needs).urgent, urgent.is_none());
        let files = Files { base: base.unwrap_or_else(&new_base), urgent: urgent.unwrap_or_else(|| blank.clone()) };
        let afresh = |_| Editor::open(Files { base: new_base(), urgent: blank });
        let mut editor = Editor::open(files).or_else(afresh).expect("files that were just made can be read");
        let mut lost = if is_urgent_lost { locked(&self.list.book).batches.clone() } else { Vec::new() };
        lost.retain(|batch| batch.is_addition() && batch.head.order.pace == Pace::Urgent);
        let mut added = self.list.those_that_are(true, lost.iter());
        added.retain(|id| !editor.contains(id));
        editor.urgent(&added, &[]);
        editor
    }

    /// Adds what the other sides of the urgent part's conflict list. Devices trust a release that replaces them to have that.
    fn join_rivals(&self, editor: &mut Editor) -> Result<()> {
        let (class, mut theirs) = (self.standing.urgent.class, BTreeSet::new());
        let mut has_unread = self.standing.has_late_rival();
        for (entry, release) in self.standing.urgent_rivals() {
            let shelf = Shelf::of_newest(&self.machine.stores, class, Some(entry));
            let file = build::bundle_of(release, &shelf);
            shelf.check()?;
            has_unread |= file.is_none();
            theirs.extend(file.into_iter().flat_map(|file| ids_in(file, false)));
        }
        if has_unread {
            let own = editor.files().clone();
            *editor = self.stand_in(Some(own.base), ids_in(own.urgent, false), editor.is_complete());
        }
        if !theirs.is_empty() {
            let own = ids_in(editor.files().urgent.clone(), false);
            editor
                .urgent(&Vec::from_iter(theirs.difference(&own).filter(|id| !self.list.has_removed(id)).cloned()), &[]);
        }
        Ok(())
    }

    fn finish_urgent_part(&mut self, kind: Kind, editor: Editor, coverage: Option<Coverage>) -> Result<Then> {
        let (part, file) = (&self.standing.urgent, editor.files().urgent.clone());
        let hash = self.hash(part, &file);
        let is_owed = (part.is_unsettled && self.doubt.is_none()) || self.list.is_displaced(&self.standing);
        if Some(hash) == part.sha256() && !is_owed {
            return self.cover(part, coverage.as_ref(), &hash).map(|()| Then::Done);
        }
        let hash = self.publish(kind, file, coverage)?;
        let mut cached = locked(&self.list.signing.editor);
        let has_same_base = |(_, old): &&mut (_, Editor)| old.files().base.as_ptr() == editor.files().base.as_ptr();
        if let Some((hashes, old)) = cached.as_mut().filter(has_same_base) {
            (hashes[1], *old) = (hash, editor);
        }
        Ok(Then::Done)
    }

    /// Whether an urgent round may be listing one of `ids` just now, not knowing of its removal.
    fn may_yet_be_listed(&self, ids: &[Id]) -> bool {
        let Some(covered) = self.standing.urgent.coverage else { return false };
        let mut unsigned = locked(&self.list.book).beyond(&covered.additions).later;
        unsigned.retain(|batch| batch.is_addition() && batch.head.order.pace == Pace::Urgent);
        unsigned.iter().any(|batch| ids.iter().any(|id| batch.has(id.as_str())))
    }

    /// What a part covers once the work is signed.
    fn coverage(&self, part: &Part<'_>, keeps_removals: bool) -> Coverage {
        let old = || part.coverage.map(|old| old.removals.clone()).unwrap_or_default();
        let removals = if self.doubt.is_some() || keeps_removals { old() } else { self.tallies.clone() };
        Coverage { era: self.standing.era, additions: self.tallies.clone(), removals, needs_check: false }
    }

    /// What the urgent part covers after a release that is not for the urgent changes.
    fn urgent_coverage(&self) -> Option<Coverage> {
        self.standing.urgent.coverage.map(|old| Coverage { needs_check: self.leaves_check(), ..old.clone() })
    }

    /// Whether the urgent part's next file must still be compared with the log. A signer in doubt may miss a removal.
    fn leaves_check(&self) -> bool {
        self.doubt.is_some() || self.standing.urgent.needs_check() || self.standing.has_urgent_rivals()
    }

    fn known(&self) -> Known {
        let Known { resumes, tallies } = &self.standing.known;
        Known { resumes: *resumes, tallies: locked(&self.list.book).without_losses(self.tallies.clone(), tallies) }
    }

    /// The hash that the part's own release has if it is of `file`. That of a secret list changes with each eviction.
    fn hash(&self, part: &Part<'_>, file: &[u8]) -> Hash {
        let shelf = Shelf::of_newest(&self.machine.stores, part.class, None);
        part.own.and_then(|(_, own)| build::hash_as_in(own, file, &shelf)).unwrap_or_default()
    }

    /// Returns the hash that the release has.
    fn publish(&mut self, kind: Kind, file: Bytes, coverage: Option<Coverage>) -> Result<Hash> {
        let Standing { ledger, base, urgent, .. } = &self.standing;
        let part = if kind == Kind::Base { base } else { urgent };
        let may_clear = matches!(kind, Kind::UrgentChanges | Kind::Upkeep);
        let beside = may_clear.then(|| standing::coverage(ledger, base.class).cloned());
        let replaces = standing::made_from(ledger, part.class);
        // A device that has the other side's urgent release takes only an urgent one.
        let urgent = kind != Kind::Base && (kind != Kind::Upkeep || part.is_unsettled);
        let (is_upkeep, known) = (kind == Kind::Upkeep && !urgent, self.known());
        let content = Content::List(ListPart { file, replaces, beside, is_upkeep, coverage, known }.into());
        let log_note = self.work.note().filter(|_| !matches!(kind, Kind::Notice | Kind::Upkeep));
        let machine = &Machine { log_note, ..self.machine.clone() };
        let (start, now) = (publish::list::start(machine, part.class), (self.clock)());
        let publication = publish::decide(machine, &start, &Decision { content, urgent, now }, &|_| ())?;
        let hash = publication.release.sha256;
        self.made.push(publication);
        Ok(hash)
    }

    /// Notes that a part needs no change for the work.
    fn cover(&self, part: &Part<'_>, coverage: Option<&Coverage>, urgent_hash: &Hash) -> Result<()> {
        let Some(hash) = part.sha256().filter(|_| coverage != part.coverage) else { return Ok(()) };
        let Standing { base, urgent, .. } = &self.standing;
        let cover = |state: &mut State| {
            // An urgent release that has come in between may have cleared an id which the base only seemed to list.
            let own = |ledger: &Ledger| ledger.own(urgent.class).map(|(_, own)| own.sha256);
            if part.class == base.class && own(&self.machine.verify(state.clone())?) != Some(*urgent_hash) {
                return Err(ListRefusal::Overtaken.of(part.class));
            }
            state.cover(part.class, &hash, coverage, Some(&self.known()));
            Ok(())
        };
        self.machine.transact(cover).map_err(IssuerError::into_cause)
    }
}
