//! A device's status, laid out for a person.

use std::fmt::{self, Display, Formatter};

use bytesize::ByteSize;
use driftcast_core::node::{ClassState, ClassStatus, ClockTrust, Progress};

use super::rollout_text::sentence;
use crate::daemon::{DaemonState, HookState};
use crate::link::TransportReport;
use crate::services::api::Overview;
use crate::words::{date, span};

impl Display for Overview {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        let (report, status) = (&self.report, &self.report.status);
        let daemon = match report.daemon {
            DaemonState::Running => "running",
            DaemonState::Stopped => "stopped",
            DaemonState::Unresponsive => "not answering, so this is read from the disk",
        };
        writeln!(f, "fleet       {}, epoch {}", status.fleet, status.epoch)?;
        writeln!(f, "daemon      {daemon}")?;
        writeln!(f, "heartbeat   {}", status.heartbeat_age_s.map_or("none".into(), ago))?;
        writeln!(f, "storage     {} of {}", size(report.storage_used_bytes), size(status.storage_cap_bytes))?;
        if report.daemon == DaemonState::Running {
            writeln!(f, "neighbours  {}", self.neighbours())?;
        }
        if !status.groups.is_empty() {
            writeln!(f, "groups      {}", Vec::from_iter(status.groups.iter().map(|name| name.as_str())).join(", "))?;
        }
        if let Some(share) = &status.first_stage {
            writeln!(f, "draw        in each stage of {share} or more")?;
        }

        let classes = status.classes.iter().map(|(name, class)| class_row(name.as_str(), class));
        table(
            f,
            ["CLASS", "STATE", "VERSION", "AGE", "CONFIRMED", "NEWEST KNOWN", "ACTIVE SINCE", "PROGRESS"],
            classes,
        )?;
        if status.classes.is_empty() {
            writeln!(f, "\nNo class has been heard of yet.")?;
        }
        let rollouts = status.classes.iter().filter_map(|(name, class)| Some((name, class.rollout.as_ref()?)));
        for (index, (name, rollout)) in rollouts.enumerate() {
            writeln!(f, "{}{name}: {}", if index == 0 { "\n" } else { "" }, sentence(rollout))?;
        }
        table(
            f,
            ["LINK", "STATE", "PEERS", "SENT", "RECEIVED", "BUDGET LEFT"],
            report.transports.iter().map(link_row),
        )?;

        for (index, problem) in self.problems().iter().enumerate() {
            writeln!(f, "{}! {problem}", if index == 0 { "\n" } else { "" })?;
        }
        Ok(())
    }
}

impl Overview {
    fn problems(&self) -> Vec<String> {
        let status = &self.report.status;
        let mut problems = Vec::new();
        problems.extend(match status.clock {
            ClockTrust::Unknown => {
                Some("the clock has stopped or gone back, so ages are unknown; a time service ends that".into())
            }
            ClockTrust::Slow => Some("the clock is behind the issuer's, so ages are unknown".into()),
            ClockTrust::Synchronised | ClockTrust::Kept => None,
        });
        problems.extend(status.needs_upgrade.clone());
        problems.extend(status.storage_trouble.iter().map(|trouble| format!("storage: {trouble}")));
        problems
            .extend(self.report.refused_reload.iter().map(|why| format!("the daemon keeps its old settings: {why}")));
        for (name, class) in &status.classes {
            let cause = if class.state == ClassState::Rejected { "the check has failed: " } else { "" };
            problems.extend(class.note.iter().map(|note| format!("{name}: {cause}{note}")));
            if class.state == ClassState::Empty && class.newest_version.is_none() {
                problems.push(format!("{name}: no release has been heard of; is `--class` spelt as it was published?"));
            }
            let is_untold = class.note.is_none()
                && class.state != ClassState::Empty
                && self.taken_classes().any(|(taken, _)| taken == name);
            problems.extend(self.class_fault(class).filter(|_| is_untold).map(|why| format!("{name}: {why}")));
        }
        for (name, hook) in &self.hooks {
            let failed = |error| match hook.failures {
                0 => format!("{name}: the hook may have failed: {error}"),
                failures => format!("{name}: the hook has failed {failures} time(s): {error}"),
            };
            problems.extend(hook.error.iter().map(failed));
            let due = status.classes.get(name).and_then(|class| class.version.or(class.removed_version));
            let is_unfinished = |due: &_| hook.state != HookState::Failed || hook.version != *due;
            let due = due.filter(is_unfinished).filter(|_| self.hook_doubt(name).is_some());
            problems.extend(due.map(|due| format!("{name}: the hook has yet to finish for {due}")));
        }
        problems.extend(self.opa_problems().map(|fault| fault.to_string()));
        // The lines above give more detail than the faults do, but must leave none of them out.
        let is_told = |name: &_| problems.iter().any(|problem| problem.starts_with(&format!("{name}: ")));
        let untold = self.faults.iter().filter(|fault| !fault.class.as_ref().is_some_and(is_told));
        problems.extend(untold.map(ToString::to_string).collect::<Vec<_>>());
        for link in &self.report.transports {
            problems.extend(link.problem.iter().map(|problem| format!("{}: {problem}", link.name)));
            if let count @ 1.. = link.too_old_peers {
                problems.push(format!(
                    "{}: {count} peer(s) were refused as too old; upgrade them to 0.2.0 or later",
                    link.name
                ));
            }
        }
        problems
    }
}

