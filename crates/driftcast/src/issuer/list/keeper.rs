//! The threads by which a daemon keeps one list: it records changes in groups, shares them, and signs them when due.
//!
//! Each kind of work has its own thread, so no acknowledgement waits for a stamp, no urgent change waits for a base, and
//! nothing waits long for a bucket that hangs. They end with the process, since all of their work is safe to cut short.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::sync::mpsc::{self, Receiver, Sender, SyncSender};
use std::sync::{Arc, Mutex};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::Result;
use driftcast_core::storage::{Key, Storage};
use driftcast_issuer::lists::{Backlog, Change, Doubt, List, ListRefusal, Pace, Pacer, Quotas, Round, Seen};
use driftcast_issuer::{Feed, IssuerError, Publication};
use driftcast_store::locked;
use tokio::sync::oneshot;
use tracing::{debug, info, warn};

use super::errand::{Errand, Ticket};
use super::is_outage;
use crate::daemon::{Clock, Handle};
use crate::issuer::now;

/// How long a request waits for the bucket before it goes on without.
const BUCKET_PATIENCE: Duration = Duration::from_secs(2);
/// A large change gets this much longer for each id, which allows for a line of 3 Mbit/s.
const PATIENCE_PER_ID: Duration = Duration::from_micros(100);
/// Each request to a bucket is billed, so under load the changes of this long share one.
const BUCKET_GAP: Duration = Duration::from_millis(20);
/// How often each round looks for work. The first bounds how late the daemon sees a command's change.
const URGENT_LOOK: Duration = Duration::from_millis(50);
const ROUTINE_LOOK: Duration = Duration::from_millis(500);
/// How often the log is tended, which costs a bucket one listing. The first bounds how long the changes of a machine
/// that has died go unseen. The second holds while changes come in, and during an outage.
const TEND_PERIOD: Duration = Duration::from_secs(5);
const BUSY_TEND_PERIOD: Duration = Duration::from_secs(1);
/// How long a round rests after it has failed.
const REST: Duration = Duration::from_secs(1);

/// What the keepers of one daemon share.
#[derive(Clone)]
pub(super) struct Site {
    pub feed: Arc<Feed>,
    pub relay: Handle,
    pub batch: Duration,
}

/// A change, the quota of its service, and where its outcome goes.
struct Request {
    change: Change,
    quota: usize,
    reply: oneshot::Sender<Result<Recorded, Arc<IssuerError>>>,
}

/// A change that is durable.
pub(super) struct Recorded {
    pub change: Change,
    /// A state that includes it.
    pub seen: Arc<Seen>,
    /// Whether the bucket lacks it.
    pub is_only_here: bool,
}

/// Changes that this machine has recorded, and that wait for their upload.
struct Group {
    requests: Vec<Request>,
    seen: Arc<Seen>,
    upload: Option<(Ticket, Instant)>,
}

pub(super) struct Keeper {
    pub list: List,
    site: Site,
    is_shared: bool,
    requests: Sender<Request>,
    wake_urgent: SyncSender<()>,
    uploads: Arc<Errand>,
    downloads: Arc<Errand>,
    is_bucket_out: AtomicBool,
    /// How many rounds are being signed without the bucket, and whether it may lack the release of one.
    rounds_alone: AtomicUsize,
    has_signed_alone: AtomicBool,
    is_busy: AtomicBool,
    /// Whether the list has been retired.
    pub is_closed: AtomicBool,
    /// Why each kind of work last failed.
    troubles: Mutex<BTreeMap<&'static str, String>>,
    /// The routine round's last backlog.
    outlook: Mutex<Backlog>,
}

