//! With no requests to go by, a beam guesses from the catalogue who is waiting for what.

use super::checkpoints;
use super::item::{Item, Sent};
use super::ladder::{self, Rung};
use super::ranking;
use super::shortcuts::{Sequel, Shortcuts};
use super::unit::{BACKLOG, Group, Lack, Need, PROMISE_S, ROOM_S, Rank, Unit, Waiting};
use super::urgency::{HOUR_S, NEWS_S, URGENT_S, Urgency};
use crate::node::link::tuning::DEAR_US;
use crate::node::link::{LinkConfig, Listeners, Traffic, View};
use crate::payload::PayloadSpec;
use crate::statement::Release;

/// A typical listener's wait matters only if it is over this part of the release's age, within these limits.
const WAIT_PER_AGE: f64 = 1.0 / 600.0;
const LEAST_WAIT_S: [f64; 2] = [0.125, 1.0];
/// Few listeners cannot use a shortcut, so the release that has passed it keeps this part of the revocation's weight.
const PASSED_PART: f64 = 1e-3;
/// If the release that has passed a shortcut is long, the shortcut keeps only this share after its head start.
const SHORTCUT_SHARE: f64 = 0.125;
/// A shortcut's head start lasts until it has sent this many times what most listeners lack.
const HEAD_START_ROUNDS: u64 = 3;
/// A long stream also serves those who are far behind or new, so it is cut as if listeners lacked one part in this
/// many, or this many times what is typical if that is less.
const STREAM_PARTS: u64 = 32;
const STREAM_LAGS: u64 = 4;
/// Whoever misses one root of a chain waits for the whole chain to come round, so each is sent this many times in a row.
const ROOT_REPEATS: usize = 2;

/// A statement that widens or ends a rollout is all that most listeners lack. So for this long it shares what revocations
/// have, with this part of the weight of one of its own age, up to the share that repeats it this often.
const VERDICT_S: f64 = HOUR_S;
const VERDICT_PART: f64 = 0.25;
const VERDICT_WAIT_S: f64 = 2.0;

/// What a schedule must know of its link.
#[derive(Clone, Copy)]
pub struct Terms<'a> {
    /// Whether the link's budget holds ordinary data back, so that bytes are scarce however fast the beam is.
    pub holds_back: bool,
    pub listeners: Listeners,
    pub sent: &'a [Sent<'a>],
}

/// The items have no shares yet.
#[derive(Default)]
pub struct Demand {
    pub items: Vec<Item>,
    pub units: Vec<Unit>,
    pub waiting: Vec<Waiting>,
}

/// Why a release is on the beam.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Role {
    /// It is the best way to its class's urgent version, if that has one.
    Usual,
    /// It is an urgent release that routine ones have followed.
    Shortcut(Sequel),
    /// It is the last of those.
    Passed(Sequel),
    /// It is staged. If it descends from the general release, it adds so many bytes to the log.
    Staged(Option<u64>),
}

struct DemandBuilder<'a> {
    view: View<'a>,
    config: &'a LinkConfig,
    terms: Terms<'a>,
    urgency: &'a Urgency<'a>,
    demand: Demand,
}

pub fn demand<'a>(view: View<'a>, config: &'a LinkConfig, terms: Terms<'a>, urgency: &'a Urgency<'a>) -> Demand {
    let build =
        |shortcuts: &[_]| DemandBuilder { view, config, terms, urgency, demand: Demand::default() }.build(shortcuts);
    let shortcuts = Shortcuts { view, config, terms, urgency };
    let (mut past_dear, mut others) = (shortcuts.past_dear(), shortcuts.others());
    let demand = build(&others);
    // Where everything has its minimum share, minimum shares for a shortcut would only take room from what brings its
    // decision anyway.
    if past_dear.is_empty() || (!terms.holds_back && ranking::all_fit(&demand.units, demand.items.len())) {
        return demand;
    }
    others.retain(|(other, _)| past_dear.iter().all(|(shortcut, _)| shortcut != other));
    past_dear.extend(others);
    build(&past_dear)
}

/// Each class's newest release, and the active one and the stand-in of a relay that does not have the newest yet.
pub fn releases(view: View<'_>) -> impl Iterator<Item = &Release> {
    view.catalog.classes.values().filter(|class| view.catalog.may_beam(class)).flat_map(move |class| {
        let is_in_force =
            |active: &&Release| active.version < class.newest_version() && view.catalog.trust.upholds(active);
        let stand_in = view.stand_in(class).filter(|it| view.catalog.may_beam_former(class, it));
        // Listeners hear the newest release too, so a rollout that it has ended is of use only for its general release.
        let general = |active: &Release| {
            class.known_releases().find(|it| !it.is_staged() && it.statement() == active.statement())
        };
        class.newest.iter().chain(class.active.iter().filter(is_in_force).filter_map(general)).chain(stand_in)
    })
}

