//! Serves a UDP link's idle guests from a table of rows, outside the node, so that a million cost no more than their
//! datagrams.
//!
//! Every frame goes to a [`Desk`] first, which answers it from the last bulletin or passes it to the node's thread. That
//! thread works the desk itself until there are many rows, and then starts a crew. See `journal/gateway-rows.md`.

mod bulletin;
mod catch_up;
mod crew;
mod desk;
mod drafts;
mod editions;
mod editor;
mod outbox;
mod places;
mod progress;
mod push;
mod register;
mod row;
mod rows;
pub mod saved;
mod saver;
mod scatter;
mod seats;
mod shared;
pub mod stock;
mod sweeps;
mod visit;

use std::collections::BTreeSet;
use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use driftcast_core::Uptime;
use driftcast_core::node::{LinkConfig, LinkKind, Traffic};
use driftcast_store::locked;

pub use self::bulletin::Bulletin;
pub use self::crew::Crew;
pub use self::desk::Desk;
pub use self::editions::Editions;
pub use self::editor::Editor;
pub(super) use self::register::Register;
pub(super) use self::row::Habits;
use self::row::{SILENT_BYTES, Seat};
use self::rows::SHARDS;
use self::saver::Saver;
use self::seats::Seats;
pub use self::shared::Shared;
use self::stock::Storekeeper;
pub use self::visit::{Guest, Parting, Pass};
pub use super::capacity::MAX_ROWS;
use super::cookie::Cookies;
use super::datagram::DatagramSocket;
pub use super::datagram::Target;
use super::{Claims, Direction, LinkSpec, Wiring};
use crate::host::Waker;

/// Up to this many rows, the node's thread works the desk, and each heartbeat is sent at once and not with the next reply.
const FEW_ROWS: usize = 2_048;
/// On a slower link even a push's few frames would hold up the rest, and the pool holds all that it can serve.
const LEAST_RATE_BPS: u64 = 1_000_000;
/// This many shards are searched for lapsed rows each second.
const SHARDS_A_SECOND: usize = SHARDS / 8;
/// When the socket has no room for a push, the node's thread looks again this soon.
const FULL_SOCKET_US: u64 = 2_000;
/// How far the age that the desks give for the heartbeat may be from the node's.
const AGE_ERROR_US: u64 = 1_000_000;

pub(super) struct Gateway {
    shared: Arc<Shared>,
    editor: Editor,
    editions: Editions,
    seats: Seats,
    storekeeper: Storekeeper,
    /// An issuer has none, since it keeps nothing about recipients.
    saver: Option<Saver>,
    /// The desk of the node's thread.
    pub desk: Desk,
    pub crew: Option<Crew>,
    blocked_until: Uptime,
    /// When that desk next serves asks.
    served_at: Option<Uptime>,
    /// When the link's accounts were last told what the desks have sent.
    counted_at: Uptime,
    next_shard: usize,
}

fn shared_for(wiring: &Wiring, cookies: Cookies) -> Arc<Shared> {
    let &LinkSpec { rate_bps, mtu, .. } = wiring.spec();
    let config = LinkConfig { kind: LinkKind::Wire, rate_bps, mtu, frame_overhead: 0 };
    Arc::new(Shared::new(config, Bulletin::new(cookies), wiring.node().memory_limit_bytes()))
}

impl Gateway {
    /// Whether such a link keeps its idle guests as rows. A budget's rules need a link for each.
    pub fn suits(spec: &LinkSpec) -> bool {
        spec.direction == Direction::Both && spec.budget_bytes_per_day.is_none() && spec.rate_bps >= LEAST_RATE_BPS
    }

    pub fn new(wiring: &mut Wiring, cookies: Cookies, data: &std::path::Path, waker: Waker) -> Self {
        let shared = shared_for(wiring, cookies);
        shared.stockroom.bell.get_or_init(|| Box::new(move || waker.wake()));
        let now = wiring.now.uptime;
        let saver = (!wiring.node().is_issuers()).then(|| Saver::new(data, wiring.spec().label()));
        let told = saver.as_ref().and_then(|saver| saver.load(&shared, wiring.patience(), now));
        let mut editor = Editor::new(&told.unwrap_or_else(|| wiring.node().told()), &shared);
        editor.edit(wiring.node_mut(), now, &shared);
        Self {
            desk: Desk::new(shared.clone(), 1),
            shared,
            editor,
            editions: Editions::default(),
            seats: Seats::default(),
            storekeeper: Storekeeper::default(),
            saver,
            crew: None,
            blocked_until: Uptime(0),
            served_at: None,
            counted_at: now,
            next_shard: 0,
        }
    }

