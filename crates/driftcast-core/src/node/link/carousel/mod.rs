//! The sending end of a one-way link: a data carousel.
//!
//! It gives each payload and root its [share](shares) of the airtime, a [cycle] at a time.

mod cycle;
mod rotation;
mod shares;

use std::collections::VecDeque;
use std::sync::Arc;

use fastrand::Rng;

use self::cycle::{Audience, Rhythm};
use self::rotation::Rotation;
use self::shares::Item;
use super::fair::{FairQueue, Flow};
use super::{Effects, LinkConfig, LinkId, Traffic, View};
use crate::node::Counters;
use crate::payload::{PayloadId, Sheaf};
use crate::statement::Statement;
use crate::{Uptime, wire};

/// The heartbeat is repeated after this many times its own airtime, and at most once a second.
const HEARTBEAT_AIRTIMES: u64 = 200;
const HEARTBEAT_US: u64 = 1_000_000;

/// One payload with the statement that makes it usable, or a statement alone.
struct Programme {
    item: Item,
    symbols: Option<(Rotation, Rhythm)>,
    flow: Flow,
    /// How many cycles have been sent with this statement.
    cycles: u32,
}

impl Programme {
    fn is_ready(&self, allowed: Traffic) -> bool {
        self.item.traffic >= allowed && self.symbols.as_ref().is_none_or(|(rotation, _)| rotation.is_ready())
    }
}

pub struct Carousel {
    link: LinkId,
    config: LinkConfig,
    rng: Rng,
    programmes: Vec<Programme>,
    queue: FairQueue,
    is_stale: bool,
    /// The rest of the cycle being sent.
    frames: VecDeque<Vec<u8>>,
    traffic: Traffic,
    heartbeat_at: Option<Uptime>,
}

impl Carousel {
    pub fn new(link: LinkId, config: LinkConfig, seed: u64) -> Self {
        let (programmes, queue, frames, heartbeat_at) = Default::default();
        let (rng, traffic) = (Rng::with_seed(seed), Traffic::Ordinary);
        Self { link, config, rng, programmes, queue, is_stale: true, frames, traffic, heartbeat_at }
    }

    pub fn stir(&mut self) {
        self.is_stale = true;
    }

    pub fn minted(&mut self, id: PayloadId, sheaf: &Arc<Sheaf>) {
        let rotations = self.programmes.iter_mut().filter_map(|programme| programme.symbols.as_mut());
        rotations.filter(|(rotation, _)| rotation.spec.id == id).for_each(|(rotation, _)| rotation.minted(sheaf));
    }

    /// `allowed` is the least traffic that the link's budget has room for.
    pub fn send_at(&self, allowed: Traffic) -> Option<Uptime> {
        let is_ready = self.is_stale
            || (!self.frames.is_empty() && self.traffic >= allowed)
            || self.programmes.iter().any(|programme| programme.is_ready(allowed));
        if is_ready { Some(Uptime(0)) } else { self.heartbeat_at.filter(|_| allowed == Traffic::Ordinary) }
    }

    /// Replaces `out` with the next frame if there is one, and says what it is for.
    pub fn poll(
        &mut self,
        view: View<'_>,
        effects: &mut Effects<'_>,
        now: Uptime,
        allowed: Traffic,
        out: &mut Vec<u8>,
    ) -> Traffic {
        if std::mem::take(&mut self.is_stale) {
            self.reschedule(view, effects);
            self.heartbeat_at = view.catalog.heartbeat.as_ref().map(|_| self.heartbeat_at.unwrap_or(now));
        }
        if self.traffic < allowed {
            self.frames.clear();
        }
        if self.frames.is_empty() && allowed == Traffic::Ordinary && self.heartbeat_at.is_some_and(|at| at <= now) {
            self.heartbeat_at = view.catalog.heartbeat.as_ref().map(|heartbeat| {
                (self.frames, self.traffic) =
                    (frames_of(effects.counters, heartbeat.statement(), self.config.mtu), allowed);
                now + HEARTBEAT_US.max(HEARTBEAT_AIRTIMES * self.queued_airtime_us())
            });
        }
        if self.frames.is_empty() {
            self.next_cycle(view, effects, allowed);
        }
        *out = self.frames.pop_front().unwrap_or_default();
        self.traffic
    }

