//! The sending end of a one-way link: a data carousel.
//!
//! It guesses the [demand] for each payload and root, and gives each its [share](shares) of the airtime, a [cycle] at a time.

mod claims;
mod cycle;
mod demand;
#[expect(dead_code, reason = "the schedule does not give it a lane yet")]
mod fountain;
mod rotation;
#[expect(dead_code, reason = "no lane sends them yet")]
mod shards;
mod shares;

use std::collections::VecDeque;
use std::sync::Arc;

use fastrand::Rng;

use self::claims::Claim;
use self::cycle::{Audience, Rhythm};
use self::demand::Item;
pub use self::fountain::{FountainShape, OnAir};
use self::rotation::Rotation;
use super::fair::{FairQueue, Flow};
use super::{Allowance, Effects, LinkConfig, LinkId, Traffic, View};
use crate::node::Counters;
use crate::payload::{PayloadId, Subtree};
use crate::statement::{Kind, Statement};
use crate::{Timestamp, Uptime, Version, wire};

/// The heartbeat is repeated after this many times its own airtime, and at most once a second.
const HEARTBEAT_AIRTIMES: u64 = 200;
/// The first one comes at random within this many, so that it takes little of passes however short.
const FIRST_HEARTBEAT_AIRTIMES: u64 = 20;
const HEARTBEAT_US: u64 = 1_000_000;
/// A statement that has no symbols is repeated no sooner than this, even if the beam has nothing else.
const STATEMENT_US: u64 = 250_000;
/// A chain of roots goes out in one go, so that one round of it is enough. A longer one than this leaves room for others.
const CHAIN_US: u64 = 30_000_000;

/// One payload with the statement that makes it usable, or a statement alone.
struct Programme {
    item: Item,
    symbols: Option<(Rotation, Rhythm)>,
    flow: Flow,
    /// How many cycles have been sent with this statement.
    cycles: u32,
    /// Where in [`Item::before`] the next cycle starts.
    next_root: usize,
    rests_until: Uptime,
    /// The urgent version whose share of a spent budget it may use.
    urgent: Version,
    claim: Claim,
}

impl Programme {
    fn is_root(&self) -> bool {
        self.item.statement.head().kind == Kind::Root
    }

    /// When it next has something to send.
    fn due_at(&self, allowed: Traffic, is_paid_for: impl Fn(&Self) -> bool) -> Option<Uptime> {
        let is_minted = self.symbols.as_ref().is_none_or(|(rotation, _)| rotation.is_ready());
        (self.item.traffic >= allowed && is_paid_for(self) && is_minted).then_some(self.rests_until)
    }

    /// Puts it at a random point of its schedule, as if it had been on the beam for some time. Otherwise all that join
    /// together would have a cycle each before any other had its next, however small their shares. And every pass of a
    /// satellite would send the same first classes.
    fn start_at_random(&mut self, queue: &FairQueue, config: &LinkConfig, rng: &mut Rng) {
        let Self { item, symbols, .. } = self;
        let chain_us = item.before.iter().map(|root| statement_us(config, root)).sum::<u64>().min(CHAIN_US);
        let rest_us = symbols.as_ref().map_or(chain_us, |(_, rhythm)| rhythm.airtime_us(config));
        self.flow = queue.owing(rng.f64() * (statement_us(config, &item.statement) + rest_us) as f64);
    }
}

pub struct Carousel {
    link: LinkId,
    config: LinkConfig,
    rng: Rng,
    programmes: Vec<Programme>,
    queue: FairQueue,
    /// See [`demand::schedule`].
    lull_end: Timestamp,
    is_stale: bool,
    is_new: bool,
    /// The rest of the cycle being sent, and of an ordinary one that has had to wait for it or for the budget.
    urgent_frames: VecDeque<Vec<u8>>,
    ordinary_frames: VecDeque<Vec<u8>>,
    /// The statement that has just gone out by itself, so that the next cycle need not repeat it.
    announced: Option<Statement>,
    heartbeat_at: Option<Uptime>,
    allowance: Allowance,
}

