//! Rollouts on each kind of link, between real nodes.

use driftcast_core::Bytes;
use driftcast_core::mirror::Head;
use driftcast_core::node::{LinkConfig, LinkKind, Profile};
use driftcast_core::statement::Audience;
use driftcast_core::wire;

use super::{LIST, STAGE, Scene, canary_config, revoking, runs};
use crate::support::noise;
use crate::support::station::{BEAM, Contact, RADIO, Station};

const WIRE: Contact = Contact { kinds: [LinkKind::Wire; 2], loss: 0.0, ..RADIO };
const FOUNTAIN_PARTS: [u8; 2] = [0x08, 0x09];
const LONG_BEAM: Contact = Contact { seconds: 3_000, ..BEAM };

/// How many frames `holder` sends until `device` runs `bundle`, and their bytes.
#[track_caller]
fn cost(holder: &mut Station, device: &mut Station, contact: Contact, bundle: &Bytes) -> (usize, usize) {
    let [sent, _] = holder.meet_until(device, contact, |device| runs(device, bundle));
    assert!(runs(device, bundle), "{:?}: not after {} frames", contact.kinds, sent.len());
    (sent.len(), sent.concat().len())
}

#[test]
fn every_link_brings_a_stage_to_newcomers_and_to_those_with_the_general_bundle_and_its_promotion_needs_no_symbols() {
    for contact in [BEAM, WIRE, RADIO] {
        for (changed, scene) in Scene::all().take(5) {
            let (mut canary, mut outsider) = (scene.canary(), scene.outsider());
            scene.update(&mut canary);
            scene.stage(&scene.staged);
            let (mut relay, _feed) = Station::relay(&scene.rig);
            let (_, bytes) = cost(&mut relay, &mut canary, contact, &scene.staged);
            assert!(bytes < 4 * changed + 6_000, "{:?}: {bytes} bytes for {changed}", contact.kinds);
            cost(&mut canary, &mut scene.canary(), contact, &scene.staged);
            canary.meet(&mut outsider, contact);
            assert!(runs(&outsider, &scene.general));
            scene.promote(Audience::EVERYONE);
            scene.tell(&mut outsider);
            assert!(runs(&outsider, &scene.staged), "{:?}: {changed}", contact.kinds);
        }
    }
}

/// What a revocation costs a device with no staged payload, one that has fetched them, and one that runs the staged bundle.
fn revocation_costs(scene: &Scene, contact: Contact) -> [(usize, usize); 3] {
    let mut devices = [scene.outsider(), scene.outsider(), scene.canary()];
    devices.iter_mut().for_each(|device| scene.update(device));
    if scene.staged != scene.general {
        scene.stage(&scene.staged);
    }
    scene.tell(&mut devices[0]);
    devices[1..].iter_mut().for_each(|device| scene.update(device));
    assert!(runs(&devices[2], &scene.staged));
    scene.wait(3_600);
    let urgent = revoking(&scene.general, 200);
    scene.rig.publish_urgent(LIST, &urgent);
    let (mut relay, _feed) = Station::relay(&scene.rig);
    devices.map(|mut device| cost(&mut relay, &mut device, contact, &urgent))
}

#[test]
fn a_revocation_during_a_rollout_stays_small_whichever_bundle_a_device_runs() {
    for contact in [Contact { loss: 0.0, ..LONG_BEAM }, WIRE] {
        for (changed, scene) in Scene::all() {
            let [plain, ..] = revocation_costs(&Scene::new(scene.general.len(), 0), contact);
            let costs = revocation_costs(&scene, contact);
            println!("{:?}, {changed} of {}: {plain:?} becomes {costs:?}", contact.kinds[0], scene.general.len());
            assert!(costs.iter().all(|(_, bytes)| *bytes <= plain.1 + 1_400));
        }
    }
}

