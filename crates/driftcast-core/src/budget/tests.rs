use proptest::prelude::*;

use super::known::SAVED_CLASSES;
use super::*;

const BUDGET: u64 = 1_000_000;
const FRAME: usize = 500;
const TODAY_MS: i64 = 1_800_000_000_000;
const DAY_S: u64 = 86_400;

fn at(uptime_s: u64, wall_ms: i64) -> Now {
    Now { uptime: Uptime(uptime_s * 1_000_000), wall_ms, wall_trusted: false }
}

fn after(seconds: u64) -> Now {
    at(seconds, TODAY_MS + seconds as i64 * 1_000)
}

fn uplink(now: Now) -> Start {
    Start { now, boot_id: None, is_uplink: true }
}

fn fresh() -> Meter {
    Meter::new(BUDGET, FRAME, Saved::default(), after(0))
}

fn fresh_uplink() -> Meter {
    let mut meter = Meter::resume(BUDGET, FRAME, Saved::default(), uplink(after(0)));
    meter.allow(Overdraft::Short);
    meter
}

fn revoke(meter: &mut Meter, version: u64) {
    meter.note_urgent(|| [(None, Version(version))].into_iter());
}

fn note(meter: &mut Meter, versions: &[u64]) {
    let classes: Vec<ClassName> = (0..versions.len()).map(|n| format!("zone{n}").parse().unwrap()).collect();
    meter.note_urgent(|| classes.iter().map(Some).zip(versions.iter().copied().map(Version)));
}

#[test]
fn revocations_that_came_while_the_link_was_stopped_get_the_shares_that_they_would_have_had() {
    // What the link first held, what it held when it stopped, and what it holds at its start.
    let cases =
        [[[1, 2], [3, 2], [4, 5]], [[1, 2], [1, 2], [3, 4]], [[1, 2], [1, 4], [3, 4]], [[0, 2], [0, 4], [3, 4]]];
    for (versions, others) in cases.into_iter().flat_map(|case| [(case, 0), (case, 2 * SAVED_CLASSES as u64)]) {
        let [first, last, new] = versions.map(|two| {
            Vec::from_iter((1..=others).chain(two.map(|version| if version == 0 { 0 } else { others + version })))
        });
        let mut running = fresh();
        note(&mut running, &first);
        note(&mut running, &last);
        drain(&mut running, Traffic::Ordinary);
        drain(&mut running, Traffic::Urgent);
        let stopped_at_once = Meter::new(BUDGET, FRAME, running.save(), after(0));
        let mut started = Meter::new(BUDGET, FRAME, stopped_at_once.save(), after(0));
        note(&mut running, &new);
        note(&mut started, &new);
        assert_eq!(started.share, running.share, "{versions:?}, {others}");
        let lowest = new.iter().filter(|version| !last.contains(version)).min().unwrap();
        assert!(started.share.bytes > 8_000 && started.share.from == Version(*lowest), "{:?}", started.share);
    }
}

#[test]
fn a_state_that_lists_no_versions_takes_those_above_the_last_share_for_news() {
    let mut meter = fresh();
    note(&mut meter, &[1, 2, 3]);
    note(&mut meter, &[1, 2, 4]);
    drain(&mut meter, Traffic::Ordinary);
    drain(&mut meter, Traffic::Urgent);
    let mut meter = Meter::new(BUDGET, FRAME, Saved { highest: Vec::new(), ..meter.save() }, after(0));
    note(&mut meter, &[5, 6, 4]);
    assert!(meter.share.from == Version(5) && meter.share.bytes > 8_000, "{:?}", meter.share);
}

#[test]
fn revocations_of_one_day_have_one_share_until_it_is_spent() {
    let mut meter = fresh();
    [[1, 2], [3, 2], [3, 4]].iter().for_each(|versions| note(&mut meter, versions));
    assert_eq!(meter.share, Share { from: Version(3), bytes: 35_000 });
    meter.advance(after(DAY_S));
    note(&mut meter, &[5, 4]);
    assert_eq!(meter.share, Share { from: Version(5), bytes: 35_000 });
    drain(&mut meter, Traffic::Urgent);
    note(&mut meter, &[5, 6]);
    assert_eq!(meter.share, Share { from: Version(6), bytes: 17_500 });
}

