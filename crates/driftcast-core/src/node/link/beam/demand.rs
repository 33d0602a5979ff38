//! With no requests to go by, a beam guesses from the catalogue who is waiting for what.

use super::checkpoints::{self, Strands};
use super::first::Claim;
use super::item::{Item, Sent};
use super::shards::Offer;
use super::shares::{self, Group, Lack, Need};
use super::urgency::{HOUR_S, NEWS_S, URGENT_S, Urgency};
use crate::Version;
use crate::node::link::budget::shortcuts;
use crate::node::link::tuning::DEAR_US;
use crate::node::link::{LinkConfig, Listeners, Traffic, View};
use crate::statement::Release;

/// The group of listeners who are far behind or new. No routine need weighs less than theirs, however old it is.
pub const BACKLOG: Group = Group {
    lack: Lack::Backlog,
    bytes: 0,
    later_bytes: 0,
    weight: 0.03,
    least_wait_s: 10.0,
    most_share: 1.0,
    is_pressing: false,
    claim: None,
    leads_to_revocation: false,
    is_typical: false,
};
/// A typical listener's wait matters only if it is over this part of the release's age, within these limits.
const WAIT_PER_AGE: f64 = 1.0 / 600.0;
const LEAST_WAIT_S: [f64; 2] = [0.125, 1.0];
/// The [last few changes](Lack::Changes) are this many typical ones. However small the latest were, they have this size.
const FEW_CHANGES: u64 = 8;
const LEAST_CHANGE_BYTES: u64 = 400;
/// A shortcut past cheap releases is sent while its revocation has this weight.
const SHORTCUT_WEIGHT: f64 = 0.1;
/// A shortcut slows the routine releases after it several times over. So it is sent only if they have added this part
/// of what most listeners lack of the revocation.
const LEAST_SEQUEL_PART: f64 = 0.75;
/// Few listeners cannot use a shortcut, so the release that has passed it keeps this part of the revocation's weight.
const PASSED_PART: f64 = 1e-3;
/// If the release that has passed a shortcut is long, the shortcut keeps only this share after its head start.
const SHORTCUT_SHARE: f64 = 0.125;
/// A shortcut's head start lasts until it has sent this many times what most listeners lack.
const HEAD_START_ROUNDS: u64 = 3;
/// A stream that opens with its checkpoint also serves newcomers, so it is cut as if listeners lacked one part in this
/// many, or this many times what is typical if that is less.
const OPENING_PARTS: u64 = 32;
const OPENING_LAGS: u64 = 4;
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
pub struct Demand {
    pub items: Vec<Item>,
    pub needs: Vec<Need>,
    /// See [`Urgency::most_share`].
    pub most_urgent: f64,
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

/// What has followed a shortcut.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Sequel {
    /// It takes so long that the shortcut serves every listener that can use it.
    Dear,
    /// It has added so many bytes to the same stream. Whoever lacks more of that also lacks the revocation, so the
    /// shortcut's stream serves them, and their minimum shares hasten the revocation.
    Appended(u64),
    /// It is dear, but has its minimum shares or has had hours on the beam. The shortcut only saves typical listeners
    /// some time.
    Bearable,
}

struct DemandBuilder<'a> {
    view: View<'a>,
    config: &'a LinkConfig,
    terms: Terms<'a>,
    urgency: Urgency<'a>,
    items: Vec<Item>,
    needs: Vec<Need>,
}

