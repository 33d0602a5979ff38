//! Runs the planner's parties on many threads. There is no barrier between windows: a party starts as soon as each of
//! its devices has finished with its previous one.

use std::cmp::Reverse;
use std::collections::{BinaryHeap, VecDeque};
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::{Arc, Condvar, Mutex, PoisonError};

use anyhow::{Error, Result, anyhow};
use rayon::{ThreadPool, ThreadPoolBuilder};

use super::actor::Actor;
use super::broadcast::Broadcast;
use super::crew::with_crew;
use super::party::{Hearer, Party};
use super::planner::{Group, Window};
use crate::locked;
use crate::scenario::{DeviceId, Scenario};

/// How many windows may be under way at once. It bounds the memory that plans take.
const MAX_OPEN_WINDOWS: usize = 256;
/// A party of this weight has enough work for each frame to be worth spreading over threads.
const HEAVY_WEIGHT: u32 = 200;
/// With more helpers than this, handing out a frame would take longer than taking it in.
const MOST_HELPERS: usize = 7;
/// The issuer's party may have one thread in this many, even if none is spare.
const ISSUERS_PART: usize = 6;

/// A party's window, counted from the start of the run, and its place in that window.
type TaskId = (usize, usize);

struct Task {
    party: Group,
    /// Unfinished tasks that it waits for.
    blockers: usize,
    followers: Vec<TaskId>,
    done: bool,
}

struct OpenWindow {
    from_us: u64,
    until_us: u64,
    tasks: Vec<Task>,
    unfinished: usize,
    /// What the issuer sent on its beams, once its party has run.
    beamed: Arc<Vec<Broadcast>>,
}

#[derive(Default)]
struct Board {
    /// The windows that are planned and not finished, oldest first.
    open: VecDeque<OpenWindow>,
    closed: usize,
    closed_until_us: u64,
    /// The issuer's party first, since others wait for it. Then the oldest window, and in it the largest party.
    ready: BinaryHeap<(bool, Reverse<usize>, usize, usize)>,
    /// Each device's latest task.
    latest: Vec<Option<TaskId>>,
    /// How many threads are running a party, or helping one.
    busy: usize,
    all_planned: bool,
    /// The earliest failure. Later windows are abandoned, so it is the same for any number of threads.
    failure: Option<(TaskId, Error)>,
}

struct Executor<'e, 'a> {
    scenario: &'a Scenario,
    actors: &'e [Mutex<Actor<'a>>],
    threads: usize,
    /// Not the global pool, which the issuer needs while its party has a crew.
    helpers: ThreadPool,
    is_over: &'e (dyn Fn(u64) -> bool + Sync),
    board: Mutex<Board>,
    work_ready: Condvar,
    window_closed: Condvar,
}

/// Runs every window, unless the run `is_over` at its start. `progress` is told how far all devices have come.
pub fn execute<'a>(
    scenario: &'a Scenario,
    actors: &[Mutex<Actor<'a>>],
    windows: impl Iterator<Item = Window>,
    threads: usize,
    is_over: &(dyn Fn(u64) -> bool + Sync),
    progress: &mut dyn FnMut(u64),
) -> Result<()> {
    let board = Mutex::new(Board { latest: vec![None; actors.len()], ..Board::default() });
    let executor = Executor {
        scenario,
        actors,
        threads,
        helpers: ThreadPoolBuilder::new().num_threads(threads).build()?,
        is_over,
        board,
        work_ready: Condvar::new(),
        window_closed: Condvar::new(),
    };
    std::thread::scope(|scope| {
        for _ in 0..threads {
            scope.spawn(|| executor.work());
        }
        for window in windows.take_while(|window| !is_over(window.from_us)) {
            if !executor.wait_until_open(MAX_OPEN_WINDOWS - 1, progress) {
                break;
            }
            locked(&executor.board).add(window);
            executor.work_ready.notify_all();
        }
        executor.wait_until_open(0, progress);
        locked(&executor.board).all_planned = true;
        executor.work_ready.notify_all();
    });
    locked(&executor.board).failure.take().map_or(Ok(()), |(_, error)| Err(error))
}

impl Executor<'_, '_> {
    /// Waits until at most `most` windows are open, and says whether all is well.
    fn wait_until_open(&self, most: usize, progress: &mut dyn FnMut(u64)) -> bool {
        loop {
            let mut board = locked(&self.board);
            if board.open.len() <= most {
                return board.failure.is_none();
            }
            board = self.window_closed.wait(board).unwrap_or_else(PoisonError::into_inner);
            let reached_us = board.closed_until_us;
            drop(board);
            progress(reached_us);
        }
    }

