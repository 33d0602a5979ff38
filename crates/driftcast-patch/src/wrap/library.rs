//! A bundle that is one zstd frame or one xz stream, redone by the library that made it.
//!
//! These formats choose matches by adaptive prices, so only the same code and settings give the same bytes. The
//! issuer searches for the settings, and the patch names them.

use std::io::{self, BufReader, Read, Write};

use liblzma::stream::{Filters, LzmaOptions, PRESET_EXTREME, Stream};
use zstd::zstd_safe::CParameter::{ChecksumFlag, CompressionLevel};

use crate::matcher::common_prefix;
use crate::{PatchError, take};
use driftcast_base::cancel::Cancellable;
use driftcast_base::memo::{Effort, spend};

/// A device takes several seconds to compress this much at the slower settings.
pub(super) const MAX_CONTENT_BYTES: usize = 8 << 20;

const ZSTD_MAGIC: &[u8] = b"\x28\xb5\x2f\xfd";
const XZ_MAGIC: &[u8] = b"\xfd7zXZ\0";
/// The commonest first. Higher levels need over 100 MB.
const ZSTD_LEVELS: [u8; 19] = [3, 19, 1, 9, 2, 4, 5, 6, 7, 8, 10, 11, 12, 13, 14, 15, 16, 17, 18];
/// The commonest first. Higher presets differ from 6 only by a dictionary that such content does not fill.
const XZ_PRESETS: [u8; 7] = [6, 0, 1, 2, 3, 4, 5];
/// The dictionary of each preset up to 6 is this many bits large.
const XZ_DICTIONARY_LOGS: [u8; 7] = [18, 20, 21, 22, 22, 23, 23];
/// What the encoder's window and tree take for each byte of content.
const XZ_BYTES_PER_BYTE: usize = 10;
/// The largest dictionary of any preset needs 65 MiB, of which only the part that is filled is touched.
const MAX_XZ_DECODER_BYTES: u64 = 66 << 20;
/// A block's padding and check, the index and the footer take under 80 bytes.
const MAX_XZ_TAIL_BYTES: usize = 128;
/// This is more than the headers of a frame and of its first block.
const LEAST_PROMISING_BYTES: usize = 32;

/// How to make a bundle from its content. The ids are those of the format.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Settings<'a> {
    /// Id 0: the content is the bundle.
    None,
    /// Id 1: libzstd 1.6.0.
    Zstd { level: u8, has_checksum: bool, input: ZstdInput },
    /// Id 2: one block from liblzma 5.8, between the stream's other bytes. Those vary with options that do not change
    /// the block, such as threads.
    Xz { preset: u8, is_extreme: bool, head: &'a [u8], tail: &'a [u8] },
}

/// How zstd was given its input, which changes its tables and where it ends blocks.
#[derive(Clone, Copy, Debug, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub(super) enum ZstdInput {
    Stream,
    StreamOfKnownLength,
    AllAtOnce,
}

/// How large the tables are with which a library wraps a bundle again.
#[derive(Clone, Copy, Debug, PartialEq, Eq, serde::Serialize)]
pub enum Tables {
    /// As the patch names them.
    Named,
    /// No larger than the content can fill. xz then finds the same matches, unless a search ends early among the
    /// further collisions. So the bytes are nearly always the same, and only the signed hash can tell.
    Fitted,
}

/// The name of the format that `bundle` starts like.
pub(super) fn format(bundle: &[u8]) -> Option<&'static str> {
    [(ZSTD_MAGIC, "zstd"), (XZ_MAGIC, "xz")].iter().find(|(magic, _)| bundle.starts_with(magic)).map(|pair| pair.1)
}

/// The content of `bundle`, if it is in one of these formats and not too large.
pub(super) fn decode(bundle: &[u8]) -> Option<Vec<u8>> {
    decode_start(bundle).filter(|content| content.len() <= MAX_CONTENT_BYTES)
}

pub(super) fn is_too_large(bundle: &[u8]) -> bool {
    decode_start(bundle).is_some_and(|content| content.len() > MAX_CONTENT_BYTES)
}

