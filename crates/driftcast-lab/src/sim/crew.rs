//! Threads that help one party with rounds of small jobs.
//!
//! A round lasts some tens of microseconds, which is less than it takes to wake a thread, so a crew stays awake. Jobs with the
//! same number go to the same thread, whose cache then has their device's state.

use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};

use crossbeam_channel::{Receiver, Sender, TryRecvError, unbounded};
use crossbeam_utils::Backoff;
use rayon::ThreadPool;

pub struct Crew<'c, J> {
    work: &'c (dyn Fn(&mut J) + Sync),
    /// A queue for each thread. The first is that of the thread which hands out the jobs.
    queues: Vec<Sender<J>>,
    waiting: &'c [Receiver<J>],
    done: Receiver<std::thread::Result<J>>,
}

/// Runs `lead` on this thread, while `helpers` threads of the pool stand by to do the `work` of its jobs.
pub fn with_crew<J: Send, T>(
    pool: &ThreadPool,
    helpers: usize,
    work: &(dyn Fn(&mut J) + Sync),
    lead: impl FnOnce(&Crew<'_, J>) -> T,
) -> T {
    let (queues, waiting): (Vec<_>, Vec<_>) = (0..=helpers).map(|_| unbounded()).unzip();
    let ((results, done), waiting) = (unbounded(), &waiting[..]);
    pool.in_place_scope(|scope| {
        for (own, queue) in waiting.iter().enumerate().skip(1) {
            let results = &results;
            scope.spawn(move |_| {
                while let Some(first) = receive_awake(queue) {
                    for mut job in std::iter::once(first).chain(unclaimed(waiting, own)) {
                        // The leader has gone only if it has panicked.
                        _ = results.send(catch_unwind(AssertUnwindSafe(|| work(&mut job))).map(|()| job));
                    }
                }
            });
        }
        // Dropping the queues sends the helpers home.
        lead(&Crew { work, queues, waiting, done })
    })
}

impl<J> Crew<'_, J> {
    /// Does a round of jobs, and leaves them in any order. It waits only for those that a helper has begun.
    pub fn run(&self, jobs: &mut Vec<J>, number: impl Fn(&J) -> usize) {
        let count = jobs.len();
        for job in jobs.drain(..) {
            self.queues[number(&job) % self.queues.len()].send(job).expect("the crew holds both ends of each queue");
        }
        for mut job in unclaimed(self.waiting, 0) {
            (self.work)(&mut job);
            jobs.push(job);
        }
        let helped = std::iter::from_fn(|| receive_awake(&self.done)).take(count - jobs.len());
        jobs.extend(helped.map(|job| job.unwrap_or_else(|panic| resume_unwind(panic))));
    }
}

/// Takes the jobs of a thread's `own` queue, and then those that the others have not got to.
fn unclaimed<J>(queues: &[Receiver<J>], own: usize) -> impl Iterator<Item = J> {
    queues[own..].iter().chain(&queues[..own]).flat_map(Receiver::try_iter)
}

/// Waits without sleeping, but gives the core to any thread that wants it. `None` once the sender is gone.
fn receive_awake<T>(queue: &Receiver<T>) -> Option<T> {
    let backoff = Backoff::new();
    loop {
        match queue.try_recv() {
            Err(TryRecvError::Empty) => backoff.snooze(),
            outcome => return outcome.ok(),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn count_up(rounds: usize, work: &(dyn Fn(&mut (usize, usize)) + Sync)) -> Vec<(usize, usize)> {
        let pool = rayon::ThreadPoolBuilder::new().num_threads(2).build().unwrap();
        let mut jobs = Vec::from_iter((0..10).map(|number| (number, 0)));
        // One of the three helpers never gets a thread.
        with_crew(&pool, 3, work, |crew| (0..rounds).for_each(|_| crew.run(&mut jobs, |job| job.0)));
        jobs.sort_unstable();
        jobs
    }

    #[test]
    fn each_job_is_done_once_in_each_round() {
        assert!(count_up(300, &|job| job.1 += 1).into_iter().eq((0..10).map(|number| (number, 300))));
    }

    #[test]
    #[should_panic(expected = "a bug")]
    fn a_job_that_panics_takes_its_leader_with_it() {
        count_up(1, &|job| assert!(job.0 != 5, "a bug"));
    }
}
