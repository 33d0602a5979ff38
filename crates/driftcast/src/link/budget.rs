//! The daily byte budget: while its file can be saved, no 24 hours carry more than it, whatever restarts or clock
//! steps occur.

use std::collections::BTreeMap;
use std::fs::File;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use anyhow::Result;
use driftcast_core::{Now, sha256};
use driftcast_store::disk::{self, Access};
use driftcast_store::{Disk, RealDisk, Summed};
use serde::{Deserialize, Serialize};
use tracing::warn;

const DAY_MS: i64 = 86_400_000;
/// Spending is remembered by the half hour, and comes back a day after its slot has ended.
const SLOT_MS: i64 = 1_800_000;
/// Spending is saved ahead in this many parts of the budget: a crash forfeits at most one, and the
/// flash gets about as many writes a day.
const RESERVATIONS_PER_DAY: u64 = 100;
const MAX_LEDGER_BYTES: u64 = 128_000;
/// Each copy is padded to whole pages, so that a torn write cannot reach the other.
const PAGE_BYTES: usize = 4_096;
/// Each boot has slots of its own. This many fit a page, and joining the rest delays no byte by more than a slot.
const MAX_SLOTS: usize = 100;

/// The saved form. Uptime starts again at each boot, so times are kept as ages.
///
/// The file has it twice, on lines of their own: without a second copy, damage would refill the budget.
#[derive(Serialize, Deserialize)]
struct Ledger {
    link: String,
    saved_at_unix_ms: i64,
    /// Milliseconds until each slot's bytes come back, and the bytes.
    spent: Vec<(u32, u64)>,
}

pub struct Meter {
    path: PathBuf,
    link: String,
    bytes_per_day: u64,
    /// Bytes spent, by the uptime in milliseconds at which they come back.
    spent: BTreeMap<i64, u64>,
    /// Saved as spent, but not spent yet, and the slot that it was saved in.
    reserved: (i64, u64),
    /// The last save failed.
    is_unsaved: bool,
}

impl Meter {
    /// Fails only on a file of a newer format.
    pub fn load(data: &Path, link: &str, bytes_per_day: u64, now: Now) -> Result<Self> {
        let path = path(data, link);
        let ledger = read(&path)?;
        if ledger.is_none() && path.exists() {
            warn!("link {link}: its budget starts afresh, since {} is damaged or cannot be read", path.display());
        }
        let spent = ledger.map(|ledger| ledger.spent_at(now)).unwrap_or_default();
        Ok(Self { path, link: link.to_owned(), bytes_per_day, spent, reserved: (0, 0), is_unsaved: false })
    }

    #[allow(dead_code)]
    pub fn bytes_per_day(&self) -> u64 {
        self.bytes_per_day
    }

    pub fn left_bytes(&self, now: Now) -> u64 {
        self.spent.range(uptime_ms(now)..).fold(self.bytes_per_day, |left, (_, &bytes)| left.saturating_sub(bytes))
    }

    pub fn spend(&mut self, now: Now, bytes: u64) {
        let slot = (uptime_ms(now) / SLOT_MS + 1) * SLOT_MS + DAY_MS;
        // Bytes that arrive once the budget is gone are not billed, or a flood would wear the flash.
        let bytes = bytes.min(self.left_bytes(now));
        *self.spent.entry(slot).or_default() += bytes;
        if self.reserved.0 == slot && self.reserved.1 >= bytes {
            self.reserved.1 -= bytes;
        } else {
            self.reserved = (slot, self.bytes_per_day / RESERVATIONS_PER_DAY);
            self.save(now);
        }
    }

    /// Gives back what was reserved.
    pub fn settle(&mut self, now: Now) {
        self.reserved.1 = 0;
        self.save(now);
    }

    /// Otherwise a slow link would stay unsaved until it had spent its reservation, long after the disk had room.
    pub fn retry_save(&mut self, now: Now) {
        if self.is_unsaved {
            self.save(now);
        }
    }

    /// A slot's bytes were all due after the slot before it, so the narrowest pair is the one that delays them least.
    fn join_nearest_slots(&mut self) {
        while self.spent.len() > MAX_SLOTS {
            let times: Vec<_> = self.spent.keys().copied().collect();
            let Some(&[_, earlier, later]) = times.windows(3).min_by_key(|three| three[2] - three[0]) else { return };
            let bytes = self.spent.remove(&earlier).unwrap_or(0);
            self.spent.entry(later).and_modify(|total| *total = total.saturating_add(bytes));
        }
    }

    fn save(&mut self, now: Now) {
        self.spent = self.spent.split_off(&uptime_ms(now));
        self.join_nearest_slots();
        let spent = self.spent.iter().map(|(&slot, &bytes)| (slot, bytes)).chain([self.reserved]);
        let spent = spent.filter(|&(_, bytes)| bytes > 0);
        let spent = spent.filter_map(|(slot, bytes)| Some((u32::try_from(slot - uptime_ms(now)).ok()?, bytes)));
        let ledger = Ledger { link: self.link.clone(), saved_at_unix_ms: now.wall_ms, spent: spent.collect() };
        // A full disk must not keep a revocation off the link, so sending goes on.
        let written = write(&self.path, &ledger);
        let was_unsaved = std::mem::replace(&mut self.is_unsaved, written.is_err());
        if let (Err(error), false) = (written, was_unsaved) {
            warn!("link {}: a restart would forget what it has spent: {}: {error:#}", self.link, self.path.display());
        }
    }
}

