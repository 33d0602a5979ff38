//! One UDP peer: its addresses, the route to it, its flow and its core link.

use std::io;
use std::net::{IpAddr, SocketAddr};

use driftcast_core::Uptime;
use driftcast_core::node::{LinkConfig, LinkId, LinkKind, Path, Traffic};

use super::flow::Flow;
use super::port::{Port, Target};
use crate::link::control::{self, Control};
use crate::link::datagram::{self, Route};
use crate::link::{Direction, Wiring, padded};

/// A guest that is silent for this long is forgotten.
const LEASE_US: u64 = 300_000_000;
/// A configured peer is polled this often, which renews our lease and holds a carrier's address translation open.
const KEEPALIVE_US: u64 = 50_000_000;
/// A small budget polls less often, but within the lease, since meeting anew costs more.
const LONGEST_KEEPALIVE_US: u64 = 240_000_000;
/// A configured peer is reported once it has left polls unanswered for this long.
const SILENT_AFTER_US: u64 = 120_000_000;
const LONGEST_ROUND_TRIP_US: u64 = 90_000_000;
const ECHO_GAP_US: u64 = 100_000;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Role {
    Configured,
    /// `reached_at` is the address of ours that it used, and from which it expects answers. One that uses two is two
    /// guests.
    Guest {
        reached_at: Option<IpAddr>,
    },
}

impl Role {
    pub fn reached_at(self) -> Option<IpAddr> {
        if let Self::Guest { reached_at } = self { reached_at } else { None }
    }
}

pub struct Peer {
    pub role: Role,
    /// Each address that has a route, and at least one. Until one of them answers, polls go to each in turn.
    pub routes: Vec<(SocketAddr, Route)>,
    current: usize,
    /// On a two-way link it is opened once the peer has been heard, so that nothing is sent into the void.
    pub link: Option<LinkId>,
    /// A beam has none, since nothing comes back.
    flow: Option<Flow>,
    heard_at: Uptime,
    /// When a poll was last answered.
    reported_at: Option<Uptime>,
    next_echo: Uptime,
    /// What the last frame was each way. Polls and reports are billed as the frames that they pace.
    last_sent: Traffic,
    last_received: Traffic,
    /// Whether an urgent frame has been sent since its last poll. It may have to ask for more.
    is_owed_report: bool,
    /// Its entry among the table's timers.
    pub alarm: Option<Uptime>,
}

/// The routes to those addresses that have one, or why none has.
pub fn routes_to(port: &Port, addresses: &[SocketAddr]) -> io::Result<Vec<(SocketAddr, Route)>> {
    let mut failure = io::Error::other("its name has no address that this link can use");
    let route = |&to| port.route(to).map(|route| (to, route)).map_err(|error| failure = error).ok();
    Some(addresses.iter().filter_map(route).collect::<Vec<_>>()).filter(|routes| !routes.is_empty()).ok_or(failure)
}

impl Peer {
    /// `rtt_us` is known for a guest, from its cookie.
    pub fn new(
        wiring: &mut Wiring,
        role: Role,
        routes: Vec<(SocketAddr, Route)>,
        rtt_us: Option<u64>,
        seed: u64,
    ) -> Self {
        let now = wiring.now.uptime;
        let mut peer = Self {
            role,
            routes,
            current: 0,
            link: None,
            flow: None,
            heard_at: now,
            reported_at: None,
            next_echo: Uptime(0),
            last_sent: Traffic::Ordinary,
            last_received: Traffic::Ordinary,
            is_owed_report: false,
            alarm: None,
        };
        if wiring.spec().direction == Direction::Both {
            peer.flow = Some(Flow::new(now, peer.mtu(wiring), rtt_us, seed));
        }
        if peer.flow.is_none() || role != Role::Configured {
            peer.open(wiring);
        }
        peer
    }

    pub fn addresses(&self) -> impl Iterator<Item = SocketAddr> {
        self.routes.iter().map(|&(address, _)| address)
    }

