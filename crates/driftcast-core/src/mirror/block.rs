//! The file of one block of a payload: its first leaves, each behind the nodes that prove it.
//!
//! A mirror holds symbols and not the payload's bytes, since only symbols lie under the signed tree. So any range can be
//! checked as it arrives, and counts together with symbols from other links.

use std::ops::Range;

use super::PAYLOADS;
use crate::payload::{
    Branch, MerkleCap, NODE_BYTES, Nodes, PayloadSpec, ProofError, SUBTREE_HEIGHT, SUBTREE_LEAVES, Span, Subtree, Tree,
};
use crate::wire;

/// One record in this many is proved up to the root, so that a reader can start there. Each of the others is proved up
/// to a node that the records before it have shown, which takes one node on average.
pub const RESTART_RECORDS: u32 = 64;
/// Each symbol beyond a block's own number makes a failed solve about 256 times less likely.
const SPARE_RECORDS: u32 = 16;

/// Where one block's symbols are, and how they are laid out.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct BlockFile {
    /// The payload.
    pub spec: PayloadSpec,
    /// The block's number.
    pub block: u32,
}

/// Checks a block's records, one after another.
pub struct BlockReader {
    file: BlockFile,
    next: u32,
    tree: Tree,
}

impl BlockFile {
    /// All the files of a payload.
    pub fn all(spec: &PayloadSpec) -> impl Iterator<Item = Self> + use<> {
        let spec = *spec;
        (0..spec.geometry().blocks).map(move |block| Self { spec, block })
    }

    /// Its path within the mirror.
    pub fn path(&self) -> String {
        format!("{PAYLOADS}/{}-{}", self.spec.id, self.block)
    }

    /// How many records it has.
    pub fn records(&self) -> u32 {
        self.spec.geometry().block_symbols + SPARE_RECORDS
    }

    /// Its length.
    pub fn file_bytes(&self) -> u64 {
        self.bytes_of(0..self.records()).end
    }

    /// Where these records lie in it.
    pub fn bytes_of(&self, records: Range<u32>) -> Range<u64> {
        let offset = |end: u32| (0..end).map(|record| self.record_bytes(record) as u64).sum();
        offset(records.start)..offset(records.end)
    }

    /// The leaf that a record holds.
    pub fn leaf(&self, record: u32) -> u32 {
        self.spec.geometry().leaves_of(self.block).start + record
    }

    /// Makes the file from the block's share of the payload. `None` if those are not the bytes that were signed.
    pub fn mint(&self, share: &[u8], merkle_cap: &MerkleCap) -> Option<Vec<u8>> {
        let mut out = Vec::with_capacity(self.file_bytes() as usize);
        for first in (0..self.records()).step_by(SUBTREE_LEAVES as usize) {
            let subtree = Subtree::mint(&self.spec, self.leaf(first) >> SUBTREE_HEIGHT, share)?;
            merkle_cap.node(SUBTREE_HEIGHT, subtree.index()).filter(|signed| *signed == subtree.root())?;
            for span in (first..self.records().min(first + SUBTREE_LEAVES)).map(|record| self.span(record)) {
                for (height, index) in span.siblings() {
                    out.extend((&subtree, merkle_cap).node(height, index)?);
                }
                out.extend_from_slice(subtree.symbols(span.at(0)));
            }
        }
        Some(out)
    }

    fn span(&self, record: u32) -> Span {
        let is_restart = record.is_multiple_of(RESTART_RECORDS);
        let top = if is_restart { self.spec.geometry().depth() } else { record.trailing_zeros() as u8 };
        Span::leaves(self.leaf(record)..self.leaf(record) + 1, top)
    }

    fn record_bytes(&self, record: u32) -> usize {
        usize::from(self.span(record).top) * NODE_BYTES + usize::from(self.spec.symbol_size)
    }
}

impl BlockReader {
    /// A reader that starts at the file's first byte.
    pub fn new(file: BlockFile) -> Self {
        Self { file, next: 0, tree: Tree::new(&file.spec) }
    }

