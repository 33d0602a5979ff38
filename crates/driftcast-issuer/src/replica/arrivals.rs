//! Dating each decision's commit, so that a publication can tell what was there when its command began.
//!
//! A shared store's [`Arrivals`] are in its head, by its own clock. That clock is known only roughly, so a writer waits
//! until its commit is surely in the past. It may also step, so the head has a second date by each writer's wall clock.
//!
//! The machine's own are in a file beside the spare, by the time since boot. That file is never synced, since all that
//! outlives a boot was there before any command of the next.

use std::collections::BTreeMap;
use std::mem::take;
use std::thread::sleep;
use std::time::{Duration, UNIX_EPOCH};

use driftcast_format::ClassName;
use driftcast_store::Access;
use serde::{Deserialize, Serialize};

use super::machine::Machine;
use super::state::State;
use crate::clock::{ClockReading, Moment};
use crate::files::{self, Found};
use crate::history::{Arrivals, History};
use crate::tenure::Tenure;
use crate::{IssuerError, Result};

/// How closely a reader can find the tick of a store's clock. A writer waits this much longer.
const MARGIN_US: u64 = 100_000;
/// The margin for a reader whose round trip is a satellite's. Only a revocation is worth that wait, which spares the
/// next one a refusal.
const URGENT_MARGIN_US: u64 = 1_000_000;
const TICK_POLL: Duration = Duration::from_millis(20);
/// A reader sees three ticks in this time. A writer would need longer only after answers that took seconds.
const LONGEST_WAIT: Duration = Duration::from_secs(3);
/// A first answer that comes later than this after a command began leaves time for a whole publication in between.
const PROMPT_ANSWER: Duration = Duration::from_secs(1);

pub(crate) type ByClass = BTreeMap<ClassName, Arrivals>;

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
struct File {
    boot: String,
    classes: ByClass,
    /// The shared store's address and clock. Readings add up over commands, which shortens their waits.
    store: Option<(String, ClockReading)>,
}

/// `None` on a simulated disk, where no time passes within a step.
fn read(machine: &Machine) -> Option<File> {
    let (boot, path) = (hex::encode(machine.disk.boot_id()?), machine.paths.arrivals());
    let found = files::decode::<File, File>(machine.disk.read(&path).ok().as_ref(), &path);
    Some(
        found.ok().and_then(Found::intact).filter(|file| file.boot == boot).unwrap_or(File { boot, ..File::default() }),
    )
}

/// Where this fails, so does the spare, which is reported.
fn update(machine: &Machine, tenure: &Tenure<'_>, change: impl FnOnce(&mut File)) {
    let Some(old) = read(machine) else { return };
    let (mut new, path) = (old.clone(), machine.paths.arrivals());
    change(&mut new);
    if new != old {
        let written = machine.disk.write(&tenure.draft(&path), files::encode(&new), Access::Public);
        let _ = written.and_then(|()| tenure.place(&path));
    }
}

fn announce(arrivals: &mut ByClass, held: &State, next: &State) {
    for (name, class) in next.classes.iter().filter(|(name, class)| class.history != *held.history(name)) {
        arrivals.entry(name.clone()).or_default().announce(held.history(name), &class.history);
    }
}

fn date(arrivals: &mut ByClass, held: &State, now_us: u64) {
    arrivals.iter_mut().for_each(|(class, arrivals)| arrivals.date(held.history(class), now_us));
}

fn wall_us() -> u64 {
    UNIX_EPOCH.elapsed().unwrap_or_default().as_micros() as u64
}

/// Applies `change` to each of a shared store's two sets of dates, with the time by its clock.
fn by_both_clocks(state: &mut State, store_us: u64, change: impl Fn(&mut ByClass, &State, u64)) {
    let (mut by_store, mut by_wall) = (take(&mut state.arrivals), take(&mut state.wall_arrivals));
    change(&mut by_store, state, store_us);
    change(&mut by_wall, state, wall_us());
    (state.arrivals, state.wall_arrivals) = (by_store, by_wall);
}

/// Comes before `next` replaces `held` in the directory or the spare.
pub(crate) fn announce_here(machine: &Machine, tenure: &Tenure<'_>, held: &State, next: &State) {
    update(machine, tenure, |file| announce(&mut file.classes, held, next));
}

/// Comes once `held` is committed. It also keeps the boot's first reading of a shared store's clock, for the first decision.
pub(crate) fn date_here(machine: &Machine, tenure: &Tenure<'_>, held: &State) {
    update(machine, tenure, |file| {
        date(&mut file.classes, held, Moment::now().us);
        let first = || machine.stores.shared().and_then(|store| Some((store.address(), store.clock()?)));
        file.store = file.store.take().or_else(first);
    });
}

/// Prepares `next` to replace `stored` in the shared store.
pub(crate) fn announce_in_store(machine: &Machine, stored: &State, next: &mut State) {
    if let Some(clock) = store_clock(machine) {
        by_both_clocks(next, clock.at(Moment::now()).latest_us, |arrivals, next, now_us| {
            date(arrivals, stored, now_us);
            announce(arrivals, stored, next);
        });
    }
}

fn store_clock(machine: &Machine) -> Option<ClockReading> {
    Some(machine.stores.shared()?.clock()?.within(saved_clock(machine)))
}

