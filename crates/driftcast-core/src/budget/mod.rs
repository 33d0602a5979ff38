//! A link's daily budget: token buckets that share one refill, with a reserve that only verified urgent data can use.
//!
//! The buckets' depths and a day's refill add up to the budget, so no 24 hours carry more. Each kind of traffic has a
//! bucket of its own to fall back on, so no amount of one kind can stop another. Small changes of the device's own
//! classes also have advances on the refill.

mod advances;
mod history;
mod known;
mod saved;
#[cfg(test)]
mod tests;

use self::advances::Advances;
use self::history::History;
pub use self::history::Hours;
use self::known::Known;
pub use self::saved::Saved;
use crate::node::{Allowance, Node, Share, Traffic};
use crate::{ClassName, Now, Uptime, Version};

const DAY_US: f64 = 86_400e6;
/// Two polls must fit in the ten minutes in which a revocation is promised, since one may be lost.
const POLL_US: f64 = 300e6;
/// A wall clock that reads earlier than 2024 has never been set.
const EARLIEST_WALL_MS: i64 = 1_704_067_200_000;
/// Ordinary data waits until this much has come in, since a request for less would cost too much beside its answer.
const RESUME_BYTES: f64 = 8_000.0;
/// Spending is saved this share of the budget ahead, which is the most that a crash forfeits.
const SAVED_AHEAD: f64 = 0.01;
/// Upkeep and the reserve are each saved ahead by at most this share of their depth, and by no more than they have paid
/// since the start.
const SMALL_SAVED_AHEAD: f64 = 0.05;
/// The most time that steps of the wall clock are credited with, from one start to the next.
const MOST_STOPPED_MS: i64 = 2 * 86_400_000;

/// The *general* bucket pays for everything while it lasts. Only this bucket is ever deep in debt.
const GENERAL: usize = 0;
/// Once the general bucket is empty, *upkeep* pays for the beacons and handshakes by which urgent releases are found.
const UPKEEP: usize = 1;
/// Once the general bucket is empty, the *reserve* pays for urgent data.
const RESERVE: usize = 2;
/// Half of the *sealed* bucket is opened for each new urgent release or root. Otherwise a beam that repeats the last
/// revocation, or a stranger who keeps asking for it, would leave nothing for the next.
const SEALED: usize = 3;
/// Revocations that are heard within this long have one share between them, for as long as it lasts.
const SHARING_US: u64 = DAY_US as u64;
/// Each bucket's depth, as a share of the budget.
const DEPTHS: [f64; 4] = [0.15, 0.01, 0.07, 0.07];
/// The part of the reserve's depth that is kept for payloads which it can finish. Larger ones still have its refill.
const KEPT_SHARE: f64 = 0.75;
/// A frame's size is known only once it is made, so each of three buckets can be overdrawn by one.
const OVERDRAWN_FRAMES: f64 = 3.0;
/// No limit on what a refill adds to each bucket.
const ANY: [f64; 4] = [f64::INFINITY; 4];
/// The most that the reserve and the sealed bucket each take of the refill, while the general bucket has room.
const REFILL_SHARE: f64 = 0.1;
/// Upkeep may take this much, since a small budget must still keep a peer's lease.
const UPKEEP_REFILL_SHARE: f64 = 0.3;

/// Probes take at most this share of the budget in a day, and the second share in a burst: under a quarter in all.
const PROBE_SHARES: (f64, f64) = (0.2, 0.02);
/// A pause after a probe is at most this many times that of their lasting pace.
const SLOWEST_PROBES: f64 = 16.0;
/// While the probes' own share lasts and only the buckets are low, the pause is at most this many times that of their
/// lasting pace. Upkeep's refill can pay for that without end.
const POOREST_PROBES: f64 = 3.0;
/// While upkeep is scarce, probes still have this share of the refill, and can save it up for a keepalive's bytes.
const TRICKLE: (f64, f64) = (UPKEEP_REFILL_SHARE / 2.0, 64.0);
/// The part of the general bucket's depth that is kept for statements, and for payloads which it can finish.
const SHORT_SHARE: f64 = 1.0 / 3.0;
/// When only that part is left, longer payloads still have this share of the refill, so that short ones cannot starve
/// them.
const LONG_REFILL_SHARE: f64 = 0.6;
/// The part of the reserve's depth that is kept for the device's own revocations.
const OWN_SHARE: f64 = 0.5;
/// The part of the reserve's depth that an uplink can spend only while the device lacks a revocation of its own.
const LOCKED_SHARE: f64 = 0.4;
/// While the device lacks such a revocation and the reserve holds less than [`LOCKED_SHARE`], the reserve takes this
/// much of the refill.
const NEEDY_REFILL_SHARE: f64 = 0.35;

