//! Walks a tar file as Open Policy Agent does, and names whatever another reader could take differently.
//!
//! The `tar` crate only decodes the headers. Its own walk settles repeated and conflicting records in other ways than OPA.

use std::collections::{BTreeMap, BTreeSet};
use std::io::{self, Read};
use std::ops::Range;

use tar::{EntryType, Header};

const BLOCK_BYTES: u64 = 512;
/// OPA refuses a longer extension.
const MAX_EXTENSION_BYTES: u64 = 1 << 20;
/// The PAX records that change neither a file's name nor its content.
const HARMLESS_RECORDS: [&str; 8] = ["atime", "comment", "ctime", "gid", "gname", "mtime", "uid", "uname"];

/// Places in a header.
const NAME: Range<usize> = 0..100;
const SIZE: Range<usize> = 124..136;
const CHECKSUM: Range<usize> = 148..156;
const OTHER_NUMBERS: [Range<usize>; 6] = [100..108, 108..116, 116..124, 136..148, 329..337, 337..345];
const MAGIC: Range<usize> = 257..263;
const PREFIX: Range<usize> = 345..500;
const GNU_TIMES: Range<usize> = 345..369;

/// A file, folder or link in an archive.
pub struct Member<'a> {
    /// Which of those it is.
    pub kind: EntryType,
    /// Its permissions.
    pub mode: u32,
    /// Its name.
    pub path: Vec<u8>,
    /// What it links to, or nothing.
    pub target: Vec<u8>,
    /// Its bytes, which need not be read. The holes of a sparse file are left out.
    pub content: &'a mut dyn Read,
}

/// Something in an archive that not all readers take in the same way.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, thiserror::Error)]
#[allow(missing_docs, reason = "each variant's message describes it")]
pub enum Doubt {
    #[error("a file with more than one name, size or target")]
    Repeated,
    #[error("an extension record that is not shown")]
    UnknownRecord,
    #[error("a member that is no plain file, folder or link")]
    UnknownKind,
    #[error("a malformed header")]
    Malformed,
}

