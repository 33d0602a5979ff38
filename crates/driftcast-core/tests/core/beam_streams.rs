//! A beam whose class has a stream of revocations.

use driftcast_core::Timestamp;
use driftcast_core::statement::{Delivery, Lineage, ReleaseBody};
use driftcast_core::wire::{self, Part};

use crate::beams::{frames, is_of, listener, sender};
use crate::rig::*;

/// A tiny revocation that comes so long after the last release.
fn revoke(signer: &mut Signer, old: &Published, gap_s: i64) -> Published {
    signer.time = Timestamp::from_unix_ms(signer.time.unix_ms() + 1000 * gap_s);
    let bundle = [&old.bundle[..], &noise(signer.time.0, 32)].concat();
    let Published { release, payloads, .. } = signer.step("list", &bundle, true);
    let lineage = Lineage { replaces: Some(vec![old.release.place().id()]), ..Lineage::default() };
    let delivery = Delivery { recent_bytes: Some(release.log_len()), ..release.delivery.clone() };
    signer.sign_body(ReleaseBody { lineage, delivery, ..(*release).clone() }, &bundle, payloads)
}

/// A list of 300 KB, and the last of sixty revocations that came so far apart.
fn stream(signer: &mut Signer, gap_s: i64) -> [Published; 2] {
    let first = signer.whole("list", &noise(0, 300_000), false);
    let last = (0..60).fold(first.clone(), |old, _| revoke(signer, &old, gap_s));
    [first, last]
}

fn sends_shards(sender: &mut Device) -> bool {
    frames(sender).take(50).any(|frame| matches!(wire::parts(&frame).next(), Some(Part::Shard(_))))
}

#[test]
fn no_capsule_is_sent_that_the_next_release_would_cut_short() {
    for (gap_s, has_time) in [(5, false), (30, true)] {
        let mut signer = Signer::new(340, 0);
        let [_, last] = stream(&mut signer, gap_s);
        let mut sender = sender(&signer, &last);
        assert_eq!(sends_shards(&mut sender), has_time, "every {gap_s} s");
        sender.hear_statement(&signer.heartbeat(signer.time.unix_ms() + 60_000));
        assert!(sends_shards(&mut sender), "a minute after the last");
    }
}

#[test]
fn either_of_a_payloads_first_two_anchors_proves_the_symbols_of_both_cycles() {
    let mut signer = Signer::new(340, 0);
    let [first, last] = stream(&mut signer, 5);
    let is_anchor = |frame: &[u8]| {
        is_of(frame, &last, 1)
            && wire::parts(frame).any(|it| matches!(it, Part::Branch { branch, .. } if !branch.has_symbols))
    };
    let frames = Vec::from_iter(frames(&mut sender(&signer, &last)).take(40));
    let anchors = Vec::from_iter((0..frames.len()).filter(|place| is_anchor(&frames[*place])));
    for lost in &anchors[..2] {
        let mut truck = listener(&signer).holding(&first);
        truck.hear_statement(last.release.statement());
        (0..anchors[2]).filter(|place| place != lost).for_each(|place| truck.hear(&frames[place]));
        let symbols = (0..anchors[2]).filter(|place| is_of(&frames[*place], &last, 1)).count() as u64 - 2;
        assert!(truck.has(&last) || truck.node.counters().symbols_accepted == symbols, "without frame {lost}");
    }
}

#[test]
fn a_long_staged_release_waits_for_a_lone_revocation_and_not_for_a_stream_of_them() {
    for (gap_s, arrives) in [(3600, false), (300, true)] {
        let mut signer = Signer::new(256, 0);
        let [mut list, old, next] = [("list", 1000), ("tolls", 1000), ("tolls", 60_000)]
            .map(|(class, bytes)| signer.whole(class, &noise(1, bytes), false));
        let [_, staged] = signer.stage([&old, &next], "100%", None);
        let (mut sender, mut truck) = (sender(&signer, &staged), listener(&signer).holding(&old));
        for _ in 0..2 {
            list = revoke(&mut signer, &list, gap_s);
            sender = sender.holding(&list);
            sender.hear_statement(&signer.heartbeat(signer.time.unix_ms()));
            // They take five minutes at most.
            frames(&mut sender).take(470).for_each(|frame| truck.hear(&frame));
        }
        assert_eq!((truck.has(&list), truck.has(&staged)), (true, arrives), "every {gap_s} s");
    }
}