impl Keeper {
    pub fn start(list: List, site: Site) -> Result<Arc<Self>> {
        let ((requests, queue), (groups, recorded)) = (mpsc::channel(), mpsc::channel());
        let (wake_urgent, wakes) = mpsc::sync_channel(1);
        let is_shared = site.feed.issuer().shared_address().is_some();
        let (uploads, downloads, is_bucket_out, is_busy, is_closed, troubles, outlook) = Default::default();
        let keeper = Arc::new(Self {
            list,
            site,
            is_shared,
            requests,
            wake_urgent,
            uploads,
            downloads,
            is_bucket_out,
            rounds_alone: 0.into(),
            has_signed_alone: false.into(),
            is_busy,
            is_closed,
            troubles,
            outlook,
        });
        keeper.spawn("list record", move |keeper| keeper.record_groups(&queue, &groups))?;
        keeper.spawn("list urgent", move |keeper| keeper.sign_rounds(Round::Urgent, Some(&wakes)))?;
        keeper.spawn("list base", |keeper| keeper.sign_rounds(Round::Routine, None))?;
        keeper.spawn("list tend", Self::tend)?;
        if is_shared {
            keeper.spawn("list answer", move |keeper| recorded.iter().for_each(|group| keeper.answer(group)))?;
            let [up, down] = [keeper.clone(), keeper.clone()];
            keeper.uploads.start("list upload", BUCKET_GAP, move || up.hand_over() && up.list.upload().is_ok())?;
            keeper.downloads.start("list download", BUCKET_GAP, move || down.list.download().is_ok())?;
        }
        Ok(keeper)
    }

    fn spawn(self: &Arc<Self>, name: &str, work: impl FnOnce(&Self) + Send + 'static) -> Result<()> {
        let keeper = self.clone();
        Ok(thread::Builder::new().name(name.into()).spawn(move || work(&keeper)).map(drop)?)
    }

    /// Returns once the change is durable. Beyond `quota`, an urgent one becomes bulk.
    pub async fn record(&self, change: Change, quota: usize) -> Result<Recorded> {
        let (reply, outcome) = oneshot::channel();
        self.requests.send(Request { change, quota, reply }).map_err(|_| anyhow::anyhow!("the daemon is stopping"))?;
        Ok(outcome.await??)
    }

    /// Takes in what has been acknowledged elsewhere, and returns whether that had to do without the bucket. It blocks.
    pub fn catch_up(&self) -> Result<bool> {
        let is_alone = self.is_shared && !self.await_bucket(&self.downloads, self.ask(&self.downloads, 0));
        if is_alone || !self.is_shared {
            self.list.refresh()?;
        }
        Ok(is_alone)
    }

    /// Why a change may not reach devices as soon as its pace says.
    pub fn warning(&self, change: &Change) -> Option<String> {
        let round = if change.order.pace == Pace::Urgent { Round::Urgent } else { Round::Routine };
        let mut outlook = locked(&self.outlook).clone();
        outlook.doubt = outlook.doubt.or(self.is_bucket_out.load(Ordering::Relaxed).then_some(Doubt::CutOff));
        // Another machine's release is often seen before its changes, which only looks like a loss.
        let doubt = outlook.holds_back(change).filter(|doubt| *doubt != Doubt::Lost);
        let is_unawaited = outlook.doubt == Some(Doubt::CutOff) && !outlook.is_awaited;
        let unawaited =
            "this machine is no standby, so the others confirm the list without the change until they have it";
        let trouble = || locked(&self.troubles).get(name_of(round)).cloned().or(is_unawaited.then(|| unawaited.into()));
        doubt.map(|doubt| format!("it waits, since {doubt}")).or_else(trouble)
    }

    /// Nothing is asked of a bucket that is out. [`Self::tend`] finds out when it is back.
    fn ask(&self, errand: &Errand, ids: usize) -> Option<(Ticket, Instant)> {
        let deadline = Instant::now() + BUCKET_PATIENCE + PATIENCE_PER_ID * ids as u32;
        (self.is_shared && !self.is_bucket_out.load(Ordering::Relaxed)).then(|| (errand.ask(), deadline))
    }

    fn await_bucket(&self, errand: &Errand, asked: Option<(Ticket, Instant)>) -> bool {
        let Some((ticket, deadline)) = asked else { return false };
        let has_answered = errand.wait(ticket, deadline);
        if !has_answered {
            self.note_outage(&"it has failed, or has not answered in time");
        }
        has_answered
    }

