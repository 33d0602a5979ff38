//! The change between two bundles, for a person to read. The proposer must not be able to hide any of it: whatever cannot
//! be shown is named, and no byte of a bundle reaches the terminal as a control character.

use std::collections::{BTreeMap, BTreeSet};
use std::io::Read;
use std::time::{Duration, Instant};

use driftcast_core::{MAX_BUNDLE_BYTES, sha256};
use driftcast_issuer::guard::tarball::{self, Doubt, Member};
use flate2::read::MultiGzDecoder;
use similar::{Algorithm, ChangeTag, capture_diff_slices_deadline, group_diff_ops};

const MAX_SHOWN_LINES: usize = 2_000;
const MAX_COMPARED_LINES: usize = 4_000_000;
const MAX_MEMBERS: usize = 100_000;
const CONTEXT_LINES: usize = 3;
/// A longer line, such as all of a JSON file, is compared in pieces that end with its commas.
const LONG_LINE_BYTES: usize = 200;
/// After this the comparison is still right, but no longer the shortest.
const PATIENCE: Duration = Duration::from_secs(5);
/// Unicode counts these as letters or symbols, and yet they are drawn as nothing.
const BLANKS: &str = "\u{115f}\u{1160}\u{2800}\u{3164}\u{ffa0}\u{fffc}\u{13441}\u{13442}\u{1d159}";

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
    let ([(old, old_doubts), (new, new_doubts)], deadline, mut lines) =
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
    for (which, doubts) in [("present", old_doubts), ("proposed", new_doubts)] {
        let effect = "so a program may find other files in it than are shown";
        shown.extend(doubts.iter().map(|doubt| format!("CAUTION: the {which} archive has {doubt}, {effect}")));
    }
    shown.extend(shown.is_empty().then(|| "the files are the same, and only their packing differs".into()));
    shown.extend(
        (hidden > 0).then(|| format!("CAUTION: {hidden} more lines are not shown; read them with --extract DIR")),
    );
    shown
}

/// Text without the characters that could move a terminal's cursor, reorder a line, or not show at all.
pub fn escaped(text: &str) -> String {
    let shown = |c: char| match c {
        '"' | '\'' | '\\' | '\t' => c.to_string(),
        _ if BLANKS.contains(c) => c.escape_unicode().to_string(),
        _ => c.escape_debug().to_string(),
    };
    let (words, trailing_space) = text.split_at(text.trim_end_matches([' ', '\t']).len());
    words.chars().map(shown).chain([trailing_space.escape_unicode().to_string()]).collect()
}

/// A second line for one that is not ASCII, since a letter of another script can look just like a Latin one.
fn spelling(text: &str) -> Option<String> {
    let spelt = |c: char| if c.is_ascii() { c.to_string() } else { c.escape_unicode().to_string() };
    let spelt = (!text.is_ascii()).then(|| String::from_iter(escaped(text).chars().map(spelt)))?;
    Some(format!("\nCAUTION: that line is not all ASCII: {spelt}"))
}

fn members(bundle: &[u8]) -> (Members, BTreeSet<Doubt>) {
    let mut unzipped = Vec::new();
    let read = MultiGzDecoder::new(bundle).take(MAX_BUNDLE_BYTES + 1).read_to_end(&mut unzipped);
    let is_gzip = read.is_ok_and(|len| len as u64 <= MAX_BUNDLE_BYTES);
    let (name, content) = if is_gzip { ("the bundle, inside gzip", &unzipped[..]) } else { ("the bundle", bundle) };
    untar(content).unwrap_or_else(|| ([(name.into(), content.into())].into(), BTreeSet::new()))
}

/// `None` unless `content` is a tar file with nothing after it.
fn untar(tar: &[u8]) -> Option<(Members, BTreeSet<Doubt>)> {
    let (mut rest, mut members, mut list) = (tar, Members::new(), String::new());
    let doubts = tarball::walk(&mut rest, |Member { kind, mode, path, target, content }| {
        let (path, mut bytes) = (path.escape_ascii(), Vec::new());
        let to = if target.is_empty() { "" } else { " to " };
        list += &format!("{kind:?} {mode:o} {path}{to}{}\n", target.escape_ascii());
        content.read_to_end(&mut bytes).ok()?;
        // A reader may take either of two files with one name.
        let name = format!("\"{path}\"");
        let again =
            if members.contains_key(&name) { format!(" again, as file {}", members.len() + 1) } else { "".into() };
        members.insert(name + &again, bytes);
        (members.len() <= MAX_MEMBERS).then_some(())
    })?;
    members.extend((!list.is_empty()).then(|| ("the list of files".into(), list.into())));
    (rest.iter().all(|byte| *byte == 0) && members.is_empty() == tar.is_empty()).then_some((members, doubts))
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
            let caution = || spelling(text).filter(|_| change.tag() != ChangeTag::Equal).unwrap_or_default();
            lines.add(|| format!("{} {}{end}{}", change.tag(), escaped(text), caution()));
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
