//! A mirror under a prefix of an S3 bucket. It uses the issuer's client, whose conditional writes swap the head.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::{Arc, Mutex};

use anyhow::{Result, ensure};
use driftcast_core::Bytes;
use driftcast_core::mirror::{HEAD, PAYLOADS, STATEMENTS};
use driftcast_issuer::store::{self, Head, Public, Stamp, Store};
use driftcast_store::locked;

use super::site::{Site, cache_control};

/// The client writes these to test the server.
const CLIENTS_OWN: [&str; 2] = ["probe", "pulse"];

pub struct Bucket {
    store: Arc<dyn Store>,
    last_head: Mutex<Option<Head>>,
}

impl Bucket {
    /// It sends nothing, so that an outage cannot keep the daemon from starting.
    pub fn new(address: &str, issuers: Option<&str>) -> Result<Self> {
        let folder = |address: &str| format!("{}/", address.trim_end_matches('/'));
        if let Some((own, issuers)) = issuers.map(|issuers| (folder(address), folder(issuers))) {
            let overlaps = own.starts_with(&issuers) || issuers.starts_with(&own);
            ensure!(
                !overlaps,
                "it overlaps {issuers}, which has the issuer's state; give the mirror a prefix of its own"
            );
        }
        Ok(Self {
            store: store::connect_public(address, Public { head_name: HEAD, cache_control })?,
            last_head: None.into(),
        })
    }
}

impl Site for Bucket {
    fn list(&self) -> Result<BTreeMap<String, Stamp>> {
        Ok(self.store.list_stamps(STATEMENTS)?.into_iter().chain(self.store.list_stamps(PAYLOADS)?).collect())
    }

    fn list_top(&self) -> Result<Vec<String>> {
        let names = self.store.list("")?.into_iter().map(|path| path.trim_start_matches('/').to_owned());
        Ok(names.filter(|name| !CLIENTS_OWN.contains(&&**name)).collect())
    }

    fn head(&self) -> Result<Option<Bytes>> {
        let mut last = locked(&self.last_head);
        *last = self.store.head()?;
        Ok(last.as_ref().map(|head| head.bytes.clone()))
    }

    fn swap_head(&self, new: Bytes) -> Result<bool> {
        Ok(self.store.swap(locked(&self.last_head).as_ref(), new)?)
    }

    fn get(&self, path: &str, _: usize) -> Result<Option<Bytes>> {
        Ok(self.store.get(path)?)
    }

    fn get_range(&self, path: &str, range: Range<u64>) -> Result<Option<Bytes>> {
        Ok(self.store.get_range(path, range)?)
    }

    fn has_ranges(&self) -> bool {
        self.store.has_ranges()
    }

    fn put(&self, path: &str, bytes: Bytes) -> Result<()> {
        self.put_all(&[(path.into(), bytes)])
    }

    fn put_all(&self, files: &[(String, Bytes)]) -> Result<()> {
        Ok(self.store.put(files)?)
    }

    fn remove(&self, paths: &[String]) -> Result<()> {
        Ok(self.store.remove(paths)?)
    }
}
