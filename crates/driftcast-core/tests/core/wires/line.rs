//! A gateway and a truck on one wire, with the delay, loss, contacts and budgets of a real one.

use std::collections::VecDeque;

use driftcast_core::budget::{Meter, Saved};
use driftcast_core::node::{LinkConfig, LinkKind, Path, Traffic};
use driftcast_core::storage::Storage;

use crate::rig::*;

pub const GATEWAY: usize = 0;
pub const TRUCK: usize = 1;

pub fn wire(rate_bps: u64, mtu: usize) -> LinkConfig {
    LinkConfig { kind: LinkKind::Wire, rate_bps, mtu, frame_overhead: 28 }
}

pub struct Line {
    pub ends: [Device; 2],
    pub meters: [Option<Meter>; 2],
    pub config: LinkConfig,
    pub round_trip_us: u64,
    /// With headers, whether or not they arrived.
    pub sent_bytes: [u64; 2],
    /// The share of frames that are lost.
    pub loss: f64,
    dice: fastrand::Rng,
    /// What is on its way to each end.
    coming: [VecDeque<(u64, Vec<u8>)>; 2],
}

impl Line {
    pub fn new(signer: &Signer, seed: u64, config: LinkConfig, round_trip_us: u64) -> Self {
        let ends = [0, 1].map(|end| Device::new(signer, 2 * seed + end, config));
        let (meters, sent_bytes, coming) = Default::default();
        let mut line = Self {
            ends,
            meters,
            config,
            round_trip_us,
            sent_bytes,
            loss: 0.0,
            dice: fastrand::Rng::with_seed(seed),
            coming,
        };
        line.part();
        line
    }

    pub fn give(&mut self, end: usize, published: &Published) {
        let device = &mut self.ends[end];
        device.node.import(device.now, published.parcel());
        device.work();
    }

    pub fn meter(&mut self, end: usize, bytes_per_day: u64) -> &mut Meter {
        let frame_bytes = self.config.mtu + self.config.frame_overhead;
        self.meters[end].insert(Meter::new(bytes_per_day, frame_bytes, Saved::default(), self.ends[end].now))
    }

    /// Gives an end a budget whose general bucket is so deep in debt that it will not refill for hours.
    pub fn spend(&mut self, end: usize, bytes_per_day: u64) {
        self.meter(end, bytes_per_day).receive(bytes_per_day as usize / 2, Traffic::Ordinary);
    }

    pub fn reserve_bytes(&self, end: usize) -> u64 {
        self.meters[end].as_ref().unwrap().allowance().urgent_bytes
    }

    /// Begins a contact.
    pub fn meet(&mut self) {
        self.part();
        for device in &mut self.ends {
            device.link = device.node.add_link(device.now, self.config);
            device.node.measure(device.link, Path { round_trip_us: Some(self.round_trip_us), ..Path::default() });
        }
    }

    /// Ends a contact, and loses what was on its way.
    pub fn part(&mut self) {
        self.ends.iter_mut().for_each(|device| device.node.remove_link(device.link));
        self.coming = Default::default();
    }

    pub fn airtime_us(&self, len: usize) -> u64 {
        (len + self.config.frame_overhead) as u64 * 8 * SECOND / self.config.rate_bps
    }

    /// Runs until the truck has them all, or for `micros`. Returns whether it has.
    pub fn deliver(&mut self, all: &[Published], micros: u64) -> bool {
        let (end_us, mut changes) = (self.now_us() + micros, None);
        while self.now_us() < end_us {
            let now_changes = Some(self.ends[TRUCK].files().changes);
            if std::mem::replace(&mut changes, now_changes) != now_changes && self.has_all(all) {
                break;
            }
            self.step(end_us);
        }
        self.has_all(all)
    }

    /// Runs for `micros`, and returns the bytes that both ends sent.
    pub fn run(&mut self, micros: u64) -> u64 {
        let (end_us, before) = (self.now_us() + micros, self.sent_bytes.iter().sum::<u64>());
        while self.now_us() < end_us {
            self.step(end_us);
        }
        self.sent_bytes.iter().sum::<u64>() - before
    }

    /// Whether the truck has the release, or the gateway's later one.
    pub fn has(&self, published: &Published) -> bool {
        let (truck, release) = (&self.ends[TRUCK], &published.release);
        let is_later = truck.files().active.get(&release.class).is_some_and(|it| it.0.version > release.version);
        let [given, held] = self.ends.each_ref().map(|end| end.disk.read_active(&release.class).ok());
        truck.has(published) || (is_later && held.is_some() && held == given)
    }

    fn has_all(&self, all: &[Published]) -> bool {
        all.iter().all(|published| self.has(published))
    }

    fn now_us(&self) -> u64 {
        self.ends[GATEWAY].now.uptime.0
    }

    fn step(&mut self, end_us: u64) {
        [GATEWAY, TRUCK].into_iter().for_each(|end| self.take_turn(end));
        let sends = self.ends.iter().filter_map(|device| Some(device.node.send_at(device.link)?.0));
        let arrivals = self.coming.iter().filter_map(|frames| Some(frames.front()?.0));
        let step_us = sends.chain(arrivals).fold(end_us, u64::min).saturating_sub(self.now_us()).clamp(100, SECOND);
        self.ends.iter_mut().for_each(|device| device.pass(step_us));
    }

    fn take_turn(&mut self, end: usize) {
        let (now_us, overhead, mut frame) = (self.now_us(), self.config.frame_overhead, Vec::new());
        self.allow(end);
        while let Some((_, frame)) = self.coming[end].pop_front_if(|(at_us, _)| *at_us <= now_us) {
            let device = &mut self.ends[end];
            let traffic = device.node.receive(device.now, device.link, &frame);
            device.work();
            self.meters[end].iter_mut().for_each(|meter| meter.receive(frame.len() + overhead, traffic));
            self.allow(end);
        }
        while let device = &mut self.ends[end]
            && let Some(traffic) = device.node.poll_frame(device.now, device.link, &mut frame)
        {
            assert!(frame.len() <= self.config.mtu);
            assert!(self.meters[end].as_mut().is_none_or(|meter| meter.send(frame.len() + overhead, traffic)));
            self.sent_bytes[end] += (frame.len() + overhead) as u64;
            if self.dice.f64() >= self.loss {
                let at_us = now_us + self.airtime_us(frame.len()) + self.round_trip_us / 2;
                self.coming[1 - end].push_back((at_us, frame.clone()));
            }
            self.allow(end);
        }
        self.ends[end].work();
    }

    fn allow(&mut self, end: usize) {
        let (device, Some(meter)) = (&mut self.ends[end], &mut self.meters[end]) else { return };
        meter.advance(device.now);
        meter.follow(&device.node);
        device.node.allow(device.link, meter.allowance());
    }
}
