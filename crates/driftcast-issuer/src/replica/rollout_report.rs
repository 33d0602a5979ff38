//! What the log and the status say of a rollout.

use driftcast_base::{encoding, hash};
use driftcast_format::Version;
use driftcast_format::statement::{Audience, ReleaseBody};
use serde::{Serialize, Serializer};

use crate::history::{Digest, Mark};

/// A staged release and its terms, as its statement has them.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct RolloutReport {
    /// The version that a device reports while it runs the staged bundle.
    pub version: Version,
    /// The staged bundle's hash.
    #[serde(with = "hex")]
    pub sha256: [u8; 32],
    /// Its size.
    pub bundle_bytes: u64,
    /// What a device with no earlier version fetches for it.
    pub whole_bytes: u64,
    /// The devices that it is for. JSON has it as `--stage` takes it.
    #[serde(serialize_with = "as_text")]
    pub stage: Audience,
    /// No device activates it earlier.
    pub not_before_unix_ms: Option<i64>,
}

impl RolloutReport {
    /// `None` if the release stages nothing.
    pub fn of(general: &ReleaseBody) -> Option<Self> {
        let (terms, staged) = (&general.rollout.as_ref()?.terms, general.staged_body()?);
        Some(Self {
            version: staged.version,
            sha256: staged.sha256,
            bundle_bytes: staged.len,
            whole_bytes: staged.whole().map(|spec| spec.len).sum(),
            stage: terms.audience.clone(),
            not_before_unix_ms: terms.not_before.map(|date| date.unix_ms()),
        })
    }
}

/// Stands for a release's bundle and its rollout. A thief can add or change a rollout, and leave the mark as it is.
pub(crate) fn whole_digest(release: &ReleaseBody) -> Digest {
    with_rollout(Mark::from(release).rank.content, RolloutReport::of(release).as_ref())
}

/// [`whole_digest`], from its parts. It leaves out the version, which changes when a decision is signed again.
pub(crate) fn with_rollout(general @ (start, retires): Digest, rollout: Option<&RolloutReport>) -> Digest {
    let Some(RolloutReport { sha256, stage, not_before_unix_ms, .. }) = rollout else { return general };
    (hash::cut(&[b"driftcast rollout\0", &encoding::encode(&(start, sha256, stage, not_before_unix_ms))]), retires)
}

fn as_text<S: Serializer>(audience: &Audience, to: S) -> Result<S::Ok, S::Error> {
    to.collect_str(audience)
}
