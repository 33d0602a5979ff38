//! The [`Issuer`]: every operation that the crate offers, each carried out by the module that it names.

use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use driftcast_format::parcel::Parcel;
use driftcast_format::statement::{
    Audience, HeartbeatBody, PublicKey, Release, RolloutTerms, Statement, Trust, TrustFile,
};
use driftcast_format::{Bytes, ClassName, Timestamp, Version};
use driftcast_store::Disk;

use crate::approval::{ApprovalError, Approved, ReleaseProposal};
use crate::audit::own_log::{self, OwnLog};
use crate::build::stage::Stage;
use crate::history::{Mark, Outcome};
use crate::keys::Key;
use crate::lists::lifecycle::Carried;
use crate::naming::DecisionName;
use crate::outbox::{self, Cursor, Export};
use crate::publish::schedule::{self, Due};
use crate::publish::{self, Content, Decision, Publication, Start};
use crate::replica::attestation::Note;
use crate::replica::ledger::Ledger;
use crate::replica::line::Record;
use crate::replica::machine::Machine;
use crate::replica::roll::Standby;
use crate::replica::roll_call::{self, Answerer, Caller};
use crate::replica::rollout_report::RolloutReport;
use crate::replica::state::State;
use crate::replica::status::{self, ClassReport, Contender, Status};
use crate::replica::upkeep::{self, Losses};
use crate::replica::{arrivals, hearing, signing};
use crate::roots::change::Change;
use crate::roots::proposal::Proposal;
use crate::roots::revocation::{self, Candidate, Revocation};
use crate::roots::rotate::{self, Rotation};
use crate::roots::waiting;
use crate::setup::{self, Joining, Setup};
use crate::store::{self, Store};
use crate::{Consent, Entropy, Heard, IssuerError, Moment, Paths, Result};

/// A handle on an issuer's directory and its store. It caches no state, so any number may be in use at once.
#[derive(Clone)]
pub struct Issuer(pub(crate) Machine);

impl Issuer {
    /// Starts a new fleet. If the keys made here are below the threshold, the first root waits in
    /// [`Paths::proposal`] for the others, and nothing can be published before [`Self::accept`].
    pub fn init(
        disk: Arc<dyn Disk>,
        paths: &Paths,
        setup: &Setup,
        now: Timestamp,
        entropy: Entropy<'_>,
    ) -> Result<Self> {
        setup::init(disk, paths, setup, now, entropy).map(Self)
    }

    /// Makes a directory for an existing fleet: for another machine that shares its store, for the holder of a
    /// delegated key, or after losing all but the keys. In the last case the issuer counts as restored.
    ///
    /// A machine whose shared store has moved joins the new one with the directory that it has, and keeps its files.
    pub fn join(disk: Arc<dyn Disk>, paths: &Paths, joining: Joining, file: &TrustFile, keys: &[Key]) -> Result<Self> {
        setup::join(disk, paths, joining, file, keys).map(Self)
    }

    /// Opens an issuer's directory. A shared store is reached as [`store::connect`] says, when it is first needed.
    pub fn open(disk: Arc<dyn Disk>, dir: &Path) -> Result<Self> {
        Self::open_with(disk, dir, store::connect)
    }

    /// As [`Self::open`], with another way to reach the shared store.
    pub fn open_with(
        disk: Arc<dyn Disk>,
        dir: &Path,
        connect: impl FnOnce(&str) -> Result<Arc<dyn Store>>,
    ) -> Result<Self> {
        setup::open(disk, dir, connect).map(Self)
    }

    /// Copies the state to `store`, which other machines can then join, and returns the issuer that uses it. Handles on
    /// the directory stop working. A restored issuer may also be given the store that its fleet uses already.
    ///
    /// An issuer that has a shared store already copies what this machine has of it, and then counts as restored. That
    /// is the way back from a bucket that was lost. The old store must answer that it is empty, unless the caller
    /// knows that it is gone for good and calls this on [`Self::without_store`].
    pub fn move_to(&self, store: Arc<dyn Store>) -> Result<Self> {
        setup::move_to(&self.0, store).map(Self)
    }

    /// Where its files are.
    pub fn paths(&self) -> &Paths {
        &self.0.paths
    }

