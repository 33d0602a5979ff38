//! One line of the log, and the form in which the catalog and the pages keep it.

use base64::prelude::{BASE64_STANDARD, Engine};
use driftcast_base::{encoding, hash};
use driftcast_format::statement::{FleetId, PublicKey, ReleaseBody, Statement};
use driftcast_format::{ClassName, Timestamp, Version};
use serde::{Deserialize, Serialize};

use super::attestation::{Attestation, Hex, LineHash, LineKind};
use super::packed;
use super::rollout_report::RolloutReport;
use crate::build::Memory;
use crate::history::{Digest, Mark};

/// Parts a stored line's machine from what is kept behind it.
const SEPARATOR: &str = " attested:";

/// What a line of the log says of its release.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Record {
    /// The class that was published.
    pub class: ClassName,
    /// The release's version.
    pub version: Version,
    /// The hash of its bundle.
    #[serde(with = "hex")]
    pub sha256: [u8; 32],
    /// When it was asked for, by the clock of the machine that signed it.
    pub issued_unix_ms: i64,
    /// Whether it goes ahead of other traffic.
    pub urgent: bool,
    /// Signed again, with the same bundle and issue time: under a new root, or above a rival that it beats.
    pub resigned: bool,
    /// Whether it ends the class.
    pub retires: bool,
    /// The bundle's size.
    pub bundle_bytes: u64,
    /// What a device with no earlier version fetches.
    pub whole_bytes: u64,
    /// What a device with the previous version fetches, if it can patch.
    pub patch_bytes: Option<u64>,
    /// The memory that devices need, if the issuer worked that out when it signed.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub memory: Option<Memory>,
    /// The public key that signed it, in hexadecimal. Format 1 recorded none.
    pub key: Option<String>,
    /// The machine that signed it, as given to [`crate::Issuer::on_machine`]. It is that machine's own word.
    pub machine: Option<String>,
    /// The bundle that it stages beside its own. [`Self::patch_bytes`] and [`Self::memory`] are then that bundle's.
    #[serde(skip_deserializing, skip_serializing_if = "Option::is_none")]
    pub rollout: Option<RolloutReport>,
}

impl Record {
    pub(crate) fn digest(&self) -> Digest {
        (std::array::from_fn(|place| self.sha256[place]), self.retires)
    }

    /// Whether it is of the release that first made the decision of `mark`.
    pub(crate) fn made(&self, class: &ClassName, mark: &Mark) -> bool {
        self.class == *class && self.version == mark.id().version && self.sha256.starts_with(&mark.rank.content.0)
    }

    /// Whether it agrees with all that a release says.
    pub(crate) fn describes(&self, body: &ReleaseBody) -> bool {
        let Self { resigned, patch_bytes, memory, key, machine, .. } = self.clone();
        *self == Self { resigned, memory, key, machine, ..Self::new(body, patch_bytes, PublicKey([0; 32]), None) }
    }

    pub(crate) fn new(body: &ReleaseBody, patch_bytes: Option<u64>, key: PublicKey, machine: Option<&str>) -> Self {
        Self {
            class: body.class.clone(),
            version: body.version,
            sha256: body.sha256,
            issued_unix_ms: body.issued.unix_ms(),
            urgent: body.urgent == body.version,
            resigned: false,
            retires: body.retires,
            bundle_bytes: body.len,
            whole_bytes: body.whole().map(|spec| spec.len).sum(),
            patch_bytes,
            memory: None,
            key: Some(hex::encode(key.0)),
            machine: machine.map(Into::into),
            rollout: RolloutReport::of(body),
        }
    }

    /// The record of a line that has no release. Every line has a class and a version, and no release has this version.
    pub(crate) fn of_epoch(epoch: u32, issued: Timestamp, key: Option<PublicKey>, machine: Option<&str>) -> Self {
        Self {
            class: "root".parse().expect("this is a class name"),
            version: Version::new(epoch, 0),
            sha256: [0; 32],
            issued_unix_ms: issued.unix_ms(),
            urgent: false,
            resigned: false,
            retires: false,
            bundle_bytes: 0,
            whole_bytes: 0,
            patch_bytes: None,
            memory: None,
            key: key.map(|key| hex::encode(key.0)),
            machine: machine.map(Into::into),
            rollout: None,
        }
    }
}

