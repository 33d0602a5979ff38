//! Which keys a new root lets sign which classes.
//!
//! No device lets a key sign "every class but one". So with a fleet's first panel the issuer's own key gets a list of
//! classes. Each root hands that list on, and only the root holders' express word adds a panel's class to it.

use std::collections::BTreeSet;

use driftcast_format::statement::{Holder, PublicKey, ReleaseKey, RootBody, Trust};
use driftcast_format::{ClassName, MAX_CLASSES};

use super::change::Change;
use crate::replica::ledger::Ledger;
use crate::{IssuerError, Result};

/// An empty list would allow every class, so a key that has no class is given this one.
const PLACEHOLDER: &str = "unused";

/// The issuer's `own` key comes first. A rebuilt issuer may have forgotten a panel, so those of `twins` count too.
pub(super) fn next(ledger: &Ledger, twins: &[Trust], change: &Change, own: PublicKey) -> Result<Vec<ReleaseKey>> {
    if change.delegate.iter().any(|listed| listed.classes.is_empty()) {
        return Err(IssuerError::NoClasses);
    }
    refuse_panels_key(&ledger.trust, twins, change)?;
    let others = others(&ledger.trust, twins, change);
    let approved: BTreeSet<_> = others.iter().filter(|it| it.panel().is_some()).flat_map(|it| &it.classes).collect();
    let delegated = others.iter().filter(|it| it.is_delegated()).flat_map(|it| &it.classes);
    let added: BTreeSet<_> = delegated.chain(&change.allow_classes).collect();
    if let Some(class) = approved.iter().find(|class| change.allow_all_classes || added.contains(**class)) {
        return Err(IssuerError::BesidePanel((*class).clone()));
    }
    let listed = [&ledger.trust].into_iter().chain(twins).find_map(|trust| own_classes(trust.root()));
    if change.allow_all_classes || (listed.is_none() && approved.is_empty()) {
        return Ok([vec![ReleaseKey::new(own, Vec::new())], others].concat());
    }
    let known = listed.unwrap_or_else(|| {
        let delegated = ledger.trust.root().release_keys.iter().flat_map(|it| &it.classes);
        ledger.classes.keys().chain(&ledger.state.suspicions.leftovers).chain(delegated).collect()
    });
    let mut classes: Vec<_> = (&(&known | &added) - &approved).into_iter().cloned().collect();
    classes.extend(PLACEHOLDER.parse().ok().filter(|_| classes.is_empty()));
    let entry = |classes: &[ClassName]| ReleaseKey { key: own, classes: classes.into(), holder: Holder::Issuer };
    Ok(classes.chunks(MAX_CLASSES).map(entry).chain(others).collect())
}

/// Approvers sign only releases, and only as a panel. In any other role, their key would leave nobody who can sign.
fn refuse_panels_key(trust: &Trust, twins: &[Trust], change: &Change) -> Result<()> {
    let ever = || [trust].into_iter().chain(twins).flat_map(ever_listed).chain(&change.delegate);
    let is_panels = |key: &PublicKey| ever().any(|listed| listed.key == *key && listed.panel().is_some());
    let delegates = change.delegate.iter().filter(|listed| listed.panel().is_none()).map(|listed| listed.key);
    let misused = delegates.chain(change.add_root_keys.iter().copied()).find(is_panels);
    misused.map_or(Ok(()), |key| Err(IssuerError::PanelsKey(hex::encode(key.0))))
}

fn ever_listed(trust: &Trust) -> impl Iterator<Item = &ReleaseKey> {
    (1..=trust.epoch()).filter_map(|epoch| trust.root_at(epoch).ok()).flat_map(|it| &it.release_keys)
}

/// `None` if the issuer's key may sign every class.
fn own_classes(root: &RootBody) -> Option<BTreeSet<&ClassName>> {
    let own = root.release_keys.iter().filter(|listed| listed.holder == Holder::Issuer);
    Some(own.flat_map(|listed| &listed.classes).collect::<BTreeSet<_>>()).filter(|classes| !classes.is_empty())
}

/// The delegates and the panels. A panel that is named for a class takes it from any other panel.
fn others(trust: &Trust, twins: &[Trust], change: &Change) -> Vec<ReleaseKey> {
    let is_forgotten =
        |listed: &&ReleaseKey| listed.panel().is_some() && ever_listed(trust).all(|own| own.key != listed.key);
    let forgotten = twins.iter().flat_map(|twin| &twin.root().release_keys).filter(is_forgotten);
    let stays = |old: &&ReleaseKey| {
        let is_redefined = change.delegate.iter().any(|listed| listed.key == old.key);
        old.holder != Holder::Issuer && !change.remove.contains(&old.key) && !is_redefined
    };
    let (old, mut others) = (Vec::from_iter(forgotten.chain(&trust.root().release_keys)), Vec::<ReleaseKey>::new());
    let named = Vec::from_iter(change.delegate.iter().map(|listed| with_kept_classes(listed, &old, change)));
    for listed in old.into_iter().filter(stays).chain(&named) {
        for earlier in others.iter_mut().filter(|earlier| earlier.panel().and(listed.panel()).is_some()) {
            earlier.classes.retain(|class| !listed.allows(class));
        }
        others.push(listed.clone());
    }
    others.retain(|listed| !listed.classes.is_empty());
    others
}

/// A panel that is named again keeps each class that the change gives to no other key. A delegate's would go back to the
/// issuer's key, but nobody could sign a panel's.
fn with_kept_classes(named: &ReleaseKey, old: &[&ReleaseKey], change: &Change) -> ReleaseKey {
    let is_same =
        |it: &&&ReleaseKey| it.key == named.key && named.panel().is_some() && !change.remove.contains(&it.key);
    let given = || change.delegate.iter().flat_map(|it| &it.classes).chain(&change.allow_classes);
    let kept = old.iter().filter(is_same).flat_map(|it| &it.classes).filter(|class| given().all(|it| it != *class));
    ReleaseKey { classes: kept.chain(&named.classes).cloned().collect(), ..named.clone() }
}
