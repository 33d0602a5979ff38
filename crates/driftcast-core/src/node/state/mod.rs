//! Everything that a node knows apart from its links. It owns the parts, and hands each only what it needs.

mod activate;
mod draw;
mod endings;
mod finish;
mod fountain;
mod in_between;
mod replan;
mod rollouts;
mod secrets;
mod sheltered;
mod take_back;
mod upkeep;
mod work;

use std::collections::BTreeMap;

use fastrand::Rng;

use self::sheltered::Sheltered;
use self::upkeep::Upkeep;
use super::admission::{self, Admission, ImportReport};
use super::agenda::Agenda;
use super::catalog::{Catalog, Class};
use super::clock::{Clock, SavedClock};
use super::commons::Commons;
use super::coverage::Ledger;
use super::dues::Dues;
use super::files::Files;
use super::fountain::{Collector, Spring};
use super::holding::{Holding, PayloadState};
use super::job::{OffDisk, Task, VainWrites};
use super::link::{Effects, View};
use super::mints::Mints;
use super::notes::Notes;
use super::payloads::Payloads;
use super::plan::{Setbacks, Wanted};
use super::timers::Timer;
use super::{Profile, heard_file, status, witnesses};
use crate::parcel::{Candidate, OpenParcel};
use crate::secret::Secrets;
use crate::statement::Statement;
use crate::storage::{Cached, Recovered};
use crate::{Now, Uptime};

/// The stored bundles, payloads and releases are checked for damage this often.
const SCRUB_US: u64 = 1800 * 1_000_000;

pub struct State {
    pub config: Profile,
    pub is_on_battery: bool,
    /// Whether it has had a link that only receives.
    is_listener: bool,
    clock: Clock,
    admission: Admission,
    pub catalog: Catalog,
    pub payloads: Payloads,
    pub mints: Mints,
    dues: Dues,
    collector: Collector,
    pub spring: Spring,
    files: Files,
    fresh_draw: Option<draw::FreshDraw>,
    secrets: Secrets,
    setbacks: Setbacks,
    vain_writes: VainWrites,
    upkeep: Upkeep,
    /// The payloads of imported parcels that have had no room yet. They wait while other work may free some.
    offered: Vec<Candidate>,
    sheltered: Sheltered,
    off_disk: OffDisk,
    /// The payloads that the last plan asks for, best first.
    wanted: Vec<Wanted>,
    /// The most that the last plan can have on disk.
    planned_bytes: u64,
    /// The bytes that each of the driver's parts has asked for, and those that the last plan has left it.
    pub asked_room: BTreeMap<String, u64>,
    pub lent_room: BTreeMap<String, u64>,
    pub agenda: Agenda,
    /// `None` unless the node counts who has each release.
    pub ledger: Option<Box<Ledger>>,
    pub rng: Rng,
}

