//! A restored issuer still patches, past the positions that its forgotten releases may have used.

use driftcast_issuer::{Content, Decision};

use crate::support::station::{Contact, RADIO, Station};
use crate::support::{Rig, class, id_lists};

#[test]
fn a_rollback_after_a_lost_floor_is_a_patch_and_misleads_no_device_that_has_a_forgotten_release() {
    let (rig, lists) = (Rig::new(1), Vec::from_iter(id_lists(1, 400_000, 3).take(4)));
    let [mut current, mut ahead, mut new] = [(); 3].map(|()| Station::device(&rig.trust()));
    let good = rig.publish("list", &lists[0]);
    rig.publish("list", &lists[1]);
    current.import(rig.issuer.export().unwrap());
    let backup = rig.disk.snapshot(&rig.paths.dir);
    let forgotten = rig.publish("list", &lists[2]);
    ahead.import(rig.issuer.export().unwrap());
    rig.disk.restore(&backup);
    rig.disk.remove_tree(&rig.paths.floor);

    let decision = Decision { content: Content::Earlier(good.version), urgent: true, now: rig.tick() };
    let start = rig.issuer.begin(&class("list")).unwrap();
    assert!(start.is_blind());
    let rollback = rig.undoing_unheard().decide(start, &decision, &|_| ()).unwrap();
    assert!(rollback.record.patch_bytes.is_some_and(|bytes| bytes < 300), "{:?}", rollback.record);
    assert!(!rig.issuer.begin(&class("list")).unwrap().is_blind(), "it replaces whatever was forgotten");

    for bundle in [&lists[0], &lists[3]] {
        let release = if bundle == &lists[0] { rollback.release.clone() } else { rig.publish_urgent("list", bundle) };
        assert!(release.position() > forgotten.position() && release.offset_of(forgotten.tip()).is_none());
        let (mut relay, _feed) = Station::relay(&rig);
        let [sent, _] = relay.meet(&mut current, Contact { loss: 0.0, seconds: 3, ..RADIO });
        assert!(sent.concat().len() < 20_000, "{} bytes for a patch", sent.concat().len());
        for device in [&mut ahead, &mut new] {
            relay.meet(device, RADIO);
        }
        assert!([&current, &ahead, &new].iter().all(|device| device.active("list").as_ref() == Some(bundle)));
    }
}
