//! This machine's two copies of a list's log: in the issuer's directory, and in its spare, which outlives a restore.
//!
//! A writer appends to a *segment* of its own, under the same name in both. Every other file is written once. A file is
//! removed only after another has been saved with all of its batches, so no lock guards either folder.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::path::PathBuf;
use std::sync::{Arc, Mutex};

use driftcast_format::{Bytes, ClassName, sha256};
use driftcast_store::disk::{Unsynced, if_present};
use driftcast_store::{Access, Disk, locked};

use super::batch::{self, Batch, Stamp, Stream};
use super::book::Book;
use super::holdings::{Holdings, MAX_FILE_BYTES, PACK_FROM_FILES, in_files};
use crate::Result;
use crate::error::At;
use crate::replica::machine::Machine;
use crate::store::{Directory, Store};

const SEGMENT: &str = ".segment";
const PACK: &str = ".pack";

pub(super) fn dir_of(list: &ClassName) -> String {
    format!("lists/{list}")
}

pub(super) struct Folders {
    disk: Arc<dyn Disk>,
    list: ClassName,
    both: [Folder; 2],
    segment: Option<Segment>,
    is_spare_read: bool,
}

/// The file that this process appends to.
struct Segment {
    name: String,
    len: u64,
    /// Its last batch.
    end: (Stream, Stamp),
}

struct Folder {
    path: PathBuf,
    store: Directory,
    holdings: Holdings,
    /// The length of each file when it was last read.
    lengths: BTreeMap<String, u64>,
}

impl Folders {
    pub fn new(Machine { disk, paths, stores, .. }: &Machine, list: &ClassName) -> Self {
        let both = [(&paths.dir, &stores.local), (&paths.floor, &stores.spare)].map(|(top, store)| Folder {
            path: top.join(dir_of(list)),
            store: store.clone(),
            holdings: Holdings::default(),
            lengths: BTreeMap::new(),
        });
        Self { disk: disk.clone(), list: list.clone(), both, segment: None, is_spare_read: false }
    }

    /// Takes in what other processes have written. Every writer uses both folders, so either is enough, and the spare's
    /// is needed only after a restore or a failure.
    pub fn read(&mut self, book: &Mutex<Book>, with_spare: bool) -> Result<()> {
        let [directory, spare] = &mut self.both;
        match directory.read(&*self.disk, &self.list, book) {
            Ok(()) if !with_spare && self.is_spare_read => Ok(()),
            first => {
                let second = spare.read(&*self.disk, &self.list, book);
                self.is_spare_read = second.is_ok();
                first.or(second)
            }
        }
    }

    /// Saves `batches`, which are of one stream, and enters them in the book if either folder has them. Returns the
    /// failure of a folder that has not.
    pub fn append(&mut self, batches: Vec<Batch>, book: &Mutex<Book>) -> Result<Result<()>> {
        let Some((first, last)) = batches.first().zip(batches.last()) else { return Ok(Ok(())) };
        let (bytes, stream, end) = (Bytes::from(batch::joined(&batches)), first.head.stream, last.head.stamp);
        // After a failure the segment may end in half a batch, or a sync may pass over what was lost. So it is given up.
        let open = self.segment.take().filter(|Segment { name, len, end }| {
            let is_whole = |folder: &Folder| folder.lengths.get(name) == Some(len);
            *end == (stream, locked(book).last_stamp(stream))
                && *len < MAX_FILE_BYTES / 2
                && self.both.iter().all(is_whole)
        });
        let new = || format!("{}.{}-{:020}{SEGMENT}", hex::encode(stream.machine), stream.slot, first.head.stamp);
        let (name, len) = open.map_or_else(|| (new(), 0), |open| (open.name, open.len));
        let (disk, paths) = (&*self.disk, self.both.each_ref().map(|folder| folder.path.join(&name)));
        let write = |place: usize| match len {
            0 => disk
                .create_dir_all(&self.both[place].path, Access::Public)
                .and_then(|()| disk.write(&paths[place], bytes.clone(), Access::Public)),
            _ => disk.append(&paths[place], bytes.clone()),
        };
        let outcomes = [0, 1].map(|place| write(place).at(&paths[place]));
        let written = Vec::from_iter([0, 1].into_iter().filter(|place| outcomes[*place].is_ok()));
        let [first, second] = outcomes;
        let outcome = first.and(second);
        if written.is_empty() {
            return outcome.map(Ok);
        }
        let dirs = written.iter().filter(|_| len == 0).map(|place| Unsynced::Dir(&self.both[*place].path));
        let syncs = Vec::from_iter(written.iter().map(|place| Unsynced::File(&paths[*place])).chain(dirs));
        disk.sync_together(&syncs).at(&paths[written[0]])?;

        let (len, mut book) = (len + bytes.len() as u64, locked(book));
        let numbers = Vec::from_iter(batches.into_iter().map(|batch| book.insert(batch)));
        for place in written {
            self.both[place].holdings.add(&name, &numbers, len);
            self.both[place].lengths.insert(name.clone(), len);
        }
        self.segment = Some(Segment { name, len, end: (stream, end) });
        Ok(outcome)
    }

