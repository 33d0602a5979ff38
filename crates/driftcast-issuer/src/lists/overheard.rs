//! The urgent additions of machines that this one cannot reach through the bucket, as its relay has heard them.
//!
//! A device has one urgent file, so two machines that sign apart would take turns to drop each other's additions. Each
//! therefore lists the other's ids too. Those stay out of the log, since they may be a thief's.

use std::collections::{BTreeMap, BTreeSet};

use driftcast_format::statement::Release;
use driftcast_store::locked;

use super::attempt::ids_in;
use super::forgotten::{Payloads, Relayed};
use super::signer::Hash;
use super::standing::{Standing, unlogged};
use super::{Id, List};
use crate::secrets::secrets;
use crate::{Result, build};

/// The ids of each overheard urgent file, by its hash.
pub(super) type Overheard = BTreeMap<Hash, BTreeSet<Id>>;

impl List {
    /// Reads the urgent files that the relay has heard and the log lacks.
    pub fn overhear(&self, relayed: Payloads<'_>) -> Result<()> {
        let ledger = self.ledger()?;
        let heard = Vec::from_iter(self.heard_apart(&self.standing(&ledger)));
        locked(&self.signing.overheard).retain(|hash, _| heard.iter().any(|release| release.sha256 == *hash));
        for release in heard.into_iter().filter(|it| !locked(&self.signing.overheard).contains_key(&it.sha256)) {
            let file = build::bundle_of(release, &Relayed(relayed, secrets(&self.machine.stores)));
            let read = file.map(|file| (release.sha256, ids_in(file, false)));
            locked(&self.signing.overheard).extend(read);
        }
        Ok(())
    }

    fn heard_apart<'a>(&self, standing: &Standing<'a>) -> impl Iterator<Item = &'a Release> + use<'a> {
        let (ledger, class, is_shared) = (standing.ledger, standing.urgent.class, self.machine.stores.remote.is_some());
        unlogged(ledger, class)
            .filter_map(|(mark, _)| ledger.release(class, mark))
            .filter(move |it| is_shared && it.is_list)
    }

    /// What the next urgent file must list besides its own ids.
    pub(super) fn overheard_ids(&self, standing: &Standing<'_>) -> BTreeSet<Id> {
        let overheard = locked(&self.signing.overheard);
        self.heard_apart(standing).filter_map(|release| overheard.get(&release.sha256)).flatten().cloned().collect()
    }

    /// Whether devices take an overheard urgent file that lacks one of this machine's ids, for want of knowing it. The file
    /// that answers it has the ids of both, so the other machine need not answer in its turn.
    pub(super) fn is_displaced(&self, Standing { ledger, urgent, .. }: &Standing<'_>) -> bool {
        let Some(((_, own), winner)) = urgent.own.zip(ledger.winner(urgent.class)) else { return false };
        let overheard = locked(&self.signing.overheard);
        let Some(theirs) = overheard.get(&winner.sha256).filter(|_| winner.overlooks(own)) else { return false };
        let cached = locked(&self.signing.editor).clone().filter(|([_, hash], _)| *hash == own.sha256);
        cached.is_some_and(|(_, editor)| !ids_in(editor.files().urgent.clone(), false).is_subset(theirs))
    }
}
