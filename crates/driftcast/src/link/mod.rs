//! Links: the sockets and serial ports that carry the node's frames.
//!
//! A [`Link`] is one `--link`. Its transport opens a core link for each place that frames can go
//! (a UDP peer, a multicast group, a serial line), and they all share its rate and daily budget.

mod budget;
pub mod cookie;
mod datagram;
pub mod kiss;
mod multicast;
mod options;
mod pace;
pub mod program;
mod resolve;
mod serial;
mod spec;
mod udp;
mod wiring;

use std::io;
use std::os::fd::BorrowedFd;
use std::path::Path;

use anyhow::{Context, Result};
use driftcast_core::node::{LinkId, Node};
use driftcast_core::{Now, Uptime};
use rustix::event::PollFlags;
use serde::{Deserialize, Serialize};

pub use datagram::Inbox;
pub use spec::{Direction, LinkArgs, LinkSpec, Medium};
use wiring::{Accounts, Wiring};

use crate::daemon::Waker;

/// The most frames sent in one turn, so that a fast link cannot hold up receiving.
const SEND_BATCH_FRAMES: usize = 64;

/// Refuses what [`Link::new`] would: a budget's file of a newer format.
pub fn check_formats(specs: &[LinkSpec], data: &Path) -> Result<()> {
    let mut budgeted = specs.iter().filter(|spec| spec.budget_bytes_per_day.is_some());
    budgeted.try_for_each(|spec| budget::check_format(data, &spec.to_string()))
}

/// What `device status` and the metrics say of one `--link`.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct TransportReport {
    pub name: String,
    /// Whether the socket or port is open.
    pub up: bool,
    /// Why the link, or one of its peers, cannot be used just now.
    pub problem: Option<String>,
    /// The places that frames can be sent to.
    pub peers: usize,
    pub mtu: usize,
    pub rate_bps: u64,
    /// With IP and UDP headers, or KISS framing.
    pub sent_bytes: u64,
    pub received_bytes: u64,
    pub sent_frames: u64,
    pub received_frames: u64,
    pub send_errors: u64,
    /// Broken KISS frames, and address cookies that were wrong or came too fast.
    pub dropped_frames: u64,
    /// Unconfigured UDP peers that lost their place in a full table.
    pub evicted_peers: u64,
    pub budget_left_bytes: Option<u64>,
}

/// One kind of medium. No method blocks.
trait Transport: Send {
    /// Opens what is closed and expires what is stale. Called every second, and at once when an
    /// interface, address or route has changed.
    fn maintain(&mut self, wiring: &mut Wiring, network_changed: bool) -> io::Result<()>;

    /// What to wait on; `None` while the medium is absent.
    fn descriptor(&self) -> Option<BorrowedFd<'_>>;

    fn is_up(&self) -> bool {
        self.descriptor().is_some()
    }

    /// Whether this one of its core links could send a frame now.
    fn can_take(&self, _to: LinkId) -> bool {
        true
    }

    /// Hands a batch of waiting frames to the node.
    fn receive(&mut self, wiring: &mut Wiring, inbox: &mut Inbox);

    fn send(&mut self, wiring: &mut Wiring, to: LinkId, frame: &[u8]);

    /// Pushes out whatever `send` has held back.
    fn flush(&mut self, _wiring: &mut Wiring) {}

    /// Whether the medium must become writable before it takes another frame.
    fn is_blocked(&self) -> bool {
        false
    }
}

pub struct Link {
    transport: Box<dyn Transport>,
    accounts: Accounts,
    frame: Vec<u8>,
}

impl Link {
    /// Fails on what waiting will not cure, such as a port in use. An absent interface, address
    /// or serial port is no failure: the link comes up when it does.
    pub fn new(spec: LinkSpec, data: &Path, waker: &Waker, now: Now) -> Result<Self> {
        let transport: Result<Box<dyn Transport>> = match &spec.medium {
            Medium::Udp { bind, peers } => udp::Udp::new(&spec, bind, peers, waker).map(|udp| Box::new(udp) as _),
            Medium::Multicast { group, interface } => {
                multicast::Multicast::new(*group, interface.clone()).map(|group| Box::new(group) as _)
            }
            Medium::Serial { port, baud } => serial::Serial::new(port, *baud).map(|line| Box::new(line) as _),
            Medium::Program { socket } => program::Programs::new(socket).map(|programs| Box::new(programs) as _),
        };
        let transport = transport.with_context(|| format!("cannot open link {spec}"))?;
        Ok(Self { transport, accounts: Accounts::new(spec, data, now)?, frame: Vec::new() })
    }

    pub fn maintain(&mut self, node: &mut Node, now: Now, network_changed: bool) {
        let outcome = self.transport.maintain(&mut self.accounts.wiring(node, now), network_changed);
        self.accounts.note(outcome.err().map(|error| error.to_string()));
        self.accounts.retry_save(now);
    }

    /// The descriptor to wait on, and for what.
    pub fn interest(&self) -> Option<(BorrowedFd<'_>, PollFlags)> {
        let writable = if self.transport.is_blocked() { PollFlags::OUT } else { PollFlags::empty() };
        Some((self.transport.descriptor()?, PollFlags::IN | writable))
    }

    /// Returns how many frames arrived.
    pub fn receive(&mut self, node: &mut Node, now: Now, inbox: &mut Inbox) -> u64 {
        let before = self.accounts.report.received_frames;
        self.transport.receive(&mut self.accounts.wiring(node, now), inbox);
        self.accounts.report.received_frames - before
    }

    /// When [`Self::send`] is next worth calling.
    pub fn send_at(&self, node: &Node, now: Now) -> Option<Uptime> {
        if self.transport.is_blocked() {
            return None;
        }
        let wanted = self
            .accounts
            .outlets
            .iter()
            .filter(|&&id| self.transport.can_take(id))
            .filter_map(|&id| node.send_at(id))
            .min()?;
        Some(wanted.max(self.accounts.free_at(now)?))
    }

    /// Sends the frames that are due, giving each peer a turn, and returns how many.
    pub fn send(&mut self, node: &mut Node, now: Now) -> u64 {
        let before = self.accounts.report.sent_frames;
        let mut wiring = self.accounts.wiring(node, now);
        for _ in 0..SEND_BATCH_FRAMES {
            if self.transport.is_blocked() {
                break;
            }
            let Some(to) = wiring.next_frame(&mut self.frame, |id| self.transport.can_take(id)) else { break };
            self.transport.send(&mut wiring, to, &self.frame);
        }
        self.transport.flush(&mut wiring);
        self.accounts.report.sent_frames - before
    }

    pub fn report(&self, now: Now) -> TransportReport {
        TransportReport { up: self.transport.is_up(), ..self.accounts.report(now) }
    }

    /// Records exactly what was spent, before a clean stop.
    pub fn close(mut self, now: Now) {
        self.accounts.settle(now);
    }
}

/// Sorts a first attempt to open a medium: only an error that needs the operator stops the daemon.
fn at_start<T>(opened: io::Result<T>) -> io::Result<Option<T>> {
    use io::ErrorKind::{AddrInUse, InvalidInput, IsADirectory, PermissionDenied, ResourceBusy};
    match opened {
        Err(error)
            if matches!(error.kind(), AddrInUse | InvalidInput | IsADirectory | PermissionDenied | ResourceBusy) =>
        {
            Err(error)
        }
        opened => Ok(opened.ok()),
    }
}
