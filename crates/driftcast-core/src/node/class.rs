//! One class as a node knows it, and the rules for which of its releases the node would take next.

mod given_up;
mod heard;
mod in_between;
mod rollout;
mod shortcut;

use std::collections::BTreeSet;

pub use self::given_up::GivenUp;
use self::heard::Heard;
pub use self::heard::{Doubt, Record as HeardRecord};
use self::in_between::InBetween;
pub use self::in_between::{Prospect, STUCK_US};
pub use self::rollout::{Circumstances, Shortfall};
use self::rollout::{Standing, Verdict};
use self::shortcut::Call;
pub use self::shortcut::recent_payloads;
use super::Config;
use super::carried::Carried;
use super::dates::Dates;
use super::history::History;
use super::holding::{Holdings, held_in};
use super::partial::Stage;
use super::waypoint::Waypoint;
use crate::offers::{self, Reason};
use crate::payload::{PayloadId, PayloadSpec};
use crate::secret::Secrets;
use crate::statement::{Head, Release, ReleaseLead, Trust};
use crate::{ClassId, ClassName, Timestamp, Uptime, Version};

pub struct Class {
    pub name: ClassName,
    /// The name's id, which takes a hash to work out.
    id: ClassId,
    /// Whether the device activates the class. If not, it only relays it.
    pub takes: bool,
    /// Whether it is secret, and the device has no key and never had it. It is then only relayed, whatever the settings say.
    pub is_keyless: bool,
    /// The device's, once the class has a secret release.
    pub secrets: Secrets,
    /// The highest version that was ever active.
    pub floor: Option<Version>,
    /// The releases that any other must follow to be activated: the floor's own release, and any minimum from a trust
    /// file or a doubted floor.
    pub bounds: Vec<Release>,
    /// On a device without its floor: the lowest version that a fresh statement has shown to be the newest.
    pub vouched: Option<Version>,
    pub heard: Heard,
    given_up: Vec<GivenUp>,
    pub active: Option<Release>,
    /// The highest release that the newest root upholds. It is never a staged one, so the active one may be above it.
    pub newest: Option<Release>,
    verdict: Option<Verdict>,
    /// The superseded general releases whose staged bundles the device has had, or without its floor may have had.
    maybe_passed: Vec<Version>,
    /// The releases below the newest that bring an urgent version which the device lacks.
    pub in_between: InBetween,
    /// Set if the node only relays the class.
    pub carried: Option<Carried>,
    /// The superseded releases whose payloads are still kept.
    pub history: History,
    shortcut: Option<Version>,
    call: Option<Call>,
    /// The urgent version for which a call was last made unasked.
    called_unasked: Version,
    /// A release that contradicts the newest, so that a device which has it may refuse the newest. It is kept only so
    /// that the issuer hears of it, and is never fetched.
    pub rival: Option<Release>,
    /// An urgent release that gave way here to one whose signer cannot have known of it. The issuer must hear of it.
    pub displaced: Option<Release>,
    /// Whether the driver has imported the newest release, wherever the node first heard it.
    pub is_newest_imported: bool,
    /// The version of the last imported release that was itself the urgent decision, or signed that again.
    pub imported_urgent: Version,
    /// The last version that a heartbeat gave for this class while it was active here, and that heartbeat's time.
    pub confirmed: Option<(Version, Timestamp)>,
    pub dates: Dates,
    pub work: Work,
    /// A release that has the same issue time as another bundle, and when it was heard. Its age must count from then,
    /// and not from when the other was heard.
    same_date: Option<(Version, Uptime)>,
}

