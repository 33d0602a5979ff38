use driftcast_core::node::{Allowance, ClassState, Config, LinkConfig, LinkKind, Silence};
use driftcast_core::storage::Key;
use driftcast_core::wire;

use crate::rig::*;

fn edited(mut bundle: Vec<u8>, seed: u64) -> Vec<u8> {
    bundle.splice(1000 * seed as usize..1000 * seed as usize, noise(seed, 400));
    bundle
}

#[test]
fn a_release_for_the_smallest_mtu_crosses_links_of_every_size() {
    let mut signer = Signer::new(200, 4);
    for (len, mtu) in [
        (0, 200),
        (1, 200),
        (999, 201),
        (60_000, 200),
        (60_000, 256),
        (400_000, 200),
        (400_000, 340),
        (400_000, 1400),
        (90_000, 9000),
    ] {
        let published = signer.whole("policy", &noise(len as u64, len), false);
        let mut holder = Device::new(&signer, 1, radio(mtu)).holding(&published);
        let mut device = Device::new(&signer, 2, radio(mtu));
        fetch(&mut holder, &mut device, &published, 0.2, 10.0);
        assert_eq!(
            device.node.counters().refused.forged_symbols + holder.node.counters().refused.too_large_for_link,
            0
        );
    }
}

#[test]
fn a_device_that_has_decoded_mints_symbols_that_it_never_received() {
    let mut signer = Signer::new(1400, 4);
    let published = signer.whole("policy", &noise(1, 200_000), false);
    let mut first = Device::new(&signer, 1, radio(1400));
    first.hear_statement(published.release.statement());
    let received = published.frames(0..170);
    received.iter().for_each(|frame| first.hear(frame));
    assert!(first.has(&published));

    // The second device has all but a few of those same symbols, and the first has thrown its copies away.
    let mut second = Device::new(&signer, 2, radio(1400));
    second.hear_statement(published.release.statement());
    received[..100].iter().for_each(|frame| second.hear(frame));
    fetch(&mut first, &mut second, &published, 0.0, 2.0);
}

#[test]
fn a_device_serves_fresh_symbols_before_it_has_rebuilt_the_tree() {
    let mut signer = Signer::new(1400, 4);
    let published = signer.whole("policy", &noise(1, 1_200_000), false);
    // Four whole subtrees under one node, so that the proofs give the root of no other subtree.
    let received = published.frames(0..1024);
    let [mut first, mut second] = [1, 2].map(|seed| Device::new(&signer, seed, radio(1400)));
    first.is_overloaded = true;
    for (device, frames) in [(&mut first, &received[..]), (&mut second, &received[..900])] {
        device.hear_statement(published.release.statement());
        frames.iter().for_each(|frame| device.hear(frame));
    }
    assert!(first.has(&published) && !second.has(&published));
    fetch(&mut first, &mut second, &published, 0.0, 2.0);
    assert_eq!(second.node.counters().refused.duplicate_symbols, 0);
}

#[test]
fn a_new_holder_does_not_start_among_the_symbols_that_it_was_sent() {
    let mut signer = Signer::new(1400, 4);
    let published = signer.whole("policy", &noise(1, 300_000), false);
    let received = published.frames(0..published.payloads[0].0.geometry().block_symbols + 2);
    for seed in 0..100 {
        let [mut holder, mut asker] = [seed, seed + 100].map(|seed| Device::new(&signer, seed, radio(1400)));
        holder.hear_statement(published.release.statement());
        received.iter().for_each(|frame| holder.hear(frame));
        meet(&mut [&mut holder, &mut asker], 0.0, 2.0, |devices| devices[1].node.counters().symbols_accepted > 0);
        assert!(asker.node.counters().symbols_accepted > 0);
        received.iter().for_each(|frame| asker.hear(frame));
        assert_eq!(asker.node.counters().refused.duplicate_symbols, 0, "seed {seed}");
    }
}

