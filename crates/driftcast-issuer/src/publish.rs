//! Deciding what a class holds: take a ticket, build the payloads, sign, and commit by one swap of the head.

use driftcast_core::statement::{Release, ReleaseBody, Trust, Unstamped};
use driftcast_core::{Bytes, ClassName, MAX_BUNDLE_BYTES, MAX_CLASSES, Timestamp, Version, sha256};

use crate::build::{self, Built, Site};
use crate::keys::Key;
use crate::ledger::{self, Ledger};
use crate::marks::{self, Mark, Source};
use crate::shelf::{Files, Shelf};
use crate::stamp::stamp;
use crate::state::{Doubt, Entry, Signed, State};
use crate::{Issuer, IssuerError, Record, Result, Standing};

/// How many classes devices keep track of in one epoch, counting those that have ended.
const MAX_NAMES: usize = 256;

/// A publication's place in line, as in Lamport's bakery. It orders publications without comparing any clocks.
#[derive(Debug)]
pub struct Ticket {
    class: ClassName,
    number: u64,
    /// The first ticket that had not been given out when it began. Whoever has that or a higher one may have begun later.
    first_rival: u64,
}

/// What a class is to hold.
#[derive(Clone, Debug)]
pub enum Content {
    /// These bytes.
    Bundle(Bytes),
    /// The bundle of one of the class's last [`crate::KEPT_VERSIONS`] versions.
    Earlier(Version),
    /// Nothing: the class ends, and devices free its storage.
    Nothing,
}

/// An operator's decision.
#[derive(Clone, Debug)]
pub struct Decision {
    /// What the class is to hold.
    pub content: Content,
    /// Whether it goes ahead of other traffic.
    pub urgent: bool,
    /// When it was asked for.
    pub now: Timestamp,
}

/// A release that is signed and durable.
#[derive(Clone, Debug)]
pub struct Publication {
    /// The signed statement.
    pub release: Release,
    /// Its line of the log.
    pub record: Record,
    /// What the issuer knew of the version before.
    pub follows: Follows,
}

/// What the issuer knew of the version before a publication.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Follows {
    /// It was this issuer's own or a delegate's, or there was none.
    Own,
    /// The relay heard it, and this issuer has no record of signing it.
    Heard(Version),
    /// The issuer has lost some of its state, or the class was delegated.
    Unknown,
}

/// What a publication is busy with.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Stage {
    /// Finding the difference from an earlier version.
    Comparing,
    /// Compressing the whole bundle.
    Compressing,
    /// Coding the payloads, and checking that they give the bundle.
    Coding,
    /// Signing, and searching for the proof of work.
    Signing,
}

/// All that a release takes from the state. While this stays the same, a signed release is still the right one.
#[derive(PartialEq, Eq)]
struct Plan {
    trust: Trust,
    /// The class's entry, whose files are kept in any case.
    entry: Option<Entry>,
    /// Where the log starts again, if it does. It must not fork, so it goes on only from a release that is the last.
    restart_position: u64,
    continues_log: bool,
    version: Version,
    /// The newest urgent version that the release includes, or `None` if one may have been missed.
    included_urgent: Option<Version>,
    follows: Follows,
}

/// A release that waits for its commit, with its files saved.
struct Draft {
    plan: Plan,
    publication: Publication,
    files: Files,
}

impl Issuer {
    /// Publishes `bundle` as the next version of `class`: [`Self::begin`], and then [`Self::decide`].
    pub fn publish(&self, class: &ClassName, bundle: Bytes, urgent: bool, now: Timestamp) -> Result<Publication> {
        check_size(&bundle)?;
        self.decide(self.begin(class)?, &Decision { content: Content::Bundle(bundle), urgent, now }, &|_| ())
    }

    /// Takes a place in line. Call it as soon as a publication is asked for, before its bundle is read.
    pub fn begin(&self, class: &ClassName) -> Result<Ticket> {
        let mut first_rival = None;
        let take = |state: &mut State| {
            let first_rival = *first_rival.get_or_insert(state.tickets + 1);
            self.admit(&self.verify(state.clone())?, class)?;
            state.tickets += 1;
            Ok(Ticket { class: class.clone(), number: state.tickets, first_rival })
        };
        self.transact(take).map_err(IssuerError::into_cause)
    }

