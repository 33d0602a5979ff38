//! Makes the next versions of a list's files. The two need not be published together, or in any order.

use bytes::Bytes;

use super::changes::{Batch, Entry, Mark};
use super::file::Header;
use super::fold::{Folded, replayed};
use super::id::{Key, Keys};
use super::{Finding, Id, ListError, ListFile, pair};

/// A base is folded once its records reach one part in this many of its sorted part. A fold makes each device write the
/// list twice, and the records cost each lookup's process memory and each new device a longer way.
const FOLD_SHARE: usize = 16;
/// Records of fewer bytes than this never call for a fold.
const FOLD_MIN_BYTES: usize = 16 * 1024;
/// A base is also folded before its records take this much of a device's memory.
pub(super) const FOLD_MEMORY_BYTES: usize = 3 << 20;
/// The urgent file keeps a change for this long, so that a device which is a week behind needs no base.
const KEPT_S: u64 = 8 * 86_400;
/// A base may be signed just after an urgent change by a machine that has not seen it. So a dropped change is taken to be
/// only in the bases from this long after it.
const MERGED_WITHIN_S: u64 = 6 * 3600;
/// It keeps this many changes however old they are, which cross a 4 kbit/s beam in under a minute.
const KEPT_MIN_IDS: u32 = 1024;
/// It keeps at most about this many that a base has, which take that beam five minutes.
const KEPT_MAX_IDS: u32 = 8192;
/// For small devices it keeps at most about this many bytes of them, which leaves room for 2,000 more urgent ids at once.
const SMALL_KEPT_BYTES: usize = 24 * 1024;
/// Changes are dropped only when one part in this many can go, since each device then writes the file afresh.
const TRIM_SHARE: u32 = 4;

/// The bundles of a list's two classes.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Files {
    /// Every id, as of its last routine release.
    pub base: Bytes,
    /// The recent urgent changes.
    pub urgent: Bytes,
}

/// The files that [`Editor::routine`] has changed. Neither is an urgent release.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Routine {
    /// The next base.
    pub base: Option<Bytes>,
    /// The next urgent file.
    pub urgent: Option<Bytes>,
}

/// The first files of a list. `now_s` is the time in seconds since 1970.
pub fn create(ids: impl IntoIterator<Item = Id>, now_s: u64) -> Files {
    let (keys, mark) = (ids.into_iter().map(|id| Key::of(&id)).collect::<Keys>().sorted(), now_s.max(1));
    let base = written(Folded::new(replayed(keys), mark));
    Files { base, urgent: Header { needs: mark, mark, runs: 0 }.encode().into() }
}

/// Whether a small device has room for a base with these ids, and for the changes that it gets before it is folded.
pub fn suits_small_devices(ids: impl IntoIterator<Item = Id>) -> bool {
    (create(ids, 0).base.len() + FOLD_MIN_BYTES) as u64 <= driftcast_base::MAX_SMALL_BUNDLE_BYTES
}

fn written(folded: Result<Folded, ListError>) -> Bytes {
    folded.and_then(|folded| folded.to_vec(usize::MAX)).ok().flatten().expect("keys in memory can be read").into()
}

fn opened(bytes: &Bytes) -> Result<ListFile, ListError> {
    ListFile::open_within(bytes.clone().into(), usize::MAX)
}

/// A list's newest files, open for changes. A clone shares their memory.
#[derive(Clone)]
pub struct Editor {
    files: Files,
    base: ListFile,
    urgent: ListFile,
    is_small: bool,
}

impl Editor {
    /// Reads both files through. They may be of any two versions, as after two machines have worked apart.
    pub fn open(files: Files) -> Result<Self, ListError> {
        let (base, urgent) = (opened(&files.base)?, opened(&files.urgent)?);
        let has_their_parts = base.header.needs == 0 && urgent.header.needs > 0 && urgent.header.runs == 0;
        if has_their_parts { Ok(Self { files, base, urgent, is_small: false }) } else { Err(ListError::NotAList) }
    }

    /// The files, with every change so far.
    pub fn files(&self) -> &Files {
        &self.files
    }

    /// Says whether the list is for small devices, whose urgent file must be short.
    pub fn set_small(&mut self, is_small: bool) {
        self.is_small = is_small;
    }

    /// The base's mark.
    pub fn mark(&self) -> u64 {
        self.base.mark()
    }

