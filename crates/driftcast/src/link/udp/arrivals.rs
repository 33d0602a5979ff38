//! Where each frame that arrives goes: to a gateway's desk, to its sender's link, or to the door.

use driftcast_core::node::Traffic;

use super::peer::{Past, Role};
use super::port::Port;
use super::trial::Standing;
use super::{PeerId, Udp};
use crate::link::control::Control;
use crate::link::datagram::{self, BATCH_DATAGRAMS, Target};
use crate::link::door::{Limits, Verdict};
use crate::link::gateway::Pass;
use crate::link::seal::Unsealed;
use crate::link::{Direction, Inbox, Wiring};

/// The most frames that a gateway's node takes in one turn.
const PASSED_FRAMES: usize = 128;

impl Udp {
    /// Takes one batch of frames, or several on a gateway. A queue in its socket would pass for one on each guest's path.
    pub(super) fn receive_at(&mut self, wiring: &mut Wiring, port: &mut Port, inbox: &mut Inbox) {
        let _ = (0..PASSED_FRAMES / BATCH_DATAGRAMS).all(|_| self.receive_batch(wiring, port, inbox));
    }

    /// Returns whether a gateway's socket may have more.
    fn receive_batch(&mut self, wiring: &mut Wiring, port: &mut Port, inbox: &mut Inbox) -> bool {
        let Some(gateway) = self.pool.as_mut().map(|pool| &mut pool.gateway) else {
            for (meta, frame) in port.socket.receive(inbox) {
                wiring.count_received(frame.len() + datagram::overhead_bytes(meta.addr));
                self.take(wiring, port, (meta.addr, meta.dst_ip), frame);
            }
            return false;
        };
        if let Some(passed) = gateway.crew.as_ref().map(|crew| crew.take_passed(PASSED_FRAMES)) {
            passed.into_iter().for_each(|(pass, from, frame)| self.take_passed(wiring, port, pass, from, &frame));
            false
        } else {
            gateway.desk.begin(wiring.now.uptime);
            let mut count = 0;
            let frames = port
                .socket
                .receive(inbox)
                .inspect(|_| count += 1)
                .map(|(meta, frame)| ((meta.addr, meta.dst_ip), frame));
            let passed: Vec<_> =
                frames.filter_map(|(from, frame)| Some((gateway.desk.take(from, frame)?, from, frame))).collect();
            gateway.desk.flush(&port.socket);
            gateway.count(wiring);
            passed.into_iter().for_each(|(pass, from, frame)| self.take_passed(wiring, port, pass, from, frame));
            count >= BATCH_DATAGRAMS
        }
    }

    fn take_passed(&mut self, wiring: &mut Wiring, port: &mut Port, pass: Pass, from: Target, frame: &[u8]) {
        let (digest, Some(pool)) = (wiring.node().digest(), &mut self.pool) else { return };
        match pass {
            Pass::Peer => return self.take(wiring, port, from, frame),
            Pass::Stranger => _ = self.take_from_stranger(wiring, frame),
            Pass::Open(guest) => _ = pool.peer_of(wiring, &mut self.table, port, (from, guest)),
            Pass::ToLink(guest) => match pool.peer_of(wiring, &mut self.table, port, (from, guest)) {
                Some(id) => {
                    self.table.follow_row(id, guest.habits.seal);
                    if let Ok(frame) = self.table.screen(wiring.now.uptime, id, frame) {
                        self.take_from_peer(wiring, port, id, frame, guest.is_asked);
                    }
                }
                None => _ = self.take_from_stranger(wiring, frame),
            },
        }
        if let Some(pool) = self.pool.as_mut().filter(|_| wiring.node().digest() != digest) {
            pool.note_source(wiring, &mut self.table, port, from);
        }
    }

