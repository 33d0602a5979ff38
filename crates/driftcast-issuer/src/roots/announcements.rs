//! What a shared store knows of waiting revocations of keys, and which of them are this machine's.
//!
//! An empty file in the directory marks each as this machine's. A directory that is restored from before a revocation
//! lacks the mark as well as the proposal, so it does not take the revocation to be given up.

use std::collections::BTreeSet;
use std::path::PathBuf;

use driftcast_format::Bytes;
use driftcast_format::statement::RootBody;

use crate::replica::machine::Machine;
use crate::replica::state::{Announcement, State};

const MARK: &str = "announced-";

pub(super) fn make(machine: &Machine, root: &RootBody) {
    let [a, b, c, d, ..] = root.heartbeat_key.0;
    let announcement = Announcement { epoch: root.epoch, key: u32::from_be_bytes([a, b, c, d]) };
    let _ = machine.locked(|tenure| tenure.replace(&mark(machine, &announcement), Bytes::new()));
    tell(machine, |state| state.announced_revocations.insert(announcement));
}

pub(super) fn withdraw(machine: &Machine, given_up: &BTreeSet<Announcement>) {
    for announcement in given_up {
        tell(machine, |state| state.withdrawn_revocations.insert(*announcement));
    }
}

/// Those that are not withdrawn, and that no revocation has followed.
pub(super) fn open(state: &State) -> impl Iterator<Item = &Announcement> {
    let standing = state.announced_revocations.difference(&state.withdrawn_revocations);
    standing.filter(|it| Some(&it.epoch) > state.revocations.last())
}

pub(super) fn is_own(machine: &Machine, announcement: &Announcement) -> bool {
    let entries = machine.disk.list(&machine.paths.dir).unwrap_or_default();
    entries.iter().any(|entry| machine.paths.dir.join(&entry.name) == mark(machine, announcement))
}

/// The marks that have nothing left to say.
pub(super) fn spent_marks(machine: &Machine, state: &State) -> Vec<PathBuf> {
    let spent = state.announced_revocations.iter().filter(|it| open(state).all(|other| other != *it));
    spent.map(|it| mark(machine, it)).collect()
}

fn mark(machine: &Machine, Announcement { epoch, key }: &Announcement) -> PathBuf {
    machine.paths.dir.join(format!("{MARK}{epoch}-{key:08x}"))
}

/// A store that fails must not hold up a root, and learns from the spare.
fn tell(machine: &Machine, change: impl Fn(&mut State) -> bool) {
    let note = |machine: &Machine| machine.note(|state| Ok(change(state)));
    let _ = note(machine).or_else(|_| note(&machine.without_store()));
}
