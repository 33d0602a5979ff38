//! The receiver on a strict flash, hearing the real issuer's beam in virtual time.

mod beside_a_daemon;
mod chip;
mod delivery;
mod faults;
mod lists;
mod rules;
#[path = "../../../driftcast-issuer/tests/support/mod.rs"]
mod support;
mod worn;
mod yard;
