//! A relay: the whole protocol as a state machine.
//!
//! The driver feeds a [`Node`] frames, time and finished jobs, and polls it for frames, jobs and events. The
//! [front page](crate) has an example.

mod admission;
mod agenda;
mod capsules;
mod carried;
mod carry;
mod catalog;
mod chains;
mod chronicle;
mod class;
mod clock;
mod commons;
mod counters;
mod counting;
mod coverage;
mod dates;
mod delegates;
mod dues;
mod ending;
mod files;
mod fountain;
mod gateway;
mod heard_file;
mod history;
mod holding;
mod job;
mod journal;
mod library;
mod link;
mod listener;
mod mints;
mod mirrors;
mod nonces;
mod none_yet;
mod notes;
mod own_classes;
mod partial;
mod payloads;
mod plan;
mod prefix;
mod receipts;
mod receive;
mod relay;
mod riders;
mod spill;
mod state;
mod status;
mod stocks;
mod timers;
mod waypoint;
mod witnesses;

use std::collections::{BTreeMap, BTreeSet};

pub use admission::ImportReport;
pub use carry::{Carriage, Export};
pub use chronicle::{Chronicle, Lacked, Reached};
pub use clock::ClockTrust;
pub use counters::{Counters, Refusals};
pub use coverage::{Claim, Counts, Coverage, Digests, Gaps, Point, ReleaseCoverage, StageCounts, StagedCoverage};
pub use driftcast_format::relay::{Config, Event, Profile};
pub use gateway::{Told, Untold};
pub use job::{COMPUTE_WORKERS, Done, Job, JobKind, Lane};
#[cfg(feature = "lab")]
pub(crate) use journal::share_journal;
pub use link::{Allowance, Burst, LinkConfig, LinkId, LinkKind, Listeners, Path, Quiet, Share, Silence, Traffic};
pub use link::{MirrorState, Order, PeerFrame, PeerReport, SUBSCRIPTION_US, Stock, Template};
pub use receipts::Receipts;
pub use status::{ClassState, ClassStatus, LinkStatus, Progress, RolloutState, RolloutStatus, Status};
pub use stocks::Supply;
pub use timers::RETRY_US;

use self::agenda::News;
use self::capsules::Makings;
use self::chains::Chains;
use self::link::{Cuts, Link};
use self::listener::Listener;
use self::mints::Evicted;
use self::state::State;
use crate::parcel::OpenParcel;
use crate::statement::{Heartbeat, Release, Trust};
use crate::storage::Recovered;
use crate::{Now, Uptime};

/// One device's relay. The [front page](crate) shows how to drive it.
pub struct Node {
    state: State,
    links: Vec<Option<Link>>,
    /// The places in `links` that are empty.
    free_links: BTreeSet<LinkId>,
    listeners: BTreeMap<LinkId, Listener>,
    /// The shards from all two-way links. Each listener has its own, so that junk from elsewhere cannot push them out.
    chains: Chains,
    /// The links whose next time to send may have changed. See [`Self::poll_stirred`].
    stirred: BTreeSet<LinkId>,
    receipts: Option<receipts::Watch>,
    noted: gateway::Noted,
    none_yet: none_yet::NoneYet,
}

impl Node {
    /// Starts a node from what its store has recovered. `seed` must differ between devices and between starts, since it
    /// decides which symbols this node sends.
    pub fn restore(config: Config, recovered: Recovered, seed: u64, now: Now) -> Self {
        Self::restore_as(config.into(), recovered, seed, now)
    }

    /// As [`Self::restore`], for a device that has a draw or groups.
    pub fn restore_as(config: Profile, recovered: Recovered, seed: u64, now: Now) -> Self {
        let (links, free_links, listeners, chains, stirred, receipts, noted, none_yet) = Default::default();
        let mut state = State::restore(config, recovered, seed, now);
        state.catalog.nonces = nonces::Nonces::new(seed, now);
        Self { state, links, free_links, listeners, chains, stirred, receipts, noted, none_yet }
    }