#[test]
fn a_state_with_two_shares_keeps_its_bytes() {
    let shares = [Share { from: Version(3), bytes: 20_000 }, Share { from: Version(4), bytes: 10_000 }];
    let saved = Saved { deficits: [150_000, 0, 50_000, 50_000], shares, ..Saved::default() };
    assert_eq!(Meter::new(BUDGET, FRAME, saved, after(0)).allowance().urgent_bytes, 30_000);
}

#[test]
fn a_lowered_budget_owes_only_in_its_general_bucket() {
    let mut large = Meter::new(20 * BUDGET, FRAME, Saved::default(), after(0));
    revoke(&mut large, 1);
    drain(&mut large, Traffic::Ordinary);
    drain(&mut large, Traffic::Urgent);
    let mut meter = Meter::new(BUDGET, FRAME, large.save(), after(0));
    assert_eq!((meter.allowance().urgent_bytes, meter.left_bytes()), (0, 0));
    meter.advance(after(7_200));
    let left = meter.allowance();
    assert!(left.urgent_bytes > 5_000 && left.upkeep_bytes > Some(5_000) && left.ordinary_bytes == 0, "{left:?}");
}

/// Sends for as long as the meter allows, and returns the bytes.
fn drain(meter: &mut Meter, traffic: Traffic) -> u64 {
    std::iter::repeat_n(FRAME as u64, 1_000_000).take_while(|_| meter.send(FRAME, traffic)).sum()
}

#[test]
fn nothing_but_urgent_data_can_spend_the_reserve() {
    let mut meter = fresh();
    assert_eq!(drain(&mut meter, Traffic::Ordinary), 160_000);
    meter.receive(50_000_000, Traffic::Ordinary);
    for _ in 0..200 {
        let saved = meter.take_save().unwrap();
        meter = Meter::new(BUDGET, FRAME, saved, after(0));
    }
    assert_eq!((meter.allowance().ordinary_bytes, meter.left_bytes()), (0, 0));
    assert!((69_500..=70_500).contains(&drain(&mut meter, Traffic::Urgent)));
}

#[test]
fn repeating_the_last_revocation_leaves_something_for_each_next_one() {
    let mut meter = fresh();
    revoke(&mut meter, 0);
    for hour in 1..100 {
        for minute in 0..60 {
            meter.advance(after(hour * 3_600 + minute * 60));
            drain(&mut meter, Traffic::Urgent);
        }
        revoke(&mut meter, hour);
        assert!(meter.allowance().urgent_bytes > 2_000, "{hour}: {meter:?}");
        drain(&mut meter, Traffic::Urgent);
        meter = Meter::new(BUDGET, FRAME, meter.save(), after(hour * 3_600 + 3_540));
        revoke(&mut meter, hour);
        assert_eq!(meter.allowance().urgent_bytes - meter.allowance().ordinary_bytes, 0, "a restart opens nothing");
    }
}

#[test]
fn ordinary_data_flows_every_hour_beside_endless_urgent_data() {
    let mut meter = fresh();
    for hour in 0..72 {
        let mut ordinary_bytes = 0;
        for minute in 0..60 {
            meter.advance(after(hour * 3_600 + minute * 60));
            while meter.allowance().ordinary_bytes > 0 && meter.send(FRAME, Traffic::Ordinary) {
                ordinary_bytes += FRAME;
            }
            drain(&mut meter, Traffic::Urgent);
        }
        assert!(ordinary_bytes >= 16_000, "{hour}: {ordinary_bytes}");
    }
}

#[test]
fn the_time_stopped_is_credited_when_a_clock_that_booted_at_1970_is_set() {
    let mut meter = fresh();
    drain(&mut meter, Traffic::Ordinary);
    // A boot that never learns the time must not forget when the spending happened.
    let saved = Meter::new(BUDGET, FRAME, meter.save(), at(0, 5_000)).save();
    let mut meter = Meter::new(BUDGET, FRAME, saved, at(0, 5_000));
    assert_eq!(meter.left_bytes(), 840_000);
    meter.advance(at(1, TODAY_MS + 3 * 86_400_000));
    assert_eq!(meter.left_bytes(), BUDGET);
}

