//! One `device import` does all that the file allows, wherever it is started.

use std::fs;

use crate::support::{Device, Fleet, address, noise, succeeds, udp};

fn carry(fleet: &Fleet, device: &Device) {
    succeeds(fleet.issuer("export").arg(fleet.path("parcel")));
    succeeds(device.command("import").arg(fleet.path("parcel")));
}

#[test]
fn a_check_runs_in_the_directory_that_it_was_given_in() {
    let fleet = Fleet::new();
    let device = fleet.device("truck");
    fs::write(fleet.path("check.sh"), "grep -q good").unwrap();
    let mut run = device.run_command(&[udp(address(), &[])]);
    device.start_as(run.arg("--check=policy=sh check.sh").current_dir(fleet.path(""))).stop();
    fleet.publish("policy", b"good one");
    carry(&fleet, &device);
    assert_eq!(device.active("policy").unwrap(), b"good one");
}

#[test]
fn classes_that_only_just_fit_together_are_all_taken() {
    let fleet = Fleet::new();
    let device = fleet.unenrolled("truck");
    succeeds(device.command("init").arg("--trust").arg(&device.trust).arg("--storage-cap-mb=1"));
    let text = |len: usize, seed| hex::encode(noise(len / 2, seed)).into_bytes();
    let mut routes = text(400_000, 0);
    for (seed, flags) in [(1, &["--urgent"][..]), (2, &[]), (3, &[])] {
        routes.extend(text(1_000, seed));
        fleet.publish_with("routes", &routes, flags);
    }
    fleet.publish("cargo", &text(40_000, 4));
    fleet.publish_with("crl", &text(3_000, 5), &["--urgent"]);
    carry(&fleet, &device);
    assert_eq!(device.active("routes"), Some(routes));
}

#[test]
fn damage_that_the_daemon_has_not_noticed_is_mended() {
    let fleet = Fleet::new();
    let (device, bundle) = (fleet.device("truck"), noise(200_000, 1));
    let _daemon = device.start(&[udp(address(), &[])]);
    fleet.publish("crl", &bundle);
    // The daemon looks every two seconds, so one round could be lucky.
    for _ in 0..3 {
        carry(&fleet, &device);
        assert_eq!(device.active("crl").as_ref(), Some(&bundle));
        let cached = fs::read_dir(device.data.join("cache")).unwrap().map(|entry| entry.unwrap().path());
        for path in cached.filter(|it| it.extension() == Some("payload".as_ref())).chain([device.active_path("crl")]) {
            let mut bytes = fs::read(&path).unwrap();
            *bytes.last_mut().unwrap() ^= 1;
            fs::write(path, bytes).unwrap();
        }
    }
}
