//! Splits any bytes into words of base64's digits, some of which may be escaped.

/// The standard digit for each byte that is a digit of either alphabet, and zero for the others.
pub(super) const DIGITS: [u8; 256] = {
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

pub(super) fn is_digit(byte: u8) -> bool {
    DIGITS[usize::from(byte)] != 0
}

/// The first character of `bytes`, which JSON, XML or a URL may have escaped, and how many bytes it takes.
pub(super) fn unescape(bytes: &[u8]) -> Option<(u8, usize)> {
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

/// How many bytes of white space, escaped or not, `bytes` start with, and whether they end a line.
fn blank(bytes: &[u8]) -> (usize, bool) {
    let (mut at, mut ends_line) = (0, false);
    while let Some((character, len)) = unescape(&bytes[at..]).filter(|(character, _)| character.is_ascii_whitespace()) {
        (at, ends_line) = (at + len, ends_line || matches!(character, b'\n' | b'\r'));
    }
    (at, ends_line)
}

/// How many bytes `gap` takes at the start of `bytes`, if other white space may stand for its own. A line's end
/// stands for no space, or a mark such as `REM ` would pass for a line.
pub(super) fn gap_len(bytes: &[u8], mut gap: &[u8]) -> Option<usize> {
    let mut at = 0;
    while let Some(expected) = gap.first() {
        let (own, found) = match blank(gap) {
            (0, _) => (1, usize::from(bytes.get(at) == Some(expected))),
            (own, ends_line) => (own, Some(blank(&bytes[at..])).filter(|it| it.1 == ends_line)?.0),
        };
        (gap, at) = (&gap[own..], (found > 0).then_some(at + found)?);
    }
    Some(at)
}

/// Digits with nothing between them.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Word {
    pub start: usize,
    pub end: usize,
    pub digits: usize,
}

/// The first word that starts from `at` to `latest`.
pub(super) fn word_from(bytes: &[u8], mut at: usize, latest: usize) -> Option<Word> {
    while at <= latest {
        match unescape(&bytes[at..])? {
            (character, _) if is_digit(character) => return Some(read(bytes, at, |_| ())),
            (_, len) => at += len,
        }
    }
    None
}

/// Gives `take` the word at `start`, part by part and without escapes.
pub(super) fn read(bytes: &[u8], start: usize, mut take: impl FnMut(&[u8])) -> Word {
    let mut word = Word { start, end: start, digits: 0 };
    loop {
        let rest = &bytes[word.end..];
        let plain = rest.iter().take_while(|byte| is_digit(**byte)).count();
        take(&rest[..plain]);
        (word.end, word.digits) = (word.end + plain, word.digits + plain);
        let Some((digit, len)) = unescape(&rest[plain..]).filter(|(it, _)| is_digit(*it)) else { return word };
        take(&[digit]);
        (word.end, word.digits) = (word.end + len, word.digits + 1);
    }
}

/// Every word from `at` on, as [`word_from`] finds them.
///
/// Noise has a word in every five bytes, and a branch for each byte would often be mispredicted. So words are read off
/// a mask of their edges, and only the one that follows each mask is sought byte by byte.
pub(super) fn words_from(bytes: &[u8], mut at: usize) -> impl Iterator<Item = Word> {
    let (mut base, mut edges) = (at, 0u64);
    std::iter::from_fn(move || {
        let later_edges = edges & edges.wrapping_sub(1);
        if later_edges == 0 {
            let word = word_from(bytes, at, usize::MAX)?;
            (at, base, edges) = (word.end, word.end, plain_edges(&bytes[word.end..]));
            return Some(word);
        }
        let [start, end] = [edges, later_edges].map(|mask| base + mask.trailing_zeros() as usize);
        (at, edges) = (end, later_edges & (later_edges - 1));
        Some(Word { start, end, digits: end - start })
    })
}

/// A bit for each of the first 64 bytes that starts a word or follows one, up to the first that may start an escape.
fn plain_edges(bytes: &[u8]) -> u64 {
    let block = &bytes[..bytes.len().min(u64::BITS as usize)];
    let plain = &block[..memchr::memchr3(b'%', b'&', b'\\', block).unwrap_or(block.len())];
    let digits = plain.iter().rfold(0, |mask, byte| mask << 1 | u64::from(is_digit(*byte)));
    (digits ^ digits << 1) & !u64::MAX.unbounded_shl(plain.len() as u32)
}
