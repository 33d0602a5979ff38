//! Compression of bytes as they are, giving the same result on every machine.
//!
//! A device rebuilds a checkpoint from its active bundle instead of fetching it, which works only if it gets the
//! issuer's exact bytes. So the libraries' versions are pinned, and choices depend on the input alone. A changed
//! method is a new one: it needs golden vectors, and the old one must stay in [`super::reproduce`].

use zstd::zstd_safe::CParameter::{EnableLongDistanceMatching, WindowLog};
use zstd::zstd_safe::Strategy;

use super::codec::{self, MAX_HEAD_BYTES, MAX_MODEL_BYTES, Packed, Slow, Zstd};
use super::{FORM_JOINED, FORM_STORED, PatchError, shorter, take, within};
use driftcast_base::encoding;

/// The tables are small throughout, because devices compress too.
const THOROUGH: Zstd = Zstd(Strategy::ZSTD_btultra2, [20, 19, 18, 5, 3, 256]);
const QUICK: Zstd = Zstd(Strategy::ZSTD_fast, [19, 13, 14, 1, 7, 0]);
/// Best for text, whose phrases recur from far back.
const FAR: Zstd = Zstd(Strategy::ZSTD_lazy2, [21, 18, 19, 4, 5, 16]);
/// Best for sorted ids, which resemble only their neighbours.
const NEAR: Zstd = Zstd(Strategy::ZSTD_btopt, [12, 12, 14, 1, 4, 16]);
const SLOW: [Slow; 7] =
    [Slow::Zstd(THOROUGH), Slow::Lzma, Slow::Ppmd(2), Slow::Ppmd(4), Slow::Ppmd(6), Slow::Ppmd(12), Slow::Ppmd(32)];

/// The quick settings are compared on this much of the input's middle, and the slow ones on less.
const QUICK_PROBE_BYTES: usize = 1 << 18;
const SLOW_PROBE_BYTES: usize = 1 << 16;
/// How far back a long repeat may be, and so what a streaming decoder holds.
pub(super) const WINDOW_LOG: u32 = 23;
/// The most that zstd's tables take with a quick setting, and with the first, which is the one for noise.
const QUICK_TABLE_BYTES: usize = 6 << 20;
const NOISE_TABLE_BYTES: usize = 2 << 20;
/// The least that a slow codec's head must be expected to save, as a fraction of the whole checkpoint.
const LEAST_GAIN: usize = 50;

/// Compresses `bytes` as well as about half a second more than [`compress_quickly`] allows.
///
/// The best slow codec takes as much as its time allows, and zstd takes the rest. So a checkpoint grows smoothly
/// with its bundle, and does not jump at the size where a codec becomes too slow.
pub(super) fn compress(bytes: &[u8]) -> Vec<u8> {
    compress_with(bytes, MAX_MODEL_BYTES)
}

/// As [`compress`], with another limit on PPMd's model.
pub(super) fn compress_with(bytes: &[u8], max_model_bytes: usize) -> Vec<u8> {
    let quick = compress_quickly(bytes);
    // Bytes that zstd cannot shorten at all are noise, unless they are too few for it.
    if quick.len() > bytes.len() && bytes.len() > SLOW_PROBE_BYTES {
        return quick;
    }
    let probe = middle(bytes, SLOW_PROBE_BYTES);
    let tried = SLOW.map(|codec| (codec, codec.compress_head(probe, max_model_bytes).1));
    let (codec, best) = tried.into_iter().min_by_key(|(_, packed)| packed.len()).expect("there are codecs");
    if probe.len() == bytes.len() {
        return shorter(quick, best);
    }
    let quick_probe_len = compress_quickly(probe).len();
    let saved_in_probe = quick_probe_len.saturating_sub(best.len());
    let head_len = codec.expected_head_len(probe.len(), best.len()).min(bytes.len());
    if (saved_in_probe * LEAST_GAIN) as u64 * (head_len as u64) < quick_probe_len as u64 * bytes.len() as u64 {
        return quick;
    }
    // It seldom wins from here on, and the smallest device cannot hold it beside its rival.
    let quick_len = quick.len();
    drop(quick);
    let (head_len, mut packed) = codec.compress_head(bytes, max_model_bytes);
    if head_len < bytes.len() {
        let header = encoding::encode(&(FORM_JOINED, bytes.len(), &packed[..]));
        packed = compress_quickly(&bytes[head_len..]);
        packed.reserve_exact(header.len());
        packed.splice(..0, header);
    }
    Some(packed).filter(|packed| packed.len() < quick_len).unwrap_or_else(|| compress_quickly(bytes))
}

