//! Long statements whose heads have been verified and whose other pieces are awaited.
//!
//! A relay can replay genuine heads and withhold their pieces. So there is room for many, and when it runs out
//! the class with the most heads loses its lowest: replays then neither push a newer statement out nor buy
//! signature checks.

use crate::node::Refusals;
use crate::statement::{Assembly, Checked, Head, Kind, ReleaseLead};
use crate::{ClassId, Version};

const MAX_ASSEMBLIES: usize = 512;

type Group = (Kind, Option<ClassId>);
/// The group, the version, and the signature's start in case a version was signed twice.
type Label = (Group, Version, [u8; 4]);

fn label(head: &Head<'_>) -> Label {
    let lead = (head.kind == Kind::Release).then(|| ReleaseLead::peek(head)).flatten();
    ((head.kind, lead.map(|lead| ClassId::of(lead.class))), head.version, std::array::from_fn(|i| head.signature()[i]))
}

/// What became of a piece.
pub enum Placed {
    Unawaited,
    Kept,
    /// It made this statement whole.
    Last(Assembly<Checked>),
}

#[derive(Default)]
pub struct Assemblies {
    waiting: Vec<Assembly<Checked>>,
    /// In order, and in step with `waiting`.
    labels: Vec<Label>,
    /// While the table is full: the entry that would go next.
    victim: Option<Label>,
}

impl Assemblies {
    /// Whether a head is neither here already nor sure to be the first to go.
    pub fn would_take(&self, head: &Head<'_>) -> bool {
        !head.has_more() || {
            let label = label(head);
            self.labels.binary_search(&label).is_err()
                && self.victim.is_none_or(|victim| victim.0 != label.0 || victim < label)
        }
    }

    pub fn insert(&mut self, head: &Head<'_>, assembly: Assembly<Checked>, refused: &mut Refusals) {
        if let Some(place) = self.victim.and_then(|victim| self.labels.binary_search(&victim).ok()) {
            self.remove(place);
            refused.assembly_evicted += 1;
        }
        let label = label(head);
        let place = self.labels.partition_point(|other| *other < label);
        self.labels.insert(place, label);
        self.waiting.insert(place, assembly);
        if self.labels.len() == MAX_ASSEMBLIES {
            self.victim = self.labels.chunk_by(|a, b| a.0 == b.0).max_by_key(|group| group.len()).map(|group| group[0]);
        }
    }

    pub fn offer(&mut self, piece: &[u8]) -> Placed {
        match if self.waiting.is_empty() { None } else { Assembly::offer(&mut self.waiting, piece) } {
            Some(place) if self.waiting[place].is_whole() => Placed::Last(self.remove(place)),
            Some(_) => Placed::Kept,
            None => Placed::Unawaited,
        }
    }

    /// Drops the heads that `is_news` no longer holds for.
    pub fn retain(&mut self, is_news: impl Fn(&Head<'_>) -> bool) {
        for place in (0..self.waiting.len()).rev() {
            if !Head::parse(self.waiting[place].head()).is_ok_and(|head| is_news(&head)) {
                self.remove(place);
            }
        }
    }

    fn remove(&mut self, place: usize) -> Assembly<Checked> {
        self.victim = None;
        self.labels.remove(place);
        self.waiting.remove(place)
    }
}
