use std::ops::Range;

use bytes::Bytes;

use super::*;
use crate::encoding;

const SYMBOL_SIZE: u16 = 304;

/// The statements and steps of `count` classes, laid end to end over the stripes.
fn content(count: u64) -> (Vec<Entry>, Known) {
    let (mut rng, mut known, mut stripe) = (fastrand::Rng::with_seed(count), Known::new(), 0);
    let mut unit = |lens: Range<usize>| {
        let bytes: Bytes = (0..rng.usize(lens)).map(|_| rng.u8(..)).collect();
        let unit = UnitName::of(&bytes).at(stripe);
        stripe = unit.cells(SYMBOL_SIZE).end;
        known.insert(unit.name(), bytes);
        unit
    };
    ((0..count).map(|_| Entry { statement: unit(200..230), ending: vec![unit(700..900)] }).collect(), known)
}

fn mint(entries: &[Entry], urgent_entries: u8, known: &Known) -> Minted {
    let table = Table { urgent_entries, entries: entries.to_vec() };
    let edition = Edition {
        version: Version(1),
        symbol_size: SYMBOL_SIZE,
        table_len: table.to_bytes().len() as u16,
        table_leaves: 4,
        urgent_leaves: 7,
        digest: crate::hash::cut(&[&table.to_bytes()]),
        root: Node::default(),
    };
    Minted::new(edition, table, known)
}

fn hear(minted: &Minted, window: Window, count: usize) -> Heard {
    let leaves = (100..LEAVES).filter(|leaf| minted.edition.window(*leaf) == window).take(count);
    let symbols = leaves.map(|leaf| (leaf, Bytes::copy_from_slice(minted.symbol(leaf)))).collect();
    Heard { edition: minted.edition, table: minted.table.clone().into(), symbols }
}

fn only(known: &Known, entries: &[Entry]) -> Known {
    entries.iter().flat_map(Entry::units).map(|unit| (unit.name(), known[&unit.name()].clone())).collect()
}

/// The symbols that the cells of these neighbouring entries fill.
fn symbols_in(entries: &[Entry]) -> usize {
    entries.iter().flat_map(Entry::units).map(|unit| unit.cells(SYMBOL_SIZE).len()).sum::<usize>().div_ceil(STRIPES)
}

#[test]
fn a_listener_needs_as_many_symbols_as_its_lacked_units_fill() {
    let (entries, all) = content(30);
    let (minted, held, need) = (mint(&entries, 0, &all), only(&all, &entries[..20]), symbols_in(&entries[20..]));
    let short = solve(&hear(&minted, Window::All, need - 1), &[], &held);
    assert_eq!((short.shortfall, short.units.len()), (Shortfall { urgent: 0, all: 1 }, 0));
    assert_eq!(solve(&hear(&minted, Window::All, need), &[], &held).units, only(&all, &entries[20..]));
}

#[test]
fn the_symbols_of_an_earlier_edition_count_although_it_has_a_unit_that_is_gone() {
    let (entries, all) = content(20);
    let (earlier, later) = (mint(&entries[..12], 0, &all), mint(&entries[1..], 0, &all));
    let wanted = hear(&later, Window::All, symbols_in(&entries) - 30);
    assert!(solve(&wanted, &[], &Known::new()).units.is_empty());
    assert_eq!(solve(&wanted, &[hear(&earlier, Window::All, 30)], &Known::new()).units, only(&all, &entries[1..]));
}

#[test]
fn urgent_entries_come_out_before_the_rest() {
    let (entries, all) = content(20);
    let heard = hear(&mint(&entries, 2, &all), Window::Urgent, symbols_in(&entries[..2]));
    let solution = solve(&heard, &[], &Known::new());
    assert_eq!(solution.units, only(&all, &entries[..2]));
    assert_eq!(solution.shortfall, Shortfall { urgent: 0, all: symbols_in(&entries[2..]) });
}

#[test]
fn a_step_that_two_classes_share_is_solved_once() {
    let (mut entries, all) = content(3);
    entries[2].ending = entries[0].ending.clone();
    let heard = hear(&mint(&entries, 0, &all), Window::All, symbols_in(&entries[..2]) + 1);
    assert_eq!(solve(&heard, &[], &Known::new()).units, only(&all, &entries));
}

#[test]
fn a_wrong_known_unit_spoils_the_solve_and_yields_nothing() {
    let (entries, all) = content(5);
    let mut held = only(&all, &entries[..2]);
    held.values_mut().for_each(|bytes| *bytes = vec![7; bytes.len()].into());
    let solution = solve(&hear(&mint(&entries, 0, &all), Window::All, 40), &[], &held);
    assert!(solution.is_spoilt && solution.units.is_empty());
}

#[test]
fn any_two_of_its_leaves_give_the_table() {
    let (entries, all) = content(40);
    let heard = hear(&mint(&entries, 3, &all), Window::Table, 6);
    let from = |places: &[usize]| {
        Table::solve(&heard.edition, places.iter().map(|at| (heard.symbols[*at].0, &heard.symbols[*at].1[..])))
    };
    assert_eq!(from(&[3]), None);
    assert_eq!([from(&[0, 5]), from(&[2, 3])], [(); 2].map(|()| Some(Some(Table::clone(&heard.table)))));
}

#[test]
fn a_table_beyond_the_limits_is_refused() {
    let (entries, all) = content(1);
    let (edition, unit) = (mint(&entries, 0, &all).edition, entries[0].statement);
    let is_valid = move |urgent_entries: u8, entries: usize, units: usize, len: u32| {
        let bytes = encoding::encode(&(urgent_entries, vec![(unit, vec![([0u8; 4], len); units]); entries]));
        let mut edition = edition;
        edition.table_len = bytes.len() as u16;
        Table::from_bytes(&edition, &bytes).is_some()
    };
    assert!(is_valid(64, 64, 3, 1000));
    let beyond = [(2, 1, 1, 9), (0, 65, 1, 9), (0, 64, 4, 9), (0, 1, 1, 0), (0, 1, 1, 240_000), (0, 1, 200, u32::MAX)];
    assert!(!beyond.into_iter().any(|(urgent, entries, units, len)| is_valid(urgent, entries, units, len)));
}
