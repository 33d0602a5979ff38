//! The two-device check: whatever two honest devices have been through, one can bring the other up to date at once.
//!
//! The simulator repeats itself exactly, so devices are copied by running their story again up to the moment chosen.
//! Then all other meetings end, and each pair is left alone on a clean, fast link.

use std::collections::BTreeMap;

use anyhow::Result;
use driftcast_core::node::{JobKind, RETRY_US};
use driftcast_core::{Version, patch};
use fastrand::Rng;

use super::plot::{Ending, Meeting, Plot};
use crate::harness::TaskKind;
use crate::record::{Event, EventKind};
use crate::scenario::{Action, FaultSpec, LinkSpec, SECOND_US, Scenario, seconds};
use crate::sim::Costs;

const LINK: &str = "pair";
/// Longer than any deadline.
const TOGETHER_S: f64 = 30.0;
/// The longest that a publication waits behind others.
const QUEUED_S: f64 = 2.0;
/// What each publication that a fault has held up takes afterwards, for its stamp and its syncs.
const BACKLOG_EACH_S: f64 = 0.5;
/// What the giver and the taker may each have to do once for a bundle.
const JOBS: [JobKind; 6] =
    [JobKind::Recompress, JobKind::Index, JobKind::Solve, JobKind::Seal, JobKind::Assemble, JobKind::Activate];
/// About twice the syncs of one update, from its statement to its activation.
const SYNCS: u64 = 30;

/// The plot up to `at_s`, after which its honest devices are paired off at random.
pub(super) fn paired(plot: &Plot, at_s: f64, mut honest: Vec<String>, rng: &mut Rng) -> Plot {
    let mut plot = Plot { storm_s: at_s, ending: Ending::Pairs, ..plot.clone() };
    plot.spec.duration_s = at_s + TOGETHER_S;
    plot.spec.bundles.retain(|bundle| bundle.at_s < Some(at_s));
    plot.spec.rotations.retain(|rotation| rotation.at_s < at_s);
    plot.spec.faults.retain(|fault| fault.at_s < at_s);
    plot.meetings.retain(|meeting| meeting.start_s < at_s);
    plot.meetings.iter_mut().for_each(|meeting| meeting.end_s = meeting.end_s.min(at_s));

    let is_in_trouble = |name: &String, fault: &FaultSpec| fault.devices == *name && fault.at_s + fault.for_s > at_s;
    honest.retain(|name| !plot.spec.faults.iter().any(|fault| is_in_trouble(name, fault)));
    // An issuer that came back near the end could not publish all that is due.
    for fault in plot.spec.faults.iter_mut().filter(|fault| fault.at_s + fault.for_s > at_s) {
        fault.for_s += TOGETHER_S;
    }
    // One that stays in trouble publishes nothing more, not even what was waiting behind another publication.
    let troubles = plot.spec.faults.iter().filter(|fault| is_in_trouble(&"issuer".into(), fault));
    let mut last_s = troubles.map(|fault| fault.at_s - QUEUED_S).fold(at_s, f64::min);
    // Nor what an earlier fault, or the backlog that it left, has held up until then.
    let mut times: Vec<f64> = plot.spec.bundles.iter().filter_map(|bundle| bundle.at_s).collect();
    times.sort_by(f64::total_cmp);
    let caught_up_s = |fault: &FaultSpec| {
        let due = times.iter().filter(|due_s| **due_s >= fault.at_s - QUEUED_S);
        due.fold(fault.at_s + fault.for_s, |end_s, due_s| if *due_s < end_s { end_s + BACKLOG_EACH_S } else { end_s })
    };
    while let Some(fault) =
        plot.spec.faults.iter().find(|fault| {
            fault.devices == "issuer" && last_s < at_s && (fault.at_s..caught_up_s(fault)).contains(&last_s)
        })
    {
        last_s = fault.at_s - QUEUED_S;
    }
    plot.spec.bundles.retain(|bundle| bundle.at_s < Some(last_s));
    rng.shuffle(&mut honest);
    let end_s = plot.spec.duration_s;
    let meeting = |pair: &[String]| Meeting { start_s: at_s, end_s, link: LINK.into(), devices: pair.to_vec() };
    plot.meetings.extend(honest.chunks_exact(2).map(meeting));
    let link = LinkSpec { rate_bps: 3_000_000, mtu: 1400, frame_overhead: 60, latency_ms: 5.0, ..LinkSpec::default() };
    plot.spec.links.insert(LINK.into(), link);
    plot
}

