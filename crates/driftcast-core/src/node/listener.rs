//! The receiving end of a one-way link.
//!
//! A listener cannot ask for the statement or the anchor that it missed, and often hears symbols first. As QUIC does
//! with packets whose keys have not come, it holds the last few such parts in memory and checks them once it can. They
//! are never stored, relayed or decoded before that. Junk can only push them out, and later symbols do as well.
//! It holds roots in the same way while it lacks the one before, or each lost root would cost a round of the whole chain.

use std::collections::VecDeque;

use super::chains::Chains;
use super::holding::{Holdings, tagged};
use super::link::{Link, Traffic};
use super::receive;
use super::riders::{Riders, Use};
use super::state::State;
use crate::Now;
use crate::capsule::Rider;
use crate::statement::{Head, Kind};
use crate::wire::{self, MAX_PARTS, Part};

/// This many parts wait for their release or anchor, which is enough for a statement to be lost twice in a row.
const MAX_WAITING: usize = 64;
/// This many frames of early roots are held, which is enough for a chain of about 30.
const MAX_ROOT_FRAMES: usize = 128;
/// Only a link that is fast enough not to need this has longer frames.
const MAX_PART_BYTES: usize = 1472;

#[derive(Default)]
pub struct Listener {
    /// Newest first.
    waiting: VecDeque<Vec<u8>>,
    /// How many nodes were trusted when the waiting parts were last looked at.
    trusted_nodes: usize,
    /// The frames of roots that have come before their turn, oldest first, each with its epoch.
    early_roots: VecDeque<(u32, Vec<u8>)>,
    /// The epoch of the last head, if that was a root's. Its pieces follow it.
    root_epoch: Option<u32>,
    chains: Chains,
    riders: Riders,
}

impl Listener {
    /// Takes in one frame, which may have a rider.
    pub fn take_in(&mut self, state: &mut State, link: &mut Link, now: Now, frame: &[u8]) -> Traffic {
        let Some((rider, carrier)) = Rider::take(frame) else { return self.take_plain(state, link, now, frame) };
        let found = self.riders.find_use(now.uptime, &rider, carrier, &state.catalog, &state.payloads.holdings);
        let can_check = match found {
            Use::Shard(shard) => return self.take_plain(state, link, now, &shard),
            Use::Nothing => {
                state.agenda.counters.refused.unwanted_symbols += 1;
                return Traffic::Ordinary;
            }
            Use::Symbols => true,
            Use::Unknown => false,
        };
        // Only a symbol that is new shows a capsule to be right, so whoever would prove a false one must bring the payload.
        let accepted = state.agenda.counters.symbols_accepted;
        let has_gained = |state: &State| state.agenda.counters.symbols_accepted > accepted;
        if let Some(symbols) = self.riders.carrier(&rider, carrier) {
            let traffic = self.take_plain(state, link, now, &symbols);
            if has_gained(state) || !can_check {
                return traffic;
            }
        } else {
            self.riders.hold(rider, carrier);
        }
        let guesses =
            can_check.then(|| self.riders.guesses(&rider, &self.chains, &state.catalog, &state.payloads.holdings));
        for capsule in guesses.into_iter().flatten() {
            let traffic = self.take_plain(state, link, now, &rider.carrier(carrier, &capsule));
            if has_gained(state) {
                let early = self.riders.prove(capsule);
                return early
                    .iter()
                    .map(|symbols| self.take_plain(state, link, now, symbols))
                    .fold(traffic, Traffic::max);
            }
        }
        Traffic::Ordinary
    }

    /// [`receive::take_in`] for a frame, and then for each earlier part that it has made checkable.
    fn take_plain(&mut self, state: &mut State, link: &mut Link, now: Now, frame: &[u8]) -> Traffic {
        self.hold_early_root(frame, state.catalog.trust.epoch());
        let mut traffic = receive::take_in(state, link, &mut self.chains, now, frame);
        // One root for each frame, since signature checks are rationed.
        let epoch = state.catalog.trust.epoch();
        while let Some(frame) = self.release_root(epoch) {
            traffic = traffic.max(receive::take_in(state, link, &mut self.chains, now, &frame));
        }
        state.replan_if_stale(now);
        self.hold(frame, &state.payloads.holdings);
        while let Some(part) = self.release(&state.payloads.holdings) {
            traffic = traffic.max(receive::take_in(state, link, &mut self.chains, now, &part));
        }
        traffic
    }

    fn hold_early_root(&mut self, frame: &[u8], epoch: u32) {
        let root_epoch = |head: Head<'_>| (head.kind == Kind::Root).then(|| head.version.epoch());
        match wire::parts(frame).next() {
            Some(Part::Head(bytes)) => self.root_epoch = Head::parse(bytes).ok().and_then(root_epoch),
            Some(Part::Piece(_)) => {}
            _ => return,
        }
        if let Some(early) = self.root_epoch.filter(|it| *it > epoch + 1 && frame.len() <= MAX_PART_BYTES) {
            if self.early_roots.len() == MAX_ROOT_FRAMES {
                self.early_roots.pop_front();
            }
            self.early_roots.push_back((early, frame.to_vec()));
        }
    }

    /// Gives up a frame of a root whose turn has come.
    fn release_root(&mut self, epoch: u32) -> Option<Vec<u8>> {
        let place = self.early_roots.iter().position(|(early, _)| *early <= epoch + 1)?;
        self.early_roots.remove(place).map(|(_, frame)| frame)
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
