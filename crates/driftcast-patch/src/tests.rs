//! Patches rebuild the new version exactly, stay small, and survive any input.

use std::io::Read;
use std::ops::Range;

use proptest::collection::vec;
use proptest::prelude::*;
use sha2::{Digest, Sha256};

use super::matcher::Index;
use super::script::Literals;
use super::*;

/// An old version over a small or a full alphabet, and a new one made by splicing it.
fn versions() -> impl Strategy<Value = (Vec<u8>, Vec<u8>)> {
    let splice = (any::<usize>(), 0..200usize, vec(any::<u8>(), 0..40), any::<usize>(), 0..400usize);
    (vec(any::<u8>(), 0..3000), prop_oneof![Just(1u8), Just(3), Just(255)], vec(splice, 0..8)).prop_map(
        |(bytes, mask, splices)| {
            let old: Vec<u8> = bytes.iter().map(|byte| byte & mask).collect();
            let mut new = old.clone();
            for (at, removed, added, from, moved) in splices {
                let at = at % (new.len() + 1);
                let moved = old.iter().skip(from % (old.len() + 1)).take(moved).copied();
                new.splice(at..new.len().min(at + removed), added.into_iter().chain(moved));
            }
            (old, new)
        },
    )
}

proptest! {
    #[test]
    fn a_patch_rebuilds_the_new_version_within_its_limit((old, new) in versions()) {
        let patch = diff(&old, &new);
        prop_assert_eq!(&apply(&old, &patch, new.len()).unwrap(), &new);
        prop_assert!(patch.len() <= compress(&new).len());
        if let Some(max_len) = new.len().checked_sub(1) {
            prop_assert_eq!(apply(&old, &patch, max_len), Err(PatchError::TooLong { max_len }));
        }
    }

    #[test]
    fn a_damaged_patch_never_panics_or_passes_its_limit(
        (old, new) in versions(), at in any::<usize>(), flip in 1..=255u8, kept in any::<usize>()
    ) {
        let mut patch = diff(&old, &new);
        let len = patch.len();
        patch[at % len] ^= flip;
        for (base, patch) in [(&old, &patch[..]), (&new, &patch[..]), (&old, &patch[..kept % len])] {
            prop_assert!(apply(base, patch, 4000).map_or(true, |out| out.len() <= 4000));
        }
    }

    #[test]
    fn arbitrary_bytes_never_panic_or_pass_the_limit(
        old in vec(any::<u8>(), 0..2000), form in 0..11u8, body in vec(prop_oneof![any::<u8>(), Just(0), Just(255)], 0..60)
    ) {
        let patch = [&[form], &body[..]].concat();
        prop_assert!(apply(&old, &patch, 100_000).map_or(true, |out| out.len() <= 100_000));
    }

    #[test]
    fn every_way_of_sending_literals_rebuilds_the_new_version((old, new) in versions(), size in 10..=16u32) {
        let edits = Index::new(&old).edits(&new, 8);
        for literals in [Literals::Bulk(whole::compress), Literals::Modelled { sample_bytes: 1 << size }] {
            let patch = script::encode(&old, &new, &edits, literals);
            prop_assert_eq!(&apply(&old, &patch, new.len()).unwrap(), &new);
        }
    }

    #[test]
    fn a_chain_of_scripts_reads_anywhere_as_the_version_that_they_make(
        (old, new) in versions(), (_, last) in versions(), size in 10..=16u32, start in 0..4000u64, len in 0..4000u64,
        flip in 1..=255u8
    ) {
        let last = [&new[new.len() / 2..], &last[..last.len() / 8], &new[..]].concat();
        let script = |old: &[u8], new: &[u8], literals| script::encode(old, new, &Index::new(old).edits(new, 8), literals);
        let (bulk, modelled) = (Literals::Bulk(whole::compress), Literals::Modelled { sample_bytes: 1 << size });
        let mut patches = [script(&old, &new, modelled), script(&new, &old, bulk), script(&old, &last, modelled)];
        let apply = |patches: &[Vec<u8>; 3]| apply_lazily(Bytes::from(old.clone()).into(), &patches.each_ref().map(|it| &it[..]));
        let (lazy, whole) = (apply(&patches).unwrap(), Blob::from(Bytes::from(last)));
        for range in [0..u64::MAX, start..start + len] {
            prop_assert_eq!(lazy.slice(range.clone()).to_bytes().unwrap(), whole.slice(range).to_bytes().unwrap());
        }
        let damaged = &mut patches[size as usize % 3];
        let at = start as usize % damaged.len();
        damaged[at] ^= flip;
        prop_assert!(apply(&patches).is_none_or(|lazy| lazy.slice(start..start + len).to_bytes().is_ok()));
    }

    #[test]
    fn a_chain_with_fixes_reads_anywhere_as_the_version_that_it_makes(
        (old, mut new) in versions(), period in 3..40usize, start in 0..4000u64, len in 0..4000u64, flip in 1..=255u8
    ) {
        new.iter_mut().step_by(period).for_each(|byte| *byte ^= flip);
        let mut last = [&new[new.len() / 2..], &new[..]].concat();
        last.iter_mut().step_by(period + 1).for_each(|byte| *byte = byte.wrapping_add(flip));
        let mut patches = [(&old, &new), (&new, &last)].map(|(old, new)| {
            let edits = Index::new(old).edits(new, 4);
            match fixes::Columns::new(old, new, &edits) {
                Some(columns) => columns.encode(|bytes| [&[FORM_STORED], bytes].concat()),
                None => script::encode(old, new, &edits, Literals::Bulk(whole::compress)),
            }
        });
        let read = |patches: &[Vec<u8>; 2], range| {
            let lazy = apply_lazily(Bytes::from(old.clone()).into(), &[&patches[0], &patches[1]])?;
            Some(lazy.slice(range).to_bytes().unwrap())
        };
        for range in [0..u64::MAX, start..start + len] {
            let expected = Blob::from(Bytes::from(last.clone())).slice(range.clone()).to_bytes().ok();
            prop_assert_eq!(read(&patches, range), expected);
        }
        let damaged = &mut patches[period % 2];
        let at = start as usize % damaged.len();
        damaged[at] ^= flip;
        if let Some(bytes) = read(&patches, 0..u64::MAX) {
            prop_assert_eq!(apply_all(old.clone().into(), &[&patches[0], &patches[1]], bytes.len()), Ok(bytes));
        }
    }

    #[test]
    fn every_form_rebuilds_the_new_version_and_survives_damage(
        (old, mut new) in versions(), period in 3..200usize, at in any::<usize>(), flip in 1..=255u8
    ) {
        new.iter_mut().step_by(period).for_each(|byte| *byte ^= 1);
        let columns = fixes::Columns::new(&old, &new, &Index::new(&old).edits(&new, 4));
        let mut patches = vec![prefixed::encode(&old, &new, usize::MAX)];
        patches.extend(columns.map(|columns| columns.encode(|bytes| [&[FORM_STORED], bytes].concat())));
        patches.extend([codec::Slow::Ppmd(4), codec::Slow::Lzma].map(|codec| codec.compress_head(&new, MAX_MODEL_BYTES).1));
        for mut patch in patches {
            prop_assert_eq!(&apply(&old, &patch, new.len()).unwrap(), &new);
            prop_assert!(memory_to_apply(old.len(), &patch, new.len()) >= new.len());
            let len = patch.len();
            patch[at % len] ^= flip;
            prop_assert!(apply(&old, &patch, 4000).map_or(true, |out| out.len() <= 4000));
        }
    }
}

