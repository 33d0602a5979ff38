//! A carrier between one truck and its gateway: an address translator, a bottleneck and a delay.

use std::collections::VecDeque;
use std::net::{SocketAddr, UdpSocket};
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::SeqCst};
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use rustix::event::{PollFd, PollFlags, poll};
use socket2::SockRef;

use crate::support::address;

const HEADER_BYTES: u64 = 28;

/// The same in each direction.
#[derive(Clone, Copy, Debug)]
pub struct Shape {
    pub rate_bps: u64,
    pub round_trip: Duration,
    pub queue_bytes: u64,
    /// Larger frames vanish without a word.
    pub mtu: usize,
}

impl Shape {
    pub fn new(rate_bps: u64, round_trip_ms: u64, queue_bytes: u64) -> Self {
        Self { rate_bps, round_trip: Duration::from_millis(round_trip_ms), queue_bytes, mtu: usize::MAX }
    }
}

/// The truck names [`Road::at`] as its peer. It stops when dropped.
pub struct Road {
    pub at: SocketAddr,
    shared: Arc<Shared>,
}

#[derive(Default)]
struct Shared {
    billed_bytes: AtomicU64,
    dead_bytes: AtomicU64,
    must_rebind: AtomicBool,
}

/// One direction: when its bottleneck is next free, and the frames on their way.
struct Lane(Instant, VecDeque<(Instant, Vec<u8>)>);

impl Lane {
    fn enter(&mut self, shape: Shape, frame: &[u8]) {
        let airtime = |bytes: u64| Duration::from_secs_f64(bytes as f64 * 8.0 / shape.rate_bps as f64);
        let now = Instant::now();
        let leaves = self.0.max(now) + airtime(frame.len() as u64 + HEADER_BYTES);
        if frame.len() <= shape.mtu && leaves - now <= airtime(shape.queue_bytes) {
            self.0 = leaves;
            self.1.push_back((leaves + shape.round_trip / 2, frame.to_vec()));
        }
    }

    fn arrival(&mut self) -> Option<Vec<u8>> {
        self.1.pop_front_if(|(at, _)| *at <= Instant::now()).map(|(_, frame)| frame)
    }
}

impl Road {
    pub fn to(gateway: SocketAddr, shape: Shape) -> Self {
        let (at, shared) = (address(), Arc::<Shared>::default());
        let (inside, wanted) = (bind(at), Arc::downgrade(&shared));
        std::thread::spawn(move || carry(&inside, gateway, shape, &wanted));
        Self { at, shared }
    }

    /// The bytes that either end has sent, with headers, whether or not they arrived.
    pub fn billed_bytes(&self) -> u64 {
        self.shared.billed_bytes.load(SeqCst)
    }

    /// The bytes that the gateway has sent to ports that the truck no longer has.
    pub fn dead_bytes(&self) -> u64 {
        self.shared.dead_bytes.load(SeqCst)
    }

    /// Gives the truck a new port on the outside.
    pub fn rebind(&self) {
        self.shared.must_rebind.store(true, SeqCst);
    }
}

fn bind(at: SocketAddr) -> UdpSocket {
    let socket = UdpSocket::bind(at).unwrap();
    socket.set_nonblocking(true).unwrap();
    SockRef::from(&socket).set_recv_buffer_size(4_000_000).unwrap();
    socket
}

fn carry(inside: &UdpSocket, gateway: SocketAddr, shape: Shape, wanted: &Weak<Shared>) {
    let (mut outside, mut dead, mut truck, mut frame) = (bind(address()), Vec::new(), None, vec![0; 65_536]);
    let [mut up, mut down] = [(); 2].map(|()| Lane(Instant::now(), VecDeque::new()));
    while let Some(shared) = wanted.upgrade() {
        if shared.must_rebind.swap(false, SeqCst) {
            dead.push(std::mem::replace(&mut outside, bind(address())));
        }
        let next = [&up, &down].iter().filter_map(|lane| Some(lane.1.front()?.0)).min();
        let wait = next.map_or(Duration::MAX, |at| at - Instant::now()).min(Duration::from_millis(20));
        let _ = poll(
            &mut [inside, &outside].map(|socket| PollFd::new(socket, PollFlags::IN)),
            wait.try_into().ok().as_ref(),
        );
        for (socket, lane, is_inside) in [(inside, &mut up, true), (&outside, &mut down, false)] {
            while let Ok((len, from)) = socket.recv_from(&mut frame) {
                truck = if is_inside { Some(from) } else { truck };
                shared.billed_bytes.fetch_add(len as u64 + HEADER_BYTES, SeqCst);
                lane.enter(shape, &frame[..len]);
            }
        }
        while let Some(len) = dead.iter().find_map(|socket| socket.recv(&mut frame).ok()) {
            shared.dead_bytes.fetch_add(len as u64 + HEADER_BYTES, SeqCst);
        }
        while let Some(frame) = up.arrival() {
            let _ = outside.send_to(&frame, gateway);
        }
        while let Some((frame, truck)) = down.arrival().zip(truck) {
            let _ = inside.send_to(&frame, truck);
        }
    }
}
