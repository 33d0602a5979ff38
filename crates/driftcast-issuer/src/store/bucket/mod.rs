//! A store in an S3 bucket, whose conditional writes (`If-Match` and `If-None-Match`) swap the head.

mod client;
mod clock;
mod listing;
mod patience;
mod requests;

use std::collections::BTreeSet;
use std::future::pending;
use std::ops::Range;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use driftcast_format::Bytes;
use driftcast_store::locked;
use futures_util::{StreamExt, TryStreamExt, stream};
use http::StatusCode;
use object_store::aws::AmazonS3Builder;
use object_store::list::{PaginatedListOptions, PaginatedListStore};
use object_store::path::Path;
use object_store::{Attribute, Error, GetOptions, ObjectStore, ObjectStoreExt, PutMode, PutOptions, UpdateVersion};
use tokio::runtime::Runtime;
use tokio::time::{sleep, timeout};

use self::client::Client;
use self::clock::Clock;
use self::patience::{Patience, status_of};
use self::requests::{ANSWER_LIMIT, NO_ANSWER, SILENCE_LIMIT};
use super::{ClockReading, Head, Public, Stamp, Store, cut};
use crate::{IssuerError, Result};

const HEAD: &str = "catalog";
/// An object that exists only to test the server's conditional writes.
const PROBE: &str = "probe";
const PROBE_TEXT: Bytes = Bytes::from_static(b"Driftcast tests conditional writes on this.");
/// An empty object that a long upload writes on the side.
const PULSE: &str = "pulse";
/// How often a long transfer asks whether the store is still there.
const PROBE_PERIOD: Duration = Duration::from_secs(5);
/// Transfers to and from a store that still answers are given up only if together they fall below 32 kbit/s.
const SLOWEST_BYTES_PER_S: u64 = 4_000;
/// Some servers take seconds to refuse the loser of a race, so an unanswered swap looks at the head after this long.
const SWAP_PATIENCE: Duration = Duration::from_millis(250);
/// About what one object takes in a listing or in a request to delete it.
const LISTED_BYTES: usize = 600;
/// The most objects in a page of S3's listings.
const PAGE_OBJECTS: usize = 1_000;
/// A listing with more pages is taken to have no end.
const MOST_PAGES: usize = 10_000;
/// The library's words for a server that answers a range with all of the object.
const NOT_PARTIAL: &str = "non-partial response";
const REQUESTS_AT_ONCE: usize = 8;

/// A server may take one kind of request and hang on the other.
#[derive(Clone, Copy)]
enum Kind {
    Upload,
    Other,
}

/// A [`Store`] under a prefix of an S3 bucket.
pub struct Bucket {
    address: String,
    prefix: Path,
    public: Option<Public>,
    /// Bad settings fail each request and not the opening, so that they cannot stop a publication without the store.
    client: std::result::Result<Client, String>,
    clock: Clock,
    runtime: Runtime,
    patience: Patience,
    /// Spares the download of a head that has not changed. It is locked while one is read, so threads share a download.
    last_head: Mutex<Option<Head>>,
    /// Each transfer that is under way holds a clone.
    transfers: Arc<()>,
    is_probed: AtomicBool,
    /// Some servers, such as older Ceph, match an ETag only without its quotes.
    wants_bare_tags: AtomicBool,
    ignores_ranges: AtomicBool,
}

impl Bucket {
    /// `address` is `s3://BUCKET/PREFIX`, and `builder` has the endpoint and the credentials.
    pub fn new(address: &str, builder: AmazonS3Builder) -> Result<Self> {
        Self::with(address, Ok(builder))
    }

    /// As [`Self::new`], with the endpoint and the credentials that the `AWS_*` variables name.
    pub fn from_env(address: &str) -> Result<Self> {
        Self::with(address, client::from_env())
    }

    /// The same, for a public store.
    pub fn public(self, public: Public) -> Self {
        Self { public: Some(public), ..self }
    }

