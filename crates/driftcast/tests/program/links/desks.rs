//! A gateway's rows and pushes, frame by frame, with real nodes and no sockets.

use std::collections::BTreeSet;
use std::net::{Ipv6Addr, SocketAddr};

use driftcast::link::control::{Control, PUSH_BYTES, REPLY_BYTES, Terms, after_reply, split_offer};
use driftcast::link::gateway::{Bulletin, MAX_ROWS, Pass, Target};
use driftcast::link::picks::Picks;
use driftcast::link::seal::{Seal, marked_id};
use driftcast_core::node::{JobKind, LinkConfig, LinkId, Quiet};
use driftcast_core::pace::Pacer;
use driftcast_core::parcel::Parcel;
use driftcast_core::wire::{Part, PeerState, parts};
use driftcast_core::{Bytes, Uptime};
use driftcast_issuer::Change;

use crate::checks::gateway::{Office, SEAL, WIRE, guest};
use crate::checks::support::station::Station;
use crate::checks::support::{Rig, class, noise};

const SECOND: u64 = 1_000_000;

struct Truck {
    station: Station,
    link: LinkId,
    at: Target,
    is_deaf: bool,
    up: Vec<Vec<u8>>,
    down: Vec<Vec<u8>>,
    passes: Vec<Pass>,
}

impl Truck {
    fn say(&mut self, office: &mut Office, frame: Vec<u8>) {
        self.passes.extend(office.take(self.at, &frame));
        self.up.push(frame);
    }

    fn keep_alive(&mut self, office: &mut Office) {
        let digest = Terms::digest_of(self.station.node.digest());
        let (poll, terms) = (
            Control::Poll { id: SEAL.keepalive_id(1).unwrap(), padded_to: 0 },
            Terms {
                pause_us: 50 * SECOND,
                is_quiet: false,
                is_metered: self.at == guest(2),
                digest,
                heartbeat_after: None,
            },
        );
        self.say(office, poll.with_terms(terms).to_frame());
    }

    fn hear(&mut self, office: &mut Office, frame: &[u8]) {
        let Station { node, now, .. } = &mut self.station;
        let frame = { SEAL }.open(frame).unwrap_or(frame);
        match Control::parse(frame) {
            None => _ = node.receive(*now, self.link, frame),
            Some(Control::Reply { .. }) => _ = node.receive(*now, self.link, &frame[REPLY_BYTES..]),
            Some(Control::Push { token, index, count }) => {
                node.receive_pushed(*now, self.link, &frame[PUSH_BYTES..]);
                let ack = Control::Ack { token, digest: Terms::digest_of(node.digest()) };
                (index + 1 == count).then(|| self.say(office, ack.to_frame()));
            }
            Some(_) => {}
        }
    }
}

struct Yard {
    rig: Rig,
    office: Office,
    trucks: Vec<Truck>,
    list: Vec<u8>,
}

impl Yard {
    /// Trucks that are up to date have joined: two with default options, and one with a budget.
    fn new() -> Self {
        let (rig, list) = (Rig::new(1), noise(1, 5_000));
        rig.publish("list", &list);
        let holder = || {
            let mut station = Station::device(&rig.trust());
            station.import(rig.issuer.export().unwrap());
            station.pass(2 * SECOND);
            station
        };
        let mut office = Office::open(holder(), &[]);
        let join = |number| {
            let (mut station, at) = (holder(), guest(number));
            let link = station.node.add_link(station.now, WIRE);
            station.node.quieten(link, Quiet { heartbeats: false, reports: true, ..Quiet::default() });
            let mut truck = Truck { station, link, at, is_deaf: false, up: vec![], down: vec![], passes: vec![] };
            office.admit(at);
            truck.keep_alive(&mut office);
            truck
        };
        let trucks = (0..3).map(join).collect();
        let mut yard = Self { rig, office, trucks, list: list.into() };
        yard.run(5);
        yard.trucks.iter_mut().for_each(|truck| (truck.up, truck.down) = Default::default());
        yard
    }

