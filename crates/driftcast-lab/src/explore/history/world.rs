//! Carries out a history's steps.

use std::slice;
use std::sync::Arc;

use anyhow::Result;
use driftcast_core::parcel::Parcel;
use driftcast_core::statement::{ReleaseKey, RolloutTerms, TrustFile};
use driftcast_core::{Bytes, ClassName};
use driftcast_issuer::{Change, ClassReport, Conflict, Contender, Content, EpochNote, Revocation, Standing, keys};
use driftcast_store::FakeDisk;
use fastrand::Rng;

use super::bucket::Bucket;
use super::device::Device;
use super::oracle::{Known, Oracle, Publication, require};
use super::site::{Site, unless_refused};
use super::{CLASSES, DELEGATE, DELEGATED_CLASS, DEVICES, Level, Reach, SECOND_MS, SITES, Step, THIEF, Who};
use crate::locked;

const START_MS: i64 = 1_800_000_000_000;
/// Each step takes this long, which is more than right clocks differ by.
const STEP_MS: i64 = 2 * SECOND_MS;

pub(super) struct World {
    true_ms: i64,
    sites: [Option<Site>; THIEF + 1],
    devices: Vec<Device>,
    oracle: Oracle,
    first_trust: TrustFile,
    bucket: Arc<Bucket>,
    has_shared: bool,
    /// Holds the note beside the root key.
    offline: FakeDisk,
    /// The last epoch that the note has recorded.
    noted_epoch: u32,
    /// Whether every issuer's clock and memory have been sound, so that a fresh statement names the newest version.
    is_issuer_sound: bool,
    passed_on: Vec<Parcel>,
    bundles: usize,
    rng: Rng,
}

fn class(number: usize) -> Result<ClassName> {
    Ok(CLASSES.get(number).unwrap_or(&DELEGATED_CLASS).parse()?)
}

fn everyone() -> impl Iterator<Item = Who> {
    (0..DEVICES).map(Who::Device).chain((0..=DELEGATE).map(Who::Site))
}

fn meet_all() -> impl Iterator<Item = Step> {
    everyone().chain(everyone()).map(|other| Step::Meet(Who::Site(0), other))
}

fn revoking(overrule: bool) -> Change {
    Change { revocation: Some(Revocation { overrule, trusted: Vec::new() }), ..Change::default() }
}

impl World {
    pub fn new() -> Result<Self> {
        let mut rng = Rng::with_seed(0);
        let bucket = Bucket::new()?;
        let site = Site::found(&bucket, START_MS, &mut || std::array::from_fn(|_| rng.u8(..)))?;
        let first_trust = site.trust_file()?;
        let devices = (0..DEVICES).map(|number| Device::enrol(number, first_trust.trust.clone(), START_MS));
        Ok(Self {
            true_ms: START_MS,
            sites: [Some(site), None, None, None],
            devices: devices.collect::<Result<_>>()?,
            oracle: Oracle::default(),
            first_trust,
            bucket,
            has_shared: false,
            offline: FakeDisk::new(0),
            noted_epoch: 1,
            is_issuer_sound: true,
            passed_on: Vec::new(),
            bundles: 0,
            rng,
        })
    }