    fn work(&self) {
        let mut board = locked(&self.board);
        while !board.all_planned {
            let next = if board.busy < self.threads { board.ready.pop() } else { None };
            let Some((_, Reverse(number), _, place)) = next else {
                board = self.work_ready.wait(board).unwrap_or_else(PoisonError::into_inner);
                continue;
            };
            let id = (number, place);
            let abandoned = board.failure.as_ref().is_some_and(|(failed, _)| *failed < id);
            let spare_threads = (self.threads - board.busy - 1).saturating_sub(board.ready.len());
            let window = board.window(number);
            let (party, beamed) = (&mut window.tasks[place].party, window.beamed.clone());
            let (span_us, members) = ((window.from_us, party.until_us), std::mem::take(&mut party.members));
            let helpers = if party.weight >= HEAVY_WEIGHT { self.helpers_for(&members, spare_threads) } else { 0 };
            board.busy += 1 + helpers;
            if !board.ready.is_empty() {
                self.work_ready.notify_one();
            }
            drop(board);
            let outcome = if abandoned || (self.is_over)(span_us.0) {
                Ok(Vec::new())
            } else {
                self.run(&members, span_us, &beamed, helpers)
            };
            board = locked(&self.board);
            board.busy -= 1 + helpers;
            if board.finish(id, outcome) {
                self.window_closed.notify_one();
            }
        }
    }

    /// How many threads should help a heavy party.
    fn helpers_for(&self, members: &[DeviceId], spare_threads: usize) -> usize {
        // Threads fall idle only once they are waiting for the issuer's party, so that must not wait for spare ones.
        let claimed = if members[0] == DeviceId::ISSUER { self.threads / ISSUERS_PART } else { 0 };
        // Some are left for the next heavy party.
        (2 * spare_threads).div_ceil(3).max(claimed).min(members.len() / 2).min(MOST_HELPERS)
    }

    fn run(
        &self,
        members: &[DeviceId],
        span_us: (u64, u64),
        beamed: &[Broadcast],
        helpers: usize,
    ) -> Result<Vec<Broadcast>> {
        let mut guards: Vec<_> = members.iter().map(|member| locked(&self.actors[member.index()])).collect();
        let actors = guards.iter_mut().map(|guard| (&mut **guard).into()).collect();
        let run = AssertUnwindSafe(|| match Party::new(self.scenario, actors, span_us, beamed) {
            party if helpers == 0 => party.run(None),
            party => with_crew(&self.helpers, helpers, &Hearer::run, |crew| party.run(Some(crew))),
        });
        // Otherwise the other threads would wait for this task for ever.
        catch_unwind(run).unwrap_or_else(|_| {
            let name = self.scenario.roster.name(members[0]);
            Err(anyhow!("{name} or a device near it panicked, before {} s", crate::scenario::seconds(span_us.1)))
        })
    }
}

impl Board {
    fn window(&mut self, number: usize) -> &mut OpenWindow {
        &mut self.open[number - self.closed]
    }

    fn add(&mut self, Window { from_us, until_us, parties, .. }: Window) {
        let number = self.closed + self.open.len();
        self.open.push_back(OpenWindow {
            from_us,
            until_us,
            tasks: Vec::new(),
            unfinished: parties.len(),
            beamed: Arc::default(),
        });
        for (place, party) in parties.into_iter().enumerate() {
            let id = (number, place);
            let mut blockers = usize::from(place > 0 && party.follows_issuer && self.follow((number, 0), id));
            for device in &party.members {
                let previous = self.latest[device.index()].replace(id);
                blockers += usize::from(previous.is_some_and(|previous| self.follow(previous, id)));
            }
            self.window(number).tasks.push(Task { party, blockers, followers: Vec::new(), done: false });
            if blockers == 0 {
                self.release(id);
            }
        }
    }

    /// Makes one task wait for another, and says whether that is a new thing to wait for.
    fn follow(&mut self, (number, place): TaskId, follower: TaskId) -> bool {
        if number < self.closed {
            return false;
        }
        let task = &mut self.window(number).tasks[place];
        let new = !task.done && task.followers.last() != Some(&follower);
        task.followers.extend(new.then_some(follower));
        new
    }

    fn release(&mut self, (number, place): TaskId) {
        let size = self.window(number).tasks[place].party.members.len();
        self.ready.push((place == 0, Reverse(number), size, place));
    }

    /// Says whether a window closed.
    fn finish(&mut self, id @ (number, place): TaskId, outcome: Result<Vec<Broadcast>>) -> bool {
        match outcome {
            Ok(beamed) if place == 0 => self.window(number).beamed = Arc::new(beamed),
            Err(error) if self.failure.as_ref().is_none_or(|(failed, _)| id < *failed) => {
                self.failure = Some((id, error))
            }
            _ => {}
        }
        let window = self.window(number);
        window.unfinished -= 1;
        window.tasks[place].done = true;
        for follower in std::mem::take(&mut window.tasks[place].followers) {
            let task = &mut self.window(follower.0).tasks[follower.1];
            task.blockers -= 1;
            if task.blockers == 0 {
                self.release(follower);
            }
        }
        let closed_before = self.closed;
        while let Some(window) = self.open.pop_front_if(|window| window.unfinished == 0) {
            (self.closed, self.closed_until_us) = (self.closed + 1, window.until_us);
        }
        self.closed > closed_before
    }
}
