//! Ages across boots, with the notes on a real store.

use driftcast_core::node::ClassState;

use super::paths;
use super::truck::*;

const HOUR_S: i64 = 3600;
const DAYS_S: i64 = 72 * HOUR_S;

#[test]
fn no_lost_or_damaged_file_makes_an_age_too_low_after_a_boot_or_unknown_without_one() {
    for ends in [&[".notes"][..], &[".notes", "/clock"]] {
        for (is_removed, reboots) in [(false, false), (false, true), (true, false), (true, true)] {
            let mut truck = Truck::holding(b"allow 17");
            for path in ends.iter().flat_map(|end| truck.files_ending(end)) {
                if is_removed { truck.disk.remove_tree(&path) } else { truck.disk.corrupt_file(&path).unwrap() }
            }
            if reboots {
                truck.reboot(DAYS_S, -1000 * DAYS_S)
            } else {
                truck.restart()
            }
            let age_s = (!reboots && ends.len() == 1).then_some(3.0);
            assert_eq!(truck.status().age_s, age_s, "{ends:?} {is_removed} {reboots}");
        }
    }
}

#[test]
fn a_misdated_release_has_no_age_after_boots_that_nothing_timed_and_a_rightly_dated_one_has() {
    for lead_s in [0, DAYS_S] {
        for boots in 1..=2 {
            let mut truck = Truck::holding(b"old");
            truck.import(truck.publish_at(b"new", truck.true_ms + 1000 * lead_s));
            if boots == 2 {
                truck.reboot(0, 0);
            }
            truck.reboot(DAYS_S + 600, 0);
            truck.hear_heartbeats(0);
            assert_eq!(truck.status().age_s, (lead_s == 0).then_some(DAYS_S as f64 + 720.0), "{lead_s} {boots}");
        }
    }
}

#[test]
fn heartbeats_that_agree_with_a_clock_that_may_have_resumed_end_the_wait_but_give_no_age() {
    for (error_s, delay_s, state) in
        [(0, 0, ClassState::Current), (-600, 600, ClassState::Current), (0, 600, ClassState::Waiting)]
    {
        let mut truck = Truck::holding(b"DENY 17");
        truck.disk.remove_tree(&paths().floor);
        truck.reboot(600, 1000 * error_s);
        truck.hear_heartbeats(delay_s);
        let status = truck.status();
        assert_eq!((status.state, status.age_s, status.confirmed_age_s), (state, None, None), "{error_s} {delay_s}");
    }
}

#[test]
fn a_step_back_that_a_boot_undoes_leaves_ages_right_and_one_that_lasts_never_makes_them_too_low() {
    for step_s in [HOUR_S / 6, 6 * HOUR_S] {
        for off_s in [10, DAYS_S] {
            for has_followed in [false, true] {
                let mut truck = Truck::holding(b"allow 17");
                truck.boot.has_hardware_clock = true;
                truck.restart();
                truck.now.wall_ms -= 1000 * step_s;
                let (node, _, now) = truck.parts();
                node.observe_hardware_clock(now, has_followed);
                truck.work();
                // Where the step lasts, a relay replays heartbeats that agree with it.
                let lag_s = if has_followed { step_s } else { 0 };
                truck.reboot(off_s, -1000 * lag_s);
                truck.restart();
                truck.hear_heartbeats(lag_s);
                assert_eq!(truck.status().age_s, Some(off_s as f64 + 123.0), "{step_s} {off_s} {has_followed}");
            }
        }
    }
}

#[test]
fn notes_from_a_backup_do_not_hide_that_the_clock_is_slow() {
    for reboots in [false, true] {
        let mut truck = Truck::holding(b"allow 17");
        truck.boot.has_hardware_clock = true;
        let backup = truck.disk.snapshot(&paths().data);
        truck.hear_heartbeats(-DAYS_S);
        truck.disk.restore(&backup);
        if reboots {
            truck.reboot(10, 0)
        } else {
            truck.restart()
        }
        assert_eq!(truck.status().age_s, None, "{reboots}");
    }
}

#[test]
fn notes_that_cannot_be_read_at_a_start_give_their_confirmations_later() {
    for boots in 0..3 {
        let mut truck = Truck::holding(b"allow 17");
        truck.hear_heartbeats(0);
        let (node, _, now) = truck.parts();
        node.flush(now);
        truck.work();
        let heard_ms = truck.true_ms;
        truck.disk.fail_reads(&truck.files_ending(".notes")[0], u64::MAX);
        truck.restart();
        // That start has written new notes.
        let notes = truck.files_ending(".notes.0").remove(0);
        truck.disk.fail_reads(&notes, u64::MAX);
        (0..boots).for_each(|_| truck.reboot(10, 0));
        truck.now.wall_trusted = true;
        truck.pass(30);
        assert_eq!(truck.report().heartbeat_age_s, None);
        truck.disk.fail_reads(&notes, 0);
        truck.pass(30);
        for _ in 0..2 {
            assert_eq!(truck.status().confirmed_age_s, Some((truck.true_ms - heard_ms) as f64 / 1000.0), "{boots}");
            truck.restart();
        }
        assert!(truck.files_ending(".notes.0").is_empty());
    }
}

#[test]
fn notes_that_are_read_late_do_not_displace_a_newer_heartbeat() {
    let mut truck = Truck::holding(b"allow 17");
    truck.hear_heartbeats(0);
    let notes = truck.files_ending(".notes").remove(0);
    truck.disk.fail_reads(&notes, u64::MAX);
    truck.restart();
    truck.hear_heartbeats(0);
    truck.disk.fail_reads(&notes, 0);
    truck.pass(30);
    assert_eq!((truck.report().heartbeat_age_s, truck.status().confirmed_age_s), (Some(30.0), Some(30.0)));
}
