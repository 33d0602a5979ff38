//! The design that lost to a threshold signature: each further approver's plain signature goes in a field of the release.
//! It prints what a revocation then costs on the air, with real statements and a real node's capsules.

#[path = "../tests/support/mod.rs"]
mod support;

use std::time::Instant;

use driftcast_core::statement::{Kind, Release, Signer, Unstamped, sign};
use support::panel::People;
use support::station::{BEAM, Contact, Station};
use support::{Rig, class, id_lists};

/// It is optional, so that today's node carries it. A device that must enforce it would need an odd id.
const COSIGNATURES: u32 = 64;

fn cosigned(rig: &Rig, release: &Release, threshold: u8) -> Release {
    let (mut body, trust, key) = (release.to_bytes(), rig.trust(), rig.key_of_releases());
    let entry = |place| [&[place][..], &sign(&rig.key(), &body).unwrap().to_bytes()].concat();
    let field: Vec<u8> = (1..threshold).flat_map(entry).collect();
    if threshold > 1 {
        body.extend(postcard::to_stdvec(&(COSIGNATURES, field)).unwrap());
    }
    let signed =
        Unstamped::sign(Kind::Release, &body, Signer { fleet: trust.fleet(), key: &key, index: 0 }, 200).unwrap();
    let nonce = signed.search(trust.root().stamp_bits, 0..).unwrap();
    trust.verify_release(&signed.stamp(nonce)).unwrap()
}

fn main() {
    for changed in [1, 20] {
        for (is_frost, threshold, count) in
            [(false, 1, 1), (true, 2, 3), (true, 3, 5), (false, 2, 3), (false, 3, 5), (false, 5, 7)]
        {
            let (rig, mut lists) = (Rig::new(1), id_lists(1, 1_000_000, changed));
            let people = is_frost.then(|| People::new(&rig, threshold, count));
            let trust = rig.rotate(&people.as_ref().map(People::take_charge).unwrap_or_default()).trust;
            let publish = |bundle| match &people {
                Some(people) => people.publish(&rig, &bundle, true),
                None => cosigned(&rig, &rig.publish_urgent("list", &bundle), threshold),
            };
            lists.by_ref().take(3).for_each(|bundle| drop(publish(bundle)));
            let (before, began) = (rig.issuer.export().unwrap(), Instant::now());
            rig.clock.set(driftcast_core::Timestamp(rig.tick().0 + 360_000));
            let release = publish(lists.next().unwrap());
            let (took, mut after) = (began.elapsed(), rig.issuer.export().unwrap());
            after.statements.retain(|it| it.head().version != release.version);
            after.statements.push(release.statement().clone());

            let holder = || {
                let mut station = Station::device(&trust);
                station.pass(3_610_000_000);
                station.import(before.clone());
                station
            };
            let mut gateway = holder();
            gateway.import(after);
            let capsule = gateway.node.capsule_frame(&release, 1400).map(|frame| frame.len());
            let heard = [256, 340].map(|mtu| {
                let contact = Contact { mtu, seconds: 30, ..BEAM };
                let ([frames, _], mut truck) = (gateway.meet(&mut holder(), contact), holder());
                let link = truck.node.add_link(truck.now, contact.link(1));
                let shards = frames.iter().filter(|frame| frame[0] == 6).take_while(|frame| {
                    let lacks = truck.node.status(truck.now).classes[&class("list")].version != Some(release.version);
                    truck.node.receive(truck.now, link, frame);
                    truck.run_jobs();
                    lacks
                });
                (mtu, shards.map(Vec::len).collect::<Vec<_>>())
            });
            let pieces: Vec<_> = release.statement().pieces().iter().map(|piece| piece.len()).collect();
            let root = trust.roots()[1].pieces().concat().len();
            println!(
                "{changed} ids, frost {is_frost}, {threshold} of {count}: statement {pieces:?}, capsule {capsule:?}, shards {heard:?}, root {root}, {took:?}"
            );
        }
    }
}
