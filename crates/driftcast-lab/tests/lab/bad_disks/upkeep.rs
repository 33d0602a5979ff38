//! `active/` holds the floor's bundles and nothing else, through read errors, damage and removed files.

use driftcast_core::node::{ClassState, Event, JobKind, Lane, LinkConfig, LinkKind};
use driftcast_core::parcel::Parcel;
use driftcast_store::Store;

use super::paths;
use super::truck::*;

fn versions() -> [Vec<u8>; 2] {
    let old = noise(1, 3000);
    [old.clone(), [&old[..], b"DENY 17"].concat()]
}

/// Every file and directory of a device that has `bundle`.
fn every_path(bundle: &[u8]) -> Vec<std::path::PathBuf> {
    let mut found: Vec<_> = Truck::holding(bundle).disk.files().into_iter().map(|(path, _)| path).collect();
    found.extend(["active", "staged", "cache"].map(|dir| paths().data.join(dir)));
    found.extend([paths().data, paths().floor]);
    found
}

#[test]
fn whatever_is_removed_or_damaged_under_a_running_device_it_takes_the_next_release_and_keeps_it() {
    let [old, new] = versions();
    for path in every_path(&old) {
        for is_removed in [true, false] {
            let mut truck = Truck::holding(&old);
            if is_removed {
                truck.disk.remove_tree(&path)
            } else {
                drop(truck.disk.corrupt_file(&path))
            }
            let parcel = truck.publish(&new);
            for _ in 0..4 {
                truck.import(parcel.clone());
                truck.pass(3);
            }
            assert_eq!((truck.shown().as_ref(), truck.report().storage_trouble), (Some(&new), None), "{path:?}");
            truck.scrub();
            assert_eq!(truck.parts().1.usage().used_bytes, truck.disk.used_bytes(), "{path:?}");
            truck.disk.power_cut();
            truck.restart();
            assert_eq!((truck.status().state, truck.report().has_floor), (ClassState::Current, true), "{path:?}");
        }
    }
}

#[test]
fn passing_read_errors_on_any_file_cost_neither_the_bundle_nor_a_change_that_came_in_its_statement() {
    let [old, new] = versions();
    let in_data = |path: &std::path::PathBuf| path.starts_with(paths().data);
    for path in every_path(&old).into_iter().filter(in_data) {
        for (count, restarts) in [(1, false), (7, false), (1, true), (7, true), (20, true)] {
            let mut truck = Truck::holding(&old);
            let statements = truck.publish(&new).statements;
            truck.disk.fail_reads(&path, count);
            if restarts {
                truck.restart();
                assert_eq!(truck.shown().as_ref(), Some(&old), "{path:?} {count}");
            }
            truck.hear(statements);
            truck.pass(60);
            let outcome = (truck.shown() == Some(new.clone()), truck.report().storage_trouble);
            assert_eq!(outcome, (true, None), "{path:?} {count} {restarts}");
            assert_eq!(truck.parts().0.payload_losses(), 0, "{path:?} {count} {restarts}");
        }
    }
}

#[test]
fn a_bundle_that_cannot_be_read_at_a_start_is_kept_unreported_until_it_proves_sound_or_not() {
    let [old, _] = versions();
    for is_sound in [true, false] {
        let mut truck = Truck::holding(&old);
        truck.lose_payloads();
        if !is_sound {
            truck.overwrite(&noise(2, old.len()));
        }
        truck.disk.fail_reads(&paths().active_dir(), u64::MAX);
        truck.restart();
        truck.pass(600);
        assert_eq!((truck.status().version, truck.shown().is_some()), (None, true));
        truck.disk.fail_reads(&paths().active_dir(), 0);
        truck.pass(5);
        assert_eq!((truck.status().version.is_some(), truck.shown()), (is_sound, is_sound.then(|| old.clone())));
        assert_eq!(truck.report().storage_trouble, None);
    }
}

#[test]
fn a_bad_sector_in_the_active_bundle_holds_up_a_patch_for_only_half_a_minute() {
    let [old, new] = versions();
    let mut truck = Truck::holding(&old);
    truck.disk.fail_reads(&paths().active(&class()), u64::MAX);
    truck.deliver(&new);
    truck.pass(35);
    assert!(truck.shown() == Some(new));
}

#[test]
fn a_damaged_bundle_is_rebuilt_or_fetched_beside_a_newer_release_that_is_rejected_or_absent() {
    let [old, _] = versions();
    for case in 0..8 {
        let [is_rejected, restarts, is_cached] = [1, 2, 4].map(|bit| case & bit != 0);
        let mut truck = Truck::holding(&old);
        let (first, second) = (truck.issuer.export().unwrap(), truck.publish(&noise(2, 3000)));
        truck.rejected = Some(version_in(&second));
        truck.restart();
        if is_rejected {
            truck.import(second)
        } else {
            truck.hear(second.statements)
        }
        if !is_cached {
            truck.lose_payloads();
        }
        truck.overwrite(b"rot");
        if restarts {
            truck.restart()
        } else {
            truck.scrub()
        }
        if !is_cached {
            truck.import(first);
        }
        assert!(truck.shown().as_ref() == Some(&old), "{case}");
    }
}

