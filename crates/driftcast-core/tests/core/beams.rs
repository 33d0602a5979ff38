//! One-way links: what a listener makes of whatever stretch of the beam it hears.

use driftcast_core::node::{Allowance, LinkConfig, LinkKind, Listeners, Traffic};
use driftcast_core::wire::{self, Part};

use crate::rig::*;

fn beam(kind: LinkKind, mtu: usize) -> LinkConfig {
    LinkConfig { kind, rate_bps: 4000, ..radio(mtu) }
}

pub fn sender(signer: &Signer, published: &Published) -> Device {
    Device::new(signer, 1, beam(LinkKind::SendOnly, signer.mtu)).holding(published)
}

pub fn listener(signer: &Signer) -> Device {
    Device::new(signer, 2, beam(LinkKind::ReceiveOnly, signer.mtu))
}

pub fn frames(sender: &mut Device) -> impl Iterator<Item = Vec<u8>> {
    let speak = || {
        sender.pass(3 * SECOND);
        sender.speak()
    };
    std::iter::repeat_with(speak).take(100_000).flatten()
}

/// A list of 300 KB, and then `count` versions that each add 400 bytes to it.
fn versions(signer: &mut Signer, count: u64) -> Vec<Published> {
    let mut versions = vec![signer.whole("policy", &noise(0, 300_000), false)];
    for seed in 1..=count {
        let bundle = [versions[versions.len() - 1].bundle.clone(), noise(seed, 400)].concat();
        versions.push(signer.step("policy", &bundle, true));
    }
    versions
}

fn has_statement(frame: &[u8]) -> bool {
    wire::parts(frame).any(|part| matches!(part, Part::Head(_)))
}

pub fn is_of(frame: &[u8], published: &Published, payload: usize) -> bool {
    wire::parts(frame)
        .any(|part| matches!(part, Part::Branch { tag, .. } if tag == published.payloads[payload].0.id.tag()))
}

#[test]
fn one_stream_costs_each_lag_only_its_own_steps() {
    let mut signer = Signer::new(256, 4);
    let versions = versions(&mut signer, 16);
    let (newest, symbol_size) = (&versions[16], u64::from(versions[16].payloads[1].0.symbol_size));
    for lag in [1, 4, 16] {
        let mut truck = listener(&signer).holding(&versions[16 - lag]);
        truck.hear_statement(newest.release.statement());
        let mut sender = sender(&signer, newest);
        for frame in frames(&mut sender).filter(|frame| is_of(frame, newest, 1)).take(100) {
            truck.hear(&frame);
        }
        let lacked_bytes = newest.release.position() - versions[16 - lag].release.position();
        assert!(truck.has(newest));
        assert_eq!(truck.node.counters().symbols_accepted, lacked_bytes.div_ceil(symbol_size));
    }
}

#[test]
fn a_listener_that_hears_too_little_of_each_release_catches_up_across_restarts() {
    let mut signer = Signer::new(340, 4);
    let versions = versions(&mut signer, 30);
    let mut truck = listener(&signer).holding(&versions[0]);
    // It starts 20 steps behind, and hears 8 frames of each release, which is about 4 steps' worth.
    let caught_up = versions[20..].iter().position(|published| {
        frames(&mut sender(&signer, published)).take(8).for_each(|frame| truck.hear(&frame));
        truck.pass(10 * SECOND);
        truck.restart();
        truck.has(published)
    });
    assert!(matches!(caught_up, Some(4..=7)), "{caught_up:?}");
    let symbol_keys =
        truck.files().objects.keys().filter(|key| matches!(key, driftcast_core::storage::Key::Journal(_))).count();
    assert_eq!(symbol_keys, 0);
}

