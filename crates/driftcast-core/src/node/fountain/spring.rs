//! The edition that a node's own beam sends, or that it passes on to one. The issuer's node drafts it, and
//! any other mints the one that it has solved.

use std::collections::BTreeMap;
use std::sync::Arc;

use super::Collector;
use crate::node::Event;
use crate::node::agenda::Agenda;
use crate::node::catalog::{Catalog, Class};
use crate::node::job::Task;
use crate::node::job::fountain::{Draft, HALF_LACKED_MS, Listed, Work};
use crate::node::link::{FountainShape, LONGEST_GAP_US, OnAir, SUBSCRIPTION_US};
use crate::node::partial::Stage;
use crate::node::payloads::Payloads;
use crate::node::timers::Timer;
use crate::payload::fountain::{Edition, Minted};
use crate::statement::Release;
use crate::wire::fountain::Subscription;
use crate::{Timestamp, Uptime, Version, hash};

/// This many new releases do not wait for [`LONGEST_GAP_US`], since they would crowd the beam by themselves.
const MANY_RELEASES: usize = 9;
/// Releases that are published together go into one edition.
const SETTLING_US: u64 = 1_000_000;
/// Until an edition has a revocation, its own track has most of the beam. In this time that serves whoever is listening.
const HEAD_START_US: u64 = 8_000_000;
/// For this long an urgent version is among the urgent entries.
const URGENT_MS: i64 = 3_600_000;

#[derive(Default)]
pub struct Spring {
    /// By symbol size, what the slowest of the node's beams has room for.
    own_shapes: BTreeMap<u16, FountainShape>,
    /// The same for the peers that have subscribed, and until when they have.
    subscribed: Option<(FountainShape, Uptime)>,
    /// What the node asks of its own peers.
    pub subscription: Option<Subscription>,
    pub on_air: Option<OnAir>,
    /// The newest edition, while it has no description.
    unsigned: Option<Arc<Minted>>,
    is_minting: bool,
    /// What the last draft was made of, and when.
    listed: Vec<Listed>,
    drafted_at: Option<Uptime>,
    /// Since when that has been out of date.
    stale_since: Option<Uptime>,
    /// Since when it has lacked a revocation.
    revoked_at: Option<Uptime>,
    /// The version of the last edition that a job was started for.
    version: Version,
    /// The series that its next edition begins, unless that can go on from the one on the air.
    new_series: u32,
}

impl Spring {
    /// `seed` must differ between machines and between starts, so that no two of them write different tables in one series.
    pub fn new(seed: u64) -> Self {
        Self { new_series: u32::from_le_bytes(hash::cut(&[&seed.to_le_bytes()])), ..Self::default() }
    }

    /// A beam still counts once it is down, so that the fountain is ready when a satellite's next pass begins.
    pub fn note_beam(&mut self, shape: FountainShape) {
        let slowest = self.own_shapes.entry(shape.symbol_size).or_insert(shape);
        *slowest = shape.min(*slowest);
    }

    /// The node's own beams come first, since anybody may subscribe. But one that is too fast to want a fountain has no say.
    fn shape(&self, now: Uptime, catalog: &Catalog) -> Option<FountainShape> {
        let own = self.own_shapes.values().copied();
        let crowded = own.clone().filter(|shape| catalog.classes.len() >= shape.least_classes);
        crowded.reduce(FountainShape::shared_with).or(self.subscribed(now)).or(own.min())
    }

    fn subscribed(&self, now: Uptime) -> Option<FountainShape> {
        self.subscribed.filter(|(_, until)| now < *until).map(|(shape, _)| shape)
    }

    /// Returns whether that changes the node's editions.
    pub fn note_subscriber(&mut self, now: Uptime, symbol_size: u16, catalog: &Catalog) -> bool {
        let (before, held) = (self.shape(now, catalog), self.subscribed(now));
        // Only the smallest size renews itself, or honest subscribers would keep a false one alive.
        let least = FountainShape::subscribed(symbol_size).filter(|shape| held.is_none_or(|held| *shape <= held));
        self.subscribed = least.map(|shape| (shape, now + SUBSCRIPTION_US)).or(self.subscribed);
        let has_changed = self.shape(now, catalog) != before;
        if has_changed {
            self.listed.clear();
        }
        has_changed
    }

    pub fn unsigned(&self) -> Option<Edition> {
        self.unsigned.as_ref().map(|minted| minted.edition)
    }

    pub fn end_mint(&mut self, minted: Option<Minted>, catalog: &Catalog, agenda: &mut Agenda) {
        (self.is_minting, self.unsigned) = (false, minted.map(Arc::new));
        agenda.events.extend((self.unsigned.is_some() && catalog.is_issuers).then_some(Event::EditionMinted));
    }

