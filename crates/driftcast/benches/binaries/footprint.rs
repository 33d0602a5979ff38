//! The memory, disk writes and idle CPU of a daemon that fetches, decodes and serves 8 MB.

use std::thread::sleep;
use std::time::Duration;

use crate::support::{Fleet, address, group, udp};
use crate::{BUNDLE_BYTES, Sheet, Stage, Target, usage};

const RUNS: usize = 3;
/// Long enough for background work to end, and for caches to be dropped.
const SETTLE: Duration = Duration::from_secs(40);
const IDLE: Duration = Duration::from_secs(20);

pub fn measure(sheet: &mut Sheet) {
    let stage = Stage::new(Fleet::new());
    let trucks: Vec<_> = (0..RUNS)
        .map(|run| {
            let [truck, van] = ["truck", "van"].map(|name| stage.fleet.device(&format!("{name}-{run}")));
            let (holder_at, truck_at) = (address(), address());
            let daemon = truck.start(&[udp(truck_at, &[holder_at]), format!("multicast://{}?interface=lo", group())]);
            let holder = stage.holder.start(&[udp(holder_at, &[truck_at])]);
            stage.arrival(&truck);
            holder.stop();
            let _van = van.start(&[udp(address(), &[truck_at])]);
            stage.arrival(&van);
            daemon
        })
        .collect();
    sleep(SETTLE);
    let idle_percent: Vec<_> = std::thread::scope(|scope| {
        let watchers: Vec<_> =
            trucks.iter().map(|truck| scope.spawn(|| usage::cpu_percent(truck, || sleep(IDLE)))).collect();
        watchers.into_iter().map(|watcher| watcher.join().unwrap()).collect()
    });
    let each = |measure: fn(&_) -> f64| trucks.iter().map(measure).collect::<Vec<_>>();
    let peaks = each(|truck| usage::peak_mb(truck).unwrap());
    let writes = each(|truck| usage::written_bytes(truck) / BUNDLE_BYTES as f64);
    sheet.record("peak memory, fetching and serving 8 MB", &peaks, "MB", Target::AtMost(48.0));
    sheet.record("idle memory afterwards", &each(usage::resident_mb), "MB", Target::AtMost(12.0));
    sheet.record("  of which anonymous", &each(usage::anonymous_mb), "MB", Target::None);
    sheet.record("idle CPU, with a multicast and a UDP link", &idle_percent, "% core", Target::AtMost(0.5));
    sheet.record("written to disk", &writes, "bundles", Target::AtMost(3.5));
}
