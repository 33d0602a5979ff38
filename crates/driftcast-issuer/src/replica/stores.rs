//! The stores that one machine reaches: its directory, and a shared store if it has one, of which that is the cache.

use std::sync::Arc;

use driftcast_format::Bytes;

use super::turn::Failure;
use crate::Result;
use crate::store::{Directory, Store};

/// An empty file whose name ends so asks for a sound copy of the file that the rest names.
pub(crate) const WANTED: &str = ".wanted";

#[derive(Clone)]
pub(crate) struct Stores {
    pub local: Directory,
    /// The spare's directory, which has a copy of the log's pages.
    pub spare: Directory,
    pub remote: Option<Arc<dyn Store>>,
    /// Whether to leave `remote` alone.
    pub is_cut_off: bool,
    pub failed_swap: Failure,
}

impl Stores {
    /// The shared store, if it is to be used.
    pub fn shared(&self) -> Option<&dyn Store> {
        self.remote.as_deref().filter(|_| !self.is_cut_off)
    }

    /// The store that has the head, unless the machine is cut off.
    pub fn main(&self) -> &dyn Store {
        self.shared().unwrap_or(&self.local)
    }

    pub fn without_shared(&self) -> Self {
        Self { is_cut_off: self.remote.is_some(), ..self.clone() }
    }

    /// Reads a file from the directory, and failing that from the shared store.
    pub fn fetch(&self, name: &str, is_intact: impl Fn(&Bytes) -> bool) -> Result<Option<Bytes>> {
        let local = self.local.get(name);
        let Some(shared) = self.shared() else {
            return Ok(local?.filter(is_intact));
        };
        if let Some(bytes) = local.ok().flatten().filter(&is_intact) {
            return Ok(Some(bytes));
        }
        for _ in 0..2 {
            let Some(bytes) = shared.get(name)? else { return Ok(None) };
            if is_intact(&bytes) {
                let _ = self.local.put(&[(name.into(), bytes.clone())]);
                return Ok(Some(bytes));
            }
        }
        self.ask_for(name);
        Ok(None)
    }

    /// Asks the other machines to put back a file that the shared store does not give intact. The file is left alone,
    /// since the fault may lie on the way to it.
    pub fn ask_for(&self, name: &str) {
        // Whoever misses the file next asks again.
        let _ = self.shared().map(|shared| shared.put(&[(format!("{name}{WANTED}"), Bytes::new())]));
    }

    /// Writes again each file that a name in `listed` asks for, if this machine has a `sound_copy` of it.
    pub fn answer_requests(&self, listed: &[String], sound_copy: impl Fn(&str) -> Option<Bytes>) -> Result<()> {
        for (request, name) in listed.iter().filter_map(|request| Some((request, request.strip_suffix(WANTED)?))) {
            if let Some((shared, bytes)) = self.shared().zip(sound_copy(name)) {
                shared.put(&[(name.into(), bytes)])?;
                shared.remove(std::slice::from_ref(request))?;
            }
        }
        Ok(())
    }

    /// Saves files in the main store, and in the cache if there is room. `unhurried` ones go only to the directory.
    pub fn save(&self, files: &[(String, Bytes)], unhurried: &[(String, Bytes)]) -> Result<()> {
        let save_here = || self.local.put(&[files, unhurried].concat());
        match self.shared() {
            Some(shared) => rayon::join(|| shared.put(files), save_here).0,
            None => save_here(),
        }
    }

    /// Saves a page of the log. The spare has it too if there is room, so that it outlives a restored directory.
    pub fn save_page(&self, page: (String, Bytes)) -> Result<()> {
        let page = [page];
        self.save(&page, &[]).inspect(|()| drop(self.spare.put(&page)))
    }

    /// Copies to `store` those of the files that the directory has intact.
    pub fn upload(
        &self,
        store: &dyn Store,
        names: impl Iterator<Item = String>,
        is_intact: impl Fn(&str, &Bytes) -> bool,
    ) -> Result<()> {
        let read = |name: String| {
            Ok(self.local.get(&name)?.filter(|bytes| is_intact(&name, bytes)).map(|bytes| (name, bytes)))
        };
        store.put(&names.filter_map(|name| read(name).transpose()).collect::<Result<Vec<_>>>()?)
    }
}
