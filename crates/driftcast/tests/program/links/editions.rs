//! A fountain's editions for a gateway's idle guests, with a real node and no sockets.

use std::collections::BTreeSet;
use std::net::{Ipv6Addr, SocketAddr};

use driftcast::link::control::Control;
use driftcast::link::gateway::Target;
use driftcast_core::Version;
use driftcast_core::node::Event;
use driftcast_core::wire::fountain::Subscription;
use driftcast_core::wire::{Part, parts};
use driftcast_issuer::{Feed, Heard};

use crate::checks::gateway::{Office, WIRE, guest};
use crate::checks::support::station::Station;
use crate::checks::support::{Rig, noise};

const SECOND: u64 = 1_000_000;

/// An issuer of many classes that has no beam, and serves guests.
struct Headquarters {
    rig: Rig,
    feed: Feed,
    office: Office,
}

impl Headquarters {
    fn new() -> Self {
        let rig = Rig::new(1);
        (0..40).for_each(|class| _ = rig.publish(&format!("zone{class}"), &noise(class, 100)));
        let (station, feed) = Station::relay(&rig);
        Self { rig, feed, office: Office::open(station, &[]) }
    }

    fn subscribe(&mut self, from: Target, held: Version) {
        let mut frame = Vec::new();
        Subscription { held, symbol_size: 224 }.write(&mut frame);
        assert_eq!(self.office.take(from, &frame), None);
    }

    fn revoke(&mut self) {
        self.rig.publish_urgent("zone0", &noise(self.office.station.now.uptime.0, 100));
        self.office.station.import(self.rig.issuer.export().unwrap());
    }

    /// Returns what is sent in that time, in steps of 10 ms.
    fn run(&mut self, seconds: u64) -> Vec<(Target, Vec<u8>)> {
        for _ in 0..seconds * 100 {
            let station = &mut self.office.station;
            if matches!(station.node.poll_event(), Some(Event::EditionMinted)) {
                self.feed.hear(&Heard::of(&station.node)).unwrap();
                while let Some(parcel) = self.feed.heartbeat(station.now).unwrap() {
                    station.import(parcel);
                }
            }
            self.office.pass(SECOND / 100);
        }
        std::mem::take(&mut self.office.sent)
    }

    /// Whom an edition is sent to in that time, in order.
    fn served_in(&mut self, seconds: u64) -> Vec<Target> {
        let sent = self.run(seconds);
        let description = self.office.shared.bulletin().template.edition_frames().swap_remove(0);
        sent.into_iter().filter(|(_, frame)| *frame == description).map(|(to, _)| to).collect()
    }
}

#[test]
fn an_idle_guest_is_sent_each_edition_once_until_its_subscription_lapses() {
    let (mut issuer, relay) = (Headquarters::new(), guest(1));
    [relay, guest(2)].into_iter().for_each(|guest| issuer.office.admit(guest));
    issuer.subscribe(relay, Version::NONE);
    assert_eq!(issuer.served_in(5), [relay]);
    issuer.subscribe(relay, issuer.office.shared.bulletin().template.edition());
    assert_eq!(issuer.served_in(5), []);
    // The edition follows its revocation by several seconds, and the relay says nothing meanwhile.
    issuer.revoke();
    assert_eq!(issuer.served_in(15), [relay]);
    // It has lost that edition.
    issuer.subscribe(relay, Version::NONE);
    assert_eq!(issuer.served_in(5), [relay]);

    for _ in 0..11 {
        issuer.office.pass(60 * SECOND);
        issuer.office.take(relay, &Control::Poll { id: 1, padded_to: 0 }.to_frame());
        issuer.subscribe(guest(2), Version(u64::MAX));
    }
    issuer.revoke();
    assert_eq!(issuer.served_in(15), [guest(2)]);
}

#[test]
fn a_flood_of_subscriptions_from_one_guest_draws_one_edition_every_two_seconds() {
    let mut issuer = Headquarters::new();
    issuer.office.admit(guest(1));
    issuer.subscribe(guest(1), Version::NONE);
    issuer.run(5);
    let flood_for_a_second = |_| {
        (0..100).for_each(|_| issuer.subscribe(guest(1), Version::NONE));
        issuer.served_in(1).len()
    };
    assert_eq!((0..10).map(flood_for_a_second).sum::<usize>(), 5);
}

#[test]
fn a_crowd_of_subscribers_gets_no_link_takes_turns_and_holds_up_no_revocation() {
    let mut issuer = Headquarters::new();
    let crowd = Vec::from_iter((0..2_000).map(|host| (SocketAddr::from((Ipv6Addr::from_bits(host << 64), 1)), None)));
    crowd.iter().for_each(|&guest| issuer.office.admit(guest));
    let mut served = Vec::new();
    for _ in 0..10 {
        crowd.iter().for_each(|&guest| issuer.subscribe(guest, Version::NONE));
        served.extend(issuer.served_in(2));
    }
    let frames = issuer.office.shared.bulletin().template.edition_frames();
    assert!(served.len() > 1_000 && (served.len() * frames.concat().len()) as u64 <= 20 * (WIRE.rate_bps / 8 / 20));
    served.truncate(crowd.len());
    assert_eq!(BTreeSet::from_iter(&served).len(), served.len());

    issuer.revoke();
    let sent = issuer.run(1);
    let is_edition = |frame: &[u8]| matches!(parts(frame).next(), Some(Part::Fountain { .. }));
    let first_push = sent.iter().position(|(_, frame)| !frames.contains(frame)).unwrap();
    let pushed = sent[first_push..].iter().take_while(|(_, frame)| !is_edition(frame)).map(|(to, _)| to);
    assert_eq!(BTreeSet::from_iter(pushed).len(), crowd.len());
}
