//! The frames of hostile tables that have a ratio. They take no airtime, so they are drawn where they land.
//!
//! Each victim has an attacker of its own for each table. It overhears all that the victim sends and receives, and
//! answers each genuine frame that the victim receives, and each second without one, with `ratio` frames. One that
//! picks its moments sends half of them at once, and saves the rest: to answer what the victim sends, and to fill the
//! silence until the next genuine frame.

use std::collections::VecDeque;

use super::{Learner, NEVER, Setup};
use crate::hostile::{self, Hostile};
use crate::scenario::{DeviceId, SECOND_US};
use crate::schedule::{Flood, Port};

/// The least time between two frames that an attacker has saved up, which bounds the simulator's work.
const MIN_GAP_US: u64 = 1000;

pub(crate) struct Floods {
    ahead: VecDeque<Flood>,
    attackers: Vec<Attacker>,
    due_us: u64,
}

struct Attacker {
    flood: Flood,
    ratio: u32,
    table_seed: u64,
    hostile: Box<dyn Hostile>,
    learner: Learner,
    frame: Vec<u8>,
    /// When it last earned frames.
    earned_at_us: Option<u64>,
    /// The frames that it has earned and not sent, when the next of them goes, and the time between them.
    saved: u32,
    spend_at_us: u64,
    gap_us: u64,
}

impl Floods {
    pub fn new(floods: &[Flood]) -> Self {
        Self { ahead: floods.iter().copied().collect(), attackers: Vec::new(), due_us: 0 }
    }

    pub fn due_us(&self) -> u64 {
        self.due_us
    }

    /// Sends away the attackers whose time is up, and brings in those whose time has come.
    pub fn come_and_go(&mut self, setup: &Setup, victim: DeviceId, ports: &[Port], now_us: u64) {
        let scenario = &setup.scenario;
        while let Some(flood) = self.ahead.pop_front_if(|flood| flood.start_us <= now_us) {
            let table = &scenario.spec.hostile[flood.table];
            let mtu = scenario.links[ports[usize::from(flood.port)].link].mtu;
            let seed = scenario.seed_for(victim, "flood", flood.start_us) ^ flood.table as u64;
            self.attackers.push(Attacker {
                flood,
                ratio: table.ratio.unwrap_or(1),
                table_seed: scenario.seed_for(DeviceId::ISSUER, "volley", flood.table as u64),
                hostile: hostile::spawn_for(table, mtu, seed),
                learner: setup.knowledge.learner(now_us),
                frame: Vec::new(),
                earned_at_us: None,
                saved: 0,
                spend_at_us: NEVER,
                gap_us: 0,
            });
        }
        self.attackers.retain(|attacker| attacker.flood.end_us > now_us);
        self.reschedule();
    }

    pub fn overhear(&mut self, now_us: u64, port: usize, frame: &[u8]) {
        for attacker in self.attackers.iter_mut().filter(|attacker| usize::from(attacker.flood.port) == port) {
            attacker.hostile.overhear(now_us, frame);
        }
    }

    /// Overhears a frame that the victim sends. An attacker that has saved frames up answers before anybody else can.
    pub fn overhear_victim(&mut self, now_us: u64, port: usize, frame: &[u8]) {
        self.overhear(now_us, port, frame);
        for attacker in self.attackers.iter_mut().filter(|attacker| attacker.saved > 0) {
            attacker.spend_at_us = attacker.spend_at_us.min(now_us + 1);
            self.due_us = self.due_us.min(attacker.spend_at_us);
        }
    }

    /// Delivers a volley from every attacker if `provoked` by a genuine frame, and otherwise the frames that are due.
    pub fn volley(&mut self, setup: &Setup, now_us: u64, provoked: bool, mut deliver: impl FnMut(usize, &[u8])) {
        if self.attackers.is_empty() {
            return;
        }
        for attacker in &mut self.attackers {
            let count = attacker.take_frames(now_us, provoked);
            let arsenal = attacker.learner.arsenal(&setup.knowledge, now_us);
            for _ in 0..count {
                attacker.frame.clear();
                let frame = attacker.hostile.frame(now_us, arsenal, &mut attacker.frame);
                if !frame.is_empty() {
                    deliver(attacker.flood.port.into(), frame);
                }
            }
        }
        self.reschedule();
    }

    fn reschedule(&mut self) {
        let present = self
            .attackers
            .iter()
            .map(|attacker| attacker.earns_at_us().min(attacker.spend_at_us).min(attacker.flood.end_us));
        self.due_us = present.chain(self.ahead.front().map(|flood| flood.start_us)).min().unwrap_or(NEVER);
    }
}

impl Attacker {
    /// When it next earns frames, if no genuine one comes.
    fn earns_at_us(&self) -> u64 {
        self.earned_at_us.map_or(0, |at_us| at_us + SECOND_US)
    }

    /// How many frames it sends now.
    fn take_frames(&mut self, now_us: u64, provoked: bool) -> u32 {
        let mut count = 0;
        if provoked || self.earns_at_us() <= now_us {
            self.hostile.begin_volley(self.table_seed ^ now_us);
            let keeps = if self.hostile.picks_its_moments() { self.ratio / 2 } else { 0 };
            count = std::mem::replace(&mut self.saved, keeps) + self.ratio - keeps;
            // It expects the next silence to be as long as the last.
            let silence_us = self.earned_at_us.replace(now_us).map_or(SECOND_US, |at_us| now_us - at_us);
            self.gap_us = (silence_us / u64::from(keeps + 1)).max(MIN_GAP_US);
        } else if self.spend_at_us <= now_us {
            (count, self.saved) = (1, self.saved - 1);
        }
        if count > 0 {
            self.spend_at_us = if self.saved > 0 { now_us + self.gap_us } else { NEVER };
        }
        count
    }
}
