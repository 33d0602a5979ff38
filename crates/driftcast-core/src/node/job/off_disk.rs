//! Payloads that are kept in memory, because a device must leave a stage and its cap has no room for them.
//!
//! Jobs see them through [`Storage`], as they do any other. A restart loses them.

use std::collections::{BTreeMap, BTreeSet};
use std::io::Read;
use std::ops::Range;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use bytes::Bytes;

use crate::payload::PayloadId;
use crate::secret::Secrets;
use crate::statement::{Draw, Release, Trust};
use crate::storage::{Cached, Draft, Key, RisenFloor, Storage, StorageError, VerifiedBundle};
use crate::{Blob, ClassName, Timestamp};

/// Each job has a clone, which shares the bytes.
#[derive(Clone, Default)]
pub struct OffDisk(BTreeMap<PayloadId, Arc<Mutex<Objects>>>);

/// One payload, with its journal and its Merkle cap.
#[derive(Default)]
struct Objects {
    kept: BTreeMap<Key, Bytes>,
    draft: Vec<u8>,
    /// Whether all that the disk had of it has been moved here.
    is_moved: bool,
}

fn locked(objects: &Mutex<Objects>) -> MutexGuard<'_, Objects> {
    objects.lock().unwrap_or_else(PoisonError::into_inner)
}

impl OffDisk {
    pub fn ids(&self) -> BTreeSet<PayloadId> {
        self.0.keys().copied().collect()
    }

    pub fn add(&mut self, id: PayloadId) {
        self.0.entry(id).or_default();
    }

    /// Gives a payload up, and returns it if it was whole.
    pub fn remove(&mut self, id: PayloadId) -> Option<Bytes> {
        self.0.remove(&id).and_then(|objects| locked(&objects).kept.get(&Key::Payload(id)).cloned())
    }

    pub(super) fn over<'a>(&'a self, disk: &'a dyn Storage) -> impl Storage + 'a {
        Overlay { memory: self, disk }
    }

    /// Frees the room that these payloads still take on the disk. Only a job that may change the store calls it.
    pub(super) fn vacate(&self, disk: &dyn Storage) {
        for (id, objects) in &self.0 {
            if std::mem::replace(&mut locked(objects).is_moved, true) {
                continue;
            }
            // The job that next needs an object reports one that is lost here.
            for key in [Key::Payload(*id), Key::MerkleCap(*id), Key::Journal(*id)] {
                let bytes = disk.read(&key, None).ok();
                locked(objects).kept.extend(bytes.map(|bytes| (key.clone(), bytes)));
                let _ = disk.remove(&key);
            }
        }
    }
}

struct Overlay<'a> {
    memory: &'a OffDisk,
    disk: &'a dyn Storage,
}

impl Overlay<'_> {
    fn of_payload(&self, id: &PayloadId) -> Option<MutexGuard<'_, Objects>> {
        self.memory.0.get(id).map(|objects| locked(objects))
    }

    fn of_key(&self, key: &Key) -> Option<MutexGuard<'_, Objects>> {
        let (Key::Payload(id) | Key::MerkleCap(id) | Key::Journal(id)) = key else { return None };
        self.of_payload(id)
    }

    fn of_draft(&self, draft: &Draft) -> Option<MutexGuard<'_, Objects>> {
        let Draft::Payload(id) = draft else { return None };
        self.of_payload(id)
    }

    /// The disk is asked first, since an object that is being moved reaches memory before it leaves the disk.
    fn or_in_memory(&self, key: &Key, error: StorageError) -> Result<Bytes, StorageError> {
        self.of_key(key).and_then(|objects| objects.kept.get(key).cloned()).ok_or(error)
    }
}

