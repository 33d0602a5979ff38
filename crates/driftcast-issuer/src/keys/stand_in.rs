//! A key that opens sealed approvals in place of a release key, which cannot if it is in a token or was rotated away.
//!
//! Its seed is the hash of a signature that is never shown. Ed25519 signs alike each time, so every machine that has the
//! release key arrives at the same stand-in. It signs nothing.

use driftcast_format::sha256;
use driftcast_format::statement::{self, FleetId, PublicKey, SigningKey};
use ed25519_dalek::Signature;
use serde::{Deserialize, Serialize};

use super::Key;
use crate::Result;

/// A release key's word that `key` stands in for it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct StandIn {
    pub key: PublicKey,
    signature: [[u8; 32]; 2],
}

impl Key {
    pub(crate) fn stand_in(&self, fleet: FleetId) -> Result<Key> {
        let secret = statement::sign(self, &[b"driftcast stand-in secret\0", &fleet.0[..]].concat())?;
        Ok(SigningKey::from_bytes(&sha256(&secret.to_bytes())).into())
    }
}

impl StandIn {
    pub fn new(key: PublicKey, fleet: FleetId, release_key: &Key) -> Result<Self> {
        let signature = statement::sign(release_key, &message(key, fleet))?;
        Ok(Self { key, signature: [*signature.r_bytes(), *signature.s_bytes()] })
    }

    pub fn is_for(&self, release_key: PublicKey, fleet: FleetId) -> bool {
        let [r, s] = self.signature;
        release_key.verify(&message(self.key, fleet), &Signature::from_components(r, s)).is_ok()
    }
}

fn message(key: PublicKey, fleet: FleetId) -> Vec<u8> {
    [b"driftcast stand-in key\0", &fleet.0[..], &key.0].concat()
}
