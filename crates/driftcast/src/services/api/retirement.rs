//! What takes a retired class out of force in Open Policy Agent, which keeps its last bundle after a 404.
//!
//! An empty bundle that claims no roots is accepted beside any other, and has OPA drop the rules and all that lay under
//! the last bundle's roots. So it always comes first. The data of a bundle that claimed everything, as one without a
//! manifest does, goes only for another that claims everything. That is offered next, and followed by the plain one.
//! OPA's `If-None-Match` says how far it has come, and OPA itself refuses the claim if it has other bundles.
//!
//! The claim would also remove what OPA was given by its own API, so it is left out for a class that is known never to
//! have made it.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{self, BufRead, BufReader, Read};
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex};

use anyhow::Result;
use driftcast_core::ClassName;
use driftcast_store::locked;
use flate2::{Compression, bufread::MultiGzDecoder, write::GzEncoder};
use serde::Deserialize;

use crate::files::{self, GZIP_START};

const MAX_MANIFEST_BYTES: u64 = 1_000_000;

/// The ETags of the empty bundles, in their order.
const UNLOADED: &str = "unloaded";
const CLEARED: &str = "cleared";
pub const RETIRED: &str = "retired";
/// How often the claim is offered for each OPA. One that goes on showing the ETag before it has refused it.
const OFFERS: u32 = 3;

/// What the bundles of a class that OPA may have loaded have claimed. It only ever rises.
#[derive(Clone, Copy, PartialEq, PartialOrd)]
enum Claimed {
    Unknown,
    Roots,
    Everything,
}

/// What `DATA/opa/CLASS` holds for [`Claimed::Roots`]. It is empty for everything, which needs no room on the disk.
const ROOTS: &[u8] = b"roots\n";

#[derive(Clone)]
struct Class {
    claimed: Claimed,
    /// The hash of the bundle that was last noted.
    seen: Option<String>,
    offers_left: u32,
}

pub struct Claims {
    folder: PathBuf,
    known: Mutex<BTreeMap<ClassName, Class>>,
    saving: Mutex<()>,
}

impl Claims {
    pub fn new(data: &Path) -> Arc<Self> {
        Arc::new(Self { folder: data.join("opa"), known: Mutex::default(), saving: Mutex::default() })
    }

    pub fn has_seen(&self, class: &ClassName, sha256: &str) -> bool {
        locked(&self.known).get(class).is_some_and(|known| known.seen.as_deref() == Some(sha256))
    }

    /// Reads the bundle in `path`. While OPA `holds_another`, this one's roots say nothing of what it has loaded.
    pub fn note(self: Arc<Self>, class: ClassName, sha256: String, path: &Path, holds_another: bool) -> Result<()> {
        let claimed = match claims_everything(File::open(path)?) {
            Ok(true) => Claimed::Everything,
            Ok(false) if !holds_another => Claimed::Roots,
            _ => Claimed::Unknown,
        };
        let has_risen = self.with(&class, |known| {
            let has_risen = claimed > known.claimed;
            if has_risen {
                known.claimed = claimed;
            }
            known.seen = (known.claimed != Claimed::Unknown).then_some(sha256);
            has_risen
        });
        if has_risen {
            // No reply waits for a write.
            std::thread::Builder::new().name("claims".into()).spawn(move || {
                if let Err(error) = self.save(&class) {
                    tracing::warn!("cannot note what the bundles of {class} claim in OPA: {error:#}");
                }
            })?;
        }
        Ok(())
    }

    /// The ETag of the next empty bundle, for an OPA that is `at` that step. It may read the disk.
    pub fn next_tag(&self, class: &ClassName, at: Step) -> &'static str {
        self.with(class, |known| match at {
            Step::Loaded if known.claimed != Claimed::Roots => {
                known.offers_left = known.offers_left.saturating_add(OFFERS);
                UNLOADED
            }
            Step::Unloaded if known.offers_left > 0 => {
                known.offers_left -= 1;
                CLEARED
            }
            _ => RETIRED,
        })
    }

    fn with<T>(&self, class: &ClassName, change: impl FnOnce(&mut Class) -> T) -> T {
        let known = locked(&self.known).get(class).cloned();
        let first = known.unwrap_or_else(|| {
            let saved = fs::read(self.folder.join(class.as_str()));
            let claimed =
                saved.map_or(Claimed::Unknown, |it| if it == ROOTS { Claimed::Roots } else { Claimed::Everything });
            // An OPA may have been half way when the daemon stopped.
            Class { claimed, seen: None, offers_left: OFFERS }
        });
        change(locked(&self.known).entry(class.clone()).or_insert(first))
    }

    fn save(&self, class: &ClassName) -> Result<()> {
        let _saving = locked(&self.saving);
        let text = if self.with(class, |known| known.claimed == Claimed::Roots) { ROOTS } else { &[] };
        fs::create_dir_all(&self.folder)?;
        files::write(&self.folder.join(class.as_str()), text.to_vec())
    }
}

/// How far an OPA has come with a retirement.
#[derive(Clone, Copy)]
pub enum Step {
    Loaded,
    Unloaded,
    /// Also one that has loaded nothing yet.
    Clear,
}

impl Step {
    pub fn of(holds_any: bool, holds: impl Fn(&str) -> bool) -> Self {
        match (holds_any && !holds(CLEARED), holds(UNLOADED)) {
            (false, _) => Self::Clear,
            (true, true) => Self::Unloaded,
            (true, false) => Self::Loaded,
        }
    }
}

fn claims_everything(bundle: impl Read) -> Result<bool> {
    #[derive(Deserialize)]
    struct Manifest {
        roots: Option<Vec<String>>,
    }
    let mut bundle = BufReader::new(bundle);
    let is_gzip = bundle.fill_buf()?.starts_with(&GZIP_START);
    let tar: Box<dyn Read> = if is_gzip { Box::new(MultiGzDecoder::new(bundle)) } else { Box::new(bundle) };
    for entry in tar::Archive::new(tar).entries()? {
        let entry = entry?;
        if entry.path()?.ends_with(".manifest") {
            let Manifest { roots } = serde_json::from_reader(BufReader::new(entry.take(MAX_MANIFEST_BYTES)))?;
            return Ok(roots.is_none_or(|roots| roots.iter().any(|root| root.trim_matches('/').is_empty())));
        }
    }
    Ok(true)
}

pub fn empty_bundle(tag: &str) -> io::Result<Vec<u8>> {
    let roots: &[&str] = if tag == CLEARED { &[""] } else { &[] };
    let (manifest, mut header) =
        (serde_json::json!({"revision": "retired", "roots": roots}).to_string(), tar::Header::new_ustar());
    header.set_size(manifest.len() as u64);
    let mut archive = tar::Builder::new(GzEncoder::new(Vec::new(), Compression::fast()));
    archive.append_data(&mut header, ".manifest", manifest.as_bytes())?;
    archive.into_inner()?.finish()
}
