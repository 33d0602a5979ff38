//! Every sequence of mishaps up to a depth, explored with Stateright. `DRIFTCAST_DEPTH` sets another depth for
//! the checks of all steps.

mod rollouts;
mod world;

use driftcast_format::Version;
use stateright::{Checker, HasDiscoveries, Model, Property};

use self::rollouts::Act;
use self::world::{OldRule, Order, Request, Step, World, answers, decision_of, digest};
use super::Source;

const DEPTH: usize = 4;
const KIND_DEPTH: usize = 7;

struct Mishaps {
    /// What has happened before the exploration starts.
    opening: Vec<Step>,
    steps: Vec<Step>,
    depth: usize,
    old_rule: Option<OldRule>,
}

fn all_steps() -> Vec<Step> {
    let mut steps = vec![Step::Commit, Step::BackUp, Step::Meet(1), Step::Meet(2)];
    let restores = [(true, false), (false, true), (true, true)];
    steps.extend(restores.map(|(machine, bucket)| Step::Restore { machine, bucket }));
    for machine in 0..2 {
        steps.extend([Step::Sync(machine), Step::Rotate(machine), Step::Confer(machine)]);
        steps.extend([1, 2].map(|truck| Step::Carry { machine, truck }));
        for (is_urgent, is_skewed) in [(false, false), (false, true), (true, false), (true, true)] {
            let order = Order { machine, is_urgent, is_skewed };
            steps.extend([Request::Answered, Request::ReplyLost, Request::Outage].map(|it| Step::Publish(order, it)));
            steps.extend([false, true].map(|is_answered| Step::Begin { order, is_answered }));
        }
    }
    steps
}

/// The first promise that the world breaks, now or once the bucket and the links work.
fn broken_promise(world: &World) -> Option<&'static str> {
    let mut calm = world.clone();
    let has_ended = calm.calm();
    let (merged, (winner, source, has_alarm)) = (&calm.bucket, calm.verdict(&calm.bucket));
    let mut survivors = world.spares.iter().chain([&world.bucket]).flat_map(|replica| &replica.history.marks);
    let is_merged = calm.spares.iter().all(|spare| (&spare.history, spare.epoch) == (&merged.history, merged.epoch))
        && survivors.all(|(mark, source)| merged.history.marks.get(mark).is_some_and(|kept| kept <= source));

    let includes = &calm.truths[decision_of(&winner)].includes;
    let known: Vec<_> = merged.history.marks.keys().map(decision_of).collect();
    // A decision that is lost from every replica and device may have replaced any lower one. That hides a revocation
    // only behind a winner that is taken for another signer's, which `issuer status` shows.
    let is_anothers = matches!(source, Source::Stranger | Source::Colleague);
    let lost = || includes.iter().filter(|place| !known.contains(place)).map(|place| &calm.truths[*place]);
    let is_hidden = |place: &usize| {
        let hidden = &calm.truths[*place];
        (!hidden.is_urgent || is_anothers) && lost().any(|lost| lost.version > hidden.version)
    };
    let is_loud = has_alarm || known.iter().all(|place| includes.contains(place) || is_hidden(place));
    let is_known = |lost| known.iter().any(|place| calm.truths[*place].includes.contains(lost));
    let is_reported = calm.given_up.iter().all(|(lost, by)| *by != decision_of(&winner) || is_known(lost));
    // A lost widening hides that a promotion carries a rollout on. Only an urgent cancellation is proof against that.
    let is_overridden = |place: &usize| {
        calm.revives(decision_of(&winner), *place) && (calm.truths[*place].is_urgent || lost().next().is_none())
    };
    let is_in_force = |world: &World, decision| {
        world.devices.iter().enumerate().all(|(number, device)| {
            decision_of(&device.active) == decision
                && device.floor(&world.truths).rank.content == digest(world.bundle_for(number, &device.active))
        })
    };
    let agree = is_in_force(&calm, decision_of(&calm.devices[0].active));

    let mut settled = calm.clone();
    if has_alarm {
        settled.take(Step::Publish(Order { machine: 0, is_urgent: true, is_skewed: true }, Request::Answered));
        settled.calm();
    }
    let (last, _, still_has_alarm) = settled.verdict(&settled.bucket);
    let is_real = |urgent| urgent == Version::NONE || calm.truths.iter().any(|it| it.is_urgent && it.version == urgent);
    let promises = [
        (
            "an urgent version is an urgent decision's own",
            merged.history.marks.keys().all(|it| is_real(it.rank.urgent)),
        ),
        ("a publication replaces only what its operator could have seen", !world.has_replaced_unseen),
        ("an urgent publication that was refused works when it is run again", !world.has_refused_twice),
        ("a routine publication replaces no revocation that nobody has looked at", !world.has_replaced_unreviewed),
        ("a device never returns to a decision that its own replaced", !calm.has_returned),
        ("the issuer hears of a revocation that the winner displaced unknowingly", is_reported),
        ("a device leaves an urgent decision only for one that includes it or another", !calm.has_undone_urgent),
        ("every decision that survives in a replica reaches all of them", has_ended && is_merged),
        ("no urgent decision loses to an ordinary one", known.iter().all(|it| answers(&calm.truths, &winner, *it))),
        ("a decision gives way to one that did not know of it only with an alarm", is_loud),
        ("without an alarm, every device has the winner", has_alarm || is_in_force(&calm, decision_of(&winner))),
        ("devices agree if the winner is in the log", source != Source::Log || agree),
        ("one urgent publication ends any alarm", !still_has_alarm && is_in_force(&settled, decision_of(&last))),
        ("no device takes a rollout after its urgent cancellation", !calm.has_revived),
        ("no rollout wins once its cancellation is known", !known.iter().any(is_overridden)),
        ("a widening or a repeat drops no device", !calm.has_dropped),
    ];
    promises.into_iter().find_map(|(promise, is_kept)| (!is_kept).then_some(promise))
}

