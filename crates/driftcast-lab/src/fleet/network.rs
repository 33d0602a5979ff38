//! A host's sockets: frames to and from other hosts, and the pulses that show which of them can be reached.

use std::io;
use std::net::{SocketAddr, TcpListener, UdpSocket};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::mpsc::{self, Sender, SyncSender};
use std::thread;
use std::time::Duration;

use anyhow::{Context, Result};
use bytes::Bytes;
use socket2::SockRef;

use super::Input;
use super::air::{RemoteFrame, STALE_US, Sent};
use super::clock::Clock;
use super::datagram::{Body, Datagram, MAX_CHANNELS, MAX_DATAGRAM_BYTES};
use super::health::Health;
use super::log::{Line, Run};
use super::news::News;
use super::placement::HostId;
use crate::scenario::{ChannelId, DeviceId};

/// A host pulses every other once a second, or less often if that would take more pulses than this.
const PULSES_PER_S: usize = 250;
/// Frames that may wait for the event loop: about 100 MB.
const MAX_BACKLOG: u64 = 65_536;
const SOCKET_BUFFER_BYTES: usize = 8 << 20;

/// UDP and TCP on one port.
pub struct Sockets {
    udp: UdpSocket,
    tcp: TcpListener,
}

impl Sockets {
    /// Port 0 picks a free one.
    pub fn bind(address: SocketAddr) -> Result<Self> {
        let attempt = || -> io::Result<Self> {
            let tcp = TcpListener::bind(address)?;
            let udp = UdpSocket::bind(tcp.local_addr()?)?;
            SockRef::from(&udp).set_recv_buffer_size(SOCKET_BUFFER_BYTES)?;
            // So that a quiet network does not look like a pause.
            udp.set_read_timeout(Some(Duration::from_millis(250)))?;
            Ok(Self { udp, tcp })
        };
        let retries = if address.port() == 0 { 20 } else { 0 };
        (0..retries)
            .fold(attempt(), |bound, _| bound.or_else(|_| attempt()))
            .with_context(|| format!("cannot listen on {address}"))
    }

    pub fn address(&self) -> Result<SocketAddr> {
        Ok(self.udp.local_addr()?)
    }
}

pub struct Network {
    shared: Arc<Shared>,
    tutor: Sender<Bytes>,
    /// For each host, whether the record says that it can be heard.
    found: Vec<bool>,
    datagrams_sent: u64,
}

struct Shared {
    udp: UdpSocket,
    hosts: Vec<SocketAddr>,
    me: HostId,
    run: [u8; 4],
    clock: Clock,
    news: Arc<News>,
    /// For each host, when it was last heard; 0 if never.
    heard_us: Vec<AtomicU64>,
    /// For each host, when it was first heard after its last silence.
    heard_since_us: Vec<AtomicU64>,
    backlog: AtomicU64,
    received: AtomicU64,
    overflowed: AtomicU64,
}

impl Network {
    /// Starts the threads, which last as long as the process.
    pub fn start(
        sockets: Sockets,
        hosts: Vec<SocketAddr>,
        me: HostId,
        run: &Run,
        clock: Clock,
        inbox: Sender<Input>,
        tutor: Sender<Bytes>,
    ) -> Self {
        let digest = driftcast_core::sha256(format!("{run:?}").as_bytes());
        let run = [digest[0], digest[1], digest[2], digest[3]];
        let zeros = || hosts.iter().map(|_| AtomicU64::new(0)).collect();
        let (heard_us, heard_since_us, found) = (zeros(), zeros(), vec![false; hosts.len()]);
        let (udp, news, [backlog, received, overflowed]) = (sockets.udp, Arc::new(News::new(run)), Default::default());
        let shared =
            Shared { udp, hosts, me, run, clock, news, heard_us, heard_since_us, backlog, received, overflowed };
        let shared = Arc::new(shared);

        // With no room in the channel, a pulse starts a fetch only while none is running.
        let (ahead, fetches) = mpsc::sync_channel::<(HostId, u64)>(0);
        let [server, pulser, fetcher, listener] = [(); 4].map(|()| shared.clone());
        let learned = tutor.clone();
        thread::spawn(move || server.news.clone().serve(sockets.tcp));
        thread::spawn(move || pulser.pulse());
        thread::spawn(move || listener.listen(&inbox, &ahead));
        thread::spawn(move || {
            for (host, wanted_us) in fetches {
                let learn = |parcel| drop(learned.send(parcel));
                // After a failure, the next pulse from a host that is ahead starts another fetch.
                fetcher.news.fetch(fetcher.hosts[usize::from(host)], wanted_us, learn).ok();
            }
        });
        Self { shared, tutor, found, datagrams_sent: 0 }
    }

