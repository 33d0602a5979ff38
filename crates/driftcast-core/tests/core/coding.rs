use driftcast_core::payload::{Coder, ProofError, SUBTREE_HEIGHT, Span, Subtree, Tree};
use driftcast_core::wire::{self, Part};
use proptest::prelude::*;

use crate::rig::noise;

proptest! {
    #![proptest_config(ProptestConfig::with_cases(64))]

    #[test]
    fn any_run_verifies_and_no_changed_bit_of_it_does(
        len in 0usize..30_000, symbol_size in 8u16..300, first: u32, count in 1u32..12, bit: usize,
    ) {
        let bytes = noise(len as u64, len);
        let (spec, merkle_cap) = Coder::with_symbol_size(bytes.clone().into(), symbol_size).run();
        let geometry = spec.geometry();
        let first = first % geometry.leaves();
        let leaves = first..(first + count).min((first | 255) + 1);
        let share = geometry.bytes_of(geometry.block_of(first));
        let subtree = Subtree::mint(&spec, first >> SUBTREE_HEIGHT, &bytes[share.start as usize..share.end as usize]).unwrap();
        let mut frame = Vec::new();
        wire::write_symbols(&mut frame, spec.id, &Span::leaves(leaves.clone(), geometry.depth()), &(&subtree, &merkle_cap)).unwrap();
        frame.extend(subtree.symbols(leaves));
        let verify = |frame: &[u8]| match wire::parts(frame).next() {
            Some(Part::Branch { tag, branch }) if tag == spec.id.tag() => Tree::new(&spec).verify(&branch),
            _ => Err(ProofError::Malformed),
        };
        prop_assert_eq!(verify(&frame), Ok(()));
        let bit = bit % (frame.len() * 8);
        frame[bit / 8] ^= 1 << (bit % 8);
        prop_assert!(verify(&frame).is_err());
    }
}
