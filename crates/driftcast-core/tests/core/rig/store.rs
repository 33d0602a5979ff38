//! A store in memory, whose writes can be made to fail.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Mutex;

use driftcast_core::payload::PayloadId;
use driftcast_core::statement::*;
use driftcast_core::storage::{Draft, Key, Storage, StorageError, VerifiedBundle};
use driftcast_core::{Bytes, ClassName, Version};

use super::noise;

#[derive(Default)]
pub struct Files {
    pub objects: BTreeMap<Key, Bytes>,
    pub active: BTreeMap<ClassName, (Release, Bytes)>,
    pub floor: BTreeMap<ClassName, Version>,
    pub changes: usize,
    pub peak_bytes: usize,
    /// How many writes found the disk full. On a real disk each fills all the room that is left.
    pub vain_writes: usize,
    drafts: BTreeMap<Draft, Vec<u8>>,
    pub is_full: bool,
    pub size_bytes: Option<usize>,
    pub reads_fail: bool,
    /// Every bundle has a check, which passes unless it is cancelled.
    pub has_checks: bool,
    /// A version that has a check, which fails.
    pub rejected: Option<Version>,
    /// The next read of this file finds it damaged, and by the one after it has been repaired.
    pub briefly_damaged: Option<Key>,
}

#[derive(Default)]
pub struct Memory(pub Mutex<Files>);

impl Files {
    pub fn used_bytes(&self) -> usize {
        self.objects.values().chain(self.active.values().map(|active| &active.1)).map(Bytes::len).sum()
    }
}

impl Memory {
    fn change(&self, extra_bytes: usize, change: impl FnOnce(&mut Files)) -> Result<(), StorageError> {
        let mut files = self.0.lock().unwrap();
        let used = files.used_bytes();
        if extra_bytes > 0 && (files.is_full || files.size_bytes.is_some_and(|size| used + extra_bytes > size)) {
            files.vain_writes += 1;
            return Err(StorageError::NoRoom("the disk is full".into()));
        }
        (files.changes, files.peak_bytes) = (files.changes + 1, files.peak_bytes.max(used + extra_bytes));
        change(&mut files);
        Ok(())
    }
}

impl Storage for Memory {
    fn read(&self, key: &Key, range: Option<Range<u64>>) -> Result<Bytes, StorageError> {
        let mut files = self.0.lock().unwrap();
        if files.reads_fail {
            return Err(StorageError::Io("the cable is loose".into()));
        }
        let mut bytes = files.objects.get(key).cloned().ok_or(StorageError::Missing)?;
        if files.briefly_damaged.take_if(|damaged| damaged == key).is_some() {
            bytes = noise(0, bytes.len()).into();
        }
        Ok(range.map_or(bytes.clone(), |range| bytes.slice(range.start as usize..range.end as usize)))
    }

    fn write(&self, key: &Key, bytes: Bytes) -> Result<(), StorageError> {
        self.change(bytes.len(), |files| drop(files.objects.insert(key.clone(), bytes)))
    }

    fn append(&self, key: &Key, bytes: Bytes) -> Result<u64, StorageError> {
        let start = self.0.lock().unwrap().objects.get(key).cloned().unwrap_or_default();
        let joined = [&start[..], &bytes].concat();
        self.change(bytes.len(), |files| drop(files.objects.insert(key.clone(), joined.into())))?;
        Ok(start.len() as u64)
    }

    fn sync_one(&self) -> Result<bool, StorageError> {
        Ok(false)
    }

    fn free_bytes(&self) -> Option<u64> {
        let files = self.0.lock().unwrap();
        files.size_bytes.map(|size| size.saturating_sub(files.used_bytes()) as u64)
    }

    fn draft(&self, draft: &Draft, offset: u64, bytes: Bytes) -> Result<(), StorageError> {
        self.change(bytes.len(), |files| {
            let drafted = files.drafts.entry(draft.clone()).or_default();
            drafted.truncate(offset as usize);
            drafted.extend_from_slice(&bytes);
        })
    }

    fn keep_payload(&self, id: PayloadId) -> Result<(), StorageError> {
        self.change(0, |files| {
            let drafted = files.drafts.remove(&Draft::Payload(id)).unwrap();
            files.objects.insert(Key::Payload(id), drafted.into());
        })
    }

    fn discard(&self, draft: &Draft) {
        self.0.lock().unwrap().drafts.remove(draft);
    }

    fn remove(&self, key: &Key) -> Result<(), StorageError> {
        self.change(0, |files| drop(files.objects.remove(key)))
    }

    fn read_active(&self, class: &ClassName) -> Result<Bytes, StorageError> {
        self.0.lock().unwrap().active.get(class).map(|active| active.1.clone()).ok_or(StorageError::Missing)
    }

    fn activate(&self, bundle: &VerifiedBundle) -> Result<(), StorageError> {
        let release = bundle.release();
        self.change(bundle.bytes().len(), |files| {
            assert!(
                files.floor.insert(release.class.clone(), release.version) <= Some(release.version),
                "went backward"
            );
            let drafted = files.drafts.remove(&Draft::Bundle(release.class.clone())).filter(|_| bundle.is_drafted());
            let bytes = drafted.map_or_else(|| bundle.bytes().clone(), Bytes::from);
            files.active.insert(release.class.clone(), (release.clone(), bytes));
        })
    }

    fn has_check(&self, _: &ClassName) -> bool {
        let files = self.0.lock().unwrap();
        files.has_checks || files.rejected.is_some()
    }

    fn run_check(&self, release: &Release) -> Result<(), String> {
        if self.0.lock().unwrap().rejected == Some(release.version) {
            return Err("it is bad".into());
        }
        if driftcast_core::is_cancelled() { Err("it was killed".into()) } else { Ok(()) }
    }

    fn active_classes(&self) -> Result<Vec<ClassName>, StorageError> {
        let files = self.0.lock().unwrap();
        Ok(files.active.iter().filter(|(_, active)| !active.0.retires).map(|(class, _)| class.clone()).collect())
    }

    fn withdraw(&self, class: &ClassName) -> Result<(), StorageError> {
        self.change(0, |files| drop(files.active.remove(class)))
    }

    fn save_trust(&self, _: &Trust) -> Result<(), StorageError> {
        self.change(0, |_| ())
    }
}
