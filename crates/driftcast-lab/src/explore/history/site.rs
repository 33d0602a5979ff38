//! One machine that acts as the issuer.

use std::collections::BTreeSet;
use std::sync::Arc;

use anyhow::Result;
use driftcast_core::statement::{Audience, Release, TrustFile};
use driftcast_core::{Bytes, ClassName, MIN_MTU, Timestamp, Version, sha256};
use driftcast_issuer::keys::{self, Key};
use driftcast_issuer::{
    Consent, Content, Decision, Entropy, Feed, Heard, Issuer, IssuerError, Joining, Paths, Record, Setup, Start,
    relay_config,
};
use driftcast_store::{Disk, Store};

use super::bucket::{Bucket, Port};
use super::machine::{Backup, Machine};
use super::oracle::{Known, Oracle, Publication, require};
use super::records::Records;
use super::{CLASSES, DELEGATED_CLASS, Level, Parts};
use crate::locked;

/// What a site's directory or floor holds.
#[derive(Clone, Debug, Default)]
pub(super) struct Kept {
    records: Records,
    /// The classes that it has not published since files showed that it may have forgotten something.
    unsure: BTreeSet<String>,
}

pub(super) struct Site {
    pub machine: Machine<Kept>,
    pub port: Arc<Port>,
    feed: Arc<Feed>,
    /// Slow publications, oldest first, each with the publications that the site knew when it began.
    jobs: Vec<(Start, ClassName, Known)>,
}

fn paths() -> Paths {
    Paths::beside("/issuer")
}

fn new_machine() -> Machine<Kept> {
    Machine::new([paths().dir, paths().floor])
}

/// A refusal that tells the operator what to do is a right answer.
pub(super) fn unless_refused<T>(outcome: Result<T, IssuerError>) -> Result<Option<T>> {
    use IssuerError::*;
    match outcome {
        Err(NoClass(_) | Unheard(_) | EpochTaken { .. } | NoKey { .. } | Superseded { .. } | Unavailable { .. }) => {
            Ok(None)
        }
        outcome => Ok(Some(outcome?)),
    }
}

impl Site {
    pub fn found(bucket: &Arc<Bucket>, true_ms: i64, entropy: Entropy<'_>) -> Result<Self> {
        let (machine, setup) = (new_machine(), Setup { stamp_bits: 0, ..Setup::default() });
        machine.disk.set_identity(0);
        Issuer::init(Arc::new(machine.disk.clone()), &paths(), &setup, Timestamp::from_unix_ms(true_ms), entropy)?;
        Self::start(machine, Port::to(bucket), true_ms)
    }

    fn start(mut machine: Machine<Kept>, port: Arc<Port>, true_ms: i64) -> Result<Self> {
        let issuer = Issuer::open_with(Arc::new(machine.disk.clone()), &paths().dir, |_| Ok(port.clone()))?;
        let (relay, trust) = (paths().relay(), issuer.without_store().trust()?);
        Store::enrol(&machine.disk, &relay, &trust)?;
        // Opening has joined the directory and the floor, so neither lacks anything that the other has.
        let contents = &mut machine.contents;
        contents.floor.unsure = &contents.floor.unsure & &contents.data.unsure;
        contents.data.unsure.clone_from(&contents.floor.unsure);
        machine.start(true_ms, &relay, &trust, relay_config())?;
        Ok(Self { machine, port, feed: Arc::new(Feed::new(issuer)), jobs: Vec::new() })
    }

    /// As the operator would use it: without the store if that is out.
    pub fn issuer(&self) -> Issuer {
        if self.port.is_out() { self.feed.issuer().without_store() } else { self.feed.issuer().clone() }
    }

    pub fn is_shared(&self) -> bool {
        self.feed.issuer().shared_address().is_some()
    }

    pub fn restart(mut self, true_ms: i64) -> Result<Self> {
        self.machine.cut_power();
        Self::start(self.machine, self.port, true_ms)
    }

