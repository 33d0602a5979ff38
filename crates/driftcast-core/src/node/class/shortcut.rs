//! How a device that has gone past a revocation comes by that release, so that it has a shortcut to offer.
//!
//! It may have skipped the release, or a rotation may have signed it again. Such a release joins only the history, so the
//! device never activates it. Its steps are cut from the payloads that are held, or fetched once there is a [`Call`] for them.

use super::Class;
use crate::node::holding::Holdings;
use crate::offers::{self, Reason};
use crate::payload::PayloadSpec;
use crate::statement::{Release, Trust};
use crate::wire::Lacking;
use crate::{Uptime, Version};

/// A call ends this long after it was last made, or a symbol last came for it. Nobody may have the revocation any more.
const CALL_US: u64 = 600_000_000;

/// Others need the revocation's own release, since they may be unable to use the newest.
#[derive(Clone, Copy)]
pub struct Call {
    urgent: Version,
    ends_at: Uptime,
    /// Most need only the steps, and the checkpoint may be far larger. So it waits for a request, unless none can come.
    is_for_checkpoint: bool,
    /// Whether a neighbour has said that it lacks the revocation.
    is_awaited: bool,
}

/// What brings `revocation` to a device that has a recent version before it.
pub fn recent_payloads(revocation: &Release) -> impl Iterator<Item = &PayloadSpec> {
    revocation.payloads().take(revocation.segments.len().max(1))
}

impl Class {
    /// Makes or renews the call, if the device has gone past a revocation. Returns whether it now calls for more.
    fn call(&mut self, now: Uptime, is_asked: bool) -> bool {
        let Some(urgent) = self.successor().map(|newest| newest.urgent) else { return false };
        let open = self.call.filter(|call| call.urgent == urgent).map(|call| (call.is_for_checkpoint, call.is_awaited));
        let (is_for_checkpoint, is_awaited) = open.unwrap_or_default();
        let (is_for_checkpoint, is_awaited) = (is_for_checkpoint || !is_asked, is_awaited || is_asked);
        self.call = Some(Call { urgent, ends_at: now + CALL_US, is_for_checkpoint, is_awaited });
        open != Some((is_for_checkpoint, is_awaited))
    }

    /// A neighbour that names a fallback with the revocation has no use for the newest, or is fetching an earlier release.
    /// Returns whether the device now calls for more.
    pub fn hear_lack(&mut self, lacking: &Lacking, now: Uptime) -> bool {
        let is_lacked = |it: &Release| lacking.active < it.urgent && it.urgent <= lacking.fallback;
        self.successor().is_some_and(is_lacked) && self.call(now, true)
    }

    /// Returns whether a neighbour's urgent request extends the call to the revocation's checkpoint.
    pub fn hear_request(&mut self, tag: [u8; 4], trust: &Trust) -> bool {
        let is_new = self.call.is_some_and(|call| !call.is_for_checkpoint)
            && self.revocation(trust).is_some_and(|it| it.checkpoint.payload.id.tag() == tag);
        self.call.iter_mut().for_each(|call| call.is_for_checkpoint |= is_new);
        is_new
    }

    /// Makes one call for each revocation, for those who cannot ask. Returns whether the device now calls for more.
    pub fn call_unasked(&mut self, now: Uptime) -> bool {
        let Some(urgent) = self.successor().map(|newest| newest.urgent) else { return false };
        std::mem::replace(&mut self.called_unasked, urgent) != urgent && self.call(now, false)
    }

    /// The revocation's payloads that are called for, best first.
    pub fn called_payloads(&self, trust: &Trust) -> Vec<(&Release, &PayloadSpec)> {
        let Some((call, revocation)) = self.call.and_then(|call| Some((call, self.revocation(trust)?))) else {
            return Vec::new();
        };
        let checkpoint = call.is_for_checkpoint.then_some(&revocation.checkpoint.payload);
        recent_payloads(revocation).chain(checkpoint).map(|spec| (revocation, spec)).collect()
    }

    /// The called revocation, if a neighbour is known to be waiting for it.
    pub fn awaited_revocation(&self, trust: &Trust) -> Option<&Release> {
        self.call.filter(|call| call.is_awaited).and_then(|_| self.revocation(trust))
    }

    /// Ends a call that has lapsed, or that a later revocation has made needless.
    pub(super) fn review_call(&mut self, trust: &Trust, holdings: &Holdings, now: Uptime) {
        let Some(call) = self.call else { return };
        let partials = self.called_payloads(trust).into_iter().filter_map(|(_, it)| holdings.get(&it.id)?.partial());
        let begun = partials.filter(|partial| partial.touched != 0);
        let ends_at = begun.map(|partial| partial.last_useful_at + CALL_US).fold(call.ends_at, Uptime::max);
        self.call = (now < ends_at && self.is_last_urgent(call.urgent)).then_some(Call { ends_at, ..call });
    }

    pub fn call_ends_at(&self) -> Option<Uptime> {
        self.call.map(|call| call.ends_at)
    }

    /// The earliest known release with the newest's urgent version, once the device has that, whatever is held of it.
    pub(super) fn earliest(&self, trust: &Trust) -> Option<&Release> {
        let known = self.history.releases().chain(&self.active).filter(|it| trust.upholds(it));
        offers::best(Reason::Shortcut, self.successor()?, known, |_| true)
    }

    /// The newest release, if it is a routine one that includes a revocation which the device has.
    fn successor(&self) -> Option<&Release> {
        let has_revocation = |it: &&Release| it.urgent != Version::NONE && !self.lacks_urgent(it.urgent);
        self.newest.as_ref().filter(has_revocation).filter(|it| !it.retires && !it.is_urgent_decision())
    }

    /// The revocation that the device has, and that routine releases have replaced.
    pub fn revocation(&self, trust: &Trust) -> Option<&Release> {
        self.earliest(trust).filter(|earliest| earliest.is_urgent_decision())
    }

    /// The latest revocation, if a root has ended it. The one that is signed again will name the same payloads.
    pub(super) fn lapsed_shortcut(&self, trust: &Trust) -> Option<&Release> {
        let latest = self.history.releases().find(|it| it.is_urgent_decision() && self.is_last_urgent(it.urgent));
        latest.filter(|it| !trust.upholds(it))
    }

    fn is_last_urgent(&self, urgent: Version) -> bool {
        self.newest.as_ref().is_none_or(|newest| newest.urgent == urgent && !newest.is_urgent_decision())
    }

    /// Whether the statement could be of use: the newest has steps to cut from, a lapsed shortcut has payloads, or they
    /// would be fetched.
    pub(super) fn may_have_bytes(&self, trust: &Trust) -> bool {
        self.successor()
            .is_some_and(|newest| newest.log_len() > 0 || self.call.is_some() || self.lapsed_shortcut(trust).is_some())
    }

    /// Whether there is a [revocation](Self::revocation), and the device has no statement of it that counts.
    pub fn seeks_shortcut(&self, trust: &Trust) -> bool {
        self.may_have_bytes(trust) && self.revocation(trust).is_none()
    }

    /// Whether an upheld release with these versions could be the one that is sought.
    pub fn may_take_shortcut(&self, version: Version, urgent: Version, trust: &Trust) -> bool {
        self.successor().is_some_and(|newest| urgent == newest.urgent && version < newest.version)
            && self.may_have_bytes(trust)
            && self.earliest(trust).is_none_or(|known| version < known.version && !known.is_urgent_decision())
            // The store has one file for each version.
            && self.stored_releases().chain(&self.bounds).all(|stored| stored.general_body().version != version)
    }
}
