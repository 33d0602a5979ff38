//! Secret keys: in a plain file, in a file with a passphrase, or in a hardware module.
//!
//! Each key in an issuer's directory has a file that only its owner can read. The file always shows the public key,
//! so keys can be listed without any secret, and a key is unlocked only when it first signs.

mod encrypted;
mod new;
mod prompt;
mod sealing;
mod stand_in;
mod token;
mod uri;

use std::path::{Path, PathBuf};

use driftcast_format::statement::{FleetId, PublicKey, RootBody, SigningKey, Trust};
use driftcast_store::{Access, Disk};
use ed25519_dalek::ed25519::signature;
use ed25519_dalek::{Signature, VerifyingKey};
use serde::{Deserialize, Serialize};

use crate::error::At;
pub use crate::error::KeyError;
use crate::{Entropy, IssuerError, Result, files};
use encrypted::Encrypted;
pub use new::NewKeys;
pub(crate) use sealing::seal;
pub(crate) use stand_in::StandIn;
use uri::Uri;

/// The limit on the file of a key, a passphrase or a PIN.
const MAX_FILE_BYTES: u64 = 1_000_000;
const EXPECTED: &str = "a Driftcast secret key";

/// Where the secret half of a key is kept.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub enum Custody {
    /// In a JSON file, protected by its mode alone.
    #[default]
    Plain,
    /// In encrypted PKCS#8.
    Passphrase,
    /// In the token that this PKCS#11 URI names, which makes the key and never gives it out.
    Token(String),
}

impl Custody {
    /// Where a root key belongs when the online keys are here. Whoever holds a token's PIN can use all of its keys.
    pub fn for_root(&self) -> &Self {
        if matches!(self, Self::Token(_)) { &Self::Plain } else { self }
    }

    /// Makes a key. In a token, its label starts with `driftcast-` and `role`.
    pub fn generate(&self, role: &str, entropy: Entropy<'_>) -> Result<Key> {
        let (public, secret) = match self {
            Self::Plain => return Ok(generate(entropy)),
            Self::Passphrase => {
                let key = SigningKey::from_bytes(&entropy());
                (key.verifying_key(), Secret::Encrypted(Encrypted::new(&key, entropy())?))
            }
            Self::Token(uri) => {
                let (public, uri) =
                    token::generate(&Uri::parse(uri)?.edited(&uri::OF_KEY, &[]), role, &entropy()[..8])?;
                (public, Secret::Token(uri))
            }
        };
        Ok(Key { public, secret, fleet: None })
    }
}

/// A key that can sign statements, wherever it is kept.
#[derive(Clone)]
pub struct Key {
    public: VerifyingKey,
    secret: Secret,
    /// The fleet that it was made for. `keygen` and earlier programs name none.
    fleet: Option<FleetId>,
}

#[derive(Clone)]
enum Secret {
    Plain(Box<SigningKey>),
    Encrypted(Encrypted),
    Token(Uri),
}

impl Key {
    /// The key by which a root lists it.
    pub fn public(&self) -> PublicKey {
        PublicKey(self.public.to_bytes())
    }

    /// Whether its file says that it was made for another fleet than this.
    pub fn is_foreign_to(&self, fleet: FleetId) -> bool {
        self.fleet.is_some_and(|own| own != fleet)
    }

    /// Where a key that replaces this one belongs.
    pub fn custody(&self) -> Custody {
        match &self.secret {
            Secret::Plain(_) => Custody::Plain,
            Secret::Encrypted(_) => Custody::Passphrase,
            Secret::Token(uri) => Custody::Token(uri.edited(&uri::OF_KEY, &[]).to_string()),
        }
    }

    /// Makes a key that is protected just as this one is: by the same passphrase, or in the same token.
    fn successor(&self, role: &str, entropy: Entropy<'_>) -> Result<Self> {
        let Secret::Encrypted(old) = &self.secret else { return self.custody().generate(role, entropy) };
        let key = SigningKey::from_bytes(&entropy());
        let secret = Secret::Encrypted(old.alike(&self.public, &key, entropy())?);
        Ok(Self { public: key.verifying_key(), secret, fleet: None })
    }
}

