//! Accepting statements. The numbered steps are those of "Accepting a statement" in `docs/protocol.md`.

mod assemblies;
mod import;
mod limiter;
mod objections;
mod role;

use std::ops::ControlFlow::{self, Break, Continue};

use fastrand::Rng;

use self::assemblies::{Assemblies, Placed};
pub use self::import::ImportReport;
use self::limiter::{Flaw, Mark, VerifyLimiter};
use self::objections::Objections;
use self::role::Role;
use super::agenda::Agenda;
use super::catalog::Catalog;
use super::class::{Class, ends_class};
use super::clock::Clock;
use super::files::Files;
use super::job::Task;
use super::payloads::Payloads;
use super::timers::Timer;
use super::{Config, Event, LinkId, witnesses};
use crate::statement::{
    Assembly, Checked, Description, Head, Heartbeat, Kind, Release, ReleaseLead, Statement, StatementError, Trust,
    meets,
};
use crate::{ClassId, Uptime};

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
        let (_, mark) = self.screen(cx, now, head)?;
        let is_wanted = self.assemblies.would_take(head);
        cx.agenda.counters.refused.not_newer += u64::from(!is_wanted);
        is_wanted.then_some(mark).ok_or(Dropped::NotNewer)
    }

    /// Steps 1 to 3, which cost a few hashes at most.
    fn screen(&mut self, cx: &mut Context<'_>, now: Uptime, head: &Head<'_>) -> Result<(Role, Mark), Dropped> {
        let role = cx.role_of(now, head, &self.objections)?;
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
        Ok((role, mark))
    }

    fn check(&mut self, cx: &mut Context<'_>, now: Uptime, head: &Head<'_>, mark: Mark) -> ControlFlow<()> {
        self.limiter.charge(now, 1);
        match cx.check_signature(|trust| trust.check_head(head)) {
            Ok(begun) if head.has_more() => self.assemblies.insert(head, begun, &mut cx.agenda.counters.refused),
            Ok(whole) => self.finish_assembly(cx, now, whole),
            Err(_) => {
                self.limiter.remember_bad(mark, Flaw::Signature, &mut cx.agenda.counters.refused);
                self.objections.show_roots(now, cx.agenda);
                return Break(());
            }
        }
        Continue(())
    }

    /// The end of step 5. Others may have been accepted while its pieces came in, so it is screened again.
    fn finish_assembly(&mut self, cx: &mut Context<'_>, now: Uptime, whole: Assembly<Checked>) {
        if let Some(statement) = whole.finish()
            && let Ok((role, mark)) = self.screen(cx, now, &statement.head())
            && self.accept(cx, now, role, statement).is_err()
        {
            self.limiter.remember_bad(mark, Flaw::Body, &mut cx.agenda.counters.refused);
        }
    }

    /// Steps 6 and 7.
    fn accept(
        &mut self,
        cx: &mut Context<'_>,
        now: Uptime,
        role: Role,
        statement: Checked,
    ) -> Result<(), StatementError> {
        let open = |cx: &Context<'_>| Release::open(&cx.catalog.trust, &statement);
        match role {
            Role::News => return self.accept_news(cx, now, statement),
            Role::Rival => self.accept_rival(cx, now, &open(cx)?)?,
            Role::Orphan => {
                cx.catalog.orphans.keep(open(cx)?);
                cx.agenda.events.push_back(Event::Contradicted);
            }
            Role::Objection => self.objections.pass_on(cx.catalog, open(cx)?, now, cx.agenda),
            Role::Donor => cx.take_donor(now, open(cx)?),
            Role::Shortcut => cx.remember(open(cx)?),
            Role::TwinRoot => self.accept_twin_root(cx, now, &statement)?,
        }
        Ok(())
    }

    fn accept_rival(&mut self, cx: &mut Context<'_>, now: Uptime, release: &Release) -> Result<(), StatementError> {
        cx.catalog.take_rival(release)?;
        if cx.catalog.disputed_rivals().any(|rival| rival == release) {
            self.objections.raise_rival(release.statement(), now, cx.agenda);
        }
        if cx.catalog.classes.get(&release.class.id()).and_then(Class::missing_urgent) == Some(release.urgent) {
            cx.files.note_news();
        }
        // The next plan stores the statement, if it shows a revocation to be missing.
        cx.agenda.plan_is_stale = true;
        cx.agenda.events.push_back(Event::Contradicted);
        Ok(())
    }

    fn accept_twin_root(&mut self, cx: &mut Context<'_>, now: Uptime, root: &Statement) -> Result<(), StatementError> {
        self.limiter.charge(now, 2 * endorsement_checks(root));
        cx.catalog.take_twin_root(root)?;
        cx.files.save_notes_early(now, cx.catalog, cx.clock, cx.agenda);
        cx.catalog.twin_pair().for_each(|root| self.objections.raise(root, now, cx.agenda));
        self.objections.show_roots(now, cx.agenda);
        cx.agenda.events.push_back(Event::Contradicted);
        Ok(())
    }

    fn accept_news(&mut self, cx: &mut Context<'_>, now: Uptime, statement: Checked) -> Result<(), StatementError> {
        match statement.head().kind {
            Kind::Root => self.accept_root(cx, now, statement.clone().into()),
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
        self.assemblies.retain(|head| !role::has_passed(cx.catalog, head));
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
        cx.agenda.news.get_or_insert_default().statements.push(statement.into());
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

    fn accept_release(&mut self, cx: &mut Context<'_>, now: Uptime, statement: &Checked) -> Result<(), StatementError> {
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
}

fn work(head: &Head<'_>) -> [u8; 32] {
    crate::memo::hash_heard(b"stamp", head.bytes, || head.work())
}

/// About how many signature checks a root's endorsements take. Each is a key and a signature, of 96 bytes together.
fn endorsement_checks(root: &Statement) -> u64 {
    root.to_bytes().len() as u64 / 96
}

impl Context<'_> {
    /// Step 4.
    fn check_signature<T>(
        &mut self,
        check: impl FnOnce(&Trust) -> Result<T, StatementError>,
    ) -> Result<T, StatementError> {
        self.agenda.counters.signature_checks += 1;
        check(&self.catalog.trust).inspect_err(|_| self.agenda.counters.refused.bad_signature += 1)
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

    fn take_donor(&mut self, now: Uptime, release: Release) {
        self.catalog.entry(&release.class, self.config).history.donor = Some((release.version, now));
        self.remember(release);
    }

    fn remember(&mut self, release: Release) {
        self.catalog.entry(&release.class, self.config).history.remember(release);
        self.agenda.plan_is_stale = true;
    }
}
