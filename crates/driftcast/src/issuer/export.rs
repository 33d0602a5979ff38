//! `issuer export`.

use std::collections::BTreeSet;
use std::io::{Write, stdout};
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, ensure};
use clap::Args;
use driftcast_core::node::Node;
use driftcast_core::parcel::Parcel;
use driftcast_core::statement::{Release, Statement, Trust};
use driftcast_core::{Version, sha256};
use driftcast_issuer::{Export, Issuer, IssuerError, Standing, Status, relay_config};
use driftcast_store::{RealDisk, Store, settle};

use super::{Reach, list, now, status};
use crate::daemon::Clock;
use crate::daemon::control::{self, Request};
use crate::files;

/// A relay that is paused does not answer a small request either, and that shows much sooner.
const STATUS_PATIENCE: Duration = Duration::from_secs(10);
const EXPORT_PATIENCE: Duration = Duration::from_secs(100);

#[derive(Debug, Args)]
pub struct ExportArgs {
    #[command(flatten)]
    reach: Reach,

    /// The file to write
    parcel: PathBuf,
}

impl ExportArgs {
    pub fn run(self) -> Result<()> {
        self.reach.with_reader(|issuer| self.export(issuer))
    }

    fn export(&self, issuer: &Issuer) -> Result<()> {
        if !super::lacks_spare(issuer) {
            super::schedule::sign_due(issuer);
            super::list::sign_all(issuer);
        }
        let (Export { mut parcel, mut lacking }, status) = (issuer.export_with_gaps()?, issuer.status()?);
        add_delegated(issuer, &status, &mut parcel);
        match (!super::lacks_spare(issuer)).then(|| heartbeats(issuer)) {
            // An issuer without its spare can vouch for nothing.
            None | Some(Err(IssuerError::NothingToConfirm)) => {}
            Some(Ok(heartbeats)) => parcel.statements.extend(heartbeats),
            // Signing one takes a write, and a revocation must get out without that.
            Some(Err(error)) => eprintln!("warning: the file has no heartbeat, so it confirms no release: {error}"),
        }
        status::warn(issuer)?;
        warn_of_unheard(issuer, &status);
        let (bytes, path) = (parcel.to_bytes(), self.parcel.display());
        let len = bytes.len();
        files::write_parcel(&self.parcel, bytes)?;
        writeln!(stdout(), "wrote {len} bytes to {path}")?;
        // The warnings above have named these.
        lacking.retain(|class| !status.classes.iter().any(|it| it.class == *class && it.standing == Standing::Behind));
        let classes = list(&lacking);
        if self.reach.without_store && issuer.shared_address().is_some() && !lacking.is_empty() {
            eprintln!("warning: the file lacks {classes}, of which this machine has no copy");
            return Ok(());
        }
        ensure!(lacking.is_empty(), "the file lacks {classes}, whose payloads are damaged or lost; publish each again");
        let lost = status.classes.iter().filter(|report| !status.is_cut_off && status::is_lost(&status, report));
        let lost = Vec::from_iter(lost.map(|report| report.class.clone()));
        ensure!(
            lost.is_empty(),
            "the file lacks {}, whose newest releases this issuer has lost. It still brings the other classes",
            list(&lost)
        );
        Ok(())
    }
}

/// The issuer's heartbeat, or on a delegate's machine its own.
fn heartbeats(issuer: &Issuer) -> Result<Vec<Statement>, IssuerError> {
    let now = now();
    match issuer.heartbeat(now) {
        Err(IssuerError::NoKey { .. }) => issuer.delegates_heartbeats(now),
        own => Ok(vec![own?]),
    }
}

/// Names the delegated classes of which the issuer knows no release. Nobody expects those in a delegate's parcel.
fn warn_of_unheard(issuer: &Issuer, status: &Status) {
    let (listed, held) = (&status.trust.root().release_keys, super::held_keys(issuer));
    let delegates = || listed.iter().filter(|listed| listed.is_delegated());
    if delegates().any(|delegate| held.iter().any(|key| key.public() == delegate.key)) {
        return;
    }
    let delegated = BTreeSet::from_iter(delegates().flat_map(|delegate| &delegate.classes));
    for class in delegated.into_iter().filter(|class| status.classes.iter().all(|report| report.class != **class)) {
        eprintln!(
            "warning: the file lacks {class}, of which this issuer has heard no release. Bring its delegate's parcel too"
        );
    }
}

/// Adds the releases of other keys, which only the issuer's relay holds.
fn add_delegated(issuer: &Issuer, status: &Status, parcel: &mut Parcel) {
    let delegated: Vec<_> = status.classes.iter().filter(|report| report.standing == Standing::Delegated).collect();
    if delegated.is_empty() {
        return;
    }
    let held = match relayed(issuer, &status.trust) {
        Ok(held) => held,
        Err(error) => {
            return eprintln!("warning: the file lacks the delegated classes, which the relay holds: {error:#}");
        }
    };
    let releases: Vec<_> = held.statements.iter().filter_map(|held| status.trust.verify_release(held).ok()).collect();
    let payloads: Vec<_> = held.payloads.iter().map(|payload| (sha256(&payload.bytes), payload)).collect();
    let payloads_of = |release: &Release| {
        let found = release.all_payloads().filter_map(|spec| payloads.iter().find(|(hash, _)| spec.matches(hash)));
        Vec::from_iter(found.map(|(_, payload)| *payload))
    };
    for report in delegated {
        let of_class = || releases.iter().filter(|release| release.class == report.class);
        let release = of_class().find(|release| release.version >= report.version);
        if release.is_none_or(|release| payloads_of(release).len() < release.all_payloads().count()) {
            eprintln!(
                "warning: the file lacks the bundle of {}, which another key publishes and no daemon has fetched here",
                report.class
            );
        }
        // A device's check may reject the newest release, so the relay's earlier ways to its revocation go too.
        let is_shortcut = |it: &&Release| {
            release.is_some_and(|newest| it.version < newest.version && it.urgent == newest.urgent)
                && it.urgent != Version::NONE
                && status.trust.upholds(it)
        };
        for release in release.into_iter().chain(of_class().filter(is_shortcut)) {
            parcel.statements.push(release.statement().clone());
            for payload in payloads_of(release) {
                parcel.payloads.extend((!parcel.payloads.contains(payload)).then(|| payload.clone()));
            }
        }
    }
}

/// All that the relay holds, whether or not it runs.
pub(super) fn relayed(issuer: &Issuer, trust: &Trust) -> Result<Parcel> {
    crate::daemon::contention::outwait_lock(|| read_relay(issuer, trust))
}

fn read_relay(issuer: &Issuer, trust: &Trust) -> Result<Parcel> {
    let (paths, config, now) = (issuer.paths().relay(), relay_config(), Clock::default().now());
    control::call(&paths.data, Request::Status, STATUS_PATIENCE)?;
    if let Some(bytes) = control::call(&paths.data, Request::Export, EXPORT_PATIENCE)? {
        return Ok(Parcel::from_bytes(&bytes)?);
    }
    if !paths.data.exists() {
        return Ok(Parcel::default());
    }
    let (store, recovered) = Store::open(Arc::new(RealDisk), &paths, trust, config.storage_cap_bytes)?;
    let mut node = Node::restore(config, recovered, getrandom::u64()?, now);
    settle(&mut node, &store, now);
    Ok(node.export().open(&store).load()?)
}
