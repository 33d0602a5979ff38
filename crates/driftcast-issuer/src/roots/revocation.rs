//! What a revocation signs again. It never fails for a class: one that it cannot vouch for is left disputed.

use driftcast_format::statement::{Lineage, PublicKey, Release, ReleaseBody, StatementError};
use driftcast_format::{ClassName, Version};

use crate::history::{Mark, Sight};
use crate::naming::DecisionName;
use crate::publish::permit::Intent;
use crate::replica::authorship;
use crate::replica::ledger::Ledger;
use crate::replica::line::Record;
use crate::replica::machine::Machine;
use crate::replica::rollout_report::RolloutReport;
use crate::replica::shelf::Shelf;
use crate::replica::signing::Repeater;
use crate::replica::state::{Entry, State};
use crate::replica::status::Contender;
use crate::{IssuerError, Result};

/// After a theft, a decision of the old keys counts only if the revocation signs it again. It does so for those that
/// were made on this machine, since a thief may have written the others to a shared store.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Revocation {
    /// The operator decides that each class is to hold its [`Candidate`], urgently, whatever was signed elsewhere.
    /// Without this, that happens only where nothing suggests that the log lacks a release of the operator's.
    pub overrule: bool,
    /// The candidates from other machines that the operator trusts. A name that fits two decisions trusts neither.
    pub trusted: Vec<DecisionName>,
}

/// The last decision that the log has of a class.
#[derive(Clone, Debug)]
pub struct Candidate {
    /// Its class.
    pub class: ClassName,
    /// The signed facts of it.
    pub decision: Contender,
    /// What the revocation does with it.
    pub fate: Fate,
    /// What it stages or schedules, unless its key is spared. That ends, whatever its fate.
    pub ended_rollout: Option<RolloutReport>,
}

/// Why a revocation signs a candidate again, or does not.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fate {
    /// It is signed again, since it was made on this machine.
    MadeHere,
    /// It is signed again, since the operator trusts it.
    Named,
    /// A delegate signed it, so it stands as long as the delegate's key does.
    Delegated,
    /// A panel signed it, so it stands as long as the panel's key does.
    Approved,
    /// A delegate or a panel signed it, and the revocation removes that key.
    Removed,
    /// The new root leaves its class to a panel, or to nobody.
    NeedsApproval,
    /// Another machine made it, and the operator has not named it.
    Untrusted,
    /// The operator's name for it also fits another decision.
    Ambiguous,
    /// A release from elsewhere beats it, and the operator does not overrule that.
    Overtaken,
    /// A later release of the operator's or a delegate's may exist.
    MayBeSuperseded,
    /// Its payloads or its history are lost or damaged, so it could not be sent.
    Unsendable,
}

impl Candidate {
    /// The name that fits no other decision.
    pub fn name(&self) -> DecisionName {
        DecisionName::new(Some(&self.class), self.decision.version, &self.decision.sha256_start)
    }

    /// Whether the new key signs it.
    pub fn is_signed_again(&self) -> bool {
        matches!(self.fate, Fate::MadeHere | Fate::Named)
    }
}

/// The class's last decision in the log. One that came there after an earlier revocation has lost to what that signed
/// again, but may be the operator's own from an outage. So it counts until the operator has accepted its defeat.
fn last_line<'a>(ledger: &'a Ledger, class: &ClassName) -> Option<(&'a Entry, &'a Release)> {
    let ((entry, own), known) = (ledger.own(class)?, ledger.state.classes.get(class)?);
    let is_open = |last: &Mark| last.id() != entry.mark.id() && !known.history.accepted.contains(&last.id());
    match known.history.last_logged().filter(is_open) {
        Some(last) => known.entry(&last).zip(ledger.release(class, &last)),
        None => Some((entry, own)),
    }
}

pub(crate) fn stale_names(ledger: &Ledger, revocation: &Revocation) -> Vec<DecisionName> {
    let fits =
        |name: &DecisionName, class| last_line(ledger, class).is_some_and(|(entry, _)| name.fits(class, &entry.mark));
    revocation.trusted.iter().filter(|name| !ledger.classes.keys().any(|class| fits(name, class))).cloned().collect()
}

