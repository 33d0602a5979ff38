//! The loop on the node's thread: take frames and finished jobs in, hand frames and new jobs out.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::mpsc::{Receiver, Sender};

use anyhow::Result;
use driftcast_core::node::{Coverage, Event, Node, Status};
use driftcast_core::{ClassName, Now, Uptime};
use tracing::{info, warn};

use super::lanes::Lanes;
use super::wait::{Waiter, Woken};
use super::{Clock, DaemonState, Report, sys};
use crate::link::{self, Inbox, Link, LinkSpec, Resolved};

/// How often the links are looked after, and the node is shown the wall clock.
const TICK_US: u64 = 1_000_000;
/// A wake-up costs more than checking a junk frame, so under traffic the loop naps this long
/// between turns and lets the kernel gather frames into batches.
const NAP_US: u64 = 1_000;
/// A turn that moves this many frames is a batch already, and a nap could overflow a socket.
const BUSY_TURN_FRAMES: u64 = 32;
/// Interfaces, addresses and routes change in bursts.
const NETWORK_SETTLE_US: u64 = 20_000;
/// Where the kernel may not tell us of such changes, the links look for them this often.
const BLIND_LOOK_TICKS: u64 = 10;
/// Without its saved tree, a payload cannot be served after the next start until the tree has been built again,
/// and that may be during a pass of a few seconds.
const INDEX_GRACE_US: u64 = 5_000_000;
/// A daemon that has had no job for this many ticks is unlikely to need most of its code soon.
const RESTING_TICKS: u64 = 10;

pub type Request = Box<dyn FnOnce(&mut Relay, Now) + Send>;

/// What a node has yet to get from the peers that its links name.
pub(crate) struct Backlog {
    /// Whether it knows all the releases that they have.
    pub is_level: bool,
    pub status: Status,
    /// See [`Node::needs`].
    pub needs: BTreeMap<ClassName, [u64; 2]>,
}

pub struct Relay {
    pub node: Node,
    pub subscribers: Vec<Sender<Arc<Event>>>,
    /// These are dropped when the node next has no jobs, which wakes whoever waits on them.
    pub awaiting_idle: Vec<Sender<()>>,
    pub refused_reload: Option<String>,
    /// How many statements the node has accepted, and events it has had. Lookups in lists go by it.
    pub news: Arc<AtomicU64>,
    events: u64,
    links: Vec<Link>,
    /// The links that were closed for a change which then failed, and would not open again, with the data directory.
    lost_links: Vec<(Resolved, PathBuf)>,
    lanes: Lanes,
    waiter: Waiter,
    pub clock: Clock,
    requests: Receiver<Request>,
    inbox: Inbox,
    next_tick: Uptime,
    network_changed: bool,
    /// How many ticks have passed with no job.
    idle_ticks: u64,
    /// See [`Coverage::run`].
    run: u64,
}

impl Relay {
    pub fn new(
        node: Node,
        links: Vec<Link>,
        lanes: Lanes,
        waiter: Waiter,
        clock: Clock,
        requests: Receiver<Request>,
    ) -> Self {
        Self {
            node,
            subscribers: Vec::new(),
            awaiting_idle: Vec::new(),
            refused_reload: None,
            news: Arc::default(),
            events: 0,
            links,
            lost_links: Vec::new(),
            lanes,
            waiter,
            clock,
            requests,
            inbox: Inbox::default(),
            next_tick: Uptime(0),
            network_changed: false,
            idle_ticks: 0,
            run: fastrand::u64(..),
        }
    }

    pub fn run(mut self) -> Result<()> {
        // The code for starting would otherwise add to the peak of a first large fetch.
        sys::release_code();
        let mut woken = Woken::default();
        while !self.waiter.must_stop() {
            let now = self.clock.now();
            let frames = self.turn(now, &woken);
            let wake_at = self.wake_at();
            if (1..BUSY_TURN_FRAMES).contains(&frames) {
                // Only a finished job or a request cuts it short, and frames wait in the kernel.
                woken = self.waiter.wait(&[], (now.uptime + NAP_US).since(self.clock.now().uptime))?;
                woken.readable = vec![true; self.links.len()];
            } else {
                let descriptors = Vec::from_iter(self.links.iter().map(|link| (link.descriptor(), link.blocker())));
                woken = self.waiter.wait(&descriptors, wake_at.since(self.clock.now().uptime))?;
            }
        }
        self.flush()
    }

