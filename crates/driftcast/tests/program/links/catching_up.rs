//! A crowded gateway's desk brings real nodes level, in virtual time and from a seed: over long round trips, with loss,
//! NATs that forget and a narrow uplink. No truck may need a link in the gateway's node.

use std::collections::BTreeMap;
use std::net::{Ipv4Addr, SocketAddr};

use driftcast::link::control::{Control, PUSH_BYTES, Terms};
use driftcast::link::gateway::{Bulletin, Pass, Target};
use driftcast::link::picks::Picks;
use driftcast::link::pushes::Pushes;
use driftcast_core::node::{LinkConfig, LinkId, Path, Quiet};
use driftcast_core::parcel::Parcel;
use driftcast_core::wire::parts;
use driftcast_core::{Bytes, Uptime};
use driftcast_issuer::Change;

use crate::checks::gateway::{Office, SEAL, WIRE, guest};
use crate::checks::support::station::Station;
use crate::checks::support::{Rig, class, noise};

const SECOND: u64 = 1_000_000;
const STEP_US: u64 = 10_000;
const TRUCKS: u16 = 24;
const LISTS: [&str; 3] = ["cards", "keys", "routes"];
const SEEDS: [u64; 3] = [1, 2, 3];

/// A node, with what the daemon's link does for it.
struct Truck {
    station: Station,
    /// It has none while it is switched off.
    link: Option<LinkId>,
    /// Its address, as its NAT shows it.
    at: Target,
    round_trip_us: u64,
    is_covered: bool,
    picks: Picks,
    pushes: Pushes,
    poll_at: Uptime,
    /// The first frames of the pushes that it was sent, and the bytes of all frames.
    pushed: usize,
    paid_bytes: usize,
}

impl Truck {
    /// Returns what it sends in answer.
    fn hear(&mut self, now: Uptime, datagram: &[u8]) -> Vec<Vec<u8>> {
        let (Some(link), Station { node, now: clocks, .. }) = (self.link, &mut self.station) else { return Vec::new() };
        let frame = { SEAL }.open(datagram).unwrap_or(datagram);
        match Control::parse(frame) {
            None => _ = node.receive(*clocks, link, frame),
            Some(Control::Challenge(cookie)) => {
                (self.poll_at, self.pushes.held_until) = (now, now);
                let echo = { SEAL }.echo(cookie, true).unwrap().to_frame();
                return [echo].into_iter().chain(self.picks.to_frame()).collect();
            }
            Some(Control::Reply { .. }) => self.poll_at = now + 50 * SECOND,
            Some(Control::Wait { pause_us }) => self.pushes.held_until = now + pause_us,
            Some(Control::Push { token, index, count }) => {
                let known = node.digest();
                node.receive_pushed(*clocks, link, &frame[PUSH_BYTES..]);
                if self.pushes.note(now, token, index, count, node.digest() != known) {
                    return vec![Control::Ack { token, digest: Terms::digest_of(node.digest()) }.to_frame()];
                }
            }
            Some(other) => panic!("a gateway sent {other:?}"),
        }
        Vec::new()
    }

    /// Returns what is due.
    fn speak(&mut self, now: Uptime) -> Vec<Vec<u8>> {
        let (mut frames, mut frame) = (Vec::new(), Vec::new());
        self.station.pass(STEP_US);
        self.station.run_jobs();
        let (Some(link), Station { node, now: clocks, .. }) = (self.link, &mut self.station) else { return frames };
        if self.poll_at <= now {
            let (pause_us, digest) = (50 * SECOND, Terms::digest_of(node.digest()));
            let terms = Terms { pause_us, is_quiet: false, is_metered: false, digest, heartbeat_after: None };
            frames.push(Control::Keepalive { id: SEAL.keepalive_id(1).unwrap(), terms }.to_frame());
            self.poll_at = now + SECOND;
        }
        while self.pushes.held_until <= now && node.poll_frame(*clocks, link, &mut frame).is_some() {
            frames.push(frame.clone());
        }
        frames
    }

    /// Its node is silent until the gateway has challenged it.
    fn switch_on(&mut self) {
        self.pushes.held_until = Uptime(u64::MAX);
        let Station { node, now, .. } = &mut self.station;
        let link = *self.link.insert(node.add_link(*now, WIRE));
        node.quieten(link, Quiet { reports: true, ..Quiet::default() });
        node.measure(link, Path { round_trip_us: Some(self.round_trip_us), ..Path::default() });
    }

