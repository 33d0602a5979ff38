//! A beam of many classes brings its long heartbeats through losses.

use driftcast_core::statement::{Head, Kind};
use driftcast_core::wire::{self, Part};

use crate::fountains::{Uplink, play};

/// The frames of so many minutes, with a new heartbeat in each.
fn minutes(uplink: &mut Uplink, count: usize) -> Vec<Vec<u8>> {
    let mut minute = |_| {
        let heartbeat = uplink.signer.heartbeat(uplink.signer.time.unix_ms() + 60_000);
        uplink.device.hear_statement(&heartbeat);
        uplink.send(60)
    };
    (0..count).flat_map(&mut minute).collect()
}

#[test]
fn each_of_two_thousand_listeners_hears_a_heartbeat_of_fifty_classes_in_ten_minutes_at_a_fifth_loss() {
    let mut uplink = Uplink::new(50, 200);
    let mut frames = minutes(&mut uplink, 10);
    // Checking the releases too would take a hundred times as long.
    frames.retain(|frame| match wire::parts(frame).next() {
        Some(Part::Head(head)) => Head::parse(head).unwrap().kind == Kind::Heartbeat,
        part => matches!(part, Some(Part::Piece(_))),
    });
    let hears_none = |seed: &u64| {
        let mut truck = uplink.listener();
        truck.pass(*seed);
        play(&mut truck, &frames, 0.2);
        truck.node.heartbeat().is_none()
    };
    assert_eq!((0..2000).filter(hears_none).count(), 0);
}
