//! One of the issuer's machines, and how it reads and changes the state: optimistic transactions over the store's head.
//!
//! A change reads the head, merges this machine's spare into it, and swaps the result in; if another writer came first,
//! it starts again. The spare is written after the swap. With a directory as the store, nothing is acknowledged or sent
//! before that, since only the spare would outlive a restored backup, so its files get their room first. A machine that
//! is cut off from its shared store swaps its spare instead.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use driftcast_format::statement::{PublicKey, Release, Trust};
use driftcast_format::{ClassName, Timestamp, Version, sha256};
use driftcast_store::Disk;

use super::attestation::Note;
use super::ledger::{Ledger, is_delegated};
use super::precedence::{Precedence, Work};
use super::restores::SetBack;
use super::shelf::Shelf;
use super::state::{State, statements};
use super::stores::Stores;
use super::turn::{Turn, Whom};
use super::{arrivals, format1, format2, hearing, log, spare, trust_file, upkeep};
use crate::clock::Moment;
use crate::error::{At, OUTRUN};
use crate::files::{self, Found};
use crate::history::{MachineId, Stripe};
use crate::keys::Keyring;
use crate::secrets::Secrecy;
use crate::store::{Head, Store};
use crate::tenure::Tenure;
use crate::{Consent, IssuerError, Paths, Result};

/// A write may fail for want of a reply, so it is tried again, after a look at whether it was made.
const MAX_FAILED_WRITES: u32 = 3;
/// Each lost race is another writer's success, so only a faulty store or a very slow line comes near this.
const MAX_LOST_RACES: u32 = 200;
/// S3 refuses a machine whose clock is further off than 15 minutes.
const MAX_SKEW_CS: u64 = 90_000;

#[derive(Clone)]
pub(crate) struct Machine {
    pub disk: Arc<dyn Disk>,
    pub paths: Paths,
    /// The fleet's smallest frame.
    pub mtu: usize,
    pub stores: Stores,
    /// What the log calls it.
    pub name: Option<String>,
    /// The operator's reason for whatever it logs.
    pub log_note: Option<Note>,
    pub consent: Consent,
    pub secrecy: Secrecy,
    /// How long an urgent decision may go on losing races for the head.
    pub race_limit: Option<Duration>,
    /// Whether a standby did not answer the call that came before this decision.
    pub misses_standby: bool,
    /// Whether a read leaves every file as it is, even one of an earlier format.
    pub only_looks: bool,
    /// Tells the restores that this run of the program finds from those that others do.
    pub run: u64,
}

/// The state, and the replicas that it was merged from.
struct Reading {
    state: State,
    head: Option<Head>,
    /// What the store held.
    stored: Option<State>,
    /// What the spare held.
    kept: Option<State>,
    /// Whether the spare is the file that this machine wrote, and the directory has not gone on without it.
    is_spare_sound: bool,
    /// Whether both of its copies are also up to date in every other respect.
    is_spare_whole: bool,
    /// Whether it was read from files of format 1.
    is_migrated: bool,
}

/// How a write ended, if that is certain.
enum Write {
    /// Another writer came first.
    Lost,
    /// The spare could not take it, and nothing was changed.
    Refused(IssuerError),
    /// The store has it.
    Stored,
    /// The spare has it, and so has the store unless the machine is cut off.
    Recorded,
}

impl Machine {
    pub fn without_store(&self) -> Self {
        Self { stores: self.stores.without_shared(), ..self.clone() }
    }

    /// Applies `change` to the state and commits it. `change` runs again after every write that was not certainly
    /// made, so it must change nothing once it finds its own work.
    pub fn transact<T>(&self, change: impl FnMut(&mut State) -> Result<T>) -> Result<T> {
        self.commit(Work::Upkeep, change)
    }

    /// As [`Self::transact`], for a change that must outlive a restore of a shared store, so that a full spare refuses
    /// it. A runner need not be able to keep a spare at all.
    pub fn transact_with_spare<T>(&self, is_urgent: bool, change: impl FnMut(&mut State) -> Result<T>) -> Result<T> {
        self.commit(if is_urgent { Work::Urgent } else { Work::Routine }, change)
    }

