//! `driftcast-lab fleet`: runs a scenario in real time, on real sockets and directories, in one process for each
//! *host*. Each host runs its share of the devices and writes its own log. [`merge`] joins the logs afterwards.

mod air;
mod as_run;
mod clock;
mod daemon;
mod datagram;
mod drive;
mod health;
mod host;
mod install;
mod keys;
mod launch;
mod linked_disk;
mod local;
mod log;
pub mod merge;
mod network;
mod news;
mod outage;
#[cfg(test)]
mod outage_tests;
mod outbox;
mod peers;
mod placement;
mod slot;
#[cfg(test)]
mod tests;
mod tutor;
mod workers;

use std::fs;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr, ToSocketAddrs};
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};

use self::launch::Seat;
use self::local::Roll;
use self::network::Sockets;
use crate::harness::Finished;
use crate::scenario::Scenario;

const MAX_HOSTS: usize = 1000;
const SPEEDS: std::ops::RangeInclusive<f64> = 0.01..=1000.0;

#[derive(clap::Args, Debug)]
pub struct Args {
    /// The scenario's TOML file.
    scenario: PathBuf,
    /// The folder for the hosts' logs and the merged record, events.jsonl.
    #[arg(long)]
    out: PathBuf,
    /// The folder for the devices' directories. [default: OUT/data]
    #[arg(long)]
    data: Option<PathBuf>,
    /// How many times faster than real time to run. Work takes as long as ever, so it costs more scenario time.
    #[arg(long, default_value_t = 1.0)]
    speed: f64,
    /// How many host processes to start on this machine. [default: one for each 100 devices, and at least 4]
    #[arg(long, conflicts_with = "hosts", value_parser = clap::value_parser!(u16).range(1..=MAX_HOSTS as i64))]
    processes: Option<u16>,
    /// Run one host of many. The file lists every host, one NAME:PORT a line, and is the same on all of them.
    #[arg(long, value_name = "FILE", requires_all = ["index", "start_at"])]
    hosts: Option<PathBuf>,
    /// This host's line in the hosts file, from 0. Host 0 runs the issuer.
    #[arg(long, requires = "hosts")]
    index: Option<u16>,
    /// When the run starts, in seconds since 1970. To rejoin after a crash, repeat the command unchanged.
    #[arg(long, value_name = "UNIX_SECONDS")]
    start_at: Option<u32>,
    /// The largest IP packet that the network between the hosts carries whole. Larger packets cost less CPU.
    #[arg(long, value_name = "BYTES", default_value_t = 1500, value_parser = clap::value_parser!(u16).range(1500..))]
    mtu: u16,
    /// The `driftcast` program, for a scenario with real daemons. [default: the one beside this program]
    #[arg(long, value_name = "PROGRAM")]
    daemon: Option<PathBuf>,
    /// Where real issuers on several machines keep the state that they share, such as s3://BUCKET/PREFIX.
    #[arg(long, value_name = "URL")]
    issuer_state: Option<String>,
    /// Set by the parent of a run on one machine.
    #[arg(long, hide = true, requires = "processes")]
    child: Option<u16>,
}

impl Args {
    fn data_dir(&self) -> PathBuf {
        self.data.clone().unwrap_or_else(|| self.out.join("data"))
    }

    fn daemon(&self) -> Result<PathBuf> {
        self.daemon.clone().map_or_else(|| Ok(std::env::current_exe()?.with_file_name("driftcast")), Ok)
    }
}

/// What other threads have for a host's event loop.
enum Input {
    Frame(air::RemoteFrame),
    /// A daemon has a frame or a report.
    Daemon {
        slot: usize,
    },
    /// `waited` is the real time for which other devices' tasks kept it from a thread.
    Finished {
        slot: usize,
        lane: usize,
        waited: Duration,
        finished: Box<Finished>,
    },
}

pub fn run(args: &Args) -> Result<ExitCode> {
    ensure!(SPEEDS.contains(&args.speed), "--speed must be from {} to {}", SPEEDS.start(), SPEEDS.end());
    let scenario = Arc::new(Scenario::load(&args.scenario)?);
    let notes = keys::check(&scenario, args.speed)?;
    let is_shared = scenario.spec.fleet.issuers.len() > 1;
    ensure!(!is_shared || args.issuer_state.is_some(), "issuers on several machines need --issuer-state");
    if args.child.is_none() {
        scenario.warn_of_unknown_keys(&args.scenario);
        notes.iter().for_each(|note| eprintln!("note: {note}"));
    }
    let seat = match (&args.hosts, args.index.zip(args.start_at), args.child.zip(args.processes)) {
        (Some(file), Some((me, start_at)), _) => {
            let hosts = read_hosts(file)?;
            let own = hosts.get(usize::from(me)).with_context(|| format!("{} has no host {me}", file.display()))?;
            let sockets = Sockets::bind(listen_address(*own))?;
            Seat {
                me,
                host_count: hosts.len(),
                sockets,
                roll: Some(Roll { hosts, start_unix_ms: u64::from(start_at) * 1000 }),
            }
        }
        (_, _, Some((me, count))) => {
            Seat { me, host_count: count.into(), sockets: Sockets::bind((Ipv4Addr::LOCALHOST, 0).into())?, roll: None }
        }
        _ => return local::run(args, &scenario),
    };
    let me = seat.me;
    let health = launch::run(args, scenario, seat).with_context(|| format!("host {me}"))?;
    if args.child.is_none() {
        println!("{health}");
    }
    Ok(ExitCode::SUCCESS)
}

fn read_hosts(file: &Path) -> Result<Vec<SocketAddr>> {
    let name = file.display();
    let text = fs::read_to_string(file).with_context(|| format!("cannot read {name}"))?;
    let lines: Vec<_> = text.trim_end().lines().map(str::trim).collect();
    ensure!(lines.len() <= MAX_HOSTS, "{name} lists {} hosts; the most is {MAX_HOSTS}", lines.len());
    let mut hosts = Vec::new();
    for (line, number) in lines.into_iter().zip(1..) {
        let place = || format!("{name}, line {number}: {line:?}");
        // The lowest address, so that every host picks the same one.
        let address = line.to_socket_addrs().with_context(place)?.min().with_context(place)?;
        ensure!(!hosts.contains(&address), "{} is listed twice", place());
        hosts.push(address);
    }
    Ok(hosts)
}

/// The address that others use may belong to a router or tunnel, so a host listens on all of its own.
fn listen_address(listed: SocketAddr) -> SocketAddr {
    let ip = match listed.ip() {
        ip if ip.is_loopback() => ip,
        IpAddr::V4(_) => Ipv4Addr::UNSPECIFIED.into(),
        IpAddr::V6(_) => Ipv6Addr::UNSPECIFIED.into(),
    };
    (ip, listed.port()).into()
}

fn fingerprint(scenario: &Scenario) -> Result<[u8; 8]> {
    let digest = driftcast_core::sha256(toml::to_string(&scenario.spec)?.as_bytes());
    Ok(std::array::from_fn(|i| digest[i]))
}
