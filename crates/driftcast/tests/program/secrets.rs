//! Secret classes, through real daemons that have no key.

use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::{Arc, Mutex};

use driftcast_core::patch::list::Id;
use driftcast_core::{patch, sha256};
use driftcast_store::{Disk, RealDisk};

use crate::services::rig::{Rig, client, read_all};
use crate::support::{
    Device, Fleet, Process, Tap, address, driftcast, fails, noise, succeeds, udp, udp_at, wait_until,
};

/// Enrols the device with a key, which it may have been enrolled without.
pub fn give_key(fleet: &Fleet, device: Device, serial: u32) -> Device {
    succeeds(fleet.issuer("device-key").arg(serial.to_string()).arg(fleet.path("device.key")));
    succeeds(device.command("init").arg("--trust").arg(&device.trust).arg("--key").arg(fleet.path("device.key")));
    device
}

fn list(verb: &str, dir: &Path) -> Command {
    let mut command = driftcast();
    command.args(["list", verb]).arg(dir).arg("cards");
    command
}

/// The exit code of `list check`.
fn check(device: &Device, id: &str) -> Option<i32> {
    list("check", &device.data).arg(id).output().unwrap().status.code()
}

fn files_under(dir: &Path) -> Vec<(PathBuf, Vec<u8>)> {
    let paths = RealDisk.walk(dir).unwrap().into_iter().map(|(path, _)| path);
    paths.filter_map(|path| Some((path.clone(), fs::read(path).ok()?))).collect()
}

/// Whatever would show that `haystack` has some of a planted secret, or a hash by which to test a guess at one.
#[derive(Default)]
struct Needles(Vec<Vec<u8>>);

impl Needles {
    fn add(&mut self, bytes: &[u8]) {
        let bytes = &bytes[..bytes.len().min(6)];
        self.0.extend([bytes.into(), hex::encode(bytes).into()]);
    }

    fn add_bundle(&mut self, bundle: &[u8]) {
        let checkpoint = patch::compress(bundle);
        for whole in [bundle, &checkpoint] {
            self.add(&sha256(whole));
            self.add(&whole[whole.len() - 8..]);
        }
    }

    fn add_id(&mut self, id: &str) {
        self.0.push(id.into());
        // A list stores it packed.
        self.add(&hex::decode(id).unwrap()[8..]);
        self.add(&sha256(id.as_bytes()));
    }

    fn are_in(&self, haystack: &[u8]) -> bool {
        self.0.iter().any(|needle| haystack.windows(needle.len()).any(|window| window == needle))
    }
}

