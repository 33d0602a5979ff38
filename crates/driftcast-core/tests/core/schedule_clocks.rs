//! A scheduled release against the true time, on devices whose clocks are wrong, step or stop.

use driftcast_core::node::{ClassState, RolloutState};
use driftcast_core::{Boot, Timestamp, Uptime};

use crate::rig::*;

const MINUTE_MS: i64 = 60_000;
const HOUR_MS: i64 = 60 * MINUTE_MS;
const DATE_MS: i64 = START_MS + 100 * HOUR_MS;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Happening {
    Pass(i64),
    /// The wall clock steps while the node runs. The flag says whether the hardware clock follows.
    Step(i64, bool),
    /// A time service sets both clocks right, and then loses its source.
    Synchronise,
    /// The node is killed, and the wall clock steps by this much in the hour until it starts again.
    Restart(i64),
    /// The power is off for an hour, and the wall clock steps by this much before the node starts.
    Reboot(i64),
    /// A heartbeat whose date is this far ahead of the true time.
    Hear(i64),
    /// A parcel brings the scheduled release, which was signed this long ago.
    Import(i64),
    Rotate,
}

use Happening::*;

struct Truck {
    signer: Signer,
    device: Device,
    true_ms: i64,
    /// The general release of the rollout.
    general: Option<Published>,
    /// What the hardware clock reads, less the true time.
    hardware_error_ms: i64,
}

impl Truck {
    fn after(has_hardware_clock: bool, error_ms: i64, story: &[Happening]) -> Self {
        let signer = Signer::new(1400, 0);
        let mut device = Device::new(&signer, 1, radio(1400));
        device.boot = Boot { id: Some(0), has_hardware_clock, hardware_lead_ms: 0 };
        device.now.wall_ms += error_ms;
        device.restart();
        let mut truck = Self { signer, device, true_ms: START_MS, general: None, hardware_error_ms: error_ms };
        story.iter().for_each(|happening| truck.undergo(*happening));
        truck
    }

    fn undergo(&mut self, happening: Happening) {
        let Self { signer, device, true_ms, general, hardware_error_ms } = self;
        match happening {
            Pass(ms) => {
                *true_ms += ms;
                device.pass(ms as u64 * 1000);
            }
            Step(ms, is_followed) => {
                device.now.wall_ms += ms;
                *hardware_error_ms += if is_followed { ms } else { 0 };
                device.node.observe_hardware_lead(device.now, *true_ms + *hardware_error_ms - device.now.wall_ms);
                device.node.observe_hardware_clock(device.now, is_followed || ms > 0);
            }
            Synchronise => {
                (device.now.wall_ms, *hardware_error_ms) = (*true_ms, 0);
                device.node.observe_hardware_lead(device.now, 0);
                for is_trusted in [true, false] {
                    device.now.wall_trusted = is_trusted;
                    device.node.wake(device.now);
                }
            }
            Restart(step_ms) | Reboot(step_ms) => {
                *true_ms += HOUR_MS;
                let hardware_ms = Some(*true_ms + *hardware_error_ms).filter(|_| device.boot.has_hardware_clock);
                let now = &mut device.now;
                (now.uptime, now.wall_ms) = if happening == Restart(step_ms) {
                    (now.uptime + 3600 * SECOND, now.wall_ms + HOUR_MS + step_ms)
                } else {
                    device.boot.id = device.boot.id.map(|id| id + 1);
                    (Uptime(0), hardware_ms.unwrap_or(now.wall_ms) + step_ms)
                };
                device.boot.hardware_lead_ms = hardware_ms.map_or(0, |hardware_ms| hardware_ms - now.wall_ms);
                device.restart();
            }
            Hear(lead_ms) => device.hear_statement(&signer.heartbeat(*true_ms + lead_ms)),
            Import(age_ms) => {
                let [old, new] = [b"old", b"new"].map(|bundle| signer.whole("list", bundle, false));
                signer.time = Timestamp::from_unix_ms(*true_ms - age_ms);
                let [old, new] = signer.stage([&old, &new], "100%", Some(DATE_MS));
                for published in [&old, &new] {
                    device.node.import(device.now, published.parcel());
                    device.work();
                }
                *general = Some(old);
            }
            Rotate => {
                signer.time = Timestamp::from_unix_ms(*true_ms);
                device.hear_statement(&signer.rotate(&[]));
                device.hear_statement(signer.repeat(general.as_ref().unwrap()).release.statement());
            }
        }
        device.work();
    }

