//! Making a list, opening it, and taking it up again after a loss.

use driftcast_format::ClassName;
use driftcast_format::statement::{Program, RootBody};
use driftcast_patch::list;
use driftcast_store::locked;

use super::coverage::Known;
use super::objects::least_epoch;
use super::signer::Purpose;
use super::{Change, Clock, Id, List, ListRefusal, Order, Pace, Round, standing};
use crate::replica::ledger::{self, Ledger};
use crate::replica::machine::Machine;
use crate::replica::signing;
use crate::roots::waiting;
use crate::store::Store;
use crate::{Issuer, IssuerError, Proposal, Publication, Result, publish, secrets};

/// Lists whose logs are to outlive a revocation of keys.
pub(crate) struct Carried {
    issuer: Issuer,
    lists: Vec<List>,
    /// The first epoch whose keys counted until then.
    trusted: u32,
}

impl Carried {
    /// Call it after the commit. It takes what was acknowledged meanwhile, and uploads everything under the new key.
    pub fn finish(mut self) {
        self.open_others();
        for list in &self.lists {
            list.machine.stores.shared().inspect(|store| drop(list.download_since(*store, self.trusted)));
            // If that fails, any daemon or `tend_lists` does it.
            let _ = list.tend();
        }
    }

    /// Another machine may have made a list since this one last looked.
    fn open_others(&mut self) {
        let mut names = self.issuer.lists().or_else(|_| self.issuer.without_store().lists()).unwrap_or_default();
        names.retain(|name| self.lists.iter().all(|list| list.name != *name));
        self.lists.extend(names.iter().filter_map(|name| List::open(&self.issuer.0, name).ok()));
    }
}

impl Issuer {
    /// The names of its lists.
    pub fn lists(&self) -> Result<Vec<ClassName>> {
        Ok(standing::names(&self.0.look()?).cloned().collect())
    }

    /// Opens a list, with what this machine has of its log. [`List::download`] brings the rest.
    pub fn list(&self, name: &ClassName) -> Result<List> {
        refuse_other(&self.0.read()?, name)?;
        List::open(&self.0, name)
    }

    /// As [`Self::list`], and sends nothing. It goes by what this machine last saw of a shared store.
    pub fn known_list(&self, name: &ClassName) -> Result<List> {
        refuse_other(&self.0.without_store().look()?, name)?;
        List::open(&self.0, name)
    }

    /// Makes a list of `ids`, and signs it. The log names `service` for them.
    pub fn create_list(
        &self,
        name: &ClassName,
        service: &str,
        ids: Vec<Id>,
        clock: Clock<'_>,
    ) -> Result<(List, Vec<Publication>)> {
        let ledger = self.0.read()?;
        match refuse_other(&ledger, name) {
            Err(IssuerError::List(_, ListRefusal::Missing)) => {}
            other => return other.and(Err(ListRefusal::Exists.of(name))),
        }
        if ledger.trust.root().oldest_program < Program::V0_3 {
            return Err(IssuerError::NeedsNewerFleet { feature: "a list", needs: Program::V0_3 });
        }
        if self.0.consent.small == Some(true) && !list::suits_small_devices(ids.iter().cloned()) {
            return Err(ListRefusal::TooLongForSmall.of(name));
        }
        let list = self.list_to_vouch_for(&ledger, name)?;
        secrets::refuse_unknown(&self.0, &ledger, name)?;
        publish::list::retire_urgent_part(&self.0, name, clock())?;
        // A retired list has left its log. One whose making was cut short keeps its ids, which may be another command's.
        if ledger.state.lists.of_part(name).is_some() {
            let removes = Some(list.seen());
            let order = Order { service: service.into(), pace: Pace::Routine, removes };
            list.record([&Change { order, ids: list.ids() }], clock())?;
        }
        let made = list.vouch(Purpose::Making, service, ids, clock)?;
        Ok((list, made))
    }

    /// Takes the operator's word that the list's log lacks nothing once it has `ids`, and signs the list by it. If the log
    /// has lost changes, it also gets every id of the signed files. Returns how many ids were new to it.
    pub fn resume_list(&self, name: &ClassName, service: &str, mut ids: Vec<Id>, clock: Clock<'_>) -> Result<usize> {
        let ledger = self.0.read()?;
        // A thief may have retired it, or published a file in its place.
        if ledger.state.lists.of_part(name).is_none() || ledger.in_force(name).is_some() {
            refuse_other(&ledger, name)?;
        }
        let list = self.list_to_vouch_for(&ledger, name)?;
        let standing = list.standing(&ledger);
        if locked(&list.book).lacks(&standing.known.tallies) {
            ids.extend(list.editor(&self.0, &standing, false)?.iter().flat_map(|editor| editor.ids()));
        }
        ids.retain(|id| !list.has(id));
        ids.sort_unstable();
        ids.dedup();
        let count = ids.len();
        list.vouch(Purpose::Resuming, service, ids, clock).map(|_| count)
    }

