//! Reading the files that a user names, within a size limit, and writing them.

use std::fs::{self, File};
use std::io::{self, Read, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::path::Path;

use anyhow::{Context, Result, anyhow, ensure};
use driftcast_core::secret::DeviceKey;
use driftcast_core::statement::{Trust, TrustFile};
use driftcast_core::{ClassName, parcel};
use driftcast_store::disk::parent;
use driftcast_store::{Disk, RealDisk};

use crate::host::memory::most_bytes;

/// A proposal whose bundle does not compress takes about seven times its length to decode and show.
const TEXT_GROWTH: u64 = 8;
/// Room for thousands of rotations.
const MAX_TRUST_BYTES: u64 = 16_000_000;
/// Room for a device's key in UTF-16.
const MAX_KEY_BYTES: u64 = 100_000;
/// How the name of a file that is still being written starts.
pub(crate) const TEMP_PREFIX: &str = ".driftcast-";

/// A file's length, if it exists and is within `max_bytes`. A pipe's is 0.
pub fn check_len(path: &Path, max_bytes: u64) -> Result<u64> {
    let known_len = path.metadata()?.len();
    ensure!(known_len <= max_bytes, "it has {known_len} bytes, and the limit is {max_bytes}");
    Ok(known_len)
}

/// Reads a whole file or pipe, and refuses one of more than `max_bytes`.
pub fn read(path: &Path, max_bytes: u64) -> Result<Vec<u8>> {
    let mut bytes = Vec::new();
    bytes.try_reserve_exact(check_len(path, max_bytes)? as usize).map_err(io::Error::from)?;
    let file = File::open(path)?;
    file.take(max_bytes + 1).read_to_end(&mut bytes)?;
    ensure!(bytes.len() as u64 <= max_bytes, "it has more than the limit of {max_bytes} bytes");
    Ok(bytes)
}

/// Reads UTF-8, or whichever encoding a byte order mark names, as Windows editors save it.
pub fn read_text(path: &Path, max_bytes: u64) -> Result<String> {
    let bytes = read(path, max_bytes)?;
    let (text, _, malformed) = encoding_rs::UTF_8.decode(&bytes);
    if malformed {
        let line = text.lines().take_while(|line| !line.contains('\u{fffd}')).count() + 1;
        anyhow::bail!("line {line} is not UTF-8 text; save the file as UTF-8");
    }
    Ok(text.into_owned())
}

/// As [`read_text`], for a kind of file whose limit can be more than the memory. The memory then sets a lower one.
pub(crate) fn read_large_text(path: &Path, max_bytes: u64) -> Result<String> {
    let memory_bytes = most_bytes();
    let affordable_bytes = memory_bytes / TEXT_GROWTH;
    let text = read_text(path, max_bytes.min(affordable_bytes));
    if affordable_bytes < max_bytes && path.exists() {
        return text.with_context(|| format!("with {} MB of memory to use", memory_bytes / 1_000_000));
    }
    text
}

/// Reads and verifies a fleet's `trust.json`. A device that is enrolled with the result takes nothing older than the file lists.
pub fn read_trust(path: &Path) -> Result<Trust> {
    read_trust_file(path).map(TrustFile::into_trust)
}

/// As [`read_trust`], with the parts of the file apart.
pub fn read_trust_file(path: &Path) -> Result<TrustFile> {
    let parse = |text: String| TrustFile::from_json(&text).map_err(|error| anyhow!("{error}"));
    read_text(path, MAX_TRUST_BYTES).and_then(parse).with_context(|| format!("trust file {}", path.display()))
}

/// Reads a device's key for secret classes.
pub fn read_device_key(path: &Path) -> Result<DeviceKey> {
    let parse = |text: Vec<u8>| Ok(DeviceKey::parse(&text)?);
    read(path, MAX_KEY_BYTES).and_then(parse).with_context(|| format!("key file {}", path.display()))
}

/// Writes a whole file and syncs it, since a stick may be pulled out as soon as this returns.
pub fn write(path: &Path, bytes: Vec<u8>) -> Result<()> {
    write_with(path, |file| file.write_all(&bytes)).map(drop)
}

/// As [`write()`], for whatever `fill` writes. Returns the file's length.
pub(crate) fn write_with(path: &Path, fill: impl FnOnce(&mut File) -> io::Result<()>) -> Result<u64> {
    write_as(path, 0o644, fill)
}

/// As [`write()`], for a file that only its owner may read.
pub fn write_private(path: &Path, bytes: &[u8]) -> Result<()> {
    write_as(path, 0o600, |file| file.write_all(bytes)).map(drop)
}

fn write_as(path: &Path, mode: u32, fill: impl FnOnce(&mut File) -> io::Result<()>) -> Result<u64> {
    let named = || format!("cannot write {}", path.display());
    // A rename replaces the name itself, even that of a device, or of a link such as `/dev/stdout`.
    ensure!(path.symlink_metadata().map_or(true, |found| found.is_file()), "{}: it is not a regular file", named());
    let replace = || {
        // A name of its own harms no other file, and no other writer of the same one.
        let temp = parent(path).join(format!("{TEMP_PREFIX}{:016x}.tmp", getrandom::u64().map_err(io::Error::other)?));
        let mut file = File::options().write(true).create_new(true).mode(mode).open(&temp)?;
        let placed = fill(&mut file).and_then(|()| file.sync_data()).and_then(|()| fs::rename(&temp, path));
        placed.inspect_err(|_| drop(fs::remove_file(&temp)))?;
        RealDisk.sync_dir(parent(path))?;
        io::Result::Ok(file.metadata()?.len())
    };
    replace().with_context(named)
}

/// [`write()`], unless a slip in the name would replace something other than an earlier export.
pub fn write_parcel(path: &Path, bytes: Vec<u8>) -> Result<()> {
    write_parcel_with(path, |file| file.write_all(&bytes)).map(drop)
}

/// As [`write_parcel`], for whatever `fill` writes. Returns the file's length.
pub fn write_parcel_with(path: &Path, fill: impl FnOnce(&mut File) -> io::Result<()>) -> Result<u64> {
    write_export(path, parcel::MAGIC, fill)
}

/// As [`write_parcel_with`], for any kind of export that starts with `magic`.
pub(crate) fn write_export(path: &Path, magic: &[u8], fill: impl FnOnce(&mut File) -> io::Result<()>) -> Result<u64> {
    if path.is_file() {
        let mut start = Vec::new();
        let read = File::open(path).and_then(|file| file.take(magic.len() as u64).read_to_end(&mut start));
        read.with_context(|| format!("cannot tell whether {} is an earlier export", path.display()))?;
        let is_export = magic.starts_with(&start);
        ensure!(is_export, "{} exists and is not an earlier export; give another name, or remove it", path.display());
    }
    write_with(path, fill)
}

/// The classes that have a file named after them in `dir`. None if that cannot be read.
pub(crate) fn classes_in(dir: &Path) -> impl Iterator<Item = ClassName> + use<> {
    fs::read_dir(dir).into_iter().flatten().filter_map(|entry| entry.ok()?.file_name().to_str()?.parse().ok())
}

/// Makes or removes an empty file.
pub(crate) fn set_marker(path: &Path, is_set: bool) -> Result<()> {
    // A read-only disk refuses even to remove what is not there.
    match (path.exists(), is_set) {
        (false, true) => write(path, Vec::<u8>::new()),
        (true, false) => Ok(std::fs::remove_file(path)?),
        _ => Ok(()),
    }
}
