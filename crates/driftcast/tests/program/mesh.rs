//! The main job on real processes, sockets and disks: bundles spread through devices that hold no key.

use std::collections::{BTreeMap, BTreeSet};
use std::io::Read;
use std::net::{SocketAddr, UdpSocket};
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, Mutex};

use crate::support::{Air, Device, Fleet, Tap, address, noise, succeeds, udp, udp_at, wait_until};
use driftcast_core::payload::Tree;
use driftcast_store::{Paths, RealDisk, inspect};

/// A contact that ends once `holder` has sent `quota_bytes`.
struct Pass {
    tap: Tap,
    carried_bytes: Arc<AtomicUsize>,
    quota_bytes: usize,
}

impl Pass {
    fn new(holder: SocketAddr, asker: SocketAddr, quota_bytes: usize) -> Self {
        let carried_bytes = Arc::new(AtomicUsize::new(0));
        let carried = carried_bytes.clone();
        let tap = Tap::between(holder, asker, move |from, frame| {
            carried.fetch_add(if from == holder { frame.len() } else { 0 }, Ordering::SeqCst) < quota_bytes
        });
        Self { tap, carried_bytes, quota_bytes }
    }

    fn is_over(&self) -> bool {
        self.carried_bytes.load(Ordering::SeqCst) >= self.quota_bytes
    }
}

/// Lets `asker` fetch from `holder` until the bundle is active or the quota is used.
fn meet(holder: &Device, asker: &Device, quota_bytes: usize) -> crate::support::Process {
    let (holder_at, asker_at) = (address(), address());
    let pass = Pass::new(holder_at, asker_at, quota_bytes);
    let daemon = asker.start(&[udp_at(3_000_000, asker_at, &[pass.tap.at])]);
    let _holder = holder.start(&[udp_at(3_000_000, holder_at, &[pass.tap.at])]);
    wait_until("the pass is over", || pass.is_over() || asker.active("maps").is_some());
    daemon
}

#[test]
fn eight_megabytes_pass_from_device_to_device_after_the_issuer_has_stopped() {
    let (fleet, bundle) = (Fleet::new(), noise(8_000_000, 1));
    let version = fleet.publish("maps", &bundle);
    let mut holder = fleet.holder("a", "maps", &bundle);
    for name in ["b", "c"] {
        let (next, holder_at, next_at) = (fleet.device(name), address(), address());
        let daemons = [holder.start(&[udp(holder_at, &[next_at])]), next.start(&[udp(next_at, &[holder_at])])];
        next.wait_for("maps", &bundle);
        daemons.into_iter().for_each(|daemon| daemon.stop());
        holder = next;
    }
    let maps = &holder.status()["classes"]["maps"];
    assert_eq!(maps["version"], version);
    assert_eq!(maps["sha256"], hex::encode(driftcast_core::sha256(&bundle)));
}

#[test]
fn a_device_killed_between_five_holders_does_not_start_over() {
    let (fleet, bundle) = (Fleet::new(), noise(4_000_000, 2));
    fleet.publish("maps", &bundle);
    let holders = ["h1", "h2", "h3", "h4", "h5"].map(|name| fleet.holder(name, "maps", &bundle));
    let truck = fleet.device("truck");
    // Four passes are too few, and the fifth is far from enough by itself.
    for holder in &holders[..4] {
        meet(holder, &truck, bundle.len() * 24 / 100).kill();
        assert_eq!(truck.active("maps"), None);
    }
    let _daemon = meet(&holders[4], &truck, bundle.len() * 45 / 100);
    truck.wait_for("maps", &bundle);
}

#[test]
fn a_receive_only_device_joins_a_lossy_narrow_stream_late() {
    let (fleet, bundle) = (Fleet::new(), noise(100_000, 3));
    fleet.publish("revocations", &bundle);
    let (truck, beam_at, truck_at) = (fleet.device("truck"), address(), address());
    let frames = Arc::new(Mutex::new(Vec::new()));
    let (seen, mut dice) = (frames.clone(), fastrand::Rng::with_seed(3));
    let tap = Tap::between(beam_at, truck_at, move |from, frame| {
        seen.lock().unwrap().push((from, frame.len()));
        dice.f64() >= 0.2
    });
    let _issuer = fleet.start_issuer(&[udp_at(1_000_000, beam_at, &[tap.at]) + "&mtu=256&direction=send"]);
    wait_until("the whole bundle has gone by unheard", || frames.lock().unwrap().len() > 2 * bundle.len() / 256);

    let _daemon = truck.start(&[udp(truck_at, &[tap.at]) + "&mtu=256&direction=receive"]);
    truck.wait_for("revocations", &bundle);
    assert!(frames.lock().unwrap().iter().all(|&(from, len)| from == beam_at && len <= 256));
}

