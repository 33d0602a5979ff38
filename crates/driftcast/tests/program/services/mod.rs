//! What programs and people on a device see of the real daemon: the API, hooks, status and systemd.

mod api;
mod checks;
mod collectors;
mod fleet;
mod hooks;
mod host;
mod imports;
mod lookups;
mod opa;
mod outside;
pub mod rig;
mod rollouts;
mod status;
mod stopping;
mod systemd;
