//! How an operator names a decision. A thief can choose any version, so only class, version and hash together are sure.

use std::collections::BTreeSet;
use std::fmt;
use std::str::FromStr;

use driftcast_core::{ClassName, Version};
use serde::{Deserialize, Serialize};

use crate::IssuerError;
use crate::history::Mark;
use crate::log::Record;
use crate::state::State;

/// A decision, written as `[CLASS=]VERSION[:SHA256]`.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct DecisionName {
    class: Option<ClassName>,
    version: Version,
    /// The start of the bundle's hash, in lower-case hexadecimal. It may be empty.
    sha256: String,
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

    pub(crate) fn fits(&self, class: &ClassName, mark: &Mark) -> bool {
        [mark.rank.version, mark.id().version].contains(&self.version) && self.allows(class, &mark.rank.content.0)
    }

    /// The exact name of each decision that it fits, in the state's histories or in `log`.
    pub(crate) fn meanings(&self, state: &State, log: &[Record]) -> Vec<Self> {
        let marked = state.classes.iter().flat_map(|(class, known)| {
            known.history.marks.keys().filter(|mark| self.fits(class, mark)).map(move |mark| (class, mark.rank.content))
        });
        let logged = log.iter().filter(|it| it.version == self.version && self.allows(&it.class, &it.sha256));
        let found: BTreeSet<_> = marked.chain(logged.map(|record| (&record.class, record.digest()))).collect();
        found.into_iter().map(|(class, (sha256, _))| Self::new(Some(class), self.version, &sha256)).collect()
    }

    /// The exact name of the one decision that it fits, or itself if the state knows of none.
    pub(crate) fn pinned(self, state: &State, log: &[Record]) -> Result<Self, IssuerError> {
        match &self.meanings(state, log)[..] {
            [] => Ok(self),
            [only] => Ok(Self { sha256: only.sha256.clone().max(self.sha256), ..only.clone() }),
            several => Err(IssuerError::Ambiguous { name: self, meanings: several.into() }),
        }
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
