use driftcast_core::node::{ClassState, Config, LinkConfig, LinkKind};
use driftcast_core::statement::{HeartbeatBody, Listing, ReleaseKey, SecretKey, SigningKey, Unstamped};
use driftcast_core::{Timestamp, Version};

use crate::rig::*;

const YEAR_MS: i64 = 365 * 86_400_000;

fn floorless(signer: &Signer) -> Device {
    let mut device = Device::new(signer, 1, radio(1400));
    device.is_enrolled = false;
    device.restart();
    device
}

fn step(device: &mut Device, by_ms: i64) {
    device.now.wall_ms += by_ms;
    device.node.wake(device.now);
    device.work();
}

#[test]
fn no_clock_blocks_an_update_or_makes_policy_look_fresh() {
    for steps in [
        &[-START_MS][..],
        &[73 * YEAR_MS],
        &[-50_000],
        &[50_000, -80_000],
        &[-80_000, 30_000],
        &[73 * YEAR_MS, -73 * YEAR_MS],
    ] {
        let mut signer = Signer::new(1400, 4);
        let (old, new) = (signer.whole("policy", b"old", false), signer.whole("policy", b"new", false));
        let mut device = Device::new(&signer, 1, radio(1400)).holding(&old);
        device.pass(900 * SECOND);
        assert_eq!(device.status("policy").age_s.map(f64::round), Some(1000.0));
        let is_honest = |device: &Device| device.status("policy").age_s.is_none_or(|age_s| age_s >= 999.0);
        for by_ms in steps {
            step(&mut device, *by_ms);
            assert!(is_honest(&device), "{steps:?}");
            device.restart();
            assert!(is_honest(&device), "{steps:?} and a restart");
        }
        fetch(&mut Device::new(&signer, 2, radio(1400)).holding(&new), &mut device, &new, 0.0, 1.0);
        assert!(is_honest(&device), "{steps:?} and an update");
    }
}

#[test]
fn ages_are_exact_again_once_a_step_forward_is_undone() {
    for by_ms in [12 * 3_600_000, 73 * YEAR_MS] {
        let mut signer = Signer::new(1400, 4);
        let mut device = Device::new(&signer, 1, radio(1400)).holding(&signer.whole("policy", b"x", false));
        step(&mut device, by_ms);
        device.restart();
        step(&mut device, -by_ms);
        device.restart();
        assert_eq!(device.status("policy").age_s.map(f64::round), Some(100.0));
    }
}

#[test]
fn a_release_dated_in_the_future_has_no_age_even_after_its_date_and_harms_no_other_class() {
    for lead_ms in [3_600_000, 63 * YEAR_MS] {
        let mut signer = Signer::new(1400, 4);
        let mut device = Device::new(&signer, 1, radio(1400)).holding(&signer.whole("policy", b"x", false));
        signer.time = Timestamp::from_unix_ms(START_MS + lead_ms);
        let maps = signer.whole("maps", b"m", false);
        device = device.holding(&maps);
        device.pass(7200 * SECOND);
        device.restart();
        assert!(device.has(&maps) && device.node.status(device.now).clock_ok);
        assert_eq!((device.status("policy").age_s.map(f64::round), device.status("maps").age_s), (Some(7300.0), None));
        device.hear_statement(&signer.heartbeat(device.now.wall_ms - 1000));
        assert_eq!(device.status("maps").confirmed_age_s, Some(1.0));
    }
}

#[test]
fn a_heartbeat_dated_in_the_future_confirms_nothing_once_that_date_has_come() {
    let lead_ms = 2 * 86_400_000;
    for restarts in [false, true] {
        let mut signer = Signer::new(1400, 4);
        let mut device = Device::new(&signer, 1, radio(1400)).holding(&signer.whole("policy", b"x", false));
        device.now.wall_trusted = true;
        device.hear_statement(&signer.heartbeat(device.now.wall_ms + lead_ms));
        device.pass((lead_ms as u64 / 1000 + 1) * SECOND);
        if restarts {
            device.restart();
        }
        let status = device.status("policy");
        assert_eq!(status.age_s.map(f64::round), Some(172_901.0));
        assert_eq!((status.confirmed_age_s, device.node.status(device.now).heartbeat_age_s), (status.age_s, None));
        device.pass(SECOND);
        device.hear_statement(&signer.heartbeat(device.now.wall_ms - 1000));
        assert_eq!(device.status("policy").confirmed_age_s, Some(1.0));
    }
}

