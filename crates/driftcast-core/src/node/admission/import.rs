//! Statements that come whole and when asked for: from a parcel or a mirror.

use std::collections::VecDeque;

use serde::{Deserialize, Serialize};

use super::role::{Role, class_of, seeks_shortcut};
use super::{Admission, Context, Dropped};
use crate::node::catalog::NO_RIVAL;
use crate::node::class::Class;
use crate::parcel::{Candidate, OpenParcel};
use crate::statement::{Head, Kind, Release, ReleaseBody, ReleaseLead, Statement, StatementError};
use crate::{ClassId, Uptime};

/// What became of a parcel's statements. Its payloads are checked by jobs.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ImportReport {
    /// Statements that were new and passed every check.
    pub accepted: usize,
    /// Statements that were known, replayed or superseded.
    pub not_newer: usize,
    /// Why each of the others was refused.
    pub refused: Vec<String>,
}

impl Admission {
    /// Checks a parcel's statements. They are not rationed, as an operator brought them.
    pub fn import(&mut self, cx: &mut Context<'_>, now: Uptime, parcel: &OpenParcel) -> ImportReport {
        self.objections.source = None;
        let mut report = ImportReport::default();
        let mut left: VecDeque<_> = parcel.statements.iter().map(|statement| (statement, true)).collect();
        let mut unrefused = Vec::new();
        while let Some((statement, is_first_try)) = left.pop_front() {
            cx.make_way_for_carried(statement, &parcel.payloads);
            let screened = self.screen(cx, now, &statement.head());
            let is_no_news = matches!(screened, Err(Dropped::NotNewer));
            // A node that only relays a class wants its rivals, and is not expected to activate them.
            let may_be_lost = is_no_news || cx.is_rival_in_taken_class(&statement.head());
            match screened.and_then(|(role, _)| self.import_screened(cx, now, role, statement.clone())) {
                // A retirement later in the parcel may free a slot.
                Err(Dropped::Refused(StatementError::TooManyClasses)) if is_first_try => {
                    left.push_back((statement, false))
                }
                Ok(()) => unrefused.push((may_be_lost.then_some(statement), true)),
                Err(Dropped::NotNewer) => unrefused.push((may_be_lost.then_some(statement), false)),
                Err(Dropped::Forged(error) | Dropped::Refused(error)) => report.refused.push(error.to_string()),
            }
            cx.catalog.note_imported(statement);
            cx.take_donor_if(now, statement, |_, target, former| {
                target.sha256 == former.sha256 && target.position() > former.position()
            });
        }
        // A shortcut may have come before the release that makes it one.
        for statement in &parcel.statements {
            if cx.seeks_shortcut(&statement.head())
                && let Ok(release) = cx.catalog.trust.verify_release(statement)
            {
                cx.remember(release);
                cx.catalog.note_imported(statement);
            }
        }
        // Judged last, since a release later in the parcel may supersede them.
        for (passed_over, is_new) in unrefused {
            match passed_over.and_then(|statement| cx.why_lost(statement)) {
                Some(error) => report.refused.push(error.to_string()),
                None if is_new => report.accepted += 1,
                None => report.not_newer += 1,
            }
        }
        report
    }

    /// Checks a statement that a mirror gave when it was asked, and says whether it was news.
    pub fn take_fetched(
        &mut self,
        cx: &mut Context<'_>,
        now: Uptime,
        fetched: Statement,
    ) -> Result<bool, StatementError> {
        self.objections.source = None;
        let outcome = self
            .screen(cx, now, &fetched.head())
            .and_then(|(role, _)| self.import_screened(cx, now, role, fetched.clone()));
        let is_donor = cx.take_donor_if(now, &fetched, |class, target, former| {
            former.checkpoint.position < target.checkpoint.position
                && target.offset_of(former.checkpoint.position).is_some()
                && class.may_take_donor(former.version)
                && class.history.donors().all(|held| held.version < former.version)
        });
        match outcome {
            Ok(()) => Ok(true),
            Err(Dropped::NotNewer) => Ok(is_donor),
            Err(Dropped::Forged(error) | Dropped::Refused(error)) => Err(error),
        }
    }

