//! What a device knows of a payload before any of its symbols has come.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;

use crate::Blob;
use crate::payload::PayloadSpec;
use crate::payload::linear::{self, Equations};
use crate::storage::{Key, Storage};

/// Some bytes, as a job can find them.
#[derive(Clone, Debug)]
pub enum Piece {
    Stored(PayloadSpec, Range<u64>),
    Given(Vec<u8>),
}

impl Piece {
    fn len(&self) -> u64 {
        match self {
            Self::Stored(_, range) => range.end - range.start,
            Self::Given(bytes) => bytes.len() as u64,
        }
    }
}

/// A whole payload as it was read, and the part of it that a piece is.
pub struct Loaded {
    pub spec: PayloadSpec,
    pub bytes: Bytes,
    range: Range<u64>,
}

impl Loaded {
    pub fn piece(&self) -> Bytes {
        self.bytes.slice(self.range.start as usize..self.range.end as usize)
    }
}

/// Pieces, end to end.
#[derive(Clone, Debug, Default)]
pub struct Pieces(Vec<Piece>);

impl From<Piece> for Pieces {
    fn from(piece: Piece) -> Self {
        Self(vec![piece])
    }
}

impl Pieces {
    pub fn extend(&mut self, later: Self) {
        self.0.extend(later.0);
    }

    pub fn push(&mut self, piece: Piece) {
        self.0.push(piece);
    }

    pub fn len(&self) -> u64 {
        self.0.iter().map(Piece::len).sum()
    }

    /// The payloads that the pieces lie in.
    pub fn sources(&self) -> impl Iterator<Item = &PayloadSpec> {
        self.0.iter().filter_map(|piece| if let Piece::Stored(spec, _) = piece { Some(spec) } else { None })
    }

    /// Reads each stored piece's whole payload, so that it can be checked. The error is one that could not be read.
    pub fn load(&self, storage: &dyn Storage) -> Result<Vec<Loaded>, PayloadSpec> {
        let load = |spec: &PayloadSpec, range: &Range<u64>| {
            let bytes = storage.read(&Key::Payload(spec.id), None).ok().filter(|bytes| bytes.len() as u64 == spec.len);
            Ok(Loaded { spec: *spec, bytes: bytes.ok_or(*spec)?, range: range.clone() })
        };
        let stored =
            |piece: &Piece| if let Piece::Stored(spec, range) = piece { Some(load(spec, range)) } else { None };
        self.0.iter().filter_map(stored).collect()
    }

    /// The bytes, which stay in their file if they are all in one.
    pub fn open(&self, storage: &dyn Storage) -> Option<Blob> {
        match &self.0[..] {
            [Piece::Stored(spec, range)] => Some(storage.open(&Key::Payload(spec.id)).ok()?.slice(range.clone())),
            _ => self.to_vec(storage).map(|bytes| Bytes::from(bytes).into()),
        }
    }

    /// Appends the bytes in `wanted`.
    pub fn read(&self, wanted: Range<u64>, storage: &dyn Storage, out: &mut Vec<u8>) -> Option<()> {
        let (mut at, full_len) = (0, out.len() as u64 + wanted.end - wanted.start);
        for piece in &self.0 {
            let (start, end) = (wanted.start.saturating_sub(at), wanted.end.saturating_sub(at).min(piece.len()));
            at += piece.len();
            match piece {
                _ if start >= end => {}
                Piece::Given(bytes) => out.extend_from_slice(&bytes[start as usize..end as usize]),
                Piece::Stored(spec, range) => {
                    let range = range.start + start..range.start + end;
                    out.extend_from_slice(&storage.read(&Key::Payload(spec.id), Some(range)).ok()?);
                }
            }
        }
        (out.len() as u64 == full_len).then_some(())
    }

    pub fn to_vec(&self, storage: &dyn Storage) -> Option<Vec<u8>> {
        let mut bytes = Vec::new();
        self.read(0..self.len(), storage, &mut bytes).map(|()| bytes)
    }
}

/// The symbols of an earlier release's payload, whose unknown bytes are the first unknown ones of this.
#[derive(Debug)]
pub struct Earlier {
    pub spec: PayloadSpec,
    pub known: Pieces,
    /// With their leaves.
    pub symbols: Vec<(u32, Vec<u8>)>,
}

/// The first bytes of a payload, and equations for the next.
#[derive(Clone, Debug, Default)]
pub struct Prefix {
    known: Pieces,
    /// Shortest first.
    earlier: Arc<[Earlier]>,
}

impl Prefix {
    pub fn new(known: Pieces, mut earlier: Vec<Earlier>) -> Self {
        earlier.sort_by_key(|earlier| earlier.spec.len - earlier.known.len());
        Self { known, earlier: earlier.into() }
    }

    /// The first bytes.
    pub fn known(&self) -> &Pieces {
        &self.known
    }

    /// The payloads, whole or partial, that it comes from.
    pub fn sources(&self) -> impl Iterator<Item = &PayloadSpec> {
        let earlier = self.earlier.iter().flat_map(|earlier| earlier.known.sources().chain([&earlier.spec]));
        self.known.sources().chain(earlier)
    }

    /// How many symbols of a block it saves. That is all of them only if it has the block's bytes.
    pub fn known_symbols(&self, spec: &PayloadSpec, block: u32) -> u32 {
        let geometry = spec.geometry();
        let known = geometry.known_symbols(block, self.known.len());
        // However many symbols came of a release, they tell no more than the bytes that it had.
        let add = |rank: u64, earlier: &Earlier| {
            let lacked_symbols = (earlier.spec.len - earlier.known.len()) / u64::from(spec.symbol_size);
            lacked_symbols.min(rank + earlier.symbols.len() as u64)
        };
        (known + self.earlier.iter().fold(0, add) as u32).min(known.max(geometry.block_symbols - 1))
    }

    /// Appends the bytes in `wanted`, which must be known.
    pub fn read(&self, wanted: Range<u64>, storage: &dyn Storage, out: &mut Vec<u8>) -> Option<()> {
        self.known.read(wanted, storage, out)
    }

    /// Solves a payload of the linear codec, or says how many more symbols that takes. `None` if a read failed.
    pub fn solve_linear<'a>(
        &'a self,
        spec: &PayloadSpec,
        symbols: impl Iterator<Item = (u32, &'a [u8])>,
        storage: &dyn Storage,
    ) -> Option<Result<Bytes, u32>> {
        let known = self.known.to_vec(storage)?;
        let lacked = spec.len as usize - known.len();
        let of_earlier = |earlier: &'a Earlier| {
            let symbols = earlier.symbols.iter().map(|(leaf, symbol)| (*leaf, &symbol[..])).collect();
            Some(Equations { spec: earlier.spec, known: earlier.known.to_vec(storage)?, symbols })
        };
        let mut payloads = self.earlier.iter().map(of_earlier).collect::<Option<Vec<_>>>()?;
        payloads.push(Equations { spec: *spec, known: known.clone(), symbols: symbols.collect() });
        Some(linear::solve(lacked, spec.symbol_size.into(), &payloads).map(|rest| [known, rest].concat().into()))
    }
}
