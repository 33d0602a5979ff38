use driftcast_core::node::{LinkConfig, LinkKind};
use driftcast_core::payload::rank::Rows;
use driftcast_core::wire;

use crate::rig::*;

#[test]
fn junk_costs_no_signature_check_and_no_write() {
    let mut signer = Signer::new(1400, 18);
    let (old, new) = (signer.whole("policy", b"old", false), signer.whole("policy", &noise(1, 300_000), false));
    let mut device = Device::new(&signer, 1, radio(1400)).holding(&old);
    device.hear_statement(new.release.statement());
    let (checks, changes) = (device.node.counters().signature_checks, device.files().changes);
    let mut wrong_symbols = new.frames(0..2000);
    wrong_symbols.iter_mut().for_each(|frame| *frame.last_mut().unwrap() ^= 1);
    let random = (0..20_000).map(|seed| noise(seed, 1 + seed as usize % 1400));
    for frame in random.chain(wrong_symbols).chain(forgeries(&signer, &new, 2000, 0)) {
        device.hear(&frame);
        device.hear_statement(old.release.statement());
        device.pass(77);
    }
    let counters = device.node.counters();
    assert_eq!((counters.signature_checks, device.files().changes, counters.symbols_accepted), (checks, changes, 0));
    assert_eq!((counters.refused.forged_symbols, counters.refused.bad_stamp), (2000, 2000));
}

#[test]
fn a_stock_of_stamped_forgeries_stays_within_the_cap_and_does_not_stop_a_release() {
    let mut signer = Signer::new(1400, 2);
    let published = signer.whole("policy", &noise(1, 50_000), true);
    let mut holder = Device::new(&signer, 1, radio(1400)).holding(&published);
    let mut device = Device::new(&signer, 2, radio(1400));
    // 13,000 a second, twice through the stock.
    let stock = forgeries(&signer, &published, 100_000, 2);
    for burst in stock.chunks(13).chain(stock.chunks(13)) {
        burst.iter().for_each(|frame| device.hear(frame));
        meet(&mut [&mut holder, &mut device], 0.0, 0.001, |_| false);
    }
    assert!(device.has(&published));
    assert!(device.node.counters().signature_checks <= 34 + 250 * device.now.uptime.0 / SECOND + 250);
}

#[test]
fn no_stock_of_stamped_forgeries_outranks_a_release_that_keeps_coming() {
    let mut signer = Signer::new(1400, 2);
    let published = signer.whole("policy", b"DENY 17", true);
    for count in [2_000, 20_000, 100_000] {
        let stock = forgeries(&signer, &published, count, 2);
        let (mut device, mut flood) = (Device::new(&signer, count, radio(1400)), stock.iter().cycle());
        // 13,000 a second. After 20 s the release comes too, every 2 s as on a slow beam.
        let is_learned = (0..300_000).any(|ms| {
            flood.by_ref().take(13).for_each(|frame| device.hear(frame));
            if ms >= 20_000 && ms % 2_000 == 0 {
                device.hear_statement(published.release.statement());
            }
            device.pass(1000);
            device.node.counters().statements_accepted > 0
        });
        assert!(is_learned, "a stock of {count}");
    }
}

#[test]
fn forgeries_that_are_timed_to_a_releases_repeats_do_not_keep_it_from_being_checked() {
    let mut signer = Signer::new(1400, 2);
    let published = signer.whole("policy", b"DENY 17", true);
    let stock = forgeries(&signer, &published, 20_000, 2);
    // Just before each repeat they use up the ration, and just after it some of them come more often than it has.
    for (heads, times) in [(1, 400), (10, 400), (200, 20), (2_000, 2)] {
        let (mut device, mut flood) = (Device::new(&signer, heads, radio(1400)), stock.iter().cycle());
        let is_learned = (0..300).any(|_| {
            flood.by_ref().take(40).for_each(|frame| device.hear(frame));
            device.hear_statement(published.release.statement());
            for frame in flood.by_ref().take(heads as usize) {
                (0..times).for_each(|_| device.hear(frame));
            }
            (0..2_000).for_each(|_| device.pass(1000));
            device.node.counters().statements_accepted > 0
        });
        assert!(is_learned, "{heads} heads, each {times} times");
    }
}

