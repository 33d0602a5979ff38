//! From hosts' logs to the scenario as it ran.

use super::as_run;
use super::log::{Life, Line, Run};
use super::outage::Outages;
use super::placement::Placement;
use super::tests::scenario;
use crate::scenario::{Action, SECOND_US as S, Scenario};

const RUN: Run = Run { scenario: [0; 8], hosts: 4, start_unix_ms: 0, speed: 1.0 };

/// A life of host `me` that hears every other host at once, and then has the given lines.
fn life(me: u16, at_us: u64, wiped: bool, lines: &[Line]) -> Life {
    let found = (0..4).filter(|&host| host != me).map(|host| Line::Found { host, at_us: at_us + S / 2 });
    let lines = [Line::Began { run: RUN, at_us, wiped }].into_iter().chain(found).chain(lines.iter().cloned());
    Life { lines: lines.collect(), ..Life::default() }
}

fn find(scenario: &Scenario, hosts: &[Vec<Life>]) -> Outages {
    Outages::find(&RUN, scenario, &Placement::new(scenario, 4).unwrap(), hosts)
}

fn faults(scenario: &Scenario, hosts: &[Vec<Life>]) -> Vec<(String, Action, f64, f64)> {
    let spec = as_run::spec(scenario, &Placement::new(scenario, 4).unwrap(), &find(scenario, hosts));
    Scenario::in_memory(spec.clone(), Default::default()).expect("no two faults overlap");
    spec.faults.into_iter().map(|fault| (fault.devices, fault.action, fault.at_s, fault.for_s)).collect()
}

#[test]
fn deaths_pauses_and_lost_disks_become_faults_on_their_own_devices() {
    let lost = |host, at_s| Line::Lost { host, at_us: at_s * S };
    let hosts = [
        vec![life(0, 0, false, &[lost(1, 21), Line::Found { host: 1, at_us: 30 * S }, lost(3, 90), Line::Ended])],
        vec![life(1, 0, false, &[Line::Alive(20 * S)]), life(1, 30 * S, true, &[Line::Ended])],
        vec![life(2, 0, false, &[Line::Paused { from_us: 40 * S, until_us: 45 * S }, Line::Ended])],
        vec![life(3, 0, false, &[Line::Alive(90 * S)])],
    ];
    let expected = [
        ("t2..t3".to_owned(), Action::Wipe, 21.001, 8.999),
        ("t4..t5".to_owned(), Action::Pause, 40.001, 4.999),
        ("t6..t7".to_owned(), Action::PowerLoss, 90.251, 9.749),
    ];
    assert_eq!(faults(&scenario(8, "", ""), &hosts), expected);
    assert_eq!(find(&scenario(4, "", ""), &hosts).splits, []);
}

#[test]
fn a_scheduled_stop_joins_an_outage_that_it_meets_and_excuses_nothing_if_it_never_happened() {
    let scheduled = r#"faults = [
        { at_s = 15, for_s = 10, devices = "t2", action = "corrupt" },
        { at_s = 22, for_s = 2, devices = "t3", action = "wipe" },
    ]"#;
    let mut hosts: Vec<_> = (0..4).map(|me| vec![life(me, 0, false, &[Line::Ended])]).collect();
    hosts[1] = vec![life(1, 0, false, &[Line::Alive(20 * S)]), life(1, 30 * S, false, &[Line::Ended])];
    let expected =
        [("t2".to_owned(), Action::Corrupt, 15.0, 15.0), ("t3".to_owned(), Action::PowerLoss, 20.251, 9.749)];
    assert_eq!(faults(&scenario(8, scheduled, ""), &hosts), expected);
    let straddling = r#"faults = [{ at_s = 28, for_s = 7, devices = "t3", action = "wipe" }]"#;
    assert!(faults(&scenario(8, straddling, ""), &hosts).contains(&(
        "t3".to_owned(),
        Action::PowerLoss,
        20.251,
        14.749
    )));
}

#[test]
fn only_a_host_that_was_heard_but_left_no_record_goes_unscored() {
    let mut hosts: Vec<_> = (0..4).map(|me| vec![life(me, 0, false, &[Line::Ended])]).collect();
    hosts[2].clear();
    assert_eq!(find(&scenario(4, "", ""), &hosts).unrecorded, [2]);
    hosts.iter_mut().flatten().for_each(|life| life.lines.retain(|line| !matches!(line, Line::Found { host: 2, .. })));
    assert!(find(&scenario(4, "", ""), &hosts).unrecorded.is_empty());
}

#[test]
fn a_split_cuts_the_contacts_across_it_and_no_others() {
    let split = |me: u16| {
        let others = (0..4).filter(move |host| host / 2 != me / 2);
        let gaps =
            others.flat_map(|host| [Line::Lost { host, at_us: 39 * S }, Line::Found { host, at_us: 60 * S + S / 2 }]);
        vec![life(me, 0, false, &gaps.chain([Line::Ended]).collect::<Vec<_>>())]
    };
    let outages = find(&scenario(4, "", ""), &[0, 1, 2, 3].map(split));
    let scenario = scenario(4, "", "10,70,v2v,,t0 t2,0.5\n20,50,v2v,,t0 t1,\n45,80,v2v,yard,t1..t3,\n");
    let mut csv = Vec::new();
    as_run::write_contacts(&scenario, &Placement::new(&scenario, 4).unwrap(), &outages.splits, &mut csv).unwrap();
    let expected = "start_s,end_s,link,channel,devices,loss
10,40,v2v,,t0 t2,0.5
20,50,v2v,,t0..t1,
45,60,v2v,yard (side of host 0),t1,
45,60,v2v,yard (side of host 2),t2..t3,
60,70,v2v,,t0 t2,0.5
60,80,v2v,yard,t1..t3,
";
    assert_eq!(String::from_utf8(csv).unwrap(), expected);
}

#[test]
fn a_host_is_up_until_the_slowest_frame_that_it_may_have_begun_has_ended() {
    let beam = "links.sat = { rate_bps = 4000, mtu = 340, frame_overhead = 20 }";
    let mut hosts: Vec<_> = (0..4).map(|me| vec![life(me, 0, false, &[Line::Ended])]).collect();
    hosts[1] = vec![life(1, 0, false, &[Line::Paused { from_us: 40 * S, until_us: 45 * S }, Line::Ended])];
    assert_eq!(faults(&scenario(4, beam, ""), &hosts), [("t1".to_owned(), Action::Pause, 40.72, 4.28)]);
    let heard_only = beam.replace('}', ", senders = ['issuer'] }");
    assert_eq!(faults(&scenario(4, &heard_only, ""), &hosts), [("t1".to_owned(), Action::Pause, 40.001, 4.999)]);
}

#[test]
fn the_issuer_is_down_only_while_all_its_machines_are_and_a_flood_never_is() {
    let more = r#"
        fleet.issuers = [["v2v"], []]
        hostile = [{ devices = "t1", behaviour = "junk", ratio = 50 }]"#;
    let paused = |me, from_s, until_s| {
        vec![life(me, 0, false, &[Line::Paused { from_us: from_s * S, until_us: until_s * S }, Line::Ended])]
    };
    let hosts = [paused(0, 10, 30), paused(1, 20, 40), paused(2, 50, 60), paused(3, 50, 60)];
    let expected = [("t0", 10.001, 19.999), ("issuer", 20.001, 9.999), ("t2..t3", 50.001, 9.999)];
    let expected = expected.map(|(names, at_s, for_s)| (names.to_owned(), Action::Pause, at_s, for_s));
    assert_eq!(faults(&scenario(4, more, ""), &hosts), expected);
}
