//! Which payloads a wire draws from its peer's stock, in place of requesting them in its reports.
//!
//! Reports keep whatever needs a link at the other end: a payload that the stock lacks, its dearer routes, the offer of a
//! shortcut, and all that a budget's reserve pays for.

use super::Peer;
use crate::Uptime;
use crate::draw::{Drawer, Lack, Want};
use crate::node::link::budget::admission::{Admission, Verdict};
use crate::node::link::budget::shortcuts;
use crate::node::link::view::{Needy, needy};
use crate::node::link::{Allowance, Context, Traffic, View};
use crate::node::partial::PartialPayload;
use crate::payload::{Branch, Geometry, Nodes, PayloadId};
use crate::wire::draw::{Draw, stocked_leaves};

/// After this many offers in a row that came to nothing, the wire asks for none until a payload has been finished. Its
/// requests then get it a link, which finds out what the path carries.
const FAILED_OFFERS: u8 = 2;

#[derive(Default)]
pub struct Drawing {
    pub is_allowed: bool,
    /// Present once the peer has offered a stock.
    drawer: Option<Box<Drawer>>,
    failed_offers: u8,
    /// The payloads that the drawer is given, best first.
    drawn: Vec<PayloadId>,
    /// When a payload that the stock has lacked is tried there again.
    retry_at: Option<Uptime>,
}

impl Lack for PartialPayload {
    fn geometry(&self) -> Geometry {
        self.geometry
    }

    fn need(&self, block: u32) -> u32 {
        self.need(block)
    }

    fn end_of_stretch(&self, leaf: u32, end: u32, is_seen: bool) -> u32 {
        self.end_of_stretch(leaf, end, is_seen)
    }

    fn trusts(&self, height: u8, index: u32) -> bool {
        self.tree.node(height, index).is_some()
    }
}

impl Drawing {
    /// Whether a report that has requests should say that this end could draw them.
    pub fn would_take_offer(&self) -> bool {
        self.is_allowed && self.drawer.is_none() && self.failed_offers < FAILED_OFFERS
    }

    pub fn has(&self, id: PayloadId) -> bool {
        self.drawn.contains(&id)
    }

    pub fn note_finished(&mut self) {
        self.failed_offers = 0;
    }

    /// In a turn that only urgent frames may take, nothing else is asked for.
    pub fn send_at(&self, allowance: Allowance) -> Option<Uptime> {
        let is_open = allowance.ordinary_bytes > 0 || allowance.upkeep_bytes.is_some();
        let drawer = self.drawer.as_ref().filter(|drawer| is_open || drawer.has_urgent())?;
        drawer.poll_at().into_iter().chain(self.retry_at.filter(|_| is_open)).min()
    }
}

impl Peer {
    pub fn hear_draw(&mut self, cx: &Context<'_>, draw: &Draw) {
        if let Some(drawer) = &mut self.drawing.drawer {
            drawer.hear(cx.now, draw);
        } else if *draw == Draw::Offer && self.drawing.would_take_offer() {
            let round_trip_us = self.path.round_trip_us.or(self.round_trip_us);
            self.drawing.drawer = Some(Drawer::new(cx.now, self.config, round_trip_us).into());
            // The report that drew the offer was dropped, and may have had more to say.
            self.unanswered = 0;
            self.pace.excuse();
            self.review_needs(cx);
            if self.is_waiting() {
                self.report.hurry(cx.now, 0);
            }
        }
    }

    /// Returns whether the branch is of a payload that is being drawn. It counts as an arrival only if it has passed its check.
    pub(super) fn hear_drawn(&mut self, cx: &Context<'_>, tag: [u8; 2], branch: &Branch<'_>) -> bool {
        let Drawing { drawer: Some(drawer), drawn, failed_offers, .. } = &mut self.drawing else { return false };
        let (Some(id), leaves) = (drawn.iter().find(|id| id.tag() == tag), branch.span.at(0)) else { return false };
        let is_seen = |partial: &PartialPayload| {
            leaves.end <= partial.geometry.leaves()
                && partial.end_of_stretch(leaves.start, leaves.end, true) == leaves.end
        };
        if cx.view.partial(*id).is_none_or(is_seen) && drawer.hear_symbols(cx.now, tag, leaves) && drawer.is_sound() {
            *failed_offers = 0;
        }
        true
    }

