//! The limits that hold for every fleet.

/// The largest bundle that may be published.
pub const MAX_BUNDLE_BYTES: u64 = 100_000_000;
/// The smallest frame size that a link may have.
pub const MIN_MTU: usize = 200;
/// The most classes that may be live in one fleet.
pub const MAX_CLASSES: usize = 64;
