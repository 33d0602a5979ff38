//! What a new release says of the revocations that its signer knew, in a class that machines may sign apart.

use driftcast_format::statement::{DecisionId, KnownUrgent};
use driftcast_format::{ClassName, Version};

use crate::history::{Mark, Source};
use crate::lists::standing;
use crate::replica::ledger::{Ledger, is_delegated};
use crate::replica::machine::Machine;

/// All that the `parents` of a new decision were or knew of. The decision has `version`, and includes `urgent`.
///
/// Every release of a list's base counts as a revocation, if its ids are in the log. A list's urgent part answers for an
/// `overheard` parent only once the log has that, since its file may lack that one's ids.
pub(super) fn of_next(
    machine: &Machine,
    ledger: &Ledger,
    class: &ClassName,
    parents: &[DecisionId],
    overheard: &[&Mark],
    (version, urgent): (Version, Version),
) -> Option<KnownUrgent> {
    let (history, root) = (ledger.state.history(class), ledger.trust.root());
    let (mut through, mut known, mut is_handed_on) = (Version::NONE, Vec::new(), false);
    let is_base = ledger.state.lists.of_part(class) == Some(class);
    let mut parents = parents.to_vec();
    if class.list_of().is_some() {
        // A stranger's release may be a parent without being among those, after a rotation or once its heir has been dropped.
        let strangers = history.marks.iter().filter(|(_, source)| **source == Source::Stranger).map(|(mark, _)| mark);
        let unread = Vec::from_iter(strangers.chain(overheard.iter().copied()).map(Mark::id));
        parents.retain(|parent| !unread.contains(parent));
        parents.extend(standing::logged_heads(ledger, class));
        known.extend(standing::missed(ledger, class, Source::Log).map(Mark::urgent));
    }
    for parent in &parents {
        let marks = || history.marks.keys().filter(|mark| mark.id() == *parent);
        if is_base && marks().all(|mark| history.marks[mark] != Source::Log) {
            continue;
        }
        known.extend(is_base.then_some(parent.version));
        let said = marks().find_map(|mark| ledger.release(class, mark)?.lineage.known_urgent.as_ref());
        known.extend(marks().map(|mark| mark.urgent()));
        // A thief must not answer for revocations that are still to come.
        known.extend(said.iter().flat_map(|said| &said.latest).filter(|it| **it <= parent.version));
        // One that does not say, as from 0.2.0 or from before `issuer move`, may have known of any up to its own.
        let urgents = || marks().map(|mark| mark.rank.urgent);
        let assumed = || urgents().chain(is_base.then_some(parent.version)).max().unwrap_or_default();
        through = through.max(said.map_or_else(assumed, |said| said.through.min(parent.version)));
        is_handed_on |= said.is_some();
    }
    if machine.consent.overrule && (urgent == version || is_base) {
        through = version;
    }
    // A panel's releases are put in order by its approvers, and those of 0.2.0 refuse a field that they cannot show.
    let is_needed = root.panel_of(class).is_none()
        && (machine.stores.remote.is_some() || (is_handed_on && is_delegated(root, class)));
    is_needed.then(|| KnownUrgent::of(through, known, urgent))
}
