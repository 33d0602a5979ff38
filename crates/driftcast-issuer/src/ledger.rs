//! Reading and changing the state: optimistic transactions over the store's head.
//!
//! A change reads the head, merges this machine's floor into it, and swaps the result in; if another writer came
//! first, it starts again. The floor is written after the swap. With a directory as the store, nothing is acknowledged
//! or sent before that, since only the floor would outlive a restored backup.

use std::collections::BTreeMap;

use driftcast_core::statement::{Release, RootBody, Trust, TrustFile, TrustFileError};
use driftcast_core::{Bytes, ClassName};
use driftcast_store::{Access, Lock, Wait};

use crate::error::At;
use crate::marks::{Heard, Mark, Source};
use crate::state::{self, Found, Signed, State};
use crate::store::{Head, Store};
use crate::{Issuer, IssuerError, Result, floor, format1};

/// A write may fail for want of a reply, so it is tried again, after a look at whether it was made.
const MAX_FAILED_WRITES: u32 = 3;
/// Each lost race is another writer's success, so only a faulty store comes near this.
const MAX_LOST_RACES: u32 = 200;

/// The state, with its statements verified.
pub(crate) struct Ledger {
    pub state: State,
    pub trust: Trust,
    pub releases: BTreeMap<ClassName, Release>,
    /// The releases that the floor has no room for. The state above is without them.
    pub unsent: BTreeMap<ClassName, Mark>,
}

/// The state, and what it was merged from.
struct Reading {
    state: State,
    head: Option<Head>,
    stored: Option<State>,
    /// What the floor holds, if that can be relied on.
    floor: Option<State>,
    is_floor_whole: bool,
}

impl Issuer {
    /// Applies `change` to the state and commits it. `change` runs again after every write that was not certainly
    /// made, so it must recognise its own work.
    pub(crate) fn transact<T>(&self, mut change: impl FnMut(&mut State) -> Result<T>) -> Result<T> {
        let (mut failed_writes, mut has_written) = (0, false);
        for _ in 0..MAX_LOST_RACES {
            let unfinished =
                |error, has_written| if has_written { IssuerError::Unfinished(Box::new(error)) } else { error };
            let reading = self.gather().map_err(|error| unfinished(error, has_written))?;
            let mut state = reading.state.clone();
            let outcome = change(&mut state)?;
            let is_changed = state != reading.state;
            has_written |= is_changed;
            match self.write(&reading, &mut state) {
                Ok(true) => {}
                Ok(false) => continue,
                // A directory that has no room for what its floor already holds loses nothing.
                Err(_) if !is_changed && self.shared().is_none() && reading.floor.as_ref() == Some(&state) => {}
                Err(IssuerError::Unavailable { .. }) if failed_writes + 1 < MAX_FAILED_WRITES => {
                    failed_writes += 1;
                    continue;
                }
                Err(error @ IssuerError::NoConditionalWrites(_)) => return Err(error),
                Err(error) => return Err(unfinished(error, has_written)),
            }
            let is_recorded =
                reading.is_floor_whole && reading.floor.is_some_and(|floor| says_the_same(&floor, &state));
            match (if is_recorded { Ok(()) } else { self.record(&state) }, self.shared()) {
                (Err(error), None) => return Err(unfinished(error, has_written)),
                _ => return Ok(outcome),
            }
        }
        Err(IssuerError::Unavailable { address: self.store().address(), cause: "it refuses every write".into() })
    }

    /// The state, brought up to date everywhere. If it cannot be, nothing may be signed.
    pub(crate) fn ledger(&self) -> Result<Ledger> {
        let ledger = self.verify(self.transact(|state| Ok(state.clone()))?)?;
        // Whoever next reads the state tries again, and `finish` reports it.
        let _ = self.hand_out(&ledger);
        Ok(ledger)
    }

    /// The state for showing and sending, which a full disk does not prevent.
    pub(crate) fn read(&self) -> Result<Ledger> {
        if self.is_cut_off {
            return self.verify(self.gather()?.state);
        }
        match self.ledger() {
            Err(IssuerError::Io { .. }) => {}
            ledger => return ledger,
        }
        let Reading { state, floor, .. } = self.gather()?;
        let Some(floor) = floor.filter(|floor| self.shared().is_none() && !floor.roots.is_empty()) else {
            return self.verify(state);
        };
        let unsent = state.entries.iter().filter(|(class, entry)| floor.entries.get(*class) != Some(entry));
        let unsent = unsent.map(|(class, entry)| (class.clone(), entry.mark)).collect();
        Ok(Ledger { unsent, ..self.verify(State { log: state.log, ..floor })? })
    }

