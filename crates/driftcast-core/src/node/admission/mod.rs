//! Accepting statements. The numbered steps are those of "Accepting a statement" in `docs/protocol.md`.

mod assemblies;
mod limiter;
mod objections;

use std::collections::VecDeque;
use std::ops::ControlFlow::{self, Break, Continue};

use fastrand::Rng;
use serde::{Deserialize, Serialize};

use self::assemblies::{Assemblies, Placed};
use self::limiter::{Flaw, Mark, VerifyLimiter};
use self::objections::Objections;
use super::agenda::Agenda;
use super::catalog::{Catalog, NO_RIVAL};
use super::class::{Class, STUCK_US, ends_class};
use super::clock::Clock;
use super::files::Files;
use super::job::Task;
use super::payloads::Payloads;
use super::timers::Timer;
use super::{Config, Event, LinkId, witnesses};
use crate::parcel::{Candidate, OpenParcel};
use crate::statement::{
    Assembly, Description, Head, Heartbeat, Kind, Release, ReleaseBody, ReleaseLead, Statement, StatementError, Trust,
    meets,
};
use crate::{ClassId, Uptime, Version};

/// The statements that are on their way into the catalog.
#[derive(Default)]
pub struct Admission {
    limiter: VerifyLimiter,
    assemblies: Assemblies,
    objections: Objections,
}

/// What admission reads of the node, and what it changes.
pub struct Context<'a> {
    pub config: &'a Config,
    pub clock: &'a mut Clock,
    pub payloads: &'a Payloads,
    pub catalog: &'a mut Catalog,
    pub files: &'a mut Files,
    pub agenda: &'a mut Agenda,
    pub rng: &'a mut Rng,
}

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

enum Dropped {
    NotNewer,
    /// Its stamp or its signature is false.
    Forged(StatementError),
    Refused(StatementError),
}

impl From<StatementError> for Dropped {
    fn from(error: StatementError) -> Self {
        Self::Refused(error)
    }
}

impl Admission {
    /// Takes a head from a link. Returns `Break` if the head is forged, or must wait for its check and so may be
    /// forged. The caller then drops the rest of the frame, so that one frame costs one hash and gets one entry in the
    /// draw. A genuine head that this node refuses returns `Continue`, or it would hide what follows it for ever.
    pub fn hear_head(&mut self, cx: &mut Context<'_>, now: Uptime, link: LinkId, head: &Head<'_>) -> ControlFlow<()> {
        self.objections.source = Some(link);
        let mark = match self.screen_head(cx, now, head) {
            Ok(mark) => mark,
            Err(Dropped::Forged(_)) => return Break(()),
            Err(Dropped::NotNewer | Dropped::Refused(_)) => return Continue(()),
        };
        if self.limiter.is_open(now) {
            return self.check(cx, now, head, mark);
        } else if meets(&work(head), cx.catalog.trust.root().stamp_bits) {
            // One with an earlier root's easier stamp gets only the checks that are to spare.
            self.limiter.enter_draw(link, head.bytes, mark, cx.rng, &mut cx.agenda.counters.refused);
            cx.agenda.timers.set_by(Timer::Verify, self.limiter.next_turn_at());
            return Break(());
        }
        Continue(())
    }

    pub fn check_waiting_heads(&mut self, cx: &mut Context<'_>, now: Uptime) {
        self.objections.send(cx.agenda);
        while let Some((link, bytes)) = self.limiter.next_turn(now) {
            self.objections.source = Some(link);
            if let Ok(head) = Head::parse(&bytes)
                && let Ok(mark) = self.screen_head(cx, now, &head)
            {
                _ = self.check(cx, now, &head, mark);
            }
        }
        cx.agenda.timers.set_by(Timer::Verify, self.limiter.next_turn_at());
    }

    pub fn hear_piece(&mut self, cx: &mut Context<'_>, now: Uptime, link: LinkId, piece: &[u8]) {
        self.objections.source = Some(link);
        match self.assemblies.offer(piece) {
            Placed::Last(whole) => self.finish_assembly(cx, now, whole),
            Placed::Kept => {}
            Placed::Unawaited => cx.agenda.counters.refused.unanchored_piece += 1,
        }
    }

