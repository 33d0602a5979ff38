//! Finds the lines of base64 in any text, and joins those that may belong together.
//!
//! Every format has its own way to part lines: quotes, commas, tags, comment marks, escapes. None is listed here.
//! A line is known by its looks, and a short last one by having the same bytes before it as the line above. Lines that
//! are all short look like any words, so they are known by having the same bytes between them, but for the
//! amount of white space, and either one length or as many capitals as an encoding has.

use std::cell::Cell;
use std::collections::VecDeque;
use std::iter::successors;

use super::words::{DIGITS, Word, gap_len, is_digit, read, unescape, word_from, words_from};

/// A shorter word starts no run of long lines, and ends the one that it is part of.
const MIN_LINE_CHARS: usize = 16;
/// How far a line may start from the end of the one before.
const MAX_GAP_BYTES: usize = 256;
/// How many words, such as tags, may lie between short lines.
const MAX_GAP_WORDS: usize = 3;
/// The shortest key, Ed25519 in PKCS#8, takes this many characters.
pub(super) const MIN_BASE64_CHARS: usize = 64;

/// Of that many digits 26 are capitals on average. Prose and names have far fewer than this.
const MIN_CAPITALS: u32 = 16;

/// What words look like that have the same bytes between them.
#[derive(Clone, Copy, Default)]
struct Survey {
    /// Where the last starts.
    last_at: usize,
    /// Whether they have letters of both cases.
    is_mixed: bool,
    /// Whether they look encoded, and those before the last are neither all long nor all alike.
    is_uneven_encoding: bool,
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
    /// For each number of words between lines, the last such lines that were surveyed.
    surveys: [Cell<Survey>; MAX_GAP_WORDS + 1],
}

impl<'a> Text<'a> {
    /// `is_last` says whether `bytes` end their stream.
    pub fn new(bytes: &'a [u8], is_last: bool) -> Self {
        Self { bytes, is_last, at: 0, surveys: Default::default() }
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
        let mut words = words_from(self.bytes, self.at);
        let mut ahead: VecDeque<_> = words.by_ref().take(2 * (MAX_GAP_WORDS + 1)).collect();
        loop {
            ahead.extend(words.next());
            let first = ahead.pop_front()?;
            for between in 0..=MAX_GAP_WORDS {
                let (Some(&second), Some(&third)) = (ahead.get(between), ahead.get(2 * between + 1)) else { break };
                // In noise the gaps' lengths are often equal, and their first bytes seldom, so this branch is predictable.
                if !may_start_alike(self.bytes[first.end], self.bytes[second.end]) {
                    continue;
                }
                let gap = &self.bytes[first.end..second.start];
                if gap_len(&self.bytes[second.end..], gap) != Some(third.start - second.end) {
                    continue;
                }
                let known = self.surveys[between].get();
                if first.start >= known.last_at {
                    let survey = self.survey(first, gap);
                    self.surveys[between].set(survey);
                    if survey.is_uneven_encoding {
                        // What passed for lines may hold a run that is parted in another way.
                        self.at = first.start;
                        return self.join(self.lines(first, gap, None), digits).map(|(run, _)| run);
                    }
                    if between == 0 && !survey.is_mixed && survey.last_at > first.start + 2 * MAX_GAP_BYTES {
                        // No run lies within a list of numbers, so an empty one stands for it.
                        self.at = survey.last_at - MAX_GAP_BYTES;
                        return Some(Run { start: first.start, is_open: false });
                    }
                } else if known.is_uneven_encoding {
                    continue;
                }
                let even = || self.lines(first, gap, Some(second.digits));
                if second.digits < MIN_LINE_CHARS
                    && third.digits == second.digits
                    && even().nth(MIN_BASE64_CHARS.div_ceil(second.digits) - 1).is_some()
                {
                    let (run, last) = self.join(even(), digits)?;
                    // A last line of another length may be the first of the next run.
                    self.at = last.start;
                    return Some(run);
                }
            }
        }
    }

    /// `first` and the lines after it, which `gap` parts. If there is a `width`, only the first and the last may differ.
    fn lines(&self, first: Word, gap: &[u8], width: Option<usize>) -> impl Iterator<Item = Word> {
        successors(Some(first), move |line| {
            let is_whole = line.start == first.start || width.is_none_or(|width| line.digits == width);
            is_whole.then(|| self.word_after(*line, gap))?
        })
    }

