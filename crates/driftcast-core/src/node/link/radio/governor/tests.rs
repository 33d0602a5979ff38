use fastrand::Rng;
use proptest::prelude::*;
use proptest::test_runner::RngSeed;

use super::*;
use crate::node::{LinkConfig, LinkKind, Path};

const SECOND: u64 = 1_000_000;
const ID: PayloadId = PayloadId([1; 12]);
const LARGE_BYTES: u64 = 3_000_000;

fn timing() -> Timing {
    let config = LinkConfig { kind: LinkKind::Shared, rate_bps: 3_000_000, mtu: 1400, frame_overhead: 60 };
    Timing::new(config, Path::default())
}

/// A device with one payload that is always asked for, which sends whenever the governor lets it.
struct Sender {
    governor: Governor,
    rng: Rng,
    now: Uptime,
    len: u64,
    priority: Priority,
    part: f64,
}

impl Sender {
    fn new(len: u64, priority: Priority) -> Self {
        Self { governor: Governor::default(), rng: Rng::with_seed(1), now: Uptime(0), len, priority, part: 1.0 }
    }

    fn worn(len: u64, priority: Priority) -> Self {
        let mut sender = Self::new(len, priority);
        sender.share(60, 0, &[]);
        assert!(sender.is_worn());
        sender
    }

    fn is_worn(&mut self) -> bool {
        self.governor.asked(self.now, ID, self.len, self.len, &timing())
    }

    /// The share of the air that it takes in `seconds`, if it would always rather wait for `deferred_us`. While it is
    /// silent it hears the frames of `noise` in turn, each with its length and whether it seems to carry symbols.
    fn share(&mut self, seconds: u64, deferred_us: u64, noise: &[(usize, bool)]) -> f64 {
        let (timing, until, mut noise) = (timing(), self.now + seconds * SECOND, noise.iter().cycle());
        let (airtime_us, priority, mut sent_us) = (timing.config.airtime_us(timing.config.mtu), self.priority, 0);
        while self.now < until {
            self.is_worn();
            let now = self.now;
            if self.governor.symbols_at(now, ID, priority, now + deferred_us) <= now {
                self.governor.carried(now, airtime_us, true, &timing, &mut self.rng);
                let service = Service { priority, part: self.part, airtime_us, turn_us: airtime_us, is_rivals: false };
                self.governor.served(now, ID, &service, &timing);
                self.governor.sent(now, priority, airtime_us, &timing);
                (self.now, sent_us) = (now + airtime_us, sent_us + airtime_us);
            } else if let Some(&(len, is_symbols)) = noise.next() {
                self.now = now + timing.config.airtime_us(len);
                self.governor.carried(self.now, timing.config.airtime_us(len), is_symbols, &timing, &mut self.rng);
            } else {
                self.now = now + 100;
            }
        }
        sent_us as f64 / (seconds * SECOND) as f64
    }
}

#[track_caller]
fn assert_near(share: f64, expected: f64) {
    assert!((share / expected - 1.0).abs() < 0.06, "{share} is not near {expected}");
}

#[test]
fn a_burst_has_the_air_for_twice_its_payload_and_then_symbols_keep_to_the_windows() {
    let mut sender = Sender::new(LARGE_BYTES, Priority::Urgent);
    assert!(sender.share(5, 0, &[]) > 0.99);
    assert!((0.92..0.95).contains(&sender.share(11, 0, &[])));
    sender.share(2, 0, &[]);
    assert_near(sender.share(6, 0, &[]), FRESH_GUARANTEE);
    sender.share(10, 0, &[]);
    assert_near(sender.share(60, 0, &[]), CEILING);
}

#[test]
fn the_burst_of_a_long_payload_ends_after_about_a_minute() {
    let mut sender = Sender::new(100 * LARGE_BYTES, Priority::Urgent);
    sender.share(75, 0, &[]);
    assert_near(sender.share(60, 0, &[]), FRESH_GUARANTEE);
}

#[test]
fn an_ordinary_burst_leaves_room_for_urgent_news_and_what_is_only_carried_has_no_burst() {
    assert_near(Sender::new(LARGE_BYTES, Priority::Taken).share(10, 0, &[]), ORDINARY_SHARE);
    assert_near(Sender { part: 0.01, ..Sender::new(LARGE_BYTES, Priority::Carried) }.share(10, 0, &[]), CEILING);
}

#[test]
fn a_small_worn_payload_goes_round_about_once_in_two_beacons() {
    let (timing, mut sender) = (timing(), Sender::worn(6000, Priority::Urgent));
    assert_near(sender.share(60, 0, &[]), timing.config.airtime_us(6000) as f64 / (2 * timing.beacon_us) as f64);
}

#[test]
fn wear_outlasts_a_pause_in_the_requests_and_goes_with_a_rest() {
    let mut sender = Sender::worn(LARGE_BYTES, Priority::Taken);
    sender.now = sender.now + timing().patience_us();
    sender.governor.asked(sender.now, PayloadId([2; 12]), 1000, 1000, &timing());
    assert!(sender.is_worn());
    sender.now = sender.now + timing().patience_us();
    assert!(!sender.is_worn());
}