#[test]
fn a_clock_that_is_set_again_at_each_boot_refills_nothing() {
    for boot_ms in [5_000, TODAY_MS - 365 * 86_400_000] {
        let mut meter = fresh();
        drain(&mut meter, Traffic::Ordinary);
        for _ in 0..5 {
            meter = Meter::new(BUDGET, FRAME, meter.save(), at(0, boot_ms));
            meter.advance(after(0));
        }
        assert_eq!(meter.left_bytes(), 840_000);
    }
}

#[test]
fn a_trusted_clock_ends_the_credit_for_steps_and_corrects_a_date_in_the_future() {
    let trusted = |now| Now { wall_trusted: true, ..now };
    let mut meter = Meter::new(BUDGET, FRAME, Saved::default(), at(0, 2 * TODAY_MS));
    meter.advance(trusted(after(0)));
    drain(&mut meter, Traffic::Ordinary);
    let saved = meter.save();
    meter.advance(at(0, 2 * TODAY_MS));
    assert_eq!(meter.left_bytes(), 840_000);
    assert_eq!(Meter::new(BUDGET, FRAME, saved, after(DAY_S)).left_bytes(), BUDGET);
}

#[test]
fn a_date_far_ahead_does_not_end_the_credit_for_time_stopped() {
    for is_righted_before_the_stop in [true, false] {
        let mut meter = fresh();
        meter.advance(at(0, after(365 * DAY_S).wall_ms));
        if is_righted_before_the_stop {
            meter.advance(after(0));
        }
        for day in [3, 6, 9] {
            drain(&mut meter, Traffic::Ordinary);
            meter = Meter::new(BUDGET, FRAME, meter.save(), after(day * DAY_S));
            assert!(meter.left_bytes() == BUDGET || (day == 3 && !is_righted_before_the_stop), "day {day}");
        }
        drain(&mut meter, Traffic::Ordinary);
        assert_eq!(Meter::new(BUDGET, FRAME, meter.save(), after(9 * DAY_S)).left_bytes(), 840_000);
    }
}

#[test]
fn crashes_neither_refill_the_small_buckets_nor_empty_them_much_faster() {
    for (traffic, depth_bytes) in [(Traffic::Urgent, 70_000), (Traffic::Ordinary, 10_000)] {
        let (mut meter, mut sent_bytes) = (fresh(), 0);
        meter.receive(200_000, Traffic::Ordinary);
        let mut on_disk = meter.save();
        for _crash in 0..400 {
            meter = Meter::new(BUDGET, FRAME, on_disk.clone(), after(0));
            on_disk = meter.take_save().unwrap();
            sent_bytes += if meter.send(FRAME, traffic) { FRAME } else { 0 };
            on_disk = meter.take_save().unwrap_or(on_disk);
        }
        assert!((depth_bytes / 2..=depth_bytes).contains(&sent_bytes), "{traffic:?}: {sent_bytes}");
    }
}

#[test]
fn restarts_that_find_nothing_saved_give_ordinary_data_only_the_refill() {
    let mut meter = fresh();
    meter.note_saving(false);
    assert_eq!((meter.allowance().ordinary_bytes, meter.save()), (0, fresh().save()));
    meter.advance(after(3_600));
    assert!((28_000..29_000).contains(&meter.allowance().ordinary_bytes));
    meter.note_saving(true);
    assert_eq!(meter.allowance().ordinary_bytes, 150_000);
}

#[test]
fn a_step_of_the_clock_makes_up_only_for_what_was_spent_before_the_start() {
    let mut meter = fresh();
    drain(&mut meter, Traffic::Ordinary);
    for (saved, hours) in [(Saved::default(), 0), (meter.save(), 24)] {
        let mut meter = Meter::new(BUDGET, FRAME, saved, after(0));
        meter.advance(after(hours * 3_600));
        drain(&mut meter, Traffic::Ordinary);
        meter.advance(at(hours * 3_600, after(3 * DAY_S).wall_ms));
        assert_eq!(meter.left_bytes(), 840_000);
    }
}

