//! The executor's idle threads. They help a party that holds up the whole run, such as one yard under a flood.
//!
//! A party offers some items of work and starts on them itself. It waits only for those that somebody has taken, so on
//! a busy machine, where helpers come late or never, it loses almost nothing.

use std::cell::Cell;
use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::sync::{Arc, Condvar, Mutex, PoisonError, RwLock, TryLockError, TryLockResult};
use std::thread::ThreadId;
use std::time::{Duration, Instant};

use crate::locked;

/// How long a helper watches for the next offer before it sleeps. Waking it takes longer than most offers last.
const WATCH: Duration = Duration::from_millis(1);
/// More than this, waiting for one offer, would mostly get in each other's way.
const MAX_WATCHERS: usize = 24;
/// How long a thread with no item of its own leaves the others to come for theirs.
const GRACE: Duration = Duration::from_micros(3);

thread_local! {
    static THIS_THREAD: ThreadId = std::thread::current().id();
    /// When this thread last helped, or was woken to.
    static HELPED_AT: Cell<Option<Instant>> = const { Cell::new(None) };
}

/// The thread whose cache probably holds an item's state.
#[derive(Clone, Copy, Default, PartialEq)]
pub struct Home(Option<ThreadId>);

impl Home {
    pub fn here() -> Self {
        Self(Some(THIS_THREAD.with(|id| *id)))
    }
}

/// Keeps a value that threads write off the cache lines of its neighbours.
#[derive(Default)]
#[repr(align(128))]
struct Apart<T>(T);

#[derive(Default)]
pub struct Crew<'a> {
    offers: Apart<RwLock<Vec<Arc<dyn Work<'a> + 'a>>>>,
    /// Counts the offers ever made, so that watching needs no lock.
    offered: Apart<AtomicUsize>,
    /// Counts the calls to [`Self::ring`].
    rung: Apart<AtomicUsize>,
    sleepers: AtomicUsize,
    /// Helpers that are awake and free.
    watchers: AtomicUsize,
    alarm: (Mutex<()>, Condvar),
    /// How many threads are asked to stand by, and how many do.
    standby: (AtomicUsize, AtomicUsize),
}

/// Whether an offer goes before the others.
#[derive(Clone, Copy, PartialEq)]
pub enum Haste {
    Ordinary,
    Pressing,
}

/// Keeps threads standing by until it is dropped.
pub struct Standby<'c>(&'c AtomicUsize, usize);

struct Offer<I, O, F> {
    homes: Vec<Home>,
    slots: Vec<Apart<Slot<I, O>>>,
    work: F,
    /// All slots before this one are taken.
    passed: Apart<AtomicUsize>,
    finished: Apart<AtomicUsize>,
}

struct Slot<I, O> {
    taken: AtomicBool,
    contents: Mutex<Contents<I, O>>,
}

struct Contents<I, O> {
    item: Option<I>,
    outcome: Option<std::thread::Result<O>>,
}

/// An [`Offer`] of any type.
trait Work<'a>: Send + Sync {
    /// At most this many items are left.
    fn untaken(&self) -> usize;

    fn has_item_of(&self, home: Home) -> bool;

    /// Takes this thread's own items and then, after `grace` if it had none, any. Returns how many.
    fn work(&self, crew: &Crew<'a>, grace: Duration) -> usize;
}

impl<'a> Crew<'a> {
    pub fn has_spare_threads(&self) -> bool {
        self.sleepers.load(Ordering::Relaxed) + self.watchers.load(Ordering::Relaxed) > 0
    }

