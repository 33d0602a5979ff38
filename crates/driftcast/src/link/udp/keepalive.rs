//! What keeps an idle wire open: the keepalives that go to a configured peer, and the terms that come with its own.

use driftcast_core::Uptime;
use driftcast_core::node::Quiet;

use super::teller::Teller;
use crate::link::Wiring;
use crate::link::control::{self, Digest, Terms, USUAL_PAUSE_US};

/// A gateway that has lost the issuer says so only in a reply, and it takes three minutes to show and to be left. This
/// keeps all of that within the ten minutes in which a revocation is promised.
const LONGEST_PAUSE_US: u64 = 400_000_000;
/// A NAT gives its full time only to an entry that has lasted a while, which for Linux is 2 s. So a keepalive that may
/// have made a new entry is followed by another this soon.
const SECOND_PAUSE_US: u64 = 4_000_000;
/// Keepalives come up to one part in this many early, so that a fleet that started together drifts apart.
const JITTER_DIVISOR: u64 = 25;
/// Keepalives and their replies are slowed to take no more than one part in this many of a budget.
const BUDGET_DIVISOR: u64 = 6;
/// They are not slowed beyond this, so that two fit in the ten minutes in which a revocation is promised.
const MOST_FRUGAL_PAUSE_US: u64 = 240_000_000;
/// A link that is sent heartbeats unasked asks for one when it has had none for this long, since one must have been lost.
const OVERDUE_US: u64 = 125_000_000;
/// A crowded gateway is given between these times to push news that this node already has, and is then sent a keepalive.
const TELLING_US: (u64, u64) = (5_000_000, 15_000_000);
const DAY_US: u64 = 86_400_000_000;

#[derive(Default)]
pub struct Keepalive {
    /// When the last went, and how much earlier than its pause the next goes.
    sent: Option<(Uptime, f64)>,
    /// Whether the last followed another within the life of one NAT entry.
    is_established: bool,
    /// When to send a *nudge*: a frame that needs no answer, and only makes a NAT's entry last. After a long pause the
    /// entry may be new although the port is the same, and nothing shows that.
    pub nudge_at: Option<Uptime>,
    /// Whether the next is due at once.
    pub is_called_for: bool,
    /// When one last asked for a heartbeat.
    asked_at: Uptime,
    /// When the peer last brought a heartbeat that was new and genuine.
    pub confirmed_at: Option<Uptime>,
    /// What the last reply said. `None` before the first.
    pub heartbeat_age_us: Option<u64>,
    pub is_crowded: bool,
    /// The digest that the peer was last told, and when to tell it the one since.
    stated: (Digest, Option<Uptime>),
    /// The peer's own terms, and whether it then knew what this node knew.
    theirs: Option<(Terms, bool)>,
    pub teller: Teller,
    /// When to tell the peer of gaps that it has not heard.
    tell_at: Option<Uptime>,
}

impl Keepalive {
    /// For a guest that stated these terms while it was a row.
    pub fn of_guest(pause_us: u64, is_quiet: bool, is_metered: bool) -> Self {
        let terms = Terms { pause_us, is_quiet, is_metered, digest: Default::default(), heartbeat_after: None };
        Self { theirs: Some((terms, false)), ..Self::default() }
    }

    pub fn terms(&self) -> Option<Terms> {
        self.theirs.map(|(terms, _)| terms)
    }

    /// Whether the peer has said that it pays by the byte.
    pub fn is_metered(&self) -> bool {
        self.theirs.is_some_and(|(terms, _)| terms.is_metered)
    }

    /// How long a guest may be silent.
    pub fn lease_us(&self) -> u64 {
        control::lease_us(self.theirs.map_or(0, |(terms, _)| terms.pause_us))
    }

    /// When the next is due to a peer that answers. Each frame costs `overhead_bytes` more than its length.
    pub fn due_at(&self, wiring: &Wiring, overhead_bytes: usize) -> Uptime {
        let Some((sent_at, jitter)) = self.sent.filter(|_| !self.is_called_for) else { return Uptime(0) };
        let longest_us = if self.is_established { LONGEST_PAUSE_US } else { SECOND_PAUSE_US };
        let pause_us = pause_us(wiring, overhead_bytes).min(longest_us);
        let kept_at = sent_at + (pause_us - (jitter * (pause_us / JITTER_DIVISOR) as f64) as u64);
        let again_at = self.asked_at + USUAL_PAUSE_US.max(affordable_us(wiring, overhead_bytes));
        let ask_at = wiring.confirm_at(self.confirmed_at).filter(|_| self.heartbeat_age_us.is_some());
        ask_at
            .map(|at| at.max(again_at))
            .into_iter()
            .chain(self.stated.1)
            .chain(self.tell_at)
            .fold(kept_at, Uptime::min)
    }

    /// The node's digest, which the peer is about to be told.
    pub fn state_digest(&mut self, wiring: &Wiring) -> Digest {
        self.stated = (Terms::digest_of(wiring.node().digest()), None);
        self.stated.0
    }

