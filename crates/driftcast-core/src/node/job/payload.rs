//! Jobs on payloads: solving blocks, storing the whole, building its crown and minting from it.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;

use super::Outcome;
use crate::encoding;
use crate::memo;
use crate::parcel::ParcelPayload;
use crate::payload::rank::{Rows, Sieve};
use crate::payload::{self, Coder, Crown, Node, PayloadId, PayloadSpec, SHEAF_HEIGHT, Sheaf, Span};
use crate::storage::{Key, Storage, StorageError};

/// The first bytes of a payload, as stretches of payloads that are in the store.
#[derive(Clone, Debug, Default)]
pub struct Prefix(Vec<(PayloadId, Range<u64>)>);

impl Prefix {
    pub fn push(&mut self, source: PayloadId, range: Range<u64>) {
        self.0.push((source, range));
    }

    pub fn len(&self) -> u64 {
        self.0.iter().map(|(_, range)| range.end - range.start).sum()
    }

    /// Appends the bytes in `wanted`, which must lie within the prefix.
    fn read(&self, wanted: Range<u64>, storage: &dyn Storage, out: &mut Vec<u8>) -> Option<()> {
        let (mut at, full_len) = (0, out.len() as u64 + wanted.end - wanted.start);
        for (source, range) in &self.0 {
            let len = range.end - range.start;
            let (start, end) = (wanted.start.max(at), wanted.end.min(at + len));
            if start < end {
                let range = range.start + start - at..range.start + end - at;
                out.extend_from_slice(&storage.read(&Key::Payload(*source), Some(range)).ok()?);
            }
            at += len;
        }
        (out.len() as u64 == full_len).then_some(())
    }
}

pub struct Solve {
    pub spec: PayloadSpec,
    pub block: u32,
    pub ticket: u64,
    pub prefix: Prefix,
    /// In order.
    pub leaves: Vec<u32>,
    /// The leaves' symbols, end to end.
    pub symbols: Vec<u8>,
    pub rows: Option<Arc<Rows>>,
}

pub enum Solved {
    Bytes(Bytes),
    /// The symbols were not enough. `useful` is the leaves, in order, that raised the sieve's rank.
    Short {
        sieve: Box<Sieve>,
        useful: Vec<u32>,
    },
    PrefixUnreadable,
}

impl Solve {
    pub fn run(&self, storage: &dyn Storage) -> Solved {
        let geometry = self.spec.geometry();
        let (size, share) = (geometry.symbol_size, geometry.bytes_of(self.block));
        let known_symbols = geometry.known_symbols(self.block, self.prefix.len());
        let known_bytes = known_symbols as usize * size;
        let mut known = vec![0; known_bytes.min(geometry.block_bytes() - (share.end - share.start) as usize)];
        let from_prefix = share.start..share.start + (known_bytes - known.len()) as u64;
        if self.prefix.read(from_prefix, storage, &mut known).is_none() {
            return Solved::PrefixUnreadable;
        }
        let symbols = self.leaves.iter().copied().zip(self.symbols.chunks_exact(size));
        if let Some(bytes) = payload::solve(&geometry, self.block, &known, symbols) {
            return Solved::Bytes(memo::share(bytes));
        }
        let name = encoding::encode(&("rows", geometry.block_symbols));
        let rows = self.rows.clone().unwrap_or_else(|| memo::recall(&name, &[], || Rows::new(&geometry)));
        let mut sieve = Box::new(Sieve::new(rows));
        for esi in 0..known_symbols {
            sieve.keep(esi);
        }
        let useful = self.leaves.iter().copied().filter(|leaf| sieve.keep(geometry.esi(*leaf))).collect();
        Solved::Short { sieve, useful }
    }
}

pub enum Sealed {
    /// With the crown, if that came with the bytes.
    Stored(Option<Arc<Crown>>),
    WrongBytes,
    Refused(StorageError),
}

