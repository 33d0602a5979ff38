mod room;

use std::collections::BTreeSet;

use driftcast_core::node::ClassState;
use driftcast_core::statement::Statement;
use driftcast_core::storage::Key;

use crate::rig::*;

#[test]
fn a_replayed_release_is_refused_without_a_signature_check() {
    let mut signer = Signer::new(1400, 4);
    let (old, new) = (signer.whole("policy", b"old", true), signer.whole("policy", b"new", false));
    let mut device = Device::new(&signer, 1, radio(1400)).holding(&new);
    device.restart();
    device.hear_statement(old.release.statement());
    old.frames(0..20).iter().for_each(|frame| device.hear(frame));
    assert_eq!(device.node.import(device.now, old.parcel()).not_newer, 1);
    device.work();
    assert!(device.has(&new));
    assert_eq!(device.node.counters().signature_checks, 0);
}

#[test]
fn a_newer_release_evicts_an_ordinary_partial_one_for_good() {
    let mut signer = Signer::new(1400, 4);
    let between = signer.whole("policy", &noise(1, 100_000), false);
    let newest = signer.whole("policy", &noise(2, 100_000), false);
    let mut device = Device::new(&signer, 1, radio(1400));
    device.hear_statement(between.release.statement());
    between.frames(0..40).iter().for_each(|frame| device.hear(frame));
    device.pass(SECOND);
    let journal = Key::Journal(between.payloads[0].0.id);
    assert!(device.files().objects.contains_key(&journal));

    device.hear_statement(newest.release.statement());
    assert!(!device.files().objects.contains_key(&journal));
    meet(&mut [&mut Device::new(&signer, 2, radio(1400)).holding(&between), &mut device], 0.0, 5.0, |_| false);
    assert_eq!((device.status("policy").version, device.status("policy").state), (None, ClassState::Fetching));
}

#[test]
fn withheld_releases_cannot_block_an_urgent_one() {
    let mut signer = Signer::new(1400, 4);
    let urgent = signer.whole("policy", &noise(1, 50_000), true);
    let withheld: Vec<_> = (2..6).map(|seed| signer.whole("policy", &noise(seed, 50_000), false)).collect();
    let mut holder = Device::new(&signer, 1, radio(1400)).holding(&urgent);
    let mut device = Device::new(&signer, 2, radio(1400));
    // The relay gets every later release in first, and keeps announcing them.
    for _ in 0..1500 {
        for release in withheld.iter().rev() {
            device.hear_statement(release.release.statement());
        }
        meet(&mut [&mut holder, &mut device], 0.1, 0.01, |_| false);
    }
    assert!(device.has(&urgent));
    assert_eq!(device.status("policy").newest_version, Some(withheld[3].release.version));
    assert!(device.node.counters().signature_checks <= 5);
}

#[test]
fn heads_of_later_releases_without_their_pieces_cannot_block_an_urgent_one() {
    let mut signer = Signer::new(200, 4);
    let class = "a-name-that-makes-two-pieces";
    signer.whole(class, b"0", false);
    let urgent = signer.step(class, b"revoked", true);
    let heads: Vec<_> = (0..100)
        .map(|seed| signer.step(class, &noise(seed, 9), false).release.statement().pieces()[0].clone())
        .collect();
    let mut holder = Device::new(&signer, 1, radio(200)).holding(&urgent);
    let mut device = Device::new(&signer, 2, radio(200));
    for head in heads.iter().cycle().take(3000) {
        let mut frame = Vec::new();
        driftcast_core::wire::write_piece(&mut frame, true, head);
        device.hear(&frame);
        meet(&mut [&mut holder, &mut device], 0.1, 0.001, |_| false);
    }
    assert!(device.has(&urgent));
    assert!(device.node.counters().signature_checks <= 101);
}