    /// Adds so many bytes to the list, and gives the gateway that release.
    fn publish(&mut self, bytes: usize, is_urgent: bool) {
        let parcel = self.sign(bytes, is_urgent);
        self.office.station.import(parcel);
        self.office.pass(0);
    }

    /// The same for a revocation that the gateway pushes before it has made the bundle, as a daemon does.
    fn pass_on(&mut self, bytes: usize) {
        let (parcel, mut held) = (self.sign(bytes, true), Vec::new());
        let Station { node, now, store, .. } = &mut self.office.station;
        node.import(*now, parcel);
        while let Some(job) = node.poll_job() {
            if job.kind() == JobKind::Assemble { held.push(job) } else { node.finish(*now, job.run(store)) }
        }
        self.office.pass(0);
        let Station { node, now, store, .. } = &mut self.office.station;
        held.into_iter().for_each(|job| node.finish(*now, job.run(store)));
    }

    fn sign(&mut self, bytes: usize, is_urgent: bool) -> Parcel {
        self.list.extend(noise(self.list.len() as u64, bytes));
        let publish = if is_urgent { Rig::publish_urgent } else { Rig::publish };
        publish(&self.rig, "list", &Bytes::from(self.list.clone()));
        self.rig.issuer.export().unwrap()
    }

    fn run(&mut self, seconds: u64) {
        let mut frame = Vec::new();
        for _ in 0..seconds * 100 {
            self.office.pass(SECOND / 100);
            let sent = std::mem::take(&mut self.office.sent);
            for truck in &mut self.trucks {
                truck.station.pass(SECOND / 100);
                let own = Vec::from_iter(sent.iter().filter(|(to, _)| *to == truck.at).map(|(_, frame)| frame.clone()));
                if !truck.is_deaf {
                    own.iter().for_each(|frame| truck.hear(&mut self.office, frame));
                    while truck.station.node.poll_frame(truck.station.now, truck.link, &mut frame).is_some() {
                        truck.say(&mut self.office, frame.clone());
                    }
                    truck.station.run_jobs();
                }
                truck.down.extend(own);
            }
        }
    }

    fn assert_all_current_without_links(&self) {
        for (number, truck) in self.trucks.iter().enumerate() {
            assert!(truck.station.active("list").is_some_and(|active| active == self.list), "truck {number}");
            assert_eq!(truck.station.node.digest(), self.office.station.node.digest());
            let said = Vec::from_iter(truck.up.iter().flat_map(|frame| parts(frame)));
            assert_eq!(truck.passes.first(), None, "truck {number} said {said:?}");
        }
    }
}

#[test]
fn a_small_revocation_costs_one_frame_and_an_acknowledgement() {
    let mut yard = Yard::new();
    for count in 1..=3 {
        yard.publish(400, true);
        yard.run(20);
        yard.assert_all_current_without_links();
        assert_eq!((yard.trucks[1].down.len(), yard.trucks[1].up.concat().len()), (count, 12 * count));
    }
}

/// The checkpoint moves several times, and the log loses its start.
#[test]
fn every_capsule_of_a_long_stream_can_be_opened() {
    let mut yard = Yard::new();
    for count in 1..=50 {
        yard.pass_on(400);
        yard.run(1);
        let is_push = |frame: &&Vec<u8>| matches!(Control::parse(frame), Some(Control::Push { .. }));
        assert_eq!(yard.trucks[1].down.iter().filter(is_push).count(), count);
        yard.assert_all_current_without_links();
    }
}

#[test]
fn longer_releases_and_two_in_a_row_need_no_link() {
    let mut yard = Yard::new();
    for releases in [&[(1_800, true)][..], &[(9_000, true)], &[(3_000, false)], &[(300, true), (300, true)]] {
        releases.iter().for_each(|&(bytes, is_urgent)| yard.publish(bytes, is_urgent));
        yard.run(10);
        yard.assert_all_current_without_links();
    }
}

