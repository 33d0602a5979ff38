//! Weighted fair queueing, in its start-time form (Goyal, Vin and Cheng, 1996).
//!
//! Flows that have something to send share a link in proportion to their weights, so none is starved. A flow saves up
//! no claim while it is idle.

/// The virtual time of one link.
#[derive(Clone, Copy, Debug, Default)]
pub struct FairQueue {
    virtual_time: f64,
}

/// One flow's place in a [`FairQueue`]. The default is a flow that has sent nothing.
///
/// It keeps the cost of its last frame, not a finish tag, so a flow whose weight rises owes nothing at the old one.
#[derive(Clone, Copy, Debug, Default)]
pub struct Flow {
    start: f64,
    cost: f64,
}

impl Flow {
    /// Adds to the cost of its last turn, for a frame that has not waited for the next.
    pub fn prolong(&mut self, cost: f64) {
        self.cost += cost;
    }
}

impl FairQueue {
    /// A flow that has just sent something of this cost.
    pub fn owing(&self, cost: f64) -> Flow {
        Flow { start: self.virtual_time, cost }
    }

    /// The same flow, as if its last turn had been just now.
    pub fn renewed(&self, flow: Flow) -> Flow {
        self.owing(flow.cost)
    }

    /// When the flow's next frame would start. The flow with the lowest tag goes first.
    pub fn tag(&self, flow: Flow, weight: f64) -> f64 {
        self.virtual_time.max(flow.start + flow.cost / weight)
    }

    /// The flow whose turn it is, of those that have something to send. Between equals the heavier wins, and then the
    /// one listed first.
    pub fn next<K>(&self, ready: impl IntoIterator<Item = (K, Flow, f64)>) -> Option<K> {
        let tagged = ready.into_iter().map(|(key, flow, weight)| (key, self.tag(flow, weight), weight));
        tagged.min_by(|a, b| a.1.total_cmp(&b.1).then(b.2.total_cmp(&a.2))).map(|(key, ..)| key)
    }

    /// Notes that `flow` has sent something that cost `cost`, in bytes or airtime.
    pub fn charge(&mut self, flow: &mut Flow, weight: f64, cost: f64) {
        self.virtual_time = self.tag(*flow, weight);
        *flow = Flow { start: self.virtual_time, cost };
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    /// Sends `frames` frames from the flows listed in `busy`, and returns the bytes that each flow sent.
    fn run(queue: &mut FairQueue, flows: &mut [(Flow, f64, f64)], busy: &[usize], frames: usize) -> Vec<f64> {
        let mut sent = vec![0.0; flows.len()];
        for _ in 0..frames {
            let place = queue.next(busy.iter().map(|&place| (place, flows[place].0, flows[place].1))).unwrap();
            let (flow, weight, cost) = &mut flows[place];
            queue.charge(flow, *weight, *cost);
            sent[place] += *cost;
        }
        sent
    }

    proptest! {
        #[test]
        fn busy_flows_share_by_weight_to_within_a_frame_each_whatever_came_before(
            shapes in prop::collection::vec((1.0..64.0, 20.0..1400.0), 2..8),
            frames_alone in 0..500usize,
            frames in 1..2000usize,
        ) {
            let mut flows: Vec<_> = shapes.iter().map(|&(weight, cost)| (Flow::default(), weight, cost)).collect();
            let (mut queue, all) = (FairQueue::default(), Vec::from_iter(0..flows.len()));
            run(&mut queue, &mut flows, &[0], frames_alone);
            let sent = run(&mut queue, &mut flows, &all, frames);
            for (a, b) in all.iter().flat_map(|a| all.iter().map(move |b| (*a, *b))) {
                let frame = |place: usize| flows[place].2 / flows[place].1;
                prop_assert!(sent[a] / flows[a].1 - sent[b] / flows[b].1 <= frame(a) + frame(b) + 1e-6);
            }
        }
    }

    #[test]
    fn a_flow_whose_weight_rises_owes_nothing_at_the_old_one() {
        let (mut queue, mut flows) =
            (FairQueue::default(), [(Flow::default(), 1.0, 1000.0), (Flow::default(), 32.0, 1000.0)]);
        assert_eq!(run(&mut queue, &mut flows, &[0, 1], 4), [1000.0, 3000.0]);
        flows[0].1 = 1024.0;
        assert_eq!(run(&mut queue, &mut flows, &[0, 1], 4), [4000.0, 0.0]);
    }
}
