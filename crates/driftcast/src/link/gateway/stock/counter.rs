//! One desk's dealings with the guests that draw: it reads their asks, and answers them when the link's rate allows.

use std::hash::{BuildHasher, RandomState};
use std::sync::Arc;

use driftcast_core::node::Stock;
use driftcast_core::payload::{SUBTREE_HEIGHT, SUBTREE_LEAVES};
use driftcast_core::wire::draw::{Ask, Draw, Run, stocked_leaves};
use driftcast_core::wire::{self, MAX_PARTS, Part};
use driftcast_core::{MIN_MTU, Uptime};
use driftcast_store::locked;

use super::batch::Batch;
use super::queue::{Claim, Queue, Refusal};
use super::room::{Shelf, Tag, Ware};
use crate::link::datagram::{self, DatagramSocket, Target};
use crate::link::gateway::outbox::Outbox;
use crate::link::gateway::shared::{Counts, Shared};
use crate::link::seal::Seal;

/// A batch has at most what the link's rate carries in this time, so an urgent push never waits longer behind one.
const BATCH_US: u64 = 2_000;
/// One ask is answered with at most what that rate carries in this time, or else a first window. The rest counts as lost.
const ERRAND: (u64, u64) = (200_000, 16_000);
/// An urgent push is given so many bytes for each that passes it: of an ordinary answer, and of an urgent one. So a stream of
/// revocations stops no transfer, and bundles slow a push by a sixteenth at most.
const PUSHED_TIMES: [usize; 2] = [15, 1];
/// A desk sends this many batches before it looks at its socket again.
const BATCHES: usize = 8;
/// A guest waits this long for a subtree to be minted, and at least this long for a payload that the gateway is fetching.
const MINT_US: u64 = 50_000;
const FETCH_US: u64 = 500_000;
/// What a frame takes beside its symbols, with a typical proof, and what it takes at least.
const FRAME_OVERHEAD_BYTES: usize = 132;
const LEAST_HEADER_BYTES: usize = 8;

/// A guest whose frame has shown its seal.
#[derive(Clone, Copy)]
pub struct Customer {
    pub target: Target,
    pub seal: Seal,
    /// The largest frame that it has asked for before, or that has been found to arrive.
    pub mtu: u16,
}

struct Shelved(Arc<Shelf>);

impl AsRef<Stock> for Shelved {
    fn as_ref(&self) -> &Stock {
        &self.0.stock
    }
}

/// An ask that is to be served.
struct Errand {
    customer: Customer,
    tag: Tag,
    first: u32,
    /// The last is served first.
    runs: Vec<(Shelved, Run)>,
}

pub struct Counter {
    shared: Arc<Shared>,
    guests: RandomState,
    queue: Queue<Errand>,
    /// The ask whose answer has begun, and whether that is urgent.
    current: Option<(Errand, bool)>,
    /// While a push is due, asks take every other turn.
    has_yielded: bool,
    asked_at: Option<Uptime>,
    batch: Batch,
    /// What it says in place of symbols.
    outbox: Outbox,
}

impl Counter {
    /// It is one of so many `desks`.
    pub fn new(shared: Arc<Shared>, desks: usize) -> Self {
        let queue = Queue::new(shared.config.rate_bps / desks as u64, shared.capacity.rows / desks, desks as u64);
        let (guests, current, has_yielded, asked_at, batch, outbox) = Default::default();
        Self { shared, guests, queue, current, has_yielded, asked_at, batch, outbox }
    }

    /// Acts on a guest's frame if it has asks, or a report whose requests could be asks. Returns whether it has.
    pub fn take(&mut self, now: Uptime, customer: Customer, frame: &[u8]) -> bool {
        let mut answer = Vec::new();
        let as_ask = |part| if let Part::Draw(Draw::Ask(ask)) = part { Some(ask) } else { None };
        let mut asks = wire::parts(frame).take(MAX_PARTS).map_while(as_ask).peekable();
        if Draw::starts(frame) && asks.peek().is_some() {
            self.asked_at = Some(now);
            let wares = self.shared.stockroom.wares();
            for ask in asks {
                let ware = wares.get(&ask.tag).map(Arc::as_ref);
                self.take_ask(now, customer, &ask, ware).inspect(|refusal| refusal.write(&mut answer));
            }
        } else if Draw::is_able(frame) && self.shared.stockroom.is_offered() {
            Draw::Offer.write(&mut answer);
        } else {
            return false;
        }
        self.say(customer, &answer);
        true
    }

