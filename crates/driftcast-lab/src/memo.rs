//! Lets many devices in one process share equal bytes and the results of pure functions.
//!
//! Forgetting anything here only costs time and memory. No answer depends on what is remembered.

use std::cell::RefCell;
use std::collections::{HashMap, HashSet};
use std::hash::{BuildHasher, DefaultHasher, Hash, Hasher};
use std::path::Path;
use std::sync::{Arc, Mutex, OnceLock};

use bytes::Bytes;
use driftcast_core::lab::{Memo, Remembered, share_journal};
use driftcast_store::Paths;
use driftcast_store::disk::Splitter;
use rustc_hash::{FxBuildHasher, FxHashMap, FxHashSet};

use crate::locked;

/// What a result is assumed to weigh, since its type is hidden.
const RESULT_BYTES: usize = 16 * 1024;
const SAMPLES: usize = 16;
const SAMPLE_BYTES: usize = 32;
/// Every thread looks up every symbol that it keeps, so there are many locks.
const SHARDS: usize = 509;

/// A channel's members take in a frame one after another, each with a hundred forgeries or so.
const HEARD_KEPT: usize = 256;
const HEARD_INDEXED: usize = 8 * HEARD_KEPT;

/// Several stocks of `forge-stamped`.
const VERDICTS_KEPT: usize = 200_000;

thread_local! {
    static HEARD: RefCell<Heard> = RefCell::new(Heard {
        index: vec![(0, 0); HEARD_INDEXED],
        ring: vec![Default::default(); HEARD_KEPT],
        next: 0,
    });
}

/// Heads and symbols that this thread has hashed lately. A new one touches only the small index and the next place in the ring.
struct Heard {
    /// A fingerprint, and a place in the ring that may since have been given to another head.
    index: Vec<(u16, u16)>,
    ring: Vec<Hashed>,
    next: usize,
}

#[derive(Clone, Default)]
struct Hashed {
    name: Vec<u8>,
    part: Vec<u8>,
    hash: [u8; 32],
}

/// A buffer's address and length. While a clone of it lives, this names its contents.
type Identity = (usize, usize);

pub struct SharedMemo {
    budget_bytes: usize,
    tables: Mutex<Tables>,
    symbols: Vec<Mutex<FxHashSet<Bytes>>>,
    /// The results of signature checks, by their inputs.
    verdicts: Vec<Mutex<FxHashMap<Vec<u8>, bool>>>,
}

#[derive(Default)]
struct Tables {
    results: HashMap<(Vec<u8>, Vec<Identity>), Call>,
    /// By a hash of a few samples, since hashing 8 MB would cost more than comparing it.
    buffers: HashMap<u64, Vec<Bytes>>,
    /// The buffers that have been used since the last sweep.
    used: HashSet<Identity>,
    used_bytes: usize,
}

struct Call {
    /// Held so that their addresses are not given to other bytes.
    _inputs: Vec<Bytes>,
    result: Arc<OnceLock<Remembered>>,
    used: bool,
}

impl SharedMemo {
    /// Each time that about `budget_bytes` have been used, the memo drops all else that it alone holds.
    pub fn new(budget_bytes: usize) -> Self {
        let symbols = std::iter::repeat_with(Mutex::default).take(SHARDS).collect();
        let verdicts = std::iter::repeat_with(Mutex::default).take(SHARDS).collect();
        Self { budget_bytes, tables: Mutex::default(), symbols, verdicts }
    }
}

impl Memo for SharedMemo {
    fn hash_heard(&self, name: &[u8], part: &[u8], compute: &dyn Fn() -> [u8; 32]) -> [u8; 32] {
        HEARD.with_borrow_mut(|Heard { index, ring, next }| {
            let hash = FxBuildHasher.hash_one((part.first_chunk::<32>(), part.last()));
            let (print, entry) = ((hash >> 48) as u16, &mut index[hash as usize % HEARD_INDEXED]);
            let known = &ring[usize::from(entry.1)];
            if entry.0 != print || known.name != name || known.part != part {
                *next = (*next + 1) % HEARD_KEPT;
                *entry = (print, *next as u16);
                ring[*next].hash = compute();
                name.clone_into(&mut ring[*next].name);
                part.clone_into(&mut ring[*next].part);
            }
            ring[usize::from(entry.1)].hash
        })
    }

    fn passes(&self, inputs: &[&[u8]], check: &dyn Fn() -> bool) -> bool {
        let inputs = inputs.concat();
        let shard = &self.verdicts[FxBuildHasher.hash_one(&inputs) as usize % SHARDS];
        if let Some(passes) = locked(shard).get(&inputs) {
            return *passes;
        }
        let passes = check();
        let mut verdicts = locked(shard);
        if verdicts.len() >= VERDICTS_KEPT / SHARDS {
            verdicts.clear();
        }
        verdicts.insert(inputs, passes);
        passes
    }

    fn recall(&self, name: &[u8], inputs: &[&Bytes], compute: &mut dyn FnMut() -> Remembered) -> Remembered {
        let key = (name.to_vec(), inputs.iter().map(|input| identity(input)).collect());
        let mut tables = locked(&self.tables);
        tables.sweep_if_over(self.budget_bytes);
        inputs.iter().for_each(|input| tables.touch(input));
        let call = tables.results.entry(key).or_insert_with(|| Call {
            _inputs: inputs.iter().copied().cloned().collect(),
            result: Arc::default(),
            used: false,
        });
        let (result, was_used) = (call.result.clone(), std::mem::replace(&mut call.used, true));
        tables.used_bytes += if was_used { 0 } else { RESULT_BYTES };
        drop(tables);
        result.get_or_init(compute).clone()
    }

