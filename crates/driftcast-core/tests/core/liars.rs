//! Requests are unsigned. False ones may delay a neighbour, but only by so much.

use driftcast_core::node::LinkConfig;
use driftcast_core::wire::{Priority, Request};

use crate::rig::*;

fn want_all(published: &Published) -> Request {
    let spec = published.payloads[0].0;
    insistent_request(&spec, 1000, false)
}

fn frame(want: Request) -> Vec<u8> {
    let mut frame = Vec::new();
    want.write(&mut frame);
    frame
}

/// The seconds that the second device takes to fetch from the first, while only `victim` hears `lie` all the time.
fn fetch_under(lie: &[u8], victim: usize, mut devices: [&mut Device; 2], published: &Published) -> f64 {
    let mut seconds = 0.0;
    while !devices[1].has(published) && seconds < 30.0 {
        devices[victim].hear(lie);
        seconds += meet(&mut devices, 0.0, 0.001, |_| false);
    }
    seconds
}

#[test]
fn a_false_want_for_less_cannot_cancel_a_request() {
    let mut signer = Signer::new(1400, 4);
    let published = signer.whole("policy", &noise(1, 300_000), false);
    let mut holder = Device::new(&signer, 1, radio(1400)).holding(&published);
    let mut device = Device::new(&signer, 2, radio(1400));
    let lie = frame(Request { needs: vec![0], ..want_all(&published) });
    let seconds = fetch_under(&lie, 0, [&mut holder, &mut device], &published);
    assert!(seconds < 2.0, "{seconds} s for what takes 0.8 s of airtime");
}

#[test]
fn a_device_asks_for_itself_although_a_false_crowd_seems_to_have_asked() {
    let mut signer = Signer::new(1400, 4);
    let published = signer.whole("policy", &noise(1, 5_000), true);
    let needy = |seed| {
        let mut device = Device::new(&signer, seed, radio(1400));
        device.hear_statement(published.release.statement());
        device
    };
    // A crowd makes regular beacons rare, and those would otherwise carry the want.
    let crowd: Vec<_> = (100..200).map(|seed| needy(seed).speak().unwrap()).collect();
    let lie = frame(Request { priority: Priority::Urgent, ..want_all(&published) });
    let wait = |seed| {
        let mut device = needy(seed);
        crowd.iter().for_each(|beacon| device.hear(beacon));
        for _ in 0..1000 {
            device.hear(&lie);
            meet(&mut [&mut device], 0.0, 0.001, |_| false);
        }
        let mut holder = Device::new(&signer, 99, radio(1400)).holding(&published);
        fetch_under(&lie, 1, [&mut holder, &mut device], &published)
    };
    let mean_s = (0..20).map(wait).sum::<f64>() / 20.0;
    assert!(mean_s < 3.0, "{mean_s} s");
}

#[test]
fn a_greedy_neighbour_cannot_claim_urgency_for_an_ordinary_class() {
    let mut signer = Signer::new(1400, 4);
    let maps = signer.whole("maps", &noise(1, 2_000_000), false);
    let policy = signer.whole("policy", &noise(2, 300_000), false);
    let mut holder = Device::new(&signer, 1, radio(1400)).holding(&maps).holding(&policy);
    let mut device = Device::new(&signer, 2, radio(1400));
    let lie = frame(Request { priority: Priority::Urgent, ..want_all(&maps) });
    let seconds = fetch_under(&lie, 0, [&mut holder, &mut device], &policy);
    assert!(seconds < 2.5, "{seconds} s for what takes 1.6 s at half of the airtime");
}

