//! How many guests say each thing. A *cohort* is the guests that say the same, and a guest holds only its number.
//!
//! A guest moves between cohorts as its frames come, so reading the counts visits no guest.

use std::collections::BTreeMap;

use driftcast_core::node::{Claim, Digests};

use super::control::{self, Control};

/// How many guests make each claim.
pub type Claims = BTreeMap<Claim, u32>;

/// The default is that of the guests that have claimed nothing.
#[derive(Clone, Copy, Debug, Default)]
pub struct Cohort(u8);

/// Up to 255 cohorts, with their sizes. A guest whose claim finds no place counts as unknown.
#[derive(Default)]
pub struct Cohorts<T = Claim>(Vec<(T, u32)>);

impl Cohorts {
    /// Takes a guest's frame, whatever its bytes. Returns whether the guest should be asked for its gaps.
    pub fn hear(&mut self, cohort: &mut Cohort, digests: &Digests, frame: &[u8]) -> bool {
        let before = self.said_by(*cohort);
        let mut claim = before.cloned().unwrap_or_default();
        match Control::parse(frame) {
            Some(Control::Ack { digest, .. } | Control::Keepalive { terms: control::Terms { digest, .. }, .. }) => {
                claim.hear_digest(digests, u32::from_be_bytes([0, digest[0], digest[1], digest[2]]));
                control::split_gaps(frame).into_iter().for_each(|(gaps, _)| claim.hear_gaps(gaps));
            }
            Some(_) => {}
            None => claim.hear_frame(digests, frame),
        }
        let is_unsure = claim.is_unsure();
        if before != Some(&claim) {
            self.change(cohort, claim);
        }
        is_unsure
    }

    /// Adds them to `claims`. There are so many `guests` in all.
    pub fn add_to(&self, claims: &mut Claims, guests: usize) {
        let silent = (Claim::default(), guests as u32 - self.0.iter().map(|(_, guests)| guests).sum::<u32>());
        for (claim, guests) in self.0.iter().chain([&silent]).filter(|(_, guests)| *guests > 0) {
            *claims.entry(claim.clone()).or_default() += guests;
        }
    }
}

impl<T: Default + PartialEq> Cohorts<T> {
    /// What the guests of a cohort have said.
    pub fn said_by(&self, cohort: Cohort) -> Option<&T> {
        Some(&self.0.get(usize::from(cohort.0).checked_sub(1)?)?.0)
    }

    /// Moves a guest to the cohort that says this.
    pub fn change(&mut self, cohort: &mut Cohort, said: T) {
        self.leave(*cohort);
        *cohort = self.join(said);
    }

    pub fn leave(&mut self, cohort: Cohort) {
        self.get(cohort).into_iter().for_each(|(_, guests)| *guests -= 1);
    }

    /// For a guest that has echoed a cookie anew. It has forgotten that it was asked, and may be another device.
    pub fn forget(&mut self, cohort: &mut Cohort) {
        self.leave(std::mem::take(cohort));
    }

    fn get(&mut self, cohort: Cohort) -> Option<&mut (T, u32)> {
        self.0.get_mut(usize::from(cohort.0).checked_sub(1)?)
    }

    fn join(&mut self, claim: T) -> Cohort {
        let same = self.0.iter().position(|(other, _)| *other == claim);
        let place = same.or_else(|| self.0.iter().position(|(_, guests)| *guests == 0)).unwrap_or(self.0.len());
        let Ok(number) = u8::try_from(place + 1) else { return Cohort::default() };
        self.0.resize_with(self.0.len().max(place + 1), Default::default);
        self.0[place] = (claim, self.0[place].1 + 1);
        Cohort(number)
    }
}
