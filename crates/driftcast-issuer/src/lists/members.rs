//! Which ids a list has. An id is listed while some addition of it is not taken back, so the batches' order does not matter.

use std::collections::HashMap;
use std::sync::Arc;

use super::batch::{Batch, Stamp, Stream};

/// A batch with more ids than this is searched where it lies. A table takes about 150 bytes for an id.
const MOST_INDEXED: usize = 2_000;

#[derive(Default)]
pub(crate) struct Members {
    /// How many of the book's batches it has taken in.
    pub taken: usize,
    small: HashMap<Box<str>, Marks>,
    large: Vec<Large>,
}

struct Large {
    batch: Arc<Batch>,
    /// Its first id and its last.
    bounds: [Box<str>; 2],
}

/// For each stream that matters to one id.
#[derive(Clone, Default)]
struct Marks(Vec<Mark>);

#[derive(Clone, Copy)]
struct Mark {
    stream: Stream,
    /// The last addition of the id in that stream.
    added: Stamp,
    /// How far some removal of the id had seen that stream.
    removed: Stamp,
}

impl Marks {
    fn apply(&mut self, Batch { head, .. }: &Batch) {
        match &head.order.removes {
            None => self.raise(Mark { stream: head.stream, added: head.stamp, removed: 0 }),
            Some(seen) => seen.0.iter().for_each(|(&stream, &removed)| self.raise(Mark { stream, added: 0, removed })),
        }
    }

    fn raise(&mut self, new: Mark) {
        if let Some(mark) = self.0.iter_mut().find(|mark| mark.stream == new.stream) {
            (mark.added, mark.removed) = (mark.added.max(new.added), mark.removed.max(new.removed));
        } else {
            self.0.reserve_exact(1);
            self.0.push(new);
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

    /// Whether the id is listed, if any batch names it.
    pub fn find(&self, id: &str) -> Option<bool> {
        let mut marks = self.small.get(id).cloned().unwrap_or_default();
        let near = self.large.iter().filter(|Large { bounds: [first, last], .. }| (&**first..=&**last).contains(&id));
        near.filter(|large| large.batch.has(id)).for_each(|large| marks.apply(&large.batch));
        (!marks.0.is_empty()).then(|| marks.0.iter().any(|mark| mark.added > mark.removed))
    }

    pub fn has(&self, id: &str) -> bool {
        self.find(id) == Some(true)
    }
}
