//! What a mirror should name, of all that its writers have. A class moves on only as it would on a device, so two writers
//! never undo each other's work.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use super::{Heartbeats, Offer, StatementFile};
use crate::offers::{self, Reason};
use crate::payload::PayloadSpec;
use crate::statement::{Kind, Release, Statement, Trust};
use crate::{ClassId, Version};

/// Up to four releases of each class, the newest first: that one, and the one that made the newest urgent decision. While
/// the mirror lacks some of the newest's payloads, also the best former release that brings an urgent version, and a donor.
///
/// `named` are those of the present head.
pub fn merge_releases(
    trust: &Trust,
    heartbeats: &Heartbeats,
    named: &[Release],
    offered: &[Release],
    is_given: impl Fn(&PayloadSpec) -> bool,
) -> Vec<Release> {
    let heartbeat = heartbeats.of_issuer(trust);
    let is_disputed = |release: &Release| {
        heartbeat.as_ref().and_then(|it| it.listing(release.class.id())).is_some_and(|listed| listed.disputes(release))
    };
    let counts = |release: &&Release| trust.upholds(release) && !is_disputed(release);
    let mut classes = BTreeMap::<ClassId, Vec<Release>>::new();
    for release in named.iter().chain(offered).filter(counts) {
        classes.entry(release.class.id()).or_default().push(release.clone());
    }
    let floor = |class| named.iter().filter(|it| it.class.id() == class).filter(counts).max_by_key(|it| it.version);
    classes.into_iter().flat_map(|(class, releases)| of_class(floor(class), releases, &is_given)).collect()
}

/// One of the node's releases that a device would never get from a mirror which names `merged`, nor anything that follows it.
pub fn left_out<'a>(offer: &'a Offer, merged: &[Release]) -> Option<&'a Release> {
    offer.releases.iter().filter(|own| offer.trust.upholds(own)).find(|own| {
        let newest = merged.iter().find(|it| it.class == own.class);
        newest.map_or(!own.retires, |newest| newest != *own && !newest.may_follow(own))
    })
}

fn of_class(
    floor: Option<&Release>,
    mut releases: Vec<Release>,
    is_given: &impl Fn(&PayloadSpec) -> bool,
) -> Vec<Release> {
    releases.sort_by_cached_key(|it| (Reverse((it.version, it.urgent)), StatementFile::of(it.statement())));
    releases.dedup_by_key(|release| release.version);
    let ahead = releases.iter().rev().filter(|release| floor.is_none_or(|floor| release.version >= floor.version));
    let Some(newest) = ahead.reduce(|last, next| if next.may_follow(last) { next } else { last }) else {
        return Vec::new();
    };
    let urgent = || releases.iter().filter(|it| it.version < newest.version && it.urgent != Version::NONE);
    // A revocation that came too late to be the newest is named all the same, so that devices learn that they lack it.
    let overtaken =
        urgent().filter(|it| it.urgent > newest.urgent && !newest.may_follow(it)).max_by_key(|it| it.urgent);
    // However little follows it, since a device's check may reject that.
    let shortcut = offers::best(Reason::Shortcut, newest, urgent(), is_given);
    let stand_in = offers::best(Reason::StandIn, newest, urgent(), is_given);
    let donor =
        offers::best(Reason::Donor, newest, releases.iter(), is_given).filter(|_| !newest.whole().all(is_given));
    let donor = donor.filter(|it| it.checkpoint != newest.checkpoint);
    let is_kept =
        |release: &&Release| [Some(newest), overtaken.or(shortcut), stand_in, donor].contains(&Some(*release));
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
