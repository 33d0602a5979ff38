//! The clock against a true one, over every short sequence of faults.

use super::*;

const SECOND: i64 = 1000;
const HOUR: i64 = 3600 * SECOND;
const YEAR: i64 = 8766 * HOUR;
const START_MS: i64 = 57 * YEAR;

#[derive(Clone, Copy, Debug)]
enum Happening {
    Pass(i64),
    Step(i64),
    /// A time service sets the clock right, and then loses its source.
    Synchronise,
    /// The node is stopped for this long, within one boot.
    Restart(i64),
    /// The power is off for this long.
    Reboot(i64),
    /// A heartbeat that was signed this long ago.
    Hear(i64),
    /// A heartbeat from an issuer whose clock is this fast, and then one with its clock set right.
    HearWrongDate(i64),
}

use Happening::*;

const HAPPENINGS: [Happening; 19] = [
    Pass(70 * SECOND),
    Pass(30 * HOUR),
    Step(5 * SECOND),
    Step(-5 * SECOND),
    Step(100 * SECOND),
    Step(-100 * SECOND),
    Step(12 * HOUR),
    Step(-12 * HOUR),
    Step(50 * YEAR),
    Step(-50 * YEAR),
    Synchronise,
    Restart(HOUR),
    Reboot(10 * SECOND),
    Reboot(72 * HOUR),
    Hear(0),
    Hear(100 * SECOND),
    Hear(12 * HOUR),
    HearWrongDate(HOUR),
    HearWrongDate(60 * YEAR),
];

#[derive(Clone, Copy, Debug)]
struct World {
    clock: Clock,
    boot: Boot,
    now: Now,
    true_ms: i64,
    started_ms: i64,
    /// The date of the last heartbeat, below which the device takes none.
    heard_ms: i64,
    /// The latest that honest heartbeats have shown it to be.
    bound_ms: i64,
    /// Whether the device has had a right clock, and has lost no time since.
    has_the_time: bool,
}

impl World {
    fn new(has_hardware_clock: bool, error_ms: i64) -> Self {
        let boot = Boot { id: Some(0), has_hardware_clock, hardware_lead_ms: 0 };
        let now = Now { uptime: Uptime(0), wall_ms: START_MS + error_ms, wall_trusted: false };
        let (clock, has_the_time) = (Clock::new(None, boot, now), error_ms == 0);
        Self { clock, boot, now, true_ms: START_MS, started_ms: START_MS, heard_ms: 0, bound_ms: 0, has_the_time }
    }

    fn pass(&mut self, ms: i64) {
        self.now.uptime = self.now.uptime + ms as u64 * 1000;
        (self.now.wall_ms, self.true_ms, self.bound_ms) =
            (self.now.wall_ms + ms, self.true_ms + ms, self.bound_ms + ms);
    }

    /// Returns whether the clock took it for fresh.
    fn hear(&mut self, date_ms: i64) -> bool {
        self.clock.hear(self.now.uptime, Timestamp::from_unix_ms(date_ms))
    }

    /// Returns the date of a heartbeat that was taken for fresh.
    fn undergo(&mut self, happening: Happening) -> Option<i64> {
        let saved = self.clock.saved(self.now.uptime);
        match happening {
            Pass(ms) => self.pass(ms),
            Step(ms) => self.now.wall_ms += ms,
            Synchronise => {
                (self.now.wall_ms, self.has_the_time) = (self.true_ms, true);
                self.clock.observe(Now { wall_trusted: true, ..self.now });
            }
            Restart(ms) => self.pass(ms),
            Reboot(ms) => {
                self.true_ms += ms;
                self.now.wall_ms += if self.boot.has_hardware_clock { ms } else { 0 };
                self.has_the_time &= self.boot.has_hardware_clock;
                (self.now.uptime, self.boot.id) = (Uptime(0), self.boot.id.map(|id| id + 1));
            }
            Hear(delay_ms) if self.true_ms - delay_ms > self.heard_ms => {
                self.heard_ms = self.true_ms - delay_ms;
                self.bound_ms = self.bound_ms.max(self.heard_ms);
                return self.hear(self.heard_ms).then_some(self.heard_ms);
            }
            Hear(_) => {}
            HearWrongDate(lead_ms) => {
                self.hear(self.true_ms + lead_ms);
                self.pass(60 * SECOND);
                return self.undergo(Hear(0));
            }
        }
        if matches!(happening, Restart(_) | Reboot(_)) {
            (self.clock, self.started_ms) = (Clock::new(Some(saved), self.boot, self.now), self.true_ms);
        }
        self.clock.observe(self.now);
        None
    }

