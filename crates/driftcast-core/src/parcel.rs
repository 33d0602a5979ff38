//! Statements and whole payloads in one piece: how they travel by file, and from an issuer to its own node.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::statement::Statement;
use crate::{encoding, sha256};

/// How a parcel of any format starts.
pub const MAGIC: &[u8] = b"driftcast parcel\n";
const FORMAT: u8 = 1;

/// Nothing in a parcel is trusted: a node checks it as it would check frames.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Parcel {
    /// Roots come first, oldest first.
    pub statements: Vec<Statement>,
    pub payloads: Vec<ParcelPayload>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ParcelPayload {
    pub bytes: Bytes,
    /// [`crate::payload::Crown::to_bytes`]. It spares the receiver from rebuilding the tree.
    pub crown: Option<Bytes>,
}

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum ParcelError {
    #[error("this is not a Driftcast parcel")]
    NotAParcel,
    #[error("this parcel has format {0}, and this program reads only format {FORMAT}; upgrade it")]
    UnknownFormat(u8),
    #[error("this parcel is intact, but what it holds is in a format that this program does not read; upgrade it")]
    UnknownContents,
    #[error("this parcel is cut short or damaged")]
    Damaged,
}

impl Parcel {
    pub fn to_bytes(&self) -> Vec<u8> {
        let mut out = [MAGIC, &[FORMAT]].concat();
        encoding::append(&mut out, self);
        // Without this, a flipped bit would look like a payload that nobody wants.
        out.extend(sha256(&out));
        out
    }

    pub fn from_bytes(bytes: &[u8]) -> Result<Self, ParcelError> {
        match bytes.strip_prefix(MAGIC).and_then(<[u8]>::split_first) {
            None => Err(ParcelError::NotAParcel),
            Some((&FORMAT, body)) => body
                .split_last_chunk::<32>()
                .filter(|(_, sum)| **sum == sha256(&bytes[..bytes.len() - sum.len()]))
                .ok_or(ParcelError::Damaged)
                .and_then(|(body, _)| encoding::decode(body).ok_or(ParcelError::UnknownContents)),
            Some((&format, _)) => Err(ParcelError::UnknownFormat(format)),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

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
