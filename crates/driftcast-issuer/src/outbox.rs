//! What leaves the issuer: parcels for its relay, and for carrying by hand.

use std::collections::{BTreeMap, BTreeSet};
use std::task::Poll;

use driftcast_format::parcel::{Parcel, ParcelPayload};
use driftcast_format::payload::{PayloadId, PayloadSpec};
use driftcast_format::statement::{Kind, Release, Statement};
use driftcast_format::{Bytes, ClassName};

use crate::replica::downloads::{self, Downloads};
use crate::replica::ledger::Ledger;
use crate::replica::machine::Machine;
use crate::replica::state::Entry;
use crate::replica::stores::Stores;
use crate::replica::{shortcuts, signing, upkeep};
use crate::store::Head;
use crate::{IssuerError, Result};

/// All that the issuer can hand over.
#[derive(Clone, Debug, Default)]
pub struct Export {
    /// The roots, and each class's release with its payloads.
    pub parcel: Parcel,
    /// The classes of which a payload is missing, damaged or unreadable.
    pub lacking: Vec<ClassName>,
}

/// What has been handed to the relay so far.
#[derive(Clone, Debug, Default)]
pub struct Cursor {
    /// The store's head when all that it holds had been handed over.
    head: Option<Head>,
    /// The spare's file when [`cached_news`] last looked at it.
    spare: Option<Bytes>,
    epoch: u32,
    releases: BTreeMap<ClassName, Release>,
    /// The releases that were held back for want of a payload, and whether the relay has since heard of each anyway.
    withheld: BTreeMap<ClassName, (Release, bool)>,
    /// The releases whose payloads are being downloaded.
    begun: BTreeMap<ClassName, Outgoing>,
    /// The classes whose release was handed over without some payload of its staged release.
    unstaged: BTreeSet<ClassName>,
}

impl Cursor {
    fn has_handed_all_of(&self, release: &Release) -> bool {
        self.releases.get(&release.class) == Some(release) && !self.unstaged.contains(&release.class)
    }

    pub(crate) fn withheld(&self) -> Vec<ClassName> {
        self.withheld.keys().cloned().collect()
    }

    /// The relay may fetch from the fleet what the issuer has lost, but it beams only what the issuer has handed it.
    pub(crate) fn note_heard(&mut self, heard: &[Release]) {
        for (_, is_heard) in self.withheld.values_mut().filter(|(release, _)| heard.contains(release)) {
            (*is_heard, self.head) = (true, None);
        }
    }
}

pub(crate) fn export(machine: &Machine) -> Result<Export> {
    let read = if machine.only_looks { Machine::read } else { signing::renewed_ledger };
    until_steady(machine, read, |ledger| match pack(&machine.stores, ledger, &mut Cursor::default(), None, true) {
        (_, Some(outage @ IssuerError::Unavailable { .. })) => Err(outage),
        (mut export, _) => {
            // The shortcuts go last, so that a class's first release in a parcel is its newest.
            let is_newest = |statement: &Statement| ledger.offers().any(|(_, (_, it))| it.statement() == statement);
            export.parcel.statements.sort_by_cached_key(|it| it.head().kind == Kind::Release && !is_newest(it));
            Ok((export.lacking.clone(), export))
        }
    })
}

/// A release to hand over, and where its payloads are.
#[derive(Clone, Debug)]
struct Outgoing {
    entry: Entry,
    release: Release,
    /// How many of its payloads go with it.
    payloads: usize,
}

impl Outgoing {
    fn whole(entry: &Entry, release: &Release) -> Self {
        Self { entry: entry.clone(), release: release.clone(), payloads: release.payloads().count() }
    }

    /// The urgent release that routine ones have replaced, with the payloads that bring it to a device which had one
    /// before it. It goes however little has followed, since a device's check may reject that.
    fn shortcut(stores: &Stores, ledger: &Ledger, entry: &Entry, newest: &Release) -> Option<Self> {
        let (entry, release) = shortcuts::find(stores, ledger, entry, newest)?;
        ledger.trust.upholds(&release).then(|| Self { entry, payloads: release.segments.len().max(1), release })
    }
}

