//! A link's daily budget, which goes out in a strict order: the device's own revocations, the polls that find them, other
//! revocations, short routine traffic, and long payloads.
//!
//! The ledger keeps the accounts. The [`Meter`] says which of them pays for each frame, and what the link may still carry.

mod history;
mod known;
mod ledger;
mod saved;
#[cfg(test)]
mod tests;
mod time;

use self::history::History;
pub use self::history::Hours;
use self::known::Known;
use self::ledger::{DAY_US, DEPTHS, Ledger, NEWS, OVERDRAWN_FRAMES, OWN, POLLS, PROBES, REFILLS, RESERVE, REST, Ranks};
pub use self::saved::Saved;
use self::time::Clocks;
use crate::node::{Allowance, Node, Share, Traffic};
use crate::{ClassName, Now, Uptime, Version};

/// Two polls must fit in the ten minutes in which a revocation is promised, since one may be lost.
const POLL_US: f64 = 300e6;
/// The smallest revocation costs this many frames, with its statement, the reports and a spare symbol.
const SMALL_REVOCATION_FRAMES: f64 = 4.0;
/// Ordinary data waits until this much has come in, since a request for less would cost too much beside its answer.
const RESUME_BYTES: f64 = 8_000.0;
/// Revocations that are heard within this long have one share between them, for as long as it lasts.
const SHARING_US: u64 = DAY_US as u64;
/// The part of the reserves that is kept for payloads which they can finish. Larger ones still have their refill.
const KEPT_SHARE: f64 = 0.75;
/// A pause after a probe is at most this many times that of their lasting pace.
const SLOWEST_PROBES: f64 = 16.0;
/// The part of the last rank's claim that is kept for statements, and for payloads which it can finish.
const SHORT_SHARE: f64 = 1.0 / 3.0;
/// When only that part is left, longer payloads still have this share of the refill, so that short ones cannot starve them.
const LONG_REFILL_SHARE: f64 = 0.6;
/// Once the room is gone, the device's own revocations still have this share of the budget in ten minutes. So a burst of
/// them leaves enough for the next.
const OWN_PACE: (f64, f64) = (0.01, 600e6);

/// The smallest budget that keeps the ten minutes once ordinary data has spent all that it may. It pays for two polls of
/// `poll_bytes` in that time, and for a revocation of one frame.
pub fn least_bytes_per_day(poll_bytes: usize, frame_bytes: usize) -> u64 {
    let (frame_bytes, polls_bytes) = (frame_bytes as f64, poll_bytes as f64 * DAY_US / POLL_US);
    let refill_bytes = polls_bytes / REFILLS[POLLS] + OVERDRAWN_FRAMES * frame_bytes;
    (refill_bytes / (1.0 - DEPTHS.iter().sum::<f64>())).max(SMALL_REVOCATION_FRAMES * frame_bytes / DEPTHS[OWN]) as u64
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

/// What may spend the room that the last 24 hours leave, and so go ahead of the refill.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Overdraft {
    /// For a beam, whose repeats would take it all.
    Nothing,
    /// New revocations, until those hours have carried half of the budget. Anyone may ask for them without end.
    News,
    /// As `Short`, and as `News` while the link mostly serves others. It is for a link that fetches and has guests too.
    Mixed,
    /// All but the payloads that it cannot finish. It is for a link that only fetches.
    Short,
}

/// What a link may still spend.
#[derive(Clone, Debug)]
pub struct Meter {
    ledger: Ledger,
    clocks: Clocks,
    overdraft: Overdraft,
    /// What short traffic, and what a new revocation, may have of the room just now.
    short_room_bytes: f64,
    news_room_bytes: f64,
    /// See [`Saved::served_bytes`].
    served_bytes: f64,
    /// Whether ordinary data is held back until it can have [`RESUME_BYTES`].
    is_holding_back: bool,
    /// What long payloads may have, and whether they wait for that to be so much.
    long_bytes: f64,
    is_holding_long: bool,
    /// Whether it knows of a revocation, in a class that it takes, that is not active. At the issuer, all are its own.
    lacks_own: bool,
    /// See [`Saved::overrun_bytes`].
    overrun_bytes: f64,
    /// What the last rank held when saves began to fail.
    set_aside_bytes: Option<f64>,
    known: Known,
    /// The part of the claim of news that is open, and when its lowest version was heard.
    share: Share,
    shared_since: Uptime,
    /// What has been paid since the start for polls, probes and urgent data, and how far that may go before a save is due.
    paid_bytes: Ranks,
    saved_to_bytes: Ranks,
}

