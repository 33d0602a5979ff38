//! The rank of a sparse matrix over GF(2), by structured Gaussian elimination.
//!
//! A row with one open column settles that column. When no row has just one, a column is set aside as a free variable.
//! Few are, so the rows that are left over form a small dense system in those.

use super::{Sum, add, pivot, unit};

/// Each row lists its columns once. There are no more columns than a [`Sum`] has bits.
pub fn rank(rows: &[&[u16]], columns: usize) -> usize {
    let mut rows_with = vec![Vec::new(); columns];
    for (number, row) in rows.iter().enumerate() {
        row.iter().for_each(|column| rows_with[usize::from(*column)].push(number));
    }
    let mut by_weight = Vec::from_iter(0..columns);
    by_weight.sort_unstable_by_key(|column| rows_with[*column].len());

    // What each column that is no longer open comes to, in terms of the free variables.
    let mut values: Vec<Option<Sum>> = vec![None; columns];
    let mut open_counts = Vec::from_iter(rows.iter().map(|row| row.len()));
    let mut ready = Vec::from_iter((0..rows.len()).filter(|row| open_counts[*row] == 1));
    let (mut free, mut basis) = (0, Vec::new());
    loop {
        let (column, value) = if let Some(row) = ready.pop() {
            let mut columns = rows[row].iter().map(|column| usize::from(*column));
            let known = columns.clone().filter_map(|column| values[column].as_ref());
            let sum = known.fold(Sum::default(), |sum, value| add(&sum, value));
            let Some(open) = columns.find(|column| values[*column].is_none()) else {
                extend(&mut basis, sum);
                continue;
            };
            (open, sum)
        } else if let Some(heaviest) = std::iter::from_fn(|| by_weight.pop()).find(|column| values[*column].is_none()) {
            free += 1;
            (heaviest, unit(free - 1))
        } else {
            return columns - free + basis.len();
        };
        values[column] = Some(value);
        for &row in &rows_with[column] {
            open_counts[row] -= 1;
            ready.extend((open_counts[row] == 1).then_some(row));
        }
    }
}

/// Adds `sum` to a basis unless that spans it. Each member comes with the word and the bit of its pivot.
fn extend(basis: &mut Vec<((usize, u64), Sum)>, mut sum: Sum) {
    for ((word, bit), member) in basis.iter() {
        if sum[*word] & bit != 0 {
            sum = add(&sum, member);
        }
    }
    basis.extend(pivot(&sum).map(|pivot| (pivot, sum)));
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use proptest::prelude::*;

    use super::super::{RankTracker, Rows};

    proptest! {
        #[test]
        fn it_agrees_with_the_tracker(
            matrix in prop::collection::vec(prop::collection::btree_set(0..90u16, 0..9), 0..140),
            free_rows in 0..10usize,
        ) {
            let (mut ends, mut entries, free_rows) = (vec![0], Vec::new(), free_rows.min(matrix.len()));
            for row in &matrix {
                entries.extend(row);
                ends.push(entries.len() as u32);
            }
            let rows = |dense_rows| {
                Rows { block_symbols: 90, columns: 90, dense_rows, free_rows, ends: ends.clone(), entries: entries.clone() }
            };
            let (esis, mut tracker) = (0..(matrix.len() - free_rows) as u32, RankTracker::new(Arc::new(rows(0))));
            esis.clone().for_each(|esi| _ = tracker.keep(esi));
            let lacking = tracker.lacking() as usize;
            prop_assert!(rows(lacking).suffice(esis.clone()));
            prop_assert!(lacking == 0 || !rows(lacking - 1).suffice(esis));
        }
    }
}
