//! A link's daily budget: token buckets that share one refill, with a reserve that only verified urgent data can use.
//!
//! The buckets' depths and a day's refill add up to the budget, so no 24 hours carry more. Each kind of traffic has a
//! bucket of its own to fall back on, so no amount of one kind can stop another.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::node::{Allowance, Node, Share, Traffic};
use crate::{ClassId, ClassName, Now, Uptime, Version};

const DAY_US: f64 = 86_400e6;
/// A wall clock that reads earlier than 2024 has never been set.
const EARLIEST_WALL_MS: i64 = 1_704_067_200_000;
/// Ordinary data waits until this much has come in, since a request for less would cost too much beside its answer.
const RESUME_BYTES: f64 = 8_000.0;
/// Spending is saved this share of the budget ahead, which is the most that a crash forfeits.
const SAVED_AHEAD: f64 = 0.01;
/// A small bucket's part of that is at most this share of its depth, and no more than it has paid since the start.
const SMALL_SAVED_AHEAD: f64 = 0.05;
/// The most time that steps of the wall clock are credited with, from one start to the next.
const MOST_STOPPED_MS: i64 = 2 * 86_400_000;
/// The urgent versions of this many classes are saved, so that the state fits a page of its file.
const SAVED_CLASSES: usize = 64;

/// Pays for everything while it lasts. Only this bucket is ever deep in debt.
const GENERAL: usize = 0;
/// Then pays for the beacons and handshakes by which urgent releases are found.
const UPKEEP: usize = 1;
/// Then pays for urgent data.
const RESERVE: usize = 2;
/// Half of it is opened for each new urgent release or root. Otherwise a beam that repeats the last revocation, or a
/// stranger who keeps asking for it, would leave nothing for the next.
const SEALED: usize = 3;
/// The share of those that came just before the newest. It is part of the reserve.
const RECENT: usize = 0;
/// The share of the newest. It stays in the sealed bucket until the reserve is empty.
const NEWEST: usize = 1;
/// Each bucket's depth, as a share of the budget.
const DEPTHS: [f64; 4] = [0.15, 0.01, 0.07, 0.07];
/// The part of the reserve's depth that is kept for payloads which it can finish. Larger ones still have its refill.
const KEPT_SHARE: f64 = 0.75;
/// No limit on what a refill adds to each bucket.
const ANY: [f64; 4] = [f64::INFINITY; 4];
/// The most that each of the two reserves takes of the refill. The general one gets the rest.
const REFILL_SHARE: f64 = 0.1;
/// Upkeep may take this much, since a small budget must still keep a peer's lease.
const UPKEEP_REFILL_SHARE: f64 = 0.3;

/// Probes take at most this share of the budget in a day, and the second share in a burst: under a quarter in all.
const PROBE_SHARES: (f64, f64) = (0.2, 0.02);
/// A pause after a probe is at most this many times that of their lasting pace.
const SLOWEST_PROBES: f64 = 16.0;
/// The part of the general bucket's depth that is kept for statements, and for payloads which it can finish.
const SHORT_SHARE: f64 = 1.0 / 3.0;
/// Below that, longer ones still have this share of the refill.
const LONG_REFILL_SHARE: f64 = 0.6;
/// The part of the reserve's depth that is kept for the device's own revocations.
const OWN_SHARE: f64 = 0.5;

/// What a link may still spend.
#[derive(Clone, Debug)]
pub struct Meter {
    bytes_per_day: f64,
    refill_bytes_per_day: f64,
    frame_bytes: f64,
    levels: [f64; 4],
    /// Whether ordinary data is held back until the general bucket has [`RESUME_BYTES`].
    is_holding_back: bool,
    /// The part of the general bucket that long ordinary payloads may have, and whether they wait for it to be that much.
    long_bytes: f64,
    is_holding_long: bool,
    /// What probes have lately taken. It is a limit, and the buckets still pay for them.
    probed_bytes: f64,
    /// What the general bucket held when saves began to fail.
    set_aside_bytes: Option<f64>,
    refilled_to: Uptime,
    /// The wall-clock time that matches `refilled_to`, if the clock has ever been set.
    wall_ms: Option<i64>,
    /// See [`Saved::behind_ms`].
    behind_ms: Option<i64>,
    /// How much of the time that the driver was stopped may still be credited, once the wall clock reveals it.
    stop_credit_ms: i64,
    /// The least room that each bucket has had since the start. The time before it could have refilled no more.
    stop_room_bytes: [f64; 4],
    urgent_versions: u64,
    /// The highest urgent version of each class since the start, and that of the roots. Until the node has been
    /// followed, it is what was saved.
    known: BTreeMap<Option<ClassId>, Version>,
    has_followed: bool,
    shares: [Share; 2],
    /// The part of a byte that the recent share has yet to lose.
    lapsed_bytes: f64,
    /// Spent or refilled since the last [`Meter::take_save`], or infinite if a save is due for another reason.
    unsaved_bytes: f64,
    /// What each bucket has paid since the start, and how far that may go before a save is due.
    paid_bytes: [f64; 4],
    saved_to_bytes: [f64; 4],
}

