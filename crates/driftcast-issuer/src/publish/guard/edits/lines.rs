//! The lines of the text in a bundle, the same however it was saved, formatted or packed.

use std::collections::BTreeMap;
use std::fmt::{self, Display, Formatter};
use std::hash::{BuildHasher, Hasher};

use base64::Engine;
use base64::prelude::{BASE64_STANDARD, BASE64_URL_SAFE_NO_PAD};
use driftcast_format::MAX_BUNDLE_BYTES;
use rustc_hash::FxBuildHasher;
use serde_json::value::RawValue;

use crate::guard::{streams, tarball};

/// Wrappers and levels of JSON are opened to this depth. Each costs one more pass over its content.
const MAX_DEPTH: usize = 12;
/// Shorter text that is valid base64 is more likely a word or an id.
const MIN_BASE64_CHARS: usize = 60;
const TAR_MAGIC_AT: usize = 257;

/// A hash. A collision could only let a mistake through.
pub(super) type Key = u64;

/// A line, a value in JSON, or a block of PEM.
pub(super) struct Line<'a> {
    /// The archive's member and the headings that it stands under, each with ": " after it.
    scope: &'a str,
    text: &'a [u8],
    /// The start of `text` that says what the rest is, unless [`label`] is to find that.
    label: Option<&'a [u8]>,
}

impl Line<'_> {
    pub fn key(&self) -> Key {
        // The order of an object's members does not count.
        match self.text.first() {
            Some(b'{') => self.text.split(|byte| *byte == b',').map(|it| self.hash(it)).fold(0, Key::wrapping_add),
            _ => self.hash(self.text),
        }
    }

    pub fn label(&self) -> Key {
        self.hash(self.label.unwrap_or_else(|| label(self.text)))
    }

    /// What parts its fields does not count, since editors and spreadsheets change that.
    fn hash(&self, text: &[u8]) -> Key {
        let is_gap = |byte: u8| matches!(byte, 0..=b' ' | b',' | b';' | b':' | b'"' | b'{' | b'}');
        let (mut hasher, mut kept, mut len, mut was_gap) = (FxBuildHasher.build_hasher(), [0; 64], 0, true);
        hasher.write(self.scope.as_bytes());
        for &byte in &text[..text.iter().rposition(|byte| !is_gap(*byte)).map_or(0, |last| last + 1)] {
            kept[len] = if is_gap(byte) { b' ' } else { byte };
            len += usize::from(!(was_gap && is_gap(byte)));
            was_gap = is_gap(byte);
            if len == kept.len() {
                hasher.write(&kept);
                len = 0;
            }
        }
        hasher.write(&kept[..len]);
        hasher.finish()
    }
}

impl Display for Line<'_> {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        write!(f, "{}{}", self.scope, String::from_utf8_lossy(self.text))
    }
}

/// Visits the lines of all text in `bundle`. `None` if it has no text, or part of it is damaged or too large to unpack.
pub(super) fn each(bundle: &[u8], visit: &mut dyn FnMut(Line<'_>)) -> Option<()> {
    let mut reader = Reader { visit, room_bytes: MAX_BUNDLE_BYTES as usize, has_text: false };
    reader.file(bundle, "", 0).filter(|()| reader.has_text)
}

struct Reader<'a> {
    visit: &'a mut dyn FnMut(Line<'_>),
    /// How much more may be unpacked.
    room_bytes: usize,
    has_text: bool,
}

