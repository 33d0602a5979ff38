//! The search for a statement's proof of work, on every core.

use driftcast_format::statement::{Statement, Unstamped};
use rayon::prelude::*;

use crate::{IssuerError, Result};

/// About a millisecond of hashing.
const CHUNK_BITS: u32 = 14;
/// Chunks are handed out a wave at a time, so that little is searched beyond the answer.
const WAVE_CHUNKS_PER_THREAD: usize = 4;

/// Uses the lowest nonce that works, so the result does not depend on the number of threads.
pub(crate) fn stamp(unstamped: Unstamped, bits: u8) -> Result<Statement> {
    let search = |chunk: u32| unstamped.search(bits, (0..1 << CHUNK_BITS).map(|low| chunk << CHUNK_BITS | low));
    let all_cores = || {
        let (chunks, wave) = (1 << (32 - CHUNK_BITS), rayon::current_num_threads() * WAVE_CHUNKS_PER_THREAD);
        let mut waves = (1..chunks).step_by(wave).map(|first| first..chunks.min(first + wave as u32));
        waves.find_map(|chunks| chunks.into_par_iter().find_map_first(search))
    };
    let nonce = search(0).or_else(all_cores).ok_or(IssuerError::NoStamp)?;
    Ok(unstamped.stamp(nonce))
}
