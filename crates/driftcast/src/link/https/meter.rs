//! Counts what a TCP connection carries, as a carrier would: with TLS, a proxy's handshake and the packets' headers.

use std::io;
use std::net::{IpAddr, SocketAddr, UdpSocket};
use std::pin::Pin;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, OnceLock};
use std::task::{Context, Poll, ready};
use std::time::{Duration, Instant};

use driftcast_core::node::Traffic;
use hyper::Uri;
use hyper_util::client::legacy::connect::{Connected, Connection, HttpConnector};
use hyper_util::rt::TokioIo;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;
use tower_service::Service;

use super::addresses::Addresses;
use super::intake::{ANSWER_LIMIT, Intake};

/// The data in one packet, on the usual cellular path.
const SEGMENT_BYTES: usize = 1_360;
/// IP and TCP headers, with timestamps.
const IPV4_HEADER_BYTES: usize = 52;
const IPV6_HEADER_BYTES: usize = 72;
/// The packets without data that open and close a connection, each way.
const HANDSHAKE_PACKETS: usize = 3;

/// How an idle connection is probed. Only a probe shows that a long poll is over because a NAT has forgotten it, or because
/// the server has given up on an answer that it could not deliver.
#[derive(Clone, Copy)]
pub struct Probes {
    gap: Duration,
    /// One that is not answered is repeated after this long, so many times.
    retries: (Duration, u32),
}

impl Probes {
    /// These find a lost connection within two minutes, for 100 kB a day.
    const PROMPT: Self = Self { gap: Duration::from_secs(90), retries: (Duration::from_secs(4), 4) };
    /// These take six minutes, for 37 kB a day and fewer new connections.
    const THRIFTY: Self = Self { gap: Duration::from_secs(240), retries: (Duration::from_secs(15), 8) };
    /// Prompt probes take a twentieth of this. A smaller budget needs its upkeep for the polls themselves.
    const AMPLE_BUDGET_BYTES: u64 = 2_000_000;

    pub fn within(budget_bytes: Option<u64>) -> Self {
        if budget_bytes.is_some_and(|bytes| bytes < Self::AMPLE_BUDGET_BYTES) { Self::THRIFTY } else { Self::PROMPT }
    }
}

/// The bytes that have not been billed yet.
#[derive(Default)]
pub struct Tally {
    sent: AtomicUsize,
    received: AtomicUsize,
    /// Whether the link is fetching something urgent.
    pub is_urgent: AtomicBool,
}

impl Tally {
    /// What was sent and received since the last call, if anything.
    pub fn take(&self) -> Option<(usize, usize, Traffic)> {
        let (sent, received) = (self.sent.swap(0, Relaxed), self.received.swap(0, Relaxed));
        let traffic = if self.is_urgent.load(Relaxed) { Traffic::Urgent } else { Traffic::Ordinary };
        (sent + received > 0).then_some((sent, received, traffic))
    }
}

/// Opens one counted connection.
#[derive(Clone)]
pub struct Dialer {
    tally: Arc<Tally>,
    /// About how much the server can send that is never read, if that is limited.
    window_bytes: Option<usize>,
    probes: Probes,
    /// Its own address and its peer's, once it is open.
    ends: Arc<OnceLock<(IpAddr, SocketAddr)>>,
    addresses: Addresses,
    pub intake: Arc<Intake>,
}

impl Dialer {
    pub fn new(tally: Arc<Tally>, addresses: Addresses, window_bytes: Option<usize>, probes: Probes) -> Self {
        Self { tally, window_bytes, probes, ends: Arc::default(), addresses, intake: Arc::default() }
    }

    pub fn peer(&self) -> Option<IpAddr> {
        self.ends.get().map(|(_, peer)| peer.ip())
    }

    /// Whether packets to the peer would no longer leave from the connection's address. It sends nothing.
    pub fn has_moved(&self) -> bool {
        self.ends.get().is_some_and(|(own, peer)| {
            let any = if own.is_ipv4() { IpAddr::from([0u8; 4]) } else { IpAddr::from([0u8; 16]) };
            let chosen = UdpSocket::bind((any, 0)).map(|probe| probe.connect(peer).and_then(|()| probe.local_addr()));
            chosen.is_ok_and(|chosen| !chosen.is_ok_and(|chosen| chosen.ip() == *own))
        })
    }
}

