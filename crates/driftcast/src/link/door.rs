//! How often strangers are answered, so that no flood of them can take the link's rate or budget, or another's turn.

use std::hash::{BuildHasher, Hash, RandomState};
use std::net::SocketAddr;

use driftcast_core::Uptime;
use driftcast_core::budget::Meter;
use driftcast_core::node::Traffic;
use driftcast_core::pace::Pacer;

use super::Wiring;
use super::control::{self, Control};
use super::cookie::Cookies;
use super::datagram::{self, host_of};
use super::seal::Word;

/// Once challenges have had half of their share, an address gets one at most this often. Until then nothing is kept.
const CHALLENGE_GAP_US: u64 = 200_000;
/// Challenges take at most one part in this many of the link's rate.
const CHALLENGE_RATE_DIVISOR: u64 = 20;
/// Beyond the first half of that share, all the ports of one host get at most one part in this many of it.
const HOST_CHALLENGE_DIVISOR: u64 = 4;
/// Answers to polls cannot wait, and are dropped beyond one part in this many of it.
const ANSWER_RATE_DIVISOR: u64 = 2;
/// When a budget's upkeep runs low, an address's answers take at most one part in this many of its refill.
const UPKEEP_DIVISOR: u64 = 8;
/// It may still be answered this often, which leaves most of the ten minutes in which a revocation is promised.
const LONGEST_GAP_US: u64 = 200_000_000;
/// A host may be a carrier's NAT, so all its addresses together get the whole of that refill, and this part of the
/// budget at once.
const HOST_BURST_DIVISOR: u64 = 1_000;
const SLOTS: usize = 4_096;

/// Each has turns of its own, so that the guests behind a carrier's address cannot keep a newcomer out.
#[derive(Clone, Copy, Hash)]
enum Answer {
    Challenge,
    Report,
}

/// When each slot of keys may next be answered. A flood from one takes only its own slot's turns.
struct Turns {
    next_at: Vec<Uptime>,
    slots: RandomState,
}

impl Turns {
    fn new() -> Self {
        Self { next_at: Vec::new(), slots: RandomState::new() }
    }

    fn next_at(&mut self, key: impl Hash) -> &mut Uptime {
        self.next_at.resize(SLOTS, Uptime(0));
        &mut self.next_at[self.slots.hash_one(key) as usize % SLOTS]
    }

    /// Turns come once in `gap_us`, and `burst` more may be taken ahead of their time.
    fn take(&mut self, now: Uptime, key: impl Hash, gap_us: u64, burst: u64) -> bool {
        let next = self.next_at(key);
        (now + burst * gap_us >= *next).then(|| *next = now.max(*next) + gap_us).is_some()
    }
}

/// What a door may spend.
#[derive(Clone, Copy)]
pub struct Limits<'a> {
    pub now: Uptime,
    rate_bps: u64,
    /// The link's meter, and its budget's bytes a day.
    budget: Option<(&'a Meter, u64)>,
}

impl<'a> Limits<'a> {
    pub fn of(wiring: &'a Wiring) -> Self {
        let budget = wiring.meter().zip(wiring.spec().budget_bytes_per_day);
        Self { now: wiring.now.uptime, rate_bps: wiring.spec().rate_bps, budget }
    }

    pub fn of_rate(now: Uptime, rate_bps: u64) -> Self {
        Self { now, rate_bps, budget: None }
    }
}

/// What to do about a stranger's frame.
pub enum Verdict {
    /// It has echoed its cookie.
    Admit {
        round_trip_us: u64,
        word: Option<Word>,
        /// See [`Control::UsualEcho`].
        is_usual: bool,
    },
    /// A challenge, or the reply to an inquiry.
    Answer(Control),
    /// The frame counts as dropped.
    Refuse,
    Ignore,
}

pub struct Door {
    addresses: Turns,
    hosts: Turns,
    /// The hosts' turns at the second half of the challenges.
    challenged_hosts: Turns,
    /// All challenges, and those of the first half.
    challenges: [Pacer; 2],
    answers: Pacer,
}

impl Door {
    pub fn new() -> Self {
        // Trucks that lost their gateway together also come back together.
        let (challenges, answers) = ([Pacer::by_the_second(), Pacer::by_the_second()], Pacer::by_the_second());
        Self { addresses: Turns::new(), hosts: Turns::new(), challenged_hosts: Turns::new(), challenges, answers }
    }

