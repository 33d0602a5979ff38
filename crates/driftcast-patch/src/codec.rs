//! The libraries that compress a run of bytes, with every setting spelt out.

use std::io::{BufRead, Read, Write};

use liblzma::stream::{Filters, LzmaOptions, MatchFinder, Mode, Stream};
use ppmd_rust::{Ppmd7Decoder, Ppmd7Encoder};
use zstd::bulk::Compressor;
use zstd::zstd_safe::CParameter::{self, ChainLog, HashLog, MinMatch, SearchLog, TargetLength, WindowLog};
use zstd::zstd_safe::Strategy;

use super::{FORM_LZMA, FORM_PPMD, FORM_ZSTD, PatchError, take, within};
use driftcast_base::encoding;
use driftcast_base::memo::{Effort, spend};

/// A slow codec stops after this much, which bounds what must be expanded in one piece.
pub(super) const MAX_SLOW_BYTES: usize = 8 << 20;
/// The time of PPMd and LZMA is close to linear in the bytes read and written, and a byte written weighs this many
/// read. Counting work in place of time makes every machine stop at the same byte.
const WORK_PER_BYTE_WRITTEN: usize = 40;
/// A slow codec stops after this much work, which takes about half a second on a server.
const MAX_WORK: usize = 40 << 20;
/// Within [`MAX_WORK`], a slow codec writes about this much at most.
pub(super) const MAX_HEAD_BYTES: usize = MAX_WORK / WORK_PER_BYTE_WRITTEN;
/// zstd's optimal parser does that much work on this many bytes.
const MAX_OPTIMAL_BYTES: usize = 1 << 20;
/// PPMd's model is at most this large, so that the smallest device has the memory for it.
pub(super) const MAX_MODEL_BYTES: usize = 4 << 20;
/// The first issuers of format 2 went up to this, and their checkpoints stay valid.
pub(super) const FIRST_MAX_MODEL_BYTES: usize = 16 << 20;
const CHUNK_BYTES: usize = 1 << 14;
const LZMA_DICTIONARY_BYTES: usize = 1 << 20;

/// zstd's strategy, then its window log, chain log, hash log, search log, least match and target length.
#[derive(Clone, Copy)]
pub(super) struct Zstd(pub Strategy, pub [u32; 6]);

impl Zstd {
    pub fn parameters(self) -> [CParameter; 7] {
        let Self(strategy, [window, chain, hash, search, min_match, target]) = self;
        [
            CParameter::Strategy(strategy),
            WindowLog(window),
            ChainLog(chain),
            HashLog(hash),
            SearchLog(search),
            MinMatch(min_match),
            TargetLength(target),
        ]
    }

    pub fn compressor(self, more: &[CParameter]) -> Compressor<'static> {
        let mut compressor = Compressor::default();
        for parameter in self.parameters().iter().chain(more) {
            compressor.set_parameter(*parameter).expect("the settings are in range");
        }
        compressor
    }

    pub fn compress(self, bytes: &[u8], more: &[CParameter]) -> Vec<u8> {
        let mut out = self.compressor(more).compress(bytes).expect("zstd sizes its own buffer");
        out.insert(0, FORM_ZSTD);
        out.shrink_to_fit();
        out
    }
}

/// A codec that is too slow for all of a large bundle.
#[derive(Clone, Copy)]
pub(super) enum Slow {
    Zstd(Zstd),
    /// PPMd variant H, of this order.
    Ppmd(u8),
    Lzma,
}

impl Slow {
    /// About how much [`Self::compress_head`] takes of data of which `probe_len` bytes became `packed_len`.
    pub fn expected_head_len(self, probe_len: usize, packed_len: usize) -> usize {
        match self {
            Self::Zstd(_) => MAX_OPTIMAL_BYTES,
            _ => (MAX_WORK / (probe_len + WORK_PER_BYTE_WRITTEN * packed_len) * probe_len).min(MAX_SLOW_BYTES),
        }
    }

    /// Compresses as much of the start of `bytes` as its time allows, and says how much that was.
    pub fn compress_head(self, bytes: &[u8], max_model_bytes: usize) -> (usize, Vec<u8>) {
        const IN_MEMORY: &str = "the settings are in range, and a vector takes every write";
        let bytes = &bytes[..bytes.len().min(MAX_SLOW_BYTES)];
        match self {
            Self::Zstd(settings) => {
                let len = bytes.len().min(MAX_OPTIMAL_BYTES);
                spend(Effort::OptimalParse, len);
                (len, settings.compress(&bytes[..len], &[]))
            }
            Self::Ppmd(order) => {
                let memory = model_bytes(bytes.len(), max_model_bytes);
                let mut encoder = Ppmd7Encoder::new(Vec::new(), order.into(), memory as u32).expect(IN_MEMORY);
                let len = feed(&mut encoder, bytes, |encoder| encoder.get_ref().len());
                let header = encoding::encode(&(FORM_PPMD, len, order, memory.ilog2() as u8));
                (len, [header, encoder.finish(false).expect(IN_MEMORY)].concat())
            }
            Self::Lzma => {
                let stream = Stream::new_raw_encoder(&lzma_filters(bytes.len())).expect(IN_MEMORY);
                let mut encoder = liblzma::write::XzEncoder::new_stream(Vec::new(), stream);
                let len = feed(&mut encoder, bytes, |encoder| encoder.total_out() as usize);
                (len, [encoding::encode(&(FORM_LZMA, len)), encoder.finish().expect(IN_MEMORY)].concat())
            }
        }
    }
}

