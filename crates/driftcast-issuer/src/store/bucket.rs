//! A store in an S3 bucket, whose conditional writes (`If-Match` and `If-None-Match`) swap the head.

use std::pin::pin;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use driftcast_core::Bytes;
use driftcast_store::locked;
use futures_util::future::{self, Either};
use futures_util::{StreamExt, TryStreamExt, stream};
use object_store::aws::{AmazonS3, AmazonS3Builder, AmazonS3ConfigKey};
use object_store::path::Path;
use object_store::{
    ClientConfigKey, Error, GetOptions, ObjectStore, ObjectStoreExt, PutMode, RetryConfig, UpdateVersion,
};
use tokio::runtime::Runtime;
use tokio::time::error::Elapsed;
use tokio::time::timeout;

use super::{Head, Store};
use crate::{IssuerError, Result};

const HEAD: &str = "catalog";
/// An object that exists only to have conditional writes refused.
const PROBE: &str = "probe";
/// The head is small, and an operator with a revocation must soon learn that the store is out.
const HEAD_LIMIT: Duration = Duration::from_secs(5);
/// Some servers take seconds to refuse the loser of a race, so a swap that is unanswered looks at the head this often.
const SWAP_PATIENCE: Duration = Duration::from_millis(250);
/// Time for the largest bundle on an uplink of a few Mbit/s.
const FILES_LIMIT: Duration = Duration::from_secs(300);
const REQUESTS_AT_ONCE: usize = 8;

/// A [`Store`] under a prefix of an S3 bucket.
pub struct Bucket {
    address: String,
    prefix: Path,
    client: Arc<AmazonS3>,
    runtime: Runtime,
    /// Spares the download of a head that has not changed.
    last_head: Mutex<Option<Head>>,
    is_probed: AtomicBool,
}

impl Bucket {
    /// `address` is `s3://BUCKET/PREFIX`, and `builder` has the endpoint and the credentials.
    pub fn new(address: &str, builder: AmazonS3Builder) -> Result<Self> {
        let bad = |cause: &dyn ToString| IssuerError::BadAddress { address: address.into(), cause: cause.to_string() };
        let rest = address.strip_prefix("s3://").ok_or_else(|| bad(&"it must have the form s3://BUCKET/PREFIX"))?;
        let (bucket, prefix) = rest.split_once('/').unwrap_or((rest, ""));
        if bucket.is_empty() || !bucket.bytes().all(|byte| byte.is_ascii_alphanumeric() || b".-_".contains(&byte)) {
            return Err(bad(&"a bucket's name has only letters, digits, dots, dashes and underscores"));
        }
        let patience = (AmazonS3ConfigKey::Client(ClientConfigKey::Timeout), format!("{}s", FILES_LIMIT.as_secs()));
        let builder = builder
            .with_bucket_name(bucket)
            .with_config(patience.0, patience.1)
            .with_retry(RetryConfig { max_retries: 3, ..RetryConfig::default() });
        // Other S3 clients take an `http://` endpoint as meant.
        let endpoints = [AmazonS3ConfigKey::S3Endpoint, AmazonS3ConfigKey::Endpoint];
        let endpoint = endpoints.iter().find_map(|key| builder.get_config_value(key));
        let builder = builder.with_allow_http(endpoint.is_some_and(|endpoint| endpoint.starts_with("http://")));
        let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(1).enable_all().build();
        Ok(Self {
            address: address.trim_end_matches('/').into(),
            prefix: Path::parse(prefix).map_err(|error| bad(&error))?,
            client: Arc::new(builder.build().map_err(|error| bad(&error))?),
            runtime: runtime.map_err(|error| bad(&error))?,
            last_head: Mutex::default(),
            is_probed: false.into(),
        })
    }

    fn path(&self, name: &str) -> Path {
        self.prefix.parts().chain(name.split('/').map(Into::into)).collect()
    }

    fn run<T>(&self, limit: Duration, work: impl Future<Output = object_store::Result<T>>) -> Result<T> {
        self.outcome(limit, self.runtime.block_on(async { timeout(limit, work).await }))
    }

    /// For work that is safe to repeat. A connection may die without a word, so silence gets a second try.
    fn run_twice<T>(&self, limit: Duration, work: impl AsyncFn() -> object_store::Result<T>) -> Result<T> {
        let attempt = || self.runtime.block_on(async { timeout(limit, work()).await });
        self.outcome(2 * limit, attempt().or_else(|_| attempt()))
    }

    fn outcome<T>(&self, limit: Duration, timed: std::result::Result<object_store::Result<T>, Elapsed>) -> Result<T> {
        let cause = match timed {
            Ok(Ok(done)) => return Ok(done),
            Ok(Err(error)) => error.to_string(),
            Err(_) => format!("no answer in {} s", limit.as_secs()),
        };
        Err(IssuerError::Unavailable { address: self.address(), cause })
    }

