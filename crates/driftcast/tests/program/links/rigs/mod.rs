//! Stand-ins for real networks, for the links' tests and benchmarks.

// Each program that includes this uses a different part of it.
#![allow(dead_code, unused_imports)]

mod balancer;
mod crowd;
mod host;
mod road;

pub use balancer::Balancer;
pub use crowd::Crowd;
pub use host::Host;
pub use road::{Road, Shape};
