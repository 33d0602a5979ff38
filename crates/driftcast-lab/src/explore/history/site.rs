//! One machine that acts as the issuer.

use std::collections::BTreeSet;
use std::sync::Arc;

use anyhow::Result;
use driftcast_core::statement::{Release, TrustFile};
use driftcast_core::{Bytes, ClassName, MIN_MTU, Timestamp};
use driftcast_issuer::keys::{self, Key};
use driftcast_issuer::{
    Content, Decision, Entropy, Feed, Heard, Issuer, IssuerError, Joining, Paths, Record, Setup, Start, relay_config,
};
use driftcast_store::{Disk, Store};

use super::bucket::{Bucket, Port};
use super::machine::{Backup, Machine};
use super::oracle::{Known, Oracle, require};
use super::{CLASSES, Level, Parts};
use crate::locked;

/// What a site's records hold.
#[derive(Clone, Debug, Default)]
pub(super) struct Records {
    known: Known,
    /// The classes that it has not published since files showed that it may have forgotten something.
    unsure: BTreeSet<String>,
}

pub(super) struct Site {
    pub machine: Machine<Records>,
    pub port: Arc<Port>,
    feed: Arc<Feed>,
    /// Slow publications, oldest first, each with the number of publications that had been made when it began.
    jobs: Vec<(Start, ClassName, usize)>,
}

fn paths() -> Paths {
    Paths::beside("/issuer")
}

