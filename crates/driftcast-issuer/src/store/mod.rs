//! Where an issuer's public state is kept: one head that changes by compare-and-swap, and files that never change.
//!
//! A writer saves its files first and then swaps the head, which is the commit. Nobody holds a lock in between, so a
//! writer that dies or is paused holds up no other.

#[cfg(feature = "s3")]
mod bucket;
mod directory;

use std::ops::Range;
use std::sync::Arc;

use driftcast_format::Bytes;
pub use driftcast_store::disk::Stamp;

#[cfg(feature = "s3")]
pub use bucket::Bucket;
pub use directory::Directory;

use crate::Result;
pub use crate::clock::ClockReading;

/// The head as it was read.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Head {
    /// What it holds.
    pub bytes: Bytes,
    /// The store's own name for this content, if it has one.
    pub tag: Option<String>,
}

/// A place for the issuer's state. File names are relative paths, separated by `/`.
pub trait Store: Send + Sync {
    /// Where it is, for messages and for the issuer's settings.
    fn address(&self) -> String;

    /// What the store's past answers say of its own clock. It sends nothing.
    ///
    /// `None` if it has not answered yet, or has no clock. Its first answer then stands for a publication's start.
    fn clock(&self) -> Option<ClockReading> {
        None
    }

    /// Tries every kind of request that an issuer needs, without changing the state. Making the first head does too.
    fn check(&self) -> Result<()> {
        Ok(())
    }

    /// Reads the head afresh. `None` if there is none yet.
    fn head(&self) -> Result<Option<Head>>;

    /// The head as this handle last read it, where reading it afresh would be billed.
    fn last_head(&self) -> Option<Head> {
        self.head().ok()?
    }

    /// Replaces the head durably, if it is still `old`.
    ///
    /// Only `Ok(true)` is certain. After anything else the write may have been made, as when its reply was lost and
    /// a second try found the head changed.
    fn swap(&self, old: Option<&Head>, new: Bytes) -> Result<bool>;

    /// A whole file, or `None` if there is none.
    fn get(&self, name: &str) -> Result<Option<Bytes>>;

    /// Those of a file's bytes that lie in `range`, or `None` if there is no file.
    fn get_range(&self, name: &str, range: Range<u64>) -> Result<Option<Bytes>> {
        Ok(self.get(name)?.map(|bytes| cut(&bytes, range)))
    }

    /// Whether [`Self::get_range`] reads less than the whole file, as far as is known.
    fn has_ranges(&self) -> bool {
        false
    }

    /// Saves files durably. One that exists is replaced whole.
    fn put(&self, files: &[(String, Bytes)]) -> Result<()>;

    /// The names of the files in `dir`, each starting with `dir`.
    fn list(&self, dir: &str) -> Result<Vec<String>>;

    /// As [`Self::list`], with what the store says of each file.
    fn list_stamps(&self, dir: &str) -> Result<Vec<(String, Stamp)>> {
        Ok(self.list(dir)?.into_iter().map(|name| (name, Stamp::default())).collect())
    }

    /// Removes those of `names` that exist.
    fn remove(&self, names: &[String]) -> Result<()>;
}

fn cut(bytes: &Bytes, range: Range<u64>) -> Bytes {
    let within = |offset: u64| offset.min(bytes.len() as u64) as usize;
    bytes.slice(within(range.start)..within(range.end))
}

/// Describes a store that holds files for others to download, and not an issuer's state.
#[derive(Clone, Copy)]
pub struct Public {
    /// The object that is its head.
    pub head_name: &'static str,
    /// The `Cache-Control` that is saved with the object of each name.
    pub cache_control: fn(&str) -> &'static str,
}

/// As [`connect`], for a public store. An object that the server withholds fails to be read, and never counts as lost.
pub fn connect_public(address: &str, public: Public) -> Result<Arc<dyn Store>> {
    #[cfg(feature = "s3")]
    return Ok(Arc::new(Bucket::from_env(address)?.public(public)));
    #[cfg(not(feature = "s3"))]
    connect(address).inspect(|_| _ = public)
}

/// Connects to `s3://BUCKET/PREFIX`, as the `AWS_*` variables say. Nothing is sent until the store is used.
pub fn connect(address: &str) -> Result<Arc<dyn Store>> {
    #[cfg(feature = "s3")]
    return Ok(Arc::new(Bucket::from_env(address)?));
    #[cfg(not(feature = "s3"))]
    Err(crate::IssuerError::BadAddress { address: address.into(), cause: "this build lacks the `s3` feature".into() })
}
