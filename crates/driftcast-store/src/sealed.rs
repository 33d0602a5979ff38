//! The envelope of the format marker and the floor: a format number and a checksum.
//!
//! The first line is `driftcast-store FORMAT SHA256`, and stays so in every format. The checksum
//! covers the number, so that a flipped bit is never mistaken for a newer program's work.

use std::path::Path;

use bytes::Bytes;
use driftcast_format::sha256;
use serde::de::DeserializeOwned;

use crate::disk::Disk;
use crate::error::StoreError;

pub(crate) const FORMAT: u32 = 1;
/// A file that fails this many reads in a row counts as damaged.
const READ_ATTEMPTS: usize = 3;

/// What reading a sealed file found.
pub enum Sealed {
    /// Its body.
    Intact(Bytes),
    /// There is no such file.
    Missing,
    /// Its checksum is wrong.
    Damaged,
    /// Reading it failed, which says nothing about its contents.
    Unreadable(std::io::Error),
}

/// Puts `body` in an envelope of the store's format.
pub fn seal(body: &[u8]) -> Bytes {
    seal_as(FORMAT, body)
}

/// Seals a file whose format is numbered apart from the store's.
pub fn seal_as(format: u32, body: &[u8]) -> Bytes {
    [header(format, body).as_bytes(), body].concat().into()
}

/// Reads a file that [`seal`] made, and refuses one of another format.
pub fn read(disk: &dyn Disk, path: &Path) -> Result<Sealed, StoreError> {
    Ok(match read_patiently(disk, path).map(|bytes| bytes.as_ref().map(unseal)) {
        Ok(Some(Some((FORMAT, body)))) => Sealed::Intact(body),
        Ok(Some(Some((format, _)))) => {
            return Err(StoreError::UnknownFormat { path: path.into(), format });
        }
        Ok(Some(None)) => Sealed::Damaged,
        Ok(None) => Sealed::Missing,
        Err(error) => Sealed::Unreadable(error),
    })
}

/// An intact body that does not parse, as with a newer kind of statement, is not damage and must not be written over.
pub fn decode<T: DeserializeOwned>(body: &[u8], path: &Path) -> Result<T, StoreError> {
    postcard::from_bytes(body).map_err(|_| StoreError::UnknownContents { path: path.into() })
}

/// Retries, so that one hiccup does not condemn a sound file.
pub(crate) fn read_patiently(disk: &dyn Disk, path: &Path) -> std::io::Result<Option<Bytes>> {
    patiently(|| disk.read_if_present(path))
}

pub(crate) fn patiently<T>(read: impl Fn() -> std::io::Result<T>) -> std::io::Result<T> {
    (1..READ_ATTEMPTS).fold(read(), |outcome, _| outcome.or_else(|_| read()))
}

fn header(format: u32, body: &[u8]) -> String {
    let checksum = sha256(&[format!("{format}\n").as_bytes(), body].concat());
    format!("driftcast-store {format} {}\n", hex::encode(checksum))
}

/// The format and the body, or `None` if the bytes are damaged.
pub fn unseal(bytes: &Bytes) -> Option<(u32, Bytes)> {
    let line = bytes.split_inclusive(|byte| *byte == b'\n').next()?;
    let format = str::from_utf8(line).ok()?.split(' ').nth(1)?.parse().ok()?;
    let body = bytes.slice(line.len()..);
    (header(format, &body).as_bytes() == line).then_some((format, body))
}