/// Describes the first device that was too slow to get something from the other of its pair.
pub(super) fn straggler(plot: &Plot, scenario: &Scenario, events: &[Event]) -> Result<Option<String>> {
    let signed = Signed::in_record(scenario, events);
    for Meeting { devices, start_s, .. } in plot.meetings.iter().filter(|meeting| meeting.link == LINK) {
        let pair = [&devices[0], &devices[1]];
        let mut gifts = Vec::new();
        for [giver, taker] in [pair, [pair[1], pair[0]]] {
            for class in scenario.classes() {
                let [has, lacks] = [giver, taker].map(|device| Past::of(events, device, class, *start_s));
                let gift = has.active.filter(|version| Some(*version) > lacks.active && !has.is_damaged);
                gifts.extend(gift.map(|version| (giver, taker, class, version)));
            }
        }
        // A device whose disk has just been full writes again only when its pause is over.
        let is_paused = |fault: &FaultSpec| {
            let ended_s = fault.at_s + fault.for_s;
            fault.action == Action::DiskFull && pair.contains(&&fault.devices) && ended_s + seconds(RETRY_US) > *start_s
        };
        let mut allowed_us = SECOND_US + if plot.spec.faults.iter().any(is_paused) { RETRY_US } else { 0 };
        // The classes share one link and two processors.
        for (_, _, class, version) in &gifts {
            allowed_us += signed.bundle(class, *version).map_or(Ok(0), |it| transfer_us(scenario, it, pair))?;
        }
        for (giver, taker, class, version) in gifts {
            let by_then = Past::of(events, taker, class, start_s + seconds(allowed_us));
            let has_room = plot.must_converge.contains(taker) && scenario.takes(scenario.roster.id(taker)?, class);
            if has_room && by_then.active < Some(version) && signed.must_be_accepted(class, version, &by_then) {
                let allowed_s = seconds(allowed_us);
                return Ok(Some(format!(
                    "{taker} met {giver} at {start_s} s, and lacked {class} {version} {allowed_s} s later"
                )));
            }
        }
    }
    Ok(None)
}

/// Twice the compressed bundle's airtime, and both devices' processor and disk time.
fn transfer_us(scenario: &Scenario, bundle: usize, pair: [&String; 2]) -> Result<u64> {
    let (bytes, link) = (scenario.read_bundle(bundle)?, &scenario.links[scenario.link_named(LINK)?]);
    let mut total_us = 2 * link.airtime_us(patch::compress(&bytes).len());
    for device in pair {
        let costs = Costs::of(scenario, scenario.roster.id(device)?);
        let work_us = JOBS.map(|job| costs.work_us(TaskKind::Job(job), bytes.len() as u64));
        total_us += work_us.iter().sum::<u64>() + SYNCS / 2 * costs.sync_us;
    }
    Ok(total_us)
}

/// What the issuer signed: by class and version, the bundle, and why it was signed.
struct Signed<'a>(BTreeMap<(&'a str, u64), (usize, Role)>);

#[derive(Clone, Copy, PartialEq)]
enum Role {
    /// A routine release, or a rotation's repeat of the newest one.
    Routine,
    Urgent,
    /// A rotation's repeat of a revocation that has a successor. Its version is above that successor's old one.
    Shortcut,
}

impl<'a> Signed<'a> {
    fn in_record(scenario: &Scenario, events: &'a [Event]) -> Self {
        let (mut signed, mut last) = (BTreeMap::new(), BTreeMap::new());
        let mut last_urgent = BTreeMap::new();
        for event in events {
            match &event.kind {
                EventKind::Published { bundle, class, version, sha256 } => {
                    let role = if scenario.bundles[*bundle].urgent { Role::Urgent } else { Role::Routine };
                    last.insert(class, *bundle);
                    last_urgent.extend((role == Role::Urgent).then_some((class, (*bundle, *sha256))));
                    signed.insert((class.as_str(), *version), (*bundle, role));
                }
                EventKind::Resigned { class, version, sha256 } => {
                    let Some(&newest) = last.get(class) else { continue };
                    let repeated = match last_urgent.get(class) {
                        Some(&(bundle, hash)) if hash == *sha256 && bundle != newest => (bundle, Role::Shortcut),
                        _ => (newest, Role::Routine),
                    };
                    signed.insert((class.as_str(), *version), repeated);
                }
                _ => {}
            }
        }
        Self(signed)
    }

    fn bundle(&self, class: &str, version: u64) -> Option<usize> {
        self.0.get(&(class, version)).map(|(bundle, _)| *bundle)
    }

