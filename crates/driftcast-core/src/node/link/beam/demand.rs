//! With no requests to go by, a beam guesses from the catalogue who is waiting for what.

use super::cycle;
use super::shares::{self, Need};
use crate::node::link::budget::shortcuts;
use crate::node::link::tuning::DEAR_US;
use crate::node::link::{LinkConfig, Traffic, View};
use crate::payload::PayloadSpec;
use crate::statement::{Release, Statement};
use crate::{Timestamp, Version};

const HOUR_S: f64 = 3600.0;
/// The weight of those who lack a new urgent version or root, where a new ordinary release has 1. It leaves the others
/// little more than their floors at first. It falls with the fourth power of the age after this time.
const URGENT_WEIGHT: f64 = 4e6;
const URGENT_FADING_S: f64 = 1200.0;
/// An ordinary release's weight halves in this time.
const FADING_S: f64 = 6.0 * HOUR_S;
/// The weight of those who have no version at all. No need weighs less, however old it is.
const LEAST_WEIGHT: f64 = 0.03;
/// For this long an urgent version or a root is urgent traffic, which may spend a budget's reserve.
const URGENT_S: f64 = 6.0 * HOUR_S;
/// A typical listener's wait matters only if it is over this part of the release's age, within these limits.
const WAIT_PER_AGE: f64 = 1.0 / 600.0;
const LEAST_WAIT_S: [f64; 2] = [0.125, 1.0];
/// That also holds for those who lack up to this many times as much. For the rest it is this wait.
const NEAR_LAGS: u64 = 8;
const FAR_WAIT_S: f64 = 10.0;
/// It is this for a shortcut, so that a small one leaves the beam to those who cannot use it.
const SHORTCUT_WAIT_S: f64 = 30.0;
/// They need the release that has passed it, which keeps this part of the urgent weight: enough to go before ordinary
/// releases, and too little to slow the shortcut.
const PASSED_PART: f64 = 1e-3;
/// However little the latest releases changed, some listeners lack earlier steps of this size.
const LEAST_LAG_BYTES: u64 = 400;
/// A *lull* is this long a time without an urgent release. Whoever still lacks a whole bundle after one is a straggler.
const LULL_S: f64 = HOUR_S;
/// On an overloaded beam stragglers give way to an urgent release for this long, while most of a fleet lacks it.
/// They stop when there has been no lull for a long time, so that a steady feed cannot shut them out.
const GIVE_WAY_S: f64 = 0.5 * HOUR_S;
const GIVE_WAY_AFTER_LULL_S: f64 = 2.0 * HOUR_S;
/// A stream that opens with its checkpoint also serves newcomers, so it is cut as if listeners lacked one part in this
/// many, or this many times what is typical if that is less.
const OPENING_PARTS: u64 = 32;
const OPENING_LAGS: u64 = 4;
/// A need whose floor is this much of its item's share has no airtime to spare. The item is then cut for it, up to a size
/// beyond which longer cycles save little.
const TIGHT_FLOORS: std::ops::Range<f64> = 0.6..2.0;
const TIGHT_BYTES: u64 = 1200;

/// Whoever misses one root of a chain waits for the whole chain to come round, so each is sent this many times in a row.
const ROOT_REPEATS: usize = 2;
/// Its listeners need the rest of the promised time for their releases, so a chain's floor is that of this many rounds.
const CHAIN_ROUNDS: f64 = 2.0;

/// Something that the beam repeats.
pub struct Item {
    pub statement: Statement,
    /// The roots that go out before it, in turn, if it is a root.
    pub before: Vec<Statement>,
    pub payload: Option<PayloadSpec>,
    /// The size of the need for which the payload is cut into cycles.
    pub need_bytes: u64,
    /// Whether some listeners need about all of its share to be done within the promised time.
    pub is_tight: bool,
    pub traffic: Traffic,
    pub share: f64,
}

/// Listeners who lack the same bytes of an item. The fields are those of a [`Need`].
#[derive(Clone, Copy)]
struct Group {
    bytes: u64,
    weight: f64,
    least_wait_s: f64,
    are_stragglers: bool,
}

struct Plan<'a> {
    view: View<'a>,
    config: &'a LinkConfig,
    /// Whether the link's budget holds ordinary data back, so that bytes are scarce however fast the beam is.
    holds_back: bool,
    /// The time of the newest heartbeat, so that the schedule depends neither on this device's clock nor on any other date.
    now: Timestamp,
    items: Vec<Item>,
    needs: Vec<Need>,
}

