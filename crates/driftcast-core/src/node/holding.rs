//! The payloads that a node has, whole or in part, and the way from the one to the other.

use std::collections::BTreeMap;
use std::sync::Arc;

use super::gather::{Gather, Intake, Stage};
use super::job::Task;
use super::state::State;
use crate::payload::{Branch, Crown, Node, Nodes, PayloadId, PayloadSpec, ProofError, SHEAF_HEIGHT, Span, Tree};
use crate::storage::Key;
use crate::{Blob, Uptime};

/// A minted sheaf lasts minutes on a slow link, and only minting renews a lease.
const LEASE_US: u64 = 900_000_000;

pub type Holdings = BTreeMap<PayloadId, Holding>;

pub struct Holding {
    pub spec: PayloadSpec,
    pub stock: Stock,
    /// Once it is whole, the [`Gather::touched`] of what it was solved from. Neighbours may have heard those too.
    pub received: u64,
    /// Until when it is kept for a neighbour who is fetching it, even if its release is superseded.
    pub leased_until: Uptime,
}

pub enum Stock {
    Partial(Box<Gather>),
    /// In the store, but its crown is still being built. Any block whose root the received proofs gave can be
    /// minted from meanwhile: see [`Holding::kin`].
    Unindexed(Tree),
    Whole(Arc<Crown>),
}

impl Holding {
    pub fn new(spec: PayloadSpec, stock: Stock, received: u64) -> Self {
        Self { spec, stock, received, leased_until: Uptime::default() }
    }

    /// Notes that a neighbour is being served from it.
    pub fn lease(&mut self, now: Uptime) {
        self.leased_until = now + LEASE_US;
    }

    pub fn gather(&self) -> Option<&Gather> {
        if let Stock::Partial(gather) = &self.stock { Some(gather) } else { None }
    }

    pub fn gather_mut(&mut self) -> Option<&mut Gather> {
        if let Stock::Partial(gather) = &mut self.stock { Some(gather) } else { None }
    }

    /// The sheaves that must be minted to prove `sheaf`: all those under the lowest known node above it. That is
    /// the sheaf alone once the crown is built. `None` if no node of its block is known.
    pub fn kin(&self, sheaf: u32) -> Option<Span> {
        let is_known = |rise: &u8| self.node(SHEAF_HEIGHT + rise, sheaf >> rise).is_some();
        let rise = (0..=self.spec.geometry().block_height - SHEAF_HEIGHT).find(is_known)?;
        Some(Span { height: SHEAF_HEIGHT, first: sheaf >> rise << rise, count: 1 << rise, top: SHEAF_HEIGHT + rise })
    }

    /// Adds the minted roots of [`Self::kin`] to the tree. Returns false if they are not the signed ones.
    pub fn learn_roots(&mut self, kin: Span, roots: &[Node]) -> bool {
        let Stock::Unindexed(tree) = &mut self.stock else { return true };
        let branch = Branch { span: kin, proof: &[], has_symbols: false, content: roots.as_flattened() };
        tree.verify(&branch) != Err(ProofError::Forged)
    }
}

impl Nodes for Holding {
    fn node(&self, height: u8, index: u32) -> Option<Node> {
        match &self.stock {
            Stock::Partial(gather) => gather.tree.node(height, index),
            Stock::Unindexed(tree) => tree.node(height, index),
            Stock::Whole(crown) => crown.node(height, index),
        }
    }
}

/// The ids that begin with `tag`.
pub fn tagged(tag: &[u8]) -> std::ops::RangeInclusive<PayloadId> {
    let padded = |fill: u8| PayloadId(std::array::from_fn(|i| tag.get(i).copied().unwrap_or(fill)));
    padded(0)..=padded(0xff)
}

impl State {
    pub fn restore_holdings(&mut self, now: Uptime, payloads: Vec<PayloadId>, journals: Vec<(PayloadId, Blob)>) {
        for id in payloads {
            match self.find_spec(id) {
                Some(spec) => self.hold(spec, Tree::new(&spec), None, 0),
                None => self.remove_files(id),
            }
        }
        for (id, bytes) in journals {
            let Some(spec) = self.find_spec(id).filter(|_| !self.is_whole(id)) else {
                self.queue(Task::Remove(Key::Journal(id)));
                continue;
            };
            let mut gather = Gather::new(&spec);
            gather.last_useful_at = now;
            self.counters.damaged_files += u64::from(!gather.replay_journal(bytes));
            self.holdings.insert(id, Holding::new(spec, Stock::Partial(gather.into()), 0));
            self.review_memory();
        }
    }

