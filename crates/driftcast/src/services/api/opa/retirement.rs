//! The empty bundles that take a removed class out of force in OPA, which keeps its last bundle after a 404.

use std::io;

use driftcast_core::Bytes;
use flate2::{Compression, write::GzEncoder};
use sha2::{Digest, Sha256};

use crate::services::Active;

/// The ETag of [`Empty::Plain`].
pub const RETIRED: &str = "retired";

#[derive(Clone, Debug, PartialEq)]
pub enum Empty {
    /// The one that the operator signed for an OPA that verifies bundles, and that came with the retirement.
    Signed(Bytes),
    /// It claims all data, as the class's own bundles did. OPA refuses it beside any other bundle, and then cannot
    /// have had one of those. [`Self::Plain`] follows it, so that other bundles and OPA's own API can have the data.
    ClaimingAll,
    /// It claims nothing, so OPA takes it beside any other bundle. That drops the rules, and the data under the last roots.
    Plain,
}

impl Empty {
    pub fn signed(removed: &Active) -> Option<Self> {
        removed.opa.as_ref()?.empty_bundle.clone().map(Self::Signed)
    }

    pub fn tag(&self) -> String {
        match self {
            Self::Signed(bundle) => hex::encode(Sha256::digest(bundle)),
            Self::ClaimingAll => "cleared".into(),
            Self::Plain => RETIRED.into(),
        }
    }

    pub fn bundle(self) -> io::Result<Bytes> {
        let roots: &[&str] = match self {
            Self::Signed(bundle) => return Ok(bundle),
            Self::ClaimingAll => &[""],
            Self::Plain => &[],
        };
        let manifest = serde_json::json!({"revision": "retired", "roots": roots}).to_string();
        let mut header = tar::Header::new_ustar();
        header.set_size(manifest.len() as u64);
        let mut archive = tar::Builder::new(GzEncoder::new(Vec::new(), Compression::fast()));
        archive.append_data(&mut header, ".manifest", manifest.as_bytes())?;
        Ok(archive.into_inner()?.finish()?.into())
    }
}