/// Calls `visit` for each member, and leaves `tar` behind the archive's end. `None` if it is no tar file, or `visit` fails.
pub fn walk(tar: &mut dyn Read, mut visit: impl FnMut(Member<'_>) -> Option<()>) -> Option<BTreeSet<Doubt>> {
    let mut walk = Walk::default();
    loop {
        let block = read_up_to(tar, BLOCK_BYTES)?;
        if block.is_empty() || block == [0; BLOCK_BYTES as usize] {
            return Some(walk.doubts);
        }
        let header = header_of(&block)?;
        let size = match header.entry_type() {
            EntryType::XHeader | EntryType::XGlobalHeader | EntryType::GNULongName | EntryType::GNULongLink => {
                walk.extension(header, tar)?
            }
            _ => walk.member(header, tar, &mut visit)?,
        };
        let padding = size.wrapping_neg() % BLOCK_BYTES;
        let is_padded = read_up_to(tar, padding)?.len() as u64 == padding;
        walk.doubt_if(!is_padded || !is_well_formed(header), Doubt::Malformed);
    }
}

#[derive(Default)]
struct Walk {
    doubts: BTreeSet<Doubt>,
    /// What the extensions so far say of the next member.
    records: BTreeMap<String, Vec<u8>>,
    long_name: Option<Vec<u8>>,
    long_link: Option<Vec<u8>>,
}

impl Walk {
    /// Takes in an extension, and returns its size.
    fn extension(&mut self, header: &Header, tar: &mut dyn Read) -> Option<u64> {
        let size = header.entry_size().ok().filter(|size| *size <= MAX_EXTENSION_BYTES)?;
        let body = read_up_to(tar, size).filter(|body| body.len() as u64 == size)?;
        let replaces_another = match header.entry_type() {
            EntryType::GNULongName => self.long_name.replace(until_nul(&body).into()).is_some(),
            EntryType::GNULongLink => self.long_link.replace(until_nul(&body).into()).is_some(),
            EntryType::XHeader => {
                let records = self.parse_records(&body, &["path", "linkpath", "size"])?;
                !std::mem::replace(&mut self.records, records).is_empty()
            }
            // OPA skips a global header, along with the extensions before it. Other readers apply both.
            _ => {
                self.parse_records(&body, &[])?;
                let long = self.long_name.take().or(self.long_link.take());
                !std::mem::take(&mut self.records).is_empty() || long.is_some()
            }
        };
        self.doubt_if(replaces_another, Doubt::Repeated);
        Some(size)
    }

    /// Each record is `LENGTH KEY=VALUE` and a line feed. The last of one key counts.
    fn parse_records(&mut self, mut body: &[u8], applied: &[&str]) -> Option<BTreeMap<String, Vec<u8>>> {
        let mut records = BTreeMap::new();
        while !body.is_empty() {
            let record = body.split_off(..decimal(split_at_first(body, b' ')?.0)?.try_into().ok()?)?;
            let (key, value) = split_at_first(split_at_first(record, b' ')?.1.strip_suffix(b"\n")?, b'=')?;
            let key = String::from_utf8_lossy(key);
            self.doubt_if(!HARMLESS_RECORDS.contains(&&*key) && !applied.contains(&&*key), Doubt::UnknownRecord);
            let is_repeated = records.insert(key.into_owned(), value.to_vec()).is_some();
            self.doubt_if(is_repeated, Doubt::Repeated);
        }
        Some(records)
    }

    /// Visits a member, and returns its size.
    fn member(
        &mut self,
        header: &Header,
        tar: &mut dyn Read,
        visit: &mut dyn FnMut(Member<'_>) -> Option<()>,
    ) -> Option<u64> {
        let (mut records, kind) = (std::mem::take(&mut self.records), header.entry_type());
        let (long_name, long_link) = (self.long_name.take(), self.long_link.take());
        let path = self.extended(long_name, records.remove("path")).unwrap_or_else(|| path_of(header));
        let sparse = Sparse::of(&records);
        let path = records.remove("GNU.sparse.name").filter(|it| sparse.is_some() && !it.is_empty()).unwrap_or(path);
        let target = self.extended(long_link, records.remove("linkpath"));
        let target = target.unwrap_or_else(|| header.link_name_bytes().unwrap_or_default().into());
        let in_header = header.entry_size().ok()?;
        let stated = self.extended(None, records.remove("size")).map_or(Some(in_header), |it| decimal(&it))?;
        let is_folder_or_link = kind.is_dir() || kind.is_symlink() || kind.is_hard_link();
        let is_device = kind.is_character_special() || kind.is_block_special() || kind.is_fifo();
        let size = if is_folder_or_link || is_device { 0 } else { stated };
        self.doubt_if(size != in_header || size != stated, Doubt::Repeated);
        self.doubt_if(!is_folder_or_link && (!kind.is_file() || path.ends_with(b"/")), Doubt::UnknownKind);

        let mut content = tar.take(size);
        if sparse == Some(Sparse::MapInContent) {
            skip_sparse_map(&mut content)?;
        }
        visit(Member { kind, mode: header.mode().unwrap_or(0), path, target, content: &mut content })?;
        io::copy(&mut content, &mut io::sink()).ok()?;
        (content.limit() == 0).then_some(size)
    }

    /// The value that takes the place of a header's field, if any does.
    fn extended(&mut self, gnu: Option<Vec<u8>>, pax: Option<Vec<u8>>) -> Option<Vec<u8>> {
        self.doubt_if(gnu.is_some() && pax.is_some(), Doubt::Repeated);
        self.doubt_if(gnu.iter().chain(&pax).any(|it| it.is_empty() || it.contains(&0)), Doubt::Malformed);
        gnu.into_iter().chain(pax).find(|value| !value.is_empty())
    }

    fn doubt_if(&mut self, holds: bool, doubt: Doubt) {
        self.doubts.extend(holds.then_some(doubt));
    }
}

/// Where a sparse file has the list of its parts.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Sparse {
    MapInRecords,
    MapInContent,
}

impl Sparse {
    /// `None` for a plain file. OPA takes one of an unknown version for that.
    fn of(records: &BTreeMap<String, Vec<u8>>) -> Option<Self> {
        let value = |key: &str| records.get(&format!("GNU.sparse.{key}")).map_or(&[][..], Vec::as_slice);
        let has_map = !value("map").is_empty() || !value("offset").is_empty();
        match (value("major"), value("minor")) {
            (b"0", b"0" | b"1") => Some(Self::MapInRecords),
            (b"", b"") if has_map => Some(Self::MapInRecords),
            (b"1", b"0") => Some(Self::MapInContent),
            _ => None,
        }
    }
}

/// The map fills whole blocks. It has a line with the number of parts, and two lines for each.
fn skip_sparse_map(content: &mut dyn Read) -> Option<()> {
    let (mut map, mut lines, mut parts) = (Vec::new(), 0, None);
    while parts.is_none_or(|parts: u64| lines <= parts.saturating_mul(2)) {
        let block = read_up_to(content, BLOCK_BYTES)?;
        if block.len() as u64 != BLOCK_BYTES || map.len() as u64 > MAX_EXTENSION_BYTES {
            return None;
        }
        lines += block.iter().filter(|byte| **byte == b'\n').count() as u64;
        if parts.is_none() {
            map.extend(block);
            if lines > 0 {
                parts = Some(decimal(split_at_first(&map, b'\n')?.0)?);
            }
        }
    }
    Some(())
}

/// `None` unless the checksum is right. Some writers have summed the bytes as signed numbers.
fn header_of(block: &[u8]) -> Option<&Header> {
    let header = (block.len() as u64 == BLOCK_BYTES).then(|| Header::from_byte_slice(block))?;
    let bytes = || block.iter().enumerate().map(|(at, byte)| if CHECKSUM.contains(&at) { b' ' } else { *byte });
    let sums: [i64; 2] = [bytes().map(i64::from).sum(), bytes().map(|byte| i64::from(byte as i8)).sum()];
    sums.contains(&header.cksum().ok()?.into()).then_some(header)
}

fn path_of(header: &Header) -> Vec<u8> {
    let bytes = header.as_bytes();
    let (prefix, name) = (until_nul(&bytes[PREFIX]), until_nul(&bytes[NAME]));
    if bytes[MAGIC] == *b"ustar\0" && !prefix.is_empty() { [prefix, b"/", name].concat() } else { name.into() }
}

/// Whether its numbers are plain, and all readers agree on whether its name has a prefix.
fn is_well_formed(header: &Header) -> bool {
    let bytes = header.as_bytes();
    let is_digit = |byte: &u8| (b'0'..=b'7').contains(byte);
    let is_octal = |field: Range<usize>| {
        let mut words = bytes[field].split(|byte| b" \0".contains(byte)).filter(|word| !word.is_empty());
        words.next().unwrap_or_default().iter().all(is_digit) && words.next().is_none()
    };
    let is_number = |field: Range<usize>| bytes[field.start] >= 0x80 || is_octal(field);
    let has_clear_prefix = bytes[PREFIX.start] == 0
        || (header.as_ustar().is_some() && !bytes.ends_with(b"tar\0"))
        || (header.as_gnu().is_some() && bytes[GNU_TIMES].iter().all(|byte| *byte == 0 || is_digit(byte)));
    has_clear_prefix && is_octal(SIZE) && is_octal(CHECKSUM) && OTHER_NUMBERS.into_iter().all(is_number)
}

fn read_up_to(tar: &mut dyn Read, len: u64) -> Option<Vec<u8>> {
    let mut bytes = Vec::with_capacity(len as usize);
    tar.take(len).read_to_end(&mut bytes).ok().map(|_| bytes)
}

fn split_at_first(bytes: &[u8], separator: u8) -> Option<(&[u8], &[u8])> {
    bytes.iter().position(|byte| *byte == separator).map(|at| (&bytes[..at], &bytes[at + 1..]))
}

fn until_nul(bytes: &[u8]) -> &[u8] {
    split_at_first(bytes, 0).map_or(bytes, |(before, _)| before)
}

fn decimal(digits: &[u8]) -> Option<u64> {
    str::from_utf8(digits).ok()?.parse().ok()
}
