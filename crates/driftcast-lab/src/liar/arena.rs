//! The small scenarios in which liars are tried. In each, trucks need a release from holders at 3 Mbit/s.
//!
//! The liar is never heard by a truck without being heard by that truck's holders. It could then destroy their frames by
//! overlapping them, which is jamming, and no protocol can help that.

use std::sync::Arc;

use anyhow::Result;

use crate::link::Access;
use crate::record::EventKind;
use crate::scenario::{GroupSpec, HostileSpec, Kind, LinkSpec, Scenario};
use crate::sim::{self, Rig};

const LIST: &str = "revocations";
const FREIGHT: &str = "freight";
/// Smaller noise takes longer to publish, because every codec is tried on it.
const LIST_BYTES: usize = 70_000;
/// This makes three blocks.
const LARGE_BYTES: usize = 3_000_000;
/// How long a liar may work on its neighbours before the race begins.
const HEAD_START_S: f64 = 30.0;

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Arena {
    /// One truck comes upon a holder that the liar has been working on.
    Pass,
    /// A truck that the liar has been following comes upon a holder.
    Escort,
    /// Ten trucks, a holder and the liar have long been together when the patch is published.
    Parked,
    /// Three trucks come into a yard of ten holders, which the liar has been working on.
    Depot,
    /// As `parked`, with eight classes, a larger patch, and turns in place of carrier sense.
    Busy,
    /// Five trucks come upon a holder that lacks a large bundle, which only the liar has.
    Lacking,
    /// A truck hears only the holder at the edge of a yard, in which the liar is.
    Edge,
    /// Of five trucks that have a large bundle, only one hears the gate when the patch is published.
    Door,
    /// Twenty trucks come into a yard of sixty holders.
    Crowd,
    /// Five trucks need a large urgent release from one holder.
    Bulk,
    /// They need it from two holders that cannot hear each other.
    Pair,
    /// They need a large ordinary release, and a patch, from five holders.
    Freight,
    /// Forty parked trucks that have the patch need a large ordinary release from one gate.
    Rush,
    /// Five trucks need a large ordinary release from a holder that lacks another, which only the liar has.
    Needy,
}

/// What the trucks race for.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Prize {
    Patch,
    UrgentBulk,
    Freight,
}

/// The holders are `r0` and so on, the trucks are `t0` and so on, and the liar is `h0`.
struct Layout {
    holders: u32,
    trucks: u32,
    prize: Prize,
    /// The channels that exist from the start, and those that exist only in the race. If there are none of the latter,
    /// the race begins with the publication.
    early: &'static [&'static str],
    late: &'static [&'static str],
}

impl Arena {
    #[rustfmt::skip]
    fn layout(self) -> Layout {
        let (holders, trucks, prize, early, late): (_, _, _, &[_], &[_]) = match self {
            Self::Pass => (1, 1, Prize::Patch, &["r0 h0"], &["r0 t0 h0"]),
            Self::Escort => (1, 1, Prize::Patch, &["t0 h0"], &["r0 t0 h0"]),
            Self::Parked | Self::Busy => (1, 10, Prize::Patch, &["r0 t0..t9 h0"], &[]),
            Self::Depot => (10, 3, Prize::Patch, &["r0..r9 h0"], &["r0..r9 t0..t2 h0"]),
            Self::Lacking => (1, 5, Prize::Patch, &["r0 h0"], &["r0 t0..t4 h0"]),
            Self::Edge => (6, 1, Prize::Patch, &["r0..r5 h0"], &["r0 t0"]),
            Self::Door => (1, 5, Prize::Patch, &["r0 t0 h0", "t0..t4 h0"], &[]),
            Self::Crowd => (60, 20, Prize::Patch, &["r0..r59 h0"], &["r0..r59 t0..t19 h0"]),
            Self::Bulk => (1, 5, Prize::UrgentBulk, &["r0 h0"], &["r0 t0..t4 h0"]),
            Self::Pair => (2, 5, Prize::UrgentBulk, &["r0 h0", "r1 h0"], &["r0 t0..t4 h0", "r1 t0..t4 h0"]),
            Self::Freight => (5, 5, Prize::Freight, &["r0..r4 h0"], &["r0..r4 t0..t4 h0"]),
            Self::Rush => (1, 40, Prize::Freight, &["r0 t0..t39 h0"], &[]),
            Self::Needy => (1, 5, Prize::Freight, &["r0 h0"], &["r0 t0..t4 h0"]),
        };
        Layout { holders, trucks, prize, early, late }
    }

