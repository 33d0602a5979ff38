//! `driftcast list` on an issuer.

use std::fs::{self, File};
use std::process::Command;
use std::thread;

use super::office::list;
use crate::support::{Fleet, address, driftcast, fails, shell_blocks, succeeds};

fn fleet(first: &[u8]) -> Fleet {
    let fleet = Fleet::new();
    fs::write(fleet.path("ids"), first).unwrap();
    succeeds(list("init", &fleet.path("issuer")).arg(fleet.path("ids")));
    fleet
}

/// What a new device lists once it has imported a parcel.
fn carried(fleet: &Fleet, device: &str) -> String {
    let device = fleet.device(device);
    succeeds(fleet.issuer("export").arg(fleet.path("parcel")));
    succeeds(device.command("import").arg(fleet.path("parcel")));
    succeeds(&mut list("export", &device.data))
}

#[test]
fn commands_at_once_lose_nothing_and_an_export_signs_the_routine_changes() {
    let utf_16 = Vec::from_iter("\u{feff}old\r\n kept \r\n\r\nkept".encode_utf16().flat_map(u16::to_le_bytes));
    let fleet = fleet(&utf_16);
    let issuer = &fleet.path("issuer");
    let added = Vec::from_iter((0..8).map(|number| format!("id{number}")));
    thread::scope(|scope| added.iter().for_each(|id| drop(scope.spawn(move || succeeds(list("add", issuer).arg(id))))));
    succeeds(list("remove", issuer).arg("old"));
    succeeds(list("add", issuer).args(["-", "--routine"]).stdin(File::open(fleet.path("ids")).unwrap()));
    succeeds(list("remove", issuer).arg("kept"));
    let expected = format!("{}\nold\n", added.join("\n"));
    assert_eq!([succeeds(&mut list("export", issuer)), carried(&fleet, "truck")], [expected.clone(), expected]);
    assert!(succeeds(&mut fleet.issuer("status")).contains("a current list"));
}

#[test]
fn the_issuer_shows_a_list_at_the_version_that_an_up_to_date_device_shows() {
    let fleet = fleet(b"a\n");
    for (id, pace) in [("b", "--urgent"), ("c", "--bulk")] {
        succeeds(list("add", &fleet.path("issuer")).args([id, pace]));
        let device = fleet.device(id);
        succeeds(fleet.issuer("export").arg(fleet.path("parcel")));
        succeeds(device.command("import").arg(fleet.path("parcel")));
        let (status, version) =
            (succeeds(&mut fleet.issuer("status")), &device.status()["classes"]["cards"]["version"]);
        assert!(status.contains(&format!("cards version {version}: a current list")), "{version} is not in {status}");
    }
}

#[test]
fn a_removal_that_names_an_old_state_spares_a_later_addition() {
    let fleet = fleet(b"a\nb\n");
    let issuer = &fleet.path("issuer");
    let state = succeeds(list("export", issuer).arg("--state"));
    succeeds(list("add", issuer).arg("a"));
    let removal = list("remove", issuer).args(["a", "b", "--urgent", "--if-match", &state]).output().unwrap();
    assert_eq!((removal.status.code(), carried(&fleet, "truck")), (Some(4), "a\n".into()));
}

#[test]
fn a_rotation_that_lacks_payloads_names_the_command_for_each_kind_of_class() {
    let ids = String::from_iter((0..3000).map(|number| format!("{}\n", number * 7919)));
    let fleet = fleet(ids.as_bytes());
    succeeds(fleet.issuer("publish").arg("codes").arg(fleet.path("ids")).arg("--secret"));
    succeeds(fleet.issuer("evict").args((1..100).map(|serial| (serial * 7).to_string())));
    fs::remove_dir_all(fleet.path("issuer/payloads")).unwrap();

    let said = succeeds(&mut fleet.issuer("rotate"));
    let advice = |class| said.lines().find(|line| line.contains("held here") && line.contains(class)).expect(&said);
    assert!(advice("codes").starts_with("publish these again") && advice("codes").ends_with(": codes"), "{said}");
    assert!(advice("cards").contains("list resume") && advice("driftcast.keys").contains("issuer evict"), "{said}");
    fails(&mut fleet.issuer("status"), "of driftcast.keys; `driftcast issuer evict`");

    succeeds(&mut fleet.issuer("evict"));
    succeeds(&mut list("resume", &fleet.path("issuer")));
    succeeds(fleet.issuer("publish").arg("codes").arg(fleet.path("ids")));
    succeeds(&mut fleet.issuer("status"));
}

#[test]
fn what_a_list_does_not_support_is_refused_by_name() {
    let fleet = fleet(b"a\n");
    let (issuer, file) = (&fleet.path("issuer"), fleet.path("ids"));
    fails(fleet.issuer("publish").arg("cards").arg(&file).arg("--urgent"), "it is a list");
    fails(fleet.issuer("publish").arg("cards+urgent").arg(&file), "list");
    fails(fleet.issuer("rollback").arg("cards"), "has no rollback");
    fails(fleet.issuer("promote").arg("cards"), "has no rollout");
    fails(fleet.issuer("get").arg("cards").arg(fleet.path("got")), "it is a list");
    fails(&mut list("init", issuer), "a list already");
    fails(list("add", issuer).args(["b", " c"]), "space");
    fs::write(&file, "b\nc,lost\n").unwrap();
    fails(list("add", issuer).arg(""), "empty");
    fails(driftcast().args(["list", "init"]).arg(issuer).arg("badges").arg(&file), "line 2 has several columns");
    fails(&mut list("init", &Fleet::with(&["--stamp-bits=8", "--oldest-program=0.2"]).path("issuer")), "a list");
    assert_eq!(carried(&fleet, "truck"), "a\n");
    succeeds(fleet.issuer("retire").arg("cards"));
    fails(list("add", issuer).arg("b"), "no such list");
}

#[test]
#[ignore = "needs opa"]
fn the_tutorial_works_as_written() {
    let mut script = shell_blocks(include_str!("../../../../../docs/lists.md"));
    for port in [7401, 7402, 7500, 7501] {
        let at = address().to_string();
        script =
            script.replace(&format!("127.0.0.1:{port}"), &at).replace(&format!("api {port}"), &format!("api {at}"));
    }
    let (dir, program) = (tempfile::tempdir().unwrap(), std::path::PathBuf::from(driftcast().get_program()));
    let path = format!("{}:{}", program.parent().unwrap().display(), std::env::var("PATH").unwrap());
    // `timeout` signals its whole process group, so no daemon outlives a failure.
    let script = format!("trap '[ $? = 0 ] || kill 0' EXIT\n{script}");
    let mut shell = Command::new("timeout");
    let said =
        succeeds(shell.args(["300", "bash", "-ec", &script]).env("PATH", path).env("no_proxy", "*").current_dir(&dir));
    assert!(said.contains("false\ntrue\n") && said.lines().last().unwrap().contains("fraud"), "{said}");
}
