//! Everything that a node knows apart from its links, and its housekeeping.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use bytes::Bytes;
use fastrand::Rng;
use serde::{Deserialize, Serialize};

use super::assemblies::Assemblies;
use super::catalog::Catalog;
use super::clock::{Clock, SavedClock};
use super::gate::Gate;
use super::gather::Gather;
use super::holding::Holding;
use super::job::{Job, Task};
use super::link::{Effects, View};
use super::mints::Mints;
use super::plan::Wanted;
use super::{Config, Counters, Event};
use crate::parcel::ParcelPayload;
use crate::payload::PayloadId;
use crate::statement::Statement;
use crate::storage::{Key, Recovered};
use crate::{ClassId, Now, Timestamp, Uptime, Version, encoding, sha256};

const SCRUB_US: u64 = 1800 * 1_000_000;
/// Heartbeats are saved no more often than this, to spare flash.
const NOTES_US: u64 = 600 * 1_000_000;
const NOTES_FORMAT: u8 = 1;

pub struct State {
    pub config: Config,
    pub catalog: Catalog,
    pub clock: Clock,
    pub gate: Gate,
    pub assemblies: Assemblies,
    pub holdings: BTreeMap<PayloadId, Holding>,
    /// The tags of the holdings that were partial at the last plan. Most symbols heard are of none of them.
    pub partial_tags: Vec<[u8; 2]>,
    /// The payloads to ask for, best first.
    pub wanted: Vec<Wanted>,
    /// Payloads from a parcel, for the next plan to take what it needs from.
    pub offered: Vec<ParcelPayload>,
    pub mints: Mints,
    pub files: Files,
    pub plan_is_stale: bool,
    pub has_new_heartbeat: bool,
    /// What the links have not been told yet.
    pub news: Option<News>,
    pub jobs: VecDeque<Job>,
    pub unfinished_jobs: usize,
    pub events: VecDeque<Event>,
    pub counters: Counters,
    pub rng: Rng,
    pub alarm: Uptime,
    /// When work that the store refused is tried again.
    pub retry_at: Option<Uptime>,
    pub turn_ends_at: Option<Uptime>,
    scrub_at: Uptime,
}

/// What is known about the store.
#[derive(Default)]
pub struct Files {
    pub releases: BTreeSet<Key>,
    pub failed_removals: BTreeSet<Key>,
    /// No release of a later epoch is activated, since a restart could not verify it.
    pub saved_epoch: u32,
    pub trust_failed: bool,
    pub notes_failed: bool,
    notes_due_at: Uptime,
    /// The failure that has been reported, until a change succeeds again.
    pub trouble: Option<String>,
    /// The most that the current plan can have on disk.
    pub planned_bytes: u64,
}

#[derive(Default)]
pub struct News {
    pub statements: Vec<Statement>,
    /// Whether the wants or the payloads on offer changed.
    pub has_new_plan: bool,
}

#[derive(Default, Serialize, Deserialize)]
struct Notes {
    clock: SavedClock,
    heartbeat: Option<Statement>,
    confirmed: Vec<(ClassId, (Version, Timestamp))>,
}

impl Notes {
    fn to_bytes(&self) -> Bytes {
        let mut body = encoding::encode(&(NOTES_FORMAT, self));
        if self.clock.doubt_ms > 0 {
            encoding::append(&mut body, &self.clock.doubt_ms);
        }
        [&sha256(&body)[..8], &body].concat().into()
    }

    fn from_bytes(bytes: &[u8]) -> Option<Self> {
        let (sum, body) = bytes.split_at_checked(8)?;
        let mut rest = body;
        let (format, mut notes): (u8, Self) = encoding::take(&mut rest)?;
        if !rest.is_empty() {
            notes.clock.doubt_ms = encoding::decode(rest)?;
        }
        (format == NOTES_FORMAT && sha256(body).starts_with(sum) && notes.clock.is_sane()).then_some(notes)
    }
}

impl State {
    pub fn restore(config: Config, recovered: Recovered, seed: u64, now: Now) -> Self {
        let Recovered { trust, floor, active, releases, payloads, journals, notes } = recovered;
        let notes = notes.and_then(|bytes| Notes::from_bytes(&bytes)).unwrap_or_default();
        let files = Files {
            releases: releases.iter().map(|release| Key::Release(release.class.clone(), release.version)).collect(),
            saved_epoch: trust.epoch(),
            ..Files::default()
        };
        let mut catalog = Catalog::restore(&config, trust, floor, active, releases, now.uptime);
        for (id, confirmed) in notes.confirmed {
            catalog.classes.entry(id).and_modify(|class| class.confirmed = Some(confirmed));
        }
        let heartbeat = notes.heartbeat.and_then(|statement| catalog.trust.verify_heartbeat(&statement).ok());
        catalog.heartbeat = heartbeat.filter(|heartbeat| heartbeat.counter.epoch() == catalog.trust.epoch());
        catalog.refresh();
        let scrub_at = now.uptime + SCRUB_US;
        let mut state = Self {
            config,
            catalog,
            clock: Clock::new(notes.clock, now),
            gate: Gate::default(),
            assemblies: Assemblies::default(),
            holdings: BTreeMap::new(),
            partial_tags: Vec::new(),
            wanted: Vec::new(),
            offered: Vec::new(),
            mints: Mints::default(),
            files,
            plan_is_stale: true,
            has_new_heartbeat: false,
            news: None,
            jobs: VecDeque::new(),
            unfinished_jobs: 0,
            events: VecDeque::new(),
            counters: Counters::default(),
            rng: Rng::with_seed(seed),
            alarm: scrub_at,
            retry_at: None,
            turn_ends_at: None,
            scrub_at,
        };
        state.restore_holdings(now.uptime, payloads, journals);
        state.replan(now);
        state
    }

