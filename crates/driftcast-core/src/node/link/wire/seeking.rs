//! Asking the peer for the shortcuts that the device has none of, and giving it those that it asks for.

use super::Peer;
use crate::node::link::tuning::SHORTCUT_TRIES;
use crate::node::link::{Context, advert};
use crate::wire::{ClassFilter, Priority};

#[derive(Default)]
pub struct Seeking {
    own: ClassFilter,
    /// The urgent digest for which the tries were made.
    digest: [u8; 4],
    tries: u8,
    /// What the peer last asked for, and could not be given then.
    theirs: ClassFilter,
}

impl Peer {
    /// Whether a report is due for the sake of a shortcut. Nobody may need it, so it never draws on a reserve.
    pub(super) fn is_seeking(&self) -> bool {
        self.seeking.own != ClassFilter::NONE && self.seeking.tries < SHORTCUT_TRIES && !self.is_held()
    }

    /// The device's own revocations come first.
    pub(super) fn review_seeking(&mut self, cx: &Context<'_>) {
        let own = if self.need == Some(Priority::Urgent) { ClassFilter::NONE } else { advert::sought(cx.view.catalog) };
        let digest = self.own.urgent_digest;
        if (own, digest) != (self.seeking.own, self.seeking.digest) {
            self.seeking = Seeking { own, digest, tries: 0, ..self.seeking };
        }
    }

    /// What the next report asks for. Where bytes are free, every report goes on asking.
    pub(super) fn take_sought(&mut self) -> ClassFilter {
        if self.is_paced() && !self.is_seeking() {
            return ClassFilter::NONE;
        }
        self.seeking.tries = self.seeking.tries.saturating_add(1);
        self.seeking.own
    }

    /// A peer that has been silent may have heard none of the tries.
    pub(super) fn seek_again(&mut self) {
        self.seeking.tries = 0;
    }

    pub(super) fn hear_sought(&mut self, cx: &Context<'_>, sought: ClassFilter) {
        self.seeking.theirs = sought;
        self.strike_given(cx);
    }

    /// Sends the shortcuts that have come since the peer asked for them.
    pub(super) fn give_sought(&mut self, cx: &mut Context<'_>) {
        if self.is_held() {
            return;
        }
        for revocation in advert::revocations(cx.view.catalog, self.seeking.theirs) {
            self.outbox.statements.push(cx.now, revocation.statement(), 1, &mut self.timers, cx.effects.counters);
        }
        self.strike_given(cx);
    }

    fn strike_given(&mut self, cx: &Context<'_>) {
        let given = advert::revocations(cx.view.catalog, self.seeking.theirs).map(|it| it.class.id());
        self.seeking.theirs.0 &= !ClassFilter::of(given).0;
    }
}
