//! A truck that asks for one payload, and checks the proof of every symbol against the signed root.
//!
//! It counts the symbols and solves nothing, since solving at the gateway's rate would take about 25 cores.

use std::collections::VecDeque;
use std::io::IoSliceMut;
use std::mem::MaybeUninit;
use std::net::{Ipv4Addr, SocketAddr, UdpSocket};
use std::time::{Duration, Instant};

use driftcast::link::control::Control;
use driftcast::link::seal::Seal;
use driftcast_core::Version;
use driftcast_core::payload::{Branch, Geometry, PayloadSpec, ProofError, Tree};
use driftcast_core::statement::{Head, Kind};
use driftcast_core::wire::{self, Advert, Part, PeerState, Priority, Request, Synopsis};
use quinn_udp::{RecvMeta, UdpSocketState};
use rustix::event::epoll::{self, CreateFlags, EventData, EventFlags};

const HEADER_BYTES: usize = 28;
const SEAL: Seal = Seal::Agreed([0xA1, 2, 3, 4]);
/// As in a real node, a request covers this much, and is renewed when a quarter of that has come.
const REQUEST_BYTES: usize = 4_000_000;
const LEAST_STALL: Duration = Duration::from_millis(15);
const LONGEST_PAUSE: Duration = Duration::from_secs(1);

#[derive(Clone, Copy)]
pub struct Errand {
    pub number: usize,
    pub gateway: SocketAddr,
    pub spec: PayloadSpec,
    pub starts_at: Instant,
    pub gives_up_at: Instant,
    pub loss: f64,
    pub round_trip: Duration,
    /// Any later release is the revocation.
    pub known: Version,
}

#[derive(Default)]
pub struct Outcome {
    pub done_at: Option<Instant>,
    /// When the revocation's release came.
    pub revoked_at: Option<Instant>,
    /// The symbols that were genuine, new and needed.
    pub useful_bytes: u64,
    /// All that the gateway sent it, lost or not.
    pub sent_bytes: u64,
}

struct Fetcher {
    errand: Errand,
    socket: UdpSocket,
    state: UdpSocketState,
    rng: fastrand::Rng,
    /// Its own frames wait here for the whole round trip.
    delayed: VecDeque<(Instant, Vec<u8>)>,
    received_bytes: u32,
    opened_at: Instant,
    theirs: Option<(PeerState, Instant)>,
    /// It repeats what the gateway says that it knows, but claims the revocation only once that has come.
    advert: Advert,
    synopsis: Synopsis,
    geometry: Geometry,
    tree: Tree,
    is_seen: Vec<bool>,
    needs: Vec<u16>,
    touched: u64,
    useful_at: Instant,
    gap: Duration,
    reported_at: Instant,
    bytes_since_report: usize,
    /// The pause between reports that bring nothing.
    pause: Duration,
    outcome: Outcome,
}

/// Runs some trucks on this thread, until each has its payload and the revocation or has given up.
pub fn run(errands: &[Errand]) -> Vec<Outcome> {
    let (mut trucks, mut buffer) = (Vec::from_iter(errands.iter().map(Fetcher::new)), vec![0; 65_536]);
    let epoll = epoll::create(CreateFlags::CLOEXEC).unwrap();
    for (place, truck) in (0..).zip(&trucks) {
        epoll::add(&epoll, &truck.socket, EventData::new_u64(place), EventFlags::IN).unwrap();
    }
    let is_waiting = |truck: &Fetcher| truck.outcome.done_at.and(truck.outcome.revoked_at).is_none();
    while trucks.iter().any(is_waiting) && Instant::now() < errands[0].gives_up_at {
        let (mut events, wait) = ([MaybeUninit::uninit(); 16], Duration::from_millis(1).try_into().unwrap());
        let Ok((events, _)) = epoll::wait(&epoll, &mut events, Some(&wait)) else { continue };
        events.iter().for_each(|event| trucks[event.data.u64() as usize].receive(&mut buffer));
        let now = Instant::now();
        trucks.iter_mut().for_each(|truck| truck.wake(now));
    }
    trucks.into_iter().map(|truck| truck.outcome).collect()
}

impl Fetcher {
    fn new(errand: &Errand) -> Self {
        let socket = UdpSocket::bind((Ipv4Addr::from_bits(0x7F02_0001 + errand.number as u32), 0)).unwrap();
        socket.connect(errand.gateway).unwrap();
        rustix::net::sockopt::set_socket_recv_buffer_size(&socket, 2_000_000).unwrap();
        let (now, geometry) = (Instant::now(), errand.spec.geometry());
        Self {
            errand: *errand,
            state: UdpSocketState::new((&socket).into()).unwrap(),
            socket,
            rng: fastrand::Rng::with_seed(errand.number as u64),
            delayed: VecDeque::new(),
            received_bytes: 0,
            opened_at: now,
            theirs: None,
            advert: Advert::default(),
            synopsis: Synopsis::default(),
            geometry,
            tree: Tree::new(&errand.spec),
            is_seen: vec![false; geometry.leaves() as usize],
            needs: vec![geometry.block_symbols as u16; geometry.blocks as usize],
            touched: 0,
            useful_at: errand.starts_at,
            gap: Duration::ZERO,
            reported_at: now - LONGEST_PAUSE,
            bytes_since_report: 0,
            pause: Duration::ZERO,
            outcome: Outcome::default(),
        }
    }

