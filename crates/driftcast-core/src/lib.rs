//! Formats, checks, coding and the relay protocol of Driftcast.
//!
//! This crate has no socket, file, clock, thread or random source of its own, so the daemon, the simulator and the
//! fleet emulator all drive the same code.

mod blob;
pub mod budget;
mod encoding;
mod hash;
mod ids;
pub mod log;
mod memo;
pub mod node;
pub mod parcel;
pub mod patch;
pub mod payload;
pub mod statement;
pub mod storage;
pub mod wire;

pub use blob::{Blob, ReadAt};
pub use bytes::Bytes;
pub use hash::sha256;
pub use ids::{BadClassName, Boot, ClassId, ClassName, Now, Timestamp, Uptime, Version};
#[cfg(feature = "lab")]
pub use memo::lab;

pub const MAX_BUNDLE_BYTES: u64 = 100_000_000;
/// The smallest frame size that a link may have.
pub const MIN_MTU: usize = 200;
pub const MAX_CLASSES: usize = 64;