/// How bringing the class up to date is going.
#[derive(Default)]
pub struct Work {
    /// Whether a bundle is being assembled or activated.
    pub busy: bool,
    /// The version that it was last busy with.
    pub building: Version,
    /// Set if only the steps of rollouts have followed this version, and none of them changed the bundle.
    pub unchanged_since: Option<Version>,
    /// Whether work on an in-between release has given way to a later one since the last activation. That happens only
    /// once, or in a storm of urgent releases none would ever be finished.
    pub has_given_way: bool,
    pub retry_at: Uptime,
    /// The state of a list's hash after its last addition, so that the next one need not read the file.
    pub hashed: Option<Box<sha2::Sha256>>,
    /// Whether the store has failed at the class since its last activation. A list then gets a new file, since the old one
    /// may be what cannot be written.
    pub must_rewrite: bool,
    /// Since when every read of the file among the active bundles has failed.
    pub unread_since: Option<Uptime>,
    /// Patching to these releases gave the wrong bytes, so only their own checkpoints are trusted.
    pub unpatchable: BTreeSet<Version>,
    /// These releases' own payloads do not give the bundles that they describe.
    pub broken: BTreeSet<Version>,
    /// What the device would lack to leave the staged bundle again.
    pub way_back: Option<Shortfall>,
    /// How many bytes over the cap fetching the newest release would take.
    pub short_bytes: u64,
    /// How much memory beyond the limit making the newest release would take.
    pub short_memory_bytes: u64,
    /// Whether the fallback needs nothing more from a neighbour, and nothing is known to stop it.
    pub is_fallback_in_hand: bool,
    /// This in-between release was in hand, and did not fit.
    pub unfit: Version,
    /// The checkpoints that the device has failed to make by itself, which must be fetched.
    pub unmade: Vec<PayloadId>,
    /// Whether the chosen way to a release could start from a [donor](Class::donor) instead.
    pub could_use_donor: bool,
    /// Whether only a [shortcut](Class::shortcut) that it does not know could bring the device its newest revocation.
    pub needs_shortcut: bool,
    pub waypoint: Option<Waypoint>,
}

/// Whether nobody has a bundle of the class after `release`. A class's first rollout has a retirement as its general release.
pub fn ends_class(release: &Release) -> bool {
    release.retires && release.staged().is_none()
}

/// Whether the operator wants the device to take the class.
pub fn is_chosen(name: &ClassName, config: &Config) -> bool {
    config.classes.as_ref().is_none_or(|taken| name.is_among(taken))
}

impl Class {
    pub fn new(name: ClassName, config: &Config) -> Self {
        let takes = is_chosen(&name, config);
        Self {
            takes,
            is_keyless: false,
            secrets: Secrets::default(),
            carried: (!takes).then(Carried::default),
            id: name.id(),
            name,
            floor: None,
            bounds: Vec::new(),
            vouched: None,
            heard: Heard::default(),
            given_up: Vec::new(),
            active: None,
            newest: None,
            verdict: None,
            maybe_passed: Vec::new(),
            in_between: InBetween::new(takes),
            history: History::default(),
            shortcut: None,
            call: None,
            called_unasked: Version::NONE,
            rival: None,
            displaced: None,
            is_newest_imported: false,
            imported_urgent: Version::NONE,
            confirmed: None,
            dates: Dates::default(),
            work: Work::default(),
            same_date: None,
        }
    }

    /// Starts or stops taking the class, if `config` says so now.
    pub fn follow(&mut self, config: &Config) {
        let takes = is_chosen(&self.name, config) && !self.is_keyless;
        if takes != self.takes {
            (self.takes, self.carried, self.in_between) =
                (takes, (!takes).then(Carried::default), InBetween::new(takes));
            self.newest.clone().inspect(|newest| self.note_revocation(newest));
        }
    }

    /// Whether the newest release is secret, or else one that the device has had.
    pub fn is_secret(&self) -> bool {
        self.newest.iter().chain(&self.bounds).any(|release| release.secret.is_some())
    }

    pub fn can_read(&self, release: &Release) -> bool {
        self.secrets.can_read(release.generation())
    }

    pub fn active_version(&self) -> Version {
        self.active.as_ref().map_or(Version::NONE, |release| release.version)
    }

    /// The version by which other nodes know the active release's statement.
    pub fn active_head_version(&self) -> Version {
        self.active.as_ref().map_or(Version::NONE, |release| release.general_body().version)
    }

    /// Whether a device that once lost its floor can rely on this class's again. A heartbeat also leaves out a class of
    /// which the issuer is unsure, so the retirement that such a device took may have been a replay.
    pub fn has_sure_floor(&self) -> bool {
        self.floor.is_some() && !self.active.as_ref().is_some_and(|active| active.retires)
    }

    pub fn newest_version(&self) -> Version {
        self.newest.as_ref().map_or(Version::NONE, |release| release.version)
    }