/// The machine, cut off from a shared store whose state makes no sense, and why. A thief may have written that.
pub(crate) fn despite_store(machine: &Machine) -> (Machine, Option<IssuerError>) {
    use IssuerError::{Moved, NoState, OtherFleet, Statement, Store, UnknownFormat};
    match machine.stores.shared().and_then(|_| machine.look().err()) {
        Some(error @ (Moved(_) | NoState(_) | OtherFleet(_) | Statement(_) | Store(_) | UnknownFormat { .. })) => {
            (machine.without_store(), Some(error))
        }
        _ => (machine.clone(), None),
    }
}

/// The fate of each class's last decision. `ledger` is from before the new root.
pub(crate) fn judge(machine: &Machine, ledger: &Ledger, revocation: &Revocation) -> Vec<Candidate> {
    let read = || ledger.state.log.read_within_reach(&machine.stores).0;
    let log = if revocation.trusted.is_empty() { Vec::new() } else { read() };
    let (exact, ambiguous): (Vec<_>, Vec<_>) =
        revocation.trusted.iter().partition(|name| name.meanings(&ledger.state, &log).len() == 1);
    let candidate = |class: &ClassName| {
        let (entry, own) = last_line(ledger, class)?;
        let is_among = |names: &[&DecisionName]| names.iter().any(|name| name.fits(class, &entry.mark));
        let fate = if ledger.trust.signer_of(own).is_some_and(|key| key.is_delegated()) {
            Fate::Delegated
        } else if ledger.trust.signer_of(own).is_some_and(|key| key.panel().is_some()) {
            Fate::Approved
        } else if authorship::is_made_here(machine, own) {
            hindrance(machine, ledger, entry, own, revocation).unwrap_or(Fate::MadeHere)
        } else if is_among(&exact) {
            hindrance(machine, ledger, entry, own, revocation).unwrap_or(Fate::Named)
        } else if is_among(&ambiguous) {
            Fate::Ambiguous
        } else {
            Fate::Untrusted
        };
        let ended_rollout = RolloutReport::of(own).filter(|_| fate != Fate::Delegated);
        Some(Candidate { class: class.clone(), decision: (&entry.mark).into(), fate, ended_rollout })
    };
    ledger.classes.keys().filter_map(candidate).collect()
}

/// As [`judge`], for a revocation that also drops each key that `is_removed`.
pub(crate) fn judge_without(
    machine: &Machine,
    ledger: &Ledger,
    revocation: &Revocation,
    is_removed: impl Fn(PublicKey) -> bool,
) -> Vec<Candidate> {
    let mut candidates = judge(machine, ledger, revocation);
    for candidate in candidates.iter_mut().filter(|it| matches!(it.fate, Fate::Delegated | Fate::Approved)) {
        if let Some((_, own)) = last_line(ledger, &candidate.class)
            && ledger.trust.signer_of(own).is_some_and(|signer| is_removed(signer.key))
        {
            (candidate.fate, candidate.ended_rollout) = (Fate::Removed, RolloutReport::of(own));
        }
    }
    candidates
}

/// Why a decision that is trusted is not signed again all the same.
fn hindrance(
    machine: &Machine,
    ledger: &Ledger,
    entry: &Entry,
    own: &Release,
    revocation: &Revocation,
) -> Option<Fate> {
    let class = &own.class;
    // An earlier revocation may have left no decision trusted.
    let winner = ledger.classes[class].outcome.winner.clone();
    let winner = winner.or_else(|| ledger.state.history(class).outcome(&|_| true).winner);
    if machine.may_lack_successor(ledger, own) {
        Some(Fate::MayBeSuperseded)
    } else if !revocation.overrule && winner.is_none_or(|(winner, _)| winner != entry.mark) {
        Some(Fate::Overtaken)
    } else if !has_payloads(machine, entry, own).unwrap_or(false) {
        // A store that fails must not hold up the new keys, and a class that is left out is reported.
        Some(Fate::Unsendable)
    } else {
        None
    }
}

