//! What `issuer publish` refuses, what it advises, and what real programs' files cost.

use std::fs;
use std::process::Command;

use crate::support::{Fleet, complaints, driftcast, fails, noise, shell_blocks, succeeds};
use serde_json::Value;

fn publish(fleet: &Fleet, class: &str, bundle: &[u8]) -> Command {
    fs::write(fleet.path("file"), bundle).unwrap();
    let mut command = fleet.issuer("publish");
    command.arg(class).arg(fleet.path("file"));
    command
}

/// Sorted names, of which `range` picks some from an endless list.
fn names(range: std::ops::Range<usize>) -> Vec<String> {
    let mut random = fastrand::Rng::with_seed(1);
    let name = || (0..5).flat_map(|_| [random.lowercase(), 'a']).collect::<String>() + ".example";
    let mut names: Vec<_> = std::iter::repeat_with(name).take(range.end).skip(range.start).collect();
    names.sort();
    names
}

#[test]
fn the_guides_commands_work() {
    let page = fs::read_to_string(concat!(env!("CARGO_MANIFEST_DIR"), "/../../docs/publishing.md")).unwrap();
    let prelude = "driftcast() { \"$0\" \"$@\"; }\ndriftcast issuer init issuer --stamp-bits 8\n";
    let (dir, script) = (tempfile::tempdir().unwrap(), [prelude, &shell_blocks(&page)].concat());
    let printed = succeeds(Command::new("sh").args(["-ec", &script]).arg(driftcast().get_program()).current_dir(&dir));
    assert_eq!((printed.matches("would publish").count(), printed.matches("published").count()), (1, 4), "{printed}");
}

#[test]
fn each_guard_refuses_until_its_flag_is_given() {
    let fleet = Fleet::new();
    fleet.publish("revocations", &noise(5000, 1));
    let key = fs::read(fs::read_dir(fleet.path("issuer/keys")).unwrap().next().unwrap().unwrap().path()).unwrap();
    let mistakes = [
        ("keys", &key[..], "--allow-private-key"),
        ("Revocation", b"deny 17", "--allow-similar-class"),
        ("revocations", b"deny 17", "--allow-shrink"),
        ("revocations", b"", "--allow-shrink"),
    ];
    for (class, bundle, flag) in mistakes {
        fails(&mut publish(&fleet, class, bundle), flag);
        succeeds(publish(&fleet, class, bundle).arg(flag));
    }
}

#[test]
fn a_large_change_is_explained_also_in_a_dry_run() {
    let (fleet, mut list) = (Fleet::new(), names(0..20_000));
    assert!(!complaints(&mut publish(&fleet, "list", list.join("\n").as_bytes())).contains("large"));
    list.pop();
    assert!(!complaints(&mut publish(&fleet, "list", list.join("\n").as_bytes())).contains("large"));
    fastrand::Rng::with_seed(2).shuffle(&mut list);
    for flags in [&["--dry-run"][..], &[]] {
        assert!(complaints(publish(&fleet, "list", list.join("\n").as_bytes()).args(flags)).contains("sort them"));
    }
}

#[test]
#[ignore = "needs opa, zip, xz and openssl"]
fn files_from_real_programs_reach_a_device_bit_for_bit_as_small_patches() {
    let makers = [
        "opa build -b policy -o out",
        "tar cf - --mtime=@0 policy | gzip -9 >out",
        "rm -f out; zip -qr - policy >out",
        "xz <policy/data.json >out",
        "(echo '-----BEGIN DATA-----'; openssl base64 <policy/data.json; echo '-----END DATA-----') >out",
    ];
    let fleet = Fleet::new();
    let device = fleet.device("truck");
    fs::create_dir(fleet.path("policy")).unwrap();
    for (index, maker) in makers.into_iter().enumerate() {
        let class = format!("form{index}");
        for (version, range) in [0..30_000, 2..30_003].into_iter().enumerate() {
            fs::write(fleet.path("policy/data.json"), serde_json::json!({ "deny": names(range) }).to_string()).unwrap();
            succeeds(Command::new("sh").args(["-ec", maker]).current_dir(fleet.path("")));
            let bundle = fs::read(fleet.path("out")).unwrap();
            let record: Value =
                serde_json::from_str(&succeeds(publish(&fleet, &class, &bundle).arg("--json"))).unwrap();
            assert!(version == 0 || record["patch_bytes"].as_u64().unwrap() < 250, "{maker}: {record}");
            succeeds(fleet.issuer("export").arg(fleet.path("parcel")));
            succeeds(device.command("import").arg(fleet.path("parcel")));
            assert!(fs::read(fleet.path("truck/active").join(&class)).unwrap() == bundle, "{maker}");
        }
    }
}

#[test]
fn a_stale_edit_shows_its_lines_and_a_changed_version_has_its_own_exit_status() {
    let (fleet, old) = (Fleet::new(), names(0..50).join("\n"));
    let get = || succeeds(fleet.issuer("get").arg("list").arg(fleet.path("copy"))).trim_end().to_owned();
    succeeds(publish(&fleet, "list", old.as_bytes()).args(["--if-version", "0"]));
    let first = get();
    assert_eq!(fs::read_to_string(fleet.path("copy")).unwrap(), old);
    succeeds(publish(&fleet, "list", format!("{old}\nstolen\x1b[2J").as_bytes()).args([
        "--urgent",
        "--if-version",
        &first,
    ]));
    let (second, stale) = (get(), format!("{old}\nlost"));
    let shown = format!("it drops what version {second} added: stolen\\u{{1b}}[2J\n");
    fails(&mut publish(&fleet, "list", stale.as_bytes()), &shown);
    let exit = |version| {
        publish(&fleet, "list", stale.as_bytes()).args(["--if-version", version]).output().unwrap().status.code()
    };
    assert_eq!([exit(&first), exit(&second)], [Some(4), Some(0)]);
}
