//! A *desk*: one thread's share of a gateway's work. It admits strangers, answers idle guests and sends pushes.

use std::sync::Arc;

use driftcast_core::Uptime;
use driftcast_core::node::{PeerFrame, Traffic};
use driftcast_store::locked;

use super::bulletin::Bulletin;
use super::drafts::Drafts;
use super::outbox::Outbox;
use super::places::Key;
use super::row::{Habits, Row, Seat};
use super::rows::{SHARDS, Shard};
use super::shared::{Counts, Shared};
use super::stock::{Counter, Customer};
use super::visit::{Backlog, Pass, Visit};
use crate::link::control::{self, Control};
use crate::link::datagram::{self, DatagramSocket, Target};
use crate::link::door::{Door, Limits, Verdict};
use crate::link::picks::Picks;
use crate::link::seal::{Seal, Unsealed, Word};

/// A sweep sends about this many datagrams at a time. A socket that counts as writable has room for them.
const SWEEP_DATAGRAMS: usize = 32;
/// It also stops once it has made as much as the link's rate carries in this time.
const SWEEP_US: u64 = 2_000;
/// If the link's rate has gone unused for this long while a push is due, it is the processor that holds the push up.
const UNUSED_US: u64 = 2_000;
/// While a desk is pressed, its door takes this for the link's rate, which allows about 1,700 challenges a second.
const PRESSED_RATE_BPS: u64 = 10_000_000;

pub struct Desk {
    shared: Arc<Shared>,
    bulletin: Arc<Bulletin>,
    /// Its share of the link's rate, for what the door limits.
    rate_bps: u64,
    door: Door,
    pub outbox: Outbox,
    pub counter: Counter,
    counts: Counts,
    now: Uptime,
    /// As of [`Self::begin`].
    backlog: Backlog,
    drafts: Drafts,
    /// The sweeps that the last frames have called for: each with its shard, its traffic and its time.
    called_for: Vec<(usize, Traffic, Uptime)>,
    /// Whether a crowd's urgent push waits for the processor. An answer to junk costs as much as a frame of that, so few are given.
    is_pressed: bool,
}

impl Desk {
    /// It is one of so many `desks`.
    pub fn new(shared: Arc<Shared>, desks: usize) -> Self {
        let (bulletin, rate_bps) = (shared.bulletin(), shared.config.rate_bps / desks as u64);
        let (outbox, counts, now, backlog, drafts, called_for, is_pressed) = Default::default();
        let counter = Counter::new(shared.clone(), desks);
        let door = Door::new();
        Self { shared, bulletin, rate_bps, door, outbox, counter, counts, now, backlog, drafts, called_for, is_pressed }
    }

    /// Call it before each batch of frames.
    pub fn begin(&mut self, now: Uptime) {
        self.read_bulletin(now);
        let sweeps = locked(&self.shared.sweeps);
        self.backlog = Backlog { free_at: sweeps.pacer.free_at(), is_urgent: sweeps.is_urgent_due(now) };
        self.is_pressed = self.bulletin.is_crowded && self.backlog.is_urgent && self.backlog.free_at + UNUSED_US <= now;
    }

    fn read_bulletin(&mut self, now: Uptime) {
        (self.now, self.bulletin) = (now, self.shared.bulletin());
        self.drafts.follow(&self.bulletin.news);
    }

