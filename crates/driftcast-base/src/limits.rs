//! The limits that hold for every fleet.

/// The largest bundle that may be published.
pub const MAX_BUNDLE_BYTES: u64 = 100_000_000;
/// The smallest frame size that a link may have.
pub const MIN_MTU: usize = 200;
/// The most classes that may be live in one fleet.
pub const MAX_CLASSES: usize = 64;
/// The largest bundle that a small device takes. It is enough for a list of 3,000 ids of 16 bytes, with its changes.
pub const MAX_SMALL_BUNDLE_BYTES: u64 = 64 * 1024;
/// The most bytes of steps that a release for small devices has.
pub const MAX_SMALL_LOG_BYTES: u64 = 16 * 1024;
