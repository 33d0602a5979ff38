//! Listening to the fleet after a boot, before anything is signed unasked.
//!
//! An issuer without a bucket cannot tell a boot from the restore of a whole-disk snapshot. Only a neighbour can show it
//! a release that it has forgotten. See `journal/restored-snapshots.md`.

use std::path::PathBuf;
use std::sync::Arc;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::Result;
use driftcast_core::node::Node;
use driftcast_issuer::{Feed, Heard, Issuer};
use driftcast_store::{Access, Disk, RealDisk};

use crate::daemon::Handle;

/// How long a neighbour gets to show its releases.
const HEARING: Duration = Duration::from_secs(5);
const LOOK_PERIOD: Duration = Duration::from_millis(250);
const TROUBLE: &str = "the daemon has had no neighbour since this machine booted, so it signs no heartbeat and no scheduled \
    release. If nothing was restored, run `driftcast issuer resume`";

/// Holds back the feed's heartbeats if the daemon last ran in another boot, and `can_hear` a neighbour.
pub(super) fn listen_first(feed: &Arc<Feed>, relay: Handle, can_hear: bool) -> Result<()> {
    if !can_hear || !is_new(feed.issuer()) {
        note(feed.issuer());
        return Ok(());
    }
    feed.set_listening(true);
    relay.tell_of_trouble("boot", Some(TROUBLE.into()));
    let feed = feed.clone();
    thread::Builder::new().name("boot".into()).spawn(move || {
        let look = |node: &mut Node, now| (Heard::of(node), node.status(now).links.iter().any(|it| it.neighbours > 0));
        let mut met = None;
        while is_new(feed.issuer()) {
            if let Ok((heard, has_neighbour)) = relay.with_node(look) {
                met = has_neighbour.then(|| met.unwrap_or_else(Instant::now));
                if met.is_some_and(|met| met.elapsed() >= HEARING) && feed.hear(&heard).is_ok() {
                    note(feed.issuer());
                    break;
                }
            }
            thread::sleep(LOOK_PERIOD);
        }
        feed.set_listening(false);
        relay.tell_of_trouble("boot", None);
    })?;
    Ok(())
}

/// Ends the listening for this boot. After a failure the next daemon only listens again.
pub(super) fn note(issuer: &Issuer) {
    if let Some(boot) = RealDisk.boot_id().filter(|_| issuer.shared_address().is_none()) {
        let _ = RealDisk.replace(&path(issuer), boot, Access::Public);
    }
}

fn is_new(issuer: &Issuer) -> bool {
    let noted = RealDisk.read_if_present(&path(issuer));
    issuer.shared_address().is_none() && noted.map_or(true, |noted| noted.is_some() && noted != RealDisk.boot_id())
}

fn path(issuer: &Issuer) -> PathBuf {
    issuer.paths().dir.join("heard-in-boot")
}
