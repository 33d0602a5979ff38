//! Thousands of trucks in this process, each a real node with a store in memory and a UDP socket of its own.

use std::collections::{BTreeMap, BTreeSet};
use std::mem::MaybeUninit;
use std::net::{Ipv4Addr, SocketAddr, UdpSocket};
use std::sync::{Arc, Mutex, Weak};
use std::time::{Duration, Instant};

use driftcast::daemon::Clock;
use driftcast::link::control::Control;
use driftcast_core::node::{Config, Event, Job, JobKind, LinkConfig, LinkId, LinkKind, Node, Path};
use driftcast_core::statement::Trust;
use driftcast_core::{Now, Uptime, sha256};
use driftcast_store::{FakeDisk, Paths, Store};
use rustix::event::epoll::{self, CreateFlags, EventData, EventFlags};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

use crate::support::{Fleet, wait_until};

const TRUCKS_PER_THREAD: usize = 500;
/// Longer than a gateway's gap between two challenges to one address.
const KNOCK_US: u64 = 1_000_000;
const KEEPALIVE_US: u64 = 50_000_000;

/// For each bundle's hash, how many trucks have activated it, and the last of those activations.
type Activations = Mutex<BTreeMap<[u8; 32], (usize, Activation)>>;

#[derive(Clone, Copy)]
pub struct Activation {
    pub at: Instant,
    /// The size of the signed release.
    pub release_bytes: usize,
}

/// It stops when dropped.
pub struct Crowd {
    trucks: usize,
    activations: Arc<Activations>,
}

struct Truck {
    socket: UdpSocket,
    node: Node,
    store: Store,
    disk: Arc<FakeDisk>,
    /// Opened once the gateway has answered.
    link: Option<LinkId>,
    received_bytes: u32,
    poll_at: Uptime,
    alarm: Uptime,
    /// Work that only prepares it to serve others. A real truck has a processor of its own for that, so here it waits
    /// until the thread is idle.
    chores: Vec<Job>,
}

impl Crowd {
    pub fn start(fleet: &Fleet, trucks: usize, gateway: SocketAddr) -> Self {
        let most = getrlimit(Resource::Nofile).maximum;
        setrlimit(Resource::Nofile, Rlimit { current: most, maximum: most }).unwrap();
        let (trust, activations) = (driftcast::files::read_trust(&fleet.trust()).unwrap(), Arc::default());
        for first in (0..trucks).step_by(TRUCKS_PER_THREAD) {
            let (trust, wanted) = (trust.clone(), Arc::downgrade(&activations));
            let numbers = first..trucks.min(first + TRUCKS_PER_THREAD);
            std::thread::spawn(move || {
                drive(numbers.map(|number| Truck::new(number, &trust, gateway)).collect(), &wanted)
            });
        }
        Self { trucks, activations }
    }

    /// Waits until every truck has had exactly these bytes active, and returns the last one's activation.
    pub fn wait_for(&self, bundle: &[u8]) -> Activation {
        let so_far = || self.activations.lock().unwrap().get(&sha256(bundle)).copied();
        wait_until("every truck has the bundle", || so_far().is_some_and(|(trucks, _)| trucks == self.trucks));
        so_far().unwrap().1
    }
}

impl Truck {
    fn new(number: usize, trust: &Trust, gateway: SocketAddr) -> Self {
        let socket = UdpSocket::bind((Ipv4Addr::from_bits(0x7F01_0001 + number as u32), 0)).unwrap();
        socket.connect(gateway).unwrap();
        socket.set_nonblocking(true).unwrap();
        let (disk, mut clock) = (Arc::new(FakeDisk::new(0)), Clock::default());
        Store::enrol(&*disk, &Paths::beside("/data"), trust).unwrap();
        let (store, recovered) = Store::open(disk.clone(), &Paths::beside("/data"), trust, u64::MAX).unwrap();
        let node = Node::restore(Config::default(), recovered, number as u64, clock.now());
        let (link, received_bytes, poll_at, alarm, chores) = Default::default();
        Self { socket, node, store, disk, link, received_bytes, poll_at, alarm, chores }
    }

