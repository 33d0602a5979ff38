//! `issuer log` and `status`.

use std::io::{Write, stdout};
use std::time::Duration;

use anyhow::Result;
use clap::Args;
use driftcast_core::ClassName;
use driftcast_core::statement::RootBody;
use driftcast_issuer::{ClassReport, Issuer, Proposal, Standing, keys};
use driftcast_store::{Disk, RealDisk};

use super::{Place, can_publish};
use crate::daemon::Report;
use crate::daemon::control::{self, Request};

const RELAY_PATIENCE: Duration = Duration::from_secs(2);

#[derive(Debug, Args)]
pub struct LogArgs {
    #[command(flatten)]
    place: Place,

    /// Print one JSON object a line, for programs
    #[arg(long)]
    json: bool,
}

impl LogArgs {
    pub fn run(self) -> Result<()> {
        let (records, mut out) = (self.place.open()?.history()?, stdout().lock());
        if self.json {
            return records.iter().try_for_each(|record| Ok(writeln!(out, "{}", serde_json::to_string(record)?)?));
        }
        let width = records.iter().map(|record| record.class.as_str().len()).fold("CLASS".len(), usize::max);
        let mut row = |[issued, class, version, bytes, patch, sha256, notes]: [&str; 7]| {
            let line =
                format!("{issued:20}  {class:width$}  {version:>14}  {bytes:>9}  {patch:>8}  {sha256:12}  {notes}");
            writeln!(out, "{}", line.trim_end())
        };
        row(["ISSUED", "CLASS", "VERSION", "BYTES", "PATCH", "SHA256", ""])?;
        for record in &records {
            let notes = [record.urgent.then_some("urgent"), record.resigned.then_some("re-signed")];
            row([
                &date(record.issued_unix_ms),
                record.class.as_str(),
                &record.version.to_string(),
                &record.bundle_bytes.to_string(),
                &record.patch_bytes.map_or("-".into(), |bytes| bytes.to_string()),
                &hex::encode(&record.sha256[..6]),
                &notes.into_iter().flatten().collect::<Vec<_>>().join(", "),
            ])?;
        }
        Ok(())
    }
}

#[derive(Debug, Args)]
pub struct StatusArgs {
    #[command(flatten)]
    place: Place,

    /// Print JSON, for programs
    #[arg(long)]
    json: bool,
}

impl StatusArgs {
    pub fn run(self) -> Result<()> {
        let issuer = self.place.open()?;
        let (trust, classes, mut out) = (issuer.trust()?, issuer.classes()?, stdout().lock());
        if let Err(error) = issuer.finish() {
            eprintln!("warning: nothing can be signed for now: {error}");
        }
        if let Some(trouble) = relay_trouble(&issuer) {
            eprintln!("warning: the daemon cannot keep its copy of a release, so devices may be waiting: {trouble}");
        }
        key_warnings(&issuer, trust.root()).for_each(|warning| eprintln!("warning: {warning}"));
        if self.json {
            let json =
                serde_json::json!({"fleet": trust.fleet().to_string(), "epoch": trust.epoch(), "classes": classes});
            return Ok(writeln!(out, "{json}")?);
        }
        writeln!(out, "fleet {}\n{}", trust.fleet(), describe_root(trust.root()))?;
        classes.iter().try_for_each(|class| Ok(writeln!(out, "{}", describe_class(class))?))
    }
}

fn key_warnings(issuer: &Issuer, root: &RootBody) -> impl Iterator<Item = String> {
    let (dir, proposal) = (issuer.paths().keys(), issuer.paths().proposal());
    let files = RealDisk.walk(&dir).unwrap_or_default();
    let held: Vec<_> = files.iter().filter_map(|(path, _)| keys::read(&RealDisk, path).ok()).collect();
    let keyless = (!can_publish(root, &held)).then(|| {
        format!(
            "{} has no release key of epoch {}, so nothing can be published; restore it, or run `driftcast issuer rotate`",
            dir.display(),
            root.epoch
        )
    });
    let is_waiting = Proposal::read(&RealDisk, &proposal).is_ok_and(|next| next.body().epoch > root.epoch);
    let waiting = is_waiting.then(|| {
        format!("a rotation is unfinished: {} waits for `driftcast issuer sign` and `accept`", proposal.display())
    });
    keyless.into_iter().chain(waiting)
}

/// `None` also if no daemon answers.
fn relay_trouble(issuer: &Issuer) -> Option<String> {
    let answer = control::call(&issuer.paths().relay().data, Request::Status, RELAY_PATIENCE).ok()??;
    serde_json::from_slice::<Report>(&answer).ok()?.status.storage_trouble
}

/// A sentence for each class whose release here may not be the one that devices take.
pub(super) fn doubts(issuer: &Issuer) -> Result<Vec<String>> {
    Ok(issuer.classes()?.iter().filter(|report| report.standing != Standing::Current).map(describe_class).collect())
}

fn describe_class(report: &ClassReport) -> String {
    if let (Standing::Overtaken, Some(own)) = (report.standing, report.own_version) {
        return format!(
            "{} version {}: signed elsewhere, so devices refuse version {own}, the last published here. If a delegate \
             signed it, or this issuer before it lost state, publish the class again to replace it; if not, run \
             `driftcast issuer revoke`",
            report.class, report.version
        );
    }
    let standing = match report.standing {
        Standing::Current if report.vouched => "current",
        Standing::Current => "the last published here; its delegate may have published since",
        Standing::Behind => "this directory is older than its floor and lacks that version; publish the class again",
        Standing::Overtaken => {
            "signed elsewhere; unless by a delegate or by this issuer before it lost state, run `driftcast issuer revoke`"
        }
        Standing::Retired => {
            "signed with keys that a later root has replaced, so devices with that root refuse it; publish the class \
             again, after a rotation if the new keys are not here"
        }
        Standing::Unsent => {
            "signed, but not sent until the disk can record that; make room for the issuer and its floor"
        }
        Standing::Unknown => {
            "the floor was lost or the class delegated, so a later version may exist; publish the class again"
        }
    };
    format!("{} version {}: {standing}", report.class, report.version)
}

pub(super) fn describe_root(root: &RootBody) -> String {
    let RootBody { epoch, threshold, stamp_bits, .. } = root;
    let (issued, holders) = (date(root.issued.unix_ms()), root.root_keys.len());
    let mut lines = vec![format!(
        "epoch {epoch} of {issued}: {threshold} of {holders} root keys must sign; stamps of {stamp_bits} bits"
    )];
    lines.extend(root.root_keys.iter().map(|key| format!("  root       {}", hex::encode(key.0))));
    lines.extend(root.release_keys.iter().map(|listed| {
        let classes = if listed.classes.is_empty() { "all classes".into() } else { list(&listed.classes) };
        format!("  release    {}  {classes}", hex::encode(listed.key.0))
    }));
    lines.push(format!("  heartbeat  {}", hex::encode(root.heartbeat_key.0)));
    lines.join("\n")
}

pub(super) fn list(classes: &[ClassName]) -> String {
    classes.iter().map(ClassName::as_str).collect::<Vec<_>>().join(", ")
}

fn date(unix_ms: i64) -> String {
    let since =
        std::time::Duration::from_millis(unix_ms.clamp(0, driftcast_core::Timestamp(u64::MAX).unix_ms()) as u64);
    humantime::format_rfc3339_seconds(std::time::UNIX_EPOCH + since).to_string()
}
