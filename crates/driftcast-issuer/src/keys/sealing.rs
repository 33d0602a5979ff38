//! Messages that only one key's holder can read: libsodium's sealed boxes, for the X25519 form of an Ed25519 key.

use driftcast_format::statement::PublicKey;
use ed25519_dalek::VerifyingKey;
use rand_chacha::ChaCha20Rng;
use zeroize::Zeroizing;

use super::{Key, KeyError, Secret};
use crate::Result;

/// `None` if `reader` is no sound key.
pub(crate) fn seal(reader: PublicKey, message: &[u8], rng: &mut ChaCha20Rng) -> Option<Vec<u8>> {
    let reader = VerifyingKey::from_bytes(&reader.0).ok().filter(|key| !key.is_weak())?;
    crypto_box::PublicKey::from_bytes(reader.to_montgomery().to_bytes()).seal(rng, message).ok()
}

impl Key {
    /// `None` if the message is damaged, or is for another key.
    pub(crate) fn unseal(&self, sealed: &[u8]) -> Result<Option<Zeroizing<Vec<u8>>>> {
        let scalar = match &self.secret {
            Secret::Plain(key) => key.to_scalar_bytes(),
            Secret::Encrypted(key) => key.unlock(Some(&self.public))?.to_scalar_bytes(),
            Secret::Token(_) => return Err(KeyError::CannotUnseal.into()),
        };
        Ok(crypto_box::SecretKey::from_bytes(scalar).unseal(sealed).ok().map(Zeroizing::new))
    }
}