    pub(crate) fn verify(&self, state: State) -> Result<Ledger> {
        let trust = self.trust_of(&state)?;
        let mut releases = BTreeMap::new();
        for (class, entry) in &state.entries {
            let release = trust.verify_release(&entry.release.0)?;
            if release.class != *class || Mark::from(&*release) != entry.mark {
                return Err(IssuerError::Damaged { path: self.head_path(), expected: "an issuer's catalog" });
            }
            releases.insert(class.clone(), release);
        }
        Ok(Ledger { state, trust, releases, unsent: BTreeMap::new() })
    }

    pub(crate) fn trust_of(&self, state: &State) -> Result<Trust> {
        if state.roots.is_empty() {
            return Err(IssuerError::NoRoot(self.paths.trust()));
        }
        Ok(Trust::from_roots(state.roots.iter().map(|root| root.0.clone()))?)
    }

    /// Reads the floor before the store, so a floor that is ahead shows a store that was set back, and not a race.
    fn gather(&self) -> Result<Reading> {
        let (disk, paths) = (&*self.disk, &self.paths);
        let lock = self.lock()?;
        let (floor, handed_out) = (floor::read(disk, paths)?, disk.read_if_present(&paths.trust()).at(paths.trust())?);
        let lock = self.shared().is_none().then_some(lock);
        let head = self.store().head()?;
        let stored = state::decode::<State>(head.as_ref().map(|head| &head.bytes), &self.head_path())?;
        if let Found::Intact(State { moved_to: Some(address), .. }) = &stored {
            return Err(IssuerError::Moved(address.clone()));
        }

        let is_sound = matches!(floor.state, Found::Intact(_)) && !floor.is_copy;
        let (stored, kept, is_migrated) = match (stored, floor.state) {
            (Found::Intact(stored), kept) => (Some(stored), kept.intact(), false),
            _ if self.shared().is_some() => return Err(IssuerError::NoState(self.store().address())),
            (_, Found::Intact(kept)) => (None, Some(kept), false),
            (Found::Nothing, Found::Nothing) => (None, None, false),
            (catalog, kept) => {
                // A directory with a key of a newer format is refused before anything in it changes.
                self.keyring()?;
                let [catalog, kept] = [catalog, kept].map(Found::format_1);
                (None, Some(format1::migrate(disk, paths, catalog.as_ref(), kept.as_ref())?), true)
            }
        };
        let is_foreign = |(stored, kept): (&State, &State)| !stored.memory.is_known_to(&kept.memory);
        let is_sound =
            is_sound && !(self.remote.is_none() && stored.as_ref().zip(kept.as_ref()).is_some_and(is_foreign));
        let mut state = match (stored.clone(), kept.clone()) {
            (Some(stored), Some(kept)) => stored.merge(kept).ok_or(IssuerError::OtherFleet(paths.floor.clone()))?,
            (stored, kept) => stored.or(kept).unwrap_or_default(),
        };
        match (self.shared(), &self.remote) {
            (Some(_), _) if stored.as_ref().is_some_and(|stored| stored.generation < state.generation) => {
                state.doubt_everything();
            }
            (None, None) if !is_sound && !is_migrated => state.doubt_everything(),
            // The shared store has forgotten nothing, so this machine's loss must not become a doubt of all.
            (None, Some(_)) if kept.is_none() => state.memory.is_partial = true,
            _ => {}
        }
        self.take_in(&mut state, handed_out)?;

        let mut reading =
            Reading { head, stored, floor: kept.filter(|_| is_sound), is_floor_whole: floor.is_whole, state };
        // Under the lock, so that two processes do not both find the floor lost and each begin an era.
        if lock.is_some() && self.remote.is_none() && !is_sound && !reading.state.roots.is_empty() {
            reading.state.generation += 1;
            if floor::write(disk, paths, &reading.state).is_ok() {
                (reading.floor, reading.is_floor_whole) = (Some(reading.state.clone()), true);
            }
        }
        Ok(reading)
    }

    /// Learns from the trust file, which may be all that is left, or be a newer one that the operator put there.
    fn take_in(&self, state: &mut State, handed_out: Option<Bytes>) -> Result<()> {
        let path = self.paths.trust();
        let file = match TrustFile::from_json(&String::from_utf8_lossy(&handed_out.unwrap_or_default())) {
            Ok(file) => file,
            Err(TrustFileError::UnknownFormat(format)) => return Err(IssuerError::UnknownFormat { path, format }),
            Err(_) => return Ok(()),
        };
        state.extend_roots(&signed_roots(&file.trust)).ok_or(IssuerError::OtherFleet(path))?;
        for release in &file.newest {
            let mark = Mark::from(&**release);
            if state.newest(&release.class).is_none_or(|newest| mark.rank() > newest.rank()) {
                let source = if self.is_ours(&file.trust, release)? { Source::Forgotten } else { Source::Colleague };
                state.hear(&release.class, Heard { mark, source });
            }
        }
        Ok(())
    }

