//! When to try a name's other addresses, although the one in use answers. It has no I/O.
//!
//! A search lasts while heartbeats are stale, or while something that the node lacks is overdue. Each of its *rounds*
//! tries every other address, and only the rounds are paced.

use std::net::SocketAddr;

use driftcast_core::Uptime;

use super::thrift::Thrift;

/// The longest pause between two tries that keeps the ten minutes.
pub const LONGEST_GAP_US: u64 = 480_000_000;
/// Something is overdue once it has been lacked this long, unless it comes fast enough to be whole within the second time.
const PATIENCE_US: (u64, u64) = (60_000_000, 300_000_000);
/// A round that is due waits for between these times. A gateway's trucks then do not all arrive at another at once, and
/// one that has just been reached can first bring what is lacking.
const WAIT_US: (u64, u64) = (5_000_000, 20_000_000);
/// A round's trials start this far apart, so that a good answer spares the rest.
const STEP_US: u64 = 3_000_000;
/// The pause between rounds is half of the search so far, and at least this.
const LEAST_GAP_US: u64 = 60_000_000;
/// A revocation of which nothing has come for this long is worth a move to any other gateway. A crowded one takes less.
const WITHHELD_US: u64 = 240_000_000;
/// About what a trial costs.
const TRIAL_BYTES: usize = 700;

/// How the address in use is doing.
#[derive(Clone, Copy, Default)]
pub struct Signs {
    /// While it does not answer, knocks are cheaper than trials.
    pub is_lost: bool,
    /// Whether the node's heartbeat looks stale, and whether the peer says that its own is. A wrong clock can keep either true.
    pub stale: [bool; 2],
    /// What is lacked and would be paid for: releases, urgent bytes and routine bytes.
    pub lacked: [u64; 3],
    /// The link's own rate, which no other address could better.
    pub rate_bps: Option<u64>,
}

#[derive(Default)]
pub struct Search {
    lacks: [Option<Lack>; 3],
    since: Option<Uptime>,
    due_at: Uptime,
    /// Whether a revocation may have become overdue since the last round. No budget then delays the next.
    is_pressing: bool,
    stale: [bool; 2],
    /// Whether a sign of staleness has appeared since the last round. The next may then draw on `spare`.
    is_newly_stale: bool,
    starts_at: Option<Uptime>,
    /// The rest of the round, last first, and when the next of them is tried.
    untried: Vec<SocketAddr>,
    step_at: Uptime,
    thrift: Thrift,
    /// Repeated rounds cannot spend this.
    spare: Thrift,
}

#[derive(Clone, Copy)]
struct Lack {
    since: Uptime,
    left: u64,
    /// When some of it last came.
    fed_at: Option<Uptime>,
    /// How much has come `since` then.
    got: u64,
    /// The same, with what has rightly gone ahead of it.
    carried: u64,
    is_overdue: bool,
    was_overdue: bool,
}

impl Lack {
    fn new(since: Uptime, left: u64) -> Self {
        Self { since, left, fed_at: None, got: 0, carried: 0, is_overdue: false, was_overdue: false }
    }

    /// Gives it its time afresh whenever the link has been two thirds full for a minute. Headers take much of the rest.
    fn excuse(&mut self, now: Uptime, bytes: u64, rate_bps: Option<u64>) {
        self.carried += bytes;
        let waited_us = now.since(self.since);
        let is_full = |rate_bps| self.carried as f64 * 8e6 / waited_us as f64 >= rate_bps as f64 * 2.0 / 3.0;
        if waited_us >= PATIENCE_US.0 && rate_bps.is_some_and(is_full) {
            *self = Self::new(now, self.left);
        }
    }

    /// Returns whether it has just become overdue.
    fn follow(&mut self, now: Uptime, left: u64) -> bool {
        // What nobody can give must not hide what is lacked next.
        if self.is_overdue && left > self.left {
            *self = Self { was_overdue: true, ..Self::new(now, self.left) };
        }
        self.fed_at = if left < self.left { Some(now) } else { self.fed_at };
        self.got += std::mem::replace(&mut self.left, left).saturating_sub(left);
        let (waited_us, share) = (now.since(self.since), self.got as f64 / (self.got + left) as f64);
        let is_late = waited_us >= PATIENCE_US.0.max((share * PATIENCE_US.1 as f64) as u64);
        self.was_overdue |= is_late;
        is_late && !std::mem::replace(&mut self.is_overdue, true)
    }
}

impl Search {
    pub fn is_on(&self) -> bool {
        self.since.is_some()
    }

    /// Whether a release or a revocation's bytes have long been lacked in vain.
    pub fn is_withheld(&self, now: Uptime) -> bool {
        self.lacks[..2].iter().flatten().any(|lack| now.since(lack.fed_at.unwrap_or(lack.since)) >= WITHHELD_US)
    }

    /// The name has gained an address.
    pub fn hurry(&mut self) {
        self.due_at = Uptime(0);
    }

    /// Another address is in use, and is given its time to deliver.
    pub fn note_move(&mut self) {
        self.lacks = Default::default();
    }

