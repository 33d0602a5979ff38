//! The one check that every finished release passes, before it is signed, rehearsed, proposed or submitted. No release
//! undoes a revocation or changes a rollout unless the operator chose that.

use std::collections::BTreeSet;

use driftcast_format::statement::{Release, ReleaseBody};
use driftcast_format::{ClassName, Timestamp, Version};

use super::rollout::RolloutRefusal;
use super::{Content, Decision, admit, refused, routine, schedule};
use crate::history::{History, Mark, Undone};
use crate::replica::ledger::Ledger;
use crate::replica::line::Record;
use crate::replica::machine::Machine;
use crate::replica::{roll_call, void};
use crate::{IssuerError, Result};

/// What the operator allows, beyond the decision itself.
#[derive(Clone, Debug, Default)]
pub struct Consent {
    /// The revocations that an urgent rollback may undo.
    pub undo: Vec<Version>,
    /// Whether an urgent rollback or halt may also undo a revocation that this machine has not heard of.
    pub unheard: bool,
    /// Whether an urgent release also answers for all that the store's machines have signed alone, and never delivered.
    pub overrule: bool,
    /// What a published file was made from, and so what it may replace.
    pub origin: crate::Origin,
    /// Whether the class is for small devices from this release on. If it is unset, the class stays as it is.
    pub small: Option<bool>,
}

/// Why a release is made.
#[derive(Clone, Copy)]
pub(crate) enum Intent<'a> {
    /// An operator has asked for this.
    Decision(&'a Decision),
    /// A schedule's date has surely come, and nobody is watching.
    Date(Timestamp),
    /// A panel has signed what passed as a decision when it was proposed.
    Submission,
    /// This release is signed again, for a new root or above a rival. Nobody has decided anything.
    Renewal(&'a Release),
    /// A revocation of keys vouches for the general bundle of this release.
    CarryOver(&'a Release),
}

/// A release that has passed [`authorise`]. Nothing else can be signed.
pub(crate) struct Permit<'a>(&'a ReleaseBody);

impl Permit<'_> {
    pub fn body(&self) -> &ReleaseBody {
        self.0
    }
}

/// `ledger` is the state that `body` was made from.
pub(crate) fn authorise<'a>(
    machine: &Machine,
    ledger: &Ledger,
    intent: Intent<'_>,
    body: &'a ReleaseBody,
) -> Result<Permit<'a>> {
    let keeps_bundle = |old: &Release| (old.sha256, old.retires) == (body.sha256, body.retires);
    let is_urgent = body.urgent == body.version;
    let is_sound = match intent {
        Intent::Decision(decision) => {
            check_content(machine, ledger, decision, body)?;
            is_urgent || spares_unheard(ledger, body)
        }
        Intent::Date(surely_come) => {
            schedule::check(machine, ledger, &body.class, surely_come)?;
            spares_unheard(ledger, body)
        }
        Intent::Submission => is_urgent || spares_unheard(ledger, body),
        Intent::Renewal(old) => {
            keeps_bundle(old)
                && old.rollout == body.rollout
                && (body.decision().epoch() == old.decision().epoch() || spares_unheard(ledger, body))
        }
        Intent::CarryOver(old) => keeps_bundle(old) && body.rollout.is_none(),
    };
    is_sound.then_some(Permit(body)).ok_or_else(|| IssuerError::Overreaches(body.class.clone()))
}

/// The `revoked_before` of a release that has no revocation of keys to claim. The field matters only if an earlier epoch
/// could have a higher urgent version, so it costs an urgent release nothing.
pub(crate) fn nothing_revoked(urgent: Version, decision: Version) -> Option<u32> {
    (urgent.epoch().max(1) < decision.epoch()).then_some(1)
}

/// Tries `body`, by the devices' own rule, against a revocation that nobody here has heard of: the last one possible under
/// the root before. A device must keep that, unless its key was revoked.
fn spares_unheard(ledger: &Ledger, body: &ReleaseBody) -> bool {
    let epoch = body.decision().epoch();
    let last = Version::new(epoch.saturating_sub(1), Version::MAX_COUNTER);
    let unheard = ReleaseBody { version: last, urgent: last, repeats: None, lineage: <_>::default(), ..body.clone() };
    epoch == 1 || body.urgent > last || ledger.state.revocations.contains(&epoch) || !body.may_follow(&unheard)
}

fn check_content(machine: &Machine, ledger: &Ledger, decision: &Decision, body: &ReleaseBody) -> Result<()> {
    let refusal = match &decision.content {
        Content::Earlier(version) => return check_rollback(machine, ledger, *version, decision, body),
        Content::Named(name) => return check_rollback(machine, ledger, name.version(), decision, body),
        Content::General => return check_unheard(machine, ledger, &body.class, decision, false),
        Content::Bundle(_) | Content::Staged(..) if halts_unasked(ledger, body) => Some(RolloutRefusal::WouldHalt),
        Content::Bundle(_)
        | Content::Staged(..)
        | Content::Promotion(_)
        | Content::Nothing
        | Content::List(_)
        | Content::EmptyForOpa(_) => None,
    };
    refusal.map(refused(&body.class)).map_or(Ok(()), Err)
}