fn decode_start(bundle: &[u8]) -> Option<Vec<u8>> {
    let decoder: Box<dyn Read> = match format(bundle)? {
        "zstd" => Box::new(zstd::Decoder::with_buffer(bundle).ok()?.single_frame()),
        _ => {
            let stream = Stream::new_stream_decoder(MAX_XZ_DECODER_BYTES, 0).ok()?;
            Box::new(liblzma::bufread::XzDecoder::new_stream(bundle, stream))
        }
    };
    let mut content = Vec::new();
    decoder.take(MAX_CONTENT_BYTES as u64 + 1).read_to_end(&mut content).ok()?;
    spend(Effort::Expand, if bundle.starts_with(XZ_MAGIC) { content.len() } else { 0 });
    Some(content)
}

impl<'a> Settings<'a> {
    /// The settings that make `bundle` of `content`, and the memory that they take.
    pub fn find(bundle: &'a [u8], content: &[u8]) -> Option<(Self, usize)> {
        // How far each got. Giving zstd everything at once cannot stop early, but its first block is a stream's.
        let mut matched = 0;
        Self::candidates(bundle).into_iter().find_map(|settings| {
            let is_all_at_once = matches!(settings, Self::Zstd { input: ZstdInput::AllAtOnce, .. });
            if is_all_at_once && matched < LEAST_PROMISING_BYTES {
                return None;
            }
            let mut comparer = Comparer { expected: bundle, matched: 0 };
            let memory = settings.run(content, Tables::Named, &mut comparer).ok();
            matched = comparer.matched;
            let settings = match (settings, &bundle[matched..]) {
                (_, []) => settings,
                (Self::Xz { preset, is_extreme, head, .. }, tail) if tail.len() <= MAX_XZ_TAIL_BYTES => {
                    Self::Xz { preset, is_extreme, head, tail }
                }
                _ => return None,
            };
            Some((settings, memory?))
        })
    }

    /// The settings that agree with the header of `bundle`.
    fn candidates(bundle: &'a [u8]) -> Vec<Self> {
        if bundle.starts_with(ZSTD_MAGIC) {
            let has_checksum = bundle.get(4).is_some_and(|descriptor| descriptor & 4 != 0);
            let inputs: &[ZstdInput] = match zstd::zstd_safe::get_frame_content_size(bundle) {
                Ok(Some(_)) => &[ZstdInput::StreamOfKnownLength, ZstdInput::AllAtOnce],
                _ => &[ZstdInput::Stream],
            };
            let of_level = |level| inputs.iter().map(move |&input| Self::Zstd { level, has_checksum, input });
            return ZSTD_LEVELS.into_iter().flat_map(of_level).collect();
        }
        // The stream's header has 12 bytes, and the block's gives its own length.
        let head =
            bundle.get(12).and_then(|words| bundle.get(..12 + 4 * (usize::from(*words) + 1))).unwrap_or_default();
        let of_effort = |is_extreme| XZ_PRESETS.map(|preset| Self::Xz { preset, is_extreme, head, tail: &[] });
        [false, true].into_iter().flat_map(of_effort).collect()
    }

    /// Makes the bundle, which may be `max_len` long.
    pub fn encode(self, content: &[u8], max_len: usize, tables: Tables) -> Result<Vec<u8>, PatchError> {
        let is_quick = matches!(self, Self::Zstd { level: ..13, .. } | Self::Xz { preset: ..4, is_extreme: false, .. });
        spend(if is_quick { Effort::QuickParse } else { Effort::OptimalParse }, content.len());
        let mut out = Vec::new();
        self.run(content, tables, &mut out).map_err(|_| PatchError::Malformed)?;
        crate::within(out.len(), max_len).map(|_| out)
    }

    /// What [`Tables::Fitted`] saves of the `memory_bytes` that [`Self::encode`] takes with two copies of the content.
    pub fn saved_by_fitting(self, memory_bytes: usize) -> usize {
        let Self::Xz { preset, .. } = self else { return 0 };
        let named = xz_dictionary(preset, 0, Tables::Named);
        let most_content_bytes = memory_bytes.saturating_sub(xz_memory(named, 0)) / (2 + XZ_BYTES_PER_BYTE);
        xz_memory(named, 0) - xz_memory(xz_dictionary(preset, most_content_bytes, Tables::Fitted), 0)
    }

