//! A solve that takes a while, and then needs another symbol.

use driftcast_core::node::{Job, JobKind, LinkConfig, LinkKind};

use crate::rig::*;

const WIRE: LinkConfig = LinkConfig { kind: LinkKind::Wire, rate_bps: 200_000_000, mtu: 1_400, frame_overhead: 28 };
const STEP_US: u64 = 5_000;
const SOLVE_STEPS: i32 = 100;

/// Whether a solve failed. About one symbol in 256 says nothing of a payload that has only one.
fn fetches_in_ten_seconds(seed: u64) -> bool {
    let mut signer = Signer::new(200, 0);
    let published = signer.whole("list", &seed.to_le_bytes(), true);
    let mut holder = Device::new(&signer, 2 * seed, WIRE).holding(&published);
    let (mut truck, mut solving) = (Device::new(&signer, 2 * seed + 1, WIRE), None);
    for step in 0..2_000 {
        holder.pass(STEP_US);
        truck.now = holder.now;
        truck.node.wake(truck.now);
        while let Some(frame) = holder.speak() {
            truck.node.receive(truck.now, truck.link, &frame);
        }
        if let Some((job, _)) = solving.take_if(|(_, began)| step - *began >= SOLVE_STEPS) {
            truck.node.finish(truck.now, Job::run(job, &truck.disk));
        }
        while let Some(job) = truck.node.poll_job() {
            match job.kind() {
                JobKind::Solve => solving = Some((job, step)),
                _ => truck.node.finish(truck.now, job.run(&truck.disk)),
            }
        }
        let mut frame = Vec::new();
        while truck.node.poll_frame(truck.now, truck.link, &mut frame).is_some() {
            holder.hear(&frame);
        }
        if truck.has(&published) {
            return truck.node.counters().failed_solves > 0;
        }
    }
    panic!("seed {seed}: no bundle, after {} failed solves", truck.node.counters().failed_solves);
}

#[test]
fn a_wire_asks_again_at_once_when_a_slow_solve_fails() {
    assert!((0..5_000).filter(|seed| fetches_in_ten_seconds(*seed)).take(3).count() == 3);
}