    fn import_screened(
        &mut self,
        cx: &mut Context<'_>,
        now: Uptime,
        role: Role,
        statement: Statement,
    ) -> Result<(), Dropped> {
        let statement = cx.check_signature(|trust| trust.check(statement))?;
        self.accept(cx, now, role, statement)
            .map_err(|error| if error == NO_RIVAL { Dropped::NotNewer } else { error.into() })
    }
}

impl Context<'_> {
    fn is_rival_in_taken_class(&self, head: &Head<'_>) -> bool {
        let Some(lead) = ReleaseLead::peek(head).filter(|_| head.kind == Kind::Release) else { return false };
        let class = self.catalog.classes.get(&ClassId::of(lead.class));
        class.is_some_and(|class| class.takes && class.may_be_rival(head, lead))
    }

    /// Why a release is passed over, if it is dated after what the device holds. Whoever carried it here expects it to
    /// take effect, and must be told that it will not.
    fn why_lost(&self, statement: &Statement) -> Option<StatementError> {
        let release = self.catalog.trust.verify_release(statement).ok()?;
        let class = self.catalog.classes.get(&release.class.id());
        let top = class.and_then(|class| {
            class.releases().chain(&class.bounds).map(Release::general_body).max_by_key(|held| held.version)
        });
        let is_upheld = self.catalog.trust.upholds(&release);
        let is_later = |top: &ReleaseBody| {
            top.sha256 != release.sha256
                && !top.place().includes(&release.place())
                && !top.lineage.postdated.contains(&release.place().id())
                && (top.issued < release.issued || top.version == release.version)
        };
        // A device that has nothing of a class is as its retirement would leave it.
        let is_needless = release.retires && release.rollout.is_none() && class.is_none_or(|it| it.active.is_none());
        top.map_or(!is_upheld && !is_needless, is_later).then_some(StatementError::Invalid(match top {
            _ if !is_upheld => "a later root has replaced the key that signed the release",
            Some(top) if top.version == release.version => "the device has another bundle with the release's version",
            _ => "the release is dated after the device's own, but has a lower version; if it is the last in `issuer log`, \
                  publish it again",
        }))
    }

    /// Takes a parcel's or a mirror's release as the donor, if it `serves` one that the device would activate.
    fn take_donor_if(
        &mut self,
        now: Uptime,
        statement: &Statement,
        serves: impl Fn(&Class, &Release, &ReleaseBody) -> bool,
    ) -> bool {
        let Ok(body) = ReleaseBody::unverified(statement) else { return false };
        let is_served = |class: &Class| class.targets().any(|target| serves(class, target, &body));
        if self.catalog.classes.get(&body.class.id()).is_some_and(is_served)
            && let Ok(release) = self.catalog.trust.verify_release(statement)
            && self.catalog.trust.upholds(&release)
        {
            self.take_donor(now, release);
            return true;
        }
        false
    }

    /// Lets an in-between release that comes with payloads in without its turn. The plan then keeps the best.
    fn make_way_for_carried(&mut self, statement: &Statement, offered: &[Candidate]) {
        let Ok(body) = ReleaseBody::unverified(statement) else { return };
        let Some(class) = self.catalog.classes.get_mut(&body.class.id()) else { return };
        if class.is_in_between(body.version, body.urgent)
            && !class.in_between.has_free_place(body.version)
            && class.fallback().is_some_and(|held| held.version != body.version)
            && body.delivery.payloads().any(|spec| offered.iter().any(|offer| spec.matches(&offer.sha256)))
        {
            class.in_between.extract(|_| true).into_iter().for_each(|release| class.history.remember(release));
        }
    }

    fn seeks_shortcut(&self, head: &Head<'_>) -> bool {
        let Some(lead) = ReleaseLead::peek(head).filter(|_| head.kind == Kind::Release) else { return false };
        class_of(self.catalog, lead).is_some_and(|class| seeks_shortcut(self.catalog, class, head, lead))
    }
}