    fn screen_head(&mut self, cx: &mut Context<'_>, now: Uptime, head: &Head<'_>) -> Result<Mark, Dropped> {
        let mark = self.screen(cx, now, head)?;
        let is_wanted = self.assemblies.would_take(head);
        cx.agenda.counters.refused.not_newer += u64::from(!is_wanted);
        is_wanted.then_some(mark).ok_or(Dropped::NotNewer)
    }

    /// Steps 1 to 3, which cost a few hashes at most.
    fn screen(&mut self, cx: &mut Context<'_>, now: Uptime, head: &Head<'_>) -> Result<Mark, Dropped> {
        if !self.is_donor(cx, now, head) && !self.objections.would_pass_on(cx.catalog, head) {
            cx.is_news(now, head)?;
        }
        let (trust, stamp) = (&cx.catalog.trust, work(head));
        if !meets(&stamp, trust.root().stamp_bits) && !trust.stamp_bits_of(head).is_ok_and(|bits| meets(&stamp, bits)) {
            cx.agenda.counters.refused.bad_stamp += 1;
            self.objections.show_roots(now, cx.agenda);
            return Err(Dropped::Forged(StatementError::BadStamp));
        }
        let mark: Mark = std::array::from_fn(|i| stamp[24 + i]);
        if let Some(flaw) = self.limiter.known_flaw(&mark) {
            cx.agenda.counters.refused.known_bad += 1;
            self.objections.show_roots(now, cx.agenda);
            let dropped = if flaw == Flaw::Signature { Dropped::Forged } else { Dropped::Refused };
            return Err(dropped(StatementError::BadSignature));
        }
        Ok(mark)
    }