pub fn seal(spec: &PayloadSpec, prefix: &Prefix, blocks: Vec<Option<Bytes>>, storage: &dyn Storage) -> Sealed {
    let mut bytes = Vec::with_capacity(spec.len as usize);
    for (number, block) in (0..).zip(blocks) {
        match block {
            Some(block) => bytes.extend_from_slice(&block),
            None if prefix.read(spec.geometry().bytes_of(number), storage, &mut bytes).is_some() => {}
            None => return Sealed::WrongBytes,
        }
    }
    adopt(spec, vec![ParcelPayload { bytes: memo::share(bytes.into()), crown: None }], storage)
}

pub fn adopt(spec: &PayloadSpec, candidates: Vec<ParcelPayload>, storage: &dyn Storage) -> Sealed {
    let Some(found) = candidates.into_iter().find(|found| is_payload(spec, &found.bytes)) else {
        return Sealed::WrongBytes;
    };
    if let Err(error) = storage.write(&Key::Payload(spec.id), found.bytes) {
        return Sealed::Refused(error);
    }
    // Either of these failing costs only space or time, and the next start puts it right.
    let _ = storage.remove(&Key::Journal(spec.id));
    Sealed::Stored(found.crown.and_then(|bytes| {
        let crown = open_crown(spec, &bytes)?;
        let _ = storage.write(&Key::Crown(spec.id), bytes);
        Some(crown)
    }))
}

pub fn is_payload(spec: &PayloadSpec, bytes: &Bytes) -> bool {
    bytes.len() as u64 == spec.len && spec.matches(&memo::sha256(bytes))
}

pub fn read_checked(spec: &PayloadSpec, storage: &dyn Storage) -> Option<Bytes> {
    storage.read(&Key::Payload(spec.id), None).ok().filter(|bytes| is_payload(spec, bytes))
}

fn open_crown(spec: &PayloadSpec, bytes: &Bytes) -> Option<Arc<Crown>> {
    let name = encoding::encode(&("crown", spec));
    Option::clone(&memo::recall(&name, &[bytes], || Crown::from_bytes(spec, bytes).map(Arc::new)))
}

pub fn index(spec: PayloadSpec, storage: &dyn Storage) -> Outcome {
    let Some(bytes) = read_checked(&spec, storage) else { return Outcome::PayloadDamaged(spec.id) };
    let stored = storage.read(&Key::Crown(spec.id), None).ok();
    if let Some(crown) = stored.and_then(|stored| open_crown(&spec, &stored)) {
        return Outcome::Indexed { spec, crown, unsaved: None };
    }
    let build = || memo::share(Coder::of(&spec, bytes.clone()).run().1.to_bytes().into());
    let built = Bytes::clone(&memo::recall(&encoding::encode(&("index", spec)), &[&bytes], build));
    // If the signed root is not these bytes' root, the payload can still be used but never served.
    open_crown(&spec, &built).map_or(Outcome::Nothing, |crown| Outcome::Indexed { spec, crown, unsaved: Some(built) })
}

/// A sheaf, with the roots of all the sheaves in `kin` if it is not alone there.
pub fn mint(spec: &PayloadSpec, sheaf: u32, kin: Span, storage: &dyn Storage) -> Option<(Arc<Sheaf>, Vec<Node>)> {
    let geometry = spec.geometry();
    let share = geometry.bytes_of(geometry.block_of(sheaf << SHEAF_HEIGHT));
    let bytes = storage.read(&Key::Payload(spec.id), Some(share)).ok()?;
    let name = encoding::encode(&("mint", spec, sheaf));
    let minted = Option::clone(&memo::recall(&name, &[&bytes], || Sheaf::mint(spec, sheaf, &bytes).map(Arc::new)))?;
    if kin.count == 1 {
        return Some((minted, Vec::new()));
    }
    let name = encoding::encode(&("roots", spec, kin.first, kin.count));
    let roots = memo::recall(&name, &[&bytes], || Sheaf::roots(spec, kin.at(SHEAF_HEIGHT), &bytes));
    Some((minted, Vec::clone(&roots)))
}