    fn head_name(&self) -> &'static str {
        self.public.map_or(HEAD, |public| public.head_name)
    }

    fn put_options(&self, name: &str, mode: PutMode) -> PutOptions {
        let attributes = self.public.iter().map(|it| (Attribute::CacheControl, (it.cache_control)(name))).collect();
        PutOptions { mode, attributes, ..PutOptions::default() }
    }

    fn with(address: &str, builder: std::result::Result<AmazonS3Builder, String>) -> Result<Self> {
        let bad = |cause: &dyn ToString| IssuerError::BadAddress { address: address.into(), cause: cause.to_string() };
        let rest = address.strip_prefix("s3://").ok_or_else(|| bad(&"it must have the form s3://BUCKET/PREFIX"))?;
        let (bucket, prefix) = rest.split_once('/').unwrap_or((rest, ""));
        if bucket.is_empty() || !bucket.bytes().all(|byte| byte.is_ascii_alphanumeric() || b".-_".contains(&byte)) {
            return Err(bad(&"a bucket's name has only letters, digits, dots, dashes and underscores"));
        }
        let clock = Clock::default();
        let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(1).enable_all().build();
        Ok(Self {
            address: address.trim_end_matches('/').into(),
            public: None,
            prefix: Path::parse(prefix).map_err(|error| bad(&error))?,
            client: builder.and_then(|builder| client::build(builder, bucket, &clock)),
            clock,
            runtime: runtime.map_err(|error| bad(&error))?,
            patience: Patience::default(),
            last_head: Mutex::default(),
            transfers: Arc::default(),
            is_probed: false.into(),
            wants_bare_tags: false.into(),
            ignores_ranges: false.into(),
        })
    }

    fn path(&self, name: &str) -> Path {
        self.prefix.parts().chain(name.split('/').map(Into::into)).collect()
    }

    fn unavailable(&self, cause: impl ToString) -> IssuerError {
        // The library wraps a silence in words of its own, which add nothing.
        let cause = Some(cause.to_string()).filter(|cause| !cause.ends_with(NO_ANSWER));
        IssuerError::Unavailable { address: self.address(), cause: cause.unwrap_or_else(|| NO_ANSWER.into()) }
    }

    fn client(&self) -> Result<&Client> {
        self.client.as_ref().map_err(|cause| self.unavailable(cause))
    }

    /// Names the permission that a refused request needs.
    fn failed(&self, error: Error, permission: &str) -> IssuerError {
        match is_denied(&error) {
            true => {
                self.unavailable(format!("access is denied; check that the credentials have {permission} ({error})"))
            }
            false => self.unavailable(error),
        }
    }

    /// Waits for `work`, which moves `bytes`, for as long as its share of a slow link may need. Returns `None` after that.
    ///
    /// Socket buffers hide the progress of an upload, so a small request of its kind tells a slow link from an outage.
    async fn transfer<T>(&self, kind: Kind, bytes: usize, work: impl Future<Output = T>) -> Result<Option<T>> {
        let (client, transfers) = (self.client()?, self.transfers.clone());
        let pulse = async || match kind {
            Kind::Upload => drop(client.s3.put(&self.path(PULSE), Bytes::new().into()).await),
            Kind::Other => drop(client.s3.head(&self.path(PROBE)).await),
        };
        let limit = async {
            let mut left_s = bytes as f64 / SLOWEST_BYTES_PER_S as f64;
            while left_s >= 1.0 {
                sleep(Duration::from_secs(1)).await;
                left_s -= 1.0 / (Arc::strong_count(&transfers) - 1) as f64;
            }
            sleep(ANSWER_LIMIT + Duration::from_secs_f64(left_s)).await;
        };
        let silence = async {
            sleep(PROBE_PERIOD / 2).await;
            while timeout(SILENCE_LIMIT, pulse()).await.is_ok() {
                sleep(PROBE_PERIOD).await;
            }
        };
        tokio::select! {
            done = work => Ok(Some(done)),
            () = limit => Ok(None),
            () = silence => Err(self.no_answer()),
        }
    }

    fn no_answer(&self) -> IssuerError {
        self.unavailable(NO_ANSWER)
    }

    /// As [`Self::transfer`], for work that fails as the S3 library does.
    async fn complete<T>(
        &self,
        kind: Kind,
        bytes: usize,
        permission: &str,
        work: impl Future<Output = object_store::Result<T>>,
    ) -> Result<T> {
        self.transfer(kind, bytes, work)
            .await?
            .ok_or_else(|| self.no_answer())?
            .map_err(|error| self.failed(error, permission))
    }

    /// Reads an object, without downloading it if it is still `known`.
    async fn read(&self, name: &str, known: Option<&Head>) -> Result<Option<Head>> {
        self.patience.persist(async || self.try_read(name, known).await).await
    }

    async fn try_read(&self, name: &str, known: Option<&Head>) -> Result<Option<Head>> {
        let options = GetOptions::new().with_if_none_match(known.and_then(|known| known.tag.clone()));
        self.try_get(name, options, known).await
    }

    async fn try_get(&self, name: &str, options: GetOptions, known: Option<&Head>) -> Result<Option<Head>> {
        // The library tries again after some failures, and each try has the whole limit for its answer.
        let found = timeout(SILENCE_LIMIT, self.client()?.s3.get_opts(&self.path(name), options)).await;
        let found = match found.map_err(|_| self.no_answer())? {
            Ok(found) => found,
            Err(Error::NotModified { .. }) => return Ok(known.cloned()),
            Err(Error::NotFound { .. }) => return Ok(None),
            // Without the right to list, S3 refuses to say that an object is missing.
            Err(error) => return Err(self.failed(error, "s3:GetObject and s3:ListBucket")),
        };
        let (tag, len) = (found.meta.e_tag.clone(), (found.range.end - found.range.start) as usize);
        let download = async {
            let (mut pieces, mut bytes) = (found.into_stream(), Vec::new());
            while let Some(piece) = timeout(SILENCE_LIMIT, pieces.next()).await.map_err(|_| self.no_answer())? {
                bytes.extend_from_slice(&piece.map_err(|error| self.unavailable(error))?);
            }
            Ok(Some(Head { bytes: bytes.into(), tag }))
        };
        self.transfer(Kind::Other, len, download).await?.ok_or_else(|| self.no_answer())?
    }

    /// Writes an object if it has the tag `old`, or with `None` if it does not exist.
    async fn put_if(&self, name: &str, old: Option<&str>, bytes: &Bytes) -> Result<bool> {
        self.patience.persist(async || self.try_put_if(name, old, bytes).await).await
    }

    async fn try_put_if(&self, name: &str, old: Option<&str>, bytes: &Bytes) -> Result<bool> {
        let update = |tag: &str| PutMode::Update(UpdateVersion { e_tag: Some(tag.into()), version: None });
        let (path, mode) = (self.path(name), old.map_or(PutMode::Create, update));
        let put = self.client()?.s3.put_opts(&path, bytes.clone().into(), self.put_options(name, mode));
        let (is_refused, error) =
            match self.transfer(Kind::Upload, bytes.len(), put).await?.ok_or_else(|| self.no_answer())? {
                Ok(_) => return Ok(true),
                Err(error) => (matches!(error, Error::Precondition { .. } | Error::AlreadyExists { .. }), error),
            };
        let error = self.failed(error, "s3:PutObject");
        if status_of(&error) != Some(StatusCode::CONFLICT) {
            return if is_refused { Ok(false) } else { Err(error) };
        }
        // S3 answers 409 while another write is under way, which may yet fail. Only the object shows a false condition.
        let found = self.try_read(name, None).await?.map(|found| found.tag.unwrap_or_default());
        let [found, old] = [found.as_deref(), old].map(|tag| tag.map(|tag| tag.trim_matches('"')));
        if found == old { Err(error) } else { Ok(false) }
    }

    /// Replaces an object if it is still `old`. A refusal while it is unchanged shows a fault of the server.
    async fn replace(&self, name: &str, old: &Head, new: &Bytes) -> Result<bool> {
        let unfit = |cause: &str| IssuerError::BadAddress { address: self.address(), cause: cause.into() };
        let quoted = old.tag.as_deref().ok_or_else(|| unfit("it gives its objects no ETag"))?;
        let (bare, is_bare) = (quoted.trim_matches('"'), self.wants_bare_tags.load(Ordering::Relaxed));
        for tag in [if is_bare { bare } else { quoted }, bare] {
            if tag != quoted && !is_bare {
                self.refuses(Some(&"0".repeat(32))).await?;
            }
            if self.put_if(name, Some(tag), new).await? {
                self.wants_bare_tags.store(tag == bare, Ordering::Relaxed);
                return Ok(true);
            }
            if self.read(name, Some(old)).await?.as_ref() != Some(old) {
                return Ok(false);
            }
        }
        Err(unfit("it refuses a write whose If-Match condition is true"))
    }

    /// Ends once another writer is seen to have replaced `old`, so that the write of `new` is over or cannot be made.
    async fn overtaken(&self, old: Option<&Head>, new: &Bytes) {
        let mut pause = SWAP_PATIENCE;
        loop {
            sleep(pause).await;
            pause = PROBE_PERIOD.min(2 * pause);
            match self.read(self.head_name(), old).await {
                // A server may show a write long before it answers, and only the answer says whose write it was.
                Ok(Some(found)) if found.bytes == new => return pending().await,
                Ok(found) if found.as_ref() != old => return,
                _ => {}
            }
        }
    }

    /// Fails if the server takes a write whose condition is false: it would lose publications without a sign.
    async fn refuses(&self, condition: Option<&str>) -> Result<()> {
        match self.put_if(PROBE, condition, &PROBE_TEXT).await? {
            true => Err(IssuerError::NoConditionalWrites(self.address())),
            false => Ok(()),
        }
    }

    /// Tests both kinds of false condition, once in a process.
    async fn probe(&self) -> Result<()> {
        if !self.is_probed.load(Ordering::Relaxed) {
            // This write succeeds rightly if the object did not exist yet.
            if self.put_if(PROBE, None, &PROBE_TEXT).await? {
                self.refuses(None).await?;
            }
            self.refuses(Some(&format!("\"{}\"", "0".repeat(32)))).await?;
            self.is_probed.store(true, Ordering::Relaxed);
        }
        Ok(())
    }
}