#[test]
fn a_routine_releases_bytes_go_unasked_only_to_a_truck_without_a_budget() {
    let mut yard = Yard::new();
    yard.publish(900, false);
    let bytes_to = |number| yard.office.sent.iter().filter(|(to, _)| *to == guest(number)).map(|it| it.1.len()).sum();
    assert_eq!([0, 1, 2].map(bytes_to).map(|bytes: usize| bytes > 900), [true, true, false]);
}

#[test]
fn a_guest_draws_no_data_until_it_has_used_the_word_that_it_is_offered() {
    let (mut yard, new) = (Yard::new(), guest(7));
    yard.office.take_datagram(new, &yard.office.echo(new));
    yard.publish(3_000, false);
    yard.run(5);
    let request = yard.trucks[2].up.iter().find(|frame| parts(frame).any(|it| matches!(it, Part::Request(_)))).unwrap();
    let terms = Terms { pause_us: 1, is_quiet: false, is_metered: false, digest: [0; 3], heartbeat_after: Some(0) };
    let mut answers_to = |datagram: &[u8]| {
        assert_eq!(yard.office.take_datagram(new, datagram), None);
        Vec::from_iter(yard.office.sent.drain(..).filter(|(to, _)| *to == new).map(|(_, frame)| frame))
    };
    for too_old in [Control::Poll { id: 1, padded_to: 0 }, Control::Keepalive { id: 1, terms }] {
        assert!(answers_to(&too_old.to_frame()).is_empty());
    }
    let answers = answers_to(&Control::Keepalive { id: marked_id(1), terms }.to_frame());
    assert!(answers.concat().len() < 100 && answers_to(request).is_empty());
    let word = split_offer(after_reply(&answers[0]).1).0.unwrap();
    assert!(answers_to(&Seal::Taken(word).sealed(request)).concat().len() > 3_000);
}

#[test]
fn junk_from_a_guest_gets_no_link() {
    let mut yard = Yard::new();
    let passes = (0..2_000).filter_map(|seed| yard.office.take(guest(1), &noise(seed, 9 + seed as usize % 300)));
    assert_eq!(passes.filter(|pass| *pass != Pass::Stranger).count(), 0);
}

#[test]
fn junk_draws_few_answers_while_a_crowd_waits_for_a_revocation() {
    let mut yard = Yard::new();
    let shared = yard.office.shared.clone();
    shared.publish(Bulletin { is_crowded: true, ..Bulletin::clone(&shared.bulletin()) });
    yard.publish(400, true);
    // The second round is then due.
    yard.office.station.pass(2 * SECOND);
    let poll = Control::Poll { id: 1, padded_to: 0 }.to_frame();
    let mut answers = |from: fn(u16) -> Target, frame: &[u8]| {
        yard.office.sent.clear();
        (100..10_100).for_each(|number| _ = yard.office.take(from(number), frame));
        yard.office.sent.len()
    };
    assert_eq!([answers(guest, &[0x33; 40]), answers(|_| guest(1), &poll)], [0, 1]);
    assert!((1_000..2_000).contains(&answers(guest, &poll)));
}

#[test]
fn new_classes_and_new_keys_need_no_link() {
    let mut yard = Yard::new();
    for class in 0..16 {
        yard.rig.publish(&format!("class-{class}"), &noise(class, 500));
        yard.publish(10, false);
        yard.run(1);
    }
    yard.rig.rotate(&Change::default());
    yard.office.station.import(yard.rig.issuer.export().unwrap());
    yard.run(10);
    yard.assert_all_current_without_links();
}

