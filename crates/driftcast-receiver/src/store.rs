//! Files in raw flash.
//!
//! The flash is cut into blocks of 4 KiB. The first sixth holds the [records](crate::record). A file is a list of the other
//! blocks, which are handed out in turn, so that they wear evenly. A file is written once, and no block is used again while
//! the newest record names it. So a power cut can spoil only what no record needs.

use alloc::vec;
use alloc::vec::Vec;
use core::ops::Range;

use embedded_storage::nor_flash::{NorFlash, NorFlashError};
use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};

use crate::{Error, MIN_FLASH_BYTES, Result};

pub const BLOCK_BYTES: u32 = 4096;
/// A larger flash is used up to this many blocks, which is 16 MiB.
const MAX_BLOCKS: usize = 4096;
/// This many blocks have room for six of the longest records, so that a few worn blocks can be passed over.
const MIN_RECORD_BLOCKS: u16 = 18;
/// A release erases about five blocks of files for each block of records.
const RECORD_SHARE: u16 = 6;
/// How much is read or written at once. It is the page of a serial flash.
pub const PAGE_BYTES: usize = 256;

/// A write that fails is tried in this many blocks, so that a few worn ones hold nothing up.
pub const TRIES: usize = 4;

/// Some drivers move only buffers that start at a whole word.
#[repr(align(4))]
struct Page([u8; PAGE_BYTES]);

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct File {
    pub blocks: Vec<u16>,
    pub len: u32,
}

impl File {
    /// The address of the byte at `offset`, and how many of the next `len` bytes lie beside it.
    fn locate(&self, offset: u32, len: usize) -> Result<(u32, usize)> {
        let (block, within) = (self.blocks.get((offset / BLOCK_BYTES) as usize), offset % BLOCK_BYTES);
        let address = u32::from(*block.ok_or(Error::Damaged)?) * BLOCK_BYTES + within;
        Ok((address, len.min((BLOCK_BYTES - within) as usize)))
    }
}

/// A set of small numbers.
pub struct Bits(Vec<u8>);

impl Bits {
    pub fn below(limit: usize) -> Self {
        Self(vec![0; limit.div_ceil(8)])
    }

    pub fn has(&self, number: usize) -> bool {
        self.0.get(number / 8).is_some_and(|byte| byte >> (number % 8) & 1 == 1)
    }

    /// Puts a number in or takes it out, and says whether that changed the set.
    pub fn set(&mut self, number: usize, is_in: bool) -> bool {
        let Some(byte) = self.0.get_mut(number / 8) else { return false };
        let differs = (*byte >> (number % 8) & 1 == 1) != is_in;
        *byte ^= u8::from(differs) << (number % 8);
        differs
    }
}

pub struct Store<F> {
    flash: F,
    /// The blocks that files may have.
    pool: Range<u16>,
    taken: Bits,
    /// The block that is handed out next, if it is free. Each record saves it.
    pub next_block: u16,
}

fn failed(error: impl NorFlashError) -> Error {
    Error::Flash(error.kind())
}

impl<F: NorFlash> Store<F> {
    pub fn new(flash: F) -> Result<Self> {
        const {
            assert!(
                (BLOCK_BYTES as usize).is_multiple_of(F::ERASE_SIZE),
                "the flash must erase 4 KiB or less at a time"
            );
            assert!(32usize.is_multiple_of(F::WRITE_SIZE), "the flash must write 32 bytes or fewer at a time");
            assert!(32usize.is_multiple_of(F::READ_SIZE), "the flash must read 32 bytes or fewer at a time");
        }
        if flash.capacity() < MIN_FLASH_BYTES {
            return Err(Error::SmallFlash(flash.capacity()));
        }
        let blocks = MAX_BLOCKS.min(flash.capacity() / BLOCK_BYTES as usize) as u16;
        let pool = MIN_RECORD_BLOCKS.max(blocks / RECORD_SHARE)..blocks;
        Ok(Self { flash, taken: Bits::below(blocks.into()), next_block: pool.start, pool })
    }

    /// How many blocks the records have. They are the first.
    pub fn record_blocks(&self) -> u16 {
        self.pool.start
    }

