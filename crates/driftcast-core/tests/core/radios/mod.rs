//! An urgent release arrives within ten minutes on a shared radio, whatever else is asked for, said or sent there.

mod air;
mod crowds;
mod edges;
mod queues;

use driftcast_core::node::{LinkConfig, Path};

use self::air::Air;
use crate::rig::*;

const TEN_MINUTES: u64 = 600;

/// Tells a story on each of a few seeds.
fn on_each_seed(story: impl Fn(u64)) {
    (1..=4).for_each(|seed| story(1000 * seed));
}

fn holding<'a>(signer: &Signer, seed: u64, link: LinkConfig, held: impl IntoIterator<Item = &'a Published>) -> Device {
    held.into_iter().fold(Device::new(signer, seed, link), Device::holding)
}

/// Small classes that have each had an urgent release, in the order of their inventory.
fn old_classes(signer: &mut Signer, count: u64) -> Vec<Published> {
    let mut all = Vec::from_iter((0..count).map(|n| signer.whole(&format!("depot{n}"), &noise(n, 2000), true)));
    all.sort_by_key(|published| published.release.class.id());
    all
}

fn revoke(signer: &mut Signer, old: &Published) -> Published {
    signer.step(old.release.class.as_str(), &[&old.bundle[..], b"deny truck 17\n"].concat(), true)
}

#[test]
fn a_device_that_may_send_little_keeps_up_with_a_fast_radio_and_to_its_own_rate() {
    let (mut signer, link) = (Signer::new(1400, 4), radio(1400));
    // The slow one is the truck, and then the holder.
    for (slow, len) in [(0, 2_000_000), (1, 50_000)] {
        let revocation = signer.whole("revocations", &noise(1, len), true);
        on_each_seed(|seed| {
            let mut air = Air::new(link, seed);
            air.loss = 0.2;
            let links =
                [0, 1].map(|place| LinkConfig { rate_bps: if place == slow { 4000 } else { link.rate_bps }, ..link });
            air.join(Device::new(&signer, seed, links[0]));
            air.join(holding(&signer, seed + 1, links[1], [&revocation]));
            let Device { node, link: id, .. } = air.device(slow);
            node.measure(*id, Path { rate_bps: Some(link.rate_bps), ..Path::default() });
            air.wait(100);
            assert!(air.share(slow) * 3e6 < 4000.0 / 50.0, "a lone device says little");
            air.meet(&[0, 1]);
            air.deliver(&[0], &revocation, TEN_MINUTES);
            assert!(air.share(slow) * 3e6 < 4000.0);
        });
    }
}
