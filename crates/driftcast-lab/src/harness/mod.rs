//! One honest device as the lab runs it: the product's node and store, with the scenario's faults, floods and
//! publications around them, writing its part of the record.
//!
//! It has no clock, thread or network. The simulator and the real fleet both drive it.

mod asker;
mod attacker;
mod budgets;
mod carrying;
mod clerk;
mod clocks;
mod decisions;
mod device;
mod drive;
mod floods;
mod goal;
mod home;
mod knowledge;
mod life;
mod publisher;
mod rotation;
mod script;
mod secrets;
mod setup;
mod tally;
mod task;
mod trace;

pub use attacker::Attacker;
pub use device::Device;
pub use drive::{Drive, FakeDrive};
pub(crate) use floods::Floods;
pub use goal::Goal;
pub use home::device_paths;
pub(crate) use home::{issuer_paths, read_tree, write_tree};
pub use knowledge::{Knowledge, Learner};
pub use setup::{ORIGIN_UNIX_MS, Setup};
pub(crate) use tally::Tally;
pub use task::{Finished, Task, TaskKind, WORKERS};

/// A time that never comes.
pub const NEVER: u64 = u64::MAX;
