//! Deciding what a class holds: note what it holds now, build the payloads, sign, and commit by one swap of the head.

pub mod advice;
mod draft;
pub mod guard;
mod known_urgent;
pub(crate) mod list;
mod openers;
mod overheard;
pub(crate) mod panels;
pub(crate) mod permit;
pub(crate) mod rollout;
mod routine;
pub(crate) mod schedule;
pub(crate) mod small;

use driftcast_format::secret::GenerationId;
use driftcast_format::statement::{Audience, Lineage, PublicKey, Release, RolloutTerms, Trust};
use driftcast_format::{Bytes, ClassName, MAX_BUNDLE_BYTES, MAX_CLASSES, Timestamp, Version, sha256};

use self::draft::{Draft, build, record, resolve, sign_draft};
use self::permit::{Intent, authorise};
use self::rollout::{RolloutRefusal, Step};
use crate::build;
use crate::build::stage::Stage;
use crate::clock::Moment;
use crate::history::{Digest, History, Mark, Sight, Source};
use crate::naming::DecisionName;
use crate::replica::arrivals::{self, Evidence};
use crate::replica::attestation::LineKind;
use crate::replica::attester::Attester;
use crate::replica::awareness::Subject;
use crate::replica::ledger::{self, Ledger};
use crate::replica::line::Record;
use crate::replica::machine::Machine;
use crate::replica::rollout_report::RolloutReport;
use crate::replica::shelf::Shelf;
use crate::replica::state::Entry;
use crate::replica::status::{self, Conflict};
use crate::replica::{authorship, awareness, hearing, signing, upkeep, void};
use crate::{IssuerError, MAX_NAMES, Result, SecretRefusal, secrets};

/// What a class held when a publication was asked for. The publication replaces that, and nothing later.
#[derive(Debug)]
pub struct Start {
    class: ClassName,
    evidence: Evidence,
    /// The latest time that a shared store's clock showed.
    store_time: Option<Timestamp>,
    is_blind: bool,
    may_have_leapt: bool,
    /// A release under a replaced key, which a rebuilt issuer has heard and kept out of the history.
    set_aside: Option<Release>,
    /// Whether a schedule's date asks for the publication, and no operator.
    is_for_date: bool,
}

impl Start {
    /// Whether the issuer was restored since it last published the class. Only an urgent publication is
    /// allowed then.
    pub fn is_blind(&self) -> bool {
        self.is_blind
    }

    /// Whether the restored state dates from the program of format 2. That one may since have signed a century ahead,
    /// and devices would then take nothing more before a rotation.
    pub fn may_have_leapt(&self) -> bool {
        self.may_have_leapt
    }
}

/// What a class is to hold.
#[derive(Clone, Debug)]
pub enum Content {
    /// These bytes.
    Bundle(Bytes),
    /// The bundle of one of the class's last [`crate::KEPT_VERSIONS`] versions.
    Earlier(Version),
    /// An earlier bundle, named by more than its version, since a thief may have used that too.
    Named(DecisionName),
    /// Nothing: the class ends, and devices free its storage.
    Nothing,
    /// As [`Self::Nothing`], and devices give Open Policy Agent this empty bundle, which is signed for it.
    EmptyForOpa(Bytes),
    /// These bytes on these terms, and otherwise what the class holds already. A new class holds nothing.
    Staged(Bytes, RolloutTerms),
    /// The staged bundle, for these devices too. Its date stays.
    Promotion(Audience),
    /// What the devices outside the rollout run, for everyone.
    General,
    /// The next file of a [list](crate::lists).
    List(Box<list::ListPart>),
}

impl Content {
    /// Whether it is a promotion or a halt, which takes its bundle from the release before it.
    fn is_step(&self) -> bool {
        matches!(self, Self::Promotion(_) | Self::General)
    }

    /// What the log calls a decision for it.
    pub fn kind(&self) -> LineKind {
        if matches!(self, Self::Earlier(_) | Self::Named(_) | Self::General) {
            LineKind::Rollback
        } else {
            LineKind::Publication
        }
    }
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
    /// Whether it was signed now. If not, the class's release was already what the decision asked for.
    pub is_new: bool,
    /// The rollout that it replaces, also by widening or promoting it.
    pub ends: Option<RolloutReport>,
    /// Why the stores could not be tidied afterwards. The release stands all the same.
    pub trouble: Option<String>,
}