    /// Names this machine in the log's records.
    pub fn on_machine(self, name: impl Into<String>) -> Self {
        Self(Machine { name: Some(name.into()), ..self.0 })
    }

    /// Gives the reason that the log keeps, under a signature, for each decision or root. It is never sent.
    pub fn with_note(self, note: Option<Note>) -> Self {
        Self(Machine { log_note: note, ..self.0 })
    }

    /// Gives the operator's word for what a decision would otherwise be refused for.
    pub fn with_consent(self, consent: Consent) -> Self {
        Self(Machine { consent, ..self.0 })
    }

    /// Makes an urgent decision give up, as [outrun](IssuerError::is_outrun), once it has lost races for this long.
    pub fn with_race_limit(self, limit: Duration) -> Self {
        Self(Machine { race_limit: Some(limit), ..self.0 })
    }

    /// The address of the shared store, or `None` if the state is in the directory.
    pub fn shared_address(&self) -> Option<String> {
        self.0.shared_address()
    }

    /// The same issuer, going by what this machine last saw of the shared store. It signs no heartbeat, and what it
    /// publishes reaches the store when this machine next does. Without a shared store it is no different.
    pub fn without_store(&self) -> Self {
        Self(self.0.without_store())
    }

    /// Whether it has a shared store, and does [without](Self::without_store) it.
    pub fn is_without_store(&self) -> bool {
        self.0.stores.remote.is_some() && self.0.stores.is_cut_off
    }

    /// The same issuer, for a dry run: what only reads the state does not merge, mend or upgrade it.
    pub fn only_looking(&self) -> Self {
        Self(Machine { only_looks: true, ..self.0.clone() })
    }

    /// The chain of roots, as in `trust.json`.
    pub fn trust(&self) -> Result<Trust> {
        Ok(self.0.read()?.trust)
    }

    /// Reads the state afresh.
    pub fn status(&self) -> Result<Status> {
        status::status(&self.0, self.0.read()?)
    }

    /// What [`Self::status`] would be with `heard`, which a full disk may keep from being recorded.
    pub fn status_with(&self, heard: &Heard) -> Result<Status> {
        let Ledger { mut state, unsent, .. } = self.0.read()?;
        heard.enter(&self.0, &mut state)?;
        status::status(&self.0, Ledger { unsent, ..self.0.verify(state)? })
    }

    /// The classes of [`Self::status`].
    pub fn classes(&self) -> Result<Vec<ClassReport>> {
        Ok(self.status()?.classes)
    }

    /// Everything that this issuer has published, oldest first. A page that is lost or damaged is left out.
    pub fn history(&self) -> Result<Vec<Record>> {
        self.0.read()?.state.log.read(&self.0.stores)
    }

    /// The whole log, with every signature checked.
    pub fn log(&self) -> Result<OwnLog> {
        own_log::read(&self.0)
    }

    /// Signs that the operator has looked at the log's [alarms](OwnLog::alarms), which ends them, and returns how many
    /// there were. An audit goes on failing for them.
    pub fn acknowledge(&self, now: Timestamp) -> Result<usize> {
        own_log::acknowledge(&self.0, now)
    }

    /// How many pages [`Self::history`] leaves out, each of at least 64 records.
    pub fn lost_log_pages(&self) -> Result<usize> {
        self.0.read()?.state.log.lost_pages(&self.0.stores)
    }

    /// Merges this machine's replica with the store's, and signs again each winner that devices would refuse.
    ///
    /// It fails if the spare or the trust file cannot be brought up to date. Until the spare can be, nothing is signed,
    /// but what was published before can be read and sent.
    pub fn finish(&self) -> Result<()> {
        let ledger = signing::renewed_ledger(&self.0)?;
        arrivals::conclude(&self.0, &arrivals::undated(&ledger.state), || self.0.hand_out(&ledger))
    }

    /// Tries each kind of request on a shared store, and names one that it refuses or gets wrong.
    pub fn check_store(&self) -> Result<()> {
        self.0.stores.shared().map_or(Ok(()), Store::check)
    }

    /// Tries a write in the directory and in the spare, and leaves nothing behind.
    pub fn check_disk(&self) -> Result<()> {
        let Machine { disk, paths, stores, .. } = &self.0;
        // Both of the spare's next copies are written before either is placed.
        let copy_bytes = disk.read(&paths.spare_copies()[0]).map_or(1, |copy| copy.len());
        stores.local.check().and_then(|()| stores.spare.check_room(2 * copy_bytes))
    }

