//! A checksum for records that are kept as JSON, where one changed byte often leaves a record that still parses.
//!
//! Format 1 has no `format` field, and every later format must have one. So no damage can pass for a newer format.

use std::path::Path;

use driftcast_format::sha256;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::StoreError;

/// It guards against damage, not against an editor who can work out a new one.
const CHECKSUM_BYTES: usize = 8;

/// The fields of `T`, and one more. The checksum is of `T`'s binary form, so a new field in `T` is a new format.
#[derive(PartialEq, Serialize, Deserialize)]
pub struct Summed<T> {
    #[serde(flatten)]
    body: T,
    checksum: String,
}

impl<T: DeserializeOwned> Summed<T> {
    /// `None` if it is too damaged to parse. `path` is where `json` came from.
    pub fn parse(json: &[u8], path: &Path) -> Result<Option<Self>, StoreError> {
        #[derive(Deserialize)]
        struct Numbered {
            format: u32,
        }
        match serde_json::from_slice(json) {
            Ok(Numbered { format: format @ 2.. }) => Err(StoreError::UnknownFormat { path: path.into(), format }),
            _ => Ok(serde_json::from_slice(json).ok()),
        }
    }
}

impl<T: Serialize> Summed<T> {
    /// Adds the checksum.
    pub fn new(body: T) -> Self {
        Self { checksum: checksum(&body), body }
    }

    /// What it says, which may be wrong.
    pub fn unchecked(self) -> T {
        self.body
    }

    /// `None` if it is damaged.
    pub fn intact(self) -> Option<T> {
        (self.checksum == checksum(&self.body)).then_some(self.body)
    }
}

fn checksum(body: &impl Serialize) -> String {
    hex::encode(&sha256(&postcard::to_stdvec(body).unwrap_or_default())[..CHECKSUM_BYTES])
}
