//! Opens one compressed stream or archive member, given the bytes from its signature on.

use std::io::{self, Cursor, ErrorKind, Read};
use std::sync::LazyLock;

use regex::bytes::Regex;
use sevenz_rust2::{ArchiveReader, Password};

/// The largest dictionary of xz's presets needs 65 MiB, and that of 7-Zip's 256 MiB.
const MAX_DECODER_BYTES: u64 = 512 << 20;
/// That of `zstd --long=31`. A window takes memory only as it fills.
const MAX_ZSTD_WINDOW_BITS: u32 = 31;

pub(super) const ZIP_SIGNATURE: &[u8] = b"PK\x03\x04";

pub(super) static SIGNATURES: LazyLock<Regex> = LazyLock::new(|| {
    let pattern = r"(?s-u)\x1f\x8b\x08|PK\x03\x04|\x28\xb5\x2f\xfd|\xfd7zXZ\x00|BZh[1-9]1AY&SY|\x04\x22\x4d\x18|\x02\x21\x4c\x18|7z\xbc\xaf\x27\x1c";
    Regex::new(pattern).expect("the pattern is valid")
});

/// Is given a stream's content part by part, until it returns false.
type Take<'a> = &'a mut dyn FnMut(&[u8]) -> bool;

pub(super) struct Unpacked {
    pub name: String,
    /// How many bytes it used or lacked.
    pub used: usize,
    pub flaw: Option<Flaw>,
}

/// Why some of the content was not seen. An encrypted archive has none, since nobody in range can read it either.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Flaw {
    /// It does not decode, so its signature may also have been chance.
    Damaged,
    /// It is sound as far as can be told, but its method or its need for memory is beyond this program.
    Unsupported,
}

/// Whether `bytes` start with one of the [`SIGNATURES`].
pub(super) fn starts_stream(bytes: &[u8]) -> bool {
    const LONGEST_BYTES: usize = 10;
    SIGNATURES.find(&bytes[..bytes.len().min(LONGEST_BYTES)]).is_some_and(|found| found.start() == 0)
}

/// Gives `take` the content of the stream at the start of `bytes`. A damaged one gives what came before the damage.
pub(super) fn unpack(bytes: &[u8], take: Take<'_>) -> Unpacked {
    let mut rest = bytes;
    let (name, outcome) = match bytes[0] {
        b'7' => ("7z".into(), seven_zip(&mut rest, take)),
        b'P' => zip_member(&mut rest, take),
        0x1f => ("gzip".into(), frames(&mut rest, 3, |rest| deflated(flate2::bufread::GzDecoder::new(rest), take))),
        0x28 => ("zstd".into(), frames(&mut rest, 4, |rest| zstd_frame(rest, take))),
        0xfd => ("xz".into(), frames(&mut rest, 6, |rest| xz_stream(rest, take))),
        b'B' => ("bzip2".into(), frames(&mut rest, 3, |rest| pour(bzip2::bufread::BzDecoder::new(rest), take))),
        _ => ("lz4".into(), frames(&mut rest, 4, |rest| pour(lz4_flex::frame::FrameDecoder::new(rest), take))),
    };
    let flaw = outcome.err().map(|error| match error.get_ref().and_then(|cause| cause.downcast_ref()) {
        Some(liblzma::stream::Error::MemLimit) => Flaw::Unsupported,
        _ if error.kind() == ErrorKind::Unsupported => Flaw::Unsupported,
        _ => Flaw::Damaged,
    });
    Unpacked { name, used: bytes.len() - rest.len(), flaw }
}

/// Returns whether `take` wants more.
fn pour(mut decoder: impl Read, take: Take<'_>) -> io::Result<bool> {
    let mut part = [0; 1 << 15];
    loop {
        match decoder.read(&mut part)? {
            0 => return Ok(true),
            len if !take(&part[..len]) => return Ok(false),
            _ => {}
        }
    }
}

/// Deflate holds nothing back, so a stream that is cut short has shown all that it has.
fn deflated(decoder: impl Read, take: Take<'_>) -> io::Result<bool> {
    pour(decoder, take).or_else(|error| if error.kind() == ErrorKind::UnexpectedEof { Ok(true) } else { Err(error) })
}

/// Parallel compressors cut one file into frames, each with the same signature.
fn frames(
    rest: &mut &[u8],
    signature_len: usize,
    mut frame: impl FnMut(&mut &[u8]) -> io::Result<bool>,
) -> io::Result<bool> {
    let signature = &rest[..signature_len];
    while frame(rest)? {
        // zstd and lz4 may put frames with no content between them.
        while let [0x50..=0x5f, 0x2a, 0x4d, 0x18, a, b, c, d, ref after @ ..] = **rest {
            *rest = after.get(u32::from_le_bytes([a, b, c, d]) as usize..).ok_or(ErrorKind::InvalidData)?;
        }
        if !rest.starts_with(signature) {
            return Ok(true);
        }
    }
    Ok(false)
}