    fn commit<T>(&self, work: Work, mut change: impl FnMut(&mut State) -> Result<T>) -> Result<T> {
        let (needs_room, mut precedence, mut first_loss) =
            (work != Work::Upkeep, Precedence::new(work), None::<Moment>);
        let (mut failed_writes, mut has_written, mut turn) = (0, false, None);
        for lost_races in 0..=MAX_LOST_RACES {
            // One whose uploads hang would only hold up the others.
            precedence.claim(self, lost_races - failed_writes);
            let unfinished =
                |error, has_written| if has_written { IssuerError::Unfinished(Box::new(error)) } else { error };
            let reading = self.gather_to_write().map_err(|error| unfinished(error, has_written))?;
            let mut state = reading.state.clone();
            let outcome = match change(&mut state) {
                Err(error) if self.has_rotated_past(&error) => continue,
                outcome => outcome?,
            };
            // Only before the first swap: on a slow disk the check takes long enough to lose every race.
            if needs_room
                && !has_written
                && self.stores.shared().is_some()
                && state != reading.state
                && let Some(error) = self.check_spare(&state).err().filter(IssuerError::is_full_disk)
            {
                return Err(error);
            }
            if state != reading.state {
                let is_late = first_loss.zip(self.race_limit).is_some_and(|(lost, limit)| lost.elapsed() > limit);
                if lost_races == MAX_LOST_RACES || (is_late && work == Work::Urgent) {
                    // The caller may go on without the store, and then goes by the spare.
                    let _ = self.record(&reading.state);
                    break;
                }
                precedence.give(self, &reading.state);
                has_written = true;
            }
            let is_recorded = |state: &State| reading.is_spare_sound && reading.kept.as_ref() == Some(state);
            match self.write(&reading, &mut state, &mut turn) {
                Ok(Write::Recorded) => return Ok(outcome),
                Ok(Write::Stored) => {}
                Ok(Write::Lost) => {
                    first_loss.get_or_insert_with(Moment::now);
                    continue;
                }
                // A directory that has no room for what its spare already holds loses nothing.
                Ok(Write::Refused(_)) | Err(_) if self.stores.shared().is_none() && is_recorded(&state) => {}
                Ok(Write::Refused(error)) => return Err(error),
                Err(IssuerError::Unavailable { .. }) if failed_writes + 1 < MAX_FAILED_WRITES => {
                    failed_writes += 1;
                    continue;
                }
                Err(error @ IssuerError::NoConditionalWrites(_)) => return Err(error),
                Err(error) => return Err(unfinished(error, has_written)),
            }
            let is_recorded = self.stores.is_cut_off || (reading.is_spare_whole && is_recorded(&state));
            return match if is_recorded { Ok(()) } else { self.record(&state) } {
                Err(error) if self.stores.shared().is_none() || (needs_room && error.is_full_disk()) => {
                    Err(unfinished(error, has_written))
                }
                _ => Ok(outcome),
            };
        }
        Err(IssuerError::Unavailable { address: self.stores.main().address(), cause: OUTRUN.into() })
    }

    /// As [`Self::transact`], for a change that saves no other file. The spare alone is a full record of that, so a
    /// directory that has no room does not stop it.
    pub fn note<T>(&self, mut change: impl FnMut(&mut State) -> Result<T>) -> Result<T> {
        let mut changed = None;
        let committed = self.transact(|state| {
            changed = None;
            changed = Some((change(state)?, state.clone()));
            Ok(())
        });
        match (committed.map_err(IssuerError::into_cause), changed) {
            (Ok(()), Some((outcome, _))) => Ok(outcome),
            (Err(IssuerError::Io { .. }), Some((outcome, state))) if self.stores.remote.is_none() => {
                self.record(&state).map(|()| outcome)
            }
            (committed, _) => Err(committed.expect_err("a change that was committed has run")),
        }
    }

    /// Whether a key is missing from an epoch that has ended since the state was read. A rotation removes the old keys.
    pub fn has_rotated_past(&self, error: &IssuerError) -> bool {
        let IssuerError::NoKey { epoch, .. } = error else { return false };
        self.cached().and_then(|state| self.trust_of(&state)).is_ok_and(|trust| trust.epoch() > *epoch)
    }

    /// The state, brought up to date everywhere. If it cannot be, nothing may be signed.
    pub fn ledger(&self) -> Result<Ledger> {
        let ledger = self.verify(self.transact(|state| Ok(state.clone()))?)?;
        // Whoever next reads the state tries again, and `Issuer::finish` reports it.
        let _ = self.hand_out(&ledger);
        Ok(ledger)
    }

