//! Reads a mirror's files back, a few at a time, to find those that something else has damaged.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound::{Excluded, Unbounded};
use std::time::{Duration, Instant};

use driftcast_core::mirror::{BlockFile, StatementFile};
use driftcast_core::payload::MAX_LINEAR_BYTES;
use driftcast_core::statement::Release;
use driftcast_core::{Bytes, Version};

use super::site::{Block, Site};

/// A round reads one batch of all files and one of the revocations'. It is short enough for an urgent release to wait
/// for, and costs a bucket little.
const PERIOD: Duration = Duration::from_secs(60);
/// A batch ends with the file that passes a limit.
const BATCH_FILES: usize = 8;
const BATCH_BYTES: u64 = 256_000;
/// This many batches of the revocations' files take turns, which leaves devices half of their ten minutes.
const URGENT_BATCHES: usize = 5;
/// A node that has just started offers its payloads only once it has looked at them.
const FIRST_ROUND: Duration = Duration::from_secs(5);

/// What a file should hold.
pub enum Content {
    Statement(Bytes),
    Block(Block),
}

type Files = BTreeMap<String, Content>;

pub struct Scrub {
    last_path: String,
    rounds: usize,
    due_at: Instant,
}

impl Scrub {
    pub fn new() -> Self {
        Self { last_path: String::new(), rounds: 0, due_at: Instant::now() + FIRST_ROUND }
    }

    pub fn due_in(&self) -> Duration {
        self.due_at.saturating_duration_since(Instant::now())
    }

    /// Those of the next few `files` that are damaged, each with its right bytes. A failed read, here or there, shows nothing.
    pub fn damaged(&mut self, site: &mut dyn Site, files: &Files, releases: &[Release]) -> Vec<(String, Bytes)> {
        self.due_at = Instant::now() + PERIOD;
        let damage = |path: &String| {
            let found = site.get(path, files[path].len_bytes() as usize).ok()??;
            files[path].bytes().filter(|right| *right != found).map(|right| (path.clone(), right))
        };
        self.next_round(files, &urgent_paths(releases)).into_iter().filter_map(damage).collect()
    }

    fn next_round<'a>(&mut self, files: &'a Files, urgent: &'a [String]) -> BTreeSet<&'a String> {
        let start = self.last_path.clone();
        let mut in_turn = files.range((Excluded(start.clone()), Unbounded)).chain(files.range(..=start));
        let of_all = next_batch(&mut in_turn).unwrap_or_default();
        self.last_path = of_all.last().copied().cloned().unwrap_or_default();

        // Releases can share a payload.
        let mut seen = BTreeSet::new();
        let mut urgent = urgent.iter().filter(|path| seen.insert(*path)).filter_map(|path| files.get_key_value(path));
        let batches: Vec<_> = std::iter::from_fn(|| next_batch(&mut urgent)).take(URGENT_BATCHES).collect();
        let of_urgent = self.rounds.checked_rem(batches.len()).into_iter().flat_map(|turn| &batches[turn]);
        self.rounds += 1;
        of_urgent.copied().chain(of_all).collect()
    }
}

impl Content {
    fn len_bytes(&self) -> u64 {
        match self {
            Self::Statement(bytes) => bytes.len() as u64,
            Self::Block(block) => block.file.file_bytes(),
        }
    }

    fn bytes(&self) -> Option<Bytes> {
        match self {
            Self::Statement(bytes) => Some(bytes.clone()),
            Self::Block(block) => block.mint().ok(),
        }
    }
}

fn next_batch<'a>(files: &mut impl Iterator<Item = (&'a String, &'a Content)>) -> Option<Vec<&'a String>> {
    let (mut batch, mut bytes) = (Vec::new(), 0);
    for (path, content) in files.take(BATCH_FILES) {
        batch.push(path);
        bytes += content.len_bytes();
        if bytes >= BATCH_BYTES {
            break;
        }
    }
    (!batch.is_empty()).then_some(batch)
}

/// The files of the releases that include a revocation, the newest first. Long payloads and older ones come after all
/// the others, so that one large class cannot take every turn.
fn urgent_paths(releases: &[Release]) -> Vec<String> {
    let mut ranked = Vec::new();
    for release in releases.iter().filter(|release| release.urgent != Version::NONE) {
        let age = Reverse(release.urgent);
        ranked.push(((false, age), StatementFile::of(release.statement()).path()));
        for (place, spec) in release.payloads().enumerate() {
            let rank = (place > 0 || spec.len > MAX_LINEAR_BYTES, age);
            ranked.extend(BlockFile::all(spec).map(|file| (rank, file.path())));
        }
    }
    ranked.sort_by_key(|(rank, _)| *rank);
    ranked.into_iter().map(|(_, path)| path).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_first_urgent_files_are_read_in_any_five_rounds_and_hold_up_no_other() {
        let files: Files = (0..400).map(|n| (format!("{n:03}"), Content::Statement(vec![0; 300].into()))).collect();
        let (urgent, mut scrub): (Vec<_>, _) = (files.keys().rev().cloned().collect(), Scrub::new());
        let rounds: Vec<_> = (0..50).map(|_| scrub.next_round(&files, &urgent)).collect();
        let is_read = |rounds: &[BTreeSet<&String>], path| rounds.iter().any(|round| round.contains(&path));
        assert!(rounds.windows(5).all(|five| urgent[..40].iter().all(|path| is_read(five, path))));
        assert!(files.keys().all(|path| is_read(&rounds, path)));
        assert!(rounds.iter().all(|round| round.len() <= 16));
    }
}
