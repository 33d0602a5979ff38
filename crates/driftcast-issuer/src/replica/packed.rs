//! Postcard in base64. The state is written with every heartbeat, and in JSON its marks would take four times the room.

use base64::prelude::{BASE64_STANDARD, Engine};
use serde::de::{DeserializeOwned, Error};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

pub fn serialize<S: Serializer>(value: &impl Serialize, to: S) -> Result<S::Ok, S::Error> {
    to.serialize_str(&BASE64_STANDARD.encode(postcard::to_stdvec(value).expect("our types always serialise")))
}

pub fn deserialize<'a, D: Deserializer<'a>, T: DeserializeOwned>(from: D) -> Result<T, D::Error> {
    let mut bytes = BASE64_STANDARD.decode(String::deserialize(from)?).map_err(Error::custom)?;
    // A history of format 3 ends before its strays. This reads as an empty set there, and is ignored elsewhere.
    bytes.push(0);
    postcard::from_bytes(&bytes).map_err(Error::custom)
}