    pub fn rtt_us(&self) -> Option<u64> {
        self.flow.as_ref()?.path().round_trip_us
    }

    pub fn ready_at(&self) -> Option<Uptime> {
        self.flow.as_ref().map_or(Some(Uptime(0)), Flow::ready_at)
    }

    pub fn urgent_at(&self) -> Option<Uptime> {
        self.flow.as_ref().map(Flow::pass_at)
    }

    /// Fails if the kernel refuses the frame, or the budget does.
    pub fn send(&mut self, wiring: &mut Wiring, port: &mut Port, frame: &[u8], traffic: Traffic) -> io::Result<()> {
        let batch_len = self.flow.as_ref().and_then(|flow| flow.batch_len(frame.len()));
        let batch_len = batch_len.filter(|&len| port.socket.batch_frames(len) > 1);
        match batch_len {
            Some(len) => port.queue(wiring, self.target(), &padded(frame, len), traffic)?,
            None => port.send(wiring, self.target(), frame, traffic)?,
        }
        self.last_sent = traffic;
        self.is_owed_report |= traffic == Traffic::Urgent;
        let len = batch_len.unwrap_or(frame.len());
        if let Some(poll) = self.flow.as_mut().and_then(|flow| flow.send(wiring.now.uptime, len)) {
            self.send_control(wiring, port, poll, traffic);
        }
        Ok(())
    }

    /// Notes any frame from one of its addresses.
    pub fn hear(&mut self, now: Uptime, from: SocketAddr) {
        self.heard_at = now;
        let index = self.addresses().position(|address| address == from);
        self.current = index.unwrap_or(self.current);
    }

    /// Hands one of its frames to the node.
    pub fn receive(&mut self, wiring: &mut Wiring, frame: &[u8]) -> Traffic {
        let link = self.open(wiring);
        self.flow.iter_mut().for_each(|flow| flow.receive(frame.len()));
        self.last_received = wiring.deliver(link, frame);
        self.last_received
    }

    /// Acts on one of its control frames, and says what that was for. `may_answer` is asked before a report, and is
    /// told whether urgent data waits for it.
    pub fn obey(
        &mut self,
        wiring: &mut Wiring,
        port: &mut Port,
        control: Control,
        may_answer: impl FnOnce(&Wiring, Traffic) -> bool,
    ) -> Traffic {
        let (now, Some(flow)) = (wiring.now.uptime, &mut self.flow) else { return Traffic::Ordinary };
        match control {
            Control::Poll { id, .. } => {
                let (report, received) =
                    (flow.report(id), std::mem::replace(&mut self.last_received, Traffic::Ordinary));
                let traffic = if std::mem::take(&mut self.is_owed_report) { Traffic::Urgent } else { received };
                if may_answer(wiring, traffic) {
                    self.send_control(wiring, port, report, traffic);
                }
                return received;
            }
            Control::Report { id, received_bytes } if flow.take_report(now, id, received_bytes) => {
                let path = flow.path();
                self.reported_at = Some(now);
                let link = self.open(wiring);
                wiring.measure(link, path);
                return self.last_sent;
            }
            Control::Challenge(cookie) if now >= self.next_echo => {
                self.next_echo = now + ECHO_GAP_US;
                // The node's greeting goes with the echo, which saves a round trip. Any of our polls may have drawn
                // the challenge, so the node starts with the longest that it can have taken.
                let round_trip_us = flow.unanswered_since().map(|since| now.since(since).min(LONGEST_ROUND_TRIP_US));
                for control in [Control::Echo(cookie), flow.poll(now)] {
                    self.send_control(wiring, port, control, Traffic::Ordinary);
                }
                if self.link.is_none() {
                    let link = self.open(wiring);
                    wiring.measure(link, Path { round_trip_us, ..Path::default() });
                }
            }
            Control::Challenge(_) => wiring.counts().dropped_frames += 1,
            Control::Report { .. } | Control::Echo(_) => {}
        }
        Traffic::Ordinary
    }