    /// Queues an ask, or returns what to say instead.
    fn take_ask(&mut self, now: Uptime, mut customer: Customer, ask: &Ask, ware: Option<&Ware>) -> Option<Draw> {
        let (tag, first) = (ask.tag, ask.runs.first()?.first);
        let mtu = self.shared.config.mtu.min(MIN_MTU.max(customer.mtu.min(ask.mtu).into()));
        let Some(ware) = ware.filter(|ware| ware.geometry.symbol_size + LEAST_HEADER_BYTES <= mtu) else {
            return Some(Draw::Absent { tag });
        };
        customer.mtu = mtu as u16;
        let size = ware.geometry.symbol_size;
        let most_bytes = (self.shared.config.rate_bps / 8_000 * (ERRAND.0 / 1_000)).max(ERRAND.1);
        let runs = stocked_runs(ask, ware, most_bytes.min(Ask::MAX_BYTES as u64) as usize / size);
        let per_frame = (mtu.saturating_sub(FRAME_OVERHEAD_BYTES) / size).max(1);
        let wire_bytes = |symbols: usize| (symbols * size + symbols.div_ceil(per_frame) * FRAME_OVERHEAD_BYTES) as u64;
        let bytes = runs.iter().map(|run| wire_bytes(run.leaves().len())).sum();
        let left_bytes = (u64::from(ask.left_kb.saturating_sub(1)) * 1_000).min(ware.geometry.len);
        let (guest, is_urgent) = (self.guests.hash_one(customer.target.0), ask.is_urgent && ware.may_be_urgent);
        let claim = Claim { guest, is_urgent, bytes, later_bytes: left_bytes.saturating_sub(bytes) };
        let mut queue = || {
            self.queue.admit(now, claim, ware.is_whole)?;
            let shelved = |run: &Run| {
                let index = run.first >> SUBTREE_HEIGHT;
                let shelf = ware.shelves.get(&index).inspect(|shelf| shelf.note_used(now));
                shelf.map(|shelf| (Shelved(shelf.clone()), *run)).ok_or(index)
            };
            let runs = runs.iter().rev().map(shelved).collect::<Result<_, _>>().map_err(|index| {
                self.shared.stockroom.order(tag, index);
                Refusal::Wait(MINT_US)
            })?;
            self.queue.push(now, claim, Errand { customer, tag, first, runs })
        };
        match (bytes > 0).then(&mut queue)? {
            Err(Refusal::Wait(pause_us)) => {
                Some(wait(tag, first, pause_us + if ware.is_whole { 0 } else { FETCH_US }, false))
            }
            Err(Refusal::Busy(pause_us)) => Some(wait(tag, first, pause_us, true)),
            Ok(()) | Err(Refusal::Ignore) => None,
        }
    }

    fn say(&mut self, customer: Customer, frame: &[u8]) {
        if !frame.is_empty() {
            self.outbox.add(customer.target, &customer.seal.sealed(frame));
        }
    }

    /// Whether an ask has come in the last second.
    pub fn is_busy(&self, now: Uptime) -> bool {
        self.asked_at.is_some_and(|at| now.since(at) < 1_000_000)
    }

    /// When [`Self::fill`] or [`Self::serve`] is next worth calling.
    pub fn due_at(&self, now: Uptime) -> Option<Uptime> {
        let served_at = (self.current.is_some() || !self.queue.is_empty()).then(|| {
            let sweeps = locked(&self.shared.sweeps);
            (!sweeps.has_precedence(now)).then(|| sweeps.pacer.free_at())
        });
        let said_at = (self.outbox.wire_bytes > 0).then_some(now);
        [served_at.flatten(), said_at, self.queue.check_at()].into_iter().flatten().min()
    }