    /// Call it every second, with the link's cookies and the addresses of its named peers.
    pub fn maintain(
        &mut self,
        wiring: &mut Wiring,
        socket: &DatagramSocket,
        cookies: &Cookies,
        named: BTreeSet<SocketAddr>,
    ) -> io::Result<()> {
        let (shared, bulletin, now) = (&self.shared, self.shared.bulletin(), wiring.now);
        let most = wiring.most_guests();
        shared.most_links.store(most.links, Ordering::Relaxed);
        wiring.counts().evicted_peers += shared.rows.limit_to(most.rows) as u64;
        let is_crowded = self.rows() > FEW_ROWS;
        shared.stockroom.note_guests(self.rows());
        self.storekeeper.others_share = 1.0 - most.rows as f64 / shared.capacity.rows as f64;
        if named != bulletin.named || is_crowded != bulletin.is_crowded || !cookies.has_key_of(&bulletin.cookies) {
            let new: Vec<_> = named.difference(&bulletin.named).copied().collect();
            shared.publish(Bulletin { named, is_crowded, cookies: cookies.clone(), ..Bulletin::clone(&bulletin) });
            // A named peer comes in as a guest if its name has yet to be looked up.
            let keys = new.into_iter().flat_map(|address| shared.rows.places.keys_of(address));
            keys.for_each(|key| shared.rows.shard_of(key).remove(key));
        }
        // A clock that is set changes the heartbeat's age, and is no news to the node.
        let heartbeat_age = (wiring.heartbeat_age_us(), now.uptime);
        if heartbeat_age.0.abs_diff(bulletin.heartbeat_age_us(now.uptime)) > AGE_ERROR_US {
            shared.publish(Bulletin { heartbeat_age, ..Bulletin::clone(&shared.bulletin()) });
        }
        (0..SHARDS_A_SECOND).for_each(|step| shared.rows.shard(self.next_shard + step).remove_lapsed(now.uptime));
        self.next_shard = (self.next_shard + SHARDS_A_SECOND) % SHARDS;
        if self.crew.is_none() && is_crowded {
            let crew = Crew::start(shared, socket);
            self.crew = Some(crew.map_err(|error| io::Error::other(format!("cannot start threads: {error}")))?);
        }
        self.saver.as_mut().map_or(Ok(()), |saver| saver.maintain(wiring.node_mut(), now, shared))
    }

    /// Follows the node, and sends what is due unless a crew does. Call it in each turn of the node's thread.
    pub fn wake(&mut self, wiring: &mut Wiring, socket: &DatagramSocket) {
        let (now, serial) = (wiring.now.uptime, self.shared.bulletin().heartbeat_serial);
        if self.rows() > 0 {
            let clocks = wiring.now;
            wiring.node_mut().call_unasked(clocks);
        }
        self.saver.iter_mut().for_each(|saver| saver.follow(wiring.node()));
        // Guests ask as soon as they are told of a release, so the stock must know of it first.
        let clocks = wiring.now;
        if self.shared.stockroom.is_in_use() {
            self.storekeeper.keep(wiring.node_mut(), clocks, &self.shared.stockroom);
        }
        if self.editor.edit(wiring.node_mut(), now, &self.shared) {
            self.crew.iter().for_each(Crew::wake);
        }
        if serial != self.shared.bulletin().heartbeat_serial && (1..=FEW_ROWS).contains(&self.rows()) {
            self.desk.offer_heartbeats(now, socket);
        }
        if self.sweep_at().is_some_and(|at| at <= now) {
            if socket.has_room() {
                self.desk.sweep(now, socket);
            } else {
                self.blocked_until = now + FULL_SOCKET_US;
            }
        }
        // A crew that has just started leaves this desk the asks that it has queued.
        if self.blocked_until <= now && !self.desk.counter.serve(now, socket) {
            self.blocked_until = now + FULL_SOCKET_US;
        }
        self.served_at = self.desk.counter.due_at(now).map(|at| at.max(self.blocked_until));
        self.pass_editions_on(wiring, socket);
        self.count(wiring);
    }

    fn pass_editions_on(&mut self, wiring: &mut Wiring, socket: &DatagramSocket) {
        let now = wiring.now;
        self.editions.follow(wiring.node_mut(), now, &self.shared);
        if self.edition_at().is_some_and(|at| at <= now.uptime) {
            if socket.has_room() {
                self.desk.begin(now.uptime);
                self.editions.fill(now.uptime, &self.shared, &mut self.desk.outbox);
                self.desk.flush(socket);
            } else {
                self.blocked_until = now.uptime + FULL_SOCKET_US;
            }
        }
    }

