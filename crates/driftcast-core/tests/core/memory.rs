//! Devices with little memory, and the work that gives way to urgent or later work.

use driftcast_core::node::{ClassState, Config, Job, JobKind, Lane, LinkConfig, LinkKind};
use driftcast_core::storage::Key;

use crate::rig::*;

fn device(signer: &Signer, memory_mb: u64) -> Device {
    Device::with_config(signer, 1, radio(1400), Config { memory_bytes: memory_mb * 1_000_000, ..Config::default() })
}

pub fn text(seed: u64, len: usize) -> Vec<u8> {
    noise(seed, len).iter().map(|byte| b'a' + byte % 16).collect()
}

/// Versions of a compressed file, whose patches take about 22 MB.
fn compressed(seed: u64, count: usize) -> Vec<Vec<u8>> {
    let mut content = text(seed, 6_000_000);
    let next = |_| {
        content.splice(1_000..1_000, *b"a new rule");
        zstd::bulk::compress(&content, 3).unwrap()
    };
    (0..count).map(next).collect()
}

/// Runs every job but those that `is_held` picks, and returns those.
fn work_but(device: &mut Device, is_held: impl Fn(&Job) -> bool) -> Vec<Job> {
    let mut held = Vec::new();
    while let Some(job) = device.node.poll_job() {
        if is_held(&job) { held.push(job) } else { finish(device, job) }
    }
    held
}

fn finish(device: &mut Device, job: Job) {
    device.node.finish(device.now, job.run_until_cancelled(&device.disk));
}

#[test]
fn the_smallest_device_patches_a_bundle_larger_than_its_memory_from_its_own_version_or_the_checkpoint() {
    for mut bundle in [text(1, 24_000_000), noise(1, 8_000_000), text(2, 8_000_000)] {
        let mut signer = Signer::new(1400, 0);
        let first = signer.whole("maps", &bundle, false);
        let (mut old, mut last) = (device(&signer, 32).holding(&first), first.clone());
        for step in 1..3 {
            bundle.splice(step * 3_000_000..step * 3_000_000 + 7, text(9, 40));
            last = signer.step("maps", &bundle, false);
            old = old.holding(&last);
            assert!(old.has(&last), "{:?}", old.status("maps"));
        }
        let new = device(&signer, 32).holding(&last);
        assert!(new.has(&last), "{:?}", new.status("maps"));
    }
}

#[test]
fn the_smallest_device_needs_no_more_room_than_any_other_for_a_checkpoint_and_steps() {
    for (len, moved) in [(10_000_000, 0), (14_000_000, 9_000_000)] {
        let (mut signer, mut bundle) = (Signer::new(1400, 0), text(2, len));
        let first = signer.whole("maps", &text(1, len), false);
        signer.whole("maps", &bundle, false);
        bundle.rotate_left(moved);
        signer.step("maps", &bundle, false);
        bundle.splice(5_000..5_000, *b"a new rule");
        let last = signer.step("maps", &bundle, true);
        let config = Config { memory_bytes: 32_000_000, storage_cap_bytes: len as u64 * 33 / 10, ..Config::default() };
        let device = Device::with_config(&signer, 1, radio(1400), config).holding(&first).holding(&last);
        assert!(device.has(&last), "{:?}", device.status("maps"));
    }
}

#[test]
fn the_smallest_device_makes_the_checkpoint_that_it_has_patched_to_or_past() {
    for (mut bundle, is_past) in [(text(1, 8_000_000), false), (text(2, 8_000_000), true), (noise(1, 8_000_000), true)]
    {
        let mut signer = Signer::new(1400, 0);
        let first = signer.whole("maps", &bundle, false);
        let mut small = device(&signer, 32).holding(&first);
        bundle.splice(5_000..5_000, text(9, if is_past { 40 } else { 2_000_000 }));
        bundle.truncate(8_000_000);
        let mut last = signer.step_and_checkpoint("maps", &bundle);
        if is_past {
            bundle.splice(9_000..9_000, *b"a new rule");
            last = signer.step("maps", &bundle, false);
        }
        small = small.holding(&Published { payloads: last.payloads[1..].to_vec(), ..last.clone() });
        assert!(small.has(&last), "{:?}", small.status("maps"));
        assert_eq!(small.node.counters().unmade_checkpoints, 0);
        fetch(&mut small, &mut Device::new(&signer, 2, radio(1400)), &last, 0.0, 120.0);
    }
}

