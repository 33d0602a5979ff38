//! The urgent version of a new release. A device that has a higher one refuses the release, so this decides which
//! revocations it can replace.
//!
//! An operator who publishes a file urgently vouches for it against every revocation. A halt or a rollback brings back an
//! old bundle, so where the history may be incomplete it must give way to a revocation that is unknown here.

use driftcast_format::statement::PublicKey;
use driftcast_format::{ClassName, Timestamp, Version};

use super::{Content, Decision, routine};
use crate::history::{History, Mark};
use crate::replica::ledger::{Ledger, is_delegated};
use crate::replica::machine::Machine;

/// The date of a made-up urgent version. In a conflict it loses to every revocation, whatever their machines' clocks.
const EARLIEST: Timestamp = Timestamp(0);

/// The urgent version of the release by which `key` makes `decision` as `version`, and its `urgent_issued`.
pub(super) fn of(
    machine: &Machine,
    ledger: &Ledger,
    class: &ClassName,
    key: PublicKey,
    decision: &Decision,
    version: Version,
    now: Timestamp,
) -> (Version, Option<Timestamp>) {
    let history = ledger.state.history(class);
    let (_, included) = history.succession();
    // Approvers vouch for the bundle that they are shown. Where a new root has left no release in force, a rollback is how
    // the operator overrules the old keys.
    let root = ledger.trust.root();
    let present = ledger.winner(class).filter(|it| ledger.trust.upholds(it) && root.panel_of(class).is_none());
    let doubted = present.filter(|present| machine.may_lack_successor(ledger, present));
    let (claimed, date) = match (&decision.content, doubted) {
        _ if !decision.urgent => (included, None),
        (Content::General, Some(_)) if is_delegated(root, class) => (just_above(included), Some(EARLIEST)),
        (Content::General, Some(present)) => (halted(history, &Mark::from(&**present)).unwrap_or(included), None),
        (Content::Earlier(_) | Content::Named(_), Some(_)) => {
            (just_above(included.max(above_revoked_keys(machine, ledger, class, key))), Some(EARLIEST))
        }
        _ => (version, None),
    };
    let urgent = claimed.max(included).min(version);
    let issued = date.or_else(|| history.urgent_issued(&ledger.trusts(class), urgent, now));
    (urgent, issued.filter(|_| urgent != version))
}

/// The first staged version of the rollout that `present` has, or has halted. It beats every step of that rollout.
fn halted(history: &History, present: &Mark) -> Option<Version> {
    match history.staged_mark(present) {
        Some(staged) => history.first_staged_version(present).or(Some(staged.rank.version)),
        None => history.rollouts_before(present).filter_map(|(general, _)| history.first_staged_version(general)).min(),
    }
}

/// The lowest version that is urgent to the holders of every known decision. Any of those may have been made without
/// hearing of another signer's revocation, so it is not above the decisions themselves.
fn just_above(included: Version) -> Version {
    Version(included.max(Version::new(1, 0)).0.saturating_add(1))
}

/// A version above all that revoked keys have signed, unless a key that was spared may have an unheard revocation there.
fn above_revoked_keys(machine: &Machine, ledger: &Ledger, class: &ClassName, key: PublicKey) -> Version {
    let Ledger { state, trust, .. } = ledger;
    let knows_own = !machine.stores.is_cut_off && !state.restores.may_lack_release(class);
    let spares_no_other = |epoch: &u32| {
        let listed = trust.root_at(*epoch).into_iter().flat_map(|root| &root.release_keys);
        let mut spared = listed.filter(|it| it.allows(class) && routine::outlasted(trust, it.key, class, *epoch));
        spared.all(|it| it.key == key && knows_own)
    };
    state
        .revocations
        .iter()
        .copied()
        .filter(spares_no_other)
        .max()
        .map_or(Version::NONE, |epoch| Version::new(epoch, 0))
}
