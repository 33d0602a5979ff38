//! What a budget's file holds, and when it is written.

use serde::{Deserialize, Serialize};

use super::ledger::{DEPTHS, NEWS, OWN, POLLS, PROBES, RESERVE, REST, Ranks};
use super::time::EARLIEST_WALL_MS;
use super::{Hours, Meter};
use crate::node::Share;
use crate::{ClassId, Now, Version};

/// Spending is saved this share of the budget ahead, which is the most that a crash forfeits.
const SAVED_AHEAD: f64 = 0.01;
/// Polls, probes and urgent data are each saved ahead by at most this share of their claim, and by no more than they have
/// paid since the start.
const SMALL_SAVED_AHEAD: f64 = 0.05;
/// The releases that listed no hours refilled this share of the budget in a day.
const EARLIER_REFILL: f64 = 0.7;

/// A meter as it is kept across restarts.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Saved {
    /// When it was saved, if the wall clock had been set.
    pub wall_ms: Option<i64>,
    /// When it was saved, by a wall clock that has been seen days behind `wall_ms`. Either may be right, so time counts
    /// by both.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub behind_ms: Option<i64>,
    /// What is lacking of the claims of the rest, of polls, of the reserve with the device's own, and of news. A new budget
    /// thereby takes over the old one's spending.
    pub deficits: [i64; 4],
    /// The wrapping sum of the urgent versions that have already opened a share.
    pub urgent_versions: u64,
    /// What they have left of it is the second. Only earlier releases wrote a first, which is part of the reserve.
    #[serde(default, skip_serializing_if = "are_empty")]
    pub shares: [Share; 2],
    /// The highest of those versions, each with its class unless it is the roots'.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub highest: Vec<(Option<ClassId>, Version)>,
    /// What is lacking of the probes' claim.
    #[serde(default, skip_serializing_if = "is_zero")]
    pub probed_bytes: u64,
    /// What is lacking of the claim of the device's own revocations.
    #[serde(default, skip_serializing_if = "is_zero")]
    pub locked_deficit: u64,
    /// What each of the last 24 hours has carried. Earlier releases did not keep it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub hours: Option<Hours>,
    /// More of the first deficit. Only earlier releases wrote it.
    #[serde(default, skip_serializing_if = "is_zero")]
    pub owed_bytes: u64,
    /// The part of the last rank's debt that came from receiving more than it held. The refill pays this first.
    #[serde(default, skip_serializing_if = "is_zero")]
    pub overrun_bytes: u64,
    /// How much more than it has received a [mixed](super::Overdraft::Mixed) link has lately sent.
    #[serde(default, skip_serializing_if = "is_zero")]
    pub served_bytes: u64,
    /// The boot of the machine in which it was saved.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub boot_id: Option<u64>,
    /// That boot's uptime when it was saved.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub uptime_ms: Option<u64>,
    /// Whether it is ahead of the spending. Only earlier releases wrote it.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_ahead: bool,
}

impl Saved {
    /// The state to assume when the real one cannot be read: all is spent, but for a handshake and a small revocation.
    pub fn unknown(bytes_per_day: u64) -> Self {
        let bytes = |share: f64| share * bytes_per_day as f64;
        let deficits = [DEPTHS[REST], DEPTHS[POLLS] / 2.0, DEPTHS[RESERVE], DEPTHS[NEWS]].map(|it| bytes(it) as i64);
        let [probed_bytes, locked_deficit] = [DEPTHS[PROBES] * 2.0 / 3.0, 0.2 * DEPTHS[OWN]].map(|it| bytes(it) as u64);
        Self { deficits, probed_bytes, locked_deficit, ..Self::default() }
    }

    /// The state after ordinary spending of so many bytes, so many milliseconds before `wall_ms`, oldest first.
    pub fn after_spending(bytes_per_day: u64, wall_ms: i64, spending: impl IntoIterator<Item = (u64, u64)>) -> Self {
        let (mut meter, mut last_age_ms) = (Meter::new(bytes_per_day, 0, Self::default(), Now::default()), 0u64);
        for (age_ms, bytes) in spending.into_iter().chain([(0, 0)]) {
            meter.pass(last_age_ms.saturating_sub(age_ms) as i64, false);
            meter.pay(REST, bytes as f64);
            last_age_ms = age_ms;
        }
        Self { wall_ms: (wall_ms >= EARLIEST_WALL_MS).then_some(wall_ms), hours: None, ..meter.save() }
    }