impl Meter {
    /// `frame_bytes` is the cost of the link's largest frame. A link that has never been used starts from
    /// `Saved::default()`.
    pub fn new(bytes_per_day: u64, frame_bytes: usize, saved: Saved, now: Now) -> Self {
        Self::resume(bytes_per_day, frame_bytes, saved, Start { now, boot_id: None, is_uplink: false })
    }

    /// [`Self::new`] for a driver that knows more of its start.
    pub fn resume(bytes_per_day: u64, frame_bytes: usize, saved: Saved, start: Start) -> Self {
        let day = bytes_per_day as f64;
        let mut depths = DEPTHS.map(|share| share * day);
        if !start.is_uplink {
            (depths[OWN], depths[RESERVE]) = (0.0, depths[OWN] + depths[RESERVE]);
        }
        let history = History::new(saved.hours_or_worst(day));
        let ledger = Ledger::new(day, frame_bytes as f64, depths, saved.deficits(depths[OWN]), history);
        let (clocks, stopped_ms) = Clocks::resume(&saved, start);
        let mut meter = Self {
            share: Share { bytes: saved.shares[1].bytes.min(ledger.levels[NEWS] as u64), ..saved.shares[1] },
            shared_since: start.now.uptime,
            ledger,
            clocks,
            overdraft: Overdraft::Nothing,
            short_room_bytes: 0.0,
            news_room_bytes: 0.0,
            served_bytes: saved.served_bytes as f64,
            is_holding_back: true,
            long_bytes: 0.0,
            is_holding_long: true,
            lacks_own: false,
            overrun_bytes: (saved.overrun_bytes as f64).min(day),
            set_aside_bytes: None,
            known: Known::new(saved.urgent_versions, saved.highest),
            paid_bytes: Ranks::default(),
            saved_to_bytes: Ranks::default(),
        };
        meter.pass(stopped_ms, true);
        meter.advance(start.now);
        meter
    }

    /// Sets what may be an overdraft. At first nothing may.
    pub fn allow(&mut self, overdraft: Overdraft) {
        self.overdraft = overdraft;
        self.pass(0, false);
    }

    /// Allows for frames that cost this much, if they are larger than the meter knew of.
    pub fn fit(&mut self, frame_bytes: usize) {
        self.ledger.frame_bytes = self.ledger.frame_bytes.max(frame_bytes as f64);
    }

    /// Refills up to `now`. Call it before anything else, and every second or so while [`Self::is_holding_back`].
    pub fn advance(&mut self, now: Now) {
        let (running_ms, stopped_ms) = self.clocks.advance(now);
        self.pass(running_ms, false);
        if stopped_ms > 0 {
            self.pass(stopped_ms, true);
        }
    }

    /// Lets time pass. A stop makes up only for what was spent before the start.
    fn pass(&mut self, elapsed_ms: i64, is_stop: bool) {
        let (ledger, elapsed_us) = (&mut self.ledger, elapsed_ms as f64 * 1e3);
        let (day, level) = (ledger.bytes_per_day, ledger.levels[REST]);
        let income = ledger.refill_bytes_per_day() * elapsed_us / DAY_US;
        ledger.history.pass(elapsed_ms as u64, is_stop);
        ledger.refill(income, is_stop);
        self.overrun_bytes = (self.overrun_bytes - (ledger.levels[REST] - level)).max(0.0);
        // An overdraft that cannot be saved would be made again at each start.
        let overdraft = if self.set_aside_bytes.is_some() { Overdraft::Nothing } else { self.overdraft };
        let is_serving = overdraft == Overdraft::Mixed && self.served_bytes >= ledger.depths[REST] / 2.0;
        let is_short = overdraft >= Overdraft::Mixed && !is_serving;
        if is_short && !is_stop {
            ledger.top_up(OWN_PACE.0 * day * elapsed_us / OWN_PACE.1, self.overrun_bytes);
        }
        let room = if overdraft == Overdraft::Nothing { 0.0 } else { ledger.room_bytes() };
        (self.short_room_bytes, self.news_room_bytes) =
            if is_short { (room, 0.0) } else { (0.0, room.min(day / 2.0 - ledger.carried_bytes())) };
        let resume_bytes = RESUME_BYTES.min(SHORT_SHARE * ledger.depths[REST]);
        let sure_bytes = (self.long_bytes + income * LONG_REFILL_SHARE).min(resume_bytes);
        self.long_bytes = sure_bytes.max(ledger.levels[REST] - SHORT_SHARE * ledger.depths[REST]);
        self.is_holding_long &= self.long_bytes < resume_bytes;
        self.is_holding_back =
            self.ordinary_bytes() <= 0.0 || (self.is_holding_back && self.ordinary_bytes() < resume_bytes);
    }

