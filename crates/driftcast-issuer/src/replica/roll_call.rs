//! Learning that no standby has signed anything which the shared store lacks, before a heartbeat says so.
//!
//! Raising the state's heartbeat counter is a *call*. Each standby's daemon sees it, brings the store up to its spare, and
//! then saves that counter as its *answer*. Once all have answered, the store has all that was signed before the call. No
//! clock takes part in that.

use std::thread;
use std::time::Duration;

use driftcast_format::{Timestamp, Version};

use super::machine::{Machine, read_head};
use super::roll::Standby;
use super::state::State;
use super::turn::{self, Whom};
use crate::clock::Moment;
use crate::history::MachineId;
use crate::store::{Head, Store};
use crate::{HEARTBEAT_PERIOD_US, IssuerError, Result};

/// A daemon looks at the store five times a second, and needs three more requests to answer.
const PATIENCE: Duration = Duration::from_secs(5);
/// Each look is billed, so the pauses between them grow from this.
const FIRST_PAUSE: Duration = Duration::from_millis(50);

/// A raise of the heartbeat counter that the store has taken.
#[derive(Clone, Copy)]
pub(crate) struct Call {
    counter: Version,
    /// A time from before the raise, and so the latest date that the answers bear out.
    time: Timestamp,
    made: Moment,
    is_for_anyone: bool,
}

impl Call {
    /// For a `state` whose counter has just been raised.
    pub fn of(machine: &Machine, state: &State, time: Timestamp) -> Self {
        let is_for_anyone = others(machine, state).next().is_some();
        Self { counter: state.heartbeat, time, made: Moment::now(), is_for_anyone }
    }
}

/// Whoever wants heartbeats signed. The default is a command, which tries once.
#[derive(Default)]
pub(crate) struct Caller {
    /// A call that is not answered in time stays open for the next tries. So a standby on a slow line only makes the
    /// heartbeat older, and a silent one costs the store no more writes.
    open: Option<Call>,
    /// Whether it also waits for a standby that has had no daemon so far. Daemons are often started together.
    is_patient: bool,
}

impl Caller {
    pub fn daemon() -> Self {
        Self { open: None, is_patient: true }
    }
}

/// What `commit` drafts for a heartbeat of the date that it is given, once every other standby has answered for that date.
pub(crate) fn vouch<T>(
    machine: &Machine,
    Caller { open, is_patient }: &mut Caller,
    now: Timestamp,
    mut commit: impl FnMut(Timestamp) -> Result<(Call, T)>,
) -> Result<T> {
    let call = match open.take().filter(|call| call.made.elapsed() < Duration::from_micros(HEARTBEAT_PERIOD_US)) {
        Some(call) => call,
        None => match commit(now)? {
            (call, _) if call.is_for_anyone => Call { made: Moment::now(), ..call },
            (_, draft) => return Ok(draft),
        },
    };
    *open = Some(call);
    let Replies { silent, answered } = wait(machine, call.counter, call.made, *is_patient)?;
    if !silent.is_empty() {
        return Err(IssuerError::Silent(silent));
    }
    *open = None;
    // The store may have gained a release with the answers.
    commit(if answered == 0 { now } else { call.time }).map(|(_, draft)| draft)
}

/// Calls the roll, and returns the other standbys that do not answer.
pub(crate) fn silent(machine: &Machine) -> Result<Vec<Standby>> {
    let Some(store) = machine.stores.shared() else { return Ok(Vec::new()) };
    let state = machine.look()?.state;
    if others(machine, &state).next().is_none() {
        return Ok(Vec::new());
    }
    let mut counter = state.heartbeat;
    // A dry run writes nothing, and a slow writer must not lose its race to this. The last call then stands in.
    if !machine.only_looks && !turn::is_asked(store, Whom::Heartbeats) {
        let raise = |state: &mut State| {
            state.heartbeat.0 += 1;
            Ok(state.heartbeat)
        };
        counter = machine.transact(raise).map_err(IssuerError::into_cause)?;
    }
    Ok(wait(machine, counter, Moment::now(), false)?.silent)
}

#[derive(Default)]
struct Replies {
    answered: usize,
    silent: Vec<Standby>,
}

