//! `/metrics`: a device's status in Prometheus's text format, built afresh for each request.

use std::collections::BTreeMap;

use driftcast_core::node::{
    ClassState, ClassStatus, Counts, Coverage, Point, ReleaseCoverage, RolloutState, RolloutStatus, StageCounts,
};
use prometheus::{CounterVec, GaugeVec, Opts, Registry, Result, TextEncoder};

use super::overview::Overview;
use crate::link::TransportReport;

/// A name, its help, and its value if that is known. An unknown value is left out rather than shown as zero.
type Column<T> = (&'static str, &'static str, fn(&T) -> Option<f64>);

const DEVICE: &[Column<Overview>] = &[
    ("epoch", "The epoch of the fleet's keys", |all| Some(all.report.status.epoch.into())),
    ("clock_ok", "0 if the clock is known to be wrong", |all| Some(all.report.status.clock_ok.into())),
    ("needs_upgrade", "1 if a signed statement needs a newer program", |all| {
        Some(all.report.status.needs_upgrade.is_some().into())
    }),
    ("storage_trouble", "1 while the disk refuses reads or writes", |all| {
        Some(all.report.status.storage_trouble.is_some().into())
    }),
    ("floor_trouble", "1 if the next start will withdraw every bundle, or cannot notice a restore", |all| {
        Some(all.report.floor_trouble.is_some().into())
    }),
    ("reload_refused", "1 if the last SIGHUP left the old settings in force", |all| {
        Some(all.report.refused_reload.is_some().into())
    }),
    ("heartbeat_age_seconds", "Age of the newest heartbeat", |all| all.report.status.heartbeat_age_s),
    ("neighbours", "Neighbours heard lately, on all links", |all| Some(all.neighbours().into())),
    ("storage_used_bytes", "Bytes that count against the cap", |all| Some(all.report.storage_used_bytes as f64)),
    ("storage_cap_bytes", "The storage cap", |all| Some(all.report.status.storage_cap_bytes as f64)),
    ("issuer_store_ok", "0 if the issuer cannot use its disk or its bucket", |all| {
        Some(all.report.issuer?.store_ok.into())
    }),
    ("issuer_suspected_theft", "1 if the issuer's key signed a release that is not in its log", |all| {
        Some(all.report.issuer?.suspected_theft.into())
    }),
    ("issuer_conflicts", "Classes or roots in conflict", |all| Some(all.report.issuer?.conflicts as f64)),
    ("issuer_classes_in_doubt", "Classes that wait for the operator", |all| {
        Some(all.report.issuer?.classes_in_doubt as f64)
    }),
];

const CLASS: &[Column<ClassStatus>] = &[
    ("bundle_active", "1 if a bundle is active", |class| Some(class.version.is_some().into())),
    ("bundle_current", "1 if no newer version is known", |class| Some((class.state == ClassState::Current).into())),
    ("bundle_rejected", "1 if the newest version failed its check", |class| {
        Some((class.state == ClassState::Rejected).into())
    }),
    ("bundle_disputed", "1 if the device keeps a version against the issuer's word", |class| {
        Some((class.state == ClassState::Disputed).into())
    }),
    ("bundle_version", "The active version", |class| Some(class.version?.0 as f64)),
    ("bundle_age_seconds", "Time since the active version was issued", |class| class.age_s),
    ("bundle_active_since_seconds", "When the bundle became active, in Unix time", |class| class.active_since_unix_s),
    ("bundle_confirmed_age_seconds", "Time since it was last known to be the newest", |class| class.confirmed_age_s),
    ("bundle_missing_bytes", "Bytes still to fetch for the newest release", |class| {
        let missing = class.progress.map(|progress| (progress.total_bytes - progress.have_bytes) as f64);
        missing.or((class.state == ClassState::Current).then_some(0.0))
    }),
];

const ROLLOUT: &[Column<RolloutStatus>] = &[
    ("staged_version", "The class's staged or scheduled version", |it| Some(it.version.0 as f64)),
    ("staged_for_device", "1 if the device is in its stage", |it| Some(it.is_in_stage.into())),
    ("staged_active", "1 if it is active", |it| Some((it.state == RolloutState::Active).into())),
    ("staged_blocked", "1 if it failed its check or cannot be taken", |it| Some(it.note.is_some().into())),
    ("staged_not_before_seconds", "Its date, in Unix time", |it| it.not_before_unix_s),
    ("staged_due_in_seconds", "The most that the device will still wait for that date", |it| it.due_in_s),
    ("staged_awaits_time", "1 if the date may have come, but no trusted time shows that", |it| {
        Some((it.state == RolloutState::AwaitsTime).into())
    }),
    ("staged_missing_bytes", "Bytes still to fetch for it", |it| {
        it.progress.map(|progress| progress.total_bytes.saturating_sub(progress.have_bytes) as f64)
    }),
];