    /// The state for showing and sending, which a full disk does not prevent.
    pub fn read(&self) -> Result<Ledger> {
        if self.stores.is_cut_off || self.only_looks {
            return self.verify(self.gather()?.state);
        }
        match self.ledger() {
            Err(IssuerError::Io { .. }) => {}
            ledger => return ledger,
        }
        let Reading { state, kept, is_spare_sound, .. } = self.gather()?;
        let is_last_resort = |spare: &State| is_spare_sound && self.stores.remote.is_none() && !spare.roots.is_empty();
        let Some(spare) = kept.filter(is_last_resort) else { return self.verify(state) };
        let (whole, kept) = (self.verify(state.clone())?, self.verify(State { log: state.log, ..spare })?);
        let own = whole.classes.keys().filter_map(|class| Some((class, whole.own(class)?)));
        let unsent = own.filter(|(class, own)| kept.own(class) != Some(own));
        Ok(Ledger { unsent: unsent.map(|(class, (_, own))| (class.clone(), own.version)).collect(), ..kept })
    }

    /// The state, with nothing written.
    pub fn look(&self) -> Result<Ledger> {
        Self { only_looks: true, ..self.clone() }.read()
    }

    /// The state, and what a shared store has of it. The spare learns of it, and nothing else changes.
    pub fn first_read(&self) -> Result<(State, Option<State>)> {
        let reading = self.gather()?;
        if self.stores.shared().is_some() && reading.kept.as_ref() != Some(&reading.state) {
            // A publication that is refused for what it had not seen can then be run again.
            let _ = self.record(&reading.state);
        }
        Ok((reading.state, self.stores.shared().and(reading.stored)))
    }

    /// A time that has surely come, by a shared store's clock. It is at most [`MAX_SKEW_CS`] after `now`, since the
    /// store would refuse a machine that was further behind.
    pub fn surely_past(&self, now: Timestamp) -> Option<Timestamp> {
        let earliest_us = self.stores.shared()?.clock()?.at(Moment::now()).earliest_us;
        Some(Timestamp::from_unix_ms((earliest_us / 1000) as i64).min(Timestamp(now.0 + MAX_SKEW_CS)))
    }

    /// The latest time that a shared store's clock can show, once it has answered. No statement is dated after it.
    pub fn store_time(&self) -> Option<Timestamp> {
        let latest_us = self.stores.shared()?.clock()?.at(Moment::now()).latest_us;
        Some(Timestamp::from_unix_ms((latest_us / 1000) as i64))
    }

    pub fn stripe(&self, state: &State) -> Stripe {
        match (&self.stores.remote, self.stores.is_cut_off) {
            (None, _) => Stripe::Only,
            (Some(_), false) => Stripe::Shared,
            (Some(_), true) => Stripe::Apart(state.stripes.of(self.id())),
        }
    }

    /// The version of a decision that `key` signs, from `lowest` on. The signers of a delegated class may not have heard
    /// each other, so each key keeps to a stripe of its own.
    pub fn version_from(&self, ledger: &Ledger, class: &ClassName, key: PublicKey, lowest: Version) -> Option<Version> {
        let root = ledger.trust.root();
        let may_collide = is_delegated(root, class) && !self.stores.is_cut_off;
        let place = root.release_keys.iter().position(|listed| listed.key == key).filter(|_| may_collide);
        place.map_or_else(|| self.stripe(&ledger.state), Stripe::Signer).from(lowest)
    }

    /// Gives this machine a [stripe](Stripe) of versions in the shared store. A machine without a name is only being set
    /// up, and gets none.
    pub fn claim_stripe(&self, state: &mut State) {
        if self.name.is_some() && self.stores.shared().is_some() {
            state.stripes.claim(self.id(), |holder| state.roll.has(holder));
        }
    }

    /// Whether another machine may use the shared store, and so may have published without it.
    pub fn may_have_partner(&self, state: &State) -> bool {
        self.stores.remote.is_some() && !state.stripes.holders().eq([self.id()])
    }

    /// Whether the fleet may have a later decision than `release` that is unknown here.
    pub fn may_lack_successor(&self, ledger: &Ledger, release: &Release) -> bool {
        self.stores.is_cut_off
            || self.misses_standby
            || ledger.may_be_superseded(&release.class, release)
            || is_delegated(ledger.trust.root(), &release.class)
    }

