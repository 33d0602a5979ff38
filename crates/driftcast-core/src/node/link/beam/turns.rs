//! Decides which track gives the next frame.
//!
//! A *fast* track takes its turns by the frame, so that its listeners never wait for a whole cycle of another. The rest
//! take theirs by the cycle, in the frames that the fast ones leave. A listener who stays for only a minute thus hears
//! whole cycles of a thin track, and many thin tracks that fall due together hold up no fast one.

use crate::node::link::fair::{FairQueue, Flow};

/// A track that has a frame to give.
pub struct Bid {
    pub place: usize,
    pub flow: Flow,
    pub share: f64,
    pub is_fast: bool,
    pub is_in_cycle: bool,
    pub goes_next: bool,
}

#[derive(Default)]
pub struct Turns {
    /// The queue of the fast tracks, in which the slow ones are one flow.
    fast_queue: FairQueue,
    slow_flow: Flow,
    slow_queue: FairQueue,
}

impl Turns {
    /// The flow of a new track. A slow one waits as if it had just sent `cost`.
    pub fn owing(&self, is_fast: bool, cost: f64) -> Flow {
        if is_fast { Flow::default() } else { self.slow_queue.owing(cost) }
    }

    /// The flow of a track that could take no turn until now. A slow one still has all of its wait before it.
    pub fn renewed(&self, is_fast: bool, flow: Flow) -> Flow {
        if is_fast { flow } else { self.slow_queue.renewed(flow) }
    }

    pub fn next<'a>(&self, bids: &'a [Bid]) -> Option<&'a Bid> {
        let entries = |is_fast| bids.iter().filter(move |bid| bid.is_fast == is_fast).map(|it| (it, it.flow, it.share));
        let in_cycle = bids.iter().find(|bid| !bid.is_fast && bid.is_in_cycle);
        let slow = in_cycle.or_else(|| self.slow_queue.next(entries(false)));
        self.fast_queue.next(entries(true).chain(slow.map(|bid| (bid, self.slow_flow, slow_share(bids)))))
    }

    /// Notes that one of `bids` has sent a frame, and returns its track's new flow.
    pub fn charge(&mut self, bids: &[Bid], sent: &Bid, cost: f64) -> Flow {
        let charge = |queue: &mut FairQueue, flow: &mut Flow, share, is_same_turn| {
            if is_same_turn { flow.prolong(cost) } else { queue.charge(flow, share, cost) }
        };
        let mut flow = sent.flow;
        if sent.is_fast {
            charge(&mut self.fast_queue, &mut flow, sent.share, sent.goes_next);
        } else {
            charge(&mut self.fast_queue, &mut self.slow_flow, slow_share(bids), sent.goes_next);
            charge(&mut self.slow_queue, &mut flow, sent.share, sent.is_in_cycle);
        }
        flow
    }
}

fn slow_share(bids: &[Bid]) -> f64 {
    bids.iter().filter(|bid| !bid.is_fast).map(|bid| bid.share).sum()
}
