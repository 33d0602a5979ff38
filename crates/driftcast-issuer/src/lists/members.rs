//! Which ids a list has. An id is listed while some addition of it is not taken back, so the batches' order does not matter.

use std::borrow::Cow;
use std::collections::HashMap;
use std::sync::Arc;

use super::batch::{Batch, Seen};

/// A batch with more ids than this is searched where it lies. A table takes about 150 bytes for an id.
const MOST_INDEXED: usize = 2_000;

#[derive(Default)]
pub(crate) struct Members {
    /// How many of the book's batches it has taken in.
    pub taken: usize,
    small: HashMap<Box<str>, Story>,
    large: Vec<Large>,
}

struct Large {
    batch: Arc<Batch>,
    /// Its first id and its last.
    bounds: [Box<str>; 2],
}

/// The batches that name one id.
#[derive(Clone, Default)]
struct Story {
    /// Those that no removal has taken back.
    additions: Vec<Arc<Batch>>,
    removals: Vec<Arc<Batch>>,
}

impl Story {
    fn apply(&mut self, batch: &Arc<Batch>) {
        let takes = |removal: &Batch, addition: &Batch| removal.head.takes.binary_search(&addition.name()).is_ok();
        if !batch.is_addition() {
            self.additions.retain(|addition| !takes(batch, addition));
            self.removals.push(batch.clone());
        } else if !self.removals.iter().any(|removal| takes(removal, batch)) {
            self.additions.push(batch.clone());
        }
    }
}

impl Members {
    pub fn take(&mut self, batch: &Arc<Batch>) {
        self.taken += 1;
        if batch.count > MOST_INDEXED {
            let bounds = [batch.ids().next(), batch.ids().last()].map(|id| id.unwrap_or_default().into());
            self.large.push(Large { batch: batch.clone(), bounds });
        } else {
            batch.ids().for_each(|id| self.small.entry(id.into()).or_default().apply(batch));
        }
    }

    fn story(&self, id: &str) -> Cow<'_, Story> {
        let mut story = self.small.get(id).map(Cow::Borrowed).unwrap_or_default();
        let near = self.large.iter().filter(|Large { bounds: [first, last], .. }| (&**first..=&**last).contains(&id));
        near.filter(|large| large.batch.has(id)).for_each(|large| story.to_mut().apply(&large.batch));
        story
    }

    /// Whether the id is listed, if any batch names it.
    pub fn find(&self, id: &str) -> Option<bool> {
        let Story { additions, removals } = &*self.story(id);
        (additions.len() + removals.len() > 0).then_some(!additions.is_empty())
    }

    /// The names of the additions that a removal of `id` takes back, if its sender saw this state.
    pub fn taken_back(&self, id: &str, seen: &Seen) -> Vec<u64> {
        let is_seen = |batch: &&Arc<Batch>| seen.includes(batch.head.stream, batch.head.stamp);
        self.story(id).additions.iter().filter(is_seen).map(|batch| batch.name()).collect()
    }

    pub fn has(&self, id: &str) -> bool {
        self.find(id) == Some(true)
    }
}
