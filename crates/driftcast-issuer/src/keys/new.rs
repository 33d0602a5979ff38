//! Keys that a command has made, and that must not outlast its failure.

use std::path::{Path, PathBuf};

use driftcast_format::statement::FleetId;
use driftcast_store::Disk;

use super::{Custody, Key, Keyring, Secret, token};
use crate::{Entropy, Result};

/// Unless they are kept, dropping this destroys the keys: in their tokens, and in the files that it wrote.
pub struct NewKeys<'a> {
    disk: &'a dyn Disk,
    keys: Vec<(&'static str, Key)>,
    files: Vec<PathBuf>,
}

impl<'a> NewKeys<'a> {
    /// None yet.
    pub fn new(disk: &'a dyn Disk) -> Self {
        Self { disk, keys: Vec::new(), files: Vec::new() }
    }

    /// Makes a key, as [`Custody::generate`] does.
    pub fn generate(&mut self, custody: &Custody, role: &'static str, entropy: Entropy<'_>) -> Result<Key> {
        custody.generate(role, entropy).inspect(|key| self.keys.push((role, key.clone())))
    }

    /// Makes a key that is protected as `old` is.
    pub(crate) fn succeed(&mut self, old: &Key, role: &'static str, entropy: Entropy<'_>) -> Result<Key> {
        old.successor(role, entropy).inspect(|key| self.keys.push((role, key.clone())))
    }

    /// Has their files name the fleet.
    pub(crate) fn made_for(&mut self, fleet: FleetId) {
        self.keys.iter_mut().for_each(|(_, key)| key.fleet = Some(fleet));
    }

    /// Gives each key a file in `dir`.
    pub(crate) fn save(&mut self, dir: &Path) -> Result<()> {
        self.keys.iter().try_for_each(|(role, key)| {
            self.files.push(Keyring::path(dir, role, key));
            Keyring::add(self.disk, dir, role, key).map(drop)
        })
    }

    /// Call it once something that lasts may name the keys.
    pub fn keep(mut self) {
        (self.keys, self.files) = Default::default();
    }
}

impl Drop for NewKeys<'_> {
    fn drop(&mut self) {
        // The command is failing already, and its first error is the one to report.
        for path in &self.files {
            let _ = self.disk.remove(path);
        }
        for (_, Key { public, secret, .. }) in &self.keys {
            if let Secret::Token(uri) = secret {
                let _ = token::destroy(uri, public);
            }
        }
    }
}
