//! One thread's light trucks. They shake hands, seal, acknowledge pushes and draw as real ones do, with the node's own
//! [`Drawer`], and decode nothing. The thread adds the loss and the round trips.

use std::cmp::Reverse;
use std::collections::{BinaryHeap, VecDeque};
use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::ops::Range;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use driftcast::daemon::Clock;
use driftcast::link::control::{self, Control, Terms, Token};
use driftcast::link::seal::Seal;
use driftcast_core::Uptime;
use driftcast_core::draw::{Checklist, Drawer, Want};
use driftcast_core::payload::PayloadSpec;
use driftcast_core::wire::{self, Part};

use super::stages::{Origin, Stage, Verified, WIRE};
use crate::million::port::Port;
use crate::support::crowd::Watch;

const PORTS: usize = 8;
const NEVER: Uptime = Uptime(u64::MAX);
const KEEPALIVE_US: u64 = 50_000_000;
const RETRY_US: u64 = 2_000_000;
/// The trucks come in at this pace on each thread, so that their arrival is over before anything is measured.
const ARRIVAL_GAP_US: u64 = 300;
const ALARMS_A_TURN: usize = 256;

/// What the load does to frames, and how trucks begin to draw.
#[derive(Clone)]
pub struct Weather {
    pub loss: f64,
    pub round_trip_ms: Range<u64>,
    /// If it is present, so many trucks of each thread draw at a time, and all go on taking turns.
    pub at_once: Option<usize>,
}

#[derive(Default)]
pub struct Score {
    pub admitted: AtomicU64,
    pub announced: AtomicU64,
    pub finished: AtomicU64,
    pub useful_bytes: AtomicU64,
    /// All that the gateway has sent, with headers.
    pub sent_bytes: AtomicU64,
    pub wrong: AtomicU64,
    pub asks: AtomicU64,
    pub waits: AtomicU64,
    pub longest_lag_us: AtomicU64,
    /// Trucks that take turns begin when this is set.
    pub has_begun: AtomicBool,
    /// When each truck came to have another list, and its hash.
    pub lists: Mutex<Vec<(Instant, [u8; 32])>>,
}

struct Truck {
    stage: Arc<Stage>,
    seal: Seal,
    round_trip_us: u64,
    is_admitted: bool,
    polls: u32,
    poll_at: Uptime,
    alarm: Uptime,
    push: (Token, Vec<Option<Vec<u8>>>),
    fetch: Option<Box<(Drawer, Checklist)>>,
}

pub struct Convoy {
    first_host: u32,
    gateway: SocketAddr,
    ports: Arc<[Port; PORTS]>,
    trucks: Vec<Truck>,
    alarms: BinaryHeap<Reverse<(Uptime, usize)>>,
    /// Frames that are on their way up. They take the whole round trip.
    delayed: BinaryHeap<Reverse<(Uptime, usize, Vec<u8>)>>,
    /// The trucks that wait for their turn to draw, and how many are drawing.
    turns: (VecDeque<usize>, usize),
    bulk: Option<(PayloadSpec, Verified)>,
    origin: Arc<Origin>,
    weather: Weather,
    score: Arc<Score>,
    useful_bytes: u64,
    watch: Watch,
    clock: Clock,
    room: Vec<u8>,
}

impl Convoy {
    pub fn new(
        hosts: Range<u32>,
        gateway: SocketAddr,
        origin: Arc<Origin>,
        weather: Weather,
        score: Arc<Score>,
    ) -> Self {
        let (ports, watch, mut clock) = (Arc::new([(); PORTS].map(|()| Port::open())), Watch::new(), Clock::default());
        ports.iter().enumerate().for_each(|(place, port)| watch.add(&port.socket, place));
        let (stage, now) = (origin.stage(Vec::new()), clock.now().uptime);
        let truck = |number| Truck {
            stage: stage.clone(),
            seal: Seal::Taken([0xA1, 2, 3, 4]),
            round_trip_us: 1_000 * fastrand::u64(weather.round_trip_ms.start..=weather.round_trip_ms.end),
            is_admitted: false,
            polls: 0,
            poll_at: now + number * ARRIVAL_GAP_US,
            alarm: now + number * ARRIVAL_GAP_US,
            push: Default::default(),
            fetch: None,
        };
        let trucks = Vec::from_iter((0..hosts.len() as u64).map(truck));
        let alarms = trucks.iter().zip(0..).map(|(truck, number)| Reverse((truck.alarm, number))).collect();
        let (delayed, turns, bulk, useful_bytes) = Default::default();
        let (first_host, room) = (hosts.start, Port::room());
        Self {
            first_host,
            gateway,
            ports,
            trucks,
            alarms,
            delayed,
            turns,
            bulk,
            origin,
            weather,
            score,
            useful_bytes,
            watch,
            clock,
            room,
        }
    }

