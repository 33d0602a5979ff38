//! The issuer's side of the harness: the operator who publishes and rotates on schedule, and the feed to the issuer's node.

use std::collections::{BTreeSet, VecDeque};
use std::sync::{Arc, Mutex};

use anyhow::Result;
use driftcast_core::node::Node;
use driftcast_core::parcel::Parcel;
use driftcast_core::statement::Trust;
use driftcast_core::{Now, Timestamp};
use driftcast_issuer::{Feed, Heard, Issuer, IssuerError};
use driftcast_store::Disk;

use super::clerk::{Clerk, Next};
use super::clocks::Clocks;
use super::decisions::Operator;
use super::rotation::{renewals, rotate, steal};
use super::{Drive, NEVER, Setup, TaskKind};
use crate::locked;
use crate::record::EventKind;
use crate::scenario::{DeviceId, SECOND_US, Scenario, micros};

const RETRY_US: u64 = SECOND_US;

pub(super) struct Publisher {
    /// What is still to be done, in order.
    orders: VecDeque<Order>,
    /// `None` while the issuer is stopped.
    feed: Option<Arc<Feed>>,
    /// Whether the node and the issuer may have something to tell each other.
    has_news: bool,
    /// Whether an errand is out.
    busy: bool,
    retry_at_us: u64,
    has_dates: bool,
    /// When the issuer next looks for scheduled releases that are due, by its own clock.
    next_date: Option<Timestamp>,
    clerk: Arc<Mutex<Clerk>>,
    /// `None` if the scenario has no list.
    clerks_next: Option<Next>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Deed {
    /// Promotions count from 1.
    Publish {
        bundle: usize,
        promotion: usize,
    },
    Rotate {
        after_theft: bool,
    },
    Steal,
}

#[derive(Clone, Copy)]
struct Order {
    deed: Deed,
    /// Its time in the scenario, or the issuer's return if it was down then.
    asked_us: u64,
    /// The moment at which it reads the issuer's clock.
    dated_us: u64,
}

/// One piece of the issuer's work.
pub(super) struct Errand {
    feed: Arc<Feed>,
    disk: Arc<dyn Disk>,
    now: Now,
    heard: Heard,
    trust: Trust,
    kind: TaskKind,
    order: Option<(Order, Timestamp)>,
    origin_unix_ms: i64,
    began_us: u64,
    next_date: Option<Timestamp>,
    /// Set if it has work.
    clerk: Option<Arc<Mutex<Clerk>>>,
}

pub(super) struct Outcome {
    /// What was signed, and when that was asked for.
    pub events: (u64, Vec<EventKind>),
    /// What the issuer has signed again by itself.
    pub renewals: Vec<EventKind>,
    is_order_done: bool,
    next_date: Option<Timestamp>,
    clerks_next: Option<Next>,
    /// For the issuer's node.
    pub parcel: Result<Option<Parcel>>,
}

/// No two real publications on either side of a wipe can read the same centisecond, so neither do these.
fn date<'a>(orders: impl IntoIterator<Item = &'a mut Order>) {
    let mut earliest_us = 0;
    for order in orders {
        order.dated_us = order.asked_us.max(earliest_us);
        earliest_us = order.dated_us + 10_000;
    }
}

