//! Which of a node's releases some neighbour has shown that it holds, so that an issuer can tell that one has left it.
//!
//! It goes by the adverts that neighbours send anyway, and keeps one version for each class and nothing of who sent it.

use std::collections::{BTreeMap, VecDeque};

use super::catalog::Catalog;
use crate::statement::Release;
use crate::wire::{Advert, Part};
use crate::{ClassName, Version, sha256};

/// For each class, the last release that a neighbour held while it was the newest here.
pub type Receipts = BTreeMap<ClassName, Version>;

/// An echo comes back within moments, and a node sends few adverts in that time.
const KEPT_ADVERTS: usize = 1024;

/// Reads the frames that a node sends and receives.
#[derive(Default)]
pub struct Watch {
    pub receipts: Receipts,
    /// The hashes of the latest frames with an advert of this node's. It hears them itself if a list of peers has its own
    /// address, or two of its links share a medium.
    sent: VecDeque<[u8; 32]>,
}

impl Watch {
    pub fn note_sent(&mut self, frame: &[u8]) {
        if read(frame).is_some() {
            self.sent.truncate(KEPT_ADVERTS - 1);
            self.sent.push_front(sha256(frame));
        }
    }

    /// Adds what the advert in `frame` shows, if there is one and it is a neighbour's.
    pub fn note_heard(&mut self, catalog: &Catalog, frame: &[u8]) {
        let Some((advert, asked)) = read(frame).filter(|_| !self.sent.contains(&sha256(frame))) else { return };
        for release in catalog.classes.values().filter_map(|class| class.newest.as_ref()) {
            // A neighbour that only relays the class offers it as soon as it has any payload, even an old one.
            let is_fetching = || release.payloads().any(|spec| asked.contains(&spec.id.tag()));
            // Nothing but the statement is needed for a retirement, or for an empty bundle.
            let is_held = match release.len {
                0 => shows_known(&advert, catalog, release),
                _ => shows_held(&advert, catalog, release) && !is_fetching(),
            };
            if is_held {
                self.receipts.insert(release.class.clone(), release.version);
            }
        }
    }
}

/// A frame's advert, and the tags of the payloads that it asks for.
fn read(mut frame: &[u8]) -> Option<(Advert, Vec<[u8; 4]>)> {
    let (mut advert, mut asked) = (None, Vec::new());
    while let Some(part) = Part::take(&mut frame) {
        match part {
            Part::Advert(heard) => advert = Some(heard),
            Part::Request(request) => asked.push(request.tag),
            _ => {}
        }
    }
    Some((advert?, asked))
}

fn shows_known(advert: &Advert, catalog: &Catalog, release: &Release) -> bool {
    let is_listed =
        advert.inventory.as_ref().is_some_and(|page| page.version_of(release.class.id()) == release.version);
    is_listed || advert.digest == catalog.digest
}

fn shows_held(advert: &Advert, catalog: &Catalog, release: &Release) -> bool {
    let class = release.class.id();
    if advert.lacking.iter().any(|lacking| lacking.class == class) {
        return false;
    }
    match advert.inventory.as_ref().filter(|page| page.covers(class)) {
        Some(page) => page.given().any(|given| given == (class, release.version)),
        // Neighbours that agree fall silent, so the page that has the class may not come for minutes.
        None => {
            let has_if_urgent = advert.lacking.is_empty() && release.urgent == release.decision();
            advert.digest == catalog.digest && (advert.is_current || has_if_urgent)
        }
    }
}
