//! Room goes to what can finish, what is in hand beats what was only heard of, and progress is kept.

use driftcast_core::node::{ClassState, Config, JobKind};
use driftcast_core::parcel::Parcel;
use driftcast_core::storage::Key;

use crate::rig::*;

fn capped(signer: &Signer, storage_cap_bytes: u64) -> Device {
    Device::with_config(signer, 1, radio(1400), Config { storage_cap_bytes, ..Config::default() })
}

fn holder(signer: &Signer, published: &Published) -> Device {
    Device::new(signer, 2, radio(1400)).holding(published)
}

fn hear(device: &mut Device, published: &Published, leaves: impl IntoIterator<Item = u32>) {
    device.hear_statement(published.release.statement());
    published.frames(leaves).iter().for_each(|frame| device.hear(frame));
}

/// How many symbols are sure to give its checkpoint.
fn symbols(published: &Published) -> u32 {
    published.payloads[0].0.geometry().block_symbols + 2
}

fn import(device: &mut Device, whole: &[&Published], statements: &[&Published]) -> Vec<String> {
    let parcel = Parcel {
        statements: whole.iter().chain(statements).map(|it| it.release.statement().clone()).collect(),
        payloads: whole.iter().flat_map(|it| it.parcel().payloads).collect(),
    };
    let report = device.node.import(device.now, parcel);
    device.work();
    report.refused
}

/// Two urgent releases, and a routine one.
fn three(signer: &mut Signer) -> [Published; 3] {
    [1, 2, 3].map(|seed| signer.whole("policy", &noise(seed, 100_000), seed < 3))
}

#[test]
fn an_imported_urgent_release_beats_those_that_were_only_heard_of() {
    let mut signer = Signer::new(1400, 4);
    let [stale, urgent, newest] = three(&mut signer);
    for (heard, brought) in [(vec![&stale], vec![&newest]), (vec![&stale, &newest], vec![])] {
        let mut device = Device::new(&signer, 1, radio(1400));
        heard.iter().for_each(|published| hear(&mut device, published, 0..3));
        import(&mut device, &[&urgent], &brought);
        assert!(device.has(&urgent));
    }
}

#[test]
fn an_urgent_release_that_is_superseded_at_any_job_on_its_bundle_still_becomes_active() {
    let mut signer = Signer::new(1400, 4);
    let [stale, urgent, newest] = three(&mut signer);
    for (kind, restarts) in [JobKind::Assemble, JobKind::Check].into_iter().flat_map(|it| [(it, false), (it, true)]) {
        let mut device = Device::new(&signer, 1, radio(1400));
        device.files().has_checks = true;
        hear(&mut device, &stale, 0..3);
        device.node.import(device.now, urgent.parcel());
        let mut job = device.node.poll_job().unwrap();
        while job.kind() != kind {
            device.node.finish(device.now, job.run(&device.disk));
            job = device.node.poll_job().unwrap();
        }
        device.hear_statement(newest.release.statement());
        if restarts {
            device.restart();
        } else {
            device.node.finish(device.now, job.run_until_cancelled(&device.disk));
            device.work();
        }
        assert!(device.has(&urgent), "{kind:?} {restarts}");
    }
}

#[test]
fn a_rejected_release_does_not_cost_a_later_urgent_one_its_progress_at_a_restart() {
    let mut signer = Signer::new(1400, 4);
    let [bad, urgent, newest] = three(&mut signer);
    let mut device = Device::new(&signer, 1, radio(1400));
    device.files().rejected = Some(bad.release.version);
    device = device.holding(&bad);
    device.hear_statement(newest.release.statement());
    device.pass(4 * SECOND);
    hear(&mut device, &urgent, 0..50);
    device.pass(4 * SECOND);
    device.restart();
    hear(&mut device, &urgent, 50..symbols(&urgent));
    assert!(device.has(&urgent));
}

#[test]
fn an_in_between_release_that_stalled_is_soon_taken_again_if_its_rival_brings_nothing() {
    let mut signer = Signer::new(1400, 4);
    let [urgent, withheld, newest] = three(&mut signer);
    let mut device = Device::new(&signer, 1, radio(1400));
    [&urgent, &newest].iter().for_each(|published| hear(&mut device, published, 0..0));
    device.pass(4 * SECOND);
    hear(&mut device, &withheld, 0..0);
    fetch(&mut holder(&signer, &urgent), &mut device, &urgent, 0.0, 25.0);
}