/// Repeats `work` while a class whose files it missed has been published since, which may have removed them.
pub(crate) fn until_steady<T>(
    machine: &Machine,
    read: impl Fn(&Machine) -> Result<Ledger>,
    work: impl Fn(&Ledger) -> Result<(Vec<ClassName>, T)>,
) -> Result<T> {
    let mut ledger = read(machine)?;
    loop {
        let (lacking, outcome) = work(&ledger)?;
        if lacking.is_empty() {
            return Ok(outcome);
        }
        let earlier = std::mem::replace(&mut ledger, read(machine)?);
        if lacking.iter().all(|class| earlier.offered(class) == ledger.offered(class)) {
            return Ok(outcome);
        }
    }
}

/// With `downloads` it waits for no payload of a shared store, and a later call gives the releases that need one.
pub(crate) fn news(
    machine: &Machine,
    cursor: &mut Cursor,
    mut downloads: Option<&mut Downloads>,
) -> Result<Option<Parcel>> {
    let head = machine.stores.main().head()?;
    let is_unchanged = head.is_some() && head == cursor.head;
    if !downloads.as_mut().is_some_and(|downloads| downloads.collect(!is_unchanged)) && is_unchanged {
        return Ok(None);
    }
    cursor.head = None;
    let (ledger, unfinished) = match signing::renewed_ledger(machine) {
        Ok(ledger) => (ledger, None),
        // A store that refuses this machine's writes still has the others' releases.
        Err(error @ IssuerError::Unavailable { .. }) => (machine.look()?, Some(error)),
        Err(error) => (machine.read()?, Some(error)),
    };
    let handed = cursor.releases.clone();
    let (mut export, mut failure) = pack(&machine.stores, &ledger, cursor, downloads.as_deref_mut(), true);
    if let Some(downloads) = downloads {
        if export.parcel == Parcel::default() && failure.is_none() && downloads.wait_briefly() {
            (export, failure) = pack(&machine.stores, &ledger, cursor, Some(downloads), true);
        }
        let unsent = ledger.offers().filter(|(_, (_, release))| !cursor.has_handed_all_of(release));
        let unsent = unsent.map(|(_, (_, release))| release).chain(cursor.begun.values().map(|it| &it.release));
        downloads.keep_only(unsent.flat_map(|release| release.all_payloads()));
    }
    // A machine that only relays has no publication to clear its cache.
    let new = cursor.releases.iter().filter(|(class, release)| handed.get(*class) != Some(release));
    let new: Vec<_> = new.map(|(class, _)| class).collect();
    if machine.stores.shared().is_some() && !new.is_empty() {
        let _ = upkeep::sweep_local(machine, &new);
    }
    let failure = unfinished.or(failure);
    cursor.head = head.filter(|_| failure.is_none());
    if export.parcel == Parcel::default() { failure.map_or(Ok(None), Err) } else { Ok(Some(export.parcel)) }
}

/// The news that the spare and the cache hold in full. It never waits for a shared store.
pub(crate) fn cached_news(machine: &Machine, cursor: &mut Cursor) -> Option<Parcel> {
    let spare = machine.disk.read(&machine.paths.spare_copies()[0]).ok()?;
    if cursor.spare.replace(spare.clone()) == Some(spare) {
        return None;
    }
    let alone = machine.without_store();
    let (export, _) = pack(&alone.stores, &alone.read().ok()?, cursor, None, false);
    Some(export.parcel).filter(|parcel| *parcel != Parcel::default())
}

/// What came of looking for some payloads.
#[derive(Default)]
struct Search {
    found: Vec<(PayloadId, ParcelPayload)>,
    /// For each that is missing, the failure to read it, if there was one.
    lacks: Vec<Option<IssuerError>>,
    is_coming: bool,
}

impl Search {
    fn of<'a>(
        specs: impl Iterator<Item = &'a PayloadSpec>,
        mut read: impl FnMut(&PayloadSpec) -> Poll<Result<Option<ParcelPayload>>>,
    ) -> Self {
        let mut search = Self::default();
        for spec in specs {
            match read(spec) {
                Poll::Pending => search.is_coming = true,
                Poll::Ready(Ok(Some(payload))) => search.found.push((spec.id, payload)),
                Poll::Ready(lacking) => search.lacks.push(lacking.err()),
            }
        }
        search
    }
}