fn has_undone_revocation(world: &World) -> bool {
    let mut calm = world.clone();
    calm.calm();
    calm.has_gone_back
}

impl Model for Mishaps {
    /// With the number of steps that led to it.
    type State = (World, usize);
    type Action = Step;

    fn init_states(&self) -> Vec<Self::State> {
        let mut states = [false, true].map(|is_urgent| (World::new(is_urgent, self.old_rule), 0));
        for (world, _) in &mut states {
            self.opening.iter().for_each(|step| world.take(*step));
        }
        states.into()
    }

    fn actions(&self, (_, taken): &Self::State, actions: &mut Vec<Step>) {
        actions.extend(self.steps.iter().filter(|_| *taken < self.depth));
    }

    fn next_state(&self, (world, taken): &Self::State, step: Step) -> Option<Self::State> {
        let mut next = world.clone();
        next.take(step);
        (next != *world).then_some((next, taken + 1))
    }

    fn properties(&self) -> Vec<Property<Self>> {
        // An old rule must be caught doing the very harm that it did, and not for some lesser fault.
        vec![Property::always("promises", |model: &Self, (world, _): &Self::State| {
            broken_promise(world).is_none() || (model.old_rule.is_some() && !has_undone_revocation(world))
        })]
    }
}

/// The promise that some sequence of at most `depth` steps breaks, and that sequence.
fn check(steps: Vec<Step>, depth: usize, old_rule: Option<OldRule>) -> Option<(&'static str, Vec<Step>)> {
    explore(Mishaps { opening: Vec::new(), steps, depth, old_rule })
}

fn explore(mishaps @ Mishaps { depth, old_rule, .. }: Mishaps) -> Option<(&'static str, Vec<Step>)> {
    let threads = std::thread::available_parallelism().map_or(1, |cores| cores.get().min(4));
    let builder = mishaps.checker().threads(threads).finish_when(HasDiscoveries::AnyFailures);
    let checker = builder.spawn_dfs().join();
    println!("{} states to depth {depth}, with {old_rule:?}", checker.unique_state_count());
    let path = checker.discovery("promises")?;
    Some((broken_promise(&path.last_state().0)?, path.into_actions()))
}

#[test]
#[ignore = "takes minutes"]
fn no_sequence_of_mishaps_breaks_a_promise() {
    assert_eq!(check(all_steps(), depth(), None), None);
}

fn depth() -> usize {
    std::env::var("DRIFTCAST_DEPTH").map_or(DEPTH, |depth| depth.parse().unwrap())
}

/// The steps that `allows` picks, with the routine ones. So few can be explored to a greater depth.
fn only(allows: impl Fn(Step) -> bool) -> Vec<Step> {
    let is_routine = |step| matches!(step, Step::Confer(0) | Step::Carry { machine: 0, truck: 1 } | Step::Meet(1));
    all_steps().into_iter().filter(|step| is_routine(*step) || allows(*step)).collect()
}

