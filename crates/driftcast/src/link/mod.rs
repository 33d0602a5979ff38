//! Links: the sockets and serial ports that carry the node's frames.
//!
//! A [`Link`] is one `--link`. Its transport opens a core link for each place that frames can go (a UDP peer, a
//! multicast group, a modem), and they all share its rate and daily budget. The node decides what to send. The
//! transport decides when, and asks for a frame only when its medium can take one.

mod backlog;
mod budget;
mod capacity;
mod cohorts;
pub mod control;
pub mod cookie;
mod datagram;
mod door;
#[doc(hidden)]
pub mod gateway;
mod https;
pub mod kiss;
mod line;
mod multicast;
mod options;
pub mod picks;
pub mod program;
pub mod pushes;
mod resolve;
pub mod seal;
mod spec;
mod tnc;
mod turns;
mod udp;
mod wiring;

use std::io;
use std::net::SocketAddr;
use std::os::fd::BorrowedFd;
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result};
use driftcast_core::node::{Burst, LinkId, Node, Traffic};
use driftcast_core::{Now, Uptime};
use serde::{Deserialize, Serialize};

pub(crate) use budget::keep_spares;
use capacity::{Capacity, Headcount};
pub use cohorts::Claims;
pub use datagram::Inbox;
pub(crate) use https::Refusal;
pub use https::Source;
pub use spec::{Direction, Line, LinkArgs, LinkSpec, Medium};
use wiring::{Accounts, Wiring};

use crate::host::Waker;

/// The most frames sent in one turn, so that a fast link cannot hold up receiving.
const SEND_BATCH_FRAMES: usize = 64;
/// A burst counts as this many of them, since each draws a report that must be received.
const BURST_WEIGHT: usize = 4;
/// The longest that the node's thread waits for a link's file. A stalled disk must not stop the relaying.
const DISK_PATIENCE: Duration = Duration::from_secs(2);
/// Stands between the problems of one link.
const PROBLEM_SEPARATOR: &str = "; ";

/// Refuses what [`Link::new`] would: a budget's file of a newer format.
pub fn check_formats(specs: &[LinkSpec], data: &Path) -> Result<()> {
    let mut budgeted = specs.iter().filter(|spec| spec.budget_bytes_per_day.is_some());
    budgeted.try_for_each(|spec| budget::check_format(data, &spec.to_string()))
}

/// What `device status` and the metrics say of one `--link`.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct TransportReport {
    /// The link as status and metrics name it.
    pub name: String,
    /// Whether the medium is there to be used.
    pub up: bool,
    /// Why the link, or one of its peers, cannot be used just now, or what its budget holds back.
    pub problem: Option<String>,
    /// Whether any of the peers that the operator named is answering. `None` if it names none.
    pub named_peer_answers: Option<bool>,
    /// The places that frames can be sent to.
    pub peers: usize,
    /// Those of them that are only rows of a gateway's table, and have no link in the node.
    #[serde(default)]
    pub idle_peers: usize,
    /// The largest frame, in bytes.
    pub mtu: usize,
    /// The rate, in bits a second.
    pub rate_bps: u64,
    /// With IP and UDP headers, or KISS framing.
    pub sent_bytes: u64,
    /// With headers.
    pub received_bytes: u64,
    /// Since the daemon started.
    pub sent_frames: u64,
    /// Since the daemon started.
    pub received_frames: u64,
    /// Frames that the system would not send.
    pub send_errors: u64,
    /// Broken KISS frames, and address cookies that were wrong or came too fast.
    pub dropped_frames: u64,
    /// Unconfigured UDP peers that lost their place in a full table.
    pub evicted_peers: u64,
    /// UDP peers that were refused because they run a program before 0.2.0. Each counts once while it keeps its address.
    #[serde(default)]
    pub too_old_peers: u64,
    /// `None` if it has no budget.
    pub budget_left_bytes: Option<u64>,
}

