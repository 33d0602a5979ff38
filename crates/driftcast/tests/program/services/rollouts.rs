//! Staged and scheduled releases, as a device's commands, services and counts show them.

use std::fs;
use std::path::Path;
use std::time::{Duration, SystemTime};

use driftcast_store::Paths;
use flate2::read::GzDecoder;
use rustix::process::Signal;
use serde_json::{Value, json};

use super::fleet::{command, report, start, wait_for_guests};
use super::rig::{Rig, read_all};
use crate::clocks_and_floors::{FakeClock, export};
use crate::support::{Device, Fleet, address, fails, succeeds, udp, wait_until};

const HOUR: Duration = Duration::from_secs(3600);

fn schedule(fleet: &Fleet, bundle: &[u8], ahead: Duration) -> SystemTime {
    let date = humantime::format_rfc3339_seconds(SystemTime::now() + ahead).to_string();
    fleet.publish_with("list", bundle, &["--not-before", &date]);
    humantime::parse_rfc3339(&date).unwrap()
}

fn staging(stage: &str) -> Fleet {
    let fleet = Fleet::new();
    fleet.publish("list", b"old");
    fleet.publish_with("list", b"new", &["--stage", stage]);
    fleet
}

fn enrol(fleet: &Fleet, name: &str, flags: &[&str]) -> Device {
    let device = fleet.unenrolled(name);
    succeeds(device.command("init").arg("--trust").arg(&device.trust).args(flags));
    device
}

fn import(device: &Device, parcel: &Path) -> String {
    succeeds(device.command("import").arg(parcel))
}

fn rollout(device: &Device) -> Value {
    device.status()["classes"]["list"]["rollout"].take()
}

/// Checks that the class is current and young, and returns the status as text.
#[track_caller]
fn healthy(device: &Device, bundle: &[u8], state: &str) -> String {
    assert_eq!(device.active("list").unwrap(), bundle);
    assert_eq!([&device.status()["classes"]["list"]["state"], &rollout(device)["state"]], ["current", state]);
    succeeds(device.command("status").arg("--max-age=1h"))
}

#[test]
fn an_import_goes_by_the_groups_and_the_check_that_the_device_was_given() {
    let fleet = staging("group:pilot");
    let parcel = export(&fleet, "parcel");
    let [inside, outside] = ["pilot,north", "north"].map(|groups| enrol(&fleet, groups, &["--group", groups]));
    assert!(import(&inside, &parcel).contains("is for group:pilot; this device runs it"));
    assert!(healthy(&inside, b"new", "active").contains("groups      north, pilot"));
    assert!(import(&outside, &parcel).contains("is outside the stage"));
    assert!(healthy(&outside, b"old", "outside").contains("is outside the stage"));

    let fussy = enrol(&fleet, "fussy", &["--group=pilot", "--check=list=grep -q old"]);
    fails(fussy.command("import").arg(&parcel), "has rejected it");
    assert_eq!((fussy.active("list").unwrap(), rollout(&fussy)["state"].take()), (b"old".into(), "rejected".into()));
    fails(fussy.run_command(&[udp(address(), &[])]).arg("--group=two words"), "is not a group name");
}

#[test]
fn an_import_goes_by_its_config_and_is_refused_beside_a_daemon_that_has_another() {
    let fleet = staging("group:pilot");
    let (parcel, config) = (export(&fleet, "parcel"), fleet.path("device.toml"));
    let truck = enrol(&fleet, "truck", &["--group=pilot"]);
    fs::write(&config, "").unwrap();
    let daemon = start(&truck, &[udp(address(), &[])], &["--group=pilot"]);
    fails(truck.command("import").arg(&parcel).arg("--config").arg(&config), "differs from the config in group");
    daemon.stop();
    assert_eq!(truck.active("list"), None);
    succeeds(truck.command("import").arg(&parcel).arg("--config").arg(&config));
    healthy(&truck, b"old", "outside");
}

