use proptest::prelude::*;

use super::*;

fn frames(capsule: &Capsule, points: impl IntoIterator<Item = u8>) -> Vec<Vec<u8>> {
    let frame = |point| {
        let mut frame = Vec::new();
        capsule.write_shard(&mut frame, point, &[[point; NAME_BYTES]]);
        frame
    };
    points.into_iter().map(frame).collect()
}

fn shards(frames: &[Vec<u8>]) -> Vec<Shard<'_>> {
    let parts = frames.iter().filter_map(|frame| encoding::decode::<(u8, &[u8])>(frame));
    parts.filter_map(|(_, bytes)| Shard::parse(bytes)).collect()
}

/// The payload's bytes, and then the statement.
fn solve(known: &[u8], shards: &[Shard<'_>]) -> Option<Vec<u8>> {
    let solver = Solver::new(known, shards)?;
    let statement = solver.statement().to_vec();
    Some([solver.payload(), statement].concat())
}

#[test]
fn every_pair_of_shards_gives_a_step_and_its_statement() {
    let log: Vec<u8> = (0..1209u32).map(|i| (i * i % 251) as u8).collect();
    let capsule = Capsule::new(ClassId::of("revocations"), 70_000, &log, &[7; 155], 280).unwrap();
    let known = &log[..capsule.shape().bytes_before(70_806).unwrap()];
    let frames = frames(&capsule, 0..=255);
    let shards = shards(&frames);
    assert_eq!((shards.len(), frames[0].len()), (256, part_bytes(280, 1)));
    for (place, first) in shards.iter().enumerate() {
        assert_eq!(solve(known, &[*first, *first]), None);
        for second in &shards[..place] {
            assert_eq!(solve(known, &[*first, *second]), Some([&log[..], &[7; 155]].concat()));
        }
    }
}

#[test]
fn sizes_over_the_limits_are_refused() {
    let new =
        |payload, statement, size| Capsule::new(ClassId::of("a"), 0, &vec![1; payload], &vec![2; statement], size);
    assert!(new(MAX_ENDING_BYTES, MAX_STATEMENT_BYTES, MAX_SYMBOL_BYTES).is_some() && new(1498, 100, 100).is_some());
    for (payload, statement, size) in [(4097, 100, 1000), (0, 513, 1000), (0, 100, 1451), (1499, 100, 100), (1, 1, 0)] {
        assert_eq!(new(payload, statement, size), None);
    }
}

proptest! {
    #[test]
    fn a_receiver_needs_as_many_shards_as_it_lacks_symbols(
        log in prop::collection::vec(any::<u8>(), 0..1200),
        known: prop::sample::Index,
        size in 90..700usize,
        points in Just(Vec::from_iter(0..=255u8)).prop_shuffle(),
    ) {
        let capsule = Capsule::new(ClassId::of("a"), 0, &log, &[9; 150], size).unwrap();
        let known = &log[..known.index(log.len() + 1)];
        let need = (log.len() - known.len() + 150 + TRAILER_BYTES).div_ceil(size);
        let frames = frames(&capsule, points[..need].iter().copied());
        prop_assert_eq!(solve(known, &shards(&frames[1..])), None);
        prop_assert_eq!(solve(known, &shards(&frames)), Some([&log[..], &[9; 150]].concat()));
    }
}
