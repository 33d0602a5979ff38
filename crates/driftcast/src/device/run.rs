//! `device run`, and `device check`, which stops just short of it.

use anyhow::Result;
use driftcast_core::node::Config;
use driftcast_store::{RealDisk, StoreError, inspect};
use tracing::info;

use super::RunArgs;
use crate::daemon::{Setup, enforced_limit_bytes, memory_limit_bytes, retry};
use crate::services::checks::Checker;
use crate::services::{Served, hooks};
use crate::{files, link};

pub fn run(args: RunArgs) -> Result<()> {
    let daemon = Served::open(setup(&args)?, &args.api, args.hooks)?;
    let checker = Checker::new(args.checks.clone(), &args.place.data);
    daemon.check_with(checker.clone());
    let (place, keep, handle) = (args.place.clone(), args.keep, daemon.handle());
    let remember = move || {
        handle.lock_data()?;
        args.checks.remember(&place.data)?;
        place.remember(&keep)
    };
    let _saved = retry::until_done("for now, other commands do not know this daemon's settings", remember)?;
    info!("{} is ready", args.place.data.display());
    let outcome = daemon.run();
    checker.stop();
    outcome
}

/// Binds no port and takes no lock, so it can be run beside the daemon before a restart.
pub fn check(args: &RunArgs) -> Result<()> {
    let Setup { paths, trust, links, .. } = setup(args)?;
    match inspect(&RealDisk, &paths).map(|found| (found.state.trust.fleet(), trust.fleet())) {
        Ok((found, given)) => anyhow::ensure!(
            found == given,
            "{} belongs to fleet {found}, but the trust file is for fleet {given}",
            paths.data.display()
        ),
        Err(newer @ (StoreError::UnknownFormat { .. } | StoreError::UnknownContents { .. })) => Err(newer)?,
        Err(unenrolled @ StoreError::NoDevice { .. }) => eprintln!("note: {unenrolled} before the first `run`"),
        // This user may not be allowed to read it.
        Err(_) => {}
    }
    args.checks.find_programs()?;
    args.hooks.find_programs()?;
    hooks::check_formats(&paths.data)?;
    link::check_formats(&links, &paths.data)?;
    println!("the settings are valid: fleet {}, {} link(s)", trust.fleet(), links.len());
    Ok(())
}

fn setup(args: &RunArgs) -> Result<Setup> {
    args.hooks.check(&args.keep.class)?;
    args.checks.validate(&args.keep.class)?;
    let memory_bytes = args.memory_mb.map_or_else(memory_limit_bytes, |mb| enforced_limit_bytes().min(mb * 1_000_000));
    let (trust, links) = (files::read_trust(&args.trust)?, args.links.specs()?);
    args.place.refuse_other_programs_files()?;
    Ok(Setup { paths: args.place.paths()?, trust, config: Config { memory_bytes, ..args.keep.config() }, links })
}
