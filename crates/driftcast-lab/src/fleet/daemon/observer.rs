//! Writes a daemon's part of the record from outside: hashes come from `active/`, and versions and ages from its status.

use std::collections::BTreeMap;
use std::fs;
use std::os::unix::fs::MetadataExt;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::Result;
use driftcast_core::ClassName;
use driftcast_store::disk::if_present;
use driftcast_store::{Disk, RealDisk};
use serde::Deserialize;
use serde_json::Value;

use super::program::Program;
use super::{Report, Reporter};
use crate::fleet::clock::Clock;
use crate::record::{Digest, EventKind, Held, Totals};

/// The directory's size is sampled this often, and at each activation.
const WEIGH_EVERY: Duration = Duration::from_secs(1);

pub struct Observer {
    program: Arc<Program>,
    clock: Clock,
    reporter: Reporter,
    /// The active files at the last look.
    files: Files,
    /// What the record says is active.
    recorded: BTreeMap<String, Held>,
    /// The counts of the processes that have ended, and of this one.
    earlier: Totals,
    present: Totals,
    weighed_at: Option<Instant>,
}

/// For each class, what changes when its file is replaced or written to.
type Files = BTreeMap<ClassName, (u64, i64, i64)>;

/// The part of `device status --json` that the record needs.
#[derive(Default, Deserialize)]
struct Status {
    classes: BTreeMap<ClassName, ClassStatus>,
    counters: Value,
}

#[derive(Deserialize)]
struct ClassStatus {
    version: Option<u64>,
    age_s: Option<f64>,
}

/// The files and the status at one moment.
struct Sight {
    /// When the files were first seen as they are, and when the status had come.
    seen_us: u64,
    told_us: u64,
    active: BTreeMap<String, Held>,
    status: Status,
}

impl Observer {
    pub fn new(program: Arc<Program>, clock: Clock, reporter: Reporter) -> Self {
        let (files, recorded, earlier, present) = Default::default();
        Self { program, clock, reporter, files, recorded, earlier, present, weighed_at: None }
    }

    pub fn record_start(&mut self) -> Result<()> {
        let sight = self.see()?;
        self.recorded = sight.active.clone();
        self.reporter.record(sight.seen_us, EventKind::Started { active: sight.active.clone() });
        self.record_status(&sight);
        Ok(())
    }

    pub fn record_end(&mut self) -> Result<()> {
        let sight = self.see()?;
        self.record_changes(&sight);
        self.record_status(&sight);
        Ok(())
    }

    /// Cheap unless an active file has changed.
    pub fn watch(&mut self) -> Result<()> {
        if self.weighed_at.is_none_or(|at| at.elapsed() > WEIGH_EVERY) {
            self.weigh();
        }
        if self.list()? == self.files { Ok(()) } else { self.look() }
    }

    pub fn look(&mut self) -> Result<()> {
        self.see().map(|sight| self.record_changes(&sight))
    }

    pub fn note_exit(&mut self) {
        self.earlier.add(&std::mem::take(&mut self.present));
    }

    fn list(&self) -> Result<Files> {
        let mut files = Files::new();
        for class in &self.program.classes {
            if let Some(file) = if_present(fs::metadata(self.program.paths.active(class)))? {
                files.insert(class.clone(), (file.ino(), file.mtime(), file.mtime_nsec()));
            }
        }
        Ok(files)
    }

    /// Looks again if a file changed meanwhile, since the status might then be of the other file.
    fn see(&mut self) -> Result<Sight> {
        loop {
            let (files, seen_us) = (self.list()?, self.clock.now_us());
            let status: Status = self.program.status()?.unwrap_or_default();
            let (told_us, mut active) = (self.clock.now_us(), BTreeMap::new());
            for class in files.keys() {
                let Some(bytes) = if_present(fs::read(self.program.paths.active(class)))? else { continue };
                // A file that the daemon does not own up to has no version, and the referee will say so.
                let version = status.classes.get(class).and_then(|class| class.version).unwrap_or(0);
                active.insert(class.to_string(), Held { version, sha256: Digest(driftcast_core::sha256(&bytes)) });
            }
            if self.list()? == files {
                self.files = files;
                self.present.signature_checks = status.counters["signature_checks"].as_u64().unwrap_or(0);
                self.present
                    .extra
                    .insert("counters".to_owned(), serde_json::json!({"refused": status.counters["refused"]}));
                self.weigh();
                return Ok(Sight { seen_us, told_us, active, status });
            }
        }
    }

    fn weigh(&mut self) {
        self.weighed_at = Some(Instant::now());
        // A walk fails if a file goes away under it, and then the next one counts.
        let files = RealDisk.walk(&self.program.root).unwrap_or_default();
        let bytes = files.iter().map(|(_, entry)| entry.len_bytes).sum();
        self.present.peak_stored_bytes = self.present.peak_stored_bytes.max(bytes);
        let mut totals = self.earlier.clone();
        totals.add(&self.present);
        self.reporter.report(Report::Counted(totals));
    }

    fn record_changes(&mut self, sight: &Sight) {
        let before = std::mem::replace(&mut self.recorded, sight.active.clone());
        for class in before.keys().filter(|class| !sight.active.contains_key(*class)) {
            self.reporter.record(sight.seen_us, EventKind::Withdrawn { class: class.clone() });
        }
        for (class, &Held { version, sha256 }) in
            sight.active.iter().filter(|(class, held)| before.get(*class) != Some(held))
        {
            self.reporter.record(sight.seen_us, EventKind::Activated { class: class.clone(), version, sha256 });
        }
    }

    fn record_status(&self, sight: &Sight) {
        for class in &self.program.classes {
            let report = sight.status.classes.get(class);
            let (version, age_s) = (report.and_then(|report| report.version), report.and_then(|report| report.age_s));
            self.reporter.record(sight.told_us, EventKind::Status { class: class.to_string(), version, age_s });
        }
    }
}
