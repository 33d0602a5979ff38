//! What keeps this machine's `issuer run` from sending the newest decisions. Each such trouble fails `issuer status`.
//!
//! Any part of the daemon can report one, by [`crate::daemon::Handle::tell_of_trouble`].

use std::thread;
use std::time::{Duration, Instant};

use driftcast_core::statement::Holder;
use driftcast_issuer::Issuer;

use super::held_keys;
use crate::daemon::control::{self, Request};
use crate::daemon::{IssuerReport, Report};

const ANSWER_PATIENCE: Duration = Duration::from_secs(2);
/// A request that hung in an outage takes 10 s to fail, and only then does the daemon find that the store is back.
const RECOVERY: Duration = Duration::from_secs(15);
const LOOK_PERIOD: Duration = Duration::from_millis(200);

/// What the daemon says of itself. It is empty if no daemon runs, since releases may travel by parcel.
#[derive(Default)]
pub(super) struct Troubles {
    pub issuer: Option<IssuerReport>,
    /// Those that last until the operator acts.
    lasting: Vec<String>,
    /// Those of work that the daemon keeps trying, which may be over already.
    retried: Vec<String>,
    /// The same, for the work that needs the store.
    with_store: Vec<String>,
    pub mirrors: Vec<String>,
    /// What may leave the releases another way out.
    pub warnings: Vec<String>,
}

impl Troubles {
    pub fn ask(issuer: &Issuer) -> Self {
        let mut found = Self::ask_daemon(issuer);
        match (found.issuer.is_some(), issuer.shared_address().is_some()) {
            (true, false) => found.lasting.extend(lacks_heartbeat_key(issuer)),
            // A runner needs no such key.
            (false, true) => {}
            // Another machine may sign the heartbeats, or parcels may do without.
            _ => found.warnings.extend(lacks_heartbeat_key(issuer)),
        }
        found
    }

    fn ask_daemon(issuer: &Issuer) -> Self {
        match control::call(&issuer.paths().relay().data, Request::Status, ANSWER_PATIENCE) {
            Ok(answer) => answer.map_or_else(Self::default, |answer| Self::of(&answer)),
            Err(error) => {
                let silence =
                    format!("`driftcast issuer run` does not answer, so it may be sending nothing: {error:#}");
                Self { retried: vec![silence], ..Self::default() }
            }
        }
    }

    /// Gives the daemon the time to try again whatever has failed. What follows from a store that `is_out` is left out.
    pub fn confirmed(mut self, issuer: &Issuer, is_out: bool) -> Self {
        let relevant = |found| if is_out { Self { with_store: Vec::new(), ..found } } else { found };
        self = relevant(self);
        let began = Instant::now();
        while !(self.retried.is_empty() && self.with_store.is_empty()) && began.elapsed() < RECOVERY {
            thread::sleep(LOOK_PERIOD);
            Self { retried: self.retried, with_store: self.with_store, .. } = relevant(Self::ask_daemon(issuer));
        }
        self
    }

    /// A sentence for each.
    pub fn all(self) -> Vec<String> {
        [self.lasting, self.with_store, self.retried, self.mirrors].concat()
    }

    fn of(answer: &[u8]) -> Self {
        let Ok(report) = serde_json::from_slice::<Report>(answer) else { return Self::default() };
        let unrecorded = report.issuer.filter(|daemon| daemon.unrecorded_alarm).map(describe_unrecorded);
        let mut found = Self { issuer: report.issuer, lasting: Vec::from_iter(unrecorded), ..Self::default() };
        found.with_store = report.troubles;
        found.lasting.extend(report.refused_reload.map(|why| format!("the daemon keeps its old settings: {why}")));
        found.retried.extend(report.status.storage_trouble.map(|trouble| {
            format!("the daemon cannot keep its copy of a release, so devices may be waiting: {trouble}")
        }));
        for transport in report.transports.into_iter().filter(|transport| !transport.up) {
            let (name, Some(problem)) = (transport.name, transport.problem) else { continue };
            if name.starts_with(crate::mirror::NAME_START) {
                found.mirrors.push(format!("the {name} is not up to date: {problem}"));
            } else {
                found.warnings.push(format!("the link {name} is down: {problem}"));
            }
        }
        found
    }
}

/// A delegate has no heartbeat key, and the status says for itself if the release key is missing or the state unreadable.
fn lacks_heartbeat_key(issuer: &Issuer) -> Option<String> {
    let (trust, keys) = (issuer.without_store().only_looking().trust().ok()?, held_keys(issuer));
    let holds = |public| keys.iter().any(|key| key.public() == public);
    let is_issuer = trust.root().release_keys.iter().any(|listed| listed.holder == Holder::Issuer && holds(listed.key));
    (is_issuer && !holds(trust.root().heartbeat_key)).then(|| {
        format!(
            "{} has no intact heartbeat key of epoch {}, so this machine confirms no release; restore it, or run \
             `driftcast issuer rotate`",
            issuer.paths().keys().display(),
            trust.epoch()
        )
    })
}

fn describe_unrecorded(daemon: IssuerReport) -> String {
    let what = match daemon {
        IssuerReport { suspected_theft: true, .. } => "a suspected theft",
        IssuerReport { conflicts: 1.., .. } => "a conflict",
        _ => "trouble in the fleet",
    };
    format!(
        "the daemon has heard of {what}, and cannot record it. Make room on the disk, and run this again for the details"
    )
}
