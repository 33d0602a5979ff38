//! Which decisions and rotations were made on this machine. A thief who has a shared store's secrets can write anything
//! there, so this file is all that tells the machine's own decisions from the thief's.

use std::collections::{BTreeMap, BTreeSet};

use driftcast_format::ClassName;
use driftcast_format::statement::{Release, RootBody, Trust};
use serde::{Deserialize, Serialize};

use super::machine::Machine;
use super::rollout_report::whole_digest;
use crate::history::Fingerprint;
use crate::{Result, files};

#[derive(Default, Serialize, Deserialize)]
struct Authored {
    /// The last of each class.
    decisions: BTreeMap<ClassName, Fingerprint>,
    /// The roots that revoked nothing, by their heartbeat keys.
    #[serde(default)]
    rotations: BTreeSet<String>,
}

/// Without the file nothing is trusted, which is the safe side.
fn read(machine: &Machine) -> Authored {
    files::read_json(&*machine.disk, &machine.paths.authored(), "a list of decisions").unwrap_or_default()
}

pub(crate) fn note(machine: &Machine, release: &Release) -> Result<()> {
    change(machine, |authored| _ = authored.decisions.insert(release.class.clone(), fingerprint(release)))
}

fn fingerprint(release: &Release) -> Fingerprint {
    (release.place().id().version, whole_digest(release))
}

/// Notes that a root is no revocation.
pub(crate) fn note_rotation(machine: &Machine, root: &RootBody) -> Result<()> {
    change(machine, |authored| _ = authored.rotations.insert(name(root)))
}

fn name(root: &RootBody) -> String {
    hex::encode(root.heartbeat_key.0)
}

fn change(machine: &Machine, change: impl Fn(&mut Authored)) -> Result<()> {
    machine.locked(|tenure| {
        let mut authored = read(machine);
        change(&mut authored);
        tenure.replace(&machine.paths.authored(), files::to_json(&authored))
    })
}

/// Only this machine writes to a log that is in its directory.
pub(crate) fn is_made_here(machine: &Machine, release: &Release) -> bool {
    machine.stores.remote.is_none() || read(machine).decisions.get(&release.class) == Some(&fingerprint(release))
}

/// Whether this machine knows, without the store's word, that a decision is not one of a revoked key's thief.
pub(crate) fn may_carry(machine: &Machine, trust: &Trust, release: &Release) -> bool {
    let is_rotation = |epoch| trust.root_at(epoch).is_ok_and(|root| read(machine).rotations.contains(&name(root)));
    is_made_here(machine, release) || (release.version.epoch()..trust.epoch()).all(|ended| is_rotation(ended + 1))
}
