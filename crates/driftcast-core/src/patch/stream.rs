//! Decompression of a bundle that is too large to hold in memory.

use std::io::{self, Read};

use super::{FORM_STORED, FORM_ZSTD};

/// [`super::compress`] looks back 2 MB at most. A frame that asks for far more memory is refused.
const MAX_WINDOW_LOG: u32 = 23;

/// Reverses [`super::compress`] as the result is read. `None` if the data is in a form that must be expanded whole.
pub fn decompress_reader(mut source: impl Read + Send + 'static) -> io::Result<Option<Box<dyn Read + Send>>> {
    let mut form = [0];
    source.read_exact(&mut form)?;
    Ok(match form {
        [FORM_STORED] => Some(Box::new(source)),
        [FORM_ZSTD] => {
            let mut decoder = zstd::Decoder::new(source)?;
            decoder.window_log_max(MAX_WINDOW_LOG)?;
            Some(Box::new(decoder))
        }
        _ => None,
    })
}
