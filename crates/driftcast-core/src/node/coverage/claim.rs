//! What a device says that it has: the releases that it knows, by their digest, less its *gaps*.

use std::collections::VecDeque;

use serde::{Deserialize, Serialize};

use super::counts::{ReleaseCoverage, Stance};
use super::taken::Taken;
use super::uptake::{self, Spot};
use crate::node::catalog::{Catalog, Class};
use crate::node::plan::Setbacks;
use crate::wire::{self, Advert, Inventory, Part, Uptake};
use crate::{ClassId, Version, encoding};

/// A device names at most this many gaps.
const MAX_GAPS: usize = 4;
/// A guest that is further behind than this many changes keeps the place that it last had.
const MAX_DIGESTS: usize = 64;
/// The part of a digest that a keepalive has room for.
const DIGEST_MASK: u32 = 0xff_ffff;
/// These stand in a gap for the rejected version, and say that the device is in the class's stage: with all that it may
/// activate, or still fetching. No release has such a version, so a gateway that knows no stages sees no rejection.
const IN_STAGE: Version = Version(1);
const BEHIND_IN_STAGE: Version = Version(2);
/// All that an issuer tells. No device's gap is like it, and a gateway that does not know it sees nothing lacking.
const ISSUER: Gap = Gap { class: ClassId([0; 4]), active: None, rejected: IN_STAGE };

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

/// A class whose newest known release is not active on a device, or whose stage the device is in.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Gap {
    class: ClassId,
    /// `None` if an advert shows only that no urgent version is lacking.
    active: Option<Version>,
    /// The version that has failed the device's check, if any. See also [`IN_STAGE`].
    rejected: Version,
}

impl Gap {
    fn of_class(class: &Class, setbacks: &Setbacks) -> Option<Self> {
        let newest = class.newest.as_ref().filter(|_| class.takes)?;
        let is_behind = newest.version > class.active_version();
        let rejected = match uptake::of(class, setbacks) {
            None if !is_behind => return None,
            Some(Uptake::Rejected) => newest.top_version(),
            _ if is_behind && setbacks.rejection(newest).is_some() => newest.version,
            Some(_) if is_behind || class.targets().next().is_some() => BEHIND_IN_STAGE,
            Some(_) => IN_STAGE,
            None => Version::NONE,
        };
        Some(Self { class: class.name.id(), active: Some(class.active_version()), rejected })
    }

    /// A gateway that knows no maps takes it for a stage in a class that it has not heard of.
    fn of_map((map, bits): (ClassId, u64)) -> Self {
        Self { class: map, active: Some(Version(bits)), rejected: IN_STAGE }
    }

    /// A gateway that knows no such filter takes it for a stage too.
    fn of_taken(Taken { salt, bits }: Taken) -> Self {
        Self::of_map((ClassId([0, 0, 0, salt]), bits))
    }

    fn taken(&self) -> Option<Taken> {
        let [0, 0, 0, salt] = self.class.0 else { return None };
        self.active.filter(|_| self.is_only_stage()).map(|bits| Taken { salt, bits: bits.0 })
    }

    fn is_only_stage(&self) -> bool {
        self.rejected == IN_STAGE
    }

    fn is_rejection(&self) -> bool {
        self.rejected > BEHIND_IN_STAGE
    }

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

/// The order in which gaps are named.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Weight {
    Taken,
    LacksUrgent,
    RejectsGeneral,
    Map,
    RejectsStaged,
    LacksGeneral,
    LacksStaged,
    OnlyStage,
}

impl Weight {
    fn of(gap: &Gap, class: &Class) -> Self {
        let is_behind = class.newest_version() > class.active_version();
        match (is_behind, gap.is_rejection()) {
            _ if class.newest.iter().any(|newest| class.lacks_urgent(newest.urgent)) => Self::LacksUrgent,
            (true, true) => Self::RejectsGeneral,
            (true, false) => Self::LacksGeneral,
            (false, true) => Self::RejectsStaged,
            (false, false) if gap.is_only_stage() => Self::OnlyStage,
            (false, false) => Self::LacksStaged,
        }
    }

    /// What is active in the class of such a gap.
    fn rest(self) -> Rest {
        match self {
            Self::LacksUrgent => Rest::Unknown,
            Self::RejectsGeneral | Self::LacksGeneral => Rest::UrgentVersions,
            Self::Taken | Self::Map | Self::RejectsStaged | Self::LacksStaged | Self::OnlyStage => Rest::Newest,
        }
    }
}

/// What a device lacks of the releases that it knows.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Gaps {
    named: Vec<Gap>,
    rest: Rest,
}

