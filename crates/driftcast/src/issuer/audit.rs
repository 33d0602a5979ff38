//! `driftcast audit`, which needs no issuer, key or network.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::{BufWriter, Write, stdout};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use clap::Args;
use driftcast_core::parcel::OpenParcel;
use driftcast_core::statement::Statement;
use driftcast_issuer::{Audit, AuditedLine, MAX_TRAIL_BYTES, Trail};
use driftcast_store::RealDisk;
use serde::Serialize;

use super::log::{describe_proof, list_faults, print_table};
use crate::files;
use crate::host::memory::{is_charged_unused, most_bytes};
use crate::host::sys::tune_allocator;

#[derive(Debug, Args)]
pub struct AuditArgs {
    /// What `driftcast issuer log --export` wrote, of 1 GB at most
    file: PathBuf,

    /// Any trust.json of the fleet, from a source that you trust
    #[arg(long, value_name = "FILE")]
    trust: PathBuf,

    /// What `driftcast device export` wrote before the log was exported, to find an end that was cut off; may be repeated
    #[arg(long, value_name = "FILE")]
    parcel: Vec<PathBuf>,

    /// Print JSON, for programs
    #[arg(long)]
    json: bool,
}

impl AuditArgs {
    pub fn run(self) -> Result<()> {
        tune_allocator();
        let (trust, mut carried) = (files::read_trust_file(&self.trust)?, Vec::new());
        for path in &self.parcel {
            carried.extend(read_parcel(path).with_context(|| format!("parcel {}", path.display()))?);
        }
        let trail = read_trail(&self.file).with_context(|| format!("exported log {}", self.file.display()))?;
        let mut audit = trail.audit(&trust, &carried)?;
        if self.parcel.is_empty() {
            audit.remarks.push("without --parcel, nothing shows whether the log's end was cut off".into());
        }
        if self.json { print_json(&audit) } else { print(&audit) }?;
        list_faults(&Vec::from_iter(&audit.faults)).map_or(Ok(()), |faults| bail!("the audit fails:{faults}"))
    }
}

fn read_trail(path: &Path) -> Result<Trail> {
    let text = files::read_large_text(path, MAX_TRAIL_BYTES)?;
    let stack_bytes = if is_charged_unused() { Trail::stacks_to_audit() } else { 0 };
    let [needed_mb, usable_mb] = [Trail::memory_to_audit(&text) + stack_bytes, most_bytes()].map(|it| it / 1_000_000);
    ensure!(needed_mb <= usable_mb, "its audit may need {needed_mb} MB of memory, and there are {usable_mb} MB to use");
    Ok(Trail::from_text(&text)?)
}

fn read_parcel(path: &Path) -> Result<Vec<Statement>> {
    Ok(OpenParcel::read(RealDisk::blob(File::open(path)?)?)?.statements)
}

fn print_json(Audit { lines, faults, remarks }: &Audit) -> Result<()> {
    #[derive(Serialize)]
    struct Json<'a> {
        passed: bool,
        faults: Vec<String>,
        remarks: &'a [String],
        lines: &'a [AuditedLine],
    }
    let (mut out, faults) = (BufWriter::new(stdout().lock()), Vec::from_iter(faults.iter().map(ToString::to_string)));
    serde_json::to_writer(&mut out, &Json { passed: faults.is_empty(), faults, remarks, lines })?;
    writeln!(out)?;
    Ok(out.flush()?)
}

fn print(Audit { lines, faults, remarks }: &Audit) -> Result<()> {
    print_table(lines)?;
    let (mut out, mut counts) = (stdout().lock(), BTreeMap::from([("proven", 0)]));
    remarks.iter().try_for_each(|remark| writeln!(out, "note: {remark}"))?;
    lines.iter().for_each(|line| *counts.entry(describe_proof(line.proof).unwrap_or("proven")).or_default() += 1);
    let counts = Vec::from_iter(counts.iter().map(|(proof, count)| format!("{count} {proof}"))).join(", ");
    if faults.is_empty() {
        writeln!(out, "the audit passes, with these lines: {counts}")?;
    }
    Ok(())
}
