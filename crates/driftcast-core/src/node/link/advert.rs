//! Writing adverts, and working out from a neighbour's advert what each side lacks.

use super::View;
use crate::node::catalog::{Catalog, Class};
use crate::statement::{Head, Kind, Release, ReleaseLead, Statement};
use crate::wire::{Advert, ClassFilter, Inventory, Lacking, Search, Synopsis};
use crate::{ClassId, Version, encoding, hash};

/// The most that a class takes in an inventory.
const ENTRY_BYTES: usize = 12;
/// An advert is answered with at most this many of the roots that come next.
const MAX_ROOTS: usize = 4;

/// The classes that the device takes, or has somebody to pass on to. It would lack the others for good.
fn of_concern(catalog: &Catalog) -> impl Iterator<Item = (&ClassId, &Class)> {
    catalog.classes.iter().filter(|(_, class)| class.takes || !catalog.has_no_outlet)
}

/// An advert without its inventory. `draw` picks which classes are named as lacking.
pub fn compose(catalog: &Catalog, nonce: [u8; 2], draw: u64) -> Advert {
    let lacks = |(id, class): (&ClassId, &Class)| {
        let fallback = if class.work.needs_shortcut { class.newest.as_ref() } else { class.fallback() };
        let fallback = fallback.map_or(Version::NONE, |release| release.version);
        let active = class.carried.map_or(class.active_version(), |carried| carried.decision);
        let lacking = Lacking { class: *id, active, fallback };
        class.lacks_urgent(class.newest.as_ref()?.urgent).then_some(lacking)
    };
    let in_turn = |takes| {
        let mut lacking: Vec<_> = of_concern(catalog).filter(|it| it.1.takes == takes).filter_map(lacks).collect();
        let first = draw as usize % lacking.len().max(1);
        lacking.rotate_left(first);
        lacking
    };
    // What is awaited takes the room of one.
    let (awaited, most) = (catalog.awaited, Advert::MAX_LACKING - usize::from(catalog.awaited.is_some()));
    let lacking = [true, false].into_iter().flat_map(in_turn).take(most).collect();
    let is_current = catalog.classes.values().all(|class| class.targets().next().is_none());
    let (epoch, heartbeat) = (catalog.trust.epoch(), catalog.heartbeat_counter());
    Advert { nonce, digest: catalog.digest, epoch, heartbeat, is_current, lacking, awaited, ..Advert::default() }
}

/// The classes whose shortcuts the device would take from a neighbour.
pub fn sought(catalog: &Catalog) -> ClassFilter {
    let seeking = of_concern(catalog).filter(|(_, class)| !catalog.is_issuers && class.seeks_shortcut(&catalog.trust));
    ClassFilter::of(seeking.map(|(id, _)| *id))
}

/// The shortcuts that the device can give to one who has `sought` them.
pub fn revocations(catalog: &Catalog, sought: ClassFilter) -> impl Iterator<Item = &Release> {
    let classes = catalog.classes.iter().filter(move |(id, _)| sought.has(**id));
    classes.filter_map(|(_, class)| class.revocation(&catalog.trust))
}

/// One number that is equal on devices that know the same root and the same newest releases.
pub fn digest_with_epoch(digest: [u8; 4], epoch: u32) -> u32 {
    u32::from_be_bytes(digest) ^ epoch
}

/// What the device knows of roots and urgent versions.
pub fn synopsis(catalog: &Catalog) -> Synopsis {
    Synopsis { search: Search::default(), ..synopsis_in(catalog, ClassFilter::ALL) }
}

/// The same for only some classes, and with the sum of those versions.
pub fn synopsis_in(catalog: &Catalog, classes: ClassFilter) -> Synopsis {
    let covered = catalog.classes.iter().filter(|(id, _)| classes.has(**id));
    let versions = covered.filter_map(|(id, class)| Some((*id, class.newest.as_ref()?.urgent)));
    let (epoch, urgent): (_, Vec<_>) = (catalog.trust.epoch(), versions.filter(|it| it.1 != Version::NONE).collect());
    Synopsis {
        holds_back: false,
        awaits_heartbeat: catalog.awaits_vouching(),
        urgent_digest: hash::cut(&[&encoding::encode(&(epoch, &urgent))]),
        newest_urgent: urgent.iter().map(|(_, version)| *version).fold(Version::new(epoch, 0), Version::max),
        search: Search {
            urgent_sum: Some(urgent.iter().fold(0, |sum, (_, it)| sum.saturating_add(it.0))),
            classes: None,
        },
    }
}

