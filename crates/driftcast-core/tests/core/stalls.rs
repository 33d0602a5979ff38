//! Stalls that the explorer found, each cut down to the one rule that ends it.

use driftcast_core::node::{LinkConfig, LinkKind};
use driftcast_core::wire::{self, Part, Priority};

use crate::rig::*;

fn slow_radio() -> LinkConfig {
    LinkConfig { rate_bps: 4_000, ..radio(1400) }
}

fn want(published: &Published, symbols: u16, urgent: bool) -> Vec<u8> {
    let (spec, mut frame) = (published.payloads[0].0, Vec::new());
    insistent_request(&spec, symbols, urgent).write(&mut frame);
    frame
}

/// The adverts of 200 devices that know of this release, as one liar could send them.
fn false_crowd(signer: &Signer, published: &Published) -> Vec<Vec<u8>> {
    (100..300).map(|seed| Device::new(signer, seed, slow_radio()).holding(published).speak().unwrap()).collect()
}

/// What the device sends in this time, if nobody answers.
fn monologue(device: &mut Device, seconds: u64) -> Vec<Vec<u8>> {
    let turn = |_| {
        device.pass(SECOND / 100);
        device.speak()
    };
    (0..seconds * 100).filter_map(turn).collect()
}

#[test]
fn endless_urgent_wants_for_a_small_payload_do_not_starve_an_ordinary_one() {
    let mut signer = Signer::new(1400, 4);
    let (small, ordinary) =
        (signer.whole("small", &noise(1, 500), true), signer.whole("maps", &noise(2, 30_000), false));
    let mut holder = Device::new(&signer, 1, slow_radio()).holding(&small).holding(&ordinary);
    let mut device = Device::new(&signer, 2, slow_radio()).holding(&small);
    let mut seconds = 0.0;
    while !device.has(&ordinary) && seconds < 2_000.0 {
        holder.hear(&want(&small, 1000, true));
        seconds += meet(&mut [&mut holder, &mut device], 0.0, 1.0, |_| false);
    }
    assert!(seconds < 400.0, "{seconds} s for what takes 70 s of airtime");
}

#[test]
fn a_false_crowd_cannot_silence_a_device_on_a_slow_link() {
    let mut signer = Signer::new(1400, 4);
    let published = signer.whole("policy", b"policy", false);
    let (crowd, mut device) =
        (false_crowd(&signer, &published), Device::new(&signer, 1, slow_radio()).holding(&published));
    for contact in 0..6 {
        let mut adverts = 0;
        for _minute in 0..10 {
            crowd.iter().for_each(|advert| device.hear(advert));
            adverts += monologue(&mut device, 60).len();
        }
        assert!(adverts >= 2, "{adverts} adverts in the ten minutes of contact {contact}");
    }
}

#[test]
fn a_wiped_device_that_has_the_payload_asks_for_the_heartbeat_that_vouches_for_it() {
    let mut signer = Signer::new(1400, 4);
    let published = signer.whole("policy", b"policy", false);
    let (crowd, heartbeat) = (false_crowd(&signer, &published), signer.heartbeat(START_MS + 1000));
    for seed in 1..10 {
        let mut device = Device::new(&signer, seed, slow_radio());
        device.is_enrolled = false;
        device.restart();
        device = device.holding(&published);
        // Its regular advert, which would draw the heartbeat too, is now minutes away.
        crowd.iter().for_each(|advert| device.hear(advert));
        monologue(&mut device, 10);
        assert!(!device.has(&published));

        let mut holder = Device::new(&signer, 99, slow_radio()).holding(&published);
        holder.hear_statement(&heartbeat);
        fetch(&mut holder, &mut device, &published, 0.0, 60.0);
    }
}

#[test]
fn the_first_symbol_after_a_pause_can_be_checked_by_a_device_that_lost_all_before_it() {
    let mut signer = Signer::new(400, 4);
    let published = signer.whole("policy", &noise(1, 20_000), false);
    let link = LinkConfig { mtu: 400, ..slow_radio() };
    for lost_symbols in 8..24 {
        let mut holder = Device::new(&signer, 1, link).holding(&published);
        holder.hear(&want(&published, lost_symbols, false));
        monologue(&mut holder, 30);

        let mut device = Device::new(&signer, 2, link);
        device.hear_statement(published.release.statement());
        holder.hear(&want(&published, 2, false));
        monologue(&mut holder, 30).iter().for_each(|frame| device.hear(frame));
        assert!(device.node.counters().symbols_accepted >= 2, "after {lost_symbols} lost symbols");
    }
}

#[test]
fn a_wiped_relay_that_cannot_activate_still_carries_the_patch_for_its_neighbour() {
    let mut signer = Signer::new(1400, 4);
    // The relay would fetch the checkpoint, and its neighbour the step.
    let old = signer.whole("policy", &noise(1, 5_000), false);
    let new = signer.step_and_checkpoint("policy", &noise(1, 5_100));
    let mut holder = Device::new(&signer, 1, radio(1400)).holding(&old).holding(&new);
    let mut relay = Device::new(&signer, 2, radio(1400));
    (relay.is_enrolled, relay.now.wall_ms) = (false, 0);
    relay.restart();
    meet(&mut [&mut holder, &mut relay], 0.0, 5.0, |_| false);
    assert!(!relay.has(&new));
    fetch(&mut relay, &mut Device::new(&signer, 3, radio(1400)).holding(&old), &new, 0.0, 5.0);
}

