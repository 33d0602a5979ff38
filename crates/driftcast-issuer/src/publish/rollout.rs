//! What a decision does to its class's rollout: starts it, widens it, ends it, or leaves it as it is.

use driftcast_format::statement::{Audience, Release, Rollout, RolloutTerms};
use driftcast_format::{ClassName, Timestamp, Version, sha256};

use super::{Content, Decision, Follows, Publication, routine, schedule};
use crate::history::Mark;
use crate::replica::ledger::Ledger;
use crate::replica::line::Record;
use crate::replica::machine::Machine;
use crate::replica::status;
use crate::roots::revocation::has_payloads;

/// Why a rollout cannot be started, promoted or halted.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "each variant's message describes it")]
pub enum RolloutRefusal {
    #[error("an urgent release is for everyone, now, so it cannot be staged, scheduled or promoted")]
    Urgent,
    #[error(
        "it has no staged or scheduled release of this issuer's. Any later release ends one, and `driftcast issuer \
         log` shows whether there was one"
    )]
    NoRollout,
    #[error(
        "it has no staged or scheduled release of this issuer's to halt. To go back to an earlier bundle, give its \
         version from `driftcast issuer log`"
    )]
    NothingToHalt,
    #[error(
        "{0} is the version of a staged bundle. To halt a rollout, leave the version out. To give its bundle to \
         everyone, promote it or publish its file"
    )]
    StagedVersion(Version),
    #[error("the bundle is staged for {0} already, and a stage only widens. `driftcast issuer rollback` halts it")]
    Narrows(Audience),
    #[error(
        "devices may be running the bundle already, so it cannot be put off to a later date. `driftcast issuer \
         rollback` halts it, and it can then be scheduled"
    )]
    HasBegun,
    #[error(
        "the bundle is scheduled, and this would drop its date. `driftcast issuer promote` widens it and keeps the \
         date, and --not-before gives it another"
    )]
    DropsDate,
    #[error(
        "the date of its scheduled release has come, and this would take devices back to the bundle before that. Run \
         `driftcast issuer promote` first, or `driftcast issuer rollback`"
    )]
    Overdue,
    #[error("every device is given this bundle already, so it cannot be staged or scheduled")]
    AlreadyGeneral,
    #[error(
        "the devices outside a rollout keep the class's present bundle, and this issuer cannot be sure which that \
         is. First publish that bundle for everyone, or retire the class if it has none"
    )]
    UnknownGeneral,
    #[error("the files of its {0} bundle are lost or damaged, or are only in the bucket. Publish that bundle's file")]
    Lost(&'static str),
    #[error(
        "without the bucket, this machine cannot tell whether another has replaced the class's bundle or halted its \
         rollout. It can still halt a rollout, or publish for everyone with --urgent"
    )]
    CutOff,
    #[error(
        "it has a conflict, so its present bundle or its rollout may be the wrong one. `driftcast issuer status` shows \
         how to settle that"
    )]
    Conflict,
    #[error("a class that needs approvers cannot have staged or scheduled releases")]
    Panel,
    #[error("a class for small devices cannot have staged or scheduled releases")]
    Small,
    #[error(
        "its date has come, but {0}, so the schedule may have been cancelled. Devices that do not know of schedules \
         are waiting for it. See `driftcast issuer status`"
    )]
    InDoubt(&'static str),
    #[error(
        "its date has come, but another key may publish the class, and may have cancelled the schedule. Devices that do \
         not know of schedules are waiting for it. If a gateway still shows it, run `driftcast issuer promote`"
    )]
    OtherSigner,
    #[error(
        "this machine knows of no staged or scheduled release, and without the bucket it cannot tell whether another \
         has started one. Halt it on a machine that reaches the bucket, or publish the file that every device should \
         run, with every revocation, with --urgent"
    )]
    NoneKnown,
    #[error(
        "this is the general bundle of its rollout, and signing it again would halt that. Either another key signed \
         the rollout, or this issuer lacks the bundle's files. To halt it, pass --urgent"
    )]
    WouldHalt,
}

