//! An asker's choice of senders. It hears both of two holders that cannot hear each other, so only it can pick between
//! them, and only it can tell that a sender is too slow. Nothing counts but symbols that were verified and new.

use std::ops::Range;

use crate::Uptime;
use crate::node::link::tuning::{CLEAN_SHARE, FULL_SHARE, PROBE_FRAMES, Timing};
use crate::payload::SUBTREE_LEAVES;
use crate::wire::Priority;

/// A longer gap in a sender's leaves counts as this many lost frames.
const LONGEST_LOSS_FRAMES: u32 = 16;
/// A sender that has been silent for this many rounds has stopped, and has not only paused.
const RIVAL_ROUNDS: u64 = 4;

/// What has been heard of one payload's senders.
#[derive(Default)]
pub struct Choice {
    /// In order of label.
    senders: Vec<Sender>,
    round_began: Option<Uptime>,
    has_stalled: bool,
    verdict: Verdict,
    best: Option<u8>,
    /// The most senders to choose, once more than that have drowned each other out.
    most_chosen: Option<usize>,
    /// The share of frames that arrive, averaged over the last few dozen.
    delivery: Option<f64>,
}

#[derive(Clone, Copy, Default, PartialEq)]
enum Verdict {
    #[default]
    None,
    Enough,
    /// The senders leave the link idle, or little arrives from the only one.
    WantsMore,
}

struct Sender {
    label: u8,
    is_chosen: bool,
    heard_at: Uptime,
    next_leaf: u32,
    frames: u64,
    /// In this round. What was lost shows as gaps, since a sender's leaves are consecutive.
    useful_bytes: u64,
    lost_bytes: u64,
}

impl Choice {
    /// Takes a frame of `bytes` with useful symbols. Returns whether the choice changed.
    pub fn hear(&mut self, now: Uptime, timing: &Timing, label: u8, leaves: Range<u32>, bytes: u64) -> bool {
        if std::mem::take(&mut self.has_stalled) && self.verdict != Verdict::WantsMore {
            (self.senders, self.verdict) = Default::default();
        }
        let place = self.senders.partition_point(|sender| sender.label < label);
        let is_new = self.senders.get(place).is_none_or(|sender| sender.label != label);
        if is_new {
            let has_place = self.most_chosen.is_none_or(|most| self.chosen().count() < most);
            let (is_chosen, next_leaf) = (self.verdict == Verdict::WantsMore && has_place, leaves.start);
            self.senders.insert(
                place,
                Sender { label, is_chosen, heard_at: now, next_leaf, frames: 0, useful_bytes: 0, lost_bytes: 0 },
            );
            // Before any verdict the lowest label wins, so that all who hear the same volunteers choose alike.
            if self.verdict == Verdict::None {
                self.senders.iter_mut().enumerate().for_each(|(place, sender)| sender.is_chosen = place == 0);
            }
        }
        let sender = &mut self.senders[place];
        // A jump beyond the subtree is a change of block.
        let gap = Some(leaves.start.wrapping_sub(sender.next_leaf)).filter(|gap| *gap <= SUBTREE_LEAVES).unwrap_or(0);
        let lost_frames = (gap / leaves.len() as u32).min(LONGEST_LOSS_FRAMES);
        sender.lost_bytes += u64::from(lost_frames) * bytes;
        (sender.heard_at, sender.next_leaf, sender.useful_bytes) = (now, leaves.end, sender.useful_bytes + bytes);
        sender.frames += 1;
        let has_joined = is_new && sender.is_chosen;
        let elapsed_us = now.since(*self.round_began.get_or_insert(now));
        if elapsed_us < timing.round_us() {
            return has_joined;
        }
        let before: Vec<u8> = self.chosen().collect();
        self.judge(now, timing, timing.config.bytes_in(elapsed_us) as f64);
        has_joined || !self.chosen().eq(before)
    }

    /// Keeps every sender while the link has room and they do not collide. Otherwise it keeps a quarter of the good
    /// ones: those with the lowest labels.
    fn judge(&mut self, now: Uptime, timing: &Timing, capacity_bytes: f64) {
        self.senders.retain(|sender| now.since(sender.heard_at) < timing.patience_us() / 2);
        let useful = self.senders.iter().map(|sender| sender.useful_bytes).sum::<u64>() as f64;
        let sent = useful + self.senders.iter().map(|sender| sender.lost_bytes).sum::<u64>() as f64;
        let delivery = *self.delivery.insert(self.delivery.map_or(useful / sent, |old| (old + useful / sent) / 2.0));
        let is_full = sent >= FULL_SHARE * capacity_bytes || delivery < CLEAN_SHARE;
        // With many senders each has few frames in a round, so one frame more or less means nothing.
        let best = self.senders.iter().map(|sender| sender.useful_bytes).max().unwrap_or(0);
        self.best = self.senders.iter().find(|sender| 2 * sender.useful_bytes > best).map(|sender| sender.label);
        let is_good =
            |sender: &Sender| sender.useful_bytes > 0 && 2 * (sender.useful_bytes + timing.config.mtu as u64) >= best;
        let mut places = (self.senders.iter().filter(|sender| is_good(sender)).count() / 4).max(1);
        for sender in &mut self.senders {
            sender.is_chosen = !is_full || (is_good(sender) && places > 0);
            places -= usize::from(is_full && sender.is_chosen);
            (sender.useful_bytes, sender.lost_bytes) = (0, 0);
        }
        if let Some(most) = &mut self.most_chosen {
            *most += usize::from(!is_full && useful >= FULL_SHARE / 2.0 * capacity_bytes / *most as f64);
            let others = self.senders.iter_mut().filter(|sender| sender.is_chosen && Some(sender.label) != self.best);
            others.skip(*most - usize::from(self.best.is_some())).for_each(|sender| sender.is_chosen = false);
        }
        // A liar can pass off a trickle as a full link with heavy loss, so others are given a chance to do better.
        let is_poor = self.senders.len() == 1 && useful < FULL_SHARE / 2.0 * capacity_bytes;
        self.verdict = if !is_full || is_poor { Verdict::WantsMore } else { Verdict::Enough };
        self.round_began = Some(now);
    }

