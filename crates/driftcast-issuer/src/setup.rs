//! Making an issuer's directory, for a new fleet or an existing one; opening it; and moving its state to a bucket.

use std::path::{Path, PathBuf};
use std::sync::Arc;

use driftcast_format::statement::{Program, PublicKey, ReleaseKey, RootBody, TrustFile};
use driftcast_format::{MIN_MTU, Timestamp};
use driftcast_store::disk::if_present;
use driftcast_store::{Access, Disk};
use serde::{Deserialize, Serialize};

use crate::error::At;
use crate::files::{self, Found};
use crate::keys::{Custody, Key, Keyring, NewKeys};
use crate::replica::ledger::Ledger;
use crate::replica::machine::{Machine, read_head};
use crate::replica::restores::new_id;
use crate::replica::state::{Signed, State, signed_roots};
use crate::replica::stores::Stores;
use crate::replica::{authorship, format1, hearing, owner, spare, trust_file};
use crate::roots::proposal::Proposal;
use crate::roots::rotate;
use crate::store::{Directory, Store};
use crate::tenure::Tenure;
use crate::{Entropy, IssuerError, Paths, Result};

/// The choices made once for a fleet.
#[derive(Clone)]
pub struct Setup {
    /// The smallest frame on any of the fleet's links.
    pub mtu: usize,
    /// The proof of work on each statement.
    pub stamp_bits: u8,
    /// The oldest program that any device or issuer machine of the fleet runs.
    pub oldest_program: Program,
    /// How many root keys to make in the issuer's directory.
    pub new_root_keys: u8,
    /// Root keys that are held elsewhere.
    pub root_keys: Vec<PublicKey>,
    /// How many root keys must sign a root.
    pub threshold: u8,
    /// How the keys that are made here are protected. A root key is never made in the online keys' token.
    pub custody: Custody,
    /// Where to keep the state, if other machines are to share it.
    pub store: Option<Arc<dyn Store>>,
}

impl Default for Setup {
    fn default() -> Self {
        let (root_keys, custody) = (Vec::new(), Custody::Plain);
        Self {
            mtu: MIN_MTU,
            stamp_bits: 23,
            oldest_program: Program::NEWEST,
            new_root_keys: 1,
            root_keys,
            threshold: 1,
            custody,
            store: None,
        }
    }
}

/// Where an issuer that joins a fleet keeps its state.
#[derive(Clone)]
pub enum Joining {
    /// In its directory, starting from nothing.
    Alone {
        /// The smallest frame on any of the fleet's links.
        mtu: usize,
    },
    /// In a store that the fleet's issuer already uses.
    Sharing(Arc<dyn Store>),
}

#[derive(PartialEq, Serialize, Deserialize)]
struct Settings {
    mtu: usize,
    /// Kept here, so that no command can be given another. By default it moves with the directory's name.
    floor: Option<PathBuf>,
    /// The address of the shared store.
    #[serde(skip_serializing_if = "Option::is_none")]
    state: Option<String>,
}

impl Settings {
    fn of(machine @ Machine { paths, .. }: &Machine) -> Self {
        let floor = (*paths != Paths::beside(&paths.dir)).then(|| paths.floor.clone());
        Self { mtu: machine.mtu, floor, state: machine.shared_address() }
    }
}

