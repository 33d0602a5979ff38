//! A process between the daemon and each run of a hook or check, which sees to it that nothing of a run that did not
//! succeed lives on.
//!
//! It adopts the run's orphans, so none escapes by a new group, session or input, and it outlasts a killed daemon. It
//! also takes all of the run's output, so that a log which has stalled or gone can neither block nor kill the run.
//!
//! | its descriptor | what that is |
//! |---|---|
//! | 0 | A socket. The verdict is written to it, and the run is ended when the daemon's half closes. |
//! | 1 | The run's input. A lock on it lasts until the run has succeeded, or all of it has ended. |
//! | 2 | A pipe, which gets as much of the output as it has room for. |
//!
//! Its arguments are the run's directory, which may be empty, and its words. A hook's run also gets a [`mark`].

use std::env::ArgsOs;
use std::fs::{self, File};
use std::io::{self, PipeReader, PipeWriter, Read, Write};
use std::net::Shutdown;
use std::os::fd::AsFd;
use std::os::unix::net::UnixStream;
use std::os::unix::process::{CommandExt, ExitStatusExt};
use std::process::{Command, ExitCode, ExitStatus};
use std::thread;

use anyhow::{Context, Result, bail, ensure};
use rustix::process::{
    Pid, Signal, WaitId, WaitIdOptions, WaitOptions, getpid, kill_process, kill_process_group, set_child_subreaper,
    wait, waitid,
};
use signal_hook::consts::{SIGCHLD, SIGHUP, SIGINT, SIGTERM};
use signal_hook::iterator::Signals;

use super::mark;

/// The name that the program is started by, to be a keeper.
pub const NAME: &str = "hook-keeper";
/// The verdict on a run that has succeeded. Any other is a reason.
pub const SUCCESS: &str = "+";

/// Acts as a keeper, if the program was started as one.
pub fn keep_if_asked() -> Option<Result<ExitCode>> {
    let mut args = std::env::args_os();
    (args.next()? == NAME).then(|| keep(args).map(|()| ExitCode::SUCCESS))
}

fn keep(args: ArgsOs) -> Result<()> {
    let mut daemon = UnixStream::from(io::stdin().as_fd().try_clone_to_owned()?);
    let input = File::from(io::stdout().as_fd().try_clone_to_owned()?);
    let (output, writer) = io::pipe()?;
    rustix::io::ioctl_fionbio(io::stderr(), true)?;
    let forwarder = thread::Builder::new().spawn(|| forward(output))?;
    let mark = std::env::var(mark::VARIABLE).ok().and_then(|mark| mark.parse().ok());
    // The mark is only for the case that this process is killed, so the run goes ahead without it.
    let is_marked = mark.is_some_and(|mark| mark::wear(mark).is_ok());
    let verdict = run(args, &daemon, &input, writer);
    if verdict.is_ok() && is_marked {
        let _ = mark::retire(&input);
    }
    match verdict {
        // Closing would not do: a service that the run has started may keep the file open.
        Ok(()) => drop(input.unlock()),
        Err(_) => end_descendants(),
    }
    let verdict = verdict.map_or_else(|error| format!("{error:#}"), |()| SUCCESS.into());
    let _ = daemon.write_all(verdict.as_bytes()).and_then(|()| daemon.shutdown(Shutdown::Write));
    while wait(WaitOptions::empty()).is_ok() {}
    let _ = forwarder.join();
    Ok(())
}

fn run(mut args: ArgsOs, daemon: &UnixStream, input: &File, output: PipeWriter) -> Result<()> {
    let (dir, program) = args.next().zip(args.next()).context("no program is given")?;
    // If that has moved or is out of this user's reach, the caller is likely to be in it. Whole paths do not need it.
    let _ = std::env::set_current_dir(dir);
    set_child_subreaper(Some(getpid()))?;
    let mut signals = Signals::new([SIGCHLD, SIGTERM, SIGINT, SIGHUP])?;
    let (mut daemon, giving_up) = (daemon.try_clone()?, signals.handle());
    thread::Builder::new().spawn(move || {
        let _ = io::copy(&mut daemon, &mut io::sink());
        giving_up.close();
    })?;
    // If this process is killed too, the run still holds the lock, whatever it does with its input.
    let _inherited = rustix::io::dup(input)?;
    let (mut command, name) = (Command::new(&program), program.display());
    command.args(args).stdin(input.try_clone()?).stdout(output.try_clone()?).stderr(output).process_group(0);
    command.env_remove(mark::VARIABLE);
    let leader = Pid::from_child(&command.spawn().with_context(|| format!("cannot start {name}"))?);
    for _ in signals.forever().take_while(|signal| *signal == SIGCHLD) {
        while let Some((pid, status)) = wait(WaitOptions::NOHANG)? {
            if pid == leader {
                let status = ExitStatus::from_raw(status.as_raw());
                ensure!(status.success(), "{name} ended with {status}");
                return Ok(());
            }
        }
    }
    let _ = kill_process_group(leader, Signal::KILL);
    bail!("{name} was cut short")
}

/// Each child that dies leaves its own children to this process. It returns only when none is left.
fn end_descendants() {
    // A child's id cannot pass to another process before it has been waited for.
    let is_child = |pid: &Pid| {
        waitid(WaitId::Pid(*pid), WaitIdOptions::EXITED | WaitIdOptions::NOHANG | WaitIdOptions::NOWAIT).is_ok()
    };
    loop {
        for child in processes().filter(is_child) {
            let _ = kill_process(child, Signal::KILL);
        }
        if wait(WaitOptions::empty()).is_err() {
            return;
        }
    }
}

/// All that `/proc` lists.
pub fn processes() -> impl Iterator<Item = Pid> {
    let entries = fs::read_dir("/proc").into_iter().flatten().flatten();
    entries.filter_map(|entry| Pid::from_raw(entry.file_name().to_str()?.parse().ok()?))
}

fn forward(mut output: PipeReader) {
    let mut piece = [0; 4_096];
    while let Ok(len @ 1..) = output.read(&mut piece) {
        let _ = io::stderr().write(&piece[..len]);
    }
}