/// What the issuer knew of the version before a publication.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Follows {
    /// It was this issuer's own or a delegate's, or there was none.
    Own,
    /// The relay heard it, and this issuer has no record of signing it.
    Heard(Version),
    /// As [`Self::Heard`], where another machine of the shared store may have signed it. The two are in conflict.
    Overheard(Version),
    /// There were several, and the publication settles their conflict.
    Conflict(Conflict),
    /// The issuer was restored, and may have forgotten it.
    Unknown,
}

/// All that a release takes from the state. While this stays the same, a signed release is still the right one.
#[derive(PartialEq, Eq)]
struct Basis {
    trust: Trust,
    /// The class's own release, whose files are kept in any case.
    entry: Option<Entry>,
    /// The other sides of a conflict, whose files are kept too.
    rivals: Vec<Entry>,
    /// Where the log starts again, if it does. It must not fork, so it goes on only from the last known release.
    restart_position: u64,
    continues_log: bool,
    leaves_gap: bool,
    may_exist: bool,
    version: Version,
    issued: Timestamp,
    urgent: Version,
    lineage: Lineage,
    follows: Follows,
    opa: guard::opa::Past,
    /// Set if the class is secret. An eviction changes it.
    generation: Option<GenerationId>,
    /// Set if the decision's bundle is to be staged.
    terms: Option<RolloutTerms>,
    /// Whether it is staged beside the bundle that was staged until now.
    promotes: bool,
    ends: Option<RolloutReport>,
}

/// Notes what the class held when the command `began`. However late the replicas are read, their dates show that.
pub(crate) fn begin(machine: &Machine, class: &ClassName, began: Moment) -> Result<Start> {
    let cached = machine.stores.shared().map(|_| machine.cached()).transpose()?;
    let (state, stored) = machine.first_read()?;
    let evidence = Evidence::new(machine, class, began, cached.as_ref().unwrap_or(&state), stored.as_ref());
    let (is_blind, ledger) = (state.restores.may_lack_release(class), machine.verify(state)?);
    let (ledger, _) = admit_now(machine, ledger, class)?;
    let may_have_leapt = is_blind && may_have_leapt(&ledger, class);
    Ok(Start {
        class: class.clone(),
        evidence,
        store_time: machine.store_time(),
        is_blind,
        may_have_leapt,
        set_aside: hearing::set_aside(&ledger, class),
        is_for_date: false,
    })
}

/// Only the program of format 2 signed statements of that format with no lineage.
fn may_have_leapt(ledger: &Ledger, class: &ClassName) -> bool {
    ledger.state.classes.get(class).and_then(|class| class.entries.last()).is_some_and(
        |Entry { mark, release, .. }| {
            mark.lineage.replaces.is_none()
                && release.0.head().format > 1
                && mark.rank.version.epoch() == ledger.trust.epoch()
        },
    )
}

pub(crate) fn decide(
    machine: &Machine,
    start: &Start,
    decision: &Decision,
    progress: &dyn Fn(Stage),
) -> Result<Publication> {
    for _ in 0..secrets::MOST_RACES {
        match decide_with_present_keys(machine, start, decision, progress) {
            Err(IssuerError::Secret(SecretRefusal::KeysOutdated)) => {
                secrets::sign_keys(&Machine { log_note: None, ..machine.clone() }, &<_>::default(), decision.now)?
            }
            outcome => return outcome,
        };
    }
    Err(SecretRefusal::KeysOutdated.into())
}