fn new_machine() -> Machine<Records> {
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

    fn start(mut machine: Machine<Records>, port: Arc<Port>, true_ms: i64) -> Result<Self> {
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
    pub fn restore(
        mut self,
        backup: Option<&Backup<Records>>,
        parts: Parts,
        level: Level,
        true_ms: i64,
    ) -> Result<Self> {
        // With a bucket, the directory is only a cache.
        if self.is_shared() {
            self.machine.contents.data = Records::default();
        }
        self.machine.restore(backup, parts);
        if parts != Parts::Data && (backup.is_none() || level == Level::Files) {
            self.machine.disk.set_identity(true_ms as u64);
            self.update(|records| records.unsure = CLASSES.map(String::from).into());
        }
        Self::start(self.machine, self.port, true_ms)
    }

    pub fn copy(&self, level: Level, true_ms: i64) -> Result<Self> {
        let (machine, port) = (new_machine(), Port::to(&self.port.bucket));
        machine.disk.set_identity(self.machine.disk.identity(&paths().dir)?.unwrap_or_default().parse()?);
        let blank = Self { machine, port, feed: self.feed.clone(), jobs: Vec::new() };
        blank.restore(Some(&self.machine.back_up()), Parts::Both, level, true_ms)
    }

    /// Moves the state to the bucket, and returns this site with a second one that has joined it.
    pub fn share(mut self, true_ms: i64) -> Result<[Self; 2]> {
        self.port = Port::to(&self.port.bucket);
        self.issuer().move_to(self.port.clone())?;
        *locked(&self.port.bucket.known) = self.known();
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
        self.update(|records| records.unsure = CLASSES.map(String::from).into());
        Issuer::join(Arc::new(self.machine.disk.clone()), &paths(), joining, file, &held)?;
        Self::start(self.machine, self.port, true_ms)
    }

    /// With a bucket, only the floor records anything.
    fn update(&mut self, change: impl Fn(&mut Records)) {
        if !self.is_shared() {
            change(&mut self.machine.contents.data);
        }
        change(&mut self.machine.contents.floor);
    }

    /// Merges what the oracle knows of the site's records with the bucket's, as the site's next request will.
    pub fn known(&mut self) -> Known {
        let (is_shared, contents) = (self.is_shared(), &mut self.machine.contents);
        if !is_shared {
            return &contents.data.known | &contents.floor.known;
        }
        if !self.port.is_out() {
            let mut stored = locked(&self.port.bucket.known);
            stored.extend(&contents.floor.known);
            contents.floor.known.clone_from(&stored);
        }
        contents.floor.known.clone()
    }

    /// A bucket is sure of itself whatever becomes of a machine.
    fn is_unsure(&self, class: &str) -> bool {
        let contents = &self.machine.contents;
        !self.is_shared() && contents.data.unsure.contains(class) && contents.floor.unsure.contains(class)
    }

    pub fn lacks_keys(&self, class: &ClassName, true_ms: i64) -> bool {
        let now = self.date(true_ms);
        let errors = [self.issuer().begin(class).err(), self.issuer().heartbeat(now).err()];
        errors.iter().any(|error| matches!(error, Some(IssuerError::NoKey { .. })))
    }

    pub fn date(&self, true_ms: i64) -> Timestamp {
        Timestamp::from_unix_ms(self.machine.now(true_ms).wall_ms)
    }

    pub fn begin(&mut self, class: &ClassName, oracle: &Oracle) -> Result<()> {
        let start = unless_refused(self.issuer().begin(class))?;
        self.jobs.extend(start.map(|start| (start, class.clone(), oracle.publications.len())));
        Ok(())
    }

    /// Commits the oldest slow publication.
    pub fn finish(&mut self, bundle: Bytes, true_ms: i64, oracle: &mut Oracle) -> Result<()> {
        let Some((start, class, earlier)) = self.jobs.drain(..self.jobs.len().min(1)).next() else { return Ok(()) };
        // A revocation of keys that only makes a decision from before the job again has changed nothing.
        let is_made_again = |later: &Release| {
            let key = |it: &Release| (it.class.clone(), it.sha256, it.issued);
            oracle.revocations.contains(&later.version.epoch())
                && oracle.publications[..earlier].iter().any(|it| key(&it.release) == key(later))
        };
        let is_rival = |later: &Release| later.class == class && !is_made_again(later);
        let is_overtaken = self.known().range(earlier..).any(|it| is_rival(&oracle.publications[*it].release));
        let is_acknowledged = self.decide(start, (bundle, false), true_ms, oracle)?;
        require(!is_acknowledged || !is_overtaken, "overtaken", || "a slow publication undid a later one".into())
    }

    /// An empty bundle retires the class.
    pub fn publish(&mut self, class: &ClassName, what: (Bytes, bool), true_ms: i64, oracle: &mut Oracle) -> Result<()> {
        let start = unless_refused(self.issuer().begin(class))?;
        start.map_or(Ok(()), |start| self.decide(start, what, true_ms, oracle).map(drop))
    }

    /// Returns whether the publication was acknowledged.
    fn decide(
        &mut self,
        start: Start,
        (bundle, urgent): (Bytes, bool),
        true_ms: i64,
        oracle: &mut Oracle,
    ) -> Result<bool> {
        let content = if bundle.is_empty() { Content::Nothing } else { Content::Bundle(bundle.clone()) };
        let decision = Decision { content, urgent, now: self.date(true_ms) };
        let outcome = match self.issuer().decide(start, &decision, &|_| ()) {
            Err(IssuerError::Unreviewed { class, version, .. }) if !urgent && oracle.is_urgent(&class, version) => None,
            Err(IssuerError::Restored(_) | IssuerError::MissedEpoch { .. }) if !urgent => None,
            Err(IssuerError::NotOverruled(_)) if !urgent && !oracle.revocations.is_empty() => None,
            Err(IssuerError::Apart) if !urgent && !self.is_shared() && self.port.bucket.is_in_use() => None,
            outcome => unless_refused(outcome)?,
        };
        let Some(made) = outcome else { return Ok(false) };
        let class = made.release.class.clone();
        require(urgent || !self.is_unsure(class.as_str()), "unheard", || {
            format!("an issuer that had forgotten takes a routine publication of {class}")
        })?;
        let place = oracle.publish(made.release, bundle, true_ms, &self.known())?;
        self.update(|records| {
            records.known.insert(place);
            records.unsure.remove(class.as_str());
        });
        Ok(true)
    }

    /// A revocation that overrules makes each decision anew, with its bundle and its date.
    pub fn note_overruling(&mut self, resigned: &[Record], oracle: &mut Oracle) -> Result<()> {
        for release in self.trust_file()?.newest.into_iter().filter(|release| release.repeats.is_none()) {
            let is_resigned = resigned.iter().any(|it| (&it.class, it.version) == (&release.class, release.version));
            let key = |it: &Release| (it.class.clone(), it.sha256, it.issued);
            let first = oracle.publications.iter().find(|it| is_resigned && key(&it.release) == key(&release));
            let Some((bundle, at_ms)) = first.map(|first| (first.bundle.clone(), first.at_ms)) else { continue };
            let place = oracle.publish(release, bundle, at_ms, &self.known())?;
            self.update(|records| records.known.extend([place]));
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
            self.update(|records| records.known.extend(&heard));
            let known = self.known();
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