#[test]
fn a_withheld_in_between_release_does_not_delay_the_one_that_it_replaced() {
    for given in [0, 1] {
        let mut signer = Signer::new(1400, 4);
        let releases = three(&mut signer);
        let (urgent, withheld) = (&releases[given], &releases[1 - given]);
        let mut device = Device::new(&signer, 1, radio(1400));
        [urgent, &releases[2]].iter().for_each(|published| hear(&mut device, published, 0..0));
        device.pass(4 * SECOND);
        hear(&mut device, withheld, 0..0);
        fetch(&mut holder(&signer, urgent), &mut device, urgent, 0.0, 2.0);
    }
}

#[test]
fn one_import_fills_the_slot_and_the_room_that_it_frees() {
    let mut signer = Signer::new(1400, 4);
    let old: Vec<_> = (0..64).map(|n| signer.whole(&format!("class-{n}"), &noise(n, 50_000), false)).collect();
    let mut device = capped(&signer, 3_700_000);
    import(&mut device, &old.iter().collect::<Vec<_>>(), &[]);
    assert!(old.iter().all(|published| device.has(published)));
    let (retirement, new) = (signer.retire("class-9"), signer.whole("bans", b"deny", true));
    assert_eq!(import(&mut device, &[&new], &[&retirement]), [""; 0]);
    assert!(device.has(&new) && device.files().peak_bytes <= 3_700_000);
}

#[test]
fn a_release_that_is_rejected_withheld_or_stalled_keeps_no_other_class_out() {
    for (is_rejected, heard_symbols) in [(true, 80), (false, 0), (false, 60)] {
        let mut signer = Signer::new(1400, 4);
        let (maps, bans) =
            (signer.whole("maps", &noise(1, 100_000), true), signer.whole("bans", &noise(2, 110_000), true));
        let mut device = capped(&signer, 520_000);
        device.files().rejected = is_rejected.then_some(maps.release.version);
        hear(&mut device, &maps, 0..heard_symbols);
        fetch(&mut holder(&signer, &bans), &mut device, &bans, 0.0, 10.0);
        assert!(device.files().peak_bytes <= 520_000);
    }
}

#[test]
fn routine_releases_between_contacts_cost_an_urgent_one_none_of_its_progress() {
    let mut signer = Signer::new(1400, 4);
    let mut device = capped(&signer, 640_000).holding(&signer.whole("maps", &noise(0, 140_000), false));
    let bans = signer.whole("bans", &noise(1, 100_000), true);
    for first in [0, 30] {
        hear(&mut device, &bans, first..first + 30);
        device.pass(3600 * SECOND);
        let routine = signer.whole("maps", &noise(2 + u64::from(first), 140_000), false);
        hear(&mut device, &routine, 0..symbols(&routine));
        device.pass(60 * SECOND);
        device.restart();
    }
    hear(&mut device, &bans, 60..symbols(&bans));
    assert!(device.has(&bans) && device.files().peak_bytes <= 640_000);
}

#[test]
fn a_stalled_urgent_release_holds_up_a_routine_one_only_by_its_symbols_and_for_a_day() {
    for (heard_symbols, waited_s) in [(3, 7), (60, 24 * 3600 + 1)] {
        let mut signer = Signer::new(1400, 4);
        let mut device = capped(&signer, 640_000).holding(&signer.whole("maps", &noise(0, 140_000), false));
        let (bans, maps) =
            (signer.whole("bans", &noise(1, 100_000), true), signer.whole("maps", &noise(2, 140_000), false));
        hear(&mut device, &bans, 0..heard_symbols);
        device.hear_statement(maps.release.statement());
        device.pass(waited_s * SECOND);
        hear(&mut device, &maps, 0..symbols(&maps));
        assert!(device.has(&maps) && device.files().peak_bytes <= 640_000, "{heard_symbols}");
    }
}