    /// How long after the date the device says that it will activate the release.
    fn lateness_ms(&self) -> i64 {
        let due_in_s = self.device.status("list").rollout.unwrap().due_in_s.unwrap_or(0.0);
        self.true_ms + (due_in_s * 1000.0).round() as i64 - DATE_MS
    }

    fn state(&self) -> RolloutState {
        self.device.status("list").rollout.unwrap().state
    }

    /// Lets time pass, and checks that the release becomes active within a minute after this much lateness.
    #[track_caller]
    fn activates_late_by(mut self, late_ms: i64) {
        self.undergo(Pass(DATE_MS + late_ms - 1 - self.true_ms));
        assert_ne!(self.state(), RolloutState::Active);
        self.undergo(Pass(MINUTE_MS));
        assert_eq!(self.state(), RolloutState::Active);
    }
}

#[test]
fn no_short_story_of_steps_restarts_boots_and_late_heartbeats_makes_it_early() {
    let steps =
        [Step(5 * HOUR_MS, true), Step(5 * HOUR_MS, false), Step(-5 * HOUR_MS, true), Step(-5 * HOUR_MS, false)];
    let starts = [Restart(0), Restart(5 * HOUR_MS), Reboot(0), Reboot(30 * MINUTE_MS), Reboot(5 * HOUR_MS)];
    let happenings = [&steps[..], &starts, &[Synchronise, Hear(0), Hear(-HOUR_MS)]].concat();
    for number in 0..happenings.len().pow(3) {
        for (place, error_ms) in (0..4).flat_map(|place| [0, 200 * HOUR_MS, -200 * HOUR_MS].map(|it| (place, it))) {
            let mut story =
                Vec::from_iter((0..3).map(|digit| happenings[number / happenings.len().pow(digit) % happenings.len()]));
            story.insert(place, Import(10 * MINUTE_MS));
            for has_hardware_clock in [true, false] {
                let late_ms = Truck::after(has_hardware_clock, error_ms, &story).lateness_ms();
                assert!(late_ms >= 0, "{late_ms} ms after {story:?}, from {error_ms} with {has_hardware_clock}");
            }
        }
    }
}

#[test]
fn a_fresh_parcel_alone_is_enough_across_restarts_and_timed_boots_whatever_the_wall_clock_says() {
    for error_ms in [0, 200 * HOUR_MS] {
        Truck::after(true, error_ms, &[Import(0), Reboot(0), Restart(0), Reboot(0), Restart(HOUR_MS)])
            .activates_late_by(0);
    }
    for error_ms in [-200 * HOUR_MS, -START_MS] {
        Truck::after(false, error_ms, &[Import(0), Restart(0)]).activates_late_by(0);
    }
}

#[test]
fn a_boot_that_nothing_timed_is_not_counted_until_a_signed_time_comes() {
    let story = [Import(0), Reboot(HOUR_MS), Hear(0)];
    let truck = Truck::after(false, 0, &story[..2]);
    assert_eq!(truck.state(), RolloutState::AwaitsTime);
    truck.activates_late_by(HOUR_MS);
    Truck::after(false, 0, &story).activates_late_by(0);
}

