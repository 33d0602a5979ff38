//! Draws a small fleet from a seed: a storm of meetings, faults and hostile devices, and then a calm.

use std::collections::BTreeMap;

use bytes::Bytes;
use fastrand::Rng;

use super::pairs;
use super::plot::{Meeting, Plot};
use crate::link::Access;
use crate::scenario::{
    Action, Behaviour, BundleSpec, FaultSpec, GroupSpec, HostileSpec, Kind, LinkSpec, RotationSpec, Spec,
};
use crate::seeds::{Dice, round};

/// How many moments of each story get the two-device check.
const PAIRINGS: usize = 3;
const ISSUER: &str = "issuer";
const CALM_LINK: &str = "calm";
/// The calm's link could carry everything once in this time.
const CALM_TRANSFER_S: f64 = 20.0;
const SLOW_BPS: u64 = 30_000;
/// The contact after which a device must be up to date.
const CALM_S: f64 = 600.0;
/// The store's own files, on top of bundles and payloads.
const STORE_BYTES: f64 = 160_000.0;
/// The referee puts a start down to every fault that ends within half a second of it.
const FAULT_GAP_S: f64 = 0.6;
const YEAR_S: f64 = 365.25 * 86_400.0;

/// The whole story, and then its beginnings, each with the two-device check at its end.
pub(super) fn draw(seed: u64) -> Vec<Plot> {
    let mut rng = Dice(Rng::with_seed(seed));
    let spec = Spec { name: format!("explore-{seed}"), seed, contacts: "contacts.csv".into(), ..Spec::default() };
    let plot = Plot { spec, storm_s: rng.u32(30..=400).into(), ..Plot::default() };
    let mut draw = Draw { rng, plot, largest: BTreeMap::new(), honest: Vec::new(), hostile: Vec::new() };
    draw.bundles();
    draw.devices();
    draw.hostiles();
    draw.storm();
    draw.rotations();
    draw.faults();
    draw.calm();
    let mut plans = vec![draw.plot.clone()];
    for _ in 0..PAIRINGS {
        // A meeting's end, or any moment in it, leaves devices with part of what they need.
        let Meeting { start_s, end_s, .. } = *draw.rng.pick(&draw.plot.meetings);
        let at_s = if draw.rng.bool() { end_s } else { start_s + draw.rng.log_uniform(0.05..=60.0) };
        plans.push(pairs::paired(
            &draw.plot,
            round(at_s.min(end_s)).max(FAULT_GAP_S),
            draw.honest.clone(),
            &mut draw.rng,
        ));
    }
    plans
}

struct Draw {
    rng: Dice,
    plot: Plot,
    /// The length of each class's largest bundle.
    largest: BTreeMap<String, usize>,
    honest: Vec<String>,
    hostile: Vec<String>,
}

impl Draw {
    fn bundles(&mut self) {
        for class in ["a", "b.tmp", "C"].into_iter().take(self.rng.usize(1..=3)) {
            let most_bytes = self.rng.pick([300, 300, 300, 2_000, 2_000, 2_000, 6_000, 6_000, 20_000]);
            // Over 1,024 symbols at the smallest MTU, and so several blocks.
            let most_bytes = if self.rng.one_in(25) { 260_000 } else { most_bytes };
            // Making patches is most of a run's time, so large bundles have few versions.
            let count = self.rng.pick([1, 2, 3, 3, 5, 8, 16]).min(2.max(60_000 / most_bytes));
            // Steps of these fill several segments of the log, so devices end up holding different ones.
            let (most_bytes, count) = if self.rng.one_in(12) { (120_000, 5) } else { (most_bytes, count) };
            let mut times: Vec<_> = (0..count).map(|_| Some(self.storm_time())).collect();
            times.sort_by(|a, b| a.partial_cmp(b).expect("times are numbers"));
            let mut bytes = self.content(most_bytes);
            for at_s in vec![None; self.rng.usize(..=2)].into_iter().chain(times) {
                bytes = self.next_version(bytes, most_bytes);
                self.publish(class, bytes.clone(), at_s);
            }
        }
    }