/// Nothing in it may be taken for proof before its signatures have been checked.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "Stored", into = "Stored")]
pub(crate) struct Line {
    pub record: Record,
    /// Its release or its root. Earlier programs kept neither this nor an attestation.
    pub statement: Option<Statement>,
    pub attestation: Option<Attestation>,
}

impl Line {
    pub fn unattested(record: Record, statement: Option<&Statement>) -> Self {
        Self { record, statement: statement.cloned(), attestation: None }
    }

    /// Gives a line that was read the rollout of its statement, which is the only signed copy.
    pub fn with_stated_rollout(mut self) -> Self {
        let release = self.statement.as_ref().filter(|_| self.kind().is_release());
        self.record.rollout = release.and_then(|release| RolloutReport::of(&ReleaseBody::unverified(release).ok()?));
        self
    }

    /// An earlier program's line does not tell a rollback from a publication.
    pub fn kind(&self) -> LineKind {
        let unattested = if self.record.resigned { LineKind::Repeat } else { LineKind::Publication };
        self.attestation.as_ref().map_or(unattested, |attestation| attestation.kind)
    }

    /// Its record, if it is of a release.
    pub fn release_record(&self) -> Option<&Record> {
        self.kind().is_release().then_some(&self.record)
    }

    /// The lines and pages that it names.
    pub fn after(&self) -> &[LineHash] {
        self.attestation.as_ref().map_or(&[], |attestation| &attestation.after)
    }

    /// Whether `other` is this line, with or without its attestation.
    pub fn includes(&self, other: &Self) -> bool {
        self.record == other.record && (other.attestation.is_none() || self.attestation == other.attestation)
    }

    /// It covers everything but the signature, and the statement of a line that an earlier program may write without it.
    pub fn hash(&self) -> LineHash {
        let it = &self.record;
        let release = (&it.class, it.version, it.sha256, it.issued_unix_ms, it.urgent, it.resigned, it.retires);
        let costs = (it.bundle_bytes, it.whole_bytes, it.patch_bytes, it.memory);
        let attested = self.attestation.clone().map(|it| (&self.statement, Attestation { signature: None, ..it }));
        Hex(hash::cut(&[b"driftcast line\0", &encoding::encode(&(release, costs, &it.key, &it.machine, attested))]))
    }

    /// What its attestation's signature is of.
    pub fn message(&self, fleet: FleetId) -> Vec<u8> {
        [b"driftcast attestation\0", &fleet.0[..], &self.hash().0].concat()
    }
}

/// Stands for all the lines of a page, so that one attestation can name a log of any length.
pub(crate) fn page_hash(page: &str, lines: &[LineHash]) -> LineHash {
    Hex(hash::cut(&[b"driftcast page\0", &encoding::encode(&(page, lines))]))
}

/// An attestation and its statement are stored behind the machine's name. They cannot have fields of their own while
/// 0.2.0 may share the bucket, since that drops every field that it does not know.
#[derive(Serialize, Deserialize)]
struct Stored {
    #[serde(flatten)]
    record: Record,
    #[serde(default, with = "packed", skip_serializing_if = "Option::is_none")]
    statement: Option<Statement>,
}

impl From<Line> for Stored {
    fn from(Line { record, statement, attestation }: Line) -> Self {
        let record = Record { rollout: None, ..record };
        let Some(attestation) = attestation else { return Self { record, statement } };
        let behind = BASE64_STANDARD.encode(encoding::encode(&(record.machine.is_some(), statement, attestation)));
        let machine = Some(format!("{}{SEPARATOR}{behind}", record.machine.unwrap_or_default()));
        Self { record: Record { machine, ..record }, statement: None }
    }
}

impl From<Stored> for Line {
    fn from(Stored { record, statement }: Stored) -> Self {
        let attested = || {
            let (name, behind) = record.machine.as_ref()?.rsplit_once(SEPARATOR)?;
            let (is_named, statement, attestation): (bool, _, _) =
                encoding::decode(&BASE64_STANDARD.decode(behind).ok()?)?;
            let record = Record { machine: is_named.then(|| name.into()), ..record.clone() };
            Some(Self { record, statement, attestation: Some(attestation) })
        };
        attested().unwrap_or(Self { record, statement, attestation: None }).with_stated_rollout()
    }
}
