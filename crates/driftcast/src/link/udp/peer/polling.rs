//! When a peer is polled, and what pays for that.

use std::io::ErrorKind;

use driftcast_core::Uptime;
use driftcast_core::node::Traffic;

use super::{Peer, Role};
use crate::link::Wiring;
use crate::link::budget::ASK_GAP_US;
use crate::link::control::{self, Control};
use crate::link::udp::answers::PROBE_GAP_US;
use crate::link::udp::flow::Flow;
use crate::link::udp::port::Port;

impl Peer {
    /// Polls a peer again at once, after this host has slept. An answer that waited meanwhile measures only the sleep.
    pub fn resume(&mut self, wiring: &mut Wiring, port: &mut Port, slept_us: u64) {
        self.answers.skip_sleep(wiring.now.uptime, slept_us);
        if self.flow.as_mut().is_some_and(Flow::forget_polls) {
            self.poll(wiring, port);
        }
    }

    /// When it must be polled, nudged or forgotten.
    pub fn wake_at(&self, wiring: &Wiring) -> Option<Uptime> {
        self.poll_at(wiring).into_iter().chain(self.keepalive.nudge_at).chain(self.lapses_at()).min()
    }

    pub fn is_poll_due(&self, wiring: &Wiring) -> bool {
        self.poll_at(wiring).is_some_and(|at| at <= wiring.now.uptime)
    }

    /// Whether a poll that is due may go. A silent peer that the operator named waits for its turn at the budget.
    pub fn ask_to_poll(&mut self, wiring: &mut Wiring) -> bool {
        let may = self.role != Role::Configured || !self.is_muted || wiring.ask_to_probe(self.paid_poll_at);
        self.ask_at = if may { Uptime(0) } else { wiring.now.uptime + ASK_GAP_US };
        may
    }

    /// Polls it now, whether or not that is due.
    pub fn poll(&mut self, wiring: &mut Wiring, port: &mut Port) {
        let now = wiring.now.uptime;
        let unstalled = if self.is_doubted(now) { Traffic::Probe } else { Traffic::Ordinary };
        self.mute(wiring, self.is_silent(now));
        let Some(flow) = &mut self.flow else { return };
        // Urgent frames that wait for a stalled window bring polls of their own, so the reserve pays for only one more.
        let is_urgent = std::mem::replace(&mut self.last_sent, Traffic::Ordinary) == Traffic::Urgent;
        let traffic = if is_urgent && flow.ready_at().is_none() { Traffic::Urgent } else { unstalled };
        let poll = if flow.unanswered_since().is_some() { flow.time_out(now) } else { flow.poll(now) };
        self.answers.handshake.note_probe(now);
        self.send_poll(wiring, port, poll, traffic);
    }

    /// Sends the nudge, if that is due. It is a report that answers no poll, which the peer ignores.
    pub fn nudge(&mut self, wiring: &mut Wiring, port: &mut Port) {
        if self.keepalive.nudge_at.take_if(|at| *at <= wiring.now.uptime).is_some() {
            let frame = self.seal.sealed(&Control::Report { id: 0, received_bytes: 0 }.to_frame());
            let _ = port.send(wiring, self.target(), &frame, Traffic::Ordinary);
        }
    }

    /// A configured peer is sent it as a keepalive.
    pub(super) fn send_poll(&mut self, wiring: &mut Wiring, port: &mut Port, mut poll: Control, traffic: Traffic) {
        let (mut frame, is_probe) = (Vec::new(), traffic != Traffic::Ordinary);
        if self.role == Role::Configured {
            self.sent_keepalives = self.sent_keepalives.wrapping_add(1);
            if let Some((flow, id)) = self.flow.as_mut().zip(self.seal.keepalive_id(self.sent_keepalives)) {
                poll = flow.rename_poll(id);
            }
            poll = poll.with_terms(self.keepalive.send(wiring, self.overhead_bytes(), is_probe));
            self.keepalive.tell_gaps(wiring, is_probe, &mut frame);
        }
        self.answers.note_poll(wiring.now.uptime);
        poll.write(&mut frame);
        if self.put(wiring, port, &frame, traffic).err().is_none_or(|it| it.kind() != ErrorKind::QuotaExceeded) {
            self.paid_poll_at = wiring.now.uptime;
        }
    }

    fn poll_at(&self, wiring: &Wiring) -> Option<Uptime> {
        let flow = self.flow.as_ref()?;
        let timeout_at = flow.timeout_at(PROBE_GAP_US.1);
        let retry_at = |since| {
            let probe_bytes = control::FRAME_BYTES + self.overhead_bytes();
            let least_us = if self.is_muted { wiring.probe_gap_us(probe_bytes) } else { 0 };
            self.answers.retry_at(since, flow.timeout_us(), least_us)
        };
        match (self.role, flow.unanswered_since()) {
            (_, Some(since)) if self.is_muted => Some(retry_at(since).max(self.ask_at)),
            // It may hear, and pay for, the polls that it cannot afford to answer. So their pause soon doubles.
            (Role::Guest { .. }, Some(since)) if self.keepalive.is_metered() => {
                timeout_at.map(|at| at + at.since(since + 2 * flow.timeout_us()))
            }
            (Role::Guest { .. }, _) => timeout_at,
            (Role::Configured, Some(since)) => timeout_at.or_else(|| Some(retry_at(since))),
            (Role::Configured, None) => {
                timeout_at.or_else(|| Some(self.keepalive.due_at(wiring, self.overhead_bytes())))
            }
        }
    }
}
