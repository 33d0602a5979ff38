//! The thread that starts, stops and watches one daemon's process.

use std::fs::{self, File};
use std::io::{BufRead, BufReader, Write};
use std::process::{Child, ChildStderr};
use std::sync::Arc;
use std::sync::mpsc::{Receiver, RecvTimeoutError};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail};
use driftcast_core::node::LinkConfig;
use rustix::process::{Pid, Signal, kill_process};
use tempfile::TempDir;

use super::modem::Modem;
use super::observer::Observer;
use super::program::Program;
use super::{Report, Reporter};
use crate::fleet::clock::Clock;
use crate::record::EventKind;
use crate::scenario::Action;

/// An activation is timed to within this.
const LOOK_EVERY: Duration = Duration::from_millis(20);
/// As a service manager would, the keeper starts a daemon again this long after it fails.
const RESTART_AFTER: Duration = Duration::from_secs(1);
const START_PATIENCE: Duration = Duration::from_secs(60);

pub enum Order {
    Start,
    Stop(Action),
}

pub struct Keeper {
    program: Arc<Program>,
    /// By port.
    links: Vec<Option<LinkConfig>>,
    clock: Clock,
    reporter: Reporter,
    observer: Observer,
    process: Option<Process>,
    is_wanted: bool,
}

struct Process {
    child: Child,
    /// Holds the socket, whose path may have only 107 bytes.
    _folder: TempDir,
}

impl Keeper {
    pub fn new(program: Arc<Program>, links: Vec<Option<LinkConfig>>, clock: Clock, reporter: Reporter) -> Self {
        let observer = Observer::new(program.clone(), clock, reporter.clone());
        Self { program, links, clock, reporter, observer, process: None, is_wanted: false }
    }

    /// Runs until the sender of the orders is dropped.
    pub fn run(mut self, orders: &Receiver<Order>) {
        let mut patience = LOOK_EVERY;
        loop {
            let outcome = match orders.recv_timeout(patience) {
                Ok(Order::Start) => self.start(),
                Ok(Order::Stop(cause)) => self.stop(cause),
                Err(RecvTimeoutError::Timeout) => self.watch(),
                Err(RecvTimeoutError::Disconnected) => break,
            };
            patience = if outcome.is_ok() { LOOK_EVERY } else { RESTART_AFTER };
            self.complain(outcome);
        }
        if self.is_wanted {
            let outcome = self.observer.record_end();
            self.complain(outcome);
        }
    }

    fn complain(&self, outcome: Result<()>) {
        outcome.unwrap_or_else(|error| self.reporter.trouble(self.clock.now_us(), &error));
    }

    fn start(&mut self) -> Result<()> {
        self.is_wanted = true;
        if let Some(process) = &self.process {
            process.signal(Signal::CONT)?;
            return self.observer.record_start();
        }
        let folder = tempfile::tempdir()?;
        let socket = folder.path().join("link.sock");
        let log = fs::OpenOptions::new().append(true).create(true).open(&self.program.log)?;
        let mut process = Process { child: self.program.spawn(&socket)?, _folder: folder };
        let (stderr, clock, reporter) = (process.child.stderr.take(), self.clock, self.reporter.clone());
        thread::spawn(move || stderr.map(|stderr| copy_log(stderr, log, clock, &reporter)));

        let mut connect = |link| {
            let modem = process.await_success(|| Ok(Modem::connect(&socket, link, clock, self.reporter.clone())?));
            modem.context("cannot reach the daemon's link")
        };
        let modems =
            self.links.iter().map(|link| link.as_ref().map(&mut connect).transpose()).collect::<Result<_>>()?;
        // It gets its first frame only after this, so the record shows what it had when it started. A new or wiped
        // device opens its links before it has a status.
        process.await_success(|| self.observer.record_start())?;
        self.process = Some(process);
        self.reporter.report(Report::Attached(modems));
        Ok(())
    }

    fn stop(&mut self, cause: Action) -> Result<()> {
        let was_running = std::mem::take(&mut self.is_wanted);
        if cause == Action::Pause {
            return self.process.as_ref().map_or(Ok(()), |process| process.signal(Signal::STOP));
        }
        // What it has counted would otherwise be lost with it.
        let counted = if was_running { self.observer.look() } else { Ok(()) };
        self.forget_process();
        if cause == Action::Wipe {
            self.program.wipe().context("cannot wipe the daemon's disk")?;
        }
        counted
    }

    fn watch(&mut self) -> Result<()> {
        match &mut self.process {
            _ if !self.is_wanted => Ok(()),
            None => self.start(),
            Some(process) => {
                process.check().inspect_err(|_| self.forget_process())?;
                self.observer.watch()
            }
        }
    }

    fn forget_process(&mut self) {
        self.process = None;
        self.observer.note_exit();
        self.reporter.report(Report::Attached(Vec::new()));
    }
}

impl Process {
    fn signal(&self, signal: Signal) -> Result<()> {
        Ok(kill_process(Pid::from_child(&self.child), signal)?)
    }

    /// Repeats `attempt` for as long as the daemon may be starting.
    fn await_success<T>(&mut self, mut attempt: impl FnMut() -> Result<T>) -> Result<T> {
        let began = Instant::now();
        loop {
            match attempt() {
                Err(_) if began.elapsed() < START_PATIENCE => self.check()?,
                outcome => return outcome,
            }
            thread::sleep(LOOK_EVERY);
        }
    }

    fn check(&mut self) -> Result<()> {
        self.child.try_wait()?.map_or(Ok(()), |status| bail!("the daemon ended by itself, with {status}"))
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        // One that has ended already refuses the kill.
        self.child.kill().ok();
        self.child.wait().ok();
    }
}

/// Only its log says when a daemon has verified a release.
fn copy_log(stderr: ChildStderr, mut log: File, clock: Clock, reporter: &Reporter) {
    for line in BufReader::new(stderr).lines().map_while(Result::ok) {
        if let Some(learned) = learned(&line) {
            reporter.record(clock.now_us(), learned);
        }
        // The log is for people, and the record does not depend on it.
        writeln!(log, "{line}").ok();
    }
}

fn learned(line: &str) -> Option<EventKind> {
    let (start, version) = line.strip_suffix(" is announced")?.rsplit_once(": version ")?;
    Some(EventKind::Learned {
        class: start.rsplit(' ').next()?.to_owned(),
        version: version.parse().ok()?,
        urgent: None,
    })
}
