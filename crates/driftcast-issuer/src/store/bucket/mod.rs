//! A store in an S3 bucket, whose conditional writes (`If-Match` and `If-None-Match`) swap the head.

mod client;
mod clock;

use std::future::pending;
use std::sync::Mutex;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use driftcast_core::{Bytes, Timestamp};
use driftcast_store::locked;
use futures_util::{StreamExt, TryStreamExt, stream};
use object_store::aws::AmazonS3Builder;
use object_store::path::Path;
use object_store::{Error, GetOptions, ObjectStore, ObjectStoreExt, PutMode, UpdateVersion};
use tokio::runtime::Runtime;
use tokio::time::{sleep, timeout};

use self::client::Client;
use self::clock::Clock;
use super::{Head, Store};
use crate::{IssuerError, Result};

const HEAD: &str = "catalog";
/// An object that exists only to test the server's conditional writes.
const PROBE: &str = "probe";
const PROBE_TEXT: Bytes = Bytes::from_static(b"Driftcast tests conditional writes on this.");
/// How long an answer may take to begin. An operator with a revocation must soon learn that the store is out.
const ANSWER_LIMIT: Duration = Duration::from_secs(5);
/// A transfer to or from a store that still answers is given up only below this rate, which is 32 kbit/s.
const SLOWEST_BYTES_PER_S: u64 = 4_000;
/// Some servers take seconds to refuse the loser of a race, so an unanswered swap looks at the head after this long.
const SWAP_PATIENCE: Duration = Duration::from_millis(250);
/// About what one object takes in a listing or in a request to delete it.
const LISTED_BYTES: usize = 600;
/// More objects than a class keeps.
const MOST_LISTED: usize = 250;
const REQUESTS_AT_ONCE: usize = 8;

