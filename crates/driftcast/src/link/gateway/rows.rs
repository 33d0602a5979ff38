//! The table of rows. It is cut into shards by a secret hash of the address, so that threads rarely wait for each other.

use std::collections::BTreeMap;
use std::hash::{BuildHasher, DefaultHasher, Hash, Hasher, RandomState};
use std::net::IpAddr;
use std::sync::{Mutex, MutexGuard};

use driftcast_core::Uptime;
use driftcast_store::locked;
use hashbrown::HashTable;

use super::places::{Key, Places};
use super::row::Row;
use crate::link::cohorts::{Claims, Cohorts};
use crate::link::datagram::host_of;
use crate::link::picks::Picks;

pub const SHARDS: usize = 64;
/// A full shard looks among this many rows for the host that has the most.
const SAMPLE_ROWS: usize = 64;

pub struct Rows {
    pub places: Places,
    shards: Vec<Mutex<Shard>>,
    /// It has been given the secret.
    hasher: DefaultHasher,
}

#[derive(Default)]
pub struct Shard {
    rows: Vec<Row>,
    most_rows: usize,
    /// The place in `rows` of each key.
    index: HashTable<u16>,
    hasher: RandomState,
    cohorts: Cohorts,
    picks: Cohorts<Picks>,
    pub number: usize,
    /// Whether any of its rows may be unsaved.
    pub has_unsaved: bool,
}

impl Rows {
    /// One `secret` always gives the same shards, so that a seed replays a test.
    pub fn new(most_rows: usize, secret: [u8; 16]) -> Self {
        let mut hasher = DefaultHasher::new();
        hasher.write(&secret);
        let shard = |number| Mutex::new(Shard { number, most_rows: most_rows.div_ceil(SHARDS), ..Shard::default() });
        let shards = (0..SHARDS).map(shard).collect();
        Self { places: Places::default(), shards, hasher }
    }

    pub fn shard(&self, number: usize) -> MutexGuard<'_, Shard> {
        locked(&self.shards[number % SHARDS])
    }

    pub fn shard_of(&self, key: Key) -> MutexGuard<'_, Shard> {
        self.shard(self.number_of(key))
    }

    /// The number of the key's shard.
    pub fn number_of(&self, key: Key) -> usize {
        let mut hasher = self.hasher.clone();
        key.hash(&mut hasher);
        hasher.finish() as usize % SHARDS
    }

    /// Locks each in turn.
    pub fn shards(&self) -> impl Iterator<Item = MutexGuard<'_, Shard>> {
        self.shards.iter().map(locked)
    }

    pub fn add_claims(&self, claims: &mut Claims) {
        self.shards().for_each(|shard| shard.cohorts.add_to(claims, shard.rows.len()));
    }

    /// Changes how many rows it may hold, and returns how many had to give way.
    pub fn limit_to(&self, most_rows: usize) -> usize {
        self.shards().map(|mut shard| shard.limit_to(most_rows.div_ceil(SHARDS).max(1))).sum()
    }

    pub fn count(&self) -> usize {
        self.shards().map(|shard| shard.rows.len()).sum()
    }
}

impl Shard {
    /// A removal moves the last row forward, so a walk from the end that is interrupted misses none.
    pub fn rows(&mut self) -> &mut [Row] {
        &mut self.rows
    }

    pub fn get(&mut self, key: Key) -> Option<&mut Row> {
        self.place_of(key).map(|place| &mut self.rows[place])
    }

    /// A row, with the cohorts of claims and those of picks.
    pub fn with_cohorts(&mut self, key: Key) -> Option<(&mut Row, &mut Cohorts, &mut Cohorts<Picks>)> {
        self.place_of(key).map(|place| (&mut self.rows[place], &mut self.cohorts, &mut self.picks))
    }

    /// [`Self::rows`], with the cohorts of their picks.
    pub fn with_picks(&mut self) -> (&mut [Row], &Cohorts<Picks>) {
        (&mut self.rows, &self.picks)
    }

    fn place_of(&self, key: Key) -> Option<usize> {
        let found = self.index.find(self.hasher.hash_one(key), |&place| self.rows[usize::from(place)].key == key);
        found.map(|&place| place.into())
    }

    /// Adds a row in place of any with its key. Returns whether another had to give way.
    pub fn insert(&mut self, row: Row) -> bool {
        self.remove(row.key);
        let is_full = self.rows.len() == self.most_rows;
        if is_full {
            self.remove_at(self.most_crowded());
        }
        if self.rows.len() == self.rows.capacity() {
            // Doubling alone could set aside twice what the limit allows.
            self.rows.reserve_exact(self.rows.len().clamp(1, self.most_rows - self.rows.len()));
        }
        self.rows.push(row);
        let hash_at = |&place: &u16| self.hasher.hash_one(self.rows[usize::from(place)].key);
        self.index.insert_unique(self.hasher.hash_one(row.key), (self.rows.len() - 1) as u16, hash_at);
        self.has_unsaved |= !row.is_saved;
        is_full
    }

    pub fn remove(&mut self, key: Key) {
        self.place_of(key).inspect(|&place| self.remove_at(place));
    }

    /// It also has the silence of the others saved, so that a restart does not renew their leases.
    pub fn remove_lapsed(&mut self, now: Uptime) {
        let mut has_unsaved = self.has_unsaved;
        self.retain(|row| {
            if row.habits.note_silence(row.silent_us(now)) {
                (row.is_saved, has_unsaved) = (false, true);
            }
            !row.has_lapsed(now)
        });
        self.has_unsaved = has_unsaved;
    }

    pub fn retain(&mut self, mut stays: impl FnMut(&mut Row) -> bool) {
        for place in (0..self.rows.len()).rev() {
            if !stays(&mut self.rows[place]) {
                self.remove_at(place);
            }
        }
    }

    fn limit_to(&mut self, most_rows: usize) -> usize {
        let excess = self.rows.len().saturating_sub(most_rows);
        (0..excess).for_each(|_| self.remove_at(self.most_crowded()));
        self.most_rows = most_rows;
        // A limit that wavers must not have the rows copied every second.
        if self.rows.capacity() > most_rows + most_rows / 8 {
            self.rows.shrink_to(most_rows);
            self.index.shrink_to(most_rows, |&place| self.hasher.hash_one(self.rows[usize::from(place)].key));
        }
        excess
    }

    fn remove_at(&mut self, place: usize) {
        let removed = self.rows.swap_remove(place);
        self.cohorts.leave(removed.cohort);
        self.picks.leave(removed.picks);
        if let Ok(entry) = self.index.find_entry(self.hasher.hash_one(removed.key), |&it| usize::from(it) == place) {
            entry.remove();
        }
        let last = self.rows.len();
        if let Some(moved) = self.rows.get(place)
            && let Some(entry) = self.index.find_mut(self.hasher.hash_one(moved.key), |&it| usize::from(it) == last)
        {
            *entry = place as u16;
        }
    }

    /// A row of the host that has the most in a sample, so that a host with many addresses pushes out only itself.
    fn most_crowded(&self) -> usize {
        let mut hosts = BTreeMap::<IpAddr, (usize, usize)>::new();
        for place in std::iter::repeat_with(|| fastrand::usize(..self.rows.len())).take(SAMPLE_ROWS) {
            hosts.entry(host_of(self.rows[place].key.address())).or_insert((0, place)).0 += 1;
        }
        hosts.into_values().max().map_or(0, |(_, place)| place)
    }
}
