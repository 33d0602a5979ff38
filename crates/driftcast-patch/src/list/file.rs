//! One of a list's two files, opened for lookups.
//!
//! The file has no index, since that would cost every link bytes. Opening reads the file once, and notes the first key and
//! a hash of each *page* of its sorted part. A lookup then reads one page, and believes it only if it has that hash.

use std::sync::Arc;

use bytes::Bytes;
use driftcast_base::{Blob, MAX_BUNDLE_BYTES, hash};
use sha2::{Digest, Sha256};

use super::ListError;
use super::changes::{Changes, Entry, Stream};
use super::id::{Key, Keys};
pub(super) use super::records::Header;
use super::run::{Cursor, Head, MAX_KEY_BYTES};

/// A page has about this many bytes, which are read and hashed in a microsecond, and a number of keys within these limits.
const PAGE_BYTES: u32 = 800;
const PAGE_KEYS: [u32; 2] = [16, 200];
/// No page, header or head of a run is longer.
const MAX_PAGE_BYTES: usize = PAGE_KEYS[1] as usize * MAX_KEY_BYTES;
const WINDOW_BYTES: u64 = 128 * 1024;
/// The memory that a file's changes may take on a device. An issuer folds long before that.
pub(super) const MAX_CHANGES_BYTES: usize = 64 << 20;

/// A list's base or its urgent file. It holds about a twentieth of its sorted part in memory, and all the later changes.
#[derive(Clone)]
pub struct ListFile {
    blob: Blob,
    hasher: Sha256,
    pub(super) header: Header,
    sorted: Arc<Sorted>,
    pub(super) changes: Arc<Changes>,
    limit_bytes: usize,
}

#[derive(Default)]
struct Sorted {
    first_keys: Keys,
    pages: Vec<Page>,
    heads: Vec<Head>,
}

/// Some neighbouring keys of one run.
struct Page {
    /// Where its keys after the first start.
    offset: u32,
    len: u16,
    run: u8,
    left_in_group: u8,
    first_slot: u32,
    hash: [u8; 8],
}

/// Reads a file from its start, and hashes what it reads.
struct Scan {
    rest: Blob,
    window: Bytes,
    offset: u32,
    hasher: Sha256,
}

impl Scan {
    /// Lets `read` take up to a page from the front, and returns the bytes that it took too.
    fn next<T>(&mut self, read: impl FnOnce(&mut &[u8]) -> Result<T, ListError>) -> Result<(T, Bytes), ListError> {
        if self.window.len() < MAX_PAGE_BYTES && !self.rest.is_empty() {
            let more = self.rest.split_to(WINDOW_BYTES).to_bytes()?;
            self.hasher.update(&more);
            self.window = [&self.window[..], &more].concat().into();
        }
        let mut bytes = &self.window[..];
        let value = read(&mut bytes)?;
        let taken = self.window.len() - bytes.len();
        self.offset += taken as u32;
        Ok((value, self.window.split_to(taken)))
    }
}

impl ListFile {
    /// Reads all of `blob`. Compare [`Self::sha256`] with the release's before believing it.
    pub fn open(blob: Blob) -> Result<Self, ListError> {
        Self::open_within(blob, MAX_CHANGES_BYTES)
    }

    pub(super) fn open_within(blob: Blob, limit_bytes: usize) -> Result<Self, ListError> {
        if blob.len() > u64::from(u32::MAX) {
            return Err(ListError::NotAList);
        }
        let mut scan = Scan { rest: blob.clone(), window: Bytes::new(), offset: 0, hasher: Sha256::new() };
        let (header, _) = scan.next(Header::read)?;
        let (mut sorted, mut count) = (Sorted::default(), 0);
        for _ in 0..header.runs {
            count = sorted.scan_run(&mut scan, count)?;
        }
        let Scan { rest, window, mut hasher, .. } = scan;
        let rest = read_records(&rest, limit_bytes)?;
        hasher.update(&rest);
        let changes = Changes::new(count, header.mark).extended(&[&[window, rest].concat()], limit_bytes)?;
        Ok(Self { blob, hasher, header, sorted: sorted.into(), changes: changes.into(), limit_bytes })
    }

    /// The file that `open` gives, if its hash `is_signed`. Nothing is read if `earlier` is that file, and only the end if it
    /// is that file's start.
    pub fn signed(
        earlier: Option<Self>,
        is_signed: impl Fn([u8; 32]) -> bool,
        open: impl FnOnce() -> Result<Blob, ListError>,
    ) -> Result<Self, ListError> {
        if let Some(same) = earlier.as_ref().filter(|earlier| is_signed(earlier.sha256())) {
            return Ok(same.clone());
        }
        let blob = open()?;
        match earlier.filter(|earlier| earlier.sha256_as_start_of(&blob).is_some_and(&is_signed)) {
            Some(earlier) => earlier.extended(blob),
            None => Self::open(blob),
        }
        .and_then(|file| if is_signed(file.sha256()) { Ok(file) } else { Err(ListError::Damaged) })
    }

    fn sha256_as_start_of(&self, longer: &Blob) -> Option<[u8; 32]> {
        let mut pieces = longer.slice(self.blob.len()..u64::MAX).pieces();
        let hasher = pieces.try_fold(self.hasher.clone(), |hasher, piece| Some(hasher.chain_update(piece.ok()?)));
        Some(hasher?.finalize().into())
    }

    /// The file after records have been appended to it. Only those are read from `longer`.
    pub(super) fn extended(&self, longer: Blob) -> Result<Self, ListError> {
        let records = read_records(&longer.slice(self.blob.len()..u64::MAX), self.limit_bytes)?;
        let changes = Changes::clone(&self.changes).extended(&[&records], self.limit_bytes)?;
        let hasher = self.hasher.clone().chain_update(&records);
        Ok(Self { blob: longer, hasher, changes: changes.into(), ..self.clone() })
    }