#[test]
fn a_week_of_bundles_stays_under_the_cap_and_leaves_nothing_behind() {
    let mut signer = Signer::new(1400, 4);
    let config = driftcast_core::node::Config { classes: None, storage_cap_bytes: 700_000, ..Default::default() };
    let mut truck = Device::with_config(&signer, 1, radio(1400), config);
    let mut holder = Device::new(&signer, 2, radio(1400));
    let mut last = Vec::new();
    for number in 0..280 {
        last.insert(0, signer.whole(&format!("class-{}", number % 3), &noise(number, 60_000), number % 4 == 0));
        last.truncate(3);
        holder = holder.holding(&last[0]);
        // Often too short to finish.
        meet(&mut [&mut holder, &mut truck], 0.2, 0.1 + 0.1 * (number % 5) as f64, |_| false);
        [&mut holder, &mut truck].into_iter().for_each(|device| device.pass(2160 * SECOND));
    }
    meet(&mut [&mut holder, &mut truck], 0.2, 3.0, |_| false);
    assert!(last.iter().all(|published| truck.has(published)));
    assert!(truck.files().peak_bytes <= 700_000);
    // The files are exactly the notes and the releases that are kept, each with its whole payload and its Merkle cap.
    let files = truck.files();
    let stored = files.objects.iter().filter(|(key, _)| matches!(key, Key::Release(..)));
    let releases =
        stored.map(|(_, bytes)| signer.trust.verify_release(&Statement::from_bytes(bytes).unwrap()).unwrap());
    let mut expected = BTreeSet::from([Key::Notes]);
    for release in releases {
        let id = release.checkpoint.payload.id;
        expected.extend([Key::Release(release.class.clone(), release.version), Key::Payload(id), Key::MerkleCap(id)]);
    }
    assert_eq!(files.objects.keys().cloned().collect::<BTreeSet<_>>(), expected);
    assert!(expected.len() <= 1 + 3 * 3 * 3);
}

#[test]
fn a_relay_cannot_go_round_many_withheld_releases_for_ever() {
    let mut signer = Signer::new(1400, 4);
    let urgent = signer.whole("policy", &noise(1, 50_000), true);
    let withheld: Vec<_> = (2..42).map(|seed| signer.whole("policy", &noise(seed, 500), false)).collect();
    let mut holder = Device::new(&signer, 1, radio(1400)).holding(&urgent);
    let mut device = Device::new(&signer, 2, radio(1400));
    // The relay is always first to speak when a turn ends.
    while !device.has(&urgent) && device.now.uptime.0 < 150 * SECOND {
        withheld.iter().rev().for_each(|release| device.hear_statement(release.release.statement()));
        meet(&mut [&mut holder, &mut device], 0.1, 0.001, |_| false);
    }
    assert!(device.has(&urgent));
}

#[test]
fn a_replayed_heartbeat_is_refused_without_a_signature_check() {
    let mut signer = Signer::new(1400, 4);
    let (old, new) = (signer.heartbeat(START_MS - 5000), signer.heartbeat(START_MS - 1000));
    let mut device = Device::new(&signer, 1, radio(1400));
    [&new, &old, &new, &old].into_iter().for_each(|heartbeat| device.hear_statement(heartbeat));
    assert_eq!(device.node.heartbeat().unwrap().time.unix_ms(), START_MS - 1000);
    assert_eq!(device.node.counters().signature_checks, 1);
}

#[test]
fn a_device_left_with_only_its_floor_refuses_an_older_release() {
    let mut signer = Signer::new(1400, 4);
    let (old, new) = (signer.whole("policy", b"old", true), signer.whole("policy", b"new", false));
    let mut device = Device::new(&signer, 1, radio(1400)).holding(&new);
    device.files().objects.clear();
    device.files().active.clear();
    device.restart();
    assert_eq!(device.node.import(device.now, old.parcel()).not_newer, 1);
    assert!(device.holding(&new).has(&new));
}

