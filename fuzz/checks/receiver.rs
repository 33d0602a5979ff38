//! The microcontroller's receiver, under edited frames, releases that a thief has signed, and a decaying flash.

#[allow(dead_code, reason = "the receiver's own tests use the rest")]
#[path = "../../crates/driftcast-receiver/tests/receiver/chip.rs"]
mod chip;
#[allow(dead_code, reason = "the receiver's own tests use the rest")]
#[path = "../../crates/driftcast-receiver/tests/receiver/yard.rs"]
mod yard;

use driftcast_core::payload::{CODEC_LINEAR, Coder};
use driftcast_core::statement::{Kind, Release, ReleaseBody, Signer, Trust, Unstamped};
use driftcast_core::{Bytes, MIN_MTU, Version, patch, sha256, wire};
use driftcast_issuer::keys::Key;
use driftcast_receiver::{Receiver, Taken};

use self::chip::Chip;
use self::yard::{CLASS, Gate, Sent, Yard};
use super::{Edit, edited, input, pick, support};

/// A gate that has the first of three versions, and what the beam then sends.
struct Scene {
    chip: Chip,
    trust: Trust,
    key: Key,
    bundles: Vec<Bytes>,
    first: Release,
    air: Vec<Sent>,
}

thread_local! {
    static SCENE: Scene = {
        let (mut yard, bundles) = (Yard::new(1), Vec::from_iter(support::id_lists(1, 2000, 6).take(3)));
        let (mut gate, first) = (yard.gate_with(Chip::new(128), &[Taken::File(CLASS)]), yard.publish(&bundles[0], false));
        gate.hear(&yard.air(30));
        yard.publish(&bundles[1], true);
        let mut air = yard.air(10);
        yard.publish(&bundles[2], true);
        air.extend(yard.air(60));
        Scene { chip: gate.chip, trust: yard.rig.trust(), key: yard.rig.key_of_releases(), bundles, first, air }
    };
}

impl Scene {
    /// A release that follows the first by one step, which lies in its statement. Both have been edited before signing.
    fn forged(&self, step_damage: &[Edit], body_damage: &[Edit]) -> (Vec<Vec<u8>>, Bytes) {
        let bundle = Bytes::from([&self.bundles[0][66..], b"thief", &self.bundles[0][..40]].concat());
        let step = edited(&patch::log::encode_step(&patch::small::diff(&self.bundles[0], &bundle, false)), step_damage);
        let (version, len, sha256) = (Version(self.first.version.0 + 1), bundle.len() as u64, sha256(&bundle));
        let mut body = ReleaseBody { version, len, sha256, ..ReleaseBody::clone(&self.first) };
        body.delivery.segments = vec![Coder::with_codec(CODEC_LINEAR, step.clone().into(), 168).run().0];
        body.delivery.tail = step;
        let signer = Signer { fleet: self.trust.fleet(), key: &self.key, index: 0 };
        let signed = Unstamped::sign(Kind::Release, &edited(&body.to_bytes(), body_damage), signer, MIN_MTU);
        let stamped = signed.ok().and_then(|it| Some(it.clone().stamp(it.search(self.trust.root().stamp_bits, 0..)?)));
        (stamped.and_then(|statement| wire::statement_frames(&statement, MIN_MTU)).unwrap_or_default(), bundle)
    }

    fn check(&self, data: &[u8]) {
        type Input = (bool, Vec<Edit>, Vec<Edit>, Vec<(u8, Vec<Edit>)>, Option<(u32, u8)>);
        let (damages_step, damage, junk, frames, decay): Input = input(data);
        let (mut gate, now) = (Gate::open(self.chip.twin(), self.air[0].0), self.air[0].0);
        let (forged, stolen) = if damages_step { self.forged(&damage, &[]) } else { self.forged(&[], &damage) };
        let edits = frames.iter().map(|(place, edits)| edited(&pick(&self.air, *place).1, edits));
        let mut version = gate.status().version;
        for frame in forged.into_iter().chain([edited(&[], &junk)]).chain(edits) {
            gate.hear([&(now, frame)]);
            let active = gate.active();
            assert!(
                active.iter().all(|it| self.bundles.contains(it) || *it == stolen),
                "those bytes were never signed"
            );
            assert!(active.is_none() || gate.status().version >= version);
            version = version.max(gate.status().version);
        }
        if let Some((at, change)) = decay {
            gate.chip.cells().bytes[at as usize % (128 * 1024)] ^= change;
        }
        gate.receiver = Receiver::open(gate.chip.clone()).expect("one byte cannot spoil a record and its copy");
        gate.hear(&self.air);
        // Only a thief's edit of the versions may keep the true release out.
        assert!(gate.active().as_ref() == self.bundles.last() || !(damages_step || damage.is_empty()));
        assert!(gate.status().version.is_none_or(|last| Some(last) >= version));
    }
}

pub fn receiver(data: &[u8]) {
    SCENE.with(|scene| scene.check(data));
}