    /// Compresses `content` into `out`, and says about how much memory that touched.
    fn run(self, content: &[u8], tables: Tables, out: &mut impl Write) -> io::Result<usize> {
        match self {
            Self::None => out.write_all(content).map(|()| 0),
            Self::Zstd { level, has_checksum, input } => {
                let mut context = zstd::zstd_safe::CCtx::create();
                for parameter in [CompressionLevel(level.into()), ChecksumFlag(has_checksum)] {
                    context.set_parameter(parameter).map_err(|_| io::ErrorKind::InvalidInput)?;
                }
                if input == ZstdInput::AllAtOnce {
                    let mut frame = Vec::with_capacity(zstd::zstd_safe::compress_bound(content.len()));
                    context.compress2(&mut frame, content).map_err(|_| io::ErrorKind::InvalidInput)?;
                    out.write_all(&frame)?;
                } else {
                    let mut encoder = zstd::Encoder::with_context(out, &mut context);
                    encoder.set_pledged_src_size((input != ZstdInput::Stream).then_some(content.len() as u64))?;
                    io::copy(&mut Cancellable(content), &mut encoder)?;
                    encoder.finish()?;
                }
                Ok(context.sizeof())
            }
            Self::Xz { preset, is_extreme, head, tail } => {
                let mut options =
                    LzmaOptions::new_preset(u32::from(preset) | if is_extreme { PRESET_EXTREME } else { 0 })?;
                let dictionary = xz_dictionary(preset, content.len(), tables);
                options.dict_size(dictionary as u32);
                let stream = Stream::new_raw_encoder(Filters::new().lzma2(&options))?;
                let block = liblzma::bufread::XzEncoder::new_stream(BufReader::new(Cancellable(content)), stream);
                io::copy(&mut head.chain(block).chain(tail), out)?;
                Ok(xz_memory(dictionary, content.len()))
            }
        }
    }

    pub fn write(self, out: &mut Vec<u8>) {
        match self {
            Self::None => out.push(0),
            Self::Zstd { level, has_checksum, input } => {
                driftcast_base::encoding::append(out, &(1u8, level, has_checksum, input))
            }
            Self::Xz { preset, is_extreme, head, tail } => {
                driftcast_base::encoding::append(out, &(2u8, preset, is_extreme, head, tail))
            }
        }
    }

    pub fn read(bytes: &mut &'a [u8]) -> Result<Self, PatchError> {
        let settings = match take(bytes)? {
            0u8 => return Ok(Self::None),
            1 => take(bytes).map(|(level, has_checksum, input)| Self::Zstd { level, has_checksum, input })?,
            2 => take(bytes).map(|(preset, is_extreme, head, tail)| Self::Xz { preset, is_extreme, head, tail })?,
            id => return Err(PatchError::UnknownWrapper(id)),
        };
        match settings {
            Self::Zstd { level, .. } if !ZSTD_LEVELS.contains(&level) => Err(PatchError::Malformed),
            Self::Xz { preset, .. } if !XZ_PRESETS.contains(&preset) => Err(PatchError::Malformed),
            _ => Ok(settings),
        }
    }
}

fn xz_dictionary(preset: u8, content_len: usize, tables: Tables) -> usize {
    let named = 1 << XZ_DICTIONARY_LOGS[usize::from(preset)];
    match tables {
        Tables::Named => named,
        Tables::Fitted => content_len.clamp(1 << XZ_DICTIONARY_LOGS[0], named).next_power_of_two(),
    }
}

/// The hash table is twice the dictionary. The window and the tree are touched only as they fill.
fn xz_memory(dictionary: usize, content_len: usize) -> usize {
    2 * dictionary + XZ_BYTES_PER_BYTE * content_len.min(dictionary) + (1 << 20)
}

/// Fails at the first write that differs from what is expected, so that wrong settings cost only one block.
struct Comparer<'a> {
    expected: &'a [u8],
    matched: usize,
}

impl Write for Comparer<'_> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        let same = common_prefix(&self.expected[self.matched..], bytes);
        self.matched += same;
        if same == bytes.len() { Ok(same) } else { Err(io::ErrorKind::InvalidData.into()) }
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