    /// Whether the base is as new as the urgent file needs. Until it is, no device calls an id clear.
    pub fn is_complete(&self) -> bool {
        self.urgent.completes(&self.base)
    }

    /// Whether a device that has both files finds `id` listed.
    pub fn contains(&self, id: &Id) -> bool {
        pair::look_up(id, Some(&self.base), Some(&self.urgent)) == Finding::Listed
    }

    /// Each id that it [contains](Self::contains).
    pub fn ids(&self) -> impl Iterator<Item = Id> + Send + use<> {
        pair::ids(&self.base, &self.urgent).flatten()
    }

    /// Whether [`Self::routine`] has work to do even with no changes, because the base lacks urgent ones.
    pub fn has_unmerged(&self) -> bool {
        !self.is_complete() || self.urgent.changes.entries().any(|it| self.is_unmerged(&it))
    }

    fn is_unmerged(&self, (key, entry): &(Key, Entry)) -> bool {
        match *entry {
            Entry::Listed(_) => self.slot(key).is_none(),
            Entry::Cleared(mark) => mark >= self.base.mark() && self.slot(key).is_some(),
            Entry::Absent => false,
        }
    }

    /// Where the base lists `key`.
    fn slot(&self, key: &Key) -> Option<u32> {
        if let Ok(Entry::Listed(slot)) = self.base.find(key) { Some(slot) } else { None }
    }

    /// The next urgent file, unless there is no change. An id that is in both slices is added. One that the base has is
    /// added too, since a device may have an older base.
    pub fn urgent(&mut self, add: &[Id], remove: &[Id]) -> Option<Bytes> {
        let added = add.iter().map(Key::of).collect::<Keys>().sorted();
        let cleared = remove.iter().map(Key::of).filter(|key| !added.contains(key)).collect();
        self.append_urgent(added, cleared).then(|| self.files.urgent.clone())
    }

    /// The next urgent file, which only says that the present base exists, unless it says so already. A device that has it
    /// and an older base knows that it is behind, as it should during a mass revocation.
    pub fn demand_base(&mut self) -> Option<Bytes> {
        let rise = self.base.mark().checked_sub(self.urgent.mark()).filter(|rise| *rise > 0)?;
        append(&mut self.files.urgent, &mut self.urgent, Batch { rise, ..Batch::default() });
        Some(self.files.urgent.clone())
    }

    fn append_urgent(&mut self, added: Keys, cleared: Keys) -> bool {
        let has_changes = added.len() + cleared.len() > 0;
        if has_changes {
            let rise = self.base.mark().saturating_sub(self.urgent.mark());
            append(&mut self.files.urgent, &mut self.urgent, Batch { rise, added, cleared, removed: Vec::new() });
        }
        has_changes
    }

    /// Gives the base these changes, and the urgent ones that it lacks. An id that is in both slices is added. `now_s` is
    /// the time in seconds since 1970, and a wrong one only makes the urgent file keep more or less.
    pub fn routine(&mut self, add: &[Id], remove: &[Id], now_s: u64) -> Routine {
        self.change_base(add, remove, Some(now_s))
    }

    /// As [`Self::routine`], for a signer that may not know of later bases. The urgent file drops nothing, since those would
    /// lack it. The base gets the lowest mark, so that it does not pass for one of them.
    pub fn routine_apart(&mut self, add: &[Id]) -> Routine {
        self.change_base(add, &[], None)
    }