    fn time_ms(&self) -> Option<i64> {
        self.clock.time_ms(millis(self.now.uptime))
    }
}

type Check<'a> = &'a dyn Fn(&World, Option<i64>) -> bool;

fn explore(world: World, story: &mut Vec<Happening>, depth: usize, holds: Check<'_>) {
    if story.len() == depth {
        return;
    }
    for happening in HAPPENINGS {
        let mut world = world;
        let fresh_ms = world.undergo(happening);
        story.push(happening);
        assert!(holds(&world, fresh_ms), "{story:?} gives {:?} in {world:?}", world.time_ms());
        explore(world, story, depth, holds);
        story.pop();
    }
}

#[test]
fn a_clock_that_was_right_once_never_tells_too_early_a_time_nor_takes_an_old_heartbeat_for_fresh() {
    for has_hardware_clock in [true, false] {
        explore(World::new(has_hardware_clock, 0), &mut Vec::new(), 5, &|world, fresh_ms| {
            // A clock that someone set after it had stopped is borne out only to within a minute and a heartbeat's delay.
            let slack_ms = if world.has_the_time { 0 } else { SKEW_MS + world.true_ms - world.bound_ms };
            let slack_ms = if world.heard_ms == 0 { 0 } else { slack_ms };
            world.time_ms().is_none_or(|time_ms| time_ms >= world.true_ms - slack_ms)
                && fresh_ms.is_none_or(|date_ms| date_ms > world.started_ms - slack_ms)
        });
    }
}

#[test]
fn a_clock_that_is_right_again_tells_the_exact_time_whatever_came_between() {
    for has_hardware_clock in [true, false] {
        explore(World::new(has_hardware_clock, 0), &mut Vec::new(), 5, &|world, _| {
            !world.has_the_time || world.now.wall_ms > world.true_ms || world.time_ms() == Some(world.true_ms)
        });
    }
}

#[test]
fn a_clock_that_began_wrong_is_never_behind_the_newest_heartbeat_and_is_exact_once_synchronised() {
    for error_ms in [-START_MS, -12 * HOUR, -70 * SECOND, -5 * SECOND, 5 * SECOND, 12 * HOUR, 50 * YEAR] {
        for has_hardware_clock in [true, false] {
            explore(World::new(has_hardware_clock, error_ms), &mut Vec::new(), 4, &|world, _| {
                let mut synchronised = *world;
                synchronised.undergo(Synchronise);
                world.time_ms().is_none_or(|time_ms| time_ms >= world.heard_ms)
                    && synchronised.time_ms() == Some(world.true_ms)
            });
        }
    }
}

fn after(mut world: World, story: &[Happening]) -> World {
    for happening in story {
        world.undergo(*happening);
    }
    world
}

#[test]
fn a_slow_clock_stays_known_as_slow_through_time_restarts_and_a_late_heartbeat() {
    let mut world = after(World::new(true, -100 * SECOND), &[Hear(0)]);
    for happening in [Pass(HOUR), Restart(HOUR), Reboot(HOUR), Hear(100 * SECOND)] {
        world.undergo(happening);
        assert_eq!((world.clock.trust(), world.time_ms()), (ClockTrust::Slow, None), "{happening:?}");
    }
    let world = after(world, &[Step(100 * SECOND), Hear(0), Step(-HOUR)]);
    assert_eq!(world.time_ms(), Some(world.true_ms));
}

#[test]
fn a_boot_that_nothing_timed_leaves_the_time_unknown_until_the_clock_is_set() {
    let world = after(World::new(false, 0), &[Reboot(72 * HOUR), Pass(SECOND)]);
    assert_eq!((world.clock.trust(), world.time_ms()), (ClockTrust::Unknown, None));
    // A neighbour that was off as long has a heartbeat which agrees with the resumed clock.
    let world = after(world, &[Hear(72 * HOUR), Restart(SECOND)]);
    assert_eq!(world.time_ms(), None);
    let world = after(world, &[Step(72 * HOUR), Hear(SECOND)]);
    assert_eq!(world.time_ms(), Some(world.true_ms));
}

#[test]
fn a_clock_that_began_decades_fast_tells_fresh_heartbeats_once_it_is_set_and_they_bear_it_out() {
    let world = after(World::new(true, 50 * YEAR), &[Step(-50 * YEAR), Hear(0), Pass(60 * SECOND), Hear(0)]);
    assert_is_right_but_unconfirmed(world);
}

