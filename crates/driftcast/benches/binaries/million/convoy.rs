//! One thread's light trucks. Each has a loopback address of its own, and they share a few sockets.

use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use driftcast::daemon::Clock;
use driftcast_core::Uptime;
use driftcast_core::wire::Part;

use super::census;
use super::light::{NEVER, Truck, Turn};
use super::load::{ARRIVAL_US, FIRST_HOST, Roster};
use super::path::{Path, Wheel};
use super::port::Port;
use super::tally::Bundle;
use super::witness::{Number, Witness};
use crate::support::crowd::{Board, Watch};

/// Together their buffers hold some 30,000 pushes.
const PORTS: usize = 8;
/// The most events that are served before the sockets are looked at again.
const EVENTS_A_TURN: usize = 512;

/// The addresses of some trucks, and the sockets that they share.
#[derive(Clone)]
pub struct Lane {
    pub hosts: Range<u32>,
    pub ports: Arc<[Port; PORTS]>,
}

impl Lane {
    pub fn new(hosts: Range<u32>) -> Self {
        Self { hosts, ports: Arc::new([(); PORTS].map(|()| Port::open())) }
    }

    pub fn send(&self, number: usize, to: SocketAddr, frame: &[u8]) {
        self.ports[number % PORTS].send(Ipv4Addr::from_bits(self.hosts.start + number as u32), to, frame);
    }
}

/// What happens to a truck. Most have the number of a gateway.
enum Event {
    Alarm(Uptime),
    Frame(usize, Vec<u8>),
    /// A frame of so many bytes, with these leaves of a payload. Its bytes have been checked, and need not be kept.
    Symbols(usize, Number, Range<u32>, usize),
    /// A datagram of the truck's reaches the gateway.
    Sent(usize, Vec<u8>),
}

pub struct Convoy {
    lane: Lane,
    gateways: Vec<SocketAddr>,
    path: Arc<Path>,
    roster: Arc<Roster>,
    /// How many of the roster's waves have been started.
    waves: usize,
    /// Each with the time of its earliest alarm.
    trucks: Vec<(Truck, Uptime)>,
    events: Wheel<(usize, Event)>,
    witness: Witness,
    watch: Watch,
    clock: Clock,
    room: Vec<u8>,
    arrivals: Vec<(u32, Bundle)>,
    useful_bytes: u64,
    wrong: u64,
}

impl Convoy {
    /// Every truck starts in the `witness`'s state.
    pub fn new(
        lane: Lane,
        gateways: &[SocketAddr],
        path: Arc<Path>,
        roster: Arc<Roster>,
        witness: (Witness, Number),
    ) -> Self {
        let ((witness, state), mut clock, watch) = (witness, Clock::default(), Watch::new());
        let trucks =
            lane.hosts.clone().map(|host| (Truck::new(state, roster.picks(host - FIRST_HOST)), NEVER)).collect();
        lane.ports.iter().enumerate().for_each(|(place, port)| watch.add(&port.socket, place));
        let (gateways, room, events) = (gateways.to_vec(), Port::room(), Wheel::new(clock.now().uptime));
        let (waves, arrivals, useful_bytes, wrong) = Default::default();
        Self {
            lane,
            gateways,
            path,
            roster,
            waves,
            trucks,
            events,
            witness,
            watch,
            clock,
            room,
            arrivals,
            useful_bytes,
            wrong,
        }
    }

    /// Returns whether it has caught up.
    pub fn turn(&mut self, board: &Board) -> bool {
        if self.waves < self.roster.waves.load(Relaxed) {
            self.start_wave();
        }
        let straggler = FIRST_HOST + self.witness.tally.straggler.load(Relaxed);
        if self.lane.hosts.contains(&straggler) {
            let (truck, alarm) = &self.trucks[(straggler - self.lane.hosts.start) as usize];
            println!("    a straggler: {truck}; acts in {} s", alarm.since(self.clock.now().uptime) / 1_000_000);
            self.witness.tally.straggler.store(0, Relaxed);
        }
        let (mut has_emptied, mut counts) = (true, census::Counts::default());
        for place in self.watch.readable() {
            has_emptied &= self.receive(place);
        }
        let (now, mut served, mut lag_us) = (self.clock.now().uptime, 0, 0);
        while served < EVENTS_A_TURN
            && let Some(((number, event), late_us)) = self.events.take(now)
        {
            (served, lag_us) = (served + 1, lag_us.max(late_us));
            match &event {
                Event::Alarm(_) => {}
                Event::Sent(_, frame) => counts[census::going_up(frame)] += 1,
                Event::Frame(_, frame) => counts[census::going_down(frame)] += 1,
                Event::Symbols(..) => counts[census::SYMBOLS] += 1,
            }
            self.serve(now, number, event);
        }
        if served > 0 {
            let tally = &self.witness.tally;
            tally.note(self.arrivals.drain(..));
            tally.useful_bytes.fetch_add(std::mem::take(&mut self.useful_bytes), Relaxed);
            board.wrong.fetch_add(std::mem::take(&mut self.wrong), Relaxed);
            self.path.censuses[0].add(counts);
            board.longest_lag_us.fetch_max(lag_us, Relaxed);
        }
        has_emptied && served < EVENTS_A_TURN
    }