fn zstd_frame(rest: &mut &[u8], take: Take<'_>) -> io::Result<bool> {
    let mut decoder = zstd::Decoder::with_buffer(rest)?.single_frame();
    decoder.window_log_max(MAX_ZSTD_WINDOW_BITS)?;
    pour(decoder, take)
}

fn xz_stream(rest: &mut &[u8], take: Take<'_>) -> io::Result<bool> {
    let settings = liblzma::stream::Stream::new_stream_decoder(MAX_DECODER_BYTES, 0)?;
    pour(liblzma::bufread::XzDecoder::new_stream(rest, settings), take)
}

fn seven_zip(rest: &mut &[u8], take: Take<'_>) -> io::Result<bool> {
    use sevenz_rust2::Error::{MaxMemLimited, Unsupported, UnsupportedCompressionMethod};

    let (bytes, mut outcome) = (*rest, Ok(true));
    let limit_kb = MAX_DECODER_BYTES as usize / 1024;
    let archive = ArchiveReader::new_with_memory_limit(Cursor::new(bytes), Password::empty(), limit_kb);
    let read = archive.and_then(|mut archive| {
        archive.for_each_entries(|_, member| {
            if matches!(outcome, Ok(true)) {
                outcome = pour(member, take);
            }
            Ok(matches!(outcome, Ok(true)))
        })
    });
    // The first header gives the place and length of the last.
    let field = |at: usize| bytes.get(at..).and_then(<[u8]>::first_chunk).map_or(u64::MAX, |n| u64::from_le_bytes(*n));
    *rest = bytes.get(field(12).saturating_add(field(20)).saturating_add(32) as usize..).unwrap_or_default();
    match read {
        Ok(()) => outcome,
        Err(UnsupportedCompressionMethod(method)) if method.contains("AES") => Ok(true),
        Err(UnsupportedCompressionMethod(_) | Unsupported(_) | MaxMemLimited { .. }) => {
            Err(ErrorKind::Unsupported.into())
        }
        Err(_) => Err(ErrorKind::InvalidData.into()),
    }
}

/// What the header of a zip's member says.
pub(super) struct ZipMember<'a> {
    flags: usize,
    method: usize,
    /// The length of its data, or 0 if that follows the data.
    len: usize,
    pub name: &'a [u8],
    /// All that follows the header.
    pub data: &'a [u8],
}

impl<'a> ZipMember<'a> {
    pub fn at(bytes: &'a [u8]) -> Option<Self> {
        let field = |at| zip_field(bytes, at);
        let (name, after) = bytes.get(30..)?.split_at_checked(field(26)?)?;
        let len = field(18)? | field(20)? << 16;
        Some(Self { flags: field(6)?, method: field(8)?, len, name, data: after.get(field(28)?..)? })
    }

    /// Its content, if that is neither compressed nor encrypted.
    pub fn stored(&self) -> Option<&'a [u8]> {
        self.data.get(..self.len).filter(|_| self.method == 0 && self.flags & 1 == 0)
    }
}

fn zip_field(header: &[u8], at: usize) -> Option<usize> {
    header.get(at..).and_then(<[u8]>::first_chunk).map(|n| usize::from(u16::from_le_bytes(*n)))
}

/// Also returns the member's name.
fn zip_member(rest: &mut &[u8], take: Take<'_>) -> (String, io::Result<bool>) {
    let bytes = *rest;
    let Some(ZipMember { flags, method, name, data, .. }) = ZipMember::at(bytes) else {
        *rest = &[];
        return ("zip".into(), Err(ErrorKind::InvalidData.into()));
    };
    *rest = data;
    let (is_encrypted, has_end_mark) = (flags & 1 != 0, flags & 2 != 0);
    let outcome = match method {
        _ if is_encrypted && method <= 99 => Ok(true),
        // These store bytes as they are, or are bzip2, zstd and xz, which have signatures of their own.
        0 | 12 | 93 | 95 => Ok(true),
        8 => deflated(flate2::bufread::DeflateDecoder::new(rest), take),
        14 => zip_lzma(rest, &if has_end_mark { vec![0xff; 8] } else { [&bytes[22..26], &[0; 4]].concat() }, take),
        ..=99 if matches!(zip_field(bytes, 4), Some(10..=63)) => Err(ErrorKind::Unsupported.into()),
        _ => Err(ErrorKind::InvalidData.into()),
    };
    (format!("the zip member {:?}", String::from_utf8_lossy(name)), outcome)
}

/// A member has the five bytes of settings that an `.lzma` file starts with, but not the length that follows them there.
fn zip_lzma(rest: &mut &[u8], len: &[u8], take: Take<'_>) -> io::Result<bool> {
    let (header, data) = rest.split_first_chunk::<9>().ok_or(ErrorKind::InvalidData)?;
    *rest = data;
    let settings = liblzma::stream::Stream::new_lzma_decoder(MAX_DECODER_BYTES)?;
    pour(liblzma::bufread::XzDecoder::new_stream(header[4..].chain(len).chain(rest), settings), take)
}
