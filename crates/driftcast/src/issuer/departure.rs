//! Waiting until a release that the shared store lacks has left this machine, which until then has its only copy.

use std::thread;
use std::time::{Duration, Instant};

use anyhow::Result;
use driftcast_core::Version;
use driftcast_core::node::Receipts;
use driftcast_issuer::{Issuer, Record};

use crate::daemon::control::{self, Request};

const LIMIT: Duration = Duration::from_secs(30);
/// As long as a request is tried again when the store is busy.
const RACE_LIMIT: Duration = Duration::from_secs(20);
const LOOK_PERIOD: Duration = Duration::from_millis(100);
const ANSWER_PATIENCE: Duration = Duration::from_secs(2);

/// The exit status for [`OnlyHere`]. A script must tell it from a refusal, since its next step is to carry the release.
pub(super) const ONLY_HERE_STATUS: u8 = 3;

/// A release is signed and saved, and nothing shows that it has left this machine.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub(super) struct OnlyHere(String);

/// Where a daemon could send a revocation, that gives up on a store in which it keeps losing its race.
pub(super) fn limit_races(issuer: &Issuer) -> Issuer {
    if control::is_listening(&issuer.paths().relay().data) {
        issuer.clone().with_race_limit(RACE_LIMIT)
    } else {
        issuer.clone()
    }
}

/// Succeeds once a neighbour of this machine's daemon shows the release. It does not wait if no answer is possible.
pub(super) fn wait_for_neighbour(issuer: &Issuer, record: &Record) -> Result<(), OnlyHere> {
    let Record { class, version, .. } = record;
    if issuer.is_unawaited() {
        eprintln!(
            "warning: the bucket's other machines do not wait for this one, so they go on confirming the old version until \
             they hear of this release. Stop their daemons, or bring it to their gateways"
        );
    }
    let (began, dir) = (Instant::now(), issuer.paths().dir.display());
    let cause = loop {
        let trouble = match ask(issuer) {
            Ok(Answer::Held(receipts)) if receipts.get(class).is_some_and(|held| stands_for(issuer, record, *held)) => {
                eprintln!("note: a neighbour has this release. The daemon copies it to the bucket once that is back");
                return Ok(());
            }
            Ok(Answer::NoDaemon) => break "nothing sends it, since `driftcast issuer run` is not running".into(),
            Ok(Answer::OneWay) => {
                break "`driftcast issuer run` has no two-way link, so nothing can show that it has left".into();
            }
            Ok(Answer::Held(_)) => "`driftcast issuer run` goes on sending it".into(),
            Err(error) => format!("`driftcast issuer run` cannot tell, so restart it ({error:#})"),
        };
        if began.elapsed() >= LIMIT {
            break format!("no neighbour has shown it in {} s; {trouble}", LIMIT.as_secs());
        }
        thread::sleep(LOOK_PERIOD);
    };
    Err(OnlyHere(format!(
        "version {version} of {class} is saved on this machine, but {cause}. Do not publish it again: carry it to a \
         gateway with `driftcast issuer export {dir} FILE --without-bucket` and `driftcast device import`. Keep this \
         directory until the bucket is back, when `driftcast issuer status` copies the release there"
    )))
}

enum Answer {
    NoDaemon,
    OneWay,
    Held(Receipts),
}

fn ask(issuer: &Issuer) -> Result<Answer> {
    Ok(match control::call(&issuer.paths().relay().data, Request::Receipts, ANSWER_PATIENCE)? {
        None => Answer::NoDaemon,
        Some(json) => serde_json::from_slice::<Option<Receipts>>(&json)?.map_or(Answer::OneWay, Answer::Held),
    })
}

/// Whether the version `held` is the record's, or one that the log has after it, as when it was signed again. A later
/// one that was only overheard may lack the change.
fn stands_for(issuer: &Issuer, record: &Record, held: Version) -> bool {
    let is_held = |logged: &Record| logged.class == record.class && logged.version == held;
    held == record.version || (held > record.version && issuer.history().is_ok_and(|log| log.iter().any(is_held)))
}
