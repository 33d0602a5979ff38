//! Capsules of every layout that the issuer gives a log: with tails, gaps, and checkpoints that move or start again.

use driftcast_core::Bytes;
use driftcast_core::node::{LinkConfig, LinkKind};
use driftcast_core::statement::Release;

use crate::support::station::{RADIO, Station};
use crate::support::{Rig, noise};

#[test]
fn one_frame_for_each_release_keeps_a_device_up_to_date_across_restarts() {
    for (len, kind) in [700, 4000, 140_000].into_iter().flat_map(|len| [(len, LinkKind::Wire), (len, LinkKind::Shared)])
    {
        let (rig, mut bundles, mut releases) = (Rig::new(1), vec![noise(0, len)], Vec::<Release>::new());
        rig.publish("list", &bundles[0]);
        let [mut gateway, mut truck] = [(); 2].map(|()| Station::device(&rig.trust()));
        [&mut gateway, &mut truck].into_iter().for_each(|it| _ = it.import(rig.issuer.export().unwrap()));
        for number in 1..=40 {
            let changed = noise(number as u64, [20, 200, 650][number % 3]);
            let bundle = Bytes::from([&changed, &bundles[number - 1][changed.len()..]].concat());
            bundles.push(if number % 12 == 0 { bundles[number - 4].clone() } else { bundle });
            let release = rig.publish_urgent("list", &bundles[number]);
            gateway.import(rig.issuer.export().unwrap());
            let frame = gateway.node.capsule_frame(&release, 1400).unwrap_or_else(|| panic!("{len}: {release:?}"));
            // A shared link carries only the capsules that add a step, which neither a checkpoint nor a rollback does.
            let kind = if release.segments.is_empty() || number % 12 == 0 { LinkKind::Wire } else { kind };
            let link = truck.node.add_link(truck.now, LinkConfig { kind, ..RADIO.link(0) });
            truck.node.receive(truck.now, link, &frame);
            truck.run_jobs();
            assert!(truck.active("list").as_ref() == Some(&bundles[number]), "{len}, {kind:?}: {:?}", release.delivery);
            truck.node.flush(truck.now);
            truck.run_jobs();
            truck = truck.restart();
            releases.push(release);
        }
        assert!(releases.iter().any(|it| !it.tail.is_empty()));
        assert!(len == 700 || releases.iter().any(|it| !it.gaps.is_empty()));
        assert!(len == 140_000 || releases.iter().any(|it| it.checkpoint != releases[0].checkpoint));
    }
}
