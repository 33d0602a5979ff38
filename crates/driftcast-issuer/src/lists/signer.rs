//! Bringing a list's two classes up to its log.
//!
//! The state says which batches each signed file covers, so a signer needs no memory of its own. It edits the file that
//! has won, and commits only if no other release has come in between. After a conflict the loser's changes are simply
//! not covered, and are signed again.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex};

use driftcast_format::{Bytes, ClassName, sha256};
use driftcast_patch::list::{self, Editor, Files, Id, ListFile};
use driftcast_store::locked;

use super::batch::Batch;
use super::book::{Beyond, Tallies};
use super::coverage::{Coverage, Known};
use super::standing::{self, Part, Standing};
use super::{Backlog, Clock, Doubt, List, ListRefusal, Pace, Round, Seen};
use crate::build;
use crate::error::OUTRUN;
use crate::publish::list::ListPart;
use crate::replica::ledger::Ledger;
use crate::replica::machine::Machine;
use crate::replica::shelf::Shelf;
use crate::replica::state::State;
use crate::replica::{roll_call, status};
use crate::{Consent, Content, Decision, IssuerError, Note, Publication, Result, publish};

/// Each lost race is another machine's release, which mostly has this one's changes too.
const MOST_RACES: usize = 20;
/// A release's line of the log names so many services. The list's own log has them all.
const MOST_NAMED: usize = 6;

type Hash = [u8; 32];

/// What the threads that sign one list share.
#[derive(Default)]
pub(super) struct Shared {
    /// The files that were last read or signed, with the hashes of the base and the urgent part.
    editor: Mutex<Option<([Hash; 2], Editor)>>,
    /// Held while the urgent part is signed, so that this process does not race with itself.
    urgent_turn: Mutex<()>,
}

/// What a round is to do besides signing changes.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Purpose {
    Changes,
    /// The operator makes the list.
    Making,
    /// The operator vouches for its log after a loss.
    Resuming,
}

/// One try at a round.
struct Attempt<'a> {
    list: &'a List,
    machine: &'a Machine,
    standing: Standing<'a>,
    doubt: Option<Doubt>,
    /// The batches that it signs for.
    tallies: Tallies,
    work: Work,
    clock: Clock<'a>,
    now_s: u64,
    made: &'a mut Vec<Publication>,
}

/// The batches that a part does not cover.
struct Work {
    additions: Beyond,
    removals: Beyond,
}

