//! Scenarios, the simulator and the fleet emulator for Driftcast. None of this runs on a device.

pub mod explore;
pub mod fleet;
pub mod harness;
pub mod hostile;
pub mod liar;
pub mod lists;
pub mod memo;
pub mod record;
pub mod report;
pub mod scenario;
pub mod schedule;
pub mod score;
pub mod seeds;
pub mod sim;
pub mod starter;
pub mod survey;

use driftcast_store::locked;
pub use scenario::link;