    fn hear(&mut self, now: Now, frame: &[u8]) {
        let answer = match Control::parse(frame) {
            Some(Control::Challenge(cookie)) => Control::Echo(cookie),
            Some(Control::Poll { id, .. }) => Control::Report { id, received_bytes: self.received_bytes },
            control => {
                let link = *self.link.get_or_insert_with(|| {
                    let config =
                        LinkConfig { kind: LinkKind::Wire, rate_bps: 10_000_000, mtu: 1_400, frame_overhead: 28 };
                    let link = self.node.add_link(now, config);
                    self.node.measure(link, Path { round_trip_us: Some(50_000), ..Path::default() });
                    link
                });
                if control.is_some() {
                    self.poll_at = now.uptime + KEEPALIVE_US;
                } else {
                    self.received_bytes += frame.len() as u32 + 28;
                    self.node.receive(now, link, frame);
                }
                return;
            }
        };
        let _ = self.socket.send(&answer.to_frame());
    }

    /// Returns when it next has something to do.
    fn turn(&mut self, now: Now, frame: &mut Vec<u8>, activations: &Activations) -> Uptime {
        frame.resize(2_000, 0);
        while let Ok(len) = self.socket.recv(frame) {
            self.hear(now, &frame[..len]);
        }
        if self.poll_at <= now.uptime {
            self.poll_at = now.uptime + KNOCK_US;
            let _ = self.socket.send(&Control::Poll { id: 0, padded_to: 0 }.to_frame());
        }
        self.node.wake(now);
        while let Some(job) = self.node.poll_job() {
            match job.kind() {
                JobKind::Index | JobKind::Recompress => self.chores.push(job),
                _ => self.node.finish(now, job.run(&self.store)),
            }
        }
        while let Some(event) = self.node.poll_event() {
            if let Event::Activated { class, .. } = event {
                let active = self.disk.peek(&Paths::beside("/data").active(&class)).unwrap();
                let release = self.node.newest_releases().find(|release| release.class == class).unwrap();
                let last = Activation { at: Instant::now(), release_bytes: release.statement().to_bytes().len() };
                let mut activations = activations.lock().unwrap();
                let entry = activations.entry(sha256(&active)).or_insert((0, last));
                *entry = (entry.0 + 1, last);
            }
        }
        while self.link.is_some_and(|link| self.node.poll_frame(now, link, frame).is_some()) {
            let _ = self.socket.send(frame);
        }
        self.link
            .and_then(|link| self.node.send_at(link))
            .into_iter()
            .fold(self.node.wake_at().min(self.poll_at), Uptime::min)
    }
}

fn drive(mut trucks: Vec<Truck>, wanted: &Weak<Activations>) {
    let (epoll, mut clock, mut frame) = (epoll::create(CreateFlags::CLOEXEC).unwrap(), Clock::default(), Vec::new());
    for (index, truck) in trucks.iter().enumerate() {
        epoll::add(&epoll, &truck.socket, EventData::new_u64(index as u64), EventFlags::IN).unwrap();
    }
    let mut alarms: BTreeSet<_> = (0..trucks.len()).map(|index| (Uptime(0), index)).collect();
    while let Some(activations) = wanted.upgrade() {
        let (mut events, wait) = ([MaybeUninit::uninit(); 256], Duration::from_millis(1).try_into().unwrap());
        let Ok((events, _)) = epoll::wait(&epoll, &mut events, Some(&wait)) else { continue };
        let due = alarms.range(..(clock.now().uptime, 0)).map(|&(_, index)| index).take(256);
        let mut turns: Vec<_> = events.iter().map(|event| event.data.u64() as usize).chain(due).collect();
        if turns.is_empty()
            && let Some((index, job)) = (0..).zip(&mut trucks).find_map(|(index, it)| Some((index, it.chores.pop()?)))
        {
            let truck = &mut trucks[index];
            truck.node.finish(clock.now(), job.run(&truck.store));
            turns.push(index);
        }
        for index in turns {
            let truck = &mut trucks[index];
            alarms.remove(&(truck.alarm, index));
            truck.alarm = truck.turn(clock.now(), &mut frame, &activations);
            alarms.insert((truck.alarm, index));
        }
    }
}
