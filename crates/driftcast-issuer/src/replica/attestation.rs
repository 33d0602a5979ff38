//! What a release key signs of a line of the log: what it was, why, and which lines came before. None of it is sent.

use std::fmt;
use std::str::FromStr;

use driftcast_format::Version;
use driftcast_format::statement::Approval;
use serde::de::Error;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::IssuerError;

/// The catalog holds up to 127 notes, and is written with every heartbeat.
const MAX_NOTE_BYTES: usize = 500;

/// The SHA-256 of a line, or of a page's lines.
pub(crate) type LineHash = Hex<32>;
/// The start of the SHA-256 of something that the audit has found wrong.
pub(crate) type FaultId = Hex<16>;

/// What a line of the log stands for.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum LineKind {
    /// A new bundle, or the end of a class.
    #[default]
    Publication,
    /// An earlier bundle, as a new decision.
    Rollback,
    /// A bundle that was signed again: under a new root, or above a rival that it beats.
    Repeat,
    /// A new root.
    Rotation,
    /// A new root after a theft.
    Revocation,
    /// The operator's word that the log's faults have been looked at.
    Acknowledgement,
}

impl LineKind {
    /// Whether a line of this kind has a release.
    pub fn is_release(self) -> bool {
        matches!(self, Self::Publication | Self::Rollback | Self::Repeat)
    }
}

impl fmt::Display for LineKind {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.serialize(f)
    }
}

/// The operator's reason for a line, such as a ticket's number.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "String")]
pub struct Note(String);

impl Note {
    /// The text, which may hold any character.
    pub fn as_str(&self) -> &str {
        &self.0
    }
}

impl TryFrom<String> for Note {
    type Error = IssuerError;

    fn try_from(text: String) -> Result<Self, IssuerError> {
        if text.len() <= MAX_NOTE_BYTES {
            Ok(Self(text))
        } else {
            Err(IssuerError::LongNote { bytes: text.len(), limit: MAX_NOTE_BYTES })
        }
    }
}

impl FromStr for Note {
    type Err = IssuerError;

    fn from_str(text: &str) -> Result<Self, IssuerError> {
        text.to_owned().try_into()
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Attestation {
    pub kind: LineKind,
    pub note: Option<Note>,
    pub approvals: Vec<Approval>,
    /// The lines and pages that no other line had named. There are several where machines have worked apart.
    pub after: Vec<LineHash>,
    pub pages: PagesSeen,
    /// The lines of an earlier program among those, whose releases the signer has verified.
    pub verified: Vec<LineHash>,
    /// Those whose releases say that they had an attestation. The history drops such a release once it is replaced.
    pub stripped: Vec<LineHash>,
    /// The decisions that the release replaces, and that this log's machines did not make.
    pub heard: Vec<Version>,
    /// How many times the issuer had found itself restored. Each time may have cost the log its end.
    pub restores: u32,
    pub acknowledged: Vec<FaultId>,
    /// The other lines of its rotation, which have no signature of their own, since a token takes long for each.
    pub shared_with: Vec<LineHash>,
    /// The epoch in which it was made. A panel's release may be from an earlier one.
    pub epoch: u32,
    /// The key's place among that epoch's release keys.
    pub signer: Option<u8>,
    pub signature: Option<Hex<64>>,
}

/// How far the log's pages have been searched for lines that nothing names, so that the next signer need not read them.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct PagesSeen {
    pub count: u32,
    /// A hash of their names, since a merge may put others among them.
    pub names: Hex<8>,
    /// Those that could not be read at once.
    pub unread: Vec<String>,
}

/// Bytes, which JSON has in hexadecimal.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Hex<const N: usize>(pub [u8; N]);

impl<const N: usize> Default for Hex<N> {
    fn default() -> Self {
        Self([0; N])
    }
}

impl<const N: usize> Serialize for Hex<N> {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        if to.is_human_readable() { hex::serialize(self.0, to) } else { to.serialize_bytes(&self.0) }
    }
}

impl<'a, const N: usize> Deserialize<'a> for Hex<N> {
    fn deserialize<D: Deserializer<'a>>(from: D) -> Result<Self, D::Error> {
        let bytes: Vec<u8> = if from.is_human_readable() { hex::deserialize(from) } else { Vec::deserialize(from) }?;
        bytes.try_into().map(Self).map_err(|_| Error::custom(format_args!("expected {N} bytes")))
    }
}
