//! The daemon: one thread drives the core's node and the links, and never waits for the store or a
//! solve. Those run as jobs on other threads, and everyone else reaches the node by a [`Handle`].

pub(crate) mod contention;
pub mod control;
mod handle;
mod lanes;
pub(crate) mod lists;
mod relay;
mod report;
pub(crate) mod retry;
mod risk;
mod sentry;
pub(crate) mod settings;
mod tuner;

use std::collections::BTreeSet;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::mpsc::channel;
use std::sync::{Arc, Mutex};

use anyhow::{Context, Result};
use driftcast_core::node::{Config, Node, Profile};
use driftcast_core::statement::{Draw, GroupName, Release, Trust, TrustFile};
use driftcast_core::storage::Recovered;
use driftcast_store::{BundleCheck, Paths, RealDisk, Store, saved_draw, saved_none_yet};
use tracing::warn;

pub use crate::host::memory::memory_limit_bytes;
pub use handle::Handle;
pub(crate) use memory::enforced_limit_bytes;
pub use report::{DaemonState, HookRecord, HookState, IssuerReport, OpaFault, Report};
pub(crate) use sys::{release_free_memory, tune_allocator};
pub(crate) use tuner::Tuner;

use crate::host::identity::lasting_draw;
pub use crate::host::{Clock, Waker};
pub(crate) use crate::host::{memory, sys, thread, wait};
use crate::link::{Link, LinkSpec};

/// What a daemon starts with.
pub struct Setup {
    /// Where its files are.
    pub paths: Paths,
    /// The fleet's roots, from the issuer's trust file.
    pub trust: Trust,
    /// Which classes it takes, and the room that it has.
    pub config: Config,
    /// The links that it relays on, written as for `--link`.
    pub links: Vec<LinkSpec>,
}

/// Starts the node of the device in `paths`, with that device's draw.
pub(crate) fn start_node(clock: &mut Clock, paths: &Paths, config: Profile, recovered: Recovered) -> Result<Node> {
    let saved = saved_draw(&RealDisk, paths);
    let offered = saved.or_else(|| lasting_draw(recovered.trust.fleet(), &paths.data));
    let mut node =
        clock.start_node_as(Profile { draw: saved.unwrap_or(Draw::LAST), ..config }, recovered, getrandom::u64()?);
    node.offer_draw(offered.unwrap_or(getrandom::u64()?.into()));
    node.recall_none_yet(saved_none_yet(&RealDisk, paths));
    Ok(node)
}

/// A recovered node with its links open, which has not started to relay yet.
pub struct Daemon {
    relay: relay::Relay,
    handle: Handle,
    paths: Paths,
    pub(crate) tuner: Arc<Mutex<Tuner>>,
    has_hosts_check: AtomicBool,
}

impl Daemon {
    /// Opens the links, recovers the store, and saves the floor's place, the classes, the groups and the cap
    /// for the `driftcast device` commands. A link that is refused leaves the disk untouched.
    pub fn open(setup: Setup) -> Result<Self> {
        let newest = TrustFile::from(setup.trust.clone()).newest;
        Self::open_from(setup, newest)
    }

    /// As [`Self::open`]. A device without its floor takes nothing older than `newest`, the releases of its trust file.
    pub fn open_from(setup: Setup, newest: Vec<Release>) -> Result<Self> {
        Self::open_in_groups(setup, newest, BTreeSet::new())
    }