    /// Takes a frame of which no desk has said whose it is.
    pub(super) fn take(
        &mut self,
        wiring: &mut Wiring,
        port: &mut Port,
        from @ (address, reached_at): Target,
        frame: &[u8],
    ) {
        let wire_bytes = frame.len() + datagram::overhead_bytes(address);
        let is_two_way = wiring.spec().direction == Direction::Both;
        let owner = self.owners.get(&address).copied().filter(|_| is_two_way);
        if let Some(place) = self.seeker_of(wiring.now.uptime, address).filter(|_| is_two_way)
            && self.table.configured(address).is_none()
        {
            self.named[place].move_to(wiring, &mut self.table, port, address);
        }
        if let Some(id) = self.table.at_address(address, reached_at).filter(|_| is_two_way) {
            let frame = match self.table.screen(wiring.now.uptime, id, frame) {
                Ok(frame) => frame,
                Err(Unsealed::Knock) => return self.admit(wiring, port, from, frame),
                Err(Unsealed::TooOld { is_first }) => return wiring.counts().too_old_peers += u64::from(is_first),
                Err(Unsealed::Other) => return wiring.counts().dropped_frames += 1,
            };
            let asks = self.pool.is_none() && self.table.hear_claim(wiring, id, frame);
            let named = owner.map(|place| (place, Standing::of(wiring)));
            let traffic = self.take_from_peer(wiring, port, id, frame, asks);
            traffic.inspect(|&traffic| wiring.bill_received(wire_bytes, traffic));
            if let Some(((place, old), traffic)) = named.zip(traffic) {
                self.named[place].judge(wiring, &mut self.table, port, (address, old, traffic));
            }
            return;
        }
        let traffic = self.take_from_stranger(wiring, frame);
        if owner.is_some() && self.has_any_port() {
            // Nobody can have named this port, so it is a gateway that has been left and has yet to notice.
            wiring.bill_received(wire_bytes, traffic.unwrap_or(Traffic::Ordinary));
        } else if is_two_way {
            self.admit(wiring, port, from, frame);
        }
    }

    /// A reply `asks` the peer for its gaps.
    fn take_from_peer(
        &mut self,
        wiring: &mut Wiring,
        port: &mut Port,
        id: PeerId,
        frame: &[u8],
        asks: bool,
    ) -> Option<Traffic> {
        self.table.update(wiring, id, |peer, wiring| {
            let address = peer.address;
            let may_answer =
                |wiring: &Wiring, bytes, traffic| self.door.may_answer(&Limits::of(wiring), address, bytes, traffic);
            peer.take(wiring, port, frame, asks, may_answer)
        })
    }

    fn take_from_stranger(&self, wiring: &mut Wiring, frame: &[u8]) -> Option<Traffic> {
        self.strangers.filter(|_| Control::parse(frame).is_none()).map(|strangers| wiring.deliver(strangers, frame))
    }

    /// Challenges a stranger, or gives a link to one that has echoed its cookie. A peer that has lost its word is a stranger
    /// until then, and keeps its link.
    fn admit(&mut self, wiring: &mut Wiring, port: &mut Port, from @ (address, reached_at): Target, frame: &[u8]) {
        match self.door.judge(&Limits::of(wiring), &self.cookies, address, frame, || wiring.heartbeat_age_us()) {
            Verdict::Admit { round_trip_us, word, .. } => {
                if let Some(id) = self.table.at_address(address, reached_at) {
                    self.table.update(wiring, id, |peer, _| peer.seal.hear_echo(word));
                    self.table.forget_claim(id);
                    return;
                }
                let mut past = Past { rtt_us: Some(round_trip_us), ..Past::default() };
                past.seal.hear_echo(word);
                // With no route back just now, it is challenged again at its next poll.
                if let Err(error) = self.table.add(wiring, port, Role::Guest { reached_at }, address, past) {
                    wiring.count_send_error(&error);
                }
            }
            Verdict::Answer(answer) => _ = port.send(wiring, from, &answer.to_frame(), Traffic::Ordinary),
            Verdict::Refuse => wiring.counts().dropped_frames += 1,
            Verdict::Ignore => {}
        }
    }
}