pub(crate) fn init(
    disk: Arc<dyn Disk>,
    paths: &Paths,
    setup: &Setup,
    now: Timestamp,
    entropy: Entropy<'_>,
) -> Result<Machine> {
    let machine = new_machine(disk, paths, setup.mtu, setup.store.clone())?;
    refuse_existing(&machine, &[])?;
    let mut keys = NewKeys::new(&*machine.disk);
    let roots = (0..setup.new_root_keys).map(|_| keys.generate(setup.custody.for_root(), "root", entropy));
    let roots = roots.collect::<Result<Vec<_>>>()?;
    let release = keys.generate(&setup.custody, "release", entropy)?;
    let heartbeat = keys.generate(&setup.custody, "heartbeat", entropy)?;
    let existing = setup.store.as_deref().map(read_state).transpose()?.flatten();
    let body = RootBody {
        epoch: 1,
        issued: machine.store_time().map_or(now, |latest| now.min(latest)),
        threshold: setup.threshold,
        root_keys: roots.iter().map(PublicKey::from).chain(setup.root_keys.iter().copied()).collect(),
        release_keys: vec![ReleaseKey::new(release.public(), Vec::new())],
        heartbeat_key: heartbeat.public(),
        stamp_bits: setup.stamp_bits,
        oldest_program: setup.oldest_program,
    };
    let mut proposal = Proposal::new(None, body, setup.mtu)?;
    proposal.sign(&roots)?;
    let state = State { mtu: setup.mtu, ..State::default() };
    if let Some(store) = machine.stores.shared() {
        // An init that was cut short leaves a state without a root, which the next one may use.
        if existing.is_none() {
            store.swap(None, state.to_bytes())?;
        }
        if !read_state(store)?.is_some_and(|found| found.roots.is_empty()) {
            return Err(IssuerError::Exists(store.address().into()));
        }
    }

    let lock = claim(&machine, &[])?;
    keys.made_for(proposal.fleet()?);
    set_aside_unlisted(&machine, proposal.body())?;
    keys.save(&paths.keys())?;
    proposal.write(&*machine.disk, &paths.proposal())?;
    spare::write(&lock, paths, &state, machine.shared_address())?;
    let mut made = write_settings(&machine);
    drop(lock);
    if made.is_ok() && proposal.is_sealed() {
        made = rotate::accept(&machine, &proposal, false).map(drop);
    }
    let outcome = match made {
        Ok(()) => Ok(()),
        Err(error) if undo_init(&machine, &error).unwrap_or(false) => return Err(error.into_cause()),
        Err(error) => Err(IssuerError::InitUnfinished { cause: error.into_cause().into(), dir: paths.dir.clone() }),
    };
    keys.keep();
    outcome.map(|()| machine)
}

/// An init that was killed leaves keys which would pass for this one's. They may be another fleet's, so they are kept.
fn set_aside_unlisted(machine: &Machine, root: &RootBody) -> Result<()> {
    for (path, key) in machine.keyring()?.0.into_iter().filter(|(_, key)| !root.root_keys.contains(&key.public())) {
        let name = path.file_name().unwrap_or_default().to_string_lossy();
        if ["root-", "release-", "heartbeat-"].iter().any(|role| name.starts_with(role)) {
            Keyring::add(&*machine.disk, &machine.paths.keys(), "unlisted", &key)?;
            machine.disk.remove(&path).at(&path)?;
        }
    }
    Ok(())
}

/// Makes the directory no issuer's again, unless its root may be in force. Returns whether it did.
fn undo_init(machine @ Machine { disk, paths, .. }: &Machine, error: &IssuerError) -> Result<bool> {
    let _lock = machine.lock_firmly()?;
    // A write to a shared store may yet arrive.
    let may_be_shared = machine.stores.remote.is_some() && matches!(error, IssuerError::Unfinished(_));
    if may_be_shared || files::exists(&**disk, &paths.catalog())? {
        return Ok(false);
    }
    if_present(disk.remove(&paths.settings())).and_then(|_| disk.sync_dir(&paths.dir)).at(paths.settings())?;
    let _ = disk.remove(&paths.proposal());
    Ok(true)
}

