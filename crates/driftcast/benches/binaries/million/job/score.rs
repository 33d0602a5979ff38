//! How long each urgent id took to be listed on each truck, and where that time went.
//!
//! An urgent file only grows here, so each of its signed versions must be a start of the last. A light truck or a real node
//! lists an id from the moment that it has a version in which a lookup finds it.

use std::collections::BTreeMap;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Instant;

use driftcast_core::patch::list::{self, Finding, ListFile};
use driftcast_core::{Bytes, sha256};

use super::{BUNDLES, GATEWAYS, Revocation, URGENT, look_up};
use crate::million::load::DAEMONS;
use crate::million::office::{self, LISTS};
use crate::million::scene::{Scene, gateway_at, load_cpu_s};
use crate::million::tally::{Bundle, Score};
use crate::million::threads::{self, Spent};
use crate::{Sheet, Target, usage};

/// An id counts as caught by the loss if it was acknowledged within so many seconds of it.
const LOSS_S: f64 = 5.0;

/// The trucks that are scored together.
#[derive(Clone, Copy)]
enum Group {
    Light,
    Real,
    /// Light trucks whose one name had led them to the gateway that is lost.
    Stranded,
}

/// Totals at one moment. The gateways' are of those that stay.
pub struct Sample {
    at: Instant,
    gateways: Vec<Spent>,
    is_on_disk: bool,
    issuer_s: f64,
    load_s: f64,
    confirmed_age_s: f64,
}

impl Sample {
    pub fn of(scene: &Scene) -> Self {
        Self {
            at: Instant::now(),
            gateways: scene.gateways.iter().map(|(_, daemon)| Spent::of(daemon)).collect(),
            is_on_disk: threads::is_on_disk(&scene.gateways[0].1),
            issuer_s: usage::cpu_s(&scene.office.issuers[0].1),
            load_s: load_cpu_s(),
            confirmed_age_s: look_up(gateway_at(0), LISTS - 1, "none")["confirmed_age_s"].as_f64().unwrap_or(0.0),
        }
    }
}

/// The first version of its list's urgent file that lists each id.
fn first_versions(scene: &Scene, revocations: &[Revocation]) -> Vec<Bundle> {
    let (tally, mut files) = (&scene.office.tally, Vec::new());
    for list in 0..LISTS {
        let name = office::class(list).urgent_part().unwrap();
        let last = Bytes::from(scene.gateways[0].0.active(name.as_str()).unwrap());
        let starts = BTreeMap::from_iter((0..=last.len()).map(|len| (sha256(&last[..len]), last.slice(..len))));
        for (bundle, hash) in tally.list_files.lock().unwrap().iter().filter(|(it, _)| it.class == URGENT + list) {
            match starts.get(hash) {
                Some(bytes) => files.push((*bundle, ListFile::open(bytes.clone().into()).unwrap())),
                None => _ = tally.wrong.fetch_add(1, Relaxed),
            }
        }
    }
    let first_version = |Revocation { ack, .. }: &Revocation| {
        let (class, id) = (URGENT + ack.list, ack.ids[0].parse().unwrap());
        let lists_it = |file| list::look_up(&id, None, Some(file)) == Finding::Listed;
        let first = files.iter().find(|(bundle, file)| bundle.class == class && lists_it(file));
        first.map_or(Bundle { class, place: u64::MAX }, |(bundle, _)| *bundle)
    };
    revocations.iter().map(first_version).collect()
}

/// For each id, when the first truck listed it, and the score of each group.
fn scores(scene: &Scene, revocations: &[Revocation]) -> Vec<(f64, [Score; 3])> {
    let (roster, firsts) = (&scene.load.roster, first_versions(scene, revocations));
    let group_of = |truck| match roster.peers_of(truck)[..] {
        _ if truck < roster.first_light() => Group::Real,
        [only] if only == GATEWAYS - 1 => Group::Stranded,
        _ => Group::Light,
    };
    let groups = Vec::from_iter((0..roster.plan.trucks).map(|truck| group_of(truck) as usize));
    let counts = [0, 1, 2].map(|group| groups[DAEMONS as usize..].iter().filter(|it| **it == group).count());
    let mut times_s = vec![<[Vec<f64>; 3]>::default(); revocations.len()];
    let mut held = vec![[0; LISTS as usize]; groups.len()];
    for &(at, truck, bundle) in scene.office.tally.arrivals.lock().unwrap().iter() {
        let Some(list) = bundle.class.checked_sub(URGENT).filter(|list| *list < LISTS) else { continue };
        let before = std::mem::replace(&mut held[truck as usize][usize::from(list)], bundle.place);
        let is_new = |first: &Bundle| first.class == bundle.class && (before + 1..=bundle.place).contains(&first.place);
        for (place, _) in firsts.iter().enumerate().filter(|(_, first)| is_new(first)) {
            let time_s = at.saturating_duration_since(revocations[place].ack.at).as_secs_f64();
            times_s[place][groups[truck as usize]].push(time_s);
        }
    }
    let score = |times_s: [Vec<f64>; 3]| {
        let first_s = times_s.iter().filter_map(|it| it.first()).copied().fold(f64::INFINITY, f64::min);
        (first_s, [0, 1, 2].map(|group| Score::of(&times_s[group], counts[group])))
    };
    times_s.into_iter().map(score).collect()
}