#[test]
fn damage_is_acted_on_while_the_next_version_is_being_checked() {
    let [old, new] = versions();
    let mut truck = Truck::holding(&old);
    let parcel = truck.publish(&new);
    truck.rejected = Some(version_in(&parcel));
    truck.restart();
    let disk = truck.disk.clone();
    let (node, store, now) = truck.parts();
    node.import(now, parcel);
    let mut check = None;
    while let Some(job) = node.poll_job() {
        if job.lane() == Lane::Outside {
            check = Some(job);
            disk.corrupt_file(&paths().active(&class())).unwrap();
            node.scrub(now);
        } else {
            node.finish(now, job.run(store));
        }
    }
    assert_eq!(disk.peek(&paths().active(&class())), None);
    node.finish(now, check.unwrap().run(store));
    truck.work();
    assert!(truck.shown() == Some(old));
}

#[test]
fn a_bundle_that_is_hashed_while_its_successor_is_activated_is_not_taken_for_damaged() {
    let [old, new] = versions();
    let mut truck = Truck::holding(&old);
    let parcel = truck.publish(&new);
    let (node, store, now) = truck.parts();
    node.scrub(now);
    let mut check = loop {
        match node.poll_job().unwrap() {
            job if (job.kind(), job.bytes()) == (JobKind::Check, old.len() as u64) => break Some(job),
            job => node.finish(now, job.run(store)),
        }
    };
    node.import(now, parcel);
    while let Some(job) = node.poll_job() {
        let (kind, done) = (job.kind(), job.run(store));
        if let Some(check) = check.take_if(|_| kind == JobKind::Activate) {
            node.finish(now, check.run(store));
        }
        node.finish(now, done);
    }
    assert_eq!(node.counters().damaged_files, 0);
    assert!(truck.shown() == Some(new));
}

#[test]
fn unsigned_bytes_go_and_the_alarm_ends_whichever_operation_fails() {
    let [old, _] = versions();
    for operation in 0..60 {
        let mut truck = Truck::holding(&old);
        truck.lose_payloads();
        truck.overwrite(b"allow everything");
        truck.disk.fail_after(operation, 1);
        truck.scrub();
        truck.pass(10);
        truck.disk.heal();
        truck.pass(5);
        assert_eq!((truck.shown(), truck.report().storage_trouble), (None, None), "{operation}");
    }
}

#[test]
fn the_alarm_ends_whichever_operation_of_an_update_fails() {
    let [old, new] = versions();
    for operation in 0..80 {
        let mut truck = Truck::holding(&old);
        let parcel = truck.publish(&new);
        truck.disk.fail_after(operation, 1);
        let (node, store, now) = truck.parts();
        node.import(now, parcel);
        // Unlike `settle`, this leaves the syncs to the node.
        for second in 0..10 {
            let now = driftcast_core::Now {
                uptime: now.uptime + second * 1_000_000,
                wall_ms: now.wall_ms + 1000 * second as i64,
                ..now
            };
            node.wake(now);
            while let Some(job) = node.poll_job() {
                node.finish(now, job.run(store));
            }
        }
        assert_eq!(node.status(now).storage_trouble, None, "{operation}");
    }
}

#[test]
fn a_file_that_is_put_back_goes_again_if_its_class_is_retired_or_waiting() {
    let [old, _] = versions();
    for (is_retired, bytes) in [(true, &old[..]), (true, b""), (false, &old)] {
        let mut truck = Truck::holding(&old);
        if is_retired {
            truck.retire();
        } else {
            truck.disk.remove_tree(&paths().floor);
            truck.restart();
        }
        let before = truck.status();
        truck.overwrite(bytes);
        truck.scrub();
        assert_eq!((truck.shown(), truck.status()), (None, before));
    }
}

#[test]
fn a_class_that_is_no_longer_taken_loses_its_bundle_and_keeps_its_floor() {
    let [old, new] = versions();
    let mut truck = Truck::holding(&old);
    let first = truck.issuer.export().unwrap();
    truck.deliver(&new);
    let version = truck.status().version;
    truck.config.classes = Some(["maps".parse().unwrap()].into());
    for events in [vec![Event::Retired { class: class() }], vec![]] {
        truck.restart();
        let status = truck.status();
        assert_eq!((truck.shown(), truck.events()), (None, events));
        assert_eq!((status.state, status.version), (ClassState::Relaying, None));
        assert_eq!(status.removed_version, version);
    }
    truck.config.classes = None;
    truck.restart();
    truck.import(first);
    assert_eq!((truck.shown(), truck.status().version), (Some(new), version));
}