#[test]
fn a_device_that_cannot_make_the_checkpoint_gives_a_newcomer_the_former_one_and_the_steps() {
    for (kind, is_urgent) in [LinkKind::Shared, LinkKind::Wire].into_iter().flat_map(|it| [(it, false), (it, true)]) {
        let (mut signer, mut bundle) = (Signer::new(1400, 0), text(1, 400_000));
        let first = signer.whole("maps", &bundle, is_urgent);
        bundle.splice(5_000..5_000, text(9, 4_000));
        let last = signer.step_and_stored_checkpoint("maps", &bundle);
        let link = LinkConfig { kind, ..radio(1400) };
        let holder = Device::new(&signer, 1, link).holding(&first);
        let mut holder = holder.holding(&Published { payloads: last.payloads[1..].to_vec(), ..last.clone() });
        holder.restart();
        assert!(holder.has(&last) && holder.node.counters().unmade_checkpoints == 1);

        let mut new = Device::new(&signer, 2, link);
        meet(&mut [&mut holder, &mut new], 0.0, 30.0, |devices| devices[1].node.counters().symbols_accepted > 50);
        new.restart();
        fetch(&mut holder, &mut new, &last, 0.1, 30.0);
        assert!(is_urgent || new.node.counters().activations == 1, "a superseded release was activated");
        fetch(&mut new, &mut Device::new(&signer, 3, link), &last, 0.1, 30.0);
    }
}

#[test]
#[should_panic(expected = "not there after")]
fn a_device_that_cannot_make_the_checkpoint_serves_a_newcomer_after_a_rotation() {
    let (mut signer, mut bundle) = (Signer::new(1400, 0), text(1, 400_000));
    let first = signer.whole("maps", &bundle, false);
    bundle.splice(5_000..5_000, text(9, 4_000));
    let moved = signer.step_and_stored_checkpoint("maps", &bundle);
    let without_checkpoint = |it: &Published| Published { payloads: it.payloads[1..].to_vec(), ..it.clone() };
    let mut holder = device(&signer, 32).holding(&first).holding(&without_checkpoint(&moved));
    holder.hear_statement(&signer.rotate(&[]));
    let last = signer.repeat(&moved);
    let mut holder = holder.holding(&without_checkpoint(&last));
    assert_eq!(holder.status("maps").state, ClassState::Current);
    fetch(&mut holder, &mut Device::new(&signer, 2, radio(1400)), &last, 0.0, 30.0);
}

#[test]
fn former_releases_that_lead_nowhere_cost_a_newcomer_few_checks_and_keep_it_from_nothing() {
    let mut signer = Signer::new(1400, 0);
    let versions: Vec<_> = (0..20).map(|seed| signer.whole("maps", &noise(seed, 50_000), false)).collect();
    let (newer, former) = versions.split_last().unwrap();
    let last = &signer.step_and_checkpoint("maps", &[&newer.bundle[..], b"a new rule"].concat());
    let mut new = Device::new(&signer, 1, radio(1400));
    new.hear_statement(last.release.statement());
    for replayed in former.iter().cycle().take(300) {
        new.pass(SECOND / 10);
        new.hear_statement(replayed.release.statement());
        replayed.frames(0..50).iter().for_each(|frame| new.hear(frame));
    }
    let counters = new.node.counters();
    assert!((2..=11).contains(&counters.signature_checks) && counters.symbols_accepted == 0, "{counters:?}");
    fetch(&mut Device::new(&signer, 2, radio(1400)).holding(last), &mut new, last, 0.0, 5.0);
}

#[test]
fn the_smallest_device_patches_inside_an_xz_file_whose_content_is_far_smaller_than_its_dictionary() {
    let (mut signer, mut content) = (Signer::new(1400, 0), text(1, 800_000));
    let xz = |content: &[u8]| liblzma::encode_all(content, 6).unwrap();
    let first = signer.whole("maps", &xz(&content), false);
    let small = device(&signer, 32).holding(&first);
    let (mut holder, mut new) = (Device::new(&signer, 2, radio(1400)).holding(&first), device(&signer, 32));
    let symbols = first.payloads[0].0.len / u64::from(first.payloads[0].0.symbol_size);
    meet(&mut [&mut holder, &mut new], 0.0, 60.0, |devices| devices[1].node.counters().symbols_accepted > symbols / 2);
    assert!(!new.has(&first));
    content.splice(1_000..1_000, *b"a new rule");
    let second = signer.step_and_checkpoint("maps", &xz(&content));
    let small = small.holding(&Published { payloads: second.payloads[1..].to_vec(), ..second.clone() });
    assert!(small.has(&second), "{:?}", small.status("maps"));

    fetch(&mut holder.holding(&second), &mut new, &second, 0.0, 120.0);
    assert!(new.node.counters().symbols_accepted < symbols * 5 / 4, "the newcomer goes on with its first checkpoint");
}

