//! How long one answer may be. It leaves the gateway in one burst, so long ones save the gateway work and may overflow a
//! short queue on the way.

use crate::node::LinkConfig;
use crate::wire::draw::Ask;

const FIRST_FRAMES: f64 = 10.0;
const LEAST_FRAMES: f64 = 2.0;
/// An answer that loses this many of its last frames has overflowed a queue. Later ones are then half as long as what came.
const OVERFLOW_FRAMES: f64 = 2.5;
/// Each full answer that does not lets them grow by so many frames: before any has overflowed, and after.
const GROWTH_FRAMES: [f64; 2] = [6.0, 0.125];
/// One answer takes at most this long at the guest's own rate.
const LONGEST_US: u64 = 200_000;

pub struct Bursts {
    bytes: f64,
    least_bytes: u64,
    most_bytes: u64,
    has_overflowed: bool,
}

impl Bursts {
    pub fn new(config: LinkConfig) -> Self {
        let frame_bytes = (config.mtu + config.frame_overhead) as f64;
        // The bytes here include proofs and headers.
        let most_bytes = config.bytes_in(LONGEST_US).min(Ask::MAX_BYTES as u64 * 9 / 8);
        let least_bytes = (LEAST_FRAMES * frame_bytes) as u64;
        Self { bytes: FIRST_FRAMES * frame_bytes, least_bytes, most_bytes, has_overflowed: false }
    }

    /// The length nearest to `bytes` that an answer may have.
    pub fn within(&self, bytes: u64) -> u64 {
        bytes.min(self.bytes as u64).min(self.most_bytes).max(self.least_bytes)
    }

    /// Takes an answer that began, and of whose end so much never came.
    pub fn judge(&mut self, asked_bytes: f64, lost_bytes: f64, frame_bytes: f64) {
        if lost_bytes >= OVERFLOW_FRAMES * frame_bytes {
            let bytes = ((asked_bytes - lost_bytes) / 2.0).min(self.bytes).max(self.least_bytes as f64);
            (self.bytes, self.has_overflowed) = (bytes, true);
        } else if asked_bytes + frame_bytes > self.bytes {
            self.bytes += frame_bytes * GROWTH_FRAMES[usize::from(self.has_overflowed)];
        }
    }
}