#[test]
fn a_relay_that_withholds_the_end_of_the_newest_release_delays_an_urgent_one_by_seconds() {
    let mut signer = Signer::new(1400, 4);
    let [_, urgent, newest] = three(&mut signer);
    let mut device = capped(&signer, 520_000);
    hear(&mut device, &newest, 0..symbols(&newest) - 5);
    fetch(&mut holder(&signer, &urgent), &mut device, &urgent, 0.0, 10.0);
}

#[test]
fn a_few_symbols_of_another_release_cost_a_cramped_device_none_of_its_progress() {
    let mut signer = Signer::new(1400, 4);
    let [_, urgent, newest] = three(&mut signer);
    let mut device = capped(&signer, 520_000);
    hear(&mut device, &newest, 0..symbols(&newest) - 5);
    device.pass(60 * SECOND);
    hear(&mut device, &urgent, 0..20);
    device.pass(60 * SECOND);
    hear(&mut device, &newest, symbols(&newest) - 5..symbols(&newest));
    assert!(device.has(&newest) && device.files().peak_bytes <= 520_000);
}

/// A bundle, and a release to which both its checkpoint and a large patch lead.
fn large_change(signer: &mut Signer) -> (Published, Published) {
    let (old, new) = (noise(1, 500_000), [noise(1, 150_000), noise(2, 350_000)].concat());
    (signer.whole("maps", &old, false), signer.step_and_checkpoint("maps", &new))
}

#[test]
fn a_cramped_device_takes_the_checkpoint_from_a_neighbour_that_lacks_the_patch() {
    let mut signer = Signer::new(1400, 4);
    let (old, mut new) = large_change(&mut signer);
    new.payloads.truncate(1);
    let mut device = capped(&signer, 1_900_000).holding(&old);
    fetch(&mut holder(&signer, &new), &mut device, &new, 0.0, 20.0);
    assert!(device.files().peak_bytes <= 1_900_000);
}

#[test]
fn a_cramped_holder_keeps_its_checkpoint_rather_than_fetch_an_old_patch() {
    let mut signer = Signer::new(1400, 4);
    let (_, mut new) = large_change(&mut signer);
    new.payloads.truncate(1);
    let mut gateway = capped(&signer, 1_800_000).holding(&new);
    fetch(&mut gateway, &mut Device::new(&signer, 3, radio(1400)), &new, 0.0, 20.0);
}

#[test]
fn a_gateway_that_rejects_a_release_still_brings_a_newcomer_to_it() {
    let mut signer = Signer::new(1400, 4);
    let old = signer.whole("policy", &noise(1, 50_000), false);
    let new = signer.step_and_checkpoint("policy", &noise(1, 25_000));
    let mut gateway = Device::new(&signer, 1, radio(1400)).holding(&old);
    gateway.files().rejected = Some(new.release.version);
    gateway = gateway.holding(&Published { payloads: new.payloads[1..].to_vec(), ..new.clone() });
    // A step that comes inside its statement leaves no time to begin on the checkpoint.
    gateway.files().objects.remove(&Key::Payload(new.payloads[0].0.id));
    gateway.restart();
    meet(&mut [&mut holder(&signer, &new), &mut gateway], 0.0, 5.0, |_| false);
    assert_eq!(gateway.status("policy").state, ClassState::Rejected);
    fetch(&mut gateway, &mut Device::new(&signer, 3, radio(1400)), &new, 0.0, 5.0);
}

#[test]
fn what_needs_no_room_is_taken_by_a_device_that_has_none() {
    let mut signer = Signer::new(1400, 4);
    let old = signer.whole("maps", &noise(1, 300_000), false);
    let mut device = Device::new(&signer, 1, radio(1400)).holding(&old);
    device.config.storage_cap_bytes = 250_000;
    device.restart();
    let repeat = signer.repeat(&old);
    device.hear_statement(repeat.release.statement());
    assert_eq!(device.status("maps").version, Some(repeat.release.version));
    device.hear_statement(signer.retire("maps").release.statement());
    assert_eq!(device.status("maps").state, ClassState::Retired);
}