#[test]
fn a_canary_with_little_room_or_no_past_still_takes_a_revocation_as_a_patch_after_a_restart() {
    for (changed, room_bytes) in
        [3_000, 140_000].into_iter().flat_map(|it| [350_000, 490_000, 2_000_000].map(|room| (it, room)))
    {
        for is_new in [false, true] {
            let scene = Scene::new(140_000, changed);
            let mut config = canary_config();
            config.storage_cap_bytes = 131_072 + room_bytes;
            let mut canary = scene.device(config.clone());
            if !is_new {
                scene.update(&mut canary);
            } else if room_bytes == 350_000 {
                // That is room to patch a bundle, but not to fetch one, even with no rollout.
                Station::relay(&scene.rig).0.meet(&mut canary, WIRE);
                assert_eq!(canary.active(LIST), None);
                continue;
            }
            scene.stage(&scene.staged);
            let (mut relay, feed) = Station::relay(&scene.rig);
            relay.meet(&mut canary, WIRE);
            assert!(runs(&canary, &scene.staged) || room_bytes < 2_000_000);
            let (disk, paths) = (canary.disk.clone(), canary.paths.clone());
            drop(canary);
            let mut canary = Station::open(disk, paths, &scene.rig.trust(), config, scene.rig.tick()).unwrap();
            let urgent = revoking(&scene.general, 200);
            scene.rig.publish_urgent(LIST, &urgent);
            relay.tend(&feed);
            assert!(cost(&mut relay, &mut canary, WIRE, &urgent).1 < 3_000, "{changed}, {room_bytes}, {is_new}");
        }
    }
}

#[test]
fn one_capsule_ends_a_rollout_on_a_wire_and_on_a_radio() {
    for kind in [LinkKind::Wire, LinkKind::Shared] {
        for (changed, scene) in Scene::all() {
            let mut stations = [scene.outsider(), scene.outsider(), scene.canary(), scene.outsider(), scene.canary()];
            scene.stage(&scene.staged);
            stations.iter_mut().for_each(|station| scene.update(station));
            let bundle = revoking(&scene.general, 200);
            let urgent = scene.rig.publish_urgent(LIST, &bundle);
            // A holder that never heard of the rollout abridges the statement by the general release.
            let [holder, devices @ ..] = &mut stations;
            for (holder, devices) in [holder, &mut scene.outsider()].into_iter().zip(devices.chunks_mut(2)) {
                scene.update(holder);
                let frame = holder.node.capsule_frame(&urgent, 1400).unwrap();
                for device in devices {
                    let link = device.node.add_link(device.now, LinkConfig { kind, ..RADIO.link(0) });
                    device.node.receive(device.now, link, &frame);
                    device.run_jobs();
                    assert!(runs(device, &bundle), "{kind:?}, {changed}: {:?}", urgent.delivery);
                }
            }
        }
    }
}

#[test]
fn a_staged_rewrite_takes_no_airtime_from_a_young_revocation_and_comes_afterwards() {
    let [plain, beside] = [false, true].map(|is_staged| {
        let (scene, drivers) = (Scene { staged: noise(8, 100_000), ..Scene::new(1_000, 0) }, noise(7, 6_000));
        let mut canary = scene.canary();
        scene.update(&mut canary);
        is_staged.then(|| scene.stage(&scene.staged));
        scene.rig.publish_urgent("drivers", &drivers);
        let (mut relay, feed) = Station::relay(&scene.rig);
        let [sent, _] = relay.meet_until(&mut canary, BEAM, |canary| canary.active("drivers").is_some());
        relay.pass(601_000_000);
        relay.tend(&feed);
        is_staged.then(|| cost(&mut relay, &mut canary, LONG_BEAM, &scene.staged));
        sent.concat().len()
    });
    println!("{plain} bytes become {beside}");
    assert!(beside <= plain * 5 / 4);
}

#[test]
fn a_short_pass_of_a_beam_brings_a_widening_a_promotion_or_a_halt_to_those_who_carry_the_bytes() {
    for audience in [Some("group:canary,group:second".parse().unwrap()), Some(Audience::EVERYONE), None] {
        let scene = Scene::new(300_000, 300_000);
        scene.stage(&scene.staged);
        let second = Profile { groups: ["second".parse().unwrap()].into(), ..canary_config() };
        let (config, bundle) =
            if audience.is_some() { (second, &scene.staged) } else { (canary_config(), &scene.general) };
        let mut device = scene.device(config);
        scene.update(&mut device);
        let release = audience.map_or_else(|| scene.halt(), |audience| scene.promote(audience));
        let (mut relay, _feed) = Station::relay(&scene.rig);
        let [sent, _] = relay.meet(&mut device, BEAM);
        let head = &wire::statement_frames(release.statement(), BEAM.mtu).unwrap()[0];
        let repeats = sent.iter().filter(|frame| frame.starts_with(head)).count() as u64;
        assert!(runs(&device, bundle) && repeats > BEAM.seconds / 5, "{repeats} repeats");
    }
}

