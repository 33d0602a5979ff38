//! Reads the catalog, spare and log of format 1 into a [`State`], by way of format 2. Its payload files stay where they
//! are.

use std::collections::BTreeMap;

use driftcast_format::statement::{Statement, Trust};
use driftcast_format::{Bytes, ClassName, Timestamp, Version};
use driftcast_store::{Disk, Summed, sealed};
use serde::{Deserialize, Serialize};

use super::format2::{self, Entry, Heard, Mark};
use super::line::Record;
use super::shelf::{self, FORMAT_1_NUMBER};
use super::state::{Signed, State, statements};
use crate::error::At;
use crate::history::Source;
use crate::keys::Keyring;
use crate::{IssuerError, Paths, Result};

#[derive(Default, Deserialize)]
struct Catalog {
    roots: Vec<Statement>,
    /// A release, the size of its checkpoint's bundle, and its line of the log.
    entries: Vec<(Statement, u64, Line)>,
}

#[derive(Default, Deserialize)]
struct Spare {
    roots: Vec<Statement>,
    is_complete: bool,
    heartbeat: Version,
    /// The version of every class that the last rotation signed again.
    rotation: Version,
    classes: BTreeMap<ClassName, Marks>,
}

#[derive(Clone, Copy, Default, Deserialize)]
struct Marks {
    spent: Version,
    is_pending: bool,
    /// Version, urgent version and log position.
    published: Option<(Version, Version, u64)>,
    heard: Option<(Version, Version, u64)>,
}

#[derive(Serialize, Deserialize)]
struct Line {
    class: ClassName,
    version: Version,
    #[serde(with = "hex")]
    sha256: [u8; 32],
    issued_unix_ms: i64,
    urgent: bool,
    resigned: bool,
    bundle_bytes: u64,
    whole_bytes: u64,
    patch_bytes: Option<u64>,
}

impl From<Line> for Record {
    fn from(line: Line) -> Self {
        Self {
            class: line.class,
            version: line.version,
            sha256: line.sha256,
            issued_unix_ms: line.issued_unix_ms,
            urgent: line.urgent,
            resigned: line.resigned,
            retires: false,
            bundle_bytes: line.bundle_bytes,
            whole_bytes: line.whole_bytes,
            patch_bytes: line.patch_bytes,
            memory: None,
            key: None,
            machine: None,
            rollout: None,
        }
    }
}

/// The roots in a spare of format 1.
pub(crate) fn spare_roots(paths: &Paths, body: &Bytes) -> Result<Vec<Signed>> {
    Ok(sealed::decode::<Spare>(body, &paths.floor)?.roots.into_iter().map(Signed).collect())
}

/// `catalog` and `spare` are the bodies of those files, where they are intact.
pub(crate) fn migrate(disk: &dyn Disk, paths: &Paths, catalog: Option<&Bytes>, spare: Option<&Bytes>) -> Result<State> {
    // A directory with a key of a newer format is refused before anything in it changes.
    let (keyring, has_spare) = (Keyring::load(disk, &paths.keys())?, spare.is_some());
    let catalog: Catalog = catalog.map_or(Ok(Catalog::default()), |body| sealed::decode(body, &paths.catalog()))?;
    let spare: Spare = spare.map_or(Ok(Spare::default()), |body| sealed::decode(body, &paths.floor))?;
    let mut chain = State::default();
    for roots in [catalog.roots, spare.roots] {
        let roots: Vec<_> = roots.into_iter().map(Signed).collect();
        chain.extend_roots(&roots).ok_or_else(|| IssuerError::OtherFleet(paths.floor.clone()))?;
    }
    let mut state = format2::State { heartbeat: spare.heartbeat, roots: chain.roots, ..Default::default() };
    let path = paths.dir.join("log.jsonl");
    for line in disk.read_if_present(&path).at(&path)?.unwrap_or_default().split(|byte| *byte == b'\n') {
        if let Some(line) = Summed::<Line>::parse(line, &path)?.and_then(Summed::intact) {
            state.log.add(super::line::Line::unattested(line.into(), None));
        }
    }
    if state.roots.is_empty() {
        return Ok(state.into());
    }

    let (trust, mut newest) = (Trust::from_roots(statements(&state.roots))?, BTreeMap::new());
    // A spare that is not complete was made after a loss, and lists only the classes that were published since.
    let (era, mut is_spare_old) = (u64::from(has_spare && !spare.is_complete), false);
    for (statement, _, line) in catalog.entries {
        let release = trust.verify_release(&statement)?;
        let (version, marks) = (release.version, spare.classes.get(&release.class).copied().unwrap_or_default());
        // A change that was cut short after its commit counts as made.
        let is_unmarked =
            (marks.is_pending && marks.spent == version) || (marks.spent < version && version == spare.rotation);
        is_spare_old |= version > marks.spent && !is_unmarked;
        let era = (is_unmarked || marks.published.is_some()).then_some(era);
        let files = shelf::names_of(&release).map(|name| (name, FORMAT_1_NUMBER)).collect();
        newest.insert(release.class.clone(), version);
        state.log.add(super::line::Line::unattested(line.into(), Some(&statement)));
        state.entries.insert(release.class.clone(), Entry { release: Signed(statement), era, files });
    }
    let mut held = trust.root().release_keys.iter().filter(|listed| keyring.get(listed.key).is_some()).peekable();
    let is_delegate = held.peek().is_some() && held.all(|listed| listed.is_delegated());
    for (class, marks) in &spare.classes {
        let is_anothers = is_delegate || super::ledger::is_delegated(trust.root(), class);
        let heard_from = if is_anothers { Source::Colleague } else { Source::Stranger };
        for (known, source) in [(marks.published, Source::Forgotten), (marks.heard, heard_from)] {
            let Some((version, urgent, position)) = known else { continue };
            if newest.get(class).is_none_or(|newest| *newest < version) {
                let issued = Timestamp(version.counter());
                let mark = Mark { version, decision: version, urgent, issued, position, ..Mark::default() };
                newest.insert(class.clone(), version);
                state.heard.insert(class.clone(), Heard { mark, source });
            }
        }
    }
    let is_restored = !has_spare || is_spare_old;
    state.memory.era = era + u64::from(is_restored);
    state.memory.doubt = if is_restored { "open" } else { "none" }.into();
    Ok(state.into())
}