    /// Random bytes, or text that compresses.
    fn content(&mut self, most_bytes: usize) -> Vec<u8> {
        let (len, alphabet) = (self.rng.usize(most_bytes / 2..=most_bytes), self.rng.pick([3, 15, 255, 255]));
        (0..len).map(|_| self.rng.u8(..=alphabet)).collect()
    }

    /// Mostly an edit; sometimes the same bytes again, no bytes, or unrelated ones.
    fn next_version(&mut self, mut bytes: Vec<u8>, most_bytes: usize) -> Vec<u8> {
        match self.rng.u8(..24) {
            0 => bytes.clear(),
            1 => {}
            2..6 => bytes = self.content(most_bytes),
            _ => {
                let start = self.rng.usize(..=bytes.len());
                let (most_span, is_large) = (most_bytes as f64 / 4.0, self.rng.bool());
                let span = self.rng.log_uniform(if is_large { most_span / 4.0 } else { 2.0 }..=most_span) as usize;
                let (end, insert) = (bytes.len().min(start + span), self.content(span));
                bytes.splice(start..end, insert);
            }
        }
        bytes
    }

    fn publish(&mut self, class: &str, bytes: Vec<u8>, at_s: Option<f64>) {
        let largest = self.largest.entry(class.into()).or_default();
        *largest = bytes.len().max(*largest);
        let file = format!("bundle-{}.bin", self.plot.spec.bundles.len());
        self.plot.files.insert(file.clone(), Bytes::from(bytes));
        let urgent = at_s.is_some() && self.rng.one_in(3);
        self.plot.spec.bundles.push(BundleSpec { class: class.into(), file, at_s, urgent, ..BundleSpec::default() });
    }

    fn devices(&mut self) {
        for prefix in ["t", "s", "r"].into_iter().take(self.rng.usize(1..=3)) {
            let classes =
                self.rng.one_in(3).then(|| self.largest.keys().filter(|_| self.rng.bool()).cloned().collect());
            let taken = |class: &&String| classes.as_ref().is_none_or(|taken: &Vec<String>| taken.contains(class));
            let sizes = self.largest.iter().filter(|(class, _)| taken(class)).map(|(_, len)| *len as f64);
            // Room for the old and the new bundle, a checkpoint and a log: enough, but not for every class.
            let enough_bytes = STORE_BYTES + 6.0 * sizes.sum::<f64>();
            let preinstalled = self.plot.spec.bundles.iter().any(|bundle| bundle.at_s.is_none());
            let cap_bytes = match self.rng.u8(..8) {
                0 if !preinstalled => self.rng.log_uniform(20_000.0..=enough_bytes),
                1..4 => enough_bytes,
                _ => 256e6,
            };
            let (kind, count) = (self.rng.pick([Kind::Truck, Kind::Sensor, Kind::Roadside]), self.rng.u32(1..=3));
            let buffer_mb = Some(cap_bytes / 1e6);
            self.plot.spec.devices.push(GroupSpec {
                kind,
                prefix: prefix.into(),
                count,
                buffer_mb,
                classes,
                // A pair must notice each other within a second, which two devices on batteries do not.
                battery: Some(false),
                ..GroupSpec::default()
            });
            for name in (0..count).map(|number| format!("{prefix}{number}")) {
                self.plot.must_converge.extend((cap_bytes >= enough_bytes).then(|| name.clone()));
                self.honest.push(name);
            }
        }
    }

