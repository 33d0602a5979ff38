//! Thousands of trucks in one process, each a real node with a store in memory and the daemon's own UDP link.

mod board;
mod cab;
mod crew;
mod real;

pub use board::{Board, Goal};
pub use cab::{Activation, Cab};
pub use crew::{Crew, Watch};
pub use real::RealTrucks;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

/// Raises this process's soft limit of open files to its hard limit, and returns that.
pub fn most_open_files() -> usize {
    let most = getrlimit(Resource::Nofile).maximum;
    setrlimit(Resource::Nofile, Rlimit { current: most, maximum: most }).unwrap();
    most.map_or(usize::MAX, |most| most as usize)
}
