//! The tuning constants that radios and wires share, and the timers that follow from them. A constant that only one
//! module uses is in that module.
//!
//! Two units scale them with the link. A *slot* is about how long a full frame takes to be heard. A *beacon* is the gap
//! between the adverts of a device that is alone. At 3 Mbit/s they are 8.9 ms and 125 ms. A device may use other
//! values and still work with the rest.

use super::trickle::Limits;
use super::{Allowance, LinkConfig, Path};

/// The least time from the end of a frame to its being acted on, where no round trip has been measured.
const LATENCY_US: u64 = 5000;
/// The shortest beacon. It is the delay before two passing trucks notice each other.
const BEACON_US: u64 = 125_000;
/// A beacon is also at least this many times the airtime of [`REPORT_BYTES`].
const BEACON_AIRTIMES: u64 = 100;
/// The adverts of a device that is alone take one part in this many of the airtime.
const LONE_AIRTIMES: u64 = 210;
/// The least gap between those of a device on a battery. Any other neighbour speaks first, so this only decides how soon
/// two such devices notice each other.
pub const BATTERY_BEACON_US: u64 = 8_000_000;
/// The length of a typical advert with its requests.
pub const REPORT_BYTES: usize = 64;
/// After this many beacons without a frame a device is alone, and a request that is not repeated has lapsed.
const PATIENCE_BEACONS: u64 = 16;
/// A [timer's](super::trickle) first deadline is this many times the airtime of one report from each neighbour. So the
/// whole group can speak at its deadlines without filling the air.
const DEADLINE_AIRTIMES: u64 = 16;
/// No more neighbours than this are counted for a timer, since a liar can make up any number.
pub const MOST_BELIEVED: u32 = 128;
/// No deadline is longer than this many beacons, or than [`LONGEST_SILENCE_US`].
const LONGEST_DEADLINE_BEACONS: u64 = 256;
/// The first deadline of something that a neighbour is waiting for is at most this. It doubles twice, which makes
/// [`LONGEST_SILENCE_US`].
const PRESSING_DEADLINE_US: u64 = 30_000_000;
/// The longest that a device stays silent, which is a fifth of the ten minutes in which the latest version is promised.
/// An idle wire also reports this often.
pub const LONGEST_SILENCE_US: u64 = 120_000_000;
/// A device that is being ignored tries at least this often, if the link can carry that.
const LONGEST_RETRY_US: u64 = 2_000_000;
/// A device keeps its first pace for this many unanswered tries, which outlasts a long burst of loss.
pub const QUICK_RETRIES: u8 = 48;
/// When a device has only one neighbour, its retries may take up to one part in this many of the air.
const PAIR_AIRTIMES: u64 = 10;
/// An answer takes a slot, and the question up to one; the third is for jitter.
const ANSWER_SLOTS: u64 = 3;
/// How often an advert or an urgent statement is repeated after the last reason for it.
pub const REPEATS: u8 = 6;
/// The pause between rounds doubles after this many, since a few losses in a row are nothing unusual.
pub const ROUNDS_PER_DOUBLING: u8 = 3;
/// Each slot of a backoff is about twice as likely as the one before. Longer steps mean fewer duplicate answers.
pub const BACKOFF_SLOTS: f64 = 1.4;
/// No backoff is longer than this, or two slots, however large a liar makes the group seem.
pub const LONGEST_BACKOFF_US: u64 = 1_000_000;
/// What nobody is waiting for takes this many times the backoff, so that it is seldom said twice.
pub const LEISURE: u64 = 8;

/// The first pause before a spent budget pays for the same again, which is TCP's first timeout (RFC 6298).
pub const FIRST_RATIONED_US: u64 = 1_000_000;
/// The longest pause between the notices that a neighbour draws from a spent budget. The smallest can pay for that.
pub const LONGEST_NOTICE_US: u64 = 3_600_000_000;
/// The longest pause between a spent radio's beacons. Two fit in ten minutes, and 100 kB a day pays for nearly all.
pub const SPENT_BEACON_US: u64 = 2 * LONGEST_SILENCE_US;
/// A wire reports this often to a peer that holds back, in case it has only been said to.
pub const HELD_REPORT_US: u64 = 4 * LONGEST_SILENCE_US;
/// A spent budget answers this many reports with statements before it starts to pause. That covers every page of an
/// inventory, and a few losses.
pub const QUICK_ANSWERS: u8 = 16;
/// On a shared link, a spent budget pays this many times for the same answer or request before it starts to pause.
pub const QUICK_ANSWERS_ON_AIR: u8 = 3;
/// Routine releases may add this much airtime to the way to an urgent version before a shortcut is offered.
pub const DEAR_US: u64 = 60_000_000;
/// On a wire, [`DEAR_US`] is reckoned at no more than this rate, since the path may be far slower than the configured
/// rate.
pub const SLOW_WIRE_BPS: u64 = 4_000;
/// A spent budget answers this many requests with the shortcut alone, since answers may be lost. It then takes it that
/// the asker cannot use the shortcut, and sends the symbols that were asked for.
pub const SHORTCUT_TRIES: u8 = 3;
/// The count of [`SHORTCUT_TRIES`] starts again after this long.
pub const SHORTCUT_TRIES_US: u64 = 5 * LONGEST_SILENCE_US;
/// A peer is not believed if it asks for a rate at which a full frame takes longer than this.
pub const SLOWEST_FRAME_S: u64 = 10;

