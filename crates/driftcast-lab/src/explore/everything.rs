//! One short scenario with every fault and every hostile behaviour, for the simulator and the real fleet alike.

use crate::scenario::{Action, Behaviour};
use crate::sim::Rig;

const DURATION_S: f64 = 60.0;

/// A yard in which `t0` to `t7` each suffer a fault, `t8` is spared, and `t9` to `t21` are hostile. The issuer loses
/// its power too. By the end, each honest truck should have the last bundle of both classes.
pub fn everything_at_once(seed: u64) -> Rig {
    let mut rig = Rig::seeded(seed).trucks(22);
    rig.spec.stamp_bits = Some(8);
    for (number, behaviour) in (9..).zip(Behaviour::ALL) {
        rig = rig.hostile(&format!("t{number}"), behaviour, Some(behaviour.usual_ratio()));
    }
    let mut list = rig.preinstall("revocations", 100_000).to_vec();
    let mut revoke = |rig: &mut Rig| {
        list.extend(rig.noise(3_000));
        rig.publish_bytes("revocations", list.clone().into(), true);
    };
    rig.begin_meeting("v2v", "issuer t0..t21", DURATION_S);
    rig.wait(2.0);
    revoke(&mut rig);
    rig.wait(6.0);
    rig.publish("maps", 1_000_000);

    // The list has been activated, and the maps are on their way.
    rig.wait(2.0);
    for (number, action) in Action::ALL.into_iter().enumerate() {
        let fault = rig.fault(&format!("t{number}"), action, 6.0);
        fault.from_s = (action == Action::OldDisk).then_some(1.0);
        fault.by_s = (action == Action::ClockStep).then_some(-86_400.0);
    }
    rig.wait(1.0);
    rig.fault("issuer", Action::PowerLoss, 3.0);

    // Both are signed after the wiped truck is back, so they vouch for themselves.
    rig.wait(15.0);
    revoke(&mut rig);
    rig.publish("maps", 300_000);
    rig.wait(DURATION_S - rig.now_s());
    rig
}
