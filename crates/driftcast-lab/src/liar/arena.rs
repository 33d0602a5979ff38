//! The small scenarios in which liars are tried. In each, trucks need an urgent patch from a holder at 3 Mbit/s.
//!
//! The liar hears and is heard by everyone. One that is hidden from the holder could destroy its frames by overlapping
//! them, which is jamming, and no protocol can help that.

use std::sync::Arc;

use anyhow::Result;

use crate::link::Access;
use crate::record::EventKind;
use crate::scenario::{HostileSpec, LinkSpec, Scenario};
use crate::sim::{self, Rig};

const CLASS: &str = "revocations";
/// The liar's name. The holders come before it, and the trucks after.
const LIAR: &str = "t10";
/// Smaller noise takes longer to publish, because every codec is tried on it.
const BUNDLE_BYTES: usize = 70_000;
/// How long the trucks have. A truck that takes longer counts as taking this long.
pub const CONTACT_S: f64 = 10.0;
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
}

impl Arena {
    pub const ALL: [Self; 5] = [Self::Pass, Self::Escort, Self::Parked, Self::Depot, Self::Busy];

    /// The race begins after `HEAD_START_S`.
    pub fn scenario(self, liar: Option<&HostileSpec>, seed: u64) -> Scenario {
        let (holders, trucks) = self.counts();
        let mut rig = Rig::seeded(seed).trucks(11 + trucks);
        rig.spec.stamp_bits = Some(8);
        rig.spec.hostile.extend(liar.map(|liar| HostileSpec { devices: LIAR.into(), ..liar.clone() }));
        let radio = rig.spec.links["v2v"].clone();
        rig.spec.links.insert("wire".into(), LinkSpec { shared: Some(false), loss: 0.0, ..radio.clone() });
        rig.spec.links.insert("v2v".into(), LinkSpec { access: (self != Self::Busy).then_some(Access::Csma), ..radio });

        let mut list = rig.preinstall(CLASS, BUNDLE_BYTES).to_vec();
        for number in 0..if self == Self::Busy { 7 } else { 1 } {
            rig.preinstall(&format!("class-{number}"), BUNDLE_BYTES);
        }
        list.extend(rig.noise(if self == Self::Busy { 10_000 } else { 600 }));
        let end_s = HEAD_START_S + CONTACT_S;
        (0..holders).for_each(|holder| rig.begin_meeting("wire", &format!("issuer t{holder}"), end_s));
        let (holders, trucks) = (format!("t0..t{}", holders - 1), format!("t11..t{}", 10 + trucks));
        let liar = if liar.is_some() { LIAR } else { "" };
        let (early, published_s) = match self {
            Self::Pass | Self::Depot => (format!("{holders} {liar}"), 1.0),
            Self::Escort => (format!("{trucks} {liar}"), 1.0),
            Self::Parked | Self::Busy => (format!("{holders} {trucks} {liar}"), HEAD_START_S),
        };
        rig.begin_meeting("v2v", &early, end_s);
        rig.wait(published_s);
        rig.publish_bytes(CLASS, list.into(), true);
        rig.wait(HEAD_START_S - published_s);
        rig.meet(&format!("{holders} {trucks} {liar}"), CONTACT_S);
        rig.scenario()
    }

    /// How many holders and trucks there are.
    fn counts(self) -> (u32, u32) {
        match self {
            Self::Pass | Self::Escort => (1, 1),
            Self::Parked | Self::Busy => (1, 10),
            Self::Depot => (10, 3),
        }
    }

    /// The seconds that the slowest truck needs.
    pub fn race(self, liar: Option<&HostileSpec>, seed: u64) -> Result<f64> {
        let events = sim::run(Arc::new(self.scenario(liar, seed)), &sim::Options::default())?;
        let needs_s = |truck: String| {
            let mut own = events.iter().filter(|event| event.device == truck);
            own.find(|event| matches!(event.kind, EventKind::Activated { .. }))
                .map_or(CONTACT_S, |it| it.t - HEAD_START_S)
        };
        Ok((0..self.counts().1).map(|number| needs_s(format!("t{}", 11 + number))).fold(0.0, f64::max))
    }
}
