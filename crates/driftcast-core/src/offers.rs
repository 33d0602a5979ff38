//! Which former release of a class a holder offers beside the newest. Links, parcels, mirrors and the history all ask here.

use crate::Version;
use crate::payload::PayloadSpec;
use crate::statement::Release;

/// Why a release is offered in place of a later one.
#[derive(Clone, Copy, PartialEq)]
pub enum Reason {
    /// It is an earlier way to the same urgent version.
    Shortcut,
    /// The holder can give more of it than of the later one.
    StandIn,
    /// The holder lacks the later one's checkpoint. It has this one's, from which the steps lead on.
    Donor,
    /// The later one returns to this one's bundle, so the holder needed none of its steps, and can give only these payloads.
    Original,
}

/// The best of `former` to offer in place of `later`. `is_held` says which payloads the holder has whole.
pub fn best<'a>(
    reason: Reason,
    later: &Release,
    former: impl Iterator<Item = &'a Release>,
    is_held: impl Fn(&PayloadSpec) -> bool + Copy,
) -> Option<&'a Release> {
    let is_whole = |release: &Release| release.len == 0 || release.whole().all(is_held);
    if matches!(reason, Reason::StandIn | Reason::Original) && is_whole(later) {
        return None;
    }
    let serves = |it: &&Release| match reason {
        Reason::Shortcut => it.urgent == later.urgent && later.urgent != Version::NONE && !later.retires,
        Reason::Original => it.sha256 == later.sha256 && is_whole(it),
        Reason::StandIn => is_whole(it) || (is_deliverable(it, is_held) && !is_deliverable(later, is_held)),
        Reason::Donor => is_held(&it.checkpoint.payload) && later.offset_of(it.checkpoint.position).is_some(),
    };
    // A later statement has ended or replaced the rollout of any former one.
    let eligible = former.filter(|it| it.version < later.version && !it.retires && !it.is_staged()).filter(serves);
    let key = |it: &&Release| (it.urgent, reason == Reason::StandIn && is_whole(it), it.version);
    if reason == Reason::Shortcut { eligible.min_by_key(key) } else { eligible.max_by_key(key) }
}

/// Whether what holders of the version before `release` would need is held.
pub fn is_deliverable(release: &Release, is_held: impl Fn(&PayloadSpec) -> bool) -> bool {
    release.len == 0 || release.recent_bytes == Some(0) || release.payloads().take(1).all(is_held)
}
