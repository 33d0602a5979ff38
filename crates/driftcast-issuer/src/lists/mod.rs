//! Lists: classes that are sets of ids, and that many services change at once. See `journal/list-log.md`.
//!
//! A change is first [recorded](List::record) in the list's *log*, and may be acknowledged then. The log is a set of
//! batches that only grows. Each machine has it in its directory and in its spare, and [uploads](List::upload) it to a
//! shared store. Later some machine [signs](List::sign) what the log has and the list's two classes lack.
//!
//! ```
//! use std::sync::Arc;
//!
//! use driftcast_core::Timestamp;
//! use driftcast_issuer::lists::{Change, Order, Pace, Round};
//! use driftcast_issuer::{Issuer, Paths, Setup};
//! use driftcast_store::RealDisk;
//!
//! # let dir = tempfile::tempdir()?;
//! # let mut entropy = || std::array::from_fn(|_| fastrand::u8(..));
//! let now = Timestamp::from_unix_ms(1_800_000_000_000);
//! # let setup = Setup { stamp_bits: 8, ..Setup::default() };
//! # let issuer = Issuer::init(Arc::new(RealDisk), &Paths::beside(dir.path().join("issuer")), &setup, now, &mut entropy)?;
//! let (cards, _) = issuer.create_list(&"cards".parse()?, "billing", Vec::new(), &|| now)?;
//!
//! let order = Order { service: "fraud".into(), pace: Pace::Urgent, removes: None };
//! cards.record(&[Change { order, ids: vec!["4000123412341234".parse()?] }], now)?;
//! cards.upload()?;
//! assert!(cards.has(&"4000123412341234".parse()?));
//! assert_eq!(cards.sign(Round::Urgent, &|| now)?.len(), 1);
//! # Ok::<(), Box<dyn std::error::Error>>(())
//! ```

mod attempt;
mod batch;
mod book;
pub(crate) mod coverage;
mod folders;
mod forgotten;
mod holdings;
pub(crate) mod lifecycle;
mod members;
mod objects;
mod overheard;
mod pacer;
mod quota;
mod refusal;
mod signer;
pub(crate) mod standing;

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::io::ErrorKind;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use driftcast_format::{Bytes, ClassName, Timestamp};
pub use driftcast_patch::list::{BadId, Id};
use driftcast_store::{Access, Lock, Wait, locked};

use self::batch::{Batch, Head, Stamp, Stream};
pub use self::batch::{Order, Pace, Seen};
use self::book::Book;
use self::folders::Folders;
pub use self::forgotten::Payloads;
use self::members::Members;
use self::objects::Objects;
pub use self::pacer::{Backlog, Pacer, Round};
pub use self::quota::Quotas;
pub use self::refusal::{Doubt, ListRefusal};
use crate::Result;
use crate::error::At;
use crate::replica::ledger::Ledger;
use crate::replica::machine::Machine;

/// So many processes of a machine can write at once. Each slot that is ever used makes the issuer's state longer.
const USUAL_SLOTS: u16 = 3;
/// A writer takes a further slot each time that it has tried the others this often, since their holders may be paused.
const TRIES_PER_SLOT: u16 = 200;
const TRY_PAUSE: Duration = Duration::from_millis(1);
/// Work on many ids lets other threads look ids up after this many.
const IDS_PER_TURN: usize = 2_000;

/// The catalog and the spare, as far as they can be read.
type StateFiles = [Option<Bytes>; 2];

/// Tells the time, for work that may take long.
pub type Clock<'a> = &'a dyn Fn() -> Timestamp;

/// What a service asks of a list.
#[derive(Clone, Debug)]
pub struct Change {
    /// Who asks, how soon, and whether it adds or removes.
    pub order: Order,
    /// In any order.
    pub ids: Vec<Id>,
}

/// A change as the log has it.
#[derive(Clone, Debug)]
pub struct Logged {
    /// When it was recorded, by the clock of the machine that did so.
    pub unix_ms: i64,
    /// The start of that machine's id.
    pub machine: String,
    /// What was asked.
    pub change: Change,
}

/// One list's log, read into memory. Any number of threads may share it, and other processes may have their own.
pub struct List {
    name: ClassName,
    urgent_part: ClassName,
    machine: Machine,
    machine_id: [u8; 6],
    book: Mutex<Book>,
    members: Mutex<Members>,
    folders: Mutex<Folders>,
    objects: Objects,
    /// The issuer's state, and the files that it was read from.
    ledger: Mutex<Option<(StateFiles, Arc<Ledger>)>>,
    signing: signer::Shared,
}

