//! Public keys, and whatever can sign for one.

use alloc::string::ToString;

use ed25519_dalek::ed25519::signature::{self, Keypair};
use ed25519_dalek::{Signature, SigningKey, VerifyingKey};
use serde::{Deserialize, Serialize};

use super::StatementError;
use crate::memo;

/// An Ed25519 public key.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct PublicKey(pub [u8; 32]);

/// An Ed25519 key that can sign, in memory or in a hardware module.
///
/// Any type that implements the `signature` crate's `Signer` and `Keypair` is one, as [`SigningKey`] is.
pub trait SecretKey: signature::Signer<Signature> + Keypair<VerifyingKey = VerifyingKey> + Send + Sync {
    /// The key by which a root lists it.
    fn public(&self) -> PublicKey {
        PublicKey(self.verifying_key().to_bytes())
    }
}

impl<T: signature::Signer<Signature> + Keypair<VerifyingKey = VerifyingKey> + Send + Sync> SecretKey for T {}

impl From<&SigningKey> for PublicKey {
    fn from(key: &SigningKey) -> Self {
        key.public()
    }
}

impl PublicKey {
    /// Checks a signature strictly.
    pub fn verify(&self, message: &[u8], signature: &Signature) -> Result<(), StatementError> {
        let check = || VerifyingKey::from_bytes(&self.0).and_then(|key| key.verify_strict(message, signature)).is_ok();
        memo::passes(&[&self.0, &signature.to_bytes(), message], check)
            .then_some(())
            .ok_or(StatementError::BadSignature)
    }
}

/// Signs a message, which must start with a text that sets it apart from every other kind.
pub fn sign(key: &dyn SecretKey, message: &[u8]) -> Result<Signature, StatementError> {
    key.try_sign(message)
        .map_err(|error| StatementError::CannotSign(core::error::Error::source(&error).unwrap_or(&error).to_string()))
}
