//! The note beside a root key of the last root that it signed. No restore of the issuer touches it, so it still knows
//! of a rotation that the issuer has forgotten. Devices that accept different roots for one epoch part ways.

use std::path::{Path, PathBuf};

use driftcast_store::{Access, Disk};
use serde::{Deserialize, Serialize};

use super::proposal::Proposal;
use crate::{IssuerError, Result, files};

/// What one root key has signed, for each fleet that it serves.
#[derive(Clone, Debug)]
pub struct EpochNote {
    path: PathBuf,
    contents: Contents,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
struct Contents {
    /// By the fleet's id.
    fleets: std::collections::BTreeMap<String, LastRoot>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct LastRoot {
    epoch: u32,
    /// Every root has a new heartbeat key, so this tells it from any other.
    heartbeat_key: String,
}

impl EpochNote {
    /// Reads `KEY_FILE.epoch`. A key gets one with its first rotation.
    pub fn beside(disk: &dyn Disk, key_file: &Path) -> Result<Self> {
        let path = key_file.with_added_extension("epoch");
        let read = || files::read_json(disk, &path, "the note of a root key's last epoch");
        let contents = if files::exists(disk, &path)? { read()? } else { Contents::default() };
        Ok(Self { path, contents })
    }

    /// Fails if the key has signed another root for the proposal's epoch, or a later one.
    pub fn check(&self, proposal: &Proposal) -> Result<()> {
        let Some((fleet, root)) = describe(proposal)? else { return Ok(()) };
        match self.contents.fleets.get(&fleet).filter(|last| last.epoch >= root.epoch && **last != root) {
            Some(last) => Err(IssuerError::EpochTaken { note: self.path.clone(), epoch: last.epoch }),
            None => Ok(()),
        }
    }

    /// Notes that the key has signed the proposal. Call it before the signature can reach a device.
    pub fn record(&mut self, disk: &dyn Disk, proposal: &Proposal) -> Result<()> {
        self.contents.fleets.extend(describe(proposal)?);
        files::write_json(disk, &self.path, &self.contents, Access::Public)
    }

    pub(crate) fn last_epoch(&self, fleet: &str) -> Option<u32> {
        self.contents.fleets.get(fleet).map(|last| last.epoch)
    }

    pub(crate) fn path(&self) -> &Path {
        &self.path
    }
}

/// `None` for a first root, which starts a fleet of its own.
fn describe(proposal: &Proposal) -> Result<Option<(String, LastRoot)>> {
    let root = LastRoot { epoch: proposal.body().epoch, heartbeat_key: hex::encode(proposal.body().heartbeat_key.0) };
    Ok(proposal.old()?.map(|old| (old.fleet().to_string(), root)))
}
