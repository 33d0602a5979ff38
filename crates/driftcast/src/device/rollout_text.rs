//! Where a device stands towards a staged release, in one sentence.

use driftcast_core::node::{RolloutState, RolloutStatus};
use driftcast_core::statement::Audience;

use super::status_text::fetched;
use crate::words::{date, span};

pub fn sentence(rollout: &RolloutStatus) -> String {
    let RolloutStatus { version, stage, .. } = rollout;
    let whom = if *stage == Audience::EVERYONE.to_string() { "everyone" } else { stage };
    let from = rollout.not_before_unix_s.map(|unix_s| format!(" from {}", date(unix_s))).unwrap_or_default();
    let left = rollout.due_in_s.map(|left_s| format!(", for at most {}", span(left_s.ceil()))).unwrap_or_default();
    let note = rollout.note.as_deref().unwrap_or_default();
    let standing = match rollout.state {
        RolloutState::Outside if rollout.is_in_stage => "only relays it".into(),
        RolloutState::Outside => "is outside the stage".into(),
        RolloutState::Scheduled => format!("is waiting for the date{left}"),
        RolloutState::AwaitsTime => {
            format!("cannot trust its clock, and is waiting for a signed time or a time service{left}")
        }
        RolloutState::Superseded => "is waiting for a later release, which may have ended the rollout".into(),
        RolloutState::Fetching => "has yet to activate it".into(),
        RolloutState::Rejected => format!("has rejected it: {note}"),
        RolloutState::Blocked => format!("cannot take it: {note}"),
        RolloutState::Active => "runs it".into(),
    };
    let lacking = rollout.progress.filter(|it| !it.is_complete()).map(|it| format!(" (it has {})", fetched(it)));
    format!("version {version} is for {whom}{from}; this device {standing}{}", lacking.unwrap_or_default())
}