impl Storage for Overlay<'_> {
    fn read(&self, key: &Key, range: Option<Range<u64>>) -> Result<Bytes, StorageError> {
        self.disk.read(key, range.clone()).or_else(|error| {
            let (bytes, range) = (self.or_in_memory(key, error)?, range.unwrap_or(0..u64::MAX));
            let end = range.end.min(bytes.len() as u64);
            Ok(bytes.slice(range.start.min(end) as usize..end as usize))
        })
    }

    fn open(&self, key: &Key) -> Result<Blob, StorageError> {
        self.disk.open(key).or_else(|error| self.or_in_memory(key, error).map(Blob::from))
    }

    fn write(&self, key: &Key, bytes: Bytes) -> Result<(), StorageError> {
        let Some(mut objects) = self.of_key(key) else { return self.disk.write(key, bytes) };
        objects.kept.insert(key.clone(), bytes);
        Ok(())
    }

    fn append(&self, key: &Key, bytes: Bytes) -> Result<u64, StorageError> {
        let Some(mut objects) = self.of_key(key) else { return self.disk.append(key, bytes) };
        let mut whole = Vec::from(objects.kept.remove(key).unwrap_or_default());
        let start = whole.len() as u64;
        whole.extend_from_slice(&bytes);
        objects.kept.insert(key.clone(), whole.into());
        Ok(start)
    }

    fn draft(&self, draft: &Draft, offset: u64, bytes: Bytes) -> Result<(), StorageError> {
        let Some(mut objects) = self.of_draft(draft) else { return self.disk.draft(draft, offset, bytes) };
        if offset != 0 && offset != objects.draft.len() as u64 {
            return Err(StorageError::Missing);
        }
        objects.draft.truncate(offset as usize);
        objects.draft.extend_from_slice(&bytes);
        Ok(())
    }

    fn keep_payload(&self, id: PayloadId) -> Result<(), StorageError> {
        let Some(mut objects) = self.of_payload(&id) else { return self.disk.keep_payload(id) };
        let bytes = std::mem::take(&mut objects.draft).into();
        objects.kept.insert(Key::Payload(id), bytes);
        Ok(())
    }

    fn discard(&self, draft: &Draft) {
        if let Some(mut objects) = self.of_draft(draft) {
            objects.draft = Vec::new();
        }
        self.disk.discard(draft);
    }

    fn remove(&self, key: &Key) -> Result<(), StorageError> {
        if let Some(mut objects) = self.of_key(key) {
            objects.kept.remove(key);
        }
        self.disk.remove(key)
    }

    fn sync_one(&self) -> Result<bool, StorageError> {
        self.disk.sync_one()
    }

    fn free_bytes(&self) -> Option<u64> {
        self.disk.free_bytes()
    }

    fn scratch(&self, class: &ClassName, source: &mut dyn Read) -> Result<Blob, StorageError> {
        self.disk.scratch(class, source)
    }

    fn read_active(&self, class: &ClassName) -> Result<Bytes, StorageError> {
        self.disk.read_active(class)
    }

    fn open_active(&self, class: &ClassName) -> Result<Blob, StorageError> {
        self.disk.open_active(class)
    }

    fn is_none_yet(&self, release: &Release) -> bool {
        self.disk.is_none_yet(release)
    }

    fn secrets(&self) -> Secrets {
        self.disk.secrets()
    }

    fn has_check(&self, class: &ClassName) -> bool {
        self.disk.has_check(class)
    }

    fn run_check(&self, release: &Release) -> Result<(), String> {
        self.disk.run_check(release)
    }

    fn activate(&self, bundle: &VerifiedBundle) -> Result<(), StorageError> {
        self.disk.activate(bundle)
    }

    fn active_classes(&self) -> Result<Vec<ClassName>, StorageError> {
        self.disk.active_classes()
    }

    fn withdraw(&self, class: &ClassName) -> Result<(), StorageError> {
        self.disk.withdraw(class)
    }

    fn mend(&self) -> Result<bool, StorageError> {
        self.disk.mend()
    }

    fn take_unclaimed(&self) -> Option<Cached> {
        self.disk.take_unclaimed()
    }

    fn take_risen_floor(&self) -> Option<RisenFloor> {
        self.disk.take_risen_floor()
    }

    fn keep_draw(&self, fresh: Draw) -> Result<Draw, StorageError> {
        self.disk.keep_draw(fresh)
    }

    fn save_clock(&self, bytes: Bytes) -> Result<(), StorageError> {
        self.disk.save_clock(bytes)
    }

    fn save_given_up(&self, bytes: Bytes) -> Result<(), StorageError> {
        self.disk.save_given_up(bytes)
    }

    fn save_complete_since(&self, date: Option<Timestamp>) -> Result<(), StorageError> {
        self.disk.save_complete_since(date)
    }

    fn save_trust(&self, trust: &Trust) -> Result<(), StorageError> {
        self.disk.save_trust(trust)
    }
}
