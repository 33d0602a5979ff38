//! Driftcast's formats and their checks: signed statements, payloads whose symbols can be proved, frames and parcels.
//!
//! The issuer, the store and the relay meet here, so none of them depends on another's workings. The crate does no I/O.

#![deny(missing_docs)]

mod algebra;
pub mod capsule;
pub mod parcel;
pub mod payload;
pub mod relay;
pub mod statement;
pub mod storage;
pub mod wire;

pub use bytes::Bytes;
pub use driftcast_base::{
    BadClassName, Blob, Boot, ClassId, ClassName, MAX_BUNDLE_BYTES, MAX_CLASSES, MIN_MTU, Now, ReadAt, Timestamp,
    Uptime, Version, is_cancelled, memory, sha256,
};
use driftcast_base::{encoding, hash, memo};