    /// Takes a block, which is not erased until something is written at its start.
    pub fn allocate(&mut self) -> Result<u16> {
        let from = self.next_block.clamp(self.pool.start, self.pool.end);
        let mut in_turn = (from..self.pool.end).chain(self.pool.start..from);
        let block = in_turn.find(|block| self.taken.set(usize::from(*block), true)).ok_or(Error::NoRoom)?;
        self.next_block = block + 1;
        Ok(block)
    }

    /// Frees a file that no record has named.
    pub fn release(&mut self, file: &File) {
        file.blocks.iter().for_each(|block| _ = self.taken.set(usize::from(*block), false));
    }

    /// Frees all but the files of the newest record.
    pub fn keep_only<'a>(&mut self, files: impl Iterator<Item = &'a File>) {
        self.taken.0.fill(0);
        files.flat_map(|file| &file.blocks).for_each(|block| _ = self.taken.set(usize::from(*block), true));
    }

    pub fn read(&mut self, file: &File, mut offset: u32, mut out: &mut [u8]) -> Result<()> {
        if u64::from(offset) + out.len() as u64 > file.len.into() {
            return Err(Error::Damaged);
        }
        while !out.is_empty() {
            let (address, len) = file.locate(offset, out.len())?;
            let (now, later) = out.split_at_mut(len);
            self.read_at(address, now)?;
            (offset, out) = (offset + len as u32, later);
        }
        Ok(())
    }

    fn read_at(&mut self, address: u32, out: &mut [u8]) -> Result<()> {
        if F::READ_SIZE == 1 {
            return self.flash.read(address, out).map_err(failed);
        }
        let (mut page, skipped) = (Page([0; _]), address as usize % F::READ_SIZE);
        let piece_bytes = PAGE_BYTES - F::READ_SIZE;
        for (address, piece) in (address - skipped as u32..).step_by(piece_bytes).zip(out.chunks_mut(piece_bytes)) {
            let whole = &mut page.0[..(skipped + piece.len()).next_multiple_of(F::READ_SIZE)];
            self.flash.read(address, whole).map_err(failed)?;
            piece.copy_from_slice(&whole[skipped..][..piece.len()]);
        }
        Ok(())
    }

    /// Gives `each` the bytes of `range`, a page at a time.
    pub fn pages(
        &mut self,
        file: &File,
        range: Range<u32>,
        mut each: impl FnMut(&mut Self, &[u8]) -> Result<()>,
    ) -> Result<()> {
        let mut page = Page([0; _]);
        for offset in range.clone().step_by(PAGE_BYTES) {
            let page = &mut page.0[..PAGE_BYTES.min((range.end - offset) as usize)];
            self.read(file, offset, page)?;
            each(self, page)?;
        }
        Ok(())
    }

    /// The hash of the whole file. `each` sees the very bytes that were hashed.
    pub fn sha256(&mut self, file: &File, mut each: impl FnMut(&[u8])) -> Result<[u8; 32]> {
        let mut hasher = Sha256::new();
        self.pages(file, 0..file.len, |_, page| {
            hasher.update(page);
            each(page);
            Ok(())
        })?;
        Ok(hasher.finalize().into())
    }

    /// Gives a file a fresh block in place of the one in which it ends.
    fn move_end(&mut self, file: &mut File) -> Result<()> {
        let block = self.allocate()?;
        let mut address = u32::from(block) * BLOCK_BYTES;
        self.pages(file, file.len - file.len % BLOCK_BYTES..file.len, |store, page| {
            address += page.len() as u32;
            store.write_at(address - page.len() as u32, page)
        })?;
        file.blocks[(file.len / BLOCK_BYTES) as usize] = block;
        Ok(())
    }

    /// Writes a few bytes at a word of a block, and pads them to whole words. Writing at its start erases the block first.
    pub fn write_slot(&mut self, block: u16, offset: u32, bytes: &[u8]) -> Result<()> {
        let mut page = Page([0; _]);
        page.0[..bytes.len()].copy_from_slice(bytes);
        self.write_at(u32::from(block) * BLOCK_BYTES + offset, &page.0[..bytes.len().next_multiple_of(F::WRITE_SIZE)])
    }

    /// Writes whole words within one block, and reads them back.
    fn write_at(&mut self, address: u32, bytes: &[u8]) -> Result<()> {
        if address.is_multiple_of(BLOCK_BYTES) {
            self.flash.erase(address, address + BLOCK_BYTES).map_err(failed)?;
        }
        self.flash.write(address, bytes).map_err(failed)?;
        let written = &mut [0; PAGE_BYTES][..bytes.len()];
        self.read_at(address, written)?;
        if written == bytes { Ok(()) } else { Err(Error::Worn) }
    }
}

