//! Keeps each class's standing in its rollout up to date, and wakes the node when a date comes.

use std::collections::BTreeSet;

use super::State;
use crate::Uptime;
use crate::node::class::Circumstances;
use crate::node::plan::way_back_shortfall;
use crate::node::timers::Timer;
use crate::statement::GroupName;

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
        for (id, class) in &mut catalog.classes {
            let (staged, before) = (class.staged(), class.standing());
            let given = Circumstances {
                config,
                clock,
                now,
                announced: staged.and(catalog.heartbeat.as_ref()).and_then(|heartbeat| heartbeat.version_of(*id)),
                has_floor: catalog.enrolled || class.has_sure_floor(),
                is_rejected: staged.is_some_and(|staged| setbacks.rejection(staged).is_some()),
                progress_at: payloads.last_progress(staged.into_iter().flat_map(|it| it.payloads()), Uptime(0)),
            };
            agenda.timers.set_by(Timer::Rollout, class.judge_rollout(&given));
            has_changed |= class.standing() != before;
        }
        if has_changed && !catalog.enrolled {
            catalog.vouch(clock);
        }
        has_changed
    }
}