#[test]
fn the_fountain_alone_brings_a_rollouts_general_bundle_and_the_revocation_that_ends_it() {
    let scene = Scene::new(1_000, 1_000);
    (0..50).for_each(|zone| _ = scene.rig.publish(&format!("zone{zone}"), &noise(zone, 100)));
    scene.stage(&scene.staged);
    let ((mut relay, feed), mut devices) = (Station::relay(&scene.rig), [scene.outsider(), scene.canary()]);
    scene.update(&mut devices[1]);
    let (beam, mut frame) = (relay.node.add_link(relay.now, BEAM.link(0)), Vec::new());
    let links = devices.each_mut().map(|device| device.node.add_link(device.now, BEAM.link(1)));
    let mut listen = |devices: &mut [Station; 2]| {
        for turn in 0..2_400 {
            relay.pass(250_000);
            relay.run_jobs();
            (turn % 40 == 0).then(|| relay.tend(&feed));
            let is_due = relay.node.send_at(beam).is_some_and(|at| at <= relay.now.uptime);
            let is_sent = is_due && relay.node.poll_frame(relay.now, beam, &mut frame).is_some();
            let is_fountain = is_sent && FOUNTAIN_PARTS.contains(&frame[0]);
            for (device, link) in devices.iter_mut().zip(links) {
                device.pass(250_000);
                is_fountain.then(|| device.node.receive(device.now, link, &frame));
                device.run_jobs();
            }
        }
    };
    listen(&mut devices);
    assert!(runs(&devices[0], &scene.general) && runs(&devices[1], &scene.staged));
    let urgent = revoking(&scene.general, 200);
    scene.rig.publish_urgent(LIST, &urgent);
    listen(&mut devices);
    assert!(devices.iter().all(|device| runs(device, &urgent)));
}

#[test]
fn neighbours_fall_as_silent_during_a_rollout_as_without_one() {
    for contact in [WIRE, Contact { loss: 0.0, ..RADIO }] {
        let [plain, running, withheld] = [None, Some(Scene::update as fn(&Scene, &mut Station)), Some(Scene::tell)]
            .map(|give| {
                let scene = Scene::new(20_000, 3_000);
                let (mut canary, mut outsider) = (scene.canary(), scene.outsider());
                [&mut canary, &mut outsider].into_iter().for_each(|device| scene.update(device));
                if let Some(give) = give {
                    scene.stage(&scene.staged);
                    [&mut canary, &mut outsider].into_iter().for_each(|device| give(&scene, device));
                }
                canary.meet(&mut outsider, Contact { seconds: 1_800, ..contact }).concat().len()
            });
        println!("{:?}: {plain} frames become {running}, or {withheld} if nobody has the payload", contact.kinds[0]);
        assert!(running <= plain * 5 / 4 + 4 && withheld <= 2 * plain + 200);
    }
}

#[test]
fn a_gateway_pushes_the_staged_step_once_and_does_not_count_it_into_a_revocation() {
    for changed in [3_000, 140_000] {
        let scene = Scene::new(140_000, changed);
        let mut gateway = scene.outsider();
        let mut lack = || {
            let told = gateway.node.told();
            scene.update(&mut gateway);
            gateway.node.untold(&told)[0].lack
        };
        lack();
        let spec = *scene.stage(&scene.staged).staged().unwrap().payloads().next().unwrap();
        let pushed = lack().map(|(id, symbols)| (id, symbols as usize * usize::from(spec.symbol_size) / changed));
        assert_eq!(pushed, (changed == 3_000).then_some((spec.id, 1)));
        scene.promote(format!("5%,{STAGE}").parse().unwrap());
        assert_eq!(lack(), pushed.map(|(id, _)| (id, 0)));
        scene.rig.publish_urgent(LIST, &revoking(&scene.general, 200));
        assert!(matches!(lack(), Some((_, 1..=2))));
    }
}

#[test]
fn a_canarys_parcel_and_its_mirror_have_both_bundles() {
    let scene = Scene::new(20_000, 20_000);
    let (rollout, mut holder) = (scene.stage(&scene.staged), scene.canary());
    scene.update(&mut holder);
    let parcel = holder.node.export().open_with(|key| holder.disk.peek(&holder.paths.cached(key)).map(Into::into));
    let (parcel, mut canary, mut outsider) = (parcel.load().unwrap(), scene.canary(), scene.outsider());
    [&mut canary, &mut outsider].into_iter().for_each(|device| _ = device.import(parcel.clone()));
    assert!(runs(&canary, &scene.staged) && runs(&outsider, &scene.general));

    let offer = holder.node.offer();
    assert!(offer.releases.iter().all(|release| *release == rollout || release.version == rollout.urgent));
    let bytes = Head::new(&offer.trust, &offer.releases, |spec| offer.payloads.contains_key(&spec.id)).to_bytes();
    assert!(Head::from_bytes(&bytes).unwrap().releases[0].given(&rollout).eq(rollout.all_payloads()));
}