/// What to send, and its shares. `lull_end` is kept between calls: it is the last time that ended a lull.
pub fn schedule(view: View<'_>, config: &LinkConfig, holds_back: bool, lull_end: &mut Timestamp) -> Vec<Item> {
    let mut plan =
        Plan { view, config, holds_back, now: view.catalog.signed_time(), items: Vec::new(), needs: Vec::new() };
    let urgent_s = releases(view).map(|release| plan.urgent_age_s(release)).fold(f64::INFINITY, f64::min);
    if urgent_s >= LULL_S {
        *lull_end = plan.now;
    }
    let since_lull_s = plan.age_s(*lull_end);
    plan.add_all(&[], since_lull_s);
    // Where everything has its floor, a shortcut would only take room from what brings its decision anyway.
    let shortcuts = plan.shortcuts();
    if !shortcuts.is_empty() && (holds_back || !shares::all_fit(&plan.needs, plan.items.len())) {
        plan.add_all(&shortcuts, since_lull_s);
    }

    let give_way = urgent_s < GIVE_WAY_S && since_lull_s < GIVE_WAY_AFTER_LULL_S;
    let Plan { mut items, needs, .. } = plan;
    let pressing_weight = if give_way { PASSED_PART * urgent_weight(GIVE_WAY_S) } else { f64::INFINITY };
    let shares = shares::shares(&needs, items.len(), pressing_weight);
    items.iter_mut().zip(shares).for_each(|(item, share)| item.share = share);
    for need in &needs {
        let item = &mut items[need.item];
        if TIGHT_FLOORS.contains(&(need.floor() / item.share)) {
            item.is_tight = true;
            item.need_bytes = item.need_bytes.max(need.bytes.min(TIGHT_BYTES));
        }
    }
    items
}

/// Each class's newest release, and the active one and the stand-in of a relay that does not have the newest yet.
fn releases(view: View<'_>) -> impl Iterator<Item = &Release> {
    view.catalog.classes.values().filter(|class| view.catalog.may_beam(class)).flat_map(move |class| {
        let is_in_force =
            |active: &&Release| active.version < class.newest_version() && view.catalog.trust.upholds(active);
        let stand_in = view.stand_in(class).filter(|it| view.catalog.may_beam_former(class, it));
        class.newest.iter().chain(class.active.iter().filter(is_in_force)).chain(stand_in)
    })
}

fn last_bytes(release: &Release) -> u64 {
    release.segments.last().unwrap_or(&release.checkpoint.payload).len
}

fn recent_bytes(release: &Release) -> u64 {
    release.recent_bytes.unwrap_or(last_bytes(release))
}

/// What most listeners lack. A checkpoint that steps follow is lacked by few, even if the issuer counts it as recent.
fn typical_bytes(release: &Release) -> u64 {
    recent_bytes(release).min(if release.log_len() == 0 { last_bytes(release) } else { release.log_len() })
}

fn urgent_weight(age_s: f64) -> f64 {
    URGENT_WEIGHT / (1.0 + (age_s / URGENT_FADING_S).powi(2)).powi(2)
}

fn least_wait_s(age_s: f64) -> f64 {
    (age_s * WAIT_PER_AGE).clamp(LEAST_WAIT_S[0], LEAST_WAIT_S[1])
}

impl<'a> Plan<'a> {
    fn age_s(&self, time: Timestamp) -> f64 {
        (self.now.unix_ms() - time.unix_ms()).max(0) as f64 / 1e3
    }

    /// The age of one of a release's dates, by its signer's clock.
    fn signed_age_s(&self, release: &Release, time: Timestamp) -> f64 {
        let catalog = self.view.catalog;
        (self.age_s(time) - catalog.delegates.lag_ms(release, &catalog.trust) as f64 / 1e3).max(0.0)
    }

    fn urgent_age_s(&self, release: &Release) -> f64 {
        // A release that is signed again keeps its issue time, but not its counter.
        let age_s = self.signed_age_s(release, Timestamp(release.urgent.counter()).min(release.issued));
        if release.urgent == Version::NONE { f64::INFINITY } else { age_s }
    }

