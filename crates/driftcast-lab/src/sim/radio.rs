//! One port of a simulated device, which is a radio or one end of a wire, with the frames that wait in it.

use std::collections::VecDeque;
use std::sync::Arc;

use super::broadcast::is_contended;
use super::csma::Csma;
use super::station::NEVER;
use crate::link::{Access, Link, Receiver};
use crate::scenario::{DeviceId, Scenario};
use crate::schedule::Stay;

pub struct Radio<'a> {
    pub link: &'a Link,
    may_send: bool,
    pub receiver: Receiver,
    pub seats: Vec<Seat>,
    /// Whether its driver hands down frames without seeing whether the last has left.
    is_blind: bool,
    /// The frames that have been handed down, and do not compete for the medium yet.
    queue: VecDeque<Arc<[u8]>>,
    /// The frame that competes for the medium, and since when.
    pub waiting: Option<(u64, Arc<[u8]>)>,
    /// When the latest frame began and ended.
    pub sending_us: (u64, u64),
    /// When that frame, and the pause that a duty cycle puts after it, are over.
    gate_us: u64,
    /// The beacons before this have been counted already.
    pub counted_until_us: u64,
    /// `None` if the radio takes turns, or has the medium to itself.
    pub csma: Option<Csma>,
}

/// A stay that has begun.
#[derive(Clone, Copy)]
pub struct Seat {
    pub stay: Stay,
    /// The channel's place in the current party. A beam or a wire has none.
    pub channel: Option<usize>,
}

impl<'a> Radio<'a> {
    pub fn new(scenario: &Scenario, link: &'a Link, device: DeviceId, port: u64) -> Self {
        let senses = link.access == Access::Csma && is_contended(link);
        Self {
            link,
            may_send: link.may_send(device),
            receiver: Receiver::new(scenario.seed_for(device, "loss", port)),
            seats: Vec::new(),
            is_blind: link.hides_queue && scenario.is_honest(device),
            queue: VecDeque::new(),
            waiting: None,
            sending_us: (0, 0),
            gate_us: 0,
            counted_until_us: 0,
            csma: senses.then(|| Csma::new(scenario.seed_for(device, "backoff", port))),
        }
    }

    /// When the driver may next hand down a frame. Like the daemon, it waits until it sees that the last one has been
    /// sent. It cannot see the pause of a duty cycle, so the next frame waits that out in the queue.
    pub fn free_at_us(&self) -> u64 {
        match self.waiting {
            _ if !self.may_send => NEVER,
            _ if self.is_blind => 0,
            None if self.queue.is_empty() => self.sending_us.1.max(self.counted_until_us),
            _ => NEVER,
        }
    }

    /// Whether nobody can hear it, and each frame leaves when the device wants it to.
    pub fn is_alone_and_unhindered(&self) -> bool {
        self.seats.is_empty() && !self.is_blind && self.gate_us == self.sending_us.1
    }

    /// Takes a frame from the driver, or drops it if the queue is full.
    pub fn enqueue(&mut self, frame: &[u8]) {
        if self.queue.len() + usize::from(self.waiting.is_some()) < self.link.queue_frames.max(1) {
            self.queue.push_back(frame.into());
        }
    }

    /// When the head of the queue may begin to compete for the medium.
    pub fn loads_at_us(&self) -> u64 {
        if self.waiting.is_none() && !self.queue.is_empty() { self.gate_us } else { NEVER }
    }

    /// Lets the head of the queue compete, if it is time. Returns whether it now does.
    pub fn load(&mut self, now_us: u64) -> bool {
        let is_due = self.loads_at_us() <= now_us;
        if is_due {
            self.waiting = self.queue.pop_front().map(|frame| (now_us, frame));
        }
        is_due
    }

    /// When carrier sense would let the next frame go.
    pub fn goes_at_us(&self) -> u64 {
        self.csma.as_ref().map_or(NEVER, Csma::goes_at_us)
    }

    /// Puts the waiting frame on the air.
    pub fn start_sending(&mut self, now_us: u64) -> Option<Arc<[u8]>> {
        let (_, frame) = self.waiting.take()?;
        self.sending_us = (now_us, now_us + self.link.airtime_us(frame.len()));
        self.gate_us = now_us + self.link.spacing_us(frame.len());
        self.csma.iter_mut().for_each(Csma::go);
        Some(frame)
    }
}