    /// Acts on a frame, whatever its bytes, and says whether the node's thread must see it too.
    pub fn take(&mut self, from: Target, frame: &[u8]) -> Option<Pass> {
        self.counts.received_frames += 1;
        self.counts.received_bytes += (frame.len() + datagram::overhead_bytes(from.0)) as u64;
        let Self { shared, bulletin, door, outbox, drafts, .. } = self;
        let Some(key) = shared.rows.places.key(from).filter(|_| !bulletin.named.contains(&from.0)) else {
            return Some(Pass::Peer);
        };
        let (mut shard, limits) = (shared.rows.shard_of(key), Limits::of_rate(self.now, self.rate_bps));
        let known = shard
            .with_cohorts(key)
            .map(|(row, said, picks)| (row.habits, row.habits.seal.open(frame), row, (said, picks)));
        let (habits, frame, row, (cohorts, picks)) = match known {
            Some((habits, Ok(frame), row, cohorts)) => (habits, frame, row, cohorts),
            Some((_, Err(Unsealed::TooOld { is_first }), row, _)) => {
                // Its row is kept, so that it is not counted again.
                row.note_heard(self.now);
                self.counts.too_old_peers += u64::from(is_first);
                return None;
            }
            Some((_, Err(Unsealed::Other), ..)) => {
                self.counts.dropped_frames += 1;
                return None;
            }
            Some((_, Err(Unsealed::Knock), ..)) | None => {
                let is_control = Control::parse(frame).is_some();
                // Whoever wants to be served also polls or reports.
                if bulletin.is_crowded && !is_control && matches!(bulletin.template.read(frame), PeerFrame::Other) {
                    return Some(Pass::Stranger);
                }
                let rate_bps = if self.is_pressed { self.rate_bps.min(PRESSED_RATE_BPS) } else { self.rate_bps };
                match door.judge(&Limits::of_rate(self.now, rate_bps), &bulletin.cookies, from.0, frame, || {
                    bulletin.heartbeat_age_us(self.now)
                }) {
                    Verdict::Admit { round_trip_us, word, is_usual } => {
                        let has_evicted = admit(&mut shard, key, bulletin, self.now, round_trip_us, word);
                        if let Some(row) = shard.get(key).filter(|_| is_usual) {
                            row.habits.assume_usual_limits();
                        }
                        self.counts.evicted_peers += u64::from(has_evicted);
                    }
                    Verdict::Answer(answer) => outbox.write(from, |out| answer.write(out)),
                    Verdict::Refuse => self.counts.dropped_frames += 1,
                    Verdict::Ignore => {}
                }
                return (!is_control && !bulletin.is_crowded).then_some(Pass::Stranger);
            }
        };
        let customer = Customer { target: from, seal: habits.seal, mtu: habits.mtu };
        if habits.seal.is_agreed() && self.counter.take(self.now, customer, frame) {
            row.received_bytes = control::count_frame(row.received_bytes, frame.len());
            row.note_heard(self.now);
            return None;
        }
        let digests = bulletin.template.digests.as_ref();
        let asks = digests
            .filter(|_| row.habits.seal.is_agreed())
            .is_some_and(|digests| cohorts.hear(&mut row.cohort, digests, frame));
        let control = Control::parse(frame);
        if control == Some(Control::Picks) {
            picks.change(&mut row.picks, Picks::read(&frame[1..]));
        }
        let is_poll = matches!(control, Some(Control::Poll { .. } | Control::Keepalive { .. }));
        let is_shed = self.is_pressed && row.was_heard_this_second(self.now) && row.seat != Seat::Linked && is_poll;
        let (backlog, target) = (self.backlog, from);
        let mut visit =
            Visit { shared, bulletin, door, limits, backlog, outbox, drafts, target, row, picks, due: None };
        let (pass, due) = (if is_shed { None } else { visit.take(frame, asks) }, visit.due);
        if row.habits != habits {
            (row.is_saved, shard.has_unsaved) = (false, true);
        }
        self.called_for.extend(due.map(|(traffic, at)| (shard.number, traffic, at)));
        pass
    }

    /// Ends a batch of frames. Their answers are left in the outbox.
    pub fn end(&mut self) {
        if self.outbox.wire_bytes > 0 || !self.called_for.is_empty() {
            let mut sweeps = locked(&self.shared.sweeps);
            sweeps.pacer.spend(self.now, self.outbox.wire_bytes, self.shared.config.rate_bps);
            self.called_for.drain(..).for_each(|(shard, traffic, at)| sweeps.call_for(shard, traffic, at));
        }
    }

    /// [`Self::end`], and sends those answers.
    pub fn flush(&mut self, socket: &DatagramSocket) {
        self.end();
        self.send(socket);
    }

    /// Sends new heartbeats to every idle row that wants them unasked. Those left out get them with their next reply.
    pub fn offer_heartbeats(&mut self, now: Uptime, socket: &DatagramSocket) {
        self.begin(now);
        for number in (0..SHARDS).take_while(|_| socket.has_room()) {
            self.visit_rows(number, usize::MAX, Row::is_served_unasked, |mut visit| {
                visit.offer_heartbeats();
                true
            });
            self.flush(socket);
        }
    }

