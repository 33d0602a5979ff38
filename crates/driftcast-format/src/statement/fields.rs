//! The tail of every format 2 body: tagged fields, by which the format grows without a flag day.
//!
//! A field is `id:uint bytes`, and ids rise. As with X.509 extensions, a reader skips an optional field that it does not
//! know, and refuses the statement if it does not know a critical one. Odd ids are critical.

use alloc::vec::Vec;

use serde::{Deserialize, Serialize};

use super::StatementError;
use crate::encoding;

/// The fields of one body that have not been taken yet, in the order of their ids.
#[derive(Debug, Default)]
pub(super) struct Fields(Vec<(u32, Vec<u8>)>);

impl Fields {
    /// Reads the rest of a body. Format 1 has no fields, so nothing may be left of it.
    pub fn read(format: u8, mut tail: &[u8]) -> Result<Self, StatementError> {
        let mut fields = Vec::new();
        while !tail.is_empty() {
            let (id, value): (u32, &[u8]) = encoding::take(&mut tail).ok_or(StatementError::Malformed)?;
            if format == 1 || fields.last().is_some_and(|(last, _)| *last >= id) {
                return Err(StatementError::Malformed);
            }
            fields.push((id, value.to_vec()));
        }
        Ok(Self(fields))
    }

    /// Takes out a field that this program knows.
    pub fn take<T: for<'a> Deserialize<'a>>(&mut self, id: u32) -> Result<Option<T>, StatementError> {
        let read = |mut bytes: &[u8]| encoding::take_sparingly(&mut bytes).filter(|_| bytes.is_empty());
        let value = self.0.iter().position(|(own, _)| *own == id).map(|place| self.0.remove(place).1);
        value.map(|value| read(&value).ok_or(StatementError::Malformed)).transpose()
    }

    /// Call it once every known field has been taken.
    pub fn refuse_critical(self) -> Result<(), StatementError> {
        self.0
            .iter()
            .map(|(id, _)| *id)
            .find(|id| id % 2 == 1)
            .map_or(Ok(()), |id| Err(StatementError::UnknownField(id)))
    }

    /// Adds a field, unless there is no value.
    pub fn put(&mut self, id: u32, value: Option<impl Serialize>) {
        if let Some(value) = value {
            self.0.retain(|(own, _)| *own != id);
            self.0.insert(self.0.partition_point(|(own, _)| *own < id), (id, encoding::encode(&value)));
        }
    }

    pub fn write(&self, out: &mut Vec<u8>) {
        self.0.iter().for_each(|field| encoding::append(out, &field));
    }
}
