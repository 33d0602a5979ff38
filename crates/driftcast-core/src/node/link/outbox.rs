//! The one queue that decides what a two-way link sends next. Frames are made only when their turn comes, so nothing
//! waits behind a decision that has gone stale.

use std::collections::BTreeMap;

use super::budget::window::Window;
use super::config::Need;
use super::fair::{FairQueue, Flow};
use super::radio::tenure::{Offer, Tenure};
use super::serve::{Stream, Streams};
use super::statements::Statements;
use super::timers::Timers;
use super::tuning::{Timing, weight};
use super::{Allowance, Context, LinkId, Silence, Traffic};
use crate::payload::PayloadId;
use crate::{Uptime, Version};

pub struct Outbox {
    pub statements: Statements,
    pub streams: Streams,
    /// The urgent version that each stream led to at the last poll, while a budget holds back.
    urgent: BTreeMap<PayloadId, Version>,
    window: Window,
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

/// What is waiting to be sent.
pub enum Load<'a> {
    Statements {
        pressing: bool,
    },
    Symbols(&'a Stream),
    /// The first frame of a sender that nobody has chosen.
    Offer(&'a Stream),
}

/// Says when a load may be sent.
pub trait Gate: Fn(Load<'_>) -> Uptime + Copy {}
impl<T: Fn(Load<'_>) -> Uptime + Copy> Gate for T {}

/// The gate of a wire, whose driver controls congestion.
pub fn ungoverned(_: Load<'_>) -> Uptime {
    Uptime(0)
}

/// What the queue decided.
pub enum Next {
    Nothing,
    /// The driver writes its advert and requests, and then calls [`Outbox::charge_report`].
    Report,
    Statements(Traffic),
    /// A frame of the stream at this place.
    Symbols {
        traffic: Traffic,
        place: usize,
        offer: Offer,
    },
}

impl Outbox {
    pub fn new(link: LinkId, seed: u64) -> Self {
        let (statements, urgent, window, queue, report, statement_flows) = Default::default();
        Self { statements, streams: Streams::new(link, seed), urgent, window, queue, report, statement_flows }
    }

    /// An asker has shown that it is within reach. In a new contact, a reserve pays only for what is asked for again, and
    /// the asker has probably missed the last proofs.
    pub fn hear_asker(&mut self, cx: &Context<'_>, timing: &Timing) {
        if self.window.confirm(cx.now, timing) && cx.allowance.upkeep_bytes.is_some() {
            self.streams.all.iter_mut().for_each(Stream::cancel);
            self.streams.all.iter_mut().for_each(Stream::restart_proofs);
        }
    }

    /// When the stream is next let through. `None` while the budget holds it back.
    fn free_at(&self, stream: &Stream, timing: &Timing, allowance: Allowance, gate: impl Gate) -> Option<Uptime> {
        let need = |stream: &Stream, bytes| Some(Need { urgent: *self.urgent.get(&stream.spec.id)?, bytes });
        let mut own = allowance;
        if !self.urgent.is_empty()
            && let Some(lacked) = need(stream, stream.lacked_bytes(timing))
        {
            let own_bytes = stream.asked_bytes(timing).unwrap_or(u64::MAX);
            let asked = self.streams.all.iter().filter_map(|other| need(other, other.asked_bytes(timing)?));
            let spares = asked
                .filter(|other| other.bytes < own_bytes)
                .map(|other| allowance.spare_beside(other, lacked, &timing.config));
            own.urgent_bytes = spares.fold(allowance.for_need(lacked).urgent_bytes, u64::min);
        }
        let is_paid = timing.config.permits(own, stream.traffic(timing)) && self.window.is_open(allowance, timing);
        is_paid.then(|| gate(Load::Symbols(stream)))
    }

    fn stream_at(&self, stream: &Stream, timing: &Timing, allowance: Allowance, gate: impl Gate) -> Option<Uptime> {
        let at = stream.send_at(timing)?.max(self.free_at(stream, timing, allowance, gate)?);
        Some(if stream.is_ready() && !stream.can_send() { at.max(gate(Load::Offer(stream))) } else { at })
    }

    fn statements_at(&self, pressing: bool, timing: &Timing, allowance: Allowance, gate: impl Gate) -> Option<Uptime> {
        let is_permitted = |pressing| timing.config.permits(allowance, Traffic::of(pressing));
        let due_at = self.statements.due_at(pressing).filter(|_| is_permitted(pressing))?;
        // A statement's pieces stay together, unless the budget has stopped it half way.
        if !self.statements.is_sending(pressing) && self.statements.is_sending(!pressing) && is_permitted(!pressing) {
            return None;
        }
        // The rest of a statement that has been begun is not held back.
        Some(if self.statements.is_sending(pressing) {
            due_at
        } else {
            due_at.max(gate(Load::Statements { pressing }))
        })
    }

    #[inline]
    pub fn send_at(&self, timing: &Timing, allowance: Allowance, gate: impl Gate) -> Option<Uptime> {
        let statements =
            [true, false].into_iter().filter_map(|pressing| self.statements_at(pressing, timing, allowance, gate));
        let streams = self.streams.all.iter().filter_map(|stream| self.stream_at(stream, timing, allowance, gate));
        statements.chain(streams).min()
    }

    /// `None` if any stream may send. Otherwise it is the reason of the most pressing one.
    pub fn silence(&self, now: Uptime, timing: &Timing, allowance: Allowance, gate: impl Gate) -> Option<Silence> {
        let reason = |stream: &Stream| match self.free_at(stream, timing, allowance, gate) {
            None => Some(Silence::Budget),
            Some(at) if at > now => Some(Silence::MakingRoom),
            Some(_) if !stream.is_ready() => Some(Silence::NotReady),
            Some(_) => (!stream.can_send()).then_some(Silence::NotChosen),
        };
        let asked = self.streams.all.iter().filter(|stream| stream.lapses_at > now && stream.is_owing());
        asked.max_by_key(|stream| (reason(stream).is_none(), stream.priority)).map_or(Some(Silence::NotAsked), reason)
    }

    /// Decides whose turn it is, and writes the frame unless it is the report's.
    pub fn poll(
        &mut self,
        cx: &mut Context<'_>,
        timers: &mut Timers,
        has_report: bool,
        gate: impl Gate,
        out: &mut Vec<u8>,
    ) -> Next {
        let (now, timing, allowance) = (cx.now, timers.timing, cx.allowance);
        self.streams.all.retain(|stream| stream.lapses_at > now);
        let ids = self.streams.all.iter().map(|stream| stream.spec.id).filter(|_| allowance.upkeep_bytes.is_some());
        self.urgent = ids.map(|id| (id, cx.view.urgent_version(id))).collect();
        for place in 0..self.streams.all.len() {
            let Some(free_at) =
                self.free_at(&self.streams.all[place], &timing, allowance, gate).filter(|at| *at <= now)
            else {
                continue;
            };
            let stream = &mut self.streams.all[place];
            stream.refill(cx, &timing);
            let (is_ready, is_forwarding) = (stream.is_ready(), stream.is_forwarding());
            if is_ready && !stream.can_send() && gate(Load::Offer(stream)) > now {
                continue;
            }
            stream.tenure.iter_mut().for_each(|tenure| tenure.poll(now, is_ready, free_at, is_forwarding, timers));
        }
        let statements = [(true, weight::PRESSING), (false, weight::STATEMENT)].into_iter();
        let statements = statements
            .filter(|(pressing, _)| self.statements_at(*pressing, &timing, allowance, gate).is_some_and(|at| at <= now))
            .map(|(pressing, weight)| {
                (Turn::Statements { pressing }, self.statement_flows[usize::from(pressing)], weight)
            });
        let may_send = |stream: &Stream| self.stream_at(stream, &timing, allowance, gate).is_some_and(|at| at <= now);
        let streams = self.streams.weighted(&timing, |stream| stream.can_send() && may_send(stream));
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
                let (traffic, offer) =
                    (stream.traffic(&timing), stream.tenure.as_ref().map_or(Offer::None, Tenure::offer));
                if !stream.write(cx, &timing, out) {
                    self.streams.all.remove(place);
                    return Next::Nothing;
                }
                self.queue.charge(&mut stream.flow, weight, cost(&timing, out.len()));
                self.window.count(now, out.len() as u64);
                Next::Symbols { traffic, place, offer }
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