    pub fn queue(&mut self, task: Task) {
        self.unfinished_jobs += 1;
        self.jobs.push_back(Job(task));
    }

    pub fn for_links(&mut self) -> (View<'_>, Effects<'_>) {
        let view = View { catalog: &self.catalog, holdings: &self.holdings, wanted: &self.wanted };
        (view, Effects { mints: &mut self.mints, counters: &mut self.counters })
    }

    pub fn set_alarm(&mut self, at: Option<Uptime>) {
        self.alarm = at.map_or(self.alarm, |at| at.min(self.alarm));
    }

    pub fn gather(&self, id: PayloadId) -> Option<&Gather> {
        self.holdings.get(&id)?.gather()
    }

    pub fn gather_mut(&mut self, id: PayloadId) -> Option<&mut Gather> {
        self.holdings.get_mut(&id)?.gather_mut()
    }

    pub fn is_whole(&self, id: PayloadId) -> bool {
        self.holdings.get(&id).is_some_and(|holding| holding.gather().is_none())
    }

    pub fn wake(&mut self, now: Now) {
        let mut clock_changed = self.clock.observe(now);
        if self.alarm <= now.uptime {
            if self.scrub_at <= now.uptime {
                self.scrub(now.uptime);
            }
            self.alarm = self.scrub_at;
            self.check_waiting_heads(now.uptime);
            self.flush_journals(now.uptime, false);
            if self.retry_at.take_if(|at| *at <= now.uptime).is_some() {
                self.retry(now.uptime);
            }
            self.set_alarm(self.retry_at);
            self.plan_is_stale |= self.turn_ends_at.take_if(|at| *at <= now.uptime).is_some();
            self.set_alarm(self.turn_ends_at);
        }
        let has_new_heartbeat = std::mem::take(&mut self.has_new_heartbeat);
        if has_new_heartbeat && let Some(heartbeat) = &self.catalog.heartbeat {
            clock_changed |= self.clock.hear(now, heartbeat.time);
        }
        if clock_changed || (has_new_heartbeat && self.files.notes_due_at <= now.uptime) {
            self.save_notes(now.uptime);
        }
        // Either may be what a device without its floor was waiting for.
        self.plan_is_stale |= (clock_changed || has_new_heartbeat) && !self.catalog.enrolled;
    }

    pub fn flush(&mut self, now: Now) {
        self.clock.observe(now);
        self.flush_journals(now.uptime, true);
        self.save_notes(now.uptime);
    }

    pub fn scrub(&mut self, now: Uptime) {
        let active = self.catalog.classes.values().filter_map(|class| class.active.clone()).map(Task::CheckActive);
        let whole = self.holdings.values().filter(|holding| holding.gather().is_none());
        for task in active.chain(whole.map(|holding| Task::CheckPayload(holding.spec))).collect::<Vec<_>>() {
            self.queue(task);
        }
        self.scrub_at = now + SCRUB_US;
    }

    fn retry(&mut self, now: Uptime) {
        self.mints.retry(&self.holdings);
        for key in std::mem::take(&mut self.files.failed_removals) {
            let is_in_use = match &key {
                Key::Payload(id) | Key::Crown(id) | Key::Journal(id) => self.holdings.contains_key(id),
                _ => self.files.releases.contains(&key),
            };
            if !is_in_use {
                self.queue(Task::Remove(key));
            }
        }
        if std::mem::take(&mut self.files.trust_failed) {
            self.queue(Task::SaveTrust(self.catalog.trust.clone()));
        }
        if std::mem::take(&mut self.files.notes_failed) {
            self.save_notes(now);
        }
        self.plan_is_stale = true;
    }

    fn save_notes(&mut self, now: Uptime) {
        let notes = Notes {
            clock: self.clock.saved(now),
            heartbeat: self.catalog.heartbeat.as_ref().map(|heartbeat| heartbeat.statement().clone()),
            confirmed: self.catalog.classes.iter().filter_map(|(id, class)| Some((*id, class.confirmed?))).collect(),
        };
        self.files.notes_due_at = now + NOTES_US;
        self.queue(Task::Write(Key::Notes, notes.to_bytes()));
    }
}