    /// Lets the hostile devices of every host know of a parcel from the issuer.
    pub fn announce(&self, at_us: u64, parcel: Bytes) {
        self.shared.news.add(at_us, parcel.clone());
        self.tutor.send(parcel).ok();
    }

    /// Tells each host that has a device in the frame's channels.
    pub fn send(&mut self, at_us: u64, sender: DeviceId, sent: &Sent, bytes: &[u8]) {
        for to in sent.remote.chunk_by(|a, b| a.0 == b.0).flat_map(|to| to.chunks(MAX_CHANNELS)) {
            let channels = to.iter().map(|(_, channel)| channel.0).collect();
            self.shared.send(to[0].0, at_us, Body::Frame { sender: sender.0, channels, waiting: sent.waiting, bytes });
            self.datagrams_sent += 1;
        }
    }

    /// The event loop has taken a frame from its inbox.
    pub fn frame_taken(&self) {
        self.shared.backlog.fetch_sub(1, Relaxed);
    }

    /// Reports each host that has fallen silent or come back since the last call.
    pub fn watch(&mut self, mut report: impl FnMut(Line)) {
        let shared = &self.shared;
        let now_us = shared.clock.now_us();
        for (host, found) in (0..).zip(&mut self.found) {
            let heard_us = shared.heard_us[usize::from(host)].load(Relaxed);
            let is_heard = heard_us > 0 && now_us < heard_us + shared.silence_us();
            match (std::mem::replace(found, is_heard), is_heard) {
                (false, true) => {
                    report(Line::Found { host, at_us: shared.heard_since_us[usize::from(host)].load(Relaxed) })
                }
                (true, false) => report(Line::Lost { host, at_us: heard_us }),
                _ => {}
            }
        }
    }

    /// Adds the network's counts. Pulses are left out.
    pub fn count(&self, health: &mut Health) {
        health.datagrams_sent += self.datagrams_sent;
        health.datagrams_received += self.shared.received.load(Relaxed);
        health.datagrams_dropped += self.shared.overflowed.load(Relaxed);
    }
}

/// The real time between two pulses from one host to another.
fn pulse_period(hosts: usize) -> Duration {
    Duration::from_secs_f64((hosts as f64 / PULSES_PER_S as f64).max(1.0))
}

/// A host counts as out of reach once it has been silent for this long, in real time.
pub fn silence(hosts: usize) -> Duration {
    pulse_period(hosts).mul_f64(3.5)
}

impl Shared {
    fn silence_us(&self) -> u64 {
        self.clock.span_us(silence(self.hosts.len()))
    }

    fn send(&self, to: HostId, at_us: u64, body: Body) {
        let mut buffer = [0; MAX_DATAGRAM_BYTES];
        if let Some(bytes) = (Datagram { run: self.run, host: self.me, at_us, body }).write(&mut buffer) {
            // A host that cannot be reached is part of the run. What it missed shows in the counts.
            self.udp.send_to(bytes, self.hosts[usize::from(to)]).ok();
        }
    }

