//! Frames on the air, and the links on which they need no turn.

use std::sync::Arc;

use super::actor::{Arrival, Member};
use crate::link::{Link, Passage};
use crate::scenario::DeviceId;
use crate::schedule::Stay;

/// Whether only the issuer sends on a shared link. Its listeners cannot affect it or each other, so they need not
/// be in its party: they hear its [`Broadcast`]s afterwards.
pub fn is_beam(link: &Link) -> bool {
    link.shared && link.senders.as_ref().is_some_and(|senders| senders.iter().all(|&id| id == DeviceId::ISSUER))
}

/// Whether senders share a channel's airtime. On a beam or a wire each has the whole rate.
pub fn is_contended(link: &Link) -> bool {
    link.shared && !is_beam(link)
}

/// One frame in one of its sender's channels.
#[derive(Clone)]
pub struct Broadcast {
    pub sender: Stay,
    pub from_hostile: bool,
    pub start_us: u64,
    pub end_us: u64,
    pub latency_us: u64,
    pub frame: Arc<[u8]>,
}

impl Broadcast {
    /// What a listener gets, if both are in the channel from the frame's start to its end.
    pub fn arrival(&self, stay: &Stay) -> Option<Arrival> {
        let contact_start_us = stay.start_us.max(self.sender.start_us);
        let heard = stay.channel == self.sender.channel
            && stay.device != self.sender.device
            && contact_start_us <= self.start_us
            && self.end_us <= stay.end_us.min(self.sender.end_us);
        let at_us = heard.then_some(self.end_us + self.latency_us)?;
        let passage = Passage { contact_start_us, end_us: self.end_us, len: self.frame.len(), loss: stay.loss.into() };
        let (sender, from_hostile, frame) = (self.sender.device, self.from_hostile, self.frame.clone());
        Some(Arrival { at_us, port: stay.port, sender, from_hostile, passage, frame })
    }
}

/// Some actors' stays on beams and wires, each with its actor's place, in order of channel.
pub struct Listeners(Vec<(usize, Stay)>);

impl Listeners {
    pub fn among(actors: &[Member], until_us: u64) -> Self {
        let mut stays = Vec::new();
        for (index, actor) in actors.iter().enumerate() {
            let is_direct = |stay: &&Stay| !is_contended(actor.link(stay));
            stays.extend(actor.stays_until(until_us).filter(is_direct).map(|stay| (index, *stay)));
        }
        stays.sort_unstable_by_key(|(_, stay)| stay.channel);
        Self(stays)
    }

    /// Queues the frame for all who hear it, and tells `woken` of each actor and time of arrival.
    pub fn reach(&self, broadcast: &Broadcast, actors: &mut [Member], mut woken: impl FnMut(usize, u64)) {
        let channel = broadcast.sender.channel;
        let first = self.0.partition_point(|(_, stay)| stay.channel < channel);
        for (index, stay) in self.0[first..].iter().take_while(|(_, stay)| stay.channel == channel) {
            if let Some(arrival @ Arrival { at_us, .. }) = broadcast.arrival(stay) {
                actors[*index].expect(arrival);
                actors[*index].next_us = actors[*index].next_us.min(at_us);
                woken(*index, at_us);
            }
        }
    }
}
