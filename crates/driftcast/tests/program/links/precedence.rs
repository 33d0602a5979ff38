//! What may pass a crowded gateway's urgent push, in virtual time.

use std::collections::BTreeSet;

use driftcast::link::control::{Control, PUSH_BYTES};
use driftcast::link::gateway::Bulletin;
use driftcast_core::node::LinkConfig;
use driftcast_core::wire::{Part, parts};

use crate::checks::gateway::{Office, SEAL, WIRE, guest};
use crate::checks::support::station::Station;
use crate::checks::support::{Rig, noise};

const SECOND: u64 = 1_000_000;
const GUESTS: u16 = 200;

/// Gives the truck what the first guest has been pushed, and returns its first report with a request.
fn request_of(truck: &mut Station, office: &Office) -> Vec<u8> {
    let (link, mut frame) = (truck.node.add_link(truck.now, WIRE), Vec::new());
    for (_, datagram) in office.sent.iter().filter(|(to, _)| *to == guest(0)) {
        truck.node.receive_pushed(truck.now, link, &{ SEAL }.open(datagram).unwrap_or(datagram)[PUSH_BYTES..]);
    }
    for _ in 0..100 {
        truck.pass(SECOND / 10);
        truck.run_jobs();
        while truck.node.poll_frame(truck.now, link, &mut frame).is_some() {
            if parts(&frame).any(|part| matches!(part, Part::Request(_))) {
                return frame;
            }
        }
    }
    panic!("the truck requests nothing")
}

/// Each request counted as urgent, since its truck lacked the revocation. So the answers kept the push from ever starting.
#[test]
fn requests_for_a_bundle_do_not_hold_up_the_revocation_that_their_trucks_lack() {
    let rig = Rig::new(1);
    rig.publish("list", &noise(1, 100));
    let [gateway, mut truck] = [(); 2].map(|()| {
        let mut station = Station::device(&rig.trust());
        station.import(rig.issuer.export().unwrap());
        station.pass(2 * SECOND);
        station
    });
    let mut office = Office::open_on(LinkConfig { rate_bps: 1_000_000, ..WIRE }, gateway, &[]);
    office.is_paced = true;
    office.shared.publish(Bulletin { is_crowded: true, ..Bulletin::clone(&office.shared.bulletin()) });
    (0..GUESTS).for_each(|number| office.admit(guest(number)));
    rig.publish("maps", &noise(2, 8_000));
    office.station.import(rig.issuer.export().unwrap());
    (0..20_000).for_each(|_| office.pass(SECOND / 1_000));
    let request = request_of(&mut truck, &office);

    let served_in = |office: &mut Office, millis: u16| {
        office.sent.clear();
        for step in 0..millis {
            office.take(guest(step % GUESTS), &request);
            office.pass(SECOND / 1_000);
        }
        office.sent.iter().filter(|(_, frame)| Control::parse(frame).is_none() && frame.len() > 1_000).count()
    };
    assert!(served_in(&mut office, 1_000) > 50, "the requests are not served at all");
    rig.publish_urgent("list", &noise(3, 100));
    office.station.import(rig.issuer.export().unwrap());
    served_in(&mut office, 2_000);
    let pushes = office.sent.iter().filter(|(_, frame)| matches!(Control::parse(frame), Some(Control::Push { .. })));
    assert_eq!(BTreeSet::from_iter(pushes.map(|(to, _)| *to)).len(), usize::from(GUESTS));
}
