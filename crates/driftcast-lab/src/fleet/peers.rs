//! What a host knows of the others: when each was last heard, and how far its clock is from this one's.

use std::collections::VecDeque;
use std::sync::Mutex;
use std::time::Duration;

use super::clock::Clock;
use super::log::Line;
use super::placement::HostId;
use crate::locked;

/// The real time between two pulses from one host to another.
pub const PULSE_PERIOD: Duration = Duration::from_secs(1);
/// A host counts as out of reach once it has been silent for this long, in real time.
pub const SILENCE: Duration = Duration::from_millis(3500);
/// Issuer machines pulse each other ten times as often, and one publishes in place of another after this silence.
const ISSUER_SILENCE: Duration = Duration::from_secs(1);
/// The most by which two clocks may differ, in scenario time. The referee allows no more.
const MAX_OFFSET_US: i64 = 500_000;
/// An offset rests on this many pulses, as in NTP's clock filter. More would lag behind a clock that is being corrected.
const GAPS_KEPT: usize = 8;

pub struct Peers {
    me: HostId,
    clock: Clock,
    peers: Mutex<Vec<Peer>>,
}

#[derive(Clone, Default)]
struct Peer {
    /// When it was last heard; 0 if never.
    heard_us: u64,
    /// When it was first heard after its last silence.
    heard_since_us: u64,
    /// Whether the record says that it can be heard.
    is_found: bool,
    /// For the last pulses, this clock at the arrival less the peer's at the sending.
    gaps_us: VecDeque<i64>,
    /// This clock less the peer's.
    offset_us: i64,
}

impl Peers {
    pub fn new(me: HostId, hosts: usize, clock: Clock) -> Self {
        Self { me, clock, peers: Mutex::new(vec![Peer::default(); hosts]) }
    }

    /// Notes a datagram that left at `sent_us` by this host's clock, and arrived at `now_us`.
    pub fn note_heard(&self, host: HostId, sent_us: u64, now_us: u64) {
        let peer = &mut locked(&self.peers)[usize::from(host)];
        if peer.heard_us == 0 || now_us >= peer.heard_us + self.clock.span_us(SILENCE) {
            // A frame is on the air from its sending. The peer may also have started again, with another clock.
            peer.heard_since_us = sent_us.min(now_us);
            peer.gaps_us.clear();
        }
        peer.heard_us = now_us;
    }

    /// Estimates the offset as NTP does: the gap each way is the path's delay plus or minus the offset, and the least
    /// gaps are the most exact. `gap_there_us` is the peer's [`Self::least_gap_us`] for this host.
    pub fn note_pulse(&self, host: HostId, gap_us: i64, gap_there_us: Option<i64>) {
        let peer = &mut locked(&self.peers)[usize::from(host)];
        peer.gaps_us.truncate(GAPS_KEPT - 1);
        peer.gaps_us.push_front(gap_us);
        if let Some((least_us, there_us)) = peer.gaps_us.iter().min().zip(gap_there_us) {
            peer.offset_us = (least_us.saturating_sub(there_us) / 2).clamp(-MAX_OFFSET_US, MAX_OFFSET_US);
        }
    }

    pub fn least_gap_us(&self, host: HostId) -> Option<i64> {
        locked(&self.peers)[usize::from(host)].gaps_us.iter().copied().min()
    }

    /// What this host's clock read when the peer's read `at_us`.
    pub fn local_us(&self, host: HostId, at_us: u64) -> u64 {
        at_us.saturating_add_signed(locked(&self.peers)[usize::from(host)].offset_us)
    }

    /// For an issuer machine: whether one before it is up. Until they have had time to be heard, they count as up.
    pub fn hears_a_lower_host(&self, listening_since_us: u64) -> bool {
        let since_us = self.clock.now_us().saturating_sub(self.clock.span_us(ISSUER_SILENCE));
        locked(&self.peers)[..usize::from(self.me)].iter().any(|peer| peer.heard_us.max(listening_since_us) >= since_us)
    }

    /// Reports each host that has fallen silent or come back since the last call.
    pub fn watch(&self, mut report: impl FnMut(Line)) {
        let (now_us, silence_us) = (self.clock.now_us(), self.clock.span_us(SILENCE));
        for (host, peer) in (0..).zip(locked(&self.peers).iter_mut()) {
            let is_heard = peer.heard_us > 0 && now_us < peer.heard_us + silence_us;
            match (std::mem::replace(&mut peer.is_found, is_heard), is_heard) {
                (false, true) => report(Line::Found { host, at_us: peer.heard_since_us }),
                (true, false) => report(Line::Lost { host, at_us: peer.heard_us }),
                _ => {}
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_difference_of_clocks_is_taken_out_and_the_path_s_delay_is_not() {
        let clock = Clock::new(0.0, 1.0);
        let (ahead, behind) = (Peers::new(0, 2, clock), Peers::new(1, 2, clock));
        // Host 0 is 45 ms ahead. The path takes 10 ms at best, and sometimes far longer.
        for queued_us in [900_000, 3_000, 0, 70_000] {
            ahead.note_pulse(1, 45_000 + 10_000 + queued_us, behind.least_gap_us(0));
            behind.note_pulse(0, -45_000 + 10_000 + queued_us / 3, ahead.least_gap_us(1));
        }
        assert_eq!((ahead.local_us(1, 1_000_000), behind.local_us(0, 1_000_000)), (1_045_000, 955_000));
        for _ in 0..=GAPS_KEPT {
            ahead.note_pulse(1, 145_000 + 10_000, behind.least_gap_us(0));
            behind.note_pulse(0, -145_000 + 10_000, ahead.least_gap_us(1));
        }
        assert_eq!(ahead.local_us(1, 1_000_000), 1_145_000, "after a clock has been corrected");
    }
}
