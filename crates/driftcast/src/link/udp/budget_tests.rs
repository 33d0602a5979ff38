//! A truck whose budget is spent still finds a gateway. Its link has real sockets, and the test supplies the time.

use std::net::{SocketAddr, UdpSocket};

use driftcast_core::Now;
use driftcast_core::node::{LinkId, Node, Traffic};
use driftcast_core::storage::Recovered;

use super::Udp;
use crate::host::Waker;
use crate::link::control::{Control, HEADER_BYTES};
use crate::link::{Accounts, Inbox, Link, LinkSpec, refresh};

const BUDGET_BYTES: u64 = 1_000_000;
const TICKS_A_SECOND: u64 = 10;
/// Half of the promised ten minutes, which leaves the rest for the revocation itself.
const MOST_S: u64 = 300;

/// It lets in whoever echoes its challenge, once it has lost some echoes. A dead one says nothing.
struct Gateway {
    socket: UdpSocket,
    echoes_to_lose: Option<u32>,
    guest: Option<SocketAddr>,
    heard_bytes: u64,
}

impl Gateway {
    fn new(echoes_to_lose: Option<u32>) -> Self {
        let socket = UdpSocket::bind("127.0.0.1:0").unwrap();
        socket.set_nonblocking(true).unwrap();
        Self { socket, echoes_to_lose, guest: None, heard_bytes: 0 }
    }

    fn answer(&mut self) {
        let mut frame = [0; 1_500];
        while let Ok((len, from)) = self.socket.recv_from(&mut frame) {
            self.heard_bytes += (len + HEADER_BYTES) as u64;
            let answer = match (Control::parse(&frame[..len]), &mut self.echoes_to_lose) {
                (_, None) => continue,
                (Some(Control::SealedEcho(..) | Control::UsualEcho(..)), Some(left)) => {
                    (self.guest, *left) = ((*left == 0).then_some(from), left.saturating_sub(1));
                    continue;
                }
                _ if self.guest != Some(from) => Control::Challenge([7; 8]),
                (Some(Control::Keepalive { id, .. }), _) => {
                    Control::Report { id: !id, received_bytes: 0 }.into_reply(0, false)
                }
                _ => continue,
            };
            self.socket.send_to(&answer.to_frame(), from).unwrap();
        }
    }
}

pub fn new_node(seed: u64) -> Node {
    let trust = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/fixtures/format-1/trust.json");
    let recovered = Recovered::enrolled(crate::files::read_trust(trust.as_ref()).unwrap());
    Node::restore(Default::default(), recovered, seed, Now::default())
}

struct Truck {
    link: Link,
    node: Node,
    now: Now,
    inbox: Inbox,
    gateways: Vec<Gateway>,
    _data: tempfile::TempDir,
}

impl Truck {
    /// Ordinary and urgent data have spent all that they may, and it is in debt for hours. Each name has a gateway for each of its entries.
    fn spent(names: &[&[Option<u32>]], seed: u64) -> Self {
        fastrand::seed(seed);
        let (data, now) = (tempfile::tempdir().unwrap(), Now::default());
        let mut node = new_node(seed);
        let peers = vec!["127.0.0.1:1".to_owned(); names.len()];
        let bind = vec!["127.0.0.1:0".parse().unwrap()];
        let mut udp = Udp::new("127.0.0.1:0", &bind, &peers, data.path(), &Waker::unheard().unwrap()).unwrap();
        let mut gateways = Vec::new();
        for (named, entries) in udp.named.iter_mut().zip(names) {
            let own = Vec::from_iter(entries.iter().copied().map(Gateway::new));
            named.name.addresses = own.iter().map(|gateway| gateway.socket.local_addr().unwrap()).collect();
            gateways.extend(own);
        }
        let spec: LinkSpec = format!("udp://127.0.0.1:0?peer={}&budget={BUDGET_BYTES}", peers[0]).parse().unwrap();
        let mut accounts = Accounts::new(spec.clone(), data.path(), std::time::Duration::MAX, now).unwrap();
        let mut wiring = accounts.wiring(&mut node, now);
        while wiring.charge(100, Traffic::Ordinary) {}
        assert!(wiring.charge(33_000, Traffic::Urgent));
        wiring.bill_received(250_000, Traffic::Ordinary);
        let resolved = crate::link::Resolved { spec, bind };
        let link = Link { resolved, transport: Box::new(udp), accounts, burst: Default::default(), is_behind: false };
        Self { link, node, now, inbox: Inbox::default(), gateways, _data: data }
    }