/// About the most that [`compress`] takes to make `packed_len` bytes of `len`, its result included.
pub(super) fn memory_to_compress(len: usize, packed_len: usize) -> usize {
    if packed_len > len && len > SLOW_PROBE_BYTES {
        return packed_len + NOISE_TABLE_BYTES;
    }
    let encoder_bytes = codec::encoder_bytes(len);
    (encoder_bytes + 2 * packed_len.min(MAX_HEAD_BYTES)).max(packed_len + encoder_bytes.min(QUICK_TABLE_BYTES))
}

/// Compresses `bytes` with the best of three quick settings of zstd, adding one byte at worst.
pub(super) fn compress_quickly(bytes: &[u8]) -> Vec<u8> {
    let settings = quick_settings(middle(bytes, QUICK_PROBE_BYTES));
    let long_repeats = [WindowLog(WINDOW_LOG), EnableLongDistanceMatching(true)];
    let is_near = settings.0 == NEAR.0;
    or_stored(settings.compress(bytes, if is_near { &[] } else { &long_repeats }), bytes)
}

/// The only method of format 1, whose releases stay valid.
pub(super) fn compress_as_format_1(bytes: &[u8]) -> Vec<u8> {
    let settings = match bytes.len() {
        ..=0x10_0000 => THOROUGH,
        len => quick_settings(&bytes[len / 2..][..QUICK_PROBE_BYTES]),
    };
    or_stored(settings.compress(bytes, &[]), bytes)
}

fn quick_settings(probe: &[u8]) -> Zstd {
    [QUICK, FAR, NEAR].into_iter().min_by_key(|settings| settings.compress(probe, &[]).len()).unwrap_or(QUICK)
}

fn middle(bytes: &[u8], max_len: usize) -> &[u8] {
    let len = bytes.len().min(max_len);
    &bytes[(bytes.len() - len) / 2..][..len]
}

fn or_stored(mut packed: Vec<u8>, bytes: &[u8]) -> Vec<u8> {
    if packed.len() > bytes.len() {
        packed.clear();
        packed.push(FORM_STORED);
        packed.extend_from_slice(bytes);
        packed.shrink_to_fit();
    }
    packed
}

/// Reverses any method here, producing at most `max_len` bytes.
pub(super) fn decompress(bytes: &[u8], max_len: usize) -> Result<Vec<u8>, PatchError> {
    let [FORM_JOINED, ref body @ ..] = *bytes else {
        let mut out = Vec::new();
        return Packed::parse(bytes)?.expand(&mut out, max_len).map(|()| out);
    };
    let mut tail = body;
    let (len, head): (usize, &[u8]) = take(&mut tail)?;
    let mut out = Vec::with_capacity(within(len, max_len)?);
    let expanded = [head, tail].into_iter().try_for_each(|part| Packed::parse(part)?.expand(&mut out, len));
    match expanded {
        Err(error @ PatchError::UnknownForm(_)) => Err(error),
        Ok(()) if out.len() == len => Ok(out),
        _ => Err(PatchError::Malformed),
    }
}

/// The length of the content, and the memory that its decoder takes.
pub(super) fn sizes(bytes: &[u8]) -> Result<(usize, usize), PatchError> {
    match bytes {
        [FORM_JOINED, body @ ..] => {
            let mut head = body;
            let (len, _head_len): (usize, usize) = take(&mut head)?;
            Ok((len, Packed::parse(head)?.work_bytes))
        }
        _ => Packed::parse(bytes).map(|packed| (packed.len, packed.work_bytes)),
    }
}

/// About what a byte of `bytes` costs when they are compressed.
pub(super) fn bits_per_byte(bytes: &[u8]) -> usize {
    let probe = middle(bytes, SLOW_PROBE_BYTES);
    (8 * compress_quickly(probe).len() + probe.len() / 2) / probe.len().max(1)
}

/// A quick guess whether [`compress`] could bring `bytes` down to `len`; it errs towards yes.
pub(super) fn may_fit_in(bytes: &[u8], len: usize) -> bool {
    // Only whether it fits matters, so a full buffer ends the work early.
    let mut room = Vec::with_capacity(4 * len + 1024);
    QUICK.compressor(&[]).compress_to_buffer(bytes, &mut room).is_ok()
}
