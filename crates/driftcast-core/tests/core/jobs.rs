//! The order of jobs, payloads that pass through the disk, and disks that are full or misread.

use driftcast_core::node::{ClassState, Config, Job, JobKind, Lane};
use driftcast_core::storage::Key;

use crate::rig::*;

/// Too large to be held whole.
const LARGE_BYTES: usize = 9_500_000;

fn finish(device: &mut Device, job: Job) {
    device.node.finish(device.now, job.run(&device.disk));
}

/// Runs each lane's job in turn, as if they all took as long, and returns the disk's jobs up to the activation.
fn disk_jobs_until_active(device: &mut Device, mut running: Vec<Job>, published: &Published) -> Vec<(JobKind, u64)> {
    let mut done = Vec::new();
    while !device.has(published) {
        running.extend(std::iter::from_fn(|| device.node.poll_job()));
        assert!(running.iter().filter(|job| job.lane() == Lane::Disk).count() <= 1);
        let job = running.remove(0);
        done.extend((job.lane() == Lane::Disk).then(|| (job.kind(), job.bytes())));
        finish(device, job);
    }
    done
}

/// Frames for every block in turn, as a beam would send them, from the `from`th to the `to`th of each.
fn interleaved(published: &Published, from: u32, to: u32) -> Vec<Vec<u8>> {
    let geometry = published.payloads[0].0.geometry();
    let leaves = |leaf| (0..geometry.blocks).map(move |block| geometry.leaves_of(block).start + leaf);
    published.frames((from..to).flat_map(leaves))
}

#[test]
fn an_urgent_release_waits_for_at_most_one_step_of_other_work_on_the_disk() {
    for (classes, len) in [(20, 50_000), (1, LARGE_BYTES)] {
        let mut signer = Signer::new(1400, 0);
        let ordinary: Vec<_> = (0..classes).map(|n| signer.whole(&format!("c{n}"), &noise(n, len), false)).collect();
        let urgent = signer.whole("revocations", &noise(99, 200_000), true);
        let mut device = Device::new(&signer, 1, radio(1400));
        ordinary.iter().for_each(|published| drop(device.node.import(device.now, published.parcel())));
        let mut running = device.node.poll_job().unwrap();
        while running.kind() != JobKind::Seal {
            finish(&mut device, running);
            running = device.node.poll_job().unwrap();
        }

        device.node.import(device.now, urgent.parcel());
        let jobs = disk_jobs_until_active(&mut device, vec![running], &urgent);
        let kinds: Vec<_> = jobs.iter().map(|(kind, _)| *kind).collect();
        assert_eq!(kinds, [JobKind::Seal, JobKind::Write, JobKind::Seal, JobKind::Activate], "{jobs:?}");
        assert!(jobs[0].1 < 4_000_000 && jobs[2].1 == urgent.payloads[0].0.len, "{jobs:?}");
        device.work();
        assert!(ordinary.iter().all(|published| device.has(published)));
    }
}

#[test]
fn an_urgent_release_does_not_wait_behind_the_one_that_it_supersedes() {
    let mut signer = Signer::new(1400, 0);
    let ordinary: Vec<_> = (0..10).map(|n| signer.whole(&format!("c{n}"), &noise(n, 50_000), false)).collect();
    for last in &ordinary {
        let urgent = signer.whole(last.release.class.as_str(), b"DENY 17", true);
        let mut device = Device::new(&signer, 1, radio(1400));
        ordinary.iter().for_each(|published| drop(device.node.import(device.now, published.parcel())));
        // The first activation holds the disk while the others are assembled, and queue behind it.
        let mut running = Vec::new();
        while let Some(job) = device.node.poll_job() {
            if job.kind() == JobKind::Activate { running.push(job) } else { finish(&mut device, job) }
        }
        device.node.import(device.now, urgent.parcel());
        let jobs = disk_jobs_until_active(&mut device, running, &urgent);
        assert_eq!(jobs.iter().filter(|(kind, _)| *kind == JobKind::Activate).count(), 2, "{jobs:?}");
    }
}