fn decide_with_present_keys(
    machine: &Machine,
    start: &Start,
    decision: &Decision,
    progress: &dyn Fn(Stage),
) -> Result<Publication> {
    let (class, mut draft) = (&start.class, None::<Draft>);
    // Devices would take a release that is dated ahead of its time to be younger than it is.
    let now = start.store_time.map_or(decision.now, |latest| decision.now.min(latest));
    // A slow clock would give the next version again after the store was restored.
    let past = machine.surely_past(now);
    let part = if let Content::List(part) = &decision.content { Some(part) } else { None };
    let seen = start.evidence.seen(machine, decision.urgent)?;
    let (mut attester, mut is_authored) = (Attester::new(machine, decision.urgent), false);
    let publication = machine.transact_with_spare(decision.urgent, |state| {
        if let Some(Draft { publication, .. }) = &draft
            && state.history(class).marks.contains_key(&Mark::from(&*publication.release))
        {
            return Ok(publication.clone());
        }
        if let Some(release) = start.set_aside.as_ref().filter(|_| decision.urgent) {
            hearing::add(state, &machine.trust_of(state)?, release, Source::Stranger);
        }
        let ledger = machine.verify(state.clone())?;
        let come = surely_come(now, past);
        list::check(machine, &ledger, class, &decision.content)?;
        if let Some(standing) = rollout::standing(machine, &ledger, class, decision, come)? {
            return Ok(standing);
        }
        let intent = if start.is_for_date {
            Intent::Date(come)
        } else {
            refuse_superseded(machine, &ledger, class, decision, &seen)?;
            Intent::Decision(decision)
        };
        rollout::refuse_panel(&ledger, class, &decision.content).map_err(refused(class))?;
        let signer = admit(machine, &ledger, class)?;
        let key = signing::release_key(machine, &ledger.trust, class)?;
        let basis = basis(machine, &ledger, class, signer, decision, now, past)?;
        // A bundle that is taken over from the store may be a thief's, whoever signs it next.
        let takes_over = basis.terms.is_some() || decision.content.is_step();
        is_authored = !takes_over || ledger.own(class).is_none_or(|(_, own)| authorship::is_made_here(machine, own));
        let Draft { publication, files, .. } = match draft.take().filter(|draft| draft.basis == basis) {
            Some(same) => {
                authorise(machine, &ledger, intent, &same.publication.release)?;
                draft.insert(same)
            }
            None => {
                draft.insert(sign_draft(machine, &ledger, class, basis, (&decision.content, intent), &key, progress)?)
            }
        };
        attester.add_release(
            state,
            &ledger.trust,
            decision.content.kind(),
            publication.record.clone(),
            &publication.release,
        );
        attester.sign(state, &ledger.trust, &key, 1)?;
        let entry = Entry::new(&publication.release, files.clone());
        overheard::log(machine, &ledger, state.classes.entry(class.clone()).or_default(), class, entry);
        part.inspect(|part| part.enter(state, &publication.release));
        state.restores.note_publication(class);
        if let Some((old, _)) = ledger.offered(class).filter(|_| decision.content.is_step()) {
            state.restores.carry_set_back(&old.mark, &publication.release);
        }
        Ok(publication.clone())
    });
    if let Err(IssuerError::Superseded { .. }) = publication {
        // Its writer may not have dated the other decision, and this command must work when it is run again.
        let _ = machine.ledger().and_then(|_| arrivals::conclude(machine, std::slice::from_ref(class), || Ok(())));
    }
    let publication = publication?;
    let is_authored = is_authored && publication.is_new;
    Ok(tidied(machine, publication, is_authored))
}

/// Fails if the class has a decision that `decision` must not replace, since its operator had only `seen` others.
fn refuse_superseded(
    machine: &Machine,
    ledger: &Ledger,
    class: &ClassName,
    decision: &Decision,
    seen: &History,
) -> Result<()> {
    // A version says exactly what its operator had seen, and has been checked. So has a list's file.
    let is_list = matches!(decision.content, Content::List(_));
    if is_list || matches!(machine.consent.origin, guard::edits::Origin::Versions(_)) {
        return Ok(());
    }
    let history = if decision.urgent { &void::history_without(ledger, class) } else { ledger.state.history(class) };
    if history.unseen(seen, decision.urgent).is_some() {
        // A decision for the same bundle is not undone. It may be this command's own, from a run that was killed.
        let (digest, mut others) = (digest(machine, ledger, class, &decision.content), history.clone());
        // Nor is one that a revocation of keys has only made again.
        others
            .marks
            .retain(|mark, _| Some(mark.rank.content) != digest && !permit::is_made_again(ledger, history, mark));
        if let Some(unseen) = others.unseen(seen, decision.urgent) {
            return Err(IssuerError::Superseded { class: class.clone(), by: unseen.id().version });
        }
    }
    Ok(())
}

/// The latest time that has come both by this machine's clock and by a shared store's, for which `past` has.
fn surely_come(now: Timestamp, past: Option<Timestamp>) -> Timestamp {
    past.map_or(now, |past| past.min(now))
}

fn refused(class: &ClassName) -> impl Fn(RolloutRefusal) -> IssuerError {
    |refusal| IssuerError::Rollout(class.clone(), refusal)
}