#[test]
fn repeated_symbols_never_stall_a_device() {
    let mut signer = Signer::new(1400, 4);
    let published = signer.whole("policy", &noise(1, 300_000), false);
    let mut device = Device::new(&signer, 2, radio(1400));
    device.hear_statement(published.release.statement());
    let same = published.frames(0..100);
    (0..200).flat_map(|_| &same).for_each(|frame| device.hear(frame));
    assert_eq!(device.node.counters().refused.duplicate_symbols, 19_900);
    fetch(&mut Device::new(&signer, 1, radio(1400)).holding(&published), &mut device, &published, 0.0, 1.0);
}

#[test]
fn a_liar_with_the_best_label_only_delays_a_holder() {
    let mut signer = Signer::new(1400, 4);
    let published = signer.whole("policy", &noise(1, 300_000), false);
    let mut holder = Device::new(&signer, 1, radio(1400)).holding(&published);
    let mut device = Device::new(&signer, 2, radio(1400));
    let mut lie = Vec::new();
    wire::write_label(&mut lie, 0);
    lie.extend(published.frames([0]).remove(0));
    // Only the holder hears it, so the receiver sees nothing but silence.
    while holder.now.uptime.0 < 2 * SECOND {
        holder.hear(&lie);
        meet(&mut [&mut holder, &mut device], 0.0, 0.001, |_| false);
    }
    assert!(device.has(&published));
}

#[test]
fn two_hundred_blind_holders_rarely_repeat_each_other() {
    let mut signer = Signer::new(1400, 4);
    let published = signer.whole("policy", &noise(1, 300_000), false);
    let link = |kind| LinkConfig { kind, ..radio(1400) };
    let (mut duplicates, mut kept) = (0, 0);
    for round in 0..5u64 {
        let mut device = Device::new(&signer, 999, link(LinkKind::ReceiveOnly));
        let holder = |seed: u64| Device::new(&signer, 200 * round + seed, link(LinkKind::SendOnly)).holding(&published);
        let mut holders: Vec<_> = (0..200).map(holder).collect();
        let mut all: Vec<_> = [&mut device].into_iter().chain(&mut holders).collect();
        meet(&mut all, 0.0, 5.0, |devices| devices[0].has(&published));
        assert!(device.has(&published));
        duplicates += device.node.counters().refused.duplicate_symbols;
        kept += device.node.counters().symbols_accepted;
    }
    assert!(duplicates * 20 < kept + duplicates, "{duplicates} duplicates beside {kept}");
}

#[test]
fn dependent_symbols_cost_bounded_work_and_honest_ones_finish_the_job() {
    let mut signer = Signer::new(1400, 4);
    let published = signer.whole("policy", &noise(1, 1_000_000), false);
    let geometry = published.payloads[0].0.geometry();
    let rows = Rows::new(&geometry);
    let avoids_columns = |leaf: &u32| rows.of(geometry.esi(*leaf)).iter().all(|column| *column >= 380);
    let hostile = published.frames(geometry.leaves_of(0).filter(avoids_columns));
    assert!(hostile.len() > 2 * geometry.block_symbols as usize);
    // With no return path, the receiver cannot choose what it is sent.
    let link = |kind| LinkConfig { kind, ..radio(1400) };
    let mut device = Device::new(&signer, 2, link(LinkKind::ReceiveOnly));
    device.hear_statement(published.release.statement());
    hostile.iter().for_each(|frame| device.hear(frame));
    assert!(!device.has(&published));
    let mut holder = Device::new(&signer, 1, link(LinkKind::SendOnly)).holding(&published);
    fetch(&mut holder, &mut device, &published, 0.0, 3.0);
    let counters = device.node.counters();
    assert!(counters.solves <= 4 && counters.symbols_accepted < 2 * u64::from(geometry.block_symbols), "{counters:?}");
}