    fn share(&self, bytes: Bytes) -> Bytes {
        let sample = sample(&bytes);
        let mut compared = Vec::new();
        loop {
            let mut tables = locked(&self.tables);
            tables.sweep_if_over(self.budget_bytes);
            let alike = tables.buffers.entry(sample).or_default();
            let is_new = |known: &&Bytes| compared.iter().all(|other| identity(other) != identity(known));
            let same = alike.iter().find(|known| identity(known) == identity(&bytes));
            let Some(candidate) = same.or_else(|| alike.iter().rfind(is_new)).cloned() else {
                alike.push(bytes.clone());
                tables.touch(&bytes);
                return bytes;
            };
            tables.touch(&candidate);
            // Comparing megabytes under the lock would stall every thread.
            drop(tables);
            if identity(&candidate) == identity(&bytes) || candidate == bytes {
                return candidate;
            }
            compared.push(candidate);
        }
    }

    fn share_symbol(&self, symbol: &[u8]) -> Option<Bytes> {
        let mut shard = locked(&self.symbols[FxBuildHasher.hash_one(symbol) as usize % SHARDS]);
        if let Some(known) = shard.get(symbol) {
            return Some(known.clone());
        }
        if shard.len() == shard.capacity() {
            shard.retain(|known| !known.is_unique());
            // Room for as many again keeps the sweeps' cost in proportion.
            let kept = shard.len();
            shard.reserve(kept);
        }
        let copy = Bytes::copy_from_slice(symbol);
        shard.insert(copy.clone());
        Some(copy)
    }
}

/// Lets fake disks keep the symbols of a journal in a memo's buffers.
pub struct JournalSplitter(pub Arc<dyn Memo>);

impl Splitter for JournalSplitter {
    fn split(&self, path: &Path, bytes: Bytes) -> Vec<Bytes> {
        if Paths::is_journal(path) { share_journal(&self.0, &bytes) } else { vec![bytes] }
    }
}

impl Tables {
    fn touch(&mut self, bytes: &Bytes) {
        if self.used.insert(identity(bytes)) {
            self.used_bytes += bytes.len();
        }
    }

    fn sweep_if_over(&mut self, budget_bytes: usize) {
        if self.used_bytes <= budget_bytes {
            return;
        }
        self.results.retain(|_, call| std::mem::take(&mut call.used));
        let used = std::mem::take(&mut self.used);
        self.buffers.retain(|_, alike| {
            alike.retain(|known| !known.is_unique() || used.contains(&identity(known)));
            !alike.is_empty()
        });
        self.used_bytes = 0;
    }
}

fn identity(bytes: &Bytes) -> Identity {
    (bytes.as_ptr() as usize, bytes.len())
}

fn sample(bytes: &[u8]) -> u64 {
    let mut hasher = DefaultHasher::new();
    bytes.len().hash(&mut hasher);
    for stretch in bytes.chunks(bytes.len().div_ceil(SAMPLES).max(SAMPLE_BYTES)) {
        stretch[..stretch.len().min(SAMPLE_BYTES)].hash(&mut hasher);
    }
    hasher.finish()
}

#[cfg(test)]
mod tests {
    use driftcast_core::lab::recall;

    use super::*;

    #[test]
    fn equal_bytes_share_a_buffer_and_nearly_equal_ones_do_not() {
        let memo = SharedMemo::new(1 << 20);
        let mut other = vec![7; 100_000];
        other[99_999] = 8;
        let (first, nearly) = (memo.share(vec![7; 100_000].into()), memo.share(other.clone().into()));
        assert_eq!(nearly, other);
        assert_eq!(memo.share(vec![7; 100_000].into()).as_ptr(), first.as_ptr());
    }

    #[test]
    fn a_symbol_is_shared_while_someone_holds_it_and_forgotten_afterwards() {
        let memo = SharedMemo::new(1 << 20);
        let held = memo.share_symbol(b"held").unwrap();
        for n in 0..100_000u32 {
            assert_eq!(memo.share_symbol(&n.to_le_bytes()).unwrap(), &n.to_le_bytes()[..]);
        }
        assert_eq!(memo.share_symbol(b"held").unwrap().as_ptr(), held.as_ptr());
        assert!(memo.symbols.iter().map(|shard| locked(shard).len()).sum::<usize>() < 10_000);
    }

    #[test]
    fn a_result_is_reused_only_for_the_same_name_and_buffer() {
        let (memo, mut calls) = (SharedMemo::new(1 << 20), 0);
        let (a, b) = (Bytes::from(vec![1; 10]), Bytes::from(vec![2; 10]));
        for (name, input, expected) in [("f", &a, 1), ("f", &a, 1), ("g", &a, 2), ("f", &b, 3), ("f", &a.slice(..5), 4)]
        {
            let count = || {
                calls += 1;
                calls
            };
            assert_eq!(*recall(&memo, name.as_bytes(), &[input], count), expected);
        }
    }

    #[test]
    fn what_nobody_uses_is_forgotten() {
        let memo = SharedMemo::new(1_000_000);
        let held = memo.share(vec![0; 100_000].into());
        for n in 1..=250 {
            let bytes = memo.share(vec![n; 100_000].into());
            assert_eq!(*recall(&memo, b"first", &[&bytes], || bytes[0]), n);
        }
        assert!(locked(&memo.tables).buffers.len() < 25);
        assert_eq!(memo.share(vec![0; 100_000].into()).as_ptr(), held.as_ptr());
    }
}