/// A [`Store`] under a prefix of an S3 bucket.
pub struct Bucket {
    address: String,
    prefix: Path,
    /// Bad settings fail each request and not the opening, so that they cannot stop a publication without the store.
    client: std::result::Result<Client, String>,
    clock: Clock,
    runtime: Runtime,
    /// Spares the download of a head that has not changed.
    last_head: Mutex<Option<Head>>,
    is_probed: AtomicBool,
    /// Some servers, such as older Ceph, match an ETag only without its quotes.
    wants_bare_tags: AtomicBool,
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
            prefix: Path::parse(prefix).map_err(|error| bad(&error))?,
            client: builder.and_then(|builder| client::build(builder, bucket, &clock)),
            clock,
            runtime: runtime.map_err(|error| bad(&error))?,
            last_head: Mutex::default(),
            is_probed: false.into(),
            wants_bare_tags: false.into(),
        })
    }

    fn path(&self, name: &str) -> Path {
        self.prefix.parts().chain(name.split('/').map(Into::into)).collect()
    }

    fn unavailable(&self, cause: impl ToString) -> IssuerError {
        IssuerError::Unavailable { address: self.address(), cause: cause.to_string() }
    }

    fn client(&self) -> Result<&Client> {
        self.client.as_ref().map_err(|cause| self.unavailable(cause))
    }

    /// Names the permission that a refused request needs.
    fn failed(&self, error: Error, permission: &str) -> IssuerError {
        match error.to_string() {
            // The library gives a refused listing or deletion no kind of its own.
            cause if matches!(error, Error::PermissionDenied { .. }) || cause.contains("403 Forbidden") => {
                self.unavailable(format!("access is denied; check that the credentials have {permission} ({cause})"))
            }
            cause => self.unavailable(cause),
        }
    }

    /// Waits for `work`, which moves `bytes`, for as long as a slow link may need. Returns `None` after that.
    ///
    /// Socket buffers hide the progress of an upload, so a small request on the side tells a slow link from an outage.
    async fn transfer<T>(&self, bytes: usize, work: impl Future<Output = T>) -> Result<Option<T>> {
        let limit = ANSWER_LIMIT + Duration::from_millis(1000 * bytes as u64 / SLOWEST_BYTES_PER_S);
        let (client, probe) = (self.client()?, self.path(PROBE));
        let silence = async {
            sleep(ANSWER_LIMIT / 2).await;
            // This request queues behind the transfer, so it has longer than others.
            while timeout(3 * ANSWER_LIMIT, client.s3.head(&probe)).await.is_ok() {
                sleep(ANSWER_LIMIT).await;
            }
        };
        tokio::select! {
            done = timeout(limit, work) => Ok(done.ok()),
            () = silence => Err(self.no_answer()),
        }
    }

    fn no_answer(&self) -> IssuerError {
        self.unavailable("no answer in time")
    }

    /// For work that is safe to repeat. A connection may die without a word, so silence gets a second try.
    async fn twice<T>(
        &self,
        bytes: usize,
        permission: &str,
        work: impl AsyncFn(&Client) -> object_store::Result<T>,
    ) -> Result<T> {
        for _ in 0..2 {
            if let Some(done) = self.transfer(bytes, work(self.client()?)).await? {
                return done.map_err(|error| self.failed(error, permission));
            }
        }
        Err(self.no_answer())
    }

    /// Reads an object, without downloading it if it is still `known`.
    async fn read(&self, name: &str, known: Option<&Head>) -> Result<Option<Head>> {
        // Without the right to list, S3 refuses to say that an object is missing.
        let permission = "s3:GetObject and s3:ListBucket";
        let options = GetOptions::new().with_if_none_match(known.and_then(|known| known.tag.clone()));
        let ask = async |client: &Client| Ok(client.s3.get_opts(&self.path(name), options.clone()).await);
        let found = match self.twice(0, permission, ask).await? {
            Err(Error::NotModified { .. }) => return Ok(known.cloned()),
            Err(Error::NotFound { .. }) => return Ok(None),
            found => found.map_err(|error| self.failed(error, permission))?,
        };
        let (tag, len) = (found.meta.e_tag.clone(), found.meta.size as usize);
        let bytes = self.transfer(len, found.bytes()).await?.ok_or_else(|| self.no_answer())?;
        Ok(Some(Head { bytes: bytes.map_err(|error| self.unavailable(error))?, tag }))
    }

    /// Writes an object if it has the tag `old`, or with `None` if it does not exist.
    async fn put_if(&self, name: &str, old: Option<&str>, bytes: &Bytes) -> Result<bool> {
        let update = |tag: &str| PutMode::Update(UpdateVersion { e_tag: Some(tag.into()), version: None });
        let (path, mode) = (self.path(name), old.map_or(PutMode::Create, update));
        let put = self.client()?.s3.put_opts(&path, bytes.clone().into(), mode.into());
        match self.transfer(bytes.len(), put).await?.ok_or_else(|| self.no_answer())? {
            Err(Error::Precondition { .. } | Error::AlreadyExists { .. }) => Ok(false),
            put => put.map(|_| true).map_err(|error| self.failed(error, "s3:PutObject")),
        }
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
            pause = ANSWER_LIMIT.min(2 * pause);
            match self.read(HEAD, old).await {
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

    fn clock(&self) -> Option<Timestamp> {
        self.clock.latest()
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
        let last = locked(&self.last_head).clone();
        let head = self.runtime.block_on(self.read(HEAD, last.as_ref()))?;
        locked(&self.last_head).clone_from(&head);
        Ok(head)
    }

    fn swap(&self, old: Option<&Head>, new: Bytes) -> Result<bool> {
        if old.is_none() {
            self.check()?;
        }
        let write = async {
            match old {
                Some(old) => self.replace(HEAD, old, &new).await,
                None => self.put_if(HEAD, None, &new).await,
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
        Ok(self.runtime.block_on(self.read(name, None))?.map(|found| found.bytes))
    }

    fn put(&self, files: &[(String, Bytes)]) -> Result<()> {
        let total_bytes = files.iter().map(|(_, bytes)| bytes.len()).sum();
        self.runtime.block_on(self.twice(total_bytes, "s3:PutObject", async |client| {
            let put = async |(name, bytes): &(String, Bytes)| {
                client.s3.put(&self.path(name), bytes.clone().into()).await.map(drop)
            };
            stream::iter(files).map(put).buffer_unordered(REQUESTS_AT_ONCE).try_collect().await
        }))
    }

    fn list(&self, dir: &str) -> Result<Vec<String>> {
        let list = async |client: &Client| client.s3.list_with_delimiter(Some(&self.path(dir))).await;
        let found = self.runtime.block_on(self.twice(MOST_LISTED * LISTED_BYTES, "s3:ListBucket", list))?;
        Ok(found.objects.iter().filter_map(|object| Some(format!("{dir}/{}", object.location.filename()?))).collect())
    }

    fn remove(&self, names: &[String]) -> Result<()> {
        self.runtime.block_on(self.twice(names.len() * LISTED_BYTES, "s3:DeleteObject", async |client| {
            let delete = async |name: &String| client.delete(&self.path(name)).await;
            stream::iter(names).map(delete).buffer_unordered(REQUESTS_AT_ONCE).try_collect().await
        }))
    }
}
