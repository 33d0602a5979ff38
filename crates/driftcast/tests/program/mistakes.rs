//! Slips at the command line: each is refused before it does harm, or named with its way out.

use std::fs;
use std::path::PathBuf;

use crate::support::{Fleet, address, complaints, driftcast, fails, succeeds, udp};

/// Takes the root key out of the issuer's directory.
fn offline_root_key(fleet: &Fleet) -> PathBuf {
    let mut keys = fs::read_dir(fleet.path("issuer/keys")).unwrap().map(|entry| entry.unwrap());
    let key = keys.find(|key| key.file_name().to_string_lossy().starts_with("root-")).unwrap();
    fs::rename(key.path(), fleet.path("root.key")).unwrap();
    fleet.path("root.key")
}

#[test]
fn a_device_command_leaves_an_issuers_directory_whole() {
    let fleet = Fleet::new();
    let mistaken = fleet.unenrolled("issuer");
    for verb in ["init", "run", "check"] {
        fails(mistaken.command(verb).arg("--trust").arg(fleet.trust()), "is an issuer's directory");
    }
    fails(&mut mistaken.command("status"), "is an issuer's directory");
    assert!(!fleet.path("issuer/active").exists());
    fleet.publish("list", b"still works");
}

#[test]
fn an_issuer_command_names_a_devices_directory() {
    let fleet = Fleet::new();
    let device = fleet.device("truck");
    for verb in ["init", "status"] {
        fails(driftcast().args(["issuer", verb]).arg(&device.data), "is a device's directory");
    }
}

#[test]
fn a_device_spares_the_files_of_another_program() {
    let fleet = Fleet::new();
    for (dir, file, cause) in [
        ("a", "a/settings.json", "give a new directory"),
        ("b", "b/active/notes", "give a new directory"),
        ("c", "c", "is a file"),
    ] {
        fs::create_dir_all(fleet.path(file).parent().unwrap()).unwrap();
        fs::write(fleet.path(file), "{}").unwrap();
        for verb in ["init", "check", "run"] {
            fails(fleet.unenrolled(dir).command(verb).arg("--trust").arg(fleet.trust()), cause);
        }
        assert_eq!(fs::read(fleet.path(file)).unwrap(), b"{}");
        assert!(!fleet.path(format!("{dir}.floor")).exists());
    }
    fs::create_dir_all(fleet.path("mounted/lost+found")).unwrap();
    fleet.device("mounted");
}

#[test]
fn a_device_without_its_marker_and_floor_is_not_taken_for_another_program() {
    let fleet = Fleet::new();
    for (name, also_lost) in [("a", "a/cache"), ("b", "b/settings.json")] {
        let device = fleet.device(name);
        fs::write(device.data.join("active/list"), "unsigned").unwrap();
        fs::remove_file(device.data.join("format")).unwrap();
        fs::remove_dir_all(fleet.path(format!("{name}.floor"))).unwrap();
        fs::rename(fleet.path(also_lost), fleet.path(format!("{name}.lost"))).unwrap();
        device.start(&[udp(address(), &[])]).stop();
        assert!(!device.data.join("active/list").exists());
    }
}

#[test]
fn an_export_replaces_only_an_earlier_export() {
    let fleet = Fleet::new();
    let (device, trust) = (fleet.device("truck"), fs::read(fleet.trust()).unwrap());
    fails(fleet.issuer("export").arg(fleet.trust()), "is not an earlier export");
    fails(device.command("export").arg(fleet.trust()), "is not an earlier export");
    assert_eq!(fs::read(fleet.trust()).unwrap(), trust);

    fs::write(fleet.path("stick"), "").unwrap();
    succeeds(device.command("export").arg(fleet.path("stick")));
    fleet.publish("list", b"deny 17");
    succeeds(fleet.issuer("export").arg(fleet.path("stick")));
    succeeds(device.command("import").arg(fleet.path("stick")));
    assert_eq!(fs::read(fleet.path("truck/active/list")).unwrap(), b"deny 17");
}

#[test]
fn a_device_that_ran_before_init_is_not_told_to_forget_its_past() {
    let fleet = Fleet::new();
    let device = fleet.unenrolled("truck");
    let said = complaints(device.command("check").arg("--trust").arg(fleet.trust()));
    assert!(said.contains("driftcast device init") && said.contains("no link is given"), "{said}");
    device.start(&[udp(address(), &[])]).stop();
    let said = succeeds(device.command("init").arg("--trust").arg(fleet.trust()));
    assert!(said.contains("fresh heartbeat") && !said.contains("remove"), "{said}");
}

