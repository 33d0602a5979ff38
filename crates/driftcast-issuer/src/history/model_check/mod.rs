//! Every sequence of mishaps up to a depth, explored with Stateright. `DRIFTCAST_DEPTH` sets another depth.

mod world;

use stateright::{Checker, HasDiscoveries, Model, Property};

use self::world::{OldRule, Order, Request, Step, World, answers, bundle_of};
use super::Source;

const DEPTH: usize = 4;

struct Mishaps {
    depth: usize,
    old_rule: Option<OldRule>,
}

fn steps() -> Vec<Step> {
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
    let mut survivors = world.floors.iter().chain([&world.bucket]).flat_map(|replica| &replica.history.marks);
    let is_merged = calm.floors.iter().all(|floor| floor == merged)
        && survivors.all(|(mark, source)| merged.history.marks.get(mark).is_some_and(|kept| kept <= source));

    let includes = &calm.truths[bundle_of(&winner)].includes;
    let known: Vec<_> = merged.history.marks.keys().map(bundle_of).collect();
    // If a decision is lost from every replica and device, nothing shows which others it had replaced.
    let is_whole = known.iter().flat_map(|place| &calm.truths[*place].includes).all(|place| known.contains(place));
    let is_loud = has_alarm || !is_whole || known.iter().all(|place| includes.contains(place));
    let is_in_force = |world: &World, bundle| world.devices.iter().all(|device| bundle_of(&device.active) == bundle);
    let obstacles = merged.history.outcome(&|_| true).obstacles;
    let is_later = obstacles.iter().any(|it| it.issued > winner.issued && it.urgent() >= winner.urgent());
    let agree = is_in_force(&calm, bundle_of(&calm.devices[0].active));

    let mut settled = calm.clone();
    if has_alarm {
        settled.take(Step::Publish(Order { machine: 0, is_urgent: false, is_skewed: true }, Request::Answered));
        settled.calm();
    }
    let (last, _, still_has_alarm) = settled.verdict(&settled.bucket);
    let promises = [
        ("a publication replaces only what its operator could have seen", !world.has_replaced_unseen),
        ("a device leaves an urgent decision only for one that includes it or another", !calm.has_undone_urgent),
        ("every decision that survives in a replica reaches all of them", has_ended && is_merged),
        ("no urgent decision loses to an ordinary one", known.iter().all(|it| answers(&calm.truths, &winner, *it))),
        ("a decision gives way to one that did not know of it only with an alarm", is_loud),
        ("without an alarm, every device has the winner", has_alarm || is_in_force(&calm, bundle_of(&winner))),
        ("devices agree if the winner is in the log", source != Source::Log || agree || is_later),
        ("one publication ends any alarm", !still_has_alarm && is_in_force(&settled, bundle_of(&last))),
    ];
    promises.into_iter().find_map(|(promise, is_kept)| (!is_kept).then_some(promise))
}

impl Model for Mishaps {
    /// With the number of steps that led to it.
    type State = (World, usize);
    type Action = Step;

    fn init_states(&self) -> Vec<Self::State> {
        [false, true].map(|is_urgent| (World::new(is_urgent, self.old_rule), 0)).into()
    }

    fn actions(&self, (_, taken): &Self::State, actions: &mut Vec<Step>) {
        actions.extend((*taken < self.depth).then(steps).into_iter().flatten());
    }

    fn next_state(&self, (world, taken): &Self::State, step: Step) -> Option<Self::State> {
        let mut next = world.clone();
        next.take(step);
        (next != *world).then_some((next, taken + 1))
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![Property::always("promises", |_, (world, _): &Self::State| broken_promise(world).is_none())]
    }
}

/// The promise that some sequence of at most `depth` steps breaks, and that sequence.
fn check(depth: usize, old_rule: Option<OldRule>) -> Option<(&'static str, Vec<Step>)> {
    let threads = std::thread::available_parallelism().map_or(1, |cores| cores.get().min(4));
    let builder = Mishaps { depth, old_rule }.checker().threads(threads).finish_when(HasDiscoveries::AnyFailures);
    let checker = builder.spawn_dfs().join();
    println!("{} states to depth {depth}, with {old_rule:?}", checker.unique_state_count());
    let path = checker.discovery("promises")?;
    Some((broken_promise(&path.last_state().0)?, path.into_actions()))
}

#[test]
fn no_sequence_of_mishaps_breaks_a_promise() {
    let depth = std::env::var("DRIFTCAST_DEPTH").map_or(DEPTH, |depth| depth.parse().unwrap());
    assert_eq!(check(depth, None), None);
}

#[test]
fn the_check_fails_with_each_old_rule_that_undid_a_revocation() {
    use OldRule::*;
    for rule in [StartsAtFirstAnswer, IgnoresWhatWasHeard, HighestVersionWins, LeapsACentury] {
        let found = (1..=DEPTH + 1).find_map(|depth| check(depth, Some(rule)));
        println!("{rule:?} breaks {:?}", found.expect("the check has missed a known fault"));
    }
}