/// Test data that no library's version can change.
pub(super) fn noise(seed: u64, len: usize) -> Vec<u8> {
    (0u64..).flat_map(|block| Sha256::digest([seed.to_le_bytes(), block.to_le_bytes()].concat())).take(len).collect()
}

/// The ids numbered in `range`, as sorted hex lines.
pub(super) fn id_list(range: Range<usize>) -> Vec<u8> {
    let mut lines: Vec<_> =
        noise(1, 16 * range.end).chunks(16).skip(range.start).map(|id| hex::encode(id) + "\n").collect();
    lines.sort();
    lines.concat().into_bytes()
}

/// Lines that recur from far back.
pub(super) fn rules(count: usize) -> Vec<u8> {
    let line = |pick: &u8| format!("deny route {} after {}:00\n", hex::encode(noise(u64::from(*pick), 12)), pick % 24);
    noise(2, count).iter().map(line).collect::<String>().into_bytes()
}

pub(super) fn checked_diff(old: &[u8], new: &[u8]) -> Vec<u8> {
    let patch = diff(old, new);
    assert!(apply(old, &patch, new.len()).unwrap() == new);
    patch
}

#[test]
fn twenty_ids_in_and_twenty_out_cost_little_more_than_their_information() {
    for ids in [12_000, 240_000] {
        let len = checked_diff(&id_list(0..ids), &id_list(20..ids + 20)).len();
        assert!(len <= 430, "{len} bytes for a list of {ids}");
    }
}

