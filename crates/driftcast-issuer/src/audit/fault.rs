//! What an audit can find wrong.

use std::fmt;

use driftcast_base::{encoding, hash};
use driftcast_format::{ClassId, Version};

use crate::replica::attestation::{FaultId, Hex, LineHash};

/// One thing that is wrong with a log.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Fault {
    /// It stays the same as the log grows.
    pub(super) id: FaultId,
    pub(super) kind: FaultKind,
    /// The line that it is about, counted from 0.
    pub(super) at: Option<usize>,
    text: String,
    /// Whether a later line says that the operator has looked at it.
    pub is_acknowledged: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum FaultKind {
    /// A line is not what was signed.
    Altered,
    /// The log lacks something, which a lost page would explain too.
    Missing,
    Misplaced,
}

impl Fault {
    /// `text` follows the line's number.
    pub(super) fn of_line(kind: FaultKind, at: usize, about: LineHash, text: &str) -> Self {
        Self { at: Some(at), ..Self::new(kind, &about.0, format!("line {} {text}", at + 1)) }
    }

    /// The log lacks a release. It is one fault, whatever shows that.
    pub(super) fn of_release(class: ClassId, version: Version, text: String) -> Self {
        Self::new(FaultKind::Missing, &encoding::encode(&(class, version)), text)
    }

    pub(super) fn new(kind: FaultKind, about: &[u8], text: String) -> Self {
        Self { id: Hex(hash::cut(&[&[kind as u8], about])), kind, at: None, text, is_acknowledged: false }
    }
}

impl fmt::Display for Fault {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}{}", self.text, if self.is_acknowledged { " (acknowledged)" } else { "" })
    }
}
