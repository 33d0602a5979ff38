//! Waiting until a release that the shared store lacks has left this machine, which until then has its only copy.

use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Result, bail};
use driftcast_core::Version;
use driftcast_core::node::Receipts;
use driftcast_issuer::{Issuer, Record};

use crate::daemon::control::{self, Request};

const LIMIT: Duration = Duration::from_secs(30);
const LOOK_PERIOD: Duration = Duration::from_millis(100);
const ANSWER_PATIENCE: Duration = Duration::from_secs(2);

/// Fails if this machine's daemon could hear a neighbour, and none shows the release in time. Where no answer is
/// possible, carrying the release is the operator's next step in any case, and a failure would only stop their script.
pub(super) fn wait_for_neighbour(issuer: &Issuer, record: &Record) -> Result<()> {
    let Record { class, version, .. } = record;
    let (began, dir) = (Instant::now(), issuer.paths().dir.display());
    let export = format!(
        "carry it to a gateway with `driftcast issuer export {dir} FILE --without-store` and `driftcast device import`"
    );
    let mut answer = ask(issuer);
    match answer {
        Ok(Answer::NoDaemon) => {
            eprintln!(
                "warning: only this machine has this release, and nothing sends it. Start `driftcast issuer run`, or \
                 {export}. Once the store is back, `driftcast issuer status` copies it there"
            );
            return Ok(());
        }
        Ok(Answer::OneWay) => {
            eprintln!(
                "warning: `driftcast issuer run` has no two-way link, so nothing can show that this release has left \
                 this machine. To be sure, {export}"
            );
            return Ok(());
        }
        _ => {}
    }
    loop {
        let trouble = match answer {
            Ok(Answer::Held(receipts)) if receipts.get(class).is_some_and(|held| stands_for(issuer, record, *held)) => {
                eprintln!("note: a neighbour has this release. The daemon copies it to the store once that is back");
                return Ok(());
            }
            Ok(Answer::NoDaemon) => "`driftcast issuer run` has stopped".into(),
            Ok(_) => "`driftcast issuer run` goes on sending it".into(),
            Err(error) => format!("`driftcast issuer run` cannot tell, so restart it ({error:#})"),
        };
        if began.elapsed() >= LIMIT {
            bail!(
                "version {version} of {class} is saved on this machine, but no neighbour has shown it in {} s; \
                 {trouble}. Do not publish it again: {export}",
                LIMIT.as_secs()
            );
        }
        thread::sleep(LOOK_PERIOD);
        answer = ask(issuer);
    }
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
