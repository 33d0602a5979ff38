//! Bringing a list's two classes up to its log.
//!
//! The state says which batches each signed file covers, so a signer needs no memory of its own. It edits the file that
//! has won, and commits only if no other release has come in between. After a conflict the loser's changes are simply
//! not covered, and are signed again.

use std::sync::{Arc, Mutex};

use driftcast_format::{Bytes, Version};
use driftcast_patch::list::{Editor, Files};
use driftcast_store::locked;

use super::attempt::{Attempt, Then, Work};
use super::batch::Batch;
use super::book::{Beyond, Tallies};
use super::overheard::Overheard;
use super::standing::{self, Part, Standing};
use super::{Backlog, Clock, Doubt, List, ListRefusal, Pace, Round, Seen};
use crate::error::OUTRUN;
use crate::replica::ledger::Ledger;
use crate::replica::machine::Machine;
use crate::replica::shelf::Shelf;
use crate::replica::{roll_call, status};
use crate::{Consent, IssuerError, Publication, Result, build};

/// Each lost race is another machine's release, which mostly has this one's changes too.
const MOST_RACES: usize = 20;

pub(super) type Hash = [u8; 32];

/// What the threads that sign one list share.
#[derive(Default)]
pub(super) struct Shared {
    /// The files that were last read or signed, with the hashes of the base and the urgent part.
    pub editor: Mutex<Option<([Hash; 2], Editor)>>,
    pub overheard: Mutex<Overheard>,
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
        let (mut made, now_s) = (Vec::new(), clock().unix_ms() as u64 / 1000);
        let may_call = round == Round::Routine && machine.stores.shared().is_some();
        let (mut is_restore_harmless, mut has_bulk) = (purpose != Purpose::Changes, false);
        for tries in 0..MOST_RACES {
            // A base may take long to make, so urgent changes wait for that only if they have made it start again.
            let mut turn = (round == Round::Urgent || tries > 0).then(|| locked(&self.signing.urgent_turn));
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
            // What is signed must outlive a loss, even if its writer failed before it had a second copy.
            match machine.stores.shared() {
                Some(store) => self.upload_to(store)?,
                None => locked(&self.folders).mend(&self.book)?,
            }
            let mut standing = self.standing(&ledger);
            standing.awaits_replaced &= purpose == Purpose::Changes;
            let part = if round == Round::Urgent { &mut standing.urgent } else { &mut standing.base };
            part.is_unsettled |= purpose != Purpose::Changes;
            let (tallies, doubt, work) = self.survey(&standing, round, machine.stores.is_cut_off, is_restore_harmless);
            // Both parts take the mark for small devices from the base, whichever machine signs them.
            let small = machine
                .consent
                .small
                .filter(|_| purpose == Purpose::Making)
                .or(standing.base.own.map(|(_, own)| own.is_small));
            // The operator also answers for what a lost machine has signed alone, so that devices stop waiting for that.
            let consent = Consent { overrule: purpose == Purpose::Resuming, small, ..Consent::default() };
            let machine = &Machine { consent, ..machine.clone() };
            let mut attempt =
                Attempt { list: self, machine, standing, doubt, tallies, work, clock, now_s, made: &mut made };
            let outcome = match round {
                _ if has_bulk => attempt.demand_base(),
                Round::Urgent => attempt.sign_urgent_part(),
                Round::Routine if machine.stores.is_cut_off => attempt.sign_additions_apart(|| drop(turn.take())),
                Round::Routine => attempt.sign_base(|| drop(turn.take())),
            };
            match outcome {
                Err(IssuerError::List(_, ListRefusal::Overtaken)) => {}
                Ok(Then::DemandBase) => has_bulk = true,
                Ok(Then::Done) => return Ok(made),
                Err(error) => return Err(error),
            }
        }
        Err(IssuerError::Unavailable { address: machine.stores.main().address(), cause: OUTRUN.into() })
    }

    pub(super) fn standing<'a>(&'a self, ledger: &'a Ledger) -> Standing<'a> {
        let mut standing = Standing::of(ledger, &self.name, &self.urgent_part);
        for part in [&mut standing.base, &mut standing.urgent] {
            // After a restore of the directory, only the spare knows of the last release, and nobody can be sent that.
            part.is_unsettled |= status::lacks_payloads(&self.machine, ledger, part.class).unwrap_or(false);
        }
        let hashes = standing.base.sha256().zip(standing.urgent.sha256()).map(<[Hash; 2]>::from);
        let is_wanted = |(read, editor): &(_, Editor)| Some(*read) == hashes && !editor.is_complete();
        standing.base.is_unsettled |= locked(&self.signing.editor).as_ref().is_some_and(is_wanted);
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
        let is_unsettled = part.is_unsettled || part.needs_check();
        let queues = Backlog::queues(work.all().filter(|it| it.is_addition() || doubt.is_none()), self.machine_id);
        let changes = work.all().map(|batch| batch.count).sum();
        let issued = part.issued().max(if is_cut_off { &standing.urgent } else { part }.issued());
        let is_unsettled = (is_unsettled && !is_cut_off) || (round == Round::Urgent && self.is_displaced(&standing));
        Ok(Backlog {
            changes,
            doubt,
            is_awaited: ledger.state.roll.has(self.machine.id()),
            queues,
            is_unsettled,
            issued,
        })
    }

    /// Whether the round has signed its share of the additions that `seen` includes, or else of the removals.
    pub fn has_signed(&self, round: Round, seen: &Seen, additions: bool) -> Result<bool> {
        let ledger = self.ledger()?;
        let (_, _, work) = self.survey(&self.standing(&ledger), round, false, false);
        let waiting = if additions { work.additions } else { work.removals };
        let is_in_force = [&self.name, &self.urgent_part].iter().all(|part| ledger.in_force(part).is_some());
        Ok(is_in_force && !waiting.all().any(|batch| seen.includes(batch.head.stream, batch.head.stamp)))
    }

    /// The version of the round's last release, which `fleet wait` takes.
    pub fn version(&self, round: Round) -> Result<Option<Version>> {
        let class = if round == Round::Urgent { &self.urgent_part } else { &self.name };
        Ok(self.ledger()?.own(class).map(|(_, own)| own.version))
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
}
