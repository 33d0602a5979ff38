//! Whole fleets, in the simulator and in real time.

mod bad_disks;
mod batteries;
mod beams;
mod explore;
mod explored;
mod fleet;
mod hidden_liar_limits;
mod hidden_liars;
mod hidden_senders;
mod histories;
mod lists;
mod open_bugs;
mod patch_log;
mod rollouts;
mod rotations;
mod simulator;
mod spent_radios;