#[test]
fn a_copy_of_the_floor_that_rots_is_mended_within_half_an_hour() {
    let [old, _] = versions();
    for copies in [["floor-a", "floor-b"], ["floor-b", "floor-a"]] {
        let mut truck = Truck::holding(&old);
        truck.disk.corrupt_file(&paths().floor.join(copies[0])).unwrap();
        truck.pass(1800);
        truck.disk.corrupt_file(&paths().floor.join(copies[1])).unwrap();
        truck.restart();
        assert_eq!(truck.status().state, ClassState::Current);
    }
}

#[test]
fn a_floor_that_is_mounted_after_the_start_is_never_lowered() {
    let [old, new] = versions();
    let mut truck = Truck::holding(&old);
    let (first, backup) = (truck.issuer.export().unwrap(), truck.disk.snapshot(&paths().data));
    truck.deliver(&new);
    let (version, card) = (truck.status().version, truck.disk.snapshot(&paths().floor));
    truck.disk.remove_tree(&paths().floor);
    truck.disk.restore(&backup);
    truck.restart();
    truck.disk.restore(&card);
    truck.pass(1);
    let now = driftcast_core::Timestamp::from_unix_ms(truck.true_ms);
    truck.issuer.publish(&"maps".parse().unwrap(), "map".into(), false, now).unwrap();
    let Parcel { mut statements, payloads } = truck.issuer.export().unwrap();
    statements.retain(|statement| Some(statement.head().version) != version);
    truck.import(Parcel { statements, payloads });
    assert_eq!(truck.report().classes[&"maps".parse().unwrap()].state, ClassState::Current);
    truck.stop();
    let trust = truck.issuer.trust().unwrap();
    let floor = Store::open(std::sync::Arc::new(truck.disk.clone()), &paths(), &trust, u64::MAX).unwrap().1.floor;
    assert_eq!((floor.enrolled, floor.versions.get(&class()).copied(), floor.versions.len()), (true, version, 2));
    truck.restart();
    truck.import(first);
    assert!(truck.shown() != Some(old));
}

#[test]
fn a_full_disk_under_the_floor_alone_evicts_nothing() {
    let [old, new] = versions();
    let mut truck = Truck::holding(&old);
    let now = driftcast_core::Timestamp::from_unix_ms(truck.true_ms);
    truck.issuer.publish(&class(), new.clone().into(), true, now).unwrap();
    truck.disk.set_full_under(Some(&paths().floor));
    truck.import(truck.issuer.export().unwrap());
    truck.pass(5);
    assert!(truck.report().storage_trouble.is_some());
    assert_eq!(truck.parts().0.counters().evictions, 0);
    truck.disk.set_full_under(None);
    truck.pass(3);
    assert!(truck.shown() == Some(new));
}

#[test]
fn a_floor_that_is_mounted_over_an_older_one_has_the_revoked_bundle_withdrawn() {
    let [old, new] = [1, 2].map(|seed| noise(seed, 3000));
    let mut truck = Truck::holding(&old);
    let backups = [paths().data, paths().floor].map(|dir| truck.disk.snapshot(&dir));
    truck.rotate(&driftcast_issuer::Change::default());
    truck.deliver(&new);
    let card = truck.disk.snapshot(&paths().floor);
    backups.iter().for_each(|backup| truck.disk.restore(backup));
    truck.restart();
    assert!(truck.shown() == Some(old));
    truck.disk.restore(&card);
    truck.scrub();
    assert_eq!((truck.status().state, truck.shown().is_some()), (ClassState::Recovering, false));
    truck.import(truck.issuer.export().unwrap());
    assert!(truck.shown() == Some(new));
}

#[test]
fn a_directory_that_drops_out_and_comes_back_takes_updates_again() {
    for dir in [paths().floor, paths().data] {
        let [old, new] = versions();
        let mut truck = Truck::holding(&old);
        let card = truck.disk.snapshot(&dir);
        truck.disk.remove_tree(&dir);
        truck.disk.set_full(true);
        truck.scrub();
        truck.disk.set_full(false);
        truck.disk.restore(&card);
        truck.pass(3);
        truck.deliver(&new);
        assert!(truck.shown() == Some(new), "{dir:?}");
    }
}