/// The roll is read at each look, since a standby may leave it instead of answering.
fn wait(machine: &Machine, counter: Version, made: Moment, is_patient: bool) -> Result<Replies> {
    let Some(store) = machine.stores.shared() else { return Ok(Replies::default()) };
    loop {
        let (mut replies, mut may_come) = (Replies::default(), false);
        for standby in others(machine, &machine.look()?.state) {
            let answer = store.get(&answer_file(standby.id))?;
            match answer.and_then(|bytes| str::from_utf8(&bytes).ok()?.parse().ok()).map(Version) {
                Some(answer) if answer >= counter => replies.answered += 1,
                answer => {
                    // A daemon answers before it enlists, so a machine without any answer has none.
                    may_come |= is_patient || answer.is_some();
                    replies.silent.push(standby);
                }
            }
        }
        let Some(left) = PATIENCE.checked_sub(made.elapsed()).filter(|_| may_come) else { return Ok(replies) };
        thread::sleep((made.elapsed() / 2).max(FIRST_PAUSE).min(left));
    }
}

fn others(machine: &Machine, state: &State) -> impl Iterator<Item = Standby> {
    let (own, is_shared) = (machine.id(), machine.stores.shared().is_some());
    state.roll.standbys().filter(move |standby| is_shared && standby.id != own)
}

fn answer_file(machine: MachineId) -> String {
    format!("answers/{}", hex::encode(machine))
}

/// Answers the calls for one standby, and keeps it on the roll.
pub struct Answerer {
    machine: Machine,
    /// The last head that needs nothing more.
    seen: Option<Head>,
    answered: Option<Version>,
}

impl Answerer {
    pub(crate) fn new(machine: Machine) -> Self {
        Self { machine, seen: None, answered: None }
    }

    /// Answers a call in the head that this issuer last read from its store. It sends nothing if there is none.
    pub fn answer(&mut self) -> Result<()> {
        let machine = &self.machine;
        let Some(store) = machine.stores.shared() else { return Ok(()) };
        let Some(head) = store.last_head().filter(|head| self.seen.as_ref() != Some(head)) else { return Ok(()) };
        let stored = read_head(Some(&head), store)?.intact().unwrap_or_default();
        if self.answered != Some(stored.heartbeat) || !stored.roll.has(machine.id()) {
            // This reads the spare after the call was seen. A forged counter is no call, and is dropped here.
            let counter = machine.transact(|state| Ok(state.heartbeat))?.min(stored.heartbeat);
            store.put(&[(answer_file(machine.id()), counter.0.to_string().into())])?;
            if !stored.roll.has(machine.id()) {
                enlist(machine)?;
            }
            self.answered = Some(stored.heartbeat);
        }
        self.seen = Some(head);
        Ok(())
    }
}

pub(crate) fn enlist(machine: &Machine) -> Result<()> {
    if machine.stores.shared().is_none() {
        return Ok(());
    }
    set(machine, machine.id(), machine.name.as_ref())
}

/// Takes this machine off the roll, in the write that gives the store all that it has signed.
pub(crate) fn leave(machine: &Machine) -> Result<()> {
    let Some(store) = machine.stores.shared() else { return Ok(()) };
    if machine.transact(|state| Ok(state.roll.has(machine.id())))? {
        // The spare goes first. Otherwise a lost reply would leave this machine believing that the others wait for it.
        set(&machine.without_store(), machine.id(), None)?;
        strike(machine, store, machine.id())?;
    }
    Ok(())
}

/// Takes off the roll each standby that has `name` for its name or its id.
pub(crate) fn dismiss(machine: &Machine, name: &str) -> Result<Vec<Standby>> {
    let standbys = machine.transact(|state| Ok(Vec::from_iter(state.roll.standbys())))?;
    let is_named = |standby: &&Standby| standby.name == name || hex::encode(standby.id) == name;
    let named = Vec::from_iter(standbys.iter().filter(is_named).cloned());
    let Some(store) = machine.stores.shared().filter(|_| !named.is_empty()) else {
        return Err(IssuerError::NoStandby { name: name.into(), known: standbys });
    };
    for standby in &named {
        if standby.id == machine.id() { leave(machine) } else { strike(machine, store, standby.id) }?;
    }
    Ok(named)
}

fn strike(machine: &Machine, store: &dyn Store, standby: MachineId) -> Result<()> {
    set(machine, standby, None)?;
    // One that is left behind answers no later call.
    let _ = store.remove(&[answer_file(standby)]);
    Ok(())
}

fn set(machine: &Machine, standby: MachineId, name: Option<&String>) -> Result<()> {
    machine.transact(|state| {
        let now = state.heartbeat.max(Version::new(state.roots.len() as u32, 0));
        state.roll.set(standby, name.cloned(), now);
        Ok(())
    })
}

/// Whether other machines may go on confirming what this one replaces without the store.
pub(crate) fn is_unawaited(machine: &Machine, state: &State) -> bool {
    machine.stores.is_cut_off
        && machine.name.is_some()
        && machine.may_have_partner(state)
        && !state.roll.has(machine.id())
}
