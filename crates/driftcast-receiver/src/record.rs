//! The *record*: all that a receiver must not forget, written whole at each change into a ring of blocks.
//!
//! The intact record with the highest number counts. Each is written twice before anything depends on it. So one that is
//! torn by a power cut was never relied on, and one that decays later has a copy. The copy is begun only once the first is
//! whole. So a copy's header above every intact record shows that both have decayed, and no earlier record is then believed.
//!
//! ```text
//! record = header  body  the SHA-256 of both
//! header = "DCR1"  le64(number)  le16(the body's length)  is_copy:bool  H5(those fifteen bytes)
//! ```
//!
//! A record starts a block. Each further block starts with a zero, so that no statement inside it can pass for a record.

use alloc::vec;
use alloc::vec::Vec;

use driftcast_base::{encoding, hash};
use embedded_storage::nor_flash::NorFlash;
use postcard::ser_flavors::Flavor;
use serde::Serialize;
use serde::de::DeserializeOwned;
use sha2::{Digest, Sha256};

use crate::store::{BLOCK_BYTES, End, File, Store, TRIES, Writer};
use crate::{Error, Result};

const MAGIC: [u8; 4] = *b"DCR1";
const HEADER_BYTES: usize = 20;
const HASH_BYTES: usize = 32;
const MAX_BLOCKS: usize = 3;

/// The magic bytes, the number, the body's length, and whether it is the copy.
type Header = ([u8; 4], [u8; 8], [u8; 2], bool);

fn checksum(header: &Header) -> [u8; 5] {
    hash::cut(&[&encoding::encode(header)])
}

#[derive(Default)]
pub struct Ring {
    /// The highest that may be in the flash.
    number: u64,
    /// Where the next record is tried first.
    next_block: u16,
    /// The last two that were written whole, in that order. They are a record and its copy, unless the flash has failed.
    relied_on: [File; 2],
}

/// The blocks of a record that starts at `first`, unless its body is too long.
fn place(store: &Store<impl NorFlash>, first: u16, body_bytes: usize) -> Option<File> {
    let len = body_bytes.checked_add(HEADER_BYTES + HASH_BYTES)?;
    let count = Some((len - 1).div_ceil(BLOCK_BYTES as usize - 1)).filter(|count| *count <= MAX_BLOCKS)?;
    let blocks = (first..first + count as u16).map(|block| block % store.record_blocks()).collect();
    Some(File { blocks, len: (len + count - 1) as u32 })
}

/// The number and the place of the record that starts at a block, and whether it is a copy.
fn peek(store: &mut Store<impl NorFlash>, block: u16) -> Result<Option<(u64, File, bool)>> {
    let mut bytes = [0; HEADER_BYTES];
    store.read(&File { blocks: vec![block], len: BLOCK_BYTES }, 0, &mut bytes)?;
    let header = encoding::decode::<(Header, [u8; 5])>(&bytes).filter(|(header, sum)| checksum(header) == *sum);
    let Some(((MAGIC, number, len, is_copy), _)) = header else { return Ok(None) };
    Ok(place(store, block, u16::from_le_bytes(len).into()).map(|file| (u64::from_le_bytes(number), file, is_copy)))
}

/// A record's header and body, if it is intact.
fn read(store: &mut Store<impl NorFlash>, file: &File) -> Result<Option<Vec<u8>>> {
    let mut bytes = vec![0; file.len as usize];
    store.read(file, 0, &mut bytes)?;
    (1..file.blocks.len()).rev().for_each(|block| _ = bytes.remove(block * BLOCK_BYTES as usize));
    let hash = bytes.split_off(bytes.len() - HASH_BYTES);
    Ok((driftcast_base::sha256(&bytes) == *hash).then_some(bytes))
}

impl Ring {
    /// Finds the newest record, and says whether it has its copy.
    pub fn open<T: DeserializeOwned>(store: &mut Store<impl NorFlash>) -> Result<(Self, T, bool)> {
        let (mut number, mut copies, mut was_enrolled, mut finished) = (0, Vec::<File>::new(), false, 0);
        for block in 0..store.record_blocks() {
            let Some((own, file, is_copy)) = peek(store, block)? else { continue };
            // An enrolment that is cut short has begun only the first record.
            was_enrolled |= own > 1 || is_copy;
            finished = if is_copy { finished.max(own) } else { finished };
            if own >= number && read(store, &file)?.is_some() {
                copies.retain(|_| own == number);
                copies.push(file);
                number = own;
            }
        }
        let file = copies.last().filter(|_| number >= finished);
        let file = file.ok_or(if was_enrolled { Error::LostRecord } else { Error::NotEnrolled })?;
        let body = read(store, file)?.and_then(|bytes| encoding::decode(&bytes[HEADER_BYTES..]));
        let relied_on = [copies[0].clone(), file.clone()];
        Ok((Self { number, next_block: file.blocks[0], relied_on }, body.ok_or(Error::LostRecord)?, copies.len() > 1))
    }