    /// Puts back from this machine's copies whatever a store has lost, and returns what is still missing.
    pub fn mend(&self) -> Result<Losses> {
        upkeep::mend(&self.0.stores, &self.0.read()?)
    }

    /// As [`Self::mend`], and also finds damage: it hashes every payload, and downloads those that are not cached.
    pub fn examine(&self) -> Result<Losses> {
        let mut stores = self.0.stores.clone();
        if self.0.only_looks {
            // The spare may be only out of sight, and its place must then stay empty.
            stores.spare = stores.local.clone();
        }
        outbox::until_steady(&self.0, Machine::read, |ledger| {
            upkeep::examine(&stores, ledger).map(|losses| (losses.classes.clone(), losses))
        })
    }

    /// Publishes `bundle` as the next version of `class`: [`Self::begin`], and then [`Self::decide`].
    pub fn publish(&self, class: &ClassName, bundle: Bytes, urgent: bool, now: Timestamp) -> Result<Publication> {
        publish::check_size(&bundle)?;
        self.decide_now(class, Content::Bundle(bundle), urgent, now)
    }

    /// As [`Self::publish`], for [some devices or a later time](Content::Staged).
    pub fn stage(&self, class: &ClassName, bundle: Bytes, terms: RolloutTerms, now: Timestamp) -> Result<Publication> {
        self.decide_now(class, Content::Staged(bundle, terms), false, now)
    }

    /// Gives the class's staged bundle to [more devices](Content::Promotion).
    pub fn promote(&self, class: &ClassName, audience: Audience, now: Timestamp) -> Result<Publication> {
        self.decide_now(class, Content::Promotion(audience), false, now)
    }

    /// Ends the class's rollout, so that every device runs [the general bundle](Content::General).
    pub fn halt(&self, class: &ClassName, urgent: bool, now: Timestamp) -> Result<Publication> {
        self.decide_now(class, Content::General, urgent, now)
    }

    /// Signs a plain release of each bundle that is scheduled for everyone, once its date has come by `now` and by a
    /// shared store's clock. Any number of machines may call it, and only one signs. None does while it has a doubt that
    /// the schedule stands.
    pub fn sign_due(&self, now: Timestamp) -> Result<Due> {
        schedule::sign_due(&self.0, now)
    }

    /// Notes what the class holds. Call it as soon as a publication is asked for, before its bundle is read.
    pub fn begin(&self, class: &ClassName) -> Result<Start> {
        self.begin_at(class, Moment::now())
    }

    /// As [`Self::begin`], for a publication that was asked for earlier, when a program `began`.
    pub fn begin_at(&self, class: &ClassName, began: Moment) -> Result<Start> {
        publish::begin(&self.0, class, began)
    }

    /// Signs and commits the next version of the start's class. Any number of threads, processes and machines may do so
    /// at once. It fails with [`IssuerError::Superseded`] if the class has changed since the start; an urgent decision
    /// fails only if that change was urgent too. A routine one also fails if it could undo an urgent one unseen: with
    /// [`IssuerError::Unreviewed`], [`IssuerError::Restored`], [`IssuerError::MissedEpoch`], [`IssuerError::TakenBack`]
    /// or [`IssuerError::NotOverruled`]. With a shared store it returns up to a second after its commit.
    pub fn decide(&self, start: Start, decision: &Decision, progress: &dyn Fn(Stage)) -> Result<Publication> {
        let made = publish::decide(&publish::permit::prepared(&self.0, decision)?, &start, decision, progress)?;
        if made.release.retires {
            publish::list::retire_urgent_part(&self.0, &made.release.class, decision.now)?;
        }
        Ok(made)
    }

    /// The record that [`Self::decide`] would make now. Nothing is signed, and no version is used.
    pub fn rehearse(&self, class: &ClassName, decision: &Decision, progress: &dyn Fn(Stage)) -> Result<Record> {
        publish::rehearse(&publish::permit::prepared(&self.only_looking().0, decision)?, class, decision, progress)
    }

