//! Reads tar files and bundles as Open Policy Agent does. The issuer's guards and a device's API must agree on what a
//! bundle holds, and a device is built without the issuer.

#![deny(missing_docs)]

pub mod opa;
pub mod tarball;

/// The most that is unpacked from one bundle, so that a small file cannot keep its reader busy for long.
pub const MAX_UNPACKED_BYTES: u64 = 1_000_000_000;