/// The bytes of a day's probes to so many silent peers, each at the pace that the allowance gives, and the fewest to one.
fn probe_for_a_day(meter: &mut Meter, peers: usize) -> (u64, u64) {
    let (mut probed_s, mut bytes) = (vec![0; peers], vec![0; peers]);
    for now_s in 0..DAY_S {
        meter.advance(after(now_s));
        for peer in 0..peers {
            let gap_us = meter.allowance().probe_gap_us(60);
            if gap_us.is_some_and(|gap_us| (now_s - probed_s[peer]) * 1_000_000 >= gap_us) {
                assert!(meter.send(60, Traffic::Probe));
                (probed_s[peer], bytes[peer]) = (now_s, bytes[peer] + 60);
            }
        }
    }
    (bytes.iter().sum(), bytes.into_iter().min().unwrap())
}

#[test]
fn silent_peers_share_a_quarter_of_the_budget_and_leave_the_other_claims_alone() {
    for (peers, junk_bytes) in [(1, 0), (2, 0), (8, 0), (1, 900_000), (8, 900_000)] {
        let mut meter = fresh();
        meter.receive(junk_bytes, Traffic::Ordinary);
        let (all_bytes, least_bytes) = probe_for_a_day(&mut meter, peers);
        assert!((BUDGET / 6..BUDGET / 4).contains(&all_bytes), "{peers} peers: {all_bytes}");
        assert!(least_bytes > all_bytes / peers as u64 * 9 / 10, "{peers} peers: {least_bytes}");
        drain(&mut meter, Traffic::Probe);
        assert!(meter.funds(RESERVE) == 70_000.0 && meter.funds(POLLS) > (10_000 - FRAME) as f64, "{meter:?}");
        let mut started = Meter::new(BUDGET, FRAME, meter.save(), after(DAY_S));
        assert!(drain(&mut started, Traffic::Probe) <= FRAME as u64, "a restart gives no new burst");
    }
}

fn spent() -> Meter {
    let mut meter = fresh();
    drain(&mut meter, Traffic::Ordinary);
    drain(&mut meter, Traffic::Urgent);
    meter.receive(500_000, Traffic::Ordinary);
    meter
}

#[test]
fn a_truck_that_has_spent_all_else_still_probes_every_minute_and_saves_up_for_a_handshake() {
    let mut meter = spent();
    let mut probed_s = 0;
    for now_s in 0..600 {
        meter.advance(after(now_s));
        if meter.allowance().probe_gap_us(37).is_some_and(|gap_us| (now_s - probed_s) * 1_000_000 >= gap_us) {
            assert!(meter.send(37, Traffic::Probe));
            probed_s = now_s;
        }
        assert!(now_s - probed_s < 60, "{now_s} s");
    }
    assert!(meter.funds(POLLS) > 700.0, "{meter:?}");
}

#[test]
fn the_rest_of_a_try_overdraws_by_a_frame_at_most_and_delays_the_next_probe() {
    let mut meter = spent();
    assert!(meter.send(15_000, Traffic::Probe));
    assert_eq!((0..100).filter(|_| meter.send(37, Traffic::Sequel)).count(), FRAME / 37);
    let can_probe = [180, 240].map(|seconds| {
        meter.advance(after(seconds));
        meter.allowance().probe_gap_us(37).is_some()
    });
    assert_eq!(can_probe, [false, true]);
}

#[test]
fn only_its_own_revocation_can_spend_the_last_of_an_uplinks_reserve_whatever_crashes() {
    let start = |saved| Meter::resume(BUDGET, FRAME, saved, uplink(after(0)));
    let mut meter = start(Saved::default());
    for version in 1..50 {
        revoke(&mut meter, version);
        drain(&mut meter, Traffic::Urgent);
        meter.receive(20_000, Traffic::Urgent);
        meter = start(meter.take_save().unwrap());
    }
    assert_eq!(meter.allowance().urgent_bytes, 0);
    meter.lacks_own = true;
    assert!((33_500..=35_500).contains(&drain(&mut meter, Traffic::Urgent)), "{meter:?}");
    let mut meter = start(meter.save());
    meter.advance(after(1_200));
    assert!(meter.allowance().urgent_bytes > meter.allowance().ordinary_bytes, "the search for the next is paid for");
}

/// Fetches changes of 10 kB for as long as the meter pays at once, and returns the bytes.
fn fetch_small_changes(meter: &mut Meter) -> u64 {
    meter.allow(Overdraft::Short);
    let fetch = |_: &u64| {
        (meter.allowance().ordinary_bytes >= 10_000).then(|| meter.receive(10_000, Traffic::Ordinary)).is_some()
    };
    std::iter::repeat_n(10_000, 1_000).take_while(fetch).sum()
}

