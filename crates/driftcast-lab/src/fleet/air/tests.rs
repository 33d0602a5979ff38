//! Several views of one channel, joined by a network with a fixed lag.

use std::collections::BTreeMap;

use super::*;
use crate::fleet::tests::scenario;

const FRAMES_PER_SECOND: u64 = 1000;

enum Step {
    Ask(Radio, u64),
    Arrive(HostId, RemoteFrame),
}

/// Twelve trucks share a channel over three hosts for 2 s, and `senders` always have a frame.
/// Returns how many frames each sent, and the ends of the frames that t11 heard.
fn saturate(senders: &[u32], lag_us: u64) -> (Vec<u64>, Vec<u64>) {
    let scenario = scenario(12, "", "0,2,v2v,yard,t0..t11,\n");
    let (schedule, placement) = (Schedule::load(&scenario).unwrap(), Placement::new(&scenario, 3).unwrap());
    let mut views: Vec<_> = (0..3).map(|me| Air::new(&scenario.links, &schedule, placement.clone(), me)).collect();
    let radios: Vec<_> = senders.iter().map(|truck| Radio { device: DeviceId(truck + 1), port: 0 }).collect();
    let mut order = 0..;
    let mut steps: BTreeMap<_, _> = radios.iter().map(|&r| ((0, order.next()), Step::Ask(r, 0))).collect();
    let (mut counts, mut heard) = (vec![0; senders.len()], Vec::new());
    while let Some(((now_us, _), step)) = steps.pop_first().filter(|((at_us, _), _)| *at_us < 2 * SECOND_US) {
        let booking = match step {
            Step::Arrive(host, frame) => views[usize::from(host)].arrive(now_us, &frame).unwrap(),
            Step::Ask(radio, since_us) => {
                let host = placement.host(radio.device);
                let at_us = views[usize::from(host)].ask(now_us, radio, since_us);
                if at_us > now_us {
                    steps.insert((at_us, order.next()), Step::Ask(radio, since_us));
                    continue;
                }
                let sent = views[usize::from(host)].send(now_us, radio, 0, 940);
                counts[radios.iter().position(|&other| other == radio).unwrap()] += 1;
                for (to, channel) in sent.remote {
                    let (sender, channels, waiting) = (radio.device, vec![channel], sent.waiting);
                    let frame = RemoteFrame { host, sender, channels, start_us: now_us, waiting, bytes: vec![0; 940] };
                    steps.insert((now_us + lag_us, order.next()), Step::Arrive(to, frame));
                }
                steps.insert((sent.booking.end_us, order.next()), Step::Ask(radio, sent.booking.end_us));
                sent.booking
            }
        };
        let by_last = booking.hearers.iter().filter(|(radio, _)| radio.device == DeviceId(12));
        heard.extend(by_last.map(|(_, passage)| passage.end_us));
    }
    (counts, heard)
}

#[test]
fn a_channel_that_spans_hosts_carries_its_rate_and_no_more() {
    for senders in [&[0][..], &[0, 4], &[0, 1, 2, 3, 4], &[0, 1, 2, 3, 4, 5, 8, 9, 10]] {
        for lag_us in [0, 300, 5000] {
            let (counts, heard) = saturate(senders, lag_us);
            let (sent, most) = (counts.iter().sum::<u64>(), 2 * FRAMES_PER_SECOND);
            assert!(sent.abs_diff(most) * 50 < most, "{sent} frames from {senders:?} at a lag of {lag_us} us");
            assert!(heard.len() as u64 * 100 > most * 98, "{} heard from {senders:?} at {lag_us} us", heard.len());
            assert!(heard.windows(2).all(|ends| ends[1] - ends[0] >= SECOND_US / FRAMES_PER_SECOND));
        }
    }
}

#[test]
fn a_sender_that_is_alone_on_its_host_gets_no_more_turns_than_the_others() {
    for senders in [&[0, 1, 2, 3][..], &[0, 1, 2, 3, 4], &[0, 1, 2, 3, 4, 5, 8]] {
        let (counts, _) = saturate(senders, 300);
        let (least, most) = (counts.iter().min().unwrap(), counts.iter().max().unwrap());
        assert!(most * 100 <= least * 125, "turns of {senders:?}: {counts:?}");
    }
}

#[test]
fn a_frame_reaches_only_those_who_are_there_from_its_start_to_its_end() {
    let rows = "0,2,v2v,a,t0 t1,\n0,2,v2v,b,t0 t1,\n0,1.0005,v2v,a,t2,\n1.0001,2,v2v,a,t3,\n0,2,v2v,c,t4 t5,\n";
    let scenario = scenario(6, "", rows);
    let mut air =
        Air::new(&scenario.links, &Schedule::load(&scenario).unwrap(), Placement::new(&scenario, 1).unwrap(), 0);
    let sent = air.send(SECOND_US, Radio { device: DeviceId(1), port: 0 }, 0, 940);
    let hearers: Vec<_> = sent.booking.hearers.iter().map(|(radio, _)| scenario.roster.name(radio.device)).collect();
    assert_eq!(hearers, ["t1"]);
}