    /// Adds a link, and returns its id. The id of a removed link may be given out again.
    pub fn add_link(&mut self, now: Now, config: LinkConfig) -> LinkId {
        let id = self.free_links.pop_first().unwrap_or_else(|| {
            self.links.push(None);
            LinkId(self.links.len() as u32 - 1)
        });
        self.state.mints.commons.wires += usize::from(config.kind == LinkKind::Wire);
        if config.kind == LinkKind::ReceiveOnly {
            self.listeners.insert(id, Listener::default());
            self.state.listen();
        }
        let link = self.links[id.0 as usize].insert(Link::new(id, config, self.state.rng.u64(..), now.uptime));
        link.on_change(self.state.for_links(), now.uptime, &News::default());
        link.fountain_shape().into_iter().for_each(|shape| self.state.note_beam(now.uptime, shape));
        // A node that takes no class is there only to relay.
        if self.state.config.classes.as_ref().is_some_and(BTreeSet::is_empty) {
            link.relay_all();
        }
        if self.state.is_on_battery {
            link.run_on_battery();
        }
        id
    }

    /// Says that the device runs on a battery. It then fetches only the classes that it takes. On a shared link it beacons
    /// every 8 s while it is alone, and answers after everybody else. A sensor in a yard sends about a twentieth as much.
    ///
    /// It is off because such a device carries no other class, and two that pass each other may not notice. Turn it on for
    /// one that stays in its place. See `journal/batteries.md`.
    pub fn run_on_battery(&mut self, now: Now) {
        (self.state.is_on_battery, self.state.agenda.plan_is_stale) = (true, true);
        self.links.iter_mut().flatten().for_each(Link::run_on_battery);
        self.settle(now);
    }

    /// Gives the node a random number. When a stage is first heard of, the store keeps it unless it has a draw already,
    /// and only then does the store's draw replace [`Profile::draw`].
    pub fn offer_draw(&mut self, fresh: crate::statement::Draw) {
        self.state.offer_draw(fresh);
    }

    /// Gives the node the retirements that [removed nothing](crate::storage::Storage::is_none_yet) before it started.
    pub fn recall_none_yet(&mut self, retirements: BTreeSet<(crate::ClassName, crate::Version)>) {
        self.none_yet.0 = retirements;
    }

    /// Lets a wire's budget pay for all of the classes that the device does not take, and not only for their small
    /// revocations. It is off because those classes can starve the device's own. Turn it on for the uplink of a unit
    /// that serves other classes than it takes. See `journal/metered-wires.md`.
    pub fn relay_all(&mut self, link: LinkId) {
        if let Some(Some(link)) = self.links.get_mut(link.0 as usize) {
            link.relay_all();
        }
    }

    /// Changes [`Config::classes`]. The bundle of a class that is no longer taken is removed, and its floor stays.
    pub fn take_classes(&mut self, now: Now, classes: Option<BTreeSet<crate::ClassName>>) {
        self.state.take_classes(classes);
        self.settle(now);
    }

    /// Changes [`Profile::groups`]. A staged bundle that is active stays so until the issuer's next decision for its class.
    pub fn join_groups(&mut self, now: Now, groups: BTreeSet<crate::statement::GroupName>) {
        self.state.join_groups(groups);
        self.settle(now);
    }

    /// Says that these classes have another check now. A bundle that is on its way starts again, so that it meets that one.
    pub fn restart_checks(&mut self, classes: BTreeSet<crate::ClassName>) {
        self.state.restart_checks(classes);
    }

    /// Has each rejected bundle tried again at once, since its check may have been mended. It is rejected until it passes.
    pub fn check_again(&mut self, now: Now) {
        self.state.check_again();
        self.settle(now);
    }

    /// Forgets a link, and what its neighbours had asked for.
    pub fn remove_link(&mut self, link: LinkId) {
        self.listeners.remove(&link);
        if let Some(removed) = self.links.get_mut(link.0 as usize).and_then(Option::take) {
            self.state.mints.commons.wires -= usize::from(removed.kind() == LinkKind::Wire);
            self.free_links.insert(link);
        }
    }

    /// Takes in one frame, whatever its bytes, and says what it turned out to be.
    pub fn receive(&mut self, now: Now, link: LinkId, frame: &[u8]) -> Traffic {
        if let Some(Some(link)) = self.links.get_mut(link.0 as usize) {
            link.count_airtime(now.uptime, frame);
        }
        self.take_in(now, link, frame)
    }

    /// [`Self::receive`] for a simulated frame that took no airtime. Only the sum of the airtime heard leaves it out.
    #[cfg(feature = "lab")]
    pub fn receive_free(&mut self, now: Now, link: LinkId, frame: &[u8]) -> Traffic {
        self.take_in(now, link, frame)
    }

