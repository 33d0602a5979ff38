//! Keeps each class's standing in its rollout up to date, and wakes the node when a date comes.

use std::collections::BTreeSet;

use super::State;
use crate::Uptime;
use crate::node::class::Circumstances;
use crate::node::clock::ClockTrust;
use crate::node::plan::way_back_shortfall;
use crate::node::timers::Timer;
use crate::statement::GroupName;

/// How often the time is saved while a schedule waits, if nothing else would bring it back after a power cut.
const COUNTDOWN_US: u64 = 20_000_000;

impl State {
    pub fn join_groups(&mut self, groups: BTreeSet<GroupName>) {
        (self.config.groups, self.agenda.plan_is_stale) = (groups, true);
    }

    pub(super) fn measure_ways_back(&mut self) {
        let shortfall = |class| way_back_shortfall(&self.catalog, class, &self.config);
        let shortfalls: Vec<_> = self.catalog.classes.values().map(shortfall).collect();
        self.catalog.classes.values_mut().zip(shortfalls).for_each(|(class, it)| class.work.way_back = it);
    }

    /// Call it before each plan, and whenever the clock may have learned something. Returns whether a standing changed.
    pub(super) fn judge_rollouts(&mut self, now: Uptime) -> bool {
        let Self { config, clock, catalog, payloads, setbacks, agenda, .. } = self;
        let mut has_changed = false;
        agenda.timers.set(Timer::Rollout, None);
        for class in catalog.classes.values_mut() {
            let (staged, before) = (class.staged(), class.standing());
            let given = Circumstances {
                config,
                clock,
                now,
                has_floor: catalog.enrolled || class.has_sure_floor(),
                delegates_time: staged.and_then(|staged| catalog.delegates.signers_time(staged, &catalog.trust)),
                is_rejected: staged.is_some_and(|staged| setbacks.rejection(staged).is_some()),
                progress_at: payloads.last_progress(staged.into_iter().flat_map(|it| it.payloads()), Uptime(0)),
            };
            agenda.timers.set_by(Timer::Rollout, class.judge_rollout(&given));
            has_changed |= class.standing() != before;
        }
        if clock.is_lost_at_boot() && clock.trust() != ClockTrust::Synchronised {
            let mut dates = catalog.classes.values().filter_map(|class| class.scheduled()?.rollout_terms()?.not_before);
            let is_counting = dates.any(|date| clock.reaches_at(date, now) > Some(now));
            agenda.timers.set_by(Timer::Countdown, is_counting.then(|| now + COUNTDOWN_US));
        }
        if has_changed && !catalog.enrolled {
            catalog.vouch(clock);
        }
        has_changed
    }
}
