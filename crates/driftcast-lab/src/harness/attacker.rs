//! A hostile device whose table has no ratio. It competes for airtime like any other, within its table's `airtime`.

use std::sync::Arc;

use super::{Learner, Setup};
use crate::hostile::{self, Hostile};
use crate::scenario::{DeviceId, SECOND_US};
use crate::schedule::Itinerary;

/// How long it waits after finding that it has nothing to send.
const PATIENCE_US: u64 = 20_000;
/// For how long it can save up airtime that it has not used.
const SAVING_US: u64 = SECOND_US;

pub struct Attacker {
    setup: Arc<Setup>,
    learner: Learner,
    radios: Vec<Radio>,
}

struct Radio {
    /// One for each table that names the device. They take turns.
    senders: Vec<Sender>,
    link: usize,
}

struct Sender {
    hostile: Box<dyn Hostile>,
    airtime: f64,
    /// When the airtime that it has used will have been earned.
    free_at_us: u64,
}

impl Sender {
    fn send_at_us(&self) -> u64 {
        self.free_at_us.max(self.hostile.send_at_us())
    }
}

impl Attacker {
    pub fn new(setup: Arc<Setup>, id: DeviceId, itinerary: &Itinerary) -> Self {
        let scenario = &setup.scenario;
        let tables = scenario.hostile_tables(id).iter().map(|&table| (table, &scenario.spec.hostile[table]));
        let radios = itinerary.ports.iter().zip(0..).map(|(port, number)| {
            let (mtu, seed) = (scenario.links[port.link].mtu, scenario.seed_for(id, "attack", number));
            let on_air = tables.clone().filter(|(_, table)| table.ratio.is_none());
            let senders = on_air.map(|(number, table)| Sender {
                hostile: hostile::spawn_for(table, mtu, seed ^ number as u64),
                airtime: table.airtime.unwrap_or(1.0),
                free_at_us: 0,
            });
            Radio { senders: senders.collect(), link: port.link }
        });
        Self { radios: radios.collect(), learner: setup.knowledge.learner(0), setup }
    }

    pub fn overhear(&mut self, now_us: u64, port: usize, frame: &[u8]) {
        self.radios[port].senders.iter_mut().for_each(|sender| sender.hostile.overhear(now_us, frame));
    }

    pub fn send_at_us(&self, port: usize) -> u64 {
        self.radios[port].senders.iter().map(Sender::send_at_us).min().unwrap_or(super::NEVER)
    }

    /// Puts a frame into `out`, and says whether there was one.
    pub fn poll_frame(&mut self, now_us: u64, port: usize, out: &mut Vec<u8>) -> bool {
        out.clear();
        let radio = &mut self.radios[port];
        let Some(place) = radio.senders.iter().position(|sender| sender.send_at_us() <= now_us) else { return false };
        let sender = &mut radio.senders[place];
        *out = sender.hostile.frame(now_us, self.learner.arsenal(&self.setup.knowledge, now_us), out).to_vec();
        let cost_us = (self.setup.scenario.links[radio.link].airtime_us(out.len()) as f64 / sender.airtime) as u64;
        let paid_us = sender.free_at_us.max(now_us.saturating_sub(SAVING_US)).saturating_add(cost_us);
        sender.free_at_us = if out.is_empty() { now_us + PATIENCE_US } else { paid_us };
        radio.senders.rotate_left(place + 1);
        !out.is_empty()
    }
}