    /// The release that [`Self::decide`] would make now, for the class's panel to approve. Nothing is published.
    ///
    /// With the chain of a sealed root as `next`, a new panel can sign before that root is [accepted](Self::accept).
    pub fn propose_release(
        &self,
        class: &ClassName,
        decision: &Decision,
        next: Option<&Trust>,
        progress: &dyn Fn(Stage),
    ) -> std::result::Result<ReleaseProposal, ApprovalError> {
        publish::panels::propose(
            &self.0,
            class,
            decision,
            self.0.log_note.as_ref().map_or("", Note::as_str),
            next,
            progress,
        )
    }

    /// Commits a release that its panel has signed, on any of the issuer's machines. It fails with
    /// [`IssuerError::StaleRelease`] if the class has been decided since it was proposed.
    pub fn submit(&self, approved: Approved<'_>) -> Result<Publication> {
        publish::panels::submit(&self.0, approved)
    }

    /// The bundle of one of the class's recent versions, or with `None` of its newest.
    pub fn bundle(&self, class: &ClassName, version: Option<Version>) -> Result<Bytes> {
        publish::bundle(&self.0, class, version)
    }

    /// The class's bundle at `now`, or that of another `version`, with the version that an edit of it gives as its
    /// [`Origin`](crate::Origin). Unlike [`Self::bundle`], it fails where the present bundle may be another.
    pub fn get(&self, class: &ClassName, version: Option<Version>, now: Timestamp) -> Result<(Version, Bytes)> {
        publish::guard::edits::get(&self.0, class, version, now)
    }

    /// Accepts that the decision which was first signed as `winner` has won the class's conflict. It fails if another
    /// has, or if some devices would not take it. It is [`Self::settle_over`] with no loser named.
    pub fn settle(&self, class: &ClassName, winner: Version) -> Result<()> {
        self.settle_over(class, winner, &[]).map(drop)
    }

    /// As [`Self::settle`], and returns the losers. One may have come since the operator looked, so it fails unless `over`
    /// names them all. With none named, it fails if one would lose an urgent decision.
    pub fn settle_over(&self, class: &ClassName, winner: Version, over: &[Version]) -> Result<Vec<Contender>> {
        let ledger = signing::renewed_ledger(&self.0)?;
        let known = ledger.state.classes.get(class).ok_or_else(|| IssuerError::NoClass(class.clone()))?;
        let mut history = known.history.clone();
        if !history.accept(&ledger.trusts(class), winner) {
            return Err(IssuerError::NotInForce(class.clone(), winner));
        }
        let Outcome { winner, losers, .. } = known.history.outcome(&ledger.trusts(class));
        let needs_name =
            |loser: &&Mark| !over.is_empty() || winner.iter().all(|(won, _)| known.history.loses_urgent(loser, won));
        if let Some(unnamed) = losers.iter().filter(needs_name).find(|loser| !over.contains(&loser.id().version)) {
            return Err(IssuerError::UnnamedLoser(class.clone(), unnamed.id().version));
        }
        self.change(|state| {
            state.classes.entry(class.clone()).or_default().history.accepted.extend(&history.accepted)
        })?;
        Ok(losers.iter().map(Contender::from).collect())
    }

    /// Takes the operator's word that nothing was signed since this state was saved, as after moving the directory to
    /// another disk. The issuer then goes on as it did before it was restored.
    pub fn resume(&self) -> Result<()> {
        self.change(|state| state.restores.resume())
    }

    /// The rollouts that [`Self::resume`] would carry on, although a forgotten release may have ended them.
    pub fn rollouts_in_doubt(&self) -> Result<Vec<(ClassName, RolloutReport)>> {
        let ledger = self.0.read()?;
        let doubted = ledger.offers().filter(|(class, _)| ledger.state.restores.may_lack_release(class));
        Ok(doubted.filter_map(|(class, (_, own))| Some((class.clone(), RolloutReport::of(own)?))).collect())
    }

    /// Takes note that the relay has a neighbour, from which it has had time to learn a later root.
    pub fn report_neighbour(&self) -> Result<()> {
        self.change(|state| state.restores.note_neighbour())
    }

    /// Takes note of when [`Self::join`] made the directory. What a delegate's key signed before is no sign of theft.
    pub fn report_joined(&self, now: Timestamp) -> Result<()> {
        self.change(|state| state.suspicions.joined = Some(now))
    }

