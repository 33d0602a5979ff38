//! A link's daily budget: the core's meter, and a thread that saves it so that the node never waits for the disk.

mod file;
mod in_memory;
mod least;
mod queue;

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::mpsc::{Receiver, RecvTimeoutError, Sender, channel};
use std::thread;
use std::time::Duration;

use anyhow::{Context, Result};
use driftcast_core::budget::{Meter, Overdraft, Saved, Start};
use driftcast_core::node::{Allowance, LinkId, LinkKind, Node};
use driftcast_core::{Now, Uptime};
use tracing::warn;

pub use self::file::keep_spares;
use self::in_memory::InMemory;
pub use self::queue::ASK_GAP_US;
use self::queue::ProbeQueue;
use super::{DISK_PATIENCE, LinkSpec, within};
use crate::host::clock::this_boot;

/// IPv6 and UDP headers: the most that a medium of the daemon's own adds to a frame, escapes aside.
const MAX_OVERHEAD_BYTES: usize = 48;
/// A program's link has no frame size until the program gives one, and few media carry more than this.
const USUAL_MTU: usize = 1_400;
/// A link with a budget sends no frame over Ethernet's, or this part of a day's bytes, since a bucket pays for a whole one.
const ETHERNET_MTU: usize = 1_472;
const FRAME_DIVISOR: u64 = 20;
const RETRY: Duration = Duration::from_secs(1);
pub const AWAITS_REFILL: &str = "its budget is holding back all but urgent data and short updates until it refills";

pub struct Budget {
    pub meter: Meter,
    probes: ProbeQueue,
    /// The wires on which a long payload waits for the refill.
    awaiting: BTreeSet<LinkId>,
    saves: Sender<Saved>,
    is_unsaved: Arc<AtomicBool>,
    /// It gives one message once the first save has been tried, and hangs up after the last.
    saver: Receiver<()>,
    has_tried: bool,
}

/// The largest frame that a link's budget can pay for.
pub fn largest_frame(spec: &LinkSpec) -> usize {
    spec.budget_bytes_per_day.map_or(spec.mtu, |bytes| spec.mtu.min(ETHERNET_MTU.max((bytes / FRAME_DIVISOR) as usize)))
}

/// Fails where [`Budget::open`] would.
pub fn check_format(data: &Path, link: &str) -> Result<()> {
    file::read(&file::path(data, link), 0).map(drop)
}

impl Budget {
    /// `None` for a link that has no budget. Fails on a file of a newer format, and writes nothing yet.
    pub fn open(data: &Path, spec: &LinkSpec, patience: Duration, now: Now) -> Result<Option<Self>> {
        let Some(bytes_per_day) = spec.budget_bytes_per_day else { return Ok(None) };
        let (link, path) = (spec.to_string(), file::path(data, &spec.to_string()));
        let (file, copy, boot_id) = (path.clone(), InMemory::of(&path), this_boot().id);
        let on_disk = within(patience, move || file::read(&file, bytes_per_day)).transpose()?.flatten();
        let saved = copy.stand_in_for(on_disk, boot_id).unwrap_or_else(|| {
            warn!("link {link}: its budget counts as spent, since {} is damaged or cannot be read", path.display());
            Saved::unknown(bytes_per_day)
        });
        let frame_bytes = spec.mtu.min(USUAL_MTU) + MAX_OVERHEAD_BYTES;
        if let Some(warning) = least::warning(spec, frame_bytes) {
            warn!("link {link}: {warning}");
        }
        let start = Start { now, boot_id, is_uplink: spec.is_uplink() };
        let mut meter = Meter::resume(bytes_per_day, frame_bytes, saved, start);
        meter.allow(match (spec.fetches(), spec.is_uplink()) {
            (true, true) => Overdraft::Short,
            (true, false) => Overdraft::Mixed,
            (false, _) => Overdraft::News,
        });
        let ((saves, requests), is_unsaved) = (channel(), Arc::new(AtomicBool::new(false)));
        let (flag, (tried, saver)) = (is_unsaved.clone(), channel());
        let thread = thread::Builder::new().name("budget".into());
        thread.spawn(move || save(path, &copy, link, requests, &flag, &tried)).context("cannot start a thread")?;
        let (probes, awaiting) = Default::default();
        Ok(Some(Self { meter, probes, awaiting, saves, saver, is_unsaved, has_tried: false }))
    }

    /// Brings the meter up to date, has it saved if that is due, and returns what the link may carry.
    pub fn update(&mut self, now: Now, node: &Node) -> Allowance {
        self.meter.advance(now);
        self.meter.follow(node);
        self.save_if_due();
        self.meter.allowance()
    }

    /// Allows for a core link whose frames cost up to so many bytes.
    pub fn fit(&mut self, kind: LinkKind, frame_bytes: usize) {
        self.meter.fit(frame_bytes);
        if kind == LinkKind::SendOnly {
            self.meter.allow(Overdraft::Nothing);
        }
    }

    /// See [`ProbeQueue::ask`].
    pub fn ask_to_probe(&mut self, now: Uptime, probed_at: Uptime) -> bool {
        self.probes.ask(now, probed_at, self.meter.allowance().probe_us_per_byte.is_some())
    }

