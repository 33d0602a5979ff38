//! Takes a frame apart. Statements and symbols go to the node's state, which checks them; the link hears of the outcome.

use super::link::{Arrival, Link, Traffic, is_pressing};
use super::partial::InsertResult;
use super::state::State;
use crate::Now;
use crate::payload::Branch;
use crate::statement::Head;
use crate::wire::Part;

/// No honest frame has more parts. It bounds the hashing that one frame can cause.
const MAX_PARTS: usize = 24;

/// Returns whether the frame brought something urgent that was new and passed its check.
pub fn take_in(state: &mut State, link: &mut Link, clocks: Now, mut frame: &[u8]) -> Traffic {
    let (now, earlier, mut traffic) = (clocks.uptime, state.agenda.new_statements().len(), Traffic::Ordinary);
    link.start_frame(state.for_links(), now, frame);
    for _ in 0..MAX_PARTS {
        let Some(part) = Part::take(&mut frame) else { break };
        match part {
            Part::Branch { tag, ref branch } => traffic = traffic.max(take_branch(state, link, clocks, tag, branch)),
            Part::Head(bytes) => {
                let Ok(head) = Head::parse(bytes) else { break };
                state.admit(|admission, cx| admission.hear_head(cx, now, link.id(), &head));
            }
            Part::Piece(piece) => state.admit(|admission, cx| admission.hear_piece(cx, now, link.id(), piece)),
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
