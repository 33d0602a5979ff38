//! The bundle of the key class, which gives each generation's secret to the devices that are not evicted.

use std::collections::BTreeSet;

use driftcast_base::{ClassName, encoding};
use serde::{Deserialize, Serialize};
use zeroize::Zeroizing;

use crate::cipher::mac;
use crate::{DeviceKey, MasterKey, Serial, UnwrapError};

/// The name of the public class that carries the keys.
pub const KEY_CLASS: &str = "driftcast.keys";
const MAGIC: &[u8] = b"driftcast keys\n\x01";

/// Names the time during which one set of serials is evicted.
pub type GenerationId = [u8; 6];
pub(crate) type GenerationSecret = Zeroizing<[u8; 16]>;

/// [`KEY_CLASS`] as a name.
pub fn key_class() -> ClassName {
    KEY_CLASS.parse().expect("this is a class name")
}

/// All that the issuer knows of evictions. With the master key it gives the key class's bundle.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Evictions {
    serials: BTreeSet<Serial>,
    /// Newest first. Each evicted only some of the serials, so whoever may have the present secret may have theirs.
    earlier: Vec<GenerationId>,
}

#[derive(Serialize, Deserialize)]
struct Body {
    /// The first serial, and then each one's distance from the one before.
    gaps: Vec<u32>,
    id: GenerationId,
    header: Vec<u8>,
    earlier: Vec<(GenerationId, [u8; 16])>,
}

impl Body {
    fn parse(bundle: &[u8]) -> Option<Self> {
        encoding::decode(bundle.strip_prefix(MAGIC)?)
    }

    fn serials(&self) -> Option<BTreeSet<Serial>> {
        let mut sum = 0_u32;
        let next = |gap: &u32| {
            sum = sum.checked_add(*gap)?;
            Serial::try_from(sum).ok()
        };
        self.gaps.iter().map(next).collect()
    }
}

impl Evictions {
    /// Reads a bundle of the key class. It is `None` unless `master` made it.
    pub fn read(bundle: &[u8], master: &MasterKey) -> Option<Self> {
        let body = Body::parse(bundle)?;
        let read = Self { serials: body.serials()?, earlier: body.earlier.iter().map(|(id, _)| *id).collect() };
        // Without this, a thief of a release key could have the issuer give out the secret of any id.
        let secret = master.generation_secret(body.id);
        let is_genuine = |(id, masked): &(_, _)| *master.generation_secret(*id) == mask(&secret, *id, masked);
        (read.generation(master) == body.id && body.earlier.iter().all(is_genuine)).then_some(read)
    }

    /// The evicted serials.
    pub fn serials(&self) -> &BTreeSet<Serial> {
        &self.serials
    }

    /// The generation in which exactly these serials are evicted.
    pub fn generation(&self, master: &MasterKey) -> GenerationId {
        let serials = Vec::from_iter(self.serials.iter().flat_map(|serial| u32::from(*serial).to_le_bytes()));
        let derived = master.derive("generation id", &serials);
        std::array::from_fn(|place| derived[place])
    }

    /// Evicts these serials too.
    pub fn evict(&mut self, serials: &BTreeSet<Serial>, master: &MasterKey) {
        self.join(&Self { serials: &self.serials | serials, earlier: Vec::new() }, master);
    }

    /// Takes in another signer's evictions, and the generations in which it has published.
    pub fn join(&mut self, other: &Self, master: &MasterKey) {
        let presents = [self.generation(master), other.generation(master)];
        let known = BTreeSet::from_iter(self.earlier.iter().chain(&presents[..1]));
        if other.earlier.iter().chain(&presents).all(|id| known.contains(id)) {
            return;
        }
        self.serials.extend(&other.serials);
        let mut seen = BTreeSet::from([self.generation(master)]);
        self.earlier = [&presents[..], &self.earlier, &other.earlier].concat();
        self.earlier.retain(|id| seen.insert(*id));
    }

    /// The key class's bundle.
    pub fn to_bundle(&self, master: &MasterKey) -> Vec<u8> {
        let id = self.generation(master);
        let secret = master.generation_secret(id);
        let numbers = self.serials.iter().map(|serial| u32::from(*serial));
        let body = Body {
            gaps: numbers.clone().zip([0].into_iter().chain(numbers)).map(|(number, last)| number - last).collect(),
            id,
            header: master.wrap(&self.serials, &secret),
            earlier: self.earlier.iter().map(|id| (*id, mask(&secret, *id, &master.generation_secret(*id)))).collect(),
        };
        [MAGIC, &encoding::encode(&body)].concat()
    }
}

impl MasterKey {
    pub(crate) fn generation_secret(&self, id: GenerationId) -> GenerationSecret {
        let derived = Zeroizing::new(self.derive("generation", &id));
        Zeroizing::new(std::array::from_fn(|place| derived[place]))
    }
}

impl DeviceKey {
    /// The secrets in a bundle of the key class, newest first.
    pub(crate) fn open(&self, bundle: &[u8]) -> Result<Vec<(GenerationId, GenerationSecret)>, UnwrapError> {
        let body = Body::parse(bundle).ok_or(UnwrapError::Damaged)?;
        let secret = Zeroizing::new(self.unwrap(&body.header)?);
        let earlier = body.earlier.iter().map(|(id, masked)| (*id, mask(&secret, *id, masked).into()));
        Ok([(body.id, secret.clone())].into_iter().chain(earlier).collect())
    }
}

/// Hides an earlier generation's secret, or reveals it again.
fn mask(secret: &[u8; 16], id: GenerationId, bytes: &[u8; 16]) -> [u8; 16] {
    let pad = Zeroizing::new(mac(secret, &[b"driftcast earlier secret\0", &id]));
    std::array::from_fn(|place| bytes[place] ^ pad[place])
}
