//! The classes that a mirror names, and cannot give to every device.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use driftcast_core::ClassId;
use driftcast_core::mirror::Offer;
use driftcast_core::statement::Release;

use super::files::Files;

/// A gateway hears of a release before it has the payloads. Status says nothing of that for this long.
const PATIENCE: Duration = Duration::from_secs(30);

/// Since when each class has lacked something, and what it lacks now.
#[derive(Default)]
pub struct Gaps(BTreeMap<ClassId, (Instant, String)>);

impl Gaps {
    /// `releases` are by class, and then the newest first.
    pub fn note(&mut self, offer: &Offer, releases: &[Release], files: &Files) {
        let gap = |class: &[Release]| {
            let newest = &class[0];
            let is_unwritten = newest.all_payloads().any(|it| offer.payloads.contains_key(&it.id) && !files.has(it));
            let is_whole = |release: &Release| {
                // A former release's checkpoint does as well, if the steps after it are there.
                let leads_on = |from: &Release| {
                    let offset = release.offset_of(from.checkpoint.position);
                    files.has(&from.checkpoint.payload)
                        && offset.is_some_and(|offset| release.segments_after(offset).all(|it| files.has(it)))
                };
                release.len == 0 || release.whole().all(|it| files.has(it)) || class.iter().any(leads_on)
            };
            let cause = match (is_unwritten, is_whole(newest) && newest.staged().is_none_or(is_whole)) {
                (true, _) => "which is still being written",
                (false, false) => "which this machine lacks too; check its disk, its storage cap and its links",
                (false, true) => return None,
            };
            let since = self.0.get(&newest.class.id()).map_or_else(Instant::now, |(since, _)| *since);
            let words = format!("it lacks a payload of {} version {}, {cause}", newest.class, newest.version);
            Some((newest.class.id(), (since, words)))
        };
        self.0 = releases.chunk_by(|a, b| a.class == b.class).filter_map(gap).collect();
    }

    /// The oldest gap in words, once it has lasted.
    pub fn problem(&self) -> Option<String> {
        self.0.values().min().filter(|(since, _)| since.elapsed() > PATIENCE).map(|(_, words)| words.clone())
    }
}
