//! What the daemon offers to the rest of its machine: the local API, hooks, and messages to systemd.
//! They run apart from the node's thread, and a daemon that uses none of them starts no thread for them.

pub(crate) mod api;
pub mod checks;
mod device;
mod executable;
pub mod hooks;
pub mod keeper;
mod mark;
mod program;
mod systemd;

use std::net::{Ipv4Addr, SocketAddr, TcpListener, ToSocketAddrs};
use std::sync::Arc;
use std::thread::{self, JoinHandle};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use clap::Args;
use driftcast_core::statement::Release;
use driftcast_store::Paths;
use sd_notify::NotifyState;

use self::device::{Active, Device};
use self::hooks::HookArgs;
use crate::daemon::{Daemon, Handle, Setup};
use crate::process::StopSignals;

#[derive(Debug, Args)]
pub struct ApiArgs {
    /// Serve status, health, metrics and OPA bundles over HTTP; on loopback unless an address is given
    #[arg(long, value_name = "[ADDRESS:]PORT", num_args = 0..=1, default_missing_value = "7401")]
    #[arg(value_parser = api_address)]
    pub(crate) api: Option<SocketAddr>,
}

fn api_address(text: &str) -> Result<SocketAddr> {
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
    threads: Vec<JoinHandle<()>>,
}

impl Served {
    /// The API's port is taken first, so that a refusal leaves the disk untouched.
    pub fn open(setup: Setup, api: &ApiArgs, hooks: HookArgs) -> Result<Self> {
        Self::open_from(setup, Vec::new(), api, hooks)
    }

    /// As [`Self::open`], by [`Daemon::open_from`].
    pub fn open_from(setup: Setup, newest: Vec<Release>, api: &ApiArgs, hooks: HookArgs) -> Result<Self> {
        let listener = api.api.map(listen).transpose()?;
        // Hooks are given the path, and may change directory.
        let paths = Paths { data: std::path::absolute(&setup.paths.data)?, ..setup.paths.clone() };
        hooks::check_formats(&paths.data)?;
        let signals = StopSignals::claim_process().context("cannot watch for signals")?;
        let (memory_bytes, taken) = (setup.config.memory_bytes, setup.config.classes.clone());
        let daemon = Daemon::open_from(setup, newest)?;
        signals.forward_to(daemon.handle())?;
        hooks.announce(&paths.data, &daemon.handle());
        listener.iter().for_each(|_| daemon.handle().start_counting());
        let mut threads = Vec::new();
        if listener.is_some() || !hooks.is_empty() || systemd::is_listening() {
            let used = hooks::recorded_classes(&paths.data).chain(api::opa::asked_classes(&paths.data));
            let dropped = used.filter(|class| taken.as_ref().is_some_and(|taken| !taken.contains(class))).collect();
            let device = Device::follow(daemon.handle(), paths, dropped)?;
            threads.extend((!hooks.is_empty()).then(|| hooks.start(device.clone())).transpose()?);
            threads.push(start(listener, device, memory_bytes)?);
        }
        Ok(Self { daemon, threads })
    }

    /// See [`Daemon::check_with`].
    pub fn check_with(&self, checker: Arc<checks::Checker>) {
        self.daemon.check_with(checker);
    }

    /// See [`Daemon::run_on_battery`].
    pub fn run_on_battery(&mut self) {
        self.daemon.run_on_battery();
    }

    pub fn handle(&self) -> Handle {
        self.daemon.handle()
    }

    /// Runs until the daemon has stopped, and any hook that was under way has been ended.
    pub fn run(self) -> Result<()> {
        let outcome = self.daemon.run();
        self.threads.into_iter().for_each(|thread| drop(thread.join()));
        outcome
    }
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
