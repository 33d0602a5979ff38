//! Crash-safe state for Driftcast, over a small [`Disk`] trait that a fake disk can implement.

pub mod disk;
mod error;
mod floor;
mod inspect;
mod meter;
mod open;
mod paths;
mod recover;
pub mod sealed;
mod settle;
mod store;
mod summed;

pub use disk::{Access, Disk, Entry, Lock, RealDisk, Wait};
#[cfg(feature = "fake-disks")]
pub use disk::{CuttableDisk, FakeDisk, Snapshot};
pub use error::StoreError;
pub use inspect::{Inspection, inspect, inspect_with};
pub use meter::Usage;
pub use open::Enrolment;
pub use paths::Paths;
pub use settle::settle;
pub use store::{BundleCheck, Store};
pub use summed::Summed;

/// Locks a mutex even after a panic, which is reported where it happened. For locks that guard no half-made change.
pub fn locked<T>(mutex: &std::sync::Mutex<T>) -> std::sync::MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(std::sync::PoisonError::into_inner)
}