#[test]
fn a_silent_guest_is_sent_a_revocation_three_times_and_then_only_a_few_calls_until_it_lapses() {
    let mut yard = Yard::new();
    yard.trucks[1].is_deaf = true;
    yard.publish(400, true);
    yard.run(400);
    let (long, short): (Vec<_>, Vec<_>) = yard.trucks[1].down.iter().partition(|frame| frame.len() > 100);
    assert_eq!((long.len(), short.len()), (3, 8));
    assert!(!yard.office.guests().contains(&yard.trucks[1].at));
}

#[test]
fn a_truck_that_missed_a_push_gets_it_after_a_call_or_its_next_keepalive() {
    for (is_urgent, deaf_s) in [(true, 20), (false, 100)] {
        let mut yard = Yard::new();
        yard.trucks[1].is_deaf = true;
        yard.publish(400, is_urgent);
        yard.run(deaf_s);
        yard.trucks[1].is_deaf = false;
        if !is_urgent {
            yard.trucks[1].keep_alive(&mut yard.office);
        }
        yard.run(20);
        yard.assert_all_current_without_links();
    }
}

#[test]
fn only_a_guests_own_token_for_that_push_stops_the_repeats() {
    let mut yard = Yard::new();
    yard.publish(400, true);
    yard.run(10);
    yard.trucks[1].is_deaf = true;
    yard.publish(400, true);
    let token_of = |frame: &[u8]| frame[1..9].try_into().unwrap();
    let others: [u8; 8] = token_of(&yard.office.sent.iter().find(|(to, _)| *to == guest(2)).unwrap().1);
    let digest = Terms::digest_of(yard.office.station.node.digest());
    for token in [others, token_of(&yard.trucks[1].down[0]), [0, 0, 0, 0, 0, 0, 0, others[7]]] {
        yard.office.take(guest(1), &Control::Ack { token, digest }.to_frame());
    }
    yard.run(3);
    assert_eq!(yard.trucks[1].down.len(), 1 + 3);
}

#[test]
fn a_truck_that_is_further_behind_gets_one_push_with_every_step() {
    let mut yard = Yard::new();
    yard.trucks[1].is_deaf = true;
    for _ in 0..3 {
        yard.publish(300, false);
        yard.run(20);
    }
    (yard.trucks[1].is_deaf, yard.trucks[1].down) = Default::default();
    yard.trucks[1].keep_alive(&mut yard.office);
    yard.run(5);
    yard.assert_all_current_without_links();
    assert_eq!(yard.trucks[1].down.len(), 2, "a reply and a push");
}

#[test]
fn a_newcomer_that_is_behind_is_pushed_to_within_the_limits_of_its_greeting() {
    let mut yard = Yard::new();
    yard.trucks[1].at = guest(7);
    yard.publish(1_000, true);
    let cookie = yard.office.shared.bulletin().cookies.make(yard.office.station.now.uptime, guest(7).0);
    let truck = &mut yard.trucks[1];
    truck.say(&mut yard.office, { SEAL }.echo(cookie, true).unwrap().to_frame());
    truck.keep_alive(&mut yard.office);
    truck.station.node.remove_link(truck.link);
    truck.link = truck.station.node.add_link(truck.station.now, LinkConfig { mtu: 300, ..WIRE });
    yard.run(5);
    yard.assert_all_current_without_links();
    assert!(yard.trucks[1].down.iter().all(|frame| frame.len() <= 300));
}

#[test]
fn a_second_echo_ends_a_guests_picks_only_if_it_has_another_word() {
    for (seal, is_pushed) in [(SEAL, false), (Seal::Agreed([0xA2; 4]), true)] {
        let mut yard = Yard::new();
        yard.office.take(guest(1), &Picks::of([class("maps").id()]).to_frame().unwrap());
        yard.office.take_datagram(guest(1), &seal.sealed(&yard.office.echo(guest(1))));
        yard.publish(400, true);
        assert_eq!(yard.office.sent.iter().any(|(to, _)| *to == guest(1)), is_pushed);
    }
}