/// One kind of medium. No method blocks.
trait Transport: Send {
    /// Opens what is closed, and fails with whatever keeps the link from working. Called every second, and at once
    /// when an interface, address or route has changed.
    fn maintain(&mut self, wiring: &mut Wiring, network_changed: bool) -> io::Result<()>;

    /// What becomes readable when frames arrive; `None` while the medium is absent.
    fn descriptor(&self) -> Option<BorrowedFd<'_>>;

    fn is_up(&self) -> bool {
        self.descriptor().is_some()
    }

    /// Whether any of the peers that the operator named is answering. `None` if it names none.
    fn named_peer_answers(&self, _now: Uptime) -> Option<bool> {
        None
    }

    /// Polls the named peers that have been quiet for long, and says whether any has answered lately.
    fn sound_peers(&mut self, wiring: &mut Wiring) -> Option<bool> {
        self.named_peer_answers(wiring.now.uptime)
    }

    /// Whether the node knows the releases that each named peer has, of those that are answering.
    fn knows_peers_releases(&self, _wiring: &Wiring) -> bool {
        true
    }

    /// How many peers it serves without a core link.
    fn idle_peers(&self) -> usize {
        0
    }

    /// How many guests it has, if it has any or is there for them.
    fn guests(&self) -> Option<Headcount> {
        None
    }

    /// Adds what its guests claim to have.
    fn add_claims(&self, _claims: &mut Claims) {}

    /// Hands a batch of waiting frames to the node.
    fn receive(&mut self, wiring: &mut Wiring, inbox: &mut Inbox);

    /// What must become writable before the medium takes a frame from any of its core links.
    fn blocker(&self) -> Option<BorrowedFd<'_>> {
        None
    }

    /// When one of its core links can take a frame; `None` until it calls [`Wiring::stir`].
    fn ready_at(&self, _link: LinkId) -> Option<Uptime> {
        Some(Uptime(0))
    }

    /// When it can take an urgent frame, although [`Self::ready_at`] is `None`.
    fn urgent_at(&self, _link: LinkId) -> Option<Uptime> {
        None
    }

    fn send(&mut self, wiring: &mut Wiring, to: LinkId, frame: &[u8], traffic: Traffic);

    /// How many frames a core link can take at once. The thread `is_behind` if it cannot send all that is due.
    fn burst_frames(&self, _link: LinkId, _now: Uptime, _is_behind: bool) -> usize {
        1
    }

    fn send_burst(&mut self, wiring: &mut Wiring, to: LinkId, burst: &Burst, traffic: Traffic) {
        burst.frames().for_each(|frame| self.send(wiring, to, frame, traffic));
    }

    /// When [`Self::wake`] has something to do, other than for a blocker.
    fn wake_at(&self) -> Option<Uptime> {
        None
    }

    /// Acts on its timers, and sees whether the medium has made room. Called before each turn of sending.
    fn wake(&mut self, _wiring: &mut Wiring) {}
}

/// A `--link` that can be opened without a name server.
#[derive(Clone)]
pub(crate) struct Resolved {
    pub spec: LinkSpec,
    /// The addresses of the name to bind. They are needed at once, so that a port in use is refused.
    bind: Vec<SocketAddr>,
}

impl Resolved {
    /// It waits for the name server, so the node's thread must not call it.
    pub fn look_up(spec: LinkSpec) -> Self {
        let bind = if let Medium::Udp { bind, .. } = &spec.medium { resolve::look_up(bind) } else { Vec::new() };
        Self { spec, bind }
    }
}

/// One open `--link`.
pub struct Link {
    pub(crate) resolved: Resolved,
    transport: Box<dyn Transport>,
    accounts: Accounts,
    burst: Burst,
    /// Whether the last turn of sending left frames that the rate and the medium would have taken.
    is_behind: bool,
}

impl Link {
    /// Fails on what waiting will not cure, such as a port in use. An absent interface, address
    /// or serial port is no failure: the link comes up when it does.
    pub fn new(spec: LinkSpec, data: &Path, waker: &Waker, now: Now) -> Result<Self> {
        Self::open_within(Duration::MAX, Resolved::look_up(spec), data, waker, now)
    }

