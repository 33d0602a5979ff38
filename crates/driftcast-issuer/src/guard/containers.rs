//! Searches a bundle and everything that is packed inside it.
//!
//! This is file carving: a compressed stream is known by its signature wherever it starts. So tar, cpio, ar and
//! every other archive that stores its members as they are needs no parser.

use std::io::{self, Read};
use std::sync::LazyLock;

use base64::Engine;
use base64::alphabet::STANDARD;
use base64::engine::general_purpose::{GeneralPurpose, NO_PAD};
use regex::bytes::Regex;
use sevenz_rust2::{ArchiveReader, Password};

use super::Refusal;

pub(super) const MAX_DEPTH: usize = 8;
pub(super) const MAX_UNPACKED_BYTES: u64 = 1_000_000_000;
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
    Search { find, bytes_left: MAX_UNPACKED_BYTES }.layer(bundle, 0)
}

struct Search {
    find: Finder,
    bytes_left: u64,
}

impl Search {
    fn layer(&mut self, bytes: &[u8], depth: usize) -> Result<(), Refusal> {
        if let Some(form) = (self.find)(bytes) {
            return Err(Refusal::PrivateKey { form, inside: Vec::new() });
        }
        let mut rest = bytes;
        while let Some(signature) = SIGNATURES.find(rest) {
            let (mut stream, after) = (&rest[signature.start()..], &rest[signature.end()..]);
            let mut content = Vec::new();
            let name = open(&mut stream, self.bytes_left).map(|(name, decoder)| {
                // A stream that is cut short or damaged still gives away what came before the damage.
                let _ = decoder.take(self.bytes_left).read_to_end(&mut content);
                name
            });
            let spent = BYTES_PER_ATTEMPT + content.len() as u64;
            self.bytes_left = self.bytes_left.checked_sub(spent).ok_or(Refusal::Unsearchable)?;
            self.descend(&name.unwrap_or_default(), &content, depth)?;
            rest = if content.is_empty() { after } else { stream };
        }
        if bytes.starts_with(b"\xff\xfe") || bytes.starts_with(b"\xfe\xff") {
            let narrow: Vec<u8> = bytes.iter().copied().filter(|byte| (1..0x80).contains(byte)).collect();
            self.descend("UTF-16 text", &narrow, depth)?;
        }
        self.descend("base64", &decode_base64_runs(bytes), depth)
    }

    fn descend(&mut self, name: &str, content: &[u8], depth: usize) -> Result<(), Refusal> {
        if content.is_empty() {
            return Ok(());
        }
        if depth == MAX_DEPTH {
            return Err(Refusal::Unsearchable);
        }
        self.layer(content, depth + 1).map_err(|mut refusal| {
            if let Refusal::PrivateKey { inside, .. } = &mut refusal {
                inside.push(name.into());
            }
            refusal
        })
    }
}

/// The name of the stream at the start of `stream`, and a decoder that takes from it no more than it uses.
fn open<'a>(stream: &'a mut &[u8], max_len: u64) -> io::Result<(String, Box<dyn Read + 'a>)> {
    if stream.starts_with(b"PK") {
        // The methods other than deflate store bytes as they are, or have signatures of their own.
        let (name, data) = deflated_zip_member(stream).ok_or(io::ErrorKind::Unsupported)?;
        *stream = data;
        let name = format!("the zip member {:?}", String::from_utf8_lossy(name));
        return Ok((name, Box::new(flate2::bufread::DeflateDecoder::new(stream))));
    }
    if let Some(after_signature) = stream.strip_prefix(b"7z") {
        let members = members_of_7z(std::mem::replace(stream, after_signature), max_len);
        return Ok(("7z".into(), Box::new(io::Cursor::new(members))));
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

/// Up to `max_len` bytes of the members of a 7z archive, joined, as far as they can be read.
fn members_of_7z(archive: &[u8], max_len: u64) -> Vec<u8> {
    let (mut members, limit_kb) = (Vec::new(), MAX_DECODER_BYTES as usize / 1024);
    if let Ok(mut reader) = ArchiveReader::new_with_memory_limit(io::Cursor::new(archive), Password::empty(), limit_kb)
    {
        let _ = reader.for_each_entries(|_, member| {
            member.take(max_len - members.len() as u64).read_to_end(&mut members)?;
            Ok((members.len() as u64) < max_len)
        });
    }
    members
}

/// The name in a zip member's local header, and what follows the header.
fn deflated_zip_member(bytes: &[u8]) -> Option<(&[u8], &[u8])> {
    let (header, rest) = bytes.split_first_chunk::<30>()?;
    let field = |at: usize| usize::from(u16::from_le_bytes([header[at], header[at + 1]]));
    let (name, rest) = rest.split_at_checked(field(26))?;
    (field(8) == 8).then_some((name, rest.get(field(28)..)?))
}

/// Decodes every run of base64 in `bytes`, in either alphabet, and joins the results.
///
/// A run goes on over a line break and its indentation if the line was as long as PEM's.
fn decode_base64_runs(bytes: &[u8]) -> Vec<u8> {
    const LENIENT: GeneralPurpose = GeneralPurpose::new(&STANDARD, NO_PAD.with_decode_allow_trailing_bits(true));
    static RUNS: LazyLock<Regex> = LazyLock::new(|| {
        let pattern = format!(r"(?-u)[\w+/-]{{{MIN_BASE64_CHARS}}}(?:[\w+/-]|\\/)*");
        Regex::new(&pattern).expect("the pattern is valid")
    });
    let is_digit = |byte: &&u8| byte.is_ascii_alphanumeric() || b"+/-_".contains(byte);
    let (mut decoded, mut rest) = (Vec::new(), bytes);
    while let Some(first) = RUNS.find(rest) {
        let mut digits: Vec<u8> = first.as_bytes().iter().filter(is_digit).copied().collect();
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
    decoded
}
