//! Accepting statements. The numbered steps are those of "Accepting a statement" in `docs/protocol.md`.

use serde::{Deserialize, Serialize};

use super::catalog::NO_RIVAL;
use super::class::Class;
use super::gate::Mark;
use super::job::Task;
use super::state::State;
use super::turns::STUCK_US;
use super::{Event, LinkId};
use crate::parcel::OpenParcel;
use crate::statement::{Assembly, Head, Heartbeat, Kind, Release, ReleaseLead, Statement, StatementError, meets};
use crate::{ClassId, Now, Uptime, Version};

/// What became of a parcel's statements. Its payloads are checked by jobs.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ImportReport {
    pub accepted: usize,
    /// Statements that were known, replayed or superseded.
    pub not_newer: usize,
    /// Why each of the others was refused.
    pub refused: Vec<String>,
}

/// The one refusal that a later statement can lift.
const NO_ROOM: StatementError = StatementError::Invalid("the device already knows 64 classes");

enum Dropped {
    NotNewer,
    Refused(StatementError),
}

impl From<StatementError> for Dropped {
    fn from(error: StatementError) -> Self {
        Self::Refused(error)
    }
}

impl State {
    pub fn hear_head(&mut self, now: Uptime, link: LinkId, head: &Head<'_>) {
        let Some(mark) = self.screen_head(now, head) else { return };
        if self.gate.is_open(now) {
            self.check(now, head, mark);
        } else {
            self.gate.enter_draw(link, head.bytes, mark, &mut self.rng, &mut self.counters.refused);
            self.set_alarm(self.gate.next_turn_at());
        }
    }

    pub fn check_waiting_heads(&mut self, now: Uptime) {
        while let Some(bytes) = self.gate.next_turn(now) {
            if let Ok(head) = Head::parse(&bytes)
                && let Some(mark) = self.screen_head(now, &head)
            {
                self.check(now, &head, mark);
            }
        }
        self.set_alarm(self.gate.next_turn_at());
    }

    pub fn hear_piece(&mut self, now: Uptime, piece: &[u8]) {
        match self.assemblies.offer(piece) {
            Some(Some(whole)) => self.finish_assembly(now, whole),
            Some(None) => {}
            None => self.counters.refused.unanchored_piece += 1,
        }
    }

    fn screen_head(&mut self, now: Uptime, head: &Head<'_>) -> Option<Mark> {
        let mark = self.screen(now, head).ok()?;
        let is_wanted = self.assemblies.would_take(head);
        self.counters.refused.not_newer += u64::from(!is_wanted);
        is_wanted.then_some(mark)
    }

    /// Steps 1 to 3, which cost a few hashes at most.
    fn screen(&mut self, now: Uptime, head: &Head<'_>) -> Result<Mark, Dropped> {
        self.is_news(now, head)?;
        let refused = &mut self.counters.refused;
        let stamp = crate::memo::work(head);
        if !meets(&stamp, self.catalog.trust.root().stamp_bits) {
            refused.bad_stamp += 1;
            return Err(StatementError::BadStamp.into());
        }
        let mark: Mark = std::array::from_fn(|i| stamp[24 + i]);
        if self.gate.is_known_bad(&mark) {
            refused.known_bad += 1;
            return Err(StatementError::BadSignature.into());
        }
        Ok(mark)
    }

