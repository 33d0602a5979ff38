//! The governor's bounds on *chatter*: adverts, requests, statements, and symbols that no asker has chosen.
//!
//! Timers suppress most of it, but only what is equal, heard in time and not overdue. The rest passes two gates.
//!
//! - A *draw* keeps a crowd from speaking at once. All chatter fills one leaky bucket, and after each frame every device
//!   draws how full a bucket it will ignore. The fuller it is, the fewer may speak, as in random early detection.
//! - Each device has a *share* of the air, which falls as the chatter that it hears rises, as in the reactive congestion
//!   control of ETSI TS 102 687. Frames that collide are not heard, so it also falls when its own frames wait for those.

use fastrand::Rng;

use crate::Uptime;
use crate::node::link::tuning::{REPORT_BYTES, Timing};

/// When chatter takes this share of the air, the draw shuts every device out.
const BUSY_SHARE: f64 = 0.25;
/// While chatter takes less than this share, the link is *quiet*, and has room for answers that may not be needed.
const QUIET_SHARE: f64 = 0.1;
/// Adverts that nobody has asked for keep all chatter below this share.
const SPARE_SHARE: f64 = 0.04;
/// A device's draw lets it ignore at most this many slots in the bucket. For what is urgent it ignores half as many
/// more.
const DEPTH_SLOTS: u64 = 6;
/// A device's draw is this much more likely to be nothing than to be the most. The draw suits a crowd of that size.
const CROWD: f64 = 128.0;
/// However full liars keep the bucket, a device gets a turn after this many times the airtime of a report, on average.
/// The second is for what is urgent.
const TURN_REPORTS: [u64; 2] = [1280, 384];
/// Devices that obey the draw cannot keep the bucket overfull for [`LONGEST_GAP_US`], so that shows a liar. Waiting
/// longer would then gain nothing, and turns come at least this often unless frames collide.
const DEFIED_TURN_US: u64 = 5_000_000;
/// One device's share of a quiet link.
const MOST_SHARE: f64 = 0.25;
/// One device's share of a link that is full of chatter.
const LEAST_SHARE: f64 = 1.0 / 600.0;
/// The share of a device that has answers which few others have, whatever the load.
const SOURCE_SHARE: f64 = 0.1;
/// Any other device takes at most an equal part among its neighbours. It counts at most this many, since a liar can
/// make them up.
const MOST_PARTS: u32 = 32;
/// Of devices whose adverts collide, this many keep their usual turns to show what they have.
const SHOWN_TOGETHER: u32 = 4;
/// The share falls by the factor e for each rise of the chatter by one part in this many of the air.
const STEEPNESS: f64 = 18.0;
/// The load is a moving average over periods of this many slots.
const PERIOD_SLOTS: u64 = 8;
/// The weight of a period that raises the load.
const RISE_WEIGHT: f64 = 0.5;
/// The weight of a period that lowers it. This is small, since less is also heard when more frames collide.
const FALL_WEIGHT: f64 = 0.05;
/// A frame that has waited for more than this many frames without hearing them has met collisions.
const COLLIDED_FRAMES: f64 = 2.0;
/// A longer wait than this shows hidden senders that overlap, and no larger crowd.
const MOST_COLLIDED_FRAMES: f64 = 8.0;
/// Collisions divide a device's share by a factor, the *squeeze*, of up to this much.
const MOST_SQUEEZE: f64 = 4000.0;
/// Each frame that meets no collision divides the squeeze by this.
const RELIEF: f64 = 1.4;
/// The squeeze is at most this much for each neighbour, so that a small group does not fall silent.
const SQUEEZE_PER_NEIGHBOUR: f64 = 16.0;
/// That limit allows for this many neighbours whose frames have all collided.
const UNHEARD_NEIGHBOURS: u32 = 8;
/// Collisions leave a preferred sender as many turns as this many of its neighbours would have together.
const PREFERRED_TURNS: f64 = 4.0;
/// Without collisions, a device is never further behind its share than this many beacons and its slack.
const MOST_DEBT_BEACONS: u64 = 8;
/// A device may be this many slots ahead of its share, or twice as many with what is urgent.
const SLACK_SLOTS: u64 = 16;
/// No frame keeps a device from the next for longer than this.
pub const LONGEST_GAP_US: u64 = 30_000_000;

/// Questions and answers have a share each, so that a liar who draws answers cannot keep a device from asking.
#[derive(Clone, Copy)]
pub enum Talk {
    Question,
    Answer,
}

