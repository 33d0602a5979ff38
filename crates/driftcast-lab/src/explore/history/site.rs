//! One machine that acts as the issuer.

use std::sync::Arc;

use anyhow::Result;
use driftcast_core::statement::TrustFile;
use driftcast_core::{Bytes, ClassName, MIN_MTU, Timestamp};
use driftcast_issuer::{
    Content, Decision, Doubt, Entropy, Feed, Heard, Issuer, IssuerError, Joining, Paths, Setup, Ticket, keys,
    relay_config,
};
use driftcast_store::{Disk, Store};

use super::machine::{Backup, Machine};
use super::oracle::{Known, Oracle, require};
use super::{Level, Parts};

/// What a site's records hold.
#[derive(Clone, Debug, Default)]
pub(super) struct Records {
    known: Known,
    /// Files showed that it may have forgotten something, and it has met nobody since.
    must_hear: bool,
    /// The publications that the operator told it to outrank without having heard of them.
    overrules: Known,
}

pub(super) struct Site {
    pub machine: Machine<Records>,
    feed: Arc<Feed>,
    /// Slow publications, oldest first, and whether one of the class that began later has committed.
    tickets: Vec<(Ticket, ClassName, bool)>,
}

fn paths() -> Paths {
    Paths::beside("/issuer")
}

fn new_machine() -> Machine<Records> {
    Machine::new([paths().dir, paths().floor])
}

/// A refusal that tells the operator what to do is a right answer.
pub(super) fn unless_refused<T>(outcome: Result<T, IssuerError>) -> Result<Option<T>> {
    match outcome {
        Err(
            IssuerError::NoClass(_) | IssuerError::Unheard | IssuerError::NoKey { .. } | IssuerError::Superseded { .. },
        ) => Ok(None),
        outcome => Ok(Some(outcome?)),
    }
}

impl Site {
    pub fn found(true_ms: i64, entropy: Entropy<'_>) -> Result<Self> {
        let (machine, setup) = (new_machine(), Setup { stamp_bits: 0, ..Setup::default() });
        machine.disk.set_identity(0);
        Issuer::init(Arc::new(machine.disk.clone()), &paths(), &setup, Timestamp::from_unix_ms(true_ms), entropy)?;
        Self::start(machine, true_ms)
    }

    fn start(mut machine: Machine<Records>, true_ms: i64) -> Result<Self> {
        let issuer = Issuer::open(Arc::new(machine.disk.clone()), &paths().dir)?;
        let (relay, trust) = (paths().relay(), issuer.trust()?);
        Store::enrol(&machine.disk, &relay, &trust)?;
        // Opening has joined the directory and the floor, so a floor that was put back no longer lacks anything.
        machine.contents.floor.must_hear &= machine.contents.data.must_hear;
        machine.start(true_ms, &relay, &trust, relay_config())?;
        Ok(Self { machine, feed: Arc::new(Feed::new(issuer)), tickets: Vec::new() })
    }

    pub fn issuer(&self) -> &Issuer {
        self.feed.issuer()
    }

    pub fn restart(mut self, true_ms: i64) -> Result<Self> {
        self.machine.cut_power();
        Self::start(self.machine, true_ms)
    }

    /// Puts back `parts` of a backup, or with none loses them.
    pub fn restore(
        mut self,
        backup: Option<&Backup<Records>>,
        parts: Parts,
        level: Level,
        true_ms: i64,
    ) -> Result<Self> {
        self.machine.restore(backup, parts);
        if parts != Parts::Data && (backup.is_none() || level == Level::Files) {
            self.machine.disk.set_identity(true_ms as u64);
            self.update(|records| *records = Records { must_hear: true, overrules: Known::new(), ..records.clone() });
        }
        Self::start(self.machine, true_ms)
    }

    pub fn copy(&self, level: Level, true_ms: i64) -> Result<Self> {
        let machine = new_machine();
        machine.disk.set_identity(self.machine.disk.identity(&paths().dir)?.unwrap_or_default().parse()?);
        let blank = Self { machine, feed: self.feed.clone(), tickets: Vec::new() };
        blank.restore(Some(&self.machine.back_up()), Parts::Both, level, true_ms)
    }

    pub fn trust_file(&self) -> Result<TrustFile> {
        self.issuer().finish()?;
        Ok(TrustFile::from_json(str::from_utf8(&self.machine.disk.read(&paths().trust())?)?)?)
    }

    pub fn rebuild(mut self, file: &TrustFile, true_ms: i64) -> Result<Self> {
        let (disk, root) = (self.machine.disk.clone(), file.trust.root());
        let mut held = Vec::new();
        for entry in disk.list(&paths().keys())? {
            let key = keys::read(&disk, &paths().keys().join(entry.name))?;
            let mut listed = root.release_keys.iter().map(|listed| &listed.key).chain(&root.root_keys);
            held.extend(
                (listed.any(|listed| *listed == key.public()) || root.heartbeat_key == key.public()).then_some(key),
            );
        }
        self.machine.restore(None, Parts::Both);
        self.update(|records| records.must_hear = true);
        Issuer::join(Arc::new(disk), &paths(), Joining::Alone { mtu: MIN_MTU }, file, &held)?;
        Self::start(self.machine, true_ms)
    }

    fn update(&mut self, change: impl Fn(&mut Records)) {
        change(&mut self.machine.contents.data);
        change(&mut self.machine.contents.floor);
    }

