//! When the cap has room for a class's newest release or its in-between one but not for both, they take turns.
//!
//! Either may be withheld, or gone from every neighbour, so neither may keep the room for ever.

use super::catalog::Class;
use super::state::State;
use crate::payload::PayloadSpec;
use crate::statement::Release;
use crate::{ClassId, Uptime};

/// An in-between release that has had no new symbol for this long gives way: to the newest, or to another like it.
pub const STUCK_US: u64 = 3_000_000;
/// The newest release's turn ends after this long without a new symbol.
const NEWEST_TURN_US: u64 = 9_000_000;
/// The end of a turn evicts what was fetched, and contacts can be hours apart. So the newest release's turn grows by
/// up to this much, with the share of it that is here.
const NEWEST_GRACE_US: u64 = 86_400_000_000;

#[derive(Clone, Copy, Default)]
pub struct Turn {
    pub is_in_between: bool,
    began: Option<Uptime>,
}

impl State {
    /// Hands the room over if its holder has stalled, and sets the alarm for the next look.
    pub fn take_turns(&mut self, now: Uptime, id: ClassId) {
        self.catalog.classes.entry(id).and_modify(|class| class.work.turn.began = class.work.turn.began.or(Some(now)));
        let class = &self.catalog.classes[&id];
        if !class.work.busy && self.turn_end(class) <= now {
            let turn = Turn { is_in_between: !class.work.turn.is_in_between, began: Some(now) };
            self.catalog.classes.entry(id).and_modify(|class| class.work.turn = turn);
        }
        let end = self.turn_end(&self.catalog.classes[&id]);
        // A busy class is planned again when its job is done.
        self.turn_ends_at = self.turn_ends_at.into_iter().chain(Some(end).filter(|end| *end > now)).min();
        self.set_alarm(self.turn_ends_at);
    }

    /// Before `next` supersedes a class's newest release, drops an in-between release that has stalled while that one
    /// went on. The newest then takes its place, so a storm of releases cannot keep a device on one that nobody has.
    pub fn make_way_for_newest(&mut self, next: &Release) {
        let id = next.class.id();
        let Some(class) = self.catalog.classes.get(&id).filter(|class| !class.work.busy) else { return };
        let (Some(newest), Some((between, since))) = (&class.newest, &class.fallback) else { return };
        let has_stalled = self.last_progress(between, *since) + STUCK_US < self.last_progress(newest, Uptime(0));
        if has_stalled && next.version > newest.version && class.lacks_urgent(newest.urgent) {
            self.catalog.classes.entry(id).and_modify(|class| class.fallback = None);
        }
    }

    fn turn_end(&self, class: &Class) -> Uptime {
        let (turn, began) = (class.work.turn, class.work.turn.began.unwrap_or_default());
        let (Some(newest), Some(between)) = (&class.newest, class.fallback()) else { return began };
        let stalled = self.last_progress(if turn.is_in_between { between } else { newest }, began);
        if turn.is_in_between {
            return stalled + STUCK_US;
        }
        let mut own = self.routes(class, newest).swap_remove(0).payloads;
        own.retain(|spec| between.payloads().all(|shared| shared != spec));
        let total_bytes: u64 = own.iter().map(|spec| spec.len).sum();
        let have_bytes: u64 = own.iter().map(|spec| self.have_bytes(spec)).sum();
        stalled + (NEWEST_TURN_US + NEWEST_GRACE_US / total_bytes.max(1) * have_bytes)
    }

    /// When the release last got a new symbol, or `since` if that is later.
    pub fn last_progress(&self, release: &Release, since: Uptime) -> Uptime {
        let gathers = release.payloads().filter_map(|spec| self.gather(spec.id));
        gathers.map(|gather| gather.last_useful_at).fold(since, Uptime::max)
    }

    pub fn have_bytes(&self, spec: &PayloadSpec) -> u64 {
        let needed_bytes = || self.gather(spec.id).map_or(0, |gather| gather.needed_bytes());
        if self.holdings.contains_key(&spec.id) { spec.len - needed_bytes() } else { 0 }
    }
}
