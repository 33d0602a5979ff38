//! The floor: the root chain, and the signed release of the highest version ever active in each
//! class. Writing it commits an activation, and it says which bytes may be in `active/`.

use std::collections::BTreeMap;
use std::io;

use driftcast_core::statement::{Release, Statement, Trust};
use driftcast_core::storage::Floor;
use driftcast_core::{ClassName, Version};
use serde::{Deserialize, Serialize};

use crate::disk::{Access, Disk, temp_path};
use crate::error::{StoreError, cannot};
use crate::paths::Paths;
use crate::sealed::{self, Sealed};

/// The body of each copy.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct FloorRecord {
    /// False once the floor has been lost: a class that is not listed may have had any version.
    pub enrolled: bool,
    roots: Vec<Statement>,
    marks: BTreeMap<ClassName, Mark>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Mark {
    pub version: Version,
    pub sha256: [u8; 32],
    statement: Statement,
}

/// What the two copies hold.
pub(crate) struct Found {
    pub copies: [Option<FloorRecord>; 2],
    /// Whether there is a copy at all, even a damaged one.
    pub any_file: bool,
}

impl Found {
    pub fn read(disk: &dyn Disk, paths: &Paths) -> Result<Self, StoreError> {
        let mut found = Self { copies: [None, None], any_file: false };
        let mut failure = None;
        for (copy, path) in found.copies.iter_mut().zip(paths.floor_copies()) {
            match sealed::read(disk, &path)? {
                Sealed::Missing => continue,
                Sealed::Damaged => {}
                Sealed::Intact(body) => *copy = Some(sealed::decode(&body, &path)?),
                Sealed::Unreadable(cause) => failure = Some(cannot("read", &path)(cause)),
            }
            found.any_file = true;
        }
        match failure {
            // The floor may be intact, behind a permission or a failing cable: never replace it.
            Some(error) if found.copies == [None, None] => Err(error),
            _ => Ok(found),
        }
    }

    /// The higher of the copies in every respect, or `None` if the floor is lost.
    pub fn merged(&self) -> Option<FloorRecord> {
        self.copies.iter().flatten().cloned().reduce(|mut merged, other| {
            merged.enrolled &= other.enrolled;
            if other.roots.len() > merged.roots.len() {
                merged.roots = other.roots;
            }
            for (class, mark) in other.marks {
                if merged.marks.get(&class).is_none_or(|kept| kept.version < mark.version) {
                    merged.marks.insert(class, mark);
                }
            }
            merged
        })
    }
}

impl FloorRecord {
    pub fn mark(&self, class: &ClassName) -> Option<&Mark> {
        self.marks.get(class)
    }

    pub fn raise(&mut self, release: &Release) {
        let statement = release.statement().clone();
        let mark = Mark { version: release.version, sha256: release.sha256, statement };
        self.marks.insert(release.class.clone(), mark);
    }

    /// The saved root chain, if there is one.
    pub fn trust(&self) -> Option<Trust> {
        Trust::from_roots(self.roots.iter().cloned()).ok()
    }

    /// Whether the saved chain is `trust` or a start of it, which then needs no second check.
    pub fn is_within(&self, trust: &Trust) -> bool {
        trust.roots().starts_with(&self.roots)
    }

    /// Takes the chain of `trust` if it continues the saved one. A root is never forgotten.
    pub fn learn(&mut self, trust: &Trust) {
        if self.is_within(trust) {
            self.roots = trust.roots().to_vec();
        }
    }

    pub fn has_root_of(&self, version: Version) -> bool {
        version.epoch() as usize <= self.roots.len()
    }

    /// The release of each class's highest version.
    pub fn releases<'a>(&'a self, trust: &'a Trust) -> impl Iterator<Item = Release> + 'a {
        self.marks.values().filter_map(|mark| trust.verify_release(&mark.statement).ok())
    }

    pub fn to_floor(&self) -> Floor {
        let versions = self.marks.iter().map(|(class, mark)| (class.clone(), mark.version));
        Floor { enrolled: self.enrolled, versions: versions.collect() }
    }

    /// Replaces both copies durably. After a failure each is whole, and either old or new.
    pub fn save(&self, disk: &dyn Disk, paths: &Paths) -> io::Result<()> {
        let bytes = sealed::seal(&postcard::to_stdvec(self).map_err(io::Error::other)?);
        let copies = paths.floor_copies();
        // Both are written before either is moved, so a full disk fails before anything changes.
        let written = copies.iter().map(|path| temp_path(path)).try_for_each(|temp| {
            disk.write(&temp, bytes.clone(), Access::Public)?;
            disk.sync_file(&temp)
        });
        let moved = written.and_then(|()| copies.iter().try_for_each(|path| disk.rename(&temp_path(path), path)));
        if moved.is_err() {
            for path in &copies {
                let _ = disk.remove(&temp_path(path));
            }
        }
        moved?;
        disk.sync_dir(&paths.floor)
    }
}