impl Store for Bucket {
    fn address(&self) -> String {
        self.address.clone()
    }

    fn clock(&self) -> Option<ClockReading> {
        self.clock.reading()
    }

    fn check(&self) -> Result<()> {
        self.runtime.block_on(async {
            self.probe().await?;
            let probe = self.read(PROBE, None).await?;
            let probe = probe.ok_or_else(|| self.unavailable("it does not show an object that was just written"))?;
            self.replace(PROBE, &probe, &PROBE_TEXT).await
        })?;
        // Nothing is ever saved below the probe, so these two try only the permissions.
        self.list(PROBE)?;
        self.remove(&[format!("{PROBE}/none")])
    }

    fn head(&self) -> Result<Option<Head>> {
        let mut last = locked(&self.last_head);
        *last = self.runtime.block_on(self.read(self.head_name(), last.as_ref()))?;
        Ok(last.clone())
    }

    fn last_head(&self) -> Option<Head> {
        locked(&self.last_head).clone()
    }

    fn swap(&self, old: Option<&Head>, new: Bytes) -> Result<bool> {
        if old.is_none() {
            self.check()?;
        }
        let write = async {
            match old {
                Some(old) => self.replace(self.head_name(), old, &new).await,
                None => self.put_if(self.head_name(), None, &new).await,
            }
        };
        self.runtime.block_on(async {
            self.probe().await?;
            tokio::select! {
                is_written = write => is_written,
                () = self.overtaken(old, &new) => Ok(false),
            }
        })
    }

