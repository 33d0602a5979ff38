//! The statements that a link owes its neighbours, each on a timer of its own.

use std::cmp::Reverse;

use super::advert::{is_pressing, is_pressing_for, lead_of};
use super::radio::governor::Talk;
use super::timers::Timers;
use super::trickle::{Limits, Trickle};
use super::tuning::{LEISURE, LONGEST_SILENCE_US, MAX_STATEMENTS, REPEATS, Timing};
use crate::Uptime;
use crate::node::Counters;
use crate::statement::{Kind, Statement};
use crate::wire::{self, Advert};

/// Somebody counts as still asking for this many of the longest pauses between rounds, since most asks may be lost.
const LULL_PAUSES: u64 = 8;
/// Whoever still lacks a statement has asked for it again within this long.
const ABANDONED_US: u64 = 5 * LONGEST_SILENCE_US;

#[derive(Default)]
pub struct Statements {
    owed: Vec<Owed>,
    /// The pressing statement that is going out in several frames, with its next piece, and the same of the others.
    sending: [Option<(Statement, usize)>; 2],
    /// The earliest timer of the pressing statements, and of the others.
    due_at: [Option<Uptime>; 2],
    /// Whether [`Self::next`] goes by who asked, and not by what is newest.
    is_askers_turn: bool,
}

struct Owed {
    statement: Statement,
    is_pressing: bool,
    timer: Trickle,
    /// How often it is yet to be sent unasked.
    pushes: u8,
    /// Whether it must be sent once more, whatever the peer reports.
    is_pinned: bool,
    /// Whether a neighbour has asked for it in this round.
    is_asked: bool,
    /// When this device last sent it.
    aired_at: Option<Uptime>,
    asked_at: Uptime,
    /// Since when it has been waiting to be sent.
    waits_from: Uptime,
    /// The fewest statements that any asker for it has lacked since then. An asker that lacks few is soon served.
    asked_among: usize,
    /// How many of its pieces a neighbour has just sent, in order.
    overheard: usize,
}

impl Owed {
    /// The limits of its timer. Only a neighbour that sends the very statement can suppress it, so the deadline matters
    /// only to an asker that cannot hear that neighbour. A liar can make all holders answer at their deadlines. So the
    /// deadline grows with the group, unless this device brought the statement by another link.
    fn limits(&self, timers: &Timers) -> Limits {
        let own = timers.limits(self.is_pressing);
        let group_us = if timers.is_source { 0 } else { u64::from(timers.others()) * timers.timing.beacon_us / 2 };
        Limits { max_deadline_us: own.max_deadline_us.max(group_us.min(timers.routine.max_deadline_us)), ..own }
    }

    fn ask(&mut self, now: Uptime, as_of: Uptime, timers: &mut Timers) {
        // Only this device's own answer is sure to be on its way.
        if self.aired_at >= Some(as_of) {
            return;
        }
        // A heartbeat can wait until what is more pressing has been said.
        let patience = if self.statement.head().kind == Kind::Heartbeat { LEISURE } else { 1 };
        self.is_asked = true;
        // Losses come in runs, so an urgent answer is repeated where that takes next to no time.
        if self.is_pressing && timers.is_quiet {
            let len = self.statement.pieces().iter().map(|piece| piece.len()).sum();
            let repeats = timers.timing.slot_us / 2 / timers.timing.config.airtime_us(len);
            self.pushes = self.pushes.max(repeats.min(REPEATS.into()) as u8);
        }
        self.timer.prompt(now, |rounds| {
            patience
                * if self.aired_at.is_some() {
                    timers.reply_backoff_us(now, rounds)
                } else {
                    timers.answer_backoff_us(rounds)
                }
        });
    }

    /// Roots in order, then releases from the newest urgent version down, and then the heartbeat.
    fn precedence(&self) -> impl Ord + use<> {
        let head = self.statement.head();
        (
            head.kind,
            (head.kind == Kind::Root).then_some(head.version),
            Reverse((lead_of(&head).map(|it| it.1), head.version)),
        )
    }

    /// Ends a round, and begins the next if it is to be sent unasked again.
    fn go_on(&mut self, now: Uptime, timers: &mut Timers) {
        (self.pushes, self.is_asked, self.is_pinned) = (self.pushes.saturating_sub(1), false, false);
        if self.pushes > 0 {
            self.asked_at = now;
            self.timer.prompt(now, |rounds| timers.answer_backoff_us(rounds));
        }
    }
}

impl Statements {
    /// When a pressing statement, or one of the others, is next due.
    pub fn due_at(&self, pressing: bool) -> Option<Uptime> {
        if self.is_sending(pressing) { Some(Uptime(0)) } else { self.due_at[usize::from(!pressing)] }
    }

    /// Whether some pieces of a statement have gone, and the rest have not.
    pub fn is_sending(&self, pressing: bool) -> bool {
        self.sending[usize::from(!pressing)].is_some()
    }