/// What this machine knew of the shared store's clock at its last decision, or else when it first asked.
fn saved_clock(machine: &Machine) -> Option<ClockReading> {
    let (store, (address, clock)) = (machine.stores.shared()?, read(machine)?.store?);
    (address == store.address()).then_some(clock)
}

fn all_by_us(state: &State, class: &ClassName) -> Option<u64> {
    state.arrivals.get(class).map_or(Some(0), |arrivals| arrivals.all_by_us(state.history(class)))
}

/// The classes of which the shared store has a decision that is not dated yet.
pub(crate) fn undated(state: &State) -> Vec<ClassName> {
    state.arrivals.keys().filter(|class| all_by_us(state, class).is_none()).cloned().collect()
}

/// Dates what the shared store holds, does `meanwhile`, and returns once any command that begins, on any machine, can
/// tell that the decisions of `classes` came before it.
pub(crate) fn conclude(machine: &Machine, classes: &[ClassName], meanwhile: impl FnOnce() -> Result<()>) -> Result<()> {
    if classes.is_empty() || store_clock(machine).is_none() {
        return meanwhile();
    }
    let dated = machine.transact(|state| {
        let now_us = store_clock(machine).map_or(u64::MAX, |clock| clock.at(Moment::now()).latest_us);
        by_both_clocks(state, now_us, date);
        let margin_us = |class| match state.history(class).heads().iter().any(|mark| mark.is_urgent()) {
            true => URGENT_MARGIN_US,
            false => MARGIN_US,
        };
        let past_at = |class| Some(all_by_us(state, class)?.saturating_add(margin_us(class)));
        Ok(classes.iter().filter_map(past_at).fold(0, u64::max))
    });
    let (by_us, outcome) = (dated.map_err(IssuerError::into_cause)?, meanwhile());
    if let Some((address, clock)) = machine.shared_address().zip(store_clock(machine)) {
        let _ = machine.locked(|tenure| {
            update(machine, tenure, |file| file.store = Some((address.clone(), clock)));
            Ok(())
        });
        let left_us = by_us.saturating_sub(clock.at(Moment::now()).earliest_us);
        sleep(Duration::from_micros(left_us).min(LONGEST_WAIT));
    }
    outcome
}

/// The evidence of what one class held when a command began.
#[derive(Debug)]
pub(crate) struct Evidence {
    began: Moment,
    /// What this machine surely had by then.
    here: History,
    /// The shared store's first answer.
    stored: (History, Arrivals),
    /// Its dates by the wall clocks, and when the command began by this machine's.
    by_wall: Option<(Arrivals, u64)>,
    was_prompt: bool,
    /// A time that the store's clock had reached by then, from an earlier reading, which no step since can have moved.
    reached_us: Option<u64>,
}

impl Evidence {
    /// `cached` is this machine's replica, as it was read after the command `began`.
    pub fn new(machine: &Machine, class: &ClassName, began: Moment, cached: &State, stored: Option<&State>) -> Self {
        let of_class = |arrivals: &ByClass| arrivals.get(class).cloned().unwrap_or_default();
        let here = of_class(&read(machine).unwrap_or_default().classes).held_at(cached.history(class), began.us);
        let waited = began.elapsed();
        let by_wall =
            stored.map(|stored| (of_class(&stored.wall_arrivals), wall_us().saturating_sub(waited.as_micros() as u64)));
        let stored = stored.map(|stored| (stored.history(class).clone(), of_class(&stored.arrivals)));
        let earlier = saved_clock(machine).filter(|clock| clock.moment <= began);
        let reached_us = earlier.map(|clock| clock.at(began).earliest_us);
        Self {
            began,
            here,
            stored: stored.unwrap_or_default(),
            by_wall,
            was_prompt: waited <= PROMPT_ANSWER,
            reached_us,
        }
    }

    /// What the operator could surely have seen. If the publication would fail for a decision that is dated too near
    /// its start, this first watches the store's clock tick, which shows more closely when that start was.
    pub fn seen(&self, machine: &Machine, is_urgent: bool) -> Result<History> {
        let ((stored, arrivals), asked) = (&self.stored, Moment::now());
        let seen_at = |store_us| {
            let mut seen = arrivals.held_at(stored, store_us);
            if let Some((arrivals, began_us)) = &self.by_wall {
                // Wall clocks differ, so after a prompt answer they only keep a routine release from replacing a revocation
                // that a step of the store's clock may have made look old.
                let by_wall = arrivals.held_at(&seen, *began_us).marks;
                let old =
                    self.reached_us.map(|then_us| self.stored.1.held_at(&seen, then_us).marks).unwrap_or_default();
                seen.marks.retain(|mark, _| {
                    by_wall.contains_key(mark)
                        || (self.was_prompt && (is_urgent || !mark.is_urgent() || old.contains_key(mark)))
                });
            }
            seen.merge(&self.here);
            seen
        };
        loop {
            let Some((store, clock)) = machine.stores.shared().zip(store_clock(machine)) else {
                return Ok(seen_at(0));
            };
            let began = clock.at(self.began);
            let [surely, perhaps] = [began.earliest_us, began.latest_us].map(seen_at);
            let passes = |seen| stored.unseen(seen, is_urgent).is_none();
            if passes(&surely) || !passes(&perhaps) || asked.elapsed() > LONGEST_WAIT {
                return Ok(surely);
            }
            sleep(TICK_POLL);
            store.head()?;
        }
    }
}