    fn receive(&mut self, buffer: &mut [u8]) {
        let mut meta = [RecvMeta::default()];
        while self.state.recv((&self.socket).into(), &mut [IoSliceMut::new(buffer)], &mut meta).is_ok() {
            let now = Instant::now();
            for frame in buffer[..meta[0].len].chunks(meta[0].stride) {
                self.outcome.sent_bytes += (frame.len() + HEADER_BYTES) as u64;
                if self.rng.f64() >= self.errand.loss {
                    self.hear(now, frame);
                }
            }
            self.wake(now);
        }
    }

    fn hear(&mut self, now: Instant, frame: &[u8]) {
        let frame = { SEAL }.open(frame).unwrap_or(frame);
        match Control::parse(frame) {
            Some(Control::Challenge(cookie)) => return self.send(now, Control::Echo(cookie).to_frame()),
            Some(Control::Poll { id, .. }) => {
                return self.send(now, Control::Report { id, received_bytes: self.received_bytes }.to_frame());
            }
            Some(_) => return,
            None => self.received_bytes += (frame.len() + HEADER_BYTES) as u32,
        }
        for part in wire::parts(frame) {
            let is_news = |head: Head<'_>| head.kind == Kind::Release && head.version > self.errand.known;
            match part {
                Part::PeerState(state) => self.theirs = Some((state, now)),
                Part::Advert(advert) if self.advert == Advert::default() || self.outcome.revoked_at.is_some() => {
                    self.advert = Advert { inventory: None, ..advert };
                    self.synopsis = self.theirs.map(|(theirs, _)| theirs.synopsis).unwrap_or_default();
                }
                Part::Advert(advert) => self.advert.heartbeat = advert.heartbeat,
                Part::Head(head) if Head::parse(head).is_ok_and(is_news) => {
                    _ = self.outcome.revoked_at.get_or_insert(now)
                }
                Part::Branch { tag, branch } if tag == self.errand.spec.id.tag() => self.take(now, &branch),
                _ => {}
            }
        }
    }

    fn take(&mut self, now: Instant, branch: &Branch<'_>) {
        match self.tree.verify(branch) {
            Ok(()) if branch.has_symbols => {}
            Ok(()) | Err(ProofError::Unanchored) => return,
            Err(error) => panic!("the gateway sent symbols that are {error:?}"),
        }
        let geometry = self.geometry;
        for leaf in branch.span.at(0) {
            let need = &mut self.needs[geometry.block_of(leaf) as usize];
            if !std::mem::replace(&mut self.is_seen[leaf as usize], true) && *need > 0 {
                *need -= 1;
                self.touched |= 1 << ((leaf % geometry.block_leaves()) >> (geometry.block_height - 6));
                self.outcome.useful_bytes += geometry.symbol_size as u64;
                self.bytes_since_report += geometry.symbol_size;
            }
        }
        (self.gap, self.useful_at, self.pause) = ((7 * self.gap + (now - self.useful_at)) / 8, now, Duration::ZERO);
        if self.needs.iter().all(|need| *need == 0) && self.outcome.done_at.is_none() {
            self.outcome.done_at = Some(now);
            self.report(now);
        }
    }

    fn wake(&mut self, now: Instant) {
        let stall = (self.errand.round_trip * 3 / 2).max(LEAST_STALL).max(4 * self.gap).max(self.pause);
        let has_stalled = self.outcome.done_at.is_none() && now >= self.useful_at.max(self.reported_at) + stall;
        if has_stalled || self.bytes_since_report > REQUEST_BYTES / 4 || now >= self.reported_at + LONGEST_PAUSE {
            self.pause = if has_stalled { 2 * stall } else { self.pause };
            self.report(now);
        }
        while let Some((_, frame)) = self.delayed.pop_front_if(|(at, _)| *at <= now) {
            let _ = self.socket.send(&frame);
        }
    }

    fn report(&mut self, now: Instant) {
        let (mut frame, micros) = (Vec::new(), |since: Instant| (now - since).as_micros() as u64);
        let state = PeerState {
            stamp: micros(self.opened_at),
            echo: self.theirs.map(|(theirs, at)| theirs.stamp + micros(at)),
            wants_reply: self.bytes_since_report == 0,
            rate_bps: 10_000_000_000,
            mtu: 1_400,
            synopsis: self.synopsis,
        };
        state.write(&mut frame);
        self.advert.write(&mut frame);
        if let Some(first) = self.needs.iter().position(|need| *need > 0).filter(|_| now >= self.errand.starts_at) {
            let needs = self.needs[first..].iter().map(|need| need + u16::from(*need > 0));
            let within = needs.scan(0, |bytes, need| {
                *bytes += usize::from(need) * self.geometry.symbol_size;
                (*bytes <= REQUEST_BYTES).then_some(need)
            });
            let request = Request {
                tag: self.errand.spec.id.tag(),
                priority: Priority::Taken,
                first_block: first as u32,
                needs: within.collect(),
                touched: self.touched.to_le_bytes(),
                ..Request::default()
            };
            request.write(&mut frame);
        }
        (self.reported_at, self.bytes_since_report) = (now, 0);
        self.send(now, frame);
    }

    fn send(&mut self, now: Instant, frame: Vec<u8>) {
        if self.rng.f64() >= self.errand.loss {
            self.delayed.push_back((now + self.errand.round_trip, SEAL.sealed(&frame)));
        }
    }
}
