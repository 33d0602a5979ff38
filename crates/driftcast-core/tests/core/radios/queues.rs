//! One payload, statement or page among many, where a frame or a table has room for only a few.

use driftcast_core::node::LinkKind;
use driftcast_core::parcel::Parcel;
use driftcast_core::payload::PayloadSpec;
use driftcast_core::statement::{ReleaseBody, Unstamped};
use driftcast_core::wire::{self, Advert, Inventory, Part, Priority, Request};

use super::air::{Air, link};
use super::*;

/// A radio and a wire, each with large and small frames.
fn slow_links() -> impl Iterator<Item = LinkConfig> {
    let of_kind = |kind| [1400, 256].map(|mtu| LinkConfig { kind, ..link(64_000, mtu) });
    [LinkKind::Shared, LinkKind::Wire].into_iter().flat_map(of_kind)
}

fn as_urgent(signer: &Signer, published: Published) -> Published {
    let body = ReleaseBody { urgent: published.release.version, ..(*published.release).clone() };
    let signed = Unstamped::release(&body, &signer.trust, &signer.key, signer.mtu).unwrap();
    let release = signer.trust.verify_release(&stamped(signed, signer.trust.root().stamp_bits)).unwrap();
    Published { release, ..published }
}

#[test]
fn a_checkpoint_is_asked_for_once_the_patch_goes_unanswered_although_another_bundle_flows() {
    for (link, are_maps_urgent) in slow_links().flat_map(|link| [(link, false), (link, true)]) {
        let mut signer = Signer::new(link.mtu, 4);
        let maps = signer.whole("maps", &noise(1, 8_000_000), are_maps_urgent);
        let old = signer.whole("revocations", &noise(2, 140_000), false);
        let new = signer.step_and_checkpoint("revocations", &[&old.bundle[..80_000], &noise(3, 70_000)].concat());
        let new = as_urgent(&signer, new);
        let (mut holder, mut truck) = (holding(&signer, 1, link, [&maps]), holding(&signer, 2, link, [&old]));
        holder.node.import(holder.now, Parcel { payloads: new.parcel().payloads[..1].into(), ..new.parcel() });
        holder.work();
        truck.hear_statement(maps.release.statement());
        meet(&mut [&mut holder, &mut truck], 0.0, 1.0, |_| false);
        fetch(&mut holder, &mut truck, &new, 0.0, 120.0);
    }
}

#[test]
fn urgent_releases_that_nobody_has_do_not_crowd_out_one_that_a_neighbour_has() {
    for (link, absent) in slow_links().flat_map(|link| [(link, 3), (link, 40)]) {
        let mut signer = Signer::new(link.mtu, 4);
        let maps = signer.whole("maps", &noise(1, 8_000_000), false);
        let revocation = signer.whole("revocations", &noise(2, 20_000), true);
        let (mut holder, mut truck) = (holding(&signer, 1, link, [&maps]), Device::new(&signer, 2, link));
        old_classes(&mut signer, absent).iter().for_each(|absent| truck.hear_statement(absent.release.statement()));
        // The truck has asked for the revocation in vain, too, before the holder gets it.
        [&maps, &revocation].iter().for_each(|known| truck.hear_statement(known.release.statement()));
        meet(&mut [&mut holder, &mut truck], 0.0, 200.0, |_| false);
        assert!(holder.node.counters().sent_symbol_bytes > 40_000, "{link:?} {absent}");
        fetch(&mut holder.holding(&revocation), &mut truck, &revocation, 0.0, 300.0);
    }
}

fn frame(write: impl FnOnce(&mut Vec<u8>)) -> Vec<u8> {
    let mut frame = Vec::new();
    write(&mut frame);
    frame
}

fn advert_in(frame: &[u8]) -> Option<Advert> {
    wire::parts(frame).find_map(|part| if let Part::Advert(advert) = part { Some(advert) } else { None })
}

