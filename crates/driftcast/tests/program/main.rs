//! The program, run as its users run it.

mod approvers;
mod bucket;
#[path = "../../../../fuzz/checks/mod.rs"]
mod checks;
mod clocks_and_floors;
mod custody;
mod device;
mod formats;
mod full_disk;
mod issuer;
mod large_files;
mod links;
mod lists;
mod memory;
mod mesh;
mod mirrors;
mod mistakes;
mod parsers;
mod places;
mod publishing;
mod releases;
mod rollout_commands;
mod secrets;
mod services;
#[path = "../support/mod.rs"]
mod support;
