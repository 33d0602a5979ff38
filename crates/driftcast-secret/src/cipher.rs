//! How a secret class's patches and checkpoints are encrypted, and its bundles hashed. See `docs/secret-format.md`.

use std::io;
use std::ops::Range;

use bytes::Bytes;
use chacha20::ChaCha20;
use chacha20::cipher::{KeyIvInit, StreamCipher, StreamCipherSeek};
use driftcast_base::{Blob, ClassName, ReadAt, encoding, memo, sha256};
use hmac::{Hmac, KeyInit, Mac};
use sha2::Sha256;
use zeroize::Zeroizing;

use crate::{GenerationId, Secrets};

type Nonce = [u8; 12];
type Key = Zeroizing<[u8; 32]>;

/// What encryption adds to a patch or a checkpoint.
const HEAD_BYTES: usize = size_of::<GenerationId>() + size_of::<Nonce>();
/// A device encrypts about this much to find out which generation a checkpoint is of, and then fetches it instead.
const MOST_TRIED_BYTES: u64 = 32_000_000;
const CHECKPOINT_CONTEXT: &[u8] = &[0];
const PATCH_CONTEXT: &[u8] = &[1];

/// Encrypts for one class in one generation, and decrypts what that class has of any generation that is known.
///
/// The default is a public class's, and changes nothing.
#[derive(Clone, Default)]
pub struct Cipher(Option<(ClassKeys, Secrets)>);

#[derive(Clone)]
struct ClassKeys {
    class: ClassName,
    generation: GenerationId,
    hashing: Key,
    nonces: Key,
    encrypting: Key,
}

impl Cipher {
    pub(crate) fn new(secrets: &Secrets, class: &ClassName, generation: GenerationId) -> Option<Self> {
        Some(Self(Some((ClassKeys::of(secrets, class, generation)?, secrets.clone()))))
    }

    /// `None` for a public class.
    pub fn generation(&self) -> Option<GenerationId> {
        self.0.as_ref().map(|(keys, _)| keys.generation)
    }

    /// How much longer a patch or a checkpoint is once it is encrypted.
    pub fn added_bytes(&self) -> u64 {
        self.0.as_ref().map_or(0, |_| HEAD_BYTES as u64)
    }

    /// What a release says in place of its bundle's `sha256`.
    pub fn hash(&self, sha256: [u8; 32]) -> [u8; 32] {
        self.0.as_ref().map_or(sha256, |(keys, _)| mac(&*keys.hashing, &[&sha256]))
    }

    /// Encrypts the patch of the step that starts at `position`. Equal patches at different positions look unrelated.
    pub fn encrypt_patch(&self, patch: Vec<u8>, position: u64) -> Vec<u8> {
        let Some((keys, _)) = &self.0 else { return patch };
        keys.encrypt(&[PATCH_CONTEXT, &position.to_le_bytes(), &sha256(&patch)], &patch)
    }

    /// The same checkpoint always gives the same bytes.
    pub fn encrypt_checkpoint(&self, checkpoint: Bytes) -> Bytes {
        let Some((keys, _)) = &self.0 else { return checkpoint };
        keys.encrypt(&[CHECKPOINT_CONTEXT, &sha256(&checkpoint)], &checkpoint).into()
    }

    /// Encrypts `checkpoint` in whichever generation gives a hash that `is_right`, and returns it with that hash.
    pub fn reproduce_checkpoint(
        &self,
        checkpoint: Blob,
        is_right: impl Fn(&[u8; 32]) -> bool,
    ) -> Option<(Blob, [u8; 32])> {
        let plain_sha256 = checkpoint.sha256().ok()?;
        let Some((own, secrets)) = &self.0 else {
            return is_right(&plain_sha256).then_some((checkpoint, plain_sha256));
        };
        let others = secrets.generations().filter(|id| *id != own.generation);
        let others = others.take(1 + (MOST_TRIED_BYTES / checkpoint.len().max(1)) as usize);
        [own.generation].into_iter().chain(others).find_map(|id| {
            let keys = ClassKeys::of(secrets, &own.class, id)?;
            let (nonce, head) = keys.head(&[CHECKPOINT_CONTEXT, &plain_sha256]);
            let encrypted = Masked { head, body: checkpoint.clone(), key: keys.encrypting, nonce }.into_blob();
            encrypted.sha256().ok().filter(&is_right).map(|sha256| (encrypted, sha256))
        })
    }