#[test]
fn two_devices_with_different_parts_complete_each_other() {
    let mut signer = Signer::new(256, 4);
    let published = signer.whole("policy", &noise(1, 1_000_000), false);
    let geometry = published.payloads[0].0.geometry();
    let mut devices = [0, 5000].map(|start| {
        let mut device = Device::new(&signer, start, radio(1400));
        device.hear_statement(published.release.statement());
        let part = (0..geometry.blocks).flat_map(|block| {
            geometry.leaves_of(block).skip(start as usize).step_by(2).take(geometry.block_symbols as usize * 6 / 10)
        });
        published.frames(part).iter().for_each(|frame| device.hear(frame));
        device
    });
    meet(&mut devices.each_mut(), 0.1, 20.0, |devices| devices.iter().all(|device| device.has(&published)));
    assert!(devices.iter().all(|device| device.has(&published)));
}

#[test]
fn progress_adds_up_across_restarts_even_with_a_damaged_journal() {
    let mut signer = Signer::new(1400, 4);
    let published = signer.whole("policy", &noise(1, 1_000_000), false);
    let mut device = Device::new(&signer, 9, radio(1400));
    for seed in 0..3 {
        let mut holder = Device::new(&signer, seed, radio(1400)).holding(&published);
        meet(&mut [&mut holder, &mut device], 0.1, 0.8, |_| false);
        device.pass(2 * SECOND);
        let before = device.status("policy").progress.unwrap().have_bytes;
        if seed == 1 {
            let key = Key::Journal(published.payloads[0].0.id);
            let mut journal = device.files().objects[&key].to_vec();
            journal[700] ^= 1;
            journal.extend([0xff; 9]);
            device.files().objects.insert(key, journal.into());
        }
        device.restart();
        let after = device.status("policy").progress.unwrap().have_bytes;
        assert!(
            before > 150_000 * (seed + 1)
                && if seed == 1 { after < before && after > before / 2 } else { after == before }
        );
    }
    fetch(&mut Device::new(&signer, 5, radio(1400)).holding(&published), &mut device, &published, 0.0, 2.5);
}

/// A letter for each part: `R` for a release's head, `A` for an anchor and `s` for symbols.
fn letters(frame: &[u8]) -> String {
    let letter = |part| match part {
        wire::Part::Head(_) => 'R',
        wire::Part::Branch { branch, .. } if branch.has_symbols => 's',
        wire::Part::Branch { .. } => 'A',
        _ => '?',
    };
    wire::parts(frame).map(letter).collect()
}

#[test]
fn a_short_answer_whose_anchor_was_lost_is_asked_for_until_it_comes() {
    let mut signer = Signer::new(240, 4);
    let published = signer.whole("policy", &noise(0, 420), true);
    let slow = LinkConfig { rate_bps: 50_000, ..radio(240) };
    let (mut holder, mut truck) = (Device::new(&signer, 1, slow).holding(&published), Device::new(&signer, 2, slow));
    let (mut lost_at, mut has_lost_want) = (None, false);
    while !truck.has(&published) {
        assert!(lost_at.map_or(truck.now.uptime.0 < 10 * SECOND, |at| truck.now.uptime.since(at) < SECOND));
        match holder.speak() {
            Some(frame) if lost_at.is_none() && letters(&frame) == "?A" => lost_at = Some(truck.now.uptime),
            frame => frame.iter().for_each(|frame| truck.hear(frame)),
        }
        match truck.speak() {
            Some(_) if lost_at.is_some() && !has_lost_want => has_lost_want = true,
            frame => frame.iter().for_each(|frame| holder.hear(frame)),
        }
        [&mut holder, &mut truck].into_iter().for_each(|device| device.pass(1000));
    }
    assert!(has_lost_want);
}

#[test]
fn a_device_that_only_ever_patched_brings_a_new_neighbour_up_to_date() {
    let mut signer = Signer::new(1400, 4);
    let first = signer.whole("policy", &noise(0, 100_000), false);
    let second = signer.step("policy", &edited(first.bundle.clone(), 1), false);
    let mut truck = Device::new(&signer, 1, radio(1400)).holding(&first);
    fetch(&mut Device::new(&signer, 2, radio(1400)).holding(&second), &mut truck, &second, 0.2, 1.0);
    let needed = second.payloads[1].0.geometry().block_symbols;
    assert!(truck.node.counters().symbols_accepted <= u64::from(needed) + 1);
    fetch(&mut truck, &mut Device::new(&signer, 3, radio(1400)), &second, 0.2, 2.0);
}