#[test]
fn a_device_that_hears_only_the_end_of_a_first_rollout_is_told_of_no_removal() {
    for step in [&["rollback", "list"][..], &["revoke"]] {
        let fleet = Fleet::new();
        let (truck, pilot) = (fleet.device("truck"), enrol(&fleet, "pilot", &["--group=pilot"]));
        fleet.publish_with("list", b"first", &["--stage=group:pilot"]);
        import(&pilot, &export(&fleet, "stage"));
        succeeds(fleet.issuer(step[0]).args(&step[1..]));
        let is_removed = [&truck, &pilot].map(|device| {
            import(device, &export(&fleet, step[0]));
            !device.status()["classes"]["list"]["removed_version"].is_null()
        });
        assert_eq!(is_removed, [false, true], "{step:?}");
    }
}

#[test]
fn a_copy_of_an_image_knows_at_its_first_start_what_its_trust_file_lists() {
    let fleet = Fleet::new();
    fleet.publish("list", b"old");
    let truck = fleet.holder("truck", "list", b"old");
    succeeds(truck.command("adopt").arg("--image"));
    ["list", "maps"].into_iter().for_each(|class| _ = fleet.publish(class, b"stale"));
    let stale = export(&fleet, "stale");
    ["list", "maps"].into_iter().for_each(|class| _ = fleet.publish_with(class, b"fresh", &["--urgent"]));
    let truck = Device { trust: fleet.path("issuer/trust.json"), ..truck };
    truck.start(&[udp(address(), &[])]).stop();
    truck.command("import").arg(stale).output().unwrap();
    assert_eq!([truck.active("list"), truck.active("maps")], [Some(b"old".into()), None]);
    fails(truck.command("status").arg("--max-age=1h"), "urgent");
}

#[test]
fn an_import_of_a_release_whose_date_is_ahead_succeeds_and_says_so() {
    let fleet = Fleet::new();
    fleet.publish("list", b"old");
    schedule(&fleet, b"new", HOUR);
    let truck = fleet.device("truck");
    assert!(import(&truck, &export(&fleet, "parcel")).contains("is waiting for the date, for at most"));
    healthy(&truck, b"old", "scheduled");
    let waiting = rollout(&truck);
    assert_eq!(waiting["progress"]["have_bytes"], waiting["progress"]["total_bytes"]);
    assert!(waiting["is_in_stage"] == true && waiting["due_in_s"].as_f64() > Some(0.0));
}

#[test]
fn a_draw_is_made_for_the_first_stage_outlives_either_directory_and_is_left_out_of_an_image() {
    let fleet = Fleet::new();
    fleet.publish("list", b"old");
    let truck = fleet.holder("truck", "list", b"old");
    let files = Paths::beside(&truck.data).draw_copies();
    let copies = || files.each_ref().map(|file| fs::read(file).ok());
    assert_eq!(copies(), [None, None]);

    fleet.publish_with("list", b"new", &["--stage=50%"]);
    let parcel = export(&fleet, "parcel");
    import(&truck, &parcel);
    let (drawn, bundle) = (copies(), truck.active("list").unwrap());
    let percent: f64 = truck.status()["first_stage"].as_str().unwrap_or("100").trim_end_matches('%').parse().unwrap();
    assert!(drawn[0].is_some() && drawn[0] == drawn[1] && (bundle == b"new") == (percent <= 50.0));

    fs::write(&files[0], "damage").unwrap();
    import(&truck, &parcel);
    fs::remove_dir_all(&truck.data).unwrap();
    import(&fleet.device("truck"), &parcel);
    assert_eq!((copies(), truck.active("list").unwrap()), (drawn.clone(), bundle));

    succeeds(fleet.issuer("rollback").arg("list"));
    import(&truck, &export(&fleet, "halt"));
    fs::remove_dir_all(Paths::beside(&truck.data).floor).unwrap();
    truck.start(&[udp(address(), &[])]).stop();
    assert_eq!(copies(), drawn);
    succeeds(truck.command("adopt").arg("--image"));
    assert_eq!(copies(), [None, None]);
}

