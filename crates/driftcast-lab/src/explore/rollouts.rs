//! Stages and schedules the bundles of a drawn fleet, and says which version each device must then end with.

use anyhow::Result;
use driftcast_core::statement::STAGED_STEP;
use fastrand::Rng;

use super::draw;
use super::plot::Plot;
use crate::record::{Event, EventKind};
use crate::scenario::{Action, PromotionSpec, Scenario};
use crate::seeds::{Dice, round};

/// Each adds devices to those before it, and the last is everyone.
const STAGES: [Option<&str>; 4] = [Some("30%"), Some("group:depot"), Some("70%"), None];
/// A date may come this long after the rollout has been replaced, or the calm has begun.
const LATEST_DATE_S: f64 = 60.0;
/// A device runs a staged bundle only if it then has room for the files of a revocation that leads back.
const WAY_BACK_MB: f64 = 0.032;

/// The seed's whole story, with most of its routine bundles staged or scheduled.
pub(super) fn draw(seed: u64) -> Plot {
    let (mut plot, mut rng) = (draw::draw(seed).swap_remove(0), Dice(Rng::with_seed(!seed)));
    plot.spec.devices[0].groups.push("depot".into());
    plot.spec.devices.iter_mut().filter_map(|group| group.buffer_mb.as_mut()).for_each(|cap_mb| *cap_mb += WAY_BACK_MB);
    for place in 1..plot.spec.bundles.len() {
        let bundles = &plot.spec.bundles;
        let is_of_class = |other: &usize| bundles.get(*other).is_some_and(|it| it.class == bundles[place].class);
        let bytes = |of: usize| &plot.files[&bundles[of].file];
        // An issuer stages no bytes that everyone has, and ends no rollout for them.
        let is_new = |of: usize| (0..of).filter(is_of_class).all(|earlier| bytes(earlier) != bytes(of));
        let next = Some(place + 1).filter(is_of_class);
        let may_be_staged =
            is_of_class(&(place - 1)) && !bundles[place].urgent && is_new(place) && next.is_none_or(is_new);
        if let Some(at_s) = bundles[place].at_s.filter(|at_s| may_be_staged && *at_s < plot.storm_s && !rng.one_in(5)) {
            stage(&mut plot, place, at_s, next, &mut rng);
        }
    }
    plot
}

fn stage(plot: &mut Plot, place: usize, at_s: f64, next: Option<usize>, rng: &mut Dice) {
    let bundles = &mut plot.spec.bundles;
    let end_s = next.and_then(|next| bundles[next].at_s).unwrap_or(plot.storm_s).min(plot.storm_s);
    let mut stages =
        STAGES.into_iter().filter(|_| rng.bool()).map(|it| it.map(String::from)).collect::<Vec<_>>().into_iter();
    let bundle = &mut bundles[place];
    bundle.stage = stages.next().flatten();
    if bundle.stage.is_none() || rng.bool() {
        bundle.not_before_s = Some(round(at_s + rng.log_uniform(1.0..=end_s - at_s + LATEST_DATE_S)));
    }
    let mut at_s = at_s;
    for stage in stages {
        at_s = round(at_s + rng.f64() * (end_s - at_s));
        bundle.promotions.extend((at_s < end_s).then_some(PromotionSpec { at_s, stage }));
    }
    let has_shelf = !plot.spec.faults.iter().any(|fault| fault.devices == "issuer" && fault.action.loses_data());
    if let Some(next) = next.filter(|_| has_shelf && rng.one_in(3)) {
        (bundles[next].rollback, bundles[next].file) = (true, bundles[place - 1].file.clone());
    }
}

/// The versions that a device may end with, if `newest` is the highest of its class.
pub(super) fn endings(
    scenario: &Scenario,
    events: &[Event],
    device: &str,
    wanted: &str,
    newest: u64,
) -> Result<Vec<u64>> {
    let (general, mut has_rollout, mut last) = (newest - STAGED_STEP, false, None);
    for event in events {
        match &event.kind {
            EventKind::General { class, version, .. } => has_rollout |= class == wanted && *version == general,
            EventKind::Published { bundle, class, .. } if class == wanted => last = Some((*bundle, 0)),
            EventKind::Promoted { bundle, class, promotion: Some(promotion), .. } if class == wanted => {
                last = Some((*bundle, *promotion));
            }
            _ => {}
        }
    }
    let Some((bundle, promotion)) = last.filter(|_| has_rollout) else { return Ok(vec![newest]) };
    let (bundle, id) = (&scenario.bundles[bundle], scenario.roster.id(device)?);
    let audience = &bundle.stages()[promotion].audience;
    let mut steps = scenario.spec.faults.iter().filter(|fault| fault.action == Action::ClockStep);
    Ok(if !scenario.group(id).is_some_and(|group| audience.includes(scenario.draw(id), &group.member_of)) {
        vec![general]
    } else if bundle.not_before_us().is_some() && steps.any(|fault| fault.devices == "issuer") {
        // Devices take the time from the issuer, so its clock decides whether the date has come.
        vec![general, newest]
    } else {
        vec![newest]
    })
}
