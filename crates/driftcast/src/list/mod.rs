//! `driftcast list`: sets of ids, such as revoked cards.

mod device;

use std::ffi::OsString;
use std::process::ExitCode;

use anyhow::Result;
use clap::{Args, Subcommand};
use driftcast_core::ClassName;

use crate::device::DeviceDir;

#[derive(Debug, Subcommand)]
pub enum Command {
    #[command(flatten)]
    #[cfg(feature = "issuer")]
    Issuer(crate::issuer::list::Command),
    /// Ask a device about an id; exits with 0 if it is clear, 1 if it is listed, and 3 if the device cannot tell
    Check(device::CheckArgs),
    /// Print a list's ids, one to a line, from a device's directory or an issuer's
    Export(ExportArgs),
}

#[derive(Debug, Args)]
pub struct ExportArgs {
    #[command(flatten)]
    place: DeviceDir,

    /// The list's name
    class: ClassName,

    #[command(flatten)]
    #[cfg(feature = "issuer")]
    issuer: crate::issuer::list::IssuerExportArgs,
}

impl Command {
    pub fn run(self) -> Result<ExitCode> {
        match self {
            Self::Check(args) => Ok(device::check(&args)),
            #[cfg(feature = "issuer")]
            Self::Issuer(command) => command.run(),
            #[cfg(feature = "issuer")]
            Self::Export(ExportArgs { place, class, issuer }) if issuer.is_for(&place.data) => {
                issuer.run(place.data, &class).map(|()| ExitCode::SUCCESS)
            }
            Self::Export(args) => device::export(&args.place, &args.class),
        }
    }
}

/// Whether `args` may ask about an id. If that id is `-h`, printing the help and exiting with 0 would call it clear.
pub fn is_question(args: &[OsString]) -> bool {
    let mut rest = args.iter().skip_while(|arg| *arg != "list").skip_while(|arg| *arg != "check");
    rest.nth(2).is_some()
}

pub fn help_is_no_answer() -> clap::Error {
    let message = "put `--` before an id that starts with a dash; `driftcast list check --help` alone gives the help\n";
    clap::Error::raw(clap::error::ErrorKind::InvalidValue, message)
}
