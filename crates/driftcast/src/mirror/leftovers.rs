//! Decides when a file that a mirror's head no longer names may go.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use driftcast_core::mirror;

/// Caches and slow readers may have an older head for this long.
const GRACE: Duration = Duration::from_secs(900);

/// Since when this writer has seen each file unnamed. It goes by its own clock, and a restart only makes it wait longer.
#[derive(Default)]
pub struct Leftovers(BTreeMap<String, Instant>);

impl Leftovers {
    /// Up to `most` of the `files` that have not been `named` at any look for the whole grace.
    pub fn expired(
        &mut self,
        files: &BTreeSet<String>,
        named: &BTreeSet<String>,
        now: Instant,
        most: usize,
    ) -> Vec<String> {
        let unnamed = files.difference(named).filter(|path| mirror::is_immutable(path));
        self.0 = unnamed.map(|path| (path.clone(), self.0.get(path).copied().unwrap_or(now))).collect();
        self.0.extract_if(.., |_, since| now - *since > GRACE).take(most).map(|(path, _)| path).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_file_of_ours_goes_and_only_after_an_unbroken_grace() {
        let (old, undone) = ("statements/0a1b2c3d-17", "payloads/000102030405060708090a0b-0");
        let files = ["head", "heartbeats", "statements/notes.txt", old, undone].map(String::from).into();
        let (mut leftovers, start) = (Leftovers::default(), Instant::now());
        let mut look = |minutes: u64, named: &[&str]| {
            let named = named.iter().map(|path| path.to_string()).collect();
            leftovers.expired(&files, &named, start + Duration::from_secs(60 * minutes), 9)
        };
        assert!(look(0, &[]).is_empty() && look(10, &[undone]).is_empty() && look(14, &[]).is_empty());
        assert_eq!(look(16, &[]), [old]);
        assert_eq!(look(30, &[old]), [undone]);
    }
}
