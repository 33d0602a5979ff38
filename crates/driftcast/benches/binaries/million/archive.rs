//! The issuer's short payloads, which capsules are compared with. The issuer soon drops one that a slow truck may yet be
//! pushed part of.

use std::collections::HashMap;
use std::fs;
use std::path::PathBuf;
use std::sync::Mutex;

use driftcast_core::payload::{MAX_LINEAR_BYTES, PayloadSpec};
use driftcast_core::{Bytes, sha256};

pub struct Archive {
    /// Each machine's `payloads`, which has a folder for each class.
    folders: Vec<PathBuf>,
    by_id: Mutex<HashMap<String, Bytes>>,
}

impl Archive {
    pub fn new(folders: Vec<PathBuf>) -> Self {
        Self { folders, by_id: Mutex::default() }
    }

    /// Takes in the payloads that the issuer has now.
    pub fn refresh(&self) {
        let entries = |folder: PathBuf| fs::read_dir(folder).into_iter().flatten().flatten();
        for file in self.folders.iter().cloned().flat_map(entries).flat_map(|class| entries(class.path())) {
            let name = file.file_name().into_string().unwrap();
            if let Some((_, id)) = name.strip_suffix(".payload").and_then(|stem| stem.split_once('-'))
                && !self.by_id.lock().unwrap().contains_key(id)
                && file.metadata().is_ok_and(|it| it.len() <= MAX_LINEAR_BYTES)
                && let Ok(bytes) = fs::read(file.path())
            {
                self.by_id.lock().unwrap().insert(id.into(), bytes.into());
            }
        }
    }

    /// The bytes that have the payload's signed digest.
    pub fn get(&self, spec: &PayloadSpec) -> Option<Bytes> {
        let known = || self.by_id.lock().unwrap().get(&spec.id.to_string()).cloned();
        let bytes = known().or_else(|| {
            self.refresh();
            known()
        });
        bytes.filter(|bytes| spec.matches(&sha256(bytes)))
    }
}