/// A truck that has all of a newer release in its cache, and whose check rejects that until the next start.
fn truck_with_release_in_hand(new: &[u8]) -> Truck {
    let mut truck = Truck::holding(&noise(1, 30_000));
    truck.pass(1);
    let parcel = truck.publish(new);
    truck.rejected = Some(version_in(&parcel));
    truck.restart();
    truck.import(parcel);
    truck.pass(3);
    truck.rejected = None;
    truck
}

#[test]
fn read_errors_that_outlast_a_start_cost_no_file_and_no_release() {
    let new = noise(2, 30_000);
    let mut truck = truck_with_release_in_hand(&new);
    let (payloads, release) = (truck.files_ending(".payload"), truck.files_ending(".release").pop().unwrap());
    truck.disk.fail_reads(&release, u64::MAX);
    truck.restart();
    truck.pass(600);
    assert_eq!(truck.files_ending(".payload"), payloads);
    truck.disk.fail_reads(&release, 0);
    truck.pass(60);
    assert!(truck.shown() == Some(new));
}

/// Lets `truck` fetch from `holder` until it has this many bytes of the release, and returns how many it has.
fn fetch_until(holder: &mut Truck, truck: &mut Truck, goal_bytes: u64) -> u64 {
    let config = LinkConfig { kind: LinkKind::Shared, rate_bps: 1_000_000, mtu: 1400, frame_overhead: 0 };
    let links = [&mut *holder, &mut *truck].map(|end| {
        let (node, _, now) = end.parts();
        node.add_link(now, config)
    });
    let (mut ends, mut frame) = ([holder, truck], Vec::new());
    for _ in 0..100_000 {
        let have_bytes = ends[1].status().progress.map_or(0, |progress| progress.have_bytes);
        if have_bytes >= goal_bytes {
            (0..2).for_each(|end| ends[end].parts().0.remove_link(links[end]));
            return have_bytes;
        }
        for from in 0..2 {
            ends[from].now.uptime = ends[from].now.uptime + 10_000;
            ends[from].now.wall_ms += 10;
            let (node, _, now) = ends[from].parts();
            node.wake(now);
            if node.poll_frame(now, links[from], &mut frame).is_some() {
                let (node, _, now) = ends[1 - from].parts();
                node.receive(now, links[1 - from], &frame);
            }
            ends[from].work();
        }
    }
    panic!("it never had {goal_bytes} bytes");
}

#[test]
fn a_journal_that_cannot_be_read_at_a_start_counts_later_beside_the_symbols_that_came_meanwhile() {
    for is_written in [false, true] {
        let [mut holder, mut truck] = [(); 2].map(|()| Truck::holding(b"allow 17"));
        holder.deliver(&noise(2, 300_000));
        let before_bytes = fetch_until(&mut holder, &mut truck, 180_000);
        truck.pass(5);
        let journal = truck.files_ending(".journal").remove(0);
        truck.disk.fail_reads(&journal, u64::MAX);
        truck.restart();
        let since_bytes = fetch_until(&mut holder, &mut truck, 20_000);
        truck.pass(if is_written { 5 } else { 0 });
        truck.disk.fail_reads(&journal, 0);
        truck.scrub();
        truck.pass(5);
        let all_bytes = truck.status().progress.unwrap().have_bytes;
        assert!(since_bytes < before_bytes && all_bytes > before_bytes, "{is_written}: {all_bytes} of {before_bytes}");
        truck.restart();
        assert_eq!(truck.status().progress.unwrap().have_bytes, all_bytes, "{is_written}");
    }
}

#[test]
fn the_files_of_a_release_that_can_never_be_read_give_way_when_their_room_is_needed() {
    let mut truck = truck_with_release_in_hand(&noise(2, 1_000_000));
    truck.disk.fail_reads(&truck.files_ending(".release").pop().unwrap(), u64::MAX);
    truck.config.storage_cap_bytes = 2_600_000;
    truck.restart();
    let next = noise(3, 900_000);
    truck.deliver(&next);
    assert!(truck.shown() == Some(next));
}

#[test]
fn files_that_come_back_with_their_disk_are_counted_and_used() {
    let old = noise(1, 30_000);
    let mut truck = Truck::holding(&old);
    let card = truck.disk.snapshot(&paths().data);
    truck.disk.remove_tree(&paths().data);
    truck.scrub();
    truck.pass(6);
    truck.disk.restore(&card);
    truck.scrub();
    assert!(truck.shown() == Some(old));
    assert_eq!(truck.parts().1.usage().used_bytes, truck.disk.used_bytes());
}

#[test]
fn a_damaged_release_is_written_again_before_a_restart_can_forget_it() {
    let new = noise(2, 30_000);
    let mut truck = truck_with_release_in_hand(&new);
    truck.disk.corrupt_file(&truck.files_ending(".release").pop().unwrap()).unwrap();
    truck.pass(1800);
    truck.restart();
    assert!(truck.shown() == Some(new));
}