    /// Has some threads help instead of taking parties of their own.
    pub fn call_standby(&self, threads: usize) -> Standby<'_> {
        self.standby.0.fetch_add(threads, Ordering::Relaxed);
        Standby(&self.standby.0, threads)
    }

    pub fn lacks_standby(&self) -> bool {
        self.standby.1.load(Ordering::Relaxed) < self.standby.0.load(Ordering::Relaxed)
    }

    /// Helps for as long as this thread is needed on standby.
    pub fn stand_by(&self) {
        let (asked, standing) = &self.standby;
        let join = |count| (count < asked.load(Ordering::Relaxed)).then_some(count + 1);
        if standing.fetch_update(Ordering::Relaxed, Ordering::Relaxed, join).is_ok() {
            while asked.load(Ordering::Relaxed) > 0 {
                HELPED_AT.set(Some(Instant::now()));
                self.watch(|| asked.load(Ordering::Relaxed) > 0);
                std::thread::yield_now();
            }
            standing.fetch_sub(1, Ordering::Relaxed);
        }
    }

    /// Calls `work` on each item, with whatever help comes. Each thread begins with the items that are at
    /// home on it. The rest are begun in order, so the longest should be first. This thread joins in after calling `first`.
    pub fn map<I: Send + 'a, O: Send + 'a>(
        &self,
        haste: Haste,
        items: impl Iterator<Item = (Home, I)>,
        work: impl Fn(I, &Self) -> O + Send + Sync + 'a,
        first: impl FnOnce(),
    ) -> Vec<O> {
        let slot =
            |item| Apart(Slot { taken: false.into(), contents: Contents { item: Some(item), outcome: None }.into() });
        let (homes, slots): (_, Vec<_>) = items.map(|(home, item)| (home, slot(item))).unzip();
        let (count, [passed, finished]) = (slots.len(), Default::default());
        let offer = Arc::new(Offer { homes, slots, work, passed, finished });
        let mut offers = spin(|| self.offers.0.try_write());
        let place = if haste == Haste::Pressing { 0 } else { offers.len() };
        offers.insert(place, offer.clone());
        drop(offers);
        self.offered.0.fetch_add(1, Ordering::SeqCst);
        if self.watchers.load(Ordering::Relaxed) < MAX_WATCHERS.min(count) {
            self.wake_one();
        }
        first();
        offer.work(self, Duration::ZERO);
        spin(|| self.offers.0.try_write()).retain(|other| !std::ptr::addr_eq(Arc::as_ptr(other), Arc::as_ptr(&offer)));
        spin_until(|| (offer.finished.0.load(Ordering::Acquire) == count).then_some(()));
        let outcomes = offer.slots.iter().filter_map(|Apart(slot)| locked(&slot.contents).outcome.take());
        outcomes.map(|outcome| outcome.unwrap_or_else(|panic| resume_unwind(panic))).collect()
    }

    pub fn times_rung(&self) -> usize {
        self.rung.0.load(Ordering::SeqCst)
    }

    /// Tells an idle thread that there may be something better to do.
    pub fn ring(&self) {
        self.rung.0.fetch_add(1, Ordering::SeqCst);
        self.wake_one();
    }

    /// Helps or sleeps until [`Self::times_rung`] is no longer `rung`.
    pub fn help_until_rung(&self, rung: usize) {
        let is_free = || self.times_rung() == rung;
        while is_free() {
            self.help(is_free);
            self.watch(is_free);
            if is_free() {
                self.sleep(rung);
                HELPED_AT.set(Some(Instant::now()));
            }
        }
    }

    fn sleep(&self, rung: usize) {
        let guard = locked(&self.alarm.0);
        self.sleepers.fetch_add(1, Ordering::SeqCst);
        if self.times_rung() == rung {
            drop(self.alarm.1.wait(guard).unwrap_or_else(PoisonError::into_inner));
        }
        self.sleepers.fetch_sub(1, Ordering::SeqCst);
    }

    /// Helps with each new offer, until it has had nothing to do for a while.
    fn watch(&self, is_free: impl Fn() -> bool + Copy) {
        self.watchers.fetch_add(1, Ordering::Relaxed);
        let mut seen = None;
        while is_free() && HELPED_AT.get().is_some_and(|at| at.elapsed() < WATCH) {
            let offered = Some(self.offered.0.load(Ordering::SeqCst));
            if std::mem::replace(&mut seen, offered) != offered {
                self.watchers.fetch_sub(1, Ordering::Relaxed);
                self.help(is_free);
                self.watchers.fetch_add(1, Ordering::Relaxed);
            }
            std::hint::spin_loop();
        }
        self.watchers.fetch_sub(1, Ordering::Relaxed);
    }

    fn help(&self, is_free: impl Fn() -> bool) {
        let here = Home::here();
        let next = || {
            let offers = spin(|| self.offers.0.try_read());
            let open = || offers.iter().filter(|offer| offer.untaken() > 0);
            open().find(|offer| offer.has_item_of(here)).or_else(|| open().next()).cloned()
        };
        let join = |offer: Arc<dyn Work<'a> + 'a>| {
            // Its owner wakes only one.
            if offer.untaken() > MAX_WATCHERS && self.watchers.load(Ordering::Relaxed) == 0 {
                self.wake_one();
            }
            offer.work(self, GRACE)
        };
        if std::iter::from_fn(next).take_while(|_| is_free()).map(join).sum::<usize>() > 0 {
            HELPED_AT.set(Some(Instant::now()));
        }
    }

    fn wake_one(&self) {
        if self.sleepers.load(Ordering::SeqCst) > 0 {
            let _guard = locked(&self.alarm.0);
            self.alarm.1.notify_one();
        }
    }
}

