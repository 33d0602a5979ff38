//! A Driftcast device's files, kept safe across crashes, power cuts, full disks and restored backups.
//!
//! A [`Store`] is the [`Storage`](driftcast_format::storage::Storage) on which a node's jobs run. It makes a bundle
//! active atomically and durably, and keeps the *floor*: the highest version that was ever active in each class,
//! below which it refuses to go. [`inspect`] reads a store without changing it, even while its daemon runs. All file
//! access goes through the small [`Disk`] trait. The `fake-disks` feature adds disks that lose power and fail.
//!
//! # Example
//!
//! This is an import into a device with no daemon: open the store, give a node the parcel, and run its jobs.
//!
//! ```
//! use std::sync::Arc;
//!
//! use driftcast_core::node::{Config, Node};
//! use driftcast_core::parcel::Parcel;
//! use driftcast_core::statement::Trust;
//! use driftcast_core::{Now, Uptime};
//! use driftcast_store::{Paths, RealDisk, Store, inspect, settle};
//!
//! # fn main() -> Result<(), Box<dyn std::error::Error>> {
//! # let (folder, fixtures) = (tempfile::tempdir()?, std::path::Path::new("../driftcast/tests/fixtures/format-1"));
//! # let (data_dir, trust_file, stick) = (folder.path().join("data"), fixtures.join("trust.json"), fixtures.join("parcel"));
//! let (paths, trust) = (Paths::beside(data_dir), Trust::from_json(&std::fs::read_to_string(trust_file)?)?);
//! Store::enrol(&RealDisk, &paths, &trust)?;
//!
//! let config = Config { storage_cap_bytes: 256_000_000, ..Config::default() };
//! let (store, recovered) = Store::open(Arc::new(RealDisk), &paths, &trust, config.storage_cap_bytes)?;
//! // No clock blocks a newer release, so one that has never been set will do.
//! let now = Now { uptime: Uptime(0), wall_ms: 0, wall_trusted: false };
//! let mut node = Node::restore(config, recovered, 1, now);
//! node.import(now, Parcel::from_bytes(&std::fs::read(stick)?)?);
//! settle(&mut node, &store, now);
//!
//! let active = &inspect(&RealDisk, &paths)?.state.active[0];
//! assert_eq!(std::fs::read(paths.active(&active.class))?.len() as u64, active.len);
//! # Ok(())
//! # }
//! ```

#![deny(missing_docs)]

mod backups;
mod cache;
mod copies;
pub mod disk;
mod draw;
mod error;
mod floor;
mod inspect;
mod mend;
mod meter;
mod none_yet;
mod open;
mod paths;
mod patience;
mod recover;
pub mod sealed;
mod secrets;
mod settle;
mod store;
mod summed;
mod vacancy;

pub use backups::blind_spot;
pub use copies::Disbelief;
pub use disk::{Access, Disk, Entry, Lock, RealDisk, Wait};
#[cfg(feature = "fake-disks")]
pub use disk::{CuttableDisk, FakeDisk, Snapshot};
pub use draw::saved_draw;
pub use error::StoreError;
pub use inspect::{Inspection, inspect, inspect_running, inspect_with};
pub use meter::Usage;
pub use none_yet::saved_none_yet;
pub use open::{Adoption, Enrolment};
pub use paths::Paths;
pub use secrets::saved_secrets;
pub use settle::settle;
pub use store::{BundleCheck, Store};
pub use summed::Summed;

/// Locks a mutex even after a panic, which is reported where it happened. For locks that guard no half-made change.
pub fn locked<T>(mutex: &std::sync::Mutex<T>) -> std::sync::MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(std::sync::PoisonError::into_inner)
}