    fn take_only_cards(&mut self) {
        let Station { node, now, .. } = &mut self.station;
        node.take_classes(*now, Some([class("cards")].into()));
        node.relay_others(*now, false);
        self.picks = Picks::of_node(node);
    }

    /// Its NAT forgets it, and its next keepalive comes from another port.
    fn move_port(&mut self) {
        self.at.0.set_port(self.at.0.port() + 1);
    }
}

struct Day {
    rig: Rig,
    office: Office,
    trucks: Vec<Truck>,
    lists: BTreeMap<&'static str, Vec<u8>>,
    dice: fastrand::Rng,
    loss: f64,
    /// By their arrival and their number: whether they go to the gateway, and the truck's address.
    crossing: BTreeMap<(Uptime, usize), (bool, Target, Vec<u8>)>,
    datagrams: usize,
    uplink_free_at: Uptime,
    longest_queue_us: u64,
}

impl Day {
    /// All trucks have the first release of each list, and are switched off.
    fn new(seed: u64, rate_bps: u64, loss: f64) -> Self {
        let (rig, mut dice) = (Rig::new(seed), fastrand::Rng::with_seed(seed));
        let lists = BTreeMap::from_iter(LISTS.into_iter().zip(0..).map(|(name, it)| (name, noise(it, 20_000).into())));
        lists.iter().for_each(|(name, list): (_, &Vec<u8>)| _ = rig.publish(name, &Bytes::from(list.clone())));
        let parcel = rig.issuer.export().unwrap();
        let office = open(holder(&rig, &parcel), rate_bps);
        let truck = |number| Truck {
            station: holder(&rig, &parcel),
            link: None,
            at: (SocketAddr::from((Ipv4Addr::new(192, 0, 2, number as u8), 1)), None),
            round_trip_us: dice.u64(70_000..=700_000),
            is_covered: true,
            picks: Picks::ALL,
            pushes: Pushes::default(),
            poll_at: Uptime(0),
            pushed: 0,
            paid_bytes: 0,
        };
        let (trucks, (crossing, datagrams, uplink_free_at, longest_queue_us)) =
            ((0..TRUCKS).map(truck).collect(), Default::default());
        Self { rig, office, trucks, lists, dice, loss, crossing, datagrams, uplink_free_at, longest_queue_us }
    }

    /// The trucks are level and idle, and nothing has been counted.
    fn idle(seed: u64, loss: f64, prepare: impl Fn(&mut Truck)) -> Self {
        let mut day = Self::new(seed, WIRE.rate_bps, 0.0);
        day.trucks.iter_mut().for_each(prepare);
        day.trucks.iter_mut().for_each(Truck::switch_on);
        day.run(5.0);
        day.trucks.iter_mut().for_each(|truck| (truck.pushed, truck.paid_bytes) = (0, 0));
        Self { loss, ..day }
    }

    fn publish(&mut self, name: &'static str, is_urgent: bool) {
        let list = self.lists.entry(name).or_default();
        list.extend(noise(self.dice.u64(..), self.dice.usize(200..500)));
        let publish = if is_urgent { Rig::publish_urgent } else { Rig::publish };
        publish(&self.rig, name, &Bytes::from(list.clone()));
        self.office.station.import(self.rig.issuer.export().unwrap());
        self.office.pass(0);
    }

    fn publish_three_revocations_of_each_list(&mut self) {
        LISTS.repeat(3).into_iter().for_each(|name| self.publish(name, true));
    }

    fn run(&mut self, seconds: f64) {
        for _ in 0..(seconds * 1e6) as u64 / STEP_US {
            self.office.pass(STEP_US);
            let now = self.office.station.now.uptime;
            while let Some(first) = self.crossing.first_entry().filter(|first| first.key().0 <= now) {
                let (is_up, at, datagram) = first.remove();
                if is_up {
                    // A truck whose echo was lost is still a stranger.
                    let pass = self.office.take(at, &datagram).filter(|pass| *pass != Pass::Stranger);
                    assert_eq!(
                        pass,
                        None,
                        "{now:?} {:?} {:?}",
                        Control::parse(&datagram),
                        Vec::from_iter(parts(&datagram))
                    );
                } else if let Some(truck) = self.trucks.iter_mut().find(|truck| truck.at == at) {
                    truck.hear(now, &datagram).into_iter().for_each(|frame| self.cross(now, true, at, frame));
                }
            }
            for number in 0..self.trucks.len() {
                let (frames, at) = (self.trucks[number].speak(now), self.trucks[number].at);
                frames.into_iter().for_each(|frame| self.cross(now, true, at, frame));
            }
            for (to, datagram) in std::mem::take(&mut self.office.sent) {
                let airtime_us = 8 * (datagram.len() as u64 + 28) * SECOND / self.office.shared.config.rate_bps;
                self.longest_queue_us = self.longest_queue_us.max(self.uplink_free_at.since(now));
                self.uplink_free_at = self.uplink_free_at.max(now) + airtime_us;
                self.cross(self.uplink_free_at, false, to, datagram);
            }
        }
    }

