//! The result of an audit.

use serde::Serialize;

use super::fault::Fault;
use crate::replica::attestation::{LineKind, Note};
use crate::replica::line::Record;

/// What an audit has found. The log passes if there is no fault.
#[derive(Clone, Debug)]
pub struct Audit {
    /// Every line, in the order in which it was given.
    pub lines: Vec<AuditedLine>,
    /// What is wrong.
    pub faults: Vec<Fault>,
    /// What is not wrong, but limits what the log proves.
    pub remarks: Vec<String>,
}

/// A line of the log, and how far it can be believed.
#[derive(Clone, Debug, Serialize)]
pub struct AuditedLine {
    /// Of a line that has no release, only the date, the key, the machine and the version's epoch mean anything.
    #[serde(flatten)]
    pub record: Record,
    /// What it was.
    pub kind: LineKind,
    /// Why.
    pub note: Option<Note>,
    /// The names of those who approved it, if its class needs that.
    pub approvers: Vec<String>,
    /// Whether a key has signed all of that.
    pub proof: Proof,
}

/// Whether a line is proven, or why not.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "kebab-case")]
pub enum Proof {
    /// A release key signed it while it was in force.
    Proven,
    /// It was there before the first attestation.
    BeforeUpgrade,
    /// It came later, and has no attestation.
    EarlierProgram,
    /// Its key was revoked, and the revocation did not know of it. It may be from an outage, or a thief's.
    RevokedKey,
    /// Only a twin of one of the fleet's roots lists its key.
    TwinRoot,
    /// It is altered or made up.
    Faulty,
}