/// An urgent rollback is how the release after its target is undone. Any other revocation must be named.
fn check_rollback(
    machine: &Machine,
    ledger: &Ledger,
    target: Version,
    decision: &Decision,
    body: &ReleaseBody,
) -> Result<()> {
    let class = &body.class;
    let (history, in_force) = (ledger.state.history(class), void::history_without(ledger, class));
    let Undone { mut all, next } =
        history.undone_by_rollback(&ledger.trusts(class), target, Mark::from(body).rank.content);
    all.retain(|urgent| {
        let mut including = in_force.marks.keys().filter(|mark| mark.urgent() == *urgent).peekable();
        including.peek().is_some() && !including.any(|mark| mark.is_urgent() && is_made_again(ledger, history, mark))
    });
    let logged = undone_in_log(&ledger.state.log.read(&machine.stores)?, history, target, body);
    let all = BTreeSet::from_iter(all.into_iter().map(|urgent| history.logged_as(urgent)).chain(logged.all));
    let next = next.or(logged.next);
    let is_allowed =
        |urgent: &Version| decision.urgent && (next == Some(*urgent) || machine.consent.undo.contains(urgent));
    if all.iter().all(is_allowed) {
        return check_unheard(machine, ledger, class, decision, !all.is_empty());
    }
    Err(IssuerError::Undoes { class: class.clone(), revocations: all.into_iter().collect() })
}

/// The machine that is to make `decision`. Before an urgent rollback or halt it calls the roll, for [`check_unheard`].
/// A call changes the head, so it cannot be part of the transaction.
pub(crate) fn prepared(machine: &Machine, decision: &Decision) -> Result<Machine> {
    let goes_back = matches!(decision.content, Content::Earlier(_) | Content::Named(_) | Content::General);
    let must_ask = goes_back && decision.urgent && !machine.consent.unheard;
    Ok(Machine { misses_standby: must_ask && !roll_call::silent(machine)?.is_empty(), ..machine.clone() })
}

/// An urgent release replaces every earlier revocation on a device. An operator vouches for a file against all of them, but
/// a rollback or a halt only names an old bundle. So that is refused wherever the fleet may know more than this machine.
fn check_unheard(
    machine: &Machine,
    ledger: &Ledger,
    class: &ClassName,
    decision: &Decision,
    undoes_known: bool,
) -> Result<()> {
    // Approvers vouch for the bundle that they are shown.
    let is_vouched_for = machine.consent.unheard || ledger.trust.root().panel_of(class).is_some();
    let latest = ledger.winner(class).or(ledger.own(class).map(|(_, own)| own));
    if !decision.urgent || is_vouched_for || !latest.is_some_and(|latest| machine.may_lack_successor(ledger, latest)) {
        return Ok(());
    }
    let cause = if machine.stores.is_cut_off {
        "this machine is without the bucket"
    } else if machine.misses_standby {
        "another machine of the bucket is silent"
    } else if ledger.state.restores.may_lack_release(class) {
        "this issuer was rebuilt, restored or copied"
    } else {
        "another signer may have published it"
    };
    let key = admit(machine, ledger, class)?;
    let allows_routine = !undoes_known && routine::check(machine, ledger, class, key, &decision.content).is_ok();
    Err(IssuerError::MayUndo { class: class.clone(), cause, allows_routine })
}

/// What only the `log` shows a rollback to undo. Old marks are dropped, and format 2 kept one of a class, with no lineage.
fn undone_in_log(log: &[Record], history: &History, target: Version, body: &ReleaseBody) -> Undone {
    let later = || log.iter().filter(|it| it.class == body.class && it.version > target && !it.resigned);
    let last_held = later().filter(|it| !it.retires && it.sha256 == body.sha256).map(|it| it.version).max();
    let is_judged = |urgent: &Version| {
        history.marks.keys().any(|mark| mark.urgent() == *urgent)
            || history.accepted.iter().any(|id| id.version == *urgent)
    };
    let has_lineage =
        |version: &Version| history.marks.keys().any(|it| it.id().version == *version && it.lineage.replaces.is_some());
    let urgent = later().filter(|it| it.urgent && Some(it.version) > last_held).map(|it| it.version);
    Undone {
        all: urgent.filter(|urgent| !is_judged(urgent)).collect(),
        next: later().map(|it| it.version).min().filter(|next| !has_lineage(next)),
    }
}

/// Whether a revocation of keys only made an earlier decision again as `mark`, with its bundle and its date.
pub(super) fn is_made_again(ledger: &Ledger, history: &History, mark: &Mark) -> bool {
    let epoch = mark.id().version.epoch();
    let mut earlier = history.marks.keys().filter(|it| it.rank.version.epoch() < epoch);
    ledger.state.revocations.contains(&epoch)
        && earlier.any(|it| (it.rank.content, it.issued) == (mark.rank.content, mark.issued))
}

/// Whether a routine release would do nothing but end a rollout, whoever signed that.
fn halts_unasked(ledger: &Ledger, body: &ReleaseBody) -> bool {
    let is_general = |present: &Release| {
        ledger.trust.upholds(present)
            && (present.sha256, present.retires) == (body.sha256, body.retires)
            && present.rollout.is_some()
            && !schedule::has_lapsed(ledger, present, body.issued)
    };
    body.urgent != body.version && body.rollout.is_none() && ledger.winner(&body.class).is_some_and(is_general)
}