    /// Puts back `parts` of a backup, or with none loses them.
    pub fn restore(mut self, backup: Option<&Backup<Kept>>, parts: Parts, level: Level, true_ms: i64) -> Result<Self> {
        // With a bucket, the directory is only a cache.
        if self.is_shared() {
            self.machine.contents.data = Kept::default();
        }
        self.machine.restore(backup, parts);
        match backup.filter(|_| level == Level::Blocks) {
            _ if parts == Parts::Data => {}
            Some(backup) => {
                self.machine.disk.set_identity(backup.identity);
                // A floor that goes back alone looks like one that the directory has left, so it may raise a doubt.
                if parts == Parts::Floor && !self.is_shared() {
                    self.update(|kept| kept.records.mishaps.extend([true_ms]));
                }
            }
            None => {
                self.machine.disk.set_identity(true_ms as u64);
                self.note_mishap(true_ms);
            }
        }
        let mut site = Self::start(self.machine, self.port, true_ms)?;
        if site.is_shared() && site.records().mishaps.contains(&true_ms) && site.has_heartbeat_key()? {
            site.update(|kept| kept.records.noticed.extend([true_ms]));
        }
        Ok(site)
    }

    fn has_heartbeat_key(&self) -> Result<bool> {
        let file = self.trust_file()?;
        Ok(self.listed_keys(&file)?.iter().any(|key| key.public() == file.trust.root().heartbeat_key))
    }

    pub fn copy(&self, level: Level, true_ms: i64) -> Result<Self> {
        let (machine, port, backup) = (new_machine(), Port::to(&self.port.bucket), self.machine.back_up()?);
        machine.disk.set_identity(backup.identity);
        let blank = Self { machine, port, feed: self.feed.clone(), jobs: Vec::new() };
        blank.restore(Some(&backup), Parts::Both, level, true_ms)
    }

    /// Moves the state to the bucket, and returns this site with a second one that has joined it.
    pub fn share(mut self, true_ms: i64) -> Result<[Self; 2]> {
        self.port = Port::to(&self.port.bucket);
        self.issuer().move_to(self.port.clone())?;
        *locked(&self.port.bucket.records) = self.records();
        let first = self.restart(true_ms)?;
        let second = first.partner(true_ms)?;
        Ok([first, second])
    }

    /// A new machine that has this one's keys, and has joined its bucket.
    pub fn partner(&self, true_ms: i64) -> Result<Self> {
        let (port, file) = (Port::to(&self.port.bucket), self.trust_file()?);
        Self::join(Joining::Sharing(port.clone()), port, &file, &self.listed_keys(&file)?, true_ms)
    }

    /// A new machine with a key that this one has delegated.
    pub fn delegate(&self, key: Key, true_ms: i64) -> Result<Self> {
        Self::join(Joining::Alone { mtu: MIN_MTU }, Port::to(&self.port.bucket), &self.trust_file()?, &[key], true_ms)
    }

    fn join(joining: Joining, port: Arc<Port>, file: &TrustFile, keys: &[Key], true_ms: i64) -> Result<Self> {
        let machine = new_machine();
        machine.disk.set_identity(true_ms as u64);
        Issuer::join(Arc::new(machine.disk.clone()), &paths(), joining, file, keys)?;
        Self::start(machine, port, true_ms)
    }

    pub fn trust_file(&self) -> Result<TrustFile> {
        self.issuer().finish()?;
        Ok(TrustFile::from_json(str::from_utf8(&self.machine.disk.read(&paths().trust())?)?)?)
    }

    /// The keys that it holds of the file's newest root.
    fn listed_keys(&self, file: &TrustFile) -> Result<Vec<Key>> {
        let (disk, root, mut held) = (&self.machine.disk, file.trust.root(), Vec::new());
        for entry in disk.list(&paths().keys())? {
            let key = keys::read(disk, &paths().keys().join(entry.name))?;
            let mut listed = root.release_keys.iter().map(|listed| &listed.key).chain(&root.root_keys);
            held.extend(
                (listed.any(|listed| *listed == key.public()) || root.heartbeat_key == key.public()).then_some(key),
            );
        }
        Ok(held)
    }

