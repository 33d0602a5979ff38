//! Where an issuer's files are, and the two forms that they take: checksummed binary, and JSON for people.

use std::path::{Path, PathBuf};

use driftcast_store::sealed::{self, Sealed};
use driftcast_store::{Access, Disk};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::error::At;
use crate::{IssuerError, Result};

const JSON_FORMAT: u32 = 1;

/// The places of an issuer's files on one machine.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Paths {
    /// The issuer's directory.
    pub dir: PathBuf,
    /// A directory outside `dir` and its backups, by which a restored backup is noticed.
    pub floor: PathBuf,
}

impl Paths {
    /// Puts the floor in `DIR.floor`.
    pub fn beside(dir: impl Into<PathBuf>) -> Self {
        let paths = driftcast_store::Paths::beside(dir.into());
        Self { dir: paths.data, floor: paths.floor }
    }

    /// The file to hand to devices.
    pub fn trust(&self) -> PathBuf {
        self.dir.join("trust.json")
    }

    /// The directory of secret keys.
    pub fn keys(&self) -> PathBuf {
        self.dir.join("keys")
    }

    /// Where a new root waits for signatures.
    pub fn proposal(&self) -> PathBuf {
        self.dir.join("next-root")
    }

    /// The least from which an issuer can start again.
    pub fn configuration(&self) -> [PathBuf; 3] {
        [self.keys(), self.settings(), self.trust()]
    }

    /// The store of the issuer's relay node. It is only a cache.
    pub fn relay(&self) -> driftcast_store::Paths {
        driftcast_store::Paths::beside(self.dir.join("relay"))
    }

    pub(crate) fn settings(&self) -> PathBuf {
        self.dir.join("settings.json")
    }

    pub(crate) fn catalog(&self) -> PathBuf {
        self.dir.join("catalog")
    }

    /// Stands in for the head of a shared store that is out.
    pub(crate) fn outage(&self) -> PathBuf {
        self.dir.join("outage")
    }

    /// Two copies, written in this order.
    pub(crate) fn floor_copies(&self) -> [PathBuf; 2] {
        ["issuer-a", "issuer-b"].map(|name| self.floor.join(name))
    }
}

/// `None` if the file is missing or damaged.
pub(crate) fn read_sealed<T: DeserializeOwned>(disk: &dyn Disk, path: &Path) -> Result<Option<T>> {
    match sealed::read(disk, path)? {
        Sealed::Intact(body) => Ok(Some(sealed::decode(&body, path)?)),
        Sealed::Missing | Sealed::Damaged => Ok(None),
        Sealed::Unreadable(error) => Err(error).at(path),
    }
}

pub(crate) fn write_sealed(disk: &dyn Disk, path: &Path, value: &impl Serialize) -> Result<()> {
    let body = postcard::to_stdvec(value).expect("our types always serialise");
    disk.replace(path, sealed::seal(&body), Access::Public).at(path)
}

#[derive(Serialize, Deserialize)]
struct Numbered<T> {
    format: u32,
    #[serde(flatten)]
    body: T,
}

pub(crate) fn read_json<T: DeserializeOwned>(disk: &dyn Disk, path: &Path, expected: &'static str) -> Result<T> {
    let damaged = |_| IssuerError::Damaged { path: path.into(), expected };
    let bytes = disk.read(path).at(path)?;
    match serde_json::from_slice(bytes.strip_prefix("\u{feff}".as_bytes()).unwrap_or(&bytes)).map_err(damaged)? {
        Numbered { format: JSON_FORMAT, body } => serde_json::from_value(body).map_err(damaged),
        Numbered { format, .. } => Err(IssuerError::UnknownFormat { path: path.into(), format }),
    }
}

pub(crate) fn write_json(disk: &dyn Disk, path: &Path, body: &impl Serialize, access: Access) -> Result<()> {
    let text =
        serde_json::to_string_pretty(&Numbered { format: JSON_FORMAT, body }).expect("our types always serialise");
    disk.replace(path, (text + "\n").into(), access).at(path)
}

pub(crate) fn exists(disk: &dyn Disk, path: &Path) -> Result<bool> {
    Ok(driftcast_store::disk::if_present(disk.read_range(path, 0..0)).at(path)?.is_some())
}
