//! What an approver has signed, kept beside their key. A proposal can prove that the version which it shows is genuine,
//! but not that it is the newest. If a panel needs over half of its approvers, one of any who sign remembers the newest.

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};

use driftcast_format::statement::PublicKey;
use driftcast_format::{Timestamp, Version};
use driftcast_store::{Access, Disk, Lock};
use serde::{Deserialize, Serialize};

use super::tally::Tally;
use super::{ApprovalError, ReleaseProposal, Result, SignedParts, armour, lock_file, share};
use crate::error::At;
use crate::files;

/// How far a version may be ahead of an approver's clock. One that far ahead holds up the class's next for as long.
const MAX_LEAD_CS: u64 = 12_000;

/// The last release of each class that one approver has signed, and every urgent one.
#[derive(Clone, Debug)]
pub struct Diary {
    path: PathBuf,
    contents: Contents,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
struct Contents {
    /// By the fleet's id and the class's name.
    classes: BTreeMap<String, Class>,
    /// Whether it was begun in place of one that was lost, so that it knows nothing of a class which it does not list.
    #[serde(default)]
    is_late: bool,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
struct Class {
    last: Signed,
    last_urgent: Option<Signed>,
    /// The urgent releases before that one, oldest first.
    #[serde(default)]
    earlier_urgent: Vec<Signed>,
    /// Those of either kind that the approver has said were given up, or has signed again for an earlier root.
    #[serde(default)]
    abandoned: BTreeSet<Version>,
    /// The encoded [`SignedParts`] of the last release.
    #[serde(default, with = "hex")]
    parts: Vec<u8>,
}

impl Class {
    /// The urgent versions that `proposed` would replace unseen if it started from `shown`, the latest first.
    fn skipped_urgent(&self, shown: Version, proposed: Signed) -> impl Iterator<Item = Version> {
        let urgent = self.earlier_urgent.iter().chain(&self.last_urgent).rev();
        // A bundle that was signed as urgent has already been weighed against all that came before it.
        let unweighed = urgent.take_while(move |it| it.sha256 != proposed.sha256);
        // One that was abandoned counts until a later one is published, even if it was for a root that never came.
        let is_skipped = move |it: &&Signed| match self.abandoned.contains(&it.version) {
            true => it.version.counter() > shown.counter(),
            false => it.is_after(shown),
        };
        unweighed.filter(is_skipped).map(|it| it.version)
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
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
    /// Gives a key an empty diary, unless it has one. Call it only for the first share of a new panel.
    pub fn begin(disk: &dyn Disk, key_file: &Path) -> Result<()> {
        let path = path_beside(key_file);
        if files::exists(disk, &path)? { Ok(()) } else { Self { path, contents: Contents::default() }.save(disk) }
    }

    /// Reads `KEY_FILE.diary`. If that is missing, the approver may have signed anything.
    ///
    /// To change it, hold [`Self::lock`] from here until it is saved.
    pub fn beside(disk: &dyn Disk, key_file: &Path) -> Result<Self> {
        let path = path_beside(key_file);
        let read = || files::read_json(disk, &path, "an approver's diary");
        let contents =
            if files::exists(disk, &path)? { read()? } else { Contents { is_late: true, ..Contents::default() } };
        Ok(Self { path, contents })
    }

    /// Keeps other commands from changing the diary. Fails in a folder that lacks the key's share of `panel`, such as
    /// the mount point of a medium that is away.
    pub fn lock(key_file: &Path, panel: PublicKey) -> Result<Lock> {
        let share = share::path(key_file, panel);
        share.metadata().at(&share)?;
        Ok(lock_file(&path_beside(key_file))?)
    }

    /// Takes note of a proposal, unless signing it at `now` could undo a revocation unseen. `abandoned` are urgent
    /// versions that the approver signed, and knows to have been given up.
    ///
    /// Returns any other version that they have signed since the one which the proposal shows.
    pub fn admit(
        &mut self,
        proposal: &ReleaseProposal,
        now: Timestamp,
        abandoned: impl IntoIterator<Item = Version>,
    ) -> Result<Option<Version>> {
        let release = proposal.release();
        let lead_cs = release.version.counter().max(release.issued.0).saturating_sub(now.0);
        if lead_cs > MAX_LEAD_CS {
            return Err(ApprovalError::Postdated(lead_cs / 100));
        }
        let name = name_of(proposal);
        let (known, this) =
            (self.contents.classes.get(&name), Signed { version: release.version, sha256: release.sha256 });
        if known.is_none() && self.contents.is_late && !proposal.is_urgent() {
            return Err(ApprovalError::NoDiary(self.path.clone()));
        }
        if let Some(later) = known.map(|it| it.last).filter(|last| !this.is_after(last.version) && *last != this) {
            return Err(ApprovalError::Stale(later.version));
        }
        let shown = proposal.present().map_or(Version::NONE, |present| present.release.decision());
        let named = BTreeSet::from_iter(abandoned);
        let urgent = known.into_iter().flat_map(|it| it.skipped_urgent(shown, this));
        let (abandoned, unseen): (Vec<_>, Vec<_>) = urgent.partition(|version| named.contains(version));
        match unseen[..] {
            [] => {}
            [version] => return Err(ApprovalError::SkipsUrgent(version)),
            _ => return Err(ApprovalError::SkipsSeveralUrgent(unseen)),
        }
        let skipped = known.map(|it| it.last).filter(|last| last.is_after(shown) && last.sha256 != this.sha256);
        let class = self.contents.classes.entry(name).or_default();
        class.last = this;
        let urgent = class.earlier_urgent.iter().chain(&class.last_urgent);
        let redone = urgent.filter(|it| it.sha256 == this.sha256 && it.version.epoch() > this.version.epoch());
        class.abandoned.extend(redone.map(|it| it.version).chain(abandoned));
        if proposal.is_urgent() {
            class.earlier_urgent.extend(class.last_urgent.replace(this).filter(|earlier| *earlier != this));
        }
        Ok(skipped.map(|last| last.version))
    }

    /// Keeps what signing the proposal that was last [admitted](Self::admit) gave.
    pub fn keep(&mut self, proposal: &ReleaseProposal, parts: &SignedParts) {
        let parts = armour::encode(&(&parts.0, parts.0.sealed()));
        self.contents.classes.entry(name_of(proposal)).and_modify(|class| class.parts = parts);
    }

    /// What was kept, if it fits this copy of its proposal.
    pub fn kept_for(&self, proposal: &ReleaseProposal) -> Option<SignedParts> {
        let (tally, sealed): (Tally, _) =
            armour::decode_extended(&self.contents.classes.get(&name_of(proposal))?.parts).ok()?;
        Some(SignedParts(tally.with_sealed(sealed.unwrap_or_default()))).filter(|parts| parts.fit(proposal))
    }

    /// Call it before the signature leaves the machine.
    pub fn save(&self, disk: &dyn Disk) -> Result<()> {
        Ok(files::write_json(disk, &self.path, &self.contents, Access::Public)?)
    }
}

fn path_beside(key_file: &Path) -> PathBuf {
    key_file.with_added_extension("diary")
}

fn name_of(proposal: &ReleaseProposal) -> String {
    format!("{}/{}", proposal.trust().fleet(), proposal.release().class)
}