#[test]
fn a_large_payload_is_solved_from_its_journal_across_a_restart_and_damage() {
    let mut signer = Signer::new(1400, 0);
    let text: Vec<u8> = noise(1, LARGE_BYTES).iter().flat_map(|byte| [b'a' + byte % 16, b'a' + byte / 16]).collect();
    let published = signer.whole("maps", &text, false);
    let (spec, mut device) = (published.payloads[0].0, Device::new(&signer, 1, radio(1400)));
    let (needed, journal) = (spec.geometry().block_symbols, Key::Journal(spec.id));
    let hear = |device: &mut Device, from, to| {
        for frame in interleaved(&published, from, to) {
            device.hear(&frame);
            device.pass(100);
        }
        device.pass(5 * SECOND);
    };
    let damage = |device: &Device, at: usize| {
        let mut bytes = device.files().objects[&journal].to_vec();
        bytes[at..at + 3_000].fill(0x55);
        device.files().objects.insert(journal.clone(), bytes.into());
    };
    let have_bytes = |device: &Device| device.status("maps").progress.unwrap().have_bytes;
    device.hear_statement(published.release.statement());
    hear(&mut device, 0, needed * 3 / 4);
    let before = have_bytes(&device);
    damage(&device, 1_000_000);
    device.restart();
    assert!((before - 700_000..before).contains(&have_bytes(&device)), "only the damaged records are lost");

    // This damage is found only when its block is solved, and that block alone is fetched again.
    damage(&device, 3_000_000);
    hear(&mut device, needed * 3 / 4, needed * 3 / 2);
    assert!(!device.has(&published) && spec.len - have_bytes(&device) <= 2 * spec.geometry().block_bytes() as u64);
    hear(&mut device, needed * 3 / 2, needed * 5 / 2 + 10);
    assert!(device.has(&published), "{:?}", device.status("maps"));
    assert!(!device.files().objects.contains_key(&journal));
}

#[test]
fn symbols_that_the_disk_cannot_take_do_not_pile_up_in_memory() {
    let mut signer = Signer::new(1400, 0);
    let published = signer.whole("maps", &noise(1, 2 * LARGE_BYTES), false);
    let (needed, mut device) = (published.payloads[0].0.geometry().block_symbols, Device::new(&signer, 1, radio(1400)));
    device.hear_statement(published.release.statement());
    device.files().is_full = true;
    let frames = interleaved(&published, 0, needed + 5);
    frames.iter().for_each(|frame| device.hear(frame));
    assert!(device.status("maps").progress.unwrap().have_bytes < 8_000_000);

    device.files().is_full = false;
    device.pass(3 * SECOND);
    frames.iter().for_each(|frame| device.hear(frame));
    assert!(device.has(&published), "{:?}", device.status("maps"));
}

#[test]
fn a_payload_that_cannot_be_read_is_kept_and_only_given_up_if_that_lasts() {
    for (outage_s, is_kept) in [(10, true), (60, false)] {
        let mut signer = Signer::new(1400, 0);
        let published = signer.whole("maps", &noise(1, 200_000), false);
        let mut device = Device::new(&signer, 1, radio(1400)).holding(&published);
        device.files().reads_fail = true;
        device.restart();
        (0..outage_s).for_each(|_| device.pass(SECOND));
        assert_eq!(device.node.counters().damaged_files == 0, is_kept);
        device.files().reads_fail = false;
        (0..3).for_each(|_| device.pass(SECOND));
        let mut truck = Device::new(&signer, 2, radio(1400));
        fetch(&mut device, &mut truck, &published, 0.0, 20.0);
        assert_eq!(device.node.status(device.now).storage_trouble, None);
    }
}

