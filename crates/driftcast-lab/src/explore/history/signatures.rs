//! Machines check the same few signatures at every step, which would take two thirds of a history's time.

use std::sync::Mutex;

use driftcast_core::lab::Memo;
use rustc_hash::FxHashMap;

use crate::locked;

/// A memo of signature checks, and of nothing else.
#[derive(Default)]
pub(super) struct Signatures(Mutex<FxHashMap<Vec<u8>, bool>>);

impl Memo for Signatures {
    fn passes(&self, inputs: &[&[u8]], check: &dyn Fn() -> bool) -> bool {
        *locked(&self.0).entry(inputs.concat()).or_insert_with(check)
    }
}
