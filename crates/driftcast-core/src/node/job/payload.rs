//! Jobs on payloads: solving blocks, checking the whole, building its Merkle cap and minting from it.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;

use super::Outcome;
use super::records;
use crate::encoding;
use crate::memo;
use crate::node::prefix::Prefix;
use crate::payload::rank::{RankTracker, Rows};
use crate::payload::{self, MerkleCap, Node, PayloadSpec, SUBTREE_HEIGHT, Span, Subtree};
use crate::storage::{Key, Storage, StorageError};

pub struct Solve {
    pub spec: PayloadSpec,
    pub block: u32,
    pub ticket: u64,
    pub prefix: Prefix,
    /// The symbols that are in memory, by leaf.
    pub symbols: BTreeMap<u32, Bytes>,
    /// The stretches of the journal that have the others.
    pub spilled: Vec<Range<u32>>,
    pub rows: Option<Arc<Rows>>,
}

pub enum Solved {
    Bytes(Bytes),
    /// The symbols were not enough. `useful` is the leaves, in order, that raised the rank tracker's rank.
    Short {
        tracker: Box<RankTracker>,
        useful: Vec<u32>,
    },
    /// The linear codec takes this many symbols in all, at least.
    Takes(u32),
    PrefixUnreadable,
    JournalUnreadable(StorageError),
    /// Some of the spilled symbols are missing or damaged.
    JournalDamaged,
}

impl Solve {
    /// The size of a RaptorQ block that takes as long. The linear codec's elimination is cubic in the unknowns.
    pub fn work_bytes(&self) -> u64 {
        let unknowns = if self.spec.codec == payload::CODEC_LINEAR { self.symbols.len() as u64 } else { 0 };
        self.spec.geometry().block_bytes() as u64 + unknowns.pow(3) / 90
    }

    pub fn run(&self, storage: &dyn Storage) -> Solved {
        if self.spec.codec == payload::CODEC_LINEAR {
            let symbols = self.symbols.iter().map(|(leaf, symbol)| (*leaf, &symbol[..]));
            return match self.prefix.solve_linear(&self.spec, symbols, storage) {
                Some(Ok(bytes)) => Solved::Bytes(memo::share(bytes)),
                Some(Err(more)) => Solved::Takes(self.symbols.len() as u32 + more),
                None => Solved::PrefixUnreadable,
            };
        }
        let geometry = self.spec.geometry();
        let (size, share) = (geometry.symbol_size, geometry.bytes_of(self.block));
        let known_symbols = self.prefix.known_symbols(&self.spec, self.block);
        let known_bytes = known_symbols as usize * size;
        let mut known = vec![0; known_bytes.min(geometry.block_bytes() - (share.end - share.start) as usize)];
        let from_prefix = share.start..share.start + (known_bytes - known.len()) as u64;
        if self.prefix.read(from_prefix, storage, &mut known).is_none() {
            return Solved::PrefixUnreadable;
        }
        let mut symbols = self.symbols.clone();
        match records::read_back(&self.spec, &self.spilled, storage, &mut symbols) {
            Ok(()) => {}
            Err(Fault::Damaged) => return Solved::JournalDamaged,
            Err(Fault::Unreadable(error)) => return Solved::JournalUnreadable(error),
        }
        let by_leaf = symbols.iter().map(|(leaf, symbol)| (*leaf, &symbol[..]));
        if let Some(bytes) = payload::solve(&geometry, self.block, &known, by_leaf) {
            return Solved::Bytes(memo::share(bytes));
        }
        let rows = self.rows.clone().unwrap_or_else(|| Rows::shared(&geometry));
        let mut tracker = Box::new(RankTracker::new(rows));
        for esi in 0..known_symbols {
            tracker.keep(esi);
        }
        let useful = symbols.into_keys().filter(|leaf| tracker.keep(geometry.esi(*leaf))).collect();
        Solved::Short { tracker, useful }
    }
}

/// Why a stored payload could not be used.
#[derive(Debug)]
pub enum Fault {
    /// The file is missing, or has other bytes.
    Damaged,
    /// A read failed, which says nothing about the file.
    Unreadable(StorageError),
}