    pub fn judge(
        &mut self,
        limits: &Limits,
        cookies: &Cookies,
        from: SocketAddr,
        frame: &[u8],
        heartbeat_age_us: impl FnOnce() -> u64,
    ) -> Verdict {
        let admit = |cookie, word, is_usual| {
            let age_us = cookies.age_us(limits.now, from, &cookie);
            age_us.map_or(Verdict::Refuse, |round_trip_us| Verdict::Admit { round_trip_us, word, is_usual })
        };
        match Control::parse(frame) {
            Some(Control::Echo(cookie)) => admit(cookie, None, false),
            Some(Control::SealedEcho(cookie, word)) => admit(cookie, Some(word), false),
            Some(Control::UsualEcho(cookie, word)) => admit(cookie, Some(word), true),
            // Never answered, or two daemons could be set to challenge each other for ever.
            Some(Control::Challenge(_)) => Verdict::Refuse,
            _ if frame.len() < control::FRAME_BYTES || !self.may_challenge(limits, from) => Verdict::Ignore,
            Some(Control::Inquiry { id }) => {
                Verdict::Answer(Control::Report { id, received_bytes: 0 }.into_reply(heartbeat_age_us(), false))
            }
            _ => Verdict::Answer(Control::Challenge(cookies.make(limits.now, from))),
        }
    }

    fn may_challenge(&mut self, limits: &Limits, to: SocketAddr) -> bool {
        let (now, wire_bytes) = (limits.now, control::FRAME_BYTES + datagram::overhead_bytes(to));
        let rate_bps = limits.rate_bps / CHALLENGE_RATE_DIVISOR;
        let is_spare = self.challenges[1].free_at() <= now;
        let host_gap_us = (HOST_CHALLENGE_DIVISOR * wire_bytes as u64 * 8_000_000).div_ceil(rate_bps.max(1));
        let may = self.challenges[0].free_at() <= now
            && (is_spare || now >= *self.addresses.next_at(to))
            && (is_spare || self.challenged_hosts.take(now, host_of(to), host_gap_us, 1_000_000 / host_gap_us))
            && ((is_spare && limits.budget.is_none()) || self.addresses.take(now, to, CHALLENGE_GAP_US, 0))
            && self.may_spend(limits, to, Answer::Challenge, wire_bytes);
        if may {
            self.challenges[0].spend(now, wire_bytes, rate_bps);
            self.challenges[1].spend(now, if is_spare { wire_bytes } else { 0 }, rate_bps / 2);
        }
        may
    }

    /// Whether a peer's poll may be answered. The last of a budget's upkeep is for those who have yet to get in.
    pub fn may_answer(&mut self, limits: &Limits, to: SocketAddr, wire_bytes: usize, traffic: Traffic) -> bool {
        let is_scarce = limits.budget.is_some_and(|(meter, _)| meter.is_upkeep_scarce());
        let may = (traffic == Traffic::Urgent
            || (!is_scarce && self.may_spend(limits, to, Answer::Report, wire_bytes)))
            && self.answers.free_at() <= limits.now;
        if may {
            self.answers.spend(limits.now, wire_bytes, limits.rate_bps / ANSWER_RATE_DIVISOR);
        }
        may
    }

    /// Whether the budget can spare an answer that carries no urgent data forward.
    fn may_spend(&mut self, limits: &Limits, to: SocketAddr, answer: Answer, wire_bytes: usize) -> bool {
        let Some((meter, bytes_per_day)) = limits.budget.filter(|(meter, _)| meter.is_upkeep_low()) else {
            return true;
        };
        let (now, interval_us) = (limits.now, meter.upkeep_interval_us(wire_bytes));
        let burst = bytes_per_day / HOST_BURST_DIVISOR / wire_bytes as u64;
        let [address_gap_us, host_gap_us] = [UPKEEP_DIVISOR, 1].map(|times| (times * interval_us).min(LONGEST_GAP_US));
        now >= *self.addresses.next_at((to, answer))
            && self.hosts.take(now, (host_of(to), answer), host_gap_us, burst)
            && self.addresses.take(now, (to, answer), address_gap_us, 0)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_host_that_knocks_from_all_its_ports_leaves_challenges_for_others() {
        let (mut door, cookies) = (Door::new(), Cookies::new(&[7; 64]));
        let poll = Control::Poll { id: 1, padded_to: 0 }.to_frame();
        let mut challenged = 0;
        for port in 0..50_000 {
            let limits = Limits::of_rate(Uptime(1_000_000 + u64::from(port) * 400), 1_000_000);
            let mut knock = |from: ([u8; 4], u16)| door.judge(&limits, &cookies, from.into(), &poll, || 0);
            knock(([192, 0, 2, 1], port));
            if port % 500 == 0 {
                challenged += u32::from(matches!(knock(([198, 51, 100, (port / 500) as u8], 1)), Verdict::Answer(_)));
            }
        }
        assert!(challenged >= 90, "{challenged} of 100");
    }
}
