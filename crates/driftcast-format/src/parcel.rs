//! Statements and whole payloads in one piece: how they travel by file, and from an issuer to its own node.

use std::io::{self, Write};

use bytes::Bytes;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};

use crate::statement::Statement;
use crate::{Blob, encoding, memo};

/// How a parcel of any format starts.
pub const MAGIC: &[u8] = b"driftcast parcel\n";
const FORMAT: u8 = 1;
/// The most that a parcel's statements take. It is room for every class's releases and thousands of rotations.
const MAX_STATEMENT_BYTES: u64 = 4_000_000;
const MAX_NUMBER_BYTES: u64 = 10;
/// A payload that no release names, so every importer passes over it.
const SECOND_HAND: Bytes = Bytes::from_static(b"exported by a device");

/// Nothing in a parcel is trusted: a node checks it as it would check frames.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Parcel {
    /// Roots come first, oldest first.
    pub statements: Vec<Statement>,
    /// In any order.
    pub payloads: Vec<ParcelPayload>,
}

/// A whole payload, which a node matches to a release by its digest.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ParcelPayload {
    /// Its bytes, before any coding.
    pub bytes: Bytes,
    /// [`crate::payload::MerkleCap::to_bytes`]. It spares the receiver from rebuilding the tree.
    pub merkle_cap: Option<Bytes>,
}

/// Why a file is not a parcel that this program can read.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "each variant's message describes it")]
pub enum ParcelError {
    #[error("this is not a Driftcast parcel")]
    NotAParcel,
    #[error("this parcel has format {0}, and this program reads only format {FORMAT}; upgrade it")]
    UnknownFormat(u8),
    #[error("this parcel is intact, but what it holds is in a format that this program does not read; upgrade it")]
    UnknownContents,
    #[error("this parcel is cut short or damaged")]
    Damaged,
    #[error("this parcel cannot be read: {0}")]
    Unreadable(String),
}

/// A parcel whose payloads may stay in their files, so that its size costs no memory.
#[derive(Clone, Debug, Default)]
pub struct OpenParcel {
    /// Roots come first, oldest first.
    pub statements: Vec<Statement>,
    /// In any order.
    pub payloads: Vec<Candidate>,
}

/// Bytes that may be a payload which the node wants.
#[derive(Clone, Debug)]
pub struct Candidate {
    /// The bytes, which may still be in a file.
    pub bytes: Blob,
    /// The top of their tree, if it came with them.
    pub merkle_cap: Option<Blob>,
    /// What the bytes hashed to when they were found. They are hashed again as they are stored.
    pub sha256: [u8; 32],
}

impl From<ParcelPayload> for Candidate {
    fn from(ParcelPayload { bytes, merkle_cap }: ParcelPayload) -> Self {
        Self { sha256: memo::sha256(&bytes), bytes: bytes.into(), merkle_cap: merkle_cap.map(Blob::from) }
    }
}

/// This hashes every payload.
impl From<Parcel> for OpenParcel {
    fn from(Parcel { statements, payloads }: Parcel) -> Self {
        Self { statements, payloads: payloads.into_iter().map(Candidate::from).collect() }
    }
}

impl From<io::Error> for ParcelError {
    fn from(error: io::Error) -> Self {
        Self::Unreadable(error.to_string())
    }
}

impl Parcel {
    /// The parcel's file.
    pub fn to_bytes(&self) -> Vec<u8> {
        let mut out = Vec::new();
        OpenParcel::from(self.clone()).write(&mut out).expect("memory can be read and written");
        out
    }

    /// Reads a parcel's file into memory.
    pub fn from_bytes(bytes: &[u8]) -> Result<Self, ParcelError> {
        Ok(OpenParcel::read(Bytes::copy_from_slice(bytes).into())?.load()?)
    }
}

impl OpenParcel {
    /// Marks it as a device's export, whose heartbeat may be much older than the file. This guards only against mistakes.
    pub fn second_hand(mut self) -> Self {
        self.payloads.push(ParcelPayload { bytes: SECOND_HAND, merkle_cap: None }.into());
        self
    }

    /// Whether it has the mark of [`Self::second_hand`].
    pub fn is_second_hand(&self) -> bool {
        self.payloads.last().is_some_and(|last| last.sha256 == memo::sha256(&SECOND_HAND))
    }

