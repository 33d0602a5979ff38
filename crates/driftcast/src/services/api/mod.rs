//! The local, read-only HTTP API: connections and routes.

mod body;
mod bundles;
mod checked;
mod health;
mod lists;
mod metrics;
pub mod opa;
mod overview;
mod places;
mod ready;
pub mod token;
mod workers;

use std::convert::Infallible;
use std::os::fd::{AsFd, OwnedFd};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use hyper::header::{ALLOW, CONTENT_TYPE, HeaderValue};
use hyper::server::conn::http1;
use hyper::{Method, Request, Response, StatusCode, http::request::Parts};
use hyper_util::rt::{TokioIo, TokioTimer};
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::{Notify, watch};
use tokio_io_timeout::TimeoutStream;

use self::body::Body;
use self::bundles::Bundles;
pub use self::lists::Told;
pub use self::overview::Overview;
use self::token::Credential;
use self::workers::Workers;
use super::Device;

/// Long polls count too. A further connection is closed at once, so that clients cannot use up the
/// file descriptors that the store needs.
const MAX_CONNECTIONS: usize = 128;
const MAX_HEADER_BYTES: usize = 16_384;
/// Also how long an idle connection is kept.
const HEADER_TIMEOUT: Duration = Duration::from_secs(30);

/// A client that takes no byte of its reply for this long loses its connection, and so frees its slot.
const STALL_TIMEOUT: Duration = Duration::from_secs(10);
/// Left alone, the kernel lets a socket hold megabytes, which count against the daemon's memory. It would also call
/// the socket writable so rarely that a slow reader would seem to have stalled.
const SEND_BUFFER_BYTES: usize = 32_768;
/// How often a crowded API looks whether the client of a long poll is still there.
const CROWDED_LOOK: Duration = Duration::from_millis(100);
const ANSWER_LIMIT: Duration = Duration::from_secs(5);
/// Those of the bundles and the lists, one for health and one for status. Each leaves a heap of its own resident.
pub const WORKERS: usize = bundles::WORKERS + lists::WORKERS + 2;

const LISTS: &str = "/lists/";

type Reply = Response<Body>;

struct Api {
    device: Device,
    bundles: Bundles,
    lists: Workers,
    health: Workers,
    status: Workers,
    start: Mutex<ready::CatchUp>,
    connections: watch::Sender<usize>,
}

struct Client {
    socket: OwnedFd,
    connections: watch::Receiver<usize>,
    /// Ends the connection.
    cut_off: Arc<Notify>,
}

impl Client {
    /// Returns once the client may have gone and its connection is needed. One that has only closed its sending half
    /// looks the same until it is written to, so it waits like any other while there is room.
    async fn must_give_way(&self) {
        let mut connections = self.connections.clone();
        loop {
            drop(connections.wait_for(|count| *count > MAX_CONNECTIONS / 2).await);
            if poll(&mut [PollFd::new(&self.socket, PollFlags::RDHUP)], Some(&Timespec::default())) == Ok(1) {
                return;
            }
            tokio::time::sleep(CROWDED_LOOK).await;
        }
    }
}

pub async fn serve(listener: TcpListener, device: Device, memory_bytes: u64) {
    if let Err(error) = token::make(&device.data) {
        tracing::warn!("no client can be given a secret class: {error:#}");
    }
    let (bundles, connections) = (Bundles::new(device.clone(), memory_bytes), watch::Sender::new(0));
    let [health, status] = [(); 2].map(|()| Workers::new(1, ANSWER_LIMIT));
    let lists = Workers::new(lists::WORKERS, ANSWER_LIMIT);
    let api = Arc::new(Api { device, bundles, lists, health, status, start: Mutex::default(), connections });
    loop {
        let Ok((stream, _)) = listener.accept().await else {
            // Out of descriptors or memory: trying again at once would spin.
            tokio::time::sleep(Duration::from_millis(100)).await;
            continue;
        };
        if *api.connections.borrow() == MAX_CONNECTIONS {
            continue;
        }
        api.connections.send_modify(|count| *count += 1);
        let api = api.clone();
        tokio::spawn(async move {
            // A task of its own, so that not even a panic keeps the connection counted.
            if let Ok(Err(error)) = tokio::spawn(converse(stream, api.clone())).await {
                tracing::debug!("an API connection ended: {error}");
            }
            api.connections.send_modify(|count| *count -= 1);
            // A burst of clients leaves its compressors' memory behind. One long poll may always be open.
            if *api.connections.borrow() <= 1 {
                crate::daemon::release_free_memory();
            }
        });
    }
}