#[test]
fn replayed_heads_without_their_pieces_neither_block_a_long_statement_nor_buy_checks() {
    let mut signer = Signer::new(200, 4);
    let class = "a-name-that-makes-two-pieces";
    signer.whole(class, b"0", false);
    let mut frames =
        |seed| wire::statement_frames(signer.step(class, &noise(seed, 9), false).release.statement(), 200).unwrap();
    let heads: Vec<_> = (0..40).map(|seed| frames(seed).remove(0)).collect();
    let genuine = frames(40);
    assert_eq!(genuine.len(), 2);
    let mut device = Device::new(&signer, 1, radio(200));
    for frame in &genuine {
        for head in heads.iter().cycle().take(1000) {
            device.hear(head);
            device.pass(5000);
        }
        device.hear(frame);
    }
    assert_eq!(device.node.newest_releases().count(), 1);
    assert!(device.node.counters().signature_checks <= 41);
}

#[test]
fn genuine_anchors_cannot_grow_the_tree_without_bound() {
    use driftcast_core::payload::{Span, Subtree};
    let mut signer = Signer::new(200, 4);
    let published = signer.whole("policy", &noise(1, 700_000), false);
    let mut device = Device::new(&signer, 1, radio(1400));
    device.hear_statement(published.release.statement());
    published.frames(0..300).iter().for_each(|frame| device.hear(frame));
    let (spec, bytes, merkle_cap) = &published.payloads[0];
    let geometry = spec.geometry();
    for index in 0..geometry.subtrees() {
        let share = geometry.bytes_of(geometry.block_of(index * 256));
        let subtree = Subtree::mint(spec, index, &bytes[share.start as usize..share.end as usize]).unwrap();
        for first in (index * 256..).step_by(64).take(4) {
            let mut frame = Vec::new();
            wire::write_nodes(
                &mut frame,
                spec.id,
                &Span::leaves(first..first + 64, geometry.depth()),
                &(&subtree, merkle_cap),
            )
            .unwrap();
            device.hear(&frame);
        }
    }
    assert!(device.node.counters().refused.nodes_evicted + 55_000 > 2 * u64::from(geometry.leaves()));
    // What it had received can still be proved to others.
    let mut neighbour = Device::new(&signer, 2, radio(1400));
    meet(&mut [&mut device, &mut neighbour], 0.0, 2.0, |_| false);
    assert_eq!(neighbour.node.counters().symbols_accepted, 300);
}

#[test]
fn many_holders_that_a_liar_keeps_sending_spread_over_all_blocks() {
    let mut signer = Signer::new(200, 4);
    let published = signer.whole("policy", &noise(1, 700_000), false);
    let spec = published.payloads[0].0;
    let mut devices: Vec<_> = (0..41).map(|seed| Device::new(&signer, seed, radio(1400))).collect();
    let mut truck = devices.remove(0);
    let mut holders: Vec<_> = devices.into_iter().map(|device| device.holding(&published)).collect();
    let mut lie = Vec::new();
    insistent_request(&spec, 1000, false).write(&mut lie);
    for _ in 0..20 {
        holders.iter_mut().for_each(|holder| holder.hear(&lie));
        meet(&mut holders.iter_mut().chain([&mut truck]).collect::<Vec<_>>(), 0.0, 0.25, |_| false);
    }
    assert!(truck.has(&published));
}

#[test]
fn a_repeated_symbol_is_neither_hashed_nor_written_again() {
    let mut signer = Signer::new(1400, 4);
    let published = signer.whole("policy", &noise(1, 300_000), false);
    let mut device = Device::new(&signer, 2, radio(1400));
    device.hear_statement(published.release.statement());
    let mut same = published.frames(0..100);
    same.iter().for_each(|frame| device.hear(frame));
    device.pass(10 * SECOND);
    let changes = device.files().changes;
    same.iter().for_each(|frame| device.hear(frame));
    // Only a hash could tell these from the genuine ones.
    same.iter_mut().for_each(|frame| *frame.last_mut().unwrap() ^= 1);
    same.iter().for_each(|frame| device.hear(frame));
    device.pass(10 * SECOND);
    let refused = &device.node.counters().refused;
    assert_eq!((refused.duplicate_symbols, refused.forged_symbols, device.files().changes), (200, 0, changes));
}

