//! Symbols and anchors that have come before the release or the anchor which proves them. They stay in memory until then.

use alloc::boxed::Box;
use alloc::collections::VecDeque;

/// This holds about 48 parts of 200 bytes, which covers an anchor that is lost twice in a row.
const MAX_BYTES: usize = 10 * 1024;
/// What a part takes beside its bytes.
const OVERHEAD_BYTES: usize = 16;
/// Junk of the shortest parts would otherwise make the queue itself large.
const MAX_PARTS: usize = 64;

/// Why a part cannot be checked yet.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Lack {
    /// It is of a payload that is being fetched.
    Anchor,
    /// It is of no such payload, so it is most likely of a class that is not taken.
    Release,
}

/// Oldest first.
#[derive(Default)]
pub struct Waiting {
    parts: VecDeque<(Lack, Box<[u8]>)>,
    bytes: usize,
}

impl Waiting {
    pub fn len(&self) -> usize {
        self.parts.len()
    }

    pub fn push(&mut self, lack: Lack, part: Box<[u8]>) {
        while self.bytes + part.len() + OVERHEAD_BYTES > MAX_BYTES || self.parts.len() == MAX_PARTS {
            let foreign = self.parts.iter().position(|(lack, _)| *lack == Lack::Release);
            if self.remove(foreign.unwrap_or(0)).is_none() {
                return;
            }
        }
        self.bytes += part.len() + OVERHEAD_BYTES;
        self.parts.push_back((lack, part));
    }

    pub fn remove(&mut self, place: usize) -> Option<Box<[u8]>> {
        self.parts.remove(place).map(|(_, part)| part).inspect(|part| self.bytes -= part.len() + OVERHEAD_BYTES)
    }
}
