//! The file that enrols a device: the fleet's roots, and the newest releases when it was written.

use std::collections::BTreeSet;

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

#[derive(Serialize, Deserialize)]
struct Json {
    format: u32,
    fleet: String,
    roots: Vec<String>,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    newest: Vec<String>,
    /// They have a key of their own, since 0.2.0 refuses the whole file if it cannot read a release in `newest`.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    newest_of_lists: Vec<String>,
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    revocations: BTreeSet<u32>,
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
    pub fn to_json(&self) -> String {
        let in_hex = |statement: &Statement| hex::encode(statement.to_bytes());
        let releases = |are_lists: bool| {
            self.newest.iter().filter(|it| it.is_list == are_lists).map(Release::statement).map(in_hex).collect()
        };
        let json = Json {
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
        let json: Json = serde_json::from_str(text)?;
        let parse = |text: &String| Statement::from_bytes(&hex::decode(text).map_err(|_| StatementError::Malformed)?);
        let roots = json.roots.iter().map(parse).collect::<Result<Vec<_>, _>>();
        let trust = roots.and_then(Trust::from_roots).map_err(TrustFileError::Root)?;
        if trust.fleet().to_string() != json.fleet {
            return Err(TrustFileError::WrongFleet);
        }
        let newest = json
            .newest
            .iter()
            .chain(&json.newest_of_lists)
            .map(|text| trust.verify_release(&parse(text)?))
            .collect::<Result<_, _>>();
        let revocations = json.revocations.into_iter().filter(|epoch| (2..=trust.epoch()).contains(epoch)).collect();
        Ok(Self { newest: newest.map_err(TrustFileError::Release)?, trust, revocations })
    }
}

impl From<Trust> for TrustFile {
    fn from(mut trust: Trust) -> Self {
        Self { newest: std::mem::take(&mut trust.listed), trust, revocations: BTreeSet::new() }
    }
}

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
