//! `device run`.

use std::os::unix::fs::MetadataExt;

use anyhow::Result;
use driftcast_core::node::Config;
use driftcast_core::statement::{Release, TrustFile};
use tracing::{info, warn};

use super::RunArgs;
use super::owner::{MakesFloor, as_owner, is_roots_daemon, other_owner};
use crate::daemon::{Setup, enforced_limit_bytes, memory_limit_bytes, retry};
use crate::files;
use crate::services::checks::Checker;
use crate::services::{Served, checks, hooks};

pub fn run(args: RunArgs) -> Result<()> {
    let (setup, newest) = setup(&args)?;
    let owner = other_owner(&setup.paths.data).filter(|_| !is_roots_daemon(&setup.paths));
    let Some(owner) = owner else { return serve(setup, newest, args) };
    warn!(
        "{} belongs to user {}, so the daemon, its checks and its hooks run as that user",
        args.place.data.display(),
        owner.uid()
    );
    // Hooks and other commands are told these paths, so the owner must be able to use them as they are.
    as_owner(&setup.paths.clone(), MakesFloor(args.place.has_chosen(&setup.paths)), |_| serve(setup, newest, args))
}

fn serve(setup: Setup, newest: Vec<Release>, args: RunArgs) -> Result<()> {
    let mirrors = args.mirrors.open(&setup, None)?;
    let mut daemon = Served::open_from(setup, newest, &args.api, args.hooks.clone())?;
    if args.battery {
        daemon.run_on_battery();
    }
    let checker = Checker::new(args.checks.clone(), &args.place.data);
    daemon.check_with(checker.clone());
    let (data, handle) = (args.place.data.clone(), daemon.handle());
    let saved = vec![checks::settings_path(&data), hooks::list_path(&data)];
    let remember = move || {
        handle.lock_data()?;
        args.checks.remember(&data)?;
        args.hooks.remember(&data)
    };
    let _saved =
        retry::keep_made("for now, other commands do not know this daemon's checks and hooks", saved, remember)?;
    mirrors.start(&daemon.handle())?;
    info!("{} is ready", args.place.data.display());
    let outcome = daemon.run();
    checker.stop();
    outcome
}

/// With the releases that the trust file lists.
pub fn setup(args: &RunArgs) -> Result<(Setup, Vec<Release>)> {
    args.hooks.check(&args.keep.class, &args.place.data)?;
    args.checks.validate(&args.keep.class)?;
    let memory_bytes = args.memory_mb.map_or_else(memory_limit_bytes, |mb| enforced_limit_bytes().min(mb * 1_000_000));
    let (TrustFile { trust, newest, .. }, links) =
        (files::read_trust_file(&args.trust)?, args.links.specs(!args.mirrors.is_empty())?);
    let paths = args.place.paths_to_claim(&args.trust)?;
    Ok((Setup { paths, trust, config: Config { memory_bytes, ..args.keep.config() }, links }, newest))
}