    /// Returns the most frames that one link received or sent.
    fn turn(&mut self, mut now: Now, woken: &Woken) -> u64 {
        if woken.network_changed {
            self.network_changed = true;
            self.next_tick = self.next_tick.min(now.uptime + NETWORK_SETTLE_US);
        }
        if self.waiter.take_maintenance() || now.uptime >= self.next_tick {
            self.tick(now);
        } else if now.uptime >= self.node.wake_at() {
            self.node.wake(now);
        }
        let mut frames = 0;
        for (link, _) in self.links.iter_mut().zip(&woken.readable).filter(|(_, readable)| **readable) {
            frames = frames.max(link.receive(&mut self.node, now, &mut self.inbox));
        }
        while let Ok(request) = self.requests.try_recv() {
            // It may have been made after this turn began, and an age told by the old time would be too low.
            now = self.clock.now();
            self.tell_news();
            request(self, now);
        }
        self.exchange_jobs(now);
        link::refresh(&mut self.links, &mut self.node, now);
        for link in &mut self.links {
            frames = frames.max(link.send(&mut self.node, now));
        }
        // Sending can ask for more symbols to be minted.
        self.exchange_jobs(now);
        link::refresh(&mut self.links, &mut self.node, now);
        frames
    }

    fn tick(&mut self, now: Now) {
        self.next_tick = now.uptime + TICK_US;
        driftcast_core::payload::trim_plans();
        self.clock.wake(&mut self.node, now);
        let must_look =
            !self.waiter.hears_network_changes() && (now.uptime.0 / TICK_US).is_multiple_of(BLIND_LOOK_TICKS);
        let network_changed = std::mem::take(&mut self.network_changed) || must_look;
        std::mem::take(&mut self.lost_links).into_iter().for_each(|(spec, data)| self.reopen(spec, &data, now));
        self.node.relay_others(now, self.links.is_empty() || self.links.iter().any(|link| link.spec().passes_on()));
        link::share_room(&mut self.links, &self.node);
        for link in &mut self.links {
            link.maintain(&mut self.node, now, network_changed);
        }
        self.node.count_guests(now, &link::claims(&self.links));
        self.idle_ticks = if self.node.is_busy() { 0 } else { self.idle_ticks + 1 };
        match self.idle_ticks {
            1 => sys::release_free_memory(),
            RESTING_TICKS => sys::release_code(),
            _ => {}
        }
    }

    /// Changes to the links of `specs`, or keeps the old ones if any is refused. One that stays the same is not disturbed.
    pub fn change_links(&mut self, specs: &[LinkSpec], mut new: Vec<Resolved>, data: &Path, now: Now) -> Result<()> {
        // These go first, since a new link may need the port or the budget's file of an old one.
        let gone: Vec<_> = self.links.extract_if(.., |link| !specs.contains(link.spec())).collect();
        let former: Vec<_> = gone.iter().map(|link| link.resolved.clone()).collect();
        gone.into_iter().for_each(|link| link.remove(&mut self.node, now));
        self.next_tick = now.uptime;
        new.retain(|new| !self.has_link(&new.spec));
        let opened: Result<Vec<_>> =
            new.into_iter().map(|new| Link::open(new, data, &self.waiter.waker(), now)).collect();
        let opened = opened.inspect_err(|_| former.into_iter().for_each(|spec| self.reopen(spec, data, now)))?;
        self.lost_links.clear();
        self.links.extend(opened);
        self.links.sort_by_key(|link| specs.iter().position(|spec| spec == link.spec()));
        Ok(())
    }

    pub fn has_link(&self, spec: &LinkSpec) -> bool {
        self.links.iter().any(|link| link.spec() == spec)
    }

    fn reopen(&mut self, spec: Resolved, data: &Path, now: Now) {
        match Link::open(spec.clone(), data, &self.waiter.waker(), now) {
            Ok(link) => self.links.push(link),
            Err(_) => self.lost_links.push((spec, data.into())),
        }
    }

