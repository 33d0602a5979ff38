//! The blocks that were last asked for, so that a crowd costs one minting of each.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Mutex;

use anyhow::Result;
use driftcast_core::Bytes;
use driftcast_core::mirror::BlockFile;
use driftcast_store::locked;

use crate::mirror::site::Block;

const MOST_BYTES: u64 = 256_000_000;
/// A large block takes far longer to mint than a small one, which is most often the urgent one.
const SMALL_BYTES: u64 = 300_000;

pub struct Minted {
    /// The last used first.
    kept: Mutex<VecDeque<(BlockFile, Bytes)>>,
    most_bytes: u64,
    /// One small block and one large are minted at a time, whatever strangers ask for.
    turns: [tokio::sync::Mutex<()>; 2],
}

impl Minted {
    pub fn new(memory_bytes: u64) -> Self {
        Self { kept: Mutex::default(), most_bytes: MOST_BYTES.min(memory_bytes / 8), turns: Default::default() }
    }

    /// A copy of some bytes of a block's file, so that a slow reader keeps no more than those in memory.
    pub async fn read(&self, block: &Block, range: Range<u64>) -> Result<Bytes> {
        let copy = |file: Bytes| Bytes::copy_from_slice(&file[range.start as usize..range.end as usize]);
        if let Some(file) = self.find(block.file) {
            return Ok(copy(file));
        }
        let _turn = self.turns[usize::from(block.file.spec.len > SMALL_BYTES)].lock().await;
        if let Some(file) = self.find(block.file) {
            return Ok(copy(file));
        }
        // Not a task of its own: a client that hung up would then free the turn while its minting went on.
        let file = tokio::task::block_in_place(|| block.mint())?;
        let mut kept = locked(&self.kept);
        let mut total_bytes = file.len() as u64;
        kept.retain(|(_, other)| {
            total_bytes += other.len() as u64;
            total_bytes <= self.most_bytes
        });
        kept.push_front((block.file, file.clone()));
        Ok(copy(file))
    }

    fn find(&self, file: BlockFile) -> Option<Bytes> {
        let mut kept = locked(&self.kept);
        let place = kept.iter().position(|(other, _)| *other == file)?;
        let found = kept.remove(place)?;
        kept.push_front(found);
        Some(kept[0].1.clone())
    }
}
