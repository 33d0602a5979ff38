//! One UDP peer: its address, the route to it, its flow and its core link.

mod polling;

use std::io;
use std::net::SocketAddr;

use driftcast_core::node::{LinkConfig, LinkId, LinkKind, Path, Quiet, Traffic};
use driftcast_core::{Uptime, wire};

use super::answers::{Answers, SILENT_US};
use super::flow::Flow;
use super::keepalive::Keepalive;
pub use super::past::{Past, Role};
use super::port::Port;
use crate::link::cohorts::Cohort;
use crate::link::control::{self, Control, Terms};
use crate::link::cookie::Cookie;
use crate::link::datagram::{self, Route, Target};
use crate::link::gateway::Habits;
use crate::link::picks::{Picks, Reminder};
use crate::link::pushes::Pushes;
use crate::link::seal::{self, Seal, Unsealed, Word};
use crate::link::{Direction, Wiring};

pub struct Peer {
    pub role: Role,
    pub address: SocketAddr,
    pub route: Route,
    /// On a two-way link it is opened once the peer has been heard, so that nothing is sent into the void.
    pub link: Option<LinkId>,
    /// A beam has none, since nothing comes back.
    flow: Option<Flow>,
    /// See [`Past::row_mtu`]. It binds until a report tells the node of the limit.
    row_mtu: Option<usize>,
    pub answers: Answers,
    pub keepalive: Keepalive,
    pub cohort: Cohort,
    pub seal: Seal,
    sent_keepalives: u32,
    /// Whether it has been sent anything since it was last heard, which may have drawn a challenge.
    may_challenge: bool,
    /// Whether it was silent at its last poll, and has not been heard since.
    is_muted: bool,
    pub opened_at: Uptime,
    /// Bare frames do not count.
    pub heard_at: Uptime,
    /// See [`Past::silent_us`].
    earlier_silence_us: u64,
    pushes: Pushes,
    reminder: Reminder,
    /// What the last frame was each way. Polls and reports are billed as the frames that they pace.
    last_sent: Traffic,
    last_received: Traffic,
    /// Whether an urgent frame has been sent since its last poll. It may have to ask for more.
    is_owed_report: bool,
    /// When it was last sent a poll that the budget paid for, and when to ask again for one that it could not.
    paid_poll_at: Uptime,
    ask_at: Uptime,
    /// Its entry among the table's timers.
    pub alarm: Option<Uptime>,
}

impl Peer {
    pub fn new(wiring: &mut Wiring, role: Role, (address, route): (SocketAddr, Route), past: Past, seed: u64) -> Self {
        let now = wiring.now.uptime;
        let mut peer = Self {
            role,
            address,
            route,
            link: None,
            flow: None,
            row_mtu: past.row_mtu,
            answers: Answers::new(past.awaited_since),
            keepalive: past.keepalive,
            cohort: Cohort::default(),
            seal: past.seal,
            sent_keepalives: 0,
            may_challenge: false,
            is_muted: false,
            opened_at: now,
            heard_at: now,
            earlier_silence_us: past.silent_us,
            pushes: Pushes::default(),
            reminder: Reminder::default(),
            last_sent: Traffic::Ordinary,
            last_received: Traffic::Ordinary,
            is_owed_report: false,
            paid_poll_at: Uptime(0),
            ask_at: Uptime(0),
            alarm: None,
        };
        if wiring.spec().direction == Direction::Both {
            let mut flow = Flow::new(now, peer.mtu(wiring), past.rtt_us, seed);
            past.row_frame_bytes.inspect(|&bytes| flow.follow_row(now, bytes));
            peer.flow = Some(flow);
        }
        if peer.flow.is_none() || role != Role::Configured {
            peer.open(wiring);
        }
        peer
    }

    /// What still holds on another route. A configured peer is polled at once, and so learns it all again.
    pub fn into_past(self) -> Past {
        let keepalive = if self.role == Role::Configured { Keepalive::default() } else { self.keepalive };
        Past {
            rtt_us: self.flow.and_then(|flow| flow.path().round_trip_us),
            keepalive,
            seal: self.seal,
            row_mtu: self.row_mtu,
            ..Past::default()
        }
    }

    pub fn ready_at(&self) -> Option<Uptime> {
        let Some(flow) = &self.flow else { return Some(Uptime(0)) };
        flow.ready_at().filter(|_| !self.is_muted && self.seal.is_used()).map(|at| at.max(self.pushes.held_until))
    }

    pub fn urgent_at(&self) -> Option<Uptime> {
        self.flow.as_ref().filter(|_| self.seal.is_used()).map(Flow::pass_at)
    }