#[test]
fn a_replaced_stretch_costs_its_length_and_moved_ones_almost_nothing() {
    let old = noise(1, 3_000_000);
    let new = [&old[2_000_000..], &noise(2, 150_000), &old[..1_900_000]].concat();
    assert!(checked_diff(&old, &new).len() <= 150_030);
}

#[test]
fn incompressible_data_grows_by_one_byte() {
    for len in [0, 1, 50_000, 2_000_000] {
        let (old, new) = (noise(1, len), noise(2, len));
        assert_eq!(compress(&new).len(), len + 1);
        assert!(checked_diff(&old, &new).len() <= len + 1);
    }
}

#[test]
fn long_runs_of_one_byte_give_small_patches() {
    let old = vec![0; 4_000_000];
    let mut new = vec![0; 5_000_000];
    new.iter_mut().step_by(100_000).for_each(|byte| *byte = 1);
    assert!(checked_diff(&old, &new).len() < 200);
    assert!(checked_diff(&new, &old).len() < 200);
}

#[test]
fn errors_name_their_cause() {
    let (old, new) = (id_list(0..1000), id_list(2..1002));
    let patch = diff(&old, &new);
    assert_eq!(apply(&old[..100], &patch, new.len()), Err(PatchError::WrongBase));
    assert_eq!(apply(&old, &patch[..patch.len() / 2], new.len()), Err(PatchError::Malformed));
    assert_eq!(decompress(&compress(&new), 100), Err(PatchError::TooLong { max_len: 100 }));
    assert_eq!(decompress(&[99], 100), Err(PatchError::UnknownForm(99)));
    assert_eq!(decompress(&[], 100), Err(PatchError::Malformed));
}

/// Rows that differ only in a counter.
fn counted_rows(ids: impl Iterator<Item = usize>) -> Vec<u8> {
    ids.map(|id| format!("{{\"id\":{id},\"role\":\"driver\",\"depot\":\"north\"}}\n")).collect::<String>().into()
}

#[test]
fn rows_removed_from_repetitive_text_cost_a_few_bytes_each() {
    let kept = |id: &usize| id % 7919 != 77;
    assert!(checked_diff(&counted_rows(0..160_000), &counted_rows((0..160_000).filter(kept))).len() < 100);
}

