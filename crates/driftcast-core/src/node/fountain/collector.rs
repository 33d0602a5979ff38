//! The listening end of a fountain. Symbols are checked as they arrive, and kept until some edition has been solved.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::hash::BuildHasher;
use std::sync::Arc;

use bytes::Bytes;

use super::journal::{Batch, Journal, Saved};
use super::reception::Reception;
use crate::Uptime;
use crate::node::agenda::Agenda;
use crate::node::catalog::Catalog;
use crate::node::job::Task;
use crate::node::job::fountain::{Solve, Solved, Stock, Work};
use crate::node::payloads::Payloads;
use crate::payload::fountain::{Edition, Known, MAX_SYMBOLS, SYMBOL_BYTES, Table, UnitName, Window};
use crate::payload::{Branch, ProofError, Span, Tree};

/// The most editions whose symbols are kept. Each time that a listener tunes in, it may hear symbols of two. This is
/// more than the catalog has descriptions.
const MAX_RECEPTIONS: usize = 40;
/// The most symbols that are kept, of all editions together. With their trees they take under 3 MB.
const MAX_KEPT_SYMBOLS: usize = 3 * MAX_SYMBOLS / 2;
/// A tree with more nodes is begun again. The next anchor makes up for that.
const MAX_TREE_NODES: usize = 1024;
/// This many parts that cannot be checked yet are held, which is as many symbols as an anchor covers.
const MAX_WAITING: usize = 64;
/// An edition is looked at this often even if nothing has changed, since a read may have failed the last time.
const AGAIN_US: u64 = 300_000_000;

/// A branch that has come before its description or its anchor. It is not stored or decoded until it has been checked.
struct Waiting {
    tag: [u8; 2],
    span: Span,
    has_symbols: bool,
    /// The proof, and then the content.
    bytes: Vec<u8>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Verdict {
    Genuine,
    Dropped,
    Early,
}

#[derive(Default)]
pub struct Collector {
    /// Lowest version first.
    receptions: BTreeMap<Edition, Reception>,
    /// The units that have been solved for, until the store has them. It never does if the start of their payload is lacked.
    pub solved: Known,
    waiting: VecDeque<Waiting>,
    /// The edition of the last genuine branch.
    current: Option<Edition>,
    is_solving: bool,
    journal: Journal,
}

impl Collector {
    /// Takes back what the store has kept of the newest epoch's editions.
    pub fn restore(file: Option<Bytes>, epoch: u32) -> Self {
        let (journal, batches) = Journal::read(file);
        let mut collector = Self { journal, ..Self::default() };
        for Batch { editions, units } in batches {
            collector.solved.extend(units.into_iter().map(|unit| (UnitName::of(&unit), unit)));
            for (edition, Saved { table, symbols }) in editions.into_iter().filter(|it| it.0.version.epoch() == epoch) {
                let reception = collector.receptions.entry(edition).or_insert_with(|| Reception::new(edition));
                symbols.into_iter().for_each(|(leaf, symbol)| reception.keep(leaf, symbol));
                reception.take_table(&table);
                collector.solve_table(edition);
                collector.limit_receptions(|other| *other == edition);
                collector.limit_symbols();
            }
        }
        collector
    }

    /// Takes in a branch, and then those that it has made checkable. Returns whether it was genuine.
    pub fn hear(&mut self, tag: [u8; 2], branch: &Branch<'_>, catalog: &Catalog, agenda: &mut Agenda) -> bool {
        let verdict = self.check(tag, branch, catalog, agenda);
        let Branch { span, proof, has_symbols, content } = *branch;
        if verdict == Verdict::Early && content.len() <= *SYMBOL_BYTES.end() {
            agenda.counters.refused.unanchored_symbols += 1;
            self.waiting.truncate(MAX_WAITING - 1);
            self.waiting.push_front(Waiting { tag, span, has_symbols, bytes: [proof, content].concat() });
        }
        if verdict == Verdict::Genuine && !has_symbols {
            self.check_waiting(catalog, agenda);
        }
        verdict == Verdict::Genuine
    }

