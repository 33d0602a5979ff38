//! A budget's accounts: what the last 24 hours have carried, and what each rank of traffic has a *claim* to.
//!
//! The claims' depths and a day's refill add up to the budget, so no 24 hours carry more. Most days leave much of that
//! unspent. This *room* may be spent as an *overdraft*, which is a debt of the last rank.

use super::history::History;

pub const DAY_US: f64 = 86_400e6;

// The ranks, in the order in which they are refilled.
/// The revocations that the device itself lacks. Only an uplink keeps them apart from the reserve.
pub const OWN: usize = 0;
/// The polls, beacons and handshakes by which revocations are found. The links call this claim *upkeep*.
pub const POLLS: usize = 1;
/// Tries to reach a peer that is silent.
pub const PROBES: usize = 2;
/// Any urgent data.
pub const RESERVE: usize = 3;
/// Half of this claim is opened for each new urgent release or root. Otherwise a beam that repeats the last revocation,
/// or a stranger who keeps asking for it, would leave nothing for the next.
pub const NEWS: usize = 4;
/// Everything but probes, while it lasts. The links call this claim the *general bucket*.
pub const REST: usize = 5;
/// A number for each rank.
pub type Ranks = [f64; REST + 1];

/// Each claim's depth, as a share of the budget.
pub const DEPTHS: Ranks = [0.035, 0.01, 0.015, 0.035, 0.07, 0.15];
/// The share of the refill that each claim takes before the last rank has any.
pub const REFILLS: [f64; REST] = [0.3, 1.0 / 3.0, 0.3, 0.1, 0.1];
/// The higher claims are sure of this share of the refill, whatever else has been spent.
const SURE_REFILL: f64 = 0.2;
/// An overdraft leaves them this share. They can have the difference at their full pace, so a burst does not slow them.
const KEPT_REFILL: f64 = 0.35;
/// A frame's size is known only once it is made, so the rest, the reserves, and polls with probes can each be overdrawn by one.
pub const OVERDRAWN_FRAMES: f64 = 3.0;
/// Peers send unasked until they have heard that the link holds back, so the room leaves this many frames for that.
const UNASKED_FRAMES: f64 = 3.0;

#[derive(Clone, Debug)]
pub struct Ledger {
    pub bytes_per_day: f64,
    /// The cost of the link's largest frame.
    pub frame_bytes: f64,
    pub depths: Ranks,
    pub levels: Ranks,
    /// The least that each claim has lacked since the start. The time before it could have refilled no more.
    stop_deficits: Ranks,
    pub history: History,
    /// How far the levels have moved since the last save, or infinite if one is due for another reason.
    pub unsaved_bytes: f64,
}

impl Ledger {
    /// A budget that has been lowered may have spent more of a claim than that now holds. The last rank takes the debt
    /// over, so that revocations do not wait for it. What any link can overdraw stays, or each restart would allow it again.
    pub fn new(bytes_per_day: f64, frame_bytes: f64, depths: Ranks, deficits: Ranks, history: History) -> Self {
        let mut levels: Ranks = std::array::from_fn(|rank| depths[rank] - deficits[rank].max(0.0));
        for (debtor, heir) in [(RESERVE, OWN), (OWN, REST), (POLLS, REST), (PROBES, REST), (NEWS, REST)] {
            let overdraft = if [OWN, NEWS].contains(&debtor) { 0.0 } else { frame_bytes };
            let debt = (-overdraft - levels[debtor]).max(0.0);
            (levels[debtor], levels[heir]) = (levels[debtor] + debt, levels[heir] - debt);
        }
        levels[REST] = levels[REST].max(-bytes_per_day);
        let stop_deficits = std::array::from_fn(|rank| depths[rank] - levels[rank]);
        Self { bytes_per_day, frame_bytes, depths, levels, stop_deficits, history, unsaved_bytes: f64::INFINITY }
    }

    pub fn refill_bytes_per_day(&self) -> f64 {
        let bytes = self.bytes_per_day * (1.0 - DEPTHS.iter().sum::<f64>()) - OVERDRAWN_FRAMES * self.frame_bytes;
        bytes.max(self.bytes_per_day / 4.0)
    }

    pub fn deficit(&self, rank: usize) -> f64 {
        self.depths[rank] - self.levels[rank]
    }

    /// What the last 24 hours have carried.
    pub fn carried_bytes(&self) -> f64 {
        self.history.fullest_day_bytes(0.0)
    }

    /// What an overdraft may spend.
    pub fn room_bytes(&self) -> f64 {
        self.room_beside(KEPT_REFILL)
    }

    /// What the fullest 24 hours leave of the budget, if the higher claims and this share of the refill are spent too.
    fn room_beside(&self, share: f64) -> f64 {
        let claimed = self.levels[..REST].iter().sum::<f64>() + (OVERDRAWN_FRAMES + UNASKED_FRAMES) * self.frame_bytes;
        self.bytes_per_day - claimed - self.history.fullest_day_bytes(share * self.refill_bytes_per_day())
    }

    /// A debt stops growing at a day's refill, so that a flood's effect ends, and a flood does not wear the flash.
    pub fn charge(&mut self, rank: usize, bytes: f64) {
        let taken = bytes.min(self.levels[rank] + self.refill_bytes_per_day()).max(0.0);
        self.levels[rank] -= taken;
        self.unsaved_bytes += taken;
        self.history.spend(bytes.round() as u64);
    }

    /// Call it before so many bytes of the room are spent.
    pub fn note_overdraft(&mut self, bytes: f64) {
        if bytes > 0.0 {
            self.unsaved_bytes += if self.history.has_overdraft() { bytes } else { f64::INFINITY };
            self.history.note_overdraft();
        }
    }

    /// Gives the first rank up to so many bytes beyond its refill. What came although nothing could pay for it does not
    /// count against them, or a second gateway's copy of one revocation would keep the next one out.
    pub fn top_up(&mut self, bytes: f64, overrun_bytes: f64) {
        if bytes > 0.0 && self.deficit(OWN) > 0.0 {
            let added = self.add(OWN, bytes.min(self.room_beside(SURE_REFILL) + overrun_bytes), false);
            self.levels[REST] -= added;
            self.note_overdraft(added);
        }
    }

    /// Shares a refill out. After an overdraft, the higher claims have only what the room allows or what is sure.
    pub fn refill(&mut self, bytes: f64, is_for_stop: bool) {
        let is_cut = bytes > 0.0 && self.history.has_overdraft() && self.levels[REST] < 0.0;
        let room_bytes = if is_cut { self.room_beside(SURE_REFILL) } else { bytes };
        let cut_bytes = bytes - room_bytes.clamp(SURE_REFILL * bytes, bytes);
        let mut left = bytes - cut_bytes;
        // Each first has its share of what is not cut, so that no rank starves the next.
        for base in [left, cut_bytes] {
            for (rank, share) in REFILLS.into_iter().enumerate() {
                left -= self.add(rank, left.min(share * base), is_for_stop);
            }
        }
        left += cut_bytes;
        for rank in [REST, OWN, POLLS, RESERVE, NEWS] {
            left -= self.add(rank, left, is_for_stop);
        }
    }

    fn add(&mut self, rank: usize, bytes: f64, is_for_stop: bool) -> f64 {
        let most_bytes = if is_for_stop { self.stop_deficits[rank] } else { f64::INFINITY };
        let added = bytes.min(self.deficit(rank)).min(most_bytes).max(0.0);
        self.levels[rank] += added;
        self.stop_deficits[rank] = self.stop_deficits[rank].min(most_bytes - added).min(self.deficit(rank));
        self.unsaved_bytes += added;
        added
    }
}