/// Whether the device knows of a later root than the first, or of any urgent version.
pub fn knows_pressing(catalog: &Catalog) -> bool {
    catalog.trust.epoch() > 1 || urgent_above(catalog, Version::NONE).next().is_some()
}

fn page_size(mtu: usize) -> usize {
    (mtu / 2 / ENTRY_BYTES).min(u64::BITS as usize)
}

/// How many pages the inventory has.
pub fn pages(catalog: &Catalog, mtu: usize) -> u64 {
    catalog.inventory().count().div_ceil(page_size(mtu)).max(1) as u64
}

/// The numbers of this device's pages that cover classes of which `theirs` lists a newer release.
pub fn pages_behind(catalog: &Catalog, theirs: &Inventory, mtu: usize) -> impl Iterator<Item = u64> {
    let own = |id: &ClassId| catalog.classes.get(id).map_or(Version::NONE, Class::newest_version);
    let newer = theirs.newest.iter().take(u64::BITS as usize).filter(move |(id, version)| *version > own(id));
    newer.map(move |(id, _)| page_of(catalog, *id, mtu))
}

/// The number of this device's page that covers a class.
pub fn page_of(catalog: &Catalog, id: ClassId, mtu: usize) -> u64 {
    let place = catalog.inventory().take_while(|(own, _)| *own < id).count();
    ((place / page_size(mtu)) as u64).min(pages(catalog, mtu) - 1)
}

/// A page of the inventory that takes up to half of a frame. Successive numbers go round the pages.
pub fn page(view: View<'_>, mtu: usize, number: u64) -> Inventory {
    let all: Vec<_> = view.catalog.inventory().collect();
    let size = page_size(mtu);
    let start = (number % pages(view.catalog, mtu)) as usize * size;
    let newest = all[start..all.len().min(start + size)].to_vec();
    let gives = newest.iter().rev().fold(0, |gives, (id, _)| gives << 1 | u64::from(can_give(view, *id)));
    let after = start.checked_sub(1).map(|before| all[before].0);
    Inventory { after, more: start + size < all.len(), gives, newest }
}

/// The version by which neighbours know a release: that of its statement.
fn version_on_air(release: &Release) -> Version {
    release.general_body().version
}

pub fn can_give(view: View<'_>, id: ClassId) -> bool {
    let Some(class) = view.catalog.classes.get(&id) else { return false };
    let holds_some = || class.newest.iter().flat_map(|newest| newest.payloads()).any(|spec| view.is_whole(spec.id));
    if class.takes { class.active_head_version() == class.newest_version() } else { holds_some() }
}

/// The releases that a neighbour may have if it says that it can give this version of a class. A staged release is among
/// them.
pub fn given(view: View<'_>, (id, version): (ClassId, Version)) -> impl Iterator<Item = &Release> {
    let releases = view.catalog.classes.get(&id).into_iter().flat_map(Class::releases);
    releases.filter(move |release| version_on_air(release) <= version)
}

/// The entries of an advert's inventory by which its sender can give a release of which this device wants a payload.
pub fn given_and_wanted(view: View<'_>, advert: &Advert) -> impl Iterator<Item = (ClassId, Version)> {
    let is_wanted = move |entry: &(ClassId, Version)| given(view, *entry).any(|release| view.wants_some_of(release));
    advert.inventory.iter().filter(move |_| !view.wanted.is_empty()).flat_map(Inventory::given).filter(is_wanted)
}

/// Whether both know the same roots and releases, and neither is waiting for the other's heartbeat.
pub fn is_consistent(catalog: &Catalog, advert: &Advert) -> bool {
    (advert.epoch, advert.digest) == (catalog.trust.epoch(), catalog.digest)
        && !(advert.heartbeat > catalog.heartbeat_counter() && catalog.awaits_vouching())
}

/// Whether the advert shows that its sender knows nothing that this device does not.
pub fn is_only_behind(catalog: &Catalog, advert: &Advert) -> bool {
    let is_known = |(id, version): &(ClassId, Version)| {
        catalog.classes.get(id).is_some_and(|class| *version <= class.newest_version())
    };
    let is_whole_and_known = |page: &Inventory| page.after.is_none() && !page.more && page.newest.iter().all(is_known);
    advert.epoch <= catalog.trust.epoch()
        && advert.inventory.as_ref().is_some_and(is_whole_and_known)
        && !catalog.awaits_vouching()
}

