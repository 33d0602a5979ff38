//! `device run`.

use std::os::unix::fs::MetadataExt;

use anyhow::{Result, ensure};
use driftcast_core::node::{Config, Node};
use driftcast_core::statement::{Release, Trust, TrustFile};
use driftcast_store::locked;
use tracing::{info, warn};

use super::RunArgs;
use super::check::check_reloadable;
use super::owner::{MakesFloor, as_owner, is_roots_daemon, other_owner};
use super::ports::Ports;
use crate::config::Rereader;
use crate::daemon::{Handle, Setup, enforced_limit_bytes, memory_limit_bytes, retry};
use crate::files;
use crate::link::LinkSpec;
use crate::services::checks::Checker;
use crate::services::{Served, checks, hooks, refuse_changes};

pub fn run(args: RunArgs, rereader: Rereader) -> Result<()> {
    let (setup, newest) = setup(&args)?;
    let owner = other_owner(&setup.paths.data).filter(|_| !is_roots_daemon(&setup.paths));
    let Some(owner) = owner else { return serve(setup, newest, args, rereader) };
    warn!(
        "{} belongs to user {}, so the daemon, its checks and its hooks run as that user",
        args.place.data.display(),
        owner.uid()
    );
    // Hooks and other commands are told these paths, so the owner must be able to use them as they are.
    as_owner(&setup.paths.clone(), MakesFloor(args.place.has_chosen(&setup.paths)), |_| {
        serve(setup, newest, args, rereader)
    })
}

fn serve(setup: Setup, newest: Vec<Release>, mut args: RunArgs, rereader: Rereader) -> Result<()> {
    if let Err(error) = args.hooks.check(&args.keep.class, &args.place.data) {
        // A device that has run may have lost the data which shows that it once took the hook's class.
        let floor = args.place.inspect().map(|found| found.state.floor);
        ensure!(!floor.is_ok_and(|floor| floor.enrolled && floor.versions.is_empty()), error);
        warn!("{error}");
    }
    let (mirrors, first) = (args.mirrors.open(&setup, None)?, setup.trust.clone());
    let mut daemon = Served::open_from(setup, newest, args.keep.config().groups, &args.api, args.hooks.clone())?;
    if args.battery {
        daemon.run_on_battery();
    }
    let checker = Checker::new(args.checks.clone(), &args.place.data);
    daemon.check_with(checker.clone());
    let mut saved = Some(remember(&args, daemon.handle())?);
    mirrors.start(&daemon.handle())?;
    info!("{} is ready", args.place.data.display());
    let outcome = daemon.run(|running| {
        let known = running.handle.with_node(|node, _| node.trust().clone())?;
        let (new, Setup { links, trust, config, .. }, newest) = reread(rereader, &args, [&first, &known])?;
        let tuner = running.tuner.clone();
        let mut tuner = locked(&tuner);
        // Only this step can still be refused, so it comes first.
        tuner.change_links(links)?;
        tuner.take_trust(TrustFile { newest, ..trust.into() })?;
        // A new class must find its check in place.
        let changed = checker.change(new.checks.clone(), &new.keep.class);
        tuner.change_node(|node, _| node.restart_checks(changed))?;
        tuner.change_bundles(new.keep.config())?;
        running.configure(new.hooks.clone(), config.classes.as_ref())?;
        drop(saved.take());
        saved = Some(remember(&new, running.handle.clone())?);
        args = new;
        // A check's program may have been mended although its command is the same.
        tuner.change_node(Node::check_again)
    });
    checker.stop();
    outcome
}

pub fn remember(args: &RunArgs, daemon: Handle) -> Result<retry::Kept> {
    let (data, checks, hooks) = (args.place.data.clone(), args.checks.clone(), args.hooks.clone());
    let files = vec![checks::settings_path(&data), hooks::list_path(&data)];
    retry::keep_made("for now, other commands do not know this daemon's checks and hooks", files, move || {
        daemon.lock_data()?;
        checks.remember(&data)?;
        hooks.remember(&data)
    })
}

/// The settings as they are now, if a daemon with the `old` ones can change to them. It was started with the `first`
/// roots, and now has the `known` ones.
fn reread(rereader: Rereader, old: &RunArgs, [first, known]: [&Trust; 2]) -> Result<(RunArgs, Setup, Vec<Release>)> {
    let new: RunArgs = rereader.read()?;
    refuse_changes([
        ("data or floor", (&new.place.data, &new.place.floor) == (&old.place.data, &old.place.floor)),
        ("api", new.api.api == old.api.api),
        ("mirror or serve", new.mirrors == old.mirrors),
        ("storage-cap-mb", new.keep.storage_cap_mb == old.keep.storage_cap_mb),
        ("memory-mb", new.memory_mb == old.memory_mb),
        ("battery", new.battery == old.battery),
        ("log", new.log == old.log),
        ("log-format", new.log_format == old.log_format),
    ])?;
    let (setup, newest) = setup(&new)?;
    let (trust, file) = (&setup.trust, new.trust.display());
    ensure!(trust.fleet() == known.fleet(), "{file} is another fleet's");
    ensure!(
        trust.continues(known) || known.continues(trust) || trust.roots() == first.roots(),
        "the roots in {file} contradict those that this device has taken"
    );
    check_reloadable(&new, &setup, &Ports::of_this_process())?;
    Ok((new, setup, newest))
}

/// With the releases that the trust file lists.
pub fn setup(args: &RunArgs) -> Result<(Setup, Vec<Release>)> {
    args.hooks.validate()?;
    args.checks.validate(&args.keep.class)?;
    let memory_bytes = args.memory_mb.map_or_else(memory_limit_bytes, |mb| enforced_limit_bytes().min(mb * 1_000_000));
    let (TrustFile { trust, newest, .. }, mut links) =
        (files::read_trust_file(&args.trust)?, args.links.specs(!args.mirrors.is_empty())?);
    if !args.keep.class.is_empty() {
        LinkSpec::settle_relaying(&mut links, !args.mirrors.is_empty())?;
    }
    let paths = args.place.paths_to_claim(&args.trust)?;
    Ok((Setup { paths, trust, config: Config { memory_bytes, ..args.keep.config().config }, links }, newest))
}
