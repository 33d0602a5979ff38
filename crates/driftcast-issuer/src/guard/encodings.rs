//! Undoes the encodings of text that can hide a key: UTF-16 and base64, wherever they start.

use std::ops::Range;
use std::sync::LazyLock;

use base64::Engine;
use base64::alphabet::STANDARD;
use base64::engine::general_purpose::{GeneralPurpose, NO_PAD};
use regex::bytes::Regex;

use super::lines::Text;

/// The shortest key, Ed25519 in PKCS#8, takes this many characters.
const MIN_BASE64_CHARS: usize = 64;

/// What the encoded runs in some bytes may mean.
pub(super) struct Decoded {
    /// Each has all the runs, joined.
    pub readings: Box<dyn Iterator<Item = Vec<u8>>>,
    /// Where the last run starts, if it may go on in the next piece of the stream.
    pub open_at: Option<usize>,
}

type Decoder = fn(bytes: &[u8], is_last: bool) -> Decoded;

pub(super) const ENCODINGS: [(&str, Decoder); 2] = [("UTF-16 text", decode_utf16), ("base64", decode_base64)];

/// Every key that is text is ASCII, which in either byte order alternates with zeros.
fn decode_utf16(bytes: &[u8], is_last: bool) -> Decoded {
    static RUNS: LazyLock<Regex> =
        LazyLock::new(|| Regex::new(r"(?-u)(?:[\s!-~]\x00){8,}[\s!-~]?").expect("the pattern is valid"));
    let (mut text, mut open_at) = (Vec::new(), None);
    for run in RUNS.find_iter(bytes) {
        text.extend(run.as_bytes().iter().step_by(2));
        open_at = (!is_last && run.end() == bytes.len()).then_some(run.start());
    }
    Decoded { readings: Box::new([text].into_iter()), open_at }
}

/// A name or a length before an encoding can pass for its first digits, so any of a run's first four may start a byte.
fn decode_base64(bytes: &[u8], is_last: bool) -> Decoded {
    let (mut text, mut digits, mut runs, mut open_at) = (Text::new(bytes, is_last), Vec::new(), Vec::new(), None);
    let mut start = 0;
    while let Some(run) = text.next_run(&mut digits) {
        let found = &digits[start..];
        // Hex and decimal numbers are made of the same characters, but never of both cases.
        let is_mixed = || found.iter().any(u8::is_ascii_uppercase) && found.iter().any(u8::is_ascii_lowercase);
        if found.len() >= MIN_BASE64_CHARS && is_mixed() {
            runs.push(start..digits.len());
            (start, open_at) = (digits.len(), run.is_open.then_some(run.start));
        }
        digits.truncate(start);
    }
    Decoded { readings: Box::new((0..4).map(move |skipped| decode_runs(&digits, &runs, skipped))), open_at }
}

fn decode_runs(digits: &[u8], runs: &[Range<usize>], skipped: usize) -> Vec<u8> {
    const LENIENT: GeneralPurpose = GeneralPurpose::new(&STANDARD, NO_PAD.with_decode_allow_trailing_bits(true));
    let mut decoded = Vec::new();
    for run in runs.iter().map(|run| &digits[run.start + skipped..run.end]) {
        let whole = run.len() - usize::from(run.len() % 4 == 1);
        LENIENT.decode_vec(&run[..whole], &mut decoded).expect("only digits are left");
    }
    decoded
}