    /// A checkpoint or a patch, decrypted as it is read. It is empty if it is cut short or of an unknown generation, and so
    /// fails as any other wrong bytes do.
    pub fn decrypt_lazily(&self, mut encrypted: Blob) -> io::Result<Blob> {
        let Some((own, secrets)) = &self.0 else { return Ok(encrypted) };
        let head = encrypted.split_to(HEAD_BYTES as u64).to_bytes()?;
        let decrypted = encoding::take(&mut &head[..]).and_then(|(id, nonce)| {
            let key = ClassKeys::of(secrets, &own.class, id)?.encrypting;
            Some(Masked { head: Vec::new(), body: encrypted, key, nonce }.into_blob())
        });
        Ok(decrypted.unwrap_or_default())
    }

    /// As [`Self::decrypt_lazily`], in memory.
    pub fn decrypt(&self, encrypted: Bytes) -> Bytes {
        self.shared("decrypt", encrypted, |encrypted| self.decrypt_now(encrypted.clone()))
    }

    /// Whole steps of a patch log, with each patch [decrypted](Self::decrypt). A step that is cut short stays so.
    pub fn decrypt_steps(&self, steps: Bytes) -> Bytes {
        self.shared("decrypt steps", steps, |steps| {
            let (mut rest, mut plain) = (&steps[..], Vec::with_capacity(steps.len()));
            while !rest.is_empty() {
                let Some(patch) = encoding::take::<&[u8]>(&mut rest) else {
                    plain.push(u8::MAX);
                    break;
                };
                encoding::append_bytes(&mut plain, &self.decrypt_now(steps.slice_ref(patch)));
            }
            plain.into()
        })
    }

    fn decrypt_now(&self, encrypted: Bytes) -> Bytes {
        self.decrypt_lazily(encrypted.into()).and_then(|plain| plain.to_bytes()).unwrap_or_default()
    }

    /// Lets a simulator do `work` once for all devices that have the same secrets.
    fn shared(&self, work_name: &str, input: Bytes, work: impl Fn(&Bytes) -> Bytes) -> Bytes {
        let Some((keys, secrets)) = &self.0 else { return input };
        let name = encoding::encode(&(work_name, &*keys.hashing, Vec::from_iter(secrets.generations())));
        Bytes::clone(&memo::recall(&name, &[&input], || memo::share(work(&input))))
    }
}

impl ClassKeys {
    fn of(secrets: &Secrets, class: &ClassName, generation: GenerationId) -> Option<Self> {
        let secret = secrets.get(generation)?;
        let key = |purpose| mac(&*secret, &[b"driftcast class key\0", &[purpose], class.as_str().as_bytes()]).into();
        Some(Self { class: class.clone(), generation, hashing: key(0), nonces: key(1), encrypting: key(2) })
    }

    /// The nonce for the context and the hash in `parts`, and what goes in front of the encrypted bytes.
    fn head(&self, parts: &[&[u8]]) -> (Nonce, Vec<u8>) {
        let tag = mac(&*self.nonces, parts);
        let nonce = std::array::from_fn(|place| tag[place]);
        (nonce, encoding::encode(&(self.generation, nonce)))
    }

    fn encrypt(&self, parts: &[&[u8]], plain: &[u8]) -> Vec<u8> {
        let (nonce, mut bytes) = self.head(parts);
        bytes.extend(plain);
        apply_stream(&self.encrypting, nonce, 0, &mut bytes[HEAD_BYTES..]);
        bytes
    }
}

/// `head`, and then `body` under the cipher's stream. That encrypts plain bytes, and decrypts encrypted ones.
struct Masked {
    head: Vec<u8>,
    body: Blob,
    key: Key,
    nonce: Nonce,
}

impl Masked {
    fn into_blob(self) -> Blob {
        let len = self.head.len() as u64 + self.body.len();
        Blob::in_file(self, len)
    }
}

impl ReadAt for Masked {
    fn read_at(&self, range: Range<u64>) -> io::Result<Bytes> {
        let head_bytes = self.head.len() as u64;
        let head = &self.head[range.start.min(head_bytes) as usize..range.end.min(head_bytes) as usize];
        let start = range.start.saturating_sub(head_bytes);
        let mut body = Vec::from(self.body.slice(start..range.end.saturating_sub(head_bytes)).to_bytes()?);
        apply_stream(&self.key, self.nonce, start, &mut body);
        Ok(if head.is_empty() { body } else { [head, &body].concat() }.into())
    }
}

fn apply_stream(key: &Key, nonce: Nonce, offset: u64, bytes: &mut [u8]) {
    let mut stream = ChaCha20::new((&**key).into(), &nonce.into());
    stream.seek(offset);
    stream.apply_keystream(bytes);
}

/// HMAC-SHA-256 of `parts`, joined.
pub(crate) fn mac(key: &[u8], parts: &[&[u8]]) -> [u8; 32] {
    let mut mac = Hmac::<Sha256>::new_from_slice(key).expect("HMAC takes a key of any length");
    parts.iter().for_each(|part| mac.update(part));
    mac.finalize().into_bytes().into()
}
