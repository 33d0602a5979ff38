//! What a beam sends for listeners that have no version yet.

use driftcast_core::node::Listeners;

use crate::beams::{frames, is_of, listen, listener, sender};
use crate::memory::text;
use crate::rig::*;

/// The first of so many minutes at whose end a truck that has listened for ten has no version. The checkpoint takes three
/// minutes to send. In each minute it moves, and a new truck comes.
fn first_miss(minutes: u64, is_urgent: bool) -> Option<u64> {
    let mut signer = Signer::new(340, 4);
    let mut list = signer.whole("list", &noise(0, 30_000), false);
    let (mut sender, mut trucks) = (sender(&signer, &list), Vec::new());
    for minute in 1..=minutes {
        trucks.push(listener(&signer));
        listen(&mut sender, &mut trucks, 60, 0.1);
        if minute >= 10 && trucks.remove(0).status("list").version.is_none() {
            return Some(minute);
        }
        let bundle = [list.bundle, noise(minute, 10)].concat();
        list = signer.step_and_move_checkpoint("list", &bundle, is_urgent);
        sender = sender.holding(&list);
    }
    None
}

#[test]
fn a_newcomer_finishes_although_the_checkpoint_moves_faster_than_the_beam_sends_it() {
    assert_eq!([first_miss(16, false), first_miss(16, true)], [None; 2]);
}

#[test]
fn a_newcomer_that_must_start_again_between_revocations_finishes_in_ten_minutes() {
    assert!(first_miss(18, true).is_none());
}

#[test]
fn a_replaced_checkpoint_makes_way_for_the_new_one() {
    let mut signer = Signer::new(340, 4);
    let first = signer.whole("list", &noise(0, 50_000), false);
    let mut sender = sender(&signer, &first);
    frames(&mut sender).take(10).for_each(drop);
    let moved = signer.step_and_checkpoint("list", &[first.bundle.clone(), noise(1, 10)].concat());
    let sent = Vec::from_iter(frames(&mut sender.holding(&moved)).take(3000));
    let change = sent.iter().position(|frame| is_of(frame, &moved, 0)).unwrap();
    let old_bytes = |sent: &[Vec<u8>]| sent.iter().filter(|it| is_of(it, &first, 0)).map(Vec::len).sum::<usize>();
    assert!((100_000..150_000).contains(&old_bytes(&sent[..change])) && old_bytes(&sent[change..]) == 0);
}

#[test]
fn a_beam_for_enrolled_devices_sends_a_checkpoint_only_until_a_patch_follows_it() {
    for are_enrolled in [false, true] {
        let mut signer = Signer::new(340, 4);
        let first = signer.whole("list", &noise(0, 50_000), false);
        let mut sender = sender(&signer, &first);
        sender.node.serve(sender.link, Listeners { are_enrolled, ..Listeners::default() });
        let mut trucks = [listener(&signer)];
        listen(&mut sender, &mut trucks, 300, 0.1);
        let revocation = signer.step("list", &[first.bundle.clone(), noise(1, 400)].concat(), true);
        let sent = Vec::from_iter(frames(&mut sender.holding(&revocation)).take(200));
        sent.iter().for_each(|frame| trucks[0].hear(frame));
        assert!(trucks[0].has(&revocation));
        assert_eq!(sent.iter().any(|frame| is_of(frame, &first, 0)), !are_enrolled);
    }
}

#[test]
fn a_relay_that_cannot_make_the_checkpoint_beams_an_older_one() {
    let mut signer = Signer::new(340, 4);
    let first = signer.whole("list", &text(0, 50_000), false);
    let moved = signer.step_and_stored_checkpoint("list", &[first.bundle.clone(), text(1, 400)].concat());
    let without_checkpoint = Published { payloads: moved.payloads[1..].to_vec(), ..moved.clone() };
    let (mut sender, mut trucks) = (sender(&signer, &first).holding(&without_checkpoint), [listener(&signer)]);
    listen(&mut sender, &mut trucks, 600, 0.1);
    assert!(trucks[0].has(&moved));
}