    /// Signs and commits the next version of the ticket's class. Any number of threads, processes and machines may do
    /// so at once. It fails with [`IssuerError::Superseded`] if one of the class that began later commits first.
    /// Of two whose calls of [`Self::begin`] overlap, either may count as the later.
    pub fn decide(&self, ticket: Ticket, decision: &Decision, progress: &dyn Fn(Stage)) -> Result<Publication> {
        let (class, mut draft) = (&ticket.class, None::<Draft>);
        let publication = self.transact(|state| {
            if let Some(draft) = draft.as_ref().filter(|draft| state.log.recent().contains(&draft.publication.record)) {
                return Ok(draft.publication.clone());
            }
            if let Some(later) = state.entries.get(class).filter(|entry| entry.ticket >= ticket.first_rival) {
                return Err(IssuerError::Superseded { class: class.clone(), by: later.mark.decision });
            }
            let ledger = self.verify(state.clone())?;
            let (key, plan) = (self.admit(&ledger, class)?, plan(&ledger, class, decision.now)?);
            let Draft { publication, files, .. } = match draft.take().filter(|draft| draft.plan == plan) {
                Some(same) => draft.insert(same),
                None => draft.insert(self.draft(&ticket, plan, decision, &key, progress)?),
            };
            let (release, era) = (&publication.release, Some(state.memory.era));
            let (signed, mark) = (Signed(release.statement().clone()), Mark::from(&**release));
            state.enter(
                class.clone(),
                Entry { release: signed, mark, ticket: ticket.number, era, files: files.clone() },
            );
            state.log.add(publication.record.clone());
            Ok(publication.clone())
        })?;
        // The release stands whether or not this works, and the next one tries again.
        let _ = self.tidy(class);
        Ok(publication)
    }

    /// The record that [`Self::decide`] would make now. Nothing is signed, and no version is used.
    pub fn rehearse(&self, class: &ClassName, decision: &Decision, progress: &dyn Fn(Stage)) -> Result<Record> {
        let ledger = self.read()?;
        let (key, plan) = (self.admit(&ledger, class)?, plan(&ledger, class, decision.now)?);
        let shelf = Shelf::open(self, &plan.trust, class, plan.entry.as_ref())?;
        let (body, _, built) = self.build(class, &plan, &shelf, decision, progress)?;
        Ok(Record { memory: Some(built.memory), ..Record::new(&body, built.patch_bytes, key.public(), self) })
    }

    /// The bundle of one of the class's recent versions, or with `None` of its newest.
    pub fn bundle(&self, class: &ClassName, version: Option<Version>) -> Result<Bytes> {
        let ledger = self.read()?;
        let entry = ledger.state.entries.get(class).ok_or_else(|| IssuerError::NoClass(class.clone()))?;
        let shelf = Shelf::open(self, &ledger.trust, class, Some(entry))?;
        self.earlier_bundle(class, &shelf, version.unwrap_or(entry.mark.version))
    }

    fn earlier_bundle(&self, class: &ClassName, shelf: &Shelf<'_>, version: Version) -> Result<Bytes> {
        let kept = || shelf.releases.iter().filter(|release| !release.retires);
        // Only the last repeat of a decision is kept, and the log has the others.
        let is_repeat = |record: &&Record| record.class == *class && record.version == version;
        let release = match kept().find(|release| [release.version, release.decision()].contains(&version)) {
            Some(release) => Some(release),
            None => self.history()?.iter().find(is_repeat).filter(|record| record.resigned).and_then(|record| {
                kept().find(|kept| kept.sha256 == record.sha256 && (kept.decision()..kept.version).contains(&version))
            }),
        };
        let bundle = release.and_then(|release| build::bundle_of(release, shelf));
        shelf.check()?;
        bundle.ok_or_else(|| IssuerError::NoVersion {
            class: class.clone(),
            version,
            kept: kept().map(|release| release.version).filter(|kept| *kept != version).collect(),
        })
    }

    /// Checks that `class` can be published, and finds the key to sign it with.
    fn admit(&self, ledger: &Ledger, class: &ClassName) -> Result<Key> {
        let (key, state) = (self.release_key(ledger.trust.root(), class)?, &ledger.state);
        if state.memory.doubt == Doubt::Open {
            return Err(IssuerError::Unheard);
        }
        // What a revoked key made up does not use up the fleet's classes.
        let in_use = |(known, newest): &(&ClassName, Mark)| {
            newest.version.epoch() == ledger.trust.epoch() || state.entries.contains_key(known)
        };
        let others = || state.classes().filter(in_use).filter(|(known, _)| *known != class);
        if state.newest(class).is_none_or(|newest| newest.retires) {
            if others().filter(|(_, newest)| !newest.retires).count() >= MAX_CLASSES || others().count() >= MAX_NAMES {
                return Err(IssuerError::TooManyClasses(class.clone()));
            }
            if let Some((twin, _)) = others().find(|(known, _)| known.id() == class.id()) {
                return Err(IssuerError::ClassCollision(class.clone(), twin.clone()));
            }
        }
        Ok(key)
    }

