//! What the real binaries cost: `cargo bench -p driftcast --bench binaries [-- PART...]`.
//!
//! The parts are `transfer`, `footprint`, `small`, `junk`, `publish`, `changes`, `week`, `lists`, `cards`,
//! `gateway`, `bulk`, `sharing`,
//! `paths`, `million`, `day`, `job` and `drawing`. Every bundle that arrives is compared with the one that was published.
//! The exit code is 1 if a target is missed.

mod bulk;
mod changes;
mod drawing;
mod footprint;
mod junk;
mod links;
mod lists;
mod machines;
mod million;
mod publish;
#[path = "../../tests/program/links/rigs/mod.rs"]
mod rigs;
mod small;
#[path = "../../tests/support/mod.rs"]
mod support;
mod transfer;
mod usage;
#[allow(dead_code, reason = "the tests use the rest")]
#[path = "../../tests/program/bucket/weed.rs"]
mod weed;
mod week;

use std::process::ExitCode;
use std::time::{Duration, Instant};

use support::{DEADLINE, Device, Fleet, noise};

const BUNDLE_BYTES: usize = 8_000_000;

/// A stopped device that holds 8 MB which does not compress.
struct Stage {
    fleet: Fleet,
    holder: Device,
    bundle: Vec<u8>,
}

impl Stage {
    fn new(fleet: Fleet) -> Self {
        let bundle = noise(BUNDLE_BYTES, 1);
        fleet.publish("maps", &bundle);
        Self { holder: fleet.holder("holder", "maps", &bundle), fleet, bundle }
    }

    /// The moment at which the bundle appeared, to within a millisecond. Its bytes are then checked.
    fn arrival(&self, device: &Device) -> Instant {
        let (started, path) = (Instant::now(), device.active_path("maps"));
        while !path.exists() {
            assert!(started.elapsed() < DEADLINE, "the bundle never reached {}", device.data.display());
            std::thread::sleep(Duration::from_micros(500));
        }
        let arrived = Instant::now();
        assert!(device.active("maps").as_ref() == Some(&self.bundle), "the wrong bytes became active");
        arrived
    }
}

#[derive(Clone, Copy)]
enum Target {
    AtLeast(f64),
    AtMost(f64),
    None,
}

#[derive(Default)]
struct Sheet {
    missed: usize,
}

impl Sheet {
    /// Prints the median of `samples` and their range. The median is what must meet the target.
    fn record(&mut self, what: &str, samples: &[f64], unit: &str, target: Target) -> f64 {
        let mut sorted = samples.to_vec();
        sorted.sort_by(f64::total_cmp);
        let median = sorted[sorted.len() / 2];
        let range = match sorted[..] {
            [low, .., high] => format!("({low:.2} to {high:.2}, {} runs)", sorted.len()),
            _ => String::new(),
        };
        let (met, goal) = match target {
            Target::AtLeast(goal) => (median >= goal, format!("target >= {goal}")),
            Target::AtMost(goal) => (median <= goal, format!("target <= {goal}")),
            Target::None => (true, String::new()),
        };
        self.missed += usize::from(!met);
        println!("{what:<52}{median:>9.2} {unit:<8}{range:<32}{goal}{}", if met { "" } else { "  MISSED" });
        median
    }
}

fn main() -> ExitCode {
    // `cargo test --all-targets` runs this too, without the flag and on an unoptimised binary.
    if !std::env::args().any(|arg| arg == "--bench") {
        return ExitCode::SUCCESS;
    }
    let parts = [
        ("transfer", transfer::measure as fn(&mut Sheet)),
        ("footprint", footprint::measure),
        ("small", small::measure),
        ("flash", small::measure_flash),
        ("junk", junk::measure),
        ("publish", publish::measure),
        ("changes", changes::measure),
        ("week", week::measure),
        ("lists", lists::measure),
        ("cards", lists::measure_cards),
        ("bulk", bulk::measure),
        ("gateway", links::measure_gateway),
        ("sharing", links::measure_sharing),
        ("paths", links::measure_paths),
        ("million", million::measure),
        ("day", million::day::measure),
        ("job", million::job::measure),
        ("drawing", drawing::measure),
    ];
    let chosen: Vec<_> = std::env::args().skip(1).filter(|arg| arg != "--bench").collect();
    assert!(chosen.iter().all(|arg| parts.iter().any(|(name, _)| name == arg)), "unknown part in {chosen:?}");
    let mut sheet = Sheet::default();
    for (name, measure) in parts {
        if chosen.is_empty() || chosen.iter().any(|arg| arg == name) {
            measure(&mut sheet);
        }
    }
    ExitCode::from(u8::from(sheet.missed > 0))
}
