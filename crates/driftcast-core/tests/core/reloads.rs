//! A node whose classes change while it runs.

use driftcast_core::node::ClassState;

use crate::rig::*;

fn take(device: &mut Device, class: &str) {
    device.node.take_classes(device.now, Some([name(class)].into()));
}

#[test]
fn a_class_that_is_dropped_during_any_job_leaves_no_bundle_and_comes_back_at_its_newest_version() {
    for (jobs, is_taken_at_once) in (0..40).flat_map(|jobs| [(jobs, false), (jobs, true)]) {
        let mut signer = Signer::new(256, 0);
        let [old, new] = [0, 1].map(|seed| signer.whole("bans", &noise(seed, 5_000), true));
        let mut holder = Device::new(&signer, 1, radio(256)).holding(&new);
        let mut truck = Device::new(&signer, 2, radio(256)).holding(&old);
        truck.files().has_checks = true;
        truck.node.import(truck.now, new.parcel());
        let running = truck.start_job_after(jobs);
        assert!(jobs < 39 || running.is_none(), "some jobs were never tried");
        take(&mut truck, "other");
        if is_taken_at_once {
            take(&mut truck, "bans");
        }
        running.into_iter().for_each(|job| truck.node.finish(truck.now, job.run(&truck.disk)));
        truck.work();
        if !is_taken_at_once {
            let status = truck.status("bans");
            assert_eq!(
                (status.state, status.version, truck.files().active.len()),
                (ClassState::Relaying, None, 0),
                "{jobs}"
            );
            take(&mut truck, "bans");
        }
        meet(&mut [&mut holder, &mut truck], 0.0, 60.0, |devices| devices[1].has(&new));
        truck.node.import(truck.now, old.parcel());
        truck.work();
        assert!(truck.has(&new) && truck.status("bans").state == ClassState::Current, "{jobs} {is_taken_at_once}");
    }
}

#[test]
fn a_retired_class_stays_retired_when_it_is_dropped_and_taken_again() {
    let mut signer = Signer::new(256, 0);
    let (old, end) = (signer.whole("bans", &noise(0, 500), false), signer.retire("bans"));
    let mut truck = Device::new(&signer, 2, radio(256)).holding(&old).holding(&end);
    for class in ["other", "bans"] {
        take(&mut truck, class);
        truck = truck.holding(&old);
    }
    assert_eq!((truck.status("bans").state, truck.has(&old)), (ClassState::Retired, false));
}

#[test]
fn a_device_without_its_floor_activates_no_old_release_of_a_new_class() {
    let mut signer = Signer::new(256, 0);
    let (old, mut truck) = (signer.whole("bans", &noise(0, 500), false), Device::new(&signer, 2, radio(256)));
    (truck.is_enrolled, truck.config.classes) = (false, Some([name("other")].into()));
    truck.pass(7_200_000_000);
    truck.restart();
    truck = truck.holding(&old);
    take(&mut truck, "bans");
    truck.work();
    assert_eq!((truck.status("bans").state, truck.has(&old)), (ClassState::Waiting, false));
}
