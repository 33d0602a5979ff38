//! What a device says that it has: the releases that it knows, by their digest, less its *gaps*.

use std::collections::VecDeque;

use serde::{Deserialize, Serialize};

use super::counts::{ReleaseCoverage, Stance};
use crate::wire::{self, Advert, Inventory, Part};
use crate::{ClassId, Version, encoding};

/// A device names at most this many gaps.
const MAX_GAPS: usize = 4;
/// A guest that is further behind than this many changes keeps the place that it last had.
const MAX_DIGESTS: usize = 64;
/// The part of a digest that a keepalive has room for.
const DIGEST_MASK: u32 = 0xff_ffff;

/// The digests that a node has had lately. Each has a *serial*, which counts from 1.
#[derive(Clone, Default)]
pub struct Digests(VecDeque<(u32, u32, [u8; 4])>);

impl Digests {
    /// Returns the digest's serial, if it is new.
    pub(super) fn add(&mut self, digest: u32, urgent_digest: [u8; 4]) -> Option<u32> {
        let serial = self.0.back().map_or(Some(1), |last| (last.1 != digest).then_some(last.0 + 1))?;
        self.0.push_back((serial, digest, urgent_digest));
        self.0.drain(..self.0.len().saturating_sub(MAX_DIGESTS));
        Some(serial)
    }

    fn serial_of(&self, digest: u32) -> Option<u32> {
        self.0.iter().rfind(|it| (it.1 ^ digest) & DIGEST_MASK == 0).map(|it| it.0)
    }

    fn serial_of_urgent(&self, urgent_digest: [u8; 4]) -> Option<u32> {
        self.0.iter().find(|it| it.2 == urgent_digest).map(|it| it.0)
    }
}

/// A class whose newest known release is not active on a device.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Gap {
    class: ClassId,
    /// `None` if an advert shows only that no urgent version is lacking.
    active: Option<Version>,
    /// The version that has failed the device's check, if any.
    rejected: Version,
}

impl Gap {
    /// The gaps that an advert's page shows.
    pub(super) fn on_page(advert: &Advert, page: &Inventory) -> impl Iterator<Item = Self> {
        let ungiven = (0..u64::BITS).zip(&page.newest).filter(|(place, _)| page.gives >> place & 1 == 0);
        ungiven.map(|(place, &(class, version))| {
            let lacking = advert.lacking.iter().find(|lacking| lacking.class == class);
            Self {
                class,
                active: lacking.map(|it| it.active).or((!advert.names_all_lacking()).then_some(Version::NONE)),
                rejected: if advert.rejected >> place & 1 == 1 { version } else { Version::NONE },
            }
        })
    }

    pub(super) fn is_of(&self, class: ClassId) -> bool {
        self.class == class
    }

    /// For a release that the device knows, which `is_newest` if it knows no later one.
    pub(super) fn stance(&self, release: &ReleaseCoverage, is_newest: bool) -> Stance {
        match self.active {
            _ if self.rejected == release.version => Stance::Rejected,
            Some(active) if active >= release.version => Stance::Current,
            None if !is_newest && release.is_urgent => Stance::Current,
            None if !is_newest => Stance::Unknown,
            _ => Stance::Behind,
        }
    }
}

/// What is active in the classes that a device has not named.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
enum Rest {
    #[default]
    Unknown,
    UrgentVersions,
    Newest,
}

/// What a device lacks of the releases that it knows.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Gaps {
    named: Vec<Gap>,
    rest: Rest,
}

impl Gaps {
    /// Each gap is a class, its active and rejected versions, and whether it lacks an urgent one.
    pub(in crate::node) fn new(mut all: Vec<(ClassId, Version, Version, bool)>) -> Self {
        all.sort_by_key(|&(_, _, rejected, lacks_urgent)| (!lacks_urgent, rejected == Version::NONE));
        let rest = all.get(MAX_GAPS).map_or(Rest::Newest, |it| if it.3 { Rest::Unknown } else { Rest::UrgentVersions });
        let gap = |(class, active, rejected, _)| Gap { class, active: Some(active), rejected };
        Self { named: all.into_iter().take(MAX_GAPS).map(gap).collect(), rest }
    }

    /// Whether every release that the device knows and takes is active.
    pub fn is_empty(&self) -> bool {
        self.named.is_empty() && self.rest == Rest::Newest
    }

    /// Whether a release has failed the device's check.
    pub fn has_rejection(&self) -> bool {
        self.named.iter().any(|gap| gap.rejected != Version::NONE)
    }

    /// Appends them to a frame.
    pub fn write(&self, out: &mut Vec<u8>) {
        encoding::append(out, self);
    }

    /// Reads them from the front of `frame`, and moves past them. A list that is too long is refused by its first byte.
    pub fn take(frame: &mut &[u8]) -> Option<Self> {
        (usize::from(*frame.first()?) <= MAX_GAPS).then(|| encoding::take(frame))?
    }

    fn of(&self, class: ClassId) -> Option<&Gap> {
        self.named.iter().find(|gap| gap.is_of(class))
    }

