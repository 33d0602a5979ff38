//! Has the store keep the device's draw, once a stage needs one.
//!
//! Until then nothing is saved, so devices that were cloned from one disk image still draw apart.

use super::State;
use super::work::Blocked;
use crate::Uptime;
use crate::node::job::Task;
use crate::node::timers::Timer;
use crate::statement::Draw;
use crate::storage::StorageError;

/// The number that becomes the device's draw, unless the store already has one.
#[derive(Clone, Copy)]
pub struct FreshDraw {
    draw: Draw,
    has_failed: bool,
}

impl State {
    pub fn offer_draw(&mut self, draw: Draw) {
        self.fresh_draw = Some(FreshDraw { draw, has_failed: false });
        self.keep_draw_if_needed();
    }

    pub(super) fn keep_draw_if_needed(&mut self) {
        let is_waiting_to_retry = self.agenda.timers.get(Timer::Retry).is_some();
        let mut terms = self.catalog.classes.values().filter_map(|class| class.newest.as_ref()?.rollout_terms());
        let is_due = |fresh: &mut FreshDraw| {
            !(fresh.has_failed && is_waiting_to_retry) && terms.any(|terms| !terms.audience.is_everyone())
        };
        if let Some(fresh) = self.fresh_draw.take_if(is_due) {
            self.agenda.queue(Task::KeepDraw(fresh.draw));
        }
    }

    pub(super) fn draw_kept(&mut self, now: Uptime, fresh: Draw, result: Result<Draw, StorageError>) {
        match result {
            Ok(draw) => (self.config.draw, self.agenda.plan_is_stale) = (draw, true),
            Err(error) => {
                if let StorageError::NoRoom(_) = error {
                    self.make_room(now, Blocked::Statement);
                }
                self.files.failed(now, &error, &mut self.agenda);
                self.fresh_draw = Some(FreshDraw { draw: fresh, has_failed: true });
            }
        }
    }
}
