//! Delivers signed policy bundles to rarely connected devices over any link.

use std::process::ExitCode;

fn main() -> ExitCode {
    driftcast::keep_if_asked().unwrap_or_else(driftcast::cli::main).unwrap_or_else(|error| {
        eprintln!("error: {}", driftcast::cli::without_secrets(&format!("{error:#}")));
        ExitCode::FAILURE
    })
}
