//! What a long replay leaves in memory for the next job to go on from.

use bytes::Bytes;

/// A version on the way to a release. Nothing vouches for its bytes but the hash of what is made from them.
#[derive(Clone)]
pub struct Waypoint {
    pub position: u64,
    pub bytes: Bytes,
    /// Whether so many steps are left that the checkpoint is worth fetching meanwhile.
    pub is_far: bool,
}