    fn take_in(&mut self, now: Now, link: LinkId, frame: &[u8]) -> Traffic {
        let Some(Some(link)) = self.links.get_mut(link.0 as usize) else { return Traffic::Ordinary };
        link.count_received(now.uptime, frame);
        let traffic = match self.listeners.get_mut(&link.id()) {
            Some(listener) => listener.take_in(&mut self.state, link, now, frame),
            None => receive::take_in(&mut self.state, link, &mut self.chains, now, frame),
        };
        self.state.agenda.news.iter_mut().for_each(|news| news.link = Some(link.id()));
        if let Some(watch) = self.receipts.as_mut().filter(|_| link.takes_requests()) {
            watch.note_heard(&self.state.catalog, frame);
        }
        self.settle(now);
        traffic
    }

    /// From now on, notes which releases some neighbour says that it holds. That reads each frame a second time.
    pub fn keep_receipts(&mut self) {
        self.receipts.get_or_insert_default();
    }

    /// What has been noted since [`Self::keep_receipts`]. Adverts are unsigned, so a neighbour can lie about this.
    ///
    /// It also asks each silent wire for a report, since a peer that only relays a class does not say when it has finished.
    pub fn ask_for_receipts(&mut self, now: Now) -> Option<&Receipts> {
        let receipts = &self.receipts.as_ref()?.receipts;
        for link in self.links.iter_mut().flatten() {
            link.ask_for_report(now.uptime);
            self.stirred.insert(link.id());
        }
        Some(receipts)
    }

    /// Says what is left of a link's budget. It is cheap enough to call before each frame.
    pub fn allow(&mut self, link: LinkId, allowance: Allowance) {
        if let Some(Some(link)) = self.links.get_mut(link.0 as usize) {
            link.allow(allowance);
        }
    }

    /// Says what the driver has measured of a link. A figure that is left out stays as it was.
    pub fn measure(&mut self, link: LinkId, path: Path) {
        if let Some(Some(link)) = self.links.get_mut(link.0 as usize) {
            link.measure(path);
        }
    }

    /// Whether a wire has stopped asking for a long payload, so that the rest of its budget is left to short ones.
    pub fn awaits_refill(&self, link: LinkId) -> bool {
        self.link(link).is_some_and(Link::awaits_refill)
    }

    /// Says that a wire's peer can probably be reached again. If the wire is waiting for it, it reports at once.
    pub fn note_path_back(&mut self, now: Now, link: LinkId) {
        if let Some(Some(link)) = self.links.get_mut(link.0 as usize) {
            link.note_path_back(now.uptime);
        }
    }

    /// Says whom a beam must serve.
    pub fn serve(&mut self, link: LinkId, listeners: Listeners) {
        if let Some(Some(link)) = self.links.get_mut(link.0 as usize) {
            link.serve(listeners);
        }
    }

    /// Says what a wire need not send. Releases and roots are still sent at once.
    pub fn quieten(&mut self, link: LinkId, quiet: Quiet) {
        if let Some(Some(link)) = self.links.get_mut(link.0 as usize) {
            link.quieten(quiet);
        }
    }

    /// A link whose [`Self::send_at`] may have changed through a call that did not name it. A driver with many links
    /// takes these until there are none, and need not look at the others.
    pub fn poll_stirred(&mut self) -> Option<LinkId> {
        self.stirred.pop_first()
    }

    /// Whether the link has something urgent to send now, for a driver whose links share one medium.
    pub fn is_urgent_due(&self, now: Now, link: LinkId) -> bool {
        self.link(link).is_some_and(|link| link.is_urgent_due(now.uptime))
    }

    /// The largest frame that the link would make, given what its path carries and its peer has asked for.
    pub fn largest_frame(&self, link: LinkId) -> Option<usize> {
        self.link(link).map(Link::largest_frame)
    }

    /// Why the link is sending no symbols, if it is sending none.
    pub fn silence(&self, now: Now, link: LinkId) -> Option<Silence> {
        self.link(link)?.silence(now.uptime)
    }

    /// When [`Self::poll_frame`] is next worth calling. Any other call may change it.
    pub fn send_at(&self, link: LinkId) -> Option<Uptime> {
        self.link(link)?.send_at()
    }

    /// The mean gap between the link's beacons, while the device is alone there and no budget can hold them back.
    #[cfg(feature = "lab")]
    pub fn beacon_gap_us(&self, link: LinkId) -> Option<u64> {
        self.link(link)?.beacon_gap_us()
    }