    pub fn wake_at(&self) -> Option<Uptime> {
        [self.sweep_at(), self.served_at, self.edition_at(), self.editor.due_at].into_iter().flatten().min()
    }

    fn edition_at(&self) -> Option<Uptime> {
        self.editions.due_at(&self.shared).map(|at| at.max(self.blocked_until))
    }

    fn sweep_at(&self) -> Option<Uptime> {
        let due_at = self.crew.is_none().then(|| locked(&self.shared.sweeps).due_at())??;
        Some(due_at.max(self.blocked_until))
    }

    /// Tells the link's accounts what the desks have sent and received.
    pub fn count(&mut self, wiring: &mut Wiring) {
        let counts = std::mem::take(&mut *locked(&self.shared.counts));
        let since = std::mem::replace(&mut self.counted_at, wiring.now.uptime);
        wiring.count_sent(since, counts.sent_frames, counts.sent_bytes as usize);
        let report = wiring.counts();
        report.received_frames += counts.received_frames;
        report.received_bytes += counts.received_bytes;
        report.send_errors += counts.send_errors;
        report.dropped_frames += counts.dropped_frames;
        report.evicted_peers += counts.evicted_peers;
        report.too_old_peers += counts.too_old_peers;
    }

    /// Has the desks leave room for urgent frames that a link has sent.
    pub fn note_linked(&self, bytes: usize) {
        locked(&self.shared.sweeps).note_linked(bytes, self.shared.config.rate_bps);
    }

    /// How many guests it has, with those that have a link.
    pub fn rows(&self) -> usize {
        self.shared.rows.count()
    }

    pub fn add_claims(&self, claims: &mut Claims) {
        self.shared.rows.add_claims(claims);
    }

    /// See [`driftcast_core::node::Template::is_curious`].
    pub fn is_curious(&self) -> bool {
        self.shared.bulletin().template.is_curious
    }

    /// Tells the desks how many guests have a link, and returns the most pressing traffic for which a row may be waiting.
    pub fn awaited_for(&mut self, links: usize) -> Option<Traffic> {
        self.shared.links.store(links, Ordering::Relaxed);
        self.seats.awaited_for(&self.shared)
    }

    /// The waiting row whose turn it is. It must be given a link, or be deferred or unseated.
    pub fn next_waiting(&mut self) -> Option<(Target, Guest)> {
        self.seats.next_waiting(&self.shared)
    }

    /// Any idle row. It must be given a link, or be deferred or unseated.
    pub fn next_idle(&mut self) -> Option<(Target, Guest)> {
        self.seats.next_idle(&self.shared)
    }

    /// The target's row, if it has one. It must be given a link, or be deferred or unseated.
    pub fn seat(&self, target: Target) -> Option<Guest> {
        seats::with_row(&self.shared, target, |row| Guest::seat(row, Traffic::Urgent))
    }

    /// Has a row wait for the link that it could not be given.
    pub fn defer(&self, target: Target, traffic: Traffic) {
        seats::defer(&self.shared, target, traffic);
    }

    /// Takes back a guest whose link has closed, with what that measured.
    pub fn unseat(&self, target: Target, Parting { path, is_idle, is_narrowed, is_silent }: Parting) {
        let bulletin = self.shared.bulletin();
        seats::with_row(&self.shared, target, |row| {
            (row.seat, row.heartbeats) = (Seat::Idle, bulletin.heartbeat_serial);
            if is_idle {
                row.progress.place(bulletin.news.chronicle.serial() as u16);
                row.progress.misses = 0;
            }
            row.count_unanswered(if is_silent { SILENT_BYTES.into() } else { 0 });
            row.habits.holds_back &= !is_idle;
            self.shared.owes_edition.fetch_or(row.subscriber.is_some_and(|it| it.is_owed), Ordering::Relaxed);
            // A link that had no report from its guest does not know the guest's own limit.
            let most = if row.is_narrowed { u16::MAX } else { row.habits.mtu };
            path.mtu.inspect(|&mtu| (row.habits.mtu, row.is_narrowed) = (most.min(mtu as u16), is_narrowed));
            path.round_trip_us.inspect(|&round_trip_us| row.note_round_trip(round_trip_us));
        });
        // What was left to the link is now owed by the desks.
        if let Some(key) = self.shared.rows.places.key(target).filter(|_| !is_idle) {
            let (shard, mut sweeps) = (self.shared.rows.number_of(key), locked(&self.shared.sweeps));
            let traffics = [Traffic::Urgent, Traffic::Ordinary];
            traffics.into_iter().for_each(|traffic| sweeps.call_for(shard, traffic, self.counted_at));
            self.crew.iter().for_each(Crew::wake);
        }
    }
}