#[test]
fn a_liar_that_asks_for_a_statement_and_sends_it_cannot_keep_the_holder_silent() {
    for (seed, urgent, most_s) in [(1, true, 9), (2, false, 33), (3, false, 33)] {
        let mut signer = Signer::new(1400, 4);
        let published = signer.whole("list", &noise(1, 500), urgent);
        let request = Device::new(&signer, 9, radio(1400)).speak().unwrap();
        let mut holder = Device::new(&signer, seed, radio(1400)).holding(&published);
        let head = &published.release.statement().pieces()[0];
        let mut answered_at = vec![0];
        for tenth in 0..3000 {
            holder.hear(&request);
            holder.hear_statement(published.release.statement());
            holder.pass(SECOND / 10);
            while let Some(frame) = holder.speak() {
                answered_at.extend(frame.windows(head.len()).any(|bytes| bytes == head).then_some(tenth));
            }
        }
        answered_at.push(3000);
        let longest = answered_at.windows(2).map(|pair| pair[1] - pair[0]).max().unwrap();
        assert!(longest <= most_s * 10 + 40, "silent for {longest} tenths of a second");
    }
}

/// Returns the frame unless a burst of loss has yet to end.
fn unless_lost(frame: Option<Vec<u8>>, burst: &mut u32) -> Option<Vec<u8>> {
    frame.filter(|_| std::mem::replace(burst, burst.saturating_sub(1)) == 0)
}

#[test]
fn a_slow_wire_outlasts_a_burst_of_loss_in_each_direction() {
    let mut signer = Signer::new(1400, 4);
    let published = signer.whole("policy", &noise(1, 500), false);
    let wire = LinkConfig { kind: LinkKind::Wire, ..slow_radio() };
    let (mut holder, mut device) = (Device::new(&signer, 1, wire).holding(&published), Device::new(&signer, 2, wire));
    device.hear_statement(published.release.statement());
    let (mut lost_wants, mut lost_answers) = (15, 25);
    for _tenth in 0..6000 {
        unless_lost(device.speak(), &mut lost_wants).inspect(|frame| holder.hear(frame));
        // The second burst starts as the first ends.
        let frame = holder.speak().filter(|_| lost_wants == 0);
        unless_lost(frame, &mut lost_answers).inspect(|frame| device.hear(frame));
        holder.pass(SECOND / 10);
        device.pass(SECOND / 10);
    }
    assert!(device.has(&published), "{lost_answers} frames of the burst are left");
}

#[test]
fn a_device_with_two_neighbours_on_a_slow_radio_asks_often_enough_for_a_burst_of_loss() {
    let mut signer = Signer::new(1400, 4);
    let published = signer.whole("policy", &noise(1, 500), false);
    let mut device = Device::new(&signer, 2, slow_radio());
    let adverts = &false_crowd(&signer, &published)[..2];
    adverts.iter().for_each(|advert| device.hear(advert));
    device.hear_statement(published.release.statement());
    let mut wants = 0;
    for _minute in 0..10 {
        adverts.iter().for_each(|advert| device.hear(advert));
        wants += monologue(&mut device, 60).len();
    }
    assert!((35..70).contains(&wants), "{wants} wants in ten minutes");
}

#[test]
fn a_slow_wire_stops_hurrying_a_peer_that_has_nothing() {
    let mut signer = Signer::new(1400, 4);
    let published = signer.whole("policy", &noise(1, 500), false);
    let mut device = Device::new(&signer, 2, LinkConfig { kind: LinkKind::Wire, ..slow_radio() });
    device.hear_statement(published.release.statement());
    monologue(&mut device, 600);
    let beacons = monologue(&mut device, 600).len();
    assert!(beacons <= 18, "{beacons} beacons in 18 intervals");
}

/// An old release, and a new one to which both a short step and a checkpoint of 20 KB lead.
fn two_routes(signer: &mut Signer) -> (Published, Published) {
    (signer.whole("policy", &noise(1, 20_000), false), signer.step_and_checkpoint("policy", &noise(1, 20_100)))
}

#[test]
fn a_device_takes_the_checkpoint_from_a_neighbour_that_lacks_the_patch() {
    let wire = |link| LinkConfig { kind: LinkKind::Wire, ..link };
    for (link, seconds) in
        [(radio(1400), 3.0), (wire(radio(1400)), 10.0), (slow_radio(), 300.0), (wire(slow_radio()), 300.0)]
    {
        let mut signer = Signer::new(1400, 4);
        let (old, mut new) = two_routes(&mut signer);
        new.payloads.truncate(1);
        for seed in 2..12 {
            let mut holder = Device::new(&signer, 1, link).holding(&new);
            assert!(holder.has(&new));
            let mut device = Device::new(&signer, seed, link).holding(&old);
            device.pass(seed);
            fetch(&mut holder, &mut device, &new, 0.2, seconds);
        }
    }
}

