//! Writes a scenario to start from: `new` makes up its contacts, and `import-one` takes them from a trace.

pub mod import_one;
pub mod new;
#[cfg(test)]
mod tests;

use std::collections::BTreeMap;
use std::io::Write;
use std::path::Path;

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use fastrand::Rng;

use crate::scenario::{Behaviour, BundleSpec, GroupSpec, HostileSpec, Kind, LinkSpec, Row, Scenario, Spec};
use crate::seeds::{ID_LINE_BYTES, id_list};

const CLASS: &str = "revocations";
const IDS_PER_RELEASE: usize = 20;
const MAX_BUNDLES_KB: u64 = 2_000_000;

/// What is published, and who interferes.
#[derive(clap::Args)]
struct Workload {
    /// The size of the revocation list, which every device has at the start.
    #[arg(long, default_value_t = 400, value_parser = clap::value_parser!(u32).range(1..=64_000))]
    bundle_kb: u32,
    /// Urgent updates, spread over the first half of the run. Each adds 20 ids and removes 20.
    #[arg(long, default_value_t = 3, value_parser = clap::value_parser!(u32).range(1..=1000))]
    releases: u32,
    /// The share of trucks that are hostile, from 0 to 1.
    #[arg(long, default_value_t = 0.0, value_name = "SHARE")]
    hostile: f64,
    #[arg(long, default_value_t = 1)]
    seed: u32,
}

#[derive(Clone, Copy, PartialEq, clap::ValueEnum)]
enum Link {
    /// A shared 3 Mbit/s radio that loses 20% of frames, in bursts.
    V2v,
    /// A one-way 4 kbit/s beam from the issuer.
    Sat,
    /// 10 Mbit/s wires from the issuer.
    Backhaul,
}

impl Link {
    fn name(self) -> &'static str {
        match self {
            Self::V2v => "v2v",
            Self::Sat => "sat",
            Self::Backhaul => "backhaul",
        }
    }

    fn spec(self) -> LinkSpec {
        let link = |rate_bps, mtu, frame_overhead, latency_ms, loss| LinkSpec {
            rate_bps,
            mtu,
            frame_overhead,
            latency_ms,
            loss,
            ..LinkSpec::default()
        };
        match self {
            Self::V2v => LinkSpec { loss_burst: Some(4.0), ..link(3_000_000, 1400, 60, 5.0, 0.2) },
            Self::Sat => LinkSpec { senders: Some(vec!["issuer".to_owned()]), ..link(4000, 340, 20, 600.0, 0.1) },
            Self::Backhaul => LinkSpec { shared: Some(false), ..link(10_000_000, 1400, 40, 30.0, 0.001) },
        }
    }
}

/// A scenario being put together.
struct Draft {
    spec: Spec,
    rows: Vec<Row>,
    files: BTreeMap<String, Bytes>,
    rng: Rng,
}

impl Draft {
    fn new(duration_s: f64, workload: &Workload) -> Result<Self> {
        ensure!((0.0..=1.0).contains(&workload.hostile), "--hostile is a share from 0 to 1, such as 0.05 for 5%");
        let total_kb = u64::from(workload.bundle_kb) * u64::from(workload.releases + 1);
        ensure!(
            total_kb <= MAX_BUNDLES_KB,
            "the bundles would take {total_kb} KB; at most {MAX_BUNDLES_KB} are allowed"
        );
        let seed = u64::from(workload.seed);
        let spec = Spec { seed, duration_s, contacts: "contacts.csv".to_owned(), ..Spec::default() };
        let mut draft = Self { spec, rows: Vec::new(), files: BTreeMap::new(), rng: Rng::with_seed(seed) };
        draft.publish(workload);
        Ok(draft)
    }

    fn publish(&mut self, workload: &Workload) {
        let mut lines = std::iter::repeat_with(|| self.rng.u128(..));
        let mut ids: Vec<_> = lines.by_ref().take(workload.bundle_kb as usize * 1000 / ID_LINE_BYTES).collect();
        for release in 0..=workload.releases {
            let file = format!("bundles/{CLASS}-{release}.txt");
            self.files.insert(file.clone(), id_list(&ids).into());
            let share = (f64::from(release) - 0.5) / f64::from(2 * workload.releases);
            let at_s = (release > 0).then(|| (share * self.spec.duration_s).floor());
            self.spec.bundles.push(BundleSpec {
                class: CLASS.to_owned(),
                file,
                at_s,
                urgent: release > 0,
                ..BundleSpec::default()
            });
            ids.extend(lines.by_ref().take(IDS_PER_RELEASE));
            ids.drain(..IDS_PER_RELEASE);
        }
    }

    /// The devices' names start with their kind's initial.
    fn devices(&mut self, kind: Kind, count: u32) {
        if count > 0 {
            let prefix = kind.name()[..1].to_owned();
            self.spec.devices.push(GroupSpec { kind, prefix, count, buffer_mb: Some(256.0), ..GroupSpec::default() });
        }
    }

    /// Turns a share of these trucks hostile, with each behaviour in turn.
    fn hostile(&mut self, mut trucks: Vec<u32>, share: f64) {
        self.rng.shuffle(&mut trucks);
        trucks.truncate((share * trucks.len() as f64).round() as usize);
        for (first, behaviour) in Behaviour::ALL.into_iter().enumerate().take(trucks.len()) {
            let names: Vec<_> =
                trucks[first..].iter().step_by(Behaviour::ALL.len()).map(|truck| format!("t{truck}")).collect();
            self.spec.hostile.push(HostileSpec {
                devices: names.join(" "),
                behaviour,
                ratio: Some(behaviour.usual_ratio()),
                ..HostileSpec::default()
            });
        }
    }

    fn meet(&mut self, start_s: f64, end_s: f64, link: Link, channel: &str, devices: String) {
        let [start_s, end_s] = [start_s, end_s].map(|time| (time.min(self.spec.duration_s) * 1e6).round() / 1e6);
        if start_s < end_s {
            self.spec.links.entry(link.name().to_owned()).or_insert_with(|| link.spec());
            self.rows.push(Row {
                start_s,
                end_s,
                link: link.name().into(),
                channel: channel.into(),
                devices,
                loss: None,
            });
        }
    }

    /// Writes the scenario into a folder that is new or empty.
    fn save(mut self, folder: &Path) -> Result<()> {
        let occupied = folder.read_dir().is_ok_and(|mut entries| entries.next().is_some());
        ensure!(!occupied, "{} is not empty; choose a new folder, so that nothing is overwritten", folder.display());
        self.spec.name = folder.file_name().unwrap_or_default().to_string_lossy().into_owned();
        let contacts = self.rows.len();
        let scenario = Scenario::with_rows(self.spec, self.files, self.rows)?;
        let path = scenario.save(folder)?;
        let (devices, duration_s) = (scenario.roster.count() - 1, scenario.spec.duration_s);
        writeln!(std::io::stdout(), "wrote {}: {devices} devices, {contacts} contacts, {duration_s} s", path.display())
            .context("cannot print")
    }
}