    /// Takes a step, lets every machine act on it, and audits the devices.
    pub fn take(&mut self, step: Step) -> Result<()> {
        self.true_ms += STEP_MS;
        match step {
            Step::Pass { ms } => self.true_ms += ms,
            Step::Sleep { device, ms } => {
                self.true_ms += ms;
                self.devices[device].restart(self.true_ms)?;
            }
            Step::Meet(one, other) => {
                (0..2).try_for_each(|_| self.give(one, other).and_then(|()| self.give(other, one)))?
            }
            Step::Tell(from, to) => self.receive(to, Parcel { payloads: Vec::new(), ..self.export(from)? })?,
            Step::Replay { to, parcel } => {
                let parcel = self.passed_on.get(parcel % self.passed_on.len().max(1)).cloned();
                self.receive(to, parcel.unwrap_or_default())?;
            }
            Step::SetClock { of: Who::Device(number), .. }
            | Step::Synchronise(Who::Device(number))
            | Step::PowerCut(Who::Device(number))
            | Step::BackUp(Who::Device(number))
            | Step::Restore(Who::Device(number), ..)
            | Step::SwapCard(Who::Device(number))
            | Step::Join { device: number, .. }
            | Step::FitClock(number)
            | Step::Lose(Who::Device(number), _) => self.befall_device(number, step)?,
            Step::LoseNote => (self.offline, self.noted_epoch) = (FakeDisk::new(0), 1),
            Step::Share if !std::mem::replace(&mut self.has_shared, true) => {
                if let Some(site) = self.sites[0].take() {
                    [self.sites[0], self.sites[1]] = site.share(self.true_ms)?.map(Some);
                }
            }
            Step::Delegate if self.true_ms == START_MS + STEP_MS => self.delegate()?,
            Step::Share | Step::Delegate | Step::SwapCard(Who::Site(_)) => {}
            Step::Steal => {
                if let Some(site) = self.sites[0].as_ref().filter(|site| site.is_shared() && !site.port.is_out()) {
                    self.sites[THIEF] = Some(site.partner(self.true_ms)?);
                    self.is_issuer_sound = false;
                }
            }
            Step::Connect { site, reach } => {
                self.sites[site].iter().for_each(|site| *locked(&site.port.reach) = reach);
                self.is_issuer_sound &= reach != Reach::Out;
            }
            Step::BackUpBucket => self.bucket.back_up(),
            Step::RestoreBucket => {
                self.bucket.restore(self.true_ms);
                self.is_issuer_sound = false;
            }
            Step::Copy(level) => {
                self.sites[1] = self.sites[0].as_ref().map(|site| site.copy(level, self.true_ms)).transpose()?;
                self.is_issuer_sound = false;
            }
            Step::SetClock { of: Who::Site(number), .. }
            | Step::Synchronise(Who::Site(number))
            | Step::PowerCut(Who::Site(number))
            | Step::BackUp(Who::Site(number))
            | Step::Restore(Who::Site(number), ..)
            | Step::Lose(Who::Site(number), _)
            | Step::Rebuild { site: number, .. }
            | Step::Publish { site: number, .. }
            | Step::Retire { site: number, .. }
            | Step::Stage { site: number, .. }
            | Step::Promote { site: number, .. }
            | Step::Halt { site: number, .. }
            | Step::Begin { site: number, .. }
            | Step::Finish { site: number }
            | Step::Revoke { site: number, .. }
            | Step::Rotate { site: number } => {
                let earlier = self.oracle.publications.len();
                self.sites[number] = self.sites[number].take().map(|site| self.befall_site(site, step)).transpose()?;
                self.oracle.forged.extend((earlier..self.oracle.publications.len()).filter(|_| number == THIEF));
            }
        }
        for site in self.sites.iter_mut().flatten() {
            site.confer(self.true_ms, &mut self.oracle)?;
        }
        for site in self.sites[..THIEF].iter_mut().flatten() {
            site.sign_due(self.true_ms, &mut self.oracle)?;
        }
        (0..DEVICES).try_for_each(|number| self.audit(number))
    }

    /// The delegating root stands for the first, so that every branch of the fleet lists the delegate.
    fn delegate(&mut self) -> Result<()> {
        let Some(mut site) = self.sites[0].take() else { return Ok(()) };
        let key = keys::generate(&mut || std::array::from_fn(|_| self.rng.u8(..)));
        let delegate = vec![ReleaseKey::new(key.public(), vec![DELEGATED_CLASS.parse()?])];
        self.rotate(&mut site, Change { delegate, ..Change::default() })?;
        (self.first_trust, self.sites[DELEGATE]) = (site.trust_file()?, Some(site.delegate(key, self.true_ms)?));
        self.sites[0] = Some(site);
        Ok(())
    }

