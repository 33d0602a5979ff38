//! Undoes the encodings of text that can hide a key: UTF-16, base64 and quoted-printable, wherever they start.

use std::ops::Range;
use std::sync::LazyLock;

use base64::Engine;
use base64::alphabet::STANDARD;
use base64::engine::general_purpose::{GeneralPurpose, NO_PAD};
use regex::bytes::{Captures, Regex};

use super::lines::{MIN_BASE64_CHARS, Run, Text};

/// What the encoded runs in some bytes may mean.
pub(super) struct Decoded {
    /// Each has all the runs, joined.
    pub readings: Box<dyn Iterator<Item = Vec<u8>> + Send>,
    /// Where the last run starts, if it may go on in the next piece of the stream.
    pub open_at: Option<usize>,
    /// Whether the readings count towards the limit on layers.
    pub is_layer: bool,
}

type Decoder = fn(bytes: &[u8], is_last: bool) -> Decoded;

pub(super) const ENCODINGS: [(&str, Decoder); 4] = [
    ("UTF-16 text", decode_utf16),
    ("base64", |bytes, is_last| decode_base64(Text::new(bytes, is_last), Text::next_run)),
    ("base64", |bytes, is_last| decode_base64(Text::new(bytes, is_last), Text::next_narrow_run)),
    ("quoted-printable", decode_quoted_printable),
];

/// Every key that is text is ASCII, which in either byte order alternates with zeros.
fn decode_utf16(bytes: &[u8], is_last: bool) -> Decoded {
    static RUNS: LazyLock<Regex> =
        LazyLock::new(|| Regex::new(r"(?-u)(?:[\s!-~]\x00){8,}[\s!-~]?").expect("the pattern is valid"));
    let (mut text, mut open_at) = (Vec::new(), None);
    for run in RUNS.find_iter(bytes) {
        text.extend(run.as_bytes().iter().step_by(2));
        open_at = (!is_last && run.end() == bytes.len()).then_some(run.start());
    }
    Decoded { readings: Box::new([text].into_iter()), open_at, is_layer: true }
}

/// A byte in hex, or a break in a long line, whose end JSON may have escaped.
const QUOTED: &str = r"=(?:[0-9A-F]{2}|[ \t]*(?:\r?\n|(?:\\+r)?\\+n))";

/// A run is printable text with no other `=` than those of its escapes. Lines end as they do, since the content may be binary.
fn decode_quoted_printable(bytes: &[u8], is_last: bool) -> Decoded {
    static PATTERNS: LazyLock<[Regex; 2]> = LazyLock::new(|| {
        [QUOTED, &format!(r"(?:[\t\n\r -<>-~]|{QUOTED}){{32,}}")]
            .map(|it| Regex::new(it).expect("the pattern is valid"))
    });
    let ([escape, runs], mut text, mut open_at) = (&*PATTERNS, Vec::new(), None);
    // Base64 ends in `=` too, and has been read already.
    for run in runs.find_iter(bytes).filter(|run| escape.is_match(run.as_bytes().trim_ascii_end())) {
        text.extend(&*escape.replace_all(run.as_bytes(), |it: &Captures| hex::decode(&it[0][1..]).unwrap_or_default()));
        open_at = (!is_last && run.end() + "=\r\n".len() > bytes.len()).then_some(run.start());
    }
    // Much plain text passes for this encoding, so it counts only where it could go on repeating.
    Decoded { is_layer: escape.is_match(&text), readings: Box::new([text].into_iter()), open_at }
}

/// A name or a length before an encoding can pass for its first digits, so any of a run's first four may start a byte.
fn decode_base64<'a>(mut text: Text<'a>, next_run: fn(&mut Text<'a>, &mut Vec<u8>) -> Option<Run>) -> Decoded {
    let (mut digits, mut runs, mut open_at) = (Vec::new(), Vec::new(), None);
    let mut start = 0;
    while let Some(run) = next_run(&mut text, &mut digits) {
        let found = &digits[start..];
        // Hex and decimal numbers are made of the same characters, but never of both cases.
        let is_mixed = || found.iter().any(u8::is_ascii_uppercase) && found.iter().any(u8::is_ascii_lowercase);
        if found.len() >= MIN_BASE64_CHARS && is_mixed() {
            runs.push(start..digits.len());
            (start, open_at) = (digits.len(), open_at.or(run.is_open.then_some(run.start)));
        }
        digits.truncate(start);
    }
    let readings = Box::new((0..4).map(move |skipped| decode_runs(&digits, &runs, skipped)));
    Decoded { readings, open_at, is_layer: true }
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