    /// Replaces `out` with the next frame, if one is due, and says what it is for. Call it when the link can take a
    /// frame, since a frame goes stale while it waits. It may also queue jobs.
    pub fn poll_frame(&mut self, now: Now, link: LinkId, out: &mut Vec<u8>) -> Option<Traffic> {
        self.poll_link(now, link, None, out)
    }

    /// [`Self::poll_frame`] for a driver that can send up to `most_frames` at once. Only the minted symbols of a wire with
    /// no budget come in more than one.
    pub fn poll_burst(&mut self, now: Now, link: LinkId, most_frames: usize, out: &mut Burst) -> Option<Traffic> {
        out.cuts.most_frames = most_frames;
        out.cuts.starts.clear();
        self.poll_link(now, link, Some(&mut out.cuts).filter(|_| most_frames > 1), &mut out.bytes)
    }

    fn poll_link(&mut self, now: Now, link: LinkId, cuts: Option<&mut Cuts>, out: &mut Vec<u8>) -> Option<Traffic> {
        out.clear();
        let link = self.links.get_mut(link.0 as usize)?.as_mut()?;
        let traffic = link.poll(self.state.for_links(), now.uptime, cuts, out);
        self.receipts.iter_mut().for_each(|watch| watch.note_sent(out));
        self.state.queue_mints();
        traffic
    }

    /// When [`Self::wake`] is next due. Any other call may change it.
    pub fn wake_at(&self) -> Uptime {
        self.state.agenda.timers.next()
    }

    /// Call it at [`Self::wake_at`], and soon after the wall clock may have stepped.
    pub fn wake(&mut self, now: Now) {
        self.state.wake(now);
        self.settle(now);
    }

    /// Says, after a step of the wall clock, whether the hardware clock has followed it. If not, the next boot will
    /// undo the step, which the node would otherwise count as time spent with the power off.
    pub fn observe_hardware_clock(&mut self, now: Now, has_followed: bool) {
        self.state.observe_hardware_clock(now, has_followed);
        self.settle(now);
    }

    /// Gives [`Boot::hardware_lead_ms`](crate::Boot::hardware_lead_ms) as it is after a step of the wall clock, so that a
    /// schedule does not take the step for time that has passed. Give it also now and then, and before a stop, since the
    /// time off at the next boot is measured from it.
    pub fn observe_hardware_lead(&mut self, now: Now, lead_ms: i64) {
        self.state.observe_hardware_lead(now, lead_ms);
        self.settle(now);
    }

    /// The next job, most pressing first. A job is given out only when its lane has a free worker, so start it at once.
    pub fn poll_job(&mut self) -> Option<Job> {
        self.state.poll_job()
    }

    /// Takes the result of a job from [`Self::poll_job`]. Every job must be finished, or its lane stays taken.
    pub fn finish(&mut self, now: Now, done: Done) {
        self.none_yet.note(&done);
        if let Some(minted) = self.state.finish(now, done) {
            self.noted.note_minted(&minted.links, minted.id, &minted.subtree);
            if let Some(Evicted { id, index, links }) = minted.evicted {
                let evict = |link: LinkId| self.links.get_mut(link.0 as usize)?.as_mut()?.evict(id, index);
                self.stirred.extend(links.into_iter().filter_map(evict));
            }
            for link in minted.links {
                let Some(Some(waiting)) = self.links.get_mut(link.0 as usize) else { continue };
                waiting.minted(minted.id, &minted.subtree);
                self.stirred.insert(link);
                let holding = self.state.payloads.holdings.get_mut(&minted.id);
                if let Some(holding) = holding.filter(|_| waiting.takes_requests()) {
                    holding.lease(now.uptime);
                }
            }
        }
        self.settle(now);
    }

    /// Whether any job is waiting or running.
    pub fn is_busy(&self) -> bool {
        !self.state.agenda.jobs.is_empty()
    }

    /// The oldest event that has not been taken. Events are kept until they are.
    pub fn poll_event(&mut self) -> Option<Event> {
        self.state.agenda.events.pop_front()
    }

    /// Checks a parcel as frames would be checked, and queues jobs for the payloads that are wanted.
    pub fn import(&mut self, now: Now, parcel: impl Into<OpenParcel>) -> ImportReport {
        let report = self.state.import(now, parcel.into());
        self.settle(now);
        report
    }

    /// Everything that this node could pass on, apart from payloads that are not whole.
    pub fn export(&self) -> Export {
        Export::of(&self.state.catalog, &self.state.payloads.holdings)
    }