impl Service<Uri> for Dialer {
    type Response = TokioIo<Metered>;
    type Error = anyhow::Error;
    type Future = Pin<Box<dyn Future<Output = anyhow::Result<Self::Response>> + Send>>;

    fn poll_ready(&mut self, _: &mut Context<'_>) -> Poll<anyhow::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn call(&mut self, uri: Uri) -> Self::Future {
        let Self { tally, window_bytes, probes, ends, addresses, intake } = self.clone();
        let mut connector = HttpConnector::new_with_resolver(addresses);
        connector.enforce_http(false);
        connector.set_nodelay(true);
        connector.set_recv_buffer_size(window_bytes);
        connector.set_keepalive(Some(probes.gap));
        connector.set_keepalive_interval(Some(probes.retries.0));
        connector.set_keepalive_retries(Some(probes.retries.1));
        // It is shared out among a name's addresses, so one that is silent does not keep the others from being tried.
        connector.set_connect_timeout(Some(ANSWER_LIMIT));
        Box::pin(async move {
            tally.sent.fetch_add(HANDSHAKE_PACKETS * IPV4_HEADER_BYTES, Relaxed);
            let stream = connector.call(uri).await?.into_inner();
            let (own, peer) = (stream.local_addr()?.ip(), stream.peer_addr()?);
            let header_bytes = if own.is_ipv4() { IPV4_HEADER_BYTES } else { IPV6_HEADER_BYTES };
            tally.received.fetch_add(HANDSHAKE_PACKETS * header_bytes, Relaxed);
            ends.get_or_init(|| (own, peer));
            Ok(TokioIo::new(Metered { stream, tally, intake, header_bytes, probes, read_at: Instant::now() }))
        })
    }
}

pub struct Metered {
    stream: TcpStream,
    tally: Arc<Tally>,
    intake: Arc<Intake>,
    header_bytes: usize,
    probes: Probes,
    read_at: Instant,
}

impl Metered {
    /// Counts data that goes one way, and an acknowledgement of every second packet, which comes `back`.
    fn count(&self, bytes: usize, forth: &AtomicUsize, back: &AtomicUsize) {
        let packets = bytes.div_ceil(SEGMENT_BYTES);
        forth.fetch_add(bytes + packets * self.header_bytes, Relaxed);
        back.fetch_add(packets.div_ceil(2) * self.header_bytes, Relaxed);
    }
}

/// What has arrived is on the bill even if it is never read.
impl Drop for Metered {
    fn drop(&mut self) {
        let unread = rustix::io::ioctl_fionread(&self.stream).unwrap_or(0);
        self.count(unread as usize, &self.tally.received, &self.tally.sent);
    }
}

impl Connection for Metered {
    fn connected(&self) -> Connected {
        Connected::new()
    }
}

impl AsyncRead for Metered {
    fn poll_read(mut self: Pin<&mut Self>, cx: &mut Context<'_>, buffer: &mut ReadBuf<'_>) -> Poll<io::Result<()>> {
        let before = buffer.filled().len();
        ready!(Pin::new(&mut self.stream).poll_read(cx, buffer))?;
        self.count(buffer.filled().len() - before, &self.tally.received, &self.tally.sent);
        let idle = std::mem::replace(&mut self.read_at, Instant::now()).elapsed();
        let probe_bytes = idle.div_duration_f64(self.probes.gap) as usize * self.header_bytes;
        [&self.tally.sent, &self.tally.received].iter().for_each(|bytes| _ = bytes.fetch_add(probe_bytes, Relaxed));
        Poll::Ready(self.intake.add(buffer.filled().len() - before))
    }
}

impl AsyncWrite for Metered {
    fn poll_write(mut self: Pin<&mut Self>, cx: &mut Context<'_>, bytes: &[u8]) -> Poll<io::Result<usize>> {
        let written = ready!(Pin::new(&mut self.stream).poll_write(cx, bytes))?;
        self.count(written, &self.tally.sent, &self.tally.received);
        Poll::Ready(Ok(written))
    }

    fn poll_flush(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_flush(cx)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_shutdown(cx)
    }
}
