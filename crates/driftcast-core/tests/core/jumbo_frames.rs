//! A frame that has room for more parts than a reader takes.

use driftcast_core::node::{LinkConfig, LinkKind};
use driftcast_core::statement::{ReleaseKey, SecretKey, SigningKey};
use driftcast_core::wire;

use crate::rig::*;

#[test]
fn a_long_root_and_many_short_releases_cross_every_kind_of_link_in_whole_frames() {
    use LinkKind::*;
    for kinds in [[SendOnly, ReceiveOnly], [Wire, Wire], [Shared, Shared]] {
        let mut signer = Signer::new(200, 4);
        let link = |kind| LinkConfig { kind, rate_bps: 100_000_000, ..radio(8972) };
        let [mut sender, mut truck] = [0, 1].map(|end| Device::new(&signer, end as u64, link(kinds[end])));
        let classes = Vec::from_iter((0..63).map(|zone| name(&format!("route-restrictions-zone{zone:02}"))));
        let delegate = |seed| ReleaseKey::new(SigningKey::from_bytes(&[seed; 32]).public(), classes.clone());
        let root = signer.rotate(&[1, 2, 3].map(delegate));
        assert!(root.pieces().len() > wire::MAX_PARTS);
        sender.hear_statement(&root);
        let all = Vec::from_iter((0..40).map(|seed| signer.whole(&format!("zone{seed}"), &noise(seed, 20), true)));
        let mut sender = all.iter().fold(sender, Device::holding);
        meet(&mut [&mut sender, &mut truck], 0.0, 20.0, |devices| all.iter().all(|it| devices[1].has(it)));
        assert!(all.iter().all(|it| truck.has(it)), "{kinds:?}");
        assert_eq!(truck.node.counters().refused.malformed, 0, "{kinds:?}");
    }
}