    /// The next frames of symbols and their guest, if the rate allows them and no urgent push comes first. It may also add
    /// to the outbox.
    pub fn fill(&mut self, now: Uptime) -> Option<(Target, &Batch)> {
        for (Errand { customer, tag, first, .. }, pause_us) in self.queue.take_late(now) {
            let mut frame = Vec::new();
            wait(tag, first, pause_us, false).write(&mut frame);
            self.say(customer, &frame);
        }
        if self.current.is_none() && self.queue.is_empty() {
            return None;
        }
        let (may_go, is_urgent_due, is_push_due) = {
            let sweeps = locked(&self.shared.sweeps);
            let may_go = sweeps.pacer.free_at() <= now && !sweeps.has_precedence(now);
            (may_go, sweeps.is_urgent_due(now), sweeps.due_at().is_some_and(|at| at <= now))
        };
        if !may_go || (is_push_due && !std::mem::replace(&mut self.has_yielded, true)) {
            return None;
        }
        self.has_yielded = false;
        let is_urgent = self.queue.is_urgent_next();
        // The rest of an ordinary answer that is passed over counts as lost.
        let current = self.current.take().filter(|(_, was_urgent)| *was_urgent || !(is_urgent && is_urgent_due));
        let (mut errand, is_urgent) = current.or_else(|| Some((self.queue.pop()?, is_urgent)))?;
        // Links keep a little of the rate.
        let (rate_bps, target) = (self.shared.config.rate_bps / 16 * 15, errand.customer.target);
        let most_bytes = (rate_bps / 8_000 * (BATCH_US / 1_000)).try_into().unwrap_or(usize::MAX);
        self.batch.fill(&mut errand.runs, errand.customer.mtu.into(), most_bytes);
        self.current = (!errand.runs.is_empty()).then_some((errand, is_urgent));
        let (bytes, mut sweeps) = (wire_bytes(&self.batch, target), locked(&self.shared.sweeps));
        sweeps.spend(now, bytes, rate_bps);
        sweeps.owed_bytes += if is_urgent_due { bytes * PUSHED_TIMES[usize::from(is_urgent)] } else { 0 };
        Some((target, &self.batch))
    }

    /// What it has said in place of symbols, which is counted against the link's rate.
    pub fn take_said(&mut self, now: Uptime) -> Outbox {
        if self.outbox.wire_bytes > 0 {
            locked(&self.shared.sweeps).pacer.spend(now, self.outbox.wire_bytes, self.shared.config.rate_bps);
        }
        std::mem::take(&mut self.outbox)
    }

    /// Sends a few batches and the outbox. Returns false if it stopped because the socket had no room.
    pub fn serve(&mut self, now: Uptime, socket: &DatagramSocket) -> bool {
        let (mut counts, mut has_room) = (Counts::default(), true);
        for _ in 0..BATCHES {
            // A whole batch would be lost if it found the socket full.
            has_room = (self.current.is_none() && self.queue.is_empty()) || socket.has_room();
            let Some(((to, from), batch)) = has_room.then(|| self.fill(now)).flatten() else { break };
            for frames in batch.bytes.chunks(socket.batch_frames(batch.frame_bytes.max(1)) * batch.frame_bytes.max(1)) {
                counts.send_errors += u64::from(socket.send_batch(to, from, frames, batch.frame_bytes).is_err());
            }
            counts.sent_frames += batch.frames().len() as u64;
            counts.sent_bytes += wire_bytes(batch, (to, from)) as u64;
        }
        self.take_said(now).send(socket, &mut counts);
        if counts != Counts::default() {
            locked(&self.shared.counts).add(counts);
        }
        has_room
    }
}

fn wire_bytes(batch: &Batch, (to, _): Target) -> usize {
    batch.bytes.len() + batch.frames().len() * datagram::overhead_bytes(to)
}

fn wait(tag: Tag, first: u32, pause_us: u64, is_busy: bool) -> Draw {
    Draw::Wait { tag, first, pause_ms: pause_us.div_ceil(1_000).try_into().unwrap_or(u16::MAX), is_busy }
}

/// The runs of an ask, cut to the stocked leaves of their subtrees and to so many symbols in all.
fn stocked_runs(ask: &Ask, ware: &Ware, mut symbols: usize) -> Vec<Run> {
    let geometry = &ware.geometry;
    let is_stocked = |run: &&Run| {
        run.first < geometry.leaves() && stocked_leaves(geometry, geometry.block_of(run.first)).contains(&run.first)
    };
    let cut = |run: &Run| {
        let count = run.leaves().len().min((SUBTREE_LEAVES - run.first % SUBTREE_LEAVES) as usize).min(symbols);
        symbols -= count;
        Some(Run { more: count.checked_sub(1)? as u8, ..*run })
    };
    ask.runs.iter().take(Ask::MAX_RUNS).filter(is_stocked).filter_map(cut).collect()
}