fn last_bytes(release: &Release) -> u64 {
    release.segments.last().unwrap_or(&release.checkpoint.payload).len
}

pub fn recent_bytes(release: &Release) -> u64 {
    release.recent_bytes.unwrap_or(last_bytes(release))
}

/// What most listeners lack. A checkpoint that steps follow is lacked by few, even if the issuer counts it as recent.
pub fn typical_bytes(release: &Release) -> u64 {
    recent_bytes(release).min(if release.log_len() == 0 { last_bytes(release) } else { release.log_len() })
}

fn least_wait_s(age_s: f64) -> f64 {
    (age_s * WAIT_PER_AGE).clamp(LEAST_WAIT_S[0], LEAST_WAIT_S[1])
}

impl Role {
    /// How much of a payload is left to this release's tracks, if those of a shortcut or a general release bring the rest.
    /// `newer_bytes` of the release come after the payload.
    fn most_bytes(self, release: &Release, spec: &PayloadSpec, newer_bytes: u64, lack: Lack) -> u64 {
        let general = release.general_body();
        let is_general = general.payloads().any(|shared| shared == spec);
        // Whoever began with the general release's checkpoint alone lacks the earlier steps of a staged segment.
        let lacks_start = general.log_len() > 0 && general.checkpoint_offset() == general.log_len();
        match self {
            Self::Passed(Sequel::Appended(bytes)) if newer_bytes == 0 => bytes,
            Self::Shortcut(Sequel::Appended(_)) if newer_bytes > 0 => 0,
            Self::Staged(_) if is_general => 0,
            Self::Staged(_) if lacks_start && lack == Lack::Backlog => u64::MAX,
            Self::Staged(Some(bytes)) if bytes <= release.tail.len() as u64 => 0,
            Self::Staged(Some(bytes)) if *spec != release.checkpoint.payload => bytes.saturating_sub(newer_bytes),
            _ => u64::MAX,
        }
    }
}

