//! The change between two bundles, for a person to read. The proposer must not be able to hide any of it: whatever cannot
//! be shown is named, and no byte of a bundle reaches the terminal as a control character.

use std::collections::{BTreeMap, BTreeSet};
use std::io::Read;
use std::time::{Duration, Instant};

use driftcast_core::{MAX_BUNDLE_BYTES, sha256};
use flate2::read::MultiGzDecoder;
use similar::{Algorithm, capture_diff_slices_deadline, group_diff_ops};

const MAX_SHOWN_LINES: usize = 2_000;
const MAX_COMPARED_LINES: usize = 4_000_000;
const MAX_MEMBERS: usize = 100_000;
const CONTEXT_LINES: usize = 3;
/// A longer line, such as all of a JSON file, is compared in pieces that end with its commas.
const LONG_LINE_BYTES: usize = 200;
/// After this the comparison is still right, but no longer the shortest.
const PATIENCE: Duration = Duration::from_secs(5);

/// A bundle's files, by their headings.
type Members = BTreeMap<String, Vec<u8>>;

#[derive(Default)]
struct Lines {
    shown: Vec<String>,
    hidden: usize,
}

impl Lines {
    fn add(&mut self, line: impl FnOnce() -> String) {
        if self.shown.len() < MAX_SHOWN_LINES { self.shown.push(line()) } else { self.hidden += 1 }
    }
}

/// The lines to show.
pub fn describe(present: &[u8], proposed: &[u8]) -> Vec<String> {
    if present == proposed {
        return vec!["the bundle stays the same".into()];
    }
    let ([old, new], deadline, mut lines) =
        ([present, proposed].map(members), Instant::now() + PATIENCE, Lines::default());
    for name in old.keys().chain(new.keys()).collect::<BTreeSet<_>>() {
        let (how, old, new): (_, &[u8], &[u8]) = match (old.get(name), new.get(name)) {
            (Some(old), Some(new)) if old != new => ("changed", old, new),
            (None, Some(new)) => ("added", &[], new),
            (Some(old), None) => ("removed", old, &[]),
            _ => continue,
        };
        lines.add(|| format!("{how}: {}", escaped(name)));
        compare(old, new, deadline, &mut lines);
    }
    let Lines { mut shown, hidden } = lines;
    shown.extend(shown.is_empty().then(|| "the files are the same, and only their packing differs".into()));
    shown.extend(
        (hidden > 0).then(|| format!("CAUTION: {hidden} more lines are not shown; read them with --extract DIR")),
    );
    shown
}

/// Text without the characters that could move a terminal's cursor, reorder a line, or not show at all.
pub fn escaped(text: &str) -> String {
    let shown = |c: char| if "\"'\\\t".contains(c) { c.to_string() } else { c.escape_debug().to_string() };
    text.chars().map(shown).collect()
}

fn members(bundle: &[u8]) -> Members {
    let mut unzipped = Vec::new();
    let read = MultiGzDecoder::new(bundle).take(MAX_BUNDLE_BYTES + 1).read_to_end(&mut unzipped);
    let is_gzip = read.is_ok_and(|len| len as u64 <= MAX_BUNDLE_BYTES);
    let (name, content) = if is_gzip { ("the bundle, inside gzip", &unzipped[..]) } else { ("the bundle", bundle) };
    untar(content).unwrap_or_else(|| [(name.into(), content.into())].into())
}

/// `None` unless `content` is a tar file with nothing after it.
fn untar(content: &[u8]) -> Option<Members> {
    let (mut archive, mut members, mut list) = (tar::Archive::new(content), Members::new(), String::new());
    for entry in archive.entries().ok()? {
        let mut entry =
            entry.ok().filter(|it| !it.header().entry_type().is_gnu_sparse() && members.len() < MAX_MEMBERS)?;
        let (path, mut bytes) = (entry.path_bytes().escape_ascii().to_string(), Vec::new());
        let target = entry.link_name_bytes().map(|it| format!(" to {}", it.escape_ascii())).unwrap_or_default();
        list += &format!("{:?} {:o} {path}{target}\n", entry.header().entry_type(), entry.header().mode().ok()?);
        entry.read_to_end(&mut bytes).ok()?;
        // A reader may take either of two files with one name.
        let name = format!("\"{path}\"");
        let again =
            if members.contains_key(&name) { format!(" again, as file {}", members.len() + 1) } else { "".into() };
        members.insert(name + &again, bytes);
    }
    members.extend((!list.is_empty()).then(|| ("the list of files".into(), list.into())));
    archive
        .into_inner()
        .iter()
        .all(|byte| *byte == 0)
        .then_some(members)
        .filter(|it| it.is_empty() == content.is_empty())
}

fn compare(old: &[u8], new: &[u8], deadline: Instant, lines: &mut Lines) {
    let (Some(old), Some(new)) = (pieces(old), pieces(new)) else {
        let (from, to, hash) = (old.len(), new.len(), hex::encode(sha256(new)));
        lines.add(|| "CAUTION: it is not text, or has too many lines; read it with --extract DIR".into());
        return lines.add(|| format!("         {from} bytes become {to}, sha256 {hash}"));
    };
    let steps = capture_diff_slices_deadline(Algorithm::Myers, &old, &new, Some(deadline));
    for (place, group) in group_diff_ops(steps, CONTEXT_LINES).iter().enumerate() {
        if place > 0 {
            lines.add(|| "...".into());
        }
        for change in group.iter().flat_map(|step| step.iter_changes(&old, &new)) {
            let (text, end) = change.value().strip_suffix('\n').map_or((change.value(), " \\"), |line| (line, ""));
            lines.add(|| format!("{} {}{end}", change.tag(), escaped(text)));
        }
    }
}

fn pieces(bytes: &[u8]) -> Option<Vec<&str>> {
    let lines = str::from_utf8(bytes).ok()?.split_inclusive('\n');
    let mut pieces = lines.flat_map(|line| line.split_inclusive(if line.len() > LONG_LINE_BYTES { ',' } else { '\n' }));
    Some(pieces.by_ref().take(MAX_COMPARED_LINES).collect()).filter(|_| pieces.next().is_none())
}

#[cfg(test)]
mod tests;
