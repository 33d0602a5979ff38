//! How a device that has gone past a revocation comes by that release, so that it has a shortcut to offer.
//!
//! It may have skipped the release, or a rotation may have signed it again. Such a release joins only the history, so the
//! device never activates it. Its steps are cut from the payloads that are held.

use super::Class;
use crate::Version;
use crate::offers::{self, Reason};
use crate::statement::{Release, Trust};

impl Class {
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

    /// Whether the statement alone could be of use: the newest has steps to cut from, or a lapsed shortcut has payloads.
    pub(super) fn may_have_bytes(&self, trust: &Trust) -> bool {
        self.successor().is_some_and(|newest| newest.log_len() > 0 || self.lapsed_shortcut(trust).is_some())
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
