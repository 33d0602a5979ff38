//! `/bundles/CLASS`: Open Policy Agent's bundle protocol, with ETags and long polling.

use std::fs::File;
use std::io::{BufRead, Read};
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use driftcast_archive::opa::GZIP_START;
use driftcast_core::ClassName;
use driftcast_core::secret::Cipher;
use driftcast_store::{Paths, RealDisk, saved_secrets};
use flate2::{Compression, bufread::GzEncoder};
use headers::{ETag, HeaderMapExt, IfNoneMatch};
use hyper::{HeaderMap, StatusCode};
use tokio::time::{timeout, timeout_at};

use super::body::{PIECE_BYTES, Source};
use super::checked::Checked;
use super::opa::{Opa, Request, wanted_tag};
use super::places::Places;
use super::token::{self, Credential};
use super::workers::Workers;
use super::{Body, Client, Reply, text};
use crate::services::{Active, Device};

/// OPA goes on long polling only while replies carry this type.
const BUNDLE_TYPE: &str = "application/vnd.openpolicyagent.bundles";
const MAX_WAIT_S: u64 = 3_600;
/// The longest wait of a poll that names a bundle which is already removed. Its client may not know that yet, or may ask
/// again the moment that it is told.
const GONE_WAIT: Duration = Duration::from_secs(1);
/// How long a file may differ from what the node says is active, between its rename and its report.
const SETTLE: Duration = Duration::from_secs(2);
pub const WORKERS: usize = 2;
/// Long enough to hash the largest bundle on slow flash.
const DISK_LIMIT: Duration = Duration::from_secs(60);

pub struct Bundles {
    device: Device,
    workers: Workers,
    places: Places,
    opa: Arc<Opa>,
}

impl Bundles {
    pub fn new(device: Device, memory_bytes: u64) -> Self {
        let (workers, places) = (Workers::new(WORKERS, DISK_LIMIT), Places::new(memory_bytes));
        Self { opa: Opa::start(device.clone(), workers.clone()), device, workers, places }
    }

    pub async fn reply(&self, class: &str, headers: &HeaderMap, client: &Client) -> Result<Reply> {
        let class: ClassName = match class.parse() {
            Ok(class) => class,
            Err(error) => return Ok(text(StatusCode::NOT_FOUND, &format!("{error}"))),
        };
        let held = headers.typed_get::<IfNoneMatch>();
        let names_any = held.is_some();
        let holds = move |tag: &str| held.as_ref().is_some_and(|held| !held.precondition_passes(&etag(tag)));
        let wait = preferred_wait(headers);
        let request = Request { holds: names_any.then_some(&holds) };
        // Only OPA is given a retirement's empty bundle. Other clients would take that for content.
        let opa = preferences(headers).any(|preference| preference.starts_with("modes=")).then_some(&self.opa);
        let is_served = |active: &Active| active.sha256.is_some() || opa.is_some();
        let (mut changes, mut unheard) = (self.device.active.clone(), opa);
        let current = changes.borrow().get(&class).cloned();
        let credential = Credential::of(headers, &self.device.data);
        // Any other client that names a bundle learns of its removal by a 404.
        let was_gone = names_any && current.as_ref().is_some_and(|current| !is_served(current));
        let is_news = |active: &Active| if is_served(active) { !request.has(active) } else { names_any && !was_gone };
        let deadline = Instant::now() + if was_gone { wait.min(GONE_WAIT) } else { wait };
        // An OPA that is refused goes on enforcing what it has, so its request is heard first.
        match (&current, opa) {
            (Some(current), Some(opa)) => {
                unheard = None;
                opa.hear(&class, &request, current).await;
            }
            (None, Some(opa)) => opa.hear_early(&class, Box::new(holds.clone())),
            (_, None) => {}
        }
        if let Some(refusal) = self.refusal(current.as_ref(), &credential).await? {
            return Ok(refusal);
        }
        loop {
            // OPA asks again the moment it has a 304, so a reply without news waits out the whole time.
            let news = async { drop(changes.wait_for(|all| all.get(&class).is_some_and(is_news)).await) };
            tokio::select! {
                _ = timeout_at(deadline.into(), news) => {}
                () = client.must_give_way() => {}
            }
            let Some(active) = changes.borrow().get(&class).cloned().filter(is_served) else {
                return Ok(text(StatusCode::NOT_FOUND, &format!("no bundle of class {class} is active")));
            };
            if active.is_list {
                return Ok(text(StatusCode::NOT_FOUND, &format!("{class} is a list; ask for /lists/{class}/ID")));
            }
            if let Some(opa) = unheard.take() {
                opa.hear(&class, &request, &active).await;
            }
            if let Some(refusal) = self.refusal(Some(&active), &credential).await? {
                return Ok(refusal);
            }
            if let Some(tag) = request.held_tag(&active) {
                opa.filter(|_| !wait.is_zero()).inspect(|opa| opa.end_long_poll(&class, &active));
                return Ok(tagged(StatusCode::NOT_MODIFIED, &tag, Body::default()));
            }
            if active.sha256.is_none() {
                let empty = self.opa.offer_empty(&class, &request, &active);
                return Ok(tagged(StatusCode::OK, &empty.tag(), Body::whole(empty.bundle(&class)?)));
            }
            let error = match self.open(&class, &active, client).await {
                Ok(body) => {
                    if let Some(opa) = opa {
                        opa.offer_bundle(&class, &active).await;
                    }
                    return Ok(tagged(StatusCode::OK, wanted_tag(&active), body));
                }
                Err(error) => error,
            };
            let replaced = changes.wait_for(|all| all.get(&class) != Some(&active));
            if !matches!(timeout(SETTLE, replaced).await, Ok(Ok(_))) {
                return Err(error.context(format!("the active bundle of class {class} cannot be sent")));
            }
        }
    }