    /// A neighbour lacked the statement at `as_of`. Whatever was sent after that may yet reach it.
    pub fn owe(
        &mut self,
        now: Uptime,
        as_of: Uptime,
        statement: &Statement,
        timers: &mut Timers,
        counters: &mut Counters,
    ) {
        self.entry(now, statement, timers, counters).ask(now, as_of, timers);
        self.refresh();
    }

    /// [`Self::owe`] for all that an advert on a shared link lacks. A release is pressing only for one who lacks its
    /// urgent version.
    pub fn owe_all(
        &mut self,
        now: Uptime,
        as_of: Uptime,
        (advert, lacked): (&Advert, &[&Statement]),
        timers: &mut Timers,
        counters: &mut Counters,
    ) {
        for statement in lacked {
            let owed = self.entry(now, statement, timers, counters);
            if owed.timer.due_at().is_none() {
                (owed.is_pressing, owed.asked_among) = (false, usize::MAX);
            }
            owed.is_pressing |= is_pressing_for(advert, &statement.head());
            owed.asked_among = owed.asked_among.min(lacked.len());
            owed.ask(now, as_of, timers);
        }
        if !lacked.is_empty() {
            self.refresh();
        }
    }

    /// Sends the statement unasked, `times` times.
    pub fn push(
        &mut self,
        now: Uptime,
        statement: &Statement,
        times: u8,
        timers: &mut Timers,
        counters: &mut Counters,
    ) {
        let owed = self.entry(now, statement, timers, counters);
        owed.pushes = times;
        owed.timer.prompt(now, |rounds| timers.answer_backoff_us(rounds));
        self.refresh();
    }

    /// Keeps a pushed statement until it has been sent. A report cannot show that the peer has an objection.
    pub fn pin(&mut self, statement: &Statement) {
        self.owed.iter_mut().filter(|owed| owed.statement == *statement).for_each(|owed| owed.is_pinned = true);
    }

    /// Forgets the earlier releases of `news`'s class. Whoever still needs one of those asks again.
    pub fn supersede(&mut self, news: &Statement) {
        let Some((class, _)) = lead_of(&news.head()) else { return };
        self.owed.retain(|owed| {
            let head = owed.statement.head();
            owed.is_pinned || head.version >= news.head().version || lead_of(&head).is_none_or(|lead| lead.0 != class)
        });
        self.refresh();
    }

    /// Only what is still on its way need be remembered once the neighbours have left.
    pub fn forget_all_but_those_sent_since(&mut self, since: Uptime) {
        self.take_report(since, |_| false);
    }

    /// A peer has reported what it had at `as_of`. Keeps what is on its way, and what it `may_lack` of the unsent.
    pub fn take_report(&mut self, as_of: Uptime, may_lack: impl Fn(&Statement) -> bool) {
        self.owed
            .retain(|owed| owed.is_pinned || owed.aired_at.map_or_else(|| may_lack(&owed.statement), |at| at > as_of));
        self.refresh();
    }

    /// Sends what has been asked for only once for each time that it is.
    pub fn forgo_repeats(&mut self) {
        self.owed.iter_mut().filter(|owed| owed.is_asked).for_each(|owed| owed.pushes = 0);
    }

    /// Sends what has just been sent again only if it is asked for.
    pub fn cancel_repeats(&mut self, now: Uptime) {
        for owed in self.owed.iter_mut().filter(|owed| owed.aired_at == Some(now)) {
            owed.pushes = 0;
            owed.timer.reset(now);
        }
        self.refresh();
    }

    /// Ends every pause, since the link is faster than they were made for.
    pub fn hurry(&mut self, now: Uptime) {
        self.owed.iter_mut().for_each(|owed| owed.timer.hurry(now, 0));
        self.refresh();
    }

    fn entry(&mut self, now: Uptime, statement: &Statement, timers: &mut Timers, counters: &mut Counters) -> &mut Owed {
        let lull_us = 2 * timers.limits(false).max_us;
        self.owed.retain(|owed| owed.timer.due_at().is_some() || now.since(owed.asked_at) < lull_us);
        let place = self.owed.iter().position(|owed| owed.statement == *statement).unwrap_or_else(|| {
            // What is waiting stays, or a neighbour that asks for more could keep it from ever being sent.
            let is_spare = |owed: &Owed| owed.timer.due_at().is_none() || now.since(owed.asked_at) > ABANDONED_US;
            if self.owed.len() >= MAX_STATEMENTS
                && let Some(place) = self.owed.iter().position(is_spare)
            {
                counters.refused.answer_evicted += u64::from(self.owed.remove(place).timer.due_at().is_some());
            }
            self.owed.push(Owed {
                statement: statement.clone(),
                is_pressing: is_pressing(&statement.head()),
                timer: Trickle::new(now, &mut timers.rng),
                pushes: 0,
                is_pinned: false,
                is_asked: false,
                aired_at: None,
                asked_at: now,
                waits_from: now,
                asked_among: 1,
                overheard: 0,
            });
            self.owed.len() - 1
        });
        let owed = &mut self.owed[place];
        // The deadline counts only while somebody keeps asking.
        if owed.timer.due_at().is_none()
            && now.since(owed.asked_at) > LULL_PAUSES * timers.limits(owed.is_pressing).max_us
        {
            owed.timer.reset(now);
        }
        if owed.timer.due_at().is_none() {
            owed.waits_from = now;
        }
        owed.asked_at = now;
        owed
    }