    /// The young urgent releases that something far dearer has replaced.
    fn shortcuts(&self) -> Vec<&'a Release> {
        let catalog = self.view.catalog;
        let classes = catalog.classes.values().filter(|class| catalog.may_beam(class));
        let cheap_bytes = if self.holds_back { 0 } else { self.config.bytes_in(DEAR_US) };
        let offered = classes.filter_map(|class| {
            let shortcut = class.shortcut().filter(|it| catalog.may_beam_former(class, it))?;
            // No listener can say that it lacks less of the shortcut than most do.
            let is_on_the_way = class.newest.as_ref()?.offset_of(shortcut.tip()).is_some();
            let own_bytes = if is_on_the_way { 0 } else { typical_bytes(shortcut) };
            shortcuts::worth_offering(catalog, class, cheap_bytes.max(own_bytes))
        });
        let can_give = |release: &Release| {
            // The later release then stops altogether, so an old checkpoint is not enough.
            let may_go_alone = || self.view.deliverable_urgent(release.statement()) != Version::NONE;
            release.payloads().any(|spec| self.view.is_whole(spec.id)) && (!self.holds_back || may_go_alone())
        };
        offered.filter(|release| self.urgent_age_s(release) < URGENT_S && can_give(release)).collect()
    }

    /// Makes the plan afresh. Each of `shortcuts` takes over most of the urgency of its class.
    fn add_all(&mut self, shortcuts: &[&'a Release], since_lull_s: f64) {
        (self.items, self.needs) = Default::default();
        self.add_roots();
        let others = releases(self.view).filter(|release| !shortcuts.contains(release));
        for release in shortcuts.iter().copied().chain(others) {
            let is_passed = shortcuts.iter().any(|it| it.class == release.class && *it != release);
            let count = self.needs.len();
            self.add_release(release, is_passed, self.signed_age_s(release, release.issued) >= since_lull_s + LULL_S);
            // What a shortcut left of a reserve would go to its own checkpoint.
            if shortcuts.contains(&release) && !self.holds_back {
                let is_old = self.urgent_age_s(release) >= GIVE_WAY_S;
                for need in &mut self.needs[count..] {
                    need.least_wait_s = SHORTCUT_WAIT_S;
                    need.are_stragglers |= is_old;
                }
            }
        }
    }

    /// The old roots are one item and the young ones another. Each goes out oldest first, since a device can take them
    /// only in that order. It can use nothing else until it has them all.
    fn add_roots(&mut self) {
        let trust = &self.view.catalog.trust;
        let roots = (2..).zip(&trust.roots()[1..]).map(|(epoch, root)| {
            // A root is no younger than a later one, whatever its date says.
            let from_here = (epoch..=trust.epoch()).flat_map(|epoch| trust.root_at(epoch));
            (root, from_here.map(|root| self.age_s(root.issued)).fold(0.0, f64::max))
        });
        let roots: Vec<_> = roots.collect();
        for chain in roots.chunk_by(|(_, one_s), (_, next_s)| (*one_s < URGENT_S) == (*next_s < URGENT_S)) {
            let ((newest, age_s), repeats) = (chain[chain.len() - 1], if chain.len() > 1 { ROOT_REPEATS } else { 1 });
            let mut before: Vec<_> = chain.iter().flat_map(|(root, _)| vec![(*root).clone(); repeats]).collect();
            // However many there are, they have one statement's gain between them.
            let (weight, is_young) = ((1.0 + urgent_weight(age_s)) / before.len() as f64, age_s < URGENT_S);
            let group = Group { bytes: 0, weight, least_wait_s: least_wait_s(age_s), are_stragglers: !is_young };
            before.pop();
            self.add_after(before, newest, None, Traffic::of(is_young), [group]);
        }
    }

    fn add_release(&mut self, release: &Release, is_passed: bool, has_had_lull: bool) {
        let (age_s, urgent_s) = (self.signed_age_s(release, release.issued), self.urgent_age_s(release));
        let traffic = Traffic::of(urgent_s < URGENT_S && !is_passed);
        let (statement, count) = (release.statement(), self.items.len());
        let ordinary_weight = (1.0 + age_s / FADING_S).recip().max(LEAST_WEIGHT);
        let weight = ordinary_weight + urgent_weight(urgent_s) * if is_passed { PASSED_PART } else { 1.0 };
        let typical = Group { bytes: 0, weight, least_wait_s: least_wait_s(age_s), are_stragglers: false };
        let far = Group { weight: LEAST_WEIGHT, least_wait_s: FAR_WAIT_S, are_stragglers: true, ..typical };

        let (recent_bytes, typical_bytes, log_bytes) =
            (recent_bytes(release), typical_bytes(release), release.log_len());
        // The number of those who lack more falls with the square of what they lack.
        let lag_bytes = typical_bytes.max(LEAST_LAG_BYTES);
        let lagging = |bytes: u64| weight * (lag_bytes as f64 / (lag_bytes + bytes) as f64).powi(2);
        let mut newer_bytes = 0;
        for spec in release.payloads().take(release.segments.len() + usize::from(!release.opens_with_checkpoint)) {
            // This payload's part in the last bytes of the release.
            let part = |bytes: u64| bytes.saturating_sub(newer_bytes).min(spec.len);
            let (steps_bytes, near_bytes) = (part(log_bytes), part(log_bytes).min(NEAR_LAGS * lag_bytes));
            let whole_weight = LEAST_WEIGHT + if steps_bytes > 0 { lagging(newer_bytes + spec.len) } else { 0.0 };
            let groups = [
                Group { bytes: part(typical_bytes), are_stragglers: has_had_lull && log_bytes == 0, ..typical },
                Group { bytes: part(recent_bytes), weight: ordinary_weight, are_stragglers: has_had_lull, ..far },
                Group { bytes: near_bytes, weight: lagging(newer_bytes + near_bytes), are_stragglers: true, ..typical },
                Group { bytes: steps_bytes, ..far },
                Group { bytes: spec.len.max(1), weight: whole_weight, ..far },
            ];
            // A shortcut may have the same checkpoint as the release that has passed it.
            let is_sent = self.items[..count].iter().any(|item| item.payload == Some(*spec));
            if self.view.is_whole(spec.id) && release.len > 0 && !(is_sent && newer_bytes > 0) {
                let opening_bytes = (spec.len / OPENING_PARTS).min(OPENING_LAGS * typical_bytes);
                let least_bytes = if release.opens_with_checkpoint { opening_bytes } else { 0 };
                let need_bytes = if newer_bytes == 0 { part(typical_bytes).max(least_bytes) } else { spec.len };
                let groups = groups.into_iter().filter(|group| group.bytes > 0);
                self.add(statement, Some((*spec, need_bytes)), traffic, groups);
            }
            newer_bytes += spec.len;
        }
        // An empty bundle needs no payload, and nor does a return to a version that devices have.
        if release.len == 0 || recent_bytes == 0 {
            self.add(statement, None, traffic, [typical]);
        } else if self.items.len() == count {
            self.add(statement, None, traffic, [far]);
        }
    }

    /// `payload` comes with its [`Item::need_bytes`].
    fn add(
        &mut self,
        statement: &Statement,
        payload: Option<(PayloadSpec, u64)>,
        traffic: Traffic,
        groups: impl IntoIterator<Item = Group>,
    ) {
        self.add_after(Vec::new(), statement, payload, traffic, groups);
    }

    fn add_after(
        &mut self,
        before: Vec<Statement>,
        statement: &Statement,
        payload: Option<(PayloadSpec, u64)>,
        traffic: Traffic,
        groups: impl IntoIterator<Item = Group>,
    ) {
        let frame_s = |len: usize| self.config.airtime_us(len) as f64 / 1e6;
        let airtime_s =
            |statement: &Statement| statement.pieces().iter().map(|piece| frame_s(piece.len())).sum::<f64>();
        let (statement_s, before_s) = (airtime_s(statement), before.iter().map(airtime_s).sum::<f64>());
        let (item, byte_s) = (self.items.len(), frame_s(self.config.mtu) / self.config.mtu as f64);
        let anchor_bytes = cycle::anchor_bytes(self.config, statement.pieces().last().map_or(0, |piece| piece.len()));
        let anchor_s = 8.0 * anchor_bytes as f64 / self.config.rate_bps as f64;
        let (symbol_s, opening_s) =
            payload.map_or((0.0, 0.0), |(spec, _)| (frame_s(spec.symbol_size as usize), statement_s + anchor_s));
        self.needs.extend(groups.into_iter().map(|Group { bytes, weight, least_wait_s, are_stragglers }| {
            let airtime_s = CHAIN_ROUNDS * before_s + statement_s + bytes as f64 * byte_s;
            Need {
                item,
                bytes,
                airtime_s,
                frame_s: statement_s.max(symbol_s),
                opening_s,
                weight,
                least_wait_s,
                are_stragglers,
            }
        }));
        let (payload, need_bytes) = (payload.map(|(spec, _)| spec), payload.map_or(0, |(_, bytes)| bytes));
        self.items.push(Item {
            statement: statement.clone(),
            before,
            payload,
            need_bytes,
            is_tight: false,
            traffic,
            share: 0.0,
        });
    }
}