    /// [`Self::new`] for a node that runs. It waits for no name server, and only briefly for the disk.
    pub(crate) fn open(resolved: Resolved, data: &Path, waker: &Waker, now: Now) -> Result<Self> {
        Self::open_within(DISK_PATIENCE, resolved, data, waker, now)
    }

    fn open_within(patience: Duration, resolved: Resolved, data: &Path, waker: &Waker, now: Now) -> Result<Self> {
        let spec = &resolved.spec;
        let transport: Result<Box<dyn Transport>> = match &spec.medium {
            Medium::Udp { bind, peers } => {
                udp::Udp::new(bind, &resolved.bind, peers, data, waker).map(|udp| Box::new(udp) as _)
            }
            Medium::Multicast { group, interface } => {
                multicast::Multicast::new(*group, interface.clone()).map(|group| Box::new(group) as _)
            }
            Medium::Kiss { line, first_rate_bps } => {
                tnc::Tnc::new(line, *first_rate_bps, waker).map(|tnc| Box::new(tnc) as _)
            }
            Medium::Mirror(source) => {
                https::Https::new(source, spec.budget_bytes_per_day, waker).map(|https| Box::new(https) as _)
            }
            Medium::Program { socket } => program::Programs::new(socket).map(|programs| Box::new(programs) as _),
        };
        let transport = transport.with_context(|| format!("cannot open link {spec}"))?;
        let accounts = Accounts::new(spec.clone(), data, patience, now)?;
        Ok(Self { resolved, transport, accounts, burst: Burst::default(), is_behind: false })
    }

    /// Opens what is closed. Call it every second, and when the network has changed.
    pub fn maintain(&mut self, node: &mut Node, now: Now, network_changed: bool) {
        let outcome = self.transport.maintain(&mut self.accounts.wiring(node, now), network_changed);
        self.accounts.note(outcome.err().map(|error| error.to_string()));
    }

    /// What becomes readable when frames arrive.
    pub fn descriptor(&self) -> Option<BorrowedFd<'_>> {
        self.transport.descriptor()
    }

    /// What must become writable before the link can send.
    pub fn blocker(&self) -> Option<BorrowedFd<'_>> {
        self.transport.blocker()
    }

    /// Returns how many frames arrived.
    pub fn receive(&mut self, node: &mut Node, now: Now, inbox: &mut Inbox) -> u64 {
        let before = self.accounts.report.received_frames;
        self.transport.receive(&mut self.accounts.wiring(node, now), inbox);
        self.accounts.report.received_frames - before
    }

    /// When [`Self::send`] is next worth calling, as of the last [`refresh`].
    pub fn send_at(&self) -> Option<Uptime> {
        let frame_at = self.accounts.send_at().filter(|_| self.blocker().is_none());
        frame_at.into_iter().chain(self.transport.wake_at()).min()
    }

    /// Sends the frames that are due, giving each peer a turn, and returns how many.
    pub fn send(&mut self, node: &mut Node, now: Now) -> u64 {
        let before = self.accounts.report.sent_frames;
        let mut wiring = self.accounts.wiring(node, now);
        self.transport.wake(&mut wiring);
        let mut frames = 0;
        while frames < SEND_BATCH_FRAMES {
            wiring.refresh(&*self.transport);
            let Some(turn @ (to, _)) = self.transport.blocker().is_none().then(|| wiring.next_turn()).flatten() else {
                break;
            };
            let room = self.transport.ready_at(to).map(|_| self.transport.burst_frames(to, now.uptime, self.is_behind));
            if let Some(traffic) = wiring.poll_burst(turn, room, &mut self.burst) {
                self.transport.send_burst(&mut wiring, to, &self.burst, traffic);
            }
            frames += self.burst.frames().len().min(BURST_WEIGHT);
        }
        self.is_behind = frames >= SEND_BATCH_FRAMES;
        self.accounts.report.sent_frames - before
    }

    /// The link's counts and problem.
    pub fn report(&self, now: Now) -> TransportReport {
        let named_peer_answers = self.transport.named_peer_answers(now.uptime);
        let (report, idle_peers) = (self.accounts.report(now), self.transport.idle_peers());
        let peers = report.peers + idle_peers;
        TransportReport { up: self.transport.is_up(), named_peer_answers, peers, idle_peers, ..report }
    }

    /// Whether a peer that the operator named has answered in the last 65 s. `None` if it names none. One that has been
    /// quiet for nearly that long is polled, whatever `nat` says, so only a link that is asked pays for knowing.
    pub fn sound_peers(&mut self, node: &mut Node, now: Now) -> Option<bool> {
        self.transport.sound_peers(&mut self.accounts.wiring(node, now))
    }

    /// Whether the node knows the releases that each named peer has, of those that are answering.
    pub fn knows_peers_releases(&mut self, node: &mut Node, now: Now) -> bool {
        self.transport.knows_peers_releases(&self.accounts.wiring(node, now))
    }

    /// What it was opened with.
    pub fn spec(&self) -> &LinkSpec {
        &self.resolved.spec
    }

    /// As [`Self::close`], while the node runs on.
    pub fn remove(self, node: &mut Node, now: Now) {
        self.accounts.leave(node, now);
        self.accounts.close(now, DISK_PATIENCE);
    }

    /// Records exactly what was spent, before a clean stop.
    pub fn close(self, now: Now) {
        self.accounts.close(now, Duration::MAX);
    }
}

