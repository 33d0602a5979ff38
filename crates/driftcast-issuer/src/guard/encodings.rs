//! Undoes the encodings of text that can hide a key: UTF-16 and base64, wherever they start.

use std::sync::LazyLock;

use base64::Engine;
use base64::alphabet::STANDARD;
use base64::engine::general_purpose::{GeneralPurpose, NO_PAD};
use regex::bytes::Regex;

/// The shortest key, Ed25519 in PKCS#8, takes this many characters.
const MIN_BASE64_CHARS: usize = 64;
/// Shorter lines are a list of names or ids, and not one wrapped run.
const MIN_LINE_CHARS: usize = 24;
/// A run may go on in the next piece if it ends within a line break and its indentation of this one's end.
const MAX_BREAK_BYTES: usize = 256;

/// A digit of either alphabet, or one that JSON or a URL has escaped.
const DIGIT: &str = r"(?:[\w+/-]|\\+/|\\+u002[bBfF]|%2[bBfF])";
/// A line break as it is, or as JSON or XML escapes it, with any indentation.
const BREAK: &str = r"(?:[ \t]*(?:[\r\n]|\\+[rn]|&\#(?:1[03]|x[aAdD]);))+[ \t]*";

/// Joins what the runs in some bytes decode to. Unless the bytes are the last of their stream, it leaves out a run
/// that reaches their end, and returns where that starts. Otherwise it returns their length.
type Decoder = fn(bytes: &[u8], is_last: bool) -> (Vec<u8>, usize);

pub(super) const ENCODINGS: [(&str, Decoder); 2] = [("UTF-16 text", decode_utf16), ("base64", decode_base64)];

fn compile(pattern: &str) -> Regex {
    Regex::new(&format!("(?-u){pattern}")).expect("the pattern is valid")
}

/// `decode` is given each run, and the byte before it.
fn decode_runs(
    runs: &Regex,
    bytes: &[u8],
    is_last: bool,
    decode: impl Fn(&[u8], Option<u8>, &mut Vec<u8>) -> bool,
) -> (Vec<u8>, usize) {
    let mut decoded = Vec::new();
    for run in runs.find_iter(bytes) {
        let len = decoded.len();
        let is_encoded = decode(run.as_bytes(), bytes[..run.start()].last().copied(), &mut decoded);
        if is_encoded && !is_last && bytes.len() - run.end() < MAX_BREAK_BYTES {
            decoded.truncate(len);
            return (decoded, run.start());
        }
    }
    (decoded, bytes.len())
}

/// Every key that is text is ASCII, which in either byte order alternates with zeros.
fn decode_utf16(bytes: &[u8], is_last: bool) -> (Vec<u8>, usize) {
    static RUNS: LazyLock<Regex> = LazyLock::new(|| compile(r"(?:[\s!-~]\x00){8,}[\s!-~]?"));
    decode_runs(&RUNS, bytes, is_last, |run, _, decoded| {
        decoded.extend(run.iter().step_by(2));
        true
    })
}

fn decode_base64(bytes: &[u8], is_last: bool) -> (Vec<u8>, usize) {
    const LENIENT: GeneralPurpose = GeneralPurpose::new(&STANDARD, NO_PAD.with_decode_allow_trailing_bits(true));
    static BREAKS: LazyLock<Regex> = LazyLock::new(|| compile(BREAK));
    static RUNS: LazyLock<Regex> = LazyLock::new(|| {
        let line = format!("{DIGIT}{{{MIN_LINE_CHARS},}}");
        compile(&format!("{line}(?:{BREAK}{line})*(?:{BREAK}{DIGIT}+)?"))
    });
    decode_runs(&RUNS, bytes, is_last, |run, before, decoded| {
        // Hex and decimal numbers are made of the same characters, but never of both cases.
        let is_mixed = || run.iter().any(u8::is_ascii_uppercase) && run.iter().any(u8::is_ascii_lowercase);
        if run.len() < MIN_BASE64_CHARS || !is_mixed() {
            return false;
        }
        // Lines that were joined may not belong together, so each that could start an encoding is decoded from its start.
        let (mut digits, mut starts, mut last_len) = (Vec::new(), [None; 4], 0);
        for line in BREAKS.split(if before == Some(b'\\') { &run[1..] } else { run }) {
            let start = digits.len();
            append_digits(line, &mut digits);
            let len = digits.len() - start;
            if len >= MIN_BASE64_CHARS || len != last_len {
                starts[start % 4].get_or_insert(start);
            }
            last_len = len;
        }
        for rest in starts.iter().flatten().map(|start| &digits[*start..]) {
            let whole = rest.len() - usize::from(rest.len() % 4 == 1);
            LENIENT.decode_vec(&rest[..whole], decoded).expect("only digits are left");
        }
        true
    })
}

/// Appends a line of [`DIGIT`]s, in the standard alphabet.
fn append_digits(mut line: &[u8], digits: &mut Vec<u8>) {
    while let [first, rest @ ..] = line {
        let (digit, rest) = match (first, rest) {
            (b'\\', [b'u', _, _, _, last, rest @ ..]) | (b'%', [_, last, rest @ ..]) => {
                (Some(if last.eq_ignore_ascii_case(&b'b') { b'+' } else { b'/' }), rest)
            }
            (b'-', _) => (Some(b'+'), rest),
            (b'_', _) => (Some(b'/'), rest),
            _ => (Some(*first).filter(|first| *first != b'\\'), rest),
        };
        digits.extend(digit);
        line = rest;
    }
}