/// The truck lacks one of 64 releases, and it is the newest or the oldest. `disturb` adds the neighbours.
fn lack_one_statement(link: LinkConfig, loss: f64, disturb: impl Fn(&mut Air, u64) -> Vec<usize>) {
    for is_newest in [true, false] {
        let mut signer = Signer::new(link.mtu, 4);
        let mut shared = old_classes(&mut signer, 64);
        let revocation = revoke(&mut signer, &shared[63]);
        if !is_newest {
            let later = Vec::from_iter(shared[..63].iter().map(|old| revoke(&mut signer, old)));
            shared.extend(later);
        }
        on_each_seed(|seed| {
            let mut air = Air::new(link, seed);
            air.loss = loss;
            let mut all = disturb(&mut air, seed);
            all.push(air.join(holding(&signer, seed, link, &shared).holding(&revocation)));
            air.meet(&all);
            air.wait(15);
            let truck = air.join(holding(&signer, seed + 1, link, &shared));
            all.push(truck);
            air.meet(&all);
            air.deliver(&[truck], &revocation, if is_newest { 180 } else { TEN_MINUTES });
            assert!(air.share(0) < 0.25);
        });
    }
}

#[test]
fn another_fleet_that_seems_to_lack_everything_does_not_bury_a_revocation() {
    let (mut theirs, link) = (Signer::new(256, 5), link(2400, 256));
    let lanes = Vec::from_iter((0..4).map(|n| theirs.whole(&format!("lane{n}"), &noise(n, 100), true)));
    lack_one_statement(link, 0.1, |air, seed| {
        (2..6).map(|n| air.join(holding(&theirs, seed + n, link, &lanes))).collect()
    });
    let link = LinkConfig { rate_bps: 9600, ..link };
    lack_one_statement(link, 0.1, |air, seed| {
        (2..14).map(|n| air.join(holding(&theirs, seed + n, link, &lanes))).collect()
    });
}

#[test]
fn a_false_crowd_that_lacks_everything_does_not_bury_a_revocation() {
    lack_one_statement(link(9600, 256), 0.0, |air, seed| {
        let (mut rng, mut copied, mut told) = (fastrand::Rng::with_seed(seed), None, 0);
        let liar = move |_, heard: Option<(usize, &[u8])>| {
            if let Some((_, heard)) = heard {
                copied = copied.take().or(advert_in(heard));
                return Vec::new();
            }
            told += 1;
            let lie = |copied: &Advert| {
                let advert = Advert { nonce: rng.u16(..).to_le_bytes(), inventory: None, ..copied.clone() };
                let empty = Advert { digest: [0; 4], inventory: Some(Inventory::default()), ..advert.clone() };
                frame(|out| if told % 10 == 0 { empty } else { advert }.write(out))
            };
            copied.iter().map(lie).collect()
        };
        vec![air.join_liar(80_000, Box::new(liar))]
    });
}

#[test]
fn a_replayed_advert_does_not_keep_a_page_of_the_inventory_from_being_said() {
    for link in [link(64_000, 1400), link(64_000, 256)] {
        let mut signer = Signer::new(link.mtu, 4);
        let old = old_classes(&mut signer, 60);
        let revocation = revoke(&mut signer, &old[59]);
        on_each_seed(|seed| {
            let (mut air, mut last_page) = (Air::new(link, seed), None);
            let liar = move |_, heard: Option<(usize, &[u8])>| {
                let is_last = |advert: &Advert| advert.inventory.as_ref().is_some_and(|page| !page.more);
                last_page = last_page.take().or(heard.and_then(|(_, heard)| advert_in(heard)).filter(is_last));
                let other = Advert { nonce: [7; 2], epoch: 1, ..Advert::default() };
                let lies = [other].into_iter().chain(last_page.clone());
                lies.map(|advert| frame(|out| Advert { nonce: [7; 2], ..advert }.write(out))).collect()
            };
            let (truck, liar) = (air.join(holding(&signer, seed, link, &old)), air.join_liar(250_000, Box::new(liar)));
            air.meet(&[truck, liar]);
            air.wait(30);
            let holder = air.join(holding(&signer, seed + 1, link, &old).holding(&revocation));
            air.meet(&[truck, holder]);
            air.deliver(&[truck], &revocation, 120);
            assert!(air.share(liar) < 0.25);
        });
    }
}

