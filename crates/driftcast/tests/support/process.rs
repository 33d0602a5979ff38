//! Running `driftcast`, to its end or as a daemon that cannot outlive its owner.

use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};

use rustix::process::{Pid, Signal, kill_process};

use super::wait_until;

pub fn driftcast() -> Command {
    // Cargo names the binary for tests and benchmarks. An example finds it one directory up.
    let beside_examples = || std::env::current_exe().unwrap().with_file_name("../driftcast");
    Command::new(option_env!("CARGO_BIN_EXE_driftcast").map_or_else(beside_examples, PathBuf::from))
}

/// Returns standard output.
#[track_caller]
pub fn succeeds(command: &mut Command) -> String {
    let output = command.output().unwrap();
    assert!(output.status.success(), "{command:?} failed: {}", String::from_utf8_lossy(&output.stderr));
    String::from_utf8(output.stdout).unwrap()
}

/// Expects success, and returns standard error.
#[track_caller]
pub fn complaints(command: &mut Command) -> String {
    let output = command.output().unwrap();
    assert!(output.status.success(), "{command:?} failed");
    String::from_utf8(output.stderr).unwrap()
}

/// Expects a refusal, not a crash or a daemon, whose message contains `cause`.
#[track_caller]
pub fn fails(command: &mut Command, cause: &str) {
    let log = tempfile::NamedTempFile::new().unwrap();
    let mut process = Process::spawn(command, log.path());
    let (code, said) = (process.exit_code(), process.log());
    assert!(matches!(code, Some(1 | 2)) && said.contains(cause), "{command:?} gave {code:?}, without {cause:?}");
}

/// Killed when dropped. Its log is shown if that happens in a panic.
pub struct Process {
    child: Child,
    log: PathBuf,
}

impl Process {
    pub fn spawn(command: &mut Command, log: impl AsRef<Path>) -> Self {
        let file = File::options().create(true).append(true).open(&log).unwrap();
        let child = command.stdin(Stdio::null()).stdout(file.try_clone().unwrap()).stderr(file).spawn().unwrap();
        Self { child, log: log.as_ref().into() }
    }

    pub fn id(&self) -> u32 {
        self.child.id()
    }

    pub fn log(&self) -> String {
        fs::read_to_string(&self.log).unwrap_or_default()
    }

    pub fn is_alive(&mut self) -> bool {
        self.child.try_wait().unwrap().is_none()
    }

    pub fn signal(&self, signal: Signal) {
        kill_process(Pid::from_child(&self.child), signal).unwrap();
    }

    /// Sends SIGTERM, and expects a clean exit.
    #[track_caller]
    pub fn stop(mut self) {
        self.signal(Signal::TERM);
        assert_eq!(self.exit_code(), Some(0), "the daemon did not stop cleanly");
    }

    /// Waits for it to end.
    #[track_caller]
    pub fn exit_code(&mut self) -> Option<i32> {
        wait_until("the process ends", || !self.is_alive());
        self.child.wait().unwrap().code()
    }

    /// `kill -9`.
    pub fn kill(self) {}
}

impl Drop for Process {
    fn drop(&mut self) {
        let _ = self.child.kill();
        let _ = self.child.wait();
        if std::thread::panicking() {
            eprintln!("--- {}\n{}", self.log.display(), self.log());
        }
    }
}
