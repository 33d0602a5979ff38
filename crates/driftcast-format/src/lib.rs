//! Driftcast's formats and their checks: signed statements, payloads whose symbols can be proved, frames and parcels.
//!
//! The issuer, the store and the relay meet here, so none of them depends on another's workings. The crate does no I/O.
//!
//! Without its `std` feature it has the statements, the proofs and the framing, which a microcontroller's receiver shares.

#![deny(missing_docs)]
#![cfg_attr(not(feature = "std"), no_std)]
#![cfg_attr(
    not(feature = "std"),
    allow(dead_code, reason = "some of the rest serves only the modules that are left out")
)]

extern crate alloc;

#[cfg(feature = "std")]
mod algebra;
#[cfg(feature = "std")]
pub mod capsule;
pub mod framing;
#[cfg(feature = "std")]
pub mod parcel;
pub mod payload;
#[cfg(feature = "std")]
pub mod relay;
pub mod statement;
#[cfg(feature = "std")]
pub mod storage;
#[cfg(feature = "std")]
pub mod wire;

pub use bytes::Bytes;
pub use driftcast_base::{
    BadClassName, Boot, ClassId, ClassName, MAX_BUNDLE_BYTES, MAX_CLASSES, MAX_SMALL_BUNDLE_BYTES, MAX_SMALL_LOG_BYTES,
    MIN_MTU, Now, Timestamp, Uptime, Version, memory, sha256,
};
#[cfg(feature = "std")]
pub use driftcast_base::{Blob, ReadAt, is_cancelled};
use driftcast_base::{encoding, hash, memo};
#[cfg(feature = "std")]
pub use driftcast_secret as secret;