fn assert_is_right_but_unconfirmed(mut world: World) {
    assert_eq!((world.clock.latest_ms() + millis(world.now.uptime), world.time_ms()), (world.true_ms, None));
    world.pass(60 * SECOND);
    assert!(world.undergo(Hear(0)).is_some());
    let world = after(world, &[Synchronise, Restart(SECOND)]);
    assert_eq!(world.time_ms(), Some(world.true_ms));
}

#[test]
fn two_clocks_that_go_back_alike_after_days_off_give_no_time() {
    let late = [Hear(48 * HOUR), Pass(60 * SECOND), Hear(48 * HOUR)];
    let mut world = after(after(World::new(true, 0), &[Hear(0), Reboot(72 * HOUR), Step(-48 * HOUR)]), &late);
    for happening in [Pass(HOUR), Restart(HOUR), Reboot(HOUR), Step(5 * SECOND), Hear(48 * HOUR - 5 * SECOND)] {
        world.undergo(happening);
        assert_eq!(world.time_ms(), None, "{happening:?}");
    }
}

#[test]
fn heartbeats_that_are_days_late_bear_out_no_step_back_from_a_time_that_was_shown_to_be_right() {
    let late = [Pass(72 * HOUR), Hear(48 * HOUR), Pass(60 * SECOND), Hear(48 * HOUR)];
    for proof in [Hear(0), Hear(12 * HOUR), Synchronise] {
        for pause in [Pass(0), Restart(72 * HOUR), Reboot(72 * HOUR)] {
            let story = [proof, Restart(72 * HOUR), Reboot(HOUR), Step(-48 * HOUR), pause];
            let world = after(after(World::new(true, 0), &story), &late);
            assert_eq!(world.time_ms(), Some(world.true_ms), "{proof:?} {pause:?}");
        }
    }
}

#[test]
fn days_of_being_off_excuse_no_step_to_before_a_time_that_was_shown_to_be_right() {
    for back_ms in [96 * HOUR, 120 * HOUR] {
        let story = [Hear(0), Reboot(72 * HOUR), Step(-back_ms), Hear(back_ms), Pass(60 * SECOND), Hear(back_ms)];
        let world = after(World::new(true, 0), &story);
        assert_eq!(world.time_ms(), Some(world.true_ms), "{back_ms}");
    }
}

#[test]
fn a_hardware_clock_that_leaps_ahead_at_a_boot_can_be_put_right_although_the_time_was_once_shown_to_be_right() {
    let mut world = after(World::new(true, 0), &[Hear(0), Reboot(YEAR)]);
    world.true_ms -= YEAR - SECOND;
    let world = after(world, &[HearWrongDate(60 * YEAR), Step(-YEAR), Pass(60 * SECOND), Hear(0)]);
    assert_is_right_but_unconfirmed(world);
}

#[test]
fn a_slow_clock_takes_the_second_of_two_live_heartbeats_for_fresh_unless_its_date_is_wrong() {
    for (error_ms, is_fresh) in [(-5 * SECOND, true), (-HOUR, true), (-YEAR, false)] {
        let mut world = after(World::new(true, error_ms), &[Pass(SECOND)]);
        assert_eq!(world.undergo(Hear(0)), None);
        world.pass(60 * SECOND);
        assert_eq!(world.undergo(Hear(0)).is_some(), is_fresh, "{error_ms}");
    }
}

#[test]
fn a_stale_heartbeat_of_a_second_issuer_whose_clock_is_behind_does_not_hide_a_slow_clock() {
    for behind_ms in [SECOND, 100 * SECOND, HOUR] {
        let mut world = after(World::new(true, -72 * HOUR), &[Hear(0), Pass(72 * HOUR)]);
        world.hear(START_MS - behind_ms);
        assert_eq!(world.clock.trust(), ClockTrust::Slow, "{behind_ms}");
    }
}

#[test]
fn a_fast_clock_that_is_put_right_looks_just_like_a_right_one_that_is_put_back_beside_a_slow_relay() {
    let story = |delay_ms| {
        [
            Hear(delay_ms),
            Step(-HOUR),
            Pass(70 * SECOND),
            Hear(delay_ms),
            Restart(SECOND),
            Pass(70 * SECOND),
            Hear(delay_ms),
        ]
    };
    let live = after(World { true_ms: START_MS - HOUR, ..World::new(true, 0) }, &story(0));
    let replayed = after(World::new(true, 0), &story(HOUR));
    assert_eq!((live.now.wall_ms, live.heard_ms), (replayed.now.wall_ms, replayed.heard_ms));
    assert_eq!(live.clock.saved(live.now.uptime), replayed.clock.saved(replayed.now.uptime));
    assert!(live.heard_ms > live.started_ms && replayed.heard_ms < replayed.started_ms);
    assert!(!replayed.clock.is_after_start(Timestamp::from_unix_ms(replayed.heard_ms)));
}