    fn start_wave(&mut self) {
        let now = self.clock.now().uptime;
        for (number, host) in self.lane.hosts.clone().enumerate() {
            if self.roster.wave_of(host - FIRST_HOST) == self.waves {
                let peers = self.roster.peers_of(host - FIRST_HOST);
                self.trucks[number].0.start(&peers, self.gateways.len(), now + fastrand::u64(..ARRIVAL_US));
                self.set_alarm(number);
            }
        }
        self.waves += 1;
    }

    /// Puts one batch from a port on its way to the trucks. Returns whether that emptied the socket.
    fn receive(&mut self, place: usize) -> bool {
        let now = self.clock.now().uptime;
        self.lane.ports[place].receive_runs(&mut self.room, |meta, datagrams| {
            let Some(IpAddr::V4(host)) = meta.dst_ip else { panic!("a datagram has no destination") };
            let gateway = self.gateways.iter().position(|it| *it == meta.addr).expect("a gateway sent it");
            let Some(left_at) = self.path.leave(now, gateway, datagrams.len(), meta.len) else { return };
            for (datagram, at) in datagrams.filter_map(|it| Some((it, self.path.cross(left_at, host.to_bits())?))) {
                let symbols = match driftcast_core::wire::parts(datagram).find(|part| !matches!(part, Part::Skipped)) {
                    Some(Part::Branch { tag, branch }) if branch.has_symbols => {
                        let payload = self.witness.judge_branch(tag, &branch);
                        payload.map(|payload| Event::Symbols(gateway, payload, branch.span.at(0), datagram.len()))
                    }
                    _ => None,
                };
                let event = symbols.unwrap_or_else(|| Event::Frame(gateway, datagram.to_vec()));
                self.events.add(at, ((host.to_bits() - self.lane.hosts.start) as usize, event));
            }
        })
    }

    fn serve(&mut self, now: Uptime, number: usize, event: Event) {
        let ((truck, alarm), host) = (&mut self.trucks[number], self.lane.hosts.start + number as u32);
        let send = &mut |gateway: usize, frame: Vec<u8>| {
            if let Some(at) = self.path.cross(now, host) {
                self.events.add(at, (number, Event::Sent(gateway, frame)));
            }
        };
        let arrived = &mut |bundle| self.arrivals.push((host - FIRST_HOST, bundle));
        let (witness, useful_bytes, wrong) = (&mut self.witness, &mut self.useful_bytes, &mut self.wrong);
        let mut turn = Turn { now, witness, send, arrived, useful_bytes, wrong };
        match event {
            Event::Sent(gateway, frame) => return self.lane.send(number, self.gateways[gateway], &frame),
            Event::Alarm(at) if at != *alarm => return,
            Event::Alarm(_) => {
                *alarm = NEVER;
                truck.wake(&mut turn);
            }
            Event::Frame(gateway, frame) => truck.hear(&mut turn, gateway, &frame),
            Event::Symbols(gateway, payload, leaves, bytes) => {
                truck.hear_symbols(&mut turn, gateway, payload, leaves, bytes);
            }
        }
        self.set_alarm(number);
    }

    /// An alarm that is due comes after the frames that have arrived already, as in a daemon's turn.
    fn set_alarm(&mut self, number: usize) {
        let (truck, alarm) = &mut self.trucks[number];
        if truck.wake_at() < *alarm {
            *alarm = truck.wake_at();
            self.events.add(*alarm, (number, Event::Alarm(*alarm)));
        }
    }
}
