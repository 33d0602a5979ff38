use super::*;
use crate::node::LinkKind;

const MTU: usize = 1400;
const CONFIG: LinkConfig = LinkConfig { kind: LinkKind::Shared, rate_bps: 3_000_000, mtu: MTU, frame_overhead: 48 };

fn config(rate_bps: u64) -> LinkConfig {
    LinkConfig { rate_bps, ..CONFIG }
}

fn full_us(rate_bps: u64) -> u64 {
    config(rate_bps).airtime_us(MTU)
}

struct Driver {
    radio: Radio,
    now: Uptime,
}

impl Driver {
    fn new() -> Self {
        Self { radio: Radio::new(CONFIG), now: Uptime(0) }
    }

    /// Hands over a full frame, which has left after `took_us`, and hears `heard` full frames meanwhile.
    fn send(&mut self, took_us: u64, heard: u64) -> f64 {
        self.radio.sent(self.now, MTU);
        (1..=heard).map(|number| self.now + number * took_us / (heard + 1)).for_each(|at| {
            self.radio.heard(at, MTU, full_us(self.radio.rate_bps()));
        });
        self.now = self.now + took_us;
        self.radio.polled(self.now).unwrap()
    }

    fn stream(&mut self, frames: usize, took_us: u64) {
        (0..frames).for_each(|_| _ = self.send(took_us, 0));
    }
}

#[test]
fn a_slower_radio_is_found_within_four_frames_and_waits_for_the_air_do_not_lower_it() {
    let mut driver = Driver::new();
    driver.stream(3, full_us(100_000));
    assert_eq!(driver.radio.rate_bps(), CONFIG.rate_bps);
    driver.stream(1, full_us(100_000));
    assert_eq!(driver.radio.rate_bps(), 100_000);
    driver.stream(100, 5 * full_us(100_000));
    assert_eq!(driver.radio.rate_bps(), 100_000);
}

#[test]
fn junk_that_comes_faster_than_the_air_could_bring_it_does_not_hide_a_slower_radio() {
    let mut driver = Driver::new();
    for _ in 0..10 {
        (0..50).for_each(|_| _ = driver.radio.heard(driver.now, MTU, full_us(CONFIG.rate_bps)));
        driver.stream(1, full_us(500_000));
    }
    assert_eq!(driver.radio.rate_bps(), 500_000);
}

#[test]
fn a_duty_cycle_is_neither_a_slower_radio_nor_contention() {
    let (mut driver, frame_us) = (Driver::new(), full_us(250_000));
    // Only a frame that follows a rest leaves at once.
    driver.stream(1, frame_us);
    driver.stream(4, 10 * frame_us);
    assert_eq!(driver.radio.rate_bps(), 250_000);
    driver.stream(SAMPLES, 10 * frame_us);
    assert_eq!(driver.send(10 * frame_us, 0), 0.0);
    assert_eq!(driver.radio.turn_us(MTU), frame_us);
}

#[test]
fn a_wait_shows_collisions_only_as_far_as_nothing_was_heard_in_it() {
    let (mut driver, frame_us) = (Driver::new(), full_us(CONFIG.rate_bps));
    driver.stream(2, frame_us);
    assert_eq!(driver.send(6 * frame_us, 5), 0.0);
    assert_eq!(driver.radio.deafness(), 1.0);
    assert_eq!(driver.send(6 * frame_us, 0), 5.0);
    assert!(driver.radio.deafness() > 1.0 && driver.radio.turn_us(MTU) > 2 * frame_us);
}

#[test]
fn a_radio_that_is_ready_too_soon_is_blind_and_is_doubted_until_arrivals_show_its_rate() {
    let mut driver = Driver::new();
    driver.radio.sent(driver.now, MTU);
    driver.now = driver.radio.poll_at().unwrap();
    driver.radio.polled(driver.now);
    assert!(driver.radio.is_blind() && driver.radio.poll_at().is_none());
    assert_eq!(driver.radio.rate_bps(), CONFIG.rate_bps);
    assert_eq!(driver.radio.turn_us(MTU), full_us(CONFIG.rate_bps / MOST_DOUBT));

    let frame_us = full_us(2_000_000);
    (1..=20).for_each(|number| _ = driver.radio.heard(driver.now + number * frame_us, MTU, frame_us));
    assert_eq!(driver.radio.turn_us(MTU), frame_us);
}

#[test]
fn a_radio_that_has_slowed_down_is_found_once_its_best_rate_is_forgotten() {
    let mut driver = Driver::new();
    driver.stream(10, full_us(CONFIG.rate_bps));
    assert!(!driver.radio.is_blind());
    driver.stream((2 * MEMORY_US / full_us(100_000)) as usize + 1, full_us(100_000));
    assert_eq!(driver.radio.rate_bps(), 100_000);
}