const LINK: &[Column<TransportReport>] = &[
    ("link_up", "1 if the socket or port is open", |link| Some(link.up.into())),
    ("link_peers", "The places that frames can be sent to", |link| Some(link.peers as f64)),
    ("link_idle_peers", "Those that are only rows of a gateway's table", |link| Some(link.idle_peers as f64)),
    ("link_budget_left_bytes", "What is left of the daily budget", |link| Some(link.budget_left_bytes? as f64)),
    ("link_sent_bytes_total", "Bytes sent, with headers", |link| Some(link.sent_bytes as f64)),
    ("link_received_bytes_total", "Bytes received, with headers", |link| Some(link.received_bytes as f64)),
    ("link_send_errors_total", "Frames that the system would not send", |link| Some(link.send_errors as f64)),
    ("link_dropped_frames_total", "Broken KISS frames and bad cookies", |link| Some(link.dropped_frames as f64)),
    ("link_evicted_peers_total", "Guests that lost their place in a full table", |link| {
        Some(link.evicted_peers as f64)
    }),
    ("link_too_old_peers_total", "Peers refused for running a Driftcast before 0.2.0", |link| {
        Some(link.too_old_peers as f64)
    }),
];

const COUNTS: &[Column<Counts>] = &[
    ("coverage_current", "Devices that have the class's newest release", |counts| Some(counts.current.into())),
    ("coverage_rejected", "Devices whose check has rejected it", |counts| Some(counts.rejected.into())),
    ("coverage_sample", "All the devices that were counted", |counts| Some(counts.total() as f64)),
];

const STAGE_COUNTS: &[Column<StageCounts>] = &[
    ("coverage_staged_running", "Devices that run the class's staged release", |counts| Some(counts.running.into())),
    ("coverage_staged_rejected", "Devices whose check has rejected it", |counts| Some(counts.rejected.into())),
    ("coverage_staged_waiting", "Other devices in its stage", |counts| Some(counts.waiting.into())),
];

/// For each class, the most guests that have not shown one of its urgent releases in the time that is promised.
fn overdue(releases: &[ReleaseCoverage]) -> impl Iterator<Item = ([&str; 1], f64)> {
    const PROMISED_S: u32 = 600;
    let mut most = BTreeMap::new();
    for release in releases {
        let counts = release.guests.last().filter(|_| release.is_urgent && release.age_s > PROMISED_S);
        let lacking = counts.map_or(0, |point| point.counts.total() - u64::from(point.counts.current));
        let most = most.entry(release.class.as_str()).or_insert(0);
        *most = lacking.max(*most);
    }
    most.into_iter().map(|(class, lacking)| ([class], lacking as f64))
}