    /// The operator copies the new keys after a rotation.
    pub fn give_keys(&self, other: &Self) -> Result<()> {
        for key in self.listed_keys(&self.trust_file()?)? {
            let path = paths().keys().join(hex::encode(key.public().0));
            if other.machine.disk.peek(&path).is_none() {
                keys::write(&other.machine.disk, &path, &key)?;
            }
        }
        Ok(())
    }

    pub fn rebuild(mut self, file: &TrustFile, true_ms: i64) -> Result<Self> {
        let is_sharing = self.is_shared() && !self.port.is_out();
        let held = self.listed_keys(&if is_sharing { self.trust_file()? } else { file.clone() })?;
        let joining = if is_sharing { Joining::Sharing(self.port.clone()) } else { Joining::Alone { mtu: MIN_MTU } };
        self.machine.restore(None, Parts::Both);
        // A machine that joins a bucket has forgotten nothing of it.
        if !is_sharing {
            self.note_mishap(true_ms);
        }
        Issuer::join(Arc::new(self.machine.disk.clone()), &paths(), joining, file, &held)?;
        Self::start(self.machine, self.port, true_ms)
    }

    pub fn note_rotation(&mut self, epoch: u32) {
        self.update(|kept| kept.records.rotations.extend([epoch]));
    }

    fn note_mishap(&mut self, true_ms: i64) {
        self.update(|kept| {
            kept.unsure = CLASSES.map(String::from).into();
            kept.records.mishaps.insert(true_ms);
        });
    }

    /// With a bucket, only the floor records anything.
    fn update(&mut self, change: impl Fn(&mut Kept)) {
        if !self.is_shared() {
            change(&mut self.machine.contents.data);
        }
        change(&mut self.machine.contents.floor);
    }

    /// Merges what the oracle knows of the site's records with the bucket's, as the site's next request will.
    pub fn records(&mut self) -> Records {
        let (is_shared, contents) = (self.is_shared(), &mut self.machine.contents);
        if !is_shared {
            contents.floor.records.lost.extend(&contents.floor.records.logged - &contents.data.records.logged);
            contents.floor.records.merge(&contents.data.records);
            contents.data.records.clone_from(&contents.floor.records);
        } else if !self.port.is_out() {
            let mut stored = locked(&self.port.bucket.records);
            stored.merge(&contents.floor.records);
            contents.floor.records.clone_from(&stored);
        }
        contents.floor.records.clone()
    }

    fn is_unsure(&self, class: &str) -> bool {
        let contents = &self.machine.contents;
        match self.is_shared() {
            true => class.parse().is_ok_and(|class| contents.floor.records.must_doubt(&class)),
            false => contents.data.unsure.contains(class) && contents.floor.unsure.contains(class),
        }
    }

    pub fn lacks_keys(&self, class: &ClassName, true_ms: i64) -> bool {
        let now = self.date(true_ms);
        let errors = [self.issuer().begin(class).err(), self.issuer().heartbeat(now).err()];
        errors.iter().any(|error| matches!(error, Some(IssuerError::NoKey { .. })))
    }

    pub fn date(&self, true_ms: i64) -> Timestamp {
        Timestamp::from_unix_ms(self.machine.now(true_ms).wall_ms)
    }

    pub fn begin(&mut self, class: &ClassName) -> Result<()> {
        let (start, known) = (unless_refused(self.issuer().begin(class))?, self.records().known);
        self.jobs.extend(start.map(|start| (start, class.clone(), known)));
        Ok(())
    }