/// The share of the air that each of `devices` takes in a minute, if all always have a report to send. Each hears the
/// others, and a liar's report after every `lie_gap_us`.
fn chatter_shares(devices: usize, lie_gap_us: u64, is_urgent: impl Fn(usize) -> bool) -> Vec<f64> {
    let (timing, mut rng) = (timing(), Rng::with_seed(1));
    let (airtime_us, mut now, mut lie_at) = (timing.config.airtime_us(64), Uptime(0), Uptime(0));
    let (mut chatters, mut shares) = (Vec::from_iter((0..devices).map(|_| Chatter::default())), vec![0.0; devices]);
    while now.0 < 60 * SECOND {
        let opens_at = |place: usize| chatters[place].opens_at(Talk::Question, is_urgent(place), false).max(now);
        let (at, _, place) = (0..devices).map(|place| (opens_at(place), rng.u32(..), place)).min().unwrap();
        now = at.min(lie_at.max(now)) + airtime_us;
        if lie_at < at {
            lie_at = now + lie_gap_us;
        } else {
            let gap_us = chatters[place].gap_us(now, airtime_us, devices as u32 - 1, false, &timing);
            chatters[place].spend(now, Talk::Question, gap_us, &timing);
            shares[place] += airtime_us as f64 / (60 * SECOND) as f64;
        }
        chatters.iter_mut().for_each(|chatter| chatter.carried(now, airtime_us, &timing, &mut rng));
    }
    shares
}

#[test]
fn chatter_takes_at_most_a_quarter_of_the_air_and_each_device_of_a_crowd_gets_a_part() {
    for devices in [1, 3, 30, 300] {
        let shares = chatter_shares(devices, u64::MAX / 2, |_| false);
        let total: f64 = shares.iter().sum();
        assert!((0.1..0.26).contains(&total), "{devices} devices take {total}");
        assert!(shares.iter().all(|share| *share > total / devices as f64 / 2.0), "{shares:?}");
    }
}

#[test]
fn a_device_keeps_its_turns_on_air_that_a_liar_has_filled_and_what_is_urgent_has_more() {
    let shares = chatter_shares(2, 300, |place| place == 1);
    // About half of the turns are lost, since another frame comes first.
    assert!(shares[0] > 1.0 / 3000.0 && shares[1] > 1.5 * shares[0] && shares[1] < 1.0 / 300.0, "{shares:?}");
}

#[test]
fn answers_do_not_use_up_the_share_of_questions_and_without_collisions_no_debt_lasts_much_over_a_second() {
    let (timing, now, mut chatter) = (timing(), Uptime(SECOND), Chatter::default());
    (0..100).for_each(|_| chatter.spend(now, Talk::Answer, SECOND, &timing));
    assert!(chatter.opens_at(Talk::Question, false, false) <= now);
    assert!((SECOND..SECOND * 6 / 5).contains(&chatter.opens_at(Talk::Answer, false, false).since(now)));
}

#[test]
fn what_is_urgent_goes_ahead_of_the_rest_for_one_patience_only() {
    let (timing, mut now, mut chatter) = (timing(), Uptime(SECOND), Chatter::default());
    let level_at = now + timing.patience_us();
    for _ in 0..20 {
        chatter.spend(now, Talk::Answer, 3 * timing.beacon_us, &timing);
        now = chatter.opens_at(Talk::Answer, true, false);
        assert_eq!(now < chatter.opens_at(Talk::Answer, false, false), now < level_at);
    }
    assert!(now > level_at);
}

#[test]
fn collisions_cut_the_share_until_frames_leave_promptly_again() {
    let (timing, now, mut chatter) = (timing(), Uptime(SECOND), Chatter::default());
    let gap_us = |chatter: &Chatter| chatter.gap_us(now, 300, 1, false, &timing);
    let before_us = gap_us(&chatter);
    (0..3).for_each(|_| chatter.waited(now, 4.0, &timing));
    assert!(gap_us(&chatter) > 50 * before_us && chatter.quiet_at() > now);
    (0..20).for_each(|_| chatter.waited(now, 0.0, &timing));
    assert_eq!(gap_us(&chatter), before_us);
}

proptest! {
    #![proptest_config(ProptestConfig {
        cases: 64, rng_seed: RngSeed::Fixed(1), failure_persistence: None, ..ProptestConfig::default()
    })]

    #[test]
    fn a_worn_payload_stays_between_its_guaranteed_rate_and_the_ceiling_whatever_is_heard(
        noise in prop::collection::vec((0..1400usize, any::<bool>()), 0..8),
        deferred_us in prop_oneof![Just(0), 1..SECOND],
        part in prop_oneof![Just(1.0), 0.05..1.0],
        is_urgent in any::<bool>(),
    ) {
        let mut sender = Sender::worn(LARGE_BYTES, if is_urgent { Priority::Urgent } else { Priority::Taken });
        sender.part = part;
        // What it has had beyond its guaranteed rate is remembered for a patience.
        sender.share(timing().patience_us() / SECOND, deferred_us, &noise);
        let share = sender.share(30, deferred_us, &noise);
        // A frame that has begun is finished, which makes both windows and holes a little longer.
        prop_assert!((0.9 * WORN_GUARANTEE * part..1.06 * CEILING).contains(&share), "{}", share);
    }
}