    /// Tells this machine from others by its name and its directory's identity. Neither is enough alone, since
    /// containers may share a name, and cloned machines a directory.
    pub fn id(&self) -> MachineId {
        let directory = self.disk.identity(&self.paths.dir).ok().flatten();
        let hash = sha256(self.name.iter().chain(&directory).cloned().collect::<String>().as_bytes());
        std::array::from_fn(|place| hash[place])
    }

    /// This machine's own replica, which never waits for a shared store.
    pub fn cached(&self) -> Result<State> {
        Ok(self.without_store().gather()?.state)
    }

    pub fn verify(&self, state: State) -> Result<Ledger> {
        let trust = self.trust_of(&state)?;
        Ok(Ledger::new(state, trust))
    }

    pub fn trust_of(&self, state: &State) -> Result<Trust> {
        if state.roots.is_empty() {
            return Err(IssuerError::NoRoot(self.paths.trust()));
        }
        Ok(Trust::from_roots(statements(&state.roots))?)
    }

    /// As [`Self::gather`], with the spare's files under names that no sweep of the shared store can be about to
    /// remove.
    fn gather_to_write(&self) -> Result<Reading> {
        let mut reading = self.gather()?;
        if reading.is_migrated {
            // The spare is upgraded first, since a new catalog beside an old spare would pass for a restore.
            self.record(&reading.state)?;
            reading = self.gather()?;
        }
        let is_behind = reading.kept.as_ref().is_some_and(|kept| kept.generation < reading.state.generation);
        if is_behind && reading.is_spare_sound && self.stores.remote.is_none() {
            // A second crash would leave it two writes behind, like one that the directory has left.
            let _ = self.record(&reading.state);
        }
        if let (Some(_), Some(stored)) = (self.stores.shared(), &reading.stored) {
            upkeep::renumber(self, &mut reading.state, stored)?;
        }
        Ok(reading)
    }

    /// Reads the spare before the store, so a spare that is ahead shows a store that was set back, and not a race.
    fn gather(&self) -> Result<Reading> {
        let (disk, paths, stores) = (&*self.disk, &self.paths, &self.stores);
        let (spare, handed_out, own_head) = self.locked(|tenure| {
            let (spare, handed_out) =
                (spare::read(disk, paths)?, disk.read_if_present(&paths.trust()).at(paths.trust())?);
            let own_head = if stores.remote.is_none() { stores.local.head()? } else { None };
            tenure.check().at(&paths.dir).map(|()| (spare, handed_out, own_head))
        })?;
        let head = stores.shared().map_or(Ok(own_head), Store::head)?;
        let stored = read_head(head.as_ref(), stores.main())?;
        if let Found::Intact(State { moved_to: Some(address), .. }) = &stored {
            return Err(IssuerError::Moved(address.clone()));
        }

        let is_spare_lost = matches!(spare.state, Found::Nothing);
        let is_spare_sound = match (&spare.state, &stored) {
            (Found::Intact(kept), Found::Intact(stored)) if stores.remote.is_none() && kept.was_left_by(stored) => {
                false
            }
            (kept, _) => matches!(kept, Found::Intact(_)) && !spare.is_copy,
        };
        let (stored, kept, is_migrated) = match (stored, spare.state) {
            (Found::Intact(stored), kept) => (Some(stored), kept.intact(), false),
            _ if stores.shared().is_some() => return Err(IssuerError::NoState(stores.main().address())),
            (_, Found::Intact(kept)) => (None, Some(kept), false),
            (Found::Nothing, Found::Nothing) => (None, None, false),
            (catalog, kept) => {
                let [catalog, kept] = [catalog, kept].map(Found::format_1);
                (None, Some(format1::migrate(disk, paths, catalog.as_ref(), kept.as_ref())?), true)
            }
        };
        let mut state = match (stored.clone(), kept.clone()) {
            (Some(stored), Some(kept)) => stored.merge(kept, stores).ok_or_else(|| self.other_fleet())?,
            (stored, kept) => stored.or(kept).unwrap_or_default(),
        };
        state.drop_forgeries();
        // The trust file may be all that is left, or be a newer one that the operator put there.
        if let Some(file) = trust_file::parse(handed_out, paths)? {
            hearing::learn_from_file(&mut state, &file, &|| self.keyring(), paths)?;
        }
        // Only a spare can show that a shared store was set back, and one that is lost may have done so. So may the
        // original of a copy. A machine that confirms nothing, such as a runner, need not keep its spare.
        let is_restored = match &stores.remote {
            Some(_) => {
                ((is_spare_lost || spare.is_copy) && self.may_sign_heartbeats(&state)?)
                    || kept.as_ref().zip(stored.as_ref()).is_some_and(|(kept, stored)| kept.is_ahead_of(stored))
            }
            None => !is_spare_sound && !is_migrated,
        };
        if is_restored && !is_spare_sound {
            state.restores.notice_another(self.run);
        } else if is_restored {
            state.restores.notice();
        }
        if let (None, Some(kept)) = (&stores.remote, &kept) {
            for (class, decision) in kept.urgent_beyond(stored.as_ref()) {
                state.restores.note_set_back(class, SetBack { decision, has_older_catalog: stored.is_some() });
            }
        }
        let is_spare_whole = spare.is_whole && (stores.remote.is_none() || spare.address.is_some());
        Ok(Reading { state, head, stored, kept, is_spare_sound, is_spare_whole, is_migrated })
    }

