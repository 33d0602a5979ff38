//! The statements that a node has accepted, and what follows from them together.

mod descriptions;
mod orphans;

use std::collections::BTreeMap;

use self::descriptions::Descriptions;
use self::orphans::Orphans;
use super::Config;
pub use super::class::Class;
use super::clock::Clock;
use super::dates::Dates;
use super::delegates::Delegates;
use super::nonces::Nonces;
use crate::statement::{Head, Heartbeat, Release, ReleaseLead, Statement, StatementError, Trust};
use crate::storage::Floor;
use crate::wire::Awaited;
use crate::{ClassId, ClassName, MAX_CLASSES, Timestamp, Uptime, Version, encoding, hash};

/// The most classes that a node knows, live and retired together. A retirement must go on being relayed, so only a new
/// root frees its place.
const MAX_NAMES: usize = 256;

/// The error for a statement that was checked because it might show a dispute, and shows none.
pub const NO_RIVAL: StatementError = StatementError::Invalid("the release is superseded");

pub struct Catalog {
    pub trust: Trust,
    /// The issuer's heartbeat with the highest counter.
    pub heartbeat: Option<Heartbeat>,
    /// The last heartbeat that is known to have been signed after the node started. A device without its floor relies
    /// on it.
    fresh_heartbeat: Option<Heartbeat>,
    /// What proves that of a heartbeat when the clock cannot.
    pub nonces: Nonces,
    /// Statements that an operator has called newer than all that the device ever had. Their heartbeats count as fresh.
    pub believed: Vec<Statement>,
    /// When the heartbeat came, and each earlier one that a class's confirmation is from.
    pub heartbeat_dates: Dates,
    pub delegates: Delegates,
    pub descriptions: Descriptions,
    /// What the device asks its neighbours for, of the delegates' heartbeats.
    pub awaited: Option<Awaited>,
    pub classes: BTreeMap<ClassId, Class>,
    /// False if the floor was lost.
    pub enrolled: bool,
    /// [`Floor::complete_since`], as an earlier run left it.
    recovered_at: Option<Timestamp>,
    /// The date of this run's first fresh statement.
    first_fresh: Option<Timestamp>,
    /// Why a statement that the fleet's keys signed could not be read.
    pub unreadable: Option<StatementError>,
    /// The hash of the [inventory](Self::inventory) that adverts carry.
    pub digest: [u8; 4],
    /// A root that others hold in place of one of this chain's. They refuse every statement of the newest keys.
    pub twin_root: Option<Statement>,
    /// On the issuer's node, releases of replaced keys in classes that have none as high.
    pub orphans: Orphans,
    /// Whether the node takes no class, as the issuer's does.
    pub is_issuers: bool,
    /// See [`Node::relay_others`](super::Node::relay_others).
    pub has_no_outlet: bool,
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
        let mut catalog = Self {
            trust,
            heartbeat: None,
            fresh_heartbeat: None,
            nonces: Nonces::default(),
            believed: Vec::new(),
            heartbeat_dates: Dates::default(),
            delegates: Delegates::default(),
            descriptions: Descriptions::default(),
            awaited: None,
            classes: BTreeMap::new(),
            enrolled: floor.enrolled,
            recovered_at: floor.complete_since,
            first_fresh: None,
            unreadable: None,
            digest: [0; 4],
            twin_root: None,
            orphans: Orphans::default(),
            has_no_outlet: false,
            is_issuers: config.classes.as_ref().is_some_and(|classes| classes.is_empty()),
        };
        for (name, version) in &floor.versions {
            catalog.entry(name, config).floor = Some(*version);
        }
        for name in config.classes.iter().flatten() {
            catalog.entry(name, config);
        }
        for minimum in floor.minimums {
            catalog.entry(&minimum.class, config).bounds.push(minimum.clone());
            // It is passed on like any release, so that an issuer which has forgotten it can learn what to outrank.
            releases.push(minimum.general());
        }
        for release in active {
            let is_upheld = catalog.trust.upholds(&release);
            let class = catalog.entry(&release.class, config);
            class.dates.hear(release.issued, now);
            class.newest = is_upheld.then(|| release.general());
            class.bounds.push(release.clone());
            class.active = Some(release);
        }
        catalog.recall(config, releases, now);
        catalog
    }

    /// Takes releases that the store has kept, as if they had been heard at `now`.
    pub fn recall(&mut self, config: &Config, mut releases: Vec<Release>, now: Uptime) {
        releases.sort_by_key(|release| (release.version, release.class.clone()));
        releases.dedup();
        for release in releases {
            let class = class_in(&mut self.classes, &release.class, config);
            let lost = class.floor.filter(|_| class.active.is_none()).and_then(|floor| release.at(floor));
            if let Some(lost) = lost.filter(|lost| !class.bounds.contains(lost)) {
                class.bounds.push(lost);
                class.dates.hear(release.issued, now);
            }
            match self.trust.upholds(&release) && class.would_take(release.version, release.urgent, || false) {
                true => class.take(release.clone(), &self.trust, now),
                false => class.hear_release(&release, &self.trust),
            }
            class.note_displaced(&release);
            release.staged().into_iter().for_each(|staged| class.history.remember(staged.clone()));
            class.history.remember(release);
        }
        self.refresh();
    }

    pub fn entry(&mut self, name: &ClassName, config: &Config) -> &mut Class {
        class_in(&mut self.classes, name, config)
    }

    /// Takes a release that [`Class::would_take`] allows.
    pub fn take_release(&mut self, release: Release, config: &Config, now: Uptime) {
        class_in(&mut self.classes, &release.class, config).take(release, &self.trust, now);
    }

    /// Whether one more class may be live.
    pub fn has_room(&self) -> bool {
        self.classes.values().filter(|class| class.is_live()).count() < MAX_CLASSES
    }

    /// Whether there is room for a release, even a retirement, of a class that has none yet.
    pub fn has_room_for_name(&self) -> bool {
        self.inventory().count() < MAX_NAMES
    }

    /// Gives up the heartbeat, and every release that the new root does not uphold and that is not active.
    pub fn rotated(&mut self) {
        (self.delegates, self.descriptions, self.awaited) = Default::default();
        for class in self.classes.values_mut() {
            class.newest.take_if(|newest| !self.trust.upholds(newest));
            class.in_between.extract(|release| !self.trust.upholds(release));
            if class.newest.is_none() {
                let highest = class.in_between.releases().map(|release| release.version).max();
                let active = class.active.as_ref().map(Release::general).filter(|active| self.trust.upholds(active));
                class.newest = class.in_between.extract(|release| Some(release.version) == highest).pop().or(active);
            }
            (class.vouched, class.confirmed) = (None, None);
        }
        (self.heartbeat, self.fresh_heartbeat, self.unreadable, self.twin_root) = (None, None, None, None);
        self.nonces.fresh = None;
        self.refresh();
    }

    /// Takes a heartbeat with a higher counter. Returns whether it displaced a release.
    pub fn take_heartbeat(&mut self, heartbeat: Heartbeat) -> bool {
        let mut has_displaced = false;
        for (id, class) in &mut self.classes {
            // The issuer has set its clock back, so that confirmation was dated in the future.
            class.confirmed.take_if(|(_, time)| *time > heartbeat.time);
            // Of two bundles with one version, a device that has activated neither takes the one that the issuer names.
            let is_disputed = |release: &Release| {
                heartbeat.listing(*id).is_some_and(|listed| listed.disputes(release.general_body()))
            };
            class.heard.make_way(is_disputed);
            let was_active = |newest: &Release| class.floor.is_some_and(|floor| newest.at(floor).is_some());
            if class.newest.take_if(|newest| is_disputed(newest) && !was_active(newest)).is_some() {
                class.newest = class.active.as_ref().map(Release::general).filter(|active| self.trust.upholds(active));
                has_displaced = true;
            }
        }
        self.heartbeat = Some(heartbeat);
        has_displaced
    }

    /// Whether the heartbeat gives this release's version to another bundle.
    pub fn disputes(&self, release: &Release) -> bool {
        let listing = self.heartbeat.as_ref().and_then(|heartbeat| heartbeat.listing(release.class.id()));
        listing.is_some_and(|listing| listing.disputes(release.general_body()))
    }

    /// Keeps `release` as its class's [rival](Class::rival), if it does contradict the newest.
    pub fn take_rival(&mut self, release: &Release) -> Result<(), StatementError> {
        let is_contradicted = |newest: &Release| !newest.may_follow(release) || newest.overlooks(release);
        let class = self.classes.get_mut(&release.class.id());
        let class = class
            .filter(|class| class.name == release.class && class.newest.iter().any(is_contradicted))
            .ok_or(NO_RIVAL)?;
        class.rival = Some(release.clone());
        class.hear_release(release, &self.trust);
        Ok(())
    }

    /// The [rivals](Class::rival) that the issuer must hear of.
    pub fn disputed_rivals(&self) -> impl Iterator<Item = &Release> {
        self.classes.values().filter_map(|class| {
            let is_overlooked = |rival| class.newest.iter().any(|newest| newest.overlooks(rival));
            class.rival.as_ref().filter(|rival| self.trust.upholds(rival) || is_overlooked(rival))
        })
    }

    /// Whether the heartbeat leaves out a class, and the node has no release of it that the root upholds.
    pub fn is_unmentioned(&self, id: ClassId) -> bool {
        self.classes.get(&id).is_none_or(|class| class.newest.is_none())
            && self.heartbeat.as_ref().is_some_and(|heartbeat| heartbeat.listing(id).is_none())
    }

    /// The active releases that a root has left behind, in classes of which the issuer has said nothing since.
    pub fn left_behind(&self) -> impl Iterator<Item = &Release> {
        let silent = self.classes.iter().filter(|(id, _)| self.is_unmentioned(**id));
        silent.filter_map(|(_, class)| class.active.as_ref()).filter(|active| !self.trust.upholds(active))
    }

    /// Whether a head may be of a twin root that is worth checking. The node keeps one twin, and that of a later epoch
    /// matters more.
    pub fn may_be_twin_root(&self, head: &Head<'_>) -> bool {
        let held = self.twin_root.as_ref().map_or(1, |twin| twin.head().version.epoch());
        let own = self.trust.roots().get((head.version.epoch() as usize).wrapping_sub(1));
        head.version.epoch() > held && own.is_some_and(|own| !head.is_like(&own.head()))
    }

    /// Takes a root of an epoch that has begun, if it is valid and its holders cannot follow this chain.
    pub fn take_twin_root(&mut self, statement: &Statement) -> Result<(), StatementError> {
        self.trust.stranded_by(statement)?.map(|_| self.twin_root = Some(statement.clone())).ok_or(NO_RIVAL)
    }

    /// The twin, and this chain's root of its epoch. The issuer may lack either.
    pub fn twin_pair(&self) -> impl Iterator<Item = &Statement> {
        self.twin_root.iter().flat_map(|twin| [twin, &self.trust.roots()[twin.head().version.epoch() as usize - 1]])
    }

    /// Notes that the driver has handed over this statement.
    pub fn note_imported(&mut self, statement: &Statement) {
        for class in self.classes.values_mut() {
            class.is_newest_imported |= class.newest.iter().any(|newest| newest.statement() == statement);
            let urgent = class.known_releases().find(|it| it.statement() == statement && it.is_urgent_decision());
            class.imported_urgent = urgent.map_or(Version::NONE, |it| it.version).max(class.imported_urgent);
        }
    }

    /// Whether a class's newest release may go on a one-way link. A thief cannot reach the issuer's beam, so of what the
    /// issuer's node has only heard, it lends the beam to a delegate's releases alone.
    pub fn may_beam(&self, class: &Class) -> bool {
        !self.is_issuers
            || class.is_newest_imported
            || class.newest.iter().all(|newest| is_delegates(&self.trust, newest))
    }

    /// Whether a former release may go on a one-way link. The issuer's node cannot tell its own from a thief's, but its
    /// newest release says which urgent version the issuer stands by.
    pub fn may_beam_former(&self, class: &Class, former: &Release) -> bool {
        let is_included = class.is_newest_imported && class.newest.iter().any(|it| it.urgent == former.version);
        !self.is_issuers || is_included || former.version == class.imported_urgent || is_delegates(&self.trust, former)
    }

    /// The releases that the device keeps against the issuer's word, even if it has lost their bundles. The issuer may
    /// have forgotten them.
    pub fn kept(&self) -> impl Iterator<Item = &Release> {
        self.classes.values().flat_map(move |class| {
            class.bounds.iter().filter(move |bound| class.is_newest_refused_by(bound) || self.disputes(bound))
        })
    }

    /// The urgent releases that the device has given up, or is about to, for one whose signer cannot have known of them.
    pub fn displaced(&self) -> impl Iterator<Item = &Release> {
        self.classes.values().flat_map(|class| {
            let is_overlooked = |held: &&Release| class.newest.iter().any(|newest| newest.overlooks(held));
            class.bounds.iter().chain(&class.displaced).filter(is_overlooked)
        })
    }

    /// Works out the digest again, and what the heartbeats say of each class. Call it after any change to the newest
    /// releases, the active ones or the heartbeats.
    pub fn refresh(&mut self) {
        self.digest = hash::cut(&[&encoding::encode(&self.inventory().collect::<Vec<_>>())]);
        for heartbeat in self.heartbeat.iter().chain(self.delegates.heartbeats()) {
            self.classes.values_mut().for_each(|class| class.hear_heartbeat(heartbeat, &self.trust));
        }
        let Some(heartbeat) = &self.heartbeat else { return };
        for (id, class) in &mut self.classes {
            match heartbeat.listing(*id) {
                Some(listing) if class.active.iter().any(|active| listing.names(active.general_body())) => {
                    class.confirmed = Some((class.active_version(), heartbeat.time));
                }
                Some(_) => {}
                // A thief may have made the class up or revived it, and then no release will ever come.
                None => class.forget_if_unused(&self.trust),
            }
            // The issuer may publish a delegated class too, so its heartbeat must be as recent as the delegates'.
            let newest = class.active.as_ref().filter(|active| active.version == class.announced());
            if let Some(time) = newest.and_then(|active| self.delegates.confirmation(active, heartbeat, &self.trust)) {
                class.confirmed = class.confirmed.max(Some((class.active_version(), time.min(heartbeat.time))));
            }
        }
    }

    /// Each class's newest version, in the order of the ids.
    pub fn inventory(&self) -> impl Iterator<Item = (ClassId, Version)> {
        self.classes.iter().filter_map(|(id, class)| Some((*id, class.newest.as_ref()?.version)))
    }

    /// The newest or in-between release that has this statement, with its class.
    pub fn release_of(&self, statement: &Statement) -> Option<(&Class, &Release)> {
        let class = self.classes.get(&ClassId::of(ReleaseLead::peek(&statement.head())?.class))?;
        Some((class, class.releases().find(|release| release.statement() == statement)?))
    }

    /// [`Trust::upholds`], for a release's head.
    pub fn upholds(&self, head: &Head<'_>, lead: ReleaseLead<'_>) -> bool {
        self.trust.upholds_signer(head.version.epoch(), head.signer, lead.class)
    }

    /// The issuer's heartbeat and those of the delegates, which travel with it.
    pub fn heartbeats(&self) -> impl Iterator<Item = &Statement> {
        self.heartbeat.iter().map(Heartbeat::statement).chain(self.delegates.statements())
    }

    pub fn heartbeat_counter(&self) -> Version {
        self.heartbeat.as_ref().map_or(Version::NONE, |heartbeat| heartbeat.counter)
    }

    /// The issuer's time by the newest heartbeat alone, so that one wrong date ages nothing else. A release may be dated
    /// later. Until there is a heartbeat, it is the median of the dates that are known.
    pub fn signed_time(&self) -> Timestamp {
        if let Some(heartbeat) = &self.heartbeat {
            return heartbeat.time;
        }
        let mut dates: Vec<_> = self.issue_dates().collect();
        let middle = dates.len() / 2;
        *dates.select_nth_unstable(middle).1
    }

    fn issue_dates(&self) -> impl Iterator<Item = Timestamp> {
        let releases = self.classes.values().filter_map(|class| Some(class.newest.as_ref()?.issued));
        releases.chain([self.trust.root().issued])
    }

    /// Gives the clock the dates of the newest statements.
    pub fn tell_dates(&self, clock: &mut Clock, now: Uptime) {
        let heartbeat = self.heartbeat.as_ref().map(|heartbeat| heartbeat.time);
        self.issue_dates().chain(heartbeat).for_each(|date| clock.hear_date(now, date));
    }

    /// Gives the clock the time of a heartbeat that has just come. Returns whether the clock is worth saving.
    pub fn tell_time(&mut self, clock: &mut Clock, now: Uptime) -> bool {
        let before = *clock;
        self.tell_dates(clock, now);
        self.date_heartbeats(now);
        if self.heartbeat.as_ref().is_some_and(|heartbeat| clock.hear(now, heartbeat.time)) {
            self.fresh_heartbeat = self.heartbeat.clone();
        }
        clock.differs_from(&before) || (clock.has_moved_earliest(&before, now) && super::witnesses::has_schedule(self))
    }

    /// Notes that the heartbeats which still count had been heard by `now`.
    pub fn date_heartbeats(&mut self, now: Uptime) {
        let confirmed = self.classes.values().filter_map(|class| Some(class.confirmed?.1));
        let times: Vec<_> = confirmed.chain(self.heartbeat.as_ref().map(|heartbeat| heartbeat.time)).collect();
        self.heartbeat_dates.retain(|time| times.contains(&time));
        times.into_iter().for_each(|time| self.heartbeat_dates.hear(time, now));
    }

    /// Works out what fresh statements vouch for. Call it after any change to them or to the clock.
    pub fn vouch(&mut self, clock: &Clock) {
        self.fresh_heartbeat.take_if(|heartbeat| !clock.is_after_start(heartbeat.time));
        let still_fresh = self.first_fresh.filter(|date| clock.is_after_start(*date));
        let believed = self.heartbeat.as_ref().filter(|heartbeat| self.believed.contains(heartbeat.statement()));
        let fresh_heartbeat = self.fresh_heartbeat.as_ref().or(believed);
        self.first_fresh = still_fresh.or(fresh_heartbeat.map(|heartbeat| heartbeat.time));
        // A nonce shows when a heartbeat was signed, and not that its date is right.
        let fresh_heartbeat = fresh_heartbeat.or(self.nonces.fresh.as_ref());
        for (id, class) in &mut self.classes {
            let others = class.in_between.others().filter(|release| class.takes && class.is_eligible(release));
            let fresh: Vec<_> =
                class.targets().chain(others).filter(|it| class.dates.is_fresh(it.issued, clock)).collect();
            self.first_fresh = self.first_fresh.or(fresh.first().map(|release| release.issued));
            // A release that is known to be superseded, or came before its date, may have a fast clock's date.
            let since_recovery = class.newest.iter().filter(|release| {
                self.recovered_at.is_some_and(|date| release.issued >= date)
                    && release.version >= class.announced()
                    && class.dates.issued_ms(release.issued, clock).is_some()
            });
            // The issuer's heartbeat leaves out the classes that have ended, and all that a delegate publishes. A
            // delegate's heartbeat counts only beside a fresh one of the issuer's, since the issuer may have published
            // the class too.
            let retirement = class.targets().next().filter(|release| release.retires).map(|release| release.version);
            let unlisted =
                |bound| self.delegates.version_of(&class.name, retirement, bound, &self.trust, clock, &self.believed);
            let listed = fresh_heartbeat
                .and_then(|heartbeat| heartbeat.version_of(*id).or_else(|| unlisted(heartbeat.least_of(&class.name))));
            class.vouched = fresh
                .into_iter()
                .chain(since_recovery)
                .map(|release| release.general_body().version)
                .chain(listed)
                .min();
        }
        self.note_awaited(clock);
    }

    /// What [`Floor::complete_since`] should be.
    pub fn complete_since(&self) -> Option<Timestamp> {
        self.recovered_at.or(self.first_fresh.filter(|_| !self.enrolled))
    }

    /// Works out which delegates' heartbeats the device must ask for, so that it can activate their classes without its
    /// floor.
    pub fn note_awaited(&mut self, clock: &Clock) {
        let is_waiting = |class: &&Class| class.targets().next().is_some_and(|best| !self.vouches_for(class, best));
        let waiting = self.classes.values().filter(is_waiting).map(|class| &class.name);
        self.awaited = self.delegates.awaited(waiting, &self.trust, clock);
    }

    /// Whether a class may be waiting for a fresh heartbeat before its first activation.
    pub fn awaits_vouching(&self) -> bool {
        !self.enrolled && self.classes.values().any(|class| !class.has_sure_floor() && class.targets().next().is_some())
    }

    /// Whether it waits, and no heartbeat of the issuer's has been fresh yet.
    pub fn lacks_fresh_heartbeat(&self) -> bool {
        self.fresh_heartbeat.is_none() && self.nonces.fresh.is_none() && self.awaits_vouching()
    }

    /// Whether `release` is sure not to be older than anything that the device ever had. That needs the floor, or a
    /// statement signed after the node started.
    pub fn vouches_for(&self, class: &Class, release: &Release) -> bool {
        self.enrolled || class.has_sure_floor() || class.vouched.is_some_and(|vouched| vouched <= release.version)
    }
}

fn class_in<'a>(classes: &'a mut BTreeMap<ClassId, Class>, name: &ClassName, config: &Config) -> &'a mut Class {
    classes.entry(name.id()).or_insert_with(|| Class::new(name.clone(), config))
}

fn is_delegates(trust: &Trust, release: &Release) -> bool {
    trust.signer_of(release).is_some_and(|key| key.is_delegated())
}