fn tidied(machine: &Machine, publication: Publication, is_authored: bool) -> Publication {
    let class = &publication.release.class;
    let tidy = || {
        if machine.stores.remote.is_some() && is_authored {
            authorship::note(machine, &publication.release)?;
        }
        // A list's next release does not go by dates, so it need not wait until this one is surely in the past.
        let dated = if publication.release.is_list { &[] } else { std::slice::from_ref(class) };
        arrivals::conclude(machine, dated, || upkeep::tidy(machine, class))
    };
    Publication { trouble: tidy().err().map(|error| error.to_string()), ..publication }
}

/// `None` if the content is an earlier bundle that cannot be had, or a promotion, whose bundle depends on who came first.
fn digest(machine: &Machine, ledger: &Ledger, class: &ClassName, content: &Content) -> Option<Digest> {
    if matches!(content, Content::Promotion(_)) {
        return None;
    }
    let shelf = Shelf::open(&machine.stores, &ledger.trust, class, ledger.own(class).map(|(entry, _)| entry)).ok()?;
    let (bundle, retires) = resolve(machine, &shelf, content).ok()?;
    Some((*sha256(&bundle).first_chunk()?, retires))
}

pub(crate) fn rehearse(
    machine: &Machine,
    class: &ClassName,
    decision: &Decision,
    progress: &dyn Fn(Stage),
) -> Result<Record> {
    let (ledger, signer) = admit_now(machine, machine.read()?, class)?;
    list::check(machine, &ledger, class, &decision.content)?;
    if let Some(standing) = rollout::standing(machine, &ledger, class, decision, decision.now)? {
        return Ok(standing.record);
    }
    let basis = basis(machine, &ledger, class, signer, decision, decision.now, None)?;
    guard::edits::refuse_reversal(machine, &ledger, class, &decision.content)?;
    let shelf = Shelf::open(&machine.stores, &basis.trust, class, basis.entry.as_ref())?;
    let (body, _, built) = build(machine, &basis, &shelf, &decision.content, progress)?;
    authorise(machine, &ledger, Intent::Decision(decision), &body)?;
    Ok(record(machine, &body, &built, signer))
}

pub(crate) fn bundle(machine: &Machine, class: &ClassName, version: Option<Version>) -> Result<Bytes> {
    let ledger = machine.read()?;
    let (entry, own) = ledger.own(class).ok_or_else(|| IssuerError::NoClass(class.clone()))?;
    let shelf = Shelf::open(&machine.stores, &ledger.trust, class, Some(entry))?;
    earlier_bundle(
        machine,
        &shelf,
        &version.map_or_else(|| DecisionName::new(None, own.version, &own.sha256), Into::into),
    )
}

/// A decision that lost a conflict is on a shelf of its own, and the operator may prefer it.
fn earlier_bundle(machine: &Machine, shelf: &Shelf<'_>, name: &DecisionName) -> Result<Bytes> {
    let (class, Ledger { state, trust, .. }) = (shelf.class, machine.read()?);
    let entries = state.classes.get(class).into_iter().flat_map(|class| &class.entries);
    let others = entries.filter(|entry| !entry.files.is_empty());
    let others =
        others.map(|entry| Shelf::open(&machine.stores, &trust, class, Some(entry))).collect::<Result<Vec<_>>>()?;
    let kept = || {
        let releases = [shelf].into_iter().chain(&others).flat_map(|it| it.releases.iter().map(move |own| (own, it)));
        releases.filter(|(release, _)| !release.retires)
    };
    let (version, log) = (name.version(), state.log.read(&machine.stores)?);
    let name = name.within(class).pinned(&state, &log)?;
    let named = || kept().filter(|(release, _)| name.allows(class, &release.sha256));
    let first_version = |release: &Release| Mark::from(&**release).id().version;
    // A release that was signed again, or overruled to, has left its place on the shelf, and only the log has it.
    let logged = log.iter().find(|it| it.version == version && !it.retires && name.allows(&it.class, &it.sha256));
    let found = named().find(|(release, _)| {
        [release.version, first_version(release)].contains(&version)
            || logged.is_some_and(|record| record.sha256 == release.sha256)
    });
    let bundle = found.map(|(release, shelf)| (build::bundle_of(release, shelf), shelf));
    bundle.iter().try_for_each(|(_, shelf)| shelf.check())?;
    bundle.and_then(|(bundle, _)| bundle).ok_or_else(|| {
        if machine.stores.is_cut_off && (found.is_some() || (logged.is_some() && !shelf.has_every_list())) {
            return IssuerError::NoCopy { class: class.clone(), version };
        }
        if log.iter().any(|it| it.class == *class && it.rollout.as_ref().is_some_and(|it| it.version == version)) {
            return refused(class)(RolloutRefusal::StagedVersion(version));
        }
        let kept: std::collections::BTreeSet<_> = kept().map(|(release, _)| release.version).collect();
        let kept = kept.into_iter().rev().filter(|kept| *kept != version).collect();
        IssuerError::NoVersion { class: class.clone(), version, kept }
    })
}

