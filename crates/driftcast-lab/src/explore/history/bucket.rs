//! A bucket that the sites share, and each site's way to it.

use std::sync::{Arc, Mutex};

use driftcast_core::Bytes;
use driftcast_issuer::IssuerError;
use driftcast_issuer::store::{Directory, Head, Store};
use driftcast_store::{Access, Disk, FakeDisk, Snapshot};

use super::Reach;
use super::records::Records;
use crate::locked;

const DIR: &str = "/bucket";

type Result<T> = std::result::Result<T, IssuerError>;

pub(super) struct Bucket {
    disk: FakeDisk,
    /// What the oracle knows to be in it.
    pub records: Mutex<Records>,
    backup: Mutex<Option<(Snapshot, Records)>>,
}

impl Bucket {
    pub fn new() -> std::io::Result<Arc<Self>> {
        let disk = FakeDisk::new(0);
        disk.create_dir_all(DIR.as_ref(), Access::Public)?;
        Ok(Arc::new(Self { disk, records: Mutex::default(), backup: Mutex::default() }))
    }

    pub fn is_in_use(&self) -> bool {
        !self.disk.files().is_empty()
    }

    pub fn back_up(&self) {
        *locked(&self.backup) =
            self.is_in_use().then(|| (self.disk.snapshot(DIR.as_ref()), locked(&self.records).clone()));
    }

    pub fn restore(&self, true_ms: i64) {
        if let Some((snapshot, records)) = &*locked(&self.backup) {
            self.disk.remove_tree(DIR.as_ref());
            self.disk.restore(snapshot);
            locked(&self.records).clone_from(records);
            locked(&self.records).mishaps.insert(true_ms);
        }
    }
}

pub(super) struct Port {
    pub bucket: Arc<Bucket>,
    pub reach: Mutex<Reach>,
}

impl Port {
    pub fn to(bucket: &Arc<Bucket>) -> Arc<Self> {
        Arc::new(Self { bucket: bucket.clone(), reach: Mutex::new(Reach::Up) })
    }

    pub fn is_out(&self) -> bool {
        *locked(&self.reach) == Reach::Out
    }

    fn failure(&self) -> IssuerError {
        IssuerError::Unavailable { address: self.address(), cause: "no answer".into() }
    }

    fn store(&self) -> Result<Directory> {
        let store = Directory::new(Arc::new(self.bucket.disk.clone()), [DIR, "catalog"].iter().collect());
        if self.is_out() { Err(self.failure()) } else { Ok(store) }
    }
}

impl Store for Port {
    fn address(&self) -> String {
        "s3://fleet/issuer".into()
    }

    fn head(&self) -> Result<Option<Head>> {
        self.store()?.head()
    }

    fn swap(&self, old: Option<&Head>, new: Bytes) -> Result<bool> {
        let is_written = self.store()?.swap(old, new)?;
        if *locked(&self.reach) == Reach::LosesReplies { Err(self.failure()) } else { Ok(is_written) }
    }

    fn get(&self, name: &str) -> Result<Option<Bytes>> {
        self.store()?.get(name)
    }

    fn put(&self, files: &[(String, Bytes)]) -> Result<()> {
        self.store()?.put(files)
    }

    fn list(&self, dir: &str) -> Result<Vec<String>> {
        self.store()?.list(dir)
    }

    fn remove(&self, names: &[String]) -> Result<()> {
        self.store()?.remove(names)
    }
}