#[test]
fn symbols_that_come_before_their_statement_count_once_it_comes() {
    let mut signer = Signer::new(340, 4);
    let versions = versions(&mut signer, 1);
    let mut sender = sender(&signer, &versions[1]);
    sender.node.serve(sender.link, Listeners { are_plain: true, ..Listeners::default() });
    let sent: Vec<_> = frames(&mut sender).filter(|frame| is_of(frame, &versions[1], 1)).take(20).collect();
    let cycle = sent.iter().rposition(|frame| has_statement(frame)).unwrap();
    for junk in [0, 64] {
        let mut truck = listener(&signer).holding(&versions[0]);
        let changes = truck.files().changes;
        sent[cycle - 2..cycle].iter().for_each(|frame| truck.hear(frame));
        for seed in 0..junk {
            let mut forged = sent[cycle - 1].clone();
            forged.splice(forged.len() - 8.., noise(seed, 8));
            truck.hear(&forged);
        }
        truck.pass(10 * SECOND);
        assert_eq!((truck.files().changes, truck.node.counters().symbols_accepted), (changes, 0));
        truck.hear(&sent[cycle]);
        // Junk pushes out what was waiting, and is itself refused.
        assert_eq!(truck.has(&versions[1]), junk == 0);
        assert_eq!(truck.node.counters().refused.forged_symbols, junk);
    }
}

#[test]
fn every_payload_crosses_beams_of_every_size_from_any_start() {
    let mut signer = Signer::new(200, 4);
    for len in [1, 150, 3000, 400_000] {
        let published = signer.whole("policy", &noise(len as u64, len), true);
        for mtu in [200, 256, 340, 1400] {
            let mut sender = Device::new(&signer, mtu as u64, beam(LinkKind::SendOnly, mtu)).holding(&published);
            let (mut truck, mut bytes) = (listener(&signer), 0);
            for frame in frames(&mut sender).skip(7) {
                truck.hear(&frame);
                bytes += frame.len();
                if truck.has(&published) {
                    break;
                }
            }
            assert!(truck.has(&published) && bytes < len * 8 / 5 + 6 * mtu, "{bytes} bytes for {len} at {mtu}");
        }
    }
}

#[test]
fn a_small_step_goes_in_short_frames() {
    let mut signer = Signer::new(1400, 4);
    let versions = versions(&mut signer, 1);
    let sent: Vec<_> =
        frames(&mut sender(&signer, &versions[1])).filter(|frame| is_of(frame, &versions[1], 1)).take(50).collect();
    assert!(sent.iter().all(|frame| frame.len() < 500));
}

#[test]
fn a_beam_that_is_short_of_budget_sends_only_what_is_urgent() {
    let mut signer = Signer::new(340, 4);
    let (urgent, ordinary) =
        (signer.whole("urgent", &noise(1, 3000), true), signer.whole("maps", &noise(2, 3000), false));
    let mut sender = sender(&signer, &ordinary);
    sender.node.allow(
        sender.link,
        Allowance { ordinary_bytes: 0, urgent_bytes: 100_000, upkeep_bytes: Some(0), ..Allowance::UNLIMITED },
    );
    assert_eq!(frames(&mut sender).next(), None);
    assert_eq!(sender.node.send_at(sender.link), None);

    let mut sender = sender.holding(&urgent);
    let sent: Vec<_> = frames(&mut sender).take(200).collect();
    assert!(sent.iter().any(|frame| is_of(frame, &urgent, 0)) && !sent.iter().any(|frame| is_of(frame, &ordinary, 0)));
    sender.pass(SECOND);
    assert_eq!(sender.node.poll_frame(sender.now, sender.link, &mut Vec::new()), Some(Traffic::Urgent));

    sender.node.allow(sender.link, Allowance::UNLIMITED);
    assert!(frames(&mut sender).take(200).any(|frame| is_of(&frame, &ordinary, 0)));
}

#[test]
fn a_statement_whose_payload_is_missing_does_not_fill_a_fast_beam() {
    let mut signer = Signer::new(1400, 4);
    let mut sender = Device::new(&signer, 1, LinkConfig { kind: LinkKind::SendOnly, ..radio(1400) });
    sender.hear_statement(signer.whole("policy", &noise(1, 3000), true).release.statement());
    meet(&mut [&mut sender], 0.0, 2.0, |_| false);
    assert!((1..=9).contains(&sender.node.status(sender.now).links[0].sent_frames));
}

