//! The issuer's side of the harness: the operator who publishes and rotates on schedule, and the feed to the issuer's node.

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;

use anyhow::Result;
use driftcast_core::node::Node;
use driftcast_core::parcel::Parcel;
use driftcast_core::statement::Trust;
use driftcast_core::{Now, Timestamp, sha256};
use driftcast_issuer::{Content, Decision, Feed, Heard, Issuer, IssuerError};
use driftcast_store::Disk;

use super::clocks::Clocks;
use super::rotation::{renewals, rotate, steal};
use super::{Drive, NEVER, TaskKind};
use crate::record::{Digest, EventKind};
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
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Deed {
    Publish { bundle: usize },
    Rotate { after_theft: bool },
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
}

pub(super) struct Outcome {
    /// What was signed, and when that was asked for.
    pub events: (u64, Vec<EventKind>),
    /// What the issuer has signed again by itself.
    pub renewals: Vec<EventKind>,
    is_order_done: bool,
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
    pub fn new(scenario: &Scenario) -> Self {
        let lives = scenario.lives(DeviceId::ISSUER);
        let bundles =
            scenario.bundles.iter().enumerate().map(|(bundle, listed)| (listed.at_us, Deed::Publish { bundle }));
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
        Self { orders: orders.into(), feed: None, has_news: false, busy: false, retry_at_us: 0 }
    }

    /// Takes over from an earlier process. Bundles that fell due in between are asked for now. Rotations are not:
    /// they may have been made.
    pub fn rejoin(&mut self, now_us: u64, published: &BTreeSet<usize>) {
        self.orders.retain(|order| match order.deed {
            Deed::Publish { bundle } => !published.contains(&bundle),
            Deed::Rotate { .. } | Deed::Steal => order.asked_us >= now_us,
        });
        self.orders.iter_mut().for_each(|order| order.asked_us = order.asked_us.max(now_us));
        date(&mut self.orders);
    }

    pub fn start(&mut self, issuer: Issuer) {
        (self.feed, self.has_news, self.busy) = (Some(Arc::new(Feed::new(issuer))), true, false);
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
        order_us.min(feed_us).max(self.retry_at_us)
    }

    pub fn errand(&mut self, clocks: &Clocks, now_us: u64, node: &Node, drive: &dyn Drive) -> Option<Errand> {
        let feed = self.feed.clone().filter(|_| self.due_us(clocks) <= now_us)?;
        self.busy = true;
        // A release is dated from when it was asked for, however long it then waits for its turn.
        let dated = |order: &Order| (*order, Timestamp::from_unix_ms(clocks.now(order.dated_us).wall_ms));
        let order = self.orders.front().filter(|order| order.asked_us <= now_us).map(dated);
        let kind = match (order, std::mem::take(&mut self.has_news)) {
            (Some(_), _) => TaskKind::Publish,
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
        })
    }

    pub fn finish(&mut self, now_us: u64, outcome: &Outcome) {
        self.busy = false;
        if outcome.is_order_done {
            self.orders.pop_front();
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
        let Some((Order { deed: Deed::Publish { bundle }, .. }, _)) = self.order else { return 0 };
        scenario.check_bundle(bundle).unwrap_or(0)
    }

    pub fn run(self, scenario: &Scenario) -> Outcome {
        let (mut events, mut is_order_done) = (Vec::new(), false);
        let mut attempt = || {
            self.feed.hear(&self.heard)?;
            if let Some((order, now)) = self.order {
                let loot = self.carry_out(scenario, order.deed, now, &mut events)?;
                is_order_done = true;
                if loot.is_some() {
                    return Ok(loot);
                }
            }
            Ok(if self.kind() == TaskKind::Heartbeat { self.feed.poll(self.now)? } else { self.feed.news()? })
        };
        let parcel = attempt();
        let renewals = parcel.iter().flatten().flat_map(|it| renewals(self.trust.clone(), it)).collect();
        Outcome { events: (self.order.map_or(0, |(order, _)| order.asked_us), events), renewals, is_order_done, parcel }
    }

    /// Returns a thief's parcel, which the issuer's node is the first to hear.
    fn carry_out(
        &self,
        scenario: &Scenario,
        deed: Deed,
        now: Timestamp,
        events: &mut Vec<EventKind>,
    ) -> Result<Option<Parcel>> {
        let issuer = self.feed.issuer();
        match deed {
            Deed::Publish { bundle } => match publish(scenario, issuer, bundle, now) {
                // The directory was restored from before a rotation, so the operator makes new keys.
                Err(error) if matches!(error.downcast_ref(), Some(IssuerError::NoKey { .. })) => {
                    events.extend(rotate(scenario, issuer, false, now)?);
                    events.push(publish(scenario, issuer, bundle, now)?);
                }
                published => events.push(published?),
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

/// Publishes one of the scenario's bundles, and returns its event.
pub(super) fn publish(scenario: &Scenario, issuer: &Issuer, bundle: usize, issued: Timestamp) -> Result<EventKind> {
    let (bytes, about) = (scenario.read_bundle(bundle)?, &scenario.bundles[bundle]);
    let sha256 = Digest(sha256(&bytes));
    let start = issuer.begin(&about.class.parse()?)?;
    // The operator passes `--unheard`, and does not wait for an issuer that has lost its state to hear the fleet.
    let decision = Decision { content: Content::Bundle(bytes), urgent: about.urgent || start.is_blind(), now: issued };
    let made = match issuer.decide(start, &decision, &|_| ()) {
        // The operator looks at the conflict, and does as the refusal says.
        Err(IssuerError::Unreviewed { class, .. }) => {
            issuer.decide(issuer.begin(&class)?, &Decision { urgent: true, ..decision }, &|_| ())
        }
        made => made,
    };
    let version = made?.release.version.0;
    Ok(EventKind::Published { bundle, class: about.class.clone(), version, sha256 })
}
