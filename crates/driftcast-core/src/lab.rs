//! The door through which a simulator shares pure work and immutable bytes between the devices of one process.
//!
//! It exists only with the `lab` feature.

use std::sync::Arc;

use bytes::Bytes;
pub use driftcast_base::memo::lab::*;

/// Any `bytes`, in pieces. Wherever they are a journal's records, the symbols are in the buffers of `memo`.
pub fn share_journal(memo: &Arc<dyn Memo>, bytes: &[u8]) -> Vec<Bytes> {
    with(memo, || crate::node::share_journal(bytes))
}
