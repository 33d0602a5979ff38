//! What a node does with the results of the jobs that assemble a bundle and make it active.

use std::collections::BTreeSet;

use super::State;
use super::work::Blocked;
use crate::node::Event;
use crate::node::class::Class;
use crate::node::job::{Assemble, Assembled, Fault, Installed, Origin, Start, Task, first_task};
use crate::node::timers::{RETRY_US, Timer};
use crate::node::waypoint::Waypoint;
use crate::statement::Release;
use crate::storage::StorageError;
use crate::{ClassName, Now, Uptime, memory};

impl State {
    pub(super) fn class_of(&mut self, release: &Release) -> &mut Class {
        self.catalog.entry(&release.class, &self.config)
    }

    pub fn restart_checks(&mut self, classes: BTreeSet<ClassName>) {
        self.agenda.jobs.cancel(|release| classes.contains(&release.class));
        self.setbacks.changed_checks.extend(classes);
    }

    pub(super) fn assembled(&mut self, now: Uptime, job: Assemble, result: Assembled) {
        let (release, lacks_checkpoint) = (&job.release, !self.payloads.is_whole(job.release.checkpoint.payload.id));
        self.setbacks.changed_checks.remove(&release.class);
        self.files.save_given_up(&self.catalog, &mut self.agenda);
        let may_park = !release.is_list && self.has_memory_for_waypoint(release);
        let class = self.class_of(release);
        class.work.busy = false;
        match result {
            Assembled::Bundle(bundle) => {
                // It may have been superseded while the job ran, and then the next release goes on from it.
                let is_target = class.targets().any(|target| target == release);
                if may_park && (!is_target || (lacks_checkpoint && release.checkpoint.position == release.tip())) {
                    class.work.waypoint =
                        Some(Waypoint { position: release.tip(), bytes: bundle.bytes().clone(), is_far: false });
                }
                if is_target {
                    class.work.hashed = bundle.hashed().cloned().map(Box::new);
                    class.work.busy = true;
                    self.agenda.queue(first_task(bundle));
                }
            }
            Assembled::Streaming(stage) => self.go_on(release, Task::Stage(stage)),
            Assembled::Cancelled => self.go_on(release, Task::Discard(release.clone())),
            Assembled::NoScratch(error) => self.refused(now, release, &error),
            Assembled::Paused(waypoint) => class.work.waypoint = may_park.then_some(waypoint),
            Assembled::Unread(spec) => self.give_up(spec.id),
            Assembled::BaseDamaged(base) => self.bundle_read(now, &base, Err(Fault::Damaged)),
            Assembled::BaseUnreadable(error) => {
                class.work.retry_at = now + RETRY_US;
                self.files.failed(now, &error, &mut self.agenda);
                if let Start::Active(base) = &job.recipe.start {
                    self.bundle_read(now, base, Err(Fault::Unreadable(error)));
                }
            }
            Assembled::Needs(need) => self.setbacks.note_need(release, job.origin, need),
            Assembled::WrongBytes if job.origin == Origin::Checkpoint => self.note_broken(release),
            Assembled::WrongBytes => {
                class.work.unpatchable.insert(release.version);
                class.work.waypoint = None;
            }
        }
    }

    /// Whether a version on the way to `release` may wait in memory, beside those that do.
    pub(super) fn has_memory_for_waypoint(&self, release: &Release) -> bool {
        let others = self.catalog.classes.values().filter(|class| class.name != release.class);
        let waypoint_bytes: usize = others.flat_map(|class| &class.work.waypoint).map(|at| at.bytes.len()).sum();
        let held_bytes = waypoint_bytes as u64 + self.agenda.jobs.parked_bytes();
        held_bytes == 0 || held_bytes + release.len <= memory::for_waypoints(self.config.memory_bytes)
    }

    /// Queues the next job on a bundle, unless its release has been superseded or its check has changed on the way.
    fn go_on(&mut self, release: &Release, task: Task) {
        let has_same_check = !self.setbacks.changed_checks.contains(&release.class);
        let class = self.class_of(release);
        class.work.busy = true;
        let is_target = class.targets().any(|target| target == release);
        self.agenda.jobs.resume(if is_target && has_same_check { task } else { Task::Discard(release.clone()) });
    }

    fn refused(&mut self, now: Uptime, release: &Release, error: &StorageError) {
        if !(matches!(error, StorageError::NoRoom(_)) && self.make_room(now, Blocked::Bundle(release))) {
            self.class_of(release).work.retry_at = now + RETRY_US;
            self.files.failed(now, error, &mut self.agenda);
        }
    }

    fn note_broken(&mut self, release: &Release) {
        self.class_of(release).work.broken.insert(release.version);
        let (class, version) = (release.class.shown(), release.version);
        let message = format!("the payloads of {class} version {version} do not give the bundle that was signed");
        self.agenda.report_trouble(message);
    }

    pub(super) fn installed(&mut self, now: Now, release: Release, result: Installed) {
        let (uptime, class) = (now.uptime, self.class_of(&release));
        class.work.busy = false;
        match result {
            Installed::Unfinished(task) => self.go_on(&release, *task),
            Installed::Discarded => {}
            Installed::Active => self.activated(now, release, true),
            Installed::Keys(secrets) => {
                self.learn_secrets(secrets);
                self.activated(now, release, true);
            }
            Installed::NoneYet => self.activated(now, release, false),
            Installed::Rejected(reason) => {
                let message = format!("{} version {} is rejected: {reason}", release.class, release.version);
                if self.setbacks.reject(uptime, &release, reason) {
                    self.agenda.report_trouble(message);
                }
                self.go_on(&release, Task::Discard(release.clone()));
                self.agenda.timers.set_by(Timer::Soon, uptime);
            }
            Installed::WrongBytes => self.note_broken(&release),
            Installed::Unread(id, fault) => {
                if let Fault::Unreadable(_) = fault {
                    class.work.retry_at = uptime + RETRY_US;
                }
                self.payload_failed(uptime, id, fault);
            }
            Installed::Refused(error) => {
                class.work.must_rewrite |= !matches!(error, StorageError::NoRoom(_));
                self.refused(uptime, &release, &error);
            }
        }
    }

    /// `is_news` says whether the device's programs are told.
    fn activated(&mut self, now: Now, release: Release, is_news: bool) {
        let trust = self.catalog.trust.clone();
        let class = self.class_of(&release);
        let had_given_up = class.given_up_urgent().is_some();
        class.activated(release.clone(), &trust);
        class.work.must_rewrite = false;
        if had_given_up || class.given_up_urgent().is_some() {
            self.files.put_off_notes(now.uptime, &mut self.agenda);
        }
        self.agenda.counters.activations += 1;
        self.files.stored(now.uptime, &mut self.agenda);
        self.files.save_put_off_notes(now.uptime, &self.catalog, &self.clock, &mut self.agenda);
        if is_news {
            self.report_active(&release)
        } else {
            self.catalog.refresh()
        }
        // The class may have been dropped while the job ran.
        self.drop_untaken();
        self.replan(now);
    }

    pub(super) fn report_active(&mut self, release: &Release) {
        self.catalog.refresh();
        self.agenda.plan_is_stale = true;
        let (class, version) = (release.class.clone(), release.version);
        self.agenda.events.push_back(if release.retires {
            Event::Retired { class }
        } else {
            Event::Activated { class, version }
        });
    }
}