    fn exchange_jobs(&mut self, now: Now) {
        while let Some(done) = self.lanes.poll() {
            self.node.finish(now, done);
            self.idle_ticks = 0;
        }
        while let Some(job) = self.node.poll_job() {
            self.lanes.submit(job);
        }
        while let Some(event) = self.node.poll_event() {
            log(&event);
            self.events += 1;
            self.tell_news();
            let event = Arc::new(event);
            self.subscribers.retain(|subscriber| subscriber.send(event.clone()).is_ok());
        }
        self.tell_news();
        if !self.awaiting_idle.is_empty() && !self.node.is_busy() {
            self.awaiting_idle.clear();
        }
    }

    /// Call it before anyone else can learn of the news, so that their next lookup is no older.
    fn tell_news(&self) {
        self.news.store(self.events + self.node.counters().statements_accepted, Ordering::Release);
    }

    fn wake_at(&self) -> Uptime {
        let sends = self.links.iter().filter_map(Link::send_at);
        sends.fold(self.next_tick.min(self.node.wake_at()), Uptime::min)
    }

    pub fn report(&self, now: Now) -> Report {
        let transports = self.links.iter().map(|link| link.report(now)).collect();
        Report {
            transports,
            refused_reload: self.refused_reload.clone(),
            ..Report::of(&self.node, now, DaemonState::Running)
        }
    }

    pub fn sound_peers(&mut self, now: Now) -> Option<bool> {
        self.links.iter_mut().filter_map(|link| link.sound_peers(&mut self.node, now)).max()
    }

    pub(crate) fn backlog(&mut self, now: Now) -> Backlog {
        let is_level = self.links.iter_mut().all(|link| link.knows_peers_releases(&mut self.node, now));
        Backlog { is_level, status: self.node.status(now), needs: self.node.needs() }
    }

    pub fn coverage(&self, now: Now) -> Option<Coverage> {
        let coverage = self.node.coverage(now, &link::claims(&self.links))?;
        Some(Coverage { run: Some(format!("{:016x}", self.run)), ..coverage })
    }

    /// Closes the links, and saves what is only in memory. It has no time limit for the disk, and waits only briefly
    /// for a tree.
    fn flush(mut self) -> Result<()> {
        // Now, so that systemd hears of the stop before it misses the watchdog's messages.
        self.subscribers.clear();
        self.events += 1;
        let started = self.clock.now();
        self.links.drain(..).for_each(|link| link.close(started));
        self.clock.tell_hardware_lead(&mut self.node, started);
        // Symbols are saved at once, in case a long job outlasts the limit, and again after it.
        for grace_us in [0, INDEX_GRACE_US] {
            self.node.flush(self.clock.now());
            self.finish_jobs(started.uptime + grace_us)?;
        }
        self.lanes.forget_risks();
        info!("stopped");
        Ok(())
    }

    fn finish_jobs(&mut self, index_limit: Uptime) -> Result<()> {
        loop {
            let now = self.clock.now();
            self.exchange_jobs(now);
            let awaits_index = self.lanes.index_jobs > 0 && now.uptime < index_limit;
            if self.lanes.foreground_jobs == 0 && !awaits_index {
                return Ok(());
            }
            self.waiter.wait(&[], if awaits_index { index_limit.since(now.uptime) } else { TICK_US })?;
        }
    }
}

fn log(event: &Event) {
    match event {
        Event::Activated { class, version } => info!("{}: version {version} is active", class.shown()),
        Event::Retired { class } if class.list_of().is_some() => {}
        Event::Retired { class } => {
            info!("{class}: the class is retired or no longer taken, and its bundle is removed")
        }
        Event::Withdrawn { class } => {
            let class = class.shown();
            warn!("{class}: the active bundle was damaged or unreadable; it is withdrawn and will be fetched again")
        }
        Event::Learned { release } => info!("{}: version {} is announced", release.class.shown(), release.version),
        Event::Rotated { epoch } => info!("the fleet's keys are now those of epoch {epoch}"),
        Event::EditionMinted => {}
        Event::Contradicted => warn!(
            "the issuer has signed two releases or roots that contradict each other; `driftcast issuer status` says whether that is settled"
        ),
        Event::Trouble { message } => warn!("{message}"),
    }
}