pub(crate) fn join(
    disk: Arc<dyn Disk>,
    paths: &Paths,
    joining: Joining,
    file: &TrustFile,
    keys: &[Key],
) -> Result<Machine> {
    let mut state = State { roots: signed_roots(&file.trust), ..State::default() };
    let machine = match joining {
        Joining::Alone { mtu } => new_machine(disk, paths, mtu, None)?,
        Joining::Sharing(store) => {
            let stored = read_state(&*store)?.ok_or_else(|| IssuerError::NoState(store.address()))?;
            state.extend_roots(&stored.roots).ok_or_else(|| IssuerError::OtherFleet(store.address().into()))?;
            store.check()?;
            let floor = read_settings(&*disk, paths)?.and_then(|settings| settings.floor);
            let paths = Paths { floor: floor.unwrap_or_else(|| paths.floor.clone()), ..paths.clone() };
            new_machine(disk, &paths, stored.mtu, Some(store))?
        }
    };
    let trust = machine.trust_of(&state)?;
    let root = trust.root();
    let release_key = |key: &Key| root.release_keys.iter().find(|listed| listed.key == key.public());
    let was_listed = |key: PublicKey| {
        let mut roots = (1..trust.epoch()).filter_map(|epoch| trust.root_at(epoch).ok());
        roots.any(|root| root.root_keys.contains(&key) || rotate::is_online(root, key))
    };
    let role = |key: &Key| match key.public() {
        public if root.root_keys.contains(&public) => Ok("root"),
        _ if release_key(key).is_some() => Ok("release"),
        public if root.heartbeat_key == public => Ok("heartbeat"),
        public if key.is_foreign_to(trust.fleet()) => Err(IssuerError::ForeignKey(hex::encode(public.0))),
        // A trust file may be older than the keys, and only a shared store is sure to have the newest root.
        public if machine.stores.remote.is_none() && !was_listed(public) => Ok("unlisted"),
        public => Err(IssuerError::UnlistedKey(hex::encode(public.0))),
    };
    // A rotation that was killed leaves keys which are not in force beside those that are, and a pattern matches both.
    let has_listed = keys.iter().any(|key| role(key).is_ok_and(|role| role != "unlisted"));
    let is_spare = |key: &&Key| has_listed && matches!(role(key), Err(IssuerError::UnlistedKey(_)));
    let keys = &keys.iter().filter(|key| !is_spare(key)).cloned().collect::<Vec<_>>();
    let roles = keys.iter().map(role).collect::<Result<Vec<_>>>()?;
    if has_joined(&machine, file, keys)? {
        return machine.hand_out(&machine.ledger()?).map(|()| machine);
    }

    let (disk, paths, lock) = (&*machine.disk, &machine.paths, claim(&machine, &state.roots)?);
    for (role, key) in roles.into_iter().zip(keys) {
        Keyring::add(disk, &paths.keys(), role, key)?;
    }
    let is_delegated = |key| release_key(key).is_some_and(|listed| listed.is_delegated());
    let is_delegate = !keys.is_empty() && keys.iter().all(is_delegated) && machine.stores.remote.is_none();
    match spare::read(disk, paths)? {
        // A new delegate or sharer has forgotten nothing, so its missing spare must not pass for a restore.
        spare::Spare { state: Found::Nothing, .. } if is_delegate || machine.stores.remote.is_some() => {
            spare::write(&lock, paths, &state, machine.shared_address())?;
        }
        // The operator has left the store that the spare names, and that may hold more.
        spare::Spare { state: Found::Intact(mut kept), address: address @ Some(_), .. }
            if address != machine.shared_address() =>
        {
            kept.restores.notice();
            spare::write(&lock, paths, &kept, machine.shared_address())?;
        }
        _ => {}
    }
    disk.replace(&paths.trust(), file.to_json().into(), Access::Public).at(paths.trust())?;
    // This makes it an issuer's directory, so it comes last.
    write_settings(&machine)?;
    drop(lock);
    machine.hand_out(&machine.ledger()?)?;
    Ok(machine)
}

/// Whether the directory has all that this join would put there, as it may after one that was cut short.
fn has_joined(machine @ Machine { disk, paths, .. }: &Machine, file: &TrustFile, keys: &[Key]) -> Result<bool> {
    if read_settings(&**disk, paths).ok().flatten() != Some(Settings::of(machine)) {
        return Ok(false);
    }
    let (handed_out, keyring) = (disk.read_if_present(&paths.trust()).at(paths.trust())?, machine.keyring()?);
    let has_spare = || spare::read(&**disk, paths).is_ok_and(|spare| matches!(spare.state, Found::Intact(_)));
    let knows_file = || {
        let known = machine.cached()?;
        let mut with_file = known.clone();
        hearing::learn_from_file(&mut with_file, file, &|| machine.keyring(), paths).map(|_| with_file == known)
    };
    Ok(trust_file::parse(handed_out, paths).ok().flatten().is_some_and(|own| own.trust.continues(&file.trust))
        && keys.iter().all(|key| keyring.get(key.public()).is_some())
        && (machine.stores.remote.is_none() || has_spare())
        && knows_file()?)
}

