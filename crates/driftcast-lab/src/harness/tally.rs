//! Counts one device's traffic, and turns it into the record's totals.

use std::collections::BTreeMap;

use driftcast_core::wire::Part;

use crate::link::Link;
use crate::record::Totals;
use crate::scenario::Scenario;
use crate::schedule::Port;

/// What a sent byte was spent on.
#[derive(Clone, Copy)]
enum Use {
    Offers,
    Wants,
    Statements,
    /// Tree nodes, and the headers of symbols.
    Proofs,
    Symbols,
}

const USE_NAMES: [&str; 5] = ["offers", "wants", "statements", "proofs", "symbols"];

#[derive(Clone, Default)]
struct Traffic {
    sent_frames: u64,
    sent_bytes: [u64; USE_NAMES.len()],
    received_bytes: u64,
}

pub(crate) struct Tally {
    /// By port.
    traffic: Vec<Traffic>,
    pub hostile_frames: u64,
}

impl Tally {
    pub fn new(ports: usize) -> Self {
        Self { traffic: vec![Traffic::default(); ports], hostile_frames: 0 }
    }

    pub fn received(&mut self, port: usize, frame: &[u8]) {
        self.traffic[port].received_bytes += frame.len() as u64;
    }

    pub fn sent(&mut self, port: usize, mut frame: &[u8], times: u64) {
        let traffic = &mut self.traffic[port];
        traffic.sent_frames += times;
        while !frame.is_empty() {
            let before = frame.len();
            let (purpose, symbol_bytes) = match Part::take(&mut frame) {
                Some(Part::Advert(_)) => (Use::Offers, 0),
                Some(Part::Request(_)) => (Use::Wants, 0),
                Some(Part::Head(_) | Part::Piece(_)) => (Use::Statements, 0),
                Some(Part::Branch { branch, .. }) if branch.has_symbols => (Use::Proofs, branch.content.len()),
                Some(Part::Shard(shard)) => (Use::Proofs, shard.shape.symbol_size()),
                Some(_) => (Use::Proofs, 0),
                None => {
                    frame = &[];
                    (Use::Proofs, 0)
                }
            };
            traffic.sent_bytes[purpose as usize] += times * (before - frame.len() - symbol_bytes) as u64;
            traffic.sent_bytes[Use::Symbols as usize] += times * symbol_bytes as u64;
        }
    }

    pub fn totals(&self, scenario: &Scenario, ports: &[Port]) -> Totals {
        let mut totals = Totals { hostile_frames: self.hostile_frames, ..Totals::default() };
        for (port, traffic) in ports.iter().zip(&self.traffic) {
            let Link { name: link, frame_overhead, .. } = &scenario.links[port.link];
            let mut by_use: BTreeMap<_, _> = USE_NAMES.into_iter().zip(traffic.sent_bytes).collect();
            by_use.insert("overhead", traffic.sent_frames * *frame_overhead as u64);
            totals.add(&Totals {
                sent_bytes: [(link.clone(), by_use.values().sum())].into(),
                received_bytes: [(link.clone(), traffic.received_bytes)].into(),
                extra: [
                    ("sent_frames".to_owned(), serde_json::json!({ link: traffic.sent_frames })),
                    ("sent_bytes_by_use".to_owned(), serde_json::json!({ link: by_use })),
                ]
                .into(),
                ..Totals::default()
            });
        }
        totals
    }
}