#[test]
fn a_mistyped_link_is_told_its_right_form() {
    let fleet = Fleet::new();
    for (link, cause) in [
        ("udp://127.0.0.1:7403&peer=127.0.0.1:7402", "`?` goes before the first option"),
        ("udp://127.0.0.1:7403?peer=127.0.0.1:7402?rate=4000", "`&` between options"),
        ("udp://127.0.0.1:7403?peer=127.0.0.1:1,127.0.0.1:2", "each peer its own option"),
        ("udp://127.0.0.1:7403?confirm=15m", "for a two-way udp link with a peer"),
        ("udp://127.0.0.1:0?peer=127.0.0.1:7402&nat=600", "nat is a time from 6s to 1day, with its unit"),
        ("udp://127.0.0.1:7403?newcomers=off", "for a link with direction=send"),
        ("udp://127.0.0.1:0?peer=127.0.0.1:7402&direction=send&capsules=no", "capsules is on or off"),
        ("udp://239.255.74.1:7400", "write multicast://239.255.74.1:7400"),
    ] {
        fails(
            fleet.unenrolled("truck").command("check").arg("--trust").arg(fleet.trust()).args(["--link", link]),
            cause,
        );
    }
}

#[test]
fn publish_refuses_a_secret_key_and_points_out_likely_slips() {
    let fleet = Fleet::new();
    let publish = |class: &str, file: &str| {
        let mut command = fleet.issuer("publish");
        command.args([class, file]).current_dir(fleet.path(""));
        command
    };
    offline_root_key(&fleet);
    fs::write(fleet.path("policy.txt"), "deny 17").unwrap();
    fs::write(fleet.path("empty"), "").unwrap();
    fails(&mut publish("list", "root.key"), "holds a private key");
    fails(&mut publish("policy.txt", "list"), "the class comes first");
    assert_eq!(succeeds(fleet.issuer("log").arg("--json")), "");

    assert!(!complaints(&mut publish("list", "policy.txt")).contains("note:"));
    assert!(complaints(&mut publish("lsit", "policy.txt")).contains("lsit is a new class here; the others are list"));
    fails(&mut publish("Lists", "policy.txt"), "--allow-similar-class");
    fails(publish("list", "empty").arg("--dry-run"), "--allow-shrink");
    fails(&mut publish("list", "empty"), "--allow-shrink");
    assert_eq!(succeeds(fleet.issuer("log").arg("--json")).lines().count(), 2);
    succeeds(publish("list", "empty").arg("--allow-shrink"));
    succeeds(publish("Lists", "root.key").args(["--allow-similar-class", "--allow-private-key"]));
}

#[test]
fn a_revocation_without_the_right_key_is_not_taken_for_done() {
    let (fleet, other) = (Fleet::new(), Fleet::new());
    let key = offline_root_key(&fleet);
    fails(fleet.issuer("revoke").arg("--key").arg(offline_root_key(&other)), "root.key is not one of the old or new");
    fails(&mut fleet.issuer("rotate"), "the keys have not changed");
    fails(&mut fleet.issuer("revoke"), "nothing is revoked");
    assert!(complaints(&mut fleet.issuer("status")).contains("a rotation is unfinished"));
    succeeds(fleet.issuer("revoke").arg("--key").arg(key));
    assert_eq!(complaints(&mut fleet.issuer("status")), "");
}

#[test]
fn an_issuer_without_online_keys_makes_no_root_until_told_that_the_fleet_has_no_later_one() {
    let fleet = Fleet::new();
    let key = offline_root_key(&fleet);
    fs::rename(fleet.trust(), fleet.path("trust.json")).unwrap();
    ["issuer", "issuer.floor"].iter().for_each(|name| fs::remove_dir_all(fleet.path(name)).unwrap());
    assert!(
        complaints(fleet.issuer("join").arg("--trust").arg(fleet.path("trust.json"))).contains("no class is confirmed")
    );
    assert!(complaints(&mut fleet.issuer("status")).contains("no release key of epoch 1"));
    fails(fleet.issuer("rotate").arg("--key").arg(&key), "--unheard");
    succeeds(fleet.issuer("rotate").arg("--key").arg(key).arg("--unheard"));
    assert_eq!(complaints(&mut fleet.issuer("status")), "");
}

#[test]
fn a_device_with_a_mirror_refuses_to_relay_nothing() {
    let fleet = Fleet::new();
    let mut check = fleet.device("gateway").command("check");
    check.arg("--trust").arg(fleet.trust()).args(["--class", "list", "--link", "udp://127.0.0.1:0?relay=none"]);
    succeeds(&mut check);
    fails(check.arg("--mirror").arg(fleet.path("mirror")), "has relay=none");
}

#[test]
fn the_former_names_of_flags_still_work_and_are_still_keys_of_a_config() {
    let fleet = Fleet::new();
    for (spare, without) in [("spare", "without-bucket"), ("floor", "without-store")] {
        let (config, issuer) = (fleet.path("issuer.toml"), fleet.path(format!("by-{spare}")));
        fs::write(&config, format!("{spare} = 'other-{spare}'\n{without} = true\nstamp-bits = 8")).unwrap();
        succeeds(driftcast().args(["issuer", "init"]).arg(&issuer).arg("--config").arg(&config));
        assert!(fleet.path(format!("other-{spare}/issuer-a")).exists(), "{spare}");
        succeeds(driftcast().args(["issuer", "status", &format!("--{without}")]).arg(&issuer));
    }
}
