//! A channel without loss, on which frames wait their turn and a driver polls only when its last frame has left.

use std::collections::VecDeque;

use driftcast_core::node::LinkConfig;
use driftcast_core::wire::{self, Part};

use super::liar::Liar;
use crate::rig::{Device, SECOND};

pub fn airtime_us(link: &LinkConfig, len: usize) -> u64 {
    ((len + link.frame_overhead) as u64 * 8 * SECOND).div_ceil(link.rate_bps)
}

/// A frame that an honest device has sent.
pub struct Sent {
    pub ended_us: u64,
    pub airtime_us: u64,
    pub is_symbols: bool,
}

pub struct Channel<'a> {
    link: LinkConfig,
    pub devices: Vec<Device>,
    liar: Liar<'a>,
    /// How many of the devices, from the first, hear the liar.
    pub liar_reach: usize,
    /// The frames that are waiting, with the place of their device or `None` for the liar. The first is on the air.
    queue: VecDeque<(Option<usize>, Vec<u8>)>,
    began_us: u64,
    pub now_us: u64,
    pub sent: Vec<Sent>,
}

impl<'a> Channel<'a> {
    pub fn new(link: LinkConfig, devices: Vec<Device>, liar: Liar<'a>) -> Self {
        let (queue, sent) = Default::default();
        Self { link, devices, liar, liar_reach: usize::MAX, queue, began_us: 0, now_us: 0, sent }
    }

    /// Runs until `is_done`, or for `most_us`.
    pub fn run(&mut self, most_us: u64, is_done: impl Fn(&[Device]) -> bool) {
        let until_us = self.now_us + most_us;
        while self.now_us < until_us && !is_done(&self.devices) {
            self.take_frames();
            let next_us = self.next_event_us().max(self.now_us + 1);
            self.devices.iter_mut().for_each(|device| device.pass(next_us - self.now_us));
            self.now_us = next_us;
            if self.ends_us().is_some_and(|ends_us| ends_us <= next_us) {
                self.deliver();
            }
        }
    }

    fn is_ready(&self, sender: Option<usize>) -> bool {
        self.queue.iter().all(|(waiting, _)| *waiting != sender)
    }

    fn ends_us(&self) -> Option<u64> {
        self.queue.front().map(|(_, frame)| self.began_us + airtime_us(&self.link, frame.len()))
    }

    fn take_frames(&mut self) {
        if self.queue.is_empty() {
            self.began_us = self.now_us;
        }
        if self.is_ready(None) && self.liar.due_us <= self.now_us {
            self.queue.push_back((None, self.liar.speak(self.now_us, &self.link)));
        }
        for place in 0..self.devices.len() {
            if self.is_ready(Some(place)) {
                self.queue.extend(self.devices[place].speak().map(|frame| (Some(place), frame)));
            }
        }
    }

    fn next_event_us(&self) -> u64 {
        let timers = self.devices.iter().enumerate().flat_map(|(place, device)| {
            [Some(device.node.wake_at()), device.node.send_at(device.link).filter(|_| self.is_ready(Some(place)))]
        });
        let lie_us = self.is_ready(None).then_some(self.liar.due_us);
        timers.flatten().map(|at| at.0).chain(lie_us).chain(self.ends_us()).min().unwrap()
    }

    fn deliver(&mut self) {
        let (sender, frame) = self.queue.pop_front().unwrap();
        self.began_us = self.now_us;
        let reach = if sender.is_some() { usize::MAX } else { self.liar_reach };
        let listeners = self.devices.iter_mut().enumerate().take(reach).filter(|(place, _)| Some(*place) != sender);
        listeners.for_each(|(_, device)| device.hear(&frame));
        if sender.is_some() {
            let is_symbols = wire::parts(&frame).any(|part| matches!(part, Part::Branch { .. }));
            self.sent.push(Sent { ended_us: self.now_us, airtime_us: airtime_us(&self.link, frame.len()), is_symbols });
            self.liar.hear(frame);
        }
    }
}
