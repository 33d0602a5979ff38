//! A bucket that lets a test act before each request.

use std::path::Path;
use std::sync::{Arc, Mutex};

use driftcast_core::Bytes;
use driftcast_issuer::store::{Directory, Head, Store};
use driftcast_issuer::{Issuer, IssuerError};
use driftcast_store::{Access, Disk, FakeDisk};

use super::Rig;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Request {
    Get,
    List,
    Remove,
}

type Result<T> = std::result::Result<T, IssuerError>;

struct Watched<F> {
    bucket: Arc<Directory>,
    before: F,
}

impl<F: Fn(Request, &str) -> Result<()> + Send + Sync> Store for Watched<F> {
    fn address(&self) -> String {
        self.bucket.address()
    }

    fn head(&self) -> Result<Option<Head>> {
        self.bucket.head()
    }

    fn swap(&self, old: Option<&Head>, new: Bytes) -> Result<bool> {
        self.bucket.swap(old, new)
    }

    fn get(&self, name: &str) -> Result<Option<Bytes>> {
        (self.before)(Request::Get, name).and_then(|()| self.bucket.get(name))
    }

    fn put(&self, files: &[(String, Bytes)]) -> Result<()> {
        self.bucket.put(files)
    }

    fn list(&self, dir: &str) -> Result<Vec<String>> {
        (self.before)(Request::List, dir).and_then(|()| self.bucket.list(dir))
    }

    fn remove(&self, names: &[String]) -> Result<()> {
        (self.before)(Request::Remove, "").and_then(|()| self.bucket.remove(names))
    }
}

/// The bucket with this address, which is empty at first.
pub fn at(disk: &FakeDisk, address: &str) -> Arc<Directory> {
    disk.create_dir_all(address.as_ref(), Access::Public).unwrap();
    Arc::new(Directory::new(Arc::new(disk.clone()), Path::new(address).join("catalog")))
}

/// The same issuer. `before` is given each request for a file with its name, and may hold it back or fail it.
pub fn watched(
    rig: &Rig,
    bucket: &FakeDisk,
    before: impl Fn(Request, &str) -> Result<()> + Send + Sync + 'static,
) -> Issuer {
    let store = Watched { bucket: at(bucket, "/bucket"), before };
    Issuer::open_with(Arc::new(rig.disk.clone()), &rig.paths.dir, |_| Ok(Arc::new(store))).unwrap()
}

/// The same issuer, with some other work done before its first request of one kind.
pub fn paused(rig: &Rig, bucket: &FakeDisk, at: Request, meanwhile: impl FnOnce() + Send + 'static) -> Issuer {
    let meanwhile = Mutex::new(Some(meanwhile));
    watched(rig, bucket, move |request, _| {
        let work = meanwhile.lock().unwrap().take_if(|_| request == at);
        work.into_iter().for_each(|work| work());
        Ok(())
    })
}