    fn hostiles(&mut self) {
        let count = self.rng.pick([0, 0, 1, 1, 2, 3]);
        let group =
            GroupSpec { kind: Kind::Truck, prefix: "h".into(), count, buffer_mb: Some(256.0), ..GroupSpec::default() };
        self.plot.spec.devices.extend((count > 0).then_some(group));
        for name in (0..count).map(|number| format!("h{number}")) {
            let (behaviour, ratio) = (self.rng.pick(Behaviour::ALL), self.rng.pick([None, Some(1), Some(5), Some(50)]));
            self.plot.spec.hostile.push(HostileSpec {
                devices: name.clone(),
                behaviour,
                ratio,
                ..HostileSpec::default()
            });
            self.hostile.push(name);
        }
        // Stamps this cheap also let some ordinary forgeries through to the signature check.
        self.plot.spec.stamp_bits = Some(self.rng.pick([6, 10]));
        self.plot.spec.stamped_forgeries = self.rng.one_in(4).then_some(40);
    }

    fn storm(&mut self) {
        let everyone: Vec<String> =
            [ISSUER.to_owned()].iter().chain(&self.honest).chain(&self.hostile).cloned().collect();
        for name in ["x", "y", "z"].into_iter().take(self.rng.usize(1..=3)) {
            let rate_bps = self.rng.log_uniform(4e3..=3e6);
            let mut link = self.link(rate_bps, 0.6);
            match self.rng.u8(..6) {
                0 => link.senders = Some(vec![ISSUER.into()]),
                1 => link.senders = Some(vec![self.rng.pick(&self.honest.clone()).clone(), ISSUER.into()]),
                2 => link.shared = Some(false),
                3 => (link.access, link.duty_cycle) = (Some(Access::Csma), self.rng.one_in(3).then_some(0.03)),
                _ => {}
            }
            for _ in 0..self.rng.usize(1..=12) {
                let count = if link.shared == Some(false) { 2 } else { self.rng.usize(2..=everyone.len()) };
                let mut devices = everyone.clone();
                self.rng.shuffle(&mut devices);
                devices.truncate(count);
                // At most a megabyte a meeting, so that a liar on a fast link does not take all of the run's time.
                let (start_s, most_s) = (self.storm_time(), 8e6 / rate_bps);
                let end_s = round(start_s + self.rng.log_uniform(0.2..=most_s.min(200.0))).min(self.plot.storm_s);
                self.plot.meetings.push(Meeting { start_s, end_s, link: name.into(), devices });
            }
            self.plot.spec.links.insert(name.into(), link);
        }
    }

    fn link(&mut self, rate_bps: f64, most_loss: f64) -> LinkSpec {
        let any_mtu = self.rng.usize(200..=1500);
        LinkSpec {
            rate_bps: rate_bps as u64,
            mtu: self.rng.pick([200, 200, 256, any_mtu, 1400, 1400, 9000]),
            frame_overhead: self.rng.pick([0, 20, 60]),
            latency_ms: self.rng.pick([0.0, 5.0, 50.0, 600.0]),
            loss: if self.rng.one_in(4) { 0.0 } else { round(self.rng.f64() * most_loss) },
            loss_burst: self.rng.one_in(3).then_some(4.0),
            ..LinkSpec::default()
        }
    }

    /// Half of them revoke keys that a thief has used since the one before.
    fn rotations(&mut self) {
        // A device that sleeps through six needs more roots than one answer gives.
        let mut times: Vec<f64> = (0..self.rng.pick([0, 0, 0, 1, 1, 2, 3, 6])).map(|_| self.fault_time()).collect();
        times.sort_by(f64::total_cmp);
        let mut last_s = 0.0;
        for at_s in times {
            let stolen_s = Some(round(last_s + self.rng.f64() * (at_s - last_s)))
                .filter(|stolen_s| last_s < *stolen_s && self.rng.one_in(2));
            self.plot.spec.rotations.push(RotationSpec { at_s, stolen_s });
            last_s = at_s;
        }
    }