#[test]
fn a_full_disk_gives_up_cache_for_the_devices_own_updates_and_takes_it_back_later() {
    for (is_urgent, carries) in [(true, true), (false, true), (true, false)] {
        let mut signer = Signer::new(1400, 0);
        let (old, maps) = (noise(1, 100_000), signer.whole("maps", &noise(2, 500_000), false));
        let first = signer.whole("list", &old, false);
        let second = signer.step("list", &[&old, &b"DENY 17"[..]].concat(), is_urgent);
        let classes = carries.then(|| [name("list")].into());
        let device = Device::with_config(&signer, 1, radio(1400), Config { classes, ..Config::default() });
        let device = device.holding(&first).holding(&maps);
        let used_bytes = device.files().used_bytes();
        device.files().size_bytes = Some(used_bytes);

        let mut device = device.holding(&second);
        assert!(device.has(&second), "{:?}", device.status("list"));
        assert_eq!(device.node.counters().evictions, 1, "no more than was needed");
        assert!(carries || device.has(&maps) && device.status("maps").state == ClassState::Current);

        device.files().size_bytes = None;
        (0..11).for_each(|_| device.pass(60 * SECOND));
        assert!(device.holding(&maps).files().objects.contains_key(&Key::Payload(maps.payloads[0].0.id)));
    }
}

#[test]
fn an_active_bundle_whose_payload_made_way_for_a_revocation_is_served_again_once_that_is_done() {
    let mut signer = Signer::new(1400, 0);
    let (maps, revocation) = (signer.whole("maps", &noise(1, 100_000), false), signer.whole("list", b"DENY 17", true));
    let holder = Device::new(&signer, 1, radio(1400)).holding(&maps);
    let used_bytes = holder.files().used_bytes();
    holder.files().size_bytes = Some(used_bytes);
    let mut holder = holder.holding(&revocation);
    assert!(holder.has(&revocation) && holder.node.counters().evictions > 0);

    holder.files().size_bytes = None;
    fetch(&mut holder, &mut Device::new(&signer, 2, radio(1400)), &maps, 0.0, 5.0);
}

#[test]
fn an_active_release_whose_step_made_way_in_vain_is_served_again_once_there_is_room() {
    let (mut signer, bytes) = (Signer::new(1400, 0), noise(1, 100_000));
    let first = signer.whole("maps", &bytes, false);
    let second = signer.step("maps", &[bytes, noise(2, 10_000)].concat(), true);
    let revocation = signer.whole("list", &noise(3, 1_000), true);
    let holder = Device::new(&signer, 1, radio(1400)).holding(&first).holding(&second);
    holder.files().size_bytes = Some(0);
    let mut holder = holder.holding(&revocation);
    (0..20).for_each(|_| holder.pass(SECOND));
    assert!(!holder.files().objects.contains_key(&Key::Payload(second.release.segments[0].id)));

    holder.files().size_bytes = None;
    (0..5).for_each(|_| holder.pass(SECOND));
    fetch(&mut holder, &mut Device::new(&signer, 2, radio(1400)).holding(&first), &second, 0.0, 5.0);
}

#[test]
fn an_evicted_step_comes_back_although_its_release_has_a_successor() {
    let (mut signer, bytes) = (Signer::new(1400, 0), noise(1, 100_000));
    let first = signer.whole("maps", &bytes, false);
    let revocation = signer.step("maps", &[&bytes[..], &noise(2, 10_000)].concat(), true);
    let active = signer.step("maps", &[&revocation.bundle[..], &noise(3, 1_000)].concat(), false);
    let successor = signer.step("maps", &[&active.bundle[..], &noise(4, 1_000)].concat(), false);
    let mut holder = Device::new(&signer, 1, radio(1400)).holding(&first).holding(&active);
    holder.files().size_bytes = Some(0);
    holder.hear_statement(successor.release.statement());
    (0..20).for_each(|_| holder.pass(SECOND));
    assert!(!holder.files().objects.contains_key(&Key::Payload(active.release.segments[0].id)));

    holder.files().size_bytes = None;
    (0..5).for_each(|_| holder.pass(SECOND));
    fetch(&mut holder, &mut Device::new(&signer, 2, radio(1400)).holding(&first), &active, 0.0, 10.0);
}

/// A device whose disk was all but full when `revocation` came.
fn revoked_on_a_full_disk(signer: &Signer, held: [&Published; 2], revocation: &Published) -> Device {
    let device = held.into_iter().fold(Device::new(signer, 1, radio(1400)), Device::holding);
    let used_bytes = device.files().used_bytes();
    device.files().size_bytes = Some(used_bytes + 10_000);
    let mut device = device.holding(revocation);
    (0..5).for_each(|_| device.pass(SECOND));
    assert!(device.has(revocation) && device.node.counters().evictions > 0);
    device
}