#[test]
fn a_release_with_a_wrong_date_takes_nothing_from_an_urgent_one() {
    let [right, wrong] = [0, 24 * 360_000].map(|ahead_cs| {
        let mut signer = Signer::new(340, 4);
        let urgent = signer.whole("urgent", &noise(1, 20_000), true);
        let heartbeat = signer.heartbeat(START_MS);
        signer.time.0 += ahead_cs;
        let mut sender = sender(&signer, &urgent).holding(&signer.whole("maps", &noise(2, 3000), false));
        sender.hear_statement(&heartbeat);
        frames(&mut sender).take(1000).filter(|frame| is_of(frame, &urgent, 0)).count()
    });
    assert!(wrong >= right && right > 800, "{wrong} frames of 1000, and {right} beside a right date");
}

#[test]
fn a_new_urgent_statement_goes_out_in_the_next_frame_even_before_its_symbols() {
    for sent_before in 0..20 {
        let mut signer = Signer::new(340, 4);
        let earlier = signer.whole("policy", &noise(1, 30_000), true);
        let mut sender = sender(&signer, &earlier).holding(&signer.whole("maps", &noise(2, 100_000), false));
        frames(&mut sender).take(sent_before).for_each(drop);
        sender.pass(3 * SECOND);
        let urgent = signer.whole("revocations", &noise(3, 3000), true);
        sender.node.import(sender.now, urgent.parcel());
        let statement = wire::statement_frames(urgent.release.statement(), 340).unwrap();
        assert_eq!(sender.speak().as_ref(), Some(&statement[0]), "after {sent_before} frames");
    }
}

/// The share of a slow beam that a bundle of 20 KB has beside a list that does not fit, after revocations of 3 KB at these minutes.
fn share_after(minutes: &[i64]) -> f64 {
    let mut signer = Signer::new(340, 4);
    let rules = signer.whole("rules", &noise(1, 20_000), false);
    let mut list = signer.whole("list", &noise(2, 300_000), false);
    let mut sender = sender(&signer, &rules).holding(&list);
    for minute in minutes {
        sender.hear_statement(&signer.heartbeat(START_MS + minute * 60_000));
        frames(&mut sender).take(20).for_each(drop);
        list = signer.step("list", &[list.bundle.clone(), noise(*minute as u64, 3_000)].concat(), true);
        sender = sender.holding(&list);
    }
    frames(&mut sender).take(1000).filter(|frame| is_of(frame, &rules, 0)).count() as f64 / 1e3
}

#[test]
fn a_bundle_keeps_its_minimum_share_and_no_more_beside_any_run_of_revocations() {
    let feed = Vec::from_iter((0..9).map(|number| 70 + 20 * number));
    let shares = [&[20][..], &[70], &[600], &feed].map(share_after);
    assert!(shares.iter().all(|share| (0.1..0.25).contains(share)), "{shares:?}");
}

/// The frames of a stretch of the beam, sent as fast as its rate allows.
fn stretch(sender: &mut Device, seconds: u64) -> Vec<Vec<u8>> {
    let speak = |_| {
        sender.pass(SECOND / 20);
        sender.speak()
    };
    (0..20 * seconds).filter_map(speak).collect()
}

#[test]
fn ten_minutes_of_short_passes_bring_every_class() {
    for (classes, are_urgent, pass_s, restarts) in [(16, false, 20, false), (16, false, 5, true), (32, true, 8, false)]
    {
        let mut signer = Signer::new(340, 4);
        let publish = |seed| signer.whole(&format!("zone{seed}"), &noise(seed, 16_000 / classes as usize), are_urgent);
        let published: Vec<_> = (0..classes).map(publish).collect();
        let mut sender = published[1..].iter().fold(sender(&signer, &published[0]), Device::holding);
        sender.hear_statement(&signer.heartbeat(START_MS));
        let mut truck = listener(&signer);
        for _ in 0..600 / pass_s {
            if restarts {
                sender.restart();
            }
            sender.node.remove_link(sender.link);
            sender.link = sender.node.add_link(sender.now, beam(LinkKind::SendOnly, 340));
            stretch(&mut sender, pass_s).iter().for_each(|frame| truck.hear(frame));
            truck.pass(pass_s * SECOND);
        }
        let lacking = published.iter().filter(|published| !truck.has(published)).count();
        assert_eq!(lacking, 0, "of {classes} classes, in passes of {pass_s} s");
    }
}

