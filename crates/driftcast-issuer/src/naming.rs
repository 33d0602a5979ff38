//! How an operator names a decision. A thief can choose any version, so only class, version and hash together are sure.

use std::fmt;
use std::str::FromStr;

use driftcast_format::{ClassName, Version};
use serde::{Deserialize, Serialize};

/// A decision, written as `[CLASS=]VERSION[:SHA256]`.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct DecisionName {
    pub(crate) class: Option<ClassName>,
    pub(crate) version: Version,
    /// The start of the bundle's hash, in lower-case hexadecimal. It may be empty.
    pub(crate) sha256: String,
}

impl DecisionName {
    pub(crate) fn new(class: Option<&ClassName>, version: Version, sha256_start: &[u8]) -> Self {
        Self { class: class.cloned(), version, sha256: hex::encode(sha256_start) }
    }

    /// The version that it names.
    pub fn version(&self) -> Version {
        self.version
    }

    /// Whether it agrees with a bundle of `class`, whatever the version.
    pub(crate) fn allows(&self, class: &ClassName, sha256_start: &[u8]) -> bool {
        let agrees = self.sha256.bytes().zip(hex::encode(sha256_start).bytes()).all(|(named, found)| named == found);
        agrees && self.class.as_ref().is_none_or(|named| named == class)
    }

    /// The same name, within one class unless it has its own.
    pub(crate) fn within(&self, class: &ClassName) -> Self {
        Self { class: self.class.clone().or(Some(class.clone())), ..self.clone() }
    }
}

impl From<Version> for DecisionName {
    fn from(version: Version) -> Self {
        Self::new(None, version, &[])
    }
}

impl FromStr for DecisionName {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let (class, rest) = text.split_once('=').map_or((None, text), |(class, rest)| (Some(class), rest));
        let class = class.map(str::parse).transpose().map_err(|error| format!("{error}"))?;
        let (version, sha256) = rest.split_once(':').unwrap_or((rest, ""));
        let is_hash = sha256.len() <= 64 && sha256.bytes().all(|digit| digit.is_ascii_hexdigit());
        match version.parse() {
            Ok(version) if is_hash => {
                Ok(Self { class, version: Version(version), sha256: sha256.to_ascii_lowercase() })
            }
            _ => Err("give a version from `issuer log`, or VERSION:SHA256 with the start of its hash".into()),
        }
    }
}

impl fmt::Display for DecisionName {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.class.iter().try_for_each(|class| write!(f, "{class}="))?;
        write!(f, "{}{}{}", self.version, if self.sha256.is_empty() { "" } else { ":" }, self.sha256)
    }
}