/// How a writer may treat the block in which a file ends.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum End {
    /// Nothing has been written behind the file since the block was erased. It is moved only if a write fails.
    Clean,
    /// A write behind the file may have been cut short. No word may be written twice, so the block is moved first.
    Torn,
    /// It is clean, and may not be moved.
    Fixed,
}

/// Adds to the end of a file, and gives it more blocks as it needs them.
pub struct Writer<'a> {
    /// Its length leaves out what is still in the page.
    file: &'a mut File,
    page: Page,
    filled: usize,
    end: End,
}

impl<'a> Writer<'a> {
    /// The file must end at a whole word.
    pub fn new(file: &'a mut File, end: End) -> Self {
        Self { file, page: Page([0; _]), filled: 0, end }
    }

    pub fn len(&self) -> u32 {
        self.file.len + self.filled as u32
    }

    pub fn write(&mut self, store: &mut Store<impl NorFlash>, mut bytes: &[u8]) -> Result<()> {
        while !bytes.is_empty() {
            let room = PAGE_BYTES - self.len() as usize % PAGE_BYTES;
            let (now, later) = bytes.split_at(room.min(bytes.len()));
            self.page.0[self.filled..][..now.len()].copy_from_slice(now);
            (self.filled, bytes) = (self.filled + now.len(), later);
            if now.len() == room {
                self.flush(store)?;
            }
        }
        Ok(())
    }

    pub fn copy(&mut self, store: &mut Store<impl NorFlash>, source: &File, range: Range<u32>) -> Result<()> {
        store.pages(source, range, |store, page| self.write(store, page))
    }

    /// Reads back what has been written.
    pub fn read(&self, store: &mut Store<impl NorFlash>, offset: u32, out: &mut [u8]) -> Result<()> {
        let (stored, held) = out.split_at_mut(out.len().min(self.file.len.saturating_sub(offset) as usize));
        store.read(self.file, offset.min(self.file.len), stored)?;
        let start = offset.saturating_sub(self.file.len) as usize;
        held.copy_from_slice(self.page.0[..self.filled].get(start..start + held.len()).ok_or(Error::Damaged)?);
        Ok(())
    }

    pub fn finish(mut self, store: &mut Store<impl NorFlash>) -> Result<()> {
        if self.filled > 0 { self.flush(store) } else { Ok(()) }
    }

    fn flush<F: NorFlash>(&mut self, store: &mut Store<F>) -> Result<()> {
        if self.file.len / BLOCK_BYTES == self.file.blocks.len() as u32 {
            self.file.blocks.push(store.allocate()?);
        }
        let mut write = |moves_first: bool| {
            if moves_first {
                store.move_end(self.file)?;
            }
            let (address, _) = self.file.locate(self.file.len, self.filled)?;
            store.write_at(address, &self.page.0[..self.filled.next_multiple_of(F::WRITE_SIZE)])
        };
        let retries = if self.end == End::Fixed { 0 } else { TRIES - 1 };
        let mut outcome = write(self.end == End::Torn);
        for _ in 0..retries {
            outcome = outcome.or_else(|_| write(true));
        }
        outcome?;
        if self.end == End::Torn {
            self.end = End::Clean;
        }
        self.file.len += core::mem::take(&mut self.filled) as u32;
        Ok(())
    }
}

/// A new file with what `fill` writes.
pub fn create<F: NorFlash>(
    store: &mut Store<F>,
    fill: impl FnOnce(&mut Store<F>, &mut Writer<'_>) -> Result<()>,
) -> Result<File> {
    let mut file = File::default();
    let mut writer = Writer::new(&mut file, End::Clean);
    let written = fill(store, &mut writer).and_then(|()| writer.finish(store));
    written.inspect_err(|_| store.release(&file)).map(|()| file)
}
