//! Measures the rate of a medium from how long it takes to make room for the next frame.

use driftcast_core::Uptime;
use driftcast_core::node::Path;

/// The weight that a frame keeps with each later one.
const DECAY: f64 = 0.875;

/// Moving sums of the bytes that have left, and of the time for which the medium was full.
#[derive(Default)]
pub struct Drain {
    bytes: f64,
    full_us: f64,
    full_since: Option<Uptime>,
}

impl Drain {
    pub fn is_full(&self) -> bool {
        self.full_since.is_some()
    }

    /// Counts a frame that the medium has been handed.
    pub fn count(&mut self, bytes: usize) {
        (self.bytes, self.full_us) = (self.bytes * DECAY + bytes as f64, self.full_us * DECAY);
    }

    /// Notes whether the medium is full. When it has just made room, returns its rate, of at most `ceiling_bps`.
    pub fn note(&mut self, now: Uptime, is_full: bool, ceiling_bps: u64) -> Option<Path> {
        if is_full {
            self.full_since.get_or_insert(now);
            return None;
        }
        self.full_us += now.since(self.full_since.take()?) as f64;
        let rate_bps = (self.bytes * 8e6 / self.full_us) as u64;
        Some(Path { rate_bps: Some(rate_bps.clamp(1, ceiling_bps)), ..Path::default() })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_rate_is_that_at_which_room_is_made_and_never_above_the_ceiling() {
        let rate_after = |full_us: u64| {
            let mut drain = Drain::default();
            let frame = |start: u64| {
                drain.count(1_000);
                drain.note(Uptime(start * 1_000_000), true, 3_000_000);
                drain.note(Uptime(start * 1_000_000 + full_us), false, 3_000_000)?.rate_bps
            };
            (0..20).map(frame).last().flatten().unwrap()
        };
        assert!(rate_after(8_000).abs_diff(1_000_000) <= 1);
        assert_eq!(rate_after(0), 3_000_000);
    }
}
