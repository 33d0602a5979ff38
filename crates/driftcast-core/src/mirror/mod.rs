//! A mirror: a relay's statements and symbols as static files, which any web server can hand out.
//!
//! Two small files change, the [`Head`] and the [`Heartbeats`]. Every other is named by its content. Nothing in a mirror
//! is trusted. `docs/transports.md` specifies the format.

mod block;
mod head;
mod merge;

use std::collections::BTreeMap;
use std::sync::Arc;

pub use self::block::{BlockFile, BlockReader, RESTART_RECORDS};
pub use self::head::{Entry, FormatError, Head, Heartbeats, MAGIC_START, MAX_FILE_BYTES, StatementFile};
pub use self::merge::{left_out, merge_heartbeats, merge_releases};
use crate::payload::{MerkleCap, PayloadId};
use crate::statement::{Release, Statement, Trust};

/// The name of the [`Head`]'s file.
pub const HEAD: &str = "head";
/// The name of the [`Heartbeats`]' file.
pub const HEARTBEATS: &str = "heartbeats";
/// The folder of each [`StatementFile`].
pub const STATEMENTS: &str = "statements";
/// The folder of each [`BlockFile`].
pub const PAYLOADS: &str = "payloads";

/// What a node could put into a mirror.
#[derive(Clone)]
pub struct Offer {
    /// Its chain of roots.
    pub trust: Trust,
    /// Each class's newest release, and the former ones that it could pass on.
    pub releases: Vec<Release>,
    /// The issuer's and the delegates'.
    pub heartbeats: Vec<Statement>,
    /// Those of the releases' payloads from which it can mint.
    pub payloads: BTreeMap<PayloadId, Arc<MerkleCap>>,
}

/// Whether a path has the form of a statement's or a block's. A writer removes no other file.
pub fn is_immutable(path: &str) -> bool {
    let is_ours = |name: &str| {
        let is_hex =
            |word: &str| !word.is_empty() && word.bytes().all(|byte| matches!(byte, b'0'..=b'9' | b'a'..=b'f'));
        let words: Vec<_> = name.split('-').collect();
        words.iter().all(|word| is_hex(word)) && matches!(words[..], [first, _, ..] if [8, 24].contains(&first.len()))
    };
    path.split_once('/').is_some_and(|(folder, name)| [STATEMENTS, PAYLOADS].contains(&folder) && is_ours(name))
}
