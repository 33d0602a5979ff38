//! One link's share of the protocol: what to send next, and what each frame heard means for that.

mod answers;
mod ask;
mod beacon;
mod carousel;
mod crowd;
mod feed;
mod hush;
mod offer;
mod pacer;
mod prompt;
mod serve;
mod shares;
mod spool;
mod talk;

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use self::carousel::Carousel;
use self::pacer::Pacer;
use self::talk::Talk;
use super::LinkStatus;
use super::state::{News, State};
use crate::payload::{PayloadId, Sheaf};
use crate::statement::Head;
use crate::wire::Part;
use crate::{MIN_MTU, Now, Uptime};

/// No honest frame has more parts. It bounds the hashing that one frame can cause.
const MAX_PARTS: usize = 24;
const JUMBO_US: u64 = 5000;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct LinkId(pub u32);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum LinkKind {
    /// A broadcast medium, on which anyone may come and go and anyone may claim to be anyone.
    Shared,
    /// One peer, in both directions.
    Wire,
    SendOnly,
    ReceiveOnly,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct LinkConfig {
    pub kind: LinkKind,
    pub rate_bps: u64,
    /// The largest frame to send. Anything below [`MIN_MTU`] is raised to it.
    pub mtu: usize,
    /// Bytes of airtime that each frame costs on top of its length.
    pub frame_overhead: usize,
    pub budget: Option<Budget>,
}

/// A cap on the bytes, sent and received, in any 24 hours.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Budget {
    pub bytes_per_day: u64,
    /// What [`LinkStatus::budget_left_bytes`] last said, or any large number for a link that has not been used.
    pub left_bytes: u64,
}

impl LinkConfig {
    fn airtime_us(&self, len: usize) -> u64 {
        ((len + self.frame_overhead) as u64 * 8_000_000).div_ceil(self.rate_bps)
    }

    /// About how long it takes for a full frame to be heard. Every short timer is a multiple of this.
    fn slot_us(&self) -> u64 {
        self.airtime_us(self.mtu) + 5000
    }

    fn bytes_in(&self, micros: u64) -> u64 {
        (u128::from(self.rate_bps) * u128::from(micros) / 8_000_000) as u64
    }
}

pub struct Link {
    id: LinkId,
    config: LinkConfig,
    pacer: Pacer,
    role: Role,
    heard_at: Option<Uptime>,
    /// Frames and bytes.
    sent: (u64, u64),
    received: (u64, u64),
}

enum Role {
    Talk(Box<Talk>),
    Carousel(Carousel),
    Listen,
}

impl Link {
    pub fn new(id: LinkId, config: LinkConfig, seed: u64, now: Uptime) -> Self {
        // Timers scale with the longest frame, so jumbo frames are used only where they are quick.
        let mtu = config.mtu.min(config.bytes_in(JUMBO_US).max(1472) as usize).max(MIN_MTU);
        let config = LinkConfig { rate_bps: config.rate_bps.max(1), mtu, ..config };
        let role = match config.kind {
            LinkKind::Shared | LinkKind::Wire => Role::Talk(Talk::new(id, config, seed, now).into()),
            LinkKind::SendOnly => Role::Carousel(Carousel::new(id, config, seed)),
            LinkKind::ReceiveOnly => Role::Listen,
        };
        Self { id, config, pacer: Pacer::new(config, now), role, heard_at: None, sent: (0, 0), received: (0, 0) }
    }

