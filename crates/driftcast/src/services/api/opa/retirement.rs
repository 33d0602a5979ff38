//! The empty bundles that take a removed class out of force in OPA, which keeps its last bundle after a 404.

use std::io;

use driftcast_core::{Bytes, ClassName};
use flate2::{Compression, write::GzEncoder};
use serde_json::json;
use sha2::{Digest, Sha256};

use crate::services::Active;

/// The ETag of [`Empty::Plain`].
pub const RETIRED: &str = "retired";

#[derive(Clone, Debug, PartialEq)]
pub enum Empty {
    /// The one that the operator signed for an OPA that verifies bundles, and that came with the retirement.
    Signed(Bytes),
    /// A delta bundle that only sets a marker. OPA refuses it if it has a bundle of the class, or keeps its bundles on disk.
    /// So an OPA that takes it has none of the class's data, and needs only [`Self::Plain`], which removes the marker.
    Probe,
    /// It claims all data, as the class's own bundles did. OPA refuses it beside any other bundle, and then cannot
    /// have had one of those. [`Self::Plain`] follows it, so that other bundles and OPA's own API can have the data.
    ClaimingAll,
    /// It takes the place of [`Self::ClaimingAll`], and claims only the names under which the class had data.
    Claiming(Vec<String>),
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
            Self::Probe => "probed".into(),
            Self::ClaimingAll | Self::Claiming(_) => "cleared".into(),
            Self::Plain => RETIRED.into(),
        }
    }

    pub fn bundle(self, class: &ClassName) -> io::Result<Bytes> {
        let manifest = |roots: &[&str]| (".manifest", json!({"revision": "retired", "roots": roots}));
        let files = match self {
            Self::Signed(bundle) => return Ok(bundle),
            Self::Probe => {
                // A delta needs a change within its roots, and no two bundles may share a root.
                let root = format!("driftcast-retired-{class}");
                let changes = json!([{"op": "upsert", "path": format!("/{root}"), "value": true}]);
                vec![manifest(&[&root]), ("patch.json", json!({"data": changes}))]
            }
            Self::ClaimingAll => vec![manifest(&[""])],
            Self::Claiming(names) => vec![manifest(&Vec::from_iter(names.iter().map(String::as_str)))],
            Self::Plain => vec![manifest(&[])],
        };
        let mut archive = tar::Builder::new(GzEncoder::new(Vec::new(), Compression::fast()));
        for (name, content) in files {
            let (content, mut header) = (content.to_string(), tar::Header::new_ustar());
            header.set_size(content.len() as u64);
            archive.append_data(&mut header, name, content.as_bytes())?;
        }
        Ok(archive.into_inner()?.finish()?.into())
    }
}
