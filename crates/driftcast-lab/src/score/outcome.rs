//! What happened to one release on each device: when it could have come, when it did, and after how much contact.

use std::ops::Range;
use std::sync::OnceLock;
use std::sync::atomic::{AtomicUsize, Ordering};

use anyhow::Result;
use driftcast_core::patch;
use rayon::prelude::*;

use super::audit::{Conduct, Sighting};
use super::hearing::{Sources, length};
use super::rollouts::Rollouts;
use super::world::{Signing, World};
use super::{ALLOWANCE, EARLY_SLACK, Findings, NEVER, Promise, Time, flood, seconds};
use crate::scenario::{Behaviour, DeviceId, Kind};

/// One release on one honest device that takes its class. A time that never came is [`NEVER`].
#[derive(Clone, Copy, Debug)]
pub struct Outcome {
    pub device: DeviceId,
    pub kind: Kind,
    /// Its holder contact reached the allowance, and it did not have to refuse the release first.
    pub eligible: bool,
    /// It lacked the release by then, or lost it and did not get it back.
    pub missed: bool,
    /// It missed, and its holder contact could not have carried the compressed bundle.
    pub link_limited: bool,
    /// The flood reaches it in the first half of the remaining run, so it counts towards T50 and T99.
    pub timed: bool,
    /// Holder contact at activation.
    pub contact: Time,
    /// The same under the ideal relay. `None` if it is not eligible there, or that was not worked out.
    pub contact_limit: Option<Time>,
    /// From publication to activation.
    pub delay: Time,
    /// From publication to the flood's arrival.
    pub limit: Time,
}

/// Gives no outcomes for a bundle that does not fall due within the run, or for a stage that is not scored.
pub(super) fn judge_release<'a>(
    world: &'a World,
    rollouts: &Rollouts,
    place: Signing,
    conducts: &[Conduct],
) -> Result<(Option<Vec<Outcome>>, Findings)> {
    let (scenario, bundle, due, opens) = (world.scenario, place.bundle, world.due(place), world.opens(place));
    let arrivals = flood::arrivals(world, &[DeviceId::ISSUER], due);
    let mut findings = check_timing(world, place, conducts, &arrivals);
    if due >= world.duration {
        return Ok((None, findings));
    }

    check_learning(world, place, conducts, &arrivals, &mut findings);
    if !rollouts.is_scored(world, place) {
        return Ok((None, findings));
    }

    let class = &scenario.bundles[bundle].class;
    let (activated, holders) = holders_of(world, rollouts, place, opens, conducts);
    let later: Vec<_> =
        world.places_from(place).filter(|it| world.due(*it) < world.duration).map(|it| (it, OnceLock::new())).collect();
    // From this release on, the contact before `until` with holders of whichever release was then the latest.
    let contact_with_latest = |device: DeviceId, until: Time| -> Time {
        let ends = later.iter().skip(1).map(|(next, _)| world.due(*next)).chain([world.duration]);
        let contact = |((latest, holders), end): (&(Signing, OnceLock<Sources<'a>>), Time)| {
            let holders =
                holders.get_or_init(|| holders_of(world, rollouts, *latest, world.due(*latest).max(opens), conducts).1);
            length(&holders.contact(device, |_| true), until.min(end))
        };
        later.iter().zip(ends).map(contact).sum()
    };
    let excused = AtomicUsize::new(0);

    let since_opening = |time: Time| if time == NEVER { NEVER } else { time - opens };
    let judge_device = |device: DeviceId| {
        let kind = scenario
            .group(device)
            .filter(|_| scenario.takes(device, class) && rollouts.adds(world, place, device))?
            .kind;
        let (activated, arrival) = (activated[device.index()], arrivals[device.index()].max(opens));
        let contact = holders.contact(device, |_| true);
        let (deadline, conduct) = (deadline(&contact), &conducts[device.index()]);
        let is_excused = activated > deadline
            && conduct.refusals.iter().any(|refusal| refusal.bundle == bundle && refusal.time < deadline)
            && contact_with_latest(device, activated) < ALLOWANCE;
        let is_lost = (activated < NEVER || is_excused)
            && !conduct.refused_at_end.contains(&bundle)
            && never_regained(world, &holders, device);
        excused.fetch_add(usize::from(is_excused && !is_lost), Ordering::Relaxed);
        let deadline = if is_excused && !is_lost { NEVER } else { deadline };
        let missed = activated > deadline || is_lost;
        let outcome = Outcome {
            device,
            kind,
            eligible: deadline < NEVER,
            missed,
            link_limited: false,
            timed: arrival <= opens.midpoint(world.duration),
            contact: if activated < NEVER { length(&contact, activated) } else { NEVER },
            contact_limit: None,
            delay: since_opening(activated),
            limit: since_opening(arrival),
        };
        Some((outcome, if missed { capacity_bytes(world, &holders, device, deadline) } else { f64::INFINITY }))
    };
    let (mut outcomes, capacities): (Vec<_>, Vec<_>) = world.scored().into_par_iter().filter_map(judge_device).unzip();
    findings.note("not scored on a release that was superseded first", excused.into_inner());
    let len = world.bundles[bundle].len;
    if capacities.iter().any(|&capacity| capacity < len as f64) {
        let needed = len.min(patch::compress(&scenario.read_bundle(bundle)?).len());
        for (outcome, capacity) in outcomes.iter_mut().zip(capacities) {
            outcome.link_limited = capacity < needed as f64;
        }
    }
    Ok((Some(outcomes), findings))
}

/// By device, when it first had this release or a later one of its class; and those devices as sources. No time is
/// before `from`.
fn holders_of<'a>(
    world: &'a World,
    rollouts: &Rollouts,
    place: Signing,
    from: Time,
    conducts: &[Conduct],
) -> (Vec<Time>, Sources<'a>) {
    let (scenario, due, is_stage) = (world.scenario, world.due(place), world.stage(place).is_some());
    // A later rollout ends this one, even for those whom it leaves on an earlier bundle.
    let suffices = |seen: &Sighting| seen.bundle >= place.bundle || (is_stage && seen.place >= place.end());
    // The members of an earlier stage cannot pass a promotion on before they have it.
    let holds = |seen: &Sighting| suffices(seen) && seen.place >= place;
    let mut activated = vec![NEVER; scenario.roster.count()];
    let mut since = vec![NEVER; world.lives.spans.len()];
    since[world.lives.of(DeviceId::ISSUER)].fill(from);
    for (device, time) in rollouts.carriers(place) {
        let held = &mut since[world.lives.at(device, time)];
        *held = time.max(from).min(*held);
    }
    for (device, conduct) in scenario.roster.ids().zip(conducts) {
        for seen in conduct.activations.iter().filter(|seen| world.share_a_class(seen.bundle, place.bundle)) {
            let time = seen.time.max(from);
            let (first, held) =
                (&mut activated[device.index()], &mut since[world.lives.at(device, seen.time.max(due))]);
            for earliest in suffices(seen).then_some(first).into_iter().chain(holds(seen).then_some(held)) {
                *earliest = time.min(*earliest);
            }
        }
    }
    (activated, Sources::new(world, since))
}

