//! The receiving end of a one-way link.
//!
//! A listener cannot ask for the statement or the anchor that it missed, and often hears symbols first. As QUIC does
//! with packets whose keys have not come, it holds the last few such parts in memory and checks them once it can. They
//! are never stored, relayed or decoded before that. Junk can only push them out, and later symbols do as well.

use std::collections::VecDeque;

use super::holding::{Holdings, tagged};
use super::link::{Link, Traffic};
use super::receive;
use super::state::State;
use crate::Now;
use crate::wire::Part;

/// Enough for a statement to be lost twice in a row.
const MAX_WAITING: usize = 64;
/// No frame of a beam has more: the pieces of a statement, and an anchor.
const MAX_PARTS: usize = 12;
/// Only a link that is fast enough not to need this has longer frames.
const MAX_PART_BYTES: usize = 1472;

#[derive(Default)]
pub struct Listener {
    /// Newest first.
    waiting: VecDeque<Vec<u8>>,
    /// How many nodes were trusted when the waiting parts were last looked at.
    trusted_nodes: usize,
}

impl Listener {
    /// [`receive::take_in`] for a frame, and then for each earlier part that it has made checkable.
    pub fn take_in(&mut self, state: &mut State, link: &mut Link, now: Now, frame: &[u8]) -> Traffic {
        let mut traffic = receive::take_in(state, link, now, frame);
        state.replan_if_stale(now);
        self.hold(frame, &state.payloads.holdings);
        while let Some(part) = self.release(&state.payloads.holdings) {
            traffic = traffic.max(receive::take_in(state, link, now, &part));
        }
        traffic
    }

    /// Holds the symbols and anchors of a frame that could not be checked when it was taken in.
    fn hold(&mut self, mut frame: &[u8], holdings: &Holdings) {
        for _ in 0..MAX_PARTS {
            let start = frame;
            let Some(part) = Part::take(&mut frame) else { return };
            let bytes = &start[..start.len() - frame.len()];
            if bytes.len() <= MAX_PART_BYTES && must_wait(&part, holdings) {
                self.waiting.truncate(MAX_WAITING - 1);
                self.waiting.push_front(bytes.to_vec());
            }
        }
    }

    /// Gives up a part that can now be checked, as a frame of its own. Each is thus hashed once at most.
    fn release(&mut self, holdings: &Holdings) -> Option<Vec<u8>> {
        let partials = holdings.values().filter_map(|holding| holding.partial());
        let trusted_nodes = partials.map(|partial| partial.tree.trusted_nodes()).sum();
        if trusted_nodes == self.trusted_nodes {
            return None;
        }
        let is_ready = |bytes: &Vec<u8>| Part::take(&mut &bytes[..]).is_none_or(|part| !must_wait(&part, holdings));
        let place = self.waiting.iter().rposition(is_ready);
        self.trusted_nodes = if place.is_some() { usize::MAX } else { trusted_nodes };
        self.waiting.remove(place?)
    }
}

/// Whether a part is of no payload that is known, or its proof ends at nodes that are not trusted yet.
fn must_wait(part: &Part<'_>, holdings: &Holdings) -> bool {
    let Part::Branch { tag, branch } = part else { return false };
    let mut known = holdings.range(tagged(tag)).map(|(_, holding)| holding.partial());
    known.all(|partial| partial.is_some_and(|partial| partial.tree.is_unanchored(branch)))
}