    pub fn has_lapsed(&self, now: Uptime) -> bool {
        self.lapses_at().is_some_and(|at| at <= now)
    }

    pub fn is_silent(&self, now: Uptime) -> bool {
        let unanswered_since = self.flow.as_ref().and_then(Flow::unanswered_since);
        unanswered_since.is_some_and(|since| now.since(since.max(self.heard_at)) > SILENT_AFTER_US)
    }

    /// When it must be polled, or forgotten.
    pub fn wake_at(&self, wiring: &Wiring) -> Option<Uptime> {
        self.poll_at(wiring).into_iter().chain(self.lapses_at()).min()
    }

    pub fn is_poll_due(&self, wiring: &Wiring) -> bool {
        self.poll_at(wiring).is_some_and(|at| at <= wiring.now.uptime)
    }

    /// Whether it has been heard within a lease.
    pub fn answers(&self, now: Uptime) -> bool {
        self.link.is_some() && now.since(self.heard_at) < LEASE_US
    }

    pub fn poll(&mut self, wiring: &mut Wiring, port: &mut Port) {
        let (now, is_due) = (wiring.now.uptime, self.is_poll_due(wiring));
        let Some(flow) = self.flow.as_mut().filter(|_| is_due) else { return };
        // Urgent frames that wait for a stalled window bring polls of their own, so the reserve pays for only one more.
        let last_sent = std::mem::replace(&mut self.last_sent, Traffic::Ordinary);
        let traffic = if flow.ready_at().is_none() { last_sent } else { Traffic::Ordinary };
        let poll = if flow.unanswered_since().is_some() {
            self.current = (self.current + 1) % self.routes.len();
            flow.time_out(now)
        } else {
            flow.poll(now)
        };
        self.send_control(wiring, port, poll, traffic);
    }

    fn poll_at(&self, wiring: &Wiring) -> Option<Uptime> {
        let flow = self.flow.as_ref()?;
        // A small budget would go on keepalives alone.
        let exchange_bytes = 2 * (control::FRAME_BYTES + datagram::overhead_bytes(self.routes[0].0));
        let affordable_us = wiring.meter().map_or(0, |meter| meter.upkeep_interval_us(exchange_bytes));
        let keepalive_us = affordable_us.clamp(KEEPALIVE_US, LONGEST_KEEPALIVE_US);
        match (self.role, flow.unanswered_since()) {
            (Role::Guest { .. }, _) => flow.timeout_at(keepalive_us),
            (Role::Configured, Some(_)) => flow.timeout_at(keepalive_us).or(Some(flow.retry_at(keepalive_us))),
            (Role::Configured, None) => {
                flow.timeout_at(keepalive_us).or(Some(self.reported_at.map_or(Uptime(0), |at| at + keepalive_us)))
            }
        }
    }

    fn lapses_at(&self) -> Option<Uptime> {
        (self.role != Role::Configured).then_some(self.heard_at + LEASE_US)
    }

    pub fn mtu(&self, wiring: &Wiring) -> usize {
        self.routes.iter().map(|(_, route)| route.mtu).fold(wiring.spec().mtu, usize::min)
    }

    /// Returns its core link, which greets the peer if it is new.
    fn open(&mut self, wiring: &mut Wiring) -> LinkId {
        if let Some(link) = self.link {
            return link;
        }
        let (mtu, frame_overhead) = (self.mtu(wiring), datagram::overhead_bytes(self.routes[0].0));
        let link = wiring.open(LinkConfig { kind: LinkKind::Wire, rate_bps: u64::MAX, mtu, frame_overhead });
        self.flow.iter().for_each(|flow| wiring.measure(link, flow.path()));
        *self.link.insert(link)
    }

    /// One that cannot be sent counts as lost.
    fn send_control(&self, wiring: &mut Wiring, port: &mut Port, control: Control, traffic: Traffic) {
        let _ = port.send(wiring, self.target(), &control.to_frame(), traffic);
    }

    fn target(&self) -> Target {
        (self.routes[self.current].0, self.role.reached_at())
    }
}
