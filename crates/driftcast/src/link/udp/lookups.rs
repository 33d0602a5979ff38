//! When a peer's name is looked up again.

use driftcast_core::Uptime;
use driftcast_core::node::Traffic;

use super::search::LONGEST_GAP_US;
use super::thrift::Thrift;
use crate::link::resolve::{self, Name};
use crate::link::{Direction, Wiring};

/// A name whose address works is looked up this often, and one whose address does not at most this often.
const GAP_US: (u64, u64) = (6 * 3_600_000_000, 10_000_000);
/// A lookup costs as much as a dozen probes, so it waits this long for a few more of those.
const DELAY_US: u64 = 3_000_000;
/// On a budget, the pause for a name with no address is this many times the wait so far.
const BACKOFF: u64 = 8;

/// How well a name's address serves.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Service {
    Good,
    /// It answers, but does not deliver.
    Poor,
    Lost,
}

#[derive(Default)]
pub struct Lookups {
    last_at: Option<Uptime>,
    /// Whether the last was made because a known address had failed.
    was_for_failure: bool,
    /// Since when no address has worked.
    lost_since: Option<Uptime>,
    /// Whether the network has changed since then and since the last lookup.
    has_network_changed: bool,
    thrift: Thrift,
}

impl Lookups {
    /// Whether to look `name` up now. If so, the budget has paid for it.
    pub fn take_turn(&mut self, wiring: &mut Wiring, name: &Name, service: Service, network_changed: bool) -> bool {
        let (now, is_lost) = (wiring.now.uptime, service == Service::Lost);
        self.lost_since = is_lost.then(|| self.lost_since.unwrap_or(now));
        self.has_network_changed = is_lost && (self.has_network_changed || network_changed);
        let is_due = self.last_at.is_none_or(|last| {
            now.since(last) >= self.gap_us(wiring, name, service, last).max(self.paced_us(wiring, name, last))
        });
        // Only a spent budget takes it from the probes' share, since a few lookups would stop the polls for minutes.
        let as_probe_at = self.last_at.filter(|_| wiring.is_holding_back());
        let traffic = if as_probe_at.is_some() { Traffic::Probe } else { Traffic::Ordinary };
        let goes = name.may_start()
            && is_due
            && self.thrift.allows(now)
            && as_probe_at.is_none_or(|at| wiring.ask_to_probe(at))
            && wiring.charge(name.lookup_bytes(), traffic);
        if goes {
            // With no address to probe, lookups may have twice their part.
            let bytes = name.lookup_bytes() / if name.addresses.is_empty() { 2 } else { 1 };
            self.thrift.spend(now, bytes, wiring.spec().budget_bytes_per_day);
            self.was_for_failure = service != Service::Good && !name.addresses.is_empty();
            (self.last_at, self.has_network_changed) = (Some(now), false);
        }
        goes
    }

    /// The pause after the `last` one, on a link without a budget.
    fn gap_us(&self, wiring: &Wiring, name: &Name, service: Service, last: Uptime) -> u64 {
        let (least_us, most_us) = match name.addresses[..] {
            [] => (resolve::FIRST_RETRY_US, resolve::LAST_RETRY_US),
            _ => (GAP_US.1, resolve::REFRESH_US),
        };
        match self.lost_since {
            Some(_) if self.has_network_changed => least_us,
            Some(since) if wiring.now.uptime.since(since) < DELAY_US && !name.addresses.is_empty() => GAP_US.0,
            Some(since) => (last.since(since) / 2).clamp(least_us, most_us),
            // A beam never hears that its peer has moved.
            None if service == Service::Poor || wiring.spec().direction == Direction::Send => most_us,
            None => GAP_US.0,
        }
    }

    /// The pause that a budget asks for, so that what may be spent at once lasts through a long outage.
    fn paced_us(&self, wiring: &Wiring, name: &Name, last: Uptime) -> u64 {
        let [quick_us, steady_us] =
            [name.lookup_bytes() / 8, 2 * name.lookup_bytes()].map(|it| wiring.probe_gap_us(it));
        if name.addresses.is_empty() {
            let waited_us = self.lost_since.filter(|_| !self.has_network_changed).map_or(0, |since| last.since(since));
            (BACKOFF * waited_us).clamp(quick_us, steady_us).min(LONGEST_GAP_US)
        } else if wiring.is_holding_back() {
            steady_us
        } else {
            LONGEST_GAP_US.min(if self.was_for_failure { steady_us } else { quick_us })
        }
    }
}

#[cfg(test)]
mod tests {
    use driftcast_core::Now;

    use super::*;
    use crate::link::Accounts;
    use crate::link::udp::budget_tests::new_node;

    /// The seconds at which a name is looked up, if its address fails after a minute or it never has one.
    fn lookups(seconds: u64, budget: &str, has_address: bool) -> Vec<u64> {
        let (data, mut name) = (tempfile::tempdir().unwrap(), Name::new("gateway.example.net:7402"));
        let spec = format!("udp://0.0.0.0:0?peer={}&budget={budget}", name.text).parse().unwrap();
        let mut accounts = Accounts::new(spec, data.path(), std::time::Duration::MAX, Now::default()).unwrap();
        let (mut node, mut lookups) = (new_node(0), Lookups::default());
        let is_looked_up = |at_s: &u64| {
            let mut wiring = accounts.wiring(&mut node, Now { uptime: Uptime(at_s * 1_000_000), ..Now::default() });
            let service = if name.addresses.is_empty() || *at_s >= 60 { Service::Lost } else { Service::Good };
            let goes = lookups.take_turn(&mut wiring, &name, service, false);
            name.addresses = Vec::from_iter(has_address.then(|| ([127, 0, 0, 1], 7402).into()));
            goes
        };
        (0..seconds).filter(is_looked_up).collect()
    }

    #[test]
    fn a_small_budget_looks_a_failed_name_up_at_once_and_then_keeps_the_ten_minutes_for_hours() {
        let times = lookups(7_200, "300kB", true);
        assert!(times[1] < 70 && times.len() > 15 && times.windows(2).all(|it| it[1] - it[0] <= 480), "{times:?}");
    }

    #[test]
    fn a_name_that_is_gone_takes_a_bounded_part_of_the_budget() {
        for (has_address, most_bytes) in [(true, 26_000), (false, 51_000)] {
            let bytes = lookups(86_400, "200kB", has_address).len() * 540;
            assert!((most_bytes / 2..most_bytes).contains(&bytes), "{bytes}");
        }
    }
}