pub fn demand(view: View<'_>, config: &LinkConfig, terms: Terms<'_>) -> Demand {
    let urgency = Urgency::new(view.catalog, releases(view));
    let mut builder = DemandBuilder { view, config, terms, urgency, items: Vec::new(), needs: Vec::new() };
    builder.add_all(&[]);
    // Where everything has its minimum share, minimum shares for a shortcut would only take room from what brings its
    // decision anyway.
    let past_dear =
        builder.shortcuts(if terms.holds_back { 0 } else { config.bytes_in(DEAR_US) }, |age_s| age_s < URGENT_S);
    if !past_dear.is_empty() && (terms.holds_back || !shares::all_fit(&builder.needs, builder.items.len())) {
        builder.add_all(&past_dear);
    }
    Demand { most_urgent: builder.urgency.most_share(), items: builder.items, needs: builder.needs }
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

fn recent_bytes(release: &Release) -> u64 {
    release.recent_bytes.unwrap_or(last_bytes(release))
}

/// What most listeners lack. A checkpoint that steps follow is lacked by few, even if the issuer counts it as recent.
pub fn typical_bytes(release: &Release) -> u64 {
    recent_bytes(release).min(if release.log_len() == 0 { last_bytes(release) } else { release.log_len() })
}

fn least_wait_s(age_s: f64) -> f64 {
    (age_s * WAIT_PER_AGE).clamp(LEAST_WAIT_S[0], LEAST_WAIT_S[1])
}

impl<'a> DemandBuilder<'a> {
    /// The urgent releases of a wanted age that something dearer than `cheap_bytes` has replaced.
    fn shortcuts(&self, cheap_bytes: u64, is_wanted: impl Fn(f64) -> bool) -> Vec<&'a Release> {
        let catalog = self.view.catalog;
        let classes = catalog.classes.values().filter(|class| catalog.may_beam(class));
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
            release.payloads().any(|spec| self.view.is_whole(spec.id)) && (!self.terms.holds_back || may_go_alone())
        };
        offered.filter(|release| is_wanted(self.urgency.urgent_age_s(release)) && can_give(release)).collect()
    }

    /// Makes the demand afresh, with these shortcuts past dear releases.
    fn add_all(&mut self, past_dear: &[&'a Release]) {
        (self.items, self.needs) = Default::default();
        self.add_roots();
        let mut others = self.shortcuts(0, |age_s| self.urgency.weight(age_s) >= Some(SHORTCUT_WEIGHT));
        others.retain(|shortcut| !past_dear.contains(shortcut));
        let others = others.into_iter().filter_map(|shortcut| Some((shortcut, self.sequel(shortcut)?)));
        let shortcuts = Vec::from_iter(past_dear.iter().map(|shortcut| (*shortcut, Sequel::Dear)).chain(others));
        for (shortcut, sequel) in &shortcuts {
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
    }

    /// A staged release is routine news, and has lanes for what the general one does not bring. A dear one is left out while
    /// a revocation is within its promised time, since its minimum share could take most of the beam.
    fn add_staged(&mut self, general: &Release) {
        let Some(staged) = general.staged() else { return };
        let step_bytes = staged.offset_of(general.tip()).map(|offset| staged.log_len() - offset);
        let is_dear = step_bytes.unwrap_or(typical_bytes(staged)) > self.config.bytes_in(DEAR_US);
        if !(is_dear && self.urgency.has_young_revocation()) {
            self.add_release(staged, Role::Staged(step_bytes));
        }
    }

    /// What has followed a shortcut that needs no minimum shares of its own. `None` if the shortcut is not worth a
    /// lane.
    fn sequel(&self, shortcut: &Release) -> Option<Sequel> {
        let mut own_class = releases(self.view).filter(|later| later.class == shortcut.class);
        let later = own_class.next().filter(|_| own_class.next().is_none())?;
        if shortcut.is_shorter_than(later, self.config.bytes_in(DEAR_US)) {
            return Some(Sequel::Bearable);
        }
        let (own, longer) = (shortcut.segments.last()?, later.segments.last()?);
        let bytes = later.log_len() - later.offset_of(shortcut.tip())?;
        let is_same = own.len + bytes == longer.len && shortcut.checkpoint == later.checkpoint;
        // Listeners who left with the shortcut alone would lack those steps at the next revocation.
        // That costs them more than one capsule of all the steps does.
        let offer = Offer::of(self.view, later, self.config).filter(|_| !self.terms.listeners.are_plain);
        let fits_capsule = offer.is_some_and(|offer| offer.reach_bytes() >= longer.len);
        let gains = bytes as f64 > LEAST_SEQUEL_PART * typical_bytes(shortcut) as f64;
        (is_same && gains && !fits_capsule && self.view.is_whole(own.id)).then_some(Sequel::Appended(bytes))
    }

    /// The old roots are one item and the young ones another. Each goes out oldest first, since a device can take them
    /// only in that order. It can use nothing else until it has them all.
    fn add_roots(&mut self) {
        let roots: Vec<_> = self.urgency.roots().collect();
        let age = releases(self.view).filter_map(|release| self.urgency.age(release)).min();
        let urgent_s = releases(self.view).map(|it| self.urgency.urgent_age_s(it)).fold(f64::INFINITY, f64::min);
        for chain in roots.chunk_by(|(_, one_s), (_, next_s)| (*one_s < URGENT_S) == (*next_s < URGENT_S)) {
            let (age_s, repeats) = (chain[chain.len() - 1].1, if chain.len() > 1 { ROOT_REPEATS } else { 1 });
            let statements: Vec<_> = chain.iter().flat_map(|(root, _)| vec![(*root).clone(); repeats]).collect();
            // However many there are, they have one statement's gain between them.
            let (part, is_young) = ((statements.len() as f64).recip(), age_s < URGENT_S);
            let lack = if is_young { Lack::News } else { Lack::Backlog };
            let all = Group { lack, weight: part, least_wait_s: least_wait_s(age_s), ..BACKLOG };
            // Whoever lacks a revocation also lacks a root that came after it.
            let claim = age.map(if age_s < urgent_s { Claim::Own } else { Claim::EarlierRoots });
            let all = Group { claim, leads_to_revocation: urgent_s.is_finite(), is_typical: true, ..all };
            let urgent = self.revocation(age_s, part).filter(|_| is_young);
            if let Some(item) = Item::chain(statements, Traffic::of(is_young)) {
                self.add(item, urgent.into_iter().chain([all]));
            }
        }
    }

    /// One `part` of those who lack a revocation of this age, if there is one.
    fn revocation(&self, age_s: f64, part: f64) -> Option<Group> {
        let (weight, least_wait_s) = (part * self.urgency.weight(age_s)?, least_wait_s(age_s));
        let is_pressing = self.urgency.is_pressing(age_s) && part > PASSED_PART;
        Some(Group { lack: Lack::Revocation, weight, least_wait_s, is_pressing, ..BACKLOG })
    }

    /// Those who lack only a statement of this age. They take nothing from a revocation that is within its promised time.
    fn verdict(&self, age_s: f64) -> Option<Group> {
        let weight = (VERDICT_PART * self.urgency.lackers(age_s)).min(1.0);
        let group = Group { lack: Lack::Revocation, weight, least_wait_s: VERDICT_WAIT_S, ..BACKLOG };
        (age_s < VERDICT_S && !self.urgency.has_young_revocation()).then_some(group)
    }

    /// Whether at least half of what most listeners lack of `release` is its revocation, as far as this node can tell.
    /// A few small changes always count as that.
    fn is_mostly_revocation(&self, release: &Release) -> bool {
        let shortcut = || self.view.catalog.classes.get(&release.class.id())?.shortcut();
        let revocation = if release.decision() == release.urgent { Some(release) } else { shortcut() };
        let own_bytes = revocation.and_then(|it| {
            let sequel_bytes = release.log_len() - release.offset_of(it.tip())?;
            // A tail holds the whole of the last step.
            let most_bytes = if it.tail.is_empty() { typical_bytes(it) } else { it.tail.len() as u64 };
            Some(most_bytes.min(typical_bytes(release).saturating_sub(sequel_bytes)))
        });
        typical_bytes(release) / 2 <= own_bytes.unwrap_or(0).max(FEW_CHANGES * LEAST_CHANGE_BYTES)
    }

    /// Whether another class has a revocation that is news.
    fn has_other_revocation(&self, release: &Release) -> bool {
        releases(self.view).any(|it| it.class != release.class && self.urgency.age(it).is_some())
    }

    fn add_release(&mut self, release: &Release, role: Role) {
        let (age_s, urgent_s) = (self.urgency.release_age_s(release), self.urgency.urgent_age_s(release));
        let urgent_s = if release.is_staged() { f64::INFINITY } else { urgent_s };
        let (typical_bytes, log_bytes, count) = (typical_bytes(release), release.log_len(), self.items.len());
        let traffic = Traffic::of(urgent_s < URGENT_S && role != Role::Passed(Sequel::Dear));
        let mut urgent = self.revocation(urgent_s, if matches!(role, Role::Passed(_)) { PASSED_PART } else { 1.0 });
        let mut until_bytes = None;
        // What a shortcut left of a reserve would go to its own checkpoint.
        if matches!(role, Role::Shortcut(Sequel::Dear | Sequel::Bearable)) && !self.terms.holds_back {
            let bytes = HEAD_START_ROUNDS * typical_bytes + self.config.brief_bytes();
            let mut own = self.terms.sent.iter().filter(|(item, _)| item.statement == *release.statement());
            until_bytes = own.all(|(_, sent_bytes)| *sent_bytes < bytes).then_some(bytes);
            urgent = urgent.map(|it| Group { most_share: until_bytes.map_or(SHORTCUT_SHARE, |_| 1.0), ..it });
        }
        let alone = || Item { until_bytes, ..Item::of(release.statement(), traffic) };
        let is_served = |group: &Group| group.lack == Lack::Revocation || role != Role::Shortcut(Sequel::Bearable);

        let is_pressing = self.urgency.is_pressing(urgent_s);
        let brings_revocation = matches!(role, Role::Usual | Role::Shortcut(_) | Role::Passed(Sequel::Bearable));
        let age = self.urgency.age(release).filter(|_| brings_revocation);
        let claim = age.map(if self.is_mostly_revocation(release) { Claim::Own } else { Claim::OnTheWay });
        let on_the_way = age.map(Claim::OnTheWay);
        let behind = Group { is_pressing, leads_to_revocation: brings_revocation && urgent_s.is_finite(), ..BACKLOG };
        let (weight, least_wait_s) = ((1.0 + age_s / URGENT_S).recip().max(BACKLOG.weight), least_wait_s(age_s));
        let later = if log_bytes > 0 { Lack::Changes } else { Lack::Backlog };
        let lack = if age_s < NEWS_S { Lack::News } else { later };
        let typical = Group { lack, weight, least_wait_s, claim, is_typical: true, ..behind };
        let recent = Group { lack, weight, claim: on_the_way.filter(|_| release.has_urgent_checkpoint()), ..behind };
        let may_guess = || !self.has_other_revocation(release);
        let is_old_bundle = age.is_some() && checkpoints::makes_old_bundle_urgent(release) && may_guess();
        let strands = if is_old_bundle { Strands::Perhaps } else { checkpoints::strands(release, self.view) };
        let stranded = match strands {
            // A patch after a gap has most often only ended a rollout. And a guess takes nothing from a revocation.
            Strands::Perhaps if typical_bytes > 0 || !may_guess() => behind,
            // Most listeners need only the statement, so a bundle that would be late anyway takes nothing from it.
            _ => Group { claim: on_the_way, is_typical: false, ..typical },
        };
        let few_bytes = log_bytes.min(FEW_CHANGES * typical_bytes.max(LEAST_CHANGE_BYTES));
        let (general, mut newer_bytes) = (release.general_body(), 0);
        for spec in release.payloads().take(release.segments.len() + usize::from(!release.opens_with_checkpoint)) {
            // This payload's part in the last bytes of the release.
            let part = |bytes: u64| bytes.saturating_sub(newer_bytes).min(spec.len);
            // Whoever lacks an old bundle lacks its newest payload, and the earlier ones are of no use without that.
            let goes_first = is_old_bundle && newer_bytes == 0;
            let stranded = if goes_first { Group { claim: age.map(Claim::Own), ..stranded } } else { stranded };
            let is_of_whole = strands != Strands::No && release.whole().any(|it| it == spec);
            let stranded_bytes = if goes_first || is_of_whole { spec.len } else { 0 };
            let groups = [
                Group { bytes: part(typical_bytes), ..typical },
                Group { bytes: part(recent_bytes(release)), ..recent },
                Group { bytes: stranded_bytes, ..stranded },
                Group { bytes: part(few_bytes), lack: Lack::Changes, least_wait_s, ..behind },
                Group { bytes: part(log_bytes), ..behind },
                Group { bytes: if self.terms.listeners.are_enrolled { 0 } else { spec.len.max(1) }, ..behind },
            ];
            let groups = groups.into_iter().chain(urgent.map(|it| Group { bytes: part(typical_bytes), ..it }));
            let is_general = general.payloads().any(|shared| shared == spec);
            let most_bytes = match role {
                Role::Passed(Sequel::Appended(bytes)) if newer_bytes == 0 => bytes,
                Role::Shortcut(Sequel::Appended(_)) if newer_bytes > 0 => 0,
                Role::Staged(_) if is_general => 0,
                Role::Staged(Some(bytes)) if bytes <= release.tail.len() as u64 => 0,
                Role::Staged(Some(bytes)) if *spec != release.checkpoint.payload => bytes.saturating_sub(newer_bytes),
                _ => u64::MAX,
            };
            let is_checkpoint = *spec == release.checkpoint.payload;
            let later_bytes = if is_checkpoint { log_bytes - release.checkpoint_offset() } else { newer_bytes };
            // Whoever began with the general release's checkpoint alone lacks the earlier steps of a staged segment.
            let lacks_start = !is_general && general.log_len() > 0 && general.checkpoint_offset() == general.log_len();
            let bytes =
                |it: Group| if lacks_start && it.lack == Lack::Backlog { it.bytes } else { it.bytes.min(most_bytes) };
            let groups = groups.map(|it| Group { bytes: bytes(it), later_bytes, ..it });
            let groups = Vec::from_iter(groups.filter(|group| group.bytes > 0).filter(is_served));
            let has_newcomers = release.opens_with_checkpoint && groups.iter().any(|it| it.bytes == spec.len);
            let opening_bytes = (spec.len / OPENING_PARTS).min(OPENING_LAGS * typical_bytes);
            let need_bytes = match role {
                _ if newer_bytes > 0 || (stranded_bytes > 0 && typical_bytes == 0) => spec.len,
                Role::Passed(Sequel::Appended(bytes)) => bytes,
                Role::Staged(Some(bytes)) => part(bytes),
                _ => part(typical_bytes).max(if has_newcomers { opening_bytes } else { 0 }),
            };
            let mut item = Item { payload: Some(*spec), need_bytes, ..alone() };
            if is_checkpoint && !matches!(role, Role::Shortcut(_) | Role::Passed(Sequel::Dear) | Role::Staged(_)) {
                item = checkpoints::or_former(item, release, self.view, self.terms.sent);
            }
            // A shortcut may have the same checkpoint as the release that has passed it.
            let has_min_share =
                |need: &Need| self.items[need.item].payload == item.payload && !need.lacks(Lack::Revocation);
            let is_sent = newer_bytes > 0 && self.needs.iter().any(has_min_share);
            let is_whole = item.payload.is_some_and(|spec| self.view.is_whole(spec.id));
            if is_whole && release.len > 0 && !groups.is_empty() && !is_sent {
                self.add(item, groups);
            }
            newer_bytes += spec.len;
        }
        if release.is_staged() {
            return;
        }
        // An empty bundle needs no payload, and nor does a return to a version that devices have.
        let verdict = self.verdict(age_s).filter(|_| release.is_carried);
        if release.len == 0 || typical_bytes == 0 {
            self.add(alone(), urgent.into_iter().chain(verdict).chain([typical]).filter(is_served));
        } else if release.is_carried && age_s < NEWS_S && is_served(&typical) {
            let urgent = urgent.filter(|_| release.decision() == release.urgent);
            self.add(alone(), urgent.or(verdict).into_iter().chain([typical]));
        } else if self.items.len() == count && is_served(&BACKLOG) {
            self.add(alone(), [BACKLOG]);
        }
    }

    fn add(&mut self, item: Item, groups: impl IntoIterator<Item = Group>) {
        self.needs.extend(groups.into_iter().map(|group| item.need(self.items.len(), group, self.config)));
        self.items.push(item);
    }
}
