//! A *shortcut* is an urgent release that routine ones have since replaced. Every later release brings its decision too,
//! but may cost more than a slow link carries in ten minutes, or than a budget's reserve holds.
//!
//! A [donor](Class::donor) is a former release that is offered in the same way, for a checkpoint or for steps that
//! are not here.

use std::collections::BTreeMap;

use super::ration::pause_us;
use crate::node::catalog::{Catalog, Class};
use crate::node::class::STUCK_US;
use crate::node::link::statements::Statements;
use crate::node::link::timers::Timers;
use crate::node::link::tuning::{DEAR_US, SHORTCUT_TRIES, SHORTCUT_TRIES_US, SLOW_WIRE_BPS, Timing};
use crate::node::link::{Allowance, Context, LinkConfig, LinkKind, View};
use crate::node::plan::Wanted;
use crate::payload::PayloadId;
use crate::statement::Release;
use crate::wire::{Lacking, Part, Priority, Request};
use crate::{ClassId, Uptime, Version};

/// A two-way link's answers to requests that go past a shortcut.
#[derive(Default)]
pub struct Shortcuts {
    /// What the advert in this frame said.
    lacking: Vec<Lacking>,
    /// The whole payloads that this frame has asked for so far.
    asked: Vec<PayloadId>,
    is_peer_holding_back: bool,
    tries: BTreeMap<ClassId, Tries>,
    /// When each class's donor may next be offered.
    donors_due_at: BTreeMap<ClassId, Uptime>,
}

/// The requests that a shortcut alone has answered.
struct Tries {
    version: Version,
    count: u8,
    last_at: Uptime,
}

impl Shortcuts {
    pub fn start_frame(&mut self) {
        self.lacking.clear();
        self.asked.clear();
    }

    /// Takes any part, and owes the shortcut that a request goes past. Returns whether that is all of its answer.
    pub fn hear(&mut self, cx: &mut Context<'_>, part: &Part<'_>, owed: &mut Statements, timers: &mut Timers) -> bool {
        match part {
            Part::PeerState(state) => self.is_peer_holding_back = state.synopsis.holds_back,
            Part::Advert(advert) => self.lacking.clone_from(&advert.lacking),
            Part::Request(request) => {
                if let Some(donor) = self.donor_for(cx, request, &timers.timing) {
                    owed.push(cx.now, donor.statement(), 1, timers, cx.effects.counters);
                }
                let Some(id) = cx.view.tagged(request.tag).map(|holding| holding.spec.id) else { return false };
                self.asked.extend(cx.view.is_whole(id).then_some(id));
                return request.priority == Priority::Urgent && self.answer(cx, id, owed, timers);
            }
            _ => {}
        }
        false
    }

    /// The donor to offer to one who needs a payload for itself, and has no sender for it.
    fn donor_for<'a>(&mut self, cx: &Context<'a>, request: &Request, timing: &Timing) -> Option<&'a Release> {
        let View { catalog, holdings, .. } = cx.view;
        let is_asked = |id: &&PayloadId| id.tag() == request.tag && request.senders.is_empty();
        let donor = |class: &'a Class| {
            let unmade = class.work.unmade.iter().find(is_asked);
            unmade.and_then(|id| class.donor(*id, &catalog.trust, holdings)).or_else(|| {
                class.active.as_ref()?.payloads().find(|spec| is_asked(&&spec.id) && !cx.view.is_whole(spec.id))?;
                class.original(&catalog.trust, holdings)
            })
        };
        let donor = catalog.classes.values().find_map(donor).filter(|_| request.priority > Priority::Carried)?;
        let due_at = self.donors_due_at.entry(donor.class.id()).or_default();
        (*due_at <= cx.now).then(|| *due_at = cx.now + timing.patience_us().max(STUCK_US)).map(|()| donor)
    }

    fn answer(&mut self, cx: &mut Context<'_>, id: PayloadId, owed: &mut Statements, timers: &mut Timers) -> bool {
        let (now, catalog, timing) = (cx.now, cx.view.catalog, timers.timing);
        // Any number of askers may be about to draw on a budget.
        let is_free = cx.allowance == Allowance::UNLIMITED && !self.is_peer_holding_back;
        let cheap_bytes = if is_free { trusted(timing.config).bytes_in(DEAR_US) } else { 0 };
        let shortcut = passing_class(catalog, id).and_then(|class| worth_offering(catalog, class, cheap_bytes));
        let Some(shortcut) = shortcut.filter(|shortcut| !names(shortcut, id)) else { return false };
        // A fast link would carry the whole reserve before the asker could think again.
        let draws_on_reserve = self.is_peer_holding_back || cx.allowance.upkeep_bytes.is_some();
        if self.asked.iter().any(|better| names(shortcut, *better)) {
            return draws_on_reserve;
        }
        if self.lacking.iter().any(|it| (it.class, it.fallback) == (shortcut.class.id(), shortcut.version)) {
            return false;
        }
        owed.owe(now, now.earlier_by(timing.answer_us()), shortcut.statement(), timers, cx.effects.counters);
        draws_on_reserve && self.count_try(now, shortcut, &timing)
    }

    /// Returns false once an asker has gone on for so long that it can have no use for the shortcut.
    fn count_try(&mut self, now: Uptime, shortcut: &Release, timing: &Timing) -> bool {
        let first = || Tries { version: shortcut.version, count: 1, last_at: now };
        let tries = self.tries.entry(shortcut.class.id()).or_insert_with(first);
        if tries.version != shortcut.version || now.since(tries.last_at) > SHORTCUT_TRIES_US {
            *tries = first();
        }
        // Requests may follow each other faster than an answer could, and a radio may not know its round trip.
        if tries.count <= SHORTCUT_TRIES && now.since(tries.last_at) >= pause_us(timing, 0, SHORTCUT_TRIES_US) {
            (tries.count, tries.last_at) = (tries.count + 1, now);
        }
        tries.count <= SHORTCUT_TRIES
    }
}

