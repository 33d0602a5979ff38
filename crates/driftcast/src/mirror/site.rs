//! A place for a mirror's files, and what a writer checks before it touches one.

use std::collections::BTreeSet;
use std::sync::Arc;

use anyhow::{Context, Result, bail};
use driftcast_core::Bytes;
use driftcast_core::mirror::{self, BlockFile, FormatError, HEAD, HEARTBEATS, Head};
use driftcast_core::payload::MerkleCap;
use driftcast_core::statement::FleetId;
use driftcast_core::storage::{Key, Storage};

use crate::link::TransportReport;

/// Paths are relative to the mirror, with `/` between their parts.
pub trait Site: Send {
    /// Every file, apart from the site's own temporary ones.
    fn list(&mut self) -> Result<BTreeSet<String>>;

    fn head(&mut self) -> Result<Option<Bytes>>;

    /// Replaces the head in one step, if it is still what [`Self::head`] last gave, and says whether it did.
    fn swap_head(&mut self, new: Bytes) -> Result<bool>;

    /// A file, or `None` if there is none. One that has more than `most_bytes` may be cut short after those.
    fn get(&mut self, path: &str, most_bytes: usize) -> Result<Option<Bytes>>;

    /// Saves a file durably. No reader sees a part of it.
    fn put(&mut self, path: &str, bytes: Bytes) -> Result<()>;

    /// Returns how many bytes that took to write.
    fn put_block(&mut self, block: Block) -> Result<u64> {
        self.put(&block.file.path(), block.mint()?).map(|()| block.file.file_bytes())
    }

    fn remove(&mut self, paths: &[String]) -> Result<()>;

    /// Its clients and traffic, if it serves itself.
    fn report(&self) -> TransportReport {
        TransportReport::default()
    }
}

/// A block's file that has yet to be minted.
#[derive(Clone)]
pub struct Block {
    pub file: BlockFile,
    pub merkle_cap: Arc<MerkleCap>,
    pub storage: Arc<dyn Storage + Send + Sync>,
}

impl Block {
    pub fn is_stored(&self) -> bool {
        self.storage.open(&Key::Payload(self.file.spec.id)).is_ok()
    }

    pub fn mint(&self) -> Result<Bytes> {
        let BlockFile { spec, block } = self.file;
        let share = self.storage.read(&Key::Payload(spec.id), Some(spec.geometry().bytes_of(block)));
        let minted =
            self.file.mint(&share.with_context(|| format!("cannot read payload {}", spec.id))?, &self.merkle_cap);
        Ok(minted.with_context(|| format!("payload {} is damaged here", spec.id))?.into())
    }
}

/// Lists a site, and refuses it unless it is empty or this fleet's mirror. A file that strays into a mirror is left
/// alone, since it must not stop a revocation.
pub fn survey(site: &mut dyn Site, fleet: FleetId) -> Result<BTreeSet<String>> {
    let files = site.list()?;
    let is_ours = |path: &str| [HEAD, HEARTBEATS].contains(&path) || mirror::is_immutable(path);
    let is_mirror = read_head(site, fleet)?.is_some() || files.contains(HEAD);
    if let Some(other) = files.iter().find(|path| !is_mirror && !is_ours(path)) {
        bail!("it has other files, such as {other:?}; give the mirror a place of its own");
    }
    Ok(files)
}

/// `None` if there is none yet, or it is damaged.
pub fn read_head(site: &mut dyn Site, fleet: FleetId) -> Result<Option<Head>> {
    match site.head()?.map(|bytes| Head::from_bytes(&bytes)) {
        Some(Ok(head)) if !head.is_of(fleet) => bail!("it is another fleet's mirror"),
        Some(Ok(head)) => Ok(Some(head)),
        None | Some(Err(FormatError::Damaged)) => Ok(None),
        Some(Err(error)) => bail!("its file {HEAD:?} cannot be used: {error}"),
    }
}
