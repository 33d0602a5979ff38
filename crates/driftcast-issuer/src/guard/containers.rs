//! Searches a bundle and everything that is packed inside it.
//!
//! This is file carving: a compressed stream is known by its signature wherever it starts. So tar, cpio, ar and
//! every other archive that stores its members as they are needs no parser.

use std::io::{self, Cursor, Read};
use std::sync::LazyLock;

use base64::Engine;
use base64::alphabet::STANDARD;
use base64::engine::general_purpose::{GeneralPurpose, NO_PAD};
use regex::bytes::Regex;
use sevenz_rust2::{ArchiveReader, Password};

use super::Refusal;
use super::private_keys::TAR_BLOCK_BYTES;

pub(super) const MAX_DEPTH: usize = 8;
pub(super) const MAX_UNPACKED_BYTES: u64 = 1_000_000_000;
/// A longer stream is searched in pieces of this size, so memory does not grow with what it unpacks to.
const PIECE_BYTES: usize = 8 << 20;
/// Pieces overlap by more than any key, or any header of a zip member.
const OVERLAP_BYTES: usize = 256 << 10;
/// A packed stream inside another is held whole. None that could be a bundle by itself is longer than this.
pub(super) const MAX_NESTED_BYTES: usize = driftcast_core::MAX_BUNDLE_BYTES as usize;
/// Setting up a decoder takes about as long as unpacking this much, so a file of false starts is bounded too.
const BYTES_PER_ATTEMPT: u64 = 4096;
/// The largest dictionary of xz's presets needs 65 MiB, and that of 7-Zip's 256 MiB.
const MAX_DECODER_BYTES: u64 = 512 << 20;
/// The shortest key, Ed25519 in PKCS#8, takes this many characters.
const MIN_BASE64_CHARS: usize = 64;

static SIGNATURES: LazyLock<Regex> = LazyLock::new(|| {
    let pattern = r"(?s-u)\x1f\x8b\x08|PK\x03\x04|\x28\xb5\x2f\xfd|\xfd7zXZ\x00|BZh[1-9]1AY&SY|\x04\x22\x4d\x18|7z\xbc\xaf\x27\x1c";
    Regex::new(pattern).expect("the pattern is valid")
});

type Finder = fn(&[u8]) -> Option<&'static str>;

/// Refuses `bundle` if `find` names something in it, at any depth.
pub(super) fn search(bundle: &[u8], find: Finder) -> Result<(), Refusal> {
    Search { find, bytes_left: MAX_UNPACKED_BYTES }.layer(bundle, WHOLE, 0).map(drop)
}

/// Where some bytes lie in their stream.
#[derive(Clone, Copy)]
struct Piece {
    is_first: bool,
    is_last: bool,
}

const WHOLE: Piece = Piece { is_first: true, is_last: true };

struct Search {
    find: Finder,
    bytes_left: u64,
}

impl Search {
    /// Returns where something starts that goes on in the next piece, or else the length of `bytes`.
    fn layer(&mut self, bytes: &[u8], piece: Piece, depth: usize) -> Result<usize, Refusal> {
        if depth > MAX_DEPTH {
            return Err(Refusal::Unsearchable);
        }
        if let Some(form) = (self.find)(bytes) {
            return Err(Refusal::PrivateKey { form, inside: Vec::new() });
        }
        if piece.is_first && (bytes.starts_with(b"\xff\xfe") || bytes.starts_with(b"\xfe\xff")) {
            if !piece.is_last {
                return Ok(0);
            }
            let narrow: Vec<u8> = bytes.iter().copied().filter(|byte| (1..0x80).contains(byte)).collect();
            self.descend("UTF-16 text", &narrow, depth)?;
        }
        let (mut at, mut cut_at) = (0, bytes.len());
        while let Some(signature) = SIGNATURES.find_at(bytes, at) {
            let stream = &bytes[signature.start()..];
            // Counting first keeps nothing of a stream that is too long, and spares its search.
            let (mut content, mut len) = (Vec::new(), 0);
            let (name, used) = unpack(stream, &mut |part| {
                len += part.len() as u64;
                content.extend_from_slice(if len <= PIECE_BYTES as u64 { part } else { &[] });
                len < self.bytes_left
            });
            self.bytes_left = self.bytes_left.checked_sub(BYTES_PER_ATTEMPT + len).ok_or(Refusal::Unsearchable)?;
            if used >= stream.len() && !piece.is_last {
                cut_at = signature.start();
                break;
            }
            if len > PIECE_BYTES as u64 {
                drop(content);
                self.in_pieces(stream, depth + 1).map_err(|refusal| inside(refusal, &name))?;
            } else {
                self.descend(&name, &content, depth)?;
            }
            at = if len == 0 { signature.end() } else { bytes.len().min(signature.start() + used) };
        }
        let (decoded, unfinished_at) = decode_base64_runs(&bytes[..cut_at]);
        self.descend("base64", &decoded, depth)?;
        Ok(unfinished_at)
    }

