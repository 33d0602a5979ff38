//! Publishing one of a list's two files, and refusing every other decision for its classes.

use driftcast_format::statement::{DecisionId, Release};
use driftcast_format::{Bytes, ClassName, MAX_CLASSES, Timestamp};

use super::{Content, Decision, Start};
use crate::clock::Moment;
use crate::lists::coverage::{Coverage, Known};
use crate::lists::{ListRefusal, standing};
use crate::replica::arrivals::Evidence;
use crate::replica::ledger::Ledger;
use crate::replica::machine::Machine;
use crate::replica::state::State;
use crate::replica::status;
use crate::{IssuerError, Result};

/// The next version of a list's base or urgent part. Only [`crate::lists`] can make one.
#[derive(Clone, Debug)]
pub struct ListPart {
    pub(crate) file: Bytes,
    /// The decisions that it was made from.
    pub(crate) replaces: Vec<DecisionId>,
    /// For an urgent file that clears an id, the base's coverage when it was made. If the base has since covered another
    /// addition of that id, nothing would list it again.
    pub(crate) beside: Option<Option<Coverage>>,
    /// Whether it is a routine release of the urgent part. That would pass for the heir of one that has been overheard since.
    pub(crate) is_upkeep: bool,
    pub(crate) coverage: Option<Coverage>,
    pub(crate) known: Known,
}

impl ListPart {
    /// Fails unless the log is still as the file's editor read it.
    fn check(&self, machine: &Machine, ledger: &Ledger, class: &ClassName) -> Result<()> {
        if class.list_of().is_none() && status::is_apart(machine, ledger) {
            return Err(IssuerError::Apart);
        }
        let is_current = standing::made_from(ledger, class) == self.replaces
            && !(self.is_upkeep && standing::unlogged(ledger, class).next().is_some())
            && self
                .beside
                .iter()
                .zip(class.list_of())
                .all(|(was, base)| standing::coverage(ledger, &base) == was.as_ref());
        is_current.then_some(()).ok_or_else(|| ListRefusal::Overtaken.of(class))
    }

    /// Comes after the state has got the file's release.
    pub(super) fn enter(&self, state: &mut State, release: &Release) {
        let awaited = standing::awaited_sides(state, &release.class);
        let history = &mut state.classes.entry(release.class.clone()).or_default().history;
        history.accepted.extend(history.bypassed.extract_if(.., |side| !awaited.contains(side)).map(|side| side.id()));
        state.cover(&release.class, &release.sha256, self.coverage.as_ref(), Some(&self.known));
    }
}

/// A part says itself what it replaces, so this needs no evidence of when it was asked for.
pub(crate) fn start(machine: &Machine, class: &ClassName) -> Start {
    Start {
        class: class.clone(),
        evidence: Evidence::new(machine, class, Moment::now(), &State::default(), None),
        store_time: machine.store_time(),
        is_blind: false,
        may_have_leapt: false,
        set_aside: None,
        is_for_date: false,
    }
}

/// A list can be retired, and all else goes through its log.
pub(super) fn check(machine: &Machine, ledger: &Ledger, class: &ClassName, content: &Content) -> Result<()> {
    let lack = match (content, class.list_of()) {
        (Content::List(part), _) => return part.check(machine, ledger, class),
        (Content::Nothing, Some(list)) if !standing::is_list(ledger, &list) => return Ok(()),
        (_, Some(list)) => return Err(ListRefusal::UrgentPart(list).of(class)),
        _ if !standing::is_list(ledger, class) => return Ok(()),
        (Content::Nothing, None) => return Ok(()),
        (Content::Bundle(_) | Content::EmptyForOpa(_), None) => ListRefusal::NO_FILE,
        (Content::Earlier(_) | Content::Named(_) | Content::General, None) => {
            ListRefusal::Unsupported("has no rollback")
        }
        (Content::Staged(..) | Content::Promotion(_), None) => ListRefusal::Unsupported("has no rollout or schedule"),
    };
    Err(lack.of(class))
}

/// Ends the urgent part of a list that has been retired, if that is still to do.
pub(crate) fn retire_urgent_part(machine: &Machine, list: &ClassName, now: Timestamp) -> Result<()> {
    let is_left = |part: &ClassName| machine.cached().is_ok_and(|state| state.classes.contains_key(part));
    let Some(part) = list.urgent_part().filter(is_left) else { return Ok(()) };
    if machine.read()?.is_ended(&part) {
        return Ok(());
    }
    let (start, content) = (super::begin(machine, &part, Moment::now())?, Content::Nothing);
    super::decide(machine, &start, &Decision { content, urgent: true, now }, &|_| ()).map(drop)
}

/// Fails unless both parts of a new list fit among the fleet's classes.
pub(crate) fn check_room(ledger: &Ledger, parts: [&ClassName; 2]) -> Result<()> {
    let others = ledger.classes.keys().filter(|class| !parts.contains(class) && !ledger.is_ended(class));
    if others.count() + parts.len() > MAX_CLASSES { Err(IssuerError::TooManyClasses(parts[0].clone())) } else { Ok(()) }
}