    /// Commits the oldest slow publication.
    pub fn finish(&mut self, bundle: Bytes, true_ms: i64, oracle: &mut Oracle) -> Result<()> {
        let Some((start, class, seen)) = self.jobs.drain(..self.jobs.len().min(1)).next() else { return Ok(()) };
        let is_news =
            |place: &usize| oracle.publications[*place].release.class == class && !oracle.is_seen(*place, &seen);
        let is_overtaken = self.records().known.iter().any(is_news);
        let is_acknowledged =
            self.decide(start, (Content::Bundle(bundle), false), Consent::default(), true_ms, oracle)?;
        require(!is_acknowledged || !is_overtaken, "overtaken", || "a slow publication undid a later one".into())
    }

    /// An empty bundle retires the class.
    pub fn publish(
        &mut self,
        class: &ClassName,
        (bundle, urgent): (Bytes, bool),
        true_ms: i64,
        oracle: &mut Oracle,
    ) -> Result<()> {
        let content = if bundle.is_empty() { Content::Nothing } else { Content::Bundle(bundle) };
        self.order(class, (content, urgent), true_ms, oracle).map(drop)
    }

    /// Publishes urgently, and overrules only if a revocation that was signed without the bucket has never reached the log.
    pub fn remedy(&mut self, class: &ClassName, bundle: Bytes, true_ms: i64, oracle: &mut Oracle) -> Result<()> {
        let logged = self.records().logged;
        let is_lost = |Publication { release, .. }: &Publication| {
            (&release.class, release.urgent) == (class, release.version)
                && release.lineage.known_urgent.is_some()
                && !release.version.counter().is_multiple_of(2)
                && !logged.contains(&(class.clone(), release.version))
        };
        let consent = Consent { overrule: oracle.publications.iter().any(is_lost), ..Consent::default() };
        self.order_with(class, (Content::Bundle(bundle), true), consent, true_ms, oracle).map(drop)
    }

    /// Returns whether the order was acknowledged.
    pub fn order(
        &mut self,
        class: &ClassName,
        what: (Content, bool),
        true_ms: i64,
        oracle: &mut Oracle,
    ) -> Result<bool> {
        self.order_with(class, what, Consent::default(), true_ms, oracle)
    }

    fn order_with(
        &mut self,
        class: &ClassName,
        what: (Content, bool),
        consent: Consent,
        true_ms: i64,
        oracle: &mut Oracle,
    ) -> Result<bool> {
        let start = unless_refused(self.issuer().begin(class))?;
        start.map_or(Ok(false), |start| self.decide(start, what, consent, true_ms, oracle))
    }

    /// Whether the site can tell that the fleet may have a revocation which it lacks.
    fn must_fear_unheard(&self, class: &ClassName) -> bool {
        (self.is_shared() && self.port.is_out()) || class.as_str() == DELEGATED_CLASS || self.is_unsure(class.as_str())
    }

    fn may_fear_unheard(&self, class: &ClassName, records: &Records) -> Result<bool> {
        let mut ended_epochs = 1..self.issuer().without_store().trust()?.epoch();
        Ok(self.must_fear_unheard(class)
            || records.may_doubt(class)
            || ended_epochs.any(|epoch| records.has_missed(class, epoch)))
    }