/// Prints the median and the worst, over the ids of each period, of the seconds until the first truck listed an id, half,
/// 90%, 99% and all.
pub fn revocations(
    sheet: &mut Sheet,
    scene: &Scene,
    all: &[Revocation],
    times: (Instant, Instant),
    samples: &[Sample],
) {
    let (scores, since_s) = (scores(scene, all), |at: Instant| at.duration_since(times.0).as_secs_f64());
    let (ids, lost_s) = (Vec::from_iter(all.iter().zip(&scores)), since_s(times.1));
    let each = ids.iter().map(|(Revocation { ack, gateway_s, .. }, (first_s, [light, ..]))| {
        format!("{:.0}:{} {gateway_s:.1}-{first_s:.1}-{:.1}", since_s(ack.at), ack.list, light.times_s[2])
    });
    println!("second:list gateway-first-99%: {}", Vec::from_iter(each).join(", "));
    let (start_s, end_s) = (lost_s - LOSS_S, lost_s + LOSS_S);
    for (name, period, target_s) in
        [("before", 0.0..start_s, 5.0), ("at", start_s..end_s, 10.0), ("after", end_s..f64::INFINITY, 5.0)]
    {
        let ids = Vec::from_iter(ids.iter().filter(|(Revocation { ack, .. }, _)| period.contains(&since_s(ack.at))));
        let spread = |of: &dyn Fn(&Revocation, f64, &[Score; 3]) -> f64| {
            let mut times_s = Vec::from_iter(ids.iter().map(|(it, (first_s, scores))| of(it, *first_s, scores)));
            times_s.retain(|time_s| !time_s.is_nan());
            times_s.sort_by(f64::total_cmp);
            times_s.get(times_s.len() / 2).zip(times_s.last()).map_or((f64::NAN, f64::NAN), |(a, b)| (*a, *b))
        };
        let until = |group: Group, share: usize| {
            spread(&|Revocation { ack, .. }, _, scores| match group {
                // They do not take the longest list.
                Group::Real if ack.list == 0 => f64::NAN,
                _ => scores[group as usize].times_s[share],
            })
        };
        let show = |(median_s, worst_s): (f64, f64)| format!("{median_s:.1}~{worst_s:.1}");
        let daemons = spread(&|it, _, _| Score::of(&it.daemons_s, DAEMONS as usize).times_s[3]);
        println!(
            "{} ids {name} the loss: first {}, light {}; real {}, {}; all daemons {}; stranded 99% {}",
            ids.len(),
            show(spread(&|_, first_s, _| first_s)),
            [0, 1, 2, 3].map(|share| show(until(Group::Light, share))).join(", "),
            show(until(Group::Real, 0)),
            show(until(Group::Real, 2)),
            show(daemons),
            show(until(Group::Stranded, 2)),
        );
        sheet.missed += usize::from(until(Group::Light, 2).1.max(until(Group::Real, 2).1) > target_s);
    }
    let is_busy = |at: Instant| {
        let is_open = |ack_at, ninety_s| (since_s(ack_at)..since_s(ack_at) + ninety_s).contains(&since_s(at));
        ids.iter()
            .any(|(Revocation { ack, .. }, (_, scores))| is_open(ack.at, scores[Group::Light as usize].times_s[1]))
    };
    print_cores(&Vec::from_iter(samples.windows(2).filter(|pair| is_busy(pair[1].at))));
    let longest_s = samples.iter().map(|it| it.confirmed_age_s).fold(0.0, f64::max);
    sheet.record("the longest without a confirmation", &[longest_s], "s", Target::None);
}

/// Prints how many cores did what between the samples of each pair.
fn print_cores(pairs: &[&[Sample]]) {
    let seconds: f64 = pairs.iter().map(|pair| (pair[1].at - pair[0].at).as_secs_f64()).sum();
    let cores = |of: &dyn Fn(&Sample) -> f64| pairs.iter().map(|it| of(&it[1]) - of(&it[0])).sum::<f64>() / seconds;
    let each = |of: fn(&Spent) -> f64| cores(&|it| it.gateways.iter().map(of).sum::<f64>() / it.gateways.len() as f64);
    println!(
        "up to 90%, {seconds:.0} s: a gateway's cores: user {:.1}, kernel {:.1}, node {:.2}, queued {:.1}, disk {}/{}; issuer {:.1}, load {:.1}",
        each(|it| it.computing_s),
        each(|it| it.kernel_s),
        each(|it| it.node_s),
        each(|it| it.queued_s),
        pairs.iter().filter(|pair| pair[1].is_on_disk).count(),
        pairs.len(),
        cores(&|it| it.issuer_s),
        cores(&|it| it.load_s),
    );
}

/// Prints how far the bundles and the mass revocation have come. That ended at a time, and is in the base up to a version.
pub fn bulk(scene: &Scene, (mass_at, version): (Instant, u64), useful_gbit: f64) {
    let (tally, roster) = (&scene.office.tally, &scene.load.roster);
    let bases = Bundle { class: 0, place: 0 }..=Bundle { class: 0, place: version };
    let (base, arrivals) =
        (*tally.list_files.lock().unwrap().range(bases).last().unwrap().0, tally.arrivals.lock().unwrap());
    let percent = |wanted: &dyn Fn(Bundle) -> bool| {
        let mut has_it = vec![false; roster.plan.trucks as usize];
        arrivals.iter().for_each(|(_, truck, bundle)| has_it[*truck as usize] |= wanted(*bundle));
        100.0 * has_it.iter().filter(|it| **it).count() as f64 / f64::from(roster.plan.trucks)
    };
    println!(
        "useful {useful_gbit:.1} Gbit/s; {:.0}% have their small bundle, {:.1}% the large, {:.1}% the mass revocation {:.0} s after its end",
        percent(&|it| (LISTS..LISTS + BUNDLES).contains(&it.class)),
        percent(&|it| it.class == LISTS + BUNDLES),
        percent(&|it| it.class == 0 && it >= base),
        mass_at.elapsed().as_secs_f64(),
    );
}
