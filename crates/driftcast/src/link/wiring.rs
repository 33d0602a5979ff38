//! The one way between a transport and the node, where every byte is paced, billed and counted.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::path::Path as FilePath;
use std::time::Duration;

use anyhow::Result;
use driftcast_core::budget::Meter;
use driftcast_core::node::{Allowance, Burst, LinkConfig, LinkId, LinkKind, Node, Path, Quiet, Silence, Traffic};
use driftcast_core::pace::Pacer;
use driftcast_core::{Now, Uptime, Version};
use tracing::{Level, debug, enabled, info, warn};

use super::budget::{self, Budget};
use super::capacity::{Capacity, Headcount, Vacancies};
use super::turns::Turns;
use super::{Direction, LinkSpec, PROBLEM_SEPARATOR, Transport, TransportReport};

/// A heartbeat is asked for this much later than `confirm` says, by when the one that was signed then has reached the peer.
const CONFIRM_SLACK_US: u64 = 20_000_000;

/// What a link keeps whatever its medium.
pub struct Accounts {
    spec: LinkSpec,
    opened: BTreeSet<LinkId>,
    /// The *outlets*: the node's links that this transport has opened, and that may send. A UDP port has one for each
    /// peer.
    outlets: BTreeSet<LinkId>,
    /// Outlets whose place in `turns` may be out of date.
    stale: BTreeSet<LinkId>,
    turns: Turns,
    pacer: Pacer,
    budget: Option<Budget>,
    /// How long to wait for one of the link's files to be read.
    patience: Duration,
    /// Which kinds of traffic the budget [`allowed`] when the outlets were last told. A change makes them all stale.
    allowed: [bool; 5],
    /// What was last logged of each outlet.
    silences: BTreeMap<LinkId, Option<Silence>>,
    /// How often to ask for a heartbeat, whatever `confirm` says.
    spot_check_us: Option<u64>,
    /// Its part of the node's room for guests, once that has been shared out.
    pub most_guests: Option<Headcount>,
    pub vacancies: Vacancies,
    pub report: TransportReport,
}

/// A link's accounts together with the node, for the length of one call.
pub struct Wiring<'a> {
    accounts: &'a mut Accounts,
    node: &'a mut Node,
    pub now: Now,
}

impl Accounts {
    pub fn new(mut spec: LinkSpec, data: &FilePath, patience: Duration, now: Now) -> Result<Self> {
        spec.mtu = budget::largest_frame(&spec);
        Ok(Self {
            opened: BTreeSet::new(),
            outlets: BTreeSet::new(),
            stale: BTreeSet::new(),
            turns: Turns::default(),
            pacer: Pacer::default(),
            budget: Budget::open(data, &spec, patience, now)?,
            patience,
            allowed: allowed(Allowance::UNLIMITED),
            silences: BTreeMap::new(),
            spot_check_us: None,
            most_guests: None,
            vacancies: Vacancies::default(),
            report: TransportReport {
                name: spec.label(),
                mtu: spec.mtu,
                rate_bps: spec.rate_bps,
                ..Default::default()
            },
            spec,
        })
    }

    pub fn wiring<'a>(&'a mut self, node: &'a mut Node, now: Now) -> Wiring<'a> {
        Wiring { accounts: self, node, now }
    }

    /// Notes that a core link, which may be another link's, may have a frame at another time than it had.
    pub fn stir(&mut self, link: LinkId) {
        if self.outlets.contains(&link) {
            self.stale.insert(link);
        }
    }

    /// When an outlet next has a frame that the rate allows.
    pub fn send_at(&self) -> Option<Uptime> {
        Some(self.turns.next_at()?.max(self.pacer.free_at()))
    }

    /// Logs a problem once, however long it lasts.
    pub fn note(&mut self, problem: Option<String>) {
        if problem != self.report.problem {
            match &problem {
                Some(problem) => {
                    let known: BTreeSet<_> =
                        self.report.problem.iter().flat_map(|old| old.split(PROBLEM_SEPARATOR)).collect();
                    for new in problem.split(PROBLEM_SEPARATOR).filter(|part| !known.contains(part)) {
                        warn!("link {}: {new}", self.report.name);
                    }
                }
                None => info!("link {} is up", self.report.name),
            }
            self.report.problem = problem;
        }
    }

    fn log_silence(&mut self, link: LinkId, silence: Option<Silence>) {
        if self.silences.insert(link, silence) != Some(silence) {
            match silence {
                Some(why) => debug!("link {} (outlet {}) sends no symbols: {why}", self.report.name, link.0),
                None => debug!("link {} (outlet {}) is sending symbols", self.report.name, link.0),
            }
        }
    }