    /// Decides what is drawn, and tells the requests what is left to them.
    pub(super) fn review_drawing(&mut self, cx: &Context<'_>, admission: &Admission<'_>) {
        let (view, is_held, brief_bytes) = (cx.view, self.is_held(), self.config.brief_bytes());
        let Drawing { drawer, drawn, retry_at, .. } = &mut self.drawing;
        let (before, left) = (std::mem::take(drawn), &mut self.requests.drawn);
        left.clear();
        *retry_at = None;
        let Some(drawer) = drawer.as_mut().filter(|_| !is_held) else { return };
        drawer.keep_only(|tag| view.wanted.iter().any(|wanted| wanted.id.tag() == tag));
        let mut has_urgent = false;
        for payload @ (wanted, partial) in needy(view).filter(|(wanted, _)| !view.is_being_checked(wanted.id)) {
            let is_requested = |id| !left.contains_key(&id) && view.partial(id).is_some_and(|it| !it.awaits_store());
            let absent_until = drawer.absent_until(wanted.id.tag());
            if absent_until > cx.now {
                *retry_at = Some(retry_at.map_or(absent_until, |at| at.min(absent_until)));
            } else if wanted.instead_of.is_some_and(is_requested) || admission.judge(payload) != Verdict::Symbols {
                continue;
            } else if wanted.instead_of.is_some() || is_held_for_other(view, wanted.id, cx.now, is_requested) {
                left.insert(wanted.id, Verdict::Nothing);
            } else if may_draw(payload, cx.allowance) {
                let is_long = wanted.urgent && partial.needed_bytes() > brief_bytes;
                let seeks_shortcut = is_long && shortcuts::is_of_routine_release(view, wanted.id);
                left.insert(wanted.id, if seeks_shortcut { Verdict::Shortcut } else { Verdict::Nothing });
                drawn.push(wanted.id);
                has_urgent |= wanted.urgent;
            }
        }
        if *drawn != before {
            drawer.stir(has_urgent);
        }
    }

    /// Writes the asks that are due, if any are.
    pub(super) fn draw(&mut self, cx: &mut Context<'_>, out: &mut Vec<u8>) -> Option<Traffic> {
        let (now, view, allowance, link) = (cx.now, cx.view, cx.allowance, self.outbox.streams.link());
        if self.drawing.drawer.take_if(|drawer| drawer.is_failing(now)).is_some() {
            self.drawing.failed_offers += 1;
        }
        let had_need = self.need.is_some();
        self.review_needs(cx);
        if !had_need && self.need.is_some() {
            self.pace.excuse();
            self.report.hurry(now, 0);
        }
        let want = |(wanted, partial): Needy<'_>| {
            let is_long = partial.needed_bytes() > allowance.ordinary_bytes;
            let most_bytes = match wanted.urgent {
                _ if partial.is_full => 0,
                true => allowance.bytes(Traffic::Urgent),
                false if is_long => allowance.long_bytes,
                false => allowance.ordinary_bytes,
            };
            (wanted.id.tag(), wanted.urgent, most_bytes)
        };
        let wants = needy(view).filter(|(wanted, _)| self.drawing.has(wanted.id)).map(|payload| {
            let (tag, is_urgent, most_bytes) = want(payload);
            Want { tag, lack: payload.1, is_urgent, most_bytes, elsewhere: cx.effects.dues.beside(now, link, tag) }
        });
        let wants = Vec::from_iter(wants);
        let drawer = self.drawing.drawer.as_mut()?;
        let traffic = drawer.poll(now, &wants, out);
        let (dues, until) = drawer.expected();
        cx.effects.dues.note(link, dues, until);
        traffic
    }
}

/// Whether a shortcut and the newest release would bring the same revocation, and the other is drawn first.
fn is_held_for_other(
    view: View<'_>,
    id: PayloadId,
    now: Uptime,
    is_requested: impl Fn(PayloadId) -> bool + Copy,
) -> bool {
    shortcuts::is_needless(view, id, now, is_requested) || shortcuts::is_behind(view, id, |it, _| is_requested(it))
}

/// A revocation that might reach into the reserve is left to the requests, which share that out. So is a payload whose
/// stocked leaves have all been of no use.
fn may_draw((wanted, partial): Needy<'_>, allowance: Allowance) -> bool {
    let is_paid = !wanted.urgent || !allowance.is_metered() || 2 * partial.needed_bytes() <= allowance.ordinary_bytes;
    let has_leaves = |block| {
        let stocked = stocked_leaves(&partial.geometry, block);
        partial.end_of_stretch(stocked.start, stocked.end, true) < stocked.end
    };
    is_paid && (0..partial.geometry.blocks).any(|block| partial.need(block) > 0 && has_leaves(block))
}
