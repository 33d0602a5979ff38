//! Keeps the active bundles as the catalog has them, whatever else happens to their files.
//!
//! Events only note what is due. [`State::keep_up`] starts it, and it stays due until it has been done.

use std::collections::BTreeSet;

use super::State;
use crate::node::Event;
use crate::node::job::{Fault, Task};
use crate::node::plan::UNREADABLE_LIMIT_US;
use crate::parcel::Parcel;
use crate::statement::Release;
use crate::storage::{RisenFloor, StorageError};
use crate::{ClassId, ClassName, Uptime};

#[derive(Default)]
pub struct Upkeep {
    /// The classes whose bundles are to be hashed.
    unchecked: BTreeSet<ClassId>,
    /// Whether the store may have something that it should not, or lack something of its own.
    is_untidy: bool,
    /// What to report when the store has next been tidied.
    events: Vec<Event>,
}

impl State {
    /// Takes the bundles of classes that are no longer taken out of use, and goes on with those that could not be read.
    pub(super) fn begin_upkeep(&mut self, now: Uptime, unread: &[ClassName]) {
        for (id, class) in &mut self.catalog.classes {
            if unread.contains(&class.name) {
                class.work.unread_since = Some(now);
                self.upkeep.unchecked.extend(class.takes.then_some(*id));
            }
        }
        self.drop_untaken();
    }

    /// Changes [`Config::classes`](crate::node::Config::classes), with the same result as a start with them.
    pub fn take_classes(&mut self, classes: Option<BTreeSet<ClassName>>) {
        self.config.classes = super::secrets::with_key_class(classes, &self.secrets);
        let Self { catalog, config, clock, .. } = self;
        config.classes.iter().flatten().for_each(|name| _ = catalog.entry(name, config));
        catalog.classes.values_mut().for_each(|class| class.follow(config));
        catalog.refresh();
        catalog.vouch(clock);
        self.drop_untaken();
        self.agenda.plan_is_stale = true;
    }

    pub(super) fn drop_untaken(&mut self) {
        for class in self.catalog.classes.values_mut().filter(|class| !class.takes) {
            let is_unread = class.work.unread_since.take().is_some();
            if class.active.take().is_some_and(|active| !active.retires) || is_unread {
                class.settle_heard();
                self.files.note_news();
                self.upkeep.is_untidy = true;
                self.upkeep.events.push(Event::Retired { class: class.name.clone() });
            }
        }
    }

    pub fn check_again(&mut self) {
        self.setbacks.retry_rejections();
        self.agenda.plan_is_stale = true;
    }

    /// Starts whatever is due. Call it after any input.
    pub fn keep_up(&mut self) {
        if std::mem::take(&mut self.upkeep.is_untidy) {
            self.agenda.queue(Task::Tidy(Vec::new()));
        }
        // This runs after every frame, and even an empty set takes time to go through.
        if !self.upkeep.unchecked.is_empty() {
            self.queue_checks();
        }
        if !self.agenda.plan_is_stale {
            self.files.clear_trouble_if_idle(&self.agenda);
        }
    }

    fn queue_checks(&mut self) {
        for id in std::mem::take(&mut self.upkeep.unchecked) {
            let Some(release) = self.catalog.classes.get(&id).and_then(|class| class.shown().cloned()) else {
                continue;
            };
            if self.agenda.jobs.is_activating(&release.class) {
                self.upkeep.unchecked.insert(id);
            } else {
                self.agenda.queue(Task::CheckActive(release));
            }
        }
    }

    pub fn tidy(&mut self) {
        self.upkeep.is_untidy = true;
    }

    /// Has every bundle hashed, or only those whose last read failed.
    pub(super) fn check_bundles(&mut self, only_unread: bool) {
        let classes =
            self.catalog.classes.iter().filter(|(_, class)| !only_unread || class.work.unread_since.is_some());
        self.upkeep.unchecked.extend(classes.map(|(id, _)| *id));
    }

    /// The classes that may have a file among the active bundles.
    pub(super) fn shown_classes(&self) -> Vec<ClassName> {
        self.catalog.classes.values().filter(|class| class.shown().is_some()).map(|class| class.name.clone()).collect()
    }