#[test]
fn a_file_and_a_list_pass_a_gateway_a_mirror_and_a_beam_that_learn_nothing_and_an_evicted_truck_stays_behind() {
    let (fleet, [issuer_at, uplink_at, gateway_at, mirror_at, beam_at, dish_at, api_at]) =
        (Fleet::new(), [(); 7].map(|()| address()));
    // Random bytes do not compress, so a patch that was not encrypted would have them as they are.
    let bundles = [1, 2, 3].map(|count| (0..count).flat_map(|seed| noise(3_000, seed)).collect::<Vec<_>>());
    let ids = [4, 5, 6].map(|seed| hex::encode(noise(16, seed)).parse::<Id>().unwrap().to_string());
    fleet.publish_with("drivers", &bundles[0], &["--secret"]);
    fs::write(fleet.path("ids"), &ids[0]).unwrap();
    succeeds(list("init", &fleet.path("issuer")).arg(fleet.path("ids")).arg("--secret"));

    let frames = Arc::new(Mutex::new(Vec::new()));
    let tap = |from, to| {
        let frames = frames.clone();
        Tap::between(from, to, move |_, frame| (frames.lock().unwrap().extend(frame), true).1)
    };
    let (uplink, beam) = (tap(issuer_at, uplink_at), tap(beam_at, dish_at));
    let mut run = fleet.issuer("run");
    run.arg("--mirror").arg(fleet.path("mirror")).arg("--link").arg(udp(issuer_at, &[uplink.at]));
    let _issuer = Process::spawn(&mut run, fleet.path("issuer.log"));
    let gateway = fleet.device("gateway");
    let sender = udp_at(1_000_000, beam_at, &[beam.at]) + "&mtu=256&direction=send";
    let mut run = gateway.run_command(&[udp(uplink_at, &[uplink.at]), udp(gateway_at, &[]), sender]);
    let _gateway = gateway.start_as(run.args([format!("--serve={mirror_at}"), format!("--api={api_at}")]));
    let links = [
        udp(address(), &[gateway_at]),
        format!("http://{mirror_at}"),
        udp(dish_at, &[beam.at]) + "&mtu=256&direction=receive",
        udp(address(), &[gateway_at]),
    ];
    let trucks = [0, 1, 2, 3].map(|serial| give_key(&fleet, fleet.unenrolled(&format!("truck{serial}")), serial));
    let start = |(truck, link): (&Device, &String)| {
        truck.start_as(truck.run_command(&[link]).args(["--class=drivers,cards,maps"]).env("no_proxy", "*"))
    };
    let _daemons = Vec::from_iter(trucks.iter().zip(&links).map(start));

    let mut needles = Needles::default();
    for (round, (bundle, id)) in bundles.iter().zip(&ids).enumerate() {
        if round == 2 {
            succeeds(fleet.issuer("evict").arg("3"));
        }
        if round > 0 {
            fleet.publish_with("drivers", bundle, &["--urgent"]);
            succeeds(list("add", &fleet.path("issuer")).arg(id));
        }
        for truck in &trucks[..if round == 2 { 3 } else { 4 }] {
            truck.wait_for("drivers", bundle);
            wait_until("the id is listed, and no other", || {
                (check(truck, id), check(truck, "x")) == (Some(1), Some(0))
            });
        }
        needles.add_bundle(bundle);
        needles.add_id(id);
        ["cards", "cards+urgent"].iter().for_each(|part| needles.add(&sha256(&trucks[0].active(part).unwrap())));
    }
    let stolen = &trucks[3];
    fleet.publish("maps", b"a public map");
    stolen.wait_for("maps", b"a public map");
    let lacks_key =
        |device: &Device| ["drivers", "cards"].iter().all(|it| device.status()["classes"][it]["state"] == "no-key");
    wait_until("the stolen truck and the gateway say that they have no key", || {
        lacks_key(stolen) && lacks_key(&gateway)
    });
    assert_eq!(stolen.active("drivers").as_ref(), Some(&bundles[1]));
    assert_eq!([check(stolen, &ids[1]), check(stolen, &ids[2]), check(&gateway, &ids[0])], [1, 3, 3].map(Some));

    let public = fleet.path("public");
    fs::create_dir(&public).unwrap();
    succeeds(fleet.issuer("export").arg(public.join("issuer.parcel")));
    succeeds(fleet.issuer("log").arg("--export").arg(public.join("log")));
    succeeds(driftcast().arg("audit").arg(public.join("log")).arg("--trust").arg(fleet.trust()));
    succeeds(trucks[0].command("export").arg(public.join("truck.parcel")));
    let mut seen = vec![("the frames".into(), frames.lock().unwrap().clone())];
    for dir in [
        "public",
        "mirror",
        "gateway",
        "gateway.floor",
        "issuer/payloads",
        "issuer/relay",
        "truck0/cache",
        "truck0.floor",
    ] {
        let files = files_under(&fleet.path(dir));
        assert!(!files.is_empty(), "{dir}");
        seen.extend(files);
    }
    for file in ["issuer/trust.json", "issuer/catalog", "issuer.log", "gateway.log", "truck0.log", "truck3.log"] {
        seen.push((file.into(), fs::read(fleet.path(file)).unwrap()));
    }
    for path in ["status", "metrics", "coverage", "bundles/drivers"] {
        let reply = client().get(format!("http://{api_at}/{path}")).call().unwrap();
        seen.push((path.into(), read_all(reply.into_body().into_reader())));
    }
    seen.push(("a truck's status".into(), trucks[0].status().to_string().into()));
    seen.push(("the issuer's log".into(), succeeds(fleet.issuer("log").arg("--json")).into()));
    let leaks = Vec::from_iter(seen.iter().filter(|(_, bytes)| needles.are_in(bytes)).map(|(place, _)| place));
    assert!(leaks.is_empty(), "{leaks:?}");
    // The same search finds what a device with a key has.
    assert!(["drivers", "cards+urgent"].iter().all(|class| needles.are_in(&trucks[0].active(class).unwrap())));
    let mut latest = Needles::default();
    latest.add_bundle(&bundles[2]);
    latest.add_id(&ids[2]);
    assert!(files_under(&stolen.data).iter().all(|(_, bytes)| !latest.are_in(bytes)));
}