impl State {
    pub fn restore(mut config: Profile, recovered: Recovered, seed: u64, now: Now) -> Self {
        let Recovered {
            trust,
            floor,
            active,
            unread,
            releases,
            payloads,
            journals,
            has_more,
            notes,
            heard,
            fountain,
            secrets,
            spare_clock,
            given_up,
            boot,
            fatal,
        } = recovered;
        config.classes = secrets::with_key_class(config.classes.take(), &secrets);
        let has_run = notes.is_some() || !releases.is_empty() || !floor.versions.is_empty();
        let [notes, spare] =
            [notes, spare_clock].map(|it| it.and_then(|bytes| Notes::from_bytes(&bytes)).unwrap_or_default());
        let spare_of_this_boot =
            spare.clock.filter(|saved| saved.boot == boot.id).map(|saved| Clock::new(Some(saved), boot, now));
        let heard = heard.unwrap_or_default();
        let mut files = Files::restore(&releases, trust.epoch(), spare_of_this_boot, heard.clone());
        files.saved_lead_ms = boot.hardware_lead_ms;
        let mut catalog = Catalog::restore(&config, trust, floor, active, releases, now.uptime);
        let mut clock = match spare.clock.into_iter().chain(notes.clock).reduce(SavedClock::later) {
            None if has_run => Clock::forgotten(boot, now),
            saved => Clock::new(saved, boot, now),
        };
        let is_first_run =
            [notes.clock, spare.clock].iter().any(|saved| saved.is_none_or(|saved| saved.boot != boot.id))
                && clock.is_lost_at_boot();
        let earliest = notes.earliest();
        heard_file::remind(&heard, &mut catalog);
        files.given_up = given_up.unwrap_or_default();
        heard_file::remind(&files.given_up, &mut catalog);
        notes.remind(&mut catalog, &clock, now.uptime);
        witnesses::resume(earliest, &catalog, &mut clock, now);
        catalog.tell_dates(&mut clock, now.uptime);
        files.complete_since = catalog.complete_since();
        if files.complete_since.is_some() {
            catalog.vouch(&clock);
        }
        catalog.note_awaited(&clock);
        let mut agenda = Agenda::new(config.memory_bytes);
        agenda.timers.set(Timer::Scrub, now.uptime + SCRUB_US);
        let cached = Cached { payloads, journals, has_more, ..Cached::default() };
        let (admission, payloads, vain_writes, upkeep, offered, wanted, planned_bytes) = Default::default();
        let (setbacks, rng) = (Setbacks::new(fatal), Rng::with_seed(seed));
        let mints = Mints::new(Commons::new(config.memory_bytes, seed));
        let mut state = Self {
            collector: Collector::restore(fountain, catalog.trust.epoch()),
            spring: Spring::new(seed),
            config,
            is_on_battery: false,
            is_listener: false,
            clock,
            admission,
            catalog,
            payloads,
            mints,
            dues: Dues::default(),
            files,
            fresh_draw: None,
            secrets,
            setbacks,
            vain_writes,
            upkeep,
            offered,
            sheltered: Sheltered::default(),
            off_disk: OffDisk::default(),
            wanted,
            planned_bytes,
            asked_room: BTreeMap::new(),
            lent_room: BTreeMap::new(),
            agenda,
            ledger: None,
            rng,
        };
        state.take_payloads(now.uptime, cached);
        if is_first_run {
            state.save_notes(now.uptime);
        }
        state.begin_upkeep(now.uptime, &unread);
        // Nothing records which release was the fallback, so it is chosen afresh from the history.
        state.catalog.classes.values_mut().for_each(|class| drop(class.in_between.extract(|_| true)));
        state.replan(now);
        state.keep_up();
        state
    }

    pub fn for_links(&mut self) -> (View<'_>, Effects<'_>) {
        let fountain = self.spring.on_air.as_ref();
        let view = View {
            catalog: &self.catalog,
            holdings: &self.payloads.holdings,
            wanted: &self.wanted,
            setbacks: &self.setbacks,
            fountain,
            subscription: self.spring.subscription,
        };
        let (counters, ledger) = (&mut self.agenda.counters, self.ledger.as_deref_mut());
        (view, Effects { mints: &mut self.mints, dues: &mut self.dues, counters, ledger })
    }

    /// Runs one step of admission, with what it may see of the node.
    #[inline]
    pub fn admit<T>(&mut self, step: impl FnOnce(&mut Admission, &mut admission::Context<'_>) -> T) -> T {
        let Self { admission, config, clock, payloads, catalog, files, agenda, rng, .. } = self;
        step(admission, &mut admission::Context { config, clock, payloads, catalog, files, agenda, rng })
    }

    pub fn for_status(&self) -> status::Sources<'_> {
        let Self { config, clock, catalog, payloads, files, setbacks, planned_bytes, .. } = self;
        status::Sources { config, clock: *clock, catalog, payloads, files, setbacks, planned_bytes: *planned_bytes }
    }

    /// Queues the mints that links have ordered.
    pub fn queue_mints(&mut self) {
        self.mints.take_orders().into_iter().for_each(|task| self.agenda.queue(task));
    }

    pub fn believe_newest(&mut self, statements: Vec<Statement>) {
        self.catalog.believed = statements;
        self.catalog.vouch(&self.clock);
    }

    pub fn import(&mut self, now: Now, parcel: OpenParcel) -> ImportReport {
        let report = self.admit(|admission, cx| admission.import(cx, now.uptime, &parcel));
        self.offered.extend(parcel.payloads);
        self.wake(now);
        self.replan(now);
        report
    }

