//! What only the `driftcast` program may do to its process: take signals, tune the allocator, act as PID 1 and exit.
//!
//! [`crate::daemon`] does none of this, so that another program can embed it.

use std::backtrace::{Backtrace, BacktraceStatus};
use std::io;
use std::os::unix::process::CommandExt;
use std::process::{Command, ExitCode};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, LazyLock};
use std::thread;
use std::time::Duration;

use anyhow::{Context, Result};
#[cfg(feature = "issuer")]
use driftcast_issuer::Moment;
use rustix::process::{Pid, Signal, WaitOptions, kill_process, wait};
use signal_hook::consts::{SIGCHLD, SIGHUP, SIGINT, SIGTERM, SIGXFSZ};
use signal_hook::iterator::Signals;
use tracing_appender::non_blocking::{NonBlocking, NonBlockingBuilder, WorkerGuard};

use crate::daemon::{self, Handle, tune_allocator};
use crate::host::sys;

/// When the command began. A publication replaces only what was committed before that.
#[cfg(feature = "issuer")]
pub static BEGAN: LazyLock<Moment> = LazyLock::new(Moment::now);

/// Nothing that was reported depends on a stop being finished. But a disk that is only slow should get to save the
/// symbols, so this is most of the 90 s that systemd allows.
const STOP_LIMIT: Duration = Duration::from_secs(80);
/// How many lines wait for a log's reader before further ones are dropped.
const LOG_QUEUE_LINES: usize = 1_024;
/// How long the last line gets to reach the log before the process is ended by force.
const LAST_WORDS: Duration = Duration::from_secs(1);

/// The signals that stop a daemon. One that comes while the daemon is still starting is kept.
pub struct StopSignals(Signals);

impl StopSignals {
    /// Also sets the rest of the process up for a daemon.
    pub fn claim_process() -> io::Result<Self> {
        exit_at_any_panic();
        // Past a limit on file size, a write must fail as on a full disk, and not kill the daemon.
        signal_hook::flag::register(SIGXFSZ, Arc::default())?;
        Signals::new([SIGTERM, SIGINT]).map(Self)
    }

    /// Stops the daemon at the first signal, and ends the process if the disk holds that up for too long.
    pub fn forward_to(mut self, daemon: Handle) -> io::Result<()> {
        let watch = move || {
            self.0.forever().next();
            daemon.stop();
            drop(daemon);
            thread::sleep(STOP_LIMIT);
            give_up("stopped before the disk had finished; no active bundle is affected");
        };
        thread::Builder::new().name("signals".into()).spawn(watch).map(drop)
    }
}

/// The signal that has a daemon read its settings again. Any number that come during a start or a reload count as one.
pub struct Hangups(Signals);

static HAS_HUNG_UP: LazyLock<Arc<AtomicBool>> = LazyLock::new(Arc::default);

impl Hangups {
    /// Keeps the signal for [`Self::claim`], where it would end the process. Call it before any settings are read.
    pub fn keep_early() -> io::Result<()> {
        signal_hook::flag::register(SIGHUP, HAS_HUNG_UP.clone()).map(drop)
    }

    pub fn claim() -> io::Result<Self> {
        let signals = Signals::new([SIGHUP])?;
        if HAS_HUNG_UP.load(Ordering::SeqCst) {
            signal_hook::low_level::raise(SIGHUP)?;
        }
        Ok(Self(signals))
    }

    /// Calls `reload` on another thread at each signal, for as long as `run` takes.
    pub fn serve_during(mut self, mut reload: impl FnMut() + Send, run: impl FnOnce() -> Result<()>) -> Result<()> {
        let signals = self.0.handle();
        thread::scope(|scope| {
            daemon::thread("reload").spawn_scoped(scope, || self.0.forever().for_each(|_| reload()))?;
            let outcome = run();
            signals.close();
            outcome
        })
    }
}

/// A daemon that has lost a thread or a task would look healthy while part of its work is not done, so it ends, and its
/// supervisor starts it again. Whatever it was doing is as safe to cut short as by a power cut.
fn exit_at_any_panic() {
    std::panic::set_hook(Box::new(|panic| {
        let (thread, trace) = (thread::current(), Backtrace::capture());
        let trace = if trace.status() == BacktraceStatus::Captured { format!("\n{trace}") } else { String::new() };
        give_up(&format!(
            "the daemon ends, since its thread {:?} has {panic}{trace}",
            thread.name().unwrap_or_default()
        ))
    }));
}

/// Goes through the log's queue, since a write to standard error waits for as long as its reader does.
fn give_up(why: &str) -> ! {
    tracing::error!("{why}");
    thread::sleep(LAST_WORDS);
    std::process::exit(1)
}

/// Standard error behind a queue, so that a reader who stalls costs log lines and holds up no thread.
pub fn log_queue() -> (NonBlocking, WorkerGuard) {
    // This is a daemon's first thread, which would otherwise get a heap by the default settings.
    tune_allocator();
    NonBlockingBuilder::default().buffered_lines_limit(LOG_QUEUE_LINES).thread_name("log").finish(io::stderr())
}

/// Runs this same command as a child, passes signals on to it, and reaps every orphan until it ends.
///
/// PID 1 inherits whatever a hook leaves running. The daemon cannot reap those itself, since waiting for any child
/// would also take the exit status of its hooks.
pub fn act_as_init() -> Result<ExitCode> {
    let mut signals = Signals::new([SIGCHLD, SIGTERM, SIGINT, SIGHUP])?;
    let mut args = std::env::args_os();
    let mut command = Command::new(std::env::current_exe()?);
    command.arg0(args.next().unwrap_or_default()).args(args).env_remove("WATCHDOG_PID");
    sys::start_ignoring_hangups(&mut command);
    let daemon = Pid::from_child(&command.spawn().context("cannot start the daemon under PID 1")?);
    loop {
        for signal in signals.wait().filter(|signal| *signal != SIGCHLD).filter_map(Signal::from_named_raw) {
            kill_process(daemon, signal)?;
        }
        while let Some((pid, status)) = wait(WaitOptions::NOHANG)? {
            if pid == daemon {
                // A shell reports death by a signal in the same way.
                let code = status.exit_status().or(status.terminating_signal().map(|signal| 128 + signal));
                return Ok(ExitCode::from(code.unwrap_or(1) as u8));
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const VICTIM: &str = "LOSE_A";

    /// Runs itself again as the daemon, since that must end its whole process.
    #[test]
    fn a_daemon_that_loses_a_thread_or_a_task_exits_with_a_failure_and_says_why() {
        if let Ok(victim) = std::env::var(VICTIM) {
            tracing_subscriber::fmt().with_writer(io::stderr).init();
            let _signals = StopSignals::claim_process().unwrap();
            let runtime = tokio::runtime::Builder::new_current_thread().build().unwrap();
            let _was_lost = match &*victim {
                "thread" => thread::spawn(|| panic!("a bug")).join().is_err(),
                _ => runtime.block_on(runtime.spawn(async { panic!("a bug") })).is_err(),
            };
            return;
        }
        for victim in ["thread", "task"] {
            let mut daemon = Command::new(std::env::current_exe().unwrap());
            let ended = daemon.args(["loses_a_thread", "--nocapture"]).env(VICTIM, victim).output().unwrap();
            let said = String::from_utf8_lossy(&ended.stderr);
            assert!(ended.status.code() == Some(1) && said.contains("a bug"), "{victim}: {}, {said}", ended.status);
        }
    }
}