/// A meter as it is kept across restarts.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Saved {
    /// When it was saved, if the wall clock had been set.
    pub wall_ms: Option<i64>,
    /// The same by a clock that has been seen days behind that one. Either may be right, so time counts by both.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub behind_ms: Option<i64>,
    /// How far each bucket is below its depth, so that a new budget takes over the old one's spending.
    pub deficits: [i64; 4],
    /// The wrapping sum of the urgent versions that have already opened the sealed bucket.
    pub urgent_versions: u64,
    /// What they have left of it.
    #[serde(default, skip_serializing_if = "are_empty")]
    pub shares: [Share; 2],
    /// The highest of those versions, each with its class unless it is the roots'.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub highest: Vec<(Option<ClassId>, Version)>,
    /// What probes have lately taken.
    #[serde(default, skip_serializing_if = "is_zero")]
    pub probed_bytes: u64,
}

/// A file's checksum covers the state as it is written again, so a field that it lacks must stay out.
fn is_zero(bytes: &u64) -> bool {
    *bytes == 0
}

fn are_empty(shares: &[Share; 2]) -> bool {
    *shares == [Share::NONE; 2]
}

impl Saved {
    /// The state after ordinary spending of so many bytes, so many milliseconds before `wall_ms`, oldest first.
    pub fn after_spending(bytes_per_day: u64, wall_ms: i64, spending: impl IntoIterator<Item = (u64, u64)>) -> Self {
        let mut meter = Meter::new(bytes_per_day, 0, Self::default(), Now::default());
        let mut last_age_ms = u64::MAX;
        for (age_ms, bytes) in spending.into_iter().chain([(0, 0)]) {
            meter.refill(last_age_ms.saturating_sub(age_ms) as f64 * 1e3, ANY);
            meter.take(GENERAL, bytes as f64);
            last_age_ms = age_ms;
        }
        Self { wall_ms: (wall_ms >= EARLIEST_WALL_MS).then_some(wall_ms), ..meter.save() }
    }
}

impl Meter {
    /// `frame_bytes` is the cost of the link's largest frame. A link that has never been used starts from
    /// `Saved::default()`.
    pub fn new(bytes_per_day: u64, frame_bytes: usize, saved: Saved, now: Now) -> Self {
        let day = bytes_per_day as f64;
        let mut meter = Self {
            bytes_per_day: day,
            refill_bytes_per_day: 0.0,
            levels: std::array::from_fn(|bucket| {
                (DEPTHS[bucket] * day - saved.deficits[bucket] as f64).clamp(-day, day)
            }),
            frame_bytes: 0.0,
            is_holding_back: true,
            long_bytes: 0.0,
            is_holding_long: true,
            probed_bytes: (saved.probed_bytes as f64).min(PROBE_SHARES.1 * day),
            set_aside_bytes: None,
            refilled_to: now.uptime,
            wall_ms: saved.wall_ms,
            behind_ms: saved.behind_ms,
            stop_credit_ms: MOST_STOPPED_MS,
            stop_room_bytes: saved.deficits.map(|deficit| deficit as f64),
            urgent_versions: saved.urgent_versions,
            known: saved.highest.into_iter().collect(),
            has_followed: false,
            lapsed_bytes: 0.0,
            shares: saved.shares,
            unsaved_bytes: f64::INFINITY,
            paid_bytes: [0.0; 4],
            saved_to_bytes: [0.0; 4],
        };
        // The budget may have been lowered.
        for (share, bucket) in meter.shares.iter_mut().zip([RESERVE, SEALED]) {
            share.bytes = share.bytes.min(meter.levels[bucket] as u64);
        }
        meter.fit(frame_bytes);
        meter.advance(now);
        meter
    }

    /// Allows for frames that cost this much, if they are larger than the meter knew of.
    pub fn fit(&mut self, frame_bytes: usize) {
        self.frame_bytes = self.frame_bytes.max(frame_bytes as f64);
        // A frame's size is known only once it is made, so each of three buckets can be overdrawn by one.
        let refill = self.bytes_per_day * (1.0 - DEPTHS.iter().sum::<f64>()) - 3.0 * self.frame_bytes;
        self.refill_bytes_per_day = refill.max(self.bytes_per_day / 4.0);
    }

