//! When a holder sends [capsules](crate::capsule) on a shared link. They need no request, so they also reach a
//! neighbour that the holder hears seldom or never.

use super::super::{Context, View};
use crate::node::capsules::Makings;
use crate::statement::Release;
use crate::wire::{self, Part};
use crate::{Timestamp, Version};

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

/// A capsule is a guess at what a neighbour lacks, so a link with a budget does not pay for it. Only one
/// with steps would be [opened](crate::node::capsules::adds_steps).
fn add(cx: &mut Context<'_>, release: Option<&Release>, mtu: usize, out: &mut Vec<u8>) {
    let release = release.filter(|it| !it.segments.is_empty() && !cx.allowance.is_metered());
    let makings = release.and_then(|release| Makings::of(cx.view.catalog, cx.view.holdings, release));
    let room = mtu.saturating_sub(out.len());
    if let Some(part) = makings.and_then(|makings| makings.wide_frame(room)) {
        cx.effects.counters.sent_symbol_bytes += part.len() as u64;
        out.extend(part);
    }
}