    /// Gives each folder the batches that it lacks.
    pub fn mend(&mut self, book: &Mutex<Book>) -> Result<()> {
        let mend = |folder: &mut Folder| {
            let numbers = folder.holdings.lacking(locked(book).batches.len());
            let lacking = Vec::from_iter(numbers.iter().copied().zip(locked(book).pick(&numbers)));
            in_files(&lacking, |(_, batch)| batch.frame.len()).try_for_each(|run| {
                folder.save(&self.list, &Vec::from_iter(run.iter().map(|(number, _)| *number)), book).map(drop)
            })
        };
        self.both.each_mut().map(mend).into_iter().collect()
    }

    /// Replaces many small files by one.
    pub fn pack(&mut self, book: &Mutex<Book>) -> Result<()> {
        for folder in &mut self.both {
            // Only the last segment of a stream may still grow. The others are whole once they have been read again.
            let mut closed = BTreeSet::from_iter(folder.lengths.keys().cloned());
            let segments = folder.lengths.keys().filter(|name| name.ends_with(SEGMENT));
            let last = BTreeMap::from_iter(segments.map(|name| (name.split('-').next(), name)));
            last.into_values().for_each(|name| _ = closed.remove(name));
            folder.read(&*self.disk, &self.list, book)?;
            let Some((mut old, numbers)) = folder.holdings.to_pack(PACK_FROM_FILES, |name| closed.contains(name))
            else {
                continue;
            };
            let new = folder.save(&self.list, &numbers, book)?;
            old.retain(|name| *name != new);
            folder.store.remove(&Vec::from_iter(old.iter().map(|name| format!("{}/{name}", dir_of(&self.list)))))?;
            old.iter().for_each(|name| folder.forget(name));
        }
        Ok(())
    }
}

impl Folder {
    fn read(&mut self, disk: &dyn Disk, list: &ClassName, book: &Mutex<Book>) -> Result<()> {
        // A file that goes missing has been packed, and the next listing has the pack.
        while !self.read_listed(disk, list, book)? {}
        Ok(())
    }

    /// Returns whether every listed file was still there.
    fn read_listed(&mut self, disk: &dyn Disk, list: &ClassName, book: &Mutex<Book>) -> Result<bool> {
        let entries = if_present(disk.list(&self.path)).at(&self.path)?.unwrap_or_default().into_iter();
        let files = entries.filter(|entry| !entry.is_dir && [SEGMENT, PACK].iter().any(|it| entry.name.ends_with(it)));
        let listed = BTreeMap::from_iter(files.map(|entry| (entry.name, entry.len_bytes)));
        let gone = self.lengths.iter().filter(|(name, len)| listed.get(*name).is_none_or(|now| now < len));
        Vec::from_iter(gone.map(|(name, _)| name.clone())).iter().for_each(|name| self.forget(name));
        let (mut is_whole, mut failure) = (true, Ok(()));
        for (name, len) in listed {
            if self.lengths.get(&name) != Some(&len) {
                match if_present(self.read_file(disk, list, (&name, len), book)).at(self.path.join(&name)) {
                    Ok(found) => is_whole &= found.is_some(),
                    Err(error) => failure = Err(error),
                }
            }
        }
        failure.map(|()| is_whole)
    }

    fn read_file(
        &mut self,
        disk: &dyn Disk,
        list: &ClassName,
        (name, len): (&str, u64),
        book: &Mutex<Book>,
    ) -> io::Result<()> {
        let (path, known) = (self.path.join(name), self.holdings.files.get(name).map(|held| held.bytes));
        let from = known.unwrap_or(0);
        let (batches, end) = Batch::all_in(list, &disk.read_range(&path, from..len)?);
        // Its writer may not have synced it yet, and nothing may be signed that a power cut could take from the log.
        let syncs = [Unsynced::File(&path), Unsynced::Dir(&self.path)];
        match disk.sync_together(&syncs[..1 + usize::from(known.is_none())]) {
            Err(error) if error.kind() == io::ErrorKind::ReadOnlyFilesystem => {}
            synced => synced?,
        }
        let mut book = locked(book);
        let numbers = Vec::from_iter(batches.into_iter().map(|batch| book.insert(batch)));
        self.holdings.add(name, &numbers, from + end as u64);
        self.lengths.insert(name.into(), len);
        Ok(())
    }

    /// Returns the new file's name.
    fn save(&mut self, list: &ClassName, numbers: &[usize], book: &Mutex<Book>) -> Result<String> {
        let batches = locked(book).pick(numbers);
        let bytes = Bytes::from(batch::joined(batches.iter().map(|batch| &**batch)));
        let (name, len) = (hex::encode(&sha256(&bytes)[..16]) + PACK, bytes.len() as u64);
        self.store.put(&[(format!("{}/{name}", dir_of(list)), bytes)])?;
        self.forget(&name);
        self.holdings.add(&name, numbers, len);
        self.lengths.insert(name.clone(), len);
        Ok(name)
    }

    fn forget(&mut self, name: &str) {
        self.holdings.forget(name);
        self.lengths.remove(name);
    }
}
