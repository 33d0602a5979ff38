//! Solves for the units that a listener lacks, with the symbols of any number of editions.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;

use super::{Edition, Known, MAX_SYMBOLS, MAX_UNITS, STRIPES, Table, Unit, UnitName, Window};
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
    /// Each unit that is lacked, by its place among [`System::lacked`], with its cells in this edition.
    lacked: Vec<(usize, Range<usize>)>,
    /// Each leaf's coefficients, as far as its window reaches, and its sum.
    rows: Vec<(Vec<u8>, Vec<u8>)>,
}

struct System {
    edition: Edition,
    /// Those that only other editions have, then the wanted edition's routine ones, and last its urgent ones. Elimination
    /// goes in this order, so it leaves the last ones solved if the equations decide them at all.
    lacked: Vec<Unit>,
    /// Where in `lacked` the routine and the urgent ones start.
    starts: [usize; 2],
    equations: Vec<Equations>,
}

/// Solves for what is not `known` of `wanted`, or failing that of its urgent entries. The symbols of `others` count too, as
/// far as there is room, so give the most useful first.
pub fn solve(wanted: &Heard, others: &[Heard], known: &Known) -> Solution {
    let system = System::new(wanted, others, known);
    let cell_bytes = wanted.edition.cell_bytes();
    let blank = |unit: &Unit| vec![0; (unit.len as usize).next_multiple_of(cell_bytes)];
    let mut bytes: Vec<_> = system.lacked.iter().map(blank).collect();
    let mut shortfall = Shortfall::default();
    let [routine_start, urgent_start] = system.starts;
    for stripe in 0..STRIPES {
        let Shortfall { urgent, all } = system.solve_stripe(stripe, &mut bytes);
        shortfall = Shortfall { urgent: shortfall.urgent.max(urgent), all: shortfall.all.max(all) };
        if shortfall.urgent > 0 || (shortfall.all > 0 && urgent_start == system.lacked.len()) {
            return Solution { shortfall, ..Solution::default() };
        }
    }
    let mut solution = Solution { shortfall, ..Solution::default() };
    let start = if shortfall.all == 0 { routine_start } else { urgent_start };
    for (unit, mut bytes) in system.lacked.into_iter().zip(bytes).skip(start) {
        bytes.truncate(unit.len as usize);
        if UnitName::of(&bytes) == unit.name() {
            solution.units.insert(unit.name(), bytes.into());
        } else {
            solution.is_spoilt = true;
        }
    }
    solution
}

impl System {
    fn new(wanted: &Heard, others: &[Heard], known: &Known) -> Self {
        let edition = wanted.edition;
        let lacked_of = |heard: &Heard, window, rank: u8| -> Vec<_> {
            heard.table.units(window).filter(|unit| !known.contains_key(&unit.name())).map(|it| (it, rank)).collect()
        };
        let mut ranks = BTreeMap::from_iter(lacked_of(wanted, Window::All, 1));
        ranks.extend(lacked_of(wanted, Window::Urgent, 2));
        let mut used = Vec::from_iter((!ranks.is_empty()).then_some(wanted));
        for other in others.iter().filter(|other| other.edition.symbol_size == edition.symbol_size) {
            let lacked = lacked_of(other, Window::All, 0);
            let is_related = lacked.iter().any(|(unit, _)| ranks.contains_key(unit));
            let joint: BTreeMap<_, _> = lacked.into_iter().chain(ranks.clone()).collect();
            let most_cells = |unit: &Unit| unit.cells(edition.symbol_size).len().div_ceil(STRIPES);
            if is_related && joint.keys().map(most_cells).sum::<usize>() <= MAX_UNKNOWNS {
                ranks = joint;
                used.push(other);
            }
        }
        let mut lacked: Vec<_> = ranks.keys().copied().collect();
        lacked.sort_by_key(|unit| ranks[unit]);
        let starts = [1, 2].map(|rank| lacked.partition_point(|unit| ranks[unit] < rank));
        let (places, mut room) = (lacked.iter().copied().zip(0..).collect(), MAX_EQUATIONS);
        let equations = used.into_iter().map(|heard| Equations::of(heard, known, &places, &mut room)).collect();
        Self { edition, lacked, starts, equations }
    }

    /// Puts each cell of the stripe that has a pivot into `bytes`. It is right only if all later cells have one too.
    fn solve_stripe(&self, stripe: usize, bytes: &mut [Vec<u8>]) -> Shortfall {
        let in_stripe = move |cells: Range<usize>| {
            (cells.start + (stripe + STRIPES - cells.start % STRIPES) % STRIPES..cells.end).step_by(STRIPES)
        };
        // Each unknown is a unit's place and the number of one of its cells.
        let (mut unknowns, mut firsts) = (Vec::new(), Vec::new());
        for (place, unit) in self.lacked.iter().enumerate() {
            let cells = unit.cells(self.edition.symbol_size);
            firsts.push(unknowns.len());
            unknowns.extend(in_stripe(cells.clone()).map(|cell| (place, cell - cells.start)));
        }
        let (count, cell_bytes, mut rows) = (unknowns.len(), self.edition.cell_bytes(), Vec::new());
        for Equations { lacked, rows: own } in &self.equations {
            for (coefficients, sum) in own {
                let mut row = vec![0; count];
                for (place, cells) in lacked {
                    // A table may list a unit twice, as when two classes make the same change.
                    let own = row[firsts[*place]..].iter_mut().zip(in_stripe(cells.clone()));
                    own.for_each(|(factor, cell)| *factor ^= coefficients.get(cell / STRIPES).unwrap_or(&0));
                }
                row.extend_from_slice(&sum[stripe * cell_bytes..][..cell_bytes]);
                rows.push(linear::row(row, count + cell_bytes));
            }
        }
        let _ = linear::eliminate(&mut rows, 0..count);
        let mut open = self.starts.map(|start| unknowns.iter().filter(|(place, _)| *place >= start).count());
        for row in rows.iter().map(|row| row.as_bytes()) {
            let Some(pivot) = row[..count].iter().position(|factor| *factor != 0) else { break };
            let (place, cell) = unknowns[pivot];
            bytes[place][cell * cell_bytes..][..cell_bytes].copy_from_slice(&row[count..][..cell_bytes]);
            open = [0, 1].map(|window| open[window] - usize::from(place >= self.starts[window]));
        }
        Shortfall { all: open[0], urgent: open[1] }
    }
}

impl Equations {
    /// Takes as many symbols as there is `room` for, and lowers it by that.
    fn of(heard: &Heard, known: &Known, places: &BTreeMap<Unit, usize>, room: &mut usize) -> Self {
        let Heard { edition, table, symbols } = heard;
        let lacked_in =
            |window| table.layout(edition, window).filter_map(|(it, cells)| Some((*places.get(&it)?, cells)));
        let mut rows = Vec::new();
        for window in [Window::All, Window::Urgent] {
            let Some((_, last)) = lacked_in(window).last() else { continue };
            let encoder = table.encoder(edition, window, known);
            let own = symbols.iter().filter(|(leaf, _)| edition.window(*leaf) == window);
            for (leaf, symbol) in own.take(*room - rows.len()) {
                let coefficients = linear::coefficients(&edition.digest, *leaf, last.end.div_ceil(STRIPES) as u32);
                rows.push((coefficients.collect(), encoder.leaf_less(*leaf, symbol)));
            }
        }
        *room -= rows.len();
        Self { lacked: lacked_in(Window::All).collect(), rows }
    }
}
