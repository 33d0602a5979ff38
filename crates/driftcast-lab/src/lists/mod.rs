//! Lists in virtual time: the product's issuer, nodes and stores on fake disks, with every answer checked.

mod days;
mod explore;
pub(crate) mod oracle;
mod station;
mod world;

use std::process::ExitCode;

use anyhow::Result;

pub use self::days::{Days, Figures};
pub use self::explore::{explore, explore_altered};
use crate::seeds::{self, Seeds};

/// Try lists in virtual time, and check what devices answer.
#[derive(clap::Subcommand)]
pub enum Command {
    /// Draw small fleets with changes, short contacts, power cuts and damage, each from a seed.
    Explore(Seeds),
    /// Run days of changes, and measure the patch log, a connected truck, and trucks that come back to a beam.
    Days(Days),
}

pub fn run(command: &Command) -> Result<ExitCode> {
    match command {
        Command::Explore(seeds) => {
            let check = |seed| explore(seed).inspect_err(|error| println!("seed {seed}: {error:#}")).is_err();
            let failures = seeds::map(seeds.range()?, seeds.threads()?, check).into_iter().filter(|it| *it).count();
            println!("{failures} of {} seeds failed", seeds.count);
            Ok(if failures == 0 { ExitCode::SUCCESS } else { ExitCode::FAILURE })
        }
        Command::Days(days) => {
            println!("{}", serde_json::to_string_pretty(&days.run()?)?);
            Ok(ExitCode::SUCCESS)
        }
    }
}
