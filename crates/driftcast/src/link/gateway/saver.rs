//! Keeps a gateway's file of rows up to date, on a thread of its own, within the room that the node's plan gives it.

use std::fs::{self, File};
use std::io::{self, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::mpsc::{Receiver, SyncSender, sync_channel};
use std::time::{Duration, Instant};

use driftcast_core::node::{Node, Told};
use driftcast_core::{Now, Uptime, sha256};
use driftcast_store::disk::parent;
use driftcast_store::{Disk, RealDisk};
use tracing::warn;

use super::saved::{self, MAX_FILE_BYTES, ROW_BYTES, TOLD_BYTES};
use super::shared::Shared;
use crate::host;
use crate::link::{DISK_PATIENCE, within};

/// The file is written afresh this often, which drops the rows that have lapsed.
const REWRITE_PERIOD: Duration = Duration::from_secs(300);
/// In an older file every row has lapsed.
const STALE_AFTER: Duration = Duration::from_secs(1_200);
/// Room is first asked for so many rows.
const LEAST_ROWS: u64 = 256;

pub struct Saver {
    link: String,
    path: PathBuf,
    /// For how many rows room has been asked, and the bytes that the last order allowed.
    asked_rows: u64,
    room_bytes: u64,
    /// Each order has the thread save what is new, within so many bytes. The receiver hangs up when the thread ends.
    thread: Option<(SyncSender<u64>, Receiver<()>)>,
}

impl Saver {
    pub fn new(data: &Path, link: String) -> Self {
        let path = data.join("guests").join(hex::encode(&sha256(link.as_bytes())[..8]));
        Self { link, path, asked_rows: 0, room_bytes: 0, thread: None }
    }

    /// See [`saved::read`].
    pub fn load(&self, shared: &Shared, patience: Duration, now: Uptime) -> Option<Told> {
        let path = self.path.clone();
        let told = saved::read(&within(patience, move || read_if_fresh(&path))??, &shared.rows, now);
        if shared.rows.count() == 0 {
            let path = self.path.clone();
            within(patience, move || fs::remove_file(path));
        }
        told
    }

    pub fn has_begun(&self) -> bool {
        self.thread.is_some()
    }

    /// Has what is new saved. Call it every second.
    pub fn maintain(&mut self, node: &mut Node, now: Now, shared: &Arc<Shared>) -> io::Result<()> {
        // Room that is asked for now is used only at the next call, by when the node has freed it.
        self.room_bytes = node.room_of(&self.link);
        let rows = shared.rows.count() as u64;
        if rows * 5 / 4 > self.asked_rows || (2 * rows).max(LEAST_ROWS) < self.asked_rows {
            self.asked_rows = (rows * 4 / 3).max(LEAST_ROWS);
            node.ask_for_room(now, &self.link, TOLD_BYTES + self.asked_rows * ROW_BYTES);
        }
        match &self.thread {
            Some((orders, _)) => _ = orders.try_send(self.room_bytes),
            None if rows > 0 => {
                let ((orders, ordered), path, shared) = (sync_channel(1), self.path.clone(), shared.clone());
                let (running, ended) = sync_channel(0);
                host::thread("guests").spawn(move || {
                    run(&path, &shared, ordered);
                    drop(running);
                })?;
                self.thread = Some((orders, ended));
            }
            None => {}
        }
        Ok(())
    }

    /// Gives the room up at once if the node needs it.
    pub fn follow(&mut self, node: &Node) {
        if let Some((orders, _)) = self.thread.as_ref().filter(|_| self.room_bytes > 0 && node.room_of(&self.link) == 0)
        {
            self.room_bytes = 0;
            let _ = orders.try_send(0);
        }
    }
}

impl Drop for Saver {
    fn drop(&mut self) {
        if let Some((orders, ended)) = self.thread.take().filter(|_| self.room_bytes > 0) {
            // An order that is still waiting does as well.
            let _ = orders.try_send(self.room_bytes);
            drop(orders);
            let _ = ended.recv_timeout(DISK_PATIENCE);
        }
    }
}

/// `None` if there is no file. One that is stale or cannot be read has no bytes.
fn read_if_fresh(path: &Path) -> Option<Vec<u8>> {
    let age = path.metadata().ok()?.modified().ok()?.elapsed().unwrap_or_else(|ahead| ahead.duration());
    Some((age < STALE_AFTER).then(|| crate::files::read(path, MAX_FILE_BYTES).ok()).flatten().unwrap_or_default())
}

/// A file that has all rows which count as saved.
struct Written {
    file: File,
    len: u64,
    began: Instant,
    told: Told,
}

fn run(path: &Path, shared: &Shared, orders: Receiver<u64>) {
    let (mut written, mut failures) = (None, 0u64);
    for room_bytes in orders {
        match save(path, shared, written.take(), room_bytes) {
            Ok(saved) => (written, failures) = (saved, 0),
            Err(error) => {
                let _ = fs::remove_file(path);
                failures += 1;
                // Room comes a few seconds late while a crowd arrives.
                if failures == 60 {
                    warn!(
                        "cannot save {}: {error}; after a restart, guests wait for their next keepalive",
                        path.display()
                    );
                }
            }
        }
    }
}

fn save(path: &Path, shared: &Shared, written: Option<Written>, room_bytes: u64) -> io::Result<Option<Written>> {
    let told = shared.settled();
    if shared.rows.count() == 0 {
        return written.map_or(Ok(()), |_| fs::remove_file(path)).map(|()| None);
    }
    if let Some(mut written) = written.filter(|written| written.began.elapsed() < REWRITE_PERIOD) {
        let more = saved::write(&shared.rows, Some(&told).filter(|_| told != written.told), false);
        append(&mut written.file, &mut written.len, more, room_bytes)?;
        if written.len <= room_bytes {
            return Ok(Some(Written { told, ..written }));
        }
    }
    if shared.rows.count() as u64 * ROW_BYTES / 2 > room_bytes {
        return Err(io::Error::other("the storage cap leaves no room for it"));
    }
    let _ = fs::create_dir(parent(path));
    let mut file = File::options().write(true).create(true).truncate(true).mode(0o600).open(path)?;
    // A file that is cut short is still of use, and is written again with the next order.
    let mut len = 0;
    append(&mut file, &mut len, saved::write(&shared.rows, Some(&told), true), room_bytes)?;
    [parent(path), parent(parent(path))].into_iter().try_for_each(|folder| RealDisk.sync_dir(folder))?;
    Ok((len <= room_bytes).then(|| Written { file, len, began: Instant::now(), told }))
}

/// Adds the records' bytes to `len`, and writes those that stay within the room. Without the sync, a power cut would leave
/// each guest to wait for its next keepalive.
fn append(file: &mut File, len: &mut u64, records: impl Iterator<Item = Vec<u8>>, room_bytes: u64) -> io::Result<()> {
    let before = *len;
    for record in records {
        *len += record.len() as u64;
        if *len <= room_bytes {
            file.write_all(&record)?;
        }
    }
    if *len == before { Ok(()) } else { file.sync_data() }
}

#[cfg(test)]
mod tests {
    use driftcast_core::node::{LinkConfig, LinkKind};

    use super::super::Bulletin;
    use super::super::row::{Habits, Row};
    use super::*;
    use crate::link::cookie::Cookies;

    #[test]
    fn a_file_that_was_cut_short_is_written_afresh_once_there_is_room() {
        let config = LinkConfig { kind: LinkKind::Wire, rate_bps: 1_000_000, mtu: 1_400, frame_overhead: 0 };
        let [shared, restarted] =
            [(); 2].map(|()| Shared::new(config, Bulletin::new(Cookies::new(&[7; 64])), u64::MAX));
        for port in 0..64 {
            let key = shared.rows.places.key((([192, 0, 2, 1], port).into(), None)).unwrap();
            shared.rows.shard_of(key).insert(Row::new(key, Habits::default(), Uptime(0)));
        }
        let folder = tempfile::tempdir().unwrap();
        let (path, mut written) = (folder.path().join("guests/rows"), None);
        let counts = [32 * ROW_BYTES, 1_000_000].map(|room_bytes| {
            written = save(&path, &shared, written.take(), room_bytes).unwrap();
            saved::read(&fs::read(&path).unwrap(), &restarted.rows, Uptime(0));
            restarted.rows.count()
        });
        assert!(counts[0] < 64 && counts[1] == 64, "{counts:?}");
    }
}
