//! `issuer log`, and the table that `driftcast audit` prints too.

use std::collections::BTreeSet;
use std::io::{BufWriter, Write, stdout};
use std::path::PathBuf;

use anyhow::{Result, bail, ensure};
use clap::Args;
use driftcast_issuer::{AuditedLine, Fault, Issuer, Note, OwnLog, Proof, Trail};

use super::status::describe_lost_pages;
use super::{Reach, date, now, rollout};
use crate::files;

/// One lost page makes a fault of each of its classes.
const MAX_SHOWN_FAULTS: usize = 20;

#[derive(Debug, Args)]
pub struct LogArgs {
    #[command(flatten)]
    reach: Reach,

    /// Print one JSON object for each release, for programs
    #[arg(long)]
    json: bool,

    /// Write the whole log with its signatures to a file, for `driftcast audit`
    #[arg(long, value_name = "FILE")]
    export: Option<PathBuf>,

    /// End the alarm of a tampered log, with a signed line that has this note; an audit still fails
    #[arg(long, value_name = "TEXT")]
    acknowledge: Option<Note>,
}

impl LogArgs {
    pub fn run(self) -> Result<()> {
        if self.acknowledge.is_some() {
            self.reach.with_issuer(|issuer| {
                let faults = issuer.clone().with_note(self.acknowledge.clone()).acknowledge(now())?;
                eprintln!("faults acknowledged: {faults}");
                Ok(())
            })?;
        }
        self.reach.with_reader(|issuer| self.print(issuer))
    }

    fn print(&self, issuer: &Issuer) -> Result<()> {
        let mut log = issuer.log()?;
        log.failure.take().map_or(Ok(()), Err)?;
        describe_lost_pages(log.lost_pages).inspect(|warning| eprintln!("warning: {warning}"));
        let lines = &log.audit.lines;
        if let Some(path) = &self.export {
            ensure!(!log.is_unbegun, "this delegate's log has no line yet, so there is nothing to audit");
            files::write_export(path, Trail::MAGIC, |file| file.write_all(log.export().to_text().as_bytes()))?;
            writeln!(stdout(), "wrote {} lines to {}", lines.len(), path.display())?;
        } else if self.json {
            // Two machines that were apart may each have made the same repeat.
            let (releases, mut seen) = (lines.iter().filter(|line| line.kind.is_release()), BTreeSet::new());
            print_json(releases.filter(|it| seen.insert((&it.record.class, it.record.version, it.record.sha256))))?;
        } else {
            print_table(lines)?;
        }
        describe_tampering(&log).map_or(Ok(()), |alarm| bail!(alarm))?;
        ensure!(
            !log.has_pages_out_of_reach,
            "the log is not whole, so nothing shows whether lines were removed; read it again once the bucket is back"
        );
        Ok(())
    }
}

pub(super) fn describe_tampering(log: &OwnLog) -> Option<String> {
    let faults = list_faults(&Vec::from_iter(log.alarms()))?;
    Some(format!(
        "the log was tampered with or damaged:{faults}\nPublishing still works. Find out who can write to the issuer's \
         files, and end this alarm with `driftcast issuer log ISSUER --acknowledge TEXT`"
    ))
}

/// Each fault on a new line, or `None` if there is none.
pub(super) fn list_faults(faults: &[&Fault]) -> Option<String> {
    let shown = faults.iter().take(MAX_SHOWN_FAULTS).map(|fault| format!("\n  {fault}"));
    let more = (faults.len() > MAX_SHOWN_FAULTS).then(|| format!("\n  and {} more", faults.len() - MAX_SHOWN_FAULTS));
    (!faults.is_empty()).then(|| shown.chain(more).collect())
}

fn print_json<'a>(mut lines: impl Iterator<Item = &'a AuditedLine>) -> Result<()> {
    let mut out = stdout().lock();
    lines.try_for_each(|line| Ok(writeln!(out, "{}", serde_json::to_string(line)?)?))
}

pub(super) fn print_table(lines: &[AuditedLine]) -> Result<()> {
    let heads = ["LINE", "ISSUED", "KIND", "CLASS", "VERSION", "BYTES", "PATCH", "SHA256", "KEY", "MACHINE", ""];
    let rows = Vec::from_iter([heads.map(String::from)].into_iter().chain((1..).zip(lines).map(cells)));
    let width = |column: usize| rows.iter().map(|row| row[column].chars().count()).max().unwrap_or(0);
    // A forger chooses a machine's name, and must not make every row as long.
    let widths: [_; 11] = std::array::from_fn(|column| width(column).min(80));
    let mut out = BufWriter::new(stdout().lock());
    for row in &rows {
        let padded = row.iter().zip(widths).zip(heads).map(|((cell, width), head)| match head {
            "LINE" | "VERSION" | "BYTES" | "PATCH" => format!("{cell:>width$}  "),
            _ => format!("{cell:width$}  "),
        });
        writeln!(out, "{}", padded.collect::<String>().trim_end())?;
    }
    Ok(out.flush()?)
}

fn cells((number, AuditedLine { record, kind, note, approvers, proof }): (usize, &AuditedLine)) -> [String; 11] {
    let of_release = |cell: String| if kind.is_release() { cell } else { "-".into() };
    let remarks = [
        describe_proof(*proof).map(String::from),
        record.urgent.then(|| "urgent".into()),
        record.resigned.then(|| "re-signed".into()),
        record.retires.then(|| "retired".into()),
        record.rollout.as_ref().map(|staged| format!("stages {}", rollout::describe(staged))),
        (!approvers.is_empty()).then(|| format!("approved by {}", approvers.join(" and "))),
        note.as_ref().map(|note| format!("{:?}", note.as_str())),
    ];
    [
        number.to_string(),
        date(record.issued_unix_ms),
        kind.to_string(),
        of_release(record.class.shown().to_owned()),
        if kind.is_release() { record.version.to_string() } else { format!("epoch {}", record.version.epoch()) },
        of_release(record.bundle_bytes.to_string()),
        record.patch_bytes.map_or("-".into(), |bytes| bytes.to_string()),
        of_release(hex::encode(&record.sha256[..6])),
        record.key.as_deref().and_then(|key| key.get(..8)).unwrap_or("-").escape_debug().to_string(),
        record.machine.as_deref().unwrap_or("-").escape_debug().to_string(),
        Vec::from_iter(remarks.into_iter().flatten()).join(", "),
    ]
}

/// `None` for a line that is proven.
pub(super) fn describe_proof(proof: Proof) -> Option<&'static str> {
    Some(match proof {
        Proof::Proven => return None,
        Proof::BeforeUpgrade => "unproven (from before the upgrade)",
        Proof::EarlierProgram => "unproven (added since the upgrade, as by an earlier program)",
        Proof::RevokedKey => "unproven (its key was revoked before the line was known)",
        Proof::TwinRoot => "unproven (signed under a twin root)",
        Proof::Faulty => "FAULTY",
    })
}
