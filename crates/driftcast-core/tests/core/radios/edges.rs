//! Revocations where a holder has few chances to speak: at the edge of a yard, and on a slow radio.

use driftcast_core::wire::{self, Part};

use super::{air, holding, on_each_seed};
use crate::rig::*;

/// A list, and a revocation that adds about 400 bytes to it.
fn lists(signer: &mut Signer) -> [Published; 2] {
    [signer.whole("revocations", &noise(0, 30_000), false), signer.step("revocations", &noise(0, 30_390), true)]
}

/// What a device sends in so many milliseconds, if each frame takes four.
fn frames(device: &mut Device, millis: u64) -> Vec<Vec<u8>> {
    let next = |_| {
        device.pass(4000);
        device.speak()
    };
    (0..millis / 4).filter_map(next).collect()
}

fn has_head(frame: &[u8]) -> bool {
    wire::parts(frame).any(|part| matches!(part, Part::Head(_)))
}

#[test]
fn a_busy_holder_brings_a_revocation_to_a_truck_that_it_never_hears() {
    let mut signer = Signer::new(1400, 4);
    let (maps, [old, new]) = (signer.whole("maps", &noise(1, 1_000_000), false), lists(&mut signer));
    let mut request = Vec::new();
    insistent_request(&maps.release.checkpoint.payload, 500, false).write(&mut request);
    on_each_seed(|seed| {
        let mut holder = holding(&signer, seed, radio(1400), [&maps, &new]);
        let mut truck = holding(&signer, seed + 1, radio(1400), [&maps, &old]);
        for _ in 0..4 {
            holder.hear(&request);
            frames(&mut holder, 500).iter().for_each(|frame| truck.hear(frame));
        }
        assert!(truck.has(&new));
    });
}

#[test]
fn one_frame_of_an_answer_brings_the_whole_revocation() {
    let mut signer = Signer::new(1400, 4);
    let [old, new] = lists(&mut signer);
    let (mut holder, mut truck) = (holding(&signer, 1, radio(1400), [&new]), holding(&signer, 2, radio(1400), [&old]));
    holder.hear(&frames(&mut truck, 500)[0]);
    truck.hear(frames(&mut holder, 500).iter().find(|frame| has_head(frame)).unwrap());
    assert!(truck.has(&new));
}

#[test]
fn a_capsule_does_not_stand_for_the_answer_to_a_neighbour_that_may_not_open_it() {
    let mut signer = Signer::new(1400, 4);
    let [old, new] = lists(&mut signer);
    let advert = |held| frames(&mut holding(&signer, 2, radio(1400), [held]), 500).remove(0);
    let (mut holder, current) = (holding(&signer, 1, radio(1400), [&new]), advert(&new));
    // Answers are suppressed only on a link that is not quiet.
    (0..30).for_each(|_| holder.hear(&current));
    holder.hear(&advert(&old));
    holder.hear(&holder.node.capsule_frame(&new.release, 1400).unwrap());
    assert!(frames(&mut holder, 1500).iter().any(|frame| has_head(frame)));
}

#[test]
fn the_source_on_a_slow_radio_drops_a_revocation_for_the_next_and_serves_that_at_once() {
    let (mut signer, link) = (Signer::new(200, 4), air::link(19_200, 200));
    let [old, first] = lists(&mut signer);
    let second = signer.step("revocations", &noise(0, 31_000), true);
    let (mut source, mut request) = (holding(&signer, 1, link, [&old]), Vec::new());
    let advert = frames(&mut holding(&signer, 2, radio(200), [&old]), 500).remove(0);
    source.hear(&advert);
    source = source.holding(&first);
    frames(&mut source, 1000);
    source = source.holding(&second);
    let pushed = frames(&mut source, 3000);
    let has_pushed = |published: &Published| {
        let own = &published.release.statement().pieces()[0];
        pushed.iter().flat_map(|frame| wire::parts(frame)).any(|part| matches!(part, Part::Head(head) if own == head))
    };
    assert_eq!([&first, &second].map(has_pushed), [false, true]);

    // A few more answers use up its share for them.
    let is_answered = |tick: &u32| {
        if tick.is_multiple_of(25) {
            source.hear(&advert);
        }
        frames(&mut source, 20).iter().any(|frame| has_head(frame))
    };
    assert!((0..1000).filter(is_answered).nth(4).is_some());
    insistent_request(&second.release.segments[0], 10, true).write(&mut request);
    source.hear(&request);
    assert!(frames(&mut source, 100).iter().any(|frame| wire::starts_with_symbols(frame)));
}

#[test]
fn a_device_on_the_mains_ends_each_lull_among_many_that_have_fallen_asleep() {
    let (mut signer, link) = (Signer::new(200, 4), air::link(50_000, 200));
    let [list, _] = lists(&mut signer);
    let adverts = Vec::from_iter((2..42).map(|seed| frames(&mut holding(&signer, seed, link, [&list]), 500).remove(0)));
    for is_on_battery in [false, true] {
        let mut gate = holding(&signer, 1, link, [&list]);
        if is_on_battery {
            gate.node.run_on_battery(gate.now);
        }
        let is_silent_after = |advert: &&Vec<u8>| {
            gate.hear(advert);
            frames(&mut gate, 2000).is_empty()
        };
        let lulls = adverts.iter().filter(is_silent_after).count();
        assert!(if is_on_battery { lulls > 10 } else { lulls == 0 }, "{lulls} lulls");
    }
}

#[test]
fn the_source_offers_an_ordinary_patch_at_once_although_chatter_fills_a_slow_radio() {
    let (mut signer, link) = (Signer::new(200, 4), air::link(19_200, 200));
    let (rules, mut request) = (signer.whole("rules", &noise(1, 1000), false), Vec::new());
    let advert = frames(&mut holding(&signer, 2, link, [&rules]), 500).remove(0);
    let mut source = holding(&signer, 1, link, [&rules]);
    (0..200).for_each(|_| source.hear(&advert));
    insistent_request(&rules.release.checkpoint.payload, 10, false).write(&mut request);
    source.hear(&request);
    assert!(frames(&mut source, 100).iter().any(|frame| wire::starts_with_symbols(frame)));
}
