//! The change between two bundles, for a person to read. The proposer must not be able to hide any of it: whatever cannot
//! be shown is named, and no byte of a bundle reaches the terminal as a control character.

use std::collections::{BTreeMap, BTreeSet};
use std::io::Read;
use std::time::{Duration, Instant};

use driftcast_core::{MAX_BUNDLE_BYTES, sha256};
use flate2::read::MultiGzDecoder;
use similar::{Algorithm, capture_diff_slices_deadline, group_diff_ops};

const MAX_SHOWN_LINES: usize = 2_000;
const MAX_MEMBERS: usize = 100_000;
const CONTEXT_LINES: usize = 3;
/// A longer line, such as all of a JSON file, is compared in pieces that end with its commas.
const LONG_LINE_BYTES: usize = 200;
/// After this the comparison is still right, but no longer the shortest.
const PATIENCE: Duration = Duration::from_secs(5);

/// A bundle's files, by their headings.
type Members = BTreeMap<String, Vec<u8>>;

/// The lines to show.
pub fn describe(present: &[u8], proposed: &[u8]) -> Vec<String> {
    if present == proposed {
        return vec!["the bundle stays the same".into()];
    }
    let ([old, new], deadline, mut lines) = ([present, proposed].map(members), Instant::now() + PATIENCE, Vec::new());
    for name in old.keys().chain(new.keys()).collect::<BTreeSet<_>>() {
        let (how, old, new): (_, &[u8], &[u8]) = match (old.get(name), new.get(name)) {
            (Some(old), Some(new)) if old != new => ("changed", old, new),
            (None, Some(new)) => ("added", &[], new),
            (Some(old), None) => ("removed", old, &[]),
            _ => continue,
        };
        lines.push(format!("{how}: {}", escaped(name)));
        lines.extend(compare(old, new, deadline));
    }
    if lines.is_empty() {
        lines.push("the files are the same, and only their packing differs".into());
    }
    if let Some(hidden @ 1..) = lines.len().checked_sub(MAX_SHOWN_LINES) {
        lines.truncate(MAX_SHOWN_LINES);
        lines.push(format!("CAUTION: {hidden} more lines are not shown; read them with --extract DIR"));
    }
    lines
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

fn compare(old: &[u8], new: &[u8], deadline: Instant) -> Vec<String> {
    let (Ok(old), Ok(new)) = (str::from_utf8(old).map(pieces), str::from_utf8(new).map(pieces)) else {
        let (from, to, hash) = (old.len(), new.len(), hex::encode(sha256(new)));
        return vec![format!(
            "CAUTION: it is not text; read it with --extract DIR. {from} bytes become {to}, sha256 {hash}"
        )];
    };
    let mut lines = Vec::new();
    for group in
        group_diff_ops(capture_diff_slices_deadline(Algorithm::Myers, &old, &new, Some(deadline)), CONTEXT_LINES)
    {
        lines.extend((!lines.is_empty()).then(|| "...".into()));
        for change in group.iter().flat_map(|op| op.iter_changes(&old, &new)) {
            let piece = change.value();
            lines.push(format!(
                "{} {}",
                change.tag(),
                escaped(&piece.strip_suffix('\n').map_or(format!("{piece} \\"), Into::into))
            ));
        }
    }
    lines
}

fn pieces(text: &str) -> Vec<&str> {
    let lines = text.split_inclusive('\n');
    lines.flat_map(|line| line.split_inclusive(if line.len() > LONG_LINE_BYTES { ',' } else { '\n' })).collect()
}

#[cfg(test)]
mod tests;