    /// Whether this machine has the heartbeat key. Without a root there is no telling which key that is, so it may.
    fn may_sign_heartbeats(&self, state: &State) -> Result<bool> {
        Ok(state.roots.is_empty() || self.keyring()?.get(self.trust_of(state)?.root().heartbeat_key).is_some())
    }

    /// Swaps in `state`, unless it is there already. `turn` lasts over the retries.
    fn write(&self, reading: &Reading, state: &mut State, turn: &mut Option<Turn>) -> Result<Write> {
        if self.stores.is_cut_off {
            return self.locked(|tenure| {
                let is_unchanged = spare::read(&*self.disk, &self.paths)?.state.intact() == reading.kept;
                if is_unchanged && reading.kept.as_ref() != Some(state) {
                    self.write_spare(tenure, &reading.state, state, self.shared_address())?;
                }
                Ok(if is_unchanged { Write::Recorded } else { Write::Lost })
            });
        }
        if reading.stored.as_ref() == Some(state) {
            // A process that was killed may have left a rename that can be seen but is not durable.
            return self.disk.sync_dir(&self.paths.dir).at(&self.paths.dir).map(|()| Write::Stored);
        }
        let mut next = state.clone();
        if let (Some(shared), Some(stored)) = (self.stores.shared(), &reading.stored) {
            self.supply(shared, &reading.state, stored)?;
            arrivals::announce_in_store(self, stored, &mut next);
            self.claim_stripe(&mut next);
            if turn.is_none() && *state != (State { heartbeat: state.heartbeat, ..stored.clone() }) {
                *turn = Turn::ask(&self.stores, Whom::Heartbeats);
            }
        }
        if let Some(page) = next.log.turn_page() {
            // Racing writers turn the same page, and in a directory one must not replace it under the other.
            match self.stores.shared() {
                None => self.locked(|_| self.stores.save_page(page.clone()))?,
                Some(_) => self.stores.save_page(page)?,
            }
        }
        next.generation = next.generation.saturating_add(1);
        let Some(shared) = self.stores.shared() else {
            let written = self.locked(|tenure| self.write_here(tenure, reading, &next))?;
            if matches!(written, Write::Recorded) {
                *state = next;
            }
            return Ok(written);
        };
        let swapped = shared.swap(reading.head.as_ref(), next.to_bytes());
        let is_written = swapped.inspect_err(|_| self.stores.failed_swap.note())?;
        *state = next;
        Ok(if is_written { Write::Stored } else { Write::Lost })
    }

    /// Swaps `next` into the directory and the spare. Once the head has it, the change cannot be refused any more, so
    /// all that needs room comes first.
    fn write_here(&self, tenure: &Tenure<'_>, reading: &Reading, next: &State) -> Result<Write> {
        if self.stores.local.head()? != reading.head {
            return Ok(Write::Lost);
        }
        let drafted = self
            .next_spare(next)
            .and_then(|(_, merged, address)| Ok((spare::Draft::save(tenure, &self.paths, &merged, address)?, merged)));
        let (draft, merged) = match drafted {
            Ok(drafted) => drafted,
            Err(error) => return tenure.check().at(&self.paths.dir).map(|()| Write::Refused(error)),
        };
        arrivals::announce_here(self, tenure, &reading.state, next);
        self.stores.local.replace_head(tenure, next.to_bytes())?;
        draft.place()?;
        arrivals::date_here(self, tenure, &merged);
        Ok(Write::Recorded)
    }

