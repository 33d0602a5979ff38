//! A mirror under a prefix of an S3 bucket. It uses the issuer's client, whose conditional writes swap the head.

use std::collections::BTreeSet;
use std::sync::Arc;

use anyhow::{Result, ensure};
use driftcast_core::Bytes;
use driftcast_core::mirror::{HEAD, PAYLOADS, STATEMENTS};
use driftcast_issuer::store::{self, Head, Public, Store};

use super::site::{Site, cache_control};

/// The client writes these to test the server.
const CLIENTS_OWN: [&str; 2] = ["probe", "pulse"];

pub struct Bucket {
    store: Arc<dyn Store>,
    last_head: Option<Head>,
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
        Ok(Self { store: store::connect_public(address, Public { head_name: HEAD, cache_control })?, last_head: None })
    }
}

impl Site for Bucket {
    fn list(&mut self) -> Result<BTreeSet<String>> {
        Ok(self.store.list(STATEMENTS)?.into_iter().chain(self.store.list(PAYLOADS)?).collect())
    }

    fn list_top(&mut self) -> Result<Vec<String>> {
        let names = self.store.list("")?.into_iter().map(|path| path.trim_start_matches('/').to_owned());
        Ok(names.filter(|name| !CLIENTS_OWN.contains(&&**name)).collect())
    }

    fn head(&mut self) -> Result<Option<Bytes>> {
        self.last_head = self.store.head()?;
        Ok(self.last_head.as_ref().map(|head| head.bytes.clone()))
    }

    fn swap_head(&mut self, new: Bytes) -> Result<bool> {
        Ok(self.store.swap(self.last_head.as_ref(), new)?)
    }

    fn get(&mut self, path: &str, _: usize) -> Result<Option<Bytes>> {
        Ok(self.store.get(path)?)
    }

    fn put(&mut self, path: &str, bytes: Bytes) -> Result<()> {
        Ok(self.store.put(&[(path.into(), bytes)])?)
    }

    fn remove(&mut self, paths: &[String]) -> Result<()> {
        Ok(self.store.remove(paths)?)
    }
}