#[test]
fn short_passes_bring_every_class_although_each_starts_with_slow_minting() {
    let mut signer = Signer::new(340, 4);
    let published =
        Vec::from_iter((0..16).map(|seed| signer.whole(&format!("zone{seed}"), &noise(seed, 2_000), false)));
    let mut sender = published[1..].iter().fold(sender(&signer, &published[0]), Device::holding);
    let (mut truck, mut frame) = (listener(&signer), Vec::new());
    for _ in 0..20 {
        sender.node.remove_link(sender.link);
        sender.link = sender.node.add_link(sender.now, beam(LinkKind::SendOnly, 340));
        for tick in 1..=400 {
            sender.now.uptime = sender.now.uptime + SECOND / 20;
            if sender.node.poll_frame(sender.now, sender.link, &mut frame).is_some() {
                truck.hear(&frame);
            }
            // The first mint is quick, and the others come together after 3 s.
            let jobs = if tick >= 60 { usize::MAX } else { usize::from(tick == 1) };
            for _ in 0..jobs {
                let Some(job) = sender.node.poll_job() else { break };
                sender.node.finish(sender.now, job.run(&sender.disk));
            }
        }
        truck.pass(20 * SECOND);
    }
    assert_eq!(published.iter().filter(|published| !truck.has(published)).count(), 0);
}

#[test]
fn a_listener_that_is_many_roots_behind_has_everything_in_ten_minutes() {
    const MONTH_CS: u64 = 30 * 24 * 360_000;
    for (rotations, loss, seed) in [(3, 0.2, 1), (8, 0.2, 2), (12, 0.2, 3), (12, 0.1, 4), (12, 0.0, 5), (24, 0.0, 6)] {
        let mut signer = Signer::new(256, 4);
        let (mut truck, mut sender) = (listener(&signer), Device::new(&signer, seed, beam(LinkKind::SendOnly, 256)));
        for _ in 0..rotations {
            signer.time.0 += MONTH_CS;
            sender.hear_statement(&signer.rotate(&[]));
            sender.pass(SECOND);
        }
        signer.time.0 += MONTH_CS;
        let published = signer.whole("routes", &noise(1, 50_000), false);
        sender.hear_statement(&signer.heartbeat(signer.time.unix_ms()));
        let (mut sender, mut dice) = (sender.holding(&published), fastrand::Rng::with_seed(seed));
        for _ in 0..600 {
            stretch(&mut sender, 1).iter().filter(|_| dice.f64() >= loss).for_each(|frame| truck.hear(frame));
            truck.pass(SECOND);
        }
        assert!(truck.has(&published), "at epoch {} after {rotations} rotations", truck.node.trust().epoch());
    }
}

/// Lets `trucks` listen for so long, each losing frames of its own.
pub fn listen(sender: &mut Device, trucks: &mut [Device], seconds: u64, loss: f64) {
    let mut dice = fastrand::Rng::with_seed(sender.now.uptime.0);
    for _ in 0..seconds {
        let frames = stretch(sender, 1);
        for truck in &mut *trucks {
            frames.iter().filter(|_| dice.f64() >= loss).for_each(|frame| truck.hear(frame));
            truck.pass(SECOND);
        }
    }
}

#[test]
fn a_large_routine_release_leaves_the_revocation_before_it_on_the_beam() {
    for (is_step, restarts) in [(false, false), (false, true), (true, false)] {
        let mut signer = Signer::new(256, 4);
        let first = signer.whole("list", &noise(1, 50_000), false);
        let revocation = signer.step("list", &[first.bundle.clone(), noise(2, 10_000)].concat(), true);
        let publish = if is_step { Signer::step } else { Signer::whole };
        let routine = publish(&mut signer, "list", &[revocation.bundle.clone(), noise(3, 200_000)].concat(), false);
        let mut sender = sender(&signer, &first).holding(&revocation);
        let mut trucks = vec![listener(&signer).holding(&first)];
        listen(&mut sender, &mut trucks, 5, 0.0);
        let mut sender = sender.holding(&routine);
        if restarts {
            sender.restart();
        }
        // This one hears of the revocation only after its successor.
        trucks.push(listener(&signer).holding(&first));
        trucks[1].hear_statement(routine.release.statement());
        listen(&mut sender, &mut trucks, 90, 0.1);
        assert!(trucks.iter().all(|truck| truck.has(&revocation)), "step: {is_step}, restart: {restarts}");

        sender.hear_statement(&signer.heartbeat(START_MS + 7 * 3_600_000));
        listen(&mut sender, &mut trucks, 1200, 0.0);
        assert!(trucks.iter().all(|truck| truck.has(&routine)), "step: {is_step}, restart: {restarts}");
    }
}