fn class_row(name: &str, class: &ClassStatus) -> [String; 8] {
    let state = match class.state {
        ClassState::Current => "current",
        ClassState::Fetching => "fetching",
        ClassState::Recovering => "recovering",
        ClassState::Waiting => "waiting",
        ClassState::NoRoom => "no-room",
        ClassState::NoKey => "no-key",
        ClassState::Rejected => "rejected",
        ClassState::Relaying => "relaying",
        ClassState::Disputed => "disputed",
        ClassState::Retired if class.rollout.is_some() => "none yet",
        ClassState::Retired => "retired",
        ClassState::Empty => "empty",
    };
    let age = |age_s: Option<f64>, show: fn(f64) -> String| class.version.map(|_| age_s.map_or("unknown".into(), show));
    [
        name.into(),
        state.into(),
        cell(class.version),
        cell(age(class.age_s, span)),
        cell(age(class.confirmed_age_s, ago)),
        cell(class.newest_version),
        cell(age(class.active_since_unix_s, date)),
        cell(class.progress.map(fetched)),
    ]
}

fn link_row(link: &TransportReport) -> [String; 6] {
    let state = if link.up { "up" } else { "down" };
    let (sent, received, left) = (size(link.sent_bytes), size(link.received_bytes), link.budget_left_bytes.map(size));
    [link.name.clone(), state.into(), link.peers.to_string(), sent, received, cell(left)]
}

/// Prints nothing if there are no rows.
fn table<const N: usize>(
    f: &mut Formatter<'_>,
    heads: [&str; N],
    rows: impl Iterator<Item = [String; N]>,
) -> fmt::Result {
    let rows: Vec<_> = [heads.map(String::from)].into_iter().chain(rows).collect();
    if rows.len() == 1 {
        return Ok(());
    }
    writeln!(f)?;
    let width = |column: usize| rows.iter().map(|row| row[column].len()).max().unwrap_or(0) + 2;
    rows.iter().try_for_each(|row| {
        let line: String = row.iter().enumerate().map(|(column, cell)| format!("{cell:0$}", width(column))).collect();
        writeln!(f, "{}", line.trim_end())
    })
}

fn cell(value: Option<impl Display>) -> String {
    value.map_or("-".into(), |value| value.to_string())
}

pub fn fetched(progress: Progress) -> String {
    format!("{} of {}", size(progress.have_bytes), size(progress.total_bytes))
}

fn size(bytes: u64) -> String {
    ByteSize(bytes).display().si().to_string()
}

fn ago(seconds: f64) -> String {
    span(seconds) + " ago"
}
