//! The `driftcast` program: its command line, the daemon that drives the core's node, and links.

pub mod cli;
mod config;
pub mod daemon;
pub mod device;
pub mod files;
pub mod issuer;
pub mod link;
mod manual;
mod process;
mod services;
mod status;