    fn pulse(&self) {
        let count = self.hosts.len();
        // In ten bursts a period: waking for each pulse would cost more than sending it.
        let others: Vec<_> = (1..count).map(|step| ((usize::from(self.me) + step) % count) as HostId).collect();
        let bursts: Vec<_> = others.chunks(count.div_ceil(10)).collect();
        for burst in bursts.iter().cycle() {
            for &host in *burst {
                self.send(host, self.clock.now_us(), Body::Pulse { news_us: self.news.latest_us() });
            }
            thread::sleep(pulse_period(count) / bursts.len() as u32);
        }
    }

    fn note_heard(&self, host: HostId, now_us: u64) {
        let before_us = self.heard_us[usize::from(host)].load(Relaxed);
        if before_us == 0 || now_us >= before_us + self.silence_us() {
            self.heard_since_us[usize::from(host)].store(now_us, Relaxed);
        }
        self.heard_us[usize::from(host)].store(now_us, Relaxed);
    }

    fn listen(&self, inbox: &Sender<Input>, ahead: &SyncSender<(HostId, u64)>) {
        let mut buffer = [0; MAX_DATAGRAM_BYTES];
        let mut reading = Reading::new(self.silence_us().max(STALE_US), self.clock.now_us());
        loop {
            let received = self.udp.recv(&mut buffer);
            let now_us = self.clock.now_us().max(1);
            reading.tick(now_us);
            let Ok(len) = received else { continue };
            let Some(Datagram { run, host, at_us, body }) = Datagram::parse(&buffer[..len]) else { continue };
            if run != self.run || usize::from(host) >= self.hosts.len() {
                continue;
            }
            if !reading.waited_through_a_pause(at_us) {
                self.note_heard(host, now_us);
            }
            match body {
                Body::Pulse { news_us } if news_us > self.news.latest_us() => drop(ahead.try_send((host, news_us))),
                Body::Pulse { .. } => {}
                Body::Frame { sender, channels, waiting, bytes } => {
                    self.received.fetch_add(1, Relaxed);
                    if self.backlog.load(Relaxed) >= MAX_BACKLOG {
                        self.overflowed.fetch_add(1, Relaxed);
                        continue;
                    }
                    self.backlog.fetch_add(1, Relaxed);
                    let (sender, channels) = (DeviceId(sender), channels.into_iter().map(ChannelId).collect());
                    let frame = RemoteFrame { host, sender, channels, start_us: at_us, waiting, bytes: bytes.to_vec() };
                    if inbox.send(Input::Frame(frame)).is_err() {
                        return;
                    }
                }
            }
        }
    }
}

/// Tells a datagram that lay in a paused host's socket, and so says nothing of who can be reached now, from one that
/// a slow network delayed. A slow network must not count as a split, which would excuse missed deliveries.
struct Reading {
    long_us: u64,
    last_us: u64,
    /// The end of the last long time in which the reading thread stood still.
    resumed_us: u64,
}

impl Reading {
    fn new(long_us: u64, now_us: u64) -> Self {
        Self { long_us, last_us: now_us, resumed_us: 0 }
    }

    fn tick(&mut self, now_us: u64) {
        if now_us >= std::mem::replace(&mut self.last_us, now_us) + self.long_us {
            self.resumed_us = now_us;
        }
    }

    fn waited_through_a_pause(&self, sent_us: u64) -> bool {
        sent_us.saturating_add(self.long_us) <= self.resumed_us
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn what_waited_through_a_pause_is_ignored_but_a_slow_network_is_heard() {
        let mut reading = Reading::new(35, 0);
        (0..100).for_each(|now_us| reading.tick(now_us));
        assert!(!reading.waited_through_a_pause(20));
        (600..700).for_each(|now_us| reading.tick(now_us));
        assert_eq!([110, 590, 650].map(|sent_us| reading.waited_through_a_pause(sent_us)), [true, false, false]);
    }
}
