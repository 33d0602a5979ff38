//! The patch-log policy, on sizes alone.

use driftcast_core::statement::{Gap, MAX_GAPS, MAX_SEGMENTS};
use driftcast_issuer::layout::{Layout, Whole};
use proptest::prelude::*;

const LIST: Whole = Whole { bundle_bytes: 400_000, compressed_bytes: 200_000 };
const SMALL: Whole = Whole { bundle_bytes: 50_000, compressed_bytes: 50_000 };

fn layouts(whole: Whole, steps: impl IntoIterator<Item = u64>) -> impl Iterator<Item = Layout> {
    steps.into_iter().scan(Layout::fresh(0, whole), move |layout, step| {
        *layout = layout.append(step, whole.bundle_bytes, |_| whole);
        Some(layout.clone())
    })
}

fn after(whole: Whole, steps: impl IntoIterator<Item = u64>) -> Layout {
    layouts(whole, steps).last().unwrap()
}

fn sizes(layout: &Layout) -> Vec<Vec<u64>> {
    layout.segments.iter().map(|steps| steps.iter().map(|step| step.end - step.start).collect()).collect()
}

#[test]
fn a_small_step_compresses_nothing() {
    let layout = Layout::fresh(0, LIST).append(500, LIST.bundle_bytes, |_| panic!("compressed"));
    assert_eq!((layout.checkpoint_position, sizes(&layout)), (0, vec![vec![500]]));
}

#[test]
fn the_stream_always_covers_a_hundred_steps_and_the_statement_stays_short() {
    let large = Whole { bundle_bytes: 8_000_000, compressed_bytes: 4_000_000 };
    for whole in [LIST, large] {
        for layout in layouts(whole, vec![400; 3000]).skip(100) {
            assert!(layout.stream().unwrap().len() >= 100 && layout.segments.len() <= 5, "{:?}", sizes(&layout));
        }
    }
}

#[test]
fn a_small_checkpoint_stays_in_the_stream_and_well_behind_the_newest_version() {
    for layout in layouts(SMALL, vec![300; 1000]).skip(40) {
        let step_bytes = 300 * layout.steps().count() as u64;
        assert!(
            layout.opens_with_checkpoint() && (12_000..=SMALL.compressed_bytes).contains(&step_bytes),
            "{layout:?}"
        );
    }
}

#[test]
fn tiny_steps_are_kept_for_as_long_as_they_cost_less_than_the_checkpoint() {
    assert_eq!(after(SMALL, vec![35; 1400]).log_start, 0);
    assert_eq!(after(LIST, vec![35; 4000]).log_start, 0);
}

#[test]
fn a_large_step_is_a_stable_segment_by_itself() {
    let maps = Whole { bundle_bytes: 8_000_000, compressed_bytes: 8_000_000 };
    assert_eq!(sizes(&after(maps, [100, 100, 400_000, 100])), [vec![100, 100], vec![400_000], vec![100]]);
}

#[test]
fn a_patch_as_large_as_the_whole_is_not_sent() {
    assert_eq!(after(LIST, [500, 190_000]), Layout::fresh(501, LIST));
}

#[test]
fn a_device_one_step_behind_a_new_checkpoint_still_patches() {
    let layout = after(LIST, [500, 70_000]);
    assert_eq!((layout.checkpoint_position, layout.log_start), (70_500, 0));
}

#[test]
fn a_bundle_that_shrank_gets_a_new_checkpoint_that_stays_out_of_the_stream() {
    let layout = Layout::fresh(0, LIST).append(20, 50_000, |_| SMALL);
    assert_eq!((layout.checkpoint_position, layout.checkpoint, layout.opens_with_checkpoint()), (20, SMALL, false));
}

#[test]
fn undone_steps_leave_a_gap() {
    let layout = Layout { position: 90_000, ..after(LIST, [500]) }.append(300, LIST.bundle_bytes, |_| LIST);
    assert_eq!((sizes(&layout), layout.gaps()), (vec![vec![500, 300]], vec![Gap { offset: 500, len: 89_500 }]));
}

#[test]
fn a_stream_with_too_many_gaps_loses_only_its_oldest_steps() {
    let mut layout = Layout::fresh(0, SMALL);
    for _ in 0..4 * MAX_GAPS {
        layout.position += 77;
        layout = layout.append(10, SMALL.bundle_bytes, |_| SMALL);
        assert!(layout.stream().is_some() && layout.gaps().len() < MAX_GAPS, "{layout:?}");
    }
}

proptest! {
    #[test]
    fn every_layout_is_bounded_and_leads_from_its_checkpoint(
        compressed_bytes in prop_oneof![1..5_000u64, 1..200_000u64, 1..90_000_000u64],
        steps in prop::collection::vec(
            (prop_oneof![8 => 1..900u64, 2 => 1..70_000u64, 1 => 1..900_000u64], prop::bool::weighted(0.1)),
            1..300,
        ),
    ) {
        let whole = Whole { bundle_bytes: compressed_bytes, compressed_bytes };
        let mut layout = Layout::fresh(0, whole);
        for (step, follows_undoing) in steps {
            let tip = layout.position;
            layout.position += if follows_undoing { 77 } else { 0 };
            prop_assert!(layout.gaps().len() <= MAX_GAPS);
            let next = layout.append(step, compressed_bytes, |_| whole);
            prop_assert_eq!(next.position, layout.position + if next.segments.is_empty() { 1 } else { step });
            prop_assert!(next.segments.len() <= MAX_SEGMENTS && next.segments.iter().all(|steps| !steps.is_empty()));
            let versions: Vec<_> = next.steps().map(|step| step.end).chain([next.log_start]).collect();
            prop_assert!(versions.contains(&next.checkpoint_position));
            prop_assert!(next.segments.is_empty() || versions.contains(&tip), "an up-to-date device cannot patch");
            let stream_bytes: u64 = next.stream().into_iter().flatten().map(|step| step.end - step.start).sum();
            prop_assert!(stream_bytes <= 168 * 1024);
            let since = next.steps().rev().skip(1).filter(|step| step.end > next.checkpoint_position);
            prop_assert!(since.map(|step| step.end - step.start).sum::<u64>() <= compressed_bytes.max(8192));
            layout = next;
        }
    }
}