/// Writes `bytes` until the work is used up, and says how many it wrote.
fn feed<W: Write>(encoder: &mut W, bytes: &[u8], written: impl Fn(&W) -> usize) -> usize {
    let mut len = 0;
    for chunk in bytes.chunks(CHUNK_BYTES) {
        if len + WORK_PER_BYTE_WRITTEN * written(encoder) > MAX_WORK || driftcast_base::is_cancelled() {
            break;
        }
        encoder.write_all(chunk).expect("a vector takes every write");
        len += chunk.len();
    }
    spend(Effort::SlowCodec, len + WORK_PER_BYTE_WRITTEN * written(encoder));
    len
}

/// PPMd's memory for `len` bytes.
pub(super) fn model_bytes(len: usize, max_bytes: usize) -> usize {
    (64 * len.clamp(1 << 10, max_bytes / 64)).next_power_of_two()
}

/// The most that any codec takes to compress `len` bytes, beside its output.
pub(super) fn encoder_bytes(len: usize) -> usize {
    model_bytes(len, MAX_MODEL_BYTES).max(8 * len.min(LZMA_DICTIONARY_BYTES))
}

fn lzma_filters(len: usize) -> Filters {
    let mut options = LzmaOptions::new();
    options.dict_size(len.clamp(1 << 12, LZMA_DICTIONARY_BYTES) as u32);
    options.literal_context_bits(3).literal_position_bits(0).position_bits(2);
    options.mode(Mode::Fast).match_finder(MatchFinder::HashChain4).nice_len(128).depth(8);
    let mut filters = Filters::new();
    filters.lzma1(&options);
    filters
}

/// The length that a zstd frame says that it holds.
pub(super) fn zstd_len(frame: &[u8]) -> Result<usize, PatchError> {
    let len = zstd::zstd_safe::get_frame_content_size(frame).ok().flatten();
    len.and_then(|len| len.try_into().ok()).ok_or(PatchError::Malformed)
}

/// What one codec made, ready to be expanded.
pub(super) struct Packed<'a> {
    form: u8,
    pub len: usize,
    order: u8,
    /// The memory that the decoder takes beside its output.
    pub work_bytes: usize,
    pub data: &'a [u8],
}

impl<'a> Packed<'a> {
    /// Reads only the first few bytes.
    pub fn parse(mut data: &'a [u8]) -> Result<Self, PatchError> {
        let form = take(&mut data)?;
        let (len, order, work_bytes) = match form {
            super::FORM_STORED => (data.len(), 0, 0),
            FORM_ZSTD => (zstd_len(data)?, 0, 0),
            FORM_PPMD => {
                let (len, order, memory_log): (usize, u8, u8) = take(&mut data)?;
                let memory = 1usize.checked_shl(memory_log.into()).filter(|bytes| *bytes <= FIRST_MAX_MODEL_BYTES);
                (len, order, memory.ok_or(PatchError::Malformed)?)
            }
            FORM_LZMA => (take(&mut data)?, 0, LZMA_DICTIONARY_BYTES),
            _ => return Err(PatchError::UnknownForm(form)),
        };
        let is_bounded = matches!(form, super::FORM_STORED | FORM_ZSTD) || len <= MAX_SLOW_BYTES;
        is_bounded.then_some(Self { form, len, order, work_bytes, data }).ok_or(PatchError::Malformed)
    }

    /// The content of a slow codec's `data`.
    pub fn slow_reader<'d>(&self, data: impl BufRead + Send + 'd) -> Result<Box<dyn Read + Send + 'd>, PatchError> {
        let len = self.len as u64;
        if self.form == FORM_PPMD {
            spend(Effort::SlowCodec, self.len + WORK_PER_BYTE_WRITTEN * self.data.len());
            let decoder = Ppmd7Decoder::new(data, self.order.into(), self.work_bytes as u32);
            return Ok(Box::new(decoder.map_err(|_| PatchError::Malformed)?.take(len)));
        }
        spend(Effort::Expand, self.len);
        let stream = Stream::new_raw_decoder(&lzma_filters(self.len)).map_err(|_| PatchError::Malformed)?;
        Ok(Box::new(liblzma::bufread::XzDecoder::new_stream(data, stream).take(len)))
    }

    /// Appends the content to `out`, which may grow to `max_len`.
    pub fn expand(&self, out: &mut Vec<u8>, max_len: usize) -> Result<(), PatchError> {
        let start = out.len();
        let end = within(start.saturating_add(self.len), max_len)?;
        out.reserve_exact(self.len);
        let mut read = |decoder: &mut dyn Read| decoder.take(self.len as u64).read_to_end(out).ok();
        let done = match self.form {
            FORM_ZSTD => {
                let mut cursor = std::io::Cursor::new(&mut *out);
                cursor.set_position(start as u64);
                zstd::zstd_safe::decompress(&mut cursor, self.data).ok()
            }
            FORM_PPMD | FORM_LZMA => read(&mut self.slow_reader(self.data)?),
            _ => read(&mut { self.data }),
        };
        if done.is_some() && out.len() == end { Ok(()) } else { Err(PatchError::Malformed) }
    }
}
