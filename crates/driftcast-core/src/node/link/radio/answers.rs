//! Bounds what a neighbour that never takes its answers, such as one of another fleet, can draw from a spent budget.
//!
//! Neighbours have no names, so each different question has a ration of its own, and none waits for another's.

use std::collections::VecDeque;

use super::super::tuning::{QUICK_ANSWERS_ON_AIR, SPENT_BEACON_US, Timing};
use super::super::{Context, Traffic, advert};
use crate::node::link::budget::ration::Ration;
use crate::statement::Statement;
use crate::wire::Advert;
use crate::{ClassId, Version};

/// This many different questions are remembered. One more replaces the one that was answered longest ago.
const MAX_QUESTIONS: usize = 64;

/// The questions that have been answered, in that order.
#[derive(Default)]
pub struct Answers(VecDeque<Question>);

struct Question {
    /// The asker's epoch and digest.
    known: (u32, [u8; 4]),
    /// Where its page starts, and the highest version that it lacks.
    asked: (Option<ClassId>, Version),
    /// Who was last answered.
    nonce: [u8; 2],
    ration: Ration,
}

impl Answers {
    /// Leaves in `lacked` what the reserve should pay for now.
    pub fn ration(&mut self, cx: &Context<'_>, timing: &Timing, heard: &Advert, lacked: &mut Vec<&Statement>) {
        let known = (heard.epoch, heard.digest);
        // One that has taken its answer leaves no pause to the next that lacks the same.
        self.0.retain(|question| question.nonce != heard.nonce || question.known == known);
        lacked.retain(|statement| {
            let head = statement.head();
            let allowance = advert::lead_of(&head).map_or(cx.allowance, |(_, urgent)| cx.allowance.for_version(urgent));
            advert::is_pressing_for(heard, &head) && timing.config.permits(allowance, Traffic::Urgent)
        });
        let Some(highest) = lacked.iter().map(|statement| statement.head().version).max() else { return };
        let asked = (heard.inventory.as_ref().and_then(|page| page.after), highest);
        let place = self.0.iter().position(|question| (question.known, question.asked) == (known, asked));
        if place.is_some_and(|place| self.0[place].ration.free_at() > cx.now) {
            return lacked.clear();
        }
        let old = place.or((self.0.len() >= MAX_QUESTIONS).then_some(0)).and_then(|place| self.0.remove(place));
        let new = || Ration::new(QUICK_ANSWERS_ON_AIR, SPENT_BEACON_US);
        let mut ration = old.filter(|_| place.is_some()).map_or_else(new, |question| question.ration);
        ration.spend(cx.now, timing);
        self.0.push_back(Question { known, asked, nonce: heard.nonce, ration });
    }
}
