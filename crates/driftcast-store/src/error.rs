//! Why a store could not be enrolled, opened or inspected, in words for a person.

use std::io;
use std::path::{Path, PathBuf};

use driftcast_format::ClassName;
use driftcast_format::statement::FleetId;

use crate::sealed::FORMAT;

/// Why a store cannot be used.
#[derive(Debug, thiserror::Error)]
#[expect(missing_docs, reason = "each variant's message explains it and its fields")]
pub enum StoreError {
    #[error("{dir} is in use by another driftcast process; stop that one first")]
    InUse { dir: PathBuf },
    #[error(
        "{path} has storage format {format}, and this program reads only format {FORMAT}; \
         nothing was changed. Run the newer driftcast that wrote it"
    )]
    UnknownFormat { path: PathBuf, format: u32 },
    #[error(
        "{path} is intact, but what it holds is in a format that this program does not read; \
         nothing was changed. Run the newer driftcast that wrote it"
    )]
    UnknownContents { path: PathBuf },
    #[error(
        "{path} belongs to fleet {found}, but the trust file is for fleet {given}; nothing was \
         changed. Use this device's own trust file, or a new data directory and floor"
    )]
    OtherFleet { path: PathBuf, found: FleetId, given: FleetId },
    #[error(
        "the floor {floor} and the data directory {data} overlap, so restoring one would roll \
         back the other. Put the floor somewhere else"
    )]
    FloorInsideData { data: PathBuf, floor: PathBuf },
    #[error("{dir} holds no device; enrol one with `driftcast device init`")]
    NoDevice { dir: PathBuf },
    #[error(
        "there is no floor in {dir} to adopt; nothing was changed. Mount its storage or give --floor. If it is lost, \
         run `driftcast device init` first"
    )]
    NoFloor { dir: PathBuf },
    #[error(
        "this device has activated a bundle of {class} that is staged for part of the fleet, and every copy would run \
         it; nothing was changed. Import a parcel from after that rollout, or build the image anew without that bundle"
    )]
    StagedInImage { class: ClassName },
    #[error(
        "this device has a key for secret classes, and every copy would share it, so that none could be evicted alone; \
         nothing was changed. Build the image without --key, and run `driftcast device init --key` on each copy"
    )]
    KeyInImage,
    #[error("cannot {action} {path}: {cause}")]
    Io { action: &'static str, path: PathBuf, cause: io::Error },
}

impl From<StoreError> for io::Error {
    fn from(error: StoreError) -> Self {
        match error {
            StoreError::Io { cause, .. } => cause,
            other => Self::other(other),
        }
    }
}

/// For `map_err`: names the action and the file.
pub(crate) fn cannot(action: &'static str, path: &Path) -> impl FnOnce(io::Error) -> StoreError {
    move |cause| StoreError::Io { action, path: path.into(), cause }
}
