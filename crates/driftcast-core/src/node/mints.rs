//! The minted subtrees that links are sending or waiting for. Links that need the same one share a job and its result.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Weak};

use super::LinkId;
use super::holding::Holding;
use super::job::Task;
use crate::payload::{PayloadId, Subtree};

#[derive(Default)]
pub struct Mints {
    slots: BTreeMap<(PayloadId, u32), Slot>,
    /// Jobs that the node has yet to queue.
    ordered: Vec<Task>,
}

enum Slot {
    Running(BTreeSet<LinkId>),
    /// The job failed, and is ordered again with the store's other retries.
    Failed(BTreeSet<LinkId>),
    /// Its memory is freed when the last link has sent it.
    Ready(Weak<Subtree>),
}

impl Mints {
    /// The subtree, if some link has it in hand. If not, it is ordered, and `link` is given it when it is ready.
    /// Asking again costs nothing.
    pub fn get(&mut self, holding: &Holding, index: u32, link: LinkId) -> Option<Arc<Subtree>> {
        match self.slots.get_mut(&(holding.spec.id, index)) {
            Some(Slot::Running(waiting) | Slot::Failed(waiting)) => drop(waiting.insert(link)),
            Some(Slot::Ready(subtree)) if subtree.strong_count() > 0 => return subtree.upgrade(),
            _ => self.order(holding, index, [link].into()),
        }
        None
    }

    fn order(&mut self, holding: &Holding, index: u32, waiting: BTreeSet<LinkId>) {
        if let Some(covering_span) = holding.covering_span(index) {
            self.ordered.push(Task::Mint { spec: holding.spec, subtree: index, covering_span });
            self.slots.insert((holding.spec.id, index), Slot::Running(waiting));
        }
    }

    pub fn take_orders(&mut self) -> Vec<Task> {
        std::mem::take(&mut self.ordered)
    }

    /// Takes a job's result, which is `None` if it failed. Returns the links to give it to.
    pub fn finish(&mut self, id: PayloadId, index: u32, subtree: Option<&Arc<Subtree>>) -> BTreeSet<LinkId> {
        let Some(Slot::Running(waiting)) = self.slots.remove(&(id, index)) else { return BTreeSet::new() };
        self.slots.retain(|_, slot| !matches!(slot, Slot::Ready(subtree) if subtree.strong_count() == 0));
        let (slot, served) = match subtree {
            Some(subtree) => (Slot::Ready(Arc::downgrade(subtree)), waiting),
            None => (Slot::Failed(waiting), BTreeSet::new()),
        };
        self.slots.insert((id, index), slot);
        served
    }

    /// Orders again what failed, if its payload is whole. A link asks again for the rest once they are.
    pub fn retry(&mut self, holdings: &BTreeMap<PayloadId, Holding>) {
        let failed: Vec<_> = self.slots.extract_if(.., |_, slot| matches!(slot, Slot::Failed(_))).collect();
        for ((id, index), slot) in failed {
            if let (Slot::Failed(waiting), Some(holding)) =
                (slot, holdings.get(&id).filter(|held| held.partial().is_none()))
            {
                self.order(holding, index, waiting);
            }
        }
    }
}