#[test]
fn the_drivers_own_measurement_comes_first_but_never_exceeds_the_configured_rate() {
    let mut driver = Driver::new();
    driver.stream(10, full_us(100_000));
    for (told_bps, rate_bps) in [(500_000, 500_000), (9_000_000, CONFIG.rate_bps)] {
        driver.radio.configure(CONFIG, Some(told_bps));
        assert_eq!(driver.radio.rate_bps(), rate_bps);
    }
}

/// Sends full frames, each after a gap and taking a time, in microseconds. Returns the most that one waited unheard.
fn send(radio: &mut Radio, frames: impl Iterator<Item = (u64, u64)>) -> f64 {
    let mut now = Uptime(1_000_000);
    let unheard = frames.map(|(gap_us, took_us)| {
        radio.sent(now + gap_us, MTU);
        now = now + gap_us + took_us;
        radio.polled(now).unwrap()
    });
    unheard.fold(0.0, f64::max)
}

#[test]
fn a_driver_that_wakes_late_on_a_fast_link_finds_it_neither_slow_nor_colliding() {
    for rate_bps in [6_000_000, 54_000_000, 1_000_000_000] {
        let (mut radio, airtime_us) = (Radio::new(config(rate_bps)), config(rate_bps).airtime_us(MTU));
        let late_us = [1_000, 1_000, 2_900, 1_000, 1_500].into_iter().cycle().take(50);
        let unheard = send(&mut radio, late_us.map(|late_us| (100_000, airtime_us + late_us)));
        assert!(unheard < 1.0 && radio.deafness() < 1.5, "{rate_bps}: {unheard} {}", radio.deafness());
        assert_eq!((radio.rate_bps(), radio.turn_us(MTU)), (rate_bps, airtime_us));
    }
}

#[test]
fn a_radio_that_is_slower_than_configured_is_measured() {
    for rate_bps in [3_000_000, 400_000_000] {
        let mut radio = Radio::new(config(rate_bps));
        send(&mut radio, (0..8).map(|_| (0, config(1_000_000).airtime_us(MTU))));
        assert!(radio.rate_bps().abs_diff(1_000_000) < 1_000, "{}", radio.rate_bps());
    }
}

#[test]
fn a_token_bucket_is_measured_in_spite_of_its_bursts() {
    let (mut radio, airtime_us) = (Radio::new(config(3_000_000)), config(500_000).airtime_us(MTU));
    let burst = [(1_000_000, 0), (3_800, 0), (3_800, airtime_us / 8)].into_iter().chain([(0, airtime_us); 18]);
    send(&mut radio, burst.cycle().take(200));
    assert!(!radio.is_blind() && (490_000..750_000).contains(&radio.rate_bps()), "{}", radio.rate_bps());
}

#[test]
fn a_radio_that_takes_every_frame_at_once_is_blind_and_keeps_its_configured_rate() {
    let mut radio = Radio::new(config(3_000_000));
    assert!(send(&mut radio, (0..50).map(|_| (50_000, 0))) < f64::EPSILON);
    assert!(radio.is_blind() && radio.rate_bps() == 3_000_000);
}

#[test]
fn long_waits_in_silence_show_collisions_unless_the_driver_paces_a_modem() {
    let unheard = |told_bps| {
        let (mut radio, airtime_us) = (Radio::new(config(9_600)), config(9_600).airtime_us(MTU));
        radio.configure(config(9_600), told_bps);
        send(&mut radio, [1, 1, 6].into_iter().map(|turns| (0, turns * airtime_us)))
    };
    assert!(unheard(None) > 4.0 && unheard(Some(9_600)) < f64::EPSILON);
}

#[test]
fn frames_count_as_airtime_unless_they_keep_coming_far_faster_than_the_rate() {
    let (mut radio, airtime_us, mut now) =
        (Radio::new(config(3_000_000)), config(3_000_000).airtime_us(MTU), Uptime(0));
    let mut counted = |gap_us: u64, frames: usize| {
        let hear = |_: &usize| {
            now = now + gap_us;
            radio.heard(now, MTU, airtime_us)
        };
        (0..frames).filter(hear).count()
    };
    assert_eq!((counted(airtime_us / 3, 1_000), counted(0, 20)), (1_000, 20));
    assert!(counted(airtime_us / 30, 1_000) < 50);
    assert!(counted(airtime_us, 1_000) > 980);
}