    /// A state that lists no hours may have spent all that it could, unless the link has never been used.
    pub(super) fn hours_or_worst(&self, bytes_per_day: f64) -> Hours {
        let lacking_bytes = self.deficits.iter().map(|bytes| *bytes as f64).sum::<f64>();
        let worst = || Hours::at_worst((EARLIER_REFILL * bytes_per_day) as u64, lacking_bytes as u64);
        self.hours.clone().or_else(|| (*self != Self::default()).then(worst)).unwrap_or_default()
    }

    /// What each rank lacks.
    pub(super) fn deficits(&self, own_depth: f64) -> Ranks {
        let [rest, polls, reserves, news] = self.deficits.map(|bytes| bytes as f64);
        let own = own_depth.min(self.locked_deficit as f64);
        [own, polls, self.probed_bytes as f64, reserves - own, news, rest + self.owed_bytes as f64]
    }
}

impl Meter {
    /// Takes whether saves succeed. While they do not, each restart would find the same level again, so ordinary data
    /// has only what has come in since. So has a revocation that the reserve cannot finish.
    pub fn note_saving(&mut self, succeeds: bool) {
        if !succeeds && self.set_aside_bytes.is_none() {
            self.ledger.levels[REST] -= *self.set_aside_bytes.insert(self.ledger.levels[REST].max(0.0));
            self.pass(0, false);
        } else if let Some(bytes) = self.set_aside_bytes.take_if(|_| succeeds) {
            self.ledger.levels[REST] += bytes.min(self.ledger.deficit(REST));
            self.pass(0, false);
        }
    }

    /// What to write down now, if anything. It is ahead of the spending, and the next one comes when half of that
    /// lead is used, so the driver can write in the background.
    pub fn take_save(&mut self) -> Option<Saved> {
        // A debt of the last rank stops none of these.
        let (small, mut lead_bytes) = ([POLLS, PROBES, RESERVE], self.ledger.bytes_per_day * SAVED_AHEAD);
        let is_covered = |rank: usize| self.paid_bytes[rank] <= self.saved_to_bytes[rank];
        if self.ledger.unsaved_bytes < lead_bytes / 2.0 && small.into_iter().all(is_covered) {
            return None;
        }
        self.ledger.unsaved_bytes = 0.0;
        let mut ahead = self.clone();
        for rank in small {
            let bytes = self.paid_bytes[rank].min(SMALL_SAVED_AHEAD * self.ledger.depths[rank]);
            self.saved_to_bytes[rank] = self.paid_bytes[rank] + bytes / 2.0;
            // More would be a debt after a crash, which the next revocation's share would pay.
            let bytes = bytes.min(ahead.funds(rank)).max(0.0);
            ahead.pay(rank, bytes);
            lead_bytes -= bytes;
        }
        ahead.ledger.levels[REST] -= lead_bytes;
        ahead.ledger.history.spend(lead_bytes as u64);
        Some(ahead.save())
    }

    /// The exact state, for a clean stop.
    pub fn save(&self) -> Saved {
        let [own, polls, probes, reserve, news, rest] = std::array::from_fn(|rank| self.ledger.deficit(rank));
        let rest = (rest - self.set_aside_bytes.unwrap_or(0.0)).max(0.0);
        Saved {
            wall_ms: self.clocks.wall_ms,
            behind_ms: self.clocks.behind_ms,
            deficits: [rest, polls, own.ceil() + reserve, news].map(|bytes| bytes.ceil() as i64),
            urgent_versions: self.known.sum,
            shares: [Share::NONE, self.share],
            highest: self.known.to_save(),
            probed_bytes: probes.ceil() as u64,
            locked_deficit: own.ceil() as u64,
            hours: Some(self.ledger.history.to_save()),
            boot_id: self.clocks.boot_id,
            uptime_ms: self.clocks.boot_id.map(|_| self.clocks.counted_to.0 / 1_000),
            overrun_bytes: self.overrun_bytes.ceil() as u64,
            served_bytes: self.served_bytes as u64,
            ..Saved::default()
        }
    }
}

/// A file's checksum covers the state as it is written again, so a field that it lacks must stay out.
fn is_zero(bytes: &u64) -> bool {
    *bytes == 0
}

fn are_empty(shares: &[Share; 2]) -> bool {
    *shares == [Share::NONE; 2]
}
