//! The link model, seen by stations that do nothing but send at a steady pace and note what they hear.

use std::collections::BTreeMap;

use super::Options;
use super::air::carry;
use super::station::{NEVER, Station};
use crate::record::{Event, EventKind};
use crate::scenario::{CONTACTS_HEADER, SECOND_US, Scenario, seconds};
use crate::schedule::Schedule;

/// With the overhead, a frame of this length takes 1 ms on each of the links below.
const FRAME_LEN: usize = 940;
const LINKS: &str = r#"
radio = { rate_bps = 8e6, mtu = 940, frame_overhead = 60, latency_ms = 5 }
lossy = { rate_bps = 8e6, mtu = 940, frame_overhead = 60, loss = 0.2, loss_burst = 4 }
csma = { rate_bps = 8e6, mtu = 940, frame_overhead = 60, access = "csma", queue_frames = 100 }
duty = { rate_bps = 8e6, mtu = 940, frame_overhead = 60, duty_cycle = 0.02, queue_frames = 100 }
gate = { rate_bps = 8e6, mtu = 940, frame_overhead = 60, duty_cycle = 0.5 }
wire = { rate_bps = 8e6, mtu = 940, frame_overhead = 60, latency_ms = 60.5, shared = false }
beam = { rate_bps = 8e6, mtu = 940, frame_overhead = 60, latency_ms = 600, senders = ["issuer"] }
"#;

/// Sends its name after each gap, and records each name that it hears as a `Trouble`.
struct Probe {
    name: String,
    gap_us: u64,
    send_at_us: Vec<u64>,
    heard: Vec<Event>,
}

impl Station for Probe {
    fn receive(&mut self, now_us: u64, _: usize, frame: &[u8], _: bool) {
        let message = String::from_utf8_lossy(frame).trim().to_owned();
        self.heard.push(Event { t: seconds(now_us), device: self.name.clone(), kind: EventKind::Trouble { message } });
    }

    fn send_at_us(&self, port: usize) -> u64 {
        self.send_at_us[port]
    }

    fn poll_frame(&mut self, now_us: u64, port: usize, out: &mut Vec<u8>) {
        self.send_at_us[port] = now_us + self.gap_us;
        out.extend(format!("{:FRAME_LEN$}", self.name).bytes());
    }

    fn end(&mut self, _: u64) -> Vec<Event> {
        std::mem::take(&mut self.heard)
    }
}

/// Runs 10 s in which the `talkers` send after each gap.
fn run(rows: &str, faults: &str, talkers: &str, gap_us: u64, options: &Options) -> Vec<Event> {
    let head = r#"duration_s = 10
contacts = "contacts"
bundles = []
devices = [{ kind = "truck", prefix = "t", count = 30 }]"#;
    let spec = toml::from_str(&format!("{head}\nfaults = [{faults}]\n[links]{}", LINKS.replace("8e6", "8_000_000")));
    let contacts = format!("{}\n{rows}", CONTACTS_HEADER.join(","));
    let scenario = Scenario::in_memory(spec.unwrap(), BTreeMap::from([("contacts".into(), contacts.into())])).unwrap();
    let (schedule, talkers) = (Schedule::load(&scenario).unwrap(), scenario.roster.select(talkers).unwrap());
    let probes = scenario.roster.ids().map(|id| {
        let send_at_us = vec![if talkers.contains(&id) { 0 } else { NEVER }; schedule.of(id).ports.len()];
        let probe = Probe { name: scenario.roster.name(id).to_owned(), gap_us, send_at_us, heard: Vec::new() };
        Box::new(probe) as Box<dyn Station>
    });
    carry(&scenario, &schedule, probes.collect(), options, &|_| false, &mut |_| {}).unwrap().0
}

fn flat_out(rows: &str, talkers: &str) -> Vec<Event> {
    run(rows, "", talkers, 0, &Options::default())
}

/// When `listener` heard `talker`.
fn heard(events: &[Event], listener: &str, talker: &str) -> Vec<f64> {
    let said = EventKind::Trouble { message: talker.to_owned() };
    events.iter().filter(|event| event.device == listener && event.kind == said).map(|event| event.t).collect()
}

#[test]
fn a_frame_arrives_only_if_the_contact_lasts_from_its_start_to_its_end() {
    let events = flat_out("1.0005,1.0035,radio,,t0 t1,", "t0");
    assert_eq!(heard(&events, "t1", "t0"), [1.007, 1.008]);
}

#[test]
fn senders_share_a_channel_in_equal_turns() {
    let events = flat_out("0,3,radio,,t0..t3,", "t0..t2");
    assert_eq!(["t0", "t1", "t2"].map(|talker| heard(&events, "t3", talker).len()), [1000; 3]);
}

#[test]
fn a_radio_between_two_busy_channels_gets_its_turns_and_is_heard_in_both() {
    let events = flat_out("0,2,radio,,t0 t1,\n0.0003,2,radio,,t1 t2,", "t0..t2");
    for (listener, talker) in [("t0", "t1"), ("t2", "t1")] {
        assert!((998..=1000).contains(&heard(&events, listener, talker).len()));
    }
}

#[test]
fn no_device_takes_in_more_than_the_rate() {
    let events = flat_out("0,2,radio,,t0 t1,\n0,2,radio,,t1 t2,", "t0 t2");
    assert_eq!(heard(&events, "t1", "t0").len() + heard(&events, "t1", "t2").len(), 2000);
}

#[test]
fn a_frame_that_comes_by_two_channels_is_heard_once() {
    let events = run("0,1,radio,a,t0 t1,\n0,1,radio,b,t0 t1,", "", "t0", 100_000, &Options::default());
    assert_eq!(heard(&events, "t1", "t0").len(), 10);
}