    /// A neighbour has sent a piece. Only all of a statement, each piece as its own kind of part, stands for an answer.
    pub fn overhear(&mut self, now: Uptime, is_head: bool, piece: &[u8], timers: &mut Timers) {
        let is_next = |owed: &&mut Owed| {
            let place = if is_head { 0 } else { owed.overheard.max(1) };
            (is_head || owed.overheard > 0) && owed.statement.pieces().get(place).is_some_and(|own| own == piece)
        };
        // Where the link is quiet, an urgent answer is given anyway, since the asker may be out of the neighbour's reach.
        let is_suppressible = |owed: &&mut Owed| !(owed.is_pressing && timers.is_quiet);
        let Some(owed) = self.owed.iter_mut().find(is_next).filter(is_suppressible) else { return };
        owed.overheard = if is_head { 1 } else { owed.overheard + 1 };
        let left = owed.statement.pieces().len() - owed.overheard;
        // The rest is probably on its way.
        if left > 0 && now < owed.timer.deadline(owed.limits(timers)) {
            owed.timer.defer(now + 2 * timers.timing.slot_us);
            self.refresh();
        } else if left == 0 {
            owed.overheard = 0;
            timers.equals.hear_answer();
            let (limits, was_due) = (owed.limits(timers), owed.timer.due_at().is_some());
            if owed.is_asked {
                owed.timer.suppress(now, limits);
            } else {
                owed.timer.skip(now, limits);
            }
            if was_due && owed.timer.due_at().is_none() {
                owed.go_on(now, timers);
                self.refresh();
            }
        }
    }

    /// The place of the statement to send next. Each gains by waiting, so none starves. Every other turn favours the
    /// newest revocation, and the rest favour an asker that lacks little over one that seems to lack everything.
    fn next(&self, now: Uptime, pressing: bool, timing: &Timing) -> Option<usize> {
        let is_due = |(_, owed): &(_, &Owed)| owed.is_pressing == pressing && owed.timer.is_due(now);
        let mut due = Vec::from_iter(self.owed.iter().enumerate().filter(is_due));
        due.sort_by_cached_key(|(_, owed)| owed.precedence());
        let claim = |(rank, (_, owed)): &(usize, (_, &Owed))| {
            let waited_us = now.since(owed.waits_from) + if owed.aired_at.is_none() { timing.patience_us() } else { 0 };
            waited_us / if self.is_askers_turn { owed.asked_among } else { (rank + 1).pow(2) } as u64
        };
        due.into_iter().enumerate().min_by_key(|it| Reverse(claim(it))).map(|(_, (place, _))| place)
    }

    /// Fills the frame with statements that are due.
    pub fn write(
        &mut self,
        now: Uptime,
        pressing: bool,
        timers: &mut Timers,
        counters: &mut Counters,
        out: &mut Vec<u8>,
    ) {
        let lane = usize::from(!pressing);
        loop {
            let before = out.len();
            if self.sending[lane].is_none() {
                let Some(place) = self.next(now, pressing, &timers.timing) else { break };
                let owed = &mut self.owed[place];
                // One that is left for the next frame stays owed, so that a pressing one can pass it.
                wire::write_piece(out, true, &owed.statement.pieces()[0]);
                let must_wait = before > 0 && !wire::fits(out, timers.timing.config.mtu);
                out.truncate(before);
                if must_wait {
                    break;
                }
                owed.timer.fire(now, owed.limits(timers));
                if owed.is_asked && owed.aired_at.is_some() {
                    timers.backoff.repeated(now, Talk::Answer, &timers.timing);
                }
                (owed.aired_at, owed.waits_from) = (Some(now), now);
                owed.go_on(now, timers);
                self.sending[lane] = Some((owed.statement.clone(), 0));
                self.is_askers_turn ^= true;
            }
            let sending = &mut self.sending[lane];
            let Some((statement, next)) = sending else { break };
            wire::write_piece(out, *next == 0, &statement.pieces()[*next]);
            if !wire::fits(out, timers.timing.config.mtu) {
                out.truncate(before);
                if before > 0 {
                    break;
                }
                counters.refused.too_large_for_link += 1;
                *next = usize::MAX - 1;
            }
            counters.sent_statement_bytes += (out.len() - before) as u64;
            *next += 1;
            sending.take_if(|(statement, next)| *next >= statement.pieces().len());
        }
        self.refresh();
    }

    fn refresh(&mut self) {
        let earliest = |pressing| {
            self.owed.iter().filter(|owed| owed.is_pressing == pressing).filter_map(|owed| owed.timer.due_at()).min()
        };
        self.due_at = [true, false].map(earliest);
    }
}
