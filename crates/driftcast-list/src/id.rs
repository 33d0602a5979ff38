//! An id as people write it, and the packed key that a list stores for it.

use alloc::boxed::Box;
use alloc::format;
use alloc::string::String;
use alloc::vec::Vec;
use core::fmt;
use core::str::FromStr;

use serde::{Deserialize, Serialize};

use crate::ListError;

/// The longest id.
pub const MAX_ID_BYTES: usize = 128;

/// The first shape of each spelling. The shapes that follow it are for longer ids.
const DIGITS: u8 = 128;
const LOWER_HEX: u8 = 160;
const UPPER_HEX: u8 = 192;
const LOWER_UUID: u8 = 224;
const UPPER_UUID: u8 = 225;
const MAX_DIGITS: usize = 32;
const MAX_HEX_DIGITS: usize = 64;
const UUID_DASHES: [usize; 4] = [8, 13, 18, 23];

/// An entry of a list, such as a card's number. Ids are compared exactly, so `AB12` is not `ab12`.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub struct Id(Box<str>);

/// Why some text is not an id.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum BadId {
    /// It has no bytes.
    #[error("an id cannot be empty")]
    Empty,
    /// It has this many bytes.
    #[error("an id has at most {MAX_ID_BYTES} bytes, and this has {0}")]
    TooLong(usize),
    /// It could not be written on one line.
    #[error("an id cannot have a control character, and this has {0:?}")]
    Control(char),
    /// Nobody would see that it differs from the id without the space.
    #[error("an id cannot start or end with a space")]
    Padded,
}

impl Id {
    /// The id as text.
    pub fn as_str(&self) -> &str {
        &self.0
    }
}

impl FromStr for Id {
    type Err = BadId;

    fn from_str(text: &str) -> Result<Self, BadId> {
        match text.chars().find(|it| it.is_control() || *it == '\u{feff}') {
            _ if text.is_empty() => Err(BadId::Empty),
            _ if text.len() > MAX_ID_BYTES => Err(BadId::TooLong(text.len())),
            Some(control) => Err(BadId::Control(control)),
            None if text.trim() != text => Err(BadId::Padded),
            None => Ok(Self(text.into())),
        }
    }
}

impl TryFrom<String> for Id {
    type Error = BadId;

    fn try_from(text: String) -> Result<Self, BadId> {
        text.parse()
    }
}

impl From<Id> for String {
    fn from(id: Id) -> Self {
        id.0.into()
    }
}

impl fmt::Display for Id {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(&self.0)
    }
}

/// A byte for the id's *shape*, which is its spelling and length, and then its packed value. A list is in the order of
/// these bytes.
#[derive(Clone, Copy)]
pub struct Key {
    len: u8,
    bytes: [u8; 1 + MAX_ID_BYTES],
}

/// The bytes in a value of this shape, unless there is no such shape.
pub fn width(shape: u8) -> Option<usize> {
    Some(match shape {
        ..DIGITS => usize::from(shape) + 1,
        DIGITS..LOWER_HEX => (10u128.pow(u32::from(shape - DIGITS) + 1).ilog2() / 8 + 1) as usize,
        LOWER_HEX..UPPER_HEX => usize::from(shape - LOWER_HEX) + 1,
        UPPER_HEX..LOWER_UUID => usize::from(shape - UPPER_HEX) + 1,
        LOWER_UUID | UPPER_UUID => 16,
        _ => return None,
    })
}

impl Key {
    /// The lowest key of a shape.
    pub fn lowest(shape: u8) -> Result<Self, ListError> {
        let mut key = Self::from_bytes(&[shape]);
        key.len += width(shape).ok_or(ListError::Damaged)? as u8;
        Ok(key)
    }

    /// `bytes` came from [`Self::bytes`].
    #[inline]
    pub fn from_bytes(bytes: &[u8]) -> Self {
        let mut key = Self { len: bytes.len() as u8, bytes: [0; _] };
        key.bytes[..bytes.len()].copy_from_slice(bytes);
        key
    }

