//! `issuer run`: an ordinary relay that takes no class, fed from the issuer's store.

use std::sync::Arc;
use std::sync::mpsc::RecvTimeoutError;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::Result;
use clap::Args;
use driftcast_core::node::Node;
use driftcast_core::parcel::Parcel;
use driftcast_issuer::{Feed, Heard, IssuerError, relay_config};
use driftcast_store::{RealDisk, Store, locked};
use tracing::{info, warn};

use super::IssuerDir;
use super::standby::{Duty, StandbyArgs};
use super::status::{alarms, describe_losses, doubts, is_in_doubt, is_lost, is_suspect, note_lost};
use super::watchdog::Watchdog;
use crate::config::Rereader;
use crate::daemon::control;
use crate::daemon::{Clock, Handle, IssuerReport, Setup};
use crate::link::{Direction, LinkArgs, LinkSpec};
use crate::services::{ApiArgs, Served, hooks::HookArgs, refuse_changes};

/// Each look is one read of a small file.
const NEWS_PERIOD: Duration = Duration::from_millis(25);
/// Each look at a bucket is one conditional request, which is billed.
const SHARED_NEWS_PERIOD: Duration = Duration::from_millis(200);
/// A look that fails has checked every signature in the directory.
const TROUBLE_PERIOD: Duration = Duration::from_millis(500);
/// How often the relay is asked what it has heard, when no event says so. It tells of no heartbeat.
const LISTEN_PERIOD: Duration = Duration::from_secs(10);
/// How often the stores are checked for files that they have lost, which costs a bucket one listing for each class.
const MEND_PERIOD: Duration = Duration::from_secs(3600);
/// How long after the relay has refused a statement it is given everything again.
const REFUSAL_PERIOD: Duration = Duration::from_secs(10);
const HEARTBEAT_CHECK_PERIOD: Duration = Duration::from_secs(1);

#[derive(Debug, Args)]
pub struct RunArgs {
    #[command(flatten)]
    place: IssuerDir,

    #[command(flatten)]
    links: LinkArgs,

    #[command(flatten)]
    mirrors: crate::mirror::MirrorArgs,

    #[command(flatten)]
    api: ApiArgs,

    #[command(flatten)]
    standby: StandbyArgs,

    #[command(flatten)]
    lists: super::list::ListArgs,
}