    /// As [`Self::open_from`], for a device that a rollout can name by one of these `groups`.
    pub fn open_in_groups(setup: Setup, newest: Vec<Release>, groups: BTreeSet<GroupName>) -> Result<Self> {
        let Setup { paths, trust, config, links } = setup;
        let config = Profile { groups, ..config.into() };
        // Before the links, or a second daemon would trip over the first one's port.
        control::refuse_daemon(&paths.data)?;
        settings::read(&paths.data)?;
        let is_tight = memory::is_tight(config.memory_bytes);
        if is_tight {
            sys::share_one_heap();
        }
        let waiter = wait::Waiter::new().context("cannot watch for network changes")?;
        let waker = waiter.waker();
        let mut clock = Clock::default();
        let links = links.into_iter().map(|spec| Link::new(spec, &paths.data, &waker, clock.now()));
        let links = links.collect::<Result<Vec<_>>>()?;

        let trust = TrustFile { newest, ..trust.into() };
        let (store, recovered) = contention::outwait_lock(|| {
            control::refuse_daemon(&paths.data)?;
            Ok(Store::open_from(Arc::new(RealDisk), &paths, &trust, config.storage_cap_bytes)?)
        })?;
        store.repairs().iter().for_each(|repair| warn!("{repair}"));
        let _ = store.lock_data().map(|()| crate::link::keep_spares(&paths.data));
        let store = Arc::new(store);
        let risks = risk::Risks::new(&paths.data, config.memory_bytes);
        let fatal = risks.fatal();
        for (class, version) in fatal.iter().filter(|it| recovered.floor.versions.get(&it.0) < Some(&it.1)) {
            warn!("{class}: the daemon died while it made version {version}, and will use little memory for that now");
        }
        let node = start_node(&mut clock, &paths, config.clone(), Recovered { fatal, ..recovered })?;

        let (requests, inbox) = channel();
        let lanes = lanes::Lanes::start(store.clone(), risks, is_tight, &waker).context("cannot start threads")?;
        let relay = relay::Relay::new(node, links, lanes, waiter, clock, inbox);
        let handle = Handle::new(requests, waker, store, relay.news.clone());
        let tuner = Arc::new(Mutex::new(Tuner::new(handle.clone(), paths.clone(), config)?));
        Ok(Self { relay, handle, paths, tuner, has_hosts_check: false.into() })
    }

    /// A way for other threads to reach the node, once [`Self::run`] has begun.
    pub fn handle(&self) -> Handle {
        self.handle.clone()
    }

    /// Has each bundle pass `check` before it becomes active. Only the first call counts. No other program can run
    /// the check, so `device import` is then refused while this daemon is stopped, unless it is given `--config`.
    pub fn check_with(&self, check: Arc<dyn BundleCheck>) {
        self.has_hosts_check.store(true, Ordering::Relaxed);
        self.check_with_commands(check);
    }

    /// As [`Self::check_with`], for checks that are saved, so that an import can run them too.
    pub(crate) fn check_with_commands(&self, check: Arc<dyn BundleCheck>) {
        self.handle.store().check_with(check);
    }

    /// Sends as little as a device can that still serves its own classes, as `--battery` does. See
    /// [`Node::run_on_battery`](driftcast_core::node::Node::run_on_battery).
    pub fn run_on_battery(&mut self) {
        self.relay.node.run_on_battery(self.relay.clock.now());
    }

    /// Relays until [`Handle::stop`], and then saves what has been fetched.
    /// The directory stays locked until every [`Handle`] has been dropped and the last job has ended.
    pub fn run(self) -> Result<()> {
        // On a full disk there may be no room for the socket, and relaying matters more.
        let (data, handle) = (self.paths.data.clone(), self.handle());
        let serve = move || control::serve(&data, &handle);
        let meanwhile = "for now, `device import` and `export` cannot reach this daemon";
        let sockets = retry::keep_made(meanwhile, control::files(&self.paths.data), serve)?;
        let _stopgap = (!sockets.was_made).then(|| control::serve_diskless(&self.paths.data, &self.handle));
        let (marker, handle) = (settings::hosts_check_path(&self.paths.data), self.handle());
        let has_check = self.has_hosts_check.load(Ordering::Relaxed);
        let _marked = retry::keep_made(
            "for now, other commands do not know whether bundles are checked",
            vec![marker.clone()],
            move || handle.lock_data().and_then(|()| crate::files::set_marker(&marker, has_check)),
        )?;
        sentry::start(self.paths.active_dir(), self.handle())?;
        self.relay.run()
    }
}