#[test]
fn small_changes_have_most_of_the_budget_at_once_and_only_a_day_gives_it_back() {
    let mut meter = fresh();
    assert_eq!(fetch_small_changes(&mut meter), 590_000);
    assert!(meter.allowance().urgent_bytes >= 70_000);
    assert!((409_998..=410_000).contains(&Meter::new(BUDGET, FRAME, meter.save(), after(0)).left_bytes()));
    for (stopped_s, bytes) in [(0, 0), (DAY_S + 3_600, 590_000)] {
        assert_eq!(fetch_small_changes(&mut Meter::new(BUDGET, FRAME, meter.save(), after(stopped_s))), bytes);
    }
    meter.advance(at(0, after(2 * DAY_S).wall_ms));
    assert_eq!(fetch_small_changes(&mut meter), 0, "a step of the clock");
    assert_eq!(fetch_small_changes(&mut Meter::new(BUDGET, FRAME, meter.save(), after(2 * DAY_S))), 0);
}

#[test]
fn no_overdraft_is_made_where_spending_is_unknown_or_cannot_be_saved() {
    let mut unsaved = fresh();
    unsaved.note_saving(false);
    let earlier = Saved { deficits: [150_000, 0, 0, 0], ..Saved::default() };
    let [unknown, earlier] = [Saved::unknown(BUDGET), earlier].map(|saved| Meter::new(BUDGET, FRAME, saved, after(0)));
    assert_eq!([unsaved, unknown, earlier].map(|mut meter| fetch_small_changes(&mut meter)), [0; 3]);
}

#[test]
fn overdrafts_give_long_payloads_nothing_and_leave_the_small_buckets_most_of_their_refill() {
    let mut meter = fresh();
    meter.receive(160_000, Traffic::Ordinary);
    meter.allow(Overdraft::Short);
    assert_eq!((meter.allowance().ordinary_bytes, meter.allowance().long_bytes), (150_000, 0));
    fetch_small_changes(&mut meter);
    let levels = [meter, fresh()].map(|mut meter| {
        drain(&mut meter, Traffic::Ordinary);
        drain(&mut meter, Traffic::Urgent);
        meter.advance(after(3_600));
        (meter.funds(POLLS) as u64, meter.funds(RESERVE) as u64)
    });
    assert!(levels[0].0 > levels[1].0 / 2 && levels[0].1 > levels[1].1 / 2, "{levels:?}");
}

#[test]
fn the_devices_own_revocation_may_have_all_the_room_and_one_that_needs_more_is_paced() {
    let mut meter = fresh_uplink();
    meter.lacks_own = true;
    let Allowance { urgent_bytes, kept_bytes, .. } = meter.allowance();
    assert!(urgent_bytes > 640_000 && urgent_bytes - kept_bytes == 100_000, "{meter:?}");
    assert!((urgent_bytes..urgent_bytes + 2 * FRAME as u64).contains(&drain(&mut meter, Traffic::Urgent)));
}

#[test]
fn only_a_new_revocation_opens_the_room_of_a_link_that_serves() {
    let mut meter = fresh();
    meter.allow(Overdraft::News);
    revoke(&mut meter, 0);
    assert_eq!((drain(&mut meter, Traffic::Ordinary), drain(&mut meter, Traffic::Urgent)), (160_000, 70_000));
    meter.advance(after(0));
    revoke(&mut meter, 1);
    assert_eq!(meter.allowance().urgent_bytes, meter.allowance().share.bytes);
    assert_eq!(drain(&mut meter, Traffic::Urgent), 500_000 - 230_000 + 35_000);
    revoke(&mut meter, 2);
    assert!(meter.allowance().urgent_bytes > 17_000, "whoever asked for all of that has left the next its share");
}

#[test]
fn a_link_that_fetches_and_serves_gives_others_no_overdraft() {
    let mut meter = fresh();
    meter.allow(Overdraft::Mixed);
    let serve = |_: &u64| {
        meter.advance(after(0));
        meter.allowance().ordinary_bytes > 0 && meter.send(FRAME, Traffic::Ordinary)
    };
    assert_eq!(std::iter::repeat_n(FRAME as u64, 9_000).take_while(serve).sum::<u64>(), 150_000);
}

