//! `/bundles/CLASS`: Open Policy Agent's bundle protocol, with ETags and long polling.

use std::fs::File;
use std::io::{self, BufRead};
use std::path::Path;
use std::time::Duration;

use anyhow::Result;
use driftcast_core::ClassName;
use flate2::{Compression, bufread::GzEncoder, write};
use headers::{ETag, HeaderMapExt, IfNoneMatch};
use hyper::{HeaderMap, StatusCode};
use tokio::time::{Instant, timeout_at};

use super::checked::Checked;
use super::{Body, Reply, text};
use crate::files::GZIP_START;
use crate::services::{Active, Device};

/// OPA goes on long polling only while replies carry this type.
const BUNDLE_TYPE: &str = "application/vnd.openpolicyagent.bundles";
const MAX_WAIT_S: u64 = 3_600;
/// How long a file may differ from what the node says is active, between its rename and its report.
const SETTLE: Duration = Duration::from_secs(2);

pub async fn reply(class: &str, headers: &HeaderMap, device: &Device) -> Result<Reply> {
    let class: ClassName = match class.parse() {
        Ok(class) => class,
        Err(error) => return Ok(text(StatusCode::NOT_FOUND, &format!("{error}"))),
    };
    let held = headers.typed_get::<IfNoneMatch>();
    // OPA keeps its last bundle after a 404, so it is given an empty one. Other clients would take that for content.
    let is_opa = preferences(headers).any(|preference| preference.starts_with("modes="));
    let is_served = |active: &Active| active.sha256.is_some() || is_opa;
    let is_news =
        |active: &Active| is_served(active) && held.as_ref().is_none_or(|held| held.precondition_passes(&etag(active)));
    let deadline = Instant::now() + preferred_wait(headers);
    let mut changes = device.active.clone();
    loop {
        // OPA asks again the moment it has a 304, so a reply without news waits out the whole time.
        let news = changes.wait_for(|all| all.get(&class).is_some_and(is_news));
        drop(timeout_at(deadline, news).await);
        let Some(active) = changes.borrow().get(&class).cloned().filter(is_served) else {
            return Ok(text(StatusCode::NOT_FOUND, &format!("no bundle of class {class} is active")));
        };
        if !is_news(&active) {
            return Ok(tagged(StatusCode::NOT_MODIFIED, &active, Body::new(io::empty(), None)));
        }
        let Active { path, sha256: Some(sha256), .. } = active.clone() else {
            return Ok(tagged(StatusCode::OK, &active, Body::whole(empty_bundle()?)));
        };
        let error = match tokio::task::spawn_blocking(move || open_checked(&path, &sha256)).await? {
            Ok(body) => return Ok(tagged(StatusCode::OK, &active, body)),
            Err(error) => error,
        };
        let replaced = changes.wait_for(|all| all.get(&class) != Some(&active));
        if !matches!(tokio::time::timeout(SETTLE, replaced).await, Ok(Ok(_))) {
            return Err(error.context(format!("the active bundle of class {class} is damaged, or is being replaced")));
        }
    }
}

/// The bundle's hash rather than its version, so that a key rotation makes no client reload.
fn etag(active: &Active) -> ETag {
    format!("\"{}\"", active.sha256.as_deref().unwrap_or("retired"))
        .parse()
        .expect("letters and digits in quotes are an ETag")
}

fn tagged(status: StatusCode, active: &Active, body: Body) -> Reply {
    let mut reply = super::reply(status, BUNDLE_TYPE, body);
    reply.headers_mut().typed_insert(etag(active));
    reply
}

/// RFC 7240 separates preferences with commas; OPA sends `modes=snapshot,delta;wait=10`.
fn preferences(headers: &HeaderMap) -> impl Iterator<Item = &str> {
    let values = headers.get_all("prefer").into_iter().filter_map(|value| value.to_str().ok());
    values.flat_map(|value| value.split([',', ';'])).map(str::trim)
}

fn preferred_wait(headers: &HeaderMap) -> Duration {
    let wait_s = preferences(headers).find_map(|preference| preference.strip_prefix("wait=")?.parse::<u64>().ok());
    Duration::from_secs(wait_s.unwrap_or(0).min(MAX_WAIT_S))
}

/// Without a manifest, a bundle would claim all of OPA's data, and be refused beside any other.
fn empty_bundle() -> io::Result<Vec<u8>> {
    let (manifest, mut header) = (br#"{"revision": "retired", "roots": []}"#, tar::Header::new_ustar());
    header.set_size(manifest.len() as u64);
    let mut archive = tar::Builder::new(write::GzEncoder::new(Vec::new(), Compression::fast()));
    archive.append_data(&mut header, ".manifest", &manifest[..])?;
    archive.into_inner()?.finish()
}

/// An activation replaces the name and leaves the open file alone. Damage to that file breaks the reply off.
fn open_checked(path: &Path, sha256: &str) -> Result<Body> {
    let mut file = Checked::new(File::open(path)?, sha256)?;
    let (is_gzip, len) = (file.fill_buf()?.starts_with(&GZIP_START), file.len);
    Ok(match is_gzip {
        true => Body::new(file, Some(len)),
        false => Body::new(GzEncoder::new(file, Compression::fast()), None),
    })
}