    /// Writes the next record and its copy. After a failure it tries other blocks, and never those that are relied on.
    pub fn write(&mut self, store: &mut Store<impl NorFlash>, body: &impl Serialize) -> Result<()> {
        self.number += 1;
        for is_copy in [false, true] {
            let mut outcome = self.write_one(store, body, is_copy);
            for _ in 1..TRIES {
                outcome = outcome.or_else(|_| self.write_one(store, body, is_copy));
            }
            self.relied_on = [self.relied_on[1].clone(), outcome?];
        }
        Ok(())
    }

    fn write_one(&mut self, store: &mut Store<impl NorFlash>, body: &impl Serialize, is_copy: bool) -> Result<File> {
        let len = encoding::size(body);
        let header: Header = (MAGIC, self.number.to_le_bytes(), (len as u16).to_le_bytes(), is_copy);
        let is_free = |file: &File| !self.relied_on.iter().flat_map(|it| &it.blocks).any(|it| file.blocks.contains(it));
        let mut places = (0..store.record_blocks()).filter_map(|later| place(store, self.next_block + later, len));
        let mut file = File { len: 0, ..places.find(is_free).ok_or(Error::NoRoom)? };
        self.next_block = file.blocks[file.blocks.len() - 1] + 1;
        let writer = Writer::new(&mut file, End::Fixed);
        let mut sink = Sink { store, writer, hasher: Sha256::new(), outcome: Ok(()) };
        postcard::serialize_with_flavor(&(header, checksum(&header), body), &mut sink).map_err(|_| Error::NoRoom)?;
        sink.finish().map(|()| file)
    }
}

/// Takes a record as it is encoded, so that it is never whole in memory.
struct Sink<'a, F> {
    store: &'a mut Store<F>,
    writer: Writer<'a>,
    hasher: Sha256,
    /// Nothing more is written after a failure.
    outcome: Result<()>,
}

impl<F: NorFlash> Sink<'_, F> {
    fn put(&mut self, byte: u8) {
        let starts_further_block = self.writer.len() > 0 && self.writer.len().is_multiple_of(BLOCK_BYTES);
        if self.outcome.is_ok() {
            self.outcome = self.writer.write(self.store, &[0, byte][usize::from(!starts_further_block)..]);
        }
    }

    fn finish(mut self) -> Result<()> {
        self.hasher.finalize_reset().into_iter().for_each(|byte| self.put(byte));
        self.outcome.and_then(|()| self.writer.finish(self.store))
    }
}

impl<F: NorFlash> Flavor for &mut Sink<'_, F> {
    type Output = ();

    fn try_push(&mut self, byte: u8) -> postcard::Result<()> {
        self.hasher.update([byte]);
        self.put(byte);
        Ok(())
    }

    fn finalize(self) -> postcard::Result<()> {
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::chip::Chip;

    fn newest(chip: &Chip) -> (Store<Chip>, Ring, Vec<u8>) {
        let mut store = Store::new(chip.clone()).unwrap();
        let (ring, body, _) = Ring::open(&mut store).unwrap();
        (store, ring, body)
    }

    #[test]
    fn a_record_of_any_length_is_the_old_one_or_the_new_one_after_a_cut_in_any_operation() {
        let (mut chip, mut old) = (Chip::new(128), vec![0u8]);
        Ring::default().write(&mut Store::new(chip.clone()).unwrap(), &old).unwrap();
        // These fill one, two and three blocks to the last byte or just pass that, and go twice round the ring.
        for len in [4042, 4043, 12_232, 12_232, 8137, 8138, 12_232, 9, 12_232, 4043] {
            let new = vec![old[0] + 1; len];
            for cut in 0.. {
                let twin = chip.twin();
                let (mut store, mut ring, _) = newest(&twin);
                let first = twin.cells().operations;
                twin.cells().fails_from = Some(first + cut);
                let (is_written, (_, _, found)) = (ring.write(&mut store, &new).is_ok(), newest(&twin));
                assert!(found == new || (found == old && !is_written), "{len} bytes, cut in operation {cut}");
                if is_written {
                    (chip, old) = (twin, new);
                    chip.cells().fails_from = None;
                    break;
                }
            }
        }
        let (mut store, mut ring, _) = newest(&chip);
        assert!(matches!(ring.write(&mut store, &vec![0u8; 12_233]), Err(Error::NoRoom)));
    }

    #[test]
    fn a_record_inside_a_record_is_not_believed() {
        let [inner, outer] = [(); 2].map(|()| Chip::<4>::new(128));
        Ring { number: 99, ..Ring::default() }.write(&mut Store::new(inner.clone()).unwrap(), &vec![7u8]).unwrap();
        for before_block in 0..40 {
            let body = [&vec![0; BLOCK_BYTES as usize - before_block][..], &inner.cells().bytes[..64]].concat();
            Ring::default().write(&mut Store::new(outer.clone()).unwrap(), &body).unwrap();
            assert_eq!(newest(&outer).2, body);
        }
    }
}