    fn descend(&mut self, name: &str, content: &[u8], depth: usize) -> Result<(), Refusal> {
        match content {
            [] => Ok(()),
            _ => self.layer(content, WHOLE, depth + 1).map(drop).map_err(|refusal| inside(refusal, name)),
        }
    }

    /// Searches the content of `stream` through a sliding window, which grows to hold any stream that is inside it.
    fn in_pieces(&mut self, stream: &[u8], depth: usize) -> Result<(), Refusal> {
        let (mut window, mut full_len, mut is_first, mut outcome) = (Vec::new(), PIECE_BYTES, true, Ok(()));
        unpack(stream, &mut |part| {
            window.extend_from_slice(part);
            if window.len() >= full_len {
                outcome = self.layer(&window, Piece { is_first, is_last: false }, depth).and_then(|unfinished_at| {
                    let done = unfinished_at.min(window.len() - OVERLAP_BYTES) / TAR_BLOCK_BYTES * TAR_BLOCK_BYTES;
                    window.drain(..done);
                    is_first &= done == 0;
                    full_len = (2 * window.len()).clamp(PIECE_BYTES, MAX_NESTED_BYTES + PIECE_BYTES);
                    if window.len() > MAX_NESTED_BYTES { Err(Refusal::Unsearchable) } else { Ok(()) }
                });
            }
            outcome.is_ok()
        });
        outcome?;
        self.layer(&window, Piece { is_first, is_last: true }, depth).map(drop)
    }
}

fn inside(mut refusal: Refusal, container: &str) -> Refusal {
    if let Refusal::PrivateKey { inside, .. } = &mut refusal {
        inside.push(container.into());
    }
    refusal
}

/// Gives `take` the content of the stream at the start of `bytes`, part by part, until it returns false. Returns the
/// stream's name, and how many bytes it used or lacked.
fn unpack(bytes: &[u8], take: &mut dyn FnMut(&[u8]) -> bool) -> (String, usize) {
    // A stream that is cut short or damaged still gives away what came before the damage.
    let mut pour = |decoder: &mut dyn Read| {
        let mut part = [0; 1 << 15];
        while let Ok(len @ 1..) = decoder.read(&mut part) {
            if !take(&part[..len]) {
                return false;
            }
        }
        true
    };
    if bytes.starts_with(b"7z") {
        let limit_kb = MAX_DECODER_BYTES as usize / 1024;
        if let Ok(mut archive) = ArchiveReader::new_with_memory_limit(Cursor::new(bytes), Password::empty(), limit_kb) {
            let mut is_wanted = true;
            let _ = archive.for_each_entries(|_, member| {
                is_wanted = is_wanted && pour(member);
                Ok(is_wanted)
            });
        }
        // The first header gives the place and length of the last. Members that are stored as they are still get carved.
        let field =
            |at: usize| bytes.get(at..).and_then(<[u8]>::first_chunk).map_or(u64::MAX, |n| u64::from_le_bytes(*n));
        let is_cut = field(12).saturating_add(field(20)).saturating_add(32) > bytes.len() as u64;
        return ("7z".into(), if is_cut { bytes.len() } else { 2 });
    }
    let mut rest = bytes;
    let name = open(&mut rest).map(|(name, mut decoder)| {
        pour(&mut decoder);
        name
    });
    (name.unwrap_or_default(), bytes.len() - rest.len())
}