#[test]
fn a_forked_patch_log_falls_back_to_the_checkpoint() {
    let (mut signer, mut thief) = (Signer::new(200, 4), Signer::new(200, 4));
    let first = signer.whole("policy", &noise(0, 50_000), false);
    thief.whole("policy", &first.bundle, false);
    let forked = thief.step("policy", &edited(first.bundle.clone(), 1), false);
    let second = signer.step("policy", &edited(first.bundle.clone(), 2), false);
    let third = signer.step("policy", &edited(second.bundle.clone(), 3), false);
    let mut truck = Device::new(&signer, 1, radio(1400)).holding(&forked);
    fetch(&mut Device::new(&signer, 2, radio(1400)).holding(&third), &mut truck, &third, 0.1, 3.0);
}

#[test]
fn an_urgent_release_overtakes_a_large_one_which_still_arrives() {
    let mut signer = Signer::new(1400, 4);
    let maps = signer.whole("maps", &noise(1, 2_000_000), false);
    let revocations = signer.whole("revocations", &noise(2, 100_000), true);
    let mut holder = Device::new(&signer, 1, radio(1400)).holding(&maps).holding(&revocations);
    let mut truck = Device::new(&signer, 2, radio(1400));
    fetch(&mut holder, &mut truck, &revocations, 0.2, 0.8);
    fetch(&mut holder, &mut truck, &maps, 0.2, 9.0);
}

#[test]
fn a_small_sensor_keeps_its_own_classes_and_relays_what_fits() {
    let mut signer = Signer::new(1400, 4);
    let sizes = [("own", 100_000), ("own-huge", 1_500_000), ("other", 200_000), ("other-huge", 1_400_000)];
    let published = sizes.map(|(class, len)| signer.whole(class, &noise(len as u64, len), false));
    let mut holder = published.iter().fold(Device::new(&signer, 1, radio(1400)), Device::holding);
    let config = Config {
        classes: Some([name("own"), name("own-huge")].into()),
        storage_cap_bytes: 2_000_000,
        ..Config::default()
    };
    let mut sensor = Device::with_config(&signer, 2, radio(1400), config);
    meet(&mut [&mut holder, &mut sensor], 0.1, 10.0, |_| false);
    assert!(sensor.has(&published[0]) && !sensor.has(&published[2]));
    assert_eq!(sensor.status("own-huge").state, ClassState::NoRoom);
    assert!(sensor.files().peak_bytes < 2_000_000);
    fetch(&mut sensor, &mut Device::new(&signer, 3, radio(1400)), &published[2], 0.1, 5.0);
}

#[test]
fn a_bundle_that_compresses_is_taken_if_it_fits_once_its_journal_is_gone() {
    let mut signer = Signer::new(1400, 4);
    let half_noise = |seed| [noise(seed, 1_000_000), vec![0; 1_000_000]].concat();
    let [old, new] = [1, 2].map(|seed| signer.whole("own", &half_noise(seed), false));
    let config = Config { classes: None, storage_cap_bytes: 5_250_000, ..Config::default() };
    let mut device = Device::with_config(&signer, 2, radio(1400), config).holding(&old);
    fetch(&mut Device::new(&signer, 1, radio(1400)).holding(&new), &mut device, &new, 0.1, 10.0);
    assert!((5_000_000..5_250_000).contains(&device.files().peak_bytes));
}

#[test]
fn work_resumes_by_itself_after_a_full_disk() {
    let mut signer = Signer::new(1400, 4);
    let published = signer.whole("policy", &noise(1, 50_000), false);
    let mut device = Device::new(&signer, 2, radio(1400));
    device.files().is_full = true;
    meet(&mut [&mut Device::new(&signer, 1, radio(1400)).holding(&published), &mut device], 0.0, 5.0, |_| false);
    assert_eq!(
        (device.status("policy").version, device.status("policy").note),
        (None, Some("the disk is full".into()))
    );
    device.files().is_full = false;
    device.pass(3 * SECOND);
    assert!(device.has(&published));
}

