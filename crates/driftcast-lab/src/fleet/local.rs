//! A whole run on one machine: starts the hosts as child processes on loopback, waits for them, and merges.
//!
//! A child prints its address once its devices are installed. It then reads one line with everyone's addresses and
//! the start time, and ends as soon as its input closes, so no child outlives its parent.

use std::io::{self, BufRead, BufReader, Write};
use std::net::SocketAddr;
use std::num::NonZero;
use std::process::{self, Child, Command, ExitCode, Stdio};
use std::thread;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use serde::{Deserialize, Serialize};

use super::clock::unix_now_s;
use super::{Args, MAX_HOSTS, keys, log, merge};
use crate::scenario::Scenario;

/// Time for every child to read the start time.
const HEAD_START: Duration = Duration::from_millis(500);
/// Time to install the devices, where the start must be fixed first. A host that needs longer joins late.
const INSTALL_LEAD: Duration = Duration::from_secs(10);
const INSTALLS_PER_S: u32 = 100;
/// Linux has more, and macOS sends no larger datagram by default.
const LOOPBACK_MTU: &str = "9000";

/// When the run starts, and where its hosts listen.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Roll {
    pub hosts: Vec<SocketAddr>,
    pub start_unix_ms: u64,
}

struct Children(Vec<Child>);

impl Drop for Children {
    fn drop(&mut self) {
        for child in &mut self.0 {
            // Those that have ended already refuse the kill.
            child.kill().ok();
            child.wait().ok();
        }
    }
}

pub fn run(args: &Args, scenario: &Scenario) -> Result<ExitCode> {
    let cores = thread::available_parallelism().map_or(1, NonZero::get);
    let count =
        args.processes.map_or_else(|| scenario.roster.count().div_ceil(100).clamp(4, cores.max(4)), usize::from);
    let taken =
        (0..MAX_HOSTS as u16).flat_map(|host| [&args.out, &args.data_dir()].map(|dir| log::host_folder(dir, host)));
    if let Some(folder) = taken.into_iter().find(|folder| folder.exists()) {
        bail!("{} is left from an earlier run; remove it or choose another folder", folder.display());
    }
    // Real daemons read the real clock, so the preinstalled releases must be dated with the start before it comes.
    let lead_s = INSTALL_LEAD.as_secs() as u32 + scenario.roster.count() as u32 / INSTALLS_PER_S;
    let has_daemons = !keys::daemons(scenario)?.is_empty();
    let start_at = args.start_at.or(has_daemons.then(|| unix_now_s() as u32 + lead_s));
    let mut children = Children(Vec::new());
    for index in 0..count {
        let mut command = Command::new(std::env::current_exe()?);
        command.arg("fleet").arg("--out").arg(&args.out).arg("--data").arg(args.data_dir());
        command.args([
            "--speed",
            &args.speed.to_string(),
            "--processes",
            &count.to_string(),
            "--child",
            &index.to_string(),
        ]);
        command.args(["--mtu", LOOPBACK_MTU, "--daemon"]).arg(args.daemon()?);
        command.args(start_at.iter().flat_map(|at| ["--start-at".to_owned(), at.to_string()]));
        command.args(args.issuer_state.iter().flat_map(|url| ["--issuer-state", url]));
        command.arg("--").arg(&args.scenario).stdin(Stdio::piped()).stdout(Stdio::piped());
        children.0.push(command.spawn().context("cannot start a host process")?);
    }
    let mut hosts = Vec::new();
    for (index, child) in children.0.iter_mut().enumerate() {
        let mut line = String::new();
        BufReader::new(child.stdout.as_mut().context("no pipe")?).read_line(&mut line)?;
        hosts.push(line.trim().parse().ok().with_context(|| format!("host {index} could not set up"))?);
    }
    let roll = Roll {
        hosts,
        start_unix_ms: (start_at.map_or(unix_now_s() + HEAD_START.as_secs_f64(), f64::from) * 1000.0) as u64,
    };
    for child in &mut children.0 {
        writeln!(child.stdin.as_mut().context("no pipe")?, "{}", serde_json::to_string(&roll)?)?;
    }
    let (devices, real_s) = (scenario.roster.count(), scenario.spec.duration_s / args.speed);
    eprintln!("running {devices} devices in {count} processes for {real_s:.0} s");
    // `wait` would close the child's input, and so end it.
    let mut running = count;
    while running > 0 {
        thread::sleep(Duration::from_millis(100));
        running = 0;
        for (index, child) in children.0.iter_mut().enumerate() {
            let status = child.try_wait()?;
            ensure!(status.is_none_or(|status| status.success()), "host {index} failed");
            running += usize::from(status.is_none());
        }
    }
    merge::run(&merge::Args { scenario: args.scenario.clone(), out: args.out.clone() })
}

/// The child's half of the exchange.
pub fn report_and_wait(address: SocketAddr) -> Result<Roll> {
    println!("{address}");
    let mut line = String::new();
    io::stdin().read_line(&mut line)?;
    let roll = serde_json::from_str(&line).context("the parent process is gone")?;
    thread::spawn(|| {
        io::copy(&mut io::stdin(), &mut io::sink()).ok();
        process::exit(1);
    });
    Ok(roll)
}
