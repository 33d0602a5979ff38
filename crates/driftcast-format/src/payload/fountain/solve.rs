//! Solves for the units that a listener lacks, with the symbols of any number of editions.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use bytes::Bytes;

use super::layout::{Laid, fullest_stripe};
use super::plain::{self, Plain};
use super::stripe::Stripe;
use super::{Edition, Known, MAX_SYMBOLS, MAX_UNITS, STRIPES, Table, UnitName, Window};
use crate::payload::linear;

/// The most unknowns and the most equations of a stripe, which bound its matrix to 2 MB. Any one edition has fewer unknowns.
const MAX_UNKNOWNS: usize = MAX_SYMBOLS + MAX_UNITS + 128;
const MAX_EQUATIONS: usize = 2 * MAX_SYMBOLS;

/// Verified symbols of one edition.
#[derive(Clone, Debug)]
pub struct Heard {
    /// It must be valid.
    pub edition: Edition,
    /// The edition's table.
    pub table: Arc<Table>,
    /// With their leaves. Each has the edition's symbol size.
    pub symbols: Vec<(u32, Bytes)>,
}

/// The fewest further symbols with which more could be solved.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Shortfall {
    /// Symbols of [`Window::Urgent`], for the urgent entries. It is 0 if they are all known.
    pub urgent: usize,
    /// Symbols of either window, for everything. It is 0 if nothing is lacked any more.
    pub all: usize,
}

impl Shortfall {
    fn or_greater(self, other: Self) -> Self {
        Self { urgent: self.urgent.max(other.urgent), all: self.all.max(other.all) }
    }
}

/// What a solve has found.
#[derive(Debug, Default)]
pub struct Solution {
    /// The units that were lacked, and have come out with the right names.
    pub units: Known,
    /// Whether others have come out wrong. Then one of the known units only shares a name with the edition's.
    pub is_spoilt: bool,
    /// What the rest will take.
    pub shortfall: Shortfall,
}

/// The equations of one edition, with the known units taken out.
struct Equations {
    /// Each unit that is lacked, by its place among [`System::lacked`], with its first source symbol in this edition.
    lacked: Vec<(usize, usize)>,
    /// Each leaf's coefficients, as far as its window reaches, and its sum.
    rows: Vec<(Vec<u8>, Vec<u8>)>,
}

struct System {
    edition: Edition,
    /// Those that only other editions have, then the wanted edition's routine ones, and last its urgent ones. Elimination
    /// goes in this order, so it leaves the last ones solved if the equations decide them at all.
    lacked: Vec<Laid>,
    /// Where in `lacked` the routine and the urgent ones start.
    starts: [usize; 2],
    plain: Vec<plain::Equations>,
    equations: Vec<Equations>,
}

/// Solves for what is not `known` of `wanted`, or failing that of its urgent entries. The symbols of `plain` and of `others`
/// count too, as far as there is room, so give the most useful first.
pub fn solve<'a>(
    wanted: &Heard,
    others: &[Heard],
    plain: impl IntoIterator<Item = Plain<'a>>,
    known: &Known,
) -> Solution {
    let system = System::new(wanted, others, plain, known);
    let mut bytes: Vec<_> = system.lacked.iter().map(|laid| laid.blank()).collect();
    let mut shortfall = Shortfall::default();
    let [routine_start, urgent_start] = system.starts;
    for stripe in 0..STRIPES {
        shortfall = shortfall.or_greater(system.solve_stripe(stripe, &mut bytes));
        if shortfall.urgent > 0 || (shortfall.all > 0 && urgent_start == system.lacked.len()) {
            return Solution { shortfall, ..Solution::default() };
        }
    }
    let mut solution = Solution { shortfall, ..Solution::default() };
    let start = if shortfall.all == 0 { routine_start } else { urgent_start };
    for (laid, symbols) in system.lacked.into_iter().zip(bytes).skip(start) {
        let bytes = laid.gather(&symbols);
        if UnitName::of(&bytes) == laid.unit.name() {
            solution.units.insert(laid.unit.name(), bytes.into());
        } else {
            solution.is_spoilt = true;
        }
    }
    solution
}

