//! Serves a mirror from memory, over HTTP. It knows the mirror's files and nothing else of the daemon.

mod blocks;
mod places;
mod routes;

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::net::{SocketAddr, TcpListener};
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use anyhow::Result;
use driftcast_core::Bytes;
use driftcast_core::mirror::Head;
use driftcast_store::disk::Stamp;
use driftcast_store::locked;
use hyper::server::conn::http1;
use hyper_util::rt::{TokioIo, TokioTimer};
use rustix::process::{Resource, getrlimit};
use socket2::{Domain, Socket, Type};
use tokio::net::TcpStream;
use tokio::runtime::Runtime;
use tokio::sync::watch;
use tokio_io_timeout::TimeoutStream;

use self::blocks::Minted;
use self::places::{ConnectionSlot, Places};
use super::site::{Block, Site};
use crate::link::TransportReport;

/// A connection takes about 25 kB, and more while it is being sent a block.
const MEMORY_PER_CONNECTION_BYTES: u64 = 64_000;
const MAX_CONNECTIONS: u64 = 250_000;
/// Connections leave this many open files to the store, the links and the API.
const SPARE_FILES: u64 = 512;
const MAX_BUFFER_BYTES: usize = 16_384;
/// Left alone, the kernel lets each socket hold megabytes.
const UNSENT_BYTES: u32 = 32_768;
/// How long a connection may be idle, or take over a request. It is over the default interval of a link.
const IDLE_LIMIT: Duration = Duration::from_secs(90);
const STALL_LIMIT: Duration = Duration::from_secs(60);
const MOST_THREADS: usize = 4;

/// The writer's side of the server.
pub struct Served {
    shelf: Arc<Shelf>,
    places: Arc<Places>,
    _runtime: Runtime,
}

/// What is being served.
struct Shelf {
    /// The head's file, with its tag.
    head: watch::Sender<Option<(String, Bytes)>>,
    files: Mutex<BTreeMap<String, File>>,
    minted: Minted,
    /// The bytes of the bodies that have been sent, without their headers.
    sent_bytes: AtomicU64,
}

#[derive(Clone)]
enum File {
    Small(Bytes),
    /// It is minted from the store when it is asked for, so serving takes no room on the disk.
    Block(Block),
}

pub fn listen(address: SocketAddr) -> Result<TcpListener> {
    let socket = Socket::new(Domain::for_address(address), Type::STREAM.nonblocking(), None)?;
    socket.set_reuse_address(true)?;
    socket.bind(&address.into())?;
    // A whole fleet comes back at once after a restart.
    socket.listen(i32::MAX)?;
    Ok(socket.into())
}

pub fn start(listener: TcpListener, memory_bytes: u64) -> Result<Served> {
    let most_connections = (memory_bytes / 2 / MEMORY_PER_CONNECTION_BYTES).min(MAX_CONNECTIONS);
    // If the limit stays as it is, the server takes fewer connections.
    crate::host::sys::allow_more_files(most_connections);
    let files = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX);
    let most_connections = most_connections.min(files - SPARE_FILES.min(files / 2)) as usize;

    let threads = std::thread::available_parallelism().map_or(1, usize::from).min(MOST_THREADS);
    let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(threads).enable_all().build()?;
    let (head, files, sent_bytes) = Default::default();
    let shelf = Arc::new(Shelf { head, files, minted: Minted::new(memory_bytes), sent_bytes });
    let places = Places::new(most_connections);
    let listener = runtime.block_on(async { tokio::net::TcpListener::from_std(listener) })?;
    runtime.spawn(accept(listener, shelf.clone(), places.clone()));
    Ok(Served { shelf, places, _runtime: runtime })
}

/// A connection that gets no place, or loses it, is closed at once.
async fn accept(listener: tokio::net::TcpListener, shelf: Arc<Shelf>, places: Arc<Places>) {
    loop {
        let Ok((stream, peer)) = listener.accept().await else {
            // Out of descriptors or memory: trying again at once would spin.
            tokio::time::sleep(Duration::from_millis(100)).await;
            continue;
        };
        if let Some((place, lost)) = places.admit(peer.ip(), Instant::now()) {
            let shelf = shelf.clone();
            tokio::spawn(async move {
                tokio::select! {
                    _ = converse(stream, shelf, &place) => {}
                    _ = lost => {}
                }
            });
        }
    }
}

async fn converse(stream: TcpStream, shelf: Arc<Shelf>, place: &ConnectionSlot) -> Result<()> {
    socket2::SockRef::from(&stream).set_tcp_notsent_lowat(UNSENT_BYTES)?;
    stream.set_nodelay(true)?;
    let mut stream = TimeoutStream::new(stream);
    stream.set_write_timeout(Some(STALL_LIMIT));
    let answer = |request: hyper::Request<_>| async {
        place.begin_request(Instant::now());
        Ok::<_, Infallible>(routes::answer(request.into_parts().0, &shelf).await)
    };
    let served = http1::Builder::new()
        .timer(TokioTimer::new())
        .header_read_timeout(IDLE_LIMIT)
        .max_buf_size(MAX_BUFFER_BYTES)
        .serve_connection(TokioIo::new(Box::pin(stream)), hyper::service::service_fn(answer));
    Ok(served.await?)
}

impl Site for Served {
    /// A block whose payload the node has let go cannot be minted any more.
    fn list(&self) -> Result<BTreeMap<String, Stamp>> {
        let mut files = locked(&self.shelf.files).clone();
        let lost = files.extract_if(.., |_, file| matches!(file, File::Block(block) if !block.is_stored()));
        self.remove(&lost.map(|(path, _)| path).collect::<Vec<_>>())?;
        Ok(files.into_keys().map(|path| (path, Stamp::default())).collect())
    }

    fn is_in_memory(&self) -> bool {
        true
    }

    fn head(&self) -> Result<Option<Bytes>> {
        Ok(self.shelf.head.borrow().as_ref().map(|(_, bytes)| bytes.clone()))
    }

    fn swap_head(&self, new: Bytes) -> Result<bool> {
        self.shelf.head.send_replace(Some((Head::tag(&new), new)));
        Ok(true)
    }

    fn get(&self, path: &str, _: usize) -> Result<Option<Bytes>> {
        Ok(if let Some(File::Small(bytes)) = locked(&self.shelf.files).get(path) { Some(bytes.clone()) } else { None })
    }

    fn put(&self, path: &str, bytes: Bytes) -> Result<()> {
        locked(&self.shelf.files).insert(path.into(), File::Small(bytes));
        Ok(())
    }

    fn put_block(&self, block: Block) -> Result<()> {
        locked(&self.shelf.files).insert(block.file.path(), File::Block(block));
        Ok(())
    }

    fn remove(&self, paths: &[String]) -> Result<()> {
        let mut files = locked(&self.shelf.files);
        paths.iter().for_each(|path| drop(files.remove(path)));
        Ok(())
    }

    fn report(&self) -> TransportReport {
        let (most, taken) = (self.places.most, self.places.taken());
        let problem = format!("it has all {most} connections that its memory and its limit of open files allow");
        TransportReport {
            peers: taken,
            problem: (taken == most).then_some(problem),
            sent_bytes: self.shelf.sent_bytes.load(Ordering::Relaxed),
            ..TransportReport::default()
        }
    }
}
