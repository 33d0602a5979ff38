//! The token that a client of the API needs for a secret class. Whoever may read the bundle's file may read the token's.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use driftcast_core::sha256;
use driftcast_store::{Access, Disk, Paths, RealDisk, saved_secrets};
use headers::authorization::Bearer;
use headers::{Authorization, HeaderMapExt};
use hyper::HeaderMap;

pub const REFUSAL: &str = "the class is secret; send the device's file api-token as `Authorization: Bearer TOKEN`";
/// An operator may write a token of their own, but not one that is easy to guess.
const LEAST_BYTES: usize = 16;
const MAX_FILE_BYTES: u64 = 4096;

fn path(data: &Path) -> PathBuf {
    data.join("api-token")
}

/// Makes a token, if the device has a key and no token.
pub fn make(data: &Path) -> Result<()> {
    let (path, mut random) = (path(data), [0; 32]);
    if path.exists() || !saved_secrets(&RealDisk, &Paths::beside(data)).has_key() {
        return Ok(());
    }
    getrandom::fill(&mut random).map_err(std::io::Error::other)?;
    let written = RealDisk.replace(&path, hex::encode(random).into(), Access::Group);
    written.with_context(|| format!("cannot write {}", path.display()))
}

/// What a request has shown.
#[derive(Clone)]
pub struct Credential {
    /// The token's hash, so that the time which a comparison takes tells nothing.
    shown: Option<[u8; 32]>,
    path: PathBuf,
}

impl Credential {
    pub fn of(headers: &HeaderMap, data: &Path) -> Self {
        let shown = headers.typed_get::<Authorization<Bearer>>().map(|it| sha256(it.token().trim().as_bytes()));
        Self { shown, path: path(data) }
    }

    /// It reads the file, so that a new token counts at once.
    pub fn is_right(&self) -> bool {
        let token =
            || crate::files::read_text(&self.path, MAX_FILE_BYTES).ok().filter(|it| it.trim().len() >= LEAST_BYTES);
        self.shown.is_some_and(|shown| token().is_some_and(|token| sha256(token.trim().as_bytes()) == shown))
    }
}