/// The name of the stream at the start of `stream`, and a decoder that takes from it no more than it uses.
fn open<'a>(stream: &'a mut &[u8]) -> io::Result<(String, Box<dyn Read + 'a>)> {
    if stream.starts_with(b"PK") {
        // The methods other than deflate store bytes as they are, or have signatures of their own.
        let (name, data) = deflated_zip_member(stream).ok_or(io::ErrorKind::Unsupported)?;
        *stream = data;
        let name = format!("the zip member {:?}", String::from_utf8_lossy(name));
        return Ok((name, Box::new(flate2::bufread::DeflateDecoder::new(stream))));
    }
    let (name, decoder): (_, Box<dyn Read>) = match stream[0] {
        0x1f => ("gzip", Box::new(flate2::bufread::GzDecoder::new(stream))),
        0x28 => ("zstd", Box::new(zstd::Decoder::with_buffer(stream)?.single_frame())),
        0xfd => {
            let settings = liblzma::stream::Stream::new_stream_decoder(MAX_DECODER_BYTES, 0)?;
            ("xz", Box::new(liblzma::bufread::XzDecoder::new_stream(stream, settings)))
        }
        b'B' => ("bzip2", Box::new(bzip2::bufread::BzDecoder::new(stream))),
        _ => ("lz4", Box::new(lz4_flex::frame::FrameDecoder::new(stream))),
    };
    Ok((name.into(), decoder))
}

/// The name in a zip member's local header, and what follows the header.
fn deflated_zip_member(bytes: &[u8]) -> Option<(&[u8], &[u8])> {
    let (header, rest) = bytes.split_first_chunk::<30>()?;
    let field = |at: usize| usize::from(u16::from_le_bytes([header[at], header[at + 1]]));
    let (name, rest) = rest.split_at_checked(field(26))?;
    (field(8) == 8).then_some((name, rest.get(field(28)..)?))
}

/// Decodes every run of base64 in `bytes`, in either alphabet, and joins the results. Also returns where a run starts
/// that reaches the end, or else the length of `bytes`.
///
/// A run goes on over a line break and its indentation if the line was as long as PEM's.
fn decode_base64_runs(bytes: &[u8]) -> (Vec<u8>, usize) {
    const LENIENT: GeneralPurpose = GeneralPurpose::new(&STANDARD, NO_PAD.with_decode_allow_trailing_bits(true));
    static RUNS: LazyLock<Regex> = LazyLock::new(|| {
        let pattern = format!(r"(?-u)[\w+/-]{{{MIN_BASE64_CHARS}}}(?:[\w+/-]|\\/)*");
        Regex::new(&pattern).expect("the pattern is valid")
    });
    let is_digit = |byte: &&u8| byte.is_ascii_alphanumeric() || b"+/-_".contains(byte);
    let (mut decoded, mut rest, mut unfinished_at) = (Vec::new(), bytes, bytes.len());
    while let Some(first) = RUNS.find(rest) {
        let mut digits: Vec<u8> = first.as_bytes().iter().filter(is_digit).copied().collect();
        let start = bytes.len() - rest.len() + first.start();
        rest = &rest[first.end()..];
        let mut line_len = digits.len();
        while line_len >= MIN_BASE64_CHARS && line_len.is_multiple_of(4) && matches!(rest.first(), Some(b'\r' | b'\n'))
        {
            rest = rest.trim_ascii_start();
            line_len = rest.iter().take_while(is_digit).count();
            digits.extend_from_slice(&rest[..line_len]);
            rest = &rest[line_len..];
        }
        // Hex and decimal numbers are made of the same characters, but never of both cases.
        if digits.iter().any(u8::is_ascii_uppercase) && digits.iter().any(u8::is_ascii_lowercase) {
            // The backslash of an escape may be left.
            if rest.len() < 2 {
                unfinished_at = start;
            }
            for digit in &mut digits {
                *digit = match *digit {
                    b'-' => b'+',
                    b'_' => b'/',
                    other => other,
                };
            }
            let whole = digits.len() - usize::from(digits.len() % 4 == 1);
            LENIENT.decode_vec(&digits[..whole], &mut decoded).expect("only digits are left");
        }
    }
    (decoded, unfinished_at)
}
