//! Counts what a TCP connection carries, as a carrier would: with TLS, a proxy's handshake and the packets' headers.

use std::io;
use std::net::{IpAddr, SocketAddr, UdpSocket};
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicUsize};
use std::task::{Context, Poll, ready};
use std::time::{Duration, Instant};

use driftcast_core::node::Traffic;
use socket2::{SockRef, TcpKeepalive};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::{TcpSocket, TcpStream};

use super::intake::Intake;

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

    /// Linux sends no probe while data waits for an acknowledgement, so that wait gets the same limit as the probes have.
    fn apply(self, socket: SockRef<'_>) -> io::Result<()> {
        let Self { gap, retries: (interval, count) } = self;
        socket.set_tcp_keepalive(&TcpKeepalive::new().with_time(gap).with_interval(interval).with_retries(count))?;
        // An emulator may lack the option, and the request's own limit still holds.
        socket.set_tcp_user_timeout(Some(gap + interval * count)).or(Ok(()))
    }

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
    pub fn add_both_ways(&self, bytes: usize) {
        [&self.sent, &self.received].iter().for_each(|count| _ = count.fetch_add(bytes, Relaxed));
    }

    /// What was sent and received since the last call, if anything.
    pub fn take(&self) -> Option<(usize, usize, Traffic)> {
        let (sent, received) = (self.sent.swap(0, Relaxed), self.received.swap(0, Relaxed));
        let traffic = if self.is_urgent.load(Relaxed) { Traffic::Urgent } else { Traffic::Ordinary };
        (sent + received > 0).then_some((sent, received, traffic))
    }
}

/// A connection's own address and its peer's.
#[derive(Clone, Copy)]
pub struct Ends {
    own: IpAddr,
    pub peer: SocketAddr,
}

impl Ends {
    /// Whether packets to the peer would no longer leave from the connection's address. It sends nothing.
    pub fn has_moved(&self) -> bool {
        let any = if self.own.is_ipv4() { IpAddr::from([0u8; 4]) } else { IpAddr::from([0u8; 16]) };
        let chosen = UdpSocket::bind((any, 0)).map(|probe| probe.connect(self.peer).and_then(|()| probe.local_addr()));
        chosen.is_ok_and(|chosen| !chosen.is_ok_and(|chosen| chosen.ip() == self.own))
    }
}

pub struct Metered {
    stream: TcpStream,
    tally: Arc<Tally>,
    pub intake: Arc<Intake>,
    pub ends: Ends,
    header_bytes: usize,
    probes: Probes,
    read_at: Instant,
}

fn header_bytes(peer: SocketAddr) -> usize {
    if peer.is_ipv4() { IPV4_HEADER_BYTES } else { IPV6_HEADER_BYTES }
}

impl Metered {
    /// One try at one address, which is billed whether or not it is answered.
    pub async fn connect(peer: SocketAddr, window_bytes: Option<usize>, tally: Arc<Tally>) -> io::Result<TcpStream> {
        let socket = if peer.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
        window_bytes.map(|bytes| socket.set_recv_buffer_size(bytes as u32)).transpose()?;
        tally.sent.fetch_add(HANDSHAKE_PACKETS * header_bytes(peer), Relaxed);
        socket.connect(peer).await
    }

    pub fn new(stream: TcpStream, tally: Arc<Tally>, probes: Probes) -> io::Result<Self> {
        stream.set_nodelay(true)?;
        probes.apply(SockRef::from(&stream))?;
        let ends = Ends { own: stream.local_addr()?.ip(), peer: stream.peer_addr()? };
        let header_bytes = header_bytes(ends.peer);
        tally.received.fetch_add(HANDSHAKE_PACKETS * header_bytes, Relaxed);
        Ok(Self { stream, tally, intake: Arc::default(), ends, header_bytes, probes, read_at: Instant::now() })
    }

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

impl AsyncRead for Metered {
    fn poll_read(mut self: Pin<&mut Self>, cx: &mut Context<'_>, buffer: &mut ReadBuf<'_>) -> Poll<io::Result<()>> {
        let before = buffer.filled().len();
        ready!(Pin::new(&mut self.stream).poll_read(cx, buffer))?;
        self.count(buffer.filled().len() - before, &self.tally.received, &self.tally.sent);
        let idle = std::mem::replace(&mut self.read_at, Instant::now()).elapsed();
        let probe_bytes = idle.div_duration_f64(self.probes.gap) as usize * self.header_bytes;
        self.tally.add_both_ways(probe_bytes);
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
