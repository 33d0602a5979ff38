//! A release that another machine of a shared store has signed, and that this one has only overheard. The operator
//! cannot have read it in the log, so a publication must end in a conflict with it, as if it had not been heard.

use driftcast_format::statement::{DecisionId, Rank};
use driftcast_format::{ClassName, Timestamp, Version};

use crate::history::{History, Mark, Source, Stripe};
use crate::replica::ledger::Ledger;
use crate::replica::machine::Machine;
use crate::replica::state::{Class, Entry};

/// The class's overheard releases that no decision has replaced, lowest first. A panel's class has none, since its
/// approvers have seen them. Nor has an operator who overrules them.
pub(super) fn marks<'a>(machine: &Machine, ledger: &'a Ledger, class: &ClassName) -> Vec<&'a Mark> {
    let history = ledger.state.history(class);
    let is_shared = machine.stores.remote.is_some() && ledger.trust.root().panel_of(class).is_none();
    let heads = if is_shared && !machine.consent.overrule { history.heads() } else { Vec::new() };
    heads.into_iter().rev().filter(|head| is_overheard(machine, ledger, history, head)).collect()
}

/// One of an earlier epoch does not count, since a new root and a publication are the remedy for a thief's. Nor does one
/// whose defeat the operator has accepted. A restored machine takes every release of its key for one that it has forgotten,
/// but it can have signed only in its own stripe, or through the store. Without the store it cannot tell who did that.
fn is_overheard(machine: &Machine, ledger: &Ledger, history: &History, mark: &Mark) -> bool {
    let source = history.marks[mark];
    let own_stripes = [Stripe::Shared, Stripe::Apart(ledger.state.stripes.of(machine.id()))];
    let is_anothers_revocation =
        history.has_only_overheard(mark) && !own_stripes.iter().any(|stripe| stripe.has(mark.id().version));
    let may_be_anothers = machine.stores.is_cut_off || is_anothers_revocation;
    (source == Source::Stranger || (source == Source::Forgotten && may_be_anothers))
        && mark.rank.version.epoch() == ledger.trust.epoch()
        && !history.accepted.contains(&mark.id())
}

/// The parents that leave a new decision in conflict with the `overheard` ones. `None` if there are none of those, or if
/// it would lose, as it does to a fast clock's. It must replace them in that case, or it would never be sent.
pub(super) fn parents_without(
    machine: &Machine,
    ledger: &Ledger,
    class: &ClassName,
    overheard: &[&Mark],
    (version, urgent): (Version, Version),
    issued: Timestamp,
) -> Option<Vec<DecisionId>> {
    let (last, history) = (*overheard.last()?, ledger.state.history(class));
    let (mut readable, mut whole) = (history.clone(), history.clone());
    readable.marks.retain(|mark, _| !is_overheard(machine, ledger, history, mark));
    // The bundle has no say in who wins, so any will do.
    let rank = Rank { version, decision: version, urgent, ..last.rank };
    let next = Mark { rank, issued, position: 0, lineage: readable.succession().0 };
    whole.add(next.clone(), Source::Log);
    let (winner, _) = whole.outcome(&ledger.trusts(class)).winner?;
    winner.lineage.replaces.filter(|_| winner.rank == rank)
}

/// Adds a new decision to `known`, with a conflict for each overheard release that it had to replace.
pub(super) fn log(machine: &Machine, ledger: &Ledger, known: &mut Class, class: &ClassName, entry: Entry) {
    let mut replaced = marks(machine, ledger, class);
    replaced.retain(|mark| entry.mark.parents().any(|id| *id == mark.id()));
    known.add(entry, Source::Log);
    known.history.note_bypassed(replaced.into_iter().cloned());
}
