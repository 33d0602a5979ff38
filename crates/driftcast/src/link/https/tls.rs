//! TLS for a device whose clock may be wrong.
//!
//! A certificate must lead to a trusted root and name the host. Its dates pass by the device's clock, or else if it had
//! not expired when the issuer last signed. Bundles are signed, so TLS guards only secrets and what is asked for.
//!
//! The issuer's clock may have been fast, and only the mirror can bring the correction. So on a link without a secret, the
//! signed time alone refuses nothing.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::client::{WebPkiServerVerifier, verify_server_name};
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, ServerName, UnixTime};
use rustls::{CertificateError, ClientConfig, DigitallySignedStruct, Error, RootCertStore, SignatureScheme};

use crate::files;

/// Several times a system's whole bundle.
const MAX_CA_BYTES: u64 = 4_000_000;
/// Each try finds the dates of one more certificate of the chain.
const MOST_TRIES: usize = 8;

type Certificate = CertificateDer<'static>;

/// Trusts the roots in a file, or else the system's.
pub struct Settings {
    ca: Option<PathBuf>,
    roots: Vec<Certificate>,
    dates: Dates,
    /// It is kept while the roots are the same, since it has the sessions that can be resumed.
    pub config: Arc<ClientConfig>,
}

#[derive(Debug)]
struct Verifier {
    strict: Arc<WebPkiServerVerifier>,
    /// The certificates that `ca=` names.
    named: Vec<Certificate>,
    dates: Dates,
}

/// What a certificate's dates are judged by, if they fail by the device's clock.
#[derive(Clone, Debug)]
pub struct Dates {
    /// The issuer's newest signed time, in seconds since 1970.
    pub signed_s: Arc<AtomicU64>,
    /// Whether a token or a proxy's password goes to whoever has the certificate's key.
    pub guards_secret: bool,
}

impl Settings {
    pub fn new(ca: Option<PathBuf>, dates: Dates) -> Result<Self> {
        let roots = read_roots(ca.as_deref())?;
        Ok(Self { config: config(&roots, ca.is_some(), dates.clone())?.into(), ca, roots, dates })
    }

    /// Reads the roots again, and says whether they have changed. After a failure the old ones stay.
    pub fn renew(&mut self) -> Result<bool> {
        let has_changed = read_roots(self.ca.as_deref())? != self.roots;
        if has_changed {
            *self = Self::new(self.ca.clone(), self.dates.clone())?;
        }
        Ok(has_changed)
    }
}

fn config(certificates: &[Certificate], are_named: bool, dates: Dates) -> Result<ClientConfig> {
    let mut roots = RootCertStore::empty();
    roots.add_parsable_certificates(certificates.iter().cloned());
    ensure!(!roots.is_empty(), "the system has no root certificates; install ca-certificates, or give ca=FILE");
    let named = if are_named { certificates.into() } else { Vec::new() };
    #[expect(deprecated, reason = "ring has no post-quantum key exchange, which would add 2 kB to each connection")]
    let provider = Arc::new(rustls::crypto::ring::default_provider());
    let strict = WebPkiServerVerifier::builder_with_provider(roots.into(), provider.clone()).build()?;
    Ok(ClientConfig::builder_with_provider(provider)
        .with_safe_default_protocol_versions()?
        .dangerous()
        .with_custom_certificate_verifier(Arc::new(Verifier { strict, named, dates }))
        .with_no_client_auth())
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

impl ServerCertVerifier for Verifier {
    fn verify_server_cert(
        &self,
        own: &CertificateDer<'_>,
        chain: &[CertificateDer<'_>],
        name: &ServerName<'_>,
        ocsp: &[u8],
        now: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        use CertificateError::{ExpiredContext, NotValidYetContext};
        let at = |time| match self.strict.verify_server_cert(own, chain, name, ocsp, time) {
            // OpenSSL marks a self-signed certificate as an authority. The library refuses that, after it has checked the dates.
            Err(Error::InvalidCertificate(CertificateError::Other(_))) if self.named.contains(own) => {
                verify_server_name(&own.try_into()?, name).map(|()| ServerCertVerified::assertion())
            }
            outcome => outcome,
        };
        let mut outcome = at(now);
        let goes_by_signed_time = match outcome {
            Err(Error::InvalidCertificate(ExpiredContext { .. })) => true,
            Err(Error::InvalidCertificate(NotValidYetContext { .. })) => self.dates.guards_secret,
            _ => false,
        };
        if goes_by_signed_time {
            outcome = at(UnixTime::since_unix_epoch(Duration::from_secs(self.dates.signed_s.load(Ordering::Relaxed))));
        }
        // The true time may be later, so look for the first such time at which the chain holds.
        for _ in 0..MOST_TRIES {
            let Err(Error::InvalidCertificate(NotValidYetContext { not_before, .. })) = outcome else { break };
            outcome = at(not_before);
        }
        // The library's words for this have the time in them, and so would be logged anew at every try.
        outcome.map_err(|error| match error {
            Error::InvalidCertificate(ExpiredContext { .. }) => CertificateError::Expired.into(),
            other => other,
        })
    }

    fn verify_tls12_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer<'_>,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        self.strict.verify_tls12_signature(message, certificate, signature)
    }

    fn verify_tls13_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer<'_>,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        self.strict.verify_tls13_signature(message, certificate, signature)
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        self.strict.supported_verify_schemes()
    }
}
