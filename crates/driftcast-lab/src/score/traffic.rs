//! What each link costs a device in a day.

use std::collections::BTreeMap;
use std::fmt;

use serde::Serialize;

use crate::record::Totals;
use crate::scenario::{DeviceId, Scenario};

const DAY_S: f64 = 86_400.0;

/// The bytes that the devices on one link would send and receive in 24 hours like the run. The issuer is left out.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub struct DailyBytes {
    pub median_sent: u64,
    pub most_sent: u64,
    pub median_received: u64,
    pub most_received: u64,
}

impl DailyBytes {
    /// For each link that some device has.
    pub(super) fn by_link(scenario: &Scenario, totals: &BTreeMap<DeviceId, Totals>) -> BTreeMap<String, Self> {
        let daily = |name: &str, counts: fn(&Totals) -> &BTreeMap<String, u64>| {
            let of_devices = totals.iter().filter(|(device, _)| **device != DeviceId::ISSUER);
            let mut bytes: Vec<_> = of_devices.filter_map(|(_, totals)| counts(totals).get(name).copied()).collect();
            bytes.sort_unstable();
            let figures = [*bytes.get(bytes.len().checked_sub(1)? / 2)?, *bytes.last()?];
            Some(figures.map(|bytes| (bytes as f64 * DAY_S / scenario.spec.duration_s) as u64))
        };
        let of_link = |name: &String| {
            let [median_sent, most_sent] = daily(name, |totals| &totals.sent_bytes)?;
            let [median_received, most_received] = daily(name, |totals| &totals.received_bytes).unwrap_or_default();
            Some((name.clone(), Self { median_sent, most_sent, median_received, most_received }))
        };
        scenario.spec.links.keys().filter_map(of_link).collect()
    }
}

impl fmt::Display for DailyBytes {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { median_sent, most_sent, median_received, most_received } = self;
        write!(
            f,
            "sends {median_sent} bytes a day (at most {most_sent}) and receives {median_received} (at most {most_received})"
        )
    }
}
