//! One approver's share of a panel's key. Its file is sealed to their personal key, and so has the same protection.

use std::path::{Path, PathBuf};

use driftcast_format::statement::PublicKey;
use driftcast_store::{Access, Disk};
use frost_ed25519::Identifier;
use frost_ed25519::keys::{KeyPackage, PublicKeyPackage};
use rand_chacha::ChaCha20Rng;
use rand_chacha::rand_core::SeedableRng;
use serde::Serialize;
use serde::de::DeserializeOwned;
use zeroize::Zeroizing;

use super::{ApprovalError, Result, armour};
use crate::Entropy;
use crate::error::At;
use crate::keys::{self, Key};

/// What an approver needs to take part in a panel's signature. It never changes, so a backup of it is always safe to use.
#[derive(Clone)]
pub struct Share {
    pub(super) secret: KeyPackage,
    pub(super) public: PublicKeyPackage,
}

impl Share {
    /// The key that it is a share of.
    pub fn panel_key(&self) -> Result<PublicKey> {
        armour::decode(&self.public.verifying_key().serialize()?)
    }

    /// Reads the share of `panel` that is kept beside the file of the personal `key`.
    pub fn beside(disk: &dyn Disk, key_file: &Path, key: &Key, panel: PublicKey) -> Result<Self> {
        let path = path(key_file, panel);
        let sealed = disk.read_if_present(&path).at(&path)?.unwrap_or_default();
        let (secret, public) = unseal(key, &sealed)?.ok_or(ApprovalError::NoShare(path))?;
        Ok(Self { secret, public })
    }

    /// Saves it beside the file of the personal `key`, and returns where.
    pub fn save(&self, disk: &dyn Disk, key_file: &Path, key: &Key, entropy: Entropy<'_>) -> Result<PathBuf> {
        let (path, mut rng) = (path(key_file, self.panel_key()?), rng(entropy));
        let sealed = seal(key.public(), &(&self.secret, &self.public), &mut rng)?;
        disk.replace(&path, sealed.into(), Access::Private).at(&path)?;
        Ok(path)
    }
}

/// One person may sit on several panels, as while a new one replaces the old.
pub(super) fn path(key_file: &Path, panel: PublicKey) -> PathBuf {
    key_file.with_added_extension(format!("{}.share", hex::encode(&panel.0[..8])))
}

pub(super) fn rng(entropy: Entropy<'_>) -> ChaCha20Rng {
    ChaCha20Rng::from_seed(entropy())
}

/// FROST's name for the approver at a place.
pub(super) fn identifier(place: u8) -> Identifier {
    Identifier::try_from(u16::from(place) + 1).expect("it is not zero")
}

pub(super) fn seal(reader: PublicKey, secret: &impl Serialize, rng: &mut ChaCha20Rng) -> Result<Vec<u8>> {
    keys::seal(reader, &Zeroizing::new(armour::encode(secret)), rng)
        .ok_or(ApprovalError::False("an approver's public key is no Ed25519 key"))
}

pub(super) fn unseal<T: DeserializeOwned>(key: &Key, sealed: &[u8]) -> Result<Option<T>> {
    Ok(key.unseal(sealed)?.and_then(|plain| armour::decode(&plain).ok()))
}
