//! The `driftcast-lab` command. Each subcommand's arguments and work live in its own module.

use std::process::ExitCode;

use clap::{Parser, Subcommand};

/// Thousands of devices fragment the system's heap, and solving a block makes thousands of small allocations.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Runs Driftcast fleets in virtual or real time, and scores them.
#[derive(Parser)]
#[command(version)]
struct Cli {
    #[command(subcommand)]
    command: Command,
}

#[derive(Subcommand)]
enum Command {
    /// Run a scenario in real time, on real processes, sockets and directories.
    Fleet(driftcast_lab::fleet::Args),
    /// Join the logs of a fleet's hosts into one record, and score it.
    Merge(driftcast_lab::fleet::merge::Args),
    New(driftcast_lab::starter::new::Args),
    ImportOne(driftcast_lab::starter::import_one::Args),
    /// Run a scenario in virtual time, write its record and score it. Exits with 1 if a promise is broken.
    Sim(driftcast_lab::sim::command::Args),
    /// Check safety and convergence in random small fleets, each drawn from a seed.
    Explore(driftcast_lab::explore::Args),
    #[command(subcommand)]
    Lists(driftcast_lab::lists::Command),
    Survey(driftcast_lab::survey::Args),
    Liar(driftcast_lab::liar::Args),
    Score(driftcast_lab::score::Args),
    Report(driftcast_lab::report::Args),
}

fn main() -> anyhow::Result<ExitCode> {
    match Cli::parse().command {
        Command::Fleet(args) => driftcast_lab::fleet::run(&args),
        Command::Merge(args) => driftcast_lab::fleet::merge::run(&args),
        Command::New(args) => driftcast_lab::starter::new::run(args).map(|()| ExitCode::SUCCESS),
        Command::ImportOne(args) => driftcast_lab::starter::import_one::run(args).map(|()| ExitCode::SUCCESS),
        Command::Sim(args) => driftcast_lab::sim::command::run(args),
        Command::Explore(args) => driftcast_lab::explore::run(args),
        Command::Lists(command) => driftcast_lab::lists::run(&command),
        Command::Survey(args) => driftcast_lab::survey::run(&args),
        Command::Liar(args) => driftcast_lab::liar::run(&args),
        Command::Score(args) => driftcast_lab::score::run(args),
        Command::Report(args) => driftcast_lab::report::run(args).map(|()| ExitCode::SUCCESS),
    }
}