#[test]
#[ignore = "takes minutes"]
fn each_kind_of_mishap_is_safe_to_a_greater_depth_and_undoes_a_revocation_under_the_old_rule() {
    let slow_job = |answered| {
        move |step| match step {
            Step::Begin { order, is_answered } => (order.machine, order.is_skewed, is_answered) == (0, false, answered),
            Step::Publish(order, request) => {
                (order.machine, order.is_skewed) == (1, false) && (request == Request::Outage) == answered
            }
            _ => matches!(step, Step::Commit | Step::Confer(1) | Step::Sync(_)),
        }
    };
    let restores = |may_skew: bool| {
        move |step| match step {
            Step::Publish(order, Request::Answered) => order.machine == 0 && (may_skew || !order.is_skewed),
            _ => matches!(step, Step::BackUp | Step::Rotate(0) | Step::Restore { machine: true, bucket: true }),
        }
    };
    let kinds = [
        (OldRule::StartsAtFirstAnswer, only(slow_job(false))),
        (OldRule::IgnoresWhatWasHeard, only(slow_job(true))),
        (OldRule::HighestVersionWins, only(restores(true))),
        (OldRule::LeapsACentury, only(restores(false))),
    ];
    for (rule, steps) in kinds {
        assert_eq!(check(steps.clone(), KIND_DEPTH, None), None);
        let found = (1..=KIND_DEPTH).find_map(|depth| check(steps.clone(), depth, Some(rule)));
        println!("{rule:?} breaks {:?}", found.expect("the check has missed a known fault"));
    }
}

#[test]
fn a_rebuilt_issuer_undoes_no_revocation_in_silence() {
    let rebuilds = only(|step| matches!(step, Step::Publish(Order { machine: 0, .. }, Request::Answered)));
    assert_eq!(check([rebuilds, vec![Step::Rebuild]].concat(), KIND_DEPTH - 1, None), None);
}

#[test]
#[ignore = "takes minutes"]
fn a_winner_that_is_signed_again_displaces_none_of_its_successors() {
    let apart = |step| match step {
        Step::Publish(order, request) => !order.is_skewed && (order.machine == 1) == (request == Request::Outage),
        _ => matches!(
            step,
            Step::Sync(1) | Step::Carry { machine: 1, truck: 1 } | Step::Restore { machine: true, bucket: true }
        ),
    };
    let steps =
        all_steps().into_iter().filter(|step| apart(*step) && !matches!(step, Step::Publish(_, Request::ReplyLost)));
    assert_eq!(check(steps.chain([Step::BackUp]).collect(), KIND_DEPTH, None), None);
}

/// A machine without the bucket can only halt a rollout, and only a halt can be urgent.
fn rollout_steps() -> Vec<Step> {
    let mut steps = vec![Step::Dawn];
    for step in all_steps() {
        let Step::Publish(order, request) = step else { continue };
        let roll = |act, is_hurried| Step::Roll { act, order, request, is_hurried };
        steps.push(roll(Act::Halt, false));
        if !order.is_urgent && request != Request::Outage {
            steps.extend([Act::Stage, Act::Schedule, Act::Widen, Act::Promote].map(|act| roll(act, false)));
            steps.extend([Act::Stage, Act::Widen].map(|act| roll(act, true)));
        }
    }
    steps
}

/// Explores from just after a stage or a schedule that both machines, the backup and a truck have.
fn check_rollouts(allows: impl Fn(Step) -> bool, depth: usize) {
    let steps: Vec<_> = all_steps().into_iter().chain(rollout_steps()).filter(|step| allows(*step)).collect();
    let (order, request) = (Order { machine: 0, is_urgent: false, is_skewed: false }, Request::Answered);
    for act in [Act::Stage, Act::Schedule] {
        let start = Step::Roll { act, order, request, is_hurried: true };
        let opening = vec![start, Step::Sync(1), Step::BackUp, Step::Carry { machine: 0, truck: 1 }];
        assert_eq!(explore(Mishaps { opening, steps: steps.clone(), depth, old_rule: None }), None, "after {act:?}");
    }
}

#[test]
#[ignore = "takes minutes"]
fn no_sequence_of_mishaps_around_a_rollout_breaks_a_promise() {
    check_rollouts(|_| true, depth() - 2);
}

#[test]
#[ignore = "takes minutes"]
fn a_cancelled_rollout_stays_so_through_restores_and_outages_to_a_greater_depth() {
    let is_plain = |order: Order, request| (order.machine, order.is_skewed, request) == (0, false, Request::Answered);
    let carries_on = move |step| match step {
        Step::Roll { act: Act::Widen | Act::Promote, order, request, is_hurried: false } => is_plain(order, request),
        _ => matches!(step, Step::Dawn | Step::Rotate(0) | Step::Carry { machine: 0, truck: 1 }),
    };
    let restores = |step| match step {
        Step::Roll { act: Act::Halt, order, request, .. } => is_plain(order, request),
        _ => matches!(step, Step::Restore { machine: true, bucket: true } | Step::Confer(0) | Step::Meet(1)),
    };
    let outages = |step| match step {
        Step::Roll { act: Act::Halt, order, request, .. } => (order.machine, request) == (1, Request::Outage),
        _ => matches!(step, Step::Sync(1) | Step::Carry { machine: 1, truck: 1 }),
    };
    check_rollouts(|step| carries_on(step) || restores(step), KIND_DEPTH - 1);
    check_rollouts(|step| carries_on(step) || outages(step), KIND_DEPTH - 1);
}
