//! The ideal sender on a beam, which cannot tell who is listening or what they lack.
//!
//! Each class is one endless stream, of which every byte helps every listener, whatever its lag. Each stream has a share
//! of the beam even while none of those who are listening needs it. The sender knows only how far back the fleet as a
//! whole reaches, which a real one must guess.

use anyhow::Result;

use super::sizes::Sizes;
use crate::scenario::DeviceId;
use crate::score::world::World;
use crate::score::{ALLOWANCE, Time};
use crate::sim::is_beam;

/// Urgent classes leave an ordinary one enough to arrive in this time: half of the allowance, less a margin for losses.
const FLOOR_US: Time = ALLOWANCE * 2 / 5;
/// The most that they leave to all ordinary classes together.
const MOST_FLOORS: f64 = 0.5;

/// A class that some listener lacks.
#[derive(Clone, Copy)]
pub struct Demand {
    class: usize,
    /// What the listener that is furthest behind lacks.
    bytes: f64,
    is_urgent: bool,
}

/// The devices that ever hear a beam.
pub struct Audience {
    /// By bundle: those that take its class and have not been seen to have it.
    waiting: Vec<Vec<DeviceId>>,
}

impl Audience {
    pub fn new(world: &World) -> Self {
        let scenario = world.scenario;
        let listens =
            |id: &DeviceId| world.stays.of(*id).iter().any(|stay| is_beam(&scenario.links[stay.link as usize]));
        let listeners: Vec<_> = world.scored().into_iter().filter(listens).collect();
        let takers = |class: &str| listeners.iter().copied().filter(|id| scenario.takes(*id, class)).collect();
        Self { waiting: scenario.bundles.iter().map(|bundle| takers(&bundle.class)).collect() }
    }

    /// `histories` lists each class's bundles, oldest first, and `active` gives a device's bundle of a class.
    pub fn demands(
        &mut self,
        world: &World,
        histories: &[Vec<usize>],
        sizes: &mut Sizes,
        active: impl Fn(DeviceId, usize) -> Option<usize>,
    ) -> Result<Vec<Demand>> {
        let mut demands = Vec::new();
        for (class, history) in histories.iter().enumerate() {
            let Some(newest) = active(DeviceId::ISSUER, class) else { continue };
            let published = &history[..history.partition_point(|bundle| *bundle <= newest)];
            let is_lacked = |&bundle: &usize| {
                let waiting = &mut self.waiting[bundle];
                while waiting.pop_if(|id| active(*id, class) >= Some(bundle)).is_some() {}
                !waiting.is_empty()
            };
            // Only a device that has lost its data lacks a class that everyone has had.
            let Some(first) = published.iter().position(is_lacked) else { continue };
            let bytes = sizes.route(published[..first].last().copied(), newest)?.bytes as f64;
            let is_urgent = published[first..].iter().any(|bundle| world.scenario.bundles[*bundle].urgent);
            demands.push(Demand { class, bytes, is_urgent });
        }
        demands.sort_by(|a, b| a.bytes.total_cmp(&b.bytes));
        Ok(demands)
    }
}

/// A class's share of a beam that brings `bytes_per_us` to a listener. `demands` is in order of size.
///
/// Ordinary classes have their floors, cheapest first. The rest goes to the urgent classes, or to all if none is urgent,
/// by the square root of their sizes, which makes the sum of the waits least.
pub fn share(demands: &[Demand], class: usize, bytes_per_us: f64) -> f64 {
    if demands.iter().all(|demand| demand.class != class) {
        return 1.0 / (demands.len() + 1) as f64;
    }
    let has_urgent = demands.iter().any(|demand| demand.is_urgent);
    let (mut floors, mut roots, mut own) = (0.0, 0.0, (0.0, 0.0));
    for demand in demands {
        let floor = Some(demand.bytes / bytes_per_us / FLOOR_US as f64).filter(|_| !demand.is_urgent);
        let floor = floor.filter(|floor| floors + floor <= MOST_FLOORS).unwrap_or(0.0);
        let root = if demand.is_urgent == has_urgent { demand.bytes.sqrt() } else { 0.0 };
        (floors, roots) = (floors + floor, roots + root);
        own = if demand.class == class { (floor, root) } else { own };
    }
    own.0 + (1.0 - floors) * own.1 / roots
}

#[cfg(test)]
mod tests {
    use crate::scenario::LinkSpec;
    use crate::score::{judge_with_limit, seconds};
    use crate::sim::Rig;

    /// Trucks under a beam that carries 1,000 B a second before its loss.
    fn rig(trucks: u32, loss: f64, loss_burst: f64) -> Rig {
        let (mut rig, senders) = (Rig::seeded(1).trucks(trucks), Some(vec!["issuer".into()]));
        let link = LinkSpec { rate_bps: 8000, mtu: 200, loss, loss_burst: Some(loss_burst), ..LinkSpec::default() };
        rig.spec.links.insert("v2v".into(), LinkSpec { senders, ..link });
        rig
    }

    /// By release and truck, to a tenth of a second.
    fn limits_s(rig: &Rig) -> Vec<Vec<f64>> {
        let outcomes = judge_with_limit(&rig.scenario(), []).unwrap().outcomes;
        let limit_s = |time| (seconds(time) * 10.0).round() / 10.0;
        outcomes.iter().map(|of_all| of_all.iter().filter_map(|it| it.contact_limit.map(limit_s)).collect()).collect()
    }

    #[test]
    fn a_listener_pays_for_an_urgent_class_that_only_an_absent_device_lacks() {
        let mut rig = rig(2, 0.0, 1.0);
        rig.publish("list", 8_870);
        let rules = rig.noise(23_870);
        rig.publish_bytes("rules", rules, false);
        rig.wait(5.0);
        rig.meet("issuer t0", 700.0);
        rig.meet("issuer t1", 700.0);
        // The rules have a tenth of the beam until the last truck has the list, and then all of it.
        assert_eq!(limits_s(&rig), [[10.0, 10.0], [240.0, 33.0]]);
    }

    #[test]
    fn a_version_that_was_empty_by_mistake_costs_no_new_download() {
        let mut rig = rig(1, 0.0, 1.0);
        let list = rig.preinstall("list", 100_000);
        rig.begin_meeting("v2v", "issuer t0", 800.0);
        for bytes in [Vec::new().into(), list] {
            rig.wait(50.0);
            rig.publish_bytes("list", bytes, true);
        }
        rig.wait(700.0);
        assert!(limits_s(&rig).iter().all(|of_all| of_all[0] < 0.5), "{:?}", limits_s(&rig));
    }

    #[test]
    fn runs_of_loss_lengthen_the_tail_and_leave_the_mean() {
        let [single, runs] = [1.0, 8.0].map(|loss_burst| {
            let mut rig = rig(200, 0.2, loss_burst);
            rig.publish("list", 7_870);
            rig.wait(5.0);
            rig.meet("issuer t0..t199", 700.0);
            let mut limits_s = limits_s(&rig).remove(0);
            limits_s.sort_by(f64::total_cmp);
            assert!((limits_s.iter().sum::<f64>() / 200.0 - 10.0).abs() < 0.5);
            limits_s[197]
        });
        assert!(single < 12.5 && runs > 15.0, "{single} and {runs}");
    }
}
