//! One port of a simulated device, which is a radio or one end of a wire, with the frames that wait in it.

use std::collections::VecDeque;
use std::sync::Arc;

use driftcast_core::MAX_QUEUED_FRAMES;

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
    /// Frames that are not yet on the air, oldest first.
    pub queue: VecDeque<Arc<[u8]>>,
    /// Since when the first of them has been competing for the medium.
    pub contending_since_us: Option<u64>,
    /// When the latest frame began and ended.
    pub sending_us: (u64, u64),
    /// When the duty cycle lets the next frame compete.
    gate_us: u64,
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
            queue: VecDeque::new(),
            contending_since_us: None,
            sending_us: (0, 0),
            gate_us: 0,
            csma: senses.then(|| Csma::new(scenario.seed_for(device, "backoff", port))),
        }
    }

    /// When the driver would next hand down a frame. Like the daemon, it counts those that wait or are on the air.
    pub fn has_room_at_us(&self) -> u64 {
        match self.queue.len() {
            waiting if !self.may_send || waiting >= self.link.queue_frames.min(MAX_QUEUED_FRAMES) => NEVER,
            waiting if waiting + 1 == MAX_QUEUED_FRAMES => self.sending_us.1,
            _ => 0,
        }
    }

    /// When a frame will next begin to compete for the medium.
    pub fn contends_at_us(&self) -> u64 {
        if self.queue.is_empty() || self.contending_since_us.is_some() { NEVER } else { self.gate_us }
    }

    /// When carrier sense would let the next frame go.
    pub fn goes_at_us(&self) -> u64 {
        self.csma.as_ref().map_or(NEVER, Csma::goes_at_us)
    }

    /// Puts the oldest frame on the air.
    pub fn start_sending(&mut self, now_us: u64) -> Option<Arc<[u8]>> {
        let frame = self.queue.pop_front()?;
        self.contending_since_us = None;
        self.sending_us = (now_us, now_us + self.link.airtime_us(frame.len()));
        self.gate_us = now_us + self.link.spacing_us(frame.len());
        self.csma.iter_mut().for_each(Csma::go);
        Some(frame)
    }
}