#[derive(Default)]
pub struct Chatter {
    /// When the chatter so far will have drained at the busy, the quiet and the spare share.
    drained_at: [Uptime; 3],
    /// How much of the bucket this device ignores, and how much is added for what is urgent.
    ignored_us: u64,
    depth_us: u64,
    /// When it gets a turn whatever the draw, for ordinary and for urgent frames.
    turn_at: [Uptime; 2],
    /// When a frame last came that the draw could have let through.
    obeyed_at: Uptime,
    /// The moving average of the chatter's share of the air, and the airtime in the present period.
    load: f64,
    period: (Uptime, u64),
    /// The logarithm of what collisions have divided the share by, and when it last changed.
    squeeze: (f64, Uptime),
    /// When each kind of talk is back within the device's share.
    paid_at: [Uptime; 2],
    /// From then on what is urgent has no more slack than the rest, which it would otherwise keep out for ever.
    level_at: [Uptime; 2],
    /// When the next frame of symbols may go, if no asker prefers this sender and if one does.
    symbols_paid_at: [Uptime; 2],
    slack_us: u64,
    /// When the device should next show what it has, unasked.
    show_at: Uptime,
    /// Until then the link does not count as quiet, however little is heard.
    collided_until: Uptime,
}

impl Chatter {
    /// Counts a frame of chatter, this device's or another's.
    pub fn carried(&mut self, now: Uptime, airtime_us: u64, timing: &Timing, rng: &mut Rng) {
        self.depth_us = DEPTH_SLOTS * timing.slot_us;
        if self.drained_at[0] <= now + self.depth_us {
            self.obeyed_at = now;
        }
        let spare_from = self.drained_at[2].max(now);
        for (drained_at, share) in self.drained_at.iter_mut().zip([BUSY_SHARE, QUIET_SHARE, SPARE_SHARE]) {
            *drained_at = (*drained_at).clamp(now, now + 2 * self.depth_us) + (airtime_us as f64 / share) as u64;
        }
        // Every device's timer is put off by as much, so they stay spread out.
        self.show_at = self.show_at + self.drained_at[2].since(spare_from);
        self.ignored_us = (self.depth_us as f64 * (-(1.0 - rng.f64()).log(CROWD)).min(1.0)) as u64;
        // A turn that was not used is lost, or a whole crowd would save its turns for the next news. It lasts for a
        // slot, since in a flood a frame always arrives before the driver polls.
        let is_over = |at: Uptime| at == Uptime(0) || now.since(at) > timing.slot_us;
        let mut longest_us = LONGEST_GAP_US;
        if now.since(self.obeyed_at) > LONGEST_GAP_US {
            longest_us = longest_us.min((DEFIED_TURN_US as f64 * self.squeeze(now, timing)) as u64);
        }
        for (turn_at, reports) in self.turn_at.iter_mut().zip(TURN_REPORTS).filter(|(at, _)| is_over(**at)) {
            let mean_us = (reports * timing.config.airtime_us(REPORT_BYTES)).min(longest_us);
            *turn_at = now + rng.u64(..=2 * mean_us);
        }
        self.average(now, timing);
        self.period.1 += airtime_us;
    }

    fn average(&mut self, now: Uptime, timing: &Timing) {
        let (period_us, (since, busy_us)) = (PERIOD_SLOTS * timing.slot_us, self.period);
        let elapsed_us = now.since(since);
        if elapsed_us >= period_us {
            let (periods, load) = (elapsed_us as f64 / period_us as f64, busy_us as f64 / elapsed_us as f64);
            let kept = (1.0 - if load > self.load { RISE_WEIGHT } else { FALL_WEIGHT }).powf(periods);
            (self.load, self.period) = (kept * self.load + (1.0 - kept) * load, (now, 0));
        }
    }

    /// What collisions divide the share by. It halves each time that the link's patience has passed.
    fn squeeze(&self, now: Uptime, timing: &Timing) -> f64 {
        let halvings = now.since(self.squeeze.1) as f64 / timing.patience_us() as f64;
        (self.squeeze.0 - halvings * std::f64::consts::LN_2).max(0.0).exp()
    }

    /// For how long a frame uses up this device's share. With `is_source` it has answers that few others have, and
    /// gives way to collisions only.
    pub fn gap_us(&self, now: Uptime, airtime_us: u64, others: u32, is_source: bool, timing: &Timing) -> u64 {
        let by_load = (MOST_SHARE * (STEEPNESS * (QUIET_SHARE - self.load)).exp()).max(LEAST_SHARE);
        let share = if is_source { SOURCE_SHARE } else { by_load.min(1.0 / f64::from(others.clamp(1, MOST_PARTS))) };
        let squeeze = self.squeeze(now, timing).min(SQUEEZE_PER_NEIGHBOUR * f64::from(others + UNHEARD_NEIGHBOURS));
        ((airtime_us as f64 / share.min(MOST_SHARE / squeeze)) as u64).min(LONGEST_GAP_US)
    }

