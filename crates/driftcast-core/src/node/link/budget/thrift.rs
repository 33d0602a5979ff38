//! When a wire reports while a budget at either end holds ordinary data back.
//!
//! Both ends pay for each frame, so the wire then carries only what leads to an urgent version that one of them lacks,
//! and rare short *notices* that say why it is quiet. The reserve pays for the first, and upkeep for the second.

use super::ration::{Ration, pause_us};
use crate::Uptime;
use crate::node::link::tuning::{HELD_REPORT_US, LONGEST_NOTICE_US, LONGEST_SILENCE_US, QUICK_ANSWERS, Timing};
use crate::wire::Standing;

/// A peer with a later urgent version sends it without seeing the inventory, which only later questions include.
const SHORT_QUESTIONS: u8 = 2;
/// After so many questions, what the peer has yet to send is no longer waited for.
const HOPEFUL_QUESTIONS: u8 = 4;

pub struct Thrift {
    pub own: Standing,
    /// `None` until the peer has reported, and for an earlier release.
    pub theirs: Option<Standing>,
    /// Whether the last report said that this end holds back.
    has_said_so: bool,
    /// When a notice was called for.
    notice_at: Option<Uptime>,
    /// Whether the peer will go on sending something urgent in vain until the next report.
    owes_receipt: bool,
    /// Reports that asked for the urgent releases that this end may lack, since either end learned of one.
    questions: u8,
    /// Whether this end has learned of one during this contact.
    has_learned: bool,
    asked_at: Uptime,
    is_answered: bool,
    notices: Ration,
    urgent_reports: Ration,
    answers: Ration,
}

impl Thrift {
    pub fn new() -> Self {
        Self {
            own: Standing::default(),
            theirs: None,
            has_said_so: false,
            notice_at: None,
            owes_receipt: false,
            questions: 0,
            has_learned: false,
            asked_at: Uptime(0),
            is_answered: false,
            notices: Ration::new(0, LONGEST_NOTICE_US),
            urgent_reports: Ration::new(1, LONGEST_SILENCE_US),
            answers: Ration::new(QUICK_ANSWERS, LONGEST_SILENCE_US),
        }
    }

    pub fn is_on(&self) -> bool {
        self.own.holds_back || self.is_peer_holding_back()
    }

    pub fn is_peer_holding_back(&self) -> bool {
        self.theirs.is_some_and(|theirs| theirs.holds_back)
    }

    /// Whether this end's budget has refilled, and the peer has yet to be told.
    pub fn has_resumed(&self) -> bool {
        self.has_said_so && !self.own.holds_back
    }

    /// Whether both ends know the same root and urgent versions.
    pub fn agrees(&self) -> bool {
        self.theirs.is_some_and(|theirs| theirs.urgent_digest == self.own.urgent_digest)
    }

    /// An end that is ahead first brings the other level.
    pub fn may_lack(&self) -> bool {
        !self.agrees() && self.theirs.is_some_and(|theirs| theirs.newest_urgent >= self.own.newest_urgent)
    }

    /// Whether urgent releases have begun to come, and more should follow.
    pub fn awaits_news(&self) -> bool {
        self.is_on() && self.has_learned && self.may_lack() && self.questions <= HOPEFUL_QUESTIONS
    }

    /// Whether the peer needs this end's inventory to tell what it lacks.
    pub fn needs_inventory(&self) -> bool {
        let is_level = self.theirs.is_some_and(|theirs| theirs.newest_urgent == self.own.newest_urgent);
        self.may_lack() && (is_level || self.questions >= SHORT_QUESTIONS)
    }

    /// Takes what this end now knows. Returns whether that is of another root or urgent version.
    pub fn know(&mut self, own: Standing) -> bool {
        let is_news = own.urgent_digest != self.own.urgent_digest;
        self.own = Standing { holds_back: self.own.holds_back, ..own };
        if is_news {
            (self.questions, self.has_learned) = (0, self.theirs.is_some());
            self.note_progress();
            // Only notices ask an earlier release for more.
            if self.theirs.is_none() && self.own.holds_back {
                self.notices.reset();
            }
        }
        is_news
    }

    /// Something has come that was verified, new and urgent.
    pub fn note_progress(&mut self) {
        self.urgent_reports.reset();
        self.answers.reset();
    }

    pub fn hear(&mut self, now: Uptime, theirs: Option<Standing>, wants_reply: bool) {
        if theirs.map(|theirs| theirs.urgent_digest) != self.theirs.map(|theirs| theirs.urgent_digest) {
            self.questions = 0;
        }
        (self.theirs, self.is_answered) = (theirs, true);
        if wants_reply || (self.own.holds_back && !self.has_said_so) {
            self.call_for_notice(now);
        }
    }

    /// The peer has sent something that it might not have, had it heard this end.
    pub fn call_for_notice(&mut self, at: Uptime) {
        self.is_answered = true;
        if self.is_on() {
            self.notice_at.get_or_insert(at);
        }
    }

    pub fn owe_receipt(&mut self) {
        self.owes_receipt = true;
    }

    /// Whether a report may draw statements now. An honest peer that is refused is sent them later.
    pub fn grants_answer(&mut self, now: Uptime, timing: &Timing) -> bool {
        self.would_answer(now).then(|| self.answers.spend(now, timing)).is_some()
    }

    pub fn would_answer(&self, now: Uptime) -> bool {
        self.answers.free_at() <= now
    }

    /// When the reserve should next pay for a report. `request_at` is when urgent symbols would be asked for.
    pub fn urgent_at(&self, timing: &Timing, request_at: Option<Uptime>) -> Option<Uptime> {
        let receipt_at = self.owes_receipt.then_some(Uptime(0));
        let due_at = [request_at, receipt_at, self.question_at(timing)].into_iter().flatten().min()?;
        Some(due_at.max(self.urgent_reports.free_at()))
    }

    /// Two ends that answer each other and still disagree never will agree. A silent peer may be back at any moment.
    pub fn question_at(&self, timing: &Timing) -> Option<Uptime> {
        let longest_us = if self.is_answered { LONGEST_NOTICE_US } else { LONGEST_SILENCE_US };
        let after = |times| self.asked_at + pause_us(timing, times, longest_us);
        self.may_lack().then(|| self.questions.checked_sub(1).map_or(Uptime(0), after))
    }

    /// When the next notice is due. One that is only kept quiet by its peer's word still speaks now and then.
    pub fn notice_at(&self, has_heard: bool, reported_at: Uptime) -> Option<Uptime> {
        let called_at = if has_heard { self.notice_at } else { Some(Uptime(0)) };
        let unasked_at = (!self.own.holds_back).then_some(reported_at + HELD_REPORT_US);
        called_at.map(|at| at.max(self.notices.free_at())).into_iter().chain(unasked_at).min()
    }

    pub fn count_question(&mut self, now: Uptime) {
        (self.questions, self.asked_at, self.is_answered) = (self.questions.saturating_add(1), now, false);
    }

    pub fn count_urgent_report(&mut self, now: Uptime, timing: &Timing) {
        self.urgent_reports.spend(now, timing);
    }

    pub fn count_notice(&mut self, now: Uptime, timing: &Timing) {
        self.notices.spend(now, timing);
    }

    /// Returns what a report should say.
    pub fn report(&mut self) -> Standing {
        (self.has_said_so, self.notice_at, self.owes_receipt) = (self.own.holds_back, None, false);
        self.own
    }
}