#[test]
fn one_repeated_symbol_cannot_keep_a_holder_from_an_asker_who_calls_seldom() {
    let mut signer = Signer::new(1400, 4);
    let published = signer.whole("policy", &noise(1, 5_000), true);
    let (call, echo) =
        (frame(Request { senders: Vec::new(), ..want_all(&published) }), first_answer(&signer, &published));
    for seed in 0..20 {
        let mut holder = Device::new(&signer, seed, radio(1400)).holding(&published);
        holder.hear(&echo);
        let is_answered = (0..4).any(|_| {
            holder.hear(&call);
            holder.hear(&echo);
            meet(&mut [&mut holder], 0.0, 0.6, |_| false);
            holder.node.counters().sent_symbol_bytes > 0
        });
        assert!(is_answered, "seed {seed}");
    }
}

#[test]
fn a_small_payload_that_is_always_asked_for_does_not_go_first_for_ever_on_a_jammed_radio() {
    let (mut signer, link) = (Signer::new(1400, 4), LinkConfig { rate_bps: 4000, ..radio(1400) });
    let [small, policy] = [200, 12_000].map(|len| signer.whole(&format!("class-{len}"), &noise(1, len), false));
    let mut holder = Device::new(&signer, 1, link).holding(&small).holding(&policy);
    let mut device = Device::new(&signer, 2, link);
    device.hear_statement(policy.release.statement());
    // For ten minutes, the holder gets the air once in 20 s.
    for _ in 0..30 {
        [&small, &policy].into_iter().for_each(|published| holder.hear(&frame(want_all(published))));
        holder.pass(20 * SECOND);
        holder.speak().into_iter().for_each(|frame| device.hear(&frame));
    }
    assert!(device.has(&policy));
}

#[test]
fn small_urgent_payloads_that_are_always_asked_for_leave_turns_to_an_ordinary_one_on_a_jammed_radio() {
    let (mut signer, link) = (Signer::new(1400, 4), LinkConfig { rate_bps: 4000, ..radio(1400) });
    let urgent = [1, 2].map(|seed| signer.whole(&format!("class-{seed}"), &noise(seed, 200), true));
    let policy = signer.whole("policy", &noise(3, 8_000), false);
    let mut holder = urgent.iter().fold(Device::new(&signer, 1, link).holding(&policy), Device::holding);
    let mut device = Device::new(&signer, 2, link);
    device.hear_statement(policy.release.statement());
    // For ten minutes, the holder gets the air once in 20 s.
    for _ in 0..30 {
        urgent.iter().for_each(|it| holder.hear(&frame(insistent_request(&it.payloads[0].0, 4, true))));
        holder.hear(&frame(insistent_request(&policy.payloads[0].0, 1000, false)));
        holder.pass(20 * SECOND);
        holder.speak().into_iter().for_each(|frame| device.hear(&frame));
    }
    assert!(device.has(&policy));
}

#[test]
#[should_panic = "an open bug"]
fn a_liar_that_asks_for_many_large_bundles_holds_none_back_for_ten_minutes() {
    let (mut signer, link) = (Signer::new(1400, 4), LinkConfig { rate_bps: 250_000, ..radio(1400) });
    let publish = |seed| signer.whole(&format!("class-{seed}"), &noise(seed, 700_000), false);
    let published = Vec::from_iter((0..20).map(publish));
    let mut holder = published.iter().fold(Device::new(&signer, 1, link), Device::holding);
    let mut device = published[1..].iter().fold(Device::new(&signer, 2, link), Device::holding);
    for _ in 0..1200 {
        published[1..].iter().for_each(|other| holder.hear(&frame(want_all(other))));
        meet(&mut [&mut holder, &mut device], 0.0, 0.5, |_| false);
    }
    assert!(device.has(&published[0]), "an open bug");
}

/// The first frame of symbols that another holder sends.
fn first_answer(signer: &Signer, published: &Published) -> Vec<u8> {
    let mut holder = Device::new(signer, 99, radio(1400)).holding(published);
    holder.hear(&frame(want_all(published)));
    let frames = (0..1000).filter_map(|_| {
        holder.pass(1000);
        holder.speak()
    });
    frames.into_iter().find(|frame| frame.len() > 1000).unwrap()
}
