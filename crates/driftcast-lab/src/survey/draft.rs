//! A realistic fleet that is being drawn: its devices, links and contacts so far, and what goes wrong in it.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use anyhow::Result;
use bytes::Bytes;

use crate::link::Access;
use crate::scenario::{Action, Behaviour, FaultSpec, GroupSpec, HostileSpec, Kind, LinkSpec, Row, Scenario, Spec};
use crate::seeds::{Dice, round};

pub const ISSUER: &str = "issuer";
pub const V2V: &str = "v2v";

pub struct Draft {
    pub dice: Dice,
    pub spec: Spec,
    pub files: BTreeMap<String, Bytes>,
    /// What is special about this fleet, in a word or two each.
    pub traits: BTreeSet<String>,
    rows: Vec<Row>,
    /// The devices that fall far behind, with the time until which they meet nobody.
    away_until_s: BTreeMap<String, f64>,
    has_slow_processors: bool,
}

impl Draft {
    pub fn new(seed: u64) -> Self {
        let mut dice = Dice(fastrand::Rng::with_seed(seed));
        let (name, contacts) = (format!("survey-{seed}"), "contacts.csv".into());
        let spec = Spec { name, seed, contacts, stamp_bits: Some(12), ..Spec::default() };
        let (files, traits, rows, away_until_s) = Default::default();
        Self { has_slow_processors: dice.one_in(4), dice, spec, files, traits, rows, away_until_s }
    }

    /// Gives the fleet a trait one time in `odds`, and says whether it did.
    pub fn has(&mut self, odds: u32, name: &str) -> bool {
        let has = self.dice.one_in(odds);
        self.traits.extend(has.then(|| name.to_owned()));
        has
    }

    /// Adds devices, and returns their names.
    pub fn devices(&mut self, kind: Kind, prefix: &str, count: u32) -> Vec<String> {
        let (slowdown, sync_ms) = self.has_slow_processors.then_some((10.0, 50.0)).unzip();
        self.traits.extend(self.has_slow_processors.then(|| "slow-cpu".to_owned()));
        let (prefix, buffer_mb) = (prefix.to_owned(), Some(256.0));
        let names = (0..count).map(|number| format!("{prefix}{number}")).collect();
        self.spec.devices.push(GroupSpec { kind, prefix, count, buffer_mb, slowdown, sync_ms, ..GroupSpec::default() });
        names
    }

    /// Adds trucks, of which some may be out of touch until a time in `back_s`.
    pub fn trucks(&mut self, count: u32, back_s: Range<f64>) -> Vec<String> {
        let trucks = self.devices(Kind::Truck, "t", count);
        if self.has(2, "far-behind") {
            for truck in &trucks {
                let until_s = self.dice.uniform(back_s.start..=back_s.end);
                self.away_until_s.extend(self.dice.one_in(5).then(|| (truck.clone(), until_s)));
            }
        }
        trucks
    }

    /// Adds roadside units, wired to the issuer in a tree.
    pub fn gateways(&mut self, count: u32) -> Vec<String> {
        let (rate_bps, latency_ms, loss) =
            if self.has(4, "cellular") { (1_000_000, 150.0, 0.02) } else { (10_000_000, 30.0, 0.001) };
        let wire = LinkSpec { latency_ms, loss, shared: Some(false), ..link(rate_bps, 1400, 40) };
        self.spec.links.insert("backhaul".into(), wire);
        let units = self.devices(Kind::Roadside, "r", count);
        for (number, unit) in units.iter().enumerate() {
            let parent = number.checked_sub(3).map_or(ISSUER, |later| &units[later / 4]);
            self.meet("backhaul", "", &[parent, unit], 0.0..f64::MAX, None);
        }
        units
    }

    /// Adds the trucks' radio.
    pub fn radio(&mut self) {
        let rate_bps = self.dice.pick([1_000_000, 3_000_000, 3_000_000, 3_000_000, 6_000_000]);
        let mut radio = LinkSpec {
            latency_ms: self.dice.pick([1.0, 5.0, 5.0, 30.0]),
            loss: round(self.dice.uniform(0.05..=0.35)),
            loss_burst: Some(self.dice.pick([1.0, 2.0, 4.0])),
            ..link(rate_bps, 1400, 60)
        };
        if !self.has(4, "turns") {
            (radio.access, radio.queue_frames) = (Some(Access::Csma), Some(100));
            radio.duty_cycle = self.has(8, "duty").then_some(0.03);
        }
        radio.told_rate_bps = self.has(6, "wrong-rate").then_some(5 * rate_bps);
        self.spec.links.insert(V2V.into(), radio);
    }