    /// Returns whether the publication was acknowledged.
    fn decide(
        &mut self,
        start: Start,
        (content, urgent): (Content, bool),
        consent: Consent,
        true_ms: i64,
        oracle: &mut Oracle,
    ) -> Result<bool> {
        if let Content::Bundle(bundle) | Content::Staged(bundle, _) = &content {
            oracle.bundles.insert(sha256(bundle), bundle.clone());
        }
        let is_plain = matches!(content, Content::Bundle(_) | Content::Nothing);
        let decision = Decision { content, urgent, now: self.date(true_ms) };
        let records = self.records();
        let is_rollback = matches!(decision.content, Content::Earlier(_));
        let is_unvouched = urgent && !consent.unheard && (is_rollback || matches!(decision.content, Content::General));
        let outcome = match self.issuer().with_consent(consent).decide(start, &decision, &|_| ()) {
            // The operator takes one of the ways that the refusal gives.
            Err(IssuerError::MayUndo { class, allows_routine, .. })
                if is_unvouched && self.may_fear_unheard(&class, &records)? =>
            {
                let unheard = is_rollback || !allows_routine || oracle.publications.len().is_multiple_of(2);
                let consent = Consent { unheard, ..Consent::default() };
                return self.order_with(&class, (decision.content, unheard), consent, true_ms, oracle);
            }
            Err(
                IssuerError::Undoes { .. }
                | IssuerError::NoVersion { .. }
                | IssuerError::NoCopy { .. }
                | IssuerError::Ambiguous { .. },
            ) if is_rollback => None,
            Err(IssuerError::Unreviewed { class, version, .. }) if !urgent && oracle.is_urgent(&class, version) => None,
            Err(IssuerError::Restored(class)) if !urgent && records.may_doubt(&class) => None,
            Err(IssuerError::SetBack(class))
                if !urgent
                    && oracle.publications.iter().map(|it| &it.release).any(|it| {
                        it.class == class && records.is_last_and_lost(&class, it.version) && it.urgent != Version::NONE
                    }) =>
            {
                None
            }
            Err(IssuerError::MissedEpoch { class, epoch }) if !urgent && records.has_missed(&class, epoch) => None,
            Err(IssuerError::NotOverruled(class))
                if !urgent
                    && (self.is_shared() || oracle.is_only_heard(&class, &records))
                    && oracle.revocations.last().is_some_and(|epoch| !records.has_published_since(&class, *epoch)) =>
            {
                None
            }
            Err(IssuerError::Apart) if !urgent && !self.is_shared() && self.port.bucket.is_in_use() => None,
            Err(IssuerError::Rollout(..)) if !is_plain => None,
            outcome => unless_refused(outcome)?,
        };
        let Some(made) = outcome else { return Ok(false) };
        require(!is_unvouched || !self.must_fear_unheard(&made.release.class), "unheard", || {
            format!("an issuer that may lack a revocation of {} goes back urgently, unasked", made.release.class)
        })?;
        // A decision that changes nothing is answered with the release that stands.
        let is_new = made.is_new;
        is_new.then(|| self.note_decision(&decision, made.release, &records, true_ms, oracle)).transpose()?;
        Ok(is_new)
    }

    /// Signs what the daemon would when a schedule's date has come.
    pub fn sign_due(&mut self, true_ms: i64, oracle: &mut Oracle) -> Result<()> {
        if !oracle.has_schedules() {
            return Ok(());
        }
        let decision =
            Decision { content: Content::Promotion(Audience::EVERYONE), urgent: false, now: self.date(true_ms) };
        let (records, due) = (self.records(), unless_refused(self.issuer().sign_due(decision.now))?);
        let published = due.unwrap_or_default().published;
        for made in &published {
            self.note_decision(&decision, made.release.clone(), &records, true_ms, oracle)?;
        }
        if published.is_empty() { Ok(()) } else { self.confer(true_ms, oracle) }
    }

    fn note_decision(
        &mut self,
        decision: &Decision,
        release: Release,
        records: &Records,
        true_ms: i64,
        oracle: &mut Oracle,
    ) -> Result<()> {
        let (class, urgent) = (release.class.clone(), decision.urgent);
        oracle.check_rollout(&decision.content, &release, &records.known, decision.now)?;
        require(urgent || !self.is_unsure(class.as_str()), "unheard", || {
            format!("an issuer that had forgotten takes a routine publication of {class}")
        })?;
        require(urgent == (release.urgent == release.version), "urgent", || {
            format!("{class} {} is not as urgent as was asked", release.version)
        })?;
        if urgent {
            self.update(|kept| {
                kept.records.review(&class, &records.mishaps);
                kept.unsure.remove(class.as_str());
            });
        }
        let bundle = oracle.bundles.get(&release.sha256).cloned().unwrap_or_default();
        self.note_publication(release, bundle, true_ms, oracle).map(drop)
    }

