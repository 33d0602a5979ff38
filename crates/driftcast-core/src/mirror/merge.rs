//! What a mirror should name, of all that its writers have. It does not depend on who has what, or who comes first, so
//! two writers never undo each other's work.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use super::{Heartbeats, StatementFile};
use crate::offers::{self, Reason};
use crate::parcel::is_worth_carrying;
use crate::payload::PayloadSpec;
use crate::statement::{Kind, Release, Statement, Trust};
use crate::{ClassId, Version};

/// Up to three releases of each class, the newest first: that one, its shortcut, and the best former release that
/// brings an urgent version while the mirror lacks some of the newest's payloads.
pub fn merge_releases(
    trust: &Trust,
    heartbeats: &Heartbeats,
    releases: impl Iterator<Item = Release>,
    is_given: impl Fn(&PayloadSpec) -> bool,
) -> Vec<Release> {
    let heartbeat = heartbeats.0.iter().find_map(|statement| trust.verify_heartbeat(statement).ok());
    let is_disputed = |release: &Release| {
        heartbeat.as_ref().and_then(|it| it.listing(release.class.id())).is_some_and(|listed| listed.disputes(release))
    };
    let mut classes = BTreeMap::<ClassId, Vec<Release>>::new();
    for release in releases.filter(|release| trust.upholds(release) && !is_disputed(release)) {
        classes.entry(release.class.id()).or_default().push(release);
    }
    classes.into_values().flat_map(|releases| of_class(releases, &is_given)).collect()
}

fn of_class(mut releases: Vec<Release>, is_given: &impl Fn(&PayloadSpec) -> bool) -> Vec<Release> {
    releases.sort_by_cached_key(|release| (Reverse(release.version), StatementFile::of(release.statement())));
    releases.dedup_by_key(|release| release.version);
    let Some((newest, former)) = releases.split_first() else { return Vec::new() };
    let urgent = || former.iter().filter(|release| release.urgent != Version::NONE);
    let shortcut =
        offers::best(Reason::Shortcut, newest, urgent().filter(|it| is_worth_carrying(it, newest)), is_given);
    let stand_in = offers::best(Reason::StandIn, newest, urgent(), is_given);
    let is_kept = |release: &&Release| [Some(newest), shortcut, stand_in].contains(&Some(*release));
    releases.iter().filter(is_kept).cloned().collect()
}

/// The newest genuine heartbeat of each key of the newest root.
pub fn merge_heartbeats(trust: &Trust, statements: impl Iterator<Item = Statement>) -> Heartbeats {
    let mut newest = BTreeMap::<u8, Statement>::new();
    for statement in statements {
        let head = statement.head();
        let is_news = newest.get(&head.signer).is_none_or(|held| held.head().version < head.version);
        let is_current = head.kind == Kind::Heartbeat && head.version.epoch() == trust.epoch();
        if is_news && is_current && trust.check_head(&head).is_ok() {
            newest.insert(head.signer, statement);
        }
    }
    Heartbeats(newest.into_values().collect())
}