/// What the guests of all the links claim to have.
pub fn claims(links: &[Link]) -> Claims {
    let mut claims = Claims::new();
    links.iter().for_each(|link| link.transport.add_claims(&mut claims));
    claims
}

/// Shares the node's room for guests among the links. Call it every second, before they are maintained.
pub(crate) fn share_room(links: &mut [Link], node: &Node) {
    let hosts = links.iter_mut().filter_map(|link| Some((link.transport.guests()?, &mut link.accounts)));
    let (held, accounts): (Vec<_>, Vec<_>) = hosts.unzip();
    let capacity = Capacity::within(node.memory_limit_bytes());
    let vacancies = capacity.vacancies(&held);
    for (accounts, share) in accounts.into_iter().zip(capacity.share(&held)) {
        (accounts.most_guests, accounts.vacancies) = (Some(share), vacancies.clone());
    }
}

/// Tells the links what has changed in the node. Call it before sending, and before sleeping.
pub fn refresh(links: &mut [Link], node: &mut Node, now: Now) {
    while let Some(stirred) = node.poll_stirred() {
        links.iter_mut().for_each(|link| link.accounts.stir(stirred));
    }
    for link in links {
        link.accounts.wiring(node, now).refresh(&*link.transport);
    }
}

/// Appends a frame, padded to at least `len` bytes. The zeros go in front, since symbols run to the end of their frame.
fn append_padded(out: &mut Vec<u8>, frame: &[u8], len: usize) {
    out.resize(out.len() + len.saturating_sub(frame.len()), 0);
    out.extend_from_slice(frame);
}

/// What `work` returns, unless the disk holds it up for longer than `patience`. It then finishes on a thread of its own.
fn within<T: Send + 'static>(patience: Duration, work: impl FnOnce() -> T + Send + 'static) -> Option<T> {
    if patience == Duration::MAX {
        return Some(work());
    }
    let (done, outcome) = std::sync::mpsc::channel();
    crate::host::thread("link-file").spawn(move || _ = done.send(work())).ok()?;
    outcome.recv_timeout(patience).ok()
}

/// Fails with all of a link's problems, if it has any.
fn outcome_of(problems: impl IntoIterator<Item = impl ToString>) -> io::Result<()> {
    let problems: Vec<_> = problems.into_iter().map(|problem| problem.to_string()).collect();
    if problems.is_empty() { Ok(()) } else { Err(io::Error::other(problems.join(PROBLEM_SEPARATOR))) }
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