/// A device that has heard of an urgent release and its successor, and has room to fetch only one of them.
fn cramped_device(between_bytes: usize, newest_bytes: usize) -> (Signer, Published, Published, Device) {
    let mut signer = Signer::new(1400, 4);
    let between = signer.whole("policy", &noise(1, between_bytes), true);
    let newest = signer.whole("policy", &noise(2, newest_bytes), false);
    let config = driftcast_core::node::Config { classes: None, storage_cap_bytes: 520_000, ..Default::default() };
    let mut device = Device::with_config(&signer, 1, radio(1400), config);
    device.hear_statement(between.release.statement());
    device.hear_statement(newest.release.statement());
    (signer, between, newest, device)
}

#[test]
fn an_in_between_release_that_nobody_has_cannot_keep_the_room_from_the_newest() {
    let (signer, between, newest, mut device) = cramped_device(90_000, 100_000);
    between.frames(0..40).iter().for_each(|frame| device.hear(frame));
    fetch(&mut Device::new(&signer, 2, radio(1400)).holding(&newest), &mut device, &newest, 0.1, 10.0);
    assert!(device.files().peak_bytes <= 520_000);
}

#[test]
fn a_withheld_release_cannot_keep_the_room_from_an_urgent_one() {
    let (signer, between, _, mut device) = cramped_device(100_000, 90_000);
    fetch(&mut Device::new(&signer, 2, radio(1400)).holding(&between), &mut device, &between, 0.1, 20.0);
    assert!(device.files().peak_bytes <= 520_000);
}

#[test]
fn a_cramped_device_at_once_takes_an_urgent_release_that_it_is_offered_after_the_newest() {
    let (signer, between, newest, _) = cramped_device(100_000, 90_000);
    let config = driftcast_core::node::Config { storage_cap_bytes: 520_000, ..Default::default() };
    let mut device = Device::with_config(&signer, 1, radio(1400), config);
    device.hear_statement(newest.release.statement());
    device.hear_statement(between.release.statement());
    fetch(&mut Device::new(&signer, 2, radio(1400)).holding(&between), &mut device, &between, 0.1, 2.0);
}

#[test]
fn a_cramped_device_keeps_half_of_the_newest_release_between_contacts() {
    let (_, _, newest, mut device) = cramped_device(90_000, 100_000);
    let needed = newest.payloads[0].0.len as u32 / u32::from(newest.payloads[0].0.symbol_size) + 3;
    newest.frames(0..needed / 2).iter().for_each(|frame| device.hear(frame));
    (0..6 * 60).for_each(|_| device.pass(60 * SECOND));
    newest.frames(needed / 2..needed).iter().for_each(|frame| device.hear(frame));
    assert!(device.has(&newest));
}

#[test]
fn a_newcomer_gives_up_a_release_that_nobody_has_for_one_that_is_coming() {
    let mut signer = Signer::new(1400, 4);
    let slow = driftcast_core::node::LinkConfig { rate_bps: 50_000, ..radio(1400) };
    let (mut holder, mut truck) = (Device::new(&signer, 1, slow), Device::new(&signer, 2, slow));
    truck.hear_statement(signer.whole("policy", &noise(0, 60_000), true).release.statement());
    // Each takes three times as long to fetch as it stays the newest.
    for seed in 1..10 {
        holder = holder.holding(&signer.whole("policy", &noise(seed, 60_000), true));
        meet(&mut [&mut holder, &mut truck], 0.0, 4.0, |_| false);
    }
    assert!(truck.status("policy").version.is_some());
}

#[test]
fn a_parcel_with_an_in_between_release_gives_the_room_to_the_newest() {
    let (mut signer, between, newest, mut device) = cramped_device(90_000, 100_000);
    // Without its floor, it may activate only what the heartbeat vouches for.
    device.is_enrolled = false;
    device.restart();
    device.pass(600 * SECOND);
    let mut parcel = newest.parcel();
    parcel.statements.extend([between.release.statement().clone(), signer.heartbeat(device.now.wall_ms)]);
    parcel.payloads.extend(between.parcel().payloads);
    device.node.import(device.now, parcel);
    device.work();
    assert!(device.has(&newest), "{:?}", device.status("policy"));
}

