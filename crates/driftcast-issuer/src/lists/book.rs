//! All the batches that a process knows of one list. It is a set, so any two books merge without a conflict.

use std::cmp::Reverse;
use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use super::batch::{Batch, Seen, Stamp, Stream};

/// A state names so many streams, which keeps its tag under 300 characters.
const MOST_NAMED: usize = 8;

/// Stands for exactly the batches that a book had of each stream. A last stamp alone would not do, since a machine that
/// is cloned or restored can write two branches of one stream.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Tallies(BTreeMap<Stream, Tally>);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
struct Tally {
    count: u64,
    last: Stamp,
    /// Of the batches' checksums.
    sum: u32,
}

impl Tallies {
    /// Keeps the fuller tally of each stream.
    pub fn merge(&mut self, other: &Self) {
        for (stream, tally) in &other.0 {
            self.0.entry(*stream).and_modify(|own| *own = (*own).max(*tally)).or_insert(*tally);
        }
    }

    pub fn seen(&self) -> Seen {
        let mut streams = Vec::from_iter(self.0.iter().map(|(stream, tally)| (*stream, (tally.last, tally.count))));
        streams.sort_by_key(|(_, (last, _))| Reverse(*last));
        let others = streams.split_off(streams.len().min(MOST_NAMED));
        let others = others.into_iter().fold((0, 0), |sum, (_, (last, count))| (last.max(sum.0), sum.1 + count));
        Seen { named: streams.into_iter().collect(), others }
    }
}

/// The batches that some tallies leave out.
#[derive(Default)]
pub(crate) struct Beyond {
    pub later: Vec<Arc<Batch>>,
    /// The earlier ones of each stream whose tally does not add up. Any of them may be left out.
    pub doubtful: Vec<Arc<Batch>>,
}

impl Beyond {
    pub fn all(&self) -> impl Iterator<Item = &Arc<Batch>> + Clone {
        self.later.iter().chain(&self.doubtful)
    }
}

#[derive(Default)]
pub(crate) struct Book {
    /// In the order in which this process came to know them. A batch's *number* is its place here.
    pub batches: Vec<Arc<Batch>>,
    numbers: HashMap<u128, usize>,
    streams: BTreeMap<Stream, Line>,
}

#[derive(Default)]
struct Line {
    by_stamp: BTreeMap<(Stamp, u128), usize>,
    whole: Tally,
}

impl Book {
    /// Returns the batch's number, whether or not it is new.
    pub fn insert(&mut self, batch: Batch) -> usize {
        *self.numbers.entry(batch.check).or_insert_with(|| {
            let (Line { by_stamp, whole }, number) =
                (self.streams.entry(batch.head.stream).or_default(), self.batches.len());
            by_stamp.insert((batch.head.stamp, batch.check), number);
            let (last, sum) = (whole.last.max(batch.head.stamp), whole.sum.wrapping_add(batch.check as u32));
            *whole = Tally { count: whole.count + 1, last, sum };
            self.batches.push(batch.into());
            number
        })
    }

    pub fn number_of(&self, check: u128) -> Option<usize> {
        self.numbers.get(&check).copied()
    }

    pub fn pick(&self, numbers: &[usize]) -> Vec<Arc<Batch>> {
        numbers.iter().map(|number| self.batches[*number].clone()).collect()
    }

    pub fn last_stamp(&self, stream: Stream) -> Stamp {
        self.streams.get(&stream).map_or(0, |line| line.whole.last)
    }

    pub fn tallies(&self) -> Tallies {
        Tallies(self.streams.iter().map(|(stream, line)| (*stream, line.whole)).collect())
    }

    pub fn beyond(&self, tallies: &Tallies) -> Beyond {
        let mut beyond = Beyond::default();
        for (stream, line) in &self.streams {
            let tally = tallies.0.get(stream).copied().unwrap_or_default();
            let pick = |(_, number): (_, &usize)| self.batches[*number].clone();
            beyond.later.extend(line.after(tally.last).map(pick));
            if line.up_to(tally.last) != tally {
                beyond.doubtful.extend(line.by_stamp.range(..=(tally.last, u128::MAX)).map(pick));
            }
        }
        beyond
    }

    /// Whether it has just the batches that `seen` stands for, besides later ones.
    pub fn agrees_with(&self, seen: &Seen) -> bool {
        let others = self.streams.iter().filter(|(stream, _)| !seen.named.contains_key(stream));
        let others_count: u64 = others.map(|(_, line)| line.up_to(seen.others.0).count).sum();
        others_count == seen.others.1
            && seen.named.iter().all(|(stream, (last, count))| {
                self.streams
                    .get(stream)
                    .is_some_and(|line| line.whole.last >= *last && line.up_to(*last).count == *count)
            })
    }

    /// Whether the book that gave `tallies` had a batch that this one lacks.
    pub fn lacks(&self, tallies: &Tallies) -> bool {
        self.streams_with_losses(tallies).next().is_some()
    }

    /// `own` without the streams in which the book lacks something of `known`. New batches must not hide that loss.
    pub fn without_losses(&self, mut own: Tallies, known: &Tallies) -> Tallies {
        self.streams_with_losses(known).for_each(|stream| _ = own.0.remove(stream));
        own
    }

    fn streams_with_losses<'a>(&self, tallies: &'a Tallies) -> impl Iterator<Item = &'a Stream> {
        tallies.0.iter().filter_map(|(stream, tally)| {
            let own = self.streams.get(stream).map(|line| line.up_to(tally.last)).unwrap_or_default();
            (own.count <= tally.count && own != *tally).then_some(stream)
        })
    }
}

impl Line {
    fn after(&self, last: Stamp) -> impl Iterator<Item = (&(Stamp, u128), &usize)> {
        self.by_stamp.range((last, u128::MAX)..)
    }

    fn up_to(&self, last: Stamp) -> Tally {
        self.after(last).fold(Tally { last, ..self.whole }, |tally, ((_, check), _)| Tally {
            count: tally.count - 1,
            sum: tally.sum.wrapping_sub(*check as u32),
            last,
        })
    }
}
