//! Takes a frame apart. Statements and symbols go to the node's state, which checks them; the link hears of the outcome.

use std::ops::ControlFlow;

use super::capsules::{Base, adds_steps};
use super::catalog::{Catalog, Class};
use super::chains::Chains;
use super::link::{Arrival, Link, LinkKind, Traffic, is_pressing};
use super::partial::InsertResult;
use super::state::State;
use crate::capsule::Shard;
use crate::payload::Branch;
use crate::statement::{Head, Nonce, StatementError};
use crate::wire::{Advert, MAX_PARTS, Part, Priority};
use crate::{Now, Uptime};

/// Takes in one frame. Returns [`Traffic::Urgent`] if it brought something urgent that was new and passed its check.
pub fn take_in(state: &mut State, link: &mut Link, chains: &mut Chains, clocks: Now, frame: &[u8]) -> Traffic {
    let traffic = take_parts(state, link, chains, clocks, frame);
    link.take_joined().map_or(traffic, |joined| traffic.max(take_parts(state, link, chains, clocks, &joined)))
}

fn take_parts(state: &mut State, link: &mut Link, chains: &mut Chains, clocks: Now, mut frame: &[u8]) -> Traffic {
    // No honest frame has two shards, so only the first is worked on.
    let mut first_shard = Some(chains);
    let (now, earlier, mut traffic) = (clocks.uptime, state.agenda.new_statements().len(), Traffic::Ordinary);
    link.start_frame(state.for_links(), now, frame);
    for _ in 0..MAX_PARTS {
        let Some(part) = Part::take(&mut frame) else { break };
        match part {
            Part::Branch { tag, ref branch } => traffic = traffic.max(take_branch(state, link, clocks, tag, branch)),
            Part::Fountain { tag, ref branch } => state.hear_fountain(now, tag, branch),
            Part::Subscription(it) if link.kind() == LinkKind::Wire => state.hear_subscription(now, it.symbol_size),
            Part::Nonce(it) if link.kind() == LinkKind::Wire => state.catalog.nonces.hear_nonce(now, link.id(), it),
            Part::NoncePath(siblings) if link.kind() == LinkKind::Wire => take_path(state, siblings),
            Part::Advert(_) | Part::Request(_) if link.kind() != LinkKind::ReceiveOnly => take_call(state, now, &part),
            Part::Head(_) | Part::Piece(_) => {
                let Ok(flow) = take_piece(state, link, now, &part) else { break };
                if flow.is_break() {
                    frame = &[];
                }
            }
            Part::Shard(shard) => {
                // Most capsules on a shared link are for others, and a device there can ask for a statement.
                let is_of_use = link.kind() != LinkKind::Shared
                    || adds_steps(&state.catalog, &state.payloads.holdings, shard.shape);
                if let Some(chains) = first_shard.take().filter(|_| is_of_use) {
                    // Only on a beam may a rider lead back to a shard that is a whole capsule.
                    let stands_alone = shard.shape.symbols(0) == 1 && link.kind() != LinkKind::ReceiveOnly;
                    take_shards(state, link, clocks, &if stands_alone { vec![shard] } else { chains.add(shard) });
                }
            }
            _ => {}
        }
        link.hear(state.for_links(), now, &part);
        if frame.is_empty() {
            let accepted = &state.agenda.new_statements()[earlier..];
            let is_urgent = accepted.iter().any(|statement| is_pressing(&statement.head()));
            return traffic.max(Traffic::of(is_urgent));
        }
    }
    state.agenda.counters.refused.malformed += 1;
    traffic
}

fn take_path(state: &mut State, siblings: &[Nonce]) {
    if state.catalog.nonces.hear_path(siblings, state.catalog.heartbeat.as_ref()) {
        let clock = state.for_status().clock;
        state.catalog.vouch(&clock);
        state.agenda.plan_is_stale = true;
        state.agenda.news.get_or_insert_default();
    }
}

/// Notes that a neighbour needs a revocation's own release. The issuer's node is handed all that it offers.
fn take_call(state: &mut State, now: Uptime, part: &Part<'_>) {
    let Catalog { classes, trust, is_issuers: false, .. } = &mut state.catalog else { return };
    let is_stale = &mut state.agenda.plan_is_stale;
    match part {
        Part::Advert(advert) if advert.epoch == trust.epoch() => {
            for lacking in advert.lacking.iter().take(Advert::MAX_LACKING) {
                *is_stale |= classes.get_mut(&lacking.class).is_some_and(|class| class.hear_lack(lacking, now));
            }
        }
        Part::Request(request) if request.priority == Priority::Urgent => {
            classes.values_mut().for_each(|class| *is_stale |= class.hear_request(request.tag, trust));
        }
        _ => {}
    }
}

#[inline]
fn take_piece(state: &mut State, link: &Link, now: Uptime, part: &Part<'_>) -> Result<ControlFlow<()>, StatementError> {
    if let Part::Head(bytes) = part {
        let head = Head::parse(bytes)?;
        return Ok(state.admit(|admission, cx| admission.hear_head(cx, now, link.id(), &head)));
    } else if let Part::Piece(piece) = part {
        state.admit(|admission, cx| admission.hear_piece(cx, now, link.id(), piece));
    }
    Ok(ControlFlow::Continue(()))
}

/// Takes the statement that `shards` give as if it had come by itself, and then their claim to its payload's last bytes.
fn take_shards(state: &mut State, link: &mut Link, clocks: Now, shards: &[Shard<'_>]) {
    let (catalog, Some(Shard { shape, .. })) = (&state.catalog, shards.first()) else { return };
    let bases = Base::all(catalog, &state.payloads.holdings, *shape, shards.len());
    let Some((statement, capsule)) = bases.iter().find_map(|base| base.open(catalog, shards)) else {
        return state.agenda.counters.refused.bad_capsules += u64::from(!bases.is_empty());
    };
    for (place, piece) in statement.pieces().iter().enumerate() {
        let part = if place == 0 { Part::Head(piece) } else { Part::Piece(piece) };
        // On a shared link a capsule must not pass for an answer, since some of those who asked cannot open it.
        if take_piece(state, link, clocks.uptime, &part).is_ok() && link.kind() != LinkKind::Shared {
            link.hear(state.for_links(), clocks.uptime, &part);
        }
    }
    state.replan_if_stale(clocks);
    let known = state.catalog.classes.values().flat_map(Class::known_releases).find(|it| *it.statement() == statement);
    if let Some((id, tail)) = known.and_then(|release| Some((release.capsule_payload()?.0.id, &release.tail))) {
        state.claim(id, capsule.with_tail(tail));
    }
}

#[inline]
fn take_branch(state: &mut State, link: &mut Link, clocks: Now, tag: [u8; 2], branch: &Branch<'_>) -> Traffic {
    // It may belong to a release that came earlier in this frame.
    state.replan_if_stale(clocks);
    let heard = state.payloads.hear_branch(clocks.uptime, tag, branch, &mut state.agenda);
    let Some((id, InsertResult::Symbols(kept @ 1..))) = heard else {
        return Traffic::Ordinary;
    };
    let (view, effects) = state.for_links();
    let arrival = Arrival::new(view, id, branch, kept);
    let traffic = arrival.traffic();
    link.hear_symbols((view, effects), clocks.uptime, arrival);
    traffic
}