impl std::fmt::Debug for Key {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "Key({})", hex::encode(self.public))
    }
}

impl From<SigningKey> for Key {
    fn from(key: SigningKey) -> Self {
        Self { public: key.verifying_key(), secret: Secret::Plain(Box::new(key)), fleet: None }
    }
}

impl From<&Key> for PublicKey {
    fn from(key: &Key) -> Self {
        key.public()
    }
}

impl signature::Keypair for Key {
    type VerifyingKey = VerifyingKey;

    fn verifying_key(&self) -> VerifyingKey {
        self.public
    }
}

impl signature::Signer<Signature> for Key {
    fn try_sign(&self, message: &[u8]) -> signature::Result<Signature> {
        let signed = match &self.secret {
            Secret::Plain(key) => Ok(key.sign(message)),
            Secret::Encrypted(key) => key.unlock(Some(&self.public)).map(|key| key.sign(message)),
            Secret::Token(uri) => token::sign(uri, &self.public, message),
        };
        signed.map_err(signature::Error::from_source)
    }
}

/// The JSON file of a plain key, or of one that is in a token.
#[derive(Serialize, Deserialize)]
struct KeyFile {
    /// Shows whose key it is, and whether the rest is intact.
    #[serde(with = "hex")]
    public: [u8; 32],
    #[serde(flatten)]
    place: Source,
    #[serde(skip_serializing_if = "Option::is_none")]
    fleet: Option<String>,
}

#[derive(Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
enum Source {
    Secret(#[serde(with = "hex")] [u8; 32]),
    Uri(String),
}

/// Makes a plain key.
pub fn generate(entropy: Entropy<'_>) -> Key {
    SigningKey::from_bytes(&entropy()).into()
}

/// Writes a key's file, but never over another file. The key stays as well protected as it was.
pub fn write(disk: &dyn Disk, path: &Path, key: &Key) -> Result<()> {
    if files::exists(disk, path)? {
        return Err(std::io::ErrorKind::AlreadyExists.into()).at(path);
    }
    let place = match &key.secret {
        Secret::Plain(secret) => Source::Secret(secret.to_bytes()),
        Secret::Token(uri) => Source::Uri(uri.to_string()),
        Secret::Encrypted(secret) => {
            return disk.replace(path, secret.to_pem(&key.public, key.fleet).into(), Access::Private).at(path);
        }
    };
    let fleet = key.fleet.map(|fleet| fleet.to_string());
    files::write_json(disk, path, &KeyFile { public: key.public().0, place, fleet }, Access::Private)
}

/// What a message may say of the path that [`read`] is given, which may be a URI, even a mistyped one, with a PIN.
pub fn shown(path: &Path) -> String {
    let text = path.to_string_lossy();
    text.to_ascii_lowercase().find("pin-value").map_or(text.to_string(), |at| format!("{}pin-value=...", &text[..at]))
}

/// Opens a key's file, or the key that `path` names if it is a PKCS#11 URI.
pub fn read(disk: &dyn Disk, path: &Path) -> Result<Key> {
    if let Some(uri) = path.to_str().filter(|text| text.starts_with(uri::SCHEME)) {
        let (public, uri) = token::look_up(&Uri::parse(uri)?)?;
        return Ok(Key { public, secret: Secret::Token(uri), fleet: None });
    }
    let damaged = || IssuerError::Damaged { path: path.into(), expected: EXPECTED };
    if let Ok(blocks) = pem::parse_many(files::read_within(disk, path, MAX_FILE_BYTES).at(shown(path))?)
        && !blocks.is_empty()
    {
        return encrypted::from_pem(&blocks)?.ok_or_else(damaged);
    }
    let file: KeyFile = files::read_json(disk, path, EXPECTED)?;
    let key = match file.place {
        Source::Secret(secret) => Some(SigningKey::from_bytes(&secret).into()),
        Source::Uri(uri) => {
            let (public, uri) = (VerifyingKey::from_bytes(&file.public).ok(), Uri::parse_stored(&uri).ok());
            public.zip(uri).map(|(public, uri)| Key { public, secret: Secret::Token(uri), fleet: None })
        }
    };
    let fleet = file.fleet.and_then(|id| hex::FromHex::from_hex(id).ok()).map(FleetId);
    key.filter(|key| key.public().0 == file.public).map(|key| Key { fleet, ..key }).ok_or_else(damaged)
}

/// Picks one of a root's online keys.
pub(crate) type Role = fn(&RootBody) -> Option<PublicKey>;

/// The keys in an issuer's directory. Their roles are whatever the root says; file names are for people.
pub(crate) struct Keyring(pub Vec<(PathBuf, Key)>);

impl Keyring {
    /// Passes over files that are not intact keys, so that one of them cannot stop the use of the others.
    pub fn load(disk: &dyn Disk, dir: &Path) -> Result<Self> {
        let mut keys = Vec::new();
        for (path, _) in disk.walk(dir).at(dir)?.into_iter().filter(|(_, entry)| !entry.is_dir) {
            match read(disk, &path) {
                Ok(key) => keys.push((path, key)),
                Err(IssuerError::Damaged { .. } | IssuerError::Key(_)) => {}
                // A rotation has removed it since it was listed.
                Err(IssuerError::Io { cause, .. }) if cause.kind() == std::io::ErrorKind::NotFound => {}
                Err(error) => return Err(error),
            }
        }
        Ok(Self(keys))
    }