#[test]
fn a_guest_with_a_link_is_pushed_a_revocation_and_nothing_routine() {
    let (mut yard, mut probe) = (Yard::new(), Vec::new());
    PeerState { rate_bps: WIRE.rate_bps, mtu: 1_400, ..PeerState::default() }.write(&mut probe);
    assert!(matches!(yard.office.take(guest(1), &probe), Some(Pass::ToLink(_))));
    let is_pushed = [false, true].map(|is_urgent| {
        yard.publish(400, is_urgent);
        yard.run(3);
        yard.trucks[1].station.active("list").is_some_and(|active| active == yard.list)
    });
    assert_eq!(is_pushed, [false, true]);
}

#[test]
fn a_truck_that_takes_no_push_is_given_a_link() {
    let mut yard = Yard::new();
    yard.trucks[1].is_deaf = true;
    yard.publish(400, true);
    for _ in 0..4 {
        yard.run(6);
        yard.trucks[1].keep_alive(&mut yard.office);
    }
    assert!(matches!(yard.trucks[1].passes[..], [Pass::Open(_)]));
}

#[test]
fn in_a_crowd_such_a_truck_is_called_and_only_its_report_draws_the_link() {
    let mut yard = Yard::new();
    let shared = yard.office.shared.clone();
    shared.publish(Bulletin { is_crowded: true, ..Bulletin::clone(&shared.bulletin()) });
    yard.trucks[1].is_deaf = true;
    yard.publish(400, true);
    for _ in 0..6 {
        yard.run(6);
        yard.office.sent.clear();
        yard.trucks[1].keep_alive(&mut yard.office);
    }
    assert_eq!(yard.trucks[1].passes, []);
    let answers = std::mem::take(&mut yard.office.sent);
    answers.iter().for_each(|(_, frame)| yard.trucks[1].hear(&mut yard.office, frame));
    let (truck, mut report) = (&mut yard.trucks[1], Vec::new());
    truck.station.node.poll_frame(truck.station.now, truck.link, &mut report).unwrap();
    assert!(matches!(yard.office.take(guest(1), &report), Some(Pass::ToLink(_))));
}

/// Links may send whenever the whole rate is not used up, and pushes as their own pacer allows.
#[test]
fn endless_pushes_leave_urgent_links_a_third_of_the_rate_and_only_while_those_use_it() {
    let (shared, rate_bps) = (Yard::new().office.shared.clone(), 2_000_000);
    let (mut sweeps, mut uplink) = (shared.sweeps.lock().unwrap(), Pacer::default());
    let percents = [(100, true), (110, false)].map(|(second, are_links_busy)| {
        let mut bytes = [0; 2];
        for now in (second * SECOND..(second + 10) * SECOND).step_by(100).map(Uptime) {
            if sweeps.pacer.free_at() <= now {
                sweeps.spend(now, 500, rate_bps / 16 * 15);
                uplink.spend(now, 500, rate_bps);
                bytes[0] += 500;
            }
            if are_links_busy && uplink.free_at() <= now {
                sweeps.note_linked(1_400, rate_bps);
                uplink.spend(now, 1_400, rate_bps);
                bytes[1] += 1_400;
            }
        }
        bytes.map(|bytes| bytes * 80 / rate_bps)
    });
    assert_eq!(percents, [[62, 37], [93, 0]]);
}

#[test]
fn a_restart_pushes_again_what_was_in_progress_and_nothing_older() {
    let mut yard = Yard::new();
    yard.publish(400, true);
    for _ in 0..2 {
        let file = yard.office.file();
        yard.office = Office::open(yard.office.station, &file);
        yard.run(10);
        yard.assert_all_current_without_links();
        assert_eq!(yard.trucks[1].down.len(), 1);
    }
}