#[test]
fn a_device_does_not_ask_for_the_checkpoint_while_its_patch_is_to_be_had() {
    let mut signer = Signer::new(1400, 4);
    let (old, new) = two_routes(&mut signer);
    let mut holder = Device::new(&signer, 1, radio(1400)).holding(&old).holding(&new);
    let mut device = Device::new(&signer, 2, radio(1400)).holding(&old);
    device.hear_statement(new.release.statement());
    // Wants that nobody could hear do not count as fruitless.
    monologue(&mut device, 60);
    fetch(&mut holder, &mut device, &new, 0.0, 1.0);
    meet(&mut [&mut holder, &mut device], 0.0, 1.0, |_| false);
    assert!(holder.node.counters().sent_symbol_bytes < 2_000, "{:?}", holder.node.counters());
}

#[test]
fn a_checkpoint_overtakes_a_long_replay() {
    let mut signer = Signer::new(1400, 4);
    let old = signer.whole("policy", &noise(1, 1_000_000), false);
    let new = signer.many_steps("policy", &noise(1, 1_000_010), 500);
    let fast = driftcast_core::node::LinkConfig { rate_bps: 100_000_000, ..radio(1400) };
    let (mut holder, mut truck) =
        (Device::new(&signer, 1, fast).holding(&new), Device::new(&signer, 2, fast).holding(&old));
    truck.hear_statement(new.release.statement());
    let mut parcel = new.parcel();
    parcel.payloads.remove(0);
    truck.node.import(truck.now, parcel);
    // The whole replay is eight jobs, and the neighbour is heard for a second while each runs.
    let mut assembles = 0;
    while let Some(job) = truck.node.poll_job() {
        if job.kind() == driftcast_core::node::JobKind::Assemble {
            assembles += 1;
            meet(&mut [&mut holder, &mut truck], 0.0, 1.0, |_| false);
        }
        truck.node.finish(truck.now, job.run(&truck.disk));
    }
    assert!(truck.has(&new) && assembles <= 3, "{assembles} jobs");
    assert!(truck.node.counters().symbols_accepted > 700, "the checkpoint was not fetched");
}

#[test]
fn a_checkpoint_that_cannot_be_reproduced_is_counted_reported_and_fetched() {
    let mut signer = Signer::new(1400, 4);
    let old = signer.whole("policy", &b"deny\n".repeat(4000), false);
    let new = signer.step_and_stored_checkpoint("policy", &b"deny\n".repeat(4001));
    let mut holder = Device::new(&signer, 1, radio(1400)).holding(&new);
    let mut truck = Device::new(&signer, 2, radio(1400)).holding(&old);
    meet(&mut [&mut holder, &mut truck], 0.0, 3.0, |_| false);
    assert_eq!(truck.node.counters().unmade_checkpoints, 1);
    let mut events = std::iter::from_fn(|| truck.node.poll_event());
    assert!(events.any(|event| matches!(event, driftcast_core::node::Event::Trouble { message } if message.contains("checkpoint of policy"))));
    fetch(&mut truck, &mut Device::new(&signer, 3, radio(1400)), &new, 0.0, 3.0);
}

#[test]
fn a_gate_that_gets_what_it_needed_from_elsewhere_serves_its_crowd_at_once() {
    let mut signer = Signer::new(1400, 4);
    let published = signer.whole("policy", &noise(1, 20_000), false);
    let mut gate = Device::new(&signer, 1, radio(1400));
    false_crowd(&signer, &published)[..20].iter().for_each(|advert| gate.hear(advert));
    gate.hear_statement(published.release.statement());
    gate.speak();
    gate = gate.holding(&published);
    gate.hear(&want(&published, 10, false));
    monologue(&mut gate, 1);
    assert!(gate.node.counters().sent_symbol_bytes > 0);
}

#[test]
fn a_device_calls_for_another_sender_of_an_urgent_payload_while_an_ordinary_one_is_coming() {
    let mut signer = Signer::new(1400, 4);
    let (urgent, maps) =
        (signer.whole("list", &noise(1, 50_000), true), signer.whole("maps", &noise(2, 200_000), false));
    let labelled = |label, symbols: &[u8]| {
        let mut frame = Vec::new();
        wire::write_label(&mut frame, label);
        [&frame, symbols].concat()
    };
    let mut device = Device::new(&signer, 1, radio(1400));
    [&urgent, &maps].iter().for_each(|published| device.hear_statement(published.release.statement()));
    // The sender of the urgent payload leaves after one frame.
    device.hear(&labelled(1, &urgent.frames(0..1)[0]));
    let mut has_called = false;
    for symbols in maps.frames(0..30) {
        device.hear(&labelled(2, &symbols));
        device.pass(4000);
        let is_call =
            |part: Part<'_>| matches!(part, Part::Request(it) if it.priority == Priority::Urgent && it.is_open);
        has_called |= device.speak().is_some_and(|frame| wire::parts(&frame).any(is_call));
    }
    assert!(has_called && device.node.counters().symbols_accepted == 31);
}