    fn path(dir: &Path, role: &str, key: &Key) -> PathBuf {
        dir.join(format!("{role}-{}.key", hex::encode(&key.public().0[..8])))
    }

    pub fn add(disk: &dyn Disk, dir: &Path, role: &str, key: &Key) -> Result<PublicKey> {
        let path = Self::path(dir, role, key);
        disk.create_dir_all(dir, Access::Private).at(dir)?;
        if !files::exists(disk, &path)? {
            write(disk, &path, key)?;
        }
        Ok(key.public())
    }

    /// The online key whose protection a new one inherits: the newest here that `role` picks from a root, or else any.
    pub fn predecessor(&self, trust: &Trust, root_keys: &[PublicKey], role: Role) -> Option<&Key> {
        let roots = || (1..=trust.epoch()).rev().filter_map(|epoch| trust.root_at(epoch).ok());
        let is_root = |key| root_keys.contains(&key) || roots().any(|root| root.root_keys.contains(&key));
        let online = || self.0.iter().map(|(_, key)| key).filter(|key| !is_root(key.public()));
        let listed = roots().filter_map(role).find_map(|key| self.get(key));
        listed.or_else(|| online().max_by_key(|key| key.custody() != Custody::Plain))
    }

    pub fn get(&self, public: PublicKey) -> Option<&Key> {
        self.0.iter().map(|(_, key)| key).find(|key| key.public() == public)
    }
}

#[cfg(test)]
mod tests {
    use driftcast_store::RealDisk;

    use super::*;

    #[test]
    fn a_key_that_is_removed_while_the_others_are_read_stops_none_of_them() {
        let dir = tempfile::tempdir().unwrap();
        let (key, retired) = (Key::from(SigningKey::from_bytes(&[1; 32])), dir.path().join("retired.key"));
        Keyring::add(&RealDisk, dir.path(), "release", &key).unwrap();
        std::thread::scope(|scope| {
            let loads =
                || (0..3_000).all(|_| Keyring::load(&RealDisk, dir.path()).unwrap().get(key.public()).is_some());
            let loader = scope.spawn(loads);
            while !loader.is_finished() {
                std::fs::write(&retired, "").and_then(|()| std::fs::remove_file(&retired)).unwrap();
            }
            assert!(loader.join().unwrap());
        });
    }
}
