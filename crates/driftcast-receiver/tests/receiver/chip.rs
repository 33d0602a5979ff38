//! A flash chip in memory. It panics if it is used against the rules of `embedded-storage`, and can fail in any operation.

use std::cell::{RefCell, RefMut};
use std::rc::Rc;

use embedded_storage::nor_flash::{self, ErrorType, NorFlash, NorFlashErrorKind, ReadNorFlash};

pub const BLOCK_BYTES: usize = 4096;

/// It reads and writes `WORD` bytes at a time. A clone is the same chip.
#[derive(Clone)]
pub struct Chip<const WORD: usize = 4>(Rc<RefCell<Cells>>);

#[derive(Clone)]
pub struct Cells {
    pub bytes: Vec<u8>,
    /// Whether each byte may be written: it has been erased to the end, and no write to it has begun since.
    is_fresh: Vec<bool>,
    pub erasures: Vec<u32>,
    /// The writes and erasures so far.
    pub operations: u64,
    /// The operation that fails, and leaves its bytes undefined. So do all after it while this is set.
    pub fails_from: Option<u64>,
    rng: fastrand::Rng,
}

impl<const WORD: usize> Chip<WORD> {
    /// It comes with random bytes, and nothing erased.
    pub fn new(kib: usize) -> Self {
        let (mut bytes, mut rng) = (vec![0; 1024 * kib], fastrand::Rng::with_seed(1));
        rng.fill(&mut bytes);
        let (is_fresh, erasures) = (vec![false; bytes.len()], vec![0; bytes.len() / BLOCK_BYTES]);
        Self(Rc::new(Cells { bytes, is_fresh, erasures, operations: 0, fails_from: None, rng }.into()))
    }

    pub fn cells(&self) -> RefMut<'_, Cells> {
        self.0.borrow_mut()
    }

    /// Another chip with the same contents.
    pub fn twin(&self) -> Self {
        Self(Rc::new(self.cells().clone().into()))
    }
}

impl Cells {
    fn operate(&mut self, at: usize, bytes: &[u8], is_erasure: bool) -> Result<(), NorFlashErrorKind> {
        let (range, number) = (at..at + bytes.len(), self.operations);
        self.operations += 1;
        if self.fails_from.is_some_and(|first| number > first) {
            return Err(NorFlashErrorKind::Other);
        }
        let fails = self.fails_from == Some(number);
        assert!(is_erasure || !self.is_fresh[range.clone()].contains(&false), "{range:?} is not erased");
        self.is_fresh[range.clone()].fill(is_erasure && !fails);
        // A failed operation seems to have done nothing, all, its start, or some bits of each byte.
        let (way, done) =
            (if fails { fastrand::Rng::with_seed(number).u8(..4) } else { 1 }, self.rng.usize(..=bytes.len()));
        for (place, (cell, byte)) in self.bytes[range].iter_mut().zip(bytes).enumerate() {
            let mask = match way {
                1 => 0xff,
                2 if place < done => 0xff,
                3 => self.rng.u8(..),
                _ => 0,
            };
            *cell = (*cell & !mask) | (byte & mask);
        }
        if fails { Err(NorFlashErrorKind::Other) } else { Ok(()) }
    }
}

impl<const WORD: usize> ErrorType for Chip<WORD> {
    type Error = NorFlashErrorKind;
}

impl<const WORD: usize> ReadNorFlash for Chip<WORD> {
    const READ_SIZE: usize = WORD;

    fn read(&mut self, offset: u32, bytes: &mut [u8]) -> Result<(), Self::Error> {
        nor_flash::check_read(self, offset, bytes.len()).unwrap();
        bytes.copy_from_slice(&self.cells().bytes[offset as usize..][..bytes.len()]);
        Ok(())
    }

    fn capacity(&self) -> usize {
        self.cells().bytes.len()
    }
}

impl<const WORD: usize> NorFlash for Chip<WORD> {
    const WRITE_SIZE: usize = WORD;
    const ERASE_SIZE: usize = BLOCK_BYTES;

    fn erase(&mut self, from: u32, to: u32) -> Result<(), Self::Error> {
        nor_flash::check_erase(self, from, to).unwrap();
        self.cells().erasures[from as usize / BLOCK_BYTES] += 1;
        self.cells().operate(from as usize, &vec![0xff; (to - from) as usize], true)
    }

    fn write(&mut self, offset: u32, bytes: &[u8]) -> Result<(), Self::Error> {
        nor_flash::check_write(self, offset, bytes.len()).unwrap();
        self.cells().operate(offset as usize, bytes, false)
    }
}
