//! Joins a beam's fountain to the rest of the node.

use super::State;
use crate::node::job::Task;
use crate::node::job::fountain::{Product, Solved, Work};
use crate::node::library::{self, Library};
use crate::node::link::FountainShape;
use crate::node::timers::Timer;
use crate::payload::Branch;
use crate::{Now, Uptime};

impl State {
    pub fn note_beam(&mut self, now: Uptime, shape: FountainShape) {
        self.spring.note_beam(shape);
        self.tend_fountain(now, false);
    }

    pub fn hear_subscription(&mut self, now: Uptime, symbol_size: u16) {
        if self.spring.note_subscriber(now, symbol_size, &self.catalog) {
            self.tend_fountain(now, false);
        }
    }

    pub fn hear_fountain(&mut self, now: Uptime, tag: [u8; 2], branch: &Branch<'_>) {
        if self.collector.hear(tag, branch, &self.catalog, &mut self.agenda) {
            self.collector.solve_if_ready(now, &self.catalog, &self.payloads, &mut self.agenda);
            self.tend_fountain(now, false);
        }
    }

    /// Call it after each plan, since that may have taken the room of the fountain's file, and at [`Timer::Fountain`].
    pub(super) fn tend_fountain(&mut self, now: Uptime, even_if_early: bool) {
        let Self { collector, spring, catalog, payloads, agenda, .. } = self;
        agenda.timers.set(Timer::Fountain, None);
        let has_new_description = std::mem::take(&mut agenda.has_new_description);
        if has_new_description {
            collector.check_waiting(catalog, agenda);
        }
        // A wire may bring an edition's payloads after its table, and then no symbol follows them.
        if has_new_description || spring.subscription.is_some() {
            collector.solve_if_ready(now, catalog, payloads, agenda);
        }
        collector.save(now, even_if_early, self.config.storage_cap_bytes.saturating_sub(self.planned_bytes), agenda);
        spring.tend(now, collector, catalog, payloads, agenda);
    }

    pub(super) fn take_from_fountain(&mut self, now: Now, product: Product) {
        match product {
            Product::Solved(solved) => self.take_entries(now.uptime, solved),
            Product::Joined(payloads) => {
                self.offered.extend(payloads);
                self.agenda.plan_is_stale = true;
            }
            Product::Minted(minted) => self.spring.end_mint(minted, &self.catalog, &mut self.agenda),
        }
        self.tend_fountain(now.uptime, false);
    }

    /// Checks each statement that is news, and has the payloads joined whose start the store has.
    fn take_entries(&mut self, now: Uptime, solved: Solved) {
        self.collector.end_solve(&solved);
        // Enough symbols may have come while the job ran, and been the last of a stay.
        self.collector.solve_if_ready(now, &self.catalog, &self.payloads, &mut self.agenda);
        let mut joinable = Vec::new();
        for (statement, ending) in solved.entries {
            if self.catalog.release_of(&statement).is_none() {
                let _ = self.admit(|admission, cx| admission.take_fetched(cx, now, statement.clone()));
            }
            let Some((class, release)) = self.catalog.release_of(&statement) else { continue };
            let Some((spec, contents)) = library::contents(release).next() else { continue };
            let Some(start_bytes) = spec.len.checked_sub(ending.len() as u64) else { continue };
            if !self.payloads.is_whole(spec.id) {
                let (start, _) = Library::of(class, &self.payloads.holdings).index.find(&contents);
                joinable.extend((start.len() >= start_bytes).then_some((*spec, start, ending)));
            }
        }
        if !joinable.is_empty() {
            self.agenda.queue(Task::Fountain(Work::Join(joinable).into()));
        }
    }
}