#[test]
fn a_draw_that_cannot_be_saved_is_not_used_until_it_has_been() {
    let fleet = staging("99.99%");
    let truck = fleet.device("truck");
    let [first, second] = Paths::beside(&truck.data).draw_copies();
    let obstacle = first.with_extension("tmp");
    fs::create_dir(&obstacle).unwrap();
    let _daemon = truck.start(&[udp(address(), &[])]);
    import(&truck, &export(&fleet, "parcel"));
    assert_eq!((truck.active("list").unwrap(), truck.status()["first_stage"].take()), (b"old".into(), Value::Null));
    fs::remove_dir(obstacle).unwrap();
    wait_until("the draw is saved", || second.exists());
    if !fs::read_to_string(first).unwrap().ends_with("\n9999\n") {
        truck.wait_for("list", b"new");
    }
}

#[test]
fn a_reload_that_joins_a_group_gives_the_staged_bundle_to_the_hook_and_the_api() {
    let rig = Rig::new();
    let config = rig.fleet.path("device.toml");
    fs::write(&config, "group = \"north\"").unwrap();
    let daemon = rig.start(&["--config=device.toml", "--hook=list=sh -c 'cp device/active/list hooked'"]);
    rig.deliver("list", b"old");
    rig.fleet.publish_with("list", b"new", &["--stage=group:pilot"]);
    let metric = |name| rig.metric(&format!("driftcast_{name}{{class=\"list\"}}"));
    let metrics = || ["staged_for_device", "staged_active", "bundle_current"].map(metric);
    wait_until("the device is outside and current", || metrics() == [0.0, 0.0, 1.0].map(Some));

    fs::write(&config, "group = [\"north\", \"pilot\"]").unwrap();
    daemon.signal(Signal::HUP);
    wait_until("the device runs it", || metrics() == [Some(1.0); 3]);
    wait_until("the hook has it", || fs::read(rig.fleet.path("hooked")).is_ok_and(|bundle| bundle == b"new"));
    wait_until("the API has it", || read_all(GzDecoder::new(&rig.get("/bundles/list", &[]).body()[..])) == b"new");
    daemon.stop();
    assert_eq!(rig.device.status()["groups"], json!(["north", "pilot"]));
}

#[test]
fn a_hook_runs_only_for_the_steps_of_a_rollout_that_change_the_bundle() {
    ["--log=info", "--check=list=true"].into_iter().for_each(hook_runs_only_for_new_bytes);
}

fn hook_runs_only_for_new_bytes(flag: &str) {
    let rig = Rig::new();
    let _daemon = rig.start(&[flag, "--group=pilot", "--hook=list=sh -c 'cat device/active/list >>hooked'"]);
    let settles_on = |printed: String, runs: &str| {
        let version = printed.parse::<Value>().unwrap()["version"].as_u64();
        wait_until("the hook stands for the new version", || {
            let status = rig.device.status();
            let (class, hook) = (&status["classes"]["list"], &status["hooks"]["list"]);
            class["version"].as_u64() >= version
                && class["state"] == "current"
                && (&hook["version"], &hook["state"]) == (&class["version"], &"succeeded".into())
        });
        assert_eq!(fs::read_to_string(rig.fleet.path("hooked")).unwrap(), runs);
    };
    let step = |verb, flags: &[&str]| {
        succeeds(rig.fleet.issuer(verb).args(["list", "--json"]).args(flags).current_dir(rig.fleet.path("")))
    };
    ["a", "b", "c"].into_iter().for_each(|bundle| fs::write(rig.fleet.path(bundle), bundle).unwrap());
    settles_on(step("publish", &["a"]), "a");
    settles_on(step("publish", &["b", "--stage=group:north"]), "a");
    settles_on(step("rollback", &[]), "a");
    settles_on(step("publish", &["c", "--stage=group:pilot"]), "ac");
    settles_on(step("promote", &["--stage=group:north"]), "ac");
    settles_on(step("promote", &[]), "ac");
    succeeds(rig.device.command("status").arg("--max-age=1h"));
}

