//! When a holder sends [capsules](crate::capsule) on a shared link. They need no request, so they also reach a
//! neighbour that the holder hears seldom or never.

use super::super::shards::{Offer, Shards};
use super::super::timers::Timers;
use super::super::{Context, View};
use crate::node::agenda::News;
use crate::node::capsules::Makings;
use crate::statement::{Release, Statement};
use crate::wire::{self, Part};
use crate::{Timestamp, Uptime, Version};

/// After this long, too few passers-by lack a revocation for it to be worth the airtime unasked.
const SHOWN_MS: i64 = 2 * 3_600_000;

fn urgent_releases(view: View<'_>) -> impl Iterator<Item = &Release> {
    let newest = view.catalog.classes.values().filter_map(|class| class.newest.as_ref());
    newest.filter(|release| release.urgent != Version::NONE)
}

/// Adds a capsule to a frame of statements, for the first of them that is an urgent release.
pub fn add_to_answer(cx: &mut Context<'_>, mtu: usize, out: &mut Vec<u8>) {
    let release = wire::parts(out).find_map(|part| {
        let Part::Head(head) = part else { return None };
        urgent_releases(cx.view).find(|release| release.statement().pieces()[0] == *head)
    });
    add(cx, release, mtu, out);
}

/// Adds the capsule of the newest revocation to an advert that is meant for passers-by.
pub fn add_to_advert(cx: &mut Context<'_>, mtu: usize, out: &mut Vec<u8>) {
    let since_ms = cx.view.catalog.signed_time().unix_ms() - SHOWN_MS;
    let newest = urgent_releases(cx.view).max_by_key(|release| release.urgent);
    add(cx, newest.filter(|release| Timestamp(release.urgent.counter()).unix_ms() > since_ms), mtu, out);
}

/// A capsule is a guess at what a neighbour lacks, so a link with a budget does not pay for it.
fn add(cx: &mut Context<'_>, release: Option<&Release>, mtu: usize, out: &mut Vec<u8>) {
    let release = release.filter(|_| !cx.allowance.is_metered());
    let makings = release.and_then(|release| Makings::of(cx.view.catalog, cx.view.holdings, release));
    let room = mtu.saturating_sub(out.len());
    if let Some(part) = makings.and_then(|makings| if crate::kn!("WIDE", 1) > 0.0 { makings.wide_frame(room) } else { makings.frame(room) }) {
        cx.effects.counters.sent_symbol_bytes += part.len() as u64;
        out.extend(part);
    }
}

/// The run of shards with which a device brings a new revocation to a radio whose frames are too short for its capsule.
/// It waits for no gate, since only a verified release can start it.
#[derive(Default)]
pub enum Salvo {
    #[default]
    Idle,
    /// The release has come by another link, and its payload is still on the way.
    Awaited(Statement),
    Running { shards: Box<Shards>, left: usize, due_at: Uptime, has_begun: bool },
}

impl Salvo {
    pub fn hear_news(&mut self, view: View<'_>, news: &News) {
        let is_new = |release: &&Release| release.urgent == release.version && news.statements.contains(release.statement());
        if let Some(release) = urgent_releases(view).filter(is_new).max_by_key(|release| release.urgent) {
            *self = Self::Awaited(release.statement().clone());
        }
    }

    pub fn start_if_ready(&mut self, cx: &Context<'_>, timers: &mut Timers) {
        let Self::Awaited(statement) = self else { return };
        let release = urgent_releases(cx.view).find(|release| release.statement() == statement);
        let Some(offer) = release.and_then(|release| Offer::of(cx.view, release, &timers.timing.config)) else { return };
        *self = Self::Idle;
        if offer.least_shards > 1 && !cx.allowance.is_metered() && crate::kn!("SALVO", 0) > 0.0 {
            let (left, due_at) = ((crate::kn!("SALVO", 2) * offer.least_shards as f64) as usize, cx.now + timers.answer_backoff_us(0));
            *self = Self::Running { shards: Shards::new(offer, &mut timers.rng).into(), left, due_at, has_begun: false };
        }
    }

    /// A neighbour is sending shards, so it probably has the same news.
    pub fn overhear(&mut self) {
        *self = Self::Idle;
    }

    pub fn due_at(&self) -> Option<Uptime> {
        if let Self::Running { due_at, .. } = self { Some(*due_at) } else { None }
    }

    /// Returns whether it has written a frame.
    pub fn write(&mut self, cx: &mut Context<'_>, out: &mut Vec<u8>) -> bool {
        let Self::Running { shards, left, due_at, has_begun } = self else { return false };
        if *due_at > cx.now {
            return false;
        }
        out.extend(shards.next_frame(cx.effects.counters));
        (*left, *has_begun) = (*left - 1, true);
        if *left == 0 {
            *self = Self::Idle;
        }
        true
    }
}