    fn note_outage(&self, cause: &dyn std::fmt::Display) {
        if !self.is_bucket_out.swap(true, Ordering::Relaxed) {
            warn!("the list {} goes on without the bucket: {cause}", self.list.name());
        }
    }

    /// A group is whatever has come in during the last one's sync.
    fn record_groups(&self, queue: &Receiver<Request>, groups: &Sender<Group>) {
        let mut quotas = Quotas::default();
        while let Ok(first) = queue.recv() {
            let (mut requests, now) = (Vec::from_iter([first].into_iter().chain(queue.try_iter())), now());
            quotas.apply(&self.list, requests.iter_mut().map(|it| (&mut it.change, it.quota)), now);
            let recorded = self.list.record(requests.iter().map(|request| &request.change), now);
            self.tell("record changes to", recorded.as_ref().err());
            let seen = match recorded.map_err(Arc::new) {
                Ok(seen) => seen.into(),
                Err(error) => {
                    requests.into_iter().for_each(|request| drop(request.reply.send(Err(error.clone()))));
                    continue;
                }
            };
            self.is_busy.store(true, Ordering::Relaxed);
            if requests.iter().any(|request| request.change.order.pace == Pace::Urgent) {
                let _ = self.wake_urgent.try_send(());
            }
            let upload = self.ask(&self.uploads, requests.iter().map(|request| request.change.ids.len()).sum());
            let group = Group { requests, seen, upload };
            if upload.is_some() { drop(groups.send(group)) } else { self.answer(group) }
        }
    }

    fn answer(&self, Group { requests, seen, upload }: Group) {
        let is_only_here = self.is_shared && !self.await_bucket(&self.uploads, upload);
        for Request { change, reply, .. } in requests {
            // A client that has gone has its change made all the same.
            let _ = reply.send(Ok(Recorded { change, seen: seen.clone(), is_only_here }));
        }
    }

    fn sign_rounds(&self, round: Round, wakes: Option<&Receiver<()>>) {
        let (mut pacer, mut clock) = (Pacer::new(round, self.site.batch.as_micros() as u64), Clock::default());
        let (mut lead, mut resting) = (None, None::<Instant>);
        loop {
            match wakes {
                Some(wakes) if wakes.recv_timeout(URGENT_LOOK).is_ok() => {}
                Some(_) => {
                    lead = lead.or_else(|| self.list.try_lead().ok()?);
                    let _ = self.list.refresh();
                }
                None => thread::sleep(ROUTINE_LOOK),
            }
            let Some(backlog) = self.backlog(round) else { continue };
            let is_resting = resting.is_some_and(|since| since.elapsed() < REST);
            // A daemon that has just started listens for a base which a restored issuer may have forgotten.
            let must_listen = round == Round::Routine && self.site.feed.is_listening();
            if backlog.is_empty() {
                self.tell(name_of(round), None);
            }
            if pacer.is_due(&backlog, clock.now()) && !is_resting && !must_listen {
                let signed = self.sign(round).map(|()| pacer.note_round());
                self.tell(name_of(round), signed.as_ref().err());
                resting = signed.is_err().then(Instant::now);
            }
        }
    }

    fn backlog(&self, round: Round) -> Option<Backlog> {
        let backlog = self.list.backlog(round, self.is_bucket_out.load(Ordering::Relaxed));
        let is_closed = matches!(backlog, Err(IssuerError::List(_, ListRefusal::Missing)));
        self.is_closed.store(is_closed, Ordering::Relaxed);
        let backlog =
            backlog.inspect_err(|error| self.tell(name_of(round), Some(error).filter(|_| !is_closed))).ok()?;
        if round == Round::Routine {
            locked(&self.outlook).clone_from(&backlog);
        }
        Some(backlog)
    }

