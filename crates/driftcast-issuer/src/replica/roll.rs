//! The *roll* of a shared store: its *standbys*, the machines that may sign without it. See `journal/roll-call.md`.

use std::collections::BTreeMap;
use std::fmt;

use driftcast_format::Version;
use serde::{Deserialize, Serialize};

use crate::history::MachineId;

/// How many machines that have left are remembered, so that an old spare does not put them back.
const MAX_DEPARTED: usize = 32;

/// A machine that may sign without the shared store.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct Standby {
    /// Tells it from another of the same name.
    #[serde(with = "hex")]
    pub id: MachineId,
    /// What the log calls it.
    pub name: String,
}

impl fmt::Display for Standby {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} (id {})", self.name.escape_debug(), hex::encode(self.id))
    }
}

/// The last word on a machine. The later of two stands, and at a tie the one that keeps it on the roll.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
struct Entry {
    /// It has the epoch in it, so that a rotation outranks whatever a thief wrote.
    at: Version,
    /// `None` once the machine has left.
    name: Option<String>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Roll(BTreeMap<MachineId, Entry>);

impl Roll {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn has(&self, machine: MachineId) -> bool {
        self.0.get(&machine).is_some_and(|entry| entry.name.is_some())
    }

    pub fn standbys(&self) -> impl Iterator<Item = Standby> {
        self.0.iter().filter_map(|(id, entry)| Some(Standby { id: *id, name: entry.name.clone()? }))
    }

    /// Puts a machine on the roll, or without a `name` takes it off.
    pub fn set(&mut self, machine: MachineId, name: Option<String>, now: Version) {
        if self.has(machine) != name.is_some() {
            let at = self.0.get(&machine).map_or(now, |last| now.max(Version(last.at.0.saturating_add(1))));
            self.merge(Self([(machine, Entry { at, name })].into()));
        }
    }

    pub fn merge(&mut self, other: Self) {
        for (machine, entry) in other.0 {
            if self.0.get(&machine).is_none_or(|known| *known < entry) {
                self.0.insert(machine, entry);
            }
        }
        let mut departed =
            Vec::from_iter(self.0.iter().filter(|(_, it)| it.name.is_none()).map(|(id, it)| (it.at, *id)));
        departed.sort_unstable();
        departed.iter().rev().skip(MAX_DEPARTED).for_each(|(_, machine)| drop(self.0.remove(machine)));
    }

    pub fn drop_after(&mut self, epoch: u32) {
        self.0.retain(|_, entry| entry.at.epoch() <= epoch);
    }
}
