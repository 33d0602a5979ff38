//! The link model that the simulator and the real fleet share: airtime, bursts of loss and the intake cap.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use crate::scenario::{DeviceId, SECOND_US};

/// Under carrier sense a sender waits for this much silence, and then for fewer than so many slots of this length.
/// They are 802.11p's values for best-effort traffic.
pub const AIFS_US: u64 = 110;
pub const CONTENTION_SLOTS: u64 = 16;
pub const SLOT_US: u64 = 13;
/// The least and the most that a duty cycle puts between the starts of two frames, as in ETSI TS 102 687.
const MIN_GATE_US: u64 = 25_000;
const MAX_GATE_US: u64 = SECOND_US;

/// How the senders in a channel share it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Access {
    /// They take equal turns, and nothing collides.
    #[default]
    Turns,
    /// They listen before they send, and frames that overlap at a receiver are lost there.
    Csma,
}

/// One `[links.NAME]` table, checked.
#[derive(Clone, Debug, Default)]
pub struct Link {
    pub name: String,
    pub rate_bps: u64,
    pub mtu: usize,
    pub frame_overhead: usize,
    pub latency_us: u64,
    pub loss: f64,
    pub loss_burst: f64,
    /// `None` lets everyone send.
    pub senders: Option<BTreeSet<DeviceId>>,
    /// `false` makes point-to-point wires.
    pub shared: bool,
    pub access: Access,
    /// How many frames can wait in a sender's radio, and whether the sender is kept from seeing them.
    pub queue_frames: usize,
    pub hides_queue: bool,
    /// The share of the time for which a station may send.
    pub duty_cycle: Option<f64>,
    /// The rate that devices are configured with.
    pub told_rate_bps: u64,
    /// The most that each device may spend on the link in any 24 hours.
    pub budget_bytes_per_day: Option<u64>,
}

impl Link {
    /// How long a frame occupies its channels. Rounded up, so that no channel carries more than its rate.
    pub fn airtime_us(&self, frame_len: usize) -> u64 {
        ((frame_len + self.frame_overhead) as u64 * 8 * SECOND_US).div_ceil(self.rate_bps).max(1)
    }

    /// The least time from the start of a frame to the start of its sender's next.
    pub fn spacing_us(&self, frame_len: usize) -> u64 {
        let airtime_us = self.airtime_us(frame_len);
        let gate_us = |share: f64| ((airtime_us as f64 / share).ceil() as u64).clamp(MIN_GATE_US, MAX_GATE_US);
        self.duty_cycle.map_or(0, gate_us).max(airtime_us)
    }

    pub fn may_send(&self, device: DeviceId) -> bool {
        self.senders.as_ref().is_none_or(|senders| senders.contains(&device))
    }
}

/// A frame that was on the air wholly within a contact between its sender and a receiver.
#[derive(Clone, Copy, Debug)]
pub struct Passage {
    /// When that contact began.
    pub contact_start_us: u64,
    /// When the frame's last bit left the sender.
    pub end_us: u64,
    pub len: usize,
    /// The share of frames that this receiver loses in this channel.
    pub loss: f64,
}

/// The receiving half of one radio or wire. Show it frames in the order in which they end.
#[derive(Clone, Debug)]
pub struct Receiver {
    rng: fastrand::Rng,
    lost_last: bool,
    /// The time up to which the radio's intake is spent.
    spent_until_us: u64,
}

impl Receiver {
    pub fn new(seed: u64) -> Self {
        Self { rng: fastrand::Rng::with_seed(seed), lost_last: false, spent_until_us: 0 }
    }

    /// Whether the frame gets through.
    pub fn admits(&mut self, link: &Link, passage: Passage) -> bool {
        !self.loses(passage.loss, link.loss_burst) && self.has_room(link, passage)
    }

    /// Gilbert's two states: every frame is lost in one, and none in the other.
    pub fn loses(&mut self, loss: f64, burst: f64) -> bool {
        let chance = if burst <= 1.0 || loss <= 0.0 || loss >= 1.0 {
            loss
        } else {
            // A high loss cannot come in short runs, so then the runs give way and the share holds.
            let recover = (1.0 / burst).min((1.0 - loss) / loss);
            if self.lost_last { 1.0 - recover } else { recover * loss / (1.0 - loss) }
        };
        self.lost_last = self.rng.f64() < chance;
        self.lost_last
    }

    /// Each frame must fit into contact time that no other frame has used. One spare frame's time may be saved up,
    /// so two channels that are nearly idle do not collide.
    fn has_room(&mut self, link: &Link, passage: Passage) -> bool {
        let earliest_us = passage.end_us.saturating_sub(2 * link.airtime_us(link.mtu)).max(passage.contact_start_us);
        let until_us = self.spent_until_us.max(earliest_us) + link.airtime_us(passage.len);
        let fits = until_us <= passage.end_us;
        if fits {
            self.spent_until_us = until_us;
        }
        fits
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn link(loss_burst: f64) -> Link {
        Link { rate_bps: 8_000_000, mtu: 940, frame_overhead: 60, loss_burst, ..Link::default() }
    }

    #[test]
    fn losses_have_the_stated_share_and_run_length() {
        for (loss, burst, run) in [(0.2, 1.0, 1.25), (0.2, 4.0, 4.0), (0.35, 8.0, 8.0), (0.9, 2.0, 9.0)] {
            let mut receiver = Receiver::new(1);
            let lost: Vec<bool> = (0..400_000).map(|_| receiver.loses(loss, burst)).collect();
            let losses = lost.iter().filter(|&&lost| lost).count() as f64;
            let runs = lost.windows(2).filter(|pair| pair[1] && !pair[0]).count() as f64;
            assert!((losses / 400_000.0 - loss).abs() < 0.01, "share {losses} at {loss}, {burst}");
            assert!((losses / runs / run - 1.0).abs() < 0.03, "runs of {} at {loss}, {burst}", losses / runs);
        }
    }

    #[test]
    fn a_radio_takes_in_one_full_channel_and_no_more() {
        for channels in 1..=3 {
            let (link, mut receiver) = (link(1.0), Receiver::new(1));
            let ends = (1..=1000).flat_map(|frame| (0..channels).map(move |channel| frame * 1000 + channel * 300));
            let passages = ends.map(|end_us| Passage { contact_start_us: 0, end_us, len: 940, loss: 0.0 });
            assert_eq!(passages.filter(|&passage| receiver.admits(&link, passage)).count(), 1000);
        }
    }
}
