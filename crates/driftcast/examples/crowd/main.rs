//! Runs a crowd of real nodes against your own gateways, and prints a record for `bench/crowd.py check`.
//!
//! Each truck has one socket, so a machine with the usual limits holds some 15,000.

mod record;
#[path = "../../tests/support/mod.rs"]
mod support;

use std::net::SocketAddr;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use clap::Parser;

use self::record::Record;
use self::support::crowd::{Board, Cab, Crew, RealTrucks, most_open_files};

/// The open files that the process needs beside its trucks' sockets.
const OTHER_FILES: usize = 200;
const RECORD_GAP: Duration = Duration::from_millis(100);
const CENSUS_GAP: Duration = Duration::from_secs(10);

#[derive(Parser)]
struct Args {
    /// The fleet's trust.json
    #[arg(long)]
    trust: PathBuf,
    /// A gateway's address; repeat for more
    #[arg(long, required = true)]
    gateway: Vec<SocketAddr>,
    /// How many of the gateways each truck uses, picked at random
    #[arg(long, default_value_t = 2)]
    peers: usize,
    #[arg(long, default_value_t = 1_000)]
    trucks: u16,
    /// The address and port of the first truck; the others take the ports after it
    #[arg(long, default_value = "0.0.0.0:1024")]
    bind: SocketAddr,
    #[arg(long, default_value_t = 1, value_parser = clap::value_parser!(u16).range(1..))]
    threads: u16,
    /// The trucks start evenly over this time
    #[arg(long, default_value = "1s")]
    arrival: humantime::Duration,
    #[arg(long, default_value = "15m")]
    duration: humantime::Duration,
}

fn main() -> Result<()> {
    let args = Args::parse();
    ensure!(usize::from(args.trucks) + OTHER_FILES <= most_open_files(), "the limit of open files is too low");
    ensure!(args.bind.port() > 0 && args.bind.port().checked_add(args.trucks).is_some(), "the ports do not fit");
    let (trust, mut crew) = (driftcast::files::read_trust_file(&args.trust)?.trust, Crew::default());
    let (board, record) = (Arc::new(Board::default()), Arc::new(Record::start(args.trucks.into())));
    for thread in 0..args.threads {
        let link = |number| {
            let peers = fastrand::choose_multiple(args.gateway.iter().map(|it| format!("peer={it}")), args.peers);
            format!("udp://{}?{}", SocketAddr::new(args.bind.ip(), args.bind.port() + number), peers.join("&"))
        };
        let links = (thread..args.trucks).step_by(args.threads.into()).map(link);
        let mut trucks = RealTrucks::new(links, |now| Cab::new(&trust, now));
        let (board, record, mut counted_at) = (board.clone(), record.clone(), Instant::now());
        trucks.wake(args.arrival.as_micros() as u64);
        crew.hire("trucks", move || {
            if counted_at.elapsed() >= CENSUS_GAP {
                counted_at = Instant::now();
                trucks.visit(|now, cab| record.note_status(now, cab));
            }
            trucks.turn(&board, |before, activation| record.note_activation(before, activation))
        });
    }
    let started = Instant::now();
    while started.elapsed() < *args.duration {
        std::thread::sleep(RECORD_GAP);
        record.print(&board);
    }
    Ok(())
}