impl Reader<'_> {
    fn file(&mut self, bytes: &[u8], scope: &str, depth: usize) -> Option<()> {
        let depth = Some(depth + 1).filter(|depth| *depth <= 2 * MAX_DEPTH)?;
        // A folder's name often has a date or a version in it.
        let scope_of = |path: &[u8]| {
            format!("{scope}{}: ", String::from_utf8_lossy(path.rsplit(|byte| *byte == b'/').next().unwrap_or(path)))
        };
        if bytes.get(TAR_MAGIC_AT..).is_some_and(|it| it.starts_with(b"ustar")) && bytes[..TAR_MAGIC_AT].contains(&0) {
            let walked = tarball::walk(&mut &*bytes, |member| {
                let mut content = Vec::new();
                member.content.read_to_end(&mut content).ok()?;
                self.file(&content, &scope_of(&member.path), depth)
            });
            return walked.map(drop);
        }
        if bytes.starts_with(streams::ZIP_SIGNATURE) {
            let mut rest = bytes;
            while let Some(start) = memchr::memmem::find(rest, streams::ZIP_SIGNATURE) {
                let member = streams::ZipMember::at(&rest[start..])?;
                let (content, used) = match member.stored() {
                    Some(stored) => (stored.to_vec(), rest.len() - start - member.data.len() + stored.len()),
                    None => self.unpack(&rest[start..])?,
                };
                self.file(&content, &scope_of(member.name), depth)?;
                rest = &rest[start + used..];
            }
            return Some(());
        }
        if streams::starts_stream(bytes) {
            let (content, _) = self.unpack(bytes)?;
            return self.file(&content, scope, depth);
        }
        let decoded = encoding_rs::Encoding::for_bom(bytes).map(|(encoding, _)| encoding.decode(bytes).0);
        let text = decoded.as_ref().map_or(bytes, |text| text.as_bytes());
        if let Some(content) = encoded(text) {
            return self.file(&content, scope, depth);
        }
        if !is_text(text) {
            return Some(());
        }
        self.has_text = true;
        let is_json = matches!(text.trim_ascii_start().first(), Some(b'{' | b'['));
        match is_json.then(|| serde_json::from_slice(text).ok()).flatten() {
            Some(json) => self.json(json, scope, depth),
            None => self.text(text, scope, depth),
        }
    }

    /// The content of the stream that `bytes` start with, and the stream's length.
    fn unpack(&mut self, bytes: &[u8]) -> Option<(Vec<u8>, usize)> {
        let mut content = Vec::new();
        let unpacked = streams::unpack(bytes, &mut |part| {
            content.extend_from_slice(part);
            content.len() <= self.room_bytes
        });
        self.room_bytes = self.room_bytes.checked_sub(content.len())?;
        unpacked.flaw.is_none().then_some((content, unpacked.used))
    }

    /// A line that ends in a colon or an opening bracket is a heading of those that are indented under it.
    fn text(&mut self, text: &[u8], scope: &str, depth: usize) -> Option<()> {
        let (mut scope, mut headings, mut rest) = (scope.to_owned(), Vec::<(usize, usize)>::new(), text);
        let mut may_have_pem = true;
        while !rest.is_empty() {
            if may_have_pem && rest.starts_with(b"-----BEGIN ") {
                may_have_pem = false;
                if let Some((block, len)) = pem_block(rest) {
                    self.pem(&block, &scope, depth)?;
                    (rest, may_have_pem) = (&rest[len..], true);
                    continue;
                }
            }
            let (whole, after) = rest.split_at(memchr::memchr2(b'\n', b'\r', rest).map_or(rest.len(), |end| end + 1));
            rest = after;
            // In a list, each line but the last has a comma after it.
            let (line, indent) = (whole.trim_ascii(), whole.len() - whole.trim_ascii_start().len());
            let line = line.strip_suffix(b",").unwrap_or(line);
            let Some((last, start)) = line.split_last() else { continue };
            while let Some((_, scope_len)) = headings.pop_if(|(heading_indent, _)| *heading_indent >= indent) {
                scope.truncate(scope_len);
            }
            if let Some((name, items)) = named_list(line) {
                (self.visit)(Line { scope: &scope, text: name, label: None });
                let scope = format!("{scope}{}: ", String::from_utf8_lossy(name));
                let items = items.split(|byte| *byte == b',').map(<[u8]>::trim_ascii).filter(|item| !item.is_empty());
                items.for_each(|text| (self.visit)(Line { scope: &scope, text, label: None }));
                continue;
            }
            (self.visit)(Line { scope: &scope, text: line, label: None });
            if b":{[".contains(last) && headings.len() < MAX_DEPTH && start.len() < MIN_BASE64_CHARS {
                headings.push((indent, scope.len()));
                scope = format!("{scope}{}: ", String::from_utf8_lossy(start.trim_ascii()));
            }
        }
        Some(())
    }

    fn pem(&mut self, block: &pem::Pem, scope: &str, depth: usize) -> Option<()> {
        if has_text_inside(block.contents()) {
            return self.file(block.contents(), scope, depth);
        }
        let text = format!("{} with SHA-256 {}", block.tag(), hex::encode(driftcast_format::sha256(block.contents())));
        (self.visit)(Line { scope, text: text.as_bytes(), label: Some(block.tag().as_bytes()) });
        Some(())
    }

    /// JSON has no lines of its own. Each item of an array counts as one, and so does each value outside those.
    fn json(&mut self, value: &RawValue, scope: &str, depth: usize) -> Option<()> {
        let text = value.get();
        match text.as_bytes().first().filter(|_| depth < MAX_DEPTH) {
            Some(b'{') => {
                let members: BTreeMap<String, &RawValue> = serde_json::from_str(text).ok()?;
                members.into_iter().try_for_each(|(name, it)| self.json(it, &format!("{scope}{name}: "), depth + 1))
            }
            Some(b'[') => serde_json::from_str::<Vec<&RawValue>>(text).ok()?.into_iter().try_for_each(|item| {
                if item.get().contains('[') { self.json(item, scope, depth + 1) } else { self.value(item, scope) }
            }),
            _ => match encoded(text.trim_matches('"').as_bytes()).filter(|content| has_text_inside(content)) {
                Some(content) => self.file(&content, scope, depth),
                None => self.value(value, scope),
            },
        }
    }

    fn value(&mut self, value: &RawValue, scope: &str) -> Option<()> {
        (self.visit)(Line { scope, text: value.get().as_bytes(), label: Some(&[]) });
        Some(())
    }
}

