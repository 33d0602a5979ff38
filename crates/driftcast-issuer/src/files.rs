//! Where an issuer's files are, and the two forms that they take: under a checksum, and plain JSON for people.

use std::io;
use std::path::{Path, PathBuf};

use driftcast_format::Bytes;
use driftcast_store::{Access, Disk, StoreError, sealed};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::error::At;
use crate::{IssuerError, Result};

const JSON_FORMAT: u32 = 1;
/// The format of the state, the spare and the files that they name. Formats 3 and 4 have the same shape.
const STATE_FORMAT: u32 = 5;

/// The places of an issuer's files on one machine.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Paths {
    /// The issuer's directory.
    pub dir: PathBuf,
    /// The directory of the *spare*, a replica of the state. It lies outside `dir` and its backups, so that a restore is noticed.
    pub floor: PathBuf,
}

impl Paths {
    /// Puts the spare in `DIR.floor`.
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

    /// A copy of a proposed revocation of keys, which stays whatever becomes of [`Self::proposal`].
    pub fn waiting_revocation(&self) -> PathBuf {
        self.dir.join("waiting-revocation")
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

    /// Lists the last decisions that this machine made through a shared store.
    pub(crate) fn authored(&self) -> PathBuf {
        self.dir.join("authored.json")
    }

    /// The keys that open the approvals of what this machine has proposed.
    pub(crate) fn stand_ins(&self) -> PathBuf {
        self.dir.join("stand-ins")
    }

    /// Says when decisions came to this machine, during this boot.
    pub(crate) fn arrivals(&self) -> PathBuf {
        self.floor.join("issuer-arrivals")
    }

    /// Names the directory that uses the spare, if that is not beside it.
    pub(crate) fn owner(&self) -> PathBuf {
        self.floor.join("issuer-owner")
    }

    /// The two copies of the spare, which are written in this order.
    pub(crate) fn spare_copies(&self) -> [PathBuf; 2] {
        ["issuer-a", "issuer-b"].map(|name| self.floor.join(name))
    }
}

/// What a sealed file of the issuer turned out to hold.
pub(crate) enum Found<T> {
    /// It is missing or damaged.
    Nothing,
    Format1(Bytes),
    Intact(T),
}

impl<T> Found<T> {
    pub fn format_1(self) -> Option<Bytes> {
        match self {
            Self::Format1(body) => Some(body),
            Self::Nothing | Self::Intact(_) => None,
        }
    }

    pub fn intact(self) -> Option<T> {
        match self {
            Self::Intact(value) => Some(value),
            Self::Nothing | Self::Format1(_) => None,
        }
    }
}

/// JSON under a checksum and a format number.
pub(crate) fn encode(value: &impl Serialize) -> Bytes {
    sealed::seal_as(STATE_FORMAT, &serde_json::to_vec(value).expect("our types always serialise"))
}

/// `Old` is the file's shape in format 2. What is intact and cannot be understood is an error, since it must not be
/// written over.
pub(crate) fn decode<T, Old>(bytes: Option<&Bytes>, path: &Path) -> Result<Found<T>>
where
    T: DeserializeOwned + From<Old>,
    Old: DeserializeOwned,
{
    let parsed = match bytes.and_then(sealed::unseal) {
        None => return Ok(Found::Nothing),
        Some((1, body)) => return Ok(Found::Format1(body)),
        Some((2, body)) => serde_json::from_slice::<Old>(&body).map(T::from),
        Some((3..=STATE_FORMAT, body)) => serde_json::from_slice(&body),
        Some((format, _)) => return Err(IssuerError::UnknownFormat { path: path.into(), format }),
    };
    Ok(Found::Intact(parsed.map_err(|_| StoreError::UnknownContents { path: path.into() })?))
}

#[derive(Serialize, Deserialize)]
struct Numbered<T> {
    format: u32,
    #[serde(flatten)]
    body: T,
}

/// Reads a file that an operator has named, and refuses one of more than `max_bytes`.
pub(crate) fn read_within(disk: &dyn Disk, path: &Path, max_bytes: u64) -> io::Result<Bytes> {
    let bytes = disk.read_range(path, 0..max_bytes + 1)?;
    if bytes.len() as u64 > max_bytes { Err(too_long(max_bytes)) } else { Ok(bytes) }
}

pub(crate) fn too_long(max_bytes: u64) -> io::Error {
    io::Error::new(io::ErrorKind::FileTooLarge, format!("it has more than the limit of {max_bytes} bytes"))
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
    disk.replace(path, to_json(body), access).at(path)
}

pub(crate) fn to_json(body: &impl Serialize) -> Bytes {
    let text =
        serde_json::to_string_pretty(&Numbered { format: JSON_FORMAT, body }).expect("our types always serialise");
    (text + "\n").into()
}

pub(crate) fn exists(disk: &dyn Disk, path: &Path) -> Result<bool> {
    Ok(driftcast_store::disk::if_present(disk.read_range(path, 0..0)).at(path)?.is_some())
}