/// A real gateway of each release that keeps rows wrote the file. It had a default truck, and one with `budget=1MB&mtu=300`.
#[test]
fn the_rows_of_every_release_open_and_those_with_a_word_are_pushed_to() {
    let files: [(&[u8], _); 2] = [
        (include_bytes!("../../fixtures/rows/c853730"), [(7502, 1_400, false, false), (7602, 300, true, false)]),
        (include_bytes!("../../fixtures/rows/8e85c00"), [(7503, 1_400, false, true), (7603, 300, true, true)]),
    ];
    for (file, guests) in files {
        let mut yard = Yard::new();
        yard.office = Office::open(yard.office.station, file);
        yard.publish(400, true);
        let (rows, sent) = (&yard.office.shared.rows, &yard.office.sent);
        let read = yard.office.guests().into_iter().map(|guest| {
            let key = rows.places.key(guest).unwrap();
            let habits = rows.shard_of(key).get(key).unwrap().habits;
            (guest.0.port(), habits.mtu, habits.is_metered, sent.iter().any(|(to, _)| *to == guest))
        });
        assert_eq!(Vec::from_iter(read), guests);
    }
}

#[test]
fn a_link_whose_last_report_was_a_request_becomes_idle() {
    let mut yard = Yard::new();
    yard.publish(3_000, false);
    let (gateway, truck) = (&mut yard.office.station, &mut yard.trucks[1].station);
    let release = gateway.node.newest_releases().next().unwrap().statement().clone();
    assert_eq!(truck.node.take_fetched(truck.now, release), Ok(true));
    let ([served, asking], mut request) =
        ([&mut *gateway, truck].map(|end| end.node.add_link(end.now, WIRE)), Vec::new());
    truck.pass(SECOND);
    truck.node.poll_frame(truck.now, asking, &mut request).unwrap();
    gateway.node.receive(gateway.now, served, &request);
    assert!(!gateway.node.is_idle(gateway.now, served));
    gateway.pass(300 * SECOND);
    assert!(gateway.node.is_idle(gateway.now, served));
}

#[test]
fn the_file_of_rows_gives_its_room_up_to_a_release() {
    let mut yard = Yard::new();
    let Station { node, now, .. } = &mut yard.office.station;
    node.ask_for_room(*now, "rows", 255_000_000);
    assert_eq!(node.room_of("rows"), 255_000_000);
    yard.publish(1_000_000, false);
    assert!(yard.office.station.active("list").is_some_and(|active| active == yard.list));
    assert_eq!(yard.office.station.node.room_of("rows"), 0);
}

#[test]
fn a_heartbeat_goes_once_with_the_next_reply() {
    let mut yard = Yard::new();
    let heartbeat = yard.rig.issuer.heartbeat(yard.rig.tick()).unwrap();
    assert_eq!(yard.office.station.node.take_fetched(yard.office.station.now, heartbeat), Ok(true));
    for _ in 0..2 {
        yard.run(1);
        yard.trucks.iter_mut().for_each(|truck| truck.keep_alive(&mut yard.office));
    }
    yard.run(1);
    assert!(yard.trucks.iter().all(|truck| truck.station.node.heartbeat().is_some()));
    assert!(matches!(&yard.trucks[1].down[..], [first, second] if first.len() > second.len()));
    yard.assert_all_current_without_links();
}

#[test]
fn a_host_that_fills_the_table_pushes_out_only_itself() {
    let mut yard = Yard::new();
    let of_host = |host: u128, number: u128| (SocketAddr::from((Ipv6Addr::from_bits(host << 64 | number), 1)), None);
    let honest: BTreeSet<Target> = (2..20_000).map(|host| of_host(host, 1)).collect();
    honest.iter().for_each(|&guest| yard.office.admit(guest));
    (0..MAX_ROWS as u128 * 21 / 20).for_each(|number| yard.office.admit(of_host(1, number)));
    let rows = &yard.office.shared.rows;
    assert_eq!(rows.count(), MAX_ROWS);
    assert!(
        honest.iter().all(|&guest| rows.places.key(guest).is_some_and(|key| rows.shard_of(key).get(key).is_some()))
    );
}