/// The link at a rate that can be relied on. A radio's is measured, but a wire's is a ceiling, which its path may be far below.
fn trusted(config: LinkConfig) -> LinkConfig {
    let most_bps = if config.kind == LinkKind::Wire { SLOW_WIRE_BPS } else { u64::MAX };
    LinkConfig { rate_bps: config.rate_bps.min(most_bps), ..config }
}

/// The class's shortcut, if what follows it costs more than it does itself, and more than `cheap_bytes`.
pub fn worth_offering<'a>(catalog: &Catalog, class: &'a Class, cheap_bytes: u64) -> Option<&'a Release> {
    let (shortcut, newest) = (class.shortcut().filter(|it| catalog.trust.upholds(it))?, class.newest.as_ref()?);
    shortcut.is_shorter_than(newest, cheap_bytes).then_some(shortcut)
}

/// Whether the payload belongs to a newest release that is routine. It can be urgent only for an earlier revocation
/// that it includes, to which a shortcut may lead sooner.
pub fn is_of_routine_release(view: View<'_>, id: PayloadId) -> bool {
    passing_class(view.catalog, id).is_some()
}

/// Whether a routine release's payload should wait for a shortcut that is in hand, or is [ahead of it](is_behind).
pub fn waits(view: View<'_>, id: PayloadId, now: Uptime, is_unanswered: impl Fn(PayloadId) -> bool) -> bool {
    let is_in_hand = |class: &Class| class.work.is_fallback_in_hand && taken(class).is_some_and(|it| !names(it.0, id));
    passing_class(view.catalog, id).is_some_and(is_in_hand)
        || is_behind(view, id, |other, since| is_unanswered(other) && is_quiet(view, other, since, now))
}

/// Whether a shortcut is wanted before this routine release's payload, and has not stalled since it was taken.
pub fn is_behind(view: View<'_>, id: PayloadId, has_stalled: impl Fn(PayloadId, Uptime) -> bool) -> bool {
    let shortcut = passing_class(view.catalog, id).and_then(taken);
    let Some((shortcut, since)) = shortcut.filter(|(held, _)| !names(held, id)) else { return false };
    let mut better = view.wanted.iter().map(|wanted| wanted.id).take_while(|other| *other != id);
    better.find(|other| names(shortcut, *other)).is_some_and(|it| !has_stalled(it, since))
}

/// Whether the payload is only a shortcut's, and the newest release is being made, or is cheaper and has yet to have its
/// chance. A holder offers a shortcut without knowing whether the asker has its checkpoint.
pub fn is_needless(view: View<'_>, id: PayloadId, now: Uptime, is_unanswered: impl Fn(PayloadId) -> bool) -> bool {
    view.catalog.classes.values().any(|class| {
        let (Some((shortcut, since)), Some(newest)) = (taken(class), &class.newest) else { return false };
        if !names(shortcut, id) || names(newest, id) {
            return false;
        }
        let cheapest = view.wanted.iter().find(|it| names(shortcut, it.id) != names(newest, it.id));
        let may_come = |&Wanted { id, urgent, .. }: &Wanted| {
            let has_stalled = is_unanswered(id) && is_quiet(view, id, since, now);
            urgent && names(newest, id) && !has_stalled && view.partial(id).is_some_and(|partial| !partial.is_full)
        };
        (class.work.busy && class.work.building == newest.version) || cheapest.is_some_and(may_come)
    })
}

/// The in-between release and when it was taken, if the newest adds no urgent version to it.
fn taken(class: &Class) -> Option<(&Release, Uptime)> {
    class.in_between.fallback().filter(|(held, _)| class.newest.iter().all(|newest| newest.urgent == held.urgent))
}

/// Whether nothing of the payload has come for a while after `since`. That counts across contacts, since one may be short.
fn is_quiet(view: View<'_>, id: PayloadId, since: Uptime, now: Uptime) -> bool {
    now.since(view.partial(id).map_or(since, |partial| partial.last_useful_at.max(since))) > STUCK_US
}

/// The class whose newest release names the payload, if that release is a routine one.
fn passing_class(catalog: &Catalog, id: PayloadId) -> Option<&Class> {
    let passes = |newest: &Release| newest.decision() != newest.urgent && names(newest, id);
    catalog.classes.values().find(|class| class.newest.as_ref().is_some_and(passes))
}

fn names(release: &Release, id: PayloadId) -> bool {
    release.payloads().any(|spec| spec.id == id)
}
