//! Which versions each signer may use, and how the machines of a shared store divide them before an outage.

use driftcast_format::Version;
use driftcast_format::statement::{STAGED_STEP, STRIPE_PERIOD};
use serde::{Deserialize, Serialize};

/// A machine that is cut off waits for its stripe's next version, so each stripe more would slow a revocation.
const APART_STRIPES: u8 = (STRIPE_PERIOD / 2) as u8;
/// How many counters it takes for each of the 16 release keys that a root can list to have one.
const SIGNER_PERIOD: u64 = STRIPE_PERIOD / 2;
const _: () = assert!(STAGED_STEP.is_multiple_of(STRIPE_PERIOD), "a staged version must be in its signer's stripe");

/// The versions that a signer may use. Machines that cannot see each other's releases then choose different ones.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Stripe {
    /// All, for an issuer with one machine.
    Only,
    /// The even ones, for whatever is committed through a shared store.
    Shared,
    /// Some odd ones, for a machine that is cut off from that store.
    Apart(u8),
    /// Some even ones, for the key with this place in the root, where several keys sign one class.
    Signer(usize),
}

impl Stripe {
    /// Its lowest version from `lowest` on. `None` if the epoch has no more.
    pub fn from(self, lowest: Version) -> Option<Version> {
        let (period, offset) = match self {
            Self::Only => (1, 0),
            Self::Shared => (2, 0),
            Self::Apart(stripe) => (STRIPE_PERIOD, (2 * u64::from(stripe) + 1) % STRIPE_PERIOD),
            Self::Signer(place) => (SIGNER_PERIOD, 2 * place as u64 % SIGNER_PERIOD),
        };
        let counter = lowest.counter().saturating_sub(offset).next_multiple_of(period) + offset;
        (counter <= Version::MAX_COUNTER).then(|| Version::new(lowest.epoch(), counter))
    }

    pub fn has(self, version: Version) -> bool {
        self.from(version) == Some(version)
    }
}

/// Tells one machine from the others.
pub type MachineId = [u8; 8];

/// The stripes that machines hold for an outage, from the one that last wrote to the store longest ago. Standbys come last.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stripes(Vec<(MachineId, u8)>);

impl Stripes {
    /// The machine's stripe. Those for which none is left cannot agree on one, so they spread over the quieter half.
    pub fn of(&self, machine: MachineId) -> u8 {
        self.held_or_free(machine).unwrap_or_else(|| self.0[usize::from(machine[0] % (APART_STRIPES / 2))].1)
    }

    /// The machines that have joined the store or written to it lately.
    pub fn holders(&self) -> impl Iterator<Item = MachineId> {
        self.0.iter().map(|(holder, _)| *holder)
    }

    fn held_or_free(&self, machine: MachineId) -> Option<u8> {
        let held = self.0.iter().find(|(holder, _)| *holder == machine);
        let stripes = (0..APART_STRIPES).map(|step| machine[0].wrapping_add(step) % APART_STRIPES);
        let mut free = stripes.filter(|stripe| self.0.iter().all(|(_, taken)| taken != stripe));
        held.map(|(_, stripe)| *stripe).or_else(|| free.next())
    }

    /// Notes that the machine is writing to the store. If it must, it takes the first stripe, so that a standby keeps its
    /// own however many runners come and go.
    pub fn claim(&mut self, machine: MachineId, is_standby: impl Fn(MachineId) -> bool) {
        let stripe = self.held_or_free(machine).unwrap_or_else(|| self.0[0].1);
        self.0.retain(|(_, taken)| *taken != stripe);
        self.0.push((machine, stripe));
        self.0.sort_by_key(|(holder, _)| is_standby(*holder));
    }
}