    /// Anchors go first. A branch waits only while it cannot be checked, so each is hashed once at most.
    pub fn check_waiting(&mut self, catalog: &Catalog, agenda: &mut Agenda) {
        let mut waiting = std::mem::take(&mut self.waiting);
        for turn in [false, true] {
            waiting.retain(|&Waiting { tag, span, has_symbols, ref bytes }| {
                let (proof, content) = bytes.split_at(span.proof_bytes());
                let branch = Branch { span, proof, has_symbols, content };
                has_symbols != turn || self.check(tag, &branch, catalog, agenda) == Verdict::Early
            });
        }
        self.waiting = waiting;
    }

    /// Checks a branch, cheapest test first, and keeps what is new.
    fn check(&mut self, tag: [u8; 2], branch: &Branch<'_>, catalog: &Catalog, agenda: &mut Agenda) -> Verdict {
        let Some(edition) = catalog.descriptions.iter().map(|it| **it).find(|it| it.tag() == tag) else {
            return Verdict::Early;
        };
        if let Entry::Vacant(place) = self.receptions.entry(edition) {
            place.insert(Reception::new(edition));
            self.limit_receptions(|edition| catalog.descriptions.iter().any(|it| **it == *edition));
        }
        let Some(reception) = self.receptions.get_mut(&edition) else { return Verdict::Dropped };
        let (refused, mut leaves) = (&mut agenda.counters.refused, branch.span.at(branch.span.height));
        if branch.has_symbols && !leaves.clone().any(|leaf| reception.wants(leaf)) {
            refused.unwanted_symbols += u64::from(branch.span.count);
            return Verdict::Dropped;
        }
        if let Err(error) = reception.tree.verify(branch) {
            match error {
                ProofError::Unanchored => return Verdict::Early,
                ProofError::Malformed => refused.malformed += 1,
                ProofError::Forged => refused.forged_symbols += u64::from(branch.span.count),
            }
            return Verdict::Dropped;
        }
        if branch.has_symbols {
            for (leaf, symbol) in leaves.clone().zip(branch.content.chunks_exact(edition.symbol_size.into())) {
                let symbol = Bytes::copy_from_slice(symbol);
                self.journal.note(edition, leaf, symbol.clone());
                reception.keep(leaf, symbol);
                agenda.counters.symbols_accepted += 1;
            }
            if leaves.any(|leaf| edition.window(leaf) == Window::Table) {
                self.solve_table(edition);
            }
        } else if reception.tree.trusted_nodes() > MAX_TREE_NODES {
            let mut tree = Tree::new(&edition.tree());
            if tree.verify(branch).is_ok() {
                reception.tree = tree;
            }
        }
        self.current = Some(edition);
        self.limit_symbols();
        Verdict::Genuine
    }

    /// Finds an edition's table if it can, and with it the earlier ones of its series. That is so little work that it needs no job.
    fn solve_table(&mut self, edition: Edition) {
        let series = || self.receptions.values().filter(|it| it.edition.is_in_series_of(&edition));
        let held = series().filter_map(|it| it.table.clone()).max_by_key(|it| it.revisions().len()).unwrap_or_default();
        let heard = series().map(|it| (it.edition, it.symbols.iter().map(|(leaf, symbol)| (*leaf, &symbol[..]))));
        let Some(revisions) = held.solve(&edition, heard) else { return };
        let series = self.receptions.values_mut().filter(|it| it.edition.is_in_series_of(&edition));
        series.for_each(|reception| reception.take_table(&revisions));
    }

    /// The highest edition whose table is known.
    pub fn last_table(&self) -> Option<Edition> {
        self.receptions.values().rfind(|reception| reception.table.is_some()).map(|reception| reception.edition)
    }

    /// Those that have least go first, so replayed descriptions displace no progress.
    fn limit_receptions(&mut self, is_described: impl Fn(&Edition) -> bool) {
        while self.receptions.len() > MAX_RECEPTIONS {
            let spare = self.receptions.values().filter(|it| !is_described(&it.edition));
            let Some(edition) = spare.min_by_key(|it| it.symbols.len()).map(|it| it.edition) else { break };
            self.receptions.remove(&edition);
        }
    }