/// As [`admit`], by this machine's own replica if a rotation has overtaken `ledger`.
fn admit_now(machine: &Machine, ledger: Ledger, class: &ClassName) -> Result<(Ledger, PublicKey)> {
    match admit(machine, &ledger, class) {
        Err(error) if machine.has_rotated_past(&error) => {
            let ledger = machine.verify(machine.cached()?)?;
            admit(machine, &ledger, class).map(|key| (ledger, key))
        }
        admitted => Ok((ledger, admitted?)),
    }
}

/// Checks that `class` can be published, and finds the key that would sign it: its panel's, or one on this machine.
fn admit(machine: &Machine, ledger: &Ledger, class: &ClassName) -> Result<PublicKey> {
    secrets::refuse_key_class(machine, class)?;
    let key = match ledger.trust.root().panel_of(class) {
        Some((_, key, _)) => key,
        None => signing::release_key(machine, &ledger.trust, class)?.public(),
    };
    // What a revoked key made up does not use up the fleet's classes.
    let in_use = ledger.classes.iter().filter(|(known, verdict)| {
        *known != class && (verdict.newest.0.rank.version.epoch() == ledger.trust.epoch() || verdict.own.is_some())
    });
    let others = || in_use.clone().map(|(known, _)| (known, ledger.is_ended(known)));
    if ledger.is_ended(class) {
        if others().filter(|(_, is_retired)| !is_retired).count() >= MAX_CLASSES {
            return Err(IssuerError::TooManyClasses(class.clone()));
        }
        if others().count() >= MAX_NAMES {
            return Err(IssuerError::TooManyNames(class.clone()));
        }
        if let Some((twin, _)) = others().find(|(known, _)| known.id() == class.id()) {
            return Err(IssuerError::ClassCollision(class.clone(), twin.clone()));
        }
    }
    Ok(key)
}