    fn cross(&mut self, sent_at: Uptime, is_up: bool, at: Target, datagram: Vec<u8>) {
        let Some(truck) = self.trucks.iter_mut().find(|truck| truck.at == at && truck.is_covered) else { return };
        truck.pushed += usize::from(matches!(Control::parse(&datagram), Some(Control::Push { index: 0, .. })));
        truck.paid_bytes += datagram.len() + 28;
        self.datagrams += 1;
        if self.dice.f64() >= self.loss {
            self.crossing.insert((sent_at + truck.round_trip_us / 2, self.datagrams), (is_up, at, datagram));
        }
    }

    /// Runs until every truck has each list that it takes, and returns the seconds that took.
    fn run_until_level(&mut self) -> f64 {
        let started = self.office.station.now.uptime;
        let has_all = |truck: &Truck, lists: &BTreeMap<&str, Vec<u8>>| {
            let mut taken = lists.iter().filter(|(name, _)| truck.picks.has(class(name).id()));
            taken.all(|(name, list)| truck.station.active(name).is_some_and(|active| active == *list))
        };
        loop {
            let elapsed_s = self.office.station.now.uptime.since(started) as f64 / 1e6;
            if self.trucks.iter().all(|truck| has_all(truck, &self.lists)) {
                return elapsed_s;
            }
            assert!(elapsed_s < 120.0, "some trucks are still behind");
            self.run(0.1);
        }
    }

    fn mean(&self, of: impl Fn(&Truck) -> usize) -> f64 {
        self.trucks.iter().map(of).sum::<usize>() as f64 / self.trucks.len() as f64
    }
}

fn holder(rig: &Rig, parcel: &Parcel) -> Station {
    let mut station = Station::device(&rig.trust());
    station.import(parcel.clone());
    station.pass(2 * SECOND);
    station
}

fn open(station: Station, rate_bps: u64) -> Office {
    let mut office = Office::open_on(LinkConfig { rate_bps, ..WIRE }, station, &[]);
    office.is_paced = true;
    office.shared.publish(Bulletin { is_crowded: true, ..Bulletin::clone(&office.shared.bulletin()) });
    office
}

#[test]
fn a_burst_of_revocations_costs_a_push_a_second_and_the_last_comes_at_once() {
    for seed in SEEDS {
        let mut day = Day::idle(seed, 0.02, |_| ());
        for number in 0..16 {
            day.publish(LISTS[number % 2], true);
            day.run(0.19);
        }
        let (seconds, pushes) = (day.run_until_level(), day.mean(|truck| truck.pushed));
        assert!(seconds < 5.0 && pushes < 4.5, "seed {seed}: {seconds} s, {pushes} pushes");
    }
}

#[test]
fn a_stream_of_revocations_starves_neither_a_routine_release_nor_a_truck_that_comes_back() {
    for seed in SEEDS {
        let mut day = Day::idle(seed, 0.1, |_| ());
        for second in 0..30 {
            day.trucks.iter_mut().step_by(3).for_each(|truck| truck.is_covered = !(3..12).contains(&second));
            day.publish(if second == 5 { "routes" } else { "cards" }, second != 5);
            day.run(0.9);
        }
        let has_routes = |truck: &Truck| truck.station.active("routes").is_some_and(|it| it == day.lists["routes"]);
        assert!(day.trucks.iter().all(has_routes), "seed {seed}");
        let seconds = day.run_until_level();
        assert!(seconds < 12.0, "seed {seed}: {seconds} s");
    }
}