    /// Whether a device with this past has no reason to refuse the version.
    fn must_be_accepted(&self, class: &str, version: u64, past: &Past) -> bool {
        let Some(&(bundle, role)) = self.0.get(&(class, version)) else { return false };
        // A shortcut is for a device that has had neither its revocation nor a successor, whatever their versions.
        let is_short_of =
            |bundle| past.floor.is_none_or(|floor| self.bundle(class, floor).is_some_and(|had| had < bundle));
        let mut lacked = self.0.range((class, 0)..=(class, version)).filter(|((_, it), _)| Some(*it) > past.floor);
        let brings_urgent =
            lacked.any(|(_, &(bundle, role))| role == Role::Urgent || (role == Role::Shortcut && is_short_of(bundle)));
        // The record does not say who has heard of a rotation, so a version under older keys may be refused.
        let has_newest_keys = self.0.keys().all(|(_, other)| Version(*other).epoch() <= Version(version).epoch());
        (role != Role::Shortcut || is_short_of(bundle))
            && has_newest_keys
            && !past.is_floorless
            && Some(version) >= past.floor
            && (past.learned <= Some(version) || brings_urgent)
    }
}

/// One class on one device, at some time.
#[derive(Default)]
struct Past {
    active: Option<u64>,
    /// The highest version that it has had active, and the highest that it has verified.
    floor: Option<u64>,
    learned: Option<u64>,
    /// Since its last activation, it has been wiped. It then needs the issuer's word that a version is current.
    is_floorless: bool,
    /// Since its last activation, one of its files has been damaged.
    is_damaged: bool,
}

impl Past {
    fn of(events: &[Event], device: &str, wanted: &str, until_s: f64) -> Self {
        let mut past = Self::default();
        for event in events.iter().take_while(|event| event.t <= until_s).filter(|event| event.device == device) {
            match &event.kind {
                EventKind::Started { active } => past.active = active.get(wanted).map(|held| held.version),
                EventKind::Activated { class, version, .. } if class == wanted => {
                    (past.active, past.is_floorless, past.is_damaged) = (Some(*version), false, false);
                }
                EventKind::Withdrawn { class } if class == wanted => past.active = None,
                EventKind::Learned { class, version, .. } if class == wanted => {
                    past.learned = past.learned.max(Some(*version))
                }
                EventKind::Stopped { cause: Action::Wipe } => past.is_floorless = true,
                EventKind::Stopped { cause: Action::Corrupt } => past.is_damaged = true,
                _ => {}
            }
            past.floor = past.floor.max(past.active);
        }
        past
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::sim::Rig;

    #[test]
    fn a_gift_that_comes_late_is_found() {
        let mut rig = Rig::seeded(1).trucks(2);
        rig.publish("list", 20_000);
        rig.meet("issuer t0", 10.0);
        let (honest, files) = (vec!["t0".to_owned(), "t1".to_owned()], rig.scenario().read_bundle(0).unwrap());
        let meeting =
            Meeting { start_s: 0.0, end_s: 10.0, link: "v2v".into(), devices: vec!["issuer".into(), "t0".into()] };
        let files = [(rig.spec.bundles[0].file.clone(), files)].into();
        let plot =
            Plot { spec: rig.spec, meetings: vec![meeting], files, must_converge: honest.clone(), ..Plot::default() };
        let plot = paired(&plot, 10.0, honest, &mut Rng::with_seed(1));

        let scenario = std::sync::Arc::new(plot.scenario().unwrap());
        let mut events = crate::sim::run(scenario.clone(), &crate::sim::Options::default()).unwrap();
        assert_eq!(straggler(&plot, &scenario, &events).unwrap(), None);
        events.iter_mut().filter(|event| event.t > 10.0).for_each(|event| event.t += 1.5);
        assert!(straggler(&plot, &scenario, &events).unwrap().unwrap().starts_with("t1 met t0 at 10 s"));
    }

    #[test]
    fn a_shortcut_is_owed_to_just_those_who_are_short_of_its_revocation() {
        let (shortcut, newest) = ((2 << 40) + 4, (2 << 40) + 5);
        let old = [Role::Routine, Role::Urgent, Role::Routine].into_iter().enumerate();
        let old = old.map(|(bundle, role)| ((1 << 40) + bundle as u64, (bundle, role)));
        let all = old.chain([(shortcut, (1, Role::Shortcut)), (newest, (2, Role::Routine))]);
        let signed = Signed(all.map(|(version, what)| (("list", version), what)).collect());
        let is_owed = [0, 1, 2].map(|bundle| {
            let past = Past { floor: Some((1 << 40) + bundle), learned: Some(newest), ..Past::default() };
            signed.must_be_accepted("list", shortcut, &past)
        });
        assert_eq!(is_owed, [true, false, false]);
    }
}
