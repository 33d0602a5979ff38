//! Slices that a neighbour has made up neither crash a node, nor keep it from joining honest ones.

use driftcast_core::wire::{self, slice};

use crate::rig::*;

fn slices(frame: &[u8], name: u32, needed: usize) -> impl Iterator<Item = Vec<u8>> + use<> {
    slice::cut(frame, name.to_le_bytes(), needed).unwrap()
}

/// A truck that has heard nothing of a revocation of `len` bytes.
fn behind(len: usize) -> (Signer, Published, Device) {
    let mut signer = Signer::new(1400, 4);
    let published = signer.whole("list", &noise(1, len), true);
    let truck = Device::new(&signer, 1, radio(1400));
    (signer, published, truck)
}

#[test]
fn a_release_is_joined_although_junk_comes_between_any_two_of_its_slices() {
    let (_, published, mut truck) = behind(9000);
    let mut frames = wire::statement_frames(published.release.statement(), 1400).unwrap();
    frames.extend(published.frames(0..12));
    let mut junk_names = 1000..;
    for (name, frame) in (0..).zip(&frames) {
        for honest in slices(frame, name, 8).step_by(2).take(12) {
            truck.hear(&honest);
            for junk_name in junk_names.by_ref().take(7) {
                truck.hear(&slices(&noise(2, frame.len()), junk_name, 8).next().unwrap());
            }
        }
    }
    assert!(truck.has(&published));
}

#[test]
fn slices_inside_slices_are_not_joined() {
    let (_, published, mut truck) = behind(9000);
    let frames = wire::statement_frames(published.release.statement(), 1400).unwrap();
    for (name, inner) in (1..).zip(frames.iter().flat_map(|frame| slices(frame, 0, 2).take(4))) {
        slices(&inner, name, 2).take(4).for_each(|outer| truck.hear(&outer));
    }
    assert_eq!(truck.node.newest_releases().count(), 0);
}

#[test]
fn joined_frames_far_beyond_the_mtu_leave_a_truck_able_to_fetch() {
    let (signer, published, mut truck) = behind(90_000);
    truck.hear_statement(published.release.statement());
    let symbols = published.frames([0]).remove(0);
    for (name, kind) in (0..).zip(0..=u8::MAX) {
        for (other, start) in [(0, &[kind, 0xf0, 0xff, 0x03][..]), (1000, &symbols), (2000, &[kind])] {
            let frame = [start, &noise(name.into(), usize::from(u16::MAX) - start.len())].concat();
            slices(&frame, name + other, 16).take(18).for_each(|slice| truck.hear(&slice));
            truck.speak();
        }
    }
    let mut holder = Device::new(&signer, 2, radio(1400)).holding(&published);
    fetch(&mut holder, &mut truck, &published, 0.0, 10.0);
}