fn is_text(bytes: &[u8]) -> bool {
    bytes.iter().fold(u8::MAX, |least, byte| least.min(*byte)) >= b'\t'
}

fn has_text_inside(bytes: &[u8]) -> bool {
    streams::starts_stream(bytes) || (is_text(bytes) && str::from_utf8(bytes).is_ok())
}

/// What stands before a line's colon or equals sign, unless a digit comes first. Then it is the first word.
fn label(line: &[u8]) -> &[u8] {
    match line.iter().position(|byte| byte.is_ascii_digit() || b":=".contains(byte)) {
        Some(end) if !line[end].is_ascii_digit() => &line[..end],
        _ => line.split(|byte| !byte.is_ascii_alphabetic()).find(|word| !word.is_empty()).unwrap_or_default(),
    }
}

/// The start and the items of a line such as `revoked := {1, 2}`, whose items count as lines under a heading.
fn named_list(line: &[u8]) -> Option<(&[u8], &[u8])> {
    let line = line.strip_suffix(b";").unwrap_or(line);
    let (name, items) = line.split_last().filter(|(last, _)| b"]}".contains(last)).and_then(|(_, start)| {
        let open = memchr::memchr2(b'[', b'{', start)?;
        Some((start[..open].trim_ascii(), &start[open + 1..]))
    })?;
    matches!(name.last(), Some(b':' | b'=')).then_some((name, items))
}

/// The block that `text` starts with, and its length.
fn pem_block(text: &[u8]) -> Option<(pem::Pem, usize)> {
    let end = memchr::memmem::find(text, b"-----END ")?;
    let len = memchr::memchr2(b'\n', b'\r', &text[end..]).map_or(text.len(), |len| end + len);
    Some((pem::parse(&text[..len]).ok()?, len))
}

/// The content of a text that is all base64, or the payload of one that is a signed token.
fn encoded(text: &[u8]) -> Option<Vec<u8>> {
    let text = Some(text.trim_ascii()).filter(|text| text.len() >= MIN_BASE64_CHARS)?;
    if text.starts_with(b"eyJ")
        && let [_header, payload, _signature] = Vec::from_iter(text.splitn(4, |byte| *byte == b'.'))[..]
    {
        return BASE64_URL_SAFE_NO_PAD.decode(payload).ok();
    }
    // A list of ids can be valid base64 too, but its lines are short or in one case, or it has padding between them.
    let start = &text[..MIN_BASE64_CHARS];
    let is_likely = start.iter().all(|byte| byte.is_ascii_alphanumeric() || b"+/".contains(byte))
        && start.iter().any(u8::is_ascii_uppercase)
        && start.iter().any(u8::is_ascii_lowercase);
    let digits = || Vec::from_iter(text.iter().copied().filter(|byte| !byte.is_ascii_whitespace()));
    is_likely.then(|| BASE64_STANDARD.decode(digits()).ok())?
}
