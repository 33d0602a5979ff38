//! The [nonces](crate::wire::nonces) by which a device without its floor proves a heartbeat fresh, whatever its clock says.
//!
//! Each heartbeat moves them one wire closer to the issuer, on the wire that brought it. So a relay sends one nonce for
//! each heartbeat at most, however many ask, and a lost frame needs no timer.

use std::collections::{BTreeMap, VecDeque};

use super::agenda::News;
use super::{LinkId, Node};
use crate::statement::{Heartbeat, Nonce};
use crate::wire::nonces::{NoncePath, nonce_of, parent};
use crate::{Now, Uptime, Version};

/// A nonce is passed on for this long, unless it is answered or sent again.
pub const ASKING_US: u64 = 300_000_000;
/// A device asks only after so many heartbeats have been in vain, since the clock usually tells that the second is fresh.
const PATIENCE: u8 = 2;
/// An answer takes one heartbeat for each relay on the way, and this many trees are kept for it.
const TREES: usize = 8;

#[derive(Default)]
pub struct Nonces {
    own: Nonce,
    /// How many heartbeats have come since the start.
    heartbeats: u8,
    /// What each wire has asked for, and until when. The device itself has no link.
    asked: BTreeMap<Option<LinkId>, (Nonce, Uptime)>,
    /// Those whose roots have been sent on, the newest first.
    trees: VecDeque<Tree>,
    /// The last that came, which may be ahead of its heartbeat.
    path: NoncePath,
    /// The last heartbeat that has covered a tree, and the way from that tree's root.
    answered: Option<(Version, Tree, NoncePath)>,
    /// A heartbeat that covers the device's own nonce.
    pub fresh: Option<Heartbeat>,
}

struct Tree {
    askers: Vec<Option<LinkId>>,
    /// From the askers' nonces up to the root.
    levels: Vec<Vec<Nonce>>,
}

impl Tree {
    fn root(&self) -> Nonce {
        self.levels[self.levels.len() - 1][0]
    }
}

impl Nonces {
    /// Nobody can have known the device's nonce before its start, as long as nobody knew the seed.
    pub fn new(seed: u64, now: Now) -> Self {
        let own = nonce_of([seed, now.uptime.0, now.wall_ms as u64].map(u64::to_be_bytes).as_flattened());
        Self { own, ..Self::default() }
    }

    pub fn hear_nonce(&mut self, now: Uptime, link: LinkId, nonce: Nonce) {
        self.asked.insert(Some(link), (nonce, now + ASKING_US));
    }

    /// Returns whether it answers a tree.
    pub fn hear_path(&mut self, siblings: &[Nonce], heartbeat: Option<&Heartbeat>) -> bool {
        self.path = NoncePath(siblings.to_vec());
        heartbeat.is_some_and(|heartbeat| self.take_answer(heartbeat))
    }

    /// What to send on the wire that has just brought a heartbeat.
    pub fn to_ask(&self) -> Option<Nonce> {
        self.trees.front().filter(|_| !self.asked.is_empty()).map(Tree::root)
    }

    /// The way from a wire's nonce to the last heartbeat that has covered one, and that heartbeat's counter.
    pub fn answer_for(&self, link: LinkId) -> Option<(Version, NoncePath)> {
        let (counter, tree, above) = self.answered.as_ref()?;
        let place = tree.askers.binary_search(&Some(link)).ok()?;
        let siblings = tree.levels.iter().enumerate().filter_map(|(height, level)| level.get(place >> height ^ 1));
        Some((*counter, NoncePath(siblings.chain(&above.0).copied().collect())))
    }

    /// Makes a tree of what is asked for just now.
    fn gather(&mut self, now: Uptime) {
        self.asked.retain(|_, (_, until)| now < *until);
        let leaves = Some(Vec::from_iter(self.asked.values().map(|(nonce, _)| *nonce))).filter(|it| !it.is_empty());
        let join = |pair: &[Nonce]| pair.get(1).map_or(pair[0], |other| parent(&pair[0], other));
        let next = |below: &Vec<Nonce>| (below.len() > 1).then(|| below.chunks(2).map(join).collect());
        let tree = Tree {
            askers: self.asked.keys().copied().collect(),
            levels: std::iter::successors(leaves, next).collect(),
        };
        if !tree.askers.is_empty() {
            self.trees.retain(|old| old.root() != tree.root());
            self.trees.truncate(TREES - 1);
            self.trees.push_front(tree);
        }
    }

    fn take_answer(&mut self, heartbeat: &Heartbeat) -> bool {
        let covers = |signed: Nonce| self.trees.iter().position(|tree| self.path.end_from(tree.root()) == signed);
        let Some(tree) = heartbeat.nonce().and_then(covers).and_then(|place| self.trees.remove(place)) else {
            return false;
        };
        if tree.askers.contains(&None) {
            self.fresh = Some(heartbeat.clone());
        }
        for (asker, nonce) in tree.askers.iter().zip(&tree.levels[0]) {
            if self.asked.get(asker).is_some_and(|(asked, _)| asked == nonce) {
                self.asked.remove(asker);
            }
        }
        self.answered = Some((heartbeat.counter, tree, self.path.clone()));
        true
    }
}

impl Node {
    /// What the issuer's next heartbeat should sign, if anybody has asked.
    pub fn nonce_to_sign(&mut self, now: Now) -> Option<Nonce> {
        let nonces = &mut self.state.catalog.nonces;
        nonces.path = NoncePath::default();
        nonces.gather(now.uptime);
        nonces.to_ask()
    }

    /// Call it before the links hear of `news`.
    pub(super) fn follow_nonces(&mut self, now: Uptime, news: &News) {
        let catalog = &mut self.state.catalog;
        let Some(heartbeat) = catalog.heartbeat.clone().filter(|it| news.statements.contains(it.statement())) else {
            return;
        };
        catalog.nonces.take_answer(&heartbeat);
        let (is_waiting, nonces) = (catalog.lacks_fresh_heartbeat(), &mut catalog.nonces);
        if is_waiting && nonces.heartbeats >= PATIENCE {
            nonces.asked.insert(None, (nonces.own, now + ASKING_US));
        } else {
            nonces.asked.remove(&None);
        }
        nonces.heartbeats = nonces.heartbeats.saturating_add(1);
        nonces.gather(now);
    }
}
