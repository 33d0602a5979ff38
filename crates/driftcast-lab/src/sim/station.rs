//! What the simulated air needs from whatever stands behind a radio.

use anyhow::Result;

use crate::harness::Attacker;
pub use crate::harness::NEVER;
use crate::record::Event;

/// An honest device or a hostile sender. Times are scenario microseconds, and never go backward.
pub trait Station: Send {
    /// When [`Self::run_due`] is next needed.
    fn due_us(&self) -> u64 {
        NEVER
    }

    fn run_due(&mut self, _now_us: u64) -> Result<()> {
        Ok(())
    }

    fn receive(&mut self, now_us: u64, port: usize, frame: &[u8], from_hostile: bool);

    /// When [`Self::poll_frame`] is next worth calling.
    fn send_at_us(&self, port: usize) -> u64;

    /// Puts a frame into `out`, which is empty, or leaves it so.
    fn poll_frame(&mut self, now_us: u64, port: usize, out: &mut Vec<u8>);

    /// Notes that a frame went on the air.
    fn sent(&mut self, _now_us: u64, _port: usize, _frame: &[u8]) {}

    /// See [`Device::count_beacons`](crate::harness::Device::count_beacons).
    fn count_beacons(&mut self, _now_us: u64, _port: usize, _frame: &[u8], _heard_at_us: u64) -> Option<u64> {
        None
    }

    /// The station's part of the record.
    fn end(&mut self, _now_us: u64) -> Vec<Event> {
        Vec::new()
    }
}

impl Station for Attacker {
    fn receive(&mut self, now_us: u64, port: usize, frame: &[u8], from_hostile: bool) {
        if !from_hostile {
            self.overhear(now_us, port, frame);
        }
    }

    fn send_at_us(&self, port: usize) -> u64 {
        self.send_at_us(port)
    }

    fn poll_frame(&mut self, now_us: u64, port: usize, out: &mut Vec<u8>) {
        self.poll_frame(now_us, port, out);
    }
}