#[test]
fn a_beam_to_several_peers_still_sends_routine_releases_after_a_revocation() {
    let (fleet, peers, maps) = (Fleet::new(), [address(), address(), address()], noise(20_000, 2));
    fleet.publish_with("revocations", &noise(200, 1), &["--urgent"]);
    let _issuer = fleet.start_issuer(&[udp_at(1_000_000, address(), &peers) + "&direction=send"]);
    let truck = fleet.device("truck");
    let _daemon = truck.start(&[udp(peers[0], &[]) + "&direction=receive"]);
    truck.wait_for("revocations", &noise(200, 1));
    fleet.publish("maps", &maps);
    truck.wait_for("maps", &maps);
}

/// Gives `device` 60% of the symbols that each block needs, none of which is in `given` already.
fn give_sixty_percent(holder: &Device, device: &Device, given: Arc<Mutex<BTreeSet<u32>>>) {
    let spec = inspect(&RealDisk, &Paths::beside(&holder.data)).unwrap().state.active[0].checkpoint.payload;
    let (geometry, mut tree) = (spec.geometry(), Tree::new(&spec));
    let share = geometry.block_symbols * 6 / 10;
    let mut passed = vec![0; geometry.blocks as usize];
    let (holder_at, device_at) = (address(), address());
    let tap = Tap::between(holder_at, device_at, move |_, frame| {
        let Some(branch) = crate::support::symbols_in(frame) else { return true };
        let (mut given, leaves) = (given.lock().unwrap(), branch.span.first..branch.span.first + branch.span.count);
        let passed = &mut passed[geometry.block_of(leaves.start) as usize];
        let passes = *passed < share && given.range(leaves.clone()).next().is_none() && tree.verify(&branch).is_ok();
        if passes {
            *passed += branch.span.count;
            given.extend(leaves);
        }
        passes
    });
    let link = |at| [udp_at(10_000_000, at, &[tap.at])];
    let (daemon, _holder) = (device.start(&link(device_at)), holder.start(&link(holder_at)));
    let accepted = || device.status()["counters"]["symbols_accepted"].as_u64().unwrap();
    wait_until("it has its share", || accepted() >= u64::from(share * geometry.blocks));
    daemon.stop();
}

#[test]
fn two_devices_with_sixty_percent_each_complete_each_other() {
    let (fleet, bundle) = (Fleet::new(), noise(2_000_000, 4));
    fleet.publish("maps", &bundle);
    let (holder, given) = (fleet.holder("holder", "maps", &bundle), Arc::default());
    let [a, b] = ["a", "b"].map(|name| fleet.device(name));
    for device in [&a, &b] {
        give_sixty_percent(&holder, device, Arc::clone(&given));
        assert_eq!(device.active("maps"), None);
    }
    let (a_at, b_at) = (address(), address());
    let _daemons = [a.start(&[udp(a_at, &[b_at])]), b.start(&[udp(b_at, &[a_at])])];
    a.wait_for("maps", &bundle);
    b.wait_for("maps", &bundle);
}

/// The twelve versions of a published list, oldest first.
fn history(name: &str) -> Vec<Vec<u8>> {
    let path = format!("{}/../../testdata/histories/{name}.tar.xz", env!("CARGO_MANIFEST_DIR"));
    let mut versions = BTreeMap::new();
    for entry in tar::Archive::new(liblzma::read::XzDecoder::new(std::fs::File::open(path).unwrap())).entries().unwrap()
    {
        let mut entry = entry.unwrap();
        let name = entry.path().unwrap().into_owned();
        if name.extension().is_some_and(|extension| extension == "json") {
            entry.read_to_end(versions.entry(name).or_default()).unwrap();
        }
    }
    assert_eq!(versions.len(), 12);
    versions.into_values().collect()
}

