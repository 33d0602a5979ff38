//! The statements that a node has accepted, and the rules for which releases it would accept next.

use std::collections::BTreeMap;

use super::Config;
use super::turns::Turn;
use crate::statement::{Head, Heartbeat, Kind, Release, ReleaseLead, Trust};
use crate::storage::Floor;
use crate::{ClassId, ClassName, MAX_CLASSES, Timestamp, Uptime, Version, encoding, hash};

/// How long an in-between release that made no progress is refused, so that others get a turn. The second number is
/// added for each such release, and is longer than a turn, so a relay that has many cannot go round them for ever.
const SPURN_US: (u64, u64) = (60_000_000, 6_000_000);
const MAX_SPURNED: usize = 512;

pub struct Catalog {
    pub trust: Trust,
    pub heartbeat: Option<Heartbeat>,
    pub classes: BTreeMap<ClassId, Class>,
    /// False if the floor was lost.
    pub enrolled: bool,
    pub digest: [u8; 4],
}

pub struct Class {
    pub name: ClassName,
    pub takes: bool,
    pub floor: Option<Version>,
    pub active: Option<Release>,
    /// The highest release of the current epoch.
    pub newest: Option<Release>,
    /// A release below the newest that includes an urgent version which the device lacks, and when it was taken.
    pub fallback: Option<(Release, Uptime)>,
    /// An outdated release that is not active, kept because its payloads save fetching the next one's.
    pub spare: Option<Release>,
    /// The last version that a heartbeat gave for this class while it was active here, and that heartbeat's time.
    pub confirmed: Option<(Version, Timestamp)>,
    pub work: Work,
    spurned: Vec<(Version, Uptime)>,
}

/// How bringing the class up to date is going.
#[derive(Default)]
pub struct Work {
    /// Whether a bundle is being assembled or activated.
    pub busy: bool,
    pub retry_at: Uptime,
    /// Patching this active version gave the wrong bytes, so its log is not the issuer's.
    pub unpatchable: Version,
    /// This release's own payloads do not give the bundle that it describes.
    pub broken: Version,
    /// How many bytes over the cap fetching the newest release would take.
    pub short_bytes: u64,
    pub turn: Turn,
}

impl Class {
    fn new(name: ClassName, config: &Config) -> Self {
        Self {
            takes: config.classes.as_ref().is_none_or(|taken| taken.contains(&name)),
            name,
            floor: None,
            active: None,
            newest: None,
            fallback: None,
            spare: None,
            confirmed: None,
            work: Work::default(),
            spurned: Vec::new(),
        }
    }

    pub fn active_version(&self) -> Version {
        self.active.as_ref().map_or(Version::NONE, |release| release.version)
    }

    pub fn newest_version(&self) -> Version {
        self.newest.as_ref().map_or(Version::NONE, |release| release.version)
    }

    pub fn fallback(&self) -> Option<&Release> {
        self.fallback.as_ref().map(|(release, _)| release)
    }

    /// The releases that the device would activate, best first.
    pub fn targets(&self) -> impl Iterator<Item = &Release> {
        let ahead = |release: &&Release| self.takes && release.version > self.active_version();
        self.newest.iter().chain(self.fallback()).filter(ahead)
    }

    pub fn releases(&self) -> impl Iterator<Item = &Release> {
        self.newest.iter().chain(self.fallback()).chain(&self.active).chain(&self.spare)
    }

    pub fn lacks_urgent(&self, urgent: Version) -> bool {
        self.takes && urgent > self.active_version()
    }

    /// Whether a release would be taken. `fallback_is_stuck` is asked only if it would replace the fallback.
    pub fn would_take(&self, version: Version, urgent: Version, now: Uptime, stuck: impl FnOnce() -> bool) -> bool {
        if version < self.floor.unwrap_or_default() || version <= self.active_version() {
            return false;
        }
        let spurn_us = SPURN_US.0 + SPURN_US.1 * self.spurned.len() as u64;
        version > self.newest_version()
            || (version < self.newest_version()
                && self.lacks_urgent(urgent)
                && !self.spurned.iter().any(|(spurned, at)| *spurned == version && now.since(*at) < spurn_us)
                && self.fallback().is_none_or(|fallback| fallback.version != version && stuck()))
    }

    /// Takes a release that [`Self::would_take`] allows.
    pub fn take(&mut self, release: Release, now: Uptime) {
        if release.version < self.newest_version() {
            if let Some((old, _)) = self.fallback.replace((release, now)) {
                self.spurned.retain(|(version, _)| *version != old.version);
                self.spurned.insert(0, (old.version, now));
                self.spurned.truncate(MAX_SPURNED);
            }
        } else if let Some(old) = self.newest.replace(release) {
            if !self.takes {
                self.spare.get_or_insert(old);
            } else if self.lacks_urgent(old.urgent) {
                self.fallback.get_or_insert((old, now));
            }
        }
    }

    pub fn activated(&mut self, release: Release) {
        self.floor = self.floor.max(Some(release.version));
        self.fallback.take_if(|(fallback, _)| fallback.urgent <= release.version);
        self.spurned.retain(|(version, _)| *version > release.version);
        self.spare = None;
        self.active = Some(release);
    }
}