    pub fn report(&self, now: Now) -> TransportReport {
        let problems = self.report.problem.as_deref().into_iter().chain(self.budget.as_ref().and_then(Budget::problem));
        TransportReport {
            peers: self.outlets.len(),
            budget_left_bytes: self.budget.as_ref().map(|budget| budget.left_bytes(now)),
            problem: Some(problems.collect::<Vec<_>>().join(PROBLEM_SEPARATOR)).filter(|text| !text.is_empty()),
            ..self.report.clone()
        }
    }

    /// Gives back all that the link has of a node which runs on.
    pub fn leave(&self, node: &mut Node, now: Now) {
        self.opened.iter().for_each(|link| node.remove_link(*link));
        node.ask_for_room(now, &self.spec.label(), 0);
    }

    pub fn close(self, now: Now, patience: Duration) {
        self.budget.into_iter().for_each(|budget| budget.close(now, patience));
    }
}

impl Wiring<'_> {
    pub fn spec(&self) -> &LinkSpec {
        &self.accounts.spec
    }

    pub fn patience(&self) -> Duration {
        self.accounts.patience
    }

    pub fn node_mut(&mut self) -> &mut Node {
        self.node
    }

    pub fn counts(&mut self) -> &mut TransportReport {
        &mut self.accounts.report
    }

    pub fn meter(&self) -> Option<&Meter> {
        self.accounts.budget.as_ref().map(|budget| &budget.meter)
    }

    pub fn allowance(&self) -> Allowance {
        self.meter().map_or(Allowance::UNLIMITED, Meter::allowance)
    }

    pub fn is_holding_back(&self) -> bool {
        self.meter().is_some_and(Meter::is_holding_back)
    }

    /// The pause that the budget asks for after a probe of so many bytes. While it can pay for none, that is a minute.
    pub fn probe_gap_us(&self, wire_bytes: usize) -> u64 {
        self.allowance().probe_gap_us(wire_bytes).unwrap_or(60_000_000)
    }

    /// Whether the budget would pay for a probe, and it is the turn of one that last `probed_at` that time. If not, that
    /// one keeps its place by asking every second.
    pub fn ask_to_probe(&mut self, probed_at: Uptime) -> bool {
        self.accounts.budget.as_mut().is_none_or(|budget| budget.ask_to_probe(self.now.uptime, probed_at))
    }

    pub fn node(&self) -> &Node {
        self.node
    }

    pub fn heartbeat_counter(&self) -> Version {
        self.node.heartbeat().map_or(Version::NONE, |heartbeat| heartbeat.counter)
    }

    /// See [`Node::heartbeat_age_us`].
    pub fn heartbeat_age_us(&self) -> u64 {
        self.node.heartbeat_age_us(self.now.uptime)
    }

    /// When to ask for a heartbeat, of a peer that last brought one at `confirmed_at`. Between clocks that differ, each
    /// heartbeat is old when it comes, and that may no more than double the cost.
    pub fn confirm_at(&self, confirmed_at: Option<Uptime>) -> Option<Uptime> {
        let age_us = self.confirm_age_us()?;
        let old_at = self.now.uptime + age_us.saturating_sub(self.heartbeat_age_us());
        Some(confirmed_at.map_or(old_at, |at| old_at.max(at + age_us / 2)))
    }

    /// The age at which to ask for a newer heartbeat, on a link that is sent them only when it asks and can pay for one.
    /// After a new root, only a heartbeat confirms the old releases that were signed again, so it is asked for at once.
    pub fn confirm_age_us(&self) -> Option<u64> {
        let confirm_us = self.spec().confirm_us.filter(|_| !self.is_holding_back())?;
        let confirm_us = confirm_us.min(self.accounts.spot_check_us.unwrap_or(u64::MAX));
        let counter = self.heartbeat_counter();
        let is_unconfirmed = counter == Version::NONE
            || self
                .node
                .newest_releases()
                .any(|release| release.decision() < release.version && release.version > counter);
        Some(if is_unconfirmed { 0 } else { confirm_us + CONFIRM_SLACK_US })
    }

    /// Has a link with `confirm` ask for a heartbeat at least so often.
    pub fn set_spot_checks(&mut self, period_us: Option<u64>) {
        self.accounts.spot_check_us = period_us;
    }

    /// How many guests the link may hold just now.
    pub fn most_guests(&self) -> Headcount {
        self.accounts.most_guests.unwrap_or_else(|| Capacity::within(self.node.memory_limit_bytes()).guests())
    }

    /// See [`Vacancies::take`].
    pub fn take_vacancy(&self) -> bool {
        self.accounts.vacancies.take()
    }

    /// When the rate next allows a frame.
    pub fn free_at(&self) -> Uptime {
        self.accounts.pacer.free_at()
    }

    /// Whether an outlet is waiting for its turn.
    pub fn has_frame(&self) -> bool {
        self.accounts.turns.next_at().is_some_and(|at| at <= self.now.uptime)
    }

    /// Adds a core link for a medium, within the link's own direction, rate and frame size.
    pub fn open(&mut self, medium: LinkConfig) -> LinkId {
        let spec = &self.accounts.spec;
        let kind = match spec.direction {
            Direction::Receive => LinkKind::ReceiveOnly,
            Direction::Send if medium.kind != LinkKind::ReceiveOnly => LinkKind::SendOnly,
            _ => medium.kind,
        };
        let (rate_bps, mtu) = (spec.rate_bps.min(medium.rate_bps), spec.mtu.min(medium.mtu));
        let link = self.node.add_link(self.now, LinkConfig { kind, rate_bps, mtu, ..medium });
        self.accounts.opened.insert(link);
        self.node.serve(link, spec.listeners);
        if spec.relays_all {
            self.node.relay_all(link);
        }
        if kind != LinkKind::ReceiveOnly {
            self.accounts.budget.iter_mut().for_each(|budget| budget.fit(kind, mtu + medium.frame_overhead));
            self.node.allow(link, self.allowance());
            self.accounts.outlets.insert(link);
            self.stir(link);
        }
        link
    }

    pub fn close(&mut self, link: LinkId) {
        self.accounts.opened.remove(&link);
        self.accounts.outlets.remove(&link);
        self.accounts.stale.remove(&link);
        self.accounts.silences.remove(&link);
        self.accounts.turns.remove(link);
        self.node.remove_link(link);
        self.accounts.budget.iter_mut().for_each(|budget| budget.watch(self.node, link));
    }

    /// A transport calls it when [`Transport::ready_at`] may have changed, other than by sending.
    pub fn stir(&mut self, link: LinkId) {
        self.accounts.stir(link);
    }

    pub fn measure(&mut self, link: LinkId, path: Path) {
        self.node.measure(link, path);
        self.stir(link);
    }

    pub fn quieten(&mut self, link: LinkId, quiet: Quiet) {
        self.node.quieten(link, quiet);
        self.stir(link);
    }

    pub fn note_path_back(&mut self, link: LinkId) {
        self.node.note_path_back(self.now, link);
        self.stir(link);
    }

    /// Tells the node that a shared link's last frame has left. The node times the radio by its polls, so this one
    /// does not wait for the link's rate, and takes no frame.
    pub fn note_left(&mut self, link: LinkId) {
        self.node.allow(link, Allowance { urgent_bytes: 0, ..self.allowance().urgent_only() });
        self.node.poll_frame(self.now, link, &mut Vec::new());
        self.node.allow(link, self.allowance());
        self.stir(link);
    }

    pub fn deliver(&mut self, from: LinkId, frame: &[u8]) -> Traffic {
        if self.accounts.spec.direction == Direction::Send {
            return Traffic::Ordinary;
        }
        self.stir(from);
        self.node.receive(self.now, from, frame)
    }

    /// [`Self::deliver`] for a frame of a push, which the transport acknowledges.
    pub fn deliver_pushed(&mut self, from: LinkId, frame: &[u8]) -> Traffic {
        self.stir(from);
        self.node.receive_pushed(self.now, from, frame)
    }

    /// Brings the budget, and the place of each outlet that was stirred or whose time has come, up to date.
    pub fn refresh(&mut self, transport: &dyn Transport) {
        let accounts = &mut *self.accounts;
        let allowance =
            accounts.budget.as_mut().map_or(Allowance::UNLIMITED, |budget| budget.update(self.now, self.node));
        if std::mem::replace(&mut accounts.allowed, allowed(allowance)) != accounts.allowed {
            accounts.stale.clone_from(&accounts.outlets);
        }
        while let Some(link) = accounts.stale.pop_first().or_else(|| accounts.turns.pop_due(self.now.uptime)) {
            let ready_at = transport.ready_at(link);
            self.node.allow(link, if ready_at.is_some() { allowance } else { allowance.urgent_only() });
            let ready_at = ready_at.or_else(|| transport.urgent_at(link));
            let send_at = self.node.send_at(link).zip(ready_at).map(|(due_at, ready_at)| due_at.max(ready_at));
            self.node.allow(link, allowance);
            accounts.budget.iter_mut().for_each(|budget| budget.watch(self.node, link));
            if enabled!(Level::DEBUG) {
                accounts.log_silence(link, self.node.silence(self.now, link));
            }
            match send_at {
                None => accounts.turns.remove(link),
                Some(at) if at > self.now.uptime => accounts.turns.postpone(link, at),
                Some(_) if self.node.is_urgent_due(self.now, link) => accounts.turns.queue(link, Traffic::Urgent),
                Some(_) => accounts.turns.queue(link, Traffic::Ordinary),
            }
        }
    }

    /// The outlet whose turn it is, and what for, if the rate allows a frame.
    pub fn next_turn(&mut self) -> Option<(LinkId, Traffic)> {
        (self.accounts.pacer.free_at() <= self.now.uptime).then(|| self.accounts.turns.pop_next())?
    }

    /// Ends an outlet's turn. It may have had nothing to send after all. `room` is how many frames the transport can
    /// take, or `None` in a stall, which only an urgent frame passes.
    pub fn poll_burst(
        &mut self,
        (link, turn): (LinkId, Traffic),
        room: Option<usize>,
        burst: &mut Burst,
    ) -> Option<Traffic> {
        let allowance = self.allowance();
        // Its own queue keeps a share for ordinary frames, but those must not pass other outlets' urgent ones.
        let is_reserved = turn == Traffic::Urgent && self.accounts.turns.has_urgent();
        self.node.allow(link, if is_reserved || room.is_none() { allowance.urgent_only() } else { allowance });
        let most_frames = room.unwrap_or(1).min(Pacer::burst_frames(self.spec().mtu, self.spec().rate_bps));
        let traffic = self.node.poll_burst(self.now, link, most_frames, burst);
        self.node.allow(link, allowance);
        self.stir(link);
        traffic.inspect(|&traffic| self.accounts.turns.count(traffic, burst.total_bytes()))
    }

    /// Charges a frame that is about to leave. Returns false, and the frame must be dropped, if the budget does not
    /// cover it.
    #[must_use]
    pub fn charge(&mut self, wire_bytes: usize, traffic: Traffic) -> bool {
        if self.accounts.budget.as_mut().is_some_and(|budget| !budget.meter.send(wire_bytes, traffic)) {
            return false;
        }
        self.count_sent(self.now.uptime, 1, wire_bytes);
        true
    }

    /// Counts frames that have left `since` then against the rate.
    pub fn count_sent(&mut self, since: Uptime, frames: u64, wire_bytes: usize) {
        self.accounts.pacer.spend(since, wire_bytes, self.accounts.spec.rate_bps);
        self.accounts.report.sent_frames += frames;
        self.accounts.report.sent_bytes += wire_bytes as u64;
    }

    /// Counts a frame from a wire's peer against the budget, since carriers bill both ways.
    pub fn bill_received(&mut self, wire_bytes: usize, traffic: Traffic) {
        if let Some(budget) = &mut self.accounts.budget {
            budget.meter.receive(wire_bytes, traffic);
        }
    }

    /// Charges what a connection has carried. This end has asked for all of it, so both ways count against the rate.
    pub fn bill_stream(&mut self, sent_bytes: usize, received_bytes: usize, traffic: Traffic) {
        let (accounts, bytes) = (&mut *self.accounts, sent_bytes + received_bytes);
        if let Some(Budget { meter, .. }) = &mut accounts.budget {
            // Upkeep pays for a poll and its usual answer. A longer one is a debt that delays only ordinary data.
            let upkeep_bytes = meter.allowance().upkeep_bytes.filter(|_| traffic != Traffic::Urgent);
            // Once upkeep is spent, the rare polls that still go are paid as probes.
            let (payer, most_bytes) = match upkeep_bytes {
                Some(0) => (Traffic::Probe, usize::MAX),
                left => (traffic, left.map_or(usize::MAX, |left| left as usize)),
            };
            let usual_bytes = bytes.min(3 * sent_bytes).min(most_bytes);
            let paid_bytes = if meter.send(usual_bytes, payer) { usual_bytes } else { 0 };
            meter.receive(bytes - paid_bytes, traffic);
        }
        accounts.pacer.spend(self.now.uptime, bytes, accounts.spec.rate_bps);
        accounts.report.sent_bytes += sent_bytes as u64;
        accounts.report.received_bytes += received_bytes as u64;
    }

    pub fn count_received(&mut self, wire_bytes: usize) {
        self.accounts.report.received_frames += 1;
        self.accounts.report.received_bytes += wire_bytes as u64;
    }

    /// A frame that the kernel refuses is a lost frame, which the protocol already survives.
    pub fn count_send_error(&mut self, error: &io::Error) {
        self.accounts.report.send_errors += 1;
        debug!("link {}: a frame was not sent: {error}", self.accounts.report.name);
    }
}

/// Whether anything is left for ordinary data, long payloads, urgent data, upkeep and probes.
fn allowed(left: Allowance) -> [bool; 5] {
    let Allowance { ordinary_bytes, long_bytes, urgent_bytes, upkeep_bytes, probe_us_per_byte, .. } = left;
    [ordinary_bytes > 0, long_bytes > 0, urgent_bytes > 0, upkeep_bytes > Some(0), probe_us_per_byte.is_some()]
}