    fn audit(&mut self, number: usize) -> Result<()> {
        let device = &mut self.devices[number];
        // Without its floor, a device has only clocks and the issuer's word to tell the newest version by.
        if device.is_floorless && (device.has_erred || !self.is_issuer_sound) {
            device.forget();
        }
        device.machine.work(self.true_ms);
        device.audit(self.true_ms, self.is_issuer_sound, &self.oracle)
    }

    fn befall_device(&mut self, number: usize, step: Step) -> Result<()> {
        let (device, true_ms) = (&mut self.devices[number], self.true_ms);
        match step {
            Step::SetClock { error_ms, .. } => {
                (device.machine.clock_error_ms, device.machine.is_synchronised) = (error_ms, false);
                device.has_erred = true;
            }
            Step::Synchronise(_) => {
                (device.machine.clock_error_ms, device.machine.is_synchronised) = (0, true);
                device.regain_the_time();
            }
            Step::BackUp(_) => device.machine.backup = Some(device.machine.back_up()?),
            Step::Lose(_, parts) => device.restore(None, parts, Level::Files, true_ms)?,
            Step::SwapCard(_) => device.swap_card(true_ms)?,
            Step::Join { is_in_group, .. } => {
                device.member.join(is_in_group)?;
                device.machine.join_groups(true_ms, &device.member.config);
            }
            Step::FitClock(_) => {
                device.member.note_restart(std::mem::replace(&mut device.machine.has_hardware_clock, true));
                device.restart(true_ms)?;
            }
            Step::Restore(_, parts, level) if device.machine.backup.is_some() => {
                device.restore(device.machine.backup.clone().as_ref(), parts, level, true_ms)?;
            }
            _ => device.restart(true_ms)?,
        }
        Ok(())
    }

    fn befall_site(&mut self, mut site: Site, step: Step) -> Result<Site> {
        let true_ms = self.true_ms;
        self.is_issuer_sound &=
            !matches!(step, Step::SetClock { .. } | Step::Restore(..) | Step::Lose(..) | Step::Rebuild { .. });
        match step {
            Step::SetClock { error_ms, .. } => {
                site.machine.clock_error_ms = error_ms;
                self.oracle.most_lead_ms = error_ms.max(self.oracle.most_lead_ms);
            }
            Step::Synchronise(_) => site.machine.clock_error_ms = 0,
            Step::BackUp(_) => site.machine.backup = Some(site.machine.back_up()?),
            Step::Lose(_, parts) => return site.restore(None, parts, Level::Files, true_ms),
            Step::Restore(_, parts, level) if site.machine.backup.is_some() => {
                let backup = site.machine.backup.clone();
                return site.restore(backup.as_ref(), parts, level, true_ms);
            }
            Step::Rebuild { from_old_trust, .. } => {
                let file = if from_old_trust { self.first_trust.clone() } else { site.trust_file()? };
                return site.rebuild(&file, true_ms);
            }
            Step::Publish { class: number, urgent, again, .. } => {
                let class = class(number)?;
                let mut earlier = self
                    .oracle
                    .publications
                    .iter()
                    .enumerate()
                    .rev()
                    .filter(|(place, it)| it.release.class == class && !self.oracle.forged.contains(place));
                let earlier = earlier.nth(1).filter(|_| again).map(|(_, it)| (it.release.version, it.bundle.clone()));
                let (version, bundle) = earlier.unzip();
                let bundle = bundle.unwrap_or_else(|| self.new_bundle());
                // In a hurry the operator tries a rollback first, and has the file in case that is refused.
                let rollback = version.filter(|_| urgent).map(|version| (Content::Earlier(version), true));
                if !rollback.map_or(Ok(false), |rollback| site.order(&class, rollback, true_ms, &mut self.oracle))? {
                    site.publish(&class, (bundle, urgent), true_ms, &mut self.oracle)?;
                }
            }
            Step::Retire { class: number, .. } => {
                site.publish(&class(number)?, (Bytes::new(), false), true_ms, &mut self.oracle)?;
            }
            Step::Stage { class: number, to, in_ms, .. } => {
                let not_before = in_ms.map(|in_ms| site.date(true_ms + in_ms));
                let content = Content::Staged(self.new_bundle(), RolloutTerms { audience: to.parse()?, not_before });
                site.order(&class(number)?, (content, false), true_ms, &mut self.oracle)?;
            }
            Step::Promote { class: number, to, .. } => {
                site.order(&class(number)?, (Content::Promotion(to.parse()?), false), true_ms, &mut self.oracle)?;
            }
            Step::Halt { class: number, urgent, .. } => {
                site.order(&class(number)?, (Content::General, urgent), true_ms, &mut self.oracle)?;
            }
            Step::Begin { class: number, .. } => site.begin(&class(number)?)?,
            Step::Finish { .. } => site.finish(self.new_bundle(), true_ms, &mut self.oracle)?,
            Step::Rotate { .. } => self.rotate(&mut site, Change::default())?,
            Step::Revoke { overrule, .. } => self.rotate(&mut site, revoking(overrule))?,
            _ => return site.restart(true_ms),
        }
        Ok(site)
    }

