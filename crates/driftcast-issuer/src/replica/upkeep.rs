//! Keeping the stores' files in step with the state: removing those that nothing names, and putting back lost ones.

use driftcast_format::ClassName;
use driftcast_format::statement::Release;

use super::ledger::Ledger;
use super::machine::Machine;
use super::shelf::{self, Shelf};
use super::state::State;
use super::stores::Stores;
use crate::Result;
use crate::history::Source;
use crate::store::Store;

/// What a store has lost, and this machine cannot put back.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Losses {
    /// The classes whose release cannot be sent.
    pub classes: Vec<ClassName>,
    /// The classes whose staged bundle cannot be sent. Only [`crate::Issuer::examine`] looks for these.
    pub staged: Vec<ClassName>,
    /// How many pages of the log, each of at least 64 records.
    pub log_pages: usize,
}

/// The highest number under which a publication in `state` has saved files of the class.
fn last_number(state: &State, class: &ClassName) -> Option<u64> {
    let mut logged = state.history(class).marks.iter().filter(|(_, source)| **source == Source::Log);
    logged.next_back().map(|(mark, _)| mark.rank.version.0)
}

/// Removes from `store` the class's files that no recent release names, and returns the others. `state` must have been
/// committed where that store's writers commit, since only then do they number their files above it.
fn sweep(store: &dyn Store, state: &State, class: &ClassName, shelves: &[Shelf<'_>]) -> Result<Vec<String>> {
    let (Some(last), Some(shelf)) = (last_number(state, class), shelves.first()) else { return Ok(Vec::new()) };
    let (garbage, kept): (Vec<_>, _) = shelf.listing(store)?.into_iter().partition(|name| {
        shelf::number_of(name).is_some_and(|number| number <= last) && !shelves.iter().any(|shelf| shelf.may_name(name))
    });
    store.remove(&garbage).map(|()| kept)
}

/// Removes the classes' garbage from the directory. It goes by the spare, where a publication without the store
/// commits.
pub(crate) fn sweep_local(machine: &Machine, classes: &[&ClassName]) -> Result<()> {
    let (stores, Ledger { state, trust, .. }) = (&machine.stores, &machine.verify(machine.cached()?)?);
    let sweep = |class: &&ClassName| sweep(&stores.local, state, class, &Shelf::all(stores, trust, state, class)?);
    classes.iter().try_for_each(|class| sweep(class).map(drop))
}

/// Gives new numbers to the files that `state` names and that a sweep by `stored`, or by any state before it, may remove.
pub(crate) fn renumber(machine: &Machine, state: &mut State, stored: &State) -> Result<()> {
    for (class, known) in &stored.classes {
        let is_merged = state.stocked(class).any(|entry| !known.entries.contains(entry));
        let (true, Some(passed), Some(last)) = (is_merged, last_number(stored, class), last_number(state, class))
        else {
            continue;
        };
        let trust = machine.trust_of(state)?;
        let kept = Shelf::all(&machine.stores, &trust, stored, class)?;
        let is_garbage = |name: &str| {
            shelf::number_of(name).is_some_and(|number| number <= passed) && !kept.iter().any(|shelf| shelf.names(name))
        };
        let entries = state.classes.get_mut(class).into_iter().flat_map(|merged| &mut merged.entries);
        for entry in entries.filter(|entry| !entry.files.is_empty() && !known.entries.contains(entry)) {
            let shelf = Shelf::open(&machine.stores, &trust, class, Some(entry))?;
            entry.files.extend(shelf.renumber(is_garbage, last.saturating_add(1))?);
        }
    }
    Ok(())
}

/// Removes the class's garbage from every store, and gives a shared store each file that it lacks and the cache has.
pub(crate) fn tidy(machine: &Machine, class: &ClassName) -> Result<()> {
    let (stores, Ledger { state, trust, .. }) = (&machine.stores, &machine.ledger()?);
    sweep_local(machine, &[class])?;
    if let Some(shared) = stores.shared() {
        let own = Shelf::all(stores, trust, state, class)?;
        let kept = sweep(shared, state, class, &own)?;
        own.iter().try_for_each(|shelf| shelf.restock(shared, &kept, true))?;
    }

    let mut of_format_1 = stores.local.list("payloads")?;
    for class in state.classes.keys() {
        if !of_format_1.is_empty() {
            let shelves = Shelf::all(stores, trust, state, class)?;
            of_format_1.retain(|name| !shelves.iter().any(|shelf| shelf.may_name(name)));
        }
    }
    stores.shared().into_iter().chain([&stores.local as _]).try_for_each(|store| store.remove(&of_format_1))
}

/// Puts back what a store has lost, as to a lifecycle rule or a restore. It goes by listings, and downloads no payload.
pub(crate) fn mend(stores: &Stores, ledger: &Ledger) -> Result<Losses> {
    let mut losses = Losses { log_pages: ledger.state.log.mend(stores)?, ..Losses::default() };
    let Some(shared) = stores.shared() else { return Ok(losses) };
    for (class, (entry, release)) in ledger.offers() {
        let shelf = Shelf::of_newest(stores, class, Some(entry));
        let listed = shelf.listing(shared)?;
        for side in Shelf::all(stores, &ledger.trust, &ledger.state, class)? {
            side.restock(shared, &listed, false)?;
        }
        for spec in release.payloads() {
            let is_listed = shelf.locate(&shelf::payload_names(spec)[0]).is_some_and(|name| listed.contains(&name));
            if !is_listed && shelf.read_payload(spec)?.is_none() {
                losses.classes.push(class.clone());
                break;
            }
        }
    }
    Ok(losses)
}

/// As [`mend`], and then reads and hashes every payload that a new device needs.
pub(crate) fn examine(stores: &Stores, ledger: &Ledger) -> Result<Losses> {
    let mut losses = mend(stores, ledger)?;
    if !ledger.state.unchecked.is_empty() || ledger.state.suspicions.has_suspects() {
        // Only the pages can tell whether these are cause for alarm, and one that is listed may still be withheld.
        losses.log_pages = ledger.state.log.lost_pages(stores)?;
    }
    // What a machine that is cut off has not cached is not lost.
    for (class, (entry, release)) in ledger.offers().filter(|_| !stores.is_cut_off) {
        let shelf = Shelf::of_newest(stores, class, Some(entry));
        let lacks = |release: &Release| {
            release.payloads().filter(|spec| shelf.or_missing(shelf.need_payload(spec)).is_none()).count() > 0
        };
        let is_lost = lacks(release);
        losses.staged.extend(release.staged().is_some_and(lacks).then(|| class.clone()));
        shelf.check()?;
        if is_lost && !losses.classes.contains(class) {
            losses.classes.push(class.clone());
        }
    }
    Ok(losses)
}