impl Gaps {
    /// A device that is in a stage, and cannot name every rollout that it knows, puts maps among its gaps. One that
    /// `picks` its classes says which.
    pub(in crate::node) fn new(catalog: &Catalog, setbacks: &Setbacks, picks: bool) -> Self {
        if catalog.is_issuers {
            return Self { named: vec![ISSUER], rest: Rest::Newest };
        }
        let weighed = |class| Gap::of_class(class, setbacks).map(|gap| (Weight::of(&gap, class), gap));
        let mut all = Vec::from_iter(catalog.classes.values().filter_map(weighed));
        all.extend(picks.then(|| (Weight::Taken, Gap::of_taken(Taken::new(catalog)))));
        all.sort_unstable();
        if let Some(named) = all.get(..MAX_GAPS) {
            let is_unnamed = |id: &ClassId| !named.iter().any(|(_, gap)| gap.is_of(*id));
            if catalog.classes.iter().any(|(id, class)| class.staged().is_some() && is_unnamed(id)) {
                let maps = uptake::maps(catalog, setbacks);
                let is_in_stage = maps.values().any(|bits| *bits != 0);
                all.extend(maps.into_iter().filter(|_| is_in_stage).map(|map| (Weight::Map, Gap::of_map(map))));
                all.sort_unstable();
            }
        }
        let rest = all.iter().skip(MAX_GAPS).map(|(weight, _)| weight.rest()).fold(Rest::Newest, Rest::min);
        Self { named: all.into_iter().take(MAX_GAPS).map(|(_, gap)| gap).collect(), rest }
    }

    /// Whether there is nothing to tell: the device is [current](Self::is_current), in no stage, and takes every class.
    pub fn is_empty(&self) -> bool {
        self.named.is_empty() && self.rest == Rest::Newest
    }

    /// All that they say of the classes that the device takes, which a gateway remembers. A device with just these gaps is
    /// [current](Self::is_current), and in no stage.
    pub fn lasting(&self) -> Self {
        Self { named: self.named.iter().copied().filter(|gap| gap.taken().is_some()).collect(), rest: Rest::Newest }
    }

    /// Whether every release that the device knows and may activate is active.
    pub fn is_current(&self) -> bool {
        self.named.iter().all(Gap::is_only_stage) && self.rest == Rest::Newest
    }

    /// Whether they are all that an issuer's node tells.
    pub fn is_issuers(&self) -> bool {
        self.named == [ISSUER]
    }

    /// Whether a release has failed the device's check.
    pub fn has_rejection(&self) -> bool {
        self.named.iter().any(Gap::is_rejection)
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
        self.named.iter().find(|gap| gap.is_of(class) && !gap.is_only_stage())
    }

    /// What they say of stages alone. An advert of a wire says nothing of those, so this outlasts it.
    fn stages(&self) -> impl Iterator<Item = Gap> {
        let in_stage = self.named.iter().filter(|gap| [IN_STAGE, BEHIND_IN_STAGE].contains(&gap.rejected));
        in_stage.map(|gap| Gap { rejected: IN_STAGE, ..*gap })
    }

    /// What follows from an advert that is not current. A wire's advert names no rejection, so those are kept.
    fn after(&self, advert: &Advert) -> Self {
        let rejected = self.named.iter().copied().filter(Gap::is_rejection);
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
        let stages = self.stages().filter(|stage| gaps.of(stage.class).is_none());
        gaps.named.extend(Vec::from_iter(stages.take(MAX_GAPS - gaps.named.len())));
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
    /// Set if it has said that it takes only some classes.
    taken: Option<Taken>,
    /// Whether it has told its gaps, and so will tell of any change.
    has_told: bool,
    /// Whether the gaps were since inferred from an advert.
    is_inferred: bool,
    /// Whether it has said that it is an issuer's node, which is no part of the fleet.
    pub(super) is_issuers: bool,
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
        self.is_issuers = gaps.is_issuers();
        // A probe's gaps say nothing.
        if gaps != Gaps::default() {
            self.taken = gaps.named.iter().find_map(Gap::taken);
        }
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
        let has_named = !self.gaps.named.iter().all(Gap::is_only_stage);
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
            self.gaps = Gaps { named: self.gaps.stages().collect(), rest: Rest::Newest };
        } else if !adds_nothing {
            (self.gaps, self.is_inferred) = (self.gaps.after(advert), true);
        }
    }

    /// Whether the guest takes a class. `None` if it has not said enough.
    pub(super) fn takes(&self, class: ClassId) -> Option<bool> {
        self.taken.map_or(Some(true), |taken| taken.has(class))
    }

    /// The guest's uptake of the staged release of `release`, or `None` if it has not said enough. For `serials`, see
    /// [`Self::stance`].
    pub(super) fn uptake(
        &self,
        release: &ReleaseCoverage,
        class: ClassId,
        spot: Option<Spot>,
        serials: (u32, u32),
    ) -> Option<Option<Uptake>> {
        let staged = release.staged.as_ref()?.version;
        let find = |class| self.gaps.named.iter().find(|gap| gap.is_of(class));
        let mapped = spot.and_then(|spot| Some(spot.read(find(spot.map)?.active?.0)));
        match find(class) {
            Some(gap) if gap.active == Some(staged) => Some(Some(Uptake::Running)),
            Some(gap) if gap.rejected == staged => Some(Some(Uptake::Rejected)),
            _ if mapped.is_some() => mapped,
            _ if !(serials.0..serials.1).contains(&self.serial) => None,
            Some(gap) if gap.is_rejection() => None,
            Some(gap) if gap.rejected != Version::NONE => Some(Some(Uptake::Waiting)),
            None if self.gaps.named.len() == MAX_GAPS || self.gaps.rest == Rest::Unknown => None,
            _ => (!self.is_unsure()).then_some(None),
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