#[test]
fn a_release_from_a_slightly_fast_issuer_is_at_least_as_old_as_the_time_since_it_came() {
    let mut signer = Signer::new(1400, 4);
    signer.time = Timestamp::from_unix_ms(START_MS + 30_000);
    let mut device = Device::new(&signer, 1, radio(1400)).holding(&signer.whole("policy", b"x", false));
    device.pass(45 * SECOND);
    device.restart();
    assert_eq!(device.status("policy").age_s, Some(45.0));
}

#[test]
fn a_device_without_its_floor_refuses_a_replay_that_is_dated_in_the_future_even_once_that_date_has_come() {
    for lead_ms in [10_000, 3_600_000] {
        let mut signer = Signer::new(1400, 4);
        signer.time = Timestamp::from_unix_ms(START_MS + lead_ms);
        let (old, heartbeat) = (signer.whole("policy", b"old", true), signer.heartbeat(START_MS + lead_ms + 10));
        let mut device = floorless(&signer).holding(&old);
        device.hear_statement(&heartbeat);
        device.pass(7200 * SECOND);
        step(&mut device, 2000);
        assert_eq!(device.status("policy").state, ClassState::Waiting);
    }
}

#[test]
fn a_device_without_its_floor_recovers_with_a_slow_clock() {
    for lag_ms in [5000, 300_000] {
        let mut signer = Signer::new(1400, 4);
        let published = signer.whole("policy", b"x", false);
        let mut device = floorless(&signer).holding(&published);
        for _ in 0..2 {
            device.pass(60 * SECOND);
            device.hear_statement(&signer.heartbeat(device.now.wall_ms + lag_ms));
        }
        assert!(device.has(&published));
    }
}

#[test]
fn steps_that_cancel_do_not_keep_a_device_without_its_floor_waiting() {
    let mut signer = Signer::new(1400, 4);
    let published = signer.whole("policy", b"x", false);
    let mut device = floorless(&signer);
    [72, -12, -60].iter().for_each(|hours| step(&mut device, hours * 3_600_000));
    device = device.holding(&published);
    device.pass(5 * SECOND);
    device.hear_statement(&signer.heartbeat(device.now.wall_ms - 1000));
    assert!(device.has(&published));
}

#[test]
fn a_device_without_its_floor_waits_for_a_statement_signed_after_it_started() {
    let mut signer = Signer::new(1400, 4);
    let old = signer.whole("policy", b"old", false);
    let old_heartbeat = signer.heartbeat(START_MS - 5000);
    let new = signer.whole("policy", b"new", false);
    let mut device = floorless(&signer);
    device.hear_statement(&old_heartbeat);
    device = device.holding(&old);
    device.pass(10 * SECOND);
    device.hear_statement(&signer.heartbeat(START_MS + 5000));
    assert_eq!((device.status("policy").state, device.status("policy").version), (ClassState::Waiting, None));
    assert!(device.holding(&new).has(&new));
}

#[test]
fn a_revocation_that_a_device_without_its_floor_may_not_activate_leaves_the_room_to_the_next() {
    let mut signer = Signer::new(1400, 4);
    let [old, new] = [1, 2].map(|seed| signer.whole("maps", &noise(seed, 1_000_000), true));
    let config = Config { classes: None, storage_cap_bytes: 4_000_000, ..Config::default() };
    let mut device = Device::with_config(&signer, 1, radio(1400), config);
    device.is_enrolled = false;
    device.restart();
    device = device.holding(&old);
    assert_eq!(device.status("maps").state, ClassState::Waiting);
    device.pass(10 * SECOND);
    device.hear_statement(&signer.heartbeat(START_MS + 5000));
    let mut holder = Device::new(&signer, 2, radio(1400)).holding(&new);
    meet(&mut [&mut holder, &mut device], 0.0, 30.0, |devices| devices[1].has(&new));
    assert!(device.has(&new), "{:?}", device.status("maps"));
}

#[test]
fn a_device_without_its_floor_does_not_believe_a_clock_at_1970() {
    let mut signer = Signer::new(1400, 4);
    let old = signer.whole("policy", b"old", false);
    let mut device = Device::new(&signer, 1, radio(1400));
    (device.is_enrolled, device.now.wall_ms) = (false, 0);
    device.restart();
    device = device.holding(&old);
    assert!(!device.has(&old) && device.status("policy").note.unwrap().contains("set the clock"));
    step(&mut device, START_MS);
    assert!(!device.has(&old));
    device.pass(SECOND);
    device.hear_statement(&signer.heartbeat(START_MS + 500));
    assert!(device.has(&old));
}

