//! Getting back from the fleet the ids that a restored issuer has forgotten.
//!
//! It only ever adds. A forgotten removal must be made again, and a thief who signs during a restore can clear nothing.

use driftcast_format::payload::PayloadSpec;
use driftcast_format::secret::Secrets;
use driftcast_format::{Bytes, Timestamp, sha256};

use super::attempt::ids_in;
use super::coverage::Coverage;
use super::{Change, List, Order, Pace};
use crate::history::Source;
use crate::replica::state::State;
use crate::secrets::secrets;
use crate::{IssuerError, Result, build};

/// What the log calls the source of such ids. No service's name has a colon.
const SERVICE: &str = "restore:fleet";

/// Gives a payload if the issuer's relay has it.
pub type Payloads<'a> = &'a (dyn Fn(&PayloadSpec) -> Option<Bytes> + Sync);

pub(super) struct Relayed<'a>(pub Payloads<'a>, pub Secrets);

impl build::Shelf for Relayed<'_> {
    fn payload(&self, spec: &PayloadSpec) -> Option<Bytes> {
        self.0(spec).filter(|bytes| bytes.len() as u64 == spec.len && spec.matches(&sha256(bytes)))
    }

    fn bundle(&self, _: &[u8; 32]) -> Option<Bytes> {
        None
    }

    fn has_answered(&self) -> bool {
        true
    }

    fn secrets(&self) -> Secrets {
        self.1.clone()
    }
}

impl List {
    /// Whether the issuer's relay has heard a release for [`Self::recall`].
    pub fn has_forgotten(&self) -> Result<bool> {
        let ledger = self.ledger()?;
        let standing = self.standing(&ledger);
        Ok([&self.name, &self.urgent_part].into_iter().any(|part| standing.forgotten(part).next().is_some()))
    }

    /// Whether a restored issuer has signed an urgent file in place of one that it may have forgotten. The devices that have
    /// taken it no longer export that one's ids.
    pub fn may_have_displaced_ids(&self) -> Result<bool> {
        let ledger = self.ledger()?;
        let (standing, mut sources) = (self.standing(&ledger), ledger.state.history(&self.urgent_part).marks.values());
        let may_have_forgotten = ledger.state.restores.is_unheard() || sources.any(|it| *it == Source::Forgotten);
        let is_restored_alone = self.machine.stores.remote.is_none() && standing.is_restored();
        Ok(is_restored_alone
            && may_have_forgotten
            && self.editor(&self.machine, &standing, false)?.is_ok_and(|editor| !editor.is_complete()))
    }

    /// Adds the ids of each forgotten release whose payloads `relayed` gives, and returns how many the list lacked.
    pub fn recall(&self, relayed: Payloads<'_>, now: Timestamp) -> Result<usize> {
        let (ledger, mut count) = (self.fresh_ledger(&self.machine)?, 0);
        self.download()?;
        let standing = self.standing(&ledger);
        let signed = self.editor(&self.machine, &standing, false)?.ok();
        for (part, pace) in [(&self.urgent_part, Pace::Urgent), (&self.name, Pace::Routine)] {
            for release in standing.forgotten(part) {
                let Some(file) = build::bundle_of(release, &Relayed(relayed, secrets(&self.machine.stores))) else {
                    continue;
                };
                let mut ids = Vec::from_iter(ids_in(file, pace == Pace::Routine));
                ids.retain(|id| match pace {
                    Pace::Urgent => signed.as_ref().is_none_or(|signed| !signed.contains(id)),
                    Pace::Routine | Pace::Bulk => !self.has(id),
                });
                count += ids.len();
                self.record([&Change { order: Order { service: SERVICE.into(), pace, removes: None }, ids }], now)?;
                self.upload()?;
                // A coverage that claims nothing marks the release as taken in.
                let mark = |state: &mut State| {
                    state.cover(part, &release.sha256, Some(&Coverage { needs_check: true, ..<_>::default() }), None);
                    Ok(())
                };
                self.machine.transact(mark).map_err(IssuerError::into_cause)?;
            }
        }
        Ok(count)
    }
}
