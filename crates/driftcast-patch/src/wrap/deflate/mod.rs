//! Deflate (RFC 1951) in gzip, zip and zlib, undone into its content and a recipe that redoes it bit for bit.
//!
//! As in preflate, a model of the compressor predicts each token and each Huffman table from the content, and the
//! recipe lists only where the model is wrong. For zlib, gzip, Info-ZIP and Go that is almost nowhere. For other
//! compressors the list is long, but each entry depends only on the bytes near it, so a small change to the
//! content is still a small change to the recipe.

mod bits;
mod block;
mod huffman;
mod predict;

use super::pieces::Undone;
use crate::{PatchError, take, within};
use bits::{BitReader, BitWriter};
use block::{Block, Kind, MAX_BLOCK_TOKENS, Token};
use driftcast_base::encoding;
use driftcast_base::memo::{Effort, spend};
use predict::{FALLBACKS, Model, PROFILES};

/// A compressor's settings are recognised by this many tokens.
const SAMPLE_TOKENS: usize = 1 << 14;
/// A profile with more wrong predictions than this in the sample is not the compressor's.
const MAX_SAMPLE_MISSES: usize = 8;

/// Where the first deflate stream starts whose header is at or after `from`.
pub(super) fn find(bytes: &[u8], from: usize) -> Option<usize> {
    // A zlib header is too short to be sought anywhere but at the start.
    if let [0x78, 0x01 | 0x5e | 0x9c | 0xda, ..] = bytes
        && from == 0
    {
        return Some(2);
    }
    let rest = bytes.get(from..)?;
    memchr::memchr2_iter(0x8b, 0x03, rest).find_map(|at| {
        let header_len = match rest[at] {
            0x8b => at.checked_sub(1).and_then(|start| Some(start + gzip_header_len(&rest[start..])?)),
            _ => at.checked_sub(2).and_then(|start| Some(start + zip_header_len(&rest[start..])?)),
        };
        header_len.filter(|len| *len < rest.len()).map(|len| from + len)
    })
}

/// RFC 1952.
fn gzip_header_len(bytes: &[u8]) -> Option<usize> {
    /// Longer names and comments would let a file of false headers take quadratic time.
    const MAX_TEXT_BYTES: usize = 1024;
    let [0x1f, 0x8b, 8, flags @ ..32, ..] = *bytes else { return None };
    let mut len = 10;
    if flags & 4 != 0 {
        len += 2 + little_endian(bytes, len)?;
    }
    for _ in 0..(flags & (8 | 16)).count_ones() {
        len += 1 + bytes.get(len..)?.iter().take(MAX_TEXT_BYTES).position(|byte| *byte == 0)?;
    }
    Some(len + usize::from(flags & 2))
}

/// The local header of a member that is deflated and not encrypted.
fn zip_header_len(bytes: &[u8]) -> Option<usize> {
    let [b'P', b'K', 3, 4, _, _, flags, _, 8, 0, ..] = *bytes else { return None };
    (flags & 1 == 0).then_some(30 + little_endian(bytes, 26)? + little_endian(bytes, 28)?)
}

fn little_endian(bytes: &[u8], at: usize) -> Option<usize> {
    Some(u16::from_le_bytes(*bytes.get(at..)?.first_chunk()?).into())
}

/// Undoes the stream at the start of `bytes`. What it inflates is taken from `room`, even if it then fails.
pub(super) fn undo(bytes: &[u8], room: &mut usize) -> Option<Undone> {
    let mut content = Vec::new();
    let inflated = inflate(bytes, &mut content, *room);
    *room = room.saturating_sub(content.len().max(inflated.unwrap_or_else(|read| read)));
    let len = inflated.ok()?;
    content.shrink_to_fit();
    let recipe = profiles_to_try(bytes, &content).find_map(|profile| describe(bytes, &content, profile))?;
    Some(Undone { len, recipe, content })
}

/// Appends up to about `max_len` bytes of content, and says how much was read, whether or not it was a stream.
fn inflate(bytes: &[u8], content: &mut Vec<u8>, max_len: usize) -> Result<usize, usize> {
    let mut reader = BitReader::new(bytes);
    let mut block = Block::default();
    while !block.is_last {
        let is_sound = block.read(&mut reader).is_some() && block.expand(content, max_len).is_some();
        // An empty block is work too, and its tables are the most work for a byte.
        if !is_sound || reader.bytes_read() > max_len {
            return Err(reader.bytes_read());
        }
    }
    reader.align().map(|()| reader.bytes_read()).ok_or(reader.bytes_read())
}