    /// Those of the oldest edition go first, so replayed symbols displace none of a later one.
    fn limit_symbols(&mut self) {
        let kept: usize = self.receptions.values().map(|reception| reception.symbols.len()).sum();
        for _ in MAX_KEPT_SYMBOLS..kept {
            self.receptions.values_mut().find_map(|reception| reception.symbols.pop_first());
        }
    }

    /// Starts a solve of the edition that is being heard, if that could find anything.
    pub fn solve_if_ready(&mut self, now: Uptime, catalog: &Catalog, payloads: &Payloads, agenda: &mut Agenda) {
        let current = self.current.filter(|_| !self.is_solving);
        let Some(reception) = current.and_then(|edition| self.receptions.get_mut(&edition)) else { return };
        let whole: Vec<_> = payloads.holdings.keys().filter(|id| payloads.is_whole(**id)).collect();
        let stock_mark = rustc_hash::FxBuildHasher.hash_one((catalog.digest, whole, now.0 / AGAIN_US));
        let Some(wanted) = reception.is_worth_solving(stock_mark).then(|| reception.heard()).flatten() else { return };
        (reception.arrived, reception.stock_mark, self.is_solving) = (Default::default(), Some(stock_mark), true);
        let stock = if reception.distrusts_stock { Stock::default() } else { super::stock(catalog, payloads) };
        let others = self.receptions.values().rev().filter(|it| it.edition != wanted.edition && !it.symbols.is_empty());
        let (others, solved) = (others.filter_map(Reception::heard).collect(), self.solved.clone());
        agenda.queue(Task::Fountain(Work::Solve(Solve { wanted, others, stock, solved }).into()));
    }

    pub fn end_solve(&mut self, Solved { edition, solution, stocked, .. }: &Solved) {
        self.is_solving = false;
        let Some(reception) = self.receptions.get_mut(edition) else { return };
        if solution.is_spoilt && !std::mem::replace(&mut reception.distrusts_stock, true) {
            reception.stock_mark = None;
            return;
        }
        let was_done = reception.is_done();
        reception.shortfall = Some(solution.shortfall);
        let is_newly_done = reception.is_done() && !was_done;
        self.solved.retain(|name, _| !stocked.contains(name));
        if is_newly_done {
            self.receptions.range_mut(..=edition).for_each(|(_, earlier)| earlier.symbols.clear());
        }
        if is_newly_done || !solution.units.is_empty() {
            let mut tables = self.receptions.range(edition..).filter_map(|(_, it)| it.table.as_deref());
            let tables = [tables.next(), tables.next_back()].into_iter().flatten();
            let listed: BTreeSet<_> = tables.flat_map(|it| it.units(Window::All)).map(|unit| unit.name()).collect();
            self.solved.extend(solution.units.clone());
            self.solved.retain(|name, _| listed.contains(name));
            self.journal.start_afresh();
        }
    }

    /// The highest edition whose units are all known.
    pub fn done(&self) -> Option<(Edition, &Arc<Table>)> {
        let reception = self.receptions.values().rfind(|reception| reception.is_done())?;
        Some((reception.edition, reception.table.as_ref()?))
    }

    /// Keeps the store's copy up to date, within `room_bytes`.
    pub fn save(&mut self, now: Uptime, even_if_early: bool, room_bytes: u64, agenda: &mut Agenda) {
        let last = self.last_table();
        let saved = |it: &Reception| {
            let table = it.table.as_deref().map(Table::revisions).unwrap_or_default().to_vec();
            let is_of_use = !it.symbols.is_empty() || Some(it.edition) == last;
            is_of_use.then(|| (it.edition, Saved { table, symbols: it.symbols.clone() }))
        };
        let all = || Batch {
            editions: self.receptions.values().filter_map(saved).collect(),
            units: self.solved.values().cloned().collect(),
        };
        self.journal.write(now, even_if_early, room_bytes, all, agenda);
    }

    /// Gives the file's room on a full disk to other work, and says whether it had any.
    pub fn give_up_file(&mut self, now: Uptime, agenda: &mut Agenda) -> bool {
        let had_file = self.journal.remove_if_over(0, agenda);
        if had_file {
            self.journal.note_failure(now);
        }
        had_file
    }

    pub fn note_unsaved(&mut self, now: Uptime) {
        self.journal.note_failure(now);
    }
}