    fn find_spec(&self, id: PayloadId) -> Option<PayloadSpec> {
        let releases = self.catalog.classes.values().flat_map(|class| class.known_releases());
        releases.flat_map(|release| release.payloads()).find(|spec| spec.id == id).copied()
    }

    /// Notes that a payload is in the store. `tree` is what is known of its tree so far.
    pub fn hold(&mut self, spec: PayloadSpec, mut tree: Tree, crown: Option<Arc<Crown>>, received: u64) {
        let stock = crown.map(Stock::Whole).unwrap_or_else(|| {
            self.queue(Task::Index(spec));
            tree.keep_paths_only(std::iter::empty());
            Stock::Unindexed(tree)
        });
        self.holdings.insert(spec.id, Holding::new(spec, stock, received));
        self.plan_is_stale = true;
    }

    pub fn remove_files(&mut self, id: PayloadId) {
        self.holdings.remove(&id);
        for key in [Key::Crown(id), Key::Payload(id), Key::Journal(id)] {
            self.queue(Task::Remove(key));
        }
    }

    /// Gives a branch to the partial payload that it belongs to, and returns that payload if there is one.
    pub fn hear_branch(&mut self, now: Uptime, tag: [u8; 2], branch: &Branch<'_>) -> Option<(PayloadId, Intake)> {
        let mut best = None;
        for (id, holding) in self.holdings.range_mut(tagged(&tag)) {
            if let Some(gather) = holding.gather_mut().filter(|gather| gather.stage == Stage::Collecting) {
                let intake = gather.take_in(branch, false);
                best = Some((*id, intake));
                if let Intake::Symbols(1..) | Intake::Nodes = intake {
                    break;
                }
            }
        }
        let refused = &mut self.counters.refused;
        match best {
            None | Some((_, Intake::Unwanted)) => refused.unwanted_symbols += u64::from(branch.span.count),
            Some((_, Intake::Duplicate)) => refused.duplicate_symbols += u64::from(branch.span.count),
            Some((_, Intake::Dependent)) => refused.dependent_symbols += u64::from(branch.span.count),
            Some((_, Intake::Refused(ProofError::Malformed))) => refused.malformed += 1,
            Some((_, Intake::Refused(ProofError::Unanchored))) => {
                refused.unanchored_symbols += u64::from(branch.span.count);
            }
            Some((_, Intake::Refused(ProofError::Forged))) => refused.forged_symbols += u64::from(branch.span.count),
            Some((id, Intake::Nodes)) => self.counters.refused.nodes_evicted += self.gather_mut(id)?.prune_tree(),
            Some((id, Intake::Symbols(kept))) => {
                refused.duplicate_symbols += u64::from(branch.span.count - kept);
                self.counters.symbols_accepted += u64::from(kept);
                let gather = self.gather_mut(id)?;
                gather.last_useful_at = now;
                let (due_at, block) = (gather.journal_due_at(), gather.geometry.block_of(branch.span.first));
                self.set_alarm(due_at);
                self.solve(id, block);
            }
        }
        best
    }

    fn solve(&mut self, id: PayloadId, block: u32) {
        let ticket = self.counters.solves;
        if let Some(solve) = self.gather_mut(id).and_then(|gather| gather.start_solve(block, ticket)) {
            self.counters.solves += 1;
            self.queue(Task::Solve(solve));
        }
    }

    /// Starts whichever jobs a partial payload is ready for.
    pub fn advance(&mut self, now: Uptime, id: PayloadId) {
        let Some(holding) = self.holdings.get_mut(&id) else { return };
        let Some(gather) = holding.gather_mut() else { return };
        match gather.stage {
            Stage::Refused(until) if until > now => return self.retry_by(until),
            Stage::Finishing | Stage::Broken => return,
            Stage::Refused(_) | Stage::Collecting => gather.stage = Stage::Collecting,
        }
        let Some(seal) = gather.start_seal() else {
            return (0..gather.geometry.blocks).for_each(|block| self.solve(id, block));
        };
        gather.stage = Stage::Finishing;
        self.queue(Task::Seal(seal));
    }

    pub fn retry_by(&mut self, at: Uptime) {
        self.retry_at = Some(self.retry_at.map_or(at, |earlier| earlier.min(at)));
        self.set_alarm(self.retry_at);
    }
}