/// What must be signed for a decision.
pub(super) enum Step {
    /// Nothing, since the class's own release is what was asked for. If its files are lost, the decision's bundle is
    /// signed all the same, on these terms or else for everyone.
    Standing(Option<RolloutTerms>),
    /// A release for everyone, which ends any rollout.
    Plain,
    /// The general release again, with the decision's bundle staged on these terms.
    Staged(RolloutTerms),
    /// The bundle of a lapsed schedule for everyone, with the decision's bundle staged on these terms.
    Succeeding(RolloutTerms),
}

/// Judges a decision at a time that has `surely_come`.
pub(super) fn step(
    machine: &Machine,
    ledger: &Ledger,
    class: &ClassName,
    Decision { content, urgent, .. }: &Decision,
    surely_come: Timestamp,
) -> Result<Step, RolloutRefusal> {
    let present = ledger.in_force(class);
    let rollout = present.and_then(|present| present.rollout.as_deref());
    let is_general = |bundle| present.is_some_and(|it| !it.retires && it.sha256 == sha256(bundle));
    let is_overdue = rollout.is_some_and(|rollout| is_due(&rollout.terms, surely_come));
    let lapsed = rollout.filter(|_| present.is_some_and(|it| schedule::has_lapsed(ledger, it, surely_come)));
    let terms = match content {
        Content::Staged(..) | Content::Promotion(_) if *urgent => return Err(RolloutRefusal::Urgent),
        Content::Staged(..) | Content::Promotion(_) if machine.stores.is_cut_off => return Err(RolloutRefusal::CutOff),
        Content::Staged(..) | Content::Promotion(_) if status::conflict(ledger, class).is_some() => {
            return Err(RolloutRefusal::Conflict);
        }
        Content::Staged(_, terms) if is_overdue => {
            return match lapsed {
                _ if is_due(terms, surely_come) => Ok(Step::Plain),
                Some(lapsed) if is_staged(lapsed, content) => Err(RolloutRefusal::AlreadyGeneral),
                Some(_) => Ok(Step::Succeeding(terms.clone())),
                None => Err(RolloutRefusal::Overdue),
            };
        }
        Content::Staged(bundle, terms) if is_general(bundle) => {
            return is_due(terms, surely_come).then_some(Step::Standing(None)).ok_or(RolloutRefusal::AlreadyGeneral);
        }
        Content::Staged(bundle, terms) => {
            let same = rollout.filter(|rollout| rollout.sha256 == sha256(bundle));
            same.map_or(Ok(()), |same| check_change(&same.terms, terms, surely_come))?;
            terms.clone()
        }
        Content::Promotion(audience) => match rollout {
            Some(rollout) => widened(rollout, audience)?,
            None if ending(ledger, present) != Some(Ending::Promoted) => return Err(RolloutRefusal::NoRollout),
            None => {
                return audience.is_everyone().then_some(Step::Standing(None)).ok_or(RolloutRefusal::AlreadyGeneral);
            }
        },
        Content::General if rollout.is_none() && machine.stores.is_cut_off => return Err(RolloutRefusal::NoneKnown),
        Content::General if rollout.is_none() => {
            let again = if *urgent { Step::Plain } else { Step::Standing(None) };
            let is_halted = ending(ledger, present) == Some(Ending::Halted);
            return is_halted.then_some(again).ok_or(RolloutRefusal::NothingToHalt);
        }
        // A job that publishes the same file every hour must not halt a rollout.
        Content::Bundle(bundle) if !urgent && rollout.is_some() && lapsed.is_none() && is_general(bundle) => {
            return if machine.stores.is_cut_off { Err(RolloutRefusal::CutOff) } else { Ok(Step::Standing(None)) };
        }
        _ => return Ok(Step::Plain),
    };
    if is_due(&terms, surely_come) {
        Ok(Step::Plain)
    } else if rollout.is_some_and(|rollout| rollout.terms == terms && is_staged(rollout, content)) {
        Ok(Step::Standing(Some(terms)))
    } else if present.is_none() && super::may_exist(ledger, class) {
        Err(RolloutRefusal::UnknownGeneral)
    } else {
        Ok(Step::Staged(terms))
    }
}

