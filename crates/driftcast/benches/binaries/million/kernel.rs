//! What the kernel alone takes: threads on the gateway's cores that send each truck a datagram, and drop its answer.

use std::io::IoSlice;
use std::net::{IpAddr, Ipv4Addr, SocketAddrV4};
use std::time::Duration;

use rustix::net::{MMsgHdr, SendAncillaryBuffer, SendFlags, SocketAddrAny, sendmmsg};
use rustix::time::{ClockId, clock_gettime};

use super::convoy::Lane;
use super::load::{FIRST_HOST, LIGHT_THREADS, deal};
use super::port::Port;
use super::site::{self, Cores};
use crate::support::crowd::{Crew, Watch};

const PUSH: [u8; 600] = [0; 600];
const ANSWER: [u8; 12] = [0; 12];
const BATCH: usize = 32;
const ROUNDS: usize = 3;

/// Returns each round's microseconds of processor time for each truck. Nothing is repeated.
pub fn measure(cores: &Cores, trucks: usize) -> [f64; ROUNDS] {
    let (mut crew, mut targets) = (Crew::default(), Vec::new());
    for lane in deal(&mut { FIRST_HOST }, trucks, LIGHT_THREADS).into_iter().map(Lane::new) {
        let numbers = lane.ports.each_ref().map(|port| port.number());
        let hosts = lane.hosts.clone().map(Ipv4Addr::from_bits);
        targets.extend(hosts.zip(numbers.into_iter().cycle()).map(|(host, port)| SocketAddrV4::new(host, port)));
        let (watch, mut room) = (Watch::new(), Port::room());
        lane.ports.iter().enumerate().for_each(|(place, port)| watch.add(&port.socket, place));
        let turn = move || {
            let mut has_emptied = true;
            for port in watch.readable().into_iter().map(|place| &lane.ports[place]) {
                has_emptied &= port.receive(&mut room, |meta, _| {
                    if let Some(IpAddr::V4(host)) = meta.dst_ip {
                        port.send(host, meta.addr, &ANSWER);
                    }
                });
            }
            has_emptied
        };
        site::on(cores.beside_servers(1), || crew.hire("light", turn));
    }
    // A gateway's table has them in no order either.
    fastrand::shuffle(&mut targets);
    site::start_losing();
    let shares = targets.chunks(trucks.div_ceil(cores.of_server(0).len()));
    [(); ROUNDS].map(|()| {
        std::thread::scope(|scope| {
            let senders = site::on(cores.of_server(0), || {
                Vec::from_iter(shares.clone().map(|share| scope.spawn(|| send(share))))
            });
            senders.into_iter().map(|sender| sender.join().unwrap().as_secs_f64()).sum::<f64>() * 1e6 / trucks as f64
        })
    })
}

/// Returns the processor time of its thread.
fn send(targets: &[SocketAddrV4]) -> Duration {
    let (port, mut room, push) = (Port::open(), Port::room(), [IoSlice::new(&PUSH)]);
    for batch in targets.chunks(BATCH) {
        let mut heads =
            Vec::from_iter(batch.iter().map(|&to| (SocketAddrAny::from(to), SendAncillaryBuffer::default())));
        let mut messages =
            Vec::from_iter(heads.iter_mut().map(|(to, control)| MMsgHdr::new_with_addr(to, &push, control)));
        assert_eq!(sendmmsg(&port.socket, &mut messages, SendFlags::empty()), Ok(batch.len()));
        while !port.receive(&mut room, |_, _| ()) {}
    }
    clock_gettime(ClockId::ThreadCPUTime).try_into().unwrap()
}