/// Also returns the first failure to read a payload, which holds up no other class.
///
/// A release that lacks a payload is left for the next call: devices that heard of a decision which nobody can deliver
/// would refuse the one before it. A repeat may go alone, if `sends_bare_repeats`, since devices have its payloads.
///
/// A revocation, or a release that is being downloaded, goes before its routine successor, which may be far larger. For
/// the same reason a general release never waits for the payloads of its staged one. It is handed over again when those
/// are all here.
fn pack(
    stores: &Stores,
    ledger: &Ledger,
    cursor: &mut Cursor,
    mut downloads: Option<&mut Downloads>,
    sends_bare_repeats: bool,
) -> (Export, Option<IssuerError>) {
    let (mut export, mut failure, mut handed) = (Export::default(), None, BTreeSet::new());
    export.parcel.statements.extend(ledger.trust.roots().iter().skip(cursor.epoch as usize).cloned());
    cursor.epoch = ledger.trust.epoch();
    cursor
        .withheld
        .retain(|class, (withheld, _)| ledger.offered(class).is_some_and(|(_, offered)| offered == withheld));
    let mut unsent: Vec<_> = ledger.offers().filter(|(_, (_, it))| !cursor.has_handed_all_of(it)).collect();
    // A retirement frees the slot that a new class may need.
    unsent.sort_by_key(|(_, (entry, release))| (!release.retires, !entry.mark.is_urgent()));
    let begun = std::mem::take(&mut cursor.begun);
    let with_earlier = unsent.into_iter().flat_map(|(class, (entry, release))| {
        let brings_urgent = |it: &Release| it.urgent == release.urgent && (it == release || ledger.trust.upholds(it));
        let earlier = match begun.get(class).filter(|it| brings_urgent(&it.release)) {
            Some(begun) => (begun.release.version < release.version).then(|| begun.clone()),
            None if cursor.releases.get(class).is_some_and(brings_urgent) => None,
            None => Outgoing::shortcut(stores, ledger, entry, release),
        };
        earlier.map(|it| (class, it, true)).into_iter().chain([(class, Outgoing::whole(entry, release), false)])
    });
    for (class, outgoing, is_superseded) in with_earlier.collect::<Vec<_>>() {
        let Outgoing { entry, release, payloads } = &outgoing;
        if cursor.begun.contains_key(class) {
            continue;
        }
        let mut read = |spec: &PayloadSpec| match &mut downloads {
            Some(downloads) => downloads.poll(stores, class, entry, spec),
            None => Poll::Ready(downloads::read(stores, class, entry, spec)),
        };
        // Even those that the relay was handed before: it evicts them if it hears a thief's release.
        let Search { found, lacks, is_coming } = Search::of(release.payloads().take(*payloads), &mut read);
        let (is_lacking, may_come) = (!lacks.is_empty(), lacks.iter().any(Option::is_some));
        failure = failure.or(lacks.into_iter().flatten().find(|_| !is_superseded));
        if is_coming {
            cursor.begun.insert(class.clone(), outgoing.clone());
        }
        if is_coming || (is_superseded && is_lacking) {
            continue;
        }
        let staged = release.all_payloads().skip(release.payloads().count()).filter(|_| !is_superseded);
        let staged = Search::of(staged, read);
        let is_unstaged = staged.is_coming || !staged.lacks.is_empty();
        export.lacking.extend((is_lacking || !staged.lacks.is_empty()).then(|| class.clone()));
        failure = failure.or(staged.lacks.into_iter().flatten().next());
        if is_unstaged && cursor.releases.get(class) == Some(release) {
            continue;
        }
        let is_heard = cursor.withheld.remove(class).is_some_and(|(_, is_heard)| is_heard);
        if !is_lacking || (!may_come && (is_heard || (sends_bare_repeats && release.repeats.is_some()))) {
            let fresh = found.into_iter().chain(staged.found).filter(|(id, _)| handed.insert(*id));
            export.parcel.payloads.extend(fresh.map(|(_, payload)| payload));
            export.parcel.statements.push(release.statement().clone());
            cursor.releases.insert(class.clone(), release.clone());
            cursor.unstaged.remove(class);
            cursor.unstaged.extend(is_unstaged.then(|| class.clone()));
        } else {
            cursor.withheld.insert(class.clone(), (release.clone(), is_heard));
        }
    }
    (export, failure)
}