#[test]
fn each_direction_of_each_wire_has_the_whole_rate() {
    let events = flat_out("0,1,wire,,t0 t1,\n0,1,wire,,t1 t2,", "t0..t2");
    for (listener, talker) in [("t0", "t1"), ("t1", "t0"), ("t1", "t2"), ("t2", "t1")] {
        assert_eq!(heard(&events, listener, talker).len(), 1000);
    }
    assert!(heard(&events, "t2", "t0").is_empty());
}

#[test]
fn a_beam_goes_one_way_and_a_row_may_replace_its_loss() {
    let events = flat_out("0,10,beam,b,issuer,\n2,3,beam,b,t0,\n2,3,beam,b,t1,0.5\n2,3,beam,c,t2,", "issuer t0");
    assert_eq!(heard(&events, "t0", "issuer").len(), 1000);
    assert_eq!(heard(&events, "t0", "issuer")[0], 2.601);
    assert!((440..560).contains(&heard(&events, "t1", "issuer").len()));
    assert_eq!((heard(&events, "t1", "t0"), heard(&events, "t2", "issuer")), (vec![], vec![]));
}

#[test]
fn a_device_that_is_down_is_in_no_channel() {
    let fault = r#"{ at_s = 1, devices = "t0", action = "kill", for_s = 2 }"#;
    let events = run("0,4,radio,,t0 t1,", fault, "t0", 0, &Options::default());
    assert_eq!(heard(&events, "t1", "t0").len(), 2000);
}

#[test]
fn a_lone_sender_pays_for_its_wait_and_its_backoff() {
    // Each frame takes 1,000 us, 110 us of silence and a mean of 7.5 slots of 13 us.
    let count = heard(&flat_out("0,6,csma,,t0 t1,", "t0"), "t1", "t0").len();
    assert!(count.abs_diff(60_000_000 / 12_075) < 20, "{count}");
}

#[test]
fn senders_that_hear_each_other_collide_only_when_they_draw_one_slot() {
    let events = flat_out("0,10,csma,,t0..t2,", "t0 t1");
    let [first, second] = ["t0", "t1"].map(|talker| heard(&events, "t2", talker).len());
    // One round in 16 is a collision, and a round takes about 1,160 us.
    assert!((7950..8200).contains(&(first + second)) && first.abs_diff(second) < 200, "{first}, {second}");
    assert_eq!(heard(&events, "t1", "t0").len(), first, "a radio hears nothing while it sends");
}

#[test]
fn a_crowd_of_senders_loses_most_frames() {
    let events = flat_out("0,2,csma,,t0..t29,", "t0..t28");
    let count = events.iter().filter(|event| event.device == "t29").count();
    assert!((200..800).contains(&count), "{count}");
}

#[test]
fn hidden_senders_destroy_each_others_frames_only_between_them() {
    let events = flat_out("0,2,csma,,t0 t1 t3,\n0,2,csma,,t1 t2,", "t0 t2");
    assert!(heard(&events, "t1", "t0").is_empty() && heard(&events, "t1", "t2").is_empty());
    assert!(heard(&events, "t3", "t0").len() > 1600);
}

#[test]
fn a_frame_that_comes_by_two_channels_does_not_collide_with_itself() {
    let events = run("0,1,csma,a,t0 t1,\n0,1,csma,b,t0 t1,", "", "t0", 100_000, &Options::default());
    assert_eq!(heard(&events, "t1", "t0").len(), 10);
}

#[test]
fn a_duty_cycle_spaces_frames_by_their_airtime_and_by_25_ms_at_least() {
    for (link, frames) in [("duty", 20), ("gate", 40)] {
        assert_eq!(heard(&flat_out(&format!("0,1,{link},,t0 t1,"), "t0"), "t1", "t0").len(), frames);
    }
}

/// Contacts of every kind, drawn at random.
fn hubbub(contacts: usize) -> String {
    let mut rng = fastrand::Rng::with_seed(3);
    let mut rows = "0,10,beam,b,issuer,\n".to_owned();
    for _ in 0..contacts {
        // Round times, so that contacts often begin and end together, and on the edges of windows.
        let (start, length) = (f64::from(rng.u32(..200)) / 20.0, f64::from(rng.u32(1..12)) / 20.0);
        let (a, b) = (rng.u32(..15), rng.u32(15..30));
        let row = match rng.u32(..10) {
            0 => format!("beam,b,t{a}"),
            1 => format!("wire,,t{a} t{b}"),
            2 => format!("radio,yard-{},t{a}", b % 3),
            3 => format!("radio,,issuer t{a}"),
            4 => format!("radio,,t{a} t{b}"),
            5 | 6 => format!("csma,yard-{},t{a}", b % 3),
            7 => format!("csma,,t{a} t{b}"),
            8 => format!("duty,,t{a} t{b}"),
            _ => format!("lossy,,t{a} t{b}"),
        };
        rows += &format!("{start},{},{row},\n", start + length);
    }
    rows
}

#[test]
fn neither_threads_nor_windows_change_what_anyone_hears() {
    let rows = hubbub(400);
    let record = |threads, window_us| {
        run(&rows, "", "issuer t0..t29", 2_700, &Options { threads, window_us, ..Options::default() })
    };
    let whole = record(1, 10 * SECOND_US);
    assert!(whole.len() > 20_000);
    for (threads, window_us) in [(1, 50_000), (4, 50_000), (7, 333_333), (3, 1_700)] {
        assert!(record(threads, window_us) == whole, "{threads} threads, windows of {window_us} us");
    }
}
