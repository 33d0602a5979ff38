//! What every part of Driftcast shares: identifiers, time, encoding, hashes and limits.
//!
//! Programs reach all of this through `driftcast-core`.

#![deny(missing_docs)]

mod blob;
pub mod cancel;
pub mod encoding;
pub mod hash;
mod ids;
mod limits;
pub mod memo;
pub mod memory;

pub use blob::{Blob, ReadAt};
pub use cancel::is_cancelled;
pub use hash::sha256;
pub use ids::{BadClassName, Boot, ClassId, ClassName, Now, Timestamp, Uptime, Version};
pub use limits::{MAX_BUNDLE_BYTES, MAX_CLASSES, MIN_MTU};