/// Works out the next release from the state. It is dated `now`, and its version is no lower than that of the time
/// `past`.
fn basis(
    machine: &Machine,
    ledger: &Ledger,
    class: &ClassName,
    key: PublicKey,
    decision: &Decision,
    now: Timestamp,
    past: Option<Timestamp>,
) -> Result<Basis> {
    // A list is made from its log, which has every revocation, and not from a file that may be stale or a thief's.
    let (is_urgent, is_list) = (decision.urgent, matches!(decision.content, Content::List(_)));
    let generation = secrets::generation_for(machine, ledger, class, decision)?;
    if !is_urgent && !is_list {
        routine::check(machine, ledger, class, key, &decision.content)?;
    }
    rollout::refuse_panel(ledger, class, &decision.content).map_err(refused(class))?;
    let (terms, promotes) =
        match rollout::step(machine, ledger, class, decision, surely_come(now, past)).map_err(refused(class))? {
            Step::Staged(terms) | Step::Standing(Some(terms)) => (Some(terms), false),
            Step::Succeeding(terms) => (Some(terms), true),
            Step::Plain | Step::Standing(None) => (None, false),
        };
    let (history, restores, own) = (ledger.state.history(class), &ledger.state.restores, ledger.own(class));
    let (epoch, past) = (ledger.trust.epoch(), past.unwrap_or(now));
    let lowest = history.next_version(epoch, now).map(|next| next.max(Version::new(epoch, past.0)));
    let version = lowest.and_then(|lowest| machine.version_from(ledger, class, key, lowest));
    let version = version.ok_or_else(|| IssuerError::VersionsUsedUp(class.clone()))?;
    let newest = ledger.classes.get(class).map(|verdict| &verdict.newest);
    let is_last = |(_, own): &(Entry, Release)| {
        newest.is_some_and(|(_, source)| *source == Source::Log)
            && (ledger.trust.upholds(own) || !ledger.may_be_superseded(class, own))
    };
    let may_exist = may_exist(ledger, class);
    let is_new = !may_exist && restores.found.is_empty() && !machine.stores.is_cut_off;
    // A revocation of keys drops a rollout from the shelf, and devices may still have its steps.
    let hides_steps = |(entry, own): &(Entry, Release)| {
        own.rollout.is_none() && history.staged_marks().any(|staged| staged.position > entry.mark.position)
    };
    let is_certain = is_new || (own.is_some_and(is_last) && !restores.may_lack_release(class));
    // A delegate that takes a class over may know nothing of the urgent version that devices may be keeping.
    let is_handed_over = history.last_logged().is_none() && ledger::is_delegated(ledger.trust.root(), class);
    let (mut lineage, included) = history.succession();
    let sight = match (restores.may_lack_release(class) || is_handed_over, restores.is_unheard()) {
        (true, _) => Sight::Blind,
        (false, true) => Sight::Unheard,
        (false, false) => Sight::Clear,
    };
    lineage.blind_spots = history.blind_spots(|head| ledger.blind_spots(class, head), version, is_urgent, sight);
    lineage.postdated = history.postdated(now);
    lineage.is_attested = true;
    if ledger::is_delegated(ledger.trust.root(), class) {
        [lineage.awareness, lineage.decisions_heard] =
            [Subject::Revocations, Subject::Decisions].map(|it| Some(awareness::of_next(ledger, class, key, it)));
    }
    let urgent = if is_urgent { version } else { included.min(version) };
    lineage.urgent_issued = history.urgent_issued(&ledger.trusts(class), urgent, now).filter(|_| urgent != version);
    let overheard = overheard::marks(machine, ledger, class);
    lineage.replaces =
        overheard::parents_without(machine, ledger, class, &overheard, (version, urgent), now).or(lineage.replaces);
    let parents = lineage.replaces.as_deref().unwrap_or_default();
    lineage.known_urgent = known_urgent::of_next(machine, ledger, class, parents, &overheard, (version, urgent));
    // Only the issuer overrules a revoked key by a routine release.
    let revoked_before = match is_urgent || is_list {
        _ if routine::is_delegates(&ledger.trust, key) => None,
        true => ledger.state.revocations.last().copied(),
        false => routine::revoked_before(ledger, class),
    };
    let revoked_before = revoked_before.filter(|epoch| !routine::outlasted(&ledger.trust, key, class, *epoch));
    lineage.revoked_before = revoked_before.or(permit::nothing_revoked(urgent, version));
    Ok(Basis {
        trust: ledger.trust.clone(),
        entry: own.map(|(entry, _)| entry.clone()),
        rivals: ledger.state.stocked(class).filter(|entry| own.is_none_or(|(own, _)| own != *entry)).cloned().collect(),
        restart_position: history.restart_position((!is_certain).then_some(version)),
        continues_log: own.is_some_and(|own| is_last(own) && !history.ends_class(&own.0.mark)),
        leaves_gap: !is_certain || own.is_some_and(hides_steps),
        may_exist,
        version,
        issued: now,
        urgent,
        lineage,
        opa: guard::opa::Past::of(ledger, class),
        generation,
        follows: overheard.last().map_or_else(|| follows(ledger, class), |mark| Follows::Overheard(mark.rank.version)),
        terms,
        promotes,
        ends: status::rollout(ledger, class),
    })
}

/// Whether some device may have a release of the class.
fn may_exist(ledger: &Ledger, class: &ClassName) -> bool {
    let mut roots = (1..=ledger.trust.epoch()).filter_map(|epoch| ledger.trust.root_at(epoch).ok());
    ledger.classes.contains_key(class)
        || ledger.state.restores.may_lack_release(class)
        || roots.any(|root| ledger::is_delegated(root, class))
        || ledger.state.suspicions.may_be_leftover(class)
}

fn follows(ledger: &Ledger, class: &ClassName) -> Follows {
    match (status::conflict(ledger, class), ledger.classes.get(class).map(|verdict| &verdict.newest)) {
        (Some(conflict), _) => Follows::Conflict(conflict),
        (None, Some((mark, Source::Stranger))) => Follows::Heard(mark.rank.version),
        (None, _) if ledger.state.restores.may_lack_release(class) => Follows::Unknown,
        (None, _) => Follows::Own,
    }
}

pub(crate) fn check_size(bundle: &Bytes) -> Result<()> {
    let len = bundle.len() as u64;
    if len > MAX_BUNDLE_BYTES { Err(IssuerError::TooLarge(len)) } else { Ok(()) }
}