    fn note_publication(&mut self, release: Release, bundle: Bytes, at_ms: i64, oracle: &mut Oracle) -> Result<usize> {
        let line = (release.class.clone(), release.version);
        let place = oracle.publish(release, bundle, at_ms, &self.records().known)?;
        self.update(|kept| {
            kept.records.known.insert(place);
            kept.records.logged.insert(line.clone());
        });
        Ok(place)
    }

    /// A revocation of keys repeats each decision, or makes it anew to overrule others. Either way it keeps the bundle
    /// and the date. Without the operator's word to `overrule`, it must have no sign of a later decision.
    pub fn note_resigned(&mut self, resigned: &[Record], overrule: bool, oracle: &mut Oracle) -> Result<()> {
        let is_resigned =
            |new: &Release| resigned.iter().any(|it| (&it.class, it.version) == (&new.class, new.version));
        for release in self.trust_file()?.newest.into_iter().filter(is_resigned) {
            let (key, known) = (|it: &Release| (it.class.clone(), it.sha256, it.issued), self.records().known);
            let original = match release.repeats {
                Some(_) => oracle.identify(&release),
                None => known.iter().copied().rfind(|it| key(&oracle.publications[*it].release) == key(&release)),
            };
            let is_sound = original.is_some_and(|original| {
                key(&oracle.publications[original].release) == key(&release)
                    && (overrule || !oracle.is_superseded(original, &known))
            });
            require(is_sound && !self.is_unsure(release.class.as_str()), "undone", || {
                format!(
                    "a revocation of keys signs {} {}, which may not be the last decision",
                    release.class, release.version
                )
            })?;
            if let Some(original) = original.filter(|_| release.repeats.is_none()) {
                let (bundle, at_ms) =
                    (oracle.publications[original].bundle.clone(), oracle.publications[original].at_ms);
                let place = self.note_publication(release, bundle, at_ms, oracle)?;
                oracle.publications[place].remakes = Some(original);
            }
        }
        Ok(())
    }

    /// Does what the daemon does between the issuer and its node, until neither has news.
    pub fn confer(&mut self, true_ms: i64, oracle: &mut Oracle) -> Result<()> {
        self.machine.work(true_ms);
        loop {
            let node = self.machine.node();
            unless_refused(self.feed.hear(&Heard::of(node)))?;
            let heard: Known =
                node.newest_releases().chain(node.rival_releases()).filter_map(|it| oracle.identify(it)).collect();
            self.update(|kept| kept.records.known.extend(&heard));
            let known = self.records().known;
            let parcel = unless_refused(self.feed.poll(self.machine.now(true_ms)))?.flatten();
            let Some(parcel) = parcel.or_else(|| self.is_shared().then(|| self.feed.cached_news())?) else {
                return Ok(());
            };
            let trust = self.machine.node().trust();
            for heartbeat in parcel.statements.iter().filter_map(|statement| trust.verify_heartbeat(statement).ok()) {
                for class in CLASSES.iter().filter(|class| self.is_unsure(class)) {
                    require(heartbeat.listing(class.parse::<ClassName>()?.id()).is_none(), "unheard", || {
                        format!("an issuer that had forgotten confirms {class}")
                    })?;
                }
                oracle.confirm(&heartbeat, &known, true_ms)?;
            }
            let sent = parcel.statements.clone();
            self.machine.import(true_ms, parcel);
            let node = self.machine.node();
            for release in sent.iter().filter_map(|statement| node.trust().verify_release(statement).ok()) {
                oracle.check_sent(&release, &known)?;
            }
            oracle.note_signed(node.newest_releases());
        }
    }
}
