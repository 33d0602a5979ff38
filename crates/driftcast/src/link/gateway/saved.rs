//! The file in which a gateway keeps its rows, so that it can push at once after a restart.
//!
//! It is a list of records, each with its hash, so that no damage can add an address which never echoed a cookie. A later
//! record replaces what an earlier one said. Whatever is lost costs only time, since each guest comes back by itself.

use std::collections::BTreeMap;
use std::net::IpAddr;

use driftcast_core::node::Told;
use driftcast_core::{Uptime, sha256};
use serde::{Deserialize, Serialize};

use super::places::Entrance;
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
type Saved<T> = BTreeMap<Entrance, Vec<(IpAddr, u16, T)>>;

#[derive(Serialize, Deserialize)]
enum Record {
    Told(Told),
    /// Only programs before 0.2.0 wrote it. Such a guest is served again once its next keepalive has drawn a word.
    Rows(Saved<Basics>),
    /// Each has its seal, its slowness and its steps of silence.
    SealedRows(Saved<(Basics, Seal, u8, u8)>),
}

/// Those of a guest's [`Habits`] that the files of all releases have.
#[derive(Serialize, Deserialize)]
struct Basics {
    pause_s: u16,
    mtu: u16,
    has_stated_terms: bool,
    is_quiet: bool,
    is_metered: bool,
    holds_back: bool,
}

impl From<Habits> for Basics {
    fn from(Habits { pause_s, mtu, is_quiet, is_metered, holds_back, .. }: Habits) -> Self {
        Self { pause_s, mtu, has_stated_terms: pause_s > 0, is_quiet, is_metered, holds_back }
    }
}

impl From<Basics> for Habits {
    fn from(Basics { pause_s, mtu, has_stated_terms, is_quiet, is_metered, holds_back }: Basics) -> Self {
        Self { pause_s, mtu, is_quiet, is_metered: is_metered || !has_stated_terms, holds_back, ..Self::default() }
    }
}

impl Record {
    fn to_bytes(&self) -> Vec<u8> {
        let body = postcard::to_allocvec(self).unwrap_or_default();
        [&(body.len() as u32).to_le_bytes(), &sha256(&body)[..size_of::<Sum>()], &body].concat()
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
/// Each shard's record is made when it is taken, so that the table is never copied whole.
pub fn write<'a>(rows: &'a Rows, told: Option<&Told>, is_whole: bool) -> impl Iterator<Item = Vec<u8>> + use<'a> {
    let of_shards = rows.shards().filter_map(move |mut shard| {
        if !std::mem::take(&mut shard.has_unsaved) && !is_whole {
            return None;
        }
        let is_due = |row: &mut Row| !std::mem::replace(&mut row.is_saved, true) || is_whole;
        let due: Vec<_> =
            shard.rows().iter_mut().filter_map(|row| is_due(row).then_some((row.key, row.habits))).collect();
        drop(shard);
        let mut places = BTreeMap::<_, Vec<_>>::new();
        for (key, habits) in due {
            // The next run finds out anew that a guest is too old, and so counts it too.
            let seal = if let Seal::Refused(word) = habits.seal { Seal::Offered(word) } else { habits.seal };
            let saved = (
                key.address().ip().to_canonical(),
                key.address().port(),
                (habits.into(), seal, habits.slowness, habits.silent_steps),
            );
            places.entry(rows.places.place(key)).or_default().push(saved);
        }
        (!places.is_empty()).then_some(Record::SealedRows(places))
    });
    told.cloned().map(Record::Told).into_iter().chain(of_shards).map(|record| record.to_bytes())
}

/// Adds the rows of the records before the first that is damaged, and returns what they had been told. The time for which
/// the gateway was stopped is no silence of theirs.
pub fn read(mut bytes: &[u8], rows: &Rows, now: Uptime) -> Option<Told> {
    let mut told = None;
    while let Some(record) = Record::take(&mut bytes) {
        match record {
            Record::Told(later) => told = Some(later),
            Record::Rows(places) => restore(places, Habits::from, rows, now),
            Record::SealedRows(places) => restore(
                places,
                |(basics, seal, slowness, silent_steps)| Habits { seal, slowness, silent_steps, ..basics.into() },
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
