//! A host's sockets: frames to and from other hosts, and the pulses that show which of them can be reached.

use std::collections::BTreeSet;
use std::io;
use std::net::{SocketAddr, TcpListener, UdpSocket};
use std::ops::Range;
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
use super::datagram::{self, Body, Entry, Header, MAX_CHANNELS, PACKET_OVERHEAD_BYTES};
use super::health::Health;
use super::log::Run;
use super::news::News;
use super::outbox::Outbox;
use super::peers::{PULSE_PERIOD, Peers, SILENCE};
use super::placement::HostId;
use crate::scenario::{ChannelId, DeviceId};

/// Waking for each pulse would cost more than sending it, so a period's pulses go in this many bursts.
const BURSTS: usize = 10;
/// A frame waits for others to share its datagram for half of its link's latency, which hides that, and at most this.
const MAX_GATHER_US: u64 = 15_000;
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
            SockRef::from(&udp).set_send_buffer_size(SOCKET_BUFFER_BYTES)?;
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

/// Whom a host talks to.
pub struct Partners {
    pub hosts: Vec<SocketAddr>,
    pub me: HostId,
    /// The hosts that frames may come from or go to.
    pub neighbours: BTreeSet<HostId>,
    pub issuer_machines: Range<HostId>,
    /// The largest IP packet that the network carries whole.
    pub mtu: usize,
}

pub struct Network {
    shared: Arc<Shared>,
    tutor: Sender<Bytes>,
    outbox: Outbox,
    /// When the outbox next has a datagram due.
    flush_us: u64,
    frames_sent: u64,
}

struct Shared {
    udp: UdpSocket,
    partners: Partners,
    header: Header,
    clock: Clock,
    news: Arc<News>,
    peers: Arc<Peers>,
    backlog: AtomicU64,
    received: AtomicU64,
    overflowed: AtomicU64,
}

impl Network {
    /// Starts the threads, which last as long as the process. Pulses open the paths before the run starts.
    pub fn start(
        sockets: Sockets,
        partners: Partners,
        run: &Run,
        clock: Clock,
        inbox: Sender<Input>,
        tutor: Sender<Bytes>,
    ) -> Self {
        let digest = driftcast_core::sha256(format!("{run:?}").as_bytes());
        let header = Header { run: [digest[0], digest[1], digest[2], digest[3]], host: partners.me };
        let outbox = Outbox::new(datagram::encode(&header), partners.mtu - PACKET_OVERHEAD_BYTES);
        let (news, peers) =
            (Arc::new(News::new(header.run)), Arc::new(Peers::new(partners.me, partners.hosts.len(), clock)));
        let [backlog, received, overflowed] = Default::default();
        let shared =
            Arc::new(Shared { udp: sockets.udp, partners, header, clock, news, peers, backlog, received, overflowed });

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
                fetcher.news.fetch(fetcher.partners.hosts[usize::from(host)], wanted_us, learn).ok();
            }
        });
        Self { shared, tutor, outbox, flush_us: 0, frames_sent: 0 }
    }

    pub fn peers(&self) -> &Arc<Peers> {
        &self.shared.peers
    }

    /// Lets the hostile devices of every host know of a parcel from the issuer.
    pub fn announce(&self, at_us: u64, parcel: Bytes) {
        self.shared.news.add(at_us, parcel.clone());
        self.tutor.send(parcel).ok();
    }

    /// Tells each host that has a device in the frame's channels, at a [`Self::flush`] that comes soon enough.
    pub fn send(&mut self, at_us: u64, latency_us: u64, sender: DeviceId, sent: &Sent, bytes: &[u8]) {
        // From the present, so that a host that is late sends no more datagrams than one on time.
        let due_us = self.shared.clock.now_us() + (latency_us / 2).min(MAX_GATHER_US);
        for to in sent.remote.chunk_by(|a, b| a.0 == b.0).flat_map(|to| to.chunks(MAX_CHANNELS)) {
            let channels = to.iter().map(|(_, channel)| channel.0).collect();
            let entry = Entry { at_us, body: Body::Frame { sender: sender.0, channels, waiting: sent.waiting, bytes } };
            self.outbox.add(to[0].0, due_us, &datagram::encode(&entry), |to, bytes| self.shared.send(to, bytes));
            self.flush_us = self.flush_us.min(due_us);
            self.frames_sent += 1;
        }
    }

    /// Sends the datagrams that are due, and says when to call again.
    pub fn flush(&mut self, now_us: u64) -> u64 {
        if self.flush_us <= now_us {
            self.flush_us = self.outbox.flush(now_us, |to, bytes| self.shared.send(to, bytes));
        }
        self.flush_us
    }

    /// The event loop has taken a frame from its inbox.
    pub fn frame_taken(&self) {
        self.shared.backlog.fetch_sub(1, Relaxed);
    }

    /// Adds the network's counts.
    pub fn count(&self, health: &mut Health) {
        health.frames_sent += self.frames_sent;
        health.frames_received += self.shared.received.load(Relaxed);
        health.frames_dropped += self.shared.overflowed.load(Relaxed);
    }
}

