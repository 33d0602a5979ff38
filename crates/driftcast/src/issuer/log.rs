//! `issuer log`.

use std::io::{Write, stdout};

use anyhow::Result;
use clap::Args;
use driftcast_issuer::Issuer;

use super::status::describe_lost_pages;
use super::{Reach, date};

#[derive(Debug, Args)]
pub struct LogArgs {
    #[command(flatten)]
    reach: Reach,

    /// Print one JSON object a line, for programs
    #[arg(long)]
    json: bool,
}

impl LogArgs {
    pub fn run(self) -> Result<()> {
        self.reach.with_reader(|issuer| self.print(issuer))
    }

    fn print(&self, issuer: &Issuer) -> Result<()> {
        let (records, mut out) = (issuer.history()?, stdout().lock());
        describe_lost_pages(issuer.lost_log_pages()?).inspect(|warning| eprintln!("warning: {warning}"));
        if self.json {
            return records.iter().try_for_each(|record| Ok(writeln!(out, "{}", serde_json::to_string(record)?)?));
        }
        let width = records.iter().map(|record| record.class.as_str().len()).fold("CLASS".len(), usize::max);
        let machines = records.iter().filter_map(|record| record.machine.as_deref());
        let machine_width = machines.map(|machine| machine.escape_debug().count()).fold("MACHINE".len(), usize::max);
        let mut row = |[issued, class, version, bytes, patch, sha256, key, machine, notes]: [&str; 9]| {
            let line = format!(
                "{issued:20}  {class:width$}  {version:>14}  {bytes:>9}  {patch:>8}  {sha256:12}  {key:8}  \
                 {machine:machine_width$}  {notes}"
            );
            writeln!(out, "{}", line.trim_end())
        };
        row(["ISSUED", "CLASS", "VERSION", "BYTES", "PATCH", "SHA256", "KEY", "MACHINE", ""])?;
        for record in &records {
            let notes = [(record.urgent, "urgent"), (record.resigned, "re-signed"), (record.retires, "retired")];
            row([
                &date(record.issued_unix_ms),
                record.class.as_str(),
                &record.version.to_string(),
                &record.bundle_bytes.to_string(),
                &record.patch_bytes.map_or("-".into(), |bytes| bytes.to_string()),
                &hex::encode(&record.sha256[..6]),
                &record.key.as_deref().and_then(|key| key.get(..8)).unwrap_or("-").escape_debug().to_string(),
                &record.machine.as_deref().unwrap_or("-").escape_debug().to_string(),
                &notes.into_iter().filter_map(|(applies, note)| applies.then_some(note)).collect::<Vec<_>>().join(", "),
            ])?;
        }
        Ok(())
    }
}