    /// Returns whether it has caught up.
    pub fn turn(&mut self) -> bool {
        let (started, ports, mut room) = (Instant::now(), self.ports.clone(), std::mem::take(&mut self.room));
        let (readable, mut has_emptied, mut sent_bytes) = (self.watch.readable(), true, 0);
        for &place in &readable {
            let now = self.clock.now().uptime;
            has_emptied &= ports[place].receive(&mut room, |meta, frame| {
                let Some(IpAddr::V4(host)) = meta.dst_ip else { panic!("a datagram has no destination") };
                sent_bytes += (frame.len() + WIRE.frame_overhead) as u64;
                if fastrand::f64() >= self.weather.loss {
                    self.hear(now, (host.to_bits() - self.first_host) as usize, frame);
                }
            });
        }
        self.room = room;
        self.score.sent_bytes.fetch_add(sent_bytes, Relaxed);
        let now = self.clock.now().uptime;
        while self.weather.at_once > Some(self.turns.1)
            && self.score.has_begun.load(Relaxed)
            && let Some(number) = self.turns.0.pop_front()
        {
            self.turns.1 += 1;
            self.begin(now, number);
        }
        let mut alarms = 0;
        while alarms < ALARMS_A_TURN && self.alarms.peek().is_some_and(|it| it.0.0 <= now) {
            let Reverse((at, number)) = self.alarms.pop().unwrap();
            if self.trucks[number].alarm == at {
                self.trucks[number].alarm = NEVER;
                self.wake(now, number);
                alarms += 1;
            }
        }
        while self.delayed.peek().is_some_and(|it| it.0.0 <= now) {
            let Reverse((_, number, datagram)) = self.delayed.pop().unwrap();
            let host = Ipv4Addr::from_bits(self.first_host + number as u32);
            self.ports[number % PORTS].send(host, self.gateway, &datagram);
        }
        self.score.useful_bytes.fetch_add(std::mem::take(&mut self.useful_bytes), Relaxed);
        self.watch.note_lag(started, has_emptied, &self.score.longest_lag_us);
        has_emptied && alarms == 0
    }

    fn send(&mut self, now: Uptime, number: usize, frame: &[u8]) {
        let truck = &self.trucks[number];
        if fastrand::f64() >= self.weather.loss {
            self.delayed.push(Reverse((now + truck.round_trip_us, number, truck.seal.sealed(frame))));
        }
    }

    fn begin(&mut self, now: Uptime, number: usize) {
        let truck = &mut self.trucks[number];
        let spec = truck.stage.bulk.unwrap();
        let (geometry, mut drawer) = (spec.geometry(), Drawer::new(now, WIRE, Some(truck.round_trip_us.max(1_000))));
        drawer.stir(false);
        truck.fetch = Some((drawer, Checklist::new(geometry, geometry.block_symbols)).into());
        self.bulk.get_or_insert_with(|| (spec, Verified::new(&spec)));
        self.set_alarm(number);
    }

    fn wake(&mut self, now: Uptime, number: usize) {
        if self.trucks[number].poll_at <= now {
            self.poll(now, number);
        }
        let mut frame = Vec::new();
        if let Some(((drawer, checklist), (spec, _))) = self.trucks[number].fetch.as_deref_mut().zip(self.bulk.as_ref())
        {
            let want = Want {
                tag: spec.id.tag(),
                lack: checklist,
                is_urgent: false,
                most_bytes: u64::MAX,
                elsewhere: Vec::new(),
            };
            drawer.poll(now, &[want], &mut frame);
        }
        if !frame.is_empty() {
            self.score.asks.fetch_add(1, Relaxed);
            self.send(now, number, &frame);
        }
        self.set_alarm(number);
    }

    fn set_alarm(&mut self, number: usize) {
        let truck = &mut self.trucks[number];
        let at = truck.fetch.iter().filter_map(|fetch| fetch.0.poll_at()).fold(truck.poll_at, Uptime::min);
        if at < truck.alarm {
            truck.alarm = at;
            self.alarms.push(Reverse((at, number)));
        }
    }