#[test]
fn a_stamped_forgery_is_refused_and_buys_one_check_however_often_it_comes() {
    let mut signer = Signer::new(1400, 4);
    let published = signer.whole("policy", b"x", false);
    let forgery = forgeries(&signer, &published, 1, 4).remove(0);
    let mut device = Device::new(&signer, 1, radio(1400));
    for _ in 0..10 {
        device.hear(&forgery);
        device.pass(SECOND);
    }
    assert_eq!((device.node.newest_releases().count(), device.node.counters().signature_checks), (0, 1));
}

#[test]
fn a_frame_of_forgeries_buys_one_hash_and_one_check_or_entry_in_the_draw() {
    for (needed_bits, forged_bits) in [(18, 0), (4, 4)] {
        let mut signer = Signer::new(1400, needed_bits);
        let published = signer.whole("policy", b"x", false);
        let mut device = Device::new(&signer, 1, radio(1400));
        for heads in forgeries(&signer, &published, 500, forged_bits).chunks(5) {
            (0..2).for_each(|_| device.hear(&heads.concat()));
        }
        let refused = &device.node.counters().refused;
        let hashed = refused.bad_stamp + refused.known_bad + refused.bad_signature + refused.over_check_budget;
        // The head that leads the draw has not been refused yet.
        assert!((199..=200).contains(&hashed) && refused.malformed == 0, "{refused:?}");
    }
}

#[test]
fn a_genuine_release_that_a_device_must_refuse_does_not_hide_the_rest_of_its_frame() {
    let mut signer = Signer::new(1400, 2);
    let mut device = Device::new(&signer, 1, radio(1400));
    for number in 0..64 {
        device.hear_statement(signer.whole(&format!("class-{number}"), b"x", false).release.statement());
        device.pass(SECOND);
    }
    let frame_of = |it: &Published| wire::statement_frames(it.release.statement(), 1400).unwrap().concat();
    let one_too_many = frame_of(&signer.whole("class-64", b"x", false));
    for bundle in [b"y", b"z"] {
        let news = signer.whole("class-0", bundle, false);
        device.hear(&[one_too_many.clone(), frame_of(&news)].concat());
        assert!(device.node.newest_releases().any(|known| *known == news.release));
    }
    assert_eq!(device.node.counters().refused.known_bad, 1);
}

#[test]
fn junk_that_takes_no_airtime_hardly_slows_a_transfer() {
    let mut signer = Signer::new(1400, 18);
    let (old, new) =
        (signer.whole("policy", &noise(2, 50_000), false), signer.whole("policy", &noise(1, 1_000_000), false));
    let mut wrong_symbols = new.frames(0..500);
    wrong_symbols.iter_mut().for_each(|frame| *frame.last_mut().unwrap() ^= 1);
    let old_advert = Device::new(&signer, 3, radio(1400)).holding(&old).speak();
    let old_statement = wire::statement_frames(old.release.statement(), 1400).unwrap();
    let mut junk = [wrong_symbols, forgeries(&signer, &new, 250, 0), old.frames(0..250), old_statement].concat();
    junk.extend(std::iter::repeat_n(old_advert.unwrap(), 10));
    fastrand::Rng::with_seed(1).shuffle(&mut junk);
    let seconds = |frames_per_s: f64| {
        let mut holder = Device::new(&signer, 1, radio(1400)).holding(&new);
        let mut device = Device::new(&signer, 2, radio(1400));
        let (mut seconds, mut junk) = (0.0, junk.iter().cycle());
        while !device.has(&new) && seconds < 30.0 {
            let step_s = meet(&mut [&mut holder, &mut device], 0.0, 0.001, |_| false);
            for frame in junk.by_ref().take((step_s * frames_per_s) as usize) {
                holder.hear(frame);
                device.hear(frame);
            }
            seconds += step_s;
        }
        seconds
    };
    let (calm_s, flooded_s) = (seconds(0.0), seconds(13_000.0));
    assert!(flooded_s < 1.1 * calm_s, "{flooded_s} s against {calm_s} s");
}
