//! What a device answers about an id: by the command, the API and the library.

use std::fs;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::process::Command;

use driftcast::daemon::{Daemon, Setup};
use driftcast_core::lists::{Doubt, Verdict};
use driftcast_core::node::Config;
use driftcast_core::parcel::Parcel;
use driftcast_store::Paths;
use serde_json::{Value, json};

use super::rig::Rig;
use crate::support::{Device, Fleet, driftcast, succeeds, wait_until};

fn card(number: u64) -> String {
    format!("4000{:012}", number * 7919)
}

/// `driftcast list VERB ISSUER cards`.
fn list(fleet: &Fleet, verb: &str) -> Command {
    let mut command = driftcast();
    command.args(["list", verb]).arg(fleet.path("issuer")).arg("cards");
    command
}

fn init(fleet: &Fleet) {
    fs::write(fleet.path("ids"), Vec::from_iter((0..5000).map(card)).join("\n")).unwrap();
    succeeds(list(fleet, "init").arg(fleet.path("ids")));
}

fn export(fleet: &Fleet) -> Parcel {
    succeeds(fleet.issuer("export").arg(fleet.path("parcel")));
    Parcel::from_bytes(&fs::read(fleet.path("parcel")).unwrap()).unwrap()
}

/// The exit code of `list check`.
fn check(device: &Device, words: &[&str]) -> i32 {
    driftcast().args(["list", "check"]).arg(&device.data).args(words).output().unwrap().status.code().unwrap()
}

fn ask(rig: &Rig, path: &str) -> (u16, Value) {
    let reply = rig.get(&format!("/lists/{path}"), &[]);
    (reply.status().as_u16(), serde_json::from_slice::<Value>(reply.body()).unwrap()["listed"].clone())
}

#[test]
fn a_running_device_takes_an_addition_in_place_and_shows_one_list() {
    let rig = Rig::new();
    let _daemon = rig.start(&["--class=cards", "--class=maps", "--hook=cards=touch hooked"]);
    assert_eq!(ask(&rig, "cards/x"), (503, Value::Null));
    init(&rig.fleet);
    rig.deliver("maps", b"a map");
    wait_until("the list has come", || ask(&rig, "cards/x") == (200, json!(false)));
    wait_until("the hook has run", || rig.status()["faults"] == json!([]));
    fs::remove_file(rig.fleet.path("hooked")).unwrap();

    let inode = || rig.device.active_path("cards+urgent").metadata().unwrap().ino();
    let before = inode();
    succeeds(list(&rig.fleet, "add").arg("a/b +c&d=é?"));
    wait_until("the id is listed", || ask(&rig, "cards/a/b%20+c&d=%C3%A9%3F") == (200, json!(true)));
    assert_eq!(inode(), before);
    wait_until("the hook has run again", || rig.fleet.path("hooked").exists());

    let status = rig.status();
    assert_eq!(Vec::from_iter(status["classes"].as_object().unwrap().keys()), ["cards", "maps"]);
    assert_eq!(status["classes"]["cards"]["version"], status["classes"]["cards"]["parts"]["urgent"]["version"]);
    assert_eq!(ask(&rig, &format!("cards/{}?max_age=1h", card(7))), (200, json!(true)));
    for question in ["cards", "cards/", "cards/%0A", "cards/x?max-age=1h", "cards/x?max_age=soon", "maps/x"] {
        assert_eq!(ask(&rig, question), (400, Value::Null), "{question}");
    }
    assert_eq!(rig.get("/bundles/cards", &[]).status(), 404);
}

#[test]
fn only_a_whole_and_fresh_list_calls_an_id_clear() {
    let fleet = Fleet::new();
    let (truck, listed) = (fleet.device("truck"), card(4000));
    assert_eq!(check(&truck, &["cards", "x"]), 3);
    init(&fleet);
    succeeds(list(&fleet, "add").arg("stolen"));
    export(&fleet);
    succeeds(truck.command("import").arg(fleet.path("parcel")));
    assert_eq!(["x", "stolen", &listed, "-h"].map(|id| check(&truck, &["cards", id])), [0, 1, 1, 2]);
    assert_eq!(["x", "stolen"].map(|id| check(&truck, &["cards", id, "--max-age=1ms"])), [3, 1]);
    assert_eq!([check(&truck, &["badges", "x"]), check(&fleet.unenrolled("none"), &["cards", "x"])], [3, 3]);
    let exported = succeeds(driftcast().args(["list", "export"]).arg(&truck.data).arg("cards"));
    assert_eq!(exported.lines().count(), 5001);

    // A crash may leave part of an addition, which is no damage.
    let base = fs::File::options().write(true).open(truck.active_path("cards")).unwrap();
    base.write_all_at(b"torn", base.metadata().unwrap().len()).unwrap();
    assert_eq!(check(&truck, &["cards", "x"]), 0);
    base.write_all_at(b"damage", 2000).unwrap();
    assert_eq!(["x", "stolen", &listed].map(|id| check(&truck, &["cards", id])), [3, 1, 3]);
}

#[test]
fn the_library_cannot_tell_while_an_urgent_change_is_missing_and_gets_over_damage() {
    let fleet = Fleet::new();
    let truck = fleet.device("truck");
    init(&fleet);
    let (paths, trust) = (Paths::beside(&truck.data), driftcast::files::read_trust(&fleet.trust()).unwrap());
    let daemon = Daemon::open(Setup { paths, trust, config: Config::default(), links: Vec::new() }).unwrap();
    let (handle, relay) = (daemon.handle(), std::thread::spawn(|| daemon.run()));
    let verdict = |id: &str| handle.look_up(&"cards".parse().unwrap(), &id.parse().unwrap(), None).verdict;
    let import = |parcel: Parcel| {
        handle.import(parcel).unwrap();
        handle.wait_until_idle();
    };
    import(export(&fleet));
    assert_eq!([verdict("x"), verdict(&card(1))], [Verdict::Clear, Verdict::Listed]);

    // So many ids do not fit inside the statement.
    succeeds(list(&fleet, "add").args((0..100).map(|number| format!("{number:x} stolen"))));
    import(Parcel { payloads: Vec::new(), ..export(&fleet) });
    assert_eq!([verdict("x"), verdict(&card(1))], [Verdict::CannotTell(Doubt::LacksUrgent), Verdict::Listed]);
    import(export(&fleet));
    assert_eq!([verdict("x"), verdict("1f stolen")], [Verdict::Clear, Verdict::Listed]);

    let base = fs::File::options().write(true).open(truck.active_path("cards")).unwrap();
    base.write_all_at(&[0; 4000], 2000).unwrap();
    assert!((0..5000).step_by(50).all(|number| verdict(&card(number)) != Verdict::Clear));
    wait_until("the list is mended", || (0..5000).step_by(50).all(|it| verdict(&card(it)) == Verdict::Listed));

    handle.stop();
    relay.join().unwrap().unwrap();
    wait_until("the daemon is missed", || matches!(verdict("x"), Verdict::CannotTell(_)));
    assert_eq!(verdict(&card(1)), Verdict::Listed);
}