    /// Call it when one of the budget's links may have changed, or has been removed.
    pub fn watch(&mut self, node: &Node, link: LinkId) {
        match node.awaits_refill(link) {
            true => self.awaiting.insert(link),
            false => self.awaiting.remove(&link),
        };
    }

    /// Only the first save is waited for, since a fast link could spend the whole bucket before it had failed.
    fn save_if_due(&mut self) {
        if let Some(saved) = self.meter.take_save() {
            let is_first = !std::mem::replace(&mut self.has_tried, true);
            self.is_unsaved.fetch_or(is_first, Ordering::Relaxed);
            let _ = self.saves.send(saved);
            if is_first {
                let _ = self.saver.recv_timeout(DISK_PATIENCE);
            }
        }
        self.meter.note_saving(!self.is_unsaved.load(Ordering::Relaxed));
    }

    /// The node's thread may have been paused since the last update.
    pub fn left_bytes(&self, now: Now) -> u64 {
        let mut meter = self.meter.clone();
        meter.advance(now);
        meter.left_bytes()
    }

    pub fn problem(&self) -> Option<&'static str> {
        match self.meter.allowance() {
            Allowance { urgent_bytes: 0, .. } => Some("its budget is holding back all data until it refills"),
            _ if self.is_unsaved.load(Ordering::Relaxed) => {
                Some("its budget cannot be saved, so all but urgent data goes only as fast as it refills")
            }
            Allowance { ordinary_bytes: 0, .. } => {
                Some("its budget is holding back all but urgent data until it refills")
            }
            _ if !self.awaiting.is_empty() => Some(AWAITS_REFILL),
            _ => None,
        }
    }

    /// Saves the exact state, and waits so long for the disk.
    pub fn close(mut self, now: Now, patience: Duration) {
        self.meter.advance(now);
        let _ = self.saves.send(self.meter.save());
        drop(self.saves);
        while self.saver.recv_timeout(patience).is_ok() {}
    }
}

/// Writes the newest state that it has been sent. A full disk must not keep a revocation off the link, so a failure
/// stops no urgent data and is tried again.
fn save(
    path: PathBuf,
    copy: &InMemory,
    link: String,
    requests: Receiver<Saved>,
    is_unsaved: &AtomicBool,
    tried: &Sender<()>,
) {
    let (mut pending, mut tried) = (requests.recv().ok(), Some(tried));
    while let Some(saved) = requests.try_iter().last().or(pending) {
        let written = file::write(&path, &link, saved.clone());
        copy.write(&saved, written.is_ok());
        let was_unsaved = is_unsaved.swap(written.is_err(), Ordering::Relaxed);
        tried.take().inspect(|tried| _ = tried.send(()));
        let Err(error) = written else {
            pending = requests.recv().ok();
            continue;
        };
        if !was_unsaved {
            warn!("link {link}: a reboot would forget what it has spent: {}: {error:#}", path.display());
        }
        pending = match requests.recv_timeout(RETRY) {
            Err(RecvTimeoutError::Timeout) => Some(saved),
            newer => newer.ok(),
        };
    }
}

#[cfg(test)]
mod tests {
    use driftcast_core::node::Traffic;

    use super::*;

    #[test]
    fn a_file_that_is_damaged_or_cannot_be_read_leaves_only_enough_for_a_small_revocation() {
        let spec: LinkSpec = "udp://127.0.0.1:1?budget=1MB".parse().unwrap();
        for is_readable in [true, false] {
            let data = tempfile::tempdir().unwrap();
            let path = file::path(data.path(), &spec.to_string());
            keep_spares(data.path());
            if is_readable { std::fs::write(path, "{") } else { std::fs::create_dir(path) }.unwrap();
            let left =
                Budget::open(data.path(), &spec, Duration::MAX, Now::default()).unwrap().unwrap().meter.allowance();
            assert_eq!((left.ordinary_bytes, left.urgent_bytes), (0, 35_000));
        }
    }

    #[test]
    fn spending_that_could_not_be_saved_is_reported_and_saved_once_the_disk_allows() {
        let (data, spec) = (tempfile::tempdir().unwrap(), "udp://127.0.0.1:1?budget=1MB".parse().unwrap());
        let open = || Budget::open(data.path(), &spec, Duration::MAX, Now::default()).unwrap().unwrap();
        std::fs::write(data.path().join("budgets"), "").unwrap();
        let mut budget = open();
        assert!(budget.meter.send(3_000, Traffic::Ordinary));
        budget.save_if_due();
        assert!(budget.problem().is_some_and(|problem| problem.contains("cannot be saved")));
        assert_eq!(budget.meter.allowance().ordinary_bytes, 0, "each restart would have as much again");
        std::fs::remove_file(data.path().join("budgets")).unwrap();
        while budget.problem().is_some() {
            thread::sleep(RETRY / 10);
            budget.save_if_due();
        }
        assert_eq!(open().meter.left_bytes(), 987_000, "a crash forfeits a hundredth");
        budget.close(Now::default(), Duration::MAX);
        assert_eq!(open().meter.left_bytes(), 997_000, "a clean stop forfeits nothing");
    }
}