#[test]
fn damaged_files_are_noticed_never_served_and_fetched_again() {
    let mut signer = Signer::new(1400, 4);
    let published = signer.whole("policy", &noise(1, 50_000), false);
    let mut damaged = Device::new(&signer, 1, radio(1400)).holding(&published);
    let key = Key::Payload(published.payloads[0].0.id);
    let wrong = noise(2, damaged.files().objects[&key].len());
    damaged.files().objects.insert(key, wrong.into());
    damaged.files().active.get_mut(&name("policy")).unwrap().1 = noise(3, 50_000).into();
    let mut neighbour = Device::new(&signer, 2, radio(1400));
    meet(&mut [&mut damaged, &mut neighbour], 0.0, 2.0, |_| false);
    assert_eq!(damaged.node.counters().sent_symbol_bytes, 0);
    damaged.pass(1800 * SECOND);
    assert_eq!(damaged.status("policy").state, ClassState::Recovering);
    assert!(damaged.files().active.is_empty());
    fetch(&mut Device::new(&signer, 3, radio(1400)).holding(&published), &mut damaged, &published, 0.0, 2.0);
}

#[test]
fn a_payload_that_is_repaired_while_a_bundle_is_built_from_it_does_not_condemn_the_release() {
    let mut signer = Signer::new(1400, 4);
    let published = signer.whole("policy", &noise(1, 50_000), false);
    let mut device = Device::new(&signer, 1, radio(1400)).holding(&published);
    device.files().active.clear();
    device.node.scrub(device.now);
    let checks: Vec<_> = std::iter::from_fn(|| device.node.poll_job()).collect();
    let checked: Vec<_> = checks.into_iter().map(|job| job.run(&device.disk)).collect();
    device.files().briefly_damaged = Some(Key::Payload(published.payloads[0].0.id));
    checked.into_iter().for_each(|done| device.node.finish(device.now, done));
    device.work();
    assert!(device.files().briefly_damaged.is_none());
    fetch(&mut Device::new(&signer, 2, radio(1400)).holding(&published), &mut device, &published, 0.0, 2.0);
}

#[test]
fn devices_of_two_fleets_on_one_wire_soon_leave_each_other_alone() {
    let wire = LinkConfig { kind: LinkKind::Wire, ..radio(1400) };
    let mut devices = [(4, "ours"), (5, "theirs")].map(|(stamp_bits, class)| {
        let mut signer = Signer::new(1400, stamp_bits);
        let published = signer.whole(class, b"x", false);
        Device::new(&signer, stamp_bits.into(), wire).holding(&published)
    });
    meet(&mut devices.each_mut(), 0.0, 100.0, |_| false);
    for device in devices {
        let status = device.node.status(device.now);
        assert_eq!(status.classes.len(), 1);
        assert!(status.links[0].sent_frames < 400, "{:?}", status.links[0]);
    }
}

#[test]
fn idle_links_stay_nearly_silent() {
    let mut signer = Signer::new(1400, 4);
    let published: Vec<_> = (0..12).map(|class| signer.whole(&format!("class-{class}"), b"x", true)).collect();
    let share = |count: u64, link: LinkConfig, seconds: f64| {
        let device = |seed| published.iter().fold(Device::new(&signer, seed, link), Device::holding);
        let mut devices: Vec<_> = (0..count).map(device).collect();
        let mut devices: Vec<_> = devices.iter_mut().collect();
        let sent = |devices: &[&mut Device]| -> u64 {
            let links = devices.iter().flat_map(|device| device.node.status(device.now).links);
            links.map(|link| link.sent_bytes + 60 * link.sent_frames).sum()
        };
        meet(&mut devices, 0.2, seconds / 2.0, |_| false);
        let before = sent(&devices);
        meet(&mut devices, 0.2, seconds, |_| false);
        (sent(&devices) - before) as f64 * 8.0 / seconds / link.rate_bps as f64
    };
    assert!(share(1, radio(1400), 30.0) <= 0.005);
    assert!(share(1, LinkConfig { rate_bps: 50_000, ..radio(256) }, 600.0) <= 0.005);
    assert!(share(1000, radio(1400), 20.0) <= 0.03);
    assert!(share(2, LinkConfig { kind: LinkKind::Wire, rate_bps: 10_000_000, ..radio(1400) }, 600.0) <= 0.00002);
}