    /// How many frames it can take at once, which leaves a place in the batch for their poll.
    pub fn burst_frames(&self, port: &Port, now: Uptime, is_behind: bool) -> usize {
        let Some(flow) = &self.flow else { return 1 };
        flow.burst_frames(now, is_behind).min(port.socket.batch_frames(flow.frame_bytes()).saturating_sub(1))
    }

    /// Sends the frames together, padded to the longest. Fails if the kernel refuses them, or the budget does.
    pub fn send(&mut self, wiring: &mut Wiring, port: &mut Port, frames: &[&[u8]], traffic: Traffic) -> io::Result<()> {
        let (now, len) = (wiring.now.uptime, frames.iter().map(|frame| frame.len()).max().unwrap_or(0));
        match frames {
            [frame] => self.put(wiring, port, frame, traffic)?,
            // Only symbols come in bursts, and they go bare.
            _ => frames.iter().try_for_each(|frame| port.queue(wiring, self.target(), frame, len, traffic))?,
        }
        frames.iter().for_each(|frame| self.keepalive.teller.note_frame(frame, || wiring.node().gaps()));
        self.last_sent = traffic;
        self.is_owed_report |= traffic == Traffic::Urgent;
        self.flow.iter_mut().filter(|_| self.is_muted).for_each(Flow::count_pass);
        let is_ask = frames.first().is_some_and(|frame| wire::draw::Draw::starts(frame));
        if self.flow.as_mut().is_some_and(|flow| is_ask && flow.note_ask(now)) {
            self.poll(wiring, port);
        }
        if let Some(poll) = self.flow.as_mut().and_then(|flow| flow.send(now, len, frames.len())) {
            self.answers.note_poll(now);
            // A padded poll is longer than the batch's frames, and a poll that cannot be sent counts as lost.
            let mut poll = poll.to_frame();
            // A padded poll must keep the size that it tries.
            let trailer = self.seal.trailer(&poll);
            poll.truncate(control::FRAME_BYTES.max(poll.len() - trailer.len()));
            poll.extend(trailer);
            if poll.len() > len || frames.len() == 1 {
                port.flush(wiring)?;
                let _ = port.send(wiring, self.target(), &poll, traffic);
            } else {
                let _ = port.queue(wiring, self.target(), &poll, poll.len(), traffic);
            }
        }
        port.flush(wiring)
    }

    /// Sends one frame, with the word if it needs that.
    fn put(&mut self, wiring: &mut Wiring, port: &mut Port, frame: &[u8], traffic: Traffic) -> io::Result<()> {
        self.may_challenge = true;
        match self.seal.trailer(frame) {
            [] => port.send(wiring, self.target(), frame, traffic),
            word => port.send(wiring, self.target(), &[frame, word].concat(), traffic),
        }
    }

