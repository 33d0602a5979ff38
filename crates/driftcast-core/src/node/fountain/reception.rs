//! What a listener has of one edition.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;

use crate::payload::Tree;
use crate::payload::fountain::{Edition, Heard, Shortfall, Table, Window};

pub struct Reception {
    pub edition: Edition,
    pub tree: Tree,
    pub table: Option<Arc<Table>>,
    /// Verified, by leaf.
    pub symbols: BTreeMap<u32, Bytes>,
    /// What the last solve left, if one has ended.
    pub shortfall: Option<Shortfall>,
    /// How many symbols have come since the last solve began, counted as a shortfall is.
    pub arrived: Shortfall,
    /// A hash of what the node held when that solve began.
    pub stock_mark: Option<u64>,
    /// Set once the store's units have spoilt a solve.
    pub distrusts_stock: bool,
}

impl Reception {
    pub fn new(edition: Edition) -> Self {
        let (table, symbols, shortfall, arrived, stock_mark, distrusts_stock) = Default::default();
        Self {
            edition,
            tree: Tree::new(&edition.tree()),
            table,
            symbols,
            shortfall,
            arrived,
            stock_mark,
            distrusts_stock,
        }
    }

    /// Whether every unit was known at the last solve.
    pub fn is_done(&self) -> bool {
        self.shortfall == Some(Shortfall::default())
    }

    /// It depends on the leaf's number alone, so it needs no proof.
    pub fn wants(&self, leaf: u32) -> bool {
        let is_lacked = match self.edition.window(leaf) {
            Window::Table => self.table.is_none(),
            Window::Urgent => self.shortfall.is_none_or(|it| it.urgent > 0),
            Window::All => !self.is_done(),
        };
        is_lacked && !self.symbols.contains_key(&leaf)
    }

    /// Takes a verified symbol.
    pub fn keep(&mut self, leaf: u32, symbol: Bytes) {
        self.symbols.insert(leaf, symbol);
        let window = self.edition.window(leaf);
        self.arrived.all += usize::from(window != Window::Table);
        self.arrived.urgent += usize::from(window == Window::Urgent);
    }

    /// With a table that is not valid, the edition has nothing to give.
    pub fn take_table(&mut self, revisions: &[u8]) {
        if self.table.is_none() && revisions.len() >= self.edition.table_len.into() {
            self.table = Some(Table::from_revisions(&self.edition, revisions).unwrap_or_default().into());
            self.symbols.retain(|leaf, _| self.edition.window(*leaf) != Window::Table);
        }
    }

    /// Whether a solve could find something that the last did not. What other links have brought may do as well as symbols.
    pub fn is_worth_solving(&self, stock_mark: u64) -> bool {
        let is_met = |short: Shortfall| {
            (1..=self.arrived.all).contains(&short.all) || (1..=self.arrived.urgent).contains(&short.urgent)
        };
        self.table.is_some() && (self.stock_mark != Some(stock_mark) || self.shortfall.is_some_and(is_met))
    }

    pub fn heard(&self) -> Option<Heard> {
        let symbols = self.symbols.iter().map(|(leaf, symbol)| (*leaf, symbol.clone())).collect();
        Some(Heard { edition: self.edition, table: self.table.clone()?, symbols })
    }
}