    /// A reader that starts at `record` if `known` has the node at which its proof ends, and else at the restart before.
    pub fn resuming(file: BlockFile, record: u32, known: &Tree) -> Self {
        let (mut tree, Span { first, top, .. }) = (Tree::new(&file.spec), file.span(record));
        let anchor = Span { height: top, first: first >> top, count: 1, top: file.spec.geometry().depth() };
        let proof: Option<Vec<_>> = anchor.siblings().map(|(height, index)| known.node(height, index)).collect();
        let is_anchored = proof.zip(known.node(top, anchor.first)).is_some_and(|(proof, node)| {
            tree.verify(&Branch { span: anchor, proof: proof.as_flattened(), has_symbols: false, content: &node })
                .is_ok()
        });
        Self { file, next: if is_anchored { record } else { record - record % RESTART_RECORDS }, tree }
    }

    /// The file that it reads.
    pub fn file(&self) -> BlockFile {
        self.file
    }

    /// The record that comes next.
    pub fn record(&self) -> u32 {
        self.next
    }

    /// Checks the record at the front of `bytes`, moves past it, and returns its symbol as a frame with the whole proof.
    /// `None` if the record is not all there, or the file has ended.
    pub fn take(&mut self, bytes: &mut &[u8]) -> Option<Result<Vec<u8>, ProofError>> {
        let next = Some(self.next).filter(|next| *next < self.file.records())?;
        let (span, record) = (self.file.span(next), bytes.split_off(..self.file.record_bytes(next))?);
        let (proof, content) = record.split_at(span.proof_bytes());
        Some(self.tree.verify(&Branch { span, proof, has_symbols: true, content }).and_then(|()| {
            let (mut frame, whole) = (Vec::new(), Span { top: self.file.spec.geometry().depth(), ..span });
            wire::write_symbols(&mut frame, self.file.spec.id, &whole, &self.tree).ok_or(ProofError::Unanchored)?;
            frame.extend_from_slice(content);
            self.next += 1;
            Ok(frame)
        }))
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;
    use crate::payload::{CODEC_LINEAR, CODEC_RAPTORQ, Coder};

    fn last_block(codec: u8, len: usize) -> (BlockFile, Vec<u8>) {
        let bytes: Vec<u8> = (0..len).map(|i| (i % 251) as u8).collect();
        let (spec, merkle_cap) = Coder::with_codec(codec, bytes.clone().into(), 20).run();
        let file = BlockFile::all(&spec).last().unwrap();
        let share = &bytes[spec.geometry().bytes_of(file.block).start as usize..];
        assert_eq!(file.mint(&vec![7; share.len()], &merkle_cap), None);
        (file, file.mint(share, &merkle_cap).unwrap())
    }

    fn read(reader: &mut BlockReader, mut bytes: &[u8]) -> Result<usize, ProofError> {
        std::iter::from_fn(|| reader.take(&mut bytes)).try_fold(0, |count, frame| frame.map(|_| count + 1))
    }

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(24))]

        #[test]
        fn a_reader_resumes_at_any_record_and_notices_any_wrong_byte(
            (codec, len) in prop_oneof![(Just(CODEC_LINEAR), 1..6_000usize), (Just(CODEC_RAPTORQ), 1..50_000usize)],
            cut: prop::sample::Index,
            wrong: prop::sample::Index,
        ) {
            let (file, mut bytes) = last_block(codec, len);
            prop_assert_eq!(bytes.len() as u64, file.file_bytes());
            let cut = cut.index(file.records() as usize) as u32;
            let mut first = BlockReader::new(file);
            prop_assert_eq!(read(&mut first, &bytes[..file.bytes_of(0..cut).end as usize + 1]), Ok(cut as usize));

            for (known, start) in [(&first.tree, cut), (&Tree::new(&file.spec), cut - cut % RESTART_RECORDS)] {
                let mut second = BlockReader::resuming(file, cut, known);
                prop_assert_eq!(second.record(), start);
                let rest = &bytes[file.bytes_of(0..start).end as usize..];
                prop_assert_eq!(read(&mut second, rest), Ok((file.records() - start) as usize));
            }

            // A restart's proof repeats nodes that the reader has, and those are not looked at.
            let symbol_end = file.bytes_of(0..cut + 1).end as usize;
            bytes[symbol_end - 1 - wrong.index(20)] ^= 1;
            let mut third = BlockReader::new(file);
            prop_assert_eq!(read(&mut third, &bytes), Err(ProofError::Forged));
            prop_assert_eq!(third.record(), cut);
        }
    }
}