    fn sign(&self, round: Round) -> Result<(), IssuerError> {
        // Signing would wait long for a bucket that hangs, and this finds that out sooner.
        let has_bucket = !self.is_shared || self.await_bucket(&self.uploads, self.ask(&self.uploads, 0));
        let made = match has_bucket.then(|| self.list.sign(round, &now)) {
            Some(Err(error)) if self.is_shared && is_outage(&error) => {
                self.note_outage(&error);
                self.sign_alone(round)
            }
            Some(made) => made,
            None => self.sign_alone(round),
        };
        for publication in made? {
            debug!("signed version {} of {}", publication.release.version, publication.release.class);
        }
        Ok(())
    }

    fn sign_alone(&self, round: Round) -> Result<Vec<Publication>, IssuerError> {
        self.rounds_alone.fetch_add(1, Ordering::SeqCst);
        let made = self.list.sign_alone(round, &now);
        self.has_signed_alone.store(true, Ordering::SeqCst);
        self.rounds_alone.fetch_sub(1, Ordering::SeqCst);
        made
    }

    /// Gives the bucket what was signed without it, unless it is out. A reply that says that the bucket has a change lets the
    /// machine be lost, and the others would then take such a release for a thief's.
    fn hand_over(&self) -> bool {
        while self.rounds_alone.load(Ordering::SeqCst) > 0 {
            thread::sleep(BUCKET_GAP);
        }
        let is_out = self.has_signed_alone.swap(false, Ordering::SeqCst)
            && self.site.feed.issuer().finish().is_err_and(|error| is_outage(&error));
        self.has_signed_alone.fetch_or(is_out, Ordering::SeqCst);
        !is_out
    }

    fn tend(&self) {
        let mut last = None::<Instant>;
        loop {
            let is_out = self.is_bucket_out.load(Ordering::Relaxed);
            let is_busy = self.is_busy.swap(false, Ordering::Relaxed) || is_out;
            if (is_busy || last.is_none_or(|last| last.elapsed() >= TEND_PERIOD))
                && !self.is_closed.load(Ordering::Relaxed)
            {
                if is_out && self.list.download().and_then(|()| self.list.upload()).is_ok() {
                    self.is_bucket_out.store(false, Ordering::Relaxed);
                    info!("the bucket has every change of the list {} again", self.list.name());
                }
                // The threads that send releases report an outage.
                self.tell("keep the copies of", self.list.tend().as_ref().err().filter(|error| !is_outage(error)));
                let _ = self.list.prepare(self.is_bucket_out.load(Ordering::Relaxed));
                last = Some(Instant::now());
            }
            // The relay may not have the payloads yet, and the next turn tries again.
            let _ = self.list.overhear(&|spec| self.site.relay.storage().read(&Key::Payload(spec.id), None).ok());
            if self.list.has_forgotten().unwrap_or(false) {
                self.recall();
            }
            thread::sleep(BUSY_TEND_PERIOD);
        }
    }

    /// The relay may not have the payloads yet, and the next call tries again.
    fn recall(&self) {
        match super::recall(self.site.feed.issuer(), &self.list) {
            Ok(0) => {}
            Ok(count) => info!("the list {} has got back {count} ids from the fleet", self.list.name()),
            Err(error) => debug!("the fleet's ids of the list {} cannot be had yet: {error:#}", self.list.name()),
        }
    }

    /// Logs each spell of trouble once, and has `issuer status` fail while it lasts.
    fn tell(&self, work: &'static str, error: Option<&IssuerError>) {
        let name = self.list.name();
        let trouble = error.map(|error| format!("the daemon cannot {work} the list {name}: {error}"));
        let trouble = trouble.as_deref().map(crate::cli::without_secrets);
        let old = match &trouble {
            Some(trouble) => locked(&self.troubles).insert(work, trouble.clone()),
            None => locked(&self.troubles).remove(work),
        };
        if old.is_some() != trouble.is_some() {
            trouble.iter().for_each(|trouble| warn!("{trouble}"));
        }
        if old != trouble {
            self.site.relay.tell_of_trouble(&format!("{work} {name}"), trouble);
        }
    }
}

fn name_of(round: Round) -> &'static str {
    if round == Round::Urgent { "sign the urgent changes of" } else { "sign the routine changes of" }
}
