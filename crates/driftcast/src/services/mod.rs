//! What the daemon offers to the rest of its machine: the local API, hooks, and messages to systemd.
//! They run apart from the node's thread, and a daemon that uses none of them starts no thread for them.

pub(crate) mod api;
pub mod checks;
pub(crate) mod device;
mod executable;
pub mod hooks;
pub mod keeper;
mod mark;
mod program;
mod systemd;

use std::collections::BTreeSet;
use std::net::{Ipv4Addr, SocketAddr, TcpListener, ToSocketAddrs};
use std::sync::{Arc, Mutex};
use std::thread::{self, JoinHandle};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use clap::Args;
use driftcast_core::ClassName;
use driftcast_core::statement::{GroupName, Release};
use driftcast_store::Paths;
use sd_notify::NotifyState;

use self::device::{Active, Device};
use self::hooks::{HookArgs, Hooks};
use crate::daemon::{Daemon, Handle, Setup, Tuner};
use crate::process::{Hangups, StopSignals};

#[derive(Debug, Args)]
pub struct ApiArgs {
    /// Serve status, health, metrics and OPA bundles over HTTP; on loopback unless an address is given
    #[arg(long, value_name = "[ADDRESS:]PORT", num_args = 0..=1, default_missing_value = "7401")]
    #[arg(value_parser = api_address)]
    pub(crate) api: Option<SocketAddr>,
}

pub(crate) fn api_address(text: &str) -> Result<SocketAddr> {
    match text.parse::<u16>() {
        Ok(port) => Ok((Ipv4Addr::LOCALHOST, port).into()),
        Err(_) => text.to_socket_addrs()?.next().context("it names no address"),
    }
}

/// A length of time on the command line: seconds, or a number with units such as `90m` or `1h 30m`.
pub fn duration(text: &str) -> Result<Duration> {
    let duration = text.parse().map(Duration::from_secs).or_else(|_| humantime::parse_duration(text))?;
    ensure!(!duration.is_zero(), "it must be more than zero");
    Ok(duration)
}

/// A daemon with its services.
pub struct Served {
    daemon: Daemon,
    hangups: Hangups,
    running: Running,
}

/// What a reload can change.
pub struct Running {
    pub tuner: Arc<Mutex<Tuner>>,
    pub handle: Handle,
    paths: Paths,
    /// As [`Device::follow`] takes them.
    dropped: Vec<ClassName>,
    device: Option<Device>,
    hooks: Option<Hooks>,
    threads: Vec<JoinHandle<()>>,
}

impl Running {
    /// Gives the services the hooks, and the classes that the node now takes, which are all if `taken` is `None`.
    /// A hook that stays the same is not cut short, and runs again only if it has failed.
    pub fn configure(&mut self, args: HookArgs, taken: Option<&BTreeSet<ClassName>>) -> Result<()> {
        let used = hooks::recorded_classes(&self.paths.data).filter(|class| args.covers(class));
        let used = used.chain(api::opa::asked_classes(&self.paths.data));
        self.dropped = used.filter(|class| taken.is_some_and(|taken| !taken.contains(class))).collect();
        let earlier = self.device.clone();
        self.change_hooks(args)?;
        earlier.inspect(|device| device.change_dropped(self.dropped.clone()));
        Ok(())
    }

    fn change_hooks(&mut self, args: HookArgs) -> Result<()> {
        if let Some(hooks) = &self.hooks {
            hooks.change(args);
            return Ok(());
        }
        args.announce(&self.paths.data, &self.handle);
        if !args.is_empty() {
            let (hooks, thread) = Hooks::start(args, self.device()?)?;
            self.hooks = Some(hooks);
            self.threads.push(thread);
        }
        Ok(())
    }

    fn device(&mut self) -> Result<Device> {
        let follow = || Device::follow(self.handle.clone(), self.paths.clone(), self.dropped.clone());
        let device = self.device.take().map_or_else(follow, Ok)?;
        Ok(self.device.insert(device).clone())
    }
}

impl Served {
    /// The API's port is taken first, so that a refusal leaves the disk untouched.
    pub fn open(setup: Setup, api: &ApiArgs, hooks: HookArgs) -> Result<Self> {
        Self::open_from(setup, Vec::new(), BTreeSet::new(), api, hooks)
    }

