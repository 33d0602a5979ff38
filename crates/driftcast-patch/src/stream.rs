//! Decompression of a bundle that is too large to hold in memory.

use std::io::{self, Cursor, Read};

use super::codec::{MAX_SLOW_BYTES, Packed};
use super::whole::{self, WINDOW_LOG};
use super::{FORM_JOINED, FORM_LZMA, FORM_PPMD, FORM_STORED, FORM_ZSTD};

pub(super) type Reader = Box<dyn Read + Send>;

/// Reverses [`super::compress`] as the result is read. `None` if the data is in a form that must be expanded whole.
pub fn decompress_reader(mut source: impl Read + Send + 'static) -> io::Result<Option<Reader>> {
    let form = read_byte(&mut source)?;
    if form != FORM_JOINED {
        return part(form, source);
    }
    let (_len, head_len) = (read_number(&mut source)?, read_number(&mut source)?);
    let mut head = Vec::new();
    source.by_ref().take(head_len.min(MAX_SLOW_BYTES as u64)).read_to_end(&mut head)?;
    let mut head = Cursor::new(head);
    let (head, tail) = (part(read_byte(&mut head)?, head)?, part(read_byte(&mut source)?, source)?);
    Ok(head.zip(tail).map(|(head, tail)| Box::new(Joined { head: Some(head), tail }) as Reader))
}

/// The memory that [`decompress_reader`] takes for a checkpoint that starts with `head`, if it can read that.
pub(super) fn memory(head: &[u8]) -> Option<usize> {
    let (len, work_bytes) = whole::sizes(head).ok()?;
    let window_bytes = if let [FORM_ZSTD | FORM_JOINED, ..] = head { len.min(1 << WINDOW_LOG) } else { 0 };
    Some(work_bytes.max(window_bytes))
}

fn part(form: u8, mut source: impl Read + Send + 'static) -> io::Result<Option<Reader>> {
    Ok(Some(match form {
        FORM_STORED => Box::new(source),
        FORM_ZSTD => {
            let mut decoder = zstd::Decoder::new(source)?;
            decoder.window_log_max(WINDOW_LOG)?;
            Box::new(decoder)
        }
        FORM_PPMD | FORM_LZMA => {
            let mut bytes = vec![form];
            source.by_ref().take(MAX_SLOW_BYTES as u64).read_to_end(&mut bytes)?;
            let packed = Packed::parse(&bytes).map_err(io::Error::other)?;
            packed.slow_reader(Cursor::new(packed.data.to_vec())).map_err(io::Error::other)?
        }
        _ => return Ok(None),
    }))
}

/// Unlike [`io::Chain`], it frees the first decoder's model before the second fills its window.
struct Joined {
    head: Option<Reader>,
    tail: Reader,
}

impl Read for Joined {
    fn read(&mut self, out: &mut [u8]) -> io::Result<usize> {
        match self.head.as_mut().map(|head| head.read(out)) {
            None | Some(Ok(0)) if !out.is_empty() => {
                self.head = None;
                self.tail.read(out)
            }
            read => read.unwrap_or(Ok(0)),
        }
    }
}

fn read_byte(source: &mut impl Read) -> io::Result<u8> {
    let mut byte = [0];
    source.read_exact(&mut byte).map(|()| byte[0])
}

fn read_number(source: &mut impl Read) -> io::Result<u64> {
    postcard::from_io((source, &mut [][..])).map(|(number, _)| number).map_err(io::Error::other)
}