#[test]
fn false_requests_for_many_payloads_do_not_evict_an_honest_one() {
    for classes in [10, 63] {
        let (mut signer, link) = (Signer::new(1400, 4), radio(1400));
        let old = Vec::from_iter(old_classes(&mut signer, classes).iter().map(|old| revoke(&mut signer, old)));
        let bans = signer.whole("bans", &noise(1, 50_000), false);
        let ask = |(spec, ..): &(PayloadSpec, _, _)| {
            let (tag, priority) = (spec.id.tag(), Priority::Urgent);
            frame(|out| Request { tag, priority, is_open: true, needs: vec![1], ..Request::default() }.write(out))
        };
        on_each_seed(|seed| {
            let mut air = Air::new(link, seed);
            let [holder, truck] = [0, 1].map(|n| air.join(holding(&signer, seed + n, link, &old)));
            let mut lies = Vec::from_iter(old.iter().flat_map(|old| &old.payloads).map(ask)).into_iter().cycle();
            let liar = move |_, heard: Option<(usize, &[u8])>| {
                lies.by_ref().take(heard.map_or(1, |(sender, _)| if sender == truck { 2 } else { 0 })).collect()
            };
            let liar = air.join_liar(4000, Box::new(liar));
            air.meet(&[holder, truck, liar]);
            air.wait(3);
            let Device { node, now, .. } = air.device(holder);
            node.import(*now, bans.parcel());
            air.deliver(&[truck], &bans, 120);
            assert!(air.share(liar) < 0.25);
        });
    }
}

#[test]
fn a_liar_that_drips_symbols_and_chooses_itself_does_not_keep_a_truck_from_asking_others() {
    let (mut signer, link) = (Signer::new(1400, 4), radio(1400));
    let revocation = signer.whole("revocations", &noise(1, 1_000_000), true);
    let chosen =
        Request { senders: vec![0], is_open: false, ..insistent_request(&revocation.payloads[0].0, 900, true) };
    let drip = |symbol| [frame(|out| chosen.write(out)), [frame(|out| wire::write_label(out, 0)), symbol].concat()];
    let drips = Vec::from_iter(revocation.frames(0..900).into_iter().map(drip));
    on_each_seed(|seed| {
        let (mut air, mut drips) = (Air::new(link, seed), drips.clone().into_iter());
        let (mut rng, mut copied) = (fastrand::Rng::with_seed(seed), None);
        let liar = move |_, heard: Option<(usize, &[u8])>| {
            if let Some((_, heard)) = heard {
                copied = copied.take().or(advert_in(heard));
                return Vec::new();
            }
            // A false crowd makes the truck's adverts rare, which would carry its request.
            let mut pose = |copied: &Advert| Advert { nonce: rng.u16(..).to_le_bytes(), ..copied.clone() };
            let crowd = copied.iter().cycle().take(8).map(|copied| frame(|out| pose(copied).write(out)));
            crowd.chain(drips.next().into_iter().flatten()).collect()
        };
        let (truck, liar) = (air.join(Device::new(&signer, seed, link)), air.join_liar(40_000, Box::new(liar)));
        air.device(truck).hear_statement(revocation.release.statement());
        air.meet(&[truck, liar]);
        air.wait(5);
        let holder = air.join(holding(&signer, seed + 1, link, [&revocation]));
        air.meet(&[truck, liar, holder]);
        // The liar alone would take over half a minute.
        air.deliver(&[truck], &revocation, 10);
        assert!(air.share(liar) < 0.25);
    });
}
