//! A place for a mirror's files, and what a writer checks before it touches one.

use std::collections::BTreeSet;
use std::sync::Arc;

use anyhow::{Context, Result, bail};
use driftcast_core::Bytes;
use driftcast_core::mirror::{self, BlockFile, FormatError, HEAD, HEARTBEATS, Head, Heartbeats, MAX_FILE_BYTES};
use driftcast_core::payload::MerkleCap;
use driftcast_core::statement::FleetId;
use driftcast_core::storage::{Key, Storage};

use crate::daemon::Handle;
use crate::link::TransportReport;

/// Paths are relative to the mirror, with `/` between their parts.
pub trait Site: Send {
    /// The files in the folders of statements and payloads, apart from the site's own temporary ones.
    fn list(&mut self) -> Result<BTreeSet<String>>;

    /// What lies beside those folders.
    fn list_top(&mut self) -> Result<Vec<String>> {
        Ok(Vec::new())
    }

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

    /// Sets room aside for a revocation, if the site can fill up and has that room.
    fn keep_reserve(&mut self) {}

    /// Frees that room, and says whether there was any.
    fn spend_reserve(&mut self) -> bool {
        false
    }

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
    pub handle: Handle,
}

impl Block {
    pub fn is_stored(&self) -> bool {
        self.handle.storage().open(&Key::Payload(self.file.spec.id)).is_ok()
    }

    /// The node is told of a failure, so that it mends the payload.
    pub fn mint(&self) -> Result<Bytes> {
        let BlockFile { spec, block } = self.file;
        let share = self.handle.storage().read(&Key::Payload(spec.id), Some(spec.geometry().bytes_of(block)));
        let minted = share.with_context(|| format!("cannot read payload {}", spec.id)).and_then(|share| {
            self.file.mint(&share, &self.merkle_cap).with_context(|| format!("payload {} is damaged here", spec.id))
        });
        minted.map(Bytes::from).inspect_err(|_| self.handle.doubt_payload(spec))
    }
}

/// The place holds something that no writer may touch. Any other failure may pass.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub struct Occupied(String);

/// How long a cache may keep the file at `path`.
pub fn cache_control(path: &str) -> &'static str {
    if mirror::is_immutable(path) { "max-age=31536000" } else { "max-age=1" }
}

/// Lists a site, and refuses it unless it is empty or a mirror. A file that strays into a mirror is left alone, since it
/// must not stop a revocation.
pub fn survey(site: &mut dyn Site, fleet: FleetId) -> Result<BTreeSet<String>> {
    let files = site.list()?;
    let is_mirror = read_head(site, fleet)?.is_some()
        || files.iter().any(|path| mirror::is_immutable(path))
        || site.get(HEARTBEATS, MAX_FILE_BYTES)?.is_some_and(|bytes| Heartbeats::from_bytes(&bytes).is_ok());
    if is_mirror {
        return Ok(files);
    }
    if site.head()?.is_some_and(|bytes| Head::from_bytes(&bytes) == Err(FormatError::Foreign)) {
        bail!(unusable(FormatError::Foreign));
    }
    if let Some(other) = site.list_top()?.iter().chain(&files).find(|path| ![HEAD, HEARTBEATS].contains(&&***path)) {
        bail!(Occupied(format!("it has other files, such as {other:?}; give the mirror a place of its own")));
    }
    Ok(files)
}

/// `None` if there is none yet, or it is damaged. Only [`survey`] can tell damage from somebody else's file.
pub fn read_head(site: &mut dyn Site, fleet: FleetId) -> Result<Option<Head>> {
    match site.head()?.map(|bytes| Head::from_bytes(&bytes)) {
        Some(Ok(head)) if !head.is_of(fleet) => bail!(Occupied("it is another fleet's mirror".into())),
        Some(Err(error @ FormatError::UnknownFormat(_))) => bail!(unusable(error)),
        found => Ok(found.and_then(Result::ok)),
    }
}

fn unusable(error: FormatError) -> Occupied {
    Occupied(format!("its file {HEAD:?} cannot be used: {error}"))
}
