//! Signs each edition of the fountain that the issuer's node has minted for its beam.
//!
//! A description vouches for no release. So signing it needs the heartbeat key alone, and goes on while a shared store is out.

use std::sync::Mutex;
use std::sync::atomic::{AtomicBool, Ordering};

use driftcast_format::parcel::Parcel;
use driftcast_format::payload::fountain::Edition;
use driftcast_format::relay::Knowledge;
use driftcast_format::statement::{Trust, Unstamped};
use driftcast_store::locked;

use crate::Result;
use crate::replica::machine::Machine;
use crate::stamp::stamp;

#[derive(Default)]
pub(super) struct Editions {
    /// What the node was waiting for when it was last heard, with its roots.
    unsigned: Mutex<Option<(Edition, Trust)>>,
    /// It is tried once, and then once after each heartbeat for as long as the node still waits.
    is_due: AtomicBool,
}

impl Editions {
    pub fn hear(&self, knowledge: &Knowledge) {
        let mut unsigned = locked(&self.unsigned);
        if unsigned.as_ref().map(|(edition, _)| *edition) != knowledge.unsigned_edition {
            *unsigned = knowledge.unsigned_edition.map(|edition| (edition, knowledge.trust.clone()));
            self.is_due.store(unsigned.is_some(), Ordering::Relaxed);
        }
    }

    pub fn is_due(&self) -> bool {
        self.is_due.load(Ordering::Relaxed)
    }

    pub fn put_off(&self) {
        self.is_due.store(false, Ordering::Relaxed);
    }

    pub fn try_again(&self) {
        self.is_due.store(locked(&self.unsigned).is_some(), Ordering::Relaxed);
    }

    /// `None` if no description is due, or the machine lacks the key, as a delegate's does.
    pub fn sign(&self, machine: &Machine) -> Result<Option<Parcel>> {
        let due = self.is_due.swap(false, Ordering::Relaxed).then(|| locked(&self.unsigned).clone());
        let Some((edition, trust)) = due.flatten() else { return Ok(None) };
        let keyring = machine.keyring()?;
        let Some(key) = keyring.get(trust.root().heartbeat_key) else { return Ok(None) };
        let description = stamp(Unstamped::description(&edition, &trust, key)?, trust.root().stamp_bits)?;
        Ok(Some(Parcel { statements: vec![description], payloads: Vec::new() }))
    }
}
