//! What an approver has signed, kept beside their key. A proposal can prove that the version which it shows is genuine,
//! but not that it is the newest. If a panel needs over half of its approvers, one of any who sign remembers the newest.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};

use driftcast_format::{Timestamp, Version};
use driftcast_store::{Access, Disk};
use serde::{Deserialize, Serialize};

use super::{ApprovalError, ReleaseProposal, Result};
use crate::files;

/// How far a version may be ahead of an approver's clock. One that far ahead holds up the class's next for as long.
const MAX_LEAD_CS: u64 = 12_000;

/// The last releases that one approver has signed.
#[derive(Clone, Debug)]
pub struct Diary {
    path: PathBuf,
    contents: Contents,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
struct Contents {
    /// By the fleet's id and the class's name.
    classes: BTreeMap<String, Class>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
struct Class {
    last: Signed,
    last_urgent: Option<Signed>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Signed {
    version: Version,
    #[serde(with = "hex")]
    sha256: [u8; 32],
}

impl Signed {
    /// Whether it outranks `other`, or was proposed later. The two differ if one was proposed for a root that waits.
    fn is_after(&self, other: Version) -> bool {
        self.version > other || self.version.counter() > other.counter()
    }
}

impl Diary {
    /// Reads `KEY_FILE.diary`. A key gets one with its first signature.
    pub fn beside(disk: &dyn Disk, key_file: &Path) -> Result<Self> {
        let path = key_file.with_added_extension("diary");
        let read = || files::read_json(disk, &path, "an approver's diary");
        let contents = if files::exists(disk, &path)? { read()? } else { Contents::default() };
        Ok(Self { path, contents })
    }

    /// Takes note of a proposal, unless signing it at `now` could undo a revocation unseen. `abandoned` is an urgent
    /// version that the approver signed, and knows to have been given up.
    ///
    /// Returns any other version that they have signed since the one which the proposal shows.
    pub fn admit(
        &mut self,
        proposal: &ReleaseProposal,
        now: Timestamp,
        abandoned: Option<Version>,
    ) -> Result<Option<Version>> {
        let release = proposal.release();
        let lead_cs = release.version.counter().max(release.issued.0).saturating_sub(now.0);
        if lead_cs > MAX_LEAD_CS {
            return Err(ApprovalError::Postdated(lead_cs / 100));
        }
        let name = format!("{}/{}", proposal.trust().fleet(), release.class);
        let (known, this) =
            (self.contents.classes.get(&name), Signed { version: release.version, sha256: release.sha256 });
        if let Some(later) = known.map(|it| it.last).filter(|last| !this.is_after(last.version) && *last != this) {
            return Err(ApprovalError::Stale(later.version));
        }
        let urgent = known.and_then(|it| it.last_urgent).filter(|urgent| Some(urgent.version) != abandoned);
        let shown = proposal.present().map_or(Version::NONE, |present| present.release.decision());
        let is_skipped = |signed: &Signed| signed.is_after(shown) && signed.sha256 != this.sha256;
        if let Some(skipped) = urgent.filter(is_skipped) {
            return Err(ApprovalError::SkipsUrgent(skipped.version));
        }
        let skipped = known.map(|it| it.last).filter(is_skipped).map(|last| last.version);
        let last_urgent = if proposal.is_urgent() { Some(this) } else { urgent };
        self.contents.classes.insert(name, Class { last: this, last_urgent });
        Ok(skipped)
    }

    /// Call it before the signature leaves the machine.
    pub fn save(&self, disk: &dyn Disk) -> Result<()> {
        Ok(files::write_json(disk, &self.path, &self.contents, Access::Public)?)
    }
}
