//! The revocations that a device has had or heard of, and that its release has replaced although its signer did not know
//! of them. The bundle may lack such a revocation, so the device is not healthy. See `journal/given-up-revocations.md`.
//!
//! Any release of a list's base may add ids, so each counts as a revocation here, although none is urgent.

use serde::{Deserialize, Serialize};

use super::{Release, Statement, Subject, Trust};
use crate::{Timestamp, Version};

/// A release that is or includes a revocation which the device has given up. A file keeps its statement.
#[derive(Clone, Serialize, Deserialize)]
pub struct GivenUp<R = Release> {
    release: R,
    /// The urgent version of the last active release that lacked it.
    lacked_by: Version,
    /// That release's date. A revocation of keys makes a decision again with a new urgent version and the same date.
    lacked_at: Timestamp,
}

impl GivenUp<Statement> {
    /// Takes back what [`GivenUp::to_saved`] gave, with a function that opens its statement.
    pub fn open<E>(self, open: impl FnOnce(&Statement) -> Result<Release, E>) -> Result<GivenUp, E> {
        Ok(GivenUp { release: open(&self.release)?, lacked_by: self.lacked_by, lacked_at: self.lacked_at })
    }
}

impl GivenUp {
    /// The revocation in `earlier`, if a device has gone past it to an `active` release that was signed without word of it.
    pub fn of(active: &Release, earlier: &Release, trust: &Trust) -> Option<Self> {
        let (active, release) = (active.general(), earlier.general());
        // A device that refuses the active release's rival has not gone past it.
        let is_passed =
            release.version < active.version && active.keeps_urgent(release.version.epoch(), release.urgent);
        (is_passed && may_lack(&active, &release) && shows_no_word(&active, &release, trust)).then(|| Self {
            release,
            lacked_by: active.place().urgent(),
            lacked_at: active.issued,
        })
    }

    /// The version of its release.
    pub fn version(&self) -> Version {
        self.release.version
    }

    /// The version of the revocation.
    pub fn revocation(&self) -> Version {
        revocation(&self.release)
    }

    /// Says whether it still stands once `active` is the device's release, which may include or overrule it.
    pub fn review(&mut self, active: &Release, trust: &Trust) -> bool {
        let active = active.general();
        let stands = self.stands_against(&active, trust);
        (self.lacked_by, self.lacked_at) = (active.place().urgent(), active.issued);
        stands
    }

    /// The form that is saved.
    pub fn to_saved(&self) -> GivenUp<Statement> {
        GivenUp { release: self.release.statement().clone(), lacked_by: self.lacked_by, lacked_at: self.lacked_at }
    }

    /// Whether `active` still lacks the revocation. A release names only its parents, so one that does not show whether
    /// its signer knew is judged by its urgent version: only an urgent publication vouches for a bundle.
    fn stands_against(&self, active: &Release, trust: &Trust) -> bool {
        let is_included = active.place().includes(&self.release.place());
        let is_unreviewed =
            active.issued == self.lacked_at || (active.place().urgent() == self.lacked_by && !is_included);
        let is_unreviewed = is_unreviewed && !is_base(&self.release);
        may_lack(active, &self.release) && (is_unreviewed || shows_no_word(active, &self.release, trust))
    }
}

fn is_base(release: &Release) -> bool {
    release.is_list && release.class.list_of().is_none()
}

/// The version of the newest revocation that `release` is or includes.
fn revocation(release: &Release) -> Version {
    if is_base(release) { release.place().id().version } else { release.place().urgent() }
}

/// Whether `active` has another bundle and another revocation than `earlier`, whose keys it has not overruled.
fn may_lack(active: &Release, earlier: &Release) -> bool {
    let urgent = revocation(earlier);
    // Two machines that share a stripe can give two revocations one version.
    let are_twins = active.is_urgent_decision() && earlier.is_urgent_decision();
    !active.retires
        && active.place().rank.content != earlier.place().rank.content
        && urgent != Version::NONE
        && (urgent != revocation(active) || are_twins)
        && !active.has_revoked(earlier.version.epoch())
}

/// Whether the statement of `active` proves that its signer did not know of the revocation in `earlier`.
fn shows_no_word(active: &Release, earlier: &Release, trust: &Trust) -> bool {
    if is_base(earlier) {
        let known = active.lineage.known_urgent.as_ref().filter(|_| is_base(active));
        return known.is_some_and(|known| known.lacks(revocation(active), revocation(earlier)));
    }
    // Only while a signer has a listed key does every release hand on what was heard of it. The issuer always has one.
    let is_listed = trust.upholds(earlier) || trust.signer_of(earlier).is_some_and(|key| !key.is_delegated());
    let should_tell = active.lineage.awareness.is_some() && earlier.lineage.awareness.is_some() && is_listed;
    active.place().has_missed(earlier.place().urgent())
        || (should_tell && Subject::Revocations.is_unaware(trust, active, earlier))
}