    fn list_to_vouch_for(&self, ledger: &Ledger, name: &ClassName) -> Result<List> {
        if self.0.stores.is_cut_off {
            return Err(ListRefusal::CutOff.of(name));
        }
        let urgent_part = name.urgent_part().ok_or_else(|| ListRefusal::LongName.of(name))?;
        refuse_signers(ledger.trust.root(), name)?;
        signing::release_key(&self.0, &ledger.trust, name)?;
        publish::list::check_room(ledger, [name, &urgent_part])?;
        let list = List::open(&self.0, name)?;
        list.download().map(|()| list)
    }

    /// The lists whose logs a new root would void in a shared store. No failure here may hold up that root.
    pub(crate) fn lists_to_carry(&self, proposal: &Proposal) -> Option<Carried> {
        let revokes =
            || waiting::original(&self.0, proposal).iter().chain([proposal]).any(|it| it.revocation().is_some());
        if self.0.stores.shared().is_none() || !revokes() {
            return None;
        }
        let mut carried = Carried { issuer: self.clone(), lists: Vec::new(), trusted: u32::MAX };
        carried.open_others();
        let _ = carried.lists.iter().try_for_each(List::download);
        Some(Carried { trusted: self.0.cached().map_or(u32::MAX, |state| least_epoch(&state)), ..carried })
    }

    /// Gives a shared store what this machine has of each list's log, and takes what it lacks.
    ///
    /// It goes by the lists that this machine knows, so it sends nothing if there are none.
    pub fn tend_lists(&self) -> Vec<(ClassName, Result<List>)> {
        let open = |name: &ClassName| List::open(&self.0, name).and_then(|list| list.tend().map(|()| list));
        let names = self.without_store().lists().unwrap_or_default();
        names.into_iter().map(|name| (name.clone(), open(&name))).collect()
    }
}

impl List {
    fn vouch(&self, purpose: Purpose, service: &str, ids: Vec<Id>, clock: Clock<'_>) -> Result<Vec<Publication>> {
        let order = Order { service: service.into(), pace: Pace::Routine, removes: None };
        self.record([&Change { order, ids }], clock())?;
        self.upload()?;
        self.give_up_losses()?;
        let mut made = self.sign_by(&self.machine, Round::Routine, purpose, clock)?;
        let purpose = if purpose == Purpose::Making { Purpose::Changes } else { purpose };
        made.extend(self.sign_by(&self.machine, Round::Urgent, purpose, clock)?);
        Ok(made)
    }

    /// Stops waiting for the batches that the log lacks, and for the releases that were only heard.
    fn give_up_losses(&self) -> Result<()> {
        let given_up = self.machine.transact(|state| {
            let (ledger, book) = (self.machine.verify(state.clone())?, locked(&self.book));
            let known = state.lists.known(&self.name);
            if book.lacks(&known.tallies) {
                let resumes = known.resumes.saturating_add(1);
                state.lists.learn(&self.name, &Known { resumes, tallies: book.tallies() });
            }
            for class in [&self.name, &self.urgent_part] {
                let Some(history) = state.classes.get_mut(class).map(|known| &mut known.history) else { continue };
                history.accepted.extend(standing::unlogged(&ledger, class).map(|(mark, _)| mark.id()));
                // A release had to replace these unread, because their dates were ahead of its own.
                history.accepted.extend(std::mem::take(&mut history.bypassed).iter().map(|side| side.id()));
            }
            Ok(())
        });
        given_up.map_err(IssuerError::into_cause)
    }
}

/// Gives `store` this machine's changes of a list, before it gets a release that was signed without it. Whoever then
/// replaces that release has its changes.
pub(crate) fn supply(machine: &Machine, store: &dyn Store, name: &ClassName) -> Result<()> {
    // A store that refuses a listing gets the whole log.
    let list = List::open(machine, name).inspect(|list| drop(list.download_from(store)));
    match list.and_then(|list| list.upload_to(store)) {
        Err(outage @ IssuerError::Unavailable { .. }) => Err(outage),
        // A missing key or a failing disk must not keep every other class from the store. The list then has a doubt.
        _ => Ok(()),
    }
}

/// Fails unless `name` is a list's.
fn refuse_other(ledger: &Ledger, name: &ClassName) -> Result<()> {
    let refusal = match name.list_of() {
        Some(list) => ListRefusal::UrgentPart(list),
        None if standing::is_list(ledger, name) => return Ok(()),
        // A rebuilt issuer that has revoked the keys knows only releases that may be a thief's.
        None if ledger.is_ended(name) || (ledger.own(name).is_none() && ledger.winner(name).is_none()) => {
            ListRefusal::Missing
        }
        None => ListRefusal::IsFile,
    };
    Err(refusal.of(name))
}

/// Fails if `root` gives a list to a delegate or a panel.
pub(crate) fn refuse_signers(root: &RootBody, list: &ClassName) -> Result<()> {
    let parts = || [list.clone()].into_iter().chain(list.urgent_part());
    if parts().any(|part| root.panel_of(&part).is_some()) {
        Err(ListRefusal::OtherSigner("approvers").of(list))
    } else if parts().any(|part| ledger::is_delegated(root, &part)) {
        Err(ListRefusal::OtherSigner("a delegate").of(list))
    } else {
        Ok(())
    }
}