    /// Brings the next keepalive forward, if the node has news that it may have kept from a crowded gateway, or gaps
    /// that a gateway would count. Most gaps close within seconds, and are then never told.
    pub fn notice_news(&mut self, wiring: &Wiring) {
        let news = self.teller.news(|| wiring.node().gaps()).filter(|_| !wiring.is_holding_back());
        let now = wiring.now.uptime;
        self.tell_at = news.map(|is_pressing| match (self.is_crowded, is_pressing) {
            (true, _) => self.tell_at.unwrap_or_else(|| now + fastrand::u64(TELLING_US.0..=TELLING_US.1)),
            (false, true) => now,
            (false, false) => self.tell_at.unwrap_or(now + SECOND_PAUSE_US),
        });
        if self.is_crowded && self.stated.0 != Terms::digest_of(wiring.node().digest()) {
            self.stated.1.get_or_insert_with(|| wiring.now.uptime + fastrand::u64(TELLING_US.0..=TELLING_US.1));
        }
    }

    /// Notes that one is sent, and returns its terms. A probe asks for no heartbeat, so that it is the smallest frame.
    pub fn send(&mut self, wiring: &Wiring, overhead_bytes: usize, is_probe: bool) -> Terms {
        let now = wiring.now.uptime;
        let is_overdue =
            wiring.spec().confirm_us.is_none() && !wiring.is_holding_back() && wiring.heartbeat_age_us() > OVERDUE_US;
        let is_due = is_overdue || wiring.confirm_at(self.confirmed_at).is_some_and(|at| at <= now);
        let asks = !is_probe && self.heartbeat_age_us.is_some() && is_due;
        let pause_us = pause_us(wiring, overhead_bytes);
        let follows = |(at, _)| (SECOND_PAUSE_US * 3 / 4..=pause_us * 6 / 5).contains(&now.since(at));
        let last = self.sent.replace((now, fastrand::f64()));
        self.is_established = last.is_some_and(follows) && !is_probe;
        let long_us = USUAL_PAUSE_US.max(2 * affordable_us(wiring, overhead_bytes));
        let was_long = last.is_some_and(|(at, _)| now.since(at).min(pause_us) > long_us);
        self.nudge_at = (self.is_established && was_long && !wiring.is_holding_back()).then_some(now + SECOND_PAUSE_US);
        self.is_called_for = false;
        self.asked_at = if asks { now } else { self.asked_at };
        Terms {
            pause_us,
            is_quiet: wiring.spec().confirm_us.is_some(),
            is_metered: wiring.spec().confirm_us.or(wiring.spec().budget_bytes_per_day).is_some(),
            digest: self.state_digest(wiring),
            heartbeat_after: asks.then(|| wiring.heartbeat_counter().0),
        }
    }

    /// Starts a keepalive's frame with the node's gaps, if they are owed.
    pub fn tell_gaps(&mut self, wiring: &Wiring, is_probe: bool, out: &mut Vec<u8>) {
        self.tell_at = None;
        if is_probe {
            self.teller.probe(|| wiring.node().gaps()).inspect(|gaps| control::write_gaps(gaps, out));
        } else if let Some(gaps) = self.teller.send(|| wiring.node().gaps()) {
            control::write_gaps(gaps, out);
        }
    }

    pub fn hear(&mut self, wiring: &Wiring, terms: Terms) {
        self.theirs = Some((terms, terms.digest == Terms::digest_of(wiring.node().digest())));
    }

    /// What the node need not send. A peer that sends keepalives says what it wants, and one that only answers them is
    /// given a heartbeat as often as this end would ask for one, since it may have no other source.
    pub fn quiet(&self, wiring: &Wiring) -> Quiet {
        let awaits_offer = wiring.node().awaits_offer();
        match (self.theirs, self.heartbeat_age_us) {
            (Some((terms, is_level)), _) => Quiet {
                heartbeats: terms.is_quiet,
                reports: is_level && (terms.is_quiet || !awaits_offer),
                pushed_news: false,
                repeats: terms.is_metered,
            },
            (None, Some(age_us)) => {
                let is_fresh = |confirm_us: u64| age_us < confirm_us.min(control::OLDEST_HEARTBEAT_US);
                // A crowd would all pass on the same heartbeat, but the issuer is where it comes from.
                let is_one_of_many = self.is_crowded && !wiring.node().is_issuers();
                let confirm_us = wiring.spec().confirm_us.or(is_one_of_many.then_some(OVERDUE_US));
                Quiet {
                    heartbeats: confirm_us.is_some_and(is_fresh),
                    reports: !awaits_offer,
                    pushed_news: self.is_crowded,
                    repeats: false,
                }
            }
            (None, None) => Quiet::default(),
        }
    }
}

/// A sixth of the NAT's time is left for a keepalive that is lost or late.
fn pause_us(wiring: &Wiring, overhead_bytes: usize) -> u64 {
    (wiring.spec().nat_us / 6 * 5).max(affordable_us(wiring, overhead_bytes)).min(LONGEST_PAUSE_US)
}

fn affordable_us(wiring: &Wiring, overhead_bytes: usize) -> u64 {
    let exchange_bytes = (control::FRAME_BYTES + control::REPLY_BYTES + 2 * overhead_bytes) as u64;
    let pause_us = |bytes_per_day| exchange_bytes * BUDGET_DIVISOR * DAY_US / bytes_per_day;
    wiring.spec().budget_bytes_per_day.map_or(0, pause_us).min(MOST_FRUGAL_PAUSE_US)
}
