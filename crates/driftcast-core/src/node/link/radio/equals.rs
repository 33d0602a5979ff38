//! A source's *equals*: the neighbours that say they can give all that it can.
//!
//! A source among many equals takes only a small share of the air. A liar can make them up, so they must also be heard to answer.

use super::group::Group;
use crate::Uptime;

/// If no more neighbours than this can give an answer, each of them may give it without waiting for its share of the
/// air.
pub const FEW_SOURCES: u32 = 4;

#[derive(Default)]
pub struct Equals {
    claimed: Group,
    /// Since when the device has owed something pressing without a break, and the answers that others have given since.
    watch: Option<(Uptime, u32)>,
    are_idle: bool,
}

impl Equals {
    pub fn hear(&mut self, now: Uptime, period_us: u64, nonce: [u8; 2]) {
        self.claimed.hear(now, period_us, nonce);
    }

    pub fn claimed(&self) -> u32 {
        self.claimed.others()
    }

    /// Whether too few answers were heard for them to be many, when last there was a whole period's work to do.
    pub fn are_idle(&self) -> bool {
        self.are_idle
    }

    /// A neighbour has given all of a statement that this device owed too.
    pub fn hear_answer(&mut self) {
        if let Some((_, answers)) = &mut self.watch {
            *answers += 1;
            self.are_idle &= *answers <= FEW_SOURCES;
        }
    }

    /// Real equals owe what this device owes, and each of them gets a turn within a period.
    pub fn watch(&mut self, now: Uptime, period_us: u64, is_owing: bool) {
        if let Some((_, answers)) = self.watch.take_if(|(from, _)| is_owing && now.since(*from) >= period_us) {
            self.are_idle = answers <= FEW_SOURCES;
        }
        self.watch = self.watch.or(Some((now, 0))).filter(|_| is_owing);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn equals_are_idle_only_after_a_whole_period_of_owing_with_few_answers() {
        let mut equals = Equals::default();
        for (at, is_owing) in [(0, true), (90, false), (95, true), (190, true)] {
            equals.watch(Uptime(at), 100, is_owing);
            assert!(!equals.are_idle(), "at {at}");
        }
        (0..FEW_SOURCES).for_each(|_| equals.hear_answer());
        equals.watch(Uptime(195), 100, true);
        assert!(equals.are_idle());
        (0..=FEW_SOURCES).for_each(|_| equals.hear_answer());
        assert!(!equals.are_idle());
        equals.watch(Uptime(295), 100, true);
        assert!(!equals.are_idle());
    }
}