#[test]
fn trucks_that_wake_behind_fill_a_narrow_uplink_with_little_else_than_their_steps() {
    for seed in SEEDS {
        let mut day = Day::new(seed, 400_000, 0.02);
        // A gateway without guests mints no symbols for them.
        day.office.admit(guest(0));
        day.publish_three_revocations_of_each_list();
        day.trucks.iter_mut().for_each(Truck::switch_on);
        let seconds = day.run_until_level();
        // Each release's statement is about 200 bytes, and a handshake with its reports about 1,000.
        let least_bytes = day.lists.values().map(|list| list.len() - 20_000 + 200).sum::<usize>() + 1_000;
        let (paid_bytes, least_s) = (day.mean(|it| it.paid_bytes), f64::from(TRUCKS) * least_bytes as f64 * 8.0 / 4e5);
        assert!(paid_bytes < 1.5 * least_bytes as f64, "seed {seed}: {paid_bytes} for {least_bytes} bytes");
        assert!(seconds < 1.25 * least_s + 4.0, "seed {seed}: {seconds} s for {least_s}");
        assert!(day.longest_queue_us < SECOND, "seed {seed}: {} µs", day.longest_queue_us);
    }
}

#[test]
fn a_truck_whose_nat_has_forgotten_it_is_level_soon_after_its_next_keepalive() {
    for seed in SEEDS {
        let mut day = Day::idle(seed, 0.1, |_| ());
        day.trucks.iter_mut().for_each(Truck::move_port);
        day.publish_three_revocations_of_each_list();
        let seconds = day.run_until_level();
        assert!((40.0..70.0).contains(&seconds), "seed {seed}: {seconds} s");
    }
}

#[test]
fn a_gateway_that_has_lost_its_rows_and_its_states_goes_by_inventories() {
    for seed in SEEDS {
        let mut day = Day::idle(seed, 0.02, |_| ());
        day.trucks.iter_mut().for_each(|truck| truck.is_covered = false);
        day.rig.rotate(&Change::default());
        day.publish("small", true);
        day.office = open(day.office.station, WIRE.rate_bps);
        day.trucks.iter_mut().for_each(|truck| truck.is_covered = true);
        let seconds = day.run_until_level();
        assert!(seconds < 60.0, "seed {seed}: {seconds} s");
        assert!(day.trucks.iter().all(|truck| truck.station.node.trust().epoch() == 2));
    }
}

/// In 0.2.0 such a push had no tries of its own, and the next came a minute later.
#[test]
fn a_push_that_answers_a_keepalive_is_repeated_as_soon_as_any_other() {
    let mut day = Day::idle(1, 0.0, |truck| truck.round_trip_us = 100_000);
    day.trucks.iter_mut().for_each(Truck::move_port);
    day.publish("cards", true);
    while day.trucks[0].pushed == 0 {
        day.run(0.01);
    }
    day.crossing.retain(|_, (_, _, datagram)| !matches!(Control::parse(datagram), Some(Control::Push { .. })));
    assert!((0.9..2.0).contains(&day.run_until_level()));
}

#[test]
fn a_truck_pays_nothing_for_other_classes_until_their_newest_statements_ride_with_its_own() {
    let mut day = Day::idle(1, 0.0, Truck::take_only_cards);
    for name in ["keys", "routes"].repeat(4) {
        day.publish(name, name == "keys");
        day.run(7.0);
    }
    assert_eq!(day.mean(|truck| truck.pushed), 0.0);
    let idle_bytes = day.mean(|truck| truck.paid_bytes);
    day.publish("cards", true);
    assert!(day.run_until_level() < 1.0);
    day.run(10.0);
    let (pushes, bytes) = (day.mean(|truck| truck.pushed), day.mean(|truck| truck.paid_bytes) - idle_bytes);
    assert!(pushes == 1.0 && bytes < 1_400.0, "{pushes} pushes of {bytes} bytes");
    assert!(day.trucks.iter().all(|truck| truck.station.node.digest() == day.office.station.node.digest()));
}

#[test]
fn a_truck_neither_asks_for_the_revocations_of_other_classes_nor_needs_a_link_for_lacking_them() {
    let mut day = Day::idle(1, 0.0, Truck::take_only_cards);
    for name in ["keys", "cards"].repeat(3) {
        day.publish(name, true);
        day.run(3.0);
    }
    day.run_until_level();
    // A truck with a new port is called for a report.
    day.trucks.iter_mut().for_each(Truck::move_port);
    day.run(120.0);
    day.trucks.iter_mut().for_each(|truck| truck.paid_bytes = 0);
    day.run(50.0);
    assert!(day.mean(|truck| truck.paid_bytes) < 200.0);
}
