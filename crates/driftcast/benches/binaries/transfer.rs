//! How fast 8 MB moves between two daemons, and how soon the receiver passes it on.

use std::collections::BTreeSet;
use std::sync::{Arc, Mutex, OnceLock};
use std::time::{Duration, Instant};

use driftcast::daemon::control::{self, Request};
use rustix::process::Signal;

use crate::support::{DEADLINE, Fleet, Tap, address, symbols_in, udp, udp_at, wait_until};
use crate::{BUNDLE_BYTES, Sheet, Stage, Target};

const RUNS: usize = 9;
const RATE_BPS: u64 = 2_000_000_000;

pub fn measure(sheet: &mut Sheet) {
    let stage = Stage::new(Fleet::new());
    let each_run = |measure: fn(&Stage, usize) -> f64| (0..RUNS).map(|run| measure(&stage, run)).collect::<Vec<_>>();
    sheet.record("8 MB on loopback, first frame to active", &each_run(mbit_s), "Mbit/s", Target::AtLeast(400.0));
    sheet.record("the same, if a crash lost the holder's tree", &each_run(treeless_mbit_s), "Mbit/s", Target::None);
    sheet.record("first fresh symbol, after activation", &each_run(first_fresh_symbol_ms), "ms", Target::AtMost(100.0));
    sheet.record("longest pause of the receiving thread", &each_run(longest_pause_ms), "ms", Target::None);
}

/// The holder has just started, so it has yet to read the bundle and mint a single symbol.
fn mbit_s(stage: &Stage, run: usize) -> f64 {
    let (truck, holder_at, truck_at) = (stage.fleet.device(&format!("fast-{run}")), address(), address());
    let holder = stage.holder.start(&[udp_at(RATE_BPS, holder_at, &[truck_at])]);
    // Paused, it hears the truck's first frame at a moment that we know.
    holder.signal(Signal::STOP);
    let _truck = truck.start(&[udp_at(RATE_BPS, truck_at, &[holder_at])]);
    let started = Instant::now();
    holder.signal(Signal::CONT);
    BUNDLE_BYTES as f64 * 8.0 / 1e6 / (stage.arrival(&truck) - started).as_secs_f64()
}

/// As after a power cut in the second that it takes to build the tree. The holder must build it before it can serve.
fn treeless_mbit_s(stage: &Stage, run: usize) -> f64 {
    stage.holder.merkle_caps().iter().for_each(|merkle_cap| std::fs::remove_file(merkle_cap).unwrap());
    let mbit_s = mbit_s(stage, RUNS + run);
    if stage.holder.merkle_caps().is_empty() {
        stage.holder.start(&[udp(address(), &[])]).stop();
    }
    mbit_s
}

/// The leaves whose symbols a frame carries.
fn leaves(frame: &[u8]) -> std::ops::Range<u32> {
    symbols_in(frame).map_or(0..0, |branch| branch.span.first..branch.span.first + branch.span.count)
}

/// A van keeps asking a truck that is still fetching. Fresh means that the truck was never sent
/// that symbol. The time is negative if it comes before the truck's own activation has finished.
fn first_fresh_symbol_ms(stage: &Stage, run: usize) -> f64 {
    let [truck, van] = ["middle", "van"].map(|name| stage.fleet.device(&format!("{name}-{run}")));
    let [holder_at, upstream_at, downstream_at, van_at] = [(); 4].map(|()| address());
    let (received, fresh_at) = (Arc::new(Mutex::new(BTreeSet::new())), Arc::new(OnceLock::new()));
    let recorded = received.clone();
    let upstream = Tap::between(holder_at, upstream_at, move |_, frame| {
        recorded.lock().unwrap().extend(leaves(frame));
        true
    });
    let noted = fresh_at.clone();
    let downstream = Tap::between(downstream_at, van_at, move |_, frame| {
        if leaves(frame).any(|leaf| !received.lock().unwrap().contains(&leaf)) {
            noted.get_or_init(Instant::now);
        }
        true
    });
    // The van's link is the slower, so that it still lacks much when the truck has finished.
    let slow = |at| udp_at(3_000_000, at, &[downstream.at]);
    let _van = van.start(&[slow(van_at)]);
    let _truck = truck.start(&[udp(upstream_at, &[upstream.at]), slow(downstream_at)]);
    let _holder = stage.holder.start(&[udp(holder_at, &[upstream.at])]);
    let activated = stage.arrival(&truck);
    wait_until("the truck serves a fresh symbol", || fresh_at.get().is_some());
    let fresh_at = *fresh_at.get().unwrap();
    ((fresh_at - activated).as_secs_f64() - (activated - fresh_at).as_secs_f64()) * 1e3
}

/// Status is answered by the thread that receives, so the slowest answer during a fetch bounds
/// how long a solve or a sync ever kept that thread from its socket.
fn longest_pause_ms(stage: &Stage, run: usize) -> f64 {
    let (truck, holder_at, truck_at) = (stage.fleet.device(&format!("asked-{run}")), address(), address());
    let _truck = truck.start(&[udp(truck_at, &[holder_at])]);
    let _holder = stage.holder.start(&[udp(holder_at, &[truck_at])]);
    std::thread::scope(|scope| {
        let (arrival, mut longest) = (scope.spawn(|| stage.arrival(&truck)), Duration::ZERO);
        while !arrival.is_finished() {
            let asked = Instant::now();
            control::call(&truck.data, Request::Status, DEADLINE).unwrap().unwrap();
            longest = longest.max(asked.elapsed());
            std::thread::sleep(Duration::from_millis(1));
        }
        longest.as_secs_f64() * 1e3
    })
}
