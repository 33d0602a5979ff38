//! Lets a crowded channel run ahead of its members, so that they can catch up side by side.
//!
//! A device affects others only by its frames, and a new frame joins the back of the queue. So while older frames
//! wait, nobody needs to know what the device makes of those that it hears. It *lags*: arrivals gather in its inbox,
//! and a reserved turn stands in the queue at the earliest place that a frame of its could have. When that turn
//! comes up, the channel's members take all the steps that they owe, exactly as they would have on time.
//! They also go a link's latency ahead, so a frame in the queue may be waiting only from a time that has yet to come.

use anyhow::{Context, Result};

use super::{Huddle, Turn};
use crate::scenario::DeviceId;
use crate::sim::crew::Haste;

/// With fewer in a channel, there is nothing to do side by side.
const MIN_MEMBERS: usize = 3;
/// Handing work to other threads costs about as much as a node's work on this many junk frames.
const MIN_FRAMES_TO_SHARE: usize = 150;

impl Huddle<'_, '_> {
    /// Called when an actor is due. Returns whether its step can wait.
    pub(super) fn put_off(&mut self, now_us: u64, index: usize) -> Result<bool> {
        let actor = &mut *self.actors[index];
        let is_crowded = |number: usize| self.channels[number].members.len() >= MIN_MEMBERS;
        let can_wait = |port: &usize| {
            actor.takes_shortcuts && actor.radios[*port].seats.iter().any(|seat| seat.channel.is_some_and(is_crowded))
        };
        let Some(port) = self.lagging[index].or_else(|| actor.only_voice().filter(can_wait)) else { return Ok(false) };
        let moves_at_us = actor.moves_at_us();
        if moves_at_us <= now_us {
            if self.lagging[index].is_some() {
                actor.catch_up(now_us, now_us).with_context(|| self.blame(index))?;
                self.rejoin(now_us, index, None);
            }
            return Ok(false);
        }
        self.agenda.set(index, moves_at_us);
        if self.lagging[index].replace(port).is_none() {
            actor.next_us = now_us;
            if actor.radios[port].waiting.is_none() {
                self.join_queues(now_us, Turn { since_us: now_us, actor: index, port, is_reserved: true });
            }
        }
        Ok(true)
    }

    /// Has the channel's members take their steps up to just before `until_us`.
    pub(super) fn catch_up_channel(&mut self, number: usize, now_us: u64, until_us: u64) -> Result<()> {
        // Hostile devices know at once what the issuer publishes, so nobody may be ahead of it.
        let limit_us = if self.actors[0].id == DeviceId::ISSUER { until_us } else { self.until_us };
        let members = std::mem::take(&mut self.channels[number].members);
        let laggards = || members.iter().map(|(index, _)| *index).filter(|index| self.lagging[*index].is_some());
        let frames = |index: usize| self.actors[index].frames_owed();
        let haste = if self.wired.is_some() { Haste::Pressing } else { Haste::Ordinary };
        let may_get_help = haste == Haste::Pressing || self.crew.has_spare_threads();
        if may_get_help && laggards().map(frames).sum::<usize>() >= MIN_FRAMES_TO_SHARE {
            let lent = laggards().map(|index| (self.actors[index].home, (index, self.actors[index].lend())));
            let outcomes = self.crew.map(
                haste,
                lent,
                move |(index, mut actor), _| (index, actor.catch_up(until_us, limit_us), actor),
                || {},
            );
            for (index, outcome, actor) in outcomes {
                *self.actors[index] = actor;
                outcome.with_context(|| self.blame(index))?;
            }
        } else {
            for index in laggards() {
                self.actors[index].catch_up(until_us, limit_us).with_context(|| self.blame(index))?;
            }
        }
        self.channels[number].queue.retain(|turn| !turn.is_reserved);
        for (index, _) in &members {
            self.rejoin(now_us, *index, Some(number));
        }
        self.channels[number].members = members;
        Ok(())
    }

    /// Ends the lag of an actor that has caught up. Its reservation has already been taken out of `cleared`.
    fn rejoin(&mut self, now_us: u64, index: usize, cleared: Option<usize>) {
        let Some(port) = self.lagging[index].take() else { return };
        let radio = &self.actors[index].radios[port];
        for number in radio.seats.iter().filter_map(|seat| seat.channel) {
            let channel = &mut self.channels[number];
            if Some(number) != cleared {
                channel.queue.retain(|turn| turn.actor != index || !turn.is_reserved);
            }
            if let Some((since_us, _)) = radio.waiting {
                channel.enqueue(Turn { since_us, actor: index, port, is_reserved: false });
            }
        }
        self.call_turns(now_us, index, port);
        self.agenda.set(index, self.actors[index].next_us);
    }
}
