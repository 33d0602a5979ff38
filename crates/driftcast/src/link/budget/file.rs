//! A budget's file. It has the state twice, on lines of their own: with one copy, damage would refill the budget.

use std::fs::File;
use std::io::{self, ErrorKind};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use anyhow::Result;
use driftcast_core::budget::Saved;
use driftcast_core::sha256;
use driftcast_store::disk::{self, Access};
use driftcast_store::{Disk, RealDisk, StoreError, Summed};
use serde::{Deserialize, Serialize};

const DIR: &str = "budgets";
/// How many links can be given their first budget while the disk is full.
const SPARES: usize = 2;
const FORMAT: u32 = 2;
pub const MAX_FILE_BYTES: u64 = 128_000;
/// Each copy is padded to whole pages, so that a torn write cannot reach the other.
const PAGE_BYTES: usize = 4_096;
const BLANK: [u8; 2 * PAGE_BYTES] = [b' '; 2 * PAGE_BYTES];
const DAY_MS: u64 = 86_400_000;

#[derive(Serialize, Deserialize)]
struct Record {
    format: u32,
    link: String,
    meter: Saved,
}

/// Format 1 listed the bytes spent in each half hour.
#[derive(Serialize, Deserialize)]
struct Ledger {
    link: String,
    saved_at_unix_ms: i64,
    /// Milliseconds until a day has passed since the half hour's end, and the bytes.
    spent: Vec<(u32, u64)>,
}

pub fn path(data: &Path, link: &str) -> PathBuf {
    data.join(DIR).join(hex::encode(&sha256(link.as_bytes())[..8]) + ".json")
}

/// `None` if the file is damaged or cannot be read. A link with no file has spent nothing. Fails only on a newer format.
pub fn read(path: &Path, bytes_per_day: u64) -> Result<Option<Saved>> {
    let is_absent = |error: &io::Error| matches!(error.kind(), ErrorKind::NotFound | ErrorKind::NotADirectory);
    match crate::files::read(path, MAX_FILE_BYTES) {
        // A crash came between taking a spare and the first save.
        Ok(bytes) if bytes == BLANK => Ok(Some(Saved::default())),
        Ok(bytes) => first_intact_copy(&bytes, path, bytes_per_day),
        Err(error) => Ok(error.downcast_ref().is_some_and(is_absent).then(Saved::default)),
    }
}

fn first_intact_copy(bytes: &[u8], path: &Path, bytes_per_day: u64) -> Result<Option<Saved>> {
    bytes.split(|&byte| byte == b'\n').find_map(|line| parse(line, path, bytes_per_day).transpose()).transpose()
}

fn parse(line: &[u8], path: &Path, bytes_per_day: u64) -> Result<Option<Saved>> {
    // A later format would have other fields, so a changed digit in the format's number is only damage.
    if let Ok(summed) = serde_json::from_slice::<Summed<Record>>(line) {
        return Ok(summed.intact().map(|record| record.meter));
    }
    let ledger = match Summed::<Ledger>::parse(line, path) {
        Err(StoreError::UnknownFormat { format: FORMAT, .. }) => None,
        parsed => parsed?.and_then(Summed::intact),
    };
    Ok(ledger.map(|Ledger { saved_at_unix_ms, mut spent, .. }| {
        spent.sort_unstable();
        let spending = spent.into_iter().map(|(back_in_ms, bytes)| (DAY_MS.saturating_sub(back_in_ms.into()), bytes));
        Saved::after_spending(bytes_per_day, saved_at_unix_ms, spending)
    }))
}

fn spares(dir: &Path) -> impl Iterator<Item = PathBuf> {
    (1..=SPARES).map(move |number| dir.join(format!("spare-{number}")))
}

/// Makes blank files, which budgets take over if they are first used on a full disk. If the disk refuses one, the next
/// start tries again.
pub fn keep_spares(data: &Path) {
    let dir = data.join(DIR);
    for spare in spares(&dir).filter(|spare| !spare.exists()) {
        let _ = create(&spare, BLANK.to_vec());
    }
}

fn create(path: &Path, bytes: Vec<u8>) -> io::Result<()> {
    if !disk::parent(path).exists() {
        RealDisk.create_dir_all(disk::parent(path), Access::Public)?;
    }
    RealDisk.replace(path, bytes.into(), Access::Public)
}