    /// Whether several senders have lately sent more than a probe.
    pub fn has_rivals(&self, now: Uptime, timing: &Timing) -> bool {
        let is_at_work = |sender: &&Sender| {
            sender.frames > PROBE_FRAMES && now.since(sender.heard_at) < RIVAL_ROUNDS * timing.round_us()
        };
        self.senders.iter().filter(is_at_work).count() > 1
    }

    /// After a stall, which several senders may have caused by colliding, only the last one heard is chosen.
    pub fn stalled(&mut self) {
        self.senders.iter_mut().for_each(|sender| (sender.useful_bytes, sender.lost_bytes) = (0, 0));
        (self.round_began, self.has_stalled) = (None, true);
    }

    /// Nothing has come for several tries. If many were chosen they may not listen before they send, so half will do.
    pub fn give_up(&mut self) {
        if let chosen @ 2.. = self.senders.iter().filter(|sender| sender.is_chosen).count() {
            *self = Self { most_chosen: Some(chosen / 2), delivery: self.delivery, ..Self::default() };
        }
    }

    /// The sender that gave most in the last round.
    pub fn best(&self) -> Option<u8> {
        self.best
    }

    pub fn chosen(&self) -> impl Iterator<Item = u8> {
        let last = self.senders.iter().map(|sender| sender.heard_at).max();
        let is_chosen =
            move |sender: &&Sender| if self.has_stalled { Some(sender.heard_at) == last } else { sender.is_chosen };
        self.senders.iter().filter(is_chosen).map(|sender| sender.label)
    }

    /// Whether a neighbour's choice will do. Askers in one place hear slightly different things, and must not all speak.
    pub fn is_renewed_by(&self, labels: &[u8]) -> bool {
        let named = self.senders.iter().filter(|sender| labels.contains(&sender.label)).count();
        named > if self.wants_more() { self.senders.len() / 2 } else { 0 }
    }

    pub fn wants_more(&self) -> bool {
        self.verdict == Verdict::WantsMore
    }

    /// Whether a request should be open although symbols are coming.
    pub fn invites_others(&self, priority: Priority) -> bool {
        self.wants_more() && priority > Priority::Carried
    }

    pub fn delivery(&self) -> Option<f64> {
        self.delivery
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;
    use crate::node::{LinkConfig, LinkKind, Path};

    /// The choice after five seconds in which the chosen of `labels` take turns, each at most once in `gap_frames`.
    fn settle(labels: &[u8], gap_frames: usize) -> Choice {
        let config = LinkConfig { kind: LinkKind::Shared, rate_bps: 3_000_000, mtu: 1400, frame_overhead: 60 };
        let (timing, mut choice) = (Timing::new(config, Path::default()), Choice::default());
        let mut senders: Vec<_> = labels.iter().map(|label| (*label, 0, 0)).collect();
        for frame in 0..1250 {
            let may_send = |(label, _, free_at): &&mut (u8, u32, usize)| {
                *free_at <= frame && (frame < 200 || choice.chosen().any(|chosen| chosen == *label))
            };
            if let Some((label, leaf, free_at)) = senders.iter_mut().filter(may_send).min_by_key(|sender| sender.2) {
                choice.hear(Uptime(frame as u64 * 3900), &timing, *label, *leaf..*leaf + 1, 1300);
                (*leaf, *free_at) = (*leaf + 1, frame + gap_frames);
            }
        }
        choice
    }

    proptest! {
        #[test]
        fn one_sender_is_left_of_many_fast_ones_and_all_of_many_slow_ones(labels in prop::collection::btree_set(0..48u8, 1..16)) {
            let labels = Vec::from_iter(labels);
            let (fast, slow) = (settle(&labels, 1), settle(&labels, 33));
            prop_assert_eq!((fast.chosen().collect::<Vec<_>>(), fast.wants_more()), (vec![labels[0]], false));
            prop_assert_eq!((slow.chosen().collect::<Vec<_>>(), slow.wants_more()), (labels, true));
        }
    }
}
