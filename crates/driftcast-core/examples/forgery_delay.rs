//! How long a flood of properly stamped forgeries delays a genuine release, in virtual time.

use driftcast_core::node::{LinkConfig, LinkKind};

#[allow(dead_code, unused_imports)]
#[path = "../tests/core/rig/mod.rs"]
mod rig;

use rig::{Device, Published, SECOND, Signer, noise, radio};

const TICK_US: u64 = 1000;
const RUNS: u64 = 100;
const LOSS: f64 = 0.2;
const LIMIT_S: u64 = 1800;

/// Seconds from meeting a holder to activation. The flood reaches only the device, and takes no airtime.
fn delay_s(signer: &Signer, published: &Published, link: LinkConfig, stock: &[Vec<u8>], per_s: u64, seed: u64) -> f64 {
    let is_one_way = link.kind == LinkKind::SendOnly;
    let listening = LinkConfig { kind: if is_one_way { LinkKind::ReceiveOnly } else { link.kind }, ..link };
    let mut pair = [Device::new(signer, seed, listening), Device::new(signer, !seed, link).holding(published)];
    let (mut rng, mut flood, mut sent) = (fastrand::Rng::with_seed(seed), stock.iter().cycle(), 0);
    let mut on_air: Option<(u64, usize, Vec<u8>)> = None;
    // The flood has a second's start, which uses up the burst of checks.
    for now_us in (0..(1 + LIMIT_S) * SECOND).step_by(TICK_US as usize) {
        let mut due: Vec<&[u8]> =
            flood.by_ref().take((now_us * per_s / SECOND - sent) as usize).map(Vec::as_slice).collect();
        sent += due.len() as u64;
        let arrived = on_air.take_if(|(end_us, ..)| *end_us <= now_us).filter(|_| rng.f64() >= LOSS);
        match &arrived {
            Some((_, 0, frame)) => pair[1].hear(frame),
            Some((_, _, frame)) => due.insert(rng.usize(..=due.len()), frame),
            None => {}
        }
        due.into_iter().for_each(|frame| pair[0].hear(frame));
        if pair[0].node.counters().activations > 0 {
            assert!(pair[0].has(published));
            return (now_us - SECOND) as f64 / 1e6;
        }
        let first = rng.usize(..2);
        for sender in [first, 1 - first] {
            if now_us >= SECOND && on_air.is_none() {
                let end_us = |len: usize| now_us + (len + link.frame_overhead) as u64 * 8 * SECOND / link.rate_bps;
                on_air = pair[sender].speak().map(|frame| (end_us(frame.len()), sender, frame));
            }
            pair[sender].pass(TICK_US);
        }
    }
    f64::INFINITY
}

fn main() {
    let mut signer = Signer::new(200, 2);
    let published = signer.whole("policy", &noise(1, 400), true);
    let stock = rig::forgeries(&signer, &published, 100_000, 2);
    let beam = LinkConfig { kind: LinkKind::SendOnly, rate_bps: 4000, frame_overhead: 20, ..radio(256) };
    println!("seconds to activate 400 urgent bytes at 20% loss, over {RUNS} runs");
    for (name, link, floods) in
        [("3 Mbps radio", radio(1400), [0, 250, 1000, 13_000]), ("4 kbps beam", beam, [0, 250, 1000, 13_000])]
    {
        for per_s in floods {
            let mut delays: Vec<f64> =
                (0..RUNS).map(|seed| delay_s(&signer, &published, link, &stock, per_s, seed)).collect();
            delays.sort_by(f64::total_cmp);
            let (median, worst) = (delays[delays.len() / 2], delays[delays.len() - 1]);
            println!("{name:12} {per_s:6} forgeries/s: median {median:7.2}, worst {worst:7.2}");
        }
    }
}