impl Publisher {
    pub fn new(Setup { scenario, list_states, .. }: &Setup) -> Self {
        let lives = scenario.lives(DeviceId::ISSUER);
        let bundles = scenario.bundles.iter().enumerate().flat_map(|(bundle, listed)| {
            let times = [listed.at_us].into_iter().chain(listed.stages().iter().skip(1).map(|stage| Some(stage.at_us)));
            times.zip((0..).map(move |promotion| Deed::Publish { bundle, promotion }))
        });
        let rotations = scenario.spec.rotations.iter().flat_map(|spec| {
            [(spec.stolen_s, Deed::Steal), (Some(spec.at_s), Deed::Rotate { after_theft: spec.stolen_s.is_some() })]
        });
        let rotations = rotations.map(|(at_s, deed)| (at_s.and_then(|at_s| micros(at_s).ok()), deed));
        let order = |(at_us, deed): (Option<u64>, Deed)| {
            let at_us = at_us?;
            Some(Order { deed, asked_us: lives.iter().find(|life| life.end > at_us)?.start.max(at_us), dated_us: 0 })
        };
        let mut deeds: Vec<_> = bundles.chain(rotations).collect();
        deeds.sort_by_key(|(at_us, _)| *at_us);
        let mut orders: Vec<_> = deeds.into_iter().filter_map(order).collect();
        date(&mut orders);
        let has_dates = scenario.bundles.iter().any(|bundle| bundle.not_before_us().is_some());
        Self {
            orders: orders.into(),
            feed: None,
            has_news: false,
            busy: false,
            retry_at_us: 0,
            has_dates,
            next_date: None,
            clerk: Arc::new(Clerk::new(list_states.clone()).into()),
            clerks_next: (!scenario.lists.is_empty()).then(Next::default),
        }
    }

    /// Takes over from an earlier process. Bundles that fell due in between are asked for now. Rotations are not:
    /// they may have been made.
    pub fn rejoin(&mut self, now_us: u64, published: &BTreeSet<(usize, usize)>) {
        self.orders.retain(|order| match order.deed {
            Deed::Publish { bundle, promotion } => !published.contains(&(bundle, promotion)),
            Deed::Rotate { .. } | Deed::Steal => order.asked_us >= now_us,
        });
        self.orders.iter_mut().for_each(|order| order.asked_us = order.asked_us.max(now_us));
        date(&mut self.orders);
    }

    pub fn start(&mut self, issuer: Issuer) {
        (self.feed, self.has_news, self.busy) = (Some(Arc::new(Feed::new(issuer))), true, false);
        locked(&self.clerk).forget();
        self.clerks_next = self.clerks_next.map(|_| Next::default());
        self.review_dates();
    }

    fn review_dates(&mut self) {
        self.next_date = self.has_dates.then_some(Timestamp(0));
    }

    pub fn stop(&mut self) {
        self.feed = None;
    }

    pub fn note_news(&mut self) {
        self.has_news = true;
    }

    /// When [`Self::errand`] next has something.
    pub fn due_us(&self, clocks: &Clocks) -> u64 {
        let Some(feed) = self.feed.as_ref().filter(|_| !self.busy) else { return NEVER };
        let order_us = self.orders.front().map_or(NEVER, |order| order.asked_us);
        let feed_us = if self.has_news { 0 } else { clocks.scenario_us(feed.due_at()) };
        let date_us = self.next_date.map_or(NEVER, |date| clocks.reads_us(date));
        let clerk_us = self.clerks_next.map_or(NEVER, |next| next.at_us);
        order_us.min(feed_us).min(date_us).min(clerk_us).max(self.retry_at_us)
    }

    pub fn errand(&mut self, clocks: &Clocks, now_us: u64, node: &Node, drive: &dyn Drive) -> Option<Errand> {
        let feed = self.feed.clone().filter(|_| self.due_us(clocks) <= now_us)?;
        self.busy = true;
        // A release is dated from when it was asked for, however long it then waits for its turn.
        let dated = |order: &Order| (*order, Timestamp::from_unix_ms(clocks.now(order.dated_us).wall_ms));
        let order = self.orders.front().filter(|order| order.asked_us <= now_us).map(dated);
        let has_date = self.next_date.is_some_and(|date| clocks.reads_us(date) <= now_us);
        let clerks = self.clerks_next.filter(|next| next.at_us <= now_us && order.is_none());
        let kind = match (order, std::mem::take(&mut self.has_news) || has_date || clerks.is_some()) {
            (Some(_), _) => TaskKind::Publish,
            _ if clerks.is_some_and(|next| next.signs) => TaskKind::Publish,
            (None, true) => TaskKind::Confer,
            (None, false) => TaskKind::Heartbeat,
        };
        Some(Errand {
            feed,
            disk: drive.disk(),
            now: clocks.now(now_us),
            heard: Heard::of(node),
            trust: node.trust().clone(),
            kind,
            order,
            origin_unix_ms: clocks.origin_unix_ms,
            began_us: now_us,
            next_date: self.next_date,
            clerk: clerks.map(|_| self.clerk.clone()),
        })
    }

