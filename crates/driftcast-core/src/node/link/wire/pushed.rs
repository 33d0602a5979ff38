//! News that the peer has pushed needs no report, since the driver acknowledges it in fewer bytes.

use super::Peer;
use crate::Uptime;
use crate::wire::Synopsis;

impl Peer {
    /// Whether both ends have shown each other that they know the same.
    pub fn is_level(&self) -> bool {
        self.theirs.is_some() && self.is_consistent && !self.disagrees() && self.has_echoed(self.changed_at)
    }

    /// Whether the wire has nothing to give its peer, which waits for nothing.
    pub fn is_idle(&self, now: Uptime) -> bool {
        let awaits_heartbeat =
            self.synopsis().is_some_and(|theirs| theirs.awaits_heartbeat) || self.nonces.is_asked(now);
        // A quiet peer does not always say that its last request was met, and one that needs more asks again.
        let has_lapsed = self.theirs.is_some_and(|(_, at)| now.since(at) > 4 * self.timers.timing.patience_us());
        let is_asked = self.is_asked && (!has_lapsed || self.need.is_some());
        self.is_level() && !is_asked && !self.is_held() && !awaits_heartbeat
    }

    /// Follows a push to a wire that was level. The peer knows what was pushed, unless its advert said otherwise.
    pub fn stay_level(&mut self, now: Uptime) {
        if let Some((theirs, _)) = self.theirs.as_mut().filter(|_| self.differing_digest.is_none()) {
            let Synopsis { urgent_digest, newest_urgent, .. } = self.own;
            theirs.synopsis = Synopsis { urgent_digest, newest_urgent, ..theirs.synopsis };
            (self.is_consistent, self.is_excused, self.owes_receipt) = (true, true, false);
            self.outbox.statements.forget_all_but_those_sent_since(now);
        }
    }
}