#[test]
fn a_straggler_that_listens_only_after_a_revocation_gets_what_fits_beside_it() {
    let mut signer = Signer::new(340, 4);
    let rules = signer.whole("rules", &noise(1, 50_000), true);
    let list = signer.whole("list", &noise(2, 300_000), false);
    let mut sender = sender(&signer, &rules).holding(&list);
    sender.hear_statement(&signer.heartbeat(START_MS + 24 * 3_600_000));
    stretch(&mut sender, 10);
    let revocation = signer.step("list", &[list.bundle.clone(), noise(3, 400)].concat(), true);
    let (mut sender, mut trucks) = (sender.holding(&revocation), [listener(&signer).holding(&list)]);
    listen(&mut sender, &mut trucks, 30, 0.1);
    assert!(trucks[0].has(&revocation));
    listen(&mut sender, &mut trucks, 570, 0.1);
    assert!(trucks[0].has(&rules));
}

#[test]
fn stragglers_leave_a_revocation_what_its_listeners_need() {
    // The revocation is large, or it is small and the truck lacks a large step before it.
    for (earlier_bytes, urgent_bytes) in [(100, 80_000), (80_000, 400), (30_000, 400)] {
        let mut signer = Signer::new(256, 4);
        let list = signer.whole("list", &noise(0, 400_000), false);
        let earlier = signer.step("list", &[list.bundle.clone(), noise(100, earlier_bytes)].concat(), false);
        let old = Vec::from_iter((1..=45).map(|seed| signer.whole(&format!("zone{seed}"), &noise(seed, 1_500), false)));
        let mut sender = old.iter().fold(sender(&signer, &earlier), Device::holding);
        sender.hear_statement(&signer.heartbeat(START_MS + 24 * 3_600_000));
        stretch(&mut sender, 10);
        let revocation = signer.step("list", &[earlier.bundle.clone(), noise(101, urgent_bytes)].concat(), true);
        let (mut sender, mut trucks) = (sender.holding(&revocation), [listener(&signer).holding(&list)]);
        listen(&mut sender, &mut trucks, 600, 0.1);
        assert!(trucks[0].has(&revocation), "{urgent_bytes} bytes after {earlier_bytes}");
    }
}

#[test]
fn a_shortcut_of_a_few_kilobytes_leaves_ten_minutes_to_a_listener_that_cannot_use_it() {
    assert!(follows_shortcut_in_ten_minutes(6_000));
}

/// Whether a release that needs most of ten minutes arrives in them, beside a revocation that not all listeners can use.
fn follows_shortcut_in_ten_minutes(step_bytes: usize) -> bool {
    let mut signer = Signer::new(256, 4);
    let [older, first] = [1, 2].map(|seed| signer.whole("list", &noise(seed, 400_000), false));
    let revocation = signer.step("list", &[first.bundle.clone(), noise(3, step_bytes)].concat(), true);
    let routine = signer.whole("list", &noise(4, 140_000), false);
    let mut sender = sender(&signer, &first).holding(&revocation).holding(&routine);
    let mut trucks = [&first, &older].map(|held| listener(&signer).holding(held));
    listen(&mut sender, &mut trucks, 60, 0.0);
    assert!(trucks[0].has(&revocation), "a step of {step_bytes} bytes");
    listen(&mut sender, &mut trucks, 540, 0.0);
    trucks.iter().all(|truck| truck.has(&routine))
}

#[test]
fn a_small_shortcut_leaves_the_beam_to_a_listener_that_cannot_use_it() {
    assert!(follows_shortcut_in_ten_minutes(400) && follows_shortcut_in_ten_minutes(1_500));
}