#[test]
fn a_damaged_base_is_found_out_when_the_versions_stay_on_the_disk() {
    let (mut signer, mut bundle) = (Signer::new(1400, 0), noise(1, 12_000_000));
    let first = signer.whole("maps", &bundle, false);
    let device = device(&signer, 32).holding(&first);
    device.files().active.get_mut(&name("maps")).unwrap().1 = noise(2, bundle.len()).into();
    bundle[7] ^= 1;
    let second = signer.step("maps", &bundle, false);
    let device = device.holding(&second);
    assert!(device.has(&second), "{:?}", device.status("maps"));
    assert_eq!(device.node.counters().damaged_files, 1);
}

#[test]
fn a_patch_that_needs_too_much_memory_gives_way_to_the_checkpoint_or_is_reported_and_blocks_nothing() {
    let (mut signer, versions) = (Signer::new(1400, 0), compressed(1, 3));
    let first = signer.whole("maps", &versions[0], false);
    let mut small = device(&signer, 32).holding(&first);
    let second = signer.step_and_checkpoint("maps", &versions[1]);
    let mut holder = Device::new(&signer, 2, radio(1400)).holding(&second);
    small = small.holding(&Published { payloads: second.payloads[1..].to_vec(), ..second.clone() });
    assert_eq!(small.status("maps").progress.unwrap().have_bytes, 0, "the patch is of no use to it");
    fetch(&mut holder, &mut small, &second, 0.0, 120.0);
    assert!(small.node.counters().symbols_accepted > 2_000, "it came by the checkpoint");

    // No issuer makes such a release any more.
    let (third, urgent) = (signer.step("maps", &versions[2], false), signer.whole("list", b"DENY 17", true));
    let small = small.holding(&third).holding(&urgent);
    let status = small.status("maps");
    assert!(small.has(&second) && small.has(&urgent) && status.state == ClassState::NoRoom);
    assert!(small.files().objects.contains_key(&Key::Payload(third.payloads[1].0.id)), "it is still relayed");
    let short_bytes: u64 = status.note.unwrap().split(' ').find_map(|word| word.parse().ok()).unwrap();
    let enough = device(&signer, 32 + short_bytes.div_ceil(1_000_000)).holding(&second).holding(&third);
    assert!(enough.has(&third), "{:?}", enough.status("maps"));
}

#[test]
fn a_job_that_the_program_died_in_is_not_given_that_memory_again() {
    let (mut signer, versions) = (Signer::new(1400, 0), compressed(1, 2));
    let first = signer.whole("maps", &versions[0], false);
    let mut device = device(&signer, 128).holding(&first);
    let second = signer.step_and_checkpoint("maps", &versions[1]);
    let mut parcel = second.parcel();
    parcel.payloads.remove(0);
    device.node.import(device.now, parcel);
    let risky = work_but(&mut device, |job| job.memory_risk().is_some());
    assert_eq!(risky[0].memory_risk(), Some((&name("maps"), second.release.version)));

    device.fatal = vec![(name("maps"), second.release.version)];
    device.restart();
    assert!(device.has(&first));
    assert!(device.holding(&second).has(&second));
}

#[test]
fn long_patches_hold_up_no_urgent_release_whether_it_needs_a_worker_or_their_memory() {
    let (mut signer, versions) = (Signer::new(1400, 0), compressed(1, 2));
    let classes = ["a", "b", "c", "rules"];
    let first = classes.map(|class| signer.whole(class, &versions[0], false));
    let second = classes.map(|class| signer.step(class, &versions[1], class == "rules"));
    let list = signer.whole("list", &text(3, 50_000), true);
    for (memory_mb, patched_at_once) in [(100, 2), (48, 1)] {
        let mut device = first.iter().fold(device(&signer, memory_mb), Device::holding);
        second[..3].iter().for_each(|published| drop(device.node.import(device.now, published.parcel())));
        let is_long = |job: &Job| job.memory_risk().is_some() && !job.is_urgent();
        let long = work_but(&mut device, is_long);
        assert_eq!(long.len(), patched_at_once);

        device.node.import(device.now, list.parcel());
        assert!(work_but(&mut device, is_long).is_empty() && device.has(&list));

        device.node.import(device.now, second[3].parcel());
        assert!(work_but(&mut device, is_long).is_empty());
        let had_room = device.has(&second[3]);
        assert_eq!(had_room, memory_mb == 100);
        long.into_iter().for_each(|job| finish(&mut device, job));
        let later = work_but(&mut device, is_long);
        assert!(device.has(&second[3]));
        assert_eq!(
            second[..3].iter().any(|published| device.has(published)),
            had_room,
            "only a lack of memory cancels"
        );
        later.into_iter().for_each(|job| finish(&mut device, job));
        device.work();
        assert!(second.iter().all(|published| device.has(published)));
    }
}

