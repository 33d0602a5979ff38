//! Which genuine symbols of a payload a hostile device picks.

use std::sync::Arc;

use driftcast_core::payload::rank::{RankTracker, Rows};
use driftcast_core::payload::{CODEC_LINEAR, Geometry, SUBTREE_LEAVES};
use fastrand::Rng;

use super::arsenal::Target;

const SAMPLE_LEAVES: usize = 64;
const FEW_LEAVES: usize = 100;
/// Bounds the memory that replaying a large, old payload takes.
const MAX_REPLAYED_LEAVES: usize = 2048;
const MIN_AVOIDED_PERCENT: usize = 45;
/// The least share of its missing rank that a device is left without. Honest symbols then overlap with what it
/// holds, so it needs many more of them than that.
const DEPENDENT_DRAWS: usize = 4;
const LEFT_UNDONE_PERCENT: u32 = 25;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Choice {
    /// Spread over the tree, and without anchors: the raw material of junk.
    Sample,
    /// 100 symbols, or half of what a device one version behind needs.
    Few,
    /// Twice the source count, yet most of the work is left undone.
    Dependent,
    /// Enough to decode.
    Enough,
    /// All of the subtree with this number.
    Subtree(u32),
}

impl Choice {
    /// In rising order, and the same on every device.
    pub fn leaves(self, target: &Target) -> Vec<u32> {
        let geometry = target.spec.geometry();
        let mut rng = Rng::with_seed(u64::from_le_bytes(target.spec.id.tag()));
        let known = |block| geometry.known_symbols(block, target.known_bytes);
        let unsolved = (0..geometry.blocks).filter(|block| known(*block) < geometry.block_symbols);
        let mut leaves: Vec<u32> = match self {
            Self::Sample => (0..SAMPLE_LEAVES).map(|_| rng.u32(..geometry.leaves())).collect(),
            // Any symbols of the linear codec decode, once there are enough of them.
            Self::Dependent if target.spec.codec == CODEC_LINEAR => Self::Few.leaves(target),
            Self::Few => {
                let half = |block| (geometry.block_symbols - known(block)) as usize / 2;
                unsolved.flat_map(|block| geometry.leaves_of(block).take(half(block))).take(FEW_LEAVES).collect()
            }
            Self::Dependent => {
                let rows = Arc::new(Rows::new(&geometry));
                let worst = |block| {
                    let draws =
                        (0..DEPENDENT_DRAWS).map(|_| dependent(&geometry, &rows, block, known(block), &mut rng));
                    draws.max_by_key(|(leaves, undone)| (leaves.len(), *undone)).unwrap_or_default().0
                };
                unsolved.flat_map(worst).collect()
            }
            Self::Subtree(index) => (index * SUBTREE_LEAVES..(index + 1) * SUBTREE_LEAVES).collect(),
            Self::Enough => (0..geometry.blocks)
                .flat_map(|block| geometry.leaves_of(block).take(geometry.block_symbols as usize + 2))
                .take(MAX_REPLAYED_LEAVES)
                .collect(),
        };
        leaves.sort_unstable();
        leaves.dedup();
        leaves
    }
}

/// Leaves whose symbols sum none of a random 45% of the intermediate symbols, or of more if enough leaves remain.
///
/// A device that lacks only the end of a patch log needs so few symbols that even these would finish the job, so
/// its rank is tracked here too, and symbols that would help it too much are left out. Also returns how many it
/// then lacks.
fn dependent(geometry: &Geometry, rows: &Arc<Rows>, block: u32, known: u32, rng: &mut Rng) -> (Vec<u32>, u32) {
    // RaptorQ's last few columns are in every sum, so avoiding them would leave too few symbols.
    let source = geometry.block_symbols as usize;
    let mut turn_of: Vec<usize> = (0..source).collect();
    rng.shuffle(&mut turn_of);
    // How many columns can be avoided, in that order, before this leaf is ruled out.
    let tolerance = |leaf: u32| {
        let turns = rows.of(geometry.esi(leaf)).iter().filter_map(|column| turn_of.get(usize::from(*column)));
        turns.min().map_or(source, |turn| *turn)
    };
    let mut leaves: Vec<u32> = geometry.leaves_of(block).collect();
    leaves.retain(|leaf| tolerance(*leaf) * 100 >= source * MIN_AVOIDED_PERCENT);
    leaves.sort_by_cached_key(|leaf| std::cmp::Reverse(tolerance(*leaf)));

    let mut victim = RankTracker::new(rows.clone());
    for esi in 0..known {
        victim.keep(esi);
    }
    let undone = (victim.lacking() * LEFT_UNDONE_PERCENT).div_ceil(100);
    let is_harmless = |leaf: &u32| {
        let esi = geometry.esi(*leaf);
        if victim.lacking() > undone {
            victim.keep(esi);
        }
        !victim.is_useful(esi)
    };
    (leaves.into_iter().filter(is_harmless).take(2 * source).collect(), victim.lacking())
}