#[test]
fn one_change_to_every_record_costs_almost_nothing() {
    let old = noise(1, 3_000_000);
    let records = || old.chunks(20);
    let changes: [Vec<u8>; 5] = [
        records().flat_map(|record| [&[record[0].wrapping_add(3)], &record[1..]].concat()).collect(),
        records().flat_map(|record| [&[record[0] ^ 4], &record[1..]].concat()).collect(),
        records().flat_map(|record| &record[..9]).copied().collect(),
        records().flat_map(|record| [record, b",allow,north,2026-01-01"].concat()).collect(),
        records().rev().flatten().copied().collect(),
    ];
    for (index, new) in changes.iter().enumerate() {
        let len = checked_diff(&old, new).len();
        assert!(len < 6000, "change {index} took {len} bytes");
    }
}

#[test]
fn shuffled_short_records_cost_little_more_than_their_order() {
    let old = noise(1, 8 << 16);
    let mut records: Vec<&[u8]> = old.chunks(8).collect();
    records.sort();
    assert!(checked_diff(&old, &records.concat()).len() < (5 << 16) / 2 + (1 << 13));
}

pub(super) fn digest(bytes: &[u8]) -> String {
    hex::encode(&Sha256::digest(bytes)[..8])
}

/// Words that follow one another at random.
pub(super) fn prose(len: usize) -> Vec<u8> {
    let words: Vec<_> =
        noise(4, 1024).chunks(4).map(|word| hex::encode(word).replace(['0', '1', '2'], "") + " ").collect();
    noise(5, len).iter().flat_map(|pick| words[usize::from(*pick)].bytes()).take(len).collect()
}

#[test]
fn a_checkpoint_does_not_jump_at_any_size() {
    let text = prose(12 << 20);
    let rate = |len: usize| compress(&text[..len]).len() as f64 / len as f64;
    for len in [1 << 20, codec::MAX_SLOW_BYTES] {
        assert!(rate(len + 50_000) < 1.02 * rate(len), "at {len}");
    }
}

fn streamed(checkpoint: Vec<u8>) -> Vec<u8> {
    let mut expanded = Vec::new();
    decompress_reader(std::io::Cursor::new(checkpoint)).unwrap().unwrap().read_to_end(&mut expanded).unwrap();
    expanded
}

#[test]
fn every_plain_checkpoint_expands_as_a_stream_within_the_allowance() {
    let bundles = [
        (prose(9 << 20), FORM_JOINED),
        (prose(300_000), FORM_PPMD),
        (counted_rows(0..30_000), FORM_LZMA),
        (id_list(0..300_000), FORM_ZSTD),
        (noise(1, 99), FORM_STORED),
    ];
    for (bundle, form) in bundles {
        let checkpoint = compress(&bundle);
        let needs = |head| Needs::of(Base::Checkpoint(head, checkpoint.len() as u64), &[], bundle.len() as u64);
        assert_eq!((checkpoint[0], needs(&checkpoint[..HEAD_BYTES as usize])), (form, needs(&checkpoint)));
        assert!(needs(&checkpoint).streamed_bytes.unwrap() <= driftcast_base::memory::WHOLE_ALLOWANCE_BYTES);
        assert!(streamed(checkpoint) == bundle);
    }
}

/// One input for each codec and setting. See `whole.rs` before changing these.
#[test]
fn golden_checkpoints_are_the_same_on_every_machine() {
    let inputs = [
        id_list(0..10_000),
        id_list(0..40_000),
        rules(30_000),
        counted_rows(0..30_000),
        prose(300_000),
        [vec![7; 100_000], noise(3, 1_100_000)].concat(),
        prose(9 << 20),
    ];
    let digests = inputs.map(|input| {
        let compressed = compress(&input);
        assert!(decompress(&compressed, input.len()).unwrap() == input);
        format!("{}:{}", compressed[0], digest(&compressed))
    });
    let expected = [
        "1:2d2d979c652ded84",
        "1:43e889e43b72b788",
        "4:d8b96f957ecb52c4",
        "5:1e40e8efbb88eaba",
        "4:c0f45bbb291df98c",
        "1:4783e2e9f81fec7f",
        "6:164a05ef8b1b892f",
    ];
    assert_eq!(digests, expected);
}