#[test]
fn a_guest_that_asks_for_every_revocation_without_end_leaves_routine_data_a_part_of_each_day() {
    let mut meter = fresh();
    meter.allow(Overdraft::News);
    for day in 0..7 {
        let mut routine_bytes = 0;
        for minute in (0..1_440).map(|minute| day * 1_440 + minute) {
            meter.advance(after(minute * 60));
            revoke(&mut meter, minute / 5);
            while meter.allowance().ordinary_bytes > 0 && meter.send(FRAME, Traffic::Ordinary) {
                routine_bytes += FRAME;
            }
            drain(&mut meter, Traffic::Urgent);
        }
        assert!(routine_bytes > 200_000, "day {day}: {routine_bytes}");
    }
}

/// A truck whose own revocations have spent all that they may, and whose second gateway has sent so many bytes again.
fn after_a_burst(repeated_bytes: usize) -> Meter {
    let mut meter = fresh_uplink();
    meter.lacks_own = true;
    for version in 0..30 {
        revoke(&mut meter, version);
        drain(&mut meter, Traffic::Urgent);
    }
    meter.receive(repeated_bytes, Traffic::Ordinary);
    meter
}

#[test]
fn a_burst_of_its_own_revocations_leaves_a_truck_a_small_one_in_every_ten_minutes_of_the_next_three_hours() {
    for repeated_bytes in [0, 90_000, 145_000, 600_000] {
        let mut meter = after_a_burst(repeated_bytes);
        for turn in 1..=18 {
            meter.advance(after(turn * 600));
            assert!(meter.allowance().urgent_bytes >= 3_500, "{repeated_bytes}, {turn}: {meter:?}");
            meter.receive(3_500, Traffic::Urgent);
            assert!(meter.send(300, Traffic::Ordinary), "its polls go on");
        }
    }
}

#[test]
fn only_what_came_unpaid_takes_a_trucks_day_past_its_budget() {
    for (repeated_bytes, lacks_own, most_bytes) in [(0, true, 0), (90_000, false, 0), (145_000, true, 145_000)] {
        let mut meter = Meter { lacks_own, ..after_a_burst(repeated_bytes) };
        for minute in 0..1_440 {
            meter.advance(after(minute * 60));
            [Traffic::Urgent, Traffic::Ordinary, Traffic::Probe].into_iter().for_each(|it| _ = drain(&mut meter, it));
        }
        assert!(meter.ledger.carried_bytes() as u64 <= BUDGET + most_bytes, "{repeated_bytes}: {meter:?}");
    }
}

#[test]
fn an_uplink_of_0_2_0_keeps_what_it_had_locked() {
    let saved = Saved { deficits: [150_000, 0, 52_000, 70_000], locked_deficit: 10_000, ..Saved::default() };
    let mut meter = Meter::resume(BUDGET, FRAME, saved, uplink(after(0)));
    assert_eq!((meter.allowance().urgent_bytes, meter.left_bytes()), (0, 728_000));
    meter.lacks_own = true;
    assert_eq!(meter.allowance().urgent_bytes, 18_000);
}

#[test]
fn what_an_earlier_release_has_advanced_stays_spent() {
    let saved = Saved { deficits: [100_000, 0, 0, 0], owed_bytes: 300_000, ..Saved::default() };
    assert_eq!(Meter::new(BUDGET, FRAME, saved, after(0)).left_bytes(), 600_000);
}

