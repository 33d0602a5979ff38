//! What one host writes down, in a form that outlives a power cut.
//!
//! Each start of a host is a *life*, with two files in the host's folder. `life-T.jsonl` only grows, and is synced
//! after every batch of lines. `life-T.totals` holds the devices' totals, and is replaced every few seconds. T is the
//! time of the start, so the folders of a machine and of its replacement can be copied into one.

use std::fs::{self, File};
use std::io::{BufRead, BufReader, Write};
use std::path::{Path, PathBuf};
use std::sync::mpsc::{self, Receiver, Sender};
use std::thread::{self, JoinHandle};
use std::time::Duration;

use anyhow::{Context, Result, anyhow};
use driftcast_store::disk::if_present;
use driftcast_store::{Access, Disk, RealDisk};
use serde::{Deserialize, Serialize};

use super::clock::{Clock, unix_now_s};
use super::health::Health;
use super::placement::HostId;
use crate::record::Event;

/// How often a host notes that it is alive, and so how exactly its death is known.
pub const MARK_EVERY: Duration = Duration::from_millis(250);

/// Times are scenario microseconds.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Line {
    /// The devices start. `wiped` says that the devices' directories were lost before this life.
    Began {
        run: Run,
        at_us: u64,
        wiped: bool,
    },
    Device(Event),
    /// Everything that happened before this time is on the lines above.
    Alive(u64),
    /// The host stood still.
    Paused {
        from_us: u64,
        until_us: u64,
    },
    /// A datagram came from a host that was silent until now.
    Found {
        host: HostId,
        at_us: u64,
    },
    /// A host has been silent since this time.
    Lost {
        host: HostId,
        at_us: u64,
    },
    Ended,
}

/// What all the hosts of one run must agree on.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Run {
    /// The start of the SHA-256 of the scenario's settings.
    pub scenario: [u8; 8],
    pub hosts: usize,
    pub start_unix_ms: u64,
    pub speed: f64,
}

/// The sums of one life so far.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Checkpoint {
    pub health: Health,
    pub totals: Vec<Event>,
}

#[derive(Debug, Default)]
pub struct Life {
    pub lines: Vec<Line>,
    pub checkpoint: Checkpoint,
}

impl Run {
    pub fn clock(&self) -> Clock {
        Clock::new(self.start_unix_ms as f64 / 1000.0, self.speed)
    }
}

impl Life {
    /// `None` if the host died before its devices started.
    pub fn run(&self) -> Option<Run> {
        self.lines.iter().find_map(|line| if let Line::Began { run, .. } = line { Some(*run) } else { None })
    }
}

pub fn host_folder(out: &Path, host: HostId) -> PathBuf {
    out.join(format!("host-{host}"))
}

/// A host's lives in order. A line that a power cut tore ends its life; there are none if the folder is missing.
pub fn read_lives(folder: &Path) -> Result<Vec<Life>> {
    let read = |path: &Path| -> Result<Life> {
        let mut life = Life::default();
        for line in BufReader::new(File::open(path)?).split(b'\n') {
            let Ok(line) = serde_json::from_slice(&line?) else { break };
            life.lines.push(line);
        }
        if let Some(json) = RealDisk.read_if_present(&path.with_extension("totals"))? {
            life.checkpoint = serde_json::from_slice(&json)?;
        }
        Ok(life)
    };
    let files = if_present(RealDisk.list(folder))?.unwrap_or_default().into_iter();
    let paths = files.filter(|file| file.name.ends_with(".jsonl")).map(|file| folder.join(file.name));
    paths.map(|path| read(&path).with_context(|| format!("cannot read {}", path.display()))).collect()
}

enum Entry {
    Line(Line),
    Checkpoint(Checkpoint),
    Synced(Sender<()>),
}

/// Writes one life on a thread of its own, so that a slow disk never delays a frame.
pub struct Log {
    entries: Sender<Entry>,
    writer: JoinHandle<Result<()>>,
}

impl Log {
    pub fn create(folder: &Path) -> Result<Self> {
        let path = folder.join(format!("life-{:014.3}.jsonl", unix_now_s()));
        let failed = format!("cannot write {}", path.display());
        let open = || -> Result<File> {
            RealDisk.create_dir_all(folder, Access::Public)?;
            let file = fs::OpenOptions::new().append(true).create_new(true).open(&path)?;
            RealDisk.sync_dir(folder)?;
            Ok(file)
        };
        let file = open().context(failed.clone())?;
        let (entries, inbox) = mpsc::channel();
        let writer = thread::spawn(move || write(&inbox, file, &path.with_extension("totals")).context(failed));
        Ok(Self { entries, writer })
    }

    pub fn add(&self, line: Line) {
        self.send(Entry::Line(line));
    }

    pub fn checkpoint(&self, checkpoint: Checkpoint) {
        self.send(Entry::Checkpoint(checkpoint));
    }

    /// Waits until all that was added is durable.
    pub fn sync(&self) {
        let (done, wait) = mpsc::channel();
        self.send(Entry::Synced(done));
        wait.recv().ok();
    }

    /// If so, [`Log::close`] says why.
    pub fn has_failed(&self) -> bool {
        self.writer.is_finished()
    }

    pub fn close(self) -> Result<()> {
        drop(self.entries);
        self.writer.join().map_err(|_| anyhow!("the thread that writes the record panicked"))?
    }

    fn send(&self, entry: Entry) {
        // A writer that has failed is found by `has_failed`.
        self.entries.send(entry).ok();
    }
}

fn write(inbox: &Receiver<Entry>, mut file: File, totals: &Path) -> Result<()> {
    while let Ok(first) = inbox.recv() {
        let (mut text, mut waiting) = (Vec::new(), Vec::new());
        for entry in [first].into_iter().chain(inbox.try_iter()) {
            match entry {
                Entry::Line(line) => {
                    serde_json::to_writer(&mut text, &line)?;
                    text.push(b'\n');
                }
                Entry::Checkpoint(sums) => {
                    RealDisk.replace(totals, serde_json::to_vec(&sums)?.into(), Access::Public)?
                }
                Entry::Synced(done) => waiting.push(done),
            }
        }
        file.write_all(&text)?;
        file.sync_data()?;
        // Dropping the senders wakes those who wait.
        drop(waiting);
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_torn_tail_loses_only_the_lines_that_it_tore() {
        let folder = tempfile::tempdir().unwrap();
        let log = Log::create(folder.path()).unwrap();
        (1..=3).for_each(|at_us| log.add(Line::Alive(at_us)));
        log.close().unwrap();
        let path = fs::read_dir(&folder).unwrap().next().unwrap().unwrap().path();
        let mut text = fs::read(&path).unwrap();
        text.truncate(text.len() - 3);
        text.extend([0, 0xff, 0]);
        fs::write(&path, text).unwrap();
        assert_eq!(read_lives(folder.path()).unwrap()[0].lines, [Line::Alive(1), Line::Alive(2)]);
    }
}
