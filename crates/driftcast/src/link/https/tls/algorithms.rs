//! The curves and signatures that OpenSSL's users meet and `ring` lacks: P-521, ECDSA with SHA-512, and RSA-PSS keys and salts.
//!
//! RustCrypto does the arithmetic. This only tells the TLS library which of its functions goes with which identifier.

use std::sync::LazyLock;

use p521::Sec1Point;
use p521::ecdh::EphemeralSecret;
use p521::ecdsa::signature::hazmat::PrehashVerifier;
use p521::elliptic_curve::Generate;
use rsa::pkcs1::DecodeRsaPublicKey;
use rsa::traits::{PublicKeyParts, SignatureScheme as _};
use rustls::crypto::{ActiveKeyExchange, CryptoProvider, SharedSecret, SupportedKxGroup};
use rustls::pki_types::{
    AlgorithmIdentifier, InvalidSignature, SignatureVerificationAlgorithm, SubjectPublicKeyInfoDer, alg_id,
};
use rustls::{Error, NamedGroup, PeerMisbehaved, SignatureScheme};
use sha2::digest::FixedOutputReset;
use sha2::{Digest, Sha256, Sha384, Sha512};
use webpki::RawPublicKeyEntity;
use x509_cert::der::{Any, Encode, Tag, TagNumber};

type Verify = fn(key: &[u8], message: &[u8], signature: &[u8]) -> Option<()>;
pub type Algorithm = &'static dyn SignatureVerificationAlgorithm;

/// The sizes that `ring` takes for its own RSA signatures.
const RSA_BITS: std::ops::RangeInclusive<u32> = 2_048..=8_192;
/// An identifier of RSA-PSS has the object's id, a sequence's header, the hashes and the salt. These are the lengths of all but the hashes.
const PSS_PARTS: [usize; 3] = [11, 2, 5];
/// An identifier leaves out a salt of this length.
const USUAL_SALT_BYTES: usize = 20;

#[derive(Debug)]
struct Added {
    key: AlgorithmIdentifier,
    signature: AlgorithmIdentifier,
    /// What a handshake calls it.
    scheme: SignatureScheme,
    verify: Verify,
}

static ADDED: LazyLock<Vec<Added>> = LazyLock::new(|| {
    use SignatureScheme::{ECDSA_NISTP256_SHA256, ECDSA_NISTP384_SHA384, ECDSA_NISTP521_SHA512, Unknown};
    use alg_id::{ECDSA_P256, ECDSA_P384, ECDSA_P521, ECDSA_SHA256, ECDSA_SHA384, ECDSA_SHA512};
    macro_rules! ecdsa {
        ($curve:ident, $hash:ident, $key:ident, $signature:ident, $scheme:ident) => {
            Added {
                key: $key,
                signature: $signature,
                scheme: $scheme,
                verify: |key, message, signature| {
                    let signature = $curve::ecdsa::Signature::from_der(signature).ok()?;
                    let key = $curve::ecdsa::VerifyingKey::from_sec1_bytes(key).ok()?;
                    key.verify_prehash(&$hash::digest(message), &signature).ok()
                },
            }
        };
    }
    let mut added = vec![
        ecdsa!(p521, Sha512, ECDSA_P521, ECDSA_SHA512, ECDSA_NISTP521_SHA512),
        ecdsa!(p521, Sha384, ECDSA_P521, ECDSA_SHA384, ECDSA_NISTP384_SHA384),
        ecdsa!(p521, Sha256, ECDSA_P521, ECDSA_SHA256, ECDSA_NISTP256_SHA256),
        ecdsa!(p384, Sha512, ECDSA_P384, ECDSA_SHA512, ECDSA_NISTP521_SHA512),
        ecdsa!(p256, Sha512, ECDSA_P256, ECDSA_SHA512, ECDSA_NISTP521_SHA512),
    ];
    // The library has no names for the schemes of RSA-PSS keys, which are in section 4.2.3 of RFC 8446.
    added.extend(pss::<Sha256>(alg_id::RSA_PSS_SHA256, Unknown(0x0809)));
    added.extend(pss::<Sha384>(alg_id::RSA_PSS_SHA384, Unknown(0x080a)));
    added.extend(pss::<Sha512>(alg_id::RSA_PSS_SHA512, Unknown(0x080b)));
    added
});

/// Each algorithm, with what a handshake calls it. Those of `ring` come first.
pub static ALL: LazyLock<Vec<(Option<SignatureScheme>, Algorithm)>> = LazyLock::new(|| {
    let own = provider().signature_verification_algorithms;
    let named = own.mapping.iter().flat_map(|(scheme, all)| all.iter().map(|algorithm| (Some(*scheme), *algorithm)));
    let added = ADDED.iter().map(|added| (Some(added.scheme), added as Algorithm));
    named.chain(own.all.iter().map(|algorithm| (None, *algorithm))).chain(added).collect()
});

