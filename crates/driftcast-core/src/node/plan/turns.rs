//! When the cap has room for a class's newest release or its in-between one but not for both, they take turns.
//!
//! Either may be withheld, or gone from every neighbour, so neither may keep the room for ever.

use super::routes;
use crate::Uptime;
use crate::node::class::{Class, STUCK_US, Turn};
use crate::node::payloads::Payloads;

/// The newest release's turn ends after this long without a new symbol.
const NEWEST_TURN_US: u64 = 9_000_000;
/// The end of a turn evicts what was fetched, and contacts can be hours apart. So the newest release's turn grows by
/// up to this much, with the share of it that is here.
const NEWEST_GRACE_US: u64 = 86_400_000_000;

/// The turn that a contested class has now: the other release's, if the one that had the room has stalled. An in-between
/// release that is offered need not wait for that, if nothing of the newest would be lost.
pub fn current(class: &Class, payloads: &Payloads, now: Uptime) -> Turn {
    let turn = Turn { began: class.work.turn.began.or(Some(now)), is_offered: false, ..class.work.turn };
    let has_stalled = !class.work.busy && end(turn, class, payloads) <= now;
    let takes_over =
        class.work.turn.is_offered && !turn.is_in_between && !class.work.busy && grace_us(class, payloads) == 0;
    if has_stalled || takes_over { Turn { is_in_between: !turn.is_in_between, began: Some(now), ..turn } } else { turn }
}

/// When a turn ends, unless a new symbol comes first.
pub fn end(turn: Turn, class: &Class, payloads: &Payloads) -> Uptime {
    let began = turn.began.unwrap_or_default();
    let (Some(newest), Some(between)) = (&class.newest, class.fallback()) else { return began };
    let stalled = payloads.last_progress(if turn.is_in_between { between } else { newest }.payloads(), began);
    stalled + if turn.is_in_between { STUCK_US } else { NEWEST_TURN_US + grace_us(class, payloads) }
}

/// A payload that is known only from others that the device holds loses nothing by being evicted, so it earns no grace.
fn grace_us(class: &Class, payloads: &Payloads) -> u64 {
    let (Some(newest), Some(between)) = (&class.newest, class.fallback()) else { return 0 };
    let mut own = routes::cheapest(class, newest, &payloads.holdings).payloads;
    own.retain(|spec| between.payloads().all(|shared| shared != spec));
    let total_bytes: u64 = own.iter().map(|spec| spec.len).sum();
    own.retain(|spec| payloads.partial(spec.id).is_none_or(|partial| partial.touched != 0));
    let have_bytes: u64 = own.iter().map(|spec| payloads.have_bytes(spec)).sum();
    NEWEST_GRACE_US / total_bytes.max(1) * have_bytes
}
