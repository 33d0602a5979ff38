//! Which decisions were made on this machine. A thief who has a shared store's secrets can write anything to the log,
//! so this file is all that tells the machine's own decisions from the thief's.

use std::collections::BTreeMap;

use driftcast_core::ClassName;
use driftcast_store::Access;
use serde::{Deserialize, Serialize};

use crate::history::{Fingerprint, Mark};
use crate::machine::Machine;
use crate::{Result, files};

/// The last of each class.
#[derive(Default, Serialize, Deserialize)]
struct Authored {
    decisions: BTreeMap<ClassName, Fingerprint>,
}

/// Without the file nothing is trusted, which is the safe side.
fn read(machine: &Machine) -> Authored {
    files::read_json(&*machine.disk, &machine.paths.authored(), "a list of decisions").unwrap_or_default()
}

pub(crate) fn note(machine: &Machine, class: &ClassName, mark: &Mark) -> Result<()> {
    let _lock = machine.lock()?;
    let mut authored = read(machine);
    authored.decisions.insert(class.clone(), mark.fingerprint());
    files::write_json(&*machine.disk, &machine.paths.authored(), &authored, Access::Public)
}

/// Only this machine writes to a log that is in its directory.
pub(crate) fn is_made_here(machine: &Machine, class: &ClassName, mark: &Mark) -> bool {
    machine.stores.remote.is_none() || read(machine).decisions.get(class) == Some(&mark.fingerprint())
}