/// The class's own release, if `decision` asks for just that, and nothing would stand in the way of signing it anew.
pub(super) fn standing(
    machine: &Machine,
    ledger: &Ledger,
    class: &ClassName,
    decision: &Decision,
    surely_come: Timestamp,
) -> crate::Result<Option<Publication>> {
    super::guard::edits::check_versions(machine, ledger, class)?;
    let step = step(machine, ledger, class, decision, surely_come);
    let (Ok(Step::Standing(terms)), Some((entry, release))) = (step, ledger.offered(class)) else { return Ok(None) };
    if machine.consent.small.is_some_and(|is_small| is_small != release.is_small) {
        return Ok(None);
    }
    if machine.secrecy == crate::secrets::Secrecy::Secret {
        return Ok(None);
    }
    // Publishing a bundle again is the way to put back its files.
    for asked in release.staged().filter(|_| terms.is_some()).into_iter().chain([release]) {
        if !has_payloads(machine, entry, asked)? {
            return Ok(None);
        }
    }
    let key = ledger.trust.signer_of(release).map(|signer| signer.key);
    let Some(key) = key.filter(|key| routine::check(machine, ledger, class, *key, &decision.content).is_ok()) else {
        return Ok(None);
    };
    let logged = ledger.state.log.recent().find(|record| record.describes(release)).cloned();
    let record = logged.unwrap_or_else(|| Record::new(release, Some(0), key, None));
    Ok(Some(Publication {
        release: release.clone(),
        record,
        follows: Follows::Own,
        is_new: false,
        ends: None,
        trouble: None,
    }))
}

/// Approvers are shown one bundle, so a panel must sign no other.
pub(super) fn refuse_panel(ledger: &Ledger, class: &ClassName, content: &Content) -> Result<(), RolloutRefusal> {
    let is_rollout = matches!(content, Content::Staged(..) | Content::Promotion(_));
    if is_rollout && ledger.trust.root().panel_of(class).is_some() { Err(RolloutRefusal::Panel) } else { Ok(()) }
}

/// Whether the terms hold nobody back any more, so that a plain release says the same.
pub(super) fn is_due(terms: &RolloutTerms, surely_come: Timestamp) -> bool {
    terms.audience.is_everyone() && !is_waiting(terms, surely_come)
}

fn is_waiting(terms: &RolloutTerms, surely_come: Timestamp) -> bool {
    terms.not_before.is_some_and(|date| date > surely_come)
}

fn is_staged(rollout: &Rollout, content: &Content) -> bool {
    !matches!(content, Content::Staged(bundle, _) if sha256(bundle) != rollout.sha256)
}

/// Groups are added to the audience, and a share takes the place of a smaller one.
fn widened(Rollout { terms, .. }: &Rollout, wanted: &Audience) -> Result<RolloutTerms, RolloutRefusal> {
    let has_share = wanted.groups.is_empty() || wanted.share != Audience::default().share;
    if has_share && wanted.share < terms.audience.share {
        return Err(RolloutRefusal::Narrows(terms.audience.clone()));
    }
    Ok(RolloutTerms { audience: terms.audience.union(wanted), not_before: terms.not_before })
}

/// New terms for the bundle that is staged must take it from no device, and bring it forward only on purpose.
fn check_change(old: &RolloutTerms, new: &RolloutTerms, surely_come: Timestamp) -> Result<(), RolloutRefusal> {
    let was_waiting = is_waiting(old, surely_come);
    if !new.audience.covers(&old.audience) {
        Err(RolloutRefusal::Narrows(old.audience.clone()))
    } else if was_waiting && new.not_before.is_none() {
        Err(RolloutRefusal::DropsDate)
    } else if !was_waiting && is_waiting(new, surely_come) && old.audience != Audience::default() {
        Err(RolloutRefusal::HasBegun)
    } else {
        Ok(())
    }
}

#[derive(PartialEq, Eq)]
enum Ending {
    Promoted,
    Halted,
}

/// How the `present` release has ended the rollout just before it, unless it was by another bundle.
fn ending(ledger: &Ledger, present: Option<&Release>) -> Option<Ending> {
    let (history, mark) = (ledger.state.history(&present?.class), Mark::from(&**present?));
    history.rollouts_before(&mark).find_map(|(general, staged)| {
        let promoted = (staged.content == mark.rank.content).then_some(Ending::Promoted);
        promoted.or((general.rank.content == mark.rank.content).then_some(Ending::Halted))
    })
}