pub(crate) fn open(
    disk: Arc<dyn Disk>,
    dir: &Path,
    connect: impl FnOnce(&str) -> Result<Arc<dyn Store>>,
) -> Result<Machine> {
    let paths = Paths::beside(dir);
    let Some(Settings { mtu, floor, state }) = read_settings(&*disk, &paths)? else {
        return Err(IssuerError::NotAnIssuer(paths.dir));
    };
    let mut paths = Paths { floor: floor.unwrap_or(paths.floor), ..paths };
    // This may be a drill, which must not touch the original's spare, or the original's successor, which must be able to
    // revoke. With a spare of its own it counts as restored, which is right for both.
    if let Ok(Some(owner)) = owner::other(&*disk, &paths) {
        let own = Paths::beside(dir);
        tracing::warn!(
            "{}: this spare belongs to the issuer in {}, so from now on this directory keeps its own in {}",
            paths.floor.display(),
            owner.display(),
            own.floor.display()
        );
        // Without that it would go back to the other spare once that is free, while its daemon kept this one.
        let _ = files::write_json(
            &*disk,
            &own.settings(),
            &Settings { mtu, floor: None, state: state.clone() },
            Access::Public,
        );
        paths = own;
    }
    // Settings that were restored from before a move must not take the machine out of its shared store.
    let address = spare::read(&*disk, &paths).ok().and_then(|spare| spare.address).or(state);
    new_machine(disk, &paths, mtu, address.as_deref().map(connect).transpose()?)
}

pub(crate) fn move_to(machine: &Machine, store: Arc<dyn Store>) -> Result<Machine> {
    let (address, settings) = (Some(store.address()), read_settings(&*machine.disk, &machine.paths)?);
    // A move that was cut short may have got as far as the spare, or any further. Only a machine that is told to do
    // without its own store fills that again.
    let is_half_moved = settings.is_some_and(|settings| settings.state != address);
    if machine.shared_address() == address
        && (is_half_moved || !machine.stores.is_cut_off)
        && read_state(&*store)?.is_some()
    {
        let stores = Stores { is_cut_off: false, ..machine.stores.clone() };
        let moved = Machine { stores, ..machine.clone() };
        // A spare that is lost shows a restore only until one is written.
        moved.ledger()?;
        return leave_directory(moved, None);
    }
    let ledger = machine.without_store().ledger()?;
    let mut known = ledger.state.clone();
    if let Some(old) = machine.stores.shared()
        && read_state(old).map_err(|error| IssuerError::MaybeShared(error.into()))?.is_some()
    {
        return Err(IssuerError::StillShared(old.address()));
    }
    if machine.stores.remote.is_some() {
        known.restores.notice();
    }
    let head = store.head()?;
    let stored = read_head(head.as_ref(), &*store)?.intact().unwrap_or_default();
    // A backup from before the move comes back as a machine does after an outage.
    let is_restored = machine.stores.remote.is_none() && known.restores.may_lack_anything();
    let moved = new_machine(machine.disk.clone(), &machine.paths, machine.mtu, Some(store.clone()))?;
    let moved = Machine { name: machine.name.clone(), log_note: machine.log_note.clone(), ..moved };
    if is_restored && stored.roots.first() == known.roots.first() {
        store.check()?;
        note_authorship(machine, &ledger)?;
        return leave_directory(moved, Some(0));
    }
    // Only a move that was cut short may have put this fleet there.
    if !known.roots.starts_with(&stored.roots) || !stored.log.recent().all(|r| known.log.recent().any(|it| it == r)) {
        return Err(IssuerError::Exists(store.address().into()));
    }
    store.check()?;
    // If other machines are using it after all, it may have more than its log shows.
    let mut known = known
        .merge(stored, &machine.stores.without_shared())
        .ok_or_else(|| IssuerError::Exists(store.address().into()))?;
    (known.mtu, known.generation) = (machine.mtu, known.generation + 1);
    machine.supply(&*store, &known, &State::default())?;
    let bytes = known.to_bytes();
    if !store.swap(head.as_ref(), bytes.clone())? && store.head()?.is_none_or(|head| head.bytes != bytes) {
        return Err(IssuerError::Exists(store.address().into()));
    }
    note_authorship(machine, &ledger)?;
    leave_directory(moved, Some(known.generation))
}

/// All that a directory's log has was made on this machine, which a shared store's log will not show.
fn note_authorship(machine: &Machine, ledger: &Ledger) -> Result<()> {
    for verdict in ledger.classes.values().filter(|_| machine.stores.remote.is_none()) {
        verdict.own.iter().try_for_each(|(_, own)| authorship::note(machine, own))?;
    }
    Ok(())
}

