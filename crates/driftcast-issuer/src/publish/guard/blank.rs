//! What a generator that has failed leaves behind: a line ending or a byte order mark, in any encoding, perhaps compressed.

use super::streams;

/// A stream that holds more than this is taken to have content.
const MAX_BLANK_BYTES: usize = 4096;

pub(super) fn is_blank(bundle: &[u8]) -> bool {
    is_blank_text(bundle) || small_content(bundle).is_some_and(|content| is_blank_text(&content))
}

/// In UTF-8, or in UTF-16 or UTF-32 of either byte order.
fn is_blank_text(bytes: &[u8]) -> bool {
    let is_blank = |code: u32| code == 0xfeff || u8::try_from(code).is_ok_and(|byte| byte.is_ascii_whitespace());
    let append = |code: u32, byte: &u8| code << 8 | u32::from(*byte);
    bytes.strip_prefix("\u{feff}".as_bytes()).unwrap_or(bytes).trim_ascii().is_empty()
        || [2, 4].into_iter().any(|width| {
            bytes.chunks(width).all(|unit| is_blank(unit.iter().fold(0, append)))
                || bytes.chunks(width).all(|unit| is_blank(unit.iter().rfold(0, append)))
        })
}

/// The content of a bundle that is one sound compressed stream and nothing else, if that is small.
fn small_content(bundle: &[u8]) -> Option<Vec<u8>> {
    // An archive shows no content when it is encrypted, either.
    if !streams::starts_stream(bundle) || bundle.starts_with(b"7z") || bundle.starts_with(b"PK") {
        return None;
    }
    let mut content = Vec::new();
    let unpacked = streams::unpack(bundle, &mut |part| {
        content.extend_from_slice(part);
        content.len() <= MAX_BLANK_BYTES
    });
    (unpacked.flaw.is_none() && unpacked.used == bundle.len() && content.len() <= MAX_BLANK_BYTES).then_some(content)
}