#[test]
fn a_clock_set_back_while_the_device_was_off_does_not_make_policy_look_fresh() {
    let mut signer = Signer::new(1400, 4);
    let mut device = Device::new(&signer, 1, radio(1400)).holding(&signer.whole("policy", b"x", false));
    device.pass(900 * SECOND);
    device.node.flush(device.now);
    device.work();
    device.now.wall_ms -= 500_000;
    device.restart();
    assert_eq!(device.status("policy").age_s, None);
}

#[test]
fn a_relay_passes_a_delegates_heartbeat_on_with_or_after_the_issuers_on_every_kind_of_link() {
    use LinkKind::*;
    let links = [[Shared, Shared], [Wire, Wire], [SendOnly, ReceiveOnly]];
    for (kinds, has_issuers) in links.into_iter().flat_map(|kinds| [(kinds, false), (kinds, true)]) {
        let (mut signer, mut key) = (Signer::new(1400, 4), SigningKey::from_bytes(&[9; 32]));
        signer.rotate(&[ReleaseKey::new(key.public(), vec![name("maps")])]);
        let issuers = signer.heartbeat(START_MS + 500);
        std::mem::swap(&mut signer.key, &mut key);
        signer.time = Timestamp::from_unix_ms(START_MS - 60_000);
        let maps = signer.whole("maps", b"map", false);
        let (time, newest) = (Timestamp::from_unix_ms(START_MS + 500), vec![Listing::of(&maps.release)]);
        let body = HeartbeatBody { counter: Version::new(2, 1), time, newest };
        let delegates = stamped(Unstamped::delegates_heartbeat(&body, &signer.trust, &signer.key, 1400).unwrap(), 4);

        let [mut relay, mut device] =
            [0, 1].map(|n| Device::new(&signer, n as u64, LinkConfig { kind: kinds[n], ..radio(1400) }));
        let statements = vec![issuers.clone(), delegates];
        relay.node.import(relay.now, driftcast_core::parcel::Parcel { statements, payloads: Vec::new() });
        relay = relay.holding(&maps);
        device.is_enrolled = false;
        device.restart();
        // What the relay said before they met is lost.
        meet(&mut [&mut relay], 0.0, 5.0, |_| false);
        device.pass(5 * SECOND);
        if has_issuers {
            device
                .node
                .import(device.now, driftcast_core::parcel::Parcel { statements: vec![issuers], payloads: Vec::new() });
        }
        fetch(&mut relay, &mut device, &maps, 0.0, 120.0);
    }
}

#[test]
fn a_fast_delegate_vouches_with_a_second_heartbeat_that_keeps_pace() {
    for (lead_ms, apart_ms, vouches) in [(90_000, 60_000, true), (90_000, 600_000, false), (90_000_000, 60_000, false)]
    {
        let (mut signer, mut key) = (Signer::new(1400, 4), SigningKey::from_bytes(&[9; 32]));
        signer.rotate(&[ReleaseKey::new(key.public(), vec![name("maps")])]);
        let issuers = signer.heartbeat(START_MS + 500);
        std::mem::swap(&mut signer.key, &mut key);
        signer.time = Timestamp::from_unix_ms(START_MS - 60_000);
        let maps = signer.whole("maps", b"map", false);
        let mut device = Device::new(&signer, 1, radio(1400));
        device.is_enrolled = false;
        device.restart();
        device = device.holding(&maps);
        device.pass(SECOND);
        device.hear_statement(&issuers);
        for count in 0..2 {
            assert!(!device.has(&maps));
            device.pass(60 * SECOND);
            let time = Timestamp::from_unix_ms(START_MS + 60_000 + lead_ms + count * apart_ms);
            let (counter, newest) = (Version::new(2, 1 + count as u64), vec![Listing::of(&maps.release)]);
            let body = HeartbeatBody { counter, time, newest };
            let signed = Unstamped::delegates_heartbeat(&body, &signer.trust, &signer.key, 1400).unwrap();
            device.hear_statement(&stamped(signed, 4));
        }
        assert_eq!(device.has(&maps), vouches, "{lead_ms} ms fast, dated {apart_ms} ms apart");
    }
}
