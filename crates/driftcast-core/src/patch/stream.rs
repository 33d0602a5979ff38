//! Decompression of a bundle that is too large to hold in memory.

use std::io::{self, Read};

use super::codec::MAX_SLOW_BYTES;
use super::whole::{self, WINDOW_LOG};
use super::{FORM_JOINED, FORM_STORED, FORM_ZSTD};

/// Reverses [`super::compress`] as the result is read, in about 25 MB at most.
///
/// `None` if the data is in a form that must be expanded whole. Such a form holds 8 MiB at most.
pub fn decompress_reader(mut source: impl Read + Send + 'static) -> io::Result<Option<Box<dyn Read + Send>>> {
    let mut form = read_byte(&mut source)?;
    let mut head = Vec::new();
    if form == FORM_JOINED {
        let (_len, head_len) = (read_number(&mut source)?, read_number(&mut source)?);
        source.by_ref().take(head_len.min(MAX_SLOW_BYTES as u64)).read_to_end(&mut head)?;
        head = whole::decompress(&head, MAX_SLOW_BYTES).map_err(io::Error::other)?;
        form = read_byte(&mut source)?;
    }
    let head = io::Cursor::new(head);
    Ok(match form {
        FORM_STORED => Some(Box::new(head.chain(source))),
        FORM_ZSTD => {
            let mut decoder = zstd::Decoder::new(source)?;
            decoder.window_log_max(WINDOW_LOG)?;
            Some(Box::new(head.chain(decoder)))
        }
        _ => None,
    })
}

fn read_byte(source: &mut impl Read) -> io::Result<u8> {
    let mut byte = [0];
    source.read_exact(&mut byte).map(|()| byte[0])
}

fn read_number(source: &mut impl Read) -> io::Result<u64> {
    postcard::from_io((source, &mut [][..])).map(|(number, _)| number).map_err(io::Error::other)
}