    /// Whether a link has brought a former release that may serve for its payloads, as nothing has come for a while.
    fn is_donor(&self, cx: &Context<'_>, now: Uptime, head: &Head<'_>) -> bool {
        let takes = |class: &Class, lead: ReleaseLead<'_>| {
            let payloads = class.targets().chain(class.history.donors()).flat_map(|it| it.payloads());
            let since = class.history.donor.map_or(Uptime(0), |(_, since)| since);
            class.name.as_str() == lead.class
                && cx.catalog.upholds(head, lead)
                && now.since(cx.payloads.last_progress(payloads, since)) > STUCK_US
                && !cx.would_take(now, class, head.version, lead.urgent)
        };
        let mut classes = cx.catalog.classes.values().filter(|class| class.may_take_donor(head.version));
        head.kind == Kind::Release
            && self.objections.source.is_some()
            && classes.any(|class| ReleaseLead::peek(head).is_some_and(|lead| takes(class, lead)))
    }

    fn check(&mut self, cx: &mut Context<'_>, now: Uptime, head: &Head<'_>, mark: Mark) -> ControlFlow<()> {
        self.limiter.charge(now, 1);
        match cx.check_signature(head) {
            Ok(()) if head.has_more() => self.assemblies.insert(head, &mut cx.agenda.counters.refused),
            Ok(()) => self.finish_assembly(cx, now, Assembly::new(head)),
            Err(_) => {
                self.limiter.remember_bad(mark, Flaw::Signature, &mut cx.agenda.counters.refused);
                self.objections.show_roots(now, cx.agenda);
                return Break(());
            }
        }
        Continue(())
    }

    /// The end of step 5. Others may have been accepted while its pieces came in, so it is screened again.
    fn finish_assembly(&mut self, cx: &mut Context<'_>, now: Uptime, whole: Assembly) {
        if let Some(statement) = whole.finish()
            && let Ok(mark) = self.screen(cx, now, &statement.head())
            && self.accept(cx, now, statement).is_err()
        {
            self.limiter.remember_bad(mark, Flaw::Body, &mut cx.agenda.counters.refused);
        }
    }

    /// Steps 6 and 7, for a statement that is news and whose head's signature is right.
    fn accept(&mut self, cx: &mut Context<'_>, now: Uptime, statement: Statement) -> Result<(), StatementError> {
        if let Some(outcome) = cx.catalog.take_rival(&statement) {
            let release = outcome?;
            if cx.catalog.disputed_rivals().any(|rival| *rival == release) {
                self.objections.raise_rival(&statement, now, cx.agenda);
            }
            if cx.catalog.classes.get(&release.class.id()).and_then(Class::missing_urgent) == Some(release.urgent) {
                cx.files.note_news();
            }
            // The next plan stores the statement, if it shows a revocation to be missing.
            cx.agenda.plan_is_stale = true;
            cx.agenda.events.push_back(Event::Contradicted);
            return Ok(());
        }
        let head = statement.head();
        if head.kind == Kind::Release && ReleaseLead::peek(&head).is_some_and(|it| cx.catalog.may_be_orphan(&head, it))
        {
            let release = Release::open(&cx.catalog.trust, &statement)?;
            cx.catalog.orphans.keep(release);
            cx.agenda.events.push_back(Event::Contradicted);
            return Ok(());
        }
        if self.objections.would_pass_on(cx.catalog, &head) {
            self.objections.pass_on(cx.catalog, Release::open(&cx.catalog.trust, &statement)?, now, cx.agenda);
            return Ok(());
        }
        if self.is_donor(cx, now, &head) {
            cx.take_donor(now, Release::open(&cx.catalog.trust, &statement)?);
            return Ok(());
        }
        if cx.take_if_shortcut(&head, |trust| Release::open(trust, &statement))? {
            return Ok(());
        }
        if head.kind == Kind::Root && head.version.epoch() <= cx.catalog.trust.epoch() {
            self.limiter.charge(now, 2 * endorsement_checks(&statement));
            cx.catalog.take_twin_root(&statement)?;
            cx.files.save_notes_early(now, cx.catalog, cx.clock, cx.agenda);
            cx.catalog.twin_pair().for_each(|root| self.objections.raise(root, now, cx.agenda));
            self.objections.show_roots(now, cx.agenda);
            cx.agenda.events.push_back(Event::Contradicted);
            return Ok(());
        }
        match statement.head().kind {
            Kind::Root => self.accept_root(cx, now, statement.clone()),
            Kind::Release => self.accept_release(cx, now, &statement),
            // It is no news to any link: only a beam that mints its edition passes it on.
            Kind::Description => {
                cx.catalog.descriptions.take(Description::open(&statement)?);
                cx.agenda.has_new_description = true;
                cx.agenda.timers.set_by(Timer::Fountain, now);
                return Ok(());
            }
            Kind::Unknown => Err(StatementError::Unknown("a kind")),
            Kind::Heartbeat if statement.head().signer != 0 => Heartbeat::open(&statement).map(|heartbeat| {
                if cx.catalog.delegates.take(heartbeat, now, cx.catalog.signed_time(), cx.clock) {
                    cx.files.note_news();
                    cx.agenda.plan_is_stale = true;
                }
                if !cx.catalog.enrolled {
                    cx.catalog.vouch(cx.clock);
                    cx.agenda.plan_is_stale = true;
                }
            }),
            Kind::Heartbeat => Heartbeat::open(&statement).map(|heartbeat| {
                if cx.catalog.heartbeat.as_ref().is_none_or(|last| last.newest != heartbeat.newest) {
                    cx.files.note_news();
                }
                cx.agenda.plan_is_stale |= cx.catalog.take_heartbeat(heartbeat);
                cx.agenda.has_new_heartbeat = true;
                cx.agenda.timers.set_by(Timer::Soon, now);
            }),
        }
        .inspect_err(|error| cx.refused(error))?;
        cx.catalog.refresh();
        self.assemblies.retain(|head| !cx.catalog.has_passed(head));
        cx.agenda.counters.statements_accepted += 1;
        // No advert can ask for these, and the issuer cannot settle a dispute that it never hears of.
        let is_heartbeat = (statement.head().kind, statement.head().signer) == (Kind::Heartbeat, 0);
        let class = ReleaseLead::peek(&statement.head()).map(|lead| ClassId::of(lead.class));
        let displaced = cx.catalog.displaced().filter(|displaced| class == Some(displaced.class.id()));
        for kept in cx.catalog.kept().filter(|kept| is_heartbeat || class == Some(kept.class.id())).chain(displaced) {
            self.objections.raise(kept.statement(), now, cx.agenda);
        }
        cx.catalog.twin_root.iter().for_each(|twin| self.objections.raise(twin, now, cx.agenda));
        if is_heartbeat {
            self.objections.show_left_behind(cx.catalog, now, cx.agenda);
            self.objections.show_displaced(cx.catalog, now, cx.agenda);
        }
        cx.agenda.news.get_or_insert_default().statements.push(statement);
        Ok(())
    }

    fn accept_root(&mut self, cx: &mut Context<'_>, now: Uptime, statement: Statement) -> Result<(), StatementError> {
        let checks = endorsement_checks(&statement);
        self.limiter.charge(now, checks);
        cx.agenda.counters.signature_checks += checks;
        let extended = cx.catalog.trust.extend(statement);
        extended.inspect_err(|_| self.objections.show_roots(now, cx.agenda))?;
        cx.catalog.rotated();
        cx.clock.forget_witnesses();
        witnesses::hear_held(cx.catalog, cx.clock, now);
        if cx.catalog.classes.values().any(|class| class.record_to_save().is_some()) {
            cx.files.save_notes_early(now, cx.catalog, cx.clock, cx.agenda);
        }
        self.objections = Objections::default();
        self.limiter.forget_bad();
        cx.agenda.queue(Task::SaveTrust(cx.catalog.trust.clone()));
        cx.agenda.events.push_back(Event::Rotated { epoch: cx.catalog.trust.epoch() });
        cx.agenda.plan_is_stale = true;
        Ok(())
    }

    fn accept_release(
        &mut self,
        cx: &mut Context<'_>,
        now: Uptime,
        statement: &Statement,
    ) -> Result<(), StatementError> {
        let release = Release::open(&cx.catalog.trust, statement)?;
        let is_live = cx.catalog.classes.get(&release.class.id()).is_some_and(|class| class.is_live());
        if !is_live && !ends_class(&release) && !cx.catalog.has_room() {
            return Err(StatementError::TooManyClasses);
        }
        if is_live && ends_class(&release) {
            // A release that was refused for want of room may fit now.
            self.limiter.forget_bad();
        }
        if cx.catalog.disputes(&release) {
            return Err(StatementError::Invalid("the issuer's heartbeat gives this version to another bundle"));
        }
        let class = cx.catalog.entry(&release.class, cx.config);
        if class.name != release.class {
            return Err(StatementError::Invalid("another class has the same id"));
        }
        cx.agenda.counters.refused.fallback_evicted +=
            u64::from(!class.in_between.has_free_place(release.version) && release.version < class.newest_version());
        let is_pressing = class.lacks_urgent(release.urgent);
        cx.catalog.take_release(release.clone(), cx.config, now);
        witnesses::hear_release(&release, &cx.catalog.trust, cx.clock, now);
        // If its date turns out to be wrong, nothing else would show how long the device has had it.
        match is_pressing {
            true => cx.files.put_off_notes(now, cx.agenda),
            false => cx.files.save_notes_early(now, cx.catalog, cx.clock, cx.agenda),
        }
        if !cx.catalog.enrolled {
            cx.catalog.vouch(cx.clock);
        }
        cx.agenda.events.push_back(Event::Learned { release });
        cx.agenda.plan_is_stale = true;
        Ok(())
    }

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
            match screened.and_then(|_| self.import_screened(cx, now, statement.clone())) {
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
            if cx.take_if_shortcut(&statement.head(), |trust| trust.verify_release(statement)) == Ok(true) {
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
        let outcome =
            self.screen(cx, now, &fetched.head()).and_then(|_| self.import_screened(cx, now, fetched.clone()));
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

    fn import_screened(&mut self, cx: &mut Context<'_>, now: Uptime, statement: Statement) -> Result<(), Dropped> {
        cx.check_signature(&statement.head())?;
        self.accept(cx, now, statement)
            .map_err(|error| if error == NO_RIVAL { Dropped::NotNewer } else { error.into() })
    }
}

fn work(head: &Head<'_>) -> [u8; 32] {
    crate::memo::hash_heard(b"stamp", head.bytes, || head.work())
}

/// About how many signature checks a root's endorsements take. Each is a key and a signature, of 96 bytes together.
fn endorsement_checks(root: &Statement) -> u64 {
    root.to_bytes().len() as u64 / 96
}

impl Context<'_> {
    /// Step 1.
    fn is_news(&mut self, now: Uptime, head: &Head<'_>) -> Result<(), Dropped> {
        let (epoch, catalog) = (head.version.epoch(), &self.catalog);
        let expected = catalog.trust.epoch() + u32::from(head.kind == Kind::Root);
        if epoch > expected {
            self.agenda.counters.refused.unknown_epoch += 1;
            return Err(StatementError::UnknownEpoch(epoch).into());
        }
        let is_news = match head.kind {
            Kind::Release => {
                let Some(lead) = ReleaseLead::peek(head) else {
                    self.agenda.counters.refused.malformed += 1;
                    return Err(StatementError::Malformed.into());
                };
                // Finding a known name costs less than the hash that gives its id.
                let named = catalog.classes.values().find(|class| class.name.as_str() == lead.class);
                let class = named.or_else(|| catalog.classes.get(&ClassId::of(lead.class)));
                let is_upheld = catalog.upholds(head, lead);
                if is_upheld && class.is_none_or(|class| class.newest.is_none()) && !catalog.has_room_for_name() {
                    self.agenda.counters.refused.too_many_classes += 1;
                    return Err(StatementError::Invalid("the device already knows 256 live and retired classes").into());
                }
                class.map_or(is_upheld, |class| {
                    (is_upheld && self.would_take(now, class, head.version, lead.urgent))
                        || class.may_be_rival(head, lead)
                        || catalog.may_be_shortcut(class, head, lead)
                }) || catalog.may_be_orphan(head, lead)
            }
            _ => !catalog.has_passed(head),
        };
        self.agenda.counters.refused.not_newer += u64::from(!is_news);
        if is_news { Ok(()) } else { Err(Dropped::NotNewer) }
    }

    fn would_take(&self, now: Uptime, class: &Class, version: Version, urgent: Version) -> bool {
        class.would_take(version, urgent, || {
            let payloads = class.fallback().into_iter().flat_map(|fallback| fallback.payloads());
            !class.work.busy
                && !class.work.is_fallback_in_hand
                && class.in_between.has_turn(version, now, self.payloads.last_progress(payloads, Uptime(0)))
        })
    }

    /// Step 4.
    fn check_signature(&mut self, head: &Head<'_>) -> Result<(), StatementError> {
        self.agenda.counters.signature_checks += 1;
        self.catalog.trust.check_head(head).inspect_err(|_| self.agenda.counters.refused.bad_signature += 1)
    }

    fn refused(&mut self, error: &StatementError) {
        let refused = &mut self.agenda.counters.refused;
        match error {
            StatementError::TooManyClasses => refused.too_many_classes += 1,
            _ => refused.bad_statement += 1,
        }
        if error.needs_upgrade() && self.catalog.unreadable.replace(error.clone()).is_none() {
            self.agenda.report_trouble(error.to_string());
        }
    }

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

    /// Adds a release to its class's history if it may be the shortcut that is sought, and says whether it did.
    fn take_if_shortcut(
        &mut self,
        head: &Head<'_>,
        verify: impl FnOnce(&Trust) -> Result<Release, StatementError>,
    ) -> Result<bool, StatementError> {
        let lead =
            ReleaseLead::peek(head).filter(|lead| head.kind == Kind::Release && self.catalog.upholds(head, *lead));
        let Catalog { classes, trust, .. } = &mut *self.catalog;
        let seeks = |class: &&mut Class| {
            lead.is_some_and(|it| {
                class.name.as_str() == it.class && class.may_take_shortcut(head.version, it.urgent, trust)
            })
        };
        let Some(class) = classes.values_mut().find(seeks) else { return Ok(false) };
        class.history.remember(verify(trust)?);
        self.agenda.plan_is_stale = true;
        Ok(true)
    }

    fn take_donor(&mut self, now: Uptime, release: Release) {
        let history = &mut self.catalog.entry(&release.class, self.config).history;
        history.donor = Some((release.version, now));
        history.remember(release);
        self.agenda.plan_is_stale = true;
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
}
