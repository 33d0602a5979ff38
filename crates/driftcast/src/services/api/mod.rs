//! The local, read-only HTTP API: connections and routes.

mod body;
mod bundles;
mod checked;
mod metrics;

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use hyper::header::{ALLOW, CONTENT_TYPE, HeaderValue};
use hyper::server::conn::http1;
use hyper::{Method, Request, Response, StatusCode, http::request::Parts};
use hyper_util::rt::{TokioIo, TokioTimer};
use tokio::net::TcpListener;
use tokio::sync::Semaphore;
use tokio_io_timeout::TimeoutStream;

use self::body::Body;
use super::Device;

/// Long polls count too. A further connection is closed at once, so that clients cannot use up the
/// file descriptors that the store needs.
const MAX_CONNECTIONS: usize = 128;
const MAX_HEADER_BYTES: usize = 16_384;
/// Also how long an idle connection is kept.
const HEADER_TIMEOUT: Duration = Duration::from_secs(30);

/// A client that takes no byte of its reply for this long loses its connection, and so frees its slot.
const STALL_TIMEOUT: Duration = Duration::from_secs(10);

type Reply = Response<Body>;

pub async fn serve(listener: TcpListener, device: Device) {
    let slots = Arc::new(Semaphore::new(MAX_CONNECTIONS));
    loop {
        let Ok((stream, _)) = listener.accept().await else {
            // Out of descriptors or memory: trying again at once would spin.
            tokio::time::sleep(Duration::from_millis(100)).await;
            continue;
        };
        let Ok(slot) = slots.clone().try_acquire_owned() else { continue };
        let (device, slots) = (device.clone(), slots.clone());
        tokio::spawn(async move {
            let answer =
                |request: Request<_>| async { Ok::<_, Infallible>(route(request.into_parts().0, &device).await) };
            let mut stream = TimeoutStream::new(stream);
            stream.set_write_timeout(Some(STALL_TIMEOUT));
            let served = http1::Builder::new()
                .timer(TokioTimer::new())
                .header_read_timeout(HEADER_TIMEOUT)
                .max_buf_size(MAX_HEADER_BYTES)
                .serve_connection(TokioIo::new(Box::pin(stream)), hyper::service::service_fn(answer))
                .await;
            if let Err(error) = served {
                tracing::debug!("an API connection ended: {error}");
            }
            drop(slot);
            // A burst of clients leaves its compressors' memory behind. One long poll may always be open.
            if slots.available_permits() >= MAX_CONNECTIONS - 1 {
                crate::daemon::release_free_memory();
            }
        });
    }
}

async fn route(request: Parts, device: &Device) -> Reply {
    if ![Method::GET, Method::HEAD].contains(&request.method) {
        let mut reply = text(StatusCode::METHOD_NOT_ALLOWED, "this API is read-only");
        reply.headers_mut().insert(ALLOW, HeaderValue::from_static("GET, HEAD"));
        return reply;
    }
    let path = request.uri.path();
    let reply = match (path, path.strip_prefix("/bundles/")) {
        (_, Some(class)) => bundles::reply(class, &request.headers, device).await,
        ("/health", _) => device.probe().await.map(|()| text(StatusCode::OK, "ok")),
        ("/status", _) => device.overview().await.and_then(|overview| {
            Ok(reply(StatusCode::OK, "application/json", Body::whole(serde_json::to_string(&overview)? + "\n")))
        }),
        ("/metrics", _) => device.overview().await.and_then(|overview| {
            Ok(reply(StatusCode::OK, prometheus::TEXT_FORMAT, Body::whole(metrics::render(&overview)?)))
        }),
        _ => Ok(text(StatusCode::NOT_FOUND, "the paths are /status, /health, /metrics and /bundles/CLASS")),
    };
    reply.unwrap_or_else(|error| text(StatusCode::SERVICE_UNAVAILABLE, &format!("{error:#}")))
}

fn text(status: StatusCode, message: &str) -> Reply {
    reply(status, "text/plain; charset=utf-8", Body::whole(format!("{message}\n")))
}

fn reply(status: StatusCode, content_type: &'static str, body: Body) -> Reply {
    let mut reply = Response::new(body);
    *reply.status_mut() = status;
    reply.headers_mut().insert(CONTENT_TYPE, HeaderValue::from_static(content_type));
    reply
}
