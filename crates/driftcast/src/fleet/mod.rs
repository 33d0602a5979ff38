//! The `fleet` commands, which join the counts of gateways and roadside units. See `journal/coverage.md`.

mod ages;
mod chart;
mod estimate;
mod forecast;
mod moment;
mod page;
mod report;
mod sources;
mod unlisted;
mod wait;
mod words;

use std::io::Write;
use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::{Result, ensure};
use clap::{Args, Subcommand};

pub use self::page::page;
pub use self::report::Report;
pub use self::sources::parse;
use crate::files;

#[derive(Debug, Subcommand)]
pub(crate) enum Command {
    /// Show how much of the fleet has each recent release
    Report(ReportArgs),
    /// Wait until a share of the connected trucks have a release, and fail if they do not in time
    Wait(wait::WaitArgs),
}

#[derive(Debug, Args)]
pub(crate) struct ReportArgs {
    /// The API of a gateway or roadside unit, or a file saved from its /coverage; repeat for more
    #[arg(long, value_name = "URL", required = true)]
    from: Vec<String>,

    /// Write the report as one HTML page
    #[arg(long, value_name = "FILE")]
    out: Option<PathBuf>,

    /// Print JSON, for programs
    #[arg(long)]
    json: bool,

    /// The issuer's present trust.json, which names the fleet and any release that no source has heard of
    #[arg(long, value_name = "FILE")]
    trust: Option<PathBuf>,
}

impl Command {
    pub fn run(self) -> Result<ExitCode> {
        let args = match self {
            Self::Report(args) => args,
            Self::Wait(args) => return args.run().map(|()| ExitCode::SUCCESS),
        };
        let trust = args.trust.as_deref().map(files::read_trust_file).transpose()?;
        let report = Report::join(sources::ask_all(&args.from)?, trust.as_ref());
        report.warnings().for_each(|(from, warning)| eprintln!("! {from} {warning}"));
        ensure!(report.counted_sources() > 0, "no source could be counted, so there is no report");
        if let Some(out) = &args.out {
            files::write(out, page(&report).into_bytes())?;
        }
        let shown = if args.json { serde_json::to_string_pretty(&report)? + "\n" } else { words::summary(&report) };
        std::io::stdout().write_all(shown.as_bytes())?;
        Ok(ExitCode::SUCCESS)
    }
}