    /// Sends the next few datagrams of the pushes that are due.
    pub fn sweep(&mut self, now: Uptime, socket: &DatagramSocket) {
        while self.outbox.datagrams().len() < SWEEP_DATAGRAMS && self.fill(now) {}
        self.send(socket);
    }

    /// Adds some of those datagrams to the outbox, and returns whether a sweep was due.
    pub fn fill(&mut self, now: Uptime) -> bool {
        let Some(mut sweep) = locked(&self.shared.sweeps).take(now) else { return false };
        self.read_bulletin(now);
        let (serial, before_bytes) = (self.bulletin.news.chronicle.serial(), self.outbox.wire_bytes);
        // Links keep a little of the rate beside a revocation, and half of it beside anything else.
        let rate_bps = self.shared.config.rate_bps / 16 * if sweep.traffic == Traffic::Urgent { 15 } else { 8 };
        // A guest that has not sealed may be too old, or forged.
        let is_behind = |row: &Row| !row.progress.is_level(serial) && row.habits.seal.is_agreed();
        let (end, rows) = self.visit_rows(sweep.shard, sweep.end, is_behind, |mut visit| {
            visit.sweep(&mut sweep);
            let has_used_rate = visit.outbox.wire_bytes as u64 * 8_000_000 >= rate_bps * SWEEP_US;
            visit.outbox.datagrams().len() < SWEEP_DATAGRAMS && !has_used_rate
        });
        (sweep.end, sweep.rows) = (end, rows);
        let mut sweeps = locked(&self.shared.sweeps);
        let bytes = self.outbox.wire_bytes - before_bytes;
        let left_bytes = sweeps.spend(now, bytes, rate_bps);
        sweeps.owed_bytes = sweeps.owed_bytes.saturating_sub(bytes - left_bytes);
        sweeps.give_back(sweep);
        true
    }

    /// Visits those of a shard's rows before `end` that are `wanted`, last first, for as long as `goes_on`. Returns the
    /// place where it stopped, and how many rows the shard has.
    fn visit_rows(
        &mut self,
        number: usize,
        end: usize,
        wanted: impl Fn(&Row) -> bool,
        mut goes_on: impl FnMut(Visit<'_>) -> bool,
    ) -> (usize, usize) {
        let Self { shared, bulletin, door, outbox, drafts, .. } = self;
        let (mut shard, limits, backlog) =
            (shared.rows.shard(number), Limits::of_rate(self.now, self.rate_bps), self.backlog);
        let (rows, picks) = shard.with_picks();
        let end = end.min(rows.len());
        let stop = rows[..end].iter_mut().rposition(|row| {
            wanted(row) && {
                let target = shared.rows.places.target(row.key);
                !goes_on(Visit {
                    shared,
                    bulletin,
                    door,
                    limits,
                    backlog,
                    outbox,
                    drafts,
                    target,
                    row,
                    picks,
                    due: None,
                })
            }
        });
        (stop.unwrap_or(0), rows.len())
    }

    fn send(&mut self, socket: &DatagramSocket) {
        self.outbox.send(socket, &mut self.counts);
        if self.counts != Counts::default() {
            locked(&self.shared.counts).add(std::mem::take(&mut self.counts));
        }
    }
}

/// A newcomer says what it lacks, so it is owed no push. Returns whether another row had to give way.
fn admit(
    shard: &mut Shard,
    key: Key,
    bulletin: &Bulletin,
    now: Uptime,
    round_trip_us: u64,
    word: Option<Word>,
) -> bool {
    if let Some((row, cohorts, picks)) = shard.with_cohorts(key) {
        // A guest that was challenged twice echoes twice with one word, and tells its picks only once.
        if word.map(Seal::Agreed) != Some(row.habits.seal) {
            picks.forget(&mut row.picks);
            row.progress.hurry();
        }
        row.habits.seal.hear_echo(word);
        cohorts.forget(&mut row.cohort);
        (row.is_saved, shard.has_unsaved) = (false, true);
        return false;
    }
    let mut row = Row::new(key, Habits::default(), now);
    row.habits.seal.hear_echo(word);
    row.progress.place(bulletin.news.chronicle.serial() as u16);
    row.heartbeats = bulletin.heartbeat_serial;
    row.note_round_trip(round_trip_us);
    shard.insert(row)
}