    /// Reserves versions for this [named](Self::on_machine) machine to use while it is cut off from its shared store.
    /// Every write to that store does so too.
    pub fn claim_stripe(&self) -> Result<()> {
        self.change(|state| self.0.claim_stripe(state))
    }

    /// Makes this [named](Self::on_machine) machine a standby of its shared store. It may then sign without the store,
    /// and the other machines sign a heartbeat only once its [`Self::answerer`] has answered them.
    pub fn enlist(&self) -> Result<()> {
        roll_call::enlist(&self.0).map_err(IssuerError::into_cause)
    }

    /// What a daemon needs to answer for this machine. It also enlists it, even after [`Self::dismiss`].
    pub fn answerer(&self) -> Answerer {
        Answerer::new(self.0.clone())
    }

    /// Gives the store all that this machine has signed, and undoes [`Self::enlist`].
    pub fn leave_roll(&self) -> Result<()> {
        roll_call::leave(&self.0).map_err(IssuerError::into_cause)
    }

    /// Takes the operator's word that the standbys with this name or id have signed nothing which the store lacks, and
    /// waits for them no longer.
    pub fn dismiss(&self, name: &str) -> Result<Vec<Standby>> {
        roll_call::dismiss(&self.0, name).map_err(IssuerError::into_cause)
    }

    /// Calls the other standbys, and returns those that do not answer within a few seconds.
    pub fn silent_standbys(&self) -> Result<Vec<Standby>> {
        roll_call::silent(&self.0)
    }

    /// Whether it does without its store although it is no standby, so that other machines may go on confirming what it
    /// replaces. It then signs only urgent releases.
    pub fn is_unawaited(&self) -> bool {
        self.is_without_store() && self.0.cached().is_ok_and(|state| roll_call::is_unawaited(&self.0, &state))
    }

    /// Whether [`Self::report_joined`] has been called.
    pub fn has_joined(&self) -> Result<bool> {
        Ok(self.0.read()?.state.suspicions.joined.is_some())
    }

    /// Takes note of a root that some devices hold in place of one of this issuer's.
    pub fn report_twin_root(&self, root: &Statement) -> Result<()> {
        self.change(|state| hearing::learn_of_twin(state, root))
    }

    /// The chains of the devices that hold a twin root, and cannot follow this issuer's.
    pub fn stranded(&self) -> Result<Vec<Trust>> {
        let ledger = self.0.read()?;
        Ok(ledger.state.twin_roots.stranded(&ledger.trust))
    }

    /// Adds to the history the statements that a node of this fleet has verified, so that later versions outrank them.
    /// What follows from that shows in [`Self::status`].
    pub fn adopt(&self, trust: &Trust, releases: &[Release], heartbeat: Option<&HeartbeatBody>) -> Result<()> {
        self.0.note(|state| hearing::learn_from_fleet(&self.0, state, trust, releases, heartbeat))
    }

    /// As [`Self::adopt`], but only for those of the verified `releases` that are later than a schedule in force in their class.
    pub fn adopt_ends_of_schedules(&self, trust: &Trust, releases: &[Release]) -> Result<()> {
        let ends = schedule::ends_among(&self.0.read()?, releases);
        if ends.is_empty() { Ok(()) } else { self.adopt(trust, &ends, None) }
    }

    /// Signs that the versions known to be the newest were so at `now`, which must be read before the call.
    ///
    /// The store is read afresh, so this fails while a shared store is out, or another [standby](Self::enlist) is silent. It also fails if the issuer was restored
    /// and can vouch for no class: such a heartbeat would only displace a better one.
    pub fn heartbeat(&self, now: Timestamp) -> Result<Statement> {
        signing::heartbeat(&self.0, &mut Caller::default(), now)
    }

    /// A heartbeat for each delegated key on this machine that has a class to vouch for.
    pub fn delegates_heartbeats(&self, now: Timestamp) -> Result<Vec<Statement>> {
        Ok(crate::feed::delegate::heartbeats(&self.0, &mut Caller::default(), now)?.unwrap_or_default())
    }

    /// The roots, and each class's release with its payloads. A class whose payloads cannot be had is left out.
    pub fn export(&self) -> Result<Parcel> {
        Ok(self.export_with_gaps()?.parcel)
    }

    /// As [`Self::export`], and names the classes that lack a payload.
    pub fn export_with_gaps(&self) -> Result<Export> {
        outbox::export(&self.0)
    }

