//! One link's share of the protocol: what to send next, and what each frame heard means for that.
//!
//! A link sees the node through a read-only [`View`]. A two-way link has one of two drivers, `radio` or `wire`, over
//! the same parts: `advert` and `requests` say what this device knows and needs, `statements` and `serve` hold what it
//! owes, and `outbox` decides which goes next. The constants that they share are in `tuning`. A one-way link's driver
//! is `beam`, and `budget` has what a metered link of any kind may send and ask for.
//!
//! A statement is *pressing* if it is a root, or a release with an urgent version. A *stream* is what a link owes of
//! one payload. A *report* is an advert with its requests. A budget *holds back* once it can pay only for urgent data.

mod advert;
mod beam;
mod budget;
mod burst;
mod config;
mod fair;
mod forward;
mod lacks;
mod leaves;
mod mirror;
mod outbox;
mod proofs;
mod radio;
mod requests;
mod serve;
mod silence;
mod source;
mod statements;
mod stock;
mod template;
mod timers;
mod trickle;
mod tuning;
mod view;
mod wire;

use std::sync::Arc;

use fastrand::Rng;

pub use self::advert::{digest_with_epoch, is_pressing, synopsis};
use self::beam::Carousel;
pub use self::beam::{FountainShape, LONGEST_GAP_US, OnAir};
use self::budget::shortcuts::Shortcuts;
use self::budget::upkeep::{Detail, Upkeep};
pub use self::burst::{Burst, Cuts};
pub use self::config::{Allowance, LinkConfig, LinkId, LinkKind, Listeners, Path, Quiet, Share, Traffic};
pub use self::mirror::{MirrorState, Order, next_order};
use self::radio::Shared;
pub use self::requests::Arrival;
pub use self::silence::Silence;
pub use self::stock::Stock;
pub use self::template::{PeerFrame, PeerReport, Template, delegated_to};
use self::tuning::Timing;
use self::view::Context;
pub use self::view::{Effects, View};
use self::wire::Peer;
pub use self::wire::SUBSCRIPTION_US;
use super::LinkStatus;
use super::agenda::News;
use crate::Uptime;
use crate::pace::Pacer;
use crate::payload::{PayloadId, Subtree};
use crate::wire::Part;

/// What a link is given of the node with each call.
type Access<'a> = (View<'a>, Effects<'a>);

pub struct Link {
    id: LinkId,
    config: LinkConfig,
    path: Path,
    allowance: Allowance,
    upkeep: Upkeep,
    shortcuts: Shortcuts,
    pacer: Pacer,
    driver: Driver,
    heard_at: Option<Uptime>,
    sent: Totals,
    received: Totals,
}