    /// Adds a satellite, and bursts of a minute in which each truck hears it, with its own mean gap between them.
    pub fn beam(&mut self, trucks: &[String], gaps_s: Range<f64>, until_s: f64) {
        let (rate_bps, mtu) = (self.dice.pick([4000, 4000, 16_000]), self.dice.pick([256, 340, 340, 1400]));
        let (loss, senders) = (round(self.dice.uniform(0.02..=0.2)), Some(vec![ISSUER.into()]));
        self.spec.links.insert("sat".into(), LinkSpec { latency_ms: 600.0, loss, senders, ..link(rate_bps, mtu, 20) });
        self.meet("sat", "beam", &[ISSUER], 0.0..until_s, None);
        for truck in trucks {
            let gap_s = self.dice.log_uniform(gaps_s.start..=gaps_s.end);
            let mut start_s = self.dice.uniform(0.0..=gap_s);
            while start_s < until_s {
                self.meet("sat", "beam", &[truck], start_s..start_s + 60.0, None);
                start_s += 60.0 + gap_s * self.dice.uniform(0.3..=1.7);
            }
        }
    }

    /// Puts devices in a channel, for as much of the time as none of them is away.
    pub fn meet(&mut self, link: &str, channel: &str, devices: &[&str], time_s: Range<f64>, loss: Option<f64>) {
        let back_s = devices.iter().filter_map(|device| self.away_until_s.get(*device));
        let start_s = round(back_s.fold(time_s.start, |start_s, back_s| start_s.max(*back_s)));
        let end_s = round(time_s.end.min(self.spec.duration_s));
        if start_s < end_s {
            let (link, channel, devices) = (link.into(), channel.into(), devices.join(" "));
            self.rows.push(Row { start_s, end_s, link, channel, devices, loss: loss.map(round) });
        }
    }

    /// The times at which urgent bundles are published.
    fn peaks_s(&self) -> Vec<f64> {
        self.spec.bundles.iter().filter(|bundle| bundle.urgent).filter_map(|bundle| bundle.at_s).collect()
    }

    /// Perhaps has liars follow some device's two-way radio around, for the whole run.
    pub fn liars(&mut self) {
        let links = &self.spec.links;
        let is_radio = |row: &&Row| links[&row.link].shared.is_none() && links[&row.link].senders.is_none();
        let busy: Vec<_> = self.rows.iter().filter(is_radio).collect();
        if busy.is_empty() || self.dice.one_in(2) {
            return;
        }
        let (count, mut rows) = (self.dice.u32(1..=3), Vec::new());
        for liar in (0..count).map(|number| format!("h{number}")) {
            let victim = self.dice.pick(&busy).devices.split(' ').next();
            let followed: Vec<_> =
                busy.iter().filter(|row| row.devices.split(' ').any(|it| Some(it) == victim)).collect();
            rows.extend(followed.iter().map(|row| Row { devices: liar.clone(), ..Row::clone(row) }));
            // A busy sender jams those who listen to a device that cannot hear it. No relay helps that.
            let has_hidden = |row: &&&Row| {
                links[&row.link].access == Some(Access::Csma)
                    && busy.iter().any(|other| other.link == row.link && other.channel != row.channel)
            };
            let airtime = if followed.iter().any(has_hidden) { 0.01 } else { self.dice.pick([0.01, 0.1, 0.1, 0.25]) };
            let (behaviour, ratio) = (self.dice.pick(Behaviour::ALL), self.dice.pick([None, None, Some(1), Some(50)]));
            let name = serde_json::json!(behaviour).as_str().unwrap_or_default().to_owned();
            self.traits.insert(ratio.map_or(format!("{name}@{airtime}"), |ratio| format!("{name}*{ratio}")));
            let airtime = ratio.is_none().then_some(airtime);
            self.spec.hostile.push(HostileSpec { devices: liar, behaviour, ratio, airtime, ..HostileSpec::default() });
            // A stock of forgeries is minted for each run.
            if behaviour == Behaviour::ForgeStamped {
                self.spec.stamp_bits = Some(8);
            }
        }
        self.rows.extend(rows);
        self.devices(Kind::Truck, "h", count);
    }

    /// Perhaps cuts the power of a fifth of the devices, just as an urgent release spreads.
    pub fn crashes(&mut self) {
        if !self.has(3, "crashes") {
            return;
        }
        let peak_s = self.dice.pick(self.peaks_s());
        for GroupSpec { prefix, count, .. } in &self.spec.devices {
            for devices in (0..*count).map(|number| format!("{prefix}{number}")) {
                let (at_s, for_s) =
                    (round(peak_s + self.dice.log_uniform(0.3..=20.0)), round(self.dice.uniform(2.0..=60.0)));
                let action = self.dice.pick([Action::PowerLoss, Action::PowerLoss, Action::Kill, Action::Pause]);
                let fault = FaultSpec { at_s, devices, action, for_s, from_s: None, by_s: None };
                self.spec.faults.extend(self.dice.one_in(5).then_some(fault));
            }
        }
    }

    pub fn scenario(self) -> Result<Scenario> {
        Scenario::with_rows(self.spec, self.files, self.rows)
    }
}

pub fn link(rate_bps: u64, mtu: usize, frame_overhead: usize) -> LinkSpec {
    LinkSpec { rate_bps, mtu, frame_overhead, ..LinkSpec::default() }
}
