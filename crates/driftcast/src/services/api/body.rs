//! A reply's body, read a piece at a time so that a 100 MB bundle costs no more memory than a small one.

use std::io::Read;
use std::pin::Pin;
use std::task::{Context, Poll, ready};

use anyhow::Result;
use hyper::body::{Bytes, Frame, SizeHint};

use super::places::DownloadSlot;
use super::workers::Workers;

pub const PIECE_BYTES: u64 = 32_768;

/// The next piece, and what follows it if anything does.
type Next = Pin<Box<dyn Future<Output = Result<(Bytes, Option<Source>)>> + Send>>;

#[derive(Default)]
pub struct Body {
    next: Option<Next>,
    len: Option<u64>,
}

pub struct Source {
    pub reader: Box<dyn Read + Send>,
    pub workers: Workers,
    /// The share of the memory that the reader takes.
    pub place: DownloadSlot,
}

impl Source {
    fn next(self) -> Next {
        let workers = self.workers.clone();
        self.place.waits_for_client(true);
        let read = move |mut source: Self| {
            let mut piece = Vec::with_capacity(PIECE_BYTES as usize);
            let len = source.reader.by_ref().take(PIECE_BYTES).read_to_end(&mut piece)?;
            Ok((piece.into(), (len > 0).then_some(source)))
        };
        Box::pin(async move {
            self.place.waits_for_client(false);
            workers.run(move || read(self)).await
        })
    }
}

impl Body {
    pub fn new(source: Source, len: Option<u64>) -> Self {
        Self { next: Some(source.next()), len }
    }

    pub fn whole(bytes: impl Into<Bytes>) -> Self {
        let bytes = bytes.into();
        Self { len: Some(bytes.len() as u64), next: Some(Box::pin(async { Ok((bytes, None)) })) }
    }
}

impl hyper::body::Body for Body {
    type Data = Bytes;
    type Error = anyhow::Error;

    fn poll_frame(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<Option<Result<Frame<Bytes>>>> {
        let Some(next) = &mut self.next else { return Poll::Ready(None) };
        let read = ready!(next.as_mut().poll(cx));
        self.next = None;
        let (piece, rest) = read?;
        self.next = rest.map(Source::next);
        Poll::Ready((!piece.is_empty()).then(|| Ok(Frame::data(piece))))
    }

    fn size_hint(&self) -> SizeHint {
        self.len.map_or_else(SizeHint::new, SizeHint::with_exact)
    }
}