#[test]
fn a_beam_goes_on_after_a_bad_read_whenever_it_comes() {
    let beam = LinkConfig { kind: LinkKind::SendOnly, rate_bps: 4000, ..radio(200) };
    for seed in 0..8 {
        let mut signer = Signer::new(200, 0);
        let published = signer.whole("list", &noise(seed, 20_000), true);
        let mut gateway = Device::new(&signer, seed, beam).holding(&published);
        let send_for = |gateway: &mut Device, seconds: u64| {
            let before = gateway.node.counters().sent_symbol_bytes;
            for _ in 0..seconds * 2 {
                gateway.pass(SECOND / 2);
                gateway.speak();
            }
            gateway.node.counters().sent_symbol_bytes - before
        };
        send_for(&mut gateway, seed * 20);
        gateway.files().briefly_damaged = Some(driftcast_core::storage::Key::Payload(published.payloads[0].0.id));
        send_for(&mut gateway, 600);
        let counters = gateway.node.counters();
        assert_eq!((counters.storage_errors, counters.damaged_files), (1, 0), "a bad read is not damage");
        assert!(send_for(&mut gateway, 600) > 60_000, "seed {seed}");
    }
}

#[test]
fn a_link_says_why_it_sends_no_symbols() {
    let mut signer = Signer::new(1400, 4);
    let published = signer.whole("policy", &noise(1, 300_000), false);
    let mut holder = Device::new(&signer, 1, radio(1400)).holding(&published);
    let mut device = Device::new(&signer, 2, radio(1400));
    let why = |device: &Device| device.node.silence(device.now, device.link);
    assert_eq!(why(&holder), Some(Silence::Alone));
    meet(&mut [&mut holder, &mut device], 0.0, 0.5, |_| false);
    assert_eq!((why(&holder), why(&device)), (None, Some(Silence::NotAsked)));
    holder.node.allow(
        holder.link,
        Allowance { ordinary_bytes: 0, urgent_bytes: 100_000, upkeep_bytes: Some(0), ..Allowance::UNLIMITED },
    );
    assert_eq!(why(&holder), Some(Silence::Budget));
    holder.node.allow(holder.link, Allowance::UNLIMITED);
    fetch(&mut holder, &mut device, &published, 0.0, 3.0);
    meet(&mut [&mut holder, &mut device], 0.0, 3.0, |_| false);
    assert!(matches!(why(&holder), Some(Silence::NotAsked | Silence::Alone)));
}

#[test]
fn a_long_wire_does_not_stand_idle_between_the_requests_for_a_large_payload() {
    const STEP_US: u64 = 500;
    const DELAY_US: u64 = 20_000;
    let wire = LinkConfig { kind: LinkKind::Wire, rate_bps: 100_000_000, ..radio(1400) };
    let mut signer = Signer::new(1400, 4);
    let published = signer.whole("maps", &noise(1, 6_000_000), false);
    let mut ends = [Device::new(&signer, 1, wire).holding(&published), Device::new(&signer, 2, wire)];
    let (mut on_the_way, mut symbols_at_us, mut now_us) = (std::collections::VecDeque::new(), Vec::new(), 0);
    while !ends[1].has(&published) {
        assert!(now_us < 5 * SECOND, "it has not come");
        for (place, end) in ends.iter_mut().enumerate() {
            end.pass(STEP_US);
            while let Some(frame) = end.speak() {
                symbols_at_us.extend((place == 0 && frame.len() > 1000).then_some(now_us));
                on_the_way.push_back((now_us + DELAY_US, 1 - place, frame));
            }
        }
        now_us += STEP_US;
        while let Some((_, to, frame)) = on_the_way.pop_front_if(|(at_us, ..)| *at_us <= now_us) {
            ends[to].hear(&frame);
        }
    }
    // The last few symbols may have to be asked for again.
    let pauses_us = symbols_at_us[..symbols_at_us.len() * 9 / 10].windows(2).map(|pair| pair[1] - pair[0]);
    let longest_us = pauses_us.max().unwrap();
    assert!(longest_us < DELAY_US / 4, "the holder paused for {longest_us} us");
}