#[test]
fn withheld_releases_do_not_delay_the_one_that_a_neighbour_has() {
    // The relay either gives nothing of them, or a few symbols of each.
    for (held, symbols) in [(0, 0), (3, 0), (6, 0), (0, 2), (6, 2)] {
        let mut signer = Signer::new(1400, 4);
        let releases: Vec<_> = (0..8).map(|seed| signer.whole("policy", &noise(seed, 20_000), true)).collect();
        let mut holder = Device::new(&signer, 1, radio(1400)).holding(&releases[held]);
        let mut device = Device::new(&signer, 2, radio(1400));
        for (_, withheld) in releases.iter().enumerate().rev().filter(|(place, _)| *place != held) {
            device.hear_statement(withheld.release.statement());
            withheld.frames(0..symbols).iter().for_each(|frame| device.hear(frame));
        }
        meet(&mut [&mut holder, &mut device], 0.0, 2.0, |_| false);
        assert!(device.has(&releases[held]), "release {held}, after {symbols} symbols of the others");
    }
}

#[test]
fn announcements_do_not_cost_a_device_what_it_has_fetched_of_an_urgent_release() {
    let mut signer = Signer::new(1400, 4);
    let releases: Vec<_> = (0..20).map(|seed| signer.whole("policy", &noise(seed, 100_000), true)).collect();
    let (begun, mut device) = (&releases[0], Device::new(&signer, 1, radio(1400)));
    let needed = begun.payloads[0].0.len as u32 / u32::from(begun.payloads[0].0.symbol_size) + 3;
    device.hear_statement(begun.release.statement());
    begun.frames(0..needed / 2).iter().for_each(|frame| device.hear(frame));
    for withheld in releases[1..].iter().rev() {
        device.pass(4 * SECOND);
        device.hear_statement(withheld.release.statement());
    }
    begun.frames(needed / 2..needed).iter().for_each(|frame| device.hear(frame));
    assert!(device.has(begun));
}

#[test]
fn an_in_between_release_comes_by_its_checkpoint_although_withheld_ones_were_announced_after_it() {
    let mut signer = Signer::new(1400, 4);
    let first = signer.whole("policy", &noise(0, 20_000), false);
    let mut urgent = signer.urgent_step_and_checkpoint("policy", &[noise(0, 20_000), noise(1, 2_000)].concat());
    urgent.payloads.truncate(1);
    let [withheld, newest] = [2, 3].map(|seed| signer.whole("policy", &noise(seed, 20_000), true));
    let mut holder = Device::new(&signer, 1, radio(1400)).holding(&urgent);
    let mut device = Device::new(&signer, 2, radio(1400)).holding(&first);
    [&newest, &urgent, &withheld].into_iter().for_each(|it| device.hear_statement(it.release.statement()));
    fetch(&mut holder, &mut device, &urgent, 0.0, 30.0);
}

#[test]
fn two_targets_that_both_patch_to_the_wrong_bytes_are_each_tried_once() {
    let (mut signer, mut forgotten) = (Signer::new(256, 0), Signer::new(256, 0));
    let own = forgotten.whole("bans", &noise(0, 5_000), false);
    let mut truck = Device::new(&signer, 1, radio(256)).holding(&own);
    let mut last = signer.whole("bans", &noise(1, 5_000), false);
    for is_urgent in [true, false] {
        last = crate::reserves::extend(&mut signer, &last, 300, is_urgent);
        let mut steps = last.parcel();
        steps.payloads.remove(0);
        truck.node.import(truck.now, steps);
        assert!(truck.start_job_after(200).is_none() && truck.has(&own));
    }
    assert!(truck.holding(&last).has(&last));
}
