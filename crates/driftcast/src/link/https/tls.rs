//! TLS for a device whose clock may be wrong.
//!
//! A certificate must lead to a trusted root and name the host. Its dates pass by the device's clock, or else if it had
//! not expired when the issuer last signed. Bundles are signed, so TLS guards only the token and what is asked for.

use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use rustls::client::WebPkiServerVerifier;
use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, ServerName, UnixTime};
use rustls::{CertificateError, ClientConfig, DigitallySignedStruct, Error, RootCertStore, SignatureScheme};

use crate::files;

/// Several times a system's whole bundle.
const MAX_CA_BYTES: u64 = 4_000_000;
/// Each try finds the dates of one more certificate of the chain.
const MOST_TRIES: usize = 8;

#[derive(Debug)]
struct Verifier {
    strict: Arc<WebPkiServerVerifier>,
    /// The issuer's newest signed time, in seconds since 1970.
    signed_s: Arc<AtomicU64>,
}

/// Settings that trust the roots in `ca`, or else the system's.
pub fn config(ca: Option<&Path>, signed_s: Arc<AtomicU64>) -> Result<ClientConfig> {
    let mut roots = RootCertStore::empty();
    match ca {
        Some(file) => add_file(&mut roots, file).with_context(|| format!("CA file {}", file.display()))?,
        None => drop(roots.add_parsable_certificates(rustls_native_certs::load_native_certs().certs)),
    }
    ensure!(!roots.is_empty(), "the system has no root certificates; install ca-certificates, or give ca=FILE");
    #[expect(deprecated, reason = "ring has no post-quantum key exchange, which would add 2 kB to each connection")]
    let provider = Arc::new(rustls::crypto::ring::default_provider());
    let strict = WebPkiServerVerifier::builder_with_provider(roots.into(), provider.clone()).build()?;
    Ok(ClientConfig::builder_with_provider(provider)
        .with_safe_default_protocol_versions()?
        .dangerous()
        .with_custom_certificate_verifier(Arc::new(Verifier { strict, signed_s }))
        .with_no_client_auth())
}

fn add_file(roots: &mut RootCertStore, file: &Path) -> Result<()> {
    let text = files::read_text(file, MAX_CA_BYTES).context("it must be PEM text")?;
    for certificate in CertificateDer::pem_slice_iter(text.as_bytes()) {
        roots.add(certificate?)?;
    }
    ensure!(!roots.is_empty(), "it has no PEM certificate");
    Ok(())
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
        let at = |time| self.strict.verify_server_cert(own, chain, name, ocsp, time);
        let mut outcome = at(now);
        if let Err(Error::InvalidCertificate(ExpiredContext { .. } | NotValidYetContext { .. })) = outcome {
            // The true time is the signed one or later, so look for the first such time at which the chain holds.
            outcome = at(UnixTime::since_unix_epoch(Duration::from_secs(self.signed_s.load(Ordering::Relaxed))));
            for _ in 0..MOST_TRIES {
                let Err(Error::InvalidCertificate(NotValidYetContext { not_before, .. })) = outcome else { break };
                outcome = at(not_before);
            }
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
