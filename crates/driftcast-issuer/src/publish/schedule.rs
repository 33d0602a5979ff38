//! Signing a scheduled bundle as a plain release once its date has come. That ends the rollout, so that no halt or
//! revocation of keys goes back to the general bundle. Nobody is watching then, so any doubt about the class holds it back.

use driftcast_format::statement::{Audience, Release, RolloutTerms};
use driftcast_format::{ClassName, Timestamp};

use super::rollout::{self, RolloutRefusal};
use super::{Content, Decision, Publication, Start};
use crate::clock::Moment;
use crate::replica::ledger::{Ledger, Standing, is_delegated};
use crate::replica::machine::Machine;
use crate::replica::{status, suspicion};
use crate::{IssuerError, Result};

/// What [`crate::Issuer::sign_due`] has done.
#[derive(Debug, Default)]
pub struct Due {
    /// The plain releases that it signed.
    pub published: Vec<Publication>,
    /// The classes whose date has come, and why each was not signed.
    pub withheld: Vec<(ClassName, IssuerError)>,
    /// The earliest date that may be still to come. A clock that is ahead of a shared store's may have passed it.
    pub next: Option<Timestamp>,
}

pub(crate) fn sign_due(machine: &Machine, now: Timestamp) -> Result<Due> {
    let (ledger, mut due) = (machine.read()?, Due::default());
    let surely_come = super::surely_come(now, machine.surely_past(now));
    let decision = Decision { content: Content::Promotion(Audience::EVERYONE), urgent: false, now };
    for (class, terms) in schedules(&ledger) {
        if !rollout::is_due(terms, surely_come) {
            due.next = due.next.into_iter().chain(terms.not_before).min();
            continue;
        }
        let start =
            check(machine, &ledger, class, surely_come).and_then(|()| super::begin(machine, class, Moment::now()));
        let decide = |start| super::decide(machine, &Start { is_for_date: true, ..start }, &decision, &|_| ());
        match start.and_then(decide) {
            Ok(publication) => due.published.extend(Some(publication).filter(|it| it.is_new)),
            Err(IssuerError::Rollout(_, RolloutRefusal::NoRollout)) => {}
            Err(error) => due.withheld.push((class.clone(), error)),
        }
    }
    Ok(due)
}

/// Those of `releases` that are later than a schedule which the ledger still has in force.
pub(crate) fn ends_among(ledger: &Ledger, releases: &[Release]) -> Vec<Release> {
    let is_end = |release: &&Release| {
        schedules(ledger).any(|(class, _)| *class == release.class)
            && ledger.in_force(&release.class).is_some_and(|scheduled| scheduled.version < release.version)
    };
    releases.iter().filter(is_end).cloned().collect()
}

fn schedules(ledger: &Ledger) -> impl Iterator<Item = (&ClassName, &RolloutTerms)> {
    let rollouts = ledger.classes.keys().filter_map(|class| Some((class, ledger.in_force(class)?.rollout_terms()?)));
    rollouts.filter(|(_, terms)| terms.audience.is_everyone())
}

/// Whether a schedule for everyone has taken effect, and no plain release will follow unasked. An operator's next decision
/// then takes its bundle for the general one, as it would after that release.
pub(super) fn has_lapsed(ledger: &Ledger, release: &Release, surely_come: Timestamp) -> bool {
    is_delegated(ledger.trust.root(), &release.class)
        && release.rollout_terms().is_some_and(|terms| rollout::is_due(terms, surely_come))
}

/// Fails unless the class's rollout is due, and surely still stands.
pub(super) fn check(machine: &Machine, ledger: &Ledger, class: &ClassName, surely_come: Timestamp) -> Result<()> {
    let terms = ledger.in_force(class).and_then(|release| release.rollout_terms());
    let refusal = if !terms.is_some_and(|terms| rollout::is_due(terms, surely_come)) {
        RolloutRefusal::NoRollout
    } else if machine.stores.is_cut_off {
        RolloutRefusal::InDoubt("this machine is without the bucket")
    } else if ledger.standing(class) == Standing::Unknown {
        RolloutRefusal::InDoubt("this issuer was rebuilt, restored or copied")
    } else if status::conflict(ledger, class).is_some() {
        RolloutRefusal::InDoubt("the class has a conflict")
    } else if !suspicion::suspected(ledger, &machine.stores).is_empty() {
        RolloutRefusal::InDoubt("this issuer's key has signed elsewhere")
    } else if is_delegated(ledger.trust.root(), class) {
        RolloutRefusal::OtherSigner
    } else {
        return Ok(());
    };
    Err(IssuerError::Rollout(class.clone(), refusal))
}