    /// Uploads the files of what this machine knows and `stored` lacks, such as a release made during an outage.
    pub fn supply(&self, store: &dyn Store, known: &State, stored: &State) -> Result<()> {
        let (cache, mut lists) = (self.stores.without_shared(), BTreeSet::new());
        for (name, class) in &known.classes {
            let is_stored = |entry| stored.classes.get(name).is_some_and(|stored| stored.entries.contains(entry));
            for entry in class.entries.iter().filter(|entry| !entry.files.is_empty() && !is_stored(*entry)) {
                lists.extend(known.lists.of_part(name));
                let shelf = Shelf::open(&cache, &self.trust_of(known)?, name, Some(entry))?;
                // A store that refuses a listing must not keep a revocation out of it.
                shelf.restock(store, &shelf.listing(store).unwrap_or_default(), false)?;
            }
        }
        lists.into_iter().try_for_each(|list| crate::lists::lifecycle::supply(self, store, list))?;
        let pages: Vec<_> = stored.log.page_names().collect();
        cache.upload(store, known.log.page_names().filter(|page| !pages.contains(page)), |_, page| log::is_intact(page))
    }

    /// Fails if the spare has no room for `state`. The room cannot be held, since that takes the lock.
    fn check_spare(&self, state: &State) -> Result<()> {
        self.locked(|tenure| spare::Draft::save(tenure, &self.paths, state, self.shared_address()).map(drop))
    }

    /// Brings the spare up to `state`.
    pub fn record(&self, state: &State) -> Result<()> {
        self.locked(|tenure| {
            let (kept, merged, address) = self.next_spare(state)?;
            // A directory has had all of it already.
            self.write_spare(tenure, if self.stores.remote.is_some() { &kept } else { &merged }, &merged, address)
        })
    }

    /// What the spare holds, that merged with `state`, and the address to keep. The caller holds the directory's lock.
    fn next_spare(&self, state: &State) -> Result<(State, State, Option<String>)> {
        let spare = spare::read(&*self.disk, &self.paths)?;
        let kept = spare.state.intact();
        let mut merged = match kept.clone() {
            Some(kept) => state.clone().merge(kept, &self.stores.without_shared()).ok_or_else(|| self.other_fleet())?,
            None => state.clone(),
        };
        merged.drop_forgeries();
        Ok((kept.unwrap_or_default(), merged, spare.address.or(self.shared_address())))
    }

    /// Writes `state` to the spare. `held` is what the machine had before, so that only new decisions count as arriving
    /// now.
    fn write_spare(&self, tenure: &Tenure<'_>, held: &State, state: &State, address: Option<String>) -> Result<()> {
        arrivals::announce_here(self, tenure, held, state);
        spare::write(tenure, &self.paths, state, address)?;
        arrivals::date_here(self, tenure, state);
        Ok(())
    }

    /// Brings the trust file up to the ledger.
    pub fn hand_out(&self, ledger: &Ledger) -> Result<()> {
        Tenure::start_leasing(&*self.disk, &self.paths);
        self.locked(|tenure| {
            // Whoever committed a decision may have been killed before dating it.
            arrivals::date_here(self, tenure, &ledger.state);
            trust_file::update(tenure, &self.paths, ledger)
        })
    }

    /// Guards the spare, the trust file and a directory's head. It is never held while a shared store is asked.
    pub fn locked<T>(&self, work: impl FnMut(&Tenure<'_>) -> Result<T>) -> Result<T> {
        Tenure::run(&*self.disk, &self.paths, work)
    }

    pub fn lock_firmly(&self) -> Result<Tenure<'_>> {
        Tenure::firm(&*self.disk, &self.paths.dir)
    }

    pub fn keyring(&self) -> Result<Keyring> {
        Keyring::load(&*self.disk, &self.paths.keys())
    }

    pub fn shared_address(&self) -> Option<String> {
        self.stores.remote.as_ref().map(|store| store.address())
    }

    fn other_fleet(&self) -> IssuerError {
        IssuerError::OtherFleet(self.paths.floor.clone())
    }
}

pub(crate) fn read_head(head: Option<&Head>, store: &dyn Store) -> Result<Found<State>> {
    let path: PathBuf = Path::new(&store.address()).join("catalog");
    files::decode::<State, format2::State>(head.map(|head| &head.bytes), &path)
}
