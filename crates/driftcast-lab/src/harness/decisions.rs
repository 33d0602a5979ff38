//! What the operator asks of the issuer for a scenario's bundles, and the events that record the answers.

use anyhow::Result;
use driftcast_core::statement::{Release, RolloutTerms};
use driftcast_core::{ClassName, Timestamp, Version, sha256};
use driftcast_issuer::{ClassReport, Content, Decision, Issuer, IssuerError, Publication};

use crate::record::{Digest, EventKind};
use crate::scenario::Scenario;

/// A release's version, and its bundle's hash.
type Signed = (Version, [u8; 32]);

pub(super) struct Operator<'a> {
    pub scenario: &'a Scenario,
    pub issuer: &'a Issuer,
    /// What a correct wall clock reads at the start of the run.
    pub origin_unix_ms: i64,
    /// What the issuer's clock reads.
    pub now: Timestamp,
}

impl Operator<'_> {
    /// Publishes a bundle, or makes one of its promotions, which count from 1.
    pub fn publish(&self, bundle: usize, promotion: usize) -> Result<Vec<EventKind>> {
        let (bytes, about) = (self.scenario.read_bundle(bundle)?, &self.scenario.bundles[bundle]);
        let (class, hash) = (about.class.parse()?, sha256(&bytes));
        let refusal = |message: String| Ok(vec![EventKind::Refused { bundle, promotion, message }]);
        let issuer = super::secrets::before_bundle(self.scenario, self.issuer, bundle, self.now)?;
        let decide = |content| Operator { issuer: &issuer, ..*self }.decide(&class, content, about.urgent);
        let made = match about.stages().get(promotion).map(|stage| stage.audience.clone()) {
            Some(audience) if promotion == 0 => {
                let not_before = about.not_before_us().map(|date_us| self.date(date_us));
                decide(Content::Staged(bytes, RolloutTerms { audience, not_before }))
            }
            Some(audience) if self.rollout(bundle)?.is_some_and(|[_, staged]| staged == hash) => {
                decide(Content::Promotion(audience))
            }
            Some(_) => return refusal("the issuer's status does not show the bundle as staged".into()),
            None if self.is_halt(bundle, hash)? => decide(Content::General),
            None => decide(Content::Bundle(bytes)),
        };
        let made = match made {
            // Publishing the general bundle again leaves a rollout as it is, and the scenario means to end it.
            Ok(made) if !made.is_new && about.rollout.is_none() => decide(Content::General)?,
            Ok(made) if !made.is_new => return refusal("the issuer had signed these terms already".into()),
            Err(error @ IssuerError::Rollout(..)) if about.rollout.is_some() => return refusal(error.to_string()),
            made => made?,
        };
        Ok(release_events(&made.release, |class, version, sha256| match promotion {
            // A secret release has a keyed hash, and the referee compares the files of devices with the bundle's own.
            0 if made.release.secret.is_some() => EventKind::Published { bundle, class, version, sha256: Digest(hash) },
            0 => EventKind::Published { bundle, class, version, sha256 },
            _ => EventKind::Promoted { bundle, promotion: Some(promotion), class, version, sha256 },
        }))
    }

    /// Signs the plain releases whose dates have come, as `issuer run` does, and returns the next date.
    pub fn sign_due(&self, events: &mut Vec<EventKind>) -> Result<Option<Timestamp>> {
        let due = self.issuer.sign_due(self.now)?;
        for Publication { release, .. } in &due.published {
            let bundle = self.scheduled_bundle(release)?;
            let event =
                |class, version, sha256| EventKind::Promoted { bundle, promotion: None, class, version, sha256 };
            events.extend(release_events(release, event));
        }
        events.extend(due.withheld.iter().map(|(_, error)| EventKind::Trouble { message: error.to_string() }));
        Ok(due.next)
    }

    fn decide(&self, class: &ClassName, content: Content, urgent: bool) -> Result<Publication, IssuerError> {
        let (issuer, start) = (self.issuer, self.issuer.begin(class)?);
        // The operator passes `--unheard`, and does not wait for an issuer that has lost its state to hear the fleet.
        let decision = Decision { content, urgent: urgent || start.is_blind(), now: self.now };
        match issuer.decide(start, &decision, &|_| ()) {
            // The operator looks at the conflict or the loss, and does as the refusal says.
            Err(IssuerError::Unreviewed { class, .. } | IssuerError::SetBack(class)) => {
                issuer.decide(issuer.begin(&class)?, &Decision { urgent: true, ..decision }, &|_| ())
            }
            made => made,
        }
    }

    /// The hashes of the general bundle and the staged one, if the issuer's status shows a rollout in this bundle's class.
    fn rollout(&self, bundle: usize) -> Result<Option<[[u8; 32]; 2]>> {
        let class = &self.scenario.bundles[bundle].class;
        let report = self.issuer.classes()?.into_iter().find(|report| report.class.as_str() == class);
        let Some(ClassReport { class, rollout: Some(staged), .. }) = report else { return Ok(None) };
        let line = self.issuer.history()?.into_iter().rfind(|line| line.class == class);
        Ok(line.map(|general| [general.sha256, staged.sha256]))
    }

    /// With no rollout to halt, the operator publishes a rollback's file.
    fn is_halt(&self, bundle: usize, hash: [u8; 32]) -> Result<bool> {
        Ok(self.scenario.spec.bundles[bundle].rollback
            && self.rollout(bundle)?.is_some_and(|[general, _]| general == hash))
    }

    /// Of the scheduled bundles with this release's bytes, the one whose date came last.
    fn scheduled_bundle(&self, release: &Release) -> Result<usize> {
        for (bundle, about) in self.scenario.bundles.iter().enumerate().rev() {
            let has_come = about.not_before_us().is_some_and(|date_us| self.date(date_us) <= self.now);
            if has_come
                && about.class == release.class.as_str()
                && sha256(&self.scenario.read_bundle(bundle)?) == release.sha256
            {
                return Ok(bundle);
            }
        }
        anyhow::bail!("the issuer gave everyone {} {}, which was not due", release.class, release.version)
    }

    fn date(&self, date_us: u64) -> Timestamp {
        Timestamp::from_unix_ms(self.origin_unix_ms + (date_us / 1000) as i64)
    }
}

pub(super) fn release_events(
    release: &Release,
    event: impl FnOnce(String, u64, Digest) -> EventKind,
) -> Vec<EventKind> {
    let signed = |release: &Release| (release.version, release.sha256);
    statement_events(&release.class, signed(release), release.staged().map(signed), event)
}

/// `event` for a statement's highest release, and before it one for the general release if that is another.
pub(super) fn statement_events(
    class: &ClassName,
    general: Signed,
    staged: Option<Signed>,
    event: impl FnOnce(String, u64, Digest) -> EventKind,
) -> Vec<EventKind> {
    let (version, hash) = staged.unwrap_or(general);
    let below = staged.map(|_| EventKind::General {
        class: class.to_string(),
        version: general.0.0,
        sha256: Digest(general.1),
    });
    below.into_iter().chain([event(class.to_string(), version.0, Digest(hash))]).collect()
}