/// Whether the advert would draw the same answers as this device's own, with that page of its inventory. A liar that
/// silences the device with such an advert has asked on its behalf.
pub fn stands_in(view: View<'_>, advert: &Advert, mtu: usize, page_number: u64) -> bool {
    let is_own = |theirs: &Inventory| {
        let own = page(view, mtu, page_number);
        (own.after, own.more, &own.newest) == (theirs.after, theirs.more, &theirs.newest)
    };
    advert.inventory.as_ref().is_some_and(is_own) && view.catalog.awaited.is_none_or(|own| advert.awaited == Some(own))
}

/// Calls `answer` with each statement that the advert's sender lacks.
pub fn lacked<'a>(view: View<'a>, advert: &Advert, mut answer: impl FnMut(&'a Statement)) {
    let catalog = view.catalog;
    // An advert does not show which twin its sender has, so any difference may come from that.
    if !is_consistent(catalog, advert) || advert.heartbeat != catalog.heartbeat_counter() {
        catalog.twin_pair().filter(|root| root.head().version.epoch() <= advert.epoch).for_each(&mut answer);
    }
    if advert.epoch != catalog.trust.epoch() {
        return catalog.trust.roots().iter().skip(advert.epoch.max(1) as usize).take(MAX_ROOTS).for_each(answer);
    }
    if let Some(page) = advert.inventory.as_ref().filter(|_| advert.digest != catalog.digest) {
        for (id, class) in catalog.classes.iter().filter(|(id, _)| page.covers(**id)) {
            let newer = class.newest.iter().filter(|newest| newest.version > page.version_of(*id));
            newer.for_each(|newest| answer(newest.statement()));
        }
    }
    for lacking in advert.lacking.iter().take(Advert::MAX_LACKING) {
        let Some(class) = catalog.classes.get(&lacking.class) else { continue };
        // The asker may reject a stand-in as this device has, so the active release is offered too.
        let stand_in = view.stand_in(class);
        let is_begun = |it: &&Release| it.payloads().any(|spec| view.holdings.contains_key(&spec.id));
        let other = class.active.as_ref().or(class.history.releases().find(is_begun).filter(|_| stand_in.is_none()));
        // No in-between release is as high as the newest, so an asker that names that one has no use for it.
        let shortcut = class.shortcut().filter(|_| lacking.fallback >= class.newest_version());
        let is_lacked = |held: &&Release| {
            catalog.trust.upholds(held)
                && version_on_air(held) < class.newest_version()
                && held.urgent > lacking.active
                && version_on_air(held) != lacking.fallback
        };
        stand_in.into_iter().chain(other).chain(shortcut).filter(is_lacked).for_each(|held| answer(held.statement()));
    }
    if catalog.heartbeat_counter() > advert.heartbeat {
        catalog.heartbeats().for_each(answer);
    } else if let Some(awaited) = advert.awaited {
        catalog.delegates.answers(awaited).for_each(answer);
    }
}

/// The releases that a peer in the same epoch must lack, since their urgent versions are above all that it knows.
pub fn urgent_above(catalog: &Catalog, theirs: Version) -> impl Iterator<Item = &Statement> {
    let newest = catalog.classes.values().filter_map(|class| class.newest.as_ref());
    newest.filter(move |release| release.urgent > theirs).map(|release| release.statement())
}

/// A release's class and urgent version. `None` for any other statement.
pub fn lead_of(head: &Head<'_>) -> Option<(ClassId, Version)> {
    let lead = ReleaseLead::peek(head).filter(|_| head.kind == Kind::Release)?;
    Some((ClassId::of(lead.class), lead.urgent))
}

/// Whether the advert's page shows that its sender knows that version of the class, or a later one.
pub fn shows(advert: &Advert, class: ClassId, version: Version) -> bool {
    advert.inventory.as_ref().is_some_and(|page| page.covers(class) && page.version_of(class) >= version)
}

/// Whether a statement that the advert's sender lacks is a later root, or leads to an urgent version that it lacks.
pub fn is_pressing_for(advert: &Advert, head: &Head<'_>) -> bool {
    let is_lacked =
        |(class, urgent)| !shows(advert, class, urgent) || advert.lacking.iter().any(|it| it.class == class);
    is_pressing(head) && lead_of(head).map_or(head.version.epoch() > advert.epoch, is_lacked)
}

/// Whether a statement is a root, without which nothing later can be checked, or a release with an urgent version.
pub fn is_pressing(head: &Head<'_>) -> bool {
    head.kind == Kind::Root
        || (head.kind == Kind::Release && ReleaseLead::peek(head).is_some_and(|lead| lead.urgent != Version::NONE))
}
