//! TLS for a device whose clock may be wrong.
//!
//! A certificate must lead to a trusted root and name the host. Its dates pass by the device's clock, or else if it had
//! not expired when the issuer last signed. Bundles are signed, so TLS guards only secrets and what is asked for.
//!
//! The issuer's clock may have been fast, and only the mirror can bring the correction. So the signed time alone refuses no
//! connection, and only keeps a secret from being sent on it.

mod algorithms;
mod homemade;

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::client::{verify_server_cert_signed_by_trust_anchor, verify_server_name};
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, ServerName, UnixTime};
use rustls::server::ParsedCertificate;
use rustls::{
    CertificateError, ClientConfig, DigitallySignedStruct, Error, OtherError, PeerMisbehaved, RootCertStore,
    SignatureScheme,
};

use self::algorithms::{ALL, is_signed};
use crate::files;

/// Several times a system's whole bundle.
const MAX_CA_BYTES: u64 = 4_000_000;
/// Each try finds the dates of one more certificate of the chain.
const MOST_TRIES: usize = 8;

type Certificate = CertificateDer<'static>;

/// Trusts the roots in a file, or else the system's.
pub struct Settings {
    ca: Option<PathBuf>,
    verifier: Arc<Verifier>,
    /// It is kept while the roots are the same, since it has the sessions that can be resumed.
    pub config: Arc<ClientConfig>,
}

#[derive(Debug)]
struct Verifier {
    trusted: Vec<Certificate>,
    roots: RootCertStore,
    /// The issuer's newest signed time, in seconds since 1970.
    signed_s: Arc<AtomicU64>,
}

/// The library prints the error in this form.
#[derive(thiserror::Error)]
#[error(
    "it or its authority uses an algorithm other than RSA, ECDSA on P-256, P-384 or P-521, and Ed25519, or a hash before SHA-256"
)]
struct UnknownAlgorithm;

impl std::fmt::Debug for UnknownAlgorithm {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "{self}")
    }
}

impl Settings {
    pub fn new(ca: Option<PathBuf>, signed_s: Arc<AtomicU64>) -> Result<Self> {
        let (trusted, mut roots) = (read_roots(ca.as_deref())?, RootCertStore::empty());
        roots.add_parsable_certificates(trusted.iter().cloned());
        ensure!(!roots.is_empty(), "the system has no root certificates; install ca-certificates, or give ca=FILE");
        let verifier = Arc::new(Verifier { trusted, roots, signed_s });
        let config = ClientConfig::builder_with_provider(algorithms::provider().into())
            .with_safe_default_protocol_versions()?
            .dangerous()
            .with_custom_certificate_verifier(verifier.clone())
            .with_no_client_auth();
        Ok(Self { ca, verifier, config: config.into() })
    }

    /// Reads the roots again, and says whether they have changed. After a failure the old ones stay.
    pub fn renew(&mut self) -> Result<bool> {
        let has_changed = read_roots(self.ca.as_deref())? != self.verifier.trusted;
        if has_changed {
            *self = Self::new(self.ca.clone(), self.verifier.signed_s.clone())?;
        }
        Ok(has_changed)
    }

