//! One link's share of the protocol: what to send next, and what each frame heard means for that.

mod answers;
mod ask;
mod beacon;
mod carousel;
mod config;
mod crowd;
mod fair;
mod feed;
mod hush;
mod offer;
mod pacer;
mod prompt;
mod serve;
mod spool;
mod talk;
mod view;

use std::sync::Arc;

use self::carousel::Carousel;
pub use self::config::{Allowance, LinkConfig, LinkId, LinkKind, Path, Traffic};
use self::pacer::Pacer;
use self::talk::Talk;
pub use self::view::{Effects, View};
use super::LinkStatus;
use super::state::{News, State};
use crate::Uptime;
use crate::payload::{PayloadId, Sheaf};

pub struct Link {
    id: LinkId,
    config: LinkConfig,
    allowance: Allowance,
    pacer: Pacer,
    role: Role,
    heard_at: Option<Uptime>,
    sent: Totals,
    received: Totals,
}

enum Role {
    Talk(Box<Talk>),
    Carousel(Carousel),
    Listen,
}

#[derive(Default)]
struct Totals {
    frames: u64,
    bytes: u64,
}

impl Totals {
    fn count(&mut self, frame: &[u8]) {
        self.frames += 1;
        self.bytes += frame.len() as u64;
    }
}

impl Link {
    pub fn new(id: LinkId, config: LinkConfig, seed: u64, now: Uptime) -> Self {
        let config = config.within_limits();
        let role = match config.kind {
            LinkKind::Shared | LinkKind::Wire => Role::Talk(Talk::new(id, config, seed, now).into()),
            LinkKind::SendOnly => Role::Carousel(Carousel::new(id, config, seed)),
            LinkKind::ReceiveOnly => Role::Listen,
        };
        let (pacer, sent, received) = Default::default();
        Self { id, config, allowance: Allowance::UNLIMITED, pacer, role, heard_at: None, sent, received }
    }

    pub fn id(&self) -> LinkId {
        self.id
    }

    pub fn allow(&mut self, allowance: Allowance) {
        self.allowance = allowance;
    }

    pub fn measure(&mut self, _: Path) {}

    pub fn takes_requests(&self) -> bool {
        matches!(self.config.kind, LinkKind::Shared | LinkKind::Wire)
    }

    pub fn is_urgent_only(&self) -> bool {
        !self.config.permits(self.allowance, Traffic::Ordinary)
    }

    pub fn talk(&mut self) -> Option<&mut Talk> {
        if let Role::Talk(talk) = &mut self.role { Some(talk) } else { None }
    }

    pub fn count_received(&mut self, now: Uptime, frame: &[u8]) {
        self.received.count(frame);
        self.heard_at = Some(now);
    }

    pub fn send_at(&self) -> Option<Uptime> {
        let due_at = match &self.role {
            Role::Talk(talk) => talk.send_at(),
            Role::Carousel(carousel) => carousel.send_at(Traffic::of(self.is_urgent_only()))?,
            Role::Listen => return None,
        };
        self.config.permits(self.allowance, Traffic::Urgent).then(|| due_at.max(self.pacer.free_at()))
    }

    pub fn poll(&mut self, state: &mut State, now: Uptime, out: &mut Vec<u8>) -> Option<Traffic> {
        self.send_at().filter(|at| *at <= now)?;
        let (is_quiet, urgent_only) = (self.quiet_lead_us(now).is_some(), self.is_urgent_only());
        let mut traffic = Traffic::of(urgent_only);
        match &mut self.role {
            Role::Talk(talk) => talk.poll(state, now, urgent_only, out),
            Role::Carousel(carousel) => {
                let (view, mut effects) = state.for_links();
                traffic = carousel.poll(view, &mut effects, now, traffic, out);
            }
            Role::Listen => {}
        }
        if out.is_empty() {
            return None;
        }
        self.sent.count(out);
        // A quiet link's beacons are far apart anyway, and must leave no trace.
        if !is_quiet {
            self.pacer.sent(&self.config, now, out.len());
        }
        Some(traffic)
    }

    pub fn quiet_lead_us(&self, now: Uptime) -> Option<u64> {
        match &self.role {
            Role::Talk(talk) if self.allowance == Allowance::UNLIMITED => talk.quiet_lead_us(now),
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
            sent_frames: self.sent.frames,
            sent_bytes: self.sent.bytes,
            received_frames: self.received.frames,
            received_bytes: self.received.bytes,
            budget_left_bytes: (self.allowance != Allowance::UNLIMITED)
                .then_some(self.allowance.bytes(Traffic::Urgent)),
        }
    }
}