#[test]
fn patching_to_a_superseded_version_is_cancelled() {
    let (mut signer, versions) = (Signer::new(1400, 0), compressed(1, 2));
    let first = signer.whole("maps", &versions[0], false);
    let (second, third) = (signer.step("maps", &versions[1], false), signer.whole("maps", b"DENY ALL", true));
    let mut device = device(&signer, 1000).holding(&first);
    device.node.import(device.now, second.parcel());
    let stale = work_but(&mut device, |job| job.kind() == JobKind::Assemble).remove(0);
    device.node.import(device.now, third.parcel());
    work_but(&mut device, |_| false);
    finish(&mut device, stale);
    let next = device.node.poll_job().unwrap();
    assert_eq!(next.kind(), JobKind::Remove, "it made no version to go on from");
    finish(&mut device, next);
    device.work();
    assert!(device.has(&third));
}

#[test]
fn the_check_of_an_urgent_version_gives_way_to_a_later_one_but_a_storm_does_not_stop_every_check() {
    for count in [2, 5] {
        let mut signer = Signer::new(1400, 0);
        let mut device = Device::new(&signer, 1, radio(1400));
        device.files().has_checks = true;
        let (mut check, mut versions, mut activated) = (None, Vec::new(), Vec::new());
        for number in 0..=count {
            if number < count {
                versions.push(signer.whole("list", &[number], true));
                device.node.import(device.now, versions[number as usize].parcel());
            }
            // Each check ends only after the next release has come.
            let begun = work_but(&mut device, |job| job.lane() == Lane::Outside).pop();
            check.take().into_iter().for_each(|job| finish(&mut device, job));
            check = begun.or(work_but(&mut device, |job| job.lane() == Lane::Outside).pop());
            activated.extend(versions.iter().position(|published| device.has(published)));
        }
        assert_eq!(activated.first(), Some(&1));
        check.into_iter().for_each(|job| finish(&mut device, job));
        device.work();
        assert!(device.has(versions.last().unwrap()));
    }
}

#[test]
fn a_device_below_the_smallest_limit_leaves_out_what_it_could_not_fetch_and_takes_the_rest() {
    let mut signer = Signer::new(1400, 0);
    let (maps, list) = (signer.whole("maps", &noise(1, 3_000_000), false), signer.whole("list", b"DENY 17", true));
    let device = device(&signer, 12).holding(&maps).holding(&list);
    assert!(device.has(&list) && device.status("maps").note.unwrap().contains("more memory"));
    assert!(!device.files().objects.contains_key(&Key::Payload(maps.payloads[0].0.id)));
}

#[test]
fn a_link_that_outruns_the_solver_does_not_fill_the_memory_and_holds_up_nothing_small_or_urgent() {
    let mut signer = Signer::new(256, 0);
    let large = [1, 2, 3, 4, 5].map(|seed| signer.whole(&format!("maps-{seed}"), &noise(seed, 6_000_000), false));
    let (small, urgent) =
        (signer.whole("rules", &noise(6, 400_000), false), signer.whole("deny", &noise(7, 600_000), true));
    let mut device = device(&signer, 32);
    let mut solves = Vec::new();
    let mut taken_bytes = |device: &mut Device, published: &Published| {
        let before = device.node.counters().symbols_accepted;
        // Each block arrives in one batch, so it waits for the solver before the journal has it.
        for frames in enough_frames(published) {
            device.now.uptime = device.now.uptime + 10_000;
            for frame in frames {
                device.node.receive(device.now, device.link, &frame);
            }
            device.node.wake(device.now);
            solves.extend(work_but(device, |job| job.kind() == JobKind::Solve));
        }
        (device.node.counters().symbols_accepted - before) * published.payloads[0].0.geometry().symbol_size as u64
    };
    let all = || large.iter().chain([&small, &urgent]);
    all().for_each(|published| device.hear_statement(published.release.statement()));
    let held_bytes: u64 = large.iter().map(|published| taken_bytes(&mut device, published)).sum();
    assert!(held_bytes < 16_000_000, "{held_bytes} bytes wait for the solver");
    assert!(taken_bytes(&mut device, &small) >= 400_000 && taken_bytes(&mut device, &urgent) >= 600_000);

    solves.into_iter().for_each(|job| finish(&mut device, job));
    device.pass(0);
    device.pass(20_000);
    for published in all() {
        for frame in enough_frames(published).concat() {
            device.hear(&frame);
            device.pass(100);
        }
        assert!(device.has(published), "{:?}", device.status(published.release.class.as_str()));
    }
}

/// The frames for each block of the checkpoint.
fn enough_frames(published: &Published) -> Vec<Vec<Vec<u8>>> {
    let geometry = published.payloads[0].0.geometry();
    let enough = |block| geometry.leaves_of(block).take(geometry.block_symbols as usize + 8);
    (0..geometry.blocks).map(|block| published.frames(enough(block))).collect()
}
