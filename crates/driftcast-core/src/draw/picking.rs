//! Which leaves to ask for: the first that are neither here nor on their way, so that all guests share one small stock.

use std::ops::Range;

use super::{Lack, Want};
use crate::payload::{SUBTREE_LEAVES, Span};
use crate::wire::draw::{Ask, Run, stocked_leaves};

/// The leaves for at most `most` frames of so many symbols, and whether some block is left short. No leaf that has been `asked` for is picked, and those that
/// are counted on lower the need.
///
/// What another gateway owes of an urgent payload is not counted on, so the slower of two never delays a revocation.
pub fn pick(
    want: &Want<'_>,
    asked: impl Iterator<Item = (Range<u32>, bool)>,
    (mut most, per_frame): (u32, u32),
) -> (Vec<Run>, bool) {
    let (lack, geometry, mut runs) = (want.lack, want.lack.geometry(), Vec::new());
    if most == 0 {
        return (runs, false);
    }
    let elsewhere = want.elsewhere.iter().map(|leaves| (leaves.clone(), !want.is_urgent));
    let mut taken = Vec::from_iter(asked.chain(elsewhere));
    let mut is_short = false;
    taken.sort_by_key(|(leaves, _)| leaves.start);
    for block in (0..geometry.blocks).filter(|block| lack.need(*block) > 0) {
        let stocked = stocked_leaves(&geometry, block);
        let taken = || taken.iter().filter(|(leaves, _)| stocked.contains(&leaves.start));
        let counted = taken().filter(|(_, counts)| *counts).flat_map(|(leaves, _)| unseen(lack, leaves.clone()));
        let mut need = lack.need(block).saturating_sub(counted.map(|leaves| leaves.len() as u32).sum());
        let mut from = stocked.start;
        let gaps = taken().map(|(leaves, _)| leaves.clone()).chain(std::iter::once(stocked.end..stocked.end));
        let gaps = gaps.map(|leaves| {
            let start = from.min(leaves.start);
            from = from.max(leaves.end);
            start..leaves.start
        });
        for mut free in gaps.flat_map(|gap| unseen(lack, gap)) {
            while !free.is_empty() && need.min(most) > 0 && runs.len() < Ask::MAX_RUNS {
                let end = free.end.min((free.start + 1).next_multiple_of(SUBTREE_LEAVES));
                let count = (end - free.start).min(need).min(most * per_frame);
                let top = trusted_height(lack, Span::leaves(free.start..free.start + count, geometry.depth()));
                runs.push(Run { first: free.start, more: (count - 1) as u8, top });
                (free.start, need, most) = (free.start + count, need - count, most - count.div_ceil(per_frame));
            }
        }
        is_short |= need > 0;
        if most == 0 || runs.len() == Ask::MAX_RUNS {
            break;
        }
    }
    (runs, is_short)
}

/// The stretches of `leaves` that have not been seen.
fn unseen(lack: &dyn Lack, leaves: Range<u32>) -> impl Iterator<Item = Range<u32>> {
    let stretch = move |from: u32| {
        let start = lack.end_of_stretch(from, leaves.end, true);
        (start < leaves.end).then(|| start..lack.end_of_stretch(start, leaves.end, false))
    };
    std::iter::successors(stretch(leaves.start), move |last| stretch(last.end))
}

/// The lowest height at which the nodes over a span are all trusted.
fn trusted_height(lack: &dyn Lack, span: Span) -> u8 {
    let is_trusted = |height: &u8| span.at(*height).all(|index| lack.trusts(*height, index));
    (0..span.top).find(is_trusted).unwrap_or(span.top)
}