#[test]
fn two_fast_clocks_that_are_put_right_look_just_like_a_right_one_that_is_put_back_beside_a_slow_relay() {
    let story = |delay_ms| {
        let first = [Hear(delay_ms - 90 * SECOND), Step(-48 * HOUR), Restart(SECOND)];
        [&first[..], &[Pass(100 * SECOND), Hear(delay_ms)].repeat(3)].concat()
    };
    let live = after(World { true_ms: START_MS - 48 * HOUR, ..World::new(true, 0) }, &story(0));
    let replayed = after(World::new(true, 0), &story(48 * HOUR));
    assert_eq!((live.now.wall_ms, live.heard_ms), (replayed.now.wall_ms, replayed.heard_ms));
    assert_eq!(live.clock.saved(live.now.uptime), replayed.clock.saved(replayed.now.uptime));
    assert!(live.heard_ms > live.started_ms && replayed.heard_ms < replayed.started_ms);
    assert!(!replayed.clock.is_after_start(Timestamp::from_unix_ms(replayed.heard_ms)));
    assert_eq!(replayed.time_ms(), Some(replayed.true_ms));
}

#[test]
fn heartbeats_keep_pace_although_a_second_issuer_with_another_clock_signs_between_them() {
    let mut world = after(World::new(true, -90 * SECOND), &[Pass(60 * SECOND)]);
    let mut is_fresh = |behind_ms| {
        world.pass(30 * SECOND);
        world.undergo(Hear(behind_ms)).is_some()
    };
    assert_eq!([0, 20 * SECOND, 0].map(&mut is_fresh), [false, false, true]);
}

/// Boots after ten hours off, with a wall clock that is this slow and a hardware clock that leads it by this much.
fn booted(mut world: World, slow_ms: i64, hardware_lead_ms: i64) -> World {
    world.now.wall_ms -= slow_ms;
    world.boot.hardware_lead_ms = hardware_lead_ms;
    after(world, &[Reboot(10 * HOUR)])
}

#[test]
fn time_off_that_only_the_hardware_clock_counted_is_kept() {
    for (lead_before_ms, slow_ms) in [(0, 10 * HOUR), (-2 * HOUR, 2 * HOUR), (-5 * SECOND, 5 * SECOND)] {
        let mut world = after(World::new(true, 0), &[Hear(0)]);
        world.clock.note_hardware_lead(lead_before_ms);
        let mut world = booted(world, slow_ms, lead_before_ms + slow_ms);
        for happening in [Pass(SECOND), Hear(slow_ms), Restart(HOUR), Reboot(HOUR), Hear(0)] {
            world.undergo(happening);
            assert_eq!(world.time_ms(), Some(world.true_ms + JITTER_MS), "{slow_ms} {happening:?}");
        }
    }
}

#[test]
fn a_hardware_clock_that_was_set_after_the_node_stopped_adds_time_only_until_heartbeats_keep_pace() {
    for (lag_ms, excess_ms) in [(2 * HOUR, 2 * HOUR + JITTER_MS), (72 * HOUR, 72 * HOUR + JITTER_MS), (20 * YEAR, 0)] {
        let mut world = after(World::new(true, 0), &[Hear(0)]);
        world.clock.note_hardware_lead(-lag_ms);
        let world = booted(world, 0, 0);
        assert_eq!(world.time_ms(), Some(world.true_ms + excess_ms));
        for remedy in [&[Hear(0), Pass(60 * SECOND), Hear(0)][..], &[Synchronise]] {
            let world = after(world, remedy);
            assert_eq!(world.time_ms(), Some(world.true_ms), "{lag_ms} {remedy:?}");
        }
    }
}

#[test]
fn late_heartbeats_take_away_no_more_than_the_hardware_clock_added() {
    let world = booted(after(World::new(true, 0), &[Step(-5 * SECOND)]), 0, 5 * SECOND);
    assert_eq!(world.time_ms(), Some(world.true_ms + 5 * SECOND + JITTER_MS));
    for stop in [Pass(HOUR), Restart(HOUR), Reboot(HOUR)] {
        let world = after(world, &[stop, Hear(2 * SECOND), Pass(60 * SECOND), Hear(2 * SECOND)]);
        assert_eq!(world.time_ms(), Some(world.true_ms), "{stop:?}");
    }
}
