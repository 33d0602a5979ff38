//! Keeping the stores' files in step with the state: removing those that nothing names, and putting back lost ones.

use driftcast_core::ClassName;

use crate::Result;
use crate::history::Source;
use crate::ledger::Ledger;
use crate::shelf::{self, Shelf};
use crate::store::Store;
use crate::stores::Stores;

/// A shelf for each release of the class that has files. There are several only during a conflict.
fn shelves<'a>(stores: &'a Stores, ledger: &Ledger, class: &'a ClassName) -> Result<Vec<Shelf<'a>>> {
    let entries = ledger.state.classes.get(class).into_iter().flat_map(|class| &class.entries);
    let entries = entries.filter(|entry| !entry.files.is_empty());
    entries.map(|entry| Shelf::open(stores, &ledger.trust, class, Some(entry))).collect()
}

/// Removes from `store` the class's files that no recent release names, and returns the others.
fn sweep(store: &dyn Store, ledger: &Ledger, class: &ClassName, shelves: &[Shelf<'_>]) -> Result<Vec<String>> {
    let mut logged = ledger.state.history(class).marks.iter().filter(|(_, source)| **source == Source::Log);
    let (Some((last, _)), Some(shelf)) = (logged.next_back(), shelves.first()) else { return Ok(Vec::new()) };
    let (garbage, kept): (Vec<_>, _) = shelf.listing(store)?.into_iter().partition(|name| {
        shelf::number_of(name).is_some_and(|number| number <= last.rank.version.0)
            && !shelves.iter().any(|shelf| shelf.may_name(name))
    });
    store.remove(&garbage).map(|()| kept)
}

/// Removes the class's garbage from the directory.
pub(crate) fn sweep_local(stores: &Stores, ledger: &Ledger, class: &ClassName) -> Result<()> {
    sweep(&stores.local, ledger, class, &shelves(stores, ledger, class)?).map(drop)
}

/// Removes the class's garbage from every store, and gives a shared store each file that it lacks and the cache has.
pub(crate) fn tidy(stores: &Stores, ledger: &Ledger, class: &ClassName) -> Result<()> {
    let own = shelves(stores, ledger, class)?;
    sweep(&stores.local, ledger, class, &own)?;
    if let Some(shared) = stores.shared() {
        let kept = sweep(shared, ledger, class, &own)?;
        own.iter().try_for_each(|shelf| shelf.restock(shared, &kept, true))?;
    }

    let mut of_format_1 = stores.local.list("payloads")?;
    for class in ledger.classes.keys() {
        if !of_format_1.is_empty() {
            let shelves = shelves(stores, ledger, class)?;
            of_format_1.retain(|name| !shelves.iter().any(|shelf| shelf.may_name(name)));
        }
    }
    stores.shared().into_iter().chain([&stores.local as _]).try_for_each(|store| store.remove(&of_format_1))
}

/// Puts back what a shared store has lost, as to a lifecycle rule. Returns the classes whose payloads it still lacks.
pub(crate) fn mend(stores: &Stores, ledger: &Ledger) -> Result<Vec<ClassName>> {
    let (Some(shared), mut lacking) = (stores.shared(), Vec::new()) else { return Ok(Vec::new()) };
    for (class, (entry, release)) in ledger.classes.keys().filter_map(|class| Some((class, ledger.offered(class)?))) {
        let shelf = Shelf::open(stores, &ledger.trust, class, Some(entry))?;
        let listed = shelf.listing(shared)?;
        shelf.restock(shared, &listed, false)?;
        for spec in release.payloads() {
            let is_listed = shelf.locate(&shelf::payload_names(spec)[0]).is_some_and(|name| listed.contains(&name));
            if !is_listed && shelf.read_payload(spec)?.is_none() {
                lacking.push(class.clone());
                break;
            }
        }
    }
    Ok(lacking)
}