    /// Step 1.
    fn is_news(&mut self, now: Uptime, head: &Head<'_>) -> Result<(), Dropped> {
        let (epoch, catalog) = (head.version.epoch(), &self.catalog);
        let expected = catalog.trust.epoch() + u32::from(head.kind == Kind::Root);
        if epoch > expected {
            self.counters.refused.unknown_epoch += 1;
            return Err(StatementError::UnknownEpoch(epoch).into());
        }
        let is_news = match head.kind {
            Kind::Release => {
                let Some(lead) = ReleaseLead::peek(head) else {
                    self.counters.refused.malformed += 1;
                    return Err(StatementError::Malformed.into());
                };
                // Finding a known name costs less than the hash that gives its id.
                let named = catalog.classes.values().find(|class| class.name.as_str() == lead.class);
                let class = named.or_else(|| catalog.classes.get(&ClassId::of(lead.class)));
                let is_upheld = catalog.upholds(head, lead);
                if is_upheld && class.is_none_or(|class| class.newest.is_none()) && !catalog.has_room_for_name() {
                    self.counters.refused.too_many_classes += 1;
                    return Err(StatementError::Invalid("the device already knows 256 live and retired classes").into());
                }
                class.map_or(is_upheld, |class| {
                    (is_upheld && self.would_take(now, class, head.version, lead.urgent)) || class.may_be_rival(head)
                })
            }
            _ => !catalog.has_passed(head),
        };
        self.counters.refused.not_newer += u64::from(!is_news);
        if is_news { Ok(()) } else { Err(Dropped::NotNewer) }
    }

    fn would_take(&self, now: Uptime, class: &Class, version: Version, urgent: Version) -> bool {
        let is_stuck = |(release, since): &(Release, Uptime)| {
            !class.work.busy && self.last_progress(release, *since) + STUCK_US < now
        };
        class.would_take(version, urgent, now, || class.fallback.iter().all(is_stuck))
    }

    fn check(&mut self, now: Uptime, head: &Head<'_>, mark: Mark) {
        self.gate.charge(now, 1);
        match self.check_signature(head) {
            Ok(()) if head.has_more() => self.assemblies.insert(head, &mut self.counters.refused),
            Ok(()) => self.finish_assembly(now, Assembly::new(head)),
            Err(_) => self.gate.remember_bad(mark, &mut self.counters.refused),
        }
    }

    /// Step 4.
    fn check_signature(&mut self, head: &Head<'_>) -> Result<(), StatementError> {
        self.counters.signature_checks += 1;
        self.catalog.trust.check_head(head).inspect_err(|_| self.counters.refused.bad_signature += 1)
    }

    /// The end of step 5. Others may have been accepted while its pieces came in, so it is screened again.
    fn finish_assembly(&mut self, now: Uptime, whole: Assembly) {
        if let Some(statement) = whole.finish()
            && let Ok(mark) = self.screen(now, &statement.head())
            && self.accept(now, statement).is_err()
        {
            self.gate.remember_bad(mark, &mut self.counters.refused);
        }
    }

    /// Steps 6 and 7, for a statement that is news and whose head's signature is right.
    fn accept(&mut self, now: Uptime, statement: Statement) -> Result<(), StatementError> {
        if let Some(outcome) = self.catalog.take_rival(&statement) {
            return outcome;
        }
        match statement.head().kind {
            Kind::Root => self.accept_root(now, statement.clone()),
            Kind::Release => self.accept_release(now, &statement),
            Kind::Unknown => Err(StatementError::Unknown("a kind")),
            Kind::Heartbeat => Heartbeat::open(&statement).map(|heartbeat| {
                self.plan_is_stale |= self.catalog.take_heartbeat(heartbeat);
                self.has_new_heartbeat = true;
                self.set_alarm(Some(now));
            }),
        }
        .inspect_err(|error| self.refused(error))?;
        self.catalog.refresh();
        self.assemblies.retain(|head| !self.catalog.has_passed(head));
        self.counters.statements_accepted += 1;
        let news = &mut self.news.get_or_insert_default().statements;
        if statement.head().kind == Kind::Heartbeat {
            // No offer can ask for these, and the issuer cannot settle a dispute that it never hears of.
            news.extend(self.catalog.kept().map(|release| release.statement().clone()));
        }
        news.push(statement);
        Ok(())
    }

    fn refused(&mut self, error: &StatementError) {
        let refused = &mut self.counters.refused;
        *if *error == NO_ROOM { &mut refused.too_many_classes } else { &mut refused.bad_statement } += 1;
        if error.needs_upgrade() && self.catalog.unreadable.replace(error.clone()).is_none() {
            self.events.push_back(Event::Trouble { message: error.to_string() });
        }
    }

