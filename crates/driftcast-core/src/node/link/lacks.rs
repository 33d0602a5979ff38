//! What a node still waits for. A driver that can choose among peers judges them by it.

use super::Allowance;
use super::budget::admission::{Admission, Verdict};
use super::view::needy;
use crate::Uptime;
use crate::node::Node;
use crate::node::catalog::Class;

impl Node {
    /// What is lacking of each urgent, or each routine, payload on the cheapest routes of the device's own classes.
    pub(crate) fn own_needs(&self, is_urgent: bool) -> impl Iterator<Item = u64> {
        let own =
            self.state.wanted().iter().filter(move |it| it.taken && it.instead_of.is_none() && it.urgent == is_urgent);
        let partials = own.filter_map(|wanted| self.state.payloads.holdings.get(&wanted.id)?.partial());
        partials.map(|partial| partial.needed_bytes()).filter(|bytes| *bytes > 0)
    }

    /// The wrapping sum of its own classes' newest versions, where those are routine.
    pub(crate) fn own_routine_versions(&self) -> u64 {
        let own = self.state.catalog.classes.values().filter(|class| class.takes).filter_map(|it| it.newest.as_ref());
        own.filter(|it| it.version > it.urgent).fold(0, |sum, release| sum.wrapping_add(release.version.0))
    }

    /// The age of the issuer's newest heartbeat, or the time since it came if the clocks do not tell more. It is
    /// `u64::MAX` if there is none, or if it was stored and nothing has timed the stop.
    pub fn heartbeat_age_us(&self, now: Uptime) -> u64 {
        let sources = self.state.for_status();
        let dates = &sources.catalog.heartbeat_dates;
        self.heartbeat().and_then(|it| dates.least_age_us(it.time, &sources.clock, now)).unwrap_or(u64::MAX)
    }

    /// How many of the device's classes have a version in the heartbeat whose release has not come.
    pub fn lacked_releases(&self) -> u64 {
        let Some(heartbeat) = self.heartbeat() else { return 0 };
        let is_behind = |class: &&Class| {
            let listed = heartbeat.version_of(class.name.id()).unwrap_or_else(|| heartbeat.least_of(&class.name));
            class.takes && listed > class.newest_version().max(class.active_version())
        };
        self.state.catalog.classes.values().filter(is_behind).count() as u64
    }

    /// The urgent and the routine bytes that the device lacks for its own classes, and that a wire with this allowance
    /// would fetch just now.
    pub fn lacked_bytes(&mut self, allowance: Allowance) -> [u64; 2] {
        let view = self.state.for_links().0;
        let (admission, mut lacked_bytes) = (Admission::new(view, allowance, false), [0; 2]);
        for payload @ (wanted, partial) in needy(view).filter(|(it, _)| it.taken && it.instead_of.is_none()) {
            let bytes = partial.needed_bytes();
            let is_paid_for = allowance.ordinary_bytes > 0 || (wanted.urgent && bytes <= allowance.urgent_bytes);
            if is_paid_for && admission.judge(payload) == Verdict::Symbols {
                lacked_bytes[usize::from(!wanted.urgent)] += bytes;
            }
        }
        lacked_bytes
    }
}