    /// Set if the bundle is secret, and the client may not have it.
    async fn refusal(&self, active: Option<&Active>, credential: &Credential) -> Result<Option<Reply>> {
        if active.is_none_or(|active| active.generation.is_none()) {
            return Ok(None);
        }
        let credential = credential.clone();
        let is_right = self.workers.run(move || Ok(credential.is_right())).await?;
        Ok((!is_right).then(|| text(StatusCode::FORBIDDEN, token::REFUSAL)))
    }

    async fn open(&self, class: &ClassName, active: &Active, client: &Client) -> Result<Body> {
        let (path, sha256) = (active.path.clone(), wanted_tag(active).to_owned());
        let (class, generation, data) = (class.clone(), active.generation, self.device.data.clone());
        let open = move || {
            let secrets = generation.map(|_| saved_secrets(&RealDisk, &Paths::beside(data))).unwrap_or_default();
            open_checked(&path, &sha256, &secrets.cipher(&class, generation).context("its secret is lost")?)
        };
        // A bundle of one piece takes no place, and so waits for no other client.
        if active.bytes <= PIECE_BYTES {
            let read = move || {
                let mut bytes = Vec::new();
                open()?.0.read_to_end(&mut bytes)?;
                Ok(Body::whole(bytes))
            };
            return self.workers.run(read).await;
        }
        let place = self.places.take(wanted_tag(active), client.cut_off.clone()).await?;
        let (reader, len) = self.workers.run(open).await?;
        Ok(Body::new(Source { reader, workers: self.workers.clone(), place }, len))
    }
}

fn etag(tag: &str) -> ETag {
    format!("\"{tag}\"").parse().expect("letters and digits in quotes are an ETag")
}

fn tagged(status: StatusCode, tag: &str, body: Body) -> Reply {
    let mut reply = super::reply(status, BUNDLE_TYPE, body);
    reply.headers_mut().typed_insert(etag(tag));
    reply
}

/// RFC 7240 separates preferences with commas; OPA sends `modes=snapshot,delta;wait=10`.
fn preferences(headers: &HeaderMap) -> impl Iterator<Item = &str> {
    let values = headers.get_all("prefer").into_iter().filter_map(|value| value.to_str().ok());
    values.flat_map(|value| value.split([',', ';'])).map(str::trim)
}

fn preferred_wait(headers: &HeaderMap) -> Duration {
    let waits = preferences(headers).filter_map(|it| it.split_once('='));
    let mut waits = waits.filter(|(name, _)| name.trim().eq_ignore_ascii_case("wait"));
    let wait_s = waits.find_map(|(_, value)| value.trim().trim_matches('"').parse::<u64>().ok());
    Duration::from_secs(wait_s.unwrap_or(0).min(MAX_WAIT_S))
}

/// An activation replaces the name and leaves the open file alone. Damage to that file breaks the reply off.
fn open_checked(path: &Path, sha256: &str, cipher: &Cipher) -> Result<(Box<dyn Read + Send>, Option<u64>)> {
    let mut file = Checked::new(File::open(path)?, sha256, cipher)?;
    let (is_gzip, len) = (file.fill_buf()?.starts_with(&GZIP_START), file.len);
    Ok(match is_gzip {
        true => (Box::new(file), Some(len)),
        false => (Box::new(GzEncoder::new(file, Compression::fast())), None),
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_wait_is_understood_in_every_spelling_that_the_standard_allows() {
        for text in ["wait=2", "Wait=2", "wait = 2", "wait=\"2\"", "modes=snapshot,delta;wait=2"] {
            let headers = HeaderMap::from_iter([("prefer".parse().unwrap(), text.parse().unwrap())]);
            assert_eq!(preferred_wait(&headers), Duration::from_secs(2), "{text}");
        }
    }
}
