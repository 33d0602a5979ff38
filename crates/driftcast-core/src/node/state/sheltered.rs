//! The steps of active releases that have made way on a full disk. A checkpoint can be made again from its bundle, and a
//! step cannot. Without it the device could never pass its release on, so short ones wait in memory until there is room.

use std::collections::BTreeMap;

use crate::parcel::Candidate;
use crate::payload::{PayloadId, PayloadSpec};

/// The smallest device can spare this much memory.
const MAX_BYTES: u64 = 500_000;

/// Each one's length, and its bytes once they have been read.
#[derive(Default)]
pub struct Sheltered(BTreeMap<PayloadId, (u64, Option<Candidate>)>);

impl Sheltered {
    /// Keeps a place for the payload, and says whether there was one.
    pub fn reserve(&mut self, spec: &PayloadSpec) -> bool {
        let fits = self.0.values().map(|(len, _)| len).sum::<u64>() + spec.len <= MAX_BYTES;
        self.0.extend(fits.then_some((spec.id, (spec.len, None))));
        fits
    }

    pub fn fill(&mut self, id: PayloadId, bytes: Candidate) {
        self.0.entry(id).and_modify(|(_, held)| *held = Some(bytes));
    }

    /// Forgets those that are not needed any more, and gives up those that may return to the disk.
    pub fn take(
        &mut self,
        is_needed: impl Fn(PayloadId) -> bool,
        may_return: impl Fn(PayloadId) -> bool,
    ) -> Vec<Candidate> {
        self.0.retain(|id, _| is_needed(*id));
        self.0
            .extract_if(.., |id, (_, held)| held.is_some() && may_return(*id))
            .filter_map(|(_, (_, held))| held)
            .collect()
    }
}
