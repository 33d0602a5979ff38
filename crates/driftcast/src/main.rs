//! Delivers signed policy bundles to rarely connected devices over any link.

use std::process::ExitCode;

use driftcast::cli::{tell, without_secrets};

fn main() -> ExitCode {
    driftcast::keep_if_asked().unwrap_or_else(driftcast::cli::main).unwrap_or_else(|error| {
        tell(&without_secrets(&format!("error: {error:#}\n")));
        ExitCode::FAILURE
    })
}
