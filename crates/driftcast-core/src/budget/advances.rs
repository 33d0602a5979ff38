//! An *advance* fills a bucket ahead of its refill, so that the device's own revocations and small changes need not wait.
//! A change is small if the general bucket could hold what is lacking of it.
//!
//! An advance comes out of the room that the last 24 hours leave, and for a day after it so does the refill.

use super::{ANY, GENERAL, Meter, OVERDRAWN_FRAMES, RESERVE, SHORT_SHARE};
use crate::node::Node;

/// No advance takes this share of the refill, which upkeep and the reserves may need.
const SURE_REFILL_SHARE: f64 = 0.3;
/// A revocation needs this many frames beside its bytes, since it is asked for in whole frames and with a spare symbol.
pub const SPARE_FRAMES: f64 = 3.0;
/// A new root may be followed by this many frames, with the next roots or the releases that it has signed again.
const KEYS_FRAMES: f64 = 4.0;

#[derive(Clone, Debug, Default)]
pub struct Advances {
    are_made: bool,
    /// What the device lacks of small changes. Long payloads leave it in the general bucket.
    pub lacked_bytes: f64,
    /// The advances that unused refill has yet to make up for.
    pub owed_bytes: f64,
    /// Whether the last run crashed, and nothing has yet been done about what that forfeited.
    pub follows_crash: bool,
    /// See [`Node::own_routine_versions`]. It shows a change that came too fast to be seen lacking.
    routine_versions: Option<u64>,
    /// The epoch of the device's keys.
    epoch: Option<u32>,
}

impl Meter {
    /// Lets the meter make advances. Call it for a link by which the device fetches, and pays for what it receives.
    pub fn allow_advances(&mut self) {
        self.advances.are_made = true;
    }

    pub(super) fn follow_changes(&mut self, node: &Node) {
        if !self.advances.are_made || node.is_issuers() {
            return;
        }
        let versions = node.own_routine_versions();
        let has_changed = self.advances.routine_versions.replace(versions).is_some_and(|it| it != versions);
        let small_bytes = self.depth(GENERAL) as u64;
        let lacked_bytes: u64 = node.own_needs(false).filter(|bytes| *bytes <= small_bytes).sum();
        self.advances.lacked_bytes = 0.0;
        // Until it has the last root, the device cannot know that it lacks a revocation. A peer rations its answers
        // to a link that holds back, so it is the general bucket that is filled.
        let epoch = node.trust().epoch();
        if self.advances.epoch.replace(epoch).is_some_and(|old| old < epoch) {
            self.advance_to_changes(KEYS_FRAMES * self.frame_bytes);
        }
        if let Some(bytes) = node.own_needs(true).min() {
            self.advance_to_revocation(bytes as f64);
        }
        // A long revocation would take each advance first, even if they could not finish it.
        if (has_changed || lacked_bytes > 0) && node.own_needs(true).all(|bytes| bytes <= small_bytes) {
            self.advance_to_changes(lacked_bytes as f64);
        }
        // A link that holds back is told of no routine change, and so would never make an advance for one.
        let lacks_long = || node.own_needs(true).chain(node.own_needs(false)).any(|bytes| bytes > small_bytes);
        if self.advances.follows_crash && !node.is_busy() {
            self.advances.follows_crash = false;
            if self.is_holding_back && !lacks_long() {
                self.fill(GENERAL, self.resume_bytes() + self.frame_bytes - self.levels[GENERAL]);
            }
        }
    }

    /// Fills the general bucket until it can pay for so many bytes, and still keep its part for statements.
    pub(super) fn advance_to_changes(&mut self, lacked_bytes: f64) {
        self.advances.lacked_bytes = lacked_bytes;
        self.fill(GENERAL, SHORT_SHARE * self.depth(GENERAL) + lacked_bytes - self.levels[GENERAL]);
    }

    /// Fills the reserve if the buckets cannot finish a revocation, and the day's room can.
    pub(super) fn advance_to_revocation(&mut self, lacked_bytes: f64) {
        let due_bytes = lacked_bytes + SPARE_FRAMES * self.frame_bytes - self.allowance().urgent_bytes as f64;
        // The general bucket's debt would not hold this spending back.
        if due_bytes > 0.0 && due_bytes <= self.unpromised_bytes() + self.levels[GENERAL].min(0.0) {
            self.fill(RESERVE, due_bytes);
        }
    }

    fn fill(&mut self, bucket: usize, due_bytes: f64) {
        // An advance that cannot be saved would be made again at each start.
        if due_bytes <= 0.0 || self.set_aside_bytes.is_some() {
            return;
        }
        let bytes = due_bytes.min(self.room(bucket)).min(self.unpromised_bytes());
        if bytes > 0.0 {
            self.levels[bucket] += bytes;
            self.advances.owed_bytes = (self.advances.owed_bytes + bytes).min(self.bytes_per_day);
            self.unsaved_bytes += if self.history.has_advance() { bytes } else { f64::INFINITY };
            self.history.note_advance();
            self.refill(0.0, ANY);
        }
    }

    /// What the buckets may have of a refill.
    pub(super) fn affordable_bytes(&self, income_bytes: f64) -> f64 {
        match income_bytes > 0.0 && self.history.has_advance() {
            true => self.unpromised_bytes().max(SURE_REFILL_SHARE * income_bytes).min(income_bytes),
            false => income_bytes,
        }
    }

    /// What the fullest 24 hours leave of the budget, if the buckets and their sure refill are all spent too.
    fn unpromised_bytes(&self) -> f64 {
        let held_bytes = self.levels.iter().sum::<f64>() + OVERDRAWN_FRAMES * self.frame_bytes;
        self.bytes_per_day - held_bytes - self.history.fullest_day_bytes(SURE_REFILL_SHARE * self.refill_bytes_per_day)
    }
}
