//! Runs a crowd of real nodes against your own gateways, and prints a record for `bench/crowd.py check`.
//!
//! Each truck has one socket, so a machine with the usual limits holds some 15,000.

mod asking;
mod record;
#[path = "../../tests/support/mod.rs"]
mod support;

use std::collections::BTreeSet;
use std::net::SocketAddr;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use clap::Parser;
use driftcast_core::parcel::Parcel;

use self::asking::{Asker, read_questions};
use self::record::Record;
use self::support::crowd::{Board, Cab, Crew, RealTrucks, most_open_files};

/// The open files that the process needs beside its trucks' sockets.
const OTHER_FILES: usize = 200;
const RECORD_GAP: Duration = Duration::from_millis(100);
/// The trucks' statuses and the process's usage are printed after so many of those.
const TICKS_A_STATE: u32 = 20;
/// Each truck's status is read this often.
const CENSUS_GAP: Duration = Duration::from_secs(10);

#[derive(Parser)]
struct Args {
    /// The fleet's trust.json
    #[arg(long)]
    trust: PathBuf,
    /// A gateway's address or name, with its port; repeat for more
    #[arg(long, required = true)]
    gateway: Vec<String>,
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
    /// What each truck starts with, from `issuer export`
    #[arg(long)]
    parcel: Option<PathBuf>,
    /// A file with a list's name and an id on each line. Each truck is asked about them all after each activation
    #[arg(long)]
    ask: Option<PathBuf>,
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
    let trust = driftcast::files::read_trust_file(&args.trust)?.trust;
    let parcel = args.parcel.as_ref().map(std::fs::read).transpose().context("cannot read the parcel")?;
    let parcel = parcel.as_deref().map(Parcel::from_bytes).transpose()?;
    let (board, record) = (Arc::new(Board::default()), Arc::new(Record::default()));
    let questions = Arc::new(args.ask.as_deref().map(read_questions).transpose()?.unwrap_or_default());
    let link = |number| {
        let peers = fastrand::choose_multiple(args.gateway.iter().map(|it| format!("peer={it}")), args.peers);
        format!("udp://{}?{}", SocketAddr::new(args.bind.ip(), args.bind.port() + number), peers.join("&"))
    };
    let cab = |now| {
        let mut cab = Cab::new(&trust, now);
        cab.sheds_background = true;
        if let Some(parcel) = &parcel {
            cab.node.import(now, parcel.clone());
            cab.settle(now).iter().for_each(|activation| record.note_activation(None, activation));
        }
        cab
    };
    let numbers = |thread| (thread..args.trucks).step_by(args.threads.into());
    let groups = Vec::from_iter((0..args.threads).map(|thread| RealTrucks::new(numbers(thread).map(link), cab)));

    record::say_start(args.trucks.into());
    let (mut crew, started) = (Crew::default(), Instant::now());
    for (mut trucks, thread) in groups.into_iter().zip(0..) {
        let (board, record, questions) = (board.clone(), record.clone(), questions.clone());
        let (mut askers, mut counted) = (Vec::from_iter(numbers(thread).map(|_| Asker::new(&questions))), 0);
        trucks.wake(args.arrival.as_micros() as u64);
        crew.hire("trucks", move || {
            let mut to_ask = BTreeSet::new();
            let is_idle = trucks.turn(&board, |before, activation| {
                record.note_activation(before, activation);
                to_ask.insert(activation.truck);
            });
            // One truck is counted at a time, since a count of them all would keep their frames waiting.
            if counted < (started.elapsed().div_duration_f64(CENSUS_GAP) * askers.len() as f64) as usize {
                record.note_status(trucks.visit(counted % askers.len()));
                counted += 1;
            }
            for number in to_ask.into_iter().filter(|_| !questions.is_empty()) {
                let (cab, now) = trucks.visit(number);
                askers[number].ask(&questions, cab, now, |list, id, is_listed| record.note_answer(list, id, is_listed));
            }
            is_idle
        });
    }
    for tick in (1..).take_while(|_| started.elapsed() < *args.duration) {
        std::thread::sleep(RECORD_GAP);
        record.print_changes();
        if tick % TICKS_A_STATE == 0 {
            record.print_state(&board);
        }
    }
    Ok(())
}