impl Work {
    fn all(&self) -> impl Iterator<Item = &Arc<Batch>> {
        self.additions.all().chain(self.removals.all())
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

impl List {
    /// Signs what the round has to, and returns the releases. It fails if a shared store is out.
    pub fn sign(&self, round: Round, clock: Clock<'_>) -> Result<Vec<Publication>> {
        self.sign_by(&self.machine, round, Purpose::Changes, clock)
    }

    /// As [`Self::sign`], going by what this machine last saw of a shared store. It signs only additions.
    pub fn sign_alone(&self, round: Round, clock: Clock<'_>) -> Result<Vec<Publication>> {
        self.sign_by(&self.machine.without_store(), round, Purpose::Changes, clock)
    }

    pub(super) fn sign_by(
        &self,
        machine: &Machine,
        round: Round,
        purpose: Purpose,
        clock: Clock<'_>,
    ) -> Result<Vec<Publication>> {
        // The operator also answers for what a lost machine has signed alone, so that devices stop waiting for that.
        let consent = Consent { overrule: purpose == Purpose::Resuming, ..Consent::default() };
        let machine = &Machine { consent, ..machine.clone() };
        let (mut made, now_s) = (Vec::new(), clock().unix_ms() as u64 / 1000);
        let may_call = round == Round::Routine && machine.stores.shared().is_some();
        let mut is_restore_harmless = purpose != Purpose::Changes;
        for lost_races in 0..MOST_RACES {
            // A base may take long to make, so urgent changes wait for that only if they have made it start again.
            let mut turn = (round == Round::Urgent || lost_races > 0).then(|| locked(&self.signing.urgent_turn));
            // The log is read second, so that it has whatever the state's releases were made from.
            let mut ledger = self.fresh_ledger(machine)?;
            if may_call && !is_restore_harmless && self.standing(&ledger).is_restored() {
                drop(turn.take());
                // A standby answers once it has given the store all that it has signed.
                is_restore_harmless = roll_call::silent(machine)?.is_empty();
                ledger = self.fresh_ledger(machine)?;
            }
            if purpose == Purpose::Changes && !standing::is_list(&ledger, &self.name) {
                return Err(ListRefusal::Missing.of(&self.name));
            }
            self.download_by(machine)?;
            if let Some(store) = machine.stores.shared() {
                self.upload_to(store)?;
            }
            let mut standing = self.standing(&ledger);
            let part = if round == Round::Urgent { &mut standing.urgent } else { &mut standing.base };
            part.is_unsettled |= purpose != Purpose::Changes;
            let (tallies, doubt, work) = self.survey(&standing, round, machine.stores.is_cut_off, is_restore_harmless);
            let mut attempt =
                Attempt { list: self, machine, standing, doubt, tallies, work, clock, now_s, made: &mut made };
            let outcome = match round {
                Round::Urgent => attempt.sign_urgent_part(),
                Round::Routine => attempt.sign_base(|| drop(turn.take())),
            };
            drop(turn);
            match outcome {
                Err(IssuerError::List(_, ListRefusal::Overtaken)) => {}
                Ok(Then::DemandBase) => return self.demand_base(machine, clock, made),
                Ok(Then::Done) => return Ok(made),
                Err(error) => return Err(error),
            }
        }
        Err(outrun(machine))
    }

    /// Tells the devices that lack the newest base so.
    fn demand_base(&self, machine: &Machine, clock: Clock<'_>, mut made: Vec<Publication>) -> Result<Vec<Publication>> {
        let _turn = locked(&self.signing.urgent_turn);
        for _ in 0..MOST_RACES {
            let ledger = self.fresh_ledger(machine)?;
            let standing = self.standing(&ledger);
            let Some(file) = self.editor(machine, &standing, false)?.ok().and_then(|mut it| it.demand_base()) else {
                return Ok(made);
            };
            let part = ListPart::new(&ledger, standing.urgent.class, file, standing.urgent.coverage.cloned(), None);
            match self.publish(machine, standing.urgent.class, part, true, clock) {
                Err(IssuerError::List(_, ListRefusal::Overtaken)) => {}
                published => return published.map(|it| made.push(it)).map(|()| made),
            }
        }
        Err(outrun(machine))
    }

    pub(super) fn standing<'a>(&'a self, ledger: &'a Ledger) -> Standing<'a> {
        let mut standing = Standing::of(ledger, &self.name, &self.urgent_part);
        for part in [&mut standing.base, &mut standing.urgent] {
            // After a restore of the directory, only the spare knows of the last release, and nobody can be sent that.
            part.is_unsettled |= status::lacks_payloads(&self.machine, ledger, part.class).unwrap_or(false);
        }
        standing
    }

    fn survey(
        &self,
        standing: &Standing<'_>,
        round: Round,
        is_cut_off: bool,
        is_restore_harmless: bool,
    ) -> (Tallies, Option<Doubt>, Work) {
        let book = locked(&self.book);
        let doubt = standing.doubt(&book, is_cut_off, is_restore_harmless);
        let coverage = if round == Round::Urgent { standing.urgent.coverage } else { standing.base.coverage };
        let beyond = |is_addition: bool| {
            let covered = coverage.map(|it| if is_addition { &it.additions } else { &it.removals });
            let mut beyond = match covered {
                Some(covered) => book.beyond(covered),
                None => Beyond { later: Vec::new(), doubtful: book.batches.clone() },
            };
            let counts = |batch: &Arc<Batch>| {
                batch.is_addition() == is_addition && (round == Round::Routine || batch.head.order.pace == Pace::Urgent)
            };
            [&mut beyond.later, &mut beyond.doubtful].into_iter().for_each(|batches| batches.retain(counts));
            beyond
        };
        (book.tallies(), doubt, Work { additions: beyond(true), removals: beyond(false) })
    }

    /// What the round would have to sign, by this machine's copy of the state. It sends nothing.
    pub fn backlog(&self, round: Round, is_cut_off: bool) -> Result<Backlog> {
        let ledger = self.ledger()?;
        if !standing::is_list(&ledger, &self.name) {
            return Err(ListRefusal::Missing.of(&self.name));
        }
        let standing = self.standing(&ledger);
        let (_, doubt, work) = self.survey(&standing, round, is_cut_off, false);
        let part = if round == Round::Urgent { &standing.urgent } else { &standing.base };
        let is_unsettled = part.is_unsettled || part.coverage.is_none();
        let queues = Backlog::queues(work.all().filter(|it| it.is_addition() || doubt.is_none()), self.machine_id);
        let changes = work.all().map(|batch| batch.count).sum();
        Ok(Backlog { changes, doubt, queues, is_unsettled, issued: part.issued() })
    }

    /// Whether the round has signed its share of the additions that `seen` includes, or else of the removals.
    pub fn has_signed(&self, round: Round, seen: &Seen, additions: bool) -> Result<bool> {
        let ledger = self.ledger()?;
        let (_, _, work) = self.survey(&self.standing(&ledger), round, false, false);
        let waiting = if additions { work.additions } else { work.removals };
        let is_in_force = [&self.name, &self.urgent_part].iter().all(|part| ledger.in_force(part).is_some());
        Ok(is_in_force && !waiting.all().any(|batch| seen.includes(batch.head.stream, batch.head.stamp)))
    }

    /// Reads the newest signed files, so that the next urgent change does not wait for that.
    pub fn prepare(&self, is_cut_off: bool) -> Result<()> {
        let machine = if is_cut_off { &self.machine.without_store() } else { &self.machine };
        drop(self.members());
        self.editor(machine, &self.standing(&*self.ledger()?), false).map(drop)
    }

    /// The parts' own files, or else as many of them as can be had. With `any_base`, one that is at hand will do.
    pub(super) fn editor(
        &self,
        machine: &Machine,
        Standing { base, urgent, ledger, .. }: &Standing<'_>,
        any_base: bool,
    ) -> Result<std::result::Result<Editor, [Option<Bytes>; 2]>> {
        let cached = locked(&self.signing.editor).clone();
        let base_hash = cached.as_ref().filter(|_| any_base).map(|([hash, _], _)| *hash).or(base.sha256());
        let hashes = base_hash.zip(urgent.sha256()).map(<[Hash; 2]>::from);
        if let Some((_, editor)) = cached.as_ref().filter(|(cached, _)| Some(*cached) == hashes) {
            return Ok(Ok(editor.clone()));
        }
        let read = |part: &Part<'_>, hash: Option<Hash>, place: usize| {
            if let Some((_, editor)) = cached.as_ref().filter(|(cached, _)| Some(cached[place]) == hash) {
                return Ok(Some([&editor.files().base, &editor.files().urgent][place].clone()));
            }
            let Some((entry, own)) = part.own else { return Ok(None) };
            let shelf = Shelf::of_newest(&machine.stores, part.class, Some(entry));
            let file = build::bundle_of(own, &shelf);
            shelf.check()?;
            // A later release may have swept the files away.
            let is_replaced = || Ok::<_, IssuerError>(machine.look()?.own(part.class) != ledger.own(part.class));
            if file.is_none() && is_replaced()? { Err(ListRefusal::Overtaken.of(&self.name)) } else { Ok(file) }
        };
        let files = [read(base, base_hash, 0)?, read(urgent, urgent.sha256(), 1)?];
        let ([Some(base), Some(urgent)], Some(hashes)) = (files.clone(), hashes) else { return Ok(Err(files)) };
        // Only a thief signs what does not parse, and both files are then made again.
        let Ok(editor) = Editor::open(Files { base, urgent }) else { return Ok(Err([None, None])) };
        *locked(&self.signing.editor) = Some((hashes, editor.clone()));
        Ok(Ok(editor))
    }

    fn publish(
        &self,
        machine: &Machine,
        class: &ClassName,
        part: ListPart,
        urgent: bool,
        clock: Clock<'_>,
    ) -> Result<Publication> {
        let machine = &Machine { log_note: part.note.clone(), ..machine.clone() };
        let decision = Decision { content: Content::List(part.into()), urgent, now: clock() };
        publish::decide(machine, &publish::list::start(machine, class), &decision, &|_| ())
    }
}

fn outrun(machine: &Machine) -> IssuerError {
    IssuerError::Unavailable { address: machine.stores.main().address(), cause: OUTRUN.into() }
}

/// What a release is for. All but the last are of the urgent part.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Kind {
    Additions,
    UrgentChanges,
    /// It drops old entries, or those that the next base removes.
    Upkeep,
    Base,
}