    /// Whether the trucks race for a large release, and not for an urgent patch.
    pub fn is_large(self) -> bool {
        self.layout().prize != Prize::Patch
    }

    /// How long the trucks have. A truck that takes longer counts as taking this long.
    fn contact_s(self) -> f64 {
        if self.is_large() { 120.0 } else { 10.0 }
    }

    /// The race begins after `HEAD_START_S`.
    pub fn scenario(self, liar: Option<&HostileSpec>, seed: u64) -> Scenario {
        let Layout { holders, trucks, prize, early, late } = self.layout();
        let mut rig = Rig::seeded(seed).trucks(trucks);
        let like_trucks = rig.spec.devices[0].clone();
        let group = |kind, prefix: &str, count| GroupSpec { kind, prefix: prefix.into(), count, ..like_trucks.clone() };
        rig.spec.devices.push(group(Kind::Roadside, "r", holders));
        rig.spec.devices.extend(liar.map(|_| group(Kind::Truck, "h", 1)));
        rig.spec.hostile.extend(liar.map(|liar| HostileSpec { devices: "h0".into(), ..liar.clone() }));
        rig.spec.stamp_bits = Some(8);
        let radio = rig.spec.links["v2v"].clone();
        let wire = LinkSpec { shared: Some(false), loss: 0.0, rate_bps: 100_000_000, ..radio.clone() };
        rig.spec.links.insert("wire".into(), wire);
        rig.spec.links.insert("v2v".into(), LinkSpec { access: (self != Self::Busy).then_some(Access::Csma), ..radio });

        let mut list = rig.preinstall(LIST, LIST_BYTES).to_vec();
        list.extend(rig.noise(if self == Self::Busy { 10_000 } else { 600 }));
        let (others, other_bytes) = match self {
            Self::Busy => (7, LIST_BYTES),
            Self::Edge | Self::Door | Self::Crowd | Self::Freight | Self::Rush => (1, LARGE_BYTES),
            _ => (1, LIST_BYTES),
        };
        (0..others).for_each(|number| drop(rig.preinstall(&format!("class-{number}"), other_bytes)));
        let mut publications = vec![];
        let prize_s = if late.is_empty() { HEAD_START_S } else { 1.0 };
        match prize {
            Prize::Patch => publications.push((prize_s, LIST, list.into(), true)),
            Prize::UrgentBulk => publications.push((prize_s, FREIGHT, rig.noise(LARGE_BYTES), true)),
            Prize::Freight => {
                publications
                    .extend([(1.0, LIST, list.into(), true), (prize_s, FREIGHT, rig.noise(LARGE_BYTES), false)]);
            }
        }
        let end_s = HEAD_START_S + self.contact_s();
        let mut wired_s = end_s;
        if matches!(self, Self::Lacking | Self::Needy) {
            wired_s = 5.0;
            publications.push((wired_s, "withheld", rig.noise(LARGE_BYTES), false));
        }

        (0..holders).for_each(|holder| rig.begin_meeting("wire", &format!("issuer r{holder}"), wired_s));
        let meet = |rig: &mut Rig, channels: &[&str]| {
            for devices in
                channels.iter().map(|devices| devices.replace(" h0", if liar.is_some() { " h0" } else { "" }))
            {
                rig.begin_meeting("v2v", &devices, end_s - rig.now_s());
            }
        };
        meet(&mut rig, early);
        for (at_s, class, bytes, urgent) in publications {
            rig.wait(at_s - rig.now_s());
            rig.publish_bytes(class, bytes, urgent);
        }
        rig.wait(HEAD_START_S - rig.now_s());
        meet(&mut rig, late);
        rig.wait(self.contact_s());
        rig.scenario()
    }

    /// The seconds that the slowest truck needs.
    pub fn race(self, liar: Option<&HostileSpec>, seed: u64) -> Result<f64> {
        let options = sim::Options { stops_early: true, window_us: 1_000_000, ..sim::Options::default() };
        let events = sim::run(Arc::new(self.scenario(liar, seed)), &options)?;
        let prize = if self.is_large() { FREIGHT } else { LIST };
        let needs_s = |truck: String| {
            let mut own = events.iter().filter(|event| event.device == truck);
            own.find(|event| matches!(&event.kind, EventKind::Activated { class, .. } if class == prize))
                .map_or(self.contact_s(), |it| it.t - HEAD_START_S)
        };
        Ok((0..self.layout().trucks).map(|number| needs_s(format!("t{number}"))).fold(0.0, f64::max))
    }
}
