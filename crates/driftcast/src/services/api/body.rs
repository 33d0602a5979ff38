//! A reply's body, read a piece at a time so that a 100 MB bundle costs no more memory than a small one.

use std::io::{self, Cursor, Read};
use std::pin::Pin;
use std::task::{Context, Poll};

use hyper::body::{Bytes, Frame, SizeHint};

const PIECE_BYTES: u64 = 32_768;

pub struct Body {
    source: Box<dyn Read + Send>,
    len: Option<u64>,
}

impl Body {
    pub fn new(source: impl Read + Send + 'static, len: Option<u64>) -> Self {
        Self { source: Box::new(source), len }
    }

    pub fn whole(bytes: impl AsRef<[u8]> + Send + 'static) -> Self {
        let len = bytes.as_ref().len() as u64;
        Self::new(Cursor::new(bytes), Some(len))
    }
}

impl hyper::body::Body for Body {
    type Data = Bytes;
    type Error = io::Error;

    // Reading blocks, but briefly: a bundle has just been hashed, so it is in the page cache.
    fn poll_frame(mut self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<Option<io::Result<Frame<Bytes>>>> {
        let mut piece = Vec::new();
        let read = self.source.by_ref().take(PIECE_BYTES).read_to_end(&mut piece);
        Poll::Ready(read.map(|len| (len > 0).then(|| Frame::data(piece.into()))).transpose())
    }

    fn size_hint(&self) -> SizeHint {
        self.len.map_or_else(SizeHint::new, SizeHint::with_exact)
    }
}
