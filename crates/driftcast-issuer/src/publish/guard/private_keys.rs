//! Knows a private key by its structure, in text or in binary.
//!
//! A label alone is never enough, because a policy may well name the things that it forbids.

use std::sync::LazyLock;

use rayon::prelude::*;
use regex::bytes::Regex;

/// The length of a DER value.
const LENGTH: &str = r"(?:[\x01-\x7f]|\x81.|\x82..)";

/// Each form's name and pattern. `<len>` stands for [`LENGTH`].
const FORMS: &[(&str, &str)] = &[
    // Between the label and the body come line ends, which JSON escapes, and perhaps headers such as `DEK-Info`.
    (
        "PEM",
        r#"BEGIN [A-Z0-9 ]*PRIVATE KEY(?: BLOCK)? ?-{4,5}(?:[\s"',+\#>]|\\+[rn]|[A-Za-z-]+: [^\r\n\\]*)*(?<body>(?:[A-Za-z0-9+/]|\\/){40})"#,
    ),
    // Version 0 or 1, then a key's algorithm: RSA, DH, EC, DSA, an Edwards curve or one of NIST's. A CRL starts alike,
    // so where a signature's algorithm has the same name, the key's octet string must follow.
    (
        "PKCS#8",
        r"\x30<len>\x02\x01[\x00\x01]\x30<len>\x06(?:\x09\x2a\x86\x48\x86\xf7\x0d\x01(?:\x01\x01|\x03\x01|\x01\x0a(?:\x30.{1,70})?\x04\x82..\x30\x82)|\x07\x2a\x86\x48\xce(?:\x3d\x02|\x38\x04)\x01|\x03\x2b\x65[\x6e-\x71]\x04|\x09\x60\x86\x48\x01\x65\x03\x04[\x03\x04].\x04)",
    ),
    // Version 0, then a modulus or a prime of at least 1,024 bits.
    ("PKCS#1 or DSA", r"\x30\x82..\x02\x01\x00\x02(?:\x81[\x81-\xff]|\x82[\x01-\x08]\x01)\x00[\x80-\xff]"),
    ("SEC1", r"\x02\x01\x01\x04(?:\x1c.{28}|\x20.{32}|\x30.{48}|\x40.{64}|\x42.{66})\xa0<len>[\x06\x30]"),
    // A sequence that opens with a password scheme. Where such a scheme encrypts certificates, a content type comes first.
    (
        "encrypted PKCS#8",
        r"\x30<len>\x30<len>\x06(?:\x09\x2a\x86\x48\x86\xf7\x0d\x01\x05[\x01\x03\x04\x06\x0a\x0b\x0d]|\x0a\x2a\x86\x48\x86\xf7\x0d\x01\x0c\x01[\x01-\x06])\x30",
    ),
    ("PKCS#12", r"\x06\x0b\x2a\x86\x48\x86\xf7\x0d\x01\x0c\x0a\x01[\x01\x02]"),
    ("Java keystore", r"\x06(?:\x0a\x2b\x06\x01\x04\x01\x2a\x02\x11\x01\x01|\x09\x2b\x06\x01\x04\x01\x2a\x02\x13\x01)"),
    ("OpenSSH", r"openssh-key-v1\x00\x00\x00\x00"),
    ("PuTTY", r"Private-Lines: \d+(?:\s|\\+[rn])+(?<body>[A-Za-z0-9+/]{40})"),
    (
        "JWK",
        r#""kty\\?"\s*:[^{}]*"[dk]\\?"\s*:\s*\\?"(?<body>[\w-]{22,})|"[dk]\\?"\s*:\s*\\?"(?<body2>[\w-]{22,})[^{}]*"kty\\?"\s*:"#,
    ),
    ("XML", r"</InverseQ>\s*<D>(?<body>[A-Za-z0-9+/]{40})"),
    ("age", r"AGE-SECRET-KEY-1(?<body>[0-9A-Z]{58})"),
    ("WireGuard or DNSSEC", r"Private(?:Key|Exponent) ?[=:] ?(?<body>[A-Za-z0-9+/]{43})"),
    ("minisign or signify", r"untrusted comment: [^\n]*secret key\r?\n(?<body>[A-Za-z0-9+/]{40})"),
    ("Driftcast key file", r#""public": ?"[0-9a-f]{64}",\s*"secret": ?"(?<body>[0-9a-f]{64})""#),
];

/// A placeholder such as `XXXX...` has fewer different characters than this, and a real key has more.
const MIN_DISTINCT_CHARS: usize = 8;

static PATTERNS: LazyLock<Vec<(&str, Regex)>> = LazyLock::new(|| {
    let compile = |pattern: &str| Regex::new(&format!("(?s-u){}", pattern.replace("<len>", LENGTH)));
    FORMS.iter().map(|(form, pattern)| (*form, compile(pattern).expect("the patterns are valid"))).collect()
});

/// The form of a private key that `bytes` holds as it is, without unpacking anything.
pub(super) fn find(bytes: &[u8]) -> Option<&'static str> {
    let holds = |pattern: &Regex| {
        pattern.captures_iter(bytes).any(|found| found.iter().skip(1).flatten().all(|body| is_varied(body.as_bytes())))
    };
    let in_pattern = PATTERNS.par_iter().find_first(|(_, pattern)| holds(pattern)).map(|(form, _)| *form);
    let holds_openpgp = || (0..bytes.len()).into_par_iter().any(|start| is_openpgp_secret(&bytes[start..]));
    in_pattern.or_else(|| holds_openpgp().then_some("OpenPGP"))
}

fn is_varied(body: &[u8]) -> bool {
    body.iter().collect::<std::collections::BTreeSet<_>>().len() >= MIN_DISTINCT_CHARS
}

/// Whether `bytes` starts with a secret key packet of RFC 9580 and then a user id or a signature.
fn is_openpgp_secret(bytes: &[u8]) -> bool {
    let (len, body) = match *bytes {
        [0x94, len, ref body @ ..] | [0xc5, len @ ..192, ref body @ ..] => (usize::from(len), body),
        [0x95, high, low, ref body @ ..] => (usize::from(u16::from_be_bytes([high, low])), body),
        [0xc5, high @ 192..224, low, ref body @ ..] => (usize::from(u16::from_be_bytes([high - 192, low])) + 192, body),
        _ => return false,
    };
    let is_key = match *body {
        // RSA and DSA start with a number of whole kilobits, and the curves with an object identifier.
        [4, _, _, _, _, 1 | 17, 4 | 8 | 12 | 16 | 32, 0, ..] => true,
        [4, _, _, _, _, 19 | 22, 3..=10, 0x2a | 0x2b, ..] => true,
        // Later versions give the length of the public part, and the way in which the secret is kept follows that.
        [5 | 6, 0x60..=0x90, _, _, _, 1..=28, 0, 0, high, low, ref parts @ ..] => {
            let public_len = usize::from(u16::from_be_bytes([high, low]));
            (32..len.saturating_sub(32)).contains(&public_len) && matches!(parts.get(public_len), Some(0 | 253..))
        }
        _ => false,
    };
    is_key && matches!(body.get(len), Some(0xb4 | 0xcd | 0x88 | 0x89 | 0xc2))
}
