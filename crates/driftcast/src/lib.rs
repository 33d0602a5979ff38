//! Driftcast delivers signed policy bundles to rarely connected devices, over any link. This crate is the `driftcast`
//! program, and its daemon for other programs to embed.
//!
//! A [`daemon::Daemon`] relays on the thread that runs it, and every other thread reaches it through a
//! [`daemon::Handle`]. It installs no signal handler, leaves the allocator alone, never ends the process, and logs
//! through `tracing`. The `driftcast device` commands work on its directory as on any other. Hooks and the HTTP API
//! belong to the program; a host follows [`daemon::Handle::subscribe`] instead.
//!
//! Without the default feature `issuer`, the crate and the program have only what a device needs.
//!
//! # Example
//!
//! This enrols a device, runs its daemon until a bundle is active, and reads that bundle.
//!
//! ```
//! use driftcast::daemon::{Daemon, Setup, memory_limit_bytes};
//! use driftcast_core::node::{Config, Event};
//! use driftcast_core::parcel::Parcel;
//! use driftcast_store::{Paths, RealDisk, Store};
//!
//! # fn main() -> anyhow::Result<()> {
//! # let (folder, fixtures) = (tempfile::tempdir()?, std::path::Path::new("tests/fixtures/format-1"));
//! # let (data_dir, trust_file, stick) = (folder.path().join("data"), fixtures.join("trust.json"), fixtures.join("parcel"));
//! let (paths, trust) = (Paths::beside(data_dir), driftcast::files::read_trust(&trust_file)?);
//! // Only a new device is enrolled. One that has lost its files must not be taken for new.
//! Store::enrol(&RealDisk, &paths, &trust)?;
//!
//! let config = Config { classes: None, storage_cap_bytes: 256_000_000, memory_bytes: memory_limit_bytes() };
//! let links = vec!["udp://127.0.0.1:0".parse().map_err(anyhow::Error::msg)?];
//! let daemon = Daemon::open(Setup { paths: paths.clone(), trust, config, links })?;
//! let handle = daemon.handle();
//! let events = handle.subscribe();
//! let relay = std::thread::spawn(|| daemon.run());
//!
//! // Bundles come over the links, or in a file from `driftcast issuer export`.
//! handle.import(Parcel::from_bytes(&std::fs::read(stick)?)?)?;
//! for event in events {
//!     if let Event::Activated { class, version } = &*event {
//!         let bundle = std::fs::read(paths.active(class))?;
//!         println!("{class} is at version {version}, with {} bytes", bundle.len());
//!         assert_eq!(handle.report()?.status.classes[class].bytes, Some(bundle.len() as u64));
//!         break;
//!     }
//! }
//!
//! handle.stop();
//! relay.join().expect("the daemon does not panic")
//! # }
//! ```

#![deny(missing_docs)]
// The daemon has parts that only the issuer uses. The default build still finds what nobody uses.
#![cfg_attr(not(feature = "issuer"), allow(unused))]

#[macro_use]
mod terminal;

pub mod cli;
mod config;
pub mod daemon;
mod device;
pub mod files;
#[cfg(feature = "issuer")]
#[doc(hidden)]
pub mod fleet;
mod host;
#[cfg(feature = "issuer")]
mod issuer;
pub mod link;
mod list;
mod logging;
mod manual;
mod mirror;
mod process;
mod secrets;
mod services;
mod words;

pub use device::embedded;
#[cfg(feature = "issuer")]
#[doc(hidden)]
pub use issuer::list::api::requests as write_requests;
#[doc(hidden)]
pub use services::keeper::keep_if_asked;
