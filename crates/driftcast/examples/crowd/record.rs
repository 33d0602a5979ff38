//! The crowd's record, with one JSON object a line. Trucks that did the same since the last line share one.

use std::collections::BTreeMap;
use std::sync::Mutex;
use std::sync::atomic::Ordering::Relaxed;

use driftcast::daemon::Clock;
use driftcast_core::patch::list::Id;
use driftcast_core::{ClassName, Now, Version};
use rustix::time::{ClockId, clock_gettime};
use serde_json::{Value, json};

use crate::support::crowd::{Activation, Board, Cab, Goal};

/// A class, a version, and the hash of the active file.
type Held = (ClassName, Version, Option<[u8; 32]>);

#[derive(Default)]
pub struct Record {
    /// How many trucks moved to it, from each version.
    activations: Mutex<BTreeMap<(Held, Option<Version>), u64>>,
    /// How many trucks have begun to find an id in a list, or have ceased to.
    answers: Mutex<BTreeMap<(ClassName, Id, bool), u64>>,
    /// How many trucks report it, and the latest time of issue that their ages imply.
    statuses: Mutex<BTreeMap<Held, (u64, Option<i64>)>>,
}

fn say(event: &str, mut line: Value) {
    line["event"] = event.into();
    line["unix_ms"] = Clock::default().now().wall_ms.into();
    println!("{line}");
}

fn say_of(event: &str, (class, version, sha256): Held, trucks: u64, (name, value): (&str, Value)) {
    say(
        event,
        json!({"class": class, "version": version.0, "sha256": sha256.map(hex::encode), "trucks": trucks, name: value}),
    );
}

pub fn say_start(trucks: usize) {
    say("start", json!({ "trucks": trucks }));
}

impl Record {
    pub fn note_activation(&self, before: Option<Version>, it: &Activation) {
        *self
            .activations
            .lock()
            .unwrap()
            .entry(((it.class.clone(), it.version, Some(it.sha256)), before))
            .or_default() += 1;
    }

    pub fn note_answer(&self, list: &ClassName, id: &Id, is_listed: bool) {
        *self.answers.lock().unwrap().entry((list.clone(), id.clone(), is_listed)).or_default() += 1;
    }

    pub fn note_status(&self, (cab, now): (&Cab, Now)) {
        for (class, status) in cab.node.status(now).classes {
            let (Some(version), sha256) = (status.version, cab.active_sha256(&class)) else { continue };
            let mut statuses = self.statuses.lock().unwrap();
            let (trucks, issued_ms) = statuses.entry((class, version, sha256)).or_default();
            *trucks += 1;
            *issued_ms = status.age_s.map(|age_s| now.wall_ms - (age_s * 1e3) as i64).max(*issued_ms);
        }
    }

    /// Prints the activations and answers that have been noted since the last call.
    pub fn print_changes(&self) {
        let activations = std::mem::take(&mut *self.activations.lock().unwrap());
        for ((held, before), trucks) in activations {
            say_of("activated", held, trucks, ("before", before.map(|it| it.0).into()));
        }
        let answers = std::mem::take(&mut *self.answers.lock().unwrap());
        for ((list, id, is_listed), trucks) in answers {
            say("answered", json!({"list": list, "id": id.to_string(), "listed": is_listed, "trucks": trucks}));
        }
    }

    /// The same for the statuses, with what the process has used.
    pub fn print_state(&self, board: &Board) {
        let statuses = std::mem::take(&mut *self.statuses.lock().unwrap());
        for (held, (trucks, issued_ms)) in statuses {
            say_of("status", held, trucks, ("issued_unix_ms", issued_ms.into()));
        }
        let (cpu, statm) =
            (clock_gettime(ClockId::ProcessCPUTime), std::fs::read_to_string("/proc/self/statm").unwrap());
        let resident_pages: usize = statm.split(' ').nth(1).unwrap().parse().unwrap();
        let usage = json!({
            "admitted": board.count(Goal::Admitted),
            "cpu_s": cpu.tv_sec as f64 + cpu.tv_nsec as f64 / 1e9,
            "resident_bytes": resident_pages * rustix::param::page_size(),
            "sent_frames": board.sent_frames.load(Relaxed),
            "received_frames": board.received_frames.load(Relaxed),
            "lag_s": board.longest_lag_us.swap(0, Relaxed) as f64 / 1e6,
        });
        say("usage", usage);
    }
}
