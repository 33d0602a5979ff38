//! Finds the lines of base64 in any text, and joins those that may belong together.
//!
//! Every format has its own way to part lines: quotes, commas, tags, comment marks, escapes. None is listed here.
//! A line is known by its looks, and a short last one by having the same bytes before it as the line above. Lines that
//! are all short look like any words, so they are known by having one length and the same bytes between them.

use std::collections::VecDeque;
use std::iter::successors;

/// A shorter word starts no run of long lines, and ends the one that it is part of.
const MIN_LINE_CHARS: usize = 16;
/// How far a line may start from the end of the one before.
const MAX_GAP_BYTES: usize = 256;
/// How many words, such as tags, may lie between short lines.
const MAX_GAP_WORDS: usize = 3;
/// The shortest key, Ed25519 in PKCS#8, takes this many characters.
pub(super) const MIN_BASE64_CHARS: usize = 64;

/// The standard digit for each byte that is a digit of either alphabet, and zero for the others.
const DIGITS: [u8; 256] = {
    let (mut digits, mut byte) = ([0; 256], 0u8);
    while byte.is_ascii() {
        digits[byte as usize] = match byte {
            b'+' | b'-' => b'+',
            b'/' | b'_' => b'/',
            _ if byte.is_ascii_alphanumeric() => byte,
            _ => 0,
        };
        byte += 1;
    }
    digits
};

fn is_digit(byte: u8) -> bool {
    DIGITS[usize::from(byte)] != 0
}

/// The first character of `bytes`, which JSON, XML or a URL may have escaped, and how many bytes it takes.
fn unescape(bytes: &[u8]) -> Option<(u8, usize)> {
    let number = |at: usize, len: usize, radix| {
        let character = u8::from_str_radix(str::from_utf8(bytes.get(at..at + len)?).ok()?, radix).ok();
        character.filter(u8::is_ascii).map(|character| (character, at + len))
    };
    let entity = |at: usize, radix| {
        let len = bytes[at..].iter().take(5).position(|byte| *byte == b';')?;
        number(at, len, radix).map(|(character, len)| (character, len + 1))
    };
    let escaped = match bytes {
        [b'%', ..] => number(1, 2, 16),
        [b'&', b'#', b'x' | b'X', ..] => entity(3, 16),
        [b'&', b'#', ..] => entity(2, 10),
        [b'\\', ..] => {
            // JSON in JSON doubles the backslashes.
            let at = bytes.iter().take(16).take_while(|byte| **byte == b'\\').count();
            match bytes.get(at) {
                Some(b'n' | b'r' | b't') => Some((b'\n', at + 1)),
                Some(b'/') => Some((b'/', at + 1)),
                Some(b'u') => number(at + 1, 4, 16),
                _ => None,
            }
        }
        _ => None,
    };
    escaped.or(bytes.first().map(|byte| (*byte, 1)))
}

/// Digits with nothing between them.
#[derive(Clone, Copy)]
struct Word {
    start: usize,
    end: usize,
    digits: usize,
}

pub(super) struct Run {
    pub start: usize,
    /// Whether it may go on in the next piece of the stream.
    pub is_open: bool,
}

pub(super) struct Text<'a> {
    bytes: &'a [u8],
    is_last: bool,
    at: usize,
}

impl<'a> Text<'a> {
    /// `is_last` says whether `bytes` end their stream.
    pub fn new(bytes: &'a [u8], is_last: bool) -> Self {
        Self { bytes, is_last, at: 0 }
    }

    /// Appends the next run's digits, in the standard alphabet.
    pub fn next_run(&mut self, digits: &mut Vec<u8>) -> Option<Run> {
        let (mut line, mut gap) = (self.first_line()?, &[][..]);
        let start = line.start;
        loop {
            self.append(line, digits);
            self.at = line.end;
            if !self.is_last && line.end + 2 * MAX_GAP_BYTES > self.bytes.len() {
                self.at = self.bytes.len();
                return Some(Run { start, is_open: true });
            }
            let Some(next) = self.line_after(line, gap) else { return Some(Run { start, is_open: false }) };
            (gap, line) = (&self.bytes[line.end..next.start], next);
        }
    }