    /// Swaps in `state`, unless the store holds it already. Returns whether it is certainly there.
    fn write(&self, reading: &Reading, state: &mut State) -> Result<bool> {
        if reading.stored.as_ref() == Some(state) {
            // A process that was killed may have left a rename that can be seen but is not durable.
            return self.disk.sync_dir(&self.paths.dir).at(&self.paths.dir).map(|()| true);
        }
        let mut next = state.clone();
        if let (Some(shared), Some(stored)) = (self.shared(), &reading.stored) {
            self.supply(shared, &reading.state, stored, &mut next)?;
        }
        if let Some(page) = next.log.turn_page() {
            // Racing writers turn the same page, and in a directory one must not replace it under the other.
            let _lock = self.shared().is_none().then(|| self.lock()).transpose()?;
            self.save(&[page])?;
        }
        // Without the shared store the count stands still, or the store would later seem to have been set back.
        next.generation += u64::from(!self.is_cut_off);
        let is_written = self.store().swap(reading.head.as_ref(), state::encode(&next))?;
        *state = next;
        Ok(is_written)
    }

    /// Uploads the files of what this machine knows and `stored` lacks, such as a release made during an outage.
    pub(crate) fn supply(&self, store: &dyn Store, known: &State, stored: &State, next: &mut State) -> Result<()> {
        for (class, entry) in &known.entries {
            if stored.entries.get(class).is_none_or(|stored| stored.release != entry.release) {
                self.upload(store, &self.trust_of(known)?, class, entry)?;
                // No publication that is under way knew of it, so none may replace it.
                next.tickets += 1;
                let ticket = next.tickets;
                next.entries.entry(class.clone()).and_modify(|entry| entry.ticket = ticket);
            }
        }
        let pages: Vec<_> = stored.log.page_names().collect();
        self.upload_files(store, known.log.page_names().filter(|page| !pages.contains(page)))
    }

    /// Brings the floor up to `state`.
    pub(crate) fn record(&self, state: &State) -> Result<()> {
        let _lock = self.lock()?;
        let merged = match floor::read(&*self.disk, &self.paths)?.state.intact() {
            Some(kept) => state.clone().merge(kept).ok_or(IssuerError::OtherFleet(self.paths.floor.clone()))?,
            None => state.clone(),
        };
        floor::write(&*self.disk, &self.paths, &merged)
    }

    /// Brings the trust file up to the ledger, so that devices which are enrolled from it start at its releases.
    pub(crate) fn hand_out(&self, ledger: &Ledger) -> Result<()> {
        let (path, trust, _lock) = (self.paths.trust(), &ledger.trust, self.lock()?);
        let json = |newest: &BTreeMap<ClassName, Release>| {
            let newest = newest.values().filter(|release| trust.upholds(release)).cloned().collect();
            TrustFile { trust: trust.clone(), newest }.to_json()
        };
        let (old, mut newest) =
            (self.disk.read_if_present(&path).at(&path)?.unwrap_or_default(), ledger.releases.clone());
        if old == json(&newest) {
            return Ok(());
        }
        // The file may know more: another process may have written it, or it outlived the rest of the state.
        if let Ok(file) = TrustFile::from_json(&String::from_utf8_lossy(&old)) {
            if file.trust.epoch() > trust.epoch() {
                return Ok(());
            }
            for release in file.newest {
                let own = newest.get(&release.class).map(|own| Mark::from(&**own).rank());
                if Some(Mark::from(&*release).rank()) > own {
                    newest.insert(release.class.clone(), release);
                }
            }
        }
        match json(&newest) {
            same if old == same => Ok(()),
            new => self.disk.replace(&path, new.into(), Access::Public).at(path),
        }
    }

    /// Guards the floor, the trust file and a directory's head. It is never held while a shared store is asked.
    pub(crate) fn lock(&self) -> Result<Lock> {
        self.disk.lock(&self.paths.dir, Wait::UntilFree).at(&self.paths.dir)
    }

    fn head_path(&self) -> std::path::PathBuf {
        std::path::Path::new(&self.store().address()).join("catalog")
    }
}

/// A ticket alone is not worth a write of the floor.
fn says_the_same(floor: &State, state: &State) -> bool {
    *state == State { generation: state.generation, tickets: state.tickets, ..floor.clone() }
}

pub(crate) fn signed_roots(trust: &Trust) -> Vec<Signed> {
    trust.roots().iter().cloned().map(Signed).collect()
}

/// Whether a key limited to `class` exists, whose holder may have signed releases that are unknown here.
pub(crate) fn is_delegated(root: &RootBody, class: &ClassName) -> bool {
    root.release_keys.iter().any(|listed| listed.classes.contains(class))
}
