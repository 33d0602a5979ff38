//! Histories of a small fleet: clock faults, restores, rebuilds, copies of the issuer, outages, overlapping publications,
//! a delegate, a thief and rollouts.
//!
//! This is model-based testing. Each step is drawn without regard to the others, so no combination is left out. The real
//! issuer, store and node carry it out, and an `oracle` that knows the true time and order judges them. Machines meet by
//! exchanging parcels: links add nothing to these faults, and the simulator's seeds cover them.

mod bucket;
mod device;
mod machine;
mod member;
mod oracle;
mod records;
mod rollouts;
mod signatures;
mod site;
mod world;

use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;

use driftcast_core::lab::{self, Memo};
use fastrand::Rng;

use self::signatures::Signatures;
use self::world::World;
use super::Failure;

const CLASSES: [&str; 2] = ["list", "maps"];
const DEVICES: usize = 3;
/// The issuer, and a copy of it or a machine that shares its bucket.
const SITES: usize = 2;
/// The site of a delegate, which alone publishes one more class.
pub const DELEGATE: usize = SITES;
const DELEGATED_CLASS: &str = "badges";
/// The site of a thief, who has the online keys and writes to the bucket.
pub const THIEF: usize = SITES + 1;
const GROUP: &str = "depot";
const STAGES: [&str; 4] = ["5%", "50%", "group:depot", "100%"];
const SECOND_MS: i64 = 1000;
const DAY_MS: i64 = 86_400 * SECOND_MS;

/// One thing that happens to the fleet. One that cannot, as on a copy that has not been made, does nothing.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    Pass {
        ms: i64,
    },
    /// Publishes new bytes, or with `again` those of the class's last publication but one.
    Publish {
        site: usize,
        class: usize,
        urgent: bool,
        again: bool,
    },
    Retire {
        site: usize,
        class: usize,
    },
    /// Publishes new bytes for an audience, from the date that is `in_ms` ahead of the site's clock.
    Stage {
        site: usize,
        class: usize,
        to: &'static str,
        in_ms: Option<i64>,
    },
    Promote {
        site: usize,
        class: usize,
        to: &'static str,
    },
    Halt {
        site: usize,
        class: usize,
        urgent: bool,
    },
    /// Puts a running device in the one group, or takes it out.
    Join {
        device: usize,
        is_in_group: bool,
    },
    /// Restarts a device with a hardware clock, which stays right when the wall clock is set.
    FitClock(usize),
    /// A device is without power for this long.
    Sleep {
        device: usize,
        ms: i64,
    },
    /// A contact from the first to the second that is too short for any payload.
    Tell(Who, Who),
    /// Starts a slow publication, which commits at the site's next [`Step::Finish`].
    Begin {
        site: usize,
        class: usize,
    },
    Finish {
        site: usize,
    },
    Rotate {
        site: usize,
    },
    /// Delegates a class, and sets up the [`DELEGATE`]. It is a history's first step, or does nothing.
    Delegate,
    /// Has the [`THIEF`] join the bucket with the first site's keys.
    Steal,
    Revoke {
        site: usize,
        overrule: bool,
    },
    /// Loses the note beside the root key, so that a restored issuer can sign a second root for an epoch.
    LoseNote,
    /// Moves the first site's state to the bucket, and has the second machine join it.
    Share,
    Connect {
        site: usize,
        reach: Reach,
    },
    BackUpBucket,
    RestoreBucket,
    Meet(Who, Who),
    /// A hostile or stale relay hands over something that was once passed on.
    Replay {
        to: Who,
        parcel: usize,
    },
    /// Leaves the wall clock wrong by this much.
    SetClock {
        of: Who,
        error_ms: i64,
    },
    Synchronise(Who),
    PowerCut(Who),
    BackUp(Who),
    Restore(Who, Parts, Level),
    Lose(Who, Parts),
    /// Restarts a device without its floor's storage, which leaves a bare mount point, or with it again.
    SwapCard(Who),
    /// Puts a copy of the first site on the second machine.
    Copy(Level),
    /// Makes a site anew from its keys and a trust file, the first one or the newest.
    Rebuild {
        site: usize,
        from_old_trust: bool,
    },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Who {
    Site(usize),
    Device(usize),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Parts {
    Data,
    Floor,
    Both,
}

/// How a site reaches the bucket. While it is out, the site publishes without it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Reach {
    Up,
    Out,
    /// Each write is made, and reported to have failed.
    LosesReplies,
}

/// Whether files are copied, or the blocks under them, which no program can notice.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Level {
    Files,
    Blocks,
}

/// The steps that a seed stands for.
pub fn draw(seed: u64) -> Vec<Step> {
    draw_among(seed, u16::MAX)
}

