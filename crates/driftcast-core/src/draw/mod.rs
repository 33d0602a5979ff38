//! A guest's side of drawing symbols from a gateway's stock. The gateway only answers asks, so the guest does all that a
//! sender would: it measures the path, keeps a congestion window, finds what was lost and asks for that again.
//!
//! A [`Drawer`] knows nothing of releases or budgets. Its owner says what is wanted with each call, so it serves a node's
//! wire and a load generator alike. See `journal/stateless-transfers.md`.

mod bursts;
mod checklist;
mod flight;
mod losses;
mod pauses;
mod picking;

use std::ops::Range;

pub use self::checklist::Checklist;
use self::flight::Flight;
use self::pauses::{Kind, Pauses};
use crate::Uptime;
use crate::node::{LinkConfig, Traffic};
use crate::payload::Geometry;
use crate::wire::SEAL_BYTES;
use crate::wire::draw::{Ask, Draw};

/// When something is wanted and cannot be asked for, the owner is consulted again after this long.
const LOOK_AGAIN_US: u64 = 250_000;
/// The most that an ask takes of a frame.
const ASK_BYTES: usize = 16 + 6 * Ask::MAX_RUNS;
/// What a frame of symbols usually takes beside them.
const PROOF_BYTES: usize = 104;

/// What a guest lacks of one payload.
pub trait Lack {
    /// The payload's shape.
    fn geometry(&self) -> Geometry;
    /// How many more symbols a block needs.
    fn need(&self, block: u32) -> u32;
    /// The first leaf from `leaf` on, and before `end`, for which having been seen is not `is_seen`. Otherwise `end`.
    fn end_of_stretch(&self, leaf: u32, end: u32, is_seen: bool) -> u32;
    /// Whether a proof may end at this node of the payload's tree. It always may at the root.
    fn trusts(&self, height: u8, index: u32) -> bool;
}

/// A payload to draw.
pub struct Want<'a> {
    /// The start of its id.
    pub tag: [u8; 4],
    /// What is lacking of it.
    pub lack: &'a dyn Lack,
    /// Whether it leads to an urgent version that the guest lacks.
    pub is_urgent: bool,
    /// The most that may be on its way, of all payloads together, once this one has been asked for.
    pub most_bytes: u64,
    /// The leaves that other gateways have been asked for.
    pub elsewhere: Vec<Range<u32>>,
}

impl Want<'_> {
    fn left_kb(&self) -> u32 {
        let geometry = self.lack.geometry();
        let symbols: u64 = (0..geometry.blocks).map(|block| u64::from(self.lack.need(block))).sum();
        (symbols * geometry.symbol_size as u64).div_ceil(1_000) as u32
    }
}

/// Asks one gateway for symbols, at the pace at which they arrive.
pub struct Drawer {
    /// The guest's own rate, frame size and overhead.
    config: LinkConfig,
    flight: Flight,
    pauses: Pauses,
    /// When the wants are next worth looking at, if there were any.
    look_at: Option<Uptime>,
    has_urgent: bool,
}

impl Drawer {
    /// `round_trip_us` is whatever is known of the path.
    pub fn new(now: Uptime, config: LinkConfig, round_trip_us: Option<u64>) -> Self {
        let flight = Flight::new(now, config, round_trip_us);
        Self { config, flight, pauses: Pauses::default(), look_at: None, has_urgent: false }
    }

    /// Says that there is something new to draw, and whether any of it is urgent.
    pub fn stir(&mut self, has_urgent: bool) {
        (self.look_at, self.has_urgent) = (Some(Uptime(0)), has_urgent);
    }

    /// When [`Self::poll`] is next worth calling. Any other call may change it.
    pub fn poll_at(&self) -> Option<Uptime> {
        self.look_at.into_iter().chain(self.flight.overdue_at()).min()
    }

    /// Whether something urgent was wanted at the last look.
    pub fn has_urgent(&self) -> bool {
        self.has_urgent
    }