    fn new_bundle(&mut self) -> Bytes {
        self.bundles += 1;
        format!("deny truck {}\n", self.bundles).into()
    }

    /// A rotation has no `--without-bucket`.
    fn rotate(&mut self, site: &mut Site, change: Change) -> Result<()> {
        if site.is_shared() && site.port.is_out() {
            return Ok(());
        }
        let (issuer, mut note) = (site.issuer(), EpochNote::beside(&self.offline, "/root.key".as_ref())?);
        let (change, now) = (Change { notes: vec![note.clone()], ..change }, site.date(self.true_ms));
        let proposal = issuer.propose(&change, &[], now, &mut || std::array::from_fn(|_| self.rng.u8(..)));
        let Some(proposal) = unless_refused(proposal)? else { return Ok(()) };
        note.record(&self.offline, &proposal)?;
        let rotation = issuer.accept(&proposal)?;
        for candidate in rotation.candidates.iter().filter(|candidate| candidate.is_signed_again()) {
            let is_forged = self.oracle.is_forged(&candidate.decision.sha256_start);
            require(!is_forged, "laundered", || format!("a revocation signs the thief's {candidate:?}"))?;
        }
        if proposal.revokes() {
            self.oracle.revocations.insert(rotation.trust.epoch());
            let overrule = change.revocation.is_some_and(|it| it.overrule);
            self.oracle.overrulings.extend(overrule.then(|| rotation.trust.epoch()));
            site.note_resigned(&rotation.resigned, overrule, &mut self.oracle)?;
        }
        let epoch = rotation.trust.epoch();
        site.note_rotation(epoch);
        require(epoch > std::mem::replace(&mut self.noted_epoch, epoch), "forked", || {
            format!("a second root was signed for epoch {epoch}, against the root key's note")
        })?;
        let mut partners = self.sites[..SITES].iter().flatten().filter(|other| site.is_shared() && other.is_shared());
        partners.try_for_each(|other| site.give_keys(other))
    }

    fn export(&self, from: Who) -> Result<Parcel> {
        match from {
            Who::Device(number) => self.devices[number].machine.export(),
            Who::Site(number) => self.sites[number].as_ref().map_or(Ok(Parcel::default()), |it| it.machine.export()),
        }
    }

    fn give(&mut self, from: Who, to: Who) -> Result<()> {
        let parcel = self.export(from)?;
        self.passed_on.push(parcel.clone());
        if from == to { Ok(()) } else { self.receive(to, parcel) }
    }

    fn receive(&mut self, to: Who, parcel: Parcel) -> Result<()> {
        match to {
            Who::Device(number) => {
                self.devices[number].machine.import(self.true_ms, parcel);
                self.audit(number)
            }
            Who::Site(number) => {
                self.sites[number].iter_mut().filter(|_| !parcel.statements.is_empty()).try_for_each(|site| {
                    site.machine.import(self.true_ms, parcel.clone());
                    site.confer(self.true_ms, &mut self.oracle)
                })
            }
        }
    }