#[test]
fn real_histories_arrive_in_order_and_a_replay_of_their_past_is_refused() {
    let fleet = Fleet::new();
    let (truck, issuer_at, truck_at) = (fleet.device("truck"), address(), address());
    // A later trust file would list the newest versions, and so spoil the replay below.
    let novice = Device { trust: fleet.path("first-trust.json"), ..fleet.device("novice") };
    std::fs::copy(fleet.trust(), &novice.trust).unwrap();
    let recording = Arc::new(Mutex::new(Vec::new()));
    let recorder = recording.clone();
    let tap = Tap::between(issuer_at, truck_at, move |from, frame| {
        recorder.lock().unwrap().extend((from == issuer_at).then(|| frame.to_vec()));
        true
    });
    let issuer = fleet.start_issuer(&[udp(issuer_at, &[tap.at])]);
    let daemon = truck.start(&[udp(truck_at, &[tap.at])]);
    let (mut newest, mut first_frames) = (BTreeMap::new(), Vec::new());
    for class in ["uefi-dbx", "cisa-kev"] {
        for (index, bundle) in history(class).into_iter().enumerate() {
            let version = fleet.publish(class, &bundle);
            truck.wait_for(class, &bundle);
            wait_until("status agrees", || truck.status()["classes"][class]["version"] == version);
            assert!(newest.insert(class, (version, bundle)).is_none_or(|(before, _)| before < version));
            if newest.len() == 1 && index == 0 {
                first_frames = recording.lock().unwrap().clone();
                succeeds(truck.command("export").arg(fleet.path("old.parcel")));
            }
        }
    }
    issuer.stop();
    daemon.kill();

    // The same recording gives a new device the first version, so it is a real temptation.
    let (novice_at, truck_at) = (address(), address());
    let _daemons = [truck.start(&[udp(truck_at, &[])]), novice.start(&[udp(novice_at, &[])])];
    let (replayer, all_frames) = (UdpSocket::bind(address()).unwrap(), recording.lock().unwrap().clone());
    wait_until("the replay has worked on the new device", || {
        let replay = |frames: &[Vec<u8>], to| frames.iter().for_each(|frame| drop(replayer.send_to(frame, to)));
        replay(&first_frames, novice_at);
        replay(&first_frames, truck_at);
        replay(&all_frames, truck_at);
        novice.active("uefi-dbx").is_some() && truck.link_count("received_frames") >= 2 * all_frames.len() as u64
    });
    assert!(truck.status()["counters"]["refused"]["not_newer"].as_u64() >= Some(22));
    succeeds(truck.command("import").arg(fleet.path("old.parcel")));
    for (class, (version, bundle)) in newest {
        assert_eq!(truck.status()["classes"][class]["version"], version);
        assert!(truck.active(class) == Some(bundle));
    }
}

#[test]
fn a_truck_carries_a_bundle_between_places_that_never_hear_each_other() {
    let (fleet, bundle) = (Fleet::new(), noise(50_000, 5));
    let air = Air::new(3, 0.2);
    let [truck, sensor] = ["truck", "sensor"].map(|name| fleet.device(name));
    let _issuer = fleet.start_issuer(&[air.link(0, 3_000_000)]);
    let _daemons = [truck.start(&[air.link(1, 3_000_000)]), sensor.start(&[air.link(2, 3_000_000)])];
    [0, 0, 1].into_iter().enumerate().for_each(|(radio, place)| air.place(radio, Some(place)));
    fleet.publish_with("revocations", &bundle, &["--urgent"]);
    truck.wait_for("revocations", &bundle);
    assert_eq!(sensor.active("revocations"), None);
    air.place(1, Some(1));
    sensor.wait_for("revocations", &bundle);
}

#[test]
fn bundles_of_no_bytes_and_of_one_byte_arrive() {
    let fleet = Fleet::new();
    let (truck, issuer_at) = (fleet.device("truck"), address());
    let _daemons = [fleet.start_issuer(&[udp(issuer_at, &[])]), truck.start(&[udp(address(), &[issuer_at])])];
    for bundle in [&b""[..], b"x", b""] {
        fleet.publish("tiny", bundle);
        truck.wait_for("tiny", bundle);
    }
}

#[test]
fn a_device_on_a_battery_serves_its_own_class_and_fetches_no_other() {
    let (fleet, air, rules, maps) = (Fleet::new(), Air::new(3, 0.0), noise(20_000, 1), noise(5_000, 2));
    fleet.publish_with("maps", &maps, &["--urgent"]);
    fleet.publish("rules", &rules);
    let [gate, sensor, truck] = [fleet.holder("gate", "rules", &rules), fleet.device("sensor"), fleet.device("truck")];
    std::fs::write(fleet.path("sensor.toml"), "battery = true\nclass = [\"rules\"]\n").unwrap();
    let link = |radio| [air.link(radio, 3_000_000)];
    let _sensor = sensor.start_as(sensor.run_command(&link(1)).arg("--config").arg(fleet.path("sensor.toml")));
    let _others = [gate.start(&link(0)), truck.start(&link(2))];
    (0..2).for_each(|radio| air.place(radio, Some(0)));
    sensor.wait_for("rules", &rules);
    air.place(0, None);
    air.place(2, Some(0));
    truck.wait_for("rules", &rules);
    // Now the sensor overhears all of the maps.
    air.place(0, Some(0));
    truck.wait_for("maps", &maps);
    let cached = std::fs::read_dir(sensor.data.join("cache")).unwrap().map(|entry| entry.unwrap().path());
    assert_eq!(cached.filter(|path| path.extension() == Some("payload".as_ref())).count(), 1);
}
