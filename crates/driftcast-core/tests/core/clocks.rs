use driftcast_core::node::ClassState;

use crate::rig::*;

const YEAR_MS: i64 = 365 * 86_400_000;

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
fn ages_come_back_once_a_wild_clock_is_set_right() {
    let mut signer = Signer::new(1400, 4);
    let mut device = Device::new(&signer, 1, radio(1400)).holding(&signer.whole("policy", b"x", false));
    step(&mut device, 73 * YEAR_MS);
    step(&mut device, -73 * YEAR_MS);
    assert_eq!(device.status("policy").age_s, None);
    device.hear_statement(&signer.heartbeat(START_MS - 1000));
    let status = device.status("policy");
    assert_eq!((status.age_s.map(f64::round), status.confirmed_age_s), (Some(160.0), Some(61.0)));
    device.now.wall_trusted = true;
    step(&mut device, 0);
    let status = device.status("policy");
    assert_eq!((status.age_s.map(f64::round), status.confirmed_age_s), (Some(100.0), Some(1.0)));
}

#[test]
fn a_late_heartbeat_does_not_excuse_a_clock_that_came_back_slow() {
    let far_ms = 73 * YEAR_MS;
    for steps in [&[far_ms, -far_ms - 2000][..], &[far_ms, -300_000, -far_ms], &[-300_000, far_ms, -far_ms]] {
        let mut signer = Signer::new(1400, 4);
        let mut device = Device::new(&signer, 1, radio(1400)).holding(&signer.whole("policy", b"x", false));
        device.pass(900 * SECOND);
        steps.iter().for_each(|by_ms| step(&mut device, *by_ms));
        device.hear_statement(&signer.heartbeat(device.now.wall_ms - 1000));
        for _ in 0..2 {
            assert!((999.9..1060.0).contains(&device.status("policy").age_s.unwrap()), "{steps:?}");
            device.work();
            device.restart();
        }
    }
}

#[test]
fn doubt_about_a_settled_clock_does_not_keep_a_device_without_its_floor_waiting() {
    let mut signer = Signer::new(1400, 4);
    let published = signer.whole("policy", b"x", false);
    let mut device = Device::new(&signer, 1, radio(1400));
    device.is_enrolled = false;
    device.restart();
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
    let mut device = Device::new(&signer, 1, radio(1400));
    device.is_enrolled = false;
    device.restart();
    device.hear_statement(&old_heartbeat);
    device = device.holding(&old);
    device.pass(10 * SECOND);
    device.hear_statement(&signer.heartbeat(START_MS + 5000));
    assert_eq!((device.status("policy").state, device.status("policy").version), (ClassState::Waiting, None));
    assert!(device.holding(&new).has(&new));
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
fn a_clock_that_lost_days_is_not_believed_because_the_device_was_off_for_longer() {
    for (gained_days, age_s) in [(3, None), (2, Some(160.0))] {
        let mut signer = Signer::new(1400, 4);
        let mut device = Device::new(&signer, 1, radio(1400)).holding(&signer.whole("policy", b"x", false));
        step(&mut device, -2 * 86_400_000);
        device.now.wall_ms += gained_days * 86_400_000;
        device.restart();
        assert_eq!(device.status("policy").age_s, None);
        // It agrees only with the clock that has come back to where it began.
        device.hear_statement(&signer.heartbeat(START_MS - 1000));
        assert_eq!(device.status("policy").age_s.map(f64::round), age_s);
    }
}