#[test]
fn an_old_shortcut_gives_way_to_a_new_revocation() {
    let mut signer = Signer::new(256, 4);
    let [list, first] =
        [("list", 1), ("old", 2)].map(|(class, seed)| signer.whole(class, &noise(seed, 400_000), false));
    let passed = signer.step("old", &[first.bundle.clone(), noise(3, 75_000)].concat(), true);
    let routine = signer.whole("old", &noise(4, 400_000), false);
    let mut sender = sender(&signer, &list).holding(&first).holding(&passed).holding(&routine);
    sender.hear_statement(&signer.heartbeat(START_MS + 5 * 3_600_000));
    stretch(&mut sender, 10);
    let revocation = signer.step("list", &[list.bundle.clone(), noise(5, 80_000)].concat(), true);
    let (mut sender, mut trucks) = (sender.holding(&revocation), [listener(&signer).holding(&list).holding(&routine)]);
    listen(&mut sender, &mut trucks, 400, 0.1);
    assert!(trucks[0].has(&revocation));
}

#[test]
fn classes_that_join_a_beam_together_take_only_their_share_from_a_revocation() {
    // They come just before the revocation or just after it, and may have been urgent themselves some hours ago.
    for (come_first, were_urgent) in [(true, false), (false, false), (true, true)] {
        let mut signer = Signer::new(256, 4);
        let list = signer.whole("list", &noise(0, 400_000), false);
        let publish = |seed| signer.whole(&format!("zone{seed}"), &noise(seed, 1_500), were_urgent);
        let zones = Vec::from_iter((1..=45).map(publish));
        let mut sender = sender(&signer, &list);
        sender.hear_statement(&signer.heartbeat(START_MS + 5 * 3_600_000));
        let revocation = signer.step("list", &[list.bundle.clone(), noise(100, 3_000)].concat(), true);
        let revocations = [revocation.clone()];
        for batch in if come_first { [&zones[..], &revocations] } else { [&revocations, &zones[..]] } {
            stretch(&mut sender, 3);
            sender = batch.iter().fold(sender, Device::holding);
        }
        let mut trucks = [listener(&signer).holding(&list)];
        listen(&mut sender, &mut trucks, 45, 0.1);
        assert!(trucks[0].has(&revocation), "first: {come_first}, urgent: {were_urgent}");
    }
}

#[test]
fn roots_that_come_before_a_lost_one_count_once_it_comes() {
    let mut signer = Signer::new(256, 4);
    let mut trucks = [listener(&signer), listener(&signer)];
    let roots = Vec::from_iter((0..12).map(|_| wire::statement_frames(&signer.rotate(&[]), 256).unwrap()));
    assert!(roots[0].len() > 1);
    for (truck, is_forged) in trucks.iter_mut().zip([false, true]) {
        for (place, frames) in roots.iter().enumerate().skip(1) {
            let mut frames = frames.clone();
            frames[0][20] ^= u8::from(is_forged && place == 5);
            frames.iter().for_each(|frame| truck.hear(frame));
        }
        assert_eq!(truck.node.trust().epoch(), 1);
        for frame in roots[0].iter().cycle().take(20) {
            truck.pass(SECOND);
            truck.hear(frame);
        }
        assert_eq!(truck.node.trust().epoch(), if is_forged { 6 } else { 13 });
    }
}

#[test]
fn a_revocation_of_any_age_goes_before_the_routine_releases_that_follow_it() {
    for (hours, earlier_steps) in [(0, 0), (8, 0), (0, 12), (100, 12)] {
        let mut signer = Signer::new(340, 4);
        let versions = versions(&mut signer, earlier_steps + 1);
        let [.., held, revocation] = &versions[..] else { unreachable!() };
        let mut sender = sender(&signer, held).holding(revocation);
        let routine = signer.step("policy", &[revocation.bundle.clone(), noise(100, 5_000)].concat(), false);
        sender = sender.holding(&routine).holding(&signer.whole("maps", &noise(101, 400_000), false));
        sender.hear_statement(&signer.heartbeat(START_MS + hours * 3_600_000));
        let (sent, mut truck) = (Vec::from_iter(frames(&mut sender).take(250)), listener(&signer).holding(held));
        sent[50..62].iter().for_each(|frame| truck.hear(frame));
        assert!(truck.has(revocation), "after {hours} h and {earlier_steps} steps");
        sent[62..].iter().for_each(|frame| truck.hear(frame));
        assert!(truck.has(&routine), "after {hours} h and {earlier_steps} steps");
    }
}
