//! What an issuer may sign when it stages, schedules, promotes or halts a bundle.

use anyhow::Result;
use driftcast_core::statement::{Audience, Release, RolloutTerms};
use driftcast_core::{Timestamp, sha256};
use driftcast_issuer::Content;

use super::oracle::{Known, Oracle, require};

/// The hashes of a statement's bundles.
pub(super) fn bundles_of(general: &Release) -> impl Iterator<Item = [u8; 32]> {
    [general].into_iter().chain(general.staged()).filter(|it| !it.retires).map(|it| it.sha256)
}

impl Oracle {
    pub fn has_schedules(&self) -> bool {
        self.publications.iter().filter_map(|it| it.release.rollout_terms()).any(|terms| terms.not_before.is_some())
    }

    /// Whether the thief was the first to sign the bundle whose hash starts so.
    pub fn is_forged(&self, sha256_start: &[u8]) -> bool {
        let has = |release| bundles_of(release).any(|hash| hash.starts_with(sha256_start));
        self.publications.iter().position(|it| has(&it.release)).is_some_and(|first| self.forged.contains(&first))
    }

    /// One of the `known` publications that knew of a bundle's rollout, and ended it before its promotion.
    pub fn cancellation(&self, bundle: [u8; 32], known: &Known) -> Option<usize> {
        known.iter().copied().find(|place| {
            let publication = &self.publications[*place];
            let earlier = || publication.outranks.iter().map(|it| &self.publications[*it].release);
            bundles_of(&publication.release).all(|own| own != bundle)
                && earlier().any(|it| it.staged().is_some_and(|staged| staged.sha256 == bundle))
                && earlier().all(|it| it.sha256 != bundle)
        })
    }

    /// Checks the release that an issuer which has these publications in its records has `made` for `content`.
    pub fn check_rollout(&self, content: &Content, made: &Release, known: &Known, now: Timestamp) -> Result<()> {
        let gives = |general: &Release, bundle: [u8; 32], terms: &RolloutTerms| match &made.rollout {
            Some(rollout) => (made.sha256, rollout.sha256, &rollout.terms) == (general.sha256, bundle, terms),
            None => made.sha256 == bundle && terms.audience.is_everyone() && terms.not_before <= Some(now),
        };
        let widens = |present: &Release, audience: &Audience| {
            present.rollout.as_ref().is_some_and(|rollout| {
                let terms = RolloutTerms { audience: rollout.terms.audience.union(audience), ..rollout.terms.clone() };
                gives(present, rollout.sha256, &terms) && self.cancellation(rollout.sha256, known).is_none()
            })
        };
        let latest = known.iter().filter(|it| !self.is_superseded(**it, known));
        let mut latest =
            latest.map(|it| &self.publications[*it].release).filter(|it| it.class == made.class).peekable();
        let is_sound = match content {
            Content::Staged(bundle, terms) if latest.peek().is_none() => {
                made.retires == made.rollout.is_some() && gives(made, sha256(bundle), terms)
            }
            Content::Staged(bundle, terms) => latest.any(|present| gives(present, sha256(bundle), terms)),
            Content::Promotion(audience) => latest.any(|present| widens(present, audience)),
            Content::General => made.rollout.is_none() && latest.any(|present| present.sha256 == made.sha256),
            Content::Bundle(bundle) => made.rollout.is_none() && made.sha256 == sha256(bundle),
            _ => made.rollout.is_none(),
        };
        require(is_sound, "terms", || {
            format!("{} {} is not what {content:?} asks of the latest decision", made.class, made.version)
        })
    }
}
