//! What takes a retired class out of force in Open Policy Agent, which keeps its last bundle after a 404.
//!
//! An empty bundle that claims no roots has OPA drop all that lay under the last bundle's. But if the last one claimed
//! everything, as one without a manifest does, its data goes only for another that claims everything. No other bundle
//! is allowed beside that, so it is sent only where it is needed, and followed by the plain one.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{self, BufRead, BufReader, Read};
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex};

use anyhow::Result;
use driftcast_core::ClassName;
use driftcast_store::disk::if_present;
use driftcast_store::locked;
use flate2::{Compression, bufread::MultiGzDecoder, write::GzEncoder};
use serde::Deserialize;

use crate::files::{self, GZIP_START};

const MAX_MANIFEST_BYTES: u64 = 1_000_000;

/// Whether the bundle that OPA was last given of each class claims everything. If so, `DATA/opa/CLASS` exists.
pub struct Claims {
    folder: PathBuf,
    /// With the hash of the bundle that was last looked at.
    known: Mutex<BTreeMap<ClassName, (String, bool)>>,
    saving: Mutex<()>,
}

impl Claims {
    pub fn new(data: &Path) -> Arc<Self> {
        Arc::new(Self { folder: data.join("opa"), known: Mutex::default(), saving: Mutex::default() })
    }

    pub fn has_seen(&self, class: &ClassName, sha256: &str) -> bool {
        locked(&self.known).get(class).is_some_and(|(seen, _)| seen == sha256)
    }

    /// It may read the disk.
    pub fn is_everything(&self, class: &ClassName) -> bool {
        let known = locked(&self.known).get(class).map(|(_, is_everything)| *is_everything);
        known.unwrap_or_else(|| self.folder.join(class.as_str()).exists())
    }

    /// Reads the bundle in `path`. One that OPA could not load leaves the last in force.
    pub fn note(self: Arc<Self>, class: ClassName, sha256: String, path: &Path) -> Result<()> {
        let is_everything = claims_everything(File::open(path)?).unwrap_or_else(|_| self.is_everything(&class));
        locked(&self.known).insert(class.clone(), (sha256, is_everything));
        if is_everything != self.folder.join(class.as_str()).exists() {
            // No reply waits for a write.
            std::thread::Builder::new().name("claims".into()).spawn(move || {
                if let Err(error) = self.save(&class) {
                    tracing::warn!("after a restart, OPA might keep the data of {class} if that is retired: {error:#}");
                }
            })?;
        }
        Ok(())
    }

    fn save(&self, class: &ClassName) -> Result<()> {
        let (_saving, path) = (locked(&self.saving), self.folder.join(class.as_str()));
        if !self.is_everything(class) {
            return Ok(if_present(fs::remove_file(path)).map(drop)?);
        }
        fs::create_dir_all(&self.folder)?;
        files::write(&path, Vec::new())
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

pub fn empty_bundle(claims_everything: bool) -> io::Result<Vec<u8>> {
    let roots: &[&str] = if claims_everything { &[""] } else { &[] };
    let (manifest, mut header) =
        (serde_json::json!({"revision": "retired", "roots": roots}).to_string(), tar::Header::new_ustar());
    header.set_size(manifest.len() as u64);
    let mut archive = tar::Builder::new(GzEncoder::new(Vec::new(), Compression::fast()));
    archive.append_data(&mut header, ".manifest", manifest.as_bytes())?;
    archive.into_inner()?.finish()
}