/// The smallest budget that keeps the ten minutes once ordinary data has spent all that it may. Its upkeep pays for two
/// polls of `poll_bytes` in that time, and what its reserve keeps pays for a revocation of one frame.
pub fn least_bytes_per_day(poll_bytes: usize, frame_bytes: usize) -> u64 {
    let (frame_bytes, polls_bytes) = (frame_bytes as f64, poll_bytes as f64 * DAY_US / POLL_US);
    let refill_bytes = polls_bytes / UPKEEP_REFILL_SHARE + OVERDRAWN_FRAMES * frame_bytes;
    let revocation_bytes = (1.0 + advances::SPARE_FRAMES) * frame_bytes;
    (refill_bytes / (1.0 - DEPTHS.iter().sum::<f64>())).max(revocation_bytes / (LOCKED_SHARE * DEPTHS[RESERVE])) as u64
}

/// The circumstances in which a meter starts.
#[derive(Clone, Copy, Debug)]
pub struct Start {
    /// The clocks' first reading.
    pub now: Now,
    /// The machine's boot. Within one boot the uptime tells how long the driver was stopped.
    pub boot_id: Option<u64>,
    /// Whether the link is an *uplink*, by which a device fetches from a peer that it has named. Restarts, reports and
    /// other classes' revocations cannot spend the last of its reserve.
    pub is_uplink: bool,
}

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
    /// What they may take of a scarce upkeep. Without it a truck would stop polling until a quarter had refilled.
    trickle_bytes: f64,
    /// The part of the reserve that is kept for when the device `lacks_own`. Only an uplink has one.
    locked_bytes: Option<f64>,
    /// Whether it knows of a revocation, in a class that it takes, that is not active.
    lacks_own: bool,
    /// See [`Saved::overrun_bytes`].
    overrun_bytes: f64,
    /// What the general bucket held when saves began to fail.
    set_aside_bytes: Option<f64>,
    refilled_to: Uptime,
    /// The wall-clock time that matches `refilled_to`, if the clock has ever been set.
    wall_ms: Option<i64>,
    /// See [`Saved::behind_ms`].
    behind_ms: Option<i64>,
    /// How much of the time that the driver was stopped may still be credited, once the wall clock reveals it.
    stop_credit_ms: i64,
    boot_id: Option<u64>,
    /// Whether the machine ran all through the stop, and has a date. The wall clock's steps then need a witness.
    is_stop_timed: bool,
    /// How far such steps have moved `wall_ms` without one.
    unproven_ms: i64,
    /// The least room that each bucket has had since the start. The time before it could have refilled no more.
    stop_room_bytes: [f64; 4],
    history: History,
    advances: Advances,
    known: Known,
    /// The part of the sealed bucket that is open, and when its lowest version was heard.
    share: Share,
    shared_since: Uptime,
    /// Spent or refilled since the last [`Meter::take_save`], or infinite if a save is due for another reason.
    unsaved_bytes: f64,
    /// What each bucket has paid since the start, and how far that may go before a save is due.
    paid_bytes: [f64; 4],
    saved_to_bytes: [f64; 4],
}

impl Saved {
    /// The state to assume when the real one cannot be read: all is spent, but for a handshake and a small revocation.
    pub fn unknown(bytes_per_day: u64) -> Self {
        let left = [0.0, 0.5, OWN_SHARE, 0.0];
        let deficit = |bucket: usize| ((1.0 - left[bucket]) * DEPTHS[bucket] * bytes_per_day as f64) as i64;
        Self { deficits: std::array::from_fn(deficit), ..Self::default() }
    }

    /// The state after ordinary spending of so many bytes, so many milliseconds before `wall_ms`, oldest first.
    pub fn after_spending(bytes_per_day: u64, wall_ms: i64, spending: impl IntoIterator<Item = (u64, u64)>) -> Self {
        let mut meter = Meter::new(bytes_per_day, 0, Self::default(), Now::default());
        let mut last_age_ms = u64::MAX;
        for (age_ms, bytes) in spending.into_iter().chain([(0, 0)]) {
            meter.refill(last_age_ms.saturating_sub(age_ms) as f64 * 1e3, ANY);
            meter.take(GENERAL, bytes as f64);
            last_age_ms = age_ms;
        }
        Self { wall_ms: (wall_ms >= EARLIEST_WALL_MS).then_some(wall_ms), hours: None, ..meter.save() }
    }

