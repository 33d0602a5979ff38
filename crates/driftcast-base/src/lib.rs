//! What every part of Driftcast shares: identifiers, time, encoding, hashes and limits.
//!
//! Programs reach all of this through `driftcast-core`.

#![deny(missing_docs)]
#![cfg_attr(not(feature = "std"), no_std)]

extern crate alloc;

#[cfg(feature = "std")]
mod blob;
#[cfg(feature = "std")]
pub mod cancel;
pub mod encoding;
pub mod hash;
mod ids;
mod limits;
pub mod memo;
pub mod memory;

#[cfg(feature = "std")]
pub use blob::{Blob, ReadAt};
#[cfg(feature = "std")]
pub use cancel::is_cancelled;
pub use hash::sha256;
pub use ids::{BadClassName, Boot, ClassId, ClassName, Now, Timestamp, Uptime, Version};
pub use limits::{MAX_BUNDLE_BYTES, MAX_CLASSES, MAX_SMALL_BUNDLE_BYTES, MAX_SMALL_LOG_BYTES, MIN_MTU};