#[test]
fn a_journal_that_meets_a_full_disk_evicts_what_is_held_for_others() {
    let mut signer = Signer::new(1400, 4);
    let (other, own) =
        (signer.whole("maps", &noise(1, 300_000), false), signer.whole("list", &noise(2, 50_000), false));
    let config = Config { classes: Some([name("list")].into()), ..Config::default() };
    let mut device = Device::with_config(&signer, 1, radio(1400), config).holding(&other);
    let size_bytes = device.files().used_bytes() + 2000;
    device.files().size_bytes = Some(size_bytes);
    hear(&mut device, &own, 0..20);
    (0..6).for_each(|_| device.pass(SECOND));
    assert!(device.files().objects.contains_key(&Key::Journal(own.payloads[0].0.id)));
}

#[test]
fn scattered_symbols_all_outlast_restarts_even_under_a_tight_cap() {
    let mut signer = Signer::new(256, 4);
    let published = signer.whole("maps", &noise(1, 100_000), false);
    let (mut device, last) = (capped(&signer, 470_000), symbols(&published));
    for first in (0..last).step_by(50) {
        device.hear_statement(published.release.statement());
        for frame in published.frames((first..last.min(first + 50)).map(|n| n * 13)) {
            device.hear(&frame);
            device.pass(2 * SECOND);
        }
        device.pass(4 * SECOND);
        let progress = device.status("maps").progress;
        device.restart();
        assert_eq!(device.status("maps").progress, progress);
    }
    assert!(device.has(&published));
}

#[test]
fn a_small_device_leaves_few_bundles_in_memory_while_it_waits_to_make_their_checkpoints() {
    let mut signer = Signer::new(1400, 4);
    let config = Config { memory_bytes: 32_000_000, ..Config::default() };
    let mut device = Device::with_config(&signer, 1, radio(1400), config);
    let mut changes = Vec::new();
    for seed in 0..8 {
        let class = format!("class-{seed}");
        device = device.holding(&signer.whole(&class, &noise(seed, 2_000_000), false));
        changes.push(signer.step_and_checkpoint(&class, &noise(seed, 2_000_100)));
    }
    // Checkpoints wait while the device is overloaded. One that needs no file then is one whose bundle was in memory.
    let mut held = Vec::new();
    for change in &mut changes {
        change.payloads.remove(0);
        device.node.import(device.now, change.parcel());
        while let Some(job) = device.node.poll_job() {
            match job.kind() {
                JobKind::Recompress => held.push(job),
                _ => device.node.finish(device.now, job.run(&device.disk)),
            }
        }
        assert!(device.has(change));
    }
    device.files().active.clear();
    device.files().reads_fail = true;
    held.into_iter().for_each(|job| device.node.finish(device.now, job.run(&device.disk)));
    device.work();
    assert!(device.node.counters().unmade_checkpoints >= 4, "{:?}", device.node.counters());
}

#[test]
fn whatever_a_cramped_device_has_heard_it_keeps_to_its_cap_and_takes_what_a_holder_gives() {
    for seed in 0..25 {
        let (mut signer, mut rng) = (Signer::new(1400, 4), fastrand::Rng::with_seed(seed));
        let mut publish = |n: u64| {
            signer.whole(["list", "maps"][n as usize % 2], &noise(n, rng.usize(40_000..50_000)), n < 2 || rng.bool())
        };
        let releases: Vec<_> = (0..6).map(&mut publish).collect();
        // Beside two active bundles, there is room to fetch one more.
        let mut device = capped(&signer, 360_000);
        for _ in 0..20 {
            let (published, first) = (&releases[rng.usize(..6)], rng.u32(..200));
            hear(&mut device, published, first..first + rng.u32(..30));
            device.pass(rng.u64(..12) * SECOND);
            if rng.u8(..6) == 0 {
                device.restart();
            }
        }
        // A routine release may have to wait for an urgent one that is half here.
        let mut newest: Vec<_> = releases[4..].iter().collect();
        newest.sort_by_cached_key(|it| device.status(it.release.class.as_str()).version >= Some(it.release.urgent));
        for newest in newest {
            fetch(&mut holder(&signer, newest), &mut device, newest, 0.0, 20.0);
        }
        assert!(device.files().peak_bytes <= 360_000, "seed {seed}");
    }
}
