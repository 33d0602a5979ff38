//! Keys with a passphrase, as encrypted PKCS#8 (RFC 5958) that OpenSSL also reads and writes.

use std::sync::{Mutex, PoisonError};

use driftcast_format::statement::FleetId;
use ed25519_dalek::{SigningKey, VerifyingKey};
use pem::{EncodeConfig, LineEnding, Pem};
use pkcs8::pkcs5::{pbes2, scrypt};
use pkcs8::{DecodePrivateKey, DecodePublicKey, EncodePublicKey, PrivateKeyInfoRef};
use zeroize::Zeroizing;

use super::prompt::{self, Phrase};
use super::{Key, KeyError, Secret};

const VARIABLE: &str = "DRIFTCAST_PASSPHRASE";
const PUBLIC_LABEL: &str = "PUBLIC KEY";
const FLEET_LABEL: &str = "DRIFTCAST FLEET";
const PLAIN_LABEL: &str = "PRIVATE KEY";
const ENCRYPTED_LABEL: &str = "ENCRYPTED PRIVATE KEY";

/// What this process has learnt, so that a command asks once and a daemon derives each key once.
static KNOWN: Mutex<Known> = Mutex::new(Known { passphrase: None, keys: Vec::new() });

struct Known {
    /// The last that opened or protected a key. New keys get it too.
    passphrase: Option<Phrase>,
    /// Each with the passphrase that opens it.
    keys: Vec<(Encrypted, SigningKey, Phrase)>,
}

impl Known {
    fn protect(&mut self, key: &SigningKey, passphrase: Phrase, random: [u8; 32]) -> Encrypted {
        let encrypted = Encrypted(encrypt(key, &passphrase, random).expect("the parameters are fixed and valid"));
        self.learn(&encrypted, key, &passphrase);
        encrypted
    }

    fn learn(&mut self, encrypted: &Encrypted, key: &SigningKey, passphrase: &Phrase) {
        self.passphrase = Some(passphrase.clone());
        self.keys.push((encrypted.clone(), key.clone(), passphrase.clone()));
    }
}

/// The DER of an `EncryptedPrivateKeyInfo`.
#[derive(Clone, PartialEq, Eq)]
pub(super) struct Encrypted(Vec<u8>);

impl Encrypted {
    pub fn new(key: &SigningKey, random: [u8; 32]) -> Result<Self, KeyError> {
        let mut known = KNOWN.lock().unwrap_or_else(PoisonError::into_inner);
        let passphrase = match prompt::from_environment(VARIABLE)?.or_else(|| known.passphrase.clone()) {
            Some(passphrase) => Some(passphrase),
            None => {
                let first = prompt::from_terminal("passphrase for the new keys", VARIABLE)?;
                (first == prompt::from_terminal("passphrase again", VARIABLE)?).then_some(first)
            }
        };
        let passphrase = passphrase.filter(|passphrase| !passphrase.is_empty()).ok_or(KeyError::BadNewPassphrase)?;
        Ok(known.protect(key, passphrase, random))
    }

    /// Protects `key` with the passphrase of this one, which is `public`'s.
    pub fn alike(&self, public: &VerifyingKey, key: &SigningKey, random: [u8; 32]) -> Result<Self, KeyError> {
        let (_, passphrase) = self.open(Some(public)).map_err(|error| match error {
            KeyError::WrongPassphrase => KeyError::OtherPassphrase,
            error => error,
        })?;
        Ok(KNOWN.lock().unwrap_or_else(PoisonError::into_inner).protect(key, passphrase, random))
    }

    /// The key itself, which must be `public`'s if that is given.
    pub fn unlock(&self, public: Option<&VerifyingKey>) -> Result<SigningKey, KeyError> {
        Ok(self.open(public)?.0)
    }

