//! Capsules: a small release in one frame on any link, or in a few shards on a beam.

use driftcast_core::capsule::Capsule;
use driftcast_core::node::{LinkConfig, LinkKind};
use driftcast_core::statement::Statement;
use driftcast_core::wire;

use crate::rig::*;

const STAMP_BITS: u8 = 16;

/// A list of 30 KB, and then `count` versions that each add about 400 bytes to it.
fn versions(signer: &mut Signer, count: usize) -> Vec<Published> {
    let list = noise(0, 30_000 + 390 * count);
    let first = signer.whole("revocations", &list[..30_000], false);
    let later = (1..=count).map(|number| signer.step("revocations", &list[..30_000 + 390 * number], true));
    [first].into_iter().chain(later).collect()
}

fn device(signer: &Signer, kind: LinkKind) -> Device {
    Device::new(signer, 1, LinkConfig { kind, rate_bps: 4000, ..radio(signer.mtu) })
}

/// A capsule with the statement of `published`, which claims that its stream ends with `bytes`.
fn capsule(published: &Published, bytes: &[u8]) -> Capsule {
    let release = &published.release;
    Capsule::new(release.class.id(), release.tip() - bytes.len() as u64, bytes, &release.pack(true).unwrap(), 290)
        .unwrap()
}

#[test]
fn a_statement_of_any_number_of_pieces_unpacks_to_what_was_signed() {
    for (mtu, pieces) in [(200, 2), (340, 1)] {
        let (mut signer, class) = (Signer::new(mtu, 0), "a-class-with-a-very-long-name");
        let first = signer.whole(class, &noise(0, 2000), false).release;
        let release = signer.step(class, &noise(0, 2400), true).release;
        assert_eq!(release.statement().pieces().len(), pieces);
        let [full, abridged] = [false, true].map(|is_abridged| release.pack(is_abridged).unwrap());
        assert_eq!(Statement::unpack(&full, None).as_ref(), Some(release.statement()));
        assert_eq!(Statement::unpack(&abridged, Some(&first)).as_ref(), Some(release.statement()));
        assert_eq!(Statement::unpack(&abridged, None), None);
    }
}

#[test]
fn one_frame_brings_each_version_and_its_receiver_makes_the_same_frame() {
    let mut signer = Signer::new(1400, STAMP_BITS);
    let versions = versions(&mut signer, 3);
    for kind in [LinkKind::Wire, LinkKind::Shared, LinkKind::ReceiveOnly] {
        let mut truck = device(&signer, kind).holding(&versions[0]);
        for next in &versions[1..] {
            let gateway = device(&signer, LinkKind::Wire).holding(next);
            assert_eq!(gateway.node.capsule_frame(&next.release, 500), None);
            let frame = gateway.node.capsule_frame(&next.release, 600).unwrap();
            truck.hear(&frame);
            assert!(truck.has(next), "{kind:?}");
            assert_eq!(truck.node.capsule_frame(&next.release, 600), Some(frame));
        }
    }
}

#[test]
fn one_frame_brings_a_tiny_first_bundle_and_then_a_step_to_a_new_checkpoint() {
    let mut signer = Signer::new(1400, STAMP_BITS);
    let first = signer.whole("bans", &noise(0, 300), true);
    let second = signer.urgent_step_and_checkpoint("bans", &noise(0, 500));
    let (mut gateway, mut truck) = (device(&signer, LinkKind::Wire), device(&signer, LinkKind::Wire));
    for next in [first, second] {
        gateway = gateway.holding(&next);
        truck.hear(&gateway.node.capsule_frame(&next.release, 600).unwrap());
        assert!(truck.has(&next));
    }
}

#[test]
fn a_capsule_and_its_statements_tail_bring_two_steps() {
    let mut signer = Signer::new(340, STAMP_BITS);
    let versions = versions(&mut signer, 2);
    let newest = signer.step_as_tail("revocations", &[&versions[2].bundle[..], b"one more id"].concat());
    let mut truck = device(&signer, LinkKind::ReceiveOnly).holding(&versions[1]);
    let (release, before_tail) = (&newest.release, &versions[2].payloads[1].1);
    let capsule = Capsule::new(release.class.id(), release.log_start, before_tail, &release.pack(true).unwrap(), 290);
    shards(capsule.unwrap()).take(3).for_each(|frame| truck.hear(&frame));
    assert!(truck.has(&newest));
    assert_eq!(truck.node.counters().refused.bad_capsules, 0);
}