impl Carousel {
    pub fn new(link: LinkId, config: LinkConfig, seed: u64) -> Self {
        let (programmes, queue, urgent_frames, ordinary_frames, heartbeat_at) = Default::default();
        let rng = Rng::with_seed(seed);
        Self {
            link,
            config,
            rng,
            programmes,
            queue,
            lull_end: Timestamp(0),
            is_stale: true,
            is_new: true,
            urgent_frames,
            ordinary_frames,
            announced: None,
            heartbeat_at,
            allowance: Allowance::UNLIMITED,
        }
    }

    pub fn allow(&mut self, allowance: Allowance) {
        let held_back = self.holds_back();
        self.allowance = allowance;
        self.is_stale |= self.holds_back() != held_back;
    }

    /// Whether the link's budget holds ordinary data back.
    fn holds_back(&self) -> bool {
        self.allowance.upkeep_bytes.is_some()
    }

    pub fn stir(&mut self) {
        self.is_stale = true;
    }

    pub fn minted(&mut self, id: PayloadId, subtree: &Arc<Subtree>) {
        let rotations = self.programmes.iter_mut().filter_map(|programme| programme.symbols.as_mut());
        rotations.filter(|(rotation, _)| rotation.spec.id == id).for_each(|(rotation, _)| rotation.minted(subtree));
    }