    fn open(&self, public: Option<&VerifyingKey>) -> Result<(SigningKey, Phrase), KeyError> {
        let mut known = KNOWN.lock().unwrap_or_else(PoisonError::into_inner);
        let is_right = |key: &SigningKey| public.is_none_or(|public| key.verifying_key() == *public);
        if let Some((_, key, passphrase)) = known.keys.iter().find(|(it, key, _)| it == self && is_right(key)) {
            return Ok((key.clone(), passphrase.clone()));
        }
        let open = |passphrase: Phrase| {
            let key = SigningKey::from_pkcs8_encrypted_der(&self.0, passphrase.as_bytes()).ok().filter(is_right)?;
            Some((key, passphrase))
        };
        let given = prompt::from_environment(VARIABLE)?;
        let was_given = given.is_some();
        // Root keys may each have a passphrase of their own, so one that fails is no reason not to ask.
        let opened = match given.or_else(|| known.passphrase.clone()).and_then(open) {
            Some(opened) => Some(opened),
            None => {
                let whose = public.map(|key| format!(" for key {}", hex::encode(&key.as_bytes()[..8])));
                match prompt::from_terminal(&format!("passphrase{}", whose.unwrap_or_default()), VARIABLE) {
                    Err(_) if was_given => None,
                    typed => open(typed?),
                }
            }
        };
        let (key, passphrase) = opened.ok_or(KeyError::WrongPassphrase)?;
        known.learn(self, &key, &passphrase);
        Ok((key, passphrase))
    }

    pub fn to_pem(&self, public: &VerifyingKey, fleet: Option<FleetId>) -> String {
        let public = public.to_public_key_der().expect("a public key always encodes");
        let mut blocks = vec![Pem::new(ENCRYPTED_LABEL, self.0.clone())];
        blocks.extend(fleet.map(|fleet| Pem::new(FLEET_LABEL, fleet.0)));
        blocks.push(Pem::new(PUBLIC_LABEL, public.into_vec()));
        pem::encode_many_config(&blocks, EncodeConfig::new().set_line_ending(LineEnding::LF))
    }
}

/// Uses scrypt with 16 MiB, which is the most that OpenSSL opens, and five passes to make up for it.
fn encrypt(key: &SigningKey, passphrase: &str, random: [u8; 32]) -> Option<Vec<u8>> {
    let (salt, iv) = random.split_last_chunk()?;
    let scheme = pbes2::Parameters::generate_scrypt_aes256cbc(scrypt::Params::new(14, 8, 5).ok()?, salt, *iv).ok()?;
    // Without the public key it is PKCS#8 version 1, the only one that OpenSSL 3.0 reads.
    let secret = ed25519_dalek::pkcs8::KeypairBytes { secret_key: key.to_bytes(), public_key: None };
    let plain = Zeroizing::new(pkcs8::EncodePrivateKey::to_pkcs8_der(&secret).ok()?.as_bytes().to_vec());
    let info = PrivateKeyInfoRef::try_from(&plain[..]).ok()?;
    Some(info.encrypt_with_params(scheme, passphrase).ok()?.as_bytes().to_vec())
}

/// The Ed25519 key among the blocks of a PEM file. Unless its public key is there too, it is unlocked now.
pub(super) fn from_pem(blocks: &[Pem]) -> Result<Option<Key>, KeyError> {
    let block = |label: &str| blocks.iter().find(|block| block.tag() == label).map(Pem::contents);
    let Some(encrypted) = block(ENCRYPTED_LABEL).map(|der| Encrypted(der.to_vec())) else {
        return Ok(block(PLAIN_LABEL).and_then(|der| SigningKey::from_pkcs8_der(der).ok()).map(Key::from));
    };
    let public = match block(PUBLIC_LABEL) {
        Some(der) => VerifyingKey::from_public_key_der(der).ok(),
        None => Some(encrypted.unlock(None)?.verifying_key()),
    };
    let fleet = block(FLEET_LABEL).and_then(|id| id.try_into().ok()).map(FleetId);
    Ok(public.map(|public| Key { public, secret: Secret::Encrypted(encrypted), fleet }))
}