/// Fails where [`Meter::load`] would.
pub fn check_format(data: &Path, link: &str) -> Result<()> {
    read(&path(data, link)).map(drop)
}

fn path(data: &Path, link: &str) -> PathBuf {
    data.join("budgets").join(hex::encode(&sha256(link.as_bytes())[..8]) + ".json")
}

fn uptime_ms(now: Now) -> i64 {
    (now.uptime.0 / 1_000) as i64
}

impl Ledger {
    fn spent_at(self, now: Now) -> BTreeMap<i64, u64> {
        // Only the wall clock knows how long the daemon was stopped. If it went back, assume no time.
        let stopped_ms = now.wall_ms.saturating_sub(self.saved_at_unix_ms).clamp(0, 2 * DAY_MS);
        let mut spent = BTreeMap::<i64, u64>::new();
        for (back_in_ms, bytes) in self.spent {
            let back_at_ms = uptime_ms(now) + i64::from(back_in_ms) - stopped_ms;
            let total = spent.entry(back_at_ms).or_default();
            *total = total.saturating_add(bytes).min(u64::MAX / 2);
        }
        spent
    }
}

fn read(path: &Path) -> Result<Option<Ledger>> {
    first_intact_copy(&crate::files::read(path, MAX_LEDGER_BYTES).unwrap_or_default(), path)
}

fn first_intact_copy(bytes: &[u8], path: &Path) -> Result<Option<Ledger>> {
    let mut copies =
        bytes.split(|&byte| byte == b'\n').map(|line| Ok(Summed::parse(line, path)?.and_then(Summed::intact)));
    copies.find_map(Result::transpose).transpose()
}

/// Writes over the old copies, one at a time, because that needs no free space.
fn write(path: &Path, ledger: &Ledger) -> Result<()> {
    // Each copy has its own line breaks, so that no damage to the other can join them.
    let mut copy = [b"\n", &serde_json::to_vec(&Summed::new(ledger))?[..]].concat();
    copy.resize((copy.len() + 1).next_multiple_of(PAGE_BYTES) - 1, b' ');
    copy.push(b'\n');
    let (old, len) = (crate::files::read(path, MAX_LEDGER_BYTES).unwrap_or_default(), copy.len());
    if old.len() == 2 * len
        && let Ok(file) = File::options().write(true).open(path)
    {
        // The one that may be the only intact copy goes last.
        let order = if first_intact_copy(&old[..len], path)?.is_some() { [len, 0] } else { [0, len] };
        let overwrite = |at: usize| file.write_all_at(&copy, at as u64).and_then(|()| file.sync_data());
        // After a write error, a new file avoids the bad page.
        if order.into_iter().try_for_each(overwrite).is_ok() {
            return Ok(());
        }
    }
    if !disk::parent(path).exists() {
        RealDisk.create_dir_all(disk::parent(path), Access::Public)?;
    }
    Ok(RealDisk.replace(path, copy.repeat(2).into(), Access::Public)?)
}

#[cfg(test)]
mod tests {
    use driftcast_core::Uptime;

    use super::*;

    const HOUR_MS: i64 = 3_600_000;

    fn at(uptime_h: i64, wall_h: i64) -> Now {
        Now { uptime: Uptime((uptime_h * HOUR_MS * 1_000) as u64), wall_ms: wall_h * HOUR_MS, wall_trusted: false }
    }

    #[test]
    fn spent_bytes_come_back_after_a_day_of_uptime_whatever_the_wall_clock_does() {
        let data = tempfile::tempdir().unwrap();
        let mut meter = Meter::load(data.path(), "beam", 10_000, at(1, 100)).unwrap();
        meter.spend(at(1, 100), 6_000);
        meter.spend(at(13, 112), 3_000);
        assert_eq!(meter.left_bytes(at(24, 9_000)), 1_000);
        assert_eq!(meter.left_bytes(at(26, 0)), 7_000);
        assert_eq!(meter.left_bytes(at(38, 0)), 10_000);
    }

    #[test]
    fn a_crash_forfeits_a_hundredth_at_most_and_a_clean_stop_nothing() {
        let data = tempfile::tempdir().unwrap();
        let left_after_reboot =
            |wall_h| Meter::load(data.path(), "beam", 10_000, at(0, wall_h)).unwrap().left_bytes(at(0, wall_h));
        let mut meter = Meter::load(data.path(), "beam", 10_000, at(50, 100)).unwrap();
        for spent in (30..=3_000).step_by(30) {
            meter.spend(at(50, 100), 30);
            assert!((10_000 - spent - 100..=10_000 - spent).contains(&left_after_reboot(101)));
        }
        meter.settle(at(50, 100));
        assert_eq!(left_after_reboot(101), 7_000);
        assert_eq!(left_after_reboot(0), 7_000, "a clock that went back refills nothing");
        assert_eq!(left_after_reboot(125), 10_000);
    }

