//! A link's daily budget: the core's meter, and a thread that saves it so that the node never waits for the disk.

mod file;
mod queue;

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::mpsc::{Receiver, RecvTimeoutError, Sender, channel};
use std::thread::{self, JoinHandle};
use std::time::Duration;

use anyhow::{Context, Result};
use driftcast_core::budget::{Meter, Saved};
use driftcast_core::node::{Allowance, LinkId, Node};
use driftcast_core::{Now, Uptime};
use tracing::warn;

pub use self::file::keep_spares;
pub use self::queue::ASK_GAP_US;
use self::queue::ProbeQueue;
use super::LinkSpec;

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
    saver: JoinHandle<()>,
    is_unsaved: Arc<AtomicBool>,
    /// It hangs up once the first save has been tried.
    first_try: Option<Receiver<()>>,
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
    pub fn open(data: &Path, spec: &LinkSpec, now: Now) -> Result<Option<Self>> {
        let Some(bytes_per_day) = spec.budget_bytes_per_day else { return Ok(None) };
        let (link, path) = (spec.to_string(), file::path(data, &spec.to_string()));
        let saved = file::read(&path, bytes_per_day)?;
        if saved.is_none() && path.exists() {
            warn!("link {link}: its budget starts afresh, since {} is damaged or cannot be read", path.display());
        }
        let frame_bytes = spec.mtu.min(USUAL_MTU) + MAX_OVERHEAD_BYTES;
        let make = if spec.is_uplink() { Meter::of_uplink } else { Meter::new };
        let meter = make(bytes_per_day, frame_bytes, saved.unwrap_or_default(), now);
        let ((saves, requests), is_unsaved) = (channel(), Arc::new(AtomicBool::new(false)));
        let (flag, (trying, first_try)) = (is_unsaved.clone(), channel());
        let saver = thread::Builder::new().name("budget".into());
        let saver = saver.spawn(move || save(path, link, requests, &flag, trying)).context("cannot start a thread")?;
        let (probes, awaiting) = Default::default();
        Ok(Some(Self { meter, probes, awaiting, saves, saver, is_unsaved, first_try: Some(first_try) }))
    }

    /// Brings the meter up to date, has it saved if that is due, and returns what the link may carry.
    pub fn update(&mut self, now: Now, node: &Node) -> Allowance {
        self.meter.advance(now);
        self.meter.follow(node);
        self.save_if_due();
        self.meter.allowance()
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
            let _ = self.saves.send(saved);
            let _ = self.first_try.take().map(|first_try| first_try.recv());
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

    /// Saves the exact state, and waits for the disk.
    pub fn close(mut self, now: Now) {
        self.meter.advance(now);
        let _ = self.saves.send(self.meter.save());
        drop(self.saves);
        let _ = self.saver.join();
    }
}

/// Writes the newest state that it has been sent. A full disk must not keep a revocation off the link, so a failure
/// stops no urgent data and is tried again.
fn save(path: PathBuf, link: String, requests: Receiver<Saved>, is_unsaved: &AtomicBool, trying: Sender<()>) {
    let (mut pending, mut trying) = (requests.recv().ok(), Some(trying));
    while let Some(saved) = requests.try_iter().last().or(pending) {
        let written = file::write(&path, &link, saved.clone());
        let was_unsaved = is_unsaved.swap(written.is_err(), Ordering::Relaxed);
        drop(trying.take());
        let Err(error) = written else {
            pending = requests.recv().ok();
            continue;
        };
        if !was_unsaved {
            warn!("link {link}: a restart would forget what it has spent: {}: {error:#}", path.display());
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
    fn spending_that_could_not_be_saved_is_reported_and_saved_once_the_disk_allows() {
        let (data, spec) = (tempfile::tempdir().unwrap(), "udp://127.0.0.1:1?budget=1MB".parse().unwrap());
        let open = || Budget::open(data.path(), &spec, Now::default()).unwrap().unwrap();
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
        budget.close(Now::default());
        assert_eq!(open().meter.left_bytes(), 997_000, "a clean stop forfeits nothing");
    }
}