    /// Refills up to `now`. Call it before anything else, and every second or so while [`Self::is_holding_back`].
    ///
    /// Uptime drives the refill. Only the wall clock knows how long the driver was stopped, and it may be set long
    /// after the start, so its forward steps count too: until it is trusted, for two days in all, and only
    /// against what was spent before the start.
    pub fn advance(&mut self, now: Now) {
        let elapsed_ms = now.uptime.since(self.refilled_to) / 1_000;
        self.refilled_to = self.refilled_to + elapsed_ms * 1_000;
        self.count_time(elapsed_ms as i64, ANY);
        if now.wall_ms < EARLIEST_WALL_MS {
            return;
        }
        let is_behind = self.wall_ms.is_some_and(|wall_ms| wall_ms.saturating_sub(now.wall_ms) > MOST_STOPPED_MS);
        let expected_ms = if is_behind { self.behind_ms } else { self.wall_ms };
        let stopped_ms = now.wall_ms.saturating_sub(expected_ms.unwrap_or(now.wall_ms)).clamp(0, self.stop_credit_ms);
        self.stop_credit_ms -= stopped_ms;
        self.count_time(stopped_ms, self.stop_room_bytes);
        if now.wall_trusted {
            (self.wall_ms, self.behind_ms, self.stop_credit_ms) = (Some(now.wall_ms), None, 0);
        } else {
            // A clock that is behind must not earn the same time again when it is put right.
            let mark_ms = if is_behind { &mut self.behind_ms } else { &mut self.wall_ms };
            *mark_ms = Some(now.wall_ms).max(*mark_ms);
        }
    }

    fn count_time(&mut self, elapsed_ms: i64, most_bytes: [f64; 4]) {
        self.wall_ms.iter_mut().chain(&mut self.behind_ms).for_each(|ms| *ms = ms.saturating_add(elapsed_ms));
        self.refill(elapsed_ms as f64 * 1e3, most_bytes);
    }

    /// Opens a share of the sealed bucket if the node has verified a new root or urgent version.
    pub fn follow(&mut self, node: &Node) {
        let root = Some(node.trust().epoch()).filter(|epoch| *epoch > 1).map(|epoch| (None, Version::new(epoch, 0)));
        self.note_urgent(|| node.newest_releases().map(|release| (Some(&release.class), release.urgent)).chain(root));
    }