/// A device draws a new nonce this often, so that a listener cannot know it again at another place.
pub const NONCE_US: u64 = 60_000_000;

/// A volunteer sends an answer of up to this many frames whole, and an asker may ask for as many more to allow for loss.
pub const SHORT_FRAMES: u64 = 16;
/// One frame in this many of a short answer has a whole proof, so a lost frame makes few others useless.
pub const ANCHOR_FRAMES: u64 = 4;
/// A volunteer sends this many frames of a longer answer, and then waits for an asker to choose it.
pub const PROBE_FRAMES: u64 = 2;
/// An asker judges its senders once in this many slots.
const ROUND_SLOTS: u8 = 16;
/// A payload that takes more than this many rounds is *bulk*.
const BULK_ROUNDS: u64 = 3;
/// The longest window: how long a sender goes on after its askers have left or been jammed.
pub const WINDOW_SLOTS: u8 = 128;
/// An asker grants this many times the airtime that was of use to it, so a sender must deliver one frame in so many.
pub const WINDOW_GAIN: u64 = 4;
/// An asker whose senders fill less than this share of the link calls for more.
pub const FULL_SHARE: f64 = 0.7;
/// An asker that receives less than this share of its senders' frames takes them to be colliding, and calls for no
/// more.
pub const CLEAN_SHARE: f64 = 0.6;
/// A stream leaves the air to a better one for this many times the airtime that the other has just used.
pub const DEFERRED_AIRTIMES: u64 = 4;
/// A device sends while it is receiving only if it has at most this many neighbours, as in a line.
pub const LINE_NEIGHBOURS: u32 = 4;
/// A wire's peer that has sent this many more useless frames than useful ones is told to stop forwarding.
pub const PRUNE_FRAMES: u32 = 16;
/// Labels from here up are for senders that have only part of a payload. Askers prefer lower ones.
pub const PARTIAL_LABEL: u8 = 48;

/// One request covers about this much, which is also the most that it can set flowing.
pub const REQUEST_BYTES: usize = 4_000_000;
/// A request on a shared link may cover this much. The asker's window limits what flows there, and a wider request has
/// more blocks in common with those of other askers.
pub const SHARED_REQUEST_BYTES: usize = 9_000_000;
/// On a radio whose turnaround is measured, a request is taken to be this many round trips old. It has waited in the
/// asker's modem for the sender's burst to end, and asks again for all that came meanwhile.
pub const REQUEST_ROUND_TRIPS: u64 = 3;
/// The most requests in a frame.
pub const MAX_REQUESTS: usize = 4;
/// A link that serves this many payloads forgets one that it has answered for each new one.
pub const MAX_STREAMS: usize = 16;
/// A link that owes or remembers this many statements forgets one that it has sent, or that nobody asks for any more.
pub const MAX_STATEMENTS: usize = 96;
/// A stream that has sent its payload this many times over without a pause may be feeding a liar.
pub const WORN_REPEATS: u64 = 3;

/// The weights in a link's fair queue. None is zero, so nothing that is owed is starved.
pub mod weight {
    /// Roots and urgent releases go first. Timers keep them rare, so they cannot crowd symbols out.
    pub const PRESSING: f64 = 128.0;
    /// An advert with its requests goes ahead of symbols too.
    pub const REPORT: f64 = 32.0;
    /// So does any other statement.
    pub const STATEMENT: f64 = 32.0;
    /// These three are for symbols, by the priority of the request.
    pub const URGENT: f64 = 2.0;
    pub const TAKEN: f64 = 1.0;
    pub const CARRIED: f64 = 0.01;
    /// The factor for the one stream that should finish first.
    pub const FIRST: f64 = 16.0;
    /// The factor for any other urgent stream beside it, so that wear never puts one behind what is ordinary for long.
    pub const URGENT_BESIDE_FIRST: f64 = 4.0;
}

/// One link's timers, in microseconds.
#[derive(Clone, Copy, Debug)]
pub struct Timing {
    pub config: LinkConfig,
    /// The most that this device may send, which on a shared link can be less than the medium's rate.
    pub ceiling_bps: u64,
    /// Zero if it has not been measured.
    pub round_trip_us: u64,
    pub slot_us: u64,
    pub beacon_us: u64,
}