    /// Checks a parcel's file from end to end, and notes where its payloads are.
    pub fn read(mut file: Blob) -> Result<Self, ParcelError> {
        let summed = file.split_to(file.len().saturating_sub(32));
        let start = [summed.slice(0..64).to_bytes()?, file.to_bytes()?].concat();
        match start.strip_prefix(MAGIC).and_then(<[u8]>::first) {
            None => Err(ParcelError::NotAParcel),
            Some(&FORMAT) if summed.sha256()? != file.to_bytes()?[..] => Err(ParcelError::Damaged),
            Some(&FORMAT) => Self::parse(summed.slice(MAGIC.len() as u64 + 1..u64::MAX)),
            Some(&format) => Err(ParcelError::UnknownFormat(format)),
        }
    }

    /// `rest` is a [`Parcel`] as postcard writes it.
    fn parse(mut rest: Blob) -> Result<Self, ParcelError> {
        let statements = take(&mut rest, MAX_STATEMENT_BYTES)?;
        let mut payloads = Vec::new();
        for _ in 0..take::<u16>(&mut rest, MAX_NUMBER_BYTES)? {
            let bytes = take_bytes(&mut rest)?;
            let merkle_cap = take::<bool>(&mut rest, 1)?.then(|| take_bytes(&mut rest)).transpose()?;
            payloads.push(Candidate { sha256: bytes.sha256()?, bytes, merkle_cap });
        }
        if rest.is_empty() { Ok(Self { statements, payloads }) } else { Err(ParcelError::UnknownContents) }
    }

    /// Writes the parcel's file, a piece at a time.
    pub fn write(&self, out: &mut impl Write) -> io::Result<()> {
        let mut hasher = Sha256::new();
        for piece in self.parts().iter().flat_map(Blob::pieces) {
            out.write_all(&piece.inspect(|piece| hasher.update(piece))?)?;
        }
        // Without this, a flipped bit would look like a payload that nobody wants.
        out.write_all(&hasher.finalize())
    }

    /// How many bytes [`Self::write`] writes.
    pub fn file_bytes(&self) -> u64 {
        self.parts().iter().map(Blob::len).sum::<u64>() + 32
    }

    fn parts(&self) -> Vec<Blob> {
        let blob = |bytes: Vec<u8>| Blob::from(Bytes::from(bytes));
        let head = encoding::encode(&(FORMAT, &self.statements, self.payloads.len()));
        let mut parts = vec![blob(MAGIC.into()), blob(head)];
        for Candidate { bytes, merkle_cap, .. } in &self.payloads {
            let (len, merkle_cap_len) =
                (encoding::encode(&bytes.len()), encoding::encode(&merkle_cap.as_ref().map(Blob::len)));
            parts.extend([blob(len), bytes.clone(), blob(merkle_cap_len)].into_iter().chain(merkle_cap.clone()));
        }
        parts
    }

    /// Reads every payload into memory.
    pub fn load(self) -> io::Result<Parcel> {
        let load = |Candidate { bytes, merkle_cap, .. }| {
            Ok(ParcelPayload {
                bytes: bytes.to_bytes()?,
                merkle_cap: merkle_cap.map(|merkle_cap| merkle_cap.to_bytes()).transpose()?,
            })
        };
        Ok(Parcel {
            statements: self.statements,
            payloads: self.payloads.into_iter().map(load).collect::<io::Result<_>>()?,
        })
    }
}

/// Reads a value of at most `max_bytes` from the front of `rest`.
fn take<T: DeserializeOwned>(rest: &mut Blob, max_bytes: u64) -> Result<T, ParcelError> {
    let front = rest.slice(0..max_bytes).to_bytes()?;
    let mut unread = &front[..];
    let value = encoding::take(&mut unread).ok_or(ParcelError::UnknownContents)?;
    rest.split_to((front.len() - unread.len()) as u64);
    Ok(value)
}

fn take_bytes(rest: &mut Blob) -> Result<Blob, ParcelError> {
    let len = take(rest, MAX_NUMBER_BYTES)?;
    Some(rest.split_to(len)).filter(|bytes| bytes.len() == len).ok_or(ParcelError::UnknownContents)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::sha256;

    #[test]
    fn a_statement_of_a_newer_format_is_not_taken_for_damage() {
        let (mut bytes, mut head) = ([MAGIC, &[FORMAT]].concat(), vec![0u8; 100]);
        head[4] = 0x32;
        encoding::append(&mut bytes, &(vec![vec![head]], Vec::<ParcelPayload>::new()));
        bytes.extend(sha256(&bytes));
        assert_eq!(Parcel::from_bytes(&bytes), Err(ParcelError::UnknownContents));
        bytes[MAGIC.len() + 20] ^= 1;
        assert_eq!(Parcel::from_bytes(&bytes), Err(ParcelError::Damaged));
    }
}