impl Drop for Standby<'_> {
    fn drop(&mut self) {
        self.0.fetch_sub(self.1, Ordering::Relaxed);
    }
}

impl<'a, I: Send, O: Send, F: Fn(I, &Crew<'a>) -> O + Send + Sync> Work<'a> for Offer<I, O, F> {
    fn untaken(&self) -> usize {
        self.slots.len().saturating_sub(self.passed.0.load(Ordering::Relaxed))
    }

    fn has_item_of(&self, home: Home) -> bool {
        self.homes.contains(&home)
    }

    fn work(&self, crew: &Crew<'a>, grace: Duration) -> usize {
        let fill = |place: &usize| {
            let Apart(Slot { taken, contents }) = &self.slots[*place];
            let is_mine = !taken.load(Ordering::Relaxed) && !taken.swap(true, Ordering::Relaxed);
            if is_mine {
                let mut slot = locked(contents);
                // Otherwise the owner would wait for this item for ever.
                slot.outcome = slot.item.take().map(|item| catch_unwind(AssertUnwindSafe(|| (self.work)(item, crew))));
                drop(slot);
                self.finished.0.fetch_add(1, Ordering::Release);
            }
            is_mine
        };
        let (here, count) = (Home::here(), self.slots.len());
        let own = (0..count).filter(|place| self.homes[*place] == here).filter(fill).count();
        if own == 0 && self.homes[0] != Home::default() {
            let came = Instant::now();
            spin_until(|| (came.elapsed() >= grace).then_some(()));
        }
        let next = || Some(self.passed.0.fetch_add(1, Ordering::Relaxed)).filter(|place| *place < count);
        own + std::iter::from_fn(next).filter(fill).count()
    }
}

/// Takes a lock that is held only for a moment. Sleeping on it would take longer than a whole offer.
fn spin<G>(try_lock: impl Fn() -> TryLockResult<G>) -> G {
    spin_until(|| match try_lock() {
        Ok(guard) => Some(guard),
        Err(TryLockError::Poisoned(poisoned)) => Some(poisoned.into_inner()),
        Err(TryLockError::WouldBlock) => None,
    })
}

fn spin_until<T>(attempt: impl Fn() -> Option<T>) -> T {
    loop {
        for _ in 0..256 {
            match attempt() {
                Some(result) => return result,
                None => std::hint::spin_loop(),
            }
        }
        // The thread that is awaited may have lost its core.
        std::thread::yield_now();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_item_is_done_once_wherever_its_home_is() {
        let gone = std::thread::spawn(Home::here).join().unwrap();
        let calls = AtomicUsize::new(0);
        let crew = Crew::default();
        let mut homes = [gone, Home::default(), Home::here(), gone, gone];
        let in_order = std::thread::scope(|scope| {
            for _ in 0..3 {
                scope.spawn(|| {
                    crew.help_until_rung(0);
                    crew.ring();
                });
            }
            let round = |_| {
                let work = |place: usize, _: &Crew| (place, calls.fetch_add(1, Ordering::Relaxed), Home::here());
                let done = crew.map(Haste::Ordinary, homes.iter().copied().zip(0..), work, || {});
                homes[1..].iter_mut().zip(&done).for_each(|(home, done)| *home = done.2);
                done.iter().map(|done| done.0).eq(0..5)
            };
            let in_order = (0..2000).all(round);
            crew.ring();
            in_order
        });
        assert!(in_order);
        assert_eq!(calls.load(Ordering::Relaxed), 2000 * 5);
    }
}