    #[test]
    fn spending_that_could_not_be_saved_is_saved_once_the_disk_allows() {
        let data = tempfile::tempdir().unwrap();
        let (obstacle, now) = (data.path().join("budgets"), at(0, 100));
        let load = || Meter::load(data.path(), "beam", 10_000, now).unwrap();
        std::fs::write(&obstacle, "").unwrap();
        let mut meter = load();
        meter.spend(now, 3_000);
        meter.retry_save(now);
        std::fs::remove_file(&obstacle).unwrap();
        meter.retry_save(now);
        assert_eq!(load().left_bytes(now), 6_900);
    }

    #[test]
    fn a_whole_day_of_spending_is_saved_without_a_new_file_or_a_longer_one() {
        let data = tempfile::tempdir().unwrap();
        let load = |now| Meter::load(data.path(), "beam", 10_000_000_000, now).unwrap();
        let mut meter = load(at(0, 100));
        meter.spend(at(0, 100), 1);
        std::fs::create_dir(disk::temp_path(&meter.path)).unwrap();
        for hour in 0..24 {
            meter.spend(at(hour, 100 + hour), 400_000_000);
        }
        meter.settle(at(23, 123));
        assert_eq!(load(at(0, 123)).left_bytes(at(0, 123)), 399_999_999);
        assert_eq!(meter.path.metadata().unwrap().len(), 2 * PAGE_BYTES as u64);
    }

    #[test]
    fn days_of_endless_reboots_neither_grow_the_file_nor_keep_bytes_from_coming_back() {
        let (data, budget) = (tempfile::tempdir().unwrap(), 1 << 60);
        let (each, boots_per_hour) = (budget / 1_000, 10);
        for boot in 0..60 * boots_per_hour {
            let now = Now { wall_ms: boot * HOUR_MS / boots_per_hour, ..at(0, 0) };
            let mut meter = Meter::load(data.path(), "beam", budget, now).unwrap();
            let unreturned = ((budget - meter.left_bytes(now)) / each) as i64;
            assert!(
                (boot.min(24 * boots_per_hour)..=25 * boots_per_hour).contains(&unreturned),
                "{boot}: {unreturned}"
            );
            meter.spend(now, each);
            meter.settle(now);
            assert_eq!(meter.path.metadata().unwrap().len(), 2 * PAGE_BYTES as u64);
        }
    }

    #[test]
    fn garbage_over_either_page_leaves_the_other() {
        let (data, now) = (tempfile::tempdir().unwrap(), at(0, 100));
        let load = || Meter::load(data.path(), "beam", 10_000, now).unwrap();
        for (page, left) in [(0, 8_000), (1, 6_000), (0, 4_000)] {
            let mut meter = load();
            meter.spend(now, 2_000);
            meter.settle(now);
            let file = File::options().write(true).open(&meter.path).unwrap();
            file.write_all_at(&[0xff; PAGE_BYTES], page * PAGE_BYTES as u64).unwrap();
            assert_eq!(load().left_bytes(now), left);
        }
    }

    #[test]
    fn no_flipped_bit_in_the_file_changes_what_is_left() {
        let data = tempfile::tempdir().unwrap();
        let load = || Meter::load(data.path(), "beam", 10_000, at(0, 100)).unwrap();
        let left = || [0, 24, 25].map(|uptime_h| load().left_bytes(at(uptime_h, 100)));
        let mut meter = load();
        meter.spend(at(0, 100), 3_000);
        meter.settle(at(0, 100));
        let intact = std::fs::read(&meter.path).unwrap();
        let is_deep_in_padding = |at: usize| intact.get(at.saturating_sub(2)..at + 3) == Some(b"     ");
        for bit in (0..intact.len() * 8).filter(|bit| !is_deep_in_padding(bit / 8)) {
            let mut damaged = intact.clone();
            damaged[bit / 8] ^= 1 << (bit % 8);
            std::fs::write(&meter.path, &damaged).unwrap();
            assert_eq!(left(), [7_000, 7_000, 10_000], "{}", String::from_utf8_lossy(&damaged));
        }
    }

    #[test]
    fn a_file_of_the_first_release_still_counts() {
        let data = Path::new(concat!(env!("CARGO_MANIFEST_DIR"), "/tests/fixtures/format-1/data"));
        let now = Now { wall_ms: 1_799_173_623_052 + HOUR_MS, ..at(0, 0) };
        let meter = Meter::load(data, "udp://127.0.0.1:29411", 100_000, now).unwrap();
        assert_eq!([23, 24].map(|uptime_h| meter.left_bytes(at(uptime_h, 0))), [76_340, 100_000]);
    }
}