#[test]
fn a_checkpoint_that_came_back_early_to_a_full_disk_makes_way_for_a_routine_release() {
    let mut signer = Signer::new(1400, 0);
    let (maps, list) = (signer.whole("maps", &noise(1, 500_000), false), noise(2, 100_000));
    let first = signer.whole("list", &list, false);
    let revocation = signer.step("list", &[&list, &b"DENY"[..]].concat(), true);
    let routine = signer.step("list", &[&list, &b"DENY more"[..]].concat(), false);
    let has_checkpoint = |device: &Device| device.files().objects.contains_key(&Key::Payload(maps.payloads[0].0.id));
    let device = revoked_on_a_full_disk(&signer, [&maps, &first], &revocation);
    assert!(has_checkpoint(&device));

    let mut device = device.holding(&routine);
    (0..5).for_each(|_| device.pass(SECOND));
    assert!(device.has(&routine), "{:?}", device.status("list"));
    assert!(has_checkpoint(&device));
}

#[test]
fn a_checkpoint_that_no_longer_fits_is_not_written_again_until_there_is_room() {
    let mut signer = Signer::new(1400, 0);
    let (maps, list) = (signer.whole("maps", &noise(1, 500_000), false), noise(2, 100_000));
    let first = signer.whole("list", &list, false);
    let revocation = signer.step("list", &[list, noise(3, 50_000)].concat(), true);
    let mut device = revoked_on_a_full_disk(&signer, [&maps, &first], &revocation);
    let vain_writes = device.files().vain_writes;
    (0..700).for_each(|_| device.pass(SECOND));
    assert_eq!(device.files().vain_writes, vain_writes);

    device.files().size_bytes = None;
    fetch(&mut device, &mut Device::new(&signer, 2, radio(1400)), &maps, 0.0, 10.0);
}

#[test]
fn an_update_that_cannot_fit_is_not_written_again_until_there_is_room() {
    let text = |len| noise(1, len).iter().map(|byte| b'a' + byte % 2).collect::<Vec<_>>();
    // The journal and the payload are refused, or the bundle, or a later step of the bundle.
    for (bundle, free_bytes) in [(noise(1, 500_000), 30_000), (text(500_000), 300_000), (text(9_000_000), 2_500_000)] {
        for is_urgent in [false, true] {
            let mut signer = Signer::new(1400, 0);
            let maps = signer.whole("maps", &bundle, is_urgent);
            let mut holder = Device::new(&signer, 1, radio(1400)).holding(&maps);
            let mut device = Device::new(&signer, 2, radio(1400));
            device.files().size_bytes = Some(free_bytes);
            meet(&mut [&mut holder, &mut device], 0.0, 20.0, |_| false);
            let vain_writes = device.files().vain_writes;
            // Urgent work is tried again each minute.
            (0..if is_urgent { 30 } else { 600 }).for_each(|_| device.pass(SECOND));
            assert!(vain_writes > 0 && !device.has(&maps));
            assert_eq!(device.files().vain_writes, vain_writes);

            device.files().size_bytes = Some(3 * bundle.len());
            (0..3).for_each(|_| device.pass(SECOND));
            assert!(device.has(&maps), "{:?}", device.status("maps"));
        }
    }
}

#[test]
fn a_release_that_is_rejected_or_withheld_keeps_no_evicted_checkpoint_from_neighbours() {
    for (is_rejected, is_urgent) in [(true, false), (true, true), (false, false), (false, true)] {
        let mut signer = Signer::new(1400, 0);
        let (maps, list) = (signer.whole("maps", &noise(1, 500_000), false), noise(2, 100_000));
        let (first, stuck) = (signer.whole("list", &list, false), signer.whole("bans", &noise(3, 3_000), is_urgent));
        let revocation = signer.step("list", &[&list, &b"DENY"[..]].concat(), true);
        let mut device = Device::new(&signer, 1, radio(1400)).holding(&maps).holding(&first);
        device.files().rejected = Some(stuck.release.version);
        device.hear_statement(stuck.release.statement());
        let device = if is_rejected { device.holding(&stuck) } else { device };
        let used_bytes = device.files().used_bytes();
        device.files().size_bytes = Some(used_bytes + 10_000);
        let mut device = device.holding(&revocation);
        (0..5).for_each(|_| device.pass(SECOND));
        assert!(device.has(&revocation) && !device.has(&stuck) && device.node.counters().evictions > 0);

        device.files().size_bytes = None;
        fetch(&mut device, &mut Device::new(&signer, 2, radio(1400)), &maps, 0.0, 10.0);
    }
}

