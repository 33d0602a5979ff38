//! How other threads reach the node.

use std::collections::BTreeMap;
use std::sync::atomic::AtomicU64;
use std::sync::mpsc::{Receiver, RecvTimeoutError, Sender, channel};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use anyhow::{Result, anyhow};
use driftcast_core::lists::Answer;
use driftcast_core::node::{Coverage, Event, ImportReport, Node, RETRY_US, Status};
use driftcast_core::parcel::OpenParcel;
use driftcast_core::patch::list::Id;
use driftcast_core::payload::PayloadSpec;
use driftcast_core::secret::Secrets;
use driftcast_core::storage::Storage;
use driftcast_core::{ClassName, Now};
use driftcast_store::{Store, locked};

use super::lists::{Lists, Source};
use super::relay::{Backlog, Relay, Request};
use super::{HookRecord, IssuerReport, OpaFault, Report, Waker};
use crate::link::TransportReport;

/// The node's thread does no long work, so this long a silence means that it is stuck.
const ANSWER_LIMIT: Duration = Duration::from_secs(5);
/// Checking a parcel's signatures, or storing its bundles, on a slow device.
const PARCEL_LIMIT: Duration = Duration::from_secs(120);
/// Time for several tries at a file that the disk has refused.
const STORE_LIMIT: Duration = Duration::from_micros(5 * RETRY_US);
/// A mirror's writer reports after each short step, so this long a silence means that it has stalled.
const MIRROR_LIMIT: Duration = Duration::from_secs(30);

/// Reaches a running daemon from any thread.
#[derive(Clone)]
pub struct Handle {
    pub(super) caller: Caller,
    storage: Arc<Store>,
    lists: Arc<Lists>,
    mirrors: Arc<Mutex<BTreeMap<String, (TransportReport, Instant)>>>,
    issuer: Arc<Mutex<Option<IssuerReport>>>,
    troubles: Arc<Mutex<BTreeMap<String, String>>>,
    silent_machines: Arc<Mutex<Vec<String>>>,
    hooks: Arc<Mutex<Option<BTreeMap<ClassName, HookRecord>>>>,
    opa_faults: Arc<Mutex<Option<BTreeMap<ClassName, OpaFault>>>>,
}

/// The part of a [`Handle`] that does not keep the directory locked.
#[derive(Clone)]
pub(super) struct Caller {
    requests: Sender<Request>,
    waker: Waker,
}

impl Handle {
    pub(super) fn new(requests: Sender<Request>, waker: Waker, storage: Arc<Store>, news: Arc<AtomicU64>) -> Self {
        let caller = Caller { requests, waker };
        Self {
            caller,
            lists: Lists::new(storage.paths().clone(), news).into(),
            storage,
            mirrors: Arc::default(),
            issuer: Arc::default(),
            troubles: Arc::default(),
            silent_machines: Arc::default(),
            hooks: Arc::default(),
            opa_faults: Arc::default(),
        }
    }

