use super::*;
use crate::payload::{Coder, MerkleCap, SUBTREE_HEIGHT, Span, Subtree};
use crate::wire::{self, Part};

const SYMBOL_BYTES: u16 = 16;

/// A holder of a payload, and the newcomer that hears it.
struct Rival {
    spec: PayloadSpec,
    merkle_cap: MerkleCap,
    bytes: Vec<u8>,
    subtrees: BTreeMap<u32, Subtree>,
    newcomer: Newcomer,
}

impl Rival {
    fn new(symbols: usize) -> Self {
        let mut bytes = vec![0; symbols * usize::from(SYMBOL_BYTES)];
        fastrand::Rng::with_seed(1).fill(&mut bytes);
        let (spec, merkle_cap) = Coder::with_symbol_size(bytes.clone().into(), SYMBOL_BYTES).run();
        Self { spec, merkle_cap, bytes, subtrees: BTreeMap::new(), newcomer: Newcomer::new(&spec) }
    }

    fn frame(&mut self, leaf: u32) -> Vec<u8> {
        let (geometry, index, mut frame) = (self.spec.geometry(), leaf >> SUBTREE_HEIGHT, Vec::new());
        let share = geometry.bytes_of(geometry.block_of(leaf));
        let mint = || Subtree::mint(&self.spec, index, &self.bytes[share.start as usize..share.end as usize]).unwrap();
        let (subtree, span) =
            (&*self.subtrees.entry(index).or_insert_with(mint), Span::leaves(leaf..leaf + 1, geometry.depth()));
        wire::write_symbols(&mut frame, self.spec.id, &span, &(subtree, &self.merkle_cap)).unwrap();
        frame.extend(subtree.symbols(leaf..leaf + 1));
        frame
    }

    fn hear(&mut self, frame: &[u8], asked: &[u32]) -> Option<u32> {
        let Some(Part::Branch { branch, .. }) = wire::parts(frame).next() else { panic!("it is not a branch") };
        self.newcomer.hear(&branch, asked.iter().copied())
    }

    /// How many of the leaves help, while the blocks of `asked` are asked for.
    fn send(&mut self, leaves: impl IntoIterator<Item = u32>, asked: &[u32]) -> u32 {
        let frames: Vec<_> = leaves.into_iter().map(|leaf| self.frame(leaf)).collect();
        frames.iter().filter_map(|frame| self.hear(frame, asked)).sum()
    }
}

#[test]
fn a_symbol_helps_once_and_only_if_it_is_genuine() {
    let mut rival = Rival::new(200);
    let mut forged = rival.frame(7);
    *forged.last_mut().unwrap() ^= 1;
    assert_eq!(rival.hear(&forged, &[0]), None);
    assert_eq!(rival.send([7, 7, 8, 7], &[0]), 2);
}

#[test]
fn a_replay_keeps_helping_only_if_it_would_solve_the_block() {
    let enough = 200 + SPARE_SYMBOLS as u32;
    for (cycle, helped) in [(enough - 1, enough - 1), (enough, 3 * enough)] {
        assert_eq!(Rival::new(200).send((0..3 * cycle).map(|number| number % cycle), &[0]), helped);
    }
}

#[test]
fn symbols_that_are_chosen_for_their_low_rank_help_for_one_pass_only() {
    let mut rival = Rival::new(200);
    let geometry = rival.spec.geometry();
    let rows = Rows::new(&geometry);
    let is_poor =
        |leaf: &u32| rows.of(geometry.esi(*leaf)).iter().all(|column| usize::from(*column) > rows.columns() / 3);
    let poor: Vec<_> = geometry.leaves_of(0).filter(is_poor).take(600).collect();
    assert_eq!((poor.len(), rival.send(poor, &[0])), (600, 200 + SPARE_SYMBOLS as u32));
}

#[test]
fn a_block_helps_only_if_it_is_asked_for_and_is_not_far_ahead_of_the_others() {
    let mut rival = Rival::new(2000);
    let second = rival.spec.geometry().leaves_of(1);
    assert_eq!(rival.send(0..10, &[1]), 0);
    assert_eq!(rival.send(0..800, &[0, 1]), MOST_LEAD as u32);
    assert_eq!(rival.send(second.take(100), &[0, 1]), 100);
    assert_eq!(rival.send(800..1000, &[0, 1]), 100);
    assert_eq!(rival.send(1000..1010, &[]), 10, "any block helps while nothing is owed");
}