    /// A state that lists no hours may have spent all that it could, unless the link has never been used.
    fn hours_or_worst(&self, bytes_per_day: f64) -> Hours {
        let refill_bytes = bytes_per_day * (1.0 - DEPTHS.iter().sum::<f64>());
        let lacking_bytes = self.deficits.iter().map(|bytes| *bytes as f64).sum::<f64>();
        let worst = || (*self != Self::default()).then(|| Hours::at_worst(refill_bytes as u64, lacking_bytes as u64));
        self.hours.clone().or_else(worst).unwrap_or_default()
    }
}

impl Meter {
    /// `frame_bytes` is the cost of the link's largest frame. A link that has never been used starts from
    /// `Saved::default()`.
    pub fn new(bytes_per_day: u64, frame_bytes: usize, saved: Saved, now: Now) -> Self {
        Self::resume(bytes_per_day, frame_bytes, saved, Start { now, boot_id: None, is_uplink: false })
    }

    /// [`Self::new`] for a driver that knows more of its start.
    pub fn resume(bytes_per_day: u64, frame_bytes: usize, saved: Saved, start: Start) -> Self {
        let Start { now, boot_id, is_uplink } = start;
        let is_same_boot = boot_id.is_some() && boot_id == saved.boot_id;
        let day = bytes_per_day as f64;
        let hours = saved.hours_or_worst(day);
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
            trickle_bytes: 0.0,
            locked_bytes: None,
            lacks_own: false,
            overrun_bytes: (saved.overrun_bytes as f64).min(day),
            set_aside_bytes: None,
            refilled_to: now.uptime,
            wall_ms: saved.wall_ms,
            behind_ms: saved.behind_ms,
            stop_credit_ms: MOST_STOPPED_MS,
            boot_id,
            is_stop_timed: is_same_boot && now.wall_ms >= EARLIEST_WALL_MS,
            unproven_ms: 0,
            stop_room_bytes: saved.deficits.map(|deficit| deficit as f64),
            history: History::new(hours),
            advances: Advances::default(),
            known: Known::new(saved.urgent_versions, saved.highest),
            share: saved.shares[1],
            shared_since: now.uptime,
            unsaved_bytes: f64::INFINITY,
            paid_bytes: [0.0; 4],
            saved_to_bytes: [0.0; 4],
        };
        meter.advances.owed_bytes = (saved.owed_bytes as f64).min(day);
        meter.advances.follows_crash = saved.is_ahead;
        meter.fit(frame_bytes);
        meter.move_debts();
        // An earlier program locked nothing. A frame's overdraft is still owed, or each restart would unlock another.
        let held_bytes = meter.levels[RESERVE] + meter.share.bytes as f64 + meter.frame_bytes;
        let locked_bytes = (meter.locked_depth() - saved.locked_deficit as f64).min(held_bytes).max(0.0);
        meter.locked_bytes = is_uplink.then_some(locked_bytes);
        if let Some(then_ms) = saved.uptime_ms.filter(|_| is_same_boot) {
            let stopped_ms = (now.uptime.0 / 1_000).saturating_sub(then_ms) as i64;
            meter.credit_stop(stopped_ms);
            meter.move_marks(stopped_ms);
        }
        meter.advance(now);
        meter
    }

    /// A budget that has been lowered may have spent more of a small bucket than that now holds. The general bucket takes
    /// the debt over, so that revocations do not wait for it. What any link can overdraw stays, or each restart would
    /// allow as much again.
    fn move_debts(&mut self) {
        self.share.bytes = self.share.bytes.min(self.levels[SEALED] as u64);
        let lead_bytes = (self.share.bytes as f64).min(SMALL_SAVED_AHEAD * self.depth(RESERVE));
        for (bucket, overdraft) in [(UPKEEP, self.frame_bytes), (RESERVE, self.frame_bytes + lead_bytes), (SEALED, 0.0)]
        {
            let debt = (-overdraft - self.levels[bucket]).max(0.0);
            self.levels[bucket] += debt;
            self.levels[GENERAL] = (self.levels[GENERAL] - debt).max(-self.bytes_per_day);
            self.stop_room_bytes[GENERAL] += debt;
        }
    }

    /// Allows for frames that cost this much, if they are larger than the meter knew of.
    pub fn fit(&mut self, frame_bytes: usize) {
        self.frame_bytes = self.frame_bytes.max(frame_bytes as f64);
        let refill = self.bytes_per_day * (1.0 - DEPTHS.iter().sum::<f64>()) - OVERDRAWN_FRAMES * self.frame_bytes;
        self.refill_bytes_per_day = refill.max(self.bytes_per_day / 4.0);
    }

    /// Refills up to `now`. Call it before anything else, and every second or so while [`Self::is_holding_back`].
    ///
    /// Uptime drives the refill. Only the wall clock knows how long the machine was off, and it may be set long
    /// after the start, so its forward steps count too: until it is trusted, for two days in all, and only
    /// against what was spent before the start. After a restart within one boot, they count only as far as a time
    /// service or a signed date bears them out.
    pub fn advance(&mut self, now: Now) {
        let elapsed_ms = now.uptime.since(self.refilled_to) / 1_000;
        self.refilled_to = self.refilled_to + elapsed_ms * 1_000;
        self.history.pass(elapsed_ms);
        self.move_marks(elapsed_ms as i64);
        self.refill(elapsed_ms as f64 * 1e3, ANY);
        if now.wall_ms < EARLIEST_WALL_MS {
            return;
        }
        let is_behind = self.wall_ms.is_some_and(|wall_ms| wall_ms.saturating_sub(now.wall_ms) > MOST_STOPPED_MS);
        let expected_ms = if is_behind { self.behind_ms } else { self.wall_ms };
        let stopped_ms = now.wall_ms.saturating_sub(expected_ms.unwrap_or(now.wall_ms)).clamp(0, self.stop_credit_ms);
        self.stop_credit_ms -= stopped_ms;
        self.move_marks(stopped_ms);
        match self.is_stop_timed {
            true => self.unproven_ms += stopped_ms,
            false => self.credit_stop(stopped_ms),
        }
        if now.wall_trusted {
            self.witness(now.wall_ms);
            (self.wall_ms, self.behind_ms, self.stop_credit_ms, self.unproven_ms) = (Some(now.wall_ms), None, 0, 0);
        } else {
            // A clock that is behind must not earn the same time again when it is put right.
            let mark_ms = if is_behind { &mut self.behind_ms } else { &mut self.wall_ms };
            *mark_ms = Some(now.wall_ms).max(*mark_ms);
        }
    }

    fn move_marks(&mut self, by_ms: i64) {
        self.wall_ms.iter_mut().chain(&mut self.behind_ms).for_each(|ms| *ms = ms.saturating_add(by_ms));
    }

    fn credit_stop(&mut self, stopped_ms: i64) {
        self.history.pass_stopped(stopped_ms as u64);
        self.refill(stopped_ms as f64 * 1e3, self.stop_room_bytes);
    }

    /// Credits as much of the unproven steps as lies before a date that has surely come.
    fn witness(&mut self, date_ms: i64) {
        let proven_ms = self.unproven_ms - self.wall_ms.unwrap_or(0).saturating_sub(date_ms).clamp(0, self.unproven_ms);
        self.unproven_ms -= proven_ms;
        self.credit_stop(proven_ms);
    }

    /// Opens a share of the sealed bucket if the node has verified a new root or urgent version, and makes any advance
    /// that is due.
    pub fn follow(&mut self, node: &Node) {
        if self.unproven_ms > 0 {
            let dates = node.newest_releases().map(|release| release.issued);
            self.witness(dates.fold(node.signed_time(), Ord::max).unix_ms());
        }
        self.locked_bytes.take_if(|_| node.is_issuers());
        self.lacks_own = self.locked_bytes.is_some() && node.lacks_own_revocation();
        let root = Some(node.trust().epoch()).filter(|epoch| *epoch > 1).map(|epoch| (None, Version::new(epoch, 0)));
        self.note_urgent(|| node.newest_releases().map(|release| (Some(&release.class), release.urgent)).chain(root));
        self.follow_changes(node);
    }

    fn note_urgent<'a, I: Iterator<Item = (Option<&'a ClassName>, Version)>>(&mut self, all: impl Fn() -> I) {
        let Some(news) = self.known.take_news(all, self.share.from) else { return };
        self.unsaved_bytes = f64::INFINITY;
        for version in news {
            // What is left of the last share is added to the new one only as far as the reserve has been needed.
            let left_bytes = self.share.bytes.min(self.room(RESERVE) as u64);
            let is_shared =
                self.share.bytes as f64 > self.frame_bytes && self.refilled_to.since(self.shared_since) < SHARING_US;
            if !is_shared {
                (self.share.from, self.shared_since) = (version, self.refilled_to);
            }
            self.share =
                Share { from: version.min(self.share.from), bytes: (self.levels[SEALED] as u64 + left_bytes) / 2 };
        }
    }

    /// Lets the share make up what the reserve lacks of `bytes`. Returns what it can then pay.
    fn draw(&mut self, bytes: usize) -> f64 {
        let drawn = ((bytes as f64 + self.locked_bytes.unwrap_or(0.0) - self.levels[RESERVE]).ceil() as u64)
            .min(self.share.bytes);
        self.share.bytes -= drawn;
        self.levels[SEALED] -= drawn as f64;
        self.levels[RESERVE] += drawn as f64;
        self.levels[RESERVE] - self.withheld_bytes()
    }

    /// The part of the reserve that pays for nothing just now.
    fn withheld_bytes(&self) -> f64 {
        self.locked_bytes.filter(|_| !self.lacks_own).unwrap_or(0.0)
    }

    fn locked_depth(&self) -> f64 {
        LOCKED_SHARE * self.depth(RESERVE)
    }

    /// Charges a frame that is about to leave. If it returns false, nothing pays for the frame, and it must be dropped.
    #[must_use]
    pub fn send(&mut self, bytes: usize, traffic: Traffic) -> bool {
        let may_try = match traffic {
            Traffic::Probe => Some(self.probe_bytes() > 0.0),
            // A whole try overdraws a bucket by no more than one large frame could.
            Traffic::Sequel => Some(!self.is_holding_back || self.levels[UPKEEP] + self.frame_bytes > bytes as f64),
            Traffic::Ordinary | Traffic::Urgent => None,
        };
        match may_try {
            Some(false) => return false,
            Some(true) => self.probed_bytes += bytes as f64,
            None => {}
        }
        let is_poor_probe = may_try.is_some() && self.is_upkeep_scarce();
        let is_reserves = traffic == Traffic::Urgent || (is_poor_probe && self.unkept_bytes() > 0.0);
        if is_poor_probe && !is_reserves {
            self.trickle_bytes -= bytes as f64;
        }
        let fallback = if is_reserves { RESERVE } else { UPKEEP };
        let bucket = if self.is_holding_back { fallback } else { GENERAL };
        let level = if bucket == RESERVE { self.draw(bytes) } else { self.levels[bucket] };
        let is_covered = level > 0.0 || traffic == Traffic::Sequel;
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
        let unpaid_bytes = (bytes as f64 - reserved - self.levels[GENERAL].max(0.0)).max(0.0);
        self.overrun_bytes = (self.overrun_bytes + unpaid_bytes).min(self.refill_bytes_per_day);
        self.take(GENERAL, bytes as f64 - reserved);
    }

    /// Takes whether saves succeed. While they do not, each restart would find the same level again, so ordinary data
    /// has only what has come in since. So has a revocation that the reserve cannot finish.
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
        let reserve_bytes = bytes(self.levels[RESERVE] + self.share.bytes as f64 - self.withheld_bytes());
        let kept_bytes = reserve_bytes.saturating_sub(bytes(self.unkept_bytes()));
        let long_bytes = if self.is_holding_long || self.is_holding_back {
            0
        } else {
            bytes(self.long_bytes.min(self.levels[GENERAL]))
        };
        let spare_bytes =
            reserve_bytes.saturating_sub((OWN_SHARE * self.depth(RESERVE) - self.withheld_bytes()) as u64);
        // Probes go at twice their lasting pace while their burst is whole, and ever more slowly as it is used.
        let (lasting, burst) = (PROBE_SHARES.0 * self.bytes_per_day, PROBE_SHARES.1 * self.bytes_per_day);
        let left_bytes = Some(self.probe_bytes()).filter(|bytes| *bytes > 0.0);
        let slowness = |left: f64, most: f64| (burst / 2.0 / left).min(most);
        let least = slowness(burst - self.probed_bytes, SLOWEST_PROBES);
        let probe_us_per_byte =
            left_bytes.map(|left| (DAY_US / lasting * slowness(left, POOREST_PROBES).max(least)) as u64);
        let urgent_bytes = ordinary_bytes + reserve_bytes;
        Allowance {
            ordinary_bytes,
            urgent_bytes,
            upkeep_bytes,
            is_upkeep_scarce: self.is_upkeep_scarce(),
            is_unsaved: self.set_aside_bytes.is_some(),
            share: self.share,
            kept_bytes,
            long_bytes,
            spare_bytes,
            probe_us_per_byte,
        }
    }

    /// What the reserve holds beyond what is kept for payloads which it can finish.
    fn unkept_bytes(&self) -> f64 {
        let kept_share = if self.set_aside_bytes.is_some() { 1.0 } else { KEPT_SHARE };
        self.levels[RESERVE] - kept_share * self.depth(RESERVE)
    }

    /// What probes may take at once. They leave the last of the upkeep to handshakes, and the reserve what it keeps.
    fn probe_bytes(&self) -> f64 {
        let general_bytes = if self.is_holding_back { 0.0 } else { self.levels[GENERAL] };
        let upkeep_bytes =
            (self.levels[UPKEEP] - self.depth(UPKEEP) / 4.0).max(self.trickle_bytes.min(self.levels[UPKEEP]));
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

    /// The budget, less the spending that the refill has yet to make up for.
    pub fn left_bytes(&self) -> u64 {
        (self.bytes_per_day - self.advances.owed_bytes - (0..DEPTHS.len()).map(|bucket| self.room(bucket)).sum::<f64>())
            .round() as u64
    }

    /// How much may be read of an answer whose length the server chooses. It may run up a debt while the last 24 hours
    /// have room beside the reserves, and a small debt in any case.
    ///
    /// The debts of crashes and of a lowered budget do not count, or no poll could find a revocation.
    pub fn longest_answer_bytes(&self) -> u64 {
        let room_bytes =
            self.bytes_per_day - self.history.fullest_day_bytes(0.0) - self.depth(RESERVE) - self.depth(SEALED);
        room_bytes.max(self.levels[GENERAL].max(-self.overrun_bytes) + self.depth(RESERVE)) as u64
    }

    /// Whether the last 24 hours have carried less than half of the budget.
    pub fn is_mostly_unspent(&self) -> bool {
        self.history.fullest_day_bytes(0.0) < self.bytes_per_day / 2.0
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
        let mut saved = Saved { hours: Some(self.history.to_save(ahead as u64)), is_ahead: true, ..self.save() };
        saved.deficits[GENERAL] += ahead as i64;
        // A debt in the general bucket stops neither of these.
        for (bucket, opened_bytes) in [(UPKEEP, 0.0), (RESERVE, self.share.bytes as f64 - self.withheld_bytes())] {
            let lead = self.paid_bytes[bucket].min(SMALL_SAVED_AHEAD * DEPTHS[bucket] * self.bytes_per_day);
            self.saved_to_bytes[bucket] = self.paid_bytes[bucket] + lead / 2.0;
            // More would be a debt after a crash, which the next revocation's share would pay. The general bucket bears it.
            let lead = lead.min((self.levels[bucket] + opened_bytes).max(0.0));
            saved.deficits[bucket] += lead as i64;
            saved.deficits[GENERAL] -= lead as i64;
        }
        Some(saved)
    }

    /// The exact state, for a clean stop.
    pub fn save(&self) -> Saved {
        let mut deficits = std::array::from_fn(|bucket| self.room(bucket).ceil() as i64);
        deficits[GENERAL] -= self.set_aside_bytes.unwrap_or(0.0).min(self.room(GENERAL)) as i64;
        Saved {
            wall_ms: self.wall_ms,
            behind_ms: self.behind_ms,
            deficits,
            urgent_versions: self.known.sum,
            shares: [Share::NONE, self.share],
            highest: self.known.to_save(),
            probed_bytes: self.probed_bytes as u64,
            locked_deficit: self.locked_bytes.map_or(0, |bytes| (self.locked_depth() - bytes).ceil() as u64),
            hours: Some(self.history.to_save(0)),
            boot_id: self.boot_id,
            uptime_ms: self.boot_id.map(|_| self.refilled_to.0 / 1_000),
            overrun_bytes: self.overrun_bytes.ceil() as u64,
            owed_bytes: self.advances.owed_bytes.ceil() as u64,
            is_ahead: false,
        }
    }

    fn depth(&self, bucket: usize) -> f64 {
        DEPTHS[bucket] * self.bytes_per_day
    }

    fn resume_bytes(&self) -> f64 {
        RESUME_BYTES.min(self.depth(GENERAL) / 4.0)
    }

    fn room(&self, bucket: usize) -> f64 {
        self.depth(bucket) - self.levels[bucket]
    }

    /// A debt stops growing at a day's refill, so that a flood's effect ends, and a flood does not wear the flash.
    fn take(&mut self, bucket: usize, bytes: f64) {
        let taken = bytes.min(self.levels[bucket] + self.refill_bytes_per_day).max(0.0);
        self.levels[bucket] -= taken;
        if let Some(locked_bytes) = self.locked_bytes.as_mut().filter(|_| self.lacks_own) {
            *locked_bytes = locked_bytes.min(self.levels[RESERVE].max(0.0));
        }
        self.history.spend(bytes.round() as u64);
        self.unsaved_bytes += taken;
        self.paid_bytes[bucket] += taken;
        self.is_holding_back |= self.levels[GENERAL] <= 0.0;
        let left_bytes = self.long_bytes - if bucket == GENERAL && !self.is_holding_long { taken } else { 0.0 };
        self.long_bytes = left_bytes.max(0.0);
        self.is_holding_long |= self.long_bytes < self.frame_bytes;
    }

    fn refill(&mut self, elapsed_us: f64, mut most_bytes: [f64; 4]) {
        let whole_income = self.refill_bytes_per_day * elapsed_us / DAY_US;
        let mut left = self.affordable_bytes(whole_income);
        let cut_bytes = whole_income - left;
        // The general bucket's part of the refill is the first to be cut.
        let income = whole_income.min(left / (2.0 * REFILL_SHARE + UPKEEP_REFILL_SHARE));
        let (reserved_bytes, locked_depth) = (self.levels[RESERVE].max(0.0), self.locked_depth());
        let reserves = if self.lacks_own && reserved_bytes < locked_depth { NEEDY_REFILL_SHARE } else { REFILL_SHARE };
        let shares = [(RESERVE, reserves), (UPKEEP, UPKEEP_REFILL_SHARE), (SEALED, REFILL_SHARE)];
        let shares = shares.map(|(bucket, share)| (bucket, income * share));
        let overflow = [GENERAL, SEALED, RESERVE, UPKEEP].map(|bucket| (bucket, income));
        for (bucket, most) in shares.into_iter().chain(overflow) {
            let added = self.room(bucket).min(most).min(most_bytes[bucket]).min(left).max(0.0);
            self.levels[bucket] += added;
            if bucket == GENERAL {
                self.overrun_bytes = (self.overrun_bytes - added).max(0.0);
            }
            most_bytes[bucket] -= added;
            self.stop_room_bytes[bucket] = self.stop_room_bytes[bucket].min(most_bytes[bucket]).min(self.room(bucket));
            left -= added;
            self.unsaved_bytes += added;
        }
        self.advances.owed_bytes = (self.advances.owed_bytes - cut_bytes - left).max(0.0);
        // The other half of the reserve's refill pays for the reports that find the next revocation.
        let added_bytes = (self.levels[RESERVE] - reserved_bytes).max(0.0) / 2.0;
        self.locked_bytes = self.locked_bytes.map(|bytes| (bytes + added_bytes).min(locked_depth));
        self.trickle_bytes = (self.trickle_bytes + income * TRICKLE.0).min(TRICKLE.1);
        self.probed_bytes = (self.probed_bytes - PROBE_SHARES.0 * self.bytes_per_day * elapsed_us / DAY_US).max(0.0);
        let resume_bytes = self.resume_bytes();
        self.is_holding_back &= self.levels[GENERAL] < resume_bytes;
        // Long payloads are also sure of a part of the refill, or short messages could starve them.
        let sure_bytes = (self.long_bytes + income * LONG_REFILL_SHARE).min(resume_bytes);
        let short_bytes = SHORT_SHARE * self.depth(GENERAL) + self.advances.lacked_bytes;
        self.long_bytes = sure_bytes.max(self.levels[GENERAL] - short_bytes).max(0.0);
        self.is_holding_long &= self.long_bytes < resume_bytes;
    }
}