    pub fn receive(&mut self, state: &mut State, clocks: Now, mut frame: &[u8]) {
        let now = clocks.uptime;
        self.received = (self.received.0 + 1, self.received.1 + frame.len() as u64);
        self.heard_at = Some(now);
        self.pacer.received(now, frame.len());
        let mut talk = if let Role::Talk(talk) = &mut self.role { Some(talk) } else { None };
        if let Some(talk) = &mut talk {
            talk.start_frame(now, self.pacer.is_short_of_budget(now));
        }
        for _ in 0..MAX_PARTS {
            match Part::take(&mut frame) {
                None => break,
                Some(Part::Branch { tag, ref branch }) => {
                    // It may belong to a release that came earlier in this frame.
                    if state.plan_is_stale {
                        state.replan(clocks);
                    }
                    talk.iter_mut().for_each(|talk| talk.hear_sender(now, tag, branch));
                    if !state.partial_tags.contains(&tag) {
                        state.counters.refused.unwanted_symbols += u64::from(branch.span.count);
                    } else if let Some((id, intake)) = state.hear_branch(now, tag, branch) {
                        talk.iter_mut()
                            .for_each(|talk| talk.hear_symbols(state, now, id, intake, branch.content.len()));
                    }
                }
                Some(Part::Head(bytes)) => {
                    let Ok(head) = Head::parse(bytes) else { break };
                    state.hear_head(now, self.id, &head);
                    talk.iter_mut().for_each(|talk| talk.hear_piece(now, bytes));
                }
                Some(Part::Piece(piece)) => {
                    state.hear_piece(now, piece);
                    talk.iter_mut().for_each(|talk| talk.hear_piece(now, piece));
                }
                Some(Part::Voice(voice)) => talk.iter_mut().for_each(|talk| talk.hear_voice(voice)),
                Some(Part::Offer(offer)) => {
                    talk.iter_mut().for_each(|talk| talk.hear_offer(state, now, &offer, frame.is_empty()));
                }
                Some(Part::Want(want)) => {
                    if let Some(talk) = &mut talk {
                        talk.hear_want(state, now, want);
                    }
                }
            }
            if frame.is_empty() {
                return;
            }
        }
        state.counters.refused.malformed += 1;
    }

    pub fn send_at(&self) -> Option<Uptime> {
        let due_at = match &self.role {
            Role::Talk(talk) => talk.send_at(),
            Role::Carousel(carousel) => carousel.send_at()?,
            Role::Listen => return None,
        };
        Some(due_at.max(self.pacer.free_at()))
    }

    pub fn poll(&mut self, state: &mut State, now: Uptime, out: &mut Vec<u8>) -> bool {
        if self.send_at().is_none_or(|at| at > now) {
            return false;
        }
        let is_quiet = self.quiet_lead_us(now).is_some();
        match &mut self.role {
            Role::Talk(talk) => talk.poll(state, now, self.pacer.is_short_of_budget(now), out),
            Role::Carousel(carousel) => carousel.poll(state, now, out),
            Role::Listen => {}
        }
        if out.is_empty() {
            return false;
        }
        self.sent = (self.sent.0 + 1, self.sent.1 + out.len() as u64);
        // A quiet link's beacons are far apart anyway, and must leave no trace.
        if !is_quiet {
            self.pacer.sent(now, out.len());
        }
        true
    }

    pub fn quiet_lead_us(&self, now: Uptime) -> Option<u64> {
        match &self.role {
            Role::Talk(talk) if self.config.budget.is_none() => talk.quiet_lead_us(now),
            _ => None,
        }
    }

    pub fn stir(&mut self, state: &mut State, now: Uptime, news: &News) {
        match &mut self.role {
            Role::Talk(talk) => talk.stir(state, now, news),
            Role::Carousel(carousel) => carousel.stir(),
            Role::Listen => {}
        }
    }

    pub fn minted(&mut self, id: PayloadId, sheaf: &Arc<Sheaf>) {
        match &mut self.role {
            Role::Talk(talk) => talk.minted(id, sheaf),
            Role::Carousel(carousel) => carousel.minted(id, sheaf),
            Role::Listen => {}
        }
    }

    pub fn status(&self, now: Uptime) -> LinkStatus {
        LinkStatus {
            id: self.id,
            kind: self.config.kind,
            neighbours: if let Role::Talk(talk) = &self.role { talk.neighbours(now) } else { 0 },
            last_heard_s: self.heard_at.map(|at| now.since(at) as f64 / 1e6),
            sent_frames: self.sent.0,
            sent_bytes: self.sent.1,
            received_frames: self.received.0,
            received_bytes: self.received.1,
            budget_left_bytes: self.pacer.budget_left(now),
        }
    }
}