    /// The bucket works, a copy and the thief are stopped, every clock is set, and the operator does as the issuer says until each class
    /// is published.
    pub fn calm(&mut self) -> Result<()> {
        let was_robbed = self.sites[THIEF].take().is_some();
        (0..SITES).try_for_each(|site| self.take(Step::Connect { site, reach: Reach::Up }))?;
        everyone().try_for_each(|who| self.take(Step::Synchronise(who)))?;
        self.take(Step::Meet(Who::Site(0), Who::Site(1)))?;
        if !self.sites[..SITES].iter().flatten().all(Site::is_shared) {
            self.sites[1] = None;
        }
        // A date that comes during the meetings brings one more release.
        let mut count = usize::MAX;
        while std::mem::replace(&mut count, self.oracle.publications.len()) != count {
            meet_all().try_for_each(|step| self.take(step))?;
        }

        let Some(mut site) = self.sites[0].take() else { return Ok(()) };
        let (mut status, lost) = (site.issuer().status()?, site.issuer().mend()?.classes);
        status.classes.retain(|report| !lost.contains(&report.class));
        let is_split = self.devices.iter().any(|device| device.machine.node().trust().root() != status.trust.root());
        require(!is_split || status.has_twin_roots, "forked", || "the fleet is split, and no alarm says so".into())?;
        let records = site.records();
        for report in &status.classes {
            require(
                report.suspected_theft.is_none_or(|it| self.oracle.is_strange(&report.class, it, &records)),
                "needless",
                || format!("the issuer suspects a theft without cause: {report:?}"),
            )?;
            if !is_split && report.standing == Standing::Current && report.conflict.is_none() {
                self.devices.iter().try_for_each(|device| device.check_agrees(report, self.true_ms, &self.oracle))?;
                self.check_rollout(report)?;
            }
        }
        if was_robbed || status.has_twin_roots || site.lacks_keys(&class(0)?, self.true_ms) {
            // Every device has been heard, so a later root that the note knows of never reached one.
            (self.offline, self.noted_epoch) = (FakeDisk::new(0), 1);
            self.rotate(
                &mut site,
                Change { unheard: true, ..if was_robbed { revoking(true) } else { Change::default() } },
            )?;
        }
        let heard = site.records().known;
        self.sites[0] = Some(site);
        let mut first = self.publish_each_class()?;
        if self.settle_late_news(first, &heard)? {
            first = self.publish_each_class()?;
        }
        for status in self.sites.iter().flatten().map(|site| site.issuer().status()) {
            let status = status?;
            let is_quiet = !status.has_twin_roots && status.classes.iter().all(|report| report.conflict.is_none());
            require(is_quiet, "convergence", || format!("an alarm outlasts its remedy: {:?}", status.classes))?;
        }
        self.check_settled(&self.oracle.publications[first..])?;
        self.check_jobs_pass()
    }

    /// Under a sound issuer, a rollout leaves no device stale, and none is for everyone once its date has come.
    fn check_rollout(&self, report: &ClassReport) -> Result<()> {
        let Some(rollout) = report.rollout.as_ref().filter(|_| self.is_issuer_sound) else { return Ok(()) };
        let is_overdue = rollout.stage.is_everyone() && rollout.not_before_unix_ms < Some(self.true_ms - STEP_MS);
        require(!is_overdue, "late", || format!("the issuer has not signed {rollout:?} for earlier programs"))?;
        self.devices.iter().try_for_each(|device| device.check_fresh(&report.class, self.true_ms))
    }