#[test]
fn only_the_daemons_user_and_group_and_clients_with_the_token_can_read_a_secret_on_a_device() {
    let rig = Rig::new();
    give_key(&rig.fleet, rig.fleet.unenrolled("device"), 1);
    let _daemon = rig.start(&["--check=drivers=grep -q policy"]);
    rig.fleet.publish_with("drivers", b"a secret policy", &["--secret"]);
    rig.deliver("maps", b"a public policy");
    rig.device.wait_for("drivers", b"a secret policy");
    let others_may_read = |file: &str| rig.device.data.join(file).metadata().unwrap().mode() & 0o007 != 0;
    assert!(
        !["active/drivers", "secrets", "api-token", "device.key", "../device.key"].into_iter().any(others_may_read)
    );

    let token = format!("Bearer {}", fs::read_to_string(rig.device.data.join("api-token")).unwrap());
    let ask = |path: &str, token: &str| rig.get(path, &[("authorization", token)]);
    wait_until("the API has the bundle", || ask("/bundles/drivers", &token).status() == 200);
    let body = ask("/bundles/drivers", &token).into_body();
    assert_eq!(read_all(flate2::read::GzDecoder::new(&body[..])), b"a secret policy");
    let refused = [rig.get("/bundles/drivers", &[]), ask("/bundles/drivers", "Bearer wrong"), ask("/bundles/maps", "")];
    assert_eq!(refused.map(|reply| reply.status()), [403, 403, 200]);
}

#[test]
fn a_secret_list_is_answered_for_only_with_the_token() {
    let rig = Rig::new();
    give_key(&rig.fleet, rig.fleet.unenrolled("device"), 1);
    let _daemon = rig.start(&[]);
    succeeds(list("init", &rig.fleet.path("issuer")).arg("--secret"));
    fs::write(rig.device.data.join("api-token"), "\u{feff}the-operators-own-token\r\n").unwrap();
    let ask = |token: &str| rig.get("/lists/cards/x", &[("authorization", token)]).status();
    wait_until("the list has come", || ask("Bearer the-operators-own-token") == 200);
    assert_eq!([ask(""), ask("Bearer wrong")], [403, 403]);
}

#[test]
fn a_daemon_answers_for_a_secret_list_while_its_file_of_secrets_cannot_be_read() {
    let rig = Rig::new();
    give_key(&rig.fleet, rig.fleet.unenrolled("device"), 1);
    let _daemon = rig.start(&[]);
    succeeds(list("init", &rig.fleet.path("issuer")).arg("--secret"));
    wait_until("the list has come", || check(&rig.device, "x") == Some(0));

    // A process that has run out of descriptors cannot read it either.
    let secrets = rig.device.data.join("secrets");
    fs::remove_file(&secrets).and_then(|()| fs::create_dir(&secrets)).unwrap();
    let token = format!("Bearer {}", fs::read_to_string(rig.device.data.join("api-token")).unwrap());
    assert_eq!(rig.get("/lists/cards/x", &[("authorization", &token)]).status(), 200);
}

#[test]
fn mistakes_with_keys_are_refused_and_lose_nothing() {
    let (fleet, old) = (Fleet::new(), Fleet::with(&["--stamp-bits", "8", "--oldest-program", "0.2"]));
    fails(old.issuer("device-key").arg("1").arg(old.path("key")), "a secret class");
    fails(fleet.issuer("evict").arg("1"), "no secret classes yet");
    let device = give_key(&fleet, fleet.unenrolled("device"), 1);
    let master = fleet.path("issuer/keys/master.key");
    fails(fleet.issuer("device-key").arg("2").arg(&master), "is no device's key");
    fails(fleet.issuer("device-key").arg("16777216").arg(fleet.path("key")), "from 0 to 16777215");
    fails(device.command("init").arg("--trust").arg(&device.trust).arg("--key").arg(&master), "never be on a device");
    fails(device.command("adopt").arg("--image"), "every copy would share it");
    fails(fleet.issuer("retire").arg("driftcast.keys"), "carries the keys");
    fails(&mut fleet.issuer("replace-master-key"), "--cut-off-every-device");
    fleet.publish_with("drivers", b"a secret", &["--secret"]);
    assert!(succeeds(&mut fleet.issuer("status")).contains("drivers (secret) version"));
    fails(fleet.issuer("publish").arg("drivers").arg(fleet.trust()).args(["--stage", "5%"]), "has no rollout");
    fails(fleet.issuer("publish").arg("drivers").arg(fleet.trust()).arg("--small"), "small devices");
    succeeds(fleet.issuer("evict").args(["9", "2"]));
    assert_eq!(succeeds(fleet.issuer("evict").arg("--list")), "2\n9\n");
    fails(fleet.issuer("device-key").arg("2").arg(fleet.path("key")), "evicted for good");

    succeeds(fleet.issuer("export").arg(fleet.path("parcel")));
    succeeds(device.command("import").arg(fleet.path("parcel")));
    assert_eq!(device.active("drivers").unwrap(), b"a secret");
}