    /// Whether `release` is the newest, or the staged release of that.
    pub fn is_of_newest(&self, release: &Release) -> bool {
        release.general_body().version == self.newest_version()
    }

    /// The version of the newest statement that the device needs room for first.
    pub fn next_version(&self) -> Version {
        let is_next = self.standing().is_some() && !self.newest.iter().any(|general| self.is_eligible(general));
        self.staged().filter(|_| is_next).map_or(self.newest_version(), |staged| staged.version)
    }

    pub fn fallback(&self) -> Option<&Release> {
        self.in_between.releases().next()
    }

    /// The releases that the device would activate, best first.
    pub fn targets(&self) -> impl Iterator<Item = &Release> {
        let repair = self.lost().filter(|lost| self.is_repair(lost));
        self.due()
            .into_iter()
            .chain(&self.newest)
            .chain(self.fallback())
            .chain(repair)
            .filter(|it| self.takes && self.is_eligible(it))
    }

    /// Whether the device may move to `release`. Every release that is fetched for activation, or built, passes here.
    pub fn is_eligible(&self, release: &Release) -> bool {
        let is_for_device = match release.is_staged() {
            true => self.due() == Some(release) || self.lost() == Some(release),
            false if self.is_of_newest(release) => self.standing() != Some(Standing::SkipsGeneral),
            false => !self.maybe_passed.contains(&release.version),
        };
        is_for_device && release.version > self.active_version() && self.admits(release) && !self.has_outlived(release)
    }

    /// The floor's own release, while its bundle should be active and is not.
    fn lost(&self) -> Option<&Release> {
        let is_lacked = self.takes && self.active.is_none();
        self.bounds.iter().find(|bound| is_lacked && self.floor == Some(bound.version) && !bound.retires)
    }

    /// Whether `release` is a target only because it was active here. It is none once the class is known to have ended.
    pub fn is_repair(&self, release: &Release) -> bool {
        let makes_needless =
            |other: &Release| self.admits(other) && (other.version == release.version || other.retires);
        self.lost() == Some(release) && !self.newest.iter().chain(self.due()).chain(self.fallback()).any(makes_needless)
    }

    /// The release whose file may be among the active bundles: the active one, or the floor's while it cannot be read.
    pub fn shown(&self) -> Option<&Release> {
        let unread = self.lost().filter(|_| self.work.unread_since.is_some());
        self.active.as_ref().filter(|active| !active.retires).or(unread)
    }

    /// Whether activating `release` would undo no decision that the device knows of.
    pub fn admits(&self, release: &Release) -> bool {
        self.bounds.iter().all(|bound| release.follows(bound))
    }

    /// Whether neither release of the newest statement may follow `bound`.
    pub fn is_newest_refused_by(&self, bound: &Release) -> bool {
        self.newest.is_some() && !self.newest.iter().chain(self.staged()).any(|release| release.follows(bound))
    }

    /// Whether a head may be of a higher [rival](Self::rival) than the one known. Every node takes a release with an
    /// urgent version that the newest leaves out or overlooks, unless it would activate that release.
    ///
    /// A node that only relays the class, as the issuer's does, takes two more kinds. One is another statement with the
    /// newest's version. The other is an older epoch's release above the decision that the newest repeats.
    pub fn may_be_rival(&self, head: &Head<'_>, lead: ReleaseLead<'_>) -> bool {
        let Some(newest) = &self.newest else { return false };
        let is_above = lead.urgent > newest.urgent
            && head.version < newest.version
            && head.version.epoch() >= if self.takes { newest.version } else { newest.decision() }.epoch();
        let is_left_out = (is_above || newest.overlooks_version(head.version, lead.urgent))
            && !(self.takes && self.lacks_urgent(lead.urgent))
            && self.active_head_version() != head.version;
        let is_twin = || head.version == newest.version && !head.is_like(&newest.statement().head());
        let is_forgotten = head.version > newest.decision() && head.version.epoch() < newest.version.epoch();
        // A device must learn of the highest revocation that it lacks, whichever rival came first.
        let rank = |version, urgent| (self.takes.then_some(urgent), version);
        (is_left_out || (!self.takes && (is_forgotten || is_twin())))
            && self
                .rival
                .as_ref()
                .is_none_or(|rival| rank(head.version, lead.urgent) > rank(rival.version, rival.urgent))
    }