    /// A parcel carries a release that a root has left behind only once another has displaced it, which is after the
    /// remedies from `first` on. Returns whether one has beaten its remedy, so that the issuer asks for one more.
    fn settle_late_news(&self, first: usize, heard: &Known) -> Result<bool> {
        let Some(issuer) = self.sites[0].as_ref().map(Site::issuer) else { return Ok(false) };
        let ((earlier, remedies), reports) = (self.oracle.publications.split_at(first), issuer.status()?.classes);
        let mut has_news_won = false;
        for remedy @ Publication { release, .. } in remedies {
            let news = |side: &Contender| {
                let mut unheard = (0..first).filter(|it| !heard.contains(it)).map(|it| &earlier[it]);
                unheard.find(|Publication { release: it, .. }| {
                    (&it.class, it.version) == (&release.class, side.version)
                        && it.sha256.starts_with(&side.sha256_start)
                        && it.version.epoch() < release.version.epoch()
                })
            };
            let conflict = reports.iter().find(|it| it.class == release.class).and_then(|it| it.conflict.as_ref());
            let Some(Conflict { winner: Some(winner), losers, .. }) = conflict else {
                self.check_settled(slice::from_ref(remedy))?;
                continue;
            };
            // Only a revocation that a fast clock has dated after the remedy may beat it.
            let is_later = |it: &Publication| it.is_urgent() && it.release.issued > release.issued;
            if news(winner).is_some_and(|won| is_later(won) || won.outranks.iter().any(|it| is_later(&earlier[*it]))) {
                has_news_won = true;
                continue;
            }
            self.check_settled(slice::from_ref(remedy))?;
            require(
                winner.version == release.version && losers.iter().all(|it| news(it).is_some()),
                "convergence",
                || format!("a conflict of {} outlasts its remedy: {conflict:?}", release.class),
            )?;
            let over: Vec<_> = losers.iter().map(|loser| loser.version).collect();
            issuer.settle_over(&release.class, winner.version, &over)?;
        }
        Ok(has_news_won)
    }

    fn check_settled(&self, remedies: &[Publication]) -> Result<()> {
        self.devices.iter().try_for_each(|device| device.check_settled(self.true_ms, remedies))
    }

    /// Every refusal of a routine job must end with the remedy.
    fn check_jobs_pass(&mut self) -> Result<()> {
        let (first, Some(mut site)) = (self.oracle.publications.len(), self.sites[0].take()) else { return Ok(()) };
        for number in 0..CLASSES.len() {
            site.publish(&class(number)?, (self.new_bundle(), false), self.true_ms, &mut self.oracle)?;
        }
        let have_passed = self.oracle.publications.len() == first + CLASSES.len() || site.issuer().status()?.is_apart;
        self.sites[0] = Some(site);
        require(have_passed, "convergence", || "a routine job is still refused after the remedy".into())
    }

    /// Publishes each class urgently, and lets everyone meet. Returns the place of the first of those publications.
    fn publish_each_class(&mut self) -> Result<usize> {
        let first = self.oracle.publications.len();
        let Some(mut site) = self.sites[0].take() else { return Ok(first) };
        for number in 0..CLASSES.len() {
            site.remedy(&class(number)?, self.new_bundle(), self.true_ms, &mut self.oracle)?;
        }
        self.sites[0] = Some(site);
        require(self.oracle.publications.len() == first + CLASSES.len(), "convergence", || {
            "the issuer is stuck".into()
        })?;
        if self.sites[DELEGATE].is_some() {
            self.take(Step::Meet(Who::Site(0), Who::Site(DELEGATE)))?;
            self.take(Step::Publish { site: DELEGATE, class: CLASSES.len(), urgent: true, again: false })?;
            require(self.oracle.publications.len() > first + CLASSES.len(), "convergence", || {
                "the delegate is stuck".into()
            })?;
            // The issuer's node carries no bundle of the delegate's.
            (0..DEVICES).try_for_each(|device| self.take(Step::Meet(Who::Site(DELEGATE), Who::Device(device))))?;
        }
        for _ in 0..2 {
            [Step::Pass { ms: 60 * SECOND_MS }].into_iter().chain(meet_all()).try_for_each(|step| self.take(step))?;
        }
        Ok(first)
    }
}