    pub fn finish(&mut self, now_us: u64, outcome: &Outcome) {
        self.busy = false;
        self.next_date = outcome.next_date;
        self.clerks_next = outcome.clerks_next.or(self.clerks_next);
        if outcome.is_order_done {
            self.orders.pop_front();
            self.review_dates();
        }
        if outcome.parcel.is_err() {
            self.retry_at_us = now_us + RETRY_US;
            self.has_news = true;
        }
    }
}

impl Errand {
    pub fn kind(&self) -> TaskKind {
        self.kind
    }

    pub fn bytes(&self, scenario: &Scenario) -> u64 {
        let Some((Order { deed: Deed::Publish { bundle, .. }, .. }, _)) = self.order else { return 0 };
        scenario.check_bundle(bundle).unwrap_or(0)
    }

    pub fn run(self, scenario: &Scenario) -> Outcome {
        let (mut events, mut is_order_done, mut next_date) = (Vec::new(), false, self.next_date);
        let now = self.order.map_or(Timestamp::from_unix_ms(self.now.wall_ms), |(_, dated)| dated);
        let operator = Operator { scenario, issuer: self.feed.issuer(), origin_unix_ms: self.origin_unix_ms, now };
        let mut clerks_next = None;
        let mut attempt = || {
            self.feed.hear(&self.heard)?;
            if let Some(clerk) = &self.clerk {
                let time = (self.began_us, self.now);
                clerks_next = Some(locked(clerk).work(scenario, self.feed.issuer(), time, &mut events)?);
            }
            if next_date.is_some_and(|date| date <= now) {
                next_date = operator.sign_due(&mut events)?;
            }
            if let Some((order, _)) = self.order {
                let loot = self.carry_out(&operator, order.deed, &mut events)?;
                is_order_done = true;
                if loot.is_some() {
                    return Ok(loot);
                }
            }
            Ok(if self.kind() == TaskKind::Heartbeat { self.feed.poll(self.now)? } else { self.feed.news()? })
        };
        let parcel = attempt();
        let renewals = parcel.iter().flatten().flat_map(|it| renewals(self.trust.clone(), it)).collect();
        let asked_us = self.order.map_or(self.began_us, |(order, _)| order.asked_us);
        Outcome { events: (asked_us, events), renewals, is_order_done, next_date, clerks_next, parcel }
    }

    /// Returns a thief's parcel, which the issuer's node is the first to hear.
    fn carry_out(&self, operator: &Operator, deed: Deed, events: &mut Vec<EventKind>) -> Result<Option<Parcel>> {
        let Operator { scenario, issuer, now, .. } = *operator;
        match deed {
            Deed::Publish { bundle, promotion } => match operator.publish(bundle, promotion) {
                // The directory was restored from before a rotation, so the operator makes new keys.
                Err(error) if matches!(error.downcast_ref(), Some(IssuerError::NoKey { .. })) => {
                    events.extend(rotate(scenario, issuer, false, now)?);
                    events.extend(operator.publish(bundle, promotion)?);
                }
                published => events.extend(published?),
            },
            Deed::Rotate { after_theft } => events.extend(rotate(scenario, issuer, after_theft, now)?),
            Deed::Steal => match steal(&*self.disk, issuer, now) {
                // From a directory without usable keys, a thief gets nothing.
                Err(error) if matches!(error.downcast_ref(), Some(IssuerError::NoKey { .. })) => {}
                stolen => {
                    let (signed, parcel) = stolen?;
                    events.extend(signed);
                    return Ok(Some(parcel));
                }
            },
        }
        Ok(None)
    }
}