    /// [`Self::next_run`], for short lines.
    pub fn next_narrow_run(&mut self, digits: &mut Vec<u8>) -> Option<Run> {
        let mut words = successors(self.word_from(self.at, usize::MAX), |word| self.word_from(word.end, usize::MAX));
        let mut ahead: VecDeque<_> = words.by_ref().take(MAX_GAP_WORDS + 1).collect();
        let (first, second) = loop {
            ahead.extend(words.next());
            let first = ahead.pop_front()?;
            let is_run = |second: &&Word| {
                let lines = MIN_BASE64_CHARS.div_ceil(second.digits);
                second.digits < MIN_LINE_CHARS && self.narrow_lines(first, **second).nth(lines - 2).is_some()
            };
            if let Some(second) = ahead.iter().find(is_run) {
                break (first, *second);
            }
        };
        self.append(first, digits);
        let last = self.narrow_lines(first, second).inspect(|line| self.append(*line, digits)).last()?;
        // A last line of another length may be the first of the next run.
        self.at = last.start;
        Some(Run { start: first.start, is_open: !self.is_last && last.end + 2 * MAX_GAP_BYTES > self.bytes.len() })
    }

    /// `second` and the lines after it, which are parted as it is from `first`. Only the last may have another length.
    fn narrow_lines(&self, first: Word, second: Word) -> impl Iterator<Item = Word> {
        let gap = &self.bytes[first.end..second.start];
        successors(Some(second), move |line| {
            let goes_on = line.digits == second.digits && self.bytes[line.end..].starts_with(gap);
            goes_on.then_some(line.end + gap.len()).and_then(|at| self.word_from(at, at))
        })
    }

    fn append(&self, line: Word, digits: &mut Vec<u8>) {
        self.read(line.start, |plain| digits.extend(plain.iter().map(|byte| DIGITS[usize::from(*byte)])));
    }

    fn first_line(&mut self) -> Option<Word> {
        let is_foreign = |byte: &u8| !is_digit(*byte) && !matches!(byte, b'\\' | b'%' | b'&' | b'#' | b';');
        loop {
            // Looking backward skips most bytes of anything else.
            while let Some(last) = self.bytes.get(self.at..self.at + MIN_LINE_CHARS)?.iter().rposition(is_foreign) {
                self.at += last + 1;
            }
            let word = self.word_from(self.at, self.bytes.len())?;
            self.at = word.end;
            if word.digits >= MIN_LINE_CHARS && self.has(word, u8::is_ascii_uppercase) {
                return Some(word);
            }
        }
    }

    /// `gap` is what parts `line` from the one before it, if there is one.
    fn line_after(&self, line: Word, gap: &[u8]) -> Option<Word> {
        let rest = &self.bytes[line.end..];
        if line.digits < MIN_LINE_CHARS || unescape(rest)?.0 == b'=' {
            return None;
        }
        let same_gap = rest.starts_with(gap).then_some(line.end + gap.len());
        if let Some(next) = same_gap.and_then(|at| self.word_from(at, at)) {
            return Some(next);
        }
        let word_from = |at| self.word_from(at, line.end + MAX_GAP_BYTES);
        let near = || successors(word_from(line.end), |word| word_from(word.end));
        let lead = |word: &Word| self.bytes[..word.start].last().unwrap_or(&b'\n');
        let is_line = |word: &Word| {
            word.digits == line.digits
                || self.has(*word, u8::is_ascii_uppercase)
                    && (word.digits >= MIN_LINE_CHARS || lead(word) == lead(&line))
        };
        // Whatever follows the end of an encoding does no harm, so a doubtful last line is kept.
        near().find(is_line).or_else(|| near().find(|word| self.has(*word, u8::is_ascii_alphanumeric)))
    }

    /// The first word that starts from `at` to `latest`.
    fn word_from(&self, mut at: usize, latest: usize) -> Option<Word> {
        while at <= latest {
            match unescape(&self.bytes[at..])? {
                (character, _) if is_digit(character) => return Some(self.read(at, |_| ())),
                (_, len) => at += len,
            }
        }
        None
    }

    /// Gives `take` the word at `start`, part by part and without escapes.
    fn read(&self, start: usize, mut take: impl FnMut(&[u8])) -> Word {
        let mut word = Word { start, end: start, digits: 0 };
        loop {
            let rest = &self.bytes[word.end..];
            let plain = rest.iter().take_while(|byte| is_digit(**byte)).count();
            take(&rest[..plain]);
            (word.end, word.digits) = (word.end + plain, word.digits + plain);
            let Some((digit, len)) = unescape(&rest[plain..]).filter(|(it, _)| is_digit(*it)) else { return word };
            take(&[digit]);
            (word.end, word.digits) = (word.end + len, word.digits + 1);
        }
    }

    fn has(&self, word: Word, is_wanted: impl Fn(&u8) -> bool) -> bool {
        self.bytes[word.start..word.end].iter().any(is_wanted)
    }
}
