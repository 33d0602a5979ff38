//! Everything that a node knows apart from its links, and its housekeeping.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use fastrand::Rng;

use super::assemblies::Assemblies;
use super::catalog::Catalog;
use super::clock::Clock;
use super::gate::Gate;
use super::gather::Gather;
use super::holding::{Holding, Stock};
use super::job::{Queue, Task};
use super::link::{Effects, LinkId, View};
use super::mints::Mints;
use super::notes::Notes;
use super::plan::Wanted;
use super::setbacks::Setbacks;
use super::{Config, Counters, Event};
use crate::parcel::Candidate;
use crate::payload::PayloadId;
use crate::statement::{Kind, Statement};
use crate::storage::{Key, Recovered};
use crate::{Now, Uptime};

const SCRUB_US: u64 = 1800 * 1_000_000;
/// Heartbeats are saved no more often than this, to spare flash.
const NOTES_US: u64 = 600 * 1_000_000;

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
    pub mints: Mints,
    pub offered: Vec<Candidate>,
    pub files: Files,
    pub plan_is_stale: bool,
    pub has_new_heartbeat: bool,
    /// What the links have not been told yet.
    pub news: Option<News>,
    pub jobs: Queue,
    pub setbacks: Setbacks,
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
    /// When what has been written to the cache is made durable.
    pub sync_at: Option<Uptime>,
    /// When a bar or a rejection in [`Setbacks`] runs out.
    pub setback_ends_at: Option<Uptime>,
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
    /// The link that brought the statements, if one did.
    pub link: Option<LinkId>,
}

impl News {
    pub fn changes_inventory(&self) -> bool {
        self.statements.iter().any(|statement| statement.head().kind != Kind::Heartbeat)
    }
}

impl State {
    pub fn restore(config: Config, recovered: Recovered, seed: u64, now: Now) -> Self {
        let Recovered { trust, floor, active, releases, payloads, journals, notes, boot } = recovered;
        let notes = notes.and_then(|bytes| Notes::from_bytes(&bytes)).unwrap_or_default();
        let files = Files {
            releases: releases.iter().map(|release| Key::Release(release.class.clone(), release.version)).collect(),
            saved_epoch: trust.epoch(),
            ..Files::default()
        };
        let mut catalog = Catalog::restore(&config, trust, floor, active, releases, now.uptime);
        let clock = Clock::new(notes.clock, boot, now);
        let is_first_run = notes.clock.is_none_or(|saved| saved.boot != boot.id) && clock.is_lost_at_boot();
        notes.remind(&mut catalog, &clock);
        let scrub_at = now.uptime + SCRUB_US;
        let jobs = Queue::new(config.job_memory_bytes());
        let mut state = Self {
            config,
            catalog,
            clock,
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
            jobs,
            setbacks: Setbacks::default(),
            events: VecDeque::new(),
            counters: Counters::default(),
            rng: Rng::with_seed(seed),
            alarm: scrub_at,
            retry_at: None,
            turn_ends_at: None,
            scrub_at,
        };
        state.restore_holdings(now.uptime, payloads, journals);
        if is_first_run {
            state.save_notes(now.uptime);
        }
        state.replan(now);
        state
    }

    pub fn queue(&mut self, task: Task) {
        self.jobs.push(task);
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
                // The next boot is judged against the last time that was saved.
                clock_changed |= self.clock.is_lost_at_boot();
            }
            self.alarm = self.scrub_at;
            self.check_waiting_heads(now.uptime);
            self.tend_store(now.uptime, false);
            if self.retry_at.take_if(|at| *at <= now.uptime).is_some() {
                self.retry(now.uptime);
            }
            self.set_alarm(self.retry_at);
            self.plan_is_stale |= self.turn_ends_at.take_if(|at| *at <= now.uptime).is_some();
            self.set_alarm(self.turn_ends_at);
        }
        let has_new_heartbeat = std::mem::take(&mut self.has_new_heartbeat);
        if has_new_heartbeat {
            clock_changed |= self.catalog.tell_time(&mut self.clock, now.uptime);
        }
        if clock_changed || (has_new_heartbeat && self.files.notes_due_at <= now.uptime) {
            self.save_notes(now.uptime);
        }
        // Either may be what a device without its floor was waiting for.
        if (clock_changed || has_new_heartbeat) && !self.catalog.enrolled {
            self.catalog.vouch(&self.clock);
            self.plan_is_stale = true;
        }
    }

    pub fn flush(&mut self, now: Now) {
        self.clock.observe(now);
        self.tend_store(now.uptime, true);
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
        for id in self.setbacks.unreadable().collect::<Vec<_>>() {
            if let Some(Holding { spec, stock: Stock::Unindexed(_), .. }) = self.holdings.get(&id) {
                self.queue(Task::Index(*spec));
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

    pub fn save_notes(&mut self, now: Uptime) {
        let notes = Notes::of(&self.catalog, &self.clock, now);
        self.files.notes_due_at = now + NOTES_US;
        self.queue(Task::Write(Key::Notes, notes.to_bytes()));
    }
}
