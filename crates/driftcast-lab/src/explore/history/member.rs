//! Where one device stands in rollouts, and the audit of what it does about them.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::Result;
use driftcast_core::node::{Node, Profile, RolloutState, Status};
use driftcast_core::statement::{Release, RolloutTerms};
use driftcast_core::{ClassName, Version};

use super::oracle::{Known, Oracle, SLACK_MS, require};
use super::{DEVICES, GROUP};

/// The first device is in a stage of 5%, and the second in one of 50%.
const DRAWS: [u64; DEVICES] = [499, 500, 5000];
/// A device allows for a crystal that gains one part in this many.
const DRIFT: i64 = 10_000;

pub(super) struct Member {
    pub config: Profile,
    /// The release of each class that it last showed.
    shown: BTreeMap<ClassName, Release>,
    /// The publications whose staged bundles it has run.
    ran: Known,
    /// Those that have been its newest since its disk was last tampered with.
    heard: Known,
    /// The counters of all the heartbeats that it has had.
    heartbeats: BTreeSet<Version>,
    signed_time: Option<SignedTime>,
}

/// The last heartbeat from which a device has been able to count the time.
struct SignedTime {
    epoch: u32,
    date_ms: i64,
    heard_ms: i64,
}

impl Member {
    pub fn new(number: usize) -> Self {
        let (shown, ran, heard, heartbeats) = Default::default();
        let config = Profile { draw: DRAWS[number].into(), ..Profile::default() };
        Self { config, shown, ran, heard, heartbeats, signed_time: None }
    }

    pub fn join(&mut self, is_in_group: bool) -> Result<()> {
        self.config.groups = is_in_group.then_some(GROUP.parse()?).into_iter().collect();
        Ok(())
    }

    pub fn note_restart(&mut self, has_hardware_clock: bool) {
        self.signed_time.take_if(|_| !has_hardware_clock);
        // What was saved may be a second old, and the hardware clock counts only whole seconds.
        self.signed_time.iter_mut().for_each(|time| time.date_ms -= 2 * SLACK_MS);
    }

    pub fn note_tampering(&mut self) {
        (self.shown, self.heard, self.signed_time) = Default::default();
    }

    fn is_in(&self, terms: &RolloutTerms) -> bool {
        terms.audience.includes(self.config.draw, &self.config.groups)
    }

    /// The version that a device with the right time runs once it has all of a statement.
    pub fn version_in(&self, general: &Release, true_ms: i64, oracle: &Oracle) -> Version {
        let stays = self
            .shown
            .get(&general.class)
            .is_some_and(|shown| shown.is_staged() && oracle.identify(shown) == oracle.identify(general));
        let is_due = general.rollout_terms().is_some_and(|terms| self.is_in(terms) && has_come(terms, true_ms));
        if stays || is_due { general.top_version() } else { general.version }
    }

    /// Checks a release that the device shows, which is of the publication at `place`.
    pub fn check_shown(
        &mut self,
        name: &str,
        active: &Release,
        place: usize,
        true_ms: i64,
        oracle: &Oracle,
    ) -> Result<()> {
        let before = self.shown.insert(active.class.clone(), active.clone());
        let Some(terms) = active.rollout_terms().filter(|_| before.as_ref() != Some(active)) else { return Ok(()) };
        if let Some(staged) = active.staged() {
            let has_left = before.is_some_and(|before| before.is_staged() && before.sha256 == staged.sha256);
            return require(!has_left || !self.is_in(terms), "dropped", || format!("{name} has left its stage"));
        }
        if !self.ran.insert(place) {
            return Ok(());
        }
        require(self.is_in(terms), "audience", || format!("{name} runs a bundle for {}", terms.audience))?;
        require(has_come(terms, true_ms + oracle.most_lead_ms), "early", || {
            format!("{name} runs a bundle for {:?} at {true_ms} ms", terms.not_before)
        })?;
        let cancellation = oracle.cancellation(active.sha256, &self.heard);
        require(!cancellation.is_some_and(|it| oracle.publications[it].outranks.contains(&place)), "cancelled", || {
            format!("{name} has begun a rollout that it knows publication {cancellation:?} to have ended")
        })
    }

    /// Checks that the device waits for no rollout without cause.
    pub fn check_waits(
        &mut self,
        name: &str,
        node: &Node,
        status: &Status,
        clocks: Clocks,
        oracle: &Oracle,
    ) -> Result<()> {
        let Clocks { true_ms, is_synchronised, are_sound } = clocks;
        self.heard.extend(node.newest_releases().filter_map(|newest| oracle.identify(newest)));
        if let Some(heartbeat) = node.heartbeat().filter(|it| self.heartbeats.insert(it.counter)) {
            let date_ms = heartbeat.time.unix_ms();
            self.signed_time = Some(SignedTime { epoch: status.epoch, date_ms, heard_ms: true_ms });
        }
        let signed = self.signed_time.as_ref().filter(|time| are_sound && time.epoch == status.epoch);
        let signed_ms = signed.map(|time| time.date_ms + (true_ms - time.heard_ms) * (DRIFT - 1) / DRIFT - SLACK_MS);
        let known_ms = if is_synchronised { true_ms } else { signed_ms.unwrap_or(0) };
        for (newest, terms) in node.newest_releases().filter_map(|it| Some((it, it.rollout_terms()?))) {
            let shown = status.classes.get(&newest.class).and_then(|class| class.rollout.as_ref());
            let has_cause = shown.is_some_and(|shown| match shown.state {
                RolloutState::Active => self.shown.get(&newest.class) == newest.staged(),
                RolloutState::Outside => !self.is_in(terms),
                RolloutState::Scheduled | RolloutState::AwaitsTime => !has_come(terms, known_ms),
                RolloutState::Fetching => !status.has_floor || shown.progress.is_some_and(|it| !it.is_complete()),
                RolloutState::Superseded => oracle.has_signed_above(newest),
                RolloutState::Blocked => !are_sound,
                RolloutState::Rejected => false,
            });
            require(has_cause, "late", || format!("{name}: {} has {shown:?} at {true_ms} ms", newest.class))?;
        }
        Ok(())
    }
}

/// What a device's clock can be held to.
#[derive(Clone, Copy)]
pub(super) struct Clocks {
    pub true_ms: i64,
    pub is_synchronised: bool,
    /// Whether its own and every issuer's have always been right, and no issuer has forgotten anything.
    pub are_sound: bool,
}

fn has_come(terms: &RolloutTerms, at_ms: i64) -> bool {
    terms.not_before.is_none_or(|date| date.unix_ms() <= at_ms)
}
