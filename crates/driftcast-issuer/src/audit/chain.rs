//! Which lines name which. Machines that work apart make branches, and the next line that sees both joins them.

use std::collections::{BTreeMap, BTreeSet};

use super::fault::{Fault, FaultKind};
use super::trail::Trail;
use crate::replica::attestation::LineHash;
use crate::replica::line::{self, Line};

/// Its places are those of the trail's lines, and then one for each page.
pub(super) struct Chain<'a> {
    lines: &'a [Line],
    pub hashes: Vec<LineHash>,
    pub places: BTreeMap<LineHash, usize>,
    /// What each line or page names.
    named: Vec<&'a [LineHash]>,
}

impl<'a> Chain<'a> {
    pub fn new(Trail { header, lines }: &'a Trail) -> Self {
        let pages = header.pages.iter().map(|(page, lines)| (line::page_hash(page, lines), &lines[..]));
        let (hashes, named): (Vec<_>, _) = lines.iter().map(|line| (line.hash(), line.after())).chain(pages).unzip();
        let places = hashes.iter().enumerate().rev().map(|(at, hash)| (*hash, at)).collect();
        Self { lines, hashes, places, named }
    }

    pub fn parents(&self, at: usize) -> impl Iterator<Item = usize> {
        self.named[at].iter().filter_map(|hash| self.places.get(hash).copied())
    }

    /// For each place, the first of `starts` that is it or follows it.
    pub fn first_to_reach(&self, starts: impl IntoIterator<Item = usize>) -> Vec<Option<usize>> {
        let mut reached = vec![None; self.hashes.len()];
        for start in starts {
            let mut open = vec![start];
            while let Some(at) = open.pop() {
                if reached[at].is_none() {
                    reached[at] = Some(start);
                    open.extend(self.parents(at));
                }
            }
        }
        reached
    }

    /// The one order in which the lines are exported: each after all that it names, and otherwise by version. So two
    /// lines cannot change places unnoticed, even if neither names the other.
    pub fn export_order(&self) -> Vec<usize> {
        let places = 0..self.hashes.len();
        let (mut waiting, mut children) = (vec![0; places.end], vec![Vec::new(); places.end]);
        for (at, parent) in places.clone().flat_map(|at| self.parents(at).map(move |parent| (at, parent))) {
            waiting[at] += 1;
            children[parent].push(at);
        }
        let rank =
            |at: usize| (self.lines.get(at).map(|it| (it.record.version, &it.record.class)), self.hashes[at], at);
        let (mut ready, mut order) = (BTreeSet::from_iter(places.filter(|at| waiting[*at] == 0).map(rank)), Vec::new());
        while let Some((line, _, at)) = ready.pop_first() {
            order.extend(line.map(|_| at));
            for &child in &children[at] {
                waiting[child] -= 1;
                ready.extend((waiting[child] == 0).then(|| rank(child)));
            }
        }
        order
    }

    /// Each line that is there twice, or that names one which is absent or comes after it.
    pub fn faults(&self) -> Vec<Fault> {
        let (mut faults, mut searched_pages) = (Vec::new(), BTreeSet::new());
        for at in 0..self.lines.len() {
            let mut fault = |kind, about, text| faults.push(Fault::of_line(kind, at, about, text));
            if self.places[&self.hashes[at]] != at {
                fault(FaultKind::Altered, self.hashes[at], "is a copy of an earlier line");
            }
            let pages = self.parents(at).filter(|page| *page >= self.lines.len() && searched_pages.insert(*page));
            for hash in pages.chain([at]).flat_map(|namer| self.named[namer]) {
                match self.places.get(hash) {
                    None => fault(FaultKind::Missing, *hash, "follows a line that is missing or was altered"),
                    Some(parent) if (at..self.lines.len()).contains(parent) => {
                        fault(FaultKind::Misplaced, self.hashes[at], "is out of order: it follows a line below it");
                    }
                    Some(_) => {}
                }
            }
        }
        faults
    }
}