    /// Appends the asks that are due, for the first of `wants` that the window has room for, and says what they are for.
    pub fn poll(&mut self, now: Uptime, wants: &[Want<'_>], out: &mut Vec<u8>) -> Option<Traffic> {
        self.flight.note_overdue(now);
        self.flight.retain(|tag| wants.iter().any(|want| want.tag == tag));
        (self.look_at, self.has_urgent) = (None, wants.iter().any(|want| want.is_urgent));
        self.pauses.is_metered |= wants.iter().any(|want| (1..u64::MAX).contains(&want.most_bytes));
        let mut traffic = None;
        for want in wants {
            let held_until = self
                .pauses
                .held_until(want.tag, Kind::of(want.is_urgent, want.left_kb()))
                .max(self.flight.ready_at(want.is_urgent));
            let next_at = if held_until > now {
                held_until
            } else if out.len() + ASK_BYTES + SEAL_BYTES > self.config.mtu {
                now
            } else if let Some(ask) = self.ask(now, want) {
                Draw::Ask(ask).write(out);
                traffic = traffic.max(Some(Traffic::of(want.is_urgent)));
                self.flight.ready_at(want.is_urgent).max(now)
            } else {
                now + LOOK_AGAIN_US
            };
            self.look_at = Some(self.look_at.map_or(next_at, |at| at.min(next_at)));
        }
        traffic
    }

    fn ask(&mut self, now: Uptime, want: &Want<'_>) -> Option<Ask> {
        let geometry = want.lack.geometry();
        let per_frame = (self.config.mtu.saturating_sub(PROOF_BYTES) / geometry.symbol_size).max(1);
        let frame_bytes =
            self.config.mtu.min(per_frame * geometry.symbol_size + PROOF_BYTES) + self.config.frame_overhead;
        // Proofs and padding may take an eighth more than usual, except in the last frame that can be paid for.
        let last_bytes = want.most_bytes.min((self.config.mtu + self.config.frame_overhead) as u64);
        let paid_bytes = (want.most_bytes / 9 * 8).max(last_bytes).saturating_sub(self.flight.bytes());
        let frames = self.flight.room_bytes(now, want.is_urgent).min(paid_bytes) as usize / frame_bytes;
        let most = (frames.min(Ask::MAX_BYTES / (per_frame * geometry.symbol_size)) as u32, per_frame as u32);
        let (mut runs, is_short) = picking::pick(want, self.flight.leaves_of(want.tag), most);
        if runs.is_empty() && is_short {
            self.flight.forget_doubtful(now, want.tag);
            (runs, _) = picking::pick(want, self.flight.leaves_of(want.tag), most);
        }
        if runs.is_empty() {
            return None;
        }
        let mtu = self.config.mtu.try_into().unwrap_or(u16::MAX);
        let ask = Ask { tag: want.tag, is_urgent: want.is_urgent, mtu, left_kb: want.left_kb(), runs };
        self.flight.add(now, &ask, frame_bytes, per_frame);
        Some(ask)
    }

    /// Takes the leaves of a frame that has passed its check. Returns whether they had been asked for.
    pub fn hear_symbols(&mut self, now: Uptime, tag: [u8; 2], leaves: Range<u32>) -> bool {
        let Some((tag, kind)) = self.flight.hear(now, tag, leaves) else { return false };
        self.pauses.forget(tag, kind);
        if self.flight.has_room() {
            self.look_at = Some(now);
        }
        true
    }

    /// Takes what the gateway says in place of symbols. It counts only if it answers an ask that is open.
    pub fn hear(&mut self, now: Uptime, draw: &Draw) {
        match *draw {
            Draw::Wait { tag, first, pause_ms, is_busy } => {
                let Some(kind) = self.flight.withdraw(tag, Some(first)) else { return };
                self.pauses.wait(now, (tag, kind), u64::from(pause_ms) * 1_000, is_busy);
            }
            Draw::Absent { tag } if self.flight.withdraw(tag, None).is_some() => self.pauses.miss(now, tag),
            _ => return,
        }
        self.look_at = Some(now);
    }

    /// Until when a payload should be sought in another way, since the stock has gone on lacking it.
    pub fn absent_until(&self, tag: [u8; 4]) -> Uptime {
        self.pauses.absent_until(tag)
    }

    /// Forgets what the gateway has said of the payloads that are no longer lacked.
    pub fn keep_only(&mut self, is_lacked: impl Fn([u8; 4]) -> bool) {
        self.pauses.retain(is_lacked);
    }

    /// Whether the last few asks have brought little or nothing. The gateway has gone, or the path drops large frames.
    pub fn is_failing(&mut self, now: Uptime) -> bool {
        self.flight.note_overdue(now);
        self.flight.is_failing()
    }

    /// Whether the last ask that ended was answered well.
    pub fn is_sound(&self) -> bool {
        self.flight.is_sound
    }

    /// The leaves that are on their way, by payload, and when to give up on them. There are none after an ask that has
    /// failed, so a gateway that does not deliver keeps nothing from the others.
    pub fn expected(&self) -> (impl Iterator<Item = ([u8; 4], Range<u32>)>, Uptime) {
        let until = self.flight.overdue_at().unwrap_or_default();
        (self.flight.leaves().filter(|_| self.flight.is_trusted()), until)
    }
}