    /// Keeps `release` as the [displaced](Self::displaced) one, if it is the highest that the floor's own overlooks.
    pub fn note_displaced(&mut self, release: &Release) {
        let overlooks = |bound: &Release| bound.overlooks(release);
        if self.bounds.iter().any(overlooks) && self.displaced.iter().all(|known| known.version < release.version) {
            self.displaced = Some(release.clone());
        }
    }

    /// Whether the class counts against the limit of 64.
    pub fn is_live(&self) -> bool {
        self.newest.as_ref().is_some_and(|newest| !ends_class(newest))
    }

    /// The releases that count now: the newest and its staged one, the fallback, the active one, and the floor's own if
    /// its bundle is lost.
    pub fn releases(&self) -> impl Iterator<Item = &Release> {
        self.newest.iter().chain(self.staged()).chain(self.fallback()).chain(&self.active).chain(self.lost())
    }

    /// [`Self::releases`], and then the other ones whose payloads or statements are kept.
    pub fn known_releases(&self) -> impl Iterator<Item = &Release> {
        self.releases().chain(self.in_between.others()).chain(self.history.releases()).chain(&self.displaced)
    }

    /// [`Self::known_releases`], and then the ones that are kept only to show that a revocation is missing.
    pub fn stored_releases(&self) -> impl Iterator<Item = &Release> {
        let is_other = |witness: &&Release| self.known_releases().all(|known| known.version != witness.version);
        self.known_releases().chain(self.heard.witnesses().filter(is_other))
    }