#[test]
fn a_payload_that_a_power_cut_tore_before_its_sync_is_discarded_and_fetched_again() {
    let mut signer = Signer::new(1400, 0);
    let published = signer.whole("maps", &noise(1, 200_000), false);
    let (key, whole) = (Key::Payload(published.payloads[0].0.id), &published.payloads[0].1);
    for torn in [Vec::new(), whole[..100_000].to_vec(), [&whole[..512], &[0; 512], &whole[1024..]].concat()] {
        let config = Config { classes: Some([name("list")].into()), ..Config::default() };
        let mut device = Device::with_config(&signer, 1, radio(1400), config).holding(&published);
        device.files().objects.insert(key.clone(), torn.into());
        device.restart();
        assert_eq!((device.files().objects.get(&key), device.node.counters().damaged_files), (None, 1));
        let device = device.holding(&published);
        assert_eq!(device.files().objects.get(&key), Some(whole));
    }
}

#[test]
fn a_routine_release_gets_the_room_of_the_checkpoint_that_it_replaces_unless_another_class_needs_that() {
    for (free_bytes, is_shared, rival_bytes) in [10_000, 200_000]
        .into_iter()
        .flat_map(|free| [(free, false, 0), (free, true, 0), (free, false, 210_000), (free, false, 300_000)])
    {
        let mut signer = Signer::new(1400, 0);
        let old = signer.whole("maps", &noise(1, 500_000), false);
        let other = signer.whole("cargo", &if is_shared { noise(1, 500_000) } else { noise(3, 100) }, false);
        let mut device = Device::new(&signer, 1, radio(1400)).holding(&old).holding(&other);
        let used_bytes = device.files().used_bytes();
        device.files().size_bytes = Some(used_bytes + free_bytes);
        if rival_bytes > 0 {
            device = device.holding(&signer.whole("cargo", &noise(4, rival_bytes), false));
        }
        let new = signer.whole("maps", &noise(2, 150_000), false);
        let mut holder = Device::new(&signer, 2, radio(1400)).holding(&new);
        meet(&mut [&mut holder, &mut device], 0.0, 10.0, |_| false);
        let active = if is_shared { &old } else { &new };
        assert!(device.has(active), "{free_bytes} {rival_bytes}: {:?}", device.status("maps"));
        assert!(device.files().objects.contains_key(&Key::Payload(active.payloads[0].0.id)));
    }
}

#[test]
fn a_routine_release_leaves_the_checkpoint_that_it_replaces_where_neighbours_could_lose_by_that() {
    // The new bundle's length, whether the old one is a revocation, and whether there is a check.
    for (len, is_urgent, has_checks) in [(400_000, false, false), (150_000, true, false), (150_000, false, true)] {
        for free_bytes in [10_000, 200_000] {
            let mut signer = Signer::new(1400, 0);
            let old = signer.whole("maps", &noise(1, 500_000), is_urgent);
            let new = signer.whole("maps", &noise(2, len), false);
            let mut device = Device::new(&signer, 1, radio(1400)).holding(&old);
            let used_bytes = device.files().used_bytes();
            device.files().size_bytes = Some(used_bytes + free_bytes);
            device.files().has_checks = has_checks;
            let mut holder = Device::new(&signer, 2, radio(1400)).holding(&new);
            meet(&mut [&mut holder, &mut device], 0.0, 10.0, |_| false);
            assert!(device.has(&old), "{:?}", device.status("maps"));
            assert!(device.files().objects.contains_key(&Key::Payload(old.payloads[0].0.id)));
        }
    }
}