/// No device may know of a release before the news could have come. Any hostile device may announce it.
fn check_learning(world: &World, place: Signing, conducts: &[Conduct], arrivals: &[Time], findings: &mut Findings) {
    let (bundle, mut with_liars) = (place.bundle, None);
    for (device, conduct) in world.scenario.roster.ids().zip(conducts) {
        for seen in conduct.learnings.iter().filter(|seen| seen.place == place) {
            let is_early = |arrivals: &[Time]| seen.time + EARLY_SLACK < arrivals[device.index()];
            let flood = || {
                let sources = [world.hostile(|_| true), vec![DeviceId::ISSUER]].concat();
                flood::arrivals(world, &sources, world.due(place))
            };
            if is_early(arrivals) && is_early(with_liars.get_or_insert_with(flood)) {
                let name = world.scenario.roster.name(device);
                findings.fail(Promise::Plausible, format!("{name} learned of bundle {bundle} too early"));
            }
        }
    }
}

/// When the contact adds up to the allowance.
pub(super) fn deadline(contact: &[Range<Time>]) -> Time {
    let mut left = ALLOWANCE;
    for span in contact {
        if left <= span.end - span.start {
            return span.start + left;
        }
        left -= span.end - span.start;
    }
    NEVER
}

/// Whether the device lacks the release at the end, despite a full allowance since its last start.
pub(super) fn never_regained(world: &World, holders: &Sources, device: DeviceId) -> bool {
    let last = world.lives.at(device, world.duration);
    !holders.includes(last) && deadline(&holders.contact(device, |stay| stay.life as usize == last)) < NEVER
}

/// At most how many bytes holders could have got through to the device before `until`.
fn capacity_bytes(world: &World, holders: &Sources, device: DeviceId, until: Time) -> f64 {
    let links = world.scenario.links.iter();
    let goodputs =
        links.map(|link| link.rate_bps as f64 / 8.0 * link.mtu as f64 / (link.mtu + link.frame_overhead) as f64);
    goodputs.zip(holders.airtime_s(device, until, true)).map(|(goodput, airtime_s)| goodput * airtime_s).sum()
}

/// No device may have a release before any frame of it could have come.
fn check_timing(world: &World, place: Signing, conducts: &[Conduct], arrivals: &[Time]) -> Findings {
    let mut findings = Findings::default();
    let (bundle, mut with_leaks) = (place.bundle, None);
    for (device, conduct) in world.scenario.roster.ids().zip(conducts) {
        for seen in conduct
            .activations
            .iter()
            .filter(|seen| seen.place == place && seen.time + EARLY_SLACK < arrivals[device.index()])
        {
            // These pass on genuine frames that they heard anywhere.
            let arrival = with_leaks.get_or_insert_with(|| {
                let mut sources = world.hostile(|table| {
                    matches!(table.behaviour, Behaviour::Replay | Behaviour::Repeat | Behaviour::Dependent)
                });
                sources.push(DeviceId::ISSUER);
                flood::arrivals(world, &sources, world.due(place))
            })[device.index()];
            if seen.time + EARLY_SLACK >= arrival {
                findings.note("activations that only frames from hostile devices explain", 1);
                continue;
            }
            let limit = if arrival == NEVER {
                "never reaches it".to_owned()
            } else {
                format!("reaches it at {}", seconds(arrival))
            };
            let name = world.scenario.roster.name(device);
            findings.fail(
                Promise::Plausible,
                format!("{name} had bundle {bundle} at {}; a flood {limit}", seconds(seen.time)),
            );
        }
    }
    findings
}
