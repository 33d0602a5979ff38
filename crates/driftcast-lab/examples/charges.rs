//! Compares the time that the simulator charges for patching and expanding with the time that they take here.
//!
//! `cargo run --release -p driftcast-lab --example charges -- OLD NEW [OLD NEW]...`

use std::time::Instant;

use driftcast_core::lab::metered;
use driftcast_core::node::JobKind;
use driftcast_core::patch;
use driftcast_lab::harness::TaskKind;
use driftcast_lab::sim::Costs;

const RUNS: usize = 9;

fn main() -> anyhow::Result<()> {
    let paths: Vec<_> = std::env::args().skip(1).collect();
    for [old_path, new_path] in paths.as_chunks().0 {
        let (old, new) = (std::fs::read(old_path)?, std::fs::read(new_path)?);
        for (name, base, data) in [("patch", &old[..], patch::diff(&old, &new)), ("whole", &[], patch::compress(&new))]
        {
            let assemble = || patch::apply(base, &data, new.len()).map(|bundle| driftcast_core::sha256(&bundle));
            let time = |_| (Instant::now(), assemble()).0.elapsed();
            let (real, spent) = ((0..RUNS).map(time).min().unwrap_or_default(), metered(assemble).1);
            let plain_us = Costs::STATED.work_us(TaskKind::Job(JobKind::Assemble), new.len() as u64);
            let charged_ms = (plain_us + Costs::STATED.effort_us(spent)) as f64 / 1e3;
            println!("{new_path}, {name}: charged {charged_ms:.1} ms, took {real:.1?}; spent {spent:?}");
        }
    }
    Ok(())
}