#[test]
fn an_old_parcel_is_late_by_its_age_only_if_the_device_has_had_no_better_time() {
    let after = |first| Truck::after(true, 0, &[first, Reboot(0), Pass(80 * HOUR_MS), Import(72 * HOUR_MS)]);
    after(Pass(0)).activates_late_by(HOUR_MS + 100_000);
    after(Hear(0)).activates_late_by(0);
    Truck::after(true, 0, &[Pass(80 * HOUR_MS), Restart(0), Import(72 * HOUR_MS)]).activates_late_by(72 * HOUR_MS);
    Truck::after(true, 0, &[Pass(80 * HOUR_MS), Restart(0), Import(72 * HOUR_MS), Synchronise, Reboot(0)])
        .activates_late_by(0);
}

#[test]
fn one_heartbeat_from_an_issuer_whose_clock_has_leapt_moves_nothing() {
    let leap = Hear(500 * HOUR_MS);
    Truck::after(true, 0, &[Import(0), leap, Restart(0)]).activates_late_by(0);
    for error_ms in [0, 200 * HOUR_MS, -200 * HOUR_MS] {
        Truck::after(true, error_ms, &[Import(0), Hear(0), Pass(MINUTE_MS), Hear(0), leap]).activates_late_by(0);
    }
}

#[test]
fn heartbeats_alone_overrule_only_a_clock_that_a_release_has_shown_to_be_slow() {
    let paced = |lead_ms| [Hear(lead_ms), Pass(MINUTE_MS)].repeat(3);
    let deceived = Truck::after(true, 0, &[vec![Import(0)], paced(50 * HOUR_MS)].concat());
    assert!(deceived.lateness_ms() >= -MINUTE_MS);
    Truck::after(true, -200 * HOUR_MS, &[vec![Import(HOUR_MS), Restart(0)], paced(0)].concat()).activates_late_by(0);
}

#[test]
fn fast_dates_are_given_up_for_a_new_root_a_corrected_heartbeat_or_a_time_service() {
    let fast = Hear(50 * HOUR_MS);
    for remedy in [Rotate, Hear(0), Synchronise] {
        let mut truck = Truck::after(true, 200 * HOUR_MS, &[Import(0), fast, Pass(10_000), fast]);
        assert!(truck.lateness_ms() < 0);
        [remedy, Restart(0)].into_iter().for_each(|happening| truck.undergo(happening));
        truck.activates_late_by(0);
    }
}

#[test]
fn live_heartbeats_undo_a_leap_of_the_hardware_clock() {
    let mut truck = Truck::after(true, 0, &[Import(0)]);
    truck.hardware_error_ms = 50 * HOUR_MS;
    [Reboot(0), Hear(0), Pass(MINUTE_MS), Hear(0)].into_iter().for_each(|happening| truck.undergo(happening));
    truck.activates_late_by(0);
}

#[test]
fn a_clock_that_was_once_fast_loses_no_time_at_later_boots() {
    Truck::after(true, HOUR_MS, &[Step(-HOUR_MS, true), Import(0), Reboot(0), Reboot(0)]).activates_late_by(0);
}

#[test]
fn short_trips_count_towards_the_date_although_each_ends_in_a_power_cut() {
    let trip = [vec![Pass(10_000); 60], vec![Reboot(0)]].concat();
    Truck::after(false, 0, &[vec![Import(0)], trip.repeat(2)].concat()).activates_late_by(2 * HOUR_MS);
}

#[test]
fn a_device_whose_schedule_a_root_has_ended_is_not_current_from_the_date_until_the_new_keys_release_comes() {
    let mut truck = Truck::after(true, 0, &[Import(0)]);
    truck.device.hear_statement(&truck.signer.rotate(&[]));
    for (happening, is_due) in [(Pass(1), false), (Reboot(0), false), (Pass(100 * HOUR_MS), true), (Reboot(0), true)] {
        truck.undergo(happening);
        let status = truck.device.status("list");
        assert_eq!((status.state != ClassState::Current, status.note.is_some()), (is_due, is_due), "{happening:?}");
    }
    truck.device.hear_statement(truck.signer.repeat(truck.general.as_ref().unwrap()).release.statement());
    truck.undergo(Synchronise);
    assert_eq!(truck.device.status("list").note, None);
}
