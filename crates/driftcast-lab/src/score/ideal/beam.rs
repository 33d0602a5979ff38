//! The ideal sender on a beam, which cannot tell who is listening or what they lack.
//!
//! Each class is one endless stream, of which every byte helps every listener: a whole version, and then as many of the
//! latest patches as are smaller than it. So nobody pays over twice what a sender that knew its lag would charge, and no
//! other length of log does as well for all lags.
//!
//! Each stream has a share of the beam even while none of those who are listening needs it. The sender knows only how far
//! back the fleet as a whole reaches, and how long a listener may stay away. A real one must guess those too.

use anyhow::Result;

use super::sizes::{Route, Sizes};
use crate::scenario::DeviceId;
use crate::score::world::World;
use crate::score::{ALLOWANCE, Time};
use crate::sim::is_beam;

/// Urgent classes leave an ordinary one enough to arrive in this time: half of the allowance, less a margin for losses.
const ORDINARY_WAIT_US: Time = ALLOWANCE * 2 / 5;
/// The most that they leave to all ordinary classes together.
const MOST_MIN_SHARES: f64 = 0.5;
/// While an ordinary class is lacked, an urgent one takes no more than brings it in this time.
const LEAST_WAIT_US: f64 = 100_000.0;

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
    /// The longest time that one of them goes without hearing a beam, and so may still lack an urgent version.
    absence: Time,
}

impl Audience {
    pub fn new(world: &World) -> Self {
        let scenario = world.scenario;
        let stays =
            |id: DeviceId| world.stays.of(id).iter().filter(|stay| is_beam(&scenario.links[stay.link as usize]));
        let listeners: Vec<_> = world.scored().into_iter().filter(|id| stays(*id).next().is_some()).collect();
        let absences = listeners.iter().flat_map(|id| {
            stays(*id).scan(0, |left_at, stay| Some(stay.start - std::mem::replace(left_at, stay.end.max(*left_at))))
        });
        let absence = absences.max().unwrap_or(0);
        let takers = |class: &str| listeners.iter().copied().filter(|id| scenario.takes(*id, class)).collect();
        Self { waiting: scenario.bundles.iter().map(|bundle| takers(&bundle.class)).collect(), absence }
    }

    /// `histories` lists each class's bundles, oldest first, and `active` gives a device's bundle of a class.
    pub fn demands(
        &mut self,
        world: &World,
        now: Time,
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
                let is_fresh =
                    world.scenario.bundles[bundle].at_us.is_some() && now < world.bundles[bundle].due + self.absence;
                !waiting.is_empty() || (is_fresh && world.scenario.bundles[bundle].urgent)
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

/// The bytes of the patches in the stream that leads to `to`, which a listener that needs the whole version takes too.
pub fn log_bytes(sizes: &mut Sizes, history: &[usize], to: usize) -> Result<u64> {
    let mut bytes = 0;
    for &from in history.iter().rev().filter(|from| **from < to) {
        match sizes.route(Some(from), to)? {
            Route { is_whole: true, .. } => break,
            patches => bytes = patches.bytes,
        }
    }
    Ok(bytes)
}

/// A class's share of a beam that brings `bytes_per_us` to a listener. `demands` is in order of size.
///
/// Ordinary classes have their minimum shares, cheapest first, and then what the urgent classes cannot use. Classes of
/// one kind share by the square root of their sizes, which makes the sum of the waits least.
pub fn share(demands: &[Demand], class: usize, bytes_per_us: f64) -> f64 {
    let Some(own) = demands.iter().find(|demand| demand.class == class) else {
        return 1.0 / (demands.len() + 1) as f64;
    };
    let of_kind = |is_urgent: bool| demands.iter().filter(move |demand| demand.is_urgent == is_urgent);
    let (mut min_shares, mut own_min_share) = (0.0, 0.0);
    for demand in of_kind(false) {
        let min_share = demand.bytes / bytes_per_us / ORDINARY_WAIT_US as f64;
        if min_shares + min_share <= MOST_MIN_SHARES {
            min_shares += min_share;
            own_min_share += if demand.class == class { min_share } else { 0.0 };
        }
    }
    let usable = of_kind(true).map(|demand| demand.bytes / bytes_per_us / LEAST_WAIT_US).sum::<f64>();
    let urgent = if of_kind(false).next().is_some() { usable.min(1.0 - min_shares) } else { 1.0 };
    let roots: f64 = of_kind(own.is_urgent).map(|demand| demand.bytes.sqrt()).sum();
    own_min_share + own.bytes.sqrt() / roots * if own.is_urgent { urgent } else { 1.0 - min_shares - urgent }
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
        // The rules have a tenth of the beam until the last truck has come and has the list, and then all of it.
        assert_eq!(limits_s(&rig), [[10.0, 10.0], [240.0, 33.0]]);
    }

    #[test]
    fn an_urgent_class_stays_first_for_as_long_as_a_listener_may_be_away() {
        for (later_s, expected_s) in [(100.0, 240.0), (2000.0, 24.0)] {
            let mut rig = rig(1, 0.0, 1.0);
            rig.wait(1000.0);
            rig.begin_meeting("v2v", "issuer t0", 3000.0);
            rig.publish("list", 8_870);
            rig.wait(later_s);
            let rules = rig.noise(23_870);
            rig.publish_bytes("rules", rules, false);
            rig.wait(700.0);
            assert!((limits_s(&rig)[1][0] - expected_s).abs() < 1.0, "{:?}", limits_s(&rig));
        }
    }

    #[test]
    fn a_newcomer_takes_the_patches_that_others_might_lack() {
        let mut rig = rig(1, 0.0, 1.0);
        let list = rig.publish("list", 20_000);
        rig.wait(5.0);
        let longer = [list, rig.noise(5_000)].concat();
        rig.publish_bytes("list", longer.into(), true);
        rig.wait(5.0);
        rig.meet("issuer t0", 700.0);
        assert!((limits_s(&rig)[1][0] - 30.3).abs() < 0.2, "{:?}", limits_s(&rig));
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