    /// The hash of the bytes from which it answers.
    pub fn sha256(&self) -> [u8; 32] {
        self.hasher.clone().finalize().into()
    }

    /// A base's mark rises with each version. An urgent file has the mark of the newest base that its signer knew.
    pub fn mark(&self) -> u64 {
        self.changes.mark()
    }

    pub(super) fn find(&self, key: &Key) -> Result<Entry, ListError> {
        if let Some(entry) = self.changes.find(key) {
            return Ok(entry);
        }
        let Some(index) = self.sorted.first_keys.count_up_to(key).checked_sub(1) else { return Ok(Entry::Absent) };
        let mut page = self.sorted.read(index, &self.blob)?;
        while page.cursor.key.bytes() < key.bytes() {
            page.skip_group_below(key);
            if !page.advance()? {
                break;
            }
        }
        let is_found = page.cursor.key.bytes() == key.bytes();
        Ok(if is_found { self.changes.unless_removed(page.slot) } else { Entry::Absent })
    }

    /// The keys of the sorted part alone.
    pub(super) fn sorted_keys(&self) -> Stream {
        let (sorted, blob) = (self.sorted.clone(), self.blob.clone().reading_ahead(WINDOW_BYTES));
        let (mut indexes, mut open) = (0..sorted.pages.len(), None::<OpenPage>);
        let mut next = move || {
            if !open.as_mut().map_or(Ok(false), OpenPage::advance)? {
                open = indexes.next().map(|index| sorted.read(index, &blob)).transpose()?;
            }
            Ok(open.as_ref().map(|page| page.cursor.key))
        };
        Box::new(std::iter::from_fn(move || next().transpose()))
    }

    /// The keys that it lists, in order.
    pub(super) fn keys(&self) -> Stream {
        self.changes.clone().over(self.sorted_keys(), 0)
    }
}

/// Records take no less memory than they have bytes, so a file with too many is refused unread.
fn read_records(records: &Blob, limit_bytes: usize) -> Result<Bytes, ListError> {
    let fits = records.len() <= MAX_BUNDLE_BYTES.min(limit_bytes as u64);
    if fits { Ok(records.to_bytes()?) } else { Err(ListError::TooManyChanges) }
}

impl Sorted {
    /// Notes the pages of the next run, whose first key has the slot `first_slot`. It returns the slot after its last.
    fn scan_run(&mut self, scan: &mut Scan, first_slot: u32) -> Result<u32, ListError> {
        let (head, _) = scan.next(Head::read)?;
        let is_in_order = self.heads.last().is_none_or(|last| last.shape < head.shape);
        let end = first_slot.checked_add(head.count).filter(|_| is_in_order).ok_or(ListError::Damaged)?;
        let (mut cursor, run) = (Cursor::start(head)?, self.heads.len() as u8);
        self.heads.push(head);
        let page_keys = (PAGE_BYTES / cursor.suffix_bytes() as u32).clamp(PAGE_KEYS[0], PAGE_KEYS[1]);
        for first_slot in (first_slot..end).step_by(page_keys as usize) {
            scan.next(|bytes| cursor.advance(bytes).map(|key| self.first_keys.push(key)))?;
            let (offset, left_in_group, count) = (scan.offset, cursor.left_in_group, page_keys.min(end - first_slot));
            let ((), bytes) = scan.next(|bytes| (1..count).try_for_each(|_| cursor.advance(bytes).map(drop)))?;
            let (len, hash) = (bytes.len() as u16, hash::cut(&[&bytes]));
            self.pages.push(Page { offset, len, run, left_in_group, first_slot, hash });
        }
        Ok(end)
    }

    fn read(&self, index: usize, blob: &Blob) -> Result<OpenPage, ListError> {
        let (page, key) = (&self.pages[index], Key::from_bytes(self.first_keys.get(index)));
        let bytes = blob.slice(page.offset.into()..u64::from(page.offset) + u64::from(page.len)).to_bytes()?;
        if hash::cut(&[&bytes]) != page.hash {
            return Err(ListError::Damaged);
        }
        let cursor = Cursor::after(self.heads[usize::from(page.run)], key, page.left_in_group);
        Ok(OpenPage { cursor, slot: page.first_slot, bytes, at: 0 })
    }
}

/// A page that has been read, and one of its keys.
struct OpenPage {
    cursor: Cursor,
    slot: u32,
    bytes: Bytes,
    at: usize,
}

impl OpenPage {
    /// Passes over the rest of the group, as far as the page has it, if its prefix is below that of `key`.
    fn skip_group_below(&mut self, key: &Key) {
        let (own, suffix_bytes) = (self.cursor.key.bytes(), self.cursor.suffix_bytes());
        if !key.bytes().starts_with(&own[..own.len() - suffix_bytes]) {
            let count = usize::from(self.cursor.left_in_group).min((self.bytes.len() - self.at) / suffix_bytes);
            self.cursor.left_in_group -= count as u8;
            (self.slot, self.at) = (self.slot + count as u32, self.at + count * suffix_bytes);
        }
    }

    /// Moves on to the next key, and says whether there is one.
    fn advance(&mut self) -> Result<bool, ListError> {
        let mut rest = &self.bytes[self.at..];
        if rest.is_empty() {
            return Ok(false);
        }
        self.cursor.advance(&mut rest)?;
        (self.slot, self.at) = (self.slot + 1, self.bytes.len() - rest.len());
        Ok(true)
    }
}