#[test]
fn after_a_restart_in_the_same_boot_only_the_uptime_or_a_witness_can_reveal_a_longer_stop() {
    let start = |saved, boot, now| Meter::resume(BUDGET, FRAME, saved, Start { boot_id: Some(boot), ..uplink(now) });
    let mut meter = start(Saved::default(), 1, after(0));
    drain(&mut meter, Traffic::Ordinary);
    let stepped = at(0, after(2 * DAY_S).wall_ms);
    for (boot, first, wall_trusted, left_bytes) in [
        (1, after(0), false, 840_000),
        (1, after(0), true, BUDGET),
        (1, at(0, 0), false, BUDGET),
        (2, after(0), false, BUDGET),
        (1, stepped, false, 840_000),
        (1, stepped, true, BUDGET),
        (2, stepped, false, BUDGET),
        (1, at(DAY_S, TODAY_MS), false, BUDGET),
    ] {
        let mut meter = start(meter.save(), boot, first);
        meter.advance(Now { wall_trusted, ..stepped });
        assert_eq!(meter.left_bytes(), left_bytes, "{boot} {first:?} {wall_trusted}");
    }
    let mut meter = start(meter.save(), 1, stepped);
    for (signed_s, left_bytes) in [(0, 840_000), (3_600, 868_479), (3_600, 868_479), (DAY_S, BUDGET)] {
        let proven_ms = meter.clocks.witness(after(signed_s).wall_ms);
        meter.pass(proven_ms, true);
        assert_eq!(meter.left_bytes(), left_bytes, "{signed_s}");
    }
}

#[test]
fn a_reserve_that_cannot_be_saved_is_all_kept_for_what_it_can_finish() {
    let mut meter = fresh();
    meter.note_saving(false);
    assert_eq!((meter.allowance().urgent_bytes, meter.allowance().kept_bytes), (70_000, 70_000));
}

#[test]
fn only_a_debt_from_answers_bars_the_next_and_no_restart_forgives_it() {
    let mut larger = Meter::new(20 * BUDGET, FRAME, Saved::default(), after(0));
    larger.receive(1_500_000, Traffic::Ordinary);
    let crash = |saved, _| Meter::new(BUDGET, FRAME, saved, after(0)).take_save().unwrap();
    for saved in [larger.save(), (0..100).fold(Saved::default(), crash)] {
        let mut meter = Meter::new(BUDGET, FRAME, saved, after(0));
        assert_eq!(meter.longest_answer_bytes(), 70_000);
        meter.receive(70_000, Traffic::Ordinary);
        let mut meter = Meter::new(BUDGET, FRAME, meter.save(), after(0));
        assert_eq!(meter.longest_answer_bytes(), 0);
        meter.advance(after(600));
        assert!((4_000..5_000).contains(&meter.longest_answer_bytes()));
    }
}

#[test]
fn answers_that_are_as_long_as_they_may_be_keep_to_the_budget() {
    let (mut meter, mut carried_bytes) = (fresh(), 0);
    for minute in 0..1_440 {
        meter.advance(after(minute * 60));
        let bytes = meter.longest_answer_bytes().min(64_000);
        meter.receive(bytes as usize, Traffic::Ordinary);
        carried_bytes += bytes;
    }
    assert!((BUDGET * 8 / 10..BUDGET).contains(&carried_bytes), "{carried_bytes}");
}

proptest! {
    #[test]
    fn no_24_hours_carry_more_than_the_budget_whatever_crashes(
        steps in proptest::collection::vec((0..20_000u64, 0..4usize, 0..9u8), 1..60),
        is_uplink: bool,
    ) {
        let start = |saved, now| Meter::resume(BUDGET, FRAME, saved, Start { is_uplink, ..uplink(now) });
        let (mut meter, mut clock_s, mut on_disk) = (start(Saved::default(), after(0)), 0, Saved::default());
        let mut sent: Vec<(u64, u64)> = Vec::new();
        for (pause_s, kind, event) in steps {
            let traffic = [Traffic::Probe, Traffic::Sequel, Traffic::Ordinary, Traffic::Urgent][kind];
            clock_s += pause_s;
            match event {
                0 => meter = start(on_disk.clone(), after(clock_s)),
                1 => revoke(&mut meter, clock_s),
                _ => meter.lacks_own = event > 4,
            }
            meter.advance(after(clock_s));
            meter.allow([Overdraft::Nothing, Overdraft::News, Overdraft::Short][usize::from(event) % 3]);
            on_disk = meter.take_save().unwrap_or(on_disk);
            while meter.send(FRAME, traffic) {
                on_disk = meter.take_save().unwrap_or(on_disk);
                sent.push((clock_s, FRAME as u64));
            }
            let last_day: u64 = sent.iter().filter(|(at, _)| at + DAY_S >= clock_s).map(|(_, bytes)| bytes).sum();
            prop_assert!(last_day <= BUDGET, "{last_day}");
        }
    }
}
