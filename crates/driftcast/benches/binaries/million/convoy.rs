//! One thread's light trucks. Each has a loopback address of its own, and they share a few sockets.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Instant;

use driftcast::daemon::Clock;
use driftcast_core::{Now, Uptime};

use super::light::{Truck, Turn};
use super::port::Port;
use super::witness::Witness;
use crate::support::crowd::{Board, Goal, Watch};

/// Together their buffers hold some 30,000 pushes.
const PORTS: usize = 8;
/// The most trucks whose timers are served before the sockets are looked at again.
const ALARMS_A_TURN: usize = 256;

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

pub struct Convoy {
    lane: Lane,
    gateways: Vec<SocketAddr>,
    /// Each with the time of its earliest entry in `alarms`.
    trucks: Vec<(Truck, Uptime)>,
    alarms: BinaryHeap<Reverse<(Uptime, usize)>>,
    witness: Witness,
    watch: Watch,
    clock: Clock,
    room: Vec<u8>,
    goals: Vec<Goal>,
    sent: u64,
    wrong: u64,
}

impl Convoy {
    /// The trucks start evenly over `starts`.
    pub fn new(lane: Lane, gateways: &[SocketAddr], witness: Witness, starts: Range<Uptime>) -> Self {
        let start_at = || Uptime(fastrand::u64(starts.start.0..starts.end.0));
        let trucks: Vec<_> =
            lane.hosts.clone().map(|_| start_at()).map(|at| (Truck::new(gateways.len(), at), at)).collect();
        let alarms = trucks.iter().zip(0..).map(|((_, at), number)| Reverse((*at, number))).collect();
        let (watch, (clock, goals, sent, wrong)) = (Watch::new(), Default::default());
        lane.ports.iter().enumerate().for_each(|(place, port)| watch.add(&port.socket, place));
        let (gateways, room) = (gateways.to_vec(), Port::room());
        Self { lane, gateways, trucks, alarms, witness, watch, clock, room, goals, sent, wrong }
    }

    /// Returns whether it has caught up.
    pub fn turn(&mut self, board: &Board) -> bool {
        let (started, ports, mut room) = (Instant::now(), self.lane.ports.clone(), std::mem::take(&mut self.room));
        let (mut has_emptied, mut received) = (true, 0);
        for place in self.watch.readable() {
            let now = self.clock.now();
            has_emptied &= ports[place].receive(&mut room, |meta, frame| {
                let Some(IpAddr::V4(host)) = meta.dst_ip else { panic!("a datagram has no destination") };
                let gateway = self.gateways.iter().position(|it| *it == meta.addr).expect("a gateway sent it");
                received += 1;
                self.drive(now, (host.to_bits() - self.lane.hosts.start) as usize, Some((gateway, frame)));
            });
        }
        let now = self.clock.now();
        let is_due =
            |alarms: &BinaryHeap<Reverse<(Uptime, usize)>>| alarms.peek().is_some_and(|it| it.0.0 <= now.uptime);
        for _ in 0..ALARMS_A_TURN {
            let Some(Reverse((at, number))) = is_due(&self.alarms).then(|| self.alarms.pop()).flatten() else { break };
            if self.trucks[number].1 == at {
                self.trucks[number].1 = Uptime(u64::MAX);
                self.drive(now, number, None);
            }
        }
        self.room = room;
        board.note(self.goals.drain(..));
        board.received_frames.fetch_add(received, Relaxed);
        board.sent_frames.fetch_add(std::mem::take(&mut self.sent), Relaxed);
        board.wrong.fetch_add(std::mem::take(&mut self.wrong), Relaxed);
        self.watch.note_lag(started, has_emptied, &board.longest_lag_us);
        has_emptied && !is_due(&self.alarms)
    }

    fn drive(&mut self, now: Now, number: usize, heard: Option<(usize, &[u8])>) {
        let (truck, alarm) = &mut self.trucks[number];
        let send = &mut |gateway: usize, frame: &[u8]| {
            self.sent += 1;
            self.lane.send(number, self.gateways[gateway], frame);
        };
        let mut turn = Turn { now, witness: &mut self.witness, send, goals: &mut self.goals, wrong: &mut self.wrong };
        if let Some((gateway, frame)) = heard {
            truck.hear(&mut turn, gateway, frame);
        }
        truck.wake(&mut turn);
        if truck.wake_at() < *alarm {
            *alarm = truck.wake_at();
            self.alarms.push(Reverse((*alarm, number)));
        }
    }
}