impl<'a> DemandBuilder<'a> {
    fn build(mut self, shortcuts: &[(&'a Release, Sequel)]) -> Demand {
        self.add_roots();
        for (shortcut, sequel) in shortcuts {
            self.add_release(shortcut, Role::Shortcut(*sequel));
        }
        for release in releases(self.view).filter(|release| shortcuts.iter().all(|it| it.0 != *release)) {
            let passed = shortcuts.iter().find(|(shortcut, _)| shortcut.class == release.class);
            self.add_release(release, passed.map_or(Role::Usual, |(_, sequel)| Role::Passed(*sequel)));
        }
        let catalog = self.view.catalog;
        for newest in catalog.classes.values().filter(|class| catalog.may_beam(class)).flat_map(|class| &class.newest) {
            self.add_staged(newest);
        }
        self.demand
    }

    /// A staged release is routine news, and has tracks for what the general one does not bring. A dear one is left out while
    /// a lone revocation is within its promised time, since its minimum share could take most of the beam.
    fn add_staged(&mut self, general: &Release) {
        let Some(staged) = general.staged() else { return };
        let step_bytes = staged.offset_of(general.tip()).map(|offset| staged.log_len() - offset);
        let is_dear = step_bytes.unwrap_or(typical_bytes(staged)) > self.config.bytes_in(DEAR_US);
        if !(is_dear && self.urgency.has_lone_revocation()) {
            self.add_release(staged, Role::Staged(step_bytes));
        }
    }

    /// The old roots are one item and the young ones another. Each goes out oldest first, since a device can take them
    /// only in that order. It can use nothing else until it has them all.
    fn add_roots(&mut self) {
        let roots: Vec<_> = self.urgency.roots().collect();
        let urgent_s = releases(self.view).map(|it| self.urgency.urgent_age_s(it)).fold(f64::INFINITY, f64::min);
        for chain in roots.chunk_by(|(_, one_s), (_, next_s)| (*one_s < URGENT_S) == (*next_s < URGENT_S)) {
            let (age_s, repeats) = (chain[chain.len() - 1].1, if chain.len() > 1 { ROOT_REPEATS } else { 1 });
            let statements: Vec<_> = chain.iter().flat_map(|(root, _)| vec![(*root).clone(); repeats]).collect();
            // However many there are, they have one statement's gain between them.
            let (part, is_new) = ((statements.len() as f64).recip(), age_s < URGENT_S);
            // Whoever lacks a revocation also lacks a root that came after it.
            let rank = rank_for(urgent_s, if age_s < urgent_s { Rank::Own } else { Rank::OnTheWay });
            let (lack, is_young) = (if is_new { Lack::News } else { Lack::Backlog }, urgent_s < PROMISE_S);
            let group = Group { rank, lack, weight: part, least_wait_s: least_wait_s(age_s), is_young, ..BACKLOG };
            if let Some(item) = Item::chain(statements, Traffic::of(is_new)) {
                let waiting = self.waiting_for(age_s, part).filter(|_| is_new);
                self.add_alone(item, Some(Group { is_typical: true, ..group }), waiting.map(|it| (it, 1.0)));
            }
        }
    }

    /// One `part` of those who lack a revocation of this age, if there is one.
    fn waiting_for(&self, age_s: f64, part: f64) -> Option<Group> {
        let (weight, least_wait_s) = (part * self.urgency.weight(age_s)?, least_wait_s(age_s));
        let is_pressing = self.urgency.is_pressing(age_s) && part > PASSED_PART;
        Some(Group { weight, least_wait_s, is_pressing, ..BACKLOG })
    }

    /// Those who lack only a statement of this age. They take nothing from a revocation that is within its promised time.
    fn verdict(&self, age_s: f64) -> Option<Group> {
        let weight = (VERDICT_PART * self.urgency.lackers(age_s)).min(1.0);
        let group = Group { weight, least_wait_s: VERDICT_WAIT_S, ..BACKLOG };
        (age_s < VERDICT_S && !self.urgency.has_young_revocation()).then_some(group)
    }

    /// Those who lack what is typical of a release.
    fn typical(&self, release: &Release, role: Role, urgent_s: f64) -> Group {
        let age_s = self.urgency.release_age_s(release);
        let brings_revocation = matches!(role, Role::Usual | Role::Shortcut(_) | Role::Passed(Sequel::Bearable));
        let later = if release.log_len() > 0 { Lack::Changes } else { Lack::Backlog };
        Group {
            rank: if brings_revocation { rank_for(urgent_s, Rank::OnTheWay) } else { Rank::Routine },
            lack: if age_s < NEWS_S { Lack::News } else { later },
            weight: (1.0 + age_s / URGENT_S).recip().max(BACKLOG.weight),
            least_wait_s: least_wait_s(age_s),
            is_young: urgent_s < PROMISE_S,
            is_pressing: self.urgency.is_pressing(urgent_s),
            is_typical: true,
            is_promised: false,
        }
    }

    fn add_release(&mut self, release: &Release, role: Role) {
        let urgent_s = if release.is_staged() { f64::INFINITY } else { self.urgency.urgent_age_s(release) };
        let (typical_bytes, count) = (typical_bytes(release), self.demand.items.len());
        let (mut until_bytes, mut most_share) = (None, 1.0);
        // What a shortcut left of a reserve would go to its own checkpoint.
        if matches!(role, Role::Shortcut(Sequel::Dear | Sequel::Bearable)) && !self.terms.holds_back {
            let bytes = HEAD_START_ROUNDS * typical_bytes + self.config.brief_bytes();
            let mut own = self.terms.sent.iter().filter(|(item, _)| item.statement == *release.statement());
            until_bytes = own.all(|(_, sent_bytes)| *sent_bytes < bytes).then_some(bytes);
            most_share = until_bytes.map_or(SHORTCUT_SHARE, |_| 1.0);
        }
        let needed_s = if release.is_keys() { self.urgency.secret_age_s() } else { f64::INFINITY };
        let traffic = Traffic::of(urgent_s.min(needed_s) < URGENT_S && role != Role::Passed(Sequel::Dear));
        let alone = || Item { until_bytes, ..Item::of(release.statement(), traffic) };
        let part = if matches!(role, Role::Passed(_)) { PASSED_PART } else { 1.0 };
        let urgent = self.waiting_for(urgent_s, part).map(|group| (group, most_share));
        // The release that has passed such a shortcut has the minimum shares.
        let typical = (role != Role::Shortcut(Sequel::Bearable)).then(|| self.typical(release, role, urgent_s));
        if release.len > 0 {
            let mut rungs =
                typical.map_or(Vec::new(), |it| ladder::rungs(release, it, self.view, self.terms.listeners));
            // However old an eviction is, whoever has slept through it needs the keys on the way to a secret revocation.
            let sleepers = Group { rank: Rank::OnTheWay, is_young: needed_s < PROMISE_S, ..BACKLOG };
            rungs.extend((needed_s < NEWS_S).then(|| Rung::whole(sleepers)));
            self.add_payloads(release, role, &alone, &rungs, urgent);
        }
        if release.is_staged() {
            return;
        }
        let age_s = self.urgency.release_age_s(release);
        let verdict = self.verdict(age_s).filter(|_| release.is_carried).map(|group| (group, 1.0));
        // A statement is the least that brings anything.
        let typical = typical.map(|it| Group { rank: if it.has_claim() { Rank::Own } else { it.rank }, ..it });
        if release.len == 0 || typical_bytes == 0 {
            // An empty bundle needs no payload, and nor does a return to a version that devices have.
            self.add_alone(alone(), typical, urgent.into_iter().chain(verdict));
        } else if release.is_carried && age_s < NEWS_S && typical.is_some() {
            self.add_alone(alone(), typical, urgent.filter(|_| release.decision() == release.urgent).or(verdict));
        } else if self.demand.items.len() == count && typical.is_some() {
            self.add_alone(alone(), Some(BACKLOG), None);
        }
    }

    /// Adds an item for each payload that is whole here and that someone lacks, and a unit for each rung.
    fn add_payloads(
        &mut self,
        release: &Release,
        role: Role,
        alone: &dyn Fn() -> Item,
        rungs: &[Rung],
        urgent: Option<(Group, f64)>,
    ) {
        let mut units =
            Vec::from_iter(rungs.iter().map(|it| Unit { group: it.group, needs: Vec::new(), airtime_s: 0.0 }));
        for (spec, newer_bytes) in ladder::payloads(release) {
            let most_bytes = |lack| role.most_bytes(release, spec, newer_bytes, lack);
            let part = |bytes: u64| bytes.saturating_sub(newer_bytes).min(spec.len);
            let lacked = rungs.iter().map(|it| it.lacked(release, spec, newer_bytes).min(most_bytes(it.group.lack)));
            let lacked = Vec::from_iter(lacked);
            let typical_bytes = part(typical_bytes(release));
            let urgent = urgent.map(|it| (it, typical_bytes.min(most_bytes(Lack::News)))).filter(|it| it.1 > 0);
            let is_claimed_whole =
                rungs.iter().zip(&lacked).any(|it| it.0.group.lack == Lack::News && *it.1 == spec.len);
            let need_bytes = match role {
                _ if newer_bytes > 0 || (is_claimed_whole && typical_bytes == 0) => spec.len,
                Role::Passed(Sequel::Appended(bytes)) => bytes,
                Role::Staged(Some(bytes)) => part(bytes),
                _ => typical_bytes.max((spec.len / STREAM_PARTS).min(STREAM_LAGS * typical_bytes)),
            };
            let is_awaited = release.opens_with_checkpoint && urgent.is_some();
            let mut item = Item { payload: Some(*spec), need_bytes, is_awaited, ..alone() };
            let is_newest = !matches!(role, Role::Shortcut(_) | Role::Passed(Sequel::Dear) | Role::Staged(_));
            if *spec == release.checkpoint.payload && is_newest {
                item = checkpoints::or_former(item, release, self.view, self.terms.sent);
            }
            let is_moving = item.payload != Some(*spec) && item.until_bytes.is_some();
            let is_whole = item.payload.is_some_and(|spec| self.view.is_whole(spec.id));
            // A shortcut may have the same checkpoint as the release that has passed it.
            let sent = self.demand.units.iter().flat_map(|unit| &unit.needs).map(|need| need.item);
            let sent = sent.filter(|_| newer_bytes > 0).find(|it| self.demand.items[*it].payload == item.payload);
            let place = sent.unwrap_or(self.demand.items.len());
            for (unit, bytes) in units.iter_mut().zip(&lacked).filter(|(_, bytes)| **bytes > 0) {
                let need = item.need(place, *bytes, self.config);
                // A newcomer who has nearly all of a checkpoint when the beam goes on to the next must start again.
                let twice_s = if is_moving { (2.0 * need.airtime_s).min(ROOM_S / 2.0) } else { 0.0 };
                let need = Need { airtime_s: need.airtime_s.max(twice_s), ..need };
                unit.airtime_s += need.airtime_s;
                unit.needs.extend(is_whole.then_some(need));
            }
            if is_whole && (urgent.is_some() || lacked.iter().any(|bytes| *bytes > 0)) {
                let waiting = |((group, most_share), bytes)| Waiting {
                    group,
                    need: item.need(place, bytes, self.config),
                    most_share,
                };
                self.demand.waiting.extend(urgent.map(waiting));
                self.demand.items.extend(sent.is_none().then_some(item));
            }
        }
        self.demand.units.extend(units.into_iter().filter(|unit| !unit.needs.is_empty()));
    }

    /// Adds an item that has only statements.
    fn add_alone(&mut self, item: Item, group: Option<Group>, waiting: impl IntoIterator<Item = (Group, f64)>) {
        let need = item.need(self.demand.items.len(), 0, self.config);
        self.demand.units.extend(group.map(|group| Unit::of(group, need)));
        self.demand.waiting.extend(waiting.into_iter().map(|(group, most_share)| Waiting { group, need, most_share }));
        self.demand.items.push(item);
    }
}

/// The rank of a unit that brings a revocation of this age, which is infinite if there is none.
fn rank_for(urgent_s: f64, while_news: Rank) -> Rank {
    match urgent_s {
        ..NEWS_S => while_news,
        f64::INFINITY => Rank::Routine,
        _ => Rank::Distant,
    }
}
