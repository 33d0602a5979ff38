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
    mint_table(Table::default().revised(urgent_entries, entries.to_vec()), known)
}

fn mint_table(table: Table, known: &Known) -> Minted {
    let edition = Edition {
        version: Version(1),
        series: [1; 4],
        symbol_size: SYMBOL_SIZE,
        table_len: table.revisions().len() as u16,
        table_leaves: 4,
        urgent_leaves: 7,
        digest: crate::hash::cut(&[table.revisions()]),
        root: Node::default(),
    };
    Minted::new(edition, table, known)
}

fn hear(minted: &Minted, window: Window, count: usize) -> Heard {
    let leaves = (100..LEAVES).filter(|leaf| minted.edition.window(*leaf) == window).take(count);
    let symbols = leaves.map(|leaf| (leaf, Bytes::copy_from_slice(minted.symbol(leaf)))).collect();
    Heard { edition: minted.edition, table: minted.table.clone().into(), symbols }
}

/// The table of the last of `heard`.
fn solve_table(held: &Table, heard: &[Heard]) -> Option<Table> {
    let wanted = heard.last()?.edition;
    let symbols = heard.iter().map(|it| (it.edition, it.symbols.iter().map(|(leaf, symbol)| (*leaf, &symbol[..]))));
    Table::from_revisions(&wanted, &held.solve(&wanted, symbols)?)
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
        let symbols = places.iter().map(|at| heard.symbols[*at].clone()).collect();
        solve_table(&Table::default(), &[Heard { symbols, ..heard.clone() }])
    };
    assert_eq!(from(&[3]), None);
    assert_eq!([from(&[0, 5]), from(&[2, 3])], [(); 2].map(|()| Some(Table::clone(&heard.table))));
}

#[test]
fn a_listener_needs_only_the_revisions_that_it_lacks_and_they_give_the_tables_between() {
    let (mut entries, all) = content(64);
    let mut editions = vec![mint(&entries, 0, &all)];
    for changed in [0..12, 12..24] {
        changed.for_each(|place| entries[place].ending.push(UnitName::of(&[place as u8]).at(0)));
        editions.push(mint_table(editions[editions.len() - 1].table.revised(2, entries.clone()), &all));
    }
    let heard = [1, 2].map(|place| hear(&editions[place], Window::Table, 1));
    assert_eq!(solve_table(&Table::default(), &heard), None);
    assert_eq!(solve_table(&editions[0].table, &heard[1..]), None);
    let last = solve_table(&editions[0].table, &heard).unwrap();
    for Minted { edition, table, .. } in editions {
        assert_eq!(Table::from_revisions(&edition, last.revisions()), Some(table));
    }
}

#[test]
fn each_pattern_has_the_stated_leaves_of_each_window() {
    let (entries, all) = content(1);
    let mut edition = mint(&entries, 0, &all).edition;
    for (table, urgent) in (1..=32).flat_map(|table| (0..=32 - table).map(move |urgent| (table, urgent))) {
        (edition.table_leaves, edition.urgent_leaves) = (table, urgent);
        let count = |window| (0..PATTERN_LEAVES).filter(|leaf| edition.window(*leaf) == window).count() as u8;
        assert_eq!([Window::Table, Window::Urgent].map(count), [table, urgent]);
    }
}

#[test]
fn a_revision_that_names_what_the_table_before_lacks_is_refused() {
    let (entries, all) = content(40);
    let Minted { edition, table, .. } = mint(&entries, 0, &all);
    let is_valid = |revision: &[u8]| {
        let bytes = [table.revisions(), revision].concat();
        let mut edition = edition;
        edition.table_len = bytes.len() as u16;
        Table::from_revisions(&edition, &bytes).is_some()
    };
    let extend = |from: u8, kept: u8| encoding::encode(&([0, 1, 2, from, kept], &entries[0]));
    assert!(is_valid(&[0, 1, 0, 1, 39]) && is_valid(&extend(39, 1)));
    let beyond = [vec![0, 1, 0, 1, 40], vec![0, 2, 0, 0, 40, 0, 0, 40], extend(40, 1), extend(39, 2), vec![0]];
    assert!(!beyond.iter().any(|revision| is_valid(revision)));
}

#[test]
fn a_table_beyond_the_limits_is_refused() {
    let (entries, all) = content(1);
    let (edition, unit) = (mint(&entries, 0, &all).edition, entries[0].statement);
    let is_valid = move |urgent_entries: u8, entries: usize, units: usize, len: u32| {
        let bytes = encoding::encode(&(urgent_entries, vec![(1u8, unit, vec![([0u8; 4], len); units]); entries]));
        let mut edition = edition;
        edition.table_len = bytes.len() as u16;
        Table::from_revisions(&edition, &bytes).is_some()
    };
    assert!(is_valid(64, 64, 3, 1000));
    let beyond = [(2, 1, 1, 9), (0, 65, 1, 9), (0, 64, 4, 9), (0, 1, 1, 0), (0, 1, 1, 240_000), (0, 1, 200, u32::MAX)];
    assert!(!beyond.into_iter().any(|(urgent, entries, units, len)| is_valid(urgent, entries, units, len)));
}
