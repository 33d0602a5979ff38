//! The revocations that a class has [given up](GivenUp).

use super::Class;
use crate::Version;
pub use crate::statement::GivenUp;
use crate::statement::{Release, Statement, Trust};

/// One is enough for the alarm. The others keep it up when a release answers only some of them.
const MAX_GIVEN_UP: usize = 4;

impl Class {
    /// The highest urgent version that the device has given up.
    pub fn given_up_urgent(&self) -> Option<Version> {
        self.given_up.iter().map(GivenUp::revocation).max().filter(|_| self.takes)
    }

    /// Notes the revocation in `release`, if the device has gone past it to a release that was signed without word of it.
    pub(super) fn note_if_given_up(&mut self, release: &Release, trust: &Trust) {
        if let Some(given_up) = self.last().and_then(|active| GivenUp::of(active, release, trust)) {
            self.keep_given_up(given_up);
        }
    }

    /// Forgets the revocations that the active release includes or overrules.
    pub(super) fn review_given_up(&mut self, trust: &Trust) {
        let Some(active) = self.last().cloned() else { return };
        self.given_up.retain_mut(|it| it.review(&active, trust));
    }

    fn keep_given_up(&mut self, new: GivenUp) {
        if self.given_up.iter().all(|it| it.revocation() != new.revocation()) {
            self.given_up.push(new);
            self.given_up.sort_by_key(|it| std::cmp::Reverse(it.version()));
            self.given_up.truncate(MAX_GIVEN_UP);
        }
    }

    pub fn given_up_to_save(&self) -> impl Iterator<Item = GivenUp<Statement>> {
        self.given_up.iter().map(GivenUp::to_saved)
    }

    /// What the device would give up by activating a target. A start drops such a note if that did not happen.
    pub fn about_to_give_up(&self, trust: &Trust) -> impl Iterator<Item = GivenUp<Statement>> {
        self.targets().filter_map(|target| Some(GivenUp::of(target, self.last()?, trust)?.to_saved()))
    }

    pub fn recall_given_up(&mut self, saved: GivenUp<Statement>, trust: &Trust) {
        if let Ok(given_up) = saved.open(|statement| trust.verify_release(statement)) {
            self.keep_given_up(given_up);
            self.review_given_up(trust);
        }
    }
}