    /// What `cursor` has not seen yet. With no news, this costs one read of the store's head.
    ///
    /// A damaged payload is left out: the relay has its own copy or fetches one, and a publication replaces it. While
    /// the spare cannot be written, this gives all that may be sent, and from then on that failure.
    pub fn news(&self, cursor: &mut Cursor) -> Result<Option<Parcel>> {
        outbox::news(&self.0, cursor, None)
    }

    /// The same issuer, or [`Self::without_store`] and the reason if the state in its shared store makes no sense. A
    /// revocation goes by this, so that nothing which a thief writes there can stop it.
    pub fn despite_store(&self) -> (Self, Option<IssuerError>) {
        let (machine, trouble) = revocation::despite_store(&self.0);
        (Self(machine), trouble)
    }

    /// What `revocation` would do with the last decision that the log has of each class. Nothing changes.
    pub fn candidates(&self, revocation: &Revocation) -> Result<Vec<Candidate>> {
        self.candidates_without(revocation, &[])
    }

    /// As [`Self::candidates`], for a revocation that is also to `remove` these keys. It fails if the root lacks one.
    pub fn candidates_without(&self, revocation: &Revocation, remove: &[PublicKey]) -> Result<Vec<Candidate>> {
        let ledger = self.0.look()?;
        rotate::check_removals(ledger.trust.root(), remove)?;
        Ok(revocation::judge_without(&self.0, &ledger, revocation, |key| remove.contains(&key)))
    }

    /// The names that `revocation` trusts and that fit no candidate.
    pub fn stale_names(&self, revocation: &Revocation) -> Result<Vec<DecisionName>> {
        Ok(revocation::stale_names(&self.0.look()?, revocation))
    }

    /// Whether this machine has an online key whose protection the new keys of `change` can inherit.
    pub fn has_online_key(&self, change: &Change) -> Result<bool> {
        rotate::has_online_key(&self.0, change)
    }

    /// Makes new online keys and the root that lists them, and saves it in [`crate::Paths::proposal`]. It is signed
    /// with `root_keys` and with any root keys in the directory. Nothing changes for the fleet until [`Self::accept`].
    pub fn propose(
        &self,
        change: &Change,
        root_keys: &[Key],
        now: Timestamp,
        entropy: Entropy<'_>,
    ) -> Result<Proposal> {
        rotate::propose(&self.0, change, root_keys, now, entropy)
    }

    /// Moves to a sealed root. The root and the releases signed under it are committed together.
    pub fn accept(&self, proposal: &Proposal) -> Result<Rotation> {
        self.put_in_force(proposal, false)
    }

    /// [`Self::accept`], on the operator's word that the fleet has no later root, although the issuer was restored.
    pub fn accept_unheard(&self, proposal: &Proposal) -> Result<Rotation> {
        self.put_in_force(proposal, true)
    }

    fn decide_now(&self, class: &ClassName, content: Content, urgent: bool, now: Timestamp) -> Result<Publication> {
        self.decide(self.begin(class)?, &Decision { content, urgent, now }, &|_| ())
    }

    fn put_in_force(&self, proposal: &Proposal, unheard: bool) -> Result<Rotation> {
        // A revocation of keys voids the lists' logs in a shared store, so this machine first takes what they have.
        let lists = self.lists_to_carry(proposal);
        let rotation = match rotate::accept(&self.0, proposal, unheard) {
            Err(first) if first.reason().is_full_disk() && waiting::make_room(&self.0) => {
                // The root is stale if the first try was saved all the same.
                let is_stale = |error: &IssuerError| matches!(error, IssuerError::StaleProposal { .. });
                rotate::accept(&self.0, proposal, unheard).map_err(|error| if is_stale(&error) { first } else { error })
            }
            accepted => accepted,
        }?;
        lists.into_iter().for_each(Carried::finish);
        // Whoever next writes to the store dates what this leaves undated.
        let _ = self.0.cached().and_then(|state| arrivals::conclude(&self.0, &arrivals::undated(&state), || Ok(())));
        Ok(rotation)
    }

    fn change(&self, change: impl Fn(&mut State)) -> Result<()> {
        let change = |state: &mut State| {
            change(state);
            Ok(())
        };
        self.0.transact(change).map_err(IssuerError::into_cause)
    }
}
