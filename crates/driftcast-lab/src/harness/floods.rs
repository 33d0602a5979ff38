//! The frames of hostile tables that have a ratio. They take no airtime, so they are drawn where they land.
//!
//! Each victim has an attacker of its own for each table. It overhears all that the victim sends and receives, and
//! answers each genuine frame that the victim receives, and each second without one, with `ratio` frames.

use std::collections::VecDeque;

use super::{Learner, NEVER, Setup};
use crate::hostile::{self, Hostile};
use crate::scenario::{DeviceId, SECOND_US};
use crate::schedule::{Flood, Port};

pub(super) struct Floods {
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
    volley_at_us: u64,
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
                hostile: hostile::spawn(table.behaviour, mtu, seed),
                learner: setup.knowledge.learner(now_us),
                frame: Vec::new(),
                volley_at_us: now_us,
            });
        }
        self.attackers.retain(|attacker| attacker.flood.end_us > now_us);
        self.attackers.shrink_to_fit();
        self.reschedule();
    }

    pub fn overhear(&mut self, now_us: u64, port: usize, frame: &[u8]) {
        for attacker in self.attackers.iter_mut().filter(|attacker| usize::from(attacker.flood.port) == port) {
            attacker.hostile.overhear(now_us, frame);
        }
    }

    /// Delivers a volley from every attacker if `provoked` by a genuine frame, and otherwise from those that are due.
    pub fn volley(&mut self, setup: &Setup, now_us: u64, provoked: bool, mut deliver: impl FnMut(usize, &[u8])) {
        if self.attackers.is_empty() {
            return;
        }
        for attacker in self.attackers.iter_mut().filter(|attacker| provoked || attacker.volley_at_us <= now_us) {
            attacker.volley_at_us = now_us + SECOND_US;
            attacker.hostile.begin_volley(attacker.table_seed ^ now_us);
            let arsenal = attacker.learner.arsenal(&setup.knowledge, now_us);
            for _ in 0..attacker.ratio {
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
        let present = self.attackers.iter().map(|attacker| attacker.volley_at_us.min(attacker.flood.end_us));
        self.due_us = present.chain(self.ahead.front().map(|flood| flood.start_us)).min().unwrap_or(NEVER);
    }
}