    fn known(&self) -> Known {
        &self.machine.contents.data.known | &self.machine.contents.floor.known
    }

    pub fn must_hear(&self) -> bool {
        self.machine.contents.data.must_hear && self.machine.contents.floor.must_hear
    }

    pub fn has_met_someone(&mut self) {
        self.update(|records| records.must_hear = false);
    }

    pub fn take_over(&mut self, true_ms: i64, oracle: &Oracle) -> Result<()> {
        if self.issuer().status()?.doubt == Doubt::Open {
            self.issuer().override_doubt(self.date(true_ms))?;
            // No version outranks a later root's releases, and the operator has to know that there is none.
            let (epoch, all) = (self.issuer().trust()?.epoch(), oracle.publications.iter().enumerate());
            let earlier: Known =
                all.filter(|(_, it)| it.release.version.epoch() <= epoch).map(|(place, _)| place).collect();
            self.update(|records| (records.must_hear, records.overrules) = (false, earlier.clone()));
        }
        Ok(())
    }

    pub fn lacks_keys(&self, class: &ClassName, true_ms: i64) -> bool {
        let errors = [self.issuer().begin(class).err(), self.issuer().heartbeat(self.date(true_ms)).err()];
        errors.iter().any(|error| matches!(error, Some(IssuerError::NoKey { .. })))
    }

    pub fn date(&self, true_ms: i64) -> Timestamp {
        Timestamp::from_unix_ms(self.machine.now(true_ms).wall_ms)
    }

    pub fn begin(&mut self, class: &ClassName) -> Result<()> {
        self.tickets.extend(unless_refused(self.issuer().begin(class))?.map(|ticket| (ticket, class.clone(), false)));
        Ok(())
    }

    /// Commits the oldest slow publication.
    pub fn finish(&mut self, bundle: Bytes, true_ms: i64, oracle: &mut Oracle) -> Result<()> {
        let Some((ticket, _, is_overtaken)) = self.tickets.drain(..self.tickets.len().min(1)).next() else {
            return Ok(());
        };
        let is_acknowledged = self.decide(ticket, (bundle, false), true_ms, oracle)?;
        require(!is_acknowledged || !is_overtaken, "overtaken", || "a slow publication undid a later one".into())
    }

    /// An empty bundle retires the class. Returns whether the publication was acknowledged.
    pub fn publish(
        &mut self,
        class: &ClassName,
        what: (Bytes, bool),
        true_ms: i64,
        oracle: &mut Oracle,
    ) -> Result<bool> {
        let Some(ticket) = unless_refused(self.issuer().begin(class))? else { return Ok(false) };
        let is_acknowledged = self.decide(ticket, what, true_ms, oracle)?;
        self.tickets.iter_mut().for_each(|(_, slow, is_overtaken)| *is_overtaken |= is_acknowledged && slow == class);
        Ok(is_acknowledged)
    }

    fn decide(
        &mut self,
        ticket: Ticket,
        (bundle, urgent): (Bytes, bool),
        true_ms: i64,
        oracle: &mut Oracle,
    ) -> Result<bool> {
        let content = if bundle.is_empty() { Content::Nothing } else { Content::Bundle(bundle.clone()) };
        let decision = Decision { content, urgent, now: self.date(true_ms) };
        let Some(made) = unless_refused(self.issuer().decide(ticket, &decision, &|_| ()))? else { return Ok(false) };
        require(!self.must_hear(), "unheard", || "an issuer that had forgotten published at once".into())?;
        // An issuer that is told to win signs a century ahead of its clock. It cannot also beat an earlier such release
        // that it has forgotten, if its clock has gone back since.
        let can_beat = |place: &usize| {
            let earlier = &oracle.publications[*place];
            earlier.release.issued < made.release.issued || !earlier.was_told_to_win
        };
        let outranks =
            self.machine.contents.floor.overrules.iter().copied().filter(can_beat).chain(self.known()).collect();
        let place = oracle.publish(made.release, bundle, true_ms, outranks)?;
        oracle.publications[place].was_told_to_win = self.issuer().status()?.doubt == Doubt::Overridden;
        self.update(|records| records.known.extend([place]));
        Ok(true)
    }

    /// Does what the daemon does between the issuer and its node, until neither has news.
    pub fn confer(&mut self, true_ms: i64, oracle: &mut Oracle) -> Result<()> {
        self.machine.work(true_ms);
        loop {
            let node = self.machine.node();
            self.feed.hear(&Heard::of(node))?;
            let heard: Known =
                node.newest_releases().chain(node.rival_releases()).filter_map(|it| oracle.identify(it)).collect();
            self.update(|records| records.known.extend(&heard));
            let Some(parcel) = unless_refused(self.feed.poll(self.machine.now(true_ms)))?.flatten() else {
                return Ok(());
            };
            let trust = self.machine.node().trust();
            for heartbeat in parcel.statements.iter().filter_map(|statement| trust.verify_heartbeat(statement).ok()) {
                require(heartbeat.newest.is_empty() || !self.must_hear(), "unheard", || {
                    "an issuer that had forgotten confirms".into()
                })?;
                oracle.confirm(&heartbeat, &self.known(), true_ms)?;
            }
            self.machine.import(true_ms, parcel);
        }
    }
}
