//! A class's *in-between* releases: those below the newest that bring an urgent version which the device lacks.
//!
//! A relay may announce any of them and withhold it, and only a symbol tells which one a neighbour has. So the device
//! keeps several, in the order of one key. The first is the *fallback*, which gets room and is built. The others are
//! asked for too, and move up when their symbols come.

use std::cmp::Reverse;

use crate::statement::Release;
use crate::{Uptime, Version};

/// The most in-between releases of one class. More would slow the device's other payloads, with which they take turns
/// in its requests.
const MAX_MEMBERS: usize = 8;
/// A release that has had no new symbol for this long gives way to another like it.
pub const STUCK_US: u64 = 3_000_000;
/// How long a release that has had a turn as the fallback is refused another, so that others get one.
const COOLDOWN_US: u64 = 60_000_000;
/// The cooldown is longer by this much for each release that has had a turn. That is longer than a turn, so a relay
/// that has many cannot go round them for ever.
const COOLDOWN_EACH_US: u64 = 6_000_000;
const MAX_COOLING: usize = 512;
/// After this long with no symbol and no newcomer, a release may come back before its cooldown ends.
const BARREN_US: u64 = 3 * STUCK_US;

/// How near a release is to becoming active, worst first.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Prospect {
    /// It is not eligible, was rejected, or does not build or fit.
    Failed,
    /// It still needs symbols. The time is that of the last one, if any has come.
    Awaited(Option<Uptime>),
    InHand,
    Building,
}

pub struct InBetween {
    /// Best first.
    members: Vec<Member>,
    /// How many of them are asked for at once.
    places: usize,
    last_offered_at: Uptime,
    cooling: Vec<(Version, Uptime)>,
}

struct Member {
    release: Release,
    /// When it was offered or became the fallback. One that was merely superseded has no such time.
    since: Option<Uptime>,
    prospect: Prospect,
}

impl Member {
    fn has_begun(&self) -> bool {
        matches!(self.prospect, Prospect::Awaited(Some(_)))
    }

    /// The sort key, of which the highest is best. Awaited releases go by their last sign of life. The fallback keeps its
    /// place while its symbols are coming, or two that shared a slow link would both be too late.
    fn rank(&self, is_fallback: bool) -> impl Ord + use<> {
        let lead_us = if is_fallback && self.has_begun() { STUCK_US } else { 0 };
        let prospect = match self.prospect {
            Prospect::Awaited(symbol_at) => Prospect::Awaited(symbol_at.max(self.since).map(|at| at + lead_us)),
            other => other,
        };
        (prospect, self.has_begun() || (is_fallback && prospect == Prospect::Failed), self.release.version)
    }
}

impl InBetween {
    /// Nobody may be waiting for a class that the device only relays, so it asks for one release of that at a time.
    pub fn new(takes_class: bool) -> Self {
        let places = if takes_class { MAX_MEMBERS } else { 1 };
        Self { members: Vec::new(), places, last_offered_at: Uptime::default(), cooling: Vec::new() }
    }

    /// Best first.
    pub fn releases(&self) -> impl Iterator<Item = &Release> {
        self.members.iter().map(|member| &member.release)
    }

    /// The fallback, and since when it has been that.
    pub fn fallback(&self) -> Option<(&Release, Uptime)> {
        self.members.first().map(|best| (&best.release, best.since.unwrap_or_default()))
    }

    pub fn is_fallback_in_hand(&self) -> bool {
        self.members.first().is_some_and(|best| best.prospect >= Prospect::InHand)
    }

    /// All but the fallback.
    pub fn others(&self) -> impl Iterator<Item = &Release> {
        self.releases().skip(1)
    }

    /// The others that are worth asking for.
    pub fn awaited_others(&self) -> impl Iterator<Item = &Release> {
        let is_awaited = |member: &&Member| matches!(member.prospect, Prospect::Awaited(_));
        self.members.iter().take(self.places).take_while(is_awaited).skip(1).map(|member| &member.release)
    }

    /// Whether a release of this version can join without waiting for a turn.
    pub fn has_free_place(&self, version: Version) -> bool {
        self.members.len() < self.places && self.releases().all(|release| release.version != version)
    }

    /// Whether it is time to try this version as the fallback, which last had a symbol at `symbol_at`. A member needs its
    /// turn too, since only the fallback is asked for by its dearer routes.
    pub fn has_turn(&self, version: Version, now: Uptime, symbol_at: Uptime) -> bool {
        let Some((_, since)) = self.fallback() else { return true };
        let since = since.max(self.last_offered_at);
        let quiet_us = now.since(symbol_at.max(since));
        let cooldown_us = COOLDOWN_US + COOLDOWN_EACH_US * self.cooling.len() as u64;
        let is_cooling = self.cooling.iter().any(|(cooling, at)| *cooling == version && now.since(*at) < cooldown_us);
        quiet_us > STUCK_US && (!is_cooling || (quiet_us > BARREN_US && symbol_at <= since))
    }

    /// Adds a release that has just been offered. The next [`Self::sort`] gives it its place.
    pub fn add(&mut self, release: Release, now: Uptime) {
        if !self.has_free_place(release.version) {
            self.cooling.retain(|(version, _)| *version != release.version);
            self.cooling.insert(0, (release.version, now));
            self.cooling.truncate(MAX_COOLING);
        }
        self.members.retain(|member| member.release.version != release.version);
        self.members.push(Member { release, since: Some(now), prospect: Prospect::Awaited(None) });
        self.last_offered_at = now;
    }

    /// Takes out the releases that `leaves` holds for.
    pub fn extract(&mut self, leaves: impl Fn(&Release) -> bool) -> Vec<Release> {
        self.members.extract_if(.., |member| leaves(&member.release)).map(|member| member.release).collect()
    }

    /// Keeps the best of `rated`, which are the members and the former releases that still count. Returns the rest.
    pub fn sort(&mut self, rated: Vec<(Release, Prospect)>, now: Uptime) -> Vec<Release> {
        let before = std::mem::take(&mut self.members);
        let was_fallback = |member: &Member| before.first().is_some_and(|best| best.release == member.release);
        let since = |release: &Release| before.iter().find(|member| member.release == *release)?.since;
        let member = |(release, prospect)| Member { since: since(&release), release, prospect };
        let mut members: Vec<_> = rated.into_iter().map(member).collect();
        members.sort_by_cached_key(|member| Reverse(member.rank(was_fallback(member))));
        if let Some(best) = members.first_mut().filter(|best| !was_fallback(best) || best.since.is_none()) {
            best.since = Some(now);
        }
        // A neighbour that has one of these will offer it.
        members.retain(|member| member.since.is_some() || member.prospect != Prospect::Awaited(None));
        // Mere announcements must not cost the device all that it has fetched.
        if let Some(place @ MAX_MEMBERS..) = members.iter().position(Member::has_begun) {
            members.swap(place, MAX_MEMBERS - 1);
        }
        members.truncate(MAX_MEMBERS);
        self.members = members;
        self.cooling.retain(|_| !self.members.is_empty());
        before.into_iter().map(|member| member.release).filter(|it| self.releases().all(|kept| kept != it)).collect()
    }
}