impl From<StorageError> for Fault {
    fn from(error: StorageError) -> Self {
        if error == StorageError::Missing { Self::Damaged } else { Self::Unreadable(error) }
    }
}

pub fn is_payload(spec: &PayloadSpec, bytes: &Bytes) -> bool {
    bytes.len() as u64 == spec.len && spec.matches(&memo::sha256(bytes))
}

/// Hashes a stored payload.
pub fn examine(spec: &PayloadSpec, storage: &dyn Storage) -> Result<(), Fault> {
    let stored = storage.open(&Key::Payload(spec.id))?;
    let is_sound = stored.len() == spec.len && spec.matches(&stored.sha256().map_err(StorageError::from)?);
    if is_sound { Ok(()) } else { Err(Fault::Damaged) }
}

/// For a job whose use of a payload has failed. If the file proves sound, the read is to blame.
pub fn diagnose(spec: &PayloadSpec, storage: &dyn Storage) -> Fault {
    let misread = || Fault::Unreadable(StorageError::Io(format!("a read of payload {} went wrong", spec.id)));
    examine(spec, storage).err().unwrap_or_else(misread)
}

pub fn open_merkle_cap(spec: &PayloadSpec, bytes: &Bytes) -> Option<Arc<MerkleCap>> {
    let name = encoding::encode(&("crown", spec));
    Option::clone(&memo::recall(&name, &[bytes], || MerkleCap::from_bytes(spec, bytes).map(Arc::new)))
}

pub fn index(spec: PayloadSpec, storage: &dyn Storage) -> Result<Outcome, Fault> {
    examine(&spec, storage)?;
    let stored = storage.read(&Key::MerkleCap(spec.id), None).ok();
    if let Some(merkle_cap) = stored.and_then(|stored| open_merkle_cap(&spec, &stored)) {
        return Ok(Outcome::Indexed { spec, merkle_cap, unsaved: None });
    }
    let (geometry, mut roots) = (spec.geometry(), Vec::new());
    for block in 0..geometry.blocks {
        let (bytes, leaves) =
            (storage.read(&Key::Payload(spec.id), Some(geometry.bytes_of(block)))?, geometry.leaves_of(block));
        if bytes.len() != geometry.bytes_of(block).count() {
            return Err(diagnose(&spec, storage));
        }
        let subtrees = leaves.start >> SUBTREE_HEIGHT..leaves.end >> SUBTREE_HEIGHT;
        let name = encoding::encode(&("roots", spec, subtrees.start, subtrees.len()));
        let of_block = memo::recall(&name, &[&bytes], || Subtree::roots(&spec, subtrees.clone(), &bytes));
        roots.extend_from_slice(of_block.as_flattened());
    }
    // If the signed root is not these bytes' root, the payload can still be used but never served.
    let built = memo::share(roots.into());
    Ok(open_merkle_cap(&spec, &built).map_or(Outcome::Nothing, |merkle_cap| Outcome::Indexed {
        spec,
        merkle_cap,
        unsaved: Some(built),
    }))
}

/// A subtree, with the roots of all the subtrees in `covering_span` if it is not alone there.
/// `solved` is the subtree's block, if the payload is not in the store yet.
pub fn mint(
    spec: &PayloadSpec,
    subtree: u32,
    covering_span: Span,
    solved: Option<Bytes>,
    storage: &dyn Storage,
) -> Option<(Arc<Subtree>, Vec<Node>)> {
    let geometry = spec.geometry();
    let share = geometry.bytes_of(geometry.block_of(subtree << SUBTREE_HEIGHT));
    let bytes = solved.or_else(|| storage.read(&Key::Payload(spec.id), Some(share)).ok())?;
    let name = encoding::encode(&("mint", spec, subtree));
    let minted = Arc::new(Option::clone(&memo::recall(&name, &[&bytes], || Subtree::mint(spec, subtree, &bytes)))?);
    if covering_span.count == 1 {
        return Some((minted, Vec::new()));
    }
    let name = encoding::encode(&("roots", spec, covering_span.first, covering_span.count));
    let roots = memo::recall(&name, &[&bytes], || Subtree::roots(spec, covering_span.at(SUBTREE_HEIGHT), &bytes));
    Some((minted, Vec::clone(&roots)))
}
