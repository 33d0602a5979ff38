//! The minted subtrees that links are sending or waiting for. Links that need the same one share a job and its result.
//!
//! Their number is bounded however many links there are. Past half of the bound, links make do with subtrees that are
//! in hand. At the bound, the oldest is taken back from the links that have it. A gateway's [`Commons`] has a bound of
//! its own.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Range;
use std::sync::{Arc, Weak};

use super::LinkId;
use super::commons::Commons;
use super::holding::Holding;
use super::job::Task;
use crate::Uptime;
use crate::payload::{PayloadId, Subtree};

/// The most minted subtrees that links hold between them. That is at most 36 MB, and four times what one stream on the
/// fastest link keeps ahead.
const MAX_READY: usize = 96;

/// The link in whose name the subtrees that guests draw are minted. No real link has this id.
pub const STOREKEEPER: LinkId = LinkId(u32::MAX - 1);

pub struct Mints {
    pub commons: Commons,
    /// What has lately been minted for the [`STOREKEEPER`], and when. A node may have one for each of several links.
    pub stocked: Vec<(Uptime, PayloadId, Arc<Subtree>)>,
    /// The slots whose subtrees go into the commons once they are minted.
    for_commons: BTreeSet<(PayloadId, u32)>,
    slots: BTreeMap<(PayloadId, u32), Slot>,
    /// The slots that are ready, oldest first.
    ready: VecDeque<(PayloadId, u32)>,
    /// Jobs that the node has yet to queue.
    ordered: Vec<Task>,
}

enum Slot {
    Running(BTreeSet<LinkId>),
    /// The job failed, and is ordered again with the store's other retries.
    Failed(BTreeSet<LinkId>),
    /// Its memory is freed when the last link has sent it. Only these links have been given it.
    Ready(Weak<Subtree>, BTreeSet<LinkId>),
}

/// A subtree that must be let go of, and the links that may have it.
pub struct Evicted {
    pub id: PayloadId,
    pub index: u32,
    pub links: BTreeSet<LinkId>,
}

impl Slot {
    fn is_freed(&self) -> bool {
        matches!(self, Self::Ready(subtree, _) if subtree.strong_count() == 0)
    }
}

impl Mints {
    pub fn new(commons: Commons) -> Self {
        let (stocked, for_commons, slots, ready, ordered) = Default::default();
        Self { commons, stocked, for_commons, slots, ready, ordered }
    }

    /// The subtrees `among` these that are in hand or ordered, if a link should rather send one of them than order
    /// `index`.
    pub fn substitutes(&self, id: PayloadId, index: u32, among: Range<u32>) -> impl Iterator<Item = u32> {
        let is_crowded = self.slots.get(&(id, index)).is_none_or(Slot::is_freed)
            && self.slots.values().filter(|slot| !slot.is_freed()).nth(MAX_READY / 2).is_some();
        let slots = is_crowded.then(|| self.slots.range((id, among.start)..(id, among.end))).into_iter().flatten();
        slots.filter(|(_, slot)| !slot.is_freed()).map(|((_, other), _)| *other)
    }

    /// The subtree that every link must let go of, if there are too many.
    pub fn evict(&mut self) -> Option<Evicted> {
        let (id, index) = if self.ready.len() > MAX_READY { self.ready.pop_front() } else { None }?;
        let Slot::Ready(_, links) = self.slots.remove(&(id, index))? else { return None };
        Some(Evicted { id, index, links })
    }

    /// The subtree, if some link has it in hand. If not, it is ordered, and `link` is given it when it is ready.
    /// Asking again costs nothing.
    pub fn get(&mut self, holding: &Holding, index: u32, link: LinkId) -> Option<Arc<Subtree>> {
        match self.slots.get_mut(&(holding.spec.id, index)) {
            Some(Slot::Running(waiting) | Slot::Failed(waiting)) => drop(waiting.insert(link)),
            Some(Slot::Ready(subtree, given)) if subtree.strong_count() > 0 => {
                given.insert(link);
                return subtree.upgrade();
            }
            _ => self.order(holding, index, [link].into()),
        }
        None
    }

    /// [`Self::get`] for a wire that sends from the commons. It asks again when it is told that the subtree is ready.
    pub fn get_common(&mut self, now: Uptime, holding: &Holding, index: u32, link: LinkId) -> Option<Weak<Subtree>> {
        let id = holding.spec.id;
        self.commons.get(id, index).or_else(|| {
            match self.get(holding, index, link) {
                Some(subtree) => self.commons.insert(now, id, &subtree),
                None => self.for_commons.extend(self.slots.contains_key(&(id, index)).then_some((id, index))),
            }
            self.commons.get(id, index)
        })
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
    pub fn finish(
        &mut self,
        now: Uptime,
        id: PayloadId,
        index: u32,
        subtree: Option<&Arc<Subtree>>,
    ) -> BTreeSet<LinkId> {
        let Some(Slot::Running(waiting)) = self.slots.remove(&(id, index)) else { return BTreeSet::new() };
        if let Some(subtree) = subtree.filter(|_| self.for_commons.contains(&(id, index))) {
            self.commons.insert(now, id, subtree);
        }
        self.for_commons.remove(&(id, index));
        self.stocked
            .extend(subtree.filter(|_| waiting.contains(&STOREKEEPER)).map(|subtree| (now, id, subtree.clone())));
        self.slots.retain(|_, slot| !slot.is_freed());
        self.ready.retain(|key| matches!(self.slots.get(key), Some(Slot::Ready(..))));
        self.ready.extend(subtree.map(|_| (id, index)));
        let (slot, served) = match subtree {
            Some(subtree) => (Slot::Ready(Arc::downgrade(subtree), waiting.clone()), waiting),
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