enum Then {
    Done,
    DemandBase,
}

impl Attempt<'_> {
    /// What a part covers once the work is signed.
    fn coverage(&self, part: &Part<'_>) -> Coverage {
        let old = || part.coverage.map(|old| old.removals.clone()).unwrap_or_default();
        let removals = if self.doubt.is_some() { old() } else { self.tallies.clone() };
        Coverage { era: self.standing.era, additions: self.tallies.clone(), removals }
    }

    fn known(&self) -> Known {
        let Known { resumes, tallies } = &self.standing.known;
        Known { resumes: *resumes, tallies: locked(&self.list.book).without_losses(self.tallies.clone(), tallies) }
    }

    /// The ids that the work removes. An addition that this machine lacks may have listed one again.
    fn removed(&self) -> Vec<Id> {
        self.list.those_that_are(false, self.work.removals.all().filter(|_| self.doubt.is_none()))
    }

    /// Whether there is nothing to sign for `part`. While there is a doubt, only an addition is worth a release.
    fn is_idle(&self, part: &Part<'_>) -> bool {
        match self.doubt {
            Some(_) => self.work.additions.all().next().is_none(),
            None => self.work.all().next().is_none() && !part.is_unsettled && part.coverage.is_some(),
        }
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

    fn sign_urgent_part(&mut self) -> Result<Then> {
        let (Self { list, work, .. }, part) = (&*self, &self.standing.urgent);
        let is_unsettled = part.is_unsettled && self.doubt.is_none();
        if self.is_idle(part) {
            return Ok(Then::Done);
        }
        let (mut added, removed) = (list.those_that_are(true, work.additions.later.iter()), self.removed());
        let any_base = removed.is_empty() && work.additions.doubtful.is_empty();
        let opened = list.editor(self.machine, &self.standing, any_base)?;
        let is_whole = opened.is_ok();
        let mut editor = opened.unwrap_or_else(|files| {
            let present = files[0].clone().and_then(|base| ListFile::open(base.into()).ok());
            self.mended(files, || list::create([], 0).base, present.map_or(self.now_s, |base| base.mark()))
        });
        let doubtful = list.those_that_are(true, work.additions.doubtful.iter());
        added.extend(doubtful.into_iter().filter(|id| !editor.contains(id)));
        let removed = Vec::from_iter(removed.into_iter().filter(|id| !is_whole || editor.contains(id)));
        editor.urgent(&added, &removed);

        let (file, coverage) = (editor.files().urgent.clone(), self.coverage(part));
        let hash = sha256(&file);
        if Some(hash) == part.sha256() && !is_unsettled {
            return self.cover(part, &coverage, &hash).map(|()| Then::Done);
        }
        let kind = if removed.is_empty() { Kind::Additions } else { Kind::UrgentChanges };
        self.publish(kind, file, Some(coverage))?;
        let mut cached = locked(&self.list.signing.editor);
        let has_same_base = |(_, old): &&mut (_, Editor)| old.files().base.as_ptr() == editor.files().base.as_ptr();
        if let Some((hashes, old)) = cached.as_mut().filter(has_same_base) {
            (hashes[1], *old) = (hash, editor);
        }
        Ok(Then::Done)
    }

    /// `free_urgent_part` is called once that needs nothing more.
    fn sign_base(&mut self, free_urgent_part: impl FnOnce()) -> Result<Then> {
        let (Self { list, work, doubt, .. }, Standing { base, urgent, .. }) = (&*self, &self.standing);
        let is_unsettled = base.is_unsettled && doubt.is_none();
        // A base would replace one that devices may have with more in it.
        if self.is_idle(base) || *doubt == Some(Doubt::Restored) {
            return Ok(Then::Done);
        }
        let opened = list.editor(self.machine, &self.standing, false)?;
        let is_new = matches!(opened, Err([None, _]));
        if let Some(doubt) = doubt.filter(|_| is_new) {
            return Err(ListRefusal::Unmendable(doubt).of(&list.name));
        }
        let new_base = || list::create(list.ids(), self.now_s).base;
        let mut editor = opened.unwrap_or_else(|files| self.mended(files, new_base, self.now_s));
        let (mut added, mut removed) = (Vec::new(), self.removed());
        if !is_new {
            added = list.those_that_are(true, work.additions.all());
        }
        // Without a coverage the files may have ids that the log never had. Only one that was made whole has none.
        let is_compared = base.coverage.is_none() && doubt.is_none();
        if is_compared && base.own.or(urgent.own).is_some() {
            removed.extend(editor.ids().filter(|id| !list.has(id)));
        }
        let is_bulk = |batch: &Arc<Batch>| batch.head.order.pace == Pace::Bulk;
        let has_bulk = work.additions.later.iter().any(is_bulk);
        editor.routine(&added, &removed, self.now_s);

        let (files, urgent_coverage) = (editor.files().clone(), urgent.coverage.cloned());
        let (hashes, old) = ([sha256(&files.base), sha256(&files.urgent)], [base.sha256(), urgent.sha256()]);
        let coverage = Some(self.coverage(base)).filter(|_| base.coverage.is_some() || is_compared);
        // The base's coverage says that both files are done, so the urgent one goes first. A new list has no devices
        // to mislead, and exists from its base on.
        let is_first = base.own.is_none();
        if Some(hashes[1]) != old[1] && !is_first {
            self.publish(Kind::Upkeep, files.urgent.clone(), urgent_coverage)?;
        }
        free_urgent_part();
        if Some(hashes[0]) != old[0] || is_unsettled {
            self.publish(Kind::Base, files.base, coverage.clone())?;
        } else if let Some(coverage) = &coverage {
            self.cover(&self.standing.base, coverage, &hashes[1])?;
        }
        if Some(hashes[1]) != old[1] && is_first {
            self.publish(Kind::Additions, files.urgent, coverage)?;
        }
        *locked(&self.list.signing.editor) = Some((hashes, editor));
        Ok(if has_bulk { Then::DemandBase } else { Then::Done })
    }

    fn publish(&mut self, kind: Kind, file: Bytes, coverage: Option<Coverage>) -> Result<()> {
        let Standing { ledger, base, urgent, .. } = &self.standing;
        let part = if kind == Kind::Base { base } else { urgent };
        let note = self.work.note().filter(|_| kind != Kind::Upkeep);
        let may_clear = matches!(kind, Kind::UrgentChanges | Kind::Upkeep);
        let beside = may_clear.then(|| standing::coverage(ledger, base.class).cloned());
        // A device that has the other side's urgent release takes only an urgent one.
        let is_urgent = kind != Kind::Base && (kind != Kind::Upkeep || part.is_unsettled);
        let new = ListPart { note, beside, ..ListPart::new(ledger, part.class, file, coverage, Some(self.known())) };
        self.made.push(self.list.publish(self.machine, part.class, new, is_urgent, self.clock)?);
        Ok(())
    }

    /// Notes that a part needs no change for the work.
    fn cover(&self, part: &Part<'_>, coverage: &Coverage, urgent_hash: &Hash) -> Result<()> {
        let Some(hash) = part.sha256() else { return Ok(()) };
        let Standing { base, urgent, .. } = &self.standing;
        let cover = |state: &mut State| {
            // An urgent release that has come in between may have cleared an id which the base only seemed to list.
            let own = |ledger: &Ledger| ledger.own(urgent.class).map(|(_, own)| own.sha256);
            if part.class == base.class && own(&self.machine.verify(state.clone())?) != Some(*urgent_hash) {
                return Err(ListRefusal::Overtaken.of(part.class));
            }
            state.cover(part.class, &hash, Some(coverage), Some(&self.known()));
            Ok(())
        };
        self.machine.transact(cover).map_err(IssuerError::into_cause)
    }
}
