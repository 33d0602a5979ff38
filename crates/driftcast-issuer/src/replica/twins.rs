//! Roots that some devices hold in place of the issuer's own. Such devices refuse all that the issuer signs, until a
//! root comes that theirs endorses too.

use driftcast_format::statement::Trust;
use serde::{Deserialize, Serialize};

use super::state::Signed;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct TwinRoots {
    known: Vec<Signed>,
    /// The operator has given up every twin up to this epoch. A root key that was since removed can sign any number.
    pub abandoned_through: u32,
}

impl TwinRoots {
    pub fn note(&mut self, root: Signed) {
        self.merge(Self { known: vec![root], abandoned_through: 0 });
    }

    pub fn abandon(&mut self, epoch: u32) {
        self.merge(Self { known: Vec::new(), abandoned_through: epoch });
    }

    pub fn merge(&mut self, other: Self) {
        self.abandoned_through = self.abandoned_through.max(other.abandoned_through);
        self.known.extend(other.known);
        self.known.retain(|root| root.0.head().version.epoch() > self.abandoned_through);
        self.known.sort_by_cached_key(|root| root.0.to_bytes());
        self.known.dedup();
    }

    /// The chains of the devices that cannot follow `trust`.
    pub fn stranded(&self, trust: &Trust) -> Vec<Trust> {
        self.known.iter().filter_map(|root| trust.stranded_by(&root.0).ok()?).collect()
    }
}
