//! Reads a mirror's files back, a few at a time, to find those that something else has damaged.

use std::collections::BTreeMap;
use std::ops::Bound::{Excluded, Unbounded};
use std::time::{Duration, Instant};

use driftcast_core::Bytes;

use super::site::{Block, Site};

/// One round is short enough for an urgent release to wait for, and costs a bucket little. It ends with the file that passes a limit.
const PERIOD: Duration = Duration::from_secs(60);
const ROUND_FILES: usize = 8;
const ROUND_BYTES: u64 = 256_000;
/// A node that has just started offers its payloads only once it has looked at them.
const FIRST_ROUND: Duration = Duration::from_secs(5);

/// What a file should hold.
pub enum Content {
    Statement(Bytes),
    Block(Block),
}

pub struct Scrub {
    last_path: String,
    due_at: Instant,
}

impl Scrub {
    pub fn new() -> Self {
        Self { last_path: String::new(), due_at: Instant::now() + FIRST_ROUND }
    }

    pub fn due_in(&self) -> Duration {
        self.due_at.saturating_duration_since(Instant::now())
    }

    /// Those of the next few `files` that are damaged, each with its right bytes. A failed read, here or there, shows nothing.
    pub fn damaged(&mut self, site: &mut dyn Site, files: &BTreeMap<String, Content>) -> Vec<(String, Bytes)> {
        self.due_at = Instant::now() + PERIOD;
        let (start, mut read_bytes, mut damaged) = (self.last_path.clone(), 0, Vec::new());
        let in_turn = files.range((Excluded(start.clone()), Unbounded)).chain(files.range(..=start));
        for (path, content) in in_turn.take(ROUND_FILES) {
            let len_bytes = match content {
                Content::Statement(bytes) => bytes.len() as u64,
                Content::Block(block) => block.file.file_bytes(),
            };
            let right = || match content {
                Content::Statement(bytes) => Some(bytes.clone()),
                Content::Block(block) => block.mint().ok(),
            };
            if let Ok(Some(found)) = site.get(path, len_bytes as usize) {
                damaged.extend(right().filter(|right| *right != found).map(|right| (path.clone(), right)));
            }
            (self.last_path, read_bytes) = (path.clone(), read_bytes + len_bytes);
            if read_bytes >= ROUND_BYTES {
                break;
            }
        }
        damaged
    }
}
