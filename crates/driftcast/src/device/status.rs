//! `device status`.

use std::io::Write;
use std::process::ExitCode;
use std::time::Duration;

use anyhow::Result;
use clap::Args;

use super::DeviceDir;
use super::inspect::report;
use crate::services::api::Overview;

/// What Nagios and its kin call critical. Other errors exit with 1.
const TOO_OLD: u8 = 2;

#[derive(Debug, Args)]
pub struct StatusArgs {
    #[command(flatten)]
    place: DeviceDir,

    /// Print JSON, for programs
    #[arg(long)]
    json: bool,

    /// Exit with 2 unless every class is active, was issued or confirmed within TIME, and is not known to be out of force
    ///
    /// A class is out of force once a release or a heartbeat shows an urgent version that the active one leaves out.
    #[arg(long, value_name = "TIME", value_parser = crate::services::duration)]
    max_age: Option<Duration>,
}

pub fn run(args: &StatusArgs) -> Result<ExitCode> {
    let overview = Overview::new(report(&args.place)?, &args.place.data);
    let shown = if args.json { serde_json::to_string_pretty(&overview)? + "\n" } else { overview.to_string() };
    std::io::stdout().write_all(shown.as_bytes())?;
    let faults = args.max_age.map(|limit| overview.faults_within(limit)).unwrap_or_default();
    faults.iter().for_each(|fault| eprintln!("{fault}"));
    Ok(if faults.is_empty() { ExitCode::SUCCESS } else { TOO_OLD.into() })
}