    /// Puts an edition on the air once it is signed, and starts on the next if that is due.
    pub fn tend(
        &mut self,
        now: Uptime,
        heard: &Collector,
        catalog: &Catalog,
        payloads: &Payloads,
        agenda: &mut Agenda,
    ) {
        let shape = self.shape(now, catalog);
        let wanted = shape.filter(|shape| !catalog.is_issuers && catalog.classes.len() >= shape.least_classes);
        if wanted.is_some() && self.subscription.is_none() {
            agenda.announce_plan();
        }
        let held = || heard.last_table().filter(|it| catalog.descriptions.iter().any(|signed| **signed == *it));
        self.subscription = wanted.map(|FountainShape { symbol_size, .. }| Subscription {
            held: held().map_or(Version::NONE, |edition| edition.version),
            symbol_size,
        });
        let Some(shape) = shape else { return };
        if self.version.epoch() < catalog.trust.epoch() {
            (self.on_air, self.unsigned, self.listed, self.drafted_at) = Default::default();
        }
        let description = catalog.descriptions.iter().find(|it| Some(***it) == self.unsigned()).cloned();
        if let Some((description, minted)) = description.zip(self.unsigned.clone()) {
            (self.on_air, self.unsigned) = (Some(OnAir { description, minted }), None);
            agenda.announce_plan();
        }
        if self.is_minting || catalog.classes.len() < shape.least_classes {
            return;
        }
        let work = match heard.done().filter(|(edition, _)| edition.version > self.version) {
            // A thief of the heartbeat key must not reach the issuer's beam.
            _ if catalog.is_issuers => self.draft(now, shape, catalog, payloads, agenda).map(Work::Draft),
            Some((edition, table)) => {
                self.version = edition.version;
                Some(Work::Mint(edition, table.clone(), super::stock(catalog, payloads), heard.solved.clone()))
            }
            None => None,
        };
        self.is_minting = work.is_some();
        work.into_iter().for_each(|work| agenda.queue(Task::Fountain(work.into())));
    }

    fn draft(
        &mut self,
        now: Uptime,
        shape: FountainShape,
        catalog: &Catalog,
        payloads: &Payloads,
        agenda: &mut Agenda,
    ) -> Option<Draft> {
        let listed = listed(catalog, payloads);
        let news: Vec<_> = listed.iter().filter(|it| !self.listed.contains(it)).collect();
        let is_being_stored = |release: &Release| {
            release
                .payloads()
                .take(1)
                .any(|spec| payloads.partial(spec.id).is_some_and(|it| it.stage == Stage::Finishing))
        };
        if news.is_empty()
            || listed.len() < shape.least_classes
            || catalog.classes.values().flat_map(|class| &class.newest).any(is_being_stored)
        {
            return None;
        }
        let is_new = |urgent: Version| self.listed.iter().all(|old| old.release.urgent != urgent);
        let has_revocation = news.iter().any(|it| it.urgent_at.is_some() && is_new(it.release.urgent));
        let stale_since = *self.stale_since.get_or_insert(now);
        let due_at = match self.drafted_at.filter(|_| news.len() < MANY_RELEASES) {
            Some(_) if has_revocation => *self.revoked_at.get_or_insert(now) + HEAD_START_US,
            Some(at) => (stale_since + SETTLING_US).max(at + LONGEST_GAP_US),
            None => stale_since + SETTLING_US,
        };
        if now < due_at {
            agenda.timers.set_by(Timer::Fountain, due_at);
            return None;
        }
        // The issuer's own counters outlast a restart, after which a listener would refuse a version below all that it holds.
        let own = catalog.classes.values().filter(|class| class.is_newest_imported).map(Class::newest_version);
        let least = [catalog.heartbeat_counter(), Version::new(catalog.trust.epoch(), 0)];
        self.version = own.chain(least).fold(Version(self.version.0 + 1), Version::max);
        (self.listed, self.drafted_at, self.stale_since, self.revoked_at) = (listed.clone(), Some(now), None, None);
        let FountainShape { symbol_size, room_bytes, .. } = shape;
        self.new_series = self.new_series.wrapping_add(1);
        // An edition that waits for its signature may yet go on the air, so the series goes on from that.
        let before = self.unsigned.as_ref().or(self.on_air.as_ref().map(|it| &it.minted));
        let before = before.filter(|it| it.edition.symbol_size == symbol_size);
        let series = before.map_or(self.new_series.to_le_bytes(), |it| it.edition.series);
        let (previous, time) = (before.map(|it| it.table.clone()).unwrap_or_default(), catalog.signed_time());
        let is_old = |version: Version| Timestamp(version.counter()).unix_ms() + HALF_LACKED_MS < time.unix_ms();
        let settled = catalog.descriptions.iter().filter(|it| it.series == series && is_old(it.version));
        let settled_bytes = settled.map(|it| it.table_len.into()).max().unwrap_or(0);
        let (version, most_ending_bytes) = (self.version, shape.most_ending_bytes());
        Some(Draft {
            version,
            symbol_size,
            room_bytes,
            most_ending_bytes,
            time,
            listed,
            previous,
            series,
            settled_bytes,
        })
    }
}

/// The newest releases that the beam may send, and of which the node has the ending. Small devices read no fountain.
fn listed(catalog: &Catalog, payloads: &Payloads) -> Vec<Listed> {
    let newest = catalog.classes.values().filter(|class| catalog.may_beam(class)).flat_map(|class| &class.newest);
    let newest = newest.filter(|it| !it.is_small);
    let held = newest.filter(|it| it.len == 0 || it.payloads().take(1).all(|spec| payloads.is_whole(spec.id)));
    let since_ms = catalog.signed_time().unix_ms() - URGENT_MS;
    let urgent_at = |release: &Release| release.urgent_at().filter(|at| at.unix_ms() > since_ms);
    held.map(|release| Listed { release: release.clone(), urgent_at: urgent_at(release) }).collect()
}