    /// As [`Self::open`], by [`Daemon::open_in_groups`].
    pub fn open_from(
        setup: Setup,
        newest: Vec<Release>,
        groups: BTreeSet<GroupName>,
        api: &ApiArgs,
        hooks: HookArgs,
    ) -> Result<Self> {
        let listener = api.api.map(listen).transpose()?;
        // Hooks are given the path, and may change directory.
        let paths = Paths { data: std::path::absolute(&setup.paths.data)?, ..setup.paths.clone() };
        hooks::check_formats(&paths.data)?;
        let signals = StopSignals::claim_process().context("cannot watch for signals")?;
        let hangups = Hangups::claim().context("cannot watch for signals")?;
        let (memory_bytes, taken) = (setup.config.memory_bytes, setup.config.classes.clone());
        let daemon = Daemon::open_in_groups(setup, newest, groups)?;
        signals.forward_to(daemon.handle())?;
        listener.iter().for_each(|_| daemon.handle().start_counting());
        let (tuner, handle, dropped) = (daemon.tuner.clone(), daemon.handle(), Vec::new());
        let mut running = Running { tuner, handle, paths, dropped, device: None, hooks: None, threads: Vec::new() };
        running.configure(hooks, taken.as_ref())?;
        if listener.is_some() || systemd::is_listening() {
            let thread = start(listener, running.device()?, memory_bytes)?;
            running.threads.push(thread);
        }
        Ok(Self { daemon, hangups, running })
    }

    /// See [`Daemon::check_with_commands`].
    pub fn check_with(&self, checker: Arc<checks::Checker>) {
        self.daemon.check_with_commands(checker);
    }

    /// See [`Daemon::run_on_battery`].
    pub fn run_on_battery(&mut self) {
        self.daemon.run_on_battery();
    }

    pub fn handle(&self) -> Handle {
        self.daemon.handle()
    }

    /// Runs until the daemon has stopped, and any hook that was under way has been ended.
    /// `reload` is called at each SIGHUP, and must change nothing if it fails.
    pub fn run(self, mut reload: impl FnMut(&mut Running) -> Result<()> + Send) -> Result<()> {
        let Self { daemon, hangups, mut running } = self;
        let reload = || {
            let refusal = reload(&mut running).err().map(|error| program::one_line(format!("{error:#}").as_bytes()));
            match &refusal {
                Some(why) => tracing::error!("the daemon keeps its old settings: {why}"),
                None => tracing::info!("the settings are reloaded"),
            }
            running.handle.tell_of_reload(refusal);
        };
        let outcome = hangups.serve_during(reload, || daemon.run());
        running.threads.into_iter().for_each(|thread| drop(thread.join()));
        outcome
    }
}

/// Refuses a reload that changes any of these settings, each of which comes with whether it is the same.
pub fn refuse_changes<const N: usize>(settings: [(&str, bool); N]) -> Result<()> {
    let changed = changed(settings);
    ensure!(changed.is_empty(), "only a restart can change {changed}");
    Ok(())
}

/// Lists the names of those `settings` that are not the same.
pub fn changed<const N: usize>(settings: [(&str, bool); N]) -> String {
    Vec::from_iter(settings.into_iter().filter_map(|(name, is_same)| (!is_same).then_some(name))).join(", ")
}

fn listen(address: SocketAddr) -> Result<TcpListener> {
    let listener = TcpListener::bind(address).with_context(|| format!("the API cannot listen on {address}"))?;
    listener.set_nonblocking(true)?;
    tracing::info!("the API is at http://{}", listener.local_addr()?);
    if !address.ip().is_loopback() {
        tracing::warn!("the API has no authentication: whoever can reach {address} can read every active bundle");
    }
    Ok(listener)
}

fn start(listener: Option<TcpListener>, mut device: Device, memory_bytes: u64) -> Result<JoinHandle<()>> {
    let runtime =
        tokio::runtime::Builder::new_current_thread().enable_all().max_blocking_threads(api::WORKERS).build()?;
    let listener = runtime.block_on(async { listener.map(tokio::net::TcpListener::from_std).transpose() })?;
    let serve = async move {
        // The node's first answer: recovery is over, the links are open, and it has begun to relay.
        if device.active.changed().await.is_err() {
            return;
        }
        if let Some(listener) = listener {
            tokio::spawn(api::serve(listener, device.clone(), memory_bytes));
        }
        systemd::notify(NotifyState::Ready);
        while device.active.changed().await.is_ok() {}
        systemd::notify(NotifyState::Stopping);
    };
    Ok(thread::Builder::new().name("services".into()).spawn(move || runtime.block_on(serve))?)
}