    /// `result` says whether cached files have vanished.
    pub(super) fn tidied(&mut self, now: Uptime, result: Result<bool, StorageError>) {
        self.agenda.events.extend(self.upkeep.events.drain(..));
        match result {
            Ok(false) => {}
            Ok(true) => {
                self.files.forget_releases();
                self.files.forget_heard();
                self.agenda.plan_is_stale = true;
                self.save_notes(now);
                self.check_payloads();
            }
            // Each retry begins by tidying.
            Err(error) => self.files.failed(now, &error, &mut self.agenda),
        }
    }

    /// Learns what the store's floor now says, and withdraws the bundles that are below it.
    pub(super) fn rise_to(&mut self, now: Uptime, RisenFloor { trust, floor, releases }: RisenFloor) {
        let bounds: Vec<_> = releases.into_iter().chain(floor.minimums).collect();
        let statements = trust.roots().iter().chain(bounds.iter().map(Release::statement)).cloned().collect();
        let parcel = Parcel { statements, payloads: Vec::new() }.into();
        self.admit(|admission, cx| admission.import(cx, now, &parcel));
        self.catalog.enrolled |= floor.enrolled;
        for bound in bounds {
            let class = self.catalog.entry(&bound.class, &self.config);
            let passed = class.shown().or(class.active.as_ref()).filter(|held| !held.follows(&bound)).cloned();
            class.floor = class.floor.max(floor.versions.get(&bound.class).copied());
            if !class.bounds.contains(&bound) {
                class.bounds.push(bound);
            }
            if let Some(passed) = passed {
                self.upkeep.events.push(Event::Withdrawn { class: passed.class.clone() });
                self.take_out_of_use(&passed);
            }
        }
        self.catalog.refresh();
        self.agenda.plan_is_stale = true;
    }

    /// Takes what a job found when it read the bundle of `release`.
    pub(super) fn bundle_read(&mut self, now: Uptime, release: &Release, result: Result<(), Fault>) {
        let is_activating = self.agenda.jobs.is_activating(&release.class);
        let class = self.class_of(release);
        if class.shown() != Some(release) {
            return;
        }
        if is_activating {
            // The job may have seen the next bundle.
            self.upkeep.unchecked.insert(release.class.id());
            return;
        }
        match result {
            Ok(()) if class.active.is_some() => class.work.unread_since = None,
            Ok(()) => {
                (class.active, class.work.unread_since) = (Some(release.clone()), None);
                self.report_active(release);
            }
            Err(Fault::Damaged) => self.withdraw(release),
            Err(Fault::Unreadable(error)) => {
                // The file stays. The class is planned as one that has no bundle, until a read or a repair succeeds.
                let is_given_up = now.since(*class.work.unread_since.get_or_insert(now)) >= UNREADABLE_LIMIT_US;
                if class.active.take_if(|_| is_given_up).is_some() {
                    self.agenda.events.push_back(Event::Withdrawn { class: release.class.clone() });
                    self.agenda.plan_is_stale = true;
                }
                self.files.failed(now, &error, &mut self.agenda);
            }
        }
    }

    /// Gives up a bundle that has long been unreadable, when one that could replace it has no room.
    pub(super) fn free_unreadable(&mut self, now: Uptime, is_replaced_by: impl Fn(&Release) -> bool) -> bool {
        let is_lost = |since: Uptime| now.since(since) >= UNREADABLE_LIMIT_US;
        let mut classes = self.catalog.classes.values().filter(|class| class.work.unread_since.is_some_and(is_lost));
        let lost = classes.find(|class| class.targets().any(&is_replaced_by)).and_then(|class| class.shown().cloned());
        lost.inspect(|release| self.withdraw(release)).is_some()
    }

    /// Removes a bundle ahead of its retirement, when there is no other room to record that. Says whether there was one.
    pub(super) fn free_retired(&mut self, retirement: &Release) -> bool {
        self.class_of(retirement).shown().is_some().then(|| self.take_out_of_use(retirement)).is_some()
    }

    fn withdraw(&mut self, release: &Release) {
        self.agenda.counters.damaged_files += 1;
        self.upkeep.events.push(Event::Withdrawn { class: release.class.clone() });
        self.take_out_of_use(release);
    }

    fn take_out_of_use(&mut self, release: &Release) {
        let class = self.class_of(release);
        (class.active, class.work.unread_since) = (None, None);
        // At once, so that it comes before any activation that is waiting.
        self.agenda.queue(Task::Tidy(Vec::new()));
        self.agenda.plan_is_stale = true;
    }
}
