//! `driftcast-lab merge`: joins the hosts' logs into one record, and writes the scenario as it really ran.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::process::ExitCode;

use anyhow::{Context, Result, ensure};
use serde::Serialize;

use super::health::Health;
use super::log::{self, Life, Line, Run};
use super::outage::Outages;
use super::placement::{HostId, Placement};
use super::{as_run, fingerprint};
use crate::record::{self, AS_RUN_FILE, Event, EventKind, RECORD_FILE, Totals};
use crate::scenario::{Action, Scenario, seconds};

const AS_RUN_CONTACTS_FILE: &str = "as-run-contacts.csv";
pub const HOSTS_REPORT_FILE: &str = "hosts.json";

#[derive(clap::Args, Debug)]
pub struct Args {
    /// The scenario that the hosts ran.
    pub scenario: PathBuf,
    /// The folder that holds every host's `host-N` folder. The results are written here too.
    pub out: PathBuf,
}

#[derive(Serialize)]
struct HostReport {
    host: HostId,
    kept_up: bool,
    #[serde(flatten)]
    health: Health,
}

/// Merges, reports and scores. The code is 1 if a promise is broken.
pub fn run(args: &Args) -> Result<ExitCode> {
    let scenario = Scenario::load(&args.scenario)?;
    let (run, hosts) = read_hosts(&scenario, &args.out)?;
    let placement = Placement::new(&scenario, run.hosts)?;
    let outages = Outages::find(&run, &scenario, &placement, &hosts);
    let as_run = write_as_run(args, &scenario, &placement, &outages)?;
    let reports = reports(&hosts);
    let mut events = events(&scenario, &placement, &outages, hosts);
    events.extend(reports.iter().filter(|report| !report.kept_up).filter_map(|report| {
        let message = format!("its host {} could not keep up: {}", report.host, report.health.lateness());
        let device = scenario.roster.name(placement.devices(report.host).next()?).to_owned();
        Some(Event { t: scenario.spec.duration_s, device, kind: EventKind::Trouble { message } })
    }));
    record::write(&args.out.join(RECORD_FILE), &events)?;
    fs::write(args.out.join(HOSTS_REPORT_FILE), serde_json::to_vec_pretty(&reports)?)?;
    print_summary(&run, &reports, &outages);
    drop(events);
    crate::score::print(&Scenario::load(&as_run)?, &args.out)
}

fn read_hosts(scenario: &Scenario, out: &Path) -> Result<(Run, Vec<Vec<Life>>)> {
    let mut hosts = Vec::new();
    for host in 0..super::MAX_HOSTS as HostId {
        hosts.push(log::read_lives(&log::host_folder(out, host))?);
    }
    let mut runs = (hosts.iter().enumerate())
        .flat_map(|(host, lives)| lives.iter().filter_map(move |life| Some((host, life.run()?))));
    let (first, run) = runs.next().with_context(|| format!("{} holds no host's record", out.display()))?;
    ensure!(run.scenario == fingerprint(scenario)?, "host {first} ran another scenario");
    for (host, other) in runs {
        ensure!(other == run && host < run.hosts, "hosts {first} and {host} took part in different runs");
    }
    hosts.truncate(run.hosts);
    Ok((run, hosts))
}

fn write_as_run(args: &Args, scenario: &Scenario, placement: &Placement, outages: &Outages) -> Result<PathBuf> {
    let mut spec = as_run::spec(scenario, placement, outages);
    spec.make_paths_absolute(&args.scenario)?;
    if !outages.splits.is_empty() {
        spec.contacts = AS_RUN_CONTACTS_FILE.to_owned();
        let path = args.out.join(AS_RUN_CONTACTS_FILE);
        let file = File::create(&path).with_context(|| format!("cannot write {}", path.display()))?;
        as_run::write_contacts(scenario, placement, &outages.splits, file)?;
    }
    let path = args.out.join(AS_RUN_FILE);
    spec.write(&path)?;
    Ok(path)
}

fn reports(hosts: &[Vec<Life>]) -> Vec<HostReport> {
    let report = |(host, lives): (HostId, &Vec<Life>)| {
        let mut health = Health::default();
        lives.iter().for_each(|life| health.add(&life.checkpoint.health));
        HostReport { host, kept_up: health.kept_up(), health }
    };
    (0..).zip(hosts).map(report).collect()
}

/// The hosts' events, a stop for each device whose host died, and totals that are summed over each host's lives.
fn events(scenario: &Scenario, placement: &Placement, outages: &Outages, hosts: Vec<Vec<Life>>) -> Vec<Event> {
    let roster = &scenario.roster;
    let honest = roster.ids().filter(|&device| scenario.is_honest(device));
    let mut totals: BTreeMap<_, _> = honest.map(|device| (roster.name(device).to_owned(), Totals::default())).collect();
    let mut events = Vec::new();
    for life in hosts.into_iter().flatten() {
        events.extend(
            life.lines.into_iter().filter_map(|line| if let Line::Device(event) = line { Some(event) } else { None }),
        );
        for event in life.checkpoint.totals {
            if let (EventKind::Totals(more), Some(sum)) = (event.kind, totals.get_mut(&event.device)) {
                sum.add(&more);
            }
        }
    }
    // Every issuer machine records each publication. Two versions of one bundle both stay, for the referee to find.
    let mut published = BTreeSet::new();
    events.retain(|event| match event.kind {
        EventKind::Published { bundle, version, .. } => published.insert((bundle, version)),
        _ => true,
    });
    for device in roster.ids().filter(|&device| scenario.is_honest(device)) {
        let deaths =
            as_run::suffered(scenario, placement, outages, device).into_iter().filter(|o| o.action != Action::Pause);
        let runs_at = |at_us| at_us > 0 && scenario.lives(device).iter().any(|life| life.contains(&at_us));
        events.extend(deaths.filter(|outage| runs_at(outage.span.start)).map(|outage| Event {
            t: seconds(outage.span.start),
            device: roster.name(device).to_owned(),
            kind: EventKind::Stopped { cause: outage.action },
        }));
    }
    let t = scenario.spec.duration_s;
    events.extend(totals.into_iter().map(|(device, sum)| Event { t, device, kind: EventKind::Totals(sum.into()) }));
    events
}

fn print_summary(run: &Run, reports: &[HostReport], outages: &Outages) {
    let mut all = Health::default();
    reports.iter().for_each(|report| all.add(&report.health));
    let daemons: usize = reports.iter().map(|report| report.health.daemons).sum();
    println!("{} hosts at speed {}, with {daemons} real daemons\n{all}", run.hosts, run.speed);
    let slow: Vec<_> = reports.iter().filter(|report| !report.kept_up).map(|report| report.host).collect();
    if !slow.is_empty() {
        println!("hosts that could not keep up, which makes the scores worse: {slow:?}");
    }
    let count = |action| outages.hosts.iter().flatten().filter(|outage| outage.action == action).count();
    let split_us = outages.splits.iter().map(|split| split.span.end - split.span.start).sum();
    println!(
        "real outages: {} deaths or late starts, {} with the disk lost, {} pauses; the network was split for {:.0} s",
        count(Action::PowerLoss) + count(Action::Wipe),
        count(Action::Wipe),
        count(Action::Pause),
        seconds(split_us),
    );
    if !outages.unrecorded.is_empty() {
        println!("hosts that ran but lost their record, whose devices are NOT SCORED: {:?}", outages.unrecorded);
    }
}