    fn get(&self, name: &str) -> Result<Option<Bytes>> {
        // So a server answers for an object that is archived or damaged.
        let is_withheld = |read: &Result<_>| {
            let status = read.as_ref().err().and_then(status_of);
            self.public.is_none() && matches!(status, Some(StatusCode::FORBIDDEN | StatusCode::INTERNAL_SERVER_ERROR))
        };
        let mut read = self.runtime.block_on(self.read(name, None));
        if is_withheld(&read) {
            // That is a loss only if it goes on after the head was read, since an outage may have ended just then.
            self.head()?;
            read = self.runtime.block_on(self.try_read(name, None));
        }
        Ok(if is_withheld(&read) { None } else { read?.map(|found| found.bytes) })
    }

    fn get_range(&self, name: &str, range: Range<u64>) -> Result<Option<Bytes>> {
        if self.has_ranges() {
            let options = || GetOptions::new().with_range(Some(range.clone()));
            match self.runtime.block_on(self.patience.persist(async || self.try_get(name, options(), None).await)) {
                Err(error) if error.to_string().contains(NOT_PARTIAL) => {
                    self.ignores_ranges.store(true, Ordering::Relaxed)
                }
                read => return Ok(read?.map(|found| found.bytes)),
            }
        }
        Ok(self.get(name)?.map(|bytes| cut(&bytes, range)))
    }

