//! A *run*: sorted keys of one shape, in which neighbours share their first bytes.
//!
//! The run's *split* cuts each value into a prefix and a suffix. A *group* has one prefix, less what that shares with the
//! last group's, and then the suffixes of its keys. A million random ids so take 14.2 bytes each, and 20 take 16.

use alloc::vec;
use alloc::vec::Vec;

use driftcast_base::encoding;

use crate::id::{Key, MAX_ID_BYTES};
use crate::{ListError, take};

/// The most that one key takes, with the start of a group before it.
pub const MAX_KEY_BYTES: usize = MAX_ID_BYTES + 2;

/// What starts a run.
#[derive(Clone, Copy)]
pub struct Head {
    pub shape: u8,
    pub count: u32,
    split: u8,
}

impl Head {
    pub fn read(bytes: &mut &[u8]) -> Result<Self, ListError> {
        let (shape, count): (u8, u32) = take(bytes)?;
        let split = if count > 1 { take(bytes)? } else { 0 };
        // Every key then takes a byte at least, so a short run cannot stand for many.
        let has_suffix = usize::from(split) < Key::lowest(shape)?.value().len();
        if has_suffix && count > 0 { Ok(Self { shape, count, split }) } else { Err(ListError::Damaged) }
    }

    fn write(self, out: &mut Vec<u8>) {
        encoding::append(out, &(self.shape, self.count));
        out.extend((self.count > 1).then_some(self.split));
    }
}

/// A place in a run, just after a key.
pub struct Cursor {
    pub key: Key,
    /// How many more keys have the prefix of that one.
    pub left_in_group: u8,
    split: usize,
}

impl Cursor {
    pub fn start(head: Head) -> Result<Self, ListError> {
        Ok(Self::after(head, Key::lowest(head.shape)?, 0))
    }

    pub fn after(head: Head, key: Key, left_in_group: u8) -> Self {
        Self { key, left_in_group, split: head.split.into() }
    }

    /// The least that each key takes, which is a byte or more.
    pub fn suffix_bytes(&self) -> usize {
        self.key.value().len() - self.split
    }

    /// Moves on to the key at the front of `bytes`.
    #[inline]
    pub fn advance(&mut self, bytes: &mut &[u8]) -> Result<&Key, ListError> {
        let (prefix, suffix) = self.key.value_mut().split_at_mut(self.split);
        if self.left_in_group == 0 && self.split > 0 {
            let (shared, count): (u8, u8) = take(bytes)?;
            fill(prefix.get_mut(shared.into()..).ok_or(ListError::Damaged)?, bytes)?;
            self.left_in_group = count;
        } else {
            self.left_in_group = self.left_in_group.saturating_sub(1);
        }
        fill(suffix, bytes).map(|()| &self.key)
    }
}

#[inline]
fn fill(out: &mut [u8], bytes: &mut &[u8]) -> Result<(), ListError> {
    out.copy_from_slice(bytes.split_off(..out.len()).ok_or(ListError::Damaged)?);
    Ok(())
}

fn shared_bytes(a: &[u8], b: &[u8]) -> usize {
    a.iter().zip(b).take_while(|(a, b)| a == b).count()
}

/// Works out the heads of the runs for some keys, from one pass over them in order.
#[derive(Default)]
pub struct Survey {
    heads: Vec<Head>,
    last: Option<Key>,
    /// How many keys of the open run share each number of bytes with the key before.
    sharing: Vec<u64>,
}

impl Survey {
    pub fn add(&mut self, key: &Key) {
        let last = self.last.as_ref().filter(|last| last.shape() == key.shape());
        match last.map(|last| shared_bytes(last.value(), key.value())) {
            Some(shared) => self.sharing[shared] += 1,
            None => {
                self.close();
                self.sharing = vec![0; key.value().len() + 1];
                self.sharing[0] = 1;
            }
        }
        self.last = Some(*key);
    }

    pub fn finish(mut self) -> Vec<Head> {
        self.close();
        self.heads
    }

    /// Chooses the split that makes the open run shortest.
    fn close(&mut self) {
        let Some(last) = &self.last else { return };
        let (width, count) = (last.value().len(), self.sharing.iter().sum::<u64>());
        let bytes = |split: &usize| {
            let starts = self.sharing[..*split].iter().enumerate();
            let groups: u64 = starts.map(|(shared, keys)| keys * (2 + split - shared) as u64).sum();
            groups + count * (width - split) as u64
        };
        let split = (0..width).min_by_key(bytes).unwrap_or(0) as u8;
        self.heads.push(Head { shape: last.shape(), count: count as u32, split });
    }
}

/// Writes the keys that a [`Survey`] has seen, as they come again.
pub struct Writer {
    heads: alloc::vec::IntoIter<Head>,
    split: usize,
    /// The key before, unless its run is complete.
    last: Option<Key>,
    left_in_run: u32,
    /// The open group, whose second byte counts its keys after the first.
    group: Vec<u8>,
}

impl Writer {
    pub fn new(heads: Vec<Head>) -> Self {
        Self { heads: heads.into_iter(), split: 0, last: None, left_in_run: 0, group: Vec::new() }
    }

    /// All of a run is in `out` once its last key has come. It fails if the keys are not those of the survey.
    pub fn add(&mut self, key: &Key, out: &mut Vec<u8>) -> Result<(), ListError> {
        if self.left_in_run == 0 {
            let head = self.heads.next().ok_or(ListError::Damaged)?;
            head.write(out);
            (self.split, self.last, self.left_in_run) = (head.split.into(), None, head.count);
        }
        let (prefix, suffix) = key.value().split_at_checked(self.split).ok_or(ListError::Damaged)?;
        let shared = self.last.as_ref().map_or(0, |last| shared_bytes(last.value(), prefix));
        if self.split == 0 {
            out.extend_from_slice(suffix);
        } else if shared == self.split && self.group[1] < u8::MAX {
            self.group[1] += 1;
            self.group.extend_from_slice(suffix);
        } else {
            out.append(&mut self.group);
            self.group.extend([shared as u8, 0].iter().chain(&key.value()[shared..]));
        }
        (self.last, self.left_in_run) = (Some(*key), self.left_in_run - 1);
        if self.left_in_run == 0 {
            out.append(&mut self.group);
        }
        Ok(())
    }
}