    pub fn wake(&mut self, now: Now) {
        self.mints.commons.trim(now.uptime);
        let mut clock_changed = self.clock.observe(now);
        if self.agenda.timers.next() <= now.uptime {
            if self.agenda.timers.take_due(Timer::Scrub, now.uptime) {
                self.scrub(now.uptime);
                // The next boot is judged against the last time that was saved.
                clock_changed |= self.clock.is_lost_at_boot();
            }
            if self.agenda.timers.take_due(Timer::Countdown, now.uptime) {
                self.files.put_off_notes(now.uptime, &mut self.agenda);
            }
            self.fire_timers(now.uptime);
        }
        self.tend_fountain(now.uptime, false);
        let has_new_heartbeat = std::mem::take(&mut self.agenda.has_new_heartbeat);
        if has_new_heartbeat {
            clock_changed |= self.catalog.tell_time(&mut self.clock, now.uptime);
        }
        if clock_changed || (has_new_heartbeat && self.files.notes_due_at <= now.uptime) {
            self.save_notes(now.uptime);
        }
        self.save_news(now.uptime);
        // Either may be what a device without its floor was waiting for.
        if (clock_changed || has_new_heartbeat) && !self.catalog.enrolled {
            self.catalog.vouch(&self.clock);
            self.agenda.plan_is_stale = true;
        }
        self.agenda.plan_is_stale |= self.judge_rollouts(now.uptime);
    }

    pub fn observe_hardware_clock(&mut self, now: Now, has_followed: bool) {
        self.wake(now);
        if self.clock.observe_hardware(has_followed) {
            self.save_notes(now.uptime);
        }
    }

    pub fn observe_hardware_lead(&mut self, now: Now, lead_ms: i64) {
        self.clock.note_hardware_lead(lead_ms);
        self.wake(now);
        if self.clock.has_lead_moved_from(self.files.saved_lead_ms) {
            self.save_notes(now.uptime);
        }
    }

    pub fn flush(&mut self, now: Now) {
        self.clock.observe(now);
        self.tend_fountain(now.uptime, true);
        self.tend_store(now.uptime, true);
        self.save_notes(now.uptime);
    }

    pub fn scrub(&mut self, now: Uptime) {
        self.tidy();
        self.check_bundles(false);
        self.keep_up();
        self.check_payloads();
        let releases = self.catalog.classes.values().flat_map(Class::stored_releases);
        self.agenda.queue(Task::CheckReleases(releases.cloned().collect()));
        self.agenda.timers.set(Timer::Scrub, now + SCRUB_US);
    }

    fn check_payloads(&mut self) {
        for holding in self.payloads.holdings.values().filter(|holding| holding.partial().is_none()) {
            self.agenda.queue(Task::CheckPayload(holding.spec));
        }
    }

    fn fire_timers(&mut self, now: Uptime) {
        // The calls below set these again, from what is still waiting.
        for timer in [Timer::Verify, Timer::Journal, Timer::Soon] {
            self.agenda.timers.set(timer, None);
        }
        self.admit(|admission, cx| admission.check_waiting_heads(cx, now));
        self.tend_store(now, false);
        if self.agenda.timers.take_due(Timer::Retry, now) {
            self.retry(now);
        }
        if self.agenda.timers.take_due(Timer::Reread, now) {
            self.agenda.queue(Task::Tidy(Vec::new()));
        }
        self.agenda.plan_is_stale |= self.agenda.timers.take_due(Timer::Turn, now);
    }

    fn retry(&mut self, now: Uptime) {
        // The work may have failed for want of a directory.
        self.agenda.queue(Task::Tidy(Vec::new()));
        self.check_bundles(true);
        self.mints.retry(&self.payloads.holdings);
        self.files.retry_removals(&self.payloads.holdings, &mut self.agenda);
        for id in self.setbacks.unreadable() {
            if let Some(Holding { spec, state: PayloadState::Unindexed(_), .. }) = self.payloads.holdings.get(&id) {
                self.agenda.queue(Task::Index(*spec));
            }
        }
        self.files.retry_saves(now, &self.catalog, &self.clock, &mut self.agenda);
        self.agenda.plan_is_stale = true;
    }

    /// Saves the notes if they lack something that the device must not forget. A revocation that is on its way goes first.
    fn save_news(&mut self, now: Uptime) {
        // A heartbeat is saved with the time at which it came, which the next wake works out.
        if self.agenda.has_new_heartbeat || !self.files.has_news() {
            return;
        }
        match self.catalog.classes.values().any(|class| self.seeks_revocation(class)) {
            true => self.files.put_off_notes(now, &mut self.agenda),
            false => self.files.save_notes_early(now, &self.catalog, &self.clock, &mut self.agenda),
        }
    }

    fn save_notes(&mut self, now: Uptime) {
        self.files.save_notes(now, &self.catalog, &self.clock, &mut self.agenda);
    }
}
