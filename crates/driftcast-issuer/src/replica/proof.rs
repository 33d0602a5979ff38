//! The part of a class's history that signed statements bear out.
//!
//! Whoever can write to a shared store can make up marks, and must not have an old bundle signed above its heir by that.
//! To withhold a statement gains nothing either, since the gap then hides the old bundle.

use driftcast_format::ClassName;
use driftcast_format::statement::Release;

use super::ledger::Ledger;
use super::shelf::Shelf;
use super::stores::Stores;
use crate::history::{History, Mark, Source, Staged};

/// The release that signs a class's winner again, if devices need one and the signed history allows it.
pub(crate) fn renewal(stores: &Stores, ledger: &Ledger, class: &ClassName) -> Option<Mark> {
    let (state, trust) = (&ledger.state, &ledger.trust);
    let (history, claimed) = (state.history(class), ledger.claimed_renewal(class)?);
    if stores.remote.is_none() {
        // Only this machine writes to a directory, and it has verified all that it heard.
        return Some(claimed);
    }
    let mut signed = History::default();
    let mut try_with = |releases: Vec<Release>| {
        for release in &releases {
            let mark = Mark::from(&**release);
            signed.urgent_dates.extend(release.lineage.urgent_issued.map(|issued| (mark.clone(), issued)));
            signed.staged.extend(Staged::of(release).map(|staged| (mark.clone(), staged)));
            let source = history.marks.get(&mark).copied();
            signed.add(mark, source.unwrap_or(Source::Log));
        }
        ledger.renewal(class, &signed)
    };
    let oldest = history.marks.keys().map(|mark| mark.id().version).min()?;
    // A revocation usually needs no file, and must not wait for one.
    let at_hand = ledger.verified(class).cloned().chain(state.log.recent_releases(trust, class, oldest));
    try_with(at_hand.collect()).or_else(|| {
        // Earlier programs logged no statements, and their last few are on the shelves.
        let shelves = state.stocked(class).filter_map(|entry| Shelf::open(stores, trust, class, Some(entry)).ok());
        let paged = state.log.paged_releases(stores, trust, class, oldest);
        try_with(shelves.flat_map(|shelf| shelf.releases).chain(paged).collect())
    })
}