impl Timing {
    pub fn new(config: LinkConfig, path: Path) -> Self {
        let rate_bps = path.rate_bps.map_or(config.rate_bps, |measured| measured.clamp(1, config.rate_bps));
        let config = LinkConfig { rate_bps, ..config };
        let round_trip_us = path.round_trip_us.unwrap_or(0);
        let slot_us = config.airtime_us(config.mtu) + LATENCY_US.max(round_trip_us / 2);
        let beacon_us = (BEACON_AIRTIMES * config.airtime_us(REPORT_BYTES)).max(2 * ANSWER_SLOTS * slot_us);
        Self { config, ceiling_bps: rate_bps, round_trip_us, slot_us, beacon_us: beacon_us.max(BEACON_US) }
    }

    /// How long an answer may take before it counts as lost.
    pub fn answer_us(&self) -> u64 {
        ANSWER_SLOTS * self.slot_us
    }

    /// The gap after an advert of `len` bytes that nobody seems to hear.
    pub fn lone_gap_us(&self, len: usize) -> u64 {
        self.beacon_us.max(LONE_AIRTIMES * LinkConfig { rate_bps: self.ceiling_bps, ..self.config }.airtime_us(len))
    }

    /// How much longer than others a device on a battery waits before it answers. By then it has heard any that will.
    pub fn battery_wait_us(&self) -> u64 {
        self.round_us().min(LONGEST_BACKOFF_US + self.answer_us())
    }

    /// For how long the help of other senders can stand in for this device's own. A worn payload comes in bursts, taking
    /// turns with others, and the memory must outlast the gaps between them.
    pub fn help_memory_us(&self, is_worn: bool) -> u64 {
        if is_worn { self.patience_us() } else { 2 * self.round_us() }
    }

    /// Whether airtime sets the pace of beacons. A wait for a turn then takes seconds.
    pub fn is_slow(&self) -> bool {
        self.beacon_us > BEACON_US
    }

    pub fn round_us(&self) -> u64 {
        u64::from(ROUND_SLOTS) * self.slot_us
    }

    pub fn patience_us(&self) -> u64 {
        PATIENCE_BEACONS * self.beacon_us
    }

    pub fn longest_deadline_us(&self) -> u64 {
        (LONGEST_DEADLINE_BEACONS * self.beacon_us).min(LONGEST_SILENCE_US)
    }

    pub fn longest_retry_us(&self) -> u64 {
        LONGEST_RETRY_US.max(self.answer_us()).max(self.beacon_us / 3)
    }

    /// A report is short, so it can go while a budget has too little left for symbols.
    pub fn permits_report(&self, allowance: Allowance) -> bool {
        allowance.ordinary_bytes >= (crate::MIN_MTU + self.config.frame_overhead) as u64
            || allowance.upkeep_bytes > Some(0)
    }

    pub fn short_bytes(&self) -> u64 {
        self.config.brief_bytes().max(self.config.bytes_in(self.answer_us()))
    }

    /// Whether so much takes long enough that hidden senders are worth arranging. No patch does, so no lie about them
    /// can delay one.
    pub fn is_bulk(&self, bytes: u64) -> bool {
        bytes > self.config.bytes_in(BULK_ROUNDS * self.round_us())
    }

    /// The timer of something that somebody is waiting for. Its first deadline is one that `others` devices could all
    /// keep.
    pub fn pressing(&self, others: u32) -> Limits {
        let (max_us, report_us) =
            ((2 * self.beacon_us).min(self.longest_retry_us()), self.config.airtime_us(REPORT_BYTES));
        let deadline_us =
            max_us.max(DEADLINE_AIRTIMES * u64::from(others.min(MOST_BELIEVED)) * report_us).min(PRESSING_DEADLINE_US);
        let is_pair = others <= 1 && self.round_trip_us == 0;
        let min_us =
            if is_pair { (PAIR_AIRTIMES * report_us).clamp(self.slot_us, self.answer_us()) } else { self.answer_us() };
        Limits { min_us, max_us, quick_rounds: QUICK_RETRIES, deadline_us, max_deadline_us: 4 * deadline_us }
    }

    /// The timer of something that can wait.
    pub fn routine(&self, others: u32) -> Limits {
        let max_deadline_us = self.longest_deadline_us();
        let max_us = self.patience_us().min(max_deadline_us / 4).max(self.answer_us());
        let deadline_us = (u64::from(others) * self.beacon_us).clamp(max_us.min(max_deadline_us), max_deadline_us);
        Limits { min_us: self.answer_us(), max_us, quick_rounds: 1, deadline_us, max_deadline_us }
    }
}
