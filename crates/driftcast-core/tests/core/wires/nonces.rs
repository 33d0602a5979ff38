//! A truck without its floor, whose clock cannot tell that a heartbeat is fresh, finds that out by a nonce.

use driftcast_core::node::LinkId;
use driftcast_core::parcel::Parcel;
use driftcast_core::statement::{Heartbeat, Nonce, Statement, Unstamped};
use driftcast_core::wire::nonces::{NoncePath, write_nonce};
use driftcast_core::wire::{Part, parts};

use super::line::wire;
use crate::rig::*;

const HOUR_MS: i64 = 3_600_000;

/// The first device is the issuer's, and each other has a wire to its parent.
struct Tree {
    signer: Signer,
    devices: Vec<Device>,
    wires: Vec<[(usize, LinkId); 2]>,
    /// How many nonces the first has been sent.
    heard_nonces: usize,
}

impl Tree {
    /// Those from `first_truck` on have lost their floors, and their clocks are an hour fast.
    fn new(parents: &[usize], first_truck: usize) -> (Self, Published) {
        let (mut signer, config) = (Signer::new(1_400, 0), wire(1_000_000, 1_400));
        let published = signer.whole("list", b"deny 17", true);
        let mut devices = Vec::from_iter((0..=parents.len()).map(|seed| Device::new(&signer, seed as u64, config)));
        for truck in &mut devices[first_truck..] {
            (truck.is_enrolled, truck.now.wall_ms) = (false, truck.now.wall_ms + HOUR_MS);
            truck.restart();
        }
        let mut open = |place: usize| {
            let Device { node, now, .. } = &mut devices[place];
            (place, node.add_link(*now, config))
        };
        let wires = (1..).zip(parents).map(|(child, parent)| [open(*parent), open(child)]).collect();
        let mut tree = Self { signer, devices, wires, heard_nonces: 0 };
        tree.import(published.parcel());
        (tree, published)
    }

    fn import(&mut self, parcel: Parcel) {
        let issuer = &mut self.devices[0];
        issuer.node.import(issuer.now, parcel);
        issuer.work();
    }

    fn sign(&mut self, nonce: Option<Nonce>) -> Statement {
        let plain = self.signer.heartbeat(self.devices[0].now.wall_ms);
        let Signer { trust, key, mtu, .. } = &self.signer;
        let body: Heartbeat = trust.verify_heartbeat(&plain).unwrap();
        stamped(Unstamped::issuers_heartbeat(&body, false, nonce, trust, key, *mtu).unwrap(), 0)
    }

    /// A minute that begins with a heartbeat, which signs what `choose` makes of the nonce that was asked for.
    fn beat(&mut self, choose: impl Fn(Option<Nonce>) -> Option<Nonce>) {
        let Device { node, now, .. } = &mut self.devices[0];
        let nonce = choose(node.nonce_to_sign(*now));
        let statements = vec![self.sign(nonce)];
        self.import(Parcel { statements, payloads: Vec::new() });
        let mut frame = Vec::new();
        for _ in 0..600 {
            for [(from, out), (to, into)] in self.wires.iter().flat_map(|&[one, other]| [[one, other], [other, one]]) {
                while let Device { node, now, .. } = &mut self.devices[from]
                    && node.poll_frame(*now, out, &mut frame).is_some()
                {
                    self.heard_nonces += parts(&frame).filter(|it| to == 0 && matches!(it, Part::Nonce(_))).count();
                    let Device { node, now, .. } = &mut self.devices[to];
                    node.receive(*now, into, &frame);
                }
            }
            self.devices.iter_mut().for_each(|device| device.pass(SECOND / 10));
            self.devices.iter_mut().for_each(Device::work);
        }
    }
}

#[test]
fn trucks_behind_two_relays_are_answered_together_for_one_nonce_a_minute_beside_a_guest_that_floods() {
    let parents = [[0, 1].as_slice(), &[2; 21]].concat();
    let (mut tree, published) = Tree::new(&parents, 3);
    let Device { node, now, .. } = &mut tree.devices[2];
    let flooder = node.add_link(*now, wire(1_000_000, 1_400));
    for minute in 0..6 {
        for number in 0..100 {
            let (Device { node, now, .. }, mut frame) = (&mut tree.devices[2], Vec::new());
            write_nonce(&mut frame, &std::array::from_fn(|place| [minute, number][place % 2]));
            node.receive(*now, flooder, &frame);
        }
        tree.beat(|nonce| nonce);
    }
    assert!(tree.devices.iter().all(|device| device.has(&published)));
    assert!(tree.heard_nonces <= 6, "{}", tree.heard_nonces);
}

#[test]
fn neither_a_plain_heartbeat_nor_one_for_another_nonce_ends_the_wait() {
    for signed in [None, Some([7; 20])] {
        let (mut tree, published) = Tree::new(&[0], 1);
        (0..6).for_each(|_| tree.beat(|_| signed));
        let (truck, link) = (&mut tree.devices[1], tree.wires[0][1].1);
        for path in [vec![], vec![[7; 20]]] {
            let mut frame = Vec::new();
            NoncePath(path).write(&mut frame);
            truck.node.receive(truck.now, link, &frame);
        }
        truck.work();
        assert!(!truck.has(&published) && tree.heard_nonces > 0);
        tree.beat(|nonce| nonce);
        assert!(tree.devices[1].has(&published));
    }
}

#[test]
fn the_answer_to_an_earlier_start_proves_nothing() {
    let (mut tree, published) = Tree::new(&[0], 1);
    (0..4).for_each(|_| tree.beat(|_| None));
    let Device { node, now, .. } = &mut tree.devices[0];
    let earlier = node.nonce_to_sign(*now);
    let truck = &mut tree.devices[1];
    truck.restart();
    tree.wires[0][1].1 = truck.link;
    (0..6).for_each(|_| tree.beat(|_| earlier));
    assert!(earlier.is_some() && !tree.devices[1].has(&published));
    tree.beat(|nonce| nonce);
    assert!(tree.devices[1].has(&published));
}

#[test]
fn devices_that_have_their_floors_ask_nothing() {
    let (mut tree, _) = Tree::new(&[0, 1], 3);
    (0..5).for_each(|_| tree.beat(|nonce| nonce));
    assert_eq!(tree.heard_nonces, 0);
}
