//! What a wire needs of its peer, and when the symbols that come call for another report.

use super::Peer;
use crate::Uptime;
use crate::node::holding::Holding;
use crate::node::link::budget::admission::{Admission, Verdict};
use crate::node::link::requests::{Arrival, priority};
use crate::node::link::trickle::doubled;
use crate::node::link::tuning::{REQUEST_BYTES, ROUNDS_PER_DOUBLING};
use crate::node::link::view::needy;
use crate::node::link::{Context, View};
use crate::payload::{Branch, PayloadId};
use crate::wire::Priority;

impl Peer {
    pub fn hear_branch(&mut self, cx: &Context<'_>, tag: [u8; 2], branch: &Branch<'_>) {
        if self.hear_drawn(cx, tag, branch) {
            return;
        }
        let is_refused = |asked: &[u8; 4]| {
            asked.starts_with(&tag) && cx.view.tagged(*asked).and_then(Holding::partial).is_some_and(|it| it.is_full)
        };
        if self.requests.note_frame(cx.view, tag) || self.asked.iter().any(is_refused) {
            self.report.hurry(cx.now, 0);
        }
    }

    /// The next report is due when the symbols stop, or before the sender runs out or forgets.
    pub fn hear_symbols(&mut self, cx: &Context<'_>, arrival: &Arrival) {
        let (now, timing) = (cx.now, self.timers.timing);
        self.requests.note(cx, &timing, timing.patience_us(), arrival);
        self.outbox.streams.skip(arrival.id, arrival.leaves.clone());
        self.note_progress();
        self.has_given_urgent |= arrival.priority == Priority::Urgent;
        if self.drawing.has(arrival.id) {
            return;
        }
        self.bytes_since_report += arrival.bytes;
        let stalls_at = self.requests.get(arrival.id).and_then(|transfer| transfer.stalls_at(&timing)).unwrap_or(now);
        self.inflow.count(now, arrival.bytes);
        let is_running_out = self.bytes_since_report > REQUEST_BYTES as u64 / 4
            || (self.is_peer_holding_back() && self.inflow.is_half_used(&timing));
        let is_stale =
            cx.view.partial(arrival.id).zip(self.portions.get_mut(&arrival.id)).is_some_and(|(partial, portion)| {
                portion.count(partial, arrival.bytes / partial.geometry.symbol_size as u64)
            });
        let renew_at = if is_running_out || is_stale { now } else { self.reported_at + timing.patience_us() / 2 };
        let starves_at = self.starves_at(cx.view, arrival.id);
        (self.fruitless, self.unanswered) = (if starves_at.is_some() { self.fruitless } else { 0 }, 0);
        self.report.reset(now);
        self.report.prompt(now, |_| starves_at.into_iter().fold(stalls_at.min(renew_at), Uptime::min).since(now));
    }

    /// When to ask again for the best payload, if it is urgent and a lesser one that is coming would hide its silence.
    fn starves_at(&self, view: View<'_>, coming: PayloadId) -> Option<Uptime> {
        let timing = &self.timers.timing;
        let is_better = |id| view.wanted.iter().take_while(|it| it.id != coming).any(|it| it.id == id);
        let best = view.wanted.first().filter(|best| best.urgent && best.id != coming).and_then(|_| needy(view).next());
        let (best, _) = best.filter(|(best, _)| best.urgent && is_better(best.id) && !self.drawing.has(best.id))?;
        let first_us = if self.asked.contains(&best.id.tag()) { timing.answer_us() } else { timing.slot_us / 2 };
        let pause_us = doubled(first_us, self.fruitless / ROUNDS_PER_DOUBLING, timing.patience_us());
        let stalls_at = self.requests.get(best.id).and_then(|transfer| transfer.stalls_at(timing));
        Some(stalls_at.into_iter().fold(self.reported_at + pause_us, Uptime::max))
    }

    pub(super) fn review_needs(&mut self, cx: &Context<'_>) {
        let admission = Admission::new(cx.view, cx.allowance, self.relays_all);
        self.review_drawing(cx, &admission);
        let lacked = || needy(cx.view).filter(|(wanted, _)| !cx.view.is_being_checked(wanted.id));
        let verdicts = || lacked().map(|payload| (payload.0, self.requests.judge(&admission, payload)));
        let is_asked = |verdict| matches!(verdict, Verdict::Symbols | Verdict::Shortcut);
        let best = verdicts().find(|(_, verdict)| is_asked(*verdict)).map(|(wanted, _)| wanted);
        (self.need, self.best) = (best.map(priority), best.filter(|it| it.urgent).map(|it| it.id));
        self.best_bytes = self.best.and_then(|id| cx.view.partial(id)).map_or(0, |partial| partial.needed_bytes());
        self.needs_shortcut = cx.view.needs_shortcut();
        self.awaits_refill = self.is_metered && verdicts().any(|(_, verdict)| verdict == Verdict::AfterRefill);
        self.review_seeking(cx);
    }
}
