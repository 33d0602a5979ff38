//! What a budget's file holds.

use serde::{Deserialize, Serialize};

use super::Hours;
use crate::node::Share;
use crate::{ClassId, Version};

/// A meter as it is kept across restarts.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Saved {
    /// When it was saved, if the wall clock had been set.
    pub wall_ms: Option<i64>,
    /// When it was saved, by a wall clock that has been seen days behind `wall_ms`. Either may be right, so time counts
    /// by both.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub behind_ms: Option<i64>,
    /// How far each bucket is below its depth, so that a new budget takes over the old one's spending.
    pub deficits: [i64; 4],
    /// The wrapping sum of the urgent versions that have already opened the sealed bucket.
    pub urgent_versions: u64,
    /// What they have left of it is the second. Only earlier releases wrote a first, which is part of the reserve.
    #[serde(default, skip_serializing_if = "are_empty")]
    pub shares: [Share; 2],
    /// The highest of those versions, each with its class unless it is the roots'.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub highest: Vec<(Option<ClassId>, Version)>,
    /// What probes have lately taken.
    #[serde(default, skip_serializing_if = "is_zero")]
    pub probed_bytes: u64,
    /// How far the locked part of an uplink's reserve is below its depth.
    #[serde(default, skip_serializing_if = "is_zero")]
    pub locked_deficit: u64,
    /// What each of the last 24 hours has carried. Earlier releases did not keep it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub hours: Option<Hours>,
    /// The advances that unused refill has yet to make up for.
    #[serde(default, skip_serializing_if = "is_zero")]
    pub owed_bytes: u64,
    /// The part of the general bucket's debt that came from receiving more than it held. The refill pays this first.
    #[serde(default, skip_serializing_if = "is_zero")]
    pub overrun_bytes: u64,
    /// The boot of the machine in which it was saved.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub boot_id: Option<u64>,
    /// That boot's uptime when it was saved.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub uptime_ms: Option<u64>,
    /// Whether it is ahead of the spending. A start that finds it so follows a crash.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_ahead: bool,
}

/// A file's checksum covers the state as it is written again, so a field that it lacks must stay out.
fn is_zero(bytes: &u64) -> bool {
    *bytes == 0
}

fn are_empty(shares: &[Share; 2]) -> bool {
    *shares == [Share::NONE; 2]
}