    /// All that the node may offer of the class, by any outlet: [`Self::releases`], the shortcut and the stand-in.
    pub fn offered(&self, trust: &Trust, holdings: &Holdings) -> impl Iterator<Item = &Release> + use<'_> {
        self.releases().chain(self.shortcut()).chain(self.stand_in(trust, holdings))
    }

    /// The earliest release that is held of those with the newest's urgent version, unless that is the newest itself.
    pub fn shortcut(&self) -> Option<&Release> {
        let version = self.shortcut?;
        let shortcut = self.history.releases().chain(&self.active).find(|release| release.version == version);
        shortcut.filter(|it| self.newest.iter().any(|newest| newest.urgent == it.urgent))
    }

    /// The best former release that a device can pass on while it lacks the newest, and that is not active: the class is
    /// only relayed, or the release brings an urgent version and has failed its check, say.
    pub fn stand_in(&self, trust: &Trust, holdings: &Holdings) -> Option<&Release> {
        let former = self.former(trust).filter(|it| !self.takes || self.is_in_between(it.version, it.urgent));
        offers::best(Reason::StandIn, self.newest.as_ref()?, former, held_in(holdings))
    }

    /// What a device offers in place of a `checkpoint` that it could not make: the latest former release whose own it
    /// holds, and from which the steps lead on.
    pub fn donor(&self, checkpoint: PayloadId, trust: &Trust, holdings: &Holdings) -> Option<&Release> {
        let is_lacked = |spec: &PayloadSpec| spec.id == checkpoint && !held_in(holdings)(spec);
        let release = self.releases().find(|it| is_lacked(&it.checkpoint.payload))?;
        offers::best(Reason::Donor, release, self.former(trust), held_in(holdings))
    }

    /// The [donors](Self::donor) for all the checkpoints that the device could not make.
    pub fn donors<'a>(&'a self, trust: &'a Trust, holdings: &'a Holdings) -> impl Iterator<Item = &'a Release> {
        self.work.unmade.iter().filter_map(|unmade| self.donor(*unmade, trust, holdings))
    }

    /// The donor of a device that has gone back to an earlier bundle without the steps: the release that first brought it.
    pub fn original(&self, trust: &Trust, holdings: &Holdings) -> Option<&Release> {
        offers::best(Reason::Original, self.active.as_ref()?, self.former(trust), held_in(holdings))
    }

    /// Works out [`Work::needs_shortcut`]. `is_rejected` tells the releases that have failed the device's check.
    pub fn review_need(&mut self, is_rejected: impl Fn(&Release) -> bool) {
        let Work { broken, unfit, short_bytes, short_memory_bytes, .. } = &self.work;
        let is_too_large = |it: &Release| self.is_of_newest(it) && *short_bytes.max(short_memory_bytes) > 0;
        let is_failed_successor = |it: &Release| {
            !it.is_urgent_decision()
                && (is_rejected(it) || broken.contains(&it.version) || *unfit == it.version || is_too_large(it))
        };
        self.work.needs_shortcut = self.newest.as_ref().is_some_and(|newest| {
            self.lacks_urgent(newest.urgent)
                && is_failed_successor(newest)
                && self.fallback().is_none_or(|it| it.urgent != newest.urgent || is_failed_successor(it))
        });
    }

    /// The releases that may be offered in place of a later one, apart from the active one.
    fn former<'a>(&'a self, trust: &Trust) -> impl Iterator<Item = &'a Release> {
        self.in_between.releases().chain(self.history.releases()).filter(|release| trust.upholds(release))
    }

    /// Moves the releases that the class has given up to its history. The history keeps those that are offered to
    /// neighbours, and those with bytes that no newer one has.
    pub fn review_history(&mut self, trust: &Trust, holdings: &Holdings, now: Uptime) {
        if self.newest.as_ref().is_some_and(ends_class) {
            self.history = History::default();
        }
        self.settle_heard();
        self.history.follow(self.releases().chain(self.in_between.others()).cloned().collect(), self.newest.as_ref());
        self.review_call(trust, holdings, now);
        let is_held = held_in(holdings);
        let given = self.history.releases().filter(|it| it.payloads().any(is_held)).chain(&self.active);
        let shortcut = |newest| offers::best(Reason::Shortcut, newest, given.filter(|it| trust.upholds(it)), is_held);
        self.shortcut = self.newest.as_ref().and_then(shortcut).map(|release| release.version);
        let shortcut = self.shortcut().or_else(|| self.lapsed_shortcut(trust));
        let offered = [shortcut, self.stand_in(trust, holdings), self.original(trust, holdings)];
        let offered = offered.map(|release| release.map(|it| it.version));
        let earliest = self.earliest(trust).filter(|_| self.may_have_bytes(trust));
        self.history.prune(offered, earliest.map(|it| it.version), holdings, now);
    }

    /// Whether a release of this version could be a neighbour's [donor](Self::donor) that is of use here, and new.
    pub fn may_take_donor(&self, version: Version) -> bool {
        self.work.could_use_donor
            && version < self.newest_version()
            && self.releases().all(|held| held.version != version)
            && self.history.donor.is_none_or(|(held, _)| held != version)
    }

    /// Whether this urgent version is above the active decision, or in a relayed class above what the device can pass
    /// on. A lower one that this decision left out counts too, but only while the newest release would bring it.
    pub fn lacks_urgent(&self, urgent: Version) -> bool {
        let (decision, included) = self.had();
        let brings = |newest: &Release| newest.urgent == urgent && newest.decision() > decision && self.admits(newest);
        urgent > decision || (urgent > included && self.newest.iter().any(brings))
    }

    /// Whether it may [lack](Self::lacks_urgent) this urgent version once it has the statement that brings it.
    pub fn may_lack_urgent(&self, urgent: Version) -> bool {
        urgent > self.had().1
    }

    /// The decision that is active or can be passed on, and the urgent version that it includes.
    fn had(&self) -> (Version, Version) {
        let active = self.active.as_ref().map(|active| (active.general_body().decision(), active.urgent));
        self.carried.map(|it| (it.decision, it.urgent)).or(active).unwrap_or_default()
    }

    fn floors_own(&self) -> Option<&Release> {
        self.bounds.iter().find(|bound| self.floor == Some(bound.version))
    }

    /// The release that is active, or was so last.
    fn last(&self) -> Option<&Release> {
        self.active.as_ref().or(self.floors_own())
    }

    /// Raises [`Self::carried`] to what is held. That ends the fallback's claim to room, so it waits while a payload of
    /// the fallback is being stored.
    pub fn note_carried(&mut self, holdings: &Holdings) {
        let is_storing = |spec: &PayloadSpec| {
            holdings.get(&spec.id).and_then(|holding| holding.partial()).is_some_and(|it| it.stage == Stage::Finishing)
        };
        if self.fallback().is_some_and(|fallback| fallback.payloads().any(is_storing)) {
            return;
        }
        self.carried = self.carried.map(|carried| carried.advanced(self.known_releases(), holdings));
    }

    /// Whether a release is below the newest, and would bring an urgent version that the device lacks.
    pub fn is_in_between(&self, version: Version, urgent: Version) -> bool {
        self.is_ahead(version) && version < self.newest_version() && self.lacks_urgent(urgent)
    }

    /// Statements are compared by their heads. One between a rollout's two versions is news, although it may be refused.
    fn is_ahead(&self, version: Version) -> bool {
        let is_too_low = (version < self.floor.unwrap_or_default() && self.floors_own().is_none())
            || self.bounds.iter().any(|bound| version < bound.general_body().version);
        !is_too_low && version > self.active_head_version()
    }

    /// The in-between releases, and the former ones that could join them.
    pub fn candidates(&self) -> impl Iterator<Item = &Release> {
        let is_other = |former: &&Release| self.in_between.releases().all(|it| it.version != former.version);
        let known = self.in_between.releases().chain(self.history.releases().filter(is_other));
        known.filter(|release| !release.is_staged() && self.is_in_between(release.version, release.urgent))
    }

    /// Whether a release would be taken. `has_turn` is asked only of an in-between one that has no free place.
    pub fn would_take(&self, version: Version, urgent: Version, has_turn: impl FnOnce() -> bool) -> bool {
        (version > self.newest_version() && self.is_ahead(version))
            || (self.is_in_between(version, urgent)
                && self.fallback().is_none_or(|fallback| fallback.version != version)
                && (self.in_between.has_free_place(version) || has_turn()))
    }

    /// Makes the best of the [candidates](Self::candidates) the in-between releases, and leaves the rest to the history.
    pub fn sort_in_between(&mut self, rated: Vec<(Release, Prospect)>, now: Uptime) {
        self.in_between.sort(rated, now).into_iter().for_each(|release| self.history.remember(release));
        self.in_between.releases().for_each(|release| self.dates.hear(release.issued, now));
        self.work.is_fallback_in_hand = self.in_between.is_fallback_in_hand();
    }

    /// Takes a release that [`Self::would_take`] allows.
    pub fn take(&mut self, release: Release, trust: &Trust, now: Uptime) {
        let is_repeat = self
            .releases()
            .chain(self.in_between.others())
            .any(|held| (held.issued, held.general_body().sha256) == (release.issued, release.sha256));
        if self.dates.has(release.issued) && !is_repeat {
            self.same_date = Some((release.version, now));
        }
        self.dates.hear(release.issued, now);
        self.hear_release(&release, trust);
        if release.version < self.newest_version() {
            self.in_between.add(release, now);
        } else if let Some(old) = self.newest.replace(release) {
            (self.rival, self.is_newest_imported) = (None, false);
            if self.lacks_urgent(old.urgent) {
                self.history.remember(old.clone());
                if self.fallback().is_none() {
                    self.in_between.add(old, now);
                }
            }
        }
        let held: Vec<_> = self.releases().chain(self.candidates()).map(|release| release.issued).collect();
        self.dates.retain(|issued| held.contains(&issued));
    }

    pub fn activated(&mut self, release: Release, trust: &Trust) {
        self.note_unchanged(&release);
        self.floor = self.floor.max(Some(release.version));
        for failed in [&mut self.work.unpatchable, &mut self.work.broken] {
            failed.retain(|version| *version >= release.version);
        }
        (self.work.has_given_way, self.work.unread_since, self.history.donor) = (false, None, None);
        if let Some((_, heard_at)) = self.same_date.take_if(|(version, _)| *version == release.general_body().version) {
            self.dates.reassign(release.issued, heard_at);
        }
        let former = std::mem::replace(&mut self.bounds, vec![release.clone()]);
        self.active = Some(release);
        self.review_given_up(trust);
        let heard = self.heard.witnesses().chain(&self.rival).filter(|heard| trust.upholds(heard)).cloned();
        for passed in Vec::from_iter(heard.chain(former.clone())) {
            self.note_if_given_up(&passed, trust);
        }
        former.into_iter().chain(self.displaced.take()).for_each(|former| self.note_displaced(&former));
    }
}