/// Fails if a shared store does not say.
pub(crate) fn has_payloads(machine: &Machine, entry: &Entry, release: &Release) -> Result<bool> {
    let shelf = Shelf::of_newest(&machine.stores, &release.class, Some(entry));
    let has_all = release.payloads().all(|spec| shelf.or_missing(shelf.read_payload(spec)).is_some());
    shelf.check().map(|()| has_all)
}

/// The same decision under `version`, without its rollout. The devices that run the staged bundle must take it too.
fn repeat_for_everyone(own: &Release, version: Version) -> ReleaseBody {
    let mut body = ReleaseBody { version, repeats: Some(own.decision()), rollout: None, ..(**own).clone() };
    if let Some(staged) = own.staged() {
        body.repeats = Some(Version(staged.decision().0 + 1));
        body.lineage.restates = Some((own.place().id().version, own.place().urgent()));
    }
    body
}

/// Signs candidates again under the new root, which `state` has and `old` has not, and leaves no other decision of the
/// old keys trusted. Every rollout ends, since the operator vouches for a decision by its general bundle alone.
pub(crate) fn carry_over(
    machine: &Machine,
    old: &Ledger,
    state: &mut State,
    revocation: &Revocation,
    repeater: &mut Repeater<'_>,
) -> Result<(Vec<Candidate>, Vec<Record>)> {
    let (trust, mut records) = (machine.trust_of(state)?, Vec::new());
    let mut candidates = judge_without(machine, old, revocation, |key| !super::rotate::is_online(trust.root(), key));
    state.revocations.insert(trust.epoch());
    let kind = if revocation.overrule { &mut state.overruling_revocations } else { &mut state.plain_revocations };
    kind.insert(trust.epoch());
    let version = Version::new(trust.epoch(), trust.root().issued.0);
    // What another machine has published without the store looks just like a thief's release.
    let is_log_whole = !machine.may_have_partner(&old.state);
    // Without the operator's word, devices go on reporting an urgent release that this displaces. A restored snapshot
    // looks intact, so that may be one of the operator's own.
    let (revoked_before, sight) = match revocation.overrule {
        true => (Some(trust.epoch()), Sight::Clear),
        false => (old.state.revocations.last().copied(), Sight::Blind),
    };
    for candidate in candidates.iter_mut().filter(|candidate| candidate.is_signed_again()) {
        let Some((entry, own)) = last_line(old, &candidate.class) else { continue };
        let body = match revocation.overrule || is_log_whole {
            true => {
                let history = old.state.history(&candidate.class);
                let postdated = history.postdated(own.issued);
                let spots_of = |head: &Mark| old.blind_spots(&candidate.class, head);
                let blind_spots = history.blind_spots(spots_of, version, true, sight);
                let is_none_yet = own.lineage.is_none_yet;
                let first_staged = is_none_yet.then(|| own.lineage.rollout_began(own.issued));
                let lineage = Lineage {
                    postdated,
                    revoked_before,
                    blind_spots,
                    is_none_yet,
                    first_staged,
                    ..history.succession().0
                };
                ReleaseBody { version, urgent: version, repeats: None, lineage, rollout: None, ..(**own).clone() }
            }
            false => repeat_for_everyone(own, version),
        };
        match repeater.repeat(state, &trust, (old, Intent::CarryOver(own)), &body, &entry.files) {
            // A thief can make a history that no statement has room for.
            Err(IssuerError::Statement(error)) if !matches!(error, StatementError::CannotSign(_)) => {
                candidate.fate = Fate::Unsendable;
            }
            Err(IssuerError::NeedsApproval { .. } | IssuerError::UnlistedClass(_)) => {
                candidate.fate = Fate::NeedsApproval
            }
            record => {
                records.push(record?);
                state.restores.carry_set_back(&entry.mark, &body);
            }
        }
    }
    Ok((candidates, records))
}