#[test]
#[ignore = "needs faketime"]
fn a_truck_with_no_link_activates_on_the_date_across_a_restart_whatever_its_wall_clock_says() {
    let fleet = Fleet::new();
    fleet.publish("list", b"old");
    let date = schedule(&fleet, b"new", Duration::from_secs(8));
    let parcel = export(&fleet, "parcel");
    let trucks = [("right", 0, 0), ("fast", 86_400, 86_400), ("stepped", 0, 86_400), ("slow", -86_400, -86_400)];
    let trucks = trucks.map(|(name, error_s, later_error_s)| {
        let (truck, clock) = (fleet.device(name), FakeClock::new(&fleet, &format!("{name}.clock"), error_s));
        let daemon = clock.start(&truck, &udp(address(), &[]));
        import(&truck, &parcel);
        daemon.stop();
        clock.set(later_error_s);
        (clock.start(&truck, &udp(address(), &[])), truck)
    });
    wait_until("each truck has it", || {
        let count = trucks.iter().filter(|(_, truck)| truck.active("list").unwrap() == b"new").count();
        assert!(count == 0 || SystemTime::now() >= date, "it is active early");
        count == trucks.len()
    });
}

#[test]
fn a_gateway_counts_who_runs_and_who_rejects_a_staged_release_and_nobody_is_behind() {
    let (fleet, [issuer_at, at, api]) = (staging("group:pilot"), [(); 3].map(|()| address()));
    let _issuer = fleet.start_issuer(&[udp(issuer_at, &[])]);
    let (gateway, links) = (fleet.device("gateway"), [format!("udp://{at}"), udp(address(), &[issuer_at])]);
    let start_gateway = || start(&gateway, &links, &["--api", &api.to_string()]);
    let daemon = start_gateway();
    let link = [format!("udp://127.0.0.1:0?peer={at}&nat=6s")];
    let _trucks = [("pilot", "true"), ("pilot,fussy", "grep -q old"), ("north", "true"), ("south", "true")].map(
        |(groups, check)| start(&fleet.device(groups), &link, &["--group", groups, &format!("--check=list={check}")]),
    );
    let sources = [format!("http://{api}")];
    let wait_for = |[running, rejected, waiting, outside]: [u32; 4]| {
        let expected = json!({"running": running, "rejected": rejected, "waiting": waiting, "outside": outside});
        let newest = || report(&sources)["releases"][0].take();
        wait_until(&format!("the counts are {expected}"), || newest()["guests"]["staged"] == expected);
        wait_for_guests(&[api], newest()["version"].as_u64().unwrap(), [4, 0, 0]);
    };
    wait_for([1, 1, 0, 2]);
    succeeds(fleet.issuer("promote").args(["list", "--stage=group:north"]));
    wait_for([2, 1, 0, 1]);
    daemon.kill();
    let _daemon = start_gateway();
    wait_for([2, 1, 0, 1]);
    let page = fleet.path("page.html");
    wait_until("the summary and the page show them", || {
        succeeds(command(&sources).arg("--out").arg(&page));
        succeeds(&mut command(&sources)).contains("2 run it, 1 rejected it, 0 wait for it, 1 outside the stage")
            && fs::read_to_string(&page).unwrap().contains("2 run it")
    });

    wait_for_guests(&[api], fleet.publish_with("list", b"old again", &["--urgent"]), [4, 0, 0]);
    schedule(&fleet, b"newer", HOUR);
    wait_for([0, 0, 4, 0]);
}
