//! Deciding a class that a panel must approve. Proposing changes no state, so waiting holds nothing up. Submitting commits
//! the release only if it still replaces all that the class has.

use driftcast_format::statement::{Release, Trust};
use driftcast_format::{Bytes, ClassName, sha256};

use super::guard::edits;
use super::permit::{Intent, authorise};
use super::{Content, Decision, Publication, openers, routine};
use crate::approval::{ApprovalError, Approved, Payload, ReleaseProposal, Terms};
use crate::build::stage::Stage;
use crate::build::{Added, Shelf as _};
use crate::history::{History, Mark, Source};
use crate::replica::attestation::LineKind;
use crate::replica::attester::Attester;
use crate::replica::ledger::Ledger;
use crate::replica::line::Record;
use crate::replica::machine::Machine;
use crate::replica::shelf::{Shelf, payload_names};
use crate::replica::state::{Entry, signed_roots};
use crate::replica::{signing, status, void};
use crate::stamp::stamp;
use crate::{IssuerError, Result};

pub(crate) fn propose(
    machine: &Machine,
    class: &ClassName,
    decision: &Decision,
    note: &str,
    next: Option<&Trust>,
    progress: &dyn Fn(Stage),
) -> std::result::Result<ReleaseProposal, ApprovalError> {
    let ledger = next.map_or_else(|| machine.read(), |next| after_rotation(machine, next))?;
    let (ledger, signer) = super::admit_now(machine, ledger, class)?;
    if ledger.trust.root().panel_of(class).is_none() {
        return Err(IssuerError::NoPanel(class.clone()).into());
    }
    let now = machine.store_time().map_or(decision.now, |latest| decision.now.min(latest));
    let basis = super::basis(machine, &ledger, class, signer, decision, now, machine.surely_past(now))?;
    edits::check_versions(machine, &ledger, class)?;
    edits::refuse_reversal(machine, &ledger, class, &decision.content)?;
    let shelf = Shelf::open(&machine.stores, &basis.trust, class, basis.entry.as_ref())?;
    let (body, _, built) = super::build(machine, &basis, &shelf, &decision.content, progress)?;
    authorise(machine, &ledger, Intent::Decision(decision), &body)?;
    let present = ledger.winner(class).or(ledger.own(class).map(|(_, own)| own));

    let mut kept: Vec<_> = body.payloads().chain(present.iter().flat_map(|it| it.payloads())).collect();
    kept.retain(|spec| built.added.iter().all(|(added, _)| added.id != spec.id));
    kept.sort_by_key(|spec| spec.id);
    kept.dedup();
    let kept = kept.into_iter().filter_map(|spec| Some(Payload { bytes: shelf.payload(spec)?, merkle_cap: None }));
    let added = built.added.into_iter().map(|(_, [bytes, cap])| Payload { bytes, merkle_cap: Some(cap) });
    let payloads = kept.chain(added).collect();
    shelf.check()?;
    let terms = Terms {
        roots: ledger.trust.roots().into(),
        mtu: machine.mtu,
        body: body.to_bytes(),
        note: note.into(),
        present: present.map(|present| present.statement().clone()),
        restores: ledger.state.restores.found.clone(),
        is_rollback: decision.content.kind() == LineKind::Rollback,
        patch_bytes: built.patch_bytes,
        memory: built.memory,
    };
    ReleaseProposal::new(terms, payloads, openers::stand_in(machine, &ledger.trust)?)
}

/// The ledger as it will be once the newest root of `next` is accepted, as far as a panel's class is concerned.
fn after_rotation(machine: &Machine, next: &Trust) -> Result<Ledger> {
    let Ledger { mut state, trust, .. } = machine.read()?;
    if !next.continues(&trust) || next.epoch() != trust.epoch() + 1 {
        return Err(IssuerError::StaleProposal { proposed: next.epoch() - 1, current: trust.epoch() });
    }
    state.roots = signed_roots(next);
    state.rotations.insert(next.epoch());
    machine.verify(state)
}

