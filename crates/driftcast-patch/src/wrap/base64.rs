//! Base64 in either alphabet, on one line as in JWS or on lines of one width as in PEM.
//!
//! A stretch is whole groups of four digits. The last digits and their padding stay among the plain bytes.

use ::base64::Engine;
use ::base64::engine::general_purpose::{GeneralPurpose, STANDARD_NO_PAD, URL_SAFE_NO_PAD};

use super::pieces::Undone;
use crate::{PatchError, take, within};
use driftcast_base::encoding;

/// A stretch starts with a line at least this long.
const MIN_LINE_DIGITS: usize = 60;
/// Fewer digits than this cost less to send again than to describe.
const MIN_DIGITS: usize = 192;
const MAX_BREAK_BYTES: usize = 32;

const STANDARD: u8 = 1;
const URL_SAFE: u8 = 2;

/// For each byte, the alphabets of which it is a digit.
static ALPHABETS: [u8; 256] = {
    let mut table = [0; 256];
    let mut byte = 0;
    while byte < 256 {
        table[byte] = match byte as u8 {
            b'A'..=b'Z' | b'a'..=b'z' | b'0'..=b'9' => STANDARD | URL_SAFE,
            b'+' | b'/' => STANDARD,
            b'-' | b'_' => URL_SAFE,
            _ => 0,
        };
        byte += 1;
    }
    table
};

fn engine(alphabet: u8) -> Option<&'static GeneralPurpose> {
    [(STANDARD, &STANDARD_NO_PAD), (URL_SAFE, &URL_SAFE_NO_PAD)]
        .iter()
        .find(|(id, _)| *id == alphabet)
        .map(|pair| pair.1)
}

fn count_digits(bytes: &[u8], alphabet: u8) -> usize {
    bytes.iter().take_while(|byte| ALPHABETS[usize::from(**byte)] & alphabet != 0).count()
}

/// How the digits of a stretch are laid out.
struct Layout<'a> {
    alphabet: u8,
    width: usize,
    /// What stands between lines: white space, and `\n` or `\r` as JSON escapes them.
    line_break: &'a [u8],
    /// A multiple of four.
    digits: usize,
}

impl<'a> Layout<'a> {
    /// The longest stretch at the start of `bytes`.
    fn of(bytes: &'a [u8]) -> Self {
        let [standard, url_safe] = [STANDARD, URL_SAFE].map(|alphabet| Self::in_alphabet(bytes, alphabet));
        if url_safe.digits > standard.digits { url_safe } else { standard }
    }

    fn in_alphabet(bytes: &'a [u8], alphabet: u8) -> Self {
        let width = count_digits(bytes, alphabet);
        let mut rest = &bytes[width..];
        let mut break_len = 0;
        while break_len < MAX_BREAK_BYTES {
            break_len += match rest[break_len..] {
                [b'\\', b'n' | b'r', ..] => 2,
                [b'\n' | b'\r' | b' ' | b'\t', ..] => 1,
                _ => break,
            };
        }
        let line_break = &rest[..break_len];
        let (mut digits, mut line_len) = (width, width);
        while line_len == width
            && width >= MIN_LINE_DIGITS
            && break_len > 0
            && let Some(line) = rest.strip_prefix(line_break)
        {
            line_len = count_digits(&line[..line.len().min(width)], alphabet);
            (digits, rest) = (digits + line_len, &line[line_len..]);
        }
        let digits = digits / 4 * 4;
        match digits > width {
            true => Self { alphabet, width, line_break, digits },
            false => Self { alphabet, width: 0, line_break: &[], digits },
        }
    }

    /// The length of the stretch, line breaks included.
    fn len(&self) -> usize {
        let breaks = self.digits.saturating_sub(1).checked_div(self.width).unwrap_or(0);
        self.digits.saturating_add(breaks.saturating_mul(self.line_break.len()))
    }
}

/// Where the first stretch at or after `from` starts.
pub(super) fn find(bytes: &[u8], mut from: usize) -> Option<usize> {
    loop {
        // Looking backwards from the end of a would-be line skips most bytes of ordinary text.
        let line = bytes.get(from..from + MIN_LINE_DIGITS)?;
        if let Some(other) = line.iter().rposition(|byte| ALPHABETS[usize::from(*byte)] == 0) {
            from += other + 1;
            continue;
        }
        if bytes[..from].ends_with(b"\\") {
            // The letter after a backslash is part of an escape.
            from += 1;
            continue;
        }
        let run = &bytes[from..][..count_digits(&bytes[from..], STANDARD).max(count_digits(&bytes[from..], URL_SAFE))];
        // Hex and decimal numbers are made of the same digits, but never of both cases.
        let has_both_cases = run.iter().any(u8::is_ascii_uppercase) && run.iter().any(u8::is_ascii_lowercase);
        if has_both_cases && Layout::of(&bytes[from..]).digits >= MIN_DIGITS {
            return Some(from);
        }
        from += run.len();
    }
}

/// Decodes the stretch at the start of `bytes`, and takes its content from `room`.
pub(super) fn undo(bytes: &[u8], room: &mut usize) -> Option<Undone> {
    let layout = Layout::of(bytes);
    let Some(left) = room.checked_sub(layout.digits / 4 * 3) else {
        *room = 0;
        return None;
    };
    *room = left;
    let (engine, stretch) = (engine(layout.alphabet)?, &bytes[..layout.len()]);
    let content = match layout.width {
        0 => engine.decode(stretch),
        width => {
            let lines = stretch.chunks(width + layout.line_break.len()).map(|line| &line[..line.len().min(width)]);
            engine.decode(lines.collect::<Vec<_>>().concat())
        }
    };
    let recipe = encoding::encode(&(layout.alphabet, layout.width, layout.line_break));
    Some(Undone { len: stretch.len(), recipe, content: content.ok()? })
}

/// Reverses [`undo`] at the end of `out`, which may grow to `max_len`.
pub(super) fn redo(mut recipe: &[u8], content: &[u8], out: &mut Vec<u8>, max_len: usize) -> Result<(), PatchError> {
    /// This many bytes are encoded at a time, so that the digits are not held twice.
    const CHUNK_BYTES: usize = 3 << 12;
    let (alphabet, width, line_break) = take(&mut recipe)?;
    let layout = Layout { alphabet, width, line_break, digits: (4 * content.len()).div_ceil(3) };
    let engine = engine(alphabet).ok_or(PatchError::Malformed)?;
    within(out.len().saturating_add(layout.len()), max_len)?;
    out.reserve(layout.len() + 256);
    let width = if width == 0 { usize::MAX } else { width };
    let mut column = 0;
    for digits in content.chunks(CHUNK_BYTES).map(|chunk| engine.encode(chunk)) {
        let mut digits = digits.as_bytes();
        while !digits.is_empty() {
            if column == width {
                out.extend_from_slice(line_break);
                column = 0;
            }
            let (part, rest) = digits.split_at(digits.len().min(width - column));
            out.extend_from_slice(part);
            (column, digits) = (column + part.len(), rest);
        }
    }
    Ok(())
}
