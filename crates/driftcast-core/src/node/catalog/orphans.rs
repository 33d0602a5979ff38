//! Releases of replaced keys that the issuer's node has heard, which may be revocations that the issuer does not know.
//!
//! Each key has its own room, so that neither the issuer's own releases nor a thief's hide another signer's.

use std::collections::BTreeMap;

use super::MAX_NAMES;
use crate::Version;
use crate::statement::{Head, Release, ReleaseLead};

/// By the epoch, and the signer's place in its root.
#[derive(Default)]
pub struct Orphans(BTreeMap<(u32, u8), Vec<Release>>);

impl Orphans {
    /// Whether no release that is kept of its key covers it, and there is room.
    pub fn would_keep(&self, head: &Head<'_>, lead: ReleaseLead<'_>) -> bool {
        let (kept, new) = (self.0.get(&key_of(head)).map_or(&[][..], Vec::as_slice), (head.version, lead.urgent));
        let mut of_class = kept.iter().filter(|it| it.class.as_str() == lead.class).map(|it| (it.version, it.urgent));
        let has_room = kept.len() < MAX_NAMES || of_class.clone().any(|held| covers(new, held));
        has_room && !of_class.any(|held| covers(held, new))
    }

    pub fn keep(&mut self, new: Release) {
        let kept = self.0.entry(key_of(&new.statement().head())).or_default();
        kept.retain(|it| it.class != new.class || !covers((new.version, new.urgent), (it.version, it.urgent)));
        kept.push(new);
    }

    pub fn values(&self) -> impl Iterator<Item = &Release> {
        self.0.values().flatten()
    }
}

fn key_of(head: &Head<'_>) -> (u32, u8) {
    (head.version.epoch(), head.signer)
}

/// Each is a version and its urgent version. After a restore, a later release may have the earlier urgent one.
fn covers(one: (Version, Version), other: (Version, Version)) -> bool {
    one.0 >= other.0 && one.1 >= other.1
}
