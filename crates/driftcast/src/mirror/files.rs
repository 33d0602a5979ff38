//! What a writer takes a mirror to hold. A listing can take minutes, so the writer never waits for one, and goes on from what
//! it has learnt since the last.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use driftcast_core::mirror::BlockFile;
use driftcast_core::payload::PayloadSpec;

use super::site::Listing;

/// No listing takes this long, so none can be older than a note of this age.
const NOTE_LIFE: Duration = Duration::from_secs(86_400);

#[derive(Default)]
pub struct Files {
    paths: BTreeSet<String>,
    /// When each file was last found to be there or gone, if that was after the last listing began.
    noted_at: BTreeMap<String, Instant>,
    listed_at: Option<Instant>,
}

impl Files {
    pub fn paths(&self) -> &BTreeSet<String> {
        &self.paths
    }

    pub fn has(&self, spec: &PayloadSpec) -> bool {
        BlockFile::all(spec).all(|file| self.paths.contains(&file.path()))
    }

    pub fn add(&mut self, path: String) {
        self.noted_at.insert(path.clone(), Instant::now());
        self.paths.insert(path);
    }

    pub fn remove(&mut self, path: String) {
        self.paths.remove(&path);
        self.noted_at.retain(|_, at| at.elapsed() < NOTE_LIFE);
        self.noted_at.insert(path, Instant::now());
    }

    /// Believes a listing, except about the files that have been noted since it began.
    pub fn take(&mut self, listing: &Listing) {
        if Some(listing.began) >= self.listed_at {
            self.noted_at.retain(|_, at| *at >= listing.began);
            let listed = listing.files.keys().filter(|path| !self.noted_at.contains_key(*path));
            let noted = self.noted_at.keys().filter(|path| self.paths.contains(*path));
            (self.paths, self.listed_at) = (listed.chain(noted).cloned().collect(), Some(listing.began));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_listing_overrules_only_what_was_known_before_it_began() {
        let listing = |began, paths: &[&str]| Listing {
            began,
            files: paths.iter().map(|path| (path.to_string(), Default::default())).collect(),
        };
        let (mut files, earlier) = (Files::default(), Instant::now());
        ["lost", "removed"].into_iter().for_each(|path| files.add(path.into()));
        std::thread::sleep(Duration::from_millis(1));
        let began = Instant::now();
        files.add("written".into());
        files.remove("removed".into());
        files.take(&listing(began, &["removed", "another's"]));
        files.take(&listing(earlier, &["lost"]));
        assert_eq!(Vec::from_iter(files.paths()), ["another's", "written"]);
    }
}