/// The seed's story with rollouts. Most have fewer kinds of fault, since an issuer in doubt refuses to stage anything.
pub fn draw_rollouts(seed: u64) -> Vec<Step> {
    let mut rng = Rng::with_seed(!seed);
    let mut steps = draw_among(seed, (0..rng.u8(..4)).fold(u16::MAX, |kinds, _| kinds & rng.u16(..)));
    let mut rest = steps.split_off(1);
    for _ in 0..rest.len() / 10 {
        let at = rng.usize(..=rest.len());
        rest.splice(at..at, episode(&mut rng));
    }
    scatter(&mut rest, rollout, &mut rng);
    [steps, rest].concat()
}

/// `kinds` has a bit for each kind of fault that may be drawn.
fn draw_among(seed: u64, kinds: u16) -> Vec<Step> {
    let mut rng = Rng::with_seed(seed);
    // Swarm testing: a history that leaves some kinds of fault out goes deeper into the others, with fewer excuses.
    let faults: Vec<u8> = (0..10).filter(|kind| rng.bool() && kinds >> kind & 1 == 1).collect();
    let is_shared = faults.iter().any(|kind| *kind >= 8);
    let draw_step = |_| match faults.get(rng.usize(..faults.len() * 3 + 1)) {
        Some(kind) => fault(*kind, &mut rng),
        None => routine(&mut rng),
    };
    let mut steps: Vec<_> = (0..20 + seed % 61).map(draw_step).collect();
    if is_shared {
        steps.insert(rng.usize(..8), Step::Share);
    }
    if is_shared && rng.bool() {
        scatter(&mut steps, theft, &mut rng);
    }
    if rng.bool() {
        scatter(&mut steps, delegated, &mut rng);
        steps.insert(0, Step::Delegate);
    }
    for _ in 0..if rng.u8(..4) == 0 { 6 } else { 0 } {
        steps.insert(rng.usize(1..=steps.len()), Step::SwapCard(Who::Device(0)));
    }
    steps
}

/// Adds a step of this kind for every three that there are.
fn scatter(steps: &mut Vec<Step>, kind: fn(&mut Rng) -> Step, rng: &mut Rng) {
    for _ in 0..steps.len() / 3 {
        steps.insert(rng.usize(..=steps.len()), kind(rng));
    }
}

fn theft(rng: &mut Rng) -> Step {
    let class = rng.usize(..CLASSES.len());
    match rng.u8(..12) {
        0..3 => Step::Steal,
        3..7 => Step::Publish { site: THIEF, class, urgent: rng.bool(), again: false },
        7 => Step::Retire { site: THIEF, class },
        8..10 => Step::Meet(Who::Site(THIEF), who(rng)),
        _ => Step::Revoke { site: site(rng), overrule: rng.bool() },
    }
}

fn delegated(rng: &mut Rng) -> Step {
    let (site, class) = (DELEGATE, CLASSES.len());
    match rng.u8(..12) {
        0..4 => Step::Publish { site, class, urgent: rng.bool(), again: rng.u8(..6) == 0 },
        4 => Step::Retire { site, class },
        5 => Step::PowerCut(Who::Site(site)),
        _ => Step::Meet(Who::Site(site), who(rng)),
    }
}

/// A rollout reaches a device, is changed, and meets its date. Steps that are drawn apart seldom get so far.
fn episode(rng: &mut Rng) -> [Step; 7] {
    let (site, class, number) = (site(rng), 0, rng.usize(..DEVICES));
    let (issuer, device, urgent) = (Who::Site(site), Who::Device(number), rng.bool());
    let changes = [
        Step::Promote { site, class, to: pick(rng, &STAGES[1..]) },
        Step::Halt { site, class, urgent },
        Step::Publish { site, class, urgent, again: false },
        Step::Rotate { site },
        Step::Revoke { site, overrule: urgent },
        Step::BackUp(issuer),
    ];
    [
        if rng.bool() { Step::FitClock(number) } else { routine(rng) },
        Step::Stage { site, class, to: pick(rng, &STAGES), in_ms: rng.bool().then_some(40 * SECOND_MS) },
        Step::Meet(issuer, device),
        pick(rng, &changes),
        Step::Tell(issuer, device),
        if rng.bool() { Step::Sleep { device: number, ms: pick(rng, &[0, 120 * SECOND_MS]) } } else { routine(rng) },
        Step::Pass { ms: 61 * SECOND_MS },
    ]
}

fn rollout(rng: &mut Rng) -> Step {
    let (site, class) = match rng.u8(..10) {
        0 => (DELEGATE, CLASSES.len()),
        1 => (THIEF, 0),
        _ => (site(rng), usize::from(rng.u8(..5) == 0)),
    };
    let (to, device) = (pick(rng, &STAGES), rng.usize(..DEVICES));
    let in_ms = pick(rng, &[9 * SECOND_MS, 31 * SECOND_MS, 100 * SECOND_MS, DAY_MS]);
    match rng.u8(..24) {
        0..5 => Step::Stage { site, class, to, in_ms: (to == "100%" || rng.bool()).then_some(in_ms) },
        5..9 => Step::Promote { site, class, to },
        9..11 => Step::Halt { site, class, urgent: rng.bool() },
        11..13 => Step::Join { device, is_in_group: rng.u8(..3) > 0 },
        13 => pick(rng, &[Step::FitClock(device), Step::Synchronise(Who::Device(device))]),
        14 => Step::PowerCut(Who::Device(device)),
        15..17 => Step::Tell(Who::Site(site), Who::Device(device)),
        17 => Step::Tell(who(rng), who(rng)),
        _ => Step::Meet(Who::Site(site), Who::Device(device)),
    }
}