    /// Queues jobs that save whatever is only in memory.
    pub fn flush(&mut self, now: Now) {
        self.state.flush(now);
    }

    /// Queues jobs that check the active bundles and the payloads. The node also does this by itself.
    pub fn scrub(&mut self, now: Now) {
        self.state.scrub(now.uptime);
    }

    /// Queues a job that removes whatever does not belong among the active bundles, and mends the store's own files.
    /// It hashes no bundle. [`Self::scrub`] does this too.
    pub fn tidy(&mut self) {
        self.state.tidy();
        self.state.keep_up();
    }

    /// Each class's version, age and progress, and the state of the links and the store.
    pub fn status(&self, now: Now) -> Status {
        let links = self.links.iter().flatten().map(|link| link.status(now.uptime)).collect();
        self.none_yet.show(self.state.for_status().status(now, links), &self.state.config)
    }

    /// Totals since the node started.
    pub fn counters(&self) -> &Counters {
        &self.state.agenda.counters
    }

    /// A number that changes whenever the node gives a payload up as damaged or to a full disk. A driver that has its own
    /// copies, as an issuer does, imports them again.
    pub fn payload_losses(&self) -> u64 {
        self.state.payloads.losses
    }

    /// The highest release known of each class, whether or not it is active.
    pub fn newest_releases(&self) -> impl Iterator<Item = &Release> {
        self.state.catalog.classes.values().filter_map(|class| class.newest.as_ref())
    }

    /// One frame of at most `mtu` bytes that brings `release` to any device with the version before, over any link.
    /// `None` if it does not fit, or until a short job has read the release's newest payload; then links are stirred.
    /// Programs that know no capsules skip the frame.
    pub fn capsule_frame(&self, release: &Release, mtu: usize) -> Option<Vec<u8>> {
        Makings::of(&self.state.catalog, &self.state.payloads.holdings, release)?.frame(mtu)
    }

    /// Releases that contradict the newest of their class: one with an urgent version that it leaves out, another bundle
    /// with its version, or a later decision than the one that it repeats. Their keys may since have been revoked.
    /// The issuer's node also lists a release of replaced keys if its class has none as high.
    pub fn rival_releases(&self) -> impl Iterator<Item = &Release> {
        let catalog = &self.state.catalog;
        catalog.classes.values().filter_map(|class| class.rival.as_ref()).chain(catalog.orphans.values())
    }

    /// A valid root whose holders cannot follow the node's own chain, if one has been heard.
    pub fn twin_root(&self) -> Option<&crate::statement::Statement> {
        self.state.catalog.twin_root.as_ref()
    }

    /// The newest heartbeat of the current epoch.
    pub fn heartbeat(&self) -> Option<&Heartbeat> {
        self.state.catalog.heartbeat.as_ref()
    }

    /// The issuer's newest heartbeat, and then each delegate's.
    pub fn heartbeats(&self) -> impl Iterator<Item = &crate::statement::Statement> {
        self.state.catalog.heartbeats()
    }

    /// Equal on nodes that know the same root and the same newest releases.
    pub fn digest(&self) -> u32 {
        link::digest_with_epoch(self.state.catalog.digest, self.trust().epoch())
    }

    /// The chain of roots, as far as the node has heard it.
    pub fn trust(&self) -> &Trust {
        &self.state.catalog.trust
    }

    fn link(&self, link: LinkId) -> Option<&Link> {
        self.links.get(link.0 as usize)?.as_ref()
    }

    /// Acts on whatever the last input changed.
    fn settle(&mut self, now: Now) {
        self.state.replan_if_stale(now);
        self.state.keep_up();
        if let Some(news) = self.state.agenda.news.take() {
            self.noted.note_news(&news);
            self.follow_releases(now);
            self.follow_nonces(now.uptime, &news);
            for link in self.links.iter_mut().flatten() {
                link.on_change(self.state.for_links(), now.uptime, &news);
                self.stirred.insert(link.id());
            }
        }
        while let Some(id) = self.state.agenda.show_roots_on.pop() {
            let statements: Vec<_> = self.trust().telling_roots().cloned().collect();
            if let Some(Some(link)) = self.links.get_mut(id.0 as usize).filter(|_| !statements.is_empty()) {
                let news = News { statements, has_objections: true, ..News::default() };
                link.on_change(self.state.for_links(), now.uptime, &news);
                self.stirred.insert(id);
            }
        }
        self.state.queue_mints();
    }
}
