//! The unit of a list's log: some ids that one service added or removed at one moment, and how that is stored.
//!
//! A stored batch is [`MAGIC`], the length of the rest, a checksum, a [`Head`], and the ids in order, one to a line.

use std::collections::BTreeMap;
use std::fmt;

use base64::prelude::{BASE64_URL_SAFE_NO_PAD, Engine};
use driftcast_base::{encoding, hash};
use driftcast_format::{Bytes, ClassName};
use driftcast_patch::list::Id;
use serde::{Deserialize, Serialize};

/// No id has a control character, so a reader finds the next batch after damage by searching for this.
const MAGIC: &[u8] = b"\x00\x01DL";
const CHECK_BYTES: usize = size_of::<u128>();
const FIXED_BYTES: usize = MAGIC.len() + size_of::<u32>() + CHECK_BYTES;
/// A larger change is cut into several batches, so that no upload or flipped bit concerns much more than this.
const MAX_IDS_BYTES: usize = 4_000_000;
const TAG_CHECK_BYTES: usize = 4;

/// How soon a change is to reach devices.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Pace {
    /// It is signed at once, and goes ahead of other traffic.
    Urgent,
    /// It waits for the next batch.
    Routine,
    /// It is signed soon, and travels behind urgent changes. Devices know that they lack its additions.
    Bulk,
}

impl fmt::Display for Pace {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.serialize(f)
    }
}

/// A sequence of batches that only one process writes at a time, so that its stamps rise.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub(crate) struct Stream {
    pub machine: [u8; 6],
    /// Tells apart the processes that write on that machine at once.
    pub slot: u16,
}

/// A batch's place in its stream: microseconds since 1970, unless the clock has gone back.
pub(crate) type Stamp = u64;

/// A state of a list, as somebody saw it. A removal takes back only the additions that this includes.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Seen {
    /// The last stamp of each of the latest streams, and how many batches that stands for.
    pub(crate) named: BTreeMap<Stream, (Stamp, u64)>,
    /// The same for all other streams together, since each CI job that joins a bucket leaves one behind.
    pub(crate) others: (Stamp, u64),
}

impl Seen {
    /// As text that fits in an HTTP header and a command line.
    pub fn to_tag(&self, list: &ClassName) -> String {
        let bytes = encoding::encode(self);
        format!("s{}", BASE64_URL_SAFE_NO_PAD.encode([&bytes[..], &tag_check(list, &bytes)].concat()))
    }

    /// `None` if `tag` is mistyped, or is another list's.
    pub fn from_tag(list: &ClassName, tag: &str) -> Option<Self> {
        let bytes = BASE64_URL_SAFE_NO_PAD.decode(tag.strip_prefix('s')?).ok()?;
        let (bytes, check) = bytes.split_last_chunk()?;
        (tag_check(list, bytes) == *check).then(|| encoding::decode(bytes))?
    }

    pub(crate) fn includes(&self, stream: Stream, stamp: Stamp) -> bool {
        stamp <= self.named.get(&stream).unwrap_or(&self.others).0
    }
}

fn tag_check(list: &ClassName, bytes: &[u8]) -> [u8; TAG_CHECK_BYTES] {
    hash::cut(&[list.as_str().as_bytes(), b"\0", bytes])
}

/// All that a change says besides its ids.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Order {
    /// Who asks for it.
    pub service: String,
    /// How soon it is to reach devices.
    pub pace: Pace,
    /// For a removal, the state that its sender saw. Otherwise it is an addition.
    pub removes: Option<Seen>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Head {
    pub stream: Stream,
    pub stamp: Stamp,
    /// How far the stamp is ahead of the clock that it was made by.
    pub lead_us: u64,
    pub order: Order,
    /// For a removal, the [names](Batch::name) of the additions that it takes back, in order. Its state would not do, since
    /// a machine that comes back from a snapshot can give a new addition a stamp which that includes.
    pub takes: Vec<u64>,
}

impl Head {
    /// When it was recorded, by its machine's clock.
    pub fn recorded_us(&self) -> u64 {
        self.stamp.saturating_sub(self.lead_us)
    }
}

#[derive(Debug)]
pub(crate) struct Batch {
    pub head: Head,
    /// Its checksum, which is also its identity.
    pub check: u128,
    pub count: usize,
    /// As it is stored.
    pub frame: Bytes,
    ids_at: usize,
}

impl Batch {
    /// The batches of one change. They take the stamps from that of `head` on.
    pub fn of(list: &ClassName, mut head: Head, mut ids: Vec<&Id>) -> Vec<Self> {
        ids.sort_unstable_by_key(|id| id.as_str());
        ids.dedup();
        let (mut batches, mut ids) = (Vec::new(), ids.into_iter().peekable());
        while ids.peek().is_some() {
            let mut frame = vec![0; FIXED_BYTES];
            encoding::append(&mut frame, &head);
            let (ids_at, mut count) = (frame.len(), 0);
            while let Some(id) = ids.next_if(|_| frame.len() < MAX_IDS_BYTES) {
                frame.extend_from_slice(id.as_str().as_bytes());
                frame.push(b'\n');
                count += 1;
            }
            let (fixed, body) = frame.split_at_mut(FIXED_BYTES);
            let check = checksum(list, body);
            fixed.copy_from_slice(&[MAGIC, &(body.len() as u32).to_le_bytes(), &check.to_le_bytes()].concat());
            batches.push(Self { head: head.clone(), check, count, frame: frame.into(), ids_at });
            head.stamp = head.stamp.saturating_add(1);
        }
        batches
    }

