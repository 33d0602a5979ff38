//! The nodes that a payload's anchors have proved, at which the proofs of its symbols end.
//!
//! The last few anchors are enough on an honest link, and those stay in memory. A relay can push them out by replaying
//! others. From then on, each node that leaves the memory is kept in the flash, until the payload is whole.

use alloc::collections::VecDeque;
use alloc::vec;

use driftcast_format::payload::{NODE_BYTES, Node};
use embedded_storage::nor_flash::NorFlash;

use crate::store::{BLOCK_BYTES, Bits, File, Store};
use crate::{Error, Result};

/// This many nodes stay in memory, which is those of about the last ten anchors.
const RECENT_NODES: usize = 128;
/// The flash has a slot for each place below this. That reaches the anchors of the largest tree in the shortest frames.
const STORED_PLACES: usize = 2048;

#[derive(Default)]
pub struct Nodes {
    /// With their places, newest first.
    recent: VecDeque<(u16, Node)>,
    /// How many have come since a symbol was last of use.
    unused: usize,
    stored: Option<Stored>,
}

struct Stored {
    /// A block is 0 until it is needed. No record names them, so a restart forgets them.
    file: File,
    places: Bits,
}

/// The place of a node's block in the file, and its offset in that block. The first slot only has the block erased.
fn slot<F: NorFlash>(place: usize) -> (usize, u32) {
    let slot_bytes = NODE_BYTES.next_multiple_of(F::WRITE_SIZE);
    let slots = BLOCK_BYTES as usize / slot_bytes - 1;
    (place / slots, ((1 + place % slots) * slot_bytes) as u32)
}

impl Nodes {
    pub fn file(&self) -> Option<&File> {
        self.stored.as_ref().map(|stored| &stored.file)
    }

    pub fn forget_recent(&mut self) {
        self.recent = VecDeque::new();
    }

    pub fn note_useful_symbol(&mut self) {
        self.unused = 0;
    }

    /// A node that cannot be read counts as unknown, so that the next anchor brings it again.
    pub fn get<F: NorFlash>(&self, store: &mut Store<F>, place: u32) -> Option<Node> {
        let recent = self.recent.iter().find(|(own, _)| u32::from(*own) == place).map(|(_, node)| *node);
        recent.or_else(|| {
            let Stored { file, .. } = self.stored.as_ref().filter(|stored| stored.places.has(place as usize))?;
            let ((block, offset), mut node) = (slot::<F>(place as usize), Node::default());
            store.read(file, block as u32 * BLOCK_BYTES + offset, &mut node).ok().map(|()| node)
        })
    }

    pub fn add<F: NorFlash>(&mut self, store: &mut Store<F>, place: u32, node: Node) {
        if self.get(store, place).is_some() {
            return;
        }
        self.unused += 1;
        if self.unused > RECENT_NODES && self.stored.is_none() {
            let blocks = vec![0; slot::<F>(STORED_PLACES).0 + 1];
            let file = File { len: blocks.len() as u32 * BLOCK_BYTES, blocks };
            self.stored = Some(Stored { file, places: Bits::below(STORED_PLACES) });
        }
        if self.recent.len() == RECENT_NODES
            && let Some(((place, node), stored)) = self.recent.pop_back().zip(self.stored.as_mut())
            && stored.put(store, place.into(), &node).is_err_and(|error| !matches!(error, Error::NoRoom))
        {
            // The slot may be half written, so it starts afresh in other blocks.
            (self.stored, self.unused) = (None, 0);
        }
        self.recent.push_front((place as u16, node));
    }
}

impl Stored {
    fn put<F: NorFlash>(&mut self, store: &mut Store<F>, place: usize, node: &Node) -> Result<()> {
        if place >= STORED_PLACES || self.places.has(place) {
            return Ok(());
        }
        let (block, offset) = slot::<F>(place);
        let block = &mut self.file.blocks[block];
        if *block == 0 {
            *block = store.allocate()?;
            store.write_slot(*block, 0, node)?;
        }
        store.write_slot(*block, offset, node).map(|()| _ = self.places.set(place, true))
    }
}