/// The profile that predicts the start of the stream best if it is nearly exact, and then the better fallback.
fn profiles_to_try(bytes: &[u8], content: &[u8]) -> impl Iterator<Item = usize> {
    let (mut reader, mut block) = (BitReader::new(bytes), Block::default());
    let (mut start, mut sample) = (0, Vec::new());
    while sample.len() < SAMPLE_TOKENS && !block.is_last && block.read(&mut reader).is_some() {
        match block.kind {
            Kind::Stored if sample.is_empty() => start += block.tokens.len(),
            Kind::Stored if !block.tokens.is_empty() => break,
            _ => sample.extend(block.tokens.iter().take(SAMPLE_TOKENS - sample.len())),
        }
    }
    let misses = move |profile: usize, limit: usize| {
        let mut model = Model::new(content, profile, start);
        let is_missed = |token: &&Token| {
            let is_missed = model.predict() != Some(**token);
            model.advance(**token);
            is_missed
        };
        sample.iter().filter(is_missed).take(limit).count()
    };
    let mut best = (MAX_SAMPLE_MISSES + 1, None);
    for profile in 0..PROFILES.len() {
        match misses(profile, best.0) {
            count if count < best.0 => best = (count, Some(profile)),
            _ => {}
        }
    }
    let fallback = move || FALLBACKS.into_iter().min_by_key(|profile| misses(*profile, usize::MAX));
    best.1.into_iter().chain(std::iter::once_with(fallback).flatten())
}

/// The recipe: the profile, a list of blocks, and a list of corrections. `None` if the model takes too long.
fn describe(bytes: &[u8], content: &[u8], profile: usize) -> Option<Vec<u8>> {
    spend(Effort::Deflate, content.len());
    let (mut reader, mut block) = (BitReader::new(bytes), Block::default());
    let mut model = Model::new(content, profile, 0);
    let (mut blocks, mut corrections, mut gap) = (Vec::new(), Vec::new(), 0usize);
    while !block.is_last {
        block.read(&mut reader).filter(|()| !driftcast_base::is_cancelled())?;
        block.describe(&mut blocks);
        if block.kind == Kind::Stored {
            model.skip(block.tokens.len());
            continue;
        }
        for &token in &block.tokens {
            if model.predict()? == token {
                gap += 1;
            } else {
                encoding::append(&mut corrections, &std::mem::take(&mut gap));
                model.write_correction(token, &mut corrections);
            }
            model.advance(token);
        }
    }
    Some([encoding::encode(&(profile, &blocks[..])), corrections].concat())
}

/// Reverses [`undo`] at the end of `out`, which may grow to `max_len`.
pub(super) fn redo(recipe: &[u8], content: &[u8], out: &mut Vec<u8>, max_len: usize) -> Result<(), PatchError> {
    spend(Effort::Deflate, content.len());
    let mut corrections = recipe;
    let (profile, mut blocks): (usize, &[u8]) = take(&mut corrections)?;
    if profile >= PROFILES.len() {
        return Err(PatchError::Malformed);
    }
    let mut model = Model::new(content, profile, 0);
    let next_gap = |corrections: &mut &[u8]| if corrections.is_empty() { Ok(usize::MAX) } else { take(corrections) };
    let mut gap = next_gap(&mut corrections)?;
    let (mut writer, mut block) = (BitWriter::new(out), Block::default());
    while !block.is_last {
        let count = block.read_description(&mut blocks).filter(|count| *count <= MAX_BLOCK_TOKENS);
        let count = count.filter(|_| !driftcast_base::is_cancelled()).ok_or(PatchError::Malformed)?;
        if block.kind == Kind::Stored {
            let stored = model.rest().get(..count).ok_or(PatchError::Malformed)?;
            block.tokens.extend(stored.iter().copied().map(Token::Literal));
            model.skip(count);
        }
        while block.tokens.len() < count {
            let mut token = model.predict().ok_or(PatchError::Malformed)?;
            if gap == 0 {
                token = model.read_correction(&mut corrections).ok_or(PatchError::Malformed)?;
                gap = next_gap(&mut corrections)?;
            } else {
                gap -= 1;
            }
            model.advance(token);
            block.tokens.push(token);
        }
        block.write(&mut writer).ok_or(PatchError::Malformed)?;
        within(writer.len(), max_len)?;
    }
    writer.align();
    within(writer.len(), max_len).map(|_| ())
}