    /// Opens a share if the node has verified a new root or urgent version.
    pub fn follow(&mut self, node: &Node) {
        if self.clocks.unproven_ms > 0 {
            let dates = node.newest_releases().map(|release| release.issued);
            let proven_ms = self.clocks.witness(dates.fold(node.signed_time(), Ord::max).unix_ms());
            self.pass(proven_ms, true);
        }
        if node.is_issuers() && self.overdraft >= Overdraft::Mixed {
            self.allow(Overdraft::News);
        }
        let is_fetching = self.ledger.depths[OWN] > 0.0 || self.overdraft >= Overdraft::Mixed;
        self.lacks_own = is_fetching && (node.is_issuers() || node.lacks_own_revocation());
        let root = Some(node.trust().epoch()).filter(|epoch| *epoch > 1).map(|epoch| (None, Version::new(epoch, 0)));
        self.note_urgent(|| node.newest_releases().map(|release| (Some(&release.class), release.urgent)).chain(root));
    }

    fn note_urgent<'a, I: Iterator<Item = (Option<&'a ClassName>, Version)>>(&mut self, all: impl Fn() -> I) {
        let Some(news) = self.known.take_news(all, self.share.from) else { return };
        self.ledger.unsaved_bytes = f64::INFINITY;
        for version in news {
            // What is left of the last share is added to the new one only as far as the reserve has been needed.
            let left_bytes = self.share.bytes.min(self.ledger.deficit(RESERVE) as u64);
            let is_shared = self.clocks.counted_to.since(self.shared_since) < SHARING_US;
            if !is_shared || self.share.bytes as f64 <= self.ledger.frame_bytes {
                (self.share.from, self.shared_since) = (version, self.clocks.counted_to);
            }
            let bytes = (self.ledger.levels[NEWS] as u64 + left_bytes) / 2;
            self.share = Share { from: version.min(self.share.from), bytes };
        }
    }

    /// What ordinary data may have at once. A payload that needs more is *long*.
    fn ordinary_bytes(&self) -> f64 {
        self.ledger.levels[REST].max(self.short_room_bytes.clamp(0.0, self.ledger.depths[REST]))
    }

    /// What else pays for urgent data, in the order in which it is spent. The second is the room.
    fn reserves(&self) -> [(usize, f64); 4] {
        let levels = &self.ledger.levels;
        let paid_bytes = if self.is_holding_back { 0.0 } else { levels[REST] };
        let room_bytes = if self.share.bytes > 0 { (self.news_room_bytes - paid_bytes).max(0.0) } else { 0.0 };
        let own_bytes = if self.lacks_own { levels[OWN] } else { 0.0 };
        [(RESERVE, levels[RESERVE]), (REST, room_bytes), (NEWS, self.share.bytes as f64), (OWN, own_bytes)]
    }

    /// What a rank can pay, where [`RESERVE`] stands for all the reserves. Polls and probes have one debt between them.
    fn funds(&self, rank: usize) -> f64 {
        let levels = &self.ledger.levels;
        match rank {
            REST => self.ordinary_bytes(),
            RESERVE => self.reserves().iter().map(|(_, bytes)| bytes).sum(),
            POLLS => levels[POLLS] + levels[PROBES].min(0.0),
            _ => levels[PROBES] + levels[POLLS].min(0.0),
        }
    }

    fn pay(&mut self, rank: usize, mut bytes: f64) {
        self.paid_bytes[rank] += bytes;
        if rank == RESERVE {
            for (payer, most_bytes) in self.reserves() {
                let paid = bytes.min(most_bytes).max(0.0);
                self.share.bytes -= if payer == NEWS { paid.ceil() as u64 } else { 0 };
                self.take(payer, paid, most_bytes);
                bytes -= paid;
            }
        }
        self.take(rank, bytes, self.ordinary_bytes());
    }

    /// The last rank was allowed `allowed_bytes`, and what it pays beyond those is no overdraft but a plain debt.
    fn take(&mut self, rank: usize, bytes: f64, allowed_bytes: f64) {
        if rank == REST {
            self.ledger.note_overdraft(bytes.min(allowed_bytes) - self.ledger.levels[REST].max(0.0));
            (self.short_room_bytes, self.news_room_bytes) =
                (self.short_room_bytes - bytes, self.news_room_bytes - bytes);
            self.long_bytes = (self.long_bytes - if self.is_holding_long { 0.0 } else { bytes }).max(0.0);
        }
        self.ledger.charge(rank, bytes);
        self.is_holding_back |= self.ordinary_bytes() <= 0.0;
        self.is_holding_long |= self.long_bytes < self.ledger.frame_bytes;
    }

    /// Charges a frame that is about to leave. If it returns false, nothing pays for the frame, and it must be dropped.
    #[must_use]
    pub fn send(&mut self, bytes: usize, traffic: Traffic) -> bool {
        let (bytes, frame_bytes) = (bytes as f64, self.ledger.frame_bytes);
        let rank = match traffic {
            Traffic::Probe | Traffic::Sequel => PROBES,
            _ if !self.is_holding_back => REST,
            Traffic::Urgent => RESERVE,
            Traffic::Ordinary => POLLS,
        };
        let is_covered = self.funds(rank) > if traffic == Traffic::Sequel { bytes - frame_bytes } else { 0.0 };
        if is_covered {
            self.served_bytes += if rank == REST && self.overdraft == Overdraft::Mixed { bytes } else { 0.0 };
            self.pay(rank, bytes);
        }
        is_covered
    }

    /// Charges a frame that has arrived, on a link that is billed both ways. Nobody can be stopped from sending, so
    /// whatever is not urgent data delays only ordinary data.
    pub fn receive(&mut self, bytes: usize, traffic: Traffic) {
        let (bytes, is_reserved) = (bytes as f64, traffic == Traffic::Urgent && self.is_holding_back);
        let reserved = if is_reserved { self.funds(RESERVE).clamp(0.0, bytes) } else { 0.0 };
        if is_reserved {
            self.pay(RESERVE, reserved);
        }
        let unpaid_bytes = (bytes - reserved - self.ordinary_bytes()).max(0.0);
        self.overrun_bytes = (self.overrun_bytes + unpaid_bytes).min(self.ledger.refill_bytes_per_day());
        self.served_bytes = (self.served_bytes.min(self.ledger.depths[REST]) - bytes).max(0.0);
        self.pay(REST, bytes - reserved);
    }

    /// Whether ordinary data must wait.
    pub fn is_holding_back(&self) -> bool {
        self.is_holding_back
    }

    /// Whether only an overdraft would pay for ordinary data, and long payloads must wait.
    pub fn is_ahead_of_pace(&self) -> bool {
        !self.is_holding_back && self.is_holding_long && self.ledger.levels[REST] <= 0.0
    }

    /// What may cross at once. A claim that is not empty pays for a whole frame.
    pub fn allowance(&self) -> Allowance {
        let Ledger { levels, depths, frame_bytes, .. } = &self.ledger;
        let bytes = |level: f64| if level > 0.0 { level.max(*frame_bytes) as u64 } else { 0 };
        let unless_held = |level: f64| if self.is_holding_back { 0 } else { bytes(level) };
        let (ordinary_bytes, reserve_bytes) = (unless_held(self.ordinary_bytes()), bytes(self.funds(RESERVE)));
        let long_bytes = if self.is_holding_long { 0 } else { unless_held(self.long_bytes.min(self.ordinary_bytes())) };
        let own_bytes = if self.lacks_own { unless_held(self.short_room_bytes) } else { 0 };
        let urgent_bytes = ordinary_bytes.max(own_bytes) + reserve_bytes;
        // A revocation that cannot be finished is paced like any long payload, where it could otherwise overdraw.
        let kept_share = if self.set_aside_bytes.is_some() { 1.0 } else { KEPT_SHARE };
        let unkept_bytes = bytes(levels[OWN] + levels[RESERVE] - kept_share * (depths[OWN] + depths[RESERVE]));
        let can_overdraw = ordinary_bytes > 0 && self.short_room_bytes > levels[REST];
        let paced_bytes = if can_overdraw { long_bytes } else { ordinary_bytes + unkept_bytes };
        // Others' revocations leave as much for the device's own where that has no claim of its own.
        let unclaimed_own_bytes = DEPTHS[OWN] * self.ledger.bytes_per_day - depths[OWN];
        // Probes go at twice their lasting pace while their claim is whole, and ever more slowly as it is used.
        let lasting_us = DAY_US / (REFILLS[PROBES] * self.ledger.refill_bytes_per_day());
        let slowness = (depths[PROBES] / 2.0 / levels[PROBES]).min(SLOWEST_PROBES);
        Allowance {
            ordinary_bytes,
            urgent_bytes,
            upkeep_bytes: self.is_holding_back.then(|| bytes(self.funds(POLLS))),
            is_upkeep_scarce: self.is_upkeep_scarce(),
            is_unsaved: self.set_aside_bytes.is_some(),
            share: Share { bytes: self.share.bytes + self.reserves()[1].1 as u64, ..self.share },
            kept_bytes: urgent_bytes.saturating_sub(paced_bytes),
            long_bytes,
            spare_bytes: bytes(levels[RESERVE] + self.share.bytes as f64).saturating_sub(unclaimed_own_bytes as u64),
            probe_us_per_byte: (self.funds(PROBES) > 0.0).then_some((lasting_us * slowness) as u64),
        }
    }

    /// Whether handshakes should be rationed, so that no one stranger takes the last of them.
    pub fn is_upkeep_low(&self) -> bool {
        self.is_holding_back && self.funds(POLLS) < self.ledger.depths[POLLS] / 2.0
    }

    /// Whether the rest of the upkeep should be kept for new contacts.
    pub fn is_upkeep_scarce(&self) -> bool {
        self.is_holding_back && self.funds(POLLS) < self.ledger.depths[POLLS] / 4.0
    }

    /// Whether probes can pay for more than keeping in touch.
    pub fn can_spare_probes(&self) -> bool {
        self.funds(PROBES) > self.ledger.depths[PROBES] / 4.0
    }

    /// The budget, less the spending that the refill has yet to make up for.
    pub fn left_bytes(&self) -> u64 {
        (self.ledger.bytes_per_day - (0..=REST).map(|rank| self.ledger.deficit(rank)).sum::<f64>()).round() as u64
    }

    /// How much may be read of an answer whose length the server chooses. It may run up a debt while the last 24 hours
    /// have room beside the claims, and a small debt in any case.
    ///
    /// The debts of crashes and of a lowered budget do not count, or no poll could find a revocation.
    pub fn longest_answer_bytes(&self) -> u64 {
        let Ledger { bytes_per_day, depths, levels, .. } = &self.ledger;
        let room_bytes = bytes_per_day - self.ledger.carried_bytes() - depths[..REST].iter().sum::<f64>();
        room_bytes.max(levels[REST].max(-self.overrun_bytes) + depths[OWN] + depths[RESERVE]) as u64
    }

    /// Whether the last 24 hours have carried less than half of the budget.
    pub fn is_mostly_unspent(&self) -> bool {
        self.ledger.carried_bytes() < self.ledger.bytes_per_day / 2.0
    }

    /// The shortest time between messages of `bytes` each that a third of the upkeep could pay for without end.
    pub fn upkeep_interval_us(&self, bytes: usize) -> u64 {
        (bytes as f64 / (self.ledger.refill_bytes_per_day() * REFILLS[POLLS] / 3.0) * DAY_US) as u64
    }
}