    /// The intact batches in `bytes`, and where the last one ends. What follows that may still be being written.
    pub fn all_in(list: &ClassName, bytes: &Bytes) -> (Vec<Self>, usize) {
        let (mut batches, mut end, mut from) = (Vec::new(), 0, 0);
        while let Some(at) = memchr::memmem::find(&bytes[from..], MAGIC).map(|skipped| from + skipped) {
            from = at + MAGIC.len();
            if let Some(batch) = Self::first_in(list, bytes.slice(at..)) {
                end = at + batch.frame.len();
                from = end;
                batches.push(batch);
            }
        }
        (batches, end)
    }

    fn first_in(list: &ClassName, bytes: Bytes) -> Option<Self> {
        let (len, rest) = bytes.strip_prefix(MAGIC)?.split_first_chunk()?;
        let (check, rest) = rest.split_first_chunk()?;
        let (body, check) = (rest.get(..u32::from_le_bytes(*len) as usize)?, u128::from_le_bytes(*check));
        let mut ids = (checksum(list, body) == check).then_some(body)?;
        let (head, end) = (encoding::take(&mut ids)?, FIXED_BYTES + body.len());
        let count = memchr::memchr_iter(b'\n', ids).count();
        let is_text = str::from_utf8(ids).is_ok_and(|text| text.ends_with('\n'));
        is_text.then(|| Self { head, check, count, frame: bytes.slice(..end), ids_at: end - ids.len() })
    }

    /// Tells it from the other batches that have one of its ids.
    pub fn name(&self) -> u64 {
        self.check as u64
    }

    pub fn is_addition(&self) -> bool {
        self.head.order.removes.is_none()
    }

    pub fn ids(&self) -> impl Iterator<Item = &str> {
        str::from_utf8(&self.frame[self.ids_at..]).unwrap_or_default().split_terminator('\n')
    }

    /// A binary search over the lines.
    pub fn has(&self, id: &str) -> bool {
        let mut lines = &self.frame[self.ids_at..];
        while !lines.is_empty() {
            let start = memchr::memrchr(b'\n', &lines[..lines.len() / 2]).map_or(0, |end| end + 1);
            let end = memchr::memchr(b'\n', &lines[start..]).map_or(lines.len() - 1, |len| start + len);
            lines = match lines[start..end].cmp(id.as_bytes()) {
                std::cmp::Ordering::Equal => return true,
                std::cmp::Ordering::Less => &lines[end + 1..],
                std::cmp::Ordering::Greater => &lines[..start],
            };
        }
        false
    }
}

/// It covers the list's name, so that a file which is put in another list's folder changes nothing.
fn checksum(list: &ClassName, body: &[u8]) -> u128 {
    u128::from_le_bytes(hash::cut(&[list.as_str().as_bytes(), b"\0", body]))
}

pub(crate) fn joined<'a>(batches: impl IntoIterator<Item = &'a Batch>) -> Vec<u8> {
    Vec::from_iter(batches.into_iter().map(|batch| &batch.frame[..])).concat()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn batch(list: &ClassName, stamp: Stamp, ids: &[&str]) -> Batch {
        let order = Order { service: "fuel".into(), pace: Pace::Urgent, removes: None };
        let ids = Vec::from_iter(ids.iter().map(|id| id.parse().unwrap()));
        let head = Head { stream: Stream { machine: [1; 6], slot: 0 }, stamp, lead_us: 0, order, takes: Vec::new() };
        Batch::of(list, head, ids.iter().collect()).remove(0)
    }

    #[test]
    fn damage_to_any_byte_costs_only_its_own_batch() {
        let list = "cards".parse().unwrap();
        let batches = [1, 2, 3].map(|stamp| batch(&list, stamp, &["b", "a", "ü"]));
        let (whole, len) = (joined(&batches), batches[0].frame.len());
        for at in 0..whole.len() {
            let mut damaged = whole.clone();
            damaged[at] ^= 0x41;
            let stamps = Vec::from_iter(Batch::all_in(&list, &damaged.into()).0.iter().map(|it| it.head.stamp));
            assert_eq!(stamps, Vec::from_iter((1..=3).filter(|stamp| *stamp != 1 + (at / len) as u64)));
            assert_eq!(Batch::all_in(&list, &whole[..at].to_vec().into()).1, at / len * len);
        }
        assert!(Batch::all_in(&"badges".parse().unwrap(), &whole.into()).0.is_empty());
    }

    #[test]
    fn a_search_finds_just_the_ids_of_the_batch() {
        let (list, all) = ("cards".parse().unwrap(), Vec::from_iter((0..200).map(|n| (n * n * n).to_string())));
        let even = batch(&list, 1, &Vec::from_iter(all.iter().step_by(2).map(String::as_str)));
        assert!(all.iter().enumerate().all(|(place, id)| even.has(id) == (place % 2 == 0)));
    }

    #[test]
    fn a_tag_fits_only_its_own_list() {
        let [cards, badges] = ["cards", "badges"].map(|name| name.parse().unwrap());
        let seen = Seen { named: [(Stream { machine: [7; 6], slot: 2 }, (1 << 50, 9))].into(), others: (5, 1) };
        let tag = seen.to_tag(&cards);
        assert_eq!([&cards, &badges].map(|list| Seen::from_tag(list, &tag)), [Some(seen), None]);
        assert_eq!(Seen::from_tag(&cards, &tag[..tag.len() - 1]), None);
    }
}
