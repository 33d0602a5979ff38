//! A place for a mirror's files, and what a writer checks before it touches one.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::time::Instant;

use anyhow::{Context, Result, bail};
use driftcast_core::Bytes;
use driftcast_core::mirror::{
    self, BlockFile, FormatError, HEAD, HEARTBEATS, Head, Heartbeats, MAX_FILE_BYTES, StatementFile,
};
use driftcast_core::payload::MerkleCap;
use driftcast_core::statement::{FleetId, Statement};
use driftcast_core::storage::{Key, Storage};
use driftcast_store::disk::Stamp;

use crate::daemon::Handle;
use crate::link::TransportReport;

/// Paths are relative to the mirror, with `/` between their parts.
pub trait Site: Send + Sync {
    /// The files in the folders of statements and payloads, apart from the site's own temporary ones.
    fn list(&self) -> Result<BTreeMap<String, Stamp>>;

    /// What lies beside those folders.
    fn list_top(&self) -> Result<Vec<String>> {
        Ok(Vec::new())
    }

    fn head(&self) -> Result<Option<Bytes>>;

    /// Replaces the head in one step, if it is still what [`Self::head`] last gave, and says whether it did.
    fn swap_head(&self, new: Bytes) -> Result<bool>;

    /// A file, or `None` if there is none. One that has more than `most_bytes` may be cut short after those.
    fn get(&self, path: &str, most_bytes: usize) -> Result<Option<Bytes>>;

    /// Those of a file's bytes that lie in `range`, or `None` if there is no file.
    fn get_range(&self, path: &str, range: Range<u64>) -> Result<Option<Bytes>> {
        let bytes = self.get(path, range.end as usize)?;
        Ok(bytes.map(|bytes| bytes.slice(bytes.len().min(range.start as usize)..bytes.len().min(range.end as usize))))
    }

    /// Whether a range costs less than its whole file, as far as is known.
    fn has_ranges(&self) -> bool {
        true
    }

    /// Whether it is in the daemon's own memory, where all is done at once and nothing else can touch it.
    fn is_in_memory(&self) -> bool {
        false
    }

    /// Saves a file durably. No reader sees a part of it.
    fn put(&self, path: &str, bytes: Bytes) -> Result<()>;

    fn put_all(&self, files: &[(String, Bytes)]) -> Result<()> {
        files.iter().try_for_each(|(path, bytes)| self.put(path, bytes.clone()))
    }

    fn put_block(&self, block: Block) -> Result<()> {
        self.put(&block.file.path(), block.mint()?)
    }

    fn remove(&self, paths: &[String]) -> Result<()>;

    /// Sets room aside for a revocation, if the site can fill up and has that room.
    fn keep_reserve(&self) {}

    /// Frees that room, and says whether there was any.
    fn spend_reserve(&self) -> bool {
        false
    }

    /// Its clients and traffic, if it serves itself.
    fn report(&self) -> TransportReport {
        TransportReport::default()
    }
}

/// What a site held at some time after `began`.
pub struct Listing {
    pub began: Instant,
    pub files: BTreeMap<String, Stamp>,
}

impl Listing {
    pub fn of(site: &dyn Site) -> Result<Self> {
        Ok(Self { began: Instant::now(), files: site.list()? })
    }
}

pub fn path_of(statement: &Statement) -> String {
    StatementFile::of(statement).path()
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
pub fn survey(site: &dyn Site, fleet: FleetId) -> Result<Listing> {
    let listing = Listing::of(site)?;
    let is_mirror = read_head(site, fleet)?.is_some()
        || listing.files.keys().any(|path| mirror::is_immutable(path))
        || site.get(HEARTBEATS, MAX_FILE_BYTES)?.is_some_and(|bytes| Heartbeats::from_bytes(&bytes).is_ok());
    if is_mirror {
        return Ok(listing);
    }
    if site.head()?.is_some_and(|bytes| Head::from_bytes(&bytes) == Err(FormatError::Foreign)) {
        bail!(unusable(FormatError::Foreign));
    }
    if let Some(other) =
        site.list_top()?.iter().chain(listing.files.keys()).find(|path| ![HEAD, HEARTBEATS].contains(&&***path))
    {
        bail!(Occupied(format!("it has other files, such as {other:?}; give the mirror a place of its own")));
    }
    Ok(listing)
}

/// `None` if there is none yet, or it is damaged. Only [`survey`] can tell damage from somebody else's file.
pub fn read_head(site: &dyn Site, fleet: FleetId) -> Result<Option<Head>> {
    match site.head()?.map(|bytes| Head::from_bytes(&bytes)) {
        Some(Ok(head)) if !head.is_of(fleet) => bail!(Occupied("it is another fleet's mirror".into())),
        Some(Err(error @ FormatError::UnknownFormat(_))) => bail!(unusable(error)),
        found => Ok(found.and_then(Result::ok)),
    }
}

fn unusable(error: FormatError) -> Occupied {
    Occupied(format!("its file {HEAD:?} cannot be used: {error}"))
}
