//! How many datagrams of each kind some trucks have sent and got.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use driftcast::link::control::Control;
use driftcast_core::wire::draw::Draw;
use driftcast_core::wire::{self, Part};

const KINDS: [&str; 8] = ["acks", "polls", "asks", "other", "pushes", "symbols", "waits", "other"];
/// The place of those that have only symbols.
pub const SYMBOLS: usize = 5;

/// Those that go up are first.
pub type Counts = [u64; KINDS.len()];

#[derive(Default)]
pub struct Census([AtomicU64; KINDS.len()]);

/// The place of a datagram from a truck.
pub fn going_up(datagram: &[u8]) -> usize {
    match datagram[0] {
        _ if Draw::starts(datagram) => 2,
        0xF6 | 0xF7 => 0,
        0xF2 => 1,
        _ => 3,
    }
}

/// The place of a datagram from a gateway.
pub fn going_down(datagram: &[u8]) -> usize {
    match (Control::parse(datagram), wire::parts(datagram).find(|part| !matches!(part, Part::Skipped))) {
        (Some(Control::Push { .. }), _) => 4,
        (None, Some(Part::Branch { .. })) => SYMBOLS,
        (None, Some(Part::Draw(Draw::Wait { .. }))) => 6,
        _ => 7,
    }
}

impl Census {
    pub fn add(&self, counts: Counts) {
        self.0.iter().zip(counts).for_each(|(total, count)| _ = total.fetch_add(count, Relaxed));
    }

    pub fn counts(&self) -> Counts {
        self.0.each_ref().map(|total| total.load(Relaxed))
    }
}

/// The mean for each of the light trucks, and after a slash for each of the real nodes.
pub fn describe(counts: [Counts; 2], trucks: [u32; 2]) -> String {
    let each = |kind: usize, place: usize| counts[kind][place] as f64 / f64::from(trucks[kind]);
    let said =
        KINDS.iter().enumerate().map(|(place, name)| format!("{name} {:.1}/{:.1}", each(0, place), each(1, place)));
    Vec::from_iter(said).join(", ")
}