    fn has_ranges(&self) -> bool {
        !self.ignores_ranges.load(Ordering::Relaxed)
    }

    fn put(&self, files: &[(String, Bytes)]) -> Result<()> {
        let (client, saved) = (self.client()?, Mutex::new(BTreeSet::new()));
        let unsaved = || files.iter().filter(|(name, _)| !locked(&saved).contains(name));
        let put = async |(name, bytes): &(String, Bytes)| {
            client
                .s3
                .put_opts(&self.path(name), bytes.clone().into(), self.put_options(name, PutMode::Overwrite))
                .await?;
            locked(&saved).insert(name.clone());
            Ok(())
        };
        let put_all = || stream::iter(unsaved()).map(put).buffer_unordered(REQUESTS_AT_ONCE).try_collect();
        let unsaved_bytes = || unsaved().map(|(_, bytes)| bytes.len()).sum();
        self.runtime.block_on(self.patience.persist(async || {
            match self.transfer(Kind::Upload, unsaved_bytes(), put_all()).await? {
                Some(done) => done.map_err(|error| self.failed(error, "s3:PutObject")),
                // A connection may die without a word, so silence gets a second try.
                None => self.complete(Kind::Upload, unsaved_bytes(), "s3:PutObject", put_all()).await,
            }
        }))
    }

    fn list(&self, dir: &str) -> Result<Vec<String>> {
        Ok(self.list_stamps(dir)?.into_iter().map(|(name, _)| name).collect())
    }

    fn list_stamps(&self, dir: &str) -> Result<Vec<(String, Stamp)>> {
        let (client, path, mut page_token, mut files) = (self.client()?, self.path(dir), None, Vec::new());
        let prefix = (!path.as_ref().is_empty()).then(|| format!("{path}/"));
        for _ in 0..MOST_PAGES {
            let options = PaginatedListOptions { delimiter: Some("/".into()), page_token, ..Default::default() };
            let page = self.runtime.block_on(self.patience.persist(async || {
                let page = client.s3.list_paginated(prefix.as_deref(), options.clone());
                self.complete(Kind::Other, PAGE_OBJECTS * LISTED_BYTES, "s3:ListBucket", page).await
            }))?;
            // A console's "create folder" saves an empty object with the folder's own name.
            files.extend(page.result.objects.into_iter().filter(|object| object.location != path).filter_map(
                |object| {
                    let stamp =
                        Stamp { modified: Some(object.last_modified.into()), len: object.size, tag: object.e_tag };
                    Some((format!("{dir}/{}", object.location.filename()?), stamp))
                },
            ));
            page_token = page.page_token.filter(|token| !token.is_empty());
            if page_token.is_none() {
                return Ok(files);
            }
        }
        Err(self.unavailable(format!("its listing of {dir:?} has over {MOST_PAGES} pages")))
    }

    fn remove(&self, names: &[String]) -> Result<()> {
        let client = self.client()?;
        let delete = async |name: &String| {
            let delete = async || {
                self.complete(Kind::Other, LISTED_BYTES, "s3:DeleteObject", client.delete(&self.path(name))).await
            };
            self.patience.persist(delete).await
        };
        self.runtime.block_on(stream::iter(names).map(delete).buffer_unordered(REQUESTS_AT_ONCE).try_collect())
    }
}

/// The library gives a refused listing or deletion no kind of its own.
fn is_denied(error: &Error) -> bool {
    matches!(error, Error::PermissionDenied { .. }) || error.to_string().contains("403 Forbidden")
}
