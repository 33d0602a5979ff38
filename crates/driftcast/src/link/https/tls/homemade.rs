//! The certificates that OpenSSL's commands make when they are given no extensions. curl accepts them and the TLS library does not.
//!
//! They are of version 1, or call themselves an authority, or name their host only in the subject. The library still follows
//! every chain. All that is checked here is one certificate, which is trusted itself or was signed by one that is.

use std::time::Duration;

use rustls::pki_types::{CertificateDer, ServerName, TrustAnchor, UnixTime};
use rustls::server::ParsedCertificate;
use rustls::{CertificateError, Error};
use x509_cert::der::oid::AssociatedOid;
use x509_cert::der::oid::db::rfc5280::ID_KP_SERVER_AUTH;
use x509_cert::der::{Any, Decode, Encode};
use x509_cert::ext::pkix::{ExtendedKeyUsage, NameConstraints, SubjectAltName};
use x509_cert::{Certificate, TbsCertificate};

use super::algorithms::{ALL, is_signed};

/// The outcome at `now` for a server's certificate that `is_trusted`, or that one of `roots` has signed. `None` for any other.
pub fn verify(
    own: &CertificateDer<'_>,
    is_trusted: bool,
    roots: &[TrustAnchor<'_>],
    now: UnixTime,
) -> Option<Result<(), Error>> {
    let certificate = Certificate::from_der(own).ok()?;
    let signed = certificate.tbs_certificate();
    // The library's parser refuses a critical extension that it does not know.
    let is_understood = signed.extensions().is_none() || ParsedCertificate::try_from(own).is_ok();
    let purposes = signed.get_extension::<ExtendedKeyUsage>().ok()?;
    let may_serve = purposes.is_none_or(|(_, purposes)| purposes.0.contains(&ID_KP_SERVER_AUTH));
    let (algorithm, message, signature) =
        (inside(signed.signature())?, signed.to_der().ok()?, certificate.signature().as_bytes()?);
    let has_signed = |root: &TrustAnchor<'_>| {
        let algorithms = ALL.iter().map(|(_, it)| *it).filter(|it| *it.signature_alg_id() == algorithm);
        root.name_constraints.is_none()
            && has_issued(root, signed)
            && is_signed(algorithms, &webpki::spki_for_anchor(root), &message, signature)
    };
    let unix = |time: Duration| UnixTime::since_unix_epoch(time);
    let validity = signed.validity();
    let (not_before, not_after) =
        (unix(validity.not_before.to_unix_duration()), unix(validity.not_after.to_unix_duration()));
    (is_understood && may_serve && (is_trusted || roots.iter().any(has_signed))).then(|| match now {
        time if time < not_before => Err(CertificateError::NotValidYetContext { time, not_before }.into()),
        time if time > not_after => Err(CertificateError::ExpiredContext { time, not_after }.into()),
        _ => Ok(()),
    })
}

/// Whether a certificate without other names has the host's in its subject. An authority's limits on names are checked only
/// against those other names, so no authority with such limits may be in the chain.
pub fn is_named(
    own: &CertificateDer<'_>,
    chain: &[CertificateDer<'_>],
    roots: &[TrustAnchor<'_>],
    name: &ServerName<'_>,
) -> bool {
    let all: Result<Vec<_>, _> = [own].into_iter().chain(chain).map(|it| Certificate::from_der(it)).collect();
    let Ok(all) = all else { return false };
    let has = |signed: &TbsCertificate, id| signed.extensions().into_iter().flatten().any(|it| it.extn_id == id);
    let is_limited = |signed: &TbsCertificate| {
        has(signed, NameConstraints::OID)
            || roots.iter().any(|root| root.name_constraints.is_some() && has_issued(root, signed))
    };
    let (own, host) = (all[0].tbs_certificate(), name.to_str());
    let Ok(Some(common)) = own.subject().common_name() else { return false };
    let is_host = match (common.value().strip_prefix("*."), name) {
        (Some(domain), ServerName::DnsName(_)) => {
            domain.contains('.') && host.split_once('.').is_some_and(|(_, rest)| rest.eq_ignore_ascii_case(domain))
        }
        _ => common.value().eq_ignore_ascii_case(&host),
    };
    is_host && !has(own, SubjectAltName::OID) && !all.iter().map(Certificate::tbs_certificate).any(is_limited)
}

/// A certificate's key, in the form in which a handshake's signature is checked against it.
pub fn key_of(own: &CertificateDer<'_>) -> Option<Vec<u8>> {
    Certificate::from_der(own).ok()?.tbs_certificate().subject_public_key_info().to_der().ok()
}

fn has_issued(root: &TrustAnchor<'_>, signed: &TbsCertificate) -> bool {
    inside(signed.issuer()).is_none_or(|issuer| *root.subject == issuer)
}

/// The library keeps names and identifiers without their outer sequence.
fn inside(sequence: &impl Encode) -> Option<Vec<u8>> {
    Some(Any::from_der(&sequence.to_der().ok()?).ok()?.value().into())
}
