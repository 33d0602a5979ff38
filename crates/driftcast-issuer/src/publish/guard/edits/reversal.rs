//! Finds the lines in which a new file reverses what a revocation changed. Their order and their repeats do not count.

use std::fmt::{self, Display, Formatter};

use driftcast_format::Version;
use rustc_hash::{FxHashMap, FxHashSet};

use super::lines::{self, Key};

/// After this many lines, one in so many stands for them all in judging how alike two files are.
const UNSAMPLED_LINES: usize = 4096;
const SAMPLING: usize = 61;
const SHOWN_LINES: usize = 10;
const SHOWN_CHARS: usize = 120;

/// The lines in which a file reverses recent revocations. It displays as a few of them, with control codes spelt out.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Reversal {
    shown: Vec<String>,
    count: usize,
}

impl Display for Reversal {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        self.shown.iter().try_for_each(|line| writeln!(f, "  {line}"))?;
        match self.count - self.shown.len() {
            0 => Ok(()),
            more => writeln!(f, "  and {more} more"),
        }
    }
}

/// How a new file differs from the class's present bundle.
pub(super) struct Comparison<'a> {
    files: [&'a [u8]; 2],
    /// In order.
    new: Vec<Key>,
    /// The lines that only one of the two has, each with its place in [`Survey::has`].
    changed: FxHashMap<Key, usize>,
    /// The labels that one line has in each file, where the new file has changed that line, each with the old line.
    settings: FxHashMap<Key, Key>,
}

/// How one recent version stands to a [`Comparison`].
pub(super) struct Survey {
    has: Vec<bool>,
    /// How many of its lines have each label of [`Comparison::settings`].
    labelled: FxHashMap<Key, usize>,
    /// Whether the new file could be an edit of it: over half of the shorter one's lines are in both.
    is_alike: bool,
}

impl<'a> Comparison<'a> {
    /// `None` unless both have text.
    pub fn new(present: &'a [u8], new_file: &'a [u8]) -> Option<Self> {
        let keys = |file| {
            let mut keys = Vec::new();
            lines::each(file, &mut |line| keys.push(line.key()))?;
            keys.sort_unstable();
            keys.dedup();
            Some(keys)
        };
        let (old, new) = rayon::join(|| keys(present), || keys(new_file));
        let (old, new) = old.zip(new)?;
        let (lost, gained) = (only_in(&old, &new), only_in(&new, &old));
        let changed = FxHashMap::from_iter(lost.iter().chain(&gained).copied().zip(0..));
        let (files, may_renew) = ([present, new_file], !lost.is_empty() && !gained.is_empty());
        let settings = if may_renew { settings(files, &changed) } else { FxHashMap::default() };
        Some(Self { files, new, changed, settings })
    }

    pub fn survey(&self, bundle: &[u8]) -> Option<Survey> {
        let (mut has, mut labelled) = (vec![false; self.changed.len()], FxHashMap::default());
        let (mut sample, mut count) = (FxHashMap::default(), 0);
        lines::each(bundle, &mut |line| {
            let (key, weight) = (line.key(), if count < UNSAMPLED_LINES { 1 } else { SAMPLING });
            sample.extend((count % weight == 0).then_some((key, weight)));
            count += 1;
            self.changed.get(&key).into_iter().for_each(|place| has[*place] = true);
            if !self.settings.is_empty() && self.settings.contains_key(&line.label()) {
                *labelled.entry(line.label()).or_default() += 1;
            }
        })?;
        let shared: usize = sample.iter().filter(|(key, _)| self.is_new(key)).map(|(_, weight)| weight).sum();
        let shorter = self.new.len().min(sample.values().sum());
        Some(Survey { has, labelled, is_alike: 2 * shared > shorter || (count == 0 && !self.new.is_empty()) })
    }

    fn is_new(&self, key: &Key) -> bool {
        self.new.binary_search(key).is_ok()
    }

    /// Each step is a revocation's version, with the bundles before and after it. The latest comes first.
    pub fn reversal(&self, steps: Vec<(Version, &Survey, &Survey)>) -> Option<Reversal> {
        let mut reversed = FxHashMap::default();
        for (version, before, after) in steps.into_iter().filter(|(_, before, after)| before.is_alike || after.is_alike)
        {
            // A date or a serial number takes a new value in every version, and that reverses nothing.
            let is_setting = |label| [before, after].iter().all(|it| it.labelled.get(label) == Some(&1));
            let renewed = self.settings.iter().filter(|(label, _)| is_setting(*label));
            let renewed = FxHashSet::from_iter(renewed.map(|(_, old_line)| old_line));
            for (key, &place) in self.changed.iter().filter(|(_, place)| before.has[**place] != after.has[**place]) {
                if before.has[place] == self.is_new(key) && !renewed.contains(key) {
                    reversed.entry(*key).or_insert(version);
                }
            }
        }
        (!reversed.is_empty()).then(|| self.show(reversed))
    }

    fn show(&self, mut reversed: FxHashMap<Key, Version>) -> Reversal {
        let (count, mut shown) = (reversed.len(), Vec::new());
        for (file, [now, then]) in self.files.into_iter().zip([["drops", "added"], ["brings back", "removed"]]) {
            lines::each(file, &mut |line| {
                if let Some(version) = reversed.remove(&line.key()).filter(|_| shown.len() < SHOWN_LINES) {
                    shown.push(format!("it {now} what version {version} {then}: {}", excerpt(&line.to_string())));
                }
            });
        }
        Reversal { shown, count }
    }
}

/// Whether both are text, and `new_file` could be an edit of `old`.
pub(super) fn is_edit(old: &[u8], new_file: &[u8]) -> bool {
    Comparison::new(old, new_file).and_then(|comparison| comparison.survey(old)).is_some_and(|old| old.is_alike)
}

/// Both must be in order.
fn only_in(keys: &[Key], others: &[Key]) -> Vec<Key> {
    let mut others = others.iter().peekable();
    let is_missing = |key: &&Key| {
        while others.next_if(|other| other < key).is_some() {}
        others.peek() != Some(key)
    };
    keys.iter().filter(is_missing).copied().collect()
}

/// See [`Comparison::settings`].
fn settings(files: [&[u8]; 2], changed: &FxHashMap<Key, usize>) -> FxHashMap<Key, Key> {
    let sole_lines = |file| {
        let mut sole = FxHashMap::<Key, Option<Key>>::default();
        lines::each(file, &mut |line| {
            _ = sole.entry(line.label()).and_modify(|it| *it = None).or_insert_with(|| Some(line.key()))
        });
        FxHashMap::from_iter(
            sole.into_iter().filter_map(|(label, line)| Some((label, line.filter(|it| changed.contains_key(it))?))),
        )
    };
    let (mut old, new) = rayon::join(|| sole_lines(files[0]), || sole_lines(files[1]));
    old.retain(|label, _| new.contains_key(label));
    old
}

/// The start of a line, with whatever a terminal would act on or hide spelt out.
fn excerpt(line: &str) -> String {
    let spelt = |c: char| if "\"'\\".contains(c) { c.to_string() } else { c.escape_debug().to_string() };
    let cut = line.chars().nth(SHOWN_CHARS).map(|_| "...".into());
    line.chars().take(SHOWN_CHARS).map(spelt).chain(cut).collect()
}