    fn change_base(&mut self, add: &[Id], remove: &[Id], now_s: Option<u64>) -> Routine {
        let before = self.files.clone();
        let wanted = add.iter().map(Key::of).collect::<Keys>().sorted();
        let unwanted = remove.iter().map(Key::of).filter(|key| !wanted.contains(key)).collect::<Keys>().sorted();
        let is_urgent = |key: &Key| matches!(self.urgent.find(key), Ok(Entry::Listed(_)));
        let cleared = unwanted.iter().filter(is_urgent).collect();
        // A base that was made apart lacks additions that are older than it. They start their time afresh, since a device
        // may have that base for as long as any other.
        let is_overlooked = |(key, entry): &(Key, Entry)| {
            matches!(entry, Entry::Listed(slot) if self.urgent.changes.mark_at(*slot) < self.base.mark())
                && self.slot(key).is_none()
                && !unwanted.contains(key)
        };
        let overlooked = self.urgent.changes.entries().filter(is_overlooked).map(|(key, _)| key).collect();
        self.append_urgent(overlooked, cleared);
        now_s.into_iter().for_each(|now_s| self.trim(now_s));

        let mut batch = Batch::default();
        let unmerged: Vec<_> = self.urgent.changes.entries().filter(|it| self.is_unmerged(it)).collect();
        let urgent = unmerged.iter().map(|(key, entry)| (*key, matches!(entry, Entry::Listed(_))));
        let routine = wanted.iter().map(|key| (key, true)).chain(unwanted.iter().map(|key| (key, false)));
        for (key, is_listed) in urgent.filter(|(key, _)| !wanted.contains(key)).chain(routine) {
            match self.slot(&key) {
                None if is_listed => batch.added.push(&key),
                Some(slot) if !is_listed => batch.removed.push(slot),
                _ => {}
            }
        }
        // Only a later base ends an urgent removal.
        let returns = unmerged.iter().any(|(key, _)| wanted.contains(key));
        if batch.added.len() + batch.removed.len() > 0 || returns || !self.is_complete() {
            let least = self.base.mark().max(self.urgent.mark()).saturating_add(1).max(self.urgent.header.needs);
            batch.rise = least.max(now_s.unwrap_or(0)) - self.base.mark();
            append(&mut self.files.base, &mut self.base, batch);
            self.fold_if_due();
        }
        let changed = |new: &Bytes, old: Bytes| (*new != old).then(|| new.clone());
        Routine { base: changed(&self.files.base, before.base), urgent: changed(&self.files.urgent, before.urgent) }
    }

    fn fold_if_due(&mut self) {
        let (changes, base) = (&self.base.changes, self.base.clone());
        let allowed_bytes = FOLD_MIN_BYTES.max((self.files.base.len() - changes.record_bytes) / FOLD_SHARE);
        if changes.record_bytes > allowed_bytes || changes.memory_bytes > FOLD_MEMORY_BYTES {
            self.files.base = written(Folded::new(move || base.keys(), changes.mark()));
            self.base = opened(&self.files.base).expect("a folded base can be read");
        }
    }

    /// Drops the urgent file's oldest changes if that is due. Only those go that the present base has.
    fn trim(&mut self, now_s: u64) {
        let changes = &self.urgent.changes;
        let (slots, base_mark) = (changes.slots(), self.base.mark());
        let end = Mark { value: base_mark, slot: slots, offset: changes.record_bytes };
        let may_all_go = base_mark > changes.mark() || (base_mark == changes.mark() && !self.has_unmerged());
        let cuts = changes.marks.iter().copied().chain(may_all_go.then_some(end));
        let cuts = cuts.filter(|cut| cut.value <= base_mark);
        let is_old = |cut: &Mark| {
            now_s.saturating_sub(cut.value) >= KEPT_S + MERGED_WITHIN_S && slots - cut.slot >= KEPT_MIN_IDS
        };
        let by_age = cuts.clone().rfind(is_old);
        let by_count = cuts.clone().find(|cut| slots - cut.slot <= KEPT_MAX_IDS);
        let by_bytes = cuts.clone().find(|cut| self.is_small && end.offset - cut.offset <= SMALL_KEPT_BYTES);
        let cut = by_age.into_iter().chain(by_count).chain(by_bytes).max_by_key(|cut| cut.slot);
        if let Some(cut) =
            cut.filter(|cut| cut.slot > slots / TRIM_SHARE || (self.is_small && cut.offset > SMALL_KEPT_BYTES))
        {
            let kept = &self.files.urgent[self.files.urgent.len() - changes.record_bytes + cut.offset..];
            let needs = cut.value.saturating_add(MERGED_WITHIN_S).min(base_mark).max(self.urgent.header.needs);
            self.files.urgent = [&Header { needs, mark: cut.value, runs: 0 }.encode(), kept].concat().into();
            self.urgent = opened(&self.files.urgent).expect("it was cut between two records");
        }
    }
}

fn append(bytes: &mut Bytes, file: &mut ListFile, batch: Batch) {
    *bytes = [&bytes[..], &batch.encode()].concat().into();
    *file = file.extended(bytes.clone().into()).expect("a batch can be read back");
}