impl Shared {
    fn send(&self, to: HostId, datagram: &[u8]) {
        // A host that cannot be reached is part of the run. What it missed shows in the counts.
        self.udp.send_to(datagram, self.partners.hosts[usize::from(to)]).ok();
    }

    /// Pulses the neighbours, and the hosts at each power of two's distance, so that news reaches all in a few hops.
    fn pulse(&self) {
        super::workers::go_first();
        let Partners { hosts, me, neighbours, issuer_machines, .. } = &self.partners;
        let (count, me) = (hosts.len(), usize::from(*me));
        let steps = (0..=count.ilog2()).flat_map(|power| [1 << power, count - (1 << power)]);
        let others: BTreeSet<_> = steps.map(|step| ((me + step) % count) as HostId).chain(neighbours.clone()).collect();
        let fellows = issuer_machines.clone().filter(|_| issuer_machines.contains(&self.partners.me));
        for burst in (0..BURSTS).cycle() {
            let due = others.iter().copied().skip(burst).step_by(BURSTS).chain(fellows.clone());
            for host in due.filter(|&host| host != self.partners.me) {
                let body = Body::Pulse { news_us: self.news.latest_us(), least_gap_us: self.peers.least_gap_us(host) };
                self.send(host, &datagram::encode(&(self.header, Entry { at_us: self.clock.now_us(), body })));
            }
            thread::sleep(PULSE_PERIOD / BURSTS as u32);
        }
    }

    fn listen(&self, inbox: &Sender<Input>, ahead: &SyncSender<(HostId, u64)>) {
        super::workers::go_first();
        let mut buffer = vec![0; u16::MAX.into()];
        let mut reading = Reading::new(self.clock.span_us(SILENCE).max(STALE_US), self.clock.now_us());
        loop {
            let received = self.udp.recv(&mut buffer);
            let now_us = self.clock.now_us();
            reading.tick(now_us);
            let Some((Header { run, host }, entries)) = received.ok().and_then(|len| datagram::parse(&buffer[..len]))
            else {
                continue;
            };
            if run != self.header.run || usize::from(host) >= self.partners.hosts.len() {
                continue;
            }
            for Entry { at_us, body } in entries {
                let start_us = self.peers.local_us(host, at_us);
                // Before the start, clocks stand at zero.
                let is_news = at_us > 0 && now_us > 0 && !reading.waited_through_a_pause(start_us);
                if is_news {
                    self.peers.note_heard(host, start_us.max(now_us.saturating_sub(STALE_US)), now_us);
                }
                match body {
                    Body::Pulse { news_us, least_gap_us } => {
                        if is_news {
                            self.peers.note_pulse(host, now_us.wrapping_sub(at_us).cast_signed(), least_gap_us);
                        }
                        if news_us > self.news.latest_us() {
                            ahead.try_send((host, news_us)).ok();
                        }
                    }
                    Body::Frame { sender, channels, waiting, bytes } => {
                        let (sender, channels) = (DeviceId(sender), channels.into_iter().map(ChannelId).collect());
                        self.take(
                            inbox,
                            RemoteFrame { host, sender, channels, start_us, waiting, bytes: bytes.to_vec() },
                        );
                    }
                }
            }
        }
    }

    fn take(&self, inbox: &Sender<Input>, frame: RemoteFrame) {
        self.received.fetch_add(1, Relaxed);
        if self.backlog.load(Relaxed) >= MAX_BACKLOG {
            self.overflowed.fetch_add(1, Relaxed);
        } else {
            self.backlog.fetch_add(1, Relaxed);
            // Nobody listens once the run is over.
            inbox.send(Input::Frame(frame)).ok();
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
