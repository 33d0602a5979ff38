//! Writing offers, and working out from a neighbour's offer which statements it lacks.

use crate::node::catalog::{Catalog, Class};
use crate::statement::Statement;
use crate::wire::{Inventory, Lacking, Offer};
use crate::{ClassId, Version};

/// With these, an offer leaves room for a want in the smallest frame.
const PAGE_CLASSES: usize = 8;
const MAX_LACKING: usize = 2;

/// `draw` picks the page of a long inventory, and which classes are named as lacking.
pub fn compose(catalog: &Catalog, nonce: [u8; 2], with_inventory: bool, draw: u64) -> Offer {
    let lacks = |(id, class): (&ClassId, &Class)| {
        let fallback = class.fallback().map_or(Version::NONE, |release| release.version);
        let lacking = Lacking { class: *id, active: class.active_version(), fallback };
        class.lacks_urgent(class.newest.as_ref()?.urgent).then_some(lacking)
    };
    let mut lacking: Vec<_> = catalog.classes.iter().filter_map(lacks).collect();
    if lacking.len() > MAX_LACKING {
        let first = draw as usize % lacking.len();
        lacking.rotate_left(first);
        lacking.truncate(MAX_LACKING);
    }
    let inventory = with_inventory.then(|| {
        let all: Vec<_> = catalog.inventory().collect();
        let start = (draw >> 32) as usize % all.len().div_ceil(PAGE_CLASSES).max(1) * PAGE_CLASSES;
        let end = all.len().min(start + PAGE_CLASSES);
        let after = start.checked_sub(1).map(|before| all[before].0);
        Inventory { after, more: end < all.len(), newest: all[start..end].to_vec() }
    });
    let (epoch, heartbeat) = (catalog.trust.epoch(), catalog.heartbeat_counter());
    Offer { nonce, digest: catalog.digest, epoch, heartbeat, inventory, lacking }
}

pub fn agrees(catalog: &Catalog, offer: &Offer) -> bool {
    offer.epoch == catalog.trust.epoch() && offer.digest == catalog.digest
}

/// Calls `answer` with each statement that the offer's sender lacks, most pressing first.
pub fn lacked<'a>(catalog: &'a Catalog, offer: &Offer, mut answer: impl FnMut(&'a Statement)) {
    let epoch = catalog.trust.epoch();
    if offer.epoch != epoch {
        return catalog.trust.roots().iter().skip(offer.epoch.max(1) as usize).take(4).for_each(answer);
    }
    if let Some(page) = offer.inventory.as_ref().filter(|_| offer.digest != catalog.digest) {
        let last = page.newest.last().map(|(id, _)| *id);
        let on_page = |id: ClassId| Some(id) > page.after && (!page.more || Some(id) <= last);
        for urgent_pass in [true, false] {
            for (id, class) in catalog.classes.iter().filter(|(id, _)| on_page(**id)) {
                let theirs = page.newest.iter().find(|(other, _)| other == id).map_or(Version::NONE, |entry| entry.1);
                let newer = class.newest.iter().filter(|newest| newest.version > theirs);
                newer.filter(|newest| (newest.urgent > theirs) == urgent_pass).for_each(|new| answer(new.statement()));
            }
        }
    }
    for lacking in offer.lacking.iter().take(MAX_LACKING) {
        if let Some(class) = catalog.classes.get(&lacking.class)
            && let Some(held) = class.active.as_ref().or(class.history.releases().next())
            && catalog.trust.upholds(held)
            && held.version < class.newest_version()
            && held.urgent > lacking.active
            && held.version != lacking.fallback
        {
            answer(held.statement());
        }
    }
    catalog.heartbeat.iter().filter(|beat| beat.counter > offer.heartbeat).for_each(|beat| answer(beat.statement()));
}

/// Whether signed statements show that there is a release which this device has not heard of.
pub fn is_surely_behind(catalog: &Catalog) -> bool {
    let Some(heartbeat) = &catalog.heartbeat else {
        // A rotation signs every class's release again.
        let is_outdated = |class: &Class| class.active.is_some() && class.newest.is_none();
        return catalog.trust.epoch() > 1
            && (catalog.inventory().next().is_none() || catalog.classes.values().any(is_outdated));
    };
    heartbeat.newest.iter().any(|listing| is_ahead_of(catalog)(&(listing.class, listing.version)))
}

fn is_ahead_of(catalog: &Catalog) -> impl Fn(&(ClassId, Version)) -> bool {
    |(id, version)| catalog.classes.get(id).is_none_or(|class| *version > class.newest_version())
}

/// Whether the offer's sender may know something that this device does not, and needs an inventory to see it.
pub fn may_be_ahead(catalog: &Catalog, offer: &Offer) -> bool {
    match &offer.inventory {
        _ if offer.epoch != catalog.trust.epoch() => offer.epoch > catalog.trust.epoch(),
        _ if offer.heartbeat > catalog.heartbeat_counter() && catalog.awaits_vouching() => true,
        _ if offer.digest == catalog.digest => false,
        Some(page) if page.after.is_none() && !page.more => page.newest.iter().any(is_ahead_of(catalog)),
        _ => true,
    }
}
