//! How a desk brings one guest to the gateway's state, with no link and no work on the node's thread.

use std::sync::Arc;

use driftcast_core::Uptime;
use driftcast_core::node::{PeerReport, Reached, Traffic};
use driftcast_core::wire::Inventory;

use super::progress::{self, Debt, Pace};
use super::push::{self, Extent, Form, LARGEST_FRAME_BYTES, Push};
use super::row::Seat;
use super::sweeps::Sweep;
use super::visit::{Guest, Visit};
use crate::link::control::{Control, Digest, Token};

/// A guest gets statements and symbols in place of capsules after so many misses, and a link after so many.
const MISSES: (u8, u8) = (2, 4);
/// A guest whose push waits for its turn is told to be quiet for this long. The push ends that.
const QUEUED_US: u64 = 15_000_000;
/// A guest that has no place in the queue asks again after this long.
const UNQUEUED_US: u64 = 2_000_000;
/// A greeting may follow a keepalive by this much. It has the guest's limits and its inventory.
const GREETING_US: u64 = 50_000;

/// What has come of a guest's word that it is behind.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Outcome {
    /// Its push has gone, or there is none to send.
    Served,
    /// Its push cannot go yet, and it should be quiet for this long.
    Waits(u64),
    NeedsLink,
}

impl Visit<'_> {
    /// Sends the guest its push if that is due in this sweep.
    pub fn sweep(&mut self, sweep: &mut Sweep) {
        let now = self.limits.now;
        let Some(debt) = self.debt().filter(|debt| debt.traffic() == sweep.traffic) else { return };
        if self.due_at(debt).is_some_and(|at| at <= now) {
            let push = self.push_for(debt).filter(|_| self.row.progress.is_full() && !self.row.is_silent());
            self.send(&push.unwrap_or_else(|| Push::call(&self.bulletin.news, debt.traffic()).into()));
        }
        if let Some(at) = self.due_at(debt) {
            sweep.count_tried_row(at, self.reached().all, self.row.progress.is_full() && !self.row.is_silent());
        }
    }

    /// Notes the state that a digest names, and returns whether it names one.
    pub fn place(&mut self, digest: Digest) -> bool {
        self.bulletin.serial_of(digest).inspect(|&serial| self.row.progress.place(serial as u16)).is_some()
    }

    /// Acts on a keepalive's digest. Returns the guest if it needs a link.
    pub fn take_digest(&mut self, digest: Digest) -> Option<Guest> {
        let (is_known, debt) = (self.place(digest), self.debt());
        match debt {
            _ if self.row.habits.holds_back && !self.bulletin.is_current(digest) => return self.ask_for_debt(),
            None if is_known => {
                self.row.progress.misses = 0;
                return None;
            }
            // A newcomer's greeting may yet state smaller limits than its echo has implied.
            Some(debt) if is_known && self.row.progress.pushed_us(self.limits.now).is_none() => {
                self.due = Some((debt.traffic(), self.limits.now + GREETING_US));
                return None;
            }
            _ if is_known || self.form().is_split => {}
            // Pushes go before a call, and a stream of them would keep it back.
            Some(Debt::News(..)) => self.call(),
            _ if self.row.progress.misses < MISSES.1 => {
                self.row.progress.set_doubted(true);
                self.row.progress.note_answered();
                self.due = Some((Traffic::Ordinary, self.limits.now + GREETING_US));
                return None;
            }
            _ => {}
        }
        (self.catch_up(None) == Outcome::NeedsLink).then(|| self.ask_for_debt())?
    }

    /// Returns the guest if it needs a link.
    pub fn take_ack(&mut self, token: &Token, digest: Digest) -> Option<Guest> {
        let (low, extent) = push::read_token(&self.shared.secret, token, self.target.0)?;
        let serial = progress::widened(low, self.bulletin.news.chronicle.serial());
        // An old token says nothing of a later push.
        let (shown, progress) =
            (self.bulletin.serial_of(digest).map(|shown| shown.min(serial)), &mut self.row.progress);
        match (shown, extent) {
            (Some(shown), _) => progress.place(shown as u16),
            // The guest has heard the call, and will report until it is answered.
            (None, Extent::Nothing) => _ = progress.set_doubted(false),
            (None, Extent::Urgent) => progress.place_urgent(low),
            (None, Extent::Part | Extent::All) => {
                progress.place(low);
                progress.set_doubted(true);
            }
        }
        let debt = self.debt();
        let progress = &mut self.row.progress;
        match debt {
            // A later push has followed the one that this answers.
            Some(debt @ Debt::News(_, newest)) if extent != Extent::Nothing && newest > serial => {
                progress.misses = if shown >= Some(serial) { 0 } else { progress.misses };
                if progress.has_tried(debt) {
                    return None;
                }
            }
            Some(Debt::News(traffic, _)) if extent != Extent::Urgent || traffic == Traffic::Urgent => {
                progress.count_miss();
            }
            _ if shown.is_some() => progress.misses = 0,
            _ => {}
        }
        progress.note_answered();
        if extent == Extent::Part {
            progress.hurry();
        }
        let needs_link = match debt {
            None => false,
            Some(_) if self.row.habits.holds_back && self.row.progress.misses > 0 => true,
            Some(Debt::Call) if self.row.habits.holds_back => true,
            Some(_) => self.catch_up(None) == Outcome::NeedsLink,
        };
        (needs_link && self.row.seat != Seat::Linked).then(|| self.ask_for_debt())?
    }

    /// Acts on the report of a guest that knows other statements than the node. Returns whether that needs no link.
    pub fn take_difference(&mut self, report: &PeerReport, digest: Digest) -> bool {
        let outcome = match (self.bulletin.serial_of(digest), &report.inventory) {
            _ if self.row.habits.holds_back => Outcome::NeedsLink,
            // The editor is waiting for the symbols of what it lacks.
            (Some(serial), _) if serial == self.bulletin.news.chronicle.serial() => Outcome::Waits(UNQUEUED_US),
            (Some(_), _) => self.catch_up(None),
            (None, Some(page)) => {
                if self.row.progress.set_doubted(false) {
                    // The last push was only a call.
                    self.row.progress.hurry();
                }
                self.catch_up(Some((report.epoch, page)))
            }
            (None, None) if self.row.progress.misses >= MISSES.1 => Outcome::NeedsLink,
            // The answer shows it that it differs, and its next report has the inventory.
            (None, None) => {
                self.row.progress.count_miss();
                self.answer_report(report);
                Outcome::Served
            }
        };
        if let Outcome::Waits(pause_us) = outcome
            && self.bulletin.is_crowded
        {
            self.send_if_spare(&[self.row.habits.seal.sealed(&Control::Wait { pause_us }.to_frame())]);
        }
        outcome != Outcome::NeedsLink
    }

    /// Sends the push for the guest's state, or for a `page` with its epoch, if that may go now.
    fn catch_up(&mut self, page: Option<(u32, &Inventory)>) -> Outcome {
        let (now, debt) = (self.limits.now, self.debt());
        let (traffic, round_trip_us) = (debt.map_or(Traffic::Ordinary, Debt::traffic), self.pace().round_trip_us);
        let outcome = if self.row.progress.is_in_flight(now, traffic, round_trip_us) {
            Outcome::Served
        } else {
            if self.row.progress.note_answered() && page.is_none() {
                self.row.progress.count_miss();
            }
            self.send_if_due(debt, page)
        };
        self.due = debt.and_then(|debt| Some((debt.traffic(), self.due_at(debt)?)));
        outcome
    }

    fn send_if_due(&mut self, debt: Option<Debt>, page: Option<(u32, &Inventory)>) -> Outcome {
        let queued_debt = debt.filter(|_| page.is_none());
        let waits = Outcome::Waits(if queued_debt.is_some() { QUEUED_US } else { UNQUEUED_US });
        if self.row.progress.misses >= MISSES.1 {
            return Outcome::NeedsLink;
        }
        let (reached, form) = (self.reached(), self.form());
        let push = match (page, debt) {
            (Some((epoch, page)), _) => self.drafts.push_for_page(epoch, page, form),
            (None, Some(Debt::Call)) => Some(Push::call(&self.bulletin.news, Traffic::Ordinary).into()),
            (None, _) => self.drafts.push(reached, form),
        };
        let is_call = queued_debt == Some(Debt::Call);
        let Some(push) = push.filter(|push| is_call || push.suits(self.row.habits.rate_bps())) else {
            return Outcome::NeedsLink;
        };
        if queued_debt.is_some_and(|debt| self.due_at(debt) > Some(self.limits.now)) {
            return waits;
        }
        let traffic = if is_call { Traffic::Urgent } else { push.traffic };
        // The guests that a sweep has yet to reach have waited longer.
        let is_queued = self.backlog.is_urgent && self.bulletin.is_crowded && queued_debt.is_some() && !is_call;
        if is_queued || !self.has_rate_for(push.wire_bytes(), traffic) {
            return waits;
        }
        if page.is_some() {
            self.row.progress.count_miss();
        }
        self.send(&push);
        Outcome::Served
    }

    /// Sends the push's frames, or a call if it has none.
    fn send(&mut self, push: &Push) {
        let (token, count) = (push.token(&self.shared.secret, self.target.0), push.frames.len().max(1));
        let (before_bytes, mtu) = (self.outbox.wire_bytes, self.mtu());
        for index in 0..count {
            self.outbox.write(self.target, |out| {
                let start = out.len();
                Control::Push { token, index: index as u8, count: count as u8 }.write(out);
                match push.frames.get(index) {
                    Some(frame) => out.extend_from_slice(frame),
                    None => self.bulletin.template.write_call(&self.shared.config, out),
                }
                let word = self.row.habits.seal.trailer(&out[start..]);
                if out.len() - start + word.len() <= mtu {
                    out.extend(word);
                }
            });
        }
        self.row.count_unanswered(self.outbox.wire_bytes - before_bytes);
        self.row.progress.note_sent(self.limits.now, push.traffic);
    }

    /// In a crowd the guest is called, and its report draws the link. Links whose guests never report would take the
    /// turns of the others. One that holds back may not be able to pay for a report.
    fn ask_for_debt(&mut self) -> Option<Guest> {
        if self.bulletin.is_crowded && !self.row.habits.holds_back {
            self.call();
            return None;
        }
        let traffic = self.debt().map_or(Traffic::Ordinary, Debt::traffic);
        self.ask_for_link(traffic)
    }

    /// The push that pays a debt, unless the guest can only be called.
    fn push_for(&mut self, debt: Debt) -> Option<Arc<Push>> {
        let (reached, form) = (self.reached(), self.form());
        let push = (debt != Debt::Call).then(|| self.drafts.push(reached, form))?;
        push.filter(|push| push.suits(self.row.habits.rate_bps()))
    }

    /// A link brings all that is routine. It brings a revocation too, but in a crowd that waits for the node's thread,
    /// so only a small gateway spares a metered guest the second copy.
    fn debt(&mut self) -> Option<Debt> {
        let reached = self.reached();
        let is_behind = reached.all < self.bulletin.news.chronicle.serial();
        let news = is_behind.then(|| self.form()).and_then(|form| self.drafts.debt(reached, form));
        let is_left_to_link = |debt: &Debt| {
            debt.traffic() != Traffic::Urgent || (self.row.habits.is_metered && !self.bulletin.is_crowded)
        };
        let debt = news.or(self.row.progress.is_doubted().then_some(Debt::Call));
        debt.filter(|debt| self.row.seat != Seat::Linked || !is_left_to_link(debt))
    }

    fn due_at(&mut self, debt: Debt) -> Option<Uptime> {
        let pace = self.pace();
        self.row.progress.due_at(self.limits.now, debt, pace)
    }

    fn reached(&mut self) -> Reached {
        self.row.progress.reached(self.bulletin.news.chronicle.serial())
    }

    fn pace(&self) -> Pace {
        let round_trip_us = self.row.round_trip_us().unwrap_or(0);
        Pace { is_crowded: self.bulletin.is_crowded, round_trip_us, is_spared: self.row.has_had_prompt_calls() }
    }

    fn form(&mut self) -> Form {
        let (reached, habits) = (self.reached(), self.row.habits);
        Form {
            mtu: self.mtu().min(LARGEST_FRAME_BYTES),
            is_metered: habits.is_metered,
            holds_back: habits.holds_back,
            is_plain: self.row.progress.misses >= MISSES.0 && self.row.seat != Seat::Linked,
            is_split: reached.all < reached.urgent,
            picks: self.picks().clone(),
        }
    }
}