    /// The word that `gap` parts from `line`.
    fn word_after(&self, line: Word, gap: &[u8]) -> Option<Word> {
        let at = line.end + gap_len(&self.bytes[line.end..], gap)?;
        word_from(self.bytes, at, at)
    }

    fn survey(&self, first: Word, gap: &[u8]) -> Survey {
        // What follows a label, such as PEM's, would only be decoded twice.
        let is_label = !self.has(first, u8::is_ascii_uppercase) || self.bytes[..first.end].ends_with(b"--");
        let (mut shortest, mut longest, mut last) = (if is_label { usize::MAX } else { first.digits }, 0, first);
        // A bit for each of the last 64 digits.
        let (mut capitals, mut most_capitals, mut has_small) = (0u64, 0, false);
        for line in self.lines(first, gap, None) {
            if last.start != first.start {
                (shortest, longest) = (shortest.min(last.digits), longest.max(last.digits));
            }
            let mut count = |digits: &[u8]| {
                for digit in digits {
                    capitals = capitals << 1 | u64::from(digit.is_ascii_uppercase());
                    has_small |= digit.is_ascii_lowercase();
                }
            };
            match &self.bytes[line.start..line.end] {
                plain if plain.len() == line.digits => count(plain),
                _ => _ = read(self.bytes, line.start, count),
            }
            (last, most_capitals) = (line, most_capitals.max(capitals.count_ones()));
        }
        let is_uneven_encoding = has_small && most_capitals >= MIN_CAPITALS && shortest < longest.min(MIN_LINE_CHARS);
        Survey { last_at: last.start, is_mixed: has_small && most_capitals > 0, is_uneven_encoding }
    }

    /// Appends the lines' digits, and returns their run and the last of them.
    fn join(&self, lines: impl Iterator<Item = Word>, digits: &mut Vec<u8>) -> Option<(Run, Word)> {
        let mut lines = lines.inspect(|line| self.append(*line, digits));
        let (first, last) = (lines.next()?, lines.last()?);
        let is_open = !self.is_last && last.end + 2 * MAX_GAP_BYTES > self.bytes.len();
        Some((Run { start: first.start, is_open }, last))
    }

    fn append(&self, line: Word, digits: &mut Vec<u8>) {
        read(self.bytes, line.start, |plain| digits.extend(plain.iter().map(|byte| DIGITS[usize::from(*byte)])));
    }

    fn first_line(&mut self) -> Option<Word> {
        let is_foreign = |byte: &u8| !is_digit(*byte) && !matches!(byte, b'\\' | b'%' | b'&' | b'#' | b';');
        loop {
            // Looking backward skips most bytes of anything else.
            while let Some(last) = self.bytes.get(self.at..self.at + MIN_LINE_CHARS)?.iter().rposition(is_foreign) {
                self.at += last + 1;
            }
            let word = word_from(self.bytes, self.at, self.bytes.len())?;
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
        if let Some(next) = self.word_after(line, gap) {
            return Some(next);
        }
        let word_near = |at| word_from(self.bytes, at, line.end + MAX_GAP_BYTES);
        let near = || successors(word_near(line.end), |word| word_near(word.end));
        let lead = |word: &Word| self.bytes[..word.start].last().unwrap_or(&b'\n');
        let is_line = |word: &Word| {
            word.digits == line.digits
                || self.has(*word, u8::is_ascii_uppercase)
                    && (word.digits >= MIN_LINE_CHARS || lead(word) == lead(&line))
        };
        // Whatever follows the end of an encoding does no harm, so a doubtful last line is kept.
        near().find(is_line).or_else(|| near().find(|word| self.has(*word, u8::is_ascii_alphanumeric)))
    }

    fn has(&self, word: Word, is_wanted: impl Fn(&u8) -> bool) -> bool {
        self.bytes[word.start..word.end].iter().any(is_wanted)
    }
}

/// Whether gaps with these first bytes may be the same.
fn may_start_alike(one: u8, other: u8) -> bool {
    let may_be_blank = |byte: u8| byte.is_ascii_whitespace() || matches!(byte, b'\\' | b'%' | b'&');
    one == other || (may_be_blank(one) && may_be_blank(other))
}