    /// Whether a token or a proxy's password may go to the server that has shown `chain`.
    pub fn may_tell_secret(&self, chain: Option<&[CertificateDer<'_>]>, name: &ServerName<'_>) -> bool {
        let chain = chain.and_then(<[_]>::split_first);
        chain.is_some_and(|(own, chain)| self.verifier.judge(own, chain, name, UnixTime::now(), true).is_ok())
    }
}

fn read_roots(ca: Option<&Path>) -> Result<Vec<Certificate>> {
    let Some(file) = ca else { return Ok(rustls_native_certs::load_native_certs().certs) };
    let read = || {
        let text = files::read_text(file, MAX_CA_BYTES).context("it must be PEM text")?;
        let roots = Certificate::pem_slice_iter(text.as_bytes()).collect::<Result<Vec<_>, _>>()?;
        roots.iter().try_for_each(|root| RootCertStore::empty().add(root.clone()))?;
        ensure!(!roots.is_empty(), "it has no PEM certificate");
        Ok(roots)
    };
    read().with_context(|| format!("CA file {}", file.display()))
}

impl Verifier {
    fn verify_at(
        &self,
        own: &CertificateDer<'_>,
        chain: &[CertificateDer<'_>],
        name: &ServerName<'_>,
        time: UnixTime,
    ) -> Result<(), Error> {
        let (parsed, algorithms) = (ParsedCertificate::try_from(own), Vec::from_iter(ALL.iter().map(|(_, it)| *it)));
        let (parsed, roots) = (parsed.as_ref().map_err(Error::clone), &self.roots.roots);
        let chained = parsed
            .clone()
            .and_then(|it| verify_server_cert_signed_by_trust_anchor(it, &self.roots, chain, time, &algorithms));
        chained
            .or_else(|error| homemade::verify(own, self.trusted.contains(own), roots, time).unwrap_or(Err(error)))?;
        let named = parsed.map_or(Err(CertificateError::NotValidForName.into()), |it| verify_server_name(it, name));
        named.or_else(|error| homemade::is_named(own, chain, roots, name).then_some(()).ok_or(error))
    }

    fn judge(
        &self,
        own: &CertificateDer<'_>,
        chain: &[CertificateDer<'_>],
        name: &ServerName<'_>,
        now: UnixTime,
        guards_secret: bool,
    ) -> Result<(), Error> {
        use CertificateError::{
            ExpiredContext, NotValidYetContext, UnsupportedSignatureAlgorithmContext,
            UnsupportedSignatureAlgorithmForPublicKeyContext,
        };
        let at = |time| self.verify_at(own, chain, name, time);
        let mut outcome = at(now);
        let goes_by_signed_time = match outcome {
            Err(Error::InvalidCertificate(ExpiredContext { .. })) => true,
            Err(Error::InvalidCertificate(NotValidYetContext { .. })) => guards_secret,
            _ => false,
        };
        if goes_by_signed_time {
            outcome = at(UnixTime::since_unix_epoch(Duration::from_secs(self.signed_s.load(Ordering::Relaxed))));
        }
        // The true time may be later, so look for the first such time at which the chain holds.
        for _ in 0..MOST_TRIES {
            let Err(Error::InvalidCertificate(NotValidYetContext { not_before, .. })) = outcome else { break };
            outcome = at(not_before);
        }
        // The library's words for this have the time in them, and so would be logged anew at every try.
        outcome.map_err(|error| match error {
            Error::InvalidCertificate(ExpiredContext { .. }) => CertificateError::Expired.into(),
            Error::InvalidCertificate(
                UnsupportedSignatureAlgorithmContext { .. } | UnsupportedSignatureAlgorithmForPublicKeyContext { .. },
            ) => CertificateError::Other(OtherError(Arc::new(UnknownAlgorithm))).into(),
            other => other,
        })
    }
}

impl ServerCertVerifier for Verifier {
    fn verify_server_cert(
        &self,
        own: &CertificateDer<'_>,
        chain: &[CertificateDer<'_>],
        name: &ServerName<'_>,
        _: &[u8],
        now: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        self.judge(own, chain, name, now, false).map(|()| ServerCertVerified::assertion())
    }

    fn verify_tls12_signature(
        &self,
        message: &[u8],
        own: &CertificateDer<'_>,
        signed: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        let key = ParsedCertificate::try_from(own).map(|parsed| parsed.subject_public_key_info());
        let key = key.or_else(|error| homemade::key_of(own).map(Into::into).ok_or(error))?;
        let algorithms = ALL.iter().filter(|(scheme, _)| *scheme == Some(signed.scheme)).map(|(_, it)| *it);
        match is_signed(algorithms, &key, message, signed.signature()) {
            true => Ok(HandshakeSignatureValid::assertion()),
            false => Err(CertificateError::BadSignature.into()),
        }
    }

    fn verify_tls13_signature(
        &self,
        message: &[u8],
        own: &CertificateDer<'_>,
        signed: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        use SignatureScheme::{RSA_PKCS1_SHA256, RSA_PKCS1_SHA384, RSA_PKCS1_SHA512};
        match signed.scheme {
            RSA_PKCS1_SHA256 | RSA_PKCS1_SHA384 | RSA_PKCS1_SHA512 => {
                Err(PeerMisbehaved::SignedHandshakeWithUnadvertisedSigScheme.into())
            }
            _ => self.verify_tls12_signature(message, own, signed),
        }
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        let mut schemes = Vec::new();
        for scheme in ALL.iter().filter_map(|(scheme, _)| *scheme) {
            schemes.extend((!schemes.contains(&scheme)).then_some(scheme));
        }
        schemes
    }
}
