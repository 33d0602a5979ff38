//! Keeping a panel's signature from whoever carries the proposal.
//!
//! Anybody can add up the parts of a signature. So each approver seals theirs to the root's release keys, and only
//! `submit` joins them. The root vouches for those keys, so a carrier cannot put in a key of their own.

use std::collections::BTreeMap;

use driftcast_format::sha256;
use driftcast_format::statement::{PublicKey, Trust};
use frost_ed25519::round2::SignatureShare;
use rand_chacha::ChaCha20Rng;
use serde::{Deserialize, Serialize};

use super::armour::{decode, encode};
use super::{Result, Terms, share};
use crate::keys::{Key, StandIn};

/// An approver's part of the signature, once for each key that may open it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Sealed(BTreeMap<PublicKey, Vec<u8>>);

/// How one proposal's parts are sealed.
pub(super) struct Seal {
    readers: Vec<PublicKey>,
    /// Goes in with the part, so that nobody can change what the panel's signature does not cover.
    terms: [u8; 32],
}

/// The keys with which a machine can submit.
pub(crate) fn submitters(trust: &Trust) -> impl Iterator<Item = PublicKey> {
    trust.root().release_keys.iter().filter(|listed| listed.panel().is_none()).map(|listed| listed.key)
}

impl Seal {
    pub fn new(terms: &Terms, trust: &Trust, stand_in: Option<&StandIn>) -> Self {
        Self { readers: submitters(trust).chain(stand_in.map(|it| it.key)).collect(), terms: digest(terms) }
    }

    /// A root may list a delegate's key that is no sound one, which must not stop a revocation.
    pub fn close(&self, part: SignatureShare, rng: &mut ChaCha20Rng) -> Sealed {
        let sealed = |reader: &PublicKey| Some((*reader, share::seal(*reader, &(part, self.terms), rng).ok()?));
        Sealed(self.readers.iter().filter_map(sealed).collect())
    }
}

impl Sealed {
    pub fn readers(&self) -> impl Iterator<Item = PublicKey> {
        self.0.keys().copied()
    }

    /// `None` if it was damaged, or was sealed for other terms.
    pub(super) fn open(&self, key: &Key, terms: &Terms) -> crate::Result<Option<SignatureShare>> {
        let plain = key.unseal(self.0.get(&key.public()).map_or(&[], Vec::as_slice))?;
        let opened: Option<Result<(SignatureShare, [u8; 32])>> = plain.map(|plain| decode(&plain));
        Ok(opened.and_then(Result::ok).filter(|(_, sealed_for)| *sealed_for == digest(terms)).map(|(part, _)| part))
    }
}

fn digest(terms: &Terms) -> [u8; 32] {
    sha256(&encode(terms))
}
