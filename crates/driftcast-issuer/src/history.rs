//! The publication log: one line of JSON for each release ever signed. It is for people; nothing depends on it.

use std::collections::BTreeSet;
use std::path::Path;

use driftcast_core::statement::ReleaseBody;
use driftcast_core::{ClassName, Timestamp, Version};
use driftcast_store::{Access, Disk, Summed};
use serde::{Deserialize, Serialize};

use crate::error::At;
use crate::{Result, files};

/// One line of the log.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Record {
    pub class: ClassName,
    pub version: Version,
    #[serde(with = "hex")]
    pub sha256: [u8; 32],
    pub issued_unix_ms: i64,
    pub urgent: bool,
    /// Signed again under a new root, with the same bundle and issue time.
    pub resigned: bool,
    pub bundle_bytes: u64,
    /// What a device with no earlier version fetches.
    pub whole_bytes: u64,
    /// What a device with the previous version fetches, if it can patch.
    pub patch_bytes: Option<u64>,
}

impl Record {
    pub(crate) fn new(body: &ReleaseBody, patch_bytes: Option<u64>, resigned: bool) -> Self {
        let later = body.log().filter(|(range, _)| range.end > body.checkpoint.position);
        Self {
            class: body.class.clone(),
            version: body.version,
            sha256: body.sha256,
            issued_unix_ms: Timestamp::unix_ms(body.issued),
            urgent: body.urgent == body.version,
            resigned,
            bundle_bytes: body.len,
            whole_bytes: body.checkpoint.payload.len + later.map(|(_, segment)| segment.len).sum::<u64>(),
            patch_bytes,
        }
    }
}

/// A power cut may tear a line or cause it to be written again, so each starts on a line of its own and
/// [`read`] drops what is torn, damaged or repeated.
pub(crate) fn append(disk: &dyn Disk, path: &Path, records: &[Record]) -> Result<()> {
    if !files::exists(disk, path)? {
        disk.replace(path, Default::default(), Access::Public).at(path)?;
    }
    let line =
        |record| ["\n", &serde_json::to_string(&Summed::new(record)).expect("a record always serialises")].concat();
    disk.append(path, records.iter().map(line).collect::<String>().into()).at(path)?;
    disk.sync_file(path).at(path)
}

/// For a change that was cut short, whose finishing may fail and be tried again for as long as a disk is full.
pub(crate) fn append_missing(disk: &dyn Disk, path: &Path, records: &[Record]) -> Result<()> {
    let logged: Vec<_> = lines(disk, path)?.into_iter().flatten().collect();
    let missing: Vec<_> = records.iter().filter(|record| !logged.contains(record)).cloned().collect();
    append(disk, path, &missing)
}

/// The log, followed by those of `latest` that it lacks.
pub(crate) fn read(disk: &dyn Disk, path: &Path, latest: Vec<Record>) -> Result<Vec<Record>> {
    let mut records = lines(disk, path)?.into_iter().chain(latest.into_iter().map(Ok)).collect::<Result<Vec<_>>>()?;
    let mut seen = BTreeSet::new();
    records.retain(|record| seen.insert((record.class.clone(), record.version)));
    Ok(records)
}

/// Refuses a log with a line of a newer format. Only those name one, so years of other lines need not be parsed.
pub(crate) fn check_format(disk: &dyn Disk, path: &Path) -> Result<()> {
    // A log that cannot be read must not keep a release from being signed.
    let bytes = disk.read(path).unwrap_or_default();
    let text = String::from_utf8_lossy(&bytes);
    let numbered = text.lines().filter(|line| line.contains("\"format\""));
    numbered.filter_map(|line| parse(line.as_bytes(), path)).try_for_each(|record| record.map(drop))
}

/// The intact lines, with an error for each that has a newer format.
fn lines(disk: &dyn Disk, path: &Path) -> Result<Vec<Result<Record>>> {
    let bytes = disk.read_if_present(path).at(path)?.unwrap_or_default();
    Ok(bytes.split(|byte| *byte == b'\n').filter_map(|line| parse(line, path)).collect())
}

fn parse(line: &[u8], path: &Path) -> Option<Result<Record>> {
    Summed::parse(line, path).map(|summed| summed?.intact()).map_err(Into::into).transpose()
}
