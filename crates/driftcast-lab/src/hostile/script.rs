//! `scripted`: a liar whose frames and their timing are written in the scenario. The search for the worst liar breeds these.

use fastrand::Rng;
use serde::{Deserialize, Serialize};

use super::lies::{Edit, Source};
use super::mimic::Mimic;
use super::{Arsenal, Hostile};

/// One kind of frame, and when to send it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Rule {
    pub on: Cue,
    /// From the cue to the first frame, and between frames. Cues are ignored until the last has gone.
    pub after_ms: u32,
    pub times: u32,
    pub parts: Vec<Lie>,
}

/// What sets a rule off: nothing, or overhearing a part of some kind.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Cue {
    Always,
    Advert,
    Request,
    Statement,
    Symbols,
}

/// One part of a frame.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Lie {
    pub from: Source,
    #[serde(default)]
    pub edits: Vec<Edit>,
}

pub(super) struct Scripted {
    mimic: Mimic,
    /// Each rule, with when its next frame is due and how many are left.
    rules: Vec<(Rule, Option<(u64, u32)>)>,
}

impl Scripted {
    pub fn new(script: &[Rule], mtu: usize, rng: Rng) -> Self {
        let at_start = |rule: &Rule| (rule.clone(), (rule.on == Cue::Always).then_some((0, 1)));
        Self { mimic: Mimic::new(mtu, rng), rules: script.iter().map(at_start).collect() }
    }
}

impl Hostile for Scripted {
    fn overhear(&mut self, now_us: u64, frame: &[u8]) {
        self.mimic.overhear(frame, |cue| {
            for (rule, due) in self.rules.iter_mut().filter(|(rule, _)| rule.on == cue) {
                due.get_or_insert((now_us + u64::from(rule.after_ms) * 1000, rule.times));
            }
        });
    }

    fn picks_its_moments(&self) -> bool {
        true
    }

    fn send_at_us(&self) -> u64 {
        self.rules.iter().filter_map(|(_, due)| Some(due.as_ref()?.0)).min().unwrap_or(u64::MAX)
    }

    fn frame<'a>(&'a mut self, now_us: u64, arsenal: &Arsenal, out: &'a mut Vec<u8>) -> &'a [u8] {
        let ready = self.rules.iter_mut().filter(|(_, due)| due.is_some_and(|(at_us, _)| at_us <= now_us));
        if let Some((rule, due)) = ready.min_by_key(|(_, due)| *due) {
            rule.parts.iter().for_each(|lie| self.mimic.write(lie.from, &lie.edits, arsenal, out));
            let left = if rule.on == Cue::Always { 1 } else { due.map_or(0, |(_, left)| left.saturating_sub(1)) };
            *due = (left > 0).then_some((now_us + u64::from(rule.after_ms) * 1000, left));
        }
        out
    }
}