impl Catalog {
    pub fn restore(
        config: &Config,
        trust: Trust,
        floor: Floor,
        active: Vec<Release>,
        mut releases: Vec<Release>,
        now: Uptime,
    ) -> Self {
        let epoch = trust.epoch();
        let mut catalog =
            Self { trust, heartbeat: None, classes: BTreeMap::new(), enrolled: floor.enrolled, digest: [0; 4] };
        for (name, version) in &floor.versions {
            catalog.entry(name, config).floor = Some(*version);
        }
        for name in config.classes.iter().flatten() {
            catalog.entry(name, config);
        }
        for release in active {
            let class = catalog.entry(&release.class, config);
            class.newest = Some(release.clone()).filter(|release| release.version.epoch() == epoch);
            class.active = Some(release);
        }
        releases.sort_by_key(|release| release.version);
        for release in releases {
            let class = catalog.entry(&release.class, config);
            if release.version.epoch() == epoch && class.would_take(release.version, release.urgent, now, || false) {
                class.take(release, now);
            } else if class.active.is_none() {
                class.spare = Some(release);
            }
        }
        catalog.refresh();
        catalog
    }

    pub fn entry(&mut self, name: &ClassName, config: &Config) -> &mut Class {
        self.classes.entry(name.id()).or_insert_with(|| Class::new(name.clone(), config))
    }

    /// Whether there is room for a release of a class that has none yet. A new root empties the table again.
    pub fn has_room(&self) -> bool {
        self.classes.values().filter(|class| class.newest.is_some()).count() < MAX_CLASSES
    }

    /// Gives up every release of older epochs that is not active. A re-signed release names the same payloads.
    pub fn rotated(&mut self) {
        for class in self.classes.values_mut() {
            let newest = class.newest.take().filter(|newest| Some(newest) != class.active.as_ref());
            class.spare = newest.or(class.spare.take());
            class.fallback = None;
        }
        self.refresh();
    }

    /// Call after any change to the newest releases, the active ones or the heartbeat.
    pub fn refresh(&mut self) {
        self.digest = hash::cut(&[&encoding::encode(&self.inventory().collect::<Vec<_>>())]);
        let Some(heartbeat) = &self.heartbeat else { return };
        for (id, class) in &mut self.classes {
            if heartbeat.version_of(*id) == Some(class.active_version()) {
                class.confirmed = Some((class.active_version(), heartbeat.time));
            }
        }
    }

    pub fn inventory(&self) -> impl Iterator<Item = (ClassId, Version)> {
        self.classes.iter().filter_map(|(id, class)| Some((*id, class.newest.as_ref()?.version)))
    }

    /// Whether a statement can never be taken again.
    pub fn has_passed(&self, head: &Head<'_>) -> bool {
        let is_old_release = |lead: ReleaseLead<'_>| {
            self.classes.get(&ClassId::of(lead.class)).is_some_and(|class| {
                head.version <= class.active_version()
                    || (head.version <= class.newest_version() && !class.lacks_urgent(lead.urgent))
            })
        };
        match head.kind {
            Kind::Root => head.version.epoch() <= self.trust.epoch(),
            _ if head.version.epoch() < self.trust.epoch() => true,
            Kind::Heartbeat => head.version <= self.heartbeat_counter(),
            Kind::Release => ReleaseLead::peek(head).is_none_or(is_old_release),
            Kind::Unknown => false,
        }
    }

    pub fn heartbeat_counter(&self) -> Version {
        self.heartbeat.as_ref().map_or(Version::NONE, |heartbeat| heartbeat.counter)
    }

    /// The latest time that the issuer is known to have signed in the current epoch.
    pub fn signed_time(&self) -> Timestamp {
        let releases = self.classes.values().filter_map(|class| Some(class.newest.as_ref()?.issued));
        releases.chain(self.heartbeat.iter().map(|beat| beat.time)).fold(self.trust.root().issued, Timestamp::max)
    }

    /// Whether a class may be waiting for a fresh heartbeat before its first activation.
    pub fn awaits_vouching(&self) -> bool {
        !self.enrolled && self.classes.values().any(|class| class.floor.is_none() && class.targets().next().is_some())
    }

    /// Whether `release` is sure not to be older than anything that the device ever had. That needs the floor, or
    /// a statement signed after `started_ms`, which is `None` if the clock is not believable.
    pub fn vouches_for(&self, class: &Class, release: &Release, started_ms: Option<i64>) -> bool {
        let is_fresh = |time: Timestamp| started_ms.is_some_and(|started_ms| time.unix_ms() > started_ms);
        let by_heartbeat = |beat: &Heartbeat| {
            is_fresh(beat.time) && beat.version_of(class.name.id()).is_some_and(|newest| newest <= release.version)
        };
        self.enrolled
            || class.floor.is_some()
            || is_fresh(release.issued)
            || self.heartbeat.as_ref().is_some_and(by_heartbeat)
    }
}