enum Driver {
    Shared(Box<Shared>),
    Peer(Box<Peer>),
    Carousel(Box<Carousel>),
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
        let (config, path, rng) = (config.within_limits(), Path::default(), Rng::with_seed(seed));
        let driver = match config.kind {
            LinkKind::Shared => Driver::Shared(Shared::new(id, config, rng, now).into()),
            LinkKind::Wire => Driver::Peer(Peer::new(id, config, seed, rng, now).into()),
            LinkKind::SendOnly => Driver::Carousel(Carousel::new(id, config, seed).into()),
            LinkKind::ReceiveOnly => Driver::Listen,
        };
        let (shortcuts, pacer, heard_at, sent, received) = Default::default();
        let (allowance, upkeep) = (Allowance::UNLIMITED, Upkeep::new());
        Self { id, config, path, allowance, upkeep, shortcuts, pacer, driver, heard_at, sent, received }
    }

    pub fn id(&self) -> LinkId {
        self.id
    }

    pub fn fountain_shape(&self) -> Option<FountainShape> {
        FountainShape::of(&self.config)
    }

    pub fn kind(&self) -> LinkKind {
        self.config.kind
    }

    pub fn allow(&mut self, allowance: Allowance) {
        self.allowance = allowance;
        match &mut self.driver {
            Driver::Peer(peer) => peer.allow(allowance),
            Driver::Carousel(carousel) => carousel.allow(allowance),
            Driver::Shared(_) | Driver::Listen => {}
        }
    }

    pub fn quieten(&mut self, quiet: Quiet) {
        if let Driver::Peer(peer) = &mut self.driver {
            peer.quiet = quiet;
        }
    }

    pub fn wire(&self) -> Option<&Peer> {
        if let Driver::Peer(peer) = &self.driver { Some(peer) } else { None }
    }

    pub fn stay_level(&mut self, now: Uptime) {
        if let Driver::Peer(peer) = &mut self.driver {
            peer.stay_level(now);
        }
    }

    pub fn serve(&mut self, listeners: Listeners) {
        if let Driver::Carousel(carousel) = &mut self.driver {
            carousel.serve(listeners);
        }
    }

    pub fn awaits_refill(&self) -> bool {
        matches!(&self.driver, Driver::Peer(peer) if peer.awaits_refill)
    }

    pub fn relay_all(&mut self) {
        if let Driver::Peer(peer) = &mut self.driver {
            peer.relays_all = true;
        }
    }

    pub fn allow_drawing(&mut self) {
        if let Driver::Peer(peer) = &mut self.driver {
            peer.drawing.is_allowed = true;
        }
    }

    pub fn run_on_battery(&mut self) {
        if let Driver::Shared(shared) = &mut self.driver {
            shared.timers.is_on_battery = true;
        }
    }

    pub fn note_path_back(&mut self, now: Uptime) {
        if let Driver::Peer(peer) = &mut self.driver {
            peer.note_path_back(now);
        }
    }

    pub fn measure(&mut self, path: Path) {
        self.path.rate_bps = path.rate_bps.or(self.path.rate_bps);
        self.path.round_trip_us = path.round_trip_us.or(self.path.round_trip_us);
        self.config = LinkConfig { mtu: path.mtu.unwrap_or(self.config.mtu), ..self.config }.within_limits();
        match &mut self.driver {
            Driver::Shared(shared) => shared.measure(self.config, self.path),
            Driver::Peer(peer) => peer.measure(self.config, self.path),
            Driver::Carousel(_) | Driver::Listen => {}
        }
    }

    #[inline]
    fn context<'a>(&self, (view, effects): Access<'a>, now: Uptime) -> Context<'a> {
        Context { now, view, effects, allowance: self.allowance, cuts: None }
    }

    pub fn largest_frame(&self) -> usize {
        if let Driver::Peer(peer) = &self.driver { peer.ceiling().mtu } else { self.config.mtu }
    }

    /// Has a wire ask its peer for a report. A shared link needs no such question, since its neighbours advertise
    /// unasked.
    pub fn ask_for_report(&mut self, now: Uptime) {
        if let Driver::Peer(peer) = &mut self.driver {
            peer.ask_for_report(now);
        }
    }

    pub fn takes_requests(&self) -> bool {
        matches!(self.driver, Driver::Shared(_) | Driver::Peer(_))
    }

    #[inline]
    pub fn count_received(&mut self, now: Uptime, frame: &[u8]) {
        self.received.count(frame);
        self.heard_at = Some(now);
    }

    /// Counts the airtime of a frame that has arrived.
    #[inline]
    pub fn count_airtime(&mut self, now: Uptime, frame: &[u8]) {
        if let Driver::Shared(shared) = &mut self.driver {
            shared.count_airtime(now, frame);
        }
    }

    #[inline]
    pub fn start_frame(&mut self, access: Access<'_>, now: Uptime, frame: &[u8]) {
        let cx = self.context(access, now);
        self.shortcuts.start_frame();
        match &mut self.driver {
            Driver::Shared(shared) => shared.start_frame(&cx, frame.len()),
            Driver::Peer(peer) => peer.start_frame(),
            Driver::Carousel(_) | Driver::Listen => {}
        }
    }

    /// Takes a part as a hint. Nothing in it has been checked.
    #[inline]
    pub fn hear(&mut self, access: Access<'_>, now: Uptime, part: &Part<'_>) {
        let cx = &mut self.context(access, now);
        let is_answered = match &mut self.driver {
            Driver::Shared(it) => self.shortcuts.hear(cx, part, &mut it.outbox.statements, &mut it.timers),
            Driver::Peer(it) => self.shortcuts.hear(cx, part, &mut it.outbox.statements, &mut it.timers),
            Driver::Carousel(_) | Driver::Listen => false,
        };
        match (&mut self.driver, part) {
            _ if is_answered => {}
            (Driver::Shared(shared), Part::Branch { tag, branch }) => shared.hear_branch(now, *tag, branch),
            (Driver::Shared(shared), Part::Label(label)) => shared.hear_label(*label),
            (Driver::Shared(shared), Part::Head(head)) => shared.hear_piece(now, true, head),
            (Driver::Shared(shared), Part::Piece(piece)) => shared.hear_piece(now, false, piece),
            (Driver::Shared(shared), Part::Advert(advert)) => {
                if cx.allowance.upkeep_bytes.is_some() {
                    self.upkeep.hear(now, cx.view.catalog, advert);
                }
                shared.hear_advert(cx, advert);
            }
            (Driver::Shared(shared), Part::Request(request)) => shared.hear_request(cx, request),
            (Driver::Shared(shared), Part::Slice(slice)) => shared.hear_slice(slice),
            (Driver::Shared(shared), Part::Chopped) => shared.hear_of_chop(now),
            (Driver::Peer(peer), Part::Branch { tag, branch }) if branch.has_symbols => {
                peer.hear_branch(cx, *tag, branch)
            }
            (Driver::Peer(peer), Part::Draw(draw)) => peer.hear_draw(cx, draw),
            (Driver::Peer(peer), Part::PeerState(state)) => {
                peer.hear_state(cx, *state);
                self.pacer.hasten(now, peer.ceiling().rate_bps);
            }
            (Driver::Peer(peer), Part::Subscription(subscription)) => peer.editions.hear(cx, *subscription),
            (Driver::Peer(peer), Part::Nonce(_)) => peer.nonces.hear_nonce(now),
            (Driver::Peer(peer), Part::Head(_)) => peer.hear_head(now),
            (Driver::Peer(peer), Part::Advert(advert)) => peer.hear_advert(cx, advert),
            (Driver::Peer(peer), Part::Request(request)) => peer.hear_request(cx, request),
            _ => {}
        }
    }

    /// The longer frame that the last one has completed, if that was a slice.
    #[inline]
    pub fn take_joined(&mut self) -> Option<Vec<u8>> {
        if let Driver::Shared(shared) = &mut self.driver { shared.take_joined() } else { None }
    }

    /// Symbols have come by this link that passed their check and were new.
    pub fn hear_symbols(&mut self, access: Access<'_>, now: Uptime, arrival: Arrival) {
        let cx = self.context(access, now);
        match &mut self.driver {
            Driver::Shared(shared) => {
                if arrival.traffic() == Traffic::Urgent {
                    self.upkeep.note_progress(now);
                }
                shared.hear_symbols(&cx, arrival);
            }
            Driver::Peer(peer) => peer.hear_symbols(&cx, &arrival),
            Driver::Carousel(_) | Driver::Listen => {}
        }
    }

    #[inline]
    pub fn send_at(&self) -> Option<Uptime> {
        let poll_at = if let Driver::Shared(shared) = &self.driver { shared.poll_at() } else { None };
        self.send_at_within(self.allowance).into_iter().chain(poll_at).min()
    }

    #[cfg(feature = "lab")]
    pub fn beacon_gap_us(&self) -> Option<u64> {
        let Driver::Shared(shared) = &self.driver else { return None };
        shared.adverts.beacon_gap_us().filter(|_| self.allowance == Allowance::UNLIMITED)
    }

    pub fn is_urgent_due(&self, now: Uptime) -> bool {
        // A beam repeats a revocation for hours, and divides its own airtime. Beams that gave way to each other's urgent
        // frames would send nothing else.
        !matches!(self.driver, Driver::Carousel(_))
            && self.send_at_within(self.allowance.urgent_only()).is_some_and(|at| at <= now)
    }

    #[inline]
    fn send_at_within(&self, allowance: Allowance) -> Option<Uptime> {
        let due_at = match &self.driver {
            Driver::Shared(shared) => {
                let advert_at = self.upkeep.free_at(allowance).and_then(|at| Some(shared.send_at(allowance)?.max(at)));
                shared.send_at(allowance.without_upkeep()).into_iter().chain(advert_at).min()
            }
            Driver::Peer(peer) => peer.send_at(allowance),
            Driver::Carousel(carousel) => {
                self.config.least_permitted(allowance).and_then(|least| carousel.send_at(least))
            }
            Driver::Listen => None,
        };
        Some(due_at?.max(self.pacer.free_at()))
    }

    pub fn poll(
        &mut self,
        access: Access<'_>,
        now: Uptime,
        cuts: Option<&mut Cuts>,
        out: &mut Vec<u8>,
    ) -> Option<Traffic> {
        if let Driver::Shared(shared) = &mut self.driver {
            shared.polled(now);
        }
        self.send_at_within(self.allowance).filter(|at| *at <= now)?;
        let cx = &mut self.context(access, now);
        let (traffic, ceiling) = match &mut self.driver {
            Driver::Shared(shared) => {
                let (catalog, timing) = (cx.view.catalog, || Timing::new(self.config, self.path));
                let offer =
                    cx.allowance.upkeep_bytes.and_then(|_| self.upkeep.offer(now, cx.allowance, catalog, &timing()));
                if offer.is_none() {
                    cx.allowance = cx.allowance.without_upkeep();
                }
                let traffic = shared.poll(cx, offer.unwrap_or(Detail::Usual), out);
                // The reserve pays for an advert that has urgent requests, but it still takes upkeep's turn.
                let is_paid = offer.is_some() && matches!(crate::wire::parts(out).next(), Some(Part::Advert(_)));
                let traffic = if is_paid { traffic.max(self.upkeep.payer(cx.allowance)) } else { traffic };
                if is_paid && self.upkeep.spend(now, out.len(), catalog, &timing()) {
                    shared.say_next_page(now);
                }
                (traffic, self.config)
            }
            Driver::Peer(peer) => {
                let ceiling = peer.ceiling();
                cx.cuts = cuts.filter(|_| !cx.allowance.is_metered()).and_then(|cuts| {
                    cuts.most_frames = cuts.most_frames.min(Pacer::burst_frames(ceiling.mtu, ceiling.rate_bps));
                    (cuts.most_frames > 1).then_some(cuts)
                });
                (peer.poll(cx, out), ceiling)
            }
            Driver::Carousel(carousel) => {
                let least = self.config.least_permitted(self.allowance)?;
                (carousel.poll(cx.view, &mut cx.effects, now, least, out), self.config)
            }
            Driver::Listen => return None,
        };
        if out.is_empty() {
            return None;
        }
        let more_frames = cx.cuts.as_ref().map_or(0, |cuts| cuts.starts.len());
        self.sent.count(out);
        self.sent.frames += more_frames as u64;
        self.pacer.spend(now, out.len() + (1 + more_frames) * ceiling.frame_overhead, ceiling.rate_bps);
        Some(traffic)
    }

    /// Reacts to a change in what the node knows, holds or wants.
    pub fn on_change(&mut self, access: Access<'_>, now: Uptime, news: &News) {
        let cx = &mut self.context(access, now);
        match &mut self.driver {
            Driver::Shared(shared) => {
                if cx.allowance.is_metered() {
                    self.upkeep.know(now, cx.view, news.link == Some(self.id));
                }
                shared.on_change(cx, news);
            }
            Driver::Peer(peer) => peer.on_change(cx, news),
            Driver::Carousel(carousel) => carousel.stir(),
            Driver::Listen => {}
        }
    }

    /// Lets go of a subtree, and returns the link's id if it had it. A beam holds few, and no neighbour can add to them.
    pub fn evict(&mut self, id: PayloadId, index: u32) -> Option<LinkId> {
        let streams = match &mut self.driver {
            Driver::Shared(shared) => &mut shared.outbox.streams,
            Driver::Peer(peer) => &mut peer.outbox.streams,
            Driver::Carousel(_) | Driver::Listen => return None,
        };
        streams.evict(id, index).then_some(self.id)
    }

    pub fn minted(&mut self, id: PayloadId, subtree: &Arc<Subtree>) {
        match &mut self.driver {
            Driver::Shared(shared) => shared.outbox.streams.minted(id, subtree),
            Driver::Peer(peer) => peer.outbox.streams.minted(id, subtree),
            Driver::Carousel(carousel) => carousel.minted(id, subtree),
            Driver::Listen => {}
        }
    }

    pub fn silence(&self, now: Uptime) -> Option<Silence> {
        match &self.driver {
            Driver::Listen => Some(Silence::ReceiveOnly),
            _ if self.config.least_permitted(self.allowance).is_none() => Some(Silence::Budget),
            Driver::Carousel(_) => None,
            _ if self.status(now).neighbours == 0 => Some(Silence::Alone),
            Driver::Shared(shared) => shared.silence(now, self.allowance),
            Driver::Peer(peer) => peer.outbox.silence(now, &peer.timers.timing, self.allowance, outbox::ungoverned),
        }
    }

    pub fn status(&self, now: Uptime) -> LinkStatus {
        LinkStatus {
            id: self.id,
            kind: self.config.kind,
            neighbours: match &self.driver {
                Driver::Shared(shared) => shared.neighbours(now),
                Driver::Peer(peer) => peer.neighbours(now),
                Driver::Carousel(_) | Driver::Listen => 0,
            },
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
