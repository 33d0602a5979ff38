//! The file that enrols a device: the fleet's roots, and the newest releases when it was written.

use alloc::collections::BTreeSet;
use alloc::string::{String, ToString};
use alloc::vec::Vec;

use serde::{Deserialize, Serialize};

use super::{Release, Statement, StatementError, Trust};

const FORMAT: u32 = 1;

/// What a trust file holds.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct TrustFile {
    /// Every root from the first on.
    pub trust: Trust,
    /// A device that is enrolled from this file never activates anything older than these.
    pub newest: Vec<Release>,
    /// The epochs that began with a revocation, which no root shows. Only an issuer reads them.
    pub revocations: BTreeSet<u32>,
}

/// Why a trust file is refused.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "each variant's message describes it")]
pub enum TrustFileError {
    #[cfg(feature = "std")]
    #[error("not a trust file: {0}")]
    Json(#[from] serde_json::Error),
    #[error("the trust file has format {0}, and this program reads only format {FORMAT}; upgrade it")]
    UnknownFormat(u32),
    #[error("a root in the trust file cannot be used: {0}")]
    Root(StatementError),
    #[error("a release in the trust file cannot be used: {0}")]
    Release(StatementError),
    #[error("the trust file's fleet id does not belong to its roots")]
    WrongFleet,
}

/// A trust file as it is parsed, with nothing checked. `T` is a statement in hexadecimal.
#[derive(Serialize, Deserialize)]
#[serde(bound(deserialize = "T: Deserialize<'de>"))]
pub struct TrustJson<T> {
    format: u32,
    fleet: String,
    pub(super) roots: Vec<T>,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    newest: Vec<T>,
    /// They have a key of their own, since 0.2.0 refuses the whole file if it cannot read a release in `newest`.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    newest_of_lists: Vec<T>,
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    revocations: BTreeSet<u32>,
}

impl<T: AsRef<str>> TrustJson<T> {
    pub(super) fn check_format(&self) -> Result<(), TrustFileError> {
        if self.format == FORMAT { Ok(()) } else { Err(TrustFileError::UnknownFormat(self.format)) }
    }

    pub(super) fn check_fleet(&self, trust: &Trust) -> Result<(), TrustFileError> {
        if trust.fleet().to_string() == self.fleet { Ok(()) } else { Err(TrustFileError::WrongFleet) }
    }

    pub(super) fn releases(&self) -> impl Iterator<Item = Result<Statement, StatementError>> {
        self.newest.iter().chain(&self.newest_of_lists).map(statement)
    }
}

pub(super) fn statement(text: &impl AsRef<str>) -> Result<Statement, StatementError> {
    Statement::from_bytes(&hex::decode(text.as_ref()).map_err(|_| StatementError::Malformed)?)
}

impl TrustFile {
    /// The releases whose keys are later than those of the version that a device has `had` of their class. The file's
    /// roots end the device's own releases, with any rollout, so it must take these with them.
    pub fn renewals(&self, had: impl Fn(&Release) -> Option<crate::Version>) -> impl Iterator<Item = &Release> {
        self.newest.iter().filter(move |release| had(release).is_some_and(|had| had.epoch() < release.version.epoch()))
    }

    /// The roots, with the releases kept inside them. A device that is enrolled or opened with these takes nothing older.
    pub fn into_trust(mut self) -> Trust {
        self.trust.listed = self.newest;
        self.trust
    }

    /// The file's text.
    #[cfg(feature = "std")]
    pub fn to_json(&self) -> String {
        let in_hex = |statement: &Statement| hex::encode(statement.to_bytes());
        let releases = |need_0_3: bool| -> Vec<String> {
            let needs_0_3 = |it: &Release| it.is_list || it.patches_lines || it.secret.is_some();
            self.newest.iter().filter(|it| needs_0_3(it) == need_0_3).map(Release::statement).map(in_hex).collect()
        };
        let json = TrustJson {
            format: FORMAT,
            fleet: self.trust.fleet().to_string(),
            roots: self.trust.roots().iter().map(in_hex).collect(),
            newest: releases(false),
            newest_of_lists: releases(true),
            revocations: self.revocations.clone(),
        };
        serde_json::to_string_pretty(&json).expect("strings always serialise") + "\n"
    }

    /// Verifies every root and release in the text.
    #[cfg(feature = "std")]
    pub fn from_json(text: &str) -> Result<Self, TrustFileError> {
        #[derive(Deserialize)]
        struct Format {
            format: u32,
        }
        let text = text.trim_start_matches('\u{feff}');
        let Format { format } = serde_json::from_str(text)?;
        if format != FORMAT {
            return Err(TrustFileError::UnknownFormat(format));
        }
        let json: TrustJson<String> = serde_json::from_str(text)?;
        let roots = json.roots.iter().map(statement).collect::<Result<Vec<_>, _>>();
        let trust = roots.and_then(Trust::from_roots).map_err(TrustFileError::Root)?;
        json.check_fleet(&trust)?;
        let newest = json.releases().map(|it| trust.verify_release(&it?)).collect::<Result<_, _>>();
        let revocations = json.revocations.into_iter().filter(|epoch| (2..=trust.epoch()).contains(epoch)).collect();
        Ok(Self { newest: newest.map_err(TrustFileError::Release)?, trust, revocations })
    }
}

impl From<Trust> for TrustFile {
    fn from(mut trust: Trust) -> Self {
        Self { newest: core::mem::take(&mut trust.listed), trust, revocations: BTreeSet::new() }
    }
}

#[cfg(feature = "std")]
impl Trust {
    /// A trust file that lists no release.
    pub fn to_json(&self) -> String {
        TrustFile { newest: Vec::new(), ..self.clone().into() }.to_json()
    }

    /// The roots of a trust file.
    pub fn from_json(text: &str) -> Result<Self, TrustFileError> {
        TrustFile::from_json(text).map(|file| file.trust)
    }
}
