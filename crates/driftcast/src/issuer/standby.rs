//! This machine as a standby of a shared store: answering the others' calls, and `issuer dismiss`.

use std::sync::mpsc::{self, Receiver, RecvTimeoutError, Sender};
use std::thread;
use std::time::Duration;

use anyhow::Result;
use clap::Args;
use driftcast_issuer::{Issuer, RETRY_US};
use tracing::warn;

use super::{IssuerDir, held_keys, print_done};

/// A look sends no request.
const LOOK_PERIOD: Duration = Duration::from_millis(25);
/// How long a daemon that is stopping waits for the store.
const LEAVING_LIMIT: Duration = Duration::from_secs(5);

#[derive(Debug, Args, PartialEq)]
pub(super) struct StandbyArgs {
    /// Declare that this machine never signs without the bucket, so that the others do not wait for it
    // With it, heartbeats go on while this machine is down or cut off. It is off because the others would then confirm a
    // version that this machine may have revoked with `--without-bucket`. Turn it on for a machine on which nobody will
    // publish during an outage, such as one that only feeds a beam. `journal/roll-call.md` has the trade-off.
    #[arg(long)]
    pub never_alone: bool,
}

/// The thread that answers for a daemon. Dropping it takes the machine off the roll.
pub(super) struct Duty {
    stop: Sender<()>,
    has_left: Receiver<()>,
}

impl Duty {
    pub fn start(issuer: Issuer, args: &StandbyArgs) -> Result<Self> {
        let ((stop, stopped), (left, has_left), never_alone) = (mpsc::channel(), mpsc::channel(), args.never_alone);
        thread::Builder::new().name("standby".into()).spawn(move || {
            let (mut answerer, mut pause, mut has_failed) = (issuer.answerer(), Duration::ZERO, false);
            while stopped.recv_timeout(pause) == Err(RecvTimeoutError::Timeout) {
                let outcome = if never_alone { issuer.leave_roll() } else { answerer.answer() };
                if let (Err(error), false) = (&outcome, has_failed) {
                    warn!("the other machines may confirm nothing until this one has answered them: {error}");
                }
                has_failed = outcome.is_err();
                pause = match outcome {
                    Err(_) => Duration::from_micros(RETRY_US),
                    Ok(()) if never_alone => Duration::MAX,
                    Ok(()) => LOOK_PERIOD,
                };
            }
            if never_alone || issuer.leave_roll().is_ok() {
                let _ = left.send(());
            }
        })?;
        Ok(Self { stop, has_left })
    }
}

impl Drop for Duty {
    fn drop(&mut self) {
        let _ = self.stop.send(());
        if self.has_left.recv_timeout(LEAVING_LIMIT).is_err() {
            warn!(
                "the bucket could not be told that this machine has stopped, so the others confirm nothing until it \
                 runs again, or `driftcast issuer dismiss` names it"
            );
        }
    }
}

pub(super) fn has_heartbeat_key(issuer: &Issuer) -> bool {
    let trust = issuer.without_store().only_looking().trust();
    trust.is_ok_and(|trust| held_keys(issuer).iter().any(|key| key.public() == trust.root().heartbeat_key))
}

/// For a machine that has just got the heartbeat key and a bucket. Its daemon enlists it too, so a failure is no error.
pub(super) fn enlist(place: &IssuerDir) {
    if place.open().is_ok_and(|named| named.enlist().is_ok()) {
        eprintln!(
            "note: this machine may sign without the bucket, so other machines confirm nothing until `driftcast issuer \
             run` runs here, or `driftcast issuer dismiss` names it"
        );
    }
}

#[derive(Debug, Args)]
pub struct DismissArgs {
    #[command(flatten)]
    place: IssuerDir,

    /// The silent machine's id or name, as `status` shows them
    machine: String,
}

impl DismissArgs {
    pub fn run(self) -> Result<()> {
        let dismissed = self.place.open()?.dismiss(&self.machine)?;
        let lines = Vec::from_iter(dismissed.iter().map(|standby| format!("dismissed {standby}")));
        print_done("the machine is dismissed", &lines.join("\n"))?;
        eprintln!(
            "note: if it has published with --without-bucket since it last reached the bucket, publish that again, \
             with --urgent --overrule"
        );
        Ok(())
    }
}