impl RunArgs {
    pub fn run(self, rereader: Rereader) -> Result<()> {
        let issuer = self.place.open()?;
        // An outage of the store must not stop the relaying of what this machine has.
        let (paths, trust, links) =
            (issuer.paths().relay(), issuer.without_store().trust()?, self.links.specs(!self.mirrors.is_empty())?);
        super::note_home(&issuer);
        // It activates nothing, so its floor guards nothing. On a full disk it can run without one.
        let _ = Store::enrol(&RealDisk, &paths, &trust);
        let feed = Arc::new(Feed::new(issuer));
        let is_shared = feed.issuer().shared_address().is_some();
        let is_two_way = |links: &[LinkSpec]| links.iter().any(|link| link.direction == Direction::Both);
        let can_hear = is_two_way(&links);
        let setup = Setup { paths, trust, config: relay_config(), links };
        let mirrors = self.mirrors.open(&setup, feed.issuer().shared_address().as_deref())?;
        let lists = self.lists.open()?;
        let daemon = Served::open(setup, &self.api, HookArgs::default())?;

        // Each has a thread, so that a heartbeat's stamp never holds up a release. They end with the process:
        // whatever they are doing is safe to cut short.
        let mut clock = Clock::default();
        super::boot::listen_first(&feed, daemon.handle(), can_hear)?;
        if is_shared && can_hear {
            control::keep_receipts(&daemon.handle());
        }
        let period = if is_shared { SHARED_NEWS_PERIOD } else { NEWS_PERIOD };
        let relay = daemon.handle();
        supply("news", period, &feed, daemon.handle(), move |feed| {
            let news = feed.news_at_hand();
            tell_of_failure(&relay, "release", news.as_ref().err());
            news
        })?;
        if is_shared {
            supply("cached news", NEWS_PERIOD, &feed, daemon.handle(), |feed| Ok(feed.cached_news()))?;
        }
        let _duty = is_shared.then(|| Duty::start(feed.issuer().clone(), &self.standby)).transpose()?;
        mend(feed.clone())?;
        let (relay, mut watchdog) = (daemon.handle(), Watchdog::start(daemon.handle())?);
        supply("heartbeat", HEARTBEAT_CHECK_PERIOD, &feed, daemon.handle(), move |feed| {
            let nonce = || relay.with_node(|node, now| node.nonce_to_sign(now)).ok().flatten();
            let heartbeat = watchdog.watch(|| feed.answering_heartbeat(clock.now(), nonce));
            relay.tell_of_silent_machines(feed.silent().into_iter().map(|standby| standby.name).collect());
            // Between two tries nothing fails, and the trouble stands.
            match (feed.is_heartbeat_refused() || feed.is_key_unusable(), &heartbeat) {
                (true, Ok(_)) => {}
                (true, Err(error)) => tell_of_failure(&relay, "heartbeat", Some(error)),
                (false, _) => tell_of_failure(&relay, "heartbeat", None),
            }
            heartbeat
        })?;
        lists.start(feed.clone(), daemon.handle())?;
        listen(feed.clone(), daemon.handle())?;
        let readings = mirrors.start(&daemon.handle())?;
        // A bucket outlives a snapshot as a mirror does, and other machines' releases may reach a mirror before it.
        super::schedule::keep(feed, daemon.handle(), if is_shared { Vec::new() } else { readings })?;
        info!("{} is ready", self.place.issuer.display());
        daemon.run(|running| {
            let new: Self = rereader.read()?;
            refuse_changes([
                ("issuer", new.place.issuer == self.place.issuer),
                ("never-alone", new.standby == self.standby),
                ("write-api, its files or list-batch", new.lists == self.lists),
                ("api", new.api.api == self.api.api),
                ("mirror or serve", new.mirrors == self.mirrors),
            ])?;
            let links = new.links.specs(!new.mirrors.is_empty())?;
            locked(&running.tuner).change_links(links.clone())?;
            if is_shared && is_two_way(&links) {
                control::keep_receipts(&running.handle);
            }
            Ok(())
        })
    }
}

/// A full disk is left to `issuer status`, which finds that for itself, and knows whether a release is waiting.
fn tell_of_failure(relay: &Handle, what: &str, error: Option<&IssuerError>) {
    let trouble = error.filter(|error| !error.is_full_disk()).map(|error| {
        format!(
            "the daemon can send no new {what}: {error}. If its credentials or permissions have changed, restart it"
        )
    });
    relay.tell_of_trouble(what, trouble.as_deref().map(crate::cli::without_secrets));
}

/// Hands the relay whatever `next` yields, and logs each spell of trouble once.
fn supply(
    name: &'static str,
    period: Duration,
    feed: &Arc<Feed>,
    relay: Handle,
    mut next: impl FnMut(&Feed) -> Result<Option<Parcel>, IssuerError> + Send + 'static,
) -> Result<()> {
    let (feed, mut last_trouble, mut refused_at) = (feed.clone(), String::new(), None::<Instant>);
    thread::Builder::new().name(name.into()).spawn(move || {
        loop {
            if refused_at.take_if(|at| at.elapsed() >= REFUSAL_PERIOD).is_some() {
                feed.start_over();
            }
            let import = |parcel: Option<Parcel>| parcel.map(|parcel| relay.import(parcel)).transpose();
            let outcome = next(&feed).map_err(anyhow::Error::from).and_then(import);
            let pause = if outcome.is_ok() { period } else { period.max(TROUBLE_PERIOD) };
            match outcome {
                Ok(None) => {}
                Ok(Some(report)) => {
                    let trouble = report.refused.join("; ");
                    if !trouble.is_empty() {
                        refused_at.get_or_insert_with(Instant::now);
                        if trouble != last_trouble {
                            warn!("the relay has refused some {name}, and will be given it again: {trouble}");
                        }
                    }
                    last_trouble = trouble;
                }
                Err(error) => {
                    // The words of an outage change with every attempt.
                    let is_outage = matches!(error.downcast_ref(), Some(IssuerError::Unavailable { .. }));
                    let trouble = if is_outage { "outage".into() } else { error.to_string() };
                    if trouble != last_trouble {
                        warn!("no {name} can be sent for now: {error}");
                    }
                    last_trouble = trouble;
                }
            }
            thread::sleep(pause);
        }
    })?;
    Ok(())
}