impl List {
    /// Reads this machine's copies of the log.
    fn open(machine: &Machine, name: &ClassName) -> Result<Self> {
        let urgent_part = name.urgent_part().ok_or_else(|| ListRefusal::LongName.of(name))?;
        let id = machine.id();
        let list = Self {
            name: name.clone(),
            urgent_part,
            machine: machine.clone(),
            machine_id: std::array::from_fn(|place| id[place]),
            book: Mutex::default(),
            members: Mutex::default(),
            folders: Folders::new(machine, name).into(),
            objects: Objects::default(),
            ledger: Mutex::default(),
            signing: signer::Shared::default(),
        };
        locked(&list.folders).read(&list.book, true)?;
        Ok(list)
    }

    /// Its class.
    pub fn name(&self) -> &ClassName {
        &self.name
    }

    /// Makes `changes` durable on this machine, with one sync of each folder, and returns a state that includes them.
    /// After a failure they may take effect all the same. A removal must have passed [`Self::has_seen`].
    pub fn record<'a>(&self, changes: impl IntoIterator<Item = &'a Change>, now: Timestamp) -> Result<Seen> {
        let mut by_order = HashMap::<_, (usize, Vec<_>)>::new();
        for (place, Change { order, ids }) in changes.into_iter().enumerate() {
            by_order.entry(order).or_insert((place, Vec::new())).1.extend(ids);
        }
        let in_turn = BTreeMap::from_iter(by_order.into_iter().map(|(order, (place, ids))| (place, (order, ids))));
        let mut folders = locked(&self.folders);
        let (stream, _slot) = self.take_stream()?;
        // A file that cannot be read must not stop a revocation, and the clock nearly always gives a later stamp.
        let _ = folders.read(&self.book, false);
        let now_us = now.unix_ms() as Stamp * 1000;
        let mut stamp = now_us.max(locked(&self.book).last_stamp(stream).saturating_add(1));
        // A removal leaves out what earlier ones took back, so it is only as durable as those are.
        let has_removal = in_turn.values().any(|(order, _)| order.removes.is_some());
        let (mut batches, mended) = (Vec::new(), if has_removal { folders.mend(&self.book) } else { Ok(()) });
        for (order, ids) in in_turn.into_values() {
            let takes = order.removes.as_ref().map(|seen| self.taken_back(&ids, seen)).unwrap_or_default();
            let head = Head { stream, stamp, lead_us: stamp - now_us, order: order.clone(), takes };
            batches.extend(Batch::of(&self.name, head, ids));
            stamp = batches.last().map_or(stamp, |last| last.head.stamp.saturating_add(1));
        }
        let both = folders.append(batches, &self.book)?.and(mended);
        // A shared store is the second copy. Without one, a restore of either folder would lose the change.
        both.or_else(|error| if self.machine.stores.remote.is_some() { Ok(()) } else { Err(error) })?;
        Ok(self.seen())
    }

    fn taken_back(&self, ids: &[&Id], seen: &Seen) -> Vec<u64> {
        let members = self.members();
        Vec::from_iter(BTreeSet::from_iter(ids.iter().flat_map(|id| members.taken_back(id.as_str(), seen))))
    }

    fn take_stream(&self) -> Result<(Stream, Lock)> {
        let mut tries = 0_u16;
        loop {
            for slot in 0..USUAL_SLOTS + tries / TRIES_PER_SLOT {
                if let Some(lock) = self.try_lock(&slot.to_string())? {
                    return Ok((Stream { machine: self.machine_id, slot }, lock));
                }
            }
            tries = tries.saturating_add(1);
            self.machine.disk.pause(TRY_PAUSE);
        }
    }

    fn try_lock(&self, name: &str) -> Result<Option<Lock>> {
        let (disk, path) = (&self.machine.disk, self.machine.paths.dir.join(folders::dir_of(&self.name)));
        let path = path.join("locks").join(name);
        let lock = disk.lock(&path, Wait::No).or_else(|error| match error.kind() {
            ErrorKind::NotFound => {
                disk.create_dir_all(&path, Access::Private).and_then(|()| disk.lock(&path, Wait::No))
            }
            _ => Err(error),
        });
        match lock {
            Err(error) if error.kind() == ErrorKind::WouldBlock => Ok(None),
            lock => lock.map(Some).at(path),
        }
    }

    /// Tells this machine's other processes that the caller will sign the list, unless one of them has said so. It only
    /// spares work, since any number may sign at once.
    pub fn try_lead(&self) -> Result<Option<Lock>> {
        self.try_lock("signer")
    }

    /// Gives a shared store all that this process has of the log. Once that succeeds, losing the machine loses nothing.
    pub fn upload(&self) -> Result<()> {
        self.machine.stores.shared().map_or(Ok(()), |store| self.upload_to(store))
    }

    /// Takes in what this machine's other processes have recorded, and returns whether there was anything.
    pub fn refresh(&self) -> Result<bool> {
        let mut folders = locked(&self.folders);
        let before = locked(&self.book).batches.len();
        folders.read(&self.book, false)?;
        Ok(locked(&self.book).batches.len() > before)
    }

    /// Takes in every change that was acknowledged before this call, on any machine that reached the shared store.
    pub fn download(&self) -> Result<()> {
        self.download_by(&self.machine)
    }

    fn download_by(&self, machine: &Machine) -> Result<()> {
        self.refresh()?;
        let Some(store) = machine.stores.shared() else { return Ok(()) };
        let downloaded = self.download_from(store);
        if !machine.only_looks {
            // The store has them, so a full disk here stops nothing.
            let _ = locked(&self.folders).mend(&self.book);
        }
        downloaded
    }

    /// Puts back what either folder or the store has lost, and packs their small files.
    pub fn tend(&self) -> Result<()> {
        let here = {
            let mut folders = locked(&self.folders);
            folders
                .read(&self.book, true)
                .and_then(|()| folders.mend(&self.book))
                .and_then(|()| folders.pack(&self.book))
        };
        if let Some(store) = self.machine.stores.shared() {
            self.download()?;
            self.upload_to(store)?;
            self.pack_objects(store)?;
        }
        here
    }

    /// The state that this process has of the list.
    pub fn seen(&self) -> Seen {
        locked(&self.book).tallies().seen()
    }

    /// Whether this process can tell which additions `seen` includes. It cannot if it lacks one, or has one that the
    /// state's reader lacked.
    pub fn has_seen(&self, seen: &Seen) -> bool {
        locked(&self.book).agrees_with(seen)
    }

    /// Whether the log lists `id`, signed or not.
    pub fn has(&self, id: &Id) -> bool {
        self.members().has(id.as_str())
    }

    fn has_removed(&self, id: &Id) -> bool {
        self.members().find(id.as_str()) == Some(false)
    }

    /// Every id that the log lists, in order.
    pub fn ids(&self) -> Vec<Id> {
        let batches = locked(&self.book).batches.clone();
        self.those_that_are(true, batches.iter().filter(|batch| batch.is_addition()))
    }

    /// Those of the ids of `batches` that are listed, or those that are not, in order.
    fn those_that_are<'a>(&self, is_listed: bool, batches: impl Iterator<Item = &'a Arc<Batch>>) -> Vec<Id> {
        let mut ids = Vec::from_iter(batches.flat_map(|batch| batch.ids()));
        ids.sort();
        ids.dedup();
        let chosen = ids.chunks(IDS_PER_TURN).flat_map(|some| {
            let members = self.members();
            Vec::from_iter(some.iter().filter(|id| members.has(id) == is_listed).filter_map(|id| id.parse().ok()))
        });
        chosen.collect()
    }

    fn members(&self) -> MutexGuard<'_, Members> {
        let mut members = locked(&self.members);
        let new = locked(&self.book).batches[members.taken..].to_vec();
        new.iter().for_each(|batch| members.take(batch));
        members
    }

    /// Every change, or every change of one id, oldest first.
    pub fn history(&self, id: Option<&Id>) -> impl Iterator<Item = Logged> {
        let mut batches = locked(&self.book).batches.clone();
        batches.retain(|batch| id.is_none_or(|id| batch.has(id.as_str())));
        batches.sort_by_key(|batch| (batch.head.stamp, batch.head.stream));
        batches.into_iter().map(move |batch| {
            let all = || batch.ids().filter_map(|id| id.parse().ok()).collect();
            let change = Change { order: batch.head.order.clone(), ids: id.map_or_else(all, |id| vec![id.clone()]) };
            Logged {
                unix_ms: (batch.head.recorded_us() / 1000) as i64,
                machine: hex::encode(batch.head.stream.machine),
                change,
            }
        })
    }

    /// The issuer's state as this machine last had it. While that stays the same, this costs two small reads.
    fn ledger(&self) -> Result<Arc<Ledger>> {
        let files = self.state_files();
        let cached = locked(&self.ledger).clone().filter(|(read_from, _)| *read_from == files);
        cached.map_or_else(|| self.keep(files, self.machine.without_store().look()?), |(_, ledger)| Ok(ledger))
    }

    /// The issuer's state as the store has it now.
    fn fresh_ledger(&self, machine: &Machine) -> Result<Arc<Ledger>> {
        self.keep(self.state_files(), machine.read()?)
    }

    fn keep(&self, files: StateFiles, ledger: Ledger) -> Result<Arc<Ledger>> {
        Ok(locked(&self.ledger).insert((files, ledger.into())).1.clone())
    }

    fn state_files(&self) -> StateFiles {
        let Machine { disk, paths, .. } = &self.machine;
        [&paths.catalog(), &paths.spare_copies()[0]].map(|path| disk.read(path).ok())
    }
}
