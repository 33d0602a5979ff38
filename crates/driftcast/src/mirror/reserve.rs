//! Room that a mirror keeps on its disk for a revocation. Its unnamed files cannot give that room, since readers are promised them.

use std::fs::{self, File};
use std::io::{self, Write};
use std::path::Path;

use driftcast_core::Version;
use driftcast_core::mirror::{Head, Offer};
use driftcast_core::payload::PayloadSpec;
use driftcast_core::statement::{Release, Trust};

/// It starts as a temporary file's name does, so that earlier writers do not take it for a stranger's.
pub const NAME: &str = ".driftcast-reserve";
/// Room for the longest head twice, and a revocation of about 100 kB.
const BYTES: usize = 256_000;

/// Makes the reserve in `root`, unless it is there or does not fit.
pub fn keep(root: &Path) {
    let path = root.join(NAME);
    let Ok(mut file) = File::create_new(&path) else {
        // A crash may have cut it short. The next call makes it again.
        if path.metadata().is_ok_and(|found| found.len() < BYTES as u64) {
            spend(root);
        }
        return;
    };
    // A file system that compresses would keep no room for zeros.
    let mut noise = vec![0; BYTES];
    if getrandom::fill(&mut noise).is_err() || file.write_all(&noise).is_err() {
        spend(root);
    }
}

/// Frees the reserve in `root`, and says whether there was one.
pub fn spend(root: &Path) -> bool {
    fs::remove_file(root.join(NAME)).is_ok()
}

pub fn is_lack_of_room(error: &anyhow::Error) -> bool {
    matches!(error.downcast_ref().map(io::Error::kind), Some(io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded))
}

/// Whether the mirror has yet to get a root, an urgent version or an urgent release's payload, which the reserve is for.
pub fn is_needed(
    old: &Head,
    trust: &Trust,
    offer: &Offer,
    intended: &[Release],
    has: impl Fn(&PayloadSpec) -> bool,
) -> bool {
    let is_lacked = |release: &Release| {
        let is_named = old.releases.iter().any(|it| it.class == release.class.id() && it.urgent() >= release.urgent);
        let is_unwritten = |spec: &PayloadSpec| offer.payloads.contains_key(&spec.id) && !has(spec);
        !is_named || (release.decision() == release.urgent && release.payloads().any(is_unwritten))
    };
    old.epoch() < trust.epoch() || intended.iter().filter(|it| it.urgent != Version::NONE).any(is_lacked)
}