/// The library compares identifiers byte for byte, so each salt needs one of its own. OpenSSL takes the longest that fits the key.
fn pss<D: Digest + FixedOutputReset>(usual: AlgorithmIdentifier, scheme: SignatureScheme) -> Vec<Added> {
    let (object, rest) = usual.split_at(PSS_PARTS[0]);
    let (hashes, hash_bytes) = (&rest[PSS_PARTS[1]..rest.len() - PSS_PARTS[2]], <D as Digest>::output_size());
    let wrap = |tag, content: Vec<u8>| Any::new(tag, content).and_then(|it| it.to_der()).expect("it is short");
    let keep = |bytes: Vec<u8>| AlgorithmIdentifier::from_slice(bytes.leak());
    let with_salt = |bytes: usize| {
        let tag = Tag::ContextSpecific { constructed: true, number: TagNumber(2) };
        let salt = (bytes != USUAL_SALT_BYTES).then(|| wrap(tag, (bytes as u16).to_der().expect("it is short")));
        keep([object, &wrap(Tag::Sequence, [hashes, &salt.unwrap_or_default()].concat())].concat())
    };
    let verify = |key: &[u8], message: &[u8], signature: &[u8]| {
        let key = rsa::PublicKey::from_pkcs1_der(key).ok().filter(|key| RSA_BITS.contains(&key.n().bit_width()))?;
        rsa::Pss::<D> { salt_len: None, ..Default::default() }.verify(&key, &D::digest(message), signature).ok()
    };
    let longest = [2_048, 3_072, 4_096].map(|bits| bits / 8 - hash_bytes - 2);
    let (signatures, any_pss) = ([hash_bytes, USUAL_SALT_BYTES].into_iter().chain(longest), keep(object.into()));
    // A key may be bound to PSS, or to the same hash and salt as its signatures.
    let with_keys =
        |signature| [alg_id::RSA_ENCRYPTION, any_pss, signature].map(|key| Added { key, signature, scheme, verify });
    signatures.map(with_salt).flat_map(with_keys).collect()
}

impl SignatureVerificationAlgorithm for Added {
    fn verify_signature(&self, key: &[u8], message: &[u8], signature: &[u8]) -> Result<(), InvalidSignature> {
        (self.verify)(key, message, signature).ok_or(InvalidSignature)
    }

    fn public_key_alg_id(&self) -> AlgorithmIdentifier {
        self.key
    }

    fn signature_alg_id(&self) -> AlgorithmIdentifier {
        self.signature
    }
}

/// Whether `signature` is right by the first of `algorithms` that fits the key.
pub fn is_signed(
    algorithms: impl Iterator<Item = Algorithm>,
    key: &SubjectPublicKeyInfoDer<'_>,
    message: &[u8],
    signature: &[u8],
) -> bool {
    let Ok(key) = RawPublicKeyEntity::try_from(key) else { return false };
    let mut outcomes = algorithms.map(|algorithm| key.verify_signature(algorithm, message, signature));
    outcomes.find(|it| !matches!(it, Err(webpki::Error::UnsupportedSignatureAlgorithmForPublicKeyContext(_))))
        == Some(Ok(()))
}

pub fn provider() -> CryptoProvider {
    #[expect(deprecated, reason = "ring has no post-quantum key exchange, which would add 2 kB to each connection")]
    let mut provider = rustls::crypto::ring::default_provider();
    provider.kx_groups.push(&P521);
    provider
}

/// In TLS 1.2 a server uses a P-521 certificate only if the client also offers that curve for the exchange of keys.
#[derive(Debug)]
struct P521;

struct Exchange {
    secret: EphemeralSecret,
    public: Sec1Point,
}

impl SupportedKxGroup for P521 {
    fn start(&self) -> Result<Box<dyn ActiveKeyExchange>, Error> {
        let secret = EphemeralSecret::try_generate().map_err(|_| Error::FailedToGetRandomBytes)?;
        Ok(Box::new(Exchange { public: Sec1Point::from(secret.public_key()), secret }))
    }

    fn name(&self) -> NamedGroup {
        NamedGroup::secp521r1
    }
}

impl ActiveKeyExchange for Exchange {
    fn complete(self: Box<Self>, peers: &[u8]) -> Result<SharedSecret, Error> {
        let peers = p521::PublicKey::from_sec1_bytes(peers).map_err(|_| PeerMisbehaved::InvalidKeyShare)?;
        Ok(self.secret.diffie_hellman(&peers).raw_secret_bytes()[..].into())
    }

    fn pub_key(&self) -> &[u8] {
        self.public.as_bytes()
    }

    fn group(&self) -> NamedGroup {
        NamedGroup::secp521r1
    }
}