impl System {
    fn new<'a>(wanted: &Heard, others: &[Heard], plain: impl IntoIterator<Item = Plain<'a>>, known: &Known) -> Self {
        let edition = wanted.edition;
        let lacked_of = |heard: &Heard, window, rank: u8| -> Vec<_> {
            let laid = heard.table.layout(&edition, window).map(|(laid, _)| (laid, rank));
            laid.filter(|(laid, _)| !known.contains_key(&laid.unit.name())).collect()
        };
        let mut ranks = BTreeMap::from_iter(lacked_of(wanted, Window::All, 1));
        ranks.extend(lacked_of(wanted, Window::Urgent, 2));
        let mut used = Vec::from_iter((!ranks.is_empty()).then_some(wanted));
        for other in others.iter().filter(|other| other.edition.symbol_size == edition.symbol_size) {
            let lacked = lacked_of(other, Window::All, 0);
            let is_related = lacked.iter().any(|(unit, _)| ranks.contains_key(unit));
            let joint: BTreeMap<_, _> = lacked.into_iter().chain(ranks.clone()).collect();
            if is_related && fullest_stripe(joint.keys().copied()) <= MAX_UNKNOWNS {
                ranks = joint;
                used.push(other);
            }
        }
        let mut lacked: Vec<_> = ranks.keys().copied().collect();
        lacked.sort_by_key(|unit| ranks[unit]);
        let starts = [1, 2].map(|rank| lacked.partition_point(|unit| ranks[unit] < rank));
        let (places, mut room) = (lacked.iter().copied().zip(0..).collect(), MAX_EQUATIONS);
        let plain =
            plain.into_iter().filter_map(|it| plain::Equations::of(it, edition.symbol_size, known, &places, &mut room));
        let plain = plain.collect();
        let equations = used.into_iter().map(|heard| Equations::of(heard, known, &places, &mut room)).collect();
        Self { edition, lacked, starts, plain, equations }
    }

    /// Puts what it finds into the lacked units' source `symbols`.
    fn solve_stripe(&self, number: usize, symbols: &mut [Vec<u8>]) -> Shortfall {
        let cell_bytes = self.edition.cell_bytes();
        let seams =
            self.plain.iter().filter_map(|it| it.seam(cell_bytes)).filter(|at| at / cell_bytes % STRIPES == number);
        let edges = Vec::from_iter(BTreeSet::from_iter(seams.map(|at| at % cell_bytes).chain([0, cell_bytes])));
        edges.windows(2).fold(Shortfall::default(), |shortfall, edge| {
            let mut stripe = Stripe::new(number, edge[0]..edge[1], &self.lacked);
            // Each of these has few unknowns, so as pivots they leave the other payloads' equations alone.
            self.plain.iter().for_each(|plain| plain.add_to(&mut stripe));
            for Equations { lacked, rows } in &self.equations {
                let terms_of = |&(place, first): &(usize, usize)| {
                    stripe.unknowns_of(place).map(move |(unknown, cell)| (unknown, first + cell / STRIPES))
                };
                let terms = Vec::from_iter(lacked.iter().flat_map(terms_of));
                for (coefficients, sum) in rows {
                    stripe.add(&terms, coefficients, &sum[number * cell_bytes..][edge[0]..edge[1]]);
                }
            }
            let [all, urgent] = stripe.solve(cell_bytes, self.starts, symbols);
            shortfall.or_greater(Shortfall { urgent, all })
        })
    }
}

impl Equations {
    /// Takes as many symbols as there is `room` for, and lowers it by that.
    fn of(heard: &Heard, known: &Known, places: &BTreeMap<Laid, usize>, room: &mut usize) -> Self {
        let Heard { edition, table, symbols } = heard;
        let lacked_in =
            |window| table.layout(edition, window).filter_map(|(it, first)| Some((it, (*places.get(&it)?, first))));
        let mut rows = Vec::new();
        for window in [Window::All, Window::Urgent] {
            let Some((last, (_, first))) = lacked_in(window).last() else { continue };
            let encoder = table.encoder(edition, window, known);
            let own = symbols.iter().filter(|(leaf, _)| edition.window(*leaf) == window);
            for (leaf, symbol) in own.take(*room - rows.len()) {
                let coefficients = linear::coefficients(&edition.digest, *leaf, (first + last.symbols()) as u32);
                rows.push((coefficients.collect(), encoder.leaf_less(*leaf, symbol)));
            }
        }
        *room -= rows.len();
        Self { lacked: lacked_in(Window::All).map(|(_, it)| it).collect(), rows }
    }
}
