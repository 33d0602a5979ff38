//! The one way between a transport and the node, where every byte is paced, billed and counted.

use std::collections::VecDeque;
use std::io;
use std::path::Path;

use anyhow::Result;
use driftcast_core::node::{LinkConfig, LinkId, LinkKind, Node};
use driftcast_core::{Now, Uptime};
use tracing::{debug, info, warn};

use super::budget::Meter;
use super::pace::Pacer;
use super::{Direction, LinkSpec, TransportReport};

/// IPv6 and UDP headers: the most that any medium adds to a frame, escapes aside.
const MAX_OVERHEAD_BYTES: usize = 48;

/// What a link keeps whatever its medium.
pub struct Accounts {
    spec: LinkSpec,
    /// The core links that may send, in the order of their turns.
    pub outlets: VecDeque<LinkId>,
    pacer: Pacer,
    meter: Option<Meter>,
    pub report: TransportReport,
}

/// A link's accounts together with the node, for the length of one call.
pub struct Wiring<'a> {
    accounts: &'a mut Accounts,
    node: &'a mut Node,
    pub now: Now,
}

/// What a transport knows of a place that frames can go. The link's own limits apply on top.
pub struct Opening {
    pub kind: LinkKind,
    pub mtu: usize,
    pub rate_bps: u64,
    pub overhead_bytes: usize,
    pub shares: usize,
}

impl Accounts {
    pub fn new(spec: LinkSpec, data: &Path, now: Now) -> Result<Self> {
        let name = spec.to_string();
        Ok(Self {
            outlets: VecDeque::new(),
            pacer: Pacer::new(spec.rate_bps),
            meter: spec.budget_bytes_per_day.map(|bytes| Meter::load(data, &name, bytes, now)).transpose()?,
            report: TransportReport { name, mtu: spec.mtu, rate_bps: spec.rate_bps, ..Default::default() },
            spec,
        })
    }

    pub fn wiring<'a>(&'a mut self, node: &'a mut Node, now: Now) -> Wiring<'a> {
        Wiring { accounts: self, node, now }
    }

    /// When the rate allows another frame; `None` while the budget does not.
    pub fn free_at(&self, now: Now) -> Option<Uptime> {
        let frame_bytes = (self.spec.mtu.min(1_400) + MAX_OVERHEAD_BYTES) as u64;
        self.meter.as_ref().is_none_or(|meter| meter.left_bytes(now) >= frame_bytes).then(|| self.pacer.free_at())
    }

    /// Logs a problem once, however long it lasts.
    pub fn note(&mut self, problem: Option<String>) {
        if problem != self.report.problem {
            match &problem {
                Some(problem) => warn!("link {}: {problem}; it will be retried", self.spec),
                None => info!("link {} is up", self.spec),
            }
            self.report.problem = problem;
        }
    }

    pub fn report(&self, now: Now) -> TransportReport {
        let spent = self.free_at(now).is_none().then(|| "its daily budget is spent".to_owned());
        TransportReport {
            peers: self.outlets.len(),
            budget_left_bytes: self.meter.as_ref().map(|meter| meter.left_bytes(now)),
            problem: self.report.problem.clone().or(spent),
            ..self.report.clone()
        }
    }

    pub fn retry_save(&mut self, now: Now) {
        if let Some(meter) = &mut self.meter {
            meter.retry_save(now);
        }
    }

    pub fn settle(&mut self, now: Now) {
        if let Some(meter) = &mut self.meter {
            meter.settle(now);
        }
    }
}

impl Wiring<'_> {
    pub fn spec(&self) -> &LinkSpec {
        &self.accounts.spec
    }

    pub fn counts(&mut self) -> &mut TransportReport {
        &mut self.accounts.report
    }

    /// Adds a core link: of the kind `two_way`, unless the link's direction says otherwise. It
    /// gets one part in `shares` of the budget to plan with.
    pub fn open(&mut self, two_way: LinkKind, path_mtu: usize, overhead_bytes: usize, shares: usize) -> LinkId {
        self.open_with(Opening { kind: two_way, mtu: path_mtu, rate_bps: u64::MAX, overhead_bytes, shares })
    }

    pub fn open_with(&mut self, opening: Opening) -> LinkId {
        let Opening { kind: two_way, mtu: path_mtu, rate_bps, overhead_bytes, shares: _shares } = opening;
        let spec = &self.accounts.spec;
        let kind = match spec.direction {
            Direction::Receive => LinkKind::ReceiveOnly,
            Direction::Send if two_way != LinkKind::ReceiveOnly => LinkKind::SendOnly,
            _ => two_way,
        };
        let mtu = spec.mtu.min(path_mtu);
        let config = LinkConfig { kind, rate_bps: spec.rate_bps.min(rate_bps), mtu, frame_overhead: overhead_bytes };
        let id = self.node.add_link(self.now, config);
        if kind != LinkKind::ReceiveOnly {
            self.accounts.outlets.push_back(id);
        }
        id
    }

    pub fn close(&mut self, id: LinkId) {
        self.accounts.outlets.retain(|&outlet| outlet != id);
        self.node.remove_link(id);
    }

    pub fn deliver(&mut self, from: LinkId, frame: &[u8]) {
        if self.accounts.spec.direction != Direction::Send {
            self.node.receive(self.now, from, frame);
        }
    }

    /// Asks the outlets in turn for a frame, if the rate and the budget allow one.
    pub fn next_frame(&mut self, frame: &mut Vec<u8>, can_take: impl Fn(LinkId) -> bool) -> Option<LinkId> {
        self.accounts.free_at(self.now).filter(|&at| at <= self.now.uptime)?;
        for _ in 0..self.accounts.outlets.len() {
            let id = self.accounts.outlets[0];
            self.accounts.outlets.rotate_left(1);
            frame.clear();
            if can_take(id)
                && self.node.send_at(id).is_some_and(|at| at <= self.now.uptime)
                && self.node.poll_frame(self.now, id, frame)
            {
                return Some(id);
            }
        }
        None
    }

    /// Charges a frame that is about to leave, so that no crash can lose the charge. Returns
    /// false, and the frame must be dropped, if the budget does not cover it.
    #[must_use]
    pub fn charge(&mut self, wire_bytes: usize) -> bool {
        let wire_bytes = wire_bytes as u64;
        if self.accounts.meter.as_ref().is_some_and(|meter| meter.left_bytes(self.now) < wire_bytes) {
            return false;
        }
        self.bill(wire_bytes);
        self.accounts.pacer.spend(self.now.uptime, wire_bytes);
        self.accounts.report.sent_frames += 1;
        self.accounts.report.sent_bytes += wire_bytes;
        true
    }

    /// Counts bytes against the daily budget.
    pub fn bill(&mut self, wire_bytes: u64) {
        if let Some(meter) = &mut self.accounts.meter {
            meter.spend(self.now, wire_bytes);
        }
    }

    pub fn count_received(&mut self, wire_bytes: usize) {
        self.accounts.report.received_frames += 1;
        self.accounts.report.received_bytes += wire_bytes as u64;
    }

    /// A frame that the kernel refuses is a lost frame, which the protocol already survives.
    pub fn count_send_error(&mut self, error: &io::Error) {
        self.accounts.report.send_errors += 1;
        debug!("link {}: a frame was not sent: {error}", self.accounts.spec);
    }
}