#[test]
fn false_bytes_under_a_genuine_statement_are_never_stored_and_need_no_second_read() {
    let mut signer = Signer::new(340, STAMP_BITS);
    let versions = versions(&mut signer, 3);
    let (newest, stream) = (&versions[3], &versions[3].payloads[1].1);
    let mut truck = device(&signer, LinkKind::ReceiveOnly).holding(&versions[2]);
    let lie = |truck: &mut Device, flip: u8| {
        let altered = [&stream[..stream.len() - 1], &[stream[stream.len() - 1] ^ flip]].concat();
        shards(capsule(newest, &altered)).take(2).for_each(|frame| truck.hear(&frame));
    };
    lie(&mut truck, 1);
    let (changes, refused) = (truck.files().changes, truck.node.counters().refused.bad_capsules);
    // A claim that needed a read would now be dropped without being counted.
    truck.files().reads_fail = true;
    (2..=101).for_each(|flip| lie(&mut truck, flip));
    assert!(truck.node.counters().refused.bad_capsules >= refused + 100);
    assert_eq!((truck.files().changes, truck.node.counters().signature_checks), (changes, 2));
    assert!(truck.files().active.values().all(|(release, _)| *release == versions[2].release));

    truck.files().reads_fail = false;
    shards(capsule(newest, stream)).take(2).for_each(|frame| truck.hear(&frame));
    assert!(truck.has(newest));
}

#[test]
fn a_copy_of_the_statement_with_another_stamp_does_not_keep_its_capsule_out() {
    let mut signer = Signer::new(340, 0);
    let versions = versions(&mut signer, 3);
    let mut truck = device(&signer, LinkKind::ReceiveOnly).holding(&versions[1]);
    let (mut head, mut frame) = (versions[3].release.statement().pieces()[0].to_vec(), Vec::new());
    head[0] ^= 1;
    wire::write_piece(&mut frame, true, &head);
    truck.hear(&frame);
    assert_eq!(truck.status("revocations").newest_version, Some(versions[3].release.version));
    shards(capsule(&versions[3], &versions[3].payloads[1].1)).take(4).for_each(|frame| truck.hear(&frame));
    assert!(truck.has(&versions[3]));
}

#[test]
fn the_known_start_of_a_partial_payload_is_not_taken_for_its_end() {
    let mut signer = Signer::new(340, STAMP_BITS);
    let versions = versions(&mut signer, 5);
    let mut truck = device(&signer, LinkKind::ReceiveOnly).holding(&versions[3]);
    let mut altered = versions[4].payloads[1].1.to_vec();
    *altered.last_mut().unwrap() ^= 1;
    shards(capsule(&versions[4], &altered)).take(2).for_each(|frame| truck.hear(&frame));
    assert_eq!(truck.node.counters().refused.bad_capsules, 1);
    let last_steps = &versions[5].payloads[1].1[versions[3].payloads[1].1.len()..];
    shards(capsule(&versions[5], last_steps)).take(4).for_each(|frame| truck.hear(&frame));
    assert!(truck.has(&versions[5]));
}

#[test]
fn junk_shards_fill_a_bounded_memory() {
    let mut signer = Signer::new(340, STAMP_BITS);
    let versions = versions(&mut signer, 1);
    let mut truck = device(&signer, LinkKind::ReceiveOnly).holding(&versions[0]);
    let held = allocation_counter::measure(|| {
        for seed in 0..30_000 {
            let junk = Capsule::new(name("revocations").id(), seed, &noise(seed, 900), &[], 300).unwrap();
            shards(junk).take(1).for_each(|frame| truck.hear(&frame));
        }
    });
    assert!((1_000_000..3_000_000).contains(&held.bytes_max), "{held:?}");
}

#[test]
fn a_shared_link_does_no_work_on_shards_that_could_add_no_step() {
    let mut signer = Signer::new(340, STAMP_BITS);
    let versions = versions(&mut signer, 2);
    let (start, newest) = (versions[1].release.tip(), &versions[2].release);
    let (step_bytes, statement) = ((newest.tip() - start) as usize, noise(2, newest.pack(true).unwrap().len()));
    // The junk has the header of the newest release's capsule, or of one with a few bytes more.
    for (held, more_bytes, is_worked_on) in [(1, 0, true), (2, 0, false), (2, 10, true)] {
        let mut truck = device(&signer, LinkKind::Shared).holding(&versions[held]);
        let junk = Capsule::new(newest.class.id(), start, &noise(1, step_bytes + more_bytes), &statement, 290).unwrap();
        shards(junk).take(4).for_each(|frame| truck.hear(&frame));
        assert_eq!(truck.node.counters().refused.bad_capsules > 0, is_worked_on);
    }
}