/// Writes over the old copies or a spare, one copy at a time, because that needs no free space.
pub fn write(path: &Path, link: &str, meter: Saved) -> Result<()> {
    let record = Record { format: FORMAT, link: link.to_owned(), meter };
    // Each copy has its own line breaks, so that no damage to the other can join them.
    let mut copy = [b"\n", &serde_json::to_vec(&Summed::new(record))?[..]].concat();
    copy.resize((copy.len() + 1).next_multiple_of(PAGE_BYTES) - 1, b' ');
    copy.push(b'\n');
    let dir = disk::parent(path);
    if !path.exists() && spares(dir).any(|spare| RealDisk.rename(&spare, path).is_ok()) {
        RealDisk.sync_dir(dir)?;
    }
    let (old, len) = (crate::files::read(path, MAX_FILE_BYTES).unwrap_or_default(), copy.len());
    if old.len() == 2 * len
        && let Ok(file) = File::options().write(true).open(path)
    {
        // The one that may be the only intact copy goes last.
        let order = if first_intact_copy(&old[..len], path, 0)?.is_some() { [len, 0] } else { [0, len] };
        let overwrite = |at: usize| file.write_all_at(&copy, at as u64).and_then(|()| file.sync_data());
        // After a write error, a new file avoids the bad page.
        if order.into_iter().try_for_each(overwrite).is_ok() {
            return Ok(());
        }
    }
    Ok(create(path, copy.repeat(2))?)
}

#[cfg(test)]
mod tests {
    use driftcast_core::{ClassId, Version};

    use super::*;

    fn spent(bytes: i64) -> Saved {
        Saved {
            wall_ms: Some(1_800_000_000_000),
            deficits: [bytes, 1, 2, 3],
            urgent_versions: u64::MAX,
            highest: vec![(Some(ClassId([255; 4])), Version(1 << 50))],
            ..Saved::default()
        }
    }

    fn saved_file() -> (tempfile::TempDir, PathBuf) {
        let data = tempfile::tempdir().unwrap();
        let path = path(data.path(), "beam");
        write(&path, "beam", spent(3_000)).unwrap();
        (data, path)
    }

    #[test]
    fn a_save_needs_no_new_file_and_no_longer_one() {
        let (_data, path) = saved_file();
        std::fs::create_dir(disk::temp_path(&path)).unwrap();
        write(&path, "beam", spent(i64::MAX)).unwrap();
        assert_eq!(read(&path, 0).unwrap(), Some(spent(i64::MAX)));
        assert_eq!(path.metadata().unwrap().len(), 2 * PAGE_BYTES as u64);
    }

    #[test]
    fn a_first_save_needs_no_new_file_where_spares_are_kept() {
        let data = tempfile::tempdir().unwrap();
        for link in ["beam", "modem", "radio", "wire"].chunks(SPARES).inspect(|_| keep_spares(data.path())).flatten() {
            let path = path(data.path(), link);
            std::fs::create_dir_all(disk::temp_path(&path)).unwrap();
            write(&path, link, spent(3_000)).unwrap();
            assert_eq!(read(&path, 0).unwrap(), Some(spent(3_000)));
        }
    }

    #[test]
    fn garbage_over_either_page_leaves_the_other() {
        let (_data, path) = saved_file();
        for (page, bytes) in [(0, 2_000), (1, 4_000), (0, 6_000)] {
            write(&path, "beam", spent(bytes)).unwrap();
            let file = File::options().write(true).open(&path).unwrap();
            file.write_all_at(&[0xff; PAGE_BYTES], page * PAGE_BYTES as u64).unwrap();
            assert_eq!(read(&path, 0).unwrap(), Some(spent(bytes)));
        }
    }

    #[test]
    fn no_flipped_bit_in_the_file_changes_what_is_left() {
        let (_data, path) = saved_file();
        let intact = std::fs::read(&path).unwrap();
        let is_deep_in_padding = |at: usize| intact.get(at.saturating_sub(2)..at + 3) == Some(b"     ");
        for bit in (0..intact.len() * 8).filter(|bit| !is_deep_in_padding(bit / 8)) {
            let mut damaged = intact.clone();
            damaged[bit / 8] ^= 1 << (bit % 8);
            let read = first_intact_copy(&damaged, &path, 0).unwrap();
            assert_eq!(read, Some(spent(3_000)), "{}", String::from_utf8_lossy(&damaged).trim());
        }
    }

    #[test]
    fn a_file_of_format_1_still_counts() {
        let data = Path::new(concat!(env!("CARGO_MANIFEST_DIR"), "/tests/fixtures/format-1/data"));
        let saved = read(&path(data, "udp://127.0.0.1:29411"), 100_000).unwrap().unwrap();
        assert_eq!((saved.wall_ms, saved.deficits), (Some(1_799_229_154_369), [171, 0, 0, 0]));
    }
}