    pub fn of(id: &Id) -> Self {
        let text = id.0.as_bytes();
        let is_uuid = text.len() == 36 && UUID_DASHES.iter().all(|at| text[*at] == b'-');
        let digits = text.iter().enumerate().filter(|(at, _)| !is_uuid || !UUID_DASHES.contains(at)).map(|it| *it.1);
        let is_hex = |a: u8| {
            text.len().is_multiple_of(2)
                && text.len() <= MAX_HEX_DIGITS
                && digits.clone().all(|digit| digit.is_ascii_digit() || (a..a + 6).contains(&digit))
        };
        let hex_shape = |hex: u8, uuid: u8| if is_uuid { uuid } else { hex + (text.len() / 2 - 1) as u8 };
        let shape = if text.len() <= MAX_DIGITS && text.iter().all(u8::is_ascii_digit) {
            DIGITS + (text.len() - 1) as u8
        } else if is_hex(b'a') {
            hex_shape(LOWER_HEX, LOWER_UUID)
        } else if is_hex(b'A') {
            hex_shape(UPPER_HEX, UPPER_UUID)
        } else {
            (text.len() - 1) as u8
        };
        let mut key = Self::lowest(shape).expect("each shape above has a width");
        let value = key.value_mut();
        match shape {
            ..DIGITS => value.copy_from_slice(text),
            DIGITS..LOWER_HEX => {
                let number = digits.fold(0, |number, digit| number * 10 + u128::from(digit - b'0'));
                value.copy_from_slice(&number.to_be_bytes()[16 - value.len()..]);
            }
            _ => digits.enumerate().for_each(|(at, digit)| {
                value[at / 2] = value[at / 2] << 4 | char::from(digit).to_digit(16).unwrap_or(0) as u8;
            }),
        }
        key
    }

    pub fn to_id(self) -> Result<Id, ListError> {
        let (shape, value) = (self.shape(), self.value());
        let text = match shape {
            ..DIGITS => String::from_utf8(value.into()).map_err(|_| ListError::Damaged)?,
            DIGITS..LOWER_HEX => {
                let number = value.iter().fold(0, |number, byte| number << 8 | u128::from(*byte));
                format!("{number:00$}", usize::from(shape - DIGITS) + 1)
            }
            LOWER_HEX..UPPER_HEX | LOWER_UUID => hex::encode(value),
            _ => hex::encode_upper(value),
        };
        let dashes = UUID_DASHES.into_iter().filter(|_| shape >= LOWER_UUID);
        let with_dash = |mut text: String, at| {
            text.insert(at, '-');
            text
        };
        dashes.fold(text, with_dash).parse().map_err(|_| ListError::Damaged)
    }

    #[inline]
    pub fn shape(&self) -> u8 {
        self.bytes[0]
    }

    #[inline]
    pub fn bytes(&self) -> &[u8] {
        &self.bytes[..self.len.into()]
    }

    #[inline]
    pub fn value(&self) -> &[u8] {
        &self.bytes()[1..]
    }

    #[inline]
    pub fn value_mut(&mut self) -> &mut [u8] {
        &mut self.bytes[1..self.len.into()]
    }
}

/// Many keys, in little more memory than their bytes.
#[derive(Clone, Default)]
pub struct Keys {
    bytes: Vec<u8>,
    /// Where each key's length is, with the key after it.
    places: Vec<u32>,
}

impl Keys {
    /// What a key takes here beside its bytes.
    pub const OVERHEAD_BYTES: usize = 5;

    #[inline]
    pub fn push(&mut self, key: &Key) {
        self.places.push(self.bytes.len() as u32);
        self.bytes.push(key.len);
        self.bytes.extend_from_slice(key.bytes());
    }

    /// In order, and with no key twice.
    pub fn sorted(mut self) -> Self {
        let bytes = &self.bytes;
        self.places.sort_unstable_by_key(|place| key_at(bytes, *place));
        self.places.dedup_by_key(|place| key_at(bytes, *place));
        self
    }

    #[inline]
    pub fn len(&self) -> usize {
        self.places.len()
    }

    pub fn is_empty(&self) -> bool {
        self.places.is_empty()
    }

    #[inline]
    pub fn get(&self, index: usize) -> &[u8] {
        key_at(&self.bytes, self.places[index])
    }

    /// How many of the keys are at most `key`. They must be in order.
    pub fn count_up_to(&self, key: &Key) -> usize {
        self.places.partition_point(|place| key_at(&self.bytes, *place) <= key.bytes())
    }

    /// They must be in order.
    pub fn contains(&self, key: &Key) -> bool {
        self.count_up_to(key).checked_sub(1).is_some_and(|index| self.get(index) == key.bytes())
    }

    pub fn iter(&self) -> impl Iterator<Item = Key> {
        (0..self.len()).map(|index| Key::from_bytes(self.get(index)))
    }
}

impl FromIterator<Key> for Keys {
    fn from_iter<I: IntoIterator<Item = Key>>(keys: I) -> Self {
        let mut all = Self::default();
        keys.into_iter().for_each(|key| all.push(&key));
        all
    }
}

#[inline]
fn key_at(bytes: &[u8], place: u32) -> &[u8] {
    let place = place as usize;
    &bytes[place + 1..][..bytes[place].into()]
}
