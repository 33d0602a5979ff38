//! The payloads of a rollout, and of the releases that follow one.
//!
//! During a rollout the fleet runs two bundles, and a log can lead on from only one. A device with the staged bundle can
//! go back to the general one by its files, as in a rollback. A device with the general bundle may never have fetched the
//! staged steps. So the log goes through those only where that costs such a device next to nothing.

use driftcast_format::statement::Release;
use driftcast_format::{Bytes, sha256};

use super::{Built, CHEAP_BYTES, Site, Start, lacked_bytes};
use crate::Stage;

/// The way through the staged steps may be longer than the direct step by one part in this many.
const DETOUR_SHARE: u64 = 8;

/// The payloads that lead to a rollout's `general` bundle, and those that lead to its `staged` one. It fails as
/// [`super::build`] does.
pub(crate) fn build_rollout(
    site: &Site<'_>,
    general: &Bytes,
    staged: &Bytes,
    progress: &dyn Fn(Stage),
) -> Option<[Built; 2]> {
    let previous = site.recent.first().filter(|previous| previous.sha256 == sha256(general));
    let start = match previous {
        Some(previous) => site.start(previous, general),
        None => site.choose_start(general, progress),
    };
    let unchanged = previous.filter(|_| start.is_some());
    let (mut built, material) = site.build_on(start, general, progress)?;
    let start = if let Some(previous) = unchanged {
        // The general bundle may still be on its way, and it may bring a revocation.
        let still_recent = Some(site.recent_bytes(&material)).filter(|bytes| *bytes > 0);
        built.delivery.recent_bytes = still_recent.or(previous.recent_bytes).min(previous.recent_bytes);
        built.delivery.tail = previous.tail.clone();
        site.choose_start(staged, progress)
    } else {
        None
    };
    let start = start
        .unwrap_or_else(|| Start::new(built.delivery.clone(), material, general.clone(), staged, site.oldest_program));
    let (mut staged, _) = site.build_on(Some(start), staged, progress)?;
    // It speaks for the whole statement.
    built.delivery.is_carried = std::mem::take(&mut staged.delivery.is_carried);
    Some([built, staged])
}

impl Site<'_> {
    /// The best start among the general releases, unless the latest staged one is as good.
    pub(super) fn choose_start(&self, bundle: &Bytes, progress: &dyn Fn(Stage)) -> Option<Start> {
        let previous = self.recent.first()?;
        progress(Stage::Comparing);
        let Some(staged) = self.unpromoted() else { return self.choose_general_start(bundle) };
        let (staged_bytes, is_running) = (lacked_bytes(previous, staged), previous.staged().is_some());
        let start = || Some(Start { staged_bytes: Some(staged_bytes), ..self.start(staged, bundle)? });
        let is_cheap = |bytes| is_running && bytes <= CHEAP_BYTES;
        let cost = |start: &Start| staged_bytes + start.step.len() as u64;
        // Comparing takes time, so each bundle is compared only if it can still be chosen.
        let through = (is_cheap(staged_bytes) || (is_running && staged.sha256 == sha256(bundle))).then(start).flatten();
        if through.as_ref().is_some_and(|through| through.step.is_empty() || is_cheap(cost(through))) {
            return through;
        }
        let direct = self.choose_general_start(bundle)?;
        let most_bytes = direct.step.len() as u64 + direct.step.len() as u64 / DETOUR_SHARE;
        let through = (staged_bytes <= most_bytes).then(|| through.or_else(start)).flatten();
        // Nobody runs a cancelled bundle, so it is of use only to those who have kept its steps.
        let is_of_use = |through: &Start| is_running || 2 * through.step.len() < direct.step.len();
        Some(through.filter(|through| cost(through) <= most_bytes && is_of_use(through)).unwrap_or(direct))
    }

    /// The latest staged release, unless the general releases have come to have its steps.
    fn unpromoted(&self) -> Option<&Release> {
        let (place, staged) = self.recent.iter().enumerate().find_map(|(place, it)| Some((place, it.staged()?)))?;
        self.recent[..place].iter().all(|later| later.offset_of(staged.tip()).is_none()).then_some(staged)
    }
}