    /// The seconds until a gateway has let it in, unless that takes over `most_s`.
    fn run(&mut self, most_s: u64) -> Option<u64> {
        let Self { link, node, now, inbox, gateways, .. } = self;
        // A busy kernel may put off the delivery of datagrams, but it keeps their order.
        let marker = UdpSocket::bind("127.0.0.1:0").unwrap();
        marker.connect(marker.local_addr().unwrap()).unwrap();
        let deliver = || marker.send(&[]).and_then(|_| marker.recv(&mut [])).unwrap();
        (0..most_s).find(|_| {
            link.maintain(node, *now, false);
            for _ in 0..TICKS_A_SECOND {
                now.uptime = now.uptime + 1_000_000 / TICKS_A_SECOND;
                refresh(std::slice::from_mut(link), node, *now);
                link.receive(node, *now, inbox);
                link.send(node, *now);
                deliver();
                gateways.iter_mut().for_each(Gateway::answer);
                deliver();
            }
            link.report(*now).named_peer_answers == Some(true)
        })
    }
}

fn is_let_in(names: &[&[Option<u32>]]) {
    let seconds = Vec::from_iter((0..20).map(|seed| Truck::spent(names, seed).run(7_200)));
    assert!(seconds.iter().all(|it| it.is_some_and(|it| it < MOST_S)), "{names:?}: {seconds:?}");
}

#[test]
fn a_spent_truck_whose_first_echoes_are_lost_can_pay_for_the_next() {
    is_let_in(&[&[Some(1)], &[Some(1)]]);
    is_let_in(&[&[Some(1)]]);
}

#[test]
fn a_spent_truck_can_pay_for_its_first_echo() {
    is_let_in(&[&[Some(0)], &[Some(0)]]);
}

#[test]
fn dead_gateways_leave_a_spent_truck_a_try_at_the_one_that_answers() {
    is_let_in(&[&[None], &[None], &[None], &[Some(0)]]);
}

#[test]
fn a_spent_truck_reaches_the_second_address_of_its_second_name() {
    is_let_in(&[&[None], &[None, Some(0)]]);
}

#[test]
fn a_truck_that_has_spent_its_probes_echoes_the_challenge_that_an_urgent_frame_has_drawn() {
    let mut truck = Truck::spent(&[&[Some(u32::MAX)]], 0);
    assert!(truck.link.accounts.wiring(&mut truck.node, truck.now).charge(15_000, Traffic::Probe));
    assert_eq!(truck.run(20), None);
    truck.gateways[0].echoes_to_lose = Some(0);
    let Truck { link: Link { transport, accounts, .. }, node, now, .. } = &mut truck;
    transport.send(&mut accounts.wiring(node, *now), LinkId(1), &[0; 30], Traffic::Urgent);
    assert_eq!(truck.run(1), Some(0));
}

#[test]
fn handshakes_that_never_succeed_take_only_the_share_of_probes() {
    let mut truck = Truck::spent(&[&[Some(u32::MAX)], &[Some(u32::MAX)]], 0);
    assert_eq!(truck.run(86_400 / 4), None);
    let sent_bytes: u64 = truck.gateways.iter().map(|gateway| gateway.heard_bytes).sum();
    assert!(4 * sent_bytes < BUDGET_BYTES / 4, "{sent_bytes}");
}
