//! What a thief can go on signing with a key that a root has replaced. No device with that root takes it, so it must not
//! stand in the operator's way.

use std::collections::BTreeSet;

use driftcast_format::statement::{Holder, PublicKey, Release, Trust};
use driftcast_format::{ClassName, MAX_CLASSES, Version};

use super::ledger::Ledger;
use super::state::State;
use super::status;
use crate::MAX_NAMES;
use crate::history::{History, Mark, Source};

/// With more retirements than this, devices have no room for all the live classes that a fleet may have.
const MAX_RETIREMENTS: usize = MAX_NAMES - MAX_CLASSES;

/// Whether a revocation has followed a release, and has not spared its key.
pub(crate) fn is_revoked(state: &State, trust: &Trust, release: &Release) -> bool {
    state.has_revoked(release.version) && !is_spared(state, trust, release)
}

/// Whether a release is a delegate's or a panel's whose key no revocation has dropped. A plain rotation may have.
fn is_spared(state: &State, trust: &Trust, release: &Release) -> bool {
    trust.signer_of(release).filter(|signer| signer.holder != Holder::Issuer).is_some_and(|signer| {
        let mut later = release.version.epoch() + 1..=trust.epoch();
        let dropped = later.find(|epoch| !lists(trust, *epoch, signer.key, &release.class));
        dropped.is_none_or(|epoch| !state.revocations.contains(&epoch))
    })
}

/// Whether the root of `epoch` lets `key` sign `class`.
pub(crate) fn lists(trust: &Trust, epoch: u32, key: PublicKey, class: &ClassName) -> bool {
    trust.root_at(epoch).is_ok_and(|root| root.release_keys.iter().any(|it| it.key == key && it.allows(class)))
}

/// For a release that the newest root does not uphold.
fn is_void(state: &State, version: Version, source: Source) -> bool {
    let is_replaced = (version.epoch() as usize) < state.roots.len();
    (source != Source::Log && state.has_revoked(version)) || (source == Source::Stranger && is_replaced)
}

/// The rest of a class's history.
pub(crate) fn history_without(Ledger { state, trust, .. }: &Ledger, class: &ClassName) -> History {
    let is_upheld = |mark: &Mark| {
        let entry = state.classes.get(class).and_then(|class| class.entry(mark));
        entry.is_some_and(|entry| trust.verify_release(&entry.release.0).is_ok_and(|release| trust.upholds(&release)))
    };
    let mut history = state.history(class).clone();
    history.marks.retain(|mark, source| !is_void(state, mark.rank.version, *source) || is_upheld(mark));
    history
}

/// Whether a release is void and changes nothing: a decision under a later root has overruled it on purpose, or only one can
/// settle its class already. To record each would make a publication start again for as long as the thief signs.
pub(crate) fn is_moot(state: &State, trust: &Trust, release: &Release, source: Source) -> bool {
    if trust.upholds(release) {
        return false;
    }
    let (class, mark) = (&release.class, Mark::from(&**release));
    let overrules = |later: &Mark| later.id().version.epoch() > release.version.epoch() && later.may_follow(&mark);
    // A delegate makes no rotation, so it cannot tell which of the keys that they have replaced were stolen.
    if source == Source::Colleague && state.rotations.is_empty() && state.history(class).marks.keys().any(overrules) {
        return true;
    }
    if (source == Source::Colleague && is_spared(state, trust, release)) || !is_void(state, release.version, source) {
        return false;
    }
    let ledger = Ledger::new(state.clone(), trust.clone());
    let conflict = status::conflict(&ledger, class);
    // For the same reason a delegate's release may overlook a revoked key's, which is no sign of a lost revocation.
    // But a device that keeps the release against the winner is in conflict with it, whoever signed it.
    let raises_alarm = |winner: &Release| {
        let may_be_lost = ledger.offered(class).is_some() || !is_revoked(state, trust, release);
        conflict.is_none() && (!winner.may_follow(release) || (winner.overlooks(release) && may_be_lost))
    };
    let history = state.history(class);
    // It must still stop a routine publication that would undo it.
    let is_first_urgent = mark.urgent() != Version::NONE
        && history.marks.keys().all(|known| known.urgent() != mark.urgent())
        && history.unreviewed(&ledger.trusts(class)).is_none();
    ledger.winner(class).is_some_and(|winner| overrules(&Mark::from(&**winner)) && !raises_alarm(winner))
        || (conflict.as_ref().is_some_and(|conflict| !conflict.is_in_force) && !is_first_urgent)
}

/// Whether a class is at most a name that a revoked key has made up, and that has ended or is [spent](spent_names).
pub(crate) fn is_made_up(ledger: &Ledger, class: &ClassName) -> bool {
    let is_ended = ledger.winner(class).is_none() && ledger.state.history(class).is_empty_or_ended_by_stranger();
    is_ended || !ledger.classes.contains_key(class)
}

/// Whether the operator has retired a class of which only a suspected thief ever signed a bundle.
pub(crate) fn is_retired_invention(history: &History) -> bool {
    history.marks.iter().all(|(mark, source)| *source == Source::Stranger || history.ends_class(mark))
        && matches!(history.heads()[..], [head] if history.marks[head] == Source::Log)
}

/// The thieves' classes whose retirements a rotation has left behind to free their names: the oldest, and only as many
/// as there are too many. The ledger leaves them out, so nothing signs them again.
pub(crate) fn spent_names(ledger: &Ledger) -> Vec<ClassName> {
    let retirements = ledger
        .classes
        .keys()
        .filter_map(|class| ledger.own(class))
        .filter(|(_, own)| own.retires && own.rollout.is_none());
    let mut retirements: Vec<_> = retirements.map(|(_, own)| own).collect();
    let excess = retirements.len().saturating_sub(MAX_RETIREMENTS);
    // A revocation that overrules makes a new decision, and keeps the date.
    retirements.sort_by_key(|own| own.issued);
    let inventions = retirements.into_iter().filter(|own| is_retired_invention(ledger.state.history(&own.class)));
    inventions.take(excess).filter(|own| !ledger.trust.upholds(own)).map(|own| own.class.clone()).collect()
}

/// The [made-up](is_made_up) classes that have been heard of. A device may hold one all the same, since the new root
/// voids the thief's retirements too.
pub(crate) fn leftovers(ledger: &Ledger) -> Vec<ClassName> {
    let heard: BTreeSet<_> = ledger.classes.keys().chain(&ledger.state.suspicions.leftovers).collect();
    heard.into_iter().filter(|class| is_made_up(ledger, class)).cloned().collect()
}