    fn draft(
        &self,
        ticket: &Ticket,
        plan: Plan,
        decision: &Decision,
        key: &Key,
        progress: &dyn Fn(Stage),
    ) -> Result<Draft> {
        let shelf = Shelf::open(self, &plan.trust, &ticket.class, plan.entry.as_ref())?;
        let (body, bundle, built) = self.build(&ticket.class, &plan, &shelf, decision, progress)?;
        progress(Stage::Signing);
        let release = self.sign(&body, &plan.trust, key)?;
        let files = shelf.add(&body, &bundle, &built.added, ticket.number)?;
        let record = Record { memory: Some(built.memory), ..Record::new(&body, built.patch_bytes, key.public(), self) };
        Ok(Draft { publication: Publication { release, record, follows: plan.follows }, plan, files })
    }

    fn build(
        &self,
        class: &ClassName,
        plan: &Plan,
        shelf: &Shelf<'_>,
        decision: &Decision,
        progress: &dyn Fn(Stage),
    ) -> Result<(ReleaseBody, Bytes, Built)> {
        let (bundle, retires) = match &decision.content {
            Content::Bundle(bundle) => (check_size(bundle).map(|()| bundle.clone())?, false),
            Content::Earlier(_) if plan.entry.is_none() => return Err(IssuerError::NoClass(class.clone())),
            Content::Earlier(version) => (self.earlier_bundle(class, shelf, *version)?, false),
            Content::Nothing if plan.included_urgent.is_some() && plan.entry.is_none() => {
                return Err(IssuerError::NoClass(class.clone()));
            }
            Content::Nothing => (Bytes::new(), true),
        };
        let recent = if plan.continues_log && !retires { &shelf.releases[..] } else { &[] };
        let site = Site { recent, restart_position: plan.restart_position, shelf, mtu: self.mtu, now: decision.now };
        let built = build::build(&site, &bundle, progress);
        shelf.check()?;
        let built = built.ok_or_else(|| IssuerError::DoesNotRebuild(class.clone()))?;
        let body = ReleaseBody {
            class: class.clone(),
            version: plan.version,
            urgent: plan.included_urgent.filter(|_| !decision.urgent).unwrap_or(plan.version),
            issued: decision.now,
            len: bundle.len() as u64,
            sha256: sha256(&bundle),
            repeats: None,
            lineage: Default::default(),
            retires,
            delivery: built.delivery.clone(),
        };
        Ok((body, bundle, built))
    }

    pub(crate) fn sign(&self, body: &ReleaseBody, trust: &Trust, key: &Key) -> Result<Release> {
        let statement = stamp(Unstamped::release(body, trust, key, self.mtu)?, trust.root().stamp_bits)?;
        Ok(trust.verify_release(&statement)?)
    }
}

fn check_size(bundle: &Bytes) -> Result<()> {
    let len = bundle.len() as u64;
    if len > MAX_BUNDLE_BYTES { Err(IssuerError::TooLarge(len)) } else { Ok(()) }
}

fn plan(ledger: &Ledger, class: &ClassName, now: Timestamp) -> Result<Plan> {
    let (state, entry, heard) = (&ledger.state, ledger.state.entries.get(class), ledger.state.heard.get(class));
    let known: Vec<_> = entry.map(|entry| entry.mark).into_iter().chain(heard.map(|heard| heard.mark)).collect();
    // A delegate goes on signing by its clock, and could never again outrank a leap.
    let leaps = state.memory.doubt == Doubt::Overridden
        && !state.remembers(class)
        && !ledger::is_delegated(ledger.trust.root(), class);
    let version = marks::next_version(&known, ledger.trust.epoch(), now, leaps)
        .ok_or_else(|| IssuerError::VersionsUsedUp(class.clone()))?;
    let (standing, is_certain) = (ledger.standing(class), state.is_certain(class));
    let is_last = matches!(standing, Standing::Current | Standing::Ended);
    Ok(Plan {
        trust: ledger.trust.clone(),
        entry: entry.cloned(),
        restart_position: marks::restart_position(&known, (!is_certain).then_some(version)),
        continues_log: is_certain && entry.is_some_and(|entry| !entry.mark.retires),
        version,
        included_urgent: is_last.then(|| entry.map_or(Version::NONE, |entry| entry.mark.urgent)),
        follows: match heard {
            Some(heard) if heard.source == Source::Stranger => Follows::Heard(heard.mark.version),
            None if !is_certain => Follows::Unknown,
            _ => Follows::Own,
        },
    })
}
