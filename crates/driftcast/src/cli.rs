//! The top of the command line: global flags, logging, and the choice of subcommand.

use std::path::PathBuf;
use std::process::ExitCode;
use std::sync::LazyLock;

use clap::{ArgMatches, CommandFactory, FromArgMatches, Parser, Subcommand};
use tracing::level_filters::LevelFilter;

use crate::config::Rereader;
use crate::logging::{self, LogFormat};
pub use crate::secrets::without_secrets;
pub use crate::terminal::{printable, tell};
use crate::{config, device, list, manual, process};
#[cfg(feature = "issuer")]
use crate::{fleet, issuer};

/// Delivers signed policy bundles to rarely connected devices over any link.
#[derive(Debug, Parser)]
#[command(name = "driftcast", version)]
pub struct Cli {
    /// A TOML file whose keys are the names of flags and arguments; the command line wins
    #[arg(long, global = true, value_name = "FILE")]
    config: Option<PathBuf>,

    /// How much to log on standard error: off, error, warn, info or debug
    #[arg(long, global = true, value_name = "LEVEL", default_value = "info")]
    log: LevelFilter,

    /// How to write each line of the log
    #[arg(long, global = true, value_name = "FORMAT", default_value = "text")]
    log_format: LogFormat,

    #[command(subcommand)]
    command: Command,
}

#[derive(Debug, Subcommand)]
#[allow(clippy::large_enum_variant, reason = "there is one, and its variants depend on the features")]
enum Command {
    /// Make keys, publish bundles and send them
    #[command(subcommand)]
    #[cfg(feature = "issuer")]
    Issuer(issuer::Command),
    /// Enrol, run and inspect a device
    #[command(subcommand)]
    Device(device::Command),
    /// Keep sets of ids, such as revoked cards, and ask a device about one
    #[command(subcommand)]
    List(list::Command),
    /// Make the key that several approvers share; needs no issuer directory and no network
    #[command(subcommand)]
    #[cfg(feature = "issuer")]
    Panel(issuer::PanelCommand),
    /// Show a proposed release with its change, and approve it; needs no issuer directory and no network
    #[cfg(feature = "issuer")]
    Approve(issuer::ApproveArgs),
    /// See how far releases have got
    #[command(subcommand)]
    #[cfg(feature = "issuer")]
    Fleet(fleet::Command),
    /// Check an exported log offline; fails on a line that is missing, altered or out of order
    #[cfg(feature = "issuer")]
    Audit(issuer::AuditArgs),
    /// Print a shell's completion script
    Completions {
        /// The shell that will read it
        shell: clap_complete::Shell,
    },
    /// Write the man pages
    Manual {
        /// The directory to write them into
        dir: PathBuf,
    },
}

fn is_daemon(matches: &ArgMatches) -> bool {
    matches.subcommand().and_then(|(_, group)| group.subcommand_name()) == Some("run")
}

/// Runs the command that the process's arguments name.
pub fn main() -> anyhow::Result<ExitCode> {
    #[cfg(feature = "issuer")]
    LazyLock::force(&process::BEGAN);
    let args: Vec<_> = std::env::args_os().collect();
    if config::lenient(Cli::command()).try_get_matches_from(&args).is_ok_and(|typed| is_daemon(&typed)) {
        process::Hangups::keep_early()?;
    }
    let is_question = list::is_question(&args);
    let matches = config::apply(Cli::command(), &args)?.try_get_matches_from(args).unwrap_or_else(|error| {
        let error = if is_question && error.exit_code() == 0 { list::help_is_no_answer() } else { error };
        let shown = printable(&without_secrets(&error.to_string()));
        if shown == error.to_string() {
            error.exit()
        }
        tell(&shown);
        std::process::exit(error.exit_code())
    });
    let cli = Cli::from_arg_matches(&matches)?;
    let is_daemon = is_daemon(&matches);
    if is_daemon && std::process::id() == 1 {
        return process::act_as_init();
    }
    let (queue, _flushes_when_dropped) = is_daemon.then(process::log_queue).unzip();
    logging::start(cli.log, cli.log_format, queue);
    match run(cli.command) {
        // A collector of logs would drop a line of plain text, or take it for no error.
        Err(error) if is_daemon && cli.log_format == LogFormat::Json && cli.log != LevelFilter::OFF => {
            tracing::error!("{}", without_secrets(&format!("{error:#}")));
            Ok(ExitCode::FAILURE)
        }
        outcome => outcome,
    }
}

fn run(command: Command) -> anyhow::Result<ExitCode> {
    match command {
        #[cfg(feature = "issuer")]
        Command::Issuer(command) => command.run(Rereader(Cli::command)),
        Command::Device(command) => command.run(Rereader(Cli::command)),
        Command::List(command) => command.run(),
        #[cfg(feature = "issuer")]
        Command::Panel(command) => command.run(),
        #[cfg(feature = "issuer")]
        Command::Approve(args) => args.run(),
        #[cfg(feature = "issuer")]
        Command::Fleet(command) => command.run(),
        #[cfg(feature = "issuer")]
        Command::Audit(args) => args.run().map(|()| ExitCode::SUCCESS),
        Command::Completions { shell } => manual::print_completions(shell),
        Command::Manual { dir } => manual::write_pages(&dir),
    }
}