    fn faults(&mut self) {
        let rate = self.rng.pick([0, 1, 2, 5]);
        for device in self.honest.clone().into_iter().chain([ISSUER.to_owned()]) {
            let mut starts: Vec<f64> = (0..self.rng.usize(..=rate)).map(|_| self.fault_time()).collect();
            starts.sort_by(f64::total_cmp);
            starts.retain(|at_s| *at_s > FAULT_GAP_S);
            starts.push(self.plot.storm_s);
            for pair in starts.windows(2).filter(|pair| pair[1] - pair[0] > FAULT_GAP_S) {
                let (at_s, action) = (pair[0], self.rng.pick(Action::ALL));
                let for_s = round(self.rng.f64().powi(3) * (pair[1] - at_s - FAULT_GAP_S));
                let from_s = (action == Action::OldDisk).then(|| round(self.rng.f64() * at_s));
                let by_s = (action == Action::ClockStep).then(|| self.clock_step());
                self.plot.spec.faults.push(FaultSpec { at_s, devices: device.clone(), action, for_s, from_s, by_s });
            }
        }
    }

    /// Half of the faults strike just after something is signed or a meeting begins, when there is work to interrupt.
    fn fault_time(&mut self) -> f64 {
        let signed = signings(&self.plot.spec.bundles, &self.plot.spec.rotations);
        let busy: Vec<f64> = signed.chain(self.plot.meetings.iter().map(|meeting| meeting.start_s)).collect();
        let soon_after = round(self.rng.pick(busy) + self.rng.log_uniform(0.002..=5.0));
        if self.rng.one_in(2) && soon_after < self.plot.storm_s { soon_after } else { self.storm_time() }
    }

    fn clock_step(&mut self) -> f64 {
        self.rng.pick([2.0, 90.0, 86_400.0, 59.0 * YEAR_S]) * self.rng.pick([-1.0, 1.0])
    }

    /// Everyone is within reach of the issuer, directly or down a line of relays.
    fn calm(&mut self) {
        let start_s = self.plot.storm_s + 1.0;
        if self.plot.spec.faults.iter().any(|fault| fault.devices == ISSUER && fault.action.loses_data()) {
            // What only the issuer held may be gone, and its operator publishes again.
            for (class, len) in self.largest.clone() {
                let bytes = self.content(len);
                self.publish(&class, bytes, Some(start_s));
            }
        }
        let bytes = 2.0 * self.largest.values().sum::<usize>() as f64;
        let mut link = self.link((bytes * 8.0 / CALM_TRANSFER_S).max(4e3), 0.3);
        let roomy = self.plot.spec.devices.iter().all(|group| group.buffer_mb == Some(256.0));
        let line: Vec<String> = [ISSUER.to_owned()].into_iter().chain(self.honest.clone()).collect();
        let mut calm_s = CALM_S;
        let parties: Vec<Vec<String>> = match self.rng.u8(..8) {
            0 | 1 if roomy => {
                link.shared = Some(self.rng.one_in(2));
                // A relay is no holder until it is up to date itself, so on a slow link each hop gets its own time.
                calm_s *= if link.rate_bps < SLOW_BPS { self.honest.len() as f64 } else { 1.0 };
                line.windows(2).map(<[String]>::to_vec).collect()
            }
            2 => {
                link.shared = Some(false);
                self.honest.iter().map(|device| vec![ISSUER.to_owned(), device.clone()]).collect()
            }
            3 => {
                link.senders = Some(vec![ISSUER.into()]);
                vec![line]
            }
            4 | 5 => vec![[line, self.hostile.clone()].concat()],
            _ => vec![line],
        };
        let end_s = start_s + calm_s;
        let meeting = |devices| Meeting { start_s, end_s, link: CALM_LINK.into(), devices };
        self.plot.meetings.extend(parties.into_iter().map(meeting));
        self.plot.spec.links.insert(CALM_LINK.into(), link);
        self.plot.spec.duration_s = end_s;
    }

    fn storm_time(&mut self) -> f64 {
        round(self.rng.f64() * (self.plot.storm_s - 1.0))
    }
}

/// The times at which the issuer's keys sign a release or a root.
fn signings(bundles: &[BundleSpec], rotations: &[RotationSpec]) -> impl Iterator<Item = f64> {
    let rotations = rotations.iter().flat_map(|rotation| [rotation.stolen_s, Some(rotation.at_s)]);
    bundles.iter().map(|bundle| bundle.at_s).chain(rotations).flatten()
}
