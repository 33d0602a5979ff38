//! `issuer run`: an ordinary relay that takes no class, fed from the issuer's directory.

use std::sync::Arc;
use std::sync::mpsc::RecvTimeoutError;
use std::thread;
use std::time::Duration;

use anyhow::Result;
use clap::Args;
use driftcast_core::parcel::Parcel;
use driftcast_issuer::{Feed, HEARTBEAT_PERIOD_US, Heard, Issuer, IssuerError, RETRY_US, relay_config};
use driftcast_store::{RealDisk, Store};
use tracing::{info, warn};

use super::Place;
use super::report::doubts;
use crate::daemon::{Clock, Handle, Setup};
use crate::link::LinkArgs;
use crate::services::{ApiArgs, Served, hooks::HookArgs};

/// Each look is one read of a small file.
const NEWS_PERIOD: Duration = Duration::from_millis(25);
/// A look that fails has checked every signature in the directory.
const TROUBLE_PERIOD: Duration = Duration::from_millis(500);
const HEARTBEAT_CHECK_PERIOD: Duration = Duration::from_secs(1);

#[derive(Debug, Args)]
pub struct RunArgs {
    #[command(flatten)]
    place: Place,

    #[command(flatten)]
    links: LinkArgs,

    #[command(flatten)]
    api: ApiArgs,
}

impl RunArgs {
    pub fn run(self) -> Result<()> {
        let issuer = self.place.open()?;
        let (paths, trust, links) = (issuer.paths().relay(), issuer.trust()?, self.links.specs()?);
        // It activates nothing, so its floor guards nothing. On a full disk it can run without one.
        let _ = Store::enrol(&RealDisk, &paths, &trust);
        let setup = Setup { paths, trust, config: relay_config(), links };
        let daemon = Served::open(setup, &self.api, HookArgs::default())?;

        // Each has a thread, so that a heartbeat's stamp never holds up a release. They end with the process:
        // whatever they are doing is safe to cut short.
        let (feed, mut clock) = (Arc::new(Feed::new(issuer)), Clock::default());
        supply("news", NEWS_PERIOD, &feed, daemon.handle(), Feed::news)?;
        supply("heartbeat", HEARTBEAT_CHECK_PERIOD, &feed, daemon.handle(), move |feed| feed.heartbeat(clock.now()))?;
        listen(feed, daemon.handle())?;
        info!("{} is ready", self.place.issuer.display());
        daemon.run()
    }
}

/// Hands the relay whatever `next` yields, and logs each spell of trouble once.
fn supply(
    name: &'static str,
    period: Duration,
    feed: &Arc<Feed>,
    relay: Handle,
    mut next: impl FnMut(&Feed) -> Result<Option<Parcel>, IssuerError> + Send + 'static,
) -> Result<()> {
    let (feed, mut last_trouble) = (feed.clone(), String::new());
    thread::Builder::new().name(name.into()).spawn(move || {
        loop {
            let import = |parcel: Option<Parcel>| parcel.map(|parcel| relay.import(parcel)).transpose();
            let outcome = next(&feed).map_err(anyhow::Error::from).and_then(import);
            let pause = if outcome.is_ok() { period } else { period.max(TROUBLE_PERIOD) };
            match outcome {
                Ok(None) => {}
                Ok(Some(_)) => last_trouble.clear(),
                Err(error) if error.to_string() == last_trouble => {}
                Err(error) => {
                    warn!("no {name} can be sent for now: {error}");
                    last_trouble = error.to_string();
                }
            }
            thread::sleep(pause);
        }
    })?;
    Ok(())
}

/// Tells the issuer what its relay learns, and the operator each new doubt about a class.
fn listen(feed: Arc<Feed>, relay: Handle) -> Result<()> {
    let events = relay.subscribe();
    let mut told = Vec::new();
    let mut tell = move |issuer: &Issuer| -> Result<()> {
        let doubts = doubts(issuer)?;
        doubts.iter().filter(|doubt| !told.contains(*doubt)).for_each(|doubt| warn!("{doubt}"));
        told = doubts;
        Ok(())
    };
    tell(feed.issuer())?;
    let mut hear = move |feed: &Feed| -> Result<()> {
        feed.hear(&relay.with_node(|node, _| Heard::of(node))?)?;
        tell(feed.issuer())
    };
    thread::Builder::new().name("listen".into()).spawn(move || {
        let mut was_recorded = true;
        loop {
            let outcome = hear(&feed);
            if let (Err(error), true) = (&outcome, was_recorded) {
                warn!("what the relay heard is not recorded yet: {error}");
            }
            was_recorded = outcome.is_ok();
            let patience = Duration::from_micros(if was_recorded { HEARTBEAT_PERIOD_US } else { RETRY_US });
            // A timeout counts as a change, which retries a failure and notices damage in the relay's store.
            let mut waits = std::iter::repeat_with(|| events.recv_timeout(patience));
            let change = waits.find(|wait| wait.as_deref().map_or(true, Heard::changes_with));
            if let Some(Err(RecvTimeoutError::Disconnected)) = change {
                return;
            }
        }
    })?;
    Ok(())
}