    fn poll(&mut self, now: Uptime, number: usize) {
        let truck = &mut self.trucks[number];
        (truck.polls, truck.poll_at) = (truck.polls + 1, now + RETRY_US);
        let (id, digest) = (truck.seal.keepalive_id(truck.polls).unwrap(), truck.stage.digest);
        let terms = Terms { pause_us: KEEPALIVE_US, is_quiet: false, is_metered: false, digest, heartbeat_after: None };
        self.send(now, number, &Control::Keepalive { id, terms }.to_frame());
    }

    fn hear(&mut self, now: Uptime, number: usize, datagram: &[u8]) {
        let truck = &mut self.trucks[number];
        let frame = truck.seal.open(datagram).unwrap_or(datagram);
        match Control::parse(frame) {
            None => wire::parts(frame).for_each(|part| self.hear_part(now, number, &part)),
            Some(Control::Challenge(cookie)) => {
                let echo = truck.seal.echo(cookie, true).unwrap();
                self.send(now, number, &echo.to_frame());
                self.poll(now + 1, number);
            }
            Some(Control::Reply { id, .. }) => {
                truck.seal.hear_answer(id, None);
                let is_new = !std::mem::replace(&mut truck.is_admitted, true);
                // A real fleet that started together takes hours to drift apart. This one does so at once.
                truck.poll_at = now + if is_new { fastrand::u64(..KEEPALIVE_US) } else { KEEPALIVE_US };
                self.score.admitted.fetch_add(is_new.into(), Relaxed);
            }
            Some(Control::Push { token, index, count }) => {
                if truck.push.0 != token || truck.push.1.len() != usize::from(count) {
                    truck.push = (token, vec![None; count.into()]);
                }
                truck.push.1[usize::from(index)] = Some(frame[control::PUSH_BYTES..].to_vec());
                if truck.push.1.iter().all(Option::is_some) {
                    let frames = std::mem::take(&mut truck.push.1).into_iter().flatten().collect();
                    self.take_push(now, number, token, frames);
                }
            }
            Some(_) => {}
        }
        self.set_alarm(number);
    }

    fn take_push(&mut self, now: Uptime, number: usize, token: Token, frames: Vec<Vec<u8>>) {
        let truck = &mut self.trucks[number];
        let stage = self.origin.stage_after(&truck.stage, frames);
        let (has_list, has_bulk) = (stage.list != truck.stage.list, stage.bulk != truck.stage.bulk);
        if has_list {
            let at = Instant::now() + Duration::from_micros(truck.round_trip_us / 2);
            self.score.lists.lock().unwrap().push((at, stage.list));
        }
        // A repeat changes nothing, and must not make another history.
        if has_list || stage.digest != truck.stage.digest {
            truck.stage = stage;
        }
        let digest = truck.stage.digest;
        self.send(now, number, &Control::Ack { token, digest }.to_frame());
        self.score.announced.fetch_add(has_bulk.into(), Relaxed);
        match self.weather.at_once {
            Some(_) if has_bulk => self.turns.0.push_back(number),
            None if has_bulk => self.begin(now, number),
            _ => {}
        }
    }

    fn hear_part(&mut self, now: Uptime, number: usize, part: &Part<'_>) {
        let truck = &mut self.trucks[number];
        let Some(((drawer, checklist), (spec, verified))) = truck.fetch.as_deref_mut().zip(self.bulk.as_mut()) else {
            return;
        };
        match part {
            Part::Draw(draw) => {
                self.score.waits.fetch_add(1, Relaxed);
                drawer.hear(now, draw);
            }
            Part::Branch { tag, branch } if *tag == spec.id.tag() && verified.has(branch) => {
                self.useful_bytes += u64::from(checklist.note(branch.span.at(0))) * u64::from(spec.symbol_size);
                drawer.hear_symbols(now, *tag, branch.span.at(0));
            }
            // Its proof ends at a node that lost frames would have brought.
            Part::Branch { branch, .. } if verified.is_unanchored(branch) => {}
            Part::Branch { .. } => _ = self.score.wrong.fetch_add(1, Relaxed),
            _ => {}
        }
        if checklist.is_done() {
            truck.fetch = None;
            self.score.finished.fetch_add(1, Relaxed);
            if self.weather.at_once.is_some() {
                self.turns.0.push_back(number);
                self.turns.1 -= 1;
            }
        }
    }
}