    fn note_urgent<'a, I: Iterator<Item = (Option<&'a ClassName>, Version)>>(&mut self, all: impl Fn() -> I) {
        let sum = all().fold(0, |sum: u64, (_, version)| sum.wrapping_add(version.0));
        let old_sum = std::mem::replace(&mut self.urgent_versions, sum);
        let is_first = !std::mem::replace(&mut self.has_followed, true);
        if sum == old_sum && !is_first {
            return;
        }
        let saved = is_first.then(|| std::mem::take(&mut self.known));
        // A new root takes each class away until it is signed again, which is no news.
        let mut news = Vec::new();
        for (class, version) in all() {
            let highest = self.known.entry(class.map(ClassName::id)).or_default();
            news.extend((version > *highest).then_some(version));
            *highest = version.max(*highest);
        }
        if let Some(saved) = saved {
            // A link that has never been used has no news.
            news = if [0, sum].contains(&old_sum) { Vec::new() } else { self.news_since(&saved) };
        }
        news.sort_unstable();
        if let Some(from) = news.pop_if(|version| *version > self.shares[NEWEST].from) {
            let last = std::mem::replace(&mut self.shares[NEWEST], Share::NONE);
            self.pour(last);
            self.shares[NEWEST] = Share { from, bytes: self.half_of_sealed() };
        }
        if let Some(&from) = news.first() {
            self.pour(Share { from, bytes: self.half_of_sealed() });
        }
        self.unsaved_bytes = f64::INFINITY;
    }

    /// The known versions that came while the link was stopped.
    fn news_since(&self, saved: &BTreeMap<Option<ClassId>, Version>) -> Vec<Version> {
        // The most that a class which is not listed can have had. An earlier program listed none.
        let unlisted = match saved.values().min() {
            None => self.shares[NEWEST].from,
            Some(lowest) if saved.len() == SAVED_CLASSES => *lowest,
            Some(_) => Version::NONE,
        };
        let news = self.known.iter().filter(|(class, version)| *version > saved.get(class).unwrap_or(&unlisted));
        news.map(|(_, version)| *version).collect()
    }

    fn half_of_sealed(&self) -> u64 {
        ((self.levels[SEALED] - self.shares[NEWEST].bytes as f64) / 2.0) as u64
    }

    /// Moves as much of a share as fits to the reserve, where older versions still cannot have it.
    fn pour(&mut self, share: Share) {
        let (bytes, recent) = (share.bytes.min(self.room(RESERVE) as u64), self.shares[RECENT]);
        if bytes > 0 {
            self.unseal(bytes);
            let from = if recent.bytes as f64 > self.frame_bytes { recent.from.min(share.from) } else { share.from };
            self.shares[RECENT] = Share { from, bytes: recent.bytes + bytes };
        }
    }

    /// Lets the newest share make up what the reserve lacks of `bytes`. Returns what the reserve then holds.
    fn draw(&mut self, bytes: usize) -> f64 {
        let drawn = ((bytes as f64 - self.levels[RESERVE]).ceil() as u64).min(self.shares[NEWEST].bytes);
        self.shares[NEWEST].bytes -= drawn;
        self.unseal(drawn);
        self.levels[RESERVE]
    }

    fn unseal(&mut self, bytes: u64) {
        self.levels[SEALED] -= bytes as f64;
        self.levels[RESERVE] += bytes as f64;
    }

    /// Charges a frame that is about to leave. If it returns false, nothing pays for the frame, and it must be dropped.
    #[must_use]
    pub fn send(&mut self, bytes: usize, traffic: Traffic) -> bool {
        if traffic == Traffic::Probe {
            if self.probe_bytes() <= 0.0 {
                return false;
            }
            self.probed_bytes += bytes as f64;
        }
        let is_reserves = traffic == Traffic::Urgent || (traffic == Traffic::Probe && self.is_upkeep_scarce());
        let fallback = if is_reserves { RESERVE } else { UPKEEP };
        let bucket = if self.is_holding_back { fallback } else { GENERAL };
        let is_covered = if bucket == RESERVE { self.draw(bytes) } else { self.levels[bucket] } > 0.0;
        if is_covered {
            self.take(bucket, bytes as f64);
        }
        is_covered
    }

    /// Charges a frame that has arrived, on a link that is billed both ways. Nobody can be stopped from sending, so
    /// whatever is not urgent data delays only ordinary data.
    pub fn receive(&mut self, bytes: usize, traffic: Traffic) {
        let reserved = if traffic == Traffic::Urgent && self.is_holding_back {
            self.draw(bytes).clamp(0.0, bytes as f64)
        } else {
            0.0
        };
        self.take(RESERVE, reserved);
        self.take(GENERAL, bytes as f64 - reserved);
    }

    /// Takes whether saves succeed. While they do not, each restart would find the same level again, so ordinary data
    /// has only what has come in since.
    pub fn note_saving(&mut self, succeeds: bool) {
        if !succeeds && self.set_aside_bytes.is_none() {
            self.set_aside_bytes = Some(self.levels[GENERAL].max(0.0));
            (self.levels[GENERAL], self.is_holding_back) = (self.levels[GENERAL].min(0.0), true);
        } else if let Some(bytes) = self.set_aside_bytes.take_if(|_| succeeds) {
            self.levels[GENERAL] += bytes.min(self.room(GENERAL));
            self.refill(0.0, ANY);
        }
    }

    /// Whether ordinary data must wait.
    pub fn is_holding_back(&self) -> bool {
        self.is_holding_back
    }

    /// What may cross at once. A bucket that is not empty pays for a whole frame.
    pub fn allowance(&self) -> Allowance {
        let bytes = |level: f64| if level > 0.0 { level.max(self.frame_bytes) as u64 } else { 0 };
        let ordinary_bytes = if self.is_holding_back { 0 } else { bytes(self.levels[GENERAL]) };
        let upkeep_bytes = self.is_holding_back.then(|| bytes(self.levels[UPKEEP]));
        let reserve_bytes = bytes(self.levels[RESERVE] + self.shares[NEWEST].bytes as f64);
        let kept_bytes = reserve_bytes.saturating_sub(bytes(self.unkept_bytes()));
        let long_bytes = if self.is_holding_long || self.is_holding_back {
            0
        } else {
            bytes(self.long_bytes.min(self.levels[GENERAL]))
        };
        let spare_bytes = reserve_bytes.saturating_sub((OWN_SHARE * self.depth(RESERVE)) as u64);
        // Probes go at twice their lasting pace while their burst is whole, and ever more slowly as it is used.
        let (lasting, burst) = (PROBE_SHARES.0 * self.bytes_per_day, PROBE_SHARES.1 * self.bytes_per_day);
        let left_bytes = Some(self.probe_bytes()).filter(|bytes| *bytes > 0.0);
        let probe_us_per_byte =
            left_bytes.map(|left| (DAY_US / lasting * (burst / 2.0 / left).min(SLOWEST_PROBES)) as u64);
        let urgent_bytes = ordinary_bytes + reserve_bytes;
        let (is_upkeep_scarce, shares) = (self.is_upkeep_scarce(), self.shares);
        Allowance {
            ordinary_bytes,
            urgent_bytes,
            upkeep_bytes,
            is_upkeep_scarce,
            shares,
            kept_bytes,
            long_bytes,
            spare_bytes,
            probe_us_per_byte,
        }
    }

    /// What the reserve holds beyond what is kept for payloads which it can finish.
    fn unkept_bytes(&self) -> f64 {
        self.levels[RESERVE] - KEPT_SHARE * self.depth(RESERVE) - self.shares[RECENT].bytes as f64
    }

    /// What probes may take at once. They leave the last of the upkeep to handshakes, and the reserve what it keeps.
    fn probe_bytes(&self) -> f64 {
        let general_bytes = if self.is_holding_back { 0.0 } else { self.levels[GENERAL] };
        let upkeep_bytes = self.levels[UPKEEP] - self.depth(UPKEEP) / 4.0;
        let payable_bytes = general_bytes + upkeep_bytes.max(0.0) + self.unkept_bytes().max(0.0);
        payable_bytes.min(PROBE_SHARES.1 * self.bytes_per_day - self.probed_bytes)
    }

    /// Whether handshakes should be rationed, so that no one stranger takes the last of them.
    pub fn is_upkeep_low(&self) -> bool {
        self.is_holding_back && self.levels[UPKEEP] < self.room(UPKEEP)
    }

    /// Whether the rest of the upkeep should be kept for new contacts.
    pub fn is_upkeep_scarce(&self) -> bool {
        self.is_holding_back && 3.0 * self.levels[UPKEEP] < self.room(UPKEEP)
    }

    /// The most that the next 24 hours could carry.
    pub fn left_bytes(&self) -> u64 {
        (self.bytes_per_day - (0..DEPTHS.len()).map(|bucket| self.room(bucket)).sum::<f64>()).round() as u64
    }

    /// The shortest time between messages of `bytes` each that the upkeep bucket could pay for without end.
    pub fn upkeep_interval_us(&self, bytes: usize) -> u64 {
        (bytes as f64 / (self.refill_bytes_per_day * REFILL_SHARE) * DAY_US) as u64
    }

    /// What to write down now, if anything. It is ahead of the spending, and the next one comes when half of that
    /// lead is used, so the driver can write in the background.
    pub fn take_save(&mut self) -> Option<Saved> {
        let ahead = self.bytes_per_day * SAVED_AHEAD;
        let is_covered = |bucket: usize| self.paid_bytes[bucket] <= self.saved_to_bytes[bucket];
        if self.unsaved_bytes < ahead / 2.0 && is_covered(UPKEEP) && is_covered(RESERVE) {
            return None;
        }
        self.unsaved_bytes = 0.0;
        let mut saved = self.save();
        saved.deficits[GENERAL] += ahead as i64;
        // A debt in the general bucket stops neither of these.
        for (bucket, opened_bytes) in [(UPKEEP, 0), (RESERVE, self.shares[NEWEST].bytes)] {
            let lead = self.paid_bytes[bucket].min(SMALL_SAVED_AHEAD * DEPTHS[bucket] * self.bytes_per_day);
            self.saved_to_bytes[bucket] = self.paid_bytes[bucket] + lead / 2.0;
            // More would be a debt after a crash, which the next revocation's share would pay. The general bucket bears it.
            let lead = lead.min((self.levels[bucket] + opened_bytes as f64).max(0.0));
            saved.deficits[bucket] += lead as i64;
            saved.deficits[GENERAL] -= lead as i64;
        }
        Some(saved)
    }

    /// The exact state, for a clean stop.
    pub fn save(&self) -> Saved {
        let mut deficits = std::array::from_fn(|bucket| self.room(bucket).ceil() as i64);
        deficits[GENERAL] -= self.set_aside_bytes.unwrap_or(0.0).min(self.room(GENERAL)) as i64;
        let mut highest = Vec::from_iter(self.known.clone().into_iter().filter(|(_, it)| *it != Version::NONE));
        highest.sort_by_key(|(_, version)| Reverse(*version));
        highest.truncate(SAVED_CLASSES);
        Saved {
            wall_ms: self.wall_ms,
            behind_ms: self.behind_ms,
            deficits,
            urgent_versions: self.urgent_versions,
            shares: self.shares,
            highest,
            probed_bytes: self.probed_bytes as u64,
        }
    }

    fn depth(&self, bucket: usize) -> f64 {
        DEPTHS[bucket] * self.bytes_per_day
    }

    fn room(&self, bucket: usize) -> f64 {
        self.depth(bucket) - self.levels[bucket]
    }

    /// A debt stops growing at a day's refill, so that a flood's effect ends, and a flood does not wear the flash.
    fn take(&mut self, bucket: usize, bytes: f64) {
        let taken = bytes.min(self.levels[bucket] + self.refill_bytes_per_day).max(0.0);
        self.levels[bucket] -= taken;
        self.unsaved_bytes += taken;
        self.paid_bytes[bucket] += taken;
        self.shares[RECENT].bytes = self.shares[RECENT].bytes.min(self.levels[RESERVE] as u64);
        self.is_holding_back |= self.levels[GENERAL] <= 0.0;
        let left_bytes = self.long_bytes - if bucket == GENERAL && !self.is_holding_long { taken } else { 0.0 };
        self.long_bytes = left_bytes.max(0.0);
        self.is_holding_long |= self.long_bytes < self.frame_bytes;
    }

    fn refill(&mut self, elapsed_us: f64, mut most_bytes: [f64; 4]) {
        let income = self.refill_bytes_per_day * elapsed_us / DAY_US;
        let mut left = income;
        // A share that nobody needs must not keep the reserve from older versions for ever.
        self.lapsed_bytes += income * REFILL_SHARE;
        self.shares[RECENT].bytes = self.shares[RECENT].bytes.saturating_sub(self.lapsed_bytes as u64);
        self.lapsed_bytes = self.lapsed_bytes.fract();
        let shares = [(SEALED, REFILL_SHARE), (RESERVE, REFILL_SHARE), (UPKEEP, UPKEEP_REFILL_SHARE)];
        let shares = shares.map(|(bucket, share)| (bucket, income * share));
        let overflow = [GENERAL, SEALED, RESERVE, UPKEEP].map(|bucket| (bucket, income));
        for (bucket, most) in shares.into_iter().chain(overflow) {
            let added = self.room(bucket).min(most).min(most_bytes[bucket]).min(left).max(0.0);
            self.levels[bucket] += added;
            most_bytes[bucket] -= added;
            self.stop_room_bytes[bucket] = self.stop_room_bytes[bucket].min(most_bytes[bucket]).min(self.room(bucket));
            left -= added;
            self.unsaved_bytes += added;
        }
        self.probed_bytes = (self.probed_bytes - PROBE_SHARES.0 * self.bytes_per_day * elapsed_us / DAY_US).max(0.0);
        let resume_bytes = RESUME_BYTES.min(self.depth(GENERAL) / 4.0);
        self.is_holding_back &= self.levels[GENERAL] < resume_bytes;
        // Long payloads are also sure of a part of the refill, or short messages could starve them.
        let sure_bytes = (self.long_bytes + income * LONG_REFILL_SHARE).min(resume_bytes);
        self.long_bytes = sure_bytes.max(self.levels[GENERAL] - SHORT_SHARE * self.depth(GENERAL)).max(0.0);
        self.is_holding_long &= self.long_bytes < resume_bytes;
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    const BUDGET: u64 = 1_000_000;
    const FRAME: usize = 500;
    const TODAY_MS: i64 = 1_800_000_000_000;
    const DAY_S: u64 = 86_400;

    fn at(uptime_s: u64, wall_ms: i64) -> Now {
        Now { uptime: Uptime(uptime_s * 1_000_000), wall_ms, wall_trusted: false }
    }

    fn after(seconds: u64) -> Now {
        at(seconds, TODAY_MS + seconds as i64 * 1_000)
    }

    fn fresh() -> Meter {
        Meter::new(BUDGET, FRAME, Saved::default(), after(0))
    }

    fn revoke(meter: &mut Meter, version: u64) {
        meter.note_urgent(|| [(None, Version(version))].into_iter());
    }

    fn note(meter: &mut Meter, versions: &[u64]) {
        let classes: Vec<ClassName> = (0..versions.len()).map(|n| format!("zone{n}").parse().unwrap()).collect();
        meter.note_urgent(|| classes.iter().map(Some).zip(versions.iter().copied().map(Version)));
    }

    #[test]
    fn revocations_that_came_while_the_link_was_stopped_get_the_shares_that_they_would_have_had() {
        // What the link first held, what it held when it stopped, and what it holds at its start.
        let cases =
            [[[1, 2], [3, 2], [4, 5]], [[1, 2], [1, 2], [3, 4]], [[1, 2], [1, 4], [3, 4]], [[0, 2], [0, 4], [3, 4]]];
        for (versions, others) in cases.into_iter().flat_map(|case| [(case, 0), (case, 2 * SAVED_CLASSES as u64)]) {
            let [first, last, new] = versions.map(|two| {
                Vec::from_iter((1..=others).chain(two.map(|version| if version == 0 { 0 } else { others + version })))
            });
            let mut running = fresh();
            note(&mut running, &first);
            note(&mut running, &last);
            drain(&mut running, Traffic::Ordinary);
            drain(&mut running, Traffic::Urgent);
            let stopped_at_once = Meter::new(BUDGET, FRAME, running.save(), after(0));
            let mut started = Meter::new(BUDGET, FRAME, stopped_at_once.save(), after(0));
            note(&mut running, &new);
            note(&mut started, &new);
            assert_eq!(started.shares, running.shares, "{versions:?}, {others}");
            assert!(started.shares[RECENT].bytes > 8_000, "{:?}", started.shares);
        }
    }

    #[test]
    fn a_state_that_lists_no_versions_takes_those_above_the_last_share_for_news() {
        let mut meter = fresh();
        note(&mut meter, &[1, 2, 3]);
        note(&mut meter, &[1, 2, 4]);
        drain(&mut meter, Traffic::Ordinary);
        drain(&mut meter, Traffic::Urgent);
        let mut meter = Meter::new(BUDGET, FRAME, Saved { highest: Vec::new(), ..meter.save() }, after(0));
        note(&mut meter, &[5, 6, 4]);
        assert_eq!(
            meter.shares.map(|share| (share.from, share.bytes > 4_000)),
            [(Version(5), true), (Version(6), true)]
        );
    }

    /// Sends for as long as the meter allows, and returns the bytes.
    fn drain(meter: &mut Meter, traffic: Traffic) -> u64 {
        std::iter::repeat_n(FRAME as u64, 1_000_000).take_while(|_| meter.send(FRAME, traffic)).sum()
    }

    #[test]
    fn nothing_but_urgent_data_can_spend_the_reserve() {
        let mut meter = fresh();
        assert_eq!(drain(&mut meter, Traffic::Ordinary), 160_000);
        meter.receive(50_000_000, Traffic::Ordinary);
        for _ in 0..200 {
            let saved = meter.take_save().unwrap();
            meter = Meter::new(BUDGET, FRAME, saved, after(0));
        }
        assert_eq!((meter.allowance().ordinary_bytes, meter.left_bytes()), (0, 0));
        assert!((69_500..=70_500).contains(&drain(&mut meter, Traffic::Urgent)));
    }

    #[test]
    fn repeating_the_last_revocation_leaves_something_for_each_next_one() {
        let mut meter = fresh();
        revoke(&mut meter, 0);
        for hour in 1..100 {
            for minute in 0..60 {
                meter.advance(after(hour * 3_600 + minute * 60));
                drain(&mut meter, Traffic::Urgent);
            }
            revoke(&mut meter, hour);
            assert!(meter.allowance().urgent_bytes > 2_000, "{hour}: {meter:?}");
            drain(&mut meter, Traffic::Urgent);
            meter = Meter::new(BUDGET, FRAME, meter.save(), after(hour * 3_600 + 3_540));
            revoke(&mut meter, hour);
            assert_eq!(meter.allowance().urgent_bytes - meter.allowance().ordinary_bytes, 0, "a restart opens nothing");
        }
    }

    #[test]
    fn ordinary_data_flows_every_hour_beside_endless_urgent_data() {
        let mut meter = fresh();
        for hour in 0..72 {
            let mut ordinary_bytes = 0;
            for minute in 0..60 {
                meter.advance(after(hour * 3_600 + minute * 60));
                while meter.allowance().ordinary_bytes > 0 && meter.send(FRAME, Traffic::Ordinary) {
                    ordinary_bytes += FRAME;
                }
                drain(&mut meter, Traffic::Urgent);
            }
            assert!(ordinary_bytes >= 16_000, "{hour}: {ordinary_bytes}");
        }
    }

    #[test]
    fn the_time_stopped_is_credited_when_a_clock_that_booted_at_1970_is_set() {
        let mut meter = fresh();
        drain(&mut meter, Traffic::Ordinary);
        // A boot that never learns the time must not forget when the spending happened.
        let saved = Meter::new(BUDGET, FRAME, meter.save(), at(0, 5_000)).save();
        let mut meter = Meter::new(BUDGET, FRAME, saved, at(0, 5_000));
        assert_eq!(meter.left_bytes(), 840_000);
        meter.advance(at(1, TODAY_MS + 3 * 86_400_000));
        assert_eq!(meter.left_bytes(), BUDGET);
    }

    #[test]
    fn a_clock_that_is_set_again_at_each_boot_refills_nothing() {
        for boot_ms in [5_000, TODAY_MS - 365 * 86_400_000] {
            let mut meter = fresh();
            drain(&mut meter, Traffic::Ordinary);
            for _ in 0..5 {
                meter = Meter::new(BUDGET, FRAME, meter.save(), at(0, boot_ms));
                meter.advance(after(0));
            }
            assert_eq!(meter.left_bytes(), 840_000);
        }
    }

    #[test]
    fn a_trusted_clock_ends_the_credit_for_steps_and_corrects_a_date_in_the_future() {
        let trusted = |now| Now { wall_trusted: true, ..now };
        let mut meter = Meter::new(BUDGET, FRAME, Saved::default(), at(0, 2 * TODAY_MS));
        meter.advance(trusted(after(0)));
        drain(&mut meter, Traffic::Ordinary);
        let saved = meter.save();
        meter.advance(at(0, 2 * TODAY_MS));
        assert_eq!(meter.left_bytes(), 840_000);
        assert_eq!(Meter::new(BUDGET, FRAME, saved, after(DAY_S)).left_bytes(), BUDGET);
    }

    #[test]
    fn a_date_far_ahead_does_not_end_the_credit_for_time_stopped() {
        for is_righted_before_the_stop in [true, false] {
            let mut meter = fresh();
            meter.advance(at(0, after(365 * DAY_S).wall_ms));
            if is_righted_before_the_stop {
                meter.advance(after(0));
            }
            for day in [3, 6, 9] {
                drain(&mut meter, Traffic::Ordinary);
                meter = Meter::new(BUDGET, FRAME, meter.save(), after(day * DAY_S));
                assert!(meter.left_bytes() == BUDGET || (day == 3 && !is_righted_before_the_stop), "day {day}");
            }
            drain(&mut meter, Traffic::Ordinary);
            assert_eq!(Meter::new(BUDGET, FRAME, meter.save(), after(9 * DAY_S)).left_bytes(), 840_000);
        }
    }

    #[test]
    fn crashes_neither_refill_the_small_buckets_nor_empty_them_much_faster() {
        for (traffic, depth_bytes) in [(Traffic::Urgent, 70_000), (Traffic::Ordinary, 10_000)] {
            let (mut meter, mut sent_bytes) = (fresh(), 0);
            meter.receive(200_000, Traffic::Ordinary);
            let mut on_disk = meter.save();
            for _crash in 0..400 {
                meter = Meter::new(BUDGET, FRAME, on_disk.clone(), after(0));
                on_disk = meter.take_save().unwrap();
                sent_bytes += if meter.send(FRAME, traffic) { FRAME } else { 0 };
                on_disk = meter.take_save().unwrap_or(on_disk);
            }
            assert!((depth_bytes / 2..=depth_bytes).contains(&sent_bytes), "{traffic:?}: {sent_bytes}");
        }
    }

    #[test]
    fn restarts_that_find_nothing_saved_give_ordinary_data_only_the_refill() {
        let mut meter = fresh();
        meter.note_saving(false);
        assert_eq!((meter.allowance().ordinary_bytes, meter.save()), (0, fresh().save()));
        meter.advance(after(3_600));
        assert!((29_000..30_000).contains(&meter.allowance().ordinary_bytes));
        meter.note_saving(true);
        assert_eq!(meter.allowance().ordinary_bytes, 150_000);
    }

    #[test]
    fn a_step_of_the_clock_makes_up_only_for_what_was_spent_before_the_start() {
        let mut meter = fresh();
        drain(&mut meter, Traffic::Ordinary);
        for (saved, hours) in [(Saved::default(), 0), (meter.save(), 24)] {
            let mut meter = Meter::new(BUDGET, FRAME, saved, after(0));
            meter.advance(after(hours * 3_600));
            drain(&mut meter, Traffic::Ordinary);
            meter.advance(at(hours * 3_600, after(3 * DAY_S).wall_ms));
            assert_eq!(meter.left_bytes(), 840_000);
        }
    }

    /// The bytes of a day's probes to so many silent peers, each at the pace that the allowance gives, and the fewest to one.
    fn probe_for_a_day(meter: &mut Meter, peers: usize) -> (u64, u64) {
        let (mut probed_s, mut bytes) = (vec![0; peers], vec![0; peers]);
        for now_s in 0..DAY_S {
            meter.advance(after(now_s));
            for peer in 0..peers {
                let gap_us = meter.allowance().probe_gap_us(60);
                if gap_us.is_some_and(|gap_us| (now_s - probed_s[peer]) * 1_000_000 >= gap_us) {
                    assert!(meter.send(60, Traffic::Probe));
                    (probed_s[peer], bytes[peer]) = (now_s, bytes[peer] + 60);
                }
            }
        }
        (bytes.iter().sum(), bytes.into_iter().min().unwrap())
    }

    #[test]
    fn silent_peers_share_a_quarter_of_the_budget_and_leave_the_reserve_what_it_keeps() {
        for (peers, junk_bytes) in [(1, 0), (2, 0), (8, 0), (1, 900_000), (8, 900_000)] {
            let mut meter = fresh();
            meter.receive(junk_bytes, Traffic::Ordinary);
            let (all_bytes, least_bytes) = probe_for_a_day(&mut meter, peers);
            assert!((BUDGET / 6..BUDGET / 4).contains(&all_bytes), "{peers} peers: {all_bytes}");
            assert!(least_bytes > all_bytes / peers as u64 * 9 / 10, "{peers} peers: {least_bytes}");
            drain(&mut meter, Traffic::Probe);
            assert!(meter.levels[RESERVE] > 52_000.0 && meter.levels[UPKEEP] > 2_000.0, "{meter:?}");
            let mut started = Meter::new(BUDGET, FRAME, meter.save(), after(DAY_S));
            assert!(drain(&mut started, Traffic::Probe) <= FRAME as u64, "a restart gives no new burst");
        }
    }

    proptest! {
        #[test]
        fn no_24_hours_carry_more_than_the_budget_whatever_crashes(
            steps in proptest::collection::vec((0..20_000u64, any::<bool>(), 0..8u8), 1..60),
        ) {
            let (mut meter, mut clock_s, mut on_disk) = (fresh(), 0, Saved::default());
            let mut sent: Vec<(u64, u64)> = Vec::new();
            for (pause_s, is_urgent, event) in steps {
                let traffic = Traffic::of(is_urgent);
                clock_s += pause_s;
                match event {
                    0 => meter = Meter::new(BUDGET, FRAME, on_disk.clone(), after(clock_s)),
                    1 => revoke(&mut meter, clock_s),
                    _ => {}
                }
                meter.advance(after(clock_s));
                while meter.send(FRAME, traffic) {
                    on_disk = meter.take_save().unwrap_or(on_disk);
                    sent.push((clock_s, FRAME as u64));
                }
                let last_day: u64 = sent.iter().filter(|(at, _)| at + DAY_S >= clock_s).map(|(_, bytes)| bytes).sum();
                prop_assert!(last_day <= BUDGET, "{last_day}");
            }
        }
    }
}
