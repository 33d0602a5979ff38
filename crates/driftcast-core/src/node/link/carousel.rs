//! A one-way link. It cycles through statements and payloads, giving each its [share](super::shares) of the airtime.

use std::collections::VecDeque;
use std::sync::Arc;

use fastrand::Rng;

use super::fair::{FairQueue, Flow};
use super::feed::Feed;
use super::shares::{Item, schedule};
use super::spool::Spool;
use super::{Effects, LinkConfig, LinkId, View};
use crate::node::Counters;
use crate::payload::{PayloadId, Sheaf};
use crate::statement::Statement;
use crate::{Uptime, wire};

/// The heartbeat is repeated after this many times its own airtime.
const HEARTBEAT_AIRTIMES: u64 = 200;

/// One payload with the statement that makes it usable, or a statement alone.
struct Programme {
    statement: Statement,
    feed: Option<Feed>,
    share: f64,
    flow: Flow,
    frames_between_statements: u32,
}

pub struct Carousel {
    link: LinkId,
    config: LinkConfig,
    rng: Rng,
    programmes: Vec<Programme>,
    queue: FairQueue,
    is_stale: bool,
    /// The rest of the statement being sent.
    frames: VecDeque<Vec<u8>>,
    heartbeat_at: Option<Uptime>,
}

impl Programme {
    fn is_ready(&self) -> bool {
        self.feed.as_ref().is_none_or(|feed| feed.spool.is_cycle_over() || feed.is_ready())
    }
}

impl Carousel {
    pub fn new(link: LinkId, config: LinkConfig, seed: u64) -> Self {
        let (programmes, queue, frames) = Default::default();
        Self { link, config, rng: Rng::with_seed(seed), programmes, queue, is_stale: true, frames, heartbeat_at: None }
    }

    pub fn stir(&mut self) {
        self.is_stale = true;
    }

    pub fn minted(&mut self, id: PayloadId, sheaf: &Arc<Sheaf>) {
        let feeds = self.programmes.iter_mut().filter_map(|programme| programme.feed.as_mut());
        feeds.filter(|feed| feed.spec.id == id).for_each(|feed| feed.minted(sheaf));
    }

    pub fn send_at(&self) -> Option<Uptime> {
        let is_ready = self.is_stale || !self.frames.is_empty() || self.programmes.iter().any(Programme::is_ready);
        if is_ready { Some(Uptime(0)) } else { self.heartbeat_at }
    }

    pub fn poll(&mut self, view: View<'_>, effects: &mut Effects<'_>, now: Uptime, out: &mut Vec<u8>) {
        if std::mem::take(&mut self.is_stale) {
            self.reschedule(view, effects);
            self.heartbeat_at = view.catalog.heartbeat.as_ref().map(|_| self.heartbeat_at.unwrap_or(now));
        }
        if self.frames.is_empty() && self.heartbeat_at.is_some_and(|at| at <= now) {
            let heartbeat = view.catalog.heartbeat.clone();
            let airtime_us = heartbeat.map(|heartbeat| {
                self.frames = frames_of(effects.counters, heartbeat.statement(), self.config.mtu);
                self.queued_airtime_us()
            });
            self.heartbeat_at = airtime_us.map(|airtime_us| now + (HEARTBEAT_AIRTIMES * airtime_us).max(1_000_000));
        }
        if self.frames.is_empty() {
            self.next_programme(view, effects, out);
        }
        if let Some(frame) = self.frames.pop_front() {
            *out = frame;
        }
    }

    fn next_programme(&mut self, view: View<'_>, effects: &mut Effects<'_>, out: &mut Vec<u8>) {
        let ready = self.programmes.iter().enumerate().filter(|(_, programme)| programme.is_ready());
        let Some(place) = self.queue.next(ready.map(|(place, programme)| (place, programme.flow, programme.share)))
        else {
            return;
        };
        let programme = &mut self.programmes[place];
        let airtime_us = match &mut programme.feed {
            Some(feed) if !feed.spool.is_cycle_over() => {
                if !feed.write(view, effects, self.config.mtu, out) {
                    self.programmes.remove(place);
                    return;
                }
                self.config.airtime_us(out.len())
            }
            feed => {
                self.frames = frames_of(effects.counters, &programme.statement, self.config.mtu);
                if let (Some(feed), Some(last)) = (feed, self.frames.back_mut()) {
                    // Whoever has just learned of the release knows none of its tree.
                    feed.spool.start_cycle(programme.frames_between_statements);
                    feed.add_anchor(view, effects, self.config.mtu, last);
                }
                self.queued_airtime_us()
            }
        };
        if airtime_us == 0 {
            self.programmes.remove(place);
            return;
        }
        let programme = &mut self.programmes[place];
        self.queue.charge(&mut programme.flow, programme.share, airtime_us as f64);
    }

    fn queued_airtime_us(&self) -> u64 {
        self.frames.iter().map(|frame| self.config.airtime_us(frame.len())).sum()
    }

    fn reschedule(&mut self, view: View<'_>, effects: &mut Effects<'_>) {
        let mut old = std::mem::take(&mut self.programmes);
        for Item { statement, payload, need_bytes, share } in schedule(view, &self.config) {
            let is_same = |programme: &Programme| match &programme.feed {
                Some(feed) => Some(feed.spec) == payload,
                None => payload.is_none() && programme.statement == statement,
            };
            let kept = old.iter().position(is_same).map(|place| old.swap_remove(place));
            // A listener waits half the gap for the statement, and then shares the beam with its repeats. The
            // best gap for the mean is 1.4 times this one, but the slowest listeners lose the statement once or twice.
            let statement_frames = statement.to_bytes().len() as f64 / self.config.mtu as f64 + 0.1;
            let need_frames = need_bytes as f64 / (0.8 * self.config.mtu as f64);
            let gap = (need_frames * statement_frames).sqrt().clamp(2.0, 24.0).round() as u32;
            let mut programme = match kept {
                Some(Programme { statement: old_statement, mut feed, flow, .. }) => {
                    if let Some(feed) = feed.as_mut().filter(|_| old_statement != statement) {
                        // So that the new statement goes first.
                        feed.spool = Spool::default();
                    }
                    Programme { statement, feed, share, flow, frames_between_statements: gap }
                }
                None => Programme {
                    statement,
                    feed: payload.map(|spec| Feed::new(&spec, self.link, &self.config, [0; 2], &mut self.rng)),
                    share,
                    flow: Flow::default(),
                    frames_between_statements: gap,
                },
            };
            programme.feed.iter_mut().for_each(|feed| feed.refill(view, effects));
            self.programmes.push(programme);
        }
    }
}

/// Counts the statement as sent. There are no frames if it is too large for the link.
fn frames_of(counters: &mut Counters, statement: &Statement, mtu: usize) -> VecDeque<Vec<u8>> {
    let frames = wire::statement_frames(statement, mtu).unwrap_or_default();
    counters.refused.too_large_for_link += u64::from(frames.is_empty());
    counters.sent_statement_bytes += frames.iter().map(|frame| frame.len() as u64).sum::<u64>();
    frames.into()
}
