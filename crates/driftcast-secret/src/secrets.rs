//! The generations' secrets that one machine has.

use std::fmt;
use std::sync::Arc;

use driftcast_base::{ClassName, encoding};
use zeroize::Zeroizing;

use crate::generation::GenerationSecret;
use crate::{Cipher, DeviceKey, GenerationId, MasterKey, UnwrapError};

/// A device keeps this many secrets that the newest keys leave out, beside those of its bundles. They may be of a signer
/// who had not heard of another's eviction.
const MOST_LEFT_OUT: usize = 64;

/// What a device or an issuer can read. The default reads only public classes. A clone shares the secrets.
#[derive(Clone, Default)]
pub struct Secrets {
    /// Newest first.
    known: Arc<[(GenerationId, GenerationSecret)]>,
    master: Option<Arc<MasterKey>>,
    has_key: bool,
    refusal: Option<UnwrapError>,
}

/// Why a device will not be able to read a new generation.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Lack {
    /// It was never given a key.
    #[error("this device has no key")]
    NoKey,
    /// Its key does not open the newest keys.
    #[error(transparent)]
    Refused(UnwrapError),
}

const REFUSALS: [UnwrapError; 3] = [UnwrapError::Evicted, UnwrapError::OtherMaster, UnwrapError::Damaged];

impl Secrets {
    /// An issuer's, which reads every generation.
    pub fn of_master(master: MasterKey) -> Self {
        Self { master: Some(master.into()), has_key: true, ..Self::default() }
    }

    /// A device's, from what [`Self::to_bytes`] gave. It knows no secret if those cannot be read.
    pub fn of_device(has_key: bool, mut saved: &[u8]) -> Self {
        let (refusal, known): (Option<usize>, Vec<(_, [u8; 16])>) = encoding::take(&mut saved).unwrap_or_default();
        Self {
            known: known.into_iter().map(|(id, secret)| (id, secret.into())).collect(),
            master: None,
            has_key,
            refusal: refusal.and_then(|place| REFUSALS.get(place).copied()),
        }
    }

    /// What a device must save.
    pub fn to_bytes(&self) -> Zeroizing<Vec<u8>> {
        let refusal = REFUSALS.iter().position(|refusal| Some(*refusal) == self.refusal);
        encoding::encode(&(refusal, Vec::from_iter(self.known.iter().map(|(id, secret)| (id, &**secret))))).into()
    }

    /// These, and what `key` opens of a `bundle` of the key class. That replaces what was known of the same generations, so
    /// that a thief's false secrets do not last. Those that are `in_use` are never forgotten.
    pub fn with_keys(&self, key: &DeviceKey, bundle: &[u8], in_use: &[GenerationId]) -> Self {
        let opened = match key.open(bundle) {
            Ok(opened) => opened,
            Err(refusal) => return Self { has_key: true, refusal: Some(refusal), ..self.clone() },
        };
        let given = std::collections::BTreeSet::from_iter(opened.iter().map(|(id, _)| *id));
        let left_out = self.known.iter().filter(|(id, _)| !given.contains(id)).enumerate();
        let kept = left_out.filter(|(place, (id, _))| *place < MOST_LEFT_OUT || in_use.contains(id));
        let known = opened.into_iter().chain(kept.map(|(_, known)| known.clone())).collect();
        Self { known, master: None, has_key: true, refusal: None }
    }

    /// `None` if a new generation needs only the key class's next release.
    pub fn lack(&self) -> Option<Lack> {
        if self.has_key { self.refusal.map(Lack::Refused) } else { Some(Lack::NoKey) }
    }

    /// Whether there is a key, even one that is evicted.
    pub fn has_key(&self) -> bool {
        self.has_key
    }

    /// The cipher of a release of `class` in that generation, unless its secret is unknown. A public release has no
    /// generation.
    pub fn cipher(&self, class: &ClassName, generation: Option<GenerationId>) -> Option<Cipher> {
        generation.map_or(Some(Cipher::default()), |id| Cipher::new(self, class, id))
    }

    /// Whether [`Self::cipher`] gives one.
    pub fn can_read(&self, generation: Option<GenerationId>) -> bool {
        generation.is_none_or(|id| self.master.is_some() || self.generations().any(|known| known == id))
    }

    pub(crate) fn get(&self, id: GenerationId) -> Option<GenerationSecret> {
        let known = || self.known.iter().find(|(known, _)| *known == id).map(|(_, secret)| secret.clone());
        self.master.as_ref().map(|master| master.generation_secret(id)).or_else(known)
    }

    /// Newest first.
    pub(crate) fn generations(&self) -> impl Iterator<Item = GenerationId> {
        self.known.iter().map(|(id, _)| *id)
    }
}

impl fmt::Debug for Secrets {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("Secrets").field("lack", &self.lack()).finish_non_exhaustive()
    }
}
