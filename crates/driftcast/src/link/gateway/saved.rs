//! The file in which a gateway keeps its rows, so that it can push at once after a restart.
//!
//! It is a list of records, each with its hash, so that no damage can add an address which never echoed a cookie. A later
//! record replaces what an earlier one said. Whatever is lost costs only time, since each guest comes back by itself.

use std::collections::BTreeMap;
use std::net::IpAddr;

use driftcast_core::node::Told;
use driftcast_core::{Uptime, sha256};
use serde::{Deserialize, Serialize};

use super::places::Place;
use super::row::{Habits, Row};
use super::rows::Rows;
use crate::link::capacity::MAX_ROWS;
use crate::link::seal::Seal;

/// The most that a row takes in the file.
pub const ROW_BYTES: u64 = 36;
/// The most that the record of what has been told takes.
pub const TOLD_BYTES: u64 = 12_000;
/// No more is read or written.
pub const MAX_FILE_BYTES: u64 = 2 * MAX_ROWS as u64 * ROW_BYTES;

type Sum = [u8; 8];
type Saved<T> = BTreeMap<Place, Vec<(IpAddr, u16, T)>>;

#[derive(Serialize, Deserialize)]
enum Record {
    Told(Told),
    /// Only earlier releases write it.
    Rows(Saved<Habits>),
    /// Each has its seal, its slowness and its steps of silence.
    SealedRows(Saved<(Habits, Seal, u8, u8)>),
}

impl Record {
    fn append_to(&self, out: &mut Vec<u8>) {
        let body = postcard::to_allocvec(self).unwrap_or_default();
        out.extend((body.len() as u32).to_le_bytes());
        out.extend(&sha256(&body)[..size_of::<Sum>()]);
        out.extend(body);
    }

    fn take(bytes: &mut &[u8]) -> Option<Self> {
        let (len, rest) = bytes.split_first_chunk()?;
        let (sum, rest): (&Sum, _) = rest.split_first_chunk()?;
        let (body, rest) = rest.split_at_checked(u32::from_le_bytes(*len) as usize)?;
        *bytes = rest;
        sha256(body).starts_with(sum).then(|| postcard::from_bytes(body).ok())?
    }
}

/// The records of what has been `told`, and of the rows that are unsaved, or of all if `is_whole`. They then count as saved.
pub fn write(rows: &Rows, told: Option<&Told>, is_whole: bool) -> Vec<u8> {
    let mut out = Vec::new();
    told.inspect(|&told| Record::Told(told.clone()).append_to(&mut out));
    for mut shard in rows.shards() {
        if !std::mem::take(&mut shard.has_unsaved) && !is_whole {
            continue;
        }
        let is_due = |row: &mut Row| !std::mem::replace(&mut row.is_saved, true) || is_whole;
        let due: Vec<_> =
            shard.rows().iter_mut().filter_map(|row| is_due(row).then_some((row.key, row.habits))).collect();
        drop(shard);
        let mut places = BTreeMap::<_, Vec<_>>::new();
        for (key, habits) in due {
            let saved = (
                key.address().ip().to_canonical(),
                key.address().port(),
                (habits, habits.seal, habits.slowness, habits.silent_steps),
            );
            places.entry(rows.places.place(key)).or_default().push(saved);
        }
        if !places.is_empty() {
            Record::SealedRows(places).append_to(&mut out);
        }
    }
    out
}

/// Adds the rows of the records before the first that is damaged, and returns what they had been told. The time for which
/// the gateway was stopped is no silence of theirs.
pub fn read(mut bytes: &[u8], rows: &Rows, now: Uptime) -> Option<Told> {
    let mut told = None;
    while let Some(record) = Record::take(&mut bytes) {
        match record {
            Record::Told(later) => told = Some(later),
            Record::Rows(places) => restore(places, |habits| habits, rows, now),
            Record::SealedRows(places) => restore(
                places,
                |(habits, seal, slowness, silent_steps)| Habits { seal, slowness, silent_steps, ..habits },
                rows,
                now,
            ),
        }
    }
    told
}

fn restore<T>(places: Saved<T>, habits_of: fn(T) -> Habits, rows: &Rows, now: Uptime) {
    for (place, saved) in places {
        let keyed = |(ip, port, kept)| Some((rows.places.key(place.target(ip, port))?, habits_of(kept)));
        for (key, habits) in saved.into_iter().filter_map(keyed) {
            rows.shard_of(key).insert(Row::new(key, habits, now));
        }
    }
}