    /// What follows from an advert that is not current. A wire's advert names no rejection, so those are kept.
    fn after(&self, advert: &Advert) -> Self {
        let rejected = self.named.iter().copied().filter(|gap| gap.rejected != Version::NONE);
        let lacking =
            advert.lacking.iter().map(|it| Gap { class: it.class, active: Some(it.active), rejected: Version::NONE });
        let rest = match &advert.inventory {
            Some(page) if page.after.is_none() && !page.more => Rest::Newest,
            _ => Rest::of_unlisted(advert),
        };
        let mut gaps = Self { named: Vec::new(), rest };
        for gap in rejected.chain(lacking).chain(advert.inventory.iter().flat_map(|page| Gap::on_page(advert, page))) {
            match gaps.of(gap.class) {
                Some(_) => {}
                None if gaps.named.len() < MAX_GAPS => gaps.named.push(gap),
                None => gaps.rest = gaps.rest.min(gap.active.map_or(Rest::UrgentVersions, |_| Rest::Unknown)),
            }
        }
        gaps
    }
}

impl Rest {
    fn of_unlisted(advert: &Advert) -> Self {
        if advert.names_all_lacking() { Self::UrgentVersions } else { Self::Unknown }
    }
}

/// What a guest has last said that it has. Nothing in it has been checked, and most guests have the same.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Claim {
    /// The serial of its digest, or 0.
    serial: u32,
    /// The serial of its digest of urgent versions, where that is higher. A spent budget pays for no other statements.
    urgent_serial: u32,
    gaps: Gaps,
    /// Whether it has told its gaps, and so will tell of any change.
    has_told: bool,
    /// Whether the gaps were since inferred from an advert.
    is_inferred: bool,
}

impl Claim {
    /// Whether the guest should be asked for its gaps.
    pub fn is_unsure(&self) -> bool {
        !self.has_told || self.is_inferred
    }

    /// Takes a guest's [`Node::digest`](crate::node::Node::digest), of which the last three bytes are enough. One that the
    /// node has not had changes nothing, since versions only rise.
    pub fn hear_digest(&mut self, digests: &Digests, digest: u32) {
        self.serial = self.serial.max(digests.serial_of(digest).unwrap_or(0));
        self.urgent_serial = self.urgent_serial.max(self.serial);
    }

    /// Takes the gaps that a guest has told.
    pub fn hear_gaps(&mut self, gaps: Gaps) {
        (self.gaps, self.has_told, self.is_inferred) = (gaps, true, false);
    }

    /// Takes a frame of a guest's node, whatever its bytes.
    pub fn hear_frame(&mut self, digests: &Digests, frame: &[u8]) {
        let mut parts = wire::parts(frame);
        let Some(Part::PeerState(state)) = parts.next() else { return };
        let Some(Part::Advert(advert)) = parts.next() else { return };
        // A greeting may be from another device at that address, or one that has restarted.
        if state.echo.is_none() {
            *self = Self::default();
        }
        let urgent_serial = digests.serial_of_urgent(state.synopsis.urgent_digest);
        self.urgent_serial = self.urgent_serial.max(urgent_serial.unwrap_or(0));
        self.hear_advert(digests, &advert);
    }

    pub(super) fn hear_advert(&mut self, digests: &Digests, advert: &Advert) {
        let (digest, before) = (u32::from_be_bytes(advert.digest) ^ advert.epoch, self.serial);
        if digests.serial_of(digest).is_some_and(|serial| serial < before) {
            return;
        }
        self.hear_digest(digests, digest);
        let has_named = !self.gaps.named.is_empty();
        // An advert without a page shows the gaps that lack an urgent version, and of the others only that one is left.
        let is_still_shown = |gap: &Gap| match gap.active {
            Some(_) => advert.lacking.iter().any(|lacking| gap.is_of(lacking.class)),
            None => self.gaps.named.len() == 1,
        };
        let adds_nothing = has_named
            && self.serial == before
            && (!self.is_unsure() || (advert.inventory.is_none() && self.gaps.named.iter().all(is_still_shown)))
            && advert.lacking.iter().all(|lacking| self.gaps.of(lacking.class).is_some());
        if advert.is_current {
            // A device that disputes a release calls itself current too, so one that has told of gaps is asked again.
            self.is_inferred = has_named && !self.is_inferred;
            self.gaps = Gaps { named: Vec::new(), rest: Rest::Newest };
        } else if !adds_nothing {
            (self.gaps, self.is_inferred) = (self.gaps.after(advert), true);
        }
    }

    /// For a release that was the newest of its class from the first of `serials`, until the second.
    pub(super) fn stance(&self, release: &ReleaseCoverage, class: ClassId, serials: (u32, u32)) -> Stance {
        let serial = if release.is_urgent { self.urgent_serial } else { self.serial };
        match (self.gaps.of(class), self.gaps.rest) {
            (Some(gap), _) if gap.active.is_some() => gap.stance(release, true),
            _ if serial == 0 => Stance::Unknown,
            _ if serial < serials.0 => Stance::Behind,
            (Some(gap), _) => gap.stance(release, self.serial < serials.1),
            (None, Rest::Newest) => Stance::Current,
            (None, Rest::UrgentVersions) if release.is_urgent => Stance::Current,
            (None, _) => Stance::Unknown,
        }
    }
}
