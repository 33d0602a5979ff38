//! The program's log on standard error.

use clap::ValueEnum;
use tracing::level_filters::LevelFilter;
use tracing_appender::non_blocking::NonBlocking;
use tracing_subscriber::filter::filter_fn;
use tracing_subscriber::fmt::writer::BoxMakeWriter;
use tracing_subscriber::prelude::*;

#[derive(Clone, Copy, Debug, PartialEq, ValueEnum)]
pub enum LogFormat {
    /// Lines for people
    Text,
    /// One object on each line, with timestamp, level and message
    Json,
}

/// A daemon's lines go through its `queue`.
pub fn start(level: LevelFilter, format: LogFormat, queue: Option<NonBlocking>) {
    let lines = tracing_subscriber::fmt::layer()
        .with_target(false)
        .with_writer(queue.map_or_else(|| BoxMakeWriter::new(std::io::stderr), BoxMakeWriter::new))
        .log_internal_errors(false);
    let lines = match format {
        LogFormat::Text => lines.boxed(),
        LogFormat::Json => lines.json().flatten_event(true).boxed(),
    };
    tracing_subscriber::registry()
        .with(lines)
        .with(level)
        // The S3 library tells of each of its retries, which would bury the line that names an outage.
        .with(filter_fn(move |it| level >= LevelFilter::DEBUG || !it.target().starts_with("object_store")))
        .init();
}