fn who(rng: &mut Rng) -> Who {
    if rng.u8(..3) == 0 { Who::Site(site(rng)) } else { Who::Device(rng.usize(..DEVICES)) }
}

fn site(rng: &mut Rng) -> usize {
    usize::from(rng.u8(..3) == 0)
}

fn pick<T: Copy>(rng: &mut Rng, choices: &[T]) -> T {
    choices[rng.usize(..choices.len())]
}

fn routine(rng: &mut Rng) -> Step {
    let (site, class) = (site(rng), rng.usize(..CLASSES.len()));
    match rng.u8(..21) {
        0..3 => Step::Pass { ms: pick(rng, &[3 * SECOND_MS, 61 * SECOND_MS, 61 * SECOND_MS, 3 * DAY_MS]) },
        3..7 => Step::Publish { site, class, urgent: rng.bool(), again: rng.u8(..6) == 0 },
        7 => Step::Rotate { site },
        8..12 => Step::Meet(Who::Site(site), Who::Device(rng.usize(..DEVICES))),
        12..15 => Step::Meet(who(rng), who(rng)),
        15..17 => Step::Replay { to: who(rng), parcel: rng.usize(..1000) },
        17 => Step::PowerCut(who(rng)),
        18 => Step::Retire { site, class },
        _ => Step::BackUp(who(rng)),
    }
}

fn fault(kind: u8, rng: &mut Rng) -> Step {
    let (site, device) = (site(rng), Who::Device(rng.usize(..DEVICES)));
    let (parts, level) =
        (pick(rng, &[Parts::Data, Parts::Floor, Parts::Both]), pick(rng, &[Level::Files, Level::Blocks]));
    let error_ms = pick(rng, &[0, 5 * SECOND_MS, 90 * SECOND_MS, 2 * DAY_MS, 18_000 * DAY_MS]) * pick(rng, &[-1, 1]);
    let of = if kind.is_multiple_of(2) { device } else { Who::Site(site) };
    match (kind, rng.u8(..4)) {
        (0 | 1, 0) => Step::Synchronise(of),
        (0 | 1, _) => Step::SetClock { of, error_ms },
        (2 | 3, 0) => Step::BackUp(of),
        (2 | 3, _) => Step::Restore(of, parts, level),
        (4, _) => Step::Lose(device, parts),
        (5, 0) => Step::Lose(of, Parts::Floor),
        (5, 1) => Step::Rebuild { site, from_old_trust: rng.bool() },
        (5, 2) => Step::LoseNote,
        (5, _) => Step::Rotate { site },
        (6, 0 | 1) => Step::Begin { site, class: rng.usize(..CLASSES.len()) },
        (6, _) => Step::Finish { site },
        (7, _) => Step::Copy(level),
        (8, _) => Step::Connect {
            site: rng.usize(..SITES),
            reach: pick(rng, &[Reach::Up, Reach::Out, Reach::Out, Reach::LosesReplies]),
        },
        (_, 0 | 1) => Step::BackUpBucket,
        _ => Step::RestoreBucket,
    }
}

/// Runs the steps, and then a calm in which the operator sets the clocks and publishes each class once more.
pub fn check(steps: &[Step]) -> Option<Failure> {
    let run = || {
        let mut world = World::new()?;
        steps.iter().try_for_each(|step| world.take(*step))?;
        world.calm()
    };
    let memo: Arc<dyn Memo> = Arc::new(Signatures::default());
    match catch_unwind(AssertUnwindSafe(|| lab::with(&memo, run))) {
        Ok(outcome) => outcome.err().map(|error| {
            error.downcast().unwrap_or_else(|error| Failure { kind: "error".into(), detail: format!("{error:#}") })
        }),
        Err(_) => Some(Failure { kind: "panic".into(), detail: "its message is above".into() }),
    }
}

/// A history's failure, if it has one, with only the steps that it needs.
pub fn failure(mut steps: Vec<Step>) -> Option<Failure> {
    let mut failure = check(&steps)?;
    let mut span = steps.len() / 2;
    while span > 0 {
        let count = steps.len();
        for start in (0..count).step_by(span).rev() {
            let fewer = [&steps[..start], steps.get(start + span..).unwrap_or_default()].concat();
            if let Some(found) = check(&fewer).filter(|found| found.kind == failure.kind) {
                (steps, failure) = (fewer, found);
            }
        }
        span = (span / 2).max(usize::from(steps.len() < count));
    }
    Some(Failure { detail: format!("{}, after {steps:?}", failure.detail), ..failure })
}
