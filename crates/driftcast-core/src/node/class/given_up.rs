//! The revocations that a device has had or heard of, and that its release has replaced although its signer did not know
//! of them. The bundle may lack such a revocation, so the device is not healthy. See `journal/given-up-revocations.md`.

use serde::{Deserialize, Serialize};

use super::Class;
use crate::statement::{Release, Statement, Subject, Trust};
use crate::{Timestamp, Version};

/// One is enough for the alarm. The others keep it up when a release answers only some of them.
const MAX_GIVEN_UP: usize = 4;

/// A release that is or includes a revocation which the device has given up. A file keeps its statement.
#[derive(Clone, Serialize, Deserialize)]
pub struct GivenUp<R = Release> {
    release: R,
    /// The urgent version of the last active release that lacked it.
    lacked_by: Version,
    /// That release's date. A revocation of keys makes a decision again with a new urgent version and the same date.
    lacked_at: Timestamp,
}

impl GivenUp {
    /// Whether `active` still lacks the revocation. A release names only its parents, so one that does not show whether
    /// its signer knew is judged by its urgent version: only an urgent publication vouches for a bundle.
    fn stands_against(&self, active: &Release, trust: &Trust) -> bool {
        let is_included = active.place().includes(&self.release.place());
        let is_unreviewed =
            active.issued == self.lacked_at || (active.place().urgent() == self.lacked_by && !is_included);
        may_lack(active, &self.release) && (is_unreviewed || shows_no_word(active, &self.release, trust))
    }
}

/// Whether `active` has another bundle and another revocation than `earlier`, whose keys it has not overruled.
fn may_lack(active: &Release, earlier: &Release) -> bool {
    let urgent = earlier.place().urgent();
    // Two machines that share a lane can give two revocations one version.
    let are_twins = active.is_urgent_decision() && earlier.is_urgent_decision();
    !active.retires
        && active.place().rank.content != earlier.place().rank.content
        && urgent != Version::NONE
        && (urgent != active.place().urgent() || are_twins)
        && !active.has_revoked(earlier.version.epoch())
}

/// Whether the statement of `active` proves that its signer did not know of the revocation in `earlier`.
fn shows_no_word(active: &Release, earlier: &Release, trust: &Trust) -> bool {
    // Only while a signer has a listed key does every release hand on what was heard of it. The issuer always has one.
    let is_listed = trust.upholds(earlier) || trust.signer_of(earlier).is_some_and(|key| !key.is_delegated());
    let should_tell = active.lineage.awareness.is_some() && earlier.lineage.awareness.is_some() && is_listed;
    active.place().has_missed(earlier.place().urgent())
        || (should_tell && Subject::Revocations.is_unaware(trust, active, earlier))
}

impl Class {
    /// The highest urgent version that the device has given up.
    pub fn given_up_urgent(&self) -> Option<Version> {
        self.given_up.iter().map(|it| it.release.place().urgent()).max().filter(|_| self.takes)
    }

    /// Notes the revocation in `release`, if the device has gone past it to a release that was signed without word of it.
    pub(super) fn note_if_given_up(&mut self, release: &Release, trust: &Trust) {
        let (Some(active), release) = (self.last().map(Release::general), release.general()) else { return };
        // A device that refuses the active release's rival has not gone past it.
        let is_passed =
            release.version < active.version && active.keeps_urgent(release.version.epoch(), release.urgent);
        if is_passed && may_lack(&active, &release) && shows_no_word(&active, &release, trust) {
            self.keep_given_up(GivenUp { release, lacked_by: active.place().urgent(), lacked_at: active.issued });
        }
    }

    /// Forgets the revocations that the active release includes or overrules.
    pub(super) fn review_given_up(&mut self, trust: &Trust) {
        let Some(active) = self.last().map(Release::general) else { return };
        self.given_up.retain(|it| it.stands_against(&active, trust));
        self.given_up.iter_mut().for_each(|it| (it.lacked_by, it.lacked_at) = (active.place().urgent(), active.issued));
    }

    fn keep_given_up(&mut self, new: GivenUp) {
        if self.given_up.iter().all(|it| it.release.place().urgent() != new.release.place().urgent()) {
            self.given_up.push(new);
            self.given_up.sort_by_key(|it| std::cmp::Reverse(it.release.version));
            self.given_up.truncate(MAX_GIVEN_UP);
        }
    }

    pub fn given_up_to_save(&self) -> impl Iterator<Item = GivenUp<Statement>> {
        self.given_up.iter().map(|GivenUp { release, lacked_by, lacked_at }| GivenUp {
            release: release.statement().clone(),
            lacked_by: *lacked_by,
            lacked_at: *lacked_at,
        })
    }

    pub fn recall_given_up(&mut self, GivenUp { release, lacked_by, lacked_at }: GivenUp<Statement>, trust: &Trust) {
        if let Ok(release) = trust.verify_release(&release) {
            self.keep_given_up(GivenUp { release, lacked_by, lacked_at });
            self.review_given_up(trust);
        }
    }
}
