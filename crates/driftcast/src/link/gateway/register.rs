//! A *register*: rows that are only saved, for a link that serves each of its guests from the node.

use std::io;
use std::path::Path;
use std::sync::Arc;

use driftcast_core::Uptime;

use super::row::{Habits, Row};
use super::saver::Saver;
use super::shared::Shared;
use crate::link::Wiring;
use crate::link::cookie::Cookies;
use crate::link::datagram::Target;

pub(in crate::link) struct Register {
    shared: Arc<Shared>,
    saver: Saver,
}

impl Register {
    pub fn load(wiring: &Wiring, cookies: Cookies, data: &Path) -> Self {
        let (shared, saver) = (super::shared_for(wiring, cookies), Saver::new(data, wiring.spec().label()));
        saver.load(&shared, wiring.patience(), wiring.now.uptime);
        Self { shared, saver }
    }

    /// Each guest, with how long it has been silent.
    pub fn guests(&self, now: Uptime) -> Vec<(Target, Habits, u64)> {
        let rows = self.shared.rows.shards().flat_map(|mut shard| shard.rows().to_vec());
        rows.map(|row| (self.shared.rows.places.target(row.key), row.habits, row.silent_us(now))).collect()
    }

    /// Adds a guest, or brings its row up to date.
    pub fn note(&self, now: Uptime, target: Target, mut habits: Habits, silent_us: u64) {
        let Some(key) = self.shared.rows.places.key(target) else { return };
        let mut shard = self.shared.rows.shard_of(key);
        habits.note_silence(silent_us);
        if shard.get(key).is_none_or(|row| row.habits != habits) {
            shard.insert(Row::new(key, habits, now));
        }
    }

    /// Forgets whoever is no longer a guest, and has what is new saved. Call it every second.
    pub fn save(&mut self, wiring: &mut Wiring, is_guest: impl Fn(Target) -> bool) -> io::Result<()> {
        let (rows, now) = (&self.shared.rows, wiring.now);
        rows.shards().for_each(|mut shard| shard.retain(|row| is_guest(rows.places.target(row.key))));
        // Most such links are a truck's, which never has a guest and needs no room for any.
        if rows.count() == 0 && !self.saver.has_begun() {
            return Ok(());
        }
        self.saver.maintain(wiring.node_mut(), now, &self.shared)
    }
}
