//! How the bytes of a staged release travel, and what they cost a revocation.

mod layouts;
mod links;

use driftcast_core::Bytes;
use driftcast_core::Timestamp;
use driftcast_core::node::Profile;
use driftcast_core::statement::{Audience, Release, RolloutTerms};
use driftcast_store::{FakeDisk, Paths, Store};

use crate::support::station::{Station, device_config};
use crate::support::{Rig, class, noise};

const LIST: &str = "list";
const STAGE: &str = "group:canary";

/// A class with a general bundle, and another for its canaries.
struct Scene {
    rig: Rig,
    general: Bytes,
    staged: Bytes,
}

impl Scene {
    /// The general bundle has `len` bytes, and had its last revocation a day ago. The other differs in `changed` of them.
    fn new(len: usize, changed: usize) -> Self {
        let (rig, first) = (Rig::new(1), noise(0, len - 200));
        let general = Bytes::from([&first[..], &noise(1, 200)].concat());
        rig.publish(LIST, &first);
        rig.publish_urgent(LIST, &general);
        let staged = [&noise(2, changed), &general[changed..]].concat().into();
        let scene = Self { rig, general, staged };
        scene.wait(86_400);
        scene
    }

    /// Scenes whose staged change fits the statement, is cheap, is a long step, moves the checkpoint, or is a rewrite. The
    /// smaller bundle's stream opens with its checkpoint.
    fn all() -> impl Iterator<Item = (usize, Self)> {
        let changes = |len| [30, 200, 3_000, len / 2, len].map(|changed| (changed, Self::new(len, changed)));
        [20_000, 140_000].into_iter().flat_map(changes)
    }

    fn wait(&self, seconds: u64) {
        self.rig.clock.set(Timestamp(self.rig.clock.get().0 + 100 * seconds));
    }

    fn stage(&self, bundle: &Bytes) -> Release {
        let terms = RolloutTerms { audience: STAGE.parse().unwrap(), not_before: None };
        self.rig.issuer.stage(&class(LIST), bundle.clone(), terms, self.rig.tick()).unwrap().release
    }

    fn promote(&self, audience: Audience) -> Release {
        self.rig.issuer.promote(&class(LIST), audience, self.rig.tick()).unwrap().release
    }

    fn halt(&self) -> Release {
        self.rig.issuer.halt(&class(LIST), false, self.rig.tick()).unwrap().release
    }

    fn device(&self, config: Profile) -> Station {
        let (disk, paths, trust) = (FakeDisk::new(1), Paths::beside("/device"), self.rig.trust());
        Store::enrol(&disk, &paths, &trust).unwrap();
        Station::open(disk, paths, &trust, config, self.rig.tick()).unwrap()
    }

    fn outsider(&self) -> Station {
        self.device(device_config().into())
    }

    fn canary(&self) -> Station {
        self.device(canary_config())
    }

    /// Gives `device` all that the issuer has.
    fn update(&self, device: &mut Station) {
        device.import(self.rig.issuer.export().unwrap());
    }

    /// Gives `device` no staged payload, which is what a program that knows no rollouts has.
    fn tell(&self, device: &mut Station) {
        let mut parcel = self.rig.issuer.export().unwrap();
        parcel.payloads.clear();
        device.import(parcel);
    }
}

fn canary_config() -> Profile {
    Profile { groups: ["canary".parse().unwrap()].into(), ..device_config().into() }
}

/// `bundle` with an entry of `len` bytes more.
fn revoking(bundle: &Bytes, len: usize) -> Bytes {
    [&bundle[..], &noise(3, len)].concat().into()
}

fn runs(device: &Station, bundle: &Bytes) -> bool {
    device.active(LIST).as_ref() == Some(bundle)
}