    /// `allowed` is the least traffic that the link's budget has room for.
    pub fn send_at(&self, allowed: Traffic) -> Option<Uptime> {
        if self.is_stale || self.queued(allowed).is_some() {
            return Some(Uptime(0));
        }
        let is_paid_for = claims::judge(&self.programmes, self.allowance, self.config);
        let programmes = self.programmes.iter().filter_map(|programme| programme.due_at(allowed, &is_paid_for));
        programmes.chain(self.heartbeat_at.filter(|_| allowed == Traffic::Ordinary)).min()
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
            if std::mem::take(&mut self.is_new) {
                self.open(view, effects.counters, now);
            }
            self.heartbeat_at = view.catalog.heartbeats().next().map(|_| self.heartbeat_at.unwrap_or(now));
        }
        if self.queued(allowed).is_none()
            && allowed == Traffic::Ordinary
            && self.heartbeat_at.is_some_and(|at| at <= now)
        {
            self.heartbeat_at = view.catalog.heartbeats().next().map(|_| {
                let frames = |heartbeat| frames_of(effects.counters, heartbeat, self.config.mtu);
                self.ordinary_frames = view.catalog.heartbeats().flat_map(frames).collect();
                now + HEARTBEAT_US.max(HEARTBEAT_AIRTIMES * airtime_us(&self.config, &self.ordinary_frames))
            });
        }
        if self.queued(allowed).is_none() {
            self.next_cycle(view, effects, now, allowed);
        }
        let traffic = self.queued(allowed).unwrap_or(allowed);
        *out = self.frames(traffic).pop_front().unwrap_or_default();
        traffic
    }

    fn frames(&mut self, traffic: Traffic) -> &mut VecDeque<Vec<u8>> {
        if traffic == Traffic::Urgent { &mut self.urgent_frames } else { &mut self.ordinary_frames }
    }

    /// The traffic of the frame that is next, if one is waiting and allowed.
    fn queued(&self, allowed: Traffic) -> Option<Traffic> {
        let has_ordinary = allowed == Traffic::Ordinary && !self.ordinary_frames.is_empty();
        (has_ordinary || !self.urgent_frames.is_empty()).then(|| Traffic::of(!self.urgent_frames.is_empty()))
    }

    fn next_cycle(&mut self, view: View<'_>, effects: &mut Effects<'_>, now: Uptime, allowed: Traffic) {
        claims::grant(&mut self.programmes, self.allowance, &self.config);
        let is_paid_for = claims::judge(&self.programmes, self.allowance, self.config);
        let is_due =
            |(_, programme): &(usize, &Programme)| programme.due_at(allowed, &is_paid_for).is_some_and(|at| at <= now);
        let due = self.programmes.iter().enumerate().filter(is_due);
        let Some(place) = self.queue.next(due.map(|(place, programme)| (place, programme.flow, programme.item.share)))
        else {
            return;
        };
        let Programme { item, symbols, flow, cycles, next_root, rests_until, claim, .. } = &mut self.programmes[place];
        let mut frames = VecDeque::new();
        let is_said = self.announced.take().is_some_and(|said| said == item.statement);
        if symbols.as_ref().is_none_or(|(_, rhythm)| *cycles % rhythm.cycles_per_statement == 0 && !is_said) {
            while let Some(root) = item.before.get(*next_root)
                && airtime_us(&self.config, &frames) < CHAIN_US
            {
                frames.extend(frames_of(effects.counters, root, self.config.mtu));
                *next_root += 1;
            }
            if *next_root >= item.before.len() {
                frames.extend(frames_of(effects.counters, &item.statement, self.config.mtu));
                *next_root = 0;
            }
        }
        match symbols.as_mut().zip(item.payload.and_then(|spec| view.holdings.get(&spec.id))) {
            Some(((rotation, rhythm), holding)) => rotation.write(rhythm, holding, effects, &mut frames),
            None => *rests_until = now + STATEMENT_US,
        }
        *cycles = cycles.wrapping_add(1);
        claim.spend(frames.iter().map(|frame| (frame.len() + self.config.frame_overhead) as u64).sum());
        self.queue.charge(flow, item.share, airtime_us(&self.config, &frames).max(1) as f64);
        let traffic = item.traffic;
        *self.frames(traffic) = frames;
    }

    fn reschedule(&mut self, view: View<'_>, effects: &mut Effects<'_>) {
        let mut old = std::mem::take(&mut self.programmes);
        let items = demand::schedule(view, &self.config, self.holds_back(), &mut self.lull_end);
        if !self.is_new {
            self.announce(&items, &old, effects.counters);
        }
        let pressing = newest_urgent(&items).map(|item| item.statement.clone());
        for item in items {
            let is_same = |programme: &Programme| {
                programme.item.payload == item.payload
                    && (item.payload.is_some() || programme.item.statement == item.statement)
            };
            let kept = old.iter().position(is_same).map(|place| old.swap_remove(place));
            let must_queue = !self.is_new && kept.is_none() && pressing.as_ref() != Some(&item.statement);
            let Some(mut programme) = self.programme(item, kept, view, effects) else {
                effects.counters.refused.too_large_for_link += 1;
                continue;
            };
            if must_queue {
                programme.start_at_random(&self.queue, &self.config, &mut self.rng);
            }
            self.programmes.push(programme);
        }
        // Nothing is of use without the roots.
        let root = Version::new(view.catalog.trust.epoch(), 0);
        let newest = self.programmes.iter().map(|programme| programme.urgent).fold(root, Version::max);
        let roots = self.programmes.iter_mut().filter(|programme| programme.is_root());
        roots.for_each(|programme| programme.urgent = newest);
    }

    /// Chooses what a beam that has just come up sends first, so that short passes add up.
    fn open(&mut self, view: View<'_>, counters: &mut Counters, now: Uptime) {
        let Self { config, rng, queue, .. } = self;
        for programme in &mut self.programmes {
            programme.start_at_random(queue, config, rng);
            programme.next_root = rng.usize(..=programme.item.before.len());
        }
        let first_heartbeat_us = |statement| rng.u64(..=FIRST_HEARTBEAT_AIRTIMES * statement_us(config, statement));
        let heartbeat = view.catalog.heartbeat.as_ref().map(|heartbeat| heartbeat.statement());
        self.heartbeat_at = heartbeat.map(first_heartbeat_us).map(|wait_us| now + wait_us);
        // While one statement goes out, symbols are minted. Otherwise whichever is quickest to mint would always be first.
        let urgent = newest_urgent(self.programmes.iter().map(|programme| &programme.item));
        let next = || queue.next(self.programmes.iter().map(|it| (&it.item, it.flow, it.item.share)));
        if let Some(Item { statement, traffic, .. }) = urgent.or_else(next) {
            let (frames, traffic) = (frames_of(counters, statement, config.mtu), *traffic);
            self.announced = Some(statement.clone());
            *self.frames(traffic) = frames;
        }
    }

    /// Drops the cycles that are being sent if there is a new urgent statement, which need not wait for its symbols.
    fn announce(&mut self, items: &[Item], old: &[Programme], counters: &mut Counters) {
        let is_known = |item: &Item| old.iter().any(|known| known.item.statement == item.statement);
        let mut news: Vec<_> = items.iter().filter(|item| item.traffic == Traffic::Urgent && !is_known(item)).collect();
        news.dedup_by_key(|item| &item.statement);
        let frames: VecDeque<_> =
            news.iter().flat_map(|item| frames_of(counters, &item.statement, self.config.mtu)).collect();
        if !frames.is_empty() {
            (self.urgent_frames, self.ordinary_frames) = (frames, VecDeque::new());
            self.announced = news.last().map(|item| item.statement.clone());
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
        let (flow, cycles, next_root, rests_until) = match &kept {
            Some(kept) if kept.item.statement == item.statement => {
                (kept.flow, kept.cycles, kept.next_root, kept.rests_until)
            }
            Some(kept) => (kept.flow, 0, 0, Uptime(0)),
            None => Default::default(),
        };
        let urgent = view.deliverable_urgent(&item.statement);
        let is_same_need = |kept: &&Programme| kept.urgent == urgent && kept.item.traffic == item.traffic;
        let claim = kept.as_ref().filter(is_same_need).map_or_else(Claim::default, |kept| kept.claim);
        let Some(spec) = &item.payload else {
            return Some(Programme { item, symbols: None, flow, cycles, next_root, rests_until, urgent, claim });
        };
        let audience =
            Audience { need_bytes: item.need_bytes, share: item.share, is_tight: item.is_tight, statement_frames };
        let rhythm = Rhythm::choose(spec.geometry(), &self.config, &audience)?;
        let new = || Rotation::new(spec, self.link, &self.config, &mut self.rng);
        let mut rotation = kept.and_then(|kept| kept.symbols).map_or_else(new, |(rotation, _)| rotation);
        rotation.refill(view.holdings.get(&spec.id)?, effects);
        Some(Programme { item, symbols: Some((rotation, rhythm)), flow, cycles, next_root, rests_until, urgent, claim })
    }
}

fn newest_urgent<'a>(items: impl IntoIterator<Item = &'a Item>) -> Option<&'a Item> {
    items.into_iter().filter(|item| item.traffic == Traffic::Urgent).max_by_key(|item| item.statement.head().version)
}

fn statement_us(config: &LinkConfig, statement: &Statement) -> u64 {
    statement.pieces().iter().map(|piece| config.airtime_us(piece.len())).sum()
}

fn airtime_us(config: &LinkConfig, frames: &VecDeque<Vec<u8>>) -> u64 {
    frames.iter().map(|frame| config.airtime_us(frame.len())).sum()
}

/// Counts the statement as sent. There are no frames if it is too large for the link.
fn frames_of(counters: &mut Counters, statement: &Statement, mtu: usize) -> VecDeque<Vec<u8>> {
    let frames = wire::statement_frames(statement, mtu).unwrap_or_default();
    counters.refused.too_large_for_link += u64::from(frames.is_empty());
    counters.sent_statement_bytes += frames.iter().map(|frame| frame.len() as u64).sum::<u64>();
    frames.into()
}