/// Makes the directory name its new store, in which the state is at `generation` unless the spare says so already.
fn leave_directory(moved: Machine, generation: Option<u64>) -> Result<Machine> {
    let (disk, paths, lock) = (&*moved.disk, &moved.paths, moved.lock_firmly()?);
    // Whatever was published here in the meantime is in the spare, and follows below.
    let kept = spare::read(disk, paths)?.state.intact().unwrap_or_default();
    let generation = generation.unwrap_or(kept.generation);
    spare::write(&lock, paths, &State { generation, ..kept }, moved.shared_address())?;
    write_settings(&moved)?;
    let notice = files::encode(&State { moved_to: moved.shared_address(), ..State::default() });
    disk.replace(&paths.catalog(), notice, Access::Public).at(paths.catalog())?;
    drop(lock);
    moved.hand_out(&moved.ledger()?)?;
    Ok(moved)
}

fn new_machine(disk: Arc<dyn Disk>, paths: &Paths, mtu: usize, remote: Option<Arc<dyn Store>>) -> Result<Machine> {
    if mtu < MIN_MTU {
        return Err(IssuerError::SmallMtu(mtu));
    }
    let [spare_file, _] = paths.spare_copies();
    let [local, spare] = [paths.catalog(), spare_file].map(|head| Directory::new(disk.clone(), head));
    let stores = Stores { local, spare, remote, is_cut_off: false, failed_swap: Default::default() };
    Ok(Machine {
        disk,
        paths: paths.clone(),
        mtu,
        stores,
        name: None,
        log_note: None,
        consent: crate::Consent::default(),
        secrecy: Default::default(),
        race_limit: None,
        misses_standby: false,
        only_looks: false,
        run: new_id(),
    })
}

/// Makes and locks the directory.
fn claim<'a>(machine: &'a Machine, roots: &[Signed]) -> Result<Tenure<'a>> {
    refuse_existing(machine, roots)?;
    machine.disk.create_dir_all(&machine.paths.dir, Access::Public).at(&machine.paths.dir)?;
    let lock = machine.lock_firmly()?;
    refuse_existing(machine, roots)?;
    Ok(lock)
}

/// Fails if the directory is an issuer's already, or its trust file or the spare is not that of `roots`' fleet.
///
/// A machine of that fleet may exchange one shared store for another, since it may have the only copy of a release.
fn refuse_existing(machine @ Machine { disk, paths, .. }: &Machine, roots: &[Signed]) -> Result<()> {
    let (old, new) = (read_settings(&**disk, paths).ok().flatten().and_then(|it| it.state), machine.shared_address());
    let is_following = !roots.is_empty() && old.is_some() && new.is_some() && old != new;
    let is_issuer = files::exists(&**disk, &paths.settings())? || files::exists(&**disk, &paths.catalog())?;
    let handed_out = disk.read_if_present(&paths.trust()).at(paths.trust())?;
    let is_this_fleets = |file: TrustFile| signed_roots(&file.trust).first() == roots.first();
    if (is_issuer && !is_following)
        || (handed_out.is_some() && !trust_file::parse(handed_out, paths).ok().flatten().is_some_and(is_this_fleets))
    {
        return Err(IssuerError::Exists(paths.dir.clone()));
    }
    let kept = match spare::read(&**disk, paths)?.state {
        Found::Intact(state) => state.roots,
        Found::Format1(body) => format1::spare_roots(paths, &body)?,
        Found::Nothing => Vec::new(),
    };
    match kept.first().is_some_and(|first| roots.first() != Some(first)) {
        true => Err(IssuerError::Exists(paths.floor.clone())),
        false => Ok(()),
    }
}

fn read_settings(disk: &dyn Disk, paths: &Paths) -> Result<Option<Settings>> {
    let read = || files::read_json(disk, &paths.settings(), "an issuer's settings");
    files::exists(disk, &paths.settings())?.then(read).transpose()
}

fn write_settings(machine: &Machine) -> Result<()> {
    files::write_json(&*machine.disk, &machine.paths.settings(), &Settings::of(machine), Access::Public)
}

fn read_state(store: &dyn Store) -> Result<Option<State>> {
    Ok(read_head(store.head()?.as_ref(), store)?.intact())
}