    /// The address to try now, if any. Call it every second.
    pub fn next(
        &mut self,
        now: Uptime,
        signs: Signs,
        others: &[SocketAddr],
        budget: Option<u64>,
    ) -> Option<SocketAddr> {
        let mut bytes = 0;
        for (lack, left) in self.lacks.iter_mut().zip(signs.lacked).skip(1) {
            let Some(lack) = lack else { continue };
            bytes += lack.left.saturating_sub(left);
            lack.excuse(now, bytes, signs.rate_bps);
        }
        for ((lack, left), may_be_urgent) in self.lacks.iter_mut().zip(signs.lacked).zip([true, true, false]) {
            *lack = (left > 0).then(|| lack.unwrap_or(Lack::new(now, left)));
            if lack.as_mut().is_some_and(|lack| lack.follow(now, left)) {
                (self.due_at, self.is_pressing) = (now, self.is_pressing || may_be_urgent);
            }
        }
        if std::mem::replace(&mut self.stale, signs.stale).into_iter().zip(signs.stale).any(|(was, is)| is && !was) {
            (self.due_at, self.is_newly_stale) = (now, true);
        }
        if !signs.stale.contains(&true) && !self.lacks.iter().flatten().any(|lack| lack.was_overdue) {
            let Self { lacks, thrift, spare, .. } = std::mem::take(self);
            *self = Self { lacks, thrift, spare, ..Self::default() };
            return None;
        }
        let since = *self.since.get_or_insert(now);
        if signs.is_lost {
            return None;
        }
        self.untried.retain(|address| others.contains(address));
        let payer = if self.is_newly_stale && !self.thrift.allows(now) { &mut self.spare } else { &mut self.thrift };
        let is_due = self.untried.is_empty() && now >= self.due_at && (self.is_pressing || payer.allows(now));
        if is_due && now >= *self.starts_at.get_or_insert_with(|| now + fastrand::u64(WAIT_US.0..=WAIT_US.1)) {
            self.untried.extend(others.iter().rev());
            payer.spend(now, others.len() * TRIAL_BYTES, budget);
            self.due_at = now + (now.since(since) / 2).clamp(LEAST_GAP_US, LONGEST_GAP_US - WAIT_US.1);
            (self.starts_at, self.is_pressing, self.is_newly_stale) = (None, false, false);
        }
        self.untried.pop_if(|_| now >= self.step_at).inspect(|_| self.step_at = now + STEP_US)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const STALE: Signs = Signs { is_lost: false, stale: [true; 2], lacked: [0; 3], rate_bps: None };

    /// The second and the port of each trial of three other addresses.
    fn trials(seconds: u64, budget: Option<u64>, signs: impl Fn(u64) -> Signs) -> Vec<(u64, u16)> {
        let (mut search, others) = (Search::default(), [1, 2, 3].map(|port| SocketAddr::from(([127, 0, 0, 1], port))));
        let trial = |at_s| Some((at_s, search.next(Uptime(at_s * 1_000_000), signs(at_s), &others, budget)?.port()));
        (0..seconds).filter_map(trial).collect()
    }

    fn lacking(lacked: [u64; 3]) -> Signs {
        Signs { lacked, ..Signs::default() }
    }

    #[test]
    fn one_round_tries_every_address_on_the_smallest_budget() {
        assert!(matches!(trials(30, Some(100_000), |_| STALE)[..], [(5.., 1), (_, 2), (_, 3)]));
    }

    #[test]
    fn a_day_without_heartbeats_costs_an_eighth_of_a_budget_and_without_one_keeps_the_ten_minutes() {
        assert!(trials(86_400, Some(1_000_000), |_| STALE).len() * TRIAL_BYTES < 130_000);
        let free = trials(86_400, None, |_| STALE);
        assert!(free.len() > 500 && free.windows(2).all(|pair| pair[1].0 - pair[0].0 <= 480));
    }

    #[test]
    fn a_trickle_or_other_data_does_not_excuse_a_revocation() {
        for bytes_a_second in [0, 30] {
            let signs = |at_s| lacking([0, 100_000 - bytes_a_second * at_s, 9_000_000 - 90_000 * at_s]);
            assert!(matches!(trials(90, None, signs)[..], [(65.., 1), _, _]));
        }
    }

    #[test]
    fn a_steady_download_and_a_lost_peer_cause_no_trial() {
        assert_eq!(trials(600, None, |at_s| lacking([0, 0, 250_000u64.saturating_sub(1_000 * at_s)])), []);
        assert_eq!(trials(600, None, |_| Signs { is_lost: true, ..STALE }), []);
    }

    #[test]
    fn vain_rounds_do_not_delay_the_one_for_a_gateway_that_turns_stale() {
        for between in [[false, false], [true, false]] {
            let signs = |at_s| if (3_000..3_200).contains(&at_s) { Signs { stale: between, ..STALE } } else { STALE };
            assert_eq!(trials(3_230, Some(100_000), signs).iter().filter(|(at_s, _)| *at_s >= 3_200).count(), 3);
        }
    }

    #[test]
    fn staleness_that_comes_and_goes_all_day_costs_a_quarter_of_a_budget() {
        let signs = |at_s| Signs { stale: [false, at_s % 60 < 30], ..STALE };
        assert!(trials(86_400, Some(1_000_000), signs).len() * TRIAL_BYTES < 260_000);
    }

    #[test]
    fn a_full_link_excuses_a_long_download_and_what_waits_behind_it_until_it_stalls() {
        let slow = |lacked| Signs { rate_bps: Some(4_000), ..lacking(lacked) };
        let left = |at_s: u64| 900_000 - 420 * at_s.min(1_200);
        assert!(matches!(trials(1_290, None, |at_s| slow([0, left(at_s), 500]))[..], [(1_260.., 1), _, _]));
        assert!(matches!(trials(90, None, |at_s| slow([0, 500, left(at_s)]))[..], [(65.., 1), _, _]));
    }

    #[test]
    fn hours_of_vain_rounds_do_not_delay_the_one_for_a_new_revocation() {
        let signs = |at_s| lacking([0, if at_s < 30_000 { 500 } else { 900 }, 0]);
        let late = trials(30_090, Some(100_000), signs).into_iter().filter(|(at_s, _)| *at_s >= 30_000);
        assert_eq!(late.count(), 3);
    }
}
