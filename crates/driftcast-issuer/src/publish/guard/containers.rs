//! Searches a bundle and everything that is packed inside it.
//!
//! This is file carving: a compressed stream is known by its signature wherever it starts. So tar, cpio, ar and
//! every other archive that stores its members as they are needs no parser.

use driftcast_archive::MAX_UNPACKED_BYTES;
use rayon::prelude::*;

use super::Refusal;
use super::encodings::{Decoded, ENCODINGS};
use super::streams::{Flaw, SIGNATURES, Unpacked, unpack};

pub(super) const MAX_DEPTH: usize = 8;
/// A longer stream is searched in pieces of this size, so memory does not grow with what it unpacks to.
const PIECE_BYTES: usize = 8 << 20;
/// Pieces overlap by more than any key, or any header of a zip member.
const OVERLAP_BYTES: usize = 256 << 10;
/// A packed stream inside another is held whole. None that could be a bundle by itself is longer than this.
pub(super) const MAX_NESTED_BYTES: usize = driftcast_format::MAX_BUNDLE_BYTES as usize;
/// Setting up a decoder takes about as long as unpacking this much, so a file of false starts is bounded too.
const BYTES_PER_ATTEMPT: u64 = 4096;
/// A file in a tar archive starts this far after the word `ustar` in its header.
const TAR_MAGIC_TO_FILE: usize = 255;

type Finder = fn(&[u8]) -> Option<&'static str>;

/// Refuses `bundle` if `find` names something in it, at any depth.
pub(super) fn search(bundle: &[u8], find: Finder) -> Result<(), Refusal> {
    Search { find, bytes_left: MAX_UNPACKED_BYTES }.layer(bundle, true, 0).map(drop)
}

struct Search {
    find: Finder,
    bytes_left: u64,
}

impl Search {
    /// Returns where something starts that goes on in the next piece, or else the length of `bytes`.
    fn layer(&mut self, bytes: &[u8], is_last: bool, depth: usize) -> Result<usize, Refusal> {
        if depth > MAX_DEPTH {
            return Err(Refusal::Unsearchable);
        }
        if let Some(form) = (self.find)(bytes) {
            return Err(Refusal::PrivateKey { form, inside: Vec::new() });
        }
        let (mut at, mut last_end, mut cut_at) = (0, 0, bytes.len());
        while let Some(signature) = SIGNATURES.find_at(bytes, at) {
            let stream = &bytes[signature.start()..];
            // Counting first keeps nothing of a stream that is too long, and spares its search.
            let (mut content, mut len) = (Vec::new(), 0);
            let Unpacked { name, used, flaw } = unpack(stream, &mut |part| {
                len += part.len() as u64;
                content.extend_from_slice(if len <= PIECE_BYTES as u64 { part } else { &[] });
                len < self.bytes_left
            });
            self.bytes_left = self.bytes_left.checked_sub(BYTES_PER_ATTEMPT + len).ok_or(Refusal::Unsearchable)?;
            if used >= stream.len() && !is_last {
                cut_at = signature.start();
                break;
            }
            if len > PIECE_BYTES as u64 {
                drop(content);
                self.in_pieces(stream, depth + 1).map_err(|refusal| inside(refusal, &name))?;
            } else {
                self.descend(&name, &content, true, depth + 1)?;
            }
            // Where a file starts, a signature is no chance.
            let magic_at = signature.start().checked_sub(TAR_MAGIC_TO_FILE);
            let starts_file =
                signature.start() == last_end || magic_at.is_some_and(|at| bytes[at..].starts_with(b"ustar"));
            match flaw {
                None => {
                    last_end = signature.start() + used;
                    at = if len == 0 { signature.end() } else { last_end };
                }
                Some(Flaw::Damaged) if !starts_file => at = signature.end(),
                Some(_) => return Err(Refusal::Unopened(name)),
            }
        }
        let whole = &bytes[..cut_at];
        let decoded: Vec<_> = ENCODINGS.par_iter().map(|(name, decode)| (name, decode(whole, is_last))).collect();
        // The readings take turns, so only one decoder holds memory, and the same refusal always comes first.
        for (name, Decoded { readings, open_at, is_layer }) in decoded {
            for reading in readings {
                // The next piece overlaps this one, so it needs all of an open run only for a stream inside that.
                if self.descend(name, &reading, open_at.is_none(), depth + usize::from(is_layer))? < reading.len() {
                    cut_at = cut_at.min(open_at.unwrap_or(cut_at));
                }
            }
        }
        Ok(cut_at)
    }

    fn descend(&mut self, name: &str, content: &[u8], is_last: bool, depth: usize) -> Result<usize, Refusal> {
        match content {
            [] => Ok(0),
            _ => self.layer(content, is_last, depth).map_err(|refusal| inside(refusal, name)),
        }
    }

    /// Searches the content of `stream` through a sliding window, which grows to hold any stream that is inside it.
    fn in_pieces(&mut self, stream: &[u8], depth: usize) -> Result<(), Refusal> {
        let (mut window, mut full_len, mut outcome) = (Vec::new(), PIECE_BYTES, Ok(()));
        unpack(stream, &mut |part| {
            window.extend_from_slice(part);
            if window.len() >= full_len {
                outcome = self.layer(&window, false, depth).and_then(|unfinished_at| {
                    let done = unfinished_at.min(window.len() - OVERLAP_BYTES);
                    window.drain(..done);
                    full_len = (2 * window.len()).clamp(PIECE_BYTES, MAX_NESTED_BYTES + PIECE_BYTES);
                    if window.len() > MAX_NESTED_BYTES { Err(Refusal::Unsearchable) } else { Ok(()) }
                });
            }
            outcome.is_ok()
        });
        outcome?;
        self.layer(&window, true, depth).map(drop)
    }
}

fn inside(mut refusal: Refusal, container: &str) -> Refusal {
    if let Refusal::PrivateKey { inside, .. } = &mut refusal {
        inside.push(container.into());
    }
    refusal
}