    /// One of this device's frames has left, after waiting for `unheard` frames that it did not hear.
    pub fn waited(&mut self, now: Uptime, unheard: f64, timing: &Timing) {
        let factor = if unheard > COLLIDED_FRAMES { unheard.min(MOST_COLLIDED_FRAMES) } else { 1.0 / RELIEF };
        if factor > 1.0 && self.squeeze(now, timing) > 2.0 {
            self.collided_until = now + timing.patience_us();
        }
        self.squeeze = ((self.squeeze(now, timing) * factor).clamp(1.0, MOST_SQUEEZE).ln(), now);
    }

    /// Sets a frame of this device's chatter against its share.
    pub fn spend(&mut self, now: Uptime, talk: Talk, gap_us: u64, timing: &Timing) {
        // Only collisions, which a liar cannot feign, lengthen the longest wait.
        let longest_us =
            (((MOST_DEBT_BEACONS * timing.beacon_us) as f64 * self.squeeze(now, timing)) as u64).min(LONGEST_GAP_US);
        if self.paid_at[talk as usize] <= now + self.slack_us {
            self.level_at[talk as usize] = now + timing.patience_us();
        }
        self.paid_at[talk as usize] =
            (self.paid_at[talk as usize].max(now) + gap_us).min(now + longest_us + 2 * self.slack_us);
        self.slack_us = SLACK_SLOTS * timing.slot_us;
        self.turn_at.iter_mut().filter(|at| **at <= now).for_each(|at| *at = Uptime(0));
    }

    /// Counts this device's frame of symbols that an asker has chosen. Only collisions hold the next one back. In a small
    /// group they come from hidden senders, between whom the askers must choose, so the one that they prefer goes on.
    pub fn spend_on_symbols(&mut self, now: Uptime, airtime_us: u64, others: u32, timing: &Timing) {
        let turns = self.squeeze(now, timing);
        self.symbols_paid_at = [turns, turns.min(f64::from(others) / PREFERRED_TURNS)]
            .map(|turns| now + ((airtime_us as f64 * (turns - 1.0)) as u64).min(LONGEST_GAP_US));
    }

    /// The device brings news, which should not wait for the share that its earlier answers have used.
    pub fn forgive_answers(&mut self) {
        self.paid_at[Talk::Answer as usize] = Uptime(0);
    }

    pub fn symbols_at(&self, is_preferred: bool) -> Uptime {
        self.symbols_paid_at[usize::from(is_preferred)]
    }

    /// When the next frame may go. A source wins every draw.
    pub fn opens_at(&self, talk: Talk, is_urgent: bool, is_source: bool) -> Uptime {
        let ignored_us =
            if is_source { self.depth_us } else { self.ignored_us } + u64::from(is_urgent) * self.depth_us / 2;
        let drawn_at = self.drained_at[0].earlier_by(ignored_us).min(self.turn_at[usize::from(is_urgent)]);

        let [ordinary_at, urgent_at] =
            [1, 2].map(|slacks| self.paid_at[talk as usize].earlier_by(slacks * self.slack_us));
        drawn_at.max(if is_urgent { urgent_at } else { self.level_at[talk as usize].clamp(urgent_at, ordinary_at) })
    }

    /// Whether more chatter is heard than frames that collide could leave to be heard.
    pub fn is_busy(&self) -> bool {
        self.load > BUSY_SHARE
    }

    /// For how long a flood may keep an asker from speaking, so that its silence does not show that it has left.
    pub fn flood_lull_us(&self) -> u64 {
        if self.is_busy() { LONGEST_GAP_US } else { 0 }
    }

    /// From then on there is room for what may not be needed. It is drawn, so that a crowd does not all think so at once.
    pub fn quiet_at(&self) -> Uptime {
        self.drained_at[1].earlier_by(self.ignored_us).max(self.collided_until)
    }

    /// Whether it is this device's turn to show what it has, on a link that is carrying symbols. The turns are
    /// spread out for `unheard` others, whose adverts may collide and so not be counted.
    pub fn takes_turn_to_show(&mut self, now: Uptime, unheard: u32, timing: &Timing, rng: &mut Rng) -> bool {
        let late_us = now.since(self.show_at);
        if late_us > 0 {
            self.show_at = now
                + rng.u64(timing.beacon_us / 2..=2 * timing.beacon_us)
                    * u64::from(unheard.min(MOST_PARTS) / SHOWN_TOGETHER).max(1);
        }
        // After a lull every device's timer has run out, so it only starts again.
        (1..2 * timing.round_us()).contains(&late_us)
    }
}
