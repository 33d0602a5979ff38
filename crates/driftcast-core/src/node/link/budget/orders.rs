//! What a wire with a budget may ask for. It pays for what it receives, so its requests share one allowance with each
//! other, and with the answers to earlier ones that are still on their way.

use std::collections::BTreeMap;

use crate::Uptime;
use crate::node::link::config::Need;
use crate::node::link::tuning::Timing;
use crate::node::link::{Allowance, Traffic};
use crate::payload::PayloadId;

/// What has been asked for, and has not come.
#[derive(Default)]
pub struct Orders(BTreeMap<PayloadId, Order>);

#[derive(Default)]
struct Order {
    /// By the last report.
    synopsis_bytes: u64,
    /// By any report, and until when that may come. The next report takes a request back, but not what has been sent.
    coming_bytes: u64,
    coming_until: Uptime,
}

/// A payload that a report could ask for.
pub struct Wish {
    pub id: PayloadId,
    pub need: Need,
    /// What the frames for that would cost.
    pub cost_bytes: u64,
    pub traffic: Traffic,
    /// Whether it is ordinary, and the allowance cannot finish it.
    pub is_long: bool,
    /// False if it seems to be withheld. It is then asked for a frame at a time, and keeps nothing from the others.
    pub is_hopeful: bool,
    /// Whether it is urgent and has yet to bring anything. It then gets a frame even if others have taken the allowance.
    pub is_untested: bool,
}

impl Order {
    fn coming_bytes(&self, now: Uptime) -> u64 {
        if now < self.coming_until { self.coming_bytes } else { 0 }
    }

    fn stand_at(&mut self, bytes: u64, now: Uptime, timing: &Timing) {
        self.synopsis_bytes = bytes;
        if bytes >= self.coming_bytes(now) {
            (self.coming_bytes, self.coming_until) = (bytes, now + timing.answer_us());
        }
    }
}

impl Orders {
    pub fn note_arrival(&mut self, id: PayloadId, bytes: u64, now: Uptime, timing: &Timing) {
        if let Some(order) = self.0.get_mut(&id) {
            order.coming_bytes = order.coming_bytes.saturating_sub(bytes);
            order.stand_at(order.synopsis_bytes.saturating_sub(bytes), now, timing);
        }
    }

    /// The bytes that one report may ask for of each wish. The first have the first call on the allowance.
    pub fn place(
        &mut self,
        wishes: &[Wish],
        allowance: Allowance,
        now: Uptime,
        timing: &Timing,
    ) -> BTreeMap<PayloadId, u64> {
        let frame_bytes = (timing.config.mtu + timing.config.frame_overhead) as u64;
        self.0.retain(|_, order| order.coming_bytes(now) > 0);
        self.0.values_mut().for_each(|order| order.synopsis_bytes = 0);
        let (mut placed, mut allotted_bytes) = (BTreeMap::new(), 0);
        // The urgent ones so far, each with what had been allotted up to and including it.
        let mut ahead: Vec<(Need, u64)> = Vec::new();
        for wish in wishes {
            let own_bytes =
                if wish.is_long { allowance.long_bytes } else { allowance.for_need(wish.need).bytes(wish.traffic) };
            let probe_bytes = if own_bytes < frame_bytes { 0 } else { frame_bytes };
            if !wish.is_hopeful {
                placed.insert(wish.id, probe_bytes);
                continue;
            }
            let spares = ahead.iter().map(|&(shorter, until_bytes)| {
                allowance.spare_beside(shorter, wish.need, &timing.config).saturating_sub(allotted_bytes - until_bytes)
            });
            // One that is ahead may be withheld, so each report gets the others a little further.
            let spare_bytes = spares.min().unwrap_or(u64::MAX).max(frame_bytes);
            let others = self.0.iter().filter(|(id, _)| **id != wish.id);
            let coming_bytes = others.map(|(_, order)| order.coming_bytes(now)).sum();
            let most_bytes = own_bytes.saturating_sub(allotted_bytes).min(spare_bytes);
            let due_bytes = wish.cost_bytes.min(most_bytes);
            let bytes = due_bytes.min(own_bytes.saturating_sub(coming_bytes)) / frame_bytes * frame_bytes;
            self.0.entry(wish.id).or_default().stand_at(bytes, now, timing);
            placed.insert(wish.id, if wish.is_untested { bytes.max(probe_bytes) } else { bytes });
            allotted_bytes += due_bytes;
            ahead.extend((wish.traffic == Traffic::Urgent).then_some((wish.need, allotted_bytes)));
        }
        placed
    }
}