async fn converse(stream: TcpStream, api: Arc<Api>) -> anyhow::Result<()> {
    rustix::net::sockopt::set_socket_send_buffer_size(&stream, SEND_BUFFER_BYTES)?;
    stream.set_nodelay(true)?;
    let client = Client {
        socket: stream.as_fd().try_clone_to_owned()?,
        connections: api.connections.subscribe(),
        cut_off: Arc::default(),
    };
    let answer =
        |request: Request<_>| async { Ok::<_, Infallible>(route(request.into_parts().0, &api, &client).await) };
    let mut stream = TimeoutStream::new(stream);
    stream.set_write_timeout(Some(STALL_TIMEOUT));
    let served = http1::Builder::new()
        .timer(TokioTimer::new())
        .header_read_timeout(HEADER_TIMEOUT)
        .max_buf_size(MAX_HEADER_BYTES)
        .half_close(true)
        .serve_connection(TokioIo::new(Box::pin(stream)), hyper::service::service_fn(answer));
    tokio::select! {
        served = served => Ok(served?),
        () = client.cut_off.notified() => anyhow::bail!("it was slow, and another bundle needed its place"),
    }
}

async fn route(request: Parts, api: &Api, client: &Client) -> Reply {
    if ![Method::GET, Method::HEAD].contains(&request.method) {
        let mut reply = text(StatusCode::METHOD_NOT_ALLOWED, "this API is read-only");
        reply.headers_mut().insert(ALLOW, HeaderValue::from_static("GET, HEAD"));
        return reply;
    }
    let (path, Device { handle, data, .. }) = (request.uri.path(), api.device.clone());
    let probe = handle.clone();
    let overview = move || anyhow::Ok(Overview::new(handle.report()?, &data));
    let reply = match (path, path.strip_prefix("/bundles/")) {
        (_, Some(class)) => api.bundles.reply(class, &request.headers, client).await,
        _ if path.starts_with(LISTS) => {
            lists::answer(
                &path[LISTS.len()..],
                &request.uri,
                Credential::of(&request.headers, &api.device.data),
                probe,
                &api.lists,
            )
            .await
        }
        ("/health", _) => api.health.run(move || probe.with_node(|_, _| text(StatusCode::OK, "ok"))).await,
        ("/ready", _) => ready::check(probe, &api.health, &api.start).await.map(|()| text(StatusCode::OK, "ok")),
        ("/status", _) => api.status.run(move || json(&overview()?)).await,
        ("/metrics", _) => {
            let page = move || Ok(metrics::render(&overview()?, probe.coverage()?.as_ref())?);
            api.status.run(page).await.map(|page| reply(StatusCode::OK, prometheus::TEXT_FORMAT, Body::whole(page)))
        }
        ("/coverage", _) => api.status.run(move || json(&probe.coverage()?)).await,
        _ => Ok(text(
            StatusCode::NOT_FOUND,
            "the paths are /status, /health, /ready, /metrics, /coverage, /bundles/CLASS and /lists/CLASS/ID",
        )),
    };
    reply.unwrap_or_else(|error| text(StatusCode::SERVICE_UNAVAILABLE, &format!("{error:#}")))
}

fn json(value: &impl serde::Serialize) -> anyhow::Result<Reply> {
    Ok(reply(StatusCode::OK, "application/json", Body::whole(serde_json::to_string(value)? + "\n")))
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
