//! The one queue that decides what a two-way link sends next. Frames are made only when their turn comes, so nothing
//! waits behind a decision that has gone stale.

use super::fair::{FairQueue, Flow};
use super::requests::traffic;
use super::serve::{Stream, Streams};
use super::statements::Statements;
use super::timers::Timers;
use super::tuning::{Timing, weight};
use super::{Allowance, Context, LinkId, Silence, Traffic};
use crate::Uptime;
use crate::payload::PayloadId;
use crate::wire::Priority;

pub struct Outbox {
    pub statements: Statements,
    pub streams: Streams,
    /// By priority: no symbols are sent before this.
    pub held_until: [Uptime; 3],
    /// Until then, only urgent symbols are sent, since this device is waiting for an answer of its own.
    pub waiting_until: Uptime,
    /// Until then, nothing is sent but reports and pressing statements.
    pub muted_until: Uptime,
    queue: FairQueue,
    report: Flow,
    /// Other statements, and pressing ones.
    statement_flows: [Flow; 2],
}

#[derive(Clone, Copy)]
enum Turn {
    Report,
    Statements { pressing: bool },
    Stream(usize),
}

/// What the queue decided.
pub enum Next {
    Nothing,
    /// The driver writes its advert and requests, and then calls [`Outbox::charge_report`].
    Report,
    Statements(Traffic),
    Symbols(Traffic, PayloadId),
}

impl Outbox {
    pub fn new(link: LinkId, seed: u64) -> Self {
        let (statements, held_until, waiting_until, muted_until, queue, report, statement_flows) = Default::default();
        let streams = Streams::new(link, seed);
        Self { statements, streams, held_until, waiting_until, muted_until, queue, report, statement_flows }
    }

    /// When symbols of this priority need no longer give way to others' symbols, or to an awaited answer.
    pub fn yields_until(&self, priority: Priority) -> Uptime {
        let held_until = self.held_until[priority as usize];
        if priority == Priority::Urgent { held_until } else { held_until.max(self.waiting_until) }
    }

    /// When the stream's priority is next let through. `None` while the budget holds it back.
    fn free_at(&self, stream: &Stream, timing: &Timing, allowance: Allowance) -> Option<Uptime> {
        let priority = stream.priority(timing);
        timing.config.permits(allowance, traffic(priority)).then_some(self.yields_until(priority).max(self.muted_until))
    }

    fn stream_at(&self, stream: &Stream, timing: &Timing, allowance: Allowance) -> Option<Uptime> {
        Some(stream.send_at(timing)?.max(self.free_at(stream, timing, allowance)?))
    }

    fn statements_at(&self, pressing: bool, timing: &Timing, allowance: Allowance) -> Option<Uptime> {
        let due_at =
            self.statements.due_at(pressing).filter(|_| timing.config.permits(allowance, Traffic::of(pressing)))?;
        Some(if pressing { due_at } else { due_at.max(self.muted_until) })
    }

    #[inline]
    pub fn send_at(&self, timing: &Timing, allowance: Allowance) -> Option<Uptime> {
        let statements =
            [true, false].into_iter().filter_map(|pressing| self.statements_at(pressing, timing, allowance));
        statements.chain(self.streams.all.iter().filter_map(|stream| self.stream_at(stream, timing, allowance))).min()
    }

    /// `None` if any stream may send. Otherwise it is the reason of the most pressing one.
    pub fn silence(&self, now: Uptime, timing: &Timing, allowance: Allowance) -> Option<Silence> {
        let reason = |stream: &Stream| match self.free_at(stream, timing, allowance) {
            None => Some(Silence::Budget),
            Some(at) if at > now => Some(Silence::MakingRoom),
            Some(_) if !stream.is_ready() => Some(Silence::NotReady),
            Some(_) => (!stream.can_send()).then_some(Silence::NotChosen),
        };
        let asked = self.streams.all.iter().filter(|stream| stream.lapses_at > now && stream.is_owing());
        asked
            .max_by_key(|stream| (reason(stream).is_none(), stream.priority(timing)))
            .map_or(Some(Silence::NotAsked), reason)
    }

    /// Decides whose turn it is, and writes the frame unless it is the report's.
    pub fn poll(&mut self, cx: &mut Context<'_>, timers: &mut Timers, has_report: bool, out: &mut Vec<u8>) -> Next {
        let (now, timing, allowance) = (cx.now, timers.timing, cx.allowance);
        self.streams.all.retain(|stream| stream.lapses_at > now);
        for place in 0..self.streams.all.len() {
            let Some(free_at) = self.free_at(&self.streams.all[place], &timing, allowance).filter(|at| *at <= now)
            else {
                continue;
            };
            let stream = &mut self.streams.all[place];
            stream.refill(cx, &timing);
            let (is_ready, is_forwarding) = (stream.is_ready(), stream.is_forwarding());
            stream.tenure.iter_mut().for_each(|tenure| tenure.poll(now, is_ready, free_at, is_forwarding, timers));
        }
        let statements = [(true, weight::PRESSING), (false, weight::STATEMENT)].into_iter();
        let statements = statements
            .filter(|(pressing, _)| self.statements_at(*pressing, &timing, allowance).is_some_and(|at| at <= now))
            .map(|(pressing, weight)| {
                (Turn::Statements { pressing }, self.statement_flows[usize::from(pressing)], weight)
            });
        let may_send = |stream: &Stream| self.stream_at(stream, &timing, allowance).is_some_and(|at| at <= now);
        let streams = self.streams.weighted(&timing, may_send);
        let streams = streams.map(|(place, weight)| (Turn::Stream(place), self.streams.all[place].flow, weight));
        let ready = statements.chain(has_report.then_some((Turn::Report, self.report, weight::REPORT))).chain(streams);
        match self.queue.next(ready.map(|(turn, flow, weight)| ((turn, weight), flow, weight))) {
            None => Next::Nothing,
            Some((Turn::Report, _)) => Next::Report,
            Some((Turn::Statements { pressing }, weight)) => {
                self.statements.write(now, pressing, timers, cx.effects.counters, out);
                self.queue.charge(&mut self.statement_flows[usize::from(pressing)], weight, cost(&timing, out.len()));
                Next::Statements(Traffic::of(pressing))
            }
            Some((Turn::Stream(place), weight)) => {
                let stream = &mut self.streams.all[place];
                let (traffic, id) = (traffic(stream.priority(&timing)), stream.spec.id);
                if stream.write(cx, &timing, out) {
                    self.queue.charge(&mut stream.flow, weight, cost(&timing, out.len()));
                } else {
                    self.streams.all.remove(place);
                }
                Next::Symbols(traffic, id)
            }
        }
    }

    pub fn charge_report(&mut self, cx: &mut Context<'_>, timing: &Timing, len: usize) {
        cx.effects.counters.sent_control_bytes += len as u64;
        self.queue.charge(&mut self.report, weight::REPORT, cost(timing, len));
    }
}

/// On a busy link each frame also costs a turn, however short it is.
fn cost(timing: &Timing, len: usize) -> f64 {
    (len + timing.config.frame_overhead + timing.config.mtu / 4) as f64
}