    /// The frame in a datagram from its address, unless that may be from someone who does not hear the wire. A peer that
    /// lacks the word can still answer a keepalive with an offer, or challenge what it has been sent.
    pub fn screen<'a>(&mut self, now: Uptime, datagram: &'a [u8]) -> Result<&'a [u8], Unsealed> {
        let opened = self.seal.open(datagram);
        // A peer that is too old is kept, so that it is not counted again.
        if opened.is_ok_and(|frame| frame.len() < datagram.len()) || matches!(opened, Err(Unsealed::TooOld { .. })) {
            self.heard_at = now;
        }
        let is_expected = |flow: &Flow| match Control::parse(datagram) {
            Some(Control::Reply { id, .. }) => {
                let (offer, _) = control::split_offer(control::after_reply(datagram).1);
                flow.awaits(self.seal.poll_id(id)) && self.seal.is_shown_by_reply(id, offer)
            }
            Some(Control::Challenge(_)) if !self.seal.is_agreed() => true,
            Some(Control::Challenge(_)) => {
                (self.may_challenge || self.answers.awaited_since().is_some())
                    && !self.answers.has_just_let_in(now, flow.timeout_us())
            }
            _ => false,
        };
        opened.or_else(|why| self.flow.as_ref().is_some_and(is_expected).then_some(datagram).ok_or(why))
    }

    /// Acts on one of its frames, and says what that was for. `may_answer` is asked before so many bytes answer a
    /// poll, and is told whether urgent data waits for them. A reply `asks` for its gaps.
    pub fn take(
        &mut self,
        wiring: &mut Wiring,
        port: &mut Port,
        frame: &[u8],
        asks: bool,
        mut may_answer: impl FnMut(&Wiring, usize, Traffic) -> bool,
    ) -> Traffic {
        if !seal::is_bare(frame) {
            (self.heard_at, self.may_challenge) = (wiring.now.uptime, false);
        }
        let control = Control::parse(frame);
        self.remind(wiring, port, control, frame);
        match control {
            None => {
                self.flow.iter_mut().for_each(|flow| flow.receive(frame.len()));
                self.note_answer(wiring);
                self.last_received = self.deliver(wiring, frame);
                self.last_received
            }
            Some(Control::Poll { id, .. }) => self.answer(wiring, port, id, None, asks, may_answer),
            Some(Control::Keepalive { id, terms }) => self.answer(wiring, port, id, Some(terms), asks, may_answer),
            Some(Control::Report { id, received_bytes }) => {
                if self.take_report(wiring, id, received_bytes, None) {
                    self.last_sent
                } else {
                    Traffic::Ordinary
                }
            }
            Some(Control::Reply { id, received_bytes, heartbeat_age_us, is_crowded }) => {
                let (is_asked, rest) = control::after_reply(frame);
                let (offer, rest) = control::split_offer(rest);
                let is_ours = self.take_report(wiring, id, received_bytes, offer);
                if is_ours {
                    self.keepalive.teller.hear_reply(is_asked);
                    self.keepalive.heartbeat_age_us = Some(heartbeat_age_us);
                    self.keepalive.is_crowded = is_crowded;
                    self.quieten(wiring);
                }
                if !rest.is_empty() {
                    return self.deliver(wiring, rest);
                }
                if is_ours { self.last_sent } else { Traffic::Ordinary }
            }
            Some(Control::Challenge(cookie)) => {
                self.echo(wiring, port, cookie);
                Traffic::Ordinary
            }
            Some(Control::Push { token, index, count }) if self.role == Role::Configured => {
                let (link, known) = (self.open(wiring), wiring.node().digest());
                self.note_answer(wiring);
                let traffic = wiring.deliver_pushed(link, &frame[control::PUSH_BYTES..]);
                let digest = self.keepalive.state_digest(wiring);
                if self.pushes.note(wiring.now.uptime, token, index, count, wiring.node().digest() != known) {
                    let mut ack = Vec::new();
                    let gaps = self.keepalive.teller.acknowledge(|| wiring.node().gaps());
                    gaps.inspect(|gaps| control::write_gaps(gaps, &mut ack));
                    Control::Ack { token, digest }.write(&mut ack);
                    if may_answer(wiring, ack.len() + self.overhead_bytes(), traffic) {
                        let _ = self.put(wiring, port, &ack, traffic);
                    }
                }
                traffic
            }
            Some(Control::Wait { pause_us }) if self.role == Role::Configured => {
                self.pushes.held_until = wiring.now.uptime + pause_us;
                Traffic::Ordinary
            }
            Some(
                Control::Picks
                | Control::Inquiry { .. }
                | Control::Wait { .. }
                | Control::Echo(_)
                | Control::SealedEcho(..)
                | Control::UsualEcho(..)
                | Control::Push { .. }
                | Control::Ack { .. },
            ) => Traffic::Ordinary,
        }
    }

    /// Tells a gateway which classes the node takes, if a frame from it shows that it does not know.
    fn remind(&mut self, wiring: &mut Wiring, port: &mut Port, control: Option<Control>, frame: &[u8]) {
        let frame = match control {
            _ if self.role != Role::Configured => return,
            Some(Control::Push { .. }) => &frame[control::PUSH_BYTES..],
            _ => frame,
        };
        if let Some(picks) = self.reminder.after(wiring.now.uptime, wiring.node(), frame) {
            let _ = self.put(wiring, port, &picks, Traffic::Ordinary);
        }
    }

    /// Whether a row would serve it as well as its link does.
    pub fn is_idle(&self, wiring: &Wiring) -> bool {
        self.link.is_some_and(|link| wiring.node().is_idle(wiring.now, link))
    }

    /// What has been measured of the way to it, within the frame size that it has asked for.
    pub fn path(&self, wiring: &Wiring) -> Path {
        Path { mtu: Some(self.largest_frame(wiring)), ..self.flow.as_ref().map(Flow::path).unwrap_or_default() }
    }

    /// Whether frames have been made smaller because larger ones vanished.
    pub fn is_narrowed(&self, wiring: &Wiring) -> bool {
        self.flow.as_ref().is_some_and(|flow| flow.frame_bytes() < self.mtu(wiring))
    }

    fn deliver(&mut self, wiring: &mut Wiring, frame: &[u8]) -> Traffic {
        let (link, counter) = (self.open(wiring), wiring.heartbeat_counter());
        let is_report = || wire::parts(frame).any(|part| matches!(part, wire::Part::PeerState(_)));
        if self.row_mtu.take_if(|_| is_report()).is_some() {
            self.measure(wiring, link);
        }
        let traffic = wiring.deliver(link, frame);
        if wiring.heartbeat_counter() > counter {
            self.keepalive.confirmed_at = Some(wiring.now.uptime);
        }
        traffic
    }

    /// Tells the node what is known of the path.
    fn measure(&self, wiring: &mut Wiring, link: LinkId) {
        if let Some(flow) = &self.flow {
            let mtu = Some(flow.frame_bytes().min(self.row_mtu.unwrap_or(usize::MAX)));
            wiring.measure(link, Path { mtu, ..flow.path() });
        }
    }

    /// Returns whether the report answers a poll of ours.
    fn take_report(&mut self, wiring: &mut Wiring, id: u32, received_bytes: u32, offer: Option<Word>) -> bool {
        let Some(flow) = &mut self.flow else { return false };
        if !flow.take_report(wiring.now.uptime, self.seal.poll_id(id), received_bytes) {
            return false;
        }
        self.seal.hear_answer(id, offer);
        let link = self.open(wiring);
        self.measure(wiring, link);
        self.note_answer(wiring);
        true
    }

    fn note_answer(&mut self, wiring: &mut Wiring) {
        // Bare frames alone could be forged to keep this end at a peer that has gone.
        if wiring.now.uptime.since(self.heard_at) >= SILENT_US {
            return;
        }
        if let Some(link) = self.link.filter(|_| self.is_doubted(wiring.now.uptime)) {
            wiring.note_path_back(link);
        }
        self.answers.note_answer();
        self.mute(wiring, false);
    }

    /// Answers a poll, or a keepalive with these terms.
    fn answer(
        &mut self,
        wiring: &mut Wiring,
        port: &mut Port,
        id: u32,
        terms: Option<Terms>,
        asks: bool,
        mut may_answer: impl FnMut(&Wiring, usize, Traffic) -> bool,
    ) -> Traffic {
        let Some(flow) = &mut self.flow else { return Traffic::Ordinary };
        if self.is_muted {
            self.answers.hurry(wiring.now.uptime);
        }
        let (mut answer, mut heartbeat) = (flow.report(self.seal.reply_id(id)), Vec::new());
        if terms.is_some() {
            answer = answer.into_reply(wiring.heartbeat_age_us(), false);
        }
        if let Some(terms) = terms.filter(|_| self.seal.is_agreed()) {
            heartbeat =
                terms.heartbeat_after.and_then(|after| self.heartbeat_frames(wiring, after)).unwrap_or_default();
            self.keepalive.hear(wiring, terms);
            self.quieten(wiring);
        }
        let received = std::mem::replace(&mut self.last_received, Traffic::Ordinary);
        let traffic = if std::mem::take(&mut self.is_owed_report) { Traffic::Urgent } else { received };
        let frame = answer.with_first_of(&mut heartbeat, self.largest_frame(wiring), asks, self.seal.offer());
        if may_answer(wiring, frame.len() + self.overhead_bytes(), traffic) {
            let _ = self.put(wiring, port, &frame, traffic);
        }
        for frame in heartbeat {
            if may_answer(wiring, frame.len() + self.overhead_bytes(), Traffic::Ordinary) {
                let _ = self.send(wiring, port, &[&frame], Traffic::Ordinary);
            }
        }
        received
    }

    /// The issuer's heartbeat and the delegates', if its counter is higher than `after` and the budget can spare them.
    fn heartbeat_frames(&self, wiring: &Wiring, after: u64) -> Option<Vec<Vec<u8>>> {
        wiring.node().heartbeat().filter(|it| it.counter.0 > after && !wiring.is_holding_back())?;
        let frames = wiring.node().heartbeats().filter_map(|it| wire::statement_frames(it, self.largest_frame(wiring)));
        Some(frames.flatten().collect())
    }

    fn largest_frame(&self, wiring: &Wiring) -> usize {
        self.link.and_then(|link| wiring.node().largest_frame(link)).unwrap_or(0)
    }

    /// A guest's challenge is not echoed: it has left, and would take this end in as its own guest.
    fn echo(&mut self, wiring: &mut Wiring, port: &mut Port, cookie: Cookie) {
        let (now, is_first) = (wiring.now.uptime, !self.answers.handshake.is_echoing());
        if self.role != Role::Configured || !self.answers.note_challenge(now) {
            wiring.counts().dropped_frames += 1;
            return;
        }
        let is_usual_try = |wiring: &Wiring| is_first && wiring.allowance().upkeep_bytes != Some(0);
        let payer = |wiring: &Wiring| if is_usual_try(wiring) { Traffic::Ordinary } else { Traffic::Sequel };
        // The peer has forgotten this end's terms.
        (self.keepalive, self.reminder) = Default::default();
        // Only a report tells the peer of other limits, or that this end holds back. A new link's greeting is one.
        let limits = (self.largest_frame(wiring), wiring.spec().rate_bps);
        let is_usual = limits == (control::USUAL_MTU, control::USUAL_RATE_BPS) && !wiring.is_holding_back();
        let Some(echo) = self.seal.echo(cookie, is_usual || self.link.is_none()) else { return };
        // A frame that cannot be sent counts as lost.
        let _ = self.put(wiring, port, &echo.to_frame(), payer(wiring));
        if let Some(picks) = Picks::of_node(wiring.node()).to_frame().filter(|_| self.link.is_none()) {
            let _ = self.put(wiring, port, &picks, Traffic::Ordinary);
        }
        if let Some(poll) = self.flow.as_mut().map(|flow| flow.poll(now)) {
            self.send_poll(wiring, port, poll, payer(wiring));
        }
        // The node's greeting goes with the echo, which saves a round trip.
        if self.link.is_none() {
            let link = self.open(wiring);
            wiring.measure(link, Path { round_trip_us: self.answers.handshake.round_trip_us(), ..Path::default() });
        }
        self.mute(wiring, self.is_muted && !is_first);
        self.quieten(wiring);
    }

    fn mute(&mut self, wiring: &mut Wiring, is_muted: bool) {
        if std::mem::replace(&mut self.is_muted, is_muted) != is_muted {
            self.quieten(wiring);
        }
    }

    /// Heartbeats for a silent peer would only pile up, and it asks for the newest when it is back.
    pub fn quieten(&self, wiring: &mut Wiring) {
        let quiet =
            if self.is_muted { Quiet { heartbeats: true, ..Quiet::default() } } else { self.keepalive.quiet(wiring) };
        self.link.inspect(|&link| wiring.quieten(link, quiet));
    }

    pub fn has_lapsed(&self, now: Uptime) -> bool {
        self.lapses_at().is_some_and(|at| at <= now)
    }

    pub fn is_doubted(&self, now: Uptime) -> bool {
        self.flow.as_ref().is_some_and(|flow| self.answers.is_doubted(now, flow.timeout_us()))
    }

    pub fn is_silent(&self, now: Uptime) -> bool {
        self.flow.as_ref().is_some_and(|flow| self.answers.is_silent(now, flow.timeout_us()))
    }

    /// Whether it has let this end in, and has not fallen silent since.
    pub fn is_answering(&self, now: Uptime) -> bool {
        let has_answered = self.link.is_some() && !self.answers.handshake.is_echoing();
        has_answered && self.flow.is_some() && !self.is_silent(now)
    }

    /// Whether it has been heard within a lease.
    pub fn was_heard_lately(&self, now: Uptime) -> bool {
        self.link.is_some() && now.since(self.heard_at) < self.keepalive.lease_us()
    }

    fn lapses_at(&self) -> Option<Uptime> {
        let left_us = self.keepalive.lease_us().saturating_sub(self.silent_us(self.heard_at));
        (self.role != Role::Configured).then_some(self.heard_at + left_us)
    }

    pub fn silent_us(&self, now: Uptime) -> u64 {
        now.since(self.heard_at) + if self.heard_at == self.opened_at { self.earlier_silence_us } else { 0 }
    }

    /// What a restart must keep of a guest.
    pub fn habits(&self) -> Habits {
        let mut habits = Habits { seal: self.seal, ..Habits::default() };
        self.keepalive.terms().inspect(|&terms| habits.hear(terms));
        habits
    }

    pub fn mtu(&self, wiring: &Wiring) -> usize {
        self.route.mtu.min(wiring.spec().mtu)
    }

    fn overhead_bytes(&self) -> usize {
        datagram::overhead_bytes(self.address)
    }

    /// Returns its core link, which greets the peer if it is new.
    fn open(&mut self, wiring: &mut Wiring) -> LinkId {
        if let Some(link) = self.link {
            return link;
        }
        let (mtu, frame_overhead) = (self.mtu(wiring), self.overhead_bytes());
        let link = wiring.open(LinkConfig { kind: LinkKind::Wire, rate_bps: u64::MAX, mtu, frame_overhead });
        self.measure(wiring, link);
        self.link = Some(link);
        if self.role == Role::Configured {
            wiring.node_mut().allow_drawing(link);
        }
        self.quieten(wiring);
        link
    }

    pub fn target(&self) -> Target {
        (self.address, self.role.reached_at())
    }
}
