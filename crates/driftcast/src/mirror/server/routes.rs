//! The answers of a served mirror. Each has as few headers as it can, since devices pay for them.

use std::ops::{Bound, Range};
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use anyhow::Result;
use driftcast_core::Bytes;
use driftcast_core::mirror::{HEAD, HEARTBEATS};
use driftcast_store::locked;
use headers::{ContentRange, ETag, HeaderMapExt, IfNoneMatch};
use hyper::body::{Frame, SizeHint};
use hyper::header::{ALLOW, CACHE_CONTROL, HeaderValue};
use hyper::http::request::Parts;
use hyper::{Method, Response, StatusCode};

use super::{File, Shelf};
use crate::mirror::site::{Block, cache_control};

/// The head that followed another is news to whoever has that one, even once it is no longer the last.
const NEWS: &str = "max-age=60";
const LONGEST_WAIT_S: u64 = 3_600;
const PIECE_BYTES: u64 = 16_384;

type Piece = Pin<Box<dyn Future<Output = Result<Bytes>> + Send>>;

/// A first piece, and the rest of a block's range.
#[derive(Default)]
pub struct Body {
    next: Option<Piece>,
    left_bytes: u64,
    rest: Option<(Arc<Shelf>, Block, Range<u64>)>,
}

pub async fn answer(request: Parts, shelf: &Arc<Shelf>) -> Response<Body> {
    if ![Method::GET, Method::HEAD].contains(&request.method) {
        let mut reply = bare(StatusCode::METHOD_NOT_ALLOWED);
        reply.headers_mut().insert(ALLOW, HeaderValue::from_static("GET, HEAD"));
        return reply;
    }
    let reply = match request.uri.path().trim_start_matches('/') {
        HEAD => head(&request, shelf).await,
        path => file(path, &request, shelf).await,
    };
    shelf.sent_bytes.fetch_add(reply.body().left_bytes, Ordering::Relaxed);
    reply
}

/// A long poll names the head that it has in its address, so that a cache can make one request of many.
async fn head(request: &Parts, shelf: &Arc<Shelf>) -> Response<Body> {
    let query = form_urlencoded::parse(request.uri.query().unwrap_or_default().as_bytes());
    let [after, wait] =
        ["after", "wait"].map(|key| query.clone().find(|(name, _)| name == key).map(|(_, value)| value));
    let wait_s = wait.and_then(|wait| wait.parse().ok()).unwrap_or(0).min(LONGEST_WAIT_S);
    let mut heads = shelf.head.subscribe();
    let news = heads.wait_for(|head| head.as_ref().is_some_and(|(tag, _)| after.as_deref() != Some(tag)));
    // The writer makes the first head a moment after the start.
    let news = tokio::time::timeout(Duration::from_secs(wait_s.max(1)), news).await;
    let Some((tag, bytes)) = news.ok().and_then(|head| head.ok()?.clone()) else {
        return if after.is_some() {
            file(HEARTBEATS, request, shelf).await
        } else {
            bare(StatusCode::SERVICE_UNAVAILABLE)
        };
    };
    let etag: ETag = format!("\"{tag}\"").parse().expect("a tag is hexadecimal");
    let how = if after.is_some() { NEWS } else { cache_control(HEAD) };
    let is_known = request.headers.typed_get::<IfNoneMatch>().is_some_and(|known| !known.precondition_passes(&etag));
    let mut reply = cached(if is_known { bare(StatusCode::NOT_MODIFIED) } else { Response::new(bytes.into()) }, how);
    reply.headers_mut().typed_insert(etag);
    reply
}

async fn file(path: &str, request: &Parts, shelf: &Arc<Shelf>) -> Response<Body> {
    let file = locked(&shelf.files).get(path).cloned();
    let block = match file {
        None => return not_found(),
        Some(File::Small(bytes)) => {
            return cached(Response::new(bytes.into()), cache_control(path));
        }
        Some(File::Block(block)) => block,
    };
    let file_bytes = block.file.file_bytes();
    let asked =
        request.headers.typed_get::<headers::Range>().and_then(|range| range.satisfiable_ranges(file_bytes).next());
    let mut range = match asked {
        Some((Bound::Included(first), Bound::Included(last))) => first..file_bytes.min(last.saturating_add(1)),
        Some((Bound::Included(first), _)) => first..file_bytes,
        _ => 0..file_bytes,
    };
    let Some(content_range) =
        (!range.is_empty()).then(|| ContentRange::bytes(range.clone(), file_bytes).ok()).flatten()
    else {
        return bare(StatusCode::RANGE_NOT_SATISFIABLE);
    };
    let left_bytes = range.end - range.start;
    let Ok(first) = shelf.minted.read(&block, next_piece(&mut range)).await else { return not_found() };
    let body = Body { left_bytes, rest: Some((shelf.clone(), block, range)), ..first.into() };
    let mut reply = cached(Response::new(body), cache_control(path));
    if asked.is_some() {
        *reply.status_mut() = StatusCode::PARTIAL_CONTENT;
        reply.headers_mut().typed_insert(content_range);
    } else {
        // Without it, a cache that has asked for the whole file would give all of it to those who ask for a range.
        reply.headers_mut().typed_insert(headers::AcceptRanges::bytes());
    }
    reply
}

fn next_piece(range: &mut Range<u64>) -> Range<u64> {
    let end = range.end.min(range.start + PIECE_BYTES);
    std::mem::replace(&mut range.start, end)..end
}

fn bare(status: StatusCode) -> Response<Body> {
    let mut reply = Response::default();
    *reply.status_mut() = status;
    reply
}

/// The file may be there in a moment, so a cache may keep this answer no longer than a head.
fn not_found() -> Response<Body> {
    cached(bare(StatusCode::NOT_FOUND), cache_control(HEAD))
}

fn cached(mut reply: Response<Body>, how: &'static str) -> Response<Body> {
    reply.headers_mut().insert(CACHE_CONTROL, HeaderValue::from_static(how));
    reply
}

impl From<Bytes> for Body {
    fn from(bytes: Bytes) -> Self {
        Self { left_bytes: bytes.len() as u64, next: Some(Box::pin(async { Ok(bytes) })), rest: None }
    }
}

impl hyper::body::Body for Body {
    type Data = Bytes;
    type Error = anyhow::Error;

    fn poll_frame(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<Option<Result<Frame<Bytes>>>> {
        let Some(next) = &mut self.next else { return Poll::Ready(None) };
        let piece = ready!(next.as_mut().poll(cx));
        self.next = self.rest.as_mut().filter(|(.., range)| !range.is_empty()).map(|(shelf, block, range)| {
            let (shelf, block, range) = (shelf.clone(), block.clone(), next_piece(range));
            Box::pin(async move { shelf.minted.read(&block, range).await }) as Piece
        });
        self.left_bytes -= piece.as_ref().map_or(0, |piece| piece.len() as u64);
        Poll::Ready(Some(piece.map(Frame::data)))
    }

    fn size_hint(&self) -> SizeHint {
        SizeHint::with_exact(self.left_bytes)
    }
}
