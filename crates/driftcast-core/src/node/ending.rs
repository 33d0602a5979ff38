//! What a node keeps in memory of a small payload, so that it can make and check capsules without reading its disk.

use bytes::Bytes;
use sha2::{Digest, Sha256};

use crate::payload::PayloadSpec;
use crate::statement::MAX_ENDING_BYTES;
use crate::{encoding, memo};

/// The end of a whole payload, or of the start that is known of a partial one.
pub struct Ending {
    /// How many bytes were read, and the state of their hash.
    pub len: u64,
    hasher: Sha256,
    /// The last of them.
    pub bytes: Bytes,
    /// All of them, for as long as the payload is a [carrier](super::riders::carriers).
    pub whole: Option<Bytes>,
    /// How far from the end each step in those starts, nearest first.
    pub step_starts: Vec<usize>,
    /// The length of the last step, however long that is.
    pub last_step_bytes: Option<u64>,
}

/// How far a job has got with a payload's [`Ending`].
#[derive(Default)]
pub enum Reading {
    #[default]
    NotBegun,
    Running,
    Done(Box<Ending>),
}

impl Reading {
    pub fn done(&self) -> Option<&Ending> {
        if let Self::Done(ending) = self { Some(ending) } else { None }
    }
}

impl Ending {
    /// The last `step_bytes` of `all` are steps.
    pub fn of(all: &[u8], step_bytes: usize) -> Self {
        let last = |count: usize| &all[all.len().saturating_sub(count)..];
        let mut steps = last(step_bytes);
        let starts = std::iter::from_fn(|| {
            let start = steps.len();
            encoding::take::<&[u8]>(&mut steps).map(|_| start)
        });
        let mut step_starts: Vec<_> = starts.collect();
        step_starts.reverse();
        let last_step_bytes = step_starts.first().map(|start| *start as u64);
        step_starts.retain(|start| *start <= MAX_ENDING_BYTES);
        step_starts.shrink_to_fit();
        let bytes = memo::share(Bytes::copy_from_slice(last(MAX_ENDING_BYTES)));
        Self {
            len: all.len() as u64,
            hasher: Sha256::new_with_prefix(all),
            bytes,
            whole: Some(Bytes::copy_from_slice(all)),
            step_starts,
            last_step_bytes,
        }
    }

    /// Whether the bytes that were read, followed by `rest`, have the payload's signed digest. It hashes only `rest`.
    pub fn is_completed_by(&self, spec: &PayloadSpec, rest: &[u8]) -> bool {
        spec.matches(&self.hasher.clone().chain_update(rest).finalize().into())
    }
}