pub(crate) fn submit(machine: &Machine, approved: Approved<'_>) -> Result<Publication> {
    let (proposal, approvals) = (approved.proposal, approved.approvals());
    let (trust, terms) = (proposal.trust(), &proposal.terms);
    let statement = approved.statement(|readers| openers::find(machine, trust, readers))?;
    let release = trust.verify_release(&stamp(statement, trust.root().stamp_bits)?)?;
    trust.approvers(&release, proposal.note(), &approvals)?;
    let (class, mark, mut made) = (&release.class, Mark::from(&*release), None::<Publication>);
    let record = Record::new(&release, terms.patch_bytes, proposal.release().panel_key(), machine.name.as_deref());
    let record = Record { memory: Some(terms.memory), ..record };
    let log_note = Some(proposal.note()).filter(|note| !note.is_empty()).map(str::parse).transpose()?;
    let machine = &Machine { log_note, ..machine.clone() };
    let mut attester = Attester::new(machine, mark.is_urgent()).with_approvals(approvals);
    let publication = machine.transact_with_spare(mark.is_urgent(), |state| {
        let ledger = machine.verify(state.clone())?;
        let (release, record, follows) = (release.clone(), record.clone(), super::follows(&ledger, class));
        let is_retry = made.is_some();
        let publication = made.get_or_insert(Publication {
            release,
            record,
            follows,
            is_new: true,
            ends: status::rollout(&ledger, class),
            trouble: None,
        });
        if state.history(class).marks.get(&mark) == Some(&Source::Log) {
            // An earlier command's release is reported as published only while devices would still get it.
            let stands = |winner: &Release| winner.place().id() == mark.id() && ledger.trust.upholds(winner);
            if is_retry || ledger.winner(class).is_some_and(stands) {
                return Ok(publication.clone());
            }
            let cause = "it was published before, and a later decision or root has replaced it. Propose it again";
            return Err(IssuerError::StaleRelease { class: class.clone(), cause });
        }
        let release = &publication.release;
        check(machine, &ledger, proposal, release)?;
        authorise(machine, &ledger, Intent::Submission, release)?;
        let own = ledger.own(class).map(|(entry, _)| entry);
        let rivals: Vec<_> = state.stocked(class).filter(|entry| Some(*entry) != own).cloned().collect();
        let shelf = Shelf::open(&machine.stores, &ledger.trust, class, own)?.with_all_of(&ledger.trust, &rivals)?;
        let kind = checked_kind(proposal, &shelf)?;
        let files = shelf.add(release, std::slice::from_ref(proposal.bundle()), &unsaved(proposal, &shelf))?;
        attester.add_release(state, &ledger.trust, kind, publication.record.clone(), release);
        attester.sign(state, &ledger.trust, &signing::attesting_key(machine, ledger.trust.root())?, 1)?;
        state.classes.entry(class.clone()).or_default().add(Entry::new(release, files), Source::Log);
        state.restores.note_publication(class);
        Ok(publication.clone())
    })?;
    Ok(super::tidied(machine, publication, true))
}

/// A rotation that keeps the panel does not make a proposal stale, and nor does whatever a revoked key goes on signing.
fn check(machine: &Machine, ledger: &Ledger, proposal: &ReleaseProposal, release: &Release) -> Result<()> {
    let (class, mark, restores) = (&release.class, Mark::from(&**release), &ledger.state.restores);
    let stale = |cause| Err(IssuerError::StaleRelease { class: class.clone(), cause });
    if !ledger.trust.continues(proposal.trust()) {
        return stale("it is for another fleet, or its root has yet to be put in force by `driftcast issuer accept`");
    }
    if !ledger.trust.upholds(release) {
        return stale("a new root has changed its panel or raised the proof of work. Propose it again");
    }
    let is_replaced = |history: &History| {
        history.is_replaced_by(&mark) && history.marks.keys().all(|earlier| history.is_taken_after(&mark, earlier))
    };
    if !is_replaced(ledger.state.history(class)) && !is_replaced(&void::history_without(ledger, class)) {
        return stale("it would undo a decision that was made since it was proposed. Propose it again");
    }
    // Only sealed parts vouch for the list of restores, so the release must show a restore too.
    if restores.may_lack_release(class)
        && !(proposal.is_blind() && proposal.terms.restores.is_superset(&restores.found))
    {
        return stale(
            "this issuer has been restored or has lost its spare, and may have forgotten a later decision. Propose it \
             again, and keep the spare directory until it is submitted",
        );
    }
    let signer = super::admit(machine, ledger, class)?;
    let content = if release.retires { Content::Nothing } else { Content::Bundle(proposal.bundle().clone()) };
    if mark.is_urgent() { Ok(()) } else { routine::check(machine, ledger, class, signer, &content) }
}

/// Approvers are not shown a proposal's kind, so it is a rollback only if `shelf` has a release to which it goes back. A list of
/// releases that is out of reach must not hold up a revocation, which is then logged as a publication.
fn checked_kind(proposal: &ReleaseProposal, shelf: &Shelf<'_>) -> Result<LineKind> {
    let new = proposal.release();
    let goes_back = !new.retires && shelf.releases.iter().any(|old| !old.retires && old.sha256 == new.sha256);
    if proposal.kind() == LineKind::Rollback && !goes_back && shelf.has_every_list() {
        let cause = "it is marked as a rollback, but no kept version has its bundle. Propose it again";
        return Err(IssuerError::StaleRelease { class: new.class.clone(), cause });
    }
    Ok(if goes_back { proposal.kind() } else { LineKind::Publication })
}

/// The proposed release's payloads that `shelf` lacks. A receiver can do without the Merkle cap of one.
fn unsaved(proposal: &ReleaseProposal, shelf: &Shelf<'_>) -> Vec<Added> {
    let added = |Payload { bytes, merkle_cap }: &Payload| {
        let hash = sha256(bytes);
        let spec = proposal.release().payloads().find(|spec| spec.matches(&hash))?;
        let cap = merkle_cap.clone().or(shelf.locate(&payload_names(spec)[0]).is_none().then(Bytes::new))?;
        Some((*spec, [bytes.clone(), cap]))
    };
    proposal.payloads.iter().filter_map(added).collect()
}