/// The digests are those that the first release of format 2 gave.
#[test]
fn golden_checkpoints_with_a_large_model_can_be_reproduced_and_streamed() {
    let digests = ["1e100260ab3f46a9", "b3c29bffc8050b39", "1416f8a61e41769e"];
    for (input, expected) in [rules(30_000), prose(300_000), prose(9 << 20)].iter().zip(digests) {
        let checkpoint = reproduce(input, |checkpoint| digest(checkpoint) == expected).unwrap();
        let needs = Needs::of(Base::Checkpoint(&checkpoint, checkpoint.len() as u64), &[], input.len() as u64);
        assert!(needs.least_bytes() <= driftcast_base::memory::SAFE_JOB_BYTES, "{needs:?}");
        assert!(streamed(checkpoint) == *input);
    }
}

/// One input for each of format 1's four settings, with the digests that its release gave.
#[test]
fn golden_checkpoints_of_format_1_can_be_reproduced() {
    let inputs =
        [id_list(0..10_000), id_list(0..40_000), rules(30_000), [vec![7; 100_000], noise(3, 1_100_000)].concat()];
    let digests = ["2d2d979c652ded84", "43e889e43b72b788", "b279b8ad2180f578", "c3d021f04bcdff76"];
    for (input, expected) in inputs.iter().zip(digests) {
        let checkpoint = reproduce(input, |checkpoint| digest(checkpoint) == expected).unwrap();
        assert!(decompress(&checkpoint, input.len()).unwrap() == *input);
    }
    assert_eq!(reproduce(&inputs[0], |_| false), None);
}

/// The differ may find better patches one day, but those already published must still apply.
#[test]
fn golden_patches_apply_on_every_machine() {
    let (old, new) = (id_list(0..200), id_list(2..202));
    for patch in [
        "02ff3df1fb8f5ca5a2833ba7fb96dc0fc528b7953a61c2aeb158deb216dee328bb32a5ef106e7b8af625c6330fda8ea928",
        "0310000000ff3df1fb8f5ca5a2833ba7fb96dc0fc50128b52ffd203d8d0100d2430b0ec0b70184927f558992447a5b75e23f29556074ba871bf4700fcf4aa3a632f8be9976e6058e8d1cea30d44c0500",
        "07c833001700000085120042450042c4091f03f0131e058d0300000039043d02100031fd476016754cddb65e0e1537526f9ba4b110e2e9c8f5a9b52ae0aebb68b83e5231d724c08eb6aed334ceca6539f366685ad2000100",
        "0828b52ffd60c818bd02008403323030323631343930613863666639396666376337636130653139376231373435613537396239613035366335316331343337326564636306002a2ee751ddf6a8e6f16cd854418949ccf34755f3484090e5f40f10",
    ] {
        assert!(apply(&old, &hex::decode(patch).unwrap(), new.len()).unwrap() == new);
    }
}

#[test]
fn a_chain_with_thousands_of_close_literal_runs_reads_from_a_checkpoint_that_is_expanded_again() {
    let mut random = fastrand::Rng::with_seed(1);
    let old: Vec<u8> = (0..300_000).map(|_| random.u8(b'a'..=b'p')).collect();
    let mut new = [&old[200_000..], &old[..250_000]].concat();
    new.iter_mut().step_by(97).for_each(|byte| *byte = random.u8(b'q'..=b'z'));
    let patch =
        script::encode(&old, &new, &Index::new(&old).edits(&new, 8), Literals::Modelled { sample_bytes: 1 << 12 });
    let base = expand_lazily(Bytes::from(compress(&old)).into(), old.len() as u64);
    let lazy = apply_lazily(base, &[&patch]).unwrap().reading_ahead(150_000);
    assert!(lazy.pieces().flat_map(Result::unwrap).eq(new.iter().copied()));
    assert_eq!(lazy.slice(7..99).to_bytes().unwrap(), new[7..99]);
}