pub fn render(overview: &Overview, coverage: Option<&Coverage>) -> Result<String> {
    let (page, report) = (Page(Registry::new()), &overview.report);
    page.add(
        "build_info",
        "Always 1; the label is the program's version",
        ["version"],
        [([env!("CARGO_PKG_VERSION")], 1.0)],
    )?;
    for (name, help, value) in DEVICE {
        page.add(name, help, [], value(overview).map(|value| ([], value)))?;
    }
    for (name, help, value) in CLASS {
        let rows = overview.taken_classes().filter_map(|(class, status)| Some(([class.as_str()], value(status)?)));
        page.add(name, help, ["class"], rows)?;
    }
    for (name, help, value) in ROLLOUT {
        let rows = overview.report.status.classes.iter();
        page.add(
            name,
            help,
            ["class"],
            rows.filter_map(|(class, it)| Some(([class.as_str()], value(it.rollout.as_ref()?)?))),
        )?;
    }
    for (name, help, value) in LINK {
        page.add(
            name,
            help,
            ["link"],
            report.transports.iter().filter_map(|link| Some(([&*link.name], value(link)?))),
        )?;
    }
    let hooks = overview.hooks.keys().map(|class| ([class.as_str()], overview.hook_doubt(class).is_some().into()));
    page.add("hook_failing", "1 unless the hook is known to have succeeded for the active version", ["class"], hooks)?;
    let outdated =
        overview.taken_classes().map(|(name, class)| ([name.as_str()], overview.why_outdated(class).is_some().into()));
    page.add(
        "bundle_outdated",
        "1 if a newer version is known that is urgent or cannot be taken",
        ["class"],
        outdated,
    )?;
    let subjects = overview.taken_classes().map(|(name, _)| Some(name));
    let subjects = subjects.chain(overview.faults.iter().map(|fault| fault.class.as_ref()));
    // The issuer's daemon takes no class, and nothing is wrong with that.
    let faults = subjects
        .filter(|_| report.issuer.is_none())
        .map(|class| ([class.map_or("", |name| name.as_str())], overview.has_fault(class).into()));
    page.add(
        "fault",
        "1 if `--max-age` fails whatever its limit; with no class, for the device as a whole",
        ["class"],
        faults,
    )?;
    let silent = report.silent_machines.iter().map(|name| ([name.as_str()], 1.0));
    page.add(
        "issuer_silent_machine",
        "1 while the issuer confirms nothing for want of its answer",
        ["machine"],
        silent,
    )?;
    let stale = overview.opa_faults.keys().map(|class| ([class.as_str()], 1.0));
    page.add("stale_in_opa", "1 while OPA has something else in force than the device has", ["class"], stale)?;
    let retired = overview.retired_in_opa.iter().map(|class| ([class.as_str()], 1.0));
    page.add("retired_in_opa", "1 while OPA has not unloaded a bundle that was removed", ["class"], retired)?;
    for (name, help, count) in report.counters.iter() {
        page.add(&format!("{name}_total"), help, [], [([], count as f64)])?;
    }
    let releases = coverage.iter().flat_map(|coverage| &coverage.releases);
    let newest = BTreeMap::from_iter(releases.map(|release| (release.class.as_str(), release)));
    let versions = newest.iter().map(|(class, release)| ([*class], release.version.0 as f64));
    page.add("coverage_version", "The release that the counts are of: the newest known here", ["class"], versions)?;
    let help = "Connected devices that lack an urgent release which is over ten minutes old";
    page.add("coverage_overdue", help, ["class"], coverage.iter().flat_map(|it| overdue(&it.releases)))?;
    let groups = newest.iter().flat_map(|(class, release)| {
        let guests = release.guests.last().map(|point| point.counts).unwrap_or_default();
        [([*class, "guests"], guests), ([*class, "passers"], Point::recent(&release.passers, release.age_s))]
    });
    let groups = Vec::from_iter(groups.filter(|(_, counts)| counts.total() > 0));
    for (name, help, value) in COUNTS {
        page.add(name, help, ["class", "group"], groups.iter().filter_map(|(row, it)| Some((*row, value(it)?))))?;
    }
    for (name, help, value) in STAGE_COUNTS {
        let staged = groups.iter().filter(|([class, _], _)| newest[class].staged.is_some());
        page.add(name, help, ["class", "group"], staged.filter_map(|(row, it)| Some((*row, value(&it.staged)?))))?;
    }
    let refusals = report.counters.refused.iter().map(|(reason, _, count)| ([reason], count as f64));
    page.add("refused_total", "Frames, statements and symbols that were dropped, by reason", ["reason"], refusals)?;
    TextEncoder::new().encode_to_string(&page.0.gather())
}

struct Page(Registry);

impl Page {
    /// A name that ends in `_total` is a counter, and any other a gauge.
    fn add<'a, const N: usize>(
        &self,
        name: &str,
        help: &str,
        labels: [&str; N],
        rows: impl IntoIterator<Item = ([&'a str; N], f64)>,
    ) -> Result<()> {
        let options = Opts::new(name, help).namespace("driftcast");
        if name.ends_with("_total") {
            let counters = CounterVec::new(options, &labels)?;
            rows.into_iter().for_each(|(row, value)| counters.with_label_values(&row).inc_by(value));
            self.0.register(Box::new(counters))
        } else {
            let gauges = GaugeVec::new(options, &labels)?;
            rows.into_iter().for_each(|(row, value)| gauges.with_label_values(&row).set(value));
            self.0.register(Box::new(gauges))
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn guests_are_overdue_only_for_an_urgent_release_that_is_over_ten_minutes_old() {
        let release = |(class, is_urgent, age_s, behind): (&str, bool, u32, u32)| -> ReleaseCoverage {
            let guests =
                [serde_json::json!({"age_s": 0, "current": 50, "behind": behind, "rejected": 1, "unknown": 2})];
            let release = serde_json::json!({
                "class": class, "version": 1, "is_urgent": is_urgent, "retires": false, "issued_unix_s": 0, "age_s": age_s,
                "guests": guests, "passers": [],
            });
            serde_json::from_value(release).unwrap()
        };
        let releases =
            [("cards", true, 900, 7), ("cards", true, 700, 4), ("cards", true, 5, 99), ("maps", false, 900, 9)];
        assert_eq!(Vec::from_iter(overdue(&releases.map(release))), [(["cards"], 10.0), (["maps"], 0.0)]);
    }
}