    fn accept_root(&mut self, now: Uptime, statement: Statement) -> Result<(), StatementError> {
        let checks = statement.to_bytes().len() as u64 / 96;
        self.gate.charge(now, checks);
        self.counters.signature_checks += checks;
        self.catalog.trust.extend(statement)?;
        self.catalog.rotated();
        self.gate.forget_bad();
        self.queue(Task::SaveTrust(self.catalog.trust.clone()));
        self.events.push_back(Event::Rotated { epoch: self.catalog.trust.epoch() });
        self.plan_is_stale = true;
        Ok(())
    }

    fn accept_release(&mut self, now: Uptime, statement: &Statement) -> Result<(), StatementError> {
        let release = Release::open(&self.catalog.trust, statement)?;
        let is_live = self.catalog.classes.get(&release.class.id()).is_some_and(|class| class.is_live());
        if !is_live && !release.retires && !self.catalog.has_room() {
            return Err(NO_ROOM);
        }
        if is_live && release.retires {
            // A release that was refused for want of room may fit now.
            self.gate.forget_bad();
        }
        if self.catalog.disputes(&release) {
            return Err(StatementError::Invalid("the issuer's heartbeat gives this version to another bundle"));
        }
        self.make_way_for_newest(&release);
        let class = self.catalog.entry(&release.class, &self.config);
        if class.name != release.class {
            return Err(StatementError::Invalid("another class has the same id"));
        }
        self.counters.refused.fallback_evicted +=
            u64::from(class.fallback.is_some() && release.version < class.newest_version());
        class.take(release.clone(), now);
        if class.dates.early(&self.clock).iter().any(|(issued, _)| *issued == release.issued) {
            // Once its date has passed, nothing else would show that it came early.
            self.save_notes(now);
        }
        if !self.catalog.enrolled {
            self.catalog.vouch(&self.clock);
        }
        self.events.push_back(Event::Learned { release });
        self.plan_is_stale = true;
        Ok(())
    }

    pub fn import(&mut self, now: Now, parcel: OpenParcel) -> ImportReport {
        let mut report = ImportReport::default();
        for statement in parcel.statements {
            match self.import_statement(now.uptime, statement) {
                Ok(()) => report.accepted += 1,
                Err(Dropped::NotNewer) => report.not_newer += 1,
                Err(Dropped::Refused(error)) => report.refused.push(error.to_string()),
            }
        }
        self.wake(now);
        self.offered = parcel.payloads;
        self.replan(now);
        report
    }

    fn import_statement(&mut self, now: Uptime, statement: Statement) -> Result<(), Dropped> {
        let head = statement.head();
        match self.screen(now, &head) {
            Err(Dropped::NotNewer) => {
                return Err(self.why_lost(&statement).map_or(Dropped::NotNewer, Dropped::Refused));
            }
            screened => screened?,
        };
        self.check_signature(&head)?;
        self.accept(now, statement).map_err(|error| if error == NO_RIVAL { Dropped::NotNewer } else { error.into() })
    }

    /// Why a release is not news, if it is dated after what the device holds. Whoever carried it here expects it to
    /// take effect, and must be told that it will not.
    fn why_lost(&self, statement: &Statement) -> Option<StatementError> {
        let release = self.catalog.trust.verify_release(statement).ok()?;
        let class = self.catalog.classes.get(&release.class.id());
        let top = class.and_then(|class| class.releases().chain(&class.bounds).max_by_key(|held| held.version));
        let is_upheld = self.catalog.trust.upholds(&release);
        let is_later = |top: &Release| {
            top.sha256 != release.sha256 && (top.issued < release.issued || top.version == release.version)
        };
        top.map_or(!is_upheld, is_later).then_some(StatementError::Invalid(match top {
            _ if !is_upheld => "a later root has replaced the key that signed the release",
            Some(top) if top.version == release.version => "the device has another bundle with the release's version",
            _ => "the release is dated after the device's own, but has a lower version; publish it again",
        }))
    }
}
