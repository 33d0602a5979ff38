//! Which of the devices that have heard a bulk payload go by should send it on.
//!
//! They all have it at about the same time, and one that is picked by chance takes it half a radio range further. So
//! each counts the neighbours that still lack most of it. The more it counts, the sooner it volunteers and the lower a
//! label it draws, as in the greedy choice of a dominating set. A liar can only raise the count.

use std::ops::Range;

use super::group::Group;
use crate::Uptime;
use crate::node::link::tuning::{MOST_BELIEVED, PARTIAL_LABEL, SHARED_REQUEST_BYTES, Timing};
use crate::payload::{PayloadId, PayloadSpec};

/// A neighbour is *needy* if it asks for more than one part in this many. Those that are being served pass below that
/// well before they finish.
const NEEDY_PARTS: u64 = 3;
/// A device without needy neighbours waits for this share of the airtime that it has heard.
const LONGEST_WAIT: f64 = 0.15;
/// Symbols that take less than one part in this many of the air add nothing to that airtime.
const TRICKLE_PARTS: u64 = 4;
/// A frame of another payload takes this many frames from the airtime that was heard, so the count soon passes to the
/// payload that is flowing.
const RIVAL_FRAMES: u64 = 8;
/// A device draws its label from a range of this many.
const RANK_LABELS: u8 = 6;
/// That range is lower by this much times the square root of the number of needy neighbours, since askers choose low
/// labels.
const RANK_STEP: f64 = 7.0;

#[derive(Default)]
pub struct Frontier {
    needy: Group,
    /// The payload that has lately been heard, for how much airtime, and until when.
    id: PayloadId,
    heard_us: u64,
    heard_at: Uptime,
}

/// A device's place among those that could send a payload on.
#[derive(Clone)]
pub struct Rank {
    pub volunteers_at: Uptime,
    pub labels: Range<u8>,
}

impl Frontier {
    /// The neighbour with this nonce has asked for `bytes` of a bulk payload.
    pub fn hear_request(&mut self, now: Uptime, nonce: [u8; 2], bytes: u64, spec: &PayloadSpec, timing: &Timing) {
        if NEEDY_PARTS * bytes > spec.len.min(SHARED_REQUEST_BYTES as u64) {
            self.needy.hear(now, timing.longest_deadline_us(), nonce);
        } else {
            self.forget(nonce);
        }
    }

    /// The neighbour with this nonce lacks nothing.
    pub fn forget(&mut self, nonce: [u8; 2]) {
        self.needy.forget(nonce);
    }

    /// Takes another sender's symbols of a bulk payload, which were genuine and new.
    pub fn hear_symbols(&mut self, now: Uptime, spec: &PayloadSpec, len: usize, timing: &Timing) {
        let [airtime_us, whole_us] = [len, spec.len as usize].map(|len| timing.config.airtime_us(len));
        let heard_us = self.heard_us.saturating_sub(now.since(self.heard_at) / TRICKLE_PARTS);
        (self.id, self.heard_us) = match heard_us.checked_sub(RIVAL_FRAMES * airtime_us) {
            Some(left_us) if spec.id != self.id => (self.id, left_us),
            _ => (spec.id, (heard_us + airtime_us).min(whole_us)),
        };
        self.heard_at = now;
    }

    /// `None` if the payload has not gone by, or if there seem to be so many `others` that a liar may have made them up.
    pub fn rank(&self, id: PayloadId, others: u32) -> Option<Rank> {
        (id == self.id && others <= MOST_BELIEVED).then(|| {
            let needy = f64::from(self.needy.others());
            // A device at the very edge has the needy on one side, which is half of its neighbours.
            let wait = LONGEST_WAIT * (1.0 - 2.0 * needy / f64::from(others.max(1))).max(0.0);
            let lowest = (f64::from(PARTIAL_LABEL - RANK_LABELS) - RANK_STEP * needy.sqrt()) as u8;
            Rank {
                volunteers_at: self.heard_at + (self.heard_us as f64 * wait) as u64,
                labels: lowest..lowest + RANK_LABELS,
            }
        })
    }
}
