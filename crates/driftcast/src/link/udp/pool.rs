//! Which of a gateway's guests have a link in the node. The others are only rows.
//!
//! A link closes once it has been idle for a moment. While rows wait for one, it closes as soon as it is idle, and the oldest also
//! closes at the end of its slice, so no guest can keep another out, however slow or hostile it is. What a guest has fetched adds up.

use driftcast_core::Uptime;
use driftcast_core::node::Traffic;

use super::PeerId;
use super::peer::{Past, Peer, Role};
use super::port::Port;
use super::table::Table;
use crate::link::Wiring;
use crate::link::datagram::Target;
use crate::link::gateway::{Gateway, Guest, Parting};

/// An idle link stays open this long after its guest's last frame, for whatever is still on its way.
const LINGER_US: u64 = 1_000_000;
/// How long a guest keeps its link while another waits for something urgent, and while one waits for anything else.
const SLICE_US: (u64, u64) = (5_000_000, 30_000_000);
/// A curious node keeps this many links open, idle or not, since only a link can ask for anything.
const KEPT_LINKS: usize = 64;
/// A gateway with more links than this passes on no payload that is still arriving.
const FORWARDED_LINKS: usize = 128;
/// The most links that open for waiting rows in one turn, so that those which are open go on being served.
const SEATS_A_TURN: usize = 8;

pub struct Pool {
    pub gateway: Gateway,
    /// The guest that last brought a release. It keeps its link, since it may be the issuer.
    source: Option<Target>,
    /// When a waiting row may next be given a link.
    seat_at: Option<Uptime>,
    /// The guests that have been heard in this turn. Only a guest's frame makes its link idle.
    heard: Vec<PeerId>,
}

impl Pool {
    pub fn new(gateway: Gateway) -> Self {
        Self { gateway, source: None, seat_at: None, heard: Vec::new() }
    }

    /// The guest's peer, which is made if there is room. Otherwise the guest waits.
    pub fn peer_of(
        &mut self,
        wiring: &mut Wiring,
        table: &mut Table,
        port: &Port,
        (target, guest): (Target, Guest),
    ) -> Option<PeerId> {
        match table.at_address(target.0, target.1) {
            Some(id) => {
                self.heard.push(id);
                Some(id)
            }
            None if table.is_full(wiring) => {
                self.gateway.defer(target, guest.traffic);
                None
            }
            // The link that this frame was meant for may have closed meanwhile.
            None => self.gateway.seat(target).and_then(|guest| self.open(wiring, table, port, (target, guest))),
        }
    }

    /// Gives a link at once to a guest that has brought a release, since it probably has the payload too.
    pub fn note_source(&mut self, wiring: &mut Wiring, table: &mut Table, port: &Port, target: Target) {
        let Some(guest) = self.gateway.seat(target) else { return };
        self.source = Some(target);
        if table.at_address(target.0, target.1).is_none() {
            self.open(wiring, table, port, (target, guest));
        }
    }

    /// Closes the links that are idle, or opens some if the node is curious. Call it every second.
    pub fn maintain(&mut self, wiring: &mut Wiring, table: &mut Table, port: &Port) {
        wiring.node_mut().forward_to_at_most(FORWARDED_LINKS);
        // A guest that pays by the byte may still hear, and only a row bounds what a silent one is sent.
        let now = wiring.now.uptime;
        table.retain(wiring, |peer| {
            peer.role == Role::Configured || !(peer.keepalive.is_metered() && peer.is_silent(now))
        });
        let kept = if self.gateway.is_curious() { KEPT_LINKS } else { 0 };
        let is_done = |peer: &Peer| now.since(peer.heard_at) >= LINGER_US && peer.is_idle(wiring);
        let done = self.closable(table).filter(|(_, peer)| is_done(peer)).map(|(id, _)| id);
        // The oldest are kept, so that the same guests are not greeted again and again.
        let done: Vec<_> = done.collect();
        done.into_iter().rev().take(table.guests().saturating_sub(kept)).for_each(|id| _ = table.remove(wiring, id));
        self.take_back(table);
        for _ in table.guests()..kept.min(self.gateway.rows()) {
            let Some(idle) = self.gateway.next_idle() else { break };
            self.open(wiring, table, port, idle);
        }
    }

    /// Gives links to the rows whose turn it is. Call it in each turn of the node's thread.
    pub fn wake(&mut self, wiring: &mut Wiring, table: &mut Table, port: &Port) {
        let now = wiring.now.uptime;
        self.gateway.wake(wiring, &port.socket);
        let is_awaited = self.gateway.awaited_for(table.guests()).is_some();
        for id in std::mem::take(&mut self.heard).into_iter().filter(|_| is_awaited) {
            if table.get(id).is_some_and(|peer| may_close(peer, self.source) && peer.is_idle(wiring)) {
                table.remove(wiring, id);
            }
        }
        for _ in 0..SEATS_A_TURN {
            let awaited_for = self.gateway.awaited_for(table.guests());
            let slice_us = if awaited_for == Some(Traffic::Urgent) { SLICE_US.0 } else { SLICE_US.1 };
            let oldest = table.is_full(wiring).then(|| self.closable(table).next()).flatten();
            let oldest = oldest.map(|(id, peer)| (id, peer.opened_at + slice_us));
            self.seat_at = awaited_for.map(|_| oldest.map_or(now, |(_, at)| at));
            let Some(waiting) = self.seat_at.filter(|at| *at <= now).and_then(|_| self.gateway.next_waiting()) else {
                break;
            };
            oldest.inspect(|(id, _)| _ = table.remove(wiring, *id));
            self.peer_of(wiring, table, port, waiting);
        }
        self.take_back(table);
    }

    pub fn wake_at(&self) -> Option<Uptime> {
        self.gateway.wake_at().into_iter().chain(self.seat_at).min()
    }

    /// The guests whose links may close, oldest first.
    fn closable<'a>(&self, table: &'a Table) -> impl Iterator<Item = (PeerId, &'a Peer)> + use<'a> {
        let source = self.source;
        table.after(PeerId(0)).filter(move |(_, peer)| may_close(peer, source))
    }

    /// With no route back just now, the guest stays a row, and asks again.
    fn open(&self, wiring: &mut Wiring, table: &mut Table, port: &Port, seated: (Target, Guest)) -> Option<PeerId> {
        let (target @ (address, reached_at), Guest { habits, round_trip_us, frame_bytes, .. }) = seated;
        let past = Past { rtt_us: round_trip_us, ..Past::of_row(habits, frame_bytes) };
        let added = table.add(wiring, port, Role::Guest { reached_at }, address, past).inspect_err(|error| {
            wiring.count_send_error(error);
            self.gateway.unseat(target, Parting::default());
        });
        added.ok()
    }

    /// Makes rows again of the guests whose links have closed, for whatever reason.
    fn take_back(&self, table: &mut Table) {
        for (target, parting) in std::mem::take(&mut table.departed) {
            if table.at_address(target.0, target.1).is_none() {
                self.gateway.unseat(target, parting);
            }
        }
    }
}

fn may_close(peer: &Peer, source: Option<Target>) -> bool {
    peer.role != Role::Configured && Some(peer.target()) != source
}