    /// Writes an object if it has the tag `old`, or with `None` if it does not exist.
    async fn put_if(&self, name: &str, old: Option<Option<String>>, bytes: Bytes) -> object_store::Result<bool> {
        let mode = old.map_or(PutMode::Create, |e_tag| PutMode::Update(UpdateVersion { e_tag, version: None }));
        match self.client.put_opts(&self.path(name), bytes.into(), mode.into()).await {
            Err(Error::Precondition { .. } | Error::AlreadyExists { .. }) => Ok(false),
            put => put.map(|_| true),
        }
    }

    /// Ends once the head is seen not to be `old`. A write that depends on `old` has then been made or never will be.
    async fn outdated(&self, old: Option<&Head>) {
        loop {
            tokio::time::sleep(SWAP_PATIENCE).await;
            let found = self.client.head(&self.path(HEAD)).await;
            if found.is_ok_and(|found| old.is_none_or(|old| old.tag != found.e_tag)) {
                return;
            }
        }
    }

    /// Refuses a server that takes a write whose condition is false: it would lose publications without a sign.
    fn probe(&self) -> Result<()> {
        if self.is_probed.load(Ordering::Relaxed) {
            return Ok(());
        }
        let put = |old| {
            self.run(
                HEAD_LIMIT,
                self.put_if(PROBE, old, Bytes::from_static(b"Driftcast tests conditional writes on this.")),
            )
        };
        let wrong_tag = format!("\"{}\"", "0".repeat(32));
        // The first write succeeds rightly if the object did not exist yet.
        if (put(None)? && put(None)?) || put(Some(Some(wrong_tag)))? {
            return Err(IssuerError::NoConditionalWrites(self.address()));
        }
        self.is_probed.store(true, Ordering::Relaxed);
        Ok(())
    }
}

impl Store for Bucket {
    fn address(&self) -> String {
        self.address.clone()
    }

    fn head(&self) -> Result<Option<Head>> {
        let last = locked(&self.last_head).clone();
        let options = GetOptions::new().with_if_none_match(last.as_ref().and_then(|head| head.tag.clone()));
        let head =
            self.run_twice(HEAD_LIMIT, async || match self.client.get_opts(&self.path(HEAD), options.clone()).await {
                Ok(found) => Ok(Some(Head { tag: found.meta.e_tag.clone(), bytes: found.bytes().await? })),
                Err(Error::NotModified { .. }) => Ok(last.clone()),
                Err(Error::NotFound { .. }) => Ok(None),
                Err(error) => Err(error),
            })?;
        locked(&self.last_head).clone_from(&head);
        Ok(head)
    }

    fn swap(&self, old: Option<&Head>, new: Bytes) -> Result<bool> {
        self.probe()?;
        self.run(HEAD_LIMIT, async {
            let put = pin!(self.put_if(HEAD, old.map(|head| head.tag.clone()), new));
            match future::select(put, pin!(self.outdated(old))).await {
                Either::Left((put, _)) => put,
                Either::Right(_) => Ok(false),
            }
        })
    }

    fn get(&self, name: &str) -> Result<Option<Bytes>> {
        // A server that says nothing is given up on soon, and one that is sending has time.
        let found = self.run_twice(HEAD_LIMIT, async || match self.client.get(&self.path(name)).await {
            Err(Error::NotFound { .. }) => Ok(None),
            found => found.map(Some),
        })?;
        found.map(|found| self.run(FILES_LIMIT, found.bytes())).transpose()
    }

    fn put(&self, files: &[(String, Bytes)]) -> Result<()> {
        let put = |(name, bytes): &(String, Bytes)| {
            let (client, path, bytes) = (self.client.clone(), self.path(name), bytes.clone());
            async move { client.put(&path, bytes.into()).await.map(drop) }
        };
        let total_bytes: usize = files.iter().map(|(_, bytes)| bytes.len()).sum();
        let limit = HEAD_LIMIT + FILES_LIMIT.mul_f64(total_bytes as f64 / driftcast_core::MAX_BUNDLE_BYTES as f64);
        self.run_twice(limit, async || {
            stream::iter(files).map(put).buffer_unordered(REQUESTS_AT_ONCE).try_collect().await
        })
    }

    fn list(&self, dir: &str) -> Result<Vec<String>> {
        let found = self.run(HEAD_LIMIT, self.client.list_with_delimiter(Some(&self.path(dir))))?;
        Ok(found.objects.iter().filter_map(|object| Some(format!("{dir}/{}", object.location.filename()?))).collect())
    }

    fn remove(&self, names: &[String]) -> Result<()> {
        let paths: Vec<_> = names.iter().map(|name| Ok(self.path(name))).collect();
        self.run(HEAD_LIMIT, self.client.delete_stream(stream::iter(paths).boxed()).try_for_each(async |_| Ok(())))
    }
}