/// Puts back what a store has lost, as to a lifecycle rule.
fn mend(feed: Arc<Feed>) -> Result<()> {
    thread::Builder::new().name("mend".into()).spawn(move || {
        loop {
            let losses = feed.issuer().mend();
            losses.iter().flat_map(|losses| describe_losses(feed.issuer(), losses)).for_each(|loss| warn!("{loss}"));
            // The other threads report an outage.
            thread::sleep(if losses.is_ok() { MEND_PERIOD } else { MEND_PERIOD / 60 });
        }
    })?;
    Ok(())
}

/// Tells the issuer what its relay learns, the operator each new doubt about a class, and the metrics how things stand.
fn listen(feed: Arc<Feed>, relay: Handle) -> Result<()> {
    let (events, mut told) = (relay.subscribe(), Vec::new());
    let mut report = IssuerReport::default();
    // Returns whether the issuer is waiting for a neighbour.
    let mut had_neighbour = false;
    let mut hear = move |feed: &Feed| -> Result<bool> {
        let look =
            |node: &mut Node, now| (Heard::of(node), node.status(now).links.iter().any(|link| link.neighbours > 0));
        let (heard, has_neighbour) = relay.with_node(look)?;
        let recorded = feed.hear(&heard);
        let status = feed.issuer().status();
        let is_writable = feed.issuer().check_disk().is_ok() && !feed.is_heartbeat_refused();
        report.store_ok = recorded.is_ok() && status.is_ok() && is_writable;
        let status = status.or_else(|_| feed.issuer().without_store().status());
        let mut status = status.inspect_err(|_| relay.tell_of_issuer(report))?;
        let recorded_alarms = alarms(&status);
        // A shared store takes what a full disk cannot, and its own failure is an alarm.
        if recorded.is_err() && feed.issuer().shared_address().is_none() {
            status = feed.issuer().status_with(&heard).unwrap_or(status);
        }
        report.unrecorded_alarm = alarms(&status).iter().any(|alarm| !recorded_alarms.contains(alarm));
        note_lost(&mut status, &feed.withheld());
        let classes = status.classes.iter();
        report = IssuerReport {
            store_ok: report.store_ok && !classes.clone().any(|class| is_lost(&status, class)),
            suspected_theft: classes.clone().any(is_suspect),
            conflicts: classes.clone().filter(|report| report.conflict.is_some()).count()
                + usize::from(status.has_twin_roots),
            classes_in_doubt: classes.filter(|report| is_in_doubt(report)).count(),
            ..report
        };
        relay.tell_of_issuer(report);
        let doubts = doubts(&status);
        doubts.iter().filter(|doubt| !told.contains(*doubt)).for_each(|doubt| warn!("{doubt}"));
        told = doubts;
        recorded?;
        // A neighbour that was there at the last look too has had time to pass on its roots.
        if std::mem::replace(&mut had_neighbour, has_neighbour) && status.is_unheard {
            feed.issuer().report_neighbour()?;
        }
        Ok(status.is_unheard)
    };
    thread::Builder::new().name("listen".into()).spawn(move || {
        let mut was_recorded = true;
        loop {
            let outcome = hear(&feed);
            if let (Err(error), true) = (&outcome, was_recorded) {
                warn!("what the relay heard is not recorded yet: {error}");
            }
            was_recorded = outcome.is_ok();
            let patience = if outcome.unwrap_or(true) { TROUBLE_PERIOD } else { LISTEN_PERIOD };
            // A timeout counts as a change, which retries a failure and notices damage in the relay's store.
            let due = Instant::now() + patience;
            let mut waits =
                std::iter::repeat_with(|| events.recv_timeout(due.saturating_duration_since(Instant::now())));
            let change = waits.find(|wait| wait.as_deref().map_or(true, Heard::changes_with));
            if let Some(Err(RecvTimeoutError::Disconnected)) = change {
                return;
            }
        }
    })?;
    Ok(())
}