    fn next_cycle(&mut self, view: View<'_>, effects: &mut Effects<'_>, allowed: Traffic) {
        let ready = self.programmes.iter().enumerate().filter(|(_, programme)| programme.is_ready(allowed));
        let Some(place) =
            self.queue.next(ready.map(|(place, programme)| (place, programme.flow, programme.item.share)))
        else {
            return;
        };
        let Programme { item, symbols, cycles, .. } = &mut self.programmes[place];
        if symbols.as_ref().is_none_or(|(_, rhythm)| *cycles % rhythm.cycles_per_statement == 0) {
            self.frames = frames_of(effects.counters, &item.statement, self.config.mtu);
        }
        if let Some((rotation, rhythm)) = symbols
            && let Some(holding) = view.holdings.get(&rotation.spec.id)
        {
            rotation.write(rhythm, holding, effects, &mut self.frames);
        }
        (*cycles, self.traffic) = (cycles.wrapping_add(1), item.traffic);
        let (airtime_us, programme) = (self.queued_airtime_us().max(1), &mut self.programmes[place]);
        self.queue.charge(&mut programme.flow, programme.item.share, airtime_us as f64);
    }

    fn queued_airtime_us(&self) -> u64 {
        self.frames.iter().map(|frame| self.config.airtime_us(frame.len())).sum()
    }

    fn reschedule(&mut self, view: View<'_>, effects: &mut Effects<'_>) {
        let mut old = std::mem::take(&mut self.programmes);
        for item in shares::schedule(view, &self.config) {
            let is_same = |programme: &Programme| {
                programme.item.payload == item.payload
                    && (item.payload.is_some() || programme.item.statement == item.statement)
            };
            let kept = old.iter().position(is_same).map(|place| old.swap_remove(place));
            let is_news = kept.as_ref().is_none_or(|kept| kept.item.statement != item.statement);
            if is_news && item.traffic == Traffic::Urgent {
                self.frames.clear();
            }
            match self.programme(item, kept, view, effects) {
                Some(programme) => self.programmes.push(programme),
                None => effects.counters.refused.too_large_for_link += 1,
            }
        }
    }

    /// `None` if the statement or the symbols do not fit the link's frames.
    fn programme(
        &mut self,
        item: Item,
        kept: Option<Programme>,
        view: View<'_>,
        effects: &mut Effects<'_>,
    ) -> Option<Programme> {
        let statement_frames = wire::statement_frames(&item.statement, self.config.mtu)?.iter().map(Vec::len).collect();
        let (flow, cycles) = match &kept {
            Some(kept) => (kept.flow, if kept.item.statement == item.statement { kept.cycles } else { 0 }),
            None => Default::default(),
        };
        let Some(spec) = &item.payload else { return Some(Programme { item, symbols: None, flow, cycles }) };
        let audience = Audience { need_bytes: item.need_bytes, share: item.share, statement_frames };
        let rhythm = Rhythm::choose(spec.geometry(), &self.config, &audience)?;
        let new = || Rotation::new(spec, self.link, &self.config, &mut self.rng);
        let mut rotation = kept.and_then(|kept| kept.symbols).map_or_else(new, |(rotation, _)| rotation);
        rotation.refill(view.holdings.get(&spec.id)?, effects);
        Some(Programme { item, symbols: Some((rotation, rhythm)), flow, cycles })
    }
}

/// Counts the statement as sent. There are no frames if it is too large for the link.
fn frames_of(counters: &mut Counters, statement: &Statement, mtu: usize) -> VecDeque<Vec<u8>> {
    let frames = wire::statement_frames(statement, mtu).unwrap_or_default();
    counters.refused.too_large_for_link += u64::from(frames.is_empty());
    counters.sent_statement_bytes += frames.iter().map(|frame| frame.len() as u64).sum::<u64>();
    frames.into()
}