    /// Runs `action` on the node's thread, between two frames. Fails if the daemon has stopped or
    /// is stuck, so it also serves as a probe of health.
    pub fn with_node<T: Send + 'static>(&self, action: impl FnOnce(&mut Node, Now) -> T + Send + 'static) -> Result<T> {
        self.caller.ask(ANSWER_LIMIT, |relay, now| action(&mut relay.node, now))
    }

    /// What `device status` shows. Unlike the command, it does not hash the active bundles.
    pub fn report(&self) -> Result<Report> {
        let mut report = self.caller.ask(ANSWER_LIMIT, |relay, now| relay.report(now))?;
        report.transports.extend(locked(&self.mirrors).values().map(|(told, at)| match at.elapsed() {
            silence if silence < MIRROR_LIMIT => told.clone(),
            silence => {
                let problem = Some(format!("its disk or bucket has held the writer up for {} s", silence.as_secs()));
                TransportReport { up: false, problem, ..told.clone() }
            }
        }));
        let (issuer, hooks) = (*locked(&self.issuer), locked(&self.hooks).clone());
        let opa_faults = locked(&self.opa_faults).clone();
        let (storage_used_bytes, floor_trouble) = (self.storage.usage().used_bytes, self.storage.floor_trouble());
        let troubles = locked(&self.troubles).values().cloned().collect();
        let silent_machines = locked(&self.silent_machines).clone();
        Ok(Report { storage_used_bytes, floor_trouble, issuer, troubles, silent_machines, hooks, opa_faults, ..report })
    }

    /// Whether `id` is in `list`. With `max_age`, no id is clear unless the issuer has confirmed the list within that time.
    ///
    /// It takes microseconds, from any number of threads. The first call reads the list through, as does the first after
    /// the issuer has written it afresh. A call waits up to a quarter of a second for an urgent change that is just arriving.
    pub fn look_up(&self, list: &ClassName, id: &Id, max_age: Option<Duration>) -> Answer {
        self.lists.look_up(self, list, id, max_age)
    }

    /// How many devices have each recent release. `None` unless [`Node::start_counting`] has been called.
    pub fn coverage(&self) -> Result<Option<Coverage>> {
        self.caller.ask(ANSWER_LIMIT, |relay, now| relay.coverage(now))
    }

    /// See [`Link::sound_peers`](crate::link::Link::sound_peers).
    pub(crate) fn sound_peers(&self) -> Result<Option<bool>> {
        self.caller.ask(ANSWER_LIMIT, Relay::sound_peers)
    }

    pub(crate) fn backlog(&self) -> Result<Backlog> {
        self.caller.ask(ANSWER_LIMIT, Relay::backlog)
    }

    /// Has the node count, from before its first frame.
    pub(crate) fn start_counting(&self) {
        self.caller.tell(|relay, now| relay.node.start_counting(now));
    }

    /// Sets what reports say of these hooks from now on.
    pub(crate) fn tell_of_hooks(&self, records: impl IntoIterator<Item = (ClassName, HookRecord)>) {
        locked(&self.hooks).get_or_insert_default().extend(records);
    }

    /// As [`Self::tell_of_hooks`], and reports say nothing of any others.
    pub(crate) fn tell_of_all_hooks(&self, records: BTreeMap<ClassName, HookRecord>) {
        *locked(&self.hooks) = Some(records);
    }

    /// Sets what reports say of the last reload.
    pub(crate) fn tell_of_reload(&self, refusal: Option<String>) {
        self.caller.tell(|relay, _| relay.refused_reload = refusal);
    }

    /// Sets what reports say of OPA from now on.
    pub(crate) fn tell_of_opa(&self, classes: BTreeMap<ClassName, OpaFault>) {
        *locked(&self.opa_faults) = Some(classes);
    }

    /// Sets what reports say of a mirror that the daemon keeps.
    pub(crate) fn tell_of_mirror(&self, report: TransportReport) {
        locked(&self.mirrors).insert(report.name.clone(), (report, Instant::now()));
    }

    /// See [`Node::doubt_payload`].
    pub(crate) fn doubt_payload(&self, spec: PayloadSpec) {
        self.caller.tell(move |relay, now| relay.node.doubt_payload(now, spec));
    }

    pub(crate) fn storage(&self) -> Arc<Store> {
        self.storage.clone()
    }

    /// Sets or ends the trouble of one `part` of the daemon, as a whole sentence. It fails `issuer status` while it lasts.
    pub fn tell_of_trouble(&self, part: &str, trouble: Option<String>) {
        match trouble {
            Some(trouble) => locked(&self.troubles).insert(part.into(), trouble),
            None => locked(&self.troubles).remove(part),
        };
    }

    /// Sets the machines that reports name as holding up the issuer's heartbeat.
    pub fn tell_of_silent_machines(&self, names: Vec<String>) {
        *locked(&self.silent_machines) = names;
    }

    /// Sets what reports say of the issuer from now on.
    pub fn tell_of_issuer(&self, report: IssuerReport) {
        *locked(&self.issuer) = Some(report);
    }

    /// Checks a parcel and takes in what is genuine and new. [`Self::wait_until_idle`] then waits
    /// for it to be saved and activated.
    pub fn import(&self, parcel: impl Into<OpenParcel>) -> Result<ImportReport> {
        let parcel = parcel.into();
        self.caller.ask(PARCEL_LIMIT, |relay, now| relay.node.import(now, parcel))
    }

    /// As [`Self::import`], and waits until all that came of it is on the disk.
    pub(crate) fn import_and_save(&self, parcel: OpenParcel) -> Result<ImportReport> {
        let report = self.import(parcel)?;
        self.wait_until_idle();
        self.with_node(|node, now| node.flush(now))?;
        self.wait_until_idle();
        Ok(report)
    }

    /// Everything that the node could pass on. The payloads are hashed on the caller's thread. It waits for
    /// up to ten seconds for those that have arrived and are not stored yet, since links already pass them on.
    pub fn export(&self) -> Result<OpenParcel> {
        let began = Instant::now();
        let export = loop {
            let export = self.with_node(|node, _| node.export())?;
            if !export.awaits_store() || began.elapsed() >= STORE_LIMIT {
                break export;
            }
            std::thread::sleep(STORE_LIMIT / 100);
        };
        let (listed, parcel) = (export.payloads().to_vec(), export.open(&*self.storage));
        let is_left_out = |spec: &PayloadSpec| !parcel.payloads.iter().any(|payload| spec.matches(&payload.sha256));
        listed.into_iter().filter(is_left_out).for_each(|spec| self.doubt_payload(spec));
        Ok(parcel)
    }

    /// Waits until the node has no job under way. One that serves without a pause may never get
    /// there, so this gives up quietly after two minutes.
    pub fn wait_until_idle(&self) {
        let (told, idle) = channel();
        self.caller.tell(|relay, _| relay.awaiting_idle.push(told));
        let _ = idle.recv_timeout(PARCEL_LIMIT);
    }

    /// Every event from now on. The channel closes when the daemon begins to stop.
    pub fn subscribe(&self) -> Receiver<Arc<Event>> {
        let (subscriber, events) = channel();
        self.caller.tell(|relay, _| relay.subscribers.push(subscriber));
        events
    }

    pub(super) fn store(&self) -> &Store {
        &self.storage
    }

    /// See [`Store::lock_data`].
    pub fn lock_data(&self) -> Result<()> {
        Ok(self.storage.lock_data()?)
    }

    /// Has the node hash its active bundles, and withdraw any that are damaged.
    pub fn scrub(&self) {
        self.caller.tell(|relay, now| relay.node.scrub(now));
    }

    /// Has [`super::Daemon::run`] save what it has fetched, and return.
    pub fn stop(&self) {
        self.caller.waker.ask_to_stop();
    }
}

impl Source for Handle {
    fn status(&self) -> Result<Status> {
        self.with_node(|node, now| node.status(now))
    }

    fn secrets(&self) -> Secrets {
        self.storage.secrets()
    }

    fn report_damage(&self) {
        self.scrub();
    }
}

impl Caller {
    pub fn tell(&self, action: impl FnOnce(&mut Relay, Now) + Send + 'static) {
        // If the daemon has stopped the action is dropped, which closes any channel that it holds.
        let _ = self.requests.send(Box::new(action));
        self.waker.wake();
    }

    pub fn ask<T: Send + 'static>(
        &self,
        limit: Duration,
        action: impl FnOnce(&mut Relay, Now) -> T + Send + 'static,
    ) -> Result<T> {
        let (answer, answered) = channel();
        self.tell(move |relay, now| drop(answer.send(action(relay, now))));
        answered.recv_timeout(limit).map_err(|error| match error {
            RecvTimeoutError::Timeout => anyhow!("the daemon has not answered for {} s", limit.as_secs()),
            RecvTimeoutError::Disconnected => anyhow!("the daemon has stopped"),
        })
    }
}
